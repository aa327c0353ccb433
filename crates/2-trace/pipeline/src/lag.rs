//! The lag: the age of the oldest batch that should be in traces by now, and is not. Answers go by it to say whether they
//! may lack traces, so it errs on the long side.

use std::collections::VecDeque;

use reqpath_catalog::{Lag, State};
use reqpath_records::{CaptureGap, FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS};

use crate::host_states::{HostState, Stored};
use crate::pipeline::Pipeline;

/// The horizon's age stands for the batches that were linked before it was this far past them: what is unsealed of those
/// waits for its deadline or for a request that is still open. It is more than the 5 s by which sound agents may be late.
const LINKED_LATE_NS: i64 = 6500 * MILLISECOND_NS;

fn was_linked_late(batch: &Stored) -> bool {
    batch.due_ns.saturating_sub(batch.cut_ns) > LINKED_LATE_NS
}

/// From when a worker catches up until the traces that waited for it are being sealed, on any worker.
const GATHERING_NS: i64 = SECOND_NS;

/// The times of an assembler's last steps, each with the horizon's age as it began. A worker that has not heard one peer
/// for a while is the only one to know of it, and the traces that waited are on their way only once it has caught up.
#[derive(Default)]
pub(crate) struct HorizonAges(VecDeque<(i64, i64)>);

impl HorizonAges {
    pub fn note(&mut self, horizon_ns: i64, now_ns: i64) {
        while self.0.pop_front_if(|(at_ns, _)| now_ns - *at_ns > GATHERING_NS).is_some() {}
        self.0.push_back((now_ns, now_ns.saturating_sub(horizon_ns)));
    }

    fn most_ns(&self, now_ns: i64) -> i64 {
        self.0.iter().filter(|(at_ns, _)| now_ns - at_ns <= GATHERING_NS).map(|it| it.1).fold(0, i64::max)
    }
}

impl HostState {
    /// At a hand-over. The heir links these batches again, and would take their spans that wait for a backlog.
    pub fn note_undecided(&mut self) {
        let in_time = self.linked.iter().filter(|batch| !was_linked_late(batch));
        let unsealed = in_time.flat_map(|batch| self.sealed.missing(batch.ordinals.clone()));
        let mut undecided =
            Vec::from_iter(unsealed.chain(self.undecided.iter().copied()).filter(|&it| !self.is_lent(it)));
        undecided.sort_unstable();
        undecided.dedup();
        self.undecided = undecided;
    }

    fn undecided_spans(&self, Stored { ordinals, .. }: &Stored) -> u64 {
        let [first, end] = [ordinals.start, ordinals.end].map(|bound| self.undecided.partition_point(|&it| it < bound));
        self.undecided[first..end].iter().filter(|&&ordinal| !self.sealed.contains(ordinal)).count() as u64
    }

    /// From its oldest unsealed span until now, if that is overdue. In a backlog a tree can wait for a long request that
    /// ended well after it did, so a lag reaches back to here.
    pub fn overdue(&self, now_ns: i64) -> Option<CaptureGap> {
        let offset_ns = self.former_clocks.left_off_before(None).map_or(0, |(_, anchor)| anchor.offset_ns);
        let survivors = self.survivors.iter().filter(|span| !self.sealed.contains(span.ordinal));
        let batch = self.batches().find(|batch| self.sealed.count_missing(batch.ordinals.clone()) > 0);
        // A capture that is far behind cuts its batches long after their spans, and a checkpoint's do not say how long.
        let newest = self.unlinked.back().or(self.linked.back()).filter(|_| self.watermark_ns > 0);
        let late_ns = newest.map_or(0, |batch| batch.cut_ns.saturating_sub(self.watermark_ns));
        let batch_ns = batch.map(|batch| batch.reach_ns().min(batch.cut_ns.saturating_sub(late_ns)));
        let from_ns = survivors.map(|span| span.start_ns.saturating_sub(offset_ns)).chain(batch_ns).min()?;
        (from_ns < now_ns - FINAL_WITHIN_NS).then_some(CaptureGap { from_ns, until_ns: now_ns })
    }

    pub fn lag(&self, now_ns: i64) -> Lag {
        let linked_late = self.linked.iter().filter(|batch| was_linked_late(batch));
        let is_pending = |batch: &&Stored| {
            self.sealed.count_missing(batch.ordinals.clone()) > self.lent_spans(batch) + self.undecided_spans(batch)
        };
        let pending = linked_late.chain(&self.unlinked).chain(self.batches_ahead()).find(is_pending);
        // An agent that ships its present ahead shows as prompt, so answers would pass over what is in its spool.
        let spooled_ns = self.ahead.as_ref().map(|_| self.shipped_through_ns);
        let Some(oldest_ns) = pending.map(|it| it.cut_ns).into_iter().chain(spooled_ns).min() else {
            return Lag::default();
        };
        let backlog_ns = now_ns.saturating_sub(oldest_ns);
        // While its agent has more to ship, the cluster can be behind only what it has been sent.
        let is_shipping = self.shipped_through_ns < self.heard.time_ns;
        let cluster_ns =
            if is_shipping { self.shipped_through_ns.saturating_sub(oldest_ns).max(0) } else { backlog_ns };
        Lag { backlog_ns, cluster_ns }
    }
}

impl Pipeline {
    /// Adds the traces that wait for another worker or for their commit.
    pub fn lag(&self, of_host_states: Lag, now_ns: i64) -> Lag {
        let age_ns = now_ns - self.sealing.oldest_horizon_ns().unwrap_or_else(|| self.assembled.lock().slowest_ns);
        let is_fleet_cut_off = self.context.catalog.read(State::is_fleet_cut_off);
        let overdue_ns = self.assembled.lock().overdue_since_ns.map_or(0, |ns| now_ns.saturating_sub(ns));
        let recent_ns = self.assembled.lock().horizon_ages.most_ns(now_ns);
        let lag = of_host_states.max(Lag { backlog_ns: age_ns.max(overdue_ns).max(recent_ns), cluster_ns: age_ns });
        if is_fleet_cut_off { Lag { cluster_ns: 0, ..lag } } else { lag }
    }
}

#[test]
fn a_worker_that_has_caught_up_owns_up_to_its_wait_for_a_second_more() {
    let mut ages = HorizonAges::default();
    let mut after_step = |horizon_ms, now_ms| {
        ages.note(horizon_ms * MILLISECOND_NS, now_ms * MILLISECOND_NS);
        ages.most_ns(now_ms * MILLISECOND_NS) / MILLISECOND_NS
    };
    assert_eq!([after_step(0, 7500), after_step(7450, 7600), after_step(8450, 8550)], [7500, 7500, 150]);
}
