//! When a service began to run a version that it had not been running.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};
use reqpath_store::{About, Rollup, RollupQuery, VersionStep};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Coverage;
use super::tally::{USUAL_PERIOD, whole};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Moment, Period};

/// What ran before a period is learned from this long before it, or from a quarter of its length.
const EARLIER_MS_MIN: i64 = 5 * 60_000;
const STEPS: i64 = 120;
/// A version was not running if it would have served this many requests meanwhile. Chance gives none once in 160,000.
const MISSED_REQUESTS_MIN: f64 = 12.0;
/// The releases of the newest so many steps get their exact time.
const REFINED_STEPS_MAX: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReleasesQuery {
    pub service: Option<String>,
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
    let releases = sources.releases(query.service.as_deref(), period, &unread).await?;
    let mut coverage = pulse.coverage(period, None, &unread);
    coverage.partial_because.extend(sources.removals(pulse.now_ns).of_rollups(period));
    Ok(Json(Releases { releases, coverage }))
}

impl Sources {
    pub(crate) async fn releases(
        &self,
        service: Option<&str>,
        period: Period,
        unread: &Unread,
    ) -> Result<Vec<Release>, Problem> {
        let versions = async |period: Period| {
            let (service, (period, step_ns)) = (service.map(String::from), period.in_steps(STEPS));
            let query = RollupQuery { about: About::Versions, service, step_ns, ..whole(period, false) };
            Ok::<_, Problem>(self.traces.rollup(&query).await?.noting(unread))
        };
        let seen = Period { since_ms: period.since_ms - EARLIER_MS_MIN.max(period.length_ms() / 4), ..period };
        let Some(seen) = self.stored().await?.and_then(|stored| stored.overlap(seen)) else { return Ok(Vec::new()) };
        let coarse = versions(seen).await?;
        let mut found =
            Vec::from_iter(coarse.versions.chunk_by(|one, next| one.service == next.service).flat_map(beginnings));
        found.retain(|(first, _)| step_of(&coarse, first.step).overlap(period).is_some());
        let steps =
            BTreeSet::from_iter(found.iter().map(|(first, _)| first.step).filter(|_| coarse.step_ns > SECOND_NS));
        let steps = Vec::from_iter(steps.into_iter().rev().take(REFINED_STEPS_MAX));
        let fine = try_join_all(steps.iter().map(|&step| versions(step_of(&coarse, step)))).await?;
        let release = |(first, previous): (VersionStep, Name)| {
            let exact = steps.iter().position(|&step| step == first.step).and_then(|at| {
                let same =
                    fine[at].versions.iter().find(|it| (it.service, it.version) == (first.service, first.version));
                Some(step_of(&fine[at], same?.step))
            });
            let [service, version, previous] = [first.service, first.version, previous].map(|name| name.to_string());
            Release { service, version, previous, at_ms: exact.unwrap_or(step_of(&coarse, first.step)).since_ms }
        };
        let mut releases = Vec::from_iter(found.into_iter().map(release));
        releases.retain(|it| (period.since_ms - 999..period.until_ms).contains(&it.at_ms));
        releases.sort_by_key(|release| release.at_ms);
        Ok(releases)
    }
}

fn step_of(rollup: &Rollup, step: usize) -> Period {
    let at_ms = |step: usize| (rollup.from_ns + step as i64 * rollup.step_ns) / MILLISECOND_NS;
    Period { since_ms: at_ms(step), until_ms: at_ms(step + 1) }
}

/// Of one service: each step in which a version follows its own absence, with the version that ran until then.
fn beginnings(cells: &[VersionStep]) -> Vec<(VersionStep, Name)> {
    let mut totals = BTreeMap::<usize, u64>::new();
    cells.iter().for_each(|cell| *totals.entry(cell.step).or_default() += cell.requests);
    let total = |steps: std::ops::Range<usize>| totals.range(steps).map(|(_, total)| total).sum::<u64>() as f64;
    let mut found = Vec::new();
    for own in cells.chunk_by(|one, next| one.version == next.version) {
        let requests = own.iter().map(|cell| cell.requests).sum::<u64>() as f64;
        let share = requests / total(own[0].step..own[own.len() - 1].step + 1);
        for (at, first) in own.iter().enumerate() {
            let absence = at.checked_sub(1).map_or(0, |earlier| own[earlier].step + 1)..first.step;
            let earlier = || cells.iter().filter(|cell| cell.step < first.step).max_by_key(|it| (it.step, it.requests));
            if total(absence) * share >= MISSED_REQUESTS_MIN {
                found.extend(earlier().map(|previous| (*first, previous.version)));
            }
        }
    }
    found
}
