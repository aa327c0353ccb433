//! Copies a blob as changes from earlier ones of its series, to a node that holds those.
//!
//! Only the copying changes. The node rebuilds the whole blob and checks it against the writer's checksums, so each
//! stored blob stands alone. If it cannot, it is sent the blob as it is.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_platform::NodeId;
use reqpath_records::{Name, apply_changes, write_changes};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::{BlobFile, file_bytes};
use crate::node::Node;
use crate::table::Fate;
use crate::{BLOB_BYTES_MAX, BlobId};

/// Peers get a refusal as text, and tell by this one that the blob itself would be taken.
pub(crate) const NOT_REBUILT: &str = "the blob cannot be rebuilt from its changes";
/// A blob of this size takes about a millisecond, for which no other task should wait.
const IN_PLACE_BYTES_MAX: u64 = 512 << 10;

/// Short-lived blobs that a node writes one after another. They all go to the same nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Series {
    /// A host's part is a batch, which is much like its last.
    LogObjects,
    /// A host's part is mostly the same as its last.
    Checkpoints,
}

/// Some of a blob's bytes, with the host whose last part in the series they may resemble.
pub type Part = (Option<Name>, Bytes);

/// Each host's last part in one series.
pub(crate) type LastParts = Mutex<FxHashMap<Name, Written>>;

/// The peers that have stored a blob.
type Holders = Arc<Mutex<Vec<NodeId>>>;

#[derive(Clone)]
pub(crate) struct Written {
    place: Place,
    /// Only in a series whose parts are repeated whole.
    hash: Option<u64>,
    holders: Holders,
}

#[derive(Clone, Serialize, Deserialize)]
struct Place {
    blob: BlobId,
    range: Range<usize>,
}

/// A message lists these and the length of the compressed changes. Those follow, then the literal parts, and last the
/// blob's checksums.
#[derive(Serialize, Deserialize)]
enum Step {
    Literal { bytes: usize },
    Same { base: Place },
    Batch { base: Place, changes: Range<usize> },
}

/// Of all of a blob's parts.
struct Changes {
    /// Each part's among them, if it has any. A part that is the same has an empty range.
    ranges: Vec<Option<Range<usize>>>,
    compressed: Vec<u8>,
}

/// A blob's parts, each with its host's part before.
pub(crate) struct Outline {
    parts: Arc<[(Written, Option<Written>)]>,
    holders: Holders,
    /// Worked out once a peer needs them.
    changes: OnceCell<Changes>,
}

impl Outline {
    pub fn note_holder(&self, holder: NodeId) {
        self.holders.lock().push(holder);
    }
}

impl Node {
    /// The parts become their hosts' last.
    pub fn outline(&self, series: Series, blob: BlobId, parts: &[Part]) -> Outline {
        let (holders, mut end) = (Holders::default(), 0);
        let mut last_parts = self.last_parts[series as usize].lock();
        self.table(|table| last_parts.retain(|_, last| !matches!(table.fate(last.place.blob), Fate::Gone)));
        let note = |(host, bytes): &Part| {
            end += bytes.len();
            let hash = (series == Series::Checkpoints && host.is_some()).then(|| xxh3_64(bytes));
            let written =
                Written { place: Place { blob, range: end - bytes.len()..end }, hash, holders: holders.clone() };
            let last = host.and_then(|host| last_parts.insert(host, written.clone()));
            (written, last)
        };
        Outline { parts: parts.iter().map(note).collect(), holders, changes: OnceCell::new() }
    }

    /// What the peer needs to [rebuild](Self::rebuild) the file. `None` if it holds nothing that would help.
    pub async fn changes_for(&self, peer: NodeId, file: &BlobFile, outline: &Outline) -> Option<Bytes> {
        let is_held = |last: &&Written| last.place.blob == file.id || last.holders.lock().contains(&peer);
        outline.parts.iter().find_map(|(_, last)| last.as_ref().filter(is_held))?;
        let changes = outline.changes.get_or_init(|| self.work_out_changes(file, outline)).await;
        let (mut steps, mut literals) = (Vec::new(), Vec::new());
        for ((part, last), range) in outline.parts.iter().zip(&changes.ranges) {
            steps.push(match last.as_ref().filter(is_held).map(|last| last.place.clone()).zip(range.clone()) {
                Some((base, changes)) if changes.is_empty() => Step::Same { base },
                Some((base, changes)) => Step::Batch { base, changes },
                None => Step::Literal { bytes: literals.push_mut(&file.data[part.place.range.clone()]).len() },
            });
        }
        let list = postcard::to_stdvec(&(steps, changes.compressed.len())).expect("steps serialize");
        Some([&[&list[..], &changes.compressed], &literals[..], &[&file.checksums[..]]].concat().concat().into())
    }

