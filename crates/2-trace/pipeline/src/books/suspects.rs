//! Which of a host's spans may be in traces already, though its book has them as new.
//!
//! The book knows a repeat by what it remembers of the first delivery. That fails in two ways: the memory was written
//! off, or a machine was copied with spans that were in no batch yet. Such spans are linked only once the stored traces
//! are known to lack them.

use std::ops::Range;

use reqpath_catalog::{Account, Arrival, BatchArrival, CLOCK_SLACK_NS};
use reqpath_records::{SECOND_NS, Span, StreamId};
use serde::{Deserialize, Serialize};

use super::Stored;

/// As many as an account keeps streams.
const FORKS_MAX: usize = 64;
/// Beyond this the oldest two unexplained periods become one, and the oldest hole is forgotten.
const PERIODS_MAX: usize = 16;
/// An agent that has spans cuts a batch sooner than this after the last, even on a slow disk.
const BETWEEN_CUTS_NS_MAX: i64 = 5 * SECOND_NS;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Suspects {
    /// Oldest first. Each stays, since an agent may be away for any time with a batch that it will send again.
    pub(super) unexplained: Vec<Unexplained>,
    /// Some such traces up to this time are gone, so a batch that may have been sent by then is given up.
    pub unknowable_until_ns: Option<i64>,
    /// The cluster times that the batches cover which were given up, in order.
    pub holes_ns: Vec<(i64, i64)>,
    pub forks: Vec<Fork>,
    successions: Vec<Succession>,
}

/// A stream that an agent ended while it ran, and the one in which it went on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Succession {
    ended: StreamId,
    next: StreamId,
    /// When that was, as in a [`Fork`].
    host_ns: i64,
    between_ns: (i64, i64),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Unexplained {
    /// Traces that were committed between these times hold spans of which the book knows nothing.
    pub between_ns: (i64, i64),
    /// Their batches had come by this time.
    sent_ns: i64,
    /// Of the batches that may have been sent by then.
    ordinals: Vec<Range<u64>>,
}

impl Unexplained {
    fn add(&mut self, other: Unexplained) {
        (self.between_ns, self.sent_ns) = (hull(self.between_ns, other.between_ns), self.sent_ns.max(other.sent_ns));
        self.ordinals.extend(other.ordinals);
    }
}

fn meet(one: (i64, i64), other: (i64, i64)) -> bool {
    one.0 <= other.1 && other.0 <= one.1
}

