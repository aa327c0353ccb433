//! Small notes that outlast a process, in the machine's shared memory.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

/// A process that ends leaves its note behind, and a later one clears it away.
const KEPT_FOR: Duration = Duration::from_hours(1);

/// `None` if there is no shared memory, or another user could write to the folder.
static FOLDER: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
    let user = rustix::process::geteuid().as_raw();
    let folder = PathBuf::from(format!("/dev/shm/reqpath-{user}"));
    let _ = fs::DirBuilder::new().mode(0o700).create(&folder);
    folder.symlink_metadata().ok().filter(|it| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0)?;
    for note in fs::read_dir(&folder).ok()?.flatten() {
        let age = note.metadata().and_then(|it| it.modified()).ok().and_then(|written| written.elapsed().ok());
        if age > Some(KEPT_FOR) {
            let _ = fs::remove_file(note.path());
        }
    }
    Some(folder)
});

fn path(key: u64) -> Option<PathBuf> {
    Some(FOLDER.as_ref()?.join(format!("{key:016x}")))
}

pub(super) fn remember(key: u64, note: &[u8]) {
    if let Some(path) = path(key).filter(|path| fs::write(path, note).is_err()) {
        let _ = fs::remove_file(path);
    }
}

pub(super) fn recall(key: u64) -> Option<Vec<u8>> {
    fs::read(path(key)?).ok()
}
