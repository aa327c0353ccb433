use reqpath_faults::simulated::{Scenario, run_seeds};

fn survive_all(seeds: impl Iterator<Item = u64> + Send) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut failures = Vec::new();
    run_seeds(seeds.map(Scenario::drawn), threads, |_, outcome| failures.extend(outcome.err()));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn every_promise_holds_under_every_fault() {
    survive_all(0..256);
}

#[test]
fn every_promise_holds_when_agents_are_troubled_too() {
    survive_all((Scenario::TROUBLED_FROM..).take(64));
}

#[test]
fn an_operators_ordeals_lose_only_what_was_given_up() {
    survive_all((Scenario::ORDEALS_FROM..).take(16));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in [2, 25] {
        let [one, other] = [(); 2].map(|()| Scenario::drawn(seed).run().unwrap().1);
        assert!(one.traces() == other.traces() && one.statuses() == other.statuses());
    }
}

/// Each once had a damaged trace that was complete, or an untrue reason. journal/seed-sweeps.md has their causes.
#[test]
fn seeds_that_once_failed_pass_with_true_reasons() {
    for seed in [
        620_023, 1_100_029, 1_100_258, 3_300_018, 3_300_050, 3_300_106, 3_300_138, 3_300_169, 10_000_129, 10_001_015,
        10_100_011, 1_100_083, 1_100_216, 1_200_039, 10_100_093,
    ] {
        let verdict = Scenario::drawn(seed).run().unwrap().0;
        assert!(verdict.is_clean() && verdict.untrue_reasons.0.is_empty(), "seed {seed}: {verdict}");
    }
}

/// An agent restarts under a stepped clock while the nodes are restarted and replaced.
#[test]
#[should_panic(expected = "a complete trace lacks a stored call")]
fn known_issue_a_request_keeps_its_call_through_hand_overs_and_a_clocks_step() {
    survive_all([1_300_575].into_iter());
}

/// A call through a virtual IP, seconds before its one-node cluster grows and is restored.
#[test]
#[should_panic(expected = "a complete trace lacks a stored caller")]
fn known_issue_a_callee_keeps_its_caller_through_growth_and_a_restore() {
    survive_all([10_300_089].into_iter());
}

#[test]
#[should_panic(expected = "a reason blames a prompt agent")]
fn known_issue_reasons_are_true_when_nodes_are_struck_too() {
    let verdict = Scenario::drawn(300_066).run().unwrap().0;
    assert!(verdict.untrue_reasons.0.is_empty(), "{verdict}");
}

/// The ordeal takes every blob to have two copies by then.
#[test]
#[should_panic(expected = "a trace is gone that no order gave up")]
fn known_issue_an_ordeal_passes_that_loses_the_only_node_just_after_a_second_joined() {
    survive_all([10_300_136].into_iter());
}

/// The ordeal insists on the override, and never comes to its write-off.
#[test]
#[should_panic(expected = "leads a working majority")]
fn known_issue_an_ordeal_passes_whose_survivors_elect_a_leader() {
    survive_all([10_300_040].into_iter());
}
