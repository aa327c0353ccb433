//! When a service began to run a version that it had not been running.

mod timeline;

use std::collections::{BTreeMap, BTreeSet};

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
/// Versions run side by side if, within this time of an absence, one gave way so often to another that it had given
/// way to already. Both are guesses at what no operator does.
const NEAR_MS: i64 = 30 * 60_000;
const REPEATED_TURNS_MIN: usize = 2;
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

/// A time in which only other versions served.
struct Absence {
    period: Period,
    /// What they served.
    requests: u64,
    previous: Name,
    /// The index of the version's step that ends it.
    end: usize,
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
        let absences = Vec::from_iter((0..own.len()).filter_map(|end| {
            let since_ms = own[..end].last().map_or(start_ms, |last| last.step.until_ms);
            let period = Period { since_ms, until_ms: own[end].step.since_ms };
            let others = steps.range(period.since_ms..period.until_ms).map(|(_, step)| *step);
            let (_, (_, previous)) = others.clone().next_back()?;
            Some(Absence { period, requests: others.map(|(total, _)| total).sum(), previous, end })
        }));
        for (index, &Absence { period, requests, previous, end }) in absences.iter().enumerate() {
            let near = [&own[end.saturating_sub(NEAR_PAUSES)..end], &own[end..own.len().min(end + NEAR_PAUSES)]];
            if requests as f64 * share >= MISSED_REQUESTS_MIN
                && near.iter().all(|near| period.length_ms() >= PAUSE_FACTOR * usual_pause_ms(near))
                && requests >= PAUSE_FACTOR as u64 * usual_turn(&absences, index)
            {
                found.push((own[end], previous));
            }
        }
    }
    found
}

/// How many requests in a row the other versions usually serve near this absence, or 0 if they take no turns.
/// A connection keeps to one version, so that may be any number.
fn usual_turn(absences: &[Absence], index: usize) -> u64 {
    let Period { since_ms, until_ms } = absences[index].period;
    let is_near = |it: &&Absence| {
        it.end > 0 && it.period.since_ms >= since_ms - NEAR_MS && it.period.until_ms <= until_ms + NEAR_MS
    };
    let earlier = Vec::from_iter(absences[..index].iter().rev().take(NEAR_PAUSES).take_while(is_near));
    let later = Vec::from_iter(absences[index + 1..].iter().take(NEAR_PAUSES).take_while(is_near));
    let repeat = |turns: &Vec<&Absence>| {
        turns.len() >= BTreeSet::from_iter(turns.iter().map(|it| it.previous)).len() + REPEATED_TURNS_MIN
    };
    // Each side also counts alone, since the shares may have changed here.
    let sides = [[&earlier[..], &later].concat(), earlier, later].into_iter().filter(repeat);
    sides.map(|turns| upper_quartile(turns.iter().map(|it| it.requests))).max().unwrap_or(0)
}

/// The upper quartile of the times between a version's steps, of which a second is hidden in the steps themselves.
fn usual_pause_ms(own: &[Served]) -> i64 {
    SECOND_MS + upper_quartile(own.windows(2).map(|pair| pair[1].step.since_ms - pair[0].step.until_ms))
}

fn upper_quartile<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) * 3 / 4).copied().unwrap_or_default()
}
