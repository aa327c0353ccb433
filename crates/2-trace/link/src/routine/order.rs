//! One pass over a process's messages, which finds the output that answers each input if inputs are served in turn.
//!
//! Where the process keeps order, that is nearly always right, even behind a pause. Where it does not, the count of
//! outputs owed still tells how long the process stayed busy. Nothing is decided here: the `pace` learns what each is worth.

use std::collections::VecDeque;

use super::pace;
use super::ring::NONE;
use super::timeline::{CallId, Guess, InputId, Message, Output, Position, Timeline};
use crate::model::plans::{BLANK, StateId, Trigger};
use crate::model::{Class, Model};
use crate::share::Share;

/// How far along the queue an output looks for an input that could have set it off.
const PLACES_MAX: usize = 24;
/// An input is given up once it has been overtaken this often.
const OVERTAKEN_MAX: u8 = 4;
/// Wrong guesses leave inputs in the queue. So it holds no more than twice the outputs owed, and this many: in general,
/// and where this share of responses show that the process keeps order.
const SPARE_WAITERS: [f32; 2] = [16.0, 40.0];
const IN_TURN_SHARE_MIN: f32 = 0.35;
const MEMORY_RESPONSES: f32 = 2000.0;
/// Each input is owed a little less than its share of the outputs, so that errors drain away.
const OWED_SHARE: f32 = 0.93;
const OWED_MEMORY: f32 = 5000.0;
/// A silence is this many quick reactions long. This many outputs with none between them are a real backlog's.
const SILENCE_GAPS: f32 = 4.0;
const RUN_OUTPUTS: usize = 6;
const SIBLING_PROBABILITY_MIN: f32 = 0.3;

/// An input that has had no answer.
#[derive(Clone, Copy)]
struct Waiter {
    at_ns: i64,
    /// The outputs that its guessed state expects, and those that such an input may set off in any request.
    expected: u64,
    possible: u64,
    input: InputId,
    owner: InputId,
    state: StateId,
    /// It probably sets off nothing.
    is_quiet: bool,
    overtaken: u8,
}

#[derive(Default)]
pub struct Order {
    waiters: VecDeque<Waiter>,
    /// The latest that were passed over, in case that was wrong.
    passed: VecDeque<Waiter>,
    /// By class: the outputs that its return may set off, and the state that most often follows it.
    returns: Vec<(u64, StateId)>,
    /// Just before the message in hand.
    position: Position,
    last_output_ns: i64,
    /// The outputs that are owed, by count alone, and the first input since none was.
    owed: f32,
    busy_from: InputId,
    /// Fading counts of the inputs that were not quiet, and of the outputs that began a burst.
    counts: [f32; 2],
    owed_each: f32,
    /// Of the responses: those that their own guessed chain was first in line for.
    in_turn: Share,
    keeps_order: bool,
}

impl Order {
    /// Call it now and then, as the plans change.
    pub fn learn(&mut self, model: &Model) {
        let mut visits = vec![0.0; model.callees.entries.len()];
        self.returns.clear();
        self.returns.resize(visits.len(), (0, BLANK));
        for (id, state) in (0..).zip(&model.plans.states).filter(|(_, state)| !state.rows.is_empty()) {
            let class = usize::from(state.key.after.0);
            let Some((possible, likeliest)) = self.returns.get_mut(class) else { continue };
            *possible |= state.habits.expected;
            if state.visits() > visits[class] {
                (*likeliest, visits[class]) = (id, state.visits());
            }
        }
    }

    /// Takes all the messages that the timeline has had since the last call, and fills in its inputs.
    pub fn follow(&mut self, messages: &[Message], timeline: &mut Timeline, model: &Model) {
        let silence_ns = (SILENCE_GAPS * model.shapes.quick_ns) as i64;
        self.owed_each = OWED_SHARE * ((self.counts[1] + 10.0) / (self.counts[0] + 10.0)).min(1.0);
        self.counts = self.counts.map(|count| count * (OWED_MEMORY / self.counts[0]).min(1.0));
        self.keeps_order = self.in_turn.leaning_on(0.5, 10.0) > IN_TURN_SHARE_MIN;
        self.in_turn.fade((MEMORY_RESPONSES / self.in_turn.all).min(1.0));
        for &message in messages {
            match message {
                Message::Arrival(method) => {
                    let (input, state) = (self.position.input, model.plans.start(method));
                    let habits = &model.plans.state(state).habits;
                    self.wait(Waiter {
                        at_ns: timeline.inputs[input].at_ns,
                        expected: habits.expected,
                        possible: habits.expected,
                        input,
                        owner: input,
                        state,
                        is_quiet: habits.prompt_share < 0.5,
                        overtaken: 0,
                    });
                }
                Message::Return(call) => self.note_return(call, timeline, model),
                Message::Call => {
                    self.note_output(silence_ns, timeline);
                    if !self.continue_burst(timeline, model) {
                        let cause = self.answer(NONE, timeline);
                        self.begin_burst(cause, timeline, model);
                    }
                    (self.position.turn, self.position.call) = (self.position.turn + 1, self.position.call + 1);
                }
                Message::Response(owner) => {
                    self.note_output(silence_ns, timeline);
                    self.answer(owner, timeline);
                    self.position.turn += 1;
                }
            }
        }
        self.waiters.iter().for_each(|waiter| self.settle(waiter, timeline.watermark_ns, false, timeline));
        self.note_busy_until(timeline.watermark_ns + (2.0 * self.owed * model.shapes.quick_ns) as i64, timeline);
    }

