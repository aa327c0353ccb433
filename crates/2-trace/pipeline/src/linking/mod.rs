//! Runs each host's linker whenever it has a batch, oldest first. Steps grow with a backlog. No host waits for another.

mod job;
mod namesakes;
mod overdue;
mod pace;
mod pin;
#[cfg(test)]
pub(crate) mod tests;
mod work;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use reqpath_catalog::Group;
use reqpath_link::Library;
use reqpath_records::{Name, SECOND_NS};
use tokio::time::{Instant, timeout};

use self::job::{Done, Job};
use self::pace::Hurry;
pub(crate) use self::work::Work;
use self::work::{Moment, announce_again};
use crate::assemble_stage::Input;
use crate::books::{Book, Books};
use crate::stay::Stay;

const TURN_INTERVAL_MAX: Duration = Duration::from_millis(50);
/// Waking a thread costs as much as linking a few spans, so small hosts share a task.
const TASK_SPANS_MIN: u64 = 2_000;
const TASK_HOSTS_MAX: usize = 64;
/// Fragments wait in memory for the slowest seat's, so this bounds the memory.
const AHEAD_OF_SLOWEST_NS_MAX: i64 = 10 * SECOND_NS;
/// A backlog comes faster than it can be committed. So a seat that is late, and holds this many spans, links only so far
/// past the slowest seat and past the traces that wait for its own commit.
const CROWDED_SPANS_PER_CORE: usize = 5_000;
const CROWDED_LEAD_NS: i64 = 3 * SECOND_NS;
const UNACCEPTED_FRAGMENTS_PER_CORE_MAX: usize = 100_000;
/// A host that asks for more than its share may hold the horizon back this far, and is then left behind.
const GREEDY_HOLD_NS_MAX: i64 = 2 * SECOND_NS;
const LIBRARY_INTERVAL: Duration = Duration::from_secs(2);

/// Steps read a copy, so that a long one keeps nobody from adding to the library.
#[derive(Default)]
pub(crate) struct SharedLibrary {
    latest: Mutex<Library>,
    copy: Mutex<Option<(Instant, Arc<Library>)>>,
}

impl SharedLibrary {
    fn copy(&self) -> Arc<Library> {
        let mut copy = self.copy.lock();
        copy.take_if(|(made, _)| made.elapsed() >= LIBRARY_INTERVAL);
        copy.get_or_insert_with(|| (Instant::now(), Arc::new(self.latest.lock().clone()))).1.clone()
    }
}

pub(crate) async fn run(stay: Arc<Stay>) -> Result<()> {
    let (mut running, mut told, mut told_fronts_ns) = (FuturesUnordered::new(), None, Vec::new());
    let mut hurry = Hurry::new(Instant::now(), stay.context.busy_times()[0]);
    loop {
        let done: Vec<Done> = tokio::select! {
            biased;
            Some(done) = running.next() => done,
            _ = timeout(TURN_INTERVAL_MAX, stay.link_now.notified()) => Vec::new(),
        };
        let now = moment(&stay);
        let other_fronts_ns = stay.context.catalog.read(|state| state.roster.fronts_ns(Some(stay.seat)));
        let books = &mut *stay.books.lock();
        done.into_iter().for_each(|done| finish(&stay, books, done, now));
        announce_again(&stay, books);
        books.hosts.values_mut().for_each(|book| book.give_up_on_anchor(now));
        let fronts_ns = overdue::pace(books, &other_fronts_ns, now);
        if fronts_ns != told_fronts_ns {
            stay.tell_assembler(Input::Fronts(fronts_ns.clone()));
            told_fronts_ns = fronts_ns;
        }
        // Each task first reads its batches, so a few more than the cores keep those busy.
        let room = (stay.context.cores() * 3 / 2 + 1).saturating_sub(running.len());
        running
            .extend(choose(&stay, books, &mut hurry, now, room).into_iter().map(|jobs| job::run(&stay.context, jobs)));
        let horizon = horizon_ns(&stay, books, now).map(|horizon_ns| (books.view, horizon_ns));
        if let Some((_, horizon_ns)) = horizon.filter(|_| std::mem::replace(&mut told, horizon) != horizon) {
            stay.horizon.lock().linked_ns = horizon_ns;
            stay.tell_assembler(Input::Horizon(horizon_ns));
        }
        let throttled = books.hosts.iter().filter(|(_, book)| book.has_queued_enough());
        *stay.throttled.lock() = throttled.map(|(&host, _)| host).collect();
        *stay.out_of_reach.lock() = out_of_reach(books, now);
        if !books.leaving.is_empty() && ready_to_leave(books).next().is_some() {
            stay.checkpoint_now.notify_one();
        }
    }
}

fn moment(stay: &Stay) -> Moment {
    let linked_ns = stay.context.catalog.read(|state| state.roster.linked_ns());
    let (shipped_ns, own_ns) = {
        let horizon = stay.horizon.lock();
        (horizon.shipped_ns, horizon.linked_ns)
    };
    let (slowest_ns, time_ns) = (stay.assembled.lock().slowest_ns.max(linked_ns), stay.context.catalog.now_ns());
    Moment {
        instant: Instant::now(),
        time_ns,
        shipped_ns,
        linked_ns: own_ns,
        slowest_ns,
        stuck_after: stay.stuck_after(),
    }
}

