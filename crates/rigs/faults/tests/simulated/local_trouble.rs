//! A slow agent or node delays only what passes through it, and a lost node's hosts are linked again only briefly.

use std::time::Duration;

use reqpath_faults::simulated::{Aim, Fault, InjectedFault, Rig, SECOND, Scenario, Server};
use tokio::time::sleep;

use crate::{WARM, lasting, survive, survive_with};

#[test]
fn one_slow_agent_is_not_the_clusters_lag() {
    let (_, history) = survive_with(&lasting(55 * SECOND, 101), async |rig: &Rig| {
        sleep(WARM).await;
        let links = rig.fleet.agents.iter().map(|(host, _)| &host.capacity);
        let link = links.max_by_key(|link| link.usage().sent).unwrap();
        link.limit_bandwidth(Some(link.usage().sent as f64 / WARM.as_secs_f64() / 5.0));
        sleep(40 * SECOND).await;
        let status = rig.cluster.any().partial_status().await?;
        assert!(status.agents.iter().any(|agent| agent.lag_ms > 20_000));
        let lags_ms = Vec::from_iter(rig.history.statuses().iter().map(|status| status.lag_ms));
        assert!(lags_ms.iter().all(|&lag_ms| lag_ms < 3000), "{lags_ms:?}");
        link.limit_bandwidth(None);
        Ok(())
    });
    assert_eq!(crate::lag::most_unannounced(&history, 0), 0);
}

#[test]
fn a_slow_node_across_zones_is_set_aside() {
    slow_down_across_zones(Duration::ZERO);
}

/// The longer way must not pass for a filling link, beside which no node is set aside.
#[test]
fn a_slow_node_is_set_aside_soon_after_the_routes_have_grown_longer() {
    slow_down_across_zones(3 * SECOND);
}

fn slow_down_across_zones(near_for: Duration) {
    let scenario = Scenario { zones: Some(3), ..lasting(WARM + 60 * SECOND, 102) };
    let (verdict, _) = survive_with(&scenario, async |rig: &Rig| {
        if !near_for.is_zero() {
            sleep(near_for).await;
        }
        rig.world.network.set_delay(SECOND * 3 / 100..=SECOND * 3 / 100);
        sleep(WARM - near_for).await;
        let leader = rig.cluster.leader().unwrap();
        let slow = rig.cluster.servers.iter().find(|&server| !std::ptr::eq(server, leader)).unwrap();
        slow.slow_compute(SECOND);
        sleep(60 * SECOND).await;
        slow.slow_compute(Duration::ZERO);
        Ok(())
    });
    assert!(verdict.prompt_complete.percent() >= 99.0);
}

#[test]
fn only_what_was_unsealed_at_a_loss_is_linked_again() {
    let (mut scenario, mut relinked) = (lasting(25 * SECOND, 103), 0);
    scenario.injected_faults =
        vec![InjectedFault { aim: Aim::Follower, ..InjectedFault::at_worst(Fault::Lost, WARM, SECOND) }];
    let (verdict, _) = survive_with(&scenario, async |rig: &Rig| {
        sleep(25 * SECOND).await;
        relinked = rig.cluster.servers.iter().map(Server::relinked_spans).sum();
        Ok(())
    });
    assert!((1..verdict.acknowledged_spans / 25).contains(&relinked), "{relinked} is over a second of traffic");
}

#[test]
fn a_connection_that_stalls_at_a_loss_parts_no_trace() {
    let injected_faults =
        vec![InjectedFault { aim: Aim::Follower, ..InjectedFault::at_worst(Fault::StallAtALoss, WARM, 8 * SECOND) }];
    let (verdict, _) = survive(&Scenario { nodes: 4, injected_faults, ..lasting(28 * SECOND, 104) });
    assert!(verdict.prompt_complete.percent() >= 99.0 && !verdict.prompt_misses.contains_key("sealed_apart"));
}

#[test]
fn a_leader_whose_processor_is_stolen_steps_aside() {
    crate::survive_with(&Scenario::calm(1), async |rig| {
        sleep(5 * SECOND).await;
        let starved = rig.cluster.leader().unwrap();
        starved.report_steal(0.5);
        sleep(6 * SECOND).await;
        assert!(!std::ptr::eq(starved, rig.cluster.leader().unwrap()));
        Ok(())
    });
}
