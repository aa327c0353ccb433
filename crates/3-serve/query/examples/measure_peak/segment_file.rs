//! Fifteen minutes of the peak in 1.5 GB: one real commit for each second, which stands for all 30 of that second.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use async_trait::async_trait;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use reqpath_blobs::BlobId;
use reqpath_records::{HashKey, SECOND_NS, Trace, TraceId, TraceLine, files};
use reqpath_store::{Bounds, EncodedSegment, Segment, SegmentSummary, SegmentTable, Source, encode};

use crate::past::{Past, REPEATED_SECONDS};

pub const SECONDS: i64 = 900;
pub const START_NS: i64 = 1_799_150_000 * SECOND_NS;
pub const COMMITS_PER_SECOND: u32 = 30;
const COMMIT_SPANS: usize = 103_000;
const SECONDS_AT_ONCE: usize = 16;

/// Segments one after another in a file, with their summaries in another.
pub struct SegmentFile {
    file: File,
    folder: PathBuf,
    /// Each second's segment, with its place in the file.
    segments: Vec<(u64, SegmentSummary)>,
    pub past: Past,
    pub table: SegmentTable,
    pub reads: AtomicU64,
    pub read_bytes: AtomicU64,
}

impl SegmentFile {
    /// Fills the folder first, if it is not there.
    pub fn open(traces: &Path, folder: &Path, stored_s: i64) -> Result<Self> {
        let (data, list) = (folder.join("segments"), folder.join("summaries"));
        let folder = folder.join(stored_s.to_string());
        std::fs::create_dir_all(&folder)?;
        if !list.exists() {
            std::fs::write(&list, postcard::to_stdvec(&fill(traces, &data)?)?)?;
        }
        let (segments, file) =
            (postcard::from_bytes::<Vec<(u64, SegmentSummary)>>(&std::fs::read(list)?)?, File::open(data)?);
        // Each is listed under many names, so that nothing cached for one serves another.
        let commit = |number: u32| {
            let (blob, second) = (BlobId { number, ..BlobId::default() }, number / COMMITS_PER_SECOND);
            let (mut summary, sealed_ns) =
                (segments[second as usize].1, Bounds::at(START_NS + i64::from(second + 2) * SECOND_NS));
            // An id leads to one of those names, as it leads to one real segment.
            let [min, next] = [number, number + 1]
                .map(|it| START_NS + SECOND_NS + i64::from(it) * SECOND_NS / i64::from(COMMITS_PER_SECOND));
            summary.coverage.assembled_ns = Bounds { min, max: next - 1 };
            Segment { blob, summary, first_sequence: 0, last_sequence: 0, sealed_ns, level: 0, thinned_at: None }
        };
        let repeated = REPEATED_SECONDS.map(|second| {
            let (start, summary) = segments[second as usize];
            Ok((commit(second as u32 * COMMITS_PER_SECOND), read_at(&file, start..start + summary.bytes)?))
        });
        let past = Past::new(repeated.collect::<Result<_>>()?)?;
        let (commits, mut last_sequence) = ((0..SECONDS as u32 * COMMITS_PER_SECOND).map(|it| (commit(it), 1)), 0);
        let numbered = past.segments(stored_s).into_iter().chain(commits).map(|(segment, commits)| {
            let first_sequence = last_sequence + 1;
            last_sequence += u64::from(commits);
            Segment { first_sequence, last_sequence, ..segment }
        });
        let mut table = SegmentTable::of(numbered.collect());
        table.publish(0, START_NS + (SECONDS + 1) * SECOND_NS);
        Ok(SegmentFile { file, folder, segments, past, table, reads: 0.into(), read_bytes: 0.into() })
    }

    pub fn path(&self, kind: &str, number: u64) -> PathBuf {
        self.folder.join(format!("{kind}-{number:x}"))
    }

    fn read_counted(&self, file: &File, range: Range<u64>) -> Result<Bytes> {
        self.reads.fetch_add(1, Relaxed);
        self.read_bytes.fetch_add(range.end - range.start, Relaxed);
        read_at(file, range)
    }

    fn read_saved(&self, kind: &str, number: u64, range: Range<u64>) -> Option<Bytes> {
        self.read_counted(&File::open(self.path(kind, number)).ok()?, range).ok()
    }
}

fn read_at(file: &File, range: Range<u64>) -> Result<Bytes> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes.into())
}

#[async_trait]
impl Source for SegmentFile {
    async fn read(&self, blob: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        if blob.writer.0 > 0 {
            self.reads.fetch_add(1, Relaxed);
            return Ok(self.past.read(blob, range));
        }
        let (start, _) = self.segments[(blob.number / COMMITS_PER_SECOND) as usize];
        self.read_counted(&self.file, start + range.start..start + range.end).map_err(|cause| cause.to_string())
    }

    async fn read_digests(&self, run: u64) -> Option<Bytes> {
        self.read_saved("digests", run, 0..self.path("digests", run).metadata().ok()?.len())
    }

    async fn read_locator(&self, run: u64, range: Range<u64>) -> Option<Bytes> {
        self.read_saved("locator", run, range)
    }

    async fn read_block_digest(&self, block: u64, range: Range<u64>) -> Option<Bytes> {
        self.read_saved("block", block, range)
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
