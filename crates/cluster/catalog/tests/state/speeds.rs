//! Four nodes share 96 equal hosts, and go at the pace of the slowest.

use reqpath_catalog::Cost;

use crate::rig::Rig;

const NODES: [u64; 4] = [1, 2, 3, 4];

fn rig() -> Rig {
    let mut rig = Rig::with_nodes(4);
    let hosts = NODES.into_iter().flat_map(|node| rig.hosts_of::<24>(node));
    rig.costs = hosts.map(|host| (host, Cost { millionths: 20_000, is_pinned: false })).collect();
    rig
}

fn hosts(rig: &Rig, node: u64) -> usize {
    rig.costs.iter().filter(|(host, _)| rig.owner(host) == Some(node)).count()
}

/// A node can link 36 hosts, and has the work of 4 more in any case. The last has this share of that speed.
fn run(rig: &mut Rig, seconds: usize, speed: f64) {
    for _ in 0..seconds {
        let needs = NODES.map(|node| (hosts(rig, node) + 4) as f64 / 40.0 / if node == 4 { speed } else { 1.0 });
        let slowness = rig.workers().iter().map(|&node| needs[node as usize - 1]).fold(1.0, f64::max);
        rig.run(1000, &NODES, |pulse| {
            let Some(work) = &mut pulse.work else { return };
            work.strain_percent = (100.0 * needs[pulse.node.0 as usize - 1] / slowness) as u8;
            work.main.delay_ns = if slowness > 1.0 { 2_000_000_000 } else { 0 };
            (work.main.active, work.main.behind) = (10, if slowness > 1.0 { 10 } else { 0 });
        });
    }
}

#[test]
fn a_slow_node_gives_up_hosts_in_a_backlog_and_gets_them_back_when_it_recovers() {
    let mut rig = rig();
    run(&mut rig, 20, 1.0);
    assert_eq!(hosts(&rig, 4), 24);
    run(&mut rig, 10, 0.5);
    assert!((8..=16).contains(&hosts(&rig, 4)), "{}", hosts(&rig, 4));
    run(&mut rig, 20, 0.5);
    let changes = rig.state.groups.changes();
    run(&mut rig, 120, 0.5);
    assert_eq!((rig.state.groups.changes(), rig.workers().len(), rig.state.has_backlog()), (changes, 4, false));
    run(&mut rig, 60, 1.0);
    assert!(hosts(&rig, 4) >= 18, "{}", hosts(&rig, 4));
}

#[test]
fn a_node_that_no_share_is_small_enough_for_is_set_aside_in_a_backlog() {
    let mut rig = rig();
    run(&mut rig, 35, 0.07);
    assert_eq!(rig.workers(), [1, 2, 3]);
}
