//! A stand-in for the replicated catalog: one true table, and on each node a copy that lags behind it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use reqpath_blobs::{BlobCommand, BlobTable, Peer, Registry};
use reqpath_platform::NodeId;
use reqpath_platform::simulation::SharedRng;
use tokio::time::{Instant, sleep};

const LAG: Duration = Duration::from_millis(700);
const COMMIT_TIME: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Catalog {
    pub table: BlobTable,
    pub peers: Vec<Peer>,
    /// Their tables stand still. What they propose is reported to fail, yet may be committed much later.
    pub cut_off: BTreeSet<NodeId>,
    pub stragglers: Vec<BlobCommand>,
    pub entries: u64,
    pub is_behind: bool,
    pub asks_two_zones: bool,
    /// For third copies.
    pub lacks_room: bool,
}

pub struct Replica {
    id: NodeId,
    catalog: Arc<Mutex<Catalog>>,
    copy: Mutex<(Instant, BlobTable)>,
    rng: SharedRng,
}

impl Replica {
    pub fn new(id: NodeId, catalog: Arc<Mutex<Catalog>>, rng: SharedRng) -> Self {
        Replica { id, catalog, copy: Mutex::new((Instant::now(), BlobTable::default())), rng }
    }

    fn refresh(&self) -> Result<(), String> {
        let catalog = self.catalog.lock();
        if catalog.cut_off.contains(&self.id) {
            return Err("no leader".into());
        }
        *self.copy.lock() = (Instant::now(), catalog.table.clone());
        Ok(())
    }
}

#[async_trait]
impl Registry for Replica {
    fn node_id(&self) -> NodeId {
        self.id
    }

    fn with_table(&self, read: &mut dyn FnMut(&BlobTable)) {
        if self.copy.lock().0.elapsed() > LAG {
            let _ = self.refresh();
        }
        read(&self.copy.lock().1);
    }

    async fn barrier(&self) -> Result<(), String> {
        sleep(COMMIT_TIME).await;
        self.refresh()
    }

    async fn propose(&self, command: BlobCommand) -> Result<(), String> {
        sleep(COMMIT_TIME).await;
        let mut catalog = self.catalog.lock();
        if catalog.cut_off.contains(&self.id) {
            catalog.stragglers.extend(self.rng.chance(0.3).then_some(command));
            return Err("no leader".into());
        }
        catalog.entries += 1;
        catalog.table.apply(command);
        Ok(())
    }

    fn peers(&self) -> Vec<Peer> {
        self.catalog.lock().peers.clone()
    }

    fn copies_that_fit(&self) -> usize {
        if self.catalog.lock().lacks_room { 2 } else { 3 }
    }

    fn are_enough_copies(&self, copies: &[NodeId]) -> bool {
        let catalog = self.catalog.lock();
        let zone = |id: &NodeId| catalog.peers[id.0 as usize].zone;
        let is_elsewhere = |id| zone(&copies[0]).is_none() || zone(id) != zone(&copies[0]);
        !catalog.asks_two_zones || copies.iter().any(is_elsewhere)
    }

    fn is_behind(&self) -> bool {
        self.catalog.lock().is_behind
    }
}
