//! The event loop of one cell. `calls` and `connections` have the caller's side of its work, and `handlers` the callee's.

use std::ops::Range;
use std::sync::Arc;

use rand::{Rng as _, SeedableRng};
use rand_distr::Exp1;
use rustc_hash::FxHashMap;
use slab::Slab;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::agent::{Begun, Outcome};
use crate::connections::PoolKey;
use crate::events::{CallRef, Event, Events, Task};
use crate::journey::{Call, Journey};
use crate::layout::{Layout, Source, Trouble};
use crate::plan::{Plans, Policy};
use crate::pool::Pool;
use crate::scheduler::{Pace, Turn};
use crate::schema::Bursts;
use crate::{Handover, Options, Rng, Window, Workload, nanoseconds};

/// New work is turned away beyond this, which bounds the memory of an overloaded cell.
const JOURNEYS_MAX: usize = 200_000;

/// Times count from the start of the run.
pub struct Cell {
    pub plans: Arc<Plans>,
    pub layout: Layout,
    pub rng: Rng,
    pub evidence_rng: Option<Rng>,
    pub now_ns: i64,
    pub events: Events,
    pub journeys: Slab<Journey>,
    pub pools: Vec<Pool>,
    pub pool_numbers: FxHashMap<PoolKey, u32>,
    /// Arrivals refused because too many were under way.
    pub turned_away: u64,
    journeys_begun: u32,
    schedule: Schedule,
    output: Output,
}

#[derive(Default)]
pub struct Output {
    /// Each with its machine, as they are cut, so a late agent's are not yet due.
    pub handovers: Vec<(usize, Handover)>,
    pub journeys: Vec<Journey>,
}

struct Schedule {
    start_ns: i64,
    traffic_until_ns: i64,
    incident: Range<i64>,
    incident_every_ns: i64,
    load: f64,
    burst: f64,
    load_during: Range<i64>,
    bursts: Option<Bursts>,
}

impl Cell {
    pub fn new(workload: &Workload, options: &Options, number: usize) -> Self {
        let mut rng = Rng::seed_from_u64(xxh3_64_with_seed(&(number as u64).to_le_bytes(), options.seed));
        let incident = &workload.file.incident;
        let planned = incident.during_s.map(|it| Window { from_s: it.least.into(), until_s: it.most.into() });
        let schedule = Schedule {
            start_ns: options.start_ns,
            traffic_until_ns: nanoseconds(options.seconds(&workload.file)),
            incident: options.incident.or(planned).map_or(0..0, Window::elapsed_ns),
            incident_every_ns: incident.every_s.map_or(i64::MAX, |every| nanoseconds(every.0)),
            load: options.load,
            burst: options.burst,
            bursts: workload.file.bursts,
            load_during: options.load_during.map_or(0..i64::MAX, Window::elapsed_ns),
        };
        let layout = Layout::new(workload, options, number, &mut rng);
        let mut events = Events::default();
        for (source, index) in layout.sources.iter().zip(0..) {
            let first_ns = (source.interval_ns * rng.random::<f64>()) as i64;
            events.add(first_ns.min(schedule.traffic_until_ns), Event::Source(index));
        }
        for (machine, index) in layout.machines.iter().zip(0..).filter(|(it, _)| it.agent.is_reporting()) {
            events.add(machine.agent.next_cut_ns, Event::Cut(index));
        }
        let (journeys, pools, pool_numbers, output) = Default::default();
        let plans = workload.plans.clone();
        let (now_ns, turned_away, journeys_begun) = (0, 0, 0);
        let mut cell = Cell {
            plans,
            layout,
            evidence_rng: options.evidence.then(|| Rng::from_rng(&mut rng.clone())),
            rng,
            now_ns,
            events,
            journeys,
            pools,
            pool_numbers,
            turned_away,
            journeys_begun,
            schedule,
            output,
        };
        (0..cell.layout.processes.len() as u32).for_each(|process| cell.plan_replacement(process));
        cell
    }

