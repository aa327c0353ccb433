//! What the probes' events add to the packets. It reads no clock and touches no socket.
//!
//! Events come at once, and packets some milliseconds later. So an event is used in three steps:
//!
//! 1. As it comes it tells whose a socket is (`sockets`), ahead of the packets that need an owner.
//! 2. Among the packets of its own time, it stands in for those that no capture shows (`signals`).
//! 3. Once the calls of its time are known, it says who read and wrote them (`messages`), and why (`parents`).
#![cfg_attr(not(target_os = "linux"), allow(dead_code))]

mod attempts;
mod jobs;
mod messages;
mod parents;
mod plaintext;
mod queries;
mod signals;
mod sockets;

use std::collections::VecDeque;
use std::net::IpAddr;

use reqpath_probe::{Action, Event, Runtime, Traits, VIRTUAL};
use reqpath_records::{Instance, Rule, Span};

use self::attempts::Attempts;
use self::jobs::Jobs;
use self::messages::{Message, Notes};
use self::parents::{Act, Parents};
pub(crate) use self::plaintext::Plaintexts;
use self::queries::Queries;
pub(crate) use self::signals::Signal;
use self::signals::Signals;
use self::sockets::Sockets;
pub(crate) use self::sockets::{SocketId, Sought};
use crate::recent::Recent;

/// About 14 MiB. A batch is cut early once this many wait.
const WAITING_EVENTS_MAX: usize = 120_000;
const CONTAINERS_KEPT: usize = 1024;
const IDLE_CALLERS_KEPT: usize = 14_000;

#[derive(Default)]
pub(crate) struct Observer {
    pub sockets: Sockets,
    pub queries: Queries,
    pub attempts: Attempts,
    pub plaintexts: Plaintexts,
    signals: Signals,
    /// In the order of the kernel's ring, which is each thread's own order.
    events: VecDeque<Event>,
    notes: Notes,
    parents: Parents,
    jobs: Jobs,
    /// Some events before this time were lost.
    pub lost_until_ns: i64,
    /// By address, of the containers that are newer than the agent. Earlier calls within them gave no events.
    pub watched_since_ns: Recent<IpAddr, i64, CONTAINERS_KEPT>,
    /// Of the sockets whose last call was answered. A write that fails on one may be a call that has no span.
    idle_callers: Recent<SocketId, Instance, IDLE_CALLERS_KEPT>,
    /// Who made such a write, and when.
    pub failed_writes: Vec<(Instance, i64)>,
}

impl Observer {
    pub fn handle(&mut self, event: &Event, payload: &[u8]) {
        if matches!(event.action, Action::Encrypt | Action::Decrypt | Action::Seal | Action::Tie) {
            return self.plaintexts.handle(event, payload);
        }
        if event.action == Action::Ask {
            self.queries.handle(event);
        } else if !matches!(
            event.action,
            Action::HandOver
                | Action::Accept
                | Action::Await
                | Action::Allocate
                | Action::Start
                | Action::Spawn
                | Action::Turn
                | Action::Wake
                | Action::Produce
                | Action::Schedule
                | Action::Rouse
                | Action::Roused
                | Action::Fail
        ) {
            let event = &Event { ports: self.sockets.agreed_ports(event).unwrap_or(event.ports), ..*event };
            self.sockets.handle(event);
            self.signals.handle(event, payload, &self.sockets);
        }
        if !matches!(event.action, Action::Payload | Action::Splice | Action::Received | Action::End) {
            self.events.push_back(by_virtual_thread(event));
        }
    }

    /// A rule that has missed a step would go on with the wrong request, so each must prove itself anew.
    pub fn handle_loss(&mut self, now_ns: i64) {
        self.lost_until_ns = now_ns;
        (self.parents, self.jobs) = Default::default();
    }

    pub fn is_full(&self) -> bool {
        self.events.len() >= WAITING_EVENTS_MAX || self.signals.is_full()
    }

    /// Whether a batch that is cut at this time would make room.
    pub fn wants_cut(&self, now_ns: i64) -> bool {
        self.events.get(WAITING_EVENTS_MAX / 2).is_some_and(|event| event.time_ns < now_ns)
    }

