//! A node's work from when it is given a seat until it loses it. All of that work is dropped together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use reqpath_catalog::{Group, State};
use reqpath_platform::owned;
use reqpath_records::{Name, Seat};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinSet;

use crate::assemble_stage::{self, Input};
use crate::books::Books;
use crate::horizon::Horizon;
use crate::seal_stage::{self, SealQueue};
use crate::{Context, checkpoint_stage, follow, linking};

/// Whatever made a node give up its seat may well happen again.
const RESIGNED_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct Stay {
    pub context: Arc<Context>,
    pub seat: Seat,
    pub books: Mutex<Books>,
    /// Taken after `books`, if both are.
    pub horizon: Mutex<Horizon>,
    pub assembled: Mutex<Assembled>,
    /// The hosts whose agents should keep their batches for now.
    pub throttled: Mutex<Vec<Name>>,
    /// The groups whose blobs cannot be read.
    pub out_of_reach: Mutex<Vec<Group>>,
    pub sealing: SealQueue,
    pub link_now: Notify,
    pub checkpoint_now: Notify,
    /// Linked, and not yet taken by the assembler.
    pub unaccepted_fragments: AtomicUsize,
    inputs: mpsc::UnboundedSender<Input>,
}

/// As of the assembler's last step.
#[derive(Default)]
pub(crate) struct Assembled {
    /// Its view, the horizon that it has been given in that, and the least of all seats' horizons.
    pub view: u64,
    pub linked_ns: i64,
    pub slowest_ns: i64,
    pub fronts_ns: Vec<i64>,
    pub held_spans: u64,
    /// Those of which it keeps fragments that no receipt covers.
    pub hosts: Vec<Name>,
}

impl Stay {
    /// How long hosts whose blobs cannot be read hold the horizon. While they do, traces are late; afterwards those that
    /// pass through them are broken up. So the wait is long, unless nothing but a write-off can end it.
    pub fn stuck_after(&self) -> Duration {
        let is_any_lost = self.context.catalog.read(|state| state.blobs.has_lost_any());
        Duration::from_secs(if is_any_lost { 5 } else { 120 })
    }

    /// Inputs keep their order. Those that speak of the books are sent while the books are locked.
    pub fn tell_assembler(&self, input: Input) {
        // It fails only while the stay is being dropped.
        let _ = self.inputs.send(input);
    }
}

pub(crate) async fn run(context: Arc<Context>) {
    let mut applied = context.catalog.applied();
    let seat_in = |state: &State| state.roster.seat_of(context.node, context.incarnation());
    loop {
        let Some(seat) = context.catalog.read(seat_in) else {
            let _ = applied.changed().await;
            continue;
        };
        let outcome = work(&context, seat).await;
        *context.stay.lock() = None;
        context.exchange.leave();
        if let Err(cause) = outcome {
            tracing::error!("this node gives up its seat: {cause:#}");
            context.incarnation.store(context.platform.machine.random(), Relaxed);
            tokio::time::sleep(RESIGNED_PAUSE).await;
        }
    }
}

/// Ends when the seat is lost, or with the reason to give it up.
async fn work(context: &Arc<Context>, seat: Seat) -> Result<()> {
    let (position, linked_ns) = context.catalog.read(|state| (state.feed.end(), state.roster.linked_ns()));
    let (inputs, for_assembler) = mpsc::unbounded_channel();
    let stay = Arc::new(Stay {
        context: context.clone(),
        seat,
        books: Books::at(position, position).into(),
        horizon: Horizon::new(linked_ns).into(),
        assembled: Assembled { linked_ns, slowest_ns: linked_ns, ..Assembled::default() }.into(),
        throttled: Mutex::default(),
        out_of_reach: Mutex::default(),
        sealing: SealQueue::default(),
        link_now: Notify::new(),
        checkpoint_now: Notify::new(),
        unaccepted_fragments: AtomicUsize::new(0),
        inputs,
    });
    *context.stay.lock() = Some(stay.clone());
    let mut stages = JoinSet::new();
    stages.spawn(owned(follow::run(stay.clone())));
    stages.spawn(owned(linking::run(stay.clone())));
    stages.spawn(owned(assemble_stage::run(stay.clone(), for_assembler)));
    stages.spawn(owned(seal_stage::run(stay.clone())));
    stages.spawn(owned(checkpoint_stage::run(stay)));
    let outcome = stages.join_next().await.expect("stages were started");
    stages.shutdown().await;
    outcome.expect("a stage panicked")
}
