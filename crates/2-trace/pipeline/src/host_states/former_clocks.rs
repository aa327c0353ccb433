//! The clocks that timed a host's unsealed spans before its present one. They are in the host states, since a next
//! owner does not meet the jump again once the batches before it are gone, and only their long requests' spans are
//! left.

use reqpath_records::{Batch, ClockAnchor, FormerClock, SECOND_NS};
use serde::{Deserialize, Serialize};

use super::Stored;

/// Between the watermarks of a running agent's batches.
pub(crate) const BATCH_GAP_NS_MAX: i64 = SECOND_NS;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct FormerClocks {
    /// Oldest first.
    clocks: Vec<FormerClock>,
    newest: Option<Dated>,
}

/// A batch that has an anchor: its place, anchor and watermark, and the watermark that it says it follows on from.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Dated(Place, ClockAnchor, i64, #[serde(skip)] Option<i64>);

/// The ordinal after its spans, its position in the ingest log, and its offset in the log object.
type Place = (u64, u64, u32);

fn place(stored: &Stored) -> Place {
    (stored.ordinals.end, stored.position, stored.bytes.start)
}

/// Between two batches, each given by its watermark and anchor. If the host's own times ran on as usual, it is its
/// reckoning of cluster time that has moved. They only seem to if the clock was set back by the length of a gap, which
/// shows in the watermark that the second follows on from.
pub(crate) fn has_clock_jumped(
    (old_ns, old): (i64, ClockAnchor),
    (new_ns, new): (i64, ClockAnchor),
    from_ns: Option<i64>,
) -> bool {
    let follows_on = from_ns.is_none_or(|from_ns| from_ns == old_ns);
    new.has_jumped_from(old) && !(follows_on && (0..BATCH_GAP_NS_MAX).contains(&new_ns.saturating_sub(old_ns)))
}

impl Dated {
    pub fn of(stored: &Stored, batch: &Batch) -> Option<Self> {
        Some(Dated(place(stored), batch.anchor?, batch.watermark_ns, batch.coverage.as_ref().map(|it| it.from_ns)))
    }
}

impl FormerClocks {
    /// Returns whether the clock has jumped. A new linker's batches may have been followed before.
    pub fn follow(&mut self, batch @ Dated(place, anchor, watermark_ns, from_ns): Dated) -> bool {
        if self.newest.is_some_and(|newest| place <= newest.0) {
            return false;
        }
        let Some(Dated((until_ordinal, ..), old, old_watermark_ns, _)) = self.newest.replace(batch) else {
            return false;
        };
        let is_new = self.clocks.last().is_none_or(|last| last.until_ordinal < until_ordinal);
        let has_jumped = is_new && has_clock_jumped((old_watermark_ns, old), (watermark_ns, anchor), from_ns);
        if has_jumped {
            self.clocks.drain(..self.clocks.len().saturating_sub(FormerClock::KEPT_MAX - 1));
            self.clocks.push(FormerClock { until_ordinal, offset_ns: old.offset_ns });
        }
        has_jumped
    }

    /// Whether a batch with this anchor, which is not beyond the newest, was timed by another clock than that.
    pub fn is_former(&self, anchor: Option<ClockAnchor>) -> bool {
        anchor.zip(self.newest).is_some_and(|(anchor, newest)| newest.1.has_jumped_from(anchor))
    }

    /// Whether some owner has linked this far.
    pub fn has_followed(&self, stored: &Stored) -> bool {
        self.newest.is_some_and(|newest| place(stored) <= newest.0)
    }

    /// What the assemblers are told with the progress of such a batch. A next owner may read again from before a jump,
    /// and its anchors then take every worker back, while later spans are being sealed. So the newest clock is named too.
    pub fn to_tell(&self, anchor: Option<ClockAnchor>) -> Vec<FormerClock> {
        let newest = self.newest.filter(|_| self.is_former(anchor));
        let newest = newest.map(|Dated(place, it, ..)| FormerClock { until_ordinal: place.0, offset_ns: it.offset_ns });
        let has_spans = |it: &FormerClock| self.clocks.last().is_none_or(|last| last.until_ordinal < it.until_ordinal);
        self.clocks.iter().copied().chain(newest.filter(has_spans)).collect()
    }

    /// The watermark and anchor of the last dated batch, unless a new linker that begins with `next` meets it again.
    pub fn left_off_before(&self, next: Option<&Stored>) -> Option<(i64, ClockAnchor)> {
        let Dated(last, anchor, watermark_ns, _) = self.newest?;
        next.is_none_or(|next| place(next) > last).then_some((watermark_ns, anchor))
    }

    pub(super) fn forget_before(&mut self, ordinal: u64) {
        self.clocks.retain(|clock| clock.until_ordinal > ordinal);
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::{Coverage, MILLISECOND_NS};

    use super::*;
    use crate::link_stage::tests::with_backlog;

    /// As on a machine that boots with the time at which it was shut down.
    #[test]
    fn a_clock_that_is_set_back_by_the_length_of_a_gap_is_told_from_a_leap_of_cluster_time() {
        for (from_ms, is_set) in [(9000, false), (9100, true)] {
            let batches = [(8750, 9000, 0), (from_ms, 9250, -20_000)].map(|(from_ms, watermark_ms, offset_ms)| Batch {
                anchor: Some(ClockAnchor { offset_ns: offset_ms * MILLISECOND_NS, uncertainty_ns: 1 }),
                coverage: Some(Coverage { from_ns: from_ms * MILLISECOND_NS, ..Coverage::default() }),
                ..Batch::empty("host".into(), watermark_ms * MILLISECOND_NS)
            });
            let mut clocks = FormerClocks::default();
            for (stored, batch) in with_backlog().unlinked.iter().zip(&batches) {
                clocks.follow(Dated::of(stored, batch).unwrap());
            }
            let former = is_set.then_some(FormerClock { until_ordinal: 1000, offset_ns: 0 });
            assert_eq!(clocks.to_tell(None), Vec::from_iter(former));
        }
    }
}
