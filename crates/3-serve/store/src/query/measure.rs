//! A query's metric. It is exact if the traces that may match are few, and otherwise made from an even sample.
//!
//! How many may match is not known beforehand, so a small first round finds out what the whole would cost.

use reqpath_platform::Shortage;
use reqpath_records::SECOND_NS;
use reqpath_traceql::{Detail, Function, Metric, Query, Sampling, Spans, Steps, Tree};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::plan::Plan;
use super::reader::{OpenSegment, ReadError};
use super::task::Work;
use super::timings::sole_service;
use super::{Backend, Engine, OUT_OF_TIME, Outcome, Task};
use crate::format::head::{Part, TimingsPage};
use crate::format::rows::{ROWS_PER_PAGE, Selection};
use crate::{Bounds, Coverage, Measured, QueryError, Run, Segment};

/// What each lane of the cluster may spend on one query before it samples.
const LANE_BUDGET_NS: u64 = 400_000_000;
/// A query that must not sample runs in rounds of so many budgets, which stay well inside a task's time.
const ROUND_BUDGETS: u64 = 3;
const ROUNDS_MAX: u64 = 10;
/// A sample that ran out of time on busy nodes is drawn again, so many times smaller.
const SECOND_TRY_STRIDE: u64 = 8;
const THIN_SHARE: u64 = 8;
const PILOT_PIECES: u64 = 48;
const PILOT_SPANS: u64 = 300_000;
/// With fewer, a step's count would swing with the sizes of its pieces.
const PIECES_PER_STEP_MIN: u64 = 16;

// What work costs, roughly. It is counted and not timed, so the same question draws the same sample.
const SEGMENT_NS: u64 = 100_000;
const DICTIONARY_BYTE_NS: u64 = 20;
const ROW_NS: u64 = 150;
const TIMINGS_NS: u64 = 100_000;
const TIMINGS_BYTE_NS: u64 = 12;

fn span_ns(detail: Detail, metric: &Metric) -> u64 {
    match detail {
        _ if matches!(metric.function, Function::Compare { .. }) => 2_000,
        Detail::Root => 0,
        Detail::Outline => 120,
        Detail::Whole => 300,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Measurement {
    spans: Spans,
    metric: Metric,
    steps: Steps,
    draw: Draw,
    timings: Timings,
}

/// What is done with a part whose timings answer the query.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Timings {
    Read,
    /// The first round only counts what they would cost.
    Priced,
    /// Its spans are read like any others, as a sample of a stated size needs.
    Unused,
}

/// One in so many pieces is read, and one in `rows` of their rows. A piece is a commit, or a page of a merged segment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Draw {
    pieces: u64,
    rows: u64,
}

/// Of the segments whose traces end within the steps.
#[derive(Default)]
struct Size {
    segments: u64,
    pieces: u64,
    spans: u64,
}

/// One of each `stride` neighbours. Taking the first would take the same node's commit every time.
fn is_drawn(number: u64, stride: u64, seed: u64) -> bool {
    stride <= 1 || number % stride == xxh3_64_with_seed(&(number / stride).to_le_bytes(), seed) % stride
}

impl Draw {
    const ALL: Draw = Draw { pieces: 1, rows: 1 };

    /// It skips whole pieces as far as it may, since each costs much before its first trace.
    fn of(one_in: u64, size: &Size, pieces_min: u64) -> Self {
        let rows = one_in.max(1).div_ceil((size.pieces / pieces_min).max(1));
        Draw { pieces: one_in.max(1).div_ceil(rows), rows }
    }

    fn one_in(self) -> u64 {
        self.pieces * self.rows
    }

    /// A bit for each row of a page that is drawn. They are neighbours, so their bodies are read at once.
    fn places(self, segment: &Segment, page: usize) -> Option<[u8; ROWS_PER_PAGE / 8]> {
        let seed = segment.first_sequence;
        if segment.level > 0 && !is_drawn(page as u64, self.pieces, seed) {
            return None;
        }
        let count = segment.summary.traces.saturating_sub((page * ROWS_PER_PAGE) as u64).min(ROWS_PER_PAGE as u64);
        let (stretch, mut places) = (xxh3_64_with_seed(&page.to_le_bytes(), !seed) % self.rows, [0; _]);
        for place in (stretch * count).div_ceil(self.rows)..((stretch + 1) * count).div_ceil(self.rows) {
            places[place as usize / 8] |= 1 << (place % 8);
        }
        Some(places)
    }
}

impl Measurement {
    fn times_ns(&self) -> Bounds {
        Bounds::between(Some(self.steps.from_ns), Some(self.steps.until_ns))
    }

    /// A span counts by its own start, which may be long after its root's.
    pub fn concerns(&self, coverage: &Coverage) -> bool {
        coverage.active_ns().overlaps(self.times_ns())
    }

