//! Roll-ups of the traces that pass through some labels. Stored roll-ups cannot be parted so, and are counted anew
//! from the traces: from all of them if they are few, and otherwise from an even sample.

use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use reqpath_segments::SpanTable;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3DefaultBuilder, xxh3_64_with_seed};

use super::digest::{Digest, add_digest};
use super::reader::{OpenSegment, ReadError, are_near};
use crate::format::rows::{ROWS_PER_PAGE, Selection};
use crate::rollup::{Cells, Counter, Scope, Window};
use crate::{Bounds, Filter, Partial, RollupQuery, Run, Segment, SegmentTable};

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
        // In powers of two, the samples of overlapping periods are mostly the same traces.
        let rounded = |stride: f64| 1 << stride.log2().round().max(0.0) as u32;
        let in_commit: u64 = rounded(traces as f64 / segments.div_ceil(SEGMENTS_MAX).clamp(1, traces) as f64);
        let commits = rounded(traces as f64 / in_commit as f64);
        Strides { commits, traces: commits * in_commit }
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
        let (stride, scope) = (self.strides.traces / self.strides.of_segments(open.segment), Scope::Window(self));
        let mut cells = Cells::default();
        if self.strides.traces > 1 && open.segment.level == 0 && self.relatives.is_empty() {
            add_digest(&*self.sample_of_commit(open, stride).await?, &scope, &mut cells)?;
        } else {
            add_digest(&self.count(open, &self.filter(), stride).await?, &scope, &mut cells)?;
        }
        cells.scale(self.strides.traces);
        sum.merge(cells);
        Ok(())
    }

    /// One page asks for about a dozen roll-ups of the same sample, and then refreshes. So a commit's share is kept,
    /// for all its times and details.
    async fn sample_of_commit(&self, open: &OpenSegment<'_>, stride: u64) -> Result<Arc<Digest>, ReadError> {
        let RollupQuery { entry_service, entry_method, labels, .. } = &self.query;
        let question = ("recount", entry_service, entry_method, labels, stride, self.knows_statuses);
        let key = (open.segment.blob, Xxh3DefaultBuilder.hash_one(question));
        if let Some(digest) = open.reader.digests.get(key) {
            return Ok(digest);
        }
        let any_time = Filter { from_ns: None, until_ns: None, ..self.filter() };
        Ok(open.reader.keep_digest(key, self.count(open, &any_time, stride).await?))
    }

    /// One in `stride` of the traces that pass the filter.
    async fn count(&self, open: &OpenSegment<'_>, filter: &Filter, stride: u64) -> Result<Digest, ReadError> {
        let (plan, mut table) = (filter.plan(), SpanTable::default());
        let passing = open.passing(&plan).await?;
        for (number, page) in open.head.rows.iter().enumerate() {
            let is_in_time = page.coverage.start_ns.overlaps(plan.start_ns);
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
        let pages = Counter::pages_of(&table, self.knows_statuses).into_iter();
        Ok(pages.map(|(detail, start_ns, page)| (detail, start_ns, Bytes::copy_from_slice(&page))).collect())
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use reqpath_records::SECOND_NS;

    use super::*;
    use crate::MemoryTraces;
    use crate::query::task::{Task, Work};
    use crate::tests::traffic::Traffic;

    #[test]
    fn a_commits_sample_is_counted_once_for_all_periods_but_not_for_other_labels() {
        let (mut traffic, now_ns) = (Traffic::new(1), 1_799_150_000 * SECOND_NS);
        let traces = Vec::from_iter((0..600).map(|_| traffic.trace(now_ns)));
        let [warm, cold] = [(); 2].map(|()| MemoryTraces::new(&traces));
        let ask = |store: &MemoryTraces, version: &str, seconds: i64, operations| {
            let (from_ns, labels) = (now_ns - seconds * SECOND_NS, vec![("version".into(), version.into())]);
            let query = RollupQuery { from_ns, until_ns: now_ns, operations, labels, ..RollupQuery::default() };
            let window = Window { strides: Strides { commits: 1, traces: 2 }, ..Window::new(&query).unwrap() };
            let segments = Vec::from_iter(store.backend().store.read().table.visible());
            let outcome = block_on(Task(Work::Rollup(window.clone())).run_all(&store.backend().reader, &segments));
            window.answer(&outcome.sum, outcome.partial()).unwrap()
        };
        let recent = ask(&warm, "1", 3, false).steps[0].traces as f64;
        let has_label =
            |it: &&reqpath_records::Trace| it.spans.iter().any(|it| it.span.member().label("version") == Some("1"));
        let expected =
            traces.iter().filter(has_label).filter(|it| it.root().start_ns >= now_ns - 3 * SECOND_NS).count();
        assert!((recent / expected as f64 - 1.0).abs() < 0.3, "{recent} for {expected}");
        warm.backend().store.write().blobs.clear();
        assert_eq!(ask(&warm, "1", 20, true), ask(&cold, "1", 20, true));
        assert!(ask(&warm, "2", 20, true).partial.is_some());
    }
}
