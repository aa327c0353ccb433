//! The clock that deadlines run on: the cluster time up to which all that a worker's hosts delivered has been joined.
//!
//! It decides only when an absent agent is given up. It stays with the middle host of the fleet, so an outage or an
//! overload delays traces and does not break them apart. It never waits for a matcher.

use reqpath_catalog::{Backlog, Pacing};
use reqpath_records::SECOND_NS;
use rustc_hash::FxHashSet;

use super::credit::WINDOW_NS;
use super::{Host, HostStates, Moment};

/// How far the middle host usually trails the clock, by the time that other workers hear of it.
const SLACK_NS: i64 = 3 * SECOND_NS / 2;

/// As far as it would be if this worker had joined all that it has.
pub(crate) fn limit_ns(host_states: &HostStates, fleet_median_ns: Option<i64>, now: Moment) -> i64 {
    let limits_ns =
        [fleet_median_ns.map(|ns| ns.saturating_add(SLACK_NS).max(now.slowest_ns)), host_states.inherited_ns];
    limits_ns.into_iter().flatten().fold(now.read_at.time_ns, i64::min)
}

/// No deadline may pass for a host that is waited for until every worker can know that it is.
pub(crate) fn untold_ns(pacing: &Pacing, told: &Pacing) -> Option<i64> {
    let is_awaited = |backlog: &&Backlog| backlog.is_awaited;
    let told: FxHashSet<u32> = told.backlogs.iter().filter(is_awaited).flat_map(|it| &it.hosts).copied().collect();
    let untold = pacing.backlogs.iter().filter(is_awaited).filter(|it| it.hosts.iter().any(|key| !told.contains(key)));
    untold.map(|backlog| backlog.front_ns.saturating_add(2 * WINDOW_NS)).min()
}

/// `None` until every host that can be read has been heard of in the present view.
pub(crate) fn horizon_ns(host_states: &HostStates, limit_ns: i64, now: Moment) -> Option<i64> {
    let counted = || host_states.hosts.values().filter(|host_state| !host_state.work.is_stuck(now));
    let is_loading = host_states.loading.values().any(|loading| !loading.is_stuck);
    let is_untold = |host_state: &Host| {
        host_state.work.announced_view != host_states.view || host_state.has_lost_lender(&host_states.workers)
    };
    let is_known = host_states.view > 0 && !is_loading && !counted().any(is_untold);
    let waits_at_ns = |host_state: &Host| {
        host_state
            .unjoined_since_ns()
            .or_else(|| host_state.refused_since_ns(now))
            .or_else(|| host_state.cut_off_since_ns(now))
    };
    is_known.then(|| counted().filter_map(waits_at_ns).fold(limit_ns, i64::min))
}
