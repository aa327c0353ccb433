//! A machine goes back to a snapshot that is older than any checkpoint remembers.

use std::collections::{BTreeSet, VecDeque};

use anyhow::Result;
use reqpath_catalog::{IngestLogItem, Start};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Cluster, SECOND, Scenario, Server, eventually};
use reqpath_node::operator::Order;
use reqpath_platform::Disk;
use reqpath_records::status::Ledger;
use reqpath_records::{
    Batch, BatchId, EncodedBatch, Kind, Overtaken, Parting, Position, SECOND_NS, Shipment, Span, SpanId, StreamId,
    StreamReport,
};
use reqpath_sim::Mesh;
use reqpath_store::ExportCursor;
use tokio::time::{Instant, sleep, sleep_until};

/// All that a snapshot holds of an agent.
#[derive(Clone)]
struct Agent {
    pattern: Span,
    stream: StreamId,
    overtaken: Option<Overtaken>,
    parting: Option<BatchId>,
    /// Begun and in no batch, each with the number of cuts that it outlasts.
    in_memory: Vec<(Span, usize)>,
    waiting: VecDeque<EncodedBatch>,
    after: Option<BatchId>,
    report: StreamReport,
    /// Cluster time as it reckons it, which stood still while it was a snapshot.
    time_ns: i64,
}

impl Agent {
    fn new(scenario: &Scenario, cluster: &Cluster) -> Self {
        let mut mesh = Mesh::new(&scenario.workload, &scenario.options).unwrap();
        let step = mesh.advance(scenario.options.start_ns + 2 * SECOND_NS);
        let pattern = step.handovers.into_iter().flat_map(|it| it.batch.spans).next().unwrap();
        let (in_memory, waiting, after, report) = Default::default();
        let time_ns = cluster.any().catalog().unwrap().now_ns();
        Agent {
            pattern,
            stream: StreamId(1),
            overtaken: None,
            parting: None,
            in_memory,
            waiting,
            after,
            report,
            time_ns,
        }
    }

    /// Each of its spans is a request.
    fn of_server(scenario: &Scenario, cluster: &Cluster) -> Self {
        let agent = Agent::new(scenario, cluster);
        Agent { pattern: Span { kind: Kind::Server, ..agent.pattern }, ..agent }
    }

    fn begin(&mut self, id: u64, outlasted_cuts: usize) {
        self.time_ns += 2;
        self.in_memory.push((Span { id: SpanId(id), start_ns: self.time_ns - 2, ..self.pattern }, outlasted_cuts));
    }

    fn cut(&mut self, made: &mut u64) {
        *made += 1;
        self.time_ns += SECOND_NS / 10 + *made as i64 - 2;
        self.begin(*made, 0);
        let ended = self.in_memory.extract_if(.., |(_, cuts)| *cuts == 0);
        let spans = Vec::from_iter(ended.map(|(span, _)| Span { end_ns: Some(self.time_ns - 1), ..span }));
        self.in_memory.iter_mut().for_each(|(_, cuts)| *cuts -= 1);
        let (count, open) = (spans.len() as u32, self.in_memory.iter().map(|(span, _)| span.reopened()).collect());
        self.spool(count, Batch { spans, open, ..Batch::empty(self.pattern.instance.host(), self.time_ns) });
    }

    /// Ends its stream with the cut that begins the next, and returns the sender of that one.
    fn roll_over(&mut self, made: &mut u64) -> Agent {
        let (waiting, after, report) = Default::default();
        let mut next = Agent { stream: StreamId(*made), waiting, after, report, ..self.clone() };
        next.cut(made);
        (self.time_ns, self.report.ended) = (next.time_ns, true);
        self.spool(0, Batch::greeting(self.pattern.instance.host(), Vec::new()));
        let (first, parting) = (self.waiting[0].id(), self.waiting.back().unwrap().id());
        self.parting = Some(parting);
        next.overtaken = Some(Overtaken {
            stream: self.stream,
            spans: self.report.in_flight,
            last_number: parting.number,
            parting: Some(Parting { cut_ns: parting.cut_ns, since_ns: first.cut_ns, first_unsent: first.number }),
        });
        next
    }

