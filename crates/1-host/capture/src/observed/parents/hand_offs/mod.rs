//! Java and .NET hand work between threads, and their heaps say for whom.
//!
//! A call belongs to the request that waits for it: by a thread that has read that request, or by continuations that end
//! at its socket. Otherwise it belongs to the one that made its task (`births`), or the virtual thread that writes it.
//! Failing both, it belongs to the request of the tasks that were made together with its own (`siblings`).
//! No response is written by such a chain, so the rule is put to the test by `containment`.

mod births;
mod containment;
mod siblings;
mod stale;
#[cfg(test)]
mod tests;

use reqpath_probe::{Action, Event, Runtime, VIRTUAL};
use reqpath_records::{Name, Rule};

use self::births::{Births, Place, Sighting, Tenure};
use self::containment::Containment;
use self::siblings::{Answered, Siblings, WAIT_NS_MAX};
use self::stale::StaleRoots;
use super::counts::UNPROVEN;
use super::ledger::{Ledger, Work};
use super::proof::{Credit, Proof};
use super::{Act, Follow, KEPT, LINGERING_KEPT, Message};
use crate::observed::parents::budget::Recent;

/// A call that has no reply yet will be walked from again, so it goes by a sibling only if that is all but certain.
const OPEN_DOUBT_MAX: f32 = 0.02;

/// A request that a thread has read, and not answered.
#[derive(Clone, Copy)]
struct Serving {
    work: Work,
    round: u32,
}

/// A socket's latest, until it has its reply and no walk is to come.
struct Call {
    message: Message,
    state: State,
    writer: u32,
    /// Of its task, as that was last seen.
    place: Place,
    reply: Option<Message>,
}

impl Call {
    fn new(message: &Message, event: &Event, state: State) -> Self {
        Call { message: *message, state, writer: event.thread, place: Place::default(), reply: None }
    }
}

#[derive(Clone, Copy)]
enum State {
    Written,
    Traced {
        task: Sighting,
        thread: u32,
        of_socket: Option<Work>,
    },
    Named(Work),
    /// Its socket has other calls out, and the heap does not say which is meant.
    Crowded,
    /// Its writer lost its core before it could report the write. The heap may by then show the socket's next call.
    Overtaken,
}

#[derive(Default)]
pub(super) struct HandOffs {
    serving: Recent<u32, Serving, KEPT>,
    /// The virtual threads that were made for a request.
    children: Recent<u32, Work, KEPT>,
    /// By route: whether the thread that reads a request stays with it until it has answered.
    keeps: Recent<Name, Credit, LINGERING_KEPT>,
    /// By socket. `None` while it has several.
    requests: Recent<u32, Option<Work>, KEPT>,
    /// By socket.
    calls: Recent<u32, Call, KEPT>,
    /// The sockets of those lately written that a later event may name.
    unnamed: Vec<u32>,
    births: Births,
    siblings: Siblings,
    stale_roots: StaleRoots,
    undecided_since_ns: Option<i64>,
    containment: Containment,
}

impl HandOffs {
    /// A loop or a pool goes on to other work, for which its timers and tasks then are.
    fn record_keeping(&mut self, route: Name, has_kept: bool) {
        self.keeps.get_or_insert_with(route, Credit::default).record_for_kind(has_kept);
    }

    fn work_of(&mut self, thread: u32) -> Option<Work> {
        if let Some(&Serving { work, round }) = self.serving.get(thread) {
            // A saturated process may take many seconds to give its first responses.
            return self
                .keeps
                .get(work.method)
                .map_or(round == 0, |credit| *credit > Credit::default())
                .then_some(work);
        }
        self.children.get_mut(thread).copied()
    }

    fn take(&mut self, event: &Event, request: &Message, ledger: &Ledger) {
        let work = Work::of_request(request);
        let is_other = |other: &Work| other.first != request.id && ledger.is_open(other);
        let is_alone =
            request.stream == 0 && !self.requests.get(event.socket).copied().flatten().is_some_and(|it| is_other(&it));
        self.requests.insert(event.socket, is_alone.then_some(work));
        if let Some(left) = self.serving.remove(event.thread).map(|it| it.work).filter(is_other) {
            self.record_keeping(left.method, false);
        }
        self.children.remove(event.thread);
        if is_alone && ledger.is_open(&work) {
            self.serving.insert(event.thread, Serving { work, round: event.round });
        }
    }

