//! Which of a host's spans may be in traces already, though its book has them as new.
//!
//! The book knows a repeat by what it remembers of the first delivery. That fails in two ways: the memory was written
//! off, or a machine was copied with spans that were in no batch yet. Such spans are linked only once the stored traces
//! are known to lack them.

use std::ops::Range;

use reqpath_catalog::{Account, Arrival, CLOCK_SLACK_NS};
use reqpath_records::{SECOND_NS, Span, StreamId};
use serde::{Deserialize, Serialize};

use super::Stored;

/// As many as an account keeps streams.
const FORKS_MAX: usize = 64;
/// An agent that has spans cuts a batch sooner than this after the last, even on a slow disk.
const BETWEEN_CUTS_NS_MAX: i64 = 5 * SECOND_NS;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Suspects {
    /// Traces that were committed between these times hold spans of which the book knows nothing.
    pub unexplained_ns: Option<(i64, i64)>,
    /// Their batches had come by this time.
    sent_ns: i64,
    /// Some of those up to this time are gone, so a batch that may have been sent by then is given up.
    pub unknowable_until_ns: Option<i64>,
    /// The cluster times that the latest batches cover which were given up.
    pub given_up_ns: Option<(i64, i64)>,
    /// Of the batches that may have been sent by `sent_ns`.
    ordinals: Vec<Range<u64>>,
    pub forks: Vec<Fork>,
}

/// A snapshot, from which a branch has gone on.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fork {
    /// The branch, and those that it may be a copy of.
    pub streams: Vec<StreamId>,
    /// On the host's clock. Spans that began later are not in the snapshot.
    pub host_ns: i64,
    /// It was taken between these cluster times.
    pub between_ns: (i64, i64),
}

impl Fork {
    pub fn may_hold(&self, stream: StreamId, span: &Span) -> bool {
        span.start_ns <= self.host_ns && self.streams.contains(&stream)
    }
}

impl Suspects {
    pub fn is_empty(&self) -> bool {
        *self == Suspects::default()
    }

    pub fn has(&self, batch: &Stored) -> bool {
        self.ordinals.iter().any(|ordinals| ordinals.contains(&batch.ordinals.start))
    }

    /// An earlier period is kept while a batch waits to be looked for in it, or if the two meet.
    pub(super) fn note_unexplained(&mut self, sent_ns: i64, (from_ns, until_ns): (i64, i64)) {
        self.sent_ns = self.sent_ns.max(sent_ns);
        let earlier = self.unexplained_ns.filter(|it| it.1 >= from_ns || !self.ordinals.is_empty());
        self.unexplained_ns = Some(earlier.map_or((from_ns, until_ns), |it| (it.0.min(from_ns), it.1.max(until_ns))));
    }

    /// Returns false if the batch must be given up.
    pub(super) fn admit(&mut self, Stored { ordinals, sent_after_ns, .. }: &Stored) -> bool {
        if Some(*sent_after_ns) <= self.unknowable_until_ns {
            return false;
        }
        if self.unexplained_ns.is_some() && *sent_after_ns <= self.sent_ns {
            let start = self.ordinals.pop_if(|last| last.end == ordinals.start).map_or(ordinals.start, |it| it.start);
            self.ordinals.push(start..ordinals.end);
        }
        true
    }

    pub(super) fn note_given_up(&mut self, batch: &Stored) {
        // Those before it may have been in lost packs.
        let (from_ns, until_ns) = (batch.reach_ns().saturating_sub(BETWEEN_CUTS_NS_MAX), batch.reach_ns());
        let earlier = self.given_up_ns.filter(|it| it.1 >= from_ns);
        self.given_up_ns = Some(earlier.map_or((from_ns, until_ns), |it| (it.0.min(from_ns), it.1.max(until_ns))));
    }

    pub(super) fn forget_before(&mut self, ordinal: u64) {
        self.ordinals.retain(|ordinals| ordinals.end > ordinal);
    }

    /// A span that was open at a snapshot may end in the stream that follows.
    pub(super) fn note_successor(&mut self, ended: StreamId, next: StreamId) {
        let forks = self.forks.iter_mut().filter(|it| it.streams.contains(&ended) && !it.streams.contains(&next));
        forks.for_each(|fork| fork.streams.push(next));
    }

    /// For the arrival with which a branch begins.
    pub(super) fn note_fork(&mut self, arrival: &Arrival, account: &Account, now_ns: i64) {
        let Some(first) = arrival.batches.first() else { return };
        let cut_ns = first.cluster_cut_ns();
        let host_ns = cut_ns.saturating_add(first.anchor.map_or(0, |anchor| anchor.offset_ns));
        let cut_ns = cut_ns.min(now_ns);
        let before_ns = arrival.position.and_then(|it| it.after).map(|it| it.cut_ns).filter(|&ns| ns <= cut_ns);
        let before_ns = before_ns.unwrap_or(cut_ns - BETWEEN_CUTS_NS_MAX);
        let slack_ns = CLOCK_SLACK_NS + first.uncertainty_ns().min(BETWEEN_CUTS_NS_MAX);
        let between_ns = (before_ns - slack_ns, cut_ns.min(before_ns + BETWEEN_CUTS_NS_MAX) + slack_ns);
        self.forks.push(Fork { streams: account.lineage(arrival.stream), host_ns, between_ns });
        self.forks.drain(..self.forks.len().saturating_sub(FORKS_MAX));
    }
}
