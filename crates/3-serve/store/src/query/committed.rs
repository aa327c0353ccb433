//! Roll-ups in the order of commits, for counters that take each span once however late it comes.

use reqpath_records::{SECOND_NS, TraceId};

use super::task::Work;
use super::{Backend, Engine, Outcome, Task, digest, unavailable};
use crate::rollup::{Cells, Scope, Window};
use crate::{Filter, QueryError, Rollup, RollupQuery, Segment, SegmentTable, TraceSummary};

const SEGMENTS_MAX: usize = 4_096;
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
    pub(super) async fn roll_up_commits(&self, from: Option<u64>) -> Result<(Rollup, u64), QueryError> {
        let all_time = Window::new(&RollupQuery { until_ns: i64::MAX, operations: true, ..RollupQuery::default() })?;
        let plan = |table: &SegmentTable| {
            let from = from.unwrap_or_else(|| first_recent(table));
            let mut segments = Vec::from_iter(table.covering_from(from, |_| true).take(SEGMENTS_MAX + 1));
            let next = segments.drain(SEGMENTS_MAX.min(segments.len())..).next().map(|it| it.first_sequence);
            (from, segments, next.unwrap_or(table.next_sequence()), digest::first_fresh_run(table))
        };
        let attempt = || async {
            let (from, mut segments, next, first_fresh_run) = self.backend.table(plan).await?;
            let (mut outcome, window) = (Outcome::default(), Window { first_fresh_run, ..all_time.clone() });
            // Newest first, as digests are named.
            segments.reverse();
            if let Some(parted) = segments.pop_if(|oldest| oldest.first_sequence < from) {
                let (rest, reached) = self.roll_up_rest(parted, from, &window).await;
                if reached <= parted.last_sequence {
                    return Ok((rest, reached));
                }
                outcome = rest;
            }
            outcome.merge(self.backend.run(&Task(Work::Rollup(window)), segments).await);
            Ok((outcome, next))
        };
        match self.insist(attempt).await? {
            (outcome, next) if outcome.unread.is_empty() => Ok((all_time.answer(&outcome.cells, None), next)),
            (outcome, _) => Err(unavailable(outcome)),
        }
    }

    /// With the first commit that it leaves out.
    async fn roll_up_rest(&self, segment: Segment, from: u64, window: &Window) -> (Outcome, u64) {
        let (mut spans, end) = (REST_SPANS_MAX, segment.last_sequence + 1);
        let (mut outcome, next) = loop {
            let task = Task(Work::Export { filter: Filter::default(), from: (from, TraceId(0)), spans });
            let outcome = self.backend.run(&task, vec![segment]).await;
            match outcome.traces.iter().map(|&(sequence, _)| sequence).max() {
                Some(cut) if outcome.spans() >= spans && cut == from => spans *= 2,
                Some(cut) if outcome.spans() >= spans => break (outcome, cut),
                _ => break (outcome, end),
            }
        };
        let mut cells = Cells::default();
        for (_, trace) in outcome.traces.drain(..).filter(|&(sequence, _)| sequence < next) {
            cells.add(&trace, &TraceSummary::of(&trace));
        }
        outcome.cells.add_cells(&cells, &Scope::Window(window));
        (outcome, next)
    }
}
