//! What operators do to a cluster that is in use.

use anyhow::{Result, ensure};
use reqpath_records::status::Status;

use super::outages::until_down;
use super::{Stage, wait};
use crate::real::cluster::{Cluster, PATIENCE, member};
use crate::real::eventually;
use crate::real::network::address;

pub async fn rolling_restart(Stage { cluster, .. }: Stage<'_>) -> Result<()> {
    for node in cluster.nodes() {
        cluster.kill(node).await?;
        cluster.start(node)?;
        cluster.until_ready(&[node]).await?;
    }
    Ok(())
}

pub async fn grow_and_shrink(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    cluster.start(4)?;
    cluster.until_whole().await?;
    let id = cluster.id(target).await?;
    cluster.operate(&format!("cluster drain {id}")).await?;
    cluster.operate(&format!("cluster resume {id}")).await?;
    cluster.until_whole().await?;
    cluster.operate(&format!("cluster remove {id}")).await?;
    cluster.kill(target).await?;
    until_voters(cluster).await
}

/// A new machine takes the dead one's vote by itself, and only then is that removed.
pub async fn replace(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    let id = cluster.id(target).await?;
    cluster.kill(target).await?;
    cluster.start(4)?;
    until_voters(cluster).await?;
    cluster.operate(&format!("cluster remove {id}")).await.map(drop)
}

async fn until_voters(cluster: &Cluster) -> Result<()> {
    let votes = |status: &Status, node| member(status, node).is_some_and(|member| member.voter);
    let all_vote = |status: &Status| cluster.nodes().into_iter().all(|node| votes(status, node));
    cluster.until("the running nodes are the voters", all_vote).await.map(drop)
}

pub async fn change_credentials(Stage { cluster, .. }: Stage<'_>) -> Result<()> {
    let with_old_token = cluster.connection.http();
    for _step in 1..=3 {
        cluster.operate("rotate-credentials --dir .").await?;
        wait(5.0).await;
        cluster.connection.reopen()?;
        cluster.until_whole().await?;
    }
    for url in cluster.urls.as_slice() {
        let is_refused = async || {
            let answer = with_old_token.get(format!("{url}/api/v1/status")).send().await;
            ensure!(!answer.is_ok_and(|answer| answer.status().is_success()), "{url} takes the old token");
            Ok(())
        };
        eventually(PATIENCE, is_refused).await?;
    }
    Ok(())
}

/// Two of three are lost for good. The second goes once the last has a copy of everything, so nothing may be missing.
pub async fn abandon_missing(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    const OVERRIDE: &str = "cluster abandon-missing --accept-data-loss";
    ensure!(cluster.operate(OVERRIDE).await.is_err(), "a healthy cluster took the override");
    cluster.kill(target).await?;
    until_down(cluster, target).await?;
    let has_all = |status: &Status, node| member(status, node).is_some_and(|it| it.blob_bytes == status.storage.bytes);
    let both_have_all = |status: &Status| cluster.nodes().into_iter().all(|node| has_all(status, node));
    cluster.until("both that are left have every blob", both_have_all).await?;
    let second = cluster.voter(true).await?;
    cluster.kill(second).await?;
    let last = cluster.nodes()[0];
    let says_why = async || {
        let why = cluster.get(last, "/ready").await.err().map(|why| why.to_string()).unwrap_or_default();
        ensure!([target, second].iter().all(|&node| why.contains(&address(node))), "/ready does not name both: {why}");
        Ok(why)
    };
    cluster.note(eventually(PATIENCE, says_why).await?);
    cluster.operate(OVERRIDE).await?;
    cluster.until_ready(&[last]).await?;
    wait(5.0).await;
    [4, 5].into_iter().try_for_each(|node| cluster.start(node))?;
    until_voters(cluster).await
}
