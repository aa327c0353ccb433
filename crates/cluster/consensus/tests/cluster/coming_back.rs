//! Nodes that return with their disk, an old copy of it, a damaged one or none.

use reqpath_platform::simulation::{DiskImage, run};
use reqpath_platform::{Disk, NodeId};
use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::{Rig, SECOND};

/// Has commands acknowledged by the leader and one follower, which then forgets them. Stops the leader, and returns it.
async fn leave_commands_on_one_stopped_node(rig: &mut Rig, is_wiped: bool) -> usize {
    let leader = rig.leader().unwrap();
    let [forgetful, behind] = rig.others(leader)[..] else { unreachable!() };
    let image = if is_wiped { DiskImage::default() } else { rig.hosts[forgetful].disk.image() };
    rig.isolate(behind);
    sleep(SECOND).await;
    assert!(rig.commits(leader).await);
    rig.stop(leader);
    rig.restart_with(forgetful, image);
    rig.world.network.heal();
    leader
}

#[test]
fn a_node_that_forgot_cannot_help_to_lose_acknowledged_commands() {
    for is_wiped in [false, true] {
        on_cluster(3, async |mut rig| {
            let leader = leave_commands_on_one_stopped_node(&mut rig, is_wiped).await;
            sleep(10 * SECOND).await;
            for node in rig.others(leader) {
                assert!(!rig.commits(node).await);
                assert!(rig.replicas[&node].readiness().is_err());
            }
            rig.start(leader);
            rig.settle().await;
        });
    }
}

#[test]
fn nor_can_one_whose_disk_is_rolled_back_while_its_machine_stays_up() {
    on_cluster(3, async |mut rig| {
        let leader = rig.leader().unwrap();
        let [forgetful, behind] = rig.others(leader)[..] else { unreachable!() };
        let image = rig.hosts[forgetful].disk.image();
        rig.isolate(behind);
        sleep(SECOND).await;
        assert!(rig.commits(leader).await);
        rig.stop(leader);
        rig.hosts[forgetful].process().kill();
        rig.hosts[forgetful].disk.restore(image);
        rig.world.network.heal();
        // Its first run on the old disk must not vouch for the second.
        for _ in 0..2 {
            rig.start(forgetful);
            sleep(10 * SECOND).await;
            assert!(!rig.commits(behind).await);
        }
        rig.start(leader);
        rig.settle().await;
    });
}

#[test]
fn two_voters_of_three_go_on_after_their_processes_restart() {
    on_cluster(3, async |mut rig| {
        rig.stop(2);
        for restarted in [&[1][..], &[0], &[0, 1]] {
            sleep(5 * SECOND).await;
            restarted.iter().for_each(|&node| rig.start(node));
            rig.wait_until("commit", 5 * SECOND, async |rig| rig.commits(0).await).await;
            rig.settle().await;
        }
    });
}

#[test]
fn a_lone_node_restarts_while_the_node_that_it_was_told_of_has_yet_to_start() {
    on_cluster(1, async |mut rig| {
        rig.founders.push("not-yet-started".into());
        rig.start(0);
        rig.settle().await;
    });
}

#[test]
fn a_leader_that_was_rolled_back_does_not_lead_on_its_old_log() {
    on_cluster(3, async |mut rig| {
        let leader = rig.leader().unwrap();
        let image = rig.hosts[leader].disk.image();
        rig.isolate(rig.others(leader)[0]);
        sleep(SECOND).await;
        rig.restart_with(leader, image);
        rig.world.network.heal();
        rig.settle().await;
    });
}

#[test]
fn a_whole_cluster_restarts_with_its_ids() {
    for nodes in [1, 2, 3, 6] {
        on_cluster(nodes, async |mut rig| {
            sleep(15 * SECOND).await;
            (0..nodes).for_each(|node| rig.stop(node));
            (0..nodes).for_each(|node| rig.start(node));
            rig.settle().await;
            assert!(rig.replicas.iter().all(|(node, replica)| replica.id() == NodeId(*node as u64 + 1)));
        });
    }
}

