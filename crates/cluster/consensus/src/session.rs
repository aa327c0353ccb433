//! A running Raft instance, held to its node's floor.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{ChangeMembers, EntryPayload, Precondition, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use reqpath_platform::NodeId;
use tokio::time::{Instant, sleep};

use crate::Unavailable;
use crate::last_seen::LastSeen;
use crate::messages::{Floor, RaftRequest, Rejection, encode};
use crate::node::{End, Node, RETRY_PAUSE};
use crate::state::Image;
use crate::steward::Steward;
use crate::storage::Record;
use crate::takeover::follows_override;
use crate::transport::{IncomingSnapshot, Peers};
use crate::types::{Entry, Identity, LogId, MemberInfo, Membership, Raft, Types, Vote};
use crate::voters::{settled_voters, voters_for};

pub(crate) const SURVEY_PAUSE: Duration = Duration::from_millis(500);
/// Long enough for the others to hold an election of their own, if a hand-over fails.
const STAY_ASIDE_FOR: Duration = Duration::from_secs(3);

pub(crate) struct Session {
    pub raft: Raft,
    pub identity: Identity,
    pub has_recovered: AtomicBool,
    /// Held while the membership changes, which it can only do one step at a time.
    pub changing: tokio::sync::Mutex<()>,
    log_floor: Mutex<Option<LogId>>,
    incoming: Mutex<IncomingSnapshot>,
    stepped_aside: Mutex<Option<Instant>>,
}

fn raft_config() -> openraft::Config {
    openraft::Config {
        // A follower waits out the longest timeout as the leader's lease and then a random one: 0.8 to 1 s in all.
        election_timeout_min: 300,
        election_timeout_max: 500,
        heartbeat_interval: 100,
        heartbeat_min_interval: Some(50),
        enable_pre_vote: Some(true),
        // A leader that can send but not hear falls silent, so that the others can replace it.
        quorum_loss_probe_interval: Some(1500),
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 300,
        backoff: Some("100ms".into()),
        ..Default::default()
    }
}

impl Node {
    pub async fn recover_and_serve(self: &Arc<Self>, identity: Identity, last_seen: Option<LastSeen>) -> End {
        let session = match self.recover(identity).await {
            Ok(session) => session,
            Err(end) => return end,
        };
        last_seen.into_iter().for_each(|seen| self.measure_outage(seen));
        let mut steward = Steward::default();
        loop {
            if let Err(end) = self.look_around(&session, &mut steward).await {
                return end;
            }
            sleep(if self.has_served.load(Relaxed) { SURVEY_PAUSE } else { RETRY_PAUSE }).await;
        }
    }

    /// Voters ask every member, so that each knows whom it could serve as a leader. Learners ask only the voters,
    /// while any answers.
    async fn look_around(self: &Arc<Self>, session: &Arc<Session>, steward: &mut Steward) -> Result<(), End> {
        session.check_running()?;
        session.allow_campaigns_if_safe(self);
        let membership = session.membership();
        let voters: Vec<_> = membership.voter_ids().collect();
        let asks_all = voters.contains(&session.identity.id) || self.reaches_no_voter(&voters);
        let asked = membership.nodes().filter(|(id, _)| asks_all || voters.contains(id));
        let mut survey =
            self.survey(asked.map(|(id, member_info)| self.address_of(*id, member_info)).collect(), false).await;
        if survey.says_removed() {
            return Err(if self.was_taken_for_dead(&survey, &voters) { End::Abandoned } else { End::Removed });
        }
        self.round_trips.lock().clone_from(&survey.round_trips);
        self.review_detour(&mut survey, false).await;
        if membership.get_node(&session.identity.id).is_none() && !session.raft.is_leader() {
            self.wait_because("it is being removed");
        } else if !self.has_served.load(Relaxed)
            && let Err(reason) = self.check_seated(session.identity.id, &membership)
        {
            self.wait_because(reason);
        } else {
            self.machine.clock().settle(&voters);
            self.open_for_service();
        }
        if let Some(member_info) = membership.get_node(&session.identity.id) {
            self.reclaim_address(member_info).await;
        }
        if session.raft.is_leader() {
            self.call_absent_founders(&membership);
        }
        if self.machine.is_snapshot_due() {
            drop(session.raft.trigger().snapshot().await);
        }
        steward.tend(self, session, membership, &survey).await;
        Ok(())
    }

