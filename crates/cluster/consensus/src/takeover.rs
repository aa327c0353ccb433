//! The operator's override, for when voters are gone for good and the cluster cannot safely go on by itself.
//!
//! The node with the best log writes a membership of the nodes that answer, as if a leader of a much later term had
//! proposed it. Its log then beats any that the missing nodes could bring back, and they are told to join anew.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use reqpath_platform::NodeId;

use crate::Unavailable;
use crate::joining::membership_entry;
use crate::messages::Request;
use crate::node::Node;
use crate::storage::Record;
use crate::survey::Survey;
use crate::types::{Identity, LogId, MemberInfo, Membership, Vote};
use crate::voters::voters_for;

/// More elections than the missing nodes can have held among themselves.
const TERM_LEAP: u64 = 1 << 24;
/// One lost packet must not cost a running node its membership.
const ASKS_OF_THE_SILENT: usize = 4;
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Takeover {
    pub member_infos: Vec<(NodeId, MemberInfo)>,
    pub term: u64,
}

/// The network's words for a node of a release that this one cannot talk to.
const OTHER_PROTOCOL: &str = "it speaks protocol";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotOverridden {
    /// No other node may be asked to do it either.
    #[error("{0}, so nothing is overridden")]
    Refused(String),
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
}

/// How many overrides lie before this entry, or are this entry.
pub(crate) fn overrides_until(entry: Option<LogId>) -> u64 {
    entry.map_or(0, |entry| entry.leader_id.term / TERM_LEAP)
}

/// Whether an override lies before this entry. It ends the wait for the founders for good.
pub(crate) fn follows_override(entry: Option<LogId>) -> bool {
    overrides_until(entry) > 0
}

fn no_data() -> Unavailable {
    Unavailable::because("this node has no data; send the override to one that has")
}

/// Any sign that the cluster works, or that a node which seems to be missing runs.
fn objection(survey: &Survey, membership: &Membership) -> Option<String> {
    if let Some((id, ..)) = survey.members().find(|(.., standing)| standing.has_quorum) {
        return Some(format!("node {id} is part of a working majority"));
    }
    let is_fit = |id: &&NodeId| survey.of(**id).is_some_and(|standing| standing.is_fit);
    if membership.get_joint_config().iter().all(|voters| 2 * voters.iter().filter(is_fit).count() > voters.len()) {
        return Some("a working majority of the voters answers".into());
    }
    let mut failures =
        membership.nodes().filter_map(|(id, member_info)| Some((id, survey.failures.get(&member_info.address)?)));
    let (id, why) = failures.find(|(_, why)| why.contains(OTHER_PROTOCOL))?;
    Some(format!("node {id} still runs, on another release ({why})"))
}

impl Node {
    pub fn overrides(&self) -> u64 {
        overrides_until(self.log.read(|log| log.last()))
    }

    /// Whether a removed node may give up its log and join again. A majority may not: it was only cut off, and its logs
    /// hold what it has acknowledged since.
    pub fn was_taken_for_dead(&self, survey: &Survey, voters: &[NodeId]) -> bool {
        let own = self.overrides();
        let left_out = voters.iter().filter(|&&id| survey.of(id).is_some_and(|voter| voter.overrides == own)).count();
        survey.members().any(|(.., member)| member.overrides > own) && 2 * left_out <= voters.len()
    }

    /// Returns the survey that an override would go by.
    pub async fn check_takeover(self: Arc<Self>) -> Result<Survey, NotOverridden> {
        let first = self.survey_widely([]).await;
        let members = first.best_history().ok_or_else(no_data)?.1.membership.nodes();
        let mut survey =
            self.survey_widely(members.map(|(_, member_info)| member_info.address.clone()).collect::<Vec<_>>()).await;
        for _ in 0..ASKS_OF_THE_SILENT {
            let again = self.survey(survey.failures.keys().cloned().collect(), true).await;
            survey.answers.extend(again.answers);
            survey.failures = again.failures;
        }
        for (id, address, _) in survey.members() {
            if let Ok(Some::<u64>(_)) = self.ask(address, Some(id), Request::ReadIndex, ANSWER_LIMIT).await {
                return Err(NotOverridden::Refused(format!("node {id} leads a working majority")));
            }
        }
        let objection = objection(&survey, &survey.best_history().ok_or_else(no_data)?.1.membership);
        objection.map_or(Ok(survey), |objection| Err(NotOverridden::Refused(objection)))
    }

    /// Returns the members that are given up.
    pub async fn order_takeover(self: Arc<Self>) -> Result<Vec<NodeId>, NotOverridden> {
        let survey = self.clone().check_takeover().await?;
        let (heir, best) = survey.best_history().ok_or_else(no_data)?;
        let mut member_infos = BTreeMap::new();
        for (id, address, standing) in survey.members() {
            let member_info = best
                .membership
                .get_node(&id)
                .filter(|member_info| standing.identity.is_some_and(|it| it.ticket == member_info.ticket));
            member_infos.extend(
                member_info
                    .map(|member_info| (id, MemberInfo { address: address.to_owned(), ticket: member_info.ticket })),
            );
        }
        let given_up = best.membership.nodes().map(|(id, _)| *id).filter(|id| !member_infos.contains_key(id)).collect();
        let term = survey.highest_vote().map_or(0, |vote| vote.leader_id.term) + TERM_LEAP;
        self.ask::<()>(
            heir,
            None,
            Request::TakeOver { member_infos: Vec::from_iter(member_infos), term },
            ANSWER_LIMIT,
        )
        .await?;
        Ok(given_up)
    }

    pub async fn takeover_ordered(&self) -> Takeover {
        drop(self.takeover.subscribe().wait_for(Option::is_some).await);
        self.takeover.send_replace(None).expect("only this task takes the order")
    }

    pub async fn take_over(&self, identity: Identity, Takeover { mut member_infos, term }: Takeover) {
        member_infos.retain(|(id, _)| *id != identity.id);
        member_infos
            .insert(0, (identity.id, MemberInfo { address: self.config.address.clone(), ticket: identity.ticket }));
        tracing::warn!(nodes = member_infos.len(), "override: going on without the missing nodes");
        let (vote, index) = (Vote::new(term, identity.id), self.log.read(|log| log.last().next_index()));
        let entry = membership_entry(vote, index, &member_infos, voters_for(member_infos.len()));
        self.log.write([Record::Vote(vote), Record::Entry(entry)]).await;
    }
}
