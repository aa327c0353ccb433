//! One service: what it serves, who calls it, whom it calls, and where it runs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use reqpath_blame::{Directory, Party};
use reqpath_records::{Kind, MILLISECOND_NS, Member, Name};
use reqpath_store::figures::{Site, StatusClass};
use reqpath_store::{Load, OPERATION_GRAIN_NS, ROLLUP_OPERATION_STEPS_MAX, Requests, Rollup, RollupQuery, Spread};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::against::{Against, View};
use super::statements::Statement;
use super::strain::InstanceStrain;
use super::tally::{Traffic, USUAL_PERIOD, cut, seconds_covered, whole};
use super::{Coverage, Label, Release};
use crate::problem::{Answer, Path, Problem, Query};
use crate::reads::Unread;
use crate::sources::Shared;
use crate::{Length, Moment, Period};

const ROWS_MAX: usize = 100;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ServiceQuery {
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. Five minutes before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// Only in requests that pass through an instance with this label, such as `namespace=prod`. Repeat it for more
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
pub struct ServicePage {
    /// What every list of `steps` covers.
    pub period: Period,
    /// On a cluster, later steps still lack their slower requests.
    pub settled_until_ms: Option<i64>,
    /// Null if nothing served a request under this name, nor was called by it.
    pub requests: Option<ServiceRow>,
    /// The service reported no request of its own, so `requests` and `routes` are as its callers saw them.
    pub by_callers: bool,
    pub routes: ServiceRows,
    /// By the label `version`, and by instance and host.
    pub versions: ServiceRows,
    pub instances: ServiceRows,
    pub releases: Vec<Release>,
    /// These three are as the caller saw them.
    pub callers: ServiceRows,
    pub callees: ServiceRows,
    /// By callee and method, such as `SELECT orders`.
    pub calls: ServiceRows,
    /// The queries that it sent or was sent, those that took most time first.
    pub statements: Vec<Statement>,
    /// The instances that were short of CPU, memory or I/O, lost packets, or started.
    #[serde(default)]
    pub strains: Vec<InstanceStrain>,
    /// Only if it was asked for.
    pub against: Option<Against>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServiceRows {
    /// Those with most failures first, then the busiest.
    pub rows: Vec<ServiceRow>,
    pub left_out: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServiceRow {
    /// A route's method, or the name of a service, instance or version.
    pub name: String,
    /// A call's method, or an instance's host.
    pub detail: Option<String>,
    pub traffic: Traffic,
    pub steps: Vec<Traffic>,
    /// For an instance or a version: its hosts' signs of connections that failed before any request, about one a second.
    #[serde(default)]
    pub refusals: u64,
    /// The answers of HTTP and gRPC that were no success, the commonest first. Instances and versions have none.
    #[serde(default)]
    pub statuses: Vec<StatusCount>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatusCount {
    pub status: u16,
    /// `3xx`, `4xx` or `5xx`, or `grpc` for one of gRPC's own codes.
    pub class: String,
    pub calls: u64,
}

/// A row's name and detail.
type Names = (String, Option<String>);

/// How long the period and each of its steps were watched, in seconds.
struct Lengths(f64, Vec<f64>);

struct Loads {
    whole: Load,
    steps: Vec<Load>,
    refusals: u64,
    statuses: BTreeMap<u16, u64>,
}

impl Lengths {
    fn row(&self, (name, detail): Names, Loads { whole, steps, refusals, statuses }: Loads) -> ServiceRow {
        let steps = steps.into_iter().zip(&self.1).map(|(step, &seconds)| Traffic::of(step, seconds)).collect();
        let count =
            |(status, calls)| Some(StatusCount { status, class: StatusClass::of(status)?.word().into(), calls });
        let mut statuses = Vec::from_iter(statuses.into_iter().filter_map(count));
        statuses.sort_by_key(|count| Reverse(count.calls));
        ServiceRow { name, detail, traffic: Traffic::of(whole, self.0), steps, refusals, statuses }
    }

    fn rows(&self, all: BTreeMap<Names, Loads>) -> ServiceRows {
        let mut rows = Vec::from_iter(all.into_iter().map(|(names, loads)| self.row(names, loads)));
        rows.sort_by_key(|row| Reverse((row.traffic.failed + row.refusals, row.traffic.calls)));
        ServiceRows { left_out: cut(&mut rows, ROWS_MAX), rows }
    }
}

fn by_site(rollup: &Rollup, key: impl Fn(&Site) -> Option<Names>) -> BTreeMap<Names, Loads> {
    let loads = |steps: Vec<Spread>| Loads {
        whole: Spread::sum(&steps).load(),
        steps: steps.iter().map(Spread::load).collect(),
        refusals: 0,
        statuses: BTreeMap::new(),
    };
    let mut all = BTreeMap::from_iter(rollup.spreads.by(&key).into_iter().map(|(names, steps)| (names, loads(steps))));
    for (&(site, status), calls) in &rollup.spreads.statuses {
        if let Some(loads) = key(&site).and_then(|names| all.get_mut(&names)) {
            *loads.statuses.entry(status).or_default() += calls;
        }
    }
    all
}

fn by_member(rollup: &Rollup, key: impl Fn(Member) -> Option<Names>) -> BTreeMap<Names, Loads> {
    let mut sums = BTreeMap::<_, (Requests, Vec<Requests>)>::new();
    for (names, cell) in rollup.members.iter().filter_map(|cell| Some((key(cell.member)?, cell))) {
        let (all, steps) = sums.entry(names).or_default();
        steps.resize_with(rollup.steps.len(), Requests::default);
        *all += &cell.requests;
        steps[cell.step] += &cell.requests;
    }
    let loads = |(all, steps): (Requests, Vec<Requests>)| Loads {
        whole: all.load(),
        steps: steps.iter().map(Requests::load).collect(),
        refusals: all.refusals(),
        statuses: BTreeMap::new(),
    };
    sums.into_iter().map(|(names, sums)| (names, loads(sums))).collect()
}

/// One service's routes, statements, instances, versions, callers and callees, over time
#[utoipa::path(get, path = "/api/v1/services/{service}",
    params(("service" = String, Path, description = "Its name, or the address of a peer with no agent"), ServiceQuery),
    responses((status = OK, body = ServicePage), (status = "default", body = Problem)))]
pub(super) async fn service(
    State(sources): Shared,
    Path(name): Path<String>,
    Query(query): Query<ServiceQuery>,
) -> Answer<ServicePage> {
    let (status_snapshot, stored) = tokio::try_join!(sources.status_snapshot(), sources.stored())?;
    let asked = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
    let watched = stored.map(|stored| status_snapshot.observed(stored));
    let period = watched.and_then(|watched| watched.overlap(asked)).unwrap_or(asked).widened(OPERATION_GRAIN_NS);
    let steps = ROLLUP_OPERATION_STEPS_MAX as i64;
    let (period, step_ns) = match period.is_long() {
        true => period.in_steps(steps - 1),
        false => (period, ((period.length_ms() - 1) / steps + 1) * MILLISECOND_NS),
    };
    let (labels, unread) = (Label::pairs(&query.label), Unread::default());
    let narrowing = RollupQuery { labels: labels.clone(), ..RollupQuery::default() };
    let against = sources.against(View::Service(&name), [query.since, query.until], query.against, narrowing);
    let query = RollupQuery { step_ns, labels: labels.clone(), ..whole(period, true) };
    let of_service = RollupQuery { service: Some(name.clone()), ..query.clone() };
    let (rollup, members, changes, against) = tokio::try_join!(
        async { Ok(sources.traces.rollup(&query).await?.noting(&unread)) },
        sources.members_in_requests(of_service, &unread),
        sources.releases_through(Some(&name), &labels, period, &unread),
        against,
    )?;
    let mut directory = Directory::default();
    directory.learn(&rollup);

    let at_ns = |step: usize| rollup.from_ns.saturating_add(rollup.step_ns.saturating_mul(step as i64));
    let seconds = |step: usize| {
        let covered = watched.and_then(|watched| watched.overlap(Period::around(at_ns(step), at_ns(step + 1))));
        (covered.map_or(0, Period::length_ms) as f64 / 1e3).max(1.0)
    };
    let lengths = Lengths(seconds_covered(&rollup, watched), (0..rollup.steps.len()).map(seconds).collect());
    // A peer in a capture file has a service's name that is its address.
    let parties = [name.parse().ok().map(Party::Address), Name::existing(&name).map(Party::Service)];
    let is_own = |site: &Site, kind| site.kind == kind && site.service.as_str() == name;
    let is_inbound = |site: &Site| site.kind == Kind::Client && parties.contains(&Some(directory.party(site)));
    let by = |key: &dyn Fn(&Site) -> Option<Names>| by_site(&rollup, key);
    let by_callers = !rollup.services.iter().any(|served| served.service.as_str() == name);
    let is_request = |site: &Site| if by_callers { is_inbound(site) } else { is_own(site, Kind::Server) };
    let callee = |site: &Site| is_own(site, Kind::Client).then(|| directory.party(site).to_string());
    let requests = by(&|site| is_request(site).then(|| (name.clone(), None))).pop_first();
    let requests = requests.map(|(names, loads)| lengths.row(names, loads));
    let callers = BTreeSet::from_iter(rollup.sheet.sites.iter().filter(|it| is_inbound(&it.0)).map(|it| it.0.service));
    // The index knows a service with no agent only by its callers.
    let indexed = if by_callers { callers.first().filter(|_| callers.len() == 1).map(Name::to_string) } else { None };
    let indexed = indexed.or((!by_callers || callers.is_empty()).then(|| name.clone()));
    let is_counted = |site: &Site| site.service.as_str() == name || is_inbound(site);
    // The page is worth showing without these two.
    let strains = match Name::existing(&name).filter(|_| !by_callers) {
        Some(service) => sources.strains(service, &labels, period, &unread).await.unwrap_or_default(),
        None => Vec::new(),
    };
    let statements = sources.statements(indexed, labels, period, is_counted, &unread).await.unwrap_or_default();
    let mut coverage = status_snapshot.coverage(asked, Some(&rollup), &unread);
    coverage.partial_because.extend(sources.removals(status_snapshot.now_ns).of_rollups(asked));
    Ok(Json(ServicePage {
        period: Period::around(at_ns(0), at_ns(rollup.steps.len())),
        settled_until_ms: status_snapshot
            .settled_until_ms(requests.as_ref().and_then(|it| it.traffic.p99_ns).unwrap_or(0)),
        by_callers: by_callers && requests.is_some(),
        requests,
        routes: lengths.rows(by(&|site| is_request(site).then(|| (site.method.to_string(), None)))),
        versions: lengths.rows(by_member(&members, |member| Some((member.label("version")?.into(), None)))),
        instances: lengths.rows(by_member(&members, |Member { instance, .. }| {
            Some((instance.name().to_string(), Some(instance.host().to_string())))
        })),
        releases: changes.releases,
        callers: lengths.rows(by(&|site| is_inbound(site).then(|| (site.service.to_string(), None)))),
        callees: lengths.rows(by(&|site| Some((callee(site)?, None)))),
        calls: lengths.rows(by(&|site| Some((callee(site)?, Some(site.method.to_string()))))),
        statements,
        strains,
        against,
        coverage,
    }))
}
