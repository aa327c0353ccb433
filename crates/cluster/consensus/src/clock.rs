//! Cluster time: the median of the voters' clocks, carried forward on this machine's monotonic clock.
//!
//! Deadlines and agents' anchors rest on it, so it must neither fall nor stand still. When the median is set back it
//! runs on, and from then on is *ahead* of the median by an amount that each log entry records.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use reqpath_platform::NodeId;
use tokio::time::Instant;

use crate::state::Applied;

const SECOND_NS: i64 = 1_000_000_000;
/// An answer that takes this much longer than usual was held up on one of its two ways, and nothing tells on which.
const HELD_UP_NS_MIN: i64 = SECOND_NS / 100;
/// A voter that has been silent for this long no longer counts. Its clock may have been wrong, and put right since.
const READING_LIFE_NS: i64 = 10 * SECOND_NS;
/// Time stands still through corrections up to this size. A larger one means that most voters' clocks were set back.
pub(crate) const CORRECTION_NS_MAX: i64 = SECOND_NS / 4;
/// A monotonic clock is taken to gain on the median by at most one part in this many.
const DRIFT_DIVISOR: i64 = 1000;
/// One that is being slewed may gain one part in this many, which is chrony's limit.
const SLEW_DIVISOR: i64 = 12;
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
    read_at_ns: BTreeMap<NodeId, i64>,
    /// The shortest round trip, which creeps up in case the way has become longer.
    usual_ns: BTreeMap<NodeId, i64>,
    /// The age of the oldest reading that has been replaced since the median was settled.
    unread_ns: i64,
    /// Another node's median, for want of our own.
    hearsay: Option<i64>,
    median: Option<i64>,
    floor: Option<Floor>,
    ahead_ns: i64,
    /// Readings from before this may show the clocks as they were before they were set.
    ahead_since: Option<Instant>,
    latest_ns: i64,
    /// Cluster time as it was last read, and when a reading last showed it to have leapt ahead.
    cluster: Option<i64>,
    leapt_at: Option<Instant>,
    /// When this node last heard from outside the cluster that its time had fallen short.
    corrected_ns: Option<i64>,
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
        if readings.cluster.replace(cluster).is_some_and(|before| cluster.saturating_sub(before) > SECOND_NS) {
            readings.leapt_at = Some(Instant::now());
        }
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
        let (mut readings, elapsed_ns) = (self.readings.lock(), self.elapsed_ns());
        readings.raise_floor(time_ns, elapsed_ns, false);
        readings.corrected_ns = Some(elapsed_ns);
    }

    /// Whether the floor is news to running nodes. They take no other, since a fast clock would drag them along.
    pub fn is_floor_news(&self) -> bool {
        self.readings.lock().corrected_ns > Some(self.elapsed_ns() - READING_LIFE_NS)
    }

    /// As of the last [`now`](Self::now).
    pub fn leapt_at(&self) -> Option<Instant> {
        self.readings.lock().leapt_at
    }

    pub fn note_applied(&self, applied: Applied) {
        let readings = &mut *self.readings.lock();
        readings.raise_floor(applied.time_ns, self.elapsed_ns(), readings.median.is_some());
        readings.floor.take_if(|_| applied.index == 0);
        if std::mem::replace(&mut readings.ahead_ns, applied.ahead_ns) != applied.ahead_ns {
            // A leap that began on this node has reached the others only now.
            readings.leapt_at = readings.corrected_ns.map(|_| Instant::now()).or(readings.leapt_at);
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
        let unread_ns = readings.read_at_ns.insert(node, read_at_ns).map_or(0, |before_ns| read_at_ns - before_ns);
        readings.unread_ns = readings.unread_ns.max(unread_ns);
        readings.take(node, wall_ns - read_at_ns, taken.as_nanos() as i64, unread_ns.max(0));
        readings.hearsay = median_ns.map(|ns| ns - read_at_ns).or(readings.hearsay);
    }

    /// Moves the median no further than the voters' clocks demand. One not yet read could show anything, so the median
    /// is known only to lie in a range, as it does between two middle clocks.
    pub fn settle(&self, voters: &[NodeId]) {
        let mut readings = self.readings.lock();
        let is_fresh = |voter: &&NodeId| readings.read_at_ns.get(voter) > Some(&(self.elapsed_ns() - READING_LIFE_NS));
        let mut clocks =
            Vec::from_iter(voters.iter().filter(is_fresh).filter_map(|it| readings.by_node.get(it).copied()));
        clocks.sort_unstable();
        let minority = voters.len() / 2;
        let known = readings.median.or(readings.hearsay).or(clocks.get(clocks.len().saturating_sub(1) / 2).copied());
        readings.median = match clocks.len().checked_sub(minority + 1) {
            Some(lowest) => known.map(|known| known.clamp(clocks[lowest], clocks[minority])),
            None => known,
        };
        readings.ease_floor();
    }
}

