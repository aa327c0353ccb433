//! The model's findings in words.

use reqpath_blame::{Culprit, Doubt, Fault};

/// A fault's code, and what goes on from its culprit's name.
pub(super) fn fault(fault: Fault) -> (&'static str, &'static str) {
    match fault {
        Fault::Errors => ("errors", "answers with errors"),
        Fault::Rejects => ("rejects", "turns calls down"),
        Fault::Throttles => ("throttles", "throttles its callers"),
        Fault::Refuses => ("refuses", "refuses connections"),
        Fault::Unreachable => ("unreachable", "cannot be reached"),
        Fault::Drops => ("drops", "drops connections"),
        Fault::Handshakes => ("handshakes", "fails its TLS handshakes, as with a bad certificate"),
        Fault::Gone => ("gone", "has stopped serving"),
        Fault::Hangs => ("hangs", "does not answer in time"),
        Fault::Slow => ("slow", "is slow"),
        Fault::Network => ("network", "has trouble on its network"),
        Fault::Floods => ("floods", "makes many more calls than it did"),
        Fault::Impatient => ("impatient", "gives up on calls that are as quick as ever"),
    }
}

/// A clause in which "it" is the culprit.
pub(super) fn doubt(doubt: Doubt) -> String {
    match doubt {
        Doubt::Unread(callee) => format!("the answers that it gets from {callee} cannot be read"),
        Doubt::Indirect => "its answers are judged only by their sizes and times".into(),
        Doubt::Unproven => "an agent may only have missed or misread how those calls ended".into(),
        Doubt::Unreported => "its agent has not reported most of its requests".into(),
        Doubt::Unobserved => "no agent shows what lies behind it".into(),
        Doubt::Proxied(proxy) => format!("it is only taken to lie behind {proxy}, which has no agent"),
        Doubt::UnseenUpstream => "it may pass those requests on in a way that no agent saw".into(),
        Doubt::Callee(callee, Fault::Gone) => format!("its calls to {callee} have stopped"),
        Doubt::Callee(callee, how) => format!("{callee}, which it calls, {} too", fault(how).1),
        Doubt::FewerCalls(callee) => format!("it makes fewer calls to {callee}, as it would behind a circuit breaker"),
        Doubt::OtherEnd(other) => format!("{other}, at the other end of those calls, may be at fault"),
        Doubt::NewPort(address) => format!("it may be right to call the new port {address}, where nothing listens"),
        Doubt::Users => "its users, or their links, may be at fault".into(),
        Doubt::Shared(other) => format!("others have much of the trouble too, above all {other}"),
        Doubt::Beside(other) => format!("the same requests may have failed at {other}"),
        Doubt::Chance => "it has always failed a little, and the rise may be chance".into(),
        Doubt::Undated => "too little has been seen to rule out what it calls".into(),
        Doubt::InCompany => "most other services are slower too, as on a machine that is short of CPU".into(),
        Doubt::Unchanged => "it fails no more of its calls than it did before".into(),
        Doubt::HeavierMix => "it may only be asked for more of the heavy work that it has always done".into(),
        Doubt::ShortHistory => "only a few seconds show what is usual".into(),
        Doubt::OutOfReach => "some traces that might point elsewhere are out of reach".into(),
    }
}

/// Goes on from the culprit's name, such as `refuses connections at 10.0.0.5:80`.
pub(super) fn conduct(culprit: &Culprit) -> String {
    let address = culprit.address.map(|address| address.to_string()).filter(|it| *it != culprit.party.to_string());
    let at = address.map_or(String::new(), |address| format!(" at {address}"));
    format!("{}{at}", fault(culprit.fault).1)
}

/// What must be said with a culprit's name: the doubt that makes it unsure, or else any blindness.
pub(super) fn hedge(culprit: &Culprit) -> String {
    let is_blindness = |doubt: &Doubt| !matches!(doubt, Doubt::OtherEnd(_));
    match culprit.is_sure() {
        true => culprit.doubts().find(is_blindness).map(|it| format!(", though {}", doubt(it))),
        false => culprit.doubts().next().map(|it| format!(", but {}", doubt(it))),
    }
    .unwrap_or_default()
}
