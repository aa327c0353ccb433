//! What the cluster does unasked, on its leader: it counts for `/metrics/services`, judges whether there is an incident,
//! and sends notices. All that must outlast a leader is in the catalog.

mod arrears;
mod courier;
mod dating;
mod echoes;
mod judge;
mod mishaps;
mod notices;
mod overflow;
mod recovery_check;
mod service_labels;
mod service_metrics;
mod slow_traces;
mod watching;

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reqpath_access::KeySource;
use reqpath_api::Health;
use reqpath_api::reading::Sources;
use reqpath_platform::{Priority, owned, reading_threads};
use reqpath_store::Traces;
use tokio::runtime::{Handle, Runtime};
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::courier::HttpCourier;
pub use self::courier::{Courier, Message};
use self::service_metrics::keep_counting;
pub use self::service_metrics::{inherited_ledger, routes, service_metrics};
pub use self::watching::{Past, Watch};

const RESTART_PAUSE: Duration = Duration::from_secs(5);

/// One for each task, so that none waits for another or for a reader's answer. A panic there does not end the node.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| reading_threads("oversee", Priority::Usual, 3));

/// It works only while this node leads.
pub async fn oversee(traces: Arc<dyn Traces>, health: Arc<dyn Health>, keys: KeySource) -> Infallible {
    oversee_on(THREADS.handle().clone(), Arc::new(HttpCourier(keys)), traces, health).await
}

/// The same for a simulation, which has its own thread and receivers.
pub async fn oversee_on(
    threads: Handle,
    courier: Arc<dyn Courier>,
    traces: Arc<dyn Traces>,
    health: Arc<dyn Health>,
) -> Infallible {
    let Some(catalog) = health.catalog().cloned() else { return std::future::pending().await };
    let sources = Arc::new(Sources::new(traces, Some(health)));
    let lead = async || {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(owned(keep_counting(sources.clone(), catalog.clone())), &threads);
        tasks.spawn_on(owned(watching::keep_watching(sources.clone(), catalog.clone())), &threads);
        tasks.spawn_on(owned(notices::keep_telling(catalog.clone(), courier.clone())), &threads);
        // After a panic the others go on until all start again.
        tasks.join_next().await;
        sleep(RESTART_PAUSE).await;
    };
    loop {
        catalog.while_leading(lead()).await;
    }
}
