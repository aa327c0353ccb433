//! Keeps withdrawn tokens from working again when copies of all data folders are put back.
//!
//! No folder can tell that it is an old copy. So each node also notes withdrawals in its machine's memory, which putting a
//! folder back does not reach, and withdraws again whatever the catalog has forgotten.

use std::time::Duration;

use reqpath_catalog::{Catalog, Command, SettingsCommand, WITHDRAWN_TOKENS_MAX};
use reqpath_platform::{Machine, Platform};

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);

fn note_key(catalog: &Catalog) -> u64 {
    catalog.cluster().wrapping_add(catalog.id().0)
}

/// The tokens' digests, oldest first.
pub(crate) fn recall(machine: &dyn Machine, catalog: &Catalog) -> Vec<String> {
    let note = machine.recall(note_key(catalog)).unwrap_or_default();
    String::from_utf8_lossy(&note).lines().map(String::from).collect()
}

pub(crate) async fn keep_withdrawn(platform: Platform, catalog: Catalog) {
    let (mut noted, mut newest) = (recall(&*platform.machine, &catalog), None);
    loop {
        let revived = catalog.read(|state| {
            state.settings.tokens.values().find(|token| noted.contains(&token.digest)).map(|token| token.name.clone())
        });
        if let Some(name) = revived {
            tracing::warn!(
                name,
                "the catalog has gone back to before this token's withdrawal, so it is withdrawn again"
            );
            // The next review tries again if this fails.
            let _ = catalog.propose(Command::Settings(SettingsCommand::WithdrawToken(name))).await;
        }
        if catalog.read(|state| state.settings.withdrawn_tokens.last() != newest.as_ref()) {
            let listed = catalog.read(|state| state.settings.withdrawn_tokens.clone());
            newest = listed.last().cloned();
            noted.retain(|digest| !listed.contains(digest));
            noted.extend(listed);
            noted.drain(..noted.len().saturating_sub(WITHDRAWN_TOKENS_MAX));
            platform.machine.remember(note_key(&catalog), noted.join("\n").as_bytes());
        }
        tokio::time::sleep(REVIEW_INTERVAL).await;
    }
}
