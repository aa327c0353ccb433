//! A fleet, or one machine's part of it, run step by step.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use reqpath_records::{Instance, Name, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::agent::Agent;
use crate::cell::Cell;
use crate::copies::Copies;
use crate::journey::Journey;
use crate::layout::Layout;
use crate::tags::Tags;
use crate::{BUSY_REQUESTS_MIN, Concurrency, Handover, HostClock, Options, OptionsError, TrueTrace, Workload};

/// The addresses of 10.0.0.0/8 would allow more, but this many take gigabytes.
const FLEET_ADDRESSES_MAX: usize = 1_000_000;

/// Short enough that a step's output is still in the processor's cache when it is read.
const QUICK_STEP_NS: usize = 20_000_000;

/// Each thread simulates a connected fleet's one cell anew, and can then still ship this many copies in real time.
const COPIES_PER_THREAD: usize = 5;

/// A bad release runs from this long before its incident until as long after it.
const RELEASE_MARGIN_NS: i64 = 1_000_000_000;

#[derive(Debug, Default)]
pub struct Step {
    /// In order of time.
    pub handovers: Vec<Handover>,
    /// The traces that began on this mesh's hosts and whose last span has ended, each with all its records, on any host.
    /// Those may not all be handed over yet.
    pub truth: Vec<TrueTrace>,
}

/// A host that has an agent.
#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub name: Name,
    pub clock: HostClock,
    /// How long its agent holds each batch back.
    pub late_ns: i64,
    pub dies: bool,
}

impl Host {
    pub(crate) fn of(agent: &Agent) -> Option<Host> {
        let Agent { host: name, clock, late_ns, dies_ns, .. } = *agent;
        agent.installed.then_some(Host { name, clock, late_ns, dies: dies_ns != i64::MAX })
    }
}

/// Chooses what a mesh gives. What is not wanted costs little, and changes nothing else.
pub trait Wanted: Send + Sync {
    /// Batches keep only such spans. A trace that has one keeps its truth.
    fn span(&self, id: SpanId) -> bool;
    /// So does a trace that is wanted by its true Unix start.
    fn trace(&self, began_ns: i64) -> bool;
}

/// What runs on one thread: a cell, or in a connected fleet the one cell and some of its copies.
pub(crate) struct Piece {
    cell: Cell,
    copies: Option<Copies>,
    tags: Option<Tags>,
    has_release: bool,
    start_ns: i64,
    keeps_batches: bool,
    keeps_truth: fn(&Journey) -> bool,
    wanted: Option<Arc<dyn Wanted>>,
}

impl Piece {
    /// Returns the batches as they are cut, so a late agent's are not yet due.
    pub fn advance(&mut self, until_ns: i64) -> Step {
        let (output, mut step) = (self.cell.advance(until_ns), Step::default());
        let wanted = self.wanted.clone();
        let is_wanted = |id| wanted.as_ref().is_none_or(|wanted| wanted.span(id));
        for (machine, mut handover) in output.handovers.into_iter().filter(|_| self.keeps_batches) {
            if let Some(copies) = &mut self.copies {
                copies.hand_over(&self.cell.layout, machine, &handover, is_wanted, &mut step.handovers);
            } else {
                handover.batch.spans.retain(|span| is_wanted(span.id));
                handover.batch.open.retain(|span| is_wanted(span.id));
                step.handovers.push(handover);
            }
        }
        self.tag(&mut step.handovers);
        for journey in output.journeys.iter().filter(|journey| (self.keeps_truth)(journey)) {
            let began_ns = self.start_ns + journey.began_ns;
            let is_whole = self.wanted.as_ref().is_none_or(|wanted| wanted.trace(began_ns));
            if let Some(copies) = &mut self.copies {
                copies.truth(&self.cell.layout, journey, is_whole, is_wanted, &mut step.truth);
            } else if is_whole || journey.records.iter().any(|(_, record)| is_wanted(record.span.id)) {
                step.truth.push(TrueTrace::of(journey, self.start_ns));
            }
        }
        step
    }