    fn spool(&mut self, count: u32, batch: Batch) {
        let body = batch.encode();
        let number = self.after.map_or(0, |it| it.number + 1) + self.waiting.len() as u64;
        self.waiting.push_back(EncodedBatch { number, spans: count, cut_ns: self.time_ns, cut_offset_ns: 0, body });
        self.report.captured += u64::from(count);
        self.report.in_flight += u64::from(count);
    }

    async fn ship_all(&mut self, cluster: &Cluster, per_shipment: usize) -> Result<()> {
        while !self.waiting.is_empty() {
            let batches = self.waiting.iter().take(per_shipment).cloned().collect();
            let mut shipment = Shipment::new(self.pattern.instance.host(), self.stream, self.report.clone(), batches);
            shipment.position = Some(Position {
                run: StreamId(1 + u64::from(self.report.ended)),
                after: self.after,
                overtaken: self.overtaken,
                parting: self.parting,
                ..Position::default()
            });
            let ack = eventually("an answer", 60 * SECOND, async || cluster.any().ingest(&shipment).await).await?;
            while let Some(batch) = self.waiting.pop_front_if(|batch| batch.number < ack.next_number) {
                (self.after, self.time_ns) = (Some(batch.id()), ack.replied_ns);
                self.report.acknowledged += u64::from(batch.spans);
                self.report.in_flight -= u64::from(batch.spans);
            }
        }
        Ok(())
    }

    async fn run(&mut self, cluster: &Cluster, batches: usize, made: &mut u64) -> Result<()> {
        for _ in 0..batches {
            let next = Instant::now() + SECOND / 4;
            self.cut(made);
            self.ship_all(cluster, usize::MAX).await?;
            sleep_until(next).await;
        }
        Ok(())
    }
}

#[test]
fn each_span_of_every_copy_is_stored_once_though_all_nodes_have_restarted_since_the_snapshot() {
    let scenario = Scenario::calm(1);
    let script = async |cluster: &Cluster| {
        let (mut original, mut made) = (Agent::new(&scenario, cluster), 0);
        original.run(cluster, 40, &mut made).await?;
        (0..3).for_each(|_| original.cut(&mut made));
        let snapshot = original.clone();
        // The first restart comes before anything is filed.
        for batches in [40, 900] {
            original.run(cluster, batches, &mut made).await?;
            let servers = cluster.in_service();
            servers.iter().for_each(|server| server.kill());
            servers.iter().for_each(|server| server.release());
        }
        original.run(cluster, 80, &mut made).await?;
        // With no new batch it is an old copy of the disk.
        for (new, has_restarted) in [(1200, true), (2, false), (2, true), (0, true), (30, false)] {
            for per_shipment in [2, 1000] {
                let mut copy = snapshot.clone();
                (0..new).for_each(|_| copy.cut(&mut made));
                copy.report.ended = has_restarted;
                copy.ship_all(cluster, per_shipment).await?;
                copy.run(cluster, if has_restarted { 0 } else { 8 }, &mut made).await?;
                sleep(SECOND).await;
                let ledger = cluster.any().status().await?.ledger;
                let counts = (ledger.captured, ledger.stored, ledger.dropped, ledger.unseen.len());
                assert_eq!(counts, (made, made, 0, 0), "{new} {has_restarted} {per_shipment}: {ledger:?}");
            }
        }
        Ok(())
    };
    scenario.run_bare(script).unwrap();
}

