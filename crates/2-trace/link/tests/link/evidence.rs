//! Shared values, workers and transactions, where timing alone is hopeless, and when they lie.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use reqpath_records::{Kind, Span, SpanId};

use crate::process::{EPOCH_NS, Process, assert_at_least, ms, serve_shop};

/// Gaps of 8 ms at 2,000 calls a second.
fn blurred() -> Process {
    let mut process = Process::new(1);
    process.gap_ms = 8.0;
    process.serve("GET /order", 600.0, 0.0..6.0, |handler| {
        for method in ["token", "query", "stock"] {
            handler.call(method, 30.0);
        }
    });
    process
}

/// `shared` is given a call and the one that its request made before it, or else the request.
fn share(process: &mut Process, mut shared: impl FnMut(&Span, SpanId, SpanId) -> Option<SpanId>) {
    let mut latest = BTreeMap::new();
    for call in process.spans.iter_mut().filter(|span| span.kind == Kind::Client) {
        let request = process.truth[&call.id].unwrap();
        call.shares = shared(call, request, latest.insert(request, call.id).unwrap_or(request));
    }
}

#[test]
fn values_from_requests_and_from_replies_link_what_timing_cannot() {
    let mut process = blurred();
    assert!(process.link().percent() < 60.0);
    share(&mut process, |_, request, _| Some(request));
    assert_at_least(process.link().percent(), 99.9);
    share(&mut process, |_, _, earlier| Some(earlier));
    let outcome = process.link();
    assert_at_least(outcome.percent(), 99.9);
    assert!(outcome.links.values().filter(|(_, link)| link.confidence < 0.9).count() < outcome.links.len() / 20);
}

#[test]
fn calls_that_share_values_only_with_each_other_go_to_one_request() {
    let mut process = blurred();
    share(&mut process, |_, request, earlier| Some(earlier).filter(|&earlier| earlier != request));
    let outcome = process.link();
    let parent = |call: &SpanId| outcome.links.get(call).map(|(parent, _)| *parent);
    let parted =
        process.spans.iter().filter(|call| call.shares.is_some_and(|earlier| parent(&earlier) != parent(&call.id)));
    assert!(parted.count() < process.truth.len() / 100);
    assert_at_least(outcome.percent(), blurred().link().percent() + 10.0);
}

/// As on .NET in a crowd: siblings leave at uneven times, and each later call shares its trace id with the first.
fn traced(with_health_checks: bool) -> Process {
    let mut process = Process::new(4);
    process.gap_ms = 1.0;
    process.serve("GET /fan", 100.0, 0.0..6.0, |handler| {
        let mut start_ns = handler.now_ns;
        for _ in 0..20 {
            start_ns += if handler.chance(0.1) { ms(6.0) } else { ms(0.1) };
            handler.now_ns = handler.now_ns.max(handler.send_at(start_ns, "items", 200.0).last_ns());
        }
    });
    process.serve("GET /chain", 100.0, 0.0..6.0, |handler| {
        handler.call("users", 200.0);
        handler.wait(50.0);
        handler.call("items", 200.0);
    });
    if with_health_checks {
        process.serve("GET /health", 20.0, 0.0..6.0, |handler| handler.wait(500.0));
    }
    let mut firsts = BTreeMap::new();
    share(&mut process, |call, request, _| Some(*firsts.entry(request).or_insert(call.id)).filter(|it| *it != call.id));
    process
}

#[test]
fn calls_with_one_trace_id_go_whole_to_one_request_and_not_to_one_that_makes_none() {
    for (with_health_checks, least) in [(false, 99.8), (true, 98.0)] {
        let process = traced(with_health_checks);
        let outcome = process.link();
        assert_at_least(outcome.percent(), least);
        assert_at_least(outcome.percent_exact_if_sure_from(0.0), 99.0);
    }
}

#[test]
fn a_hot_key_and_a_value_that_turns_false_cost_little() {
    let mut process = Process::new(2);
    serve_shop(&mut process, 500.0, 0.0..10.0);
    let plain = process.link().percent_right_during(5.0..10.0);
    let requests = process.spans.iter().filter(|span| span.kind == Kind::Server);
    let by_start: BTreeMap<i64, SpanId> = requests.map(|span| (span.start_ns, span.id)).collect();
    let newest = |call: &Span, place| by_start.range(..call.start_ns).nth_back(place).map(|(_, &id)| id);
    share(&mut process, |call, _, _| newest(call, 0));
    assert_at_least(process.link().percent_right_during(5.0..10.0), plain - 0.2);
    share(&mut process, |call, request, _| {
        if call.start_ns < EPOCH_NS + ms(5000.0) { Some(request) } else { newest(call, call.seq as usize % 100) }
    });
    let outcome = process.link();
    assert_at_least(outcome.percent_right_during(6.0..10.0), plain - 0.7);
    assert_at_least(outcome.percent_right_during(5.0..6.0), 90.0);
}

