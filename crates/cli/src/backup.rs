//! `reqpath cluster backup` and `restore`. The data passes through this command, between the nodes and an archive.

mod catalogs;
mod nodes;
mod place;

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use reqpath_blobs::{Archive, BlobId, LEASE_TERM};
use reqpath_node::backup::{Request, Snapshot};
use reqpath_platform::tagged;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

pub use self::nodes::Nodes;
pub use self::place::StoreArgs;
use crate::terminal::print_line;

const BLOBS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: u32 = 256 << 20;
/// For one file to be read or written, so that a store that hangs does not hold the lease for ever.
const ARCHIVE_LIMIT: Duration = Duration::from_secs(600);
/// A lease that is not ended lapses.
const END_LIMIT: Duration = Duration::from_secs(5);

pub async fn back_up(nodes: &Nodes, archive: &Archive) -> Result<()> {
    // Each attempt has a lease of its own, since a lease covers only what its first snapshot lists.
    let begin = || {
        let lease = rand::random();
        (lease, tagged::encode(&Request::BeginBackup { lease }).into())
    };
    let earlier = catalogs::names(archive).await?;
    let (lease, mut snapshot): (_, Snapshot) = nodes.ask_anew(begin).await?;
    snapshot.follows = earlier;
    let saved = tokio::select! {
        saved = save(nodes, archive, snapshot) => saved,
        Err(cause) = keep_renewing(nodes, lease) => Err(cause),
    };
    let _ = timeout(END_LIMIT, nodes.ask::<()>(Request::EndLease(lease))).await;
    saved
}

async fn keep_renewing(nodes: &Nodes, lease: u64) -> Result<Infallible> {
    loop {
        sleep(LEASE_TERM / 12).await;
        nodes.ask::<()>(Request::RenewLease(lease)).await?;
    }
}

async fn save(nodes: &Nodes, archive: &Archive, snapshot: Snapshot) -> Result<()> {
    let is_own = match catalogs::owner(archive, &snapshot.follows).await {
        Some(owner) => owner == snapshot.cluster_id,
        None => in_time(archive.claim(snapshot.cluster_id)).await.context("cannot write the backup")?,
    };
    ensure!(is_own, "that place holds the backups of another cluster");
    let state = snapshot.restored()?;
    let (all, traces) = (Vec::from_iter(state.blobs.lost(BlobId::default())), state.segments.totals().traces);
    let copied_bytes = AtomicU64::new(0);
    let copy = async |id, bytes| {
        // A file's name and size say nothing of what a disk has done to it, so it is read as a restore would.
        if in_time(archive.read_blob(id, bytes)).await.is_ok() {
            return Ok(());
        }
        let data = nodes.ask(Request::ReadBlob(id)).await?;
        in_time(archive.write_blob(id, data)).await.context("cannot write the backup")?;
        copied_bytes.fetch_add(bytes, Relaxed);
        in_time(archive.read_blob(id, bytes)).await.map(drop).context("cannot read the backup back")
    };
    copy_all(&all, copy).await?;
    let taken = UNIX_EPOCH + Duration::from_nanos(snapshot.taken_ns.try_into()?);
    let name = humantime::format_rfc3339_millis(taken).to_string().replace(':', "");
    in_time(archive.write_catalog(&name, tagged::encode(&snapshot).into())).await.context("cannot write the backup")?;
    catalogs::read(archive, &name).await?;
    let [all, new] = [bytes_of(&all), copied_bytes.into_inner()].map(ByteSize);
    print_line(format!("Backup {name} holds {traces} traces in {all}, of which {new} had to be copied."))
}

pub async fn restore(nodes: &Nodes, archive: &Archive, name: Option<&str>, accepts_loss: bool) -> Result<()> {
    let name = catalogs::choose(archive, name).await?;
    let snapshot = catalogs::read(archive, &name).await?;
    let traces = snapshot.restored().with_context(|| format!("cannot read backup {name}"))?.segments.totals().traces;
    nodes.ask::<()>(Request::BeginRestore(snapshot)).await?;
    let copy = async |id, bytes| match in_time(archive.read_blob(id, bytes)).await {
        Err(cause) if matches!(cause.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
            let lack = format!("the backup has no sound copy of blob {id}");
            ensure!(accepts_loss, "{lack}. Put one back and run the restore again, or add --accept-data-loss");
            eprintln!("Going on, though {lack}. `reqpath cluster write-off` will count the loss.");
            Ok(())
        }
        data => nodes.ask(Request::RestoreBlob(id, data.context("cannot read the backup")?)).await,
    };
    let mut from = BlobId::default();
    while let lacking @ [.., (last, _)] = &nodes.ask::<Vec<(BlobId, u64)>>(Request::ListLacking(from)).await?[..] {
        copy_all(lacking, &copy).await?;
        from = BlobId { number: last.number + 1, ..*last };
    }
    nodes.ask::<()>(Request::FinishRestore { accepts_loss }).await?;
    print_line(format!("Restored backup {name}, of {traces} traces."))
}

async fn in_time<T>(work: impl Future<Output = std::io::Result<T>>) -> std::io::Result<T> {
    timeout(ARCHIVE_LIMIT, work).await?
}

fn bytes_of(blobs: &[(BlobId, u64)]) -> u64 {
    blobs.iter().map(|(_, bytes)| bytes).sum()
}

async fn copy_all(blobs: &[(BlobId, u64)], copy: impl AsyncFn(BlobId, u64) -> Result<()>) -> Result<()> {
    let style = ProgressStyle::with_template("{bytes} of {total_bytes}, {bytes_per_sec}")?;
    let progress = ProgressBar::new(bytes_of(blobs)).with_style(style).with_finish(ProgressFinish::AndClear);
    let room = Semaphore::new(BYTES_AT_ONCE as usize);
    let copy = async |(id, bytes): (BlobId, u64)| {
        let _room = room.acquire_many(bytes.min(BYTES_AT_ONCE.into()) as u32).await?;
        copy(id, bytes).await.inspect(|()| progress.inc(bytes))
    };
    futures::stream::iter(blobs).map(Ok).try_for_each_concurrent(BLOBS_AT_ONCE, |&blob| copy(blob)).await
}
