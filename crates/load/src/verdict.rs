//! Runs the seed again for the truth, and marks the cluster's traces against it.

use rayon::prelude::*;
use reqpath_records::{FINAL_WITHIN_NS, Kind, SECOND_NS, SpanId};
use reqpath_score::{AnswerTrace, Key, Report, Scorer, Share};
use reqpath_sim::{Concurrency, Mesh, TrueTrace};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::meters::{Delays, Quantiles};
use crate::sample::Sample;

/// The promise of a complete trace within 10 s is made for records that arrive this soon after its root ends.
const TIMELY_NS: i64 = 5 * SECOND_NS;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// What the whole fleet's agents shipped and missed.
    pub fleet_spans: u64,
    pub fleet_missed: u64,
    pub checked_share: f64,
    pub score: Report,
    /// From the true end of a user request until its trace was final.
    pub time_to_final: Quantiles,
    /// User requests whose trace was complete and final within 10 s, of those whose records all came within 5 s.
    pub timely_complete: Share,
}

#[derive(Default)]
struct Rerun {
    spans: u64,
    missed: u64,
    concurrency: Concurrency,
    truth: Vec<TrueTrace>,
}

/// `cluster_offset_ns` is cluster time minus true time.
pub fn judge(fleet: Mesh, sample: &Sample, cluster_offset_ns: i64) -> anyhow::Result<Verdict> {
    let stored: FxHashSet<SpanId> = sample.traces.iter().flat_map(|trace| &trace.spans).map(|span| span.id).collect();
    let is_wanted = |trace: &TrueTrace| {
        sample.is_everything() || trace.spans.iter().any(|span| stored.contains(&span.record.span.id))
    };
    let cells: Vec<Rerun> = fleet.split().into_par_iter().map(|cell| rerun(cell, is_wanted)).collect();
    let traces = || cells.iter().flat_map(|cell| &cell.truth);

    let spans = traces().flat_map(|trace| &trace.spans).map(|span| span.record.span).collect();
    let truth = cells.iter().flat_map(|cell| cell.truth.iter().flat_map(|trace| trace.truth(&cell.concurrency)));
    let key = Key::new(spans, truth)?;
    let mut scorer = Scorer::new(&key);
    sample.traces.iter().for_each(|trace| scorer.add(trace));

    let is_sampled = |id| sample.is_everything() || stored.contains(&id);
    let (time_to_final, timely_complete) = timeliness(traces(), &sample.traces, is_sampled, cluster_offset_ns);
    Ok(Verdict {
        fleet_spans: cells.iter().map(|cell| cell.spans).sum(),
        fleet_missed: cells.iter().map(|cell| cell.missed).sum(),
        checked_share: sample.share,
        score: if sample.is_everything() { scorer.finish(0.0) } else { scorer.finish_sample() },
        time_to_final,
        timely_complete,
    })
}

fn rerun(mut cell: Mesh, is_wanted: impl Fn(&TrueTrace) -> bool) -> Rerun {
    let mut rerun = Rerun::default();
    for step in cell.steps() {
        rerun.spans += step.handovers.iter().map(|handover| handover.batch.spans.len() as u64).sum::<u64>();
        rerun.missed += step.handovers.iter().map(|handover| handover.missed).sum::<u64>();
        rerun.truth.extend(step.truth.into_iter().filter(&is_wanted));
    }
    Rerun { concurrency: cell.concurrency(), ..rerun }
}

fn timeliness<'a>(
    truth: impl Iterator<Item = &'a TrueTrace>,
    answers: &[AnswerTrace],
    is_sampled: impl Fn(SpanId) -> bool,
    cluster_offset_ns: i64,
) -> (Quantiles, Share) {
    let by_root: FxHashMap<SpanId, &AnswerTrace> =
        answers.iter().filter_map(|trace| Some((trace.spans.first()?.id, trace))).collect();
    let (delays, mut timely_complete) = (Delays::default(), Share::default());
    for trace in truth {
        let root = trace.root().map(|root| &root.record.span);
        let Some(root) = root.filter(|root| root.kind == Kind::Server && is_sampled(root.id)) else { continue };
        let answer = by_root.get(&root.id);
        let took_ns = answer.and_then(|it| it.sealed_ns).map(|ns| ns - cluster_offset_ns - trace.root_end_ns);
        took_ns.into_iter().for_each(|took_ns| delays.add(took_ns));
        let arrived_ns = trace.spans.iter().filter_map(|span| span.record.shipped_ns).max();
        if !trace.lost_records && arrived_ns <= Some(trace.root_end_ns + TIMELY_NS) {
            let in_time = took_ns.is_some_and(|took_ns| took_ns <= FINAL_WITHIN_NS);
            timely_complete.add(in_time && answer.is_some_and(|answer| answer.is_complete()));
        }
    }
    (delays.total(), timely_complete)
}
