//! The routes under `/api/v3`, whose traces are OTLP in JSON.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use reqpath_otlp::{Links, Messages, resource_spans, spans_of, texts};
use reqpath_platform::question;
use reqpath_records::{Name, Trace};
use serde_json::{Value, json};

use super::{Parameters, declaring, reserve_stream, trace_id};
use crate::HashKeys;
use crate::problem::{Path, Problem, Query};
use crate::reads::{Unread, shown_bytes};
use crate::sources::{Shared, Sources};
use crate::streaming::{encoded, json_list};

struct V3Problem(Problem);

impl From<Problem> for V3Problem {
    fn from(problem: Problem) -> Self {
        V3Problem(problem)
    }
}

impl IntoResponse for V3Problem {
    fn into_response(self) -> Response {
        let Problem { status, error } = self.0;
        (status, Json(json!({ "error": { "httpCode": status.as_u16(), "message": error } }))).into_response()
    }
}

type Answer<T = Json<Value>> = Result<T, V3Problem>;

pub(super) fn routes() -> Router<Arc<Sources>> {
    Router::new()
        .route("/api/v3/services", get(services))
        .route("/api/v3/operations", get(operations))
        .route("/api/v3/trace-summaries", get(summaries))
        .route("/api/v3/traces", get(traces))
        .route("/api/v3/traces/{id}", get(trace))
}

async fn services(State(sources): Shared) -> Answer {
    Ok(Json(json!({ "services": sources.service_names().await? })))
}

async fn operations(State(sources): Shared, Query(parameters): Query<Parameters>) -> Answer {
    let kind = parameters.get::<String>(&["spankind"])?.map(|kind| kind.to_lowercase());
    let operations = sources.operations(parameters.all(&["service"]).next()).await?.into_iter();
    let operations =
        operations.map(|it| json!({ "name": it.method, "spanKind": super::span_kind(it.kind, it.method) }));
    let of_kind = operations.filter(|operation| kind.as_ref().is_none_or(|kind| operation["spanKind"] == *kind));
    Ok(Json(json!({ "operations": of_kind.collect::<Vec<_>>() })))
}

async fn search(
    sources: &Sources,
    parameters: &Parameters,
    keys: &HashKeys,
) -> Result<(Vec<Trace>, Vec<String>), Problem> {
    let unread = Unread::default();
    let found = super::search(sources, parameters, keys, &unread).await?;
    unread.refuse()?;
    Ok(found)
}

async fn summaries(State(sources): Shared, keys: HashKeys, Query(parameters): Query<Parameters>) -> Answer<Response> {
    let (traces, partial_because) = search(&sources, &parameters, &keys).await?;
    let summaries = traces.into_iter().map(|trace| encoded(&summary(&trace)));
    Ok(declaring(&partial_because, json_list(r#"{"summaries":["#.into(), summaries, "]}")))
}

async fn traces(State(sources): Shared, keys: HashKeys, Query(parameters): Query<Parameters>) -> Answer<Response> {
    let (traces, partial_because) = search(&sources, &parameters, &keys).await?;
    // That there are none can be said only of a whole search.
    if traces.is_empty() && partial_because.is_empty() {
        return Err(Problem::not_found("No traces found").into());
    }
    reserve_stream(&traces).await?;
    Ok(declaring(&partial_because, otlp(traces).await?))
}

async fn trace(State(sources): Shared, keys: HashKeys, Path(id): Path<String>) -> Answer<Response> {
    Ok(otlp(vec![sources.trace(trace_id(&id)?, &keys).await?]).await?)
}

async fn otlp(traces: Vec<Trace>) -> Result<Response, Problem> {
    // A trace is converted whole before it is encoded.
    question::charge_patiently(traces.iter().map(shown_bytes).max().unwrap_or(0)).await?;
    let links = Messages::default().link(&traces);
    let resources = traces.into_iter().flat_map(move |trace| resources_of(trace, &links));
    Ok(json_list(r#"{"result":{"resourceSpans":["#.into(), resources, "]}}"))
}

/// Jaeger UI's schema allows neither an empty parent nor a null status. Captured text cannot match here, since its
/// quotes are escaped.
fn resources_of(trace: Trace, links: &Links) -> impl Iterator<Item = String> + use<> {
    let mut resource_spans = resource_spans(spans_of(std::slice::from_ref(&trace)), links);
    let warnings = Some(super::warnings(&trace)).filter(|all| !all.is_empty());
    let spans = resource_spans.iter_mut().flat_map(|it| &mut it.scope_spans).flat_map(|it| &mut it.spans);
    for root in spans.filter(|span| span.parent_span_id.is_empty()) {
        root.attributes.extend(warnings.clone().map(|all| texts("@jaeger@warnings", all)));
    }
    let mended = |text: String| text.replace(r#""parentSpanId":"","#, "").replace(r#""status":null"#, r#""status":{}"#);
    resource_spans.into_iter().map(move |it| mended(encoded(&it)))
}

fn summary(trace: &Trace) -> Value {
    let mut services = BTreeMap::<Name, (u64, u64)>::new();
    for placed in &trace.spans {
        let (spans, errors) = services.entry(placed.span.instance.service()).or_default();
        *spans += 1;
        *errors += u64::from(placed.span.failed());
    }
    let root = trace.root();
    let end_ns = trace.spans.iter().fold(root.start_ns, |end_ns, placed| end_ns.max(placed.last_ns()));
    let service = |(name, (spans, errors))| json!({ "name": name, "spanCount": spans, "errorSpanCount": errors });
    json!({
        "traceId": trace.id,
        "rootServiceName": root.span.instance.service(),
        "rootOperationName": root.span.method,
        "minStartTimeUnixNano": root.start_ns.to_string(),
        "maxEndTimeUnixNano": end_ns.to_string(),
        "spanCount": trace.spans.len(),
        "errorSpanCount": services.values().map(|(_, errors)| errors).sum::<u64>(),
        "orphanSpanCount": 0,
        "services": services.into_iter().map(service).collect::<Vec<_>>(),
    })
}
