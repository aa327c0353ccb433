//! Which request a call was made for, from the order of a process's reads and writes.
//!
//! A rule says which work a thread is doing as it writes. Every rule that can apply runs on every process, and is put
//! to the test at each response, whose request is known. Only a rule that keeps passing gives links.
//!
//! A further rule is a file here that implements [`Follow`], and a line in `rules`.

mod ancestry;
mod last_read;
mod proof;
mod tasks;
#[cfg(test)]
mod tests;

use foldhash::HashMap;
use reqpath_probe::{Action, Event, Runtime};
use reqpath_records::{Instance, Name, Rule, SECOND_NS, SpanId};

use self::ancestry::Ancestry;
use self::last_read::LastRead;
use self::proof::Proof;
use self::tasks::Tasks;
use super::Relay;
use super::messages::Message;
use crate::recent::Recent;

/// Of each kind of thing that a process has at once: requests, calls, tasks and threads.
const KEPT: usize = 28_000;
const PROCESSES_MAX: usize = 4096;
const IDLE_NS_MAX: i64 = 120 * SECOND_NS;

/// Another span of the same request, and the rule that says so.
pub(super) type Link = (SpanId, Rule);

/// What a read or a write did with its messages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Act {
    TakeRequests,
    TakeReplies { are_whole: bool },
    Call,
    Respond,
    Other,
}

/// All that is done for one request. Until that request is known, the first call stands for it.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Work {
    first: SpanId,
    method: Name,
    /// When the first call was made. `None` if `first` is the request itself.
    unclaimed_since_ns: Option<i64>,
}

/// A message that was read, and the work that it belongs to.
#[derive(Clone, Copy)]
struct Input {
    work: Option<Work>,
    method: Name,
    is_request: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Output {
    Call(Name),
    Connect,
    Response,
}

trait Follow {
    fn rule(&self) -> Rule;

    /// `inputs` is empty for a read that held no known message.
    fn read(&mut self, event: &Event, inputs: &[Input]);

    /// The work that a message is written for, if the rule can tell.
    fn write(&mut self, event: &Event, output: Output) -> Option<Work>;

    /// Offers the work that a call has begun, for which `write` knew none. False if a response could never claim it.
    fn begin(&mut self, _event: &Event, _work: Work) -> bool {
        false
    }

    /// For any event that is no read or write.
    fn note(&mut self, event: &Event);
}

/// The surest first. Goroutines move between threads, so a thread's order says nothing of them.
fn rules(runtime: Runtime) -> Vec<Box<dyn Follow>> {
    let last_read = Box::<LastRead>::default();
    match runtime {
        Runtime::Unknown => vec![last_read],
        Runtime::Go => vec![Box::new(Tasks::new(Rule::Goroutine))],
        Runtime::Python => vec![Box::new(Tasks::new(Rule::Context)), Box::<Ancestry>::default(), last_read],
    }
}

struct Trial {
    follower: Box<dyn Follow>,
    proof: Proof,
    /// The work of each call whose reply is still to be read.
    calls: Recent<SpanId, Work, KEPT>,
    /// The requests, and the unclaimed work, that it has given a call to.
    busy: Recent<SpanId, (), KEPT>,
}

#[derive(Default)]
struct Process {
    trials: Vec<Trial>,
    /// When each unanswered request was first read.
    requests: Recent<SpanId, i64, KEPT>,
    caller: Option<Instance>,
    has_event_loop: bool,
    runtime: Option<Runtime>,
    active_ns: i64,
}

#[derive(Default)]
pub(super) struct Parents {
    /// Only those that have read a request.
    processes: HashMap<u32, Process>,
    inputs: Vec<Input>,
}

impl Parents {
    pub fn handle(&mut self, event: &Event, act: Act, messages: &[Message], link: &mut dyn FnMut(SpanId, Link)) {
        if act == Act::TakeRequests && self.processes.len() < PROCESSES_MAX {
            self.processes.entry(event.pid).or_default();
        }
        let Some(process) = self.processes.get_mut(&event.pid) else { return };
        process.active_ns = event.time_ns;
        if process.runtime.replace(event.runtime) != Some(event.runtime) {
            process.trials = rules(event.runtime).into_iter().map(Trial::new).collect();
        }
        match act {
            Act::Call => messages.iter().for_each(|call| process.call(event, call, link)),
            Act::Respond => messages.iter().for_each(|response| process.respond(event, response, link)),
            _ if event.action == Action::Read => process.read(event, act, messages, &mut self.inputs),
            _ if event.action == Action::Write => {}
            _ => process.trials.iter_mut().for_each(|trial| trial.follower.note(event)),
        }
    }

