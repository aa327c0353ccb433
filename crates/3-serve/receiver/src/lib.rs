//! Receives OpenTelemetry SDKs' spans over OTLP, and keeps them beside the captured traces.
//!
//! They never enter the pipeline. What a node takes at one time is one blob, a parcel, which the catalog lists before any
//! sender is answered. They are joined to a trace when it is read, so it makes no difference when they come.

mod commit;
mod decoder;
mod footprint;
mod json;
mod parcel;
mod read;
mod request;
mod rewrite;
mod routes;
mod upkeep;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use reqpath_blobs::{BlobId, Blobs};
use reqpath_catalog::Catalog;
use reqpath_platform::{Class, Platform, owned};
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

pub use request::{Contents, Encoding, Unusable};

/// Of decoded spans that wait for their commit, and so of a new parcel.
const WAITING_BYTES_MAX: usize = 2 * request::CONTENTS_BYTES_MAX;

pub struct Receiver {
    platform: Platform,
    catalog: Catalog,
    blobs: Blobs,
    decoder: decoder::Decoder,
    waiting_bytes: Semaphore,
    waiting: mpsc::UnboundedSender<commit::Waiting>,
    heads: Mutex<FxHashMap<BlobId, Arc<parcel::Head>>>,
    pub counters: Counters,
}

/// Since this node started. The catalog counts the spans that were taken.
#[derive(Default)]
pub struct Counters {
    /// Left out of requests that were taken.
    pub spans_rejected: AtomicU64,
    pub requests_unusable: AtomicU64,
    /// Their senders were told to try again.
    pub requests_deferred: AtomicU64,
}

impl Receiver {
    /// Commits and upkeep run in `tasks`, and never end.
    pub fn start(platform: Platform, blobs: &Blobs, catalog: Catalog, tasks: &mut JoinSet<()>) -> Arc<Self> {
        let (waiting, arrivals) = mpsc::unbounded_channel();
        let receiver = Arc::new(Receiver {
            decoder: decoder::Decoder::new(platform.machine.clone()),
            platform,
            catalog,
            blobs: blobs.with_class(Class::Bulk),
            waiting_bytes: Semaphore::new(WAITING_BYTES_MAX),
            waiting,
            heads: Mutex::default(),
            counters: Counters::default(),
        });
        tasks.spawn(owned(receiver.clone().keep_committing(arrivals)));
        tasks.spawn(owned(receiver.clone().keep_tidy()));
        receiver
    }
}

fn text(cause: impl ToString) -> String {
    cause.to_string()
}
