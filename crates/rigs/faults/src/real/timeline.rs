//! What each few seconds of a run came to, so that the time before a fault can be compared with the time after.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use reqpath_records::{Kind, SECOND_NS, SpanId};
use reqpath_score::Share;
use rustc_hash::FxHashMap;

use crate::history::Record;
use crate::judge::percent;
use crate::judge::prompt_requests;

const ROW_S: i64 = 5;

/// By the second at which each row begins.
pub struct Timeline(BTreeMap<i64, Row>);

/// Batches by when they were first sent, and requests by when they truly ended.
#[derive(Default)]
struct Row {
    spans: u64,
    longest_acknowledgement: Duration,
    prompt_complete: Share,
    links: Share,
    busy_links: Share,
}

impl Timeline {
    pub fn of(record: &Record, start_ns: i64) -> Self {
        let mut rows = BTreeMap::<i64, Row>::new();
        let second = |time_ns: i64| ((time_ns - start_ns) / SECOND_NS).max(0) / ROW_S * ROW_S;
        for batch in record.batches.values() {
            let Some(acknowledged_ns) = batch.acknowledged_ns else { continue };
            let row = rows.entry(second(batch.sent_ns)).or_default();
            let waited = Duration::from_nanos((acknowledged_ns - batch.sent_ns) as u64);
            row.longest_acknowledgement = row.longest_acknowledgement.max(waited);
            row.spans += batch.count;
        }
        for (truth, miss) in prompt_requests(record) {
            rows.entry(second(truth.root_end_ns)).or_default().prompt_complete.add(miss.is_none());
        }
        let links = links(record);
        for truth in &record.truth {
            let row = rows.entry(second(truth.root_end_ns)).or_default();
            for call in truth.spans.iter().filter(|it| it.record.span.kind == Kind::Client && it.parent.is_some()) {
                let is_right = links.get(&call.record.span.id) == call.parent.as_ref();
                row.links.add(is_right);
                if record.concurrency.is_busy(call.record.span.instance) {
                    row.busy_links.add(is_right);
                }
            }
        }
        Timeline(rows)
    }
}

/// Each stored span's parent, or else what caused its trace.
fn links(record: &Record) -> FxHashMap<SpanId, SpanId> {
    let mut links = FxHashMap::default();
    for trace in record.seen().map(|seen| &seen.trace) {
        for placed in &trace.spans {
            let parent = placed.parent.map(|parent| trace.spans[parent as usize].span.id);
            links.extend(parent.or(trace.caused_by.map(|cause| cause.span)).map(|link| (placed.span.id, link)));
        }
    }
    links
}

impl fmt::Display for Timeline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "second     spans  longest ack  prompt complete  links right  busy links")?;
        for (second, row) in &self.0 {
            let (spans, waited_s) = (row.spans, row.longest_acknowledgement.as_secs_f64());
            let [complete, links, busy] = [row.prompt_complete, row.links, row.busy_links].map(percent);
            writeln!(f, "{second:6} {spans:9} {waited_s:10.2} s {complete:>16} {links:>12} {busy:>11}")?;
        }
        Ok(())
    }
}
