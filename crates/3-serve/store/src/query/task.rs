//! The share of a query that runs where the segments are.

use std::cmp::Reverse;

use reqpath_platform::{Reservation, Shortage, question};
use reqpath_records::{Name, SpanId, Trace, TraceId};
use reqpath_traceql::{Detail, Tallies};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::digest::digestible_batches;
use super::measure::Measurement;
use super::plan::{Clause, Plan};
use super::reader::{OpenSegment, ReadError, Reader, RowSet, are_near};
use super::skip_index::Probe;
use super::ties::{TieQuery, Ties};
use crate::format::draft::sorted;
use crate::format::index::{Field, Term, Terms};
use crate::format::rows::{Row, Selection};
use crate::rollup::{Cells, Summands, Window};
use crate::{
    Bounds, Coverage, Filter, KeyQuery, Operation, Partial, Run, SearchCursor, Segment, SegmentTable, TraceSummary,
};

/// A trace's effects are listed up to this many.
pub(super) const EFFECTS_MAX: usize = 1_000;
/// No further trace joins an answer that has this many spans.
pub(super) const ANSWER_SPANS_MAX: usize = 500_000;
/// Traces that may not be wanted are decoded before that is known.
const DECODED_SPANS_MAX: usize = 10_000;
const CHECKED_AT_ONCE_MIN: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task(pub(super) Work);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Work {
    /// The ids are sorted.
    LookUp(Vec<TraceId>),
    /// The traces caused by one of these sorted spans.
    Effects {
        spans: Vec<SpanId>,
        start_ns: Bounds,
    },
    /// The trace that holds a span, among those that were running in this time.
    Holder {
        span: SpanId,
        instance: Name,
        active_ns: Bounds,
    },
    Search {
        filter: Filter,
        limit: usize,
        after: Option<SearchCursor>,
    },
    Export {
        filter: Filter,
        /// The first sequence number and id to give out.
        from: (u64, TraceId),
        spans: usize,
    },
    Rollup(Window),
    /// With the table's first run that may still lack its digest.
    Operations(u64),
    Keyed(KeyQuery),
    Ties(TieQuery),
    Measure(Box<Measurement>),
    /// Nodes of level 3 drew before they checked labels. They refuse this name, so another node takes the task.
    #[serde(rename = "CheckedSample")]
    Sample {
        filter: Filter,
        limit: usize,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    LookUp,
    /// Mostly waits for reads, and may stop early.
    Scan,
    /// Keeps a core busy through all of its segments.
    Sum,
    /// The same for a few minutes, such as the present, which must not wait for the sums of days.
    ShortSum,
    /// A TraceQL search. It is as quick as a scan if an index serves it.
    Query,
    /// A TraceQL metric, which is as heavy as a sum.
    Metric,
}

/// What a task found in some segments.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    /// Each with its sequence number.
    #[serde(with = "crate::format::travelling")]
    pub(super) traces: Vec<(u64, Trace)>,
    /// Newest first, and no more than the search's limit.
    pub(super) summaries: Vec<TraceSummary>,
    /// How many a sample was drawn from.
    #[serde(default)]
    pub(super) passed: u64,
    #[serde(rename = "cells")]
    pub(crate) sum: Summands,
    /// The sum had more members than its window allows, and was dropped.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_too_large: bool,
    #[serde(default)]
    pub(super) ties: Vec<Ties>,
    #[serde(default, skip_serializing_if = "Tallies::is_empty")]
    pub(super) tallies: Tallies,
    /// What the tallies cost, roughly: in segments and dictionaries that were opened, and in rows and spans.
    #[serde(default)]
    pub(super) opening_ns: u64,
    #[serde(default)]
    pub(super) reading_ns: u64,
    /// Each with the times of the segments that have it.
    pub(super) operations: FxHashMap<Operation, Bounds>,
    /// The segments that could not be read, and why.
    pub(super) unread: Vec<Segment>,
    pub(super) cause: String,
    /// Why some are unread, or the tallies have overflowed, if that was for want of memory.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) shortage: Option<Shortage>,
    #[serde(skip)]
    pub(super) memory: Reservation,
}