async fn stored_spans(cluster: &Cluster) -> Result<Vec<(SpanId, i64)>> {
    let (mut cursor, mut spans) = (ExportCursor::default(), Vec::new());
    loop {
        let page = cluster.any().export(cursor).await?;
        spans.extend(page.traces.iter().flat_map(|trace| &trace.spans).map(|it| (it.span.id, it.span.start_ns)));
        if page.caught_up {
            return Ok(spans);
        }
        cursor = page.next;
    }
}

/// The first to ship such a span has it pending or long sealed, and is the original or a copy.
#[test]
fn spans_that_were_in_no_batch_at_a_snapshot_are_stored_and_counted_once() {
    let cases = [(1, false, false), (3, true, false), (30, false, true), (30, true, true), (400, false, false)];
    for (seed, (age, is_cloned, nodes_restart)) in (2..).zip(cases) {
        let scenario = Scenario::calm(seed);
        let script = async |cluster: &Cluster| {
            let (mut original, mut made, mut others) = (Agent::new(&scenario, cluster), 0, 0);
            original.run(cluster, 50, &mut made).await?;
            for (id, outlasted_cuts) in (1_000_000..).zip([0, 0, 1, 8, 50]) {
                original.begin(id, outlasted_cuts);
                others += 1;
            }
            let snapshot = original.clone();
            original.run(cluster, age, &mut made).await?;
            for pace in [1, 3] {
                let mut copy = snapshot.clone();
                // Copies go on to give one id to different spans.
                copy.time_ns += pace as i64;
                copy.begin(2_000_000, 0);
                others += 1;
                for turn in 0..30 {
                    copy.run(cluster, 3, &mut made).await?;
                    original.run(cluster, pace * usize::from(is_cloned), &mut made).await?;
                    if nodes_restart && turn % 10 == 2 {
                        let servers = cluster.in_service();
                        servers.iter().for_each(|server| server.kill());
                        servers.iter().for_each(|server| server.release());
                    }
                }
            }
            sleep(30 * SECOND).await;
            let (stored, all) = (stored_spans(cluster).await?, made + others);
            let ledger = cluster.any().status().await?.ledger;
            assert_eq!([stored.len(), BTreeSet::from_iter(&stored).len()], [all as usize; 2], "seed {seed}");
            assert_eq!(BTreeSet::from_iter(stored.iter().map(|it| it.0)).len(), stored.len(), "spans share an id");
            assert_eq!((ledger.captured, ledger.in_traces, ledger.pending, ledger.dropped), (all, all, 0, 0));
            Ok(())
        };
        scenario.run_bare(script).unwrap();
    }
}

/// The original has shipped them after its backlog, or ahead of one that it never shipped.
#[test]
fn also_if_the_copy_overtakes_a_backlog_before_it_has_cut_a_batch() {
    for (seed, is_backlog_first, both_overtake) in
        [(7, false, false), (8, true, false), (9, false, true), (10, true, true)]
    {
        let scenario = Scenario::calm(seed);
        let script = async |cluster: &Cluster| {
            let (mut original, mut made) = (Agent::new(&scenario, cluster), 0);
            original.run(cluster, 20, &mut made).await?;
            (0..50).for_each(|_| original.cut(&mut made));
            sleep(5 * SECOND).await;
            (1_000_000..).zip([0, 1, 8]).for_each(|(id, outlasted_cuts)| original.begin(id, outlasted_cuts));
            let mut copy = original.clone();
            if both_overtake {
                original = original.roll_over(&mut made);
            }
            original.run(cluster, 60, &mut made).await?;
            copy.time_ns = original.time_ns;
            let mut present = copy.roll_over(&mut made);
            present.run(cluster, if is_backlog_first { 0 } else { 4 }, &mut made).await?;
            copy.ship_all(cluster, 20).await?;
            present.overtaken = None;
            present.run(cluster, 20, &mut made).await?;
            sleep(30 * SECOND).await;
            let (stored, all) = (stored_spans(cluster).await?, made + 3);
            let ledger = cluster.any().status().await?.ledger;
            assert_eq!([stored.len(), BTreeSet::from_iter(&stored).len()], [all as usize; 2], "seed {seed}");
            assert_eq!((ledger.captured, ledger.in_traces, ledger.pending, ledger.dropped), (all, all, 0, 0));
            Ok(())
        };
        scenario.run_bare(script).unwrap();
    }
}

