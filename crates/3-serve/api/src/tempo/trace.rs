//! One request, with its timed-out and queued parts and its SDKs' spans in place.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use prost::Message;
use reqpath_otlp::placement::make_ids_distinct;
use reqpath_otlp::proto::resource::v1::Resource;
use reqpath_otlp::proto::trace::v1::{ResourceSpans, ScopeSpans, Status, TracesData};
use reqpath_otlp::sdk::SdkSpan;
use reqpath_otlp::{Links, resource_spans, span_id, spans_of, text};
use reqpath_platform::question;
use reqpath_records::{SpanId, Trace, TraceId};
use rustc_hash::FxHashMap;
use serde::Serialize;

use super::Answer;
use crate::HashKeys;
use crate::jaeger::{trace_id, warnings};
use crate::problem::{Path, Problem};
use crate::reads::shown_bytes;
use crate::sources::{Shared, Sources};
use crate::v1::{Placed, TraceView, family_of};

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

#[derive(Serialize)]
struct FoundInJson<'a> {
    trace: &'a Option<TracesData>,
    status: &'a str,
    message: &'a str,
}

fn bytes(id: SpanId) -> Vec<u8> {
    span_id(id).0.to_be_bytes().into()
}

async fn find(sources: &Sources, keys: &HashKeys, id: &str) -> Result<Found, Problem> {
    let id = trace_id(id)?;
    let family = match sources.trace(id, keys).await {
        Err(absent) if absent.status == StatusCode::NOT_FOUND => {
            let mut sent = sources.sent_by_sdks(id).await?;
            make_ids_distinct(&mut sent.all);
            let (resource_spans, is_partial) = (by_resource(sent.all), sent.lacks.is_some());
            let notes = ["No captured request is known to be this one.".into()].into_iter().chain(sent.lacks);
            let message = Vec::from_iter(notes).join(" ");
            return if resource_spans.is_empty() {
                Err(absent)
            } else {
                Ok(Found::of(resource_spans, id, is_partial, message))
            };
        }
        trace => family_of(sources, trace?).await,
    };
    // It is converted to a view and then to OTLP.
    question::charge_patiently(shown_bytes(&family.traces[0])).await?;
    let (view, mut notes) = (family.view(), warnings(&family.traces[0]));
    notes.extend(view.parts_left_out.then(|| "Linked traces may be missing.".into()));
    let placed = sources.placed_in(&family.traces, id).await;
    notes.extend(placed.lacks.clone());
    let is_partial = view.parts_left_out || !family.traces[0].is_complete() || placed.lacks.is_some();
    let mut sent = placed.spans.iter().map(|(span, ..)| span.trace());
    let id = sent.clone().find(|&it| it == id).or(view.propagated_id).or(sent.next()).unwrap_or(view.id);
    Ok(Found::of(one_tree(&family.traces, &view, placed), id, is_partial, notes.join(" ")))
}

/// An SDK's span of a request goes under the captured one, and a captured call under the SDK's span that it was sent in.
fn one_tree(traces: &[Trace], view: &TraceView, Placed { spans: placed, .. }: Placed) -> Vec<ResourceSpans> {
    let (mut spans, places): (Vec<_>, Vec<_>) =
        placed.into_iter().map(|(span, request, depth)| (span, (request, depth))).unzip();
    make_ids_distinct(&mut spans);
    let placed = Vec::from_iter(spans.into_iter().zip(places).map(|(span, (request, depth))| (span, request, depth)));
    let sent = FxHashMap::from_iter(placed.iter().map(|(span, request, _)| (span.id(), *request)));
    let captured = traces.iter().flat_map(|trace| &trace.spans).map(|placed| &placed.span);
    let senders = FxHashMap::from_iter(captured.filter_map(|it| Some((it.id, it.facts.trace_context.span()?))));
    let parents = FxHashMap::from_iter(view.spans.iter().filter_map(|span| {
        let request = span.parent.map(|parent| view.spans[parent].id);
        let sender = senders.get(&span.id).copied().filter(|sender| sent.get(sender) == Some(&request));
        Some((bytes(span.id), sender.or(request)?))
    }));
    let mut all = resource_spans(spans_of(traces), &Links::default());
    for span in all.iter_mut().flat_map(|it| &mut it.scope_spans).flat_map(|it| &mut it.spans) {
        span.parent_span_id = parents.get(&span.span_id).map_or(Vec::new(), |&parent| bytes(parent));
    }
    let offsets_ns = FxHashMap::from_iter(view.spans.iter().map(|span| (span.id, span.clock_offset_ns)));
    all.extend(by_resource(placed.into_iter().map(|(mut sdk, request, depth)| {
        let (span, offset_ns) = (&mut sdk.span, request.and_then(|id| offsets_ns.get(&id).copied()).unwrap_or(0));
        let times_ns = span.events.iter_mut().map(|event| &mut event.time_unix_nano);
        for time_ns in times_ns.chain([&mut span.start_time_unix_nano, &mut span.end_time_unix_nano]) {
            *time_ns = time_ns.saturating_sub_signed(offset_ns);
        }
        request.filter(|_| depth == 0).into_iter().for_each(|request| span.parent_span_id = bytes(request));
        sdk
    })));
    all
}

