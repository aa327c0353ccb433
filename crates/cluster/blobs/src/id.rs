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

impl BlobId {
    /// After every blob.
    pub(crate) const END: BlobId = BlobId { writer: NodeId(u64::MAX), generation: u64::MAX, number: u32::MAX };

    /// An order of the nodes that differs from blob to blob and that all nodes agree on.
    pub(crate) fn rank(self, node: NodeId) -> u64 {
        let words = [self.writer.0, self.generation, self.number.into(), node.0];
        xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened())
    }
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
