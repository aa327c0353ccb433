//! Calls between nodes.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::tagged;

/// The largest request or answer.
pub const MESSAGE_BYTES_MAX: usize = 256 << 20;

/// Each service and class has its own connections, so that bulk data never delays a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    Consensus,
    Blobs,
    Assemble,
    Query,
    Reports,
    Fingerprints,
}

/// How urgent a call and its answer are. When a link is full, the classes that have bytes waiting share it by their
/// weights, so the urgent goes first and nothing starves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Class {
    /// Consensus and liveness.
    Control,
    /// What an agent's acknowledgement waits for.
    Acknowledgement,
    /// Traces that can still be in time, and queries.
    Live,
    /// Backlog, compaction and repair.
    Bulk,
}

impl Class {
    pub const ALL: [Class; 4] = [Class::Control, Class::Acknowledgement, Class::Live, Class::Bulk];

    pub fn weight(self) -> u32 {
        [64, 16, 4, 1][self as usize]
    }
}

impl Service {
    pub fn usual_class(self) -> Class {
        if self == Service::Consensus { Class::Control } else { Class::Live }
    }
}

pub(crate) fn check_size(parts: &[Bytes]) -> Result<(), String> {
    match parts.iter().map(Bytes::len).sum::<usize>() {
        0..=MESSAGE_BYTES_MAX => Ok(()),
        bytes => Err(format!("a message of {bytes} bytes is over the limit of {MESSAGE_BYTES_MAX}")),
    }
}

pub(crate) async fn dispatch(handler: Option<Arc<dyn Handler>>, request: Bytes) -> Result<Bytes, String> {
    let answer = handler.ok_or("it is still starting")?.handle(request).await?;
    check_size(std::slice::from_ref(&answer))?;
    Ok(answer)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetError {
    /// The request may or may not have been handled.
    #[error("no answer: {0}")]
    NoAnswer(String),
    #[error("the peer refused: {0}")]
    Refused(String),
}

impl NetError {
    pub(crate) fn timed_out(address: &str, limit: Duration) -> Self {
        Self::NoAnswer(format!("{address} was silent for {limit:?}"))
    }
}

#[async_trait]
pub trait Handler: Send + Sync + 'static {
    /// Calls are handled at once, in any order.
    async fn handle(&self, request: Bytes) -> Result<Bytes, String>;

    /// Otherwise a call runs to its end even if its caller gives up.
    fn is_cancellable(&self) -> bool {
        false
    }
}

#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Sends the parts as one request to the node that listens at `address`. Once the caller gives up, what is still
    /// unsent of the request and of its answer is dropped.
    async fn call_as(
        &self,
        class: Class,
        address: &str,
        service: Service,
        request: Vec<Bytes>,
        limit: Duration,
    ) -> Result<Bytes, NetError>;

    /// In the service's usual class.
    async fn call(
        &self,
        address: &str,
        service: Service,
        request: Vec<Bytes>,
        limit: Duration,
    ) -> Result<Bytes, NetError> {
        self.call_as(service.usual_class(), address, service, request, limit).await
    }

    /// Until a service has a handler, its calls are refused.
    fn serve(&self, service: Service, handler: Arc<dyn Handler>);
}

impl dyn Network {
    /// A call whose request and answer are [`tagged`].
    pub async fn ask<Request: Serialize + Sync, Answer: DeserializeOwned>(
        &self,
        address: &str,
        service: Service,
        request: &Request,
        limit: Duration,
    ) -> Result<Answer, NetError> {
        let request = tagged::encode(request);
        let answer = self.call(address, service, vec![request.into()], limit).await?;
        tagged::decode(&answer).map_err(|cause| NetError::Refused(format!("unreadable answer: {cause}")))
    }
}
