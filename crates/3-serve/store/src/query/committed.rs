//! Roll-ups in the order of commits, for counters that take each span once however late it comes.

use std::ops::Range;

use reqpath_records::{SECOND_NS, TraceId};

use super::task::Work;
use super::{Backend, Engine, Outcome, Task, digest, unavailable};
use crate::rollup::{Cells, Scope, Window};
use crate::{Committed, Filter, QueryError, RollupQuery, Segment, SegmentTable};

const SEGMENTS_MAX: usize = 4_096;
/// Fewer are mostly too new to have digests.
const DIGESTED_FROM: usize = 1_024;
/// Of a merged segment that is partly counted. Its roll-ups cannot be parted, so the rest of its traces are read.
const REST_SPANS_MAX: usize = 200_000;
/// A count that began further back would show old traffic as a sudden flood.
const FIRST_REACH_NS: i64 = 60 * SECOND_NS;

fn first_recent(table: &SegmentTable) -> u64 {
    let since_ns = table.clock().cluster_ns().unwrap_or(0).saturating_sub(FIRST_REACH_NS);
    let recent = table.visible().rev().take_while(|segment| segment.sealed_ns.max >= since_ns);
    recent.last().map_or(table.next_sequence(), |oldest| oldest.first_sequence)
}

impl<B: Backend> Engine<B> {
    pub(super) async fn roll_up_commits(&self, from: Option<u64>, until: u64) -> Result<Committed, QueryError> {
        let all_time = Window::new(&RollupQuery { until_ns: i64::MAX, operations: true, ..RollupQuery::default() })?;
        let plan = |table: &SegmentTable| {
            let from = from.unwrap_or_else(|| first_recent(table));
            let covering = table.covering_from(from, |_| true).take_while(|it| it.first_sequence < until);
            let mut segments = Vec::from_iter(covering.take(SEGMENTS_MAX + 1));
            let taken = segments.partition_point(|it| it.last_sequence < until).clamp(1, SEGMENTS_MAX);
            let next = segments.drain(taken.min(segments.len())..).next().map(|it| it.first_sequence);
            (from, segments, next.unwrap_or(table.next_sequence().min(until)), digest::first_fresh_run(table))
        };
        let attempt = || async {
            let (from, mut segments, next, first_fresh_run) = self.backend.table(plan).await?;
            let (mut outcome, window) = (Outcome::default(), Window { first_fresh_run, ..all_time.clone() });
            // Newest first, as digests are named.
            segments.reverse();
            if let Some(parted) = segments.pop_if(|it| it.first_sequence < from || it.last_sequence >= until) {
                let (rest, reached) = self.roll_up_part(parted, from..until, &window).await;
                if !rest.unread.is_empty() {
                    outcome.add_unread(&parted, rest.cause);
                } else if reached <= parted.last_sequence {
                    return Ok((rest, from..reached));
                } else {
                    outcome = rest;
                }
            }
            let task = Task(Work::Rollup(Window { reads_once: segments.len() < DIGESTED_FROM, ..window }));
            let mut read = self.backend.run(&task, segments.clone()).await;
            if !read.unread.is_empty() {
                // Some of a segment may have been added before it failed.
                segments.retain(|segment| !read.unread.contains(segment));
                outcome.unread.append(&mut read.unread);
                read = self.backend.run(&task, segments).await;
            }
            if !read.unread.is_empty() {
                return Err(unavailable(read));
            }
            outcome.merge(read);
            Ok((outcome, from..next))
        };
        let (outcome, Range { start, end: next }) = self.insist(attempt).await?;
        let unread = outcome.unread.iter().map(|it| it.first_sequence.max(start)..(it.last_sequence + 1).min(next));
        Ok(Committed { rollup: all_time.answer(&outcome.sum, None)?, next, unread: unread.collect() })
    }

    /// With the first commit that it leaves out.
    async fn roll_up_part(&self, segment: Segment, commits: Range<u64>, window: &Window) -> (Outcome, u64) {
        let (mut spans, from, end) =
            (REST_SPANS_MAX, commits.start.max(segment.first_sequence), commits.end.min(segment.last_sequence + 1));
        let (mut outcome, next) = loop {
            let task = Task(Work::Export { filter: Filter::default(), from: (from, TraceId(0)), spans });
            let outcome = self.backend.run(&task, vec![segment]).await;
            match outcome.traces.iter().map(|&(sequence, _)| sequence).max() {
                Some(cut) if outcome.spans() >= spans && cut == from => spans *= 2,
                Some(cut) if outcome.spans() >= spans => break (outcome, cut.min(end)),
                _ => break (outcome, end),
            }
        };
        let traces = outcome.traces.drain(..).filter(|&(sequence, _)| sequence < next);
        let cells = Cells::counted(&traces.map(|(_, trace)| trace).collect(), true);
        outcome.sum.cells.add_cells(&cells, &Scope::Window(window));
        (outcome, next)
    }
}
