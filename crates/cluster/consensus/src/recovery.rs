//! How a node that may have forgotten its promises becomes safe to count on again.
//!
//! Until it has a [`Floor`], it takes no part in Raft. It then starts with the floor's vote, and neither campaigns
//! with nor votes for a log below the floor's. So it acts as if it remembered. There are three sources for a floor:
//!
//! - An entry that the others commit without it, after its start. All that was committed lies before that entry, and
//!   no candidate that it voted for earlier can still win.
//! - Without a leader, the highest vote and best log among *all* voters. A committed entry was on a majority of their
//!   disks, so it is found as long as only a minority has forgotten.
//! - Its own disk, if the high-water mark in its machine's memory proves that it has forgotten nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::ChangeMembers;
use reqpath_platform::NodeId;
use tokio::time::{sleep, timeout};

use crate::lineage::Lineage;
use crate::messages::{Floor, History, Request};
use crate::node::{End, Node, RETRY_PAUSE};
use crate::session::Session;
use crate::survey::Survey;
use crate::takeover::follows_override;
use crate::types::{Identity, MemberInfo};
use crate::voters::{settled_voters, voters_for};
use crate::{Config, Unavailable};

const REFRESH_LIMIT: Duration = Duration::from_secs(1);
/// After this long the node looks again, in case the leader that gave it a floor is gone.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(1);

