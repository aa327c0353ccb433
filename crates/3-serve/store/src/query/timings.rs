//! What a part's timings answer: a metric's share, and whether a span of some sort can have been slow.

use reqpath_records::TraceId;
use reqpath_traceql::{Example, Field, Metric, Spans, Steps, Tallies, Timing, Tree};

use super::plan::{SlowSpan, equality};
use super::reader::{OpenSegment, ReadError, RowSet};
use crate::format::head::TimingsPage;
use crate::format::rows::{ROWS_PER_PAGE, decode_ids};
use crate::format::timings::{Directory, Found, StandIn, StoredTiming};
use crate::format::{Corrupt, read_page};

/// The service that all matching spans are of, if the query names one.
pub(super) fn sole_service(spans: &Spans) -> Option<&str> {
    let Spans::Filter(condition) = spans else { return None };
    condition.conjuncts().into_iter().filter_map(equality).find(|it| *it.0 == Field::Service).map(|it| it.1)
}

impl OpenSegment<'_> {
    /// Of the sorts that match. `spans` may test nothing else.
    async fn timings(&self, page: &TimingsPage, spans: &Spans) -> Result<Found, ReadError> {
        let (directory, _) = read_page::<Directory>(&self.read(&page.directory).await?)?;
        let (services, mut stand_in) = (directory.services(sole_service(spans)), StandIn::new());
        let (first, extent) = (page.timings.start, directory.extent(&services));
        let bytes = self.read(&(first + extent.start as u64..first + extent.end as u64)).await?;
        Ok(directory.read(services, &bytes, spans.sees_only_root(), |sort| {
            let (trace, index) = stand_in.of(sort);
            spans.picks(&Tree::new(trace), index)
        })?)
    }

    /// All rows but those of the parts whose timings show that no such span took so long.
    pub(super) async fn may_take(&self, SlowSpan { sorts, least_ns }: &SlowSpan) -> Result<RowSet, ReadError> {
        let mut rows = self.matching(&[]).await?;
        for page in self.head.parts.iter().filter_map(|part| part.timings.as_ref()) {
            if self.timings(page, sorts).await?.timings.iter().all(|timing| timing.max_ns < *least_ns) {
                page.rows.clone().for_each(|row| rows.remove(row));
            }
        }
        Ok(rows)
    }

    /// Adds nothing if it fails.
    pub(super) async fn tally_timings(
        &self,
        page: &TimingsPage,
        (spans, metric, steps): (&Spans, &Metric, Steps),
        tallies: &mut Tallies,
    ) -> Result<(), ReadError> {
        let (Found { sorts, timings, buckets }, mut stand_in) = (self.timings(page, spans).await?, StandIn::new());
        let ids = self.trace_ids(timings.iter().map(|timing| page.rows.start.wrapping_add(timing.row))).await?;
        for (sort, places) in sorts {
            let timings = timings[places.clone()].iter().zip(&ids[places]).map(|(timing, &trace)| {
                let &StoredTiming { count, sum_ns, min_ns, max_ns, start_ns, .. } = timing;
                let slowest = Example { value: max_ns as f64, trace, start_ns };
                Timing { count, sum_ns, min_ns, slowest, buckets: &buckets[timing.buckets.clone()] }
            });
            let (trace, index) = stand_in.of(&sort);
            tallies.add_timings(metric, steps, &Tree::new(trace).node(index), timings);
        }
        Ok(())
    }

    /// One for each of these rows, which may come in any order and more than once.
    async fn trace_ids(&self, rows: impl Iterator<Item = u32> + Clone) -> Result<Vec<TraceId>, ReadError> {
        let (mut numbers, mut ids) = (Vec::from_iter(rows.clone()), Vec::new());
        numbers.sort_unstable();
        numbers.dedup();
        for of_page in numbers.chunk_by(|row, next| *row as usize / ROWS_PER_PAGE == *next as usize / ROWS_PER_PAGE) {
            let page = self.head.rows.get(of_page[0] as usize / ROWS_PER_PAGE).ok_or(Corrupt::BAD_REFERENCE)?;
            let places = of_page.iter().map(|&row| row as usize % ROWS_PER_PAGE);
            decode_ids(&self.page(&page.extent).await?, places, &mut ids)?;
        }
        Ok(rows.map(|row| ids[numbers.partition_point(|&it| it < row)]).collect())
    }
}
