//! The live state and its snapshots.
//!
//! Encoding the live state would hold up every command meanwhile. So a snapshot is made from the one before it and
//! the entries applied since, on a copy that nobody else sees.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{LogIdOptionExt, RaftSnapshotBuilder};
use parking_lot::{Mutex, RwLock};
use reqpath_platform::Platform;
use tokio::sync::watch;

use super::{RETRY_PAUSE, SNAPSHOT_PATH, frames};
use crate::clock::Clock;
use crate::state::{Applied, Bookkeeping, Image, Kind};
use crate::types::{Entry, LogId, Membership, Snapshot, SnapshotMeta, Types, encode, entry_bytes};

/// A snapshot is due when the entries since the last weigh about as much as it or this, so the cost per entry is constant.
const SNAPSHOT_AFTER_BYTES_MIN: usize = 256 << 10;

#[derive(Clone)]
pub(crate) struct Machine(Arc<Shared>);

struct Shared {
    platform: Platform,
    kind: Kind,
    /// Scales the threshold for snapshots, or every node would write its own at once and slow all voters' disks.
    stagger_percent: usize,
    live: RwLock<Image>,
    applied: watch::Sender<Applied>,
    clock: Clock,
    /// The index of the next entry to apply.
    next_index: watch::Sender<u64>,
    recipe: Mutex<Recipe>,
    /// Held to replace the snapshot. Holds the node's ticket, which marks the file as belonging with its log.
    ticket: tokio::sync::Mutex<u64>,
}

/// Adds up to the live state.
#[derive(Clone, Default)]
struct Recipe {
    snapshot: Option<Snapshot>,
    since: Vec<Entry>,
}

impl Recipe {
    fn cook(self, kind: Kind) -> io::Result<Snapshot> {
        let mut image = self.snapshot.map_or(Ok(kind.empty()), |snapshot| kind.decode(&snapshot.snapshot))?;
        self.since.iter().try_for_each(|entry| image.apply(entry).map(drop))?;
        Ok(Snapshot { meta: meta_of(&image.bookkeeping), snapshot: image.encode() })
    }
}

fn meta_of(bookkeeping: &Bookkeeping) -> SnapshotMeta {
    SnapshotMeta { last_log_id: bookkeeping.last, last_membership: bookkeeping.membership.clone() }
}

pub(super) fn snapshot_in(file: Bytes, ticket: u64) -> Option<Bytes> {
    let [owner, snapshot] = frames::bodies(file).ok()?.try_into().ok()?;
    (owner == encode(&ticket)).then_some(snapshot)
}

impl Machine {
    pub fn new(platform: Platform, kind: Kind) -> Self {
        Self(Arc::new(Shared {
            stagger_percent: 60 + (platform.machine.random() % 50) as usize,
            platform,
            kind,
            live: RwLock::new(kind.empty()),
            applied: Default::default(),
            clock: Clock::new(),
            next_index: Default::default(),
            recipe: Default::default(),
            ticket: Default::default(),
        }))
    }

    /// A read inside another would deadlock behind a waiting writer. No simulation has one, so tests fail on the nesting.
    pub fn read<T>(&self, look: impl FnOnce(&Image) -> T) -> T {
        thread_local!(static READING: std::cell::RefCell<()> = Default::default());
        READING.with(|reading| {
            let outermost = reading.try_borrow_mut();
            debug_assert!(outermost.is_ok(), "the state is read from inside a read");
            let image = if outermost.is_ok() { self.0.live.read() } else { self.0.live.read_recursive() };
            look(&image)
        })
    }

    pub fn applied(&self) -> watch::Receiver<Applied> {
        self.0.applied.subscribe()
    }

    pub fn clock(&self) -> &Clock {
        &self.0.clock
    }

    pub async fn wait_until_applied(&self, log_index: u64) {
        drop(self.0.next_index.subscribe().wait_for(|next| *next > log_index).await);
    }

    pub fn is_snapshot_due(&self) -> bool {
        let recipe = self.0.recipe.lock();
        let snapshot_bytes = recipe.snapshot.as_ref().map_or(0, |snapshot| snapshot.snapshot.len());
        let due_bytes = snapshot_bytes.max(SNAPSHOT_AFTER_BYTES_MIN) / 100 * self.0.stagger_percent;
        recipe.since.iter().map(entry_bytes).sum::<usize>() > due_bytes
    }

