//! What each node says of itself, and the settings of the whole cluster that follow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ipnet::IpNet;
use reqpath_access::NamedToken;
use reqpath_blobs::Blobs;
use reqpath_consensus::Member;
use reqpath_platform::NodeId;
use reqpath_platform::tagged::Unreadable;
use reqpath_records::Name;
use reqpath_records::status::RetentionStatus;
use reqpath_rollout::{RuleSets, RulesOrder};
use serde::{Deserialize, Serialize};

use crate::retention::{Kept, Policy, Retention, RetentionOrder};
use crate::room::{Disks, Room, copies_among};
use crate::{Budget, Catalog, Command, LEVEL, State, Store};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const REVIEWS_PER_MEASUREMENT: u32 = 30;
/// As many as a cluster can have at once.
pub const WITHDRAWN_TOKENS_MAX: usize = 1_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    profiles: BTreeMap<NodeId, Profile>,
    retention: Policy,
    level: u32,
    /// The default budget of one copy: half of the most that could ever be placed. Only an order lowers it.
    #[serde(default)]
    granted_bytes: u64,
    /// An operator has said that no agent runs at or behind these addresses.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    unmonitored: BTreeSet<IpNet>,
    /// The template of each span's link to its logs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub logs_link: Option<String>,
    #[serde(default, skip_serializing_if = "RuleSets::is_unused")]
    pub rules: RuleSets,
    /// By name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tokens: BTreeMap<String, NamedToken>,
    /// From level 6. The digests of the latest tokens that were withdrawn, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawn_tokens: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub level: u32,
    pub zone: Option<Name>,
    pub retention: Option<Retention>,
    /// It founded the cluster, or ran the first release. Its file then asks for the defaults by saying nothing.
    pub is_original: bool,
    /// What its disk offers to blobs.
    pub capacity_bytes: Option<u64>,
    #[serde(default)]
    pub store: Option<Store>,
    /// Its disk has no room for blobs.
    #[serde(default)]
    pub is_full: bool,
    /// From level 5. It gets no lease and no copies.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_witness: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SettingsCommand {
    Introduce(NodeId, Profile),
    Retain(RetentionOrder),
    RaiseLevel(u32),
    /// From level 3.
    Unmonitored {
        add: Vec<IpNet>,
        remove: Vec<IpNet>,
    },
    /// This and the rest are from level 5.
    LinkLogs(Option<String>),
    Rules(RulesOrder),
    /// It changes nothing if the name is taken.
    AddToken(NamedToken),
    WithdrawToken(String),
}

impl Settings {
    /// Every member can do what this level brought.
    pub fn level(&self) -> u32 {
        self.level.max(1)
    }

    /// Whether the commands and rules of level 2 may be used. All nodes agree on this at any place in the log.
    fn has_second_level(&self) -> bool {
        self.level >= 2
    }

    /// The same for level 3.
    pub(crate) fn has_third_level(&self) -> bool {
        self.level >= 3
    }

    /// The same for level 5.
    pub fn has_fifth_level(&self) -> bool {
        self.level >= 5
    }

    /// The same for level 6.
    pub fn has_sixth_level(&self) -> bool {
        self.level >= 6
    }

    pub fn check_level(&self) -> Result<(), Unreadable> {
        let refusal =
            || Unreadable::because(format!("the cluster is at level {}, and this node at {LEVEL}", self.level));
        if self.level <= LEVEL { Ok(()) } else { Err(refusal()) }
    }

    pub fn profile(&self, node: NodeId) -> Option<&Profile> {
        self.profiles.get(&node)
    }

    pub(crate) fn introduced(&self) -> impl Iterator<Item = NodeId> {
        self.profiles.keys().copied()
    }

    pub fn zone(&self, node: NodeId) -> Option<Name> {
        self.profile(node)?.zone
    }

    pub fn is_witness(&self, node: NodeId) -> bool {
        self.profile(node).is_some_and(|profile| profile.is_witness)
    }

