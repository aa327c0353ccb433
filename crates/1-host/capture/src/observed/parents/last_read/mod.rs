//! An event loop that acts on each read at once, as those of Node and nginx do, writes for whatever it read last.
//!
//! Three things blur that. One read may hold many messages. Timers run after a round's last read. And some clients,
//! such as gRPC's, collect a round's calls and write them together at its end. All three keep the order, so outputs are
//! dealt out in order among the inputs before them, by what the like of each input usually causes.
//!
//! A call whose cause is in doubt begins a chain of its own, which a response may claim.

mod align;
mod callbacks;
mod habits;
mod handovers;

use std::cell::Cell;
use std::rc::Rc;

use foldhash::HashMap;
use reqpath_probe::{Action, Event};
use reqpath_records::{Name, Rule, SpanId};

use self::align::Alignment;
use self::callbacks::{Callbacks, OwnNumbers};
use self::habits::{Habits, Window};
use self::handovers::Handovers;
use super::ledger::{Ledger, Work};
use super::{Act, Follow, KEPT, LINGERING_KEPT, Message};
use crate::observed::parents::budget::Recent;

const SURE: f64 = 0.97;
/// A request's later calls all count as this one.
const PROGRESS_MAX: u8 = 8;
/// Of one process, and the rest of one of its loops.
const LOOPS_MAX: usize = 256;
const BATCHERS_MAX: usize = 16;
const MESSAGES_MAX: usize = 4096;
/// A socket's writes of several calls, less those of calls that it did not hold back.
const BATCHES_MAX: u8 = 8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Channel {
    Responses,
    /// All that are written at once.
    Calls,
    /// By socket.
    Batches(u32),
}

/// How far a request seems to have come. Unlike its [`Work`], this follows mere guesses.
#[derive(Default)]
struct Course {
    request: Option<(SpanId, Name)>,
    calls: Cell<u8>,
    unanswered: Cell<u32>,
    /// The server's port, for the last connection that it took over from its own reply.
    handover: Cell<Option<u16>>,
}

/// What an input's effects may depend on.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Situation {
    route: Option<Name>,
    /// Of a reply, and whether that is whole.
    call: Option<(Name, bool)>,
    progress: u8,
    awaits_more: bool,
    has_responded: bool,
}

#[derive(Clone, Default)]
struct Cause {
    work: Option<Work>,
    course: Option<Rc<Course>>,
    /// The call that it is the reply to.
    call: Option<SpanId>,
    sent_ns: i64,
    own_numbers: Option<OwnNumbers>,
}

struct Output {
    /// `None` for a connect, which stands for its socket's first call.
    message: Option<Message>,
    socket: u32,
    /// The peer's.
    port: u16,
    time_ns: i64,
}

impl Output {
    fn name(&self) -> Option<Name> {
        self.message.map(|message| message.method)
    }
}

/// A socket whose client collects calls.
struct Batcher {
    socket: u32,
    batches: u8,
    /// The first of the round's inputs that came after its last write.
    since: usize,
}

/// One thread's current round.
#[derive(Default)]
struct Round {
    number: u32,
    wakeups: u32,
    callbacks: Callbacks,
    situations: Vec<Situation>,
    causes: Vec<Cause>,
    /// The first input of the last read, and its socket.
    last_read: (usize, u32),
    responses: Vec<Output>,
    calls: Vec<Output>,
    batchers: Vec<Batcher>,
    /// The batchers that have written since the last read.
    flushed: Vec<u32>,
}

#[derive(Default)]
struct Memory {
    habits: Habits,
    alignment: Alignment,
    handovers: Handovers,
    /// Those whose replies are still to be read.
    calls: Recent<SpanId, Cause, KEPT>,
    /// By socket.
    connects: Recent<u32, Cause, LINGERING_KEPT>,
}

#[derive(Default)]
pub(super) struct LastRead {
    rounds: HashMap<u32, Round>,
    memory: Memory,
    has_numbers: bool,
}

