//! The host states of some host partitions of hosts, and what each entry of the ingest log does to them.
//!
//! An owner keeps its host states up to date as the ingest log grows. Any node can work out the same host states from a
//! checkpoint, to take the hosts over or to report on them while their owner is away.

mod ahead;
mod capture_losses;
mod copies;
mod dedup_candidates;
mod dormant;
mod doubt;
mod former_clocks;
mod given_up;
mod hand_over;
mod host_state;
mod load;
mod long_requests;
mod losses;
pub(crate) mod models;
mod read;
mod recount;
mod released;
mod salt;
mod saved;
mod unsure_calls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{DerefMut, Range};

use reqpath_catalog::{Arrival, HostPartition, IngestLogEntry, IngestLogItem, Moment, QuietStream, State, add_intake};
use reqpath_records::status::Ledger;
use reqpath_records::{Name, SECOND_NS, ServedByService, WorkerIds};
use rustc_hash::FxHashMap;

pub(crate) use self::dedup_candidates::{DedupCandidates, Fork, Period};
use self::dormant::Dormant;
use self::doubt::Doubt;
pub(crate) use self::former_clocks::{BATCH_GAP_NS_MAX, Dated, FormerClocks, has_clock_jumped};
pub(crate) use self::hand_over::LiveLoan;
use self::host_state::Entered;
pub(crate) use self::host_state::{HostState, Loan, Marks, Stored};
pub(crate) use self::load::{load, load_accounts, resumes};
pub(crate) use self::read::{Read, read_log_objects, read_receipts};
pub(crate) use self::recount::{Identity, Sealed, identity, sealed_between, sealed_from_snapshot};
pub(crate) use self::saved::Saved;
use crate::Context;
use crate::fetch::Piece;
use crate::receipt::{Causes, Section};

/// An agent that is not heard for this much uptime no longer holds the horizon back.
const HEARD_WITHIN_NS: i64 = 3 * SECOND_NS;
const QUIET_AFTER_NS: i64 = SECOND_NS;
pub(crate) const FORGOTTEN_AFTER_NS: i64 = 30 * 24 * 3600 * SECOND_NS;
const RECEIPTS_COUNTED: usize = 4096;
/// Each goes into the catalog's log.
const GAPS_MAX: usize = 256;

/// A host state, and whatever its owner keeps beside it in memory.
pub(crate) trait Holder: Default + From<HostState> + DerefMut<Target = HostState> {}

#[derive(Default)]
pub(crate) struct HostStates<H> {
    pub hosts: FxHashMap<Name, H>,
    pub host_partitions: BTreeMap<HostPartition, Kept>,
    /// The ingest log has been read up to these. Receipts never run ahead of log objects.
    pub log_objects_position: u64,
    pub receipts_position: u64,
    /// The view that the assembler has been told of, and its workers.
    pub view: u64,
    pub workers: WorkerIds,
    /// The host partitions that this worker owns, but whose host states it is still loading.
    pub loading: BTreeMap<HostPartition, Loading>,
    /// The host partitions to hand over, whose hosts take no further step.
    pub leaving: BTreeSet<HostPartition>,
    /// While host partitions are on their way here: how far their owners had linked.
    pub inherited_ns: Option<i64>,
    /// The horizon that the next checkpoint records.
    pub saved_horizon_ns: Option<i64>,
    /// Of hosts that were handed over, and whose traces this worker may yet seal.
    pub lent_doubts: FxHashMap<Name, Doubt>,
    pub dormant: Dormant,
    /// Where the checkpoint that these were loaded from has its assembler's checkpoint.
    pub assembler_checkpoint: Option<Piece>,
    /// Of the batches that have come during their host partitions' tenures, until the worker takes these away.
    pub served: ServedByService,
    /// How many came between the checkpoint and those tenures.
    pub served_earlier: u64,
    /// As of the last log objects that were taken.
    has_fifth_level: bool,
    /// The latest receipts' positions, and how many pending spans each sealed.
    receipts: VecDeque<(u64, u64)>,
}

