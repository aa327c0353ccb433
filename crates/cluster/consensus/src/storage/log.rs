//! Raft's log, whole in memory, with one task that makes changes durable in order.
//!
//! Changes are appended to the file. It is written anew after a start, a purge or an error, so that nothing is ever
//! appended behind a torn frame, and a failed sync is never trusted.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use reqpath_platform::{Machine, Platform};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use super::high_water::HighWater;
use super::{Contents, LOG_PATH, RETRY_PAUSE, Record, frames};
use crate::types::{Entry, LogId, Types, Vote, encode, entry_bytes};

/// Keeps one append short enough for the heartbeats that share its connection.
const APPEND_BYTES_MAX: usize = 1 << 20;
const STUCK_AFTER: Duration = Duration::from_secs(1);

type OnDurable = Box<dyn FnOnce() + Send>;

#[derive(Clone, Default)]
pub(crate) struct Log(Arc<Shared>);

#[derive(Default)]
struct Shared {
    inner: Mutex<Inner>,
    changed: Notify,
}

#[derive(Default)]
struct Inner {
    contents: Contents,
    unwritten: Vec<Record>,
    waiting: Vec<OnDurable>,
    can_append: bool,
    /// A log that reaches this entry holds every promise that still counts.
    whole_from: Option<LogId>,
    is_whole: bool,
    writing_since: Option<Instant>,
    failure: Option<String>,
}

impl Log {
    pub fn read<T>(&self, look: impl FnOnce(&Contents) -> T) -> T {
        look(&self.0.inner.lock().contents)
    }

    /// The file follows with the next change.
    pub fn replace(&self, contents: Contents) {
        let mut inner = self.0.inner.lock();
        inner.contents = contents;
        (inner.whole_from, inner.is_whole) = (None, false);
        inner.can_append = false;
    }

    pub async fn write(&self, records: impl IntoIterator<Item = Record>) {
        let (done, durable) = oneshot::channel();
        self.submit(records, Box::new(move || done.send(()).unwrap_or(())));
        durable.await.expect("the writer keeps every waiter");
    }

    /// Whether the disk is known to be as the last run left it. To be asked before the first write.
    pub fn prove_current(&self, machine: &dyn Machine) -> bool {
        let is_current = self.read(HighWater::of).is_some_and(|disk| disk.reaches_mark(machine));
        self.trust_from(self.read(Contents::last).filter(|_| is_current));
        is_current
    }

    /// Keeps the high-water mark once the log has this entry. It is then kept even if the log is cut back.
    pub fn trust_from(&self, entry: Option<LogId>) {
        let mut inner = self.0.inner.lock();
        inner.whole_from = inner.whole_from.or(entry);
    }

    /// Why changes are not reaching the disk, if they are not.
    pub fn trouble(&self) -> Option<String> {
        let inner = self.0.inner.lock();
        let is_stuck = inner.writing_since.is_some_and(|since| since.elapsed() > STUCK_AFTER);
        inner.failure.clone().or_else(|| is_stuck.then(|| "the disk has stalled".into()))
    }

    fn submit(&self, records: impl IntoIterator<Item = Record>, on_durable: OnDurable) {
        let mut inner = self.0.inner.lock();
        for record in records {
            inner.can_append &= !matches!(record, Record::Purge(_));
            inner.contents.add(record.clone());
            inner.unwritten.push(record);
        }
        inner.waiting.push(on_durable);
        self.0.changed.notify_one();
    }

    pub async fn keep_writing(self, platform: Platform) {
        loop {
            self.0.changed.notified().await;
            let mut waiting = Vec::new();
            while let Err(cause) = self.flush(&platform, &mut waiting).await {
                self.note_failure(cause);
                sleep(RETRY_PAUSE).await;
            }
            let mut inner = self.0.inner.lock();
            (inner.writing_since, inner.failure) = (None, None);
            drop(inner);
            waiting.into_iter().for_each(|on_durable| on_durable());
        }
    }

    fn note_failure(&self, cause: io::Error) {
        let mut inner = self.0.inner.lock();
        inner.can_append = false;
        if inner.failure.replace(format!("the catalog's log cannot be written: {cause}")).is_none() {
            tracing::warn!(%cause, "the catalog's log cannot be written; trying again");
        }
    }

    async fn flush(&self, Platform { disk, machine, .. }: &Platform, waiting: &mut Vec<OnDurable>) -> io::Result<()> {
        let (is_append, records, mark) = {
            let mut inner = self.0.inner.lock();
            waiting.append(&mut inner.waiting);
            if waiting.is_empty() {
                return Ok(());
            }
            inner.writing_since.get_or_insert_with(Instant::now);
            let (is_append, unwritten) = (inner.can_append, std::mem::take(&mut inner.unwritten));
            inner.can_append = true;
            inner.is_whole |= inner.whole_from.is_some() && inner.contents.last() >= inner.whole_from;
            let mark = HighWater::of(&inner.contents).filter(|_| inner.is_whole);
            (is_append, if is_append { unwritten } else { inner.contents.records() }, mark)
        };
        if is_append {
            disk.append_and_sync(LOG_PATH, frames::frame(encode(&records)).concat().into()).await?;
        } else {
            disk.write(LOG_PATH, frames::file([encode(&records)])).await?;
        }
        mark.inspect(|mark| mark.note(&**machine));
        Ok(())
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let from_start = (range.start_bound(), std::ops::Bound::Unbounded);
        Ok(self.read(|log| {
            let wanted = log.entries.range(from_start).take_while(|(index, _)| range.contains(index));
            wanted.map(|(_, entry)| entry.clone()).collect()
        }))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (self.try_get_log_entries(start..end).await?, 0);
        entries.retain(|entry| {
            let fits = bytes < APPEND_BYTES_MAX;
            bytes += entry_bytes(entry);
            fits
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read(|log| log.vote))
    }
}

// The committed position is not saved: a node serves nothing until it has applied an entry newer than its start.
impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.read(|log| LogState { last_purged_log_id: log.purged, last_log_id: log.last() }))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write([Record::Vote(*vote)]).await;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.submit(entries.into_iter().map(Record::Entry), Box::new(move || callback.io_completed(Ok(()))));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.submit([Record::Truncate(last.next_index())], Box::new(|| ()));
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.submit([Record::Purge(last)], Box::new(|| ()));
        Ok(())
    }
}
