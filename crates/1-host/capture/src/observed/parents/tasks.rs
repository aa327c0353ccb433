//! A task works for the request that it has read, or for that of the task that made it. That holds for Go's `net/http`,
//! and for a Python server that makes a request's task as it reads the request, as uvicorn does.

use reqpath_probe::{Action, Event};
use reqpath_records::{Rule, SpanId};

use super::{Follow, Input, KEPT, Output, Work};
use crate::recent::Recent;

pub(super) struct Tasks {
    rule: Rule,
    works: Recent<u64, Option<Work>, KEPT>,
    /// The requests that have no response yet. A task may outlive its own, and go on to work for others.
    open: Recent<SpanId, (), KEPT>,
    /// By socket, the work of the task that has handed its next call over.
    handed_over: Recent<u32, Option<Work>, KEPT>,
    just_read: Option<JustRead>,
}

/// A request that the loop has read, and has not gone on from. The read itself may run in no task.
struct JustRead {
    work: Work,
    round: u32,
    /// The task that it is parsed in.
    parser: Option<u64>,
}

impl Tasks {
    pub fn new(rule: Rule) -> Self {
        let (works, open, handed_over) = Default::default();
        Tasks { rule, works, open, handed_over, just_read: None }
    }

    fn work_of(&mut self, event: &Event) -> Option<Work> {
        self.works.get_mut(event.task)?.filter(|work| self.open.get(work.first).is_some())
    }
}

impl Follow for Tasks {
    fn rule(&self) -> Rule {
        self.rule
    }

    fn read(&mut self, event: &Event, inputs: &[Input]) {
        self.just_read = None;
        if let [Input { work: Some(work), is_request: true, .. }, others @ ..] = inputs {
            // Nothing shows when it goes on from the first of several.
            let work = Some(*work).filter(|_| others.is_empty());
            work.into_iter().for_each(|work| self.open.insert(work.first, ()));
            if self.rule == Rule::Context {
                self.just_read = work.map(|work| JustRead { work, round: event.round, parser: None });
            } else if event.task != 0 {
                self.works.insert(event.task, work);
            }
        }
    }

    fn write(&mut self, event: &Event, output: Output) -> Option<Work> {
        self.just_read = None;
        // The socket's own writer works for nobody, whoever made it.
        let handed_over = self.handed_over.get_mut(event.socket).map(Option::take);
        let work = handed_over.unwrap_or_else(|| self.work_of(event))?;
        if output == Output::Response {
            self.open.remove(work.first);
        }
        Some(work)
    }

    fn note(&mut self, event: &Event) {
        if event.action == Action::HandOver {
            let work = self.work_of(event);
            self.handed_over.insert(event.socket, work);
        } else if event.action == Action::Spawn {
            self.just_read
                .take_if(|read| read.round != event.round || *read.parser.get_or_insert(event.parent) != event.parent);
            let of_maker = || *self.works.get(event.parent)?;
            self.works.insert(event.task, self.just_read.as_ref().map(|read| read.work).or_else(of_maker));
        }
    }
}
