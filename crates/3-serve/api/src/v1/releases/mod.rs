//! When a service began to run a version that it had not been running.

mod timeline;

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use reqpath_records::{Labels, Name};
use reqpath_store::{Filter, Search};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::timeline::{Served, Timeline};
use super::tally::USUAL_PERIOD;
use super::{Coverage, Label};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Moment, Period};

/// What ran before a period is learned from this long before it, or from a quarter of its length.
const EARLIER_MS_MIN: i64 = 5 * 60_000;
/// A version was not running if it would have served this many requests meanwhile. Chance gives none once in 160,000.
const MISSED_REQUESTS_MIN: f64 = 12.0;
/// Its share changes during a roll-out, and requests come in bursts. So the absence must also be this many times as
/// long as three in four of the nearest pauses on either side.
const PAUSE_FACTOR: i64 = 10;
const NEAR_PAUSES: usize = 32;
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
        let seen = Period { since_ms: period.since_ms - EARLIER_MS_MIN.max(period.length_ms() / 4), ..period };
        let Some(seen) = self.stored().await?.and_then(|stored| stored.overlap(seen)) else { return Ok(Vec::new()) };
        let labels = &Vec::from_iter(labels.iter().filter(|(key, _)| key != Labels::VERSION).cloned());
        let cells = Timeline { sources: self, labels, unread }.read(service, seen, period).await?;
        let mut found = Vec::from_iter(cells.chunk_by(|one, next| one.service == next.service).flat_map(beginnings));
        found.retain(|(first, _)| first.step.overlap(period).is_some());
        let release = async |(first, previous): (Served, Name)| {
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

/// Of one service: each step in which a version follows its own absence, with the version that ran until then.
fn beginnings(cells: &[Served]) -> Vec<(Served, Name)> {
    // By a step's start: all its requests, and the version that served most.
    let mut steps = BTreeMap::<i64, (u64, (u64, Name))>::new();
    for cell in cells {
        let (total, busiest) = steps.entry(cell.step.since_ms).or_insert((0, (0, cell.version)));
        (*total, *busiest) = (*total + cell.requests, (cell.requests, cell.version).max(*busiest));
    }
    let start_ms = steps.keys().next().copied().unwrap_or(0);
    let mut found = Vec::new();
    for own in cells.chunk_by(|one, next| one.version == next.version) {
        let requests = own.iter().map(|cell| cell.requests).sum::<u64>() as f64;
        let share = requests / own.iter().map(|cell| steps[&cell.step.since_ms].0).sum::<u64>() as f64;
        for (at, first) in own.iter().enumerate() {
            let (earlier, later) = own.split_at(at);
            let absence = earlier.last().map_or(start_ms, |last| last.step.until_ms)..first.step.since_ms;
            let missed = steps.range(absence.clone()).map(|(_, (total, _))| *total).sum::<u64>() as f64 * share;
            let near = [&earlier[at.saturating_sub(NEAR_PAUSES)..], &later[..later.len().min(NEAR_PAUSES)]];
            if missed >= MISSED_REQUESTS_MIN
                && near.iter().all(|near| absence.end - absence.start >= PAUSE_FACTOR * usual_pause_ms(near))
            {
                found.extend(steps.range(absence).next_back().map(|(_, &(_, (_, previous)))| (*first, previous)));
            }
        }
    }
    found
}

/// The upper quartile of the times between a version's steps, of which a second is hidden in the steps themselves.
fn usual_pause_ms(own: &[Served]) -> i64 {
    let mut pauses_ms = Vec::from_iter(own.windows(2).map(|pair| pair[1].step.since_ms - pair[0].step.until_ms));
    pauses_ms.sort_unstable();
    SECOND_MS + pauses_ms.get(pauses_ms.len().saturating_sub(1) * 3 / 4).unwrap_or(&0)
}
