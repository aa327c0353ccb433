//! Which request a call was made for, from the order of a process's reads and writes.
//!
//! A rule says which work a thread is doing as it writes. Every rule that can apply runs on every process, and is put
//! to the test at each response, whose request is known. Only a rule that keeps passing gives links.
//! Some mistakes pass that test, and have their own in `counts`, `apartness`, `leftovers`, `openings` and `between`.
//!
//! A further rule is a file here that implements [`Follow`], and a line in `rules`.

mod ancestry;
mod apartness;
mod between;
mod budget;
mod company;
mod counts;
mod erlang;
mod hand_offs;
mod last_read;
mod ledger;
mod leftovers;
mod openings;
mod outbox;
mod proof;
#[cfg(test)]
mod scenes;
mod tasks;
#[cfg(test)]
mod tests;
mod threads;
mod wakes;

use foldhash::HashMap;
use reqpath_probe::{Action, Event, POLLS_PER_TURN, Runtime, Traits};
use reqpath_records::{Chance, Instance, Kin, Rule, SECOND_NS, SpanId};

use self::ancestry::Ancestry;
use self::budget::{Budget, Charge, Recent};
use self::erlang::Erlang;
use self::hand_offs::HandOffs;
use self::last_read::LastRead;
use self::ledger::{Claim, Ledger, Work};
use self::outbox::Outbox;
use self::proof::Proof;
use self::tasks::Tasks;
use self::threads::Threads;
use self::wakes::Wakes;
use super::Relay;
use super::messages::Message;
use crate::recent::Limit;

/// Of the requests, the calls and the tasks that a process has at once.
const KEPT: usize = 28_000;
/// Of things whose end no event shows, so that a busy process always has this many.
const LINGERING_KEPT: usize = 3500;
const PROCESSES_MAX: usize = 4096;
const IDLE_NS_MAX: i64 = 120 * SECOND_NS;

/// Another span of the same request, and the rule that says so.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Link {
    pub first: SpanId,
    pub rule: Rule,
    pub kin: Option<Kin>,
    /// That a call is for that request, or that a request lacks no call. `None` if nothing speaks against it.
    pub chance: Option<Chance>,
}

/// What a read or a write did with its messages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Act {
    TakeRequests,
    TakeReplies { are_whole: bool },
    Call,
    Respond,
    Other,
}

trait Follow {
    fn rule(&self) -> Rule;

    /// A rule that follows causes, and not a mere order, may begin on trust.
    fn first_proof(&self) -> Proof {
        Proof::default()
    }

    /// It tells the ledger of every response, and of each call whose work it can name, at once or later.
    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger);

    /// The thread has taken up a new connection.
    fn accept(&mut self, _event: &Event) {}

    /// For what a walk through the heap has found, and for a stretch of it that a thread fills.
    fn see_heap(&mut self, _event: &Event, _ledger: &mut Ledger) {}

    /// For a message that it gives to another thread.
    fn sender(&mut self, _event: &Event, _ledger: &mut Ledger) -> Option<Work> {
        None
    }

    /// Spans are about to be reported, so links that wait for later events should be given as far as they can.
    fn pause(&mut self, _now_ns: i64, _ledger: &mut Ledger) {}

    /// As of the last pause: when the earliest call was made whose span should wait for a link.
    fn undecided_since_ns(&self) -> Option<i64> {
        None
    }
}

/// The surest first. Goroutines move between threads, so a thread's order says nothing of them.
fn rules(runtime: Runtime) -> Vec<Box<dyn Follow>> {
    let (threads, last_read) = (Box::<Threads>::default(), Box::<LastRead>::default());
    match runtime {
        Runtime::Unknown | Runtime::Node | Runtime::Ruby => vec![threads, last_read],
        Runtime::Go => vec![Box::new(Tasks::new(Rule::Goroutine))],
        Runtime::Java | Runtime::DotNet => vec![threads, Box::<HandOffs>::default(), last_read],
        Runtime::Erlang => vec![Box::<Erlang>::default()],
        Runtime::Tokio => vec![Box::<Wakes>::default()],
        Runtime::Python => vec![threads, Box::new(Tasks::new(Rule::Context)), Box::<Ancestry>::default(), last_read],
    }
}

#[derive(Default)]
struct Process {
    trials: Vec<(Box<dyn Follow>, Ledger)>,
    outbox: Outbox,
    caller: Option<Instance>,
    traits: Traits,
    /// The threads that have read or answered a request.
    servers: Recent<u32, (), LINGERING_KEPT>,
    runtime: Option<Runtime>,
    active_ns: i64,
    /// The tasks that it has made in the current second, and which that is.
    spawns: (u32, i64),
    /// For all but its tables.
    charge: Charge,
}

#[derive(Default)]
pub(super) struct Parents {
    /// Only those that have read a request.
    processes: HashMap<u32, Process>,
}

impl Parents {
    /// Of several links for one span, the first holds. One to the span itself says that its work begins with it.
    pub fn handle(&mut self, event: &Event, act: Act, messages: &[Message], link: &mut dyn FnMut(SpanId, Link)) {
        if act == Act::TakeRequests && self.processes.len() < PROCESSES_MAX {
            self.processes.entry(event.pid).or_default();
        }
        let Some(process) = self.processes.get_mut(&event.pid) else { return };
        process.see(event, act, messages);
        let is_answered = |request| process.trials.iter().any(|(_, ledger)| !ledger.awaits_response(request));
        let link_send =
            &mut |send, it: Link| link(send, Link { kin: is_answered(it.first).then_some(Kin::Answered), ..it });
        process.outbox.handle(event, act, messages, link_send);
        match event.action {
            Action::Produce | Action::Schedule => process.enqueue(event),
            Action::Rouse | Action::Roused => {}
            Action::Await | Action::Allocate | Action::Start => {
                process.trials.iter_mut().for_each(|(follower, ledger)| follower.see_heap(event, ledger));
            }
            Action::Accept => process.trials.iter_mut().for_each(|(follower, _)| follower.accept(event)),
            _ => {
                for (follower, ledger) in &mut process.trials {
                    ledger.see(event, act, messages);
                    follower.handle(event, act, messages, ledger);
                    // A loop's call may be named only as its reply is read.
                    if act == (Act::TakeReplies { are_whole: true }) {
                        messages.iter().for_each(|reply| ledger.counts.reply(reply));
                    }
                }
            }
        }
        process.give_links(link);
    }

