//! Whether a slow service is only the worst of many, as on a machine that is short of CPU.
//!
//! Starvation slows each process by how busy it is, so one stands out. But others slow down with it, though they do not
//! wait for it, and by far more than its trouble would spill over.

use std::collections::BTreeMap;

use crate::change::Change;
use crate::steps::Contrast;
use crate::{Case, Charge, Expense, Fault, Party, Symptom};

/// Others keep it company if they are slower by the square root of its factor, or by this.
const COMPANY_FACTOR_MAX: f64 = 3.0;
const COMPANIONS_MIN: usize = 2;
const COMPANIONS_SHARE_MIN: f64 = 0.1;
/// Together they must add this much of what it adds.
const ADDED_SHARE_MIN: f64 = 0.15;
/// Whatever they add, it is enough that this many bystanders, and this share of them, typically take this factor longer.
const SLOW_BYSTANDERS_MIN: usize = 3;
const SLOW_BYSTANDERS_SHARE_MIN: f64 = 0.25;
const BYSTANDER_FACTOR: f64 = 2.0;
const BYSTANDER_SPANS_MIN: f64 = 20.0;
/// Callers and callees count too if this share of all other services take this factor longer in themselves.
const EVERYONE_SHARE_MIN: f64 = 0.75;
const EVERYONE_FACTOR: f64 = 1.5;
/// Unless the accused's own factor is this many times theirs, since a stalling caller's bursts slow its callees too.
const LEAD_FACTOR_MAX: f64 = 8.0;
/// A starved process's queue has any factor, so among this many that is not asked.
const CROWD_MIN: usize = 5;
/// Nor does it stand out if all others together add this much of what it adds.
const OTHERS_SHARE_MAX: f64 = 0.7;

#[derive(Clone, Copy, Default)]
struct Rise {
    added_ns: f64,
    usual_ns: f64,
}

impl Rise {
    fn factor(self) -> f64 {
        1.0 + self.added_ns / self.usual_ns.max(1.0)
    }
}

impl Case<'_> {
    /// How many times slower the charged party is, if it has company.
    pub(crate) fn factor_in_company(&self, Charge { culprit, hot, .. }: &Charge, expenses: &[Expense]) -> Option<f64> {
        let Party::Service(service) = culprit.party else { return None };
        let mut rises = BTreeMap::<Party, Rise>::new();
        for expense in expenses.iter().filter(|_| matches!(culprit.fault, Fault::Slow | Fault::Hangs)) {
            let Some(slowdown) = expense.slowdown.as_ref().filter(|it| !(it.hot & *hot).is_empty()) else { continue };
            let rise = rises.entry(slowdown.culprit.party).or_default();
            rise.added_ns += expense.added_ns;
            rise.usual_ns += expense.added_ns * slowdown.usual_ns / slowdown.rise_ns;
        }
        let own = rises.remove(&culprit.party)?;
        rises.retain(|party, rise| {
            rise.factor() >= own.factor().sqrt().min(COMPANY_FACTOR_MAX)
                && matches!(*party, Party::Service(other) if !self.fleet.reaches(other, service))
        });
        let needed = COMPANIONS_MIN.max((COMPANIONS_SHARE_MIN * self.fleet.served.len() as f64) as usize);
        let added_ns: f64 = rises.values().map(|rise| rise.added_ns).sum();
        (rises.len() >= needed && added_ns >= ADDED_SHARE_MIN * own.added_ns).then(|| own.factor())
    }

    /// Whether services that are neither above nor below the charged party have become slower. Once a starved process
    /// collapses, its queue dwarfs the time that others add, and few requests end well enough to show a critical path.
    /// So this asks only how long their typical request takes.
    pub(crate) fn has_slow_bystanders(&self, Charge { culprit, hot, .. }: &Charge) -> bool {
        let Party::Service(service) = culprit.party else { return false };
        if matches!(culprit.fault, Fault::Refuses | Fault::Gone | Fault::Rejects) {
            return false;
        }
        let calm = self.fleet.timeline.recent().filter(|step| Some(step) < hot.first());
        let is_apart = |other| !self.fleet.reaches(other, service) && !self.fleet.reaches(service, other);
        let bystanders = self.fleet.served.iter().filter(|&(&other, _)| is_apart(other));
        let factors = bystanders.filter_map(|(_, flow)| {
            let Change { now, usual, .. } = Change::new(flow, Contrast { hot: *hot, calm });
            (now.durations.count.min(usual.durations.count) >= BYSTANDER_SPANS_MIN)
                .then(|| now.durations.typical_ns() / usual.durations.typical_ns())
        });
        let factors: Vec<f64> = factors.collect();
        let slower = factors.iter().filter(|&&factor| factor >= BYSTANDER_FACTOR).count();
        slower >= SLOW_BYSTANDERS_MIN && slower as f64 >= SLOW_BYSTANDERS_SHARE_MIN * factors.len() as f64
    }

    /// Whether nearly all other services are slower in themselves. It needs no bystanders, of which an entry has none.
    pub(crate) fn is_everyone_slower(&self, Charge { culprit, hot, .. }: &Charge) -> bool {
        let Party::Service(service) = culprit.party else { return false };
        let calm = self.fleet.timeline.recent().filter(|step| Some(step) < hot.first());
        let factor_of = |flow| {
            let Change { now, usual, .. } = Change::new(flow, Contrast { hot: *hot, calm });
            (now.in_requests.min(usual.in_requests) >= BYSTANDER_SPANS_MIN && usual.own_ns > 0.0)
                .then(|| (now.own_ns / now.in_requests) / (usual.own_ns / usual.in_requests))
        };
        let Some(own) = self.fleet.served.get(&service).and_then(factor_of) else { return false };
        let others = self.fleet.served.iter().filter(|&(&other, _)| other != service);
        let factors: Vec<f64> = others.filter_map(|(_, flow)| factor_of(flow)).collect();
        let least =
            if factors.len() >= CROWD_MIN { EVERYONE_FACTOR } else { EVERYONE_FACTOR.max(own / LEAD_FACTOR_MAX) };
        let slower = factors.iter().filter(|&&factor| factor >= least).count();
        matches!(culprit.fault, Fault::Slow | Fault::Hangs)
            && slower >= COMPANIONS_MIN
            && slower as f64 >= EVERYONE_SHARE_MIN * factors.len() as f64
    }
}

/// Whether other parties together add nearly as much time as the charged one, though none of them stands out.
pub(crate) fn shares_added_time(Charge { symptom, culprit, amount, hot }: &Charge, expenses: &[Expense]) -> bool {
    let is_anothers = |expense: &&Expense| match &expense.slowdown {
        Some(slowdown) => slowdown.culprit.party != culprit.party && !(slowdown.hot & *hot).is_empty(),
        None => expense.callee != culprit.party,
    };
    let others_ns: f64 = expenses.iter().filter(is_anothers).map(|expense| expense.added_ns).sum();
    *symptom == Symptom::Slowness && others_ns >= OTHERS_SHARE_MAX * amount
}
