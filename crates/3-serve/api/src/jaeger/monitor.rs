//! The routes behind Jaeger UI's Monitor tab, answered from roll-ups.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use jiff::Timestamp;
use reqpath_records::MILLISECOND_NS;
use reqpath_store::{OPERATION_GRAIN_NS, ROLLUP_OPERATION_STEPS_MAX, RollupQuery, Spread};
use serde_json::{Value, json};

use super::legacy::reply;
use super::{Parameters, declaring, span_kind};
use crate::problem::{Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Length, Period};

const USUAL_LOOKBACK_MS: i64 = 3_600_000;
const KINDS: [&str; 6] = ["unspecified", "internal", "server", "client", "producer", "consumer"];

#[derive(Clone, Copy)]
enum Figure {
    Latencies,
    Calls,
    Errors,
}

pub(super) fn routes() -> Router<Arc<Sources>> {
    let of = |figure| {
        get(async move |State(sources): Shared, Query(parameters): Query<Parameters>| {
            family(&sources, figure, &parameters).await.unwrap_or_else(|problem| reply(Err::<(), _>(problem)))
        })
    };
    Router::new()
        .route("/api/metrics/latencies", of(Figure::Latencies))
        .route("/api/metrics/calls", of(Figure::Calls))
        .route("/api/metrics/errors", of(Figure::Errors))
        .route("/api/metrics/minstep", get(async || reply(Ok(OPERATION_GRAIN_NS / MILLISECOND_NS))))
        .route("/api/metrics/dimensions", get(async || reply(Ok([(); 0]))))
}

fn kinds(parameters: &Parameters) -> Result<Vec<&'static str>, Problem> {
    let kind = |text: &str| {
        let known = KINDS.into_iter().find(|&kind| kind == text.to_lowercase().trim_start_matches("span_kind_"));
        known.ok_or_else(|| Problem::invalid(format!("{text:?} is not a span kind")))
    };
    let asked = parameters.all(&["spankind"]).map(kind).collect::<Result<Vec<_>, _>>()?;
    Ok(if asked.is_empty() { vec!["server", "consumer"] } else { asked })
}

async fn family(sources: &Sources, figure: Figure, parameters: &Parameters) -> Result<Response, Problem> {
    let (services, kinds) = (Vec::from_iter(parameters.all(&["service"])), kinds(parameters)?);
    let is_by_operation = parameters.get(&["groupbyoperation"])?.unwrap_or(false);
    let quantile = parameters.get::<f64>(&["quantile"])?.filter(|share| (0.0..=1.0).contains(share));
    let (name, help, quantile) = match (figure, quantile) {
        _ if services.is_empty() => return Err(Problem::invalid("give at least one `service`")),
        _ if parameters.all(&["filter"]).next().is_some() => return Err(Problem::invalid("there are no dimensions")),
        (Figure::Latencies, None) => return Err(Problem::invalid("give a `quantile` from 0 to 1")),
        (Figure::Latencies, Some(quantile)) => ("latencies", "A quantile of durations, in milliseconds", quantile),
        (Figure::Calls, _) => ("call_rate", "Spans a second", 0.0),
        (Figure::Errors, _) => ("error_rate", "The share of spans that failed", 0.0),
    };
    let (status_snapshot, stored) = tokio::try_join!(sources.status_snapshot(), sources.stored())?;
    let lookback_ms: i64 = parameters.get(&["lookback"])?.unwrap_or(USUAL_LOOKBACK_MS);
    let lookback = Length(lookback_ms.saturating_mul(MILLISECOND_NS));
    let asked = Period::asked(None, parameters.get(&["endts"])?, lookback, status_snapshot.now_ns)?;
    let observed = stored.map(|stored| status_snapshot.observed(stored));
    let watched = observed.and_then(|observed| observed.overlap(asked));
    let period = watched.unwrap_or(asked).widened(OPERATION_GRAIN_NS);
    let least_ms = (period.length_ms() - 1) / ROLLUP_OPERATION_STEPS_MAX as i64 + 1;
    let step_ms = parameters.get(&["step"])?.unwrap_or(0).clamp(least_ms, period.length_ms());
    let query = RollupQuery {
        from_ns: period.since_ns().max(0),
        until_ns: period.until_ns(),
        step_ns: step_ms.saturating_mul(MILLISECOND_NS),
        operations: true,
        without_entries: true,
        ..RollupQuery::default()
    };
    let rollup = sources.traces.rollup(&query).await?.whole()?;
    let point = |(step, spread): (i64, &Spread)| {
        let from_ns = rollup.from_ns + step * rollup.step_ns;
        // A step is counted whole, also where it reaches beyond the period.
        let covered = Period::around(from_ns, from_ns.saturating_add(rollup.step_ns)).overlap(observed?)?;
        let load = spread.load();
        let value = match figure {
            Figure::Latencies => spread.quantile_ns(quantile)? as f64 / 1e6,
            Figure::Calls => load.count as f64 / (covered.length_ms() as f64 / 1e3).max(1.0),
            Figure::Errors => (load.count > 0).then(|| load.failed as f64 / load.count as f64)?,
        };
        let time = Timestamp::from_millisecond(covered.overlap(asked)?.until_ms).ok()?;
        Some(json!({ "gaugeValue": { "doubleValue": value }, "timestamp": time.to_string() }))
    };
    let series = rollup.spreads.by(|site| {
        let is_wanted = kinds.contains(&span_kind(site.kind, site.method)) && services.contains(&site.service.as_str());
        is_wanted.then_some((site.service, is_by_operation.then_some(site.method)))
    });
    let metrics = series.iter().map(|(&(service, method), steps)| {
        let labels = [("service_name", Some(service)), ("operation", method)].into_iter();
        let labels = labels.filter_map(|(name, value)| Some(json!({ "name": name, "value": value? })));
        json!({ "labels": Value::from_iter(labels), "metricPoints": Value::from_iter((0..).zip(steps).filter_map(point)) })
    });
    let name = format!("service_{}{name}", if is_by_operation { "operation_" } else { "" });
    let family = json!({ "name": name, "type": "GAUGE", "help": help, "metrics": Value::from_iter(metrics) });
    let mut partial_because = status_snapshot.coverage(asked, Some(&rollup), &Unread::default()).partial_because;
    partial_because.extend(sources.removals(status_snapshot.now_ns).of_rollups(asked));
    Ok(declaring(&partial_because, Json(family).into_response()))
}
