//! Hosts that do not vouch for the time of a call, and what each sort of address makes of them.

use std::ops::Range;

use reqpath_assemble::Assembler;
use reqpath_records::{
    Breakdown, ClockAnchor, Endpoint, FormerClock, Fragment, HostProgress, Instance, KnownHost, Linked, MILLISECOND_NS,
    Parentless, SECOND_NS, Span, SpanId, Trace, Uncovered,
};

use crate::cluster::Cluster;
use crate::scenes::{
    START_NS, Way, assemble, assemble_inputs, assemble_with_loss, batch, behind_nat, call, hold_up, host_name, lone,
    outline, request, shipped, through_virtual_ip,
};

pub fn trace_of(traces: &[Trace], span: u64) -> &Trace {
    traces.iter().find(|trace| trace.spans.iter().any(|placed| placed.span.id == SpanId(span))).unwrap()
}

#[track_caller]
fn assert_marked_unless_it_has(spans: usize, trace: &Trace) {
    assert!(!trace.is_complete() || trace.spans.len() == spans, "a damaged trace is complete");
}

#[track_caller]
fn assert_unmarked(trace: &Trace) {
    assert!(trace.is_complete(), "a whole trace is marked");
}

/// One replica has no agent, and host 3 is the other.
fn partly_monitored(number: u32) -> Way {
    (number as u16, number.is_multiple_of(2).then_some(3))
}

/// Users' requests to host 1, every 20 ms. Each makes this many calls to a database.
fn visits(calls: impl Fn(u32) -> u32) -> Vec<Fragment> {
    let visit = |number: u32| {
        let from_ms = 20 * i64::from(number);
        let query = |turn| call(10 * number + turn, 1, 200, from_ms + 1, from_ms + 2)[0];
        request(call(10 * number, 250, 1, from_ms, from_ms + 3)[1], &Vec::from_iter((1..=calls(number)).map(query)))
    };
    (0..600).map(visit).collect()
}

/// Host 2 gets call 1100, in second 22, while its agent is held up.
fn put_behind_a_proven_address(held_up_s: Range<i64>) -> Trace {
    let mut inputs = shipped(through_virtual_ip(30, |it| (it as u16, (it == 1100).then_some(2))), |_| true);
    hold_up(&mut inputs, 2, held_up_s);
    trace_of(&assemble_inputs(inputs), 2200).clone()
}

#[test]
fn an_old_host_that_is_put_behind_a_proven_address_is_waited_for() {
    for held_up_s in [21..24, 21..26] {
        assert_eq!(outline(&[put_behind_a_proven_address(held_up_s)]), ["2200 2201"]);
    }
}

#[test]
fn a_silent_host_that_is_put_behind_a_proven_address_is_not_missed() {
    assert_marked_unless_it_has(2, &put_behind_a_proven_address(21..35));
}

#[test]
fn only_the_first_calls_on_a_connection_to_a_proven_address_wait_for_a_late_host() {
    let mut inputs = shipped(through_virtual_ip(100, |number| (number as u16 % 40, None)), |_| true);
    inputs.iter_mut().filter(|it| it.1.progress.host == host_name(2)).skip(1).for_each(|it| it.0 += 5 * SECOND_NS);
    inputs.sort_by_key(|input| input.0);
    for trace in &assemble_inputs(inputs)[2500..] {
        assert!(trace.is_complete() && trace.sealed_ns.unwrap() - trace.root().last_ns() < 3 * SECOND_NS);
    }
}

#[test]
fn what_one_worker_proves_of_a_connection_spares_the_others_their_wait() {
    let mut inputs = shipped(through_virtual_ip(30, |number| (number as u16 % 500, None)), |_| true);
    inputs.iter_mut().filter(|it| it.1.progress.host == host_name(2)).skip(1).for_each(|it| it.0 += 5 * SECOND_NS);
    inputs.sort_by_key(|input| input.0);
    for trace in &assemble_inputs(inputs)[1000..] {
        assert!(trace.is_complete() && trace.sealed_ns.unwrap() - trace.root().last_ns() < 3 * SECOND_NS);
    }
}

#[test]
fn a_host_that_is_silent_for_minutes_is_not_missed_behind_a_virtual_ip() {
    let way = |number| if number == 7000 { (9000, Some(2)) } else { partly_monitored(number) };
    let mut inputs = shipped(through_virtual_ip(141, way), |_| true);
    hold_up(&mut inputs, 2, 5..150);
    assert_marked_unless_it_has(2, trace_of(&assemble_inputs(inputs), 14_000));
}

/// Host 2 calls a public service in second 20, while its agent is held up.
fn first_call_through_a_nat(held_up_s: Range<i64>) -> Trace {
    let [client, server] = behind_nat(call(1, 2, 1, 20_000, 20_010));
    let users = (0..100).map(|user| request(call(100_000 + user, 100 + user as u8, 1, 0, 1)[1], &[]));
    let mut inputs = shipped(users.chain([lone(client), request(server, &[])]).collect(), |_| true);
    hold_up(&mut inputs, 2, held_up_s);
    trace_of(&assemble_inputs(inputs), 3).clone()
}