    fn reaches_no_voter(&self, voters: &[NodeId]) -> bool {
        self.has_served.load(Relaxed) && !voters.iter().any(|voter| self.round_trips.lock().contains_key(voter))
    }

    /// Proof that the founding is over: `founders` grows with the cluster, and may name more nodes than that needed.
    pub fn has_commands(&self) -> bool {
        let is_normal = |entry: &Entry| matches!(entry.payload, EntryPayload::Normal(_));
        self.machine.read(|image| image.bookkeeping.applied.index > 0)
            || self.log.read(|log| log.entries.values().any(is_normal))
    }

    /// Commands wait for the founders, so that none is ever acknowledged by fewer voters than were asked for. And a
    /// node waits to inherit its predecessor's vote, so that once it is ready the cluster can lose another.
    fn check_seated(&self, id: NodeId, surveyed: &Membership) -> Result<(), &'static str> {
        let (applied, voters_most, last) = self.machine.read(|Image { bookkeeping, .. }| {
            (bookkeeping.membership.clone(), bookkeeping.voters_most, bookkeeping.last)
        });
        let has_predecessor =
            applied.nodes().any(|(other, member_info)| *other != id && member_info.address == self.config.address);
        let is_vote_due = !applied.voter_ids().any(|voter| voter == id)
            && settled_voters(&applied) < voters_for(applied.nodes().count());
        if voters_most < self.config.voters_at_founding() && !self.has_commands() && !follows_override(last) {
            Err("it waits for the other founders to join")
        } else if applied != *surveyed || applied.get_joint_config().len() > 1 || has_predecessor || is_vote_due {
            Err("it waits for the voters to be changed")
        } else {
            Ok(())
        }
    }

    /// Whether the last survey found enough voters to commit anything.
    pub fn check_quorum(&self) -> Result<(), String> {
        let membership = self.session().map_err(|cause| cause.0)?.membership();
        let (leader, has_detour) = (*self.leader.borrow(), self.detour.lock().is_some());
        let is_reached = |id: &NodeId| self.round_trips.lock().contains_key(id) || has_detour && leader == Some(*id);
        let missing = membership.voter_ids().filter(|id| !is_reached(id));
        let missing: Vec<_> =
            missing.filter_map(|id| Some(format!("node {id} ({})", membership.get_node(&id)?.address))).collect();
        if 2 * missing.len() >= membership.voter_ids().count() {
            return Err(format!("it reaches no majority of the voters; it misses {}", missing.join(", ")));
        }
        leader.filter(is_reached).map(drop).ok_or_else(|| "it reaches no leader".into())
    }

    fn open_for_service(&self) {
        self.has_served.store(true, Relaxed);
        self.readiness.send_if_modified(|readiness| std::mem::replace(readiness, Ok(())).is_err());
    }

    /// Starts Raft on this floor. If it runs already, its vote is high enough, and only the log's floor is replaced.
    pub async fn stand_on(self: &Arc<Self>, identity: Identity, floor: Floor) -> Result<Arc<Session>, End> {
        let session = match self.session() {
            Ok(session) => session,
            Err(_) => self.start_session(identity, floor).await?,
        };
        *session.log_floor.lock() = floor.log;
        session.allow_campaigns_if_safe(self);
        Ok(session)
    }

    async fn start_session(self: &Arc<Self>, identity: Identity, floor: Floor) -> Result<Arc<Session>, End> {
        let leaders = [floor.vote.map(|vote| vote.leader_id), floor.log.map(|last| last.leader_id)];
        // Never committed: a committed vote in its own name would make a node the leader that it once was.
        let adopted = leaders.into_iter().flatten().max().map(|leader_id| Vote { leader_id, committed: false });
        let own = self.log.read(|log| log.vote);
        self.wait_because("it is writing to its disk");
        self.log.write(if adopted > own { adopted } else { own }.map(Record::Vote)).await;
        let raft =
            Raft::new(identity.id, raft_config().into(), Peers(self.clone()), self.log.clone(), self.machine.clone());
        let session = Arc::new(Session {
            raft: raft.await.map_err(|cause| End::Failed(cause.to_string()))?,
            identity,
            has_recovered: AtomicBool::new(false),
            changing: Default::default(),
            log_floor: Mutex::new(floor.log),
            stepped_aside: Mutex::default(),
            incoming: Mutex::default(),
        });
        self.note_address(identity, &self.config.address);
        self.spawn(self.clone().follow_leaders(session.raft.clone()));
        Ok(self.session.lock().insert(session).clone())
    }

    async fn follow_leaders(self: Arc<Self>, raft: Raft) {
        let mut metrics = raft.server_metrics();
        drop(raft);
        loop {
            let leader = metrics.borrow_watched().current_leader;
            let has_changed = self.leader.send_if_modified(|known| std::mem::replace(known, leader) != leader);
            if let Some(leader) = leader.filter(|_| has_changed) {
                tracing::info!(%leader, "the catalog has a leader");
                self.note_succession();
            }
            if metrics.changed().await.is_err() {
                return;
            }
        }
    }

    pub async fn end_session(&self) {
        let session = self.session.lock().take();
        if let Some(session) = session {
            drop(session.raft.shutdown().await);
        }
        self.leader.send_replace(None);
    }
}