    fn respond(&mut self, event: &Event, response: &Message, ledger: &mut Ledger) {
        let own = Work::of_request(response);
        if ledger.is_open(&own) {
            let serving = self.serving.get(event.thread).copied().filter(|it| it.work.first == response.id);
            serving.inspect(|_| _ = self.serving.remove(event.thread));
            self.record_keeping(response.method, serving.is_some_and(|it| it.round == event.round));
            self.containment.respond(response);
        }
        ledger.respond(response, ledger.has_called(&own).then_some(own));
    }

    fn write(&mut self, event: &Event, call: &Message, ledger: &mut Ledger) {
        self.settle(event.socket, ledger);
        let last = self.calls.get(event.socket);
        if last.is_some_and(|it| it.message.id == call.id && matches!(it.state, State::Overtaken)) {
            return;
        }
        let is_out = |it: &Call| !it.message.is_attempt && !matches!(it.state, State::Overtaken);
        let has_others = call.stream != 0 || last.is_some_and(is_out);
        let state = if has_others { State::Crowded } else { State::Written };
        self.calls.insert(event.socket, Call::new(call, event, state));
        self.unnamed.extend((event.thread & VIRTUAL != 0).then_some(event.socket));
    }

    fn trace(&mut self, event: &mut Event, ledger: &mut Ledger) -> Option<()> {
        let of_socket = self.requests.get(event.parent as u32).copied().flatten();
        let (task, thread) = (Sighting::of(event), event.clue().thread);
        let call = self.calls.get_mut(event.socket)?;
        matches!(call.state, State::Written | State::Traced { .. }).then_some(())?;
        (call.state, call.place) = (State::Traced { task, thread, of_socket }, task.place);
        let message = call.message;
        if self.name(event.socket, ledger).is_none() {
            self.unnamed.push(event.socket);
            self.siblings.see(task.place, &message, None);
        }
        self.settle(event.socket, ledger)
    }

    /// Where requests share a future, its maker and its waiter differ. So do they where a stretch has the wrong thread.
    fn name(&mut self, socket: u32, ledger: &mut Ledger) -> Option<()> {
        let &Call { message, state, writer, place, .. } = self.calls.get(socket)?;
        let (maker, waiter) = match state {
            State::Written if writer & VIRTUAL != 0 => (None, self.work_of(writer)),
            State::Traced { task, thread, of_socket } => {
                let waiter = of_socket.or(self.work_of(thread));
                (self.births.maker(task, waiter), waiter)
            }
            _ => return None,
        };
        let work = waiter.or(maker)?;
        // A request's own thread may hold a future that others wait for, as it fills a cache.
        let differ = [maker, self.work_of(writer)].into_iter().flatten().any(|other| other.first != work.first);
        self.claim(&message, work, if differ { UNPROVEN } else { self.stale_roots.doubt() }, ledger);
        self.calls.get_mut(socket)?.state = State::Named(work);
        self.siblings.see(place, &message, Some(work).filter(|_| !differ));
        Some(())
    }

    /// For a call that may be about to be reported, after which a waiter would come too late.
    fn name_finally(&mut self, socket: u32, ledger: &mut Ledger) -> Option<()> {
        self.name(socket, ledger);
        let call = self.calls.get_mut(socket).filter(|call| matches!(call.state, State::Traced { .. }))?;
        let (message, (work, doubt)) = (call.message, self.siblings.work_of(call.place, &call.message)?);
        (call.reply.is_some() || doubt <= OPEN_DOUBT_MAX).then_some(())?;
        call.state = State::Named(work);
        self.claim(&message, work, doubt, ledger);
        Some(())
    }

    fn claim(&self, call: &Message, work: Work, doubt: f32, ledger: &mut Ledger) {
        if self.containment.holds_for(&work, call) && ledger.read_ns(&work).is_some_and(|ns| ns <= call.passed_ns) {
            ledger.call_in_doubt(call, work, doubt);
        }
    }

