//! Which traces a benchmark checks, and when a reader could first see each.
//!
//! The sample is the traces whose roots began in some windows of time. Since every span is in one trace, wrongly linked
//! or not, their spans are a fair sample of all spans. No seed decides the windows.
//!
//! A run has two samples. One is watched while the load is on, for time. Asking for a window tells the cluster of it, so
//! the answers themselves are judged by another, which is read only after the run.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, stream};
use reqpath_api::v1::Selection;
use reqpath_api::{Length, Moment};
use reqpath_records::{MILLISECOND_NS, REQUEST_NS_MAX, SECOND_NS};
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::TrueClock;
use crate::meters::Delays;
use crate::nodes::Nodes;
use crate::queries::{Known, Queries};
use crate::rogue;
use crate::seen::{Asking, Seen, Times};

/// More than any simulated clock is off.
pub const CLOCK_MARGIN_NS: i64 = SECOND_NS;
/// One window in this many is followed from its start, for the time to a final trace.
const WATCHED_ONE_IN: usize = 3;
const FIRST_ASKED_AFTER_NS: i64 = 8 * SECOND_NS;
/// The pause between two questions, up to each age of a window. Beyond 13 s only long requests can still be in time.
const PAUSES_MS: [(i64, i64); 4] = [(3_000, 100), (13_000, PROMPT_PAUSE_MS), (40_000, 1_000), (i64::MAX, 5_000)];
const PROMPT_PAUSE_MS: i64 = 250;
/// Small pages, so that a trace does not wait long for the rest of its page.
const PAGE_SPANS: usize = 20_000;
const LAST_PAGE_SPANS: usize = 50_000;
const LAST_READ_WITHIN: Duration = Duration::from_secs(60);
const READS_AT_ONCE: usize = 16;

pub struct Sample {
    pub windows: Vec<Window>,
    /// The windows leave no gap.
    pub is_everything: bool,
}

pub struct Window {
    /// In cluster time.
    pub times_ns: Range<i64>,
    /// Its true start, if the clocks agree as they did when it was planned.
    due_ns: i64,
    asking: Asking,
    cursor: Option<String>,
    caught_up_ns: Option<i64>,
    pub seen: Vec<Seen>,
    /// Why a page could not be read, the last time that this happened.
    unreadable: Option<String>,
    /// A question about it got no answer during the run.
    was_refused: bool,
    /// It was read to its end once the run was over.
    is_closed: bool,
}

/// One window at a random place in each `every_ns`, which together take up `share` of the time.
#[derive(Clone, Copy)]
pub struct Spacing {
    pub every_ns: i64,
    pub share: f64,
}

impl Sample {
    /// `times_ns` are in cluster time. Like the windows, they are whole milliseconds, as a search's hits are.
    pub fn draw(times_ns: Range<i64>, spacing: Spacing, cluster_offset_ns: i64, is_watched: bool) -> Self {
        let (is_everything, phase) = (spacing.share >= 1.0, rand::random_range(..WATCHED_ONE_IN));
        let mut windows = Vec::new();
        for (from_ns, number) in times_ns.clone().step_by(spacing.every_ns as usize).zip(phase..) {
            let room_ms = (times_ns.end - from_ns).min(spacing.every_ns) / MILLISECOND_NS;
            let length_ms = ((room_ms as f64 * spacing.share).round() as i64).clamp(1, room_ms);
            let start_ns = from_ns + rand::random_range(0..=room_ms - length_ms) * MILLISECOND_NS;
            let asking = match number % WATCHED_ONE_IN {
                _ if !is_watched => Asking::AfterTheRun,
                0 => Asking::FromItsStart,
                _ => Asking::BeforeItsDeadline,
            };
            windows.push(Window::new(
                start_ns..start_ns + length_ms * MILLISECOND_NS,
                start_ns - cluster_offset_ns,
                asking,
            ));
        }
        if let Some(last) = windows.len().checked_sub(1).filter(|_| is_everything) {
            windows[0].times_ns.start -= CLOCK_MARGIN_NS;
            windows[last].times_ns.end += REQUEST_NS_MAX;
        }
        Sample { windows, is_everything }
    }

    /// Whether a window holds this cluster time.
    pub fn covers(&self, time_ns: i64) -> bool {
        self.number_at(time_ns).is_some()
    }

    pub fn number_at(&self, time_ns: i64) -> Option<usize> {
        let number = self.windows.partition_point(|it| it.times_ns.end <= time_ns);
        self.windows.get(number)?.times_ns.contains(&time_ns).then_some(number)
    }

    pub fn seen(&self) -> impl Iterator<Item = &Seen> + Clone {
        self.windows.iter().flat_map(|window| &window.seen)
    }

    /// Follows every window until the run is over.
    pub async fn follow(&mut self, nodes: &Nodes, queries: &Queries, clock: TrueClock, is_over: watch::Receiver<bool>) {
        let follow = async |window: &mut Window| {
            let mut is_over = is_over.clone();
            tokio::select! {
                _ = is_over.wait_for(|&is_over| is_over) => {}
                () = window.follow(nodes, queries, clock) => {}
            }
        };
        join_all(self.windows.iter_mut().map(follow)).await;
    }