/// What follows a read's outputs.
#[derive(Clone, Copy, PartialEq)]
enum Next {
    Read,
    Round,
    Unknown,
}

impl Follow for LastRead {
    fn rule(&self) -> Rule {
        Rule::LastRead
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        if event.round == 0 {
            return messages.iter().filter(|_| act == Act::Respond).for_each(|it| ledger.respond(it, None));
        }
        if let (Act::Call, &[call @ Message { is_attempt: true, .. }]) = (act, messages) {
            return self.attempt(event, call, ledger);
        }
        if event.tasks_made != 0 && !std::mem::replace(&mut self.has_numbers, true) {
            ledger.proof.forgive();
            self.memory.handovers = Handovers::default();
        }
        if self.rounds.len() > LOOPS_MAX {
            self.rounds.clear();
        }
        let (round, memory) = (self.rounds.entry(event.thread).or_default(), &mut self.memory);
        let is_full = round.causes.len() + round.calls.len() + round.responses.len() > MESSAGES_MAX;
        if std::mem::replace(&mut round.number, event.round) != event.round || is_full {
            round.end(memory, ledger);
        }
        // What another thread has finished for the loop is an input too, of unknown work.
        if std::mem::replace(&mut round.wakeups, event.wakeups) != event.wakeups {
            round.read(&Event { socket: 0, ..*event }, Act::Other, &[], memory, ledger);
        }
        let output = |message| Output { message, socket: event.socket, port: event.ports[1], time_ns: event.time_ns };
        let outputs = messages.iter().copied().map(Some).map(output);
        match act {
            _ if event.action == Action::Read => round.read(event, act, messages, memory, ledger),
            _ if event.action == Action::Turn => round.callbacks.begin_input(event, Cause::default, false),
            _ if event.action == Action::Connect => round.calls.push(output(None)),
            Act::Respond => round.responses.extend(outputs),
            Act::Call if !messages.is_empty() => round.write(event, outputs, memory, ledger),
            _ => {}
        }
    }

    fn pause(&mut self, _now_ns: i64, ledger: &mut Ledger) {
        self.rounds.values_mut().for_each(|round| round.settle_read(Next::Unknown, &mut self.memory, ledger));
    }
}

impl LastRead {
    /// Its `connect` has stood for it, maybe many rounds ago.
    fn attempt(&mut self, event: &Event, call: Message, ledger: &mut Ledger) {
        let mut calls = self.rounds.get_mut(&event.thread).into_iter().flat_map(|round| &mut round.calls);
        if let Some(connect) = calls.rfind(|it| it.socket == event.socket && it.message.is_none()) {
            connect.message = Some(call);
        } else if let Some(cause) = self.memory.connects.remove(event.socket) {
            let output =
                Output { message: Some(call), socket: event.socket, port: event.ports[1], time_ns: event.time_ns };
            self.memory.record(&output, cause, ledger);
        }
    }
}

impl Round {
    fn read(&mut self, event: &Event, act: Act, messages: &[Message], memory: &mut Memory, ledger: &mut Ledger) {
        self.settle_read(Next::Read, memory, ledger);
        // A client may also write as soon as it has handled its own socket's replies.
        for flushed in self.flushed.drain(..).filter(|flushed| *flushed != self.last_read.1) {
            self.batchers.iter_mut().filter(|it| it.socket == flushed).for_each(|it| it.batches -= 1);
            self.batchers.retain(|batcher| batcher.batches > 0);
        }
        self.last_read = (self.causes.len(), event.socket);
        let inputs = messages.iter().map(|message| memory.recall(act, message, ledger));
        for (situation, cause) in inputs.chain(messages.is_empty().then(Default::default)) {
            self.situations.push(situation);
            self.causes.push(cause);
        }
        let only_cause = || if let [only] = &self.causes[self.last_read.0..] { only.clone() } else { Cause::default() };
        self.callbacks.begin_input(event, only_cause, act == Act::TakeRequests);
    }

