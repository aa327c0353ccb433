//! Places one cell's processes on hosts, and gives them names, addresses and agents.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;

use rand::Rng as _;
use reqpath_records::{Endpoint, Instance, Name, SECOND_NS, SpanId};

use crate::agent::{self, Agent};
use crate::bounded::{Count, Share};
use crate::copies::pod_address;
use crate::events::CallRef;
use crate::plan::Target;
use crate::pool::Ports;
use crate::probes::has_probes;
use crate::scheduler::Scheduler;
use crate::schema::{self, Agents, Connections, Domain, File, Route, Runtime, Workers};
use crate::{Options, Rng, Workload};

const FLEET_ADDRESSES_FROM: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const USER_ADDRESSES_FROM: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);
/// Virtual addresses of a connected fleet, the same in every cell.
const SERVICE_ADDRESSES_FROM: Ipv4Addr = Ipv4Addr::new(172, 20, 0, 1);
const DEFAULT_PORT: u16 = 8080;
/// An instance sheds requests beyond this.
const OPEN_REQUESTS_MAX: u32 = 20_000;
/// A pod that was replaced keeps its address this long, to finish its requests.
const GRACE_NS: i64 = 30 * SECOND_NS;

pub struct Machine {
    pub agent: Agent,
    pub ports: Ports,
    /// The workload gives it an agent, so a trace lacks something when its spans are missing.
    pub expects_agent: bool,
}

pub struct Process {
    pub instance: Instance,
    pub service: usize,
    pub machine: usize,
    pub address: IpAddr,
    pub port: u16,
    pub scheduler: Scheduler,
    pub trouble: Trouble,
    pub open_requests: u32,
    pub busy_threads: u32,
    /// Requests that found every thread taken.
    pub backlog: VecDeque<CallRef>,
    /// Prefork workers with no request, the longest idle first.
    pub idle_workers: VecDeque<u32>,
    /// Its latest request, while that is open.
    pub newest_request: Option<SpanId>,
    /// How far responses have borne out its rule.
    pub rule_credit: u32,
    /// The sum of its ended requests' durations.
    pub served_ns: f64,
    /// When it takes new requests.
    pub life_ns: Range<i64>,
}

impl Process {
    pub fn is_replaced(&self) -> bool {
        self.life_ns.end != i64::MAX
    }
}

/// What the incident does to a process.
#[derive(Clone, Copy)]
pub struct Trouble {
    pub waits: f64,
    pub gaps: f64,
    pub error_chance: Share,
    pub after_s: f64,
}

impl Trouble {
    pub const NONE: Trouble =
        Trouble { waits: 1.0, gaps: 1.0, error_chance: crate::bounded::Within(0.0), after_s: 0.0 };
}

pub struct Service {
    /// Those that take new requests.
    pub processes: Vec<u32>,
    pub route: Route,
    pub connections: Connections,
    pub pool: Option<u32>,
    pub pool_wait_ns: Option<i64>,
    pub spread: u32,
    pub sheds_at: u32,
    pub pod_life_ns: Option<f64>,
    /// What callers see, unless they reach it by address, and what it sees of them behind NAT.
    pub front: Endpoint,
}

/// Users, who arrive at random, or a timer.
#[derive(Clone)]
pub struct Source {
    pub caller: u32,
    pub target: Target,
    pub interval_ns: f64,
    pub from_user: bool,
    /// When its present or next burst begins.
    pub burst_ns: i64,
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
    /// In a connected fleet, how many of the first machines take pods; else zero.
    pub pod_hosts: usize,
}

