//! What stands against a request that wants a call. Bids are multiples of the rate of the call's class.

use super::ring::NONE;
use super::timeline::Call;
use crate::model::{Class, Model};
use crate::share::Share;

/// Rates remember this long, or this many calls if that is longer.
const RATE_MEMORY_NS: f32 = 3e9;
const RATE_MEMORY_CALLS: f32 = 300.0;
/// What stands for the requests that are too young to bid, and for the open ones that may have lost their way.
const YOUNG_BID: f32 = 0.3;
const OPEN_BID: f32 = 0.05;

/// One class of calls.
#[derive(Clone, Copy, Default)]
pub struct Lane {
    count: f32,
    /// The mean time between its calls.
    pub spacing_ns: f32,
    /// Of all calls.
    pub share: f32,
    pub lone_share: f32,
}

#[derive(Default)]
pub struct Market {
    lanes: Vec<Lane>,
    counted_ns: f32,
    /// Stands for the bids still to come for the calls from `hot_ns` on. It falls with each sweep.
    pub heat: f32,
    pub hot_ns: i64,
    /// Calls from here on may be those of requests too young to bid.
    pub young_ns: i64,
    /// Of the calls that are still out: those that nobody bids for, as when their requests waited before making them.
    unbid_share: f32,
}

impl Market {
    #[inline]
    pub fn lane(&self, class: Class) -> &Lane {
        &self.lanes[usize::from(class.0)]
    }

    /// Counts the calls that began in the time elapsed.
    pub fn measure(&mut self, classes: impl Iterator<Item = Class>, elapsed_ns: f32, model: &Model) {
        self.lanes.resize(model.callees.entries.len(), Lane::default());
        classes.for_each(|class| self.lanes[usize::from(class.0)].count += 1.0);
        self.counted_ns += elapsed_ns;
        let total: f32 = self.lanes.iter().map(|lane| lane.count).sum();
        let kept = (RATE_MEMORY_NS / self.counted_ns).max(RATE_MEMORY_CALLS / total).min(1.0);
        for (lane, (_, callee)) in self.lanes.iter_mut().zip(&model.callees.entries) {
            *lane = Lane {
                count: (lane.count * kept).max(1e-3),
                spacing_ns: self.counted_ns / (lane.count + 0.1),
                share: (lane.count + 0.1) / (total + 1.0),
                lone_share: callee.lone_share(),
            };
        }
        self.counted_ns *= kept;
    }

    /// Takes some calls from earlier rounds.
    pub fn note_unbid<'a>(&mut self, calls: impl Iterator<Item = &'a Call>) {
        let mut unbid = Share::default();
        calls.filter(|call| call.input == NONE).for_each(|call| unbid.add(1.0, f32::from(call.price < OPEN_BID)));
        self.unbid_share = unbid.leaning_on(0.0, 4.0).powi(2);
    }

    /// The bid that stands for having no parent, and for parents that have yet to bid.
    #[inline]
    fn reserve(&self, call: &Call) -> f32 {
        let heat = if call.start_ns >= self.hot_ns { self.heat } else { 0.0 };
        self.lane(call.class).lone_share
            + heat
            + if call.start_ns >= self.young_ns {
                YOUNG_BID
            } else if call.input == NONE {
                OPEN_BID + self.unbid_share
            } else {
                0.0
            }
    }

    /// For a request that now bids `own_bid`. A decided call's price is fixed, and holds no one's bid.
    #[inline]
    pub fn rivals(&self, call: &Call, own_bid: f32) -> f32 {
        self.reserve(call) + (call.price - if call.is_decided { 0.0 } else { own_bid }).max(0.0)
    }

    /// The belief that it belongs to the request that bids this.
    #[inline]
    pub fn share_of(&self, call: &Call, bid: f32) -> f32 {
        bid / (self.rivals(call, bid) + bid)
    }

    /// The belief that it belongs to none of its bidders.
    pub fn unclaimed(&self, call: &Call) -> f32 {
        self.reserve(call) / self.rivals(call, 0.0)
    }
}
