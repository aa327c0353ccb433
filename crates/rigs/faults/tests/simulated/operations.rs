//! What an operator does to a running cluster, and what it does for itself.

use anyhow::{Context, Result, ensure};
use reqpath_faults::simulated::{Fault, InjectedFault, Rig, SECOND, Scenario, eventually};
use reqpath_faults::{Promise, Reader};
use reqpath_node::operator::Order;
use reqpath_records::status::{NodeState, Status};
use tokio::time::sleep;

use crate::{WARM, closing_ledger, prompt, survive, survive_with};

fn working(status: &Status) -> Vec<u64> {
    status.nodes.iter().filter(|node| node.state == NodeState::Working && node.hosts > 0).map(|node| node.id).collect()
}

#[test]
fn nodes_are_added_drained_replaced_and_restarted_in_turn_without_breaking_traces() {
    for (fault, count) in [(Fault::AddNode, 4), (Fault::Drain, 3), (Fault::Replace, 3), (Fault::RollingRestart, 3)] {
        let (verdict, history) = survive(&prompt(21, &[InjectedFault::at_worst(fault, WARM, 5 * SECOND)]));
        assert!(verdict.longest_acknowledgement <= 3 * SECOND && verdict.prompt_complete.percent() >= 99.0);
        let status = history.statuses().pop().unwrap();
        assert_eq!((status.nodes.len(), working(&status).len()), (count, count));
    }
}

#[test]
fn a_lost_voter_and_its_copies_are_replaced_so_that_another_node_can_be_lost() {
    let scenario = Scenario { nodes: 4, ..prompt(22, &[InjectedFault::at_worst(Fault::Lost, WARM, SECOND)]) };
    survive_with(&scenario, async |rig| {
        sleep(2 * WARM).await;
        let is_whole = async || {
            let Status { nodes, storage, .. } = rig.cluster.any().status().await?;
            let voters = nodes.iter().filter(|node| node.voter && node.state != NodeState::Down).count();
            ensure!(voters == 3 && storage.blobs_short_of_copies == 0, "{voters} voters, {storage:?}");
            Ok(())
        };
        eventually("repair", 90 * SECOND, is_whole).await?;
        rig.injected_fault(&InjectedFault::at_worst(Fault::Lost, SECOND, SECOND)).await
    });
}

#[test]
fn traces_expire_and_are_counted_across_restarts() {
    let mut scenario =
        prompt(23, &[20, 24, 28, 32].map(|at| InjectedFault::at_worst(Fault::RestartAll, at * SECOND, SECOND)));
    (scenario.retention.all, scenario.retention.failed) = (10 * SECOND, 600 * SECOND);
    let ledger = closing_ledger(&survive(&scenario).1);
    assert!(ledger.expired > ledger.stored / 2 && ledger.in_traces > 0, "{ledger:?}");
}

#[test]
fn a_disk_budget_is_kept_and_counted_across_a_restart() {
    let mut scenario = prompt(25, &[InjectedFault::at_worst(Fault::RestartAll, 2 * WARM, SECOND)]);
    scenario.retention.disk_budget = "210 kB".parse().ok();
    let Status { ledger, storage, .. } = survive(&scenario).1.statuses().pop().unwrap();
    assert!(ledger.expired > 0 && storage.trace_bytes <= 70_000, "{ledger:?} {storage:?}");
}

async fn lose_a_majority_and_override(rig: &Rig) -> Result<()> {
    sleep(WARM).await;
    let servers = &rig.cluster.servers;
    servers[..=servers.len() / 2].iter().for_each(|server| server.lose_power());
    sleep(5 * SECOND).await;
    ensure!(rig.cluster.any().status().await.is_err(), "a minority answered");
    rig.cluster.order(Order::AbandonMissing).await?;
    sleep(10 * SECOND).await;
    if rig.cluster.any().partial_status().await?.storage.blobs_lost > 0 {
        rig.cluster.order(Order::WriteOff).await?;
    }
    Ok(())
}

/// Whatever only the missing nodes had is lost, so only the first promise may break.
#[test]
fn the_override_goes_on_without_a_majority_and_counts_what_was_lost() {
    for (nodes, seed) in [(3, 24), (5, 24), (5, 25), (5, 26)] {
        let (verdict, history) =
            Scenario { nodes, ..prompt(seed, &[]) }.run_with(lose_a_majority_and_override).unwrap();
        println!("{verdict}");
        assert!(verdict.breaches.0.keys().all(|(promise, _)| *promise == Promise::Durable));
        let ledger = closing_ledger(&history);
        let lost = ["written_off", "missing_after_acknowledgement"].map(|it| ledger.dropped_by_reason.get(&it.into()));
        assert_eq!(ledger.in_traces + lost.into_iter().flatten().sum::<u64>(), verdict.acknowledged_spans);
    }
}

