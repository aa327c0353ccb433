//! The catalog's list of blobs and their holders: a pure state machine.

use std::collections::BTreeMap;

use reqpath_platform::NodeId;
use reqpath_records::status::StorageStatus;
use serde::{Deserialize, Serialize};

use crate::{BUCKET, BlobId, NewBlob, Peer};

pub(crate) const COPIES: usize = 3;
/// The copies that are synced before a blob is admitted.
pub(crate) const QUORUM: usize = 2;
/// Bounds the bitmap of admitted numbers. A writer moves to a new generation long before this.
pub(crate) const NUMBERS_PER_GENERATION: u32 = 1 << 20;
const OPEN_GENERATIONS_MAX: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BlobTable {
    blobs: BTreeMap<BlobId, Entry>,
    writers: BTreeMap<NodeId, Writer>,
    /// Names the cluster's folder in an S3-compatible store.
    pub(crate) cluster_name: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub bytes: u64,
    pub holders: Vec<NodeId>,
    /// Copies that fail a checksum somewhere. They do not count, but their other blocks can still be read.
    pub damaged: Vec<NodeId>,
}

pub(crate) enum Fate<'a> {
    Live(&'a Entry),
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdmitError {
    #[error("the blob's generation is not open, so its copies may have been cleaned away")]
    GenerationClosed,
    #[error("the blob was admitted before")]
    SeenBefore,
    #[error("a node that holds the blob has left the cluster")]
    HolderGone,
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
        self.blobs.insert(blob.id, Entry { bytes: blob.bytes, holders: blob.copies.clone(), damaged: Vec::new() });
        Ok(())
    }

    /// Holders remove their copies a few seconds later.
    pub fn release(&mut self, id: BlobId) {
        self.blobs.remove(&id);
    }

    pub fn apply(&mut self, command: BlobCommand) {
        match command {
            BlobCommand::NameCluster { name } => self.cluster_name = self.cluster_name.or(Some(name)),
            BlobCommand::OpenGeneration { writer, generation } => self.open_generation(writer, generation),
            BlobCommand::Copies { node, .. } if self.is_forgotten(node) => {}
            BlobCommand::Copies { node, added, damaged, lost } => {
                self.edit(&[&added[..], &damaged, &lost].concat(), |entry| entry.remove_copy(node));
                self.edit(&added, |entry| entry.holders.push(node));
                self.edit(&damaged, |entry| entry.damaged.push(node));
            }
            BlobCommand::Shed { node, blobs } => self.edit(&blobs, |entry| {
                if entry.holders.iter().filter(|&&holder| holder != node).count() >= COPIES {
                    entry.remove_copy(node);
                }
            }),
        }
    }

    /// The node has left for good: its copies are written off, and it can commit no more blobs.
    pub fn forget_node(&mut self, node: NodeId) {
        self.writers.insert(node, Writer { open: BTreeMap::new(), forgotten: true });
        self.blobs.values_mut().for_each(|entry| entry.remove_copy(node));
    }

    /// The size of a blob that is admitted and not released.
    pub fn size(&self, id: BlobId) -> Option<u64> {
        self.blobs.get(&id).map(|entry| entry.bytes)
    }

    /// No member, up or down, has a sound copy.
    pub fn is_lost(&self, id: BlobId) -> bool {
        self.blobs.get(&id).is_some_and(|entry| entry.holders.is_empty())
    }

    /// `trace_bytes` is left at zero, since the table does not know what a blob holds. A new blob whose last copy may
    /// merely be unrecorded is not short of copies, or a healthy cluster would always have some.
    pub fn totals(&self, peers: &[Peer]) -> StorageStatus {
        let wanted = copies_wanted(peers);
        let mut totals = StorageStatus { blobs: self.blobs.len() as u64, ..StorageStatus::default() };
        let has_room = peers.iter().filter(|peer| peer.takes_copies()).count() >= wanted;
        for (id, entry) in self.entries() {
            let reachable = entry.count_holders(peers, |peer| peer.up);
            let is_unharmed = reachable == entry.holders.len() && entry.damaged.is_empty();
            let is_settling = || has_room && is_unharmed && reachable == QUORUM && self.is_recent(id, peers);
            totals.bytes += entry.bytes;
            totals.blobs_short_of_copies += u64::from(reachable < wanted && !is_settling());
            totals.blobs_unreachable += u64::from(reachable == 0);
            totals.blobs_lost += u64::from(entry.holders.is_empty());
        }
        totals
    }

    pub fn bytes_by_node(&self) -> BTreeMap<NodeId, u64> {
        let mut bytes = BTreeMap::new();
        for entry in self.blobs.values() {
            entry.holders.iter().for_each(|&node| *bytes.entry(node).or_default() += entry.bytes);
        }
        bytes
    }

    /// Whether each blob on this node has all its copies on nodes that are up and staying, so that it may leave.
    pub fn is_drained(&self, node: NodeId, peers: &[Peer]) -> bool {
        let wanted = copies_wanted(peers);
        let mut held = self.blobs.values().filter(|entry| entry.has_copy_on(node));
        held.all(|entry| entry.count_holders(peers, |peer| peer.takes_copies() && peer.id != node) >= wanted)
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = (BlobId, &Entry)> {
        self.blobs.iter().map(|(&id, entry)| (id, entry))
    }

    pub(crate) fn fate(&self, id: BlobId) -> Fate<'_> {
        if let Some(entry) = self.blobs.get(&id) {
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

    fn edit(&mut self, ids: &[BlobId], change: impl Fn(&mut Entry)) {
        for id in ids {
            self.blobs.get_mut(id).map(&change);
        }
    }

    fn admitted_numbers(&self, id: BlobId) -> Option<&[u8]> {
        self.writers.get(&id.writer)?.open.get(&id.generation).map(Vec::as_slice)
    }

    /// Written in the last minute or two. The table has no clock, but a writer that is up moves through generations.
    fn is_recent(&self, id: BlobId, peers: &[Peer]) -> bool {
        let mut latest_two =
            self.writers.get(&id.writer).into_iter().flat_map(|writer| writer.open.keys().rev().take(2));
        latest_two.any(|&generation| generation == id.generation)
            && peers.iter().any(|peer| peer.id == id.writer && peer.up)
    }

    fn is_forgotten(&self, node: NodeId) -> bool {
        self.writers.get(&node).is_some_and(|writer| writer.forgotten)
    }
}

impl Entry {
    pub(crate) fn count_holders(&self, peers: &[Peer], counts: impl Fn(&Peer) -> bool) -> usize {
        if self.holders == [BUCKET] {
            return COPIES;
        }
        let peer = |id: &NodeId| peers.binary_search_by_key(id, |peer| peer.id).ok().map(|place| &peers[place]);
        self.holders.iter().filter_map(peer).filter(|peer| counts(peer)).count()
    }

    pub(crate) fn has_copy_on(&self, node: NodeId) -> bool {
        self.holders.contains(&node) || self.damaged.contains(&node)
    }

    fn remove_copy(&mut self, node: NodeId) {
        self.holders.retain(|&holder| holder != node);
        self.damaged.retain(|&holder| holder != node);
    }
}

pub(crate) fn copies_wanted(peers: &[Peer]) -> usize {
    peers.iter().filter(|peer| !peer.draining).count().clamp(1, COPIES)
}

fn has_bit(bitmap: &[u8], number: u32) -> bool {
    bitmap.get(number as usize / 8).is_some_and(|byte| byte >> (number % 8) & 1 == 1)
}
