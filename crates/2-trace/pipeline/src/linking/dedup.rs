//! Takes out of a job's batches the [dedup candidates](Suspects) that the cluster turns out to have already.

use std::collections::BTreeSet;

use anyhow::Result;
use bytes::Bytes;
use reqpath_records::{Batch, Lapse, Name, Span, StreamId, Uncovered};
use rustc_hash::{FxHashMap, FxHashSet};

use super::credit::REACH_NS;
use super::job::{Output, decode};
use crate::Context;
use crate::fetch::fetch_all;
use crate::host_states::{
    DedupCandidates, Fork, HostState, Identity, Period, Sealed, Stored, identity, sealed_between, sealed_from_snapshot,
};
use crate::ordinals::Ordinals;

/// What a linker keeps between jobs, so that the traces of one time are read once.
#[derive(Default)]
pub(crate) struct Dedup {
    dedup_candidates: DedupCandidates,
    /// The unsealed spans before the job's, while a snapshot has yet to be looked up.
    earlier: (Vec<Stored>, Vec<Identity>),
    known: Known,
    /// The first cuts of the unsought branches, on their host's clock.
    unsought_ns: FxHashMap<StreamId, i64>,
}

#[derive(Default)]
pub(crate) struct Known {
    /// Of the unexplained periods.
    pub sealed: Vec<Sealed>,
    /// The times of the snapshots that were looked up, and the spans from before them that the cluster has.
    pub snapshots_ns: Vec<(i64, i64)>,
    pub from_snapshots: FxHashSet<Identity>,
    /// Those of the times since which some traces are gone.
    pub expired_ns: Vec<(i64, i64)>,
}

impl Dedup {
    pub fn begin(&mut self, host_state: &HostState, batches: &[Stored]) {
        self.dedup_candidates.clone_from(&host_state.dedup_candidates);
        self.dedup_candidates.forks.retain(|fork| batches.iter().any(|batch| fork.streams.contains(&batch.stream)));
        // A backlog can have many jobs' worth of dedup candidates.
        self.known.sealed.retain(|sealed| {
            let may_need = |it: &Stored| {
                it.spans() == 0 || host_state.dedup_candidates.periods_of(it).any(|it| it == sealed.period)
            };
            batches.is_empty() || batches.iter().any(may_need)
        });
        let may_look_up = self.unknown_forks().next().is_some();
        self.earlier = match may_look_up {
            true => (host_state.linked.iter().cloned().collect(), host_state.survivors.iter().map(identity).collect()),
            false => Default::default(),
        };
    }

    /// A live pipeline leaves the spans that began by this time to the backlog one, which alone knows all that is
    /// pending.
    pub fn take_snapshots_ns(&mut self) -> Option<i64> {
        self.dedup_candidates.forks.drain(..).map(|fork| fork.host_ns).max()
    }

    /// The periods whose traces must be read before these batches are linked.
    pub fn unread(&self, batches: &[Stored]) -> BTreeSet<Period> {
        let needed = batches.iter().flat_map(|batch| self.dedup_candidates.periods_of(batch));
        needed.filter(|&period| self.known.sealed.iter().all(|sealed| sealed.period != period)).collect()
    }

    fn sealed_for(&self, stored: &Stored) -> impl Iterator<Item = &Sealed> {
        self.known.sealed.iter().filter(|sealed| self.dedup_candidates.periods_of(stored).any(|it| it == sealed.period))
    }

    fn unknown_forks(&self) -> impl Iterator<Item = &Fork> {
        self.dedup_candidates.forks.iter().filter(|fork| !self.known.snapshots_ns.contains(&fork.between_ns))
    }

    pub async fn look_up(
        &self,
        context: &Context,
        host: Name,
        batches: &[Stored],
        bodies: &[Option<Bytes>],
    ) -> Result<Known> {
        let mut found = Known::default();
        for period in self.unread(batches) {
            found.sealed.push(sealed_between(context, host, period).await?);
        }
        if self.unknown_forks().next().is_none() {
            return Ok(found);
        }
        let own = decode_all(batches, bodies.to_vec());
        let is_met = |fork: &&Fork| {
            own.iter().any(|(it, batch)| batch.spans.iter().any(|s| fork.may_hold(it.stream, s.start_ns)))
        };
        for fork in Vec::from_iter(self.unknown_forks().filter(is_met)) {
            let (linked, survivors) = &self.earlier;
            let pieces = Vec::from_iter(linked.iter().map(|batch| (batch.blob, batch.bytes.clone())));
            let pending = decode_all(linked, fetch_all(context, &pieces).await?);
            let Sealed { spans: mut all, gone_until_ns, .. } =
                sealed_from_snapshot(context, host, fork.between_ns).await?;
            found.expired_ns.extend(gone_until_ns.map(|_| fork.between_ns));
            all.extend(pending.iter().flat_map(|(_, batch)| &batch.spans).map(identity).chain(survivors.clone()));
            found.from_snapshots.extend(all.into_iter().filter(|&(_, start_ns)| start_ns <= fork.host_ns));
            found.snapshots_ns.push(fork.between_ns);
        }
        Ok(found)
    }

