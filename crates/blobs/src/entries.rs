//! The table's entries, with totals that stay quick to read however many there are.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use reqpath_platform::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::table::COPIES;
use crate::{BUCKET, BlobId, Peer};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub bytes: u64,
    pub holders: Vec<NodeId>,
    /// Copies that fail a checksum somewhere. They do not count, but their other blocks can still be read.
    pub damaged: Vec<NodeId>,
}

/// Stored as the entries alone.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Entries {
    by_id: BTreeMap<BlobId, Entry>,
    /// By their sorted holders and damaged copies.
    groups: BTreeMap<[Vec<NodeId>; 2], Group>,
}

/// The blobs that have their copies on the same nodes.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Group {
    pub blobs: u64,
    /// With the bytes of them all.
    pub sum: Entry,
}

impl Entries {
    pub fn get(&self, id: BlobId) -> Option<&Entry> {
        self.by_id.get(&id)
    }

    pub fn range(&self, ids: impl RangeBounds<BlobId>) -> impl Iterator<Item = (BlobId, &Entry)> {
        self.by_id.range(ids).map(|(&id, entry)| (id, entry))
    }

    pub fn groups(&self) -> impl Iterator<Item = &Group> {
        self.groups.values()
    }

    /// The id must not be there yet.
    pub fn insert(&mut self, id: BlobId, entry: Entry) {
        self.count(1, &entry);
        self.by_id.insert(id, entry);
    }

    pub fn remove(&mut self, id: BlobId) -> Option<Entry> {
        let entry = self.by_id.remove(&id)?;
        let key = entry.group();
        let group = self.groups.get_mut(&key).expect("every entry is counted");
        (group.blobs, group.sum.bytes) = (group.blobs - 1, group.sum.bytes - entry.bytes);
        if group.blobs == 0 {
            self.groups.remove(&key);
        }
        Some(entry)
    }

    pub fn edit(&mut self, ids: &[BlobId], change: impl Fn(&mut Entry)) {
        for &id in ids {
            if let Some(mut entry) = self.remove(id) {
                change(&mut entry);
                self.insert(id, entry);
            }
        }
    }

    pub fn remove_copies_on(&mut self, node: NodeId) {
        self.by_id.values_mut().for_each(|entry| entry.remove_copy(node));
        for Group { blobs, mut sum } in std::mem::take(&mut self.groups).into_values() {
            sum.remove_copy(node);
            self.count(blobs, &sum);
        }
    }

    fn count(&mut self, blobs: u64, sum: &Entry) {
        let empty = |[holders, damaged]: &[Vec<NodeId>; 2]| Group {
            blobs: 0,
            sum: Entry { bytes: 0, holders: holders.clone(), damaged: damaged.clone() },
        };
        let group = self.groups.entry(sum.group()).or_insert_with_key(empty);
        (group.blobs, group.sum.bytes) = (group.blobs + blobs, group.sum.bytes + sum.bytes);
    }
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.by_id.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Entries {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (by_id, mut entries) = (BTreeMap::<BlobId, Entry>::deserialize(deserializer)?, Entries::default());
        by_id.values().for_each(|entry| entries.count(1, entry));
        Ok(Entries { by_id, ..entries })
    }
}

impl Entry {
    pub fn count_holders(&self, peers: &[Peer], counts: impl Fn(&Peer) -> bool) -> usize {
        if self.holders == [BUCKET] {
            return COPIES;
        }
        let peer = |id: &NodeId| peers.binary_search_by_key(id, |peer| peer.id).ok().map(|place| &peers[place]);
        self.holders.iter().filter_map(peer).filter(|peer| counts(peer)).count()
    }

    pub fn has_copy_on(&self, node: NodeId) -> bool {
        self.holders.contains(&node) || self.damaged.contains(&node)
    }

    pub fn remove_copy(&mut self, node: NodeId) {
        self.holders.retain(|&holder| holder != node);
        self.damaged.retain(|&holder| holder != node);
    }

    fn group(&self) -> [Vec<NodeId>; 2] {
        let mut group = [self.holders.clone(), self.damaged.clone()];
        group.iter_mut().for_each(|nodes| nodes.sort_unstable());
        group
    }
}
