//! Processes with a connection whose calls their agent cannot read.

use rand::Rng;
use reqpath_records::SECOND_NS;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

/// Of the `hidden` calls, only the first in each second is left, as a mark.
fn hide(process: &mut Process) {
    process.spans.sort_by_key(|span| span.start_ns);
    let mut last_ns = 0;
    process.spans.retain_mut(|span| {
        if span.method.as_str() != "hidden" {
            return true;
        }
        (span.method, span.opaque) = ("unreadable".into(), true);
        let is_due = span.start_ns > last_ns + SECOND_NS;
        last_ns = if is_due { span.start_ns } else { last_ns };
        is_due
    });
}

fn with_hidden_calls(per_second: f64) -> Process {
    let mut process = Process::new(1);
    process.serve("GET /page", 10.0, 0.0..60.0, |handler| _ = handler.call("query", 20.0));
    for method in ["GET /quote", "GET /offer"] {
        process.serve(method, per_second, 0.0..60.0, |handler| _ = handler.call("hidden", 10.0));
    }
    hide(&mut process);
    process
}

fn percent_sure(process: &Process, method: &str) -> f64 {
    let outcome = process.link();
    let requests = || outcome.requests_from(30.0).filter(|(request, _)| request.method.as_str() == method);
    100.0 * requests().filter(|(_, confidence)| *confidence >= 0.9).count() as f64 / requests().count() as f64
}

#[test]
fn only_the_methods_that_make_unreadable_calls_are_not_sure() {
    let process = with_hidden_calls(5.0);
    assert_eq!(["GET /quote", "GET /offer"].map(|method| percent_sure(&process, method)), [0.0; 2]);
    assert_at_least(percent_sure(&process, "GET /page"), 98.0);
}

#[test]
fn a_method_that_is_never_idle_and_makes_unreadable_calls_is_not_sure() {
    assert!(percent_sure(&with_hidden_calls(100.0), "GET /quote") < 10.0, "sure without its call");
}

#[test]
fn a_method_that_is_asked_for_beside_one_with_unreadable_calls_stays_sure() {
    let (mut process, mut at_ns) = (Process::new(1), EPOCH_NS);
    for _ in 0..300 {
        process.serve_one("GET /profile", at_ns, |handler| _ = handler.call("query", 20.0));
        process.serve_one("GET /offers", at_ns + ms(2.0), |handler| _ = handler.call("hidden", 10.0));
        at_ns += ms(process.rng.random_range(100.0..600.0));
    }
    hide(&mut process);
    assert_at_least(percent_sure(&process, "GET /profile"), 90.0);
}

#[test]
fn requests_are_sure_without_their_unread_calls_for_three_seconds_at_most() {
    for per_second in [0.5, 5.0, 100.0] {
        let process = with_hidden_calls(per_second);
        let outcome = process.link();
        let mut may_lack_calls =
            outcome.requests_from(3.0).filter(|(request, _)| request.method.as_str() != "GET /page");
        assert!(may_lack_calls.all(|(_, confidence)| confidence < 0.9), "{per_second} a second");
    }
}

#[test]
fn a_method_that_seldom_makes_an_unread_call_is_sure_where_it_made_none() {
    let mut process = Process::new(2);
    process.serve("GET /page", 20.0, 0.0..200.0, |handler| {
        handler.call("query", 20.0);
        if handler.chance(0.01) {
            handler.call("hidden", 10.0);
        }
    });
    let hidden = process.spans.iter().filter(|span| span.method.as_str() == "hidden");
    let may_lack_calls = Vec::from_iter(hidden.map(|call| process.truth[&call.id].unwrap()));
    hide(&mut process);
    assert_at_least(percent_sure(&process, "GET /page"), 90.0);
    let outcome = process.link();
    // Those in the second after a mark leave none.
    let sure =
        outcome.requests_from(0.0).filter(|(it, confidence)| may_lack_calls.contains(&it.id) && *confidence >= 0.9);
    assert!(3 * sure.count() < may_lack_calls.len());
}

#[test]
fn unreadable_background_work_costs_no_confidence() {
    for (seed, per_second) in (0..).zip([1.0, 5.0, 20.0, 40.0]) {
        let mut process = Process::new(seed);
        process.serve("GET /page", per_second, 0.0..300.0, |handler| _ = handler.call("query", 20.0));
        for _ in 0..1000 {
            let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..3e5));
            process.background("hidden", at_ns);
        }
        hide(&mut process);
        assert_at_least(percent_sure(&process, "GET /page"), 98.0);
    }
}
