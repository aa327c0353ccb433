//! One founding makes one cluster with one history, whatever is emptied, restored or overridden.

use reqpath_consensus::{NotFounded, NotOverridden, read_snapshot};
use reqpath_platform::NodeId;
use reqpath_platform::simulation::DiskImage;
use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::{List, Rig, SECOND};

async fn grow(rig: &mut Rig, by: usize) {
    for _ in 0..by {
        let node = rig.add_host();
        rig.start(node);
        rig.settle().await;
    }
    sleep(2 * SECOND).await;
}

fn waits_because(rig: &Rig, node: usize, words: &str) -> bool {
    rig.replicas[&node].readiness().is_err_and(|reason| reason.contains(words))
}

#[test]
fn founders_that_return_empty_while_the_rest_are_out_of_reach_found_nothing() {
    on_cluster(3, async |mut rig| {
        grow(&mut rig, 4).await;
        rig.founders = rig.hosts.iter().map(|host| host.address.clone()).collect();
        (0..7).for_each(|node| rig.stop(node));
        (0..3).for_each(|node| rig.restart_with(node, DiskImage::default()));
        sleep(10 * SECOND).await;
        assert!(waits_because(&rig, 0, "waits to hear from host-3"));
    });
}

#[test]
fn emptied_founders_with_their_first_files_found_nothing_while_cut_off() {
    on_cluster(1, async |mut rig| {
        grow(&mut rig, 2).await;
        (0..3).for_each(|node| rig.stop(node));
        rig.checker = Default::default();
        rig.restart_with(0, DiskImage::default());
        sleep(10 * SECOND).await;
        assert!(waits_because(&rig, 0, "reqpath cluster found"), "a second cluster was founded");
    });
}

#[test]
fn an_order_to_found_is_refused_once_a_member_has_been_heard() {
    on_cluster(3, async |mut rig| {
        assert!(matches!(rig.replicas[&0].found().await, Err(NotFounded::Exists(_))));
        (0..3).for_each(|node| rig.stop(node));
        (0..2).for_each(|node| rig.restart_with(node, DiskImage::default()));
        sleep(5 * SECOND).await;
        assert!(matches!(rig.replicas[&0].found().await, Err(NotFounded::NotYet(why)) if why.contains("host-2")));
        rig.start(2);
        sleep(5 * SECOND).await;
        assert!(matches!(rig.replicas[&0].found().await, Err(NotFounded::Exists(_))));
    });
}

#[test]
fn a_snapshot_founds_a_cluster_in_which_no_old_disk_takes_part() {
    on_cluster(3, async |mut rig| {
        grow(&mut rig, 1).await;
        let snapshot = rig.replicas[&1].snapshot().await.unwrap();
        let kept = read_snapshot::<List>(&snapshot).unwrap().1.values;
        sleep(3 * SECOND).await;
        (0..4).for_each(|node| rig.stop(node));
        rig.checker.forget_after(kept.len() as u64);
        (0..3).for_each(|node| rig.restart_with(node, DiskImage::default()));
        sleep(3 * SECOND).await;
        rig.replicas[&0].restore(snapshot, |_, _| ()).await.unwrap();
        rig.stop(0);
        rig.start(0);
        rig.settle().await;
        assert!(rig.replicas[&2].read(|list| list.values.starts_with(&kept)));
        rig.start(3);
        sleep(10 * SECOND).await;
        assert!(waits_because(&rig, 3, "another cluster"));
        assert_eq!(rig.ids(0, false), [5, 6, 7]);
    });
}

#[test]
fn a_node_with_no_origin_on_another_clusters_disk_waits_while_no_founder_answers() {
    on_cluster(1, async |mut rig| {
        let (trial_disk, node) = (rig.hosts[0].disk.image(), rig.add_host());
        let origin = rig.replicas[&0].origin();
        rig.stop(0);
        rig.restart_with(node, trial_disk);
        sleep(10 * SECOND).await;
        assert!(waits_because(&rig, node, &format!("`origin = {origin}`")), "it serves the other cluster");
        rig.origin = Some(origin);
        rig.start(node);
        rig.settle().await;
    });
}

#[test]
fn an_override_keeps_a_node_that_misses_some_calls() {
    on_cluster(5, async |mut rig| {
        sleep(2 * SECOND).await;
        rig.checker.forget_after(rig.replicas[&3].applied().borrow().index);
        (0..3).for_each(|node| rig.stop(node));
        sleep(5 * SECOND).await;
        rig.cut(3, 4);
        let heal = async {
            sleep(2 * SECOND).await;
            rig.world.network.heal();
        };
        let (given_up, ()) = tokio::join!(biased; rig.replicas[&3].abandon_missing(), heal);
        assert_eq!(given_up.unwrap(), [1, 2, 3].map(NodeId));
        rig.settle().await;
    });
}

#[test]
fn a_majority_that_an_override_left_out_keeps_its_logs() {
    on_cluster(3, async |mut rig| {
        rig.isolate(0);
        // The two halves now have different histories.
        rig.checker = Default::default();
        rig.start(0);
        sleep(5 * SECOND).await;
        rig.replicas[&0].abandon_missing().await.unwrap();
        rig.world.network.heal();
        sleep(10 * SECOND).await;
        assert!((1..3).all(|node| waits_because(&rig, node, "it was removed")));
    });
}

