//! What the mesh promises about its batches and its truth.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Kind, MILLISECOND_NS, SECOND_NS, Span, SpanId};
use reqpath_sim::{BATCH_NS, Handover, Mesh, Options, TrueSpan, TrueTrace, Workload};

struct Run {
    mesh: Mesh,
    handovers: Vec<Handover>,
    truth: Vec<TrueTrace>,
}

impl Run {
    fn of(name: &str, options: Options) -> Self {
        let mut mesh = Mesh::new(&Workload::named(name).unwrap(), &options).unwrap();
        let (handovers, truth): (Vec<_>, Vec<_>) = mesh.steps().map(|step| (step.handovers, step.truth)).unzip();
        Run { mesh, handovers: handovers.concat(), truth: truth.concat() }
    }

    fn shipped(&self) -> impl Iterator<Item = &Span> {
        self.handovers.iter().flat_map(|handover| &handover.batch.spans)
    }

    fn true_spans(&self) -> BTreeMap<SpanId, &TrueSpan> {
        self.truth.iter().flat_map(|trace| &trace.spans).map(|span| (span.record.span.id, span)).collect()
    }
}

fn lasting(seconds: f64) -> Options {
    Options { seconds: Some(seconds), ..Options::seeded(5) }
}

fn one_marrowgate_cell(seconds: f64) -> Options {
    Options { scale: 0.02, ..lasting(seconds) }
}

#[test]
fn a_seed_gives_the_same_fleet_however_it_is_stepped_or_parted() {
    let whole = Run::of("tiny", Options { scale: 3.0, ..lasting(3.0) });
    let mut parted = Vec::new();
    for part in ["1/2", "2/2"] {
        let options = Options { scale: 3.0, part: part.parse().unwrap(), ..lasting(3.0) };
        parted.extend(Mesh::new(&Workload::named("tiny").unwrap(), &options).unwrap().advance(i64::MAX).handovers);
    }
    parted.sort_by_key(|handover| (handover.at_ns, handover.batch.host));
    assert!(whole.handovers == parted);
    assert!(whole.handovers != Run::of("tiny", Options { scale: 3.0, seed: 6, ..lasting(3.0) }).handovers);
}

#[test]
fn the_truth_has_exactly_the_shipped_records_even_with_lost_records_and_missing_agents() {
    let run = Run::of("marrowgate", Options { dead_agents: 2, unmonitored: 0.1, ..one_marrowgate_cell(9.0) });
    let truth = run.true_spans();
    assert_eq!(run.shipped().count(), truth.len());
    for handover in &run.handovers {
        for span in &handover.batch.spans {
            assert_eq!((&truth[&span.id].record.span, truth[&span.id].record.shipped_ns), (span, Some(handover.at_ns)));
        }
    }
    let said_goodbye = run.handovers.iter().filter(|handover| handover.batch.last).count();
    assert_eq!((run.mesh.hosts().count(), said_goodbye), (43, 41));
    let is_orphan = |span: &TrueSpan| span.parent.is_some_and(|parent| !truth.contains_key(&parent));
    assert!(run.truth.iter().all(|trace| trace.lost_records || !trace.spans.iter().any(is_orphan)));
}

#[test]
fn a_watermark_covers_every_span_that_began_before_it() {
    let run = Run::of("tiny", lasting(20.0));
    for Handover { batch, .. } in &run.handovers {
        let on_host = run.shipped().filter(|span| span.instance.host() == batch.host);
        let open = on_host.filter(|span| span.start_ns < batch.watermark_ns && span.last_ns() > batch.watermark_ns);
        assert_eq!(BTreeSet::from_iter(open.map(|span| span.id)), batch.open.iter().map(|span| span.id).collect());
        let period = batch.watermark_ns - BATCH_NS - MILLISECOND_NS..=batch.watermark_ns;
        assert!(batch.spans.iter().all(|span| period.contains(&span.last_ns())));
    }
    assert!(run.handovers.iter().any(|handover| !handover.batch.open.is_empty()));
}

#[test]
fn ids_and_sequence_numbers_say_only_what_real_ones_would() {
    let run = Run::of("tiny", lasting(20.0));
    let mut spans: Vec<_> = run.shipped().collect();
    spans.sort_by_key(|span| (span.instance.host(), span.start_ns, span.id));
    for pair in spans.windows(2).filter(|pair| pair[0].instance.host() == pair[1].instance.host()) {
        assert_eq!(pair[1].id.0, pair[0].id.0 + 1);
    }
    spans.sort_by_key(|span| (span.local, span.peer, span.start_ns));
    let reused: Vec<_> = spans.windows(2).filter(|it| (it[0].local, it[0].peer) == (it[1].local, it[1].peer)).collect();
    assert!(reused.len() > spans.len() / 2);
    for pair in reused {
        assert_eq!(pair[1].seq, pair[0].seq.wrapping_add(pair[0].req_bytes));
        assert!(pair[0].last_ns() <= pair[1].start_ns);
    }
}

