use reqpath_platform::NodeId;
use reqpath_platform::simulation::run;
use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::{Rig, SECOND};

#[test]
fn founders_wait_for_each_other() {
    run(1, async |world| {
        let mut rig = Rig::stopped(world, 3);
        (0..2).for_each(|node| rig.start(node));
        sleep(10 * SECOND).await;
        assert!(rig.replicas[&0].readiness().unwrap_err().contains("host-2"));
        rig.start(2);
        rig.settle().await;
        assert_eq!(rig.ids(0, true), [1, 2, 3]);
    });
}

#[test]
fn founding_survives_a_power_loss_at_any_moment() {
    for seed in 0..100 {
        run(seed, async |world| {
            let mut rig = Rig::stopped(world, 3);
            (0..3).for_each(|node| rig.start(node));
            for _ in 0..4 {
                sleep(rig.world.rng.duration(SECOND / 1000..=SECOND / 4)).await;
                let node = rig.world.rng.below(3);
                rig.stop(node);
                rig.start(node);
            }
            rig.settle().await;
            assert_eq!(rig.ids(0, true).len(), 3);
        });
    }
}

#[test]
fn the_voters_follow_the_clusters_size_as_it_grows_and_shrinks() {
    const VOTERS: [usize; 7] = [0, 1, 2, 3, 3, 5, 5];
    on_cluster(1, async |mut rig| {
        let expect = async |rig: &Rig| {
            rig.settle().await;
            let (node, size) = (*rig.replicas.keys().next().unwrap(), rig.replicas.len());
            let holds =
                async |rig: &Rig| (rig.ids(node, false).len(), rig.ids(node, true).len()) == (size, VOTERS[size]);
            rig.wait_until("membership", 5 * SECOND, holds).await;
        };
        for _ in 1..6 {
            let node = rig.add_host();
            rig.start(node);
            expect(&rig).await;
        }
        for _ in 1..6 {
            let running = Vec::from_iter(rig.replicas.keys().copied());
            let leaving = rig.replicas.remove(&running[rig.world.rng.below(running.len())]).unwrap();
            rig.replicas.values().next().unwrap().remove(leaving.id()).await.unwrap();
            expect(&rig).await;
            sleep(2 * SECOND).await;
            assert!(leaving.readiness().unwrap_err().contains("removed"));
        }
        let last = rig.replicas.values().next().unwrap();
        assert!(last.remove(last.id()).await.is_err());
    });
}

#[test]
fn a_dead_voter_is_replaced_and_returns_as_a_learner() {
    on_cluster(4, async |mut rig| {
        sleep(SECOND).await;
        let dead = rig.leader().unwrap();
        let (witness, dead_id) = (rig.others(dead)[0], dead as u64 + 1);
        rig.stop(dead);
        rig.wait_until("replacement", 15 * SECOND, async |rig| !rig.ids(witness, true).contains(&dead_id)).await;
        assert_eq!(rig.ids(witness, true).len(), 3);
        let second = rig.others(dead)[1];
        rig.stop(second);
        rig.settle().await;
        rig.start(dead);
        rig.settle().await;
        assert_eq!(rig.replicas[&dead].id(), NodeId(dead_id));
    });
}

#[test]
fn a_removal_that_would_leave_no_working_majority_is_refused() {
    on_cluster(3, async |mut rig| {
        let leader = rig.leader().unwrap();
        let [dead, healthy] = rig.others(leader)[..] else { unreachable!() };
        rig.stop(dead);
        let refusal = rig.replicas[&leader].remove(rig.replicas[&healthy].id()).await.unwrap_err();
        assert!(refusal.0.contains("majority"));
        rig.replicas[&healthy].remove(NodeId(dead as u64 + 1)).await.unwrap();
        rig.settle().await;
    });
}

#[test]
fn voters_are_spread_so_that_any_zone_can_be_lost() {
    for nodes in [4, 6, 9] {
        reqpath_platform::simulation::run(nodes as u64, async |world| {
            let mut rig = crate::rig::Rig::stopped(world, nodes);
            rig.zones = (0..nodes).map(|node| format!("zone-{}", node * 3 / nodes)).collect();
            (0..nodes).for_each(|node| rig.start(node));
            for zone in 0..3 {
                rig.settle().await;
                sleep(3 * SECOND).await;
                let (lost, left): (Vec<_>, Vec<_>) = (0..nodes).partition(|node| node * 3 / nodes == zone);
                lost.iter().for_each(|&node| rig.stop(node));
                rig.wait_until("commit", 2 * SECOND, async |rig| rig.commits(left[0]).await).await;
                sleep(15 * SECOND).await;
                lost.iter().for_each(|&node| rig.start(node));
            }
        });
    }
}