    fn write(
        &mut self,
        event: &Event,
        mut calls: impl ExactSizeIterator<Item = Output>,
        memory: &mut Memory,
        ledger: &mut Ledger,
    ) {
        let socket = event.socket;
        if let Some(cause) = memory.connects.remove(socket) {
            // The others have waited for the connection.
            let causes = std::iter::once(cause).chain(std::iter::repeat_with(Cause::default));
            return calls.zip(causes).for_each(|(call, cause)| memory.record(&call, cause, ledger));
        }
        if let Some(connect) = self.calls.iter_mut().rfind(|call| call.socket == socket && call.message.is_none()) {
            connect.message = calls.next().and_then(|call| call.message);
        }
        let is_batch = calls.len() > 1;
        if is_batch && self.batchers.iter().all(|batcher| batcher.socket != socket) {
            self.batchers.truncate(BATCHERS_MAX - 1);
            self.batchers.insert(0, Batcher { socket, batches: 0, since: 0 });
        }
        let Some(batcher) = self.batchers.iter_mut().find(|batcher| batcher.socket == socket) else {
            return match self.callbacks.earlier_cause(event) {
                Some(cause) => calls.for_each(|call| {
                    let after = self.causes.last().and_then(|input| input.call);
                    let is_anothers = cause.work.is_some() && cause.call != after && self.callbacks.is_at_reply();
                    memory.handovers.see_queued(&call, after.filter(|_| is_anothers));
                    memory.record(&call, cause.clone(), ledger);
                }),
                None => self.calls.extend(calls),
            };
        };
        batcher.batches = BATCHES_MAX.min(batcher.batches + u8::from(is_batch));
        let since = std::mem::replace(&mut batcher.since, self.causes.len());
        self.flushed.extend(Some(socket).filter(|socket| !self.flushed.contains(socket)));
        self.settle_calls(Channel::Batches(socket), since, &Vec::from_iter(calls), Next::Round, memory, ledger);
    }

    fn end(&mut self, memory: &mut Memory, ledger: &mut Ledger) {
        self.settle_read(Next::Round, memory, ledger);
        for index in 0..self.batchers.len() {
            let (socket, since) = (self.batchers[index].socket, std::mem::take(&mut self.batchers[index].since));
            if since < self.causes.len() {
                self.settle_calls(Channel::Batches(socket), since, &[], Next::Round, memory, ledger);
            }
        }
        self.situations.clear();
        self.causes.clear();
        self.flushed.clear();
        self.last_read = (0, 0);
    }

    fn settle_read(&mut self, next: Next, memory: &mut Memory, ledger: &mut Ledger) {
        if self.causes.is_empty() && self.calls.is_empty() && self.responses.is_empty() {
            return;
        }
        if let [only] = self.situations[self.last_read.0..]
            && next != Next::Unknown
            && self.calls.is_empty()
            && self.responses.is_empty()
            && let Some(call) = memory.habits.expected_call(only)
        {
            memory.handovers.miss(call);
        }
        self.settle_responses(next, memory, ledger);
        self.settle_calls(Channel::Calls, self.last_read.0, &self.calls, next, memory, ledger);
        if next != Next::Unknown {
            self.responses.clear();
            self.calls.clear();
        }
    }

    fn window<'a>(channel: Channel, inputs: &'a [Situation], outputs: &'a [Output], next: Next) -> Window<'a> {
        Window { channel, inputs, outputs, has_timers: next != Next::Read, is_open: next == Next::Unknown }
    }

    fn settle_calls(
        &self,
        channel: Channel,
        since: usize,
        calls: &[Output],
        next: Next,
        memory: &mut Memory,
        ledger: &mut Ledger,
    ) {
        memory.habits.align(&Self::window(channel, &self.situations[since..], calls, next), &mut memory.alignment);
        for (index, call) in calls.iter().enumerate() {
            let mut cause = weighed(&self.causes[since..], memory.alignment.causes[index]);
            // A connection that many share is in no pool.
            cause.call.take_if(|_| channel != Channel::Calls);
            if next != Next::Unknown {
                memory.record(call, cause, ledger);
            } else if let Some((message, work)) = call.message.zip(cause.work)
                && memory.handovers.trust(call, cause.call) != Some(false)
            {
                ledger.link(&message, work);
            }
        }
    }

