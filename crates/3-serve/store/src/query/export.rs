//! One page of an export.

use reqpath_records::TraceId;

use super::task::Work;
use super::{Backend, Engine, Outcome, Task, unavailable};
use crate::{ExportCursor, ExportPage, ExportQuery, QueryError, Segment, SegmentTable};

/// How much of a segment a filter lets through is not known beforehand. So while a page is nearly empty, each further
/// round reads this many times what would fill it if all passed.
const REACHES: [usize; 4] = [1, 8, 64, 512];
const FIRST_ROUND_SEGMENTS_MAX: usize = 64;
const ROUND_SEGMENTS_MAX: usize = 1024;
/// Roots are not spread evenly over a segment's times, so this bounds what a page can decode in vain.
const WANTED_SHARE_MIN: f64 = 0.125;

impl<B: Backend> Engine<B> {
    pub(super) async fn export_in_rounds(&self, query: &ExportQuery) -> Result<ExportPage, QueryError> {
        let (mut page, mut all_were_read) = self.export_round(query, REACHES[0]).await?;
        for &reach in &REACHES[1..] {
            let spans: usize = page.traces.iter().map(|trace| trace.spans.len()).sum();
            if page.caught_up || !all_were_read || spans > query.spans / 8 {
                break;
            }
            let rest = ExportQuery { after: page.next, spans: query.spans - spans, filter: query.filter.clone() };
            // The next page will meet the same trouble or gap, and say so.
            let round = self.export_round(&rest, reach).await.ok().filter(|(more, _)| !more.overtaken);
            let Some((more, were_read)) = round else { break };
            page.traces.extend(more.traces);
            (page.next, page.caught_up, all_were_read) = (more.next, more.caught_up, were_read);
        }
        Ok(page)
    }

    /// Also says whether every segment could be read.
    async fn export_round(&self, query: &ExportQuery, reach: usize) -> Result<(ExportPage, bool), QueryError> {
        let attempt = || async {
            let (task, segments, page) =
                self.backend.table(|table| plan(table, self.backend.cluster(), query, reach)).await??;
            Ok((self.backend.run(&task, segments).await, page))
        };
        let (outcome, page) = self.insist(attempt).await?;
        let all_were_read = outcome.unread.is_empty();
        Ok((fill(page, outcome, query)?, all_were_read))
    }
}

/// The next segments, and the page as it will be if all that they hold fits in it.
fn plan(
    table: &SegmentTable,
    cluster: u64,
    query: &ExportQuery,
    reach: usize,
) -> Result<(Task, Vec<Segment>, ExportPage), QueryError> {
    let Some(after) = table.place(query.after, cluster) else {
        return Err(QueryError::Invalid("the cursor is another cluster's, so begin again without it".into()));
    };
    let task =
        Task(Work::Export { filter: query.filter.clone(), from: (after.sequence, after.id), spans: query.spans });
    let mut ahead = table.covering_from(after.sequence, |coverage| task.concerns(coverage));
    let (mut segments, mut spans) = (Vec::new(), 0);
    while spans < (query.spans * reach) as u64
        && segments.len() < ROUND_SEGMENTS_MAX.min(FIRST_ROUND_SEGMENTS_MAX * reach)
        && let Some(segment) = ahead.next()
    {
        let wanted_share = segment.summary.coverage.start_ns.share_in(query.filter.start_ns());
        spans += (segment.summary.spans as f64 * wanted_share.max(WANTED_SHARE_MIN)) as u64;
        segments.push(segment);
    }
    let beyond = ahead.next().map(|segment| segment.first_sequence);
    drop(ahead);
    let wants_only_failed = query.filter.wants_only_failed();
    let kept_since_ns = || table.kept_since_ns(table.clock().cluster_ns().unwrap_or(0))[usize::from(wants_only_failed)];
    let overtaken = table.has_overtaken(after, wants_only_failed);
    let removed_before_ns = match query.after == ExportCursor::default() {
        true => kept_since_ns().filter(|&before_ns| before_ns > query.filter.start_ns().min),
        false => (overtaken && !table.has_overtaken(after, true)).then(kept_since_ns).flatten(),
    };
    let page = ExportPage {
        traces: Vec::new(),
        next: table.cursor_at(beyond.unwrap_or(table.next_sequence()), cluster),
        caught_up: beyond.is_none(),
        overtaken,
        rewound: (after.sequence, after.id) != (query.after.sequence, query.after.id),
        removed_before_ns,
    };
    Ok((task, segments, page))
}

/// Ends the page where it is full, or where reading first broke off. A segment is read in order, so the traces that
/// came of it before that leave no gap.
fn fill(mut page: ExportPage, mut outcome: Outcome, query: &ExportQuery) -> Result<ExportPage, QueryError> {
    outcome.traces.sort_by_key(|(sequence, trace)| (*sequence, trace.id));
    let broken = outcome.unread.iter().map(|segment| segment.last_sequence).min();
    let readable = outcome.traces.partition_point(|&(sequence, _)| broken.is_none_or(|last| sequence <= last));
    if broken.is_some() && readable == 0 {
        return Err(unavailable(outcome));
    }
    let mut spans = 0;
    for (sequence, trace) in outcome.traces.into_iter().take(readable) {
        spans += trace.spans.len();
        if spans >= query.spans || broken.is_some() {
            let (id, carry) = trace.id.0.overflowing_add(1);
            (page.next.sequence, page.next.id, page.caught_up) = (sequence + u64::from(carry), TraceId(id), false);
        }
        page.traces.push(trace);
        if spans >= query.spans {
            break;
        }
    }
    Ok(page)
}
