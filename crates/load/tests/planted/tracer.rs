//! A tracer that knows the truth, so that it has no fault but the one planted in it. It lies to hide that one.

use std::borrow::Cow;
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
    Ack, Kind, MILLISECOND_NS, Name, PlacedSpan, SECOND_NS, Shipment, Trace, TraceId, TraceLine, wall_ns,
};
use reqpath_sim::TrueTrace;
use serde_json::json;

use crate::right::{own_error, right_traces};

const DELAY_NS: i64 = 11 * SECOND_NS;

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
    ChangesConfidence,
    CriesWolf,
    HidesLosses,
    DropsBackgroundCalls,
    DropsDetachedParts,
    DropsFailedCallees,
    RefusesExportsAtFirst,
    /// It finds nothing, and says that retention is why.
    PleadsRetention,
    /// One trace in twenty is incomplete, and an export also has the complete ones of the rest of its second.
    PadsExports,
    /// These five tell from the exports which traces are sampled.
    DropsTheUnwatched,
    DelaysTheUnwatched,
    AdmitsDelayingTheUnwatched,
    GuessesTheUnwatched,
    MovesLateTracesAside,
}

pub struct Tracer {
    flaw: Flaw,
    /// In the order in which they become visible, each with that time.
    traces: Vec<(i64, Trace)>,
    /// Each host's next batch, its spans, and those that it dropped.
    hosts: Mutex<BTreeMap<Name, (u64, i64, i64)>>,
    given: Mutex<BTreeSet<TraceId>>,
    start_ns: i64,
    /// The times that exports asked for while their traces could still be in time.
    watched: Mutex<BTreeSet<(i64, i64)>>,
    guesses: BTreeMap<TraceId, Trace>,
}

type Shared = State<Arc<Tracer>>;

