//! Evidence that is enough to take away the all-clear or a culprit's certainty, and evidence that is not.

use reqpath_records::{Kind, SECOND_NS, Stuck};

use crate::blame::{finding_in, outline};
use crate::scene::{hop, play};
use crate::support::Cluster;

/// Of a route's ten requests a second, so many take 2.8 s and the rest 10 ms. One took 20 s. None has ended for the last
/// seconds, and so many are stuck.
async fn with_cache_misses(misses: i64, frozen_s: i64, count: u32) -> String {
    let report = |tick: i64| {
        let ms = if tick % 10 < misses { 2_800 } else { 10 };
        (tick < 10_000 - 10 * frozen_s).then(|| hop("web", "GET /report", if tick == 8_100 { 20_000 } else { ms }))
    };
    let traces = play(800..1000, |tick| report(tick).into_iter().chain(vec![hop("web", "GET /", 5); 3]));
    let oldest_age_ns = (frozen_s + 3) * SECOND_NS;
    let stuck = Stuck { kind: Kind::Server, method: "GET /report".into(), peer: None, count, oldest_age_ns };
    outline(&finding_in(&traces, Cluster { stuck: vec![("web", stuck)], ..Cluster::default() }).await)
}

#[tokio::test]
async fn a_frozen_route_with_slow_cache_misses_is_named() {
    assert_eq!(with_cache_misses(1, 15, 130).await, "web hangs");
    assert_eq!(with_cache_misses(1, 0, 5).await, "Calm");
}

#[tokio::test]
async fn one_long_request_does_not_excuse_far_more_open_ones_than_a_slow_route_has() {
    assert_eq!(with_cache_misses(4, 15, 130).await, "Unknown");
    assert_eq!(with_cache_misses(4, 0, 12).await, "Calm");
}
