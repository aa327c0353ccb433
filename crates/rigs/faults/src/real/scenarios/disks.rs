//! Disks that fill, rot, or come back with less than they had.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use super::{Stage, wait};
use crate::real::cluster::PATIENCE;
use crate::real::eventually;
use crate::real::network::run_on;

/// A node keeps 256 MiB free for its catalog.
const SMALL_DISK: &str = "400m";

pub async fn mount_small(data: &Path) -> Result<()> {
    fs::create_dir(data)?;
    run_on(&format!("mount -t tmpfs -o size={SMALL_DISK} disk"), Some(data)).await
}

/// First there is room only for the catalog, and then none at all.
pub async fn full_disk(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    let ballast = cluster.data(target).join("ballast");
    run_on("fallocate --length 250m", Some(&ballast)).await?;
    cluster.note(format!("node {target} has no room for blobs"));
    wait(8.0).await;
    cluster.note(format!("node {target} has no room at all"));
    let mut file = File::options().append(true).open(&ballast)?;
    // Again and again, since the node frees room as it removes blobs.
    for _ in 0..60 {
        let filled = tokio::task::block_in_place(|| io::copy(&mut io::repeat(0), &mut file));
        ensure!(filled.is_err_and(|cause| cause.kind() == ErrorKind::StorageFull), "the disk did not fill");
        wait(0.2).await;
    }
    cluster.note(format!("/ready says {:?}", cluster.get(target, "/ready").await.map_err(|why| why.to_string())));
    Ok(fs::remove_file(ballast)?)
}

/// Every blob on the node is damaged while it is down, so that nothing is left in its cache.
pub async fn damaged_blobs(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    cluster.kill(target).await?;
    let mut originals: Vec<(PathBuf, Vec<u8>)> = Vec::new();
    for (number, entry) in fs::read_dir(cluster.data(target).join("blobs"))?.enumerate() {
        let path = entry?.path();
        let (bytes, file) = (fs::read(&path)?, File::options().write(true).open(&path)?);
        let middle = bytes.len() / 2;
        match bytes.get(middle) {
            Some(byte) if number % 2 == 0 => file.write_all_at(&[byte ^ 1], middle as u64)?,
            _ => file.set_len(middle as u64)?,
        }
        originals.push((path, bytes));
    }
    ensure!(!originals.is_empty(), "the node had no blob");
    cluster.note(format!("{} blobs are corrupted or truncated", originals.len()));
    cluster.start(target)?;
    let all_are_sound_or_gone = async || {
        let damaged = originals.iter().filter(|(path, bytes)| fs::read(path).is_ok_and(|now| now != *bytes)).count();
        ensure!(damaged == 0, "{damaged} blobs are still damaged");
        Ok(())
    };
    // A blob that was never committed is not repaired, and takes up to three minutes to be removed.
    eventually(PATIENCE, all_are_sound_or_gone).await?;
    cluster.note("each has been repaired or removed");
    Ok(())
}

pub async fn empty_disk(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    let old_id = cluster.id(target).await?;
    cluster.kill(target).await?;
    fs::remove_dir_all(cluster.data(target))?;
    cluster.start(target)?;
    cluster.until("its old id is removed", |status| status.nodes.iter().all(|node| node.id != old_id)).await.map(drop)
}

pub async fn old_disk(Stage { cluster, target, .. }: Stage<'_>) -> Result<()> {
    let (data, copy) = (cluster.data(target), cluster.data(target).with_extension("old"));
    cluster.signal(&[target], SIGSTOP)?;
    let copied = tokio::process::Command::new("cp").arg("-a").args([&data, &copy]).status().await?;
    ensure!(copied.success(), "cannot copy the disk");
    cluster.signal(&[target], SIGCONT)?;
    wait(10.0).await;
    cluster.kill(target).await?;
    fs::remove_dir_all(&data)?;
    fs::rename(copy, data)?;
    cluster.start(target)
}
