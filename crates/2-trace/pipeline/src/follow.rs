//! Keeps a seat's books level with the catalog: its view, the groups that it owns, and the feed.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::FutureExt;
use reqpath_catalog::{FeedEntry, FeedItem, Group, Holding, Moment, Slice, Worker};
use reqpath_records::{SECOND_NS, Seat, Seats, View};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::books::{Loading, load, read_packs, read_receipts, resumes};
use crate::express::Express;
use crate::fetch::fetch_all;
use crate::lane::{Input, Lane, Stay};
use crate::linking::Books;

/// The catalog changes hundreds of times a second in a large cluster.
const TURN_INTERVAL_MIN: Duration = Duration::from_millis(10);
const TURN_INTERVAL_MAX: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A receipt's writer sends each seat its section. One that has not come by then is read from the blob: it was written
/// before this seat was given, or the links are so full that a second way hardly adds to them.
const SECTION_WAIT_NS: i64 = 8 * SECOND_NS;
const RESIGN_AFTER: Duration = Duration::from_secs(20);

/// A view, its workers, and the position in the feed at which it began.
type NewView = (Arc<View>, Vec<(Seat, Worker)>, u64);

/// What one turn needs of the catalog, all from one moment.
struct Reading {
    view: Option<NewView>,
    /// If they may have changed.
    owned: Option<Vec<(Group, Holding)>>,
    /// From the first receipt that is unread.
    entries: Vec<Arc<FeedEntry>>,
    end: u64,
    now: Moment,
    linked_ns: i64,
    slice: Option<Slice>,
    /// That of a slice whose lane has not been started.
    express_view: Option<NewView>,
    /// The least that those seats have linked which are to hand groups to this one.
    givers_ns: Option<i64>,
    /// Where in the feed this seat handed over groups that its books still have.
    handed_over_at: Option<u64>,
}

struct Follower {
    stay: Arc<Stay>,
    express: Option<Express>,
    /// The catalog's count of changes to its groups, when the books last matched them.
    changes: u64,
    givers: Seats,
    adoptions: JoinSet<Vec<(Books, Vec<Seat>)>>,
    adopted: Vec<(Books, Vec<Seat>)>,
}

/// Ends when the seat is lost.
pub(crate) async fn run(stay: Arc<Stay>) -> Result<()> {
    let mut applied = stay.main.context.catalog.applied();
    let mut follower = Follower {
        stay,
        express: None,
        changes: u64::MAX,
        givers: Seats::default(),
        adoptions: JoinSet::new(),
        adopted: Vec::new(),
    };
    let mut failing_since = None;
    loop {
        while let Some(Some(adopted)) = follower.adoptions.join_next().now_or_never() {
            follower.adopted.extend(adopted?);
        }
        follower.express.as_mut().map_or(Ok(()), Express::check)?;
        let Some((reading, changes)) = follower.read().transpose()? else { return Ok(()) };
        let outcome = follower.turn(reading, changes).await;
        let failing_for = outcome.is_err().then(|| failing_since.map(|since: Instant| since.elapsed()));
        match (&outcome, failing_for) {
            (Err(cause), _) if cause.is::<ReceiptLost>() => return outcome,
            // Its hosts' next owners will be stuck too, but hold up no other host.
            (_, Some(Some(time))) if time > RESIGN_AFTER => return outcome,
            (Err(cause), Some(None)) => tracing::warn!("linking waits: {cause:#}"),
            _ => {}
        }
        failing_since = failing_for.and(failing_since.or(Some(Instant::now())));
        sleep(if outcome.is_err() { RETRY_AFTER } else { TURN_INTERVAL_MIN }).await;
        let _ = timeout(TURN_INTERVAL_MAX, applied.changed()).await;
    }
}

/// The seat's fragments cannot be told from those in traces. Its hosts' next owners look in the traces.
#[derive(Debug, thiserror::Error)]
#[error("a receipt for its spans was written off")]
struct ReceiptLost;

