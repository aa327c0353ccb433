//! What is failing or slow in a period, against the time before it.

use axum::Json;
use axum::extract::State;
use futures::future::OptionFuture;
use reqpath_blame::{Doubt, Symptom};
use reqpath_records::{FINAL_WITHIN_NS, Kind, MILLISECOND_NS};
use reqpath_store::{Filter, OPERATION_GRAIN_NS, REQUEST_GRAIN_NS, Rollup, RollupQuery, Search};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::against::{Against, View};
use super::comparison::{Entry, FailureGroup, Slowdown, Tally, Totals, failure_groups, slowdowns};
use super::evidence_loader::{EvidenceLoader, Scope};
use super::example::corroborate;
use super::finding::{Grounds, Suspect};
use super::recurrence::recurring;
use super::tally::{Traffic, USUAL_PERIOD, cut, seconds_covered, whole};
use super::{Coverage, Finding, Label, Mood, Place};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::status_snapshot::unreported_share;
use crate::{Length, Moment, Period};

const CHART_STEPS_MAX: i64 = 120;
const FAILURE_GROUPS_MAX: usize = 100;
const SLOWDOWNS_MAX: usize = 50;
const ENTRIES_MAX: usize = 500;
/// Of a verdict's ranking: for a reader, who is told of two, and for the watch, which must tell of each.
const PARTIES_MAX: [usize; 2] = [8, 256];
/// Each slowdown's traces take a search.
const CORROBORATED_MAX: usize = 8;
const REACHING_TRACES: usize = 200;
const REACHING_ENTRIES_MAX: usize = 8;
/// A baseline is this many times as long as its period, if that much is stored.
const BASELINE_LENGTHS: i64 = 2;
const BASELINE_MS_MIN: i64 = 3_000;
/// One part in this many of a period serves as its baseline, if less than that is stored before it.
const OWN_BASELINE_PARTS: i64 = 5;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct OverviewQuery {
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. Five minutes before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// Only requests that entered at this service
    #[arg(long, value_name = "SERVICE")]
    pub entry_service: Option<String>,
    /// Only requests that entered with this method
    #[arg(long, value_name = "METHOD")]
    pub entry_method: Option<String>,
    /// Only requests that pass through an instance with this label, such as `namespace=prod`. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// Also list what is new, has gone or has changed since the same period this long before, such as `7d`
    #[arg(long, value_name = "DURATION")]
    #[param(value_type = Option<String>)]
    pub against: Option<Length>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    pub finding: Finding,
    /// What was asked for, less any part in which nothing is stored.
    pub period: Period,
    pub totals: Totals,
    /// The time before the period or, if too little is stored, its own beginning. For a trouble that began earlier, the time before that.
    pub baseline: Option<Baseline>,
    /// What `steps` covers: the period, and up to twice as long before it.
    pub chart: Period,
    /// On a cluster, the slower requests that began after this time are not final yet, so later steps look too good.
    pub settled_until_ms: Option<i64>,
    pub step_ms: i64,
    pub steps: Vec<Traffic>,
    /// The heaviest first.
    pub failures: Vec<FailureGroup>,
    pub failures_left_out: usize,
    /// The most added time first.
    pub slowdowns: Vec<Slowdown>,
    pub slowdowns_left_out: usize,
    /// Those with most failures first, then the busiest.
    pub entries: Vec<Entry>,
    pub entries_left_out: usize,
    /// The calls that are in no request's trace, by their roots, in the same order.
    pub loose: Vec<Entry>,
    pub loose_left_out: usize,
    /// If the overview is narrowed to a service or method where no request enters: the entry points of the latest
    /// requests that passed through it, those of failed ones first.
    pub reached_from: Vec<Place>,
    /// If it is narrowed to names that nothing has: the methods whose names hold them, in any case.
    #[serde(default)]
    pub similar: Vec<Place>,
    /// From the oldest stored trace to the newest.
    pub stored: Option<Period>,
    /// Only if it was asked for.
    pub against: Option<Against>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Baseline {
    pub period: Period,
    pub totals: Totals,
}

/// What is failing or slow
///
/// Who is to blame, failed requests by where the failure began, and where time was added, against the time before.
#[utoipa::path(get, path = "/api/v1/overview", params(OverviewQuery),
    responses((status = OK, body = Overview), (status = "default", body = Problem)))]
