//! What the views that add up many traces have in common.

use reqpath_blame::{Culprit, Party};
use reqpath_records::{Kind, SECOND_NS};
use reqpath_store::figures::Site;
use reqpath_store::{Load, Operation, Rollup, RollupQuery};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Length, Period};

pub(super) const USUAL_PERIOD: Length = Length(5 * 60 * SECOND_NS);

/// A method of a service, or a call that the service makes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Place {
    /// Or the address of a callee that no agent has seen.
    pub service: String,
    pub method: String,
    /// The service is the caller. The place is then the network, or a callee that was not observed.
    pub outgoing: bool,
}

impl From<Operation> for Place {
    fn from(Operation { service, method, kind }: Operation) -> Self {
        Place { service: service.to_string(), method: method.to_string(), outgoing: kind == Kind::Client }
    }
}

impl From<Site> for Place {
    fn from(Site { service, method, kind, .. }: Site) -> Self {
        Operation { service, method, kind }.into()
    }
}

impl Place {
    pub(super) fn of_culprit(culprit: &Culprit) -> Self {
        let (service, outgoing) = match culprit.party {
            Party::CalleeOf(caller) => (caller.to_string(), true),
            party => (party.to_string(), false),
        };
        Place { service, method: culprit.method.to_string(), outgoing }
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}{}", self.service, if self.outgoing { "→ " } else { "" }, self.method)
    }
}

/// Quantiles are within 12%, and null if there was no call.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub calls: u64,
    pub failed: u64,
    pub per_second: f64,
    pub p50_ns: Option<i64>,
    pub p99_ns: Option<i64>,
}

impl Traffic {
    pub(super) fn of(load: Load, seconds: f64) -> Self {
        let quantile = |ns| (load.count > 0).then_some(ns);
        Traffic {
            calls: load.count,
            failed: load.failed,
            per_second: load.count as f64 / seconds,
            p50_ns: quantile(load.p50_ns),
            p99_ns: quantile(load.p99_ns),
        }
    }
}

/// One step for the whole period. Entries are listed with requests only.
pub(super) fn whole(period: Period, operations: bool) -> RollupQuery {
    RollupQuery {
        from_ns: period.since_ns(),
        until_ns: period.until_ns(),
        operations,
        without_entries: operations,
        ..RollupQuery::default()
    }
}

/// The time that rates are taken over: what the roll-up covers of the stored traces.
pub(super) fn seconds_covered(rollup: &Rollup, stored: Option<Period>) -> f64 {
    let length_ns = rollup.step_ns.saturating_mul(rollup.steps.len() as i64);
    let covered = Period::around(rollup.from_ns, rollup.from_ns.saturating_add(length_ns));
    let length_ms = stored.and_then(|stored| stored.overlap(covered)).map_or(0, Period::length_ms);
    (length_ms as f64 / 1e3).max(1.0)
}

/// Returns how many were left out.
pub(super) fn cut<T>(list: &mut Vec<T>, length_max: usize) -> usize {
    list.drain(length_max.min(list.len())..).len()
}