#[test]
fn a_whole_cluster_restarts_at_other_addresses() {
    on_cluster(3, async |mut rig| {
        for node in 0..3 {
            rig.stop(node);
            rig.founders[node] = format!("moved-{node}");
            let old = std::mem::replace(&mut rig.hosts[node], rig.world.host(&rig.founders[node]));
            rig.hosts[node].disk.restore(old.disk.image());
        }
        (0..3).for_each(|node| rig.start(node));
        rig.settle().await;
        assert_eq!(rig.ids(0, true), [1, 2, 3]);
    });
}

#[test]
fn an_empty_or_damaged_disk_joins_under_a_new_id_and_so_does_the_disk_that_it_replaced() {
    on_cluster(3, async |mut rig| {
        let expect_ids = async |rig: &Rig, ids: [u64; 3]| {
            rig.wait_until("new voter", 5 * SECOND, async |rig| rig.ids(1, true) == ids && rig.ids(1, false) == ids)
                .await;
            rig.settle().await;
        };
        let first_disk = rig.hosts[0].disk.image();
        rig.restart_with(0, DiskImage::default());
        expect_ids(&rig, [2, 3, 4]).await;
        rig.restart_with(0, first_disk);
        expect_ids(&rig, [2, 3, 5]).await;
        sleep(30 * SECOND).await;
        rig.stop(0);
        rig.hosts[0].disk.corrupt("consensus/snapshot");
        rig.start(0);
        expect_ids(&rig, [2, 3, 6]).await;
    });
}

#[test]
fn disks_can_be_replaced_one_after_another_as_soon_as_each_node_is_ready() {
    on_cluster(3, async |mut rig| {
        for node in [0, 1, 2, 0] {
            rig.restart_with(node, DiskImage::default());
            rig.wait_until("readiness", 10 * SECOND, async |rig| rig.replicas[&node].readiness().is_ok()).await;
        }
        rig.settle().await;
    });
}

#[test]
fn an_entry_that_reached_only_a_learner_does_not_block_the_election() {
    on_cluster(4, async |mut rig| {
        let (leader, voters) = (rig.leader().unwrap(), rig.ids(0, true));
        let followers = rig.others(leader).into_iter().filter(|node| voters.contains(&(*node as u64 + 1)));
        let followers = Vec::from_iter(followers);
        followers.iter().for_each(|node| rig.stop(*node));
        assert!(!rig.commits(leader).await);
        rig.restart_with(leader, DiskImage::default());
        followers.iter().for_each(|node| rig.start(*node));
        rig.settle().await;
    });
}

#[test]
fn an_empty_first_founder_founds_no_second_cluster() {
    on_cluster(3, async |mut rig| {
        rig.isolate(0);
        rig.restart_with(0, DiskImage::default());
        sleep(10 * SECOND).await;
        assert!(rig.replicas[&0].readiness().unwrap_err().contains("waits to hear from host-1"));
        rig.world.network.heal();
        rig.settle().await;
    });
}

#[test]
fn a_lone_founder_finds_the_cluster_that_grew_around_it() {
    for is_wiped in [false, true] {
        on_cluster(1, async |mut rig| {
            let image = if is_wiped { DiskImage::default() } else { rig.hosts[0].disk.image() };
            for _ in 0..2 {
                let node = rig.add_host();
                rig.start(node);
            }
            rig.wait_until("three voters", 5 * SECOND, async |rig| rig.ids(0, true).len() == 3).await;
            rig.settle().await;
            rig.restart_with(0, image);
            rig.settle().await;
        });
    }
}

#[test]
fn a_wiped_first_node_that_lists_a_later_one_founds_nothing_while_that_is_down() {
    on_cluster(1, async |mut rig| {
        for _ in 0..2 {
            let node = rig.add_host();
            rig.start(node);
        }
        rig.wait_until("three voters", 5 * SECOND, async |rig| rig.ids(0, true).len() == 3).await;
        rig.settle().await;
        (1..3).for_each(|node| rig.stop(node));
        rig.founders.push(rig.hosts[1].address.clone());
        rig.restart_with(0, DiskImage::default());
        sleep(10 * SECOND).await;
        assert!(rig.replicas[&0].readiness().unwrap_err().contains("waits to hear from host-1"));
        (1..3).for_each(|node| rig.start(node));
        rig.settle().await;
    });
}

