//! Holds a finished history against the promises.

mod agents;
mod causes;
mod completeness;
mod confidence;
mod durability;
mod finality;
mod ledger;
mod recovery;
mod retention;
#[cfg(feature = "simulation")]
pub(crate) mod sdks;
mod times;
mod trees;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use reqpath_score::{Report, Share};

pub(crate) use self::trees::BUSY_LINKS_MIN;
use crate::History;
use crate::history::Record;
pub(crate) use recovery::prompt_requests;
pub use retention::Kept;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Every acknowledged span is in exactly one trace, as it was sent.
    Durable = 1,
    /// Every captured span is stored or counted.
    Counted,
    /// Every trace is a tree whose children fit inside their parents.
    Tree,
    /// A complete trace lacks nothing and is visible within 10 s, and every read of it agrees.
    Final,
    /// At 500 requests at once, 90% of links are right.
    Accurate,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Breach {
    pub count: u64,
    pub first: String,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Breaches(pub BTreeMap<(Promise, &'static str), Breach>);

impl Breaches {
    fn require(&mut self, holds: bool, promise: Promise, fault: &'static str, example: impl FnOnce() -> String) {
        if !holds {
            self.0.entry((promise, fault)).or_insert_with(|| Breach { count: 0, first: example() }).count += 1;
        }
    }
}

#[derive(Clone, Debug)]
pub struct Verdict {
    pub breaches: Breaches,
    pub acknowledged_spans: u64,
    pub traces: usize,
    /// Pages, look-ups, searches and ledgers that were answered.
    pub reads: usize,
    /// The longest that any batch waited from its first sending to its acknowledgement.
    pub longest_acknowledgement: Duration,
    /// Requests whose trace is complete, and so was final in time, of those that touch only prompt agents that live.
    pub prompt_complete: Share,
    /// The others among them, by their reasons.
    pub prompt_misses: BTreeMap<String, u64>,
    pub accuracy: Report,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.breaches.0.is_empty()
    }
}

/// Call it after an [`audit`](crate::audit) of each node.
pub fn judge(history: &History, kept: Kept) -> Verdict {
    let record: &Record = &history.record();
    let mut breaches = Breaches::default();
    let written_off = durability::check(record, kept, &mut breaches);
    ledger::check(record, &mut breaches);
    retention::check(record, kept, &mut breaches);
    finality::check(record, kept, &written_off, &mut breaches);
    completeness::check(record, &mut breaches);
    completeness::check_calls(record, &mut breaches);
    completeness::check_denials(record, &mut breaches);
    agents::check(record, &mut breaches);
    let accuracy = trees::check(record, &mut breaches);
    let (prompt_complete, prompt_misses) = recovery::prompt_complete(record);
    let acknowledged = record.batches.values().filter(|batch| batch.acknowledged_ns.is_some());
    let pages: usize = record.exports.iter().map(Vec::len).sum();
    Verdict {
        breaches,
        acknowledged_spans: acknowledged.map(|batch| batch.count).sum(),
        traces: record.traces.len(),
        reads: pages + record.lookups.len() + record.searches.len() + record.statuses.len(),
        longest_acknowledgement: recovery::longest_acknowledgement(record),
        prompt_complete,
        prompt_misses,
        accuracy,
    }
}

/// The same for a simulated run, in which the checker's own timing is exact. `has_true_time` says that no node's clock was set.
pub fn judge_exactly(history: &History, kept: Kept, has_true_time: bool) -> Verdict {
    let mut verdict = judge(history, kept);
    causes::check(&history.record(), causes::LEARNING_NS, &mut verdict.breaches);
    if has_true_time {
        times::check(&history.record(), &mut verdict.breaches);
    }
    verdict
}

/// A share of nothing is a dash.
pub(crate) fn percent(share: Share) -> String {
    if share.of == 0 { "-".into() } else { format!("{:.2}%", share.percent()) }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verdict { acknowledged_spans, traces, reads, longest_acknowledgement, prompt_misses, .. } = self;
        let [complete, links] = [self.prompt_complete, self.accuracy.share("inferred links")].map(percent);
        write!(f, "{acknowledged_spans} spans, {traces} traces, {reads} reads; ")?;
        write!(f, "longest acknowledgement {longest_acknowledgement:.2?}; links {links}; ")?;
        write!(f, "prompt requests complete {complete} {prompt_misses:?}")?;
        for ((promise, fault), Breach { count, first }) in &self.breaches.0 {
            write!(f, "\n  promise {} broken, {count} x {fault}: {first}", *promise as u8)?;
        }
        Ok(())
    }
}
