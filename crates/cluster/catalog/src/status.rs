//! The state as an operator reads it. Hosts' accounts are with their owners, and are added last.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_blobs::Peer;
use reqpath_consensus::Member;
use reqpath_platform::NodeId;
use reqpath_records::status::{
    AgentState, AgentStatus, Ledger, LostTime, NodeState, NodeStatus, Status, StorageStatus,
};
use reqpath_records::{CaptureGap, MILLISECOND_NS, Name, SECOND_NS};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::leaps::Leaps;
use crate::ledger::add_intake;
use crate::wall_times::WallTimes;
use crate::write_off::WrittenOff;
use crate::{ActiveWorker, HostPartition, State, Worker};

const LATE_AFTER_NS: i64 = 2 * SECOND_NS;
const SILENT_AFTER_NS: i64 = 10 * SECOND_NS;

/// A host as its owner knows it. Times are cluster time.
#[derive(Serialize, Deserialize)]
pub struct HostAccount {
    pub host: Name,
    pub heard_ns: i64,
    pub watermark_ns: i64,
    /// That of the batches that its agent ships ahead of a backlog.
    #[serde(default)]
    pub present_ns: Option<i64>,
    pub is_closed: bool,
    #[serde(default)]
    pub retired: bool,
    pub ledger: Ledger,
    /// The spans that its ledger calls missing only because a checkpoint was lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unproven: Option<u64>,
    pub gaps: Vec<CaptureGap>,
    pub losses: Vec<CaptureGap>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub capture_losses: Vec<LostTime>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub long_requests: Vec<CaptureGap>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_calls: Option<CaptureGap>,
}

/// All hosts' accounts, as of the draft's position in the ingest log or later.
#[derive(Default)]
pub struct Intake {
    pub hosts: Vec<HostAccount>,
    pub forgotten: Ledger,
    /// At least this many of their spans were pending at that position.
    pub were_pending: u64,
    pub lag: Lag,
    /// The host partitions whose host states could not be read.
    pub unknown: BTreeSet<HostPartition>,
    /// The workers that were asked for their accounts and gave no answer.
    pub silent: Vec<NodeId>,
    /// When each host's services last answered while its agent was silent.
    pub served_ns: BTreeMap<Name, i64>,
}

/// The ages of the oldest batch that should be in traces by now, and is not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    /// Since it was cut.
    pub backlog_ns: i64,
    /// The same, less how far its agent is behind.
    pub cluster_ns: i64,
}

impl Lag {
    pub fn max(self, other: Lag) -> Lag {
        Lag { backlog_ns: self.backlog_ns.max(other.backlog_ns), cluster_ns: self.cluster_ns.max(other.cluster_ns) }
    }
}

pub struct DraftStatus {
    /// It lists no agents, and its ledger has only what the catalog counts.
    pub status: Status,
    pub position: u64,
    pub workers: Vec<Worker>,
    time_ns: i64,
    leaps: Leaps,
    wall_times: WallTimes,
    sealed: u64,
    withheld: u64,
    written_off: WrittenOff,
    /// By host partition.
    owners: Vec<Option<NodeId>>,
    /// For every host that is known.
    expired: FxHashMap<Name, u64>,
}

