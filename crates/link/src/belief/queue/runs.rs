//! Turns the path of a queue's head into the time at which each input was taken up.
//!
//! A time that is too early only makes a gap longer, but one that is too late rules the true answer out. So each errs early.

use std::collections::VecDeque;

use reqpath_records::SECOND_NS;

use super::WAITING_MAX;
use super::filter::{Answer, Head};
use super::habits::Habits;
use super::line::{Input, Line, Place};

/// A head that has moved this far is no accident, so the inputs behind it have been served.
const SURE_RUN: Place = 48;
/// An input may be answered until the head is this far past it.
const PASSED_PLACES: Place = 8;
/// An input is given the time of the output this far before the one that seems to answer it.
const MARGIN_OUTPUTS: usize = 4;
const RECENT_OUTPUTS: usize = 512;
const WAIT_NS_MAX: i64 = 8 * SECOND_NS;
/// Times this close are one, and are moved apart to keep their order.
const TIED_NS: i64 = 1000;

/// The outputs that one head has answered, with no break.
#[derive(Clone, Copy)]
struct Run {
    start: Place,
    head: Head,
    furthest: Place,
    outputs: usize,
    is_sure: bool,
}

impl Run {
    fn length(&self) -> Place {
        (self.furthest - self.start) * self.head.way
    }
}

#[derive(Default)]
pub struct Runs {
    /// Earlier inputs have all been taken.
    pub floor: Place,
    run: Option<Run>,
    /// The last input of the latest poll that was served backwards.
    polled: Place,
    /// The times of the last outputs, newest first.
    recent_ns: VecDeque<i64>,
    /// When a sure run was last seen.
    ordered_ns: i64,
    last_taken_ns: i64,
    taken: Vec<(Input, i64)>,
    /// For each output of a sure run, how many inputs had arrived since the one that it answers.
    lags: Vec<Place>,
}

impl Runs {
    /// Until the habits are trusted, a run only teaches them.
    pub fn advance(&mut self, answer: &Answer, line: &mut Line, habits: &mut Habits, is_trusted: bool) {
        self.recent_ns.truncate(RECENT_OUTPUTS - 1);
        self.recent_ns.push_front(answer.output.at_ns);
        let (earlier, Some(head)) = (self.run.take(), answer.head) else { return };
        let is_near = |run: &Run| run.head.way == head.way && (run.head.place - head.place).abs() <= PASSED_PLACES;
        let earlier = earlier.filter(is_near);
        if let (Some(run), Some(input)) = (earlier, line.get(head.place)) {
            let step = (head.place - run.head.place) * head.way;
            habits.see_step(answer.before, (step != 0).then_some(input.message.label), answer.output.label, step < 0);
        }
        let new = Run { start: head.place, head, furthest: head.place - head.way, outputs: 0, is_sure: false };
        let mut run = earlier.unwrap_or(new);
        while (head.place - run.furthest) * head.way > 0 {
            run.furthest += head.way;
            let age = MARGIN_OUTPUTS + usize::from(run.furthest != head.place);
            if is_trusted {
                self.take(line, run.furthest, self.recent_ns[age.min(self.recent_ns.len() - 1)]);
            }
            if let Some(passed) = line.get(run.furthest - head.way * PASSED_PLACES)
                && run.length() >= PASSED_PLACES
            {
                habits.see_taken(passed.message.label, passed.is_answered);
            }
        }
        let is_sure = is_trusted && run.length() >= SURE_RUN;
        self.run = Some(Run { head, outputs: run.outputs + 1, is_sure, ..run });
        if is_sure {
            if !run.is_sure {
                self.extend_back(run, line);
            }
            self.clear_behind(run, line);
            self.ordered_ns = answer.output.at_ns;
            self.lags.push(answer.arrived - head.place);
        }
    }

    /// Gives the inputs that were taken in this round, and the lags of the outputs that were in order.
    pub fn end_round(&mut self, line: &mut Line, watermark_ns: i64) -> (Vec<(Input, i64)>, Vec<Place>) {
        self.raise_floor(line, line.place_from(watermark_ns - WAIT_NS_MAX).max(line.end() - WAITING_MAX));
        line.forget_before(self.floor - PASSED_PLACES);
        (std::mem::take(&mut self.taken), std::mem::take(&mut self.lags))
    }

    /// A run is found a little after it begins, so the inputs just before it were taken at its pace.
    fn extend_back(&mut self, run: Run, line: &mut Line) {
        let outputs_per_input = run.outputs as f32 / run.length() as f32;
        for count in 1..RECENT_OUTPUTS as Place {
            let age =
                run.outputs + MARGIN_OUTPUTS + (count as f32 * outputs_per_input + (count as f32).sqrt()) as usize;
            let place = run.start - count * run.head.way;
            let (Some(&at_ns), Some(input)) = (self.recent_ns.get(age), line.get(place)) else { return };
            let latest_ns = self.recent_ns[age.saturating_sub(2 * MARGIN_OUTPUTS)];
            if input.message.at_ns > latest_ns || latest_ns < self.ordered_ns {
                return;
            }
            self.take(line, place, at_ns);
        }
    }

    /// A poll that is served backwards shows only that the one before it is over.
    fn clear_behind(&mut self, run: Run, line: &mut Line) {
        if run.head.way > 0 {
            self.raise_floor(line, run.furthest);
        } else if run.start > self.polled {
            let polled = std::mem::replace(&mut self.polled, run.start);
            self.raise_floor(line, polled.min(run.furthest));
        }
    }

    /// The inputs that no head has passed were served at some time since the order was last kept.
    fn raise_floor(&mut self, line: &mut Line, floor: Place) {
        (self.floor..floor).for_each(|place| self.take(line, place, self.ordered_ns));
        self.floor = self.floor.max(floor);
    }

    fn take(&mut self, line: &mut Line, place: Place, at_ns: i64) {
        if let Some(input) = line.get_mut(place).filter(|input| !input.is_taken) {
            input.is_taken = true;
            let is_tied = (0..TIED_NS).contains(&(self.last_taken_ns - at_ns));
            self.last_taken_ns = if is_tied { self.last_taken_ns + 1 } else { at_ns };
            self.taken.push((*input, self.last_taken_ns.max(input.message.at_ns)));
        }
    }
}
