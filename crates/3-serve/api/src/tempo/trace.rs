//! One request, with its timed-out and queued parts in place.

use axum::Json;
use axum::extract::State;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use prost::Message;
use reqpath_otlp::proto::trace::v1::{Status, TracesData};
use reqpath_otlp::{Links, resource_spans, span_id, spans_of};
use rustc_hash::FxHashMap;
use serde_json::json;

use super::Answer;
use crate::HashKeys;
use crate::jaeger::{trace_id, warnings};
use crate::problem::{Path, Problem};
use crate::sources::{Shared, Sources};
use crate::v1::family_of;

const PROTOBUF: &str = "application/protobuf";

/// Tempo's `TraceByIDResponse`. Its `Trace` is laid out as OTLP's `TracesData`.
#[derive(Message)]
struct Found {
    #[prost(message, optional, tag = 1)]
    trace: Option<TracesData>,
    /// As a number it is `PartialStatus`.
    #[prost(bool, tag = 3)]
    is_partial: bool,
    #[prost(string, tag = 4)]
    message: String,
}

async fn find(sources: &Sources, keys: &HashKeys, id: &str) -> Result<Found, Problem> {
    let family = family_of(sources, sources.trace(trace_id(id)?, keys).await?).await;
    let (view, id) = (family.view(), family.traces[0].id.0.to_be_bytes());
    let bytes = |id| span_id(id).0.to_be_bytes().to_vec();
    let parents = view.spans.iter().filter_map(|span| Some((bytes(span.id), view.spans[span.parent?].id)));
    let (parents, mut resource_spans) =
        (FxHashMap::from_iter(parents), resource_spans(spans_of(&family.traces), &Links::default()));
    for span in resource_spans.iter_mut().flat_map(|it| &mut it.scope_spans).flat_map(|it| &mut it.spans) {
        span.trace_id = id.to_vec();
        span.parent_span_id = parents.get(&span.span_id).map_or(Vec::new(), |&parent| bytes(parent));
        // Grafana reads it unchecked.
        span.status.get_or_insert_with(Status::default);
    }
    let mut notes = warnings(&family.traces[0]);
    notes.extend(view.parts_left_out.then(|| "Linked traces may be missing.".into()));
    let is_partial = view.parts_left_out || !family.traces[0].is_complete();
    Ok(Found { trace: Some(TracesData { resource_spans }), is_partial, message: notes.join(" ") })
}

fn encoded(headers: &HeaderMap, message: &impl Message, json: impl FnOnce() -> serde_json::Value) -> Response {
    match headers.get(ACCEPT).is_some_and(|accept| accept == PROTOBUF) {
        true => ([(CONTENT_TYPE, PROTOBUF)], message.encode_to_vec()).into_response(),
        false => Json(json()).into_response(),
    }
}

pub(super) async fn bare(State(sources): Shared, keys: HashKeys, headers: HeaderMap, Path(id): Path<String>) -> Answer {
    let trace = find(&sources, &keys, &id).await?.trace.unwrap_or_default();
    Ok(encoded(&headers, &trace, || json!({ "batches": trace.resource_spans })))
}

/// A trace that is not found is an empty one. Grafana takes a 404 to mean that this route is missing.
pub(super) async fn wrapped(
    State(sources): Shared,
    keys: HashKeys,
    headers: HeaderMap,
    Path(id): Path<String>,
) -> Answer {
    let found = match find(&sources, &keys, &id).await {
        Err(Problem { status: StatusCode::NOT_FOUND, error }) => {
            Found { trace: Some(TracesData::default()), is_partial: false, message: error }
        }
        found => found?,
    };
    let status = if found.is_partial { "PARTIAL" } else { "COMPLETE" };
    Ok(encoded(&headers, &found, || json!({ "trace": found.trace, "status": status, "message": found.message })))
}
