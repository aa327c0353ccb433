//! What the loss of a node may cost. Run with `--nocapture` to see the figures.

use std::time::Duration;

use reqpath_faults::Verdict;
use reqpath_faults::simulated::{Aim, Fault, InjectedFault, SECOND, Scenario};
use reqpath_platform::simulation::SimNetwork;
use reqpath_sim::{Options, Workload};
use tokio::time::sleep;

use crate::{WARM, prompt, survive, survive_with};

fn links(verdict: &Verdict) -> f64 {
    verdict.accuracy.share("inferred links").percent()
}

fn recovers_from(fault: Fault) {
    for (seed, nodes) in [(1, 3), (2, 6)] {
        let (calm, _) = survive(&Scenario { nodes, ..prompt(seed, &[]) });
        for aim in [Aim::Leader, Aim::Follower] {
            let injected_fault = InjectedFault { aim, ..InjectedFault::at_worst(fault, WARM, 30 * SECOND) };
            let (verdict, _) = survive(&Scenario { nodes, ..prompt(seed, &[injected_fault]) });
            assert!(verdict.longest_acknowledgement <= 3 * SECOND);
            assert!(verdict.prompt_complete.percent() >= 99.0);
            assert!(links(&calm) - links(&verdict) < 1.0);
        }
    }
}

#[test]
fn a_killed_node_costs_little() {
    recovers_from(Fault::Kill);
}

#[test]
fn a_node_that_loses_power_for_good_costs_little() {
    recovers_from(Fault::Lost);
}

#[test]
fn a_paused_node_costs_little() {
    recovers_from(Fault::Pause);
}

#[test]
fn an_unplugged_node_costs_little() {
    recovers_from(Fault::Unplugged);
}

#[test]
fn unmonitored_hosts_and_dead_agents_do_not_hold_up_other_traces() {
    let fleet = Options { scale: 14.0, unmonitored: 0.3, dead_agents: 1, prompt_agents: true, ..Options::seeded(3) };
    let (verdict, history) = survive(&Scenario { options: fleet, ..Scenario::calm(3) });
    assert!((90..=110).contains(&history.statuses().pop().unwrap().agents.len()));
    assert!(verdict.prompt_complete.percent() >= 99.0);
}

#[test]
fn links_at_five_hundred_requests_at_once_survive_a_restart_of_every_node() {
    let one_busy_service = Options { scale: 0.25, seconds: Some(8.0), ..Options::seeded(4) };
    let (verdict, _) = survive(&Scenario {
        workload: Workload::named("busy").unwrap(),
        options: one_busy_service,
        injected_faults: vec![InjectedFault::at_worst(Fault::RestartAll, 5 * SECOND, SECOND)],
        ..Scenario::calm(4)
    });
    assert!(verdict.accuracy.share("inferred links: busy").of > 10_000);
}

#[test]
fn a_leader_whose_links_flap_at_any_pace_costs_little() {
    for (nodes, period_ms) in [(3, 100), (3, 250), (3, 450), (3, 700), (6, 100), (6, 500), (6, 600)] {
        let (verdict, _) = survive_with(&Scenario { nodes, ..prompt(period_ms, &[]) }, async |rig| {
            sleep(WARM).await;
            let leader = rig.cluster.leader().unwrap().host.address.clone();
            let peers = Vec::from_iter(rig.cluster.servers.iter().map(|server| server.host.address.clone()));
            let flap = move |network: &SimNetwork| {
                peers.iter().for_each(|peer| network.flap(&leader, peer, Duration::from_millis(period_ms)));
            };
            rig.cluster.harm_network(20 * SECOND, flap).await;
            Ok(())
        });
        assert!(verdict.longest_acknowledgement <= 3 * SECOND);
        assert!(verdict.prompt_complete.percent() >= 99.0);
    }
}

#[test]
fn what_is_known_of_unmonitored_peers_outlasts_dead_agents_and_a_rolling_restart() {
    let mut scenario = prompt(42, &[]);
    scenario.injected_faults = vec![InjectedFault::at_worst(Fault::RollingRestart, 70 * SECOND, SECOND)];
    (scenario.options.dead_agents, scenario.options.seconds) = (3, Some(120.0));
    assert!(survive(&scenario).0.prompt_complete.percent() >= 98.0);
}

/// One host gives up more calls than a checkpoint holds while their callees run on.
#[test]
fn a_lost_node_marks_no_other_request_of_a_host_whose_calls_time_out() {
    let text = r#"
        seconds = 20
        [[service]]
        name = "web"
        runtime = "go"
        users_per_s = 300
        endpoint = [
            { method = "GET /health", plan = [{ wait_ms = [1, 0.1] }] },
            { method = "GET /quote", plan = [{ call = ["rates"], timeout_ms = 10, retries = 3 }] },
        ]
        [[service]]
        name = "rates"
        runtime = "go"
        replicas = 4
        endpoint = [{ method = "GET /rates", plan = [{ wait_ms = [6000, 0.02] }] }]
    "#;
    for (seed, aim) in [(1, Aim::Leader), (1, Aim::Follower), (2, Aim::Leader), (2, Aim::Follower)] {
        let injected_fault = InjectedFault { aim, ..InjectedFault::at_worst(Fault::Lost, WARM, 30 * SECOND) };
        let workload = Workload::parse(text, "test".as_ref()).unwrap();
        let (verdict, history) = survive(&Scenario { nodes: 3, workload, ..prompt(seed, &[injected_fault]) });
        let mut reasons = history.traces().into_iter().flat_map(|trace| trace.reasons);
        assert_eq!(reasons.find(|it| ["calls_missing", "caller_missing"].contains(&it.code.as_str())), None);
        assert!(verdict.prompt_complete.percent() >= 99.0);
    }
}