    pub fn pause(&mut self, now_ns: i64, link: &mut dyn FnMut(SpanId, Link)) {
        for process in self.processes.values_mut() {
            process.trials.iter_mut().for_each(|(follower, ledger)| follower.pause(now_ns, ledger));
            process.give_links(link);
        }
        self.processes.retain(|_, process| now_ns.saturating_sub(process.active_ns) < IDLE_NS_MAX);
        Budget::review(now_ns);
        if Budget::current().is_overdrawn() {
            self.forget_idlest();
        }
    }

    /// Such a process must prove its rules anew, if it still runs.
    fn forget_idlest(&mut self) {
        let mut by_age = Vec::from_iter(self.processes.iter().map(|(&pid, process)| (process.active_ns, pid)));
        by_age.sort_unstable();
        for (_, pid) in by_age.into_iter().take_while(|_| !Budget::current().has_room()) {
            self.processes.remove(&pid);
        }
    }

    pub fn undecided_since_ns(&self) -> Option<i64> {
        self.processes.values().flat_map(|it| &it.trials).filter_map(|(rule, _)| rule.undecided_since_ns()).min()
    }

    pub fn relays(&self) -> impl Iterator<Item = Relay> {
        self.processes.iter().filter_map(|(&pid, process)| {
            let rule = process.trials.iter().find(|(_, ledger)| ledger.proof.is_earned()).map(|(it, _)| it.rule());
            let (traits, spawns) = (process.traits, process.spawns.0);
            Some(Relay { pid, instance: process.caller?, rule, traits, spawns })
        })
    }
}

impl Process {
    /// A rule that is seldom put to the test stays on trust for long, so it gives way to one that has been.
    fn give_links(&mut self, link: &mut dyn FnMut(SpanId, Link)) {
        let has_proof = self.trials.iter().any(|(_, ledger)| ledger.proof.is_earned());
        let heard = self.trials.iter().filter(|(_, ledger)| ledger.proof.is_earned() || !has_proof);
        for (place, (follower, ledger)) in heard.clone().enumerate() {
            for &Claim { span, first, kin, chance } in &ledger.claims {
                // A rule may correct its own link, but a second one of the same name must not pass for it.
                let mut namesakes = heard.clone().take(place).filter(|(other, _)| other.rule() == follower.rule());
                if !namesakes.any(|(_, other)| other.claims.iter().any(|it| it.span == span)) {
                    link(span, Link { first, rule: follower.rule(), kin, chance });
                }
            }
        }
        self.trials.iter_mut().for_each(|(_, ledger)| ledger.claims.clear());
    }

    fn enqueue(&mut self, event: &Event) {
        let work = self.trials.iter_mut().find_map(|(follower, ledger)| {
            let work = follower.sender(event, ledger).filter(|it| ledger.is_open(it) && ledger.proof.holds_for(it))?;
            Some(Link { first: work.first, rule: follower.rule(), kin: None, chance: None })
        });
        self.outbox.enqueue(event, work);
    }

    fn see(&mut self, event: &Event, act: Act, messages: &[Message]) {
        self.active_ns = event.time_ns;
        if self.runtime.replace(event.runtime) != Some(event.runtime) {
            // Only the rule for threads has any, and comes first. A saturated pool could not earn them again.
            let mut openings = self.trials.drain(..).next().map(|(_, ledger)| ledger.openings);
            self.trials = rules(event.runtime)
                .into_iter()
                .map(|rule| {
                    let mut ledger = Ledger::new(rule.first_proof(), openings.take().unwrap_or_default());
                    ledger.counts.follows_order = rule.rule() == Rule::LastRead;
                    (rule, ledger)
                })
                .collect();
            let rules_bytes = self.trials.iter().map(|(rule, ledger)| size_of_val(&**rule) + size_of_val(ledger));
            self.charge.weigh(size_of::<Process>() + rules_bytes.sum::<usize>());
        }
        if event.round == 0 && matches!(act, Act::TakeRequests | Act::Respond) {
            self.servers.insert(event.thread, ());
        }
        self.traits.has_helpers |=
            act == Act::Call && event.round == 0 && !messages.is_empty() && self.servers.get(event.thread).is_none();
        self.traits.has_event_loop |= act != Act::Other && event.round > 0 && event.thread == event.pid;
        if let (Act::Call, [call, ..]) = (act, messages) {
            self.caller = Some(call.instance);
            self.traits.has_producer |= call.made_ns.is_some();
            self.traits.has_sending_loop |= call.is_send && event.round > 0 && event.thread != event.pid;
        }
        let steps = match event.action {
            Action::Spawn | Action::Wake | Action::Produce | Action::Schedule | Action::Allocate => 1,
            Action::Turn if event.runtime == Runtime::Tokio => POLLS_PER_TURN,
            _ => 0,
        };
        let (spawns, second) = (self.spawns.0 + steps, event.time_ns / SECOND_NS);
        self.spawns = if second > self.spawns.1 { (0, second) } else { (spawns, self.spawns.1) };
    }
}
