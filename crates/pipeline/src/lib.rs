//! One node's share of the work from stored batches to committed traces.
//!
//! ```text
//! feed ─▶ link stage ─▶ assemble stage ◀─exchange─▶ peers
//!              │               └─▶ seal stage ─▶ segments and a receipt ─▶ feed
//!              └─▶ checkpoint stage
//! ```
//!
//! Fragments exist only in memory. Every span still ends in exactly one trace, for three reasons: within a view a
//! fragment is in one place; a seal commits only in its own view; and a new view starts from the receipts of all
//! earlier ones.

mod assemble_stage;
mod checkpoint_stage;
mod exchange;
mod fetch;
mod given_up;
mod host;
mod link_stage;
mod owned;
mod pace;
mod pin;
mod pulse;
mod receipt;
mod seal_stage;
mod sealed_set;
mod stopwatch;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::{Assembler, ClockReport};
use reqpath_blobs::Blobs;
use reqpath_catalog::{Catalog, Join, View};
use reqpath_link::InstanceReport;
use reqpath_platform::{NodeId, Platform, Service, owned};
use reqpath_records::Name;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;

use crate::exchange::Exchange;
use crate::link_stage::LinkStage;
use crate::owned::OwnedHosts;
use crate::seal_stage::SealQueue;
use crate::stopwatch::Stopwatch;

const QUESTIONS_MAX: usize = 8;

/// Run between a stage's steps, on the state that only it holds.
type Question<State> = Box<dyn FnOnce(&mut State) + Send>;
type Questions<State> = mpsc::Receiver<Question<State>>;

pub struct Pipeline {
    context: Arc<Context>,
    link_questions: mpsc::Sender<Question<OwnedHosts>>,
    assemble_questions: mpsc::Sender<Question<Assembler>>,
}

/// What the stages share.
struct Context {
    platform: Platform,
    catalog: Catalog,
    blobs: Blobs,
    node: NodeId,
    incarnation: u64,
    exchange: Arc<Exchange>,
    sealed: SealQueue,
    progress: Mutex<Progress>,
    reports: Mutex<Vec<InstanceReport>>,
    busy: Busy,
    /// Traces that were just committed become visible with the next pulse.
    pulse_now: Notify,
}

#[derive(Default)]
struct Busy {
    linking: Stopwatch,
    assembling: Stopwatch,
    encoding: Stopwatch,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    view: u64,
    /// The horizon that this node's assembler has been given, and the least of all workers' horizons.
    linked_ns: i64,
    slowest_ns: i64,
    held_spans: u64,
}

impl Pipeline {
    /// Adds the stages to `tasks`. None of them ends, unless by a panic.
    pub fn start(
        platform: Platform,
        catalog: Catalog,
        blobs: Blobs,
        (address, url): (String, String),
        tasks: &mut JoinSet<()>,
    ) -> Self {
        let (node, incarnation) = (catalog.id(), platform.machine.random());
        let join = Join { node, incarnation, address, url, cores: platform.machine.cores() as u32 };
        let exchange = Arc::new(Exchange::default());
        platform.network.serve(Service::Assemble, exchange.clone());
        let urgent = platform.machine.urgent_runtime();
        let (sealed, progress, reports, busy, pulse_now) = Default::default();
        let context = Arc::new(Context {
            platform,
            catalog,
            blobs,
            node,
            incarnation,
            exchange,
            sealed,
            progress,
            reports,
            busy,
            pulse_now,
        });

        let (assembler, inputs) = mpsc::channel(4);
        let (checkpoints, drafts) = mpsc::channel(1);
        let (link_questions, for_link) = mpsc::channel(QUESTIONS_MAX);
        let (assemble_questions, for_assemble) = mpsc::channel(QUESTIONS_MAX);
        tasks.spawn(owned(LinkStage::new(context.clone(), assembler, checkpoints, for_link).run()));
        tasks.spawn(owned(checkpoint_stage::run(context.clone(), drafts)));
        tasks.spawn(owned(assemble_stage::run(context.clone(), inputs, for_assemble)));
        tasks.spawn(owned(seal_stage::run(context.clone())));
        tasks.spawn_on(owned(pulse::run(context.clone(), join)), &urgent);
        Pipeline { context, link_questions, assemble_questions }
    }

    /// Whether the catalog knows this process, so that it works or could.
    pub fn has_joined(&self) -> bool {
        self.context.catalog.read(|state| state.roster.knows(self.context.node, self.context.incarnation))
    }

    /// Spans waiting in the assembler, and in traces that wait for their commit.
    pub fn held_spans(&self) -> (u64, u64) {
        (self.context.progress.lock().held_spans, self.context.sealed.spans() as u64)
    }

    /// The wall time spent so far in linking, in assembling and in encoding segments.
    pub fn busy_times(&self) -> [Duration; 3] {
        self.context.busy_times()
    }

    /// Of this node's instances, as of its last step.
    pub fn instance_reports(&self) -> Vec<InstanceReport> {
        self.context.reports.lock().clone()
    }

    /// Of one host's instances, with their plans. `None` if too many questions are waiting.
    pub async fn plans(&self, host: Name) -> Option<Vec<InstanceReport>> {
        let read = move |hosts: &OwnedHosts| hosts.by_name.get(&host).map(|host| host.linker.reports_with_plans());
        ask(&self.link_questions, read).await.map(Option::unwrap_or_default)
    }

    /// Only a working node answers.
    pub async fn clock_reports(&self) -> Option<Vec<ClockReport>> {
        ask(&self.assemble_questions, |assembler| assembler.clock_reports()).await
    }
}

async fn ask<State, T: Send + 'static>(
    stage: &mpsc::Sender<Question<State>>,
    question: impl FnOnce(&State) -> T + Send + 'static,
) -> Option<T> {
    let (answer, answered) = oneshot::channel();
    stage.try_send(Box::new(move |state| drop(answer.send(question(state))))).ok()?;
    answered.await.ok()
}

impl Context {
    fn busy_times(&self) -> [Duration; 3] {
        [&self.busy.linking, &self.busy.assembling, &self.busy.encoding].map(Stopwatch::total)
    }

    fn is_worker(&self, view: &View) -> bool {
        view.workers.iter().any(|worker| (worker.node, worker.incarnation) == (self.node, self.incarnation))
    }

    fn slowest_horizon_ns(&self, view: u64) -> i64 {
        let progress = self.progress.lock();
        if progress.view == view { progress.slowest_ns } else { i64::MIN }
    }
}
