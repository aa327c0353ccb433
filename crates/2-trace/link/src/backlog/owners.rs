//! A first guess at each call's request: that of the input which it answers. It lets a response vouch for a head.

use super::line::Place;
use super::traffic::{Message, Traffic};
use crate::window::Slot;

/// How much likelier a response is after a return that is guessed to be of its request, of one that arrived just beside
/// it, and of any other.
const SAME_RATIO: f32 = 40.0;
const NEAR_RATIO: f32 = 3.0;
const OTHER_RATIO: f32 = 0.5;
/// In mean intervals between inputs.
const NEAR_INTERVALS: i64 = 6;

#[derive(Clone, Copy)]
struct Owner {
    request: Slot,
    start_ns: i64,
    belief: f32,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// Of a call.
    owner: Option<Owner>,
    /// A call's return, or a request's arrival.
    input: Option<Place>,
    /// Of a request.
    latest_call: Option<Slot>,
}

#[derive(Default)]
pub struct Owners {
    by_slot: Vec<Entry>,
    near_ns: i64,
}

impl Owners {
    /// Takes note of the new spans, whose inputs have places from `from` on.
    pub fn admit(&mut self, traffic: &Traffic, from: Place) {
        self.by_slot.resize(traffic.slots, Entry::default());
        traffic.admitted.iter().for_each(|&slot| self.by_slot[slot as usize] = Entry::default());
        for (place, input) in (from..).zip(&traffic.inputs) {
            self.by_slot[input.message.slot as usize].input = Some(place);
        }
        if let [first, .., last] = &traffic.inputs[..] {
            let intervals = traffic.inputs.len() as i64 + NEAR_INTERVALS;
            self.near_ns = (last.message.at_ns - first.message.at_ns) / intervals * NEAR_INTERVALS;
        }
    }

    #[inline]
    fn owner(&self, input: &Message) -> Option<Owner> {
        let own = Owner { request: input.slot, start_ns: input.start_ns, belief: 1.0 };
        if input.label.is_request() { Some(own) } else { self.by_slot[input.slot as usize].owner }
    }

    pub fn guess(&mut self, output: &Message, input: Option<&Message>, belief: f32) {
        if !output.label.is_request() {
            let owner = input.and_then(|input| self.owner(input));
            let owner = owner.map(|owner| Owner { belief: owner.belief * belief, ..owner });
            self.by_slot[output.slot as usize].owner = owner;
            if let Some(owner) = owner {
                self.by_slot[owner.request as usize].latest_call = Some(output.slot);
            }
        }
    }

    pub fn arrival(&self, response: &Message) -> Option<Place> {
        self.by_slot[response.slot as usize].input
    }

    /// The input that a response is guessed to follow.
    pub fn latest_input(&self, output: &Message) -> Option<Place> {
        let request = output.label.is_request().then(|| &self.by_slot[output.slot as usize])?;
        request.latest_call.map_or(request.input, |call| self.by_slot[call as usize].input)
    }

    #[inline]
    pub fn agreement(&self, input: &Message, output: &Message) -> f32 {
        if !output.label.is_request() {
            return 1.0;
        }
        let owner = self.owner(input);
        let ratio = match owner {
            _ if input.start_ns < output.start_ns => 0.0,
            Some(owner) if owner.request == output.slot => SAME_RATIO,
            _ if input.label.is_request() => 0.0,
            Some(owner) if (owner.start_ns - output.start_ns).abs() < self.near_ns => NEAR_RATIO,
            Some(_) => OTHER_RATIO,
            None => 1.0,
        };
        if ratio == 0.0 { 0.0 } else { 1.0 + (ratio - 1.0) * owner.map_or(0.0, |owner| owner.belief) }
    }
}
