//! The spans that OpenTelemetry's SDKs send.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::{self as otlp, TracesData};
use reqpath_records::{SpanId, TraceId};
use rustc_hash::FxHashSet;

use crate::fit::Request;

#[async_trait]
pub trait SdkSpans: Send + Sync {
    /// A cluster that was never sent any pays nothing for them.
    fn has_any(&self) -> bool;

    /// Of any time, in order of their starts. If not all can be read, those near these times are.
    async fn of_traces(&self, ids: &[TraceId], near_ns: RangeInclusive<i64>) -> Found<SdkSpan>;

    /// The requests that SDKs began to serve in any of these times.
    async fn first_requests(
        &self,
        starts_ns: &[RangeInclusive<i64>],
        is_wanted: &(dyn for<'r> Fn(&'r Request) -> bool + Sync),
    ) -> Found<Request>;
}

pub struct Found<T> {
    pub all: Vec<T>,
    /// Why there may be more.
    pub lacks: Option<String>,
}

impl<T> Default for Found<T> {
    fn default() -> Self {
        Found { all: Vec::new(), lacks: None }
    }
}

#[derive(Clone, Debug)]
pub struct SdkSpan {
    pub resource: Arc<Resource>,
    pub scope: Arc<InstrumentationScope>,
    pub span: otlp::Span,
}

pub fn text_of(value: &Option<AnyValue>) -> String {
    let joined = |items: Vec<String>| items.join(", ");
    match value.as_ref().and_then(|value| value.value.as_ref()) {
        Some(Value::StringValue(text)) => text.clone(),
        Some(Value::BoolValue(flag)) => flag.to_string(),
        Some(Value::IntValue(whole)) => whole.to_string(),
        Some(Value::DoubleValue(number)) => number.to_string(),
        Some(Value::BytesValue(bytes)) => format!("{} bytes", bytes.len()),
        Some(Value::ArrayValue(it)) => {
            format!("[{}]", joined(it.values.iter().map(|it| text_of(&Some(it.clone()))).collect()))
        }
        Some(Value::KvlistValue(it)) => {
            format!(
                "{{{}}}",
                joined(it.values.iter().map(|it| format!("{}: {}", it.key, text_of(&it.value))).collect())
            )
        }
        _ => String::new(),
    }
}

/// Of the first of these keys that is there.
pub(crate) fn text_at(attributes: &[KeyValue], keys: &[&str]) -> Option<String> {
    keys.iter().find_map(|key| attributes.iter().find(|it| it.key == *key)).map(|it| text_of(&it.value))
}

pub(crate) fn id_of(bytes: &[u8]) -> Option<SpanId> {
    Some(SpanId(u64::from_be_bytes(bytes.try_into().ok()?))).filter(|id| id.0 != 0)
}

pub(crate) fn trace_of(span: &otlp::Span) -> TraceId {
    TraceId(span.trace_id.as_slice().try_into().map_or(0, u128::from_be_bytes))
}

pub(crate) fn serves(span: &otlp::Span) -> bool {
    matches!(span.kind(), SpanKind::Server | SpanKind::Consumer)
}

impl SdkSpan {
    /// In order of their starts, and without the doubles that retries bring. An id alone makes no double, as B3 gives
    /// one to both sides of a call.
    pub fn all_of(data: impl IntoIterator<Item = TracesData>) -> Vec<SdkSpan> {
        let (mut all, mut seen) = (Vec::new(), FxHashSet::default());
        for of_resource in data.into_iter().flat_map(|data| data.resource_spans) {
            let resource = Arc::new(of_resource.resource.unwrap_or_default());
            let service: Option<Arc<str>> = text_at(&resource.attributes, &["service.name"]).map(Arc::from);
            for of_scope in of_resource.scope_spans {
                let scope = Arc::new(of_scope.scope.unwrap_or_default());
                let key = |it: &otlp::Span| {
                    (trace_of(it), id_of(&it.span_id), it.kind, it.start_time_unix_nano, service.clone())
                };
                let new = of_scope.spans.into_iter().filter(|span| seen.insert(key(span)));
                all.extend(new.map(|span| SdkSpan { resource: resource.clone(), scope: scope.clone(), span }));
            }
        }
        all.sort_by_key(|it| it.span.start_time_unix_nano);
        all
    }

    pub fn trace(&self) -> TraceId {
        trace_of(&self.span)
    }

    pub fn id(&self) -> SpanId {
        id_of(&self.span.span_id).unwrap_or(SpanId(0))
    }

    pub fn parent(&self) -> Option<SpanId> {
        id_of(&self.span.parent_span_id)
    }

    pub fn request(&self) -> Request {
        Request::of(&self.resource, &self.span)
    }

    pub fn serves(&self) -> bool {
        serves(&self.span)
    }
}
