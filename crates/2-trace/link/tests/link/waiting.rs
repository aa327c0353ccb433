//! Calls that wait for a pooled connection, or for the packet that an event loop writes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use rand::Rng;
use reqpath_link::{HostLinker, Library, Matcher, Options};
use reqpath_records::Kind;

use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

/// Ten connections, which `holds` says whether a request keeps after each of its calls. With a call every 2.5 ms, about nine are busy.
fn pooled(seed: u64, methods: &[&str], holds: bool, interval_ms: f64) -> Process {
    let (mut process, mut wants) = (Process::new(seed), BinaryHeap::new());
    let mut at_ns = EPOCH_NS;
    while at_ns < EPOCH_NS + ms(20_000.0) {
        at_ns -= ms(interval_ms * methods.len() as f64 * process.rng.random::<f64>().ln());
        wants.push(Reverse((at_ns, process.add(Kind::Server, "POST /order", at_ns, 0), 0)));
    }
    let mut freed_ns = [0; 10];
    while let Some(Reverse((asked_ns, request, first))) = wants.pop() {
        let idle = (0..freed_ns.len()).filter(|&port| freed_ns[port] <= asked_ns).max_by_key(|&port| freed_ns[port]);
        let port = idle.or((0..freed_ns.len()).min_by_key(|&port| freed_ns[port])).unwrap();
        let (mut now_ns, next) = (asked_ns.max(freed_ns[port]), if holds { methods.len() } else { first + 1 });
        for method in &methods[first..next] {
            let sent_ns = now_ns + process.about_ns(0.1);
            now_ns = sent_ns + process.about_ns(20.0);
            process.add_call(request, method, sent_ns, now_ns).local.port = port as u16;
        }
        freed_ns[port] = now_ns;
        match next < methods.len() {
            true => wants.push(Reverse((now_ns + 10_000, request, next))),
            false => process.spans[request].end_ns = Some(now_ns + process.about_ns(0.2)),
        }
    }
    process
}

#[test]
fn a_call_that_waited_for_a_connection_belongs_to_the_request_that_waited() {
    assert_at_least(pooled(1, &["SELECT", "SELECT", "UPDATE"], false, 2.5).link().percent(), 95.0);
}

#[test]
fn only_the_first_call_of_a_transaction_waits() {
    assert_at_least(pooled(1, &["BEGIN", "UPDATE", "COMMIT"], true, 2.5).link().percent(), 95.0);
}

#[test]
fn the_flow_alone_follows_a_pool_and_its_transactions() {
    for (methods, holds) in [(["SELECT", "SELECT", "UPDATE"], false), (["BEGIN", "UPDATE", "COMMIT"], true)] {
        let linker = HostLinker::new("host".into(), Options { matcher: Matcher::Flow });
        assert_at_least(pooled(2, &methods, holds, 2.3).link_with(linker, &Library::default()).percent(), 95.0);
    }
}

#[test]
fn requests_that_are_refused_at_once_leave_a_pools_queue_alone() {
    let mut process = pooled(4, &["SELECT", "UPDATE"], false, 2.2);
    process.gap_ms = 0.02;
    process.serve("POST /order", 20.0, 0.0..20.0, |handler| handler.request().error = Some(true));
    let linker = HostLinker::new("host".into(), Options { matcher: Matcher::Flow });
    assert_at_least(process.link_with(linker, &Library::default()).percent(), 95.0);
}

/// As with Node's `pg`.
#[test]
fn the_queue_links_the_calls_that_probes_lose_in_a_pool() {
    let mut process = pooled(3, &["SELECT", "SELECT"], false, 2.2);
    let calls = process.spans.iter().filter(|span| span.kind == Kind::Client);
    let lasts = BTreeMap::from_iter(calls.map(|call| (process.truth[&call.id].unwrap(), call.id)));
    process.spans.iter_mut().for_each(|span| span.facts.observed = lasts.get(&span.id).copied());
    assert_at_least(process.link().percent(), 97.0);
}

#[test]
fn calls_written_in_one_packet_go_to_their_requests_in_order() {
    let mut process = Process::new(2);
    let (mut seq, mut arrived_ns) = (0, EPOCH_NS);
    while arrived_ns < EPOCH_NS + ms(10_000.0) {
        let count = process.rng.random_range(1..=3);
        let arrive = |_| {
            arrived_ns += process.about_ns(0.1);
            process.add(Kind::Server, "GET /page", arrived_ns, 0)
        };
        let requests: Vec<usize> = (0..count).map(arrive).collect();
        let sent_ns = arrived_ns + process.about_ns(1.0);
        let mut now_ns = sent_ns + process.about_ns(0.2);
        let returned_ns = now_ns;
        for request in requests {
            let call = process.add_call(request, "MGET", sent_ns, returned_ns);
            (call.local.port, call.seq, seq) = (1, seq, seq + 1);
            now_ns += process.about_ns(0.3);
            process.spans[request].end_ns = Some(now_ns);
        }
        arrived_ns = now_ns + process.about_ns(3.0);
    }
    assert_at_least(process.link().percent_right_during(2.0..10.0), 97.0);
}

/// The process stops for so long at each of these seconds. In the first 5 ms of a pause, inputs still come.
fn percent_right_with_pauses(seed: u64, pause_ms: f64, seconds: &[f64]) -> f64 {
    let mut process = pooled(seed, &["SELECT", "SELECT", "UPDATE"], false, 2.1);
    let delayed = |at_ns: i64, is_input: bool| {
        let has_passed = |second: &&f64| at_ns >= EPOCH_NS + ms(1e3 * **second + if is_input { 5.0 } else { 0.0 });
        at_ns + ms(pause_ms) * seconds.iter().filter(has_passed).count() as i64
    };
    for span in &mut process.spans {
        let is_request = span.kind == Kind::Server;
        span.start_ns = delayed(span.start_ns, is_request);
        span.end_ns = span.end_ns.map(|end_ns| delayed(end_ns, !is_request).max(span.start_ns));
    }
    process.link().percent_right_during(4.0..20.0)
}

#[test]
fn an_overloaded_pool_keeps_nine_links_in_ten_through_long_pauses() {
    let often = [1.0, 3.0, 5.0, 7.0, 9.0, 11.0, 13.0, 15.0];
    for (seed, pause_ms, seconds) in [(1, 85.0, &often[..1]), (2, 85.0, &often), (3, 300.0, &often)] {
        assert_at_least(percent_right_with_pauses(seed, pause_ms, seconds), 90.0);
    }
}
