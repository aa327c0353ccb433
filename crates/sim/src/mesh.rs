//! A fleet, or one machine's part of it, run step by step.

use std::collections::BTreeMap;
use std::net::IpAddr;

use reqpath_records::Name;

use crate::cell::Cell;
use crate::layout::Layout;
use crate::{Concurrency, Handover, HostClock, Options, OptionsError, TrueTrace, Workload};

/// The addresses of 10.0.0.0/8 would allow more, but this many take gigabytes.
const FLEET_ADDRESSES_MAX: usize = 1_000_000;

/// Short enough that a step's output is still in the processor's cache when it is read.
const QUICK_STEP_NS: usize = 20_000_000;

#[derive(Debug, Default)]
pub struct Step {
    /// In order of time.
    pub handovers: Vec<Handover>,
    /// The traces whose last span has ended. Their records may not all be handed over yet.
    pub truth: Vec<TrueTrace>,
}

/// A host that has an agent.
#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub name: Name,
    pub address: IpAddr,
    pub clock: HostClock,
    /// How long its agent holds each batch back.
    pub late_ns: i64,
    pub dies: bool,
}

pub struct Mesh {
    pub(crate) cells: Vec<Cell>,
    start_ns: i64,
    seconds: f64,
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
        let cells = options.part.cells(cells).map(|number| Cell::new(workload, options, number)).collect();
        Ok(Mesh { cells, start_ns: options.start_ns, seconds: options.seconds(&workload.file), held: BTreeMap::new() })
    }

    pub fn start_ns(&self) -> i64 {
        self.start_ns
    }

    /// How long new requests arrive.
    pub fn seconds(&self) -> f64 {
        self.seconds
    }

    /// One mesh for each cell, to run on threads of their own. Call it before the first step.
    pub fn split(self) -> Vec<Mesh> {
        assert!(self.held.is_empty(), "a mesh is split before it runs");
        let Mesh { cells, start_ns, seconds, .. } = self;
        cells.into_iter().map(|cell| Mesh { cells: vec![cell], start_ns, seconds, held: BTreeMap::new() }).collect()
    }

    pub fn hosts(&self) -> impl Iterator<Item = Host> {
        let agents = self.cells.iter().flat_map(|cell| &cell.layout.machines).map(|machine| &machine.agent);
        agents.filter(|agent| agent.installed).map(|agent| Host {
            name: agent.host,
            address: agent.address,
            clock: agent.clock,
            late_ns: agent.late_ns,
            dies: agent.dies_ns != i64::MAX,
        })
    }

    /// Runs up to a true Unix time, on the calling thread. The size of the steps makes no difference to the result.
    pub fn advance(&mut self, until_ns: i64) -> Step {
        let mut step = Step::default();
        for cell in &mut self.cells {
            let Step { handovers, truth } = cell.advance(until_ns);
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
        let ticks = (self.start_ns..).step_by(QUICK_STEP_NS);
        ticks.map_while(|until_ns| (!self.is_finished()).then(|| self.advance(until_ns)))
    }

    /// Every request has ended, and every living agent has handed over its last batch.
    pub fn is_finished(&self) -> bool {
        self.held.is_empty() && self.cells.iter().all(Cell::is_finished)
    }

    /// Over the run so far.
    pub fn concurrency(&self) -> Concurrency {
        Concurrency(self.cells.iter().flat_map(Cell::concurrency).collect())
    }

    /// Arrivals that an overloaded cell refused, to bound its memory.
    pub fn turned_away(&self) -> u64 {
        self.cells.iter().map(|cell| cell.turned_away).sum()
    }
}
