//! A thread that serves one request at a time calls for the one that it has read, or else for the next that it answers.
//! One of a pool calls for the thread that queued its item, and one of Ruby's for the thread that started it.

use reqpath_probe::{Action, Event, Runtime};
use reqpath_records::{Rule, SECOND_NS};

use super::between::Between;
use super::budget::Recent;
use super::ledger::{Ledger, Work};
use super::openings::{Opening, Turn};
use super::proof::Proof;
use super::{Act, Follow, KEPT, LINGERING_KEPT, Message};

/// A thread that takes a request while it holds another is passed over for this many.
const OVERLAP_PENALTY: u8 = 20;
/// A stray response may be written after its thread's next call, so each casts doubt on the time that follows it.
const STRAY_DOUBT_NS: i64 = 10 * SECOND_NS;
/// A busy thread makes more of its background calls amid requests than between them.
const STRAY_WEIGHT: f32 = 4.0;

#[derive(Default)]
struct Thread {
    work: Option<Work>,
    /// Of its latest request, and of its latest event.
    rounds: [u32; 2],
    /// It has its requests from `epoll_wait`, and so may turn to anything else when it calls that again.
    is_loop: bool,
    penalty: u8,
    /// It answered a request that another thread had read.
    is_handed_requests: bool,
    turn: Turn,
}

impl Thread {
    fn work_at(&self, event: &Event) -> Option<Work> {
        self.work.filter(|_| self.penalty == 0 && !(self.is_loop && self.rounds[0] != event.round))
    }

    /// For one that is handed its requests. Among strays its own responses do not divide those.
    fn call_unclaimed(&mut self, event: &Event, call: &Message, has_strays: bool, ledger: &mut Ledger) {
        let begun = Work::begun_by(call, event.time_ns);
        if has_strays {
            return ledger.call(call, *self.work.insert(begun));
        }
        match ledger.openings.judge(&mut self.turn, call.method, event.time_ns) {
            Opening::Own => ledger.call_in_turn(call, *self.work.get_or_insert(begun)),
            Opening::LeftOver(answered) => ledger.call_after_response(call, answered),
            Opening::Unproven => ledger.call_unproven(call, *self.work.get_or_insert(begun)),
        }
    }
}

#[derive(Default)]
pub(super) struct Threads {
    threads: Recent<u32, Thread, LINGERING_KEPT>,
    between: Between,
    items: Recent<u64, Work, KEPT>,
    /// For Ruby's threads whose starter had read no request: which that was, and when.
    starters: Recent<u64, (u32, i64), LINGERING_KEPT>,
    /// As for the last that answered. A pool of hundreds takes long to show it of each.
    are_handed_requests: bool,
    /// In HTTP/2 one thread may write another's response, as in grpcio. That other's next call is then for a new request.
    strays_until_ns: i64,
}

impl Threads {
    /// A thread that is handed its requests has its helpers' calls for its own, until it responds.
    fn acting_thread(&mut self, event: &Event, act: Act) -> u32 {
        if event.action == Action::Spawn {
            let has_read =
                self.threads.get(event.thread).and_then(|it| it.work).is_some_and(|it| it.unclaimed_since_ns.is_none());
            self.starters.remove(event.task);
            if !has_read {
                // A helper's helper works for the same one.
                let starter = self.starters.get(event.parent).copied().unwrap_or((event.thread, event.time_ns));
                self.starters.insert(event.task, starter);
            }
        } else if matches!(act, Act::TakeRequests | Act::Respond) {
            // A pool has grown by it.
            self.starters.remove(event.task);
            self.items.remove(event.task);
        } else if let Some(&(starter, started_ns)) = self.starters.get(event.task)
            && self.threads.get(starter).is_some_and(|it| {
                it.is_handed_requests && (it.turn.answered.is_none() || it.turn.began_before(started_ns))
            })
        {
            return starter;
        }
        event.thread
    }
}

impl Follow for Threads {
    fn rule(&self) -> Rule {
        Rule::Thread
    }

    fn first_proof(&self) -> Proof {
        Proof::on_trust()
    }

