//! Begins a lease whenever the node is given a lease, and ends it when the worker is lost.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use reqpath_catalog::State;
use reqpath_platform::owned;
use reqpath_records::WorkerId;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::linking::HostStates;
use crate::pipeline::{CurrentLease, Lease, Pipeline};
use crate::{Context, checkpoint_stage, follow, seal_stage, stages};

/// Whatever made a node give up its worker may well happen again.
const RESIGNED_PAUSE: Duration = Duration::from_secs(2);

pub(crate) async fn run(context: Arc<Context>, current: CurrentLease) {
    let mut applied = context.catalog.applied();
    let worker_in = |state: &State| state.roster.worker_of(context.node, context.incarnation());
    loop {
        let Some(worker_id) = context.catalog.read(worker_in) else {
            let _ = applied.changed().await;
            continue;
        };
        let outcome = work(&context, &current, worker_id).await;
        current.set(None);
        context.exchange.leave();
        if let Err(cause) = outcome {
            tracing::error!("this node gives up its worker: {cause:#}");
            context.incarnation.store(context.platform.machine.random(), Relaxed);
            tokio::time::sleep(RESIGNED_PAUSE).await;
        }
    }
}

/// Ends when the worker is lost, or with the reason to give it up.
async fn work(context: &Arc<Context>, current: &CurrentLease, worker_id: WorkerId) -> Result<()> {
    let (position, mut stages) = (context.catalog.read(|state| state.ingest_log.end()), JoinSet::new());
    let (host_states, assembler) = (HostStates::at(position, position), context.assembler.clone());
    let main =
        stages::start(Pipeline::new((context.clone(), worker_id), None, (host_states, None), assembler), &mut stages);
    let lease = Arc::new(Lease { main, live_pipeline: Mutex::default(), checkpointed: (Instant::now(), 0).into() });
    current.set(Some(lease.clone()));
    stages.spawn(owned(follow::run(lease.clone())));
    stages.spawn(owned(seal_stage::run(lease.clone())));
    stages.spawn(owned(checkpoint_stage::run(lease)));
    let outcome = stages.join_next().await.expect("stages were started");
    stages.shutdown().await;
    outcome.expect("a stage panicked")
}
