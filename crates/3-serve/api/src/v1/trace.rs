//! Looking up one trace.

use std::collections::VecDeque;
use std::net::SocketAddr;

use axum::Json;
use axum::extract::State;
use reqpath_blame::{Culprit, Doubt, Fault, Party};
use reqpath_platform::question;
use reqpath_records::{
    Exchange, Inference, Kind, MILLISECOND_NS, PlacedSpan, SpanId, Trace, TraceId, TraceLine, Trouble,
};
use reqpath_store::Operation;
use reqpath_store::figures::Site;
use rustc_hash::FxHashSet;

use super::evidence_loader::{EvidenceLoader, Scope};
use super::messages::{self, Deliveries};
use super::tree::CulpritView;
use super::{Place, TraceView, wording};
use crate::problem::{Answer, Nothing, Path, Problem, Query};
use crate::reads::{Unread, shown_bytes};
use crate::sources::{Shared, Sources};
use crate::{HashKeys, Period, wall_ns};

/// Limits on what is shown around a trace. The trace itself is never cut.
const LINKED_TRACES_MAX: usize = 200;
const LINKED_SPANS_MAX: usize = 50_000;
const LINKED_AT_ONCE: usize = 16;

/// A trace, and then those that are linked to it.
pub(crate) struct Family {
    pub traces: Vec<Trace>,
    deliveries: Deliveries,
    is_cut: bool,
}

impl Family {
    pub fn view(&self) -> TraceView {
        TraceView::of(&self.traces, &self.deliveries, self.is_cut)
    }
}

impl Sources {
    /// It was asked for by this id, which may be an SDK's.
    async fn view(&self, asked: Trace, id: TraceId) -> TraceView {
        let (family, blame) = tokio::join!(family_of(self, asked.clone()), self.blame(&asked));
        let mut view = family.view();
        view.add_sdk_spans(&self.placed_in(&family.traces, id).await);
        let catalog = self.health().ok().and_then(|health| health.catalog());
        if let Some(template) = catalog.and_then(|catalog| catalog.read(|state| state.settings.logs_link.clone())) {
            view.add_links_to_logs(&template);
        }
        if let Some(shared) = view.first_failure.as_mut().and_then(|failure| failure.shared_call.as_mut())
            && let Some(holder) = self.holder_of_shared_call(&asked).await
        {
            shared.trace = Some(holder.id);
            shared.place = holder.first_failure.map(|it| Operation::of(&holder.spans[it.span as usize].span).into());
        }
        if let (Some(failure), Some((site, party, culprit))) = (&mut view.first_failure, blame) {
            let is_named = site.kind == Kind::Client && matches!(party, Party::Service(_));
            failure.callee = is_named.then(|| party.to_string());
            let has_news = culprit.party != Party::Service(site.service) || !culprit.is_sure();
            failure.culprit = has_news.then(|| CulpritView {
                place: Place::of_culprit(&culprit),
                fault: wording::fault(culprit.fault).0.into(),
                sure: culprit.is_sure(),
                explanation: wording::conduct(&culprit) + &wording::hedge(&culprit),
            });
        }
        for span in &mut view.spans {
            let at_ns = view.start_ms.saturating_mul(MILLISECOND_NS).saturating_add(span.offset_ns);
            span.peer_service =
                span.peer.parse().ok().and_then(|peer: SocketAddr| self.traces.name_of(peer.ip(), at_ns));
        }
        view
    }

    async fn holder_of_shared_call(&self, trace: &Trace) -> Option<Trace> {
        let failure = trace.first_failure?;
        let request = &trace.spans[failure.span as usize];
        self.traces.holder(failure.shared_call?, request.span.instance.name(), request.last_ns()).await.ok()?
    }

    /// The first failure's site, who is there, and who is behind it. The trace is worth showing without them.
    async fn blame(&self, trace: &Trace) -> Option<(Site, Party, Culprit)> {
        let (failure, start_ns, mut sites) = (trace.first_failure?, trace.root().start_ns, Vec::new());
        Site::load(&trace.spans, &mut sites);
        let site = sites[failure.span as usize];
        let (status_snapshot, stored) = tokio::try_join!(self.status_snapshot(), self.stored()).ok()?;
        let moment = Period::around(start_ns, start_ns.saturating_add(1));
        let mut scope = Scope::default();
        let evidence_loader = EvidenceLoader::hold(self, &mut scope, moment, stored, &status_snapshot).await.ok()?;
        let mut culprit = evidence_loader.case().culprit(&site, failure.reason);
        if scope.unread.cause().is_some() {
            culprit.doubt(Doubt::OutOfReach);
        }
        let callee = evidence_loader.fleet.party(&site);
        let below = self
            .failure_below(trace, &trace.spans[failure.span as usize])
            .await
            .map(|it| evidence_loader.fleet.party(&it));
        if let Some(rival) = below.filter(|&it| culprit.party == callee && it != callee) {
            culprit.doubt(Doubt::Callee(rival, Fault::Errors));
        }
        Some((site, callee, culprit))
    }

    /// What had failed behind a call when that was given up. The callee's side is then a trace of its own.
    async fn failure_below(&self, trace: &Trace, call: &PlacedSpan) -> Option<Site> {
        (Trouble::of(&call.span) == Some(Trouble::GaveUp)).then_some(())?;
        let effects = self.traces.linked(trace).await.ok()?.noting(&Unread::default()).effects;
        let callee = effects.iter().find(|it| it.caused_by.is_some_and(|cause| cause.span == call.span.id))?;
        let (at, mut sites) = (callee.first_failure?.span as usize, Vec::new());
        Site::load(&callee.spans, &mut sites);
        (callee.spans[at].last_ns() - callee.root().start_ns < call.last_ns() - call.start_ns).then(|| sites[at])
    }
}

