//! Requests by the labels of the instances that served them.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use reqpath_records::{Instance, MILLISECOND_NS, Member};
use reqpath_store::{MemberStep, OPERATION_GRAIN_NS, Partial, Requests, RollupQuery};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::tally::{Traffic, USUAL_PERIOD, cut, whole};
use super::{Coverage, Label};
use crate::problem::{Answer, Problem, Query};
use crate::reads::Unread;
use crate::sources::{Shared, Sources};
use crate::{Moment, Period};

const GROUPS_MAX: usize = 5_000;
const CHARTED_GROUPS: usize = 12;
const SERVICE_STEPS: i64 = 90;
/// A fleet has thousands of instances in each.
const FLEET_STEPS: i64 = 20;
const VALUES_LISTED_MAX: usize = 200;
const GRAIN_MS: i64 = OPERATION_GRAIN_NS / MILLISECOND_NS;
/// So many names in a set take as much memory as a roll-up's cell.
const NAMES_PER_CELL: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct GroupsQuery {
    /// The key to group by, such as `version`, `zone` or `host`, or else `service` or `instance`. Repeat it for more
    #[arg(long, value_name = "KEY")]
    #[serde(default)]
    #[param(required = false)]
    pub by: Vec<String>,
    /// Only this service's instances
    #[arg(long)]
    pub service: Option<String>,
    /// Only instances with this label. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// Only in requests that pass through an instance of any service with this label. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub through: Vec<Label>,
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. Five minutes before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Groups {
    pub period: Period,
    /// What the groups' `steps` cover.
    pub chart: Period,
    pub step_ms: i64,
    /// Those with most failures first, then the busiest. Empty without `by`.
    pub groups: Vec<Group>,
    pub groups_left_out: usize,
    /// The labels that the chosen instances have.
    pub keys: Vec<LabelKey>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Group {
    /// One for each `by`. Null for instances that lack the label.
    pub values: Vec<Option<String>>,
    pub services: usize,
    pub instances: usize,
    /// The requests that they served.
    pub traffic: Traffic,
    /// Their hosts' signs of connections that failed before any request: about one a second while that lasts.
    #[serde(default)]
    pub refusals: u64,
    /// Only for the first 12 groups.
    pub steps: Vec<Traffic>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LabelKey {
    pub key: String,
    /// The first 200, in order.
    pub values: Vec<String>,
    pub values_left_out: usize,
}

/// Rate, errors and latency by version, zone, host or any other label
#[utoipa::path(get, path = "/api/v1/labels", params(GroupsQuery),
    responses((status = OK, body = Groups), (status = "default", body = Problem)))]
pub(super) async fn labels(State(sources): Shared, Query(query): Query<GroupsQuery>) -> Answer<Groups> {
    sources.groups(&query).await.map(Json)
}

impl Sources {
    pub(crate) async fn groups(&self, query: &GroupsQuery) -> Result<Groups, Problem> {
        let (status_snapshot, stored) = tokio::try_join!(self.status_snapshot(), self.stored())?;
        let asked = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
        let period = stored.and_then(|stored| stored.overlap(asked)).unwrap_or(asked).widened(OPERATION_GRAIN_NS);
        let steps = if query.service.is_some() { SERVICE_STEPS } else { FLEET_STEPS };
        let step_ms = match query.by.is_empty() {
            true => period.length_ms(),
            false => (period.length_ms() / steps / GRAIN_MS + 1) * GRAIN_MS,
        };
        let steps = (period.length_ms() - 1) / step_ms + 1;
        let chart = Period { until_ms: period.since_ms + step_ms * steps, ..period };
        // The last step may reach into what came after the period.
        let is_overrun = chart.until_ms > period.until_ms && stored.is_some_and(|it| it.until_ms > period.until_ms);
        let stretches = match is_overrun {
            true => cut_at(period, chart.until_ms - step_ms),
            false => vec![period],
        };
        let unread = Unread::default();
        let sums = self.sum_by_group(query, stretches, step_ms, &unread).await?;
        let covered = if is_overrun { Some(period) } else { stored.and_then(|stored| stored.overlap(chart)) };
        let seconds = (covered.map_or(0, Period::length_ms) as f64 / 1e3).max(1.0);
        let (groups, groups_left_out) = sums.groups(seconds, steps as usize, step_ms);
        let mut coverage = status_snapshot.coverage(asked, None, &unread);
        coverage.partial_because.extend(self.removals(status_snapshot.now_ns).of_rollups(asked));
        Ok(Groups { period, chart, step_ms, groups, groups_left_out, keys: sums.keys(), coverage })
    }

    /// The newest stretch first. One with too many instances for a node's memory is read in parts.
    async fn sum_by_group(
        &self,
        query: &GroupsQuery,
        mut stretches: Vec<Period>,
        step_ms: i64,
        unread: &Unread,
    ) -> Result<GroupSums, Problem> {
        let (labels, since_ms) = (Label::pairs(&query.label), stretches[0].since_ms);
        let (mut sums, mut cells_max) = (GroupSums::default(), usize::MAX);
        while let Some(stretch) = stretches.pop() {
            if sums.cells() > cells_max {
                let cause = "this period has too many instances for a node's memory, so its older part is left out";
                unread.note(Partial { segments_unread: 0, cause: cause.into() });
                break;
            }
            let (service, through, short) = (query.service.clone(), Label::pairs(&query.through), Unread::default());
            let step_ns = step_ms.min(stretch.length_ms()).saturating_mul(MILLISECOND_NS);
            let members = RollupQuery { service, labels: through, step_ns, ..whole(stretch, false) };
            let rollup = self.members_in_requests(members, &short).await?;
            if let Some(passed) = rollup.passed_members_max.filter(|_| stretch.length_ms() > GRAIN_MS) {
                cells_max = passed;
                stretches.extend(parts_of(stretch, step_ms));
                continue;
            }
            short.cause().into_iter().for_each(|it| unread.note(Partial { segments_unread: 0, cause: it.into() }));
            let first_step = ((stretch.since_ms - since_ms) / step_ms) as usize;
            let by_member = rollup.members.chunk_by(|one, next| one.member == next.member);
            by_member.filter(|it| it[0].member.has_all(&labels)).for_each(|it| sums.add(&query.by, first_step, it));
        }
        Ok(sums)
    }
}

fn cut_at(period: Period, time_ms: i64) -> Vec<Period> {
    vec![Period { until_ms: time_ms, ..period }, Period { since_ms: time_ms, ..period }]
}

/// Its steps, or the halves of its only one.
fn parts_of(stretch: Period, step_ms: i64) -> Vec<Period> {
    if stretch.length_ms() <= step_ms {
        return cut_at(stretch, stretch.since_ms + stretch.length_ms() / GRAIN_MS / 2 * GRAIN_MS);
    }
    let step = |since_ms: i64| Period { since_ms, until_ms: stretch.until_ms.min(since_ms + step_ms) };
    (stretch.since_ms..stretch.until_ms).step_by(step_ms as usize).map(step).collect()
}

fn value_of(member: Member, key: &str) -> Option<&'static str> {
    match key {
        "service" => Some(member.instance.service().as_str()),
        "instance" => Some(member.instance.name().as_str()),
        key => member.label(key),
    }
}

