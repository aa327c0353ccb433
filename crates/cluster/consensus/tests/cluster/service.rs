//! What users of a replica can count on while nodes and links fail.

use std::time::Duration;

use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::SECOND;

const HOUR_NS: i64 = 3_600_000_000_000;

#[test]
fn commands_flow_again_soon_after_the_leader_dies() {
    for nodes in [3, 6] {
        on_cluster(nodes, async |mut rig| {
            sleep(2 * SECOND).await;
            let leader = rig.leader().unwrap();
            rig.stop(leader);
            let survivor = rig.others(leader)[0];
            let took = rig.wait_until("commit", 5 * SECOND, async |rig| rig.commits(survivor).await).await;
            assert!(took < Duration::from_millis(1300), "{took:?}");
        });
    }
}

#[test]
fn a_node_that_was_cut_off_does_not_unseat_the_leader() {
    on_cluster(3, async |rig| {
        let leader = rig.leader().unwrap();
        let outcast = rig.others(leader)[0];
        rig.isolate(outcast);
        sleep(20 * SECOND).await;
        assert!(!rig.commits(outcast).await);
        assert!(rig.replicas[&outcast].readiness().unwrap_err().contains("no majority"));
        rig.world.network.heal();
        rig.settle().await;
        assert_eq!(rig.leader(), Some(leader));
    });
}

#[test]
fn a_half_connected_leader_steps_aside() {
    on_cluster(3, async |rig| {
        let leader = rig.leader().unwrap();
        let [stranded, middle] = rig.others(leader)[..] else { unreachable!() };
        rig.cut(leader, stranded);
        rig.wait_until("commit", 5 * SECOND, async |rig| rig.commits(stranded).await).await;
        assert_eq!(rig.leader(), Some(middle));
    });
}

#[test]
fn a_slow_leader_does_not_slow_the_others_for_long() {
    for (network_ms, disk_ms) in [(100, 0), (200, 0), (400, 0), (0, 400)] {
        on_cluster(3, async |rig| {
            let leader = rig.leader().unwrap();
            rig.world.network.slow_down(&rig.hosts[leader].address, Duration::from_millis(network_ms));
            rig.hosts[leader].disk.set_latency(Duration::ZERO..=Duration::from_millis(disk_ms));
            sleep(5 * SECOND).await;
            for _ in 0..50 {
                let took = rig.wait_until("commit", SECOND, async |rig| rig.commits(rig.others(leader)[0]).await).await;
                assert!(took < SECOND / 10, "{took:?} with {network_ms} ms on the network and {disk_ms} on the disk");
            }
        });
    }
}

#[test]
fn a_leader_that_hears_nothing_is_replaced() {
    on_cluster(3, async |rig| {
        let leader = rig.leader().unwrap();
        for other in rig.others(leader) {
            rig.world.network.cut_one_way(&rig.hosts[other].address, &rig.hosts[leader].address);
        }
        rig.wait_until("commit", 3 * SECOND, async |rig| rig.commits(rig.others(leader)[0]).await).await;
    });
}

#[test]
fn a_leader_with_a_full_disk_steps_aside_and_serves_again_once_there_is_room() {
    on_cluster(3, async |rig| {
        let leader = rig.leader().unwrap();
        rig.hosts[leader].disk.set_full(true);
        sleep(SECOND / 2).await;
        rig.wait_until("commit", 2 * SECOND, async |rig| rig.commits(rig.others(leader)[0]).await).await;
        assert!(rig.replicas[&leader].readiness().unwrap_err().contains("cannot be written"));
        sleep(20 * SECOND).await;
        rig.hosts[leader].disk.set_full(false);
        rig.settle().await;
        assert_eq!(rig.ids(leader, true), [1, 2, 3]);
    });
}

#[test]
fn one_wrong_clock_moves_nothing() {
    for jump_ns in [HOUR_NS, -HOUR_NS] {
        on_cluster(3, async |mut rig| {
            let leader = rig.leader().unwrap();
            rig.hosts[leader].jump_clock(jump_ns);
            for restarted in [vec![], vec![leader], vec![0, 1, 2]] {
                restarted.into_iter().for_each(|node| rig.start(node));
                sleep(2 * SECOND).await;
                rig.settle().await;
                for replica in rig.replicas.values() {
                    let stamp_ns = rig.checker.write(replica, rig.world.rng.random()).await.unwrap().time_ns;
                    assert!((stamp_ns - rig.world.now_ns()).abs() < 50_000_000);
                    assert!((replica.now_ns() - rig.world.now_ns()).abs() < 5_000_000);
                }
            }
        });
    }
}

#[test]
fn cluster_time_follows_the_majority_of_clocks() {
    on_cluster(3, async |rig| {
        rig.hosts[..2].iter().for_each(|host| host.jump_clock(HOUR_NS));
        sleep(SECOND).await;
        assert!((rig.replicas[&2].now_ns() - rig.world.now_ns() - HOUR_NS).abs() < 5_000_000);
    });
}

#[test]
fn cluster_time_runs_on_when_the_clocks_are_set_back_and_after_a_restart_from_snapshots() {
    on_cluster(3, async |mut rig| {
        rig.hosts.iter().for_each(|host| host.jump_clock(-HOUR_NS));
        for restarted in [vec![], vec![0, 1, 2]] {
            restarted.into_iter().for_each(|node| rig.start(node));
            rig.settle().await;
            // Enough for several snapshots.
            for _ in 0..20 {
                rig.replicas[&0].propose((rig.world.rng.random(), crate::rig::noise(100_000))).await.unwrap();
                sleep(SECOND / 4).await;
            }
            for replica in rig.replicas.values() {
                assert!((replica.now_ns() - rig.world.now_ns()).abs() < 50_000_000);
                assert!((replica.ahead_ns() - HOUR_NS).abs() < 50_000_000);
            }
        }
    });
}

#[test]
fn a_machine_that_always_boots_in_1970_does_not_run_out_of_time() {
    on_cluster(1, async |mut rig| {
        let epoch_ns = rig.world.now_ns();
        for _ in 0..10 {
            rig.hosts[0].lose_power();
            rig.hosts[0].jump_clock(-epoch_ns);
            rig.start(0);
            rig.settle().await;
            rig.hosts[0].jump_clock(epoch_ns);
            sleep(SECOND).await;
            rig.settle().await;
        }
        // Each outage of unknown length counts as a day.
        let ahead_ns = rig.replicas[&0].now_ns() - rig.world.now_ns();
        assert!((ahead_ns - 10 * 24 * HOUR_NS).abs() < HOUR_NS / 2, "{ahead_ns}");
    });
}

#[test]
fn a_barrier_leaves_out_no_entry_that_got_its_time_long_before() {
    for nodes in [1, 3] {
        on_cluster(nodes, async |rig| {
            let leader = &rig.replicas[&rig.leader().unwrap()];
            rig.hosts.iter().for_each(|host| host.disk.stall(SECOND * 9 / 10));
            sleep(SECOND * 8 / 10).await;
            let asked_ns = leader.now_ns();
            leader.barrier().await.unwrap();
            let mut applied = leader.applied();
            applied.mark_unchanged();
            applied.changed().await.unwrap();
            assert!(asked_ns - applied.borrow().time_ns < 500_000_000);
        });
    }
}
