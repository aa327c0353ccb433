//! What the nodes' disks offer, and the default budget that follows.

use reqpath_blobs::{COPIES, SPARED_PARTS};

/// What each member's disk offers to blobs, largest first. Its measures are of one copy of the traces.
pub(crate) struct Disks(Vec<u64>);

/// What the disks mean for retention. In bytes of all copies, and without a limit if blobs go to a bucket.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub default_bytes: u64,
    /// Beyond this the disks are all but full.
    pub brim_bytes: u64,
    /// Beyond this a drain would fill the smaller ones.
    pub drainable_bytes: u64,
}

impl Room {
    pub const UNLIMITED: Room = Room { default_bytes: u64::MAX, brim_bytes: u64::MAX, drainable_bytes: u64::MAX };
}

pub(crate) fn copies_among(members: usize) -> usize {
    members.clamp(1, COPIES)
}

impl Disks {
    /// A disk that is not known is taken to be average. `None` if none is.
    pub fn new(capacities: impl Iterator<Item = Option<u64>> + Clone) -> Option<Self> {
        let known = capacities.clone().flatten();
        let mean = known.clone().fold(0, u64::saturating_add).checked_div(known.count() as u64)?;
        let mut disks = Vec::from_iter(capacities.map(|bytes| bytes.unwrap_or(mean)));
        disks.sort_unstable_by(|a, b| b.cmp(a));
        Some(Disks(disks))
    }

    pub fn pooled(&self) -> u64 {
        self.pooled_without_largest(0)
    }

    /// What fits before puts fail, which is when only one disk has room.
    pub fn placeable(&self) -> u64 {
        let second = *self.0.get(1).unwrap_or(&self.0[0]);
        let pooled = self.0.iter().map(|&bytes| bytes.min(second)).fold(0, u64::saturating_add);
        (pooled / copies_among(self.0.len()) as u64).max(second)
    }

    /// What fits with all its copies, as a drain needs. No disk takes two of them, however large it is.
    fn drainable(&self) -> u64 {
        (1..copies_among(self.0.len())).map(|disks| self.pooled_without_largest(disks)).fold(self.pooled(), u64::min)
    }

    /// Whether this much fits with all its copies, and leaves new blobs some room. That is more than a budget may take.
    pub fn hold_all_copies_of(&self, bytes: u64) -> bool {
        bytes <= self.drainable() - self.drainable() / SPARED_PARTS
    }

    /// `granted_bytes` is the default budget of one copy. It holds unless the disks together, and the largest alone,
    /// have become too small for it. So no arrival lowers it, nor any one node's disk while another is as large as it was.
    pub fn room(&self, granted_bytes: u64) -> Room {
        let of_all_copies = |bytes: u64| bytes.saturating_mul(copies_among(self.0.len()) as u64);
        let brim_bytes = of_all_copies(self.pooled().max(self.0[0]) / 10 * 9);
        let drainable_bytes = of_all_copies(self.drainable() / 10 * 9);
        Room { default_bytes: of_all_copies(granted_bytes).min(brim_bytes), brim_bytes, drainable_bytes }
    }

    /// Each of those disks takes one copy, and the others share the rest.
    fn pooled_without_largest(&self, disks: usize) -> u64 {
        self.0[disks..].iter().copied().fold(0, u64::saturating_add) / (copies_among(self.0.len()) - disks) as u64
    }
}
