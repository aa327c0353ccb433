//! Runs each host's linker whenever it has a batch and the credit for it, in short steps and the earliest deadline first.

#[cfg(test)]
mod flow_tests;
#[cfg(test)]
mod skip_tests;
#[cfg(test)]
pub(crate) mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqpath_catalog::{Backlog, HostPartition, Pacing, State};
use reqpath_platform::Pressure;
use reqpath_records::{FINAL_WITHIN_NS, Name, SECOND_NS};
use tokio::time::{Instant, timeout};

use crate::host_states::Stored;
use crate::linking::announce::{Announcement, WORKER_SPANS_MAX};
use crate::linking::credit::{Credit, Grant, WINDOW_NS};
use crate::linking::job::{self, Done, Job};
use crate::linking::{Host, HostStates, Moment, Retelling, backlog, horizon, ready_to_leave, skips, survivors};
use crate::pace::Hurry;
use crate::pipeline::{Input, Pipeline};

const TURN_INTERVAL_MAX: Duration = Duration::from_millis(50);
/// Waking a thread costs as much as linking a few spans, so small hosts share a task. The other pipeline waits while
/// one lasts, so within these bounds it has a tenth of a second of the worker's traffic.
const TASK_SPANS: (u64, u64) = (200, 2_000);
const TASK_HOSTS_MAX: usize = 64;
const UNACCEPTED_FRAGMENTS_PER_CORE_MAX: usize = 100_000;
/// A worker whose middle host has waited this long is short of time as a whole.
const SHORT_DELAY_NS: i64 = 3 * SECOND_NS / 4;
/// How far a worker's live pipeline may be ahead of one that is short of time. It is more than a step.
const LIVE_LEAD_NS_MAX: i64 = 3 * SECOND_NS / 2;
/// Each waiting batch takes room in the host states and in every checkpoint. A worker's hosts share this many, and each
/// gets between about 8 and 40 minutes' worth. The rest waits in the agents' spools.
const QUEUED_BATCHES: (usize, [usize; 2]) = (400_000, [2_000, 10_000]);

/// What the catalog says of this pipeline on all workers.
struct Others {
    median_ns: Option<i64>,
    shipped_ns: Option<i64>,
    /// Leaving out this worker's, of which it has `told` instead.
    fronts_ns: Vec<i64>,
    told: Pacing,
    is_live_short: bool,
    is_overloaded: bool,
    is_fleet_cut_off: bool,
    reach_ns_max: i64,
    skipped_ns: i64,
    /// If every worker knows of them. Any other's assembler would take what is skipped for absent.
    agreed_skips_ns: Option<Vec<Range<i64>>>,
    only_ns: Option<Vec<Range<i64>>>,
}

impl Others {
    fn read(pipeline: &Pipeline) -> Self {
        pipeline.context.catalog.read(|state| {
            let pacings = state.pacings(pipeline.live_window);
            let own = |live_window| {
                state
                    .pacings(live_window)
                    .find(|&(worker_id, _)| worker_id == pipeline.worker_id)
                    .map(|(_, pacing)| pacing)
            };
            let last_ns =
                pacings.clone().filter(|(_, it)| it.delay_ns > SHORT_DELAY_NS).map(|(_, it)| it.median_ns).min();
            let skips_ns = pipeline.skips_ns(state);
            let skipped_ns = skips_ns.and_then(<[_]>::last).map_or(0, |skip| skip.end);
            let knowing = pacings.clone().filter(|(_, it)| it.skipped_ns == skipped_ns).count();
            Others {
                skipped_ns,
                agreed_skips_ns: skips_ns.filter(|_| knowing == state.roster.working().count()).map(<[_]>::to_vec),
                only_ns: state.must_split().then(|| state.splits_ns().to_vec()),
                median_ns: state.median_ns(pipeline.live_window),
                shipped_ns: pacings.clone().filter_map(|(_, pacing)| pacing.shipped_ns).max(),
                fronts_ns: pacings
                    .filter(|&(worker_id, _)| worker_id != pipeline.worker_id)
                    .flat_map(|(_, it)| fronts_ns(it))
                    .collect(),
                told: own(pipeline.live_window).cloned().unwrap_or_default(),
                is_live_short: state.is_live_short(),
                is_overloaded: state.is_overloaded(),
                is_fleet_cut_off: pipeline.live_window.is_none() && state.is_fleet_cut_off(),
                reach_ns_max: pipeline
                    .live_window
                    .zip(last_ns)
                    .map_or(i64::MAX, |(it, ns)| it.opened_ns.max(ns) + LIVE_LEAD_NS_MAX),
            }
        })
    }
}

