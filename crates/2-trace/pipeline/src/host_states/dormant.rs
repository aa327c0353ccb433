//! The state of hosts that have left stay for a month. They are written to a blob of their own, which checkpoints name
//! and only correct, so that a fleet whose machines keep changing does not write them all every few seconds.

use reqpath_catalog::DormantHostStates;
use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashSet;

use super::HostState;

/// A host that is silent this long needs no linker, and its models are out of date.
const DORMANT_AFTER_NS: i64 = 600 * SECOND_NS;

#[derive(Default)]
pub(crate) struct Dormant {
    /// `None` until a checkpoint that names the blob has been committed.
    pub place: Option<DormantHostStates>,
    /// The blob's hosts whose host states are still as it has them.
    pub(super) current: FxHashSet<Name>,
    /// Its other hosts.
    pub(super) outdated: FxHashSet<Name>,
    /// How many host states and names the checkpoints have had since, that a new blob would have spared them.
    waste: usize,
}

impl Dormant {
    /// For anything that changes a host's state or takes it away.
    pub(super) fn note_change(&mut self, host: Name) {
        if !self.current.is_empty() && self.current.remove(&host) {
            self.outdated.insert(host);
        }
    }

    pub(super) fn note_change_of_all(&mut self) {
        self.outdated.extend(self.current.drain());
    }

    /// It is lost, or was never committed.
    pub fn forget_blob(&mut self) {
        *self = Dormant { waste: self.waste, ..Dormant::default() };
    }

    /// For each checkpoint, with the hosts that are dormant now. A new blob is due once doing without it has cost as much.
    pub(super) fn renew(&mut self, hosts: Vec<Name>) -> bool {
        self.waste += hosts.len().saturating_sub(self.current.len()) + self.outdated.len();
        let is_due = self.waste > hosts.len();
        if is_due {
            *self = Dormant { current: hosts.into_iter().collect(), ..Dormant::default() };
        }
        is_due && !self.current.is_empty()
    }
}

impl HostState {
    pub fn is_dormant(&self, horizon_ns: i64) -> bool {
        horizon_ns - self.heard.time_ns > DORMANT_AFTER_NS && self.pending() == 0
    }

    /// Only the ingest log can change it any more.
    pub(super) fn is_at_rest(&self, horizon_ns: i64) -> bool {
        let is_done = self.batches().next().is_none() && self.ahead.is_none() && self.loans.is_empty();
        self.is_dormant(horizon_ns) && is_done && self.models.is_empty()
    }
}