    /// Runs up to a true Unix time.
    pub fn advance(&mut self, until_ns: i64) -> Output {
        while let Some((at_ns, event)) = self.events.next_until(until_ns.saturating_sub(self.schedule.start_ns)) {
            self.now_ns = at_ns;
            self.handle(event);
        }
        std::mem::take(&mut self.output)
    }

    pub fn is_finished(&self) -> bool {
        self.events.is_empty()
    }

    /// Each process's mean number of requests at once, over its life so far.
    pub fn concurrency(&self) -> impl Iterator<Item = f64> {
        let now_ns = self.now_ns.min(self.schedule.traffic_until_ns);
        self.layout.processes.iter().map(move |process| {
            process.served_ns / (now_ns.min(process.life_ns.end) - process.life_ns.start).max(1) as f64
        })
    }

    fn plan_replacement(&mut self, process: u32) {
        let service = self.layout.services.get(self.layout.processes[process as usize].service);
        let Some(life_ns) = service.and_then(|service| service.pod_life_ns) else { return };
        let at_ns = self.now_ns.saturating_add((life_ns * self.rng.sample::<f64, _>(Exp1)) as i64);
        if at_ns < self.schedule.traffic_until_ns {
            self.events.add(at_ns, Event::Replace(process));
        }
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Source(source) => self.fire(source),
            Event::Ready(task) => self.submit(task),
            Event::Dispatch(process) => self.dispatch(process),
            Event::Connect(call) => self.connect(call),
            Event::Send(call) => self.send(call),
            Event::Arrive(call) => self.arrive(call),
            Event::Respond(call) => self.respond(call),
            Event::Return(call) => self.receive(call),
            Event::Release(call) => self.release(call),
            Event::Timeout(call, serial) => self.time_out(call, serial),
            Event::GiveUp(call, serial) => self.give_up(call, serial),
            Event::Replace(process) => {
                let new = self.layout.replace(process, self.now_ns, &mut self.rng);
                self.plan_replacement(new);
            }
            Event::Cut(machine) => self.cut(machine),
        }
    }

    pub fn in_incident(&self) -> bool {
        self.is_incident_at(self.now_ns)
    }

    pub fn is_incident_at(&self, elapsed_ns: i64) -> bool {
        let Range { start, end } = self.schedule.incident;
        elapsed_ns >= start && (elapsed_ns - start) % self.schedule.incident_every_ns < end - start
    }

    fn load(&self) -> f64 {
        if self.schedule.load_during.contains(&self.now_ns) { self.schedule.load } else { 1.0 }
    }

    /// Multiplies a source's rate just now, with no capacity to match.
    fn burst(&mut self, source: u32) -> f64 {
        let asked = if self.schedule.load_during.contains(&self.now_ns) { self.schedule.burst } else { 1.0 };
        let Some(Bursts { every_s, length_s, factor }) = self.schedule.bursts else { return asked };
        let burst_ns = &mut self.layout.sources[source as usize].burst_ns;
        while self.now_ns >= *burst_ns + nanoseconds(length_s.0) {
            *burst_ns += nanoseconds(every_s.0 * self.rng.random_range(0.5..1.5));
        }
        let mean = 1.0 + (factor.0 - 1.0) * (length_s.0 / every_s.0).min(1.0);
        asked * if self.now_ns >= *burst_ns { factor.0 } else { 1.0 } / mean
    }

    pub fn trouble(&self, process: u32) -> Trouble {
        let trouble = self.layout.processes[process as usize].trouble;
        let has_begun = || self.is_incident_at(self.now_ns - nanoseconds(trouble.after_s));
        if self.in_incident() && has_begun() { trouble } else { Trouble::NONE }
    }

    pub fn call(&mut self, at: CallRef) -> &mut Call {
        &mut self.journeys[at.journey as usize].calls[at.call as usize]
    }

    fn fire(&mut self, index: u32) {
        if self.now_ns >= self.schedule.traffic_until_ns {
            return;
        }
        let Source { caller, target, interval_ns, from_user, .. } = self.layout.sources[index as usize].clone();
        let intervals =
            if from_user { self.rng.sample::<f64, _>(Exp1) / (self.load() * self.burst(index)) } else { 1.0 };
        let next_ns = self.now_ns.saturating_add((interval_ns * intervals) as i64);
        self.events.add(next_ns.min(self.schedule.traffic_until_ns), Event::Source(index));
        if self.journeys.len() >= JOURNEYS_MAX {
            self.turned_away += 1;
            return;
        }
        self.journeys_begun = self.journeys_begun.wrapping_add(1);
        let journey = Journey { serial: self.journeys_begun, from_user, began_ns: self.now_ns, ..Journey::default() };
        let journey = self.journeys.insert(journey) as u32;
        let root = self.new_call(journey, None, caller, &target, Policy::default());
        self.submit(Task::Issue(root));
    }

    pub fn submit(&mut self, task: Task) {
        let (process, kind) = match task {
            Task::Issue(call) | Task::Settle(call) => (self.call(call).caller, self.call(call).endpoint),
            Task::Handle(call) => (self.call(call).connection.callee, self.call(call).endpoint),
        };
        let scheduler = &mut self.layout.processes[process as usize].scheduler;
        if scheduler.is_idle(self.now_ns) {
            self.run(process, task, true);
        } else if scheduler.enqueue(task, kind) {
            self.plan_dispatch(process);
        }
    }

    fn plan_dispatch(&mut self, process: u32) {
        if let Some(at_ns) = self.layout.processes[process as usize].scheduler.next_dispatch_ns(self.now_ns) {
            self.events.add(at_ns, Event::Dispatch(process));
        }
    }

    fn dispatch(&mut self, process: u32) {
        if let Some(task) = self.layout.processes[process as usize].scheduler.dequeue(self.now_ns, &mut self.rng) {
            self.run(process, task, false);
        }
        self.plan_dispatch(process);
    }

    fn run(&mut self, process: u32, task: Task, was_asleep: bool) {
        let pace = Pace { capacity: self.load().max(1.0), gaps: self.trouble(process).gaps };
        let scheduler = &mut self.layout.processes[process as usize].scheduler;
        let mut turn = scheduler.begin(self.now_ns, was_asleep, pace, &mut self.rng);
        self.observe_read(process, task, &mut turn);
        match task {
            Task::Issue(call) => self.emit(process, &mut turn, Event::Connect(call)),
            Task::Handle(call) => self.proceed(call, &mut turn),
            Task::Settle(call) => self.settle(call, &mut turn),
        }
        self.layout.processes[process as usize].scheduler.end(turn, &mut self.rng);
    }

    /// Makes `event` happen when the running task's next message leaves.
    pub fn emit(&mut self, process: u32, turn: &mut Turn, event: Event) {
        let at_ns = self.layout.processes[process as usize].scheduler.message_ns(turn, &mut self.rng);
        self.observe_write(process, event, turn);
        self.events.add(at_ns, event);
    }

    pub fn end_span(&mut self, at: CallRef, process: u32, begun: Option<Begun>, outcome: Outcome) {
        let machine = &mut self.layout.machines[self.layout.processes[process as usize].machine];
        let journey = &mut self.journeys[at.journey as usize];
        match machine.agent.end(begun.expect("a span ends after it begins"), outcome, self.now_ns) {
            Some(record) => journey.records.push((at.call, record)),
            None => journey.lost_records |= machine.expects_agent,
        }
    }

    /// One side of a call has nothing more to do.
    pub fn finish_side(&mut self, at: CallRef) {
        let journey = &mut self.journeys[at.journey as usize];
        journey.unfinished -= 1;
        if journey.unfinished == 0 {
            self.output.journeys.push(self.journeys.remove(at.journey as usize));
        }
    }

    fn cut(&mut self, machine: u32) {
        let last = self.now_ns >= self.schedule.traffic_until_ns && self.journeys.is_empty();
        let agent = &mut self.layout.machines[machine as usize].agent;
        self.output.handovers.push((machine as usize, agent.cut(last)));
        if !last && agent.is_reporting() {
            self.events.add(agent.next_cut_ns, Event::Cut(machine));
        }
    }
}
