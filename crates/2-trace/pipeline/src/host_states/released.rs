//! Makes host states of what the first release left: accounts in its catalog, a checkpoint for each host, and its
//! ingest log.

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::HostPartition;
use reqpath_catalog::migration::{Left, LeftHost};
use reqpath_records::Span;

use super::doubt::Doubt;
use super::given_up::GivenUp;
use super::{Holder, HostState, HostStates, Stored};
use crate::fetch::fetch_all;
use crate::ordinals::Ordinals;
use crate::{Context, receipt};

/// Its version, the ordinal before which all spans are sealed but for the survivors, those, and the models.
type Checkpoint = (u8, u64, Vec<Span>, Bytes);

pub(super) async fn load(context: &Context, host_states: &mut HostStates<impl Holder>) -> Result<()> {
    let is_wanted = |host| host_states.host_partitions.contains_key(&HostPartition::of(host));
    let left = context.catalog.read(|state| state.released.as_ref().map(|released| released.left(is_wanted)));
    let Some(Left { hosts, receipts }) = left.filter(|left| !left.hosts.is_empty()) else { return Ok(()) };
    let pieces: Vec<_> = hosts.iter().filter_map(|host| host.checkpoint.clone()).collect();
    let mut checkpoints = fetch_all(context, &pieces).await?.into_iter();
    let (mut is_whole, linked_ns) = (true, context.catalog.read(|state| state.roster.linked_ns()));
    for host in hosts {
        let checkpoint = host.checkpoint.as_ref().and_then(|_| checkpoints.next().flatten());
        is_whole &= checkpoint.is_some() == host.checkpoint.is_some();
        host_states.hosts.insert(host.name, host_state_of(host, checkpoint, linked_ns)?.into());
    }
    for section in fetch_all(context, &receipts).await? {
        is_whole &= section.is_some();
        for (host, ordinals) in receipt::read_section(&section.unwrap_or_default())?.sealed {
            let Some(host_state) = host_states.hosts.get_mut(&host) else { continue };
            ordinals.into_iter().for_each(|ordinal| host_state.sealed.insert(ordinal));
        }
    }
    if !is_whole {
        host_states.hosts.values_mut().for_each(|host_state| host_state.write_off_before(u64::MAX));
    }
    Ok(())
}

pub(super) fn host_state_of(host: LeftHost, checkpoint: Option<Bytes>, due_ns: i64) -> Result<HostState> {
    let (mut first_ordinal, mut survivors, mut models, mut given_up) = (host.first_ordinal, vec![], Bytes::new(), None);
    if let Some(checkpoint) = checkpoint {
        ensure!(checkpoint.first() == Some(&1), "the checkpoint of {} is not the first release's", host.name);
        let rest;
        ((_, first_ordinal, survivors, models), rest) = postcard::take_from_bytes::<Checkpoint>(&checkpoint)?;
        given_up = (!rest.is_empty()).then(|| postcard::from_bytes::<GivenUp>(rest)).transpose()?;
    }
    // Position 0 is before all of the present ingest log, and keeps the old blobs from being released.
    let (position, cut_ns, stream) = (0, due_ns, Default::default());
    let stored = |((blob, bytes), ordinals)| Stored {
        position,
        blob,
        bytes,
        ordinals,
        due_ns,
        cut_ns,
        stream,
        late_ns: 0,
        sent_after_ns: 0,
        marks: Default::default(),
    };
    let batches = host.batches.into_iter().map(stored).filter(|batch| batch.ordinals.start >= first_ordinal);
    Ok(HostState {
        next_ordinal: host.next_ordinal,
        sealed: Ordinals::below(first_ordinal, survivors.iter().map(|span| span.ordinal)),
        doubt: host.doubted_below.map_or(Doubt::Backlog, Doubt::Below),
        unlinked: batches.collect(),
        given_up: given_up.unwrap_or_default(),
        account: host.account,
        heard: host.heard,
        watermark_ns: host.watermark_ns,
        shipped_through_ns: host.shipped_through_ns,
        survivors,
        models,
        ..HostState::default()
    })
}