    fn sender(&mut self, event: &Event, ledger: &mut Ledger) -> Option<Work> {
        let own = self.threads.get(event.thread).and_then(|thread| thread.work_at(event));
        // A thread that has waited in `epoll_wait` may have nothing else to prove the rule by.
        own.into_iter().for_each(|work| ledger.note_call(work));
        match event.round {
            0 => own.or(self.items.get(event.task).copied()),
            _ => own.filter(|_| ledger.proof.is_earned()),
        }
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        let is_ruby = event.runtime == Runtime::Ruby;
        let id = if is_ruby { self.acting_thread(event, act) } else { event.thread };
        let is_helper = if is_ruby {
            self.items.get(event.task).is_some() || self.starters.get(event.task).is_some()
        } else {
            event.task != 0
        };
        let is_handed_requests = self.are_handed_requests && event.round == 0 && !is_helper;
        let first = || Thread { rounds: [event.round; 2], is_handed_requests, ..Thread::default() };
        let thread = self.threads.get_or_insert_with(id, first);
        let of_item =
            self.items.get(event.task).copied().filter(|work| event.round == 0 && work.unclaimed_since_ns.is_none());
        // Ruby keeps its threads, and one whose earlier start was missed has passed for a server that never responds.
        if is_ruby && id == event.thread && of_item.is_some() {
            thread.work.take_if(|work| work.unclaimed_since_ns.is_some());
        }
        if event.action == Action::Spawn {
            // A server whose calls are all made by a pool has nothing else to prove the rule by.
            let is_loop = event.round > 0 && event.runtime == Runtime::Python;
            let own = thread.work_at(event).filter(|_| !is_loop || ledger.proof.is_earned());
            match own.or(self.items.get(event.parent).copied()) {
                Some(work) => self.items.insert(event.task, work.passed_on(event)),
                None => _ = self.items.remove(event.task),
            }
        }
        for message in messages {
            let work = thread.work_at(event);
            let has_strays = event.time_ns < self.strays_until_ns;
            match act {
                // PHP reads the rest of a request after its response.
                Act::TakeRequests if thread.turn.answered.is_some_and(|work| work.first == message.id) => {}
                Act::TakeRequests if thread.work.is_none_or(|work| work.first != message.id) => {
                    if thread.work.is_none() {
                        self.between.record(&thread.turn);
                    }
                    let overlaps = thread.work.replace(Work::of_request(message)).is_some_and(|it| ledger.is_open(&it));
                    thread.penalty = if overlaps { OVERLAP_PENALTY } else { thread.penalty.saturating_sub(1) };
                    (thread.is_loop, thread.rounds[0]) = (thread.rounds[1] != event.round, event.round);
                }
                Act::Call
                    if thread.work.is_none()
                        && let Some(work) = of_item =>
                {
                    ledger.call(message, work)
                }
                Act::Call
                    if thread.work.is_none_or(|it| it.unclaimed_since_ns.is_some()) && thread.is_handed_requests =>
                {
                    thread.call_unclaimed(event, message, has_strays, ledger);
                }
                Act::TakeReplies { .. } => thread.turn.reply(event.time_ns),
                // A loop's first call for a request shows nothing amiss, and its response is never put to the test.
                Act::Call if event.round > 0 && !ledger.proof.is_earned() => {}
                Act::Call if thread.work.is_none() && !thread.is_loop && thread.penalty == 0 => {
                    let answered = self.between.call(&thread.turn, message.method, event.time_ns);
                    match answered {
                        Some(work) => ledger.link(message, work),
                        None if thread.turn.is_unprompted(event.time_ns) => {
                            ledger.counts.note_stray(message, STRAY_WEIGHT)
                        }
                        None => {}
                    }
                }
                Act::Call if !thread.is_loop && self.between.may_be_unrelated(message.method) => {}
                Act::Call => work.into_iter().for_each(|work| ledger.call(message, work)),
                Act::Respond => {
                    let has_read = thread.work.take().is_some_and(|work| work.unclaimed_since_ns.is_none());
                    thread.is_handed_requests = !has_read && event.round == 0;
                    self.are_handed_requests = thread.is_handed_requests;
                    if message.stream != 0 && work.is_none() {
                        self.strays_until_ns = event.time_ns + STRAY_DOUBT_NS;
                    }
                    let own = Work::of_request(message);
                    let turn = std::mem::replace(&mut thread.turn, Turn::after(own, event.time_ns));
                    if let Some(read_ns) = ledger.read_ns(&own).filter(|_| thread.is_handed_requests && !has_strays) {
                        ledger.openings.record(&turn, message.method, read_ns);
                        if let Some(fits) = work.map(|work| ledger.fits(message, work)) {
                            ledger.openings.turns.record(message.method, turn.calls, turn.began_before(read_ns), fits);
                        }
                    }
                    ledger.respond(message, work);
                }
                _ => {}
            }
            if act == Act::Call {
                thread.turn.call(message.method, event.time_ns);
            }
        }
        thread.rounds[1] = event.round;
    }
}
