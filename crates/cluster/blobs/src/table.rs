//! The catalog's list of blobs and their holders: a pure state machine.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use reqpath_platform::NodeId;
use reqpath_records::status::StorageStatus;
use serde::{Deserialize, Serialize};

use crate::entries::{Copies, Entries, Entry, Sum};
use crate::leases::{LeaseStep, Leases};
use crate::newest::Newest;
use crate::placement::count_zones;
use crate::{BUCKET, BlobId, NewBlob, Peer};

pub const COPIES: usize = 3;
/// The copies that are synced before a blob is admitted.
pub const QUORUM: usize = 2;
/// Bounds the bitmap of admitted numbers. A writer moves to a new generation long before this.
pub(crate) const NUMBERS_PER_GENERATION: u32 = 1 << 20;
const OPEN_GENERATIONS_MAX: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlobTable {
    blobs: Entries,
    writers: BTreeMap<NodeId, Writer>,
    /// Names the cluster's folder in an S3-compatible store.
    pub(crate) cluster_name: Option<u64>,
    #[serde(default)]
    leases: Leases,
    #[serde(skip)]
    newest: Newest,
}

pub(crate) enum Fate<'a> {
    Live(Entry<'a>),
    /// It may yet be admitted.
    Pending,
    /// Released, or never admitted and now too late. This is final, so even a stale table can be trusted on it.
    Gone,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Writer {
    /// For each open generation, a bitmap of the numbers ever admitted. All generations below these are closed.
    open: BTreeMap<u64, Vec<u8>>,
    /// The node has left for good, and all its generations are closed.
    forgotten: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BlobCommand {
    /// Opens a generation above all of the writer's others, and closes all but its latest few.
    OpenGeneration { writer: NodeId, generation: u64 },
    /// How what a node really holds differs from the table.
    Copies { node: NodeId, added: Vec<BlobId>, damaged: Vec<BlobId>, lost: Vec<BlobId> },
    /// Gives up the node's copy of each blob that would still have enough.
    Shed { node: NodeId, blobs: Vec<BlobId> },
    /// Only the first has any effect.
    NameCluster { name: u64 },
    /// This and the next are from level 3 on.
    Lease(u64, LeaseStep),
    /// A blob of a backup has been given these copies.
    Restored(NewBlob),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdmitError {
    #[error("the blob's generation is not open, so its copies may have been cleaned away")]
    GenerationClosed,
    #[error("the blob was admitted before")]
    SeenBefore,
    #[error("a node that holds the blob has left the cluster")]
    HolderGone,
    /// From level 6.
    #[error("the blob's copies are all in one zone, though another is up or holds what it replaces")]
    OneZone,
}

impl BlobTable {
    /// Whether `admit` would succeed, for a catalog entry that must take several blobs or none.
    pub fn check(&self, blob: &NewBlob) -> Result<(), AdmitError> {
        let admitted = self.admitted_numbers(blob.id).filter(|_| blob.id.number < NUMBERS_PER_GENERATION);
        if has_bit(admitted.ok_or(AdmitError::GenerationClosed)?, blob.id.number) {
            return Err(AdmitError::SeenBefore);
        }
        if blob.copies.iter().any(|&node| self.is_forgotten(node)) { Err(AdmitError::HolderGone) } else { Ok(()) }
    }

    pub fn admit(&mut self, blob: &NewBlob) -> Result<(), AdmitError> {
        self.check(blob)?;
        let admitted = self.writers.entry(blob.id.writer).or_default().open.entry(blob.id.generation).or_default();
        let byte = blob.id.number as usize / 8;
        admitted.resize(admitted.len().max(byte + 1), 0);
        admitted[byte] |= 1 << (blob.id.number % 8);
        self.blobs.insert(blob.id, blob.bytes, Copies { holders: blob.copies.clone(), damaged: Vec::new() });
        self.newest.add(blob.id);
        Ok(())
    }

    /// The blob was admitted with all the copies that its writer could make, so one that it lacks counts at once.
    pub fn settle(&mut self, id: BlobId) {
        self.newest.remove(id);
    }

    /// Holders remove their copies a few seconds later, or after the last lease that covers it.
    pub fn release(&mut self, id: BlobId) {
        if !self.leases.pin(id) {
            self.blobs.remove(id);
        }
    }

    /// It is drawn anew after a restore.
    pub fn cluster_name(&self) -> Option<u64> {
        self.cluster_name
    }

    pub fn has_lease(&self, lease: u64) -> bool {
        self.leases.is_open(lease)
    }

    /// Whether any blob takes room only for a lease.
    pub fn has_pinned_any(&self) -> bool {
        self.leases.has_pinned_any()
    }

    /// Whether the node has begun to keep blobs.
    pub fn has_writer(&self, node: NodeId) -> bool {
        self.latest_generation(node) > 0
    }

    fn remove_all(&mut self, ids: Vec<BlobId>) {
        ids.into_iter().for_each(|id| drop(self.blobs.remove(id)));
    }

    /// Makes a backup's table that of a new cluster, in which no blob has a copy yet.
    pub fn forget_copies(&mut self) {
        let unpinned = self.leases.end_all();
        self.remove_all(unpinned);
        Vec::from_iter(self.writers.keys().copied()).into_iter().for_each(|node| self.forget_node(node));
        let places = self.blobs.groups().flat_map(|(copies, _)| [&copies.holders[..], &copies.damaged].concat());
        BTreeSet::from_iter(places).into_iter().for_each(|place| self.blobs.remove_copies_on(place));
        self.cluster_name = None;
    }

    /// Those with no sound copy, from this id on, with their sizes.
    pub fn lost(&self, from: BlobId) -> impl Iterator<Item = (BlobId, u64)> {
        self.entries(from..BlobId::END, |copies| copies.holders.is_empty()).map(|(id, entry)| (id, entry.bytes))
    }

    pub fn apply(&mut self, command: BlobCommand) {
        match command {
            BlobCommand::NameCluster { name } => self.cluster_name = self.cluster_name.or(Some(name)),
            BlobCommand::Lease(lease, step) => {
                let last = |writer: &Writer| writer.open.keys().next_back().copied().unwrap_or(u64::MAX);
                let last_generations = self.writers.iter().map(|(&id, writer)| (id, last(writer))).collect();
                let unpinned = self.leases.step(lease, step, last_generations);
                self.remove_all(unpinned);
            }
            BlobCommand::Restored(NewBlob { id, copies, .. }) => copies.into_iter().for_each(|node| {
                self.apply(BlobCommand::Copies { node, added: vec![id], damaged: Vec::new(), lost: Vec::new() });
            }),
            BlobCommand::OpenGeneration { writer, generation } => self.open_generation(writer, generation),
            BlobCommand::Copies { node, .. } if self.is_forgotten(node) => {}
            BlobCommand::Copies { node, added, damaged, lost } => {
                self.blobs.edit(&[&added[..], &damaged, &lost].concat(), |entry| entry.remove_copy(node));
                self.blobs.edit(&added, |entry| entry.holders.push(node));
                self.blobs.edit(&damaged, |entry| entry.damaged.push(node));
            }
            BlobCommand::Shed { node, blobs } => self.blobs.edit(&blobs, |entry| {
                if entry.holders.iter().filter(|&&holder| holder != node).count() >= COPIES {
                    entry.remove_copy(node);
                }
            }),
        }
    }

    /// The node has left for good: its copies are written off, and it can commit no more blobs.
    pub fn forget_node(&mut self, node: NodeId) {
        self.writers.insert(node, Writer { open: BTreeMap::new(), forgotten: true });
        self.blobs.remove_copies_on(node);
    }

    /// The size of a blob that is admitted and not released.
    pub fn size(&self, id: BlobId) -> Option<u64> {
        self.blobs.get(id).map(|entry| entry.bytes)
    }

    /// The nodes with a sound copy, whether or not they are up.
    pub fn holders(&self, id: BlobId) -> Vec<NodeId> {
        self.blobs.get(id).map(|entry| entry.holders.clone()).unwrap_or_default()
    }

    pub fn is_held_by(&self, id: BlobId, node: NodeId) -> bool {
        self.blobs.get(id).is_some_and(|entry| entry.holders.contains(&node))
    }

    /// No member, up or down, has a sound copy.
    pub fn is_lost(&self, id: BlobId) -> bool {
        self.blobs.get(id).is_some_and(|entry| entry.holders.is_empty())
    }

    pub fn has_lost_any(&self) -> bool {
        self.blobs.groups().any(|(copies, sum)| copies.holders.is_empty() && sum.blobs > 0)
    }

    /// `trace_bytes` is left at zero, since the table does not know what a blob holds. A new blob whose last copy may
    /// merely be unrecorded is not short of copies, or a healthy cluster would always have some.
    pub fn totals(&self, peers: &[Peer]) -> StorageStatus {
        let wanted = if is_each_a_holder(peers) { peers.len().max(1) } else { copies_wanted(peers) };
        let (mut totals, zones_wanted) = (StorageStatus::default(), zones_wanted(peers, |peer| !peer.draining));
        let is_exposed = |copies: &Copies| copies.count_zones(peers, |peer| peer.up) < zones_wanted;
        for (copies, Sum { blobs, bytes }) in self.blobs.groups() {
            let reachable = copies.count_holders(peers, |peer| peer.up);
            totals.blobs += blobs;
            totals.bytes += bytes;
            totals.blobs_short_of_copies += blobs * u64::from(reachable < wanted || is_exposed(copies));
            totals.blobs_unreachable += blobs * u64::from(reachable == 0);
            totals.blobs_lost += blobs * u64::from(copies.holders.is_empty());
        }
        if peers.iter().filter(|peer| peer.takes_copies() || peer.up && is_each_a_holder(peers)).count() >= COPIES {
            totals.blobs_short_of_copies -= self.count_settling(peers, wanted, is_exposed);
        }
        totals
    }

    /// The blobs of the last seconds that have lost no copy, and lack only their last.
    fn count_settling(&self, peers: &[Peer], wanted: usize, is_exposed: impl Fn(&Copies) -> bool) -> u64 {
        let is_settling = |entry: &Entry| {
            entry.holders.len() == QUORUM
                && QUORUM < wanted
                && entry.damaged.is_empty()
                && entry.count_holders(peers, |peer| peer.up) == QUORUM
                && !is_exposed(entry)
        };
        self.newest.ids().filter_map(|id| self.blobs.get(id)).filter(is_settling).count() as u64
    }

    /// Tells the time, by any clock that does not go back.
    pub fn advance_to(&mut self, now_ns: i64) {
        self.newest.advance_to(now_ns);
        let unpinned = self.leases.advance_to(now_ns);
        self.remove_all(unpinned);
    }

    pub fn has_blobs_in_bucket(&self) -> bool {
        self.blobs.groups().any(|(copies, _)| copies.has_copy_on(BUCKET))
    }

    /// What all copies take of some blobs that have `bytes` together. The table cannot tell which blobs are meant, so it
    /// takes those with the fewest copies. A blob with a quorum is about to have as many as others, within `bounds`.
    pub fn bytes_held(&self, bytes: u64, bounds: RangeInclusive<usize>) -> u64 {
        let most = self.blobs.groups().map(|(copies, _)| copies.holders.len()).fold(*bounds.start(), usize::max);
        let copies = most.min(*bounds.end());
        let single = self.blobs.groups().filter(|(copies, _)| copies.holders.len() < QUORUM);
        let single_bytes = single.map(|(_, sum)| sum.bytes).sum::<u64>().min(bytes);
        single_bytes + (bytes - single_bytes) * copies as u64
    }

    pub fn bytes_by_node(&self) -> BTreeMap<NodeId, u64> {
        let mut bytes = BTreeMap::new();
        for (copies, sum) in self.blobs.groups() {
            copies.holders.iter().for_each(|&node| *bytes.entry(node).or_default() += sum.bytes);
        }
        bytes
    }

    /// Of one copy of the blobs that are not in an S3-compatible store.
    pub fn bytes_on_nodes(&self) -> u64 {
        self.blobs.groups().filter(|(copies, _)| !copies.has_copy_on(BUCKET)).map(|(_, sum)| sum.bytes).sum()
    }

    /// Whether each blob on this node has all its copies on nodes that are up and staying, so that it may leave.
    pub fn is_drained(&self, node: NodeId, peers: &[Peer]) -> bool {
        let stays = |peer: &Peer| peer.takes_copies() && peer.id != node;
        let (wanted, zones_wanted) = (copies_wanted(peers), zones_wanted(peers, stays));
        let mut held = self.blobs.groups().filter(|(copies, _)| copies.has_copy_on(node));
        held.all(|(copies, _)| {
            copies.count_holders(peers, stays) >= wanted && copies.count_zones(peers, stays) >= zones_wanted
        })
    }

    pub(crate) fn entries(
        &self,
        ids: Range<BlobId>,
        is_wanted: impl Fn(&Copies) -> bool,
    ) -> impl Iterator<Item = (BlobId, Entry<'_>)> {
        self.blobs.range(ids, is_wanted).filter_map(|(id, entry, is_wanted)| is_wanted.then_some((id, entry)))
    }

    /// The first id after so many entries from this one on, each of which counts for one, or for `weight` if wanted.
    pub(crate) fn id_after(
        &self,
        id: BlobId,
        count: usize,
        weight: usize,
        is_wanted: impl Fn(&Copies) -> bool,
    ) -> Option<BlobId> {
        let mut passed = 0;
        let is_beyond = |&(.., is_wanted): &(BlobId, Entry, bool)| {
            passed += if is_wanted { weight } else { 1 };
            passed > count
        };
        self.blobs.range(id..BlobId::END, is_wanted).find(is_beyond).map(|(id, ..)| id)
    }

    pub(crate) fn fate(&self, id: BlobId) -> Fate<'_> {
        if let Some(entry) = self.blobs.get(id) {
            return Fate::Live(entry);
        }
        let gone = match self.admitted_numbers(id) {
            Some(admitted) => has_bit(admitted, id.number),
            None => self.is_forgotten(id.writer) || self.latest_generation(id.writer) > id.generation,
        };
        if gone { Fate::Gone } else { Fate::Pending }
    }

    pub(crate) fn latest_generation(&self, writer: NodeId) -> u64 {
        self.writers.get(&writer).and_then(|writer| writer.open.keys().next_back().copied()).unwrap_or(0)
    }

    fn open_generation(&mut self, writer: NodeId, generation: u64) {
        let writer = self.writers.entry(writer).or_default();
        if !writer.forgotten && writer.open.keys().all(|&open| open < generation) {
            writer.open.insert(generation, Vec::new());
            if writer.open.len() > OPEN_GENERATIONS_MAX {
                writer.open.pop_first();
            }
        }
    }

    fn admitted_numbers(&self, id: BlobId) -> Option<&[u8]> {
        self.writers.get(&id.writer)?.open.get(&id.generation).map(Vec::as_slice)
    }

    /// Each writer's ids of the last minute or two. The table has no clock, but one that is up moves through generations.
    pub(crate) fn recent_ids(&self) -> impl Iterator<Item = (NodeId, Range<BlobId>)> {
        self.writers.iter().filter_map(|(&writer, state)| {
            let &generation = state.open.keys().rev().take(2).next_back()?;
            Some((writer, BlobId { writer, generation, number: 0 }..BlobId { writer, ..BlobId::END }))
        })
    }

    fn is_forgotten(&self, node: NodeId) -> bool {
        self.writers.get(&node).is_some_and(|writer| writer.forgotten)
    }
}

/// In so small a cluster every node holds every blob, also while it drains, so that any one can serve as a backup.
pub(crate) fn is_each_a_holder(peers: &[Peer]) -> bool {
    peers.len() <= COPIES
}

/// Whether a drain must wait for a node to return, or to be added or removed.
pub fn lacks_takers(peers: &[Peer]) -> bool {
    peers.iter().filter(|peer| peer.takes_copies()).count() < copies_wanted(peers)
}

pub(crate) fn copies_wanted(peers: &[Peer]) -> usize {
    peers.iter().filter(|peer| !peer.draining).count().clamp(1, COPIES)
}

/// How many zones a blob needs, if it is to outlast any one of those that such nodes are in.
pub(crate) fn zones_wanted(peers: &[Peer], counts: impl Fn(&Peer) -> bool) -> usize {
    count_zones(peers.iter().filter(|peer| counts(peer))).min(QUORUM)
}

fn has_bit(bitmap: &[u8], number: u32) -> bool {
    bitmap.get(number as usize / 8).is_some_and(|byte| byte >> (number % 8) & 1 == 1)
}
