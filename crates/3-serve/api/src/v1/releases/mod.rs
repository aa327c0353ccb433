//! When a service began to run a version that it had not been running.

mod absences;
mod starts;
mod through;
mod timeline;

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use reqpath_records::Labels;
use reqpath_store::{Filter, Search};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::absences::{Absence, Lifetimes, NEAR_MS, absences, without_turns};
use self::starts::Start;
use self::timeline::{Served, Timeline};
use super::tally::USUAL_PERIOD;
use super::{Coverage, Label};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Moment, Period};

/// What ran before a period is learned from this long before it, or from a quarter of its length.
const EARLIER_MS_MIN: i64 = 5 * 60_000;
const SECOND_MS: i64 = 1000;
/// Each takes a roll-up. The starts of older changes are then not known.
const STARTS_MAX: usize = 400;
const STARTS_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReleasesQuery {
    pub service: Option<String>,
    /// Only among the instances with this label. Repeat it for more
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// Or among those that serve the requests which pass through an instance with this label. Repeat it for more
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub through: Vec<Label>,
    /// `15m` (ago), RFC 3339, or Unix time. Five minutes before `until` unless given
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// Now unless given
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Releases {
    /// Oldest first.
    pub releases: Vec<Release>,
    /// Changes that look like turns of versions which run side by side. Each may be a release, since no agent has told
    /// when its process began.
    #[serde(default)]
    pub possible: Vec<Release>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Release {
    pub service: String,
    pub version: String,
    /// The version that had last served most.
    pub previous: String,
    /// When it served its first request.
    pub at_ms: i64,
    /// Its process was new. Otherwise the version may have been running without requests.
    #[serde(default)]
    pub sure: bool,
}

impl Release {
    /// Follows the name of the service or the version.
    pub fn verb(&self) -> &'static str {
        if self.sure { "was released" } else { "began to serve" }
    }
}

/// As in [`Releases`].
#[derive(Default)]
pub(crate) struct Changes {
    pub releases: Vec<Release>,
    pub possible: Vec<Release>,
}

impl Changes {
    fn merged(parts: Vec<Changes>) -> Self {
        let mut all = Changes::default();
        for part in parts {
            all.releases.extend(part.releases);
            all.possible.extend(part.possible);
        }
        [&mut all.releases, &mut all.possible].into_iter().for_each(|list| list.sort_by_key(|it| it.at_ms));
        all
    }
}

/// A version's return, and what is known of it.
struct Change {
    absence: Absence,
    start: Start,
    /// By its requests alone, it is no turn between versions that both run.
    looks_like_release: bool,
}

/// Releases and roll-backs, as the services' `version` labels show them
#[utoipa::path(get, path = "/api/v1/releases", params(ReleasesQuery),
    responses((status = OK, body = Releases), (status = "default", body = Problem)))]
pub(super) async fn releases(State(sources): Shared, Query(query): Query<ReleasesQuery>) -> Answer<Releases> {
    let (status_snapshot, unread) = (sources.status_snapshot().await?, Unread::default());
    let period = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
    let (service, [labels, through]) =
        (query.service.as_deref(), [&query.label, &query.through].map(|it| Label::pairs(it)));
    let Changes { releases, possible } = match (labels.is_empty(), through.is_empty()) {
        (true, _) => sources.releases_through(service, &through, period, &unread).await?,
        (false, true) => sources.releases(service, &labels, period, &unread).await?,
        (false, false) => return Err(Problem::invalid("give `label` or `through`, and not both")),
    };
    let mut coverage = status_snapshot.coverage(period, None, &unread);
    coverage.partial_because.extend(sources.removals(status_snapshot.now_ns).of_rollups(period));
    Ok(Json(Releases { releases, possible, coverage }))
}

impl Sources {
    /// Among the instances that have the labels, whatever their version.
    pub(crate) async fn releases(
        &self,
        service: Option<&str>,
        labels: &[(String, String)],
        period: Period,
        unread: &Unread,
    ) -> Result<Changes, Problem> {
        self.releases_of(&BTreeSet::from_iter(service), labels, period, unread).await
    }

    /// Of all services if none is given.
    async fn releases_of(
        &self,
        services: &BTreeSet<&str>,
        labels: &[(String, String)],
        period: Period,
        unread: &Unread,
    ) -> Result<Changes, Problem> {
        let labels = &Vec::from_iter(labels.iter().filter(|(key, _)| key != Labels::VERSION).cloned());
        let found =
            changes_in(Timeline { sources: self, labels, services, by_instance: false, unread }, period).await?;
        let list = async |Change { absence: Absence { first, previous, is_long, .. }, start, looks_like_release }| {
            let (sure, mut changes) = (start == Start::New, Changes::default());
            let is_release = sure || looks_like_release;
            let at_ms = match is_release && !labels.is_empty() {
                true => self.first_second_ms(first, labels).await?,
                false => first.step.since_ms,
            };
            let [service, version, previous] = [first.service, first.version, previous].map(|name| name.to_string());
            let release = Release { service, version, previous, at_ms, sure };
            match () {
                () if !(period.since_ms - 999..period.until_ms).contains(&at_ms) => {}
                () if is_release => changes.releases.push(release),
                () if is_long && start == Start::Unknown => changes.possible.push(release),
                () => {}
            }
            Ok::<_, Problem>(changes)
        };
        Ok(Changes::merged(try_join_all(found.into_iter().map(list)).await?))
    }