    /// The members that hold data.
    pub(crate) fn holders<'a>(&'a self, members: &'a [Member]) -> impl Iterator<Item = &'a Member> + Clone {
        members.iter().filter(|member| !self.is_witness(member.id))
    }

    pub(crate) fn copies(&self, members: &[Member]) -> usize {
        copies_among(self.holders(members).count())
    }

    pub fn unmonitored(&self) -> Vec<IpNet> {
        self.unmonitored.iter().copied().collect()
    }

    /// `trace_bytes` is of one copy.
    pub(crate) fn apply(&mut self, command: SettingsCommand, trace_bytes: u64) {
        let was_granting = self.has_second_level();
        match command {
            SettingsCommand::Introduce(node, profile) => {
                if profile.level >= 2 {
                    self.granted_bytes = self.granted(trace_bytes);
                }
                let implies_defaults = self.profiles.is_empty() || profile.is_original && self.profile(node).is_none();
                let asked = profile.retention.clone().or(implies_defaults.then(Retention::default));
                asked.iter().for_each(|asked| self.retention.lengthen(asked));
                self.profiles.insert(node, profile);
            }
            SettingsCommand::Retain(order) => {
                self.granted_bytes = self.granted_after(order);
                self.retention.obey(order);
            }
            SettingsCommand::RaiseLevel(level) => self.level = self.level.max(level),
            SettingsCommand::LinkLogs(template) => self.logs_link = template,
            SettingsCommand::AddToken(token) => _ = self.tokens.entry(token.name.clone()).or_insert(token),
            SettingsCommand::WithdrawToken(name) => {
                let withdrawn = self.tokens.remove(&name).filter(|_| self.has_sixth_level());
                self.withdrawn_tokens.extend(withdrawn.map(|token| token.digest));
                self.withdrawn_tokens.drain(..self.withdrawn_tokens.len().saturating_sub(WITHDRAWN_TOKENS_MAX));
            }
            SettingsCommand::Rules(order) => self.rules.obey(order),
            SettingsCommand::Unmonitored { add, remove } => {
                remove.iter().for_each(|range| _ = self.unmonitored.remove(&range.trunc()));
                self.unmonitored.extend(add.iter().map(IpNet::trunc));
            }
        }
        let disks = Disks::new(self.profiles.values().filter(|it| !it.is_witness).map(|it| it.capacity_bytes));
        if let Some(disks) = disks.filter(|_| self.has_second_level()) {
            // Level 1 pooled unequal disks, and what it let in stays.
            let inherited_bytes = if was_granting { 0 } else { trace_bytes.min(disks.pooled() / 2) };
            self.granted_bytes = self.granted_bytes.max(disks.placeable() / 2).max(inherited_bytes);
        }
    }

    /// Level 1 granted nothing, so what it held at the upgrade stands in, however many members are left.
    fn granted(&self, trace_bytes: u64) -> u64 {
        let is_upgraded = self.has_second_level() || self.profiles.values().any(|profile| profile.level >= 2);
        if is_upgraded { self.granted_bytes } else { trace_bytes }
    }

    fn granted_after(&self, order: RetentionOrder) -> u64 {
        if order.disk_budget == Some(Budget::Default) { 0 } else { self.granted_bytes }
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        self.profiles.remove(&node);
    }

    fn unheard<'a>(&'a self, members: &'a [Member]) -> impl Iterator<Item = NodeId> + 'a {
        members.iter().map(|member| member.id).filter(|&id| self.profile(id).is_none())
    }
}

impl State {
    pub fn kept(&self, members: &[Member]) -> Kept {
        let has_heard_all = !members.is_empty() && self.settings.unheard(members).next().is_none();
        self.settings.retention.kept(self.granted_room(members), has_heard_all)
    }

    pub fn kept_after(&self, order: RetentionOrder, members: &[Member]) -> Kept {
        self.kept(members).with(order, self.room(members, self.settings.granted_after(order)))
    }

