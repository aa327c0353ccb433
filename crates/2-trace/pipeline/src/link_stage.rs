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
use reqpath_catalog::{Backlog, Group, Pacing};
use reqpath_records::{FINAL_WITHIN_NS, Name, SECOND_NS};
use tokio::time::{Instant, timeout};

use crate::books::Stored;
use crate::lane::{Input, Lane};
use crate::linking::announce::{Announcement, SEAT_SPANS_MAX};
use crate::linking::credit::{Credit, Grant, WINDOW_NS};
use crate::linking::job::{self, Done, Job};
use crate::linking::{Books, Host, Moment, Retelling, backlog, horizon, ready_to_leave, skips};
use crate::pace::Hurry;

const TURN_INTERVAL_MAX: Duration = Duration::from_millis(50);
/// Waking a thread costs as much as linking a few spans, so small hosts share a task. The other lane waits while one
/// lasts, so within these bounds it has a tenth of a second of the seat's traffic.
const TASK_SPANS: (u64, u64) = (200, 2_000);
const TASK_HOSTS_MAX: usize = 64;
const UNACCEPTED_FRAGMENTS_PER_CORE_MAX: usize = 100_000;
/// A seat whose middle host has waited this long is short of time as a whole.
const SHORT_DELAY_NS: i64 = 3 * SECOND_NS / 4;
/// How far a seat's express lane may be ahead of one that is short of time. It is more than a step.
const EXPRESS_LEAD_NS_MAX: i64 = 3 * SECOND_NS / 2;
/// Each waiting batch takes room in the books and in every checkpoint. A seat's hosts share this many, and each gets
/// between about 8 and 40 minutes' worth. The rest waits in the agents' spools.
const QUEUED_BATCHES: (usize, [usize; 2]) = (400_000, [2_000, 10_000]);

/// What the catalog says of this lane on all seats.
struct Others {
    median_ns: Option<i64>,
    shipped_ns: Option<i64>,
    /// Leaving out this seat's, of which it has `told` instead.
    fronts_ns: Vec<i64>,
    told: Pacing,
    is_express_short: bool,
    is_overloaded: bool,
    is_fleet_cut_off: bool,
    reach_ns_max: i64,
    skipped_ns: i64,
    /// If every seat knows of them. Any other's assembler would take what is skipped for absent.
    agreed_skips_ns: Option<Vec<Range<i64>>>,
}

impl Others {
    fn read(lane: &Lane) -> Self {
        lane.context.catalog.read(|state| {
            let pacings = state.pacings(lane.slice);
            let own = |slice| state.pacings(slice).find(|&(seat, _)| seat == lane.seat).map(|(_, pacing)| pacing);
            let last_ns =
                pacings.clone().filter(|(_, it)| it.delay_ns > SHORT_DELAY_NS).map(|(_, it)| it.median_ns).min();
            let skips_ns = lane.skips_ns(state);
            let skipped_ns = skips_ns.and_then(<[_]>::last).map_or(0, |skip| skip.end);
            let knowing = pacings.clone().filter(|(_, it)| it.skipped_ns == skipped_ns).count();
            Others {
                skipped_ns,
                agreed_skips_ns: skips_ns.filter(|_| knowing == state.roster.seated().count()).map(<[_]>::to_vec),
                median_ns: state.median_ns(lane.slice),
                shipped_ns: pacings.clone().filter_map(|(_, pacing)| pacing.shipped_ns).max(),
                fronts_ns: pacings.filter(|&(seat, _)| seat != lane.seat).flat_map(|(_, it)| fronts_ns(it)).collect(),
                told: own(lane.slice).cloned().unwrap_or_default(),
                is_express_short: state.is_express_short(),
                is_overloaded: state.is_overloaded(),
                is_fleet_cut_off: lane.slice.is_none() && state.is_fleet_cut_off(),
                reach_ns_max: lane
                    .slice
                    .zip(last_ns)
                    .map_or(i64::MAX, |(it, ns)| it.opened_ns.max(ns) + EXPRESS_LEAD_NS_MAX),
            }
        })
    }
}

