//! Keeps from work a node whose file names another store than the cluster uses. It could not read what the others
//! write, and what it wrote would be lost to them.

use std::collections::BTreeMap;
use std::time::Duration;

use reqpath_blobs::S3Config;
use reqpath_consensus::Member;
use reqpath_platform::NodeId;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Command, Profile, SettingsCommand, State};

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
const REVIEWS_PER_WARNING: u32 = 150;
/// Founders start at about the same time, and need no warning while they wait for each other.
const REVIEWS_BEFORE_WARNING: u32 = 10;

/// The S3-compatible store in a node's file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Store {
    /// The bucket and the prefix.
    pub place: String,
    /// The node has been let in with it.
    pub is_used: bool,
}

impl State {
    /// Releases at level 1 do not say.
    fn has_told_its_store(&self, node: NodeId) -> bool {
        self.settings.profile(node).is_some_and(|profile| profile.level >= 2)
    }

    /// Most files are then believed without a look, or a lost bucket could never be written off.
    pub fn has_worked_with_unknown_store(&self, node: NodeId) -> bool {
        self.has_known(node) && !self.has_told_its_store(node)
    }

    /// The members whose files must name a store before the first blob may go there. From then on, one whose file
    /// does not gets no work.
    pub fn awaited_by_store(&self, members: &[Member]) -> Vec<NodeId> {
        let lacks_store = |&id: &NodeId| self.settings.profile(id).is_none_or(|it| it.store.is_none());
        let lacking = self.settings.holders(members).map(|member| member.id).filter(lacks_store);
        if self.blobs.has_blobs_in_bucket() { Vec::new() } else { lacking.collect() }
    }

    /// Says why a node whose file names this place, or none, must not work.
    ///
    /// A place that is in use stands against any number of newcomers. Until one is, most of those that name one decide.
    /// A node that `has_looked` for the cluster's blobs there need not wait for the others.
    pub fn check_store(
        &self,
        node: NodeId,
        place: Option<&str>,
        has_looked: bool,
        members: &[Member],
    ) -> Result<(), String> {
        let others = || members.iter().map(|member| member.id).filter(|&id| id != node);
        let Some(place) = place else {
            let refusal = "the cluster's blobs are in an S3-compatible store, and this node's file has no [blobs.s3]";
            return if self.blobs.has_blobs_in_bucket() { Err(refusal.into()) } else { Ok(()) };
        };
        let differs = |other: &str| format!("this node's [blobs.s3] names {place}, and other nodes' name {other}");
        let stores = || others().filter_map(|id| self.settings.profile(id)?.store.as_ref());
        if let Some(used) = stores().filter(|store| store.is_used).max_by_key(|store| store.place == place) {
            return if used.place == place { Ok(()) } else { Err(differs(&used.place)) };
        }
        let mut votes = BTreeMap::<&str, usize>::new();
        stores().for_each(|store| *votes.entry(&store.place).or_default() += 1);
        let own = 1 + votes.remove(place).unwrap_or(0);
        let unheard = others().filter(|&id| !self.has_told_its_store(id)).count();
        match votes.into_iter().max_by_key(|&(_, votes)| votes) {
            Some((_, rivals)) if own > rivals + unheard => Ok(()),
            Some((rival, _)) => Err(differs(rival)),
            None if own > unheard || has_looked && self.blobs.has_blobs_in_bucket() => Ok(()),
            None => Err("the node waits to hear which store the other nodes' files name".into()),
        }
    }
}

impl Catalog {
    /// Says why this node is kept from work.
    pub fn check_own_store(&self) -> Result<(), String> {
        self.store_check.borrow().clone()
    }

    pub(crate) fn awaited_by_store(&self) -> Vec<NodeId> {
        let members = self.members();
        self.read(|state| state.awaited_by_store(&members))
    }

    /// For a node whose file names a store.
    pub async fn keep_warning_of_unused_store(self) {
        loop {
            tokio::time::sleep(REVIEW_INTERVAL * REVIEWS_PER_WARNING).await;
            let nodes = self.awaited_by_store();
            if !nodes.is_empty() {
                tracing::warn!(?nodes, "blobs stay on the nodes' disks until these nodes' files have [blobs.s3] too");
            }
        }
    }

    /// Returns once the node may work with the store in its profile, and marks that as used.
    pub async fn agree_on_store(&self, profile: &mut Profile, s3: Option<&S3Config>) {
        let (id, place) = (self.id(), profile.store.as_ref().map(|store| store.place.clone()));
        let looks = !self.read(|state| state.has_worked_with_unknown_store(id));
        let check = || {
            let members = self.members();
            self.read(|state| state.check_store(id, place.as_deref(), looks, &members))
        };
        let known = self.read(|state| state.settings.profile(id)?.store.clone());
        profile.store = known.filter(|known| Some(&known.place) == place.as_ref()).or(profile.store.take());
        if profile.store.as_ref().map_or_else(|| check().is_ok(), |store| store.is_used) {
            return;
        }
        // Every file may have the same mistake. This comes first, so that the profile keeps the place that was used.
        if let Some(s3) = s3.filter(|_| looks) {
            self.wait_until_sound(|| s3.check_holds_blobs(self)).await;
            // A running cluster is given a store one node at a time, so no others can outvote the first.
            let names_it = |state: &State, node| {
                state.settings.profile(node).and_then(|it| it.store.as_ref()).map(|it| &it.place) == place.as_ref()
            };
            if self.read(|state| state.has_known(id) || state.roster.nodes().keys().any(|&it| !names_it(state, it))) {
                self.wait_until_sound(|| s3.check_exists()).await;
            }
        }
        // Of two nodes that start at once, one at least must see the other's profile.
        let introduction = Command::Settings(SettingsCommand::Introduce(id, profile.clone()));
        while self.propose(introduction.clone()).await.is_err() || self.barrier().await.is_err() {
            tokio::time::sleep(REVIEW_INTERVAL).await;
        }
        self.wait_until_sound(|| std::future::ready(check())).await;
        profile.store.iter_mut().for_each(|store| store.is_used = true);
    }

    async fn wait_until_sound<Check: Future<Output = Result<(), String>>>(&self, check: impl Fn() -> Check) {
        for review in (0..REVIEWS_PER_WARNING).cycle() {
            let checked = check().await;
            self.store_check.send_modify(|known| known.clone_from(&checked));
            let Err(cause) = checked else { break };
            if review == REVIEWS_BEFORE_WARNING {
                tracing::warn!(cause, "this node takes no work");
            }
            tokio::time::sleep(REVIEW_INTERVAL).await;
        }
    }
}
