//! Requests of other shapes than a short chain: long loops, wide fan-outs, many branches and fixed delays.

use rand::Rng;
use reqpath_link::{HostLinker, Library, Options};

use crate::process::{Handler, Process, assert_at_least, ms};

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

/// Runs each branch from the present, and goes on when all have ended.
fn in_parallel(handler: &mut Handler, branches: &[&[&str]]) {
    let (start_ns, mut end_ns) = (handler.now_ns, 0);
    for branch in branches {
        handler.now_ns = start_ns;
        branch.iter().for_each(|method| _ = handler.call(method, 80.0));
        end_ns = end_ns.max(handler.now_ns);
    }
    handler.now_ns = end_ns;
}

#[test]
fn branches_keep_their_calls_in_every_interleaving() {
    let branches: [&[&str]; 3] = [&["user", "avatar", "badge"], &["feed", "ads"], &["cart", "price"]];
    assert_at_least(percent_right(75, 300.0, 10.0, |handler| in_parallel(handler, &branches)), 93.0);
}

#[test]
fn six_like_branches_are_all_remembered() {
    let branches: [&[&str]; 6] = [&["item", "stock"]; 6];
    assert_at_least(percent_right(76, 20.0, 40.0, |handler| in_parallel(handler, &branches)), 97.0);
}

pub fn serve_with_delay(process: &mut Process, seconds: std::ops::Range<f64>, delay_ms: f64) {
    process.serve("GET /quote", 1000.0, seconds, |handler| {
        for method in ["token", "rates", "tax"] {
            handler.now_ns += ms(delay_ms);
            handler.call(method, 80.0);
        }
        handler.now_ns += ms(delay_ms);
    });
}

#[test]
fn a_fixed_delay_before_every_message_costs_nothing() {
    for (seed, delay_ms) in [(77, 4.0), (78, 30.0)] {
        let mut process = Process::new(seed);
        serve_with_delay(&mut process, 0.0..5.0, delay_ms);
        assert_at_least(process.link().percent(), 98.0);
    }
}

#[test]
fn a_fixed_delay_is_dropped_as_soon_as_it_ends() {
    let mut process = Process::new(79);
    serve_with_delay(&mut process, 0.0..4.0, 6.0);
    serve_with_delay(&mut process, 4.0..8.0, 0.0);
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(1.0..3.5), 98.0);
    assert_at_least(outcome.percent_right_during(5.0..8.0), 98.0);
}

#[test]
fn calls_that_lost_their_request_count_against_the_expected_accuracy() {
    let mut process = Process::new(87);
    process.serve("GET /quote", 500.0, 0.0..10.0, |handler| {
        handler.call("rates", 20.0);
        // No path leads to a call that is sent well after the response.
        if handler.chance(0.15) {
            handler.send_at(handler.now_ns + ms(500.0), "rates", 20.0);
        }
    });
    let outcome = process.link();
    // Some pass for background work.
    let report = &outcome.linker.reports()[0];
    assert!(outcome.percent() < 90.0 && report.expected_accuracy < Some(0.93), "{report:?}");
}

#[test]
fn a_restored_model_knows_its_delay() {
    let (mut first, mut successor) = (Process::new(80), Process::new(81));
    successor.instance = first.instance;
    serve_with_delay(&mut first, 0.0..4.0, 30.0);
    // Too few messages to measure the delay from.
    serve_with_delay(&mut successor, 0.0..0.06, 30.0);
    let restored = HostLinker::restore("host".into(), Options::default(), &first.link().linker.save()).unwrap();
    let plan = &restored.reports_with_plans()[0].plans[0];
    let usual = plan.steps.iter().filter(|step| step.per_request > 0.5);
    assert_eq!(usual.filter(|step| (ms(30.0)..ms(30.5)).contains(&step.gap.p50_ns)).count(), 4);
    assert_at_least(successor.link_with(restored, &Library::default()).percent(), 98.0);
}

#[test]
fn plans_are_found_where_many_calls_start_within_each_gap() {
    let mut process = Process::new(82);
    process.gap_ms = 0.6;
    process.serve("GET /order", 1500.0, 0.0..5.0, |handler| {
        ["token", "query", "stock"].iter().for_each(|method| _ = handler.call(method, 60.0));
    });
    process.serve("GET /basket", 400.0, 0.0..5.0, |handler| {
        handler.call("token", 60.0);
        for _ in 0..handler.process.rng.random_range(1..=6) {
            handler.call("price", 60.0);
        }
    });
    process.serve("POST /ship", 700.0, 0.0..5.0, |handler| {
        handler.react();
        let mut start_ns = handler.now_ns;
        for method in ["token", "query", "price"] {
            handler.now_ns = handler.now_ns.max(handler.send_at(start_ns, method, 60.0).last_ns());
            start_ns += handler.process.about_ns(0.3);
        }
        handler.call("stock", 60.0);
    });
    assert_at_least(process.link().percent(), 95.5);
}

#[test]
fn gaps_spread_evenly_from_zero_are_not_taken_for_a_delay() {
    for seed in 83..86 {
        let mut process = Process::new(seed);
        process.gap_ms = 0.005;
        let think = |handler: &mut Handler| handler.now_ns += handler.process.rng.random_range(0..ms(2.0));
        process.serve("GET /quote", 1200.0, 0.0..3.0, |handler| {
            for method in ["token", "rates", "tax"] {
                think(handler);
                handler.call(method, 80.0);
            }
            think(handler);
        });
        assert_at_least(process.link().percent(), 95.0);
    }
}

/// Ten calls, three at a time.
fn keep_window_full(handler: &mut Handler) {
    handler.call("list", 60.0);
    handler.fan_out(&["item"; 3], 60.0);
    let mut ends_ns: Vec<i64> = handler.process.spans.iter().rev().take(3).map(|call| call.last_ns()).collect();
    for _ in 0..7 {
        ends_ns.sort_unstable();
        handler.now_ns = ends_ns[0];
        ends_ns[0] = handler.call("item", 60.0).last_ns();
    }
    handler.now_ns = ends_ns.into_iter().max().expect("three calls are open");
}

#[test]
fn a_sliding_window_of_calls_is_not_taken_for_a_race() {
    assert_at_least(percent_right(86, 30.0, 30.0, keep_window_full), 97.0);
}

#[test]
fn a_fixed_delay_is_found_in_a_quiet_process() {
    for seed in 88..104 {
        let mut process = Process::new(seed);
        process.serve("GET /quote", 7.0, 0.0..150.0, |handler| {
            for method in ["token", "rates", "tax"] {
                handler.now_ns += ms(50.0);
                handler.call(method, 60.0);
            }
            handler.now_ns += ms(50.0);
        });
        assert_at_least(process.link().percent(), 90.0);
    }
}
