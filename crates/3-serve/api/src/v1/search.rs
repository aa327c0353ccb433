use std::cmp::Reverse;
use std::net::IpAddr;

use axum::Json;
use axum::extract::State;
use futures::future::OptionFuture;
use reqpath_records::{MILLISECOND_NS, SECOND_NS, Trace, TraceId};
use reqpath_store::{Filter, KeyQuery, Partial, SEARCH_LIMIT_MAX, Search, SearchAnswer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::related::Related;
use super::tally::whole;
use super::{Absence, AbsenceCause, Coverage, Order, Place, Selection};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Pulse, Shared, Sources, in_time};
use crate::{HashKeys, Length, Period, pasted};

const USUAL_PERIOD: Length = Length(15 * 60 * SECOND_NS);
const USUAL_LIMIT: usize = 100;
const SLOWEST_PAGES_MAX: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Found {
    pub period: Period,
    /// Newest first, unless the slowest were asked for.
    pub traces: Vec<TraceSummary>,
    /// If more may match, the `after` of the next page.
    pub next: Option<String>,
    pub coverage: Coverage,
    /// Why an `id` found nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence: Option<Absence>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TraceSummary {
    #[schema(value_type = String)]
    pub trace_id: TraceId,
    /// The same, under its older name.
    #[schema(value_type = String)]
    pub id: TraceId,
    pub entry: Place,
    pub start_ms: i64,
    /// Null if the root's end was never seen.
    pub duration_ns: Option<i64>,
    /// In a search with `side`: that of its slowest such span.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub span_duration_ns: Option<i64>,
    pub status: u16,
    #[schema(value_type = Option<String>)]
    pub client: Option<IpAddr>,
    pub spans: u32,
    pub error_spans: u32,
    pub complete: bool,
    /// It is a timed-out, fire-and-forget or late part of another trace.
    pub detached: bool,
    pub first_failure: Option<FailureSummary>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FailureSummary {
    pub place: Place,
    pub reason: String,
    pub confidence: f32,
}

impl From<reqpath_store::TraceSummary> for TraceSummary {
    fn from(trace: reqpath_store::TraceSummary) -> Self {
        TraceSummary {
            trace_id: trace.id,
            id: trace.id,
            entry: trace.entry.into(),
            start_ms: trace.start_ns.div_euclid(MILLISECOND_NS),
            duration_ns: trace.duration_ns,
            span_duration_ns: None,
            status: trace.status,
            client: trace.client,
            spans: trace.spans,
            error_spans: trace.error_spans,
            complete: trace.complete,
            detached: trace.caused,
            first_failure: trace.failure.map(|failure| FailureSummary {
                place: failure.operation.into(),
                reason: failure.reason.to_string(),
                confidence: failure.confidence,
            }),
        }
    }
}

/// Search for traces
///
/// A trace must meet every condition. With no `since`, the last 15 minutes are searched, or for an `id` all that is stored.
#[utoipa::path(get, path = "/api/v1/traces", params(Selection),
    responses((status = OK, body = Found), (status = "default", body = Problem)))]
pub(super) async fn search(
    State(sources): Shared,
    keys: HashKeys,
    Query(selection): Query<Selection>,
) -> Answer<Found> {
    sources.search(&selection, &keys, &Unread::default()).await.map(Json)
}

impl Sources {
    pub(crate) async fn search(
        &self,
        selection: &Selection,
        keys: &HashKeys,
        unread: &Unread,
    ) -> Result<Found, Problem> {
        let pulse = self.pulse().await?;
        let mut period = Period::asked(selection.since, selection.until, USUAL_PERIOD, pulse.now_ns)?;
        let asked = selection.filter(pulse.now_ns, keys)?;
        if selection.id.is_some() && selection.since.is_none() {
            period.since_ms =
                self.stored().await?.map_or(period.since_ms, |stored| stored.since_ms.min(period.since_ms));
        }
        let filter = Filter { from_ns: asked.from_ns.or(Some(period.since_ns())), ..asked };
        let search = Search {
            filter: filter.clone(),
            limit: selection.limit.unwrap_or(USUAL_LIMIT),
            after: selection.cursor()?,
        };
        let related = match selection.related {
            Some(true) if !selection.is_of_spans() => Related::of(self, &filter, period, &pulse, unread).await?,
            _ => Related::default(),
        };
        let named = self.named_trace(selection).await?;
        let mut spans_ns = Vec::new();
        let answer = match selection.order {
            _ if let Some(trace) = &named => {
                let is_wanted = Filter { keys: Vec::new(), ..filter.clone() }.holds(trace) && search.after.is_none();
                let traces = Vec::from_iter(is_wanted.then(|| reqpath_store::TraceSummary::of(trace)));
                SearchAnswer { traces, ..SearchAnswer::default() }
            }
            Some(Order::Slowest) if search.after.is_some() || !(1..=SEARCH_LIMIT_MAX).contains(&search.limit) => {
                let why = format!("the slowest come in one page of 1 to {SEARCH_LIMIT_MAX}, with no `after`");
                return Err(Problem::invalid(why));
            }
            _ if selection.is_of_spans() => {
                let (answer, durations_ns) = self.search_spans(selection, search, period, &pulse, unread).await?;
                spans_ns = selection.side.map_or(Vec::new(), |_| durations_ns);
                answer
            }
            Some(Order::Slowest) => self.slowest(search, &related, unread).await?,
            Some(Order::Newest) | None => related.search(self, &search, unread).await?,
        };
        let absence = match &selection.id {
            Some(_) if !answer.traces.is_empty() || selection.after.is_some() => None,
            Some(_) if named.is_some() => Some(Absence::filtered_out()),
            Some(id) => {
                let absence = self.absence(id, selection, &filter, period, &pulse, unread).await?;
                Some(self.unless_under_another_key(absence, keys).await)
            }
            None => None,
        };
        // Asking who was silent in the past is worth its cost only for an empty answer, or one with calls that lack a side.
        let may_lack = answer.traces.is_empty() || related.has_calls();
        let is_puzzling = may_lack && !pulse.is_present(period) && selection.until.is_some();
        let rollup =
            OptionFuture::from(is_puzzling.then_some(async { self.traces.rollup(&whole(period, false)).await.ok() }));
        let rollup = rollup.await.flatten().map(|rollup| rollup.noting(unread));
        let mut coverage = pulse.coverage(period, rollup.as_ref(), unread);
        let oldest_ns = answer.next.and(answer.traces.last()).map_or(period.since_ns(), |oldest| oldest.start_ns);
        // With a side it is a span that failed, and its trace may have recovered.
        let of_traces = Filter { failed: filter.failed.filter(|_| selection.side.is_none()), ..filter };
        coverage.partial_because.extend(self.removals(pulse.now_ns).of_search(oldest_ns, &of_traces));
        let summary = |(place, trace): (usize, reqpath_store::TraceSummary)| TraceSummary {
            span_duration_ns: spans_ns.get(place).copied().flatten(),
            ..trace.into()
        };
        Ok(Found {
            period,
            traces: answer.traces.into_iter().enumerate().map(summary).collect(),
            next: answer.next.map(String::from),
            coverage,
            absence,
        })
    }

