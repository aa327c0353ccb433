//! Frees the names of departed pods. Spans hold names as plain pointers, so only a new process can: see
//! `journal/freeing-names.md`. Nodes take turns, long before the table is full.

use std::time::Duration;

use reqpath_blobs::{Peer, Registry};
use reqpath_catalog::Catalog;
use reqpath_platform::NodeId;
use reqpath_records::{NAME_TABLE_BYTES_MAX, Name, SECOND_NS, renew_name_shares};
use tokio::time::{Instant, sleep};

/// About a million pods. The other half leaves time to wait for a calm moment.
const DUE_BYTES: usize = NAME_TABLE_BYTES_MAX / 2;
/// By now hosts' shares are so small that spans would soon be refused, which is worse than any restart.
const URGENT_BYTES: usize = NAME_TABLE_BYTES_MAX / 8 * 7;
/// A node may begin in the first half of its turn, and is back before the next.
const TURN_NS: i64 = 120 * SECOND_NS;
const INTERVAL: Duration = Duration::from_secs(10);
/// A flood of names must not keep the nodes restarting.
const UPTIME_MIN: Duration = Duration::from_hours(1);
const SHARES_LAST: Duration = Duration::from_hours(24);

/// Returns when the node should start again.
pub(crate) async fn await_renewal(catalog: &Catalog) {
    let mut shared = Instant::now();
    sleep(UPTIME_MIN).await;
    loop {
        let is_calm = catalog.readiness().is_ok() && !catalog.is_behind();
        if is_due(Name::table_bytes(), catalog.id(), &catalog.peers(), catalog.now_ns(), is_calm) {
            return;
        }
        if shared.elapsed() >= SHARES_LAST {
            shared = Instant::now();
            renew_name_shares();
        }
        sleep(INTERVAL).await;
    }
}

fn is_due(table_bytes: usize, own: NodeId, peers: &[Peer], now_ns: i64, is_calm: bool) -> bool {
    let turn = ((now_ns / TURN_NS) as usize).checked_rem(peers.len());
    let is_own_turn = turn.is_some_and(|turn| peers[turn].id == own) && now_ns % TURN_NS < TURN_NS / 2;
    let is_calm = is_calm && peers.iter().all(|peer| peer.up);
    is_own_turn && table_bytes >= if is_calm { DUE_BYTES } else { URGENT_BYTES }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node that is due within one round of turns, with the second.
    fn due(table_bytes: usize, down: Option<u64>, is_calm: bool) -> Vec<(u64, i64)> {
        let peer =
            |id| Peer { id: NodeId(id), address: String::new(), zone: None, up: down != Some(id), draining: false };
        let peers = [1, 2, 3].map(peer);
        let moments = (0..3 * TURN_NS / SECOND_NS).flat_map(|second| [1, 2, 3].map(|id| (id, second)));
        moments.filter(|&(id, second)| is_due(table_bytes, NodeId(id), &peers, second * SECOND_NS, is_calm)).collect()
    }

    #[test]
    fn nodes_whose_tables_fill_together_start_again_a_minute_apart() {
        assert_eq!(due(DUE_BYTES - 1, None, true), []);
        let moments = due(DUE_BYTES, None, true);
        let pauses = moments.windows(2).filter(|pair| pair[0].0 != pair[1].0).map(|pair| pair[1].1 - pair[0].1);
        assert_eq!(Vec::from_iter(pauses), [61, 61]);
    }

    #[test]
    #[should_panic(expected = "they fill the table")]
    fn known_issue_names_that_nothing_holds_bring_no_restart_nearer() {
        let before = Name::table_bytes();
        (0..10_000).for_each(|pod| _ = Name::new(&format!("departed-pod-{pod}")));
        renew_name_shares();
        assert!(Name::table_bytes() < before + 100_000, "they fill the table");
    }

    #[test]
    fn trouble_puts_it_off_until_names_would_be_refused() {
        for (down, is_calm) in [(Some(3), true), (None, false)] {
            assert_eq!(due(URGENT_BYTES - 1, down, is_calm), []);
            assert_eq!(due(URGENT_BYTES, down, is_calm), due(DUE_BYTES, None, true));
        }
    }
}
