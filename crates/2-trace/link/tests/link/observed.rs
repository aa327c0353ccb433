//! Parents that an agent's probes observed, on traffic that timing cannot link.

use std::collections::BTreeMap;

use rand::Rng;
use reqpath_link::{HostLinker, Library, Options};
use reqpath_records::{Batch, Chance, Coverage, Fragment, Kin, Kind, Parentless, Rule, Span, SpanId};

use crate::late::{percent_complete_and_alone, percent_disowned};
use crate::process::{BATCH_NS, EPOCH_NS, Process, assert_at_least, assert_nine_in_ten, ms, serve_shop};

fn observe(span: &mut Span, other: Option<SpanId>) {
    (span.facts.observed, span.facts.observed_by) = (other, other.and(Some(Rule::LastRead)));
}

/// This share of the requests' calls name their request.
pub fn observed(mut process: Process, share: f64) -> Process {
    for span in process.spans.iter_mut().filter(|span| span.kind == Kind::Client) {
        observe(span, process.truth[&span.id].filter(|_| process.rng.random_bool(share)));
    }
    process
}

/// For each call: the request that arrived last before it.
fn newest_requests(process: &Process) -> BTreeMap<SpanId, SpanId> {
    let of_kind = |kind| process.spans.iter().filter(move |span| span.kind == kind);
    let arrivals = BTreeMap::from_iter(of_kind(Kind::Server).map(|request| (request.start_ns, request.id)));
    of_kind(Kind::Client).map(|call| (call.id, *arrivals.range(..=call.start_ns).next_back().unwrap().1)).collect()
}

fn saturated_loops() -> Process {
    let mut process = Process::new(1);
    process.gap_ms = 30.0;
    process.serve("GET /report", 400.0, 0.0..6.0, |handler| {
        (0..handler.process.rng.random_range(1..=20)).for_each(|_| _ = handler.call("row", 60.0));
    });
    process
}

#[test]
fn the_loops_of_a_saturated_process_are_right_and_sure() {
    let process = observed(saturated_loops(), 1.0);
    let outcome = process.link();
    outcome.assert_right_and_sure_from(0.0);
    assert!(outcome.percent() == 100.0 && outcome.requests_from(2.0).all(|(_, confidence)| confidence >= 0.9));
}

#[test]
fn calls_that_name_only_their_first_wait_for_the_response_that_claims_it() {
    let (mut process, mut firsts) = (saturated_loops(), BTreeMap::new());
    for call in process.spans.iter_mut().filter(|span| span.kind == Kind::Client) {
        let first = *firsts.entry(process.truth[&call.id].unwrap()).or_insert(call.id);
        observe(call, Some(first).filter(|&first| first != call.id));
    }
    for request in process.spans.iter_mut().filter(|span| span.kind == Kind::Server) {
        observe(request, Some(firsts[&request.id]));
    }
    process.link().assert_right_and_sure_from(0.0);
}

#[test]
fn timing_links_the_calls_that_were_not_observed_and_learns_from_those_that_were() {
    let percent = |share| {
        let mut process = Process::new(2);
        process.gap_ms = 4.0;
        serve_shop(&mut process, 600.0, 0.0..5.0);
        observed(process, share).link().percent_right(|call| call.facts.observed.is_none())
    };
    let (alone, helped) = (percent(0.0), percent(0.8));
    assert!(helped > alone.max(90.0), "{helped}% against {alone}%");
}

#[test]
fn a_rule_that_names_the_wrong_requests_is_overruled_by_timing() {
    let mut process = Process::new(3);
    serve_shop(&mut process, 300.0, 0.0..10.0);
    let newest = newest_requests(&process);
    process.spans.iter_mut().for_each(|span| observe(span, newest.get(&span.id).copied()));
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(5.0..10.0), 95.0);
    assert_at_least(outcome.percent_exact_if_sure_from(2.0), 90.0);
}

