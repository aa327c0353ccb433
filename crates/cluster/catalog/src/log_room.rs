//! Keeps the ingest log from taking the room that is needed to work it off.
//!
//! Only traces and checkpoints free log objects, and the oldest batches may wait for some that are still in spools.
//! So while the disks are short of room, agents may ship only what is to be linked next, all that works the backlog off
//! may take some of the disks' reserve, and the log lets go of whatever is sealed, wherever that lies in it.

use std::collections::BTreeMap;
use std::ops::Range;

use reqpath_blobs::{BlobId, Claim};
use reqpath_records::{EncodedBatch, Shipment};

use crate::room::Disks;
use crate::{Backlog, SHORT_LEAD_NS, Start, State};

/// The log's traces take about as much room as it does, and as much again is left for what has yet to pass through it.
const ROOM_PER_LOG_BYTE: u64 = 2;

impl State {
    /// As of the last heartbeat.
    pub fn is_short_of_room(&self) -> bool {
        self.is_short_of_room
    }

    /// Of one copy of the log objects, receipts and checkpoints, and of what a backup pins.
    pub fn log_bytes(&self) -> u64 {
        self.blobs.bytes_on_nodes().saturating_sub(self.segments.totals().bytes + self.parcels.bytes())
    }

    /// Of the shipment's batches, the disks have no room for those that were cut after this.
    pub fn has_room_until_ns(&self, shipment: &Shipment) -> i64 {
        if !self.is_short_of_room {
            return i64::MAX;
        }
        // A present that goes ahead of a backlog pins the log until all of that has passed.
        if shipment.position.is_some_and(|position| position.overtaken.is_some()) {
            return i64::MIN;
        }
        // After a long outage the horizon has gone on without the backlogs.
        let (owner, key) = (self.host_partitions.of_host(shipment.host).owner, Backlog::key(shipment.host));
        let backlogs = self.roster.standing(owner).into_iter().flat_map(|standing| &standing.main.backlogs);
        let fronts_ns = backlogs.filter(|it| it.is_awaited && it.hosts.contains(&key)).map(|it| it.front_ns);
        let first_ns = shipment.batches.first().map(EncodedBatch::cluster_cut_ns);
        fronts_ns.chain(first_ns).fold(self.roster.linked_ns(), i64::min).saturating_add(SHORT_LEAD_NS)
    }

    /// For a log object with the batches that [have room](Self::has_room_until_ns).
    pub fn claim_for_batches(&self) -> Claim {
        if self.is_short_of_room && self.settings.has_sixth_level() { Claim::Awaited } else { Claim::Usual }
    }

    /// For new segments, receipts and checkpoints.
    pub fn claim_for_sealing(&self) -> Claim {
        if self.is_short_of_room { Claim::Freeing } else { Claim::Usual }
    }

    pub(crate) fn measure_room(&mut self) {
        let disks = Disks::new(self.roster.working().map(|(_, working)| working.standing.room_bytes));
        self.is_short_of_room = disks.is_some_and(|disks| self.log_bytes() > disks.placeable() / ROOM_PER_LOG_BYTE);
    }

    /// Returns the blobs of the entries before `end` that lie in a gap of every checkpoint, or before all that it needs.
    pub(crate) fn cut_out_gaps(&mut self, end: u64) -> Vec<BlobId> {
        if self.log_gaps.is_empty() {
            return Vec::new();
        }
        let mut checkpoints = BTreeMap::new();
        for (_, holding) in self.host_partitions.iter() {
            let gaps = match &holding.resume.start {
                Start::Checkpoint { blob, .. } => self.log_gaps.get_key_value(blob),
                _ => None,
            };
            checkpoints.insert((holding.resume.oldest_position, gaps.map(|it| it.0)), gaps.map(|it| it.1));
        }
        let mut unneeded = Vec::from_iter(Some(0..end));
        for ((oldest_position, _), gaps) in checkpoints {
            let own = Some(0..oldest_position).into_iter().chain(gaps.into_iter().flatten().cloned());
            unneeded = own.flat_map(|gap| within(&unneeded, gap)).collect();
        }
        unneeded.into_iter().flat_map(|positions| self.ingest_log.cut_out(positions)).collect()
    }
}

fn within(ranges: &[Range<u64>], bounds: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    ranges.iter().map(move |it| it.start.max(bounds.start)..it.end.min(bounds.end)).filter(|it| !it.is_empty())
}
