//! The callee's side of a call: a thread, the endpoint's plan step by step, and the response.

use rand::Rng as _;
use reqpath_records::Kind;

use crate::agent::Outcome;
use crate::cell::Cell;
use crate::events::{CallRef, Event, Task};
use crate::journey::Call;
use crate::plan::{EndpointPlan, StepPlan};
use crate::scheduler::Turn;

const SHED_NS: i64 = 20_000;
const ERROR_RESP_BYTES: u32 = 180;

impl Cell {
    pub fn arrive(&mut self, at: CallRef) {
        let (server, now_ns) = (self.begin_span(at, Kind::Server), self.now_ns);
        let call = self.call(at);
        (call.server, call.handler.arrived_ns) = (Some(server), now_ns);
        let callee = call.connection.callee;
        let process = &mut self.layout.processes[callee as usize];
        process.open_requests += 1;
        process.newest_request = Some(server.id);
        if process.open_requests > self.layout.services[process.service].sheds_at {
            self.call(at).handler.response = Some(Outcome { status: 503, resp_bytes: ERROR_RESP_BYTES });
            self.events.add(now_ns + SHED_NS, Event::Respond(at));
        } else if process.scheduler.runtime.threads.is_some_and(|threads| process.busy_threads >= threads.0) {
            process.backlog.push_back(at);
        } else {
            process.busy_threads += 1;
            self.start_handler(at);
        }
    }

    fn start_handler(&mut self, at: CallRef) {
        let Call { endpoint, connection, server, .. } = *self.call(at);
        let (plan, trouble) = (&self.plans.endpoints[endpoint as usize], self.trouble(connection.callee));
        let fails = plan.error_chance.happens(&mut self.rng) || trouble.error_chance.happens(&mut self.rng);
        let fails_at_step = fails.then(|| self.rng.random_range(0..=plan.steps.len() as u32));
        let process = &mut self.layout.processes[connection.callee as usize];
        let (worker, machine) = (process.idle_workers.pop_front().unwrap_or(0), process.machine);
        let handler = &mut self.call(at).handler;
        (handler.has_thread, handler.worker, handler.fails_at_step) = (true, worker, fails_at_step);
        let id = self.worker_id(at);
        self.layout.machines[machine].agent.name_worker(server.expect("the request has arrived"), id);
        self.submit(Task::Handle(at));
    }

    /// Follows the plan until the handler must wait or has responded.
    pub fn proceed(&mut self, at: CallRef, turn: &mut Turn) {
        let plans = self.plans.clone();
        let call = self.call(at);
        let (plan, process) = (&plans.endpoints[call.endpoint as usize], call.connection.callee);
        if !std::mem::replace(&mut call.handler.has_begun, true) {
            turn.spend(self.layout.processes[process as usize].scheduler.runtime.request_us, &mut self.rng);
        }
        loop {
            let handler = self.call(at).handler;
            if handler.rounds_left > 0 {
                if self.play_round(at, &plan.steps[handler.next_step as usize - 1], turn) {
                    return;
                }
            } else if handler.fails_at_step == Some(handler.next_step) {
                return self.finish(at, None, turn);
            } else if let Some(step) = plan.steps.get(handler.next_step as usize) {
                let taken = step.chance.is_none_or(|chance| chance.happens(&mut self.rng));
                let rounds = if taken { step.times.draw(&mut self.rng) } else { 0 };
                let handler = &mut self.call(at).handler;
                (handler.next_step, handler.rounds_left) = (handler.next_step + 1, rounds);
            } else {
                return self.finish(at, Some(plan), turn);
            }
        }
    }

    /// Returns whether the handler must now wait.
    fn play_round(&mut self, at: CallRef, step: &StepPlan, turn: &mut Turn) -> bool {
        let call = self.call(at);
        let (process, handler) = (call.connection.callee, &mut call.handler);
        if let Some(wait_ms) = step.wait_ms.filter(|_| !handler.waited) {
            handler.waited = true;
            let wait_ms = wait_ms.draw(&mut self.rng) * self.layout.slowness * self.trouble(process).waits;
            self.events.add(turn.at_ns + (wait_ms * 1e6) as i64, Event::Ready(Task::Handle(at)));
            return true;
        }
        let calls = step.targets.len() * step.width.draw(&mut self.rng) as usize;
        let (awaited, handler) = (if step.policy.detached { 0 } else { calls as u32 }, &mut self.call(at).handler);
        (handler.waited, handler.rounds_left, handler.awaited_calls) = (false, handler.rounds_left - 1, awaited);
        let yield_chance = self.layout.processes[process as usize].scheduler.runtime.yield_chance;
        for (place, target) in step.targets.iter().cycle().take(calls).enumerate() {
            let child = self.new_call(at.journey, Some(at.call), process, target, step.policy);
            self.call(child).is_parallel = awaited != 1;
            if place > 0 && yield_chance.happens(&mut self.rng) {
                self.events.add(turn.at_ns, Event::Ready(Task::Issue(child)));
            } else {
                self.emit(process, turn, Event::Connect(child));
            }
        }
        awaited > 0
    }

    /// One awaited call is over. `fatal` is its first attempt, if its failure is not handled.
    pub fn resume(&mut self, at: CallRef, fatal: Option<CallRef>, turn: &mut Turn) {
        let call = self.call(at);
        let (process, handler) = (call.connection.callee, &mut call.handler);
        if handler.response.is_some() {
            return;
        }
        handler.awaited_calls -= 1;
        handler.callee_failed |= fatal.is_some();
        let (all_back, failed) = (handler.awaited_calls == 0, handler.callee_failed);
        if let Some(fatal) = fatal.map(|fatal| self.call(fatal)) {
            // A call that never got a connection has no span, so the failure begins at its request.
            fatal.fatal = fatal.client.is_some();
        }
        if failed && (all_back || self.layout.processes[process as usize].scheduler.runtime.fail_fast) {
            self.finish(at, None, turn);
        } else if all_back {
            self.proceed(at, turn);
        }
    }

    /// Responds with success if `completed` names the plan, and else with an error.
    fn finish(&mut self, at: CallRef, completed: Option<&EndpointPlan>, turn: &mut Turn) {
        let response = match completed {
            Some(plan) => Outcome { status: 200, resp_bytes: plan.resp_bytes.draw(&mut self.rng) },
            None => Outcome { status: 500, resp_bytes: ERROR_RESP_BYTES },
        };
        let call = self.call(at);
        call.handler.response = Some(response);
        let process = call.connection.callee;
        turn.spend(self.layout.processes[process as usize].scheduler.runtime.response_us, &mut self.rng);
        self.emit(process, turn, Event::Respond(at));
    }

    pub fn respond(&mut self, at: CallRef) {
        let Call { connection, server, handler, .. } = *self.call(at);
        self.end_span(at, connection.callee, server, handler.response.expect("the response was chosen"));
        let journey = &mut self.journeys[at.journey as usize];
        if at.call == 0 {
            journey.root_end_ns = self.now_ns;
        }
        let returns_ns = self.arrival_ns(at, Kind::Client);
        self.events.add(returns_ns, Event::Return(at));

        let process = &mut self.layout.processes[connection.callee as usize];
        process.open_requests -= 1;
        process.served_ns += (self.now_ns - handler.arrived_ns) as f64;
        process.newest_request.take_if(|newest| server.is_some_and(|server| server.id == *newest));
        if handler.has_thread {
            process.idle_workers.extend((handler.worker > 0).then_some(handler.worker));
            match process.backlog.pop_front() {
                Some(next) => self.start_handler(next),
                None => process.busy_threads -= 1,
            }
        }
    }
}
