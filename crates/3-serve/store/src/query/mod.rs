//! The logic of queries, for any [`Backend`]: picks segments, has tasks run on them, and joins the outcomes.

mod block_digest;
mod blocks;
mod cache;
mod committed;
mod digest;
mod directory;
mod export;
mod family;
mod filter;
mod keyed;
mod locator;
mod measure;
mod plan;
mod reader;
mod recount;
mod reserve;
mod row_check;
mod running;
mod sample;
mod skip_index;
mod task;
mod ties;
mod timings;

use std::cmp::Reverse;

use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_platform::MemoryBudget;
use reqpath_records::{Fingerprint, MILLISECOND_NS, Name, SECOND_NS, SpanId, Trace, TraceId};
use reqpath_traceql::{Query, Steps};
use rustc_hash::FxHashMap;

use crate::format::draft::sorted;
use crate::rollup::Window;
use crate::*;
use blocks::Tree;
use directory::Directory;
use running::RunningSums;
use task::{ANSWER_SPANS_MAX, EFFECTS_MAX, Work};

pub use blocks::{BlockStamp, Summed, round_grain_ns, settled_blocks};
pub use digest::{Warmed, digest_number};
pub use locator::{Located, RunStamp};
pub use reader::{ReadError, Reader, Source};
pub(crate) use recount::Strides;
pub use reserve::{bytes_to_reserve, memory_bytes};
pub use task::{Effort, Outcome, Task};

/// How far a root may begin outside the trace that caused it.
const LINK_SLACK_NS: i64 = 3 * SECOND_NS;
/// Nearly every link is this close, so that is tried first.
const CLOSE_SLACK_NS: i64 = 20 * MILLISECOND_NS;
/// Most searches end in the newest few segments. Each further round takes up to this many times more.
const SEARCH_SEGMENTS_MIN: usize = 4;
const SEARCH_GROWTH: usize = 12;
const ORDERED_SEGMENTS_MAX: usize = 4096;
/// Over 20 minutes of 60 nodes' commits.
const SEARCH_SEGMENTS_MAX: usize = 400_000;
/// Bounds a query's memory.
const ROUND_SEGMENTS_MAX: usize = 1 << 17;
/// A query that has missed this many segments is out of time or out of reach, and tries no further round.
const UNREAD_MAX: usize = 64;
/// Why a backend leaves segments unread when a task's time is up.
pub const OUT_OF_TIME: &str = "the query ran out of time; try a shorter range";

#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Reads a table that holds all that was published before the call.
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError>;

    /// Reads the table without catching up, if that is quicker. It may lack segments, or list some that are gone.
    fn table_at_hand<T>(&self, _read: impl FnOnce(&SegmentTable) -> T) -> Option<T> {
        None
    }

    /// Why the table cannot catch up, if that is known without trying.
    fn cut_off(&self) -> Option<String> {
        None
    }

    /// Tells this store from every other, so that it takes no other's cursor for its own.
    fn cluster(&self) -> u64 {
        0
    }

    /// How many cores work on one long task, on all nodes together.
    fn lanes(&self) -> usize {
        2
    }

    fn memory_budget(&self) -> MemoryBudget {
        MemoryBudget::default()
    }

    /// How many cells of members one sum may have.
    fn members_max(&self) -> Option<usize> {
        None
    }

    /// Calls [`Reader::locate`] for each run, where its locator is kept.
    async fn locate(&self, _keys: &[Fingerprint], runs: &[RunStamp]) -> Vec<Located> {
        vec![None; runs.len()]
    }

    /// Calls [`Task::sum_block`] for each block, where its digest is kept.
    async fn sum_blocks(&self, _task: &Task, _blocks: &[BlockStamp]) -> Summed {
        Summed::default()
    }

    /// Calls [`Task::run`] for each [batch](Task::batches), or notes it as unread. Segments that share an outcome keep their order.
    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome;
}

pub struct Engine<B> {
    backend: B,
    directory: Mutex<Directory>,
    running: futures::lock::Mutex<RunningSums>,
}

impl<B: Backend> Engine<B> {
    pub fn over(backend: B) -> Self {
        Engine { backend, directory: Mutex::default(), running: Default::default() }
    }

    pub fn backend(&self) -> &B {
        &self.backend
    }

