//! Places one cell's processes on hosts, and gives them names, addresses and agents.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};

use rand::seq::SliceRandom;
use reqpath_records::{Endpoint, Instance, Name};

use crate::agent::{Agent, BATCH_NS};
use crate::bounded::{Count, Share};
use crate::events::CallRef;
use crate::plan::Target;
use crate::pool::Ports;
use crate::scheduler::Scheduler;
use crate::schema::{self, Domain, File, Route, Runtime};
use crate::{Options, Rng, Workload, nanoseconds};

const FLEET_ADDRESSES_FROM: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const USER_ADDRESSES_FROM: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);
const DEFAULT_PORT: u16 = 8080;

pub struct Machine {
    pub agent: Agent,
    pub ports: Ports,
    /// The workload gives it an agent, so a trace lacks something when its spans are missing.
    pub expects_agent: bool,
}

pub struct Process {
    pub instance: Instance,
    pub machine: usize,
    pub port: u16,
    pub scheduler: Scheduler,
    pub trouble: Trouble,
    pub open_requests: u32,
    pub busy_threads: u32,
    /// Requests that found every thread taken.
    pub backlog: VecDeque<CallRef>,
    /// The sum of its ended requests' durations.
    pub served_ns: f64,
}

/// What the incident does to a process.
#[derive(Clone, Copy)]
pub struct Trouble {
    pub waits: f64,
    pub gaps: f64,
    pub error_chance: Share,
}

impl Trouble {
    pub const NONE: Trouble = Trouble { waits: 1.0, gaps: 1.0, error_chance: crate::bounded::Within(0.0) };
}

pub struct Service {
    pub processes: std::ops::Range<u32>,
    pub route: Route,
    /// What callers see, unless they reach it by address, and what it sees of them behind NAT.
    pub front: Endpoint,
}

/// Users, who arrive at random, or a timer.
pub struct Source {
    pub caller: u32,
    pub target: Target,
    pub interval_ns: f64,
    pub from_user: bool,
}

#[derive(Default)]
pub struct Layout {
    pub machines: Vec<Machine>,
    pub processes: Vec<Process>,
    pub services: Vec<Service>,
    pub sources: Vec<Source>,
    /// By endpoint.
    pub methods: Vec<Name>,
    /// Multiplies waits, timeouts and back-offs.
    pub slowness: f64,
}

struct Builder<'a> {
    layout: Layout,
    workload: &'a Workload,
    options: &'a Options,
    cell: usize,
    domain: Option<&'a Domain>,
    rng: &'a mut Rng,
}

impl Layout {
    pub fn new(workload: &Workload, options: &Options, cell: usize, rng: &mut Rng) -> Self {
        let file = &*workload.file;
        let domain = file.domains.get(cell % file.domains.len().max(1));
        let layout = Layout { slowness: domain.map_or(1.0, |domain| domain.slowness.get()), ..Layout::default() };
        let mut builder = Builder { layout, workload, options, cell, domain, rng };
        (0..file.service.len()).for_each(|service| builder.add_service(service));
        builder.add_users();
        builder.impair_agents();
        builder.layout
    }

    /// An upper bound on the addresses of one cell: a host for each instance, and a virtual one for each service.
    pub fn addresses_per_cell(file: &File) -> usize {
        file.service.iter().map(|service| service.replicas.0 as usize + 1).sum()
    }
}

