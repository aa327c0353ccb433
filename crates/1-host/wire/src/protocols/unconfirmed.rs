//! Publishes that await no confirmation. Most have ended by the time their broker refuses them.

use std::collections::VecDeque;

use reqpath_records::Outcome;

use crate::calls::Calls;

/// A refusal follows within a round trip.
const SENDS_MAX: usize = 256;

struct Send {
    channel: u16,
    hash: u64,
    number: u64,
}

#[derive(Default)]
pub(super) struct Unconfirmed(VecDeque<Send>);

impl Unconfirmed {
    pub fn add(&mut self, channel: u16, hash: u64, number: u64) {
        if self.0.len() >= SENDS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Send { channel, hash, number });
    }

    /// Refuses the channel's latest, or its latest with this hash.
    pub fn refuse(&mut self, channel: u16, hash: Option<u64>, code: u16, calls: &mut Calls) {
        let index =
            self.0.iter().rposition(|send| send.channel == channel && hash.is_none_or(|hash| send.hash == hash));
        let Some(Send { number, .. }) = index.and_then(|index| self.0.remove(index)) else { return };
        let Some(index) = calls.open.iter().position(|call| call.number == number && call.lapse.is_some()) else {
            return calls.findings.late_refusals.push((number, code));
        };
        // It awaits a reply that will not come.
        calls.open[index].fail(code, Outcome::Rejected);
        calls.finish(index);
    }

    pub fn forget(&mut self, channel: u16) {
        self.0.retain(|send| send.channel != channel);
    }

    pub fn heap_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Send>()
    }
}
