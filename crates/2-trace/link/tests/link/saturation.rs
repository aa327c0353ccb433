//! Processes that receive more than they can serve, so that thousands of inputs wait in a queue.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use rand::Rng;
use reqpath_link::{HostLinker, Library, Matcher, Options};
use reqpath_records::{Fragment, Kind, Span};
use rustc_hash::FxHashMap;

use crate::process::{EPOCH_NS, Outcome, Process, assert_at_least, ms};

const PLANS: [(&str, &[&[&str]]); 3] = [
    ("GET /order", &[&["token"], &["stock", "price"]]),
    ("GET /cart", &[&["query"]]),
    ("POST /ship", &[&["stock"], &["route"]]),
];
/// Those plans take this many requests a second of one core.
const CAPACITY: f64 = 3000.0;
const WORK_MS: f64 = 0.095;

#[derive(Clone, Copy, PartialEq)]
enum Runtime {
    InOrder,
    /// Each poll is served backwards.
    Backwards,
    /// Each poll begins with the connections of the last that have data again, as with a level-triggered `epoll`.
    LevelTriggered,
    /// It has cores enough, and this many threads.
    Pool(usize),
}

struct Request {
    span: usize,
    stages: &'static [&'static [&'static str]],
    calls_out: usize,
}

struct Server {
    process: Process,
    runtime: Runtime,
    requests: Vec<Request>,
    /// When each input arrives, whose it is, and the port of its call.
    inputs: BinaryHeap<Reverse<(i64, usize, Option<u16>)>>,
    idle_ports: Vec<u16>,
    /// The place of each port in the last poll.
    polled: FxHashMap<u16, usize>,
    busy_threads: usize,
    backlog: VecDeque<usize>,
}

impl Server {
    /// Each load is a share of the capacity, and lasts for its seconds.
    fn run(seed: u64, runtime: Runtime, loads: &[(f64, Range<f64>)]) -> Process {
        let (requests, inputs, backlog, polled) = Default::default();
        let idle_ports = (1000..20_000).collect();
        let mut server = Server {
            process: Process::new(seed),
            runtime,
            requests,
            inputs,
            idle_ports,
            polled,
            busy_threads: 0,
            backlog,
        };
        for (load, seconds) in loads {
            for _ in 0..(load * CAPACITY * (seconds.end - seconds.start)) as usize {
                let at_ns = EPOCH_NS + ms(1e3 * server.process.rng.random_range(seconds.clone()));
                let (method, stages) = PLANS[server.process.rng.random_range(0..PLANS.len())];
                let span = server.process.add(Kind::Server, method, at_ns, at_ns);
                server.inputs.push(Reverse((at_ns, server.requests.len(), None)));
                server.requests.push(Request { span, stages, calls_out: 0 });
            }
        }
        let mut now_ns = 0;
        while let Some(&Reverse((next_ns, ..))) = server.inputs.peek() {
            now_ns = if let Runtime::Pool(_) = runtime { next_ns } else { next_ns.max(now_ns) };
            for (request, port) in server.poll(now_ns) {
                server.idle_ports.extend(port);
                now_ns += server.process.about_ns(WORK_MS);
                server.handle(request, &mut now_ns);
            }
        }
        server.process
    }

    fn poll(&mut self, now_ns: i64) -> Vec<(usize, Option<u16>)> {
        let mut ready = Vec::new();
        while let Some(&Reverse((_, request, port))) = self.inputs.peek().filter(|input| input.0.0 <= now_ns) {
            self.inputs.pop();
            let is_new = self.requests[request].calls_out == 0;
            if is_new && self.runtime == Runtime::Pool(self.busy_threads) {
                self.backlog.push_back(request);
            } else {
                self.busy_threads += usize::from(is_new);
                ready.push((request, port));
            }
        }
        if self.runtime == Runtime::Backwards {
            ready.reverse();
        } else if self.runtime == Runtime::LevelTriggered {
            ready.sort_by_key(|(_, port)| port.and_then(|port| self.polled.get(&port).copied()).unwrap_or(usize::MAX));
            self.polled = ready.iter().enumerate().filter_map(|(place, (_, port))| Some(((*port)?, place))).collect();
        }
        ready
    }

