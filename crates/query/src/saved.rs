//! Digests on the node's own disk, so that a restart need not add up every recent segment again.

use std::collections::BTreeSet;

use reqpath_store::{RunDigests, Segment};

use crate::Node;

const FOLDER: &str = "digests";
/// Fewer are quick to add up again, and small ones are about to be merged.
const SEGMENTS_MIN: usize = 32;

/// The names of the files that are sound.
pub(crate) struct SavedDigests(BTreeSet<String>);

fn path_of(name: &str) -> String {
    format!("{FOLDER}/{name}")
}

impl SavedDigests {
    /// Hands them to the reader, the newest last so that they stay if its cache is short.
    pub async fn restore(node: &Node) -> Self {
        let (disk, mut names) = (&node.platform.disk, BTreeSet::new());
        for (name, _) in disk.list(FOLDER).await.unwrap_or_default() {
            if disk.read(&path_of(&name)).await.is_ok_and(|saved| node.reader.restore_digests(&saved).is_some()) {
                names.insert(name);
            } else {
                let _ = disk.remove(&path_of(&name)).await;
            }
        }
        node.count("digests_restored", names.len() as u64);
        SavedDigests(names)
    }

    /// What cannot be written now is tried again at the next call.
    pub async fn save(&mut self, node: &Node, run: &[Segment], digests: &RunDigests) {
        let name = RunDigests::name(run);
        if run.len() >= SEGMENTS_MIN
            && !self.0.contains(&name)
            && node.platform.disk.write(&path_of(&name), vec![digests.encode().into()]).await.is_ok()
        {
            self.0.insert(name);
        }
    }

    pub async fn keep_only(&mut self, node: &Node, runs: &[&[Segment]]) {
        let wanted = runs.iter().map(|run| RunDigests::name(run)).collect();
        for name in &self.0 - &wanted {
            if node.platform.disk.remove(&path_of(&name)).await.is_ok() {
                self.0.remove(&name);
            }
        }
    }
}