pub(super) async fn overview(State(sources): Shared, Query(query): Query<OverviewQuery>) -> Answer<Overview> {
    let OverviewQuery { since, until, entry_service, entry_method, label, against } = query.clone();
    let narrowing = RollupQuery { entry_service, entry_method, labels: Label::pairs(&label), ..RollupQuery::default() };
    let overview = overview_of(&sources, query, Asker::Reader).await?.overview;
    let against = sources.against(View::Overview, [since, until], against, narrowing).await?;
    Ok(Json(Overview { against, ..overview }))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Asker {
    Reader,
    /// It asks every few seconds, so entries and single instances are left out. With `usual_until_ms`, the period is held against the
    /// time before that, and not the time just before itself.
    Watch {
        usual_until_ms: Option<i64>,
    },
}

/// An overview, with what the watch for incidents needs of its grounds.
pub struct Review {
    pub overview: Overview,
    pub suspects: Vec<Suspect>,
    /// Whether enough is missing from the period to hide an incident.
    pub is_blind: bool,
    /// Otherwise some stored traces were out of reach.
    pub is_whole: bool,
    pub evidence_loader: EvidenceLoader,
}

pub async fn overview_of(sources: &Sources, query: OverviewQuery, asker: Asker) -> Result<Review, Problem> {
    let usual_until_ms = if let Asker::Watch { usual_until_ms } = asker { usual_until_ms } else { None };
    let (status_snapshot, stored) = tokio::try_join!(sources.status_snapshot(), sources.stored())?;
    let asked = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
    let period = stored.and_then(|stored| stored.overlap(asked)).unwrap_or(asked).widened(REQUEST_GRAIN_NS);
    let baseline_period = stored.and_then(|stored| baseline_of(period, usual_until_ms, stored));
    let charted =
        Period { since_ms: baseline_period.filter(|_| usual_until_ms.is_none()).unwrap_or(period).since_ms, ..period };
    let (charted, step_ns) = charted.in_steps(CHART_STEPS_MAX);
    let OverviewQuery { entry_service, entry_method, .. } = query.clone();
    let mut scope =
        Scope { entry_service, entry_method, labels: Label::pairs(&query.label), usual_until_ms, ..Scope::default() };
    let is_watch = asker != Asker::Reader;
    scope.is_repeated = is_watch && asked.until_ns() >= status_snapshot.now_ns - FINAL_WITHIN_NS;
    // Requests that hang are in no trace, so the time since the newest one is judged too.
    let watched = stored.and_then(|stored| status_snapshot.observed(stored).overlap(asked)).unwrap_or(asked);
    let evidence_loader = EvidenceLoader::hold(sources, &mut scope, watched, stored, &status_snapshot).await?;
    let tally = async |period| {
        let requests = scope.rollup(sources, RollupQuery { without_entries: is_watch, ..whole(period, false) }).await?;
        Ok::<_, Problem>(Tally { seconds: seconds_covered(&requests, stored), requests })
    };
    let (now, before, chart) = tokio::try_join!(
        tally(period),
        async { OptionFuture::from(baseline_period.map(&tally)).await.transpose() },
        scope.rollup(sources, RollupQuery { step_ns, without_entries: true, ..whole(charted, false) }),
    )?;
    let before = before.filter(|before| before.requests.steps[0].requests.count > 0);
    let case = evidence_loader.case();
    let mut verdict = case.decide(
        &now.requests.failures,
        now.requests.steps[0].requests.count as f64,
        PARTIES_MAX[usize::from(is_watch)],
    );
    verdict.unusual = verdict.unusual.or(recurring(sources, &scope, &evidence_loader, watched, &verdict.stalls).await?);
    let mut example = None;
    if let Some(harm) = &mut verdict.headline {
        example = corroborate(sources, &scope, period, &evidence_loader, &verdict.expenses, harm).await?;
    }
    // Each of the others may get an incident of its own.
    let slow = verdict.besides.iter_mut().filter(|it| is_watch && it.symptom == Symptom::Slowness);
    for harm in slow.filter(|it| it.culprit.is_clear()).take(CORROBORATED_MAX) {
        corroborate(sources, &scope, period, &evidence_loader, &verdict.expenses, harm).await?;
    }
    // A long trouble fills the time just before the period, and is then held against an earlier one.
    let used = verdict.headline.as_ref().and_then(|harm| evidence_loader.last_run_of(harm.calm()));
    let used = used.and_then(|used| stored?.overlap(used));
    let (baseline_period, before) = match used.filter(|used| {
        baseline_period
            .is_some_and(|it| used.until_ms + OPERATION_GRAIN_NS / MILLISECOND_NS < it.until_ms.min(period.since_ms))
    }) {
        Some(used) => (Some(used), Some(tally(used).await?)),
        None => (baseline_period, before),
    };
    if scope.unread.cause().is_some() {
        let named = verdict.headline.iter_mut().map(|harm| &mut harm.culprit);
        let listed = verdict.blames.iter_mut().flatten().map(|part| &mut part.culprit);
        named.chain(listed).for_each(|culprit| culprit.doubt(Doubt::OutOfReach));
    }
    let totals = now.totals();
    let baseline =
        baseline_period.zip(before.as_ref()).map(|(period, before)| Baseline { period, totals: before.totals() });
    let mut failures = failure_groups(&now, &verdict.blames, before.as_ref(), &chart, &evidence_loader);
    let mut slowdowns = slowdowns(&verdict.expenses, case.requests.timeline.period.sum(&case.requests.requests));
    let removals = sources.removals(status_snapshot.now_ns).of_rollups(asked);
    let counts = &now.requests.steps[0];
    let grounds = Grounds {
        verdict: &verdict,
        evidence_loader: &evidence_loader,
        period: watched,
        now: &totals,
        before: baseline.as_ref().map(|baseline| &baseline.totals),
        failures: &failures,
        slowdowns: &slowdowns,
        hidden_share: counts.wholly_hidden as f64 / counts.requests.count.max(1) as f64,
        silenced_share: unreported_share(&now.requests),
        quiet_ms: last_request_ms(&chart).map_or(0, |last_ms| watched.until_ms - last_ms),
        is_unread: scope.unread.cause().is_some(),
        further_sign: None,
        is_expired: removals.is_some(),
        blind_spot: status_snapshot.blind_spot(asked),
    };
    let mut finding = grounds.finding();
    if finding.mood == Mood::Calm && asker == Asker::Reader {
        let further_sign = match evidence_loader.odd_instance(sources, &scope).await? {
            None if !scope.is_narrowed() => {
                evidence_loader.stopped_consumer(sources, &scope, watched, stored, &status_snapshot).await?
            }
            sign => sign,
        };
        finding = Grounds { further_sign, is_unread: scope.unread.cause().is_some(), ..grounds.clone() }.finding();
    }
    finding.example = example.or(finding.example);
    finding.confine(sources, &verdict, &evidence_loader, watched, &scope).await?;
    if let Some(harm) = &verdict.headline {
        // The verdict is worth giving without it.
        finding.strain = sources.strain_sentence(harm, &evidence_loader).await.unwrap_or_default();
        finding.detail.extend(finding.strain.iter().map(|sentence| format!(" {sentence}")));
    }
    let is_blind = grounds.missing().is_some();
    let mut suspects = if asker == Asker::Reader { Vec::new() } else { grounds.suspects() };
    suspects.iter_mut().take(1).for_each(|first| first.finding = finding.clone());
    let is_dead_end = totals.requests.calls == 0 && scope.is_narrowed() && scope.labels.is_empty();
    let reached_from = if is_dead_end { query.reached_from(sources, period, &scope.unread).await? } else { Vec::new() };
    let similar = match is_dead_end && reached_from.is_empty() {
        true => {
            sources.similar_places(query.entry_service.as_deref(), query.entry_method.as_deref(), &scope.unread).await?
        }
        false => Vec::new(),
    };
    let passed = reached_from.first().map(|entry| format!("Requests pass through it after entering at {entry}."));
    if let Some(hint) = passed.or(similar.first().map(|place| format!("Did you mean {place}?"))) {
        finding.headline = "No request enters there".into();
        finding.detail = format!("{hint} {}", finding.detail).trim().into();
    }
    let settled_until_ms = status_snapshot.settled_until_ms(totals.requests.p99_ns.unwrap_or(0));
    let [mut entries, mut loose] =
        [&now.requests.entries, &now.requests.loose].map(|roots| now.most_failed_first(roots));
    let mut coverage = status_snapshot.coverage(asked, Some(&now.requests), &scope.unread);
    coverage.partial_because.extend(removals);
    let step_ms = chart.step_ns / MILLISECOND_NS;
    let overview = Overview {
        finding,
        period,
        totals,
        baseline,
        chart: Period { until_ms: charted.since_ms + step_ms * chart.steps.len() as i64, ..charted },
        settled_until_ms,
        step_ms,
        steps: chart.steps.iter().map(|step| Traffic::of(step.requests, step_ms as f64 / 1e3)).collect(),
        failures_left_out: cut(&mut failures, FAILURE_GROUPS_MAX),
        failures,
        slowdowns_left_out: cut(&mut slowdowns, SLOWDOWNS_MAX),
        slowdowns,
        entries_left_out: cut(&mut entries, ENTRIES_MAX),
        entries,
        loose_left_out: cut(&mut loose, ENTRIES_MAX),
        loose,
        reached_from,
        similar,
        stored,
        against: None,
        coverage,
    };
    Ok(Review { overview, suspects, is_blind, is_whole: scope.unread.cause().is_none(), evidence_loader })
}

fn last_request_ms(chart: &Rollup) -> Option<i64> {
    let last = chart.steps.iter().rposition(|step| step.requests.count > 0)?;
    Some((chart.from_ns + (last as i64 + 1) * chart.step_ns) / MILLISECOND_NS)
}

fn within(period: Period) -> Filter {
    Filter { from_ns: Some(period.since_ns()), until_ns: Some(period.until_ns()), ..Filter::default() }
}

fn baseline_of(period: Period, usual_until_ms: Option<i64>, stored: Period) -> Option<Period> {
    let until_ms = usual_until_ms.map_or(period.since_ms, |until_ms| until_ms.min(period.since_ms));
    let before = Period { since_ms: until_ms - BASELINE_LENGTHS * period.length_ms(), until_ms };
    let beginning = Period { until_ms: period.since_ms + period.length_ms() / OWN_BASELINE_PARTS, ..period };
    let candidates = [beginning, before].into_iter().filter_map(|candidate| candidate.overlap(stored));
    let longer = candidates.max_by_key(|found| found.length_ms());
    longer.filter(|found| found.length_ms() >= BASELINE_MS_MIN).map(|found| found.widened(REQUEST_GRAIN_NS))
}

impl OverviewQuery {
    async fn reached_from(&self, sources: &Sources, period: Period, unread: &Unread) -> Result<Vec<Place>, Problem> {
        let mut entries = Vec::new();
        for failed in [true, false] {
            let (service, method) = (self.entry_service.clone(), self.entry_method.clone());
            let filter = Filter { service, method, failed: Some(failed), ..within(period) };
            let found =
                sources.traces.search(&Search { filter, limit: REACHING_TRACES, after: None }).await?.noting(unread);
            let requests = found.traces.iter().filter(|trace| !trace.caused && trace.entry.kind == Kind::Server);
            for entry in requests.map(|trace| Place::from(trace.entry)) {
                if !entries.contains(&entry) && entries.len() < REACHING_ENTRIES_MAX {
                    entries.push(entry);
                }
            }
        }
        Ok(entries)
    }
}
