//! How many spans a source has made, so that those which a crash catches on their way to the spool are counted.
//!
//! It is one small record, overwritten in place and not synced. That is cheap enough to do for every few packets, and
//! the kernel keeps it however the process ends. After a power loss it is merely old. While batches wait it is synced with
//! each, since nothing else could tell of them if the spool's end were damaged too.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Buf, BufMut};
use crc32fast::Hasher;
use parking_lot::Mutex;
use reqpath_platform::note_path;
use reqpath_records::{Name, StreamId};

use super::errand::Errands;

const WRITE_LIMIT: Duration = Duration::from_secs(1);
const FILE_NAME: &str = "tally.v1";
const NO_OFFSET: i64 = i64::MIN;
const RECORD_BYTES: u64 = 68;

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Entry {
    /// Of the stream that the counts belong to.
    pub order: u64,
    pub made: u64,
    /// Spans that the stream's own counts cover.
    pub accounted: u64,
    /// The latest watermark that was shipped, by this start or an earlier one. Zero if there is none.
    pub watermark_ns: i64,
    /// Of the clock that timed it, if that is known.
    pub offset_ns: Option<i64>,
    /// The stream, and the spans that it had captured at its last sync, for as long as it has files.
    pub synced: (StreamId, u64),
}

pub struct Tally {
    file: Arc<File>,
    errands: Mutex<Errands>,
    entry: Mutex<Entry>,
    durable_spans: AtomicU64,
}

impl Tally {
    /// In the spool's folder, which must be this agent's alone.
    pub fn open(folder: &Path) -> io::Result<Tally> {
        let path = std::path::absolute(folder.join(FILE_NAME))?;
        Self::open_with(&path, note_path(Name::new(&path.to_string_lossy()).stable_hash()))
    }

    /// The same, but it waits for each write however long that takes. It is for a simulation, whose result must not
    /// depend on the real disk's speed.
    pub fn open_patient(folder: &Path) -> io::Result<Tally> {
        Ok(Tally { errands: Errands::start(Duration::MAX)?.into(), ..Self::open(folder)? })
    }

    /// While the disk takes no write, the record is kept at `spare`, in memory that outlasts the process.
    fn open_with(path: &Path, spare: Option<PathBuf>) -> io::Result<Tally> {
        let entry = spare.as_deref().and_then(read).or_else(|| read(path)).unwrap_or_default();
        let write = |path: &Path| {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.write_all_at(&encode(entry), 0).map(|()| file)
        };
        let file = match (write(path), spare) {
            (Err(_), Some(spare)) => write(&spare)?,
            (file, spare) => file.inspect(|_| drop(spare.map(std::fs::remove_file)))?,
        };
        let errands = Errands::start(WRITE_LIMIT)?.into();
        Ok(Tally { file: file.into(), errands, entry: entry.into(), durable_spans: 0.into() })
    }

    /// Counts spans as they begin, once the shipper has started. One that turns out to be no call is taken off again.
    pub fn add(&self, spans: i64) {
        self.change(|entry| entry.made = entry.made.saturating_add_signed(spans));
    }

    pub(crate) fn entry(&self) -> Entry {
        *self.entry.lock()
    }

    /// A write that fails is not reported, since the spool's writes to the same disk are.
    pub(crate) fn change(&self, change: impl FnOnce(&mut Entry)) {
        let mut entry = self.entry.lock();
        let before = *entry;
        change(&mut entry);
        if *entry != before {
            let (file, bytes) = (self.file.clone(), encode(*entry));
            self.errands.lock().run(move || drop(file.write_all_at(&bytes, 0)));
        }
    }

    /// The spooled spans of its stream as of its last sync.
    pub fn durable_spans(&self) -> u64 {
        self.durable_spans.load(Relaxed)
    }

    /// Also before a stream's files are removed, so that no power loss leaves an old entry with nothing to correct it.
    pub(crate) fn sync(&self) {
        self.durable_spans.store(self.entry().synced.1, Relaxed);
        let file = self.file.clone();
        self.errands.lock().run(move || drop(file.sync_data()));
    }
}

/// Earlier releases write only the first parts. So a checksum covers the parts before it too.
fn encode(entry: Entry) -> Vec<u8> {
    let Entry { order, made, accounted, watermark_ns, offset_ns, synced: (StreamId(stream), synced) } = entry;
    let (mut bytes, mut checksum) = (Vec::new(), Hasher::new());
    for part in [
        &[order, made, accounted, watermark_ns as u64][..],
        &[stream, synced],
        &[offset_ns.unwrap_or(NO_OFFSET) as u64],
    ] {
        for field in part {
            checksum.update(&field.to_le_bytes());
            bytes.put_u64_le(*field);
        }
        bytes.put_u32_le(checksum.clone().finalize());
    }
    bytes
}

fn read_part<const N: usize>(checksum: &mut Hasher, input: &mut &[u8]) -> Option<[u64; N]> {
    checksum.update(input.get(..8 * N)?);
    let fields = [(); N].map(|()| input.get_u64_le());
    (input.try_get_u32_le().ok()? == checksum.clone().finalize()).then_some(fields)
}

fn read(path: &Path) -> Option<Entry> {
    let mut bytes = Vec::new();
    File::open(path).ok()?.take(RECORD_BYTES).read_to_end(&mut bytes).ok()?;
    let (checksum, input) = (&mut Hasher::new(), &mut &bytes[..]);
    let [order, made, accounted, watermark_ns] = read_part(checksum, input)?;
    let [stream, synced] = read_part(checksum, input).unwrap_or_default();
    let offset_ns = read_part(checksum, input).map(|[ns]| ns as i64).filter(|&ns| ns != NO_OFFSET);
    Some(Entry {
        order,
        made,
        accounted,
        watermark_ns: watermark_ns as i64,
        offset_ns,
        synced: (StreamId(stream), synced),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_count_outlasts_a_disk_that_is_full_from_the_start() {
        let folder = tempfile::tempdir().unwrap();
        let [path, spare] = [FILE_NAME, "spare"].map(|name| folder.path().join(name));
        let start = || Tally::open_with(&path, Some(spare.clone())).unwrap();
        std::os::unix::fs::symlink("/dev/full", &path).unwrap();
        start().add(7);
        start().add(1);
        std::fs::remove_file(&path).unwrap();
        start().add(1);
        assert!(!spare.exists() && start().entry().made == 9);
    }
}
