//! A connected fleet: its parts agree, its records make sense together, and its traces cross all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use reqpath_records::{Kind, Name, Span, SpanId};
use reqpath_sim::{Handover, Mesh, Options, TrueSpan, TrueTrace, Workload};
use rustc_hash::{FxHashMap, FxHashSet};

static PRODUCTION: LazyLock<Workload> = LazyLock::new(|| Workload::named("production").unwrap());

/// Six cells, with every kind of loss, and pods that live two seconds.
static TROUBLED: LazyLock<Run> = LazyLock::new(|| Run::of([troubled("1/1")]));

fn troubled(part: &str) -> Mesh {
    let text = PRODUCTION.text().replace("pod_life_s = 1800", "pod_life_s = 2").replace("every_s = 300", "every_s = 1");
    let options = Options { scale: 0.12, load: 0.3, dead_agents: 3, unmonitored: 0.05, ..lasting(2.0) };
    let options = Options { part: part.parse().unwrap(), evidence: true, ..options };
    Mesh::new(&Workload::parse(&text, "troubled".as_ref()).unwrap(), &options).unwrap()
}

fn lasting(seconds: f64) -> Options {
    Options { seconds: Some(seconds), ..Options::seeded(5) }
}

#[derive(Default, PartialEq)]
struct Run {
    handovers: Vec<Handover>,
    truth: Vec<TrueTrace>,
}

impl Run {
    fn of(meshes: impl IntoIterator<Item = Mesh>) -> Self {
        let mut run = Run::default();
        for mut mesh in meshes {
            for step in mesh.steps() {
                run.handovers.extend(step.handovers);
                run.truth.extend(step.truth.into_iter().filter(|trace| !trace.spans.is_empty()));
            }
        }
        run.handovers.sort_by_key(|handover| (handover.at_ns, handover.batch.host));
        run.truth.sort_by_key(|trace| trace.spans[0].record.span.id);
        run
    }

    fn true_spans(&self) -> FxHashMap<SpanId, &TrueSpan> {
        self.truth.iter().flat_map(|trace| &trace.spans).map(|span| (span.record.span.id, span)).collect()
    }

    /// Each span with its parent, where both have records.
    fn links(&self, kind: Kind) -> Vec<(&Span, &Span)> {
        let spans = self.true_spans();
        let children = spans.values().filter(|it| it.record.span.kind == kind);
        children.filter_map(|&it| Some((&it.record.span, &spans.get(&it.parent?).copied()?.record.span))).collect()
    }
}

#[test]
fn parts_and_threads_add_up_to_the_whole_fleet() {
    assert!(*TROUBLED == Run::of(["1/3", "2/3", "3/3"].map(troubled)));
    assert!(*TROUBLED == Run::of(troubled("1/1").split()));
}

#[test]
fn the_truth_has_exactly_the_shipped_records_and_says_where_some_are_lost() {
    let (truth, mut shipped) = (TROUBLED.true_spans(), 0);
    for handover in &TROUBLED.handovers {
        for span in &handover.batch.spans {
            assert_eq!((&truth[&span.id].record.span, truth[&span.id].record.shipped_ns), (span, Some(handover.at_ns)));
            shipped += 1;
        }
    }
    assert_eq!(shipped, TROUBLED.truth.iter().map(|trace| trace.spans.len()).sum::<usize>());
    let is_orphan = |span: &TrueSpan| span.parent.is_some_and(|parent| !truth.contains_key(&parent));
    assert!(TROUBLED.truth.iter().all(|trace| trace.lost_records || !trace.spans.iter().any(is_orphan)));
    assert!(TROUBLED.handovers.iter().any(|handover| handover.missed > 0 && handover.batch.lossy));
}

#[test]
fn a_batch_keeps_its_watermark_and_names_its_pods_addresses() {
    let mut earlier = BTreeMap::<Name, (i64, FxHashSet<SpanId>)>::new();
    let mut owners = BTreeMap::new();
    for Handover { batch, .. } in &TROUBLED.handovers {
        let open = batch.open.iter().map(|span| span.id).collect();
        let (from_ns, was_open) = earlier.insert(batch.host, (batch.watermark_ns, open)).unwrap_or_default();
        for span in batch.spans.iter().chain(&batch.open) {
            assert!(span.start_ns >= from_ns || was_open.contains(&span.id));
            assert!(span.end_ns.is_none_or(|end_ns| (from_ns..=batch.watermark_ns).contains(&end_ns)));
            assert!(span.instance.host() == batch.host && batch.addresses.contains(&span.local.ip()));
        }
        assert!(batch.addresses.iter().all(|&address| *owners.entry(address).or_insert(batch.host) == batch.host));
    }
}

