//! Turns one simulated cell into a connected fleet of any size.
//!
//! Every cell of the fleet is a copy of that one, and each connection leads from copy `i` to copy `i + shift`. A process
//! then gets the same messages at the same times in every copy, only from different peers, so its queues are right in all
//! of them, while a trace moves to another cell at every hop. Any machine can thus make any host's records, and any
//! trace's truth, without hearing from the others. Names, addresses, ids, clocks and agents are each copy's own.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::sync::Arc;

use rand::SeedableRng;
use reqpath_records::{Batch, Endpoint, Facts, Instance, Kind, Name, Record, Span, SpanId};

use crate::agent::{self, Agent};
use crate::journey::Journey;
use crate::layout::Layout;
use crate::pool::EPHEMERAL_PORTS;
use crate::probes::has_probes;
use crate::schema::File;
use crate::{BATCH_NS, Handover, Host, Options, Rng, TrueSpan, TrueTrace, mix, nanoseconds};

const POD_NETWORK: u8 = 10;
const NUMBER_MASK: u32 = (1 << 24) - 1;
/// Copies of a host cut their batches together, so each holds its own back for up to this share of a period.
const STAGGER: i64 = 50;
/// A host's timestamps wander by up to 2^14 ns within 2^16 ns, so that copies have no durations in common.
const WOBBLE_BITS: u32 = 14;
const WOBBLE_PERIOD_BITS: u32 = 16;

/// A pod's address in the simulated cell holds its number.
pub fn pod_address(process: u32) -> IpAddr {
    Ipv4Addr::from(u32::from(POD_NETWORK) << 24 | process & NUMBER_MASK).into()
}

fn pod_number(endpoint: Endpoint) -> Option<u32> {
    let [.., network, high, middle, low] = endpoint.octets;
    (network == POD_NETWORK).then(|| u32::from_be_bytes([0, high, middle, low]))
}

/// In the simulated cell, a peer also holds its connection's shift, in bytes that an IPv4 address leaves zero.
pub fn shifted(mut peer: Endpoint, shift: u32) -> Endpoint {
    peer.octets[..4].copy_from_slice(&shift.to_le_bytes());
    peer
}

fn shift_of(peer: Endpoint) -> u32 {
    u32::from_le_bytes(*peer.octets.first_chunk().expect("an address has 16 bytes"))
}

/// One copy of a host.
struct Twin {
    agent: Agent,
    salt: u64,
}

/// What all parts of a fleet agree on.
struct Fleet {
    cells: u32,
    start_ns: i64,
    /// By cell and machine.
    hosts: Vec<Vec<Twin>>,
    /// For each cell, what is added to its ids, ports and sequence numbers.
    salts: Vec<u64>,
    /// How often an agent misses spans, and for how long.
    loss_ns: Option<(i64, i64)>,
}

#[derive(Clone)]
pub struct Copies {
    fleet: Arc<Fleet>,
    /// The cells whose hosts and traces these are.
    pub own: Range<usize>,
    /// By process and cell, as they are needed.
    instances: Vec<Option<Instance>>,
}

impl Copies {
    pub fn new(file: &File, options: &Options, layout: &Layout) -> Self {
        let (cells, mut rng) = (options.cells(file), Rng::seed_from_u64(mix(options.seed)));
        let hosts = (0..cells).map(|cell| {
            let name = |machine| format!("node-{:06x}", scrambled(machine, cell as u32, cells as u32));
            let new = |machine| Agent::new(Name::new(&name(machine)), true, &file.agents, options.start_ns, &mut rng);
            let mut agents: Vec<_> = (0..layout.pod_hosts as u32).map(new).collect();
            agent::impair(agents.iter_mut(), file, options, cell, &mut rng);
            Vec::from_iter(agents.into_iter().map(|mut agent| {
                agent.late_ns = agent.late_ns.max(agent.next_cut_ns / STAGGER);
                agent.has_probes = options.probes && has_probes(agent.host, options.seed);
                Twin { salt: mix(agent.host.stable_hash() ^ options.seed), agent }
            }))
        });
        let fleet = Fleet {
            cells: cells as u32,
            start_ns: options.start_ns,
            hosts: hosts.collect(),
            salts: (0..cells as u64).map(|cell| mix(mix(cell))).collect(),
            loss_ns: file.agents.loss.map(|loss| (nanoseconds(loss.every_s.0), nanoseconds(loss.length_ms.0 / 1e3))),
        };
        Copies { fleet: Arc::new(fleet), own: options.part.cells(cells), instances: Vec::new() }
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        self.fleet.hosts[self.own.clone()].iter().flatten().filter_map(|twin| Host::of(&twin.agent))
    }

    /// Those of each own copy of a machine that has the `model`'s.
    pub fn addresses(&self, machine: usize, model: Vec<IpAddr>) -> impl Iterator<Item = (Name, Vec<IpAddr>)> {
        let host = move |cell: usize| self.fleet.hosts[cell][machine].agent.host;
        self.own.clone().map(move |cell| (host(cell), self.fleet.addresses(&model, cell as u32)))
    }

