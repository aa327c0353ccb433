//! Which blobs to look at next. The catalog waits while its table is read, and the table may hold millions of
//! blobs. So each step takes the recent ones, which change most, and one slice of the rest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use crate::entries::Copies;
use crate::{BlobId, BlobTable};

/// About a millisecond's work.
const SLICE_BLOBS: usize = 8192;
/// This many blobs are passed over in the time that it takes to look at one.
const PASSED_PER_LOOK: usize = 32;

#[derive(Default)]
pub(super) struct Walk {
    next: BlobId,
}

/// In order and apart.
pub(super) struct Step(Vec<Range<BlobId>>);

impl Walk {
    pub fn step(&mut self, table: &BlobTable, needs_look: impl Fn(&Copies) -> bool) -> Step {
        let end = table.id_after(self.next, SLICE_BLOBS * PASSED_PER_LOOK, PASSED_PER_LOOK, needs_look);
        let slice = std::mem::replace(&mut self.next, end.unwrap_or_default())..end.unwrap_or(BlobId::END);
        let mut ranges: Vec<_> = table.recent_ids().map(|(_, ids)| ids).chain([slice]).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, last| {
            let overlaps = next.start <= last.end;
            last.end = if overlaps { last.end.max(next.end) } else { last.end };
            overlaps
        });
        Step(ranges)
    }
}

impl Step {
    pub fn ranges(&self) -> impl Iterator<Item = Range<BlobId>> {
        self.0.iter().cloned()
    }
}

/// For how long each blob has been in some condition at every look.
#[derive(Default)]
pub(super) struct Ages(pub BTreeMap<BlobId, Instant>);

impl Ages {
    /// Of the blobs in these ranges, only `ids` are in the condition now.
    pub fn update(&mut self, ranges: impl IntoIterator<Item = Range<BlobId>>, ids: impl Iterator<Item = BlobId>) {
        let now = Instant::now();
        let found: Vec<_> = ids.map(|id| (id, self.0.get(&id).copied().unwrap_or(now))).collect();
        ranges.into_iter().for_each(|range| self.0.extract_if(range, |_, _| true).for_each(drop));
        self.0.extend(found);
    }

    pub fn of(&self, id: BlobId) -> Duration {
        self.0.get(&id).map_or(Duration::ZERO, Instant::elapsed)
    }
}