    fn tag(&mut self, handovers: &mut [Handover]) {
        let processes = self.cell.layout.processes.iter().zip(0..).take_while(|_| self.has_release);
        let harmed =
            processes.filter(|(it, _)| it.trouble.waits * it.trouble.gaps != 1.0 || it.trouble.error_chance.0 > 0.0);
        let harmed = Vec::from_iter(harmed.flat_map(|(_, number)| self.instances(number)));
        let Some(tags) = &mut self.tags else { return };
        for Handover { batch, .. } in handovers {
            let elapsed_ns = batch.watermark_ns - self.start_ns;
            let is_released =
                [-RELEASE_MARGIN_NS, RELEASE_MARGIN_NS].iter().any(|ns| self.cell.is_incident_at(elapsed_ns + ns));
            tags.add_to(batch, if is_released { &harmed } else { &[] });
        }
    }

    fn users(&self) -> Vec<IpAddr> {
        let everywhere = |model| self.copies.as_ref().map_or(vec![model], |copies| copies.everywhere(model));
        self.cell.layout.users().map_or(Vec::new(), everywhere)
    }

    fn hosts(&self) -> Vec<Host> {
        match &self.copies {
            Some(copies) => copies.hosts().collect(),
            None => self.cell.layout.machines.iter().filter_map(|machine| Host::of(&machine.agent)).collect(),
        }
    }

    fn addresses(&self) -> Vec<(Name, Vec<IpAddr>)> {
        let agents = self.cell.layout.machines.iter().map(|it| &it.agent).enumerate().filter(|(_, it)| it.installed);
        match &self.copies {
            Some(copies) => agents.flat_map(|(machine, agent)| copies.addresses(machine, agent.addresses())).collect(),
            None => agents.map(|(_, agent)| (agent.host, agent.addresses())).collect(),
        }
    }

    fn instances(&self, process: u32) -> Vec<Instance> {
        match &self.copies {
            Some(copies) => copies.instances(&self.cell.layout, process).collect(),
            None => vec![self.cell.layout.processes[process as usize].instance],
        }
    }

    fn concurrency(&self) -> impl Iterator<Item = (Instance, f64)> {
        let means = self.cell.concurrency().zip(0..);
        means.flat_map(|(mean, process)| self.instances(process).into_iter().map(move |instance| (instance, mean)))
    }

    fn split(self, workload: &Workload, options: &Options) -> Vec<Piece> {
        let Some(copies) = &self.copies else { return vec![self] };
        let with_cells_from = |first: usize| {
            let mut copies = copies.clone();
            copies.own = first..copies.own.end.min(first + COPIES_PER_THREAD);
            Piece {
                cell: Cell::new(workload, options, 0),
                copies: Some(copies),
                wanted: self.wanted.clone(),
                tags: self.tags.clone(),
                ..self
            }
        };
        copies.own.clone().step_by(COPIES_PER_THREAD).map(with_cells_from).collect()
    }
}

pub struct Mesh {
    pub(crate) pieces: Vec<Piece>,
    workload: Workload,
    options: Options,
    /// Batches that late agents hold, by the time at which they let go.
    held: BTreeMap<(i64, Name), Handover>,
}

impl Mesh {
    pub fn new(workload: &Workload, options: &Options) -> Result<Self, OptionsError> {
        options.check(&workload.file)?;
        let cells = options.cells(&workload.file);
        if cells * Layout::addresses_per_cell(&workload.file) > FLEET_ADDRESSES_MAX {
            return Err(OptionsError(format!("a fleet may have at most {FLEET_ADDRESSES_MAX} addresses")));
        }
        let piece = |number| {
            let cell = Cell::new(workload, options, number);
            let copies = workload.file.connected.map(|_| Copies::new(&workload.file, options, &cell.layout));
            let (start_ns, has_release) = (options.start_ns, workload.file.incident.is_release);
            let piece = Piece {
                cell,
                copies,
                tags: None,
                has_release,
                start_ns,
                keeps_batches: true,
                keeps_truth: |_| true,
                wanted: None,
            };
            Piece { tags: options.hash_key.map(|key| Tags::new(key, piece.users().into_iter().collect())), ..piece }
        };
        let simulated = if workload.file.connected.is_some() { 0..1 } else { options.part.cells(cells) };
        let pieces = simulated.map(piece).collect();
        Ok(Mesh { pieces, workload: workload.clone(), options: options.clone(), held: BTreeMap::new() })
    }