    /// Reads all that the task wants of these runs, newest first.
    async fn run_in_rounds(&self, task: &Task, mut runs: Vec<Run>) -> Outcome {
        let mut outcome = Outcome::default();
        while !runs.is_empty() && outcome.unread.len() < UNREAD_MAX && !outcome.is_too_large {
            let mut round = Vec::new();
            task.unpack(&mut runs, &mut round, ROUND_SEGMENTS_MAX);
            outcome.merge(self.backend.run(task, round).await);
        }
        outcome.give_up(Vec::new(), &runs);
        outcome
    }

    /// Asks again if compaction took a segment away from under the first attempt.
    async fn insist<T, Attempt>(&self, attempt: impl Fn() -> Attempt) -> Result<(Outcome, T), QueryError>
    where
        Attempt: Future<Output = Result<(Outcome, T), QueryError>>,
    {
        let first = attempt().await?;
        let unread = &first.0.unread;
        let replaced =
            |table: &SegmentTable| unread.iter().any(|gone| table.starting_at(gone.first_sequence) != Some(*gone));
        let may_help = !unread.is_empty() && self.backend.cut_off().is_none();
        if may_help && self.backend.table(replaced).await == Ok(true) { attempt().await } else { Ok(first) }
    }

    async fn gather(&self, work: Work) -> Result<Outcome, QueryError> {
        let task = Task(work);
        let attempt = || async {
            let runs = self.backend.table(|table| task.select(table)).await?;
            Ok((self.run_in_rounds(&task, runs).await, ()))
        };
        Ok(self.insist(attempt).await?.0)
    }

    /// A final trace never changes, so only an absence needs a table that has caught up.
    async fn look_up(&self, ids: Vec<TraceId>) -> Result<Outcome, QueryError> {
        let (wanted, task) = (ids.len(), Task(Work::LookUp(ids)));
        if let Some(runs) = self.backend.table_at_hand(|table| task.select(table)) {
            let outcome = self.run_in_rounds(&task, runs).await;
            if outcome.traces.len() >= wanted {
                return Ok(outcome);
            }
        }
        self.gather(task.0).await
    }

    /// A node that is cut off still has final traces to give, and says what it may lack.
    async fn select_what_is_known(&self, task: &Task) -> Result<(Vec<Run>, Option<Partial>), QueryError> {
        if let Some(cause) = self.backend.cut_off()
            && let Some(runs) = self.backend.table_at_hand(|table| task.select(table))
        {
            let cause = format!("this node may be stale, as {cause}");
            return Ok((runs, Some(Partial { segments_unread: 0, cause })));
        }
        Ok((self.backend.table(|table| task.select(table)).await?, None))
    }

    /// Reads ever more segments, newest first, until the older ones cannot add to the answer.
    async fn search_in_rounds(&self, search: &Search) -> Result<(Outcome, Option<Partial>), QueryError> {
        let (limit, after, mut filter) = (search.limit, search.after, search.filter.clone());
        let task = |filter: &Filter| Task::for_search(filter, limit, after);
        let (mut runs, staleness) = self.select_what_is_known(&task(&filter)).await?;
        let mut segments = self.locate(&task(&filter), filter.plan().keys(), &mut runs).await;
        // Long requests make later segments overlap the range's end, but most traces there are in the first that do.
        let end_ns = after.map_or(i64::MAX, |after| after.start_ns).min(filter.start_ns().max);
        let remoteness = |coverage: &Coverage| (coverage.start_ns.max < end_ns, coverage.start_ns.max.abs_diff(end_ns));
        runs.sort_by_key(|run| Reverse(remoteness(&run.coverage)));
        let (mut outcome, mut segments_read) = (Outcome::default(), 0);
        while segments.len() + runs.len() > 0
            && outcome.unread.len() < UNREAD_MAX
            && segments_read < SEARCH_SEGMENTS_MAX
        {
            let (task, wanted) = (task(&filter), next_round_segments(segments_read, outcome.summaries.len(), limit));
            task.unpack(&mut runs, &mut segments, wanted);
            // Most of a long round is read whatever its order.
            if wanted < ORDERED_SEGMENTS_MAX {
                segments.sort_by_cached_key(|segment| remoteness(&segment.summary.coverage));
            }
            let rest = segments.split_off(wanted.min(segments.len()));
            let round = std::mem::replace(&mut segments, rest);
            segments_read += round.len();
            outcome.merge(self.backend.run(&task, round).await);
            filter.from_ns = filter.from_ns.max(outcome.keep_newest(limit));
            segments.retain(|segment| segment.summary.coverage.start_ns.overlaps(filter.start_ns()));
            runs.retain(|run| run.coverage.start_ns.overlaps(filter.start_ns()));
        }
        outcome.give_up(segments, &runs);
        Ok((outcome, staleness))
    }
}

