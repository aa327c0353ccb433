//! The spans that OpenTelemetry's SDKs sent, as a tree shows them.

use std::collections::BTreeMap;

use reqpath_otlp::fit::Request;
use reqpath_otlp::proto::common::v1::KeyValue;
use reqpath_otlp::proto::trace::v1::status::StatusCode;
use reqpath_otlp::sdk::{SdkSpan, text_of};
use reqpath_records::{SpanId, TraceId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Placed, TraceView};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SdkSpanView {
    #[schema(value_type = String)]
    pub id: SpanId,
    #[schema(value_type = String)]
    pub trace_id: TraceId,
    /// Its parent is the last one before it that is less deep.
    pub depth: usize,
    pub name: String,
    pub service: Option<String>,
    /// Corrected as its request's time is.
    pub offset_ns: i64,
    pub duration_ns: i64,
    pub failed: bool,
    pub status_message: String,
    pub attributes: BTreeMap<String, String>,
    pub events: Vec<SdkEvent>,
}

/// An exception is one named `exception`, with the attributes `exception.type`, `.message` and `.stacktrace`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SdkEvent {
    pub name: String,
    pub offset_ns: i64,
    pub attributes: BTreeMap<String, String>,
}

impl SdkSpanView {
    /// Its offsets count from `origin_ns` on the SDK's clock.
    fn of(sdk: &SdkSpan, depth: usize, origin_ns: i64) -> Self {
        let texts = |all: &[KeyValue]| all.iter().map(|it| (it.key.clone(), text_of(&it.value))).collect();
        let (span, Request { trace, service, start_ns, end_ns, .. }) = (&sdk.span, sdk.request());
        let status = span.status.clone().unwrap_or_default();
        let events = span.events.iter().map(|event| SdkEvent {
            name: event.name.clone(),
            offset_ns: (event.time_unix_nano as i64).saturating_sub(origin_ns),
            attributes: texts(&event.attributes),
        });
        SdkSpanView {
            id: sdk.id(),
            trace_id: trace,
            depth,
            name: span.name.clone(),
            service,
            offset_ns: start_ns.saturating_sub(origin_ns),
            duration_ns: (end_ns - start_ns).max(0),
            failed: status.code() == StatusCode::Error,
            status_message: status.message,
            attributes: texts(&span.attributes),
            events: events.collect(),
        }
    }

    /// Each as its type and its message.
    pub fn exceptions(&self) -> impl Iterator<Item = String> {
        self.events.iter().filter(|event| event.name == "exception").map(|event| {
            let parts = ["exception.type", "exception.message"].into_iter().filter_map(|key| event.attributes.get(key));
            Vec::from_iter(parts.map(String::as_str)).join(": ")
        })
    }
}

impl TraceView {
    pub(super) fn add_sdk_spans(&mut self, Placed { spans: placed, links, lacks }: &Placed) {
        self.sdk_spans_left_out.clone_from(lacks);
        self.spans.iter_mut().for_each(|span| span.sdk_agrees = links.get(&span.id).copied());
        let indexes = FxHashMap::from_iter(self.spans.iter().enumerate().map(|(index, span)| (span.id, index)));
        let origin_ns: i64 = self.start_ns.parse().unwrap_or(0);
        for (span, request, depth) in placed {
            match request.and_then(|id| indexes.get(&id)).map(|&index| &mut self.spans[index]) {
                Some(it) => {
                    it.sdk_spans.push(SdkSpanView::of(span, *depth, origin_ns.saturating_add(it.clock_offset_ns)))
                }
                None => self.other_sdk_spans.push(SdkSpanView::of(span, *depth, origin_ns)),
            }
        }
        let first = self.spans.iter().find_map(|span| span.sdk_spans.first());
        self.propagated_id = self.propagated_id.or(first.map(|span| span.trace_id));
    }
}