fn fronts_ns(pacing: &Pacing) -> impl Iterator<Item = i64> {
    pacing.backlogs.iter().filter(|backlog| backlog.is_awaited).map(|&Backlog { front_ns, .. }| front_ns)
}

pub(crate) async fn run(lane: Arc<Lane>) -> Result<()> {
    let (mut running, mut announcing, mut told) = (FuturesUnordered::new(), FuturesUnordered::new(), None);
    let (mut hurry, mut credit) = (Hurry::new(Instant::now(), lane.context.busy_times()[0]), Credit::default());
    let mut skips_ns = Vec::from_iter(lane.slice.map(|slice| i64::MIN..slice.from_ns));
    loop {
        let (done, announcement): (Vec<Done>, Option<Announcement>) = tokio::select! {
            biased;
            Some(announcement) = announcing.next() => (Vec::new(), Some(announcement)),
            Some(done) = running.next() => (done, None),
            _ = timeout(TURN_INTERVAL_MAX, lane.link_now.notified()) => (Vec::new(), None),
        };
        let (others, books) = (Others::read(&lane), &mut *lane.books.lock());
        let now = moment(&lane, &others);
        books.hosts.values_mut().for_each(|book| book.follow_joining(books.view, now));
        done.into_iter().for_each(|done| finish(&lane, books, done, now));
        announce_again(&lane, books);
        if let Some(mut announcement) = announcement
            && let Some(book) = books.hosts.get_mut(&announcement.host)
        {
            let sealed_calls =
                announcement.sealed_calls.extract_if(.., |it| book.sealed.contains(it.ordinal)).collect();
            lane.tell_assembler(Input::Again { since_view: 0, unfinished: Vec::new(), sealed_calls });
            lane.tell_assembler(Input::Announced(book.finish_announcing(announcement, now)));
        }

        let pacing = backlog::survey(books, &unloaded_hosts(&lane, books), others.shipped_ns, now);
        skips_ns = others.agreed_skips_ns.unwrap_or(skips_ns);
        let front_ns = skips::front_ns(books, &skips_ns, pacing.median_ns, now);
        let pacing = Pacing { front_ns, skipped_ns: others.skipped_ns, ..pacing };
        let fronts_ns = fronts_ns(&pacing).chain(others.fronts_ns.iter().copied()).collect();
        let spans_per_s = books.hosts.values().map(|book| book.work.pace.spans_per_s()).sum();
        let grant = credit.grant(lane.held_spans(), spans_per_s, fronts_ns, now);
        // Each task first reads its batches, so a few more than the cores keep those busy.
        let room = (lane.context.cores() * 3 / 2 + 1).saturating_sub(running.len());
        let tasks = choose(&lane, books, &mut hurry, &grant, &skips_ns, room);
        running.extend(tasks.into_iter().map(|jobs| job::run(&lane.context, jobs)));
        let median_ns = others.median_ns.unwrap_or(if now.is_express { now.slowest_ns } else { now.time_ns });
        let announcements = choose_announcements(&lane, books, &pacing, median_ns, now);
        announcing.extend(announcements.into_iter().map(|announcement| announcement.make(&lane.context)));

        let limit_ns = horizon::limit_ns(books, others.median_ns, now);
        let limit_ns =
            horizon::untold_ns(&pacing, &others.told).map_or(limit_ns, |ns| limit_ns.min(ns.max(now.slowest_ns)));
        let horizon = horizon::horizon_ns(books, limit_ns, now).map(|horizon_ns| (books.view, horizon_ns));
        if let Some((_, horizon_ns)) = horizon.filter(|_| std::mem::replace(&mut told, horizon) != horizon) {
            lane.flow.lock().horizon_ns = horizon_ns;
            lane.tell_assembler(Input::Horizon(horizon_ns));
        }
        publish(&lane, books, pacing, &others.told, now);
    }
}