fn hull(one: (i64, i64), other: (i64, i64)) -> (i64, i64) {
    (one.0.min(other.0), one.1.max(other.1))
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

    /// The periods in whose traces the batch's spans may be.
    pub fn periods_ns(&self, batch: &Stored) -> impl Iterator<Item = (i64, i64)> {
        let has_it = |period: &&Unexplained| period.ordinals.iter().any(|it| it.contains(&batch.ordinals.start));
        self.unexplained.iter().filter(has_it).map(|period| period.between_ns)
    }

    pub(super) fn note_unexplained(&mut self, sent_ns: i64, between_ns: (i64, i64)) {
        let mut period = Unexplained { between_ns, sent_ns, ordinals: Vec::new() };
        self.unexplained.extract_if(.., |it| meet(it.between_ns, between_ns)).for_each(|met| period.add(met));
        self.unexplained.push(period);
        if self.unexplained.len() > PERIODS_MAX {
            let oldest = self.unexplained.remove(0);
            self.unexplained[0].add(oldest);
        }
    }

    /// Returns false if the batch must be given up.
    pub(super) fn admit(&mut self, Stored { ordinals, sent_after_ns, .. }: &Stored) -> bool {
        if Some(*sent_after_ns) <= self.unknowable_until_ns {
            return false;
        }
        for period in self.unexplained.iter_mut().filter(|period| *sent_after_ns <= period.sent_ns) {
            let before = period.ordinals.pop_if(|last| last.end == ordinals.start);
            period.ordinals.push(before.map_or(ordinals.start, |it| it.start)..ordinals.end);
        }
        true
    }

    pub(super) fn note_given_up(&mut self, batch: &Stored) {
        // Those before it may have been in lost packs.
        let hole = (batch.reach_ns().saturating_sub(BETWEEN_CUTS_NS_MAX), batch.reach_ns());
        let hole = self.holes_ns.extract_if(.., |it| meet(*it, hole)).fold(hole, hull);
        self.holes_ns.insert(self.holes_ns.partition_point(|&it| it < hole), hole);
        self.holes_ns.drain(..self.holes_ns.len().saturating_sub(PERIODS_MAX));
    }

    pub(super) fn forget_before(&mut self, ordinal: u64) {
        self.unexplained.iter_mut().for_each(|period| period.ordinals.retain(|ordinals| ordinals.end > ordinal));
    }

    /// For a batch of `next`. Only copies of a machine give a stream two successors, and the spans that both may hold were
    /// in no batch when the first began.
    pub(super) fn note_successor(&mut self, ended: StreamId, next: StreamId, batch: &BatchArrival, now_ns: i64) {
        if self.successions.iter().any(|it| it.next == next) {
            return;
        }
        for other in Vec::from_iter(self.successions.iter().copied().filter(|it| it.ended == ended)) {
            if !self.forks.iter().any(|fork| fork.between_ns == other.between_ns && fork.streams.contains(&ended)) {
                self.add_fork(Fork { streams: vec![ended], host_ns: other.host_ns, between_ns: other.between_ns });
            }
        }
        let (host_ns, between_ns) = gathered_ns(batch, None, now_ns);
        self.successions.push(Succession { ended, next, host_ns, between_ns });
        self.follow_successions();
        self.successions.drain(..self.successions.len().saturating_sub(FORKS_MAX));
    }

    /// A span that was in no batch at a snapshot may end in the stream that follows, which can be heard before the branch.
    fn follow_successions(&mut self) {
        for Succession { ended, next, .. } in &self.successions {
            let forks = self.forks.iter_mut().filter(|it| it.streams.contains(ended) && !it.streams.contains(next));
            forks.for_each(|fork| fork.streams.push(*next));
        }
    }

    /// For the arrival with which a branch of `origin` begins.
    pub(super) fn note_fork(&mut self, arrival: &Arrival, origin: StreamId, account: &Account, now_ns: i64) {
        let Some(first) = arrival.batches.first() else { return };
        let before_ns = arrival.position.and_then(|it| it.after).map(|it| it.cut_ns);
        let (host_ns, between_ns) = gathered_ns(first, before_ns, now_ns);
        let mut streams = account.lineage(arrival.stream);
        streams.extend((!streams.contains(&origin)).then_some(origin));
        self.add_fork(Fork { streams, host_ns, between_ns });
    }

    fn add_fork(&mut self, fork: Fork) {
        self.forks.push(fork);
        self.forks.drain(..self.forks.len().saturating_sub(FORKS_MAX));
        self.follow_successions();
    }
}

/// A batch's cut on its host's clock, and the cluster times between which its spans waited for it. `before_ns` is the cut
/// before, if that is known.
fn gathered_ns(batch: &BatchArrival, before_ns: Option<i64>, now_ns: i64) -> (i64, (i64, i64)) {
    let host_ns = batch.cluster_cut_ns().saturating_add(batch.anchor.map_or(0, |anchor| anchor.offset_ns));
    let cut_ns = batch.cluster_cut_ns().min(now_ns);
    let before_ns = before_ns.filter(|&ns| ns <= cut_ns).unwrap_or(cut_ns - BETWEEN_CUTS_NS_MAX);
    let slack_ns = CLOCK_SLACK_NS + batch.uncertainty_ns().min(BETWEEN_CUTS_NS_MAX);
    (host_ns, (before_ns - slack_ns, cut_ns.min(before_ns + BETWEEN_CUTS_NS_MAX) + slack_ns))
}