/// A reply that is shipped before it is read has no time of reading, so the last known lag stands in for that.
#[test]
fn replies_whose_reading_was_not_seen_prove_nothing_against_a_rule() {
    let mut process = Process::new(9);
    process.serve("GET /page", 300.0, 0.0..10.0, |handler| {
        handler.request().facts.start_lag_us = Some(0);
        handler.call("token", 60.0).facts.end_lag_us = Some(2_000);
        handler.now_ns += ms(2.0);
        handler.wait(100.0);
        handler.call("query", 60.0);
    });
    observed(process, 1.0).link().assert_right_and_sure_from(0.0);
}

/// As while a restarted agent captures packets, but has yet to attach its probes.
#[test]
fn a_request_is_not_sure_without_calls_that_the_probes_missed() {
    let mut process = Process::new(10);
    process.serve("GET /page", 50.0, 0.0..40.0, |handler| {
        handler.call("token", 40.0);
        handler.call("query", 40.0);
    });
    let mut process = observed(process, 1.0);
    let is_missed = |span: &&mut Span| (span.start_ns - EPOCH_NS) % ms(5.1e3) > ms(4.9e3);
    process.spans.iter_mut().for_each(|span| (span.facts.start_lag_us, span.facts.end_lag_us) = (Some(0), Some(0)));
    process.spans.iter_mut().filter(is_missed).for_each(|span| span.facts = Default::default());
    assert_at_least(process.link().percent_exact_if_sure_from(0.0), 99.9);
}

#[test]
fn a_hot_key_does_not_overrule_a_rule_that_timing_cannot_bear_out() {
    let mut process = Process::new(7);
    process.serve("GET /page", 100.0, 0.0..20.0, |handler| {
        handler.wait(30.0);
        handler.call("query", 0.3);
        handler.wait(300.0);
    });
    let newest = newest_requests(&process);
    process.spans.iter_mut().for_each(|span| span.shares = newest.get(&span.id).copied());
    observed(process, 1.0).link().assert_right_and_sure_from(0.0);
}

#[test]
fn a_call_that_is_seconds_late_goes_to_its_request_from_the_first_on() {
    for lag_ms in [0.5, 12.0, 12_000.0] {
        let mut process = Process::new(4);
        for second in 0..40 {
            process.serve_one("POST /sync", EPOCH_NS + ms(1e3 * f64::from(second)), |handler| {
                handler.call("store", 0.3);
                handler.send_at(handler.now_ns + ms(lag_ms), "audit", 5.0);
            });
        }
        observed(process, 1.0).link().assert_right_and_sure_from(0.0);
    }
}

#[test]
fn background_calls_to_a_callee_of_the_requests_are_left_alone() {
    let mut process = Process::new(8);
    process.serve("GET /page", 20.0, 0.0..120.0, |handler| {
        handler.call("query", 10.0);
        handler.wait(100.0);
    });
    for _ in 0..300 {
        let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..12e4));
        process.background("query", at_ns);
    }
    let process = observed(process, 1.0);
    let outcome = process.link();
    assert_at_least(percent_complete_and_alone(&outcome, "query"), 95.0);
    assert!(!outcome.linker.reports()[0].below_floor);

    // At random times, only the probes' word tells them from late calls.
    let mut process = process;
    for call in process.spans.iter_mut().filter(|call| process.truth.get(&call.id) == Some(&None)) {
        call.facts.observed_as = Some(Kin::Background);
    }
    let outcome = process.link();
    let is_background = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    assert_at_least(outcome.fragments.iter().filter(is_background).count() as f64 / 3.0, 95.0);
    assert!(outcome.requests_from(10.0).all(|(_, confidence)| confidence >= 0.9));
}

#[test]
fn requests_that_poll_for_a_minute_keep_their_calls() {
    let mut process = Process::new(5);
    process.serve("GET /report", 0.3, 0.0..100.0, |handler| {
        for _ in 0..60 {
            handler.call("poll", 10.0);
            handler.wait(1000.0);
        }
    });
    observed(process, 1.0).link().assert_right_and_sure_from(0.0);
}

