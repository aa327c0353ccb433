//! Lets a flow that is lost be replaced by one that starts from nothing.
//!
//! What a flow learns in a stall is chance, but it explains enough to keep the true plans and gaps out for good. A flow that is
//! only in a slowdown has plans that are worth keeping, and cannot tell the difference. So the new one must first do better.

use std::ops::Range;

use reqpath_records::SECOND_NS;

use crate::engine::{Engine, Round};
use crate::flow::Flow;
use crate::window::{Changes, Window};

/// A flow is lost if it has expected less for as long as a trial lasts at least.
const LOST_MAX: f32 = 0.6;
/// A trial lasts until it has had both the time and the calls.
const TRIAL_NS: Range<i64> = 3 * SECOND_NS / 2..4 * SECOND_NS;
const CALLS_MIN: u64 = 200;
/// By how much the new flow must expect more.
const LEAD_MIN: f32 = 0.2;
/// The rest after a trial that has failed doubles with each, a few times.
const REST_NS: i64 = SECOND_NS;
const DOUBLINGS_MAX: u32 = 6;

/// A flow that links a process's spans in a window of its own. Its links go nowhere.
pub struct Understudy {
    pub flow: Box<Flow>,
    pub window: Window,
    pub began_ns: i64,
}

impl Understudy {
    pub fn new(is_blind: bool, began_ns: i64) -> Self {
        Understudy { flow: Box::new(Flow::default().blind_if(is_blind)), window: Window::default(), began_ns }
    }

    pub fn advance(&mut self, round: Round) {
        let mut changes = Changes::default();
        self.window.fragments.clear();
        self.window.admit(round.finished, round.open, &mut changes);
        self.flow.advance(&mut self.window, Round { changes: &changes, ..round });
    }
}

#[derive(Default)]
pub struct Trials {
    understudy: Option<Understudy>,
    lost_since_ns: Option<i64>,
    rest_ns: Range<i64>,
    failures: u32,
    pub successes: u32,
}

impl Trials {
    /// Call it before each round of the `leader`. Returns the flow that is to replace it.
    pub fn advance(&mut self, leader: &Flow, round: Round) -> Option<Box<Flow>> {
        let (now_ns, accuracy) = (round.horizon.watermark_ns, leader.expected_accuracy());
        // A flow that starts behind a queue learns nothing.
        if accuracy >= LOST_MAX || leader.is_saturated() || round.horizon.is_final {
            (self.understudy, self.lost_since_ns) = (None, None);
            return None;
        }
        let is_lost = self.lost_since_ns.get_or_insert(now_ns).abs_diff(now_ns) >= TRIAL_NS.start as u64;
        if is_lost && !self.rest_ns.contains(&now_ns) && !round.horizon.is_hurried() {
            self.understudy.get_or_insert_with(|| Understudy::new(leader.is_blind(), now_ns));
        }
        let mut it = self.understudy.take()?;
        it.advance(round);
        let (lasted_ns, is_tried) = (now_ns - it.began_ns, it.window.tally.linked_calls >= CALLS_MIN);
        let is_ahead = it.flow.expected_accuracy().min(it.flow.outlook()) > accuracy + LEAD_MIN;
        if is_tried && is_ahead && lasted_ns >= TRIAL_NS.start {
            *self = Trials { successes: self.successes + 1, ..Trials::default() };
            it.flow.forget_spans();
            return Some(it.flow);
        }
        if is_tried && lasted_ns >= TRIAL_NS.end || !(0..REST_NS << DOUBLINGS_MAX).contains(&lasted_ns) {
            self.rest_ns = now_ns..now_ns + (REST_NS << self.failures);
            self.failures = DOUBLINGS_MAX.min(self.failures + 1);
        } else {
            self.understudy = Some(it);
        }
        None
    }

    /// For a round in which there is to be none.
    pub fn stop(&mut self) {
        self.understudy = None;
    }
}