    pub fn reads(&self, segment: &Segment) -> bool {
        self.concerns(&segment.summary.coverage)
            && (segment.level > 0 || is_drawn(segment.first_sequence, self.draw.pieces, 0))
    }

    pub fn plan(&self) -> Plan {
        Plan::new(self.spans.clone(), Bounds::between(None, Some(self.steps.until_ns)))
    }

    fn size(&self, runs: &[Run]) -> Size {
        let segments = runs.iter().flat_map(Run::segments).filter(|it| self.concerns(&it.summary.coverage));
        segments.fold(Size::default(), |size, Segment { summary, level, .. }| {
            let pieces = if level > 0 { summary.traces.div_ceil(ROWS_PER_PAGE as u64) } else { 1 };
            // A segment that reaches back by one long request adds next to nothing to a sample.
            let pieces = if summary.coverage.end_ns.overlaps(self.times_ns()) { pieces } else { 0 };
            Size { segments: size.segments + 1, pieces: size.pieces + pieces, spans: size.spans + summary.spans }
        })
    }

    pub async fn visit(&self, open: &OpenSegment<'_>, outcome: &mut Outcome) -> Result<(), ReadError> {
        outcome.opening_ns += SEGMENT_NS;
        let timed = Vec::from_iter(open.head.parts.iter().map(|part| self.timings_of(part)));
        // Timings are drawn by whole parts, at the rate that the choice of segments has left.
        let pieces = if open.segment.level == 0 { self.draw.pieces } else { 1 };
        let (first, stride) = (open.segment.first_sequence / pieces, self.draw.one_in() / pieces);
        for (number, page) in (first..).zip(&timed).filter_map(|(number, page)| Some((number, (*page)?))) {
            let is_narrow = sole_service(&self.spans).is_some() || self.spans.sees_only_root();
            let bytes = if is_narrow { 0 } else { page.timings.end - page.timings.start };
            outcome.reading_ns += (TIMINGS_NS + bytes * TIMINGS_BYTE_NS) / stride;
            let last_ns = page.start_ns.max.saturating_add(SECOND_NS);
            let is_in_time = Bounds { max: last_ns, ..page.start_ns }.overlaps(self.times_ns());
            if self.timings == Timings::Read && is_in_time && is_drawn(number, stride, 1) {
                open.tally_timings(page, (&self.spans, &self.metric, self.steps), &mut outcome.tallies).await?;
                outcome.reserve_for_tallies();
            }
        }
        match timed.iter().all(Option::is_some) {
            true => Ok(()),
            false => self.scan(open, |part| timed.get(part as usize).is_none_or(Option::is_none), outcome).await,
        }
    }

    fn timings_of<'a>(&self, part: &'a Part) -> Option<&'a TimingsPage> {
        let page = part.timings.as_ref().filter(|_| self.timings != Timings::Unused)?;
        (!self.steps.splits_a_second(page.start_ns.min, page.start_ns.max)).then_some(page)
    }

    async fn scan(
        &self,
        open: &OpenSegment<'_>,
        reads_part: impl Fn(u32) -> bool,
        outcome: &mut Outcome,
    ) -> Result<(), ReadError> {
        let (plan, Measurement { spans, metric, steps, draw, .. }) = (self.plan(), self);
        let (detail, rests_on_links) = (metric.detail(spans), metric.rests_on_links(spans));
        let (passing, mut cost_ns, mut last_part) = (open.passing(&plan).await?, 0, None);
        for (number, _) in open.head.rows.iter().enumerate().filter(|(_, page)| self.concerns(&page.coverage)) {
            let Some((passing, mut places)) = passing.in_page(number).zip(draw.places(open.segment, number)) else {
                continue;
            };
            places.iter_mut().zip(passing.places.unwrap_or_default()).for_each(|(drawn, passes)| *drawn &= passes);
            let mut rows = open.rows_for(&plan, number, Selection { places: Some(&places), ..passing }).await?;
            cost_ns += rows.len() as u64 * ROW_NS;
            rows.retain(|row| {
                reads_part(row.part) && plan.admits(&row.summary) && self.concerns(&row.summary.coverage())
            });
            for (row, detail) in rows.iter().map(|row| (row, row.detail_for(detail))) {
                cost_ns += u64::from(row.summary.spans) * span_ns(detail, metric);
                if detail > Detail::Root && last_part.replace(row.part) != Some(row.part) {
                    let extent = &open.head.part(row.part)?.dictionary;
                    outcome.opening_ns += extent.end.saturating_sub(extent.start) * DICTIONARY_BYTE_NS;
                }
            }
            let tally = |_: &_, trace: &_| {
                outcome.tallies.add(spans, metric, *steps, &Tree::new(trace), rests_on_links);
                outcome.reserve_for_tallies();
            };
            open.visit(&rows, detail, tally).await?;
            if outcome.tallies.has_overflowed() {
                break;
            }
        }
        outcome.reading_ns += cost_ns;
        Ok(())
    }
}

