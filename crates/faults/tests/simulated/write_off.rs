//! Every copy of one pack is lost, while many spans of other packs are pending.

use anyhow::{Context, Result, ensure};
use reqpath_catalog::{Arrival, FeedItem};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Rig, SECOND, eventually};
use reqpath_node::operator::Order;
use reqpath_platform::Disk;
use tokio::time::sleep;

use crate::{WARM, closing_ledger, prompt};

/// The file of the newest pack that has any spans, and their number.
async fn newest_pack(rig: &Rig) -> Result<(String, u64)> {
    let server = rig.cluster.leader().context("no leader")?;
    let entries = server.catalog().context("it is down")?.read(|state| state.feed.since(state.feed.end() - 10));
    for entry in entries.context("the feed is short")?.iter().rev() {
        let FeedItem::Pack { blob, head, .. } = &entry.item else { continue };
        let path = format!("blobs/{blob}.v1");
        let head = server.host.disk.read_range(&path, head.start.into()..head.end.into()).await?;
        let batches = Arrival::decode_all(&head)?.into_iter().flat_map(|arrival| arrival.batches);
        match batches.map(|batch| u64::from(batch.spans)).sum() {
            0 => {}
            spans => return Ok((path, spans)),
        }
    }
    anyhow::bail!("no recent pack has a span")
}

/// Returns the spans in the pack, and all that were pending.
async fn lose_a_pack_and_write_it_off(rig: &Rig) -> Result<(u64, u64)> {
    sleep(WARM).await;
    let pending = rig.cluster.any().status().await?.ledger.pending;
    let (path, spans) = eventually("a pack", SECOND, async || newest_pack(rig).await).await?;
    let servers = &rig.cluster.servers;
    servers.iter().for_each(|server| server.kill());
    for server in servers {
        server.host.disk.remove(&path).await?;
    }
    servers.iter().for_each(|server| server.release());
    let is_noticed = async || {
        ensure!(rig.cluster.any().status().await?.storage.blobs_lost == 1, "not one blob is lost");
        Ok(())
    };
    eventually("the loss to be noticed", 60 * SECOND, is_noticed).await?;
    rig.cluster.order(Order::WriteOff).await?;
    Ok((spans, pending))
}

#[test]
fn writing_off_a_pack_gives_up_only_its_own_spans() {
    let mut all_dropped = 0;
    for seed in 51..55 {
        let (mut in_pack, mut pending) = (0, 0);
        let script = async |rig: &Rig| lose_a_pack_and_write_it_off(rig).await.map(|it| (in_pack, pending) = it);
        let (verdict, history) = prompt(seed, &[]).run_with(script).unwrap();
        let ledger = closing_ledger(&history);
        let lost = verdict.acknowledged_spans - ledger.in_traces;
        println!("{lost} spans lost, of {in_pack} in the pack and {pending} pending: {ledger:?}\n{verdict}");
        assert!(lost <= in_pack && in_pack < pending / 2);
        let of_any_loss = ["acknowledged spans are in no trace", "the ledger lacks acknowledged spans"];
        assert!(verdict.breaches.0.keys().all(|(_, fault)| of_any_loss.contains(fault)));
        let counted =
            ["written_off", "missing_after_acknowledgement"].map(|it| ledger.dropped_by_reason.get(&it.into()));
        assert_eq!(counted.into_iter().flatten().sum::<u64>(), lost);
        all_dropped += lost;
    }
    assert!(all_dropped > 0);
}
