//! Decides when the present is linked ahead of a backlog.
//!
//! A live window stays open until the backlog pipeline reaches it. In an overload its own pipeline falls behind too,
//! and skips to the present. So the first part of every ten seconds is whole and in time, and the rest is deferred.

use std::ops::Range;

use reqpath_platform::Pressure;
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS};

use crate::{Backlog, Cause, LiveWindow, LiveWindowOrder, Pacing, State};

/// Requests that straddle the start of a live window wait for the backlog, so a few hosts' trouble must not open one.
const BEHIND_ONE_IN: u32 = 5;
/// Fewer soon ship their whole backlogs, since the others hold theirs back.
const STRANDED_ONE_IN: u32 = 20;
/// Fewer on one worker may be behind through their own fault.
const SWAMPED_HOSTS_MIN: u32 = 5;
/// A short backlog is gone by then.
const OPEN_AFTER_NS: i64 = 1500 * MILLISECOND_NS;
/// Long enough for every worker to have sent a heartbeat twice.
const CLOSE_AFTER_NS: i64 = 600 * MILLISECOND_NS;
/// An agent that is this far behind misses the deadlines of traces that can still be in time, so the backlog pipeline
/// would part them as soon as it had them. If that agent is catching up, a live window stays open for up to this long
/// for it to pass.
const NEARLY_BACK_NS: Range<i64> = 6500 * MILLISECOND_NS..FINAL_WITHIN_NS + 2 * SECOND_NS;
const LINGER_NS: i64 = 4 * SECOND_NS;
/// When a live window closes, the present waits for the backlog pipeline to pass through it. A longer one is shortened
/// first.
const CLOSED_LIVE_WINDOW_NS_MAX: i64 = 15 * SECOND_NS;
/// A live window that takes over from another begins early enough to finish the traces that were under way.
const OVERLAP_NS: i64 = 8 * SECOND_NS;
/// A skip's edges are linked twice, so however great the overload the pipeline first gets this far.
const STRETCH_NS_MIN: i64 = 2 * SECOND_NS;
/// A skip begins this far ahead of the slowest worker, so that few hosts have passed it.
const NOTICE_NS: i64 = 5 * SECOND_NS / 4;
/// A skip ends this long before the pipeline should reach it, so that it has work at once.
const HEAD_START_NS: i64 = 5 * SECOND_NS / 4;
/// A shorter skip hardly pays for its edges. Before a longer one, the pipeline would be too far behind for its traces
/// to be in time.
const SKIP_NS: (i64, i64) = (2 * SECOND_NS, 6250 * MILLISECOND_NS);
/// An overload may end at any time, and the present must be seen soon after.
const SKIP_AHEAD_NS_MAX: i64 = 4 * SECOND_NS;
/// A live pipeline that has stood still for this long is begun afresh, however little it has done.
const STALLED_NS_MAX: i64 = 6 * SECOND_NS;
/// A second pipeline holds as much memory as the first, and frees no log object. Once memory or the disks have run short,
/// the backlog pipeline is alone for this long.
const ONE_PIPELINE_NS: i64 = 15 * SECOND_NS;

#[derive(Default)]
pub(super) struct LiveWindows {
    /// In uptime.
    one_pipeline_until_ns: i64,
    /// The open live window, whether the backlog pipeline is behind, and the uptime since which both have been so.
    seen: Option<(Option<LiveWindow>, bool, i64)>,
    /// How far the backlog pipeline was behind then.
    lag_ns: Option<i64>,
    /// Where the slowest worker's middle host is in the live pipeline, and since which uptime.
    rear_ns: (i64, i64),
    /// The live pipeline has fallen behind too, and has not had time to spare since.
    is_overloaded: bool,
}