    pub fn forget_idle(&mut self, now_ns: i64) {
        self.processes.retain(|_, process| now_ns.saturating_sub(process.active_ns) < IDLE_NS_MAX);
    }

    pub fn relays(&self) -> impl Iterator<Item = Relay> {
        self.processes.iter().filter_map(|(&pid, process)| {
            let rule = process.trials.iter().find(|trial| trial.proof.holds()).map(|trial| trial.follower.rule());
            Some(Relay { pid, instance: process.caller?, rule, has_event_loop: process.has_event_loop })
        })
    }
}

impl Process {
    fn read(&mut self, event: &Event, act: Act, messages: &[Message], inputs: &mut Vec<Input>) {
        let is_request = act == Act::TakeRequests;
        for request in messages.iter().filter(|_| is_request) {
            self.requests.get_or_insert_with(request.id, || event.time_ns);
        }
        for trial in &mut self.trials {
            inputs.clear();
            inputs.extend(messages.iter().map(|&Message { id, method, .. }| {
                let work = match act {
                    Act::TakeRequests => Some(Work { first: id, method, unclaimed_since_ns: None }),
                    Act::TakeReplies { are_whole: true } => trial.calls.remove(id),
                    _ => trial.calls.get(id).copied(),
                };
                Input { work, method, is_request }
            }));
            trial.follower.read(event, inputs);
        }
    }

    fn call(&mut self, event: &Event, call: &Message, link: &mut dyn FnMut(SpanId, Link)) {
        self.caller = Some(call.instance);
        self.has_event_loop |= event.thread == event.pid && event.round > 0;
        let mut found = None;
        for trial in &mut self.trials {
            let work = trial.call(event, call).filter(|work| trial.proof.holds_for(work));
            found = found.or(work.map(|work| (work.first, trial.follower.rule())));
        }
        found.filter(|(first, _)| *first != call.id).into_iter().for_each(|found| link(call.id, found));
    }

    fn respond(&mut self, event: &Event, response: &Message, link: &mut dyn FnMut(SpanId, Link)) {
        let (read_ns, mut found) = (self.requests.remove(response.id), None);
        for trial in &mut self.trials {
            let work = trial.respond(event, response, read_ns).filter(|work| trial.proof.holds_for(work));
            found = found.or(work.map(|work| (work.first, trial.follower.rule())));
        }
        found.filter(|(first, _)| *first != response.id).into_iter().for_each(|found| link(response.id, found));
    }
}

impl Trial {
    fn new(follower: Box<dyn Follow>) -> Self {
        Trial { follower, proof: Proof::default(), calls: Recent::default(), busy: Recent::default() }
    }

    fn call(&mut self, event: &Event, call: &Message) -> Option<Work> {
        let own = Work { first: call.id, method: call.method, unclaimed_since_ns: Some(event.time_ns) };
        let known = self.follower.write(event, Output::Call(call.method));
        let work = known.or_else(|| self.follower.begin(event, own).then_some(own))?;
        self.calls.insert(call.id, work);
        self.busy.insert(work.first, ());
        Some(work)
    }

    /// Tests the rule, and gives the response's work if that fits its request.
    fn respond(&mut self, event: &Event, response: &Message, read_ns: Option<i64>) -> Option<Work> {
        let own = Work { first: response.id, method: response.method, unclaimed_since_ns: None };
        let has_called = self.busy.remove(response.id).is_some();
        let (work, read_ns) = self.follower.write(event, Output::Response).zip(read_ns)?;
        let fits = match work.unclaimed_since_ns {
            Some(since_ns) => self.busy.remove(work.first).is_some() && since_ns >= read_ns,
            // Any rule is right about a request that is answered at once.
            None if work.first == own.first => has_called.then_some(true)?,
            None => false,
        };
        self.proof.record([&own, &work], fits);
        fits.then_some(work)
    }
}