    /// The copies of an address in the whole fleet.
    pub fn everywhere(&self, model: IpAddr) -> Vec<IpAddr> {
        (0..self.fleet.cells).flat_map(|cell| self.fleet.addresses(&[model], cell)).collect()
    }

    /// The copies of a process in the whole fleet, if it is on a host that may have an agent.
    pub fn instances(&self, layout: &Layout, process: u32) -> impl Iterator<Item = Instance> {
        let is_seen = layout.processes[process as usize].machine < layout.pod_hosts;
        (0..self.fleet.cells).filter(move |_| is_seen).map(move |cell| self.fleet.instance(layout, process, cell))
    }

    /// Adds what each own copy of the machine hands over, where the simulated one handed over `model`.
    pub fn hand_over(
        &mut self,
        layout: &Layout,
        machine: usize,
        model: &Handover,
        is_wanted: impl Fn(SpanId) -> bool,
        into: &mut Vec<Handover>,
    ) {
        let (fleet, batch) = (self.fleet.clone(), &model.batch);
        for cell in self.own.clone().map(|cell| cell as u32) {
            let twin = &fleet.hosts[cell as usize][machine];
            let Some(at_ns) = fleet.handover_ns(twin, model.at_ns) else { continue };
            let mut missed = 0;
            let mut copy = |spans: &[Span]| {
                let mut copies = Vec::with_capacity(spans.len());
                for span in spans {
                    if fleet.is_missed(twin, span) {
                        missed += u64::from(span.start_ns > model.at_ns - BATCH_NS);
                    } else if is_wanted(fleet.id(span.id, cell)) {
                        copies.push(fleet.copy(span, self.instance(layout, span, cell), twin, cell));
                    }
                }
                copies
            };
            let (spans, open) = (copy(&batch.spans), copy(&batch.open));
            let addresses = fleet.addresses(&batch.addresses, cell);
            let empty = Batch::empty(twin.agent.host, twin.time(batch.watermark_ns));
            let batch = Batch { spans, open, addresses, lossy: missed > 0, last: batch.last, ..empty };
            into.push(Handover { at_ns, batch, missed });
        }
    }

    /// Adds the copies of a trace that begin in own cells: `all` of them, or those that have a wanted span.
    pub fn truth(
        &mut self,
        layout: &Layout,
        journey: &Journey,
        all: bool,
        is_wanted: impl Fn(SpanId) -> bool,
        into: &mut Vec<TrueTrace>,
    ) {
        let (fleet, mut model) = (self.fleet.clone(), None);
        // For each call, how many cells on from the root its two sides are.
        let mut steps: Vec<[u32; 2]> = Vec::with_capacity(journey.calls.len());
        for call in &journey.calls {
            let caller = call.parent.map_or(0, |parent| steps[parent as usize][1]);
            let is_user = call.parent.is_none() && journey.from_user;
            steps.push([caller, if is_user { 0 } else { fleet.ahead(caller, call.connection.shift) }]);
        }
        for origin in self.own.clone().map(|cell| cell as u32) {
            let copied_id = |&(call, Record { ref span, .. }): &(u32, Record)| {
                let [caller, callee] = steps[call as usize];
                fleet.id(span.id, fleet.ahead(origin, if span.kind == Kind::Client { caller } else { callee }))
            };
            if !all && !journey.records.iter().map(copied_id).any(&is_wanted) {
                continue;
            }
            let model = model.get_or_insert_with(|| TrueTrace::of(journey, fleet.start_ns));
            let mut trace = TrueTrace { spans: Vec::with_capacity(model.spans.len()), ..*model };
            for (it, &(call, Record { ref span, shipped_ns, lossy_ns })) in model.spans.iter().zip(&journey.records) {
                let [caller, callee] = steps[call as usize].map(|step| fleet.ahead(origin, step));
                let cell = if span.kind == Kind::Client { caller } else { callee };
                let twin = &fleet.hosts[cell as usize][layout.processes[process_of(span) as usize].machine];
                let shipped_ns = shipped_ns.and_then(|cut_ns| fleet.handover_ns(twin, cut_ns));
                if shipped_ns.is_none() || fleet.is_missed(twin, span) {
                    trace.lost_records = true;
                    continue;
                }
                let record = Record {
                    span: fleet.copy(span, self.instance(layout, span, cell), twin, cell),
                    shipped_ns,
                    lossy_ns,
                };
                trace.spans.push(TrueSpan { record, parent: it.parent.map(|id| fleet.id(id, caller)), ..*it });
            }
            into.push(trace);
        }
    }

    fn instance(&mut self, layout: &Layout, span: &Span, cell: u32) -> Instance {
        let (process, cells) = (process_of(span), self.fleet.cells as usize);
        self.instances.resize(layout.processes.len() * cells, None);
        let known = &mut self.instances[process as usize * cells + cell as usize];
        *known.get_or_insert_with(|| self.fleet.instance(layout, process, cell))
    }
}