#[test]
fn any_observations_and_lags_leave_each_span_once_and_inside_its_parent() {
    let mut process = Process::new(6);
    serve_shop(&mut process, 100.0, 0.0..10.0);
    let ids = Vec::from_iter(process.spans.iter().map(|span| span.id).chain([SpanId(0), SpanId(7)]));
    for (place, span) in process.spans.iter_mut().enumerate() {
        let rng = &mut process.rng;
        observe(span, Some(ids[(place + ids.len() - 9 + rng.random_range(0..19)) % ids.len()]));
        let mut lag = || {
            [None, Some(i32::MIN), Some(i32::MAX), Some(rng.random_range(-500_000..500_000))][rng.random_range(0..4)]
        };
        (span.facts.start_lag_us, span.facts.end_lag_us) = (lag(), lag());
    }
    let outcome = process.link();
    assert_eq!(outcome.linker.reports()[0].matcher_failures, 0);
    let mut left = Vec::from_iter(outcome.fragments.iter().flat_map(Fragment::spans).map(|span| span.ordinal));
    left.sort_unstable();
    assert!(left.into_iter().eq(0..process.spans.len() as u64));
    for fragment in &outcome.fragments {
        let head = fragment.head();
        assert!(fragment.spans().all(|span| head.start_ns <= span.start_ns && span.end_ns <= head.end_ns));
    }
}

/// The search wins such a process while a rule has lost its credit.
#[test]
fn observed_parents_count_at_once_when_they_come_back() {
    let mut process = Process::new(11);
    process.serve("GET /page", 300.0, 0.0..14.0, |handler| {
        for method in ["token", "query", "stock"] {
            handler.now_ns += ms(50.0);
            handler.call(method, 60.0);
        }
        handler.now_ns += ms(50.0);
    });
    process.gap_ms = 30.0;
    process.serve("GET /page", 300.0, 14.0..18.0, |handler| (0..3).for_each(|_| _ = handler.call("query", 60.0)));
    let mut process = observed(process, 1.0);
    let is_missed = |span: &&mut Span| (ms(500.0)..ms(13e3)).contains(&(span.start_ns - EPOCH_NS));
    process.spans.iter_mut().filter(is_missed).for_each(|span| observe(span, None));
    assert_at_least(process.link().percent_right_during(13.5..20.0), 100.0);
}

#[test]
fn calls_that_the_probes_miss_after_a_long_calm_are_linked_by_timing() {
    let mut process = Process::new(12);
    serve_shop(&mut process, 100.0, 0.0..30.0);
    (0..60).for_each(|tick| process.background("ping", EPOCH_NS + tick * ms(500.0)));
    let mut process = observed(process, 1.0);
    let is_missed = |span: &&mut Span| (ms(20e3)..ms(20.3e3)).contains(&(span.start_ns - EPOCH_NS));
    process.spans.iter_mut().filter(is_missed).for_each(|span| observe(span, None));
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(20.0..20.3), 97.0);
    outcome.assert_right_and_sure_from(0.0);
}

#[test]
fn handlers_that_go_on_after_their_callers_have_left_prove_nothing_against_a_rule() {
    let (mut process, mut free_ns) = (Process::new(13), [EPOCH_NS; 8]);
    // Each request queues five calls for a pool of threads, which falls behind.
    for arrival_ns in (0..800).map(|number| EPOCH_NS + number * ms(5.0)) {
        let request = process.add(Kind::Server, "GET /page", arrival_ns, arrival_ns);
        for _ in 0..5 {
            free_ns.sort_unstable();
            let start_ns = free_ns[0].max(arrival_ns) + process.about_ns(0.15);
            free_ns[0] = start_ns + process.about_ns(10.0);
            process.add_call(request, "item", start_ns, free_ns[0]);
            process.spans[request].end_ns = process.spans[request].end_ns.max(Some(free_ns[0] + ms(0.3)));
        }
        let (span, left_ns) = (&mut process.spans[request], Some(arrival_ns + ms(800.0)));
        if span.end_ns > left_ns {
            *span = Span { end_ns: left_ns, status: 0, error: Some(true), ..*span };
        }
    }
    observed(process, 1.0).link().assert_right_and_sure_from(0.0);
}

#[test]
fn a_shared_value_links_the_call_that_a_response_fails_to_claim() {
    let mut process = Process::new(14);
    process.serve("GET /price", 300.0, 0.0..10.0, |handler| {
        let request = handler.request().id;
        handler.wait(4.0);
        let call = handler.call("query", 0.3);
        call.shares = Some(request);
        let claim = Some(call.id).filter(|_| handler.chance(0.85));
        observe(handler.request(), claim);
        handler.wait(250.0);
    });
    assert_at_least(process.link().percent(), 99.5);
}

