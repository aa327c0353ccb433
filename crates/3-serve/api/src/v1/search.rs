use std::cmp::Reverse;
use std::net::IpAddr;

use axum::Json;
use axum::extract::State;
use futures::future::OptionFuture;
use reqpath_records::{MILLISECOND_NS, SECOND_NS, TraceId};
use reqpath_store::{Filter, Partial, RollupQuery, SEARCH_LIMIT_MAX, Search, SearchAnswer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::ids::Sought;
use super::related::Related;
use super::tally::whole;
use super::{Absence, Coverage, Order, Place, Selection};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{HashKeys, Length, Period};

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
        let status_snapshot = self.status_snapshot().await?;
        let mut period = Period::asked(selection.since, selection.until, USUAL_PERIOD, status_snapshot.now_ns)?;
        let asked = selection.filter(status_snapshot.now_ns, keys)?;
        if selection.id.is_some() && selection.since.is_none() {
            period.since_ms =
                self.stored().await?.map_or(period.since_ms, |stored| stored.since_ms.min(period.since_ms));
        }
        let mut filter = Filter { from_ns: asked.from_ns.or(Some(period.since_ns())), ..asked };
        filter.relatives = self.traces.relatives(&filter.through, period).await?.noting(unread);
        let mut named = None;
        match OptionFuture::from(selection.id.as_deref().map(|id| self.sought(id, keys, unread))).await.transpose()? {
            Some(Sought::Trace(trace)) => named = Some(trace),
            Some(Sought::Keys(keys)) => filter.keys = keys,
            None => {}
        }
        let search = Search {
            filter: filter.clone(),
            limit: selection.limit.unwrap_or(USUAL_LIMIT),
            after: selection.cursor()?,
        };
        let related = match selection.related {
            Some(true) if selection.side.is_none() => {
                Related::of(self, &filter, period, &status_snapshot, unread).await?
            }
            _ => Related::default(),
        };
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
            _ if selection.side.is_some() => {
                let answer;
                (answer, spans_ns) = self.search_spans(selection, search, period, &status_snapshot, unread).await?;
                answer
            }
            Some(Order::Slowest) => self.slowest(search, &related, unread).await?,
            Some(Order::Newest) | None => related.search(self, &search, unread).await?,
        };
        let absence = match &selection.id {
            Some(_) if !answer.traces.is_empty() || selection.after.is_some() => None,
            Some(_) if named.is_some() => Some(Absence::filtered_out()),
            Some(_) => Some(self.absence(selection, &filter, period, keys, &status_snapshot, unread).await?),
            None => None,
        };
        // Asking who was silent in the past is worth its cost only for an empty answer, or one with calls that lack a side.
        let may_lack = answer.traces.is_empty() || related.has_calls();
        let is_puzzling = may_lack && !status_snapshot.is_present(period) && selection.until.is_some();
        let gaps = RollupQuery { without_entries: true, ..whole(period, false) };
        let rollup = OptionFuture::from(is_puzzling.then_some(async { self.traces.rollup(&gaps).await.ok() }));
        let rollup = rollup.await.flatten().map(|rollup| rollup.noting(unread));
        let mut coverage = status_snapshot.coverage(period, rollup.as_ref(), unread);
        let oldest_ns = answer.next.and(answer.traces.last()).map_or(period.since_ns(), |oldest| oldest.start_ns);
        // With a side it is a span that failed, and its trace may have recovered.
        let of_traces = Filter { failed: filter.failed.filter(|_| selection.side.is_none()), ..filter };
        coverage.partial_because.extend(self.removals(status_snapshot.now_ns).of_search(oldest_ns, &of_traces));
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
