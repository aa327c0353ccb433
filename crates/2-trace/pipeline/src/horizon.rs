//! The cluster time up to which a seat's hosts have shipped, and up to which it has linked that.
//!
//! Deadlines run on the least of all seats' horizons. They stand still during an outage or a backlog, which therefore
//! delays traces and does not break them apart. A few agents that are far behind hold nothing up.

use reqpath_catalog::{Moment, Shipped};
use reqpath_records::{MILLISECOND_NS, SECOND_NS};

use crate::books::{Book, Books};

const INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
/// How far an ordinary agent's shipments trail the clock.
const SHIPPING_SLACK_NS: i64 = SECOND_NS;
/// The most that a minority of the fleet's agents may hold the horizon back.
const STRAGGLER_HOLD_NS_MAX: i64 = 5 * SECOND_NS;
/// A horizon this far behind the clock is catching up after an outage.
pub(crate) const CATCHING_UP_NS: i64 = 4 * SECOND_NS;
/// An agent this far behind the horizon has missed its traces' deadlines, so waiting for it gains nothing.
const OUT_OF_REACH_NS: i64 = 7 * SECOND_NS;
const CREDIT_NS: i64 = 10 * SECOND_NS;

pub(crate) struct Horizon {
    pub shipped_ns: i64,
    pub linked_ns: i64,
    /// For the other seats to compare theirs with.
    pub median: Option<Shipped>,
    uptime_ns: Option<i64>,
    /// While it catches up: how far it goes whatever an agent with a backlog does.
    floor_ns: i64,
}

impl Horizon {
    pub fn new(linked_ns: i64) -> Self {
        Horizon {
            shipped_ns: linked_ns,
            linked_ns,
            median: None,
            uptime_ns: None,
            floor_ns: linked_ns + SHIPPING_SLACK_NS,
        }
    }

    /// Hosts that are taken over may not have shipped as far as this seat's own.
    pub fn fall_back_to(&mut self, linked_ns: i64) {
        self.shipped_ns = self.shipped_ns.min(linked_ns);
        self.floor_ns = self.floor_ns.min(linked_ns);
    }

    /// The books must have been read up to `now`.
    pub fn advance(&mut self, books: &Books, now: Moment, fleet_median_ns: Option<i64>) {
        let step_ns = now.uptime_ns - *self.uptime_ns.get_or_insert(now.uptime_ns);
        if step_ns < INTERVAL_NS {
            return;
        }
        self.uptime_ns = Some(now.uptime_ns);
        if books.loading.values().any(|loading| !loading.is_stuck) {
            return;
        }
        let counted = || books.hosts.values().filter(|book| !book.work.is_greedy && !book.is_catching_up());
        let mut live: Vec<i64> = counted().filter(|book| book.is_live(now)).map(|it| it.shipped_through_ns).collect();
        live.sort_unstable();
        self.median = live.get(live.len() / 2).map(|&median_ns| Shipped { median_ns, agents: live.len() as u32 });
        let mut most_ns = now.time_ns;
        if let Some(own) = self.median {
            let least_ns = fleet_median_ns.unwrap_or(own.median_ns).saturating_sub(STRAGGLER_HOLD_NS_MAX);
            most_ns = most_ns.min(live[live.len() / 20].saturating_add(SHIPPING_SLACK_NS).max(least_ns));
        }
        // When catching up it would leap over deadlines in moments, so it then passes the slowest agent only a little
        // faster than time does.
        let is_catching_up = now.time_ns.saturating_sub(self.shipped_ns) >= CATCHING_UP_NS;
        if is_catching_up {
            let is_in_reach = |book: &&Book| book.shipped_through_ns > self.shipped_ns - OUT_OF_REACH_NS;
            for book in counted().filter(|book| !book.account.is_closed()).filter(is_in_reach) {
                let has_backlog = book.shipped_through_ns < book.heard.time_ns;
                let least_ns = if has_backlog { self.floor_ns } else { self.shipped_ns + step_ns * 5 / 4 };
                most_ns = most_ns.min(book.shipped_through_ns.saturating_add(SHIPPING_SLACK_NS).max(least_ns));
            }
        }
        self.shipped_ns = self.shipped_ns.max(most_ns);
        self.floor_ns = match is_catching_up {
            true => raise_floor(self.floor_ns.min(self.shipped_ns), step_ns, self.shipped_ns),
            false => self.shipped_ns + SHIPPING_SLACK_NS,
        };
    }
}

/// An agent with a backlog is waited for while it ships a quarter faster than time passes. What it has gained beyond
/// that is a credit, since one shipment on a narrow link takes seconds.
pub(crate) fn raise_floor(floor_ns: i64, passed_ns: i64, reached_ns: i64) -> i64 {
    (floor_ns + passed_ns * 5 / 4).max(reached_ns.saturating_sub(CREDIT_NS))
}
