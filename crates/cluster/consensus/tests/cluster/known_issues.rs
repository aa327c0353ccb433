//! Each test asserts what should hold, and is expected to fail until its issue in the README is mended.

use reqpath_platform::simulation::DiskImage;
use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::SECOND;

const CHANGE: u64 = 1 << 60;

#[test]
#[should_panic(expected = "a committed change is gone")]
fn known_issue_two_disks_that_forget_together_are_noticed() {
    on_cluster(2, async |mut rig| {
        let old = Vec::<DiskImage>::from_iter(rig.hosts.iter().map(|host| host.disk.image()));
        let kept = rig.checker.length();
        rig.checker.write(&rig.replicas[&0], CHANGE).await.unwrap();
        (0..2).for_each(|node| rig.stop(node));
        rig.checker.forget_after(kept);
        (0..).zip(old).for_each(|(node, disk)| rig.restart_with(node, disk));
        sleep(10 * SECOND).await;
        let serves = rig.replicas[&0].readiness().is_ok();
        assert!(!serves || rig.replicas[&0].read(|list| list.values.contains(&CHANGE)), "a committed change is gone");
    });
}

#[test]
#[should_panic(expected = "the cluster has stopped")]
fn known_issue_two_voters_of_three_go_on_after_one_of_them_restarts() {
    on_cluster(3, async |mut rig| {
        rig.stop(2);
        sleep(5 * SECOND).await;
        rig.stop(1);
        rig.start(1);
        sleep(20 * SECOND).await;
        assert!(rig.commits(0).await, "the cluster has stopped");
    });
}

#[test]
#[should_panic(expected = "the lone node waits")]
fn known_issue_a_lone_node_restarts_while_the_node_that_it_was_told_of_has_yet_to_start() {
    on_cluster(1, async |mut rig| {
        rig.stop(0);
        rig.founders.push("not-yet-started".into());
        rig.start(0);
        sleep(20 * SECOND).await;
        assert!(rig.commits(0).await, "the lone node waits");
    });
}

#[test]
#[should_panic(expected = "it stays out of service")]
fn known_issue_a_node_that_cannot_call_the_leader_serves_under_another() {
    on_cluster(3, async |rig| {
        let leader = rig.leader().unwrap();
        let node = rig.others(leader)[0];
        rig.world.network.close_port_to(&rig.hosts[node].address, &rig.hosts[leader].address);
        sleep(20 * SECOND).await;
        assert!(rig.commits(node).await, "it stays out of service");
    });
}

/// With no `origin` in its file, it looks just like a one-node cluster that has moved to a new name.
#[test]
#[should_panic(expected = "it serves the other cluster")]
fn known_issue_a_node_on_another_clusters_disk_waits_while_no_founder_answers() {
    on_cluster(1, async |mut rig| {
        let (trial_disk, node) = (rig.hosts[0].disk.image(), rig.add_host());
        rig.stop(0);
        rig.restart_with(node, trial_disk);
        sleep(10 * SECOND).await;
        assert!(rig.replicas[&node].readiness().is_err(), "it serves the other cluster");
    });
}
