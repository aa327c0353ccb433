//! The cluster's time and troubles, and what those may have kept from an answer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;

use reqpath_records::status::{AgentState, AgentStatus, Ledger, Status};
use reqpath_records::{CaptureGap, FINAL_WITHIN_NS, MILLISECOND_NS, Name, Reason};
use reqpath_store::Rollup;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::reads::Unread;
use crate::text::{counted, duration};
use crate::{Health, Period, wall_ns};

/// Fewer traces with a missing side are stray losses, and no sign of a silent agent.
const UNREPORTED_SHARE_MIN: f64 = 0.02;
/// Linking that is less far behind than this is keeping up.
const USUAL_LAG_MS: u64 = 3_000;
/// There is no all-clear if this much of the period's end is not yet heard of or linked.
const BLIND_LAG_MS: u64 = 15_000;
/// A shorter gap in capture is an agent's restart, in which no incident can hide.
const BLIND_GAP_MS: i64 = 2_000;
/// How far a restart's loss may reach beyond its gap.
const GAP_EDGE_MS: i64 = 100;
/// A host whose agent has been gone for this long is taken to be retired. The traces of its callers tell if it is not.
const RETIRED_AFTER_MS: i64 = 10 * 60_000;
/// The status tells only of requests that were open for longer than this, and rounds their ages down to it.
const BRIEF_REQUEST_MS: i64 = 1_000;
/// Nearly all requests end within this time.
const CUT_OFF_WITHIN_MS: i64 = 60_000;

/// The cluster's time, and who is behind it.
#[derive(Clone, Default)]
pub struct StatusSnapshot {
    pub now_ns: i64,
    summary: Arc<StatusSummary>,
}

impl Deref for StatusSnapshot {
    type Target = StatusSummary;

    fn deref(&self) -> &StatusSummary {
        &self.summary
    }
}

/// What answers need of the status. It leaves out the hosts that have nothing to tell.
#[derive(Default, Serialize, Deserialize)]
pub struct StatusSummary {
    taken_ns: i64,
    /// There are agents, and all are stopped or silent.
    pub(crate) has_only_absent_agents: bool,
    /// Unless some hosts' counts are out of reach.
    pub ledger: Option<Ledger>,
    late_by_ms: Vec<(Name, u64)>,
    /// A late agent's last batches are overdue as they come, and it counts as stopped before they are in traces.
    #[serde(default)]
    stopped_late_by_ms: Vec<(Name, u64)>,
    silent_for_ms: Vec<(Name, u64)>,
    /// From when some of those count as hosts without agents.
    gone_since_ns: BTreeMap<Name, i64>,
    /// When each host had requests open for long.
    long_requests: BTreeMap<Name, Vec<[i64; 2]>>,
    /// Those of all hosts that no other outlasts at both ends, the oldest first.
    longest_requests: Vec<[i64; 2]>,
    /// Of the hosts that are further behind than is usual, without those that are taken to be retired.
    lags_ms: BTreeMap<Name, u64>,
    /// When a host's agent captured nothing, and when one was stopped or silent and not yet taken to be retired.
    gaps: Vec<(Name, Period)>,
    absences: Vec<(Name, AgentState, Period)>,
    /// The times within which a host's spans were lost.
    losses: Vec<(Name, Period)>,
    /// The same for traffic that its capture missed, each with how many of its milliseconds were lost.
    capture_losses: Vec<(Name, Period, i64)>,
    /// When the calls began that a host's matcher holds in doubt.
    held_calls: Vec<(Name, Period)>,
    /// The hosts with times of loss but no lost span in their ledgers. Those lie between two runs of their agents.
    restarted: Vec<Name>,
    lag_ms: u64,
    /// The backlog, if it is put down to late agents. Traces that wait for one can be older than its lag.
    late_backlog_ms: u64,
    is_live: bool,
    pub(crate) unknown: bool,
}

