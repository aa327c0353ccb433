//! Messages that a consumer has worked through with no rest, so that each had others waiting beside it.

use reqpath_records::Span;

use super::placing::SURE;
use super::{Claims, Consumer, Habit, Message};

/// Whether a method is called only once all of a run's messages have had their earlier calls, as in a second pass over a batch.
#[derive(Clone, Copy, Default)]
pub(super) struct Passes {
    is_after_all: Habit,
    /// Each run counts once.
    counted: u64,
    /// In that run, and in the one before. A single call, such as a commit, is no pass.
    calls: [u32; 2],
}

impl Consumer {
    /// Whether the message after this one was waiting when work on this one began.
    pub(super) fn had_successor(&self, place: u64) -> bool {
        let begun_ns = self.messages.get(&place).and_then(|message| message.begun_ns);
        self.order.delivery(place + 1).is_some_and(|(_, ready_ns)| Some(ready_ns) < begun_ns)
    }

    pub(super) fn run_of(&self, place: u64) -> u64 {
        let before = self.messages.range(..place).rfind(|(_, message)| message.begun_ns.is_some());
        let ready_ns = self.order.delivery(place).map(|(_, ready_ns)| ready_ns);
        before.filter(|(_, it)| it.run > 0 && ready_ns < it.begun_ns).map_or(place, |(_, it)| it.run)
    }

    /// Whether this message, which a call opens now, was chosen among several. If so, all that wait are contested.
    pub(super) fn contest(&mut self, place: u64, at_ns: i64) -> bool {
        let (newest, run) = (self.order.newest_at(at_ns), self.run_of(place));
        let has_choice = run != place || newest > place;
        if has_choice && newest > self.contested_through {
            let waiting = self.messages.range_mut(run.max(self.contested_through + 1)..=newest);
            waiting.for_each(|(_, message)| message.is_contested = true);
            self.contested_through = newest;
        }
        has_choice
    }

    /// Places a later call if it belongs to a further pass over the run, which may be in any order.
    /// It goes to the first message that has had the fewest calls.
    pub(super) fn place_in_pass(&mut self, call: &Span, likeliest: u64, claims: &mut Claims) -> bool {
        let Some(first @ 1..) = self.messages.get(&likeliest).map(|message| message.run) else { return false };
        let in_run = self.messages.range(likeliest..).take_while(|(_, message)| message.run == first);
        let last = in_run.last().map_or(likeliest, |(place, _)| *place);
        let Some(mut passes) = self.methods.get((call.method, false)).map(|it| it.passes) else { return false };
        if last == first && !self.had_successor(last) {
            return false;
        }
        if passes.counted < first {
            let is_done = |it: &Message| !it.is_busy && it.sure_ns <= call.start_ns;
            passes
                .is_after_all
                .add(!self.had_successor(last) && self.messages.range(first..=last).all(|it| is_done(it.1)));
            (passes.counted, passes.calls) = (first, [0, passes.calls[0]]);
        }
        passes.calls[0] = passes.calls[0].saturating_add(1);
        self.methods.get_mut((call.method, false)).into_iter().for_each(|method| method.passes = passes);
        if passes.is_after_all.share < SURE || passes.calls.iter().all(|calls| *calls < 2) {
            return false;
        }
        let chains = self.chains(call);
        let in_run = chains.iter().enumerate().filter(|(_, chain)| (first..=last).contains(&chain.place));
        let Some((index, _)) = in_run.min_by_key(|(_, chain)| (chain.last.step.position, chain.place)) else {
            return false;
        };
        let mut chain = chains.remove(index);
        chain.chance = chain.chance.min(0.5);
        chain.guessed.iter_mut().for_each(Vec::clear);
        self.messages.range_mut(first..=last).for_each(|(_, message)| message.is_in_doubt = true);
        self.follow(&mut chain, call);
        self.extend_by_time(chain, call, true, claims);
        true
    }
}