    pub fn only(mut self, wanted: Arc<dyn Wanted>) -> Self {
        self.pieces.iter_mut().for_each(|piece| piece.wanted = Some(wanted.clone()));
        self
    }

    pub fn without_truth(mut self) -> Self {
        self.pieces.iter_mut().for_each(|piece| piece.keeps_truth = |_| false);
        self
    }

    /// Keeps the truth only of requests that failed.
    pub fn with_truth_of_failures(mut self) -> Self {
        self.pieces.iter_mut().for_each(|piece| piece.keeps_truth = Journey::failed);
        self
    }

    pub fn without_batches(mut self) -> Self {
        self.pieces.iter_mut().for_each(|piece| piece.keeps_batches = false);
        self
    }

    pub fn start_ns(&self) -> i64 {
        self.options.start_ns
    }

    /// How long new requests arrive.
    pub fn seconds(&self) -> f64 {
        self.options.seconds(&self.workload.file)
    }

    /// Meshes to run on threads of their own, with no host in common. Call it before the first step.
    pub fn split(self) -> Vec<Mesh> {
        assert!(self.held.is_empty(), "a mesh is split before it runs");
        let Mesh { pieces, workload, options, .. } = self;
        let alone = |piece| Mesh {
            pieces: vec![piece],
            workload: workload.clone(),
            options: options.clone(),
            held: BTreeMap::new(),
        };
        pieces.into_iter().flat_map(|piece| piece.split(&workload, &options)).map(alone).collect()
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        self.pieces.iter().flat_map(Piece::hosts)
    }

    /// The addresses that each host has now, for an agent's first word to the cluster.
    pub fn addresses(&self) -> FxHashMap<Name, Vec<IpAddr>> {
        self.pieces.iter().flat_map(Piece::addresses).collect()
    }

    /// The addresses from which users' requests reach its hosts.
    pub fn users(&self) -> FxHashSet<IpAddr> {
        self.pieces.iter().flat_map(Piece::users).collect()
    }

    /// Runs up to a true Unix time, on the calling thread. The size of the steps makes no difference to the result.
    pub fn advance(&mut self, until_ns: i64) -> Step {
        let mut step = Step::default();
        for piece in &mut self.pieces {
            let Step { handovers, truth } = piece.advance(until_ns);
            self.held.extend(handovers.into_iter().map(|it| ((it.at_ns, it.batch.host), it)));
            step.truth.extend(truth);
        }
        while let Some(due) = self.held.first_entry().filter(|first| first.key().0 <= until_ns) {
            step.handovers.push(due.remove());
        }
        step
    }

    /// Runs to the end, as fast as the steps are taken.
    pub fn steps(&mut self) -> impl Iterator<Item = Step> {
        let ticks = (self.start_ns()..).step_by(QUICK_STEP_NS);
        ticks.map_while(|until_ns| (!self.is_finished()).then(|| self.advance(until_ns)))
    }

    /// Every request has ended, and every living agent has handed over its last batch.
    pub fn is_finished(&self) -> bool {
        self.held.is_empty() && self.pieces.iter().all(|piece| piece.cell.is_finished())
    }

    /// Over the run so far, for every instance that this mesh's traces can pass through.
    pub fn concurrency(&self) -> Concurrency {
        Concurrency(self.pieces.iter().flat_map(Piece::concurrency).collect())
    }

    /// Those of them that hold [`BUSY_REQUESTS_MIN`] requests or more just now.
    pub fn crowded(&self) -> Vec<Instance> {
        let crowded = |piece: &Piece| {
            let processes = piece.cell.layout.processes.iter().zip(0..);
            let crowded = processes.filter(|(process, _)| f64::from(process.open_requests) >= BUSY_REQUESTS_MIN);
            Vec::from_iter(crowded.flat_map(|(_, number)| piece.instances(number)))
        };
        self.pieces.iter().flat_map(crowded).collect()
    }

    /// Arrivals that an overloaded cell refused, to bound its memory.
    pub fn turned_away(&self) -> u64 {
        let cells = |piece: &Piece| piece.copies.as_ref().map_or(1, |copies| copies.own.len() as u64);
        self.pieces.iter().map(|piece| piece.cell.turned_away * cells(piece)).sum()
    }
}