/// Two copies each begin a request with one id, which outlasts so many cuts. One of them rolls over at its cut after
/// `cuts_before`, and the other ships in the old stream, before that or after.
fn two_requests_get_two_ids(seed: u64, cuts_before: usize, outlasted_cuts: usize, turns: [Turn; 3]) {
    let scenario = Scenario::calm(seed);
    let script = async |cluster: &Cluster| {
        let (mut other, mut made) = (Agent::of_server(&scenario, cluster), 0);
        other.run(cluster, 20, &mut made).await?;
        (0..50).for_each(|_| other.cut(&mut made));
        sleep(6 * SECOND).await;
        let mut copy = other.clone();
        copy.time_ns += 1000;
        [&mut other, &mut copy].into_iter().for_each(|agent| agent.begin(1_000_000, outlasted_cuts));
        (0..cuts_before).for_each(|_| copy.cut(&mut made));
        let mut present = copy.roll_over(&mut made);
        for turn in turns {
            match turn {
                Turn::Other => other.run(cluster, 20, &mut made).await?,
                Turn::Present => present.run(cluster, 8, &mut made).await?,
                Turn::Backlog => {
                    copy.ship_all(cluster, 20).await?;
                    present.overtaken = None;
                }
            }
        }
        present.run(cluster, 20, &mut made).await?;
        sleep(30 * SECOND).await;
        let stored = stored_spans(cluster).await?;
        let ids = BTreeSet::from_iter(stored.iter().map(|it| it.0));
        assert_eq!([stored.len(), ids.len()], [made as usize + 2; 2], "spans share an id: {turns:?}");
        Ok(())
    };
    scenario.run_bare(script).unwrap();
}

#[derive(Clone, Copy, Debug)]
enum Turn {
    Other,
    Present,
    Backlog,
}

#[test]
#[should_panic(expected = "spans share an id")]
fn known_issue_copies_share_no_id_though_ones_first_new_batch_overtakes_its_backlog() {
    two_requests_get_two_ids(24, 0, 0, [Turn::Other, Turn::Present, Turn::Backlog]);
    two_requests_get_two_ids(25, 0, 0, [Turn::Other, Turn::Backlog, Turn::Present]);
    two_requests_get_two_ids(26, 0, 0, [Turn::Present, Turn::Other, Turn::Backlog]);
}

#[test]
#[should_panic(expected = "spans share an id")]
fn known_issue_copies_share_no_id_though_a_request_is_open_as_ones_stream_rolls_over() {
    two_requests_get_two_ids(27, 15, 18, [Turn::Other, Turn::Present, Turn::Backlog]);
    two_requests_get_two_ids(28, 15, 18, [Turn::Other, Turn::Backlog, Turn::Present]);
    two_requests_get_two_ids(29, 15, 18, [Turn::Present, Turn::Other, Turn::Backlog]);
}

fn counted_requests(cluster: &Cluster) -> u64 {
    cluster.in_service().into_iter().flat_map(|server| server.served().0.into_values()).map(|it| it.requests()).sum()
}

async fn assert_each_request_counts_once(cluster: &Cluster, all: u64, seed: u64) -> Result<()> {
    let (stored, ledger) = (stored_spans(cluster).await?, cluster.any().status().await?.ledger);
    assert_eq!([stored.len(), BTreeSet::from_iter(&stored).len()], [all as usize; 2], "seed {seed}: stored");
    assert_eq!((ledger.captured, ledger.in_traces, ledger.dropped, ledger.unseen.len()), (all, all, 0, 0));
    assert_eq!(counted_requests(cluster), all, "seed {seed}: counted");
    Ok(())
}