impl Builder<'_> {
    fn add_service(&mut self, index: usize) {
        let file = &*self.workload.file;
        let service = &file.service[index];
        let domain = self.domain.map_or("", |domain| domain.name.get_ref());
        let (name, earlier_cells) = match self.domain.filter(|_| service.per_domain) {
            Some(_) => (format!("{domain}-{}", service.name.get_ref()), self.cell / file.domains.len()),
            None => (service.name.get_ref().clone(), self.cell),
        };
        let method =
            |endpoint: &schema::Endpoint| Name::new(&endpoint.method.get_ref().replacen("{domain}", domain, 1));
        self.layout.methods.extend(service.endpoint.iter().map(method));
        let runtime = service.runtime.as_ref().or(self.domain.and_then(|domain| domain.runtime.as_ref()));
        let runtime = self.sized_for_load(file.runtime[runtime.expect("the workload was checked").get_ref()]);
        let (first, replicas) = (self.layout.processes.len() as u32, service.replicas.0);
        let shares_hosts = self.workload.plans.hosts_of[index].is_some();
        let port = service.port.unwrap_or(if shares_hosts { DEFAULT_PORT + index as u16 } else { DEFAULT_PORT });
        for replica in 0..replicas as usize {
            let machine = self.machine_for(index, replica);
            let instance = format!("{name}-{}", earlier_cells * replicas as usize + replica + 1);
            let instance = Instance::named(self.layout.machines[machine].agent.host.as_str(), &name, &instance);
            let caller = self.add_process(instance, machine, port, runtime, self.trouble(service));
            for (timer, target) in service.timers.iter().zip(&self.workload.plans.timers[index]) {
                let interval_ns = timer.every_ms.0 * 1e6;
                self.layout.sources.push(Source { caller, target: target.clone(), interval_ns, from_user: false });
            }
        }
        let front = Endpoint::new(self.fleet_address(Layout::addresses_per_cell(file) - 1 - index), port);
        self.layout.services.push(Service { processes: first..first + replicas, route: service.reached_by, front });
    }

    fn sized_for_load(&self, runtime: Runtime) -> Runtime {
        let grown = |limit: Count<1, 1_000_000>| Count((f64::from(limit.0) * self.options.load.max(1.0)) as u32);
        Runtime { threads: runtime.threads.map(grown), connections: runtime.connections.map(grown), ..runtime }
    }

    fn trouble(&self, service: &schema::Service) -> Trouble {
        let applies = |effect: &&schema::Effect| {
            let in_domain = self.domain.is_some_and(|domain| effect.domains.contains(&domain.name));
            effect.service == service.name && (effect.domains.is_empty() || in_domain)
        };
        self.workload.file.incident.effects.iter().filter(applies).fold(Trouble::NONE, |so_far, effect| Trouble {
            waits: so_far.waits * effect.waits.get(),
            gaps: so_far.gaps * effect.gaps.get(),
            error_chance: crate::bounded::Within(so_far.error_chance.0.max(effect.error_chance.0)),
        })
    }

    fn fleet_address(&self, in_cell: usize) -> IpAddr {
        nth_address(FLEET_ADDRESSES_FROM, self.cell * Layout::addresses_per_cell(&self.workload.file) + in_cell)
    }

    fn machine_for(&mut self, service: usize, replica: usize) -> usize {
        if let Some(other) = self.workload.plans.hosts_of[service] {
            let others = &self.layout.services[other].processes;
            return self.layout.processes[others.start as usize + replica % others.len()].machine;
        }
        let index = self.layout.machines.len();
        let host = Name::new(&format!("c{}-h{}", self.cell + 1, index + 1));
        self.add_machine(host, self.fleet_address(index), !self.workload.file.service[service].no_agent)
    }

    fn add_machine(&mut self, host: Name, address: IpAddr, expects_agent: bool) -> usize {
        let agent =
            Agent::new(host, address, expects_agent, &self.workload.file.agents, self.options.start_ns, self.rng);
        self.layout.machines.push(Machine { agent, ports: Ports::default(), expects_agent });
        self.layout.machines.len() - 1
    }

    fn add_process(
        &mut self,
        instance: Instance,
        machine: usize,
        port: u16,
        runtime: Runtime,
        trouble: Trouble,
    ) -> u32 {
        let scheduler = Scheduler::new(runtime, self.rng);
        let (open_requests, busy_threads, backlog, served_ns) = Default::default();
        let process =
            Process { instance, machine, port, scheduler, trouble, open_requests, busy_threads, backlog, served_ns };
        self.layout.processes.push(process);
        self.layout.processes.len() as u32 - 1
    }

    /// Users come through one load balancer, which has no agent and takes no time.
    fn add_users(&mut self) {
        let machine = self.add_machine("users".into(), nth_address(USER_ADDRESSES_FROM, self.cell), false);
        let instance = Instance::named("users", "users", "users");
        let caller = self.add_process(instance, machine, 0, Runtime::default(), Trouble::NONE);
        for (service, target) in self.workload.file.service.iter().zip(&self.workload.plans.services) {
            let per_s = service.users_per_s.0 * self.domain.map_or(1.0, |domain| domain.load.get());
            if per_s > 0.0 {
                let source = Source { caller, target: target.clone(), interval_ns: 1e9 / per_s, from_user: true };
                self.layout.sources.push(source);
            }
        }
    }

    /// Picks the hosts that go without an agent, and those whose agent is late or dies.
    fn impair_agents(&mut self) {
        let (file, options) = (&*self.workload.file, self.options);
        let mut agents: Vec<_> =
            self.layout.machines.iter_mut().map(|it| &mut it.agent).filter(|it| it.installed).collect();
        agents.shuffle(self.rng);
        let kept = agents.len() - (agents.len() as f64 * options.unmonitored).round() as usize;
        agents.drain(kept..).for_each(|agent| agent.installed = false);

        // Spread evenly up to the limit, so that the worst case is in every run.
        let late = if options.prompt_agents { 0 } else { (kept as f64 * file.agents.late_share.0).ceil() as i64 };
        let latest_ns = (nanoseconds(file.agents.late_s.0) - BATCH_NS).max(0);
        agents.iter_mut().zip(1..=late).for_each(|(agent, rank)| agent.late_ns = latest_ns * rank / late);

        let cells = options.cells(file);
        let dying = options.dead_agents / cells + usize::from(self.cell < options.dead_agents % cells);
        let dies_ns = nanoseconds(options.seconds(file) / 3.0);
        agents.iter_mut().rev().take(dying).for_each(|agent| agent.dies_ns = dies_ns);
    }
}

fn nth_address(first: Ipv4Addr, index: usize) -> IpAddr {
    Ipv4Addr::from(first.to_bits() + index as u32).into()
}