impl Floor {
    fn less_drift(self, elapsed_ns: i64) -> i64 {
        self.origin_ns - (elapsed_ns - self.noted_ns) / DRIFT_DIVISOR
    }
}

impl Readings {
    /// A reading that was held up moves the known one no further than it must, unless that clock has clearly been set.
    fn take(&mut self, node: NodeId, read_ns: i64, round_trip_ns: i64, unread_ns: i64) {
        let usual_ns = self.usual_ns.entry(node).or_insert(round_trip_ns);
        *usual_ns = round_trip_ns.min(*usual_ns + unread_ns / DRIFT_DIVISOR);
        let held_up_ns = round_trip_ns - *usual_ns;
        let known_ns = self.by_node.entry(node).or_insert(read_ns);
        let nearest_ns = read_ns + known_ns.saturating_sub(read_ns).clamp(-held_up_ns / 2, held_up_ns / 2);
        let was_set = known_ns.abs_diff(nearest_ns) > (held_up_ns / 2 + unread_ns / SLEW_DIVISOR) as u64;
        *known_ns = if held_up_ns < HELD_UP_NS_MIN || was_set { read_ns } else { nearest_ns };
    }

    fn raise_floor(&mut self, time_ns: i64, noted_ns: i64, is_tight: bool) {
        let origin_ns = self.floor.map_or(i64::MIN, |floor| floor.less_drift(noted_ns)).max(time_ns - noted_ns);
        let is_tight = is_tight || self.floor.is_some_and(|floor| floor.is_tight);
        self.floor = Some(Floor { origin_ns, noted_ns, is_tight });
    }

    /// A floor runs on this machine's monotonic clock. If what that gains between readings were left to add up, it would
    /// pass for a step back of the median. A real step opens the whole gap at once.
    fn ease_floor(&mut self) {
        let gain_ns_max = CORRECTION_NS_MAX.max(std::mem::take(&mut self.unread_ns) / SLEW_DIVISOR);
        if let (Some(median), Some(floor)) = (self.median, self.floor.as_mut().filter(|floor| floor.is_tight)) {
            let expected = median.saturating_add(self.ahead_ns);
            if (0..=gain_ns_max).contains(&floor.origin_ns.saturating_sub(expected)) {
                floor.origin_ns = expected;
            }
        }
    }