#[derive(Default)]
struct GroupSums {
    groups: BTreeMap<Vec<Option<&'static str>>, GroupSum>,
    values_by_key: BTreeMap<&'static str, FxHashSet<&'static str>>,
}

#[derive(Default)]
struct GroupSum {
    instances: FxHashSet<Instance>,
    /// Only those with requests.
    steps: Vec<(usize, Requests)>,
}

impl GroupSum {
    fn total(&self) -> Requests {
        let mut total = Requests::default();
        self.steps.iter().for_each(|(_, requests)| total += requests);
        total
    }
}

impl GroupSums {
    /// The cells are one member's.
    fn add(&mut self, by: &[String], first_step: usize, cells: &[MemberStep]) {
        let member = cells[0].member;
        member.labels().for_each(|(key, value)| _ = self.values_by_key.entry(key).or_default().insert(value));
        if by.is_empty() {
            return;
        }
        let GroupSum { instances, steps } =
            self.groups.entry(by.iter().map(|key| value_of(member, key)).collect()).or_default();
        instances.insert(member.instance);
        steps.reserve_exact(cells.len().saturating_sub(steps.len()));
        for cell in cells {
            match steps.binary_search_by_key(&(first_step + cell.step), |it| it.0) {
                Ok(place) => steps[place].1 += &cell.requests,
                Err(place) => steps.insert(place, (first_step + cell.step, cell.requests.clone())),
            }
        }
    }

    /// Its size, in a roll-up's cells.
    fn cells(&self) -> usize {
        let names =
            self.values_by_key.values().map(FxHashSet::len).chain(self.groups.values().map(|it| it.instances.len()));
        self.groups.values().map(|it| it.steps.len()).sum::<usize>() + names.sum::<usize>() / NAMES_PER_CELL
    }

    /// With how many are left out.
    fn groups(&self, seconds: f64, steps: usize, step_ms: i64) -> (Vec<Group>, usize) {
        let mut groups = Vec::from_iter(self.groups.iter().map(|(values, sum)| (values, sum, sum.total().load())));
        groups.sort_by_key(|(.., load)| Reverse((load.failed, load.count)));
        let left_out = cut(&mut groups, GROUPS_MAX);
        let group = |(place, (values, sum, load)): (usize, (&Vec<Option<&str>>, &GroupSum, _))| {
            let load_in = |step| sum.steps.iter().find(|it| it.0 == step).map(|it| it.1.load()).unwrap_or_default();
            let steps = 0..if place < CHARTED_GROUPS { steps } else { 0 };
            Group {
                values: values.iter().map(|value| value.map(String::from)).collect(),
                services: FxHashSet::from_iter(sum.instances.iter().map(|it| it.service())).len(),
                instances: sum.instances.len(),
                traffic: Traffic::of(load, seconds),
                refusals: sum.total().refusals(),
                steps: steps.map(|step| Traffic::of(load_in(step), step_ms as f64 / 1e3)).collect(),
            }
        };
        (groups.into_iter().enumerate().map(group).collect(), left_out)
    }

    fn keys(&self) -> Vec<LabelKey> {
        let key = |(&key, values): (&&str, &FxHashSet<&str>)| {
            let mut values = Vec::from_iter(values.iter().copied());
            values.sort_unstable();
            let values_left_out = cut(&mut values, VALUES_LISTED_MAX);
            LabelKey { key: key.into(), values: values.into_iter().map(String::from).collect(), values_left_out }
        };
        self.values_by_key.iter().map(key).collect()
    }
}
