//! The order to found a cluster, where it can be left for a node so that no command need give it.
//!
//! It must be spent once and for good, so it lives beside the node's file: not in it, since files are copied to new
//! machines, and not in the data folder, which is what gets lost.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use reqpath_catalog::Catalog;

use crate::Config;

const REREAD_INTERVAL: Duration = Duration::from_secs(1);

pub struct Founding {
    file: PathBuf,
    /// `init` leaves it, and the node deletes it.
    order: PathBuf,
    /// Says that the node has been in a cluster, and holds that cluster's origin.
    record: PathBuf,
}

impl Founding {
    pub fn beside(config: &Path) -> Self {
        Founding {
            file: config.into(),
            order: config.with_extension("found"),
            record: config.with_extension("cluster"),
        }
    }

    /// The file names itself, so a copy of it is no order.
    pub fn leave_order(&self) -> io::Result<()> {
        File::create(&self.order)?;
        fs::write(&self.order, self.name_of_order()?)
    }

    /// For a cluster on loopback that is known to be gone.
    pub fn forget_cluster(&self) -> io::Result<()> {
        if fs::exists(&self.record)? { fs::remove_file(&self.record) } else { Ok(()) }
    }

    /// Makes the node wait for a command. An order that cannot be spent now would not hold later either.
    pub fn withhold_order(&self, config: &Config) {
        let _ = self.spend(config.credentials.is_none());
    }

    pub(crate) fn recorded_origin(&self) -> Option<u32> {
        fs::read_to_string(&self.record).ok()?.strip_suffix('\n')?.parse().ok()
    }

    pub(crate) async fn carry_out(&self, catalog: &Catalog, config: &Config) {
        catalog.found_when_possible(|| self.spend(config.credentials.is_none()).is_ok()).await;
        catalog.ready().await;
        if config.origin.is_none() {
            // The folder may be read-only, and the node then goes by its file alone.
            let _ = fs::write(&self.record, format!("{}\n", catalog.origin()));
        }
    }

    /// Returns if the node's file gets other founders while it is in no cluster. Nothing restarts a pod that only waits.
    pub(crate) async fn await_other_founders(&self, catalog: &Catalog, config: &Config) {
        while catalog.cluster() == 0 {
            if Config::load(&self.file).is_ok_and(|now| now.founders != config.founders) {
                return;
            }
            tokio::time::sleep(REREAD_INTERVAL).await;
        }
        std::future::pending().await
    }

    /// A file for loopback has no other machine to be copied to, so it is its own order until it has a record.
    fn spend(&self, is_on_loopback: bool) -> io::Result<()> {
        if is_on_loopback {
            File::create_new(&self.record)?;
        } else if fs::read_to_string(&self.order)? == self.name_of_order()? {
            fs::remove_file(&self.order)?;
        } else {
            return Err(io::Error::other("it is a copy"));
        }
        File::open(self.order.with_file_name("."))?.sync_all()
    }

    fn name_of_order(&self) -> io::Result<String> {
        let file = self.order.metadata()?;
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        Ok(format!("{} {}\n", file.ino(), born.as_nanos()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_is_spent_once_and_its_copy_never() {
        let folder = tempfile::tempdir().unwrap();
        let [first, copy] = ["a.toml", "b.toml"].map(|name| Founding::beside(&folder.path().join(name)));
        first.leave_order().unwrap();
        fs::copy(&first.order, &copy.order).unwrap();
        assert_eq!([&copy, &first, &first].map(|it| it.spend(false).is_ok()), [false, true, false]);
        assert_eq!([(); 2].map(|()| first.spend(true).is_ok()), [true, false]);
    }
}
