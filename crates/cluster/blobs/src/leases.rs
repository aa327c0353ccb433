//! Keeps released blobs for the backups that still have to copy them.
//!
//! A lease covers the generations that were open at its first renewal, and all before them. So it pins what the cluster
//! held then, and at most a generation more, however long it lasts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reqpath_platform::NodeId;
use serde::{Deserialize, Serialize};

use crate::BlobId;

/// A lease that is not renewed lapses after this much of the catalog's uptime.
pub const LEASE_TERM: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaseStep {
    Begin,
    /// Does nothing to a lease that has lapsed.
    Renew,
    End,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leases {
    open: BTreeMap<u64, Lease>,
    /// They are released, and stay in the table only for a lease.
    pinned: BTreeSet<BlobId>,
    now_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Lease {
    until_ns: i64,
    /// By writer. `None` covers every blob.
    last_generations: Option<BTreeMap<NodeId, u64>>,
}

impl Lease {
    fn covers(&self, id: BlobId) -> bool {
        self.last_generations
            .as_ref()
            .is_none_or(|last| last.get(&id.writer).is_some_and(|&last| id.generation <= last))
    }
}

impl Leases {
    pub fn is_open(&self, lease: u64) -> bool {
        self.open.contains_key(&lease)
    }

    pub fn has_pinned_any(&self) -> bool {
        !self.pinned.is_empty()
    }

    /// Says whether a lease keeps the blob.
    pub fn pin(&mut self, id: BlobId) -> bool {
        let is_covered = self.open.values().any(|lease| lease.covers(id));
        self.pinned.extend(is_covered.then_some(id));
        is_covered
    }

    /// This and the following give the blobs that nothing keeps any more.
    pub fn step(&mut self, lease: u64, step: LeaseStep, last_generations: BTreeMap<NodeId, u64>) -> Vec<BlobId> {
        let until_ns = self.now_ns + LEASE_TERM.as_nanos() as i64;
        match (step, self.open.get_mut(&lease)) {
            (LeaseStep::Begin, None) => drop(self.open.insert(lease, Lease { until_ns, last_generations: None })),
            (LeaseStep::Renew, Some(lease)) => {
                lease.until_ns = until_ns;
                lease.last_generations.get_or_insert(last_generations);
            }
            (LeaseStep::End, _) => return self.end(|&number, _| number == lease),
            _ => {}
        }
        Vec::new()
    }

    pub fn advance_to(&mut self, now_ns: i64) -> Vec<BlobId> {
        self.now_ns = now_ns;
        self.end(|_, lease| lease.until_ns < now_ns)
    }

    pub fn end_all(&mut self) -> Vec<BlobId> {
        self.end(|_, _| true)
    }

    fn end(&mut self, is_over: impl FnMut(&u64, &mut Lease) -> bool) -> Vec<BlobId> {
        if self.open.extract_if(.., is_over).count() == 0 {
            return Vec::new();
        }
        self.pinned.extract_if(.., |&id| !self.open.values().any(|lease| lease.covers(id))).collect()
    }
}
