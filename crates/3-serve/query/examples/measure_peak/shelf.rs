//! Fifteen minutes of the peak in 1.5 GB: one real commit for each second, which stands for all 30 of that second.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use reqpath_blobs::BlobId;
use reqpath_records::{HashKey, SECOND_NS, Trace, TraceId, TraceLine, files};
use reqpath_store::{EncodedSegment, SegmentSummary, SegmentTable, Source, encode};

pub const SECONDS: i64 = 900;
pub const START_NS: i64 = 1_799_150_000 * SECOND_NS;
const COMMITS_PER_SECOND: u32 = 30;
const COMMIT_SPANS: usize = 103_000;
const SECONDS_AT_ONCE: usize = 16;

/// Segments one after another in a file, with their summaries in another.
pub struct Shelf {
    file: File,
    folder: PathBuf,
    /// Each second's segment, with its place in the file.
    segments: Vec<(u64, SegmentSummary)>,
    /// By run.
    pub digests: Mutex<BTreeMap<u64, Bytes>>,
    pub reads: AtomicU64,
    pub read_bytes: AtomicU64,
}

impl Shelf {
    /// Fills the folder first, if it is not there.
    pub fn open(traces: &Path, folder: &Path) -> Result<Self> {
        let (data, list) = (folder.join("segments"), folder.join("summaries"));
        if !list.exists() {
            std::fs::create_dir_all(folder)?;
            std::fs::write(&list, postcard::to_stdvec(&fill(traces, &data)?)?)?;
        }
        let segments = postcard::from_bytes(&std::fs::read(list)?)?;
        Ok(Shelf {
            file: File::open(data)?,
            folder: folder.into(),
            segments,
            digests: Mutex::default(),
            reads: 0.into(),
            read_bytes: 0.into(),
        })
    }

    pub fn locator(&self, run: u64) -> PathBuf {
        self.folder.join(format!("locator-{run}"))
    }

    /// Each segment is listed under many names, so that nothing cached for one serves another.
    pub fn table(&self) -> SegmentTable {
        let mut table = SegmentTable::default();
        for (second, &(_, summary)) in (0..).zip(&self.segments) {
            for number in second * COMMITS_PER_SECOND..(second + 1) * COMMITS_PER_SECOND {
                table.add(BlobId { number, ..BlobId::default() }, summary, 0);
            }
            table.publish(0, START_NS + i64::from(second + 2) * SECOND_NS);
        }
        table
    }
}

#[async_trait]
impl Source for Shelf {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        let (start, _) = self.segments[(blob.number / COMMITS_PER_SECOND) as usize];
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.reads.fetch_add(1, Relaxed);
        self.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.file.read_exact_at(&mut bytes, start + range.start).map_err(|cause| cause.to_string())?;
        Ok(bytes.into())
    }

    async fn read_digests(&self, run: u64) -> Option<Bytes> {
        self.digests.lock().get(&run).cloned()
    }

    async fn read_locator(&self, run: u64, range: Range<u64>) -> Option<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.reads.fetch_add(1, Relaxed);
        self.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        File::open(self.locator(run)).ok()?.read_exact_at(&mut bytes, range.start).ok().map(|()| bytes.into())
    }
}

fn fill(traces: &Path, data: &Path) -> Result<Vec<(u64, SegmentSummary)>> {
    let parse = |line: Result<(u64, TraceLine), _>| Trace::try_from(line?.1).map_err(anyhow::Error::msg);
    let traces: Vec<Trace> = files::read_lines(traces)?.map(parse).collect::<Result<_>>()?;
    let mut file = BufWriter::new(File::create(data).with_context(|| data.display().to_string())?);
    let (mut segments, mut start) = (Vec::new(), 0);
    for seconds in Vec::from_iter(0..SECONDS).chunks(SECONDS_AT_ONCE) {
        for segment in seconds.par_iter().map(|&second| commit(&traces, second)).collect::<Vec<_>>() {
            file.write_all(&segment.bytes)?;
            segments.push((start, segment.summary));
            start += segment.summary.bytes;
        }
    }
    file.flush()?;
    Ok(segments)
}

pub fn hash_key() -> HashKey {
    HashKey::derive(b"peak")
}

/// Traces drawn at random, and moved so that they end in this second. Their ids become `SECOND-TRACE-PLACE`.
fn commit(traces: &[Trace], second: i64) -> EncodedSegment {
    let mut random = SmallRng::seed_from_u64(second as u64);
    let (mut drawn, mut spans) = (Vec::new(), 0);
    while spans < COMMIT_SPANS {
        let mut trace = traces.choose(&mut random).expect("the file has traces").clone();
        let end_ns = START_NS + second * SECOND_NS + random.random_range(0..SECOND_NS);
        let shift_ns = end_ns - trace.root().last_ns();
        for placed in &mut trace.spans {
            let ends_ns = placed.end_ns.iter_mut().chain(&mut placed.span.end_ns);
            ends_ns.chain([&mut placed.start_ns, &mut placed.span.start_ns]).for_each(|time_ns| *time_ns += shift_ns);
        }
        trace.id = TraceId::new(end_ns + SECOND_NS, 0, trace.root().span.id);
        let ids = &mut trace.spans[0].span.facts.ids;
        let id = |place| hash_key().of_id(format!("{second}-{}-{place}", drawn.len()).as_bytes());
        *ids = Vec::from_iter((0..ids.iter().count()).map(id)).try_into().expect("they are as many");
        spans += trace.spans.len();
        drawn.push(trace);
    }
    encode(&drawn).remove(0)
}
