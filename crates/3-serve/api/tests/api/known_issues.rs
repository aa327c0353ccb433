//! Causes that leave the same records as a likelier one, which is named in their place.

use crate::blame::{database, verdict, web};

/// Like a slow statement.
#[tokio::test]
#[should_panic(expected = "database slow? is named")]
async fn known_issue_packet_loss_at_a_caller_with_one_callee_names_the_caller() {
    let named = verdict(|broken, tick| [web([database(if broken && tick % 8 == 0 { 200 } else { 1 })])]).await;
    assert!(named.starts_with("web"), "{named} is named");
}
