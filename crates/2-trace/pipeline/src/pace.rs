//! What each host costs, and what follows for one that costs too much.
//!
//! A host gives up work if its one thread cannot keep up with it. All hosts give up a little when their node is short
//! of time.

use std::time::Duration;

use reqpath_records::{Batch, MILLISECOND_NS};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// A backlog up to this is one long step. It absorbs bursts, and still leaves traces on time.
const HARMLESS_BACKLOG_NS: i64 = 1250 * MILLISECOND_NS;
/// The share of its thread that a host which is behind aims at: less as its backlog grows, to work it off in this time.
const LOAD_AIMS: (f32, f32) = (0.45, 0.7);
const CATCH_UP_NS: f32 = 5e9;
const EFFORT_MIN: f32 = 0.2;
/// The most that one step changes a host's effort by.
const CUT_FACTOR: f32 = 0.6;
const RISE_FACTOR: f32 = 1.25;
/// A first step cannot be cut short and its cost is unknown, so one of this many spans is taken with less effort.
const FIRST_STEP_SPANS_MAX: u64 = 20_000;
const FIRST_STEP_EFFORT: f32 = 0.4;
const BATCH_NS: i64 = 250 * MILLISECOND_NS;
/// Costs are means over about this much of a host's traffic.
const MEMORY_NS: f32 = 2e9;
/// What a span costs its host's owner besides its linking, and what it costs the owner of its trace's root, which lays it
/// out, encodes it and writes it.
const OTHER_COST_NS: f32 = 2_000.0;
const SEALING_COST_NS: f32 = 3_000.0;
/// A host that computes for this much of its traffic's time is behind through no fault of its node.
const HOT_LOAD_MIN: f32 = 0.6;
/// Other hosts wait for a thread while a step lasts. One batch is a step, however long it takes.
const STEP_COST_NS_MAX: f32 = 1e8;

/// While a node hurries, its hosts have at most this effort, which about halves their cost for 0.2 points of links.
const HURRIED_EFFORT: f32 = 0.5;
/// It hurries when most hosts have waited this long for a thread, or when linking keeps this share of its cores busy.
const QUEUED_NS_MAX: i64 = 500 * MILLISECOND_NS;
const BUSY_SHARE_MAX: f32 = 0.5;
const BUSY_WINDOW: Duration = Duration::from_millis(500);
/// Hurrying relieves the node, which must not end it at once.
const HURRY_FOR: Duration = Duration::from_secs(5);

/// Whether the node as a whole is short of time. The cheaper way of linking takes a second or two to start, so it is
/// taken before traces are late.
pub(crate) struct Hurry {
    window: (Instant, Duration),
    until: Instant,
}

impl Hurry {
    /// `busy` is the time spent in linking so far, as a mean over the cores.
    pub fn new(now: Instant, busy: Duration) -> Self {
        Hurry { window: (now, busy), until: now }
    }

    /// The most effort for any host, given how far each of those that wait for a thread is behind, in order.
    pub fn effort_max(&mut self, now: Instant, busy: Duration, backlogs_ns: &[i64], cores: usize) -> f32 {
        let mut is_short = backlogs_ns.len() > 2 * cores && backlogs_ns[backlogs_ns.len() / 2] > QUEUED_NS_MAX;
        if now - self.window.0 >= BUSY_WINDOW {
            let (began, before) = std::mem::replace(&mut self.window, (now, busy));
            is_short |= (busy - before).div_duration_f32(now - began) > BUSY_SHARE_MAX;
        }
        if is_short {
            self.until = now + HURRY_FOR;
        }
        if now < self.until { HURRIED_EFFORT } else { 1.0 }
    }
}

/// What one step took.
#[derive(Default)]
pub(crate) struct Effort {
    share: f32,
    spans: usize,
    covered_ns: i64,
    /// Wall time, so that a core which is shared or slow counts as such.
    pub took: Duration,
    /// The part of that in which its thread had a core.
    pub computed: Duration,
}

impl Effort {
    pub fn over(batches: &[Batch], share: f32) -> Self {
        let ends = batches.first().zip(batches.last());
        let moved_ns = ends.map_or(0, |(first, last)| last.watermark_ns.saturating_sub(first.watermark_ns));
        // The batches of a host that has split them cover less than the usual time each.
        let first_ns = moved_ns.checked_div(batches.len() as i64 - 1).map_or(BATCH_NS, |each| each.clamp(1, BATCH_NS));
        let spans = batches.iter().map(|batch| batch.spans.len() + batch.open.len()).sum();
        Effort { share, spans, covered_ns: moved_ns.max(0).saturating_add(first_ns), ..Effort::default() }
    }

