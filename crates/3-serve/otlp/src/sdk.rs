//! The spans that OpenTelemetry's SDKs send, and which captured span each belongs under.
//!
//! An SDK's server span and the captured one are the same request, timed on the same clock. If it came with a trace's
//! header, the header names the SDK span's parent. If not, the caller's port and the times must single it out.

use std::ops::RangeInclusive;
use std::sync::Arc;

use async_trait::async_trait;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, InstrumentationScope, KeyValue};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use opentelemetry_proto::tonic::trace::v1::{self as otlp, TracesData};
use reqpath_records::{Kind, MILLISECOND_NS, Span, SpanId, TraceId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// JavaScript's SDK starts a span at a whole millisecond.
const START_SLACK_NS: i64 = 2 * MILLISECOND_NS;
/// A span ends some time before or after its response is written, and later still if its process is made to wait.
const END_SLACK_NS: i64 = 10 * MILLISECOND_NS;
const END_SLACK_WITH_PORT_NS: i64 = 500 * MILLISECOND_NS;
/// As the conventions have named them over time.
const PEER_PORT: [&str; 4] = ["network.peer.port", "net.sock.peer.port", "net.peer.port", "client.port"];
const STATUS: [&str; 2] = ["http.response.status_code", "http.status_code"];

/// Data out of reach is an error, never an absence.
#[async_trait]
pub trait SdkSpans: Send + Sync {
    /// A cluster that was never sent any pays nothing for them.
    fn has_any(&self) -> bool;

    /// In order of their starts. It looks at least at those that began in these times.
    async fn of_trace(&self, id: TraceId, start_ns: RangeInclusive<i64>) -> Result<Vec<SdkSpan>, String>;

    /// Those with which a trace began in these times.
    async fn first_requests(&self, start_ns: RangeInclusive<i64>) -> Result<Vec<Request>, String>;
}

#[derive(Clone, Debug)]
pub struct SdkSpan {
    pub resource: Arc<Resource>,
    pub scope: Arc<InstrumentationScope>,
    pub span: otlp::Span,
}

/// What an SDK's span tells of the request that it served. It is stored positionally.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    pub trace: TraceId,
    pub service: Option<String>,
    pub host: Option<String>,
    pub start_ns: i64,
    pub end_ns: i64,
    pub peer_port: Option<u16>,
    pub status: Option<u16>,
}

/// Where an SDK's span goes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Placement {
    /// An index into the SDKs' spans.
    pub span: usize,
    /// An index into the captured spans. `None` if no request is known to be the one.
    pub request: Option<usize>,
    /// Zero for the span that stands for the request.
    pub depth: usize,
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

fn find(attributes: &[KeyValue], keys: &[&str]) -> Option<String> {
    keys.iter().find_map(|key| attributes.iter().find(|it| it.key == *key)).map(|it| text_of(&it.value))
}

fn id_of(bytes: &[u8]) -> Option<SpanId> {
    Some(SpanId(u64::from_be_bytes(bytes.try_into().ok()?))).filter(|id| id.0 != 0)
}

fn serves(span: &otlp::Span) -> bool {
    matches!(span.kind(), SpanKind::Server | SpanKind::Consumer)
}

impl SdkSpan {
    /// In order of their starts, and without the doubles that retries bring.
    pub fn all_of(data: impl IntoIterator<Item = TracesData>) -> Vec<SdkSpan> {
        let (mut all, mut seen) = (Vec::new(), FxHashSet::default());
        for of_resource in data.into_iter().flat_map(|data| data.resource_spans) {
            let resource = Arc::new(of_resource.resource.unwrap_or_default());
            for of_scope in of_resource.scope_spans {
                let scope = Arc::new(of_scope.scope.unwrap_or_default());
                let new = of_scope.spans.into_iter().filter(|span| seen.insert(span.span_id.clone()));
                all.extend(new.map(|span| SdkSpan { resource: resource.clone(), scope: scope.clone(), span }));
            }
        }
        all.sort_by_key(|it| it.span.start_time_unix_nano);
        all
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

    /// Proxies and retries repeat a header, so of the requests that have it the one that fits best is taken.
    fn place_among(&self, captured: &[&Span]) -> Option<usize> {
        let request = self.request();
        let has_header = |span: &Span| {
            let context = span.facts.trace_context;
            span.kind == Kind::Server && context.trace() == Some(request.trace) && context.span() == self.parent()
        };
        let with_header = (0..captured.len()).filter(|&at| self.parent().is_some() && has_header(captured[at]));
        with_header.min_by_key(|&at| request.distance_ns(captured[at])).or_else(|| request.sole_among(captured))
    }
}

impl Request {
    pub fn of(resource: &Resource, span: &otlp::Span) -> Self {
        let number = |keys: &[&str]| find(&span.attributes, keys)?.parse().ok();
        let time_ns = |ns: u64| ns.min(i64::MAX as u64 / 2) as i64;
        Request {
            trace: TraceId(span.trace_id.as_slice().try_into().map_or(0, u128::from_be_bytes)),
            service: find(&resource.attributes, &["service.name"]),
            host: find(&resource.attributes, &["host.name"]),
            start_ns: time_ns(span.start_time_unix_nano),
            end_ns: time_ns(span.end_time_unix_nano),
            peer_port: number(&PEER_PORT),
            status: number(&STATUS),
        }
    }

