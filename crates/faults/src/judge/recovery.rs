//! What faults cost in time. These are measured on every run, and bounded only where a test says so.

use std::collections::BTreeMap;
use std::time::Duration;

use reqpath_records::{Kind, SpanId, Trace};
use reqpath_score::Share;
use reqpath_sim::TrueSpan;
use rustc_hash::FxHashMap;

use crate::history::Record;

pub(super) fn longest_acknowledgement(record: &Record) -> Duration {
    let waits_ns = record.batches.values().filter_map(|batch| Some(batch.acknowledged_ns? - batch.sent_ns));
    Duration::from_nanos(waits_ns.max().unwrap_or(0).max(0) as u64)
}

pub(super) fn prompt_complete(record: &Record) -> (Share, BTreeMap<String, u64>) {
    let by_root: FxHashMap<SpanId, &Trace> =
        record.seen().map(|seen| (seen.trace.root().span.id, &seen.trace)).collect();
    let is_prompt = |span: &TrueSpan| {
        let host = record.agents[&span.record.span.instance.host()].host;
        host.late_ns == 0 && !host.dies
    };
    let (mut complete, mut misses) = (Share::default(), BTreeMap::<String, u64>::new());
    for truth in record.truth.iter().filter(|truth| !truth.lost_records && truth.spans.iter().all(is_prompt)) {
        let Some(root) = truth.root().map(|root| root.record.span).filter(|root| root.kind == Kind::Server) else {
            continue;
        };
        let reason =
            by_root.get(&root.id).map_or(Some("not a root"), |it| it.reasons.first().map(|it| it.code.as_str()));
        complete.add(reason.is_none());
        reason.into_iter().for_each(|reason| *misses.entry(reason.into()).or_default() += 1);
    }
    (complete, misses)
}
