//! Hosts whose calls are being served, though their agents record neither the calls nor a loss.
//!
//! Nothing tells which request made such a call, so each request on the host that shows no call is in doubt. Each member
//! sees a share of the callees, and tells the others.

use reqpath_records::{MILLISECOND_NS, Name, SECOND_NS};
use rustc_hash::FxHashMap;

/// A run of missing calls is believed when it has this many, over this long.
const CALLS_MIN: u32 = 3;
const LENGTH_NS_MIN: i64 = 300 * MILLISECOND_NS;
/// A run is taken to go on this long after its last known call, since a caller is sealed before its callee is given up.
const IDLE_PERIOD_NS: i64 = 2 * SECOND_NS;
/// Between a call's time as its callee saw it and as its request did.
const SKEW_NS: i64 = 50 * MILLISECOND_NS;
/// Runs are forgotten this long after their last call.
const KEPT_NS: i64 = 30 * SECOND_NS;

/// Times are cluster time.
#[derive(Clone, Copy)]
struct Run {
    first_ns: i64,
    last_ns: i64,
    calls: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Unreported {
    /// At most one of each for a monitored host.
    suspected: FxHashMap<Name, Run>,
    believed: FxHashMap<Name, Run>,
    /// What the other members have yet to hear: for each host, the first and last call.
    news: FxHashMap<Name, [i64; 2]>,
}

impl Run {
    fn is_near(self, time_ns: i64) -> bool {
        (self.first_ns.saturating_sub(IDLE_PERIOD_NS)..self.last_ns.saturating_add(IDLE_PERIOD_NS)).contains(&time_ns)
    }
}

impl Unreported {
    /// Of a callee that this member holds.
    pub fn find_missing_call(&mut self, host: Name, time_ns: i64) {
        self.note_missing_call(host, time_ns);
        let [first_ns, last_ns] = self.news.entry(host).or_insert([time_ns; 2]);
        (*first_ns, *last_ns) = (time_ns.min(*first_ns), time_ns.max(*last_ns));
    }

    pub fn take_news(&mut self) -> Vec<(Name, i64)> {
        self.news.drain().flat_map(|(host, times_ns)| times_ns.map(|time_ns| (host, time_ns))).collect()
    }

    /// A call may be noted again, even long after.
    pub fn note_missing_call(&mut self, host: Name, time_ns: i64) {
        let fresh = Run { first_ns: time_ns, last_ns: time_ns, calls: 1 };
        let run = self.suspected.entry(host).or_insert(fresh);
        let has_lapsed = time_ns > run.last_ns && !run.is_near(time_ns);
        let Run { first_ns, last_ns, calls } = if has_lapsed { fresh } else { *run };
        if time_ns < first_ns.saturating_sub(IDLE_PERIOD_NS) {
            return;
        }
        let calls = calls.saturating_add(u32::from(!(first_ns..=last_ns).contains(&time_ns)));
        *run = Run { first_ns: first_ns.min(time_ns), last_ns: last_ns.max(time_ns), calls };
        if run.calls >= CALLS_MIN && run.last_ns.saturating_sub(run.first_ns) >= LENGTH_NS_MIN {
            self.believed.insert(host, *run);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.believed.is_empty()
    }

    pub fn covers(&self, host: Name, time_ns: i64) -> bool {
        self.believed.get(&host).is_some_and(|run| run.is_near(time_ns))
    }

    /// Whether a run is near this stretch, or even one call is missing from inside it.
    pub fn touches(&self, host: Name, from_ns: i64, until_ns: i64) -> bool {
        let is_near = |run: &Run| run.is_near(run.first_ns.max(from_ns).min(until_ns));
        let is_inside = |run: &Run| {
            from_ns.saturating_sub(SKEW_NS) <= run.last_ns && run.first_ns <= until_ns.saturating_add(SKEW_NS)
        };
        self.believed.get(&host).is_some_and(is_near) || self.suspected.get(&host).is_some_and(is_inside)
    }

    pub fn tidy(&mut self, horizon_ns: i64) {
        for runs in [&mut self.suspected, &mut self.believed] {
            runs.retain(|_, run| run.last_ns > horizon_ns.saturating_sub(KEPT_NS));
        }
    }
}