#[test]
fn the_first_call_from_a_new_nat_address_is_not_taken_for_a_users() {
    for held_up_s in [19..22, 19..23, 19..24] {
        assert_eq!(outline(&[first_call_through_a_nat(held_up_s)]), ["2 3"]);
    }
}

#[test]
fn nor_is_that_of_a_silent_host_which_has_come_through_another_nat() {
    let through = |address: u8, [client, server]: [Span; 2]| {
        [lone(client), request(Span { peer: Endpoint::new([10, 9, 9, address].into(), 1), ..server }, &[])]
    };
    let earlier =
        (10..40).flat_map(|number| through(1, call(number, 2, 1, 100 * number as i64, 100 * number as i64 + 5)));
    let users = (0..400).map(|user| request(call(100_000 + user, 100 + user as u8 % 100, 1, 0, 1)[1], &[]));
    let mut inputs = shipped(earlier.chain(users).chain(through(2, call(1, 2, 1, 20_000, 20_010))).collect(), |_| true);
    hold_up(&mut inputs, 2, 19..29);
    assert_eq!(outline(&[trace_of(&assemble_inputs(inputs), 3).clone()]), ["3 peer_unproven:h2"]);
}

/// Host 2 serves this method, or is a proxy for it in front of host 1. It is silent from second 21.
/// Returns whether host 1's next new connection to a proven address is in doubt.
fn casts_doubt(method: &str, is_proxy: bool, unmonitored: &[&str]) -> bool {
    let mut fragments = through_virtual_ip(30, |number| (number as u16, None));
    fragments.push(request(Span { method: method.into(), ..call(5000, 250, 2, 0, 5)[1] }, &[]));
    let passed_on = (6000..6100).filter(|_| is_proxy).map(|number| call(number, 2, 1, 1000, 1005));
    fragments.extend(passed_on.flat_map(|[client, server]| [lone(client), request(server, &[])]));
    let (mut inputs, mut cluster) = (shipped(fragments, |_| true), Cluster::new(&[1, 2], 0));
    hold_up(&mut inputs, 2, 21..35);
    for member in &mut cluster.members {
        member.assembler.declare_unmonitored(unmonitored.iter().map(|range| range.parse().unwrap()).collect());
    }
    cluster.start(inputs);
    cluster.finish();
    !trace_of(&cluster.sealed, 2200).is_complete()
}

#[test]
fn a_silent_host_casts_doubt_on_a_proven_address_only_if_it_serves_such_calls_and_the_range_is_not_declared() {
    assert!(casts_doubt("GET /", false, &["10.1.0.0/16"]));
    assert!(!casts_doubt("GET /", false, &["10.0.0.192/26"]));
    assert!(!casts_doubt("GET /other", false, &[]));
    assert!(!casts_doubt("GET /", true, &[]));
}

#[test]
fn a_declared_range_waits_for_no_late_agent_and_hides_no_monitored_host() {
    let calls = [(1, 200), (2, 3)].map(|(number, callee)| lone(call(number, 1, callee, 5000, 5010)[0]));
    let (mut inputs, mut cluster) = (shipped(calls.into(), |_| true), Cluster::new(&[1], 0));
    hold_up(&mut inputs, 2, 1..20);
    cluster.members[0].assembler.declare_unmonitored(vec!["10.0.0.0/8".parse().unwrap()]);
    cluster.start(inputs);
    cluster.finish();
    assert_eq!(outline(&cluster.sealed), ["2", "4 callee_missing:h3"]);
    assert!(cluster.sealed[0].sealed_ns.unwrap() - cluster.sealed[0].root().last_ns() < 2 * SECOND_NS);
}

/// Host 2 calls host 1 through a NAT, on one connection, and its agent's first contact is in second 20.
#[test]
fn an_agent_that_is_installed_behind_a_nat_is_waited_for_on_its_old_connections() {
    let sides = |number: u32| {
        let [client, server] = behind_nat(call(number, 2, 1, 20 * i64::from(number), 20 * i64::from(number) + 5));
        let server = Span { peer: Endpoint { port: 1, ..server.peer }, ..server };
        [(number > 1000).then(|| lone(client)), Some(request(server, &[]))]
    };
    let is_running = |it: &mut HostProgress| it.host != host_name(2) || it.watermark_ns >= START_NS + 20 * SECOND_NS;
    let mut inputs = shipped((1..1500).flat_map(sides).flatten().collect(), is_running);
    hold_up(&mut inputs, 2, 20..23);
    let traces = assemble_inputs(inputs);
    assert_eq!(traces.iter().filter(|trace| trace.is_complete() && trace.spans.len() == 2).count(), 499);
}