/// How far traces have come, in Unix milliseconds.
#[derive(Default)]
pub struct Heard {
    /// What agents had shipped by then is in traces.
    pub sealed_ms: i64,
    /// The hosts whose agents have shipped less, and may still ship the rest.
    pub hosts_ms: BTreeMap<Name, i64>,
    /// Otherwise some hosts' accounts are out of reach.
    pub is_whole: bool,
}

/// Whether an answer may lack traces, and why.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// Such as `2 agents are late by up to 5 s`. Empty unless the answer may be partial.
    pub partial_because: Vec<String>,
}

impl Coverage {
    /// What every answer about the requests that began within some times says, as of this status.
    pub fn by_status(status: &Status) -> impl Fn(std::ops::Range<i64>) -> Coverage + use<> {
        let status_snapshot = StatusSnapshot::of(StatusSummary::of(status));
        move |times_ns| status_snapshot.coverage(Period::around(times_ns.start, times_ns.end), None, &Unread::default())
    }
}

impl StatusSummary {
    pub fn of(status: &Status) -> Self {
        let lags_ms =
            |state| status.agents.iter().filter(|agent| agent.state == state).map(|it| (it.host, it.lag_ms)).collect();
        let periods = |of: fn(&AgentStatus) -> &[CaptureGap]| {
            let gaps = status.agents.iter().flat_map(|agent| of(agent).iter().map(|gap| (agent.host, gap)));
            gaps.map(|(host, gap)| (host, Period::around(gap.from_ns, gap.until_ns))).collect()
        };
        let now_ms = status.now_ns / MILLISECOND_NS;
        let gone = status.agents.iter().filter(|it| matches!(it.state, AgentState::Stopped | AgentState::Silent));
        let has_only_absent_agents = gone.clone().count() == status.agents.len().max(1);
        let absences = gone.filter(|agent| !agent.retired).map(|agent| {
            let since_ms = now_ms - agent.lag_ms as i64;
            (agent.host, agent.state, Period { since_ms, until_ms: now_ms.min(since_ms + RETIRED_AFTER_MS) })
        });
        let awaited = status.agents.iter().filter(|it| !it.retired && (it.lag_ms as i64) < RETIRED_AFTER_MS);
        let is_restarted =
            |it: &&AgentStatus| !it.losses.is_empty() && it.ledger.dropped == 0 && it.ledger.refused == 0;
        let has_stopped_late = |agent: &&AgentStatus| {
            let unheard_ns = status.now_ns - agent.heard_ns;
            let was_late = agent.lag_ms as i64 - unheard_ns / MILLISECOND_NS > USUAL_LAG_MS as i64;
            agent.state == AgentState::Stopped && was_late && unheard_ns < FINAL_WITHIN_NS
        };
        let long_silent = status.agents.iter().filter(|agent| agent.has_gone(status.now_ns));
        let lag_ms = status.unexplained_lag_ms();
        let mut long_requests = BTreeMap::new();
        for agent in status.agents.iter().filter(|it| !it.long_requests.is_empty()) {
            long_requests
                .insert(agent.host, Vec::from_iter(agent.long_requests.iter().map(|it| [it.from_ns, it.until_ns])));
        }
        let mut longest_requests = Vec::from_iter(long_requests.values().flatten().copied());
        longest_requests.sort_unstable();
        longest_requests.dedup_by(|later, kept| later[1] <= kept[1]);
        StatusSummary {
            restarted: status.agents.iter().filter(is_restarted).map(|agent| agent.host).collect(),
            gaps: periods(|agent| &agent.gaps),
            losses: periods(|agent| &agent.losses),
            capture_losses: status.agents.iter().flat_map(capture_losses).collect(),
            held_calls: periods(|agent| &agent.held_calls),
            long_requests,
            longest_requests,
            absences: absences.collect(),
            has_only_absent_agents,
            ledger: status.unaccounted_hosts.is_empty().then(|| status.ledger.clone()),
            taken_ns: status.now_ns,
            lags_ms: awaited.filter(|it| it.lag_ms > USUAL_LAG_MS).map(|it| (it.host, it.lag_ms)).collect(),
            late_by_ms: lags_ms(AgentState::Late),
            stopped_late_by_ms: status.agents.iter().filter(has_stopped_late).map(|it| (it.host, it.lag_ms)).collect(),
            silent_for_ms: lags_ms(AgentState::Silent),
            gone_since_ns: long_silent.map(|it| (it.host, it.gone_ns())).collect(),
            lag_ms,
            late_backlog_ms: if lag_ms < status.backlog_ms { status.backlog_ms } else { 0 },
            is_live: true,
            unknown: !status.unaccounted_hosts.is_empty(),
        }
    }
}