    /// A response names its request. So it needs no dealing out if that seems to be among the inputs.
    fn settle_responses(&mut self, next: Next, memory: &mut Memory, ledger: &mut Ledger) {
        let (situations, causes) = (&mut self.situations[self.last_read.0..], &self.causes[self.last_read.0..]);
        memory
            .habits
            .align(&Self::window(Channel::Responses, situations, &self.responses, next), &mut memory.alignment);
        for (response, &likeliest) in self.responses.iter().flat_map(|it| &it.message).zip(&memory.alignment.causes) {
            let is_for_it = |course: &Rc<Course>| course.request.is_some_and(|(id, _)| id == response.id);
            let own = causes.iter().rposition(|cause| cause.course.as_ref().is_some_and(is_for_it));
            let (input, probability) = own.map_or(likeliest, |input| (input, 1.0));
            let Cause { work, course, .. } = weighed(causes, (input, probability));
            if probability > 0.5 {
                situations[input].has_responded = true;
            }
            if next != Next::Unknown {
                ledger.respond(response, work);
                if let Some(course) = course.filter(|course| course.request.is_some())
                    && let Some(port) = course.handover.get()
                {
                    memory.handovers.record(port, is_for_it(&course));
                }
            } else if let Some(work) = work.filter(|work| ledger.fits(response, *work)) {
                ledger.link(response, work);
            }
        }
    }
}

fn weighed(causes: &[Cause], (input, probability): (usize, f64)) -> Cause {
    let cause = causes.get(input).filter(|_| probability > 0.5).cloned().unwrap_or_default();
    Cause { work: cause.work.filter(|_| probability >= SURE), own_numbers: None, ..cause }
}

impl Memory {
    fn recall(&mut self, act: Act, message: &Message, ledger: &mut Ledger) -> (Situation, Cause) {
        let Act::TakeReplies { are_whole } = act else {
            let course = Course { request: Some((message.id, message.method)), ..Course::default() };
            let cause =
                Cause { work: Some(Work::of_request(message)), course: Some(course.into()), ..Cause::default() };
            return (Situation { route: Some(message.method), ..Situation::default() }, cause);
        };
        let cause = if are_whole { self.calls.remove(message.id) } else { self.calls.get(message.id).cloned() };
        let (cause, mut situation) = (cause.unwrap_or_default(), Situation::default());
        cause.work.into_iter().for_each(|work| ledger.follow_reply(message, work, cause.sent_ns));
        situation.call = Some((message.method, are_whole));
        if let Some(course) = &cause.course {
            course.unanswered.update(|calls| calls - u32::from(are_whole));
            (situation.route, situation.progress) = (course.request.map(|(_, route)| route), course.calls.get());
            situation.awaits_more = course.unanswered.get() > 0;
        }
        (situation, cause)
    }

    fn record(&mut self, output: &Output, cause: Cause, ledger: &mut Ledger) {
        let Some(call) = &output.message else { return self.connects.insert(output.socket, cause) };
        if call.is_attempt {
            self.connects.insert(output.socket, cause.clone());
        }
        let (trust, course) = (self.handovers.trust(output, cause.call), cause.course.unwrap_or_default());
        self.handovers.see(output, call, trust.is_some());
        let work = cause.work.filter(|_| trust != Some(false)).unwrap_or(Work::begun_by(call, output.time_ns));
        course.handover.update(|earlier| trust.map(|_| output.port).or(earlier));
        course.calls.update(|calls| PROGRESS_MAX.min(calls + 1));
        course.unanswered.update(|calls| calls.saturating_add(1));
        ledger.call(call, work);
        self.calls.insert(
            call.id,
            Cause { work: Some(work), course: Some(course), call: Some(call.id), sent_ns: output.time_ns, ..cause },
        );
    }
}
