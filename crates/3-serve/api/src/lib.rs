//! What a node serves to people and tools: our own API under `/api/v1`, Jaeger's, Tempo's, `/metrics` and the web UI.

mod assets;
mod client;
mod crowd;
mod hash_keys;
mod health;
mod isolation;
mod jaeger;
mod last_counts;
mod metrics;
mod pasted;
mod problem;
mod reads;
mod reasons;
mod sources;
mod status_snapshot;
mod streaming;
mod tempo;
pub mod text;
mod time;
pub mod v1;

use std::sync::Arc;

use axum::Router;
use reqpath_store::Traces;
use tower_http::CompressionLevel;
use tower_http::compression::CompressionLayer;

pub use client::{Client, ClientError, Export};
pub use hash_keys::HashKeys;
pub use health::{Health, Measure, MeasureKind};
pub use problem::Problem;
pub use reqpath_otlp::sdk::SdkSpans;
pub use status_snapshot::StatusSummary;
pub use time::{Length, Moment, Period, wall_ns};

use sources::Sources;

/// The reads and verdicts behind the routes, for what watches the traces unasked.
pub mod reading {
    pub use crate::reads::Unread;
    pub use crate::sources::{Shared, Sources};
    pub use crate::status_snapshot::Heard;
    pub use crate::v1::finding::Suspect;
    pub use crate::v1::overview::{Asker, Review, overview_of};
}

/// This crate's routes. It has no fallback, so others can be merged with it.
pub fn router(traces: Arc<dyn Traces>, health: Arc<dyn Health>) -> Router {
    router_with(traces, Some(health), Router::new())
}

/// The same for traces with no cluster behind them. Relative times count back from the newest trace.
pub fn router_without_cluster(traces: Arc<dyn Traces>) -> Router {
    router_with(traces, None, Router::new())
}

/// Only the UI's files, for a node that cannot answer yet. Its pages then say why, and try again.
pub fn ui() -> Router {
    assets::routes()
}

/// With `more` routes, which get the same limits.
pub fn router_with(traces: Arc<dyn Traces>, health: Option<Arc<dyn Health>>, more: Router<Arc<Sources>>) -> Router {
    let room = isolation::Room::new(traces.memory_budget());
    let sources = Arc::new(Sources::new(traces, health));
    let compression = CompressionLayer::new().quality(CompressionLevel::Fastest);
    Router::new()
        .merge(v1::routes())
        .merge(jaeger::routes())
        .merge(tempo::routes())
        .merge(metrics::routes())
        .merge(more)
        .route_layer(axum::middleware::from_fn_with_state(Arc::<crowd::Crowd>::default(), crowd::share))
        .route_layer(compression.clone())
        .route_layer(axum::middleware::from_fn_with_state(room, isolation::isolate))
        .route_layer(axum::middleware::from_fn_with_state(sources.clone(), metrics::time_request))
        .merge(assets::routes().layer(compression))
        .with_state(sources)
}