    fn handle(&mut self, number: usize, now_ns: &mut i64) {
        let (process, request) = (&mut self.process, &mut self.requests[number]);
        request.calls_out = request.calls_out.saturating_sub(1);
        if request.calls_out > 0 {
            return;
        }
        let Some((calls, later)) = request.stages.split_first() else {
            process.spans[request.span].end_ns = Some(*now_ns);
            match self.backlog.pop_front() {
                Some(next) => {
                    *now_ns += process.about_ns(WORK_MS);
                    self.handle(next, now_ns);
                }
                None => self.busy_threads -= 1,
            }
            return;
        };
        (request.stages, request.calls_out) = (later, calls.len());
        for method in *calls {
            let end_ns = *now_ns + process.about_ns(30.0);
            let call = process.add(Kind::Client, method, *now_ns, end_ns);
            process.truth.insert(process.spans[call].id, Some(process.spans[request.span].id));
            let port = self.idle_ports.pop().expect("there are ports enough");
            process.spans[call].local.port = port;
            self.inputs.push(Reverse((end_ns, number, Some(port))));
            *now_ns += process.about_ns(0.02);
        }
    }
}

/// Links a process that is known to have saturated, and checks that no span is lost and that confidence is right.
fn link(process: &Process) -> Outcome<'_> {
    let longest_ns = process.spans.iter().map(|span| span.last_ns() - span.start_ns).max();
    assert!(longest_ns > Some(ms(600.0)));
    let outcome = process.link();
    let spans = |fragment: &Fragment| if let Fragment::Request { calls, .. } = fragment { 1 + calls.len() } else { 1 };
    assert_eq!(outcome.fragments.iter().map(spans).sum::<usize>(), process.spans.len());
    let excess =
        outcome.links.iter().map(|(&call, (_, it))| f64::from(it.confidence) - f64::from(outcome.is_right(call)));
    let error = excess.sum::<f64>() / outcome.links.len() as f64;
    assert!((-0.1..0.02).contains(&error), "confidence is off by {error}");
    outcome
}

const SURGE: [(f64, Range<f64>); 3] = [(0.5, 0.0..2.0), (1.25, 2.0..5.0), (0.5, 5.0..9.0)];

#[test]
fn an_event_loop_that_is_saturated_from_a_cold_start() {
    assert_at_least(link(&Server::run(51, Runtime::InOrder, &[(1.2, 0.0..4.0)])).percent(), 97.0);
}

/// One thread, whose requests each make one call and then wait. It serves each poll as `arrange` leaves it.
fn single_calls(seed: u64, arrange: fn(&mut [Span])) -> Process {
    let (mut process, mut free_ns) = (Process::new(seed), 0);
    process.serve("GET /product", 3000.0, 0.0..5.0, |handler| handler.now_ns += handler.process.about_ns(100.0));
    let mut requests = process.spans.clone();
    while let Some(first) = requests.first() {
        free_ns = first.start_ns.max(free_ns);
        let mut poll: Vec<Span> = requests.drain(..requests.partition_point(|it| it.start_ns <= free_ns)).collect();
        arrange(&mut poll);
        for request in poll {
            free_ns += process.about_ns(0.25);
            let call = process.add(Kind::Client, "query", free_ns, free_ns + ms(1.0));
            process.truth.insert(process.spans[call].id, Some(request.id));
        }
    }
    process
}

#[test]
fn requests_that_make_one_call_and_then_wait_are_paired_in_order() {
    assert_at_least(single_calls(53, |_| {}).link().percent_right_during(1.0..5.0), 98.0);
}

#[test]
fn requests_that_sleep_before_their_one_call_are_not_paired_in_order() {
    let mut process = Process::new(55);
    for (method, callee, sleep_ms) in [("GET /product", "query", 0.0), ("GET /price", "quote", 5.0)] {
        process.serve(method, 400.0, 0.0..6.0, |handler| {
            handler.now_ns += ms(sleep_ms);
            handler.call(callee, 1.0);
            handler.now_ns += handler.process.about_ns(100.0);
        });
    }
    assert_at_least(process.link().percent_right(|call| call.method.as_str() == "query"), 80.0);
}

#[test]
fn a_pairing_by_order_alone_does_not_look_sure() {
    let process = single_calls(56, <[Span]>::reverse);
    let outcome = process.link();
    let sure_and_wrong =
        outcome.links.iter().filter(|&(&call, (_, it))| it.confidence > 0.9 && !outcome.is_right(call));
    assert!(outcome.percent() < 80.0, "the order was to be misleading");
    assert!(sure_and_wrong.count() < outcome.links.len() / 100);
    assert!(outcome.linker.reports()[0].below_floor);
}