/// A quarter more than should fill the page, at the rate of matches so far.
fn next_round_segments(segments_read: usize, found: usize, limit: usize) -> usize {
    let missing = limit.saturating_sub(found);
    // A full page leaves only the segments that overlap it in time.
    let needed = if missing == 0 { usize::MAX } else { segments_read * missing * 5 / (found * 4).max(1) };
    needed.min(segments_read * SEARCH_GROWTH).max(segments_read / 4).clamp(SEARCH_SEGMENTS_MIN, ROUND_SEGMENTS_MAX)
}

fn unavailable(outcome: Outcome) -> QueryError {
    outcome.shortage.map_or(QueryError::Unavailable(outcome.cause), QueryError::Memory)
}

fn check_limit(name: &str, value: usize, max: usize) -> Result<(), QueryError> {
    match (1..=max).contains(&value) {
        true => Ok(()),
        false => Err(QueryError::Invalid(format!("{name} must be from 1 to {max}, not {value}"))),
    }
}

fn widened(from_ns: i64, to_ns: i64, slack_ns: i64) -> Bounds {
    Bounds { min: from_ns.saturating_sub(slack_ns), max: to_ns.saturating_add(slack_ns) }
}

#[async_trait]
impl<B: Backend> Traces for Engine<B> {
    fn memory_budget(&self) -> MemoryBudget {
        self.backend.memory_budget()
    }

    async fn traces(&self, ids: &[TraceId]) -> Result<Vec<Trace>, QueryError> {
        check_limit("the number of traces", ids.len().max(1), SEARCH_LIMIT_MAX)?;
        let mut distinct = sorted(ids.iter().copied());
        distinct.dedup();
        let wanted = distinct.len();
        let outcome = self.look_up(distinct).await?;
        if outcome.traces.len() < wanted && outcome.spans() >= ANSWER_SPANS_MAX {
            return Err(QueryError::Invalid(format!("these traces have over {ANSWER_SPANS_MAX} spans; ask for fewer")));
        }
        if outcome.traces.len() < wanted && outcome.partial().is_some() {
            return Err(unavailable(outcome));
        }
        let mut found: FxHashMap<_, _> = outcome.traces.into_iter().map(|(_, trace)| (trace.id, trace)).collect();
        Ok(ids.iter().filter_map(|id| found.remove(id)).collect())
    }

    async fn holder(&self, span: SpanId, instance: Name, near_ns: i64) -> Result<Option<Trace>, QueryError> {
        for slack_ns in [CLOSE_SLACK_NS, LINK_SLACK_NS] {
            let active_ns = widened(near_ns, near_ns, slack_ns);
            let mut outcome = self.gather(Work::Holder { span, instance, active_ns }).await?;
            if let Some((_, trace)) = outcome.traces.pop() {
                return Ok(Some(trace));
            } else if outcome.partial().is_some() {
                return Err(unavailable(outcome));
            }
        }
        Ok(None)
    }

    async fn linked(&self, trace: &Trace) -> Result<LinkedTraces, QueryError> {
        let root = trace.root();
        let last_ns = trace.spans.iter().map(|placed| placed.last_ns()).max().unwrap_or(root.start_ns);
        let spans = sorted(trace.spans.iter().map(|placed| placed.span.id));
        let outcome =
            self.gather(Work::Effects { spans, start_ns: widened(root.start_ns, last_ns, LINK_SLACK_NS) }).await?;
        let (mut partial, spans) = (outcome.partial(), outcome.spans());
        let mut effects: Vec<Trace> = outcome.traces.into_iter().map(|(_, effect)| effect).collect();
        effects.sort_by_key(|effect| (effect.root().start_ns, effect.id));
        if effects.len() > EFFECTS_MAX || spans >= ANSWER_SPANS_MAX {
            effects.truncate(EFFECTS_MAX);
            partial.get_or_insert(Partial {
                segments_unread: 0,
                cause: format!("its effects are listed up to {EFFECTS_MAX} traces or {ANSWER_SPANS_MAX} spans"),
            });
        }
        let cause = match trace.caused_by {
            None => None,
            Some(cause) => {
                self.holder(cause.span, cause.instance.name(), root.start_ns).await.unwrap_or_else(|error| {
                    partial.get_or_insert(Partial { segments_unread: 1, cause: error.to_string() });
                    None
                })
            }
        };
        Ok(LinkedTraces { cause, effects, partial })
    }

