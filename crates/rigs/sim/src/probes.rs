//! What an agent's probes would see: when a process reads each input, and whose work its runtime's rule takes each call for.
//!
//! The rules are played out and not drawn, so they miss and err where the real ones do, and the traffic stays the same.

use reqpath_records::{Facts, Name, Rule, SpanId};

use crate::cell::Cell;
use crate::events::{CallRef, Event, Task};
use crate::journey::Call;
use crate::mix;
use crate::scheduler::Turn;
use crate::schema::ObservedBy;

/// One host in so many has no probes.
const UNPROBED_ONE_IN: u64 = 4;
/// grpcio's own threads write up to one in so many of an asyncio client's calls, in no task.
const WRITTEN_ASIDE_ONE_IN: u64 = 3;
/// As in the agent, a rule gives links while responses bear it out: each that does earns one credit.
const CREDIT_MIN: u32 = 20;
const CREDIT_MAX: u32 = 99;
const FAILURE_COST: u32 = 20;

pub fn has_probes(host: Name, seed: u64) -> bool {
    !mix(host.stable_hash() ^ mix(seed)).is_multiple_of(UNPROBED_ONE_IN)
}

/// Whose a rule takes a message for.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    Request(SpanId),
    /// What follows from a call that a timer set off, until a response claims it.
    Unclaimed(SpanId),
}

impl Call {
    /// What its reply is read for.
    pub fn work_of_reply(&self) -> Option<Work> {
        self.work.or(self.client.map(|client| Work::Unclaimed(client.id))).filter(|_| !self.timed_out)
    }
}

impl Cell {
    fn is_probed(&self, process: u32) -> bool {
        self.layout.machines[self.layout.processes[process as usize].machine].agent.has_probes
    }

    fn rule_of(&self, process: u32) -> Option<ObservedBy> {
        self.layout.processes[process as usize].scheduler.runtime.observed_by.filter(|_| self.is_probed(process))
    }

    /// For a task that begins its turn.
    pub fn observe_read(&mut self, process: u32, task: Task, turn: &mut Turn) {
        if !self.is_probed(process) {
            return;
        }
        let machine = self.layout.processes[process as usize].machine;
        match task {
            Task::Handle(at) if !self.call(at).handler.has_begun => {
                let Call { server: Some(server), handler, .. } = *self.call(at) else { return };
                turn.work = Some(Work::Request(server.id));
                if let Some(span) = self.layout.machines[machine].agent.open_span(server) {
                    span.facts.start_lag_us = Some(((turn.read_ns - handler.arrived_ns).max(0) / 1000) as i32);
                }
            }
            Task::Settle(at) => {
                turn.work = self.call(at).work_of_reply();
                let Call { client: Some(client), timed_out: false, .. } = *self.call(at) else { return };
                let lag_us = self.layout.machines[machine].agent.read_reply(client, turn.read_ns);
                let mut records = self.journeys[at.journey as usize].records.iter_mut();
                if let Some((_, record)) = records.rfind(|(_, record)| record.span.id == client.id) {
                    record.span.facts.end_lag_us = lag_us;
                }
            }
            _ => {}
        }
    }

    /// For a message that the running task writes.
    pub fn observe_write(&mut self, process: u32, event: Event, turn: &Turn) {
        let Some(rule) = self.rule_of(process) else { return };
        match event {
            Event::Connect(at) if rule == ObservedBy::LastRead => self.call(at).work = turn.work,
            Event::Connect(at) => {
                let request = self.call(at).parent.map(|call| *self.call(CallRef { call, ..at }));
                let server = request.and_then(|it| it.server.filter(|_| it.handler.response.is_none()));
                self.call(at).work = server.map(|server| Work::Request(server.id));
            }
            Event::Respond(at) => {
                let server = self.call(at).server.expect("the request has arrived");
                let (own, process) = (Work::Request(server.id), &mut self.layout.processes[process as usize]);
                let Some(work) = (if rule == ObservedBy::LastRead { turn.work } else { Some(own) }) else { return };
                process.rule_credit = match work {
                    Work::Request(_) if work != own => process.rule_credit.saturating_sub(FAILURE_COST),
                    _ => CREDIT_MAX.min(process.rule_credit + 1),
                };
                if let (Work::Unclaimed(first), CREDIT_MIN..) = (work, process.rule_credit)
                    && let Some(span) = self.layout.machines[process.machine].agent.open_span(server)
                {
                    (span.facts.observed, span.facts.observed_by) = (Some(first), Some(Rule::LastRead));
                }
            }
            _ => {}
        }
    }

    /// An event loop sends a call that waited for a connection as it reads the reply that freed one.
    pub fn observe_handover(&mut self, from: &Call, waiter: CallRef) {
        if self.rule_of(from.caller) == Some(ObservedBy::LastRead) {
            self.call(waiter).work = from.work_of_reply();
        }
    }

    pub fn facts_of_call(&mut self, at: CallRef) -> Facts {
        let Call { caller, work, is_parallel, shares_connection, .. } = *self.call(at);
        let is_written_aside = mix(self.now_ns as u64 ^ u64::from(caller)).is_multiple_of(WRITTEN_ASIDE_ONE_IN);
        let is_proven = self.layout.processes[caller as usize].rule_credit >= CREDIT_MIN;
        // A thread hands parallel calls to a pool, and those on a shared connection to its writer.
        let rule = self.rule_of(caller).filter(|_| is_proven).and_then(|rule| match rule {
            ObservedBy::LastRead => Some(Rule::LastRead),
            ObservedBy::Context => (!shares_connection || !is_written_aside).then_some(Rule::Context),
            ObservedBy::Goroutine => Some(Rule::Goroutine),
            ObservedBy::Thread => (!shares_connection && !is_parallel).then_some(Rule::Thread),
        });
        let (observed, observed_by) = work.map(|(Work::Request(id) | Work::Unclaimed(id))| id).zip(rule).unzip();
        Facts { observed, observed_by, ..Facts::default() }
    }
}
