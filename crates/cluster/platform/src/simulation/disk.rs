//! A disk that is as unkind as the [`Disk`] trait allows.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Capacity, SharedRng};
use crate::Disk;

const CAPACITY_BYTES: u64 = 100 << 30;

pub struct SimDisk {
    rng: SharedRng,
    /// Is charged for the work on what is read.
    capacity: Arc<Capacity>,
    state: Mutex<State>,
}

struct State {
    image: DiskImage,
    /// Removed files that a power loss may bring back.
    ghosts: BTreeMap<String, File>,
    latency: RangeInclusive<Duration>,
    stalled_until: Instant,
    full: bool,
    failing: bool,
}

/// A disk's files at one moment. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskImage(BTreeMap<String, File>);

#[derive(Clone, Default)]
struct File {
    bytes: Vec<u8>,
    /// How many of the bytes are durable, if the file's name is.
    synced: Option<usize>,
}

impl SimDisk {
    pub(super) fn new(rng: SharedRng, capacity: Arc<Capacity>) -> Self {
        let state = State {
            image: DiskImage::default(),
            ghosts: BTreeMap::new(),
            latency: Duration::ZERO..=Duration::from_millis(2),
            stalled_until: Instant::now(),
            full: false,
            failing: false,
        };
        Self { rng, capacity, state: Mutex::new(state) }
    }

    /// How long each operation takes; up to 2 ms until set.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.state.lock().latency = latency;
    }

    /// Holds up every operation for this long from now.
    pub fn stall(&self, duration: Duration) {
        self.state.lock().stalled_until = Instant::now() + duration;
    }

    /// While full, writes fail, and a failed append may leave a part of its bytes behind.
    pub fn set_full(&self, full: bool) {
        self.state.lock().full = full;
    }

    /// While failing, every operation returns an I/O error.
    pub fn set_failing(&self, failing: bool) {
        self.state.lock().failing = failing;
    }

    pub fn image(&self) -> DiskImage {
        self.state.lock().image.clone()
    }

    /// Rolls the disk back, or with the default image empties it.
    pub fn restore(&self, image: DiskImage) {
        let mut state = self.state.lock();
        state.image = image;
        state.ghosts.clear();
    }

    pub fn paths(&self) -> Vec<String> {
        self.state.lock().image.0.keys().cloned().collect()
    }

    /// Flips one bit of a file, if it has any.
    pub fn corrupt(&self, path: &str) {
        self.damage(path, |bytes, at| bytes[at] ^= 1 << self.rng.below(8));
    }

    /// Cuts a file short, synced or not.
    pub fn truncate(&self, path: &str) {
        self.damage(path, Vec::truncate);
    }

    fn damage(&self, path: &str, harm: impl FnOnce(&mut Vec<u8>, usize)) {
        if let Some(file) = self.state.lock().image.0.get_mut(path).filter(|file| !file.bytes.is_empty()) {
            let at = self.rng.below(file.bytes.len());
            harm(&mut file.bytes, at);
            file.synced = file.synced.map(|synced| synced.min(file.bytes.len()));
        }
    }

    pub(super) fn lose_power(&self) {
        let State { image: DiskImage(files), ghosts, .. } = &mut *self.state.lock();
        files.retain(|_, file| file.synced.is_some() || self.rng.chance(0.5));
        for (path, ghost) in std::mem::take(ghosts).into_iter().filter(|_| self.rng.chance(0.5)) {
            files.entry(path).or_insert(ghost);
        }
        for file in files.values_mut() {
            let synced = file.synced.unwrap_or(0);
            let torn = if self.rng.chance(0.5) { 0 } else { self.rng.below(file.bytes.len() - synced + 1) };
            file.bytes.truncate(synced + torn);
            file.synced = Some(file.bytes.len());
        }
    }

    /// The operation takes effect before or after its latency, so a crash can fall on either side of it.
    async fn operate<T>(&self, operation: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let (latency, stalled_until) = {
            let state = self.state.lock();
            (self.rng.duration(state.latency.clone()), state.stalled_until)
        };
        let is_early = self.rng.chance(0.5) && stalled_until <= Instant::now();
        if !is_early {
            sleep_until(stalled_until.max(Instant::now()) + latency).await;
        }
        let result = match &mut *self.state.lock() {
            State { failing: true, .. } => Err(io::Error::other("input/output error")),
            state => operation(state),
        };
        if is_early {
            sleep(latency).await;
        }
        result
    }
}

impl State {
    fn file(&mut self, path: &str) -> io::Result<&mut File> {
        self.image.0.get_mut(path).ok_or_else(|| io::Error::new(ErrorKind::NotFound, format!("{path}: no such file")))
    }

    fn check_room(&self) -> io::Result<()> {
        if self.full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

#[async_trait]
impl Disk for SimDisk {
    async fn write(&self, path: &str, parts: Vec<Bytes>) -> io::Result<()> {
        self.operate(|state| {
            state.check_room()?;
            let bytes = parts.concat();
            state.image.0.insert(path.to_owned(), File { synced: Some(bytes.len()), bytes });
            Ok(())
        })
        .await
    }

    async fn append(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.operate(|state| {
            let fits = if state.full { self.rng.below(bytes.len().max(1)) } else { bytes.len() };
            state.image.0.entry(path.to_owned()).or_default().bytes.extend_from_slice(&bytes[..fits]);
            state.check_room()
        })
        .await
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        self.operate(|state| state.file(path).map(|file| file.synced = Some(file.bytes.len()))).await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        let bytes = self.operate(|state| Ok(Bytes::copy_from_slice(&state.file(path)?.bytes))).await;
        bytes.inspect(|_| self.capacity.fetched())
    }

    async fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.capacity.fetched();
        self.operate(|state| {
            let part = state.file(path)?.bytes.get(range.start as usize..range.end as usize);
            part.map(Bytes::copy_from_slice).ok_or(ErrorKind::UnexpectedEof.into())
        })
        .await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.operate(|state| {
            state.ghosts.extend(state.image.0.remove_entry(path));
            Ok(())
        })
        .await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let folder = folder.trim_end_matches('/');
        let named = |(path, file): (&String, &File)| {
            let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
            (parent == folder).then(|| (name.to_owned(), file.bytes.len() as u64))
        };
        self.operate(|state| Ok(state.image.0.iter().filter_map(named).collect())).await
    }

    async fn space(&self) -> io::Result<(u64, u64)> {
        self.operate(|state| {
            let used: u64 = state.image.0.values().map(|file| file.bytes.len() as u64).sum();
            Ok((if state.full { 0 } else { CAPACITY_BYTES - used }, CAPACITY_BYTES))
        })
        .await
    }
}
