//! Merges parcels, so that a look-up has few to read, and lets the oldest go.

use std::sync::Arc;
use std::time::Duration;

use reqpath_blobs::Registry;
use reqpath_catalog::{Command, Parcel, ParcelCommand};
use reqpath_segments::RETENTION_PARTS;
use rustc_hash::FxHashSet;
use tokio::time::sleep;

use crate::Receiver;
use crate::parcel::{Encoded, merge};

const PAUSE: Duration = Duration::from_secs(1);
const INPUTS_MAX: usize = 16;
const LARGE_BYTES: u64 = 16 << 20;

/// Neighbours of one level, once they are many or large.
fn merges(mut parcels: &[Parcel], covered_ns_max: i64, large_bytes: u64) -> Vec<&[Parcel]> {
    let mut merges = Vec::new();
    while let Some(first) = parcels.first() {
        let mut bytes = 0;
        let fits = |parcel: &&Parcel| {
            let is_like = parcel.level == first.level && parcel.bytes < large_bytes && bytes < large_bytes;
            let fits = is_like && parcel.received_ns.max.saturating_sub(first.received_ns.min) <= covered_ns_max;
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
        let covered_ns_max = allowance.all_ns / RETENTION_PARTS as i64;
        let large_bytes = LARGE_BYTES.min(allowance.parcel_bytes_min() / RETENTION_PARTS);
        for inputs in
            parcels.split(|it| going.contains(&it.blob)).flat_map(|run| merges(run, covered_ns_max, large_bytes))
        {
            let owner = (inputs[0].bytes as usize).checked_rem(peers.len()).map(|place| peers[place].id);
            if owner == Some(self.catalog.id()) {
                self.merge(inputs).await?;
            }
        }
        Ok(())
    }

    async fn merge(&self, parcels: &[Parcel]) -> Result<(), String> {
        let mut inputs = Vec::new();
        for parcel in parcels {
            let bytes = self.blobs.read(parcel.blob, 0..parcel.bytes).await.map_err(|cause| cause.to_string())?;
            inputs.push(Encoded { bytes, head_bytes: parcel.head_bytes });
        }
        let merged = self.platform.compute_bulk(move || merge(&inputs)).await.map_err(|cause| cause.to_string())?;
        let output = self.blobs.put_replacement(vec![merged.bytes]).await.map_err(|cause| cause.to_string())?;
        let inputs = parcels.iter().map(|parcel| parcel.blob).collect();
        self.propose(ParcelCommand::Merge { inputs, output, head_bytes: merged.head_bytes }).await
    }

    async fn propose(&self, command: ParcelCommand) -> Result<(), String> {
        self.catalog.propose(Command::Parcels(command)).await.map(drop).map_err(|cause| cause.to_string())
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
