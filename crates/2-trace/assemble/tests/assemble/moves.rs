//! Work that moves between workers, or spans that come very late, get no reason that blames an agent for a loss.

use std::collections::BTreeSet;
use std::ops::Range;

use reqpath_assemble::Assembler;
use reqpath_records::{
    ClockAnchor, Fragment, KnownHost, Linked, MILLISECOND_NS, SECOND_NS, Span, SpanId, Trace, Uncovered, View, WorkerId,
};

use crate::cluster::Cluster;
use crate::scenes::{
    START_NS, assemble_inputs, batch, behind_nat, call, hold_up, host_name, lone, outline, request, shipped,
    through_virtual_ip,
};

fn reasons(traces: &[Trace]) -> Vec<String> {
    let all = traces.iter().flat_map(|trace| &trace.reasons).map(ToString::to_string);
    BTreeSet::from_iter(all).into_iter().collect()
}

/// For ten seconds host 1 calls host 2 every 20 ms. Then host 3 has a user, so that batches go on until this second.
fn calls(until_s: i64) -> Vec<Fragment> {
    let sides = |number: u32| {
        let [client, server] = call(number, 1, 2, 20 * i64::from(number), 20 * i64::from(number) + 5);
        [lone(client), request(server, &[])]
    };
    (0..500).flat_map(sides).chain([request(call(9000, 250, 3, 1000 * until_s, 1000 * until_s)[1], &[])]).collect()
}

#[test]
fn a_late_side_whose_join_partition_has_moved_does_not_say_that_the_other_is_missing() {
    let of_late_callees = ["agent_silent:h2", "caller_apart", "late", "sealed_apart"];
    let of_late_callers = ["agent_silent:h1", "caller_missing:h1", "late", "sealed_apart"];
    for (late, expected) in [(2, of_late_callees), (1, of_late_callers)] {
        let (mut inputs, mut cluster) = (shipped(calls(40), |_| true), Cluster::new(&[1, 1], 0));
        hold_up(&mut inputs, late, 5..30);
        cluster.start(inputs);
        cluster.run_until(START_NS + 25 * SECOND_NS);
        cluster.grow();
        cluster.finish();
        cluster.sealed.retain(|trace| trace.root().start_ns < START_NS + 20 * SECOND_NS);
        assert_eq!(reasons(&cluster.sealed), expected);
    }
}

#[test]
fn nor_does_one_that_comes_minutes_after_the_other() {
    let mut inputs = shipped(calls(150), |_| true);
    hold_up(&mut inputs, 2, 5..145);
    let mut traces = assemble_inputs(inputs);
    traces.pop();
    assert_eq!(reasons(&traces), ["agent_silent:h2", "caller_apart", "late"]);
}

#[test]
fn a_call_that_was_lost_just_before_its_join_partition_moved_is_still_missing() {
    let mut fragments = calls(10);
    fragments.retain(|it| it.head().instance.host() != host_name(1) || it.head().seq < 400);
    let mut cluster = Cluster::new(&[1, 1], 0);
    cluster.start(shipped(fragments, |_| true));
    cluster.run_until(START_NS + 10 * SECOND_NS);
    cluster.grow();
    cluster.finish();
    assert_eq!(reasons(&cluster.sealed), ["caller_missing:h1"]);
}

#[test]
fn a_connection_that_stalls_while_a_worker_is_lost_parts_no_call() {
    let sides = |number: u32| {
        let (caller, from_ms) = (number as u8 % 4, 5 * i64::from(number));
        let [client, server] =
            call(number, 1 + caller, 1 + (caller + 1 + (number % 3) as u8) % 4, from_ms, from_ms + 1);
        [lone(client), request(server, &[])]
    };
    let inputs = shipped((0..2400).flat_map(sides).collect(), |_| true);
    for (lost, from, to) in (0..4).flat_map(|lost| [1, 2, 3].map(|by| (lost, (lost + by) % 4, (lost + by % 3 + 1) % 4)))
    {
        let mut cluster = Cluster::new(&[1; 4], 0);
        cluster.start(inputs.clone());
        cluster.run_until(START_NS + 9 * SECOND_NS);
        cluster.stall(from, to, 4 * SECOND_NS);
        cluster.run_until(START_NS + 9500 * MILLISECOND_NS);
        cluster.lose(lost, 0, |_| {});
        // Join partitions move between the others too, as when their shares are evened out.
        cluster.grow();
        cluster.finish();
        assert_eq!(reasons(&cluster.sealed), [""; 0], "{lost} was lost, and {from} stalled to {to}");
    }
}

