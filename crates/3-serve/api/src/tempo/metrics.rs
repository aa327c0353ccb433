//! Metrics over time, and as one value for the whole period.

use axum::extract::State;
use reqpath_platform::{Shortage, question};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};
use reqpath_traceql::{Example, Function, Metric, Series, Steps};
use serde_json::{Value, json};

use super::{Answer, Parameters, attribute, jobs};
use crate::jaeger::declaring;
use crate::problem::{Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::streaming::{encoded, json_list};
use crate::v1::{STEPS_MAX, parse_query};
use crate::{HashKeys, Length, Period, text};

const USUAL_STEPS: i64 = 60;
const SERIES_MAX: usize = 1_000;
const USUAL_EXEMPLARS: usize = 100;

pub(super) async fn range(State(sources): Shared, keys: HashKeys, Query(asked): Query<Parameters>) -> Answer {
    let given_ns = asked.step.as_deref().map(step_ns).transpose()?.filter(|&step_ns| step_ns > 0);
    let steps = |period: Period| {
        let usual_ns = (period.length_ms() / USUAL_STEPS / 1000 + 1) * SECOND_NS;
        let least_ms = period.length_ms() / (STEPS_MAX as i64 - 1) + 1;
        let step_ns = (given_ns.unwrap_or(usual_ns) / MILLISECOND_NS).max(least_ms) * MILLISECOND_NS;
        // On round times, so that a dashboard's points stay as they are when it is refreshed.
        let is_single = step_ns >= period.until_ns() - period.since_ns();
        let from_ns = if is_single { period } else { period.widened(step_ns) }.since_ns();
        Steps { from_ns, until_ns: period.until_ns(), step_ns }
    };
    answer(&sources, &keys, &asked, steps, |metric, steps, all| {
        let examples: usize = all.iter().map(|series| series.examples.len()).sum();
        let wanted = asked.exemplars.unwrap_or(USUAL_EXEMPLARS);
        let (stride, mut seen) = (examples.checked_div(wanted).map(|stride| stride + 1), 0);
        let mut is_kept = |_: &&Example| {
            seen += 1;
            stride.is_some_and(|stride| seen % stride == 0)
        };
        let series = |series: &Series| {
            let exemplars = series.examples.iter().filter(&mut is_kept).map(|it| exemplar(metric, steps, series, it));
            json!({ "labels": labels(metric, series), "samples": samples(steps, series), "exemplars": Vec::from_iter(exemplars) })
        };
        kept(all.iter().map(series))
    })
    .await
}

pub(super) async fn instant(State(sources): Shared, keys: HashKeys, Query(asked): Query<Parameters>) -> Answer {
    let steps = |period: Period| Steps {
        from_ns: period.since_ns(),
        until_ns: period.until_ns(),
        step_ns: period.until_ns() - period.since_ns(),
    };
    answer(&sources, &keys, &asked, steps, |metric, _, all| {
        kept(all.iter().filter_map(|it| Some(json!({ "labels": labels(metric, it), "value": it.overall? }))))
    })
    .await
}

async fn answer(
    sources: &Sources,
    keys: &HashKeys,
    asked: &Parameters,
    steps: impl FnOnce(Period) -> Steps,
    show: impl FnOnce(&Metric, Steps, &[Series]) -> Result<Vec<String>, Shortage>,
) -> Answer {
    let (query, status_snapshot, unread) =
        (parse_query(&asked.q, keys)?.query, sources.status_snapshot().await?, Unread::default());
    let metric = query.metric.as_ref().ok_or_else(|| Problem::invalid("this needs a function such as `| rate()`"))?;
    let period = asked.period(&status_snapshot)?;
    let steps = steps(period);
    let measured = sources.measure(&query, steps, SERIES_MAX, &unread).await?;
    // A plot that lacks stored traces would show a fall in traffic, and Grafana may not pass a warning on.
    unread.refuse()?;
    let mut notes = sources.coverage_of(&query.spans, period, &status_snapshot, &unread).partial_because;
    notes
        .extend((measured.left_out > 0).then(|| format!("{} series with fewer spans are left out", measured.left_out)));
    let (status, metrics) = (if notes.is_empty() { "COMPLETE" } else { "PARTIAL" }, jobs(&notes));
    notes
        .extend((measured.one_in > 1).then(|| format!("estimated from one trace in {}", text::count(measured.one_in))));
    let series = show(metric, steps, &measured.series)?;
    let message = encoded(&notes.join("; "));
    let opening = format!(r#"{{"metrics":{metrics},"status":"{status}","message":{message},"series":["#);
    Ok(declaring(&notes, json_list(opening, series.into_iter(), "]}")))
}

/// As text, which takes a fifteenth of the room.
fn kept(all: impl Iterator<Item = Value>) -> Result<Vec<String>, Shortage> {
    all.map(|it| encoded(&it)).map(|text| question::charge(text.len()).map(|()| text)).collect()
}

/// A duration, or a number of seconds.
fn step_ns(text: &str) -> Result<i64, Problem> {
    let unit = if text.ends_with(|letter: char| letter.is_ascii_digit()) { "s" } else { "" };
    format!("{text}{unit}").parse().map(|Length(ns)| ns).map_err(|cause| Problem::invalid(format!("step: {cause}")))
}

fn labels(metric: &Metric, series: &Series) -> Vec<Value> {
    match &series.labels[..] {
        [] => vec![attribute("__name__", &metric.function.name().into())],
        labels => labels.iter().map(|(name, value)| attribute(name, value)).collect(),
    }
}

/// Each has the time at which its step ends.
fn samples(steps: Steps, series: &Series) -> Vec<Value> {
    let ends_ms = (1..).map(|step| (steps.from_ns + step * steps.step_ns) / MILLISECOND_NS);
    let sample =
        |(end_ms, value): (i64, &Option<f64>)| Some(json!({ "timestampMs": end_ms.to_string(), "value": (*value)? }));
    ends_ms.zip(&series.values).filter_map(sample).collect()
}

/// Where the axis is not that of a span's value, it is drawn on the line.
fn exemplar(metric: &Metric, steps: Steps, series: &Series, example: &Example) -> Value {
    let on_line = series.values.get(((example.start_ns - steps.from_ns) / steps.step_ns) as usize).copied().flatten();
    let value = if matches!(metric.function, Function::Histogram(_)) { None } else { on_line }.unwrap_or(example.value);
    json!({
        "labels": [attribute("trace:id", &example.trace.to_string().into())],
        "value": value,
        "timestampMs": (example.start_ns / MILLISECOND_NS).to_string(),
    })
}
