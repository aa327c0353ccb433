//! Tells whether a disk's history is the cluster's, or one that a restore gave up.
//!
//! Raft takes two entries with one log id for the same entry, and never looks again at what a node has applied. A
//! restored cluster uses its terms and indexes a second time, so a node that missed the restore would put new entries
//! on top of the old state. An entry's time, in nanoseconds, tells the two histories apart.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::types::LogId;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    applied: Option<LogId>,
    /// With the times of those that hold commands.
    entries: Vec<(LogId, Option<i64>)>,
}

impl Node {
    pub fn lineage(&self) -> Lineage {
        let applied = self.machine.read(|image| image.bookkeeping.last);
        let entries = self.log.read(|log| {
            let timed = log.entries.values().map(|entry| match &entry.payload {
                EntryPayload::Normal(commands) => (entry.log_id, Some(commands.time_ns)),
                _ => (entry.log_id, None),
            });
            timed.collect()
        });
        Lineage { applied, entries }
    }
}

impl Lineage {
    /// `fresh` was committed after this lineage was read from the disk.
    pub fn has_applied_beyond(&self, fresh: LogId) -> bool {
        self.applied.is_some_and(|applied| applied.index >= fresh.index)
    }

    /// Where the two share no entry, the leader sends a snapshot, which replaces everything.
    pub fn contradicts(&self, leaders: &Lineage) -> bool {
        let theirs = BTreeMap::from_iter(leaders.entries.iter().map(|entry| (entry.0.index, *entry)));
        let at = |own: &LogId| theirs.get(&own.index);
        // Leaders only ever rise along one log.
        let rules_out = |own: LogId, other: LogId| match other.index.cmp(&own.index) {
            Ordering::Less => other.leader_id > own.leader_id,
            Ordering::Equal => other != own,
            Ordering::Greater => other.leader_id < own.leader_id,
        };
        self.applied.is_some_and(|own| leaders.entries.iter().any(|(other, _)| rules_out(own, *other)))
            || self.entries.iter().any(|own| at(&own.0).is_some_and(|(id, time)| *id == own.0 && *time != own.1))
    }
}
