//! Keeps a worker's host states level with the catalog: its view, the host partitions that it owns, and the ingest log.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::FutureExt;
use reqpath_catalog::{Holding, HostPartition, IngestLogEntry, IngestLogItem, LiveWindow, Moment, Worker};
use reqpath_records::{SECOND_NS, View, WorkerId, WorkerIds};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::fetch::fetch_all;
use crate::host_states::{Loading, load, read_log_objects, read_receipts, resumes};
use crate::linking::HostStates;
use crate::live_pipeline::LivePipeline;
use crate::pipeline::{Input, Lease, Pipeline};

/// The catalog changes hundreds of times a second in a large cluster.
const TURN_INTERVAL_MIN: Duration = Duration::from_millis(10);
const TURN_INTERVAL_MAX: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A receipt's writer sends each worker its section. One that has not come by then is read from the blob: it was
/// written before this worker was given, or the links are so full that a second way hardly adds to them.
const SECTION_WAIT_NS: i64 = 8 * SECOND_NS;
const RESIGN_AFTER: Duration = Duration::from_secs(20);

/// A view, its workers, and the position in the ingest log at which it began.
type NewView = (Arc<View>, Vec<(WorkerId, Worker)>, u64);

/// What one turn needs of the catalog, all from one moment.
struct Reading {
    view: Option<NewView>,
    /// If they may have changed.
    owned: Option<Vec<(HostPartition, Holding)>>,
    /// From the first receipt that is unread.
    entries: Vec<Arc<IngestLogEntry>>,
    end: u64,
    now: Moment,
    linked_ns: i64,
    live_window: Option<LiveWindow>,
    /// That of a live window whose pipeline has not been started.
    live_view: Option<NewView>,
    /// The least that those workers have linked which are to hand host partitions to this one.
    givers_ns: Option<i64>,
    /// Where in the ingest log this worker handed over host partitions that its host states still have.
    handed_over_at: Option<u64>,
}

struct Follower {
    lease: Arc<Lease>,
    live_pipeline: Option<LivePipeline>,
    /// The catalog's count of changes to its host partitions, when the host states last matched them.
    changes: u64,
    givers: WorkerIds,
    adoptions: JoinSet<Vec<(HostStates, Vec<WorkerId>)>>,
    adopted: Vec<(HostStates, Vec<WorkerId>)>,
}

