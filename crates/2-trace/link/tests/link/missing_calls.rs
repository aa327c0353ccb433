//! In each band of confidence from 0.9 up, no more requests lack a call than their confidences allow. Every run starts cold.
//!
//! The least shares of sure requests are about 2 points under what is reached.

use std::collections::BTreeSet;

use rand::Rng;
use reqpath_link::HostLinker;
use reqpath_records::{Fragment, Parentless, SpanId};

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms, serve_shop};

const BANDS: [f32; 4] = [0.999, 0.99, 0.97, 0.9];
const SEEDS: u64 = 20;
/// So many requests are rated 0.8 or more, even where none can be sure yet.
const LIKELY_PERCENT_MIN: f64 = 55.0;

#[derive(Clone, Copy, Debug, Default)]
struct Band {
    requests: f64,
    /// The sum of their doubts.
    allowed: f64,
    lacking: f64,
    /// Those whose call says that its parent was not found.
    lost: f64,
}

#[derive(Debug, Default)]
struct Tally {
    bands: [Band; BANDS.len()],
    requests: f64,
    /// Those that are rated 0.8 or more.
    likely: f64,
}

impl Tally {
    fn of(scene: impl Fn(&mut Process), from_second: f64) -> Tally {
        let mut tally = Tally::default();
        for seed in 0..SEEDS {
            let mut process = Process::new(seed);
            scene(&mut process);
            let outcome = process.link();
            let calls = process.spans.iter().filter(|span| process.truth.contains_key(&span.id));
            let wrong = calls.filter(|call| !outcome.is_right(call.id));
            let lacking: BTreeSet<SpanId> = wrong.filter_map(|call| process.truth[&call.id]).collect();
            let lost = BTreeSet::from_iter(outcome.fragments.iter().filter_map(|fragment| match fragment {
                Fragment::Lone { call, why: Parentless::NotFound } => process.truth[&call.id],
                _ => None,
            }));
            for (request, confidence) in outcome.requests_from(from_second) {
                tally.requests += 1.0;
                tally.likely += f64::from(confidence >= 0.8);
                let Some(place) = BANDS.iter().position(|&least| confidence >= least) else { continue };
                let band = &mut tally.bands[place];
                band.requests += 1.0;
                band.allowed += f64::from(1.0 - confidence);
                band.lacking += f64::from(lacking.contains(&request.id));
                band.lost += f64::from(lost.contains(&request.id));
            }
        }
        tally
    }

    /// Up to three standard deviations. Doubting everything does not pass.
    #[track_caller]
    fn assert_calibrated(&self, count: fn(&Band) -> f64, percent_sure: f64) {
        for band in &self.bands {
            assert!(count(band) <= band.allowed + 3.0 * band.allowed.sqrt(), "too many lack a call: {self:?}");
        }
        assert_at_least(100.0 * self.bands.iter().map(|it| it.requests).sum::<f64>() / self.requests, percent_sure);
        assert_at_least(100.0 * self.likely / self.requests, LIKELY_PERCENT_MIN);
    }
}

#[track_caller]
fn assert_calibrated(percent_sure: f64, scene: impl Fn(&mut Process)) {
    Tally::of(scene, 0.0).assert_calibrated(|band| band.lacking, percent_sure);
}

#[test]
fn in_the_first_seconds() {
    assert_calibrated(20.0, |process| serve_shop(process, 30.0, 0.0..3.0));
    assert_calibrated(56.0, |process| {
        process.gap_ms = 0.5;
        serve_shop(process, 600.0, 0.0..1.5);
    });
    assert_calibrated(89.0, |process| {
        for route in 0..12 {
            process.serve(&format!("GET /{route}"), 200.0 / (1 + route * route) as f64, 0.0..2.0, |handler| {
                (0..route % 4).for_each(|step| _ = handler.call(["a", "b", "c", "d", "e"][(route + step) % 5], 8.0));
                if handler.chance(0.3) {
                    handler.wait(1.0);
                    handler.fan_out(&["a", "f"], 10.0);
                }
                handler.wait(if route % 2 == 0 { 3.0 } else { 0.0 });
            });
        }
    });
}

/// Its first requests leave before any call that they lack could show. Calls of requests from before the capture count as lost for seconds.
#[test]
fn a_cold_crowd_is_sure_from_its_third_second_or_later_if_the_capture_began_amid_it() {
    for (first_second, from_second, percent) in [(0.0, 2.0, 90.0), (-1.0, 2.0, 0.0), (-1.0, 6.0, 68.0)] {
        let scene = |process: &mut Process| {
            process.gap_ms = 0.4;
            serve_shop(process, 300.0, first_second..from_second + 1.0);
            process.spans.retain(|span| span.start_ns >= EPOCH_NS);
        };
        Tally::of(scene, from_second).assert_calibrated(|band| band.lacking, percent);
    }
}

#[test]
fn where_a_capture_begins_amid_requests() {
    assert_calibrated(0.0, |process| {
        process.gap_ms = 0.4;
        serve_shop(process, 300.0, -1.0..1.5);
        process.spans.retain(|span| span.start_ns >= EPOCH_NS);
    });
}

fn call_and_seldom_pause(handler: &mut Handler, calling: f64, pausing: f64, call_ms: f64) {
    if handler.chance(calling) {
        handler.call("stock", call_ms);
        if handler.chance(pausing) {
            handler.wait(25.0);
        }
    }
}

#[test]
fn where_a_busy_process_pauses_after_an_optional_call() {
    let scene = |process: &mut Process| {
        process.serve("GET /bill", 2000.0, 0.0..2.0, |handler| {
            handler.call("token", 60.0);
            call_and_seldom_pause(handler, 0.3, 0.03, 40.0);
        });
    };
    assert_calibrated(84.0, scene);
    Tally::of(scene, 1.0).assert_calibrated(|band| band.lacking, 97.0);
}