    pub fn next_signal(&mut self, now_ns: i64) -> Option<Signal> {
        self.signals.next(now_ns, &mut self.sockets)
    }

    /// The earliest time that a signal may still bear, or of a call that waits for its link.
    pub fn undecided_since_ns(&self) -> Option<i64> {
        self.signals.undecided_since_ns(&self.sockets).into_iter().chain(self.parents.undecided_since_ns()).min()
    }

    /// Goes through the events up to this time, all of whose calls must have been placed on their sockets.
    pub fn replay(&mut self, until_ns: i64) {
        self.attempts.take_late().into_iter().for_each(|attempt| self.follow_attempt(attempt));
        let mut passed = Vec::new();
        while let Some(mut event) = self.events.pop_front_if(|event| event.time_ns < until_ns) {
            passed.clear();
            let act = match event.action {
                Action::Close | Action::Abandon => {
                    self.sockets.retire_unless_joined(event.socket);
                    if let Some(call) = self.attempts.end(&event) {
                        self.follow(
                            &Event { action: Action::Read, ..event },
                            Act::TakeReplies { are_whole: true },
                            &[call],
                        );
                    }
                    continue;
                }
                Action::Fail => {
                    self.failed_writes.extend(self.idle_callers.remove(event.socket).map(|it| (it, event.time_ns)));
                    continue;
                }
                Action::Connect => {
                    self.follow(&event, Act::Other, &[]);
                    self.attempts.connect(&event).into_iter().for_each(|attempt| self.follow_attempt(attempt));
                    continue;
                }
                Action::Read | Action::Write => {
                    self.attempts.end(&event);
                    let messages = self.sockets.messages(event.socket);
                    messages.map_or(Act::Other, |messages| messages.pass(&event, &mut passed, &mut self.notes))
                }
                Action::Ask => {
                    event.action = Action::Write;
                    passed.extend(self.queries.pass(&event).inspect(|query| self.notes.handle(query.id, true, &event)));
                    Act::Call
                }
                _ => Act::Other,
            };
            passed.iter_mut().for_each(|message| *message = message.passed_by(&event));
            self.follow(&event, act, &passed);
        }
        self.sockets.forget_retired();
        self.plaintexts.forget_unclaimed(until_ns);
        self.parents.pause(until_ns, &mut |id, link| self.notes.link(id, link));
    }

    fn follow(&mut self, event: &Event, act: Act, messages: &[Message]) {
        if event.time_ns >= self.lost_until_ns {
            self.parents.handle(event, act, messages, &mut |id, link| self.notes.link(id, link));
            self.jobs.handle(event, act, messages, |call| self.notes.mark_background(call.id));
        }
    }

    /// It gets a link at most, and no times: a process whose probes are off still shows its connects.
    fn follow_attempt(&mut self, (write, call): (Event, Message)) {
        self.notes.begin(call.id);
        self.follow(&write, Act::Call, &[call]);
    }

    /// A call that is open, or has broken off, stands for a failed write itself.
    pub fn see_call(&mut self, socket: SocketId, call: &Span) {
        if call.end_ns.is_some() && call.resp_bytes > 0 && !call.was_left() {
            self.idle_callers.insert(socket, call.instance);
        } else {
            self.idle_callers.remove(socket);
        }
    }

    pub fn annotate(&mut self, span: &mut Span) {
        self.notes.apply(span);
    }

    /// For a span that has been reported.
    pub fn forget(&mut self, span: &Span) {
        self.notes.forget(span.id);
    }

    pub fn relays(&self) -> impl Iterator<Item = Relay> {
        self.parents.relays()
    }
}

/// To every rule a virtual thread is a thread, and its carrier is nothing.
fn by_virtual_thread(event: &Event) -> Event {
    match (event.runtime, event.task) {
        (Runtime::Java, id @ 1..) => Event { thread: id as u32 | VIRTUAL, round: 0, task: 0, ..*event },
        _ => *event,
    }
}

/// A process that both serves requests and makes calls.
pub(crate) struct Relay {
    pub pid: u32,
    pub instance: Instance,
    pub rule: Option<Rule>,
    pub traits: Traits,
    /// The tasks that it has made, woken or polled within a second.
    pub spawns: u32,
}
