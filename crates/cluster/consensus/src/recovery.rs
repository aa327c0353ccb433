//! How a node that may have forgotten its promises becomes safe to count on again.
//!
//! Until it has a [`Floor`], it takes no part in Raft. It then starts with the floor's vote, and neither campaigns
//! with nor votes for a log below the floor's. So it acts as if it remembered. There are two sources for a floor:
//!
//! - An entry that the others commit without it, after its start. All that was committed lies before that entry, and
//!   no candidate that it voted for earlier can still win.
//! - Without a leader, the highest vote and best log among *all* voters. A committed entry was on a majority of their
//!   disks, so it is found as long as only a minority has forgotten.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::ChangeMembers;
use tokio::time::{sleep, timeout};

use crate::Unavailable;
use crate::messages::{Floor, Fresh, History, Request};
use crate::node::{End, Node, RETRY_PAUSE};
use crate::reigns::Past;
use crate::session::Session;
use crate::survey::Survey;
use crate::types::{Identity, Membership, Seat};
use crate::voters::{settled_voters, voters_for};

const REFRESH_LIMIT: Duration = Duration::from_secs(1);
/// After this long the node looks again, in case the leader that gave it a floor is gone.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(1);

impl Node {
    /// Returns once the node has applied an entry that is newer than its start.
    pub async fn recover(self: &Arc<Self>, identity: Identity) -> Result<Arc<Session>, End> {
        self.wait_because("it is asking the other nodes what it has missed");
        if self.history().membership.nodes().count() == 1 {
            self.listen_if_lone_founder().await;
        }
        let (applied, reigns) = self.machine.read(|image| (image.books.last, image.books.reigns.clone()));
        let past = self.log.read(|log| Past::new(applied, reigns, log.entries.values()));
        let mut newly_known = Vec::new();
        loop {
            let survey = self.survey_widely(newly_known).await;
            let members = survey.best_history().into_iter().flat_map(|(_, best)| best.membership.nodes());
            newly_known = members.map(|(_, seat)| seat.address.clone()).collect();
            if let Some(session) = self.try_to_recover(identity, &past, &survey).await? {
                session.has_recovered.store(true, Relaxed);
                return Ok(session);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_to_recover(
        self: &Arc<Self>,
        identity: Identity,
        past: &Past,
        survey: &Survey,
    ) -> Result<Option<Arc<Session>>, End> {
        if survey.says_removed() {
            return Err(End::Removed);
        }
        if let Some(twin) = self.find_twin(identity, survey) {
            self.wait_because(format!("{twin} runs on a copy of the same disk"));
            return Ok(None);
        }
        if let Err(reason) = self.check_founders(&self.history().membership, survey) {
            self.wait_because(reason);
            return Ok(None);
        }
        if let Some(Fresh { log, reigns }) = self.ask_for_fresh_entry(survey).await? {
            if past.has_parted_from(&reigns, log) {
                return Err(End::Parted);
            }
            let session = self.stand_on(identity, Floor { vote: None, log: Some(log) }).await?;
            self.wait_because("it is catching up with the leader");
            let fresh = self.machine.wait_until_applied(log.index);
            return Ok(timeout(CATCH_UP_LIMIT, fresh).await.ok().map(|()| session));
        }
        match self.hear_all_voters(identity, survey) {
            Ok(floor) => {
                self.stand_on(identity, floor).await?;
                self.wait_because("it waits for a leader, which takes a majority of the voters");
            }
            Err(reason) => self.wait_because(reason),
        }
        Ok(None)
    }

    fn find_twin<'a>(&self, identity: Identity, survey: &'a Survey) -> Option<&'a str> {
        // Another name for this node's own address answers too, but has not recovered.
        let mut twins =
            survey.members().filter(|(.., standing)| standing.identity == Some(identity) && standing.is_fit);
        twins.next().map(|(_, address, _)| address)
    }

    /// The disk says which cluster this node is in, and the configuration says which it is meant for.
    pub fn check_founders(&self, membership: &Membership, survey: &Survey) -> Result<(), String> {
        let is_member = |address: &String| membership.nodes().any(|(_, seat)| seat.address == *address);
        let is_alone =
            survey.members().all(|(_, address, standing)| address == self.config.address || !standing.is_fit);
        match self.config.founders.iter().find(|&at| is_alone && survey.is_of_another_cluster(at) && !is_member(at)) {
            Some(founder) => Err(format!(
                "its disk is of another cluster than its founder {founder}. Empty its data folder to join that one"
            )),
            None => Ok(()),
        }
    }

    async fn ask_for_fresh_entry(self: &Arc<Self>, survey: &Survey) -> Result<Option<Fresh>, End> {
        for (id, address, _) in survey.members().filter(|(.., standing)| standing.is_leader) {
            if let Ok(fresh) = self.ask::<Option<Fresh>>(address, Some(id), Request::Refresh, REFRESH_LIMIT).await {
                return fresh.map(Some).ok_or(End::Removed);
            }
        }
        Ok(None)
    }

    fn hear_all_voters(&self, identity: Identity, survey: &Survey) -> Result<Floor, String> {
        let History { floor, membership, voters_most } =
            survey.best_history_of_voters().ok_or("it reaches no voter")?;
        let for_election = || Err("it waits for the voters to elect a leader".into());
        if membership.get_node(&identity.id).is_none() {
            return for_election();
        }
        // A copy of the disk from a time when voters were still being added does not know them all.
        let is_growing = settled_voters(membership) < voters_for(membership.nodes().count()).min(3);
        let is_founding = self.config.is_founding(*voters_most, floor.log);
        let needed =
            membership.nodes().filter(|(id, _)| is_growing || membership.voter_ids().any(|voter| voter == **id));
        let unheard = needed.filter(|(id, _)| survey.of(**id).is_none()).map(|(_, seat)| &seat.address);
        let founders = self.config.founders.iter().filter(|_| is_founding);
        let silent = std::collections::BTreeSet::from_iter(unheard.chain(founders).filter_map(|at| survey.silence(at)));
        if silent.is_empty() {
            // A learner is not needed for that, and must take no entry before a leader has seen to its past.
            let is_voter = membership.voter_ids().any(|voter| voter == identity.id);
            return if is_voter { Ok(Floor { vote: survey.highest_vote(), log: floor.log }) } else { for_election() };
        }
        Err(format!(
            "there is no leader, and only all voters together can show that no acknowledged data is missing. It waits \
             for {}. If they are gone for good, run `reqpath cluster abandon-missing`",
            Vec::from_iter(silent).join(", ")
        ))
    }
}

impl Session {
    /// Commits an entry for a recovering node, and records its address if it has moved.
    pub async fn refresh(&self, node: &Node, member: Identity, address: String) -> Result<Option<Fresh>, Unavailable> {
        let fresh = self.raft.write_blank().await.map_err(Unavailable::because)?.log_id;
        let membership = self.membership();
        let Some(seat) = membership.get_node(&member.id).filter(|seat| seat.ticket == member.ticket) else {
            let is_committed = *membership.log_id() < Some(fresh);
            return if is_committed { Ok(None) } else { Err(Unavailable::because("the membership is changing")) };
        };
        if seat.address != address {
            let moved = [(member.id, Seat { address, ticket: member.ticket })];
            self.change(&membership, ChangeMembers::SetNodes(moved.into())).await?;
        }
        Ok(Some(Fresh { log: fresh, reigns: node.machine.read(|image| image.books.reigns.clone()) }))
    }
}