impl StatusSnapshot {
    pub fn of(summary: StatusSummary) -> Self {
        StatusSnapshot { now_ns: summary.taken_ns, summary: Arc::new(summary) }
    }

    pub fn unknown(health: &dyn Health) -> Self {
        let taken_ns = health.catalog().map_or_else(wall_ns, |it| it.now_ns());
        StatusSnapshot::of(StatusSummary { taken_ns, unknown: true, ..StatusSummary::default() })
    }

    pub fn at(&self, now_ns: i64) -> Self {
        StatusSnapshot { now_ns, summary: self.summary.clone() }
    }

    /// How far a host's agent or the linking of its spans is behind, if that is more than usual.
    pub fn unheard_seconds(&self, host: Name) -> f64 {
        let lag_ms = self.lag_ms.max(self.lags_ms.get(&host).copied().unwrap_or(0));
        if lag_ms > USUAL_LAG_MS { lag_ms as f64 / 1e3 } else { 0.0 }
    }

    /// `None` if the status is out of reach.
    pub fn heard(&self) -> Option<Heard> {
        let ago = |lag_ms: u64| self.taken_ns / MILLISECOND_NS - lag_ms as i64;
        let late = self.late_by_ms.iter().map(|&(host, lag_ms)| (host, lag_ms.max(self.late_backlog_ms)));
        let hosts = late.chain(self.stopped_late_by_ms.iter().chain(&self.silent_for_ms).copied());
        self.is_live.then(|| Heard {
            sealed_ms: ago(self.lag_ms.max(USUAL_LAG_MS)),
            hosts_ms: hosts.map(|(host, lag_ms)| (host, ago(lag_ms + USUAL_LAG_MS))).collect(),
            is_whole: !self.unknown,
        })
    }

    /// Requests that began before this time, and took no longer than `duration_ns`, should be final by now.
    pub fn settled_until_ms(&self, duration_ns: i64) -> Option<i64> {
        let lag_ms = self.lag_ms.max(USUAL_LAG_MS) as i64;
        self.is_live.then(|| (self.now_ns - duration_ns) / MILLISECOND_NS - lag_ms)
    }

    /// On a cluster, the time since the newest trace was watched too, and had nothing to show.
    pub fn observed(&self, stored: Period) -> Period {
        Period { until_ms: self.settled_until_ms(0).unwrap_or(0).max(stored.until_ms), ..stored }
    }

    /// Whether what is open now belongs to the period.
    pub fn is_present(&self, period: Period) -> bool {
        self.is_live && period.until_ns() >= self.now_ns - FINAL_WITHIN_NS
    }

    /// The most gaps that one host's capture had in the period, or soon enough after it to cut its requests off.
    pub fn restarts(&self, period: Period) -> usize {
        let times_ms = period.since_ms..period.until_ms.saturating_add(CUT_OFF_WITHIN_MS);
        let mut counts = BTreeMap::<Name, usize>::new();
        for (host, _) in self.gaps.iter().filter(|(_, gap)| times_ms.contains(&gap.since_ms)) {
            *counts.entry(*host).or_default() += 1;
        }
        counts.into_values().max().unwrap_or(0)
    }

