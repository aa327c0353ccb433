//! Small notes that outlast a process, in the machine's shared memory.

use std::fs;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

/// A process that ends leaves its note behind. A later one clears them by their number, since clocks can be set.
const NOTES_MAX: usize = 4096;

/// `None` if there is no shared memory, or another user could write to the folder.
static FOLDER: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
    let user = rustix::process::geteuid().as_raw();
    let folder = PathBuf::from(format!("/dev/shm/reqpath-{user}"));
    let _ = fs::DirBuilder::new().mode(0o700).create(&folder);
    folder.symlink_metadata().ok().filter(|it| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0)?;
    clear_oldest(&folder, NOTES_MAX);
    Some(folder)
});

fn clear_oldest(folder: &Path, kept: usize) {
    let mut notes = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten());
    notes.sort_by_cached_key(|note| note.metadata().and_then(|it| it.modified()).ok());
    notes.iter().rev().skip(kept).for_each(|note| _ = fs::remove_file(note.path()));
}

/// Where the note with this key is kept.
pub fn note_path(key: u64) -> Option<PathBuf> {
    Some(FOLDER.as_ref()?.join(format!("{key:016x}")))
}

pub(super) fn remember(key: u64, note: &[u8]) {
    if let Some(path) = note_path(key).filter(|path| fs::write(path, note).is_err()) {
        let _ = fs::remove_file(path);
    }
}

pub(super) fn recall(key: u64) -> Option<Vec<u8>> {
    fs::read(note_path(key)?).ok()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::*;

    #[test]
    fn the_newest_notes_stay_however_old_they_seem() {
        let folder = tempfile::tempdir().unwrap();
        let notes = [2, 4, 3].map(|hours| {
            let path = folder.path().join(hours.to_string());
            fs::File::create(&path).unwrap().set_modified(SystemTime::now() - Duration::from_hours(hours)).unwrap();
            path
        });
        clear_oldest(folder.path(), 2);
        assert_eq!(notes.map(|note| note.exists()), [true, false, true]);
    }
}
