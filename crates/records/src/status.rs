//! The cluster's account of itself, as `reqpath status` prints it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CaptureGap, Name};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub now_ns: i64,
    pub nodes: Vec<NodeStatus>,
    pub agents: Vec<AgentStatus>,
    /// Their accounts are in blobs that are out of reach, so `agents` lacks them, and `ledger` has only their traces.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub unaccounted_hosts: Vec<Name>,
    /// How far the cluster is behind what agents have shipped or are waiting to ship.
    pub lag_ms: u64,
    /// The age of the oldest stored batch that should be in traces by now, whether the cluster or its agent made it late.
    /// A period that ends within this time may lack traces.
    #[serde(default)]
    pub backlog_ms: u64,
    /// The age of the oldest second that the watch for incidents has yet to judge. Null before its first look at level 6.
    #[serde(default)]
    pub watch_lag_ms: Option<u64>,
    /// While the present goes ahead of a backlog: requests that began after this time do not wait for it.
    #[serde(default)]
    pub present_since_ns: Option<i64>,
    #[serde(default)]
    pub flow: FlowState,
    pub ledger: Ledger,
    pub storage: StorageStatus,
    #[serde(default)]
    pub retention: RetentionStatus,
    /// The feature level in use, which rises once every node runs a release that has it.
    #[serde(default)]
    pub level: u32,
}

/// What governs the linking now. Where several hold, it is the first of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FlowState {
    /// A backlog's traces are split, for want of memory.
    Splitting,
    /// The disks have no room to seal more, so agents keep their backlogs.
    ShortOfDisk,
    /// Batches are linked in short steps, and only as traces are stored.
    ShortOfMemory,
    /// Most links between nodes are full, so agents keep their backlogs.
    LinksFull,
    /// Even the present is behind, and part of it is deferred.
    Overloaded,
    /// The present is linked ahead of a backlog.
    PresentFirst,
    /// A backlog is linked in order.
    Behind,
    /// All agents have fallen silent together, and deadlines wait for them.
    AgentsCutOff,
    #[default]
    Steady,
}

impl Status {
    /// How far back answers may lack traces, leaving out a backlog that a late agent's own lag already tells of. The lag of
    /// one that has gone grows for ever, and tells of no backlog.
    pub fn unexplained_lag_ms(&self) -> u64 {
        let slack_ms = (crate::FINAL_WITHIN_NS / crate::MILLISECOND_NS) as u64;
        let explains = |agent: &AgentStatus| agent.lag_ms + slack_ms > self.backlog_ms;
        self.lag_ms.max(if self.agents.iter().filter(|it| it.state == AgentState::Late).any(explains) {
            0
        } else {
            self.backlog_ms
        })
    }
}

/// The settings in force. Null means no limit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RetentionStatus {
    pub all_seconds: Option<u64>,
    pub failed_seconds: Option<u64>,
    /// For all copies together.
    pub disk_budget_bytes: Option<u64>,
    /// Their files ask for something else, to no effect.
    pub disagreeing_nodes: Vec<u64>,
    /// They have not yet said what their files ask for. Until then a setting that was not ordered removes nothing.
    pub awaited_nodes: Vec<u64>,
    /// Their disks had no room for blobs when last measured, which is every 30 s.
    #[serde(default)]
    pub full_nodes: Vec<u64>,
}

/// In spans: `captured = stored + in_flight + dropped + refused`, and `stored = in_traces + pending + expired`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Ledger {
    pub captured: u64,
    pub stored: u64,
    pub in_flight: u64,
    pub dropped: u64,
    pub refused: u64,
    pub in_traces: u64,
    pub pending: u64,
    pub expired: u64,
    #[schema(value_type = BTreeMap<String, u64>)]
    pub dropped_by_reason: BTreeMap<Name, u64>,
    #[schema(value_type = BTreeMap<String, u64>)]
    pub refused_by_reason: BTreeMap<Name, u64>,
    /// Losses that never became spans, each in its own unit.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub unseen: BTreeMap<Name, u64>,
}

impl Ledger {
    /// With only what has been counted since a restore. Otherwise its counters would fall to the backup's, and Prometheus
    /// would count all of those again.
    pub fn since(mut self, inherited: &Ledger) -> Ledger {
        for (count, before) in [
            (&mut self.captured, inherited.captured),
            (&mut self.stored, inherited.stored),
            (&mut self.dropped, inherited.dropped),
            (&mut self.refused, inherited.refused),
            (&mut self.expired, inherited.expired),
        ] {
            *count = count.saturating_sub(before);
        }
        for (counts, before) in [
            (&mut self.dropped_by_reason, &inherited.dropped_by_reason),
            (&mut self.refused_by_reason, &inherited.refused_by_reason),
            (&mut self.unseen, &inherited.unseen),
        ] {
            counts
                .iter_mut()
                .for_each(|(reason, count)| *count = count.saturating_sub(*before.get(reason).unwrap_or(&0)));
        }
        self
    }

