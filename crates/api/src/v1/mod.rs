//! Our own API. Each route and its OpenAPI description come from the same definition.
//!
//! JavaScript cannot hold a Unix time in nanoseconds, so answers made for programs in any language give times in
//! milliseconds, as offsets, or as text. Only the status and the trace file format keep their 64-bit integers.

mod comparison;
mod export;
mod finding;
mod health;
mod map;
mod names;
mod overview;
mod search;
mod selection;
mod tally;
mod trace;
mod tree;

use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use comparison::{FailureGroup, Slowdown};
pub(crate) use export::BINARY_PAGE;
pub use finding::{Finding, Mood};
pub use health::{Clock, InstanceHealth, ProcessUse};
pub use map::ServiceMap;
pub use overview::{Overview, OverviewQuery};
pub use search::{Found, TraceSummary};
pub use selection::Selection;
pub use tally::Place;
pub use tree::{Link, SpanView, TraceView};

pub use crate::sources::Coverage;
use crate::sources::Sources;

#[derive(OpenApi)]
#[openapi(
    info(title = "reqpath", description = "Call trees, first failures and the cluster's health. Any node answers."),
    components(schemas(crate::Length))
)]
struct Description;

pub(crate) fn routes() -> Router<Arc<Sources>> {
    let (router, description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(overview::overview))
        .routes(routes!(map::map))
        .routes(routes!(names::services))
        .routes(routes!(names::methods))
        .routes(routes!(search::search))
        .routes(routes!(trace::trace))
        .routes(routes!(trace::tree))
        .routes(routes!(trace::runner_up))
        .routes(routes!(export::export))
        .routes(routes!(health::status))
        .routes(routes!(health::instances))
        .routes(routes!(health::clocks))
        .routes(routes!(health::process))
        .split_for_parts();
    let description = Arc::new(description);
    router.route("/api/v1/openapi.json", get(|| async { Json(description) }))
}
