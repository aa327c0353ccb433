//! Answers go by the status to tell whether they may lack traces, so its lags must cover all that are unsealed.

use reqpath_faults::History;
use reqpath_faults::simulated::{Rig, SECOND};
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS, Trace};
use tokio::time::sleep;

use crate::{WARM, lasting, survive_with};

fn most_unannounced_after_cut(cut_s: u32, seed: u64) -> usize {
    let mut cut_ns = 0;
    let (_, history) = survive_with(&lasting(55 * SECOND, seed), async |rig: &Rig| {
        sleep(WARM).await;
        cut_ns = rig.history.now_ns();
        rig.fleet.uplink.set_cut(true);
        sleep(cut_s * SECOND).await;
        rig.fleet.uplink.set_cut(false);
        Ok(())
    });
    most_unannounced(&history, cut_ns)
}

/// The most traces that one status passed over, of those that ended after this time.
pub fn most_unannounced(history: &History, cut_ns: i64) -> usize {
    let ended_ns = |trace: &Trace| trace.spans.iter().map(|span| span.last_ns()).max().unwrap();
    let times_ns = Vec::from_iter(history.traces().iter().map(|trace| (ended_ns(trace), trace.sealed_ns.unwrap())));
    let counts = history.statuses().into_iter().map(|status| {
        let lag_ms = status.agents.iter().map(|agent| agent.lag_ms).fold(status.lag_ms, u64::max);
        let final_ns = cut_ns..status.now_ns - lag_ms as i64 * MILLISECOND_NS - FINAL_WITHIN_NS;
        let is_unsealed = |sealed_ns| sealed_ns > status.now_ns + SECOND_NS / 2;
        times_ns.iter().filter(|(ended_ns, sealed_ns)| final_ns.contains(ended_ns) && is_unsealed(*sealed_ns)).count()
    });
    counts.max().unwrap()
}

#[test]
fn batches_that_missed_their_deadlines_count_as_lag_though_they_are_not_overdue() {
    assert_eq!([(9, 0), (12, 1)].map(|(cut_s, seed)| most_unannounced_after_cut(cut_s, seed)), [0, 0]);
}
