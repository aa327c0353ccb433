//! An Erlang server has a process for each connection. That one calls for the connection's request, and so do those
//! that it spawns.
//!
//! A socket is mostly read in no process, so only a response shows whose a connection is. Until then, a process is taken
//! for a connection's if a sibling has responded. A client's own processes, as `httpc` has, are left to timing.

use reqpath_probe::Event;
use reqpath_records::Rule;

use super::budget::Recent;
use super::ledger::{Ledger, Work};
use super::{Act, Follow, KEPT, LINGERING_KEPT, Message};

#[derive(Default)]
pub(super) struct Erlang {
    /// The process of each served socket.
    owners: Recent<u32, u64, KEPT>,
    /// What each of those is doing, or did last.
    servers: Recent<u64, Option<Work>, KEPT>,
    /// The processes that have spawned one.
    listeners: Recent<u64, (), LINGERING_KEPT>,
    /// A helper stays with the work in which it was first seen.
    helpers: Recent<u64, Work, KEPT>,
}

impl Erlang {
    fn owner(&self, event: &Event) -> Option<u64> {
        Some(event.task).filter(|process| *process != 0).or(self.owners.get(event.socket).copied())
    }

    fn take(&mut self, event: &Event, requests: &[Message], ledger: &Ledger) -> Option<()> {
        let (process, [request, others @ ..]) = (self.owner(event)?, requests) else { return None };
        let earlier = self.servers.get(process).copied().flatten();
        let is_busy = earlier.is_some_and(|work| work.first != request.id && ledger.is_open(&work));
        let is_alone = others.is_empty() && request.stream == 0 && !is_busy;
        self.servers.insert(process, is_alone.then(|| Work::of_request(request)));
        self.owners.insert(event.socket, process);
        Some(())
    }

    fn work_of(&mut self, event: &Event, call: &Message) -> Option<Work> {
        (event.task != 0).then_some(())?;
        if let Some(&work) = self.servers.get(event.task) {
            return work;
        }
        if let Some(&work) = self.helpers.get(event.task) {
            return Some(work);
        }
        if self.listeners.get(event.parent).is_some() {
            let work = Some(Work::begun_by(call, event.time_ns));
            self.servers.insert(event.task, work);
            return work;
        }
        let of_parent = self.servers.get(event.parent).copied().flatten().or(self.helpers.get(event.parent).copied());
        of_parent.map(|work| work.passed_on(event)).inspect(|work| self.helpers.insert(event.task, *work))
    }

    fn respond(&mut self, event: &Event, response: &Message, ledger: &mut Ledger) {
        let process = self.owner(event);
        let work = process.and_then(|process| self.servers.get(process).copied().flatten());
        ledger.respond(response, work.filter(|work| work.unclaimed_since_ns.is_some() || ledger.is_open(work)));
        if let Some(process) = process {
            self.owners.insert(event.socket, process);
            self.servers.insert(process, Some(Work::of_request(response)).filter(|_| response.stream == 0));
        }
        if event.task != 0 {
            self.listeners.insert(event.parent, ());
        }
    }
}

impl Follow for Erlang {
    fn rule(&self) -> Rule {
        Rule::Task
    }

    fn handle(&mut self, event: &Event, act: Act, messages: &[Message], ledger: &mut Ledger) {
        match act {
            Act::TakeRequests => _ = self.take(event, messages, ledger),
            Act::Respond => messages.iter().for_each(|response| self.respond(event, response, ledger)),
            Act::Call => {
                for call in messages {
                    self.work_of(event, call).into_iter().for_each(|work| ledger.call(call, work));
                }
            }
            _ => {}
        }
    }
}
