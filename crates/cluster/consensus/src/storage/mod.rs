//! Raft's state on disk: one log file and one snapshot file.

mod frames;
mod high_water;
mod log;
mod log_contents;
mod machine;
#[cfg(test)]
mod tests;

use std::io;
use std::time::Duration;

use bytes::Bytes;
use reqpath_platform::Disk;

pub(crate) use log::Log;
pub(crate) use log_contents::{Contents, Record};
pub(crate) use machine::Machine;

const LOG_PATH: &str = "consensus/log";
const SNAPSHOT_PATH: &str = "consensus/snapshot";
/// A storage error would stop openraft for good, so failed writes are tried again until they succeed.
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Fills the log and the machine from the disk, or leaves both empty. `InvalidData` means that the files are damaged,
/// and `Unsupported` that they are sound but from a later release.
pub(crate) async fn load(disk: &dyn Disk, log: &Log, machine: &Machine) -> io::Result<()> {
    let (log_file, snapshot_file) = (read(disk, LOG_PATH).await?, read(disk, SNAPSHOT_PATH).await?);
    let Some(log_file) = log_file else {
        return snapshot_file.map_or(Ok(()), |_| Err(damaged(LOG_PATH, "it is missing")));
    };
    let mut contents = Contents::decode(log_file).map_err(|cause| damaged(LOG_PATH, cause))?;
    let ticket = contents.identity.ok_or_else(|| damaged(LOG_PATH, "it names no node"))?.ticket;
    // A snapshot is only needed for the entries that the log no longer has.
    let snapshot = snapshot_file.and_then(|file| machine::snapshot_in(file, ticket));
    let last = machine.restore(ticket, snapshot).await?;
    if last < contents.purged {
        machine.reset(0).await;
        return Err(damaged(SNAPSHOT_PATH, "it is missing, fails its checksum or is older than the log"));
    }
    contents.continue_from(last);
    log.replace(contents);
    Ok(())
}

async fn read(disk: &dyn Disk, path: &str) -> io::Result<Option<Bytes>> {
    match disk.read(path).await {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

fn damaged(path: &str, cause: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{path} is unusable: {cause}"))
}