    /// For a step that left out what earlier owners had linked, and so would make its host seem cheap.
    pub fn of_part(self, taken: usize, all: usize) -> Self {
        let share = if taken < all { taken as f64 / all as f64 } else { 1.0 };
        Effort { covered_ns: (self.covered_ns as f64 * share) as i64, ..self }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Pace {
    /// The share of its usual work that its last step could do.
    effort: f32,
    /// Sums that fade.
    took_ns: f32,
    computed_ns: f32,
    spans: f32,
    covered_ns: f32,
    /// In the traces that began on this host.
    sealed_spans: f32,
}

impl Default for Pace {
    fn default() -> Self {
        Pace { effort: 1.0, took_ns: 0.0, computed_ns: 0.0, spans: 0.0, covered_ns: 0.0, sealed_spans: 0.0 }
    }
}

impl Pace {
    pub fn note(&mut self, Effort { share, spans, covered_ns, took, computed }: Effort) {
        let kept = (-(covered_ns as f32) / MEMORY_NS).exp();
        self.effort = share;
        self.took_ns = self.took_ns * kept + took.as_nanos() as f32;
        self.computed_ns = self.computed_ns * kept + computed.as_nanos() as f32;
        self.spans = self.spans * kept + spans as f32;
        self.covered_ns = self.covered_ns * kept + covered_ns as f32;
        self.sealed_spans *= kept;
    }

    /// For a trace whose root is on this host.
    pub fn note_sealed(&mut self, spans: usize) {
        self.sealed_spans += spans as f32;
    }

    /// How many cores the host's traffic keeps busy, in all stages.
    pub fn cores(&self) -> f32 {
        (self.took_ns + self.spans * OTHER_COST_NS + self.sealed_spans * SEALING_COST_NS)
            / self.covered_ns.max(BATCH_NS as f32)
    }

    /// The share of one thread that its linking takes.
    fn load(&self) -> f32 {
        self.took_ns / self.covered_ns.max(BATCH_NS as f32)
    }

    pub fn is_hot(&self) -> bool {
        self.computed_ns > HOT_LOAD_MIN * self.covered_ns.max(BATCH_NS as f32)
    }

    pub fn spans_per_s(&self) -> f32 {
        self.spans * 1e9 / self.covered_ns.max(BATCH_NS as f32)
    }

    pub fn fills_a_step(&self, spans: u64) -> bool {
        spans as f32 * self.took_ns > STEP_COST_NS_MAX * self.spans.max(1000.0)
    }

    pub fn effort_max(&self, spans: u64) -> f32 {
        if self.covered_ns == 0.0 && spans > FIRST_STEP_SPANS_MAX { FIRST_STEP_EFFORT } else { 1.0 }
    }

    /// For a step whose first batch is this far behind what has been shipped.
    pub fn effort(&self, backlog_ns: i64) -> f32 {
        let load = self.load();
        let factor_min = if backlog_ns > HARMLESS_BACKLOG_NS { CUT_FACTOR } else { 1.0 };
        let aim = (1.0 - backlog_ns as f32 / CATCH_UP_NS).clamp(LOAD_AIMS.0, LOAD_AIMS.1);
        (self.effort * (aim / load).clamp(factor_min, RISE_FACTOR)).clamp(EFFORT_MIN, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use reqpath_records::SECOND_NS;

    use super::*;

    /// Gives the least effort and the last backlog of a host whose load is in proportion to its effort.
    fn run(pace: &mut Pace, full_load: f32, mut backlog_s: f32, steps: usize) -> (f32, f32) {
        let mut least = 1f32;
        for _ in 0..steps {
            let (share, covered_s) = (pace.effort((backlog_s * 1e9) as i64), backlog_s.min(1.0));
            let took = Duration::from_secs_f32(covered_s * full_load * share);
            pace.note(Effort { share, spans: 0, covered_ns: (covered_s * 1e9) as i64, took, computed: took });
            (least, backlog_s) = (least.min(share), (backlog_s - covered_s + took.as_secs_f32()).max(0.5));
        }
        (least, backlog_s)
    }

    /// Runs 40 hosts on 4 threads for a minute, oldest batch first, with a cost in proportion to their effort. At full
    /// effort they would keep `load` of the threads busy. Gives the least effort, and the worst backlog of the last 20 s.
    fn run_node((load, backlog_s): (f64, i64)) -> (f32, f64) {
        const CORES: usize = 4;
        let (start, mut hosts) =
            (Instant::now(), Vec::from_iter((0..40).map(|_| (Pace::default(), -backlog_s * SECOND_NS, 0))));
        let (mut hurry, mut running) = (Hurry::new(start, Duration::ZERO), Vec::<(i64, Duration)>::new());
        let (mut busy, mut least, mut worst_ns) = (Duration::ZERO, 1f32, 0);
        for now_ns in (0..60_000).map(|it| it * MILLISECOND_NS) {
            busy += running.extract_if(.., |it| it.0 <= now_ns).map(|(_, took)| took / CORES as u32).sum::<Duration>();
            let is_due =
                |(_, linked_ns, free_ns): &&mut (Pace, i64, i64)| (linked_ns + BATCH_NS).max(*free_ns) <= now_ns;
            let mut due = Vec::from_iter(hosts.iter_mut().filter(is_due));
            due.sort_by_key(|(_, linked_ns, _)| *linked_ns);
            let backlogs_ns = Vec::from_iter(due.iter().map(|(_, linked_ns, _)| now_ns - linked_ns - BATCH_NS));
            let effort_max = hurry.effort_max(start + Duration::from_nanos(now_ns as u64), busy, &backlogs_ns, CORES);
            for ((pace, linked_ns, free_ns), backlog_ns) in due.into_iter().zip(backlogs_ns).take(CORES - running.len())
            {
                let share = pace.effort(backlog_ns).min(effort_max);
                let covered_ns = ((backlog_ns / BATCH_NS + 1) * BATCH_NS).min(SECOND_NS);
                let took =
                    Duration::from_nanos(covered_ns as u64).mul_f64(load * f64::from(share) * CORES as f64 / 40.0);
                pace.note(Effort { share, spans: 0, covered_ns, took, computed: took });
                (*linked_ns, *free_ns) = (*linked_ns + covered_ns, now_ns + took.as_nanos() as i64);
                running.push((*free_ns, took));
                least = least.min(share);
                worst_ns = if now_ns > 40 * SECOND_NS { worst_ns.max(backlog_ns) } else { 0 };
            }
        }
        (least, worst_ns as f64 / 1e9)
    }

    #[test]
    fn every_host_gives_up_work_when_the_cores_are_too_few_and_only_then() {
        let [calm, short @ ..] = [(0.4, 0), (1.0, 0), (1.5, 0), (0.4, 5), (1.5, 5)].map(run_node);
        assert!(calm.0 == 1.0 && calm.1 < 0.5, "{calm:?}");
        assert!(short.iter().all(|&(least, backlog_s)| (0.5..0.6).contains(&least) && backlog_s < 1.5), "{short:?}");
    }

    #[test]
    fn a_node_hurries_while_it_is_busy_or_hosts_queue_and_a_little_longer() {
        let (start, seconds) = (Instant::now(), Duration::from_secs_f32);
        let mut hurry = Hurry::new(start, Duration::ZERO);
        let mut at = |time_s, busy_s, backlogs_ns: &[i64]| {
            hurry.effort_max(start + seconds(time_s), seconds(busy_s), backlogs_ns, 2)
        };
        assert_eq!([at(1.0, 0.4, &[9 * SECOND_NS, 0, 0, 0, 0]), at(2.0, 1.2, &[])], [1.0, HURRIED_EFFORT]);
        assert_eq!([at(6.0, 1.3, &[]), at(8.0, 1.4, &[]), at(9.0, 1.5, &[SECOND_NS; 5])], [0.5, 1.0, 0.5]);
    }

    #[test]
    fn a_host_with_time_to_spare_catches_up_at_full_effort() {
        assert_eq!(run(&mut Pace::default(), 0.4, 4.0, 10), (1.0, 0.5));
    }

    #[test]
    fn a_moved_host_with_a_long_first_step_is_back_at_full_effort_five_steps_later() {
        let mut pace = Pace::default();
        let share = pace.effort_max(FIRST_STEP_SPANS_MAX + 1);
        assert!(share < 0.5 && pace.effort_max(FIRST_STEP_SPANS_MAX) == 1.0);
        pace.note(Effort {
            share,
            spans: 0,
            covered_ns: SECOND_NS,
            took: Duration::from_secs_f32(0.4 * share),
            ..Effort::default()
        });
        run(&mut pace, 0.4, 3.0, 5);
        assert_eq!((pace.effort, pace.effort_max(u64::MAX)), (1.0, 1.0));
    }

    #[test]
    fn a_host_that_just_fits_its_thread_keeps_its_effort() {
        assert_eq!(run(&mut Pace::default(), 0.95, 0.5, 50), (1.0, 0.5));
    }

    #[test]
    fn a_host_that_overloads_its_thread_gives_up_work_until_that_is_over() {
        let mut pace = Pace::default();
        let (least, backlog_s) = run(&mut pace, 1.5, 0.5, 50);
        assert!((0.35..0.67).contains(&least) && backlog_s < 1.5, "{least} {backlog_s}");
        run(&mut pace, 0.3, 0.5, 5);
        assert_eq!(pace.effort, 1.0);
    }
}
