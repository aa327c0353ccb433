//! Turns the path of a queue's head into the time at which each input was taken up.
//!
//! A time that is too early only makes a gap longer, but one that is too late rules the true answer out. So each errs early.

use std::collections::VecDeque;

use reqpath_records::SECOND_NS;

use super::WAITING_MAX;
use super::filter::Answer;
use super::habits::Habits;
use super::line::{Head, Line, Order, Place};
use super::scene::STRIDE_MAX;
use super::traffic::Input;

/// A head that has moved this far, over this many outputs, is no accident, so the inputs behind it have been served.
const SURE_RUN: Place = 32;
const SURE_OUTPUTS: usize = 12;
/// A head that stays put for longer, as in a wide fan-out, would fit anywhere.
const STAYS_MAX: usize = 6;
/// An input may be answered until the head is this far past it.
const PASSED_PLACES: Place = 8;
/// An input is given the time of the output this far before the one that seems to answer it.
const MARGIN_OUTPUTS: usize = 4;
const RECENT_OUTPUTS: usize = 512;
/// After a break, a run may resume this many places further on for each output lost, up to so many.
const BRIDGED_PER_OUTPUT: Place = 3;
const BRIDGED_OUTPUTS_MAX: usize = 80;
const WAIT_NS_MAX: i64 = 8 * SECOND_NS;
/// Times this close are one, and are moved apart to keep their order.
const TIED_NS: i64 = 1000;

/// What came between an input and its answer.
#[derive(Clone, Copy)]
pub struct Lag {
    pub inputs: Place,
    pub ns: i64,
}

/// The outputs that one head has answered, with no break.
#[derive(Clone, Copy)]
struct Run {
    start: Head,
    head: Head,
    furthest: Head,
    /// The number of turns when it began or resumed.
    turns: Place,
    outputs: usize,
    /// The outputs since it last went further.
    stays: usize,
    is_sure: bool,
}

impl Run {
    fn length(&self) -> Place {
        self.furthest.steps_from(self.start)
    }
}

#[derive(Default)]
pub struct Runs {
    /// Earlier inputs have all been taken.
    pub floor: Place,
    /// That of the latest poll that was served in order of turns.
    pub first_turn: Place,
    /// That of the last sure run.
    order: Option<Order>,
    run: Option<Run>,
    /// By order, the last run that was sure.
    sure_runs: [Option<Run>; 3],
    orderless_outputs: usize,
    /// The last input of the latest poll that was served backwards.
    polled: Place,
    /// The times of the last outputs, newest first.
    recent_ns: VecDeque<i64>,
    /// When a sure run was last seen.
    ordered_ns: i64,
    last_taken_ns: i64,
    taken: Vec<(Input, i64)>,
    /// For each output of a sure run.
    lags: Vec<Lag>,
}

impl Runs {
    /// Until the habits are trusted, a run only teaches them.
    pub fn advance(&mut self, answer: &Answer, line: &mut Line, habits: &mut Habits, is_trusted: bool) {
        self.recent_ns.truncate(RECENT_OUTPUTS - 1);
        self.recent_ns.push_front(answer.output.at_ns);
        let (earlier, lost) = (self.run.take(), self.orderless_outputs);
        self.orderless_outputs = if answer.head.is_some() { 0 } else { lost + 1 };
        let Some(head) = answer.head else { return };
        let earlier =
            earlier.filter(|run| run.head.order == head.order && head.steps_from(run.head).abs() <= STRIDE_MAX);
        if let (Some(run), Some(entry)) = (earlier, line.at(head)) {
            let steps = head.steps_from(run.head);
            let input = (steps != 0).then_some(entry.input.message.label);
            habits.see_step(answer.before, input, answer.output.label, steps < 0);
        }
        let run = earlier.unwrap_or_else(|| self.begin(head, lost, line));
        let mut run = Run { head, outputs: run.outputs + 1, ..run };
        let (distance, lost) = (head.steps_from(run.furthest), if run.is_sure { lost } else { 0 });
        run.stays = if distance > 0 { 0 } else { run.stays + 1 };
        for left in (0..distance).rev() {
            run.furthest = head.moved(-left);
            // A run in order of turns has only the inputs that had come by its poll.
            let is_gap = |line: &Line, head| line.is_gap(head, answer.polled_ns);
            let age = MARGIN_OUTPUTS + usize::from(left > 0) + lost * left as usize / distance as usize;
            let at_ns = self.recent_ns[age.min(self.recent_ns.len() - 1)];
            if is_trusted && (left == 0 || !is_gap(line, run.furthest)) && self.take(line, run.furthest, at_ns) {
                line.add_turn(run.furthest);
            }
            let passed = run.furthest.moved(-PASSED_PLACES);
            if let Some(entry) = line.at(passed).filter(|_| run.length() >= PASSED_PLACES && !is_gap(line, passed)) {
                habits.see_taken(entry.input.message.label, entry.is_answered);
            }
        }
        let is_sure = is_trusted && run.length() >= SURE_RUN && run.outputs > SURE_OUTPUTS;
        self.run = Some(Run { is_sure, ..run });
        if is_sure && run.stays <= STAYS_MAX {
            self.rely_on(run, answer, line);
        }
    }

