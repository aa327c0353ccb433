//! Which members should vote.

use std::collections::BTreeSet;

use reqpath_platform::NodeId;

use crate::types::Membership;

/// Two nodes both vote: that survives no failure, but a lone voter would acknowledge with one copy.
pub(crate) fn voters_for(members: usize) -> usize {
    if members >= 5 { 5 } else { members.min(3) }
}

/// In the middle of a change, the smaller of the old and new sets.
pub(crate) fn settled_voters(membership: &Membership) -> usize {
    membership.get_joint_config().iter().map(BTreeSet::len).min().unwrap_or(0)
}

/// A member's claim to a vote, the strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claim {
    Leader,
    FitVoter,
    /// Unfit for too short a time to be replaced; it may only be restarting.
    AilingVoter,
    FitLearner,
    DeadVoter,
    UnfitLearner,
}

/// The best voters among these members, unless no majority of them could vote now.
pub(crate) fn choose_voters(mut members: Vec<(Claim, NodeId)>) -> Option<BTreeSet<NodeId>> {
    let wanted = voters_for(members.len());
    members.retain(|(claim, _)| *claim != Claim::UnfitLearner);
    members.sort();
    members.truncate(wanted);
    let fit = members.iter().filter(|(claim, _)| !matches!(claim, Claim::AilingVoter | Claim::DeadVoter)).count();
    (2 * fit > members.len()).then(|| members.into_iter().map(|(_, id)| id).collect())
}
