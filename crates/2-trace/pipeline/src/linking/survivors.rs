//! Which linked batches are retired: their unsealed spans are copied into the host state, and they pin the ingest log no
//! longer. Every checkpoint then writes those spans again.

use reqpath_records::SECOND_NS;

use super::credit::{Grant, WINDOW_NS};
use super::{Host, Moment};
use crate::host_states::Stored;

/// A span that is unsealed after the slowest worker has linked this far past it belongs to a long request.
const SURVIVOR_AFTER_NS: i64 = 12 * SECOND_NS;
/// About 5 MB of a worker's checkpoint. Further batches stay in the ingest log, for as long as the disks have room.
const SURVIVORS_MAX: u64 = 200_000;

/// How many more spans a worker with these hosts may copy.
pub(crate) fn room<'a>(hosts: impl Iterator<Item = &'a Host>, now: Moment) -> u64 {
    let copied: u64 = hosts.map(|host| host.survivors.len() as u64 + host.work.retiring_spans).sum();
    if now.is_short_of_room { u64::MAX } else { SURVIVORS_MAX.saturating_sub(copied).min(now.room_to_hold()) }
}

impl Host {
    /// While the disks are short of room, a batch is old as soon as all hosts have come as far. The newest then
    /// [stays](crate::host_states::HostState::forget_linked).
    pub(super) fn old_batches<'a>(&'a self, grant: &'a Grant) -> impl Iterator<Item = &'a Stored> {
        let is_old = move |batch: &Stored, after_ns| {
            grant.now.slowest_ns - batch.due_ns > after_ns && !grant.has_front_before(batch.cut_ns + after_ns)
        };
        let is_due = move |&(index, batch): &(usize, &Stored)| {
            let is_early = grant.now.is_short_of_room && index + 1 < self.linked.len();
            is_old(batch, if is_early { WINDOW_NS } else { SURVIVOR_AFTER_NS })
        };
        self.linked.iter().enumerate().take_while(is_due).map(|(_, batch)| batch)
    }

    /// Keeps as many of a job's old batches as there is room for, and takes that.
    pub(crate) fn fit_survivors(&mut self, old_batches: &mut Vec<Stored>, room: &mut u64) {
        let (before, mut fitting) = (*room, 0);
        let unsealed = |batch: &Stored| self.sealed.count_missing(batch.ordinals.clone());
        while let Some(left) = old_batches.get(fitting).and_then(|it| room.checked_sub(unsealed(it))) {
            (*room, fitting) = (left, fitting + 1);
        }
        old_batches.truncate(fitting);
        self.work.retiring_spans = before - *room;
    }
}
