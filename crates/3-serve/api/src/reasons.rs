//! Why a trace is incomplete, in words.

use reqpath_records::{Name, Reason};

/// A sentence for the reader of a trace's reason or note. A code that is not known here is returned as it is.
pub(crate) fn explain_reason(reason: Reason) -> String {
    let host = reason.subject.map_or("the other host", Name::as_str);
    match reason.code.as_str() {
        "agent_late" => format!("The agent on {host} had not caught up by the deadline."),
        "agent_silent" => format!("The agent on {host} was silent."),
        "agent_dropped" => format!("The agent on {host} lost data during this request."),
        "out_of_reach" => format!("The cluster could not read the spans of {host}, since nodes were out of reach."),
        "queued" => format!("The spans of {host} still waited behind a backlog of older ones at the deadline."),
        "peer_unproven" if reason.subject.is_none() => {
            "A call's other side was not found, and may have been on a host with an agent.".into()
        }
        "peer_unproven" => format!("A call's other side may be on {host}, whose agent had not caught up."),
        "callee_missing" => format!("A call was made, but {host} has no record of serving it."),
        "caller_missing" => format!("This request was served, but {host} has no record of making it."),
        "renumbered" => {
            format!("Calls to or from {host} cannot be joined: something in between changes TCP sequence numbers.")
        }
        "calls_missing" => format!("A request may lack calls, at a time when calls from {host} went unrecorded."),
        "parent_missing" => format!("The request that made this call on {host} was not recorded."),
        "parent_open" => format!(
            "The request that made this call was still open when {host} fell silent, or when its node ran out of memory."
        ),
        "parent_not_found" => format!("A request on {host} probably made this call, but it could not be told which."),
        "matcher_failed" => format!("Matching failed for a process on {host}, so its calls were left unlinked."),
        "end_not_seen" => format!("The agent on {host} never saw a request end."),
        "sealed_apart" => "Part of this call tree could not be joined in time, and is a trace of its own.".into(),
        "caller_apart" => "This request was not joined in time to its call, which may be in another trace.".into(),
        "ambiguous_join" => "Several calls looked alike, so their two sides were not joined.".into(),
        "never_claimed" => "The links above this request form a cycle, which was cut here.".into(),
        "late" => "The trace became final more than 10 s after its root ended, or may have during an outage.".into(),
        "unheard_agent" => format!("A peer that seems to have no agent may be {host}, whose agent has not been heard."),
        "silent_agent" => {
            format!("The agent on {host} was silent, though nothing suggests that it had a part in this.")
        }
        "guessed_owner" => format!("The agent on {host} had to guess which process a connection was of."),
        "misnamed_call" => format!("A call of this request may have been put down to another process on {host}."),
        "reset_connection" => {
            format!("A process on {host} had a connection that was reset, and a call on it fails unseen.")
        }
        "silent_neighbour" => {
            format!("A machine near {host} did not answer, and a brief attempt to reach it goes unseen.")
        }
        "udp_exchange" => format!("A process on {host} used UDP meanwhile, in which no calls are read."),
        "unix_peer" => format!("A process on {host} uses a Unix socket, whose calls are seen only with probes."),
        "other" => format!("The agent on {host} may not have seen all calls."),
        _ => reason.to_string(),
    }
}
