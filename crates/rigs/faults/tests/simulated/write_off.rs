//! Every copy of one blob is lost, while many spans of other blobs are pending.

use anyhow::{Context, Result, ensure};
use reqpath_blobs::BlobId;
use reqpath_catalog::{Arrival, FeedItem, Start, State};
use reqpath_faults::Reader;
use reqpath_faults::simulated::{Rig, SECOND, eventually};
use reqpath_node::operator::Order;
use reqpath_platform::Disk;
use reqpath_records::status::{Ledger, Status};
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
    lose_and_write_off(rig, &path).await?;
    Ok((spans, pending))
}

async fn lose_and_write_off(rig: &Rig, path: &str) -> Result<()> {
    let servers = &rig.cluster.servers;
    let leader = rig.cluster.leader().and_then(|leader| leader.catalog()).context("no leader")?;
    let hosts = leader.read(|state| state.hosts.iter().count());
    servers.iter().for_each(|server| server.kill());
    for server in servers {
        server.host.disk.remove(path).await?;
    }
    servers.iter().for_each(|server| server.release());
    let is_noticed = async || {
        ensure!(rig.cluster.any().status().await?.storage.blobs_lost == 1, "not one blob is lost");
        Ok(())
    };
    eventually("the loss to be noticed", 60 * SECOND, is_noticed).await?;
    let status = rig.cluster.any().status().await?;
    ensure!(status.agents.len() + status.unaccounted_hosts.len() == hosts, "a host is left out: {status:?}");
    rig.cluster.order(Order::WriteOff).await?;
    Ok(())
}

fn counted_as_lost(ledger: &Ledger) -> u64 {
    ["written_off", "missing_after_acknowledgement"]
        .iter()
        .filter_map(|&it| ledger.dropped_by_reason.get(&it.into()))
        .sum()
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
        assert_eq!(counted_as_lost(&ledger), lost);
        all_dropped += lost;
    }
    assert!(all_dropped > 0);
}

fn lose_no_span_with(seeds: std::ops::Range<u64>, choose: fn(&State) -> Option<BlobId>) {
    for seed in seeds {
        let script = async |rig: &Rig| {
            // Later a checkpoint holds the spans of long requests itself.
            sleep(10 * SECOND).await;
            let chosen = async || rig.cluster.leader().and_then(|it| it.catalog()?.read(choose)).context("none");
            let blob = eventually("such a blob", 5 * SECOND, chosen).await?;
            lose_and_write_off(rig, &format!("blobs/{blob}.v1")).await
        };
        let (verdict, history) = prompt(seed, &[]).run_with(script).unwrap();
        let ledger = closing_ledger(&history);
        println!("{ledger:?}\n{verdict}");
        assert_eq!((ledger.in_traces, counted_as_lost(&ledger)), (verdict.acknowledged_spans, 0));
        // Until the write-off a status cannot count those hosts' spans. It must then say so, and be the only one short.
        let says_so = |it: &&Status| it.storage.blobs_lost > 0 && !it.unaccounted_hosts.is_empty();
        let declared = history.statuses().iter().filter(says_so).count() as u64;
        for ((_, fault), breach) in &verdict.breaches.0 {
            assert!(*fault == "the ledger lacks acknowledged spans" && breach.count <= declared, "{fault}");
        }
    }
}

#[test]
fn writing_off_a_receipt_gives_up_no_span() {
    lose_no_span_with(55..58, |state| {
        let entries = state.feed.since(state.feed.end() - 5)?;
        let newest = entries.iter().rfind(|entry| matches!(entry.item, FeedItem::Receipt { .. }))?;
        newest.item.head().map(|(blob, _)| blob)
    });
}

#[test]
fn writing_off_a_checkpoint_gives_up_no_span() {
    lose_no_span_with(58..61, |state| {
        let unlent = state.groups.iter().filter(|_| state.groups.iter().all(|(_, it)| it.lenders.is_empty()));
        unlent.map(|(_, holding)| &holding.resume.start).find_map(|start| match *start {
            Start::Checkpoint { blob, .. } => Some(blob),
            _ => None,
        })
    });
}
