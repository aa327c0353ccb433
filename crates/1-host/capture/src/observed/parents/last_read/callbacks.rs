//! Node's callbacks are numbered in order, so a number tells which input the loop was at when it was scheduled.
//!
//! That finds the cause of a call which has waited for a connection of an `http.Agent`, `setTimeout` or `setImmediate`. A
//! promise keeps no number, so what follows an `await` has none.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use reqpath_probe::Event;

use super::Cause;
use crate::observed::parents::LINGERING_KEPT;
use crate::observed::parents::budget::Recent;

/// 500 requests with 20 calls each put as many inputs between a call's queueing and its turn.
const INPUTS_KEPT: usize = 16_384;

#[derive(Default)]
pub(super) struct Callbacks {
    /// Each input, with the last number that was given out before it.
    inputs: VecDeque<(u32, Cause)>,
    /// The current input is a request. It is handled by its connection's parser, which may be of any age.
    is_at_request: bool,
    /// The input at which each old callback first made a call. One that comes again is a socket's or an interval's.
    first_calls: Recent<u32, u32, LINGERING_KEPT>,
}

/// Those that were given out for a call as its turn came, during another request's input.
pub(super) type OwnNumbers = RangeInclusive<u32>;

impl Callbacks {
    pub fn begin_input(&mut self, event: &Event, cause: impl FnOnce() -> Cause, is_request: bool) {
        if event.tasks_made != 0 {
            self.inputs.pop_back_if(|(before, _)| *before == event.tasks_made);
            self.inputs.drain(..usize::from(self.inputs.len() >= INPUTS_KEPT));
            self.inputs.push_back((event.tasks_made, cause()));
            self.is_at_request = is_request;
        }
    }

    pub fn is_at_reply(&self) -> bool {
        self.inputs.back().is_some_and(|(_, input)| input.call.is_some())
    }

    /// Of a call whose callback is older than the current input, and not that input's own.
    pub fn earlier_cause(&mut self, write: &Event) -> Option<Cause> {
        let (current, input) = self.inputs.back().filter(|_| !self.is_at_request)?;
        let age = |number: u32| write.tasks_made.wrapping_sub(number);
        let is_old = |number: &u32| *number != 0 && age(*number) >= age(*current);
        let number = [write.task as u32, write.parent as u32].into_iter().find(is_old)?;
        let is_own = input.own_numbers.as_ref().is_some_and(|own| own.contains(&number));
        (!is_own && self.first_calls.get_or_insert_with(number, || *current) == current).then_some(())?;
        let later = self.inputs.partition_point(|(before, _)| age(*before) > age(number));
        let cause = later.checked_sub(1).map(|index| self.inputs[index].1.clone()).unwrap_or_default();
        let own_numbers = Some(write.task as u32..=write.tasks_made).filter(|own| !is_old(own.start()));
        Some(Cause { own_numbers, ..cause })
    }
}
