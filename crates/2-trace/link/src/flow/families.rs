//! Calls that carry one trace id are all the calls of one request, so they go to it together.
//!
//! Labels fade along a fan-out, and in a crowd they mix with those of the next. Taken whole, a family has just two gaps
//! to fit: from the arrival to its first call, and from its last reply to the response. Each response takes the best.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::gaps::{Curve, Table, bin, lognormal};
use super::graph::{Graph, NEVER_NS, Node, NodeId, RequestId};
use super::plans::{Class, Method};
use super::ring::NONE;
use crate::share::Share;

/// A response chooses among so many of the families that were answered last.
const CANDIDATES_MAX: usize = 256;
/// For each request. More are the parts of requests, as where a database's calls carry no id.
const FAMILIES_MAX: f32 = 1.1;
/// Of the calls that share a value: those that left while the first was out. No value from a reply can do that.
const EARLY_SHARE_MIN: f32 = 0.02;
const MEMORY: f32 = 300.0;
/// Of a method's families: those that the labels give to the same request. A method that makes no calls has none.
const AGREED_SHARE_MIN: f32 = 0.2;
const SHAPES_MAX: usize = 4096;
const PROBABILITY_MIN: f32 = 0.5;
/// Only the labels can make a link sure, since their ratings have been fitted.
const BELIEF_MAX: f32 = 0.85;

#[derive(Default)]
struct Family {
    calls: u32,
    out: u32,
    is_fan: bool,
    answered_ns: i64,
    /// With its probability.
    owner: Option<(RequestId, f32)>,
}

/// The class of its first call, its number of calls up to four, and whether any ran beside another.
type Shape = (Class, u32, bool);

pub struct Families {
    /// By their first calls.
    all: FxHashMap<NodeId, Family>,
    /// Those with no owner and no call out, by their last replies.
    idle: BTreeSet<(i64, NodeId)>,
    /// The first call of each request's family.
    chosen: FxHashMap<RequestId, NodeId>,
    per_request: Share,
    early: Share,
    prior: Table,
    /// Before a family, and after it.
    gaps: [Curve; 2],
    shapes: FxHashMap<(Method, Shape), f32>,
    agreed: FxHashMap<Method, Share>,
}

impl Default for Families {
    fn default() -> Self {
        let prior = lognormal(1000.0, 3.0, 1e-3);
        let (all, idle, chosen, per_request, early, shapes, agreed) = Default::default();
        let gaps = [Curve::new(&prior), Curve::new(&prior)];
        Families { all, idle, chosen, per_request, early, prior, gaps, shapes, agreed }
    }
}

impl Families {
    fn are_whole(&self) -> bool {
        self.early.leaning_on(0.0, 1.0) > EARLY_SHARE_MIN && self.per_request.leaning_on(0.0, 1.0) < FAMILIES_MAX
    }

    fn is_borne_out(&self, method: Method) -> bool {
        self.agreed.get(&method).copied().unwrap_or_default().leaning_on(0.5, 2.0) > AGREED_SHARE_MIN
    }

    pub fn note_arrival(&mut self) {
        self.per_request.add_fading(1.0, 0.0, MEMORY);
    }

    pub fn note_call(&mut self, id: NodeId, graph: &Graph) {
        let first = graph.nodes[id].clues.family;
        if first == id {
            return self.per_request.add(0.0, 1.0);
        }
        let first_ns = graph.gates[graph.nodes[first].gate].at_ns;
        self.early.add_fading(1.0, f32::from(first_ns == NEVER_NS), MEMORY);
        if self.are_whole() {
            let out = u32::from(first_ns == NEVER_NS);
            let family = self.all.entry(first).or_insert(Family { calls: 1, out, ..Family::default() });
            self.idle.remove(&(family.answered_ns, first));
            (family.is_fan, family.calls, family.out) =
                (family.is_fan || family.out > 0, family.calls + 1, family.out + 1);
        }
    }

    pub fn note_reply(&mut self, call: &Node, at_ns: i64) {
        if self.are_whole() {
            let first = call.clues.family;
            let family = self.all.entry(first).or_insert(Family { calls: 1, out: 1, ..Family::default() });
            self.idle.remove(&(family.answered_ns, first));
            (family.out, family.answered_ns) = (family.out.saturating_sub(1), at_ns);
            self.idle.extend((family.out == 0 && family.owner.is_none()).then_some((at_ns, first)));
        }
    }