#[test]
fn the_two_sides_of_a_call_agree_across_cells_and_calls_lie_within_their_requests() {
    let mut agreements = BTreeSet::new();
    for (callee, caller) in TROUBLED.links(Kind::Server) {
        assert_eq!((callee.seq, callee.method), (caller.seq, caller.method));
        let [served_ns, waited_ns] = [callee, caller].map(|span| span.last_ns() - span.start_ns);
        assert!(caller.failed() || served_ns < waited_ns + waited_ns / 10_000, "beyond the two clocks' drift");
        let is_virtual = |span: &Span| span.peer.ip().to_string().starts_with("172.");
        assert!(callee.peer == caller.local || is_virtual(callee));
        assert!(callee.local == caller.peer || is_virtual(caller));
        agreements.insert((callee.peer == caller.local, callee.local == caller.peer));
    }
    assert_eq!(agreements, [(true, true), (true, false), (false, false)].into());
    for (call, request) in TROUBLED.links(Kind::Client) {
        assert!(call.instance == request.instance && request.start_ns < call.start_ns);
    }
}

#[test]
fn calls_share_a_connection_only_where_the_protocol_allows_and_a_pipeline_answers_in_order() {
    let mut calls: Vec<Span> = TROUBLED.true_spans().values().map(|it| it.record.span).collect();
    calls.retain(|span| span.kind == Kind::Client && !span.failed());
    calls.sort_by_key(|span| (span.local, span.peer, span.start_ns));
    let pairs = calls.windows(2).filter(|it| (it[0].local, it[0].peer) == (it[1].local, it[1].peer));
    let overlapping = pairs.filter(|pair| pair[1].start_ns < pair[0].last_ns());
    let kinds: BTreeSet<_> = overlapping.map(|pair| (pair[0].peer.port, pair[1].end_ns < pair[0].end_ns)).collect();
    assert_eq!(kinds, [(6379, false), (50051, false), (50051, true)].into());
}

#[test]
fn traces_cross_the_whole_fleet_at_ten_times_its_size() {
    let options = |part: &str| Options { scale: 10.0, part: part.parse().unwrap(), ..lasting(1.0) };
    let mesh = Mesh::new(&PRODUCTION, &options("7/500")).unwrap();
    let own: BTreeSet<Name> = mesh.hosts().map(|host| host.name).collect();
    let run = Run::of([mesh.without_batches()]);
    let hops = run.links(Kind::Server);
    let at_home = hops.iter().filter(|(callee, _)| own.contains(&callee.instance.host())).count();
    assert!(at_home * 100 < hops.len(), "{at_home} of {}", hops.len());
    let reached: BTreeSet<Name> = hops.iter().map(|(callee, _)| callee.instance.host()).collect();
    assert!(reached.len() > 5000, "a second of one cell's requests reached {} hosts", reached.len());
}

#[test]
fn probes_change_no_traffic_miss_a_quarter_of_hosts_and_seldom_mislead() {
    let run = |probes| Run::of([Mesh::new(&PRODUCTION, &Options { scale: 0.04, probes, ..lasting(3.0) }).unwrap()]);
    let (with, without) = (run(true), run(false));
    let spans = |run: &Run| Vec::from_iter(run.handovers.iter().flat_map(|it| it.batch.spans.clone()));
    assert!(spans(&with).into_iter().map(|span| Span { facts: Default::default(), ..span }).eq(spans(&without)));

    let mut hosts = BTreeMap::<Name, bool>::new();
    spans(&with).iter().for_each(|span| *hosts.entry(span.instance.host()).or_default() |= !span.facts.is_empty());
    let probed = hosts.values().filter(|&&is_probed| is_probed).count() as f64 / hosts.len() as f64;
    let (truth, mut counts) = (with.true_spans(), [0.0; 3]);
    for (call, request) in with.links(Kind::Client) {
        let is_true = |id| id == request.id || truth.get(&id).is_some_and(|it| it.parent == Some(request.id));
        counts[call.facts.observed.map_or(0, |id| 1 + usize::from(is_true(id)))] += 1.0;
    }
    let [_, wrong, right] = counts.map(|count| count / counts.iter().sum::<f64>());
    assert!((0.6..0.9).contains(&probed) && (0.25..0.75).contains(&right) && wrong < 0.005, "{probed} {counts:?}");
}