/// Spans that came together share their resource and scope again, which can be far larger than a span.
fn by_resource(spans: impl IntoIterator<Item = SdkSpan>) -> Vec<ResourceSpans> {
    let (mut all, mut resources, mut scopes) = (Vec::new(), FxHashMap::default(), FxHashMap::default());
    for SdkSpan { resource, scope, span } in spans {
        let place = resources.entry(Arc::as_ptr(&resource)).or_insert_with(|| {
            let mut own = Resource::clone(&resource);
            // Grafana drops the spans of a resource with no attributes.
            own.attributes.extend(own.attributes.is_empty().then(|| text("service.name", "unknown_service")));
            all.push(ResourceSpans { resource: Some(own), ..ResourceSpans::default() });
            all.len() - 1
        });
        let of_resource = &mut all[*place].scope_spans;
        let place = scopes.entry((*place, Arc::as_ptr(&scope))).or_insert_with(|| {
            of_resource.push(ScopeSpans { scope: Some((*scope).clone()), ..ScopeSpans::default() });
            of_resource.len() - 1
        });
        of_resource[*place].spans.push(span);
    }
    all
}

impl Found {
    fn of(mut resource_spans: Vec<ResourceSpans>, id: TraceId, is_partial: bool, message: String) -> Self {
        for span in resource_spans.iter_mut().flat_map(|it| &mut it.scope_spans).flat_map(|it| &mut it.spans) {
            span.trace_id = id.0.to_be_bytes().into();
            // Grafana reads it unchecked.
            span.status.get_or_insert_with(Status::default);
        }
        Found { trace: Some(TracesData { resource_spans }), is_partial, message }
    }
}

fn encoded(headers: &HeaderMap, message: &impl Message, json: impl Serialize) -> Response {
    match headers.get(ACCEPT).is_some_and(|accept| accept == PROTOBUF) {
        true => ([(CONTENT_TYPE, PROTOBUF)], message.encode_to_vec()).into_response(),
        false => Json(json).into_response(),
    }
}

pub(super) async fn bare(State(sources): Shared, keys: HashKeys, headers: HeaderMap, Path(id): Path<String>) -> Answer {
    let trace = find(&sources, &keys, &id).await?.trace.unwrap_or_default();
    Ok(encoded(&headers, &trace, BTreeMap::from([("batches", &trace.resource_spans)])))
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
    Ok(encoded(&headers, &found, FoundInJson { trace: &found.trace, status, message: &found.message }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_that_came_together_share_one_copy_of_their_resource() {
        let of = |name: &str| ResourceSpans {
            resource: Some(Resource { attributes: vec![text("service.name", name)], ..Resource::default() }),
            scope_spans: vec![ScopeSpans::default(); 2],
            ..ResourceSpans::default()
        };
        let mut sent = vec![of("a"), of("b")];
        for number in 0..100u8 {
            let spans = &mut sent[usize::from(number % 2)].scope_spans[usize::from(number / 2 % 2)].spans;
            let span = spans.push_mut(Default::default());
            (span.span_id, span.start_time_unix_nano) = (vec![number + 1; 8], number.into());
        }
        sent.iter_mut().flat_map(|it| &mut it.scope_spans).for_each(|it| it.scope = Some(Default::default()));
        assert_eq!(by_resource(SdkSpan::all_of([TracesData { resource_spans: sent.clone() }])), sent);
    }
}
