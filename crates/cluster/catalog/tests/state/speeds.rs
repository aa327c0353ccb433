//! Four nodes share 96 equal hosts, and the last may lose processor time to its hypervisor.

use reqpath_catalog::Cost;

use crate::rig::Rig;

const NODES: [u64; 4] = [1, 2, 3, 4];

fn rig(millionths: u32, is_pinned: bool) -> Rig {
    let mut rig = Rig::with_nodes(4);
    let hosts = NODES.into_iter().flat_map(|node| rig.hosts_of::<24>(node));
    rig.costs = hosts.map(|host| (host, Cost { millionths, is_pinned })).collect();
    rig
}

fn hosts(rig: &Rig, node: u64) -> usize {
    rig.costs.iter().filter(|(host, _)| rig.owner(host) == Some(node)).count()
}

fn run(rig: &mut Rig, seconds: i64, stolen_percents: [u8; 4], has_backlog: bool) {
    rig.run(1000 * seconds, &NODES, |heartbeat| {
        let Some(work) = &mut heartbeat.work else { return };
        work.stolen_percent = stolen_percents[heartbeat.node.0 as usize - 1];
        (work.main.active, work.main.behind) = (10, if has_backlog { 10 } else { 0 });
    });
}

#[test]
fn a_starved_node_gives_up_even_pinned_hosts_in_a_backlog_and_then_nothing_moves() {
    let mut rig = rig(20_000, true);
    run(&mut rig, 10, [0; 4], true);
    assert_eq!(hosts(&rig, 4), 24);
    run(&mut rig, 3, [0, 0, 0, 60], true);
    assert!((10..=12).contains(&hosts(&rig, 4)), "{}", hosts(&rig, 4));
    let changes = rig.state.host_partitions.changes();
    run(&mut rig, 60, [0, 0, 0, 60], true);
    assert_eq!((rig.state.host_partitions.changes(), rig.workers().len()), (changes, 4));
}

#[test]
fn a_node_that_recovers_gets_its_share_back() {
    let mut rig = rig(20_000, false);
    run(&mut rig, 10, [0, 0, 0, 70], false);
    assert!(hosts(&rig, 4) <= 10, "{}", hosts(&rig, 4));
    run(&mut rig, 10, [0; 4], false);
    assert!(hosts(&rig, 4) >= 22, "{}", hosts(&rig, 4));
}

#[test]
fn steal_moves_nothing_if_all_suffer_alike_or_nobody_is_busy() {
    for (millionths, stolen_percents) in [(20_000, [50; 4]), (1_000, [0, 0, 0, 60])] {
        let mut rig = rig(millionths, false);
        run(&mut rig, 30, stolen_percents, false);
        assert_eq!(NODES.map(|node| hosts(&rig, node)), [24; 4]);
    }
}

#[test]
fn in_a_backlog_hosts_move_only_for_a_large_gain() {
    for (millionths, is_relieved) in [(26_000, false), (45_000, true)] {
        let mut rig = rig(20_000, false);
        rig.costs[72..].iter_mut().for_each(|(_, cost)| cost.millionths = millionths);
        run(&mut rig, 30, [0; 4], true);
        assert_eq!(hosts(&rig, 4) < 24, is_relieved);
    }
}

#[test]
fn a_starved_node_that_holds_up_a_backlog_is_set_aside_and_comes_back_to_a_small_share() {
    for (stolen_percent, workers) in [(30, 4), (80, 3)] {
        let mut rig = rig(20_000, false);
        run(&mut rig, 10, [0; 4], true);
        let stalled_ns = rig.at.time_ns;
        rig.run(5000, &NODES, |heartbeat| {
            let Some(work) = &mut heartbeat.work else { return };
            (work.main.active, work.main.behind) = (10, 10);
            if heartbeat.node.0 == 4 {
                (work.stolen_percent, work.linked_ns) = (stolen_percent, stalled_ns);
            }
        });
        assert_eq!(rig.workers().len(), workers);
        while rig.workers().len() < 4 {
            rig.run(200, &NODES, |_| {});
        }
        let is_given = |host: &str| {
            let holding = rig.state.host_partitions.of_host(host.into());
            Some(holding.heir.unwrap_or(holding.owner)) == rig.worker_id(4)
        };
        assert_eq!(rig.costs.iter().filter(|(host, _)| is_given(host)).count() < 8, workers == 3);
    }
}