#[test]
fn a_request_that_may_lack_a_call_by_its_agents_word_is_not_sure() {
    let mut process = Process::new(3);
    serve_shop(&mut process, 100.0, 0.0..3.0);
    let mut process = observed(process, 1.0);
    let is_unproven = |span: &Span| span.method.as_str() == "GET /order";
    process.spans.iter_mut().filter(|it| is_unproven(it)).for_each(|it| it.facts.observed_by = Some(Rule::Unproven));
    assert!(process.link().requests_from(1.0).all(|(it, confidence)| (confidence < 0.9) == is_unproven(it)));
}

#[test]
fn a_link_that_its_agent_could_not_prove_is_not_sure_and_leaves_the_others_so() {
    let mut process = Process::new(3);
    serve_shop(&mut process, 100.0, 0.0..5.0);
    let mut process = observed(process, 1.0);
    let is_unproven = |span: &Span| span.method.as_str() == "token";
    process.spans.iter_mut().filter(|it| is_unproven(it)).for_each(|it| it.facts.observed_by = Some(Rule::Unproven));
    let outcome = process.link();
    let mut calls = process.spans.iter().filter(|span| span.kind == Kind::Client);
    assert!(calls.all(|call| (outcome.links[&call.id].1.confidence < 0.9) == is_unproven(call)));
    assert!(
        outcome.requests_from(1.0).all(|(it, confidence)| (confidence < 0.9) == (it.method.as_str() == "GET /order"))
    );
    assert!(outcome.linker.reports()[0].below_floor);
}

#[test]
fn a_link_and_its_request_are_as_sure_as_their_agent_says() {
    let mut process = Process::new(3);
    process.serve("GET /page", 100.0, 0.0..5.0, |handler| {
        handler.call("token", 5.0).facts.observed_chance = Some(Chance::of_percent(80));
    });
    let process = observed(process, 1.0);
    let outcome = process.link();
    let ratings = outcome.requests_from(2.0).map(|it| it.1).chain(outcome.links.values().map(|it| it.1.confidence));
    let ratings = Vec::from_iter(ratings);
    assert!(ratings.len() > 500 && ratings.iter().all(|it| (0.7..=0.8).contains(it)), "{ratings:?}");
}

#[test]
fn a_rule_that_turns_wrong_after_its_audit_is_soon_overruled() {
    let mut process = Process::new(3);
    process.serve("GET /page", 100.0, 0.0..40.0, |handler| {
        handler.call("token", 5.0);
        handler.now_ns += ms(20.0);
        handler.call("query", 5.0);
        handler.now_ns += ms(300.0);
    });
    let (newest, mut process) = (newest_requests(&process), observed(process, 1.0));
    let later = process.spans.iter_mut().filter(|span| span.start_ns > EPOCH_NS + ms(25e3));
    later.for_each(|span| observe(span, newest.get(&span.id).copied()));
    assert_at_least(process.link().percent_right_during(30.0..40.0), 90.0);
}

/// One request in four sends a call this long after its response.
fn with_late_calls(per_second: f64, lag_ms: f64) -> Process {
    let mut process = Process::new(15);
    process.serve("GET /page", per_second, 0.0..20.0, |handler| {
        handler.call("query", 20.0);
        if handler.chance(0.25) {
            handler.send_at(handler.now_ns + ms(lag_ms), "audit", 5.0);
        }
    });
    observed(process, 1.0)
}

#[test]
fn an_observed_call_whose_request_is_forgotten_is_no_background_work() {
    let is_disowned = |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::Background, .. });
    let disowned = with_late_calls(350.0, 10_000.0).link().fragments.iter().filter(is_disowned).count();
    assert!(disowned == 0, "{disowned} pass for background work");
}

