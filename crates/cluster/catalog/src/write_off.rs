//! The operator's way on after every copy of a blob is lost. Only what that blob held is given up.

use reqpath_blobs::BlobId;
use reqpath_records::SECOND_NS;
use reqpath_records::status::Ledger;
use reqpath_segments::{Segment, SegmentCommand};
use serde::{Deserialize, Serialize};

use crate::ledger::{MISSING, WRITTEN_OFF, add_count, take_count};
use crate::migration::Released;
use crate::{Holding, Intake, Rejection, State};

/// A checkpoint with no copy left keeps its hosts waiting and the whole ingest log on the disks. Log objects and traces
/// can nearly replace it, so it is waited for only this long, in case a node that was taken for dead brings it back.
const CHECKPOINT_WAIT_NS: i64 = 600 * SECOND_NS;
/// A host partition whose spans are all in log objects or traces too loses only what can be worked out again. An owner
/// that is alive has written its next checkpoint by then, and an operator who has just lost disks has had a look.
const REPLACEABLE_WAIT_NS: i64 = 45 * SECOND_NS;

/// In spans. Which hosts they came from was known only to the lost blobs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct WrittenOff {
    /// By the first release, which counted them as sealed.
    pub pending: u64,
    /// The segment table counts these as expired.
    pub in_traces: u64,
    /// Owners have had to give up spans, and count those themselves.
    pub has_pending_spans: bool,
}

impl WrittenOff {
    fn move_to_dropped(self, mut ledger: Ledger) -> Ledger {
        let spans = self.pending + self.in_traces;
        ledger.expired -= self.in_traces;
        ledger.stored = ledger.stored.saturating_sub(spans);
        ledger.dropped = ledger.dropped.saturating_add(spans);
        add_count(&mut ledger.dropped_by_reason, WRITTEN_OFF.into(), spans);
        ledger
    }

    /// An owner gives up all that it cannot tell is sealed. The catalog knows how much is, and so how much is `stored`.
    /// Any more than the owners have counted is of accounts that were lost, and takes nothing off the lost traces.
    pub fn restore_sealed(self, total: &mut Ledger, Intake { hosts, unknown, .. }: &mut Intake, stored: u64) {
        let mut unexplained = stored.saturating_sub(total.stored);
        let unproven = hosts.iter().filter_map(|host| host.unproven).sum();
        let others = hosts.iter().map(|host| counted_as_lost(&host.ledger)).sum::<u64>().saturating_sub(unproven);
        // Hosts whose host states cannot be read have sealed spans too.
        let sealed = if unknown.is_empty() { unexplained } else { unexplained.min(unproven) };
        hosts.iter_mut().for_each(|it| restore_to_host(&mut it.ledger, it.unproven, [unproven, others], sealed));
        for (reason, most) in [(MISSING, unproven), (WRITTEN_OFF, u64::MAX), (MISSING, u64::MAX)] {
            unexplained -= move_to_stored(total, reason, most.min(unexplained));
        }
        total.stored += unexplained;
        *total = self.move_to_dropped(std::mem::take(total));
        total.captured += unexplained;
    }
}

/// Of all that the hosts count as lost, `sealed` spans are not. The `unproven` ones are taken to be among those, and the
/// `others` not, as far as the sums allow. What the sums leave open is declared.
fn restore_to_host(ledger: &mut Ledger, own: Option<u64>, [unproven, others]: [u64; 2], sealed: u64) {
    let (own, sealed_others, stored_before) = (own.unwrap_or(0), sealed.saturating_sub(unproven), ledger.stored);
    let restored = move_to_stored(ledger, MISSING, own.min(sealed));
    let maybe_lost = restored.saturating_sub(sealed.saturating_sub(unproven - own));
    let own_others = counted_as_lost(ledger);
    let surely_sealed = sealed_others.saturating_sub(others.saturating_sub(own_others)).min(own_others);
    let written_off = move_to_stored(ledger, WRITTEN_OFF, surely_sealed);
    move_to_stored(ledger, MISSING, surely_sealed - written_off);
    ledger.in_traces += ledger.stored - stored_before;
    add_count(&mut ledger.unseen, Ledger::UNCERTAIN.into(), maybe_lost + own_others.min(sealed_others) - surely_sealed);
}

