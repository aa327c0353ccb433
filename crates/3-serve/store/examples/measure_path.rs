//! Measures all that a node does to a span but link it: checking and decoding its batch, assembling, encoding its
//! segment and merging that. Links are the true ones. The digests show whether a change has altered any result.

#[allow(dead_code)]
#[path = "../../../2-trace/assemble/tests/assemble/cluster.rs"]
mod cluster;
#[allow(dead_code)]
#[path = "../../../2-trace/assemble/tests/assemble/oracle.rs"]
mod oracle;

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::hint::black_box;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use cpu_time::ThreadTime;
use reqpath_records::{Batch, HashKey, Linked, MILLISECOND_NS, SECOND_NS, ServedByService, Trace};
use reqpath_segments::{SegmentCodec, SpanTable};
use reqpath_sim::{Mesh, Options, Window, Workload};
use reqpath_store::{
    Bounds, Codec, EncodedSegment, MemoryTraces, Merger, RollupQuery, Segment, Traces, for_each_trace,
};
use xxhash_rust::xxh3::Xxh3Default;

use crate::cluster::Cluster;
use crate::oracle::Fleet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// At first no route is known, and every trace waits out its deadline. By this time those have been sealed.
const WARM_UP_NS: i64 = 15 * SECOND_NS;
const STEPS_PER_COMMIT: usize = 20;
const MERGED_AT_ONCE: usize = 16;

#[derive(Parser)]
struct Args {
    workload: String,
    #[arg(long, default_value_t = 24.0)]
    seconds: f64,
    #[arg(long, default_value_t = 0.04)]
    scale: f64,
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    #[arg(long)]
    probes: bool,
    /// Give requests ids, and instances labels.
    #[arg(long)]
    labels: bool,
    /// From this second on.
    #[arg(long)]
    incident: Option<f64>,
    #[arg(long, default_value_t = 3)]
    members: usize,
    #[arg(long, default_value_t = 200)]
    commit_ms: i64,
    /// The least cost of so many rounds is given.
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Also digest what the segments read back as.
    #[arg(long)]
    read_back: bool,
    /// Keep the assembled traces here. If the file exists, only the store is measured.
    #[arg(long)]
    traces: Option<PathBuf>,
    #[arg(long)]
    no_store: bool,
}

/// The thread has this name meanwhile, for profiles. Only Linux has the file.
fn timed<T>(name: &str, work: impl FnOnce() -> T) -> (Duration, T) {
    _ = std::fs::write("/proc/thread-self/comm", name);
    let (began, result) = (ThreadTime::now(), work());
    let took = began.elapsed();
    _ = std::fs::write("/proc/thread-self/comm", "between");
    (took, result)
}

fn cheapest<T>(rounds: usize, mut round: impl FnMut() -> (Duration, T)) -> (Duration, T) {
    (0..rounds).map(|_| round()).min_by_key(|(took, _)| *took).expect("there is a round")
}

fn print_cost(stage: &str, took: Duration, spans: usize) {
    println!("{stage}: {} ns", took.as_nanos() as usize / spans.max(1));
}

fn digest<T: Hash>(items: impl IntoIterator<Item = T>) -> u64 {
    let mut hasher = Xxh3Default::new();
    items.into_iter().for_each(|item| item.hash(&mut hasher));
    hasher.finish()
}

fn bytes_of(trace: &Trace) -> Vec<u8> {
    postcard::to_stdvec(trace).expect("a trace serializes")
}