#[test]
fn racing_threads_with_short_calls_are_not_taken_for_a_short_queue() {
    let mut process = Process::new(57);
    process.gap_ms = 1.0;
    process.serve("GET /order", 1500.0, 0.0..6.0, |handler| {
        handler.call("token", 1.0);
        handler.call("query", 2.0);
    });
    assert_at_least(process.link().percent(), 50.0);
}

#[test]
fn a_crowded_process_whose_calls_get_no_parent_is_flagged() {
    let mut process = Process::new(58);
    process.serve("GET /order", 2000.0, 0.0..5.0, |handler| {
        handler.now_ns += handler.process.about_ns(20.0);
        handler.call("query", 1.0);
        handler.now_ns += handler.process.about_ns(100.0);
    });
    assert!(process.link().linker.reports()[0].below_floor);
    let outcome = process.search(&Default::default());
    assert!(outcome.links.len() < process.truth.len() / 10, "the search was to find no paths");
    let report = &outcome.linker.reports()[0];
    assert!(report.below_floor && report.expected_accuracy < Some(0.05), "{report:?}");
}

#[test]
fn background_work_is_not_flagged_where_it_is_rare_or_requests_are_few() {
    for (requests_per_second, calls) in [(2000.0, 150), (5.0, 5000)] {
        let mut process = Process::new(59);
        process.serve("GET /health", requests_per_second, 0.0..5.0, |handler| handler.now_ns += ms(50.0));
        process.serve("GET /order", 10.0, 0.0..5.0, |handler| _ = handler.call("query", 5.0));
        for _ in 0..calls {
            let start_ns = EPOCH_NS + process.rng.random_range(0..ms(5000.0));
            process.background("poll", start_ns);
        }
        let report = &process.link().linker.reports()[0];
        assert!(report.lone_calls > calls * 9 / 10 && !report.below_floor, "{report:?}");
    }
}

#[test]
fn a_fixed_wait_before_each_call_is_not_taken_for_a_queue() {
    let mut process = Process::new(54);
    process.serve("GET /order", 3000.0, 0.0..4.0, |handler| {
        for methods in [&["token"][..], &["stock", "price"]] {
            handler.now_ns += ms(20.0);
            let starts_ns = (0..).map(|count| count * ms(4.0)).zip(methods);
            let now_ns = handler.now_ns + handler.process.about_ns(0.1);
            let ends_ns =
                starts_ns.map(|(after_ns, method)| handler.send_at(now_ns + after_ns, method, 30.0).last_ns());
            handler.now_ns = ends_ns.max().expect("each stage has a call");
        }
        handler.now_ns += ms(20.0);
    });
    assert_at_least(process.link().percent_right_during(2.0..4.0), 90.0);
}

#[test]
fn a_warm_process_that_saturates_and_recovers() {
    let floors = [
        (Runtime::InOrder, 98.0),
        (Runtime::Backwards, 98.0),
        (Runtime::LevelTriggered, 85.0),
        (Runtime::Pool(160), 95.0),
    ];
    for (runtime, least) in floors {
        let process = Server::run(52, runtime, &SURGE);
        let outcome = link(&process);
        assert_at_least(outcome.percent_right_during(2.0..7.0), least);
        assert_at_least(outcome.percent_right_during(8.0..9.0), 98.0);
    }
}

#[test]
fn the_flow_alone_follows_queues_for_a_core_and_for_threads() {
    for (runtime, least) in [(Runtime::InOrder, 80.0), (Runtime::Pool(160), 95.0)] {
        let (process, options) = (Server::run(60, runtime, &SURGE), Options { matcher: Matcher::Flow });
        let outcome = process.link_with(HostLinker::new("host".into(), options), &Library::default());
        assert_at_least(outcome.percent_right_during(2.0..7.0), least);
    }
}

#[test]
fn the_flow_takes_no_saturated_process_for_a_full_pool() {
    for (runtime, least) in [(Runtime::InOrder, 98.0), (Runtime::Backwards, 97.0)] {
        let (process, options) = (Server::run(60, runtime, &SURGE), Options { matcher: Matcher::Flow });
        let outcome = process.link_with(HostLinker::new("host".into(), options), &Library::default());
        assert_at_least(outcome.percent_right_during(2.0..7.0), least);
    }
}