fn fronts_ns(pacing: &Pacing) -> impl Iterator<Item = i64> {
    pacing.backlogs.iter().filter(|backlog| backlog.is_awaited).map(|&Backlog { front_ns, .. }| front_ns)
}

pub(crate) async fn run(pipeline: Arc<Pipeline>) -> Result<()> {
    let (mut running, mut announcing, mut told) = (FuturesUnordered::new(), FuturesUnordered::new(), None);
    let (mut hurry, mut credit) = (Hurry::new(Instant::now(), pipeline.context.busy_times()[0]), Credit::default());
    let mut skips_ns = Vec::from_iter(pipeline.live_window.map(|live_window| i64::MIN..live_window.from_ns));
    loop {
        let (done, announcement): (Vec<Done>, Option<Announcement>) = tokio::select! {
            biased;
            Some(announcement) = announcing.next() => (Vec::new(), Some(announcement)),
            Some(done) = running.next() => (done, None),
            _ = timeout(TURN_INTERVAL_MAX, pipeline.link_now.notified()) => (Vec::new(), None),
        };
        let (others, host_states) = (Others::read(&pipeline), &mut *pipeline.host_states.lock());
        let now = moment(&pipeline, &others);
        host_states.hosts.values_mut().for_each(|host_state| host_state.follow_joining(host_states.view, now));
        done.into_iter().for_each(|done| finish(&pipeline, host_states, done, now));
        announce_again(&pipeline, host_states);
        if let Some(mut announcement) = announcement
            && let Some(host_state) = host_states.hosts.get_mut(&announcement.host)
        {
            let sealed_calls =
                announcement.sealed_calls.extract_if(.., |it| host_state.sealed.contains(it.ordinal)).collect();
            pipeline.tell_assembler(Input::Again { since_view: 0, unfinished: Vec::new(), sealed_calls });
            for former in std::mem::take(&mut announcement.former_clocks) {
                pipeline.tell_assembler(Input::FormerClock(announcement.host, former));
            }
            let mut announced = host_state.finish_announcing(announcement, now);
            announced.iter_mut().for_each(|it| it.progress.tenure = host_states.tenure(it.progress.host));
            pipeline.tell_assembler(Input::Announced(announced));
        }

        let pacing = backlog::survey(host_states, &unloaded_hosts(&pipeline, host_states), others.shipped_ns, now);
        skips_ns = others.agreed_skips_ns.unwrap_or(skips_ns);
        let front_ns = skips::front_ns(host_states, &skips_ns, pacing.median_ns, now);
        let pacing = Pacing { front_ns, skipped_ns: others.skipped_ns, ..pacing };
        let fronts_ns = fronts_ns(&pacing).chain(others.fronts_ns.iter().copied()).collect();
        let spans_per_s = host_states.hosts.values().map(|host_state| host_state.work.pace.spans_per_s()).sum();
        let mut grant = credit.grant(pipeline.held_spans(), spans_per_s, fronts_ns, now);
        grant.only_ns = others.only_ns;
        // Each task first reads its batches, so a few more than the cores keep those busy.
        let room = (pipeline.context.cores() * 3 / 2 + 1).saturating_sub(running.len());
        let taken = credit.taken(|| host_states.hosts.values().map(Host::linking_spans).sum(), now);
        let tasks = choose(&pipeline, host_states, &mut hurry, (&grant, taken), &skips_ns, room);
        running.extend(tasks.into_iter().map(|jobs| job::run(&pipeline.context, jobs)));
        let median_ns = others.median_ns.unwrap_or(if now.is_live_pipeline { now.slowest_ns } else { now.time_ns });
        let announcements = choose_announcements(&pipeline, host_states, &pacing, median_ns, now);
        announcing.extend(announcements.into_iter().map(|announcement| announcement.make(&pipeline.context)));

        let limit_ns = horizon::limit_ns(host_states, others.median_ns, now);
        let limit_ns =
            horizon::untold_ns(&pacing, &others.told).map_or(limit_ns, |ns| limit_ns.min(ns.max(now.slowest_ns)));
        let horizon = horizon::horizon_ns(host_states, limit_ns, now).map(|horizon_ns| (host_states.view, horizon_ns));
        if let Some((_, horizon_ns)) = horizon.filter(|_| std::mem::replace(&mut told, horizon) != horizon) {
            pipeline.flow.lock().horizon_ns = horizon_ns;
            pipeline.tell_assembler(Input::Horizon(horizon_ns));
        }
        publish(&pipeline, host_states, pacing, &others.told, now);
    }
}

