//! Tells a history that a restore has given up from the cluster's own.
//!
//! Raft takes two logs to agree if they hold the same term and index. A restored cluster counts both on from its
//! backup, and so uses them a second time. What it cannot repeat is the nanosecond at which a leader first wrote.

use std::collections::VecDeque;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::types::{Entry, LogId};

const REIGNS_MAX: usize = 256;

/// The latest leaders of one log, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reigns(VecDeque<Reign>);

#[derive(Clone, Serialize, Deserialize)]
struct Reign {
    first: LogId,
    first_command_ns: Option<i64>,
}

impl Reigns {
    pub fn note(&mut self, before: Option<LogId>, entry: &Entry) {
        if before.is_some_and(|before| before.leader_id != entry.log_id.leader_id) {
            self.0.push_back(Reign { first: entry.log_id, first_command_ns: None });
            self.0.drain(..self.0.len().saturating_sub(REIGNS_MAX));
        }
        if let (Some(reign), EntryPayload::Normal(batch)) = (self.0.back_mut(), &entry.payload) {
            reign.first_command_ns.get_or_insert(batch.time_ns);
        }
    }
}

/// What a node's disk held at its start.
pub(crate) struct Past {
    applied: Option<LogId>,
    /// Also of the entries that may never have been committed.
    reigns: Reigns,
}

impl Past {
    pub fn new<'a>(applied: Option<LogId>, mut reigns: Reigns, log: impl Iterator<Item = &'a Entry>) -> Self {
        log.filter(|entry| Some(entry.log_id.index) > applied.map(|last| last.index)).fold(applied, |before, entry| {
            reigns.note(before, entry);
            Some(entry.log_id)
        });
        Past { applied, reigns }
    }

    /// Whether it cannot have led to the log that has these reigns, and has committed `fresh` since that start.
    pub fn has_parted_from(&self, theirs: &Reigns, fresh: LogId) -> bool {
        let lacks_applied = self.applied.is_some_and(|applied| {
            let then = theirs.0.iter().rfind(|reign| reign.first.index <= applied.index);
            applied.index >= fresh.index || then.is_some_and(|then| then.first.leader_id != applied.leader_id)
        });
        let is_namesake = |own: &Reign, other: &Reign| {
            let began_apart = own.first_command_ns.zip(other.first_command_ns).is_some_and(|(one, other)| one != other);
            own.first.leader_id == other.first.leader_id && (own.first.index != other.first.index || began_apart)
        };
        lacks_applied || self.reigns.0.iter().any(|own| theirs.0.iter().any(|other| is_namesake(own, other)))
    }
}