    async fn work_out_changes(&self, file: &BlobFile, outline: &Outline) -> Changes {
        let cached = |(_, last): &(_, Option<Written>)| {
            let Place { blob, range } = &last.as_ref()?.place;
            self.cache.lock().read(*blob, &widened(range))
        };
        let (bases, parts, data) =
            (Vec::from_iter(outline.parts.iter().map(cached)), outline.parts.clone(), file.data.clone());
        let work_out = move || {
            let mut all = Vec::new();
            let add = |((part, last), base): (&(Written, Option<Written>), Option<Bytes>)| {
                if part.hash.is_some() {
                    return (part.hash == last.as_ref()?.hash).then_some(0..0);
                }
                let (batch, start) = (&data[part.place.range.clone()], all.len());
                write_changes(&base?, batch, &mut all).ok()?;
                all.truncate(if all.len() - start < batch.len() { all.len() } else { start });
                Some(start..all.len()).filter(|range| !range.is_empty())
            };
            let ranges = parts.iter().zip(bases).map(add).collect();
            Changes { ranges, compressed: zstd::bulk::compress(&all, 1).expect("memory can be compressed") }
        };
        self.compute_unless_small(file.bytes(), work_out).await
    }

    /// The blob of so many bytes, from another node's [`changes_for`](Self::changes_for) this one.
    pub async fn rebuild(&self, id: BlobId, bytes: u64, message: Bytes) -> Option<BlobFile> {
        let ((steps, compressed_bytes), rest) =
            postcard::take_from_bytes::<(Vec<Step>, usize)>(&message).ok().filter(|_| bytes <= BLOB_BYTES_MAX)?;
        let (mut rest, mut wanted) = (message.slice_ref(rest), BTreeMap::<BlobId, Range<usize>>::new());
        for step in &steps {
            if let Step::Same { base } | Step::Batch { base, .. } = step {
                let all = wanted.entry(base.blob).or_insert(base.range.clone());
                *all = all.start.min(base.range.start)..all.end.max(base.range.end);
            }
        }
        let mut bases = BTreeMap::new();
        for (blob, range) in wanted.into_iter().filter(|&(blob, _)| blob != id) {
            bases.insert(blob, (range.start, self.read_here(blob, widened(&range)).await.ok()?));
        }
        let rebuild = move || {
            let mut file = Vec::with_capacity(file_bytes(bytes) as usize);
            let read = |Place { blob, range }: Place, file: &[u8]| match bases.get(&blob) {
                Some((start, data)) => {
                    Some(data.slice_ref(data.get(range.start - start..range.end.checked_sub(*start)?)?))
                }
                None => file.get(range).map(Bytes::copy_from_slice),
            };
            let mut take = |bytes| (bytes <= rest.len()).then(|| rest.split_to(bytes));
            let all = zstd::bulk::decompress(&take(compressed_bytes)?, bytes as usize).ok()?;
            for step in steps {
                match step {
                    Step::Literal { bytes } => file.extend_from_slice(&take(bytes)?),
                    Step::Same { base } => file.extend_from_slice(&read(base, &file)?),
                    Step::Batch { base, changes } => {
                        apply_changes(&read(base, &file)?, all.get(changes)?, &mut file).ok()?
                    }
                }
                (file.len() as u64 <= bytes).then_some(())?;
            }
            file.extend_from_slice(&rest);
            BlobFile::parse(id, &file.into()).filter(|file| file.bytes() == bytes)
        };
        self.compute_unless_small(bytes, rebuild).await
    }

    async fn compute_unless_small<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes > IN_PLACE_BYTES_MAX { self.platform.compute(work).await } else { work() }
    }
}

fn widened(range: &Range<usize>) -> Range<u64> {
    range.start as u64..range.end as u64
}