/// No batch of the one differs from a batch of the other, so the stream gets no branch.
fn only_one_overtakes_and_never_ships_its_backlog(seeds: [u64; 2], is_copy: bool) {
    for (seed, cuts_before) in seeds.into_iter().zip([0, 5]) {
        let scenario = Scenario::calm(seed);
        let script = async |cluster: &Cluster| {
            let (mut snapshot, mut made) = (Agent::of_server(&scenario, cluster), 0);
            snapshot.run(cluster, 20, &mut made).await?;
            (0..50).for_each(|_| snapshot.cut(&mut made));
            sleep(6 * SECOND).await;
            (1_000_000..).zip([0, 1, 8]).for_each(|(id, outlasted_cuts)| snapshot.begin(id, outlasted_cuts));
            for overtakes in [!is_copy, is_copy] {
                let mut agent = snapshot.clone();
                if overtakes {
                    (0..cuts_before).for_each(|_| agent.cut(&mut made));
                    agent = agent.roll_over(&mut made);
                } else {
                    agent.in_memory.iter_mut().for_each(|(_, cuts)| *cuts = 0);
                }
                agent.run(cluster, 60, &mut made).await?;
            }
            sleep(if is_copy { 660 } else { 30 } * SECOND).await;
            assert_each_request_counts_once(cluster, made + 3 - cuts_before, seed).await
        };
        scenario.run_bare(script).unwrap();
    }
}

#[test]
fn also_if_a_copy_ships_the_backlog_that_the_original_overtook() {
    only_one_overtakes_and_never_ships_its_backlog([11, 12], false);
}

#[test]
fn also_if_the_original_has_shipped_the_backlog_that_a_copy_overtakes() {
    only_one_overtakes_and_never_ships_its_backlog([13, 14], true);
}

/// Returns how many spans were made. Three were in no batch at the snapshot.
async fn revert_twice(scenario: &Scenario, cluster: &Cluster, age: usize) -> Result<u64> {
    // Only a host's owner counts its requests, and a new cluster has none yet.
    sleep(5 * SECOND).await;
    let (mut original, mut made) = (Agent::of_server(scenario, cluster), 0);
    original.run(cluster, 50, &mut made).await?;
    (1_000_000..).zip([0, 1, 8]).for_each(|(id, outlasted_cuts)| original.begin(id, outlasted_cuts));
    for batches in [age, 12, 12] {
        original.clone().run(cluster, batches, &mut made).await?;
    }
    sleep(30 * SECOND).await;
    Ok(made + 3)
}

#[test]
fn services_count_such_a_request_once() {
    let scenario = Scenario::calm(15);
    let script = async |cluster: &Cluster| {
        assert_each_request_counts_once(cluster, revert_twice(&scenario, cluster, 30).await?, 15).await
    };
    scenario.run_bare(script).unwrap();
}

/// A scrape just before the crash has what the nodes had counted.
#[test]
fn nor_twice_if_the_nodes_crash_just_after_it_was_linked() {
    for batches in (2..20).step_by(3) {
        let scenario = Scenario::calm(20);
        let script = async |cluster: &Cluster| {
            sleep(5 * SECOND).await;
            let (mut original, mut made) = (Agent::of_server(&scenario, cluster), 0);
            original.run(cluster, 50, &mut made).await?;
            (1_000_000..).zip(0..20).for_each(|(id, outlasted_cuts)| original.begin(id, outlasted_cuts));
            for batches in [30, batches] {
                original.clone().run(cluster, batches, &mut made).await?;
            }
            let (before, servers) = (counted_requests(cluster), cluster.in_service());
            servers.iter().for_each(|server| server.kill());
            servers.iter().for_each(|server| server.release());
            sleep(30 * SECOND).await;
            let (counted, all) = (before + counted_requests(cluster), made + 20);
            assert!((all - batches as u64..=all).contains(&counted), "{counted} of {all} after {batches} batches");
            Ok(())
        };
        scenario.run_bare(script).unwrap();
    }
}

