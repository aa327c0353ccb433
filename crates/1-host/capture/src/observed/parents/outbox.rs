//! Messages that requests give to another thread, which sends many at once and often after the responses.
//!
//! A probe shows each being given, but not what it holds. A Kafka record is then known by its timestamp, and a message
//! of asyncio's by its place in the line. Either must keep adding up, or it gives no links.

use std::collections::VecDeque;

use reqpath_probe::{Action, Event};
use reqpath_records::{MILLISECOND_NS, SECOND_NS, SpanId};

use super::budget::Recent;
use super::proof::Credit;
use super::{Act, KEPT, LINGERING_KEPT, Link, Message};

/// A record that is older has no stamp.
const LINGER_NS_MAX: i64 = 2 * SECOND_NS;
/// After the round that reads a wake-up, one may go to making the task, one to running it, and one to a flusher.
/// A task that sends later has waited for something, and others may have passed it.
const ROUNDS_MAX: u32 = 3;
const LINE_MAX: usize = 1024;

/// Each entry has the work for which it was given, if a rule knows that.
#[derive(Default)]
pub(super) struct Outbox {
    /// With their times, in order.
    records: VecDeque<(i64, Option<Link>)>,
    stamps: Credit,
    /// By the socket that wakes each.
    loops: Recent<u32, Loop, 16>,
    /// Those sockets, by the thread that reads each.
    sockets: Recent<u32, u32, 16>,
    /// For other threads: the one that each has last roused, and whether it has just scheduled a callback.
    givers: Recent<u32, (u32, bool), LINGERING_KEPT>,
}

#[derive(Default)]
struct Loop {
    line: VecDeque<Callback>,
    order: Credit,
}

struct Callback {
    work: Option<Link>,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Scheduled { thread: u32 },
    Announced,
    Seen { round: u32 },
}

impl Outbox {
    pub fn enqueue(&mut self, event: &Event, work: Option<Link>) {
        if event.action == Action::Schedule {
            if let Some((socket, has_scheduled)) = self.givers.get_mut(event.thread) {
                *has_scheduled = true;
                let stage = Stage::Scheduled { thread: event.thread };
                self.loops.get_or_insert_with(*socket, Loop::default).push(Callback { work, stage });
            }
            return;
        }
        let old = self.records.partition_point(|(at_ns, _)| event.time_ns - at_ns > LINGER_NS_MAX);
        self.records.drain(..old.max(self.records.len().saturating_sub(KEPT)));
        let index = self.records.partition_point(|(at_ns, _)| *at_ns <= event.time_ns);
        self.records.insert(index, (event.time_ns, work));
    }

    pub fn handle(&mut self, event: &Event, act: Act, messages: &[Message], link: &mut dyn FnMut(SpanId, Link)) {
        self.follow_giver(event);
        if event.action == Action::Roused {
            self.sockets.insert(event.thread, event.socket);
            if let Some(it) = self.loops.get_mut(event.socket) {
                it.drop_stale(event.round);
                it.advance(Stage::Announced, Stage::Seen { round: event.round });
            }
        } else if act == Act::Call && messages.iter().any(|message| message.is_send) {
            match self.sockets.get_mut(event.thread).and_then(|socket| self.loops.get_mut(*socket)) {
                Some(it) => it.send(event.round, messages, link),
                None => self.send_records(messages, link),
            }
        }
    }

    fn follow_giver(&mut self, event: &Event) {
        let roused = (event.action == Action::Rouse).then_some(event.socket);
        let scheduled =
            self.givers.get_mut(event.thread).and_then(|(socket, has)| std::mem::take(has).then_some(*socket));
        let own = Stage::Scheduled { thread: event.thread };
        match scheduled.and_then(|socket| self.loops.get_mut(socket)) {
            Some(it) if roused == scheduled => return it.advance(own, Stage::Announced),
            Some(it) => it.line.retain(|callback| callback.stage != own),
            None => {}
        }
        if let Some(socket) = roused {
            self.givers.insert(event.thread, (socket, false));
            self.loops.get_or_insert_with(socket, Loop::default).push(Callback { work: None, stage: Stage::Announced });
        }
    }

    /// One batch keeps its records' order. Those of one millisecond that are in several batches cannot be told apart.
    fn send_records(&mut self, messages: &[Message], link: &mut dyn FnMut(SpanId, Link)) {
        for sent in messages.chunk_by(|one, next| one.made_ns == next.made_ns && next.follows_in_batch) {
            let Some(made_ns) = sent[0].made_ns else { continue };
            let [from, until] = [made_ns, made_ns + MILLISECOND_NS]
                .map(|bound_ns| self.records.partition_point(|(at_ns, _)| *at_ns < bound_ns));
            let given = || self.records.range(from..until).map(|(_, work)| *work);
            let adds_up = given().len() >= sent.len();
            self.stamps.record(adds_up);
            let is_plain = given().len() == sent.len() || given().all(|work| Some(work) == given().next());
            if adds_up && is_plain && self.stamps.holds() {
                sent.iter().zip(given()).for_each(|(send, work)| work.into_iter().for_each(|it| link(send.id, it)));
            }
        }
    }
}

impl Loop {
    fn push(&mut self, callback: Callback) {
        self.line.extend((self.line.len() < LINE_MAX).then_some(callback));
    }

    fn advance(&mut self, from: Stage, to: Stage) {
        self.line.iter_mut().filter(|callback| callback.stage == from).for_each(|callback| callback.stage = to);
    }

    fn drop_stale(&mut self, now: u32) {
        let waiting = self.line.len();
        self.line.retain(|it| !matches!(it.stage, Stage::Seen { round } if now.wrapping_sub(round) > ROUNDS_MAX));
        (self.line.len()..waiting).for_each(|_| self.order.record(false));
    }

    fn send(&mut self, round: u32, messages: &[Message], link: &mut dyn FnMut(SpanId, Link)) {
        self.drop_stale(round);
        for send in messages.iter().filter(|message| message.is_send) {
            let given = self.line.pop_front();
            self.order.record(given.is_some());
            if let Some(work) = given.and_then(|callback| callback.work).filter(|_| self.order.holds()) {
                link(send.id, work);
            }
        }
    }
}
