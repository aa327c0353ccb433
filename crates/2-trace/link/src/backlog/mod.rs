//! Follows the standing queue of a saturated process, and hides it from the engine.
//!
//! Behind a queue of thousands, each input has thousands of plausible answers, and no engine can weigh them all. But most runtimes
//! keep an order, so the time at which each input was taken up can be found without any link. The engine is given that
//! time for its arrival, and sees a process that answers promptly; until then the input is held back.
//!
//! A process may be short of cores, so that all its inputs queue (`follower`), or of threads, so that only requests do (`pool`).

mod filter;
mod follower;
mod habits;
mod line;
mod owners;
mod pace;
mod pool;
mod runs;
mod scene;
mod single;
mod suspicion;
mod traffic;

use reqpath_records::{SECOND_NS, Span};

use crate::horizon::Horizon;
use crate::window::{Changes, Slot, Window};
use follower::Follower;
use line::Place;
use pool::Pool;
use single::SingleCalls;
use suspicion::Suspicion;
use traffic::Traffic;
pub use traffic::{Input, Label};

/// No more inputs than this are followed.
const WAITING_MAX: Place = 1 << 16;
/// Following more spans than this would take a core by itself. A round counts as lasting within this range.
const SPANS_PER_NS_MAX: f32 = 8e-5;
const ROUND_NS_RANGE: (f32, f32) = (2.5e8, 1e9);
/// For each round, and for each unit of that share. The latter was fitted to real and simulated processes.
const MISSED_RATE: f32 = 0.2;
const MISSED_POWER: f32 = 4.0;
const LOST_DOUBT_MIN: f32 = 0.5;
/// A queue that has not been seen for this long is given up.
const UNSEEN_NS_MAX: i64 = 2 * SECOND_NS;

/// What an engine knows of its process's plans.
pub trait Repertoire {
    fn label(&mut self, span: &Span) -> Label;

    /// Empty while they are hardly known.
    fn steps(&self) -> Vec<PlannedStep>;
}

pub struct PlannedStep {
    pub after: Label,
    pub output: Label,
    /// It follows a send, and not an input.
    pub is_sibling: bool,
    /// For each request of any method.
    pub per_request: f32,
}

/// How an engine stands at the start of a round.
#[derive(Clone, Copy)]
pub struct Condition {
    pub horizon: Horizon,
    pub elapsed_ns: f32,
    /// It has lately run out of time, and it did in the last round.
    pub is_cut_short: bool,
    pub was_exhausted: bool,
    /// Equal times hide the order, and sorting them makes up another.
    pub is_clock_coarse: bool,
}

/// What a round does to the inputs that wait.
#[derive(Default)]
pub struct Turnover {
    pub joined: Vec<Input>,
    /// Each with when that was.
    pub taken: Vec<(Input, i64)>,
    /// As a queue for cores is first found: when the inputs of the rounds before were taken up, or else `i64::MAX`. An input's last entry holds.
    pub earlier: Option<Vec<(Input, i64)>>,
    /// All the rest are let go, at their recorded times.
    pub is_over: bool,
    pub work: u64,
}

/// What one round showed of one kind of queue.
#[derive(Default)]
struct Findings {
    /// Inputs, and the earliest that each may have been taken up.
    taken: Vec<(Input, i64)>,
    /// A long queue was seen, or it was seen that there is none. Neither may hold.
    is_standing: bool,
    is_prompt: bool,
    /// The share of outputs that were followed.
    ordered_share: f32,
    work: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Shortage {
    Cores,
    Threads,
    /// Any backlog, however short, of requests that make one call and then wait.
    Single,
}

#[derive(Default)]
struct Watch {
    follower: Option<Follower>,
    pool: Pool,
    single: SingleCalls,
    /// What the follower found lately, while no queue was believed in.
    taken: Vec<(Input, i64)>,
}

#[derive(Default)]
pub struct Backlog {
    suspicion: Suspicion,
    /// Only while a queue is suspected, since following one that is not there costs as much as a calm search.
    watch: Option<Box<Watch>>,
    /// With the watermark at which it was last seen.
    standing: Option<(Shortage, i64)>,
    /// A moving average of the share of outputs that a standing queue's head has missed.
    missed_share: f32,
}

impl Backlog {
    pub fn is_standing(&self) -> bool {
        self.standing.is_some()
    }

    pub fn is_watching(&self) -> bool {
        self.watch.is_some()
    }

