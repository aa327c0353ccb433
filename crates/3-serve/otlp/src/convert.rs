//! Spans as OpenTelemetry describes them.
//!
//! Every attribute is text or an integer, because Grafana's Jaeger data source cannot read the other types. Runners-up
//! and causes are attributes and not links, since a link needs the id of the other trace, which is not known here.

use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{self as otlp, ResourceSpans, ScopeSpans};
use reqpath_records::{Instance, Member, PlacedSpan, SpanId, Trace};
use reqpath_traceql::{self as traceql, Field, SpanKind, Tree};
use rustc_hash::FxHashMap;

use crate::Links;

/// Each span, as its trace and its index there.
pub fn spans_of(traces: &[Trace]) -> impl Iterator<Item = (&Trace, usize)> {
    traces.iter().flat_map(|trace| (0..trace.spans.len()).map(move |index| (trace, index)))
}

/// One resource for each instance.
pub fn resource_spans<'a>(spans: impl IntoIterator<Item = (&'a Trace, usize)>, links: &Links) -> Vec<ResourceSpans> {
    by_resource(spans, |trace, index| otlp::Span { links: links.of(trace.spans[index].span.id), ..span(trace, index) })
}

/// The same under the ids that the requests' headers carried, so that they join the traces which SDKs have sent.
pub fn resource_spans_as_propagated<'a>(
    spans: impl IntoIterator<Item = (&'a Trace, usize)>,
    links: &Links,
) -> Vec<ResourceSpans> {
    let mut ids = FxHashMap::default();
    by_resource(spans, |trace, index| {
        let own = &trace.spans[index].span;
        let mut span = otlp::Span { links: links.of(own.id), ..span(trace, index) };
        if let Some(id) = *ids.entry(trace.id).or_insert_with(|| trace.propagated_id()) {
            span.trace_id = id.0.to_be_bytes().into();
            if index == 0 {
                span.attributes.push(text("reqpath.trace_id", trace.id));
                let sender = trace.caused_by.map(|cause| span_id(cause.span)).or(own.facts.trace_context.span());
                span.parent_span_id = sender.map_or(Vec::new(), |sender| sender.0.to_be_bytes().into());
            }
        }
        span
    })
}

fn by_resource<'a>(
    spans: impl IntoIterator<Item = (&'a Trace, usize)>,
    mut convert: impl FnMut(&Trace, usize) -> otlp::Span,
) -> Vec<ResourceSpans> {
    let mut by_instance = FxHashMap::<Member, Vec<otlp::Span>>::default();
    for (trace, index) in spans {
        by_instance.entry(trace.spans[index].span.member()).or_default().push(convert(trace, index));
    }
    let scope = InstrumentationScope {
        name: "reqpath".into(),
        version: env!("CARGO_PKG_VERSION").into(),
        ..Default::default()
    };
    let resources = by_instance.into_iter().map(|(member, spans)| ResourceSpans {
        resource: Some(Resource { attributes: resource_attributes(member), ..Default::default() }),
        scope_spans: vec![ScopeSpans { scope: Some(scope.clone()), spans, ..Default::default() }],
        ..Default::default()
    });
    resources.collect()
}

pub fn instance_id(instance: Instance) -> String {
    Field::instance_id(instance)
}

pub fn resource_attributes(member: Member) -> Vec<KeyValue> {
    let label = |(key, value): (&str, _)| text(&Field::Label(key.into()).key(), value);
    let instance = member.instance;
    let names = [text("service.name", instance.service()), text("service.instance.id", instance_id(instance))];
    names.into_iter().chain(member.labels().map(label)).collect()
}

/// An id of all zeros is invalid in OTLP, so it becomes all ones.
pub fn span_id(id: SpanId) -> SpanId {
    if id.0 == 0 { SpanId(u64::MAX) } else { id }
}