#[test]
fn clocks_are_off_agents_are_late_and_addresses_are_translated() {
    let options = one_marrowgate_cell(2.0);
    let run = Run::of("marrowgate", options.clone());
    let offset_ns = |host: reqpath_sim::Host| (host.clock.at(options.start_ns) - options.start_ns).abs();
    assert!(run.mesh.hosts().all(|host| (20 * MILLISECOND_NS..=50 * MILLISECOND_NS).contains(&offset_ns(host))));
    assert_eq!(run.mesh.hosts().map(|host| host.late_ns + BATCH_NS).max(), Some(5 * SECOND_NS));

    let (truth, mut agreements) = (run.true_spans(), BTreeSet::new());
    for callee in truth.values().filter(|span| span.record.span.kind == Kind::Server) {
        let Some(caller) = callee.parent.and_then(|parent| truth.get(&parent)) else { continue };
        let (callee, caller) = (callee.record.span, caller.record.span);
        assert_eq!((callee.seq, callee.method), (caller.seq, caller.method));
        agreements.insert((callee.peer == caller.local, callee.local == caller.peer));
    }
    assert_eq!(agreements, [(true, true), (true, false), (false, false)].into());
}

#[test]
fn a_cause_ends_a_chain_of_failed_calls_at_a_first_attempt() {
    let run = Run::of("tiny", Options { incident: "5..40".parse().ok(), ..lasting(60.0) });
    let (truth, mut statuses) = (run.true_spans(), BTreeSet::new());
    for trace in &run.truth {
        assert_eq!(trace.failed, trace.spans.iter().any(|span| span.cause));
        for cause in trace.spans.iter().filter(|span| span.cause && span.record.span.kind == Kind::Client) {
            let ancestors = std::iter::successors(cause.parent, |id| truth[id].parent).map(|id| truth[&id].record.span);
            assert!(ancestors.into_iter().all(|span| span.status == 500));
            let mut siblings = trace.spans.iter().filter(|span| span.parent == cause.parent).map(|it| it.record.span);
            let cause = cause.record.span;
            assert!(!siblings.any(|span| span.method == cause.method && span.start_ns < cause.start_ns));
            statuses.insert(cause.status);
        }
    }
    assert_eq!(statuses, [0, 500].into(), "both timeouts and errors cause failures");
}

#[test]
fn the_incident_brings_timeouts_retries_and_failures_and_then_passes() {
    let options = Options { part: "2/4".parse().unwrap(), ..lasting(34.0) };
    let run = Run::of("incident", options.clone());
    let failed_share = |seconds: std::ops::Range<i64>| {
        let ended = run.truth.iter().filter(|it| seconds.contains(&((it.root_end_ns - options.start_ns) / SECOND_NS)));
        ended.clone().filter(|trace| trace.failed).count() as f64 / ended.count() as f64
    };
    assert!(failed_share(0..10) < 0.002 && failed_share(14..20) > 0.05 && failed_share(28..34) < 0.002);
    let concurrency = run.mesh.concurrency();
    let tags: BTreeSet<_> = run.truth.iter().flat_map(|it| it.truth(&concurrency)).flat_map(|it| it.tags).collect();
    assert_eq!(tags, ["busy", "failed", "incident"].map(Into::into).into());
    assert!(run.shipped().filter(|span| span.failed() && span.status == 0).count() > 1000);
}

#[test]
fn marrowgate_has_its_stated_size_rates_and_busy_share() {
    let workload = Workload::named("marrowgate").unwrap();
    let mut fleet = Mesh::new(&workload, &lasting(0.5)).unwrap();
    let spans = fleet.steps().flat_map(|step| step.handovers).flat_map(|handover| handover.batch.spans);
    assert_eq!(spans.map(|span| span.instance.service()).collect::<BTreeSet<_>>().len(), 380);
    assert_eq!(fleet.hosts().count(), 2400);

    for (scale, seconds) in [(0.02, 8.0), (0.1, 4.0)] {
        let mut mesh = Mesh::new(&workload, &Options { scale, ..lasting(seconds) }).unwrap();
        let (mut requests, mut spans, mut calls) = (0, 0, BTreeMap::new());
        for TrueSpan { record, parent, .. } in mesh.steps().flat_map(|step| step.truth).flat_map(|trace| trace.spans) {
            spans += 1;
            match (record.span.kind, parent) {
                (Kind::Server, None) => requests += 1,
                (Kind::Client, Some(_)) => *calls.entry(record.span.instance).or_insert(0) += 1,
                _ => {}
            }
        }
        let (concurrency, links) = (mesh.concurrency(), calls.values().sum());
        for (count, stated_per_s) in [(requests, 90e3), (links, 1.5e6), (spans, 3.1e6)] {
            let ratio = f64::from(count) / (stated_per_s * scale * seconds);
            assert!((0.97..1.06).contains(&ratio), "{ratio} times {stated_per_s}");
        }
        let busy: i32 = calls.iter().filter(|(instance, _)| concurrency.is_busy(**instance)).map(|(_, n)| n).sum();
        assert!(busy * 10 >= links, "{busy} of {links} at scale {scale}");
    }
}

#[test]
fn twice_the_load_gives_twice_the_spans() {
    let [usual, doubled] = [1.0, 2.0].map(|load| Run::of("marrowgate", Options { load, ..one_marrowgate_cell(3.0) }));
    let ratio = doubled.shipped().count() as f64 / usual.shipped().count() as f64;
    assert!((1.9..2.1).contains(&ratio), "{ratio}");
}
