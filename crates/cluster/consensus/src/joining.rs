//! How a node with an empty disk gets an identity.
//!
//! It joins any cluster that it can find, under an id that was never used. If it finds none it waits, for that or for
//! the order to found one.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use openraft::{ChangeMembers, EntryPayload};
use reqpath_platform::NodeId;
use tokio::time::{sleep, sleep_until};

use crate::founding::AWAITS_ORDER;
use crate::messages::{Request, Standing};
use crate::node::{Node, RETRY_PAUSE};
use crate::session::Session;
use crate::storage::Record;
use crate::survey::Survey;
use crate::types::{Entry, Identity, LogId, MemberInfo, Membership, Vote};
use crate::{NotFounded, Unavailable};

const ADMIT_LIMIT: Duration = Duration::from_secs(2);
/// Beyond this many, asking all of them ten times a second keeps a new cluster from starting.
const ASKED_FOUNDERS_MAX: usize = 9;
/// A founder may know nothing of nodes that joined later. Their leader calls it several times within this time.
const LISTEN_FOR: Duration = Duration::from_millis(1200);

impl Node {
    pub async fn join(self: &Arc<Self>, loss: Option<String>) -> Identity {
        if let Some(loss) = &loss {
            tracing::warn!("{loss}; this node will join under a new id");
        }
        if self.config.founders.first() == Some(&self.config.address) {
            self.listen_for_members().await;
        }
        let member_info = MemberInfo { address: self.config.address.clone(), ticket: self.platform.machine.random() };
        loop {
            match self.find_identity(&member_info).await {
                Ok(identity) => return identity,
                Err(reason) => {
                    self.wait_because(loss.iter().fold(reason, |reason, loss| format!("{loss}, and {reason}")))
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub async fn listen_for_members(&self) {
        sleep_until(self.started + LISTEN_FOR).await;
    }

    /// The call alone tells an empty node there that the cluster exists, and where.
    pub fn call_absent_founders(self: &Arc<Self>, membership: &Membership) {
        let is_absent = |founder: &&String| membership.nodes().all(|(_, member_info)| member_info.address != **founder);
        for founder in self.founders.lock().iter().filter(is_absent) {
            let (node, founder, request) = (self.clone(), founder.clone(), Request::Standing { with_history: false });
            self.spawn(async move { drop(node.ask::<Standing>(&founder, None, request, ADMIT_LIMIT).await) });
        }
    }

    /// Whom to ask for the leader, if not all. Only a node that may found the cluster must hear from every founder.
    fn sample_of_founders(&self) -> Option<BTreeSet<String>> {
        let founders = &self.config.founders;
        if founders.len() <= ASKED_FOUNDERS_MAX || founders[0] == self.config.address || self.founding.lock().is_some()
        {
            return None;
        }
        // Each new one costs a handshake, so they change slowly.
        let turn = founders.iter().position(|it| *it == self.config.address).unwrap_or(0)
            + self.started.elapsed().as_secs() as usize;
        let callers = self.addresses.lock().values().take(2).cloned().collect::<Vec<_>>();
        Some(
            [0, turn, turn + founders.len() / 2]
                .map(|at| founders[at % founders.len()].clone())
                .into_iter()
                .chain(callers)
                .collect(),
        )
    }

    async fn find_identity(self: &Arc<Self>, member_info: &MemberInfo) -> Result<Identity, String> {
        let sample = self.sample_of_founders();
        let mut survey = match sample.clone() {
            Some(sample) => self.survey(sample, true).await,
            None => self.survey_widely([]).await,
        };
        self.review_detour(&mut survey, true).await;
        let Some(leader) = self.find_leader(&survey).await else {
            return match sample {
                Some(_) => Err(AWAITS_ORDER.into()),
                None => self.found_if_ordered(member_info, &survey).await,
            };
        };
        *self.founding_check.lock() = Err(NotFounded::Exists(leader.clone()));
        let founders = &self.config.founders;
        let wanted =
            founders.iter().position(|founder| *founder == member_info.address).map(|at| NodeId(at as u64 + 1));
        let request = Request::Admit { member_info: member_info.clone(), wanted, founders: founders.len() as u64 };
        let admitted = self.ask::<Identity>(&leader, None, request, ADMIT_LIMIT).await;
        let identity = admitted.map_err(|cause| format!("the leader has not admitted it: {cause}"))?;
        self.wait_because("it is writing its new identity to its disk");
        self.machine.reset(identity.ticket).await;
        self.log.write([Record::Identity(identity)]).await;
        Ok(identity)
    }

    /// The leader may be a node that joined later, known only from the membership that a founder reports.
    async fn find_leader(self: &Arc<Self>, survey: &Survey) -> Option<String> {
        let leader_in = |survey: &Survey| {
            let leaders = survey.answers.iter().filter(|(_, standing)| standing.is_leader);
            let term = |history: &Option<crate::messages::History>| history.as_ref().map(|history| history.floor.log);
            leaders.max_by_key(|(_, standing)| term(&standing.history)).map(|(address, _)| address.clone())
        };
        let histories = survey.answers.values().filter_map(|standing| standing.history.as_ref());
        let members = histories
            .flat_map(|history| history.membership.nodes())
            .map(|(_, member_info)| member_info.address.clone());
        match (leader_in(survey), members.collect()) {
            (None, members) => leader_in(&self.survey(members, true).await),
            (leader, _) => leader,
        }
    }
}

/// A membership that no leader has proposed, in which the first members vote.
pub(crate) fn membership_entry(
    author: Vote,
    index: u64,
    member_infos: &[(NodeId, MemberInfo)],
    voters: usize,
) -> Entry {
    let voters = member_infos.iter().take(voters).map(|(id, _)| *id).collect();
    let member_infos = std::collections::BTreeMap::from_iter(member_infos.iter().cloned());
    let membership = openraft::Membership::new(vec![voters], member_infos).expect("each voter has a member");
    Entry { log_id: LogId::new(author.leader_id, index), payload: EntryPayload::Membership(membership) }
}

impl Session {
    pub async fn admit(
        &self,
        node: &Arc<Node>,
        member_info: MemberInfo,
        wanted: Option<NodeId>,
        founders: u64,
    ) -> Result<Identity, Unavailable> {
        // Copies and votes would wait for a member that can call out but cannot be called.
        if let Some(silence) =
            node.survey([member_info.address.clone()].into(), false).await.failures.get(&member_info.address)
        {
            return Err(Unavailable::because(format!("it gets no answer from {}: {silence}", member_info.address)));
        }
        let _changing = self.changing.lock().await;
        node.machine.wait_until_applied(self.read_index().await?).await;
        let (known, used) =
            node.machine.read(|image| (image.bookkeeping.membership.clone(), image.bookkeeping.ids_used.clone()));
        let identity = |id| Identity { id, ticket: member_info.ticket, ..self.identity };
        if let Some((id, _)) = known.nodes().find(|(_, taken)| **taken == member_info) {
            return Ok(identity(*id));
        }
        let next = NodeId(used.last().map_or(0, |id| id.0).max(founders) + 1);
        let id = wanted.filter(|id| !used.contains(id)).unwrap_or(next);
        self.change(&known, ChangeMembers::AddNodes([(id, member_info.clone())].into())).await?;
        tracing::info!(%id, address = member_info.address, "admitted a node");
        Ok(identity(id))
    }
}
