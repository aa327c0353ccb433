//! Reads the spans that OpenTelemetry's SDKs sent for a request, and finds the request that such spans are of.
//!
//! A span's request must stand out among all that are stored, and not only among those of the tree that is being read.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use reqpath_otlp::fit::{Captured, Certainty, EARLY_NS, NEAR_NS, Request, Served, UNANSWERED, is_serial};
use reqpath_otlp::parentage::Parentage;
use reqpath_otlp::placement::{Claim, Placement, Placer};
use reqpath_otlp::sdk::{Found, SdkSpan, SdkSpans};
use reqpath_platform::question;
use reqpath_records::{Kind, Labels, PlacedSpan, REQUEST_NS_MAX, SECOND_NS, Span, SpanId, Trace, TraceId};
use reqpath_store::{Filter, Search};
use reqpath_traceql::{Comparison, Expr, Field, Spans, Test};
use rustc_hash::FxHashMap;

use crate::problem::Problem;
use crate::sources::Sources;

/// A span's root is looked for so long before it, in these stretches. The first begins after it, as clocks differ.
const ROOT_AGES_NS: [i64; 4] = [-3 * SECOND_NS, 3 * SECOND_NS, 30 * SECOND_NS, REQUEST_NS_MAX + 3 * SECOND_NS];
/// How far a corrected time may be off.
const CLOCK_ERROR_NS: i64 = SECOND_NS;
/// With more, none is singled out.
const CANDIDATES_MAX: usize = 100;
/// For one request with no header. Only the nearest can be its own, and a few more may turn out to be strangers.
const NEAREST_MAX: usize = 4;
/// For one tree, which says so if it needs more: SDKs' traces, and spans whose rivals are searched for.
const TRACES_MAX: usize = 1024;
const SEARCHES_MAX: usize = 256;
const SEARCHES_AT_ONCE: usize = 8;
/// From an SDK's id to a tree: how many of its requests are tried, and how many clocks that are far off.
const ATTEMPTS_MAX: usize = 8;
const FAR_CLOCKS_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Placed {
    /// Each with the captured span that it belongs under, if that is known, and its depth there.
    pub spans: Vec<(SdkSpan, Option<SpanId>, usize)>,
    /// For the calls of which the SDKs tell: whether their parent in the trace is the right one.
    pub links: FxHashMap<SpanId, bool>,
    /// Why some may be missing, or have no place.
    pub lacks: Option<String>,
}

impl Sources {
    fn sdk_spans(&self) -> Option<&dyn SdkSpans> {
        self.health().ok()?.sdk_spans().filter(|store| store.has_any())
    }

    pub(super) fn has_sdk_spans(&self) -> bool {
        self.sdk_spans().is_some()
    }

    /// Fails rather than give none of those that there may be.
    pub(crate) async fn sent_by_sdks(&self, id: TraceId) -> Result<Found<SdkSpan>, Problem> {
        let Some(store) = self.sdk_spans() else { return Ok(Found::default()) };
        match store.of_traces(&[id], i64::MIN..=i64::MAX).await {
            Found { all, lacks: Some(cause) } if all.is_empty() => Err(Problem::unavailable(cause)),
            found => Ok(found),
        }
    }

    /// The trace with the first request that these spans are known to have served.
    pub(super) async fn trace_served_by(&self, spans: &[SdkSpan]) -> Result<Option<Trace>, Problem> {
        let served = Vec::from_iter(Placer::new(spans, &[]).served().take(ATTEMPTS_MAX).map(|(_, served)| served));
        for served in &served {
            if let Some(trace) = self.trace_with(served, 0).await? {
                return Ok(Some(trace));
            }
        }
        let Some((first, health)) = served.first().zip(self.health().ok()) else { return Ok(None) };
        let mut clocks = health.clocks().await.unwrap_or_default();
        clocks.retain(|clock| clock.offset_ns.abs() > CLOCK_ERROR_NS);
        clocks.sort_by_key(|it| (first.request.host.as_deref() != Some(it.host.as_str()), it.offset_ns));
        clocks.dedup_by_key(|clock| clock.offset_ns / CLOCK_ERROR_NS);
        for clock in clocks.iter().take(FAR_CLOCKS_MAX) {
            if let Some(trace) = self.trace_with(first, clock.offset_ns).await? {
                return Ok(Some(trace));
            }
        }
        Ok(None)
    }

