//! What faults cost in time. These are measured on every run, and bounded only where a test says so.

use std::collections::BTreeMap;
use std::time::Duration;

use reqpath_records::{Kind, SpanId, Trace};
use reqpath_score::Share;
use reqpath_sim::{TrueSpan, TrueTrace};
use rustc_hash::FxHashMap;

use crate::history::Record;

pub(super) fn longest_acknowledgement(record: &Record) -> Duration {
    let waits_ns = record.batches.values().filter_map(|batch| Some(batch.acknowledged_ns? - batch.sent_ns));
    Duration::from_nanos(waits_ns.max().unwrap_or(0).max(0) as u64)
}

pub(super) fn prompt_complete(record: &Record) -> (Share, BTreeMap<String, u64>) {
    let (mut complete, mut misses) = (Share::default(), BTreeMap::<String, u64>::new());
    for (_, reason) in prompt_requests(record) {
        complete.add(reason.is_none());
        reason.into_iter().for_each(|reason| *misses.entry(reason.into()).or_default() += 1);
    }
    (complete, misses)
}

/// The requests that touch only prompt agents that live, each with why its trace is not complete, if it is not.
pub(crate) fn prompt_requests(record: &Record) -> impl Iterator<Item = (&TrueTrace, Option<&str>)> {
    let by_root: FxHashMap<SpanId, &Trace> =
        record.seen().map(|seen| (seen.trace.root().span.id, &seen.trace)).collect();
    let is_prompt = |span: &TrueSpan| {
        let host = record.agents[&span.record.span.instance.host()].host;
        host.late_ns == 0 && !host.dies
    };
    let prompt = record.truth.iter().filter(move |truth| !truth.lost_records && truth.spans.iter().all(is_prompt));
    prompt.filter_map(move |truth| {
        let root = truth.root().map(|root| root.record.span).filter(|root| root.kind == Kind::Server)?;
        let reason =
            by_root.get(&root.id).map_or(Some("not a root"), |it| it.reasons.first().map(|it| it.code.as_str()));
        Some((truth, reason))
    })
}
