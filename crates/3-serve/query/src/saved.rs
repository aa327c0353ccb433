//! Digests and locators on the node's own disk. Hours of them would not fit in memory, and would take minutes to make again.

use std::collections::BTreeSet;

use bytes::Bytes;
use reqpath_platform::Disk;
use reqpath_store::Run;

pub(crate) const DIGESTS: Folder = Folder("digests");
pub(crate) const LOCATORS: Folder = Folder("locators");
pub(crate) const BLOCKS: Folder = Folder("blocks");

/// It has a file for each run, or for each block.
#[derive(Clone, Copy)]
pub(crate) struct Folder(&'static str);

fn name_of(run: u64) -> String {
    format!("{run:016x}")
}

impl Folder {
    pub fn path(self, run: u64) -> String {
        format!("{}/{}", self.0, name_of(run))
    }
}

/// The names of the files.
pub(crate) struct Saved(BTreeSet<String>, Folder);

impl Saved {
    pub async fn list(disk: &dyn Disk, folder: Folder) -> Self {
        Saved(disk.list(folder.0).await.unwrap_or_default().into_iter().map(|(name, _)| name).collect(), folder)
    }

    pub fn has(&self, run: u64) -> bool {
        self.0.contains(&name_of(run))
    }

    pub async fn save(&mut self, disk: &dyn Disk, run: u64, bytes: Bytes) -> std::io::Result<()> {
        self.0.insert(name_of(run));
        disk.write(&self.1.path(run), vec![bytes]).await
    }

    /// The runs are newest first.
    pub async fn keep_only(&mut self, disk: &dyn Disk, runs: &[Run]) {
        self.retain(disk, |number| runs.binary_search_by(|run| number.cmp(&run.number)).is_ok()).await;
    }

    pub async fn retain(&mut self, disk: &dyn Disk, is_listed: impl Fn(u64) -> bool + Copy) {
        let unwanted = self.0.iter().filter(|name| !u64::from_str_radix(name, 16).is_ok_and(is_listed));
        for name in Vec::from_iter(unwanted.cloned()) {
            if disk.remove(&format!("{}/{name}", self.1.0)).await.is_ok() {
                self.0.remove(&name);
            }
        }
    }
}
