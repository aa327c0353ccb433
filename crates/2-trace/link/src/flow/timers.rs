//! The timers of each class of calls, as one more predecessor that a call may have.
//!
//! A timer often calls what requests call too. Its calls are then too few to count as background work, but they come when they are due.

use rustc_hash::FxHashMap;

use super::graph::{Graph, NEVER_NS, Node, NodeId};
use super::plans::Class;
use crate::timers::beat::{Beat, Tick};
use crate::timers::rhythm::{Rhythms, WEIGHT_MIN};

const CLASSES_MAX: usize = 256;
const TIMERS_MAX: usize = 8;
/// The next ticks are foretold from this many.
const FITTED_TICKS: usize = 12;
const FITTED_TICKS_MIN: usize = 4;
/// The share of a real timer's ticks that have no call within their window, and of those that seem to have none.
const MISSED_SHARE: f32 = 0.01;
const DOUBTED_MISSED_SHARE: f32 = 0.1;
/// Of a timer's being real. It is dropped below the first, and the cap lets one that has stopped get there.
const LOG_ODDS_MIN: f32 = -3.0;
const LOG_ODDS_MAX: f32 = 14.0;
const KNOWN_TICK_ODDS: f32 = 30.0;
const RESUMED_LOG_ODDS: f32 = 7.0;
/// No call is taken to have a weaker claim from requests than this share of its class's rate.
const RIVALRY_MIN: f32 = 0.01;

struct Timer {
    /// Of the first tick that is not settled.
    beat: Beat,
    turn: i64,
    ticks: Vec<Tick>,
    log_odds: f32,
    /// The calls so far that may be this tick's, each with the odds of that.
    calls: Vec<(NodeId, f32)>,
    odds: f32,
}

impl Timer {
    fn new(beat: Beat, log_odds: f32) -> Self {
        Timer { beat, turn: 0, ticks: Vec::new(), log_odds, calls: Vec::new(), odds: 0.0 }
    }

    /// Learns from the ticks that came, or failed to, before this time.
    fn settle(&mut self, now_ns: i64, graph: &Graph) {
        while self.beat.window_ns()[1] < now_ns && self.log_odds > LOG_ODDS_MIN {
            let calls = || self.calls.iter().filter_map(|&(id, odds)| Some((graph.nodes.get(id)?, odds)));
            // The calls of a burst share the odds, and any of them tells the time.
            let odds_near = |at_ns: i64| -> f32 {
                calls().filter(|it| it.0.at_ns.abs_diff(at_ns) as f32 <= self.beat.spread_ns).map(|it| it.1).sum()
            };
            let best = calls()
                .max_by(|a, b| a.1.total_cmp(&b.1))
                .filter(|it| 3.0 * odds_near(it.0.at_ns) > self.missed() + self.odds);
            let tick = best.map(|(call, _)| Tick { turn: self.turn, ..graph.tick(call) });
            self.log_odds = (self.log_odds + (DOUBTED_MISSED_SHARE + self.odds).ln()).min(LOG_ODDS_MAX);
            self.ticks.extend(tick);
            self.ticks.drain(..self.ticks.len().saturating_sub(FITTED_TICKS));
            let can_fit = tick.is_some() && self.ticks.len() >= FITTED_TICKS_MIN;
            self.beat = if can_fit { Beat::through(&self.ticks) } else { self.beat.after(tick) };
            (self.turn, self.odds) = (self.turn + 1, 0.0);
            self.calls.clear();
        }
    }

    fn missed(&self) -> f32 {
        MISSED_SHARE + (-self.log_odds).exp()
    }

    /// Like the `rivals`, it is for each microsecond.
    fn bid(&mut self, id: NodeId, at_ns: i64, rivals: f32) -> f32 {
        if at_ns < self.beat.window_ns()[0] {
            return 0.0;
        }
        let density = 1e3 * self.beat.density(at_ns);
        let bid = density / (self.missed() + self.odds + self.beat.survival(at_ns));
        self.odds += density / rivals;
        self.calls.push((id, density / rivals));
        bid
    }
}

