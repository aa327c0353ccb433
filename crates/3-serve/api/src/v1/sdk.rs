//! The spans that OpenTelemetry's SDKs sent for a request, and the request that such spans are of.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use reqpath_otlp::parentage::Parentage;
use reqpath_otlp::proto::common::v1::KeyValue;
use reqpath_otlp::proto::trace::v1::status::StatusCode;
use reqpath_otlp::sdk::{Placement, Request, SdkSpan, SdkSpans, place, text_of};
use reqpath_records::{Kind, Labels, SECOND_NS, Span, SpanId, Trace, TraceId};
use reqpath_store::{Filter, Search};
use reqpath_traceql::{Comparison, Expr, Field, Spans};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::TraceView;
use crate::problem::Problem;
use crate::sources::Sources;

/// How far a root's corrected start may lie from the start of an SDK's span that no header ties to it.
const ROOT_WITHIN_NS: i64 = 3 * SECOND_NS;
/// An SDK's spans are looked for so long before and after a trace, as for callers with no agent and for later work.
const BESIDE_NS: i64 = 60 * SECOND_NS;
/// SDKs' traces for one request. There are several if some of its services pass no header on.
const TRACES_MAX: usize = 8;
/// With more, none is singled out.
const CANDIDATES_MAX: usize = 100;
const LOCATED_SPANS_MAX: usize = 3;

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

#[derive(Default)]
pub(crate) struct Placed {
    /// Each with the captured span that it belongs under, if that is known, and its depth there.
    pub spans: Vec<(SdkSpan, Option<SpanId>, usize)>,
    /// For the calls of which the SDKs tell: whether their parent in the trace is the right one.
    links: FxHashMap<SpanId, bool>,
}

impl Sources {
    fn sdk_spans(&self) -> Option<&dyn SdkSpans> {
        self.health().ok()?.sdk_spans().filter(|store| store.has_any())
    }

    pub(super) fn has_sdk_spans(&self) -> bool {
        self.sdk_spans().is_some()
    }

    /// Of any time.
    pub(crate) async fn sent_by_sdks(&self, id: TraceId) -> Result<Vec<SdkSpan>, Problem> {
        let Some(store) = self.sdk_spans() else { return Ok(Vec::new()) };
        store.of_trace(id, i64::MIN..=i64::MAX).await.map_err(out_of_reach)
    }

    /// The trace with the request that the first of these spans served.
    pub(super) async fn trace_served_by(&self, spans: &[SdkSpan]) -> Result<Option<Trace>, Problem> {
        for span in spans.iter().filter(|span| span.serves()).take(LOCATED_SPANS_MAX) {
            if let Some(trace) = self.trace_with(&span.request()).await? {
                return Ok(Some(trace));
            }
        }
        Ok(None)
    }

    /// The index knows services and hosts, but an SDK may name both otherwise than the agent does.
    async fn trace_with(&self, request: &Request) -> Result<Option<Trace>, Problem> {
        let names = [(Field::Service, &request.service), (Field::Label(Labels::HOST.into()), &request.host)];
        let named = Expr::Any(names.into_iter().filter_map(|(field, name)| Some(field.is(name.clone()?))).collect());
        let (port, ends_ns) = (request.peer_port.map(|port| Field::PeerPort.is(port)), request.captured_end_ns());
        let in_time = [
            Field::RawStart.compared(Comparison::AtMost, request.latest_captured_start_ns()),
            Field::RawEnd.compared(Comparison::AtLeast, *ends_ns.start()),
            Field::RawEnd.compared(Comparison::AtMost, *ends_ns.end()),
        ];
        for names in [Some(named)].into_iter().chain(port.is_some().then_some(None)) {
            let filter = Filter {
                from_ns: Some(request.start_ns - ROOT_WITHIN_NS),
                until_ns: Some(request.start_ns + ROOT_WITHIN_NS),
                query: Some(Spans::Filter(Expr::All(
                    names.into_iter().chain(port.clone()).chain(in_time.clone()).collect(),
                ))),
                ..Filter::default()
            };
            let found = self.traces.search(&Search { filter, limit: CANDIDATES_MAX, after: None }).await?.whole()?;
            let traces = self.traces.traces(&Vec::from_iter(found.traces.iter().map(|trace| trace.id))).await?;
            let spans = traces.iter().flat_map(|trace| trace.spans.iter().map(move |placed| (trace, &placed.span)));
            let fitting =
                Vec::from_iter(spans.filter(|it| request.fits(it.1)).map(|it| (request.distance_ns(it.1), it.0)));
            if !fitting.is_empty() {
                return Ok(request.sole_of(fitting).filter(|_| found.next.is_none()).cloned());
            }
        }
        Ok(None)
    }