    pub fn note_response(&mut self, id: RequestId, graph: &Graph) -> Option<()> {
        self.are_whole().then_some(())?;
        let request = &graph.requests[id];
        let arrived_ns = graph.nodes[request.arrival].at_ns;
        let weigh = |&(answered_ns, first): &(i64, NodeId)| {
            let (call, family) = (graph.nodes.get(first).filter(|_| first > request.arrival)?, &self.all[&first]);
            let shape = (request.method, (call.class, family.calls.min(4), family.is_fan));
            let gaps = [call.at_ns - arrived_ns, request.end_ns - answered_ns];
            let by_shape = self.shapes.get(&shape).unwrap_or(&0.0) + 0.02;
            Some((by_shape * self.gaps[0].density_at(gaps[0]) * self.gaps[1].density_at(gaps[1]), first, shape, gaps))
        };
        let mut total = 0.0;
        let candidates = self.idle.iter().rev().take(CANDIDATES_MAX).filter_map(weigh).inspect(|it| total += it.0);
        let (weight, first, shape, gaps) = candidates.max_by(|one, other| one.0.total_cmp(&other.0))?;
        self.chosen.insert(id, first);
        self.is_borne_out(request.method).then_some(())?;
        let (family, probability) = (self.all.get_mut(&first)?, weight / total);
        family.owner = Some((id, probability));
        self.idle.remove(&(family.answered_ns, first));
        self.gaps.iter_mut().zip(gaps).for_each(|(curve, gap_ns)| curve.add(bin(gap_ns), probability, &self.prior));
        if self.shapes.len() >= SHAPES_MAX {
            self.shapes.clear();
        }
        *self.shapes.entry(shape).or_default() += f32::from(probability > 0.9);
        Some(())
    }

    /// For a request that leaves. Its family's first and last calls put the choice to the test.
    pub fn note_leaving(&mut self, id: RequestId, graph: &Graph) -> Option<()> {
        let first = graph.nodes.get(self.chosen.remove(&id)?)?;
        let agrees = [Some(first), graph.nodes.get(first.clues.youngest)].iter().flatten().any(|it| it.owner().0 == id);
        self.agreed.entry(graph.requests[id].method).or_default().add_fading(1.0, agrees.into(), MEMORY);
        Some(())
    }

    /// Who is to have a call, given who would by its labels.
    pub fn taker(&self, call: &Node, by_labels: Option<(RequestId, f32)>, graph: &Graph) -> Option<(RequestId, f32)> {
        let family = self.all.get(&call.clues.family).filter(|it| it.calls > 1 && call.clues.request == NONE);
        let Some(family) = family.filter(|_| self.are_whole()) else { return by_labels };
        let stays = |id| graph.requests.get(id).is_some_and(|request| !request.has_left);
        match family.owner.filter(|&(id, probability)| probability > PROBABILITY_MIN && stays(id)) {
            Some((id, probability)) => {
                let agreed = by_labels.filter(|it| it.0 == id).map_or(0.0, |it| it.1);
                Some((id, probability.min(BELIEF_MAX).max(agreed)))
            }
            // It stays for its own request, if that one has chosen another family.
            None => by_labels.filter(|(id, _)| family.owner.is_some() || !self.has_family(*id)),
        }
    }

    /// For a call that goes to another request than its labels name first.
    pub fn confidence_max(&self, call: &Node) -> f32 {
        if self.all.contains_key(&call.clues.family) { BELIEF_MAX } else { 1.0 }
    }

    fn has_family(&self, id: RequestId) -> bool {
        let owner = self.chosen.get(&id).and_then(|first| self.all.get(first)?.owner);
        owner.is_some_and(|(owner, probability)| owner == id && probability > PROBABILITY_MIN)
    }

    pub fn without_nodes(self) -> Self {
        let (all, idle, chosen) = Default::default();
        Families { all, idle, chosen, ..self }
    }

    pub fn tidy(&mut self, graph: &Graph) {
        self.all.retain(|first, _| graph.nodes.has(*first));
        self.idle.retain(|(_, first)| graph.nodes.has(*first));
    }
}
