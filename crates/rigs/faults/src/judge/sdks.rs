//! An SDK's acknowledged span goes only by its age, for want of room, or by an order that accepts its loss.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_blobs::COPIES;
use reqpath_records::TraceId;

use super::Promise::Durable;
use super::retention::CLOCK_SLACK_NS;
use super::{Breaches, Kept};

/// In each trace that is exported.
pub const SPANS: usize = 3;

#[derive(Default)]
pub struct Record {
    pub exports: BTreeMap<TraceId, Export>,
    /// Each with its time, and the most that it can take in one copy. One that failed may be stored all the same.
    pub attempts: Vec<(i64, u64)>,
    /// Of traces that had been acknowledged, and only those whose answers claimed to be whole.
    pub lookups: Vec<Lookup>,
    pub segment_bytes_max: u64,
    /// In spans, as the cluster counts them in the end.
    pub written_off: u64,
}

#[derive(Default)]
pub struct Export {
    pub sent_ns: i64,
    pub acknowledged_ns: Option<i64>,
    /// It came after the state that the cluster went back to.
    pub may_be_forgotten: bool,
    pub may_be_written_off: bool,
}

pub struct Lookup {
    pub id: TraceId,
    pub spans: usize,
    pub at_ns: i64,
}

impl Record {
    pub fn acknowledged(&self) -> Vec<TraceId> {
        self.exports.iter().filter(|(_, export)| export.acknowledged_ns.is_some()).map(|(&id, _)| id).collect()
    }

    pub fn accept_loss(&mut self, kept_until_ns: i64, has_written_off: bool) {
        for export in self.exports.values_mut() {
            export.may_be_forgotten |= export.acknowledged_ns.is_some_and(|ns| ns >= kept_until_ns);
            export.may_be_written_off |= has_written_off;
        }
    }

    /// The oldest go first, so only the segments and what was sent later can have crowded it out.
    fn had_room(&self, export: &Export, at_ns: i64, budget_bytes: u64) -> bool {
        let later = self.attempts.iter().filter(|(sent_ns, _)| (export.sent_ns..=at_ns).contains(sent_ns));
        let bytes = self.segment_bytes_max + later.map(|(_, bytes)| bytes).sum::<u64>();
        // A parcel goes whole, and the segments' size is only sampled.
        bytes * (COPIES as u64) < budget_bytes / 4 * 3
    }

    pub fn check(&self, kept: Kept, breaches: &mut Breaches) {
        let mut written_off = BTreeSet::new();
        for &Lookup { id, spans, at_ns } in self.lookups.iter().filter(|lookup| lookup.spans != SPANS) {
            let export = &self.exports[&id];
            let example =
                || format!("{id} has {spans} spans, {} ms after it was sent", (at_ns - export.sent_ns) / 1_000_000);
            breaches.require(spans == 0, Durable, "an SDK's export is doubled or torn", example);
            let is_old = at_ns + CLOCK_SLACK_NS - export.sent_ns > kept.all.as_nanos() as i64;
            if !is_old
                && !export.may_be_forgotten
                && kept.budget_bytes.is_none_or(|it| self.had_room(export, at_ns, it))
            {
                breaches.require(
                    export.may_be_written_off,
                    Durable,
                    "an SDK's spans went though there was room",
                    example,
                );
                written_off.extend(export.may_be_written_off.then_some(id));
            }
        }
        let (missing, counted) = ((written_off.len() * SPANS) as u64, self.written_off);
        let example = || format!("{missing} are missing, and {counted} counted");
        breaches.require(missing <= counted, Durable, "SDKs' spans were written off uncounted", example);
    }
}