/// A trace, as a line of a trace file
///
/// Its times are 64-bit integers, which JavaScript's `JSON.parse` rounds. The tree's are not.
#[utoipa::path(get, path = "/api/v1/traces/{id}", params(("id" = String, Path, description = "32 hex digits: our own id, or that of a `traceparent`")),
    responses((status = OK, body = Object), (status = "default", body = Problem)))]
pub(super) async fn trace(
    State(sources): Shared,
    keys: HashKeys,
    Path(id): Path<TraceId>,
    _: Query<Nothing>,
) -> Answer<TraceLine> {
    Ok(Json(TraceLine::from(&sources.trace(id, &keys).await?)))
}

/// A trace as a tree to read
///
/// Its timed-out, fire-and-forget and late parts are in place, as is the work of its messages' consumers, with the critical path and explanations in words.
#[utoipa::path(get, path = "/api/v1/traces/{id}/tree", params(("id" = String, Path, description = "32 hex digits: our own id, or that of a `traceparent`")),
    responses((status = OK, body = TraceView), (status = "default", body = Problem)))]
pub(super) async fn tree(
    State(sources): Shared,
    keys: HashKeys,
    Path(id): Path<TraceId>,
    _: Query<Nothing>,
) -> Answer<TraceView> {
    Ok(Json(sources.view(sources.trace(id, &keys).await?, id).await))
}

/// The tree of the trace that holds one of a trace's runner-up parents
#[utoipa::path(get, path = "/api/v1/traces/{id}/runners-up/{span}",
    params(("id" = String, Path, description = "32 hex digits"), ("span" = String, Path, description = "16 hex digits")),
    responses((status = OK, body = TraceView), (status = "default", body = Problem)))]
pub(super) async fn runner_up(
    State(sources): Shared,
    keys: HashKeys,
    Path((id, span)): Path<(TraceId, SpanId)>,
    _: Query<Nothing>,
) -> Answer<TraceView> {
    let asked = sources.trace(id, &keys).await?;
    let names_it = |inference: &Inference| inference.runners_up.iter().any(|other| other.parent == span);
    let call = asked.spans.iter().find(|placed| placed.inference.as_ref().is_some_and(names_it));
    let call = call.ok_or_else(|| Problem::not_found(format!("span {span} is no runner-up in trace {id}")))?;
    let holder = sources.traces.holder(span, call.span.instance.name(), call.start_ns).await?;
    let missing =
        || Problem::not_found(format!("no stored trace holds span {span}: it may still be open, or have expired"));
    let holder = holder.ok_or_else(missing)?;
    question::charge_patiently(shown_bytes(&holder)).await?;
    let id = holder.id;
    Ok(Json(sources.view(holder, id).await))
}

/// Follows `caused_by` and messages both ways, the nearest traces first. What cannot be had is left out, and the view says so.
pub(crate) async fn family_of(sources: &Sources, asked: Trace) -> Family {
    let store = &sources.traces;
    let mut seen = FxHashSet::from_iter([asked.id]);
    let mut spans_left = LINKED_SPANS_MAX;
    let (mut is_cut, unread) = (false, Unread::default());
    let mut waiting = VecDeque::from([asked]);
    let (mut family, mut deliveries) = (Vec::new(), Deliveries::default());
    while !waiting.is_empty() {
        let round: Vec<_> = waiting.drain(..waiting.len().min(LINKED_AT_ONCE)).collect();
        let answers = futures::future::join_all(round.iter().map(|member| store.linked(member)));
        let both = futures::future::join(answers, messages::follow(store, &round, &mut deliveries, &unread));
        let ((answers, queued), _memory) = question::apart(both).await;
        let (queued, lacks_queued) = queued.unwrap_or((Vec::new(), true));
        is_cut |= lacks_queued || answers.iter().any(Result::is_err);
        let answers = answers.into_iter().flatten().map(|linked| linked.noting(&unread));
        for relative in answers.flat_map(|linked| linked.cause.into_iter().chain(linked.effects)).chain(queued) {
            if seen.contains(&relative.id) {
                continue;
            }
            if seen.len() > LINKED_TRACES_MAX
                || relative.spans.len() > spans_left
                || question::charge(shown_bytes(&relative)).is_err()
            {
                is_cut = true;
                continue;
            }
            seen.insert(relative.id);
            spans_left -= relative.spans.len();
            waiting.push_back(relative);
        }
        family.extend(round);
    }
    // No trace records its effects, so nothing tells whether retention has taken one.
    let kept_since_ns = sources.removals(wall_ns()).all_kept_since_ns();
    is_cut |= family.iter().any(|member| Some(member.id.assembled_ns()) < kept_since_ns);
    // A message may have waited for any time, so its send may be of a thinned one.
    let lacks_send =
        |root: &PlacedSpan| root.span.exchange() == Exchange::Process && !deliveries.contains_key(&root.span.id);
    is_cut |= kept_since_ns.is_some() && family.iter().map(Trace::root).any(lacks_send);
    Family { traces: family, deliveries, is_cut: is_cut || unread.cause().is_some() }
}
