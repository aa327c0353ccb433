//! Decides when the present is linked ahead of a backlog.
//!
//! With time to spare, one slice stays open until the main lane reaches it. In an overload each slice falls behind too,
//! and gives way to a new one. So the first part of every ten seconds is whole and in time, and the rest is deferred.

use std::ops::Range;

use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS};

use crate::{Backlog, Cause, Pacing, Slice, SliceOrder, State};

/// Requests that straddle the start of a slice wait for the backlog, so a few hosts' trouble must not open one.
const BEHIND_ONE_IN: u32 = 5;
/// Fewer soon ship their whole backlogs, since the others hold theirs back.
const STRANDED_ONE_IN: u32 = 20;
/// Fewer on one seat may be behind through their own fault.
const SWAMPED_HOSTS_MIN: u32 = 5;
/// A short backlog is gone by then.
const OPEN_AFTER_NS: i64 = 1500 * MILLISECOND_NS;
/// Long enough for every seat to have pulsed twice.
const CLOSE_AFTER_NS: i64 = 600 * MILLISECOND_NS;
/// An agent that is this far behind misses the deadlines of traces that can still be in time, so the main lane would part
/// them as soon as it had them. If that agent is catching up, a slice stays open for up to this long for it to pass.
const NEARLY_BACK_NS: Range<i64> = 6500 * MILLISECOND_NS..FINAL_WITHIN_NS + 2 * SECOND_NS;
const LINGER_NS: i64 = 4 * SECOND_NS;
/// A new lane begins with a backlog of its own.
const SETTLE_NS: i64 = 5 * SECOND_NS;
/// When a slice closes, the present waits for the main lane to pass through it. A longer one is shortened first.
const CLOSED_SLICE_NS_MAX: i64 = 15 * SECOND_NS;
/// A slice that takes over from another begins early enough to finish the traces that were under way.
const OVERLAP_NS: i64 = 8 * SECOND_NS;
/// In an overload a slice begins this long before it opens, so that its lane has work at once.
const HEAD_START_NS: i64 = SECOND_NS;
/// Its edges are linked twice, so however great the overload a slice first gets this far, or lasts that long.
const WORTHWHILE_NS: (i64, i64) = (5 * SECOND_NS / 2, 30 * SECOND_NS);

#[derive(Default)]
pub(super) struct Slices {
    /// The open slice, whether the main lane is behind, and the uptime since which both have been so.
    seen: Option<(Option<Slice>, bool, i64)>,
    /// The last slice had fallen behind too.
    is_overloaded: bool,
}

impl Slices {
    /// A slice has no use for the present of an agent that began to ship it ahead later, so it goes by the last of those.
    pub fn order(&mut self, state: &State) -> Option<SliceOrder> {
        let sum = |(hosts, active, ns), (_, it): (_, &Pacing)| {
            (hosts + it.stranded.0, active + it.active, it.stranded.1.max(ns))
        };
        let (stranded, active, ahead_ns) = state.pacings(None).fold((0, 0, i64::MIN), sum);
        let is_too_early =
            |slice: Slice| slice.from_ns < ahead_ns && state.now.time_ns > slice.opened_ns + OPEN_AFTER_NS;
        match self.order_by_lag(state) {
            order if stranded * STRANDED_ONE_IN <= active => order,
            Some(mut order) => {
                if let SliceOrder::Open { from_ns, .. } = &mut order {
                    *from_ns = ahead_ns.max(*from_ns);
                }
                Some(order)
            }
            None => {
                let from_ns = ahead_ns.max(state.now.time_ns - OVERLAP_NS);
                state.slice().is_some_and(is_too_early).then_some(SliceOrder::Open { from_ns, follows_overload: false })
            }
        }
    }

    fn order_by_lag(&mut self, state: &State) -> Option<SliceOrder> {
        let (slice, is_main_behind, now) = (state.slice(), is_behind(state, None), state.now);
        let was_cut_short = slice.is_none() && matches!(self.seen, Some((Some(_), true, _)));
        self.seen.take_if(|seen| (seen.0, seen.1) != (slice, is_main_behind));
        let lasted_ns = now.uptime_ns - self.seen.get_or_insert((slice, is_main_behind, now.uptime_ns)).2;
        self.is_overloaded = slice.map_or(self.is_overloaded, |_| is_behind(state, slice));
        let follows_overload = self.is_overloaded;
        let open = |back_ns| Some(SliceOrder::Open { from_ns: now.time_ns - back_ns, follows_overload });
        match slice {
            _ if !state.settings.has_third_level() => None,
            None if was_cut_short => open(if self.is_overloaded { 0 } else { OVERLAP_NS }),
            None if is_main_behind && lasted_ns >= OPEN_AFTER_NS => open(OPEN_AFTER_NS),
            None => None,
            Some(Slice { from_ns, opened_ns, .. }) if self.is_overloaded => {
                let has_paid = state.median_ns(slice) > Some(from_ns + WORTHWHILE_NS.0)
                    || now.time_ns > opened_ns + WORTHWHILE_NS.1;
                let ends_ns = (from_ns + FINAL_WITHIN_NS + HEAD_START_NS).max(opened_ns + SETTLE_NS);
                open(HEAD_START_NS).filter(|_| has_paid && now.time_ns >= ends_ns)
            }
            Some(_) if is_main_behind || lasted_ns < CLOSE_AFTER_NS => None,
            Some(slice) if now.time_ns - slice.from_ns > CLOSED_SLICE_NS_MAX => open(OVERLAP_NS),
            Some(slice) if lasted_ns < LINGER_NS && is_an_agent_nearly_back(state, slice) => None,
            Some(_) => Some(SliceOrder::Close),
        }
    }
}

pub(super) fn is_behind(state: &State, slice: Option<Slice>) -> bool {
    let (behind, active) = state.pacings(slice).fold((0, 0), |sums, (_, it)| (sums.0 + it.behind, sums.1 + it.active));
    // Most traces pass through every seat, so one that is behind as a whole holds them all up.
    let is_swamped = |(_, it): (_, &Pacing)| it.behind >= SWAMPED_HOSTS_MIN && 2 * it.behind > it.active;
    behind > 0 && behind * BEHIND_ONE_IN >= active || state.pacings(slice).any(is_swamped)
}

/// Once an agent has shipped into the slice, only the express lane sees how far.
fn is_an_agent_nearly_back(state: &State, slice: Slice) -> bool {
    let is_catching_up = |it: &&Backlog| it.is_awaited && matches!(it.cause, Cause::Agent | Cause::Lateness);
    let within = state.backlogs(Some(slice)).filter(|it| it.front_ns > slice.from_ns);
    let mut agents = state.backlogs(None).chain(within).filter(is_catching_up);
    agents.any(|it| NEARLY_BACK_NS.contains(&state.now.time_ns.saturating_sub(it.front_ns)))
}