    pub fn learn(&mut self, found: &Known) {
        self.known.sealed.extend_from_slice(&found.sealed);
        self.known.snapshots_ns.extend(&found.snapshots_ns);
        self.known.expired_ns.extend(&found.expired_ns);
        self.known.from_snapshots.extend(&found.from_snapshots);
    }

    /// A new linker has no batch from before those that were given up, and so would see no hole.
    pub fn holes_before(&self, first: &Batch) -> impl Iterator<Item = Uncovered> {
        let (anchor, offset_ns) = (first.anchor, first.anchor.map_or(0, |anchor| anchor.offset_ns));
        let first_ns = first.cluster_watermark_ns();
        let recent = self.dedup_candidates.holes_ns.iter().filter(move |it| first_ns.saturating_sub(it.1) < REACH_NS);
        recent.map(move |(from_ns, until_ns)| {
            let hole = Uncovered::declared(from_ns.saturating_add(offset_ns), until_ns.saturating_add(offset_ns));
            Uncovered { anchor, lapse: Lapse::Missing, ..hole }
        })
    }

    /// Whether the batch is left out whole, so that its host's coverage has a hole where its spans are given up.
    pub fn gives_up(&self, stored: &Stored) -> bool {
        let is_needed = |sealed: &Sealed| self.dedup_candidates.needs_all_of(sealed.period.between_ns, stored);
        self.known.sealed.iter().any(|sealed| sealed.gone_until_ns.is_some() && is_needed(sealed))
    }

    /// For each batch in its turn. Of a span's copies the first is kept, so every owner decides alike.
    pub fn take_out(&mut self, stored: &Stored, batch: &mut Batch, finished: &mut Ordinals, output: &mut Output) {
        let (sealed, gives_up) = (Vec::from_iter(self.sealed_for(stored)), self.gives_up(stored));
        if !sealed.is_empty() {
            let is_sealed = |span: &Span| sealed.iter().any(|sealed| sealed.spans.contains(&identity(span)));
            let are_some_gone = sealed.iter().any(|sealed| sealed.gone_until_ns.is_some());
            for span in &batch.spans {
                match is_sealed(span) {
                    true => output.found.push(span.ordinal),
                    false if gives_up => output.lost.push(span.ordinal),
                    false => {
                        output.possible_copies.extend(are_some_gone.then_some(span.ordinal));
                        continue;
                    }
                }
                finished.insert(span.ordinal);
            }
            batch.open.retain(|span| !is_sealed(span));
        }
        if let Some(&(branch, cut_ns)) = self.dedup_candidates.unsought.iter().find(|it| it.0 == stored.stream) {
            let host_ns = cut_ns.saturating_add(batch.anchor.map_or(0, |anchor| anchor.offset_ns));
            let host_ns = *self.unsought_ns.entry(branch).or_insert(host_ns);
            output.possible_copies.extend(batch.spans.iter().filter(|it| it.start_ns <= host_ns).map(|it| it.ordinal));
        }
        if self.dedup_candidates.forks.is_empty() {
            return;
        }
        batch.spans.retain(|span| {
            let mut forks = self
                .dedup_candidates
                .forks
                .iter()
                .filter(|fork| fork.may_hold(stored.stream, span.start_ns))
                .peekable();
            let is_copy = forks.peek().is_some()
                && !self.known.from_snapshots.insert(identity(span))
                && !finished.contains(span.ordinal);
            if is_copy {
                output.copies.push(*span);
                finished.insert(span.ordinal);
            } else if forks.any(|fork| self.known.expired_ns.contains(&fork.between_ns)) {
                output.possible_copies.push(span.ordinal);
            }
            !is_copy
        });
    }
}

fn decode_all(batches: &[Stored], bodies: Vec<Option<Bytes>>) -> Vec<(&Stored, Batch)> {
    let mut bodies = bodies.into_iter();
    batches.iter().filter_map(|stored| Some((stored, decode(stored, &mut bodies)?))).collect()
}
