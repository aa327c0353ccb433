//! Follows the catalog's feed for the hosts that this node owns.
//!
//! Recovery has no path of its own. Taking over a host only moves the two read positions back to its checkpoint;
//! receipts are then read first, as always, and what they cover is not linked again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use reqpath_catalog::{BatchRef, FeedEntry, FeedItem, Resume, Start, State, View};
use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::assemble_stage::Input;
use crate::checkpoint_stage::Draft;
use crate::fetch::{Piece, fetch};
use crate::host::{FedBatch, OwnedHost};
use crate::owned::OwnedHosts;
use crate::pace::Pressure;
use crate::{Context, QUESTIONS_MAX, Questions};

const TURN_INTERVAL: Duration = Duration::from_millis(50);
const STEP_INTERVAL: Duration = Duration::from_nanos(reqpath_link::STEP_NS as u64);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(3);
/// Fragments wait in memory for the slowest node's, so running further ahead of it gains nothing.
const AHEAD_OF_SLOWEST_NS_MAX: i64 = 4 * SECOND_NS;
/// Steps well inside that window keep a backlog flowing: the others hear of each step only when it ends.
const STEP_NS_MAX: i64 = SECOND_NS;
const STEP_SPANS_PER_CORE_MAX: u64 = 200_000;
/// A node this far ahead of the slowest is behind only because it waits for that one, so hurrying gains nothing.
const WAITING_AHEAD_NS: i64 = 3 * SECOND_NS;

pub(crate) struct LinkStage {
    context: Arc<Context>,
    assembler: mpsc::Sender<Input>,
    checkpoints: mpsc::Sender<Draft>,
    questions: Questions<OwnedHosts>,
    hosts: OwnedHosts,
    /// The catalog's count of changes of owner when `hosts` last matched it.
    tenures: u64,
    view: u64,
    receipts_position: u64,
    batches_position: u64,
    next_step: Instant,
    checkpointed: Instant,
}

/// What one turn needs of the catalog, all from one moment.
struct Reading {
    view: View,
    tenures: u64,
    /// The hosts to own, if they may have changed.
    owned: Option<FxHashMap<Name, (u64, Resume)>>,
    entries: Vec<Arc<FeedEntry>>,
    end: u64,
    horizon_ns: i64,
    /// The most that all workers have linked, in any view.
    linked_ns: i64,
}

impl LinkStage {
    pub fn new(
        context: Arc<Context>,
        assembler: mpsc::Sender<Input>,
        checkpoints: mpsc::Sender<Draft>,
        questions: Questions<OwnedHosts>,
    ) -> Self {
        LinkStage {
            context,
            assembler,
            checkpoints,
            questions,
            hosts: OwnedHosts::default(),
            tenures: 0,
            view: 0,
            receipts_position: 0,
            batches_position: 0,
            next_step: Instant::now(),
            checkpointed: Instant::now(),
        }
    }

    pub async fn run(mut self) {
        let mut was_stalled = false;
        loop {
            self.answer_questions().await;
            let next_turn = Instant::now() + TURN_INTERVAL;
            let outcome = self.turn().await;
            if let Err(cause) = &outcome {
                if !was_stalled {
                    tracing::warn!("linking waits: {cause:#}");
                }
                sleep(RETRY_AFTER).await;
            }
            was_stalled = outcome.is_err();
            tokio::time::sleep_until(next_turn).await;
        }
    }

    async fn answer_questions(&mut self) {
        let questions: Vec<_> = std::iter::from_fn(|| self.questions.try_recv().ok()).take(QUESTIONS_MAX).collect();
        if !questions.is_empty() {
            self.with_hosts(|hosts| questions.into_iter().for_each(|question| question(hosts))).await;
        }
    }

