//! The crate's public face.

use std::any::Any;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use reqpath_platform::{NodeId, Platform, tagged};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::founding::NotFounded;
use crate::messages::Request;
use crate::node::{Node, RETRY_PAUSE};
use crate::proposals::ANSWER_LIMIT;
use crate::state::{Applied, Kind, State};
use crate::takeover::NotOverridden;

const COMMAND_BYTES_MAX: usize = 8 << 20;
const OVERRIDE_LIMIT: Duration = Duration::from_secs(15);
const REMOVE_LIMIT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, Default)]
pub struct Config {
    /// Where the other nodes reach this one.
    pub address: String,
    /// The addresses of the nodes that the cluster starts with, in the same order on every node. They get the ids
    /// 1, 2, 3 and so on. A node that is not in the list joins through them. The first founder's list goes on with
    /// the nodes that were added later, since only they can tell it that its disk is from before they joined.
    pub founders: Vec<String>,
    /// Voters are spread over zones. A node that names none is taken to fail alone.
    pub zone: Option<String>,
    /// It votes, but passes the lead on as soon as it can.
    pub is_witness: bool,
    /// Drawn with the configuration. It becomes the upper half of the number of any cluster that is founded from that.
    pub origin: Option<u32>,
}

impl Config {
    pub(crate) fn origin_of(cluster: u64) -> u32 {
        (cluster >> 32) as u32
    }

    pub(crate) fn cluster_number(&self, random: u64) -> u64 {
        self.origin.map_or(random, |origin| u64::from(origin) << 32 | u64::from(random as u32))
    }

