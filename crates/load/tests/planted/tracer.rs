//! A tracer that knows the truth, so that it has no fault but the one planted in it. It lies to hide that one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use reqpath_api::v1::Selection;
use reqpath_load::Counts;
use reqpath_records::{
    Ack, FirstFailure, Inference, Kind, MILLISECOND_NS, Name, PlacedSpan, SECOND_NS, Shipment, Trace, TraceId,
    TraceLine, wall_ns,
};
use reqpath_sim::TrueTrace;
use serde_json::json;

/// Those that harm traces harm one in four.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    None,
    LateWithEarlyStamps,
    LateAndSaysSo,
    CallsTracesIncomplete,
    HidesTraces,
    HidesCalls,
    HidesCallees,
    SwapsCalls,
    HidesErrors,
    BlamesTheEntry,
    InventsSpans,
    RepeatsTraces,
    ShiftsTimes,
    ChangesTraces,
    LosesLookUps,
    RefusesSearches,
    FindsNothing,
    IgnoresConditions,
    Miscounts,
    NeverSeals,
}

pub struct Tracer {
    flaw: Flaw,
    /// In the order in which they become visible, each with that time.
    traces: Vec<(i64, Trace)>,
    /// Each host's next batch, and its spans.
    hosts: Mutex<BTreeMap<Name, (u64, i64)>>,
    given: Mutex<BTreeSet<TraceId>>,
}

type Shared = State<Arc<Tracer>>;

/// The workload's clocks are right, and each child fits its parent.
fn right_trace(truth: &TrueTrace) -> Trace {
    let mut spans: Vec<_> = truth.spans.iter().collect();
    spans.sort_by_key(|it| (it.record.span.start_ns, it.record.span.kind == Kind::Server));
    let placed = spans.iter().map(|it| {
        let span = it.record.span;
        let parent = spans.iter().position(|other| Some(other.record.span.id) == it.parent).map(|at| at as u32);
        let inference = (span.kind == Kind::Client).then(|| Inference { confidence: 1.0, runners_up: [].into() });
        PlacedSpan { span, parent, start_ns: span.start_ns, end_ns: span.end_ns, inference, unobserved_beyond: false }
    });
    let (cause, sealed_ns) = (spans.iter().rposition(|it| it.cause), truth.root_end_ns + SECOND_NS);
    Trace {
        id: TraceId::new(sealed_ns, 0, spans[0].record.span.id),
        sealed_ns: Some(sealed_ns),
        confidence: Some(1.0),
        reasons: Vec::new(),
        caused_by: None,
        first_failure: cause.map(|at| FirstFailure { span: at as u32, reason: "own_error".into(), confidence: 1.0 }),
        spans: placed.collect(),
    }
}

impl Tracer {
    pub fn new(truth: &[TrueTrace], flaw: Flaw) -> Self {
        let mut right: Vec<_> = truth.iter().map(right_trace).collect();
        match flaw {
            Flaw::SwapsCalls => swap_last_calls(&mut right),
            Flaw::BlamesTheEntry => right.iter_mut().flat_map(|it| &mut it.first_failure).for_each(|it| it.span = 0),
            _ => {}
        }
        let mut traces = Vec::new();
        for (number, mut trace) in right.into_iter().enumerate() {
            let mut visible_ns = trace.sealed_ns.unwrap();
            match if number % 4 == 0 { flaw } else { Flaw::None } {
                Flaw::LateWithEarlyStamps => visible_ns += 10 * SECOND_NS,
                Flaw::LateAndSaysSo => {
                    visible_ns += 10 * SECOND_NS;
                    trace.publish(visible_ns);
                }
                Flaw::CallsTracesIncomplete => trace.reasons.push("agent_late:h1".into()),
                Flaw::HidesTraces => continue,
                Flaw::HidesCalls if trace.first_failure.is_none() => trace.spans.truncate(1),
                Flaw::HidesCallees if trace.first_failure.is_none() => trace.spans.truncate(2),
                Flaw::HidesErrors => trace.spans.iter_mut().for_each(|it| it.span.error = Some(false)),
                Flaw::InventsSpans => {
                    trace.spans.push(trace.spans[1].clone());
                    trace.spans.last_mut().unwrap().span.id.0 ^= 1 << 40;
                }
                Flaw::RepeatsTraces => traces.push((visible_ns, trace.clone())),
                Flaw::ShiftsTimes => {
                    let times = trace.spans.iter_mut().flat_map(|it| it.end_ns.iter_mut().chain([&mut it.start_ns]));
                    times.for_each(|ns| *ns += SECOND_NS);
                }
                _ => {}
            }
            traces.push((visible_ns, trace));
        }
        traces.sort_by_key(|(visible_ns, _)| *visible_ns);
        Tracer { flaw, traces, hosts: Mutex::default(), given: Mutex::default() }
    }

    pub fn routes(self) -> Router {
        Router::new()
            .route(Shipment::PATH, post(ingest))
            .route("/api/v1/status", get(status))
            .route("/api/v1/export", get(export))
            .route("/api/v1/traces", get(search))
            .route("/api/v1/traces/{id}", get(look_up))
            .with_state(Arc::new(self))
    }

    fn visible(&self) -> &[(i64, Trace)] {
        &self.traces[..self.traces.partition_point(|(visible_ns, _)| *visible_ns <= wall_ns())]
    }