/// Host 2 calls through a NAT on so many connections. Its agent starts at call 1000, reports these calls, and dies.
fn assert_missed_after_reporting(connections: u16, calls: Range<u32>) {
    let sides = |number: u32| {
        let [client, server] = behind_nat(call(number, 2, 1, 20 * i64::from(number), 20 * i64::from(number) + 5));
        let server = Span { peer: Endpoint { port: 1 + number as u16 % connections, ..server.peer }, ..server };
        [calls.contains(&number).then(|| lone(client)), Some(request(server, &[]))]
    };
    let running_ns = START_NS + 20 * SECOND_NS..=START_NS + 20 * i64::from(calls.end) * MILLISECOND_NS;
    let is_running = |it: &mut HostProgress| it.host != host_name(2) || running_ns.contains(&it.watermark_ns);
    let traces = assemble_inputs(shipped((1..1800).flat_map(sides).flatten().collect(), is_running));
    assert_eq!(traces.iter().filter(|trace| trace.spans.len() == 2).count(), calls.len());
    let after_death = traces.iter().filter(|trace| trace.root().span.start_ns > *running_ns.end());
    assert!(after_death.clone().count() > 200);
    after_death.for_each(|trace| assert_marked_unless_it_has(2, trace));
}

#[test]
fn a_new_agent_that_dies_behind_a_nat_is_missed_on_its_old_connections() {
    assert_missed_after_reporting(50, 1251..1500);
}

#[test]
fn a_new_agent_that_dies_just_after_its_first_joins_is_missed_behind_a_nat() {
    for (connections, calls) in [(50, 1051..1125), (5, 1451..1500), (50, 1451..1500)] {
        assert_missed_after_reporting(connections, calls);
    }
}

#[test]
fn a_call_through_a_nat_before_its_hosts_first_contact_is_not_denied() {
    // Host 3 has used the NAT all along. Host 2 calls in second 10, and is first heard in second 20.
    let sides = |number: u32| {
        let from_ms = 20 * i64::from(number);
        let [client, server] = behind_nat(call(number, if number == 500 { 2 } else { 3 }, 1, from_ms, from_ms + 5));
        [lone(client), request(server, &[])]
    };
    let mut inputs = shipped((1..1000).flat_map(sides).collect(), |_| true);
    inputs.retain(|it| it.1.progress.host != host_name(2) || it.0 > START_NS + 10 * SECOND_NS);
    hold_up(&mut inputs, 2, 0..20);
    let (mut assembler, mut sealed) = (Assembler::new(1, 0), Vec::new());
    for (now_ns, linked) in inputs {
        assembler.accept(&[&linked]);
        sealed.extend(assembler.step(now_ns, now_ns - MILLISECOND_NS).sealed);
    }
    assert_eq!(trace_of(&sealed, 1001).reasons, ["peer_unproven".into()]);
}

/// The host declares a loss of these milliseconds.
fn assemble_declaring(
    fragments: Vec<Fragment>,
    host: u8,
    lost_ms: Range<i64>,
    instance: Option<Instance>,
) -> Vec<Trace> {
    let [from_ns, until_ns] = [lost_ms.start, lost_ms.end].map(|ms| START_NS + ms * MILLISECOND_NS);
    assemble_inputs(shipped(fragments, |progress| {
        let is_told =
            progress.host == host_name(host) && (from_ns..until_ns + SECOND_NS).contains(&progress.watermark_ns);
        progress.uncovered.extend(is_told.then(|| Uncovered { instance, ..Uncovered::declared(from_ns, until_ns) }));
        (progress.is_declared, progress.anchor) = (true, Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 }));
        true
    }))
}

fn marked(traces: &[Trace]) -> Vec<String> {
    outline(traces).into_iter().filter(|line| line.contains('_')).collect()
}

#[test]
fn a_declared_loss_behind_a_partly_monitored_address_marks_only_the_calls_of_then() {
    let mut fragments = through_virtual_ip(30, partly_monitored);
    fragments.retain(|fragment| fragment.head().id != SpanId(2201));
    let expected = [2198, 2200, 2202].map(|id| format!("{id} agent_dropped:h3"));
    assert_eq!(marked(&assemble_declaring(fragments, 3, 22_000..22_001, None)), expected);
}

#[test]
fn a_loss_of_one_process_marks_its_requests_and_lone_calls_of_then_and_no_others() {
    let own = call(0, 1, 2, 0, 0)[0].instance;
    for (instance, expected) in [
        (own, &["10021 10022 calls_missing:h1", "10024 parent_not_found:h1"][..]),
        (Instance::named("h1", "a", "b"), &[]),
    ] {
        let fragments = [visits(|_| 1), vec![lone(call(5012, 1, 200, 10_021, 10_023)[0])]].concat();
        assert_eq!(marked(&assemble_declaring(fragments, 1, 10_021..10_022, Some(instance))), expected);
    }
}

