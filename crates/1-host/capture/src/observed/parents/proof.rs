//! Whether a rule holds on one process: do the chains that it follows end in their own responses?

use reqpath_records::Name;

use super::ledger::Work;
use crate::recent::Recent;

/// A rule that errs once in ten passes this many in a row one time in eight, and then fails within a few more.
const PASSES_MIN: u32 = 20;
/// A failure takes back this many passes, so a rule holds only while it errs less than about once in twenty.
const FAILURE_COST: u32 = 20;
/// So four failures in quick succession end any rule, however long it has held.
const CREDIT_MAX: u32 = PASSES_MIN + 4 * FAILURE_COST - 1;
/// For one kind of work, in a process on which the rule holds.
const OWN_PASSES_MIN: u32 = 2;

#[derive(Default)]
pub(super) struct Proof {
    credit: u32,
    /// What a new kind of work begins with.
    advance: u32,
    /// A process may serve one route from its event loop, and hand another to a pool.
    by_kind: Recent<(Name, bool), u32, 4096>,
}

fn kind_of(work: &Work) -> (Name, bool) {
    (work.method, work.unclaimed_since_ns.is_some())
}

impl Proof {
    /// It holds until its first failure. A saturated process may take many seconds to give its first responses.
    pub fn on_trust() -> Self {
        Proof { credit: PASSES_MIN, advance: OWN_PASSES_MIN, ..Proof::default() }
    }

    fn first_credit(&self, (_, is_unclaimed): (Name, bool)) -> u32 {
        if is_unclaimed { 0 } else { self.advance }
    }

    /// For a response's own work, and the work that the rule gave it to.
    pub fn record(&mut self, works: [&Work; 2], has_passed: bool) {
        let update = |credit: &mut u32| match has_passed {
            true => *credit = CREDIT_MAX.min(*credit + 1),
            false => *credit = credit.saturating_sub(FAILURE_COST),
        };
        update(&mut self.credit);
        let [own, given] = works.map(kind_of);
        for kind in [own].into_iter().chain(Some(given).filter(|given| *given != own)) {
            let first = self.first_credit(kind);
            update(self.by_kind.get_or_insert_with(kind, || first));
        }
    }

    pub fn is_earned(&self) -> bool {
        self.credit > PASSES_MIN
    }

    fn holds(&self) -> bool {
        self.credit >= PASSES_MIN
    }

    pub fn holds_for(&self, work: &Work) -> bool {
        let kind = kind_of(work);
        self.holds() && self.by_kind.get(kind).copied().unwrap_or(self.first_credit(kind)) >= OWN_PASSES_MIN
    }
}
