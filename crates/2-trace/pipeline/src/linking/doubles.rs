//! Takes out of a job's batches the [suspects](Suspects) that the cluster turns out to have already.

use anyhow::Result;
use bytes::Bytes;
use reqpath_records::{Batch, Lapse, Name, Uncovered};
use rustc_hash::FxHashSet;

use super::REACH_NS;
use super::job::{Output, decode};
use crate::Context;
use crate::books::{Book, Fork, Identity, Sealed, Stored, Suspects, identity, sealed_between, sealed_from_snapshot};
use crate::fetch::fetch_all;
use crate::ordinals::Ordinals;

/// What a linker keeps between jobs, so that the traces of one time are read once.
#[derive(Default)]
pub(super) struct Doubles {
    suspects: Suspects,
    /// The unsealed spans before the job's, while a snapshot has yet to be looked up.
    earlier: (Vec<Stored>, Vec<Identity>),
    known: Known,
}

#[derive(Default)]
pub(super) struct Known {
    /// Of the unexplained time.
    pub sealed: Option<Sealed>,
    /// The times of the snapshots that were looked up, and the spans from before them that the cluster has.
    pub snapshots_ns: Vec<(i64, i64)>,
    pub from_snapshots: FxHashSet<Identity>,
}

impl Doubles {
    pub fn begin(&mut self, book: &Book, batches: &[Stored]) {
        self.suspects.clone_from(&book.suspects);
        self.suspects.forks.retain(|fork| batches.iter().any(|batch| fork.streams.contains(&batch.stream)));
        // A backlog can have many jobs' worth of suspects.
        let is_over =
            !batches.is_empty() && !batches.iter().any(|batch| batch.spans() == 0 || book.suspects.has(batch));
        self.known.sealed.take_if(|sealed| is_over || Some(sealed.between_ns) != book.suspects.unexplained_ns);
        let may_look_up = self.unknown_forks().next().is_some();
        self.earlier = match may_look_up {
            true => (book.linked.iter().cloned().collect(), book.survivors.iter().map(identity).collect()),
            false => Default::default(),
        };
    }

    /// An express lane leaves the spans that began by this time to the main one, which alone knows all that is pending.
    pub fn take_snapshots_ns(&mut self) -> Option<i64> {
        self.suspects.forks.drain(..).map(|fork| fork.host_ns).max()
    }

    /// The time whose traces must be read before these batches are linked.
    pub fn unread_ns(&self, batches: &[Stored]) -> Option<(i64, i64)> {
        let is_needed = self.known.sealed.is_none() && batches.iter().any(|batch| self.suspects.has(batch));
        self.suspects.unexplained_ns.filter(|_| is_needed)
    }

    fn unknown_forks(&self) -> impl Iterator<Item = &Fork> {
        self.suspects.forks.iter().filter(|fork| !self.known.snapshots_ns.contains(&fork.between_ns))
    }

    pub async fn look_up(
        &self,
        context: &Context,
        host: Name,
        batches: &[Stored],
        bodies: &[Option<Bytes>],
    ) -> Result<Known> {
        let mut found = Known::default();
        if let Some(between_ns) = self.unread_ns(batches) {
            found.sealed = Some(sealed_between(context, host, between_ns).await?);
        }
        if self.unknown_forks().next().is_none() {
            return Ok(found);
        }
        let own = decode_all(batches, bodies.to_vec());
        let is_met =
            |fork: &&Fork| own.iter().any(|(it, batch)| batch.spans.iter().any(|s| fork.may_hold(it.stream, s)));
        for fork in Vec::from_iter(self.unknown_forks().filter(is_met)) {
            let (linked, survivors) = &self.earlier;
            let pieces = Vec::from_iter(linked.iter().map(|batch| (batch.blob, batch.bytes.clone())));
            let pending = decode_all(linked, fetch_all(context, &pieces).await?);
            let mut all = sealed_from_snapshot(context, host, fork.between_ns).await?;
            all.extend(pending.iter().flat_map(|(_, batch)| &batch.spans).map(identity).chain(survivors.clone()));
            found.from_snapshots.extend(all.into_iter().filter(|&(_, start_ns)| start_ns <= fork.host_ns));
            found.snapshots_ns.push(fork.between_ns);
        }
        Ok(found)
    }

    pub fn learn(&mut self, found: &Known) {
        self.known.sealed = self.known.sealed.take().or(found.sealed.clone());
        self.known.snapshots_ns.extend(&found.snapshots_ns);
        self.known.from_snapshots.extend(&found.from_snapshots);
    }

    /// A new linker has no batch from before those that were given up, and so would see no hole.
    pub fn hole_before(&self, first: &Batch) -> Option<Uncovered> {
        let (from_ns, until_ns) = self.suspects.given_up_ns?;
        let (anchor, offset_ns) = (first.anchor, first.anchor.map_or(0, |anchor| anchor.offset_ns));
        let hole = Uncovered::declared(from_ns.saturating_add(offset_ns), until_ns.saturating_add(offset_ns));
        let is_recent = first.cluster_watermark_ns().saturating_sub(until_ns) < REACH_NS;
        is_recent.then_some(Uncovered { anchor, lapse: Lapse::Missing, ..hole })
    }

    /// Whether the batch is left out whole, so that its host's coverage has a hole where its spans are given up.
    pub fn gives_up(&self, stored: &Stored) -> bool {
        self.known.sealed.as_ref().is_some_and(|sealed| sealed.gone_until_ns.is_some()) && self.suspects.has(stored)
    }

    /// For each batch in its turn. Of a span's copies the first is kept, so every owner decides alike.
    pub fn take_out(&mut self, stored: &Stored, batch: &mut Batch, finished: &mut Ordinals, output: &mut Output) {
        if let Some(sealed) = self.known.sealed.as_ref().filter(|_| self.suspects.has(stored)) {
            for span in &batch.spans {
                match sealed.spans.contains(&identity(span)) {
                    true => output.found.push(span.ordinal),
                    false if sealed.gone_until_ns.is_some() => output.lost.push(span.ordinal),
                    false => continue,
                }
                finished.insert(span.ordinal);
            }
            batch.open.retain(|span| !sealed.spans.contains(&identity(span)));
        }
        if self.suspects.forks.is_empty() {
            return;
        }
        batch.spans.retain(|span| {
            let is_copy = self.suspects.forks.iter().any(|fork| fork.may_hold(stored.stream, span))
                && !self.known.from_snapshots.insert(identity(span))
                && !finished.contains(span.ordinal);
            if is_copy {
                output.copies.push(span.ordinal);
                finished.insert(span.ordinal);
            }
            !is_copy
        });
    }
}

fn decode_all(batches: &[Stored], bodies: Vec<Option<Bytes>>) -> Vec<(&Stored, Batch)> {
    let mut bodies = bodies.into_iter();
    batches.iter().filter_map(|stored| Some((stored, decode(stored, &mut bodies)?))).collect()
}