    /// Whether a gap in what a host has reported, or any host, can have taken requests from the period. A request is
    /// dated by its start, so the gap reaches back to the oldest that was open as it began.
    fn touches(&self, host: Option<Name>, gap: Period, period: Period) -> bool {
        let times = |&[from_ns, until_ns]: &[i64; 2]| Period::around(from_ns, until_ns);
        let was_open = |open: &Period| open.until_ms + BRIEF_REQUEST_MS >= gap.since_ms;
        let long = match host {
            Some(host) => self.long_requests.get(&host).map_or(&[][..], Vec::as_slice),
            None => {
                let later = &self.longest_requests[self.longest_requests.partition_point(|it| !was_open(&times(it)))..];
                &later[..later.len().min(1)]
            }
        };
        let open = long.iter().map(times).filter(was_open);
        let since_ms = open.map(|open| open.since_ms).fold(gap.since_ms, i64::min) - BRIEF_REQUEST_MS;
        Period { since_ms, ..gap }.overlap(period).is_some()
    }

    /// The same for the gap that a lag leaves.
    fn lag_touches(&self, host: Option<Name>, lag_ms: u64, period: Period) -> bool {
        self.touches(
            host,
            Period { since_ms: self.now_ns / MILLISECOND_NS - lag_ms as i64, until_ms: i64::MAX },
            period,
        )
    }

    /// Names a host with a request that began by the period's end, and is still open or has only just ended.
    pub fn unfinished(&self, period: Period) -> Option<String> {
        let long = self.long_requests.iter().flat_map(|(host, times)| times.iter().map(move |open| (host, open)));
        let unsealed = long.filter(|(_, open)| open[1] + FINAL_WITHIN_NS >= self.now_ns);
        let (host, open) = unsealed.filter(|it| it.1[0] < period.until_ns()).max_by_key(|it| it.1[0])?;
        let age = duration((self.now_ns - open[0]).max(0));
        Some(format!("a request that began on {host} {age} ago may still be open, and has no trace until it ends"))
    }

    /// Names a host that lost spans after the period, while requests of the period were open.
    fn cut_off(&self, period: Period) -> Option<String> {
        let mut outside = self
            .losses
            .iter()
            .copied()
            .chain(self.capture_losses.iter().map(|&(host, missed, _)| (host, missed)))
            .filter(|(_, loss)| loss.overlap(period).is_none_or(|it| it.length_ms() == 0));
        let (host, _) = outside.find(|&(host, gap)| self.touches(Some(host), gap, period))?;
        Some(format!("requests of {host} that were still open after this period may have been lost"))
    }

    fn undecided(&self, period: Period) -> Option<String> {
        let (host, _) = self.held_calls.iter().find(|(_, held)| held.overlap(period).is_some())?;
        Some(format!("calls of {host} wait for a request that is still open, or for their overdue traces to be stored"))
    }

    /// The times since agents were stopped. One that has only just stopped is no further behind than a late one.
    fn stops(&self, tolerated_lag_ms: u64) -> impl Iterator<Item = (Name, Period)> {
        let stops = self.absences.iter().filter(|(_, state, _)| *state == AgentState::Stopped);
        stops.filter(move |(.., gap)| gap.length_ms() > tolerated_lag_ms as i64).map(|&(host, _, gap)| (host, gap))
    }

    /// The hosts of which more of the period than this is missing, though their agents are not silent.
    fn uncaptured(&self, period: Period, tolerated_ms: i64, tolerated_lag_ms: u64) -> Option<String> {
        let gaps = worst_host(self.gaps.iter().copied().chain(self.stops(tolerated_lag_ms)), period, tolerated_ms);
        gaps.map(|(host, time)| format!("nothing was captured on {host} for {time}"))
    }

    /// The agents that count as late in the period. One that has stopped since does too, unless its stop is in the period.
    fn late_by_ms(&self, period: Period) -> Vec<(Name, u64)> {
        let is_within = |(_, stop): &(Name, Period)| stop.overlap(period).is_some_and(|it| it.length_ms() > 0);
        let told = BTreeSet::from_iter(self.stops(USUAL_LAG_MS).filter(is_within).map(|(host, _)| host));
        let stopped = self.stopped_late_by_ms.iter().filter(|(host, _)| !told.contains(host));
        self.late_by_ms.iter().chain(stopped).copied().collect()
    }