impl Follower {
    /// `None` once the seat is lost.
    fn read(&mut self) -> Option<Result<(Reading, u64)>> {
        let Lane { context, seat, books, .. } = &*self.stay.main;
        let (known_view, position, leaving) = {
            let books = books.lock();
            (books.view, books.receipts_position, books.leaving.clone())
        };
        let from = self.adopted.iter().map(|(adopted, _)| adopted.receipts_position).fold(position, u64::min);
        context.catalog.read(|state| {
            state.roster.seat_of(context.node, context.incarnation()).filter(|now| now == seat)?;
            let (view, changes) = (state.roster.view(), state.groups.changes());
            if changes != self.changes {
                let inherited = state.groups.iter().filter(|(_, holding)| holding.heir == Some(*seat));
                self.givers = inherited.map(|(_, holding)| holding.owner).filter(|owner| owner != seat).collect();
            }
            let givers_ns = self.givers.iter().filter_map(|giver| Some(state.roster.standing(giver)?.linked_ns)).min();
            let handed_over = leaving.iter().map(|&group| state.groups.get(group)).filter(|it| it.owner != *seat);
            let workers = || state.roster.workers().map(|(seat, worker)| (seat, worker.clone())).collect();
            let owned = state.groups.iter().filter(|(_, holding)| holding.owner == *seat);
            let (slice, express) = (state.slice(), self.express.as_ref().and_then(|express| express.lane.slice));
            let reading = state.feed.since(from).context("the feed has moved on").map(|entries| Reading {
                view: (view.number != known_view).then(|| (view.clone(), workers(), state.roster.view_position())),
                owned: (changes != self.changes).then(|| owned.map(|(group, it)| (group, it.clone())).collect()),
                entries,
                end: state.feed.end(),
                now: state.now(),
                linked_ns: state.roster.linked_ns(),
                slice,
                express_view: (slice.is_some() && slice != express)
                    .then(|| (view.clone(), workers(), state.feed.end())),
                givers_ns,
                handed_over_at: handed_over.map(|holding| holding.since_position).min(),
            });
            Some(reading.map(|reading| (reading, changes)))
        })
    }

    /// Each part either finishes or changes nothing, so a failed turn is simply taken again.
    async fn turn(&mut self, reading: Reading, changes: u64) -> Result<()> {
        let main = self.stay.main.clone();
        if let Some(position) = reading.handed_over_at {
            // The heirs count only the requests from there on.
            self.read_packs_until(&reading, position).await?;
        }
        if let Some(owned) = &reading.owned {
            self.match_groups(owned);
            self.changes = changes;
        }
        self.note_inheritance(&reading);
        self.take_packs(&reading).await?;
        if let Some((view, workers, position)) = &reading.view {
            // Every seat repairs from the same receipts, so both sides of a call agree on whether it is sealed.
            self.take_receipts(&reading, *position).await?;
            let mut books = main.books.lock();
            (books.view, books.seats) = (view.number, view.seats);
            main.tell_assembler(Input::View(view.clone(), workers.clone()));
            tracing::info!(view = view.number, workers = workers.len(), hosts = books.hosts.len(), "new view");
            main.link_now.notify_one();
        }
        let changes_lanes = reading.slice != self.express.as_ref().and_then(|express| express.lane.slice);
        let needs_all = changes_lanes || !self.adopted.is_empty();
        let receipts_end = if needs_all { reading.end } else { self.end_of_sections_at_hand(&reading) };
        self.take_receipts(&reading, receipts_end).await?;
        while let Some((adopted, readers)) = self.adopted.last_mut() {
            adopted.catch_up(&main.context, &reading.entries, readers).await?;
            self.adopt(reading.now);
        }
        if changes_lanes {
            self.change_lanes(reading).await;
        }
        Ok(())
    }

    fn note_inheritance(&self, reading: &Reading) {
        let mut books = self.stay.main.books.lock();
        let is_loading = books.loading.values().any(|loading| !loading.is_stuck);
        books.inherited_ns = reading.givers_ns.into_iter().chain(books.inherited_ns.filter(|_| is_loading)).min();
    }