impl Session {
    /// Raft stops for good at an entry or a snapshot that this release cannot read.
    pub fn check_running(&self) -> Result<(), End> {
        let running = self.raft.metrics().borrow_watched().running_state.clone();
        running.map_err(|cause| End::Failed(cause.to_string()))
    }

    pub fn membership(&self) -> Membership {
        Membership::clone(&self.raft.metrics().borrow_watched().membership_config)
    }

    /// Fails if the membership is no longer the one that the change was planned on. Returns the new one.
    pub async fn change(
        &self,
        from: &Membership,
        change: ChangeMembers<NodeId, MemberInfo>,
    ) -> Result<Membership, Unavailable> {
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *from.log_id() };
        let changed = self.raft.change_membership_if(change, true, [unchanged]).await.map_err(Unavailable::because)?;
        Ok(Membership::new(Some(changed.log_id), changed.membership.unwrap_or_default()))
    }

    /// Confirms with a majority that this node still leads.
    pub async fn read_index(&self) -> Result<u64, Unavailable> {
        let linearizer = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.map_err(Unavailable::because)?;
        Ok(linearizer.read_log_id().index())
    }

    /// A hand-over over a bad link can fail, and this node must not win the election that then follows.
    pub async fn step_aside(&self, node: &Node, successor: NodeId) {
        *self.stepped_aside.lock() = Some(Instant::now());
        self.allow_campaigns_if_safe(node);
        drop(self.raft.trigger().transfer_leader(successor).await);
    }

    fn allow_campaigns_if_safe(&self, node: &Node) {
        let stays_aside = self.stepped_aside.lock().is_some_and(|at| at.elapsed() < STAY_ASIDE_FOR);
        let is_safe = !stays_aside && self.check_floor(node.log.read(|log| log.last())).is_ok();
        if self.raft.runtime_config().is_elect_enabled() != is_safe {
            self.raft.runtime_config().elect(is_safe);
        }
    }

    fn check_floor(&self, candidate: Option<LogId>) -> Result<(), Unavailable> {
        if self.has_recovered.load(Relaxed) || candidate >= *self.log_floor.lock() {
            return Ok(());
        }
        Err(Unavailable::because("the candidate's log may lack acknowledged entries"))
    }

    fn checked(&self, request: VoteRequest<Types>) -> Result<VoteRequest<Types>, Unavailable> {
        self.check_floor(request.last_log_id).map(|()| request)
    }

    pub async fn answer(&self, node: &Node, request: RaftRequest) -> Result<Bytes, Unavailable> {
        let answer = match request {
            RaftRequest::Append(request) => {
                encoded(self.raft.append_entries(request).await.map(|appended| appended.map_err(Rejection::from)))
            }
            RaftRequest::PreVote(request) => encoded(self.raft.pre_vote(self.checked(request)?).await),
            RaftRequest::Vote(request) => encoded(self.raft.vote(self.checked(request)?).await),
            RaftRequest::Transfer(request) => {
                self.check_floor(node.log.read(|log| log.last()))?;
                encoded(self.raft.handle_transfer_leader(request).await)
            }
            RaftRequest::Snapshot(piece) => {
                let whole = self.incoming.lock().add(piece)?;
                match whole {
                    Some((vote, snapshot)) => encoded(self.raft.install_full_snapshot(vote, snapshot).await.map(Some)),
                    None => Ok(encode(&None::<()>)),
                }
            }
        };
        self.allow_campaigns_if_safe(node);
        answer
    }
}

fn encoded(answer: Result<impl serde::Serialize, impl std::fmt::Display>) -> Result<Bytes, Unavailable> {
    answer.map(|answer| encode(&answer)).map_err(Unavailable::because)
}
