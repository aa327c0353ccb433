//! Answers other replicas.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use reqpath_platform::{Handler, tagged};

use crate::Unavailable;
use crate::messages::{Envelope, RaftRequest, Request, encode};
use crate::node::Node;
use crate::runtime::Seeded;
use crate::takeover::Takeover;
use crate::types::Identity;

/// Bounds what callers from outside the cluster can make a node remember.
const ADDRESSES_MAX: usize = 4096;

pub(crate) struct Server(pub Arc<Node>);

#[async_trait::async_trait]
impl Handler for Server {
    async fn handle(&self, request: Bytes) -> Result<Bytes, String> {
        let envelope = tagged::decode(&request).map_err(|cause| format!("unreadable request: {cause}"))?;
        self.0.clone().answer(envelope).await.map_err(|refusal| refusal.0)
    }
}

impl Node {
    /// Boxed, because answering can involve asking, and asking oneself involves answering.
    pub fn answer(self: Arc<Self>, envelope: Envelope) -> BoxFuture<'static, Result<Bytes, Unavailable>> {
        Box::pin(Seeded::scope(self.platform.machine.random(), self.dispatch(envelope)))
    }

    async fn dispatch(self: Arc<Self>, envelope: Envelope) -> Result<Bytes, Unavailable> {
        let Envelope { from, from_address, to, request } = envelope;
        let own = self.identity();
        let colleague = from.filter(|from| own.is_some_and(|own| own.cluster == from.cluster));
        let is_removed = colleague.is_some_and(|from| self.machine.read(|image| image.bookkeeping.is_removed(from.id)));
        // A node without an identity notes its callers too: they show that a cluster already counts on its address.
        let caller = if own.is_some() { colleague } else { from };
        // A member that still answers where it was has not moved: the caller runs on a copy of its disk.
        if let Some(from) = caller.filter(|from| !self.round_trips.lock().contains_key(&from.id)) {
            self.note_address(from, &from_address);
        }
        let member = match colleague {
            _ if to.is_some() && to != own.map(|own| own.id) => Err("another node has this address now"),
            None => Err("this node belongs to another cluster, or to none yet"),
            Some(_) if is_removed => Err("the caller was removed from the cluster"),
            Some(member) => Ok(member),
        };
        Ok(match (request, member) {
            (Request::Standing { with_history }, _) => encode(&self.standing(with_history, is_removed)),
            (Request::Probe(_), _) => encode(&self.standing(false, is_removed)),
            (Request::ToLeader { envelope, limit }, _) => self.forward_to_leader(envelope, limit).await?,
            (Request::Admit { member_info, wanted, founders }, _) => {
                encode(&self.session()?.admit(&self, member_info, wanted, founders).await?)
            }
            (_, Err(refusal)) => return Err(Unavailable::because(refusal)),
            (Request::Refresh, Ok(member)) => encode(&self.session()?.refresh(&self, member, from_address).await?),
            (Request::Propose(commands), _) => encode(&self.write_as_leader(commands).await?),
            (Request::ReadIndex, _) => encode(&self.read_index().await.ok()),
            (Request::Remove(id), _) => encode(&self.session()?.remove(&self, id).await?),
            (Request::TakeOver { member_infos, term }, _) => {
                self.takeover.send_replace(Some(Takeover { member_infos, term }));
                encode(&())
            }
            (Request::Relayed(mut request, relay), _) => {
                self.fill_in_commands(&mut request, relay).await?;
                self.session()?.answer(&self, RaftRequest::Append(request)).await?
            }
            (Request::Commands(log_ids), _) => encode(&self.relay_commands(&log_ids).await?),
            (Request::Raft(request), _) => self.session()?.answer(&self, request).await?,
        })
    }

    pub fn note_address(&self, node: Identity, address: &str) {
        let mut addresses = self.addresses.lock();
        if addresses.len() < ADDRESSES_MAX && addresses.get(&node.id).is_none_or(|known| known != address) {
            addresses.insert(node.id, address.to_owned());
        }
    }
}