impl LiveWindows {
    /// A live window has no use for the present of an agent that began to ship it ahead later, so it goes by the last
    /// of those.
    pub fn order(&mut self, state: &State) -> Option<LiveWindowOrder> {
        if state.memory_pressure() >= Pressure::Critical || state.is_short_of_room() {
            *self =
                LiveWindows { one_pipeline_until_ns: state.now.uptime_ns + ONE_PIPELINE_NS, ..LiveWindows::default() };
        }
        if state.now.uptime_ns < self.one_pipeline_until_ns {
            return state.live_window().map(|_| LiveWindowOrder::Close);
        }
        let sum = |(hosts, active, ns), (_, it): (_, &Pacing)| {
            (hosts + it.stranded.0, active + it.active, it.stranded.1.max(ns))
        };
        let (stranded, active, ahead_ns) = state.pacings(None).fold((0, 0, i64::MIN), sum);
        let is_too_early = |live_window: LiveWindow| {
            live_window.from_ns < ahead_ns && state.now.time_ns > live_window.opened_ns + OPEN_AFTER_NS
        };
        match self.order_by_lag(state) {
            order if stranded * STRANDED_ONE_IN <= active => order,
            Some(mut order) => {
                if let LiveWindowOrder::Open { from_ns, .. } = &mut order {
                    *from_ns = ahead_ns.max(*from_ns);
                }
                Some(order)
            }
            None => {
                let from_ns = ahead_ns.max(state.now.time_ns - OVERLAP_NS);
                state.live_window().is_some_and(is_too_early).then_some(LiveWindowOrder::Open { from_ns })
            }
        }
    }

    fn order_by_lag(&mut self, state: &State) -> Option<LiveWindowOrder> {
        let (live_window, now) = (state.live_window(), state.now);
        // A second pipeline would only crowd links that are too full for one.
        let is_main_behind = is_behind(state, None) && (live_window.is_some() || !state.are_links_full());
        let was_cut_short = matches!(self.seen, Some((Some(_), was_behind, _)) if was_behind || self.is_overloaded);
        self.seen.take_if(|seen| (seen.0, seen.1) != (live_window, is_main_behind));
        let lag_ns = front_ns(state, None).map(|front_ns| now.time_ns - front_ns);
        self.lag_ns = self.seen.map_or(lag_ns, |_| self.lag_ns);
        let lasted_ns = now.uptime_ns - self.seen.get_or_insert((live_window, is_main_behind, now.uptime_ns)).2;
        if live_window.is_some() {
            self.is_overloaded = is_behind(state, live_window) || self.is_overloaded && state.is_live_short();
        }
        let active: u32 = state.pacings(None).map(|(_, it)| it.active).sum();
        let open = |back_ns| Some(LiveWindowOrder::Open { from_ns: now.time_ns - back_ns });
        // The backlog pipeline keeps what it can still bring in time.
        let is_late = |it: &Backlog| it.is_awaited && it.front_ns < now.time_ns - FINAL_WITHIN_NS;
        match live_window {
            None if was_cut_short => open(if self.is_overloaded { HEAD_START_NS / 2 } else { OVERLAP_NS }),
            None if !is_main_behind || lasted_ns < OPEN_AFTER_NS => None,
            None if state.backlogs(None).any(is_late) => open(OPEN_AFTER_NS),
            None => open(HEAD_START_NS / 2).filter(|_| lag_ns >= self.lag_ns),
            Some(it) if is_behind(state, live_window) && self.is_hopeless(state, it) => open(HEAD_START_NS / 2),
            Some(it) if is_behind(state, live_window) => plan_skip(state, it),
            Some(_) if is_main_behind || self.is_overloaded || lasted_ns < CLOSE_AFTER_NS => None,
            // With no live agent there is no present to keep waiting, and a new live window makes the backlog rest.
            Some(it) if active > 0 && now.time_ns - it.from_ns > CLOSED_LIVE_WINDOW_NS_MAX => open(OVERLAP_NS),
            Some(live_window) if lasted_ns < LINGER_NS && is_an_agent_nearly_back(state, live_window) => None,
            Some(_) => Some(LiveWindowOrder::Close),
        }
    }