fn moment(lane: &Lane, others: &Others) -> Moment {
    let (catalog, is_express) = (&lane.context.catalog, lane.slice.is_some());
    let agreed_ns = if is_express { i64::MIN } else { catalog.read(|state| state.roster.linked_ns()) };
    let (slowest_ns, stuck_after) = (lane.assembled.lock().slowest_ns.max(agreed_ns), lane.stuck_after());
    let is_short_of_memory = catalog.read(|state| state.memory_pressure() > reqpath_platform::Pressure::None);
    let (time_ns, flow) = (catalog.now_ns(), lane.flow.lock());
    Moment {
        instant: Instant::now(),
        time_ns,
        read_at: flow.read_at,
        horizon_ns: flow.horizon_ns,
        slowest_ns,
        stuck_after,
        is_express,
        gives_way: others.is_express_short && !is_express,
        is_overloaded: others.is_overloaded,
        is_fleet_cut_off: others.is_fleet_cut_off,
        is_short_of_memory,
        reach_ns_max: others.reach_ns_max,
    }
}

fn unloaded_hosts(lane: &Lane, books: &Books) -> Vec<Name> {
    let is_failing = |&host: &Name| books.loading.get(&Group::of(host)).is_some_and(|loading| loading.is_failing);
    match books.loading.values().any(|loading| loading.is_failing) {
        true => {
            lane.context.catalog.read(|state| state.hosts.iter().map(|(host, _)| host).filter(is_failing).collect())
        }
        false => Vec::new(),
    }
}

/// Leaves what the next pulse and checkpoint should say, and hastens those if anyone waits for it.
fn publish(lane: &Lane, books: &Books, mut pacing: Pacing, told: &Pacing, now: Moment) {
    let has_stayed = |told_ns: i64| fronts_ns(&pacing).any(|ns| ns.abs_diff(told_ns) < WINDOW_NS as u64 / 2);
    if fronts_ns(told).any(|told_ns| told_ns < now.time_ns - FINAL_WITHIN_NS && !has_stayed(told_ns)) {
        lane.context.pulse_now.notify_one();
    }
    let (shared, [least, most]) = QUEUED_BATCHES;
    let queued_max = (shared / books.hosts.len().max(1)).clamp(least, most);
    let throttled = books.hosts.iter().filter(|(_, book)| book.unlinked.len() > queued_max).map(|(&host, _)| host);
    let full =
        books.hosts.iter().filter(|(_, book)| book.ahead.as_ref().is_some_and(|it| it.batches.len() > queued_max));
    pacing.held.extend(full.map(|(&host, _)| (Backlog::key(host), true)));
    let flow = &mut *lane.flow.lock();
    (flow.pacing, flow.throttled) = (pacing, throttled.collect());
    if !books.leaving.is_empty() && ready_to_leave(books).next().is_some() {
        lane.checkpoint_now.notify_one();
    }
}

/// The jobs to start now, in at most `room` tasks.
fn choose(
    lane: &Lane,
    books: &mut Books,
    hurry: &mut Hurry,
    grant: &Grant,
    skips_ns: &[Range<i64>],
    room: usize,
) -> Vec<Vec<Job>> {
    let (cores, now) = (lane.context.cores(), grant.now);
    let is_backed_up = lane.unaccepted_fragments.load(Relaxed) > UNACCEPTED_FRAGMENTS_PER_CORE_MAX * cores;
    if room == 0 || is_backed_up || lane.sealing.is_backed_up() {
        return Vec::new();
    }
    let Books { hosts, leaving, seats, .. } = books;
    let is_leaving = |host| !leaving.is_empty() && leaving.contains(&Group::of(host));
    let spans_per_s: f32 = hosts.values().map(|book| book.work.pace.spans_per_s()).sum();
    let task_spans = (spans_per_s as u64 / 10).clamp(TASK_SPANS.0, TASK_SPANS.1);
    let due = hosts.iter_mut().filter(|(host, book)| book.is_due(grant, seats, is_leaving(**host)));
    let mut due: Vec<(&Name, &mut Host)> = due.collect();
    // A host that the horizon has passed through its own fault gets the threads that the others leave.
    due.sort_unstable_by_key(|(host, book)| {
        let (position_ns, next) = (book.position_ns(), book.unlinked.front());
        let is_at_fault = book.work.pace.is_hot() || book.came_late();
        (is_at_fault && position_ns < now.slowest_ns - WINDOW_NS, next.map_or(position_ns, Stored::reach_ns), **host)
    });
    let mut waits_ns = Vec::from_iter(due.iter().map(|(_, book)| book.waited_ns()));
    waits_ns.sort_unstable();
    let effort_max = hurry.effort_max(now.instant, lane.context.busy_times()[0], &waits_ns, cores);
    let (mut tasks, mut spans) = (Vec::<Vec<Job>>::new(), task_spans);
    for (&host, book) in due {
        let is_hot = book.work.pace.is_hot();
        if is_hot || spans >= task_spans || tasks.last().is_some_and(|jobs| jobs.len() >= TASK_HOSTS_MAX) {
            if tasks.len() == room {
                break;
            }
            tasks.push(Vec::new());
            spans = if is_hot { task_spans } else { 0 };
        }
        let mut job = book.begin(host, grant, skips_ns, seats, is_leaving(host));
        job.effort = job.effort.min(effort_max);
        job.linker.spares = lane.spares.clone().map(|spares| (host, spares));
        spans += job.spans();
        tasks.last_mut().expect("one was added").push(job);
    }
    tasks
}