#[test]
fn a_call_goes_to_the_answered_request_that_it_names_though_the_matcher_never_saw_that() {
    let mut process = with_late_calls(400.0, 9_000.0);
    let late = process.spans.iter_mut().filter(|span| span.method.as_str() == "audit");
    late.for_each(|call| call.facts.observed_as = Some(Kin::Answered));
    process.spans.retain(|span| span.method.as_str() == "audit" || span.last_ns() > EPOCH_NS + ms(8e3));
    let outcome = process.link();
    assert_at_least(outcome.percent_right(|call| call.method.as_str() == "audit"), 100.0);
    outcome.assert_right_and_sure_from(9.0);
}

#[test]
fn a_job_whose_calls_name_its_first_is_background_work_unless_its_agent_doubts_that() {
    for (kin, expected) in [(Kin::Chain, Parentless::Background), (Kin::Doubtful, Parentless::Unproven)] {
        let mut process = with_late_calls(50.0, 100.0);
        for tick in 0..200 {
            process.background("ping", EPOCH_NS + tick * ms(100.0));
            let call = process.spans.last_mut().unwrap();
            observe(call, (kin == Kin::Chain).then_some(SpanId(7)));
            call.facts.observed_as = Some(kin);
        }
        let is_expected = |it: &&Fragment| matches!(it, Fragment::Lone { why, .. } if *why == expected);
        assert_at_least(process.link().fragments.iter().filter(is_expected).count() as f64 / 2.0, 95.0);
    }
}

/// As from a thread that a request starts.
#[test]
fn a_late_call_that_probes_do_not_follow_is_linked_by_timing() {
    let process = without_following_late_calls(with_late_calls(200.0, 0.8));
    let percent = process.link().percent_right(|call| call.method.as_str() == "audit");
    assert!(percent >= 90.0, "{percent}% are linked, and others pass for background work");
}

fn without_following_late_calls(mut process: Process) -> Process {
    for span in &mut process.spans {
        (span.facts.start_lag_us, span.facts.end_lag_us) = (Some(0), Some(0));
        observe(span, span.facts.observed.filter(|_| span.method.as_str() != "audit"));
    }
    process
}

/// As after PHP's `fastcgi_finish_request`.
#[test]
fn calls_that_some_requests_make_right_after_their_response_are_no_background_work() {
    let mut process = Process::new(15);
    for number in 0..2000 {
        let (request, arrival_ns) = (process.spans.len(), EPOCH_NS + number * ms(10.0) + process.about_ns(5.0));
        let end_ns = process.serve_one("GET /page", arrival_ns, |handler| _ = handler.call("query", 20.0));
        if process.rng.random_bool(0.25) {
            let start_ns = end_ns + process.about_ns(0.08);
            process.add_call(request, "audit", start_ns, start_ns + ms(5.0));
        }
    }
    let process = without_following_late_calls(observed(process, 1.0));
    let disowned = percent_disowned(&process, &process.link(), "audit", 0.0);
    assert!(disowned < 2.0, "{disowned}% pass for background work");
}

/// The new agent captures for half a second before its probes name any request.
#[test]
fn no_request_is_sure_without_a_call_just_after_a_restart() {
    let (killed_ns, began_ns) = (EPOCH_NS + ms(10e3), EPOCH_NS + ms(10.5e3));
    for seed in 0..8 {
        let mut process = Process::new(seed);
        process.serve("GET /page", 200.0, 0.0..13.0, |handler| {
            handler.call("token", 40.0);
            if handler.chance(0.5) {
                handler.wait(20.0);
                handler.call("query", 40.0);
            }
            handler.wait(20.0);
        });
        let mut process = observed(process, 1.0);
        process.spans.retain(|span| span.last_ns() < killed_ns || span.start_ns >= began_ns);
        for span in &mut process.spans {
            (span.facts.start_lag_us, span.facts.end_lag_us) = (Some(0), Some(0));
            if (began_ns..began_ns + ms(500.0)).contains(&span.start_ns) {
                span.facts = Default::default();
            }
        }
        let mut linker = HostLinker::new("host".into(), Options::default());
        let batches = process.batches().into_iter().filter(|it| !(killed_ns + 1..=began_ns).contains(&it.watermark_ns));
        let fragments = batches.flat_map(|batch| {
            let (run, began_ns) = if batch.watermark_ns > began_ns { (1, began_ns) } else { (0, EPOCH_NS) };
            let coverage = Coverage { run, began_ns, from_ns: batch.watermark_ns - BATCH_NS, ..Coverage::default() };
            linker.step(&[Batch { coverage: Some(coverage), ..batch }], &Library::default()).fragments
        });
        for fragment in fragments.filter(|it| it.head().start_ns >= began_ns) {
            if let Fragment::Request { request, calls, confidence } = fragment
                && confidence.get() >= 0.9
            {
                let mut own = process.truth.iter().filter(|(_, cause)| **cause == Some(request.id));
                assert!(own.all(|(id, _)| calls.iter().any(|it| it.span.id == *id)), "sure without a call");
            }
        }
    }
}