/// Ends when the worker is lost.
pub(crate) async fn run(lease: Arc<Lease>) -> Result<()> {
    let mut applied = lease.main.context.catalog.applied();
    let mut follower = Follower {
        lease,
        live_pipeline: None,
        changes: u64::MAX,
        givers: WorkerIds::default(),
        adoptions: JoinSet::new(),
        adopted: Vec::new(),
    };
    let mut failing_since = None;
    loop {
        while let Some(Some(adopted)) = follower.adoptions.join_next().now_or_never() {
            follower.adopted.extend(adopted?);
        }
        follower.live_pipeline.as_mut().map_or(Ok(()), LivePipeline::check)?;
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

/// The worker's fragments cannot be told from those in traces. Its hosts' next owners look in the traces.
#[derive(Debug, thiserror::Error)]
#[error("a receipt for its spans was written off")]
struct ReceiptLost;

impl Follower {
    /// `None` once the worker is lost.
    fn read(&mut self) -> Option<Result<(Reading, u64)>> {
        let Pipeline { context, worker_id, host_states, .. } = &*self.lease.main;
        let (known_view, position, leaving) = {
            let host_states = host_states.lock();
            (host_states.view, host_states.receipts_position, host_states.leaving.clone())
        };
        let from = self.adopted.iter().map(|(adopted, _)| adopted.receipts_position).fold(position, u64::min);
        let started = self.live_window();
        context.catalog.read(|state| {
            state.roster.worker_of(context.node, context.incarnation()).filter(|now| now == worker_id)?;
            let (view, changes) = (state.roster.view(), state.host_partitions.changes());
            if changes != self.changes {
                let inherited = state.host_partitions.iter().filter(|(_, holding)| holding.heir == Some(*worker_id));
                self.givers = inherited.map(|(_, holding)| holding.owner).filter(|owner| owner != worker_id).collect();
            }
            let givers_ns = self.givers.iter().filter_map(|giver| Some(state.roster.standing(giver)?.linked_ns)).min();
            let handed_over = leaving
                .iter()
                .map(|&host_partition| state.host_partitions.get(host_partition))
                .filter(|it| it.owner != *worker_id);
            let workers = || state.roster.workers().map(|(worker_id, worker)| (worker_id, worker.clone())).collect();
            let owned = state.host_partitions.iter().filter(|(_, holding)| holding.owner == *worker_id);
            let live_window = state.live_window();
            let reading = state.ingest_log.since(from).context("the ingest log has moved on").map(|entries| Reading {
                view: (view.number != known_view).then(|| (view.clone(), workers(), state.roster.view_position())),
                owned: (changes != self.changes)
                    .then(|| owned.map(|(host_partition, it)| (host_partition, it.clone())).collect()),
                entries,
                end: state.ingest_log.end(),
                now: state.now(),
                linked_ns: state.roster.linked_ns(),
                live_window,
                live_view: (live_window.is_some() && live_window != started)
                    .then(|| (view.clone(), workers(), state.ingest_log.end())),
                givers_ns,
                handed_over_at: handed_over.map(|holding| holding.since_position).min(),
            });
            Some(reading.map(|reading| (reading, changes)))
        })
    }

    /// Each part either finishes or changes nothing, so a failed turn is simply taken again.
    async fn turn(&mut self, reading: Reading, changes: u64) -> Result<()> {
        let main = self.lease.main.clone();
        if let Some(position) = reading.handed_over_at {
            // The heirs count only the requests from there on.
            self.read_log_objects_until(&reading, position).await?;
        }
        if let Some(owned) = &reading.owned {
            self.match_groups(owned);
            self.changes = changes;
        }
        self.note_inheritance(&reading);
        self.take_log_objects(&reading).await?;
        if let Some((view, workers, position)) = &reading.view {
            // Every worker repairs from the same receipts, so both sides of a call agree on whether it is sealed.
            self.take_receipts(&reading, *position).await?;
            let mut host_states = main.host_states.lock();
            (host_states.view, host_states.workers) = (view.number, view.workers);
            main.tell_assembler(Input::View(view.clone(), workers.clone()));
            tracing::info!(view = view.number, workers = workers.len(), hosts = host_states.hosts.len(), "new view");
            main.link_now.notify_one();
        }
        let changes_pipelines = reading.live_window != self.live_window();
        let needs_all = changes_pipelines || !self.adopted.is_empty();
        let receipts_end = if needs_all { reading.end } else { self.end_of_sections_at_hand(&reading) };
        self.take_receipts(&reading, receipts_end).await?;
        if changes_pipelines {
            self.change_pipelines(&reading).await;
        }
        // A host's batches may be lent to the open live window, whose pipeline must be there to take them.
        while reading.live_window == self.live_window()
            && let Some((adopted, readers)) = self.adopted.last_mut()
        {
            adopted.catch_up(&main.context, &reading.entries, readers).await?;
            self.adopt(reading.now);
        }
        Ok(())
    }

    /// That of its live pipeline.
    fn live_window(&self) -> Option<LiveWindow> {
        self.live_pipeline.as_ref()?.pipeline.live_window
    }

    fn note_inheritance(&self, reading: &Reading) {
        let mut host_states = self.lease.main.host_states.lock();
        let is_loading = host_states.loading.values().any(|loading| !loading.is_stuck);
        host_states.inherited_ns =
            reading.givers_ns.into_iter().chain(host_states.inherited_ns.filter(|_| is_loading)).min();
    }

    /// One live window follows another at once, so that the backlog pipeline takes none of the batches that they share.
    async fn change_pipelines(&mut self, reading: &Reading) {
        let main = &self.lease.main;
        let next = match reading.live_window.zip(reading.live_view.clone()) {
            // The ways to the other workers are opened as the main assembler enters the view.
            Some((_, (view, ..))) if main.assembled.lock().view != view.number => return,
            Some((live_window, (view, peers, _))) => {
                let assembler = main.with_assembler(move |it| it.fork(live_window.from_ns)).await;
                Some(LivePipeline::start(main, live_window, self.live_pipeline.as_ref(), assembler, view, peers))
            }
            None => None,
        };
        let host_states = &mut *main.host_states.lock();
        *self.lease.live_pipeline.lock() = next.as_ref().map(|live_pipeline| live_pipeline.pipeline.clone());
        if let Some(ended) = std::mem::replace(&mut self.live_pipeline, next) {
            main.context.exchange.close_channel(ended.pipeline.channel());
            self.live_pipeline.iter().for_each(|next| next.succeed(&ended, host_states));
            ended.give_back(host_states);
        }
        if let Some(live_pipeline) = &mut self.live_pipeline {
            live_pipeline.follow_host_partitions(host_states);
            live_pipeline.borrow(host_states, reading.now);
        }
        tracing::debug!(live_window = ?reading.live_window, "the live pipeline has changed");
        main.link_now.notify_one();
    }

    fn match_groups(&mut self, owned: &[(HostPartition, Holding)]) {
        let mut host_states = self.lease.main.host_states.lock();
        let holding = |host_partition| {
            owned
                .binary_search_by_key(&host_partition, |&(host_partition, _)| host_partition)
                .ok()
                .map(|at| &owned[at].1)
        };
        host_states.keep_only(|host_partition, tenure| {
            holding(host_partition).is_some_and(|holding| holding.tenure == tenure)
        });
        host_states.leaving = owned
            .iter()
            .filter(|(_, holding)| holding.heir.is_some())
            .map(|&(host_partition, _)| host_partition)
            .collect();
        self.live_pipeline.iter().for_each(|live_pipeline| live_pipeline.follow_host_partitions(&host_states));
        let is_new = |(host_partition, _): &&(HostPartition, _)| {
            !host_states.host_partitions.contains_key(host_partition)
                && !host_states.loading.contains_key(host_partition)
        };
        for (_, host_partitions) in
            resumes(owned.iter().filter(is_new).map(|(host_partition, holding)| (*host_partition, holding)))
        {
            host_states.loading.extend(
                host_partitions
                    .iter()
                    .map(|&(host_partition, tenure)| (host_partition, Loading { tenure, ..Loading::default() })),
            );
            self.adoptions.spawn(reqpath_platform::owned(load_patiently(self.lease.main.clone(), host_partitions)));
        }
        self.lease.main.link_now.notify_one();
    }

    /// Returns whether there were any.
    async fn read_log_objects_until(&self, reading: &Reading, end: u64) -> Result<bool> {
        let Pipeline { context, worker_id, host_states, .. } = &*self.lease.main;
        let unread = between(&reading.entries, host_states.lock().log_objects_position, end);
        let log_objects = read_log_objects(context, unread, &[*worker_id]).await?;
        let (has_news, horizon_ns) =
            (!log_objects.is_empty(), self.lease.main.flow.lock().horizon_ns.max(reading.linked_ns));
        let host_states = &mut *host_states.lock();
        host_states.take_log_objects_with(context, log_objects, end.max(host_states.log_objects_position), horizon_ns);
        context.served.lock().add(&std::mem::take(&mut host_states.served));
        Ok(has_news)
    }

    async fn take_log_objects(&mut self, reading: &Reading) -> Result<()> {
        let has_news = self.read_log_objects_until(reading, reading.end).await?;
        let host_states = &mut *self.lease.main.host_states.lock();
        self.lease.main.flow.lock().read_at = reading.now;
        self.live_pipeline.iter_mut().for_each(|live_pipeline| live_pipeline.borrow(host_states, reading.now));
        if has_news {
            self.lease.main.link_now.notify_one();
        }
        Ok(())
    }

    fn end_of_sections_at_hand(&self, reading: &Reading) -> u64 {
        let unread = between(&reading.entries, self.lease.main.host_states.lock().receipts_position, reading.end);
        let is_awaited = |entry: &&Arc<IngestLogEntry>| match entry.item {
            IngestLogItem::Receipt { blob, .. } => {
                reading.now.uptime_ns - entry.at.uptime_ns < SECTION_WAIT_NS
                    && self.lease.main.context.exchange.section(blob).is_none()
            }
            _ => false,
        };
        unread.iter().find(is_awaited).map_or(reading.end, |entry| entry.position)
    }

    async fn take_receipts(&self, reading: &Reading, end: u64) -> Result<()> {
        let Pipeline { context, worker_id, host_states, .. } = &*self.lease.main;
        let start = host_states.lock().receipts_position;
        let unread = between(&reading.entries, start, end);
        let receipts = read_receipts(context, unread, &[*worker_id], |blob| context.exchange.section(blob)).await?;
        if receipts.iter().any(|receipt| receipt.content.is_none()) {
            return Err(ReceiptLost.into());
        }
        host_states.lock().take_receipts(&receipts, end.max(start));
        if !receipts.is_empty() {
            context.exchange.forget_sections(receipts.iter().filter_map(|receipt| Some(receipt.entry.item.head()?.0)));
            let sealed = receipts.into_iter().flat_map(|receipt| receipt.content).flat_map(|it| it.sealed).collect();
            self.live_pipeline.iter().for_each(|live_pipeline| live_pipeline.note_sealed(&sealed));
            self.lease.main.tell_assembler(Input::Sealed(sealed));
        }
        Ok(())
    }

    fn adopt(&mut self, read_at: Moment) {
        let Some((mut adopted, readers)) = self.adopted.pop() else { return };
        let context = &self.lease.main.context;
        // Nobody knows how far a lost worker had counted.
        if context
            .catalog
            .read(|state| readers.iter().any(|&worker_id| state.roster.working().all(|it| it.0 != worker_id)))
        {
            context.possibly_uncounted.fetch_add(adopted.served_earlier, Relaxed);
        }
        let mut host_states = self.lease.main.host_states.lock();
        let host_partitions = adopted.host_partitions.len();
        adopted.keep_only(|host_partition, tenure| {
            host_states.loading.get(&host_partition).is_some_and(|loading| loading.tenure == tenure)
        });
        if adopted.host_partitions.len() < host_partitions {
            // Some have moved on, and their next owners count their requests too.
            adopted.served = Default::default();
        }
        let pending: u64 = adopted.hosts.values().map(|host_state| host_state.pending()).sum();
        let lent =
            adopted.hosts.values().flat_map(|host_state| &host_state.loans).map(|loan| loan.ordinals.len() as u64);
        self.lease.main.context.relinked_spans.fetch_add(pending.saturating_sub(lent.sum()), Relaxed);
        tracing::debug!(hosts = adopted.hosts.len(), pending, "took over");
        let horizon_ns = self.lease.main.flow.lock().horizon_ns;
        adopted.hosts.values_mut().for_each(|host_state| host_state.take_over(horizon_ns, self.live_window()));
        host_states.adopt(adopted);
        if let Some(live_pipeline) = &mut self.live_pipeline {
            live_pipeline.follow_host_partitions(&host_states);
            live_pipeline.borrow(&mut host_states, read_at);
        }
        self.lease.main.link_now.notify_one();
    }
}

fn between(entries: &[Arc<IngestLogEntry>], start: u64, end: u64) -> &[Arc<IngestLogEntry>] {
    let index = |position| entries.partition_point(|entry| entry.position < position);
    &entries[index(start)..index(end.max(start))]
}

/// Gives the host states of those host partitions that are still this worker's, each with the workers that the ingest
/// log addresses them to.
async fn load_patiently(
    main: Arc<Pipeline>,
    host_partitions: Vec<(HostPartition, u64)>,
) -> Vec<(HostStates, Vec<WorkerId>)> {
    let (context, began) = (&main.context, Instant::now());
    loop {
        let resumes = context.catalog.read(|state| {
            let kept = host_partitions
                .iter()
                .filter(|&&(host_partition, tenure)| state.host_partitions.get(host_partition).tenure == tenure);
            resumes(kept.map(|&(host_partition, _)| (host_partition, state.host_partitions.get(host_partition))))
        });
        let loads = resumes.iter().map(async |(resume, host_partitions)| {
            let host_states: HostStates = load(context, resume, host_partitions).await?;
            for assembler_checkpoint in
                fetch_all(context, host_states.assembler_checkpoint.as_slice()).await?.into_iter().flatten()
            {
                main.with_assembler(move |assembler| assembler.take_assembler_checkpoint(&assembler_checkpoint)).await;
            }
            anyhow::Ok((host_states, resume.readers.clone()))
        });
        let note = |cause: &_| context.failed_reads.note(format_args!("the takeover of some hosts waits"), cause);
        match futures::future::try_join_all(loads).await.inspect_err(note) {
            Ok(loaded) => return loaded,
            Err(cause) if began.elapsed() > main.stuck_after() / 2 => {
                let is_overdue = began.elapsed() > main.stuck_after();
                let mut host_states = main.host_states.lock();
                for (host_partition, _) in &host_partitions {
                    let Some(loading) = host_states.loading.get_mut(host_partition).filter(|it| !it.is_stuck) else {
                        continue;
                    };
                    (loading.is_stuck, loading.is_failing) = (is_overdue && loading.is_failing, true);
                    if loading.is_stuck
                        && Some(host_partition) == host_partitions.first().map(|(host_partition, _)| host_partition)
                    {
                        tracing::warn!("some hosts cannot be taken over yet: {cause:#}");
                    }
                }
            }
            Err(_) => {}
        }
        sleep(RETRY_AFTER).await;
    }
}
