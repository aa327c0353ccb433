//! Immutable, checksummed blobs: all of the cluster's bulk data.
//!
//! A blob is first written to its holders, and exists once the catalog has admitted it to the [`BlobTable`]. From
//! then on each node compares the table with its own disk, and corrects whichever is wrong.

mod archive;
mod ask;
mod blobs;
mod bucket;
mod cache;
mod entries;
mod format;
mod id;
mod leases;
mod local_store;
mod newest;
mod node;
mod outage;
mod placement;
mod protocol;
mod put;
mod read;
mod registry;
mod series;
mod store_client;
mod table;
mod upkeep;

pub use archive::Archive;
pub use blobs::{BLOB_BYTES_MAX, BlobError, Blobs, BlobsConfig, DiskSpace};
pub use bucket::{BUCKET, S3Config};
pub use id::{BlobId, NewBlob};
pub use leases::{LEASE_TERM, LeaseStep};
pub use local_store::Claim;
pub use registry::{Peer, Registry};
pub use series::{Part, Series};
pub use table::{AdmitError, BlobCommand, BlobTable, COPIES, QUORUM, lacks_takers};
pub use upkeep::SPARED_PARTS;
