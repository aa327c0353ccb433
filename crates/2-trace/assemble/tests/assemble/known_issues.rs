//! The wrong answers among the limits in docs/internals/assembly.md, each beside the nearest case that is right.
//! journal/assembly-limits.md says why each remains.

use std::ops::Range;

use reqpath_assemble::Assembler;
use reqpath_records::{
    ClockAnchor, Endpoint, FormerClock, Fragment, HostProgress, KnownHost, MILLISECOND_NS, SECOND_NS, Span, SpanId,
    Trace,
};

use crate::scenes::{
    START_NS, Way, assemble, assemble_inputs, assemble_with_loss, batch, behind_nat, call, hold_up, host_name, lone,
    outline, request, shipped, through_virtual_ip,
};

fn trace_of(traces: &[Trace], span: u64) -> &Trace {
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
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_silent_host_that_is_put_behind_a_proven_address_is_not_missed() {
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
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_host_that_is_silent_for_minutes_is_not_missed_behind_a_virtual_ip() {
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
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_silent_hosts_first_call_from_a_new_nat_address_is_not_taken_for_a_users() {
    assert_marked_unless_it_has(2, &first_call_through_a_nat(19..29));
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

#[test]
#[should_panic(expected = "a stored call is denied")]
fn known_issue_a_call_through_a_nat_before_its_hosts_first_contact_is_not_denied() {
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
    let is_denied = trace_of(&sealed, 1001).reasons.iter().any(|reason| reason.code.as_str() == "caller_missing");
    assert!(!is_denied, "a stored call is denied");
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_call_to_a_host_before_its_first_contact_is_not_unobserved() {
    let (mut assembler, mut sealed, [client, _]) = (Assembler::new(1, 0), Vec::new(), call(1, 1, 2, 0, 10));
    assembler.know(KnownHost { name: host_name(1), since_ns: START_NS, gone_ns: None, addresses: Vec::new() });
    for second in 1..10 {
        let fragments = Vec::from_iter((second == 1).then(|| lone(client)));
        let (now_ns, linked) = batch(1, START_NS + second * SECOND_NS, fragments);
        assembler.accept(&[&linked]);
        sealed.extend(assembler.step(now_ns, now_ns).sealed);
    }
    assert_marked_unless_it_has(2, &sealed[0]);
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_an_unreported_loss_behind_a_partly_monitored_address_is_noticed() {
    let mut fragments = through_virtual_ip(30, partly_monitored);
    fragments.retain(|fragment| fragment.head().id != SpanId(2201));
    assert_marked_unless_it_has(2, trace_of(&assemble(fragments), 2200));
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_one_unreported_call_to_a_database_is_missed() {
    assert_marked_unless_it_has(3, trace_of(&assemble(visits(|number| 2 - u32::from(number == 501))), 10_021));
}

#[test]
fn a_rare_call_in_a_lossy_batch_is_missed() {
    // Request 501 made a second call, as one in ten does.
    let traces = assemble_with_loss(visits(|it| 1 + u32::from(it % 10 == 0)), START_NS + 10_250 * MILLISECOND_NS);
    assert_marked_unless_it_has(3, trace_of(&traces, 10_021));
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_the_first_call_of_its_kind_in_a_lossy_batch_is_missed() {
    // Request 501 made a second call, as none had before.
    let traces = assemble_with_loss(visits(|_| 1), START_NS + 10_250 * MILLISECOND_NS);
    assert_marked_unless_it_has(3, trace_of(&traces, 10_021));
}

#[test]
#[should_panic(expected = "a whole trace is marked")]
fn known_issue_a_request_that_lost_nothing_in_a_lossy_batch_is_complete() {
    let traces = assemble_with_loss(visits(|number| number % 2), START_NS + 10_250 * MILLISECOND_NS);
    assert_unmarked(trace_of(&traces, 10_041));
}

#[test]
#[should_panic(expected = "a whole trace is marked")]
fn known_issue_the_first_calls_to_a_partly_monitored_address_are_complete() {
    assemble(through_virtual_ip(10, partly_monitored)).iter().for_each(assert_unmarked);
}

#[test]
#[should_panic(expected = "a whole trace is marked")]
fn known_issue_a_call_to_a_new_database_is_complete_while_another_agent_is_late() {
    let query: Span = call(1, 1, 200, 5000, 5010)[0];
    let mut inputs = shipped(vec![lone(query)], |_| true);
    hold_up(&mut inputs, 2, 1..20);
    assert_unmarked(&assemble_inputs(inputs)[0]);
}

#[test]
#[should_panic(expected = "a whole trace is marked")]
fn known_issue_a_new_process_does_not_doubt_a_host_that_died_later_than_the_call() {
    // Host 2 reports until second 10, when the node restarts. Host 1 is 5 s late, and has a call of second 6.
    let known = |host| KnownHost { name: host_name(host), since_ns: START_NS, gone_ns: None, addresses: Vec::new() };
    let (mut assembler, mut sealed) = (Assembler::new(1, 0), Vec::new());
    for second in 1..20 {
        let now_ns = START_NS + second * SECOND_NS;
        if second == 11 {
            let lore = std::mem::replace(&mut assembler, Assembler::new(1, 0)).lore();
            assembler.take_lore(&lore);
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
fn a_call_through_a_nat_is_joined_by_a_seat_that_never_heard_the_clock_that_timed_it() {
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
#[should_panic(expected = "the wrong host is blamed")]
fn known_issue_nor_is_that_of_one_that_is_silent_for_minutes() {
    let reasons = call_from_a_shared_address(140, 1..160).reasons;
    assert!(reasons.iter().all(|reason| reason.subject != Some(host_name(3))), "the wrong host is blamed");
}