    /// The hosts that lost spans within more of the period than this.
    fn lost(&self, period: Period, tolerated_ms: i64) -> Option<String> {
        // A restart is both a gap and a slightly longer loss, and the gap tells of it.
        let is_told = |&(host, loss): &(_, Period)| {
            let covers = |gap: Period| {
                gap.since_ms.saturating_sub(loss.since_ms).max(loss.until_ms.saturating_sub(gap.until_ms)) < GAP_EDGE_MS
            };
            self.gaps.iter().any(|&(own, gap)| own == host && covers(gap))
        };
        let untold = self.losses.iter().copied().filter(|it| !is_told(it));
        // A loss of which some spans were counted is in both lists.
        let is_counted = |host, missed: Period| {
            self.losses
                .iter()
                .any(|&(own, loss)| own == host && loss.since_ms <= missed.since_ms && missed.until_ms <= loss.until_ms)
        };
        let missed = self.capture_losses.iter().filter_map(|&(host, missed, lost_ms)| {
            let part = missed.overlap(period).filter(|_| !is_told(&(host, missed)) && !is_counted(host, missed))?;
            Some((host, Period { until_ms: part.until_ms.min(part.since_ms + lost_ms), ..part }))
        });
        let (host, time) = worst_host(untold.chain(missed), period, tolerated_ms)?;
        let doubt = if self.restarted.contains(&host) { "no agent ran, or " } else { "" };
        Some(format!("{doubt}spans of {host} were lost within {time}"))
    }

    /// One thing that is missing from the period, if that is enough to hide an incident. The coverage has them all.
    pub fn blind_spot(&self, period: Period) -> Option<String> {
        let hides =
            |host, lag_ms: u64, tolerated_ms: u64| lag_ms > tolerated_ms && self.lag_touches(host, lag_ms, period);
        let is_late = |&(host, lag_ms): &(Name, u64)| hides(Some(host), lag_ms, BLIND_LAG_MS);
        let is_silent = |&(host, state, gap): &(Name, AgentState, Period)| {
            state == AgentState::Silent
                && gap.length_ms() > BLIND_LAG_MS as i64
                && self.touches(Some(host), gap, period)
        };
        let why = match () {
            () if self.unknown => "the cluster's status is out of reach".into(),
            // Traces are then overdue, or deferred.
            () if hides(None, self.lag_ms, (FINAL_WITHIN_NS / MILLISECOND_NS) as u64) => {
                format!("linking is {} s behind", self.lag_ms / 1000)
            }
            () if self.late_by_ms.iter().any(is_late) || hides(None, self.late_backlog_ms, BLIND_LAG_MS) => {
                "an agent is late".into()
            }
            () if self.absences.iter().any(is_silent) => "an agent was silent".into(),
            () => {
                let tolerated_ms = BLIND_GAP_MS.min(period.length_ms() / 2);
                return self.uncaptured(period, tolerated_ms, BLIND_LAG_MS).or_else(|| self.lost(period, tolerated_ms));
            }
        };
        Some(why)
    }

    /// The period's roll-up tells of agents that have since come back.
    pub fn coverage(&self, period: Period, rollup: Option<&Rollup>, unread: &Unread) -> Coverage {
        // What had ended just before a lag began may not be final yet either.
        let unsettled_ms = (FINAL_WITHIN_NS / MILLISECOND_NS) as u64;
        let reaches_period = |host, lag_ms: u64| self.lag_touches(host, lag_ms + unsettled_ms, period);
        // Other hosts' long requests wait for an agent that is catching up.
        let agents = |lags_ms: &[(Name, u64)], state: &str, is_awaited: bool| {
            let had_gone = |host| self.gone_since_ns.get(&host).is_some_and(|&ns| ns <= period.since_ns());
            let matters = |&&(host, lag_ms): &&(Name, u64)| match is_awaited {
                true => reaches_period(None, lag_ms.max(self.late_backlog_ms)),
                false => reaches_period(Some(host), lag_ms) && !had_gone(host),
            };
            let lags_ms = lags_ms.iter().filter(matters).map(|it| it.1);
            let worst_s = lags_ms.clone().max()?.div_ceil(1000);
            Some(match lags_ms.count() {
                1 => format!("1 agent is {state} {worst_s} s"),
                many => format!("{many} agents are {state} up to {worst_s} s"),
            })
        };
        let is_behind = self.lag_ms > USUAL_LAG_MS && reaches_period(None, self.lag_ms);
        let causes = [
            agents(&self.late_by_ms(period), "late by", true),
            agents(&self.silent_for_ms, "silent for", false),
            rollup.and_then(silences),
            self.uncaptured(period, 0, USUAL_LAG_MS),
            self.lost(period, 0).or_else(|| self.cut_off(period)),
            self.undecided(period),
            is_behind.then(|| format!("linking is {} s behind", self.lag_ms / 1000)),
            self.unknown.then(|| "the cluster's status is out of reach".to_owned()),
            unread.cause().map(|cause| format!("some stored traces are out of reach ({cause})")),
        ];
        Coverage { partial_because: causes.into_iter().flatten().collect() }
    }
}