impl<B: Backend> Engine<B> {
    pub(super) async fn measure_all(&self, query: &Query, steps: Steps) -> Result<Measured, QueryError> {
        let metric = query.metric.clone().ok_or_else(|| QueryError::Invalid("this query has no metric".into()))?;
        let is_timed = metric.follows_from_timings(&query.spans) && !matches!(query.sampling, Sampling::OneIn(_));
        let timings = if is_timed { Timings::Read } else { Timings::Unused };
        let measurement = Measurement { spans: query.spans.clone(), metric, steps, draw: Draw::ALL, timings };
        let (outcome, draw) = self.insist(|| self.measure_within_budget(&measurement, query.sampling)).await?;
        if outcome.tallies.has_overflowed() {
            let advice = "there are too many series; group by less, or take longer steps";
            return Err(match outcome.shortage {
                Some(Shortage::Busy) => Shortage::Busy.into(),
                Some(shortage) => QueryError::Invalid(format!("{advice}: {shortage}")),
                None => QueryError::Invalid(advice.into()),
            });
        }
        Ok(Measured { partial: outcome.partial(), one_in: draw.one_in(), tallies: outcome.tallies })
    }

    async fn measure_within_budget(
        &self,
        all: &Measurement,
        sampling: Sampling,
    ) -> Result<(Outcome, Draw), QueryError> {
        let runs = self.backend.table(|table| Task(Work::Measure(all.clone().into())).select(table)).await?;
        let (size, budget_ns) = (all.size(&runs), LANE_BUDGET_NS * self.backend.lanes() as u64);
        let span_ns = span_ns(Detail::Whole, &all.metric);
        // Without a first round, it is taken that all must be decoded.
        let (mut opening_ns, mut reading_ns) = (size.segments * SEGMENT_NS, size.spans * span_ns);
        if opening_ns + reading_ns > budget_ns {
            let draw = Draw::of(size.spans / PILOT_SPANS, &size, PILOT_PIECES);
            let draw = Draw { pieces: draw.pieces.max(size.pieces / PILOT_PIECES), ..draw };
            let timings = if all.timings == Timings::Read { Timings::Priced } else { all.timings };
            let pilot = self.measure_in_rounds(&Measurement { timings, ..all.clone() }, draw, &runs, 1).await;
            if pilot.tallies.has_overflowed() {
                return Ok((pilot, draw));
            } else if pilot.unread.is_empty() {
                (opening_ns, reading_ns) = (pilot.opening_ns * draw.pieces, pilot.reading_ns * draw.one_in());
            }
        }
        let pieces_min = PIECES_PER_STEP_MIN * all.steps.count() as u64;
        let draw = Draw::of(
            match sampling {
                Sampling::AsNeeded => (opening_ns + reading_ns).div_ceil(budget_ns),
                Sampling::Thinly => (opening_ns + reading_ns).div_ceil(budget_ns / THIN_SHARE),
                Sampling::Never => 1,
                Sampling::OneIn(one_in) => one_in,
            },
            &size,
            pieces_min,
        );
        let rounds = (opening_ns / draw.pieces + reading_ns / draw.one_in()).div_ceil(ROUND_BUDGETS * budget_ns);
        if rounds > ROUNDS_MAX {
            let seconds = rounds * ROUND_BUDGETS * LANE_BUDGET_NS / 1_000_000_000;
            let advice = "narrow it, take a shorter period or longer steps, or let it sample";
            return Err(QueryError::Invalid(format!("this query would take about {seconds} s; {advice}")));
        }
        let outcome = self.measure_in_rounds(all, draw, &runs, rounds.max(1) as usize).await;
        if sampling != Sampling::AsNeeded || outcome.partial().is_none_or(|partial| partial.cause != OUT_OF_TIME) {
            return Ok((outcome, draw));
        }
        drop(outcome);
        let draw = Draw::of(draw.one_in() * SECOND_TRY_STRIDE, &size, pieces_min.div_ceil(SECOND_TRY_STRIDE));
        Ok((self.measure_in_rounds(all, draw, &runs, 1).await, draw))
    }

    async fn measure_in_rounds(&self, all: &Measurement, draw: Draw, runs: &[Run], rounds: usize) -> Outcome {
        let task = Task(Work::Measure(Measurement { draw, ..all.clone() }.into()));
        let (mut segments, mut outcome) = (Vec::new(), Outcome::default());
        task.unpack(&mut runs.to_vec(), &mut segments, usize::MAX);
        for round in segments.chunks(segments.len().div_ceil(rounds).max(1)) {
            match outcome.partial().is_some_and(|partial| partial.cause == OUT_OF_TIME) {
                _ if outcome.tallies.has_overflowed() => break,
                true => outcome.give_up(round.to_vec(), &[]),
                false => outcome.merge(self.backend.run(&task, round.to_vec()).await),
            }
        }
        outcome
    }
}
