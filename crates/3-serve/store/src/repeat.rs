//! Fills days with one segment's roll-ups, for measurements.

use crate::format::draft::Draft;
use crate::rollup::{Cells, Scope};
use crate::{Corrupt, EncodedSegment, Pieces, Segment};

#[doc(hidden)]
pub struct Pattern(Cells);

impl Pattern {
    /// As if each trace had come so many times.
    pub fn of(segments: impl Iterator<Item = (Segment, Pieces)>, times: u64) -> Result<Self, Corrupt> {
        let mut cells = Cells::default();
        for (segment, bytes) in segments {
            for page in bytes.head(&segment)?.rollups {
                cells.add_page(bytes.get(&page.extent)?, &Scope::Everything)?;
            }
        }
        cells.scale(times);
        Ok(Pattern(cells))
    }

    /// A segment with no traces, and the roll-ups moved by each of these numbers of seconds.
    pub fn repeat(&self, shifts_s: impl Iterator<Item = i64>, times: u64) -> EncodedSegment {
        let mut draft = Draft::default();
        shifts_s.for_each(|shift_s| draft.cells.merge(self.0.shifted(shift_s)));
        draft.cells.scale(times);
        draft.finish()
    }
}