fn moment(pipeline: &Pipeline, others: &Others) -> Moment {
    let (catalog, is_live_pipeline) = (&pipeline.context.catalog, pipeline.live_window.is_some());
    let agreed_ns = if is_live_pipeline { i64::MIN } else { catalog.read(|state| state.roster.linked_ns()) };
    let (slowest_ns, stuck_after) = (pipeline.assembled.lock().slowest_ns.max(agreed_ns), pipeline.stuck_after());
    let is_short_of_memory = catalog.read(|state| state.memory_pressure() > Pressure::None);
    let (time_ns, flow) = (catalog.now_ns(), pipeline.flow.lock());
    Moment {
        instant: Instant::now(),
        time_ns,
        read_at: flow.read_at,
        horizon_ns: flow.horizon_ns,
        slowest_ns,
        stuck_after,
        is_live_pipeline,
        gives_way: others.is_live_short && !is_live_pipeline,
        is_overloaded: others.is_overloaded,
        is_fleet_cut_off: others.is_fleet_cut_off,
        is_short_of_memory,
        is_short_of_room: catalog.read(State::is_short_of_room),
        memory: pipeline.context.platform.machine.memory(),
        reach_ns_max: others.reach_ns_max,
    }
}

fn unloaded_hosts(pipeline: &Pipeline, host_states: &HostStates) -> Vec<Name> {
    let is_failing =
        |&host: &Name| host_states.loading.get(&HostPartition::of(host)).is_some_and(|loading| loading.is_failing);
    match host_states.loading.values().any(|loading| loading.is_failing) {
        true => {
            pipeline.context.catalog.read(|state| state.hosts.iter().map(|(host, _)| host).filter(is_failing).collect())
        }
        false => Vec::new(),
    }
}

/// Leaves what the next heartbeat and checkpoint should say, and hastens those if anyone waits for it.
fn publish(pipeline: &Pipeline, host_states: &HostStates, mut pacing: Pacing, told: &Pacing, now: Moment) {
    let has_stayed = |told_ns: i64| fronts_ns(&pacing).any(|ns| ns.abs_diff(told_ns) < WINDOW_NS as u64 / 2);
    if fronts_ns(told).any(|told_ns| told_ns < now.time_ns - FINAL_WITHIN_NS && !has_stayed(told_ns)) {
        pipeline.context.send_heartbeat_now.notify_one();
    }
    let (shared, [least, most]) = QUEUED_BATCHES;
    let queued_max = (shared / host_states.hosts.len().max(1)).clamp(least, most);
    let throttled = host_states
        .hosts
        .iter()
        .filter(|(_, host_state)| host_state.unlinked.len() > queued_max)
        .map(|(&host, _)| host);
    let full = host_states
        .hosts
        .iter()
        .filter(|(_, host_state)| host_state.ahead.as_ref().is_some_and(|it| it.batches.len() > queued_max));
    pacing.held.extend(full.map(|(&host, _)| (Backlog::key(host), true)));
    let flow = &mut *pipeline.flow.lock();
    (flow.pacing, flow.throttled) = (pacing, throttled.collect());
    if !host_states.leaving.is_empty() && ready_to_leave(host_states).next().is_some() {
        pipeline.checkpoint_now.notify_one();
    }
}