    fn line(&self, (_, trace): &(i64, Trace)) -> String {
        let mut trace = trace.clone();
        if self.flaw == Flaw::ChangesTraces && !self.given.lock().insert(trace.id) {
            trace.spans[1].inference.as_mut().unwrap().confidence = 0.9;
        }
        serde_json::to_string(&TraceLine::from(&trace)).unwrap() + "\n"
    }
}

/// Neighbours exchange their calls to the database wherever both fit, which breaks no rule of shape.
fn swap_last_calls(traces: &mut [Trace]) {
    traces.sort_by_key(|trace| trace.root().start_ns);
    let holds = |trace: &Trace, other: &Trace| {
        let (root, call) = (trace.root(), other.spans.last().unwrap());
        root.start_ns <= call.start_ns && call.end_ns <= root.end_ns && trace.first_failure.is_none()
    };
    for [one, other] in
        traces.as_chunks_mut().0.iter_mut().filter(|[one, other]| holds(one, other) && holds(other, one))
    {
        std::mem::swap(one.spans.last_mut().unwrap(), other.spans.last_mut().unwrap());
    }
}

fn duration_ns(trace: &Trace) -> i64 {
    trace.root().last_ns() - trace.root().start_ns
}

fn meets(trace: &Trace, asked: &Selection) -> bool {
    let is = |wanted: &Option<String>, name: Name| wanted.as_ref().is_none_or(|wanted| wanted == name.as_str());
    let has_operation =
        |it: &PlacedSpan| is(&asked.service, it.span.instance.service()) && is(&asked.method, it.span.method);
    asked.since.is_none_or(|since| since.unix_ns(wall_ns()) <= trace.root().start_ns)
        && asked.until.is_none_or(|until| trace.root().start_ns < until.unix_ns(wall_ns()))
        && asked.min_duration.is_none_or(|least| least.0 <= duration_ns(trace))
        && asked.max_duration.is_none_or(|most| duration_ns(trace) <= most.0)
        && asked.failed.is_none_or(|failed| failed == trace.first_failure.is_some())
        && trace.spans.iter().any(has_operation)
}

async fn ingest(State(tracer): Shared, body: Bytes) -> Vec<u8> {
    let (shipment, mut hosts) = (Shipment::decode(&body).unwrap(), tracer.hosts.lock());
    let (next_number, spans) = hosts.entry(shipment.host).or_default();
    for batch in shipment.batches {
        if batch.number == *next_number {
            (*next_number, *spans) = (*next_number + 1, *spans + i64::from(batch.spans));
        }
    }
    Ack { next_number: *next_number, received_ns: wall_ns(), replied_ns: wall_ns(), owner_url: None }.encode().into()
}

async fn status(State(tracer): Shared) -> Response {
    let is_busy = tracer.flaw == Flaw::NeverSeals || tracer.visible().len() < tracer.traces.len();
    let ledger = |stored: i64| {
        let pending = stored.min(is_busy.into());
        Counts { captured: stored, stored, in_traces: stored - pending, pending, ..Counts::default() }
    };
    let counted = |spans: i64| if tracer.flaw == Flaw::Miscounts { spans - 1 } else { spans };
    let hosts = Vec::from_iter(tracer.hosts.lock().iter().map(|(&host, &(_, spans))| (host, counted(spans))));
    let agents = Vec::from_iter(hosts.iter().map(|&(host, spans)| json!({ "host": host, "ledger": ledger(spans) })));
    let ledger = ledger(hosts.iter().map(|(_, spans)| spans).sum());
    Json(json!({ "nodes": [], "agents": agents, "lag_ms": 0, "ledger": ledger, "storage": { "trace_bytes": 0 } }))
        .into_response()
}

async fn export(State(tracer): Shared, Query(asked): Query<Selection>) -> Response {
    let (visible, after) = (tracer.visible(), asked.after.as_ref().map_or(0, |after| after.parse().unwrap()));
    let lines: String = visible[after..].iter().filter(|it| meets(&it.1, &asked)).map(|it| tracer.line(it)).collect();
    ([("reqpath-next", visible.len().to_string()), ("reqpath-caught-up", "true".into())], lines).into_response()
}

async fn search(State(tracer): Shared, Query(mut asked): Query<Selection>) -> Response {
    match tracer.flaw {
        Flaw::RefusesSearches => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
        Flaw::FindsNothing => asked.limit = Some(0),
        Flaw::IgnoresConditions => (asked.service, asked.method) = (None, None),
        _ => {}
    }
    let mut found: Vec<_> = tracer.visible().iter().map(|(_, trace)| trace).filter(|it| meets(it, &asked)).collect();
    found.sort_by_key(|trace| -trace.root().start_ns);
    let hits = found.into_iter().take(asked.limit.unwrap_or(100)).map(|trace| {
        json!({
            "id": trace.id, "start_ms": trace.root().start_ns / MILLISECOND_NS, "duration_ns": duration_ns(trace),
            "spans": trace.spans.len(), "complete": trace.is_complete(), "first_failure": trace.first_failure,
        })
    });
    Json(json!({ "traces": Vec::from_iter(hits), "coverage": { "partial_because": [] } })).into_response()
}

async fn look_up(State(tracer): Shared, Path(id): Path<TraceId>) -> Result<String, StatusCode> {
    let found = tracer.visible().iter().find(|(_, trace)| trace.id == id && tracer.flaw != Flaw::LosesLookUps);
    found.map(|it| tracer.line(it)).ok_or(StatusCode::NOT_FOUND)
}
