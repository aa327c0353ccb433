//! Looking up one trace.

use std::collections::VecDeque;

use axum::Json;
use axum::extract::State;
use reqpath_records::{Name, SpanId, Trace, TraceId, TraceLine};
use reqpath_store::Traces;
use rustc_hash::FxHashSet;
use serde::Deserialize;
use utoipa::IntoParams;

use super::TraceView;
use crate::Moment;
use crate::problem::{Answer, Path, Problem, Query};
use crate::sources::{Shared, Sources};

/// Limits on what is shown around a trace. The trace itself is never cut.
const LINKED_TRACES_MAX: usize = 200;
const LINKED_SPANS_MAX: usize = 50_000;
const LINKED_AT_ONCE: usize = 16;

impl Sources {
    pub(crate) async fn trace(&self, id: TraceId) -> Result<Trace, Problem> {
        let missing =
            || Problem::not_found(format!("no trace {id} is stored: it may have expired, or be from another cluster"));
        self.traces.trace(id).await?.ok_or_else(missing)
    }
}

/// A trace, as a line of a trace file
///
/// Its times are 64-bit integers, which JavaScript's `JSON.parse` rounds. The tree's are not.
#[utoipa::path(get, path = "/api/v1/traces/{id}", params(("id" = String, Path, description = "32 hex digits")),
    responses((status = OK, body = Object), (status = "default", body = Problem)))]
pub(super) async fn trace(State(sources): Shared, Path(id): Path<TraceId>) -> Answer<TraceLine> {
    Ok(Json(TraceLine::from(&sources.trace(id).await?)))
}

/// A trace as a tree to read
///
/// Its timed-out, fire-and-forget and late parts are in place, with the critical path and explanations in words.
#[utoipa::path(get, path = "/api/v1/traces/{id}/tree", params(("id" = String, Path, description = "32 hex digits")),
    responses((status = OK, body = TraceView), (status = "default", body = Problem)))]
pub(super) async fn tree(State(sources): Shared, Path(id): Path<TraceId>) -> Answer<TraceView> {
    Ok(Json(view_with_linked(&*sources.traces, sources.trace(id).await?).await))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct Whereabouts {
    host: String,
    service: String,
    instance: String,
    /// A time at which the span was open
    #[param(value_type = String)]
    near: Moment,
}

/// The tree of the trace that holds a span, such as a runner-up parent
#[utoipa::path(get, path = "/api/v1/spans/{id}/tree", params(("id" = String, Path, description = "16 hex digits"), Whereabouts),
    responses((status = OK, body = TraceView), (status = "default", body = Problem)))]
pub(super) async fn tree_of_span(
    State(sources): Shared,
    Path(id): Path<SpanId>,
    Query(at): Query<Whereabouts>,
) -> Answer<TraceView> {
    let missing = || {
        Problem::not_found(format!("no stored trace holds span {id}: its request may still be open, or have expired"))
    };
    let known = |text: &str| Name::existing(text).ok_or_else(missing);
    let instance = known(&at.instance)?;
    let near_ns = at.near.unix_ns(sources.pulse().await?.now_ns);
    let holder = sources.traces.holder(id, instance, near_ns).await?.ok_or_else(missing)?;
    Ok(Json(view_with_linked(&*sources.traces, holder).await))
}

/// Follows `caused_by` both ways, the nearest traces first. What cannot be had is left out, and the view says so.
async fn view_with_linked(store: &dyn Traces, asked: Trace) -> TraceView {
    let mut seen = FxHashSet::from_iter([asked.id]);
    let mut spans_left = LINKED_SPANS_MAX;
    let mut is_cut = false;
    let mut waiting = VecDeque::from([asked]);
    let mut family = Vec::new();
    while !waiting.is_empty() {
        let round: Vec<_> = waiting.drain(..waiting.len().min(LINKED_AT_ONCE)).collect();
        let answers = futures::future::join_all(round.iter().map(|member| store.linked(member))).await;
        is_cut |= answers.iter().any(|answer| !answer.as_ref().is_ok_and(|linked| linked.partial.is_none()));
        for relative in answers.into_iter().flatten().flat_map(|linked| linked.cause.into_iter().chain(linked.effects))
        {
            if seen.contains(&relative.id) {
                continue;
            }
            if seen.len() > LINKED_TRACES_MAX || relative.spans.len() > spans_left {
                is_cut = true;
                continue;
            }
            seen.insert(relative.id);
            spans_left -= relative.spans.len();
            waiting.push_back(relative);
        }
        family.extend(round);
    }
    TraceView::of(&family, is_cut)
}
