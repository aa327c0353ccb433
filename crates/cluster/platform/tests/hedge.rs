use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use reqpath_platform::hedge::{Budget, Health, Hedge};
use tokio::time::{Instant, sleep};

const PATIENCE: Duration = Duration::from_millis(100);

/// A thousand requests in ten seconds to peers that take this long. Gives how many were sent, and the longest wait.
async fn ask(peers: [Duration; 3]) -> (u32, Duration) {
    let (health, budget, sent) = (Health::default(), Budget::default(), AtomicU32::new(0));
    let request = async |number: u32| {
        sleep(number * Duration::from_millis(10)).await;
        let (began, mut order) = (Instant::now(), [0, 1, 2]);
        order.sort_by_key(|&peer| health.is_suspect(peer));
        let send = |peer: usize| {
            sent.fetch_add(1, Relaxed);
            sleep(peers[peer]).map(Ok::<(), ()>).boxed()
        };
        Hedge::new((&health, &budget), order, PATIENCE, send).next_success().await.unwrap();
        began.elapsed()
    };
    let longest = join_all((0..1000).map(request)).await.into_iter().max().unwrap();
    (sent.into_inner(), longest)
}

#[tokio::test(start_paused = true)]
async fn a_dead_peer_costs_no_request_more_than_twice_the_patience() {
    let (sent, longest) = ask([100 * PATIENCE, PATIENCE / 10, PATIENCE / 10]).await;
    assert!(sent < 1060 && longest <= 2 * PATIENCE + PATIENCE / 5, "{sent} {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn peers_that_are_all_slow_get_little_more_work() {
    for factor in [2, 5, 30] {
        let (sent, _) = ask([factor * PATIENCE; 3]).await;
        assert!(sent < 1070, "{sent}");
    }
}
