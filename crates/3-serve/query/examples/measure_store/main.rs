//! Measures the store on one thread with a file of traces: `measure_store TRACES COMMIT_SPANS PARQUET`.
//!
//! The traces are committed as five nodes would commit them, merged, and checked to read back the same. They are also
//! written to PARQUET, for comparisons.

mod queries;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use cpu_time::ThreadTime;
use reqpath_blobs::{BlobId, NewBlob};
use reqpath_parquet::ParquetWriter;
use reqpath_records::{Trace, TraceId, TraceLine, files};
use reqpath_store::{Action, Job, Merger, SegmentTable, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: usize = 5;
const MERGE_INPUTS: usize = 16;

#[derive(Clone, Default)]
struct Stored {
    table: SegmentTable,
    /// By number.
    blobs: Vec<Bytes>,
}

impl Stored {
    fn put(&mut self, bytes: Bytes) -> NewBlob {
        let id = BlobId { number: self.blobs.len() as u32, ..BlobId::default() };
        self.blobs.push(bytes.clone());
        NewBlob { id, bytes: bytes.len() as u64, copies: Vec::new() }
    }

    fn commit(&mut self, time_ns: i64, traces: &[Trace]) {
        for segment in encode(traces) {
            let blob = self.put(segment.bytes);
            self.table.add(blob.id, segment.summary, 0);
        }
        self.table.publish(0, time_ns);
    }

    fn rewrite(&mut self, action: Action) -> Result<()> {
        for inputs in self.table.visible().collect::<Vec<_>>().chunks(MERGE_INPUTS) {
            let mut merger = Merger::new(inputs, action == Action::Thin);
            inputs
                .iter()
                .try_for_each(|input| merger.add(input, &self.blobs[input.blob.number as usize].clone().into()))?;
            let (merged, expired) = merger.finish();
            let output = Some((self.put(merged.bytes), merged.summary));
            self.table.apply(Job { action, inputs: inputs.to_vec() }.command(output, expired));
        }
        Ok(())
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = ThreadTime::now();
    (work(), start.elapsed())
}

/// By time and node. However the file's traffic is spread in time, each node commits about `spans` spans at once.
fn read_commits(path: &Path, spans: usize) -> Result<BTreeMap<(i64, usize, u16), Vec<Trace>>> {
    let (mut commits, mut round, mut round_spans) = (BTreeMap::<_, Vec<Trace>>::new(), Vec::new(), 0);
    let mut lines = files::read_lines::<TraceLine>(path)?.peekable();
    while let Some((number, line)) = lines.next().transpose()? {
        let mut trace = Trace::try_from(line).map_err(|cause| files::FileError::new(path, Some(number), cause))?;
        let (root, assembled_ns) = (trace.root().span, trace.id.assembled_ns());
        trace.id = TraceId::new(assembled_ns, (root.seq as usize % NODES) as u16, root.id);
        trace.spans.iter_mut().for_each(|placed| placed.span.facts = placed.span.facts.stored());
        round_spans += trace.spans.len();
        round.push(trace);
        if round_spans >= spans * NODES || lines.peek().is_none() {
            round.drain(..).for_each(|trace| {
                commits.entry((assembled_ns, number as usize, trace.id.assembler())).or_default().push(trace)
            });
            round_spans = 0;
        }
    }
    Ok(commits)
}

fn main() -> Result<()> {
    let [_, input, spans, parquet] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: measure_store TRACES COMMIT_SPANS PARQUET")
    };
    let commits = read_commits(Path::new(input), spans.parse()?)?;
    let mut stored = Stored::default();
    let ((), encoding) = timed(|| commits.iter().for_each(|(&(time_ns, ..), traces)| stored.commit(time_ns, traces)));
    let totals = stored.table.totals();
    let report = |step: &str, cpu: Duration, bytes: u64| {
        let (cpu_ns, bytes) = (cpu.as_nanos() as u64 / totals.spans, bytes as f64 / totals.spans as f64);
        println!("{step:<8} {cpu_ns:>5} ns of CPU and {bytes:.2} bytes per span");
    };
    println!("{} spans, {} traces, {} segments", totals.spans, totals.traces, totals.segments);
    report("encode", encoding, totals.bytes);
    let (merged, merging) = timed(|| stored.rewrite(Action::Merge));
    report("merge", merging, merged.map(|()| stored.table.totals().bytes)?);
    let mut thin = stored.clone();
    let (thinned, thinning) = timed(|| thin.rewrite(Action::Thin));
    report("thin", thinning, thinned.map(|()| thin.table.totals().bytes)?);

    let mut writer = ParquetWriter::new(File::create(parquet).with_context(|| parquet.clone())?)?;
    let (written, writing) =
        timed(|| commits.values().try_for_each(|traces| writer.write(traces)).and(writer.finish()));
    report("parquet", writing, written.map(|()| std::fs::metadata(parquet))??.len());

    let stamped = |((time_ns, ..), traces): ((i64, usize, u16), Vec<Trace>)| {
        traces.into_iter().map(move |mut trace| {
            trace.publish(time_ns);
            trace
        })
    };
    queries::measure(&stored, &commits.into_iter().flat_map(stamped).collect::<Vec<_>>())
}
