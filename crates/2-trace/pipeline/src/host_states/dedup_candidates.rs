//! Which of a host's spans may be in traces already, though its host state has them as new.
//!
//! The host state knows a repeat by what it remembers of the first delivery. That fails in two ways: the memory was
//! written off, or a machine was copied with spans that were in no batch yet. Such spans are linked only once the
//! stored traces are known to lack them.

mod saved;

use std::ops::Range;

use reqpath_catalog::{Account, Arrival, BatchArrival, CLOCK_SLACK_NS};
use reqpath_records::{BatchId, Overtaken, Parting, SECOND_NS, StreamId};
use serde::{Deserialize, Serialize};

use super::Stored;
use super::ahead::Origin;

/// As many as an account keeps streams.
const FORKS_MAX: usize = 64;
/// Beyond this the oldest two unexplained periods become one, and the oldest hole is forgotten.
const PERIODS_MAX: usize = 16;
/// An agent that has spans cuts a batch sooner than this after the last, even on a slow disk.
const BETWEEN_CUTS_NS_MAX: i64 = 5 * SECOND_NS;
/// The batches that were cut within one such stretch share a look at the traces.
const LOOKED_UP_TOGETHER_NS: i64 = 60 * SECOND_NS;

/// The traces that were committed between two times, and that began by a third.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Period {
    pub between_ns: (i64, i64),
    pub began_by_ns: i64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "saved::Saved", into = "saved::Saved")]
pub(crate) struct DedupCandidates {
    /// Oldest first. Each stays, since an agent may be away for any time with a batch that it will send again.
    pub(super) unexplained: Vec<Unexplained>,
    /// Some such traces up to this time are gone, so a batch that may have been sent by then is given up.
    pub unknowable_until_ns: Option<i64>,
    /// Where the others of those traces are, for the batches that are spared on a disk's word.
    unknowable: Option<Unexplained>,
    /// A lost checkpoint alone knew of the unexplained periods before this time.
    pub(super) forgotten_before_ns: Option<i64>,
    /// Of the batches that may have been sent by then.
    forgotten: Vec<Range<u64>>,
    /// The cluster times that the batches cover which were given up, in order.
    pub holes_ns: Vec<(i64, i64)>,
    pub forks: Vec<Fork>,
    successions: Vec<Succession>,
    /// The branches that began during an upgrade, each with its first cut.
    pub unsought: Vec<(StreamId, i64)>,
}

/// A stream that an agent ended while it ran, and the one in which it went on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Succession {
    ended: StreamId,
    parting: Option<BatchId>,
    next: StreamId,
    /// When that was, as in a [`Fork`].
    host_ns: i64,
    between_ns: (i64, i64),
    /// Until the ended stream is in.
    overtaken: Option<Parting>,
}

impl Succession {
    fn fork(&self) -> Fork {
        Fork { streams: vec![self.ended], host_ns: self.host_ns, between_ns: self.between_ns }
    }