#[derive(Default)]
pub(crate) struct Kept {
    pub tenure: u64,
    /// The requests in earlier log objects were its last owner's to count.
    pub counts_from: u64,
    /// The intake of its hosts that were forgotten.
    pub forgotten: Ledger,
    /// Requests that its hosts' state no longer withhold, though the last checkpoint may.
    pub released: ServedByService,
}

#[derive(Default)]
pub(crate) struct Loading {
    pub tenure: u64,
    /// Its blobs cannot be read. The other workers hear of that before it is stuck.
    pub is_failing: bool,
    /// Nothing waits for it any more.
    pub is_stuck: bool,
}

impl HostState {
    pub fn is_live(&self, now: Moment) -> bool {
        now.uptime_ns - self.heard.uptime_ns < HEARD_WITHIN_NS && !self.account.is_closed()
    }

    pub fn was_just_refused(&self, now: Moment) -> bool {
        self.refused_ns.is_some_and(|refused_ns| now.uptime_ns - refused_ns < HEARD_WITHIN_NS)
    }

    /// Its agent is shipping, and the cluster keeps it waiting as surely as if it refused the batches.
    pub fn note_delay(&mut self, at: Moment) {
        (self.heard.uptime_ns, self.refused_ns) = (at.uptime_ns, Some(at.uptime_ns));
    }

    fn is_quiet(&self, now: Moment) -> bool {
        now.time_ns - self.heard.time_ns > QUIET_AFTER_NS
    }

    fn is_long_gone(&self, now: Moment) -> bool {
        now.uptime_ns - self.heard.uptime_ns > FORGOTTEN_AFTER_NS && self.pending() == 0
    }
}

impl<H: Holder> HostStates<H> {
    pub fn at(log_objects_position: u64, receipts_position: u64) -> Self {
        HostStates { log_objects_position, receipts_position, ..HostStates::default() }
    }

    /// Applies what [`read_log_objects`] gave for the entries up to `end`.
    fn take_log_objects(&mut self, reads: Vec<Read<Vec<Arrival>>>, end: u64, horizon_ns: i64) {
        for Read { entry, content } in reads {
            let IngestLogEntry { position, at, .. } = *entry;
            match &entry.item {
                IngestLogItem::LogObject { blob, .. } => {
                    let entered = Entered { position, blob: *blob, at, horizon_ns, may_salt: self.has_fifth_level };
                    for arrival in content.into_iter().flatten() {
                        let Some(kept) = self.host_partitions.get(&HostPartition::of(arrival.host)) else { continue };
                        let host_state = &mut **self.hosts.entry(arrival.host).or_default();
                        self.dormant.note_change(arrival.host);
                        host_state.hear(arrival, entered);
                        let served = std::mem::take(&mut host_state.served);
                        if position >= kept.counts_from {
                            self.served.add(&served);
                        } else {
                            self.served_earlier += served.0.values().map(|it| it.requests()).sum::<u64>();
                        }
                    }
                }
                IngestLogItem::Stalled { .. } => {
                    let waiting = self.hosts.values_mut().filter(|host_state| host_state.is_live(at));
                    waiting.for_each(|host_state| host_state.heard.uptime_ns = at.uptime_ns);
                }
                IngestLogItem::Delayed { hosts } => {
                    hosts.iter().for_each(|&host| self.dormant.note_change(host));
                    hosts.iter().for_each(|&host| {
                        _ = self.hosts.entry(host).and_modify(|host_state| host_state.note_delay(at))
                    });
                }
                IngestLogItem::Outage => {
                    self.dormant.note_change_of_all();
                    for host_state in self.hosts.values_mut() {
                        host_state.doubt = Doubt::after_outage(&host_state.account, host_state.next_ordinal);
                    }
                }
                IngestLogItem::Retired(host) => {
                    self.dormant.note_change(*host);
                    self.hosts.get_mut(host).into_iter().for_each(|it| it.retire(at));
                }
                IngestLogItem::Forgotten(host) => self.forget(*host, at),
                IngestLogItem::Receipt { .. } => {}
            }
        }
        self.log_objects_position = end;
    }

