//! The leader's care for the membership: it promotes learners, replaces dead voters, removes ids whose address has
//! passed to another node, and steps aside for a voter that is better placed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::{ChangeMembers, LogIdOptionExt};
use reqpath_platform::NodeId;
use tokio::time::{Instant, timeout};

use crate::Unavailable;
use crate::messages::Reach;
use crate::node::Node;
use crate::session::{SURVEY_PAUSE, Session};
use crate::survey::{PROMPT, Survey};
use crate::types::Membership;
use crate::voters::{Claim, choose_voters};

/// Longer than a restart takes.
const REPLACE_VOTER_AFTER: Duration = Duration::from_secs(10);
/// Longer than the voters' surveys can disagree about a node that has just died or started.
const STEP_ASIDE_AFTER: Duration = Duration::from_millis(1500);
/// With round trips this long to every node, commands miss their time limit. Two surveys are then proof enough.
const CRIPPLING: Duration = Duration::from_millis(200);
/// A member further behind than this would hold up commits as a voter.
const LAG_ENTRIES_MAX: u64 = 1000;
/// A successor's round trips must be this many times shorter.
const QUICKER_FACTOR: u32 = 4;
/// Every commit waits for the leader's threads, so it steps aside once it loses this much more time than another voter.
const STARVED_BY_PERCENT: u8 = 30;
const SUCCESSIONS_MAX: usize = 4;
const SUCCESSION_MEMORY: Duration = Duration::from_secs(300);
const CHANGE_LIMIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Steward {
    unfit_since: BTreeMap<NodeId, Instant>,
    outdone_since: Option<Instant>,
    /// The members that have missed every survey since then.
    missed: BTreeSet<NodeId>,
}

impl Node {
    pub fn note_succession(&self) {
        let mut successions = self.successions.lock();
        successions.push_back(Instant::now());
        let too_many = successions.len() > SUCCESSIONS_MAX;
        successions.pop_front_if(|_| too_many);
    }

    /// When one leader after another is slow, the cause is the load, and each change only adds to it.
    pub fn may_step_aside_for_speed(&self) -> bool {
        self.successions.lock().iter().filter(|at| at.elapsed() < SUCCESSION_MEMORY).count() < SUCCESSIONS_MAX
    }
}

impl Steward {
    /// The membership must be from before the survey, or a node admitted meanwhile would seem to have been replaced.
    pub async fn tend(&mut self, node: &Node, session: &Session, membership: Membership, survey: &Survey) {
        if !session.raft.is_leader() {
            *self = Self::default();
            return;
        }
        let claims = self.claims(node, session, &membership, survey);
        if let Some(successor) = self.successor(node, session, &claims, survey) {
            tracing::info!(%successor, "handing the catalog's leadership to a node that is better placed");
            return session.step_aside(node, successor).await;
        }
        let superseded = membership.nodes().filter(|(id, member_info)| {
            let is_heir = |other: NodeId| other != **id && membership.get_node(&other).is_some();
            survey.of(**id).is_none()
                && survey.members().any(|(other, at, _)| at == member_info.address && is_heir(other))
        });
        let leaving = superseded.map(|(id, _)| *id).collect();
        if let Ok(_changing) = session.changing.try_lock() {
            let outcome = timeout(CHANGE_LIMIT, session.reshape(node, membership, claims, leaving)).await;
            tracing::trace!(?outcome, "tended the membership");
        }
    }

    fn claims(
        &mut self,
        node: &Node,
        session: &Session,
        membership: &Membership,
        survey: &Survey,
    ) -> Vec<(Claim, NodeId)> {
        let last_index = node.log.read(|log| log.last().next_index());
        let is_fit =
            |id| survey.of(id).is_some_and(|peer| peer.is_fit && peer.last_index + LAG_ENTRIES_MAX > last_index);
        let unfit = membership.nodes().map(|(id, _)| *id).filter(|id| !is_fit(*id));
        self.unfit_since =
            unfit.map(|id| (id, self.unfit_since.get(&id).copied().unwrap_or_else(Instant::now))).collect();
        let claim = |id: NodeId| match (membership.voter_ids().any(|voter| voter == id), self.unfit_since.get(&id)) {
            _ if id == session.identity.id => Claim::Leader,
            (true, None) => Claim::FitVoter,
            (true, Some(since)) if since.elapsed() < REPLACE_VOTER_AFTER => Claim::AilingVoter,
            (true, Some(_)) => Claim::DeadVoter,
            (false, None) => Claim::FitLearner,
            (false, Some(_)) => Claim::UnfitLearner,
        };
        membership.nodes().map(|(id, _)| (claim(*id), *id)).collect()
    }

