//! The caller's side of a call: the wire, timeouts and retries.

use rand::Rng as _;
use reqpath_records::{Endpoint, Facts, Kind, Span, SpanId};

use crate::agent::{Begun, Outcome};
use crate::bounded::LogNormal;
use crate::cell::Cell;
use crate::copies::shifted;
use crate::events::{CallRef, Event, Task};
use crate::journey::Call;
use crate::plan::{Policy, Target};
use crate::scheduler::Turn;
use crate::schema::Route;

const ONE_WAY_NS: LogNormal = LogNormal::new(90_000.0, 0.35);
/// Timers fire late by about this much.
const TIMER_SLACK_NS: LogNormal = LogNormal::new(400_000.0, 0.7);

impl Cell {
    pub fn new_call(
        &mut self,
        journey: u32,
        parent: Option<u32>,
        caller: u32,
        target: &Target,
        policy: Policy,
    ) -> CallRef {
        let endpoint = target.draw(&mut self.rng);
        let call = Call {
            parent,
            caller,
            service: target.service as u32,
            endpoint: endpoint as u32,
            policy,
            req_bytes: self.plans.endpoints[endpoint].req_bytes.draw(&mut self.rng).max(1),
            first_attempt: self.journeys[journey as usize].calls.len() as u32,
            ..Call::default()
        };
        self.add_call(journey, call)
    }

    fn add_call(&mut self, journey: u32, call: Call) -> CallRef {
        let under_way = &mut self.journeys[journey as usize];
        under_way.unfinished += 1;
        under_way.calls.push(call);
        CallRef { journey, call: under_way.calls.len() as u32 - 1 }
    }

    pub fn one_way_ns(&mut self) -> i64 {
        ONE_WAY_NS.draw(&mut self.rng) as i64
    }

    pub fn send(&mut self, at: CallRef) {
        let (client, in_incident) = (self.begin_span(at, Kind::Client), self.in_incident());
        let call = self.call(at);
        (call.client, call.began_in_incident) = (Some(client), in_incident);
        let timeout_ms = call.policy.timeout_ms;
        let arrives_ns = self.arrival_ns(at, Kind::Server) + self.enqueue(at);
        self.events.add(arrives_ns, Event::Arrive(at));
        let journey = &mut self.journeys[at.journey as usize];
        journey.unfinished += 1;
        if let Some(timeout_ms) = timeout_ms {
            let after_ns = timeout_ms * 1e6 * self.layout.slowness + TIMER_SLACK_NS.draw(&mut self.rng);
            self.events.add(self.now_ns + after_ns as i64, Event::Timeout(at, journey.serial));
        }
    }

    pub fn begin_span(&mut self, at: CallRef, kind: Kind) -> Begun {
        let (thread, shares) = if kind == Kind::Client { self.evidence_of_call(at) } else { (0, None) };
        let facts = if kind == Kind::Client { self.facts_of_call(at) } else { Facts::default() };
        let Call { caller, service, endpoint, connection, req_bytes, .. } = *self.call(at);
        let layout = &mut self.layout;
        let (caller, callee) = (&layout.processes[caller as usize], &layout.processes[connection.callee as usize]);
        let from = Endpoint::new(caller.address, connection.port);
        let to = Endpoint::new(callee.address, callee.port);
        let service = &layout.services[service as usize];
        let translated =
            Endpoint { port: from.port.wrapping_add(caller.machine as u16 * 13) ^ 0x8000 | 0x400, ..service.front };
        let (process, local, peer) = match (kind, service.route) {
            (Kind::Client, Route::Address) => (caller, from, to),
            (Kind::Client, _) => (caller, from, service.front),
            (Kind::Server, Route::Nat) => (callee, to, translated),
            (Kind::Server, _) => (callee, to, from),
        };
        let span = Span {
            id: SpanId(0),
            ordinal: 0,
            instance: process.instance,
            kind,
            method: layout.methods[endpoint as usize],
            start_ns: 0,
            end_ns: None,
            local,
            peer: shifted(peer, connection.shift),
            seq: connection.next_seq,
            status: 0,
            error: None,
            opaque: false,
            req_bytes,
            resp_bytes: 0,
            thread,
            end_thread: thread,
            shares,
            facts,
        };
        let machine = process.machine;
        let span = self.as_message(at, span);
        self.layout.machines[machine].agent.begin(span, self.now_ns, &mut self.rng)
    }

    pub fn receive(&mut self, at: CallRef) {
        let call = self.call(at);
        if let (None, Some(response)) = (call.result, call.handler.response) {
            self.conclude(at, response);
        }
        self.finish_side(at);
    }

    pub fn is_under_way(&self, at: CallRef, serial: u32) -> bool {
        self.journeys.get(at.journey as usize).is_some_and(|journey| journey.serial == serial)
    }

    pub fn time_out(&mut self, at: CallRef, serial: u32) {
        if self.is_under_way(at, serial) && self.call(at).result.is_none() {
            self.call(at).timed_out = true;
            self.conclude(at, Outcome::TIMED_OUT);
        }
    }

    pub fn conclude(&mut self, at: CallRef, outcome: Outcome) {
        let call = self.call(at);
        call.result = Some(outcome);
        let (caller, client) = (call.caller, call.client);
        self.end_span(at, caller, client, outcome);
        let journey = &mut self.journeys[at.journey as usize];
        if at.call == 0 && !journey.from_user {
            journey.root_end_ns = self.now_ns;
        }
        self.submit(Task::Settle(at));
    }

    pub fn settle(&mut self, at: CallRef, turn: &mut Turn) {
        let call = *self.call(at);
        self.events.add(turn.at_ns, Event::Release(at));
        let failed = call.result.is_some_and(Outcome::failed);
        if failed && call.attempt < call.policy.retries {
            self.retry(at.journey, &call, turn);
        } else if let Some(parent) = call.parent.filter(|_| !call.policy.detached) {
            let parent = CallRef { call: parent, ..at };
            if !failed {
                self.call(parent).handler.last_reply = call.client.map(|client| client.id);
            }
            let fatal = (failed && !call.policy.optional).then_some(CallRef { call: call.first_attempt, ..at });
            self.resume(parent, fatal, turn);
        }
    }

    /// The back-off doubles with each attempt, and has jitter.
    fn retry(&mut self, journey: u32, failed: &Call, turn: &Turn) {
        let Call { parent, caller, service, endpoint, policy, req_bytes, first_attempt, .. } = *failed;
        let attempt = failed.attempt + 1;
        let again =
            Call { parent, caller, service, endpoint, policy, req_bytes, first_attempt, attempt, ..Call::default() };
        let again = self.add_call(journey, Call { is_parallel: failed.is_parallel, ..again });
        let backoff_ms = policy.backoff_ms * f64::from(1 << failed.attempt) * self.rng.random_range(0.75..1.25);
        let ready_ns = turn.at_ns + (backoff_ms * 1e6 * self.layout.slowness) as i64;
        self.events.add(ready_ns, Event::Ready(Task::Issue(again)));
    }
}
