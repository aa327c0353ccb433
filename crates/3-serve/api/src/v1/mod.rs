//! Our own API. Each route and its OpenAPI description come from the same definition.
//!
//! JavaScript cannot hold a Unix time in nanoseconds, so answers made for programs in any language give times in
//! milliseconds, as offsets, or as text. Only the status and the trace file format keep their 64-bit integers.

mod absence;
mod against;
mod agents;
mod compare;
mod comparison;
mod confinement;
mod corroboration;
mod evidence_loader;
mod example;
mod export;
pub(crate) mod finding;
mod focus;
mod groups;
mod health;
mod ids;
mod incidents;
mod labels;
mod logs;
mod map;
mod members;
mod messages;
mod names;
pub(crate) mod overview;
mod placing;
mod query;
mod recurrence;
mod related;
mod releases;
mod route;
mod sdk;
mod search;
mod selection;
mod service;
mod statements;
mod strain;
mod tally;
mod trace;
mod tree;
mod wording;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use utoipa::OpenApi;
use utoipa::openapi::RefOr;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use absence::{Absence, AbsenceCause};
pub use against::{Against, Change, Changes};
pub use agents::{AgentsQuery, ClusterRules};
pub use compare::{CompareQuery, Compared, ComparedCall, Contrast, Difference};
pub use comparison::{FailureGroup, Slowdown};
pub(crate) use export::BINARY_PAGE;
pub use finding::{Finding, Mood};
pub use groups::{Groups, GroupsQuery};
pub(crate) use health::StatusQuery;
pub use health::{Clock, InstanceHealth, ProcessUse};
pub use incidents::{IncidentView, Incidents, IncidentsQuery};
pub use labels::Label;
pub use map::{MapQuery, Seen, ServiceMap};
pub use overview::{Overview, OverviewQuery};
pub(crate) use placing::Placed;
pub use query::{Answered, Attribute, Match, MatchedSpan, Measurement, Question, Series, Unit};
pub(crate) use query::{STEPS_MAX, USUAL_PERIOD, parse as parse_query};
pub use releases::{Release, Releases, ReleasesQuery};
pub use route::{Dependent, Dependents, RoutePage, RouteQuery, Usage};
pub use sdk::SdkSpanView;
pub use search::{Found, TraceSummary};
pub use selection::{Order, Selection, Side};
pub use service::{ServicePage, ServiceQuery, ServiceRow, ServiceRows, StatusCount};
pub use tally::{Place, Traffic};
pub(crate) use trace::family_of;
pub use tree::{Link, QueueView, SpanView, TraceView};

use crate::problem::{Nothing, Problem, Query};
use crate::sources::Sources;
pub use crate::status_snapshot::Coverage;

#[derive(OpenApi)]
#[openapi(
    info(title = "reqpath", description = "Call trees, first failures and the cluster's health. Any node answers."),
    components(schemas(crate::Length))
)]
struct Description;

pub(crate) fn routes() -> Router<Arc<Sources>> {
    let (router, mut description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(overview::overview))
        .routes(routes!(incidents::incidents))
        .routes(routes!(map::map))
        .routes(routes!(groups::labels))
        .routes(routes!(releases::releases))
        .routes(routes!(compare::compare))
        .routes(routes!(names::services))
        .routes(routes!(service::service))
        .routes(routes!(route::route))
        .routes(routes!(names::methods))
        .routes(routes!(search::search))
        .routes(routes!(query::query))
        .routes(routes!(query::fields))
        .routes(routes!(query::values))
        .routes(routes!(trace::trace))
        .routes(routes!(trace::tree))
        .routes(routes!(trace::runner_up))
        .routes(routes!(export::export))
        .routes(routes!(health::status))
        .routes(routes!(agents::agents))
        .routes(routes!(agents::rules))
        .routes(routes!(health::instances))
        .routes(routes!(health::clocks))
        .routes(routes!(health::process))
        .split_for_parts();
    describe_responses(&mut description);
    let description = Arc::new(description);
    let unknown = || async { Problem::not_found("there is no such route; /api/v1/openapi.json lists them") };
    let only_get = || async { Problem { status: StatusCode::METHOD_NOT_ALLOWED, error: "all routes are GET".into() } };
    router
        .route("/api/v1/openapi.json", get(|_: Query<Nothing>| async { Json(description) }))
        .route("/api/v1/{*unknown}", get(unknown))
        .method_not_allowed_fallback(only_get)
}

/// OpenAPI requires a description of every response.
fn describe_responses(description: &mut utoipa::openapi::OpenApi) {
    for operation in description.paths.paths.values_mut().filter_map(|item| item.get.as_mut()) {
        for (status, response) in &mut operation.responses.responses {
            if let RefOr::T(response) = response
                && response.description.is_empty()
            {
                response.description = if status == "default" { "Why there is no answer" } else { "The answer" }.into();
            }
        }
    }
}
