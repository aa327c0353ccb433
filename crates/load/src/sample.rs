//! Which traces a benchmark checks, and when a reader could first see each.
//!
//! The sample is the traces whose roots began in some windows of time. Since every span is in one trace, wrongly linked
//! or not, their spans are a fair sample of all spans. No seed decides the windows. Most are first asked for just before
//! their deadline and some only after the run, so a cluster gains little by favouring those that it knows of.

use std::cmp::max_by_key;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use futures::{StreamExt, stream};
use rand::seq::IteratorRandom;
use reqpath_api::v1::Selection;
use reqpath_api::{Length, Moment};
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, REQUEST_NS_MAX, SECOND_NS};
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::TrueClock;
use crate::nodes::Nodes;
use crate::queries::{Known, Queries};
use crate::seen::{Asking, Seen, Times};

/// More than any simulated clock is off.
const CLOCK_MARGIN_NS: i64 = SECOND_NS;
/// One window in this many is followed from its start, for the time to a final trace.
const WATCHED_ONE_IN: usize = 3;
/// One window in this many has a second one near it, which is unannounced.
const UNANNOUNCED_ONE_IN: usize = 4;
const FIRST_ASKED_AFTER_NS: i64 = 8 * SECOND_NS;
/// The pause between two questions, up to each age of a window. Beyond 13 s only long requests can still be in time.
const PAUSES_MS: [(i64, i64); 4] = [(3_000, 100), (13_000, PROMPT_PAUSE_MS), (40_000, 1_000), (i64::MAX, 5_000)];
const PROMPT_PAUSE_MS: i64 = 250;
/// Small pages, so that a trace does not wait long for the rest of its page.
const PAGE_SPANS: usize = 20_000;
const LAST_READ_WITHIN: Duration = Duration::from_secs(20);
const READ_AGAIN_WINDOWS: usize = 8;
const READS_AT_ONCE: usize = 8;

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
    pub unreadable: Option<String>,
    /// A question about it got no answer during the run.
    pub was_refused: bool,
    /// It was read to its end once the run was over.
    pub is_closed: bool,
}

impl Sample {
    /// One window in each `every_ns`, which together take up `share` of the time, and the unannounced ones. Those are
    /// read within `drain` of the end, and traces are `kept` only so long.
    pub fn plan(
        during_ns: Range<i64>,
        every_ns: i64,
        share: f64,
        cluster_offset_ns: i64,
        kept: Length,
        drain: Duration,
    ) -> Self {
        let (is_everything, phase) = (share >= 1.0, rand::random_range(..WATCHED_ONE_IN * UNANNOUNCED_ONE_IN));
        let kept_from_ns = during_ns.end + (drain + 3 * LAST_READ_WITHIN).as_nanos() as i64 - kept.0;
        let place = |room_ns: Range<i64>, length_ns: i64, asking| {
            let due_ns = rand::random_range(room_ns.start..=room_ns.end - length_ns);
            Window::new(due_ns + cluster_offset_ns..due_ns + cluster_offset_ns + length_ns, due_ns, asking)
        };
        let mut windows = Vec::new();
        for (from_ns, number) in during_ns.clone().step_by(every_ns as usize).zip(phase..) {
            let until_ns = during_ns.end.min(from_ns + every_ns);
            let length_ns = (((until_ns - from_ns) as f64 * share) as i64).clamp(1, until_ns - from_ns);
            let asking = if number % WATCHED_ONE_IN == 0 { Asking::FromItsStart } else { Asking::BeforeItsDeadline };
            let window = place(from_ns..until_ns, length_ns, asking);
            let room_ns =
                max_by_key(from_ns..window.due_ns, window.due_ns + length_ns..until_ns, |it| it.end - it.start);
            windows.push(window);
            if number % UNANNOUNCED_ONE_IN == 0 && room_ns.end - room_ns.start >= length_ns && from_ns >= kept_from_ns {
                windows.push(place(room_ns, length_ns, Asking::AfterTheRun));
            }
        }
        windows.sort_by_key(|window| window.due_ns);
        if is_everything {
            let last = windows.len() - 1;
            windows[0].times_ns.start -= CLOCK_MARGIN_NS;
            windows[last].times_ns.end += REQUEST_NS_MAX;
        }
        Sample { windows, is_everything }
    }

    /// The window that holds a cluster time.
    pub fn window_at(&self, time_ns: i64) -> Option<&Window> {
        let next = self.windows.get(self.windows.partition_point(|it| it.times_ns.end <= time_ns));
        next.filter(|window| window.times_ns.contains(&time_ns))
    }

