//! A flow that has begun badly does not stay lost.

use reqpath_link::{HostLinker, Library, Options};

use crate::process::{Process, assert_at_least, serve_shop};

fn stalled_at_first(seed: u64) -> Process {
    let mut process = Process::new(seed);
    for (gap_ms, seconds) in [(80.0, 0.0..4.0), (3.0, 4.0..16.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 250.0, seconds);
    }
    process
}

#[test]
fn a_flow_that_learned_in_a_stall_is_replaced_without_the_search() {
    assert_at_least(stalled_at_first(1).flow().percent_right_during(12.0..16.0), 93.0);
}

#[test]
fn shared_values_do_not_spare_a_poor_flow_its_challenge() {
    let mut process = Process::new(2);
    process.gap_ms = 80.0;
    process.serve("GET /order", 100.0, 0.0..4.0, |handler| {
        let request = handler.request().id;
        handler.call("token", 20.0).shares = Some(request);
        (0..5).for_each(|_| _ = handler.call("query", 20.0));
    });
    let mut linker = HostLinker::new("host".into(), Options::default());
    assert!(process.batches().chunks(1).any(|batch| {
        linker.step(batch, &Library::default());
        linker.searches() > 0
    }));
}