    /// The trace whose own id is asked for.
    async fn named_trace(&self, selection: &Selection) -> Result<Option<Trace>, Problem> {
        let Some(id) = selection.id.as_deref().and_then(|id| pasted::bare(id).parse().ok()) else { return Ok(None) };
        Ok(self.traces.trace(id).await?)
    }

    async fn absence(
        &self,
        id: &str,
        selection: &Selection,
        filter: &Filter,
        period: Period,
        pulse: &Pulse,
        unread: &Unread,
    ) -> Result<Absence, Problem> {
        let bare = Filter { keys: filter.keys.clone(), ..Filter::default() };
        let from_ns = filter.from_ns.filter(|_| selection.since.is_some());
        if (Filter { from_ns, ..filter.clone() }) != bare {
            let anywhere = KeyQuery { keys: bare.keys, limit: 1, ..KeyQuery::default() };
            if !self.traces.keyed(&anywhere).await?.noting(unread).is_empty() {
                return Ok(Absence::filtered_out());
            }
        }
        let absence = Absence::of(id, from_ns, self.removals(pulse.now_ns).all_kept_since_ns(), pulse.now_ns);
        if absence.cause == AbsenceCause::Expired && unread.cause().is_none() {
            return Ok(absence);
        }
        let period = Absence::possible(id, period, pulse.now_ns);
        let mut causes = pulse.coverage(period, None, unread).partial_because;
        if causes.is_empty() && self.health().is_ok() {
            let host = self.host_without_ids(period).await?;
            causes.extend(
                host.map(|host| format!("requests on {host} were recorded without ids, as release 0.1.0 does")),
            );
        }
        causes.extend(pulse.unfinished(period));
        Ok(if causes.is_empty() { absence } else { Absence::out_of_reach(&causes) })
    }

    /// No id of a host is ever found whose agent has another key than this node.
    async fn unless_under_another_key(&self, absence: Absence, keys: &HashKeys) -> Absence {
        let denies = matches!(absence.cause, AbsenceCause::NeverSeen | AbsenceCause::NeverSeenOrExpired);
        if denies && keys.since_ns.is_some() {
            let earlier =
                Search { filter: Filter { until_ns: keys.since_ns, ..Filter::default() }, limit: 1, after: None };
            if !self.traces.search(&earlier).await.is_ok_and(|it| it.noting(&Unread::default()).traces.is_empty()) {
                let cause = "this machine has no id, so traces from before its boot may have ids under another key";
                return Absence::out_of_reach(&[cause.into()]);
            }
        }
        let Some(health) = self.health().ok().filter(|_| denies) else { return absence };
        let reports = in_time(health.instances()).await.unwrap_or_default();
        reports.iter().find(|report| keys.lack(&report.evidence)).map_or(absence, |report| {
            let host = report.instance.host();
            Absence::out_of_reach(&[format!("the agent of {host} hashes ids under another key than this node")])
        })
    }

    /// Each page of the newest raises the duration that older ones must beat, so the pages soon run out.
    pub(super) async fn slowest(
        &self,
        Search { filter, limit, after }: Search,
        related: &Related,
        unread: &Unread,
    ) -> Result<SearchAnswer, Problem> {
        let (mut search, mut slowest) = (Search { filter, limit: SEARCH_LIMIT_MAX, after }, SearchAnswer::default());
        for _ in 0..SLOWEST_PAGES_MAX {
            let page = related.search(self, &search, unread).await?;
            slowest.traces.extend(page.traces);
            slowest.traces.sort_by_key(|trace| Reverse(trace.duration_ns));
            slowest.traces.truncate(limit);
            if page.next.is_none() {
                return Ok(slowest);
            }
            let to_beat_ns = slowest.traces.last().and_then(|least| least.duration_ns).unwrap_or(0);
            (search.after, search.filter.duration_ns_min) = (page.next, Some(to_beat_ns.saturating_add(1)));
        }
        unread.note(Partial { segments_unread: 0, cause: "the oldest were not searched for slower ones".into() });
        Ok(slowest)
    }
}
