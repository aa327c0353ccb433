//! When the engine that leads is challenged.

use std::ops::Range;

use reqpath_records::{Kind, SECOND_NS, Span};

use super::CHALLENGE_NS;
use super::score::CALLS_MIN;
use super::start::HOPELESS_MAX;
use crate::budget::Budget;
use crate::engine::Round;

/// A leader that expects this much is not challenged. Nor is one that expects the second while its host is short of time.
pub const CONTENT_MIN: f32 = 0.97;
const HURRIED_CONTENT_MIN: f32 = 0.8;
/// The cheap matcher has proved as good as the full search, so doubt above this is mostly the traffic's own.
const ROUTINE_CONTENT_MIN: f32 = 0.92;
/// With this many calls out at the start, a wrong leader would cost much before it knew.
const CROWD_MIN: usize = 24;
/// Likewise if most requests that are this old have no call out.
const WAITING_NS_MIN: i64 = SECOND_NS / 20;
/// A flow that got the lead without a contest is first challenged after this long, unless it expects less than the second.
const HEAD_START_NS: i64 = 60 * SECOND_NS;
const FAILING_MAX: f32 = 0.6;
/// A busy one with evidence must expect less still. The search gets as many links there for twice the work, and would win
/// by its bolder ratings.
const BUSY_FAILING_MAX: f32 = 0.25;
const BUSY_REQUESTS_MIN: usize = 100;
/// The rest after a challenge is twice as long as that, and doubles with each a few times. It ends at once if the leader's
/// accuracy falls by this much.
const DOUBLINGS_MAX: u32 = 6;
const FALL_MIN: f32 = 0.08;

fn is_busy(open: &[&Span]) -> bool {
    open.iter().filter(|span| span.kind == Kind::Server).nth(BUSY_REQUESTS_MIN).is_some()
}

/// What is known of the engine that leads.
pub struct Leader {
    pub accuracy: f32,
    /// The calls that it has decided.
    pub calls: u64,
    /// It is the full search, and not the cheap one or the flow.
    pub is_searching: bool,
    pub is_routine: bool,
    /// It has a plan that it cannot mend, whatever it expects.
    pub is_lost: bool,
    pub has_full_pool: bool,
    /// Many of its recent calls have evidence, which the flow reads better.
    pub has_evidence: bool,
    /// Either engine expects little of such requests.
    pub has_hard_bursts: bool,
}

/// How a challenge ended.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// The leader's doubt had passed.
    Needless,
    Decided,
    FarBehind,
}

#[derive(Default)]
pub struct Schedule {
    budget: Budget,
    challenges: u32,
    /// The time after the last challenge, and the most that the leader has expected since.
    rest_ns: Range<i64>,
    best_accuracy: f32,
    was_far_behind: bool,
    had_full_pool: bool,
    head_start_ns: Range<i64>,
}

impl Schedule {
    pub fn give_head_start(&mut self, now_ns: i64) {
        self.head_start_ns = now_ns..now_ns + HEAD_START_NS;
    }

    pub fn is_due(&mut self, leader: Leader, Round { open, horizon, .. }: Round) -> bool {
        let (now_ns, is_hurried) = (horizon.watermark_ns, horizon.is_hurried());
        self.best_accuracy = self.best_accuracy.max(leader.accuracy);
        let had_full_pool = std::mem::replace(&mut self.had_full_pool, leader.has_full_pool);
        if leader.has_full_pool && !had_full_pool && !is_hurried {
            return true;
        }
        let is_in_doubt = if leader.calls < CALLS_MIN {
            let is_old = |span: &&&Span| span.kind == Kind::Server && span.start_ns < now_ns - WAITING_NS_MIN;
            let calls = || open.iter().filter(|span| span.kind == Kind::Client).count();
            !is_hurried
                && leader.is_searching
                && (calls() > CROWD_MIN || open.iter().filter(is_old).count() > 2 * calls())
        } else {
            let least = if leader.is_routine { ROUTINE_CONTENT_MIN } else { CONTENT_MIN };
            leader.accuracy < if is_hurried { HURRIED_CONTENT_MIN } else { least }
        };
        let is_spared = || match leader.has_evidence && is_busy(open) {
            true => leader.accuracy > BUSY_FAILING_MAX,
            false if !self.head_start_ns.contains(&now_ns) => false,
            false if leader.has_hard_bursts => leader.accuracy < HOPELESS_MAX,
            false => leader.accuracy > FAILING_MAX,
        };
        if !is_in_doubt || !leader.is_lost && is_spared() {
            return false;
        }
        // In a crowd each second of a fall counts.
        match leader.accuracy < self.best_accuracy - FALL_MIN {
            true => self.budget.has_room(now_ns) || !self.was_far_behind && is_busy(open),
            false => self.budget.has_room(now_ns) && !self.rest_ns.contains(&now_ns),
        }
    }

    pub fn end(&mut self, ending: Ending, lasted_ns: i64, Round { open, horizon, .. }: Round) {
        let now_ns = horizon.watermark_ns;
        self.was_far_behind = ending == Ending::FarBehind;
        // A new flow goes over all of a crowd's spans several times, however soon it gives up.
        self.budget.spend(lasted_ns.max(if self.was_far_behind && is_busy(open) { CHALLENGE_NS } else { 0 }), now_ns);
        if ending != Ending::Needless {
            self.challenges = DOUBLINGS_MAX.min(self.challenges + 1);
            let lasted_ns = lasted_ns.max(if self.was_far_behind { 0 } else { CHALLENGE_NS });
            (self.rest_ns, self.best_accuracy) = (now_ns..now_ns + (lasted_ns << self.challenges), 0.0);
        }
    }
}