    /// Roll-ups by instance have steps of 10 s, so the second comes from the traces, while those are kept.
    async fn first_second_ms(&self, first: Served, labels: &[(String, String)]) -> Result<i64, Problem> {
        let mut search = Search {
            filter: Filter {
                from_ns: Some(first.step.since_ns()),
                service: Some(first.service.to_string()),
                labels: [labels, &[(Labels::VERSION.into(), first.version.to_string())]].concat(),
                ..Filter::default()
            },
            limit: 1,
            after: None,
        };
        let (mut left, mut found_ms) = (first.step, first.step.since_ms);
        while left.length_ms() > 0 {
            let middle_ms = left.since_ms + left.length_ms() / (2 * SECOND_MS) * SECOND_MS;
            search.filter.until_ns = Some(Period { until_ms: middle_ms + SECOND_MS, ..left }.until_ns());
            match self.traces.search(&search).await?.whole() {
                Ok(answer) if answer.traces.is_empty() => left.since_ms = middle_ms + SECOND_MS,
                Ok(_) => (left.until_ms, found_ms) = (middle_ms, middle_ms),
                Err(_) => break,
            }
        }
        Ok(found_ms)
    }
}

/// The versions that appeared in a period, or came back after a long absence. Most periods have none, and need only one look.
async fn changes_in(timeline: Timeline<'_>, period: Period) -> Result<Vec<Change>, Problem> {
    let stored = timeline.sources.stored().await?;
    let is_asked = |it: &Absence| (it.is_long || it.is_first) && it.first.step.overlap(period).is_some();
    let seen = Period { since_ms: period.since_ms - EARLIER_MS_MIN.max(period.length_ms() / 4), ..period };
    let Some(seen) = stored.and_then(|stored| stored.overlap(seen)) else { return Ok(Vec::new()) };
    let cells = timeline.read(seen, period).await?;
    // A quiet service may have served too little in that time to show an absence.
    let firsts = cells.chunk_by(|one, next| (one.service, one.version) == (next.service, next.version)).map(|it| it[0]);
    let new = firsts.filter(|it| it.step.overlap(period).is_some());
    let back = absences(&cells).into_iter().filter(is_asked).map(|it| it.first);
    let services = &BTreeSet::from_iter(new.chain(back).map(|it| it.service.as_str()));

    // Whether versions take turns must not depend on the period that is asked about.
    let near = Period { since_ms: period.since_ms - NEAR_MS, until_ms: period.until_ms.saturating_add(NEAR_MS) };
    let seen = Period { since_ms: seen.since_ms.min(near.since_ms - NEAR_MS), ..near };
    let seen = stored.and_then(|stored| stored.overlap(seen)).filter(|_| !services.is_empty());
    let Some(seen) = seen else { return Ok(Vec::new()) };
    let all = absences(&Timeline { services, ..timeline }.read(seen, near).await?);
    let mut asked = Vec::from_iter(all.iter().copied().filter(is_asked));
    asked.sort_by_key(|it| std::cmp::Reverse(it.first.step.since_ms));
    let starts = Vec::from_iter(asked.iter().take(STARTS_MAX).map(|absence| timeline.start_after(absence)));
    let mut starts: Vec<Start> = futures::stream::iter(starts).buffered(STARTS_AT_ONCE).try_collect().await?;
    starts.resize(asked.len(), Start::Unknown);

    let key = |it: &Absence| (it.first.service, it.first.version, it.first.step.since_ms);
    let no_turns = |lifetimes| BTreeSet::from_iter(without_turns(&all, lifetimes).map(|it| key(&it)));
    let mut likely = no_turns(None);
    let is_open =
        |(it, start): (&Absence, &Start)| it.is_long && *start == Start::Unknown && !likely.contains(&key(it));
    let lifetimes;
    if asked.iter().zip(&starts).any(is_open) {
        lifetimes = Lifetimes::of(Timeline { services, by_instance: true, ..timeline }.read(seen, near).await?);
        likely = no_turns(Some(&lifetimes));
    }
    let change = |(absence, start)| Change { absence, start, looks_like_release: likely.contains(&key(&absence)) };
    Ok(asked.into_iter().zip(starts).map(change).collect())
}