    /// One slice follows another at once, so that the main lane takes none of the batches that they share.
    async fn change_lanes(&mut self, reading: Reading) {
        let main = &self.stay.main;
        let next = match reading.slice.zip(reading.express_view) {
            // The ways to the other seats are opened as the main assembler enters the view.
            Some((_, (view, ..))) if main.assembled.lock().view != view.number => return,
            Some((slice, (view, peers, _))) => {
                let assembler = main.with_assembler(move |it| it.fork(slice.from_ns)).await;
                Some(Express::start(main, slice, self.express.as_ref(), assembler, view, peers))
            }
            None => None,
        };
        let books = &mut *main.books.lock();
        *self.stay.express.lock() = next.as_ref().map(|express| express.lane.clone());
        if let Some(ended) = std::mem::replace(&mut self.express, next) {
            main.context.exchange.close_channel(ended.lane.channel());
            self.express.iter().for_each(|next| next.succeed(&ended, books));
            ended.give_back(books);
        }
        self.express.iter_mut().for_each(|express| express.borrow(books, reading.now));
        tracing::debug!(slice = ?reading.slice, "the express lane has changed");
        main.link_now.notify_one();
    }

    fn match_groups(&mut self, owned: &[(Group, Holding)]) {
        let mut books = self.stay.main.books.lock();
        let holding = |group| owned.binary_search_by_key(&group, |&(group, _)| group).ok().map(|at| &owned[at].1);
        books.keep_only(|group, tenure| holding(group).is_some_and(|holding| holding.tenure == tenure));
        books.leaving = owned.iter().filter(|(_, holding)| holding.heir.is_some()).map(|&(group, _)| group).collect();
        let is_new = |(group, _): &&(Group, _)| !books.groups.contains_key(group) && !books.loading.contains_key(group);
        for (_, groups) in resumes(owned.iter().filter(is_new).map(|(group, holding)| (*group, holding))) {
            books
                .loading
                .extend(groups.iter().map(|&(group, tenure)| (group, Loading { tenure, ..Loading::default() })));
            self.adoptions.spawn(reqpath_platform::owned(load_patiently(self.stay.main.clone(), groups)));
        }
        self.stay.main.link_now.notify_one();
    }

    /// Returns whether there were any.
    async fn read_packs_until(&self, reading: &Reading, end: u64) -> Result<bool> {
        let Lane { context, seat, books, .. } = &*self.stay.main;
        let unread = between(&reading.entries, books.lock().packs_position, end);
        let packs = read_packs(context, unread, &[*seat]).await?;
        let (has_news, horizon_ns) = (!packs.is_empty(), self.stay.main.flow.lock().horizon_ns.max(reading.linked_ns));
        let books = &mut *books.lock();
        books.take_packs_with(context, packs, end.max(books.packs_position), horizon_ns);
        context.served.lock().add(&std::mem::take(&mut books.served));
        Ok(has_news)
    }

    async fn take_packs(&mut self, reading: &Reading) -> Result<()> {
        let has_news = self.read_packs_until(reading, reading.end).await?;
        let books = &mut *self.stay.main.books.lock();
        self.stay.main.flow.lock().read_at = reading.now;
        self.express.iter_mut().for_each(|express| express.borrow(books, reading.now));
        if has_news {
            self.stay.main.link_now.notify_one();
        }
        Ok(())
    }

    fn end_of_sections_at_hand(&self, reading: &Reading) -> u64 {
        let unread = between(&reading.entries, self.stay.main.books.lock().receipts_position, reading.end);
        let is_awaited = |entry: &&Arc<FeedEntry>| match entry.item {
            FeedItem::Receipt { blob, .. } => {
                reading.now.uptime_ns - entry.at.uptime_ns < SECTION_WAIT_NS
                    && self.stay.main.context.exchange.section(blob).is_none()
            }
            _ => false,
        };
        unread.iter().find(is_awaited).map_or(reading.end, |entry| entry.position)
    }

