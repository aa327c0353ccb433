//! A task works for the request that it has read, or for that of the task that made it. That holds for Go's `net/http`
//! and gRPC, and for a Python server that makes a request's task as it reads the request, as uvicorn does.

use std::collections::VecDeque;
use std::num::NonZeroI64;

use reqpath_probe::{Action, Event};
use reqpath_records::{Name, Rule, SECOND_NS, SpanId};

use super::apartness::{Apartness, Writer};
use super::budget::Recent;
use super::ledger::{Ledger, Work};
use super::proof::Proof;
use super::{Act, Follow, KEPT, LINGERING_KEPT, Message};

/// Of the tasks whose requests have been answered. Most have ended, but no event shows that.
const OUTLIVING_KEPT: usize = 2 * KEPT;
/// One that does nothing is forgotten within twice this time.
const OUTLIVING_NS: i64 = 120 * SECOND_NS;

pub(super) struct Tasks {
    rule: Rule,
    works: Recent<u64, Work, KEPT>,
    /// Those of answered requests move here, so that they push out no others.
    outliving: Recent<u64, (SpanId, Name, Option<NonZeroI64>), OUTLIVING_KEPT>,
    aged_ns: i64,
    apartness: Apartness,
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
        let (works, outliving, dealt, handed_over, streams) = Default::default();
        Tasks {
            rule,
            works,
            outliving,
            aged_ns: 0,
            apartness: Apartness::on_trust(),
            dealt,
            handed_over,
            streams,
            just_read: None,
            defers: false,
            last_read: [0; 2],
        }
    }

    fn work_of(&mut self, task: u64, ledger: &Ledger) -> Option<Work> {
        self.works.get_mut(task).copied().filter(|work| ledger.is_open(work))
    }

    /// Also if its request has been answered.
    fn last_work_of(&mut self, task: u64) -> Option<Work> {
        self.works.get_mut(task).copied().or_else(|| {
            let (first, method, task) = *self.outliving.get_mut(task)?;
            Some(Work { first, method, unclaimed_since_ns: None, task: task.map(i64::from) })
        })
    }

    fn call(&self, call: &Message, work: Work, ledger: &mut Ledger) {
        if self.apartness.holds_for(&work) == Some(true) || ledger.is_open(&work) {
            ledger.call(call, work);
        }
    }

    fn respond(&mut self, event: &Event, response: &Message, work: Option<Work>, ledger: &mut Ledger) {
        let open = work.filter(|work| ledger.is_open(work));
        let writer = match open {
            _ if work.is_none() || !ledger.awaits_response(response.id) => Writer::Unknown,
            Some(work) if work.first == response.id => Writer::Own,
            Some(_) => Writer::Other,
            None => Writer::Outlived,
        };
        self.apartness.respond(event, response, writer);
        ledger.respond(response, open);
        if let Some(own) = self.works.get_mut(event.task).filter(|work| work.first == response.id) {
            own.task = None;
        }
    }

    fn assign(&mut self, task: u64, work: Option<Work>) {
        self.outliving.remove(task);
        match work.filter(|_| task != 0) {
            Some(work) => self.works.insert(task, work),
            None => _ = self.works.remove(task),
        }
    }

    fn take(&mut self, event: &Event, requests: &[Message], ledger: &Ledger) {
        let only = requests.first().filter(|_| requests.len() == 1).map(Work::of_request);
        if self.rule == Rule::Context {
            requests.iter().for_each(|request| self.apartness.read(event, request));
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
    fn write(&mut self, event: &Event, message: &Message) -> Option<Work> {
        if let Some(Half::Owned(work)) = self.streams.remove([event.socket, message.stream]) {
            return work;
        }
        let handed_over = self.handed_over.get_mut(event.socket).map(Option::take);
        handed_over.unwrap_or_else(|| self.last_work_of(event.task))
    }

    fn spawn(&mut self, event: &Event, ledger: &Ledger) {
        let has_gone_on = |read: &mut JustRead| {
            read.thread == event.thread
                && (read.round != event.round || *read.parser.get_or_insert(event.parent) != event.parent)
        };
        self.just_read.take_if(has_gone_on);
        let read = self.just_read.as_ref().filter(|read| read.thread == event.thread).map(|read| read.work);
        let dealt = self.dealt.get_mut(event.parent).and_then(VecDeque::pop_front);
        let work = dealt.or_else(|| self.work_of(event.parent, ledger));
        let work = work.or_else(|| read.unwrap_or_else(|| self.last_work_of(event.parent)));
        self.assign(event.task, work.map(|work| work.passed_on(event)));
    }

    fn hand_over(&mut self, event: &Event, ledger: &mut Ledger) {
        let (work, stream) = (self.last_work_of(event.task), [event.socket, event.seq]);
        self.handed_over.insert(event.socket, work.filter(|_| event.seq == 0));
        match self.streams.remove(stream) {
            Some(Half::Written(call)) => work.into_iter().for_each(|work| self.call(&call, work, ledger)),
            _ if event.seq != 0 => self.streams.insert(stream, Half::Owned(work)),
            _ => {}
        }
    }
}

impl Follow for Tasks {
    fn rule(&self) -> Rule {
        self.rule
    }

    fn pause(&mut self, _now_ns: i64, ledger: &mut Ledger) {
        self.works.extract_if(
            |work| !ledger.is_open(work),
            |task, work| self.outliving.insert(task, (work.first, work.method, work.task.and_then(NonZeroI64::new))),
        );
    }

    /// The next task that the loop makes is that connection's.
    fn accept(&mut self, event: &Event) {
        self.just_read.take_if(|read| read.thread == event.thread);
    }

    fn sender(&mut self, event: &Event, ledger: &mut Ledger) -> Option<Work> {
        self.work_of(event.task, ledger).inspect(|work| ledger.note_call(*work))
    }

    fn first_proof(&self) -> Proof {
        Proof::on_trust()
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        if event.time_ns.abs_diff(self.aged_ns) > OUTLIVING_NS as u64 {
            self.aged_ns = event.time_ns;
            self.outliving.age();
        }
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
            match (act, self.write(event, message)) {
                (Act::Respond, work) => self.respond(event, message, work, ledger),
                (_, Some(work)) => self.call(message, work, ledger),
                _ if message.stream != 0 => {
                    self.streams.insert([event.socket, message.stream], Half::Written(*message))
                }
                _ => {}
            }
        }
    }
}