fn measure_batches(args: &Args, options: &Options) {
    let options = Options { seconds: Some(args.seconds.min(19.0)), ..options.clone() };
    let mut mesh = Mesh::new(&Workload::named(&args.workload).unwrap(), &options).unwrap().without_truth();
    let handovers = mesh.steps().flat_map(|step| step.handovers).filter(|it| it.at_ns > options.start_ns + WARM_UP_NS);
    let (bodies, counts): (Vec<_>, Vec<_>) =
        handovers.map(|it| (it.batch.encode(), [it.batch.spans.len(), it.batch.open.len()])).unzip();
    let [spans, open] = [0, 1].map(|which| counts.iter().map(|count| count[which]).sum::<usize>());
    let bytes: usize = bodies.iter().map(|body| body.len()).sum();
    let per_span = |amount: usize| amount as f64 / spans as f64;
    println!(
        "batches: {} spans each, {:.2} open and {:.1} B a span",
        spans / bodies.len(),
        per_span(open),
        per_span(bytes)
    );
    let check = |body: &bytes::Bytes| {
        let mut served = ServedByService::default();
        black_box((
            Batch::check_each(body, |span| served.count(span), |span| _ = black_box(span.start_ns)).unwrap(),
            served,
        ));
    };
    print_cost("check", cheapest(args.rounds, || timed("check", || bodies.iter().for_each(check))).0, spans);
    let decode = |body: &bytes::Bytes| black_box(Batch::decode_stored(body).unwrap()).label_spans();
    print_cost("decode", cheapest(args.rounds, || timed("decode", || bodies.iter().for_each(decode))).0, spans);
    let spans = bodies.iter().map(|body| Batch::decode_stored(body).unwrap()).flat_map(|it| [it.spans, it.open]);
    println!("digest of spans: {:016x}", digest(spans.map(|spans| postcard::to_stdvec(&spans).unwrap())));
}

/// The traces that were assembled once warm.
fn measure_assembly(args: &Args, options: &Options) -> Vec<Trace> {
    let (mut inputs, mut turns) = (Fleet::simulate(&args.workload, options).inputs, BTreeMap::new());
    // The oracle announces open spans again at every step, and a real linker only once in a turn.
    for (_, Linked { progress, still_unfinished, .. }) in &mut inputs {
        let turn = progress.watermark_ns.div_euclid(Linked::ANNOUNCE_EVERY_NS);
        if turns.insert(progress.host, turn) == Some(turn) {
            *still_unfinished = Vec::new();
        }
    }
    let warm_ns = options.start_ns + WARM_UP_NS..options.start_ns + (args.seconds * 1e9) as i64;
    let (took, mut traces) = cheapest(args.rounds, || {
        let mut cluster = Cluster::new(&vec![1; args.members], options.seed);
        cluster.start(inputs.clone());
        cluster.run_until(warm_ns.start);
        let cold = cluster.cpu;
        timed("assemble", || cluster.run_until(warm_ns.end));
        (cluster.cpu - cold, cluster.sealed)
    });
    traces.retain(|trace| warm_ns.contains(&trace.id.assembled_ns()));
    traces.iter_mut().for_each(|trace| trace.sealed_ns = None);
    print_cost("assemble", took, traces.iter().map(|trace| trace.spans.len()).sum());
    println!("digest of traces: {:016x}", digest(traces.iter().map(bytes_of)));
    traces
}

fn listed(EncodedSegment { summary, .. }: &EncodedSegment, sequence: u64, level: u8) -> Segment {
    let (sealed_ns, thinned_at) = (Bounds::at(summary.coverage.assembled_ns.max), None);
    let (first_sequence, last_sequence) = (sequence, sequence);
    Segment { blob: Default::default(), summary: *summary, first_sequence, last_sequence, sealed_ns, level, thinned_at }
}

fn merge(inputs: &[(Segment, EncodedSegment)]) -> EncodedSegment {
    let mut merger = Merger::new(&Vec::from_iter(inputs.iter().map(|input| input.0)), false);
    inputs.iter().for_each(|(segment, encoded)| merger.add(segment, &encoded.bytes.clone().into()).unwrap());
    merger.finish().0
}

fn describe(args: &Args, stage: &str, segments: &[EncodedSegment]) {
    let [spans, bytes] = [|it: &EncodedSegment| it.summary.spans, |it: &EncodedSegment| it.summary.bytes]
        .map(|figure| segments.iter().map(figure).sum::<u64>());
    println!("{stage}: {} spans each, {:.2} B a span", spans / segments.len() as u64, bytes as f64 / spans as f64);
    println!("digest of {stage}: {:016x}", digest(segments.iter().map(|segment| &segment.bytes)));
    if args.read_back {
        let mut digests = Vec::new();
        for segment in segments {
            for_each_trace(&listed(segment, 0, 0), &segment.bytes, |it| digests.push(digest(bytes_of(&it)))).unwrap();
        }
        println!("digest of {stage} read back: {:016x}", digest(digests));
    }
}