    /// The same, and what the catalog knows of the hosts and reports in log objects that are lost.
    pub fn take_log_objects_with(
        &mut self,
        context: &Context,
        reads: Vec<Read<Vec<Arrival>>>,
        end: u64,
        horizon_ns: i64,
    ) {
        let lost_at = reads.iter().rfind(|read| read.is_lost_log_object()).map(|read| read.entry.at);
        self.has_fifth_level = context.catalog.has_fifth_level();
        self.take_log_objects(reads, end, horizon_ns);
        for (&name, host_state) in &mut self.hosts {
            if let Some(until_ns) = host_state.losses.undated_until_ns.take() {
                context.catalog.read(|state| host_state.date_first_loss(until_ns, name, &state.hosts));
            }
        }
        let Some(heard) = lost_at else { return };
        self.dormant.note_change_of_all();
        context.catalog.read(|state| {
            for (name, host) in
                state.hosts.iter().filter(|&(name, _)| self.host_partitions.contains_key(&HostPartition::of(name)))
            {
                // One that was in no other log object needs a host state too, to keep what was sealed of it.
                let host_state =
                    self.hosts.entry(name).or_insert_with(|| HostState { heard, ..HostState::default() }.into());
                host_state.account.note_unread(&host.ended);
            }
        });
    }

    /// Applies what [`read_receipts`] gave for the entries up to `end`.
    pub fn take_receipts(&mut self, reads: &[Read<Section>], end: u64) {
        for Read { entry, content } in reads {
            let mut spans = 0;
            for (host, ordinals) in content.iter().flat_map(|section| &section.sealed) {
                let Some(host_state) = self.hosts.get_mut(host) else { continue };
                self.dormant.note_change(*host);
                host_state.seal(ordinals, entry.at.time_ns);
                spans += ordinals.len() as u64;
            }
            self.receipts.push_back((entry.position, spans));
        }
        self.receipts.drain(..self.receipts.len().saturating_sub(RECEIPTS_COUNTED));
        self.receipts_position = end;
    }

    /// Those that no receipt has yet.
    pub fn take_new_causes(&mut self) -> Causes {
        let news = self.hosts.iter_mut().map(|(&host, host_state)| (host, host_state.detached.take_news()));
        news.filter(|(_, findings)| !findings.is_empty()).collect()
    }

    /// Takes what earlier owners had found since their checkpoint.
    pub fn recall_causes(&mut self, causes: &Causes) {
        for (host, findings) in causes {
            self.hosts.entry(*host).and_modify(|host_state| host_state.detached.recall(findings));
        }
    }

    /// How many of these hosts' spans were sealed from this position of the ingest log on.
    pub fn sealed_since(&self, position: u64) -> u64 {
        self.receipts.iter().rev().take_while(|&&(at, _)| at >= position).map(|&(_, spans)| spans).sum()
    }

    /// From where the ingest log must be kept.
    pub fn oldest_position(&self, now: Moment) -> u64 {
        self.needed_positions(now).fold(self.receipts_position, u64::min)
    }

    /// The longest stretches after that which need not be, in order.
    pub fn gaps(&self, now: Moment) -> Vec<Range<u64>> {
        let earlier = self.needed_positions(now).filter(|&position| position < self.receipts_position);
        let needed = BTreeSet::from_iter(earlier.chain([self.receipts_position]));
        let between = needed.iter().zip(needed.iter().skip(1)).map(|(&before, &after)| before + 1..after);
        let mut gaps = Vec::from_iter(between.filter(|gap| !gap.is_empty()));
        gaps.sort_by_key(|gap| std::cmp::Reverse(gap.end - gap.start));
        gaps.truncate(GAPS_MAX);
        gaps.sort_by_key(|gap| gap.start);
        gaps
    }

