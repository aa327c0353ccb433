//! Turns packets, live or from a file, into batches of spans.
//!
//! A packet becomes a TCP segment (`packet`), joins its connection (`connection`, `reassembly`), and gives calls
//! (the `reqpath-wire` crate). The `tracker` holds all connections, and the `cutter` makes batches of their spans.

mod backlog;
mod blind_spots;
mod closed;
mod connection;
mod consumers;
mod copies;
mod cutter;
mod departures;
mod doubts;
pub mod file;
mod identity;
mod inbox;
mod labels;
mod late_answer;
#[cfg(target_os = "linux")]
pub mod live;
mod lookups;
mod marks;
mod observed;
mod packet;
mod reassembly;
mod recent;
mod rules;
mod spans;
mod stranded;
mod tracker;
mod tunnel;
mod udp_flows;
mod unsent;

use std::collections::BTreeMap;
use std::fmt;

use reqpath_records::{Batch, CaptureGap, HashKey, MILLISECOND_NS, Name};

pub use cutter::WAITING_SPANS_MAX;
pub use labels::Labels;
pub use reqpath_wire::HashedWord;
use reqpath_wire::WordRules;
pub use rules::Rules;

const BATCH_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Clone, Debug)]
pub struct Options {
    pub host: Name,
    /// Only connections with one of these ports at either end are read. Empty means all.
    pub ports: Vec<u16>,
    pub rules: Rules,
    /// For all of the host's processes, on top of those in the rules.
    pub labels: Labels,
    pub kubernetes: Option<reqpath_kubernetes::OwnNode>,
    /// Whether the caller in an unknown protocol that overlaps its calls gets marks. It is off for a file of call
    /// records, whose other readers would take them for that protocol's calls (`journal/agent-parsers.md`).
    pub marks_unknown_callers: bool,
    /// Without it, spans get no ids, and the words that names would hold as hashes are `{id}`.
    pub hash_key: Option<HashKey>,
    /// Told of each such word.
    pub hashed_words: Option<std::sync::mpsc::Sender<HashedWord>>,
}

impl Options {
    pub fn new(host: Name) -> Self {
        Options {
            host,
            ports: Vec::new(),
            rules: Rules::default(),
            labels: Labels::default(),
            kubernetes: None,
            marks_unknown_callers: true,
            hash_key: None,
            hashed_words: None,
        }
    }

    /// Those of the host itself, and of none of its processes.
    pub fn host_labels(&self) -> BTreeMap<String, String> {
        let zone =
            self.kubernetes.as_ref().and_then(reqpath_kubernetes::OwnNode::zone).map(|zone| ("zone".into(), zone));
        let given = self.rules.labels.0.iter().chain(&self.labels.0);
        zone.into_iter().chain(given.map(|(key, value)| (key.to_string(), value.to_string()))).collect()
    }

    fn word_rules(&self) -> WordRules {
        WordRules { key: self.hash_key, revealed: self.rules.words().collect(), listener: self.hashed_words.clone() }
    }
}

/// Amounts by reason, such as `unparsed_bytes`. A reason's name gives its unit.
pub type Unseen = BTreeMap<&'static str, u64>;

#[derive(Clone, Debug)]
pub struct Report {
    pub batch: Batch,
    /// What never became spans since the previous report.
    pub unseen: Unseen,
    /// A time in which packets were dropped.
    pub gap: Option<CaptureGap>,
    /// A hole in a connection shows only with its next packet, so the batch's loss may go back to this time.
    pub missed_since_ns: Option<i64>,
    /// From a live capture: the requests of each route that hides a word.
    pub unnamed_routes: Vec<(Name, u64)>,
}

/// The sum of some reports, which prints as one line.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    pub spans: u64,
    pub unseen: Unseen,
}

impl Totals {
    pub fn add(&mut self, report: &Report) {
        self.spans += report.batch.spans.len() as u64;
        for (reason, amount) in &report.unseen {
            let total = self.unseen.entry(reason).or_default();
            *total = total.saturating_add(*amount);
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} spans captured", self.spans)?;
        self.unseen.iter().try_for_each(|(reason, amount)| write!(f, ", {amount} {reason}"))
    }
}
