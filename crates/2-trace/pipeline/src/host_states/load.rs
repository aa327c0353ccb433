//! Works out the host states of some host partitions from their checkpoint and the ingest log since.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use reqpath_catalog::{Arrival, DormantHostStates, Holding, HostPartition, IngestLogEntry, Resume, Start, State};
use reqpath_records::{Name, SECOND_NS, WorkerId};

use super::{Holder, HostState, HostStates, Kept, Read, read_log_objects, read_receipts, released, saved};
use crate::Context;
use crate::clashing_agents::ClashingAgents;
use crate::fetch::{Piece, fetch_all};
use crate::receipt::Section;

/// A batch may repeat one that was sealed this much earlier, which only a lost checkpoint knew.
const REPEATED_WITHIN_NS: i64 = 60 * SECOND_NS;
/// A stream that was silent for this long before a log object is taken to have had no batch in it.
const SHIPS_WITHIN_NS: i64 = 10 * SECOND_NS;

/// The host partitions that resume from one point, each with its tenure, and with the readers of them all.
///
/// After many lost workers hardly two host partitions have had the same owners, and each load reads the whole ingest
/// log.
pub(crate) fn resumes<'a>(
    holdings: impl Iterator<Item = (HostPartition, &'a Holding)>,
) -> Vec<(Resume, Vec<(HostPartition, u64)>)> {
    let mut by_point = BTreeMap::new();
    for (host_partition, Holding { resume, tenure, .. }) in holdings {
        let (joint, host_partitions) = by_point.entry(resume.point()).or_insert_with(|| (resume.clone(), Vec::new()));
        let more = Vec::from_iter(resume.readers.iter().filter(|worker_id| !joint.readers.contains(worker_id)));
        joint.readers.extend(more);
        host_partitions.push((host_partition, *tenure));
    }
    by_point.into_values().collect()
}

/// The host states are read up to what was the end of the ingest log at some moment of the call.
pub(crate) async fn load<H: Holder>(
    context: &Context,
    resume: &Resume,
    host_partitions: &[(HostPartition, u64)],
) -> Result<HostStates<H>> {
    let mut host_states = load_checkpoint::<H>(context, resume, host_partitions).await?;
    let is_lost = matches!(resume.start, Start::Loss { .. });
    // Batches that are given up still tell their repeats from new ones.
    if is_lost {
        (host_states.log_objects_position, host_states.receipts_position) =
            (resume.first_position(), resume.first_position());
    }
    let entries = context.catalog.read(|state| state.ingest_log.since(host_states.receipts_position));
    let entries = entries.context("the ingest log has moved on")?;
    if !is_lost {
        host_states.catch_up(context, &entries, &resume.readers).await?;
        return Ok(host_states);
    }
    // The earlier owners' receipts go by other ordinals.
    let since = |state: &State| {
        host_partitions
            .iter()
            .map(|&(host_partition, _)| state.host_partitions.get(host_partition).since_position)
            .max()
    };
    let since_position = context.catalog.read(since).unwrap_or_default();
    let unusable = &entries[..entries.partition_point(|entry| entry.position < since_position)];
    host_states.receipts_position += unusable.len() as u64;
    let first_ns = entries.first().map_or(context.catalog.now_ns(), |first| first.at.time_ns);
    // The horizon has gone on without them, and by that their agents would seem to have been late.
    host_states.hosts.values_mut().for_each(|host_state| host_state.former_horizon_ns = Some(first_ns));
    let lost_log_object_ns = host_states.catch_up(context, &entries, &resume.readers).await?;
    let unknown_until_ns = lost_log_object_ns.unwrap_or(first_ns);
    host_states.do_without(context, unusable, REPEATED_WITHIN_NS, Some(unknown_until_ns), |_| true).await?;
    for host_state in host_states.hosts.values_mut() {
        host_state.dedup_candidates.forgotten_before_ns = Some(first_ns - REPEATED_WITHIN_NS);
        host_state.account.note_rebuilt();
    }
    if resume.log_objects_position > resume.first_position() {
        // Lenders may yet seal what they have of the earlier batches, so the traces cannot tell.
        for host_state in host_states.hosts.values_mut() {
            host_state.write_off_before(resume.log_objects_position - 1);
            host_state.give_up_repeats(unknown_until_ns);
        }
    }
    Ok(host_states)
}