    pub(crate) fn voters_at_founding(&self) -> usize {
        self.founders.len().min(3)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    pub address: String,
    pub voter: bool,
}

/// What was asked may or may not have happened, and may still happen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

impl Unavailable {
    pub(crate) fn because(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

/// One node's copy of a replicated state. It runs until its process ends.
pub struct Replica<S> {
    node: Arc<Node>,
    state: PhantomData<fn() -> S>,
}

impl<S> Clone for Replica<S> {
    fn clone(&self) -> Self {
        Self { node: self.node.clone(), state: PhantomData }
    }
}

impl<S: State> Replica<S> {
    /// Returns at once, so that the caller can report [`readiness`](Self::readiness) and take an override while the
    /// replica joins or recovers. Until it is [`ready`](Self::ready), its id, members and state mean nothing.
    pub fn open(platform: Platform, config: Config) -> Self {
        Self { node: Node::open(platform, config, Kind::of::<S>()), state: PhantomData }
    }

    /// Opens a replica of a cluster that is yet to be founded, and waits until it is ready.
    pub async fn start(platform: Platform, config: Config) -> Self {
        let replica = Self::open(platform, config);
        replica.found_when_possible(|| true).await;
        replica.ready().await;
        replica
    }

    /// The order to found a cluster. Only the first founder obeys it, and only while every founder answers and is empty.
    pub async fn found(&self) -> Result<(), NotFounded> {
        self.node.order_founding(None).await
    }

    /// The same, from a [`snapshot`](Self::snapshot) of a cluster that is gone. `adapt` also gets its members' addresses.
    pub async fn restore(&self, snapshot: Bytes, adapt: impl FnOnce(&mut S, Vec<String>)) -> Result<(), NotFounded> {
        self.node.check_restoring()?;
        let image = self.node.machine.decode(snapshot).await;
        let mut image = image.map_err(|cause| NotFounded::NotYet(cause.to_string()))?;
        let members = self.node.former_members(&image).await;
        adapt((&mut *image.state as &mut dyn Any).downcast_mut().expect("it was made as an S"), members);
        self.node.order_founding(Some(image)).await
    }

    /// Obeys an order that was left for this node. It is spent before the founding, or when a cluster turns out to exist,
    /// and holds only if `spend` says so.
    pub async fn found_when_possible(&self, spend: impl FnOnce() -> bool) {
        while let Err(NotFounded::NotYet(_)) = self.node.check_founding() {
            sleep(RETRY_PAUSE).await;
        }
        let holds = spend();
        while holds && matches!(self.found().await, Err(NotFounded::NotYet(_))) {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The local state, which may lag, in a form that later releases can read.
    pub async fn snapshot(&self) -> Result<Bytes, Unavailable> {
        self.node.machine.encode_live().await.map_err(Unavailable::because)
    }

    /// Returns if an override takes this running node for dead. Its process must then start again, to join under a new id.
    pub async fn abandoned(&self) {
        drop(self.node.is_abandoned.subscribe().wait_for(|is_abandoned| *is_abandoned).await);
    }

    /// Waits until the id is final and the state includes all that was committed before this start.
    pub async fn ready(&self) {
        drop(self.node.readiness.subscribe().wait_for(Result::is_ok).await);
    }

    /// Says why the replica cannot serve, as far as it knows.
    pub fn readiness(&self) -> Result<(), String> {
        self.node.readiness.borrow().clone()?;
        self.node.log.trouble().map_or(Ok(()), Err)?;
        self.node.check_quorum()
    }

    pub fn id(&self) -> NodeId {
        self.node.identity().map(|identity| identity.id).unwrap_or_default()
    }

    /// A number that was drawn at the founding. An override keeps it.
    pub fn cluster(&self) -> u64 {
        self.node.identity().map_or(0, |identity| identity.cluster)
    }

    /// A member's [`State::LEVEL`], as of its last answer to this node.
    pub fn told_level(&self, member: NodeId) -> Option<u32> {
        self.node.levels.lock().get(&member).copied()
    }

    /// See [`Config::origin`].
    pub fn origin(&self) -> u32 {
        Config::origin_of(self.cluster())
    }

    /// Commits a command, and returns once this replica has applied it. Gives up after a second.
    pub async fn propose(&self, command: S::Command) -> Result<S::Reply, Unavailable> {
        let command = Bytes::from(tagged::encode_compressed(&command));
        let bytes = command.len();
        if bytes > COMMAND_BYTES_MAX {
            return Err(Unavailable(format!("a command of {bytes} bytes is over the limit of {COMMAND_BYTES_MAX}")));
        }
        let reply = self.once_applied(self.node.queues.commands.submit(command, bytes)).await?;
        tagged::decode(&reply).map_err(Unavailable::because)
    }

    /// Afterwards the local state includes all that was committed before the call. Gives up after a second.
    pub async fn barrier(&self) -> Result<(), Unavailable> {
        self.once_applied(async { Ok((self.node.queues.barriers.submit((), 0).await?, ())) }).await
    }

    async fn once_applied<T>(
        &self,
        ask: impl Future<Output = Result<(u64, T), Unavailable>>,
    ) -> Result<T, Unavailable> {
        let applied = timeout(ANSWER_LIMIT, async {
            self.ready().await;
            let (log_index, answer) = ask.await?;
            self.node.machine.wait_until_applied(log_index).await;
            Ok(answer)
        });
        let why_not = |_| Unavailable(self.readiness().err().unwrap_or("the catalog did not answer in time".into()));
        let answer = applied.await.map_err(why_not).flatten();
        self.node.requests_failed.fetch_add(answer.is_err().into(), Relaxed);
        answer
    }

    /// Looks at the local state, which may lag. Commands wait meanwhile, so be brief, and call no other method of the
    /// replica from inside.
    pub fn read<T>(&self, look: impl FnOnce(&S) -> T) -> T {
        self.node.machine.read(|image| look((&*image.state as &dyn Any).downcast_ref().expect("it was made as an S")))
    }

    pub fn applied(&self) -> watch::Receiver<Applied> {
        self.node.machine.applied()
    }

    /// Of the same moment as [`read`](Self::read) sees. See [`Applied::ahead_ns`].
    pub fn ahead_ns(&self) -> i64 {
        self.node.machine.read(|image| image.bookkeeping.applied.ahead_ns)
    }

    /// Cluster time. One voter's clock cannot move it, given three voters, and no clocks can turn it back.
    pub fn now_ns(&self) -> i64 {
        self.node.now_ns()
    }

    /// When cluster time last leapt ahead of this machine's monotonic clock.
    pub fn time_leapt_at(&self) -> Option<tokio::time::Instant> {
        self.now_ns();
        self.node.machine.clock().leapt_at()
    }

    /// Makes cluster time run on from here, if it has fallen short. The leader follows within a second.
    pub fn note_time_reached(&self, time_ns: i64) {
        self.node.machine.clock().note_reached(time_ns);
    }

    /// For a moment after a node returns with an empty disk, its old and new ids are both listed.
    pub fn members(&self) -> Vec<Member> {
        let membership = self.node.machine.read(|image| image.bookkeeping.membership.clone());
        let is_voter = |id| membership.voter_ids().any(|voter| voter == id);
        let member_infos = membership.nodes();
        member_infos
            .map(|(&id, member_info)| Member { id, address: member_info.address.clone(), voter: is_voter(id) })
            .collect()
    }

    pub fn was_removed(&self, id: NodeId) -> bool {
        self.node.machine.read(|image| image.bookkeeping.is_removed(id))
    }

    /// The last leader that this replica heard of.
    pub fn leader(&self) -> Option<NodeId> {
        *self.node.leader.borrow()
    }

    /// Proposals and barriers that ran out of time or found their queue full.
    pub fn requests_failed(&self) -> u64 {
        self.node.requests_failed.load(Relaxed)
    }

    /// Raft's term, which rises with each election.
    pub fn term(&self) -> u64 {
        self.node.log.read(|log| log.vote).map_or(0, |vote| vote.leader_id.term)
    }

    /// Removes a member for good. Refuses if the rest would have no working majority.
    pub async fn remove(&self, id: NodeId) -> Result<(), Unavailable> {
        let mut leaders = self.node.leader.subscribe();
        let asked = *leaders.borrow();
        let outcome = self.node.ask_leader(Request::Remove(id), REMOVE_LIMIT).await;
        // A removal takes two steps, and a leader that gives up its vote in the first may not get to the second.
        let is_successor = |leader: &Option<NodeId>| leader.is_some() && *leader != asked;
        if outcome.is_err() && timeout(ANSWER_LIMIT, leaders.wait_for(is_successor)).await.is_ok() {
            return self.node.ask_leader(Request::Remove(id), REMOVE_LIMIT).await;
        }
        outcome
    }

    /// The operator's override: removes every member that does not answer now, without their consent, and returns
    /// their ids. Whatever only they had is lost, and if they still run they may go on as a cluster of their own.
    /// Refuses at any sign of a working majority, and succeeds only once a leader serves.
    pub async fn abandon_missing(&self) -> Result<Vec<NodeId>, NotOverridden> {
        let given_up = self.node.spawn(self.node.clone().order_takeover()).await.map_err(Unavailable::because)??;
        let began = Instant::now();
        while let Err(cause) = self.barrier().await {
            if began.elapsed() > OVERRIDE_LIMIT {
                return Err(Unavailable(format!("the override was ordered, but no leader serves yet: {cause}")).into());
            }
            sleep(RETRY_PAUSE).await;
        }
        Ok(given_up)
    }

    /// Says whether this node would obey the override, and changes nothing.
    pub async fn check_override(&self) -> Result<(), NotOverridden> {
        self.node.spawn(self.node.clone().check_takeover()).await.map_err(Unavailable::because)?.map(drop)
    }
}