impl TraceSummary {
    pub(super) fn cursor(&self) -> SearchCursor {
        SearchCursor { start_ns: self.start_ns, id: self.id }
    }
}

impl Outcome {
    pub fn add_unread(&mut self, segment: &Segment, cause: impl ToString) {
        self.unread.push(*segment);
        self.cause = cause.to_string();
    }

    /// Notes a few of the segments that a query gives up on, which is enough to make it partial.
    pub(super) fn give_up(&mut self, segments: Vec<Segment>, runs: &[Run]) {
        if self.unread.is_empty() {
            self.cause = "there are too many to read; try a shorter range".into();
        }
        self.unread.extend(segments.into_iter().chain(runs.last().into_iter().flat_map(Run::segments)));
    }

    pub fn segments_unread(&self) -> usize {
        self.unread.len()
    }

    pub fn merge(&mut self, other: Outcome) {
        self.traces.extend(other.traces);
        self.summaries.extend(other.summaries);
        self.passed += other.passed;
        self.sum.merge(other.sum);
        self.is_too_large |= other.is_too_large;
        self.ties.extend(other.ties);
        self.tallies.merge(other.tallies);
        (self.opening_ns, self.reading_ns) = (self.opening_ns + other.opening_ns, self.reading_ns + other.reading_ns);
        other.operations.into_iter().for_each(|(operation, seen_ns)| self.add_operation(operation, seen_ns));
        if !other.unread.is_empty() {
            self.unread.extend(other.unread);
            self.cause = other.cause;
        }
        self.shortage = self.shortage.max(other.shortage);
        self.memory.absorb(other.memory);
        self.release_spare_memory();
    }

    fn add_operation(&mut self, operation: Operation, seen_ns: Bounds) {
        let known_ns = self.operations.entry(operation).or_default();
        *known_ns = known_ns.union(seen_ns);
    }

    /// Keeps the newest summaries. Once there are enough, returns the time before which no trace can join them.
    pub(super) fn keep_newest(&mut self, limit: usize) -> Option<i64> {
        self.summaries.sort_by_key(|summary| Reverse(summary.cursor()));
        self.summaries.truncate(limit);
        self.summaries.get(limit.checked_sub(1)?).map(|oldest| oldest.start_ns)
    }

    pub(super) fn partial(&self) -> Option<Partial> {
        (!self.unread.is_empty())
            .then(|| Partial { segments_unread: self.unread.len() as u64, cause: self.cause.clone() })
    }

    pub(super) fn spans(&self) -> usize {
        self.traces.iter().map(|(_, trace)| trace.spans.len()).sum()
    }
}

fn causes(spans: &[SpanId]) -> Vec<Terms> {
    sorted(spans.iter().map(|&span| Term::cause(span))).into_iter().map(Term::alone).collect()
}

impl Task {
    pub(crate) fn for_search(filter: &Filter, limit: usize, after: Option<SearchCursor>) -> Self {
        Task(Work::Search { filter: filter.clone(), limit, after })
    }

    pub fn effort(&self) -> Effort {
        match &self.0 {
            Work::LookUp(ids) if ids.len() == 1 => Effort::LookUp,
            Work::Rollup(window) if window.is_short() => Effort::ShortSum,
            Work::Rollup(_) | Work::Operations(_) => Effort::Sum,
            Work::Measure(_) => Effort::Metric,
            Work::Search { filter: Filter { query: Some(_), .. }, .. } => Effort::Query,
            _ => Effort::Scan,
        }
    }

    /// For a node with less memory than the one that asks. One of the earlier release sets no limit, and knows of none.
    pub fn lower_members_max(&mut self, members_max: usize) {
        if let Work::Rollup(window) = &mut self.0 {
            window.members_max = window.members_max.map(|asked| asked.min(members_max));
        }
    }

