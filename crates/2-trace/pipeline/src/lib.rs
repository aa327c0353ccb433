//! One node's share of the work from stored batches to committed traces.
//!
//! ```text
//! ingest log ─▶ host states ─▶ linking ─▶ assemble stage ◀─exchange─▶ peers
//!           │                      └─▶ seal stage ─▶ segments and a receipt ─▶ ingest log
//!           └─▶ checkpoint stage
//! ```
//!
//! Fragments exist only in memory. Every span still ends in exactly one trace, for three reasons: one worker at a time
//! links it; a trace is not committed once a worker that it draws on is lost; and whoever redoes a lost worker's work
//! first reads every receipt up to that loss.
//!
//! Imports run one way: the context, host states, a host's linking, pipelines, their stages, and the lease that starts
//! those.

mod archive;
mod assemble_stage;
mod checkpoint_stage;
mod clashing_agents;
mod context;
mod deferral;
mod detached;
mod exchange;
mod failures;
mod fetch;
mod follow;
mod heartbeat;
mod host_states;
mod lag;
mod lease;
mod library;
mod link_stage;
mod linking;
mod live_pipeline;
mod ordinals;
mod pace;
mod packed;
mod pipeline;
mod receipt;
mod reports;
mod seal_queue;
mod seal_stage;
mod stages;
mod status;
mod stopwatch;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::Assembler;
use reqpath_blobs::Blobs;
use reqpath_catalog::Catalog;
use reqpath_platform::{Platform, Service, owned};
use reqpath_records::ServedByService;
use reqpath_segments::SegmentCodec;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::context::{Busy, Context};
use crate::library::SharedLibrary;
use crate::pipeline::CurrentLease;
pub use crate::reports::Reports;
pub use crate::status::Accounts;

pub struct Pipelines {
    context: Arc<Context>,
    lease: CurrentLease,
}

impl Pipelines {
    /// Adds the stages to `tasks`. None of them ends, unless by a panic.
    pub fn start(
        platform: Platform,
        catalog: Catalog,
        blobs: Blobs,
        codec: &'static dyn SegmentCodec,
        (address, url): (String, String),
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let (node, urgent) = (catalog.id(), platform.machine.urgent_runtime());
        let context = Arc::new(Context {
            node,
            incarnation: platform.machine.random().into(),
            exchange: Arc::default(),
            assembler: Arc::new(Assembler::new(platform.machine.cores().div_ceil(2), node.0 as u16).into()),
            library: SharedLibrary::default(),
            busy: Busy::default(),
            send_heartbeat_now: Notify::new(),
            relinked_spans: AtomicU64::default(),
            resent_messages: AtomicU64::default(),
            early_flushes: AtomicU64::default(),
            failed_checkpoints: Default::default(),
            failed_reads: Default::default(),
            served: Mutex::default(),
            possibly_uncounted: AtomicU64::default(),
            platform,
            catalog,
            blobs,
            codec,
        });
        context.platform.network.serve(Service::Assemble, context.exchange.clone());
        let lease = CurrentLease::default();
        tasks.spawn(owned(lease::run(context.clone(), lease.clone())));
        tasks.spawn(owned(archive::run(context.clone(), lease.clone())));
        tasks.spawn_on(owned(heartbeat::run(context.clone(), lease.clone(), address, url)), &urgent);
        tasks.spawn_on(owned(context.catalog.clone().keep_control()), &urgent);
        Pipelines { context, lease }
    }

    /// Whether the catalog knows this process, so that it works or could.
    pub fn has_joined(&self) -> bool {
        self.context.catalog.read(|state| state.roster.knows(self.context.node, self.context.incarnation()))
    }

    /// Spans waiting in the assembler, and in traces that wait for their commit.
    pub fn held_spans(&self) -> (u64, u64) {
        let pipelines = self.lease.get().into_iter().flat_map(|lease| lease.pipelines());
        pipelines.fold((0, 0), |sums, pipeline| {
            (sums.0 + pipeline.assembled.lock().held_spans, sums.1 + pipeline.sealing.spans() as u64)
        })
    }

    /// The sides of calls that it keeps for their other sides.
    pub fn stubs(&self) -> u64 {
        self.lease.get().into_iter().flat_map(|lease| lease.pipelines()).map(|it| it.assembled.lock().stubs).sum()
    }

    /// Since the process began: the spans that it took over unsealed with their hosts, and the stubs and fragments
    /// that it sent again.
    pub fn redone(&self) -> [u64; 2] {
        [&self.context.relinked_spans, &self.context.resent_messages].map(|count| count.load(Relaxed))
    }

    /// How often a host's matcher has had to decide all that it held, for want of memory.
    pub fn early_flushes(&self) -> u64 {
        self.context.early_flushes.load(Relaxed)
    }

    /// Since the process began: the checkpoints that were not committed, and the reads of batches that failed.
    pub fn failures(&self) -> [u64; 2] {
        [&self.context.failed_checkpoints, &self.context.failed_reads].map(|failures| failures.count.load(Relaxed))
    }

    /// The age and the bytes of its worker's last checkpoint. Before the first, the age is that of its lease.
    pub fn last_checkpoint(&self) -> (Duration, u64) {
        let last = self.lease.get().map(|lease| *lease.checkpointed.lock());
        last.map_or_else(Default::default, |(at, bytes)| (at.elapsed(), bytes))
    }

    /// Since the process began, on the hosts that it owned when their batches were stored. Repeats are left out.
    pub fn served(&self) -> ServedByService {
        self.context.served.lock().clone()
    }

    /// The requests that a lost worker had yet to save when this node took its hosts over. Any may be in no node's
    /// [`served`](Self::served).
    pub fn possibly_uncounted(&self) -> u64 {
        self.context.possibly_uncounted.load(Relaxed)
    }

    /// The wall time spent so far in linking, as a mean over the cores, in assembling and in encoding segments.
    pub fn busy_times(&self) -> [Duration; 3] {
        self.context.busy_times()
    }
}