    /// Reads each window to its end.
    pub async fn close(&mut self, nodes: &Nodes, clock: TrueClock) {
        let close = async |window: &mut Window| {
            while window.catch_up(nodes, clock, 0, &Delays::default()).await.is_err() {
                sleep(Duration::from_secs(1)).await;
            }
            window.is_closed = true;
        };
        let _ =
            timeout(LAST_READ_WITHIN, stream::iter(&mut self.windows).for_each_concurrent(READS_AT_ONCE, close)).await;
    }

    pub fn was_read(&self) -> bool {
        self.windows.iter().all(|window| window.is_closed)
    }

    pub fn troubles(&self) -> impl Iterator<Item = String> {
        let was_refused = !self.was_read() || self.windows.iter().any(|window| window.was_refused);
        let unreadable = self.windows.iter().find_map(|window| window.unreadable.as_ref());
        let unreadable = unreadable.map(|cause| format!("a trace cannot be read: {cause}"));
        was_refused.then(|| "an export got no answer".into()).into_iter().chain(unreadable)
    }

    /// How many of its traces a `later` sample should have too, and lacks or has changed.
    pub fn changes_in(&self, later: &Sample) -> u64 {
        let now: FxHashSet<_> = later.seen().map(|seen| &seen.outline).collect();
        let both = self.seen().map(|seen| &seen.outline).filter(|it| later.covers(it.hit.start_ns()));
        both.filter(|outline| !now.contains(outline)).count() as u64
    }
}

impl Window {
    fn new(times_ns: Range<i64>, due_ns: i64, asking: Asking) -> Self {
        let (cursor, caught_up_ns, seen, unreadable, was_refused, is_closed) = Default::default();
        Window { times_ns, due_ns, asking, cursor, caught_up_ns, seen, unreadable, was_refused, is_closed }
    }

    async fn follow(&mut self, nodes: &Nodes, queries: &Queries, clock: TrueClock) {
        let after_ns = match self.asking {
            Asking::FromItsStart => 0,
            Asking::BeforeItsDeadline => FIRST_ASKED_AFTER_NS,
            Asking::AfterTheRun => return,
        };
        sleep(clock.until(self.due_ns + after_ns)).await;
        let mut slept_ms = 0;
        loop {
            let (known, asked_ns) = (self.seen.len(), clock.now_ns());
            let overslept_ns = (slept_ms - PROMPT_PAUSE_MS).max(0) * MILLISECOND_NS;
            self.was_refused |= self.catch_up(nodes, clock, overslept_ns, &queries.exports).await.is_err();
            queries.learn(&self.seen[known..], |seen| Known::Sampled(seen.outline.clone()));
            let age_ms = (asked_ns - self.due_ns) / MILLISECOND_NS;
            let (_, pause_ms) = PAUSES_MS.into_iter().find(|&(until_ms, _)| age_ms < until_ms).expect("one is endless");
            let pause = clock.until(asked_ns + pause_ms * MILLISECOND_NS);
            slept_ms = pause.as_millis() as i64;
            sleep(pause).await;
        }
    }

    /// It may be dropped at any time, and loses nothing.
    async fn catch_up(&mut self, nodes: &Nodes, clock: TrueClock, overslept_ns: i64, delays: &Delays) -> Result<()> {
        let [since, until] = [self.times_ns.start, self.times_ns.end].map(|ns| Some(Moment::UnixNs(ns)));
        // Every simulated root meets this. With no condition, a node fetches whole segments to pick these few from.
        let min_duration = Some(Length(0));
        loop {
            let (after, asked_ns) = (self.cursor.clone(), clock.now_ns());
            let limit = Some(if self.asking == Asking::AfterTheRun { LAST_PAGE_SPANS } else { PAGE_SPANS });
            let page =
                nodes.export(&Selection { since, until, min_duration, after, limit, ..Selection::default() }).await;
            delays.add(clock.now_ns() - asked_ns);
            let page = page?;
            let (absent_ns, answered_ns, asking) = (self.caught_up_ns, clock.now_ns(), self.asking);
            let times = Times { absent_ns, answered_ns, visible_ns: answered_ns - overslept_ns, asking };
            let read = move || (Vec::from_iter(page.traces().map(|trace| anyhow::Ok(Seen::new(&trace?, times)))), page);
            let (traces, page) = spawn_blocking(read).await?;
            for trace in traces {
                match trace {
                    Ok(seen) if rogue::owns(&seen.outline.hit) => {}
                    Ok(seen) => self.seen.push(seen),
                    Err(cause) => self.unreadable = Some(cause.to_string()),
                }
            }
            self.cursor = Some(page.next);
            if page.caught_up {
                self.caught_up_ns = Some(asked_ns);
                return Ok(());
            }
        }
    }
}
