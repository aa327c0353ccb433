//! An even sample of the traces that pass a filter: each is as likely to be drawn as any other.
//!
//! Every so many segments are read, and more of them while too few traces pass. Of those that do, the ones whose ids
//! have the least hashes are kept. Where only its spans tell whether a trace passes, one that could not be kept is
//! never decoded.

use xxhash_rust::xxh3::xxh3_64;

use super::task::Work;
use super::{Backend, Engine, Outcome, Task, UNREAD_MAX};
use crate::{Filter, QueryError, Sample, TraceSummary};

/// In 15 minutes that is one for every 7 s or less.
const FIRST_SEGMENTS_MIN: usize = 128;
const GROWTH: usize = 4;
const SEGMENTS_MAX: usize = 40_000;

fn lot(trace: &TraceSummary) -> u64 {
    xxh3_64(&trace.id.0.to_le_bytes())
}

impl Outcome {
    pub(super) fn may_draw(&self, trace: &TraceSummary, limit: usize) -> bool {
        self.summaries.get(limit - 1).is_none_or(|last| lot(trace) <= lot(last))
    }

    pub(super) fn offer_to_sample(&mut self, traces: impl ExactSizeIterator<Item = TraceSummary>, limit: usize) {
        self.passed += traces.len() as u64;
        let before = self.summaries.len();
        self.summaries.extend(Vec::from_iter(traces.filter(|trace| self.may_draw(trace, limit))));
        // Sorting is put off until it is worth its while. The last of the sorted ones stays the one to beat.
        if before < limit || self.summaries.len() >= 2 * limit {
            self.keep_sample(limit);
        }
    }

    fn keep_sample(&mut self, limit: usize) {
        self.summaries.sort_by_cached_key(lot);
        self.summaries.truncate(limit);
    }
}

impl<B: Backend> Engine<B> {
    /// With the stride of the segments that were read.
    pub(super) async fn sample_in_rounds(&self, filter: &Filter, limit: usize) -> Result<(Outcome, usize), QueryError> {
        let task = Task(Work::Sample { filter: filter.clone(), limit });
        let (mut runs, mut all) = (self.backend.table(|table| task.select(table)).await?, Vec::new());
        task.unpack(&mut runs, &mut all, usize::MAX);
        let (mut stride, mut outcome) = (1 << (all.len() / FIRST_SEGMENTS_MIN).max(1).ilog2(), Outcome::default());
        let mut earlier_stride = None;
        loop {
            let is_new = |place: &usize| earlier_stride.is_none_or(|earlier| !place.is_multiple_of(earlier));
            let round = (0..all.len()).step_by(stride).filter(is_new).map(|place| all[place]);
            outcome.merge(self.backend.run(&task, round.collect()).await);
            outcome.keep_sample(limit);
            let next = (stride / GROWTH).max(1);
            let is_enough = outcome.summaries.len() >= limit || stride == 1;
            if is_enough || all.len() / next > SEGMENTS_MAX || outcome.unread.len() >= UNREAD_MAX {
                if stride > 1 && outcome.summaries.is_empty() {
                    outcome.give_up(vec![all[1]], &[]);
                }
                if let Some(last) = outcome.summaries.get(limit - 1).filter(|_| filter.plan().detail.is_some()) {
                    // Lots are spread evenly, so the last that was kept tells how many would have passed.
                    let estimate = (limit - 1) as f64 * u64::MAX as f64 / lot(last).max(1) as f64;
                    outcome.passed = outcome.passed.max(estimate as u64);
                }
                return Ok((outcome, stride));
            }
            earlier_stride = Some(std::mem::replace(&mut stride, next));
        }
    }
}

impl Sample {
    pub(super) fn of(outcome: Outcome, stride: usize) -> Self {
        Sample { of: outcome.passed * stride as u64, partial: outcome.partial(), traces: outcome.summaries }
    }
}
