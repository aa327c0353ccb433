//! The names of blobs.

use std::fmt;

use reqpath_platform::NodeId;
use serde::{Deserialize, Serialize};

/// Never reused: the catalog grants each generation once, and its writer counts within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlobId {
    pub writer: NodeId,
    pub generation: u64,
    pub number: u32,
}

impl fmt::Display for BlobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.writer, self.generation, self.number)
    }
}

/// A blob that is durable but not yet in the catalog. Unless it is admitted within minutes, it is cleaned away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewBlob {
    pub id: BlobId,
    pub bytes: u64,
    /// The nodes that have synced it.
    pub copies: Vec<NodeId>,
}
