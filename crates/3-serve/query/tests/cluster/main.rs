//! Queries, compaction and retention on five simulated nodes.

mod blocks;
mod budget;
mod copies;
mod isolation;
mod locators;
mod restore;
mod rig;
mod thinning;
mod traceql;
mod volume;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use reqpath_catalog::{HostAccount, Intake};
use reqpath_platform::simulation::{Host, run};
use reqpath_query::Retention;
use reqpath_records::status::Ledger;
use reqpath_records::{Trace, TraceId};
use reqpath_store::*;
use rig::{Cluster, NODES};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);

/// Follows the export from whichever node answers.
#[derive(Default)]
struct Follower {
    cursor: ExportCursor,
    seen: BTreeMap<TraceId, Trace>,
    expects_rewind: bool,
}

impl Follower {
    /// Says whether it has caught up.
    async fn advance(&mut self, cluster: &Cluster, node: usize) -> bool {
        let query =
            ExportQuery { filter: Filter::default(), after: self.cursor, spans: 1 + cluster.world.rng.below(60) };
        let page = cluster.on(node, |node| async move { node.traces.export(&query).await }).await;
        let Some(Ok(page)) = page else { return false };
        assert_eq!((page.overtaken, page.rewound), (false, std::mem::take(&mut self.expects_rewind)));
        page.traces.into_iter().for_each(|trace| assert_eq!(self.seen.insert(trace.id, trace), None));
        self.cursor = page.next;
        page.caught_up
    }

    async fn catch_up(&mut self, cluster: &Cluster, node: usize) {
        let start = Instant::now();
        while !self.advance(cluster, node).await {
            assert!(start.elapsed() < 60 * SECOND, "the export is stuck");
        }
    }

    /// A trace that was once visible reads the same or not at all. It is never absent.
    async fn look_again(&self, cluster: &Cluster, node: usize) -> bool {
        let Some((&id, seen)) = self.seen.iter().nth(cluster.world.rng.below(self.seen.len() + 1)) else {
            return true;
        };
        let Some(Ok(found)) = cluster.on(node, |node| async move { node.traces.trace(id).await }).await else {
            return false;
        };
        assert_eq!(found.as_ref(), Some(seen));
        true
    }
}

async fn seal_many(cluster: &mut Cluster, commits: usize) -> Vec<Trace> {
    let mut sealed = Vec::new();
    for commit in 0..commits {
        let (traces, certain) = cluster.seal(commit % NODES).await;
        assert!(certain);
        sealed.extend(traces);
    }
    sleep(SECOND).await;
    sealed
}

async fn assert_sums_agree(cluster: &Cluster, node: usize, seen: &BTreeMap<TraceId, Trace>) {
    let search = Search { filter: Filter { failed: Some(true), ..Filter::default() }, limit: 2_000, after: None };
    let query = RollupQuery { until_ns: i64::MAX, operations: true, ..RollupQuery::default() };
    let ask =
        |node: Arc<rig::Node>| async move { futures::join!(node.traces.search(&search), node.traces.rollup(&query)) };
    let (found, rollup) = cluster.on(node, ask).await.unwrap();
    let (mut found, rollup) = (found.unwrap(), rollup.unwrap());
    assert_eq!((found.partial, rollup.partial), (None, None));
    found.traces.sort_by_key(|summary| summary.id);
    assert_eq!(
        found.traces,
        seen.values().map(TraceSummary::of).filter(|summary| summary.failure.is_some()).collect::<Vec<_>>()
    );
    assert_eq!(rollup.steps[0].traces, seen.len() as u64);
    assert_eq!(rollup.steps[0].incomplete, seen.values().filter(|trace| !trace.is_complete()).count() as u64);
}

