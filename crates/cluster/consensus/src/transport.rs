//! Carries openraft's messages.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse, VoteRequest,
    VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use reqpath_platform::NodeId;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::Unavailable;
use crate::messages::{RaftRequest, Rejection, Request, SnapshotPiece};
use crate::node::Node;
use crate::relay::take_out_commands;
use crate::types::{LogId, MemberInfo, Snapshot, Types, Vote};

const ANSWER_LIMIT: Duration = Duration::from_millis(700);
const DIRECT_FOR: Duration = Duration::from_secs(10);
const PIECE_BYTES: usize = 1 << 20;
/// The answer to a snapshot's last piece waits for it to be decoded and written.
const INSTALL_LIMIT: Duration = Duration::from_secs(5);

type Appended = Result<Option<LogId>, Rejection>;

pub(crate) struct Peers(pub Arc<Node>);

pub(crate) struct Peer {
    node: Arc<Node>,
    id: NodeId,
    member_info: MemberInfo,
    /// Its relay has failed, so until then it is sent entries whole.
    direct_until: Instant,
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, id: NodeId, member_info: &MemberInfo) -> Peer {
        Peer { node: self.0.clone(), id, member_info: member_info.clone(), direct_until: Instant::now() }
    }
}

impl Peer {
    async fn ask<T: DeserializeOwned>(&self, request: RaftRequest, limit: Duration) -> Result<T, Unreachable<Types>> {
        let address = self.node.address_of(self.id, &self.member_info);
        let answer = self.node.ask(&address, Some(self.id), Request::Raft(request), limit).await;
        answer.map_err(|cause| Unreachable::new(&cause))
    }

    async fn append_by_relay(&mut self, whole: &AppendEntriesRequest<Types>) -> Option<Appended> {
        let is_worth_it = !whole.entries.is_empty() && self.direct_until <= Instant::now();
        let relay = is_worth_it.then(|| self.node.relay_for(self.id))??;
        let (mut request, address) = (whole.clone(), self.node.address_of(self.id, &self.member_info));
        take_out_commands(&mut request).then_some(())?;
        let answer = self.node.ask(&address, Some(self.id), Request::Relayed(request, relay), ANSWER_LIMIT).await;
        answer.inspect_err(|_| self.direct_until = Instant::now() + DIRECT_FOR).ok()
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: Snapshot,
    ) -> Result<SnapshotResponse<Types>, Unreachable<Types>> {
        let (transfer, total_bytes) = (self.node.platform.machine.random(), snapshot.snapshot.len());
        let mut answer = None;
        for offset in (0..total_bytes).step_by(PIECE_BYTES) {
            let bytes = snapshot.snapshot.slice(offset..total_bytes.min(offset + PIECE_BYTES));
            let piece = SnapshotPiece { vote, meta: snapshot.meta.clone(), transfer, offset, total_bytes, bytes };
            answer = self.ask(RaftRequest::Snapshot(piece), INSTALL_LIMIT).await?;
        }
        answer.ok_or_else(|| Unreachable::new(&Unavailable::because("the snapshot was not installed")))
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let appended = match self.append_by_relay(&request).await {
            Some(appended) => appended,
            None => self.ask(RaftRequest::Append(request), ANSWER_LIMIT).await?,
        };
        Ok(appended.map_err(Rejection::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.ask(RaftRequest::Vote(request), ANSWER_LIMIT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.ask(RaftRequest::PreVote(request), ANSWER_LIMIT).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.ask(RaftRequest::Transfer(request), ANSWER_LIMIT).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            answer = self.send_snapshot(vote, snapshot) => Ok(answer?),
        }
    }
}

#[derive(Default)]
pub(crate) struct IncomingSnapshot {
    transfer: u64,
    bytes: Vec<u8>,
}

impl IncomingSnapshot {
    /// Gives the snapshot once it is whole.
    pub fn add(&mut self, piece: SnapshotPiece) -> Result<Option<(Vote, Snapshot)>, Unavailable> {
        if piece.offset == 0 {
            *self = Self { transfer: piece.transfer, bytes: Vec::new() };
        }
        if (piece.transfer, piece.offset) != (self.transfer, self.bytes.len()) {
            return Err(Unavailable::because("a newer transfer of a snapshot has begun"));
        }
        self.bytes.extend_from_slice(&piece.bytes);
        let whole = (self.bytes.len() == piece.total_bytes).then(|| std::mem::take(&mut self.bytes));
        Ok(whole.map(|bytes| (piece.vote, Snapshot { meta: piece.meta, snapshot: bytes.into() })))
    }
}