/// The jobs to start now, in at most `room` tasks.
fn choose(
    pipeline: &Pipeline,
    host_states: &mut HostStates,
    hurry: &mut Hurry,
    (grant, taken): (&Grant, &mut u64),
    skips_ns: &[Range<i64>],
    room: usize,
) -> Vec<Vec<Job>> {
    let (cores, now) = (pipeline.context.cores(), grant.now);
    let is_backed_up = pipeline.unaccepted_fragments.load(Relaxed) > UNACCEPTED_FRAGMENTS_PER_CORE_MAX * cores;
    if room == 0 || is_backed_up || pipeline.sealing.is_backed_up() {
        return Vec::new();
    }
    let HostStates { hosts, leaving, workers, .. } = host_states;
    let is_leaving = |host| !leaving.is_empty() && leaving.contains(&HostPartition::of(host));
    let spans_per_s: f32 = hosts.values().map(|host_state| host_state.work.pace.spans_per_s()).sum();
    let task_spans = (spans_per_s as u64 / 10).clamp(TASK_SPANS.0, TASK_SPANS.1);
    let mut survivors_room = survivors::room(hosts.values(), now);
    let due = hosts.iter_mut().filter(|(host, host_state)| host_state.is_due(grant, workers, is_leaving(**host)));
    let mut due: Vec<(&Name, &mut Host)> = due.collect();
    // A host that the horizon has passed through its own fault gets the threads that the others leave. But an agent that is
    // only seconds late is waited for, and its traces have the least time left.
    due.sort_unstable_by_key(|(host, host_state)| {
        let (position_ns, next) = (host_state.position_ns(), host_state.unlinked.front());
        let is_at_fault =
            host_state.work.pace.is_hot() || host_state.came_late() && !next.is_some_and(backlog::is_of_late_agent);
        let (is_last, reach_ns) = (is_at_fault && position_ns < now.slowest_ns - WINDOW_NS, next.map(Stored::reach_ns));
        // One that frees memory goes first, or every host would hold a step before any is flushed.
        (!host_state.must_free_memory(now), is_last, reach_ns.unwrap_or(position_ns), **host)
    });
    let mut waits_ns = Vec::from_iter(due.iter().map(|(_, host_state)| host_state.waited_ns()));
    waits_ns.sort_unstable();
    let effort_max = hurry.effort_max(now.instant, pipeline.context.busy_times()[0], &waits_ns, cores);
    let (mut tasks, mut spans) = (Vec::<Vec<Job>>::new(), task_spans);
    for (&host, host_state) in due {
        if *taken > now.room_to_take() {
            break;
        }
        let is_hot = host_state.work.pace.is_hot();
        if is_hot || spans >= task_spans || tasks.last().is_some_and(|jobs| jobs.len() >= TASK_HOSTS_MAX) {
            if tasks.len() == room {
                break;
            }
            tasks.push(Vec::new());
            spans = if is_hot { task_spans } else { 0 };
        }
        if host_state.must_free_memory(now) {
            // A flush first needs room for the fragments of all that the matcher holds, which is about a step.
            *taken += host_state.work.pace.spans_per_s() as u64 / 2;
            if pipeline.context.early_flushes.fetch_add(1, Relaxed) == 0 {
                tracing::warn!("memory is nearly used up, so traces are split: give this node more, or add nodes");
            }
        }
        let mut job = host_state.begin(host, grant, skips_ns, workers, is_leaving(host));
        host_state.fit_survivors(&mut job.old_batches, &mut survivors_room);
        job.effort = job.effort.min(effort_max);
        job.linker.spares = pipeline.spares.clone().map(|spares| (host, spares));
        (spans, *taken) = (spans + job.spans(), *taken + job.spans());
        tasks.last_mut().expect("one was added").push(job);
    }
    tasks
}