impl Graph {
    fn tick(&self, call: &Node) -> Tick {
        Tick { turn: 0, start_ns: call.at_ns, end_ns: Some(self.gates[call.gate].at_ns).filter(|&ns| ns != NEVER_NS) }
    }
}

#[derive(Default)]
struct ClassTimers {
    timers: Vec<Timer>,
    /// Those of an earlier linker, until the first call shows the time.
    resumed: Vec<Beat>,
    strays: Rhythms,
}

#[derive(Default)]
pub struct Timers(FxHashMap<Class, ClassTimers>);

impl Timers {
    pub fn save(&self) -> Vec<(Class, Beat)> {
        let beats = self.0.iter().flat_map(|(&class, it)| {
            let believed = it.timers.iter().filter(|timer| timer.log_odds > 0.0).map(|timer| &timer.beat);
            believed.chain(&it.resumed).map(move |&beat| (class, beat))
        });
        beats.collect()
    }

    pub fn restore(beats: &[(Class, Beat)]) -> Self {
        let mut timers = Timers::default();
        beats.iter().for_each(|&(class, beat)| timers.0.entry(class).or_default().resumed.push(beat));
        timers
    }

    /// The weight of a call's being a tick, beside the `bids` of all else. Its class has this `rate`.
    pub fn bid(&mut self, id: NodeId, graph: &Graph, bids: f32, rate: f32) -> f32 {
        let Node { class, at_ns, .. } = graph.nodes[id];
        // A young graph is made afresh.
        if self.has_tick(&graph.nodes[id]) {
            return KNOWN_TICK_ODDS * (bids + rate);
        }
        let Some(ClassTimers { timers, resumed, .. }) = self.0.get_mut(&class) else { return 0.0 };
        timers.extend(resumed.drain(..).map(|beat| Timer::new(beat.first_from(at_ns), RESUMED_LOG_ODDS)));
        timers.iter_mut().for_each(|timer| timer.settle(at_ns, graph));
        timers.retain(|timer| timer.log_odds > LOG_ODDS_MIN);
        timers.iter_mut().map(|timer| timer.bid(id, at_ns, bids + RIVALRY_MIN * rate)).sum()
    }

    /// Takes calls in order, each with the chance that it has neither a request nor a known timer.
    pub fn note_stray(&mut self, call: &Node, chance: f32, graph: &Graph) {
        if chance > WEIGHT_MIN && (self.0.len() < CLASSES_MAX || self.0.contains_key(&call.class)) {
            self.0.entry(call.class).or_default().strays.observe([(graph.tick(call), chance)]);
        }
    }

    /// Starts the timers that the strays show.
    pub fn discover(&mut self, now_ns: i64) {
        for ClassTimers { timers, strays, .. } in self.0.values_mut() {
            while timers.len() < TIMERS_MAX
                && let Some((ticks, log_odds)) = strays.take_rhythm(3)
            {
                let next = Beat::through(&ticks);
                let beat = if next.due_ns < now_ns { next.next_from(now_ns) } else { next };
                let turn = ticks[ticks.len() - 1].turn + 1 + (beat.due_ns - next.due_ns) / beat.period_ns;
                timers.push(Timer { turn, ticks, ..Timer::new(beat, log_odds.min(LOG_ODDS_MAX)) });
            }
        }
    }

    /// Whether a call is among those that a timer was found by, or has lately made.
    pub fn has_tick(&self, call: &Node) -> bool {
        let mut ticks = self
            .0
            .get(&call.class)
            .into_iter()
            .flat_map(|it| &it.timers)
            .flat_map(|timer| timer.ticks.iter().rev().take_while(|tick| tick.start_ns >= call.at_ns));
        ticks.any(|tick| tick.start_ns == call.at_ns)
    }
}
