//! Carries assemblers' messages: between two workers of one view, each arrives once and in order.

mod flow;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use reqpath_catalog::Worker;
use reqpath_platform::{Handler, NetError, Network, NodeId, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use flow::Flow;

/// Past this the assembler is given no new fragments.
const UNSENT_BYTES_MAX: usize = 32 << 20;
/// A call gets a millisecond more for each of these, as on a link of 80 Mbit/s.
const BYTES_PER_MILLISECOND_MIN: usize = 10_000;
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// A peer that answers but is not yet in our view may be loading hosts, so it gets longer than a silent one.
const REFUSAL_MAX: Duration = Duration::from_secs(4);

/// Followed by the pieces themselves.
#[derive(Serialize, Deserialize)]
struct Header {
    view: u64,
    from: usize,
    /// A node with an empty disk takes over an address, while the view may still name the one that had it.
    to: NodeId,
    first_number: u64,
    /// Each piece's length, and whether it ends a message.
    pieces: Vec<(usize, bool)>,
}

#[derive(Default)]
pub(crate) struct Exchange {
    inbox: Mutex<Inbox>,
    unsent_bytes: AtomicUsize,
    /// Peers that a call is waiting for or has failed on, and when that becomes a complaint.
    overdue_at: Mutex<BTreeMap<NodeId, Instant>>,
    /// It outlasts views, as congestion does.
    flows: Mutex<BTreeMap<NodeId, Flow>>,
}

#[derive(Default)]
struct Inbox {
    node: NodeId,
    view: u64,
    peers: Vec<Incoming>,
    messages: Vec<(usize, Bytes)>,
}

#[derive(Clone, Default)]
struct Incoming {
    next_number: u64,
    partial: Vec<u8>,
}

impl Exchange {
    /// Senders of the last view must have been stopped. With no members, nothing is received.
    pub fn enter_view(&self, node: NodeId, view: u64, members: usize) {
        *self.inbox.lock() = Inbox { node, view, peers: vec![Incoming::default(); members], messages: Vec::new() };
        self.overdue_at.lock().clear();
        self.unsent_bytes.store(0, Relaxed);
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
        let (mut first_number, mut unsent) = (0, VecDeque::new());
        loop {
            if unsent.is_empty() {
                let Some(message) = queue.recv().await else { return };
                unsent.push_back(message);
            }
            unsent.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            let (mut parts, pieces): (Vec<Bytes>, Vec<_>) =
                take_pieces(&mut unsent, self.flow(&peer).call_bytes).into_iter().unzip();
            let bytes: usize = parts.iter().map(Bytes::len).sum();
            let header = Header { view, from, to: peer.node, first_number, pieces };
            first_number += parts.len() as u64;
            parts.insert(0, postcard::to_stdvec(&header).expect("a header serializes").into());
            self.deliver(&*network, &peer, parts, bytes).await;
            self.unsent_bytes.fetch_sub(bytes, Relaxed);
        }
    }

    pub fn post(&self, queue: &mpsc::UnboundedSender<Bytes>, message: Bytes) {
        self.unsent_bytes.fetch_add(message.len(), Relaxed);
        queue.send(message).expect("senders run as long as their view");
    }

    pub fn is_backed_up(&self) -> bool {
        self.unsent_bytes.load(Relaxed) > UNSENT_BYTES_MAX
    }

    fn flow(&self, peer: &Worker) -> Flow {
        *self.flows.lock().entry(peer.node).or_default()
    }

    async fn deliver(&self, network: &dyn Network, peer: &Worker, request: Vec<Bytes>, bytes: usize) {
        let (began, patience) = (Instant::now(), self.flow(peer).patience());
        let limit = patience + Duration::from_millis((bytes / BYTES_PER_MILLISECOND_MIN) as u64);
        let mut sent = began;
        while let Err(failure) = network.call(&peer.address, Service::Assemble, request.clone(), limit).await {
            let patience = if matches!(failure, NetError::Refused(_)) { patience.max(REFUSAL_MAX) } else { patience };
            self.overdue_at.lock().insert(peer.node, began + patience);
            sleep(RETRY_AFTER).await;
            sent = Instant::now();
        }
        self.flows.lock().entry(peer.node).or_default().answered(bytes, sent.elapsed(), Instant::now());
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
        let is_ours = (header.to, header.view) == (inbox.node, inbox.view);
        let peer = inbox.peers.get_mut(header.from).filter(|_| is_ours).ok_or("not in that view")?;
        for (number, (length, ends_message)) in (header.first_number..).zip(header.pieces) {
            let piece = rest.split_off(..length).ok_or("a piece is cut short")?;
            if number != peer.next_number {
                continue;
            }
            peer.next_number += 1;
            if ends_message && peer.partial.is_empty() {
                inbox.messages.push((header.from, request.slice_ref(piece)));
                continue;
            }
            peer.partial.extend_from_slice(piece);
            if ends_message {
                inbox.messages.push((header.from, std::mem::take(&mut peer.partial).into()));
            }
        }
        Ok(Bytes::new())
    }
}

/// One call's worth from the front, cutting a message that does not fit: after a change of view one can be far larger
/// than the network takes.
fn take_pieces(unsent: &mut VecDeque<Bytes>, mut room: usize) -> Vec<(Bytes, (usize, bool))> {
    let mut pieces = Vec::new();
    while let Some(message) = unsent.front_mut().filter(|_| room > 0) {
        let piece = message.split_to(message.len().min(room));
        let (length, ends_message) = (piece.len(), unsent.pop_front_if(|rest| rest.is_empty()).is_some());
        room -= length;
        pieces.push((piece, (length, ends_message)));
    }
    pieces
}