    pub async fn reset(&self, ticket: u64) {
        *self.0.ticket.lock().await = ticket;
        self.switch_to(self.0.kind.empty(), None);
    }

    /// Returns the last entry that the snapshot covers.
    pub(super) async fn restore(&self, ticket: u64, snapshot: Option<Bytes>) -> io::Result<Option<LogId>> {
        self.reset(ticket).await;
        if let Some(snapshot) = snapshot {
            self.switch_to(self.decode(snapshot.clone()).await?, Some(snapshot));
        }
        Ok(self.read(|image| image.bookkeeping.last))
    }

    /// Makes a backup's state this node's first, durably.
    pub async fn begin_with(&self, image: Image) {
        let (snapshot, image) = self.0.platform.compute_bulk(move || (image.encode(), image)).await;
        self.save(*self.0.ticket.lock().await, snapshot.clone()).await;
        self.switch_to(image, Some(snapshot));
    }

    /// Encodes the live state without holding up commands.
    pub async fn encode_live(&self) -> io::Result<Bytes> {
        let (recipe, kind) = (self.0.recipe.lock().clone(), self.0.kind);
        Ok(self.0.platform.compute_bulk(move || recipe.cook(kind)).await?.snapshot)
    }

    pub async fn decode(&self, snapshot: Bytes) -> io::Result<Image> {
        let kind = self.0.kind;
        self.0.platform.compute(move || kind.decode(&snapshot)).await
    }

    fn switch_to(&self, image: Image, snapshot: Option<Bytes>) {
        let snapshot = snapshot.map(|snapshot| Snapshot { meta: meta_of(&image.bookkeeping), snapshot });
        *self.0.recipe.lock() = Recipe { snapshot, since: Vec::new() };
        let old = std::mem::replace(&mut *self.0.live.write(), image);
        self.0.platform.machine.spawn_compute(Box::new(move || drop(old)));
        self.announce();
    }

    fn announce(&self) {
        let (applied, last) = self.read(|image| (image.bookkeeping.applied, image.bookkeeping.last));
        let known = *self.0.applied.borrow();
        if applied != known {
            if applied.ahead_ns != known.ahead_ns {
                let seconds = Duration::from_nanos(applied.ahead_ns.unsigned_abs()).as_secs();
                tracing::warn!(seconds, "most clocks were set back; deadlines run on a time that is this far ahead");
            }
            self.0.clock.note_applied(applied);
            self.0.applied.send_replace(applied);
        }
        self.0.next_index.send_replace(last.next_index());
    }

    async fn save(&self, ticket: u64, snapshot: Bytes) {
        let file = frames::file([encode(&ticket), snapshot]);
        let mut has_warned = false;
        while let Err(cause) = self.0.platform.disk.write(SNAPSHOT_PATH, file.clone()).await {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%cause, "the catalog's snapshot cannot be written; trying again");
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let ticket = self.0.ticket.lock().await;
        let (recipe, kind) = (self.0.recipe.lock().clone(), self.0.kind);
        let covered = recipe.since.len();
        let snapshot = self.0.platform.compute_bulk(move || recipe.cook(kind)).await?;
        self.save(*ticket, snapshot.snapshot.clone()).await;
        let mut recipe = self.0.recipe.lock();
        recipe.since.drain(..covered);
        Ok(recipe.snapshot.insert(snapshot).clone())
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok(self.read(|image| (image.bookkeeping.last, image.bookkeeping.membership.clone())))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let replies = self.0.live.write().apply(&entry)?;
            self.0.recipe.lock().since.push(entry);
            if let Some(responder) = responder {
                responder.send(replies);
            }
            // A long replay must leave room for heartbeats.
            tokio::task::coop::consume_budget().await;
        }
        self.announce();
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let ticket = self.0.ticket.lock().await;
        let image = self.decode(snapshot.clone()).await?;
        self.save(*ticket, snapshot.clone()).await;
        self.switch_to(image, Some(snapshot));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.recipe.lock().snapshot.clone())
    }
}