#[test]
fn founders_that_return_empty_after_an_override_found_nothing() {
    on_cluster(3, async |mut rig| {
        grow(&mut rig, 3).await;
        rig.checker.forget_after(rig.replicas[&3].applied().borrow().index);
        (0..3).for_each(|node| rig.stop(node));
        sleep(3 * SECOND).await;
        rig.replicas[&3].abandon_missing().await.unwrap();
        rig.settle().await;
        (0..3).for_each(|node| rig.restart_with(node, DiskImage::default()));
        rig.settle().await;
        assert!((0..6).all(|node| rig.ids(node, false).len() == 6));
    });
}

#[test]
fn an_override_is_refused_while_a_majority_is_only_between_leaders() {
    on_cluster(3, async |mut rig| {
        let leader = rig.leader().unwrap();
        rig.stop(leader);
        let asked = &rig.replicas[&rig.others(leader)[0]];
        assert!(matches!(asked.check_override().await, Err(NotOverridden::Refused(_))));
    });
}

#[test]
fn an_override_ends_the_wait_for_founders() {
    on_cluster(1, async |mut rig| {
        rig.stop(0);
        rig.founders.push("never-started".into());
        rig.start(0);
        sleep(5 * SECOND).await;
        assert!(waits_because(&rig, 0, "abandon-missing"));
        rig.replicas[&0].abandon_missing().await.unwrap();
        rig.settle().await;
        rig.start(0);
        rig.settle().await;
    });
}

#[test]
fn a_restart_does_not_wait_for_a_node_that_was_named_and_never_started() {
    on_cluster(2, async |mut rig| {
        rig.founders.push("never-started".into());
        rig.stop(0);
        rig.start(0);
        rig.settle().await;
    });
}

#[test]
fn a_node_on_the_disk_of_another_cluster_waits() {
    on_cluster(1, async |mut rig| {
        let (trial_disk, node) = (rig.hosts[0].disk.image(), rig.add_host());
        rig.stop(0);
        rig.order_new_cluster();
        rig.restart_with(0, DiskImage::default());
        rig.settle().await;
        rig.restart_with(node, trial_disk);
        sleep(10 * SECOND).await;
        assert!(waits_because(&rig, node, "another cluster") && !rig.commits(node).await);
    });
}

#[test]
fn a_node_that_has_outlived_its_founder_restarts_alone() {
    on_cluster(1, async |mut rig| {
        grow(&mut rig, 1).await;
        rig.replicas[&1].remove(NodeId(1)).await.unwrap();
        sleep(3 * SECOND).await;
        (0..2).for_each(|node| rig.stop(node));
        rig.start(1);
        sleep(10 * SECOND).await;
        assert!(rig.commits(1).await);
    });
}

#[test]
fn so_does_a_founder_on_a_disk_that_has_had_the_override() {
    on_cluster(1, async |mut rig| {
        let node = rig.add_host();
        rig.stop(0);
        rig.founders.push(rig.hosts[node].address.clone());
        rig.start(0);
        sleep(5 * SECOND).await;
        rig.replicas[&0].abandon_missing().await.unwrap();
        rig.settle().await;
        rig.stop(0);
        let trial_disk = rig.hosts[0].disk.image();
        rig.order_new_cluster();
        [0, node].into_iter().for_each(|node| rig.restart_with(node, DiskImage::default()));
        rig.settle().await;
        rig.restart_with(node, trial_disk);
        sleep(10 * SECOND).await;
        assert!(waits_because(&rig, node, "another cluster"));
    });
}

#[test]
fn a_learner_that_missed_a_restore_never_serves_its_history() {
    // The restored cluster is behind the learner when that returns, or has passed it.
    for (abandoned_s, restored_s) in [(20, 1), (3, 6), (10, 30)] {
        on_cluster(3, async |mut rig| {
            grow(&mut rig, 1).await;
            (0..4).for_each(|node| rig.stop(node));
            let backups = Vec::from_iter(rig.hosts[..3].iter().map(|host| host.disk.image()));
            let length = rig.checker.length();
            (0..4).for_each(|node| rig.start(node));
            rig.settle().await;
            sleep(abandoned_s * SECOND).await;
            (0..4).for_each(|node| rig.stop(node));
            rig.checker.forget_after(length);
            (0..).zip(backups).for_each(|(node, backup)| rig.restart_with(node, backup));
            rig.settle().await;
            sleep(restored_s * SECOND).await;
            rig.start(3);
            sleep(5 * SECOND).await;
            rig.settle().await;
        });
    }
}

#[test]
fn its_origin_tells_a_trials_disk_from_a_moved_nodes_while_no_founder_answers() {
    for (origin, serves) in [(7, true), (8, false)] {
        reqpath_platform::simulation::run(1, move |world| async move {
            let mut rig = Rig { origin: Some(7), ..Rig::stopped(world, 1) };
            rig.start(0);
            rig.settle().await;
            let (disk, node) = (rig.hosts[0].disk.image(), rig.add_host());
            rig.stop(0);
            (rig.origin, rig.checker) = (Some(origin), Default::default());
            rig.restart_with(node, disk);
            sleep(10 * SECOND).await;
            assert_eq!(rig.replicas[&node].readiness().is_ok(), serves);
        });
    }
}