    fn cluster_time(&self, median: i64) -> i64 {
        let expected = median.saturating_add(self.ahead_ns);
        let is_broken = |floor: &Floor| !(-CORRECTION_NS_MAX..OUTAGE_NS_MAX).contains(&(expected - floor.origin_ns));
        let run_on = |floor: Floor| median.max(floor.origin_ns + if floor.is_tight { 0 } else { UNMEASURED_NS });
        self.floor.filter(is_broken).map_or(expected, run_on)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    const VOTERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
    const START_NS: i64 = 1_800_000_000 * SECOND_NS;

    /// Reads the voters' clocks, which show these times in the middle of the round trip.
    async fn survey(clock: &Clock, round_trip: Duration, shown_ns: impl Fn(NodeId, i64) -> i64) {
        let asked = Instant::now();
        sleep(round_trip).await;
        let read_at_ns = clock.elapsed_ns() - round_trip.as_nanos() as i64 / 2;
        for voter in VOTERS {
            clock.sample(voter, START_NS + shown_ns(voter, read_at_ns), None, asked..Instant::now());
        }
        clock.settle(&VOTERS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_clock_does_not_pass_for_a_step_back_of_the_others_but_a_step_is_still_seen() {
        let (clock, prompt) = (Clock::new(), Duration::from_millis(2));
        let true_ns = |own_ns| own_ns - own_ns / 50;
        clock.note_floor(START_NS);
        for round in 0..200 {
            survey(&clock, prompt, |voter, own_ns| if voter == VOTERS[0] { own_ns } else { true_ns(own_ns) }).await;
            assert_eq!(clock.now(|| 0).ahead_ns, 0);
            // Now and then the node is paused or cut off.
            sleep(Duration::from_millis(if round % 50 == 20 { 25_000 } else { 500 })).await;
        }
        survey(&clock, prompt, |_, own_ns| true_ns(own_ns) - SECOND_NS).await;
        assert!(clock.now(|| 0).ahead_ns >= SECOND_NS);
    }

    #[tokio::test(start_paused = true)]
    async fn answers_that_are_held_up_on_one_way_hardly_move_the_median() {
        for (gain_ppm, held_up_ms) in [(20_000, 450), (-20_000, 450), (100, 300), (0, 48)] {
            let (clock, true_ns) = (Clock::new(), |own_ns: i64| own_ns - own_ns / 1_000_000 * gain_ppm);
            for round in 0..40 {
                let (taken_ms, way) = (if round % 3 == 2 { held_up_ms } else { 0 }, [-1, 1][round % 2]);
                let shown_ns = |_, own_ns| true_ns(own_ns + way * taken_ms * 500_000);
                survey(&clock, Duration::from_millis(taken_ms as u64), shown_ns).await;
                let error_ms = (clock.median_ns().unwrap() - START_NS - true_ns(clock.elapsed_ns())) / 1_000_000;
                assert!(error_ms.abs() <= 1 + gain_ppm.abs() / 1000, "{error_ms} ms off at {gain_ppm} ppm");
                sleep(Duration::from_millis(500)).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dead_voters_wrong_clock_gives_no_majority_to_another() {
        let (clock, hour_ns) = (Clock::new(), 3600 * SECOND_NS);
        survey(&clock, Duration::ZERO, |voter, ns| if voter == VOTERS[0] { ns + hour_ns } else { ns }).await;
        sleep(Duration::from_secs(60)).await;
        for (voter, wrong_ns) in [(VOTERS[1], hour_ns), (VOTERS[2], 0)] {
            clock.sample(voter, START_NS + clock.elapsed_ns() + wrong_ns, None, Instant::now()..Instant::now());
        }
        clock.settle(&VOTERS);
        assert_eq!(clock.median_ns(), Some(START_NS + clock.elapsed_ns()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_distant_clock_that_is_put_right_is_read_again() {
        let clock = Clock::new();
        for wrong in [VOTERS[2], VOTERS[0]] {
            let shown_ns = |voter, ns| if voter == wrong { ns + 3600 * SECOND_NS } else { ns };
            survey(&clock, Duration::from_millis(70), shown_ns).await;
        }
        assert_eq!(clock.median_ns(), Some(START_NS + clock.elapsed_ns()));
        survey(&clock, Duration::from_millis(70), |_, ns| ns + 5 * SECOND_NS).await;
        assert_eq!(clock.median_ns(), Some(START_NS + clock.elapsed_ns() + 5 * SECOND_NS));
    }
}