#[test]
fn calls_that_are_committed_while_a_worker_skips_a_view_are_not_missing() {
    // Every other request makes a call.
    let visit = |number: u32| {
        let from_ms = 5 * i64::from(number);
        let [client, server] = call(2 * number + 1, 1, 2 + (number % 3) as u8, from_ms + 1, from_ms + 2);
        let front = request(call(2 * number, 250, 1, from_ms, from_ms + 3)[1], &[client][..number as usize % 2]);
        [Some(front), (number % 2 == 1).then(|| request(server, &[]))]
    };
    let inputs = shipped((0..3000).flat_map(visit).flatten().collect(), |_| true);
    for seed in 0..40 {
        let mut cluster = Cluster::new(&[1, 1, 1], seed);
        cluster.start(inputs.clone());
        for at_ms in [10_000, 10_500] {
            cluster.run_until(START_NS + (at_ms + 20 * seed as i64) * MILLISECOND_NS);
            // Only the news of the view is slow.
            let prompt_ns = std::mem::replace(&mut cluster.message_delay_ns_max, 800 * MILLISECOND_NS);
            cluster.grow();
            cluster.message_delay_ns_max = prompt_ns;
        }
        cluster.finish();
        assert_eq!(reasons(&cluster.sealed), [""; 0], "seed {seed}");
    }
}

#[test]
fn a_long_request_is_not_complete_without_a_callee_that_was_given_up_and_forgotten() {
    // Half of the address's connections lead to no agent. Calls 1000 to 1019 have requests that last until second 45.
    let mut fragments = through_virtual_ip(50, |number| (number as u16, number.is_multiple_of(2).then_some(3)));
    let mut early_calls = Vec::new();
    for fragment in &mut fragments {
        if let Fragment::Lone { call: early @ Span { seq: 1000..1020, .. }, .. } = *fragment {
            *fragment = request(call(9000 + early.seq, 250, 1, 19_000, 45_000)[1], &[early]);
            early_calls.push(early);
        }
    }
    let (mut inputs, mut cluster) = (shipped(fragments, |_| true), Cluster::new(&[1, 1], 0));
    let is_open = |ns: i64| (START_NS + 21 * SECOND_NS..START_NS + 45 * SECOND_NS).contains(&ns);
    for (_, linked) in inputs.iter_mut().filter(|it| it.1.progress.host == host_name(1) && is_open(it.0)) {
        linked.still_unfinished.clone_from(&early_calls);
    }
    hold_up(&mut inputs, 1, 19..30);
    cluster.start(inputs);
    cluster.run_until(START_NS + 35 * SECOND_NS);
    cluster.grow();
    cluster.finish();
    for number in (1000..1020).step_by(2) {
        let trace = cluster.sealed.iter().find(|it| it.root().span.id == SpanId(2 * (9000 + number) + 1)).unwrap();
        assert_eq!(reasons(std::slice::from_ref(trace)), ["sealed_apart"]);
    }
}

#[test]
fn a_host_that_stopped_after_a_call_is_not_blamed_by_a_worker_that_never_heard_it() {
    // Host 2 stops in second 20, and the worker begins in second 40.
    for (at_s, expected) in [(10, "2 sealed_apart"), (25, "2 agent_silent:h2")] {
        let (mut assembler, mut sealed) = (Assembler::new(1, 0), Vec::new());
        let client = call(1, 1, 2, 1000 * at_s, 1000 * at_s + 10)[0];
        let (gone_ns, addresses) = (Some(START_NS + 20 * SECOND_NS), vec![(client.peer.ip(), i64::MIN, i64::MAX)]);
        assembler.know(KnownHost { name: host_name(2), since_ns: START_NS, gone_ns, addresses });
        for second in 40..55 {
            let calls = Vec::from_iter((second == 41).then(|| lone(client)));
            let (now_ns, linked) = batch(1, START_NS + second * SECOND_NS, calls);
            assembler.accept(&[&linked]);
            sealed.extend(assembler.step(now_ns, now_ns).sealed);
        }
        assert_eq!(outline(&sealed), [expected]);
    }
}

