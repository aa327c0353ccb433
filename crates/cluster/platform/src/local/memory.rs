//! This process's memory, and the least of its limits: a setting, its cgroups', and what the machine has left.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::process::Process;
use procfs::{Current, Meminfo, ProcResult};

use crate::Memory;

/// A busy node takes a few megabytes in this time.
const USE_KEPT: Duration = Duration::from_millis(40);
/// A pod can be resized while it runs.
const LIMIT_KEPT: Duration = Duration::from_secs(5);

static SET_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static USED: Reading = Reading(Mutex::new(None));
static LIMIT: Reading = Reading(Mutex::new(None));

struct Reading(Mutex<Option<(Instant, Option<u64>)>>);

impl Reading {
    fn get(&self, kept: Duration, read: impl FnOnce() -> ProcResult<u64>) -> Option<u64> {
        let mut last = self.0.lock();
        last.take_if(|(at, _)| at.elapsed() > kept);
        last.get_or_insert_with(|| (Instant::now(), read().ok())).1
    }
}

pub(super) fn lower_limit(bytes: u64) {
    SET_BYTES.fetch_min(bytes, Relaxed);
}

pub(super) fn measure() -> Memory {
    let used_bytes = USED.get(USE_KEPT, anonymous_bytes).unwrap_or(0);
    let limit_bytes = LIMIT.get(LIMIT_KEPT, || system_limit(used_bytes)).unwrap_or(u64::MAX);
    Memory { used_bytes, limit_bytes: limit_bytes.min(SET_BYTES.load(Relaxed)) }
}

/// The kernel takes the pages of files back when it needs them.
fn anonymous_bytes() -> ProcResult<u64> {
    let pages = Process::myself()?.statm()?;
    Ok(pages.resident.saturating_sub(pages.shared) * procfs::page_size())
}

fn system_limit(used_bytes: u64) -> ProcResult<u64> {
    let (machine, cgroups) = (Meminfo::current()?, Process::myself()?.cgroups().map_or(Vec::new(), |it| it.0));
    let root = Path::new("/sys/fs/cgroup");
    let of_cgroups = cgroups.iter().filter_map(|it| cgroup_limit(root, &it.controllers, &it.pathname));
    Ok(of_cgroups.fold(machine.mem_available.map_or(machine.mem_total, |free| free + used_bytes), u64::min))
}

/// Each ancestor's limit holds too. A container may see only its own group, at the root.
fn cgroup_limit(root: &Path, controllers: &[String], group: &str) -> Option<u64> {
    let (root, files) = match controllers {
        [] => (root.to_owned(), &["memory.max", "memory.high"][..]),
        _ if controllers.iter().any(|it| it == "memory") => (root.join("memory"), &["memory.limit_in_bytes"][..]),
        _ => return None,
    };
    let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|group| root.join(group));
    let texts =
        folders.flat_map(|folder| files.iter().flat_map(move |file| std::fs::read_to_string(folder.join(file))));
    texts.flat_map(|text| text.trim().parse()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_a_cgroup_and_its_ancestors_counts() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("pods/memory.max", "900\n"),
            ("pods/a/memory.max", "max\n"),
            ("pods/b/memory.high", "700\n"),
            ("memory/memory.limit_in_bytes", "500\n"),
        ];
        for (path, text) in files.map(|(path, text)| (root.path().join(path), text)) {
            std::fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::fs::write(path, text)).unwrap();
        }
        let unified = ["/pods/a", "/pods/b", "/other"].map(|group| cgroup_limit(root.path(), &[], group));
        assert_eq!(unified, [Some(900), Some(700), None]);
        let older = ["memory", "cpu"].map(|it| cgroup_limit(root.path(), &[it.into()], "/docker/unseen"));
        assert_eq!(older, [Some(500), None]);
    }

    #[test]
    fn this_process_has_some_memory_and_a_limit() {
        let Memory { used_bytes, limit_bytes } = measure();
        assert!(0 < used_bytes && used_bytes < limit_bytes && limit_bytes < u64::MAX);
    }
}
