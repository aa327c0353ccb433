//! What one node asks of another's disk.

use std::ops::Range;
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use bytes::Bytes;
use reqpath_platform::{Class, Handler, NodeId, Service, tagged};
use serde::{Deserialize, Serialize};

use crate::ask::time_limit;
use crate::format::BlobFile;
use crate::local_store::Claim;
use crate::node::Node;
use crate::put::PUSH_BYTES_MAX;
use crate::series::NOT_REBUILT;
use crate::{BlobId, Peer};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The blob's file follows.
    Store {
        id: BlobId,
        #[serde(default)]
        claim: Claim,
    },
    /// Read the blob from its writer, piece by piece, and store it.
    Pull {
        id: BlobId,
        bytes: u64,
        class: Class,
        #[serde(default)]
        claim: Claim,
    },
    /// Its changes from blobs that the node holds follow. From feature level 5.
    Rebuild {
        id: BlobId,
        bytes: u64,
        claim: Claim,
    },
    Read {
        id: BlobId,
        range: Range<u64>,
    },
}

impl Request {
    /// `bytes` is how much data the request makes the peer move.
    pub async fn send(
        self,
        node: &Node,
        class: Class,
        peer: &Peer,
        payload: Vec<Bytes>,
        bytes: u64,
    ) -> Result<Bytes, String> {
        let head = tagged::encode(&(peer.id, self));
        let parts = [head.into()].into_iter().chain(payload).collect();
        let answer =
            node.platform.network.call_as(class, &peer.address, Service::Blobs, parts, time_limit(bytes)).await;
        answer.map_err(|cause| cause.to_string())
    }
}

/// Weak, because the node holds the network that holds this.
pub(crate) struct Server(pub Weak<Node>);

#[async_trait]
impl Handler for Server {
    async fn handle(&self, message: Bytes) -> Result<Bytes, String> {
        let node: Arc<Node> = self.0.upgrade().ok_or("the node is stopping")?;
        let ((addressee, request), payload): ((NodeId, _), _) =
            tagged::take(&message).map_err(|cause| format!("unreadable request: {cause}"))?;
        // A node that replaced another at its address must not let one disk count as two copies.
        if addressee != node.id {
            return Err(format!("this is node {}, not {addressee}", node.id));
        }
        match request {
            Request::Store { id, claim } => {
                let file = BlobFile::parse(id, &message.slice_ref(payload)).ok_or("the blob arrived damaged")?;
                node.store_here(&file, claim).await?;
                node.cache.lock().add(id, file.data);
            }
            Request::Pull { id, bytes, class, claim } => {
                let turn = tokio::time::timeout(time_limit(bytes), node.pulls.acquire()).await;
                let _turn = turn.map_err(|_| "too many large blobs wait to be copied")?;
                node.copy_here(class, claim, id, bytes).await?;
            }
            Request::Rebuild { id, bytes, claim } => {
                let file = node.rebuild(id, bytes, message.slice_ref(payload)).await.ok_or(NOT_REBUILT)?;
                node.store_here(&file, claim).await?;
                if bytes <= PUSH_BYTES_MAX {
                    node.cache.lock().add(id, file.data);
                }
            }
            Request::Read { id, range } => return node.read_here(id, range).await,
        }
        Ok(Bytes::new())
    }
}
