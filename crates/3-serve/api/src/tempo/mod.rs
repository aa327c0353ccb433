//! Tempo's HTTP API, as Grafana's data source and its Traces Drilldown use it. It has a prefix, since Jaeger's API has
//! some of the same paths. Its JSON is protobuf's: 64-bit numbers are text.

mod metrics;
mod search;
mod tags;
mod trace;

use std::sync::Arc;

use axum::Router;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use reqpath_traceql::Value;
use serde::Deserialize;
use serde_json::json;

use crate::problem::Problem;
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;
use crate::v1::USUAL_PERIOD;
use crate::{Moment, Period};

pub(crate) fn routes() -> Router<Arc<Sources>> {
    Router::new()
        .route("/tempo/api/echo", get("echo"))
        .route("/tempo/api/search", get(search::search))
        .route("/tempo/api/v2/search/tags", get(tags::tags))
        .route("/tempo/api/v2/search/tag/{*rest}", get(tags::values))
        .route("/tempo/api/traces/{id}", get(trace::bare))
        .route("/tempo/api/v2/traces/{id}", get(trace::wrapped))
        .route("/tempo/api/metrics/query_range", get(metrics::range))
        .route("/tempo/api/metrics/query", get(metrics::instant))
}

/// Grafana shows its body to the user.
struct Refusal(Problem);

impl<Cause: Into<Problem>> From<Cause> for Refusal {
    fn from(cause: Cause) -> Self {
        Refusal(cause.into())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0.status, self.0.error).into_response()
    }
}

type Answer<T = Response> = Result<T, Refusal>;

/// Those of all routes. Others are passed over, since each release of Grafana adds some.
#[derive(Deserialize)]
struct Parameters {
    #[serde(default, alias = "query")]
    q: String,
    start: Option<Moment>,
    end: Option<Moment>,
    since: Option<Moment>,
    limit: Option<usize>,
    spss: Option<usize>,
    step: Option<String>,
    exemplars: Option<usize>,
    scope: Option<String>,
    /// Of the search that came before TraceQL.
    tags: Option<String>,
    #[serde(rename = "minDuration")]
    min_duration: Option<String>,
    #[serde(rename = "maxDuration")]
    max_duration: Option<String>,
}

impl Parameters {
    /// A time of zero is none.
    fn period(&self, status_snapshot: &StatusSnapshot) -> Result<Period, Problem> {
        let [start, end] = [self.start, self.end].map(|time| time.filter(|&time| time != Moment::UnixNs(0)));
        Period::asked(start.or(self.since), end, USUAL_PERIOD, status_snapshot.now_ns)
    }

    /// So is a limit of zero.
    fn limit(&self, usual: usize, max: usize) -> usize {
        self.limit.filter(|&limit| limit > 0).unwrap_or(usual).min(max)
    }
}

fn attribute(key: &str, value: &Value) -> serde_json::Value {
    let value = match *value {
        Value::Bool(flag) => json!({ "boolValue": flag }),
        Value::Int(whole) => json!({ "intValue": whole.to_string() }),
        Value::Float(number) => json!({ "doubleValue": number }),
        _ => json!({ "stringValue": value.to_string() }),
    };
    json!({ "key": key, "value": value })
}

/// Fewer jobs done than there were is Tempo's sign of a partial answer.
fn jobs(partial_because: &[String]) -> serde_json::Value {
    json!({ "completedJobs": 1, "totalJobs": 1 + partial_because.len() })
}
