//! Counts the spans that were passed over as repeats, though the fingerprints that would prove it are lost.
//!
//! An old copy of an agent's disk holds such spans, and they are stored. So does the disk of a machine that went back to
//! a snapshot with its memory and then restarted its agent, and they are lost. Nothing else tells the two apart.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{StreamId, StreamReport};
use serde::{Deserialize, Serialize};

use super::{MISSING, add_count, take_count};
use crate::log_object::Arrival;

const REASON: &str = "unverified_repeats";
const SPOOLS_MAX: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Unverified {
    /// The least recently heard first.
    spools: VecDeque<Spool>,
    of_earlier_spools: u64,
    /// A branch follows on from these, so the machine did go back, and they count as dropped.
    pub before_branches: u64,
}

/// What one run of an agent has shipped of an ended stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Spool {
    stream: StreamId,
    run: Option<StreamId>,
    /// Those in doubt, as the agent counts the stream's spans. All before them are settled.
    spans: Range<u64>,
}

impl Spool {
    fn in_doubt(&self) -> u64 {
        self.spans.end.saturating_sub(self.spans.start)
    }
}

impl Unverified {
    pub fn doubt(&mut self, arrival: &Arrival, spans: Range<u64>) {
        self.change(arrival, |known| match known {
            Some(known) => known.spans.start..known.spans.end.max(spans.end),
            None => spans,
        });
    }

    /// The spool's first so many spans are taken, counted, or known to be repeats.
    pub fn settle(&mut self, arrival: &Arrival, spans: u64) {
        self.change(arrival, |known| known.map_or(spans..spans, |it| it.spans.start.max(spans)..it.spans.end));
    }

    /// A running stream is left out, since its later batches show whether it has a branch.
    fn change(&mut self, arrival: &Arrival, change: impl FnOnce(Option<Spool>) -> Range<u64>) {
        if !arrival.report.ended {
            return;
        }
        // Copies of a running agent share its run, so only a later run names one spool.
        let (stream, run) = (arrival.stream, arrival.position.map(|it| it.run).filter(|&run| run != arrival.stream));
        let index = self.spools.iter().position(|spool| (spool.stream, spool.run) == (stream, run));
        let spool = Spool { stream, run, spans: change(index.and_then(|index| self.spools.remove(index))) };
        self.spools.extend(Some(spool).filter(|spool| run.is_some() || spool.in_doubt() > 0));
        for earlier in self.spools.drain(..self.spools.len().saturating_sub(SPOOLS_MAX)) {
            self.of_earlier_spools = self.of_earlier_spools.saturating_add(earlier.in_doubt());
        }
    }

    pub fn add_to(&self, total: &mut StreamReport) {
        let dropped = take_count(&mut total.dropped, MISSING.into(), self.before_branches);
        add_count(&mut total.dropped, REASON.into(), dropped);
        let in_doubt = self.spools.iter().map(Spool::in_doubt).fold(self.of_earlier_spools, u64::saturating_add);
        add_count(&mut total.unseen, REASON.into(), in_doubt);
    }
}
