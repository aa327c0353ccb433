//! Questions in TraceQL.

mod matches;
mod metric;
mod vocabulary;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use reqpath_records::SECOND_NS;
use reqpath_traceql::{Mistake, Parsed, Value};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use matches::{Match, MatchedSpan};
pub(crate) use metric::STEPS_MAX;
pub use metric::{Measurement, Series, Unit};
pub(super) use vocabulary::{__path_fields, __path_values, fields, values};

use super::Coverage;
use crate::problem::{Problem, Query};
use crate::reads::Unread;
use crate::sources::Shared;
use crate::{HashKeys, Length, Moment, Period};

pub(crate) const USUAL_PERIOD: Length = Length(15 * 60 * SECOND_NS);

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Question {
    /// In TraceQL, such as `{ status = error } | rate() by (resource.service.name)`
    #[arg(value_name = "QUERY", required = true)]
    pub q: Option<String>,
    /// From this time: `15m` (ago), RFC 3339, or Unix time. By default 15 minutes before the end
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// Until this time
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// The length of a metric's steps. By default there are 60, and at most 1,000
    #[arg(long, value_name = "DURATION")]
    pub step: Option<Length>,
    /// How many traces (at most 2,000) or series (at most 10,000) to give. By default 20
    #[arg(long)]
    pub limit: Option<usize>,
    /// How many of each set's spans a search gives. By default 3, and at most 100
    #[arg(long)]
    pub spans: Option<usize>,
    /// The `next` of the previous page
    #[arg(skip)]
    pub after: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Answered {
    pub period: Period,
    /// For a search, newest first. Empty for a metric.
    pub traces: Vec<Match>,
    /// If more traces may match, the `after` of the next page.
    pub next: Option<String>,
    pub metric: Option<Measurement>,
    /// Of the traces that were found, or the spans that were counted: the share in traces that are incomplete or under 90% sure.
    /// Null if no link between spans bears on the query.
    pub unsure_share: Option<f64>,
    /// What is allowed, but may not do what was meant.
    pub warnings: Vec<Remark>,
    pub coverage: Coverage,
}

/// About a part of the query, which is counted in characters from zero.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Remark {
    pub message: String,
    pub start: usize,
    pub end: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Attribute {
    pub name: String,
    /// A number, a boolean or text. Null for a group of spans that lack the field.
    #[schema(value_type = Value)]
    pub value: serde_json::Value,
}

/// A `Problem` that also says where a query's mistake is.
#[derive(Serialize, ToSchema)]
pub(crate) struct QueryProblem {
    #[serde(flatten)]
    #[schema(inline)]
    problem: Problem,
    mistake: Option<Remark>,
}

impl Remark {
    fn of(mistake: &Mistake, text: &str) -> Self {
        let place = mistake.characters(text);
        Remark { message: mistake.message.clone(), start: place.start, end: place.end }
    }
}

impl Attribute {
    fn new(name: impl Into<String>, value: &Value) -> Self {
        let value = match *value {
            Value::Nil => serde_json::Value::Null,
            Value::Bool(flag) => flag.into(),
            Value::Int(whole) => whole.into(),
            Value::Float(number) => number.into(),
            _ => value.to_string().into(),
        };
        Attribute { name: name.into(), value }
    }

    pub fn text(&self) -> String {
        match &self.value {
            serde_json::Value::String(text) => text.clone(),
            serde_json::Value::Null => "-".into(),
            other => other.to_string(),
        }
    }
}

impl From<Problem> for QueryProblem {
    fn from(problem: Problem) -> Self {
        QueryProblem { problem, mistake: None }
    }
}

impl From<QueryProblem> for Problem {
    fn from(QueryProblem { problem, .. }: QueryProblem) -> Self {
        problem
    }
}

impl IntoResponse for QueryProblem {
    fn into_response(self) -> Response {
        (self.problem.status, Json(self)).into_response()
    }
}

/// No text at all asks for every span.
pub(crate) fn parse(text: &str, keys: &HashKeys) -> Result<Parsed, QueryProblem> {
    let text = if text.trim().is_empty() { "{}" } else { text };
    reqpath_traceql::parse(text, keys.all()).map_err(|mistake| QueryProblem {
        problem: Problem::invalid(mistake.shown_in(text)),
        mistake: Some(Remark::of(&mistake, text)),
    })
}

fn up_to(name: &str, given: Option<usize>, usual: usize, max: usize) -> Result<usize, Problem> {
    let out_of_range = || Problem::invalid(format!("`{name}` must be from 1 to {max}"));
    Some(given.unwrap_or(usual)).filter(|value| (1..=max).contains(value)).ok_or_else(out_of_range)
}

/// Ask a question in TraceQL
///
/// A query that ends in a function such as `rate()` gives series over time, and any other gives traces.
#[utoipa::path(get, path = "/api/v1/query", params(Question),
    responses((status = OK, body = Answered), (status = "default", body = QueryProblem)))]
pub(super) async fn query(
    State(sources): Shared,
    keys: HashKeys,
    Query(question): Query<Question>,
) -> Result<Json<Answered>, QueryProblem> {
    let text = question.q.as_deref().unwrap_or_default();
    let (Parsed { query, warnings }, status_snapshot) = (parse(text, &keys)?, sources.status_snapshot().await?);
    let (period, unread) =
        (Period::asked(question.since, question.until, USUAL_PERIOD, status_snapshot.now_ns)?, Unread::default());
    let mut answer = Answered {
        period,
        traces: Vec::new(),
        next: None,
        metric: None,
        unsure_share: None,
        warnings: warnings.iter().map(|warning| Remark::of(warning, text)).collect(),
        coverage: Coverage::default(),
    };
    match query.metric {
        Some(_) => metric::add_to(&mut answer, &sources, &query, &question, &status_snapshot, &unread).await?,
        None => matches::add_to(&mut answer, &sources, &query.spans, &question, &unread).await?,
    }
    let oldest = answer.next.as_ref().and(answer.traces.last());
    let reached = Period { since_ms: oldest.map_or(period.since_ms, |oldest| oldest.trace.start_ms), ..period };
    answer.coverage = sources.coverage_of(&query.spans, reached, &status_snapshot, &unread);
    Ok(Json(answer))
}