    /// Should their checkpoint be lost, a host's last arrival tells how far its stream had come, until it has fallen
    /// quiet and the catalog is told.
    fn needed_positions(&self, now: Moment) -> impl Iterator<Item = u64> {
        // A batch that went ahead of a backlog is earlier in the ingest log than those before it in the host state.
        let batches = self.hosts.values().flat_map(|host_state| host_state.batches()).map(|batch| batch.position);
        let arrivals = self
            .hosts
            .values()
            .filter(move |host_state| !host_state.is_quiet(now))
            .filter_map(|host_state| host_state.heard_position);
        batches.chain(arrivals)
    }

    /// What the catalog does not know of the streams that have fallen quiet.
    pub fn quiet_streams(&self, state: &State) -> Vec<(Name, QuietStream)> {
        let quiet = self.hosts.iter().filter(|(_, host_state)| host_state.is_quiet(state.now()));
        let news = |(&host, host_state): (&Name, &H)| {
            Some((host, host_state.account.quiet_stream(&state.hosts.get(host)?.ended)?))
        };
        quiet.filter_map(news).collect()
    }

    /// The catalog is asked to forget these. Their host states go when its entry is read, so that every reader agrees.
    pub fn long_gone(&self, now: Moment) -> Vec<Name> {
        self.hosts.iter().filter(|(_, host_state)| host_state.is_long_gone(now)).map(|(&host, _)| host).collect()
    }

    /// The hosts that the catalog doubts, and whose times can be believed again.
    pub fn trusted(&self, doubted: &[Name]) -> Vec<Name> {
        let is_trusted = |host_state: &H| !host_state.doubt.covers(host_state.next_ordinal);
        doubted.iter().copied().filter(|host| self.hosts.get(host).is_some_and(is_trusted)).collect()
    }

    fn forget(&mut self, host: Name, now: Moment) {
        let is_silent = |host_state: &H| now.uptime_ns - host_state.heard.uptime_ns > FORGOTTEN_AFTER_NS;
        if self.hosts.get(&host).is_some_and(is_silent)
            && let Some((mut host_state, kept)) =
                self.hosts.remove(&host).zip(self.host_partitions.get_mut(&HostPartition::of(host)))
        {
            self.dormant.note_change(host);
            host_state.account.retire();
            add_intake(&mut kept.forgotten, &host_state.ledger());
        }
    }

    /// Both must have been read up to the same positions.
    pub fn adopt(&mut self, other: Self) {
        assert_eq!(
            (self.log_objects_position, self.receipts_position),
            (other.log_objects_position, other.receipts_position)
        );
        self.loading.retain(|host_partition, _| !other.host_partitions.contains_key(host_partition));
        self.host_partitions.extend(other.host_partitions);
        self.hosts.extend(other.hosts);
        self.served.add(&other.served);
    }

    pub fn keep_only(&mut self, is_kept: impl Fn(HostPartition, u64) -> bool) {
        self.host_partitions.retain(|&host_partition, kept| is_kept(host_partition, kept.tenure));
        self.loading.retain(|&host_partition, loading| is_kept(host_partition, loading.tenure));
        let gone = self.hosts.extract_if(|&host, _| !self.host_partitions.contains_key(&HostPartition::of(host)));
        let gone = gone.inspect(|&(host, _)| self.dormant.note_change(host));
        self.lent_doubts
            .extend(gone.map(|(host, host_state)| (host, host_state.doubt)).filter(|(_, doubt)| doubt.covers(0)));
    }

    /// That of the host's partition.
    pub fn tenure(&self, host: Name) -> u64 {
        self.host_partitions.get(&HostPartition::of(host)).map_or(0, |kept| kept.tenure)
    }

    /// Whether a trace with this span as its root may be later than it looks.
    pub fn doubts(&self, host: Name, root_ordinal: u64) -> bool {
        let doubt = self.hosts.get(&host).map(|host_state| &host_state.doubt).or_else(|| self.lent_doubts.get(&host));
        doubt.is_some_and(|doubt| doubt.covers(root_ordinal))
    }
}

#[cfg(test)]
mod tests;
