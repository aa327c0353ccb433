//! Why a trace is incomplete. docs/assembly.md explains each code to users.

use reqpath_records::{Name, Reason};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    AgentLate(Name),
    AgentSilent(Name),
    AgentDropped(Name),
    /// With the host that should have recorded it, if there is only one.
    CalleeMissing(Option<Name>),
    CallerMissing(Option<Name>),
    ParentMissing(Name),
    EndNotSeen(Name),
    /// The trace that this one belongs with had been sealed.
    SealedApart,
    AmbiguousJoin,
    NeverClaimed,
}

impl From<Gap> for Reason {
    fn from(gap: Gap) -> Self {
        let (code, subject) = match gap {
            Gap::AgentLate(host) => ("agent_late", Some(host)),
            Gap::AgentSilent(host) => ("agent_silent", Some(host)),
            Gap::AgentDropped(host) => ("agent_dropped", Some(host)),
            Gap::CalleeMissing(host) => ("callee_missing", host),
            Gap::CallerMissing(host) => ("caller_missing", host),
            Gap::ParentMissing(host) => ("parent_missing", Some(host)),
            Gap::EndNotSeen(host) => ("end_not_seen", Some(host)),
            Gap::SealedApart => ("sealed_apart", None),
            Gap::AmbiguousJoin => ("ambiguous_join", None),
            Gap::NeverClaimed => ("never_claimed", None),
        };
        Reason { code: code.into(), subject }
    }
}