    async fn search(&self, search: &Search) -> Result<SearchAnswer, QueryError> {
        check_limit("the limit", search.limit, SEARCH_LIMIT_MAX)?;
        let (outcome, staleness) = self.insist(|| self.search_in_rounds(search)).await?;
        let next = outcome.summaries.get(search.limit - 1).map(TraceSummary::cursor);
        Ok(SearchAnswer { partial: staleness.or(outcome.partial()), traces: outcome.summaries, next })
    }

    async fn sample(&self, filter: &Filter, limit: usize) -> Result<Sample, QueryError> {
        check_limit("the limit", limit, SEARCH_LIMIT_MAX)?;
        let (outcome, stride) = self.insist(|| self.sample_in_rounds(filter, limit)).await?;
        Ok(Sample::of(outcome, stride))
    }

    async fn measure(&self, query: &Query, steps: Steps) -> Result<Measured, QueryError> {
        self.measure_all(query, steps).await
    }

    async fn keyed(&self, query: &KeyQuery) -> Result<Keyed, QueryError> {
        check_limit("the limit", query.limit, SEARCH_LIMIT_MAX)?;
        Ok(Keyed::of(self.insist(|| self.keyed_in_rounds(query)).await?.0, query))
    }

    async fn relatives(
        &self,
        labels: &[(String, String)],
        from_ns: i64,
        until_ns: i64,
    ) -> Result<Relatives, QueryError> {
        match labels {
            [] => Ok(Relatives::default()),
            _ => self.find_relatives(labels, Bounds::between(Some(from_ns), Some(until_ns))).await,
        }
    }

    async fn services(&self, from_ns: i64, until_ns: i64) -> Result<Services, QueryError> {
        let range_ns = Bounds::between(Some(from_ns), Some(until_ns));
        let read = |table: &SegmentTable| {
            (self.directory.lock().unknown(table, range_ns), table.start_ns(), digest::first_fresh_run(table))
        };
        let ((unknown, is_cut), stored_ns, first_fresh_run) = self.backend.table(read).await?;
        let outcome = self.backend.run(&Task(Work::Operations(first_fresh_run)), unknown.clone()).await;
        let cut = || Partial { segments_unread: 0, cause: "the names in older segments are still being read".into() };
        let partial = outcome.partial().or_else(|| is_cut.then(cut));
        let mut directory = self.directory.lock();
        directory.learn(&unknown, outcome, stored_ns);
        Ok(Services { operations: directory.operations(range_ns), partial })
    }

    async fn rollup(&self, query: &RollupQuery) -> Result<Rollup, QueryError> {
        let window = Window::new(query)?.with_members_max(self.backend.members_max());
        if let Some(rollup) = self.running_sum(&window).await? {
            return Ok(rollup);
        }
        let attempt = || async {
            if !window.is_recounted() {
                let tree = self.backend.table(|table| Tree::around(table, window.start_ns())).await?;
                return Ok((self.sum_tree(&tree, &window).await, None));
            }
            let select =
                |table: &SegmentTable| (Task(Work::Rollup(window.clone())).select(table), Strides::new(table, &window));
            let (runs, strides) = self.backend.table(select).await?;
            let relatives = self.relatives(&query.labels, window.query.from_ns, window.query.until_ns).await?;
            let shortfall = strides.shortfall(&runs, relatives.partial);
            let task = Task(Work::Rollup(Window { strides, relatives: relatives.ids, ..window.clone() }));
            Ok((self.run_in_rounds(&task, runs).await, shortfall))
        };
        let (outcome, shortfall) = self.insist(attempt).await?;
        if outcome.is_too_large {
            return Ok(window.empty_answer());
        }
        window.answer(&outcome.sum, outcome.partial().or(shortfall))
    }

    async fn committed(&self, from: Option<u64>, until: u64) -> Result<crate::Committed, QueryError> {
        self.roll_up_commits(from, until).await
    }

    async fn export(&self, query: &ExportQuery) -> Result<ExportPage, QueryError> {
        check_limit("a page's spans", query.spans, EXPORT_SPANS_MAX)?;
        self.export_in_rounds(query).await
    }

    async fn time_range(&self) -> Result<Option<(i64, i64)>, QueryError> {
        let stored_ns = self.backend.table(SegmentTable::start_ns).await?;
        Ok((stored_ns.min <= stored_ns.max).then_some((stored_ns.min, stored_ns.max)))
    }
}
