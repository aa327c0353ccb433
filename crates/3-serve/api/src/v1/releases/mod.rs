//! When a service began to run a version that it had not been running.

mod absences;
mod timeline;

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use reqpath_records::Labels;
use reqpath_store::{Filter, Search};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::absences::{Absence, Lifetimes, NEAR_MS, absences, without_turns};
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

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReleasesQuery {
    pub service: Option<String>,
    /// Only among the instances with this label. Repeat it for more
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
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
}

/// Releases and roll-backs, as the services' `version` labels show them
#[utoipa::path(get, path = "/api/v1/releases", params(ReleasesQuery),
    responses((status = OK, body = Releases), (status = "default", body = Problem)))]
pub(super) async fn releases(State(sources): Shared, Query(query): Query<ReleasesQuery>) -> Answer<Releases> {
    let (pulse, unread) = (sources.pulse().await?, Unread::default());
    let period = Period::asked(query.since, query.until, USUAL_PERIOD, pulse.now_ns)?;
    let releases = sources.releases(query.service.as_deref(), &Label::pairs(&query.label), period, &unread).await?;
    let mut coverage = pulse.coverage(period, None, &unread);
    coverage.partial_because.extend(sources.removals(pulse.now_ns).of_rollups(period));
    Ok(Json(Releases { releases, coverage }))
}

impl Sources {
    /// Among the instances that have the labels, whatever their version.
    pub(crate) async fn releases(
        &self,
        service: Option<&str>,
        labels: &[(String, String)],
        period: Period,
        unread: &Unread,
    ) -> Result<Vec<Release>, Problem> {
        let labels = &Vec::from_iter(labels.iter().filter(|(key, _)| key != Labels::VERSION).cloned());
        let services = &BTreeSet::from_iter(service);
        let found =
            absences_in(Timeline { sources: self, labels, services, by_instance: false, unread }, period).await?;
        let release = async |Absence { first, previous, .. }| {
            let at_ms =
                if labels.is_empty() { first.step.since_ms } else { self.first_second_ms(first, labels).await? };
            let [service, version, previous] = [first.service, first.version, previous].map(|name| name.to_string());
            Ok::<_, Problem>(Release { service, version, previous, at_ms })
        };
        let mut releases = try_join_all(found.into_iter().map(release)).await?;
        releases.retain(|it| (period.since_ms - 999..period.until_ms).contains(&it.at_ms));
        releases.sort_by_key(|release| release.at_ms);
        Ok(releases)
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

/// The times that end in a period, and in which a version did not run. Most periods have none, and need only one look.
async fn absences_in(timeline: Timeline<'_>, period: Period) -> Result<Vec<Absence>, Problem> {
    let stored = timeline.sources.stored().await?;
    let is_asked = |it: &Absence| it.is_long && it.first.step.overlap(period).is_some();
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
    let proven = |lifetimes| Vec::from_iter(without_turns(&all, lifetimes).filter(is_asked));
    let found = proven(None);
    if found.len() == all.iter().copied().filter(is_asked).count() {
        return Ok(found);
    }
    let by_instance = Timeline { services, by_instance: true, ..timeline };
    Ok(proven(Some(&Lifetimes::of(by_instance.read(seen, near).await?))))
}
