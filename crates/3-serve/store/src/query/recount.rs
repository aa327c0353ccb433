//! Roll-ups of the traces that pass through some labels. Stored roll-ups cannot be parted so, and are counted anew
//! from the traces: from all of them if they are few, and otherwise from an even sample.

use reqpath_segments::SpanTable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::reader::{OpenSegment, ReadError, are_near};
use crate::format::rows::{ROWS_PER_PAGE, Selection};
use crate::rollup::{Cells, Scope, Window};
use crate::{Bounds, Filter, Partial, Run, Segment, SegmentTable};

/// About two million spans, which take a core one second.
const BYTES_MAX: u64 = 32 << 20;
/// Each costs a millisecond before its first trace.
const SEGMENTS_MAX: u64 = 400;

/// One in so many of the large commits is read, and one in `traces` of all traces.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Strides {
    commits: u64,
    traces: u64,
}

/// Roughly the size of the traces that began in this time.
pub(super) fn bytes_in<'a>(runs: impl Iterator<Item = &'a Run>, start_ns: Bounds) -> f64 {
    let overlapping = runs.filter(|run| run.coverage.start_ns.overlaps(start_ns));
    overlapping.map(|run| run.bytes as f64 * run.coverage.start_ns.share_in(start_ns)).sum()
}

impl Strides {
    pub fn new(table: &SegmentTable, window: &Window) -> Self {
        let like = window.query.sampled_like_ns.map(|[min, max]| Strides::over(table, Bounds { min, max }));
        let own = Strides::over(table, window.start_ns());
        like.filter(|it| it.traces > own.traces).unwrap_or(own)
    }

    fn over(table: &SegmentTable, start_ns: Bounds) -> Self {
        let overlapping = table.runs().filter(|run| run.coverage.start_ns.overlaps(start_ns));
        let segments: u64 = overlapping.map(|run| u64::from(run.segment_count)).sum();
        let traces = (bytes_in(table.runs(), start_ns) as u64).div_ceil(BYTES_MAX).max(1);
        let commits = segments.div_ceil(SEGMENTS_MAX).clamp(1, traces);
        Strides { commits, traces: traces.next_multiple_of(commits) }
    }

    fn of_segments(&self, segment: &Segment) -> u64 {
        if segment.level == 0 && segment.is_large() { self.commits } else { 1 }
    }

    /// Thinning has left only the failed traces, which would pass for all.
    pub fn reads(&self, segment: &Segment) -> bool {
        segment.thinned_at.is_none() && segment.first_sequence.is_multiple_of(self.of_segments(segment))
    }

    pub fn shortfall(&self, runs: &[Run], of_relatives: Option<Partial>) -> Option<Partial> {
        let cause = if runs.iter().any(|run| run.thinned_at.is_some()) {
            "labels can narrow only the time for which all traces are kept".into()
        } else if self.traces > 1 {
            let besides = of_relatives.map_or(String::new(), |partial| format!("; {}", partial.cause));
            format!("with labels, these figures are estimated from one trace in {}{besides}", self.traces)
        } else {
            return of_relatives;
        };
        Some(Partial { segments_unread: 0, cause })
    }
}

impl Window {
    pub(super) fn filter(&self) -> Filter {
        let (from_ns, until_ns, query) = (Some(self.query.from_ns), Some(self.query.until_ns), self.query.clone());
        let (entry_service, entry_method) = (query.entry_service, query.entry_method);
        let (through, relatives) = (query.labels, self.relatives.clone());
        Filter { from_ns, until_ns, entry_service, entry_method, through, relatives, ..Filter::default() }
    }

    pub(super) async fn recount(&self, open: &OpenSegment<'_>, sum: &mut Cells) -> Result<(), ReadError> {
        let (plan, strides, mut table) = (self.filter().plan(), self.strides, SpanTable::default());
        let (passing, stride) = (open.passing(&plan).await?, strides.traces / strides.of_segments(open.segment));
        for (number, page) in open.head.rows.iter().enumerate() {
            let is_in_time = page.coverage.start_ns.overlaps(self.start_ns());
            let Some(selection) = passing.in_page(number).filter(|_| is_in_time) else { continue };
            // The page is cut into so many stretches, and one is taken. Neighbours are read at once.
            let stretch = xxh3_64_with_seed(&number.to_le_bytes(), open.segment.first_sequence) % stride;
            let is_taken = |place: usize| place as u64 * stride / ROWS_PER_PAGE as u64 == stretch;
            let mut places = [0; ROWS_PER_PAGE / 8];
            (0..ROWS_PER_PAGE).filter(|&place| is_taken(place)).for_each(|place| places[place / 8] |= 1 << (place % 8));
            places.iter_mut().zip(selection.places.unwrap_or_default()).for_each(|(taken, passes)| *taken &= passes);
            let mut rows = open.rows(number, Selection { places: Some(&places), ..selection }).await?;
            rows.retain(|row| plan.admits(&row.summary));
            for near in rows.chunk_by(are_near) {
                for trace in open.traces(near).await?.iter().filter(|trace| plan.admits_spans(trace)) {
                    table.push(trace);
                }
            }
        }
        let mut cells = Cells::counted(&table, self.knows_statuses);
        cells.scale(strides.traces);
        sum.add_cells(&cells, &Scope::Window(self));
        Ok(())
    }
}