#[test]
fn faults_during_compaction_change_no_answer() {
    for seed in 0..10 {
        run(seed, |world| async move {
            let mut cluster = Cluster::start(world, Retention::default()).await;
            let (mut follower, mut certain) = (Follower::default(), Vec::new());
            for _ in 0..8 {
                let (victim, fault) = (cluster.world.rng.below(NODES), cluster.world.rng.below(5));
                let host = cluster.hosts[victim].clone();
                match fault {
                    0 => host.lose_power(),
                    1 => host.process().pause(),
                    2 => cluster.world.network.cut(&host.address, &cluster.hosts[(victim + 1) % NODES].address),
                    3 => host.disk.set_full(true),
                    _ => host
                        .disk
                        .paths()
                        .iter()
                        .filter(|path| path.starts_with("blobs"))
                        .take(3)
                        .for_each(|path| host.disk.corrupt(path)),
                }
                for _ in 0..40 {
                    let other = || (victim + 1 + cluster.world.rng.below(NODES - 1)) % NODES;
                    let [sealer, exporter, reader] = std::array::from_fn(|_| other());
                    let (traces, is_certain) = cluster.seal(sealer).await;
                    certain.extend(traces.into_iter().filter(|_| is_certain));
                    follower.advance(&cluster, exporter).await;
                    follower.look_again(&cluster, reader).await;
                    sleep(SECOND / 10).await;
                }
                cluster.world.network.heal();
                host.disk.set_full(false);
                match host.process().is_alive() {
                    true => host.process().resume(),
                    false => cluster.nodes[victim] = cluster.boot(victim).await,
                }
                sleep(5 * SECOND).await;
            }
            // One node stays dead, and the others take over its share of the jobs.
            cluster.hosts[4].lose_power();
            sleep(40 * SECOND).await;
            follower.catch_up(&cluster, 0).await;
            assert!(certain.len() > 500 && certain.iter().all(|trace| follower.seen[&trace.id].spans == trace.spans));
            assert_sums_agree(&cluster, 1, &follower.seen).await;
            assert!(cluster.nodes[0].catalog.read(|state| state.segments.totals().segments) < 40);
        });
    }
}

#[test]
fn large_segments_stay_as_they_are_and_are_searched_also_without_their_writer() {
    run(25, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        cluster.padding_bytes = 1 << 20;
        for _ in 0..100 {
            assert!(cluster.seal(4).await.1);
        }
        sleep(10 * SECOND).await;
        let mut follower = Follower::default();
        follower.catch_up(&cluster, 0).await;
        assert_sums_agree(&cluster, 0, &follower.seen).await;
        assert_eq!(cluster.nodes[0].traces.backend().counters().get("query_tasks_taken_back"), None);
        assert_eq!(cluster.nodes[4].traces.backend().counters()["sieves_made"], 100);

        cluster.hosts[4].lose_power();
        sleep(15 * SECOND).await;
        assert_sums_agree(&cluster, 1, &follower.seen).await;
        let skip_indexes =
            cluster.nodes[..4].iter().filter_map(|node| node.traces.backend().counters().remove("sieves_made"));
        assert_eq!(skip_indexes.sum::<u64>(), 100);
        assert_eq!(cluster.nodes[0].catalog.read(|state| state.segments.totals().segments), 100);
    });
}