    /// Whether a worker can bring nothing in time, and would keep the others waiting until it has reached a skip.
    fn is_hopeless(&mut self, state: &State, live_window: LiveWindow) -> bool {
        let medians_ns = state.pacings(Some(live_window)).filter(|(_, it)| it.hosts > 0).map(|(_, it)| it.median_ns);
        let (Some(rear_ns), now) = (medians_ns.min(), state.now) else { return false };
        if rear_ns != self.rear_ns.0 {
            self.rear_ns = (rear_ns, now.uptime_ns);
        }
        let has_paid = state.median_ns(Some(live_window)) > Some(live_window.from_ns + STRETCH_NS_MIN);
        now.time_ns - rear_ns > FINAL_WITHIN_NS && (has_paid || now.uptime_ns - self.rear_ns.1 > STALLED_NS_MAX)
    }
}

/// Ends the stretch that is being linked so that, at the slowest worker's speed, the next begins ten seconds after it
/// did.
fn plan_skip(state: &State, live_window: LiveWindow) -> Option<LiveWindowOrder> {
    let (skips_ns, now_ns, front_ns) =
        (state.skips_ns(live_window)?, state.now.time_ns, front_ns(state, Some(live_window))?);
    let began_ns = skips_ns.last()?.end;
    if front_ns + NOTICE_NS < began_ns + STRETCH_NS_MIN {
        return None;
    }
    let (since_ns, earlier_ns) = match skips_ns {
        [.., before, last] => (before.end, last.start - before.end),
        _ => (began_ns, 0),
    };
    let slowness = (now_ns - since_ns.max(live_window.opened_ns)) as f64 / (earlier_ns + front_ns - began_ns) as f64;
    let from_ns = front_ns + NOTICE_NS;
    let until_ns = now_ns + ((NOTICE_NS as f64 * slowness) as i64 - HEAD_START_NS).min(SKIP_AHEAD_NS_MAX);
    let is_due = until_ns >= (began_ns + FINAL_WITHIN_NS).clamp(from_ns + SKIP_NS.0, from_ns + SKIP_NS.1);
    is_due.then_some(LiveWindowOrder::Skip { from_ns, until_ns })
}

/// How far the slowest worker has linked.
fn front_ns(state: &State, live_window: Option<LiveWindow>) -> Option<i64> {
    state.pacings(live_window).filter_map(|(_, it)| it.front_ns).min()
}

impl State {
    /// It holds between two live windows too.
    pub fn has_backlog(&self) -> bool {
        self.live_window().is_some() || is_behind(self, None)
    }
}

fn is_behind(state: &State, live_window: Option<LiveWindow>) -> bool {
    let (behind, active) =
        state.pacings(live_window).fold((0, 0), |sums, (_, it)| (sums.0 + it.behind, sums.1 + it.active));
    // Most traces pass through every worker, so one that is behind as a whole holds them all up.
    let is_swamped = |(_, it): (_, &Pacing)| it.behind >= SWAMPED_HOSTS_MIN && 2 * it.behind > it.active;
    behind > 0 && behind * BEHIND_ONE_IN >= active || state.pacings(live_window).any(is_swamped)
}

/// Once an agent has shipped into the live window, only the live pipeline sees how far.
fn is_an_agent_nearly_back(state: &State, live_window: LiveWindow) -> bool {
    let is_catching_up =
        |it: &&Backlog| it.is_awaited && matches!(it.cause, Cause::Agent | Cause::Lateness | Cause::FormerLateness);
    let within = state.backlogs(Some(live_window)).filter(|it| it.front_ns > live_window.from_ns);
    let mut agents = state.backlogs(None).chain(within).filter(is_catching_up);
    agents.any(|it| NEARLY_BACK_NS.contains(&state.now.time_ns.saturating_sub(it.front_ns)))
}
