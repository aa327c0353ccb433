use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use reqpath_records::reports::{GapQuantiles, InstanceReport};
use reqpath_records::status::Status;
use reqpath_records::{MILLISECOND_NS, Name};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::problem::{Answer, Nothing, Problem, Query};
use crate::sources::{Shared, in_time};

#[derive(Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(crate) struct StatusQuery {
    /// Answer even if some hosts' counts are out of reach. They are then named in `unaccounted_hosts`.
    #[serde(default)]
    pub partial: bool,
}

/// Nodes, agents, lag, storage and the ledger
#[utoipa::path(get, path = "/api/v1/status", params(StatusQuery),
    responses((status = OK, body = Status), (status = "default", body = Problem)))]
pub(super) async fn status(State(sources): Shared, Query(asked): Query<StatusQuery>) -> Answer<Status> {
    let health = sources.health()?;
    in_time(if asked.partial { health.status() } else { health.whole_status() }).await.map(Json)
}

/// What the matcher says of one process, without knowing the truth.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct InstanceHealth {
    pub host: String,
    pub service: String,
    pub instance: String,
    /// The share of recent inferred links expected to be right.
    pub expected_accuracy: Option<f32>,
    /// It may be below 90%: that share has been under 93%, and not at 96% since.
    pub below_floor: bool,
    /// Requests open at once.
    pub concurrency: f32,
    /// The search has lately been narrowed to keep up.
    pub cut_short: bool,
    pub linked_calls: u64,
    /// Calls that were given no parent.
    pub lone_calls: u64,
    /// How often its matcher broke and started afresh. The spans that it held are marked `matcher_failed`.
    #[serde(default)]
    pub matcher_failures: u64,
    /// What its spans rest on, as its agent last said: `sockets` is `probed` or why not, and `parents` is a rule that
    /// has proved itself or `timing`. Empty for an agent that does not say.
    #[serde(default)]
    pub evidence: BTreeMap<String, String>,
    /// Empty unless a host was asked for.
    pub plan_steps: Vec<PlanStep>,
}

/// One thing that requests for a method were learned to do.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PlanStep {
    pub method: String,
    /// The call before it; null at the request's start.
    pub after: Option<String>,
    pub trigger: String,
    /// Null for the request's own response.
    pub call: Option<String>,
    pub per_request: f32,
    /// The 10th, 50th, 90th and 99th percentiles of the time from the trigger to the message.
    pub gap_ns: [i64; 4],
}

impl From<InstanceReport> for InstanceHealth {
    fn from(report: InstanceReport) -> Self {
        let steps = report.plans.iter().flat_map(|plan| plan.steps.iter().map(|step| (plan.method, step)));
        let plan_steps = steps.map(|(method, step)| {
            let GapQuantiles { p10_ns, p50_ns, p90_ns, p99_ns } = step.gap;
            PlanStep {
                method: method.to_string(),
                after: step.after.map(|name| name.to_string()),
                trigger: step.trigger.clone(),
                call: step.call.map(|name| name.to_string()),
                per_request: step.per_request,
                gap_ns: [p10_ns, p50_ns, p90_ns, p99_ns],
            }
        });
        InstanceHealth {
            host: report.instance.host().to_string(),
            service: report.instance.service().to_string(),
            instance: report.instance.name().to_string(),
            expected_accuracy: report.expected_accuracy,
            below_floor: report.below_floor,
            concurrency: report.concurrency,
            cut_short: report.cut_short,
            linked_calls: report.linked_calls,
            lone_calls: report.lone_calls,
            matcher_failures: report.matcher_failures,
            evidence: report.evidence.iter().map(|(kind, state)| (kind.to_string(), state.to_string())).collect(),
            plan_steps: plan_steps.collect(),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct InstancesQuery {
    /// Only this host's instances, with their learned call plans
    host: Option<String>,
}

/// Each instance's expected accuracy, the lowest first
#[utoipa::path(get, path = "/api/v1/instances", params(InstancesQuery),
    responses((status = OK, body = Vec<InstanceHealth>), (status = "default", body = Problem)))]
pub(super) async fn instances(
    State(sources): Shared,
    Query(query): Query<InstancesQuery>,
) -> Answer<Vec<InstanceHealth>> {
    let health = sources.health()?;
    let mut reports = match query.host.as_deref().map(Name::existing) {
        None => in_time(health.instances()).await?,
        Some(Some(host)) => in_time(health.plans(host)).await?,
        Some(None) => Vec::new(),
    };
    let accuracy = |report: &InstanceReport| report.expected_accuracy.unwrap_or(f32::INFINITY);
    reports.sort_by(|a, b| accuracy(a).total_cmp(&accuracy(b)).then(a.instance.cmp(&b.instance)));
    Ok(Json(reports.into_iter().map(Into::into).collect()))
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Clock {
    pub host: String,
    /// Host time minus cluster time.
    pub offset_ns: i64,
    pub uncertainty_ns: i64,
    pub drift_ppm: f64,
    pub far_off: bool,
    /// When the clock last jumped.
    pub stepped_ms: Option<i64>,
}

/// Each host's clock against cluster time, the furthest off first
#[utoipa::path(get, path = "/api/v1/clocks",
    responses((status = OK, body = Vec<Clock>), (status = "default", body = Problem)))]
pub(super) async fn clocks(State(sources): Shared, _: Query<Nothing>) -> Answer<Vec<Clock>> {
    let mut reports = in_time(sources.health()?.clocks()).await?;
    if reports.is_empty() && sources.status_snapshot().await?.has_only_absent_agents {
        return Err(Problem::unavailable(
            "the hosts' clocks are unknown, since no agent has reported since the nodes started",
        ));
    }
    reports.sort_by_key(|report| std::cmp::Reverse(report.offset_ns.unsigned_abs()));
    let clocks = reports.into_iter().map(|report| Clock {
        host: report.host.to_string(),
        offset_ns: report.offset_ns,
        uncertainty_ns: report.uncertainty_ns,
        drift_ppm: report.drift_ppm,
        far_off: report.far_off,
        stepped_ms: report.stepped_ns.map(|ns| ns / MILLISECOND_NS),
    });
    Ok(Json(clocks.collect()))
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProcessUse {
    /// User and system time of all threads, since the process began.
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

impl ProcessUse {
    pub fn now() -> Self {
        const PEAK_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };
        let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process may ask about itself");
        ProcessUse {
            cpu_seconds: (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6,
            resident_bytes: memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as u64),
            peak_resident_bytes: usage.max_rss() as u64 * PEAK_UNIT_BYTES,
        }
    }
}

/// The CPU time and memory of the node that answers
#[utoipa::path(get, path = "/api/v1/process", responses((status = OK, body = ProcessUse)))]
pub(super) async fn process(_: Query<Nothing>) -> Json<ProcessUse> {
    Json(ProcessUse::now())
}
