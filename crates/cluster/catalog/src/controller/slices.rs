//! Decides when the present is linked ahead of a backlog.
//!
//! A slice stays open until the main lane reaches it. In an overload its own lane falls behind too, and skips to the
//! present. So the first part of every ten seconds is whole and in time, and the rest is deferred.

use std::ops::Range;

use reqpath_platform::Pressure;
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
/// When a slice closes, the present waits for the main lane to pass through it. A longer one is shortened first.
const CLOSED_SLICE_NS_MAX: i64 = 15 * SECOND_NS;
/// A slice that takes over from another begins early enough to finish the traces that were under way.
const OVERLAP_NS: i64 = 8 * SECOND_NS;
/// A skip's edges are linked twice, so however great the overload the lane first gets this far.
const STRETCH_NS_MIN: i64 = 2 * SECOND_NS;
/// A skip begins this far ahead of the slowest seat, so that few hosts have passed it.
const NOTICE_NS: i64 = 5 * SECOND_NS / 4;
/// A skip ends this long before the lane should reach it, so that it has work at once.
const HEAD_START_NS: i64 = 5 * SECOND_NS / 4;
/// A shorter skip hardly pays for its edges. Before a longer one, the lane would be too far behind for its traces to be in time.
const SKIP_NS: (i64, i64) = (2 * SECOND_NS, 6250 * MILLISECOND_NS);
/// An overload may end at any time, and the present must be seen soon after.
const SKIP_AHEAD_NS_MAX: i64 = 4 * SECOND_NS;
/// An express lane that has stood still for this long is begun afresh, however little it has done.
const STALLED_NS_MAX: i64 = 6 * SECOND_NS;
/// A second lane holds as much memory as the first. Once that has been too much, the main lane is alone for this long.
const ONE_LANE_NS: i64 = 15 * SECOND_NS;

#[derive(Default)]
pub(super) struct Slices {
    /// In uptime.
    one_lane_until_ns: i64,
    /// The open slice, whether the main lane is behind, and the uptime since which both have been so.
    seen: Option<(Option<Slice>, bool, i64)>,
    /// How far the main lane was behind then.
    lag_ns: Option<i64>,
    /// Where the slowest seat's middle host is in the express lane, and since which uptime.
    rear_ns: (i64, i64),
    /// The express lane has fallen behind too, and has not had time to spare since.
    is_overloaded: bool,
}

impl Slices {
    /// A slice has no use for the present of an agent that began to ship it ahead later, so it goes by the last of those.
    pub fn order(&mut self, state: &State) -> Option<SliceOrder> {
        if state.memory_pressure() == Pressure::Critical {
            *self = Slices { one_lane_until_ns: state.now.uptime_ns + ONE_LANE_NS, ..Slices::default() };
        }
        if state.now.uptime_ns < self.one_lane_until_ns {
            return state.slice().map(|_| SliceOrder::Close);
        }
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
                state.slice().is_some_and(is_too_early).then_some(SliceOrder::Open { from_ns })
            }
        }
    }

    fn order_by_lag(&mut self, state: &State) -> Option<SliceOrder> {
        let (slice, now) = (state.slice(), state.now);
        // A second lane would only crowd links that are too full for one.
        let is_main_behind = is_behind(state, None) && (slice.is_some() || !state.are_links_full());
        let was_cut_short = matches!(self.seen, Some((Some(_), was_behind, _)) if was_behind || self.is_overloaded);
        self.seen.take_if(|seen| (seen.0, seen.1) != (slice, is_main_behind));
        let lag_ns = front_ns(state, None).map(|front_ns| now.time_ns - front_ns);
        self.lag_ns = self.seen.map_or(lag_ns, |_| self.lag_ns);
        let lasted_ns = now.uptime_ns - self.seen.get_or_insert((slice, is_main_behind, now.uptime_ns)).2;
        if slice.is_some() {
            self.is_overloaded = is_behind(state, slice) || self.is_overloaded && state.is_express_short();
        }
        let open = |back_ns| Some(SliceOrder::Open { from_ns: now.time_ns - back_ns });
        // The main lane keeps what it can still bring in time.
        let is_late = |it: &Backlog| it.is_awaited && it.front_ns < now.time_ns - FINAL_WITHIN_NS;
        match slice {
            None if was_cut_short => open(if self.is_overloaded { HEAD_START_NS / 2 } else { OVERLAP_NS }),
            None if !is_main_behind || lasted_ns < OPEN_AFTER_NS => None,
            None if state.backlogs(None).any(is_late) => open(OPEN_AFTER_NS),
            None => open(HEAD_START_NS / 2).filter(|_| lag_ns >= self.lag_ns),
            Some(it) if is_behind(state, slice) && self.is_hopeless(state, it) => open(HEAD_START_NS / 2),
            Some(it) if is_behind(state, slice) => plan_skip(state, it),
            Some(_) if is_main_behind || self.is_overloaded || lasted_ns < CLOSE_AFTER_NS => None,
            Some(slice) if now.time_ns - slice.from_ns > CLOSED_SLICE_NS_MAX => open(OVERLAP_NS),
            Some(slice) if lasted_ns < LINGER_NS && is_an_agent_nearly_back(state, slice) => None,
            Some(_) => Some(SliceOrder::Close),
        }
    }

    /// Whether a seat can bring nothing in time, and would keep the others waiting until it has reached a skip.
    fn is_hopeless(&mut self, state: &State, slice: Slice) -> bool {
        let medians_ns = state.pacings(Some(slice)).filter(|(_, it)| it.hosts > 0).map(|(_, it)| it.median_ns);
        let (Some(rear_ns), now) = (medians_ns.min(), state.now) else { return false };
        if rear_ns != self.rear_ns.0 {
            self.rear_ns = (rear_ns, now.uptime_ns);
        }
        let has_paid = state.median_ns(Some(slice)) > Some(slice.from_ns + STRETCH_NS_MIN);
        now.time_ns - rear_ns > FINAL_WITHIN_NS && (has_paid || now.uptime_ns - self.rear_ns.1 > STALLED_NS_MAX)
    }
}

