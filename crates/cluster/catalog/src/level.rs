//! The cluster's feature level, which lets two neighbouring releases work together.
//!
//! No node writes what the earlier release cannot read, to a disk, the log or the wire, until the level has risen.
//! It rises only by an operator's order, so until then any node can go back.

use std::time::Duration;

use reqpath_platform::NodeId;

use crate::{Catalog, Command, ProposeError, SettingsCommand, State};

/// What this release can do. A release that adds a command, a message or a format, or changes what one means, raises
/// this, and uses the novelty only once [`Catalog::level`] has risen too.
pub const LEVEL: u32 = 6;
/// The previous release's. No node works below it, so only the replay of old logs knows the earlier levels.
const LEVEL_MIN: u32 = LEVEL - 1;
const OLD_MEMBER_PAUSE: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(20);

#[derive(Debug, thiserror::Error)]
pub enum RaiseError {
    #[error("node {0} has not yet run this release. Upgrade it or remove it first")]
    NotUpgraded(NodeId),
    #[error(transparent)]
    Propose(#[from] ProposeError),
}

impl Catalog {
    /// As this node has applied it, so another node may know of a rise a moment sooner. It never falls.
    pub fn level(&self) -> u32 {
        self.read(|state| state.settings.level())
    }

    pub fn has_fifth_level(&self) -> bool {
        self.read(|state| state.settings.has_fifth_level())
    }

    pub fn has_sixth_level(&self) -> bool {
        self.read(|state| state.settings.has_sixth_level())
    }

    /// Whether a member runs a release that can no longer follow. Those before the fourth level do not tell theirs.
    pub(crate) fn is_left_behind(&self, node: NodeId) -> bool {
        self.level() >= LEVEL_MIN && self.told_level(node).is_some_and(|level| level < self.level())
    }

    /// A new cluster starts at its first leader's level. Every node waits for this before its first command.
    pub async fn await_first_level(&self) {
        while self.read(State::is_new) {
            let raise = Command::Settings(SettingsCommand::RaiseLevel(LEVEL));
            if self.leader() != Some(self.id()) || self.propose(raise).await.is_err() {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Raises the level of an older folder or backup to the least that this release works at. It waits while a member
    /// that answers could not follow.
    pub async fn await_least_level(&self) {
        while self.level() < LEVEL_MIN {
            // A node's profile comes first, since it keeps the disk budget that level 1 had granted.
            let is_introduced =
                self.read(|state| state.settings.profile(self.id()).is_some_and(|it| it.level == LEVEL));
            let is_too_old = |&id: &NodeId| self.told_level(id).is_some_and(|level| level < LEVEL_MIN);
            if let Some(node) = self.members().iter().map(|member| member.id).find(is_too_old) {
                tracing::warn!(%node, "this release cannot work beside that node's. Stop or upgrade that node");
                tokio::time::sleep(OLD_MEMBER_PAUSE).await;
            } else if !is_introduced
                || self.propose(Command::Settings(SettingsCommand::RaiseLevel(LEVEL_MIN))).await.is_err()
            {
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Raises the level to this release's, for good.
    pub async fn raise_level(&self) -> Result<(), RaiseError> {
        self.barrier().await.map_err(ProposeError::from)?;
        match self.oldest_member() {
            Some((level, node)) if level < LEVEL => Err(RaiseError::NotUpgraded(node)),
            _ => Ok(self.propose(Command::Settings(SettingsCommand::RaiseLevel(LEVEL))).await.map(drop)?),
        }
    }

    fn oldest_member(&self) -> Option<(u32, NodeId)> {
        let members = self.members();
        self.read(|State { settings, .. }| {
            members.iter().map(|member| (settings.profile(member.id).map_or(0, |it| it.level), member.id)).min()
        })
    }
}