    /// In `unseen`: spans that another copy of their machine may have shipped too.
    pub const POSSIBLE_COPIES: &str = "possible_copies";
    /// In a host's `unseen`: spans of which it is not known whether they are stored or dropped. The total is exact.
    pub const UNCERTAIN: &str = "stored_or_dropped";

    pub fn adds_up(&self) -> bool {
        self.captured == self.stored + self.in_flight + self.dropped + self.refused
            && self.stored == self.in_traces + self.pending + self.expired
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub id: u64,
    pub url: String,
    pub zone: Option<String>,
    /// The feature level of its release.
    pub level: Option<u32>,
    /// It runs a release that is too old for the cluster's level.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_upgrade: bool,
    pub state: NodeState,
    pub leader: bool,
    pub voter: bool,
    /// It only votes, and holds no data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub witness: bool,
    /// How many hosts it links.
    pub hosts: u64,
    pub lag_ms: u64,
    pub blob_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Working,
    Draining,
    /// Alive, but kept from work for a while because it was slow or could not reach its peers.
    Benched,
    Down,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AgentStatus {
    #[schema(value_type = String)]
    pub host: Name,
    pub state: AgentState,
    /// It is `stopped` by an operator's order, and has not been heard since.
    #[serde(default)]
    pub retired: bool,
    /// The node that links it.
    pub node: Option<u64>,
    pub heard_ns: i64,
    /// When its host's services last answered a call, if that was after the agent was heard and within the hour.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub served_ns: Option<i64>,
    /// How far its newest stored watermark is behind now.
    pub lag_ms: u64,
    /// The part of that lag which is not its own: the nodes' clocks leapt, or the cluster was down.
    #[serde(default)]
    pub leap_ms: u64,
    pub ledger: Ledger,
    pub gaps: Vec<CaptureGap>,
    /// The times within which spans were dropped or refused, or that lie between two starts of the agent.
    #[serde(default)]
    pub losses: Vec<CaptureGap>,
    /// When its capture missed traffic that no count tells of. These outlast its `gaps`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub capture_losses: Vec<LostTime>,
    /// The times in which a request was open for over a second: the latest, and those that a loss has cut off.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub long_requests: Vec<CaptureGap>,
    /// When the spans began that are past their time: they wait for an open request that may not take them, or are being published.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub held_calls: Vec<CaptureGap>,
}

/// A period, and how much of it was lost. That is less than all where several were joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LostTime {
    pub from_ns: i64,
    pub until_ns: i64,
    pub lost_ns: i64,
}

impl AgentStatus {
    /// From then on nothing warns of a silent agent, as its machine has given no sign of life for long.
    pub fn gone_ns(&self) -> i64 {
        self.served_ns.unwrap_or(self.heard_ns).saturating_add(crate::GONE_AFTER_NS)
    }

    pub fn has_gone(&self, now_ns: i64) -> bool {
        self.state == AgentState::Silent && now_ns >= self.gone_ns()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AgentState {
    Prompt,
    Late,
    Silent,
    Stopped,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StorageStatus {
    pub blobs: u64,
    /// Of one copy of every blob.
    pub bytes: u64,
    /// Of one copy of the sealed traces alone.
    pub trace_bytes: u64,
    pub blobs_short_of_copies: u64,
    pub blobs_unreachable: u64,
    /// Of those, the ones that no member holds, so that bringing a node back will not help.
    pub blobs_lost: u64,
    /// Why the node that answers cannot store blobs, or read them from the S3-compatible store. Null unless so.
    #[serde(default)]
    pub store_fault: Option<String>,
    /// Neither retention nor a write-off has removed a trace that became final from this time on. Null until one does.
    pub all_kept_since_ns: Option<i64>,
    /// The same for failed traces.
    pub failed_kept_since_ns: Option<i64>,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unexplained_beside(state: AgentState, lag_ms: u64, status: Status) -> u64 {
        let (retired, node, heard_ns, ledger, gaps, losses, long_requests, held_calls) = Default::default();
        let host = "h".into();
        let agent = AgentStatus {
            served_ns: None,
            host,
            state,
            retired,
            node,
            heard_ns,
            lag_ms,
            leap_ms: 0,
            ledger,
            gaps,
            losses,
            capture_losses: Vec::new(),
            long_requests,
            held_calls,
        };
        Status { agents: vec![agent], ..status }.unexplained_lag_ms()
    }

    #[test]
    fn only_a_late_agent_explains_a_backlog() {
        let beside = |state| {
            unexplained_beside(state, 145_000, Status { lag_ms: 9000, backlog_ms: 150_000, ..Status::default() })
        };
        assert_eq!([AgentState::Late, AgentState::Stopped, AgentState::Silent].map(beside), [9000, 150_000, 150_000]);
    }

    #[test]
    fn an_agent_that_is_seconds_late_explains_its_overdue_traces() {
        let status = Status { lag_ms: 1500, backlog_ms: 12_000, ..Status::default() };
        assert_eq!(unexplained_beside(AgentState::Late, 9000, status), 1500, "linking is blamed");
    }
}