    /// Each part either finishes or changes nothing, so a failed turn is simply taken again.
    async fn turn(&mut self) -> Result<()> {
        let reading = self.context.catalog.read(|state| self.read(state));
        self.match_owned_hosts(&reading).await?;
        self.apply_receipts(&reading).await?;
        if reading.view.number != self.view {
            self.enter_view(&reading.view).await?;
        }
        if self.context.is_worker(&reading.view) && Instant::now() >= self.next_step {
            let horizon_ns = self.link(&reading).await?;
            if self.checkpointed.elapsed() >= CHECKPOINT_INTERVAL {
                self.checkpoint(horizon_ns).await;
            }
        }
        Ok(())
    }

    fn read(&self, state: &State) -> Reading {
        let view = state.roster.view().clone();
        let mine = |owner| owner == Some(self.context.node) && self.context.is_worker(&view);
        let owned = (state.hosts.tenures() != self.tenures || view.number != self.view).then(|| {
            let hosts = state.hosts.iter().filter(|(_, host)| mine(host.owner));
            hosts.filter_map(|(name, host)| Some((name, (host.tenure, host.resume.clone()?)))).collect()
        });
        let adopted = owned.iter().flat_map(|owned| self.not_yet_owned(owned)).map(|(_, _, resume)| resume.position);
        let entries = state.feed.since(adopted.fold(self.batches_position, u64::min)).cloned().collect();
        let (tenures, end, horizon_ns) = (state.hosts.tenures(), state.feed.end(), state.feed.horizon_ns());
        Reading { view, tenures, owned, entries, end, horizon_ns, linked_ns: state.roster.linked_ns() }
    }

    fn not_yet_owned(&self, owned: &FxHashMap<Name, (u64, Resume)>) -> Vec<(Name, u64, Resume)> {
        let is_new = |name, tenure| self.hosts.by_name.get(name).is_none_or(|host| host.tenure != tenure);
        let new = owned.iter().filter(|&(name, &(tenure, _))| is_new(name, tenure));
        new.map(|(&name, (tenure, resume))| (name, *tenure, resume.clone())).collect()
    }

    async fn match_owned_hosts(&mut self, reading: &Reading) -> Result<()> {
        let Some(owned) = &reading.owned else { return Ok(()) };
        let adopted = self.load(self.not_yet_owned(owned), reading.horizon_ns).await?;
        self.hosts.by_name.retain(|name, _| owned.contains_key(name));
        for host in adopted {
            let position = owned[&host.name].1.position;
            self.receipts_position = self.receipts_position.min(position);
            self.batches_position = self.batches_position.min(position);
            self.hosts.by_name.insert(host.name, host);
        }
        self.tenures = reading.tenures;
        self.publish_reports();
        Ok(())
    }

    async fn load(&self, hosts: Vec<(Name, u64, Resume)>, horizon_ns: i64) -> Result<Vec<OwnedHost>> {
        let (mut loaded, mut saved) = (Vec::new(), Vec::new());
        for (name, tenure, Resume { position, start }) in hosts {
            match start {
                Start::Fresh { ordinal } => loaded.push(OwnedHost::fresh(name, tenure, position, ordinal)),
                Start::Checkpoint { blob, bytes } => saved.push(((blob, bytes), (name, tenure, position))),
            }
        }
        saved.sort_by_key(|((blob, bytes), _)| (*blob, bytes.start));
        let (pieces, hosts): (Vec<Piece>, Vec<_>) = saved.into_iter().unzip();
        let checkpoints = fetch(&self.context.blobs, &pieces).await?;
        let restore = move |((name, tenure, position), bytes): (_, bytes::Bytes)| {
            OwnedHost::restore(name, tenure, position, &bytes, horizon_ns)
        };
        let restore_all = move || hosts.into_par_iter().zip(checkpoints).map(restore).collect::<Result<Vec<_>>>();
        loaded.extend(self.context.platform.compute_bulk(restore_all).await?);
        Ok(loaded)
    }

