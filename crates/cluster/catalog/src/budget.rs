//! The one account of the disk budget, which segments and parcels share.
//!
//! Nothing goes while both fit. Beyond that parcels give way, down to a tenth, and then segments do. Neither counts
//! what the other is about to lose, so it makes no difference which of them is tidied first.

use std::time::Duration;

use reqpath_blobs::{BlobId, COPIES};
use reqpath_consensus::Member;
use reqpath_segments::Due;

use crate::{Parcel, State};

/// Parcels may always take one part in so many of the budget.
const PARCEL_PARTS: u64 = 10;
/// A look-up that has only an id reads a page of every parcel.
const PARCEL_BYTES_MAX: u64 = 64 << 30;

/// What retention allows at one moment. Bytes are of one copy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    /// On retention's clock.
    pub now_ns: i64,
    pub all_ns: i64,
    pub failed_ns: i64,
    bytes: u64,
    /// A member runs a release that deletes segments to make room for parcels, so those keep to their tenth.
    has_old_member: bool,
}

impl Allowance {
    /// What no segments can take from the parcels.
    pub fn parcel_bytes_min(&self) -> u64 {
        PARCEL_BYTES_MAX.min(self.bytes / PARCEL_PARTS)
    }

    pub fn due(&self, parcel: &Parcel) -> Due {
        Due::of(parcel.received_ns, self.now_ns, self.all_ns)
    }

    pub fn segment_bytes(&self, state: &State) -> u64 {
        let parcel_bytes: u64 = self.staying(state).map(|parcel| parcel.bytes).sum();
        self.bytes - parcel_bytes.min(self.parcel_bytes_min())
    }

    /// Those that are too old, and then the oldest for which there is no room.
    pub fn expired_parcels(&self, state: &State) -> Vec<BlobId> {
        let segment_bytes = state.segments.staying_bytes(self.now_ns, self.all_ns, self.failed_ns);
        let bytes_max = self.bytes.saturating_sub(segment_bytes).clamp(self.parcel_bytes_min(), PARCEL_BYTES_MAX);
        let (bytes_max, mut bytes) = (if self.has_old_member { self.parcel_bytes_min() } else { bytes_max }, 0);
        let crowded_out = self.staying(state).rev().skip_while(|parcel| {
            bytes += parcel.bytes;
            bytes <= bytes_max
        });
        let old = state.parcels.all().iter().filter(|parcel| self.due(parcel) == Due::All);
        old.chain(crowded_out).map(|parcel| parcel.blob).collect()
    }

    fn staying<'a>(&self, state: &'a State) -> impl DoubleEndedIterator<Item = &'a Parcel> {
        state.parcels.all().iter().filter(|parcel| self.due(parcel) == Due::Nothing)
    }
}

impl State {
    pub fn allowance(&self, members: &[Member]) -> Allowance {
        let kept = self.kept(members);
        let nanoseconds = |time: Duration| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
        Allowance {
            now_ns: self.segments.clock().now_ns(),
            all_ns: nanoseconds(kept.all),
            failed_ns: nanoseconds(kept.failed),
            bytes: self.budget_of_one_copy(members),
            has_old_member: members.iter().filter_map(|it| self.settings.profile(it.id)).any(|it| it.level < 6),
        }
    }

    /// Of one copy of all that the budget covers. A budget of this size deletes nothing.
    pub(crate) fn budgeted_bytes(&self) -> u64 {
        self.segments.totals().bytes + self.parcels.bytes()
    }

    /// The budget, divided by as many copies as the blobs really have.
    pub(crate) fn budget_of_one_copy(&self, members: &[Member]) -> u64 {
        let (budget, bytes) = (self.kept(members).bytes, self.budgeted_bytes());
        // Third copies that an outage leaves out must keep their room, or the traces would grow into it.
        let is_outage = self.settings.holders(members).count() > COPIES && self.misses_a_holder(members);
        let copies = if is_outage { COPIES } else { 1 }..=self.settings.copies(members);
        let held_bytes = self.blobs.bytes_held(bytes, copies);
        (u128::from(budget) * u128::from(bytes)).checked_div(held_bytes.into()).map_or(budget, |bytes| bytes as u64)
    }
}
