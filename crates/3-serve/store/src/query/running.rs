//! Running sums, for the roll-ups that are asked for every few seconds. Each commit is read once, and added to the slices
//! of time that have lately been asked about. A late trace is in a new commit too, so the answers are exact.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::{join, join_all};
use reqpath_platform::Buffer;
use reqpath_records::SECOND_NS;

use super::task::Work;
use super::{Backend, Engine, Task, digest};
use crate::rollup::{Slices, Window, slices_of};
use crate::{OPERATION_GRAIN_NS, QueryError, Rollup, Run, Segment, SegmentTable};

/// So many later slices are begun with those that are asked for, so that the present is there before it is needed.
const SLICES_AHEAD: i64 = 2;
/// A longer question is better served by digests.
const QUESTION_SLICES_MAX: i64 = 60;
const KEPT_FOR_NS: i64 = 60 * SECOND_NS;
/// It would be quicker to begin anew than to read more.
const NEW_SEGMENTS_MAX: usize = 4_096;
/// After a failure, questions go straight to the digests for this long, and do not wait twice for what is out of reach.
const PAUSE_NS: i64 = 30 * SECOND_NS;

#[derive(Default)]
pub(super) struct RunningSums {
    slices: Slices,
    /// For each of those.
    kept: BTreeMap<i64, Kept>,
    /// They hold all commits before this one, and no others.
    next_sequence: u64,
    paused_until_ns: i64,
}

#[derive(Clone, Copy)]
struct Kept {
    asked_ns: i64,
    /// No earlier run has anything for it.
    first_run: u64,
    /// The commits that are in neither that run nor a later one. They become more only if some are taken away.
    commits_elsewhere: u64,
}

/// What takes the sums to one state of the table.
struct Update {
    next_sequence: u64,
    /// The newest first.
    new: Option<(Task, Vec<Segment>)>,
    missing: Vec<(Range<i64>, Kept, Task, Vec<Run>)>,
}

fn now_ns(table: &SegmentTable) -> i64 {
    table.clock().cluster_ns().unwrap_or(0)
}

fn window_of(slices: &Range<i64>, table: &SegmentTable) -> Window {
    let [from_ns, until_ns] = [slices.start, slices.end].map(|it| it.saturating_mul(OPERATION_GRAIN_NS));
    Window::for_slices(from_ns, until_ns, digest::first_fresh_run(table))
}

/// Gives, for runs from this one on, the commits that are in no run from there.
fn commits_elsewhere(table: &SegmentTable, oldest: u64) -> impl Fn(u64) -> u64 {
    let mut left = table.next_sequence();
    let runs = table.runs().rev().take_while(|run| run.number >= oldest);
    let by_run = BTreeMap::from_iter(runs.map(|run| {
        left -= run.commits();
        (run.number, left)
    }));
    move |first| by_run.range(first..).next().map_or(table.next_sequence(), |(_, &left)| left)
}

impl RunningSums {
    fn holds(&self, mut slices: Range<i64>) -> bool {
        slices.all(|number| self.kept.contains_key(&number))
    }

    fn pause(&mut self, now_ns: i64) {
        *self = RunningSums { paused_until_ns: now_ns + PAUSE_NS, ..RunningSums::default() };
    }

    /// Forgets the slices that are no longer asked for, and those that have lost commits to a write-off or to retention.
    fn forget_outdated(&mut self, table: &SegmentTable) {
        let elsewhere = commits_elsewhere(table, self.kept.values().map(|it| it.first_run).min().unwrap_or(u64::MAX));
        let is_outdated = |_: &i64, it: &mut Kept| {
            it.asked_ns < now_ns(table) - KEPT_FOR_NS || elsewhere(it.first_run) != it.commits_elsewhere
        };
        self.kept.extract_if(.., is_outdated).for_each(|(number, _)| self.slices.remove(number));
        if self.kept.is_empty() || self.slices.has_stale_facts() {
            (self.slices, self.kept) = Default::default();
        }
    }

