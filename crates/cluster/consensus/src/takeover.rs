//! The operator's override, for when voters are gone for good and the cluster cannot safely go on by itself.
//!
//! The node with the best log writes a membership of the nodes that answer, as if a leader of a much later term had
//! proposed it. Its log then beats any that the missing nodes could bring back, and they are told to join anew.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use reqpath_platform::{NodeId, OTHER_PROTOCOL};

use crate::joining::membership_entry;
use crate::messages::Request;
use crate::node::Node;
use crate::storage::Record;
use crate::survey::Survey;
use crate::types::{Identity, Membership, Seat, Vote};
use crate::voters::voters_for;
use crate::{OrderError, Unavailable};

/// More elections than the missing nodes can have held among themselves.
pub(crate) const TERM_LEAP: u64 = 1 << 24;
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Takeover {
    pub seats: Vec<(NodeId, Seat)>,
    pub term: u64,
}

fn no_data() -> Unavailable {
    Unavailable::because("this node has no data; send the override to one that has")
}

/// Those voters can elect a leader, even if they have none just now or it is slow to say so.
fn has_fit_majority(membership: &Membership, survey: &Survey) -> bool {
    membership.get_joint_config().iter().all(|voters| {
        2 * voters.iter().filter(|&&id| survey.of(id).is_some_and(|standing| standing.is_fit)).count() > voters.len()
    })
}

impl Node {
    /// Fails if anything that this node can reach shows that the cluster lives.
    pub async fn survey_for_takeover(self: Arc<Self>) -> Result<Survey, OrderError> {
        let refuse = |reason| Err(OrderError::Refused(format!("{reason}, so nothing is overridden")));
        let first = self.survey_widely([]).await;
        let members = first.best_history().ok_or_else(no_data)?.1.membership.nodes();
        let survey = self.survey_widely(members.map(|(_, seat)| seat.address.clone()).collect::<Vec<_>>()).await;
        if has_fit_majority(&survey.best_history().ok_or_else(no_data)?.1.membership, &survey) {
            return refuse("the cluster has a working majority".into());
        }
        for (id, address, _) in survey.members() {
            if let Ok(Some::<u64>(_)) = self.ask(address, Some(id), Request::ReadIndex, ANSWER_LIMIT).await {
                return refuse(format!("node {id} leads a working majority"));
            }
        }
        match survey.failures.iter().find(|(_, cause)| cause.contains(OTHER_PROTOCOL)) {
            Some((address, _)) => refuse(format!("{address} runs, but with another release")),
            None => Ok(survey),
        }
    }

    /// Returns the members that are given up.
    pub async fn order_takeover(self: Arc<Self>) -> Result<Vec<NodeId>, OrderError> {
        let survey = self.clone().survey_for_takeover().await?;
        let (heir, best) = survey.best_history().ok_or_else(no_data)?;
        let mut seats = BTreeMap::new();
        for (id, address, standing) in survey.members() {
            let seat = best
                .membership
                .get_node(&id)
                .filter(|seat| standing.identity.is_some_and(|it| it.ticket == seat.ticket));
            seats.extend(seat.map(|seat| (id, Seat { address: address.to_owned(), ticket: seat.ticket })));
        }
        let given_up = best.membership.nodes().map(|(id, _)| *id).filter(|id| !seats.contains_key(id)).collect();
        let term = survey.highest_vote().map_or(0, |vote| vote.leader_id.term) + TERM_LEAP;
        self.ask::<()>(heir, None, Request::TakeOver { seats: Vec::from_iter(seats), term }, ANSWER_LIMIT).await?;
        Ok(given_up)
    }

    pub async fn takeover_ordered(&self) -> Takeover {
        drop(self.takeover.subscribe().wait_for(Option::is_some).await);
        self.takeover.send_replace(None).expect("only this task takes the order")
    }

    pub async fn take_over(&self, identity: Identity, Takeover { mut seats, term }: Takeover) {
        seats.retain(|(id, _)| *id != identity.id);
        seats.insert(0, (identity.id, Seat { address: self.config.address.clone(), ticket: identity.ticket }));
        tracing::warn!(nodes = seats.len(), "override: going on without the missing nodes");
        let (vote, index) = (Vote::new(term, identity.id), self.log.read(|log| log.last().next_index()));
        let entry = membership_entry(vote, index, &seats, voters_for(seats.len()));
        self.log.write([Record::Vote(vote), Record::Entry(entry)]).await;
    }
}
