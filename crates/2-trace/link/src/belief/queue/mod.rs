//! Follows the standing queue of a saturated process, and hides it from the search.
//!
//! Behind a queue of thousands, each input has thousands of plausible answers, and no beam holds them. But most runtimes
//! keep an order, so the time at which each input was taken up can be found without any link. The board is given that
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
mod waiting;

use reqpath_records::SECOND_NS;

use super::Belief;
use crate::horizon::Horizon;
use crate::window::{Changes, Slot, Window};
use follower::Follower;
use line::Place;
use pool::Pool;
use single::SingleCalls;
use suspicion::Suspicion;
use traffic::{Input, Traffic};
use waiting::Turnover;
pub use waiting::Waiting;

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
}

#[derive(Default)]
pub struct Queue {
    pub waiting: Waiting,
    suspicion: Suspicion,
    /// Only while a queue is suspected, since following one that is not there costs as much as a calm search.
    watch: Option<Box<Watch>>,
    /// With the watermark at which it was last seen.
    standing: Option<(Shortage, i64)>,
    /// A moving average of the share of outputs that a standing queue's head has missed.
    missed_share: f32,
}

impl Queue {
    pub fn is_standing(&self) -> bool {
        self.standing.is_some()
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
}

impl Belief {
    /// Gives the changes that the board should hear of, if they are not the window's.
    pub(super) fn follow_queue(&mut self, window: &Window, changes: &Changes, horizon: Horizon) -> Option<Changes> {
        let (queue, now_ns) = (&mut self.queue, horizon.watermark_ns);
        queue.missed_share *= 1.0 - MISSED_RATE;
        let is_struggling = self.effort.is_cut_short() || Suspicion::is_grave(&window.tally);
        let elapsed_ns = (now_ns - self.board.watermark_ns) as f32;
        let is_flood =
            changes.admitted.len() as f32 > SPANS_PER_NS_MAX * elapsed_ns.clamp(ROUND_NS_RANGE.0, ROUND_NS_RANGE.1);
        let surplus = window.open_surplus();
        if !queue.suspicion.is_raised(surplus, changes.admitted.len(), is_struggling, queue.is_standing(), now_ns)
            || is_flood
            // Equal times hide the order, and sorting them makes up another.
            || self.board.clock.is_coarse()
        {
            (queue.watch, queue.standing) = (None, None);
            let turnover = Turnover { joined: &[], taken: &[], is_over: true };
            return queue.waiting.pass(turnover, window, changes, &self.board);
        }
        let watch = queue.watch.get_or_insert_default();
        let mut traffic = Traffic::of(window, changes, &mut self.model, now_ns);
        let is_of_arrivals = |shortage: Shortage| shortage != Shortage::Cores;
        if queue.standing.is_some_and(|(shortage, _)| is_of_arrivals(shortage)) {
            watch.follower = None;
        } else {
            watch.follower.get_or_insert_default();
        }
        let is_lost = self.effort.was_exhausted || window.tally.doubt().is_some_and(|doubt| doubt > LOST_DOUBT_MIN);
        let cores = watch.follower.as_mut().map(|follower| follower.follow(&traffic, &self.model, is_lost));
        let findings =
            [cores.unwrap_or_default(), watch.pool.follow(&traffic, surplus), watch.single.follow(&traffic, window)];
        let shortage = queue.judge(&findings, now_ns);
        match findings.iter().map(|findings| findings.work).sum() {
            work if queue.is_standing() => self.board.work += work,
            work => self.effort.charge_lookout(work, elapsed_ns),
        }
        traffic
            .inputs
            .retain(|input| shortage.is_some_and(|it| !is_of_arrivals(it) || input.message.label.is_request()));
        let taken = shortage.map_or(&[][..], |shortage| &findings[shortage as usize].taken);
        let turnover = Turnover { joined: &traffic.inputs, taken, is_over: horizon.is_final || !queue.is_standing() };
        queue.waiting.pass(turnover, window, changes, &self.board)
    }
}