#[test]
fn what_a_linker_lets_go_of_a_silent_agent_is_no_sign_of_life() {
    // Host 1 falls silent in second 5 with a call open, and is flushed in second 11.
    let [client, server] = call(1, 1, 2, 4900, 5100);
    let mut inputs =
        shipped(vec![request(server, &[])], |it| it.host != host_name(1) || it.linked_ns <= START_NS + 4 * SECOND_NS);
    let (_, last) = batch(1, START_NS + 6 * SECOND_NS, Vec::new());
    let unfinished = vec![Span { end_ns: None, ..client }];
    inputs.push((START_NS + 11 * SECOND_NS, Linked { unfinished, is_flush: true, ..last }));
    inputs.sort_by_key(|input| input.0);
    assert_eq!(outline(&assemble_inputs(inputs)), ["3 agent_silent:h1 caller_missing:h1"]);
}

#[test]
fn a_long_requests_call_from_before_a_leap_moves_no_clock_on_a_worker_that_never_heard_of_it() {
    // Host 2 served the call in second 1, and has been an hour ahead since before any worker heard it.
    let [client, server] = call(1, 1, 2, 1000, 1010);
    let fragments = vec![request(server, &[]), request(call(2, 250, 1, 0, 6000)[1], &[client])];
    let offset_ns = |host| if host == host_name(2) { 3600 * SECOND_NS } else { 0 };
    let mut cluster = Cluster::new(&[1], 0);
    let mut inputs = shipped(fragments, |progress| {
        let offset_ns = offset_ns(progress.host);
        progress.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
        progress.linked_ns += offset_ns;
        progress.watermark_ns += offset_ns;
        true
    });
    inputs[0].1.unfinished.push(client);
    cluster.start(inputs);
    cluster.finish();
    for report in cluster.members[0].assembler.clock_reports() {
        assert_eq!(report.offset_ns, offset_ns(report.host), "{report:?}");
    }
}

#[test]
fn a_late_callee_does_not_deny_the_calls_of_an_agent_that_has_died_since() {
    // Host 1 dies in second 11, before the deadlines of its last calls.
    let mut inputs = shipped(calls(40), |it| it.host != host_name(1) || it.watermark_ns < START_NS + 11 * SECOND_NS);
    hold_up(&mut inputs, 2, 5..30);
    let mut cluster = Cluster::new(&[1, 1], 0);
    cluster.start(inputs);
    cluster.run_until(START_NS + 25 * SECOND_NS);
    cluster.grow();
    cluster.finish();
    let denies = |line: &String| line.contains("caller_missing") && !line.contains("agent_silent");
    assert_eq!(outline(&cluster.sealed).into_iter().find(denies), None);
}

#[test]
fn a_span_that_may_be_of_either_clock_blames_no_agent_that_reported_past_its_own_time() {
    // Host 2 leaps 20 s ahead in second 3, serves a lost call in second 4, and is heard in second 30. Host 1 dies in second 15.
    let mut inputs = shipped(vec![request(call(2, 250, 3, 30_000, 30_010)[1], &[])], |it| {
        let offset_ns =
            20 * SECOND_NS * i64::from(it.host == host_name(2) && it.watermark_ns > START_NS + 3 * SECOND_NS);
        it.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
        (it.linked_ns, it.watermark_ns) = (it.linked_ns + offset_ns, it.watermark_ns + offset_ns);
        it.host != host_name(1) || it.watermark_ns < START_NS + 15 * SECOND_NS
    });
    let is_next = |it: &&mut (i64, Linked)| it.1.progress.host == host_name(2) && it.0 > START_NS + 4 * SECOND_NS;
    inputs.iter_mut().find(is_next).unwrap().1.fragments.push(request(call(1, 1, 2, 24_000, 24_010)[1], &[]));
    hold_up(&mut inputs, 2, 2..30);
    assert_eq!(reasons(&assemble_inputs(inputs)[..1]), ["caller_apart", "late"]);
}

/// Steps a lone assembler through these seconds, in each of which `batches` gives the linkers' output.
fn step_through(assembler: &mut Assembler, seconds: Range<i64>, batches: impl Fn(i64) -> Vec<Linked>) -> Vec<Trace> {
    let step = |second| {
        let now_ns = START_NS + second * SECOND_NS;
        assembler.accept(&Vec::from_iter(&batches(second)));
        assembler.step(now_ns, now_ns).sealed
    };
    seconds.flat_map(step).collect()
}

/// A batch of this second, with the fragment if that is `due_s`.
fn batch_with(host: u8, second: i64, (due_s, fragment): (i64, Fragment)) -> Linked {
    batch(host, START_NS + second * SECOND_NS, Vec::from_iter((second == due_s).then_some(fragment))).1
}