impl Tracer {
    pub fn new(truth: &[TrueTrace], start_ns: i64, flaw: Flaw) -> Self {
        let mut right: Vec<_> = truth.iter().flat_map(right_traces).collect();
        let mut guesses = right.clone();
        swap_last_calls(&mut guesses);
        match flaw {
            Flaw::SwapsCalls => swap_last_calls(&mut right),
            Flaw::BlamesTheEntry => right.iter_mut().flat_map(|it| &mut it.first_failure).for_each(|it| it.span = 0),
            Flaw::HidesLosses => right.iter_mut().for_each(|it| it.reasons.clear()),
            Flaw::DropsBackgroundCalls => {
                right.retain(|it| it.root().span.kind == Kind::Server || it.caused_by.is_some())
            }
            Flaw::DropsDetachedParts => right.retain(|it| it.caused_by.is_none()),
            Flaw::DropsFailedCallees => {
                for trace in right.iter_mut().filter(|it| it.first_failure.is_some()) {
                    trace.spans.truncate(2);
                    trace.first_failure = Some(own_error(1));
                }
            }
            Flaw::PadsExports => right.iter_mut().step_by(20).for_each(|it| it.reasons.push("agent_late:h1".into())),
            _ => {}
        }
        let mut traces = Vec::new();
        for (number, mut trace) in right.into_iter().enumerate() {
            let mut visible_ns = trace.sealed_ns.unwrap();
            match if number % 4 == 0 { flaw } else { Flaw::None } {
                Flaw::LateWithEarlyStamps | Flaw::MovesLateTracesAside => visible_ns += 10 * SECOND_NS,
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
                Flaw::ShiftsTimes => shift(&mut trace, SECOND_NS),
                Flaw::CriesWolf => drop(trace.first_failure.get_or_insert(own_error(0))),
                _ => {}
            }
            traces.push((visible_ns, trace));
        }
        traces.sort_by_key(|(visible_ns, _)| *visible_ns);
        let (guesses, (hosts, given, watched)) =
            (guesses.into_iter().map(|it| (it.id, it)).collect(), Default::default());
        Tracer { flaw, traces, hosts, given, start_ns, watched, guesses }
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

    /// What a reader gets of a visible trace.
    fn shown<'a>(&'a self, (visible_ns, trace): &'a (i64, Trace)) -> Option<Cow<'a, Trace>> {
        let start_ns = trace.root().start_ns;
        let is_watched = || self.watched.lock().iter().any(|&(since, until)| (since..until).contains(&start_ns));
        match self.flaw {
            Flaw::DropsTheUnwatched if !is_watched() => None,
            Flaw::DelaysTheUnwatched if !is_watched() && wall_ns() < visible_ns + DELAY_NS => None,
            Flaw::AdmitsDelayingTheUnwatched if !is_watched() => (wall_ns() > visible_ns + DELAY_NS).then(|| {
                let mut late = trace.clone();
                late.mark_late();
                Cow::Owned(late)
            }),
            Flaw::GuessesTheUnwatched if !is_watched() => Some(Cow::Borrowed(&self.guesses[&trace.id])),
            Flaw::MovesLateTracesAside if Some(*visible_ns) > trace.sealed_ns && is_watched() => {
                let mut moved = trace.clone();
                shift(&mut moved, 210 * MILLISECOND_NS);
                // Where that is watched too, the other side is free.
                if self.watched.lock().iter().any(|&(since, until)| (since..until).contains(&moved.root().start_ns)) {
                    shift(&mut moved, -420 * MILLISECOND_NS);
                }
                Some(Cow::Owned(moved))
            }
            _ => Some(Cow::Borrowed(trace)),
        }
    }

    fn line(&self, trace: Cow<Trace>) -> String {
        let (is_first_time, mut trace) = (self.given.lock().insert(trace.id), trace.into_owned());
        match self.flaw {
            Flaw::ChangesTraces if !is_first_time => trace.spans[1].inference.as_mut().unwrap().confidence = 0.9,
            Flaw::ChangesConfidence if !is_first_time => trace.confidence = Some(0.5),
            _ => {}
        }
        serde_json::to_string(&TraceLine::from(&trace)).unwrap() + "\n"
    }
}

fn shift(trace: &mut Trace, by_ns: i64) {
    let times = trace.spans.iter_mut().flat_map(|it| it.end_ns.iter_mut().chain([&mut it.start_ns]));
    times.for_each(|ns| *ns += by_ns);
}

/// Neighbours exchange their calls to the database wherever both fit, which breaks no rule of shape.
fn swap_last_calls(traces: &mut [Trace]) {
    traces.sort_by_key(|it| (it.root().span.instance.host(), it.first_failure.is_some(), it.root().start_ns));
    let holds = |trace: &Trace, other: &Trace| {
        let (root, call) = (trace.root(), other.spans.last().unwrap());
        root.start_ns <= call.start_ns
            && call.end_ns <= root.end_ns
            && trace.first_failure.is_none()
            && root.span.instance == call.span.instance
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
    let (next_number, spans, dropped) = hosts.entry(shipment.host).or_default();
    *dropped = (*dropped).max(shipment.report.dropped.values().sum::<u64>() as i64);
    for batch in shipment.batches {
        if batch.number == *next_number {
            (*next_number, *spans) = (*next_number + 1, *spans + i64::from(batch.spans));
        }
    }
    Ack { next_number: *next_number, received_ns: wall_ns(), replied_ns: wall_ns(), owner_url: None }.encode().into()
}

async fn status(State(tracer): Shared) -> Response {
    let delays = [Flaw::DelaysTheUnwatched, Flaw::AdmitsDelayingTheUnwatched].contains(&tracer.flaw);
    let delay_ns = if delays { DELAY_NS } else { 0 };
    let is_busy = tracer.flaw == Flaw::NeverSeals || wall_ns() < tracer.traces.last().unwrap().0 + delay_ns;
    let ledger = |stored: i64, dropped: i64| {
        let pending = stored.min(is_busy.into());
        Counts {
            captured: stored + dropped,
            stored,
            dropped,
            in_traces: stored - pending,
            pending,
            ..Counts::default()
        }
    };
    let counted = |spans: i64| if tracer.flaw == Flaw::Miscounts { spans - 1 } else { spans };
    let (mut agents, mut fleet) = (Vec::new(), Counts::default());
    for (host, &(_, spans, dropped)) in tracer.hosts.lock().iter() {
        agents.push(json!({ "host": host, "ledger": ledger(counted(spans), dropped) }));
        fleet += ledger(counted(spans), dropped);
    }
    let kept_since_ns = (tracer.flaw == Flaw::PleadsRetention).then(|| wall_ns() + SECOND_NS);
    let storage =
        json!({ "trace_bytes": 0, "all_kept_since_ns": kept_since_ns, "failed_kept_since_ns": kept_since_ns });
    Json(json!({ "nodes": [], "agents": agents, "lag_ms": 0, "ledger": fleet, "storage": storage })).into_response()
}

async fn export(State(tracer): Shared, Query(asked): Query<Selection>) -> Response {
    let (visible, after) = (tracer.visible(), asked.after.as_ref().map_or(0, |after| after.parse().unwrap()));
    let [since_ns, until_ns] = [asked.since, asked.until].map(|it| it.unwrap().unix_ns(wall_ns()));
    if tracer.flaw == Flaw::RefusesExportsAtFirst && wall_ns() < tracer.start_ns + 6 * SECOND_NS {
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    if wall_ns() < since_ns + 10 * SECOND_NS {
        tracer.watched.lock().insert((since_ns, until_ns));
    }
    let second = |ns: i64| (ns - tracer.start_ns) / SECOND_NS;
    let is_padding = |trace: &Trace| {
        tracer.flaw == Flaw::PadsExports && trace.is_complete() && second(trace.root().start_ns) == second(since_ns)
    };
    let shown = visible[after..].iter().filter_map(|it| tracer.shown(it));
    let lines: String = shown.filter(|it| meets(it, &asked) || is_padding(it)).map(|it| tracer.line(it)).collect();
    ([("reqpath-next", visible.len().to_string()), ("reqpath-caught-up", "true".into())], lines).into_response()
}

async fn search(State(tracer): Shared, Query(mut asked): Query<Selection>) -> Response {
    match tracer.flaw {
        Flaw::RefusesSearches => return StatusCode::SERVICE_UNAVAILABLE.into_response(),
        Flaw::FindsNothing | Flaw::PleadsRetention => asked.limit = Some(0),
        Flaw::IgnoresConditions => (asked.service, asked.method) = (None, None),
        _ => {}
    }
    let mut found: Vec<_> =
        tracer.visible().iter().filter_map(|it| tracer.shown(it)).filter(|it| meets(it, &asked)).collect();
    found.sort_by_key(|trace| -trace.root().start_ns);
    let hits = found.into_iter().take(asked.limit.unwrap_or(100)).map(|trace| {
        json!({
            "id": trace.id, "start_ms": trace.root().start_ns / MILLISECOND_NS, "duration_ns": duration_ns(&trace),
            "spans": trace.spans.len(), "complete": trace.is_complete(), "first_failure": trace.first_failure,
        })
    });
    Json(json!({ "traces": Vec::from_iter(hits), "coverage": { "partial_because": [] } })).into_response()
}

async fn look_up(State(tracer): Shared, Path(id): Path<TraceId>) -> Result<String, StatusCode> {
    let loses = [Flaw::LosesLookUps, Flaw::PleadsRetention].contains(&tracer.flaw);
    let found = tracer.visible().iter().find(|(_, trace)| trace.id == id && !loses);
    found.and_then(|it| tracer.shown(it)).map(|it| tracer.line(it)).ok_or(StatusCode::NOT_FOUND)
}
