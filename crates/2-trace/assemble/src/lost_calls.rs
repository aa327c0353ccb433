//! When the calls began that were served and that their own hosts did not record. Each worker sees a share of the
//! callees, and tells the others.

use reqpath_records::SECOND_NS;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub(crate) const KEPT_NS: i64 = 60 * SECOND_NS;
/// For each address. Older ones are merged.
const PERIODS_MAX: usize = 32;

/// One or more calls from an address, that began between two cluster times.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LostCall {
    pub address: [u8; 16],
    pub from_ns: i64,
    pub until_ns: i64,
}

#[derive(Clone, Default)]
pub(crate) struct LostCalls {
    periods: FxHashMap<[u8; 16], Vec<(i64, i64)>>,
    /// What the other workers have yet to hear.
    pub news: Vec<LostCall>,
}

impl LostCalls {
    /// Of a callee that this worker holds. It may be found many times.
    pub fn find(&mut self, call: LostCall) {
        if self.note(call) {
            self.news.push(call);
        }
    }

    /// Returns whether it was news.
    pub fn note(&mut self, LostCall { address, from_ns, until_ns }: LostCall) -> bool {
        let periods = self.periods.entry(address).or_default();
        if let Some(known) = periods.iter_mut().rfind(|known| known.0 <= until_ns && from_ns <= known.1) {
            let both = (known.0.min(from_ns), known.1.max(until_ns));
            return std::mem::replace(known, both) != both;
        }
        periods.push((from_ns, until_ns));
        if periods.len() > PERIODS_MAX {
            let oldest = periods.remove(0);
            periods[0] = (periods[0].0.min(oldest.0), periods[0].1.max(oldest.1));
        }
        true
    }

    pub fn has_any(&self, LostCall { address, from_ns, until_ns }: LostCall) -> bool {
        self.periods.get(&address).is_some_and(|all| all.iter().any(|it| it.0 <= until_ns && from_ns <= it.1))
    }

    pub fn tidy(&mut self, horizon_ns: i64) {
        self.periods.retain(|_, periods| {
            periods.retain(|period| period.1 > horizon_ns.saturating_sub(KEPT_NS));
            !periods.is_empty()
        });
    }
}