/// The same without the receipts, which are most of the reads and tell only how much is still pending.
pub(crate) async fn load_accounts<H: Holder>(
    context: &Context,
    resume: &Resume,
    host_partitions: &[(HostPartition, u64)],
) -> Result<HostStates<H>> {
    let mut host_states = load_checkpoint::<H>(context, resume, host_partitions).await?;
    let (entries, end) = context
        .catalog
        .read(|state| (state.ingest_log.since(host_states.log_objects_position), state.ingest_log.end()));
    let log_objects =
        read_log_objects(context, &entries.context("the ingest log has moved on")?, &resume.readers).await?;
    host_states.take_log_objects_with(
        context,
        log_objects,
        end,
        context.catalog.read(|state| state.roster.linked_ns()),
    );
    if matches!(resume.start, Start::Loss { .. }) {
        host_states.hosts.values_mut().for_each(|host_state| host_state.account.note_rebuilt());
    }
    Ok(host_states)
}

async fn load_checkpoint<H: Holder>(
    context: &Context,
    resume: &Resume,
    host_partitions: &[(HostPartition, u64)],
) -> Result<HostStates<H>> {
    let mut host_states = HostStates::<H>::at(resume.log_objects_position, resume.receipts_position);
    context.catalog.read(|state| {
        let kept = |host_partition, tenure| Kept {
            tenure,
            counts_from: state.host_partitions.get(host_partition).since_position,
            ..Kept::default()
        };
        host_states.host_partitions.extend(
            host_partitions.iter().map(|&(host_partition, tenure)| (host_partition, kept(host_partition, tenure))),
        );
    });
    match &resume.start {
        Start::Beginning => released::load(context, &mut host_states).await?,
        &Start::Checkpoint { blob, head_start, head_end, dormant } => {
            if let Some(DormantHostStates { blob, head_start, head_end }) = dormant {
                read_parts(context, (blob, head_start..head_end), &mut host_states).await?;
            }
            host_states.assembler_checkpoint = Some((
                blob,
                read_parts(context, (blob, head_start..head_end), &mut host_states).await?.assembler_checkpoint,
            ));
        }
        &Start::Loss { next_ordinal } => context.catalog.read(|state| {
            let hosts = state
                .hosts
                .iter()
                .filter(|&(name, _)| host_states.host_partitions.contains_key(&HostPartition::of(name)));
            for (name, host) in hosts {
                let name_clash = ClashingAgents::of_addresses(host.shared_addresses());
                let host_state =
                    HostState { name_clash, ..HostState::after_loss(host.ended.after_loss(), next_ordinal) };
                host_states.hosts.insert(name, host_state.into());
            }
        }),
    }
    Ok(host_states)
}

/// Adds what the blob with this head has of the host states' host partitions.
async fn read_parts(context: &Context, head: Piece, host_states: &mut HostStates<impl Holder>) -> Result<saved::Head> {
    let (blob, lost) = (head.0, "the checkpoint was written off");
    let head = saved::Head::decode(&fetch_all(context, &[head]).await?.remove(0).context(lost)?)?;
    let parts = head
        .parts
        .iter()
        .filter(|(host_partition, _)| host_states.host_partitions.contains_key(host_partition))
        .cloned();
    let (host_partitions, pieces): (Vec<_>, Vec<_>) =
        parts.map(|(host_partition, bytes)| (host_partition, (blob, bytes))).unzip();
    for (host_partition, part) in host_partitions.into_iter().zip(fetch_all(context, &pieces).await?) {
        host_states.decode_part(&head, host_partition, &part.context(lost)?)?;
    }
    let (hosts, pieces): (Vec<_>, Vec<_>) =
        host_states.models_in(&head).into_iter().map(|(host, bytes)| (host, (blob, bytes))).unzip();
    for (host, models) in hosts.into_iter().zip(fetch_all(context, &pieces).await?) {
        // A slice would keep the whole blob in memory.
        host_states.hosts.get_mut(&host).expect("it was listed").models = models.context(lost)?.to_vec().into();
    }
    Ok(head)
}

/// Each with the log object's position. A stream's next report tells how many ordinals a lost log object took, but a
/// new stream's does not, so the last owner's receipts may go by other ordinals than these host states do.
pub(super) fn restarted_after_a_lost_log_object(log_objects: &[Read<Vec<Arrival>>]) -> BTreeMap<Name, u64> {
    let Some(lost) = log_objects.iter().position(Read::is_lost_log_object) else { return BTreeMap::new() };
    let arrivals = log_objects[lost..].iter().flat_map(|read| read.content.iter().flatten());
    let first = arrivals.filter(|it| it.report.acknowledged == 0 && it.batches.iter().any(|batch| batch.spans > 0));
    first.map(|arrival| (arrival.host, log_objects[lost].entry.position)).collect()
}

