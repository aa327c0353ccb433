//! Who needs one route: its callers, the entry points whose requests reach it, their teams, and when each was last seen.
//!
//! All of it comes from roll-ups, so it reaches back as far as failed traces do, and a nightly caller is found.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use reqpath_blame::Directory;
use reqpath_records::{Kind, MILLISECOND_NS, Name, SECOND_NS};
use reqpath_store::figures::{Beyond, Site, is_probe};
use reqpath_store::{
    About, OPERATION_GRAIN_NS, Operation, Passage, ROLLUP_OPERATION_STEPS_MAX, Rollup, RollupQuery, Spread,
    round_grain_ns,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::tally::{Traffic, cut, whole};
use super::{Coverage, Place};
use crate::problem::{Answer, Path, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Length, Moment, Period};

/// The default retention of roll-ups.
const USUAL_PERIOD: Length = Length(14 * 86_400 * SECOND_NS);
const ROWS_MAX: usize = 200;
/// So many of the steps in which something was last seen are read again in finer steps, the newest first.
const REFINED_MAX: usize = 4;
/// The two sides of a few calls lie in different steps, or are lost.
const UNEXPLAINED_SHARE_MIN: f64 = 0.001;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RouteQuery {
    /// The route, as the service's page names it, such as `GET /cart`
    pub method: String,
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. 14 days before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RoutePage {
    /// The part of `chart` in which anything is stored.
    pub period: Period,
    /// What every list of `steps` covers: the period that was asked for, widened to round steps.
    pub chart: Period,
    /// Null if the route was not seen.
    pub requests: Option<Usage>,
    /// The service reported no such request, so `requests` is as its callers saw them.
    pub by_callers: bool,
    /// By service, as the caller saw it.
    pub callers: Dependents,
    /// The requests from outside the monitored hosts.
    pub from_outside: Option<Usage>,
    /// Requests that no caller accounts for: its side was lost, or its agent names the route otherwise.
    pub unexplained: u64,
    /// The route's requests by the root of their trace.
    pub entries: Dependents,
    /// By the label `team` of the callers and of the entry points' services, the last seen first.
    pub teams: Vec<Team>,
    /// If the route was not seen: the methods whose names hold its name, in any case.
    pub similar: Vec<Place>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Usage {
    pub traffic: Traffic,
    pub steps: Vec<Traffic>,
    /// The trace of the last call began within this time.
    pub last_seen: Period,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dependents {
    /// The busiest first.
    pub rows: Vec<Dependent>,
    pub left_out: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dependent {
    pub service: String,
    /// Only for an entry point.
    pub entry: Option<Place>,
    /// The entry point is no user's request, but a job, a queue's consumer, a health check or a part of another trace.
    pub is_background: bool,
    /// The service's latest in the period.
    pub teams: Vec<String>,
    pub usage: Usage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Team {
    pub name: String,
    /// Its services that call the route.
    pub callers: Vec<String>,
    /// Its services at which the route's requests enter.
    pub entry_services: Vec<String>,
    pub last_seen: Period,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    Served,
    Called,
    Outside,
    Caller(Name),
    /// With whether its traces are requests.
    Entry(Operation, bool),
}

/// The calls under each key, step by step.
struct Usages {
    steps: Vec<Period>,
    spreads: BTreeMap<Key, Vec<Spread>>,
}

/// Of the roll-ups, with the steps at round times, where hours and days are quick to read.
fn in_round_steps(period: Period) -> RollupQuery {
    // Rounding the start may add a step.
    let least_ns = (period.length_ms() * MILLISECOND_NS - 1) / (ROLLUP_OPERATION_STEPS_MAX as i64 - 1) + 1;
    let grain_ns = round_grain_ns(least_ns);
    let step_ns = ((least_ns - 1) / grain_ns + 1) * grain_ns;
    let since_ms = period.widened(grain_ns).since_ms;
    RollupQuery { step_ns, ..whole(Period { since_ms, ..period }, false) }
}

impl Usages {
    fn of(rollup: &Rollup, directory: &Directory, service: &str) -> Self {
        let mut spreads = BTreeMap::<Key, Vec<Spread>>::new();
        for &Passage { entry, is_request, site, ref steps } in &rollup.passages {
            if directory.party(&site).to_string() != service {
                continue;
            }
            let is_root = entry == Operation { service: site.service, method: site.method, kind: site.kind };
            let is_outside = is_root && (is_request || is_probe(site.method));
            let keys = match site {
                Site { kind: Kind::Server, .. } => {
                    // Any other root is the callee's side of a call, which its caller's side stands for.
                    let entry = (is_outside || !is_root).then_some(Key::Entry(entry, is_request));
                    [Some(Key::Served), is_outside.then_some(Key::Outside), entry]
                }
                Site { beyond, .. } => {
                    let entry = (!matches!(beyond, Beyond::Service(_))).then_some(Key::Entry(entry, is_request));
                    [Some(Key::Called), Some(Key::Caller(site.service)), entry]
                }
            };
            for key in keys.into_iter().flatten() {
                let sums = spreads.entry(key).or_insert_with(|| vec![Spread::default(); steps.len()]);
                sums.iter_mut().zip(steps).for_each(|(sum, more)| *sum += more);
            }
        }
        let at_ns = |step: usize| rollup.from_ns.saturating_add(rollup.step_ns.saturating_mul(step as i64));
        Usages {
            steps: (0..rollup.steps.len()).map(|step| Period::around(at_ns(step), at_ns(step + 1))).collect(),
            spreads,
        }
    }

    fn last_seen(&self) -> impl Iterator<Item = (Key, Period)> {
        let last = |steps: &[Spread]| steps.iter().rposition(|step| step.load().count > 0);
        self.spreads.iter().filter_map(move |(&key, steps)| Some((key, self.steps[last(steps)?])))
    }

    fn calls(&self, key: Key) -> u64 {
        self.spreads.get(&key).map_or(0, |steps| Spread::sum(steps).load().count)
    }
}

struct Reader<'a> {
    sources: &'a Sources,
    service: &'a str,
    method: &'a str,
    unread: Unread,
}

impl Reader<'_> {
    async fn rollup(&self, period: Period, unread: &Unread) -> Result<Rollup, Problem> {
        let (method, fronts) = (Some(self.method.into()), self.sources.fronts.lock().clone());
        let query = RollupQuery { about: About::Route, method, fronts, ..in_round_steps(period) };
        Ok(self.sources.traces.rollup(&query).await?.noting(unread))
    }

    /// Narrows the times down to the roll-ups' grain. One that is not read again stays as wide as it was, and true.
    async fn refine(&self, last_seen: &mut BTreeMap<Key, Period>, directory: &Directory) -> Result<(), Problem> {
        let mut wide = BTreeSet::from_iter(last_seen.values().map(|it| (Reverse(it.until_ms), it.since_ms)));
        loop {
            let steps = wide.into_iter().map(|(Reverse(until_ms), since_ms)| Period { since_ms, until_ms });
            let steps = steps.filter(|step| step.length_ms() > OPERATION_GRAIN_NS / MILLISECOND_NS).take(REFINED_MAX);
            let reads = Vec::from_iter(steps.map(async |step| {
                let unread = Unread::default();
                let rollup = self.rollup(step, &unread).await?;
                Ok::<_, Problem>(unread.cause().is_none().then(|| (step, Usages::of(&rollup, directory, self.service))))
            }));
            if reads.is_empty() {
                return Ok(());
            }
            wide = BTreeSet::new();
            for (step, finer) in try_join_all(reads).await?.into_iter().flatten() {
                for (key, seen) in finer.last_seen().filter_map(|(key, seen)| Some((key, seen.overlap(step)?))) {
                    if let Some(known) = last_seen.get_mut(&key).filter(|known| **known == step) {
                        *known = seen;
                        wide.insert((Reverse(seen.until_ms), seen.since_ms));
                    }
                }
            }
        }
    }

    /// Those that each service had in the last step in which it had any.
    async fn teams(&self, period: Period) -> Result<BTreeMap<Name, Vec<String>>, Problem> {
        let query = RollupQuery { about: About::Versions, ..in_round_steps(period) };
        let seen = self.sources.traces.rollup(&query).await?.noting(&self.unread).teams;
        let latest = |of_service: &[(Name, usize, Name)]| {
            let &(service, last, _) = of_service.last()?;
            Some((service, of_service.iter().filter(|it| it.1 == last).map(|it| it.2.to_string()).collect()))
        };
        Ok(seen.chunk_by(|one, next| one.0 == next.0).filter_map(latest).collect())
    }
}

fn teams_of(dependents: &[Dependent]) -> Vec<Team> {
    let mut teams = BTreeMap::<&str, Team>::new();
    for (name, dependent) in dependents.iter().flat_map(|it| it.teams.iter().map(move |name| (name, it))) {
        let (last_seen, (callers, entry_services)) = (dependent.usage.last_seen, Default::default());
        let team = teams.entry(name).or_insert_with(|| Team { name: name.clone(), callers, entry_services, last_seen });
        let services = if dependent.entry.is_some() { &mut team.entry_services } else { &mut team.callers };
        if !services.contains(&dependent.service) {
            services.push(dependent.service.clone());
        }
        team.last_seen = std::cmp::max_by_key(team.last_seen, last_seen, |it| it.until_ms);
    }
    let mut teams = Vec::from_iter(teams.into_values());
    teams.sort_by_key(|team| Reverse(team.last_seen.until_ms));
    teams
}

/// Who needs one route: its callers, entry points and teams, and when each was last seen
#[utoipa::path(get, path = "/api/v1/services/{service}/route",
    params(("service" = String, Path, description = "Its name, or the address of a peer with no agent"), RouteQuery),
    responses((status = OK, body = RoutePage), (status = "default", body = Problem)))]
pub(super) async fn route(
    State(sources): Shared,
    Path(service): Path<String>,
    Query(query): Query<RouteQuery>,
) -> Answer<RoutePage> {
    let (status, stored) = tokio::try_join!(sources.status_snapshot(), sources.stored())?;
    let asked = Period::asked(query.since, query.until, USUAL_PERIOD, status.now_ns)?;
    let watched = stored.map(|stored| status.observed(stored));
    let period = watched.and_then(|watched| watched.overlap(asked)).unwrap_or(asked);
    let reader = Reader { sources: &sources, service: &service, method: &query.method, unread: Unread::default() };
    let (rollup, teams) = tokio::try_join!(reader.rollup(period, &reader.unread), reader.teams(period))?;
    let mut directory = Directory::default();
    directory.learn(&rollup);
    let usages = Usages::of(&rollup, &directory, &service);
    let mut last_seen = BTreeMap::from_iter(usages.last_seen());
    reader.refine(&mut last_seen, &directory).await?;

    let chart = Period { until_ms: usages.steps[usages.steps.len() - 1].until_ms, ..usages.steps[0] };
    let seconds =
        |step: Period| (watched.and_then(|it| it.overlap(step)).map_or(0, Period::length_ms) as f64 / 1e3).max(1.0);
    let usage = |key: Key| {
        let spreads = usages.spreads.get(&key)?;
        Some(Usage {
            traffic: Traffic::of(Spread::sum(spreads).load(), seconds(chart)),
            steps: spreads.iter().zip(&usages.steps).map(|(it, &step)| Traffic::of(it.load(), seconds(step))).collect(),
            last_seen: *last_seen.get(&key)?,
        })
    };
    let mut dependents = Vec::from_iter(usages.spreads.keys().filter_map(|&key| {
        let (service, entry, is_background) = match key {
            Key::Caller(service) => (service, None, false),
            Key::Entry(entry, is_request) => (entry.service, Some(entry.into()), !is_request),
            Key::Served | Key::Called | Key::Outside => return None,
        };
        let teams = teams.get(&service).cloned().unwrap_or_default();
        Some(Dependent { service: service.to_string(), entry, is_background, teams, usage: usage(key)? })
    }));
    dependents.sort_by_key(|it| Reverse(it.usage.traffic.calls));
    let teams = teams_of(&dependents);
    let [entries, callers] =
        <[Vec<_>; 2]>::from(dependents.into_iter().partition::<Vec<_>, _>(|it| it.entry.is_some()))
            .map(|mut rows| Dependents { left_out: cut(&mut rows, ROWS_MAX), rows });
    let served = usages.calls(Key::Served);
    let unexplained = served.saturating_sub(usages.calls(Key::Outside) + usages.calls(Key::Called));
    let requests = usage(Key::Served).or_else(|| usage(Key::Called));
    let similar = match requests {
        None => sources.similar_places(Some(&service), Some(&query.method), &reader.unread).await?,
        Some(_) => Vec::new(),
    };
    let mut coverage = status.coverage(period, None, &reader.unread);
    coverage.partial_because.extend(query.since.and_then(|_| sources.removals(status.now_ns).of_rollups(asked)));
    Ok(Json(RoutePage {
        period: watched.and_then(|watched| watched.overlap(chart)).unwrap_or(chart),
        chart,
        by_callers: served == 0 && requests.is_some(),
        requests,
        callers,
        from_outside: usage(Key::Outside),
        unexplained: if unexplained as f64 >= UNEXPLAINED_SHARE_MIN * served as f64 { unexplained } else { 0 },
        entries,
        teams,
        similar,
        coverage,
    }))
}
