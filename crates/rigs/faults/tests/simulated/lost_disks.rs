//! How many disks can forget at once.

use reqpath_faults::simulated::{Aim, Fault, InjectedFault, Rig, SECOND, Scenario};
use reqpath_node::operator::Order;
use reqpath_records::status::AgentState;
use tokio::time::sleep;

use crate::{WARM, closing_ledger, lasting, survive_with};

#[test]
fn one_of_two_disks_can_be_lost_or_go_back() {
    for (seed, fault) in (80..).zip([Fault::EmptyDisk, Fault::OldDisk, Fault::CorruptBlobs, Fault::Lost]) {
        for aim in [Aim::Leader, Aim::Follower] {
            let injected_faults = vec![InjectedFault { aim, ..InjectedFault::at_worst(fault, 10 * SECOND, SECOND) }];
            survive_with(&Scenario { nodes: 2, injected_faults, ..lasting(WARM, seed) }, async |rig| {
                sleep(20 * SECOND).await;
                match fault {
                    Fault::EmptyDisk | Fault::Lost => rig.cluster.order(Order::AbandonMissing).await,
                    _ => Ok(()),
                }
            });
        }
    }
}

/// Every disk goes back by so many seconds, and no order says so. Returns the acknowledged spans that are in no count,
/// and the agents' states.
fn after_all_go_back(seconds: u32) -> (u64, Vec<AgentState>) {
    let script = async |rig: &Rig| {
        let servers = &rig.cluster.servers;
        sleep(5 * SECOND).await;
        let copies = Vec::from_iter(servers.iter().map(|server| server.host.disk.image()));
        futures::join!(rig.restart_agent_often(0, 2 * SECOND), sleep(seconds * SECOND));
        servers.iter().for_each(|server| server.lose_power());
        for (server, copy) in servers.iter().zip(copies) {
            server.host.disk.restore(copy);
            server.release();
        }
        Ok(())
    };
    let (verdict, history) = lasting(20 * SECOND, 84).run_with(script).unwrap();
    let ledger = closing_ledger(&history);
    assert!(ledger.in_traces < verdict.acknowledged_spans);
    let missing = ledger.dropped_by_reason.get(&"missing_after_acknowledgement".into()).unwrap_or(&0);
    let states = history.statuses().pop().unwrap().agents.iter().map(|agent| agent.state).collect();
    (verdict.acknowledged_spans - ledger.in_traces - missing, states)
}

fn uncounted_after_all_go_back(seconds: u32) -> u64 {
    after_all_go_back(seconds).0
}

/// So reads of the time since then are partial.
#[test]
fn agents_whose_ends_all_disks_have_forgotten_are_silent() {
    let (_, states) = after_all_go_back(60);
    assert!(!states.is_empty() && states.iter().all(|state| *state == AgentState::Silent), "{states:?}");
}

#[test]
fn lost_catalog_entries_are_counted_by_the_agents_that_run_on() {
    assert_eq!(uncounted_after_all_go_back(7), 0);
}

/// No machine then remembers that they ran for longer.
#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn known_issue_lost_catalog_entries_are_counted_though_their_agents_have_ended() {
    assert!(uncounted_after_all_go_back(60) == 0, "the loss goes unnoticed");
}
