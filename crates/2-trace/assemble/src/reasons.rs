//! Why a trace is incomplete, and the notes on what a complete one may lack. The API's `reasons.rs` has a sentence for each.

use reqpath_records::{Blindness, Kind, Name, Reason};

use crate::coverage::{Coverage, GIVEN_UP_AFTER_NS};

/// That a host which was only just given up is the peer after all. No record could measure this, so it is a guess.
const UNHEARD_DOUBT: f32 = 0.2;
/// The same for a host that nothing points to. It is the least doubt that is stored.
const SILENT_DOUBT: f32 = 0.001;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gap {
    AgentLate(Name),
    AgentSilent(Name),
    AgentDropped(Name),
    /// The cluster has the host's spans, and cannot read them.
    OutOfReach(Name),
    /// The cluster has the host's spans, and is still linking older ones.
    Queued(Name),
    /// It is unknown whether the peer has an agent. With a host that could be it, and has not reported that far.
    PeerUnproven(Option<Name>),
    /// With the host that should have recorded it, if there is only one.
    CalleeMissing(Option<Name>),
    CallerMissing(Option<Name>),
    CallsMissing(Name),
    /// This host recorded the other side, under another sequence number.
    Renumbered(Name),
    ParentMissing(Name),
    /// Its request may yet be recorded.
    ParentOpen(Name),
    ParentNotFound(Name),
    MatcherFailed(Name),
    EndNotSeen(Name),
    /// The trace that this one belongs with had been sealed.
    SealedApart,
    /// The same for a request whose call is no longer remembered, and so cannot be named.
    CallerApart,
    AmbiguousJoin,
    NeverClaimed,
    /// Its age is not known.
    Late,
    /// A note. The host could be the peer, but is probably dead or has only greeted.
    UnheardAgent(Name),
    /// A note. The host was silent, and nothing points to it as the peer.
    SilentAgent(Name),
    /// A note, which its fragment's confidence already allows for.
    BlindSpot(Blindness, Name),
}

impl Gap {
    /// For a span whose other side may be in another trace.
    pub fn apart(kind: Kind) -> Gap {
        if kind == Kind::Client { Gap::SealedApart } else { Gap::CallerApart }
    }

    /// A request whose caller's agent is behind says also that it is the caller that it lacks.
    pub fn lacking_caller(gap: Reason) -> Option<Reason> {
        match gap.code.as_str() {
            "agent_late" | "agent_silent" | "out_of_reach" => Some(Gap::CallerMissing(gap.subject).into()),
            "queued" => Some(Gap::CallerApart.into()),
            _ => None,
        }
    }
}

impl From<Gap> for Reason {
    fn from(gap: Gap) -> Self {
        let (code, subject) = match gap {
            Gap::AgentLate(host) => ("agent_late", Some(host)),
            Gap::AgentSilent(host) => ("agent_silent", Some(host)),
            Gap::AgentDropped(host) => ("agent_dropped", Some(host)),
            Gap::OutOfReach(host) => ("out_of_reach", Some(host)),
            Gap::Queued(host) => ("queued", Some(host)),
            Gap::PeerUnproven(host) => ("peer_unproven", host),
            Gap::CalleeMissing(host) => ("callee_missing", host),
            Gap::CallerMissing(host) => ("caller_missing", host),
            Gap::Renumbered(host) => ("renumbered", Some(host)),
            Gap::CallsMissing(host) => ("calls_missing", Some(host)),
            Gap::ParentMissing(host) => ("parent_missing", Some(host)),
            Gap::ParentOpen(host) => ("parent_open", Some(host)),
            Gap::ParentNotFound(host) => ("parent_not_found", Some(host)),
            Gap::MatcherFailed(host) => ("matcher_failed", Some(host)),
            Gap::EndNotSeen(host) => ("end_not_seen", Some(host)),
            Gap::SealedApart => ("sealed_apart", None),
            Gap::CallerApart => ("caller_apart", None),
            Gap::AmbiguousJoin => ("ambiguous_join", None),
            Gap::NeverClaimed => ("never_claimed", None),
            Gap::Late => ("late", None),
            Gap::UnheardAgent(host) => ("unheard_agent", Some(host)),
            Gap::BlindSpot(kind, host) => (kind.word(), Some(host)),
            Gap::SilentAgent(host) => ("silent_agent", Some(host)),
        };
        Reason { code: code.into(), subject }
    }
}

/// The probability that a tree with this reason has all its spans and links.
pub(crate) fn chance_of_wholeness(reason: &Reason) -> f32 {
    match reason.code.as_str() {
        "late" => 1.0,
        // These say that it cannot be told.
        "peer_unproven" | "agent_dropped" | "calls_missing" | "end_not_seen" => 0.5,
        _ => 0.0,
    }
}

/// Notes travel with a fragment's gaps, and leave its trace complete.
pub(crate) fn is_note(reason: &Reason) -> bool {
    let code = reason.code.as_str();
    matches!(code, "unheard_agent" | "silent_agent") || Blindness::ALL.iter().any(|kind| kind.word() == code)
}

/// The probability that the host which a note names holds no part of the tree. The longer it is silent, the likelier it is dead.
pub(crate) fn chance_despite(note: &Reason, coverage: &Coverage) -> f32 {
    match (note.code.as_str(), note.subject) {
        ("unheard_agent", Some(host)) => {
            1.0 - UNHEARD_DOUBT * GIVEN_UP_AFTER_NS as f32 / coverage.silent_ns(host).max(GIVEN_UP_AFTER_NS) as f32
        }
        ("silent_agent", _) => 1.0 - SILENT_DOUBT,
        _ => 1.0,
    }
}