    /// The index knows services and hosts, but an SDK may name both otherwise than the agent does.
    async fn trace_with(&self, served: &Served, offset_ns: i64) -> Result<Option<Trace>, Problem> {
        let request = &served.request;
        let names = [(Field::Service, &request.service), (Field::Label(Labels::HOST.into()), &request.host)];
        let named = Expr::Any(names.into_iter().filter_map(|(field, name)| Some(field.is(name.clone()?))).collect());
        for names in [Some(named)].into_iter().chain(request.port().is_some().then_some(None)) {
            let Some(traces) = self.candidates(served, names, offset_ns).await? else { return Ok(None) };
            let requests =
                Vec::from_iter(traces.iter().flat_map(|it| captured_in([it]).into_iter().map(move |span| (span, it))));
            if requests.iter().any(|&(captured, _)| served.fit(captured).is_some()) {
                let Some((trace, ..)) = served.choose(requests.into_iter()) else { return Ok(None) };
                // Another trace's span may fit that request better.
                let placed = self.placed_in(std::slice::from_ref(trace), request.trace).await;
                let is_there =
                    placed.spans.iter().any(|(span, place, _)| place.is_some() && span.trace() == request.trace);
                return match placed.lacks {
                    Some(cause) if !is_there => Err(Problem::unavailable(cause)),
                    _ => Ok(is_there.then(|| trace.clone())),
                };
            }
        }
        Ok(None)
    }

    /// The traces with a request that may be this one, on a clock that is so far ahead. `None` if they are too many.
    async fn candidates(
        &self,
        served: &Served,
        names: Option<Expr>,
        offset_ns: i64,
    ) -> Result<Option<Vec<Trace>>, Problem> {
        let (request, start_ns) = (
            Expr::All(names.into_iter().chain(request_like(served)).collect()),
            served.request.start_ns.saturating_sub(offset_ns),
        );
        let search = async |least_ns: i64, most_ns: i64| {
            let filter = Filter {
                from_ns: Some(start_ns.saturating_sub(most_ns)),
                until_ns: Some(start_ns.saturating_sub(least_ns)),
                // A root lasts until its spans have ended, so the index rules out nearly all of the older ones.
                duration_ns_min: (least_ns > 0).then_some(least_ns - CLOCK_ERROR_NS),
                query: Some(Spans::Filter(request.clone())),
                ..Filter::default()
            };
            self.traces.search(&Search { filter, limit: CANDIDATES_MAX, after: None }).await?.whole()
        };
        let found = try_join_all(Vec::from_iter(ROOT_AGES_NS.windows(2).map(|ages| search(ages[0], ages[1])))).await?;
        if found.iter().any(|found| found.next.is_some()) {
            return Ok(None);
        }
        let ids = Vec::from_iter(found.iter().flat_map(|found| &found.traces).map(|trace| trace.id));
        Ok(Some(self.traces.traces(&ids).await?))
    }

    /// For the traces of one request. All spans of the trace `asked` are given, with a place or without.
    pub(crate) async fn placed_in(&self, family: &[Trace], asked: TraceId) -> Placed {
        let Some(store) = self.sdk_spans() else { return Placed::default() };
        let captured = captured_in(family);
        let mut own = BTreeSet::from_iter(family.iter().filter_map(Trace::propagated_id));
        own.extend(family.iter().all(|trace| trace.id != asked).then_some(asked));
        let Found { all: spans, mut lacks } = read_for(store, &captured, &own).await;

        let placer = Placer::new(&spans, &captured);
        let (mut claims, mut doubted): (Vec<_>, Vec<_>) =
            placer.claims().into_iter().partition(|it| it.fit.is_conclusive);
        doubted.sort_by_key(|claim| claim.served.request.trace != asked);
        if doubted.len() > SEARCHES_MAX {
            lacks = Some(format!("only {SEARCHES_MAX} of the SDKs' spans that need a search were placed"));
        }
        let all = Vec::from_iter(family.iter().flat_map(|trace| &trace.spans));
        let checks = Vec::from_iter(
            doubted
                .iter()
                .take(SEARCHES_MAX)
                .map(|it| question::briefly(self.check(it, captured[it.request], all[it.request], family))),
        );
        let checked: Vec<_> = stream::iter(checks).buffered(SEARCHES_AT_ONCE).collect().await;
        for (claim, checked) in doubted.into_iter().zip(checked) {
            match checked {
                Ok(certainty) => {
                    claims.extend(certainty.map(|it| Claim { certainty: claim.certainty.min(it), ..claim }))
                }
                Err(problem) => lacks = Some(format!("some of the SDKs' spans could not be placed: {}", problem.error)),
            }
        }
        let placements = placer.placements(&claims);

        let (parentage, mut links, mut first) =
            (Parentage::new(&spans, &captured, &placements), FxHashMap::default(), 0);
        for trace in family {
            let calls = trace.spans.iter().filter(|it| it.inference.is_some());
            links.extend(
                calls.filter_map(|it| Some((it.span.id, parentage.made(first + it.parent? as usize, &it.span)?))),
            );
            first += trace.spans.len();
        }
        // The rest of a trace that a wrong link or a chance has brought in is another request's.
        own.extend(claims.iter().map(|it| &spans[it.span]).filter(|it| it.parent().is_none()).map(SdkSpan::trace));
        let mut spans = Vec::from_iter(spans.into_iter().map(Some));
        let kept = placements.into_iter().filter_map(|Placement { span, request, depth }| {
            let span = spans[span].take().filter(|span| request.is_some() || own.contains(&span.trace()))?;
            Some((span, request.map(|(at, _)| captured[at].span.id), depth))
        });
        Placed { spans: kept.collect(), links, lacks }
    }

