//! Takes the signs of a request from the chain that its links make.

use rustc_hash::FxHashMap;

use super::Flow;
use super::decide::Link;
use super::graph::{Edge, EdgeId, FUTURE, Graph, NodeId, PAST, RequestId};
use super::rating::Record;
use super::ring::NONE;
use super::signs::{LinkSigns, RequestSigns, WholeSigns};
use crate::approximate::ln;
use crate::rating::{log_count, log_odds_against, log_share};

const CONTESTED_MAX: f32 = 3.0;
const WEAKNESS_RANGE: (f32, f32) = (-5.0, 10.0);

#[derive(Default)]
pub struct Signs {
    pub request: RequestSigns,
    pub whole: WholeSigns,
    pub links: Vec<LinkSigns>,
    /// All its calls were, and so are nearly all of the process's. Then the signs are not taken.
    pub is_observed: bool,
    pub missed_calls: f32,
}

/// From one of a request's messages to the next.
#[derive(Clone, Copy)]
struct Joint {
    doubt: f32,
    weakness: f32,
    input: u32,
}

const BROKEN: Joint = Joint { doubt: 1.0, weakness: WEAKNESS_RANGE.1, input: 0 };

/// A joint at which a request could have traded the rest of its chain with a rival's, at these odds by timing.
struct Crossing {
    joint: usize,
    rival: RequestId,
    odds: f32,
}

impl Graph {
    fn edge_between(&self, from: NodeId, to: NodeId) -> Option<&Edge> {
        self.edges_of(self.nodes.get(to)?, PAST).map(|it| it.1).find(|edge| edge.ends[PAST] == from)
    }

    fn weight_of(&self, edge: &Edge) -> f32 {
        (edge.factor() * edge.arc_ids().map(|arc| self.arcs[arc].weight).fold(0.0, f32::max)).max(1e-15)
    }

    /// `outwards` is a buffer.
    fn add_crossings(
        &self,
        own: &Edge,
        (request, joint): (RequestId, usize),
        outwards: &mut Vec<(RequestId, EdgeId)>,
        crossings: &mut Vec<Crossing>,
    ) {
        let (from, to) = (&self.nodes[own.ends[PAST]], &self.nodes[own.ends[FUTURE]]);
        let rivals = |node, side: usize| {
            let others = self.edges_of(node, side).filter(move |it| it.1.ends != own.ends);
            let owned = others.map(move |(id, edge)| (self.nodes[edge.ends[side]].owner().0, id));
            owned.filter(|it| it.0 != NONE && it.0 != request)
        };
        outwards.clear();
        outwards.extend(rivals(from, FUTURE));
        for (rival, inward) in rivals(to, PAST).take_while(|_| !outwards.is_empty()) {
            let inward = &self.edges[inward];
            let mut theirs = outwards.iter().filter(|it| it.0 == rival).map(|it| &self.edges[it.1]);
            let pair = theirs.find_map(|it| Some((it, self.edge_between(inward.ends[PAST], it.ends[FUTURE])?)));
            let Some((outward, theirs)) = pair else { continue };
            let odds = self.weight_of(inward) / self.weight_of(own) * self.weight_of(outward) / self.weight_of(theirs);
            crossings.push(Crossing { joint, rival, odds: odds.min(1e3) });
        }
    }
}

/// Propagation grows sure of either side of a short loop, as when two requests cross twice. So those odds are taken apart.
fn swaps(crossings: &[Crossing], links: usize) -> Vec<f32> {
    // By rival: the odds of its crossings before the link in hand, and after it.
    let mut sums = FxHashMap::<RequestId, [f64; 2]>::default();
    crossings.iter().for_each(|it| sums.entry(it.rival).or_default()[1] += f64::from(it.odds));
    let (mut crossings, mut total) = (crossings.iter().peekable(), 0.0);
    let of_link = |link| {
        while let Some(crossing) = crossings.next_if(|it| it.joint == link) {
            let ([before, after], odds) = (sums.entry(crossing.rival).or_default(), f64::from(crossing.odds));
            total += odds * (*after - odds - *before);
            (*before, *after) = (*before + odds, *after - odds);
        }
        total as f32
    };
    (0..links).map(of_link).collect()
}

/// Each message after the arrival is given by how contested it is, and whether it names the request.
fn exposures(messages: &[(f32, bool)]) -> Vec<f32> {
    let mut exposures = Vec::with_capacity(messages.len());
    for stretch in messages.split_inclusive(|&(_, is_named)| is_named) {
        let (all, mut before) = (stretch.iter().map(|it| it.0).sum::<f32>(), 0.0_f32);
        exposures.extend(stretch.iter().map(|(contested, _)| {
            before += contested;
            log_share(before.min(CONTESTED_MAX) * (all - before).min(CONTESTED_MAX))
        }));
    }
    exposures
}

