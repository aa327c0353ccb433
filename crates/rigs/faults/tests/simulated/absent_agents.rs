//! Agents that are dead, or far behind. The judge fails a complete trace that takes their hosts for unmonitored.

use reqpath_faults::History;
use reqpath_faults::simulated::{Fault, InjectedFault, Mishap, Rig, SECOND, Scenario, Server};
use reqpath_records::Trace;
use tokio::time::sleep;

use crate::{WARM, lasting, prompt, survive, survive_with};

fn marked(history: &History, code: &str) -> Vec<Trace> {
    let mut traces = history.traces();
    traces.retain(|trace| trace.reasons.iter().any(|reason| reason.code.as_str() == code));
    traces
}

#[test]
fn the_hosts_of_dead_agents_are_still_known_after_the_nodes_restart() {
    // The agents die in second 12, and the traffic ends in second 36.
    for (seed, fault) in [(41, Fault::RestartAll), (42, Fault::RollingRestart)] {
        let mut scenario = prompt(seed, &[InjectedFault::at_worst(fault, 22 * SECOND, SECOND)]);
        scenario.options.dead_agents = 3;
        let history = survive(&scenario).1;
        let began_ns = history.traces().iter().map(|trace| trace.root().start_ns).min().unwrap();
        let restarted_ns = began_ns + (2 * WARM).as_nanos() as i64;
        assert!(marked(&history, "agent_silent").iter().any(|trace| trace.root().start_ns > restarted_ns));
    }
}

#[test]
fn agents_that_are_far_behind_from_their_start_are_known_from_their_first_contact() {
    let restart = InjectedFault::at_worst(Fault::RestartAll, 5 * SECOND, SECOND);
    for (seed, injected_faults) in [(43, vec![]), (44, vec![]), (45, vec![restart])] {
        let mut scenario = Scenario { injected_faults, ..Scenario::calm(seed) };
        scenario.set_agents_far_behind();
        let history = survive(&scenario).1;
        assert!(["agent_late", "agent_silent"].iter().any(|code| !marked(&history, code).is_empty()));
    }
}

#[test]
fn no_reason_blames_a_prompt_agent_beside_one_that_dies() {
    // In the first every node restarts. In the second the agent dies with long requests open.
    for seed in [15, 1_000_075] {
        let verdict = Scenario::pinned(seed).run().unwrap().0;
        assert!(verdict.is_clean(), "{verdict}");
    }
}

#[test]
fn no_reason_names_an_agent_that_was_prompt_and_died_just_as_all_nodes_restarted() {
    // The agents die in second 12.
    for (seed, at) in (48..).zip([22, 23, 24, 25].map(|halves| halves * SECOND / 2)) {
        let mut scenario = prompt(seed, &[InjectedFault::at_worst(Fault::RestartAll, at, SECOND)]);
        scenario.options.dead_agents = 3;
        assert!(!marked(&survive(&scenario).1, "agent_silent").is_empty());
    }
}

#[test]
fn nor_does_one_in_the_seed_that_first_showed_it() {
    survive(&Scenario::pinned(300_022));
}

#[test]
fn a_hosts_next_owner_does_not_take_the_place_of_its_empty_batches_for_a_pause() {
    for seed in [22, 49] {
        let verdict = Scenario::pinned(seed).run().unwrap().0;
        assert!(verdict.is_clean(), "{verdict}");
    }
}

/// What it cuts between the two restarts has no anchor.
/// Agents reach no node for 34 s, and one of them restarts twice meanwhile. Its link may then carry only so many
/// times what it needs.
fn join_a_backlog_with_two_restarts(link_times: Option<f64>, set_away: fn(&Rig, bool)) {
    let (_, history) = survive_with(&lasting(55 * SECOND, 46), async |rig: &Rig| {
        sleep(WARM).await;
        let link = &rig.fleet.agents[3].0.capacity;
        let need = link.usage().sent as f64 / WARM.as_secs_f64();
        set_away(rig, true);
        for pause in [5 * SECOND, 14 * SECOND] {
            sleep(pause).await;
            rig.fleet.agents[3].1.send(Mishap::default()).expect("the agent runs");
        }
        sleep(15 * SECOND).await;
        link.limit_bandwidth(link_times.map(|times| times * need));
        set_away(rig, false);
        Ok(())
    });
    let counts = ["agent_late", "caller_apart"].map(|code| marked(&history, code).len());
    assert_eq!(counts, [0, 0], "the backlog is sealed apart");
    assert!(marked(&history, "sealed_apart").iter().all(|trace| trace.caused_by.is_none()), "a callee is parted");
}

#[test]
fn an_agent_that_restarts_twice_in_an_outage_has_its_backlog_joined() {
    for link_times in [None, Some(2.0)] {
        join_a_backlog_with_two_restarts(link_times, |rig, is_away| {
            rig.cluster.servers.iter().for_each(if is_away { Server::kill } else { Server::release });
        });
    }
}

#[test]
fn an_agent_that_restarts_twice_while_agents_are_cut_off_has_its_backlog_joined() {
    join_a_backlog_with_two_restarts(Some(2.0), |rig, is_away| rig.fleet.uplink.set_cut(is_away));
}

#[test]
fn nodes_that_restart_while_they_drain_a_backlog_keep_its_traces_whole() {
    let (_, history) = survive_with(&lasting(75 * SECOND, 47), async |rig: &Rig| {
        for (after, down_for) in [(WARM, 50 * SECOND), (5 * SECOND / 2, 3 * SECOND)] {
            sleep(after).await;
            rig.cluster.servers.iter().for_each(Server::kill);
            sleep(down_for).await;
            rig.cluster.servers.iter().for_each(Server::release);
        }
        Ok(())
    });
    let counts = ["agent_late", "agent_silent", "peer_unproven"].map(|code| marked(&history, code).len());
    assert_eq!(counts, [0; 3]);
}