#[test]
fn a_host_that_died_after_a_call_is_not_blamed_by_a_worker_that_never_heard_it() {
    // Host 2 dies in second 20, and the next process begins in second 40.
    for (at_s, expected) in [(10, "2 sealed_apart"), (25, "2 agent_silent:h2")] {
        let (client, [mut earlier, mut later]) =
            (call(1, 1, 2, 1000 * at_s, 1000 * at_s + 10)[0], [(); 2].map(|()| Assembler::new(1, 0)));
        let addresses = vec![(client.peer.ip(), i64::MIN, i64::MAX)];
        later.know(KnownHost { name: host_name(2), since_ns: START_NS, gone_ns: None, addresses });
        let of_callee = |second| (second < 20).then(|| batch(2, START_NS + second * SECOND_NS, Vec::new()).1);
        step_through(&mut earlier, 0..40, |second| of_callee(second).into_iter().collect());
        later.take_assembler_checkpoint(&earlier.assembler_checkpoint());
        let sealed = step_through(&mut later, 40..55, |second| vec![batch_with(1, second, (41, lone(client)))]);
        assert_eq!(outline(&sealed), [expected]);
    }
}

#[test]
fn a_dead_host_is_not_blamed_for_a_call_when_only_an_earlier_batch_is_linked_again() {
    // Host 2 dies in second 20. The next process begins in second 40, and links its batch of second 3.
    for (at_s, expected) in [(10, "2 sealed_apart"), (25, "2 agent_silent:h2")] {
        let (client, [mut earlier, mut later]) =
            (call(1, 1, 2, 1000 * at_s, 1000 * at_s + 10)[0], [(); 2].map(|()| Assembler::new(1, 0)));
        let addresses = vec![(client.peer.ip(), i64::MIN, i64::MAX)];
        later.know(KnownHost { name: host_name(2), since_ns: START_NS, gone_ns: None, addresses });
        let of_callee = |second| batch(2, START_NS + second * SECOND_NS, Vec::new()).1;
        step_through(&mut earlier, 0..40, |second| Vec::from_iter((second < 20).then(|| of_callee(second))));
        later.take_assembler_checkpoint(&earlier.assembler_checkpoint());
        later.accept(&[&of_callee(3)]);
        let sealed = step_through(&mut later, 40..55, |second| vec![batch_with(1, second, (46, lone(client)))]);
        assert_eq!(outline(&sealed), [expected]);
    }
}

#[test]
fn a_request_from_before_its_hosts_first_contact_is_not_complete_without_its_call_through_a_nat() {
    // Host 1 calls in second 1. Host 2 is first heard in second 6, when that call's join partition has just moved.
    let [client, server] = behind_nat(call(1, 1, 2, 1000, 1010));
    let from_user = call(1, 250, 2, 1000, 1010)[1];
    for (server, expected) in [(server, "3 caller_apart"), (from_user, "3")] {
        let (mut earlier, mut later) = (Assembler::new(1, 0), Assembler::new(1, 0));
        let calls = Vec::from_iter((1..4).map(|seq| lone(Span { seq, ..client })));
        let of_caller = |second, calls| batch(1, START_NS + second * SECOND_NS, calls).1;
        step_through(&mut earlier, 2..6, |it| vec![of_caller(it, if it == 2 { calls.clone() } else { Vec::new() })]);
        later.take_assembler_checkpoint(&earlier.assembler_checkpoint());
        let since_ns = START_NS + 6 * SECOND_NS;
        later.know(KnownHost { name: host_name(2), since_ns, gone_ns: None, addresses: Vec::new() });
        let sealed = step_through(&mut later, 6..20, |it| vec![batch_with(2, it, (6, request(server, &[])))]);
        assert_eq!(outline(&sealed), [expected]);
    }
}

#[test]
fn a_callee_that_is_linked_again_still_names_the_call_that_gave_it_up() {
    // The two sides meet while the worker has no horizon yet, or one that is far behind.
    for horizon_ns in [i64::MIN, START_NS] {
        let ([client, _], [_, server]) = (call(1, 1, 2, 10_000, 10_050), call(1, 1, 2, 10_010, 10_200));
        let client = Span { status: 0, error: Some(true), ..client };
        let (mut assembler, addresses) = (Assembler::new(1, 0), vec![(client.local.ip(), i64::MIN, i64::MAX)]);
        assembler.take_lease(WorkerId(1));
        assembler.enter_view(View::alone(WorkerId(1)).next([WorkerId(1)].into_iter().collect(), []).into());
        assembler.know(KnownHost { name: host_name(1), since_ns: START_NS, gone_ns: None, addresses });
        let batches = |second, due_s| {
            vec![batch_with(1, second, (11, lone(client))), batch_with(2, second, (due_s, request(server, &[])))]
        };
        assembler.accept(&Vec::from_iter(&batches(11, 11)));
        assembler.step(START_NS + 11 * SECOND_NS, horizon_ns);
        let sealed = step_through(&mut assembler, 12..25, |second| batches(second, 14));
        assert_eq!(outline(&sealed), ["3"]);
        assert_eq!(sealed[0].caused_by.map(|cause| cause.span), Some(client.id));
    }
}