    /// Drops a sum that has grown past its limit.
    pub fn keep_within_limit(&self, outcome: &mut Outcome) {
        if matches!(&self.0, Work::Rollup(window) if outcome.is_too_large || outcome.sum.cells.is_too_large_for(window))
        {
            (outcome.sum, outcome.is_too_large) = (Summands::default(), true);
        }
    }

    /// Whether it gives nearly every trace that it reads. Those are ten times smaller before they are decoded.
    pub fn gives_all(&self) -> bool {
        let narrows = |plan: Plan| !plan.clauses.is_empty() || plan.detail.is_some();
        matches!(&self.0, Work::Export { filter, .. } if filter.query.is_none() && !narrows(filter.plan()))
    }

    /// Whether a segment or a page that covers this much can matter.
    pub(super) fn concerns(&self, coverage: &Coverage) -> bool {
        match &self.0 {
            Work::LookUp(ids) => {
                let from = ids.partition_point(|id| id.assembled_ns() < coverage.assembled_ns.min);
                let mut in_time = ids[from..].iter().take_while(|id| id.assembled_ns() <= coverage.assembled_ns.max);
                in_time.any(|&id| coverage.may_hold(id))
            }
            Work::Effects { start_ns, .. } => coverage.start_ns.overlaps(*start_ns),
            Work::Holder { active_ns, .. } => coverage.active_ns().overlaps(*active_ns),
            Work::Search { filter, after, .. } => {
                coverage.start_ns.overlaps(filter.start_ns())
                    && after.is_none_or(|after| coverage.start_ns.min <= after.start_ns)
            }
            Work::Export { filter, .. } | Work::Sample { filter, .. } => coverage.start_ns.overlaps(filter.start_ns()),
            Work::Rollup(window) => coverage.start_ns.overlaps(window.start_ns()),
            Work::Keyed(query) => coverage.start_ns.overlaps(query.start_ns()),
            Work::Ties(query) => query.concerns(coverage),
            Work::Measure(measurement) => measurement.concerns(coverage),
            Work::Operations(_) => true,
        }
    }

    /// The table's runs that it must look into, oldest first.
    pub(super) fn select(&self, table: &SegmentTable) -> Vec<Run> {
        table.runs().filter(|run| self.concerns(&run.coverage)).cloned().collect()
    }

    /// Takes runs from the end until there are so many segments to read, and adds those newest first. A roll-up reads
    /// whole runs, which have digests.
    pub(super) fn unpack(&self, runs: &mut Vec<Run>, segments: &mut Vec<Segment>, count: usize) {
        let is_wanted = |segment: &Segment| match &self.0 {
            Work::Rollup(window) if !window.is_recounted() => true,
            Work::Rollup(window) if !window.strides.reads(segment) => false,
            Work::Measure(measurement) => measurement.reads(segment),
            // What thinning has left would pass for all.
            Work::Sample { .. } if segment.thinned_at.is_some() => false,
            _ => self.concerns(&segment.summary.coverage),
        };
        while segments.len() < count
            && let Some(run) = runs.pop()
        {
            segments.extend(run.segments().rev().filter(is_wanted));
        }
    }

    /// Leaves out the segments that this reader knows to hold nothing for it.
    pub fn sift(&self, reader: &Reader, segments: &[Segment]) -> Vec<Segment> {
        let plan = match &self.0 {
            Work::Search { filter, .. } | Work::Export { filter, .. } | Work::Sample { filter, .. } => filter.plan(),
            Work::Measure(measurement) => measurement.plan(),
            Work::Effects { spans, .. } => {
                let mut plan = Filter::default().plan();
                plan.clauses.push(Clause::of_terms(causes(spans), 0));
                plan
            }
            _ => return segments.to_vec(),
        };
        reader.sift(segments, &Probe::new(&plan))
    }

