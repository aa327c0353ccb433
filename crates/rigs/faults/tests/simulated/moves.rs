//! Hosts that change nodes in an incident get the answers that they would get on one node.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use reqpath_catalog::{Command, Decision, HostPartition, ProposeError, Rejection};
use reqpath_faults::Verdict;
use reqpath_faults::simulated::{Rig, SECOND, Scenario};
use reqpath_sim::Workload;
use tokio::time::sleep;

use crate::{WARM, prompt, survive, survive_with};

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

/// Gives every third host, counted from `first`, to the worker after its owner's.
async fn move_hosts(rig: &Rig, first: usize) -> Result<()> {
    let leader = rig.cluster.leader().context("no node leads")?;
    let catalog = leader.catalog().context("the leader is down")?;
    let host_partitions = catalog.read(|state| {
        let workers = Vec::from_iter(state.roster.working().map(|(worker_id, _)| worker_id));
        let next = |owner| workers.iter().copied().find(|&worker_id| worker_id > owner).unwrap_or(workers[0]);
        let host_partitions = BTreeSet::from_iter(state.hosts.iter().map(|(host, _)| HostPartition::of(host)));
        let chosen = host_partitions
            .into_iter()
            .skip(first % 3)
            .step_by(3)
            .filter(|&it| state.host_partitions.get(it).heir.is_none());
        Vec::from_iter(chosen.map(|partition| (partition, next(state.host_partitions.get(partition).owner))))
    });
    let order = async move {
        let mut decision = Decision { host_partitions, ..Decision::default() };
        loop {
            match catalog.propose(Command::Decide(decision.clone())).await {
                Err(ProposeError::Rejected(Rejection::Conflict)) => decision.number += 1,
                outcome => return outcome.map(drop),
            }
        }
    };
    Ok(leader.host.process().spawn(order).await??)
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
                    move_hosts(rig, turn).await?;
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
