//! Spans as OpenTelemetry describes them.
//!
//! Every attribute is text or an integer, because Grafana's Jaeger data source cannot read the other types. Runners-up
//! and causes are attributes and not links, since a link needs the id of the other trace, which is not known here.

use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{self as otlp, ResourceSpans, ScopeSpans};
use reqpath_records::{Instance, Kind, PlacedSpan, Span, SpanId, Trace};
use rustc_hash::FxHashMap;

/// Each span, as its trace and its index there.
pub fn spans_of(traces: &[Trace]) -> impl Iterator<Item = (&Trace, usize)> {
    traces.iter().flat_map(|trace| (0..trace.spans.len()).map(move |index| (trace, index)))
}

/// One resource for each instance.
pub fn resource_spans<'a>(spans: impl IntoIterator<Item = (&'a Trace, usize)>) -> Vec<ResourceSpans> {
    let mut by_instance = FxHashMap::<Instance, Vec<otlp::Span>>::default();
    for (trace, index) in spans {
        by_instance.entry(trace.spans[index].span.instance).or_default().push(span(trace, index));
    }
    let scope = InstrumentationScope {
        name: "reqpath".into(),
        version: env!("CARGO_PKG_VERSION").into(),
        ..Default::default()
    };
    let resources = by_instance.into_iter().map(|(instance, spans)| ResourceSpans {
        resource: Some(Resource { attributes: resource_attributes(instance), ..Default::default() }),
        scope_spans: vec![ScopeSpans { scope: Some(scope.clone()), spans, ..Default::default() }],
        ..Default::default()
    });
    resources.collect()
}

pub fn resource_attributes(instance: Instance) -> Vec<KeyValue> {
    vec![
        text("service.name", instance.service()),
        text("service.instance.id", instance.name()),
        text("host.name", instance.host()),
    ]
}

/// An id of all zeros is invalid in OTLP, so it becomes all ones.
pub fn span_id(id: SpanId) -> SpanId {
    if id.0 == 0 { SpanId(u64::MAX) } else { id }
}

pub fn span(trace: &Trace, index: usize) -> otlp::Span {
    let placed = &trace.spans[index];
    let id_bytes = |placed: &PlacedSpan| span_id(placed.span.id).0.to_be_bytes().to_vec();
    let mut attributes = Vec::with_capacity(12);
    add_call(&mut attributes, &placed.span);
    add_placement(&mut attributes, placed);
    add_verdicts(&mut attributes, trace, index);
    otlp::Span {
        trace_id: trace.id.0.to_be_bytes().to_vec(),
        span_id: id_bytes(placed),
        parent_span_id: placed.parent.map_or(Vec::new(), |parent| id_bytes(&trace.spans[parent as usize])),
        name: placed.span.method.to_string(),
        kind: if placed.span.kind == Kind::Server { SpanKind::Server } else { SpanKind::Client }.into(),
        start_time_unix_nano: placed.start_ns.max(0) as u64,
        end_time_unix_nano: placed.last_ns().max(0) as u64,
        attributes,
        status: placed.span.failed().then(|| otlp::Status { code: StatusCode::Error.into(), message: String::new() }),
        ..Default::default()
    }
}

fn add_call(attributes: &mut Vec<KeyValue>, span: &Span) {
    attributes.extend([
        text("network.local.address", span.local.ip()),
        integer("network.local.port", span.local.port),
        text("network.peer.address", span.peer.ip()),
        integer("network.peer.port", span.peer.port),
    ]);
    let http = span.method.as_str().split_once(' ').filter(|(_, path)| path.starts_with('/'));
    if let Some((verb, path)) = http {
        let path_key = if span.kind == Kind::Server { "http.route" } else { "url.template" };
        attributes.extend([text("http.request.method", verb), text(path_key, path)]);
    }
    if span.status != 0 {
        attributes
            .push(integer(if http.is_some() { "http.response.status_code" } else { "reqpath.status" }, span.status));
    }
}

fn add_placement(attributes: &mut Vec<KeyValue>, placed: &PlacedSpan) {
    attributes.push(integer("reqpath.clock_offset_ns", placed.span.start_ns.saturating_sub(placed.start_ns)));
    let percent = |confidence: f32| (confidence * 100.0) as i64;
    if let Some(inference) = &placed.inference {
        attributes.push(integer("reqpath.confidence_percent", percent(inference.confidence)));
        let others =
            inference.runners_up.iter().map(|other| format!("{} {}%", other.parent, percent(other.confidence)));
        attributes.extend(list("reqpath.runners_up", others));
    }
    let unseen = [
        (placed.end_ns.is_none(), "end"),
        (placed.span.error.is_none(), "outcome"),
        (placed.unobserved_beyond, "callee"),
    ];
    attributes.extend(list(
        "reqpath.not_observed",
        unseen.into_iter().filter(|(is_so, _)| *is_so).map(|(_, what)| what.to_owned()),
    ));
}

fn add_verdicts(attributes: &mut Vec<KeyValue>, trace: &Trace, index: usize) {
    let first_failure = trace.first_failure.filter(|failure| failure.span as usize == index);
    attributes.extend(first_failure.map(|failure| text("reqpath.first_failure", failure.reason)));
    if index == 0 {
        attributes.extend(list("reqpath.incomplete", trace.reasons.iter().map(ToString::to_string)));
        attributes.extend(trace.caused_by.map(|cause| text("reqpath.caused_by", cause.span)));
    }
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

fn text(key: &str, value: impl ToString) -> KeyValue {
    attribute(key, Value::StringValue(value.to_string()))
}

fn integer(key: &str, value: impl Into<i64>) -> KeyValue {
    attribute(key, Value::IntValue(value.into()))
}

fn list(key: &str, items: impl Iterator<Item = String>) -> Option<KeyValue> {
    items.reduce(|all, item| all + ", " + &item).map(|all| text(key, all))
}