    /// Cuts segments into the batches that `run` takes. Each is one segment, or a run that is read through a digest.
    pub fn batches<'a>(&self, segments: &'a [Segment]) -> Vec<&'a [Segment]> {
        match &self.0 {
            Work::Rollup(window) if !window.is_recounted() && !window.reads_once => {
                digestible_batches(segments, window.first_fresh_run)
            }
            &Work::Operations(first_fresh_run) => digestible_batches(segments, first_fresh_run),
            _ => segments.chunks(1).collect(),
        }
    }

    /// Adds what a batch holds to the outcome, or notes there what could not be read.
    pub async fn run(&self, reader: &Reader, batch: &[Segment], outcome: &mut Outcome) {
        if outcome.is_too_large || batch.len() > 1 && self.sum(reader, batch, outcome).await.is_ok() {
            return self.keep_within_limit(outcome);
        }
        for segment in batch {
            if self.concerns(&segment.summary.coverage) && !self.is_settled(segment, outcome) {
                let visited =
                    if outcome.shortage.is_none() { self.visit(reader, segment, outcome).await } else { Ok(()) };
                if let Some(shortage) = outcome.shortage {
                    outcome.add_unread(segment, shortage);
                } else if let Err(cause) = visited {
                    outcome.add_unread(segment, format_args!("blob {}: {cause}", segment.blob));
                }
            }
            self.keep_within_limit(outcome);
        }
    }

    pub async fn run_all(&self, reader: &Reader, segments: &[Segment]) -> Outcome {
        let mut outcome = Outcome::within(question::reservation().unwrap_or_default());
        for batch in self.batches(&self.sift(reader, segments)) {
            self.run(reader, batch, &mut outcome).await;
        }
        outcome
    }

    /// Whether the outcome has all that it needs without this segment.
    pub fn is_settled(&self, segment: &Segment, outcome: &mut Outcome) -> bool {
        match &self.0 {
            Work::LookUp(ids) => outcome.traces.len() >= ids.len() || self.spans_left(outcome) == 0,
            Work::Effects { .. } => outcome.traces.len() > EFFECTS_MAX || self.spans_left(outcome) == 0,
            Work::Holder { .. } => !outcome.traces.is_empty(),
            Work::Search { limit, .. } => outcome.keep_newest(*limit) > Some(segment.summary.coverage.start_ns.max),
            Work::Keyed(query) => query.is_settled(&segment.summary.coverage, outcome),
            Work::Export { .. } => self.spans_left(outcome) == 0,
            Work::Measure(_) => outcome.tallies.has_overflowed(),
            Work::Rollup(_) => outcome.is_too_large,
            Work::Operations(_) | Work::Sample { .. } | Work::Ties(_) => false,
        }
    }

    fn spans_left(&self, outcome: &Outcome) -> usize {
        let spans_max = if let Work::Export { spans, .. } = self.0 { spans } else { ANSWER_SPANS_MAX };
        spans_max.saturating_sub(outcome.spans())
    }

    async fn visit(&self, reader: &Reader, segment: &Segment, outcome: &mut Outcome) -> Result<(), ReadError> {
        let open = &reader.open(segment).await?;
        match &self.0 {
            Work::LookUp(_) => self.fetch(open, open.matching(&[]).await?, outcome, |_| true, |_| true).await,
            Work::Effects { spans, .. } => {
                let is_effect =
                    |trace: &Trace| trace.caused_by.is_some_and(|cause| spans.binary_search(&cause.span).is_ok());
                self.fetch(open, open.matching(&[causes(spans)]).await?, outcome, |_| true, is_effect).await
            }
            Work::Holder { span, instance, .. } => {
                let terms = vec![Term::new(Field::Instance, instance.stable_hash()).alone()];
                let holds = |trace: &Trace| trace.spans.iter().any(|placed| placed.span.id == *span);
                self.fetch(
                    open,
                    open.matching(&[terms]).await?,
                    outcome,
                    |row| self.concerns(&row.summary.coverage()),
                    holds,
                )
                .await
            }
            Work::Export { filter, from, .. } => {
                let plan = filter.plan();
                let wanted = |row: &Row| (row.sequence, row.summary.id) >= *from && plan.admits(&row.summary);
                self.fetch(open, open.passing(&plan).await?, outcome, wanted, |it| plan.admits_spans(it)).await
            }
            Work::Keyed(query) => query.visit(open, outcome).await,
            Work::Ties(query) => query.visit(open, &mut outcome.ties).await,
            Work::Sample { filter, limit } => self.sample(open, &filter.plan(), *limit, outcome).await,
            Work::Measure(measurement) => measurement.visit(open, outcome).await,
            Work::Rollup(window) if window.is_recounted() => window.recount(open, &mut outcome.sum.cells).await,
            Work::Search { filter, limit, after } => self.search(open, &filter.plan(), *limit, *after, outcome).await,
            Work::Rollup(_) | Work::Operations(_) => self.sum(reader, &[*segment], outcome).await,
        }
    }

    /// Adds the roll-ups or the operations. If a digest fails, nothing of it is added.
    async fn sum(&self, reader: &Reader, batch: &[Segment], outcome: &mut Outcome) -> Result<(), ReadError> {
        match (&self.0, batch) {
            (Work::Rollup(window), [_]) => reader.roll_up(batch, window, &mut outcome.sum.cells).await?,
            (Work::Rollup(window), _) => {
                let mut cells = Cells::default();
                reader.roll_up(batch, window, &mut cells).await?;
                outcome.sum.cells.merge(cells);
            }
            _ => {
                let seen_ns = batch.iter().fold(Bounds::default(), |all, it| all.union(it.summary.coverage.start_ns));
                reader.operations(batch).await?.into_iter().for_each(|it| outcome.add_operation(it, seen_ns));
            }
        }
        Ok(())
    }

    /// Adds the traces that pass the index, the check of their rows and the check of their spans, in order.
    async fn fetch(
        &self,
        open: &OpenSegment<'_>,
        matching: RowSet,
        outcome: &mut Outcome,
        wants_row: impl Fn(&Row) -> bool,
        wants_trace: impl Fn(&Trace) -> bool,
    ) -> Result<(), ReadError> {
        for (number, page) in open.head.rows.iter().enumerate() {
            let last = (page.last.0.max(open.segment.first_sequence), page.last.1);
            let exported = matches!(&self.0, Work::Export { from, .. } if last < *from);
            let selection = (!exported && self.concerns(&page.coverage)).then(|| matching.in_page(number));
            let Some(selection) = selection.flatten() else { continue };
            if self.is_settled(open.segment, outcome) {
                break;
            }
            let ids = if let Work::LookUp(ids) = &self.0 { Some(&ids[..]) } else { None };
            let mut rows = match &self.0 {
                Work::Export { filter, .. } => {
                    let start_ns = Some(filter.start_ns());
                    open.rows_for(&filter.plan(), number, Selection { start_ns, ..selection }).await?
                }
                _ => open.rows(number, Selection { ids, ..selection }).await?,
            };
            rows.retain(&wants_row);
            let mut rows = &rows[..];
            // Each read's traces are added at once, so they count even if the task runs out of time before the next.
            while let Some(near) = rows.chunk_by(are_near).next()
                && !self.is_settled(open.segment, outcome)
            {
                let mut spans_left = self.spans_left(outcome).min(DECODED_SPANS_MAX) as i64;
                let fills = |row: &Row| {
                    spans_left -= i64::from(row.summary.spans);
                    spans_left <= 0
                };
                let taken = near.split_inclusive(fills).next().unwrap_or(near);
                outcome.reserve_for(taken)?;
                let traces = taken.iter().map(|row| row.sequence).zip(open.traces(taken).await?);
                outcome.traces.extend(traces.filter(|(_, trace)| wants_trace(trace)));
                rows = &rows[taken.len()..];
            }
        }
        Ok(())
    }

    async fn sample(
        &self,
        open: &OpenSegment<'_>,
        plan: &Plan,
        limit: usize,
        outcome: &mut Outcome,
    ) -> Result<(), ReadError> {
        let passing = open.passing(plan).await?;
        for (number, page) in open.head.rows.iter().enumerate() {
            let Some(selection) = passing.in_page(number).filter(|_| self.concerns(&page.coverage)) else { continue };
            let mut rows =
                open.rows_for(plan, number, Selection { start_ns: Some(plan.start_ns), ..selection }).await?;
            rows.retain(|row| plan.admits(&row.summary));
            if plan.detail.is_some() {
                rows.retain(|row| outcome.may_draw(&row.summary, limit));
                rows = admitted(open, plan, rows).await?;
            }
            outcome.offer_to_sample(rows.into_iter().map(|row| row.summary), limit);
        }
        Ok(())
    }

    async fn search(
        &self,
        open: &OpenSegment<'_>,
        plan: &Plan,
        limit: usize,
        after: Option<SearchCursor>,
        outcome: &mut Outcome,
    ) -> Result<(), ReadError> {
        let mut unproven = open.passing(plan).await?;
        let proven = match &plan.proof {
            Some(proof) => unproven.split_off(open.meeting_all(proof).await?),
            None => open.no_rows(),
        };
        let pages = open.head.rows.iter().enumerate().filter(|(_, page)| self.concerns(&page.coverage));
        let mut pages = Vec::from_iter(pages.flat_map(|(number, page)| {
            [(&proven, false), (&unproven, plan.detail.is_some())].into_iter().filter_map(move |(rows, reads_spans)| {
                Some((page.coverage.start_ns.max, number, rows.in_page(number)?, reads_spans))
            })
        }));
        pages.sort_by_key(|&(newest_ns, ..)| Reverse(newest_ns));
        let Bounds { min, max } = plan.start_ns;
        let (mut oldest_ns, max) = (outcome.keep_newest(limit), after.map_or(max, |after| max.min(after.start_ns)));
        for (newest_ns, number, selection, reads_spans) in pages {
            if oldest_ns > Some(newest_ns) {
                break;
            }
            let start_ns = Some(Bounds { min: oldest_ns.map_or(min, |oldest_ns| min.max(oldest_ns)), max });
            let mut rows = open.rows_for(plan, number, Selection { start_ns, ..selection }).await?;
            rows.retain(|row| plan.admits(&row.summary) && after.is_none_or(|after| row.summary.cursor() < after));
            if reads_spans {
                rows = newest_admitted(open, plan, rows, limit).await?;
            }
            if !rows.is_empty() {
                outcome.summaries.extend(rows.into_iter().map(|row| row.summary));
                oldest_ns = outcome.keep_newest(limit);
            }
        }
        Ok(())
    }
}

/// Decodes few more traces than it takes to find so many.
async fn newest_admitted(
    open: &OpenSegment<'_>,
    plan: &Plan,
    mut rows: Vec<Row>,
    limit: usize,
) -> Result<Vec<Row>, ReadError> {
    rows.sort_by_key(|row| row.summary.cursor());
    let (mut found, mut count) = (Vec::new(), limit.max(CHECKED_AT_ONCE_MIN));
    while !rows.is_empty() && found.len() < limit {
        let newest = rows.split_off(rows.len().saturating_sub(count));
        found.extend(admitted(open, plan, newest).await?);
        // The newest lie all over the page, so each turn reads most of its bodies.
        count *= 8;
    }
    Ok(found)
}

/// The rows whose traces pass the check of their spans.
async fn admitted(open: &OpenSegment<'_>, plan: &Plan, mut rows: Vec<Row>) -> Result<Vec<Row>, ReadError> {
    rows.sort_by_key(|row| (row.part, row.body.start));
    let mut admitted = Vec::new();
    let check = |row: &Row, trace: &Trace| admitted.extend(plan.admits_spans(trace).then(|| row.clone()));
    open.visit(&rows, plan.detail.unwrap_or(Detail::Whole), check).await?;
    Ok(admitted)
}
