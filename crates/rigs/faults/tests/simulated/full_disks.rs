//! What the status says of a disk that fills.

use anyhow::{Context, ensure};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{SECOND, eventually};
use tokio::time::sleep;

use crate::{WARM, lasting, survive_with};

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