/// What an overview of the run costs, with nothing in its cache.
fn measure_rollup<'a>(args: &Args, lots: impl Iterator<Item = &'a Vec<Trace>> + Clone, spans: usize) {
    let query = RollupQuery { until_ns: i64::MAX, operations: true, ..RollupQuery::default() };
    let (took, answer) = cheapest(args.rounds, || {
        let store = MemoryTraces::new([]);
        lots.clone().for_each(|lot| store.add(lot));
        timed("roll-up", || futures::executor::block_on(store.rollup(&query)).unwrap())
    });
    print_cost("roll-up", took, spans);
    println!("digest of roll-up: {:016x}", digest([format!("{answer:?}")]));
}

/// With the time for making rows, and for encoding them.
fn encode_lots<'a>(lots: impl Iterator<Item = &'a Vec<Trace>>) -> ([Duration; 2], Vec<EncodedSegment>) {
    let (mut took, mut table) = ([Duration::ZERO; 2], SpanTable::default());
    let encode = |lot: &Vec<Trace>| {
        table = SpanTable::sized_like(&table);
        // A node makes rows of each step's traces at once.
        for step in lot.chunks(lot.len().div_ceil(STEPS_PER_COMMIT)).map(<[Trace]>::to_vec) {
            took[0] += timed("rows", || step.into_iter().for_each(|trace| table.push(&trace))).0;
        }
        let (encoding, segment) = timed("encode", || Codec.encode(&table, true));
        took[1] += encoding;
        segment
    };
    let segments = lots.map(encode).collect();
    (took, segments)
}

fn measure_store(args: &Args, traces: Vec<Trace>) {
    let (spans, mut lots) = (traces.iter().map(|trace| trace.spans.len()).sum(), BTreeMap::<_, Vec<Trace>>::new());
    for trace in traces {
        let commit = trace.id.assembled_ns() / (args.commit_ms * MILLISECOND_NS);
        lots.entry((commit, trace.id.assembler())).or_default().push(trace);
    }
    let rounds = Vec::from_iter((0..args.rounds).map(|_| encode_lots(lots.values())));
    for (place, stage) in ["rows", "encode"].into_iter().enumerate() {
        print_cost(stage, rounds.iter().map(|round| round.0[place]).min().unwrap(), spans);
    }
    let (_, segments) = rounds.into_iter().next().unwrap();
    describe(args, "segments", &segments);
    measure_rollup(args, lots.values(), spans);
    let inputs = (1..).zip(segments).map(|(sequence, it)| (listed(&it, sequence, 0), it));
    let inputs = Vec::from_iter(inputs.filter(|(segment, _)| !segment.is_large() || segment.is_sparse()));
    if !inputs.is_empty() {
        let merge_all = || Vec::from_iter(inputs.chunks(MERGED_AT_ONCE).map(merge));
        let (took, merged) = cheapest(args.rounds, || timed("merge", merge_all));
        print_cost("merge", took, spans);
        describe(args, "merged", &merged);
    }
}

fn main() {
    let args = Args::parse();
    let options = Options {
        seconds: Some(args.seconds),
        scale: args.scale,
        load: args.load,
        evidence: args.probes,
        probes: args.probes,
        hash_key: args.labels.then(|| HashKey::derive(b"measure")),
        incident: args.incident.map(|from_s| Window { from_s, until_s: args.seconds }),
        ..Options::seeded(1)
    };
    if let Some(kept) = args.traces.as_ref().and_then(|path| std::fs::read(path).ok()) {
        return measure_store(&args, postcard::from_bytes(&kept).unwrap());
    }
    measure_batches(&args, &options);
    let traces = measure_assembly(&args, &options);
    args.traces.iter().for_each(|path| std::fs::write(path, postcard::to_stdvec(&traces).unwrap()).unwrap());
    if !args.no_store {
        measure_store(&args, traces);
    }
}
