use reqpath_faults::simulated::{Scenario, run_seeds};

#[test]
fn every_promise_holds_under_every_fault() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut failures = Vec::new();
    run_seeds((0..256).map(Scenario::drawn), threads, |_, outcome| failures.extend(outcome.err()));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in [2, 25] {
        let [one, other] = [(); 2].map(|()| Scenario::drawn(seed).run().unwrap().1);
        assert!(one.traces() == other.traces() && one.statuses() == other.statuses());
    }
}
