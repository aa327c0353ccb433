//! Causes that leave the same records as a likelier one, which is named in their place.

use reqpath_records::{Labels, SECOND_NS};

use crate::blame::{ONSET, database, finding_in, incident, verdict, web};
use crate::support::{Cluster, START_NS};

/// Like a slow statement.
#[tokio::test]
#[should_panic(expected = "database slow? is named")]
async fn known_issue_packet_loss_at_a_caller_with_one_callee_names_the_caller() {
    let named = verdict(|broken, tick| [web([database(if broken && tick % 8 == 0 { 200 } else { 1 })])]).await;
    assert!(named.starts_with("web"), "{named} is named");
}

#[tokio::test]
#[should_panic(expected = "only the culprit's releases count")]
async fn known_issue_a_callers_release_that_slows_its_callee_is_told() {
    let mut traces = incident(|released, _| [web([database(if released { 80 } else { 2 })])]);
    for root in traces.iter_mut().map(|trace| &mut trace.spans[0].span) {
        let is_new = root.start_ns >= START_NS + ONSET / 10 * SECOND_NS;
        root.facts.labels = Labels::new([("version", if is_new { "2" } else { "1" })]);
    }
    assert!(finding_in(&traces, Cluster::default()).await.release.is_some(), "only the culprit's releases count");
}