    /// What the budget and the disks would allow without this node, if that is too little for what is stored.
    pub fn budget_too_small_without(&self, node: NodeId, members: &[Member]) -> Option<u64> {
        let rest = Vec::from_iter(members.iter().filter(|member| member.id != node).cloned());
        let allowed = |members: &[Member]| self.kept(members).bytes.min(self.granted_room(members).drainable_bytes);
        let of_one_copy = |members: &[Member]| allowed(members) / self.settings.copies(members) as u64;
        (of_one_copy(&rest) < of_one_copy(members).min(self.budgeted_bytes())).then(|| allowed(&rest))
    }

    fn granted_room(&self, members: &[Member]) -> Room {
        self.room(members, self.settings.granted(self.segments.totals().bytes))
    }

    /// A node that is down still counts, so that an outage deletes nothing.
    fn room(&self, members: &[Member], granted_bytes: u64) -> Room {
        let disks = Disks::new(self.settings.holders(members).map(|it| self.settings.profile(it.id)?.capacity_bytes));
        disks.filter(|_| !self.blobs.has_blobs_in_bucket()).map_or(Room::UNLIMITED, |disks| {
            let offered_bytes = if self.settings.has_second_level() { disks.placeable() } else { disks.pooled() };
            disks.room(granted_bytes.max(offered_bytes / 2))
        })
    }

    pub(crate) fn retention_status(&self, members: &[Member]) -> RetentionStatus {
        let (kept, settings) = (self.kept(members), &self.settings);
        let awaited = settings.unheard(members).filter(|_| !settings.retention.is_all_ordered());
        let awaited_nodes: Vec<u64> = awaited.map(|id| id.0).collect();
        let room = self.granted_room(members);
        let disagrees = |id: &NodeId| {
            let file = settings.profile(*id).and_then(|profile| profile.retention.as_ref());
            awaited_nodes.is_empty() && file.is_some_and(|file| kept.with(file.into(), room) != kept)
        };
        let is_full = |id: &NodeId| settings.profile(*id).is_some_and(|it| it.is_full && it.store.is_none());
        let seconds = |time: Duration| (time < Duration::MAX).then_some(time.as_secs());
        RetentionStatus {
            all_seconds: seconds(kept.all),
            failed_seconds: seconds(kept.failed),
            disk_budget_bytes: (kept.bytes < u64::MAX).then_some(kept.bytes),
            disagreeing_nodes: members.iter().map(|member| member.id).filter(disagrees).map(|id| id.0).collect(),
            awaited_nodes,
            full_nodes: members.iter().map(|member| member.id).filter(is_full).map(|id| id.0).collect(),
        }
    }
}

impl Catalog {
    pub fn kept(&self) -> Kept {
        let members = self.members();
        self.read(|state| state.kept(&members))
    }

    /// Keeps this node's profile in the catalog.
    pub async fn keep_introduced(self, mut profile: Profile, blobs: Blobs) {
        for review in (0..REVIEWS_PER_MEASUREMENT).cycle() {
            // Otherwise the status would name disks that fill together one by one, and for long after they have room.
            if (review == 0 || profile.is_full || blobs.is_full())
                && let Ok(Ok(space)) = tokio::time::timeout(REVIEW_INTERVAL, blobs.space()).await
            {
                let bytes = space.capacity_bytes();
                let is_close = |known: &u64| known.abs_diff(bytes) <= known / 20;
                profile.capacity_bytes = profile.capacity_bytes.filter(is_close).or(Some(bytes));
                profile.is_full = space.is_full();
            }
            if self.read(|state| state.settings.profile(self.id()) != Some(&profile)) {
                // The next review tries again if this fails.
                let _ = self.propose(Command::Settings(SettingsCommand::Introduce(self.id(), profile.clone()))).await;
            }
            tokio::time::sleep(REVIEW_INTERVAL).await;
        }
    }
}