    #[inline(always)]
    fn note_return(&mut self, id: CallId, timeline: &mut Timeline, model: &Model) {
        let call = timeline.calls[id];
        let (state, is_last) = timeline.calls.get_mut(call.guess.burst).map_or((call.guess.state, true), |first| {
            first.guess.calls_out = first.guess.calls_out.wrapping_sub(1);
            (first.guess.state, first.guess.calls_out == 0)
        });
        let habits = &model.plans.state(state).habits;
        let expected = habits.expected | if call.failed { Class::FAILURE.bit() } else { 0 };
        self.wait(Waiter {
            at_ns: call.end_ns,
            expected,
            possible: expected | self.returns.get(usize::from(call.class.0)).map_or(0, |it| it.0),
            input: call.input,
            owner: call.guess.owner,
            state,
            is_quiet: !is_last || habits.prompt_share < 0.5,
            overtaken: 0,
        });
    }

    #[inline(always)]
    fn wait(&mut self, waiter: Waiter) {
        self.position.input += 1;
        if !waiter.is_quiet {
            (self.owed, self.counts[0]) = (self.owed + self.owed_each, self.counts[0] + 1.0);
        }
        // With none ahead of it, it is due at once, which is how it was admitted.
        if waiter.is_quiet && self.waiters.is_empty() { self.pass(waiter) } else { self.waiters.push_back(waiter) }
    }

    #[inline(always)]
    fn pass(&mut self, waiter: Waiter) {
        if waiter.possible != 0 {
            if self.passed.len() == PLACES_MAX {
                self.passed.pop_front();
            }
            self.passed.push_back(waiter);
        }
    }

    /// Makes the output in hand the one at which an input is due.
    #[inline(always)]
    fn settle(&self, waiter: &Waiter, at_ns: i64, is_answered: bool, timeline: &mut Timeline) {
        if let Some(input) = timeline.inputs.get_mut(waiter.input) {
            input.wait = pace::wait_class(at_ns - waiter.at_ns, is_answered);
            (input.due_turn, input.due_call) = (self.position.turn, self.position.call);
        }
    }

    #[inline(always)]
    fn give_up_on_first(&mut self, is_hopeless: impl Fn(&Waiter) -> bool, timeline: &mut Timeline) -> Option<Waiter> {
        let waiter = self.waiters.pop_front_if(|waiter| is_hopeless(waiter))?;
        self.settle(&waiter, self.last_output_ns, false, timeline);
        self.pass(waiter);
        Some(waiter)
    }

    #[inline(always)]
    fn note_busy_until(&self, until_ns: i64, timeline: &mut Timeline) {
        for id in self.busy_from.max(timeline.inputs.first())..self.position.input {
            let input = &mut timeline.inputs[id];
            input.busy = pace::busy_class(until_ns - input.at_ns);
        }
    }

    /// A pause is followed by a run of outputs, one for each input that waited. Inputs beyond those never get any.
    #[inline(always)]
    fn note_output(&mut self, silence_ns: i64, timeline: &mut Timeline) {
        let (turn, at_ns) = (self.position.turn, timeline.outputs[self.position.turn].at_ns);
        if at_ns - std::mem::replace(&mut self.last_output_ns, at_ns) <= silence_ns || self.waiters.len() < 2 {
            return;
        }
        let (mut owed, mut last_ns) = (self.waiters.iter().filter(|waiter| !waiter.is_quiet).count(), at_ns);
        let is_close = |(_, it): &(_, &Output)| it.at_ns - std::mem::replace(&mut last_ns, it.at_ns) <= silence_ns;
        let run = timeline.outputs.from(turn).take(owed.min(RUN_OUTPUTS)).take_while(is_close).count();
        if run == RUN_OUTPUTS || turn + run as u32 == timeline.outputs.end() {
            return;
        }
        while owed > run
            && let Some(waiter) = self.give_up_on_first(|waiter| at_ns - waiter.at_ns > silence_ns, timeline)
        {
            owed -= usize::from(!waiter.is_quiet);
        }
    }

