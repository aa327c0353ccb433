//! The traces that hold a key: the hash of an id, or of a message.

use reqpath_records::{Fingerprint, Trace, TraceId};

use super::reader::{OpenSegment, ReadError, are_near};
use super::task::{ANSWER_SPANS_MAX, Work};
use super::{Backend, Engine, Outcome, ROUND_SEGMENTS_MAX, RunStamp, Task, UNREAD_MAX};
use crate::format::keys::keys_of;
use crate::format::rows::Selection;
use crate::{Bounds, Coverage, KeyQuery, Keyed, Partial, QueryError, Run, Segment};

/// A range with fewer is asked without locators.
const LOCATED_RUNS_MIN: usize = 2;
const FIRST_ROUND_SEGMENTS: usize = 64;

impl KeyQuery {
    pub(super) fn start_ns(&self) -> Bounds {
        Bounds::between(self.from_ns, self.until_ns)
    }

    /// The least comes first.
    fn rank(&self, start_ns: i64, id: TraceId) -> (i64, u128) {
        if self.oldest_first { (start_ns, id.0) } else { (!start_ns, !id.0) }
    }

    fn best_rank(&self, coverage: &Coverage) -> i64 {
        if self.oldest_first { coverage.start_ns.min } else { !coverage.start_ns.max }
    }

    /// Once there are enough, returns the rank that a trace must beat.
    fn keep_best(&self, outcome: &mut Outcome) -> Option<i64> {
        let rank = |trace: &Trace| self.rank(trace.root().start_ns, trace.id);
        outcome.traces.sort_by_key(|(_, trace)| rank(trace));
        let mut spans = 0;
        let fills = |(_, trace): &(u64, Trace)| {
            spans += trace.spans.len();
            spans >= ANSWER_SPANS_MAX
        };
        let room = outcome.traces.iter().position(fills).map_or(self.limit, |last| self.limit.min(last + 1));
        outcome.traces.truncate(room);
        outcome.traces.get(room - 1).map(|(_, last)| rank(last).0)
    }

    pub(super) fn is_settled(&self, coverage: &Coverage, outcome: &mut Outcome) -> bool {
        self.keep_best(outcome).is_some_and(|rank| rank < self.best_rank(coverage))
    }

    pub(super) async fn visit(&self, open: &OpenSegment<'_>, outcome: &mut Outcome) -> Result<(), ReadError> {
        let (matching, mut rows) = (open.holding(&self.keys).await?, Vec::new());
        for page in 0..open.head.rows.len() {
            if let Some(selection) = matching.in_page(page) {
                rows.extend(open.rows(page, Selection { start_ns: Some(self.start_ns()), ..selection }).await?);
            }
        }
        rows.sort_by_key(|row| self.rank(row.summary.start_ns, row.summary.id));
        // A row may hold only a stranger, so more are read until none can make the answer.
        for best in rows.chunks_mut(self.limit) {
            if self.is_settled(&best[0].summary.coverage(), outcome) {
                break;
            }
            best.sort_by_key(|row| (row.part, row.body.start));
            for near in best.chunk_by(are_near) {
                outcome.reserve_for(near)?;
                let traces = near.iter().map(|row| row.sequence).zip(open.traces(near).await?);
                outcome.traces.extend(traces.filter(|(_, trace)| keys_of(trace).any(|key| self.keys.contains(&key))));
                self.keep_best(outcome);
            }
        }
        Ok(())
    }
}

impl<B: Backend> Engine<B> {
    /// Takes out the runs that locators know, and returns those of their segments that may hold one of the keys.
    pub(super) async fn locate(&self, task: &Task, keys: &[Fingerprint], runs: &mut Vec<Run>) -> Vec<Segment> {
        let stamps = Vec::from_iter(runs.iter().filter_map(RunStamp::of));
        if keys.is_empty() || stamps.len() < LOCATED_RUNS_MIN {
            return Vec::new();
        }
        let (mut located, mut segments) = (self.backend.locate(keys, &stamps).await.into_iter(), Vec::new());
        runs.retain(|run| {
            let Some(places) = RunStamp::of(run).and_then(|_| located.next()?) else { return true };
            segments.extend(places.into_iter().filter_map(|place| run.get(place)));
            false
        });
        segments.retain(|segment| task.concerns(&segment.summary.coverage));
        segments
    }

    pub(super) async fn keyed_in_rounds(&self, query: &KeyQuery) -> Result<(Outcome, ()), QueryError> {
        let task = Task(Work::Keyed(query.clone()));
        let mut runs = self.backend.table(|table| task.select(table)).await?;
        let mut segments = self.locate(&task, &query.keys, &mut runs).await;
        runs.sort_by_key(|run| !query.best_rank(&run.coverage));
        let (mut outcome, mut wanted) = (Outcome::default(), FIRST_ROUND_SEGMENTS);
        while segments.len() + runs.len() > 0 && outcome.unread.len() < UNREAD_MAX {
            task.unpack(&mut runs, &mut segments, wanted);
            segments.sort_by_key(|segment| query.best_rank(&segment.summary.coverage));
            let rest = segments.split_off(wanted.min(segments.len()));
            outcome.merge(self.backend.run(&task, std::mem::replace(&mut segments, rest)).await);
            if let Some(rank) = query.keep_best(&mut outcome) {
                segments.retain(|segment| query.best_rank(&segment.summary.coverage) <= rank);
                runs.retain(|run| query.best_rank(&run.coverage) <= rank);
            }
            wanted = ROUND_SEGMENTS_MAX.min(wanted * 8);
        }
        outcome.give_up(segments, &runs);
        Ok((outcome, ()))
    }
}

impl Keyed {
    pub(super) fn of(outcome: Outcome, query: &KeyQuery) -> Self {
        let is_cut = outcome.traces.len() < query.limit && outcome.spans() >= ANSWER_SPANS_MAX;
        let cut = || Partial { segments_unread: 0, cause: format!("traces are listed up to {ANSWER_SPANS_MAX} spans") };
        let partial = outcome.partial().or_else(|| is_cut.then(cut));
        Keyed { traces: outcome.traces.into_iter().map(|(_, trace)| trace).collect(), partial }
    }
}