#[test]
fn evidence_changes_no_traffic_is_no_commoner_than_in_recordings_and_sometimes_misleads() {
    let run = |evidence| Run::of([Mesh::new(&PRODUCTION, &Options { scale: 0.02, evidence, ..lasting(8.0) }).unwrap()]);
    let (with, without) = (run(true), run(false));
    let spans = |run: &Run| Vec::from_iter(run.handovers.iter().flat_map(|it| it.batch.spans.clone()));
    let blanked = spans(&with).into_iter().map(|span| Span { shares: None, thread: 0, end_thread: 0, ..span });
    assert!(blanked.eq(spans(&without)));

    let file: toml::Table = PRODUCTION.text().parse().unwrap();
    let services = file["service"].as_array().unwrap().iter();
    let runtimes: BTreeMap<_, _> = services.map(|it| (it["name"].as_str(), it["runtime"].as_str().unwrap())).collect();
    // For each runtime: calls, those with their request's value, with a reply's, with a false one, and on its worker.
    let (truth, mut counts) = (with.true_spans(), BTreeMap::<&str, [f64; 5]>::new());
    for (call, request) in with.links(Kind::Client) {
        let by_request = call.shares == Some(request.id);
        let by_reply = call.shares.and_then(|id| truth.get(&id)).is_some_and(|it| it.parent == Some(request.id));
        let is_false = call.shares.is_some() && !by_request && !by_reply;
        let marks = [true, by_request, by_reply, is_false, call.thread != 0 && call.thread == request.thread];
        let counts = counts.entry(runtimes[&Some(call.instance.service().as_str())]).or_default();
        counts.iter_mut().zip(marks).for_each(|(count, mark)| *count += f64::from(mark));
    }
    println!("{:#.3?}", BTreeMap::from_iter(counts.iter().map(|(name, it)| (name, it.map(|count| count / it[0])))));
    for (runtime, in_request, in_either, on_worker) in [
        ("express", 0.58, 0.9, 0.0),
        ("fastapi", 0.43, 0.43, 0.0),
        ("fastify", 0.33, 1.0, 0.0),
        ("prefork", 0.09, 1.0, 1.0),
        ("flask", 0.0, 0.0, 0.0),
        ("grpcio", 1.0, 1.0, 0.05),
    ] {
        let [_, by_request, by_reply, _, by_worker] = counts[runtime].map(|count| count / counts[runtime][0]);
        assert!(by_request <= in_request && by_request + by_reply <= in_either && by_worker <= on_worker, "{runtime}");
        assert!(by_request + by_reply >= 0.6 * in_either, "{runtime}");
    }
    let [by_request, by_reply, false_values] = [1, 2, 3].map(|kind| counts.values().map(|it| it[kind]).sum::<f64>());
    assert!((0.005..0.05).contains(&(false_values / (by_request + by_reply))), "{false_values}");
}

#[test]
fn a_burst_adds_users_and_no_capacity() {
    let run = |load, burst| {
        let mesh = Mesh::new(&Workload::named("busy").unwrap(), &Options { scale: 0.25, load, burst, ..lasting(2.0) });
        let run = Run::of([mesh.unwrap().without_batches()]);
        let waited_ns = run.links(Kind::Client).into_iter().map(|(call, request)| call.start_ns - request.start_ns);
        (run.truth.len() as f64, waited_ns.sum::<i64>() as f64 / run.truth.len() as f64)
    };
    let (grown, burst) = (run(4.0, 1.0), run(1.0, 4.0));
    assert!((0.95..1.05).contains(&(burst.0 / grown.0)) && burst.1 > 2.0 * grown.1, "{grown:?} {burst:?}");
}
