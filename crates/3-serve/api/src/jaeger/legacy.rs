//! The routes and the trace format that Jaeger served until August 2026.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use reqpath_blame::Directory;
use reqpath_otlp::proto::common::v1::KeyValue;
use reqpath_otlp::proto::common::v1::any_value::Value as Attribute;
use reqpath_otlp::{resource_attributes, span_id};
use reqpath_records::{Instance, MILLISECOND_NS, Member, Name, SpanId, Trace, TraceId};
use reqpath_store::RollupQuery;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use super::{Parameters, declaring, reserve_stream, span_kind, trace_id};
use crate::HashKeys;
use crate::problem::{Path, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::streaming::{encoded, json_list};
use crate::{Moment, Period};

const USUAL_LOOKBACK_MS: i64 = 24 * 3_600_000;

pub(super) fn routes() -> Router<Arc<Sources>> {
    Router::new()
        .route("/api/services", get(async |State(sources): Shared| reply(sources.service_names().await)))
        .route("/api/services/{service}/operations", get(operations))
        .route("/api/traces", get(traces))
        .route("/api/traces/{id}", get(trace))
        .route("/api/dependencies", get(dependencies))
}

pub(super) fn reply(answer: Result<impl Serialize, Problem>) -> Response {
    match answer {
        Ok(data) => Json(BTreeMap::from([("data", data)])).into_response(),
        Err(Problem { status, error }) => {
            (status, Json(json!({ "data": null, "errors": [{ "code": status.as_u16(), "msg": error }] })))
                .into_response()
        }
    }
}

async fn operations(State(sources): Shared, Path(service): Path<String>) -> Response {
    reply(sources.method_names(Some(&service)).await)
}

async fn trace(State(sources): Shared, keys: HashKeys, Path(id): Path<String>) -> Response {
    match async { sources.trace(trace_id(&id)?, &keys).await }.await {
        Ok(trace) => reply(Ok([JaegerTrace::of(&trace, &[])])),
        Err(problem) => reply(Err::<(), _>(problem)),
    }
}

async fn traces(State(sources): Shared, keys: HashKeys, Query(parameters): Query<Parameters>) -> Response {
    let answer = async {
        let (traces, partial_because) = search(&sources, parameters, &keys).await?;
        reserve_stream(&traces).await?;
        let causes = partial_because.clone();
        let traces = traces.into_iter().map(move |it| encoded(&JaegerTrace::of(&it, &causes)));
        Ok(declaring(&partial_because, json_list(r#"{"data":["#.into(), traces, "]}")))
    };
    answer.await.unwrap_or_else(|problem| reply(Err::<(), _>(problem)))
}

async fn search(
    sources: &Sources,
    parameters: Parameters,
    keys: &HashKeys,
) -> Result<(Vec<Trace>, Vec<String>), Problem> {
    // Jaeger UI's comparison asks for several traces by id.
    let ids = parameters.all(&["traceid"]).map(trace_id).collect::<Result<Vec<_>, _>>()?;
    if !ids.is_empty() {
        return Ok((sources.traces.traces(&ids).await?, Vec::new()));
    }
    let unread = Unread::default();
    let (traces, partial_because) = super::search(sources, &parameters, keys, &unread).await?;
    // It takes a trace to carry a warning.
    if traces.is_empty() {
        unread.refuse()?;
    }
    Ok((traces, partial_because))
}

async fn dependencies(State(sources): Shared, Query(parameters): Query<Parameters>) -> Response {
    match edges(&sources, parameters).await {
        Ok((edges, partial_because)) => declaring(&partial_because, reply(Ok(edges))),
        Err(problem) => reply(Err::<(), _>(problem)),
    }
}

/// With why some calls may be missing.
async fn edges(sources: &Sources, parameters: Parameters) -> Result<(Vec<Value>, Vec<String>), Problem> {
    let status_snapshot = sources.status_snapshot().await?;
    let now_ns = status_snapshot.now_ns;
    let until_ns = parameters.get::<Moment>(&["endts"])?.map_or(now_ns, |end| end.unix_ns(now_ns));
    let lookback_ns = parameters.get(&["lookback"])?.unwrap_or(USUAL_LOOKBACK_MS).saturating_mul(MILLISECOND_NS);
    let query = RollupQuery {
        from_ns: until_ns.saturating_sub(lookback_ns).max(0),
        until_ns,
        operations: true,
        ..RollupQuery::default()
    };
    let (rollup, mut directory) = (sources.traces.rollup(&query).await?.whole()?, Directory::default());
    directory.learn(&rollup);
    let edges = rollup.calls.by(|call| (call.service, directory.party(call).service())).into_iter();
    let edges = edges.filter_map(|((caller, callee), load)| {
        Some(json!({ "parent": caller, "child": callee?, "callCount": load.count }))
    });
    let period = Period::around(query.from_ns, until_ns);
    let mut partial_because = status_snapshot.coverage(period, Some(&rollup), &Unread::default()).partial_because;
    partial_because.extend(sources.removals(now_ns).of_rollups(period));
    Ok((edges.collect(), partial_because))
}

#[derive(Serialize)]
struct JaegerTrace<'a> {
    #[serde(rename = "traceID")]
    trace_id: TraceId,
    #[serde(serialize_with = "serialize_spans")]
    spans: &'a Trace,
    processes: BTreeMap<String, Process>,
    warnings: Vec<String>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct JaegerSpan {
    #[serde(flatten)]
    ids: Ids,
    operation_name: Name,
    references: Vec<Reference>,
    /// In microseconds, like `duration`.
    start_time: u64,
    duration: u64,
    tags: Vec<Tag>,
    logs: [(); 0],
    #[serde(rename = "processID")]
    process_id: String,
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Ids {
    #[serde(rename = "traceID")]
    trace: TraceId,
    #[serde(rename = "spanID")]
    span: SpanId,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Reference {
    ref_type: &'static str,
    #[serde(flatten)]
    ids: Ids,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Process {
    service_name: Name,
    tags: Vec<Tag>,
}

#[derive(Serialize)]
struct Tag {
    key: String,
    #[serde(flatten)]
    value: TagValue,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "value", rename_all = "lowercase")]
enum TagValue {
    String(String),
    Int64(i64),
    Bool(bool),
}

fn tags(attributes: Vec<KeyValue>) -> Vec<Tag> {
    let tag = |KeyValue { key, value, .. }| match value?.value? {
        Attribute::StringValue(text) => Some(Tag { key, value: TagValue::String(text) }),
        Attribute::IntValue(number) => Some(Tag { key, value: TagValue::Int64(number) }),
        _ => None,
    };
    attributes.into_iter().filter_map(tag).collect()
}

fn process_id(instance: Instance) -> String {
    format!("p{:x}", instance.stable_hash())
}

/// One at a time, since each takes more room than its text.
fn serialize_spans<S: Serializer>(trace: &Trace, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq((0..trace.spans.len()).map(|index| JaegerSpan::of(trace, index)))
}

impl<'a> JaegerTrace<'a> {
    fn of(trace: &'a Trace, search_partial_because: &[String]) -> Self {
        let mut processes = BTreeMap::new();
        for member @ Member { instance, .. } in trace.spans.iter().map(|placed| placed.span.member()) {
            let process = || Process { service_name: instance.service(), tags: tags(resource_attributes(member)) };
            processes.entry(process_id(instance)).or_insert_with(process);
        }
        JaegerTrace {
            trace_id: trace.id,
            spans: trace,
            processes,
            warnings: search_partial_because
                .iter()
                .map(|cause| format!("The search may be partial: {cause}"))
                .collect(),
        }
    }
}

impl JaegerSpan {
    fn of(trace: &Trace, index: usize) -> Self {
        let placed = &trace.spans[index];
        let ids = |index: usize| Ids { trace: trace.id, span: span_id(trace.spans[index].span.id) };
        let otlp = reqpath_otlp::span(trace, index);
        let mut tags = tags(otlp.attributes);
        let kind = span_kind(placed.span.kind, placed.span.method);
        tags.push(Tag { key: "span.kind".into(), value: TagValue::String(kind.into()) });
        tags.extend(placed.span.failed().then(|| Tag { key: "error".into(), value: TagValue::Bool(true) }));
        // Both ends are rounded, and not the duration, so that a child stays inside its parent.
        let [start_us, end_us] = [otlp.start_time_unix_nano, otlp.end_time_unix_nano].map(|ns| ns / 1000);
        JaegerSpan {
            ids: ids(index),
            operation_name: placed.span.method,
            references: placed
                .parent
                .iter()
                .map(|&parent| Reference { ref_type: "CHILD_OF", ids: ids(parent as usize) })
                .collect(),
            start_time: start_us,
            duration: end_us.saturating_sub(start_us),
            tags,
            logs: [],
            process_id: process_id(placed.span.instance),
            warnings: if index == 0 { super::warnings(trace) } else { Vec::new() },
        }
    }
}