/// As when an incident brings retries.
#[test]
fn a_request_with_more_calls_than_its_kind_has_shown_is_not_cleared_of_a_loss() {
    for (calls, expected) in [(1, 0), (3, 1)] {
        let fragments = visits(|number| if number == 501 { calls } else { 1 });
        assert_eq!(marked(&assemble_declaring(fragments, 1, 10_021..10_022, None)).len(), expected);
    }
}

#[test]
fn a_lone_call_amid_a_loss_of_its_whole_host_is_marked() {
    let fragments = [visits(|_| 1), vec![lone(call(5012, 1, 200, 10_021, 10_023)[0])]].concat();
    let marked = marked(&assemble_declaring(fragments, 1, 10_000..10_030, None));
    assert!(marked.iter().any(|line| line.starts_with("10024 ")), "it passes for background work");
}

#[test]
fn one_from_before_or_after_that_loss_or_of_a_service_that_gets_no_requests_is_not() {
    let job = Span { instance: Instance::named("h1", "job", "job-1"), ..call(7003, 1, 200, 8500, 8502)[0] };
    let timed = [(7000, 7990), (7001, 8500), (7002, 9010)].map(|(number, ms)| call(number, 1, 200, ms, ms + 2)[0]);
    let fragments = visits(|_| 1).into_iter().chain(timed.into_iter().chain([job]).map(lone)).collect();
    let mut marked = marked(&assemble_declaring(fragments, 1, 8000..9000, None));
    marked.retain(|line| line.contains("parent_not_found"));
    assert_eq!(marked, ["14002 parent_not_found:h1"]);
}

#[test]
fn a_request_from_the_address_of_a_host_that_vouches_for_having_made_no_call_was_forwarded() {
    let requests =
        Vec::from_iter((1..=100).map(|it| request(call(it, 2, 1, 100 * it as i64, 100 * it as i64 + 5)[1], &[])));
    let expected = [97, 99, 101, 103, 105].map(|id| format!("{id} caller_missing:h2"));
    assert_eq!(marked(&assemble_declaring(requests, 2, 5000..5001, None)), expected);
}

#[test]
fn a_rare_call_in_a_lossy_batch_is_missed() {
    // Request 501 made a second call, as one in ten does.
    let traces = assemble_with_loss(visits(|it| 1 + u32::from(it % 10 == 0)), START_NS + 10_250 * MILLISECOND_NS);
    assert_marked_unless_it_has(3, trace_of(&traces, 10_021));
}

#[test]
fn a_request_in_a_lossy_batch_is_as_sure_as_the_number_like_it_that_made_no_further_call() {
    let confidence = |number: u64| {
        let traces = assemble_with_loss(visits(|_| 1), START_NS + (20 * number as i64 + 230) * MILLISECOND_NS);
        trace_of(&traces, 20 * number + 1).confidence.unwrap()
    };
    assert!((0.95..0.98).contains(&confidence(26)) && (0.99..0.998).contains(&confidence(501)));
}

#[test]
fn the_first_calls_to_a_partly_monitored_address_are_complete() {
    assemble(through_virtual_ip(10, partly_monitored)).iter().for_each(assert_unmarked);
}

#[test]
fn a_trace_is_in_doubt_where_a_side_is_unknown_and_surely_not_exact_where_one_is_missing() {
    let calls = [(1, 200), (2, 2), (3, 3)].map(|(number, callee)| lone(call(number, 1, callee, 5000, 5010)[0]));
    let mut inputs = shipped(calls.into(), |_| true);
    hold_up(&mut inputs, 2, 1..20);
    let traces = assemble_inputs(inputs);
    assert_eq!(outline(&traces), ["2 peer_unproven:h2", "4 agent_silent:h2", "6 callee_missing:h3"]);
    assert_eq!(Vec::from_iter(traces.iter().filter_map(|trace| trace.confidence)), [0.5, 0.0, 0.0]);
}

#[test]
fn a_callee_waits_for_a_call_that_a_dead_agents_linker_still_holds() {
    // Host 1 dies in second 5 with the call's request open, and is flushed in second 14.
    let [client, server] = call(1, 1, 2, 1000, 1010);
    let mut inputs = shipped(vec![request(server, &[])], |it| {
        it.host != host_name(1) || it.watermark_ns <= START_NS + 5 * SECOND_NS
    });
    let of_caller = inputs.iter_mut().filter(|it| it.1.progress.host == host_name(1) && it.0 > client.start_ns);
    of_caller.for_each(|(_, linked)| linked.still_unfinished.push(client));
    let (_, flush) = batch(1, START_NS + 5 * SECOND_NS, vec![lone(client)]);
    inputs.push((START_NS + 14 * SECOND_NS, Linked { is_flush: true, ..flush }));
    assert_eq!(outline(&assemble_inputs(inputs)), ["2 3 late"]);
}