    fn claim_answered(&mut self, ledger: &mut Ledger) {
        for Answered { call, reply, work, doubt } in std::mem::take(&mut self.siblings.answered) {
            self.claim(&call, work, doubt, ledger);
            ledger.counts.reply(&reply);
        }
    }

    fn reply(&mut self, event: &Event, reply: &Message, ledger: &mut Ledger) -> Option<()> {
        let call = self.calls.get_or_insert_with(event.socket, || Call::new(reply, event, State::Overtaken));
        if matches!(call.state, State::Overtaken) {
            call.message = *reply;
            return None;
        }
        (call.message.id == reply.id).then_some(())?;
        call.reply = Some(*reply);
        // On .NET the thread's context refutes a stale root, and a virtual thread needs none.
        if event.runtime == Runtime::Java && call.writer & VIRTUAL == 0 && !matches!(call.state, State::Crowded) {
            self.stale_roots.note_call(call.writer, !matches!(call.state, State::Written));
        }
        // The probes walk again as its reply is read, and report that next.
        (!matches!(call.state, State::Traced { .. })).then_some(())?;
        self.settle(event.socket, ledger)
    }

    /// Ends a socket's call, if that has been answered.
    fn settle(&mut self, socket: u32, ledger: &mut Ledger) -> Option<()> {
        let reply = self.calls.get(socket)?.reply?;
        self.name_finally(socket, ledger);
        let Call { message, state, place, .. } = self.calls.remove(socket)?;
        self.siblings.reply(place, &reply);
        let State::Named(work) = state else { return None };
        ledger.counts.reply(&reply);
        let held = self.containment.holds_for(&work, &message);
        let was_open = ledger.is_open(&work) || self.containment.was_open(&work, reply.passed_ns);
        self.containment.reply(&work, &message, was_open, reply.passed_ns);
        if held && !self.containment.holds_for(&work, &message) {
            ledger.proof.record([&work; 2], false);
        }
        Some(())
    }
}

impl Follow for HandOffs {
    fn rule(&self) -> Rule {
        Rule::Task
    }

    fn first_proof(&self) -> Proof {
        Proof::on_trust()
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        for message in messages {
            match act {
                Act::TakeRequests => self.take(event, message, ledger),
                Act::Respond => self.respond(event, message, ledger),
                Act::Call => self.write(event, message, ledger),
                Act::TakeReplies { are_whole: true } => _ = self.reply(event, message, ledger),
                _ => {}
            }
        }
        self.claim_answered(ledger);
    }

    fn see_heap(&mut self, event: &Event, ledger: &mut Ledger) {
        let event = &mut { *event };
        let has_gone_on = self.serving.get(event.thread).is_some_and(|it| it.round != event.round);
        match (event.action, self.work_of(event.thread).filter(|_| !has_gone_on)) {
            (Action::Await, _) => _ = self.trace(event, ledger),
            (Action::Allocate, Some(work)) => self.births.allot(event, Some((work, Tenure::Whole))),
            (Action::Allocate, None) => {
                // An event loop runs its timers among its reads, and no waiter would refute those.
                let last_read =
                    self.serving.get(event.thread).filter(|it| event.round == 0 && ledger.is_open(&it.work));
                self.births.allot(event, last_read.map(|it| (it.work, Tenure::Opening)));
            }
            (_, Some(work)) => self.children.insert(event.clue().thread, work.passed_on(event)),
            (_, None) => {}
        }
        self.claim_answered(ledger);
    }

    fn pause(&mut self, now_ns: i64, ledger: &mut Ledger) {
        for socket in std::mem::take(&mut self.unnamed) {
            self.name_finally(socket, ledger);
            self.settle(socket, ledger);
            let waits = |call: &Call| now_ns - call.message.passed_ns < WAIT_NS_MAX;
            if self.calls.get(socket).is_some_and(|call| matches!(call.state, State::Traced { .. }) && waits(call)) {
                self.unnamed.push(socket);
            }
        }
        self.claim_answered(ledger);
        self.undecided_since_ns = self.siblings.undecided_since_ns(now_ns);
    }

    fn undecided_since_ns(&self) -> Option<i64> {
        self.undecided_since_ns
    }
}