/// Eight workers take requests from a backlog that grows for 4 s from second 4. Each request makes 1 to 20 like queries.
pub fn prefork() -> Process {
    let (mut process, mut free_ns) = (Process::new(3), [EPOCH_NS; 8]);
    let mut arrived_ns = EPOCH_NS;
    while arrived_ns < EPOCH_NS + ms(12_000.0) {
        arrived_ns += process.about_ns(8.0);
        let worker = (0..free_ns.len()).min_by_key(|&worker| free_ns[worker]).unwrap();
        let (request, mut now_ns) =
            (process.add(Kind::Server, "GET /orders", arrived_ns, 0), arrived_ns.max(free_ns[worker]));
        for _ in 0..process.rng.random_range(1..=20) {
            let sent_ns = now_ns + process.about_ns(0.3);
            now_ns = sent_ns
                + process.about_ns(if (ms(4000.0)..ms(8000.0)).contains(&(sent_ns - EPOCH_NS)) { 9.0 } else { 1.0 });
            let call = process.add_call(request, "SELECT", sent_ns, now_ns);
            (call.thread, call.local.port) = (100 + worker as u32, worker as u16);
        }
        free_ns[worker] = now_ns + process.about_ns(0.3);
        (process.spans[request].end_ns, process.spans[request].thread) = (Some(free_ns[worker]), 100 + worker as u32);
    }
    process
}

#[test]
fn a_worker_that_serves_one_request_at_a_time_names_it_even_behind_a_backlog() {
    assert_at_least(prefork().link().percent(), 99.9);
}

#[test]
fn a_transaction_keeps_its_calls_together() {
    let mut process = Process::new(4);
    process.gap_ms = 2.0;
    process.serve("POST /order", 200.0, 0.0..8.0, |handler| {
        let port = handler.request().ordinal as u16;
        for method in ["BEGIN", "UPDATE", "UPDATE", "UPDATE", "UPDATE", "UPDATE", "COMMIT"] {
            handler.call(method, 1.0).local.port = port;
        }
    });
    let outcome = process.link();
    let mut parents = BTreeMap::new();
    let calls = process.spans.iter().filter_map(|span| Some((span.local.port, outcome.links.get(&span.id)?.0)));
    let parted = calls.filter(|&(port, parent)| *parents.entry(port).or_insert(parent) != parent).count();
    assert!(parted < outcome.links.len() / 100, "{parted} calls left their transactions");
}

#[test]
fn bursts_of_long_requests_are_not_taken_for_a_full_pool_of_threads() {
    let mut process = Process::new(6);
    for burst in 0..200 {
        let from_s = f64::from(burst) * 0.06 + process.rng.random_range(0.0..0.05);
        process.serve("GET /grant", 15_000.0, from_s..from_s + 0.002, |handler| {
            handler.process.gap_ms = 2.0;
            handler.call("MGET", 0.3).shares = Some(handler.request().id);
            handler.fan_out(&["rates", "stops"], 900.0);
            handler.process.gap_ms = 0.15;
            handler.call("put", 2.0);
        });
    }
    assert_at_least(process.link().percent_right(|call| call.shares.is_some()), 99.5);
}

#[test]
fn a_thread_that_sent_a_response_made_its_calls() {
    let mut process = prefork();
    for span in &mut process.spans {
        let (thread, worker) = (span.thread, 7);
        (span.thread, span.end_thread) = if span.kind == Kind::Server { (worker, thread) } else { (thread, worker) };
    }
    assert_at_least(process.link().percent(), 99.9);
}

#[test]
fn a_workers_calls_stay_with_its_request_however_long_that_takes() {
    let mut process = Process::new(7);
    process.serve("POST /import", 2.0, 0.0..80.0, |handler| {
        let worker = 1 + handler.request().ordinal as u32;
        handler.request().thread = worker;
        for method in ["SELECT", "UPDATE"] {
            handler.call(method, 3.0).thread = worker;
            handler.wait(8000.0);
        }
    });
    assert_at_least(process.link().percent(), 99.0);
}

