//! A metric's series.

use reqpath_records::{MILLISECOND_NS, SECOND_NS, TraceId};
use reqpath_traceql::{self as traceql, Function, Query, Steps};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Answered, Attribute, Question, up_to};
use crate::Period;
use crate::problem::Problem;
use crate::reads::{Measured, Unread};
use crate::sources::Sources;
use crate::status_snapshot::StatusSnapshot;

const SECOND_MS: i64 = 1_000;
const USUAL_STEPS: u64 = 60;
pub(crate) const STEPS_MAX: usize = 1_000;
const USUAL_SERIES: usize = 20;
const SERIES_MAX: usize = 10_000;
/// Of all series together.
const VALUES_MAX: usize = 1_000_000;
const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Measurement {
    /// The steps begin with the period. A span counts in the one in which it began.
    pub step_ms: i64,
    pub unit: Unit,
    /// Those with the most spans first.
    pub series: Vec<Series>,
    pub series_left_out: usize,
    /// How many spans were counted.
    pub spans: u64,
    /// One in so many traces was read, so 1 means all. Counts and sums are scaled up by it.
    pub sampled_one_in: u64,
    /// Later steps still lack spans whose traces are not final. Null for a file.
    pub settled_until_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    Spans,
    SpansPerSecond,
    Seconds,
    /// That of the field.
    Plain,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Series {
    /// The fields of `by`. A quantile adds `p`, and a histogram `__bucket`, its upper bound.
    pub labels: Vec<Attribute>,
    /// One for each step. Where no span matched, a count is zero and anything else is null.
    pub values: Vec<Option<f64>>,
    /// Over the whole period.
    pub overall: Option<f64>,
    /// How many spans it was worked out from.
    pub spans: u64,
    /// The spans with the greatest values, or the slowest if spans are only counted. Each is of another step.
    pub examples: Vec<ExampleSpan>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExampleSpan {
    #[schema(value_type = String)]
    pub trace_id: TraceId,
    pub start_ms: i64,
    /// Its value, or its duration in seconds if spans are only counted.
    pub value: f64,
}

impl Sources {
    pub(crate) async fn measure(
        &self,
        query: &Query,
        steps: Steps,
        limit: usize,
        unread: &Unread,
    ) -> Result<Measured, Problem> {
        query.metric.as_ref().ok_or_else(|| Problem::invalid("this needs a function such as `| rate()`"))?;
        if steps.step_ns < MILLISECOND_NS || steps.count() > STEPS_MAX {
            return Err(Problem::invalid(format!("a step must be at least 1ms, and a period have up to {STEPS_MAX}")));
        }
        Ok(self.traces.measure(query, steps, limit.min(VALUES_MAX / steps.count().max(1))).await?.noting(unread))
    }
}

impl From<traceql::Series> for Series {
    fn from(traceql::Series { labels, values, overall, spans, mut examples }: traceql::Series) -> Self {
        examples.sort_by(|a, b| b.value.total_cmp(&a.value));
        let example = |it: &traceql::Example| ExampleSpan {
            trace_id: it.trace,
            start_ms: it.start_ns.div_euclid(MILLISECOND_NS),
            value: it.value,
        };
        Series {
            labels: labels.into_iter().map(|(name, value)| Attribute::new(name, &value)).collect(),
            values,
            overall,
            spans,
            examples: examples.iter().take(EXAMPLES_MAX).map(example).collect(),
        }
    }
}

fn unit(query: &Query) -> Unit {
    match &query.metric {
        Some(metric) if metric.gives_seconds() => Unit::Seconds,
        Some(metric) if metric.function == Function::Rate => Unit::SpansPerSecond,
        Some(metric) if matches!(metric.function, Function::Fold(..) | Function::Quantiles(..)) => Unit::Plain,
        _ => Unit::Spans,
    }
}

/// The period and its step. Steps of whole seconds begin on whole seconds, where stored timings can answer.
fn laid_out(asked: Period, question: &Question, is_live: bool) -> (Period, i64) {
    let mut whole = asked.widened(SECOND_NS);
    // The present second has no final trace yet, and would be a step of its own.
    if is_live && question.until.is_none() {
        whole.until_ms = asked.until_ms / SECOND_MS * SECOND_MS;
    }
    let usual_ms = match (asked.length_ms() as u64).div_ceil(USUAL_STEPS) {
        short @ ..1_000 => short,
        _ => (whole.length_ms() as u64).div_ceil(USUAL_STEPS).next_multiple_of(SECOND_MS as u64),
    };
    let step_ms = question.step.map_or(usual_ms as i64, |step| step.0 / MILLISECOND_NS);
    (if step_ms % SECOND_MS == 0 && whole.length_ms() > 0 { whole } else { asked }, step_ms)
}

pub(super) async fn add_to(
    answer: &mut Answered,
    sources: &Sources,
    query: &Query,
    question: &Question,
    status_snapshot: &StatusSnapshot,
    unread: &Unread,
) -> Result<(), Problem> {
    let limit = up_to("limit", question.limit, USUAL_SERIES, SERIES_MAX)?;
    let (period, step_ms) = laid_out(answer.period, question, status_snapshot.settled_until_ms(0).is_some());
    answer.period = period;
    let steps = Steps { from_ns: period.since_ns(), until_ns: period.until_ns(), step_ns: step_ms * MILLISECOND_NS };
    let measured = sources.measure(query, steps, limit, unread).await?;
    answer.unsure_share = measured.unsure_share;
    answer.metric = Some(Measurement {
        step_ms,
        unit: unit(query),
        series: measured.series.into_iter().map(Series::from).collect(),
        series_left_out: measured.left_out,
        spans: measured.spans,
        sampled_one_in: measured.one_in,
        settled_until_ms: status_snapshot.settled_until_ms(0),
    });
    Ok(())
}
