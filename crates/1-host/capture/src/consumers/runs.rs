//! Messages that a consumer has worked through with no rest. Only the end of such a run can refute their order.

use reqpath_records::{Rule, Span};

use super::placing::SURE;
use super::{Claims, Consumer, Habit, Message, QUIET_NS};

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
    fn had_successor(&self, place: u64) -> bool {
        let begun_ns = self.messages.get(&place).and_then(|message| message.begun_ns);
        self.order.delivery(place + 1).is_some_and(|(_, ready_ns)| Some(ready_ns) < begun_ns)
    }

    pub(super) fn run_of(&self, place: u64) -> u64 {
        let before = self.messages.range(..place).rfind(|(_, message)| message.begun_ns.is_some());
        let ready_ns = self.order.delivery(place).map(|(_, ready_ns)| ready_ns);
        before.filter(|(_, it)| it.run > 0 && ready_ns < it.begun_ns).map_or(place, |(_, it)| it.run)
    }

    pub(super) fn taken(&self) -> impl Iterator<Item = (u64, &Message)> {
        let reached = self.messages.range(..=self.order.frontier().0).rev();
        reached.filter(|(_, it)| it.begun_ns.is_some()).map(|(place, it)| (*place, it))
    }

    /// A consumer that rests between two messages though more were waiting is held up, or else has passed over some.
    pub(super) fn review_rest(&mut self, now_ns: i64, claims: &mut Claims) {
        let is_at_work = |it: &Message| {
            it.is_busy
                || now_ns.saturating_sub(it.last_ns) < QUIET_NS
                || it.step.is_some_and(|it| self.steps.goes_on(it))
        };
        if !(self.is_stalled || now_ns == i64::MAX || self.order.skips() || self.taken().any(|(_, it)| is_at_work(it)))
        {
            self.discount_run(false, claims);
        }
    }

    /// For a run whose calls and messages do not add up, so that any of its calls may be shifted.
    pub(super) fn discount_run(&mut self, has_reached_last: bool, claims: &mut Claims) {
        let before = self.taken().skip(has_reached_last.into()).take_while(|(place, _)| self.had_successor(*place));
        let length = match before.count() {
            0 => return,
            count => count + usize::from(has_reached_last),
        };
        for (thread, place) in Vec::from_iter(self.taken().take(length).map(|(place, it)| (it.thread, place))) {
            self.discount(thread, place, 0.5, claims);
        }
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
        self.extend(chain, call, Some(Rule::Unproven), claims);
        true
    }
}