impl Flow {
    pub(super) fn measure(&mut self, id: RequestId, links: &[Link]) -> Signs {
        let (graph, request) = (&self.graph, &self.graph.requests[id]);
        let mut others = Vec::from_iter(graph.list(request.holders).filter(|&node| {
            node != request.arrival && graph.nodes.has(node) && links.binary_search_by_key(&node, |it| it.call).is_err()
        }));
        others.sort_unstable();
        others.dedup();
        let missed: f32 = others
            .iter()
            .flat_map(|&node| graph.nodes[node].verdict.owners)
            .filter(|it| it.0 == id)
            .map(|it| it.1)
            .sum();
        let calls = || links.iter().map(|link| &graph.nodes[link.call]);
        let is_covered = self.coverage.covers(graph.nodes[request.arrival].at_ns);
        // Probes that missed a request have missed all its calls.
        let is_seen =
            !links.is_empty() || !self.model.plans.makes_calls(request.method) || self.is_prompt(request.response);
        if self.is_observed() && is_covered && is_seen && calls().all(|call| call.is_anchor) {
            if let Some(call) = calls().nth(id as usize % links.len().max(1)) {
                let edges = graph.edges_of(call, PAST).map(|(_, edge)| self.weakness(edge));
                let weakness = edges.fold(WEAKNESS_RANGE.1, f32::min);
                self.coverage.note_weakness(weakness);
            }
            self.rater.note_request(request.method, Record::flawless(links.len()));
            return Signs { is_observed: true, missed_calls: missed, ..Signs::default() };
        }
        let (joints, crossings) = self.joints(id, links);
        let swaps = swaps(&crossings, links.len());
        let messages = calls().chain(graph.nodes.get(request.response));
        let exposures = exposures(&Vec::from_iter(messages.map(|it| (it.contested, it.clues.request == id))));
        let mut inputs = Vec::from_iter(joints.iter().map(|joint| joint.input));
        inputs.sort_unstable();
        let of_links = Vec::from_iter(calls().zip(links).enumerate().map(|(place, (call, link))| LinkSigns {
            doubt: log_odds_against(link.belief),
            first_doubt: log_odds_against(if call.first_owner.0 == id { call.first_owner.1.max(0.2) } else { 0.1 }),
            swap: log_share(swaps[place].min(2.0)),
            exposure: exposures[place],
            break_before: log_share(joints[place].doubt),
            break_after: log_share(joints[place + 1].doubt),
            weakness: joints[place].weakness,
            next_weakness: joints[place + 1].weakness,
            own_ambiguity: log_share(call.ambiguity),
            dead_end: f32::from(inputs.binary_search(&graph.gates[call.gate].opened.inputs).is_err()),
            unnamed: f32::from(call.clues.request != id) - 0.5 * f32::from(call.clues.kin != NONE),
            pipelined: f32::from(call.is_pipelined),
            ..LinkSigns::default()
        }));
        let record = Record {
            requests: 1.0,
            links: links.len() as f32,
            doubt: links.iter().map(|link| 1.0 - link.belief).sum(),
            breaks: joints.iter().map(|joint| joint.doubt).sum(),
            weakness: joints.iter().map(|joint| joint.weakness).sum(),
            ambiguity: calls().map(|call| call.ambiguity).sum(),
            lost_calls: 0.0,
            missed_calls: missed,
        };
        let dead_ends = calls().zip(&of_links).map(|(call, signs)| call.ambiguity * signs.dead_end * signs.unnamed);
        let whole = WholeSigns {
            all_doubt: log_share(record.doubt),
            dead_end_ambiguity: log_share(dead_ends.sum()),
            ..WholeSigns::default()
        };
        let of_request = RequestSigns {
            length: log_count(of_links.iter().map(|signs| signs.unnamed).sum()),
            shortness: -log_count(record.links),
            worst_doubt: log_odds_against(links.iter().map(|link| link.belief).fold(1.0, f32::min)),
            worst_weakness: joints.iter().map(|joint| joint.weakness).fold(WEAKNESS_RANGE.0, f32::max),
            response_weakness: joints[links.len()].weakness,
            worst_swap: log_share(swaps.into_iter().fold(0.0, f32::max).min(2.0)),
            worst_exposure: exposures.into_iter().fold(log_share(0.0), f32::max),
            breaks: log_share(record.breaks),
            ambiguity: log_share(record.ambiguity),
            loose_end: f32::from(request.is_renewed || request.response == NONE),
            missed_calls: log_share(missed),
            ..RequestSigns::default()
        };
        self.rater.note_request(request.method, record);
        calls().zip(links).for_each(|(call, link)| self.rater.note_link(call.class, link.belief));
        Signs { request: of_request, whole, links: of_links, is_observed: false, missed_calls: missed }
    }

    /// Whether an output plainly follows its likeliest predecessor.
    fn is_prompt(&self, id: NodeId) -> bool {
        let mut edges = self.graph.nodes.get(id).into_iter().flat_map(|node| self.graph.edges_of(node, PAST));
        edges.any(|(_, edge)| edge.belief > 0.9 && self.weakness(edge) < -1.0)
    }

    pub(super) fn weakness(&self, edge: &Edge) -> f32 {
        let interval_us = self.model.classes[self.graph.nodes[edge.ends[FUTURE]].class].interval_us;
        (-ln(self.graph.weight_of(edge) * interval_us)).clamp(WEAKNESS_RANGE.0, WEAKNESS_RANGE.1)
    }

    /// There is one more than there are links.
    fn joints(&self, id: RequestId, links: &[Link]) -> (Vec<Joint>, Vec<Crossing>) {
        let (graph, request, mut crossings) = (&self.graph, &self.graph.requests[id], Vec::new());
        let (calls, mut outwards) = (links.iter().map(|link| link.call), Vec::new());
        let pairs = [request.arrival].into_iter().chain(calls.clone()).zip(calls.chain([request.response]));
        let joint = |(place, (from, to))| {
            let Some(edge) = graph.edge_between(from, to) else { return BROKEN };
            graph.add_crossings(edge, (id, place), &mut outwards, &mut crossings);
            Joint { doubt: 1.0 - edge.belief, weakness: self.weakness(edge), input: edge.input }
        };
        (pairs.enumerate().map(joint).collect(), crossings)
    }
}
