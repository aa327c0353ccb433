//! One founding makes one cluster with one history, whatever is emptied, restored or overridden.

use reqpath_consensus::OrderError;
use reqpath_platform::simulation::{DiskImage, run};
use tokio::time::sleep;

use crate::on_cluster;
use crate::rig::{Rig, SECOND};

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
fn a_new_cluster_is_founded_by_order_and_only_once() {
    run(1, async |world| {
        let mut rig = Rig { may_found: false, ..Rig::stopped(world, 3) };
        (0..3).for_each(|node| rig.start(node));
        sleep(5 * SECOND).await;
        assert!(waits_because(&rig, 0, "reqpath cluster found"));
        assert!(matches!(rig.replicas[&1].found().await, Err(OrderError::Unavailable(_))));
        rig.replicas[&0].found().await.unwrap();
        rig.settle().await;
        rig.restart_with(0, DiskImage::default());
        sleep(SECOND / 2).await;
        assert!(matches!(rig.replicas[&0].found().await, Err(OrderError::Refused(_))));
    });
}

#[test]
fn founders_that_return_empty_after_an_override_found_nothing() {
    on_cluster(3, async |mut rig| {
        rig.may_found = false;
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
        assert!(matches!(asked.consider_abandoning().await, Err(OrderError::Refused(_))));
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
fn a_node_on_the_disk_of_another_cluster_waits() {
    for is_founder_up in [true, false] {
        on_cluster(1, async |mut rig| {
            let (trial_disk, node) = (rig.hosts[0].disk.image(), rig.add_host());
            rig.stop(0);
            rig.checker = Default::default();
            rig.restart_with(0, DiskImage::default());
            rig.settle().await;
            if !is_founder_up {
                rig.stop(0);
            }
            let checker = std::mem::take(&mut rig.checker);
            rig.restart_with(node, trial_disk);
            rig.checker = checker;
            sleep(5 * SECOND).await;
            rig.start(0);
            sleep(5 * SECOND).await;
            assert!(waits_because(&rig, node, "another cluster") && !rig.commits(node).await);
        });
    }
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
            // If it had no snapshot of its own history yet, Raft may have replaced that by itself.
            if waits_because(&rig, 3, "restore from a backup") {
                rig.restart_with(3, DiskImage::default());
            }
            rig.settle().await;
        });
    }
}
