//! One pass from batches to trees: a linker for each host, and an assembler.
//!
//! The backlog pipeline takes every host's batches in order, and answers for every span. The live pipeline
//! exists only while the backlog one is behind.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::{Assembler, ForgottenCalls, Origin};
use reqpath_catalog::{LiveWindow, Moment, Pacing, State, Worker};
use reqpath_records::{Announced, FormerClock, Linked, Name, Span, View, WorkerId};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use crate::context::{Context, SharedAssembler};
use crate::lag::HorizonAges;
use crate::linking::{HostStates, Spares};
use crate::receipt::SealedOrdinals;
use crate::seal_queue::SealQueue;

pub(crate) struct Pipeline {
    pub context: Arc<Context>,
    pub worker_id: WorkerId,
    /// `None` in the backlog pipeline.
    pub live_window: Option<LiveWindow>,
    pub host_states: Mutex<HostStates>,
    /// Only in a live pipeline.
    pub spares: Option<Spares>,
    /// Taken after `host_states`, if both are.
    pub flow: Mutex<Flow>,
    pub assembled: Mutex<Assembled>,
    pub sealing: SealQueue,
    pub link_now: Notify,
    pub checkpoint_now: Notify,
    /// Linked, and not yet taken by the assembler.
    pub unaccepted_fragments: AtomicUsize,
    assembler: SharedAssembler,
    inputs: mpsc::UnboundedSender<Input>,
}

/// As of the last turn of the linking.
#[derive(Default)]
pub(crate) struct Flow {
    /// The host states have all that the ingest log had by then.
    pub read_at: Moment,
    pub horizon_ns: i64,
    pub pacing: Pacing,
    /// The hosts whose agents should keep their batches for now.
    pub throttled: Vec<Name>,
}

/// As of the assembler's last step.
#[derive(Default)]
pub(crate) struct Assembled {
    /// Its view, the horizon that it has been given in that, and the least of all workers' horizons.
    pub view: u64,
    pub horizon_ns: i64,
    pub slowest_ns: i64,
    pub horizon_ages: HorizonAges,
    /// See [`Assembler::overdue_since_ns`].
    pub overdue_since_ns: Option<i64>,
    pub held_spans: u64,
    /// Sides of calls that it keeps for their other sides.
    pub stubs: u64,
    /// Those of which it keeps fragments that no receipt covers.
    pub hosts: Vec<Name>,
    /// See [`Assembler::silent_servers`].
    pub silent_servers: Vec<(Name, i64)>,
}

pub(crate) enum Input {
    /// All receipts from before the view have come, and none from after it.
    View(Arc<View>, Vec<(WorkerId, Worker)>),
    Announced(Vec<Announced>),
    /// One that the next announcement leaves behind, ahead of its host's linker.
    FormerClock(Name, FormerClock),
    Linked(Box<Linked>),
    /// What workers that took over a join partition after this view have not heard.
    Again {
        since_view: u64,
        unfinished: Vec<Span>,
        sealed_calls: Vec<Span>,
    },
    /// And what they cannot be told.
    Forgotten(ForgottenCalls),
    /// All that this worker's hosts shipped up to then has come.
    Horizon(i64),
    /// From receipts.
    Sealed(SealedOrdinals),
    /// Trees that were not committed, because they drew on a worker that was lost.
    GatherAgain(Vec<Origin>),
    /// Answered once all that came before it has reached the other workers.
    Flush(oneshot::Sender<()>),
}

/// A node's work from when it is given a lease until it loses it. All of that work is dropped together.
pub(crate) struct Lease {
    pub main: Arc<Pipeline>,
    pub live_pipeline: Mutex<Option<Arc<Pipeline>>>,
    /// When its last checkpoint was committed, or else it began, and that one's bytes.
    pub checkpointed: Mutex<(Instant, u64)>,
}

impl Lease {
    /// The more urgent first.
    pub fn pipelines(&self) -> impl Iterator<Item = Arc<Pipeline>> + use<> {
        self.live().into_iter().chain([self.main.clone()])
    }

