//! Hedges: a second call that is sent when the first has been out for a fixed time.
//!
//! No input sets one off. So the calls that follow nothing promptly are measured against the like calls that are still out,
//! until one lag has come up far more often than by chance.

use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use rustc_hash::FxHashMap;

use super::graph::{Graph, Node, NodeId};
use super::plans::Class;
use crate::timers::beat::cauchy;

pub const HEDGE_NS_MIN: i64 = 3 * MILLISECOND_NS;
const CLASSES_MAX: usize = 64;
/// Of a class's calls that are out: how many are kept, and how many of the oldest are tried.
const OUT_MAX: usize = 512;
const TRIED_MAX: usize = 64;
/// A delay is sought among so many strays at a time, through the lags of the first few. It outlasts some samples without it.
const SAMPLE_STRAYS: usize = 24;
const TRIED_STRAYS: usize = 3;
const MISSES_MAX: u8 = 4;
/// How exactly a delay may be kept.
const TOLERANCES_NS: [i64; 3] = [80_000, 300_000, 1_200_000];
/// By how much its hits must exceed chance: in standard deviations, and in strays besides.
const DEVIATIONS: f32 = 4.0;
const HITS_MIN: f32 = 6.0;
/// Chance is measured within so many tolerances, and a hedge is expected within so many.
const FLANK_TOLERANCES: i64 = 8;
const DUE_TOLERANCES: i64 = 4;
/// Strays that are closer together may have been let go by one pause.
const STRAYS_APART_NS: i64 = 20 * MILLISECOND_NS;
/// A class is watched until it has had no stray for this long.
const WATCHED_NS: i64 = 20 * SECOND_NS;

#[derive(Clone, Copy)]
struct Delay {
    lag_ns: i64,
    tolerance_ns: i64,
}

#[derive(Default)]
struct Watch {
    /// In order, each with its time.
    out: Vec<(i64, NodeId)>,
    /// For each stray: the lags of the calls that were out, shortest first.
    strays: Vec<Vec<i64>>,
    stray_ns: i64,
    delay: Option<Delay>,
    misses: u8,
}

fn is_out(id: NodeId, graph: &Graph) -> bool {
    graph.nodes.get(id).is_some_and(|call| graph.gates[call.gate].missing > 0)
}

impl Watch {
    /// The strays that have this lag, beyond those that chance may give it.
    fn excess(&self, Delay { lag_ns, tolerance_ns }: Delay) -> f32 {
        let (mut hits, mut expected, mut variance) = (0.0, 0.0, 0.0);
        // A flank that reached below zero would be partly empty, and make chance seem rare.
        let flank = FLANK_TOLERANCES.min(lag_ns / tolerance_ns).max(2);
        for lags_ns in &self.strays {
            let below = |until_ns: i64| lags_ns.partition_point(|&it| it < until_ns);
            let [near, around] =
                [1, flank].map(|it| below(lag_ns + it * tolerance_ns) - below(lag_ns - it * tolerance_ns));
            let chance = 1.0 - (1.0 - 1.0 / flank as f32).powi(around as i32);
            (hits, expected, variance) =
                (hits + f32::from(near > 0), expected + chance, variance + chance * (1.0 - chance));
        }
        hits - expected - DEVIATIONS * variance.sqrt()
    }

    /// With the mean of its hits, and twice their mean distance from that.
    fn centred(&self, Delay { lag_ns, tolerance_ns }: Delay) -> Delay {
        let hits = Vec::from_iter(self.strays.iter().flatten().filter(|it| (*it - lag_ns).abs() <= tolerance_ns));
        let lag_ns = hits.iter().copied().sum::<i64>() / hits.len() as i64;
        let spread_ns = hits.iter().map(|it| (*it - lag_ns).abs()).sum::<i64>() / hits.len() as i64;
        Delay { lag_ns, tolerance_ns: TOLERANCES_NS[0].max(2 * spread_ns) }
    }

    fn find_delay(&self) -> Option<Delay> {
        let lags_ns = self.strays[..TRIED_STRAYS].iter().flatten().filter(|&&lag_ns| lag_ns >= HEDGE_NS_MIN);
        let delays = lags_ns.flat_map(|&lag_ns| TOLERANCES_NS.map(|tolerance_ns| Delay { lag_ns, tolerance_ns }));
        let scored = delays.chain(self.delay).map(|delay| (delay, self.excess(delay))).filter(|it| it.1 > HITS_MIN);
        scored.max_by(|a, b| a.1.total_cmp(&b.1).then(b.0.tolerance_ns.cmp(&a.0.tolerance_ns))).map(|it| it.0)
    }
}

#[derive(Default)]
pub struct Hedges {
    watches: FxHashMap<Class, Watch>,
    /// The calls that the output in hand may be the hedge of, each with the density of that.
    pub due: Vec<(NodeId, f32)>,
}

impl Hedges {
    pub fn are_known(&self) -> bool {
        self.watches.values().any(|watch| watch.delay.is_some())
    }

    /// Call it as each output is sent.
    pub fn note_output(&mut self, id: NodeId, graph: &Graph) {
        self.due.clear();
        let Node { class, at_ns, .. } = graph.nodes[id];
        let Some(Watch { out, delay, .. }) = self.watches.get_mut(&class) else { return };
        if let Some(Delay { lag_ns, tolerance_ns }) = *delay {
            let first_ns = at_ns - lag_ns;
            let [from, until] =
                [-1, 1].map(|side| out.partition_point(|it| it.0 < first_ns + side * DUE_TOLERANCES * tolerance_ns));
            let firsts = out[from..until.max(from)].iter().filter(|it| is_out(it.1, graph));
            self.due.extend(firsts.map(|it| (it.1, 1e3 * cauchy((it.0 - first_ns) as f32, 0.7 * tolerance_ns as f32))));
        }
        // A young graph is made afresh.
        if out.len() >= 2 * OUT_MAX || out.last().is_some_and(|last| last.0 > at_ns) {
            out.retain(|it| is_out(it.1, graph));
            out.truncate(OUT_MAX);
        }
        out.push((at_ns, id));
    }

    /// From a call that follows nothing promptly.
    pub fn learn(&mut self, call: &Node, graph: &Graph) {
        if self.watches.len() >= CLASSES_MAX && !self.watches.contains_key(&call.class) {
            return;
        }
        let watch = self.watches.entry(call.class).or_default();
        if call.at_ns < watch.stray_ns + STRAYS_APART_NS {
            return;
        }
        watch.stray_ns = call.at_ns;
        watch.out.retain(|it| is_out(it.1, graph));
        let lags_ns = watch.out.iter().take(TRIED_MAX).rev().map(|it| call.at_ns - it.0);
        watch.strays.push(lags_ns.collect());
        if watch.strays.len() == SAMPLE_STRAYS {
            let found = watch.find_delay().map(|delay| watch.centred(delay));
            watch.misses = if found.is_some() { 0 } else { watch.misses.saturating_add(1) };
            watch.delay = found.or(watch.delay.filter(|_| watch.misses <= MISSES_MAX));
            watch.strays.clear();
        }
    }

    pub fn tidy(&mut self, now_ns: i64) {
        self.watches.retain(|_, watch| (0..WATCHED_NS).contains(&(now_ns - watch.stray_ns)));
    }
}