/// Ends the stretch that is being linked so that, at the slowest seat's speed, the next begins ten seconds after it did.
fn plan_skip(state: &State, slice: Slice) -> Option<SliceOrder> {
    let (skips_ns, now_ns, front_ns) = (state.skips_ns(slice)?, state.now.time_ns, front_ns(state, Some(slice))?);
    let began_ns = skips_ns.last()?.end;
    if front_ns + NOTICE_NS < began_ns + STRETCH_NS_MIN {
        return None;
    }
    let (since_ns, earlier_ns) = match skips_ns {
        [.., before, last] => (before.end, last.start - before.end),
        _ => (began_ns, 0),
    };
    let slowness = (now_ns - since_ns.max(slice.opened_ns)) as f64 / (earlier_ns + front_ns - began_ns) as f64;
    let from_ns = front_ns + NOTICE_NS;
    let until_ns = now_ns + ((NOTICE_NS as f64 * slowness) as i64 - HEAD_START_NS).min(SKIP_AHEAD_NS_MAX);
    let is_due = until_ns >= (began_ns + FINAL_WITHIN_NS).clamp(from_ns + SKIP_NS.0, from_ns + SKIP_NS.1);
    is_due.then_some(SliceOrder::Skip { from_ns, until_ns })
}

/// How far the slowest seat has linked.
fn front_ns(state: &State, slice: Option<Slice>) -> Option<i64> {
    state.pacings(slice).filter_map(|(_, it)| it.front_ns).min()
}

impl State {
    /// It holds between two slices too.
    pub fn has_backlog(&self) -> bool {
        self.slice().is_some() || is_behind(self, None)
    }
}

fn is_behind(state: &State, slice: Option<Slice>) -> bool {
    let (behind, active) = state.pacings(slice).fold((0, 0), |sums, (_, it)| (sums.0 + it.behind, sums.1 + it.active));
    // Most traces pass through every seat, so one that is behind as a whole holds them all up.
    let is_swamped = |(_, it): (_, &Pacing)| it.behind >= SWAMPED_HOSTS_MIN && 2 * it.behind > it.active;
    behind > 0 && behind * BEHIND_ONE_IN >= active || state.pacings(slice).any(is_swamped)
}

/// Once an agent has shipped into the slice, only the express lane sees how far.
fn is_an_agent_nearly_back(state: &State, slice: Slice) -> bool {
    let is_catching_up =
        |it: &&Backlog| it.is_awaited && matches!(it.cause, Cause::Agent | Cause::Lateness | Cause::FormerLateness);
    let within = state.backlogs(Some(slice)).filter(|it| it.front_ns > slice.from_ns);
    let mut agents = state.backlogs(None).chain(within).filter(is_catching_up);
    agents.any(|it| NEARLY_BACK_NS.contains(&state.now.time_ns.saturating_sub(it.front_ns)))
}