    async fn apply_receipts(&mut self, reading: &Reading) -> Result<()> {
        let mut pieces = Vec::new();
        for entry in reading.entries.iter().filter(|entry| entry.position >= self.receipts_position) {
            if let FeedItem::Receipt { view, sections } = &entry.item {
                // Hosts move only between views, so this view's receipts have all of ours in our own section.
                let wanted = |(owner, _): &&_| *view != reading.view.number || *owner == self.context.node;
                pieces.extend(sections.iter().filter(wanted).map(|(_, bytes)| (entry.blob, bytes.clone())));
            }
        }
        if !pieces.is_empty() && !self.hosts.by_name.is_empty() {
            let sections = fetch(&self.context.blobs, &pieces).await?;
            self.with_hosts(move |hosts| hosts.apply_receipts(&sections)).await?;
        }
        self.receipts_position = reading.end;
        if self.hosts.by_name.is_empty() {
            self.batches_position = reading.end;
        }
        Ok(())
    }

    async fn enter_view(&mut self, view: &View) -> Result<()> {
        let linked = self.with_hosts(OwnedHosts::output_again).await;
        tracing::info!(view = view.number, workers = view.workers.len(), hosts = self.hosts.by_name.len(), "new view");
        self.assembler.send(Input::View(view.clone())).await?;
        self.assembler.send(Input::Linked { linked, horizon_ns: i64::MIN }).await?;
        (self.view, self.next_step) = (view.number, Instant::now());
        Ok(())
    }

    /// Links the next stretch of the feed, and returns the horizon reached.
    async fn link(&mut self, reading: &Reading) -> Result<i64> {
        let unread =
            &reading.entries[reading.entries.partition_point(|entry| entry.position < self.batches_position)..];
        let began = Instant::now();
        let slowest_ns = self.context.slowest_horizon_ns(self.view).max(reading.linked_ns);
        let (count, wanted) = self.choose(unread, reading.linked_ns, slowest_ns);
        let (taken, left) = unread.split_at(count);
        let is_previewed = |(entry, batch): &(&FeedEntry, &BatchRef)| {
            self.hosts.by_name.get(&batch.host).is_some_and(|host| host.wants_preview(entry.position, batch))
        };
        let previewed = left.iter().flat_map(|entry| batches(entry)).filter(is_previewed).collect();
        let (arrived, previews) = (self.fetch_batches(wanted).await?, self.fetch_batches(previewed).await?);
        for (name, batch) in arrived {
            self.hosts.by_name.entry(name).and_modify(|host| host.arrived.push(batch));
        }
        for (name, batch) in previews {
            self.hosts.by_name.entry(name).and_modify(|host| host.preview(batch));
        }
        for (entry, batch) in taken.iter().flat_map(|entry| batches(entry)) {
            self.hosts.by_name.entry(batch.host).and_modify(|host| host.pass(entry.position, batch));
        }
        let reached = left.first().map(|entry| (entry.position, entry.horizon_ns));
        let (position, horizon_ns) = reached.unwrap_or((reading.end, reading.horizon_ns));
        self.batches_position = position;
        let fetched = began.elapsed();
        self.next_step = if left.is_empty() { began + STEP_INTERVAL - TURN_INTERVAL / 2 } else { began };
        let backlog_ns = taken.first().map_or(0, |entry| reading.horizon_ns - entry.horizon_ns.max(reading.linked_ns));
        let is_far_ahead = horizon_ns - slowest_ns >= WAITING_AHEAD_NS;
        let pressure = Pressure { backlog_ns, is_far_ahead, cores: self.context.platform.machine.cores() };
        let is_idle = !self.hosts.by_name.values().any(|host| host.has_work(horizon_ns));
        let step = move |hosts: &mut OwnedHosts| hosts.step(horizon_ns, pressure);
        let linked = if is_idle { Vec::new() } else { self.with_hosts(step).await };
        tracing::trace!(entries = count, left = left.len(), hosts = linked.len(), backlog_ns, effort = self.hosts.least_effort(), ?fetched, took = ?began.elapsed(), "linked");
        self.publish_reports();
        self.assembler.send(Input::Linked { linked, horizon_ns }).await?;
        Ok(horizon_ns)
    }

