//! Merges parcels, so that a look-up has few to read, and lets the oldest go.

use std::sync::Arc;
use std::time::Duration;

use reqpath_blobs::{BlobId, Registry};
use reqpath_catalog::{Allowance, Command, Parcel, ParcelCommand};
use reqpath_segments::{Due, RETENTION_PARTS};
use rustc_hash::FxHashSet;
use tokio::time::sleep;

use crate::parcel::{Encoded, Version};
use crate::rewrite::{Input, Output, merge, trim};
use crate::{Receiver, text};

const PAUSE: Duration = Duration::from_secs(1);
const INPUTS_MAX: usize = 16;
/// A merge's inputs and its output each take at most twice this.
const LARGE_BYTES: u64 = 16 << 20;

#[derive(Debug, PartialEq)]
enum Job<'a> {
    Merge(&'a [Parcel]),
    Trim { input: &'a Parcel, until_ns: i64 },
}

/// For the parcels that do not expire whole.
fn jobs<'a>(parcels: &'a [Parcel], allowance: &Allowance, expired: &FxHashSet<BlobId>) -> Vec<Job<'a>> {
    let trims = parcels.iter().filter_map(|input| match allowance.due(input) {
        Due::Part { until_ns } => Some(Job::Trim { input, until_ns }),
        _ => None,
    });
    let covered_ns_max = allowance.all_ns / RETENTION_PARTS as i64;
    let large_bytes = LARGE_BYTES.min(allowance.parcel_bytes_min() / RETENTION_PARTS);
    let runs = parcels.split(|parcel| expired.contains(&parcel.blob));
    trims.chain(runs.flat_map(|run| merges(run, covered_ns_max, large_bytes)).map(Job::Merge)).collect()
}

/// Neighbours of one level, once they are many or large.
fn merges(mut parcels: &[Parcel], covered_ns_max: i64, large_bytes: u64) -> Vec<&[Parcel]> {
    let mut merges = Vec::new();
    while let Some(first) = parcels.first() {
        let mut bytes = 0;
        let fits = |parcel: &&Parcel| {
            let is_like = parcel.level == first.level && parcel.bytes < large_bytes && bytes < large_bytes;
            let covered_ns = parcel.received_ns.union(first.received_ns);
            let fits = is_like && covered_ns.max.saturating_sub(covered_ns.min) <= covered_ns_max;
            bytes += if fits { parcel.bytes } else { 0 };
            fits
        };
        let inputs;
        (inputs, parcels) = parcels.split_at(parcels.iter().take(INPUTS_MAX).take_while(fits).count().max(1));
        merges.extend((inputs.len() == INPUTS_MAX || bytes >= large_bytes).then_some(inputs));
    }
    merges
}

impl Receiver {
    pub(crate) async fn keep_tidy(self: Arc<Self>) {
        loop {
            sleep(PAUSE).await;
            if let Err(cause) = self.tidy().await {
                tracing::warn!(%cause, "tidying the spans from SDKs will be tried again");
                sleep(10 * PAUSE).await;
            }
        }
    }

