//! Whether a rule holds on one process: do the chains that it follows end in their own responses?

use reqpath_records::Name;

use super::budget::Recent;
use super::ledger::Work;

/// A rule that errs once in ten passes this many in a row one time in eight, and then fails within a few more.
const PASSES_MIN: i32 = 20;
/// A failure takes back this many passes, so a rule holds only while it errs less than about once in twenty.
const FAILURE_COST: i32 = 20;
/// So four failures in quick succession end any rule, however long it has held.
const CREDIT_MAX: i32 = PASSES_MIN + 4 * FAILURE_COST - 1;
/// A rule that errs once in ten sinks this far, and no run of luck brings it back.
const CREDIT_MIN: i32 = -10 * FAILURE_COST;
/// For one kind of work, in a process on which the rule holds.
const OWN_PASSES_MIN: i32 = 2;
/// A rare route would take long to work off more.
const OWN_CREDIT_MIN: i32 = -FAILURE_COST;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Credit(i32);

impl Credit {
    /// It holds until its first failure.
    pub const TRUST: Credit = Credit(PASSES_MIN);

    pub fn record(&mut self, has_passed: bool) {
        self.0 = (self.0 + if has_passed { 1 } else { -FAILURE_COST }).clamp(CREDIT_MIN, CREDIT_MAX);
    }

    pub fn holds(self) -> bool {
        self >= Credit::TRUST
    }

    pub fn record_for_kind(&mut self, has_passed: bool) {
        self.record(has_passed);
        self.0 = self.0.max(OWN_CREDIT_MIN);
    }

    pub fn holds_for_kind(self) -> bool {
        self >= Credit(OWN_PASSES_MIN)
    }
}

#[derive(Default)]
pub(super) struct Proof {
    credit: Credit,
    /// What a new kind of work begins with.
    advance: Credit,
    /// A process may serve one route from its event loop, and hand another to a pool.
    by_kind: Recent<(Name, bool), Credit, 4096>,
}

fn kind_of(work: &Work) -> (Name, bool) {
    (work.method, work.unclaimed_since_ns.is_some())
}

impl Proof {
    /// A saturated process may take many seconds to give its first responses.
    pub fn on_trust() -> Self {
        Proof { credit: Credit::TRUST, advance: Credit(OWN_PASSES_MIN), ..Proof::default() }
    }

    fn first_credit(&self, (_, is_unclaimed): (Name, bool)) -> Credit {
        if is_unclaimed { Credit(0) } else { self.advance }
    }

    /// For a response's own work, and the work that the rule gave it to.
    pub fn record(&mut self, works: [&Work; 2], has_passed: bool) {
        let [own, given] = works.map(kind_of);
        // As on Netty, where a reply is now and then read by its request's own loop.
        let is_chance = has_passed && self.by_kind.get(own).is_some_and(|credit| *credit < Credit(0));
        if !is_chance {
            self.credit.record(has_passed);
        }
        for kind in [own].into_iter().chain(Some(given).filter(|given| *given != own && !is_chance)) {
            let first = self.first_credit(kind);
            self.by_kind.get_or_insert_with(kind, || first).record_for_kind(has_passed);
        }
    }

    /// For a response that the rule gave to no work. If that is usual on a route, the few that pass do so by chance.
    pub fn record_unnamed(&mut self, own: &Work) {
        if self.advance == Credit(0) {
            let Credit(credit) = self.by_kind.get_or_insert_with(kind_of(own), Credit::default);
            *credit = OWN_CREDIT_MIN.max(*credit - 1);
        }
    }

    /// For a rule that has just been given more to go by.
    pub fn forgive(&mut self) {
        self.credit = self.credit.max(Credit(0));
        self.by_kind.retain(|credit| *credit > Credit(0));
    }

    pub fn is_earned(&self) -> bool {
        self.credit > Credit::TRUST
    }

    pub fn holds_for(&self, work: &Work) -> bool {
        let kind = kind_of(work);
        self.credit.holds() && self.by_kind.get(kind).copied().unwrap_or(self.first_credit(kind)).holds_for_kind()
    }
}
