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
        Doubt::Unreadable(callee) => format!("its calls to {callee} cannot be read"),
        Doubt::Hidden(callee) => format!("the answers that it gets from {callee} cannot be read"),
        Doubt::JudgedBySize => "its answers cannot be read, and are judged by their sizes".into(),
        Doubt::OddSizes(caller) => format!("its answers only have an unusual size, and {caller} may mishandle them"),
        Doubt::Sampled => "the calls to it cannot be read, and are judged by a sample of their timing".into(),
        Doubt::Gateway => "its answers blame an upstream whose calls were not seen to fail".into(),
        Doubt::Unconnected(service) => {
            format!("it is only taken to lie behind {service}, whose own requests are not seen")
        }
        Doubt::MaybeBehind(service) => format!("{service}, whose own requests are not seen, may lie behind it"),
        Doubt::Upstream(proxy) => format!("it is only taken to lie behind {proxy}, as by a Unix socket"),
        Doubt::UnseenUpstream => "it may pass those requests on unseen, as by a Unix socket".into(),
        Doubt::Unreported => "its agent has not reported most of its requests".into(),
        Doubt::Unobserved => "no agent shows what lies behind it".into(),
        Doubt::Proxied(proxy) => format!("it is only taken to lie behind {proxy}, which has no agent"),
        Doubt::AlsoSlow(callee) => format!("{callee}, which it calls, is slower too"),
        Doubt::AlsoFailing(callee) => format!("some of its calls to {callee} have begun to fail too"),
        Doubt::Uncalled(callee) => format!("its calls to {callee} have stopped"),
        Doubt::Uncompared(callee) => format!("nothing earlier shows whether {callee}, which it waits for, is slow"),
        Doubt::OtherEnd(other) => format!("{other}, at the other end of those calls, may be at fault"),
        Doubt::OutOfReach => "some traces that might point elsewhere are out of reach".into(),
        Doubt::Unchanged => "it fails no more of its calls than it did before".into(),
        Doubt::UsersLeft => "the users went away sooner than such requests usually end".into(),
        Doubt::NewEntry => "that time is spent for a new route, whose work may be meant to be heavy".into(),
        Doubt::SlowUsers => "it may only be waiting for users on slow links".into(),
        Doubt::UnsureLinks => "the links of its calls are unsure".into(),
        Doubt::BadRequests => "the requests themselves may be wrong".into(),
        Doubt::InCompany => "several other services are slower too, as on a machine that is short of CPU".into(),
        Doubt::Shared(other) => format!("{other} has about as large a part"),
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
    let is_blindness = |doubt: &Doubt| !matches!(doubt, Doubt::OtherEnd(_) | Doubt::Uncalled(_));
    match culprit.is_sure() {
        true => culprit.doubts().find(is_blindness).map(|it| format!(", though {}", doubt(it))),
        false => culprit.doubts().next().map(|it| format!(", but {}", doubt(it))),
    }
    .unwrap_or_default()
}