    async fn tidy(&self) -> Result<(), String> {
        // A node that lags may not know that retention has been lengthened.
        if self.catalog.read(|state| state.parcels.all().is_empty()) || self.catalog.barrier().await.is_err() {
            self.heads.lock().clear();
            return Ok(());
        }
        let members = self.catalog.members();
        let (parcels, allowance, expired) = self.catalog.read(|state| {
            let allowance = state.allowance(&members);
            (state.parcels.all().to_vec(), allowance, allowance.expired_parcels(state))
        });
        let listed = FxHashSet::from_iter(parcels.iter().map(|parcel| parcel.blob));
        self.heads.lock().retain(|blob, _| listed.contains(blob));
        let going = FxHashSet::from_iter(expired.iter().copied());
        if !expired.is_empty() && self.catalog.leader() == Some(self.catalog.id()) {
            self.propose(ParcelCommand::Expire(expired)).await?;
        }
        let peers = Vec::from_iter(self.catalog.peers().into_iter().filter(|peer| peer.up && !peer.draining));
        let (version, mut outcome) =
            (if self.catalog.has_sixth_level() { Version::Dated } else { Version::Undated }, Ok(()));
        for job in jobs(&parcels, &allowance, &going) {
            let (Job::Merge([first, ..]) | Job::Trim { input: first, .. }) = job else { continue };
            let owner = (first.bytes as usize).checked_rem(peers.len()).map(|place| peers[place].id);
            // A job that fails, as for a lost parcel, does not hold up the others.
            outcome = outcome.and(match job {
                _ if owner != Some(self.catalog.id()) => Ok(()),
                Job::Merge(inputs) if self.catalog.read(|it| it.must_merge_wait(inputs.iter().map(|it| it.blob))) => {
                    Ok(())
                }
                Job::Merge(inputs) => self.merge(inputs, version).await,
                Job::Trim { input, until_ns } if version == Version::Dated => self.trim(input, until_ns).await,
                Job::Trim { .. } => Ok(()),
            });
        }
        outcome
    }

    async fn input(&self, parcel: &Parcel) -> Result<Input, String> {
        let bytes = self.blobs.read(parcel.blob, 0..parcel.bytes).await.map_err(text)?;
        Ok(Input { encoded: Encoded { bytes, head_bytes: parcel.head_bytes }, received_ns: parcel.received_ns.max })
    }

    async fn merge(&self, parcels: &[Parcel], version: Version) -> Result<(), String> {
        let mut inputs = Vec::new();
        for parcel in parcels {
            inputs.push(self.input(parcel).await?);
        }
        let merging =
            self.platform.machine.compute_in_background(move || merge(&inputs, version, 2 * LARGE_BYTES as usize));
        let (Encoded { bytes, head_bytes }, count) = merging.await.map_err(text)?;
        let output = self.blobs.put_replacement(vec![bytes]).await.map_err(text)?;
        let inputs = parcels[..count].iter().map(|parcel| parcel.blob).collect();
        self.propose(ParcelCommand::Merge { inputs, output, head_bytes }).await
    }

    async fn trim(&self, parcel: &Parcel, until_ns: i64) -> Result<(), String> {
        let input = self.input(parcel).await?;
        let Output { encoded: Encoded { bytes, head_bytes }, received_ns, spans_expired } =
            self.platform.machine.compute_in_background(move || trim(input, until_ns)).await.map_err(text)?;
        let output = self.blobs.put_to_free_room(vec![bytes]).await.map_err(text)?;
        // Retention may have been lengthened meanwhile.
        self.catalog.barrier().await.map_err(text)?;
        let members = self.catalog.members();
        let now = self.catalog.read(|state| state.allowance(&members));
        if now.now_ns.saturating_sub(now.all_ns) < until_ns {
            return Ok(());
        }
        self.propose(ParcelCommand::Trim { input: parcel.blob, output, head_bytes, received_ns, spans_expired }).await
    }

    async fn propose(&self, command: ParcelCommand) -> Result<(), String> {
        self.catalog.propose(Command::Parcels(command)).await.map(drop).map_err(text)
    }
}

#[cfg(test)]
mod tests {
    use reqpath_segments::Bounds;

    use super::*;

    fn parcels(sizes: impl IntoIterator<Item = u64>) -> Vec<Parcel> {
        (0..).zip(sizes).map(|(at, bytes)| Parcel { bytes, received_ns: Bounds::at(at), ..Parcel::default() }).collect()
    }

    #[test]
    fn neighbours_are_merged_once_they_are_many_or_large_and_close_in_time() {
        let lengths =
            |all: &[Parcel], covered_ns| Vec::from_iter(merges(all, covered_ns, 100).iter().map(|it| it.len()));
        assert_eq!(lengths(&parcels([1; 40]), 99), [16, 16]);
        assert_eq!(lengths(&parcels([1; 40]), 9), [0; 0]);
        assert_eq!(lengths(&parcels([60, 60, 1, 500, 40, 40, 40, 40]), 99), [2, 3]);
    }
}
