//! Faults of agents that a drawn seed aims at one host by chance. Here every host has its turn.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use reqpath_faults::History;
use reqpath_faults::simulated::{Fault, InjectedFault, Rig, SECOND, Scenario};
use reqpath_node::operator::Order;
use reqpath_records::SECOND_NS;
use reqpath_records::status::AgentState;
use tokio::time::sleep;

use crate::{WARM, lasting, prompt, survive, survive_with};

/// In two runs, so that each troubled agent has sound neighbours.
fn trouble_each(scenario: &Scenario, trouble: impl AsyncFn(&Rig, usize) + Sync) -> [History; 2] {
    [0, 1].map(|first| {
        let script = async |rig: &Rig| {
            sleep(WARM).await;
            join_all((first..rig.fleet.agents.len()).step_by(2).map(|agent| trouble(rig, agent))).await;
            Ok(())
        };
        survive_with(scenario, script).1
    })
}

fn has_reason(history: &History, code: &str) -> bool {
    history.traces().iter().flat_map(|trace| &trace.reasons).any(|reason| reason.code.as_str() == code)
}

#[test]
fn no_request_is_sure_without_its_call_beside_an_agents_restarts() {
    let mut scenario = prompt(61, &[]);
    scenario.set_many_long_requests();
    let histories = trouble_each(&scenario, async |rig, agent| rig.restart_agent_often(agent, 16 * SECOND).await);
    assert!(histories.iter().all(|history| has_reason(history, "parent_missing")));
}

#[test]
fn no_prompt_agent_is_called_silent_beside_a_reused_address() {
    let histories = trouble_each(&Scenario::calm(62), async |rig, agent| rig.reuse_addresses(agent, 3 * SECOND).await);
    assert!(!histories.iter().any(|history| has_reason(history, "agent_silent")));
}

#[test]
fn an_agent_that_restarts_in_a_cut_is_not_shown_as_prompt() {
    let histories = trouble_each(&Scenario::calm(63), async |rig, agent| {
        // Only a cut that outlasts a deadline makes an agent silent.
        let lasting = 10 * SECOND - agent as u32 * SECOND / 2;
        tokio::join!(rig.cut_agent_for(agent, lasting), rig.restart_agent_often(agent, 8 * SECOND));
    });
    assert!(histories.iter().all(|history| has_reason(history, "agent_silent")));
}

#[test]
fn an_agent_that_returns_with_a_backlog_is_blamed_for_it_and_not_the_nodes() {
    let returns_ns = Mutex::new(BTreeMap::new());
    let histories = trouble_each(&Scenario::calm(65), async |rig, agent| {
        sleep(agent as u32 * SECOND / 3).await;
        rig.cut_agent_for(agent, 14 * SECOND).await;
        returns_ns.lock().insert(format!("queued:{}", rig.fleet.agents[agent].0.address), rig.history.now_ns());
    });
    assert!(histories.iter().all(|history| has_reason(history, "agent_silent")));
    assert!(!histories.iter().any(|history| has_reason(history, "out_of_reach")));
    // The spans of a cut's last seconds are stored seconds before their deadline, and then do wait for the nodes.
    for trace in histories.iter().flat_map(History::traces) {
        for reason in trace.reasons.iter().filter(|reason| reason.code.as_str() == "queued") {
            let (return_ns, root) = (returns_ns.lock()[&reason.to_string()], trace.root());
            let [began_ns, ended_ns] = [root.start_ns, root.last_ns()].map(|ns| ns - return_ns);
            assert!(
                began_ns < 0 && ended_ns > -11 * SECOND_NS / 2,
                "{reason} at {began_ns}..{ended_ns} ns from its return"
            );
        }
    }
}

#[test]
fn a_host_is_late_while_one_of_its_clashing_agents_is_silent() {
    let injected_faults = [(Fault::ClashingAgentCut, 8, 22), (Fault::RestartAll, 17, 1)]
        .map(|(fault, at, lasting)| InjectedFault::at_worst(fault, at * SECOND, lasting * SECOND));
    let (_, history) = survive(&Scenario { name_clash: 3, ..prompt(68, &injected_faults) });
    assert!(
        history
            .statuses()
            .iter()
            .flat_map(|it| &it.agents)
            .any(|it| it.state == AgentState::Late && it.lag_ms > 18_000)
    );
}

/// What it cut just before its return comes in time, and waits behind the rest.
#[test]
fn no_node_is_out_of_reach_when_agents_return_from_a_long_cut() {
    let histories = trouble_each(&lasting(72 * SECOND, 67), async |rig, agent| {
        if agent < 4 {
            rig.cut_agent_for(agent, 45 * SECOND).await;
        }
    });
    assert!(!histories.iter().any(|history| has_reason(history, "out_of_reach")));
}

#[test]
fn no_reason_names_an_agent_that_dies_just_as_all_nodes_restart_for_its_earlier_calls() {
    // The agents die in second 12.
    for at in [23 * SECOND / 2, 25 * SECOND / 2] {
        let mut scenario = Scenario {
            injected_faults: vec![InjectedFault::at_worst(Fault::RestartAll, at, SECOND)],
            ..Scenario::calm(64)
        };
        scenario.options.dead_agents = 3;
        assert!(has_reason(&survive(&scenario).1, "agent_silent"));
    }
}

#[test]
fn a_declared_range_outlasts_a_restart_and_waits_for_no_late_agent() {
    let mut scenario = Scenario {
        injected_faults: vec![InjectedFault::at_worst(Fault::RestartAll, 3 * SECOND, SECOND)],
        ..Scenario::calm(43)
    };
    scenario.set_agents_far_behind();
    let complete = |history: &History| history.traces().iter().filter(|trace| trace.is_complete()).count();
    let undeclared = survive(&scenario).1;
    let spans = undeclared.traces().into_iter().flat_map(|trace| trace.spans).map(|placed| placed.span);
    let databases = spans.filter(|span| span.method.as_str() == "SELECT").map(|span| span.peer.ip().into());
    let add = Vec::from_iter(std::collections::BTreeSet::from_iter(databases));
    let order = Order::Unmonitored { add, remove: Vec::new() };
    let declared = survive_with(&scenario, async |rig| rig.cluster.order(order).await.map(drop)).1;
    assert!(complete(&declared) > complete(&undeclared));
}
