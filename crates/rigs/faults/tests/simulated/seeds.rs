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

/// A request ends just before its agent restarts on a stepped clock.
#[test]
#[should_panic(expected = "a complete trace lacks a stored call")]
fn known_issue_a_request_keeps_its_last_call_across_its_agents_restart() {
    survive_all([3_300_106].into_iter());
}
