//! A task works for the request that it has read, or for that of the task that made it. That holds for Go's `net/http`
//! and gRPC, and for a Python server that makes a request's task as it reads the request, as uvicorn does.

use std::collections::VecDeque;

use reqpath_probe::{Action, Event};
use reqpath_records::Rule;

use super::ledger::{Ledger, Work};
use super::proof::Proof;
use super::{Act, Follow, KEPT, LINGERING_KEPT, Message};
use crate::recent::Recent;

pub(super) struct Tasks {
    rule: Rule,
    works: Recent<u64, Work, KEPT>,
    /// The requests that a task has read together, and will make a task for in turn.
    dealt: Recent<u64, VecDeque<Work>, 1024>,
    /// By socket, the work of the task that has handed its next call over.
    handed_over: Recent<u32, Option<Work>, LINGERING_KEPT>,
    /// By socket and stream, whichever of the two has come first.
    streams: Recent<[u32; 2], Half, LINGERING_KEPT>,
    just_read: Option<JustRead>,
    /// The loop last went from a request to another read with no task made. Such a server makes its tasks after the
    /// round's reads, and the first is for whatever it read first.
    defers: bool,
    /// The thread and round of the latest read.
    last_read: [u32; 2],
}

enum Half {
    Owned(Option<Work>),
    Written(Message),
}

/// A request that the loop has read, and has not gone on from. The read itself may run in no task.
struct JustRead {
    work: Option<Work>,
    thread: u32,
    round: u32,
    /// The read held its start, and not only more of its body.
    is_new: bool,
    /// The task that it is parsed in.
    parser: Option<u64>,
}

impl Tasks {
    pub fn new(rule: Rule) -> Self {
        let (works, dealt, handed_over, streams) = Default::default();
        Tasks { rule, works, dealt, handed_over, streams, just_read: None, defers: false, last_read: [0; 2] }
    }

    /// A task may outlive its request, and go on to work for others.
    fn work_of(&mut self, task: u64, ledger: &Ledger) -> Option<Work> {
        self.works.get_mut(task).copied().filter(|work| ledger.is_open(work))
    }

    fn assign(&mut self, task: u64, work: Option<Work>) {
        match work.filter(|_| task != 0) {
            Some(work) => self.works.insert(task, work),
            None => _ = self.works.remove(task),
        }
    }

    fn take(&mut self, event: &Event, requests: &[Message], ledger: &Ledger) {
        let only = requests.first().filter(|_| requests.len() == 1).map(Work::of_request);
        if self.rule == Rule::Context {
            let work = only.filter(|_| !self.defers || self.last_read != [event.thread, event.round]);
            let is_new = only.is_some_and(|work| ledger.read_ns(&work) == Some(event.time_ns));
            self.just_read =
                only.map(|_| JustRead { work, thread: event.thread, round: event.round, is_new, parser: None });
        } else {
            self.assign(event.task, only);
            match only {
                Some(_) => drop(self.dealt.remove(event.task)),
                None => self.dealt.insert(event.task, requests.iter().map(Work::of_request).collect()),
            }
        }
    }

    /// A socket's own writer works for nobody, whoever made it.
    fn write(&mut self, event: &Event, message: &Message, ledger: &Ledger) -> Option<Work> {
        if let Some(Half::Owned(work)) = self.streams.remove([event.socket, message.stream]) {
            return work;
        }
        let handed_over = self.handed_over.get_mut(event.socket).map(Option::take);
        handed_over.unwrap_or_else(|| self.work_of(event.task, ledger))
    }

    fn spawn(&mut self, event: &Event, ledger: &Ledger) {
        let has_gone_on = |read: &mut JustRead| {
            read.thread == event.thread
                && (read.round != event.round || *read.parser.get_or_insert(event.parent) != event.parent)
        };
        self.just_read.take_if(has_gone_on);
        let read = self.just_read.as_ref().filter(|read| read.thread == event.thread).and_then(|read| read.work);
        let dealt = self.dealt.get_mut(event.parent).and_then(VecDeque::pop_front);
        let work = dealt.or_else(|| self.work_of(event.parent, ledger)).or(read);
        self.assign(event.task, work.map(|work| work.passed_on(event)));
    }

    fn hand_over(&mut self, event: &Event, ledger: &mut Ledger) {
        let (work, stream) = (self.work_of(event.task, ledger), [event.socket, event.seq]);
        self.handed_over.insert(event.socket, work.filter(|_| event.seq == 0));
        match self.streams.remove(stream) {
            Some(Half::Written(call)) => work.into_iter().for_each(|work| ledger.call(&call, work)),
            _ if event.seq != 0 => self.streams.insert(stream, Half::Owned(work)),
            _ => {}
        }
    }
}

impl Follow for Tasks {
    fn rule(&self) -> Rule {
        self.rule
    }

    fn pause(&mut self, ledger: &mut Ledger) {
        self.works.retain(|work| ledger.is_open(work));
    }

    fn sender(&mut self, event: &Event, ledger: &mut Ledger) -> Option<Work> {
        self.work_of(event.task, ledger).inspect(|work| ledger.note_call(*work))
    }

    fn first_proof(&self) -> Proof {
        Proof::on_trust()
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        match event.action {
            Action::Spawn => return self.spawn(event, ledger),
            Action::HandOver => return self.hand_over(event, ledger),
            _ => {}
        }
        let before = self.just_read.take_if(|read| read.thread == event.thread);
        if event.action == Action::Read {
            let before = before.filter(|read| read.is_new && read.round == event.round);
            self.defers = before.map_or(self.defers, |read| read.parser.is_none());
            if act == Act::TakeRequests {
                self.take(event, messages, ledger);
            }
            self.last_read = [event.thread, event.round];
        }
        for message in messages.iter().filter(|_| event.action == Action::Write) {
            match (act, self.write(event, message, ledger)) {
                (Act::Respond, work) => ledger.respond(message, work),
                (_, Some(work)) => ledger.call(message, work),
                _ if message.stream != 0 => {
                    self.streams.insert([event.socket, message.stream], Half::Written(*message))
                }
                _ => {}
            }
        }
    }
}
