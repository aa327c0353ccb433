//! When a host lost spans. Agents' counts have no times, so these come from what each arrival changes.

use reqpath_catalog::{Account, Arrival, BatchArrival, CLOCK_SLACK_NS, Taken};
use reqpath_records::{CaptureGap, ClockAnchor, HostProgress, Lapse, Overtaken, SECOND_NS, StreamId, Uncovered};
use serde::{Deserialize, Serialize};

use super::ahead::Origin;

const PERIODS_MAX: usize = 32;
/// These stay exact, so that the present keeps its all-clear.
const LATEST_SPARED: usize = 8;

/// A stream whose next batch reaches further than this has not run all along.
const BATCH_NS_MAX: i64 = 10 * SECOND_NS;
const LEFT_KEPT_NS: i64 = 120 * SECOND_NS;
const LEFT_MAX: usize = 32;

type Reached = (StreamId, i64);

/// A stream after whose batch came another's. If it goes on, two agents run under one name, and neither has restarted.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Left {
    stream: StreamId,
    reached_ns: i64,
    /// When the stream began that may have taken its place.
    followed_ns: i64,
    /// Of `reached_ns`, if its batch had an anchor.
    #[serde(default)]
    uncertainty_ns: Option<i64>,
}

impl Left {
    /// A run that was capturing before this stream's last watermark is another agent's, and leaves no gap after it.
    fn overlaps_run_of(&self, batch: &BatchArrival) -> bool {
        let surely_reached_ns = |error_ns: i64| self.reached_ns.saturating_sub(error_ns + ClockAnchor::STEP_NS_MIN);
        batch.run_began_by_ns.zip(self.uncertainty_ns).is_some_and(|(ns, error_ns)| ns < surely_reached_ns(error_ns))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Losses {
    /// In cluster time, in order and apart. Each holds a loss somewhere.
    periods: Vec<CaptureGap>,
    /// The times from which whole batches are missing. A counted drop is none: its own batch tells of it more exactly.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    holes: Vec<CaptureGap>,
    /// The stream of the last batch that was taken, and how far that reached.
    reached: Option<Reached>,
    /// The first stream that greeted, and when, while no batch has been taken.
    #[serde(skip_serializing_if = "Option::is_none")]
    greeted: Option<Reached>,
    /// As in a [`Left`], with that batch's stream.
    uncertainty_ns: Option<(StreamId, i64)>,
    /// Batches are missing after that.
    has_hole: bool,
    /// The last stream of a backlog that is shipped beside the present, with those two of its own, until its last batch is in.
    aside: Option<(StreamId, Option<Reached>, bool)>,
    /// What the present says of that backlog.
    overtaken: Option<Overtaken>,
    /// When it ended, if spans of it are no longer waited for. They count as a loss for as long as they have not come.
    missed_until_ns: Option<i64>,
    left: Vec<Left>,
    /// How far the first batch after the latest missing ones reached.
    hole_until_ns: Option<i64>,
    /// The same, if they were the host's first. Only the catalog can tell when they began.
    #[serde(skip)]
    pub(super) undated_until_ns: Option<i64>,
}

impl Losses {
    pub fn periods(&self) -> Vec<CaptureGap> {
        let mut all = self.clone();
        all.give_up_aside();
        all.give_up_left(|_| true);
        all.periods
    }

    /// Batches that declare no coverage show missing ones at most as a pause, in which a request loses no call.
    pub fn add_holes(&self, before: Option<&HostProgress>, progress: &mut HostProgress) {
        if progress.is_declared {
            return;
        }
        let offset_ns = |it: &HostProgress| it.anchor.map_or(0, |anchor| anchor.offset_ns);
        let reached_ns = |it: &HostProgress| it.watermark_ns.saturating_sub(offset_ns(it));
        let step_ns = before.map_or(i64::MIN, reached_ns)..=reached_ns(progress).saturating_add(CLOCK_SLACK_NS);
        for hole in self.holes.iter().filter(|hole| step_ns.contains(&hole.until_ns)) {
            let [from_ns, until_ns] = [hole.from_ns, hole.until_ns].map(|ns| ns.saturating_add(offset_ns(progress)));
            let is_same = |it: &Uncovered| it.until_ns.abs_diff(until_ns) <= CLOCK_SLACK_NS as u64;
            progress.uncovered.retain(|it| !(it.lapse == Lapse::Paused && is_same(it)));
            let period = Uncovered::within(from_ns, until_ns);
            progress.uncovered.push(Uncovered { lapse: Lapse::Missing, anchor: progress.anchor, ..period });
        }
    }

    /// To be called before the account hears the arrival. `greeted_ns` is given while the host has had no watermark.
    pub(super) fn hear(&mut self, arrival: &Arrival, account: &Account, greeted_ns: Option<i64>, now_ns: i64) {
        let first_cut_ns = arrival.batches.first().map_or(now_ns, |batch| batch.cluster_cut_ns());
        let (heard_ns, dropped) = account.last_heard(arrival.stream).unwrap_or((first_cut_ns, 0));
        if arrival.report.dropped.values().fold(0, |sum: u64, &count| sum.saturating_add(count)) > dropped {
            // A late agent counts a drop seconds after the time that it is of.
            let own = self
                .left
                .iter()
                .map(|it| (it.stream, it.reached_ns))
                .chain(self.reached)
                .filter(|it| it.0 == arrival.stream);
            let first_ns = arrival.batches.iter().filter_map(|batch| match batch.taken {
                Taken::Stored { watermark_ns, .. } => Some(watermark_ns),
                _ => None,
            });
            // A new stream's counts can come before any of its batches, whose cuts may be well after their spans.
            let earlier_ns =
                arrival.backlog_since_ns.into_iter().chain(self.reached.map(|it| it.1).or(greeted_ns)).min();
            let reached_ns = own.map(|it| it.1).chain(first_ns).next().or(earlier_ns);
            self.note(reached_ns.map_or(heard_ns, |ns| ns.min(heard_ns)), now_ns);
        }
        self.has_hole |= arrival.report.acknowledged > account.taken(arrival.stream);
    }

    /// Whole streams are missing. After a known one, the change of stream shows that anyway.
    pub(super) fn note_lost_stream(&mut self) {
        self.has_hole |= self.reached.is_none();
    }

    /// For a batch that is no repeat. Between two streams nothing was captured, or a spool was lost.
    pub(super) fn take(&mut self, stream: StreamId, is_branch: bool, batch: &BatchArrival, now_ns: i64) {
        let (until_ns, is_refused) = match batch.taken {
            Taken::Greeting if !batch.is_parting() && self.reached.is_none() && self.aside.is_none() => {
                self.greeted.get_or_insert((stream, batch.cluster_cut_ns().min(now_ns)));
                return;
            }
            Taken::Greeting if !batch.is_parting() || !self.has_hole && self.last_stream() == Some(stream) => return,
            Taken::Greeting => (batch.cluster_cut_ns().min(now_ns), false),
            Taken::Stored { watermark_ns, .. } => (watermark_ns.min(now_ns), false),
            Taken::Refused(_) => (batch.cluster_cut_ns().min(now_ns), true),
        };
        let has_hole = std::mem::take(&mut self.has_hole);
        let uncertainty_ns = batch.anchor.map(|_| batch.uncertainty_ns());
        let earlier_uncertainty_ns = std::mem::replace(&mut self.uncertainty_ns, uncertainty_ns.map(|ns| (stream, ns)));
        let Some((earlier, reached_ns)) = self.reached.replace((stream, until_ns)) else {
            match self.aside.and_then(|it| it.1).filter(|&(_, backlog_ns)| backlog_ns < until_ns) {
                _ if !has_hole => {}
                Some((_, backlog_ns)) => self.note(backlog_ns, until_ns),
                None => self.undated_until_ns = Some(until_ns),
            }
            return self.follow_greeting(stream, batch, until_ns);
        };
        let is_full = self.left.len() >= LEFT_MAX;
        self.give_up_left(|it| {
            let limit_ns = if it.stream == stream { BATCH_NS_MAX } else { LEFT_KEPT_NS };
            is_full || until_ns.saturating_sub(it.reached_ns) > limit_ns
        });
        if earlier != stream && self.left.iter().all(|it| it.stream != earlier) {
            let uncertainty_ns = earlier_uncertainty_ns.filter(|it| it.0 == earlier).map(|it| it.1);
            self.left.push(Left { stream: earlier, reached_ns, followed_ns: reached_ns, uncertainty_ns });
        }
        let own = self.left.iter_mut().find(|it| it.stream == stream);
        let own_ns =
            own.map(|own| std::mem::replace(own, Left { reached_ns: until_ns, uncertainty_ns, ..*own }).reached_ns);
        if own_ns.is_none() && earlier != stream {
            let running = self.left.iter_mut().filter(|it| it.followed_ns <= it.reached_ns);
            let running = running.filter(|it| is_branch || !it.overlaps_run_of(batch));
            // A branch's first batch has the snapshot's time, however much later its machine went back to that.
            running.for_each(|it| it.followed_ns = if is_branch { now_ns } else { until_ns });
        }
        if has_hole || is_refused {
            let from_ns = own_ns.unwrap_or(reached_ns);
            self.hole_until_ns = Some(until_ns);
            self.note(from_ns, until_ns);
            add(&mut self.holes, from_ns, until_ns);
        } else if let Some(hole_ns) = self.hole_until_ns.filter(|ns| reached_ns.saturating_sub(*ns) < BATCH_NS_MAX)
            && earlier == stream
            && until_ns.saturating_sub(reached_ns) > BATCH_NS_MAX
        {
            // The hole may only have seemed to end, with batches that a reverted machine dated at its snapshot.
            self.note(hole_ns, until_ns);
        }
    }

    /// For the host's first batch. An earlier stream that has only greeted may have lost its spool. Agents that begin
    /// together are several under one name.
    fn follow_greeting(&mut self, stream: StreamId, batch: &BatchArrival, until_ns: i64) {
        let Some((earlier, reached_ns)) = self.greeted.take().filter(|_| self.aside.is_none()) else { return };
        let began_together = batch.run_began_by_ns.is_some_and(|ns| ns < reached_ns.saturating_add(CLOCK_SLACK_NS));
        if earlier != stream && reached_ns < until_ns && !began_together {
            self.left.push(Left { stream: earlier, reached_ns, followed_ns: until_ns, uncertainty_ns: None });
        }
    }

    fn give_up_left(&mut self, is_over: impl FnMut(&mut Left) -> bool) {
        for left in Vec::from_iter(self.left.extract_if(.., is_over)) {
            self.note(left.reached_ns, left.followed_ns);
        }
    }

    /// This stream follows on from the last with no break.
    pub(super) fn go_on_in(&mut self, stream: StreamId) {
        self.reached.iter_mut().for_each(|reached| reached.0 = stream);
    }

    /// The present follows on from the overtaken stream's end, which may be yet to come.
    pub(super) fn set_aside(&mut self, present: StreamId, overtaken: Overtaken) {
        if self.aside.is_none_or(|(stream, ..)| stream != overtaken.stream) {
            if self.last_stream() == Some(present) {
                return;
            }
            self.give_up_aside();
            self.aside = Some((overtaken.stream, self.reached.take(), false));
        }
        (self.overtaken, self.missed_until_ns) = (Some(overtaken), None);
    }

    /// Does something for a stream.
    pub(super) fn of_stream(&mut self, origin: Origin, change: impl FnOnce(&mut Self)) {
        self.swap_if_aside(origin);
        change(self);
        self.swap_if_aside(origin);
    }

    fn swap_if_aside(&mut self, origin: Origin) {
        let parting = self.overtaken.and_then(|it| it.parting_id());
        if let Some((_, reached, has_hole)) = self.aside.as_mut().filter(|it| origin.is_in(it.0, parting)) {
            std::mem::swap(reached, &mut self.reached);
            std::mem::swap(has_hole, &mut self.has_hole);
        }
    }

    /// With the time at which the backlog ended, if it has not been shipped up to there.
    pub(super) fn stop_waiting(&mut self, unreached_ns: Option<i64>) {
        self.missed_until_ns = unreached_ns;
    }

    /// For a batch that was just taken of a stream, as its agent calls it.
    pub(super) fn settle_aside(&mut self, stream: StreamId, number: u64) {
        if self.overtaken.take_if(|it| it.stream == stream && number >= it.last_number).is_some() {
            self.aside = None;
        }
    }

    fn give_up_aside(&mut self) {
        if let Some(((_, from_ns), until_ns)) = self.aside.take().and_then(|it| it.1).zip(self.missed_until_ns) {
            self.note(from_ns, until_ns);
        }
    }

    /// Of the last batch that was more than a greeting.
    pub(super) fn last_stream(&self) -> Option<StreamId> {
        self.reached.map(|(stream, _)| stream)
    }

    pub(super) fn note(&mut self, from_ns: i64, until_ns: i64) {
        add(&mut self.periods, from_ns, until_ns);
    }
}

/// A forgotten period would pass for whole, so the nearest two become one when there are too many.
fn add(periods: &mut Vec<CaptureGap>, mut from_ns: i64, mut until_ns: i64) {
    if from_ns >= until_ns {
        return;
    }
    let first = periods.partition_point(|it| it.until_ns < from_ns);
    for met in periods.drain(first..periods.partition_point(|it| it.from_ns <= until_ns)) {
        (from_ns, until_ns) = (from_ns.min(met.from_ns), until_ns.max(met.until_ns));
    }
    periods.insert(first, CaptureGap { from_ns, until_ns });
    if periods.len() > PERIODS_MAX {
        let apart_ns = |&at: &usize| periods[at].from_ns.saturating_sub(periods[at - 1].until_ns);
        let at = (1..periods.len() - LATEST_SPARED).min_by_key(apart_ns).expect("there are more than are spared");
        periods[at - 1].until_ns = periods.remove(at).until_ns;
    }
}