    /// Sends the call in hand with the one before, if that one's plan expects it.
    #[inline(always)]
    fn continue_burst(&mut self, timeline: &mut Timeline, model: &Model) -> bool {
        let (id, calls) = (self.position.call, &mut timeline.calls);
        let Some(last) = calls.get(id.wrapping_sub(1)) else { return false };
        let (state, call) = (model.plans.state(last.guess.state), &calls[id]);
        if state.habits.siblings & call.class.bit() == 0 || last.end_ns < call.start_ns {
            return false;
        }
        let choice = state.step(Trigger::Sibling, call.class).filter(|it| it.probability > SIBLING_PROBABILITY_MIN);
        let guess = last.guess;
        let (Some(choice), Some(first)) = (choice, calls.get_mut(guess.burst)) else { return false };
        (first.guess.state, first.guess.calls_out) = (choice.next, first.guess.calls_out.wrapping_add(1));
        calls[id].guess = Guess { state: choice.next, ..guess };
        true
    }

    #[inline(always)]
    fn begin_burst(&mut self, cause: Option<Waiter>, timeline: &mut Timeline, model: &Model) {
        let call = &mut timeline.calls[self.position.call];
        match cause.map(|cause| (cause, model.plans.state(cause.state).step(Trigger::Join, call.class))) {
            // Its cause goes on to set off another.
            Some((cause, Some(choice))) if choice.step.is_aside => {
                self.waiters.push_front(Waiter { input: NONE, ..cause })
            }
            Some((cause, Some(choice))) => (call.guess.owner, call.guess.state) = (cause.owner, choice.next),
            _ => {
                call.guess.owner = cause.map_or(NONE, |cause| cause.owner);
                call.guess.state = self.returns.get(usize::from(call.class.0)).map_or(BLANK, |it| it.1);
            }
        }
    }

    /// Gives the output in hand to the input that has waited longest, of those that could have set it off.
    #[inline(always)]
    fn answer(&mut self, owner: InputId, timeline: &mut Timeline) -> Option<Waiter> {
        (self.owed, self.counts[1]) = ((self.owed - 1.0).max(0.0), self.counts[1] + 1.0);
        if self.owed < 0.5 {
            self.note_busy_until(self.last_output_ns, timeline);
            self.busy_from = self.position.input;
        }
        while self.waiters.len() as f32 > 2.0 * self.owed + SPARE_WAITERS[usize::from(self.keeps_order)] {
            self.give_up_on_first(|_| true, timeline);
        }
        let bit = timeline.outputs[self.position.turn].class.bit();
        let is_possible = |waiter: &Waiter| waiter.possible & bit != 0;
        // A response says whose it is, which puts a pass that has slipped right again.
        let is_own = |waiter: &Waiter| waiter.owner == owner && is_possible(waiter);
        if owner != NONE {
            let place = self.waiters.iter().take(PLACES_MAX).rposition(is_own);
            let is_first = |place| self.waiters.iter().take(place).all(|waiter| waiter.is_quiet);
            self.in_turn.add(1.0, f32::from(place.is_some_and(is_first)));
            if let Some(place) = place {
                return self.take(place, OVERTAKEN_MAX, timeline);
            }
        }
        let mut has_passed_one = false;
        while let Some(waiter) = self.give_up_on_first(|it| it.is_quiet || it.overtaken >= OVERTAKEN_MAX, timeline) {
            has_passed_one |= is_possible(&waiter);
        }
        let expects = |place: usize, bit: u64| self.waiters.get(place).is_some_and(|it| it.expected & bit != 0);
        if expects(0, bit) {
            return self.take(0, 0, timeline);
        }
        if expects(1, bit) {
            return self.take(1, 1, timeline);
        }
        let next_bit = timeline.outputs.get(self.position.turn + 1).map_or(0, |next| next.class.bit());
        if expects(0, next_bit) && !expects(1, next_bit) {
            return None;
        }
        match self.waiters.iter().take(PLACES_MAX).position(|waiter| !waiter.is_quiet && is_possible(waiter)) {
            Some(place) if place == 0 || !has_passed_one => self.take(place, 1, timeline),
            _ => self.passed.remove(self.passed.iter().rposition(is_possible)?),
        }
    }

    #[inline(always)]
    fn take(&mut self, place: usize, overtaking: u8, timeline: &mut Timeline) -> Option<Waiter> {
        let waiter = if place == 0 {
            self.waiters.pop_front()
        } else {
            self.waiters.range_mut(..place).for_each(|it| it.overtaken = it.overtaken.saturating_add(overtaking));
            self.waiters.remove(place)
        }?;
        self.settle(&waiter, self.last_output_ns, true, timeline);
        Some(waiter)
    }
}
