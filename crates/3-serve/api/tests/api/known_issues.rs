//! Causes that leave the same records as a likelier one, which is named in their place.

use crate::blame::{database, verdict, web};
use crate::scene::hop;

/// Like a slow statement.
#[tokio::test]
#[should_panic(expected = "database slow? is named")]
async fn known_issue_packet_loss_at_a_caller_with_one_callee_names_the_caller() {
    let named = verdict(|broken, tick| [web([database(if broken && tick % 8 == 0 { 200 } else { 1 })])]).await;
    assert!(named.starts_with("web"), "{named} is named");
}

/// Like a database that has become slow for some statements.
#[tokio::test]
#[should_panic(expected = "database slow? is named")]
async fn known_issue_a_heavier_mix_under_one_entry_accuses_nobody() {
    let query = |is_heavy| hop("web", "POST /query", 2).calling([database(if is_heavy { 80 } else { 2 })]);
    let named = verdict(|shifted, tick| [query(tick % 20 < if shifted { 10 } else { 1 })]).await;
    assert!(!named.contains(' '), "{named} is named");
}
