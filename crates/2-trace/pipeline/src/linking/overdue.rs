//! Paces the batches that arrive behind the horizon, as a whole backlog does after agents were cut off from a sound
//! cluster. The horizon cannot go back for them, so they leave it alone and keep in step with each other instead.
//!
//! Each seat tells all others how far back its hosts are: its *fronts*. No host is linked far past a front, so the
//! parts of a trace meet and leave memory, and no deadline of an overdue span passes until the fronts have. The rest
//! waits in packs, and beyond a limit in the agents' spools.

use std::time::Duration;

use reqpath_assemble::{BACKLOG_REACH_NS, WAIT_NS};
use reqpath_records::SECOND_NS;
use tokio::time::Instant;

use super::work::Moment;
use crate::books::{Book, Books, OVERDUE_NS_MIN};
use crate::horizon::raise_floor;

/// How far past a front a host may be linked. Fronts travel with pulses, so this drains about ten seconds in each.
const LEAD_NS_MAX: i64 = 3 * SECOND_NS;
/// Agents that were cut off together are all back this long after the first.
const GATHER_TIME_MAX: Duration = Duration::from_secs(3);
/// One shipment of a backlog on a narrow link can take seconds.
const SILENT_AFTER_NS: i64 = 10 * SECOND_NS;
/// A span may have to wait until its host is this far past it. Older ones that are unsealed are piling up.
const USUAL_WAIT_NS: i64 = WAIT_NS + LEAD_NS_MAX + 2 * SECOND_NS;
/// A seat pauses while more have piled up than are within their usual wait, with these bounds.
const PILED_SPANS: (u64, u64) = (250, 100_000);
/// About four minutes. Each takes room in the books and in every checkpoint.
const QUEUED_BATCHES_MAX: usize = 1000;
const FRONTS_MAX: usize = 32;

/// A host's way from its first overdue batch back to the horizon.
pub(super) struct CatchUp {
    /// Until this instant its front stays where it began.
    gathering: (Instant, i64),
    updated: Instant,
    /// Nobody waits for it further back than this.
    floor_ns: i64,
    /// Where others wait for it, if they do.
    front_ns: Option<i64>,
    /// It must not be linked for now.
    is_held: bool,
}

impl Book {
    /// Whether it keeps in step with the fronts, and so must not hold the horizon.
    pub fn is_catching_up(&self) -> bool {
        self.work.catch_up.as_ref().is_some_and(|it| it.front_ns.is_some() || !self.unlinked.is_empty())
    }

    pub(super) fn is_held(&self) -> bool {
        self.work.catch_up.as_ref().is_some_and(|it| it.is_held)
    }

    pub(super) fn has_long_backlog(&self) -> bool {
        self.work.catch_up.is_some() && self.unlinked.len() > QUEUED_BATCHES_MAX
    }

    fn reached_ns(&self) -> i64 {
        self.unlinked.front().map_or(self.shipped_through_ns, |batch| batch.cut_ns)
    }

    /// Returns its front.
    fn follow_backlog(&mut self, now: Moment) -> Option<i64> {
        let reached_ns = self.reached_ns();
        if self.work.catch_up.is_none() && self.unlinked.front()?.is_overdue() {
            tracing::debug!(behind_ms = (now.shipped_ns - reached_ns) / 1_000_000, "a host is overdue");
            // Hosts that came back just before were not overdue and have been linked, so their deadlines are running.
            let excess_ns = now.shipped_ns.saturating_sub(reached_ns).saturating_sub(OVERDUE_NS_MIN).max(0);
            let gather_time = Duration::from_nanos(excess_ns as u64).min(GATHER_TIME_MAX);
            let (gathering, updated) = ((now.instant + gather_time, reached_ns), now.instant);
            self.work.catch_up =
                Some(CatchUp { gathering, updated, floor_ns: i64::MIN, front_ns: None, is_held: false });
        }
        let (work, caught_up_ns) = (&mut self.work, now.shipped_ns - LEAD_NS_MAX);
        let has_ended = self.unlinked.is_empty() && now.time_ns - self.heard.time_ns > SILENT_AFTER_NS;
        work.catch_up.take_if(|_| reached_ns >= caught_up_ns || has_ended);
        let is_left_behind = work.is_greedy || work.is_stuck(now);
        let catch_up = work.catch_up.as_mut()?;
        work.put_off_until_ns = now.shipped_ns;
        let passed = now.instant - std::mem::replace(&mut catch_up.updated, now.instant);
        // While it has batches here, it is the cluster that keeps it back.
        let passed_ns = if self.unlinked.is_empty() { passed.as_nanos() as i64 } else { 0 };
        catch_up.floor_ns = raise_floor(catch_up.floor_ns, passed_ns, reached_ns).min(now.shipped_ns);
        let is_gathering = now.instant < catch_up.gathering.0;
        let front_ns = if is_gathering { catch_up.gathering.1 } else { reached_ns.max(catch_up.floor_ns) };
        catch_up.front_ns = Some(front_ns).filter(|&front_ns| front_ns < caught_up_ns && !is_left_behind);
        catch_up.front_ns
    }
}

/// Decides which hosts are held, given the other seats' fronts, and returns this seat's.
pub(super) fn pace(books: &mut Books, other_fronts_ns: &[i64], now: Moment) -> Vec<i64> {
    let mut fronts_ns: Vec<i64> = books.hosts.values_mut().filter_map(|book| book.follow_backlog(now)).collect();
    fronts_ns.sort_unstable();
    fronts_ns.dedup_by(|later, kept| later.saturating_sub(*kept) < LEAD_NS_MAX);
    fronts_ns.truncate(FRONTS_MAX);
    let is_full = is_piling_up(books);
    for book in books.hosts.values_mut() {
        let reached_ns = book.reached_ns();
        let Some(catch_up) = &mut book.work.catch_up else { continue };
        let is_awaited =
            |&front_ns: &i64| (LEAD_NS_MAX..BACKLOG_REACH_NS).contains(&reached_ns.saturating_sub(front_ns));
        catch_up.is_held = is_full || fronts_ns.iter().chain(other_fronts_ns).any(is_awaited);
    }
    fronts_ns
}

/// Spans that nothing will seal soon leave their batches as survivors, so a pause always ends.
fn is_piling_up(books: &Books) -> bool {
    let (mut piled, mut recent) = (0, 0);
    for book in books.hosts.values().filter(|book| book.work.catch_up.is_some()) {
        let recent_ns = book.reached_ns().saturating_sub(USUAL_WAIT_NS);
        for batch in &book.linked {
            match batch.cut_ns < recent_ns {
                true => piled += book.sealed.count_missing(batch.ordinals.clone()),
                false => recent += batch.spans(),
            }
        }
    }
    piled > recent.clamp(PILED_SPANS.0, PILED_SPANS.1)
}
