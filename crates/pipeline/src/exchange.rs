//! Carries assemblers' messages: between two workers of one view, each arrives once and in order.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_catalog::Worker;
use reqpath_platform::{Handler, NetError, Network, NodeId, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

const CALL_BYTES_TARGET: usize = 4 << 20;
const CALL_LIMIT: Duration = Duration::from_secs(1);
/// A call gets a millisecond more for each of these, as on a link of 80 Mbit/s.
const BYTES_PER_MILLISECOND_MIN: usize = 10_000;
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// A peer that answers but is not yet in our view may be loading hosts, so it gets longer than a silent one.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const REFUSAL_MAX: Duration = Duration::from_secs(4);

/// Followed by the messages themselves.
#[derive(Serialize, Deserialize)]
struct Header {
    view: u64,
    from: usize,
    first_number: u64,
    lengths: Vec<usize>,
}

#[derive(Default)]
pub(crate) struct Exchange {
    inbox: Mutex<Inbox>,
    /// Peers that a call is waiting for or has failed on, and when that becomes a complaint.
    overdue_at: Mutex<BTreeMap<NodeId, Instant>>,
}

#[derive(Default)]
struct Inbox {
    view: u64,
    next_numbers: Vec<u64>,
    messages: Vec<(usize, Bytes)>,
}

impl Exchange {
    /// Senders of the last view must have been stopped. With no members, nothing is received.
    pub fn enter_view(&self, view: u64, members: usize) {
        *self.inbox.lock() = Inbox { view, next_numbers: vec![0; members], messages: Vec::new() };
        self.overdue_at.lock().clear();
    }

    pub fn take_received(&self) -> Vec<(usize, Bytes)> {
        std::mem::take(&mut self.inbox.lock().messages)
    }

    pub fn cannot_reach(&self) -> Vec<NodeId> {
        self.overdue_at.lock().iter().filter(|&(_, &at)| at <= Instant::now()).map(|(&peer, _)| peer).collect()
    }

    pub async fn probe(network: &dyn Network, peer: &Worker, limit: Duration) -> bool {
        network.call(&peer.address, Service::Assemble, Vec::new(), limit).await.is_ok()
    }

    /// Delivers all that is queued for one peer, for as long as it takes.
    pub async fn send(
        &self,
        network: Arc<dyn Network>,
        (view, from): (u64, usize),
        peer: Worker,
        mut queue: mpsc::UnboundedReceiver<Bytes>,
    ) {
        let mut first_number = 0;
        while let Some(first) = queue.recv().await {
            let mut bytes = first.len();
            let mut parts = VecDeque::from([first]);
            while let Some(next) = (bytes < CALL_BYTES_TARGET).then(|| queue.try_recv().ok()).flatten() {
                bytes += next.len();
                parts.push_back(next);
            }
            let header = Header { view, from, first_number, lengths: parts.iter().map(Bytes::len).collect() };
            first_number += parts.len() as u64;
            parts.push_front(postcard::to_stdvec(&header).expect("a header serializes").into());
            let limit = CALL_LIMIT + Duration::from_millis((bytes / BYTES_PER_MILLISECOND_MIN) as u64);
            self.deliver(&*network, &peer, parts.into(), limit).await;
        }
    }

    async fn deliver(&self, network: &dyn Network, peer: &Worker, request: Vec<Bytes>, limit: Duration) {
        let began = Instant::now();
        while let Err(failure) = network.call(&peer.address, Service::Assemble, request.clone(), limit).await {
            let patience = if matches!(failure, NetError::Refused(_)) { REFUSAL_MAX } else { SILENCE_MAX };
            self.overdue_at.lock().insert(peer.node, began + patience);
            sleep(RETRY_AFTER).await;
        }
        self.overdue_at.lock().remove(&peer.node);
    }
}

#[async_trait]
impl Handler for Exchange {
    async fn handle(&self, request: Bytes) -> Result<Bytes, String> {
        let is_probe = request.is_empty();
        if is_probe {
            return Ok(Bytes::new());
        }
        let (header, mut rest) = postcard::take_from_bytes::<Header>(&request).map_err(|cause| cause.to_string())?;
        let inbox = &mut *self.inbox.lock();
        let next_number = inbox.next_numbers.get_mut(header.from).filter(|_| inbox.view == header.view);
        let next_number = next_number.ok_or("not in that view")?;
        for (number, length) in (header.first_number..).zip(header.lengths) {
            let message = rest.split_off(..length).ok_or("a message is cut short")?;
            if number == *next_number {
                inbox.messages.push((header.from, request.slice_ref(message)));
                *next_number += 1;
            }
        }
        Ok(Bytes::new())
    }
}