/// As from a pool that no probe follows. Each reply is read up to this long after it came.
fn with_late_jobs_of_two_calls(per_second: f64, read_ms: f64) -> Process {
    let mut process = Process::new(16);
    process.serve("GET /page", per_second, 0.0..30.0, |handler| {
        handler.call("query", 8.0);
        let start_ns = handler.now_ns + ms(0.6) + handler.process.about_ns(0.1);
        let lag_ns = ms(handler.process.rng.random_range(0.0..read_ms));
        let first = handler.send_at(start_ns, "stock", 8.0);
        first.facts.end_lag_us = Some((lag_ns / 1000) as i32);
        let start_ns = first.last_ns() + lag_ns + handler.process.about_ns(0.3);
        handler.send_at(start_ns, "users", 8.0);
    });
    let mut process = observed(process, 1.0);
    for span in &mut process.spans {
        (span.facts.start_lag_us, span.facts.end_lag_us) = (Some(0), span.facts.end_lag_us.or(Some(0)));
        observe(span, span.facts.observed.filter(|_| span.method.as_str() == "query"));
    }
    process
}

#[test]
fn a_late_jobs_second_call_is_neither_surely_anothers_nor_sure_background_work() {
    for (per_second, read_ms) in [(200.0, 0.1), (100.0, 0.3)] {
        let process = with_late_jobs_of_two_calls(per_second, read_ms);
        let outcome = process.link();
        let seconds = process.spans.iter().filter(|call| call.method.as_str() == "users");
        let is_sure = |call: &&Span| outcome.links.get(&call.id).is_some_and(|link| link.1.confidence >= 0.9);
        let (all, sure) = (seconds.clone().count(), seconds.filter(is_sure));
        let (sure, wrong) = (sure.clone().count(), sure.filter(|call| !outcome.is_right(call.id)).count());
        let disowned = percent_disowned(&process, &outcome, "users", 5.0);
        assert!(wrong == 0 || 50 * wrong < sure, "{wrong} of {sure} sure links are wrong, among {all}");
        assert_at_least(outcome.percent_right_and_likely(|call| call.method.as_str() == "users"), 50.0);
        assert!(disowned < 1.0, "{disowned}% pass for background work");
    }
}

#[test]
fn a_late_jobs_second_call_is_no_background_work_though_replies_are_read_slowly() {
    let process = with_late_jobs_of_two_calls(60.0, 10.0);
    let disowned = percent_disowned(&process, &process.link(), "users", 5.0);
    assert!(disowned < 1.0, "{disowned}% pass for background work");
}

/// Where no rule names the request of a `connect` that is refused, timing cannot place it in a busy process.
#[test]
#[should_panic(expected = "is below 90%")]
fn known_issue_a_refused_connect_goes_to_its_request_beside_observed_calls() {
    let mut process = Process::new(17);
    process.gap_ms = 4.0;
    process.serve("GET /page", 200.0, 0.0..30.0, |handler| {
        handler.call("token", 10.0);
        let is_down = handler.now_ns > EPOCH_NS + ms(15e3) && handler.now_ns % ms(1e3) < ms(300.0);
        let call = if is_down { handler.call("connect", 0.05) } else { handler.call("stock", 10.0) };
        call.error = Some(is_down);
    });
    let mut process = observed(process, 1.0);
    for span in &mut process.spans {
        match span.failed() {
            true => observe(span, None),
            false => (span.facts.start_lag_us, span.facts.end_lag_us) = (Some(0), Some(0)),
        }
    }
    assert_nine_in_ten(process.link().percent_right(Span::failed), 35.0);
}