fn process_of(span: &Span) -> u32 {
    pod_number(span.local).expect("a span's own address is its pod's")
}

/// A number for one copy of a host or pod that says nothing of either. No two are equal until there are 2^24.
fn scrambled(number: u32, cell: u32, cells: u32) -> u32 {
    let step = |value: u32| {
        let value = value.wrapping_mul(0x9e_3779).wrapping_add(0x5a_17c3) & NUMBER_MASK;
        value ^ value >> 12
    };
    step(step(number.wrapping_mul(cells).wrapping_add(cell)))
}

impl Twin {
    /// What the host's clock shows at a true time. It never runs backwards.
    fn time(&self, true_ns: i64) -> i64 {
        let knot = |period: i64| (mix(self.salt ^ period as u64) >> (64 - WOBBLE_BITS)) as i64;
        let (period, within) = (true_ns >> WOBBLE_PERIOD_BITS, true_ns & ((1 << WOBBLE_PERIOD_BITS) - 1));
        let (from, to) = (knot(period), knot(period + 1));
        self.agent.clock.at(true_ns - from - (((to - from) * within) >> WOBBLE_PERIOD_BITS))
    }
}

impl Fleet {
    /// It is called for every copy of every span, where `shift` is already below `cells`, so it spares the divisions.
    fn ahead(&self, cell: u32, shift: u32) -> u32 {
        let sum = cell + if shift < self.cells { shift } else { shift % self.cells };
        if sum < self.cells { sum } else { sum - self.cells }
    }

    fn instance(&self, layout: &Layout, number: u32, cell: u32) -> Instance {
        let process = &layout.processes[number as usize];
        let (host, service) = (self.hosts[cell as usize][process.machine].agent.host, process.instance.service());
        Instance::new(host, service, Name::new(&format!("{service}-{:06x}", scrambled(number, cell, self.cells))))
    }

    /// A pod's address in that cell. A virtual one is the same in all.
    fn place(&self, endpoint: Endpoint, cell: u32) -> Endpoint {
        match pod_number(endpoint) {
            Some(number) => Endpoint::new(pod_address(scrambled(number, cell, self.cells)), endpoint.port),
            None => shifted(endpoint, 0),
        }
    }

    fn addresses(&self, model: &[IpAddr], cell: u32) -> Vec<IpAddr> {
        model.iter().map(|&ip| self.place(Endpoint::new(ip, 0), cell).ip()).collect()
    }

    fn id(&self, id: SpanId, cell: u32) -> SpanId {
        SpanId(id.0.wrapping_add(self.salts[cell as usize]))
    }

    fn handover_ns(&self, Twin { agent, .. }: &Twin, cut_ns: i64) -> Option<i64> {
        Some(cut_ns + agent.late_ns).filter(|at_ns| agent.installed && at_ns - self.start_ns < agent.dies_ns)
    }

    /// Each period has one burst of loss, anywhere in it.
    fn is_missed(&self, twin: &Twin, span: &Span) -> bool {
        let Some((every_ns, length_ns)) = self.loss_ns else { return false };
        let elapsed_ns = span.start_ns - self.start_ns;
        let from_ns = (mix(!twin.salt ^ (elapsed_ns / every_ns) as u64) % every_ns as u64) as i64;
        (from_ns..from_ns + length_ns).contains(&(elapsed_ns % every_ns))
    }

    fn copy(&self, span: &Span, instance: Instance, twin: &Twin, cell: u32) -> Span {
        let shift = shift_of(span.peer) % self.cells;
        let (caller, far) = match span.kind {
            Kind::Client => (cell, self.ahead(cell, shift)),
            Kind::Server => (self.ahead(cell, self.cells - shift), self.ahead(cell, self.cells - shift)),
        };
        let (mut local, mut peer) = (self.place(span.local, cell), self.place(span.peer, far));
        let salt = self.salts[caller as usize];
        let port = if span.kind == Kind::Client { &mut local.port } else { &mut peer.port };
        if EPHEMERAL_PORTS.contains(port) {
            let turned = (u64::from(*port) + (salt >> 32)) % EPHEMERAL_PORTS.len() as u64;
            *port = EPHEMERAL_PORTS.start + turned as u16;
        }
        let facts = if twin.agent.has_probes { span.facts } else { Facts::default() };
        Span {
            id: self.id(span.id, cell),
            instance,
            start_ns: twin.time(span.start_ns),
            end_ns: span.end_ns.map(|end_ns| twin.time(end_ns)),
            local,
            peer,
            seq: span.seq.wrapping_add(salt as u32),
            shares: span.shares.map(|id| self.id(id, cell)),
            facts: Facts { observed: facts.observed.map(|id| self.id(id, cell)), ..facts },
            ..*span
        }
    }
}