#[test]
fn a_replica_whose_agent_stopped_just_after_a_call_is_not_blamed_for_it() {
    let mut fragments = through_virtual_ip(20, |number| (number as u16, Some(2 + number as u8 % 2)));
    fragments.retain(|fragment| fragment.head().id != SpanId(1991));
    let stop_ns = START_NS + 20 * SECOND_NS;
    let traces = assemble_inputs(shipped(fragments, |it| {
        it.last = it.host == host_name(2) && it.watermark_ns == stop_ns;
        it.linked_ns = if it.last { stop_ns } else { it.linked_ns };
        it.host != host_name(2) || it.watermark_ns <= stop_ns
    }));
    assert_eq!(marked(&traces), ["1990 peer_unproven"]);
}

#[test]
fn a_next_process_knows_every_loss_and_pause_of_a_long_requests_time() {
    let (mut earlier, mut later) = (Assembler::new(1, 0), Assembler::new(1, 0));
    let at_ns = |second: i64| START_NS + second * SECOND_NS;
    let (_, mut linked) = batch(1, at_ns(10), Vec::new());
    let [loss, pause, last] = [2, 5, 8].map(|second| Uncovered::declared(at_ns(second), at_ns(second) + 1));
    linked.progress.uncovered = vec![loss, pause.as_pause(), last.as_pause()];
    earlier.accept(&[&linked]);
    earlier.step(at_ns(10), at_ns(10));
    later.take_assembler_checkpoint(&earlier.assembler_checkpoint());
    let requests = [(1, 1000, 3000), (2, 4000, 6000), (3, 9000, 11_000)];
    let requests = requests.map(|(number, from_ms, until_ms)| request(call(number, 250, 1, from_ms, until_ms)[1], &[]));
    let step = |second| {
        later.accept(&[&batch(1, at_ns(second), if second == 12 { requests.to_vec() } else { Vec::new() }).1]);
        later.step(at_ns(second), at_ns(second)).sealed
    };
    let mut sealed = Vec::from_iter((12..30).flat_map(step));
    sealed.sort_by_key(|trace| trace.root().span.id);
    assert_eq!(outline(&sealed), ["3 agent_dropped:h1", "5 calls_missing:h1", "7"]);
}

#[test]
fn a_new_process_does_not_doubt_a_host_that_died_later_than_the_call() {
    // Host 2 reports until second 10, when the node restarts. Host 1 is 5 s late, and has a call of second 6.
    let known = |host| KnownHost { name: host_name(host), since_ns: START_NS, gone_ns: None, addresses: Vec::new() };
    let (mut assembler, mut sealed) = (Assembler::new(1, 0), Vec::new());
    for second in 1..20 {
        let now_ns = START_NS + second * SECOND_NS;
        if second == 11 {
            let assembler_checkpoint = std::mem::replace(&mut assembler, Assembler::new(1, 0)).assembler_checkpoint();
            assembler.take_assembler_checkpoint(&assembler_checkpoint);
        }
        [1, 2].into_iter().filter(|_| second % 10 == 1).for_each(|host| assembler.know(known(host)));
        let calls = Vec::from_iter((second == 12).then(|| lone(call(1, 1, 200, 6000, 6010)[0])));
        assembler.accept(&[&batch(1, now_ns - 5 * SECOND_NS, calls).1]);
        assembler.accept(&[&batch(2, now_ns, Vec::new()).1][..usize::from(second <= 10)]);
        sealed.extend(assembler.step(now_ns, now_ns).sealed);
    }
    assert_unmarked(&sealed[0]);
}

/// The caller's agent is held up, while the callee's clock is set by this much in each of these seconds.
fn call_through_a_nat_before_leaps(by_s: i64, seconds: &[i64]) -> Trace {
    let [client, server] = behind_nat(call(1, 1, 2, 1000, 1010));
    let mut inputs = shipped(vec![lone(client), request(server, &[])], |progress| {
        let leaps = seconds.iter().filter(|&second| progress.watermark_ns > START_NS + second * SECOND_NS).count();
        let offset_ns = if progress.host == host_name(2) { leaps as i64 * by_s * SECOND_NS } else { 0 };
        progress.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
        progress.linked_ns += offset_ns;
        progress.watermark_ns += offset_ns;
        true
    });
    hold_up(&mut inputs, 1, 1..5);
    assemble_inputs(inputs).remove(0)
}

#[test]
fn a_call_through_a_nat_is_joined_though_one_sides_clock_has_leapt_since() {
    for by_s in [-3600, -2, 20] {
        assert_eq!(call_through_a_nat_before_leaps(by_s, &[3]).spans.len(), 2, "by {by_s} s");
    }
}

#[test]
fn a_call_through_a_nat_is_joined_though_one_sides_clock_has_leapt_twice() {
    assert_eq!(call_through_a_nat_before_leaps(20, &[2, 3]).spans.len(), 2);
}

