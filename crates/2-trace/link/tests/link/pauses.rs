//! Rare pauses, after which some inputs wait while their neighbours do not.

use rand::Rng;
use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Fragment, Parentless, Span};

use crate::process::{EPOCH_NS, Process, assert_at_least, ms, serve_shop};

/// As when one thread accepts requests, and each response wakes a thread of its own.
#[test]
fn a_request_that_waits_while_returns_are_served_keeps_its_calls() {
    let is_paused = |now_ns: i64| (now_ns - EPOCH_NS) % ms(1000.0) < ms(15.0);
    let mut process = Process::new(51);
    process.serve("GET /order", 2500.0, 0.0..10.0, |handler| {
        if is_paused(handler.now_ns) {
            handler.now_ns += ms(handler.process.rng.random_range(5.0..15.0));
        }
        for method in ["token", "query", "stock"] {
            handler.call(method, 60.0);
        }
    });
    let paused: std::collections::BTreeSet<_> = process
        .spans
        .iter()
        .filter(|span| span.start_ns > EPOCH_NS + ms(2000.0) && is_paused(span.start_ns))
        .map(|span| span.id)
        .collect();
    let is_of_paused = |call| process.truth[&call].is_some_and(|request| paused.contains(&request));
    assert_at_least(process.link().percent_right(|call| is_of_paused(call.id)), 90.0);
}

#[test]
fn a_request_that_pauses_after_its_call_among_others_is_not_sure_without_it() {
    let mut process = Process::new(1);
    process.serve("GET /bill", 100.0, 0.0..30.0, |handler| {
        handler.wait(30.0);
        if handler.chance(0.3) {
            handler.call("stock", 40.0);
            if handler.chance(0.03) {
                handler.wait(25.0);
            }
        }
    });
    let outcome = process.link();
    let lost = process.truth.iter().filter(|(call, _)| !outcome.links.contains_key(call));
    let may_lack_calls: Vec<_> = lost.filter_map(|(_, request)| *request).collect();
    let is_sound = |(request, confidence): (&Span, f32)| confidence < 0.9 || !may_lack_calls.contains(&request.id);
    assert!(outcome.requests_from(0.0).all(is_sound), "a sure request lacks its call");
}

/// Its call is still undecided when it leaves, since an open request may want it.
#[test]
fn a_request_that_answers_on_a_rare_call_after_a_wait_is_not_certain_without_it() {
    for seed in 0..40 {
        let mut process = Process::new(seed);
        process.serve("GET /bill", 25.0, 0.0..30.0, |handler| {
            if handler.chance(0.3) {
                handler.wait(50.0);
                handler.call("stock", 20.0);
            }
            handler.wait(100.0);
            if handler.chance(0.01) {
                handler.call("stock", 20.0);
            }
        });
        let outcome = process.link();
        let is_lost = |call: &&Span| process.truth.contains_key(&call.id) && !outcome.is_right(call.id);
        let lost = Vec::from_iter(process.spans.iter().filter(is_lost));
        for (request, _) in outcome.requests_from(0.0).filter(|it| it.1 > 0.95) {
            let is_last = |call: &&Span| (0..ms(0.3)).contains(&(request.last_ns() - call.last_ns()));
            assert!(!lost.iter().any(|it| process.truth[&it.id] == Some(request.id) && is_last(it)), "seed {seed}");
        }
    }
}

#[test]
fn no_request_of_a_hurried_crowd_is_certain_without_its_call() {
    let mut process = Process::new(4);
    serve_shop(&mut process, 2500.0, 0.0..8.0);
    let mut linker = HostLinker::new(process.spans[0].instance.host(), Options::default());
    linker.set_effort(0.2);
    let outcome = process.link_with(linker, &Library::default());
    let victims = std::collections::BTreeSet::from_iter(outcome.fragments.iter().filter_map(|it| match it {
        Fragment::Lone { call, why: Parentless::NotFound } => process.truth[&call.id],
        _ => None,
    }));
    let certain = outcome.requests_from(0.0).filter(|it| it.1 > 0.99 && victims.contains(&it.0.id)).count();
    assert!(victims.len() >= 5 && certain == 0, "{certain} of {} are certain without a call", victims.len());
}

/// A longer request that is still open believes in the call, and later lets it go.
#[test]
fn a_short_request_is_seldom_sure_without_a_call_that_a_long_one_lets_go() {
    let (mut may_lack_calls, mut sure, mut requests, mut all_sure) = (0, 0, 0, 0);
    for seed in 0..10 {
        let mut process = Process::new(seed);
        process.serve("GET /bill", 30.0, 0.0..30.0, |handler| {
            handler.wait(1.0);
            if handler.chance(0.02) {
                handler.call("stock", 2.0);
            }
            handler.wait(5.0);
        });
        process.serve("GET /order", 10.0, 0.0..30.0, |handler| {
            handler.wait(3.0);
            handler.call("stock", 2.0);
            handler.call("query", 500.0);
        });
        let outcome = process.link();
        let victims = std::collections::BTreeSet::from_iter(outcome.fragments.iter().filter_map(|it| match it {
            Fragment::Lone { call, why: Parentless::NotFound } => process.truth[&call.id],
            _ => None,
        }));
        may_lack_calls += victims.len();
        requests += outcome.requests_from(0.0).count();
        all_sure += outcome.requests_from(0.0).filter(|it| it.1 >= 0.9).count();
        sure += outcome.requests_from(0.0).filter(|it| it.1 >= 0.9 && victims.contains(&it.0.id)).count();
    }
    assert!(
        may_lack_calls >= 50 && 10 * sure <= may_lack_calls,
        "{sure} of {may_lack_calls} are sure without their call"
    );
    assert_at_least(100.0 * all_sure as f64 / requests as f64, 71.0);
}