fn capture_losses(agent: &AgentStatus) -> impl Iterator<Item = (Name, Period, i64)> {
    let lost_ms = |lost_ns: i64| lost_ns / MILLISECOND_NS + 1;
    agent
        .capture_losses
        .iter()
        .map(move |it| (agent.host, Period::around(it.from_ns, it.until_ns), lost_ms(it.lost_ns)))
}

/// The host whose gaps together cover most of a period, if they cover more than is tolerated, and how much in words.
fn worst_host(gaps: impl Iterator<Item = (Name, Period)>, period: Period, tolerated_ms: i64) -> Option<(Name, String)> {
    let mut missed_ms = BTreeMap::<Name, i64>::new();
    for (host, missed) in gaps.filter_map(|(host, gap)| Some((host, gap.overlap(period)?))) {
        *missed_ms.entry(host).or_default() += missed.length_ms();
    }
    missed_ms.retain(|_, missed_ms| *missed_ms > tolerated_ms);
    let (&host, &longest_ms) = missed_ms.iter().max_by_key(|&(_, missed_ms)| missed_ms)?;
    let time = duration(longest_ms.min(period.length_ms()).saturating_mul(MILLISECOND_NS));
    Some(match missed_ms.len() as u64 - 1 {
        0 => (host, time),
        others => (host, format!("{time}, and {} had gaps", counted(others, "other host"))),
    })
}

/// Of all traces, those that lack the spans of the worst host.
pub(crate) fn unreported_share(rollup: &Rollup) -> f64 {
    let traces: u64 = rollup.steps.iter().map(|step| step.traces).sum();
    rollup.gaps.iter().map(|&(_, lacking)| lacking).max().unwrap_or(0) as f64 / traces.max(1) as f64
}