#[test]
fn a_lone_node_with_a_damaged_disk_says_so_and_founds_nothing() {
    on_cluster(1, async |mut rig| {
        sleep(60 * SECOND).await;
        rig.stop(0);
        rig.hosts[0].disk.corrupt("consensus/snapshot");
        rig.start(0);
        sleep(10 * SECOND).await;
        assert!(rig.replicas[&0].readiness().unwrap_err().contains("consensus/snapshot is unusable"));
    });
}

#[test]
fn a_disk_from_another_cluster_takes_no_part() {
    on_cluster(3, async |mut rig| {
        let mut other = Rig::stopped(rig.world.clone(), 3);
        let image = rig.hosts[2].disk.image();
        (0..3).for_each(|node| rig.stop(node));
        (0..3).for_each(|node| other.start(node));
        other.settle().await;
        other.restart_with(2, image);
        sleep(10 * SECOND).await;
        assert!(other.replicas[&2].readiness().unwrap_err().contains("in another cluster"));
        assert!(other.commits(0).await && !other.commits(2).await);
    });
}

#[test]
fn a_copy_of_a_running_nodes_disk_takes_no_part() {
    on_cluster(3, async |mut rig| {
        let twin = rig.add_host();
        rig.restart_with(twin, rig.hosts[1].disk.image());
        sleep(10 * SECOND).await;
        assert!(rig.replicas[&twin].readiness().unwrap_err().contains("host-1 runs on a copy"));
        assert!(rig.commits(1).await && !rig.commits(twin).await);
    });
}

#[test]
fn the_override_goes_on_without_the_missing_nodes_and_they_can_join_again() {
    for (lost, restarts) in [(vec![2], true), (vec![0, 1], false), (vec![0, 1], true)] {
        on_cluster(3, async |mut rig| {
            let survivors: Vec<_> = (0..3).filter(|node| !lost.contains(node)).collect();
            let refusal = rig.replicas[&survivors[0]].abandon_missing().await.unwrap_err();
            assert!(refusal.to_string().contains("working majority"));
            // The override may lose what only the missing nodes had, but nothing that a survivor has applied.
            rig.checker.forget_after(rig.replicas[&survivors[0]].applied().borrow().index);
            lost.iter().for_each(|node| rig.stop(*node));
            for &node in survivors.iter().filter(|_| restarts) {
                rig.stop(node);
                rig.start(node);
            }
            sleep(10 * SECOND).await;
            assert!(rig.replicas[&survivors[0]].readiness().unwrap_err().contains(&rig.hosts[lost[0]].address));

            let abandoned = rig.replicas[&survivors[0]].abandon_missing().await.unwrap();
            assert_eq!(abandoned, Vec::from_iter(lost.iter().map(|node| NodeId(*node as u64 + 1))));
            rig.settle().await;
            survivors.iter().for_each(|node| rig.start(*node));
            rig.settle().await;
            lost.iter().for_each(|node| rig.start(*node));
            rig.settle().await;
            assert!(lost.iter().all(|node| rig.replicas[node].id() > NodeId(3)));
        });
    }
}

/// The files of a one-node cluster that had made a snapshot, in the first format.
#[test]
fn files_of_the_first_format_are_still_read() {
    run(1, async |world| {
        let mut rig = Rig::stopped(world, 1);
        let files: [(_, &[u8]); 2] = [
            ("consensus/log", include_bytes!("format-1/log")),
            ("consensus/snapshot", include_bytes!("format-1/snapshot")),
        ];
        for (path, bytes) in files {
            rig.hosts[0].disk.write(path, vec![bytes.into()]).await.unwrap();
        }
        rig.start(0);
        rig.settle().await;
        assert_eq!(rig.replicas[&0].read(|list| list.values[..500].to_vec()), Vec::from_iter(1..=500));
    });
}
