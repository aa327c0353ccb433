//! Which worker links which hosts, and where another would take them up.
//!
//! Hosts fall into a fixed number of host partitions by their names. So a new host needs no decision, and this table
//! does not grow with the fleet.

use std::ops::Range;

use reqpath_blobs::BlobId;
use reqpath_records::{Name, WorkerId};
use serde::{Deserialize, Serialize};

use crate::{Cost, DormantHostStates, IngestLog, Moment, Progress};

const HOST_PARTITIONS: u16 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostPartition(u16);

impl HostPartition {
    /// Stored data depends on this.
    pub fn of(host: Name) -> Self {
        HostPartition((host.stable_hash() % u64::from(HOST_PARTITIONS)) as u16)
    }

    pub fn all() -> impl Iterator<Item = HostPartition> {
        (0..HOST_PARTITIONS).map(HostPartition)
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HostPartitions {
    holdings: Vec<Holding>,
    /// Counts the events that change whom log objects and receipts are addressed to, or what may be sealed.
    epoch: u64,
    /// Counts changes of owner and of heir.
    changes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// It may have lost its worker.
    pub owner: WorkerId,
    /// The epoch and the ingest log's position at which the owner got the host partition. Work in memory is valid for
    /// one tenure.
    pub tenure: u64,
    pub since_position: u64,
    /// The owner is to hand the host partition over to this worker. That is never called off, since it may be under
    /// way.
    pub heir: Option<WorkerId>,
    /// Earlier owners that still keep fragments of its hosts.
    pub lenders: Vec<WorkerId>,
    pub resume: Resume,
    pub cost: Cost,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Resume {
    pub start: Start,
    #[serde(rename = "packs_position")]
    pub log_objects_position: u64,
    pub receipts_position: u64,
    pub(crate) oldest_position: u64,
    /// The workers to which the entries since then are addressed.
    pub readers: Vec<WorkerId>,
    /// The log objects and the traces have every span that the checkpoint has.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_replaceable: bool,
}

/// What is known of a host partition at its positions.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Start {
    /// Only what the first release left, if anything.
    Beginning,
    Checkpoint {
        blob: BlobId,
        head_start: u32,
        head_end: u32,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        dormant: Option<DormantHostStates>,
    },
    /// Its checkpoint was written off. Its hosts' ordinals go on from here, beyond any that they had.
    Loss { next_ordinal: u64 },
}

impl Default for HostPartitions {
    fn default() -> Self {
        let (owner, position) = (WorkerId::default(), IngestLog::FIRST_POSITION);
        let (start, readers) = (Start::Beginning, vec![owner]);
        let resume = Resume {
            start,
            log_objects_position: position,
            receipts_position: position,
            oldest_position: 0,
            readers,
            is_replaceable: false,
        };
        let (heir, lenders, cost) = Default::default();
        let holding = Holding { owner, tenure: 0, since_position: position, heir, lenders, resume, cost };
        HostPartitions { holdings: vec![holding; HOST_PARTITIONS.into()], epoch: 0, changes: 0 }
    }
}

impl Start {
    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> + use<> {
        let blobs = match *self {
            Start::Checkpoint { blob, dormant, .. } => [Some(blob), dormant.map(|it| it.blob)],
            _ => [None; 2],
        };
        blobs.into_iter().flatten()
    }
}

impl Resume {
    /// Of the first batch that the checkpoint named. After a loss, any before `log_objects_position` are given up.
    pub fn first_position(&self) -> u64 {
        self.oldest_position.max(IngestLog::FIRST_POSITION)
    }

    /// Host partitions that have the same can be taken up together, whichever workers they have passed through since.
    pub fn point(&self) -> (&Start, u64, u64) {
        (&self.start, self.log_objects_position, self.receipts_position)
    }
}

impl Holding {
    pub(crate) fn needs(&self, blob: BlobId) -> bool {
        self.resume.start.blobs().any(|it| it == blob)
    }

    /// The workers that need the receipts for its hosts.
    pub fn keepers(&self) -> impl Iterator<Item = WorkerId> {
        self.lenders.iter().copied().filter(|&lender| lender != self.owner).chain([self.owner])
    }
}

impl HostPartitions {
    pub fn get(&self, host_partition: HostPartition) -> &Holding {
        &self.holdings[host_partition.index()]
    }

    pub fn of_host(&self, host: Name) -> &Holding {
        self.get(HostPartition::of(host))
    }

    pub fn iter(&self) -> impl Iterator<Item = (HostPartition, &Holding)> {
        HostPartition::all().zip(&self.holdings)
    }

    pub fn epoch(&self) -> u64 {
        self.epoch
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// No seal or log object that was prepared before this is taken.
    pub(crate) fn open_epoch(&mut self) {
        self.epoch += 1;
    }

    pub(crate) fn forget_lenders(&mut self, is_lost: impl Fn(WorkerId) -> bool) {
        self.holdings.iter_mut().for_each(|holding| holding.lenders.retain(|&lender| !is_lost(lender)));
    }

    pub(crate) fn name_heir(&mut self, host_partition: HostPartition, heir: WorkerId) {
        self.holdings[host_partition.index()].heir = Some(heir);
        self.changes += 1;
    }

    pub(crate) fn give(&mut self, host_partition: HostPartition, owner: WorkerId, position: u64) {
        (self.epoch, self.changes) = (self.epoch + 1, self.changes + 1);
        let holding = &mut self.holdings[host_partition.index()];
        (holding.owner, holding.tenure, holding.since_position, holding.heir) = (owner, self.epoch, position, None);
        if !holding.resume.readers.contains(&owner) {
            holding.resume.readers.push(owner);
        }
    }

    pub(crate) fn record(
        &mut self,
        worker_id: WorkerId,
        blob: BlobId,
        progress: &Progress,
        keeps: &[HostPartition],
        position: u64,
    ) {
        let &Progress {
            head: Range { start: head_start, end: head_end }, log_objects_position, receipts_position, ..
        } = progress;
        let (start, oldest_position) =
            (Start::Checkpoint { blob, head_start, head_end, dormant: progress.dormant }, progress.oldest_position);
        let resume = Resume {
            start,
            log_objects_position,
            receipts_position,
            oldest_position,
            readers: vec![worker_id],
            is_replaceable: false,
        };
        let is_handed_over = |host_partition| progress.handed_over.binary_search(&host_partition).is_ok();
        for (host_partition, holding) in
            HostPartition::all().zip(&mut self.holdings).filter(|(_, it)| it.lenders.contains(&worker_id))
        {
            holding.lenders.retain(|&lender| {
                lender != worker_id || keeps.contains(&host_partition) || is_handed_over(host_partition)
            });
        }
        for &(host_partition, tenure, cost) in &progress.host_partitions {
            let holding = &mut self.holdings[host_partition.index()];
            if (holding.owner, holding.tenure) != (worker_id, tenure) {
                continue;
            }
            holding.resume.clone_from(&resume);
            holding.resume.is_replaceable =
                progress.holds_spans_of.as_ref().is_some_and(|it| it.binary_search(&host_partition).is_err());
            holding.cost = cost;
            if let Some(heir) = holding.heir.filter(|_| is_handed_over(host_partition)) {
                holding.lenders.extend(Some(worker_id).filter(|worker_id| !holding.lenders.contains(worker_id)));
                self.give(host_partition, heir, position);
            }
        }
    }

    /// The batches that the checkpoint named are still in the ingest log, and are read again under new ordinals.
    /// Lenders go by the old ones, so where there are any, what came before the present owner is given up.
    pub(crate) fn write_off(&mut self, is_lost: impl Fn(&Holding) -> bool, now: Moment) {
        for holding in self.holdings.iter_mut().filter(|holding| is_lost(holding)) {
            let resume = &mut holding.resume;
            let position = match holding.lenders.is_empty() {
                true => resume.oldest_position.max(IngestLog::FIRST_POSITION),
                false => holding.since_position.max(resume.log_objects_position),
            };
            // No host captures a span in each microsecond.
            resume.start = Start::Loss { next_ordinal: now.time_ns.max(0) as u64 / 1000 };
            (resume.log_objects_position, resume.receipts_position) = (position, position);
        }
    }

    /// The earliest position in the ingest log that any host partition needs.
    pub(crate) fn oldest_position(&self) -> u64 {
        self.holdings.iter().map(|holding| holding.resume.oldest_position).min().unwrap_or(0)
    }

    pub(crate) fn needs(&self) -> impl Iterator<Item = BlobId> {
        self.holdings.iter().flat_map(|holding| holding.resume.start.blobs())
    }
}