/// A seat that is short of time announces only its hot hosts, since the extra work would put it further behind.
fn choose_announcements(
    lane: &Lane,
    books: &mut Books,
    pacing: &Pacing,
    median_ns: i64,
    now: Moment,
) -> Vec<Announcement> {
    let announced: u64 = books.hosts.values().map(|book| book.work.joined.spans()).sum();
    if announced > SEAT_SPANS_MAX || lane.context.exchange.is_congested() || lane.sealing.is_backed_up() {
        return Vec::new();
    }
    let Books { hosts, leaving, seats, .. } = books;
    let staying =
        hosts.iter_mut().filter(|(host, book)| !leaving.contains(&Group::of(**host)) && !book.has_lost_lender(seats));
    let is_short = now.gives_way || now.is_overloaded || pacing.delay_ns > SHORT_DELAY_NS;
    staying
        .filter(|(_, book)| !is_short || book.work.pace.is_hot())
        .filter_map(|(&host, book)| book.announce(host, median_ns, now))
        .collect()
}

fn finish(lane: &Lane, books: &mut Books, done: Done, now: Moment) {
    // The host may have been forgotten meanwhile.
    let Some(book) = books.hosts.get_mut(&done.host).filter(|book| book.work.is_running()) else { return };
    let (linked, sealed_calls) = book.finish(done, now);
    if book.note_robbed() && book.has_been_flushed() {
        // A next owner must know of them by the time that their calls are sealed.
        lane.checkpoint_now.notify_one();
    }
    if !sealed_calls.is_empty() {
        lane.tell_assembler(Input::Again { since_view: 0, unfinished: Vec::new(), sealed_calls });
    }
    // The progress says that all open spans are known, so those that a new view forgot must come first.
    let is_new_view = retell(lane, book, books.view);
    if let Some(mut linked) = linked {
        if is_new_view {
            linked.former_clocks.clone_from(&book.former_clocks.clocks);
        }
        if book.has_lost_lender(&books.seats) {
            linked.progress.linked_ns = i64::MIN;
        }
        lane.unaccepted_fragments.fetch_add(linked.fragments.len(), Relaxed);
        lane.tell_assembler(Input::Linked(linked.into()));
    }
}

/// For the hosts that are in no job. The others are announced when theirs ends.
fn announce_again(lane: &Lane, books: &mut Books) {
    for book in books.hosts.values_mut().filter(|it| !it.work.is_running() && !it.has_lost_lender(&books.seats)) {
        if retell(lane, book, books.view)
            && let Some(linked) = book.last_progress()
        {
            lane.tell_assembler(Input::Linked(linked.into()));
        }
    }
}

/// Returns whether the view is new to the host.
fn retell(lane: &Lane, host: &mut Host, view: u64) -> bool {
    let Some(Retelling { since_view, unfinished, sealed_calls, forgotten }) = host.retell(view) else { return false };
    if !unfinished.is_empty() || !sealed_calls.is_empty() {
        lane.tell_assembler(Input::Again { since_view, unfinished, sealed_calls });
    }
    if !forgotten.is_empty() {
        lane.tell_assembler(Input::Forgotten(forgotten));
    }
    true
}