#[test]
fn a_node_that_has_just_ended_is_not_shown_as_working() {
    survive_with(&prompt(27, &[]), async |rig| {
        sleep(WARM).await;
        let leader = rig.cluster.leader().unwrap();
        let ended = rig.cluster.servers.iter().find(|server| !std::ptr::eq(*server, leader)).unwrap();
        let id = ended.catalog().unwrap().id().0;
        ended.kill();
        let status = eventually("a status", 10 * SECOND, async || leader.status().await).await?;
        ended.release();
        ensure!(status.nodes.iter().all(|node| node.id != id || node.state == NodeState::Down), "{:?}", status.nodes);
        Ok(())
    });
}

#[test]
fn a_write_off_straight_after_a_forced_removal_sees_the_loss() {
    assert!((28..32).any(write_off_straight_after_a_forced_removal));
}

/// Returns whether spans were lost, which takes a blob that had all its copies on the removed nodes.
fn write_off_straight_after_a_forced_removal(seed: u64) -> bool {
    let mut has_lost = false;
    let script = async |rig: &Rig| {
        sleep(WARM).await;
        let servers = &rig.cluster.servers;
        let gone = servers.iter().map(|server| (server, server.catalog().unwrap()));
        let gone = Vec::from_iter(gone.filter(|(_, it)| it.members().iter().any(|m| m.id == it.id() && !m.voter)));
        gone.iter().for_each(|(server, _)| server.lose_power());
        sleep(5 * SECOND).await;
        for (_, catalog) in &gone {
            rig.cluster.order(Order::Remove { node: catalog.id(), force: true }).await?;
        }
        rig.cluster.order(Order::WriteOff).await?;
        sleep(10 * SECOND).await;
        let status = eventually("a status", 10 * SECOND, async || rig.cluster.any().status().await).await?;
        ensure!(status.storage.blobs_lost == 0, "{status:?}");
        has_lost = status.ledger.dropped > 0;
        Ok(())
    };
    let (verdict, _) = Scenario { nodes: 8, ..prompt(seed, &[]) }.run_with(script).unwrap();
    assert!(verdict.breaches.0.keys().all(|(promise, _)| has_lost && *promise == Promise::Durable), "{verdict}");
    has_lost
}

#[test]
fn a_drain_that_waits_for_a_dead_node_names_it() {
    survive_with(&Scenario { nodes: 4, ..prompt(27, &[]) }, async |rig| {
        sleep(WARM).await;
        let id = |index: usize| rig.cluster.servers[index].catalog().map(|it| it.id()).context("it is down");
        let (dead, node) = (id(2)?, id(3)?);
        rig.cluster.servers[2].kill();
        let stuck = format!("{:#}", rig.cluster.order(Order::Drain { node }).await.err().context("it was drained")?);
        ensure!(stuck.contains(&format!("those that are down: {dead}.")), "{stuck}");
        rig.cluster.servers[2].release();
        rig.cluster.order(Order::Drain { node }).await
    });
}

#[test]
fn drains_leave_the_services_request_counts_exact() {
    let mut counted = 0;
    let (_, history) = crate::survive_with(&crate::lasting(30 * SECOND, 39), async |rig| {
        for server in &rig.cluster.servers {
            sleep(4 * SECOND).await;
            let node = server.catalog().unwrap().id();
            rig.cluster.order(Order::Drain { node }).await?;
            sleep(4 * SECOND).await;
            rig.cluster.order(Order::Resume { node }).await?;
        }
        sleep(15 * SECOND).await;
        counted = rig.cluster.servers.iter().flat_map(|it| it.served().0.into_values()).map(|it| it.requests()).sum();
        Ok(())
    });
    let mut stored = reqpath_records::ServedByService::default();
    history.traces().iter().flat_map(|trace| &trace.spans).for_each(|placed| stored.count(&placed.span));
    assert_eq!(counted, stored.0.values().map(|it| it.requests()).sum::<u64>());
}

#[test]
fn the_requests_that_a_lost_node_left_uncounted_are_within_the_declared_bound() {
    let requests = |served: reqpath_records::ServedByService| served.0.values().map(|it| it.requests()).sum::<u64>();
    let (mut counted, mut bound) = (0, 0);
    let (_, history) = crate::survive_with(&crate::lasting(20 * SECOND, 40), async |rig| {
        sleep(9 * SECOND).await;
        counted = requests(rig.cluster.servers[1].served());
        rig.cluster.servers[1].kill();
        sleep(25 * SECOND).await;
        counted += rig.cluster.servers.iter().map(|it| requests(it.served())).sum::<u64>();
        bound = rig.cluster.servers.iter().map(|it| it.possibly_uncounted()).sum();
        rig.cluster.servers[1].release();
        Ok(())
    });
    let mut stored = reqpath_records::ServedByService::default();
    history.traces().iter().flat_map(|trace| &trace.spans).for_each(|placed| stored.count(&placed.span));
    let stored = requests(stored);
    assert!(counted < stored && stored <= counted + bound && bound < stored / 4, "{counted} + {bound} of {stored}");
}
