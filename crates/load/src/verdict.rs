//! Runs the seed again for the truth, and marks the cluster's traces against it.

use rayon::prelude::*;
use reqpath_records::{Kind, SpanId};
use reqpath_score::{AnswerTrace, Key, Report, Scorer};
use reqpath_sim::{Concurrency, Mesh, TrueTrace};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::timeliness::Timeliness;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// What the whole fleet's agents shipped and missed.
    pub fleet_spans: u64,
    pub fleet_missed: u64,
    pub score: Report,
    #[serde(flatten)]
    pub timeliness: Timeliness,
}

/// What a cluster gave for a run.
pub struct Answers {
    pub traces: Vec<AnswerTrace>,
    /// Then a span that is in none of them is missing.
    pub are_everything: bool,
    /// Cluster time minus true time.
    pub cluster_offset_ns: i64,
}

#[derive(Default)]
struct Rerun {
    spans: u64,
    missed: u64,
    concurrency: Concurrency,
    truth: Vec<TrueTrace>,
}

/// The first `after_s` seconds are left out of accuracy and timeliness.
pub fn judge(fleet: Mesh, answers: &Answers, after_s: f64) -> anyhow::Result<Verdict> {
    let from_ns = fleet.start_ns().saturating_add((after_s * 1e9) as i64);
    let stored: FxHashSet<SpanId> = answers.traces.iter().flat_map(|trace| &trace.spans).map(|span| span.id).collect();
    let named: FxHashSet<SpanId> = answers.traces.iter().filter_map(|trace| trace.caused_by).collect();
    let is_sampled = |id| answers.are_everything || stored.contains(&id);
    let is_wanted = |id| is_sampled(id) || named.contains(&id);
    let cells: Vec<Rerun> = fleet.split().into_par_iter().map(|cell| rerun(cell, is_wanted)).collect();
    let traces = || cells.iter().flat_map(|cell| &cell.truth);

    let spans = traces().flat_map(|trace| &trace.spans).map(|span| span.record.span).collect();
    let truth = cells.iter().flat_map(|cell| cell.truth.iter().flat_map(|trace| trace.truth(&cell.concurrency)));
    let key = Key::new(spans, truth)?;
    let mut scorer = Scorer::new(&key);
    answers.traces.iter().for_each(|trace| scorer.add(trace));

    let by_root: FxHashMap<SpanId, &AnswerTrace> =
        answers.traces.iter().filter_map(|trace| Some((trace.spans.first()?.id, trace))).collect();
    let requests = traces().filter(|trace| trace.root_end_ns >= from_ns).filter_map(|trace| {
        let root = trace.root()?.record.span;
        (root.kind == Kind::Server && is_sampled(root.id)).then(|| (trace, by_root.get(&root.id).copied()))
    });
    Ok(Verdict {
        fleet_spans: cells.iter().map(|cell| cell.spans).sum(),
        fleet_missed: cells.iter().map(|cell| cell.missed).sum(),
        score: if answers.are_everything { scorer.finish(after_s) } else { scorer.finish_sample(after_s) },
        timeliness: Timeliness::of(requests, answers.cluster_offset_ns),
    })
}

/// Keeps the true traces that have a wanted span.
fn rerun(mut cell: Mesh, is_wanted: impl Fn(SpanId) -> bool) -> Rerun {
    let mut rerun = Rerun::default();
    for step in cell.steps() {
        rerun.spans += step.handovers.iter().map(|handover| handover.batch.spans.len() as u64).sum::<u64>();
        rerun.missed += step.handovers.iter().map(|handover| handover.missed).sum::<u64>();
        let has_wanted_span = |trace: &TrueTrace| trace.spans.iter().any(|span| is_wanted(span.record.span.id));
        rerun.truth.extend(step.truth.into_iter().filter(has_wanted_span));
    }
    Rerun { concurrency: cell.concurrency(), ..rerun }
}

#[cfg(test)]
mod tests {
    use reqpath_records::SECOND_NS;
    use reqpath_score::{AnswerSpan, Share};
    use reqpath_sim::{Options, Workload};

    use super::*;

    /// One process on a true clock, whose requests each make two calls to a database with no agent.
    const WORKLOAD: &str = r#"
        seconds = 2
        [[service]]
        name = "web"
        runtime = "nginx"
        users_per_s = 50
        endpoint = [{ method = "GET /", plan = [{ call = ["db"], times = [2, 2] }] }]
        [[service]]
        name = "db"
        runtime = "database"
        no_agent = true
        endpoint = [{ method = "SELECT" }]"#;

    fn fleet() -> Mesh {
        Mesh::new(&Workload::parse(WORKLOAD, "test".as_ref()).unwrap(), &Options::seeded(3)).unwrap()
    }

    /// Each is sealed a second after its root ends, on a cluster whose clock is two seconds ahead.
    fn right_traces() -> Vec<AnswerTrace> {
        let answer = |truth: TrueTrace| {
            let spans = truth.spans.iter().rev().map(|it| {
                let span = it.record.span;
                let (start_ns, end_ns) = (span.start_ns, span.end_ns);
                AnswerSpan { id: span.id, parent: it.parent, start_ns, end_ns, confidence: Some(1.0) }
            });
            let (trace_id, state) = (truth.root_end_ns.to_string(), "complete".into());
            let sealed_ns = Some(truth.root_end_ns + 3 * SECOND_NS);
            AnswerTrace { trace_id, state, sealed_ns, spans: spans.collect(), ..AnswerTrace::default() }
        };
        fleet().advance(i64::MAX).truth.into_iter().map(answer).collect()
    }

    fn verdict(traces: Vec<AnswerTrace>, are_everything: bool) -> Verdict {
        judge(fleet(), &Answers { traces, are_everything, cluster_offset_ns: 2 * SECOND_NS }, 0.0).unwrap()
    }

    #[test]
    fn a_sample_is_marked_on_its_own_spans_and_a_whole_export_on_all() {
        let mut traces = right_traces();
        let requests = traces.len() as u64;
        traces.truncate(10);
        let sampled = verdict(traces.clone(), false);
        assert_eq!((sampled.fleet_spans, sampled.score.spans), (3 * requests, 30));
        assert!(sampled.score.faults.is_empty());
        assert_eq!(sampled.score.share("inferred links"), Share { hits: 20, of: 20 });
        assert_eq!(sampled.timeliness.time_to_final.p50_ms.round(), 1000.0);

        let whole = verdict(traces, true);
        assert_eq!(whole.score.faults["span missing"], 3 * (requests - 10));
        assert_eq!(whole.timeliness.timely_complete, Share { hits: 10, of: requests });
    }

    #[test]
    fn a_sample_shows_foreign_spans_and_slow_or_incomplete_traces() {
        let mut traces = right_traces();
        traces[0].spans[1].id = traces[50].spans[1].id;
        traces[1].sealed_ns = traces[1].sealed_ns.map(|ns| ns + 10 * SECOND_NS);
        (traces[2].state, traces[2].reasons) = ("incomplete".into(), Some(vec!["agent_late:h1".into()]));
        traces[3].caused_by = Some(traces[60].spans[1].id);
        traces.truncate(10);
        let Verdict { score, timeliness, .. } = verdict(traces, false);
        assert_eq!(score.share("inferred links"), Share { hits: 19, of: 20 });
        assert!(!score.faults.contains_key("caused_by names no span of another trace"));
        assert_eq!(timeliness.timely_complete, Share { hits: 8, of: 10 });
        assert_eq!(timeliness.misses, [("agent_late".into(), 1), ("late".into(), 1)].into());
    }
}
