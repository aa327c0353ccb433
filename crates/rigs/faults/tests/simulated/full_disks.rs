//! Disks that fill, or that a backlog would fill.

use std::time::Duration;

use anyhow::{Context, ensure};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Rig, SECOND, eventually};
use tokio::time::sleep;

use crate::present::marked;
use crate::{WARM, lasting, list, survive_with};

const STRAIN: Duration = Duration::from_secs(300);

#[test]
fn a_full_disk_is_named_only_while_it_is_full() {
    survive_with(&lasting(20 * SECOND, 81), async |rig| {
        sleep(WARM).await;
        let leader = rig.cluster.leader().context("no leader")?;
        let other = rig.cluster.servers.iter().find(|it| !std::ptr::eq(&it.host, &leader.host)).context("alone")?;
        let are_named = async |count: usize| {
            let full_nodes = rig.cluster.any().status().await?.retention.full_nodes;
            ensure!(full_nodes.len() == count, "{full_nodes:?} are named");
            Ok(())
        };
        other.host.disk.set_full(true);
        eventually("the disk to be named", 40 * SECOND, async || are_named(1).await).await?;
        other.host.disk.set_full(false);
        eventually("its room to be noticed", 10 * SECOND, async || are_named(0).await).await
    });
}

/// The traces may take half of each disk. The backlog's log objects would take several disks.
fn drains_whole_on_small_disks(seed: u64, strain: impl AsyncFnOnce(&Rig) + Send) {
    const ROOM_BYTES: u64 = 2 << 20;
    let (mut scenario, mut began_ns, mut most_bytes) = (lasting(WARM + STRAIN + 40 * SECOND, seed), 0, 0);
    // What counts as a large backlog goes by this.
    scenario.spool_bytes_max = 8 << 20;
    scenario.retention.disk_budget = format!("{} B", 3 * ROOM_BYTES / 2).parse().ok();
    let (_, history) = survive_with(&scenario, async |rig| {
        rig.cluster.servers.iter().for_each(|server| server.shrink_disk(ROOM_BYTES));
        sleep(WARM).await;
        began_ns = rig.history.now_ns();
        let catalog = rig.cluster.any().catalog().context("a node is down")?;
        let watch = async {
            for _ in 0..2 * STRAIN.as_secs() {
                sleep(SECOND).await;
                most_bytes = catalog.read(|state| state.log_bytes()).max(most_bytes);
            }
        };
        futures::join!(strain(rig), watch);
        Ok(())
    });
    assert!(most_bytes < ROOM_BYTES, "the ingest log took {most_bytes} bytes");
    let (pieces, all) =
        marked(&history, began_ns, 1..i64::MAX, &["agent_late", "queued", "sealed_apart", "caller_apart"]);
    assert!(all > 5000 && pieces.is_empty(), "{} of {all} are in pieces: {}", pieces.len(), list(&pieces, began_ns));
}

#[test]
fn an_overloads_backlog_that_is_larger_than_the_disks_drains() {
    drains_whole_on_small_disks(82, async |rig| rig.starve_linkers(0.2, STRAIN).await);
}

/// The present that goes ahead of it stays unlinked, at the head of the ingest log, until the whole backlog has passed.
#[test]
fn an_outages_backlog_that_is_larger_than_the_disks_drains() {
    drains_whole_on_small_disks(83, async |rig| {
        let links = rig.fleet.agents.iter().map(|(host, _)| &host.capacity);
        links.for_each(|link| link.limit_bandwidth(Some(6.0 * link.usage().sent as f64 / WARM.as_secs_f64())));
        rig.fleet.uplink.set_cut(true);
        sleep(STRAIN).await;
        rig.fleet.uplink.set_cut(false);
    });
}