#[test]
fn where_that_call_is_a_second_one_or_rare_or_a_jobs_too() {
    assert_calibrated(97.0, |process| {
        process.serve("GET /bill", 100.0, 0.0..10.0, |handler| {
            handler.call("stock", 40.0);
            call_and_seldom_pause(handler, 0.3, 0.03, 40.0);
        });
    });
    for (calling, pausing, jobs, percent_sure) in [(0.04, 0.2, 0, 52.0), (0.3, 0.03, 40, 57.0)] {
        assert_calibrated(percent_sure, |process| {
            process.serve("GET /bill", 100.0, 0.0..10.0, |handler| {
                handler.wait(30.0);
                call_and_seldom_pause(handler, calling, pausing, 5.0);
            });
            for _ in 0..jobs {
                let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..1e4));
                process.background("stock", at_ns);
            }
        });
    }
}

fn serve_long_requests(process: &mut Process) {
    process.serve("GET /order", 10.0, 0.0..30.0, |handler| {
        handler.wait(3.0);
        handler.call("stock", 2.0);
        handler.call("query", 500.0);
    });
}

#[test]
fn beside_long_requests_that_make_the_same_call() {
    assert_calibrated(73.0, |process| {
        serve_long_requests(process);
        process.serve("GET /bill", 30.0, 0.0..30.0, |handler| {
            handler.wait(1.0);
            call_and_seldom_pause(handler, 0.02, 0.0, 2.0);
            handler.wait(5.0);
        });
    });
}

#[test]
fn where_a_fan_out_seldom_has_one_more_call() {
    assert_calibrated(95.0, |process| {
        process.serve("GET /bill", 100.0, 0.0..8.0, |handler| {
            let calls = if handler.chance(0.03) { 3 } else { 2 };
            handler.fan_out(&["price", "route", "stock"][..calls], 20.0);
            handler.wait(10.0);
        });
    });
}

/// One request in twenty sends a second call while its first is out. Nothing prompts it, and it is mostly back first.
fn serve_with_unprompted_parallel_calls(process: &mut Process, per_second: f64, first_ms: f64) {
    process.serve("GET /bill", per_second, 0.0..30.0, |handler| {
        let start_ns = handler.now_ns + handler.process.about_ns(first_ms / 5.0);
        handler.call("token", first_ms);
        if handler.chance(0.05) {
            handler.now_ns = handler.send_at(start_ns, "stock", first_ms / 8.0).last_ns().max(handler.now_ns);
        }
    });
}

fn with_parallel_calls(process: &mut Process) {
    serve_with_unprompted_parallel_calls(process, 60.0, 40.0);
}

fn with_parallel_calls_beside_long_requests(process: &mut Process) {
    serve_long_requests(process);
    serve_with_unprompted_parallel_calls(process, 30.0, 10.0);
}

#[test]
fn where_parallel_calls_are_lost() {
    Tally::of(with_parallel_calls_beside_long_requests, 0.0).assert_calibrated(|band| band.lost, 70.0);
}

#[test]
fn once_unprompted_parallel_calls_have_shown_that_they_are_no_job() {
    Tally::of(with_parallel_calls_beside_long_requests, 15.0).assert_calibrated(|band| band.lacking, 82.0);
}

#[test]
fn unprompted_parallel_calls_do_not_stay_sure_background_work() {
    let (mut disowned, mut lone) = (0, 0);
    for seed in 0..SEEDS {
        let mut process = Process::new(seed);
        with_parallel_calls(&mut process);
        for fragment in process.link().fragments.iter().filter(|it| it.head().start_ns > EPOCH_NS + ms(15e3)) {
            let Fragment::Lone { why, .. } = fragment else { continue };
            (disowned, lone) = (disowned + usize::from(*why == Parentless::Background), lone + 1);
        }
    }
    assert!(10 * disowned < lone, "{disowned} of {lone}");
}

/// A hurried search takes a fan-out whose last call was held up for one that had no such call.
#[test]
fn a_request_in_a_crowd_is_not_sure_without_a_call_that_its_method_always_makes() {
    let (mut short, mut sure) = (0, 0);
    for seed in 0..3 {
        let mut process = Process::new(seed);
        process.serve("POST /ship", 1500.0, 0.0..4.0, |handler| {
            if handler.chance(0.995) {
                return handler.fan_out(&["quote", "route", "stock"], 200.0);
            }
            let start_ns = handler.now_ns + handler.process.about_ns(15.0);
            handler.fan_out(&["quote", "route"], 200.0);
            handler.now_ns = handler.send_at(start_ns, "stock", 40.0).last_ns().max(handler.now_ns);
        });
        process.serve("GET /order", 1000.0, 0.0..4.0, |handler| {
            ["token", "stock", "query"].into_iter().for_each(|method| _ = handler.call(method, 100.0));
        });
        let mut linker = HostLinker::new("host".into(), Default::default());
        linker.set_effort(0.5);
        for fragment in process.link_with(linker, &Default::default()).fragments {
            if let Fragment::Request { calls, confidence, .. } = fragment
                && calls.len() < 3
            {
                (short, sure) = (short + 1, sure + usize::from(confidence.get() >= 0.9));
            }
        }
    }
    assert!(short > 50 && 10 * sure < short, "{sure} of {short}");
}

/// The first dozen have a twin in a job. Later, a process may learn to give them to the request that arrived last.
#[test]
fn unprompted_parallel_calls_are_allowed_for_from_the_start() {
    assert_calibrated(90.0, with_parallel_calls);
}
