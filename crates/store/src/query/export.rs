//! One page of an export.

use reqpath_records::TraceId;

use super::{Outcome, Task, unavailable};
use crate::{ExportCursor, ExportPage, ExportQuery, QueryError, Segment, SegmentTable};

const EXPORT_SEGMENTS_MAX: usize = 64;
/// Roots are not spread evenly over a segment's times, so this bounds what a page can decode in vain.
const WANTED_SHARE_MIN: f64 = 0.125;

/// The next segments, and the page as it will be if all that they hold fits in it.
pub(super) fn plan(
    table: &SegmentTable,
    task: &Task,
    query: &ExportQuery,
) -> Result<(Vec<Segment>, ExportPage), QueryError> {
    if query.after.sequence > table.next_sequence() {
        return Err(QueryError::Invalid(
            "the cursor lies beyond this cluster's last commit, so it is another's".into(),
        ));
    }
    let mut ahead = table.visible_from(query.after.sequence).filter(|segment| task.concerns(&segment.summary.coverage));
    let (mut segments, mut spans) = (Vec::new(), 0);
    while spans < query.spans as u64
        && segments.len() < EXPORT_SEGMENTS_MAX
        && let Some(segment) = ahead.next()
    {
        let wanted_share = segment.summary.coverage.start_ns.share_in(query.filter.start_ns());
        spans += (segment.summary.spans as f64 * wanted_share.max(WANTED_SHARE_MIN)) as u64;
        segments.push(*segment);
    }
    let beyond = ahead.next().map(|segment| segment.first_sequence);
    let sequence = beyond.unwrap_or(table.next_sequence());
    let next = ExportCursor { sequence, id: TraceId(0), spans_expired: table.totals().spans_expired };
    let overtaken = table.has_overtaken(query.after);
    Ok((segments, ExportPage { traces: Vec::new(), next, caught_up: beyond.is_none(), overtaken }))
}

/// Ends the page where it is full, or before the first segment that could not be read.
pub(super) fn fill(mut page: ExportPage, mut outcome: Outcome, query: &ExportQuery) -> Result<ExportPage, QueryError> {
    outcome.traces.sort_by_key(|(sequence, trace)| (*sequence, trace.id));
    let first_unread = outcome.unread.iter().map(|segment| segment.first_sequence).min();
    let readable = outcome.traces.partition_point(|&(sequence, _)| first_unread.is_none_or(|first| sequence < first));
    if let Some(sequence) = first_unread {
        if readable == 0 {
            return Err(unavailable(outcome));
        }
        (page.next.sequence, page.caught_up) = (sequence, false);
    }
    let mut spans = 0;
    for (sequence, trace) in outcome.traces.into_iter().take(readable) {
        spans += trace.spans.len();
        let (id, carry) = trace.id.0.overflowing_add(1);
        page.traces.push(trace);
        if spans >= query.spans {
            (page.next.sequence, page.next.id, page.caught_up) = (sequence + u64::from(carry), TraceId(id), false);
            break;
        }
    }
    Ok(page)
}