    /// A request whose input was missed has lost its path, and may be fairly sure of another.
    pub fn discount(&self, belief: f32) -> f32 {
        if self.missed_share < 0.01 { belief } else { belief.powf(1.0 + MISSED_POWER * self.missed_share) }
    }

    /// The chance that a request was given the right place in the queue, where nothing confirms that.
    pub fn confidence_max(&self, request: Slot, window: &Window) -> f32 {
        match (&self.watch, self.standing) {
            (Some(watch), Some((Shortage::Single, _))) => watch.single.confidence_max(request, window),
            _ => 1.0,
        }
    }

    /// Says which findings to go by.
    fn judge(&mut self, findings: &[Findings; 3], watermark_ns: i64) -> Option<Shortage> {
        let of = |shortage: Shortage| &findings[shortage as usize];
        let earlier = self.standing.map(|(shortage, _)| shortage);
        let seen = earlier
            .into_iter()
            .chain([Shortage::Cores, Shortage::Threads, Shortage::Single])
            .find(|&it| of(it).is_standing);
        let may_stand = |&(shortage, seen_ns): &(Shortage, i64)| {
            !of(shortage).is_prompt && (0..UNSEEN_NS_MAX).contains(&(watermark_ns - seen_ns))
        };
        self.standing = seen.map(|shortage| (shortage, watermark_ns)).or(self.standing.filter(may_stand));
        if let Some((shortage, _)) = self.standing {
            self.missed_share += MISSED_RATE * (1.0 - of(shortage).ordered_share);
        }
        seen.or(earlier)
    }

    pub fn follow(
        &mut self,
        window: &Window,
        changes: &Changes,
        plans: &mut dyn Repertoire,
        condition: Condition,
    ) -> Turnover {
        let Condition { horizon, elapsed_ns, .. } = condition;
        let (now_ns, spans, surplus) = (horizon.watermark_ns, changes.admitted.len(), window.open_surplus());
        self.missed_share *= 1.0 - MISSED_RATE;
        let is_struggling = condition.is_cut_short || Suspicion::is_grave(&window.tally);
        let is_flood = spans as f32 > SPANS_PER_NS_MAX * elapsed_ns.clamp(ROUND_NS_RANGE.0, ROUND_NS_RANGE.1);
        let is_suspected = self.suspicion.is_raised(surplus, spans, is_struggling, self.is_standing(), now_ns);
        if !is_suspected || is_flood || condition.is_clock_coarse {
            (self.watch, self.standing) = (None, None);
            return Turnover { is_over: true, ..Turnover::default() };
        }
        let (was_standing, watch) = (self.is_standing(), self.watch.get_or_insert_default());
        let mut traffic = Traffic::of(window, changes, plans, now_ns);
        let is_of_arrivals = |shortage: Shortage| shortage != Shortage::Cores;
        if self.standing.is_some_and(|(shortage, _)| is_of_arrivals(shortage)) {
            watch.follower = None;
        } else {
            watch.follower.get_or_insert_default();
        }
        let is_lost = condition.was_exhausted || window.tally.doubt().is_some_and(|doubt| doubt > LOST_DOUBT_MIN);
        let cores = watch.follower.as_mut().map(|follower| follower.follow(&traffic, plans, is_lost));
        let findings =
            [cores.unwrap_or_default(), watch.pool.follow(&traffic, surplus), watch.single.follow(&traffic, window)];
        let (shortage, work) = (self.judge(&findings, now_ns), findings.iter().map(|findings| findings.work).sum());
        let [cores, threads, single] = findings.map(|findings| findings.taken);
        let (watch, mut earlier) = (self.watch.get_or_insert_default(), None);
        watch.taken.retain(|taken| now_ns - taken.0.message.at_ns < UNSEEN_NS_MAX);
        let taken = match shortage {
            Some(Shortage::Cores) => {
                earlier = (!was_standing).then(|| std::mem::take(&mut watch.taken));
                cores
            }
            Some(Shortage::Threads) => threads,
            Some(Shortage::Single) => single,
            None => {
                watch.taken.extend(traffic.inputs.iter().map(|&input| (input, i64::MAX)).chain(cores));
                Vec::new()
            }
        };
        traffic
            .inputs
            .retain(|input| shortage.is_some_and(|it| !is_of_arrivals(it) || input.message.label.is_request()));
        Turnover { joined: traffic.inputs, taken, earlier, is_over: horizon.is_final || !self.is_standing(), work }
    }
}
