//! What the cluster does unasked, on its leader: it counts for `/metrics/services`, judges whether there is an incident,
//! and sends notices. All that must outlast a leader is in the catalog.

mod judge;
mod notices;
mod watching;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use reqpath_store::Traces;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Health;
use crate::isolation::THREADS;
use crate::service_metrics::keep_counting;
use crate::sources::Sources;

const RESTART_PAUSE: Duration = Duration::from_secs(5);

/// It works only while this node leads.
pub async fn oversee(traces: Arc<dyn Traces>, health: Arc<dyn Health>) -> Infallible {
    let Some(catalog) = health.catalog().cloned() else { return std::future::pending().await };
    let sources = Arc::new(Sources::new(traces, Some(health)));
    let lead = async || {
        // On readers' threads a panic does not end the node, and the other tasks go on until all start again.
        let (mut tasks, threads) = (JoinSet::new(), THREADS.handle());
        tasks.spawn_on(keep_counting(sources.clone(), catalog.clone()), threads);
        tasks.spawn_on(watching::keep_watching(sources.clone(), catalog.clone()), threads);
        tasks.spawn_on(notices::keep_telling(catalog.clone()), threads);
        tasks.join_next().await;
        sleep(RESTART_PAUSE).await;
    };
    loop {
        catalog.while_leading(lead()).await;
    }
}
