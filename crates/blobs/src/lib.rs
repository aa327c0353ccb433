//! Immutable, checksummed blobs: all of the cluster's bulk data.
//!
//! A blob is first written to its holders, and exists once the catalog has admitted it to the [`BlobTable`].

mod id;
mod registry;
mod table;

pub use id::{BlobId, NewBlob};
pub use registry::{Peer, Registry};
pub use table::{AdmitError, BlobCommand, BlobTable};