fn silences(rollup: &Rollup) -> Option<String> {
    let is_silence = |reason: &Reason| reason.code.as_str() == "agent_silent";
    let counts = |(reason, _): &&(Reason, u64)| is_silence(reason) || unreported_share(rollup) >= UNREPORTED_SHARE_MIN;
    let (worst, traces) =
        rollup.gaps.iter().filter(counts).max_by_key(|(reason, traces)| (traces, is_silence(reason)))?;
    let (host, traces) = (worst.subject?, counted(*traces, "trace"));
    Some(format!("the agent on {host} did not report its part of {traces} in this period"))
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use reqpath_records::SECOND_NS;

    use super::*;

    #[test]
    fn a_silent_agent_makes_no_period_partial_from_an_hour_after_its_last_word() {
        let agent = serde_json::json!({
            "host": "spot", "state": "silent", "heard_ns": 100 * SECOND_NS, "lag_ms": 4_900_000,
            "ledger": reqpath_records::status::Ledger::default(), "gaps": [],
        });
        let agents = vec![serde_json::from_value(agent).unwrap()];
        let coverage = Coverage::by_status(&Status { now_ns: 5000 * SECOND_NS, agents, ..Status::default() });
        let warnings = |from_s: i64| coverage(from_s * SECOND_NS..(from_s + 10) * SECOND_NS).partial_because.len();
        assert_eq!([50, 120, 3600, 3710, 4900].map(warnings), [0, 1, 1, 0, 0]);
    }

    #[test]
    fn what_a_capture_missed_makes_its_time_partial_and_withholds_the_all_clear_by_its_sum() {
        for (lost_s, is_blind) in [(1, false), (3, true)] {
            let agent = serde_json::json!({
                "host": "web", "state": "prompt", "heard_ns": 900 * SECOND_NS, "lag_ms": 100,
                "ledger": reqpath_records::status::Ledger::default(), "gaps": [],
                "capture_losses": [{"from_ns": 100 * SECOND_NS, "until_ns": 400 * SECOND_NS, "lost_ns": lost_s * SECOND_NS}],
            });
            let agents = vec![serde_json::from_value(agent).unwrap()];
            let status_snapshot =
                StatusSnapshot::of(StatusSummary::of(&Status { now_ns: 900 * SECOND_NS, agents, ..Status::default() }));
            let period = |from_s: i64| Period::around(from_s * SECOND_NS, (from_s + 60) * SECOND_NS);
            let warnings =
                |from_s| status_snapshot.coverage(period(from_s), None, &Unread::default()).partial_because.len();
            assert_eq!([0, 60, 300, 410].map(warnings), [0, 1, 1, 0]);
            assert_eq!(status_snapshot.blind_spot(period(300)).is_some(), is_blind);
        }
    }

    #[test]
    fn one_hosts_gap_does_not_hide_that_another_was_late_as_it_stopped() {
        let agent = |host: &str, state: &str, lag_ms: u64, gaps: &[CaptureGap]| {
            let agent = serde_json::json!({
                "host": host, "state": state, "heard_ns": 899 * SECOND_NS, "lag_ms": lag_ms,
                "ledger": Ledger::default(), "gaps": gaps,
            });
            serde_json::from_value(agent).unwrap()
        };
        let gap = CaptureGap { from_ns: 862 * SECOND_NS, until_ns: 864 * SECOND_NS };
        let agents = vec![agent("web", "prompt", 100, &[gap]), agent("db", "stopped", 30_000, &[])];
        let coverage = Coverage::by_status(&Status { now_ns: 900 * SECOND_NS, agents, ..Status::default() });
        let causes = |from_s: i64| coverage(from_s * SECOND_NS..(from_s + 8) * SECOND_NS).partial_because;
        let (before_the_stop, after) = (causes(860), causes(880));
        assert!(
            matches!(&before_the_stop[..], [late, gap] if late == "1 agent is late by 30 s" && gap.contains("on web")),
            "{before_the_stop:?}"
        );
        assert!(matches!(&after[..], [stop] if stop.starts_with("nothing was captured on db")), "{after:?}");
    }

    #[test]
    fn a_gap_of_any_host_reaches_as_far_back_as_one_of_each() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut agent = |host: u32| {
            let open = (0..random.random_range(0..4)).map(|_| {
                let from_ns = random.random_range(0..900 * SECOND_NS);
                CaptureGap { from_ns, until_ns: from_ns + random.random_range(0..60 * SECOND_NS) }
            });
            let agent = serde_json::json!({
                "host": host.to_string(), "state": "prompt", "heard_ns": 0, "lag_ms": 0, "ledger": Ledger::default(),
                "gaps": [], "long_requests": Vec::from_iter(open),
            });
            serde_json::from_value(agent).unwrap()
        };
        let status = Status { agents: (0..30).map(&mut agent).collect(), ..Status::default() };
        let status_snapshot = StatusSnapshot::of(StatusSummary::of(&status));
        for (gap_s, before_s) in (0..1000).flat_map(|gap_s| [5, 20, 50].map(|before_s| (gap_s, before_s))) {
            let [gap, period] =
                [gap_s, gap_s - before_s].map(|it| Period::around(it * SECOND_NS, (it + 1) * SECOND_NS));
            let of_some = status.agents.iter().any(|it| status_snapshot.touches(Some(it.host), gap, period));
            assert_eq!(status_snapshot.touches(None, gap, period), of_some);
        }
    }
}
