//! Requests by the labels of the instances that served them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::State;
use reqpath_records::{MILLISECOND_NS, Member};
use reqpath_store::{MemberStep, OPERATION_GRAIN_NS, Requests, Rollup, RollupQuery};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::tally::{Traffic, USUAL_PERIOD, seconds_covered, whole};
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
        let (service, labels, unread) = (query.service.clone(), Label::pairs(&query.label), Unread::default());
        let members = async |period, step_ns| {
            let (service, through) = (service.clone(), Label::pairs(&query.through));
            let query = RollupQuery { service, labels: through, step_ns, ..whole(period, false) };
            let mut rollup = self.members_in_requests(query, &unread).await?;
            rollup.members.retain(|it| it.member.has_all(&labels));
            Ok::<_, Problem>(rollup)
        };
        let steps = if service.is_some() { SERVICE_STEPS } else { FLEET_STEPS };
        let step_ns = (period.length_ms() / steps + 1).saturating_mul(MILLISECOND_NS);
        let mut rollup = members(period, if query.by.is_empty() { 0 } else { step_ns }).await?;
        let step_ms = rollup.step_ns / MILLISECOND_NS;
        let chart = Period { until_ms: period.since_ms + step_ms * rollup.steps.len() as i64, ..period };
        // The last step may reach into what came after the period.
        let is_overrun = chart.until_ms > period.until_ms && stored.is_some_and(|it| it.until_ms > period.until_ms);
        if is_overrun {
            let step = rollup.steps.len() - 1;
            let last = members(Period { since_ms: chart.until_ms - step_ms, ..period }, 0).await?;
            rollup.members.retain(|it| it.step < step);
            rollup.members.extend(last.members.into_iter().map(|it| MemberStep { step, ..it }));
        }
        let seconds = if is_overrun { period.length_ms() as f64 / 1e3 } else { seconds_covered(&rollup, stored) };
        let mut groups = grouped(&rollup, &query.by, seconds);
        let groups_left_out = groups.drain(GROUPS_MAX.min(groups.len())..).len();
        let mut coverage = status_snapshot.coverage(asked, None, &unread);
        coverage.partial_because.extend(self.removals(status_snapshot.now_ns).of_rollups(asked));
        Ok(Groups { period, chart, step_ms, groups, groups_left_out, keys: keys(&rollup), coverage })
    }
}

fn value_of(member: Member, key: &str) -> Option<&'static str> {
    match key {
        "service" => Some(member.instance.service().as_str()),
        "instance" => Some(member.instance.name().as_str()),
        key => member.label(key),
    }
}

fn grouped(rollup: &Rollup, by: &[String], seconds: f64) -> Vec<Group> {
    let mut groups = BTreeMap::<Vec<_>, Vec<&MemberStep>>::new();
    for steps in rollup.members.chunk_by(|one, next| one.member == next.member).filter(|_| !by.is_empty()) {
        groups.entry(by.iter().map(|key| value_of(steps[0].member, key)).collect()).or_default().extend(steps);
    }
    let sum = |cells: &[&MemberStep], step: Option<usize>| {
        let mut sum = Requests::default();
        cells.iter().filter(|it| step.is_none_or(|step| it.step == step)).for_each(|it| sum += &it.requests);
        sum.load()
    };
    let mut groups = Vec::from_iter(groups.into_iter().map(|(values, cells)| (values, sum(&cells, None), cells)));
    groups.sort_by_key(|(_, load, _)| Reverse((load.failed, load.count)));
    let group = |(place, (values, load, cells)): (usize, (Vec<Option<&str>>, _, Vec<&MemberStep>))| {
        let steps = 0..if place < CHARTED_GROUPS { rollup.steps.len() } else { 0 };
        Group {
            values: values.into_iter().map(|value| value.map(String::from)).collect(),
            services: BTreeSet::from_iter(cells.iter().map(|it| it.member.instance.service())).len(),
            instances: BTreeSet::from_iter(cells.iter().map(|it| it.member.instance)).len(),
            traffic: Traffic::of(load, seconds),
            refusals: cells.iter().map(|it| it.requests.refusals()).sum(),
            steps: steps.map(|step| Traffic::of(sum(&cells, Some(step)), rollup.step_ns as f64 / 1e9)).collect(),
        }
    };
    groups.into_iter().enumerate().map(group).collect()
}

fn keys(rollup: &Rollup) -> Vec<LabelKey> {
    let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
    for (key, value) in
        rollup.members.chunk_by(|one, next| one.member == next.member).flat_map(|it| it[0].member.labels())
    {
        keys.entry(key).or_default().insert(value);
    }
    let key = |(key, values): (&str, BTreeSet<&str>)| LabelKey {
        key: key.into(),
        values_left_out: values.len().saturating_sub(VALUES_LISTED_MAX),
        values: values.into_iter().take(VALUES_LISTED_MAX).map(String::from).collect(),
    };
    keys.into_iter().map(key).collect()
}
