//! Flow control: which batches may be linked now, so that what waits in memory is a few seconds of traffic.
//!
//! A batch that can still be in time is linked at once. A late one is in no hurry, so it keeps in step with the hosts
//! that hold the other parts of its traces, and waits in its log object until memory has been given back.

use std::ops::Range;
use std::time::Duration;

use reqpath_records::{FINAL_WITHIN_NS, SECOND_NS};
use tokio::time::Instant;

use super::work::Moment;
use crate::host_states::Stored;

/// How far a host that keeps in step may be ahead of the last.
pub(crate) const WINDOW_NS: i64 = 2 * SECOND_NS;
/// The same while some node is short of memory. The assemblers then hold less, and a backlog drains more slowly.
const SHORT_WINDOW_NS: i64 = SECOND_NS;
/// Hosts that are further apart have backlogs of their own, and neither waits for the other.
pub(crate) const REACH_NS: i64 = 60 * SECOND_NS;
/// What late batches may add to the spans in memory, in seconds of the worker's traffic and at least.
const LATE_CREDIT: (f32, u64) = (1.5, 100);
/// The same while some node is short of memory. All batches then count as late.
const SHORT_CREDIT: (f32, u64) = (0.25, 100);
/// Past this, timely batches keep in step too: most of the worker's traces must be waiting for some slow host.
const TIMELY_CREDIT: (f32, u64) = (10.0, 50_000);
/// Spans that have not left by then wait for later batches, as those of a long request do.
const PAUSE_MAX: Duration = Duration::from_millis(700);

/// Of its limit. Past this a node links only batches that have waited so long, since a query may be the cause and be
/// over by then.
const STOP_PERCENT: u64 = 90;
const STOP_NS_MAX: i64 = 30 * SECOND_NS;
/// How much free memory a worker must have for each span that it adds to the assemblers, and for each that it takes to
/// link within one interval. Those are about five times what a span needs there, since other workers add theirs too.
const FREE_BYTES_PER_HELD_SPAN: u64 = 2 << 10;
const FREE_BYTES_PER_TAKEN_SPAN: u64 = 6 << 10;
/// Of the limit. Steps and flushes come whole, so some of what is free does not count. A little always does, for progress.
const RESERVE_PERCENT: u64 = 10;
const SPARE_PERCENT_MIN: u64 = 3;
/// While some worker is short of memory, since it gets a share of all that the others link.
const SHORT_SPARE_PERCENT_MAX: u64 = 15;
/// By then what a step has added shows in the reading of the memory.
const TAKEN_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Credit {
    /// The spans in memory that no pause would free.
    standing: u64,
    paused_since: Option<Instant>,
    /// When the present interval began, and the spans that were in steps then or have been taken since.
    taken: Option<(Instant, u64)>,
}

pub(crate) struct Grant {
    pub now: Moment,
    fronts_ns: Vec<i64>,
    /// The only times that may be linked, while some worker's memory is exhausted.
    pub only_ns: Option<Vec<Range<i64>>>,
    admits_late: bool,
    is_crowded: bool,
}

impl Moment {
    fn spare_bytes(&self) -> u64 {
        let share = |percent: u64| self.memory.limit_bytes / 100 * percent;
        let own = self.memory.free_bytes().saturating_sub(share(RESERVE_PERCENT)).max(share(SPARE_PERCENT_MIN));
        if self.is_short_of_memory { own.min(share(SHORT_SPARE_PERCENT_MAX)) } else { own }
    }

    /// In spans.
    pub(crate) fn room_to_hold(&self) -> u64 {
        self.spare_bytes() / FREE_BYTES_PER_HELD_SPAN
    }

    pub(crate) fn room_to_take(&self) -> u64 {
        self.spare_bytes() / FREE_BYTES_PER_TAKEN_SPAN
    }
}

impl Credit {
    /// The spans that count against [`Moment::room_to_take`]. Whoever begins a step adds to them.
    pub fn taken(&mut self, in_steps: impl FnOnce() -> u64, now: Moment) -> &mut u64 {
        self.taken.take_if(|(since, _)| now.instant - *since >= TAKEN_INTERVAL);
        &mut self.taken.get_or_insert_with(|| (now.instant, in_steps())).1
    }

    /// `fronts_ns` are how far the hosts are linked that are behind and waited for, on any worker.
    pub fn grant(&mut self, held: u64, spans_per_s: f32, fronts_ns: Vec<i64>, now: Moment) -> Grant {
        let spans = |(seconds, least): (f32, u64)| least.max((seconds * spans_per_s) as u64);
        let has_paused = self.paused_since.is_some_and(|since| now.instant - since > PAUSE_MAX);
        self.standing = if has_paused { held } else { self.standing.min(held) };
        let room = now.room_to_hold();
        let is_spent =
            held - self.standing > spans(if now.is_short_of_memory { SHORT_CREDIT } else { LATE_CREDIT }).min(room);
        self.paused_since = is_spent.then(|| self.paused_since.unwrap_or(now.instant));
        Grant {
            now,
            fronts_ns,
            only_ns: None,
            admits_late: !is_spent,
            is_crowded: held > spans(TIMELY_CREDIT).min(room),
        }
    }
}

impl Grant {
    /// Whether a host that is waited for has yet to be linked up to then.
    pub fn has_front_before(&self, time_ns: i64) -> bool {
        self.fronts_ns.iter().any(|&front_ns| (0..REACH_NS).contains(&time_ns.saturating_sub(front_ns)))
    }

    pub fn admits(&self, batch @ &Stored { cut_ns, .. }: &Stored) -> bool {
        let rear_ns = cut_ns - if self.now.is_short_of_memory { SHORT_WINDOW_NS } else { WINDOW_NS };
        let is_in_step = || rear_ns < self.now.slowest_ns && !self.has_front_before(rear_ns);
        match cut_ns < self.now.time_ns - FINAL_WITHIN_NS || self.now.is_short_of_memory {
            _ if self.now.gives_way || batch.reach_ns() > self.now.reach_ns_max => false,
            _ if self.now.memory.is_over_percent(STOP_PERCENT) && cut_ns > self.now.time_ns - STOP_NS_MAX => false,
            _ if batch.marks.is_inherited => true,
            _ if self.only_ns.as_ref().is_some_and(|all| !all.iter().any(|it| it.contains(&cut_ns))) => false,
            true => self.admits_late && is_in_step(),
            false => !self.is_crowded || is_in_step(),
        }
    }
}