    pub fn seen(&self) -> impl Iterator<Item = &Seen> + Clone {
        self.windows.iter().flat_map(|window| &window.seen)
    }

    /// Follows every window until the run is over, and then reads each to its end.
    pub async fn follow(&mut self, nodes: &Nodes, queries: &Queries, clock: TrueClock, is_over: watch::Receiver<bool>) {
        let follow = async |window: &mut Window| {
            let mut is_over = is_over.clone();
            tokio::select! {
                _ = is_over.wait_for(|&is_over| is_over) => {}
                () = window.follow(nodes, queries, clock) => {}
            }
        };
        join_all(self.windows.iter_mut().map(follow)).await;
        let (unannounced, announced): (Vec<_>, _) =
            self.windows.iter_mut().partition(|it| it.asking == Asking::AfterTheRun);
        close(announced, nodes, clock).await;
        // Asking for one before its deadline would announce it.
        sleep(clock.until(unannounced.last().map_or(0, |it| it.due_ns + FINAL_WITHIN_NS + CLOCK_MARGIN_NS))).await;
        close(unannounced, nodes, clock).await;
    }

    /// Exports some windows once more, and counts their traces that have changed or gone. Traces are `kept` this long.
    pub async fn read_again(&self, nodes: &Nodes, clock: TrueClock, kept: Length) -> Result<u64> {
        let count_changes = async |window: &Window| {
            let mut again = Window::new(window.times_ns.clone(), window.due_ns, Asking::AfterTheRun);
            again.catch_up(nodes, clock, 0).await?;
            let now: FxHashSet<_> = again.seen.iter().map(|seen| &seen.outline).collect();
            anyhow::Ok(window.seen.iter().filter(|seen| !now.contains(&seen.outline)).count() as u64)
        };
        let kept_from_ns = clock.now_ns() - kept.0 + LAST_READ_WITHIN.as_nanos() as i64;
        let recent = self.windows.iter().filter(|window| window.due_ns >= kept_from_ns);
        let chosen = recent.choose_multiple(&mut rand::rng(), READ_AGAIN_WINDOWS);
        timeout(LAST_READ_WITHIN, join_all(chosen.into_iter().map(count_changes))).await?.into_iter().sum()
    }
}

/// Reads each to its end.
async fn close(windows: Vec<&mut Window>, nodes: &Nodes, clock: TrueClock) {
    let close = async |window: &mut Window| {
        while window.catch_up(nodes, clock, 0).await.is_err() {
            sleep(Duration::from_secs(1)).await;
        }
        window.is_closed = true;
    };
    let _ = timeout(LAST_READ_WITHIN, stream::iter(windows).for_each_concurrent(READS_AT_ONCE, close)).await;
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
            let answer = self.catch_up(nodes, clock, (slept_ms - PROMPT_PAUSE_MS).max(0) * MILLISECOND_NS).await;
            self.was_refused |= answer.is_err();
            queries.exports.add(clock.now_ns() - asked_ns);
            queries.learn(&self.seen[known..], |seen| Known::Sampled(seen.outline.clone()));
            let age_ms = (asked_ns - self.due_ns) / MILLISECOND_NS;
            let (_, pause_ms) = PAUSES_MS.into_iter().find(|&(until_ms, _)| age_ms < until_ms).expect("one is endless");
            let pause = clock.until(asked_ns + pause_ms * MILLISECOND_NS);
            slept_ms = pause.as_millis() as i64;
            sleep(pause).await;
        }
    }

    /// It may be dropped at any time, and loses nothing.
    async fn catch_up(&mut self, nodes: &Nodes, clock: TrueClock, overslept_ns: i64) -> Result<()> {
        let [since, until] = [self.times_ns.start, self.times_ns.end].map(|ns| Some(Moment::UnixNs(ns)));
        // Every simulated root meets this. With no condition, a node fetches whole segments to pick these few from.
        let min_duration = Some(Length(0));
        loop {
            let (after, asked_ns) = (self.cursor.clone(), clock.now_ns());
            let page = nodes
                .export(&Selection {
                    since,
                    until,
                    min_duration,
                    after,
                    limit: Some(PAGE_SPANS),
                    ..Selection::default()
                })
                .await?;
            let (absent_ns, answered_ns, asking) = (self.caught_up_ns, clock.now_ns(), self.asking);
            let times = Times { absent_ns, answered_ns, visible_ns: answered_ns - overslept_ns, asking };
            let read = move || (Vec::from_iter(page.traces().map(|trace| anyhow::Ok(Seen::new(&trace?, times)))), page);
            let (traces, page) = spawn_blocking(read).await?;
            for trace in traces {
                match trace {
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
