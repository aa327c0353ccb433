//! Retention while disks fill, fail and shrink, and members leave.

use reqpath_catalog::{Budget, Command, RetentionOrder, SettingsCommand};
use reqpath_platform::simulation::run;
use reqpath_query::Retention;
use reqpath_records::Trace;
use tokio::time::sleep;

use crate::rig::Cluster;
use crate::volume::Shape;
use crate::{Follower, SECOND, seal_many};

const MIB: u64 = 1 << 20;
const RESERVE_BYTES: u64 = 256 * MIB;

async fn commit(cluster: &Cluster, command: Command) {
    cluster.on(0, |node| async move { node.catalog.propose(command).await }).await.unwrap().unwrap();
}

async fn count_kept(cluster: &Cluster) -> (usize, usize) {
    let mut follower = Follower::default();
    follower.catch_up(cluster, 0).await;
    (follower.seen.len(), count_failed(follower.seen.values()))
}

fn count_failed<'a>(traces: impl IntoIterator<Item = &'a Trace>) -> usize {
    traces.into_iter().filter(|trace| trace.first_failure.is_some()).count()
}

#[test]
fn neither_a_shrunken_disk_nor_a_removal_costs_a_trace() {
    run(1, |world| async move {
        let shape = Shape { bytes: Some(RESERVE_BYTES + 60 * MIB), ..Shape::default() };
        let mut cluster = Cluster::start_on(world, Retention::default(), shape).await;
        cluster.padding_bytes = MIB as usize;
        sleep(3 * SECOND).await;
        let sealed = seal_many(&mut cluster, 47).await;
        cluster.volumes[3].lock().bytes = Some(64 * MIB);
        sleep(40 * SECOND).await;
        assert_eq!(count_kept(&cluster).await.0, sealed.len());

        let removed = cluster.nodes[4].catalog.id();
        cluster.hosts[4].lose_power();
        sleep(5 * SECOND).await;
        cluster.on(0, |node| async move { node.catalog.remove(removed).await }).await.unwrap().unwrap();
        commit(&cluster, Command::ForgetNode(removed)).await;
        sleep(120 * SECOND).await;
        assert_eq!(count_kept(&cluster).await.0, sealed.len());
    });
}

#[test]
fn failed_writes_beside_a_full_disk_drop_no_failed_trace() {
    run(2, |world| async move {
        let mut cluster = Cluster::start(world, Retention::default()).await;
        cluster.padding_bytes = MIB as usize;
        let sealed = seal_many(&mut cluster, 40).await;
        cluster.volumes.iter().for_each(|volume| volume.lock().fails_writes = true);
        cluster.volumes[..2].iter().for_each(|volume| volume.lock().bytes = Some(64 * MIB));
        let order = RetentionOrder { disk_budget: Some(Budget::Bytes(30 * MIB)), ..RetentionOrder::default() };
        commit(&cluster, Command::Settings(SettingsCommand::Retain(order))).await;
        sleep(100 * SECOND).await;
        cluster.volumes.iter().for_each(|volume| *volume.lock() = Shape::default());
        sleep(20 * SECOND).await;
        let (all, failed) = count_kept(&cluster).await;
        assert!(all < sealed.len());
        assert_eq!(failed, count_failed(&sealed));
    });
}

#[test]
fn disks_at_their_reserve_are_thinned_when_the_time_is_up() {
    run(3, |world| async move {
        let mut cluster = Cluster::start(world, Retention { all: 60 * SECOND, ..Retention::default() }).await;
        let sealed = seal_many(&mut cluster, 40).await;
        cluster.volumes.iter().for_each(|volume| volume.lock().bytes = Some(RESERVE_BYTES));
        sleep(80 * SECOND).await;
        assert_eq!(count_kept(&cluster).await, (count_failed(&sealed), count_failed(&sealed)));
        let draft = cluster.on(0, |node| async move { node.catalog.draft_status().await }).await.unwrap().unwrap();
        assert_eq!(draft.status.retention.full_nodes, [1, 2, 3, 4, 5]);
    });
}