#[test]
fn a_call_through_a_nat_is_joined_by_a_worker_that_never_heard_the_clock_that_timed_it() {
    for by_ns in [-20 * SECOND_NS, 20 * SECOND_NS] {
        let [client, server] = behind_nat(call(1, 1, 2, 1000, 1010));
        let mut inputs = shipped(vec![lone(client), request(server, &[])], |progress| {
            let offset_ns = if progress.host == host_name(2) { by_ns } else { 0 };
            progress.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
            progress.linked_ns += offset_ns;
            progress.watermark_ns += offset_ns;
            true
        });
        let (_, linked) = inputs.iter_mut().find(|it| it.1.fragments.iter().any(|it| *it.head() == server)).unwrap();
        linked.former_clocks.push(FormerClock { until_ordinal: 2, offset_ns: 0 });
        assert_eq!(outline(&assemble_inputs(inputs)), ["2 3"], "by {by_ns} ns");
    }
}

/// Host 2 calls in second 10 or 140. Host 3 claims its address too.
fn call_from_a_shared_address(at_s: i64, held_up_s: Range<i64>) -> Trace {
    let [client, server] = call(1, 2, 1, 1000 * at_s, 1000 * at_s + 10);
    let mut inputs = shipped(vec![lone(client), request(server, &[])], |progress| {
        progress.addresses.extend((progress.host == host_name(3)).then(|| client.local.ip()));
        true
    });
    hold_up(&mut inputs, 2, held_up_s);
    trace_of(&assemble_inputs(inputs), 3).clone()
}

#[test]
fn a_silent_hosts_call_is_not_put_down_to_another_that_claims_its_address() {
    assert_eq!(outline(&[call_from_a_shared_address(10, 1..30)]), ["3 agent_silent:h2 caller_missing:h2"]);
    assert_eq!(outline(&[call_from_a_shared_address(10, 1..15)]), ["2 3"]);
}

#[test]
fn nor_is_that_of_one_that_is_silent_for_minutes() {
    assert_eq!(outline(&[call_from_a_shared_address(140, 1..160)]), ["3 peer_unproven:h2"]);
}

#[test]
fn nor_is_it_denied_because_the_other_claimants_agent_was_restarting() {
    let [client, server] = call(1, 2, 1, 10_000, 10_010);
    let pause = Uncovered::declared(START_NS + 9 * SECOND_NS, START_NS + 11 * SECOND_NS).as_pause();
    let mut inputs = shipped(vec![lone(client), request(server, &[])], |progress| {
        if progress.host == host_name(3) {
            progress.addresses.push(client.local.ip());
            progress.uncovered.extend((progress.watermark_ns == pause.until_ns).then_some(pause));
        }
        progress.host != host_name(3) || !(pause.from_ns + 1..pause.until_ns).contains(&progress.watermark_ns)
    });
    hold_up(&mut inputs, 2, 1..30);
    assert_eq!(outline(&[trace_of(&assemble_inputs(inputs), 3).clone()]), ["3 caller_apart"]);
}

#[test]
fn a_leap_of_cluster_time_makes_no_agent_late() {
    let ([client, server], leap_ns) = (call(1, 1, 2, 4000, 4010), 3600 * SECOND_NS);
    let mut inputs = shipped(vec![lone(client), request(server, &[])], |_| true);
    hold_up(&mut inputs, 2, 3..7);
    let (mut assembler, mut sealed) = (Assembler::new(1, 0), Vec::new());
    for (true_ns, mut linked) in inputs {
        let ahead_ns = if true_ns > START_NS + 5 * SECOND_NS { leap_ns } else { 0 };
        linked.progress.anchor = Some(ClockAnchor { offset_ns: -ahead_ns, uncertainty_ns: 1 });
        assembler.accept(&[&linked]);
        sealed.extend(assembler.step(true_ns + ahead_ns, true_ns + ahead_ns).sealed);
    }
    assert_eq!(outline(&sealed), ["2 3"]);
}

#[test]
fn a_call_through_a_nat_is_joined_though_one_side_has_only_its_verb() {
    for (served, traces) in [("SELECT", 1), ("SELECT carts", 2)] {
        let [client, server] = behind_nat(call(1, 1, 2, 1000, 1010));
        let client = Span { method: "SELECT orders".into(), peer: "10.96.0.7:5432".parse().unwrap(), ..client };
        let fragments = vec![lone(client), request(Span { method: served.into(), ..server }, &[])];
        assert_eq!(assemble_inputs(shipped(fragments, |_| true)).len(), traces, "{served}");
    }
}

#[test]
fn a_request_that_is_short_of_a_call_is_not_sure_if_one_was_let_go_while_it_was_open() {
    for why in [Parentless::NotFound, Parentless::NotRecorded] {
        let [let_go, kept] = [9001, 9002].map(|number| call(number, 1, 200, 2001, 2002)[0]);
        let long = |number, from_ms, calls: &[Span]| request(call(number, 250, 1, from_ms, 11_000)[1], calls);
        let more = [
            Fragment::Lone { call: let_go, why },
            long(9003, 2000, &[]),
            long(9004, 2000, &[kept]),
            long(9005, 3000, &[]),
        ];
        let traces = assemble([visits(|_| 1), more.into()].concat());
        let [short, whole, later] = [18_007, 18_009, 18_011].map(|id| trace_of(&traces, id).confidence.unwrap());
        assert!(short < 0.5 && whole == 1.0 && later == 1.0, "{short}, {whole}, {later}");
    }
}