impl Node {
    /// Returns once the node has applied an entry that is newer than its start.
    pub async fn recover(self: &Arc<Self>, identity: Identity) -> Result<Arc<Session>, End> {
        self.wait_because("it is asking the other nodes what it has missed");
        let is_current = self.log.prove_current(&*self.platform.machine);
        let is_alone = self.history().membership.nodes().count() == 1;
        if !is_current && is_alone && self.config.founders == [self.config.address.as_str()] {
            self.listen_for_members().await;
        }
        let lineage = self.lineage();
        let mut newly_known = Vec::new();
        loop {
            let mut survey = self.survey_widely(newly_known).await;
            self.review_detour(&mut survey, true).await;
            let members = survey.best_history().into_iter().flat_map(|(_, best)| best.membership.nodes());
            newly_known = members.map(|(_, member_info)| member_info.address.clone()).collect();
            if let Some(session) = self.try_to_recover(identity, is_current, &lineage, &survey).await? {
                self.log.trust_from(self.machine.read(|image| image.bookkeeping.last));
                session.has_recovered.store(true, Relaxed);
                return Ok(session);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn try_to_recover(
        self: &Arc<Self>,
        identity: Identity,
        is_current: bool,
        lineage: &Lineage,
        survey: &Survey,
    ) -> Result<Option<Arc<Session>>, End> {
        if survey.says_removed() {
            return Err(End::Removed);
        }
        self.session().iter().try_for_each(|session| session.check_running())?;
        if let Some(twin) = self.find_twin(identity, survey) {
            self.wait_because(format!("{twin} runs on a copy of the same disk"));
            return Ok(None);
        }
        if let Some(floor) = self.ask_for_fresh_entry(lineage, survey).await? {
            let session = self.stand_on(identity, floor).await?;
            self.wait_because("it is catching up with the leader");
            let fresh = self.machine.wait_until_applied(floor.log.map_or(0, |fresh| fresh.index));
            return Ok(timeout(CATCH_UP_LIMIT, fresh).await.ok().map(|()| session));
        }
        if let Err(reason) = self.check_disk_belongs(identity, survey) {
            self.wait_because(reason);
            return Ok(None);
        }
        let of_all = self.hear_all_voters(identity, survey);
        if let Some(floor) = of_all.clone().ok().or(is_current.then_some(Floor { vote: None, log: None })) {
            self.stand_on(identity, floor).await?;
        }
        self.wait_because(of_all.err().unwrap_or("it waits for a leader, which takes a majority of the voters".into()));
        Ok(None)
    }

    fn find_twin<'a>(&self, identity: Identity, survey: &'a Survey) -> Option<&'a str> {
        // Another name for this node's own address answers too, but has not recovered.
        let mut twins =
            survey.members().filter(|(.., standing)| standing.identity == Some(identity) && standing.is_fit);
        twins.next().map(|(_, address, _)| address)
    }

    async fn ask_for_fresh_entry(self: &Arc<Self>, lineage: &Lineage, survey: &Survey) -> Result<Option<Floor>, End> {
        for (id, address, standing) in survey.members().filter(|(.., standing)| standing.is_leader) {
            if let Ok(floor) = self.ask::<Option<Floor>>(address, Some(id), Request::Refresh, REFRESH_LIMIT).await {
                let floor = floor.ok_or(End::Removed)?;
                let leaders = standing.history.as_ref().and_then(|history| history.lineage.as_ref());
                // The log in the survey may be that of a leader who has been deposed and elected again since.
                let surveyed = standing.history.as_ref().and_then(|history| history.floor.vote);
                if surveyed.map(|vote| vote.leader_id) != floor.log.map(|fresh| fresh.leader_id) {
                    continue;
                }
                let has_diverged = floor.log.is_some_and(|fresh| lineage.has_applied_beyond(fresh))
                    || leaders.is_some_and(|leaders| lineage.contradicts(leaders));
                return if has_diverged { Err(End::Diverged) } else { Ok(Some(floor)) };
            }
        }
        Ok(None)
    }

    /// A copy of this node's disk takes its member's address if it misses this node once.
    pub async fn reclaim_address(self: &Arc<Self>, member_info: &MemberInfo) {
        if member_info.address != self.config.address {
            drop(self.ask_leader::<Option<Floor>>(Request::Refresh, REFRESH_LIMIT).await);
        }
    }

    /// A disk of another cluster must not serve under this one's address.
    fn check_disk_belongs(&self, identity: Identity, survey: &Survey) -> Result<(), String> {
        let founders = &self.config.founders;
        if let Some(foreign) = founders.iter().find(|founder| survey.is_foreign(founder))
            && !survey.members().any(|(id, address, _)| id != identity.id && founders.iter().any(|it| it == address))
        {
            return Err(format!(
                "its founder {foreign} is in another cluster than its data folder. Move away the folder that is not your \
                 cluster's, here or there, and restart that node. Delete neither until your traces are back"
            ));
        }
        // Other members vouch for a disk that has any. For a lone node's, only its file can.
        let (membership, address) = (self.history().membership, &self.config.address);
        let origin = Config::origin_of(identity.cluster);
        let fits_file = self.config.origin.map(|told| told == origin).unwrap_or_else(|| {
            let has_joined_here =
                membership.nodes().all(|(id, member_info)| *id != NodeId(1) && member_info.address == *address);
            founders.first() == Some(address) || has_joined_here
        });
        if membership.nodes().count() == 1 && !fits_file && survey.members().all(|(id, ..)| id == identity.id) {
            return Err(format!(
                "its data folder is of another cluster than its file. Move the folder away, or, if it is your \
                 cluster's, set `origin = {origin}` in this node's file"
            ));
        }
        Ok(())
    }

    fn hear_all_voters(&self, identity: Identity, survey: &Survey) -> Result<Floor, String> {
        let History { floor, membership, voters_most, .. } =
            survey.best_history_of_voters().ok_or("it reaches no voter")?;
        if membership.get_node(&identity.id).is_none() {
            return Err("it waits for the voters to elect a leader".into());
        }
        // A copy of the disk from a time when voters were still being added does not know them all.
        let is_growing = settled_voters(membership) < voters_for(membership.nodes().count()).min(3);
        // A lone voter's disk may be an old copy, and only the nodes in its list can say so.
        let has_served = *voters_most > 1 && self.has_commands();
        let is_founding =
            *voters_most < self.config.voters_at_founding() && !has_served && !follows_override(floor.log);
        let needed =
            membership.nodes().filter(|(id, _)| is_growing || membership.voter_ids().any(|voter| voter == **id));
        let unheard = needed.filter(|(id, _)| survey.of(**id).is_none()).map(|(_, member_info)| &member_info.address);
        let founders = self.founders.lock().clone();
        let founders = founders.iter().filter(|_| is_founding);
        let silent = std::collections::BTreeSet::from_iter(unheard.chain(founders).filter_map(|at| survey.silence(at)));
        if silent.is_empty() {
            return Ok(Floor { vote: survey.highest_vote(), log: floor.log });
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
    pub async fn refresh(
        &self,
        node: &Arc<Node>,
        member: Identity,
        address: String,
    ) -> Result<Option<Floor>, Unavailable> {
        let fresh = self.raft.write_blank().await.map_err(Unavailable::because)?.log_id;
        let membership = self.membership();
        let Some(member_info) =
            membership.get_node(&member.id).filter(|member_info| member_info.ticket == member.ticket)
        else {
            let is_committed = *membership.log_id() < Some(fresh);
            return if is_committed { Ok(None) } else { Err(Unavailable::because("the membership is changing")) };
        };
        if member_info.address != address {
            if let Some(twin) = node.find_twin(member, &node.survey([member_info.address.clone()].into(), false).await)
            {
                return Err(Unavailable::because(format!("{twin} runs on a copy of the same disk")));
            }
            let moved = [(member.id, MemberInfo { address, ticket: member.ticket })];
            self.change(&membership, ChangeMembers::SetNodes(moved.into())).await?;
        }
        Ok(Some(Floor { vote: None, log: Some(fresh) }))
    }
}
