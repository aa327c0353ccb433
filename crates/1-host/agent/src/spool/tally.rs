//! How many spans a source has made, so that those which a crash catches on their way to the spool are counted.
//!
//! It is one small record, overwritten in place and not synced. That is cheap enough to do for every few packets, and
//! the kernel keeps it however the process ends. After a power loss it is merely old.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut};
use crc32fast::Hasher;
use parking_lot::Mutex;
use reqpath_records::StreamId;

use super::errand::Errands;

const WRITE_LIMIT: Duration = Duration::from_secs(1);
const FILE_NAME: &str = "tally.v1";

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Entry {
    /// Of the stream that the counts belong to.
    pub order: u64,
    pub made: u64,
    /// Spans that the stream's own counts cover.
    pub accounted: u64,
    /// The latest watermark that was shipped, by this start or an earlier one. Zero if there is none.
    pub watermark_ns: i64,
    /// The stream, and the spans that it had captured at its last sync, for as long as it has files.
    pub synced: (StreamId, u64),
}

pub struct Tally {
    file: Arc<File>,
    errands: Mutex<Errands>,
    entry: Mutex<Entry>,
}

impl Tally {
    /// In the spool's folder, which must be this agent's alone.
    pub fn open(folder: &Path) -> io::Result<Tally> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(folder.join(FILE_NAME))?;
        let entry = read(&file).unwrap_or_default().into();
        Ok(Tally { file: file.into(), errands: Errands::start(WRITE_LIMIT)?.into(), entry })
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
            let (mut bytes, mut checksum) = (Vec::new(), Hasher::new());
            let Entry { order, made, accounted, watermark_ns, synced: (StreamId(stream), synced) } = *entry;
            write_part(&[order, made, accounted, watermark_ns as u64], &mut checksum, &mut bytes);
            write_part(&[stream, synced], &mut checksum, &mut bytes);
            let file = self.file.clone();
            self.errands.lock().run(move || drop(file.write_all_at(&bytes, 0)));
        }
    }

    /// Before a stream's files are removed, so that no power loss leaves an old entry with nothing to correct it.
    pub(crate) fn sync(&self) {
        let file = self.file.clone();
        self.errands.lock().run(move || drop(file.sync_data()));
    }
}

/// Earlier releases write only the first part. So a checksum covers the parts before it too.
fn write_part(fields: &[u64], checksum: &mut Hasher, out: &mut Vec<u8>) {
    for field in fields {
        checksum.update(&field.to_le_bytes());
        out.put_u64_le(*field);
    }
    out.put_u32_le(checksum.clone().finalize());
}

fn read_part<const N: usize>(checksum: &mut Hasher, input: &mut &[u8]) -> Option<[u64; N]> {
    checksum.update(input.get(..8 * N)?);
    let fields = [(); N].map(|()| input.get_u64_le());
    (input.try_get_u32_le().ok()? == checksum.clone().finalize()).then_some(fields)
}

fn read(mut file: &File) -> Option<Entry> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).ok()?;
    let (checksum, input) = (&mut Hasher::new(), &mut &bytes[..]);
    let [order, made, accounted, watermark_ns] = read_part(checksum, input)?;
    let [stream, synced] = read_part(checksum, input).unwrap_or_default();
    Some(Entry { order, made, accounted, watermark_ns: watermark_ns as i64, synced: (StreamId(stream), synced) })
}