    async fn fetch_batches(&self, batches: Vec<(&FeedEntry, &BatchRef)>) -> Result<Vec<(Name, FedBatch)>> {
        let pieces: Vec<Piece> = batches.iter().map(|(entry, batch)| (entry.blob, batch.bytes.clone())).collect();
        let fed = |((entry, batch), body): ((&FeedEntry, &BatchRef), _)| {
            let FeedEntry { position, horizon_ns, .. } = *entry;
            (batch.host, FedBatch { position, horizon_ns, ordinals: batch.ordinals(), body })
        };
        Ok(batches.into_iter().zip(fetch(&self.context.blobs, &pieces).await?).map(fed).collect())
    }

    /// Accuracy matters most during a backlog, when a question would wait seconds for the end of a step.
    fn publish_reports(&self) {
        let reports = self.hosts.by_name.values().flat_map(|host| host.linker.reports()).collect();
        *self.context.reports.lock() = reports;
    }

    /// How many entries to take now, and the batches in them that need linking.
    fn choose<'a>(
        &self,
        unread: &'a [Arc<FeedEntry>],
        linked_ns: i64,
        slowest_ns: i64,
    ) -> (usize, Vec<(&'a FeedEntry, &'a BatchRef)>) {
        // A node that took over hosts reads old entries again, and need not wait for anyone in that.
        let step_end_ns = unread.first().map_or(0, |entry| entry.horizon_ns).max(linked_ns) + STEP_NS_MAX;
        let horizon_ns_max = step_end_ns.min(slowest_ns + AHEAD_OF_SLOWEST_NS_MAX);
        let spans_max = STEP_SPANS_PER_CORE_MAX * self.context.platform.machine.cores() as u64;
        let (mut count, mut spans, mut wanted) = (0, 0, Vec::new());
        if self.context.sealed.is_backed_up() {
            return (count, wanted);
        }
        while let Some(entry) =
            unread.get(count).filter(|entry| entry.horizon_ns <= horizon_ns_max && spans < spans_max)
        {
            for (entry, batch) in batches(entry) {
                if self.hosts.by_name.get(&batch.host).is_some_and(|host| host.wants(entry.position, batch)) {
                    spans += u64::from(batch.spans);
                    wanted.push((entry, batch));
                }
            }
            count += 1;
        }
        (count, wanted)
    }

    async fn checkpoint(&mut self, horizon_ns: i64) {
        let (position, since_last) = (self.batches_position, self.checkpointed.elapsed());
        self.checkpointed = Instant::now();
        let (parts, hosts) = self.with_hosts(move |hosts| hosts.checkpoint(position, horizon_ns, since_last)).await;
        if !hosts.is_empty() {
            // If the last one is still being written, the next will do.
            let _ = self.checkpoints.try_send(Draft { view: self.view, parts, hosts });
        }
    }

    async fn with_hosts<T: Send + 'static>(&mut self, work: impl FnOnce(&mut OwnedHosts) -> T + Send + 'static) -> T {
        let mut hosts = std::mem::take(&mut self.hosts);
        let result;
        let working = self.context.platform.compute_bulk(move || (work(&mut hosts), hosts));
        (result, self.hosts) = self.context.busy.linking.time(working).await;
        result
    }
}

fn batches(entry: &FeedEntry) -> impl Iterator<Item = (&FeedEntry, &BatchRef)> {
    let batches = match &entry.item {
        FeedItem::Batches(batches) => batches.as_slice(),
        FeedItem::Receipt { .. } => &[],
    };
    batches.iter().map(move |batch| (entry, batch))
}