fn counted_as_lost(ledger: &Ledger) -> u64 {
    [MISSING, WRITTEN_OFF].into_iter().filter_map(|reason| ledger.dropped_by_reason.get(&reason.into())).sum()
}

/// Returns how many there were to move.
fn move_to_stored(ledger: &mut Ledger, reason: &str, spans: u64) -> u64 {
    let moved = take_count(&mut ledger.dropped_by_reason, reason.into(), spans);
    (ledger.stored, ledger.dropped) = (ledger.stored + moved, ledger.dropped - moved);
    moved
}

impl State {
    /// Returns how many spans of traces were given up.
    pub(crate) fn write_off(&mut self) -> Result<u64, Rejection> {
        self.trim();
        let needed = self.ingest_log.blobs().chain(self.checkpoints.iter().copied());
        let needed = needed.chain(self.released.iter().flat_map(Released::blobs));
        let lost: Vec<BlobId> = needed.filter(|&blob| self.blobs.is_lost(blob)).collect();
        let spans = self.write_off_segments().or(self.parcels.write_off(&mut self.blobs).then_some(0));
        lost.iter().for_each(|&blob| self.write_off_blob(blob));
        spans.or((!lost.is_empty()).then_some(0)).ok_or(Rejection::NothingLost)
    }

    fn write_off_blob(&mut self, blob: BlobId) {
        self.ingest_log.write_off(blob);
        self.host_partitions.write_off(|holding| holding.needs(blob), self.now);
        self.blobs.release(blob);
        self.written_off.has_pending_spans = true;
    }

    /// Only where that gives up no span of which a copy is left, as it would during a loan.
    pub(crate) fn replace_lost_checkpoints(&mut self) {
        let is_older = |holding: &Holding, wait_ns: i64| {
            let entry = self.ingest_log.get(holding.resume.log_objects_position).filter(|_| holding.lenders.is_empty());
            entry.is_some_and(|it| self.now.uptime_ns - it.at.uptime_ns > wait_ns)
        };
        let lost = Vec::from_iter(self.checkpoints.iter().copied().filter(|&blob| self.blobs.is_lost(blob)));
        let is_overdue = |&blob: &BlobId| {
            self.host_partitions.iter().all(|(_, it)| !it.needs(blob) || is_older(it, CHECKPOINT_WAIT_NS))
        };
        let overdue = Vec::from_iter(lost.iter().copied().filter(is_overdue));
        // Without some of those log objects or traces it would give spans up.
        if lost.len() > overdue.len() && self.blobs.lost(BlobId::default()).all(|(blob, _)| lost.contains(&blob)) {
            let is_replaced = |holding: &Holding| {
                holding.resume.is_replaceable
                    && lost.iter().any(|&it| holding.needs(it))
                    && is_older(holding, REPLACEABLE_WAIT_NS)
            };
            self.written_off.has_pending_spans |= self.host_partitions.iter().any(|(_, holding)| is_replaced(holding));
            self.host_partitions.write_off(is_replaced, self.now);
        }
        overdue.into_iter().for_each(|blob| self.write_off_blob(blob));
    }

    /// `None` if no segment is lost.
    pub(crate) fn write_off_segments(&mut self) -> Option<u64> {
        let lost: Vec<Segment> = self.segments.visible().filter(|it| self.blobs.is_lost(it.blob)).collect();
        let mut spans = None;
        for Segment { blob, first_sequence, summary, .. } in lost {
            let (inputs, expired) = (vec![blob], Vec::new());
            self.change_segments(SegmentCommand {
                first_sequence,
                inputs,
                output: None,
                thinned: false,
                expired,
                rest: None,
                spares_slow: false,
            })
            .ok()?;
            self.written_off.in_traces += summary.spans;
            *spans.get_or_insert(0) += summary.spans;
        }
        spans
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_declares_the_written_off_spans_that_may_be_sealed() {
        for (sealed, dropped, uncertain) in [(0, 40, 0), (5, 40, 5), (97, 3, 3), (100, 0, 0)] {
            let dropped_by_reason = [(WRITTEN_OFF.into(), 40)].into();
            let mut row = Ledger { captured: 40, dropped: 40, dropped_by_reason, ..Ledger::default() };
            restore_to_host(&mut row, None, [0, 100], sealed);
            assert_eq!((row.dropped, row.unseen.values().sum::<u64>(), row.adds_up()), (dropped, uncertain, true));
        }
    }
}
