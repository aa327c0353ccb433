//! Whether a slow service is only the worst of many, as on a machine that is short of CPU.
//!
//! Starvation slows each process by how busy it is, so one stands out. But others slow down with it, though they do not
//! wait for it, and by far more than its trouble would spill over.

use std::collections::BTreeMap;

use crate::change::Change;
use crate::steps::Contrast;
use crate::{Case, Charge, Expense, Fault, Party};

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
}
