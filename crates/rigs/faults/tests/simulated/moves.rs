//! Hosts that change nodes get the answers that they would get on one node, and as soon.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use reqpath_faults::Verdict;
use reqpath_faults::simulated::{Rig, SECOND, Scenario};
use reqpath_records::SECOND_NS;
use reqpath_sim::Workload;
use tokio::time::sleep;

use crate::present::marked;
use crate::{WARM, lasting, list, prompt, survive, survive_with};

/// In the incident `ledger` takes seconds and often fails, so its callers' requests are announced long before they end.
/// The other hosts keep the fleet's middle where it is while one is behind.
const WORKLOAD: &str = r#"
seconds = 40
incident = { during_s = [15, 40], effects = [{ service = "ledger", waits = 40, error_chance = 0.5 }] }

[[service]]
name = "gateway"
runtime = "go"
users_per_s = 20
endpoint = [{ method = "POST /pay", plan = [{ call = ["payments"] }] }]

[[service]]
name = "payments"
runtime = "servlet"
endpoint = [{ method = "POST /charges", plan = [{ call = ["ledger"] }] }]

[[service]]
name = "ledger"
runtime = "go"
endpoint = [{ method = "POST /entries", plan = [{ wait_ms = [50, 0.5] }] }]

[[service]]
name = "pages"
runtime = "go"
replicas = 9
users_per_s = 9
endpoint = [{ method = "GET /", plan = [{ wait_ms = [5, 0.5] }] }]
"#;
const MOVED_EVERY: Duration = Duration::from_secs(3);

fn incident(seed: u64, nodes: usize) -> Scenario {
    Scenario { nodes, workload: Workload::parse(WORKLOAD, "moves".as_ref()).unwrap(), ..prompt(seed, &[]) }
}

fn right_first_failures(verdict: &Verdict) -> (u64, u64) {
    let share = verdict.accuracy.share("first failure: service");
    (share.hits, share.of)
}

#[test]
fn first_failures_are_as_right_as_on_one_node_while_hosts_move() {
    for seed in 931..936 {
        let (alone, _) = survive(&incident(seed, 1));
        let (moved, _) = survive_with(&incident(seed, 3), async |rig: &Rig| {
            sleep(WARM - 5 * SECOND).await;
            let moves = async {
                for turn in 0..10 {
                    sleep(MOVED_EVERY).await;
                    rig.move_hosts(turn).await?;
                }
                Ok(())
            };
            // An heir then needs seconds to catch up, and its hosts' batches are announced meanwhile.
            futures::join!(moves, rig.starve_linkers(2.0, 30 * SECOND)).0
        });
        let [alone, moved] = [alone, moved].map(|verdict| right_first_failures(&verdict));
        assert!(alone.1 > 200 && moved >= alone, "{moved:?} are right, against {alone:?}");
    }
}

/// The nodes can link three times the traffic, so two minutes of it take them about one.
#[test]
fn moves_end_no_live_window_and_rewind_no_backlog() {
    const AWAY: Duration = Duration::from_secs(120);
    for seed in 941..944 {
        let (mut back_ns, mut live_windows, mut rewound_ns) = (0, BTreeSet::new(), 0);
        let (_, history) = survive_with(&lasting(WARM + AWAY + 45 * SECOND, seed), async |rig: &Rig| {
            sleep(WARM - 3 * SECOND).await;
            let course = async {
                sleep(3 * SECOND).await;
                rig.fleet.uplink.set_cut(true);
                sleep(AWAY).await;
                rig.fleet.uplink.set_cut(false);
                back_ns = rig.history.now_ns();
                sleep(6 * SECOND).await;
                let (catalog, mut reached_ns) = (rig.cluster.any().catalog().context("a node is down")?, 0);
                for tick in 0..240 {
                    if tick % 20 == 0 {
                        rig.move_hosts(tick).await?;
                    }
                    sleep(SECOND / 10).await;
                    live_windows.insert(catalog.read(|state| state.live_window().map(|it| it.epoch)));
                    let front_ns = catalog.read(|state| state.backlogs(None).map(|it| it.front_ns).min());
                    reached_ns = front_ns.unwrap_or(0).max(reached_ns);
                    rewound_ns = front_ns.map_or(0, |ns| reached_ns - ns).max(rewound_ns);
                }
                Ok(())
            };
            futures::join!(course, rig.starve_linkers(3.0, AWAY + 45 * SECOND)).0
        });
        let (mut late, all) = marked(&history, back_ns, 6..30, &["late"]);
        // A live pipeline commits no trace that lacks a span, and none of a long request.
        late.retain(|it| it.reasons.len() == 1 && it.root().last_ns() - it.root().start_ns < 10 * SECOND_NS);
        assert!(live_windows.len() == 1 && !live_windows.contains(&None), "{live_windows:?}");
        assert!(rewound_ns < 3 * SECOND_NS, "the backlog went back by {rewound_ns} ns");
        assert!(all > 400 && late.len() * 100 < all, "{} of {all} are late: {}", late.len(), list(&late, back_ns));
        let (pieces, _) = marked(&history, back_ns, -119..30, &["queued", "sealed_apart", "caller_apart"]);
        assert!(pieces.is_empty(), "{} traces are in pieces: {}", pieces.len(), list(&pieces, back_ns));
    }
}

/// Each request makes a call, and then stays open for 20 s.
#[test]
fn long_requests_of_a_host_that_moves_are_no_lag() {
    let workload = r#"
seconds = 60

[[service]]
name = "office"
runtime = "go"
replicas = 6
users_per_s = 6
endpoint = [{ method = "GET /export", plan = [{ call = ["db"] }, { wait_ms = [20000, 0.01] }] }]

[[service]]
name = "db"
runtime = "go"
endpoint = [{ method = "GET /rows", plan = [{ wait_ms = [5, 0.5] }] }]
"#;
    let workload = Workload::parse(workload, "exports".as_ref()).unwrap();
    survive_with(&Scenario { workload, ..incident(1, 3) }, async |rig: &Rig| {
        let mut lags_ms = Vec::new();
        sleep(25 * SECOND).await;
        for turn in 0..2 {
            rig.move_hosts(turn).await?;
            for _ in 0..20 {
                sleep(SECOND / 2).await;
                lags_ms.push(rig.cluster.any().partial_status().await?.backlog_ms);
            }
        }
        assert!(lags_ms.iter().all(|&lag_ms| lag_ms < 3_000), "{lags_ms:?}");
        Ok(())
    });
}