impl DraftStatus {
    /// The totals come from the owners, the seals and the segments, so that their sums are a real check.
    pub fn finish(self, mut intake: Intake) -> Status {
        let (mut total, mut hosts_by_node) = (self.status.ledger.clone(), BTreeMap::new());
        add_intake(&mut total, &intake.forgotten);
        intake.hosts.iter().for_each(|host| add_intake(&mut total, &host.ledger));
        // The owners' accounts are newer than this draft, and may be from after a write-off.
        let may_be_written_off = self.written_off.has_pending_spans || self.status.storage.blobs_lost > 0;
        let is_in_doubt = may_be_written_off || !intake.unknown.is_empty();
        let stored = if is_in_doubt { self.sealed + intake.were_pending } else { 0 };
        total.pending = total.stored.max(stored).saturating_sub(self.sealed) + self.withheld;
        self.written_off.restore_sealed(&mut total, &mut intake, stored);
        let mut unaccounted_hosts = self.expired.keys().copied().collect::<Vec<_>>();
        unaccounted_hosts.retain(|&host| intake.unknown.contains(&HostPartition::of(host)));
        unaccounted_hosts.sort_unstable();
        let agents = intake.hosts.into_iter().map(|it| (intake.served_ns.get(&it.host).copied(), it));
        let mut agents = Vec::from_iter(agents.map(|(served_ns, account)| self.agent_status(account, served_ns)));
        agents.sort_unstable_by_key(|agent| agent.host);
        agents.iter().for_each(|agent| *hosts_by_node.entry(agent.node).or_default() += 1);
        let lag_ms = self.status.lag_ms.max(age_ms(intake.lag.cluster_ns, 0));
        let backlog_ms = self.status.backlog_ms.max(age_ms(intake.lag.backlog_ns, 0));
        let mut status = Status { agents, unaccounted_hosts, lag_ms, backlog_ms, ledger: total, ..self.status };
        // A node that has just ended keeps its lease for a moment, and a rolling restart waits for `working`.
        let silent = status.nodes.iter_mut().filter(|node| intake.silent.contains(&NodeId(node.id)));
        silent.for_each(|node| node.state = NodeState::Down);
        status.nodes.iter_mut().for_each(|node| node.hosts = hosts_by_node.get(&Some(node.id)).copied().unwrap_or(0));
        status
    }

    fn agent_status(&self, account: HostAccount, served_ns: Option<i64>) -> AgentStatus {
        let HostAccount {
            host,
            heard_ns,
            watermark_ns,
            present_ns,
            is_closed,
            retired,
            mut ledger,
            gaps,
            losses,
            capture_losses,
            long_requests,
            held_calls,
            ..
        } = account;
        let state = if is_closed {
            AgentState::Stopped
        } else if self.time_ns - heard_ns > SILENT_AFTER_NS {
            AgentState::Silent
        } else if self.time_ns.saturating_sub(present_ns.unwrap_or(watermark_ns)) > LATE_AFTER_NS {
            AgentState::Late
        } else {
            AgentState::Prompt
        };
        // The owner may not have read the receipts of all that has expired.
        ledger.expired = self.expired.get(&host).map_or(0, |&expired| expired.min(ledger.stored));
        let sealed = ledger.in_traces.max(ledger.expired);
        (ledger.in_traces, ledger.pending) = (sealed - ledger.expired, ledger.stored - sealed);
        let (node, ahead_ns) = (self.owners[HostPartition::of(host).index()], self.time_ns - self.status.now_ns);
        let (heard_ns, lag_ms) = (heard_ns - ahead_ns, age_ms(self.time_ns, watermark_ns));
        let [gaps, losses, long_requests] =
            [gaps, losses, long_requests].map(|periods| self.wall_times.of(&periods, ahead_ns));
        let in_wall_time = |LostTime { from_ns, until_ns, lost_ns }| {
            let parts = self.wall_times.of(&[CaptureGap { from_ns, until_ns }], ahead_ns).into_iter();
            parts.map(move |CaptureGap { from_ns, until_ns }| LostTime { from_ns, until_ns, lost_ns })
        };
        AgentStatus {
            capture_losses: capture_losses.into_iter().flat_map(in_wall_time).collect(),
            host,
            state,
            retired,
            node: node.map(|node| node.0),
            heard_ns,
            served_ns: served_ns.map(|ns| ns - ahead_ns).filter(|&ns| ns > heard_ns),
            lag_ms,
            leap_ms: age_ms(self.leaps.since_ns(watermark_ns), 0).min(lag_ms),
            ledger,
            gaps,
            losses,
            long_requests,
            held_calls: self.wall_times.of(held_calls.as_slice(), ahead_ns),
        }
    }
}

fn age_ms(now_ns: i64, time_ns: i64) -> u64 {
    (now_ns.saturating_sub(time_ns).max(0) / MILLISECOND_NS) as u64
}