    /// It changes only while the backlog pipeline's host states are locked.
    pub fn live(&self) -> Option<Arc<Pipeline>> {
        self.live_pipeline.lock().clone()
    }

    /// The hosts of which it keeps fragments that no receipt covers.
    pub fn kept_hosts(&self) -> Vec<Name> {
        self.pipelines().flat_map(|pipeline| pipeline.assembled.lock().hosts.clone()).collect()
    }
}

/// The lease that this node has now, if any. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct CurrentLease(Arc<Mutex<Option<Arc<Lease>>>>);

impl CurrentLease {
    pub fn get(&self) -> Option<Arc<Lease>> {
        self.0.lock().clone()
    }

    pub fn set(&self, lease: Option<Arc<Lease>>) {
        *self.0.lock() = lease;
    }

    pub fn backlog_pipeline(&self) -> Option<Arc<Pipeline>> {
        self.get().map(|lease| lease.main.clone())
    }
}

impl Pipeline {
    /// Also returns the assembler's inputs.
    pub fn new(
        (context, worker_id): (Arc<Context>, WorkerId),
        live_window: Option<LiveWindow>,
        (host_states, spares): (HostStates, Option<Spares>),
        assembler: SharedAssembler,
    ) -> (Arc<Pipeline>, mpsc::UnboundedReceiver<Input>) {
        let horizon_ns =
            live_window.map_or_else(|| context.catalog.read(|state| state.roster.linked_ns()), |it| it.from_ns);
        let (inputs, for_assembler) = mpsc::unbounded_channel();
        let pipeline = Arc::new(Pipeline {
            context,
            worker_id,
            live_window,
            host_states: host_states.into(),
            spares,
            flow: Flow { horizon_ns, ..Flow::default() }.into(),
            assembled: Assembled { horizon_ns, slowest_ns: horizon_ns, ..Assembled::default() }.into(),
            sealing: SealQueue::default(),
            link_now: Notify::new(),
            checkpoint_now: Notify::new(),
            unaccepted_fragments: AtomicUsize::new(0),
            assembler,
            inputs,
        });
        (pipeline, for_assembler)
    }

    /// How long hosts whose blobs cannot be read hold the horizon. While they do, traces are late; afterwards those that
    /// pass through them are broken up. So the wait is long, unless nothing but a write-off can end it.
    pub fn stuck_after(&self) -> Duration {
        let is_any_lost = self.context.catalog.read(|state| state.blobs.has_lost_any());
        Duration::from_secs(if is_any_lost { 5 } else { 120 })
    }

    /// `None` in the backlog pipeline, and once its live window has ended.
    pub fn skips_ns<'a>(&self, state: &'a State) -> Option<&'a [Range<i64>]> {
        state.skips_ns(self.live_window?)
    }

    /// What its messages to other workers are filed under.
    pub fn channel(&self) -> u64 {
        self.live_window.map_or(0, |live_window| live_window.epoch)
    }

    /// Inputs keep their order. Those that speak of the host states are sent while the host states are locked.
    pub fn tell_assembler(&self, input: Input) {
        // It fails only while the pipeline is being dropped.
        let _ = self.inputs.send(input);
    }

    /// Ends once all inputs so far have reached the other workers, or the pipeline has ended.
    pub fn flush(&self) -> impl Future<Output = Result<(), oneshot::error::RecvError>> + use<> {
        let (sent, all_sent) = oneshot::channel();
        self.tell_assembler(Input::Flush(sent));
        all_sent
    }

    pub async fn with_assembler<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Assembler) -> T + Send + 'static,
    ) -> T {
        let mut assembler = self.assembler.clone().lock_owned().await;
        self.context.busy.assembling.time(self.context.platform.compute(move || work(&mut assembler))).await
    }

    /// Between the linkers and the commit, roughly.
    pub fn held_spans(&self) -> u64 {
        let assembling = self.assembled.lock().held_spans;
        assembling + (self.unaccepted_fragments.load(Relaxed) + self.sealing.spans()) as u64
    }
}
