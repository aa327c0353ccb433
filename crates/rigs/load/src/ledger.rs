//! What a run added to the cluster's ledger, held against what the mesh handed to its agents.

use reqpath_records::Name;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::feed::HostCounts;
use crate::nodes::Status;

/// In spans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, derive_more::AddAssign, derive_more::Sub)]
pub struct Counts {
    pub captured: i64,
    pub stored: i64,
    pub in_flight: i64,
    pub dropped: i64,
    pub refused: i64,
    pub in_traces: i64,
    pub pending: i64,
    pub expired: i64,
}

impl Counts {
    pub fn sealed(self) -> i64 {
        self.in_traces + self.expired
    }

    pub(crate) fn adds_up(self) -> bool {
        self.captured == self.stored + self.in_flight + self.dropped + self.refused
            && self.stored == self.sealed() + self.pending
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerCheck {
    /// Of all parts.
    pub fleet: Counts,
    /// The fleet's counts add up, and what it has stored is the sum of its hosts'.
    pub adds_up: bool,
    /// Of this part's hosts, those whose counts are not what their agents were handed.
    pub inexact_hosts: usize,
}

impl LedgerCheck {
    pub fn between(before: &Status, after: &Status, handed: &FxHashMap<Name, HostCounts>) -> Self {
        let earlier: FxHashMap<_, _> = before.agents.iter().map(|agent| (agent.host, agent.ledger)).collect();
        let changes: FxHashMap<Name, Counts> = (after.agents.iter())
            .map(|agent| (agent.host, agent.ledger - earlier.get(&agent.host).copied().unwrap_or_default()))
            .collect();
        let is_inexact = |(host, handed): &(&Name, &HostCounts)| {
            let Counts { captured, stored, dropped, refused, .. } = changes.get(host).copied().unwrap_or_default();
            let (shipped, missed) = (handed.spans as i64, handed.missed as i64);
            [captured, stored, dropped, refused] != [shipped + missed, shipped, missed, 0]
        };
        let fleet = after.ledger - before.ledger;
        let adds_up = fleet.adds_up() && fleet.stored == changes.values().map(|it| it.stored).sum::<i64>();
        LedgerCheck { fleet, adds_up, inexact_hosts: handed.iter().filter(is_inexact).count() }
    }

    /// With another part's.
    pub fn with(self, other: Self) -> Self {
        let (adds_up, inexact_hosts) = (self.adds_up && other.adds_up, self.inexact_hosts + other.inexact_hosts);
        LedgerCheck { fleet: std::cmp::max_by_key(self.fleet, other.fleet, |it| it.pending), adds_up, inexact_hosts }
    }

    pub fn is_exact(&self) -> bool {
        self.adds_up && self.inexact_hosts == 0 && self.fleet.pending == 0
    }
}

impl std::fmt::Display for LedgerCheck {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Counts { captured, stored, dropped, refused, .. } = self.fleet;
        let (state, sealed) = (if self.is_exact() { "exact" } else { "NOT EXACT" }, self.fleet.sealed());
        write!(
            f,
            "{state}: {captured} captured, {stored} stored, {sealed} sealed, {dropped} dropped, {refused} refused"
        )?;
        if self.inexact_hosts > 0 { write!(f, "; {} hosts' counts are off", self.inexact_hosts) } else { Ok(()) }
    }
}
