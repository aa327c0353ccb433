//! A span as the matcher sees it, and the bidding for a call.

use super::affinity::InputKind;
use super::board::{Name, Witness};
use super::inputs::InputId;
use super::order::TurnId;
use crate::bidding;
use crate::model::{Class, Method};
use crate::window::Slot;

/// The end of a span that has none yet, or never will.
pub const NEVER_NS: i64 = i64::MAX;
const STRAY_UNCLAIMED_MIN: f32 = 0.1;

/// A call or a request, by its slot in the window.
#[derive(Clone, Copy, Default)]
pub struct Event {
    pub start_ns: i64,
    pub end_ns: i64,
    /// The sum of the requests' bids for this call, per nanosecond.
    pub price: f64,
    /// The bid that stands for having no parent, and for parents that have yet to bid.
    pub reserve: f32,
    /// The part of the reserve that stands for those parents, as a share of the class's rate.
    pub heat: f32,
    /// The part of the reserve that a timer bids.
    pub timer_bid: f32,
    /// The weight of the likeliest move to this call that any search has found.
    pub best_move: f32,
    /// From a call's return to the next use of its connection; zero if unknown.
    pub idle_ns: f32,
    /// The part of the price that crowds of open requests bid.
    pub crowd_bid: f32,
    /// A call's return, or a request's arrival.
    pub input: Option<InputId>,
    /// A call's start, or a request's response.
    pub turn: Option<TurnId>,
    pub name: Option<Name>,
    /// The request that a call was linked to.
    pub parent: Option<Slot>,
    /// The belief in that link.
    pub confidence: f32,
    /// The lists and lattices that mention it.
    pub pins: u32,
    pub seq: u32,
    pub kind: InputKind,
    /// It was sent in the same instant as the call before it.
    pub is_tied: bool,
    /// It waits for its thread's next response.
    pub is_kept: bool,
    pub class: Class,
    /// Some request was open when it began.
    pub is_within_request: bool,
    /// A call: just one was. A request: it was that one, for some call.
    pub was_alone: bool,
    /// That request's method.
    pub tenant: Option<Method>,
    /// The time of the only event that can have set a call off.
    pub sole_cause_ns: Option<i64>,
    /// The part of the reserve that an earlier call of background work bids.
    pub job_bid: f32,
    /// The part that open requests with no plan bid.
    pub arrival_bid: f32,
    /// It has been a stray: at all, and when every request that could have made it had closed.
    pub was_looked_at: bool,
    pub was_stray: bool,
    pub has_taught_jobs: bool,
    pub failed: bool,
    pub decided: bool,
    /// It was linked in doubt, and paths may still pass through it.
    pub is_doubted: bool,
    /// It is bid for in high ambiguity.
    pub is_ambiguous: bool,
    /// Some request explains it by an unusual step, which only looks among the strays.
    pub unusual: bool,
}

impl Event {
    pub fn is_open(&self) -> bool {
        self.end_ns == NEVER_NS
    }

    /// The request or the earlier call that its evidence is trusted to name.
    pub fn root(&self) -> Option<Slot> {
        self.name.filter(|name| name.error.is_some()).map(|name| name.root)
    }

    /// Whether it has a trusted name, or is about to.
    pub fn is_named(&self) -> bool {
        self.root().is_some() || self.is_kept
    }

    /// Whether more than its timing names its request.
    pub fn is_witnessed(&self) -> bool {
        self.name.is_some_and(|name| name.error.is_some() && name.witness != Witness::Timing)
    }

    pub fn is_witnessed_for(&self, request: Slot) -> bool {
        self.is_witnessed() && self.root() == Some(request)
    }

    pub fn follows_background(&self) -> bool {
        self.job_bid > 0.5 * self.reserve
    }

    pub fn follows_arrival(&self) -> bool {
        self.arrival_bid > 0.5 * self.reserve
    }

    pub fn is_gone(&self) -> bool {
        self.decided && !self.is_doubted
    }

    /// When the process received it: a request's arrival, or a call's return.
    pub fn input_ns(&self) -> i64 {
        if self.class.is_response() { self.start_ns } else { self.end_ns }
    }

    /// What stands against a request that now bids `own_bid`.
    pub fn rivals(&self, own_bid: f32) -> f32 {
        self.reserve + ((self.price - f64::from(own_bid)) as f32).max(0.0)
    }

    /// What the call is worth to a request that now bids `own_bid` for it.
    pub fn worth(&self, own_bid: f32) -> f32 {
        match (self.is_gone(), self.is_ambiguous) {
            (true, _) => 0.0,
            (false, true) => bidding::firm_worth(self.rivals(own_bid), own_bid),
            (false, false) => bidding::worth(self.rivals(own_bid), own_bid),
        }
    }

    /// The bid of a request whose odds for this call are `value` times its worth.
    pub fn bid_for(&self, value: f32, own_bid: f32) -> f32 {
        let rivals = self.rivals(own_bid);
        if self.is_ambiguous { bidding::firm_bid_for(value, rivals) } else { bidding::bid_for(value, rivals) }
    }

    pub fn set_crowd_bid(&mut self, bid: f32) {
        self.price += f64::from(bid) - f64::from(std::mem::replace(&mut self.crowd_bid, bid));
    }

    /// The belief that it belongs to the request that bids this.
    pub fn share_of(&self, bid: f32) -> f32 {
        bid / (self.rivals(bid) + bid)
    }

    /// The belief that it belongs to none of its bidders.
    pub fn unclaimed(&self) -> f32 {
        self.reserve / self.rivals(0.0)
    }

    pub fn is_stray(&self) -> bool {
        !self.decided && !self.is_kept && (self.unusual || self.unclaimed() > STRAY_UNCLAIMED_MIN)
    }
}
