//! Measures the assembler alone, on a simulated fleet with true links inside hosts, over several members.

#[allow(dead_code)]
#[path = "../tests/assemble/cluster.rs"]
mod cluster;
#[path = "../tests/assemble/oracle.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod oracle;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use clap::Parser;
use reqpath_records::{HashKey, Linked, SECOND_NS, Trace};
use reqpath_sim::{Options, Window};

use crate::cluster::Cluster;
use crate::oracle::Fleet;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Times to a final trace, and the cost once warm, leave out the start, when no route is known and every trace waits out its deadline.
const WARM_UP_NS: i64 = 12 * SECOND_NS;

#[derive(Parser)]
struct Args {
    workload: String,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 30.0)]
    seconds: f64,
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    #[arg(long)]
    prompt_agents: bool,
    /// Give spans all the facts that probes observe, and ids and labels.
    #[arg(long)]
    probes: bool,
    #[arg(long, default_value_t = 0.0)]
    unmonitored: f64,
    #[arg(long, default_value_t = 0)]
    dead_agents: usize,
    /// Have the workload's incident from this second on.
    #[arg(long)]
    incident: Option<f64>,
    #[arg(long, default_value_t = 5)]
    members: usize,
    #[arg(long, default_value_t = 1)]
    shards: usize,
}

/// For profiles. Only Linux has the file.
fn rename_thread(name: &str) {
    _ = std::fs::write("/proc/thread-self/comm", name);
}

/// Of all that does not depend on when the trace was sealed.
fn digest(trace: &Trace) -> u64 {
    let spans = Vec::from_iter(trace.spans.iter().map(|it| (it.span, it.parent, &it.inference, it.unobserved_beyond)));
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(&spans).expect("spans serialize"))
}

fn main() {
    let Args {
        workload,
        seed,
        seconds,
        scale,
        load,
        prompt_agents,
        probes,
        unmonitored,
        dead_agents,
        incident,
        members,
        shards,
    } = Args::parse();
    let options = Options {
        seconds: Some(seconds),
        scale,
        load,
        prompt_agents,
        evidence: probes,
        probes,
        hash_key: probes.then(|| HashKey::derive(b"measure")),
        unmonitored,
        dead_agents,
        incident: incident.map(|from_s| Window { from_s, until_s: seconds }),
        ..Options::seeded(seed)
    };
    let mut fleet = Fleet::simulate(&workload, &options);
    // The oracle announces open spans again at every step, and a real linker only once in a turn.
    let mut turns = BTreeMap::new();
    for (_, Linked { progress, still_unfinished, .. }) in &mut fleet.inputs {
        let turn = progress.watermark_ns.div_euclid(Linked::ANNOUNCE_EVERY_NS);
        if turns.insert(progress.host, turn) == Some(turn) {
            *still_unfinished = Vec::new();
        }
    }
    let (warm_ns, end_ns) = (options.start_ns + WARM_UP_NS, options.start_ns + (seconds * 1e9) as i64);
    // The first run only leaves the allocator with touched pages, as a node that has run for a while has them.
    // Each has a thread of its own, so that a profile can tell them from each other and from the simulation.
    let [_, Some((cluster, (warm_cpu, warm_bytes)))] = ["rehearsal", "measured"].map(|name| {
        let inputs = if name == "measured" { std::mem::take(&mut fleet.inputs) } else { fleet.inputs.clone() };
        let run = move || {
            let mut cluster = Cluster::new(&vec![shards; members], seed);
            cluster.start(inputs);
            cluster.run_until(warm_ns);
            let cold = (cluster.cpu, cluster.message_bytes);
            rename_thread(&format!("{name}-warm"));
            cluster.run_until(end_ns);
            rename_thread(name);
            let warm = (cluster.cpu - cold.0, cluster.message_bytes - cold.1);
            cluster.finish();
            (name == "measured").then_some((cluster, warm))
        };
        std::thread::Builder::new().name(name.into()).spawn(run).unwrap().join().unwrap()
    }) else {
        unreachable!()
    };

    let report = fleet.score(&cluster.sealed);
    for name in ["joined links", "whole traces", "first failure: call", "first failure: service"] {
        let share = report.share(name);
        println!("{name}: {} of {} ({:.4}%)", share.hits, share.of, share.percent());
    }
    println!("faults: {:?}", report.faults);
    println!("digest of trees: {:016x}", cluster.sealed.iter().map(digest).fold(0, u64::wrapping_add));

    let rooted = fleet.by_root(&cluster.sealed);
    for (name, lost_records) in [("all records shipped", false), ("some records lost or unmonitored", true)] {
        let group: Vec<_> = rooted.iter().filter(|(truth, _)| truth.lost_records == lost_records).collect();
        let mut reasons = BTreeMap::<_, BTreeMap<_, usize>>::new();
        let mut waits_ns = [Vec::new(), Vec::new()];
        for (truth, trace) in &group {
            let from_s = (truth.root_end_ns - options.start_ns) / SECOND_NS / 10 * 10;
            for code in BTreeSet::from_iter(trace.reasons.iter().map(|reason| reason.code)) {
                *reasons.entry(code).or_default().entry(from_s).or_default() += 1;
            }
            if truth.root_end_ns > warm_ns {
                waits_ns[usize::from(trace.is_complete())].extend(trace.sealed_ns.map(|ns| ns - truth.root_end_ns));
            }
        }
        let complete = group.iter().filter(|(_, trace)| trace.is_complete()).count();
        println!("{name}: {complete} of {} complete in time", group.len());
        reasons.iter().for_each(|(code, counts)| println!("  {code}, by each 10 s: {counts:?}"));
        for (state, mut waits_ns) in ["incomplete", "complete"].into_iter().zip(waits_ns) {
            waits_ns.sort_unstable();
            if let Some(last) = waits_ns.len().checked_sub(1) {
                let [p50, p99, max] = [last / 2, last * 99 / 100, last].map(|rank| waits_ns[rank] as f64 / 1e9);
                println!("  {state}, seconds to final: p50 {p50:.2}, p99 {p99:.2}, max {max:.2}");
            }
        }
    }
    let print_cost = |period: &str, spans: usize, cpu: Duration, bytes: usize| {
        let (cpu_ns, bytes) = (cpu.as_nanos() as usize / spans.max(1), bytes as f64 / spans as f64);
        println!("{period}: {spans} spans, each {cpu_ns} ns of CPU and {bytes:.1} bytes of messages");
    };
    print_cost("whole run", report.spans, cluster.cpu, cluster.message_bytes);
    let is_warm = |trace: &&Trace| (warm_ns..end_ns).contains(&trace.id.assembled_ns());
    let warm_spans = cluster.sealed.iter().filter(is_warm).map(|trace| trace.spans.len()).sum();
    print_cost("once warm", warm_spans, warm_cpu, warm_bytes);
}