/// What a process is and where it runs.
struct Placement {
    instance: Instance,
    service: usize,
    machine: usize,
    port: u16,
    runtime: Runtime,
    trouble: Trouble,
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
        let pod_hosts = file.connected.map_or(0, |connected| connected.hosts.0 as usize);
        let slowness = domain.map_or(1.0, |domain| domain.slowness.get());
        let layout = Layout { slowness, pod_hosts, ..Layout::default() };
        let mut builder = Builder { layout, workload, options, cell, domain, rng };
        (0..pod_hosts).for_each(|_| _ = builder.add_host(true));
        (0..file.service.len()).for_each(|service| builder.add_service(service));
        builder.add_users();
        let Builder { mut layout, .. } = builder;
        // In a connected fleet it is each copy of a host that may lack them.
        for Machine { agent, .. } in layout.machines.iter_mut().filter(|_| options.probes) {
            agent.has_probes = file.connected.is_some() || has_probes(agent.host, options.seed);
        }
        if file.connected.is_none() {
            agent::impair(layout.machines.iter_mut().map(|it| &mut it.agent), file, options, cell, rng);
        }
        layout
    }

    /// Starts a pod, on any host, that takes over the other's new requests and timers. Returns its number.
    pub fn replace(&mut self, old: u32, now_ns: i64, rng: &mut Rng) -> u32 {
        let process = &mut self.processes[old as usize];
        process.life_ns.end = now_ns;
        let Process { instance, service, machine, address, port, trouble, .. } = *process;
        let runtime = process.scheduler.runtime;
        let held = self.machines[machine].agent.addresses.iter_mut().filter(|(held, _)| *held == address);
        held.for_each(|(_, until_ns)| *until_ns = now_ns + GRACE_NS);
        let machine = if machine < self.pod_hosts { rng.random_range(0..self.pod_hosts) } else { machine };
        let name = format!("{}-{}", instance.service(), self.processes.len());
        let instance = Instance::new(self.machines[machine].agent.host, instance.service(), Name::new(&name));
        let new = self.add_process(Placement { instance, service, machine, port, runtime, trouble }, now_ns, rng);
        let timers = self.sources.iter_mut().map(|source| &mut source.caller);
        timers.chain(&mut self.services[service].processes).filter(|it| **it == old).for_each(|it| *it = new);
        new
    }

    /// The address of the users' load balancer, if there are users.
    pub fn users(&self) -> Option<IpAddr> {
        self.sources.iter().find(|source| source.from_user).map(|source| self.processes[source.caller as usize].address)
    }

    fn add_process(&mut self, placement: Placement, now_ns: i64, rng: &mut Rng) -> u32 {
        let Placement { instance, service, machine, port, runtime, trouble } = placement;
        let (number, addresses) = (self.processes.len() as u32, &mut self.machines[machine].agent.addresses);
        if self.pod_hosts > 0 {
            addresses.push((pod_address(number), i64::MAX));
        }
        let workers = runtime.threads.filter(|_| runtime.workers == Some(Workers::Prefork)).map_or(0, |it| it.0);
        self.processes.push(Process {
            instance,
            service,
            machine,
            address: addresses.last().expect("a host or its pod has an address").0,
            port,
            scheduler: Scheduler::new(runtime, rng),
            trouble,
            open_requests: 0,
            busy_threads: 0,
            backlog: VecDeque::new(),
            idle_workers: (1..=workers).collect(),
            newest_request: None,
            rule_credit: 0,
            served_ns: 0.0,
            life_ns: now_ns..i64::MAX,
        });
        number
    }

    /// An upper bound on the addresses of one cell: one for each instance and host, and a virtual one for each service.
    pub fn addresses_per_cell(file: &File) -> usize {
        let pod_hosts = file.connected.map_or(0, |connected| connected.hosts.0 as usize);
        pod_hosts + file.service.iter().map(|service| service.replicas.0 as usize + 1).sum::<usize>()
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
            let is_spared = file.incident.is_release && replica + 1 < replicas as usize;
            let trouble = if is_spared { Trouble::NONE } else { self.trouble(service) };
            let placement = Placement { instance, service: index, machine, port, runtime, trouble };
            let caller = self.layout.add_process(placement, 0, self.rng);
            for (timer, target) in service.timers.iter().zip(&self.workload.plans.timers[index]) {
                self.add_source(caller, target.clone(), timer.every_ms.0 * 1e6, false);
            }
        }
        let front = match file.connected {
            Some(_) => nth_address(SERVICE_ADDRESSES_FROM, index),
            None => self.fleet_address(Layout::addresses_per_cell(file) - 1 - index),
        };
        self.layout.services.push(Service {
            processes: (first..first + replicas).collect(),
            route: service.reached_by,
            connections: service.connections,
            pool: service.pool.map(|limit| self.grown(limit).0),
            pool_wait_ns: service.pool_wait_ms.map(|wait_ms| (wait_ms.0 * 1e6) as i64),
            spread: service.spread.0,
            sheds_at: service.sheds_at.map_or(OPEN_REQUESTS_MAX, |limit| self.grown(Count(limit.0)).0),
            pod_life_ns: service.pod_life_s.map(|life_s| life_s.0 * 1e9),
            front: Endpoint::new(front, port),
        });
    }

    fn add_source(&mut self, caller: u32, target: Target, interval_ns: f64, from_user: bool) {
        let every_ns = self.workload.file.bursts.map(|bursts| bursts.every_s.0 * 1e9);
        let burst_ns = every_ns.map_or(i64::MAX, |every_ns| (every_ns * self.rng.random::<f64>()) as i64);
        self.layout.sources.push(Source { caller, target, interval_ns, from_user, burst_ns });
    }

    fn grown(&self, limit: Count<1, 1_000_000>) -> Count<1, 1_000_000> {
        Count((f64::from(limit.0) * self.options.load.max(1.0)) as u32)
    }

    fn sized_for_load(&self, runtime: Runtime) -> Runtime {
        let grown = |limit| self.grown(limit);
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
            after_s: so_far.after_s.max(effect.after_s.0),
        })
    }

    fn fleet_address(&self, in_cell: usize) -> IpAddr {
        nth_address(FLEET_ADDRESSES_FROM, self.cell * Layout::addresses_per_cell(&self.workload.file) + in_cell)
    }

    fn machine_for(&mut self, service: usize, replica: usize) -> usize {
        if let Some(other) = self.workload.plans.hosts_of[service] {
            let others = &self.layout.services[other].processes;
            return self.layout.processes[others[replica % others.len()] as usize].machine;
        }
        let expects_agent = !self.workload.file.service[service].no_agent;
        if expects_agent && self.layout.pod_hosts > 0 {
            return self.layout.processes.len() % self.layout.pod_hosts;
        }
        self.add_host(expects_agent)
    }

    fn add_host(&mut self, expects_agent: bool) -> usize {
        let index = self.layout.machines.len();
        let host = Name::new(&format!("c{}-h{}", self.cell + 1, index + 1));
        self.add_machine(host, self.fleet_address(index), expects_agent)
    }

    /// In a connected fleet only pods have addresses, and agents are flawless until `copies` gives them their flaws.
    fn add_machine(&mut self, host: Name, address: IpAddr, expects_agent: bool) -> usize {
        let (is_connected, flawless) = (self.layout.pod_hosts > 0, Agents::default());
        let agents = if is_connected { &flawless } else { &self.workload.file.agents };
        let mut agent = Agent::new(host, expects_agent, agents, self.options.start_ns, self.rng);
        agent.addresses.extend((!is_connected).then_some((address, i64::MAX)));
        self.layout.machines.push(Machine { agent, ports: Ports::default(), expects_agent });
        self.layout.machines.len() - 1
    }

    /// Users come through one load balancer, which has no agent and takes no time.
    fn add_users(&mut self) {
        let machine = self.add_machine("users".into(), nth_address(USER_ADDRESSES_FROM, self.cell), false);
        let (instance, service) = (Instance::named("users", "users", "users"), self.layout.services.len());
        let placement =
            Placement { instance, service, machine, port: 0, runtime: Runtime::default(), trouble: Trouble::NONE };
        let caller = self.layout.add_process(placement, 0, self.rng);
        let (workload, load) = (self.workload, self.domain.map_or(1.0, |domain| domain.load.get()));
        for (service, any) in workload.file.service.iter().zip(&workload.plans.services) {
            let each = service.endpoint.iter().map(|endpoint| endpoint.users_per_s).zip(any.each_endpoint());
            for (per_s, target) in each.chain([(service.users_per_s, any.clone())]) {
                if per_s.0 * load > 0.0 {
                    self.add_source(caller, target, 1e9 / (per_s.0 * load), true);
                }
            }
        }
    }
}

fn nth_address(first: Ipv4Addr, index: usize) -> IpAddr {
    Ipv4Addr::from(first.to_bits() + index as u32).into()
}
