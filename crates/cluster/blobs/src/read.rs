//! Reading a range of a blob from the nearest sound copy.

use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt};
use reqpath_platform::{Class, NodeId};

use crate::ask::describe;
use crate::bucket::Bucket;
use crate::local_store::ReadError;
use crate::node::Node;
use crate::protocol::Request;
use crate::table::Fate;
use crate::{BLOB_BYTES_MAX, BUCKET, BlobError, BlobId, Peer};

/// Each piece finds its own source, so copies that are damaged in different places still add up to a whole.
pub(crate) const PIECE_BYTES: u64 = 2 << 20;
const PIECES_AT_ONCE: usize = 4;
const PATIENCE: Duration = Duration::from_millis(100);
const BARRIER_LIMIT: Duration = Duration::from_secs(2);

pub(crate) fn pieces(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    range.clone().step_by(PIECE_BYTES as usize).map(move |start| start..(start + PIECE_BYTES).min(range.end))
}

impl Node {
    pub async fn read(&self, class: Class, id: BlobId, range: Range<u64>) -> Result<Bytes, BlobError> {
        if let Some(data) = self.cache.lock().read(id, &range) {
            return Ok(data);
        }
        self.check_range(id, &range)?;
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        if range.end - range.start <= PIECE_BYTES {
            return self.read_piece(class, id, range).await;
        }
        let mut data = Vec::with_capacity((range.end - range.start) as usize);
        let reads = futures::stream::iter(pieces(range)).map(|piece| self.read_piece(class, id, piece));
        let mut reads = std::pin::pin!(reads.buffered(PIECES_AT_ONCE));
        while let Some(piece) = reads.try_next().await? {
            data.extend_from_slice(&piece);
        }
        Ok(data.into())
    }

    pub async fn read_here(&self, id: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        let cached = self.cache.lock().read(id, &range);
        match cached {
            Some(data) => Ok(data),
            None => self.read_disk(id, range).await,
        }
    }

    pub async fn read_disk(&self, id: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        self.local_store.read(id, range).await.map_err(|error| match error {
            ReadError::NotHeld => "it has no such copy".into(),
            ReadError::StillBad(cause) | ReadError::Failed(cause) => cause.to_string(),
            ReadError::NewlyBad(cause) => {
                tracing::warn!(blob = %id, %cause, "this node's copy is damaged, and will be replaced");
                self.count("damaged_copies", 1);
                cause.to_string()
            }
        })
    }

    fn check_range(&self, id: BlobId, range: &Range<u64>) -> Result<(), BlobError> {
        let bytes = self.table(|table| table.size(id)).unwrap_or(BLOB_BYTES_MAX);
        let fits = range.start <= range.end && range.end <= bytes;
        if fits { Ok(()) } else { Err(BlobError::OutOfRange { id, range: range.clone(), bytes }) }
    }

    /// A failure may come of a stale table, so it is believed only after the table has caught up.
    async fn read_piece(&self, class: Class, id: BlobId, range: Range<u64>) -> Result<Bytes, BlobError> {
        let sources = self.sources(id);
        let mut outcome = self.read_from(class, &sources, id, &range).await;
        if outcome.is_err() && !self.is_gone(id) {
            let _ = tokio::time::timeout(BARRIER_LIMIT, self.registry.barrier()).await;
            self.check_range(id, &range)?;
            let mut untried = self.sources(id);
            untried.retain(|peer| !sources.contains(peer) || peer.id == BUCKET);
            if !untried.is_empty() {
                outcome = self.read_from(class, &untried, id, &range).await;
            }
        }
        outcome.map_err(|causes| match self.is_gone(id) {
            true => BlobError::Gone(id),
            false => {
                self.count("failed_reads", 1);
                BlobError::Unavailable(format!("no copy of blob {id} can be read: {causes}"))
            }
        })
    }

    fn is_gone(&self, id: BlobId) -> bool {
        self.table(|table| matches!(table.fate(id), Fate::Gone))
    }

    /// Best first. A blob that the table does not list may be on any node, and is likeliest on its writer.
    fn sources(&self, id: BlobId) -> Vec<Peer> {
        let entry = self.table(|table| match table.fate(id) {
            Fate::Live(entry) => Some(entry.copies.clone()),
            Fate::Pending | Fate::Gone => None,
        });
        let mut peers = self.registry.peers();
        if entry.as_ref().map_or(self.bucket.is_some(), |entry| entry.has_copy_on(BUCKET)) {
            // The writer's cache is quicker and cheaper than the store, if it still has the blob.
            peers.retain(|peer| peer.id == id.writer && peer.up && !self.health.is_suspect(peer.id));
            peers.push(Bucket::as_peer());
            return peers;
        }
        let is_held_here = self.local_store.blob_bytes(id).is_some();
        let is_unlisted_here = |node: NodeId| node == self.id && is_held_here;
        peers.retain(|peer| entry.as_ref().is_none_or(|entry| entry.has_copy_on(peer.id)) || is_unlisted_here(peer.id));
        peers.sort_by_cached_key(|peer| {
            let is_doubtful = match &entry {
                Some(entry) => entry.damaged.contains(&peer.id),
                None => peer.id != id.writer && !is_unlisted_here(peer.id),
            };
            (!peer.up, is_doubtful, self.health.is_suspect(peer.id), peer.id != self.id, id.rank(peer.id))
        });
        peers
    }

    async fn read_from(&self, class: Class, sources: &[Peer], id: BlobId, range: &Range<u64>) -> Result<Bytes, String> {
        let read = |source| self.read_source(class, source, id, range.clone()).boxed();
        let mut hedge =
            self.hedge(&self.read_budgets[class as usize], sources, (PATIENCE, range.end - range.start), read);
        Ok(hedge.next_success().await.map_err(describe)?.1)
    }

    async fn read_source(&self, class: Class, source: &Peer, id: BlobId, range: Range<u64>) -> Result<Bytes, String> {
        if source.id == BUCKET {
            let read = async { self.bucket_folder()?.read(id, self.table(|table| table.size(id)), range).await };
            let about_the_object = [ErrorKind::NotFound, ErrorKind::InvalidData, ErrorKind::UnexpectedEof];
            self.store_reads.watch(read, &about_the_object).await.map_err(|cause| {
                self.doubt_objects([id], cause.kind() == ErrorKind::InvalidData);
                cause.to_string()
            })
        } else if source.id == self.id {
            self.read_here(id, range).await
        } else {
            let bytes = range.end - range.start;
            Request::Read { id, range }.send(self, class, source, Vec::new(), bytes).await
        }
    }
}