#[test]
fn the_ledger_says_how_many_it_may_count_twice_once_their_first_traces_have_expired() {
    let mut scenario = Scenario::calm(16);
    (scenario.retention.all, scenario.retention.failed) = (12 * SECOND, 12 * SECOND);
    let script = async |cluster: &Cluster| {
        let all = revert_twice(&scenario, cluster, 400).await?;
        let ledger = cluster.any().status().await?.ledger;
        // Each copy's first new span began before its first cut, as the three did.
        assert_eq!((ledger.captured - all, ledger.unseen), (3, [(Ledger::POSSIBLE_COPIES.into(), 3 + 2)].into()));
        Ok(())
    };
    scenario.run_bare(script).unwrap();
}

#[test]
#[should_panic(expected = "copies are counted twice")]
fn known_issue_copies_are_counted_once_though_their_first_traces_have_expired() {
    let mut scenario = Scenario::calm(16);
    (scenario.retention.all, scenario.retention.failed) = (12 * SECOND, 12 * SECOND);
    let script = async |cluster: &Cluster| {
        let all = revert_twice(&scenario, cluster, 400).await?;
        Ok(cluster.any().status().await?.ledger.captured - all)
    };
    assert!(scenario.run_bare(script).unwrap() == 0, "copies are counted twice");
}

#[test]
fn roots_that_share_an_id_get_traces_with_ids_of_their_own() {
    let scenario = Scenario::calm(23);
    let script = async |cluster: &Cluster| {
        sleep(20 * SECOND).await;
        let (mut agent, mut made) = (Agent::of_server(&scenario, cluster), 0);
        (0..3).for_each(|_| agent.begin(1000, 0));
        agent.run(cluster, 4, &mut made).await?;
        sleep(90 * SECOND).await;
        let traces = cluster.any().export(ExportCursor::default()).await?.traces;
        assert_eq!(BTreeSet::from_iter(traces.iter().map(|trace| trace.id)).len(), 3 + 4);
        Ok(())
    };
    scenario.run_bare(script).unwrap();
}

fn log_objects_since(cluster: &Cluster, position: u64) -> Vec<String> {
    let entries = cluster.any().catalog().unwrap().read(|state| state.ingest_log.since(position)).unwrap();
    entries
        .iter()
        .filter_map(|entry| match entry.item {
            IngestLogItem::LogObject { blob, .. } => Some(blob.to_string()),
            _ => None,
        })
        .collect()
}

fn checkpoint_of(cluster: &Cluster, agent: &Agent) -> String {
    match cluster
        .any()
        .catalog()
        .unwrap()
        .read(|state| state.host_partitions.of_host(agent.pattern.instance.host()).resume.start.clone())
    {
        Start::Checkpoint { blob, .. } => blob.to_string(),
        _ => panic!("the host has no checkpoint"),
    }
}

async fn lose_and_write_off(cluster: &Cluster, blobs: &[String]) -> Result<()> {
    let servers = cluster.in_service();
    servers.iter().for_each(|server| server.kill());
    for (server, blob) in servers.iter().flat_map(|server| blobs.iter().map(move |blob| (server, blob))) {
        server.host.disk.remove(&format!("blobs/{blob}.v1")).await?;
    }
    servers.iter().for_each(|server| server.release());
    sleep(15 * SECOND).await;
    cluster.order(Order::WriteOff).await?;
    sleep(10 * SECOND).await;
    Ok(())
}

