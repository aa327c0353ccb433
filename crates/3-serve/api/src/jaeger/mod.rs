//! Jaeger's query API in both its generations, since Grafana needs the old one and Jaeger UI a mix of the two.

mod legacy;
mod monitor;
mod parameters;
mod v3;

use std::sync::Arc;

use axum::Router;
use axum::response::{IntoResponse, Response};
use reqpath_blame::topic;
use reqpath_platform::question;
use reqpath_records::{Exchange, Kind, Name, Trace, TraceId};

use crate::HashKeys;
use crate::problem::Problem;
use crate::reads::{Unread, shown_bytes};
use crate::reasons::explain_reason;
use crate::sources::Sources;
use parameters::Parameters;

/// A search answers with whole traces, so it stops at the one that reaches this many spans, or that fills its memory.
const SEARCH_SPANS_MAX: usize = 200_000;
/// For the pieces of an answer that are on their way, and for their compression.
const STREAM_BYTES: usize = 512 << 10;

pub(crate) fn routes() -> Router<Arc<Sources>> {
    legacy::routes().merge(v3::routes()).merge(monitor::routes())
}

/// Jaeger's clients drop an id's leading zeros.
pub(crate) fn trace_id(text: &str) -> Result<TraceId, Problem> {
    format!("{text:0>32}").parse().map_err(|_| Problem::invalid(format!("{text:?} is not a trace id")))
}

/// As in a trace's spans. Roll-ups and lists of operations know a message only by its name.
fn span_kind(kind: Kind, method: Name) -> &'static str {
    match kind {
        Kind::Client if topic(method, Exchange::Send).is_some() => "producer",
        Kind::Server if topic(method, Exchange::Process).is_some() => "consumer",
        Kind::Client => "client",
        Kind::Server => "server",
    }
}

/// What Jaeger shows on the root of a trace that is incomplete, or has notes.
pub(crate) fn warnings(trace: &Trace) -> Vec<String> {
    let reasons = trace.reasons.iter().map(|&reason| format!("This trace is incomplete. {}", explain_reason(reason)));
    reasons.chain(trace.notes.iter().copied().map(explain_reason)).collect()
}

/// Jaeger's formats have no place for a warning beside the traces, so it goes in a header.
pub(crate) fn declaring(partial_because: &[String], answer: impl IntoResponse) -> Response {
    let reasons = partial_because.join("; ").replace(|it: char| !it.is_ascii() || it.is_ascii_control(), "?");
    ((!reasons.is_empty()).then_some([("reqpath-partial", reasons)]), answer).into_response()
}

/// For an answer that shows one of these at a time.
async fn reserve_stream(traces: &[Trace]) -> Result<(), Problem> {
    Ok(question::charge_patiently(traces.iter().map(|it| STREAM_BYTES + shown_bytes(it)).max().unwrap_or(0)).await?)
}

/// The newest traces that match, and why some may be missing.
async fn search(
    sources: &Sources,
    parameters: &Parameters,
    keys: &HashKeys,
    unread: &Unread,
) -> Result<(Vec<Trace>, Vec<String>), Problem> {
    let found = sources.search(&parameters.selection()?, keys, unread).await?;
    let (mut spans, spans_max) = (0, SEARCH_SPANS_MAX.min(sources.traces.spans_max()));
    let fitting = found.traces.iter().take_while(|trace| {
        let has_room = spans < spans_max;
        spans += trace.spans as usize;
        has_room
    });
    let ids: Vec<_> = fitting.map(|trace| trace.id).collect();
    let mut partial_because = found.coverage.partial_because;
    if ids.len() < found.traces.len() {
        partial_because.push(format!("the answer was cut at {spans_max} spans"));
    }
    let mut traces = sources.traces.traces(&ids).await?;
    if let Some(id) = parameters.instance_id()? {
        traces.retain(|trace| trace.spans.iter().any(|placed| reqpath_otlp::instance_id(placed.span.instance) == id));
        if found.next.is_some() && traces.len() < ids.len() {
            partial_because.push("only the newest traces of instances of that name were searched".into());
        }
    }
    Ok((traces, partial_because))
}
