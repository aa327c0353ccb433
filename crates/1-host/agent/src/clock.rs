//! Cluster time as an agent knows it, from round trips.
//!
//! The estimate hangs on the monotonic clock, not the host's, so a step of the host's clock shows in the very next
//! anchor without waiting for a round trip.

use std::collections::BTreeMap;

use reqpath_records::{Ack, BATCH_BYTES_MAX, Batch, ClockAnchor, EncodedBatch};
use tokio::time::Instant;

/// Two quartz clocks are taken to drift apart by at most one part in this many (200 ppm).
const DRIFT_DIVISOR: i64 = 5_000;

#[derive(Clone, Copy)]
pub(crate) struct ClusterTime {
    at: Instant,
    cluster_ns: i64,
    uncertainty_ns: i64,
}

impl ClusterTime {
    pub fn from_round_trip(sent: Instant, answered: Instant, ack: &Ack) -> Self {
        let (round_trip_ns, held_ns) =
            ((answered - sent).as_nanos() as i64, ack.replied_ns.saturating_sub(ack.received_ns));
        // Otherwise cluster time leapt while the node held the request.
        let held_ns = if (0..=round_trip_ns).contains(&held_ns) { held_ns } else { 0 };
        let one_way_ns = (round_trip_ns - held_ns) / 2;
        ClusterTime { at: answered, cluster_ns: ack.replied_ns.saturating_add(one_way_ns), uncertainty_ns: one_way_ns }
    }

    /// Keeps the tighter estimate, unless they disagree: then cluster time itself has moved.
    pub fn refine(self, newer: Self) -> Self {
        let older = self.advanced_to(newer.at);
        let agree = older.cluster_ns.abs_diff(newer.cluster_ns) <= (older.uncertainty_ns + newer.uncertainty_ns) as u64;
        if agree && older.uncertainty_ns < newer.uncertainty_ns { older } else { newer }
    }

    pub fn anchor(self, host_now_ns: i64) -> ClockAnchor {
        self.anchor_at(Instant::now(), host_now_ns)
    }

    fn anchor_at(self, at: Instant, host_ns: i64) -> ClockAnchor {
        let then = self.advanced_to(at);
        ClockAnchor { offset_ns: host_ns.saturating_sub(then.cluster_ns), uncertainty_ns: then.uncertainty_ns }
    }

    fn advanced_to(self, at: Instant) -> Self {
        let elapsed_ns = (at - self.at).as_nanos() as i64 - (self.at - at).as_nanos() as i64;
        ClusterTime {
            at,
            cluster_ns: self.cluster_ns.saturating_add(elapsed_ns),
            uncertainty_ns: self.uncertainty_ns + elapsed_ns.abs() / DRIFT_DIVISOR,
        }
    }
}

/// The batches that were cut before any answer, which get their anchors when they are sent.
///
/// Their `cut_ns` stays the host's own time, since a node tells a repeat by it, and the spool's files have it so.
#[derive(Default)]
pub(crate) struct Undated {
    /// When the host's clock showed each `cut_ns`. It may have been set since.
    cuts: BTreeMap<i64, Instant>,
    /// By the first answer, so that a batch is the same each time that it is sent.
    time: Option<ClusterTime>,
}

impl Undated {
    pub fn note(&mut self, cut_ns: i64, at: Instant) {
        self.cuts.insert(cut_ns, at);
    }

    pub fn forget(&mut self) {
        self.cuts.clear();
    }

    pub fn hear(&mut self, time: ClusterTime) {
        self.time.get_or_insert(time);
    }

    /// Until the first answer only one batch leaves, which is the greeting.
    pub fn hold_back(&self, batches: &mut Vec<EncodedBatch>) {
        if self.time.is_none() && batches.iter().any(|batch| self.cuts.contains_key(&batch.cut_ns)) {
            batches.truncate(1);
        }
    }

    pub fn anchor(&self, batch: &EncodedBatch) -> Option<ClockAnchor> {
        Some(self.time?.anchor_at(*self.cuts.get(&batch.cut_ns)?, batch.cut_ns))
    }
}

/// A body that cannot be read, or has no room, is left as it is.
pub(crate) fn add_anchor(batch: &mut EncodedBatch, anchor: ClockAnchor) {
    let undated = Batch::decode_stored(&batch.body).ok().filter(|it| it.anchor.is_none() && !it.is_greeting());
    let dated = undated.map(|undated| Batch { anchor: Some(anchor), ..undated }.encode());
    if let Some(body) = dated.filter(|body| body.len() <= BATCH_BYTES_MAX) {
        batch.body = body;
    }
}