#[test]
fn a_request_that_calls_one_at_a_time_lost_none_while_it_waited_for_an_answer() {
    let visit = |step_ms: i64, number: u32| {
        let from_ms = 20 * i64::from(number);
        let query = |turn: u32| {
            let from_ms = from_ms + step_ms * i64::from(turn);
            call(10 * number + 1 + turn, 1, 200, from_ms + 1, from_ms + 5)[0]
        };
        request(call(10 * number, 250, 1, from_ms, from_ms + 19)[1], &Vec::from_iter((0..2 + number % 2).map(query)))
    };
    for (step_ms, lost_ms, marks) in [(5, 10_002, 0), (5, 10_012, 1), (0, 10_002, 1)] {
        let visits = (0..600).map(|number| visit(step_ms, number)).collect();
        assert_eq!(marked(&assemble_declaring(visits, 1, lost_ms..lost_ms + 1, None)).len(), marks);
    }
}

/// Host 2 is 3 s late, and calls host 1 through a NAT on one connection. Its calls of the first 5 s are lost.
#[test]
fn requests_whose_calls_were_lost_do_not_prove_their_connection_to_have_no_agent() {
    let sides = |number: u32| {
        let [client, server] = behind_nat(call(number, 2, 1, 20 * i64::from(number), 20 * i64::from(number) + 5));
        let server = Span { peer: Endpoint { port: 1, ..server.peer }, ..server };
        [(number > 250).then(|| lone(client)), Some(request(server, &[]))]
    };
    for is_declared in [true, false] {
        let (fragments, until_ns) = ((100..750).flat_map(sides).flatten().collect(), START_NS + 5 * SECOND_NS);
        let mut inputs = shipped(fragments, |it| {
            it.linked_ns = it.watermark_ns - 10 * MILLISECOND_NS;
            let is_lost = it.host == host_name(2) && it.linked_ns < until_ns;
            it.uncovered.extend(is_lost.then(|| Uncovered::declared(START_NS, until_ns)));
            is_declared || !is_lost
        });
        inputs.iter_mut().filter(|it| it.1.progress.host == host_name(2)).for_each(|it| it.0 += 3 * SECOND_NS);
        inputs.sort_by_key(|input| input.0);
        let (mut assembler, mut sealed) = (Assembler::new(1, 0), Vec::new());
        assembler.know(KnownHost { name: host_name(2), since_ns: START_NS, gone_ns: None, addresses: Vec::new() });
        for (now_ns, linked) in inputs {
            assembler.accept(&[&linked]);
            sealed.extend(assembler.step(now_ns, now_ns).sealed);
        }
        assert_eq!(sealed.iter().filter(|trace| trace.spans.len() == 2).count(), 499, "{is_declared}");
    }
}

/// Until then its host is one without an agent.
#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_call_to_an_agent_that_has_yet_to_reach_a_node_is_marked() {
    let [client, server] = call(1, 1, 2, 1000, 1010);
    let mut assembler = Assembler::new(1, 0);
    let step = |second| {
        let now_ns = START_NS + second * SECOND_NS;
        for (host, from_s, fragment) in [(1, 2, lone(client)), (2, 20, request(server, &[]))] {
            let (_, linked) = batch(host, now_ns, Vec::from_iter((second == from_s).then_some(fragment)));
            assembler.accept(&[&linked][..usize::from(second >= from_s)]);
        }
        assembler.step(now_ns, now_ns).sealed
    };
    assert_marked_unless_it_has(2, trace_of(&Vec::from_iter((0..30).flat_map(step)), 2));
}