    /// For the traces of one request.
    pub(crate) async fn placed_in(&self, family: &[Trace]) -> Result<Placed, Problem> {
        let Some(store) = self.sdk_spans() else { return Ok(Placed::default()) };
        let captured = Vec::from_iter(family.iter().flat_map(|trace| &trace.spans).map(|placed| &placed.span));
        let mut own = BTreeSet::from_iter(family.iter().filter_map(Trace::propagated_id));
        let passed_on = BTreeSet::from_iter(captured.iter().filter_map(|span| span.facts.trace_context.trace()));
        own.extend(self.begun_in(store, family, &passed_on).await?);
        let ids = Vec::from_iter(own.iter().chain(passed_on.difference(&own)).copied().take(TRACES_MAX));
        let times_ns = hull(captured.iter().map(|span| span.start_ns..=span.last_ns()), BESIDE_NS);
        let read = ids.iter().map(|&id| store.of_trace(id, times_ns.clone()));
        let sent = try_join_all(read).await.map_err(out_of_reach)?;
        let (mut placed, mut parentage) = (Placed::default(), Parentage::default());
        for (id, spans) in ids.iter().zip(&sent) {
            let placements = place(spans, &captured);
            parentage.add(*id, spans, &placements);
            // The rest of a trace that a wrong link has brought in is another request's.
            let kept = placements.into_iter().filter(|it| it.request.is_some() || own.contains(id));
            placed.spans.extend(kept.map(|Placement { span, request, depth }| {
                (spans[span].clone(), request.map(|at| captured[at].id), depth)
            }));
        }
        let mut first = 0;
        for trace in family {
            let calls = trace.spans.iter().filter(|it| it.inference.is_some());
            placed.links.extend(
                calls.filter_map(|it| Some((it.span.id, parentage.made(first + it.parent? as usize, &it.span)?))),
            );
            first += trace.spans.len();
        }
        Ok(placed)
    }

    /// The SDKs' traces that began in one of these requests and never sent a header.
    async fn begun_in(
        &self,
        store: &dyn SdkSpans,
        family: &[Trace],
        known: &BTreeSet<TraceId>,
    ) -> Result<Vec<TraceId>, Problem> {
        let is_bare = |span: &&Span| span.kind == Kind::Server && span.facts.trace_context.is_empty();
        let bare = Vec::from_iter(family[0].spans.iter().map(|placed| &placed.span).filter(is_bare));
        let Some(first) = bare.first() else { return Ok(Vec::new()) };
        let starts_ns = hull(bare.iter().map(|span| Request::starts_for(span)), 0);
        let near = |time_ns: i64| time_ns.clamp(first.start_ns - ROOT_WITHIN_NS, first.start_ns + ROOT_WITHIN_NS);
        let mut requests =
            store.first_requests(near(*starts_ns.start())..=near(*starts_ns.end())).await.map_err(out_of_reach)?;
        requests.retain(|request| !known.contains(&request.trace));
        let mut fitting =
            Vec::from_iter(requests.iter().filter_map(|it| Some((it.distance_ns(bare[it.sole_among(&bare)?]), it))));
        fitting.sort_by_key(|(distance_ns, _)| *distance_ns);
        let mut ids = Vec::new();
        for (_, request) in fitting.into_iter().take(LOCATED_SPANS_MAX) {
            // It may fit another trace's request as well or better.
            ids.extend(self.trace_with(request).await?.filter(|trace| trace.id == family[0].id).map(|_| request.trace));
        }
        Ok(ids)
    }
}

fn out_of_reach(cause: String) -> Problem {
    Problem::unavailable(format!("the spans from SDKs are out of reach: {cause}"))
}

fn hull(times_ns: impl Iterator<Item = RangeInclusive<i64>>, slack_ns: i64) -> RangeInclusive<i64> {
    let (first, last) = times_ns.fold((i64::MAX, i64::MIN), |all, it| (all.0.min(*it.start()), all.1.max(*it.end())));
    first.saturating_sub(slack_ns)..=last.saturating_add(slack_ns)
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
    pub(super) fn add_sdk_spans(&mut self, Placed { spans: placed, links }: &Placed) {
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