pub fn span(trace: &Trace, index: usize) -> otlp::Span {
    let placed = &trace.spans[index];
    let id_bytes = |placed: &PlacedSpan| span_id(placed.span.id).0.to_be_bytes().to_vec();
    let tree = Tree::new(trace);
    let (node, mut attributes) = (tree.node(index), Vec::with_capacity(16));
    attributes.extend(Field::EXPORTED.iter().filter_map(|field| of_value(|| field.key(), field.read(&node))));
    let kind = match node.kind() {
        SpanKind::Unspecified => otlp::span::SpanKind::Unspecified,
        SpanKind::Internal => otlp::span::SpanKind::Internal,
        SpanKind::Server => otlp::span::SpanKind::Server,
        SpanKind::Client => otlp::span::SpanKind::Client,
        SpanKind::Producer => otlp::span::SpanKind::Producer,
        SpanKind::Consumer => otlp::span::SpanKind::Consumer,
    };
    otlp::Span {
        trace_id: trace.id.0.to_be_bytes().to_vec(),
        span_id: id_bytes(placed),
        parent_span_id: placed.parent.map_or(Vec::new(), |parent| id_bytes(&trace.spans[parent as usize])),
        name: placed.span.method.to_string(),
        kind: kind.into(),
        start_time_unix_nano: placed.start_ns.max(0) as u64,
        end_time_unix_nano: placed.last_ns().max(0) as u64,
        attributes,
        status: placed.span.failed().then(|| otlp::Status { code: StatusCode::Error.into(), message: String::new() }),
        ..Default::default()
    }
}

/// A duration or a keyword becomes text. `None` for a missing value, whose key is not worked out.
pub fn of_value<Key: AsRef<str>>(key: impl FnOnce() -> Key, value: traceql::Value) -> Option<KeyValue> {
    let value = match value {
        traceql::Value::Nil => return None,
        traceql::Value::Bool(flag) => Value::BoolValue(flag),
        traceql::Value::Int(whole) => Value::IntValue(whole),
        traceql::Value::Float(number) => Value::DoubleValue(number),
        traceql::Value::Text(text) => Value::StringValue(text.into_owned()),
        other => Value::StringValue(other.to_string()),
    };
    Some(attribute(key().as_ref(), value))
}

fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..Default::default() }
}

pub fn text(key: &str, value: impl ToString) -> KeyValue {
    attribute(key, Value::StringValue(value.to_string()))
}

