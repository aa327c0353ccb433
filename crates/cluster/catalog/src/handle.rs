//! A node's way to its copy of the catalog.

use std::time::Duration;

use async_trait::async_trait;
use reqpath_blobs::{BlobCommand, BlobTable, Peer, Registry};
use reqpath_consensus::{Replica, Unavailable};
use reqpath_platform::NodeId;
use reqpath_records::SECOND_NS;
use tokio::sync::watch;

use crate::{Command, Controller, DraftStatus, Join, LEVEL, Rejection, Reply, State};

const CONTROL_INTERVAL: Duration = Duration::from_millis(50);
/// After cluster time leaps, every agent seems that late until it has had an answer and shipped its next batch,
/// which is pushed back until linking has leapt too. One that waits over 2 s for that is late by any clock.
const LEAP_SETTLES_IN: Duration = Duration::from_millis(2500);
/// The status must be answered within 4 s.
const LEAPS_SETTLE_IN: Duration = Duration::from_secs(3);
/// Heartbeats add entries all the time, and an election is over by then.
const STALE_AFTER_NS: i64 = 3 * SECOND_NS;
/// Linking this far behind is close to making traces late.
const BEHIND_NS: i64 = 2 * SECOND_NS;

/// Has all of [`Replica`]'s methods too: `read`, `barrier`, `now_ns` and the rest.
#[derive(Clone)]
pub struct Catalog {
    replica: Replica<State>,
    /// Why the node is kept from work, while it is.
    pub(crate) store_check: watch::Sender<Result<(), String>>,
}

#[derive(Debug, thiserror::Error)]
pub enum ProposeError {
    /// The command may or may not take effect.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

impl Catalog {
    pub fn new(replica: Replica<State>) -> Self {
        Catalog { replica, store_check: watch::Sender::new(Ok(())) }
    }

    pub async fn propose(&self, command: Command) -> Result<Reply, ProposeError> {
        Ok(self.replica.propose(command).await??)
    }

    /// Says why this node's copy is out of date. Its own requests can go through while no entry reaches it.
    pub fn staleness(&self) -> Option<String> {
        let age_ns = self.now_ns() - self.applied().borrow().time_ns;
        let cause = || self.readiness().err().unwrap_or("the catalog's changes do not reach it".into());
        (age_ns > STALE_AFTER_NS).then(cause)
    }

    /// Says why the cluster goes on without this node, though its commands may still be committed.
    pub fn exclusion(&self) -> Option<String> {
        let id = self.id();
        let missed = || self.read(|state| state.roster.parted_from(id, state.now).first().copied());
        self.staleness()
            .or_else(|| Some(format!("it cannot reach node {}, so its answers would be partial", missed()?)))
    }

    /// Joining lifts a node's bar, and a leader of the earlier release would give it a lease at once. So a new bar goes with
    /// it.
    pub async fn join(&self, join: Join) -> Result<Reply, ProposeError> {
        let bar = self.read(|state| state.bar_for_newcomer(join.node));
        let barring = async { self.propose(Command::Decide(bar?)).await.ok() };
        tokio::join!(biased; self.propose(Command::Join(join)), barring).0
    }

    /// Runs the controller while this node leads, and commits its decisions.
    pub async fn keep_control(self) {
        let (mut controller, mut applied) = (Controller::on(self.id()), self.applied());
        loop {
            // Such a leader would give a node of either release a lease at its next look, so the bar must come sooner.
            match self.is_led_by_earlier_release() {
                true => drop(applied.changed().await),
                false => tokio::time::sleep(CONTROL_INTERVAL).await,
            }
            let decision = if self.leader() == Some(self.id()) {
                self.read(|state| controller.decide(state))
            } else {
                controller = Controller::on(self.id());
                self.is_led_by_earlier_release().then(|| self.read(Controller::keep_releases_apart)).flatten()
            };
            if let Some(decision) = decision {
                // If it fails, the next look finds the same need.
                let _ = self.propose(Command::Decide(decision)).await;
            }
        }
    }

    fn is_led_by_earlier_release(&self) -> bool {
        self.leader().is_some_and(|leader| self.read(|state| state.level_of(leader)) < LEVEL)
    }

    pub async fn draft_status(&self) -> Result<DraftStatus, Unavailable> {
        self.replica.barrier().await?;
        // A leap may begin on this node, and reach the others during the first wait.
        let limit = tokio::time::Instant::now() + LEAPS_SETTLE_IN;
        for _ in 0..2 {
            let Some(leapt_at) = self.time_leapt_at().filter(|at| at.elapsed() < LEAP_SETTLES_IN) else { break };
            tokio::time::sleep_until(limit.min(leapt_at + LEAP_SETTLES_IN)).await;
            self.replica.barrier().await?;
        }
        let (members, leader, ahead_ns) = (self.members(), self.leader(), self.ahead_ns());
        let mut draft = self.read(|state| state.draft_status(&members, leader, ahead_ns));
        draft.status.nodes.iter_mut().for_each(|node| node.needs_upgrade = self.is_left_behind(NodeId(node.id)));
        Ok(draft)
    }
}

impl std::ops::Deref for Catalog {
    type Target = Replica<State>;

    fn deref(&self) -> &Replica<State> {
        &self.replica
    }
}

#[async_trait]
impl Registry for Catalog {
    fn node_id(&self) -> NodeId {
        self.id()
    }

    fn with_table(&self, read: &mut dyn FnMut(&BlobTable)) {
        self.read(|state| read(&state.blobs));
    }

    async fn barrier(&self) -> Result<(), String> {
        self.replica.barrier().await.map_err(|cause| cause.to_string())
    }

    async fn propose(&self, command: BlobCommand) -> Result<(), String> {
        Catalog::propose(self, Command::Blobs(command)).await.map(drop).map_err(|cause| cause.to_string())
    }

    fn peers(&self) -> Vec<Peer> {
        let (members, own) = (self.members(), self.id());
        self.read(|state| {
            let (mut peers, missed) = (state.peers(&members), state.roster.parted_from(own, state.now));
            // Otherwise each blob would wait for its copy in a site that is up, and out of this node's reach.
            let is_parted = |id| missed.contains(&id) || state.roster.parted_from(id, state.now).contains(&own);
            peers.iter_mut().for_each(|peer| peer.up &= !is_parted(peer.id));
            peers
        })
    }

    fn are_enough_copies(&self, copies: &[NodeId]) -> bool {
        self.read(|state| state.are_enough_copies(copies))
    }

    fn copies_that_fit(&self) -> usize {
        let members = self.members();
        self.read(|state| state.copies_that_fit(&members))
    }

    fn is_restored(&self) -> bool {
        self.read(State::is_restored)
    }

    fn is_store_shared(&self) -> bool {
        self.awaited_by_store().is_empty()
    }

    fn is_behind(&self) -> bool {
        self.now_ns() - self.read(|state| state.roster.linked_ns()) > BEHIND_NS
    }
}