    fn plan(&mut self, table: &SegmentTable, wanted: Range<i64>) -> Update {
        let mut new = Vec::from_iter(table.covering_from(self.next_sequence, |_| true).take(NEW_SEGMENTS_MAX));
        // A merge may have joined commits that have been added to some that have not.
        if new.len() == NEW_SEGMENTS_MAX || new.first().is_some_and(|it| it.first_sequence < self.next_sequence) {
            self.kept.clear();
        }
        self.forget_outdated(table);
        new.reverse();
        let kept = self.kept.keys().next().zip(self.kept.keys().next_back()).filter(|_| !new.is_empty());
        let task = |(&first, &last): (&i64, &i64)| {
            Task(Work::Rollup(Window { reads_once: true, ..window_of(&(first..last + 1), table) }))
        };
        let missing = Vec::from_iter(wanted.filter(|number| !self.kept.contains_key(number)));
        let missing = missing.chunk_by(|one, next| one + 1 == *next).map(|numbers| {
            let slices = numbers[0]..numbers[0] + numbers.len() as i64;
            let task = Task(Work::Rollup(window_of(&slices, table)));
            let runs = task.select(table);
            let first_run = runs.first().or(table.runs().next_back()).map_or(0, |run| run.number);
            let commits_elsewhere = commits_elsewhere(table, first_run)(first_run);
            (slices, Kept { asked_ns: now_ns(table), first_run, commits_elsewhere }, task, runs)
        });
        Update { next_sequence: table.next_sequence(), new: kept.map(|it| (task(it), new)), missing: missing.collect() }
    }
}

impl<B: Backend> Engine<B> {
    /// `None` if the digests must answer. Only a question that [is repeated](crate::RollupQuery::is_repeated) begins slices.
    pub(super) async fn running_sum(&self, window: &Window) -> Result<Option<Rollup>, QueryError> {
        let (asked, is_repeated) = (slices_of(window), window.query.is_repeated);
        if !window.is_of_any_entry() || asked.end - asked.start > QUESTION_SLICES_MAX {
            return Ok(None);
        }
        if !is_repeated && !self.running.try_lock().is_some_and(|sums| sums.holds(asked.clone())) {
            return Ok(None);
        }
        let (next_sequence, now_ns) = self.backend.table(|table| (table.next_sequence(), now_ns(table))).await?;
        let mut sums = self.running.lock().await;
        if now_ns < sums.paused_until_ns {
            return Ok(None);
        }
        let wanted = asked.start..if is_repeated { asked.end + SLICES_AHEAD } else { asked.start };
        sums.kept.range_mut(wanted.clone()).for_each(|(_, it)| it.asked_ns = now_ns);
        // The table at hand is now as new as the question needs. Another may have taken the sums there meanwhile.
        let is_ahead = sums.next_sequence >= next_sequence && sums.holds(wanted.clone());
        let mut plan = |table: &SegmentTable| match is_ahead {
            true => {
                sums.forget_outdated(table);
                None
            }
            false => Some(sums.plan(table, wanted.clone())),
        };
        let update = match self.backend.table_at_hand(&mut plan) {
            Some(update) => update,
            None => self.backend.table(&mut plan).await?,
        };
        if let Some(update) = update
            && (self.update(&mut sums, update).await.is_none()
                || sums.slices.bytes() > self.backend.memory_budget().memory().allot(Buffer::RunningSums))
        {
            sums.pause(now_ns);
        }
        Ok(sums.holds(asked).then(|| sums.slices.answer(window)))
    }

    /// It changes nothing before all has been read, so it may be cancelled. After a failure the sums are of no use.
    async fn update(&self, sums: &mut RunningSums, Update { next_sequence, new, missing }: Update) -> Option<()> {
        let new = join_all(new.map(|(task, segments)| async move { self.backend.run(&task, segments).await }));
        let missing =
            join_all(missing.into_iter().map(|(slices, kept, task, runs)| async move {
                (slices, kept, self.run_in_rounds(&task, runs).await)
            }));
        let (new, missing) = join(new, missing).await;
        for outcome in new {
            outcome.unread.is_empty().then(|| sums.slices.add(&outcome.sum).ok())??;
        }
        for (slices, kept, outcome) in missing {
            outcome.unread.is_empty().then(|| sums.slices.fill(slices.clone(), &outcome.sum).ok())??;
            sums.kept.extend(slices.map(|number| (number, kept)));
        }
        sums.next_sequence = next_sequence;
        Some(())
    }
}
