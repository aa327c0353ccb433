//! A backup's state as the first of a new cluster. No node works until every blob has its copies again.

use reqpath_blobs::BlobId;
use reqpath_consensus::Member;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Decision, State};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Restoring {
    /// Tells the backup from any other: its cluster's id and its time.
    pub backup: (u64, i64),
    /// How much of one copy of the segments and parcels the old cluster's budget allowed.
    kept_bytes: u64,
    /// Of the old cluster's members.
    #[serde(default)]
    pub addresses: Vec<String>,
}

impl State {
    pub fn begin_restore(&mut self, cluster_id: u64, addresses: Vec<String>) {
        let member = |&id| Member { id, address: String::new(), voter: false };
        let members = Vec::from_iter(self.known_nodes().iter().map(member));
        let kept_bytes = self.budget_of_one_copy(&members).min(self.budgeted_bytes());
        self.restoring = Some(Restoring { backup: (cluster_id, self.now.time_ns), kept_bytes, addresses });
        (self.inherited_id, self.hosts.broke_off_ns) = (Some(cluster_id), Some(self.now.time_ns));
        self.decide(Decision {
            dismissed: self.roster.working().map(|(worker_id, _)| worker_id).collect(),
            ..Decision::default()
        });
        members.iter().for_each(|member| self.forget_node(member.id));
        self.blobs.forget_copies();
        self.alerting.disown_incidents(self.now.time_ns);
        // Some may have been withdrawn since the backup.
        self.settings.tokens.clear();
        self.alerting.counted.is_inherited = true;
    }

    /// Gives the segments that a backup holds unpublished the stamps that its cluster went on to give them, in that order.
    pub fn publish_as_before(&mut self, stamps_ns: &[(BlobId, i64)]) {
        for &(blob, stamp_ns) in stamps_ns {
            self.segments.publish_one(blob, stamp_ns);
            self.withheld.publish_one(&mut self.segments, blob, stamp_ns);
        }
    }

    pub fn is_restored(&self) -> bool {
        self.inherited_id.is_some()
    }

    /// How many of the restored bytes these members' budget would delete at once.
    pub fn restored_bytes_over_budget(&self, members: &[Member]) -> u64 {
        self.restoring
            .as_ref()
            .map_or(0, |restoring| restoring.kept_bytes.saturating_sub(self.budget_of_one_copy(members)))
    }
}

impl Catalog {
    /// Fails while a restore is under way.
    pub fn check_restored(&self) -> Result<(), String> {
        let waits = "it waits for `reqpath cluster restore` to finish. If that was broken off, run it again";
        self.read(|state| state.restoring.is_none()).then_some(()).ok_or_else(|| waits.into())
    }

    /// What agents, cursors and backups know the cluster by. It is drawn at the founding, and a restore keeps it.
    pub fn cluster_id(&self) -> u64 {
        self.read(|state| state.inherited_id).unwrap_or(self.cluster())
    }
}
