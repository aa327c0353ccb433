//! Slow is not dead: load alone must not keep changing the leader.

use std::time::Duration;

use reqpath_platform::simulation::run;
use tokio::time::sleep;

use crate::rig::{Rig, SECOND};

#[test]
fn round_trips_that_are_long_and_uneven_everywhere_cause_no_election() {
    for (nodes, delay_ms) in [(6, 40), (20, 40), (20, 100)] {
        let elections = run(delay_ms, async |world| {
            let rig = Rig::running(world, nodes).await;
            sleep(3 * SECOND).await;
            let term = rig.replicas[&0].term();
            rig.world.network.set_delay(Duration::ZERO..=Duration::from_millis(delay_ms));
            sleep(60 * SECOND).await;
            rig.replicas[&0].term() - term
        });
        println!("{nodes} nodes, up to {delay_ms} ms each way: {elections} elections");
        assert_eq!(elections, 0);
    }
}

#[test]
fn a_slowness_that_follows_the_leader_moves_it_only_a_few_times() {
    run(1, async |world| {
        let rig = Rig::running(world, 6).await;
        let term = rig.replicas[&0].term();
        for _ in 0..240 {
            rig.world.network.heal();
            rig.leader()
                .into_iter()
                .for_each(|leader| rig.world.network.slow_down(&rig.hosts[leader].address, SECOND / 20));
            sleep(SECOND / 4).await;
        }
        let elections = rig.replicas[&0].term() - term;
        println!("{elections} elections");
        assert!((1..=4).contains(&elections));
    });
}

#[test]
fn a_large_cluster_shares_the_sending_of_its_log_and_outlives_a_relay() {
    run(2, async |world| {
        let mut rig = Rig::running(world, 66).await;
        let sent = |rig: &Rig| Vec::from_iter(rig.hosts.iter().map(|host| host.capacity.usage().sent));
        let before = sent(&rig);
        sleep(SECOND).await;
        let each = Vec::from_iter(sent(&rig).into_iter().zip(before).map(|(after, before)| after - before));
        assert!(2 * each.iter().max().unwrap() < each.iter().sum(), "{each:?}");
        let is_a_relay = |&node: &usize| rig.replicas[&node].id().0 == 25;
        rig.stop((0..66).find(is_a_relay).unwrap());
        for &node in rig.replicas.keys() {
            assert!(rig.commits(node).await && rig.checker.read(&rig.replicas[&node], 100).await, "node {node}");
        }
    });
}
