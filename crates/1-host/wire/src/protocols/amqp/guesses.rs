//! Publishes whose confirmations may have been earlier ones'. A channel that is older than the capture is numbered on from
//! a confirmation, which is too low by the publishes that were under way.

use std::collections::VecDeque;

use crate::calls::QUIET_NS;

/// Most publishers have fewer under way.
const SENDS_MAX: usize = 256;

/// What is known of a channel's count of publishes.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Count {
    Right,
    #[default]
    Guessed,
    /// It is a guess, by which the latest publish was settled at this time.
    Idle(i64),
}

impl Count {
    /// Had more been under way, their confirmations would have come in a pause.
    pub fn see_publish(&mut self, time_ns: i64) {
        if let Count::Idle(since_ns) = *self {
            *self = if time_ns - since_ns >= QUIET_NS { Count::Right } else { Count::Guessed };
        }
    }
}

/// The channels and numbers of the latest calls that have succeeded by a guess.
#[derive(Default)]
pub(super) struct Guesses(VecDeque<(u16, u64)>);

impl Guesses {
    pub fn add(&mut self, channel: u16, number: u64) {
        if self.0.len() >= SENDS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((channel, number));
    }

    /// For a refusal, which may be that of any of them.
    pub fn take(&mut self, channel: u16, numbers: &mut Vec<u64>) {
        numbers.extend(self.0.iter().filter(|send| send.0 == channel).map(|send| send.1));
        self.0.retain(|send| send.0 != channel);
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<(u16, u64)>()
    }
}
