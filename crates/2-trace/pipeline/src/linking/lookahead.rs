//! Keeps sealed spans from competing for calls. A batch lists a span as open by its id, and only the later batch in
//! which it ends has the ordinal that tells whether it is sealed.

use reqpath_records::{Batch, SECOND_NS, SpanId};
use rustc_hash::FxHashSet;

use crate::host_states::{HostState, Stored};
use crate::ordinals::Ordinals;

pub(crate) const LOOKAHEAD_NS: i64 = 60 * SECOND_NS;
/// Watermarks that are further apart may have had an empty batch between them.
const BATCH_NS_MAX: i64 = SECOND_NS / 3;

/// The unwanted spans of batches that the linker has not reached.
#[derive(Default)]
pub(crate) struct Lookahead {
    /// Only those that may have been listed as open, which are few.
    ids: FxHashSet<SpanId>,
    /// The end of the ordinals and the watermark of the last batch that was scanned.
    last: Option<(u64, i64)>,
}

impl Lookahead {
    pub fn scan(&mut self, batches: impl Iterator<Item = Batch>, unwanted: &Ordinals) {
        for batch in batches {
            let Some((first, last)) = batch.spans.first().zip(batch.spans.last()) else { continue };
            let before = self.last.replace((last.ordinal + 1, batch.watermark_ns));
            let is_next = |&(end, watermark_ns): &(u64, i64)| {
                end == first.ordinal && (0..BATCH_NS_MAX).contains(&batch.watermark_ns.saturating_sub(watermark_ns))
            };
            let listed_until_ns = before.filter(is_next).map_or(i64::MAX, |(_, watermark_ns)| watermark_ns);
            let were_open = batch.spans.iter().filter(|span| span.start_ns <= listed_until_ns);
            self.ids.extend(were_open.filter(|span| unwanted.contains(span.ordinal)).map(|span| span.id));
        }
    }

    /// For the next batches, while they still have all their spans.
    pub fn apply(&mut self, batches: &mut [Batch]) {
        for batch in batches {
            if !self.ids.is_empty() {
                batch.open.retain(|span| !self.ids.contains(&span.id));
                batch.spans.iter().for_each(|span| _ = self.ids.remove(&span.id));
            }
        }
    }
}

impl HostState {
    /// Those to scan before the first `taken` unlinked batches are linked.
    pub(crate) fn unscanned(&mut self, taken: usize, unwanted: &mut Ordinals) -> Vec<Stored> {
        let end = self.sealed.end().max(unwanted.end());
        let Some(last) = self.unlinked.range(..taken).next_back() else { return Vec::new() };
        let (until_ns, mut found) = (last.cut_ns.saturating_add(LOOKAHEAD_NS), Vec::new());
        for (index, batch) in self.unlinked.iter_mut().enumerate() {
            if batch.ordinals.start >= end || index >= taken && batch.cut_ns > until_ns {
                break;
            }
            if index < taken || !batch.marks.is_scanned {
                unwanted.add_from(&self.sealed, batch.ordinals.clone());
                batch.marks.is_scanned =
                    index >= taken && unwanted.count_missing(batch.ordinals.clone()) < batch.spans();
                found.extend(batch.marks.is_scanned.then(|| batch.clone()));
            }
        }
        found
    }
}