#[test]
fn an_early_call_moves_no_clock_on_a_worker_that_has_yet_to_hear_one_of_its_hosts() {
    // Host 1 called in second 1, and has leapt 20 s since. The callee's home sends its side again before any progress.
    let ([client, server], mut assembler) = (call(1, 1, 2, 1000, 1010), Assembler::new(1, 0));
    let offset_ns = |host| if host == host_name(1) { 20 * SECOND_NS } else { 0 };
    let of_host = |second, (host, fragment)| {
        let mut linked = batch_with(host, second, (10, fragment));
        linked.progress.anchor = Some(ClockAnchor { offset_ns: offset_ns(host_name(host)), uncertainty_ns: 1 });
        Linked { is_flush: host == 2 && second == 10, ..linked }
    };
    let sides = [(1, lone(client)), (2, request(server, &[]))];
    step_through(&mut assembler, 10..14, |second| sides.clone().map(|side| of_host(second, side)).into());
    for report in assembler.clock_reports() {
        assert_eq!(report.offset_ns, offset_ns(report.host), "{report:?}");
    }
}

/// Host 1's requests make one or two calls to host 2. Its agent loses 1 ms of each 100, and with it a second call. Then a
/// worker is lost, or falls behind and catches up at once.
#[test]
fn no_request_that_lost_a_call_is_cleared_while_workers_change_or_catch_up() {
    let is_lossy = |number: u32| number > 500 && number % 10 == 1;
    let visit = |number: u32| {
        let from_ms = 10 * i64::from(number);
        let calls = Vec::from_iter((0..=number % 2).map(|turn| {
            let from_ms = from_ms + 1 + 4 * i64::from(turn);
            call(10 * number + 1 + turn, 1, 2, from_ms, from_ms + 2)
        }));
        let recorded = Vec::from_iter(calls.iter().map(|it| it[0]).take(if is_lossy(number) { 1 } else { 2 }));
        let callees = calls.into_iter().map(|[_, server]| request(server, &[]));
        callees.chain([request(call(10 * number, 250, 1, from_ms, from_ms + 9)[1], &recorded)])
    };
    let inputs = shipped((1..2500).flat_map(visit).collect(), |progress| {
        let losses_ns =
            (1..2500).filter(|&it| is_lossy(it)).map(|it| START_NS + (10 * i64::from(it) + 5) * MILLISECOND_NS);
        let is_told =
            |ns: &i64| progress.host == host_name(1) && (0..SECOND_NS / 4).contains(&(progress.watermark_ns - ns));
        progress.uncovered = losses_ns.filter(is_told).map(|ns| Uncovered::declared(ns, ns + MILLISECOND_NS)).collect();
        true
    });
    for seed in crate::scenes::seeds(12) {
        let (mut cluster, worker_id) = (Cluster::new(&[1; 4], seed), seed as usize % 4);
        cluster.start(inputs.clone());
        cluster.run_until(START_NS + 12 * SECOND_NS + seed as i64 % 7 * 90 * MILLISECOND_NS);
        if seed % 8 < 4 {
            cluster.lose(worker_id, 2 * SECOND_NS, |_| {});
        } else {
            let prompt_ns = std::mem::replace(&mut cluster.members[worker_id].lag_ns, 60 * SECOND_NS);
            cluster.run_until(cluster.now_ns + 4 * SECOND_NS);
            cluster.members[worker_id].lag_ns = prompt_ns;
        }
        cluster.finish();
        let is_cleared =
            |&number: &u32| crate::coverage::trace_of(&cluster.sealed, 20 * u64::from(number) + 1).is_complete();
        let cleared = Vec::from_iter((1..2500).filter(|&it| is_lossy(it)).filter(is_cleared));
        assert!(cleared.is_empty(), "seed {seed}: {cleared:?}");
    }
}
