//! The checker against real node processes. A [`Witness`] only ships and reads, so it works against any cluster.

mod agents;
mod cluster;
mod connection;
mod network;
mod scenarios;
mod timeline;
mod witness;

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep};

pub use agents::{Agents, Spools};
pub use connection::Connection;
pub use scenarios::Scenario;
pub use witness::{Testimony, Witness};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Tries until it works, or fails with the last cause.
pub async fn eventually<T>(patience: Duration, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let give_up = Instant::now() + patience;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < give_up => sleep(RETRY_PAUSE).await,
            outcome => return outcome.with_context(|| format!("gave up after {patience:?}")),
        }
    }
}
