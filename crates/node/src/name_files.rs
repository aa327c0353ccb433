//! Gives the names of departed pods files to lie in, so that a node's memory follows the live fleet.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;

use reqpath_platform::Disk;
use reqpath_records::{NameStorage, renew_name_shares};
use tokio::task::spawn_blocking;
use tokio::time::{interval, sleep};

/// About 150,000 pods with their labels.
const FILE_BYTES: usize = 64 << 20;
/// Traces come first: names take no more than this part of what the disk has left.
const FREE_SPACE_PARTS: u64 = 4;
/// A question about weeks of pods can fill a file in well under a second.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(60);
const RELEASE_INTERVAL: Duration = Duration::from_secs(60);
const SHARES_LAST: Duration = Duration::from_hours(24);

/// `folder` is on `disk`.
pub(crate) async fn run(disk: &dyn Disk, folder: &Path) -> Infallible {
    let [mut checks, mut releases, mut shares] = [CHECK_INTERVAL, RELEASE_INTERVAL, SHARES_LAST].map(interval);
    loop {
        let done = tokio::select! {
            _ = checks.tick() => add_file_if_wanted(disk, folder).await,
            _ = releases.tick() => NameStorage::release_pages(),
            _ = shares.tick() => {
                renew_name_shares();
                Ok(())
            }
        };
        if let Err(cause) = done {
            tracing::warn!(%cause, "new names stay in memory");
            sleep(RETRY_AFTER).await;
            checks.reset();
        }
    }
}

async fn add_file_if_wanted(disk: &dyn Disk, folder: &Path) -> io::Result<()> {
    if !NameStorage::wants_file() {
        return Ok(());
    }
    let (free_bytes, _) = disk.space().await?;
    if (NameStorage::file_bytes() + FILE_BYTES) as u64 > free_bytes / FREE_SPACE_PARTS {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let folder = folder.to_owned();
    NameStorage::add_file(spawn_blocking(move || unnamed_file(&folder)).await??)
}

/// Zeros are written, since not every file system can reserve blocks.
fn unnamed_file(folder: &Path) -> io::Result<File> {
    let (mut file, zeros) = (tempfile::tempfile_in(folder)?, vec![0; 1 << 16]);
    (0..FILE_BYTES / zeros.len()).try_for_each(|_| file.write_all(&zeros))?;
    Ok(file)
}
