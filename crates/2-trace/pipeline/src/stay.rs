//! Begins a stay whenever the node is given a seat, and ends it when the seat is lost.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use reqpath_catalog::State;
use reqpath_platform::owned;
use reqpath_records::Seat;
use tokio::task::JoinSet;

use crate::lane::{CurrentStay, Lane, Stay};
use crate::linking::Books;
use crate::{Context, checkpoint_stage, follow, seal_stage, stages};

/// Whatever made a node give up its seat may well happen again.
const RESIGNED_PAUSE: Duration = Duration::from_secs(2);

pub(crate) async fn run(context: Arc<Context>, current: CurrentStay) {
    let mut applied = context.catalog.applied();
    let seat_in = |state: &State| state.roster.seat_of(context.node, context.incarnation());
    loop {
        let Some(seat) = context.catalog.read(seat_in) else {
            let _ = applied.changed().await;
            continue;
        };
        let outcome = work(&context, &current, seat).await;
        current.set(None);
        context.exchange.leave();
        if let Err(cause) = outcome {
            tracing::error!("this node gives up its seat: {cause:#}");
            context.incarnation.store(context.platform.machine.random(), Relaxed);
            tokio::time::sleep(RESIGNED_PAUSE).await;
        }
    }
}

/// Ends when the seat is lost, or with the reason to give it up.
async fn work(context: &Arc<Context>, current: &CurrentStay, seat: Seat) -> Result<()> {
    let (position, mut stages) = (context.catalog.read(|state| state.feed.end()), JoinSet::new());
    let (books, assembler) = (Books::at(position, position), context.assembler.clone());
    let main = stages::start(Lane::new((context.clone(), seat), None, (books, None), assembler), &mut stages);
    let stay = Arc::new(Stay { main: main.clone(), express: Mutex::default() });
    current.set(Some(stay.clone()));
    stages.spawn(owned(follow::run(stay.clone())));
    stages.spawn(owned(seal_stage::run(stay)));
    stages.spawn(owned(checkpoint_stage::run(main)));
    let outcome = stages.join_next().await.expect("stages were started");
    stages.shutdown().await;
    outcome.expect("a stage panicked")
}