/// Its first spans are sealed before any checkpoint has its host state.
#[test]
fn a_new_hosts_repeats_double_nothing_though_all_of_its_log_objects_were_written_off() {
    for seed in 17..20 {
        let scenario = Scenario::calm(seed);
        let script = async |cluster: &Cluster| {
            sleep(seed as u32 * SECOND).await;
            let (mut agent, mut made) = (Agent::of_server(&scenario, cluster), 0);
            let catalog = cluster.any().catalog().unwrap();
            let position = catalog.read(|state| state.ingest_log.end());
            agent.time_ns -= 10 * SECOND_NS;
            (0..50).for_each(|_| agent.cut(&mut made));
            agent.clone().ship_all(cluster, usize::MAX).await?;
            while stored_spans(cluster).await?.is_empty() {
                sleep(SECOND / 20).await;
            }
            lose_and_write_off(cluster, &log_objects_since(cluster, position)).await?;
            agent.ship_all(cluster, usize::MAX).await?;
            sleep(30 * SECOND).await;
            let (stored, ledger) = (stored_spans(cluster).await?, cluster.any().status().await?.ledger);
            assert_eq!(stored.len(), BTreeSet::from_iter(&stored).len(), "seed {seed}");
            assert_eq!([ledger.captured, stored.len() as u64 + ledger.dropped], [made; 2], "seed {seed}");
            assert!(ledger.dropped < made / 2, "seed {seed}: only unsealed spans may be given up");
            Ok(())
        };
        scenario.run_bare(script).unwrap();
    }
}

/// The second write-off takes the checkpoint that knew of the first.
#[test]
fn a_repeat_doubles_nothing_though_its_agent_was_away_for_two_write_offs() {
    let scenario = Scenario::calm(21);
    let script = async |cluster: &Cluster| {
        sleep(20 * SECOND).await;
        let (mut agent, mut made) = (Agent::of_server(&scenario, cluster), 0);
        agent.run(cluster, 60, &mut made).await?;
        let position = cluster.any().catalog().unwrap().read(|state| state.ingest_log.end());
        sleep(SECOND).await;
        (0..10).for_each(|_| agent.cut(&mut made));
        agent.clone().ship_all(cluster, usize::MAX).await?;
        while stored_spans(cluster).await?.len() <= 60 {
            sleep(SECOND / 20).await;
        }
        lose_and_write_off(
            cluster,
            &[log_objects_since(cluster, position), vec![checkpoint_of(cluster, &agent)]].concat(),
        )
        .await?;
        sleep(70 * SECOND).await;
        lose_and_write_off(cluster, &[checkpoint_of(cluster, &agent)]).await?;
        agent.ship_all(cluster, usize::MAX).await?;
        sleep(30 * SECOND).await;
        let stored = stored_spans(cluster).await?;
        assert_eq!([stored.len(), BTreeSet::from_iter(&stored).len()], [made as usize; 2]);
        Ok(())
    };
    scenario.run_bare(script).unwrap();
}

#[test]
fn a_reverted_agents_spans_are_stored_while_the_node_with_its_fingerprints_is_down() {
    [0, 1, 2, 10].into_iter().for_each(revert_after_the_owners_loss);
}

fn revert_after_the_owners_loss(seconds: u32) {
    let scenario = Scenario::calm(22);
    let script = async |cluster: &Cluster| {
        sleep(20 * SECOND).await;
        let (mut agent, mut made) = (Agent::new(&scenario, cluster), 0);
        agent.run(cluster, 10, &mut made).await?;
        agent.clone().run(cluster, 600, &mut made).await?;
        let owner = cluster.any().status().await?.agents[0].node;
        let is_owner = |server: &&Server| server.catalog().map(|catalog| catalog.id().0) == owner;
        cluster.servers.iter().filter(is_owner).for_each(Server::kill);
        sleep(seconds * SECOND).await;
        agent.run(cluster, 8, &mut made).await?;
        // Sooner after the loss, the host's state may still be on its way to the next owner.
        sleep(if seconds < 10 { 5 * SECOND } else { SECOND }).await;
        Ok(made - cluster.leader().unwrap().status().await?.ledger.stored)
    };
    assert!(scenario.run_bare(script).unwrap() == 0, "new spans pass for repeats");
}
