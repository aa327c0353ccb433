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
fn every_promise_holds_under_stalls_overloads_and_backlogs() {
    survive_all((Scenario::STRAINED_FROM..).take(16));
}

#[test]
fn every_promise_holds_when_faults_strike_in_an_overload() {
    survive_all((Scenario::OVERLOADED_FROM..).take(12));
}

#[test]
fn recoveries_amid_a_backlog_and_long_restores_lose_only_what_was_given_up() {
    survive_all((Scenario::RECOVERIES_FROM + 1..).take(8));
}

#[test]
fn no_reason_denies_a_stored_call_after_a_write_off_amid_a_backlog() {
    survive_all([Scenario::RECOVERIES_FROM].into_iter());
}

#[test]
fn every_promise_holds_for_cut_fleets_namesakes_and_detached_calls() {
    survive_all((Scenario::PARTING_FROM..).take(9));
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
    let seeds = [
        620_023, 1_100_029, 1_100_258, 3_300_018, 3_300_050, 3_300_106, 3_300_138, 3_300_169, 10_000_129, 10_001_015,
        10_100_011, 1_100_083, 1_100_216, 1_200_039, 10_100_093, 10_300_089, 300_066, 1_500_024, 1_300_575, 401_837,
        1_700_076, 1_700_367, 1_700_462, 1_701_265, 1_701_732, 1_701_762, 1_701_816, 6_000_037,
    ];
    survive_all(seeds.into_iter());
}

/// In the first the override's answer is lost. In the second the only node is lost just after a second has joined.
#[test]
fn ordeals_that_once_failed_pass() {
    survive_all([10_300_040, 10_300_136, 10_400_108, 10_400_236, 10_400_366].into_iter());
}

#[test]
fn an_override_on_a_lossy_network_leaves_every_running_node_serving() {
    survive_all([10_400_372].into_iter());
}