/// A worker that is short of time announces only its hot hosts, since the extra work would put it further behind.
fn choose_announcements(
    pipeline: &Pipeline,
    host_states: &mut HostStates,
    pacing: &Pacing,
    median_ns: i64,
    now: Moment,
) -> Vec<Announcement> {
    let announced: u64 = host_states.hosts.values().map(|host_state| host_state.work.joined.spans()).sum();
    let mut room = now.room_to_hold();
    let is_full = announced > WORKER_SPANS_MAX.min(room) || now.is_short_of_memory;
    if is_full || pipeline.context.exchange.is_congested() || pipeline.sealing.is_backed_up() {
        return Vec::new();
    }
    let HostStates { hosts, leaving, workers, .. } = host_states;
    let staying = hosts.iter_mut().filter(|(host, host_state)| {
        !leaving.contains(&HostPartition::of(**host)) && !host_state.has_lost_lender(workers)
    });
    let is_short = now.gives_way || now.is_overloaded || pacing.delay_ns > SHORT_DELAY_NS;
    staying
        .filter(|(_, host_state)| !is_short || host_state.work.pace.is_hot())
        .filter_map(|(&host, host_state)| host_state.announce(host, median_ns, &mut room, now))
        .collect()
}

fn finish(pipeline: &Pipeline, host_states: &mut HostStates, mut done: Done, now: Moment) {
    if let Some(linked) = done.output.as_mut().and_then(|output| output.linked.as_mut()) {
        linked.progress.tenure = host_states.tenure(done.host);
    }
    // The host may have been forgotten meanwhile.
    let Some(host_state) = host_states.hosts.get_mut(&done.host).filter(|host_state| host_state.work.is_running())
    else {
        return;
    };
    let (linked, sealed_calls) = host_state.finish(done, now);
    if host_state.note_may_lack_calls() && host_state.has_been_flushed() {
        // A next owner must know of them by the time that their calls are sealed.
        pipeline.checkpoint_now.notify_one();
    }
    if !sealed_calls.is_empty() {
        pipeline.tell_assembler(Input::Again { since_view: 0, unfinished: Vec::new(), sealed_calls });
    }
    // The progress says that all open spans are known, so those that a new view forgot must come first.
    let is_new_view = retell(pipeline, host_state, host_states.view);
    if let Some(mut linked) = linked {
        if is_new_view {
            linked.former_clocks = host_state.former_clocks.to_tell(linked.progress.anchor);
        }
        if host_state.has_lost_lender(&host_states.workers) {
            linked.progress.linked_ns = i64::MIN;
        }
        pipeline.unaccepted_fragments.fetch_add(linked.fragments.len(), Relaxed);
        pipeline.tell_assembler(Input::Linked(linked.into()));
    }
}

/// For the hosts that are in no job. The others are announced when theirs ends.
fn announce_again(pipeline: &Pipeline, host_states: &mut HostStates) {
    for host_state in
        host_states.hosts.values_mut().filter(|it| !it.work.is_running() && !it.has_lost_lender(&host_states.workers))
    {
        if retell(pipeline, host_state, host_states.view)
            && let Some(linked) = host_state.last_progress()
        {
            pipeline.tell_assembler(Input::Linked(linked.into()));
        }
    }
}

/// Returns whether the view is new to the host.
fn retell(pipeline: &Pipeline, host: &mut Host, view: u64) -> bool {
    let Some(Retelling { since_view, unfinished, sealed_calls, forgotten }) = host.retell(view) else { return false };
    if !unfinished.is_empty() || !sealed_calls.is_empty() {
        pipeline.tell_assembler(Input::Again { since_view, unfinished, sealed_calls });
    }
    if !forgotten.is_empty() {
        pipeline.tell_assembler(Input::Forgotten(forgotten));
    }
    true
}
