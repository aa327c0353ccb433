//! What the log file says: the sum of its records.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::EntryPayload;
use reqpath_platform::NodeId;
use serde::{Deserialize, Serialize};

use super::frames;
use crate::types::{Commands, Entry, Identity, LogId, MemberInfo, Membership, Vote};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Record {
    Identity(Identity),
    Vote(Vote),
    /// Read, and never written.
    FirstEntry(LogId, FirstPayload),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one, which a snapshot covers.
    Purge(LogId),
    Entry(Entry),
}

/// As the first version wrote it, when cluster time was never ahead of the clocks.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum FirstPayload {
    Blank,
    Normal { time_ns: i64, commands: Vec<Bytes> },
    Membership(openraft::Membership<NodeId, MemberInfo>),
}

impl FirstPayload {
    fn into_entry(self, log_id: LogId) -> Entry {
        let payload = match self {
            Self::Blank => EntryPayload::Blank,
            Self::Normal { time_ns, commands } => EntryPayload::Normal(Commands { time_ns, ahead_ns: 0, commands }),
            Self::Membership(membership) => EntryPayload::Membership(membership),
        };
        Entry { log_id, payload }
    }
}

#[derive(Default)]
pub(crate) struct Contents {
    pub identity: Option<Identity>,
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
}

impl Contents {
    pub(super) fn decode(file: Bytes) -> Result<Self, String> {
        let mut contents = Self::default();
        for body in frames::bodies(file)? {
            let records: Vec<Record> = postcard::from_bytes(&body).map_err(|cause| cause.to_string())?;
            records.into_iter().for_each(|record| contents.add(record));
        }
        Ok(contents)
    }

    pub(super) fn add(&mut self, record: Record) {
        match record {
            Record::Identity(identity) => self.identity = Some(identity),
            Record::Vote(vote) => self.vote = Some(vote),
            Record::Entry(entry) => drop(self.entries.insert(entry.log_id.index, entry)),
            Record::FirstEntry(log_id, payload) => self.add(Record::Entry(payload.into_entry(log_id))),
            Record::Truncate(from) => drop(self.entries.split_off(&from)),
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = Some(last);
            }
        }
    }

    pub(super) fn records(&self) -> Vec<Record> {
        let head = [self.identity.map(Record::Identity), self.vote.map(Record::Vote), self.purged.map(Record::Purge)];
        head.into_iter().flatten().chain(self.entries.values().cloned().map(Record::Entry)).collect()
    }

    /// A crash can leave a snapshot that the log does not lead to. The snapshot is committed, so the log gives way.
    pub(super) fn continue_from(&mut self, snapshot: Option<LogId>) {
        let in_log = snapshot.and_then(|last| self.entries.get(&last.index)).map(|entry| entry.log_id);
        if snapshot > self.purged && snapshot != in_log {
            self.entries.clear();
            self.purged = snapshot;
        }
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.purged)
    }

    pub fn memberships(&self) -> impl Iterator<Item = Membership> {
        self.entries.values().filter_map(|entry| match &entry.payload {
            EntryPayload::Membership(membership) => Some(Membership::new(Some(entry.log_id), membership.clone())),
            _ => None,
        })
    }
}
