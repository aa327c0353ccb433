//! Hedges: a second call that is sent when the first has been out for a fixed time.
//!
//! No input sets one off. So the calls that follow nothing promptly are measured against the like calls that are still out.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use rustc_hash::FxHashMap;

use super::graph::{Graph, Node, NodeId};
use super::plans::Class;
use crate::ties::{Anchor, Prior, Ties};

pub const HEDGE_NS_MIN: i64 = 3 * MILLISECOND_NS;
const PRIOR: Prior = Prior {
    lags_ns: &[(HEDGE_NS_MIN..3 * SECOND_NS, 1.0)],
    sharp_chance_max: 1.0,
    background: 0.5,
    odds: 0.03,
    odds_min: 1e-2,
};
const CLASSES_MAX: usize = 64;
/// Of a class's calls that are out: how many are kept, and how many of the oldest are tried.
const OUT_MAX: usize = 512;
const TRIED_MAX: usize = 64;
/// So many on either side show how many calls chance puts at a lag.
const NEIGHBOURS: usize = 4;
/// A class may teach this many times in vain, and earns more with each call.
const LESSONS_MAX: f32 = 60.0;
const LESSONS_PER_CALL: f32 = 0.03;
const LESSON_NS: i64 = 10 * MILLISECOND_NS;
/// A class is watched until it has had no stray for this long.
const WATCHED_NS: i64 = 20 * SECOND_NS;
/// How much likelier than chance a delay must make a call.
const DUE_WEIGHT_MIN: f32 = 1.0;

#[derive(Default)]
struct Watch {
    /// In order.
    out: Vec<NodeId>,
    ties: Ties<()>,
    taught_ns: i64,
    vain_lessons: f32,
}

impl Watch {
    fn is_hedged(&self) -> bool {
        self.ties.background_share() < 0.7
    }

    fn drop_returned(&mut self, graph: &Graph) {
        self.out.retain(|&id| graph.nodes.get(id).is_some_and(|call| graph.gates[call.gate].missing > 0));
    }

    fn anchors(&mut self, call: &Node, graph: &Graph) -> Vec<Anchor<()>> {
        self.drop_returned(graph);
        let lag_ns = |place: usize| call.at_ns - graph.nodes[self.out[place]].at_ns;
        let anchor = |place: usize| {
            let (first, last) = (place.saturating_sub(NEIGHBOURS), (place + NEIGHBOURS).min(self.out.len() - 1));
            let spread_ns = if first == last { lag_ns(place) / 4 } else { lag_ns(first) - lag_ns(last) };
            let per_ns = (last - first + 1) as f32 / spread_ns.max(1) as f32;
            Anchor { kind: (), lag_ns: lag_ns(place), per_ns, beat_ns: None }
        };
        (0..self.out.len().min(TRIED_MAX)).map(anchor).collect()
    }
}

#[derive(Default)]
pub struct Hedges {
    watches: FxHashMap<Class, Watch>,
    /// The calls that the output in hand may be the hedge of, each with the density of that.
    pub due: Vec<(NodeId, f32)>,
}

impl Hedges {
    /// Call it as each output is sent.
    pub fn note_output(&mut self, id: NodeId, graph: &Graph) {
        self.due.clear();
        let call = &graph.nodes[id];
        let Some(watch) = self.watches.get_mut(&call.class) else { return };
        watch.vain_lessons = (watch.vain_lessons - LESSONS_PER_CALL).max(0.0);
        if watch.is_hedged() {
            let anchors = watch.anchors(call, graph);
            let weights = anchors.iter().map(|anchor| (watch.ties.weight(anchor, &PRIOR), 1e3 * anchor.per_ns));
            let due = watch.out.iter().zip(weights).filter(|it| it.1.0 > DUE_WEIGHT_MIN);
            self.due.extend(due.map(|(&first, (weight, per_us))| (first, weight * per_us)));
        } else if watch.out.len() >= 2 * OUT_MAX {
            watch.drop_returned(graph);
            watch.out.truncate(OUT_MAX);
        }
        watch.out.extend((watch.out.len() < 2 * OUT_MAX).then_some(id));
    }

    /// From a call that follows nothing promptly.
    pub fn learn(&mut self, call: &Node, graph: &Graph, interval_us: f32) {
        if self.watches.len() >= CLASSES_MAX && !self.watches.contains_key(&call.class) {
            return;
        }
        let watch = self.watches.entry(call.class).or_default();
        let elapsed_ns = (call.at_ns - watch.taught_ns).abs();
        let vain_lessons = watch.vain_lessons;
        if elapsed_ns > LESSON_NS && vain_lessons < LESSONS_MAX {
            let anchors = watch.anchors(call, graph);
            watch.ties.learn(&anchors, 1e3 * interval_us, &PRIOR);
            (watch.taught_ns, watch.vain_lessons) =
                (call.at_ns, vain_lessons + f32::from(!watch.ties.is_any_believed()));
        }
    }

    pub fn tidy(&mut self, now_ns: i64) {
        self.watches.retain(|_, watch| (now_ns - watch.taught_ns).abs() < WATCHED_NS || watch.is_hedged());
    }
}
