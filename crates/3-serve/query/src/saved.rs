//! Digests on the node's own disk. Hours of them would not fit in memory, and would take minutes to make again.

use std::collections::BTreeSet;

use bytes::Bytes;
use reqpath_platform::Disk;
use reqpath_store::Run;

const FOLDER: &str = "digests";

fn name_of(run: u64) -> String {
    format!("{run:016x}")
}

pub(crate) async fn read(disk: &dyn Disk, run: u64) -> Option<Bytes> {
    disk.read(&format!("{FOLDER}/{}", name_of(run))).await.ok()
}

/// The names of the files.
pub(crate) struct SavedDigests(BTreeSet<String>);

impl SavedDigests {
    pub async fn list(disk: &dyn Disk) -> Self {
        SavedDigests(disk.list(FOLDER).await.unwrap_or_default().into_iter().map(|(name, _)| name).collect())
    }

    pub fn has(&self, run: u64) -> bool {
        self.0.contains(&name_of(run))
    }

    pub async fn save(&mut self, disk: &dyn Disk, run: u64, digests: Bytes) -> std::io::Result<()> {
        self.0.insert(name_of(run));
        disk.write(&format!("{FOLDER}/{}", name_of(run)), vec![digests]).await
    }

    /// The runs are newest first.
    pub async fn keep_only(&mut self, disk: &dyn Disk, runs: &[Run]) {
        let is_listed = |number: u64| runs.binary_search_by(|run| number.cmp(&run.number)).is_ok();
        let unwanted = self.0.iter().filter(|name| !u64::from_str_radix(name, 16).is_ok_and(is_listed));
        for name in Vec::from_iter(unwanted.cloned()) {
            if disk.remove(&format!("{FOLDER}/{name}")).await.is_ok() {
                self.0.remove(&name);
            }
        }
    }
}
