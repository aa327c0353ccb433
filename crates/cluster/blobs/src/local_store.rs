//! The copies on this node's disk.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_platform::Disk;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::ask::time_limit;
use crate::format::{self, BlobFile};
use crate::{BlobId, DiskSpace};

const FOLDER: &str = "blobs";
/// Without room for its log, a node could not even apply the releases that would free its disk.
const RESERVE_BYTES_MIN: u64 = 256 << 20;
/// Past this a stalled disk refuses writes, and so pins no more memory or threads.
const WRITES_AT_ONCE: usize = 64;
const READS_AT_ONCE: usize = 64;

/// Peers get a refusal as text, and tell by this one that the disk is full.
pub(crate) const FULL: &str = "the disk is full, but for its reserve";

/// How much of the disk a write may take.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub enum Claim {
    #[default]
    Usual,
    /// From feature level 6. A backlog cannot be sealed without the blob, so it may take a quarter of the reserve.
    Awaited,
    /// The blob lets others go, so it may take half of the reserve. A full disk could not free itself otherwise.
    Freeing,
}

pub(crate) struct LocalStore {
    disk: Arc<dyn Disk>,
    reserve_bytes: u64,
    /// What usual blobs could still take when the disk was last asked, as it is for every write.
    pub room_bytes: Mutex<Option<u64>>,
    /// A copy is listed only once it is synced.
    pub copies: Mutex<BTreeMap<BlobId, Copy>>,
    /// When the disk last failed a write, had no room for it, or was found to hang. One that is merely busy refuses none.
    pub refused_at: Mutex<Option<Instant>>,
    written_at: Mutex<Instant>,
    writes: Semaphore,
    writing_bytes: AtomicU64,
    reads: Semaphore,
}

pub(crate) struct Copy {
    pub file_bytes: u64,
    pub state: CopyState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CopyState {
    /// It was there at the start, so the table may know better whether it is damaged.
    Found,
    Written,
    /// It is kept until it can be replaced, since its other blocks may be the last good ones.
    Damaged,
}

pub(crate) enum ReadError {
    NotHeld,
    /// The copy is missing or damaged, and this is the first that is known of it.
    NewlyBad(io::Error),
    StillBad(io::Error),
    /// It says nothing of the copy, as when the process is short of descriptors.
    Failed(io::Error),
}

fn path(id: BlobId) -> String {
    format!("{FOLDER}/{}", format::file_name(id))
}

impl LocalStore {
    pub async fn open(disk: Arc<dyn Disk>, reserve_bytes: u64) -> io::Result<Self> {
        let found = |(name, file_bytes): (String, u64)| {
            Some((format::parse_file_name(&name)?, Copy { file_bytes, state: CopyState::Found }))
        };
        let copies = Mutex::new(disk.list(FOLDER).await?.into_iter().filter_map(found).collect());
        let (writes, reads) = (Semaphore::new(WRITES_AT_ONCE), Semaphore::new(READS_AT_ONCE));
        let ((room_bytes, refused_at, writing_bytes), written_at) = (Default::default(), Instant::now().into());
        Ok(LocalStore { disk, reserve_bytes, room_bytes, copies, refused_at, written_at, writes, writing_bytes, reads })
    }

    pub fn blob_bytes(&self, id: BlobId) -> Option<u64> {
        self.copies.lock().get(&id).map(|copy| format::blob_bytes(copy.file_bytes))
    }

    pub fn is_damaged(&self, id: BlobId) -> bool {
        self.copies.lock().get(&id).is_some_and(|copy| copy.state == CopyState::Damaged)
    }

    /// The disk's free bytes, its size and its reserve.
    async fn measure(&self) -> io::Result<[u64; 3]> {
        let (free, total) = self.disk.space().await?;
        let reserve_bytes = self.reserve_bytes.min(total / 10).max(RESERVE_BYTES_MIN);
        *self.room_bytes.lock() = Some(free.saturating_sub(reserve_bytes));
        Ok([free, total, reserve_bytes])
    }

    /// The bytes that blobs may still take, and the disk's size.
    pub async fn space(&self, claim: Claim) -> io::Result<(u64, u64)> {
        let [free, total, reserve_bytes] = self.measure().await?;
        let kept_bytes = match claim {
            Claim::Usual => reserve_bytes,
            Claim::Awaited => reserve_bytes / 4 * 3,
            Claim::Freeing => reserve_bytes / 2,
        };
        Ok((free.saturating_sub(kept_bytes), total))
    }

    /// It adds up all copies, so it is not for every write.
    pub async fn disk_space(&self) -> io::Result<DiskSpace> {
        let [free, total_bytes, reserve_bytes] = self.measure().await?;
        let (available_bytes, overdrawn_bytes) =
            (free.saturating_sub(reserve_bytes), reserve_bytes.saturating_sub(free));
        let blob_bytes = self.copies.lock().values().map(|copy| copy.file_bytes).sum();
        Ok(DiskSpace { total_bytes, available_bytes, overdrawn_bytes, blob_bytes })
    }

    /// Must run to its end, or the file would be unknown until the next start.
    pub async fn write(&self, file: &BlobFile, claim: Claim) -> io::Result<()> {
        let note_refusal = || *self.refused_at.lock() = Some(Instant::now());
        let Ok(_turn) = self.writes.try_acquire() else {
            if self.written_at.lock().elapsed() > time_limit(0) {
                note_refusal();
            }
            return Err(io::Error::other("too many writes wait for the disk"));
        };
        let file_bytes = format::file_bytes(file.bytes());
        let needed = self.writing_bytes.fetch_add(file_bytes, Relaxed) + file_bytes;
        let written = match self.space(claim).await {
            Ok((available, _)) if available >= needed => self.disk.write(&path(file.id), file.parts()).await,
            Ok(_) => Err(ErrorKind::StorageFull.into()),
            Err(cause) => Err(cause),
        };
        self.writing_bytes.fetch_sub(file_bytes, Relaxed);
        written.inspect_err(|_| note_refusal())?;
        *self.written_at.lock() = Instant::now();
        self.copies.lock().insert(file.id, Copy { file_bytes, state: CopyState::Written });
        Ok(())
    }

    pub async fn read(&self, id: BlobId, range: Range<u64>) -> Result<Bytes, ReadError> {
        let bytes = self.blob_bytes(id).filter(|&bytes| range.start <= range.end && range.end <= bytes);
        let (bytes, path) = (bytes.ok_or(ReadError::NotHeld)?, path(id));
        let _turn = self.reads.acquire().await;
        let read = format::read_checked(id, bytes, range, |ranges| self.disk.read_ranges(&path, ranges)).await;
        read.map_err(|cause| {
            if !matches!(cause.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof | ErrorKind::NotFound) {
                return ReadError::Failed(cause);
            }
            let mut copies = self.copies.lock();
            let Some(copy) = copies.get_mut(&id) else { return ReadError::NotHeld };
            match std::mem::replace(&mut copy.state, CopyState::Damaged) {
                CopyState::Damaged => ReadError::StillBad(cause),
                CopyState::Found | CopyState::Written => ReadError::NewlyBad(cause),
            }
        })
    }

    /// A file that cannot be removed stays listed, so that it is tried again.
    pub async fn remove(&self, id: BlobId) -> io::Result<()> {
        let Some(copy) = self.copies.lock().remove(&id) else { return Ok(()) };
        self.disk.remove(&path(id)).await.inspect_err(|_| self.copies.lock().extend([(id, copy)]))
    }
}