    /// For a snapshot that was taken at some time in the backlog.
    fn wide_fork(&self, backlog: Parting) -> Fork {
        let from_ns = backlog.since_ns.saturating_sub(BETWEEN_CUTS_NS_MAX + CLOCK_SLACK_NS);
        Fork { streams: vec![self.next], host_ns: self.host_ns, between_ns: (from_ns, self.between_ns.1) }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Unexplained {
    /// Traces that were committed between these times hold spans of which the host state knows nothing.
    pub between_ns: (i64, i64),
    /// Their batches had come by this time.
    sent_ns: i64,
    /// Of the batches that may have been sent by then.
    ordinals: Vec<Range<u64>>,
    /// Of those that their agent's disk says were not. That is untrue if the disk is an old copy.
    vouched: Vec<Range<u64>>,
}

impl Unexplained {
    fn new(sent_ns: i64, between_ns: (i64, i64)) -> Self {
        Unexplained { between_ns, sent_ns, ordinals: Vec::new(), vouched: Vec::new() }
    }

    fn add(&mut self, other: Unexplained) {
        (self.between_ns, self.sent_ns) = (hull(self.between_ns, other.between_ns), self.sent_ns.max(other.sent_ns));
        self.ordinals.extend(other.ordinals);
        self.vouched.extend(other.vouched);
    }
}

fn holds(ordinals: &[Range<u64>], batch: &Stored) -> bool {
    ordinals.iter().any(|it| it.contains(&batch.ordinals.start))
}

fn hold(held: &mut Vec<Range<u64>>, ordinals: &Range<u64>) {
    let before = held.pop_if(|last| last.end == ordinals.start);
    held.push(before.map_or(ordinals.start, |it| it.start)..ordinals.end);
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
    pub fn may_hold(&self, stream: StreamId, start_ns: i64) -> bool {
        start_ns <= self.host_ns && self.streams.contains(&stream)
    }

    /// It may have gained successors since.
    fn began_as(&self, other: &Fork) -> bool {
        (self.host_ns, self.between_ns) == (other.host_ns, other.between_ns) && self.streams.starts_with(&other.streams)
    }
}

impl DedupCandidates {
    /// The periods in whose traces the batch's spans may be.
    pub fn periods_of(&self, batch: &Stored) -> impl Iterator<Item = Period> {
        let has_it = |period: &&Unexplained| holds(&period.ordinals, batch) || holds(&period.vouched, batch);
        let known = self.unexplained.iter().chain(&self.unknowable).filter(has_it);
        let forgotten = self.forgotten_before_ns.filter(|_| holds(&self.forgotten, batch)).map(|until_ns| {
            let from_ns = batch.cut_ns - batch.cut_ns.rem_euclid(LOOKED_UP_TOGETHER_NS);
            Period {
                between_ns: (from_ns - CLOCK_SLACK_NS, until_ns),
                began_by_ns: from_ns + LOOKED_UP_TOGETHER_NS + CLOCK_SLACK_NS,
            }
        });
        known.map(|it| Period { between_ns: it.between_ns, began_by_ns: i64::MAX }).chain(forgotten)
    }

    /// Whether the batch is given up if some of that period's traces are gone.
    pub fn needs_all_of(&self, between_ns: (i64, i64), batch: &Stored) -> bool {
        self.unexplained.iter().any(|period| period.between_ns == between_ns && holds(&period.ordinals, batch))
    }

    /// Batches that came by `sent_ns` were sealed between these times, and some of those traces are gone.
    pub(super) fn note_unknowable(&mut self, sent_ns: i64, between_ns: (i64, i64)) {
        let earlier = self.unknowable.take();
        let period = self.unknowable.insert(Unexplained::new(sent_ns, between_ns));
        earlier.into_iter().for_each(|earlier| period.add(earlier));
    }

    pub(super) fn note_unexplained(&mut self, sent_ns: i64, between_ns: (i64, i64)) {
        let mut period = Unexplained::new(sent_ns, between_ns);
        self.unexplained.extract_if(.., |it| meet(it.between_ns, between_ns)).for_each(|met| period.add(met));
        self.unexplained.push(period);
        if self.unexplained.len() > PERIODS_MAX {
            let oldest = self.unexplained.remove(0);
            self.unexplained[0].add(oldest);
        }
    }

    /// Returns false if the batch must be given up. A word that may be untrue spares it that, but not the look at the traces.
    pub(super) fn admit(&mut self, Stored { ordinals, sent_after_ns, .. }: &Stored, surely_after_ns: i64) -> bool {
        if Some(*sent_after_ns) <= self.unknowable_until_ns {
            return false;
        }
        for period in self.periods().filter(|period| surely_after_ns <= period.sent_ns) {
            hold(if *sent_after_ns <= period.sent_ns { &mut period.ordinals } else { &mut period.vouched }, ordinals);
        }
        if Some(surely_after_ns) < self.forgotten_before_ns {
            hold(&mut self.forgotten, ordinals);
        }
        true
    }

    pub(super) fn note_given_up(&mut self, batch: &Stored) {
        // Those before it may have been in lost log objects.
        let hole = (batch.reach_ns().saturating_sub(BETWEEN_CUTS_NS_MAX), batch.reach_ns());
        let hole = self.holes_ns.extract_if(.., |it| meet(*it, hole)).fold(hole, hull);
        self.holes_ns.insert(self.holes_ns.partition_point(|&it| it < hole), hole);
        self.holes_ns.drain(..self.holes_ns.len().saturating_sub(PERIODS_MAX));
    }

    pub(super) fn forget_before(&mut self, ordinal: u64) {
        let held = self.periods().flat_map(|period| [&mut period.ordinals, &mut period.vouched]);
        held.for_each(|held| held.retain(|ordinals| ordinals.end > ordinal));
    }

    fn periods(&mut self) -> impl Iterator<Item = &mut Unexplained> {
        self.unexplained.iter_mut().chain(&mut self.unknowable)
    }

    /// For the first batch of `next`.
    pub(super) fn note_successor(
        &mut self,
        ended: StreamId,
        parting: BatchId,
        next: StreamId,
        batch: &BatchArrival,
        now_ns: i64,
    ) {
        let (host_ns, between_ns) = gathered_ns(batch, None, now_ns);
        self.add_succession(Succession { ended, parting: Some(parting), next, host_ns, between_ns, overtaken: None });
    }

    /// The same, ahead of the ended stream's last batches. If the cluster has any that this machine never sent, it is a copy.
    pub(super) fn note_overtaking(
        &mut self,
        backlog: Overtaken,
        next: StreamId,
        batch: &BatchArrival,
        account: &Account,
        now_ns: i64,
    ) {
        let (ended, parting, (host_ns, between_ns)) =
            (backlog.stream, backlog.parting_id(), gathered_ns(batch, None, now_ns));
        let succession = Succession { ended, parting, next, host_ns, between_ns, overtaken: backlog.parting };
        if self.add_succession(succession)
            && let Some(parting) = backlog.parting.filter(|it| account.next_number(ended) > it.first_unsent)
        {
            self.add_fork(succession.wide_fork(parting));
        }
    }

    /// Returns false if it is known. Only copies of a machine give a stream two successors, and the spans that both may hold
    /// were in no batch when the first began.
    fn add_succession(&mut self, new: Succession) -> bool {
        let is_same =
            |it: &Succession| it.parting.zip(new.parting).map_or(it.next == new.next, |both| both.0 == both.1);
        if self.successions.iter().any(|it| it.ended == new.ended && is_same(it)) {
            return false;
        }
        let forks = Vec::from_iter(self.successions.iter().filter(|it| it.ended == new.ended).map(Succession::fork));
        forks.into_iter().for_each(|fork| self.add_fork(fork));
        self.successions.push(new);
        self.follow_successions();
        self.successions.drain(..self.successions.len().saturating_sub(FORKS_MAX));
        true
    }

    /// For any batch that is taken. The machine that overtook its stream names the parting with all that it has sent since.
    pub(super) fn follow_overtaken(&mut self, origin: Origin, batch: BatchId) {
        let mut shown = Vec::new();
        for succession in self.successions.iter_mut().filter(|it| it.ended == origin.stream) {
            let Some((backlog, parting)) = succession.overtaken.zip(succession.parting) else { continue };
            if batch == parting {
                // Any branch has shown by now, which dates its snapshot far more closely.
                self.forks.retain(|fork| !fork.began_as(&succession.wide_fork(backlog)));
                succession.overtaken = None;
            } else if origin.parting != Some(parting) && batch.number >= backlog.first_unsent.min(parting.number) {
                shown.push(succession.fork());
            }
        }
        shown.into_iter().for_each(|fork| self.add_fork(fork));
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
        if arrival.recalled.is_none() {
            // A log object from before level 3 cannot date the snapshot.
            self.unsought.push((arrival.stream, first.cluster_cut_ns()));
            self.unsought.drain(..self.unsought.len().saturating_sub(FORKS_MAX));
            return;
        }
        let before_ns = arrival.position.and_then(|it| it.after).map(|it| it.cut_ns);
        let (host_ns, between_ns) = gathered_ns(first, before_ns, now_ns);
        let mut streams = account.lineage(arrival.stream);
        streams.extend((!streams.contains(&origin)).then_some(origin));
        self.add_fork(Fork { streams, host_ns, between_ns });
    }

    fn add_fork(&mut self, fork: Fork) {
        if self.forks.iter().any(|known| known.began_as(&fork)) {
            return;
        }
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
