//! Which members should vote.

use std::collections::{BTreeMap, BTreeSet};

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

/// The best voters among these members, unless no majority of them could vote now. Among the living, each zone's first
/// comes before any zone's second, so that no zone holds a majority if that can be helped.
pub(crate) fn choose_voters(
    mut members: Vec<(Claim, NodeId)>,
    zones: &BTreeMap<NodeId, String>,
) -> Option<BTreeSet<NodeId>> {
    let wanted = voters_for(members.len());
    members.retain(|(claim, _)| *claim != Claim::UnfitLearner);
    members.sort();
    let mut seated = BTreeMap::<&str, usize>::new();
    let rank = |(claim, id): (Claim, NodeId)| {
        let round = zones.get(&id).map_or(0, |zone| *seated.entry(zone).and_modify(|count| *count += 1).or_default());
        (claim == Claim::DeadVoter, round, claim, id)
    };
    let ranked = BTreeSet::from_iter(members.into_iter().map(rank));
    let members = Vec::from_iter(ranked.into_iter().take(wanted).map(|(.., claim, id)| (claim, id)));
    let fit = members.iter().filter(|(claim, _)| !matches!(claim, Claim::AilingVoter | Claim::DeadVoter)).count();
    (2 * fit > members.len()).then(|| members.into_iter().map(|(_, id)| id).collect())
}