    /// A run that takes up where a sure one left off is that run. It has lost a few outputs, or let another order by.
    fn begin(&self, head: Head, lost: usize, line: &Line) -> Run {
        let reach = SURE_RUN + BRIDGED_PER_OUTPUT * lost.min(BRIDGED_OUTPUTS_MAX) as Place;
        let is_resumed = |run: &Run| (-PASSED_PLACES..=reach).contains(&head.steps_from(run.furthest));
        let new = Run { start: head, head, furthest: head.moved(-1), turns: 0, outputs: 0, stays: 0, is_sure: false };
        Run { turns: line.turns.end(), ..self.sure_runs[head.order as usize].filter(is_resumed).unwrap_or(new) }
    }

    /// Call it for each output of a sure run. `run.is_sure` says whether it already was.
    fn rely_on(&mut self, run: Run, answer: &Answer, line: &mut Line) {
        let Head { place, order } = run.head;
        self.sure_runs[order as usize] = self.run;
        if self.order.replace(order) != Some(Order::Turns) && order == Order::Turns {
            self.first_turn = run.turns;
        }
        if !run.is_sure {
            self.extend_back(run, line);
        }
        let inputs = answer.arrived - if order == Order::Turns { self.floor } else { place };
        let lag =
            Lag { inputs, ns: line.at(run.head).map_or(0, |entry| answer.output.at_ns - entry.input.message.at_ns) };
        self.lags.extend(std::iter::repeat_n(lag, if run.is_sure { 1 } else { run.outputs }));
        self.clear_behind(run, line);
        self.ordered_ns = answer.output.at_ns;
    }

    /// Gives the inputs that were taken in this round, and the lags of the outputs that were in order.
    pub fn end_round(&mut self, line: &mut Line, watermark_ns: i64) -> (Vec<(Input, i64)>, Vec<Lag>) {
        self.raise_floor(line, line.place_from(watermark_ns - WAIT_NS_MAX).max(line.entries.end() - WAITING_MAX));
        line.forget_before(self.floor - PASSED_PLACES);
        (std::mem::take(&mut self.taken), std::mem::take(&mut self.lags))
    }

    /// A run is found a little after it begins, so the inputs just before it were taken at its pace.
    fn extend_back(&mut self, run: Run, line: &mut Line) {
        let outputs_per_input = run.outputs as f32 / run.length() as f32;
        for count in 1..RECENT_OUTPUTS as Place {
            let age =
                run.outputs + MARGIN_OUTPUTS + (count as f32 * outputs_per_input + (count as f32).sqrt()) as usize;
            let (Some(&at_ns), head) = (self.recent_ns.get(age), run.start.moved(-count)) else { return };
            let latest_ns = self.recent_ns[age.saturating_sub(2 * MARGIN_OUTPUTS)];
            if latest_ns < self.ordered_ns {
                return;
            }
            if line.at(head).is_some_and(|entry| entry.input.message.at_ns <= latest_ns) {
                self.take(line, head, at_ns);
            }
        }
    }

    fn clear_behind(&mut self, run: Run, line: &mut Line) {
        match run.head.order {
            Order::Arrival => self.raise_floor(line, run.furthest.place),
            // This shows only that the poll before is over.
            Order::Backwards if run.start.place > self.polled => {
                let polled = std::mem::replace(&mut self.polled, run.start.place);
                self.raise_floor(line, polled.min(run.furthest.place));
            }
            Order::Backwards | Order::Turns => {}
        }
    }

    /// The inputs that no head has passed were served at some time since the order was last kept.
    fn raise_floor(&mut self, line: &mut Line, floor: Place) {
        for place in self.floor..floor {
            self.take(line, Head { place, order: Order::Arrival }, self.ordered_ns);
        }
        self.floor = self.floor.max(floor);
    }

    /// Returns whether the input was still waiting.
    fn take(&mut self, line: &mut Line, head: Head, at_ns: i64) -> bool {
        let Some(entry) = line.at_mut(head).filter(|entry| entry.taken_in.is_none()) else { return false };
        entry.taken_in = Some(head.order);
        let is_tied = (0..TIED_NS).contains(&(self.last_taken_ns - at_ns));
        self.last_taken_ns = if is_tied { self.last_taken_ns + 1 } else { at_ns };
        self.taken.push((entry.input, self.last_taken_ns.max(entry.input.message.at_ns)));
        true
    }
}
