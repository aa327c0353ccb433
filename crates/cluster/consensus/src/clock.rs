//! Cluster time: the median of the voters' clocks, carried forward on this machine's monotonic clock.
//!
//! Deadlines and agents' anchors rest on it, so it must neither fall nor stand still. When the median is set back it
//! runs on, and from then on is *ahead* of the median by an amount that each log entry records.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_platform::NodeId;
use tokio::time::Instant;

use crate::state::Applied;

const SECOND_NS: i64 = 1_000_000_000;
/// A reading is off by up to half its round trip, so a slow one does not replace an older one.
const ROUND_TRIP_TRUSTED: Duration = Duration::from_millis(50);
/// Time stands still through corrections up to this size. A larger one means that most voters' clocks were set back.
pub(crate) const CORRECTION_NS_MAX: i64 = SECOND_NS / 4;
/// A monotonic clock is taken to gain on the median by at most one part in this many.
const DRIFT_DIVISOR: i64 = 1000;
/// Stands for an outage that no clock measured. Were it shorter than the real one, agents' backlogs would look prompt.
const UNMEASURED_NS: i64 = 24 * 3600 * SECOND_NS;
/// No outage explains a longer leap, so it uses up what cluster time is ahead. Otherwise a machine that always boots
/// in 1970 would add decades each time.
const OUTAGE_NS_MAX: i64 = 365 * UNMEASURED_NS;

pub(crate) struct Clock {
    origin: Instant,
    readings: Mutex<Readings>,
}

/// Each clock is held as the time that it showed at the origin.
#[derive(Default)]
struct Readings {
    by_node: BTreeMap<NodeId, i64>,
    /// Another node's median, for want of our own.
    hearsay: Option<i64>,
    median: Option<i64>,
    floor: Option<Floor>,
    ahead_ns: i64,
    /// Readings from before this may show the clocks as they were before they were set.
    ahead_since: Option<Instant>,
    latest_ns: i64,
}

/// The least that cluster time can be, going by the entries applied here and on the nodes that were asked.
#[derive(Clone, Copy)]
struct Floor {
    origin_ns: i64,
    noted_ns: i64,
    /// False after a start, when the newest entry may be of any age.
    is_tight: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    pub time_ns: i64,
    /// Of the voters' median.
    pub ahead_ns: i64,
    /// Only wall clocks say how long ago the newest entry was.
    pub follows_unmeasured_outage: bool,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), readings: Mutex::default() }
    }

    fn elapsed_ns(&self) -> i64 {
        self.origin.elapsed().as_nanos() as i64
    }

    pub fn median_ns(&self) -> Option<i64> {
        Some(self.readings.lock().median? + self.elapsed_ns())
    }

    /// `own_ns` reads this machine's clock, which stands in until the voters' are known.
    pub fn now(&self, own_ns: impl FnOnce() -> i64) -> Stamp {
        let (mut readings, elapsed_ns) = (self.readings.lock(), self.elapsed_ns());
        let median = readings.median.unwrap_or_else(|| own_ns() - elapsed_ns);
        let cluster = readings.cluster_time(median);
        let now_ns = cluster + elapsed_ns;
        if !(now_ns..now_ns + SECOND_NS).contains(&readings.latest_ns) {
            readings.latest_ns = now_ns;
        }
        let follows_unmeasured_outage = readings.floor.is_some_and(|floor| !floor.is_tight);
        Stamp { time_ns: readings.latest_ns, ahead_ns: cluster - median, follows_unmeasured_outage }
    }

    /// The least that cluster time can be, if this node has run since it saw the catalog work.
    pub fn floor_ns(&self) -> Option<i64> {
        let (floor, elapsed_ns) = (self.readings.lock().floor.filter(|floor| floor.is_tight)?, self.elapsed_ns());
        Some(floor.less_drift(elapsed_ns) + elapsed_ns)
    }

    /// Tells a node that has just started how long the catalog was down, whatever the clocks did meanwhile.
    pub fn note_floor(&self, floor_ns: i64) {
        self.readings.lock().raise_floor(floor_ns, self.elapsed_ns(), true);
    }

    /// Unlike [`note_floor`](Self::note_floor), it does not say that the outage was no longer.
    pub fn note_reached(&self, time_ns: i64) {
        self.readings.lock().raise_floor(time_ns, self.elapsed_ns(), false);
    }

    pub fn note_applied(&self, applied: Applied) {
        let readings = &mut *self.readings.lock();
        readings.raise_floor(applied.time_ns, self.elapsed_ns(), readings.median.is_some());
        readings.floor.take_if(|_| applied.index == 0);
        if std::mem::replace(&mut readings.ahead_ns, applied.ahead_ns) != applied.ahead_ns {
            // The leader may have seen the clocks change before we have.
            readings.median = readings.median.and(readings.floor).map(|floor| floor.origin_ns - applied.ahead_ns);
            (readings.by_node, readings.hearsay, readings.ahead_since) = (BTreeMap::new(), None, Some(Instant::now()));
        }
    }

    pub fn sample(&self, node: NodeId, wall_ns: i64, median_ns: Option<i64>, round_trip: Range<Instant>) {
        let taken = round_trip.end - round_trip.start;
        let read_at_ns = (round_trip.start + taken / 2 - self.origin).as_nanos() as i64;
        let mut readings = self.readings.lock();
        if Some(round_trip.start) < readings.ahead_since {
            return;
        }
        if taken <= ROUND_TRIP_TRUSTED || !readings.by_node.contains_key(&node) {
            readings.by_node.insert(node, wall_ns - read_at_ns);
        }
        readings.hearsay = median_ns.map(|ns| ns - read_at_ns).or(readings.hearsay);
    }

    /// Moves the median no further than the voters' clocks demand. One not yet read could show anything, so the median
    /// is known only to lie in a range, as it does between two middle clocks.
    pub fn settle(&self, voters: &[NodeId]) {
        let mut readings = self.readings.lock();
        let mut clocks: Vec<i64> = voters.iter().filter_map(|voter| readings.by_node.get(voter).copied()).collect();
        clocks.sort_unstable();
        let minority = voters.len() / 2;
        let known = readings.median.or(readings.hearsay).or(clocks.get(clocks.len().saturating_sub(1) / 2).copied());
        readings.median = match clocks.len().checked_sub(minority + 1) {
            Some(lowest) => known.map(|known| known.clamp(clocks[lowest], clocks[minority])),
            None => known,
        };
    }
}

impl Floor {
    fn less_drift(self, elapsed_ns: i64) -> i64 {
        self.origin_ns - (elapsed_ns - self.noted_ns) / DRIFT_DIVISOR
    }
}

impl Readings {
    fn raise_floor(&mut self, time_ns: i64, noted_ns: i64, is_tight: bool) {
        let origin_ns = self.floor.map_or(i64::MIN, |floor| floor.less_drift(noted_ns)).max(time_ns - noted_ns);
        let is_tight = is_tight || self.floor.is_some_and(|floor| floor.is_tight);
        self.floor = Some(Floor { origin_ns, noted_ns, is_tight });
    }

    fn cluster_time(&self, median: i64) -> i64 {
        let expected = median.saturating_add(self.ahead_ns);
        let is_broken = |floor: &Floor| !(-CORRECTION_NS_MAX..OUTAGE_NS_MAX).contains(&(expected - floor.origin_ns));
        let run_on = |floor: Floor| median.max(floor.origin_ns + if floor.is_tight { 0 } else { UNMEASURED_NS });
        self.floor.filter(is_broken).map_or(expected, run_on)
    }
}
