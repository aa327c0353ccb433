//! What really happened. Nothing here reaches a batch.

use reqpath_records::{Instance, Kind, Name, Record, SpanId};
use reqpath_score::Truth;
use rustc_hash::FxHashMap;

use crate::journey::Journey;

/// An instance that averages this many requests at once is busy.
pub const BUSY_REQUESTS_MIN: f64 = 500.0;

/// Each instance's mean number of requests at once.
#[derive(Clone, Debug, Default)]
pub struct Concurrency(pub FxHashMap<Instance, f64>);

impl Concurrency {
    pub fn is_busy(&self, instance: Instance) -> bool {
        self.0.get(&instance).is_some_and(|&mean| mean >= BUSY_REQUESTS_MIN)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct TrueSpan {
    pub record: Record,
    pub parent: Option<SpanId>,
    pub cause: bool,
    pub began_in_incident: bool,
}

/// Every shipped record that follows from one user request or one tick of a timer.
#[derive(Clone, Debug, PartialEq)]
pub struct TrueTrace {
    pub spans: Vec<TrueSpan>,
    /// It is a user request, and it failed.
    pub failed: bool,
    pub lost_records: bool,
    /// In true Unix time.
    pub root_end_ns: i64,
}

impl TrueTrace {
    pub(crate) fn of(journey: &Journey, start_ns: i64) -> Self {
        let failed = journey.failed();
        let causes = if failed { causes(journey) } else { Vec::new() };
        let spans = journey.records.iter().map(|&(index, record)| {
            let call = &journey.calls[index as usize];
            let parent = match record.span.kind {
                Kind::Client => call.parent.and_then(|parent| journey.calls[parent as usize].server),
                Kind::Server if record.span.is_one_sided() => None,
                Kind::Server => call.client.filter(|_| index > 0 || !journey.from_user),
            };
            TrueSpan {
                record,
                parent: parent.map(|parent| parent.id),
                cause: causes.get(index as usize) == Some(&true),
                began_in_incident: call.began_in_incident,
            }
        });
        let root_end_ns = start_ns + journey.root_end_ns;
        TrueTrace { spans: spans.collect(), failed, lost_records: journey.lost_records, root_end_ns }
    }

    /// The span with no parent, unless its record was lost.
    pub fn root(&self) -> Option<&TrueSpan> {
        self.spans.iter().find(|span| span.parent.is_none() && !span.record.span.is_one_sided())
    }

    /// The lines of `truth.jsonl`, in the order of `spans`.
    pub fn truth<'a>(&'a self, concurrency: &'a Concurrency) -> impl Iterator<Item = Truth> + 'a {
        self.spans.iter().map(|TrueSpan { record: Record { span, .. }, parent, cause, began_in_incident }| {
            let is_link = span.kind == Kind::Client && parent.is_some();
            let tags = [
                ("busy", concurrency.is_busy(span.instance)),
                ("incident", *began_in_incident),
                ("failed", self.failed),
            ];
            let tags = tags.into_iter().filter(|(_, applies)| is_link && *applies).map(|(tag, _)| Name::new(tag));
            Truth { id: span.id, parent: *parent, cause: *cause, tags: tags.collect() }
        })
    }
}

/// For each call of a failed request, whether a chain of fatal calls from the root ends there.
fn causes(journey: &Journey) -> Vec<bool> {
    let mut on_chain = vec![false; journey.calls.len()];
    on_chain[0] = true;
    let mut causes = on_chain.clone();
    for (index, call) in journey.calls.iter().enumerate() {
        let Some(parent) = call.parent.map(|parent| parent as usize) else { continue };
        if call.fatal && on_chain[parent] && !journey.calls[parent].timed_out {
            (on_chain[index], causes[index], causes[parent]) = (true, true, false);
        }
    }
    causes
}