    /// Whether the claim also stands against other trees' requests: retries, and those of the same connection or service.
    async fn check(
        &self,
        claim: &Claim,
        claimed: Captured<'_>,
        placed: &PlacedSpan,
        family: &[Trace],
    ) -> Result<Option<Certainty>, Problem> {
        let service = Field::Service.is(claimed.span.instance.service());
        let offset_ns = placed.span.start_ns.saturating_sub(placed.start_ns);
        let Some(mut others) = self.candidates(&claim.served, Some(service), offset_ns).await? else { return Ok(None) };
        others.retain(|other| family.iter().all(|trace| trace.id != other.id));
        let rivals = others.iter().flat_map(|other| captured_in([other])).map(|rival| (rival, false));
        let chosen = claim.served.choose(rivals.chain([(claimed, true)]));
        Ok(chosen.and_then(|(is_claimed, _, certainty)| is_claimed.then_some(certainty)))
    }
}

fn captured_in<'a>(traces: impl IntoIterator<Item = &'a Trace, IntoIter: Clone>) -> Vec<Captured<'a>> {
    Captured::all_of(traces.into_iter().flat_map(|trace| &trace.spans).map(|placed| &placed.span))
}

/// What a captured request must meet to be open when this span began, and to fit it.
fn request_like(served: &Served) -> [Expr; 3] {
    let (request, slack_ns) = (&served.request, served.request.slack_ns());
    let [at_least, at_most] =
        [Comparison::AtLeast, Comparison::AtMost].map(|it| move |field: Field, ns: i64| field.compared(it, ns));
    let unanswered = UNANSWERED
        .iter()
        .map(|it| Field::Outcome.is(it.word()))
        .chain([Expr::Test(Field::RawEnd, Test::Exists(false))]);
    let outlived =
        Expr::All(vec![at_least(Field::RawStart, request.start_ns - slack_ns), Expr::Any(unanswered.collect())]);
    let ends = Expr::All(vec![
        at_least(Field::RawEnd, request.end_ns - slack_ns),
        at_most(Field::RawEnd, request.end_ns + slack_ns),
    ]);
    let port = request.port().map(|port| Field::PeerPort.is(port));
    let starts = port.is_some().then(|| at_least(Field::RawStart, request.start_ns - NEAR_NS));
    let without_header = Expr::All(
        port.into_iter().chain([Expr::Any([ends, outlived.clone()].into_iter().chain(starts).collect())]).collect(),
    );
    let with_header = served.headers().map(|header| Field::TraceContext.is(String::from(header)));
    [
        at_most(Field::RawStart, request.start_ns + EARLY_NS),
        Expr::Any(vec![at_least(Field::RawEnd, request.start_ns - EARLY_NS), outlived]),
        Expr::Any(with_header.chain([without_header]).collect()),
    ]
}

/// The SDKs' traces that a tree's headers name, and those whose spans fit one of its requests without.
async fn read_for(store: &dyn SdkSpans, captured: &[Captured<'_>], own: &BTreeSet<TraceId>) -> Found<SdkSpan> {
    let spans = || captured.iter().map(|it| it.span);
    let bare = Vec::from_iter(
        spans().filter(|it| it.kind == Kind::Server && (it.facts.trace_context.trace().is_none() || is_serial(it))),
    );
    let begun = begun_in(store, &bare).await;
    let others = BTreeSet::from_iter(spans().filter_map(|span| span.facts.trace_context.trace()).chain(begun.all));
    let mut ids = Vec::from_iter(own.iter().chain(others.difference(own)).copied());
    let too_many = (ids.len() > TRACES_MAX).then(|| format!("only {TRACES_MAX} of the SDKs' traces were read"));
    ids.truncate(TRACES_MAX);
    let times_ns = spans().map(|it| it.start_ns).min().unwrap_or(0)..=spans().map(Span::last_ns).max().unwrap_or(0);
    let found = store.of_traces(&ids, times_ns).await;
    Found { all: found.all, lacks: found.lacks.or(begun.lacks).or(too_many) }
}

async fn begun_in(store: &dyn SdkSpans, bare: &[&Span]) -> Found<TraceId> {
    let starts_ns: Vec<RangeInclusive<i64>> = bare.iter().map(|span| Request::starts_for(span)).collect();
    let found = store.first_requests(&starts_ns, &|request| bare.iter().any(|span| request.may_be(span))).await;
    let nearest = bare.iter().flat_map(|span| {
        let fitting = found.all.iter().filter(|request| request.may_be(span));
        // A set, since retries bring doubles.
        BTreeSet::from_iter(fitting.map(|it| (it.distance_ns(span), it.trace)))
            .into_iter()
            .take(NEAREST_MAX)
            .map(|it| it.1)
    });
    Found { all: nearest.collect(), lacks: found.lacks }
}