    /// Whether its trace begins with this request, so that no header led to it.
    pub fn is_first(span: &otlp::Span) -> bool {
        serves(span) && id_of(&span.parent_span_id).is_none()
    }

    /// When the captured request must have ended, on its host's clock.
    pub fn captured_end_ns(&self) -> RangeInclusive<i64> {
        let slack_ns = if self.peer_port.is_some() { END_SLACK_WITH_PORT_NS } else { END_SLACK_NS };
        (self.end_ns - slack_ns).max(self.start_ns - START_SLACK_NS)..=self.end_ns + slack_ns
    }

    pub fn latest_captured_start_ns(&self) -> i64 {
        self.start_ns + START_SLACK_NS
    }

    /// When an SDK must have begun its span of this captured request.
    pub fn starts_for(captured: &Span) -> RangeInclusive<i64> {
        captured.start_ns.saturating_sub(START_SLACK_NS)..=captured.last_ns().saturating_add(START_SLACK_NS)
    }

    pub fn distance_ns(&self, captured: &Span) -> u64 {
        self.start_ns.abs_diff(captured.start_ns).saturating_add(self.end_ns.abs_diff(captured.last_ns()))
    }

    pub fn fits(&self, captured: &Span) -> bool {
        let is = |stated: &Option<String>, name: reqpath_records::Name| stated.as_deref() == Some(name.as_str());
        let is_named = is(&self.service, captured.instance.service()) || is(&self.host, captured.instance.host());
        captured.kind == Kind::Server
            && self.peer_port.map_or(is_named, |port| port == captured.peer.port)
            && self.status.is_none_or(|status| status == captured.status || captured.status == 0)
            && Request::starts_for(captured).contains(&self.start_ns)
            && self.captured_end_ns().contains(&captured.last_ns())
    }

    /// The requests of one connection follow each other, so with a port the nearest is the one, if it is clearly so.
    /// Without a port there must be no other.
    pub fn sole_among(&self, captured: &[&Span]) -> Option<usize> {
        let fitting = (0..captured.len()).filter(|&at| self.fits(captured[at]));
        self.sole_of(fitting.map(|at| (self.distance_ns(captured[at]), at)).collect())
    }

    /// The same among any candidates, each with its distance.
    pub fn sole_of<T>(&self, mut candidates: Vec<(u64, T)>) -> Option<T> {
        candidates.sort_by_key(|candidate| candidate.0);
        let is_clear = match &candidates[..] {
            [nearest, next, ..] => self.peer_port.is_some() && nearest.0 < next.0 / 2,
            _ => true,
        };
        candidates.into_iter().next().filter(|_| is_clear).map(|candidate| candidate.1)
    }
}

/// Every span once, depth first. A span goes where its parent does, unless it serves a request of its own.
pub fn place(spans: &[SdkSpan], captured: &[&Span]) -> Vec<Placement> {
    let ids = FxHashSet::from_iter(spans.iter().map(SdkSpan::id));
    let is_top = |span: &SdkSpan| span.serves() || span.parent().is_none_or(|parent| !ids.contains(&parent));
    let mut children = FxHashMap::<Option<SpanId>, Vec<usize>>::default();
    (0..spans.len())
        .filter(|&at| !is_top(&spans[at]))
        .for_each(|at| children.entry(spans[at].parent()).or_default().push(at));
    let (mut placements, mut is_placed) = (Vec::with_capacity(spans.len()), vec![false; spans.len()]);
    // The second pass finds spans that are their own ancestors.
    for top in (0..spans.len()).filter(|&at| is_top(&spans[at])).chain(0..spans.len()) {
        let request = (!is_placed[top] && spans[top].serves()).then(|| spans[top].place_among(captured)).flatten();
        let mut stack = vec![(top, 0)];
        while let Some((span, depth)) = stack.pop() {
            if !std::mem::replace(&mut is_placed[span], true) {
                placements.push(Placement { span, request, depth });
                stack.extend(
                    children.remove(&Some(spans[span].id())).into_iter().flatten().rev().map(|it| (it, depth + 1)),
                );
            }
        }
    }
    placements
}