impl<H: Holder> HostStates<H> {
    /// `entries` must reach back to the last receipt that was read. Returns the time of the last lost log object.
    pub async fn catch_up(
        &mut self,
        context: &Context,
        entries: &[Arc<IngestLogEntry>],
        workers: &[WorkerId],
    ) -> Result<Option<i64>> {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Ok(None) };
        ensure!(first.position <= self.receipts_position, "the ingest log has moved on");
        let from = |position| &entries[entries.partition_point(|entry| entry.position < position)..];
        let (log_objects, mut receipts) = futures::try_join!(
            read_log_objects(context, from(self.log_objects_position), workers),
            read_receipts(context, from(self.receipts_position), workers, |_| None),
        )?;
        let linked_ns = context.catalog.read(|state| state.roster.linked_ns());
        let mut restarted = restarted_after_a_lost_log_object(&log_objects);
        let lost_log_object_ns =
            log_objects.iter().rfind(|read| read.is_lost_log_object()).map(|read| read.entry.at.time_ns);
        let lost_log_object = log_objects.iter().find(|read| read.is_lost_log_object()).map(|read| read.entry.clone());
        self.take_log_objects_with(context, log_objects, self.log_objects_position.max(last.position + 1), linked_ns);
        if let Some(lost) = &lost_log_object {
            // Nor do counts tell in which order several streams had their batches in it.
            let has_several =
                |host_state: &HostState| host_state.account.streams_heard_since(lost.at.time_ns - SHIPS_WITHIN_NS) > 1;
            restarted.extend(self.hosts.iter().filter(|it| has_several(it.1)).map(|(&host, _)| (host, lost.position)));
        }
        let misnumbered = self.take_out_misnumbered(&mut receipts, &restarted);
        // The position moves on only if all goes well, since a failed turn is taken again.
        self.take_receipts(&receipts, self.receipts_position);
        receipts.iter().flat_map(|it| &it.content).for_each(|section| self.recall_causes(&section.causes));
        let lost = Vec::from_iter(receipts.iter().filter(|it| it.content.is_none()).map(|it| it.entry.clone()));
        self.do_without(context, &lost, 0, lost_log_object_ns, |_| true).await?;
        let unusable = receipts.iter().filter(|it| it.content.is_none() || misnumbered.contains(&it.entry.position));
        let unusable = Vec::from_iter(unusable.map(|it| it.entry.clone()).filter(|_| !misnumbered.is_empty()));
        self.do_without(context, &unusable, 0, lost_log_object_ns, |host| restarted.contains_key(&host)).await?;
        self.receipts_position = self.receipts_position.max(last.position + 1);
        Ok(lost_log_object_ns)
    }

    /// Takes out what receipts say of those hosts' batches after these positions, and returns which receipts said any.
    pub(super) fn take_out_misnumbered(&self, receipts: &mut [Read<Section>], hosts: &BTreeMap<Name, u64>) -> Vec<u64> {
        let mut positions = Vec::new();
        for Read { entry, content } in receipts {
            for (host, ordinals) in content.iter_mut().flat_map(|section| &mut section.sealed) {
                let Some((host_state, &position)) = self.hosts.get(host).zip(hosts.get(host)) else { continue };
                let first = host_state.batches().find(|batch| batch.position > position);
                let end = first.map_or(u64::MAX, |batch| batch.ordinals.start).min(host_state.reserved().start);
                if ordinals.extract_if(.., |ordinal| *ordinal >= end).count() > 0 {
                    positions.push(entry.position);
                }
            }
        }
        positions
    }

    /// For entries, in order, whose receipts cannot be used. Traces from `earlier_ns` before them are looked at too.
    /// Batches that came by `unknown_until_ns` may be missing from the host states.
    async fn do_without(
        &mut self,
        context: &Context,
        entries: &[Arc<IngestLogEntry>],
        earlier_ns: i64,
        unknown_until_ns: Option<i64>,
        concerns: impl Fn(Name) -> bool,
    ) -> Result<()> {
        let Some((first, last)) = entries.first().zip(entries.last()) else { return Ok(()) };
        let between_ns = (first.at.time_ns - earlier_ns, last.at.time_ns);
        let gone_until_ns = self.recount(context, between_ns).await?;
        for (_, host_state) in self.hosts.iter_mut().filter(|(host, _)| concerns(**host)) {
            if let Some(gone_ns) = gone_until_ns {
                // What came after the last of those traces was stamped is in none of them.
                host_state.write_off_before(entries.iter().find(|it| it.at.time_ns > gone_ns).unwrap_or(last).position);
            }
            unknown_until_ns.into_iter().for_each(|ns| host_state.suspect_repeats(ns, between_ns, gone_until_ns));
        }
        Ok(())
    }
}