pub fn texts(key: &str, items: Vec<String>) -> KeyValue {
    let values = items.into_iter().map(|item| AnyValue { value: Some(Value::StringValue(item)) }).collect();
    attribute(key, Value::ArrayValue(ArrayValue { values }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What follows the addresses, as `key=value`.
    fn described(method: &str, port: u16, status: u16, failed: bool) -> String {
        described_with("", method, port, status, failed)
    }

    fn described_with(facts: &str, method: &str, port: u16, status: u16, failed: bool) -> String {
        let record = format!(
            r#"{{{facts}"id":"0000000000000001","host":"h","service":"s","instance":"i","kind":"client","method":"{method}",
            "start_ns":1,"end_ns":2,"local":"10.0.0.1:9","peer":"10.0.0.2:{port}","seq":1,"status":{status},"error":{failed}}}"#
        );
        let mut trace = failed_with_shared_call();
        trace.spans[0].span = serde_json::from_str::<reqpath_records::Record>(&record).unwrap().span;
        let mut attributes = span(&trace, 0).attributes;
        attributes.retain(|it| !it.key.starts_with("reqpath.") || it.key == "reqpath.status");
        let port = attribute("server.port", Value::IntValue(port.into()));
        assert_eq!(attributes[4..6], [text("server.address", "10.0.0.2"), port]);
        let describe = |attribute: &KeyValue| match attribute.value.as_ref().and_then(|value| value.value.as_ref()) {
            Some(Value::StringValue(text)) => format!("{}={text}", attribute.key),
            Some(Value::IntValue(number)) => format!("{}={number}", attribute.key),
            other => panic!("{other:?}"),
        };
        attributes[6..].iter().map(describe).collect::<Vec<_>>().join(" ")
    }

    fn failed_with_shared_call() -> Trace {
        let line = r#"{"trace_id":"00000000000000000000000000000001","state":"complete","first_failure":null,
            "failed_with":{"request":"0000000000000001","call":"0000000000000008"},
            "first_failure_reason":"shared_call","first_failure_confidence":1,
            "spans":[{"id":"0000000000000001","parent":null,"host":"h","service":"s","instance":"i","kind":"server",
            "method":"GET /","start_ns":1,"end_ns":2,"raw_start_ns":1,"raw_end_ns":2,"local":"10.0.0.1:80",
            "peer":"10.0.0.2:9","seq":1,"status":500,"error":true}]}"#;
        serde_json::from_str::<reqpath_records::TraceLine>(line).unwrap().try_into().unwrap()
    }

    #[test]
    fn a_request_that_waited_for_a_shared_call_is_not_the_first_failure() {
        let mut attributes = span(&failed_with_shared_call(), 0).attributes;
        let verdicts = ["failed_with", "first_failure", "incomplete", "notes", "caused_by"];
        attributes.retain(|it| it.key.strip_prefix("reqpath.").is_some_and(|key| verdicts.contains(&key)));
        assert_eq!(attributes, [text("reqpath.failed_with", "0000000000000008")]);
    }

    #[test]
    fn an_export_joins_the_trace_that_the_request_s_header_named() {
        let mut traces = [failed_with_shared_call()];
        let exported = |traces: &[Trace]| {
            resource_spans_as_propagated(spans_of(traces), &Links::default())
                .remove(0)
                .scope_spans
                .remove(0)
                .spans
                .remove(0)
        };
        assert_eq!(exported(&traces), span(&traces[0], 0));
        let context = reqpath_records::TraceContext::new(Some(reqpath_records::TraceId(7)), Some(SpanId(9)));
        traces[0].spans[0].span.facts.trace_context = context;
        let root = exported(&traces);
        assert_eq!((root.trace_id[15], root.parent_span_id[7]), (7, 9));
        assert_eq!(root.attributes.last(), Some(&text("reqpath.trace_id", traces[0].id)));
    }

    #[test]
    fn a_stated_protocol_outranks_name_and_port() {
        for (facts, method, expected) in [
            (
                r#""protocol":"mysql","statement":"SELECT ?","#,
                "SELECT orders",
                "db.system.name=mysql db.operation.name=SELECT db.collection.name=orders db.query.text=SELECT ?",
            ),
            (
                r#""protocol":"kafka","exchange":"send","#,
                "send orders",
                "messaging.system=kafka messaging.operation.name=send messaging.operation.type=send \
                messaging.destination.name=orders",
            ),
            (
                r#""protocol":"fastcgi","#,
                "POST /graphql GetOrder",
                "http.request.method=POST url.template=/graphql graphql.operation.name=GetOrder",
            ),
            (r#""protocol":"dns","#, "example.com", "dns.question.name=example.com"),
            (r#""protocol":"redis","exchange":"unread","#, "unreadable", ""),
        ] {
            assert_eq!(described_with(facts, method, 5432, 0, false), expected);
        }
    }

    #[test]
    fn each_protocol_gets_its_conventional_attributes() {
        let rpc = "rpc.system.name=grpc rpc.method=shop.Cart/Add";
        let cases = [
            (("/shop.Cart/Add", 9000, 0, false), format!("{rpc} rpc.response.status_code=OK")),
            (("/shop.Cart/Add", 9000, 0, true), format!("{rpc} error.type=_OTHER")),
            (
                ("/shop.Cart/Add", 9000, 16, false),
                format!("{rpc} rpc.response.status_code=UNAUTHENTICATED reqpath.status=16"),
            ),
            (("GET", 80, 503, true), "http.request.method=GET http.response.status_code=503 error.type=503".into()),
            (("GET", 7000, 0, false), "db.system.name=redis db.operation.name=GET".into()),
            (("SET", 5432, 0, false), "db.system.name=postgresql db.operation.name=SET".into()),
            (("SELECT", 7000, 0, false), "db.system.name=other_sql db.operation.name=SELECT".into()),
            (("TLS", 5432, 0, false), String::new()),
        ];
        for ((method, port, status, failed), expected) in cases {
            assert_eq!(described(method, port, status, failed), expected);
        }
        assert!(
            described("INSERT", 3306, 1062, true)
                .contains("=mysql db.operation.name=INSERT db.response.status_code=1062")
        );
    }
}