#[test]
fn digests_outlast_a_restart_of_all_nodes_unless_damaged_and_go_with_their_traces() {
    run(26, |world| async move {
        let retention = Retention { all: 600 * SECOND, failed: 600 * SECOND, disk_budget: None };
        let mut cluster = Cluster::start(world, retention).await;
        cluster.padding_bytes = 1 << 20;
        seal_many(&mut cluster, 400).await;
        sleep(12 * SECOND).await;
        let made = cluster.nodes.iter().filter_map(|node| node.traces.backend().counters().remove("digests_made"));
        assert_eq!(made.sum::<u64>(), 1, "the deputy copies them");
        let mut follower = Follower::default();
        follower.catch_up(&cluster, 0).await;
        let saved = |cluster: &Cluster| {
            let paths = |(place, host): (usize, &Arc<Host>)| host.disk.paths().into_iter().map(move |at| (place, at));
            Vec::from_iter(cluster.hosts.iter().enumerate().flat_map(paths).filter(|(_, at)| at.starts_with("digests")))
        };
        let [(digester, path), _deputy] = &saved(&cluster)[..] else { panic!("one run is closed") };
        for is_damaged in [false, true, false] {
            cluster.hosts.iter().for_each(|host| host.lose_power());
            if is_damaged {
                cluster.hosts[*digester].disk.corrupt(path);
            }
            cluster.nodes = futures::future::join_all((0..NODES).map(|index| cluster.boot(index))).await;
            // The first turn of warming comes after 2 s, and no query has asked for a digest yet.
            sleep(3 * SECOND).await;
            let restored = cluster.nodes[*digester].traces.backend().counters().remove("digests_restored");
            assert_eq!(restored.unwrap_or(0), u64::from(!is_damaged));
            assert_sums_agree(&cluster, 1, &follower.seen).await;
            sleep(9 * SECOND).await;
            let counters = cluster.nodes[*digester].traces.backend().counters();
            let counts = ["digests_restored", "digests_made"].map(|name| counters.get(name).copied().unwrap_or(0));
            assert_eq!(counts, [!is_damaged, is_damaged].map(u64::from));
        }
        sleep(700 * SECOND).await;
        assert_eq!(saved(&cluster), []);
    });
}

#[test]
fn a_paused_node_delays_look_ups_only_briefly() {
    run(20, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        seal_many(&mut cluster, 10).await;
        let mut follower = Follower::default();
        follower.catch_up(&cluster, 0).await;
        let leader = cluster.nodes[0].catalog.leader();
        let paused = (1..NODES).find(|&index| Some(cluster.nodes[index].catalog.id()) != leader).unwrap();
        cluster.hosts[paused].process().pause();
        for _ in 0..30 {
            let start = Instant::now();
            assert!(follower.look_again(&cluster, 0).await && start.elapsed() < SECOND / 2);
        }
        assert!(cluster.nodes[0].traces.backend().counters()["query_tasks_taken_back"] > 0);
    });
}

#[test]
fn no_search_or_sum_fails_or_takes_two_seconds_when_a_node_is_lost() {
    for (seed, loses_leader) in [(30, true), (31, true), (32, false)] {
        run(seed, |world| async move {
            let mut cluster = Cluster::start(world, Retention::default()).await;
            cluster.padding_bytes = 1 << 20;
            let is_leader =
                |index: &usize| cluster.nodes[0].catalog.leader() == Some(cluster.nodes[*index].catalog.id());
            let lost = (0..NODES).find(|index| is_leader(index) == loses_leader).unwrap();
            for _ in 0..200 {
                assert!(cluster.seal(lost).await.1);
            }
            sleep(10 * SECOND).await;
            let mut follower = Follower::default();
            follower.catch_up(&cluster, 0).await;
            cluster.hosts[lost].lose_power();
            let ask = async |turn: u32| {
                sleep(turn * SECOND / 5).await;
                let start = Instant::now();
                assert_sums_agree(&cluster, (lost + 1 + turn as usize % (NODES - 1)) % NODES, &follower.seen).await;
                start.elapsed()
            };
            let longest = futures::future::join_all((0..12).map(ask)).await.into_iter().max().unwrap();
            println!("a search or a sum took at most {longest:?}");
            assert!(longest < 2 * SECOND);
        });
    }
}

