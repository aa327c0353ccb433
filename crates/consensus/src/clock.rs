//! Cluster time: the median of the voters' clocks, carried forward on this machine's monotonic clock.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_platform::NodeId;
use tokio::time::Instant;

/// A reading is off by up to half its round trip, so a slow one does not replace an older one.
const ROUND_TRIP_TRUSTED: Duration = Duration::from_millis(50);
/// Time stands still through corrections up to this size. A larger one means that most voters' clocks were set back.
const STEP_BACK_HIDDEN_NS: i64 = 1_000_000_000;

pub(crate) struct Clock {
    origin: Instant,
    readings: Mutex<Readings>,
}

/// Each clock is held as the time that it showed at the origin.
#[derive(Default)]
struct Readings {
    by_node: BTreeMap<NodeId, i64>,
    /// Another node's cluster time, for want of our own.
    hearsay: Option<i64>,
    cluster: Option<i64>,
    latest_ns: i64,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), readings: Mutex::default() }
    }

    pub fn now_ns(&self) -> Option<i64> {
        let mut readings = self.readings.lock();
        let now_ns = readings.cluster? + self.origin.elapsed().as_nanos() as i64;
        if !(now_ns..now_ns + STEP_BACK_HIDDEN_NS).contains(&readings.latest_ns) {
            readings.latest_ns = now_ns;
        }
        Some(readings.latest_ns)
    }

    pub fn sample(&self, node: NodeId, wall_ns: i64, cluster_ns: Option<i64>, round_trip: Range<Instant>) {
        let taken = round_trip.end - round_trip.start;
        let read_at_ns = (round_trip.start + taken / 2 - self.origin).as_nanos() as i64;
        let mut readings = self.readings.lock();
        if taken <= ROUND_TRIP_TRUSTED || !readings.by_node.contains_key(&node) {
            readings.by_node.insert(node, wall_ns - read_at_ns);
        }
        readings.hearsay = cluster_ns.map(|ns| ns - read_at_ns).or(readings.hearsay);
    }

    /// Moves the time no further than the voters' clocks demand. One not yet read could show anything, so the median
    /// is known only to lie in a range, as it does between two middle clocks.
    pub fn settle(&self, voters: &[NodeId]) {
        let mut readings = self.readings.lock();
        let mut clocks: Vec<i64> = voters.iter().filter_map(|voter| readings.by_node.get(voter).copied()).collect();
        clocks.sort_unstable();
        let minority = voters.len() / 2;
        let known = readings.cluster.or(readings.hearsay).or(clocks.get(clocks.len().saturating_sub(1) / 2).copied());
        readings.cluster = match clocks.len().checked_sub(minority + 1) {
            Some(lowest) => known.map(|known| known.clamp(clocks[lowest], clocks[minority])),
            None => known,
        };
    }
}