/// The jobs to start now, in at most `room` tasks.
fn choose(stay: &Stay, books: &mut Books, hurry: &mut Hurry, now: Moment, room: usize) -> Vec<Vec<Job>> {
    let cores = stay.context.cores();
    let is_backed_up = stay.unaccepted_fragments.load(Relaxed) > UNACCEPTED_FRAGMENTS_PER_CORE_MAX * cores;
    if room == 0 || is_backed_up || stay.sealing.is_backed_up() {
        return Vec::new();
    }
    pace::find_greedy(&mut books.hosts, cores, now);
    let until_ns = links_until_ns(stay, now);
    let Books { hosts, leaving, seats, .. } = books;
    let is_leaving = |host| !leaving.is_empty() && leaving.contains(&Group::of(host));
    let due = hosts.iter_mut().filter(|(host, book)| book.is_due(now, until_ns, seats, is_leaving(**host)));
    let mut due: Vec<(&Name, &mut Book)> = due.collect();
    due.sort_unstable_by_key(|(host, book)| {
        let overdue_ns = book.unlinked.front().filter(|_| book.is_catching_up()).map(|batch| batch.cut_ns);
        (book.work.is_greedy, book.oldest_due_ns(), overdue_ns, **host)
    });
    let backlogs_ns = Vec::from_iter(due.iter().filter_map(|(_, book)| Some(now.shipped_ns - book.oldest_due_ns()?)));
    let effort_max = hurry.effort_max(now.instant, stay.context.busy_times()[0], &backlogs_ns, cores);
    let (mut tasks, mut spans) = (Vec::<Vec<Job>>::new(), u64::MAX);
    for (&host, book) in due {
        if spans >= TASK_SPANS_MIN || tasks.last().is_some_and(|jobs| jobs.len() >= TASK_HOSTS_MAX) {
            if tasks.len() == room {
                break;
            }
            tasks.push(Vec::new());
            spans = 0;
        }
        let mut job = book.begin(host, now, seats, is_leaving(host));
        job.effort = job.effort.min(effort_max);
        spans += job.spans();
        tasks.last_mut().expect("one was added").push(job);
    }
    tasks
}

fn links_until_ns(stay: &Stay, now: Moment) -> i64 {
    let assembling = stay.assembled.lock().held_spans as usize;
    let held = assembling + stay.unaccepted_fragments.load(Relaxed) + stay.sealing.spans();
    if now.is_late() && held > CROWDED_SPANS_PER_CORE * stay.context.cores() {
        return stay.sealing.oldest_horizon_ns().into_iter().fold(now.slowest_ns, i64::min) + CROWDED_LEAD_NS;
    }
    now.slowest_ns + AHEAD_OF_SLOWEST_NS_MAX
}

fn finish(stay: &Stay, books: &mut Books, done: Done, now: Moment) {
    // The host may have been forgotten meanwhile.
    let Some(book) = books.hosts.get_mut(&done.host).filter(|book| book.work.is_running()) else { return };
    let (linked, sealed_calls) = book.finish(done, now);
    if book.note_robbed() && book.has_been_flushed() {
        // A next owner must know of them by the time that their calls are sealed.
        stay.checkpoint_now.notify_one();
    }
    if !sealed_calls.is_empty() {
        stay.tell_assembler(Input::Again { since_view: 0, unfinished: Vec::new(), sealed_calls });
    }
    // The progress says that all open spans are known, so those that a new view forgot must come first.
    let is_new_view = book.announce_again(stay, books.view);
    if let Some(mut linked) = linked {
        if is_new_view {
            linked.former_clocks.clone_from(&book.former_clocks.clocks);
        }
        if book.has_lost_lender(&books.seats) {
            linked.progress.linked_ns = i64::MIN;
        }
        stay.unaccepted_fragments.fetch_add(linked.fragments.len(), Relaxed);
        stay.tell_assembler(Input::Linked(linked.into()));
    }
}

/// `None` until every host that counts has been heard of in the present view.
fn horizon_ns(stay: &Stay, books: &Books, now: Moment) -> Option<i64> {
    let counts = |book: &&Book| !book.work.is_greedy && !book.work.is_stuck(now);
    let is_loading = books.loading.values().any(|loading| !loading.is_stuck);
    let is_untold = |book: &Book| book.work.announced_view != books.view || book.has_lost_lender(&books.seats);
    if books.view == 0 || is_loading || books.hosts.values().filter(counts).any(is_untold) {
        return None;
    }
    let shipped_ns = stay.horizon.lock().shipped_ns.min(books.inherited_ns.unwrap_or(i64::MAX));
    let others_ns = books.hosts.values().filter(counts).filter_map(Book::unlinked_since_ns).fold(shipped_ns, i64::min);
    let greedy = books.hosts.values().filter(|book| book.work.is_greedy).filter_map(Book::oldest_due_ns);
    Some(greedy.filter(|&due_ns| others_ns - due_ns < GREEDY_HOLD_NS_MAX).fold(others_ns, i64::min))
}

/// In order. A host is named before the horizon leaves it behind, so that every seat knows of it by its first deadline.
fn out_of_reach(books: &Books, now: Moment) -> Vec<Group> {
    let failing = books.hosts.iter().filter(|(_, book)| book.work.has_failed_for(now, now.stuck_after / 2));
    let unloaded = books.loading.iter().filter(|(_, loading)| loading.is_failing).map(|(&group, _)| group);
    Vec::from_iter(BTreeSet::from_iter(failing.map(|(&host, _)| Group::of(host)).chain(unloaded)))
}

/// The groups to hand over whose hosts have all stopped.
pub(crate) fn ready_to_leave(books: &Books) -> impl Iterator<Item = Group> + use<> {
    let mut ready = books.leaving.clone();
    ready.retain(|group| books.groups.contains_key(group));
    for (&host, _) in books.hosts.iter().filter(|(_, book)| !book.work.has_stopped()) {
        ready.remove(&Group::of(host));
    }
    ready.into_iter()
}
