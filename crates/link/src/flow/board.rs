//! What all requests share: the spans in hand, and what is bid for each call.

use smallvec::SmallVec;

use super::track::TrackId;
use crate::model::Class;
use crate::window::Slot;
use crate::x;

pub const NEVER_NS: i64 = i64::MAX;

/// A call or a request, by its slot in the window.
#[derive(Clone, Default)]
pub struct Event {
    /// As the pass took them, which moves equal times apart.
    pub start: super::time::Time,
    pub end: super::time::Time,
    /// The sum of the bids for this call, per nanosecond.
    pub price: f64,
    /// The bid that stands for having no parent that bids.
    pub reserve: f32,
    pub bid_max: f32,
    pub class: Class,
    pub failed: bool,
    pub decided: bool,
    /// How many claims mention it.
    pub pins: u32,
    /// Its place among the inputs.
    pub input: u32,
    pub connection: u32,
    pub thread: u32,
    pub tag: u32,
    pub end_thread: u32,
    pub track: TrackId,
    pub first_worth: f32,
    pub lone_cause: Option<(super::progress::Progress, f32)>,
    /// The sources whose tokens may be waiting for this call.
    pub watchers: SmallVec<[u32; 4]>,
    /// The requests that believe most in a call, best first.
    pub leaders: [(TrackId, f32); 3],
}

fn soften(share: f32) -> f32 {
    let root = share.sqrt();
    match x!("SOFT", 3.0) as u32 {
        0 => 1.0,
        1 => root.sqrt(),
        2 => root,
        _ => root * root.sqrt(),
    }
}

impl Event {
    /// What stands against a request that now bids `own_bid`.
    pub fn rivals(&self, own_bid: f32) -> f32 {
        self.reserve + ((self.price - f64::from(own_bid)) as f32).max(0.0)
    }

    /// What the call is worth to a request that now bids `own_bid` for it.
    ///
    /// Plain belief propagation takes `1 / rivals`, and locks onto one of two equally good matchings. Letting three
    /// quarters of a request's own bid count against it, in ratio, keeps such doubts alive.
    pub fn worth(&self, own_bid: f32) -> f32 {
        let rivals = self.rivals(own_bid);
        soften(rivals / (rivals + own_bid)) / rivals
    }

    /// The bid of a request whose odds for this call are `value` times its worth.
    /// Solves `bid = value * (rivals / (rivals + bid))^(3/4)` by a guess and one correction.
    pub fn bid_for(&self, value: f32, own_bid: f32) -> f32 {
        let rivals = self.rivals(own_bid);
        if x!("SOFT", 3.0) < 3.0 {
            let guess = value * soften(rivals / (rivals + value));
            return value * soften(rivals / (rivals + guess));
        }
        let guess = (rivals / (rivals + value)).sqrt();
        value * (guess * soften(rivals / (rivals + value * guess))).sqrt()
    }

    /// The belief that it belongs to the request that bids this.
    pub fn share_of(&self, bid: f32) -> f32 {
        bid / (self.rivals(bid) + bid)
    }
}

/// One class of calls.
#[derive(Clone, Default)]
pub struct Lane {
    /// A fading count.
    pub count: f32,
    pub rate_per_ns: f32,
    /// Of all calls.
    pub share: f32,
}

#[derive(Default)]
pub struct Board {
    pub events: Vec<Event>,
    pub sources: Vec<super::source::Source>,
    pub lanes: Vec<Lane>,
    pub counted_ns: f32,
    pub work: u64,
}

impl std::ops::Index<Slot> for Board {
    type Output = Event;

    fn index(&self, slot: Slot) -> &Event {
        &self.events[slot as usize]
    }
}

impl std::ops::IndexMut<Slot> for Board {
    fn index_mut(&mut self, slot: Slot) -> &mut Event {
        &mut self.events[slot as usize]
    }
}
