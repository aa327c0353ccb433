//! The table's entries. There may be millions, but their copies are on a few hundred sets of nodes, which they share.

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::sync::Arc;

use bytes::Bytes;
use reqpath_platform::NodeId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

use crate::placement::count_zones;
use crate::table::COPIES;
use crate::{BUCKET, BlobId, Peer};

/// Where a blob is. Both lists are sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Copies {
    pub holders: Vec<NodeId>,
    /// Copies that fail a checksum somewhere. They do not count, but their other blocks can still be read.
    pub damaged: Vec<NodeId>,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    pub bytes: u64,
    pub copies: &'a Copies,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "AnyForm")]
pub(crate) struct Entries {
    /// By writer and generation, each in order of number.
    generations: BTreeMap<(NodeId, u64), Vec<Slot>>,
    groups: BTreeMap<Arc<Copies>, Sum>,
}

#[derive(Clone, Debug, PartialEq)]
struct Slot {
    number: u32,
    bytes: u32,
    copies: Arc<Copies>,
}

/// Of the blobs that have their copies on the same nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Sum {
    pub blobs: u64,
    pub bytes: u64,
}

/// A generation's list grows by this many at once, since doubling would waste a third of the table.
const SLOTS_AT_ONCE: usize = 32;

fn place_of(slots: &[Slot], number: u32) -> Result<usize, usize> {
    slots.binary_search_by_key(&number, |slot| slot.number)
}

impl Slot {
    fn entry(&self) -> Entry<'_> {
        Entry { bytes: self.bytes.into(), copies: &self.copies }
    }
}

impl Entries {
    pub fn get(&self, id: BlobId) -> Option<Entry<'_>> {
        let slots = self.generations.get(&(id.writer, id.generation))?;
        Some(slots[place_of(slots, id.number).ok()?].entry())
    }

    /// Each with whether its copies are wanted, which is asked once for each group.
    pub fn range(
        &self,
        ids: Range<BlobId>,
        is_wanted: impl Fn(&Copies) -> bool,
    ) -> impl Iterator<Item = (BlobId, Entry<'_>, bool)> {
        let mut known = FxHashMap::default();
        let generations =
            self.generations.range((ids.start.writer, ids.start.generation)..=(ids.end.writer, ids.end.generation));
        let slots = generations.flat_map(|(&(writer, generation), slots)| {
            slots.iter().map(move |slot| (BlobId { writer, generation, number: slot.number }, slot))
        });
        slots.filter(move |(id, _)| ids.contains(id)).map(move |(id, slot)| {
            (id, slot.entry(), *known.entry(Arc::as_ptr(&slot.copies)).or_insert_with(|| is_wanted(&slot.copies)))
        })
    }

    pub fn groups(&self) -> impl Iterator<Item = (&Copies, Sum)> {
        self.groups.iter().map(|(copies, &sum)| (&**copies, sum))
    }

    /// The id must not be there yet.
    pub fn insert(&mut self, id: BlobId, bytes: u64, mut copies: Copies) {
        copies.holders.sort_unstable();
        copies.damaged.sort_unstable();
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let copies = self.count(copies, Sum { blobs: 1, bytes: bytes.into() });
        let slots = self.generations.entry((id.writer, id.generation)).or_default();
        if slots.len() == slots.capacity() {
            slots.reserve_exact(SLOTS_AT_ONCE.min(slots.len() + 1));
        }
        let (Ok(place) | Err(place)) = place_of(slots, id.number);
        slots.insert(place, Slot { number: id.number, bytes, copies });
    }

    pub fn remove(&mut self, id: BlobId) -> Option<(u64, Arc<Copies>)> {
        let slots = self.generations.get_mut(&(id.writer, id.generation))?;
        let Slot { bytes, copies, .. } = slots.remove(place_of(slots, id.number).ok()?);
        if slots.is_empty() {
            self.generations.remove(&(id.writer, id.generation));
        } else if slots.capacity() - slots.len() > slots.len().min(2 * SLOTS_AT_ONCE) {
            slots.shrink_to_fit();
        }
        let sum = self.groups.get_mut(&copies).expect("every entry is counted");
        (sum.blobs, sum.bytes) = (sum.blobs - 1, sum.bytes - u64::from(bytes));
        if sum.blobs == 0 {
            self.groups.remove(&copies);
        }
        Some((bytes.into(), copies))
    }

    pub fn edit(&mut self, ids: &[BlobId], change: impl Fn(&mut Copies)) {
        for &id in ids {
            if let Some((bytes, copies)) = self.remove(id) {
                let mut copies = Arc::unwrap_or_clone(copies);
                change(&mut copies);
                self.insert(id, bytes, copies);
            }
        }
    }

    pub fn remove_copies_on(&mut self, node: NodeId) {
        let mut successors = FxHashMap::default();
        let groups = std::mem::take(&mut self.groups);
        for (old, &sum) in &groups {
            let mut copies = Copies::clone(old);
            copies.remove_copy(node);
            successors.insert(Arc::as_ptr(old), self.count(copies, sum));
        }
        for slot in self.generations.values_mut().flatten() {
            slot.copies = successors[&Arc::as_ptr(&slot.copies)].clone();
        }
    }

    /// Gives the group's shared list.
    fn count(&mut self, copies: Copies, more: Sum) -> Arc<Copies> {
        let shared = self.groups.get_key_value(&copies).map_or_else(|| Arc::new(copies), |(shared, _)| shared.clone());
        let sum = self.groups.entry(shared.clone()).or_default();
        (sum.blobs, sum.bytes) = (sum.blobs + more.blobs, sum.bytes + more.bytes);
        shared
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    groups: Vec<Copies>,
    /// Each with its [`StoredSlot`]s, in postcard's form.
    generations: Vec<(NodeId, u64, Bytes)>,
}

