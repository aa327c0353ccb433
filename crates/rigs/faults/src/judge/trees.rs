//! Marks the traces with the scorer: their shape against the spans that were sent, and their links against the truth.

use std::collections::BTreeMap;

use reqpath_records::{Span, SpanId};
use reqpath_score::{Key, Report, Scorer, Truth};

use super::Promise::{Accurate, Tree};
use super::{Breach, Breaches};
use crate::history::{Record, Seen};

const BUSY_LINKS_PERCENT_MIN: f64 = 90.0;
/// Fewer cannot come from 500 requests at once, whatever a very short run's average says.
pub(crate) const BUSY_LINKS_MIN: u64 = 500;

pub(super) fn check(record: &Record, breaches: &mut Breaches) -> Report {
    // `caused_by` may name a request that its agent reported as open and then never finished.
    let open = record.batches.values().flat_map(|batch| &batch.open);
    let ended = record.batches.values().flat_map(|batch| &batch.spans);
    let spans: BTreeMap<SpanId, Span> = open.chain(ended).map(|span| (span.id, *span)).collect();
    let unknown: Vec<_> = spans.keys().map(|&id| Truth { id, parent: None, cause: false, tags: Vec::new() }).collect();
    let known = record.truth.iter().flat_map(|trace| trace.truth(&record.concurrency));
    let key = Key::new(spans.into_values().collect(), unknown.into_iter().chain(known)).expect("the truth is sound");

    let score = |traces: &mut dyn Iterator<Item = &Seen>| {
        let mut scorer = Scorer::new(&key);
        traces.for_each(|seen| scorer.add(&(&seen.trace).into()));
        scorer.tally_sample(i64::MIN).report()
    };
    let report = score(&mut record.seen());
    for (&fault, &count) in &report.faults {
        // A fault that takes two traces is a span stored twice, which is reported with the first promise.
        let first = record.seen().find(|&seen| score(&mut [seen].into_iter()).faults.contains_key(fault));
        if let Some(Seen { trace, .. }) = first {
            breaches.0.insert((Tree, fault), Breach { count, first: format!("{trace:?}") });
        }
    }
    let busy = report.share("inferred links: busy");
    let is_accurate = busy.of < BUSY_LINKS_MIN || busy.percent() >= BUSY_LINKS_PERCENT_MIN;
    breaches.require(is_accurate, Accurate, "too few busy links are right", || format!("{:.1}%", busy.percent()));
    report
}
