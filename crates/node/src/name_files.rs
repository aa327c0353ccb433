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

#[cfg(test)]
mod tests {
    use reqpath_platform::simulation;
    use reqpath_records::Name;

    use super::*;

    /// One test, since the names belong to the whole process.
    #[test]
    fn files_come_only_as_they_are_wanted_and_the_disk_has_room_and_leave_nothing_in_the_folder() {
        let folder = tempfile::tempdir().unwrap();
        let text = |number: usize| format!("{number:01000}");
        simulation::run(1, async |world| {
            let (disk, mut names) = (world.host("node").disk.clone(), Vec::new());
            let files_after = async |wait| {
                sleep(wait).await;
                NameStorage::file_bytes() / FILE_BYTES
            };
            let mut add_names_until_a_file_is_wanted = || {
                while !NameStorage::wants_file() {
                    names.push(Name::new(&text(names.len())));
                }
            };
            let script = async {
                assert_eq!(files_after(2 * RELEASE_INTERVAL).await, 0);
                disk.set_full(true);
                add_names_until_a_file_is_wanted();
                assert_eq!(files_after(2 * RETRY_AFTER).await, 0);
                disk.set_full(false);
                assert_eq!(files_after(2 * RETRY_AFTER).await, 2, "one is in use, and one in reserve");
                let heap_bytes = NameStorage::heap_bytes();
                add_names_until_a_file_is_wanted();
                assert_eq!((files_after(2 * RELEASE_INTERVAL).await, NameStorage::heap_bytes()), (3, heap_bytes));
            };
            tokio::select! {
                () = script => {}
                never = run(&*disk, folder.path()) => match never {},
            }
            assert!(names.iter().enumerate().all(|(number, name)| name.as_str() == text(number)));
        });
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