/// The step from the previous number, the bytes and the group.
type StoredSlot = (u32, u32, usize);

#[derive(Deserialize)]
#[serde(untagged)]
enum AnyForm {
    Stored(Stored),
    /// As release 0.1.0 had it.
    OneByOne(BTreeMap<BlobId, FirstEntry>),
}

#[derive(Deserialize)]
struct FirstEntry {
    bytes: u64,
    holders: Vec<NodeId>,
    damaged: Vec<NodeId>,
}

impl Serialize for Entries {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let places: FxHashMap<_, _> = self.groups.keys().map(Arc::as_ptr).zip(0..).collect();
        let store = |(&(writer, generation), slots): (&(NodeId, u64), &Vec<Slot>)| {
            let mut previous = 0;
            let store = |Slot { number, bytes, copies }: &Slot| -> StoredSlot {
                (number - std::mem::replace(&mut previous, *number), *bytes, places[&Arc::as_ptr(copies)])
            };
            let stored = postcard::to_stdvec(&Vec::from_iter(slots.iter().map(store))).expect("numbers serialize");
            (writer, generation, stored.into())
        };
        let groups = self.groups.keys().map(|copies| Copies::clone(copies)).collect();
        Stored { groups, generations: self.generations.iter().map(store).collect() }.serialize(serializer)
    }
}

impl TryFrom<AnyForm> for Entries {
    type Error = String;

    fn try_from(form: AnyForm) -> Result<Self, String> {
        let mut entries = Entries::default();
        match form {
            AnyForm::OneByOne(all) => all.into_iter().for_each(|(id, FirstEntry { bytes, holders, damaged })| {
                entries.insert(id, bytes, Copies { holders, damaged });
            }),
            AnyForm::Stored(Stored { groups, generations }) => {
                let mut groups = Vec::from_iter(groups.into_iter().map(|copies| (Arc::new(copies), Sum::default())));
                for (writer, generation, stored) in generations {
                    let stored: Vec<StoredSlot> = postcard::from_bytes(&stored).map_err(|cause| cause.to_string())?;
                    let (mut slots, mut number) = (Vec::with_capacity(stored.len()), 0);
                    for (step, bytes, group) in stored {
                        let (copies, sum) = groups.get_mut(group).ok_or("a blob is in no group")?;
                        (number, sum.blobs, sum.bytes) = (number + step, sum.blobs + 1, sum.bytes + u64::from(bytes));
                        slots.push(Slot { number, bytes, copies: copies.clone() });
                    }
                    entries.generations.insert((writer, generation), slots);
                }
                entries.groups = groups.into_iter().collect();
            }
        }
        Ok(entries)
    }
}

impl Deref for Entry<'_> {
    type Target = Copies;

    fn deref(&self) -> &Copies {
        self.copies
    }
}

impl Copies {
    pub fn count_holders(&self, peers: &[Peer], counts: impl Fn(&Peer) -> bool) -> usize {
        if self.holders == [BUCKET] {
            return COPIES;
        }
        self.holders_among(peers).filter(|peer| counts(peer)).count()
    }

    /// The zones that those holders are in.
    pub fn count_zones(&self, peers: &[Peer], counts: impl Fn(&Peer) -> bool) -> usize {
        if self.holders == [BUCKET] {
            COPIES
        } else {
            count_zones(self.holders_among(peers).filter(|peer| counts(peer)))
        }
    }

    fn holders_among<'a>(&self, peers: &'a [Peer]) -> impl Iterator<Item = &'a Peer> {
        self.holders.iter().filter_map(|id| Some(&peers[peers.binary_search_by_key(id, |peer| peer.id).ok()?]))
    }

    pub fn has_copy_on(&self, node: NodeId) -> bool {
        self.holders.contains(&node) || self.damaged.contains(&node)
    }

    pub fn remove_copy(&mut self, node: NodeId) {
        self.holders.retain(|&holder| holder != node);
        self.damaged.retain(|&holder| holder != node);
    }
}