    async fn take_receipts(&self, reading: &Reading, end: u64) -> Result<()> {
        let Lane { context, seat, books, .. } = &*self.stay.main;
        let start = books.lock().receipts_position;
        let unread = between(&reading.entries, start, end);
        let receipts = read_receipts(context, unread, &[*seat], |blob| context.exchange.section(blob)).await?;
        if receipts.iter().any(|receipt| receipt.content.is_none()) {
            return Err(ReceiptLost.into());
        }
        books.lock().take_receipts(&receipts, end.max(start));
        if !receipts.is_empty() {
            context.exchange.forget_sections(receipts.iter().filter_map(|receipt| Some(receipt.entry.item.head()?.0)));
            let sealed = receipts.into_iter().flat_map(|receipt| receipt.content).flat_map(|it| it.sealed).collect();
            self.express.iter().for_each(|express| express.note_sealed(&sealed));
            self.stay.main.tell_assembler(Input::Sealed(sealed));
        }
        Ok(())
    }

    fn adopt(&mut self, read_at: Moment) {
        let Some((mut adopted, readers)) = self.adopted.pop() else { return };
        let context = &self.stay.main.context;
        // Nobody knows how far a lost seat had counted.
        if context.catalog.read(|state| readers.iter().any(|&seat| state.roster.seated().all(|it| it.0 != seat))) {
            context.possibly_uncounted.fetch_add(adopted.served_earlier, Relaxed);
        }
        let mut books = self.stay.main.books.lock();
        let groups = adopted.groups.len();
        adopted.keep_only(|group, tenure| books.loading.get(&group).is_some_and(|loading| loading.tenure == tenure));
        if adopted.groups.len() < groups {
            // Some have moved on, and their next owners count their requests too.
            adopted.served = Default::default();
        }
        let pending: u64 = adopted.hosts.values().map(|book| book.pending()).sum();
        let lent = adopted.hosts.values().flat_map(|book| &book.loans).map(|loan| loan.ordinals.len() as u64);
        self.stay.main.context.relinked_spans.fetch_add(pending.saturating_sub(lent.sum()), Relaxed);
        tracing::debug!(hosts = adopted.hosts.len(), pending, "took over");
        let horizon_ns = self.stay.main.flow.lock().horizon_ns;
        adopted.hosts.values_mut().for_each(|book| book.take_over(horizon_ns));
        books.adopt(adopted);
        self.express.iter_mut().for_each(|express| express.borrow(&mut books, read_at));
        self.stay.main.link_now.notify_one();
    }
}

fn between(entries: &[Arc<FeedEntry>], start: u64, end: u64) -> &[Arc<FeedEntry>] {
    let index = |position| entries.partition_point(|entry| entry.position < position);
    &entries[index(start)..index(end.max(start))]
}

/// Gives the books of those groups that are still this seat's, each with the seats that the feed addresses them to.
async fn load_patiently(main: Arc<Lane>, groups: Vec<(Group, u64)>) -> Vec<(Books, Vec<Seat>)> {
    let (context, began) = (&main.context, Instant::now());
    loop {
        let resumes = context.catalog.read(|state| {
            let kept = groups.iter().filter(|&&(group, tenure)| state.groups.get(group).tenure == tenure);
            resumes(kept.map(|&(group, _)| (group, state.groups.get(group))))
        });
        let loads = resumes.iter().map(async |(resume, groups)| {
            let books: Books = load(context, resume, groups).await?;
            for lore in fetch_all(context, books.lore.as_slice()).await?.into_iter().flatten() {
                main.with_assembler(move |assembler| assembler.take_lore(&lore)).await;
            }
            anyhow::Ok((books, resume.readers.clone()))
        });
        match futures::future::try_join_all(loads).await {
            Ok(loaded) => return loaded,
            Err(cause) if began.elapsed() > main.stuck_after() / 2 => {
                let is_overdue = began.elapsed() > main.stuck_after();
                let mut books = main.books.lock();
                for (group, _) in &groups {
                    let Some(loading) = books.loading.get_mut(group).filter(|it| !it.is_stuck) else { continue };
                    (loading.is_stuck, loading.is_failing) = (is_overdue && loading.is_failing, true);
                    if loading.is_stuck && Some(group) == groups.first().map(|(group, _)| group) {
                        tracing::warn!("some hosts cannot be taken over yet: {cause:#}");
                    }
                }
            }
            Err(_) => {}
        }
        sleep(RETRY_AFTER).await;
    }
}
