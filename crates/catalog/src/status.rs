//! The state as an operator reads it.

use std::collections::BTreeMap;

use reqpath_blobs::Peer;
use reqpath_consensus::Member;
use reqpath_platform::NodeId;
use reqpath_records::status::{AgentState, AgentStatus, Ledger, NodeState, NodeStatus, Status, StorageStatus};
use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};

use crate::hosts::Host;
use crate::state::State;

const LATE_AFTER_NS: i64 = 2 * SECOND_NS;
const SILENT_AFTER_NS: i64 = 10 * SECOND_NS;

impl State {
    /// The cluster's totals. Each comes from its own source, so that the sums are a real check.
    pub fn ledger(&self) -> Ledger {
        self.written_off.move_to_dropped(Ledger {
            in_traces: self.segments.totals().spans,
            pending: self.stored - self.sealed + self.withheld.spans(),
            expired: self.segments.totals().spans_expired,
            ..self.hosts.intake()
        })
    }

    pub(crate) fn status(&self, members: &[Member], leader: Option<NodeId>, ahead_ns: i64) -> Status {
        let mut agents: Vec<_> =
            self.hosts.iter().map(|(name, host)| self.agent_status(name, host, ahead_ns)).collect();
        agents.sort_unstable_by_key(|agent| agent.host);
        let blob_bytes = self.blobs.bytes_by_node();
        let now_ns = self.now.time_ns - ahead_ns;
        let [all_kept_since_ns, failed_kept_since_ns] = self.segments.kept_since_ns(now_ns);
        Status {
            now_ns,
            nodes: members.iter().map(|member| self.node_status(member, leader, &blob_bytes)).collect(),
            agents,
            lag_ms: self.age_ms(self.roster.linked_ns()),
            ledger: self.ledger(),
            retention: self.retention_status(members),
            level: self.settings.level(),
            storage: StorageStatus {
                trace_bytes: self.segments.totals().bytes,
                all_kept_since_ns,
                failed_kept_since_ns,
                ..self.blobs.totals(&self.peers(members))
            },
        }
    }

    fn node_status(&self, member: &Member, leader: Option<NodeId>, blob_bytes: &BTreeMap<NodeId, u64>) -> NodeStatus {
        let node = self.roster.nodes().get(&member.id);
        let working = self.roster.view().index_of(member.id).is_some();
        let state = match node.filter(|_| self.roster.is_alive(member.id, self.now)) {
            None => NodeState::Down,
            Some(_) if working => NodeState::Working,
            Some(node) if node.draining => NodeState::Draining,
            Some(_) => NodeState::Benched,
        };
        NodeStatus {
            id: member.id.0,
            url: node.map(|node| node.url.clone()).unwrap_or_default(),
            zone: self.settings.zone(member.id).map(|zone| zone.to_string()),
            level: self.settings.profile(member.id).map(|profile| profile.level),
            state,
            leader: leader == Some(member.id),
            voter: member.voter,
            hosts: self.hosts.iter().filter(|(_, host)| host.owner == Some(member.id)).count() as u64,
            lag_ms: node.filter(|_| working).map_or(0, |node| self.age_ms(node.linked_ns)),
            blob_bytes: blob_bytes.get(&member.id).copied().unwrap_or(0),
        }
    }

    fn agent_status(&self, name: Name, host: &Host, ahead_ns: i64) -> AgentStatus {
        let state = if host.account.is_closed() {
            AgentState::Stopped
        } else if self.now.time_ns - host.heard.time_ns > SILENT_AFTER_NS {
            AgentState::Silent
        } else if self.now.time_ns.saturating_sub(host.watermark_ns) > LATE_AFTER_NS {
            AgentState::Late
        } else {
            AgentState::Prompt
        };
        AgentStatus {
            host: name,
            state,
            node: host.owner.map(|owner| owner.0),
            heard_ns: host.heard.time_ns - ahead_ns,
            lag_ms: self.age_ms(host.watermark_ns),
            ledger: host.account.ledger(),
            gaps: host.account.gaps(),
        }
    }

    /// Members that have not yet sent a pulse count as down.
    pub(crate) fn peers(&self, members: &[Member]) -> Vec<Peer> {
        let peer = |member: &Member| Peer {
            id: member.id,
            address: member.address.clone(),
            zone: self.settings.zone(member.id),
            up: self.roster.is_alive(member.id, self.now),
            draining: self.roster.nodes().get(&member.id).is_some_and(|node| node.draining),
        };
        members.iter().map(peer).collect()
    }

    fn age_ms(&self, time_ns: i64) -> u64 {
        (self.now.time_ns.saturating_sub(time_ns).max(0) / MILLISECOND_NS) as u64
    }
}
