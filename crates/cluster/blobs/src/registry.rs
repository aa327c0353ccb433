//! What blob storage needs from the catalog.

use async_trait::async_trait;
use reqpath_platform::NodeId;
use reqpath_records::Name;

use crate::{BlobCommand, BlobTable, COPIES};

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub id: NodeId,
    /// As `Network::call` takes it.
    pub address: String,
    pub zone: Option<Name>,
    pub up: bool,
    pub draining: bool,
}

impl Peer {
    pub(crate) fn takes_copies(&self) -> bool {
        self.up && !self.draining
    }
}

#[async_trait]
pub trait Registry: Send + Sync + 'static {
    fn node_id(&self) -> NodeId;

    /// Calls `read` once with this node's copy of the table, which may be stale. `read` never calls the registry.
    fn with_table(&self, read: &mut dyn FnMut(&BlobTable));

    /// Returns once this node's table holds all that was committed before the call.
    async fn barrier(&self) -> Result<(), String>;

    /// Returns once the command is committed. A command may safely be committed late, or twice.
    async fn propose(&self, command: BlobCommand) -> Result<(), String>;

    /// All members, this node included, in the order of their ids.
    fn peers(&self) -> Vec<Peer>;

    /// Whether the catalog would admit a blob that only these nodes hold, as far as this node has followed it.
    fn are_enough_copies(&self, _copies: &[NodeId]) -> bool {
        true
    }

    /// Fewer than all while the disks that are left in an outage have no room for them.
    fn copies_that_fit(&self) -> usize {
        COPIES
    }

    /// Whether every node that works could read a blob from the store in this node's file.
    fn is_store_shared(&self) -> bool {
        true
    }

    /// Whether the cluster began from a backup, as others may have too.
    fn is_restored(&self) -> bool {
        false
    }

    /// Whether the cluster is failing to keep up with its agents, so that repair should give way.
    fn is_behind(&self) -> bool;
}
