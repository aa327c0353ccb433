//! A node's work from when it is given a seat until it loses it. All of that work is dropped together.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use reqpath_catalog::State;
use reqpath_platform::owned;
use reqpath_records::Seat;
use tokio::task::JoinSet;

use crate::books::Books;
use crate::lane::Lane;
use crate::{Context, checkpoint_stage, follow, seal_stage};

/// Whatever made a node give up its seat may well happen again.
const RESIGNED_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct Stay {
    pub main: Arc<Lane>,
    pub express: Mutex<Option<Arc<Lane>>>,
}

impl Stay {
    /// The more urgent first.
    pub fn lanes(&self) -> impl Iterator<Item = Arc<Lane>> + use<> {
        self.express.lock().clone().into_iter().chain([self.main.clone()])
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
    let (position, mut stages) = (context.catalog.read(|state| state.feed.end()), JoinSet::new());
    let (books, assembler) = (Books::at(position, position), context.assembler.clone());
    let main = Lane::start((context.clone(), seat), None, books, assembler, &mut stages);
    let stay = Arc::new(Stay { main: main.clone(), express: Mutex::default() });
    *context.stay.lock() = Some(stay.clone());
    stages.spawn(owned(follow::run(stay.clone())));
    stages.spawn(owned(seal_stage::run(stay)));
    stages.spawn(owned(checkpoint_stage::run(main)));
    let outcome = stages.join_next().await.expect("stages were started");
    stages.shutdown().await;
    outcome.expect("a stage panicked")
}