    /// A leader that holds its majority is never voted out, even if it is slow, stuck or out of some nodes' reach.
    fn successor(
        &mut self,
        node: &Node,
        session: &Session,
        claims: &[(Claim, NodeId)],
        survey: &Survey,
    ) -> Option<NodeId> {
        let fit_voters = claims.iter().filter(|(claim, _)| *claim == Claim::FitVoter);
        let best = fit_voters.filter_map(|(_, id)| Some((survey.of(*id).filter(|it| !it.is_witness)?.reach, *id)));
        let best = best.max_by_key(|&(it, id)| (it.answered, it.answered_promptly, Reverse(it.stolen_percent), id));
        let is_unfit = self.unfit_since.contains_key(&session.identity.id) || node.config.is_witness;
        // Under load answers are late here and there, whereas a broken path stays the same one.
        let missed = claims.iter().map(|&(_, id)| id).filter(|id| !survey.round_trips.contains_key(id));
        self.missed = missed.filter(|id| self.outdone_since.is_none() || self.missed.contains(id)).collect();
        let own = node.reach();
        let is_better = |other: &Reach| {
            let is_quicker = own.median_round_trip > PROMPT.max(QUICKER_FACTOR * other.median_round_trip);
            let is_freer = own.stolen_percent.saturating_sub(other.stolen_percent) >= STARVED_BY_PERCENT;
            other.answered + self.missed.len() > claims.len()
                || other.answered >= own.answered && (is_quicker || is_freer) && node.may_step_aside_for_speed()
        };
        // The leader's own calls may work while nobody's get through to it.
        let voters = Vec::from_iter(session.membership().voter_ids());
        let misses_it =
            |id: &&NodeId| survey.of(**id).is_some_and(|it| it.unreached_leader == Some(session.identity.id));
        let is_shut_off = 2 * voters.iter().filter(misses_it).count() > voters.len();
        let better =
            best.filter(|(reach, _)| is_unfit || is_better(reach) || is_shut_off && 2 * reach.answered > claims.len());
        self.outdone_since = better.map(|_| self.outdone_since.unwrap_or_else(Instant::now));
        let mut others = survey.round_trips.iter().filter(|(id, _)| **id != session.identity.id);
        let wait = if others.all(|(_, taken)| *taken > CRIPPLING) { SURVEY_PAUSE } else { STEP_ASIDE_AFTER };
        self.outdone_since.take_if(|since| is_unfit || since.elapsed() >= wait)?;
        better.map(|(_, id)| id)
    }
}

impl Session {
    pub async fn remove(&self, node: &Arc<Node>, id: NodeId) -> Result<(), Unavailable> {
        let _changing = self.changing.lock().await;
        self.read_index().await?;
        let membership = self.membership();
        let addresses = membership.nodes().map(|(id, member_info)| node.address_of(*id, member_info)).collect();
        let claims = Steward::default().claims(node, self, &membership, &node.survey(addresses, false).await);
        self.reshape(node, membership, claims, [id].into()).await
    }

    async fn reshape(
        &self,
        node: &Node,
        mut membership: Membership,
        mut claims: Vec<(Claim, NodeId)>,
        mut leaving: BTreeSet<NodeId>,
    ) -> Result<(), Unavailable> {
        claims.retain(|(_, id)| !leaving.contains(id));
        let voters = choose_voters(claims, &node.zones.lock());
        let voters = voters.ok_or_else(|| Unavailable::because("no working majority would be left"))?;
        if *membership.get_joint_config() != [voters.clone()] {
            membership = self.change(&membership, ChangeMembers::ReplaceAllVoters(voters.clone())).await?;
            tracing::info!(voters = ?Vec::from_iter(voters.iter().map(|id| id.0)), "changed the catalog's voters");
        }
        leaving.retain(|id| membership.get_node(id).is_some());
        if !leaving.is_empty() {
            self.change(&membership, ChangeMembers::RemoveNodes(leaving.clone())).await?;
            leaving.iter().for_each(|id| tracing::info!(%id, "removed a node"));
        }
        Ok(())
    }
}