/// One thread reads the requests, and a pool serves them: a query, and then a wait of this long. Those that have queued are
/// taken up in no strict order.
fn thread_pool(threads: usize, per_second: f64, wait_ms: f64, seconds: f64) -> Process {
    let (mut process, mut free_ns) = (Process::new(8), vec![EPOCH_NS; threads]);
    let draw = |_| EPOCH_NS + ms(process.rng.random_range(0.0..1e3 * seconds));
    let mut arrivals_ns: Vec<i64> = (0..(per_second * seconds) as usize).map(draw).collect();
    arrivals_ns.sort_unstable();
    let mut queue = Vec::new();
    while !(arrivals_ns.is_empty() && queue.is_empty()) {
        let thread = (0..threads).min_by_key(|&thread| free_ns[thread]).unwrap();
        let arrived = arrivals_ns.partition_point(|&at_ns| at_ns <= free_ns[thread]).max(usize::from(queue.is_empty()));
        queue.extend(arrivals_ns.drain(..arrived));
        let arrived_ns = queue.remove(process.rng.random_range(0..queue.len()));
        let (taken_ns, id) = (arrived_ns.max(free_ns[thread]), 100 + thread as u32);
        free_ns[thread] = process.serve_one("GET /product", arrived_ns, |handler| {
            (handler.request().thread, handler.request().end_thread) = (7, id);
            handler.now_ns = taken_ns + handler.process.about_ns(4.0);
            handler.call("SELECT", 20.0).thread = id;
            handler.wait(wait_ms);
        });
    }
    process
}

#[test]
fn a_pools_thread_names_its_request_though_the_queue_keeps_no_order() {
    assert_at_least(thread_pool(16, 200.0, 60.0, 12.0).link().percent(), 99.0);
}

/// Users ask again at once. Each step of a request is queued for a pool, and the thread of the last one responds.
fn chains_of_futures(seed: u64, threads: usize, users: usize) -> Process {
    let (mut process, mut free_ns) = (Process::new(seed), vec![EPOCH_NS; threads]);
    let mut queue = BTreeSet::from_iter((0..users).map(|user| (EPOCH_NS + user as i64 * ms(0.1), None)));
    while let Some((ready_ns, chain)) = queue.pop_first() {
        let (request, steps) = chain.unwrap_or_else(|| {
            let (route, steps) =
                if process.rng.random() { ("GET /page", 3) } else { ("GET /list", process.rng.random_range(1..12)) };
            (process.add(Kind::Server, route, ready_ns, ready_ns), steps)
        });
        let thread = (0..threads).min_by_key(|&thread| free_ns[thread]).unwrap();
        let start_ns = ready_ns.max(free_ns[thread]) + process.about_ns(1.0);
        let end_ns = start_ns + process.about_ns(10.0);
        process.add_call(request, "query", start_ns, end_ns).thread = 100 + thread as u32;
        free_ns[thread] = end_ns + process.about_ns(0.3);
        if steps > 1 {
            queue.insert((free_ns[thread], Some((request, steps - 1))));
        } else {
            (process.spans[request].end_ns, process.spans[request].end_thread) =
                (Some(free_ns[thread]), 100 + thread as u32);
            queue.extend((end_ns < EPOCH_NS + ms(6e3)).then_some((free_ns[thread] + ms(1.0), None)));
        }
    }
    process
}

#[test]
fn a_thread_that_does_steps_of_many_requests_makes_no_link_sure() {
    for (seed, (threads, users)) in (0..).zip([(8, 200), (24, 60), (40, 50)]) {
        let process = chains_of_futures(seed, threads, users);
        let outcome = process.link();
        let sure = outcome.links.iter().filter(|(_, link)| link.1.confidence >= 0.9);
        let (sure, wrong) = (sure.clone().count(), sure.filter(|(call, _)| !outcome.is_right(**call)).count());
        assert!(wrong <= 5.max(sure / 10), "{wrong} of {sure} sure links are wrong with {threads} threads");
    }
}

#[test]
fn a_pool_that_does_whole_requests_is_sure_though_they_always_queue() {
    assert_at_least(thread_pool(16, 200.0, 60.0, 12.0).link().percent_sure_from(2.0), 95.0);
}

#[test]
fn calls_are_kept_for_a_pools_thread_through_a_long_wait_at_500_at_once() {
    assert_at_least(thread_pool(1000, 80.0, 6000.0, 25.0).link().percent(), 97.0);
}
