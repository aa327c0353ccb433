//! What all stages of a node share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::Assembler;
use reqpath_blobs::Blobs;
use reqpath_catalog::Catalog;
use reqpath_platform::{NodeId, Platform};
use reqpath_records::ServedByService;
use reqpath_segments::SegmentCodec;
use tokio::sync::Notify;

use crate::exchange::Exchange;
use crate::failures::Failures;
use crate::library::SharedLibrary;
use crate::stopwatch::Stopwatch;

pub(crate) type SharedAssembler = Arc<tokio::sync::Mutex<Assembler>>;

/// What lasts as long as the process.
pub(crate) struct Context {
    pub platform: Platform,
    pub catalog: Catalog,
    pub blobs: Blobs,
    pub codec: &'static dyn SegmentCodec,
    pub node: NodeId,
    /// Drawn again to give up a worker.
    pub incarnation: AtomicU64,
    pub exchange: Arc<Exchange>,
    /// What it has learned of the fleet outlasts a lease.
    pub assembler: SharedAssembler,
    pub library: SharedLibrary,
    pub busy: Busy,
    /// Traces that were just committed become visible with the next heartbeat.
    pub send_heartbeat_now: Notify,
    pub relinked_spans: AtomicU64,
    pub resent_messages: AtomicU64,
    pub early_flushes: AtomicU64,
    pub failed_checkpoints: Failures,
    pub failed_reads: Failures,
    pub served: Mutex<ServedByService>,
    pub possibly_uncounted: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Busy {
    /// Summed over threads.
    pub linking: Stopwatch,
    pub assembling: Stopwatch,
    pub encoding: Stopwatch,
}

impl Context {
    pub fn incarnation(&self) -> u64 {
        self.incarnation.load(Relaxed)
    }

    pub fn cores(&self) -> usize {
        self.platform.machine.cores()
    }

    pub fn busy_times(&self) -> [Duration; 3] {
        let Busy { linking, assembling, encoding, .. } = &self.busy;
        [linking.total() / self.cores() as u32, assembling.total(), encoding.total()]
    }
}
