//! The other messages that a call with no shared value may be for.
//!
//! What is learned of a consumer's habits can be shifted by one call and still fit every time, so no habit rules them out.
//! Only a probe does: work that another thread has taken up is no rival.

use reqpath_records::Span;

use super::chains::{Chain, PAUSE_NS_MAX};
use super::{Consumer, Message, QUIET_NS};

impl Consumer {
    /// For a call that time gives to the message at `place`. Says whether there are any.
    pub(super) fn mark_rivals(&mut self, place: u64, call: &Span) -> bool {
        let (frontier, newest) = (self.order.frontier().0, self.order.newest_at(call.start_ns));
        // One before the frontier may have been overtaken, given up as it waited, or given to another thread by a guess.
        let may_wait = |it: &Message| it.begun_ns.is_none() || (it.is_contested && !it.is_named);
        let waiting =
            (place + 1..=newest).find(|later| *later > frontier || self.messages.get(later).is_none_or(may_wait));
        let may_go_on = |chain: &&Chain| {
            let pause_ns_max = if self.steps.is_slow(chain.last.step) { PAUSE_NS_MAX } else { QUIET_NS };
            let has_lapsed = chain.last.answered_ns < call.start_ns - pause_ns_max;
            chain.place != place && !has_lapsed && !self.steps.mostly_ends(chain.last.step)
        };
        let thread = self.threads.get(call.thread).filter(|_| call.start_ns < self.overlaps_until_ns);
        let chains = thread.into_iter().flat_map(|thread| &thread.0);
        let mut has_rivals = false;
        for rival in chains.filter(may_go_on).map(|chain| chain.place).chain(waiting) {
            self.messages.entry(rival).and_modify(|message| message.is_rival = true);
            has_rivals = true;
        }
        has_rivals
    }
}
