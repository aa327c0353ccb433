//! A thread writes for whatever it read last. That holds for a thread that serves one request at a time, and for an
//! event loop that acts on each read at once, as those of Node and nginx do.
//!
//! A loop also runs timers, after the last read of a round. So what follows a read is believed only if the like is
//! usual after reads that were not the last of their round.

use std::collections::VecDeque;

use reqpath_probe::{Action, Event};
use reqpath_records::{Name, Rule};

use super::{Follow, Input, KEPT, Output, Work};
use crate::recent::Recent;

/// A step is usual if it follows one in this many of its inputs.
const USUAL_ONE_IN: u32 = 500;
/// With fewer inputs that no timer can have followed, a step must follow most of all its inputs.
const CLEAN_INPUTS_MIN: u32 = 30;
/// Later outputs of one read count as one kind of step.
const PLACE_MAX: usize = 64;

/// The kind of an input, and the place and kind of an output after it.
type Step = (InputKind, usize, Output);
type InputKind = (Name, bool);

/// How often something was seen in all, and where no timer can have run.
#[derive(Clone, Copy, Default)]
struct Count {
    all: u32,
    clean: u32,
}

#[derive(Default)]
struct Habits {
    inputs: Recent<InputKind, Count, KEPT>,
    steps: Recent<Step, Count, KEPT>,
}

#[derive(Default)]
struct Thread {
    /// Of its last read, from the one that it acts on.
    inputs: VecDeque<Input>,
    /// What it has written for that one.
    outputs: Vec<Output>,
    round: u32,
}

/// An output that has no name yet.
#[derive(Clone, Copy)]
struct Cause {
    input: Input,
    place: usize,
}

#[derive(Default)]
pub(super) struct LastRead {
    threads: Recent<u32, Thread, KEPT>,
    habits: Habits,
    /// A connect stands for its socket's first call.
    connects: Recent<u32, Option<Cause>, KEPT>,
    has_loop: bool,
}

impl Habits {
    fn learn(&mut self, input: Input, outputs: &[Output], is_clean: bool) {
        let kind = (input.method, input.is_request);
        let add = |count: &mut Count| {
            *count = Count { all: count.all.saturating_add(1), clean: count.clean.saturating_add(is_clean.into()) };
        };
        add(self.inputs.get_or_insert_with(kind, Count::default));
        for (place, output) in outputs.iter().enumerate() {
            add(self.steps.get_or_insert_with((kind, place, *output), Count::default));
        }
    }

    fn is_usual(&self, Cause { input, place }: Cause, output: Output) -> bool {
        let kind = (input.method, input.is_request);
        let count = |output| self.steps.get((kind, place, output)).copied().unwrap_or_default();
        let (inputs, mut steps) = (self.inputs.get(kind).copied().unwrap_or_default(), count(output));
        if output != Output::Response {
            let connects = count(Output::Connect);
            steps = Count { all: steps.all.saturating_add(connects.all), clean: steps.clean.max(connects.clean) };
        }
        steps.clean > inputs.clean / USUAL_ONE_IN || (inputs.clean < CLEAN_INPUTS_MIN && steps.all > inputs.all / 2)
    }
}

impl LastRead {
    fn cause(&mut self, event: &Event, output: Output) -> Option<Cause> {
        let thread = self.threads.get_mut(event.thread).filter(|thread| thread.round == event.round)?;
        let cause = Cause { input: *thread.inputs.front()?, place: thread.outputs.len().min(PLACE_MAX) };
        if thread.outputs.len() <= PLACE_MAX {
            thread.outputs.push(output);
        }
        // Messages that share a read are taken up in order. A thread with no loop is done once it has responded.
        if thread.inputs.len() > 1 || (event.round == 0 && output == Output::Response) {
            self.habits.learn(cause.input, &thread.outputs, true);
            thread.inputs.pop_front();
            thread.outputs.clear();
        }
        Some(cause)
    }
}

impl Follow for LastRead {
    fn rule(&self) -> Rule {
        if self.has_loop { Rule::LastRead } else { Rule::Thread }
    }

    fn read(&mut self, event: &Event, inputs: &[Input]) {
        // A thread with no loop reads such things as a TLS handshake for the work that it has.
        if event.round == 0 && inputs.iter().all(|input| input.work.is_none()) {
            return;
        }
        let thread = self.threads.get_or_insert_with(event.thread, Thread::default);
        if let Some(&input) = thread.inputs.front().filter(|_| event.round > 0) {
            self.habits.learn(input, &thread.outputs, thread.round == event.round);
        }
        thread.inputs.clear();
        thread.inputs.extend(inputs);
        thread.outputs.clear();
        thread.round = event.round;
    }

    fn write(&mut self, event: &Event, output: Output) -> Option<Work> {
        self.has_loop = event.round > 0;
        let cause = self.connects.remove(event.socket).unwrap_or_else(|| self.cause(event, output))?;
        cause.input.work.filter(|_| event.round == 0 || self.habits.is_usual(cause, output))
    }

    fn begin(&mut self, event: &Event, _: Work) -> bool {
        event.round > 0
    }

    fn note(&mut self, event: &Event) {
        if event.action == Action::Connect && event.round > 0 {
            let cause = self.cause(event, Output::Connect);
            self.connects.insert(event.socket, cause);
        }
    }
}
