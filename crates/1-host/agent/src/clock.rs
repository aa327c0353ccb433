//! Cluster time as an agent knows it, from round trips.
//!
//! The estimate hangs on the monotonic clock, not the host's, so a step of the host's clock shows in the very next
//! anchor without waiting for a round trip.

use reqpath_records::{Ack, ClockAnchor};
use tokio::time::Instant;

/// Two quartz clocks are taken to drift apart by at most one part in this many (200 ppm).
const DRIFT_DIVISOR: i64 = 5_000;

#[derive(Clone, Copy)]
pub(crate) struct ClusterTime {
    at: Instant,
    cluster_ns: i64,
    uncertainty_ns: i64,
}

impl ClusterTime {
    pub fn from_round_trip(sent: Instant, answered: Instant, ack: &Ack) -> Self {
        let (round_trip_ns, held_ns) =
            ((answered - sent).as_nanos() as i64, ack.replied_ns.saturating_sub(ack.received_ns));
        // Otherwise cluster time leapt while the node held the request.
        let held_ns = if (0..=round_trip_ns).contains(&held_ns) { held_ns } else { 0 };
        let one_way_ns = (round_trip_ns - held_ns) / 2;
        ClusterTime { at: answered, cluster_ns: ack.replied_ns.saturating_add(one_way_ns), uncertainty_ns: one_way_ns }
    }

    /// Keeps the tighter estimate, unless they disagree: then cluster time itself has moved.
    pub fn refine(self, newer: Self) -> Self {
        let older = self.advanced_to(newer.at);
        let agree = older.cluster_ns.abs_diff(newer.cluster_ns) <= (older.uncertainty_ns + newer.uncertainty_ns) as u64;
        if agree && older.uncertainty_ns < newer.uncertainty_ns { older } else { newer }
    }

    pub fn anchor(self, host_now_ns: i64) -> ClockAnchor {
        let now = self.advanced_to(Instant::now());
        ClockAnchor { offset_ns: host_now_ns.saturating_sub(now.cluster_ns), uncertainty_ns: now.uncertainty_ns }
    }

    fn advanced_to(self, at: Instant) -> Self {
        let elapsed_ns = (at - self.at).as_nanos() as i64;
        ClusterTime {
            at,
            cluster_ns: self.cluster_ns.saturating_add(elapsed_ns),
            uncertainty_ns: self.uncertainty_ns + elapsed_ns / DRIFT_DIVISOR,
        }
    }
}
