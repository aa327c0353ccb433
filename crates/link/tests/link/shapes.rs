//! Requests of many calls: long loops and chains, and wide fan-outs.

use rand::Rng;

use crate::process::{Handler, Process, assert_at_least};

fn percent_right(seed: u64, per_second: f64, seconds: f64, handle: impl Fn(&mut Handler)) -> f64 {
    let mut process = Process::new(seed);
    process.serve("GET /report", per_second, 0.0..seconds, handle);
    process.link().percent()
}

#[test]
fn a_fan_out_to_fifty_services_is_linked_whole() {
    let names: Vec<String> = (0..50).map(|place| format!("region-{place}")).collect();
    let methods: Vec<&str> = names.iter().map(String::as_str).collect();
    let percent = percent_right(71, 20.0, 10.0, |handler| {
        handler.call("token", 50.0);
        handler.fan_out(&methods, 50.0);
        handler.call("merge", 50.0);
    });
    assert_at_least(percent, 99.0);
}

#[test]
fn a_burst_of_twenty_like_calls_is_not_swallowed_by_another_request() {
    let percent = percent_right(72, 150.0, 6.0, |handler| {
        handler.call("token", 80.0);
        handler.fan_out(&["shard"; 20], 80.0);
        handler.call("merge", 80.0);
    });
    assert_at_least(percent, 92.0);
}

#[test]
fn a_chain_of_thirty_calls_is_followed_in_a_crowd() {
    let names: Vec<String> = (0..30).map(|place| format!("stage-{place}")).collect();
    let percent = percent_right(73, 80.0, 12.0, |handler| names.iter().for_each(|name| _ = handler.call(name, 60.0)));
    assert_at_least(percent, 97.0);
}

#[test]
fn loops_of_up_to_twelve_queries_are_told_apart() {
    let percent = percent_right(74, 130.0, 10.0, |handler| {
        handler.call("list", 80.0);
        for _ in 0..handler.process.rng.random_range(1..=12) {
            handler.call("row", 80.0);
        }
    });
    assert_at_least(percent, 92.0);
}