#[test]
fn a_node_that_is_cut_off_gives_its_final_traces_and_denies_none() {
    run(21, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        let earlier = seal_many(&mut cluster, 1).await.remove(0);
        let look_up = async |cluster: &Cluster, id| {
            cluster.on(0, |node| async move { node.traces.trace(id).await }).await.expect("the node is running")
        };
        let final_trace = look_up(&cluster, earlier.id).await;
        assert!(matches!(final_trace, Ok(Some(_))));
        cluster.hosts[1..].iter().for_each(|host| cluster.world.network.cut(&cluster.hosts[0].address, &host.address));
        let is_refused = |answer| matches!(answer, Err(QueryError::Unavailable(_)));
        let answer = look_up(&cluster, earlier.id).await;
        assert!(answer == final_trace || is_refused(answer));
        assert!(is_refused(look_up(&cluster, TraceId(earlier.id.0 + 1)).await));
        sleep(3 * SECOND).await;
        assert_eq!(look_up(&cluster, earlier.id).await, final_trace);
        assert!(is_refused(look_up(&cluster, TraceId(earlier.id.0 + 1)).await));
        let search = Search { filter: Filter::default(), limit: 2_000, after: None };
        let found = cluster.on(0, |node| async move { node.traces.search(&search).await }).await.unwrap().unwrap();
        assert!(found.traces.iter().any(|it| it.id == earlier.id) && found.partial.unwrap().cause.contains("stale"));
    });
}

#[test]
fn expiry_frees_the_disks_and_is_counted_for_each_host() {
    run(22, |world| async move {
        let retention = Retention { all: 60 * SECOND, failed: 180 * SECOND, disk_budget: None };
        let mut cluster = Cluster::start(world, retention).await;
        let sealed = seal_many(&mut cluster, 70).await;
        let failed = sealed.iter().filter(|trace| trace.first_failure.is_some()).count();
        for (wait, kept) in [(20, sealed.len()), (80, failed), (120, 0)] {
            sleep(wait * SECOND).await;
            let mut follower = Follower::default();
            follower.catch_up(&cluster, 2).await;
            assert_eq!(follower.seen.len(), kept);
            let draft = cluster.on(3, |node| async move { node.catalog.draft_status().await }).await.unwrap().unwrap();
            let stored = 2 * sealed.len() as u64;
            let (ledger, gaps) = (Ledger { stored, in_traces: stored, ..Ledger::default() }, Vec::new());
            let host = HostAccount {
                unproven: None,
                present_ns: None,
                host: "host".into(),
                heard_ns: 0,
                retired: false,
                watermark_ns: 0,
                is_closed: true,
                ledger,
                gaps,
                losses: Vec::new(),
                capture_losses: Vec::new(),
                long_requests: Vec::new(),
                held_calls: None,
            };
            let status = draft.finish(Intake { hosts: vec![host], ..Intake::default() });
            let expired = 2 * (sealed.len() - kept) as u64;
            assert_eq!((status.ledger.expired, status.agents[0].ledger.expired), (expired, expired));
            assert_eq!((status.ledger.in_traces, status.storage.trace_bytes > 0), (2 * kept as u64, kept > 0));
        }
    });
}

#[test]
fn wrong_clocks_on_every_node_expire_nothing() {
    const YEAR_NS: i64 = 365 * 24 * 3_600 * 1_000_000_000;
    run(24, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        let sealed = seal_many(&mut cluster, 20).await;
        sleep(SECOND).await;
        for by_ns in [YEAR_NS, -YEAR_NS] {
            cluster.hosts.iter().for_each(|host| host.jump_clock(by_ns));
            sleep(60 * SECOND).await;
            let mut follower = Follower::default();
            follower.catch_up(&cluster, 0).await;
            assert_eq!(follower.seen.len(), sealed.len());
            assert_eq!(
                cluster.nodes[0].catalog.read(|state| state.segments.clock().doubted_ns() > YEAR_NS / 2),
                by_ns > 0
            );
        }
    });
}

#[test]
fn the_budget_counts_every_copy() {
    run(23, |world| async move {
        let retention = Retention { disk_budget: Some(bytesize::ByteSize::kb(150)), ..Retention::default() };
        let mut cluster = Cluster::start(world, retention).await;
        seal_many(&mut cluster, 300).await;
        sleep(10 * SECOND).await;
        let totals = cluster.nodes[0].catalog.read(|state| state.segments.totals());
        // A third of the budget, not a fifth. Merging shrinks what is left a little further.
        assert!((30_001..=50_000).contains(&totals.bytes) && totals.spans_expired > 0, "{totals:?}");
    });
}