impl State {
    pub fn draft_status(&self, members: &[Member], leader: Option<NodeId>, ahead_ns: i64) -> DraftStatus {
        let (blob_bytes, totals) = (self.blobs.bytes_by_node(), self.segments.totals());
        let now_ns = self.now.time_ns - ahead_ns;
        let [all_kept_since_ns, failed_kept_since_ns] = self.segments.kept_since_ns(now_ns);
        let backlog_ms = age_ms(self.now.time_ns, self.roster.linked_ns());
        let status = Status {
            now_ns,
            nodes: members.iter().map(|member| self.node_status(member, leader, &blob_bytes)).collect(),
            agents: Vec::new(),
            unaccounted_hosts: Vec::new(),
            lag_ms: if self.is_fleet_cut_off() { 0 } else { backlog_ms },
            backlog_ms: backlog_ms.max(self.withheld.since_ns().map_or(0, |ns| age_ms(self.now.time_ns, ns))),
            watch_lag_ms: self
                .alerting
                .watched
                .as_ref()
                .map(|watched| age_ms(now_ns, watched.until_ms.saturating_mul(MILLISECOND_NS))),
            present_since_ns: self.live_window().map(|live_window| live_window.from_ns - ahead_ns),
            flow: self.flow_state(),
            ledger: Ledger { in_traces: totals.spans, expired: totals.spans_expired, ..self.hosts.forgotten.clone() },
            retention: self.retention_status(members),
            level: self.settings.level(),
            storage: StorageStatus {
                trace_bytes: totals.bytes,
                all_kept_since_ns,
                failed_kept_since_ns,
                ..self.blobs.totals(&self.peers(members))
            },
        };
        DraftStatus {
            status,
            position: self.ingest_log.end(),
            workers: self.shown_as_working(),
            time_ns: self.now.time_ns,
            leaps: self.leaps.clone(),
            wall_times: self.wall_times.clone(),
            sealed: self.sealed,
            withheld: self.withheld.spans(),
            written_off: self.written_off,
            owners: self.host_partitions.iter().map(|(_, it)| Some(self.roster.worker(it.owner)?.node)).collect(),
            expired: self.hosts.iter().map(|(name, host)| (name, host.expired)).collect(),
        }
    }

    /// Each is asked for its accounts, since only an answer proves that it still runs.
    fn shown_as_working(&self) -> Vec<Worker> {
        let idle = self.of_idle_release().into_iter().filter_map(|node| {
            let known = &self.roster.nodes()[&node];
            let worker = Worker { node, incarnation: known.incarnation, address: known.address.clone() };
            self.roster.worker_of(node, known.incarnation).is_none().then_some(worker)
        });
        self.roster.workers().map(|(_, worker)| worker.clone()).chain(idle).collect()
    }

    fn node_status(&self, member: &Member, leader: Option<NodeId>, blob_bytes: &BTreeMap<NodeId, u64>) -> NodeStatus {
        let (node, witness) = (self.roster.nodes().get(&member.id), self.settings.is_witness(member.id));
        let working = self.roster.working().find(|(_, working)| working.worker.node == member.id);
        let state = match node.filter(|_| self.roster.is_alive(member.id, self.now)) {
            None => NodeState::Down,
            Some(_) if working.is_some() || witness => NodeState::Working,
            Some(node) if node.draining => NodeState::Draining,
            // It takes shipments, keeps copies and answers, and a rolling restart waits for this state.
            Some(_) if self.of_idle_release().contains(&member.id) => NodeState::Working,
            Some(_) => NodeState::Benched,
        };
        NodeStatus {
            id: member.id.0,
            url: node.map(|node| node.url.clone()).unwrap_or_default(),
            zone: self.settings.zone(member.id).map(|zone| zone.to_string()),
            level: self.settings.profile(member.id).map(|profile| profile.level),
            needs_upgrade: false,
            state,
            leader: leader == Some(member.id),
            voter: member.voter,
            witness,
            hosts: 0,
            lag_ms: working.map_or(0, |(_, ActiveWorker { standing, .. })| {
                age_ms(self.now.time_ns, standing.linked_ns).max(age_ms(standing.main.delay_ns, 0))
            }),
            blob_bytes: blob_bytes.get(&member.id).copied().unwrap_or(0),
        }
    }

    /// Witnesses are left out. Members that have not yet sent a heartbeat count as down, but for a restore, in which
    /// none sends any.
    pub(crate) fn peers(&self, members: &[Member]) -> Vec<Peer> {
        let peer = |member: &Member| Peer {
            id: member.id,
            address: member.address.clone(),
            zone: self.settings.zone(member.id),
            up: self.roster.is_alive(member.id, self.now) || self.restoring.is_some(),
            draining: self.roster.nodes().get(&member.id).is_some_and(|node| node.draining),
        };
        self.settings.holders(members).map(peer).collect()
    }
}