#[test]
fn a_host_that_is_silent_for_minutes_is_noted_behind_an_address_that_never_led_to_an_agent() {
    // The connection's later calls are no surer than its first.
    let way = |it| if it < 7000 { (it as u16, None) } else { (9000, Some(2)) };
    // One that was seen to be idle may be a standby.
    for (silent_s, note, bound) in [(5, "silent_agent:h2", 1.0), (15, "unheard_agent:h2", 0.9)] {
        let mut inputs = shipped(through_virtual_ip(141, way), |_| true);
        hold_up(&mut inputs, 2, silent_s..150);
        let traces = assemble_inputs(inputs);
        for trace in [14_000, 14_090].map(|span| trace_of(&traces, span)) {
            assert!(trace.notes == [note.into()] && trace.confidence < Some(bound), "{trace:?}");
        }
    }
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_host_that_is_silent_for_minutes_is_not_missed_behind_an_address_that_never_led_to_an_agent() {
    let mut inputs = shipped(through_virtual_ip(141, |it| (it as u16, (it == 7000).then_some(2))), |_| true);
    hold_up(&mut inputs, 2, 5..150);
    assert_marked_unless_it_has(2, trace_of(&assemble_inputs(inputs), 14_000));
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_silent_hosts_first_call_through_a_nat_is_not_taken_for_a_users() {
    assert_marked_unless_it_has(2, &silent_call_among_users([]));
}

#[test]
fn a_silent_host_is_noted_on_a_request_that_passes_for_a_users() {
    let trace = silent_call_among_users([]);
    assert!(trace.notes == ["silent_agent:h2".into()] && trace.confidence < Some(1.0), "{trace:?}");
}

/// Host 2 calls a public service through a NAT in second 20, while its agent is silent.
fn silent_call_among_users(earlier: impl IntoIterator<Item = Fragment>) -> Trace {
    let [client, server] = call(1, 2, 1, 20_000, 20_010);
    let server = Span { peer: Endpoint::new([10, 9, 9, 9].into(), 1), ..server };
    let users = (0..400).map(|user| request(call(100_000 + user, 100 + user as u8 % 100, 1, 0, 1)[1], &[]));
    let mut inputs = shipped(users.chain(earlier).chain([lone(client), request(server, &[])]).collect(), |_| true);
    hold_up(&mut inputs, 2, 19..30);
    trace_of(&assemble_inputs(inputs), 3).clone()
}

#[test]
fn a_silent_host_is_suspected_of_a_users_request_if_such_calls_of_its_own_have_never_joined() {
    let joined = (2..40)
        .map(|number| call(number, 2, 3, 1000, 1010))
        .flat_map(|[client, server]| [lone(client), request(server, &[])]);
    assert_eq!(outline(&[silent_call_among_users([lone(call(2, 2, 200, 1000, 1010)[0])])]), ["3 peer_unproven:h2"]);
    assert_unmarked(&silent_call_among_users(joined));
}

#[test]
fn a_request_from_a_new_address_does_not_name_a_caller_only_because_that_was_restarting() {
    let fragments = vec![lone(call(2, 2, 200, 1000, 1010)[0]), request(call(1, 250, 1, 10_000, 14_000)[1], &[])];
    let pause = Uncovered::declared(START_NS + 11_900 * MILLISECOND_NS, START_NS + 12 * SECOND_NS).as_pause();
    let inputs = shipped(fragments, |it| {
        it.uncovered.extend((it.host == host_name(2) && it.watermark_ns == pause.until_ns).then_some(pause));
        true
    });
    assert_eq!(marked(&assemble_inputs(inputs)), ["3 peer_unproven"]);
}

/// Each request calls host 2, and every other one then calls again. Request 501 loses the record of that second call.
#[test]
fn a_request_that_may_have_lost_a_refused_call_is_not_cleared() {
    // Which second calls are refused, whether their requests then fail, and whether request 501 is marked.
    for (refused, is_needed, is_marked) in [(0..0, false, false), (501..502, true, true), (490..600, false, true)] {
        let visit = |number: u32| {
            let (from_ms, is_refused) = (20 * i64::from(number), refused.contains(&number) && number % 2 == 1);
            let [first, second] = [1, 2].map(|turn| {
                let from_ms = from_ms + 4 * i64::from(turn);
                call(10 * number + turn, 1, 2, from_ms, from_ms + 2)
            });
            let failed = Span { status: Breakdown::Refused.status(), error: Some(true), ..second[0] };
            let has_second = number % 2 == 1 && number != 501;
            let calls = [first[0], if is_refused { failed } else { second[0] }];
            let served = call(10 * number, 250, 1, from_ms, from_ms + 15)[1];
            let served = Span { error: Some(is_refused && is_needed), ..served };
            let callees = [Some(first[1]), (has_second && !is_refused).then_some(second[1])];
            let callees = callees.into_iter().flatten().map(|callee| request(callee, &[]));
            callees.chain([request(served, &calls[..1 + usize::from(has_second)])])
        };
        let traces = assemble_declaring((0..900).flat_map(visit).collect(), 1, 10_027..10_031, None);
        assert_eq!(traces.iter().filter(|it| !it.is_complete()).count(), usize::from(is_marked), "{refused:?}");
        assert_eq!(trace_of(&traces, 10_021).is_complete(), !is_marked, "{refused:?}");
    }
}

#[test]
fn a_request_that_lacks_a_call_which_its_kind_always_makes_is_not_cleared() {
    let visit = |number: u32| {
        let (from_ms, calls) = (20 * i64::from(number), usize::from(number != 501));
        let [client, server] = call(10 * number + 1, 1, 2, from_ms + 4, from_ms + 6);
        let served = request(call(10 * number, 250, 1, from_ms, from_ms + 15)[1], &[client][..calls]);
        [served, request(server, &[])].into_iter().take(1 + calls)
    };
    let traces = assemble_declaring((0..900).flat_map(visit).collect(), 1, 10_023..10_027, None);
    assert_eq!(marked(&traces), ["10021 agent_dropped:h1"]);
}
