//! Finds a key with no time given. Six hours of the peak are 650,000 segments, far too many to ask each.
//!
//! A locator says for one run which segments have each key. It is a file on the nodes that keep the run's digest, of
//! which a look-up reads one page. It names the state of the run that it was made from, so it is never stale.

use std::sync::Arc;

use futures::future::try_join_all;
use reqpath_records::Fingerprint;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::digest::is_closed_run;
use super::reader::{ReadError, Reader};
use crate::format::keys::{self, KeyList, Prefixes};
use crate::{Run, Segment};

/// Fewer are as quick to ask themselves.
const SEGMENTS_MIN: u32 = 4;
const READS_AT_ONCE: usize = 16;
const VERSION: u8 = 1;
/// The file opens with the length and the checksum of its directory.
const OPENING_BYTES: u64 = 16;

/// One state of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunStamp {
    pub number: u64,
    state: u64,
}

impl RunStamp {
    /// `None` for a run that gets no locator.
    pub fn of(run: &Run) -> Option<Self> {
        let state = (VERSION, run.segment_count, run.bytes, run.sealed_ns, run.coverage);
        let state = xxh3_64(&postcard::to_stdvec(&state).expect("numbers serialize"));
        (run.segment_count >= SEGMENTS_MIN).then_some(RunStamp { number: run.number, state })
    }
}

/// The places in a run of the segments that may have a key. `None` if no locator could say.
pub type Located = Option<Vec<u32>>;

#[derive(Serialize, Deserialize)]
pub(super) struct Directory {
    stamp: RunStamp,
    /// Each with its end, counted from the directory's, and its checksum.
    pages: Vec<(Prefixes, u32, u32)>,
    #[serde(skip)]
    end: u64,
}

impl Reader {
    /// The file to save, unless the run needs none or the source has it.
    pub async fn make_locator(&self, run: &Run) -> Result<Option<Vec<u8>>, ReadError> {
        let segments = Vec::from_iter(run.segments());
        let Some(stamp) = RunStamp::of(run).filter(|_| is_closed_run(&segments)) else { return Ok(None) };
        if self.directory(stamp).await.is_some() {
            return Ok(None);
        }
        let (mut list, mut place) = (KeyList::default(), 0);
        for segments in segments.chunks(READS_AT_ONCE) {
            let pages = async |segment: &Segment| self.open(segment).await?.key_pages().await;
            for pages in try_join_all(Vec::from_iter(segments.iter().map(pages))).await? {
                pages.iter().try_for_each(|page| keys::for_each_key(page, |prefix, _| list.add(prefix, place)))?;
                place += 1;
            }
        }
        let (mut directory, mut bytes) = (Directory { stamp, pages: Vec::new(), end: 0 }, Vec::new());
        for (prefixes, page) in list.encode() {
            bytes.extend_from_slice(&page);
            directory.pages.push((prefixes, bytes.len() as u32, xxh3_64(&page) as u32));
        }
        let directory = postcard::to_stdvec(&directory).expect("numbers serialize");
        let opening = [directory.len() as u64, xxh3_64(&directory)].map(u64::to_le_bytes);
        Ok(Some([opening.as_flattened(), &directory, &bytes].concat()))
    }

    pub async fn locate(&self, stamp: RunStamp, wanted: &[Fingerprint]) -> Located {
        let (directory, wanted) = (self.directory(stamp).await?, keys::prefixes_of(wanted));
        let (mut start, mut places) = (0, Vec::new());
        for (prefixes, end, checksum) in &directory.pages {
            let extent =
                directory.end + std::mem::replace(&mut start, u64::from(*end))..directory.end + u64::from(*end);
            if keys::may_hold(prefixes, &wanted) {
                let page = self.source.read_locator(stamp.number, extent).await;
                let page = page.filter(|page| xxh3_64(page) as u32 == *checksum)?;
                keys::find(&page, &wanted, |place| places.push(place)).ok()?;
            }
        }
        places.sort_unstable();
        places.dedup();
        Some(places)
    }

    async fn directory(&self, stamp: RunStamp) -> Option<Arc<Directory>> {
        let key = (reqpath_blobs::BlobId { generation: stamp.number, ..Default::default() }, stamp.state);
        if let Some(directory) = self.locators.get(key) {
            return Some(directory);
        }
        let opening = self.source.read_locator(stamp.number, 0..OPENING_BYTES).await?;
        let [length, checksum] = opening.as_chunks().0 else { return None };
        let end = OPENING_BYTES + u64::from(u32::try_from(u64::from_le_bytes(*length)).ok()?);
        let bytes = self.source.read_locator(stamp.number, OPENING_BYTES..end).await?;
        let bytes = Some(bytes).filter(|bytes| xxh3_64(bytes).to_le_bytes() == *checksum)?;
        let directory = postcard::from_bytes::<Directory>(&bytes).ok().filter(|it| it.stamp == stamp)?;
        let size = size_of_val(&directory.pages[..]) + size_of::<Directory>();
        Some(self.locators.put(key, Directory { end, ..directory }, size))
    }
}
