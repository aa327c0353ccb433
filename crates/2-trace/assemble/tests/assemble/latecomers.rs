//! Spans that come long after their time, or to a worker that knows little.

use reqpath_assemble::{Assembler, Backlog, ForgottenCalls, Holder};
use reqpath_records::{
    ClockAnchor, Endpoint, FormerClock, Fragment, Instance, JOIN_PARTITIONS, Kind, KnownHost, Lapse, MILLISECOND_NS,
    SECOND_NS, Span, SpanId, Trace, Uncovered, View, WorkerId,
};

use crate::cluster::Cluster;
use crate::coverage::trace_of;
use crate::scenes::{
    START_NS, assemble_inputs, batch, behind_nat, call, hold_up, host_name, lone, outline, request, shipped,
    through_virtual_ip,
};

/// One worker, which takes a step in each of these seconds once `feed` has had its turn.
fn play(seconds: std::ops::Range<i64>, mut feed: impl FnMut(&mut Assembler, i64)) -> Vec<Trace> {
    let mut assembler = Assembler::new(1, 0);
    let step = |second| {
        feed(&mut assembler, second);
        assembler.step(at_ns(second), at_ns(second)).sealed
    };
    let mut sealed = Vec::from_iter(seconds.flat_map(step));
    sealed.sort_by_key(|trace| trace.root().span.id);
    sealed
}

fn at_ns(second: i64) -> i64 {
    START_NS + second * SECOND_NS
}

fn report(assembler: &mut Assembler, host: u8, second: i64, fragments: impl IntoIterator<Item = Fragment>) {
    assembler.accept(&[&batch(host, at_ns(second), fragments.into_iter().collect()).1]);
}

/// The worker begins in second 20. The first request's call was sealed before that, and the caller is 3 s late.
#[test]
fn a_request_from_before_a_workers_time_does_not_prove_its_connection_to_have_no_agent() {
    let [[_, old], [client, new]] = [(1, 5000), (2, 30_000)].map(|(number, from_ms)| {
        let [client, server] = behind_nat(call(number, 2, 1, from_ms, from_ms + 5));
        [lone(client), request(Span { peer: Endpoint { port: 1, ..server.peer }, ..server }, &[])]
    });
    let traces = play(20..50, |worker_id, second| {
        report(
            worker_id,
            1,
            second,
            [(21, &old), (31, &new)].iter().filter(|it| it.0 == second).map(|it| it.1.clone()),
        );
        report(worker_id, 2, second - 3, (second == 34).then(|| client.clone()));
    });
    assert_eq!(outline(&traces[1..]), ["4 5"]);
}

#[test]
fn a_call_from_before_a_workers_time_is_in_doubt_at_a_new_address_if_monitored_hosts_serve_such_calls() {
    let calls = [call(1, 1, 200, 5000, 5005)[0], Span { method: "SELECT".into(), ..call(2, 1, 201, 5000, 5005)[0] }];
    let traces = play(20..50, |worker_id, second| {
        report(worker_id, 1, second, calls.map(lone).into_iter().filter(|_| second == 21));
        report(worker_id, 2, second, (second == 21).then(|| request(call(3, 250, 2, 20_000, 20_005)[1], &[])));
    });
    assert_eq!(outline(&traces), ["2 peer_unproven", "4", "7"]);
}

#[test]
fn a_request_does_not_deny_a_call_that_passed_for_outside_and_is_forgotten() {
    let mut inputs = shipped(through_virtual_ip(50, |number| (1, (number == 1100).then_some(2))), |_| true);
    hold_up(&mut inputs, 2, 21..52);
    assert_eq!(outline(&[trace_of(&assemble_inputs(inputs), 2201).clone()]), ["2201 caller_apart late"]);
}

#[test]
fn a_request_that_is_dated_an_hour_ahead_does_not_pass_as_in_time() {
    let ahead = request(call(1, 250, 1, 3_600_000, 3_600_005)[1], &[]);
    let traces = play(0..20, |worker_id, second| report(worker_id, 1, second, (second == 1).then(|| ahead.clone())));
    assert_eq!(outline(&traces), ["3 late"]);
}

/// Host 1's clock is set 20 s ahead in second 21, while its matcher holds a call. Host 2 is 20 s late, and little known.
#[test]
fn a_call_that_was_held_while_its_clock_was_set_still_waits_for_a_host_that_may_have_served_it() {
    let call = call(1, 1, 200, 20_000, 20_005)[0];
    for view_s in [None, Some(23)] {
        let mut view = View::alone(WorkerId::default());
        let traces = play(2..40, |worker_id, second| {
            if second == 2 {
                worker_id.take_lease(WorkerId::default());
            }
            if second == 2 || Some(second) == view_s {
                view = view.next(view.workers, (0..JOIN_PARTITIONS).map(|it| (it, WorkerId::default())));
                worker_id.enter_view(view.clone().into());
            }
            let offset_ns = if second > 21 { 20 * SECOND_NS } else { 0 };
            let (_, mut linked) =
                batch(1, at_ns(second) + offset_ns, Vec::from_iter((second == 22).then(|| lone(call))));
            linked.progress.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: 1 });
            linked.former_clocks.extend((second == 22).then_some(FormerClock { until_ordinal: 1, offset_ns: 0 }));
            worker_id.accept(&[&linked]);
            report(worker_id, 2, (second - 20).max(2), None);
        });
        assert_eq!(outline(&traces), ["2 peer_unproven:h2"], "{view_s:?}");
    }
}

/// Host 2 was prompt until second 20. A next owner then links it again from second 2, and has a backlog of it.
#[test]
fn a_host_is_not_named_for_a_time_that_it_reported_before_it_was_linked_again() {
    let traces = play(0..40, |worker_id, second| {
        report(worker_id, 1, second, (second == 22).then(|| lone(call(1, 1, 200, 5000, 5005)[0])));
        report(worker_id, 2, if second <= 20 { second } else { 2 }, None);
        let backlog = Backlog { held_by: Holder::Agent, awaited_until_ns: i64::MIN };
        worker_id.note_backlogs(Vec::from_iter((second > 20).then_some((host_name(2), backlog))));
    });
    assert_eq!(outline(&traces), ["2 peer_unproven"]);
}

/// The callee's trace is lost with a worker in second 6, and its host is taken over only in second 11.
#[test]
fn a_callee_that_is_linked_again_after_its_deadline_still_names_the_call_that_gave_it_up() {
    let [client, server] = call(1, 1, 2, 1000, 1100);
    let client = Span { end_ns: Some(client.start_ns + 1000), status: 0, error: Some(true), ..client };
    let mut view = View::alone(WorkerId::default());
    let traces = play(0..30, |worker_id, second| {
        if [0, 6].contains(&second) {
            view = view.next(view.workers, []);
            worker_id.enter_view(view.clone().into());
        }
        report(worker_id, 1, second, (second == 2).then(|| lone(client)));
        report(worker_id, 2, second, [2, 11].contains(&second).then(|| request(server, &[])));
    });
    assert_eq!(traces[2].caused_by.map(|cause| cause.span), Some(SpanId(2)));
}

#[test]
fn a_sealed_call_that_a_next_owner_announces_as_open_is_still_named_by_its_callee() {
    let [client, server] = call(1, 1, 2, 1000, 9000);
    let sealed = Span { end_ns: Some(at_ns(2)), status: 0, error: Some(true), ..client };
    let traces = play(3..30, |worker_id, second| {
        if second == 3 {
            let alone = View::alone(WorkerId::default());
            worker_id.enter_view(
                alone
                    .next(
                        alone.workers,
                        (0..JOIN_PARTITIONS).map(|join_partition| (join_partition, WorkerId::default())),
                    )
                    .into(),
            );
            worker_id.announce_again(0, &[], &[sealed]);
        }
        let (_, mut linked) = batch(1, at_ns(second), Vec::new());
        linked.unfinished.extend((second == 4).then_some(Span { end_ns: None, ..client }));
        worker_id.accept(&[&linked]);
        report(worker_id, 2, second, (second == 10).then(|| request(server, &[])));
    });
    assert_eq!((outline(&traces), traces[0].caused_by.map(|cause| cause.span)), (vec!["3".into()], Some(SpanId(2))));
}

/// One side was sealed before the worker began in second 3. The batch with its end is written off, so its next owner only
/// announces it as open. The other side's host may have been unknown when that happened.
#[test]
fn a_side_whose_end_is_never_read_again_is_not_called_missing_if_it_may_be_sealed() {
    let [client, server] = behind_nat(call(1, 1, 2, 1000, 1010));
    let of_callee = (client, request(server, &[]), ["3 caller_missing:h1", "3 caller_apart"]);
    let of_caller = (server, lone(client), ["2 callee_missing:h2", "2 sealed_apart"]);
    for (open, fragment, expected) in [of_callee, of_caller] {
        let [open_host, host] = if open.kind == Kind::Client { [1, 2] } else { [2, 1] };
        for (contact_s, expected) in [0, 3].into_iter().zip(expected) {
            let traces = play(3..30, |worker_id, second| {
                if second == 3 {
                    let since_ns = at_ns(contact_s);
                    worker_id.know(KnownHost { name: host_name(host), since_ns, gone_ns: None, addresses: Vec::new() });
                }
                let (_, mut linked) = batch(open_host, at_ns(second), Vec::new());
                linked.unfinished.extend((second == 4).then_some(Span { end_ns: None, ..open }));
                worker_id.accept(&[&linked]);
                report(worker_id, host, second, (second == 5).then(|| fragment.clone()));
            });
            assert_eq!(outline(&traces), [expected]);
        }
    }
}

/// The call waits for its callee's host, which is behind. Its own host's next owner has lost the checkpoint.
#[test]
fn a_lenders_call_is_still_sealed_after_a_next_owner_has_written_it_off() {
    let client = Span { status: 0, error: Some(true), ..call(1, 1, 2, 1000, 1100)[0] };
    let traces = play(0..30, |worker_id, second| {
        if second == 0 {
            let alone = View::alone(WorkerId::default());
            worker_id.enter_view(
                alone
                    .next(
                        alone.workers,
                        (0..JOIN_PARTITIONS).map(|join_partition| (join_partition, WorkerId::default())),
                    )
                    .into(),
            );
            worker_id.know(KnownHost { name: host_name(2), ..greeted(client.peer, i64::MAX) });
        }
        report(worker_id, 1, second, (second == 2).then(|| lone(client)));
        report(worker_id, 2, if second < 6 { 0 } else { second }, None);
        worker_id.announce_again(0, &[], &[client][..usize::from(second == 4)]);
    });
    assert_eq!(outline(&traces), ["2 sealed_apart"]);
}

/// Their host has forgotten such calls up to second 10, and a worker is added in second 20.
#[test]
fn a_long_request_whose_call_may_be_forgotten_does_not_pass_for_a_users() {
    let long = |number, method: &str, from_ms| {
        request(Span { method: method.into(), ..call(number, 250, 2, from_ms, 30_000)[1] }, &[])
    };
    let requests =
        (1..20).map(|number| long(number, "GET /", 5000)).chain([long(20, "GET /", 12_000), long(21, "PUT /", 5000)]);
    let (mut cluster, mut forgotten) = (Cluster::new(&[1, 1], 0), ForgottenCalls::default());
    forgotten.note("GET /".into(), at_ns(10));
    cluster.start(shipped(requests.collect(), |_| true));
    cluster.run_until(at_ns(20));
    cluster.grow();
    cluster.run_until(at_ns(22));
    cluster.members[0].assembler.note_forgotten(&forgotten);
    cluster.finish();
    for trace in &cluster.sealed {
        assert_eq!(trace.is_complete(), trace.root().span.seq >= 20, "{:?}", outline(&cluster.sealed));
    }
}

/// Host 2 greets in second 1.
fn greeted(address: Endpoint, until_ns: i64) -> KnownHost {
    KnownHost {
        name: host_name(2),
        since_ns: at_ns(1),
        gone_ns: None,
        addresses: vec![(address.ip(), i64::MIN, until_ns)],
    }
}

#[test]
fn an_agent_that_crashed_before_its_first_batch_does_not_vouch_for_that_time() {
    let [_, server] = call(1, 2, 1, 4500, 4510);
    for (first_report_s, expected) in [(2, "3"), (7, "3 caller_missing:h2")] {
        let traces = play(0..20, |worker_id, second| {
            if second == 1 {
                worker_id.know(greeted(server.peer, i64::MAX));
            }
            report(worker_id, 1, second, (second == 5).then(|| request(server, &[])));
            let (_, mut linked) = batch(2, at_ns(second), Vec::new());
            linked.progress.is_declared = true;
            worker_id.accept(&[&linked][..usize::from(second >= first_report_s)]);
        });
        assert_eq!(outline(&traces), [expected]);
    }
}

#[test]
fn a_clashing_agent_that_has_only_greeted_is_not_taken_for_a_machine_with_no_agent() {
    let [client, server] = call(1, 2, 1, 4500, 4510);
    for (kept_ms, comes_s, expected) in [(200, 10, "2 3"), (200, 99, "3 peer_unproven"), (2000, 99, "3")] {
        let traces = play(0..20, |worker_id, second| {
            if second == 1 {
                worker_id.know(greeted(server.peer, at_ns(1) + kept_ms * MILLISECOND_NS));
            }
            report(worker_id, 1, second, (second == 5).then(|| request(server, &[])));
            report(worker_id, 2, second, (second == comes_s).then(|| lone(client)));
        });
        assert_eq!(outline(&traces), [expected]);
    }
}

#[test]
fn nor_by_a_call_that_gave_it_up() {
    let client = Span { status: 0, error: Some(true), ..call(1, 1, 2, 4500, 4510)[0] };
    let traces = play(0..20, |worker_id, second| {
        if second == 1 {
            worker_id.know(greeted(client.peer, at_ns(1) + 200 * MILLISECOND_NS));
        }
        report(worker_id, 1, second, (second == 5).then(|| lone(client)));
        let (_, mut linked) = batch(2, at_ns(second), Vec::new());
        linked.progress.addresses.clear();
        worker_id.accept(&[&linked]);
    });
    assert_eq!((outline(&traces), traces[0].root().unobserved_beyond), (vec!["2".into()], false));
}

fn call_to_a_greeted_clashing_agent_behind_a_virtual_ip(comes_s: i64) -> Vec<Trace> {
    let [client, server] = behind_nat(call(1, 1, 2, 4500, 4510));
    play(0..20, |worker_id, second| {
        if second == 1 {
            worker_id.know(greeted(server.local, at_ns(1) + 200 * MILLISECOND_NS));
        }
        report(worker_id, 1, second, (second == 5).then(|| lone(client)));
        report(worker_id, 2, second, (second == comes_s).then(|| request(server, &[])));
    })
}

#[test]
fn a_clashing_agent_that_has_only_just_greeted_is_waited_for_behind_a_virtual_ip() {
    assert_eq!(outline(&call_to_a_greeted_clashing_agent_behind_a_virtual_ip(10)), ["2 3"]);
}

/// Its first batch gives the address back to the host, whose other agent has made the call and reported past it.
#[test]
fn it_is_still_waited_for_once_it_has_claimed_its_address_again() {
    let [client, server] = call(1, 2, 9, 4500, 4510);
    let server = Span { instance: client.instance, ..server };
    let traces = play(0..20, |worker_id, second| {
        let addresses = [client.local, server.local].map(|it| (it.ip(), i64::MIN, i64::MAX)).into();
        let glimpsed = greeted(server.local, at_ns(1) + 200 * MILLISECOND_NS);
        match second {
            1 => worker_id.know(glimpsed),
            // A third machine greets.
            5 => worker_id.know(KnownHost { since_ns: at_ns(5), ..greeted(call(1, 7, 1, 0, 0)[0].local, at_ns(5)) }),
            6 => worker_id.know(KnownHost { addresses, ..glimpsed }),
            _ => {}
        }
        let fragment = [(5, lone(client)), (10, request(server, &[]))].into_iter().filter(|it| it.0 == second);
        let (_, mut linked) = batch(2, at_ns(second), fragment.map(|it| it.1).collect());
        linked.progress.addresses.clear();
        worker_id.accept(&[&linked]);
    });
    assert_eq!(outline(&traces), ["2 3"]);
}

#[test]
fn a_clashing_agent_that_has_only_greeted_is_noted_behind_a_virtual_ip() {
    let trace = &call_to_a_greeted_clashing_agent_behind_a_virtual_ip(15)[0];
    assert!(trace.notes == ["unheard_agent:h2".into()] && trace.confidence < Some(0.9), "{trace:?}");
}

#[test]
#[should_panic(expected = "a damaged trace is complete")]
fn known_issue_a_clashing_agent_that_has_only_greeted_is_missed_behind_a_virtual_ip() {
    let traces = call_to_a_greeted_clashing_agent_behind_a_virtual_ip(15);
    assert!(!traces[0].is_complete() || traces.len() == 1, "a damaged trace is complete");
}

/// One of host 2's agents is silent from that time on.
fn report_without_a_clashing_agent(worker_id: &mut Assembler, since_ns: i64, second: i64, fragment: Option<Fragment>) {
    let (_, mut linked) = batch(2, at_ns(second), Vec::from_iter(fragment));
    let instance = Some(Instance::named("h2", "", ""));
    let hole = Uncovered { lapse: Lapse::Missing, instance, ..Uncovered::declared(since_ns, at_ns(second)) };
    linked.progress.anchor = Some(ClockAnchor { offset_ns: 0, uncertainty_ns: 1 });
    linked.progress.uncovered.extend((since_ns < hole.until_ns).then_some(hole));
    worker_id.accept(&[&linked]);
}

/// Host 2 is well known for other work. The address leads to host 3, and to machines with no agent.
#[test]
fn a_silent_clashing_agent_may_be_behind_a_virtual_ip_whatever_the_others_run() {
    let way = |number| if number == 1100 { (1, None) } else { [(2, None), (3, Some(3))][number as usize % 2] };
    let mut fragments = through_virtual_ip(30, way);
    let of_users = |second: u32| call(5000 + second, 250, 2, 1000 * i64::from(second), 1000 * i64::from(second) + 5)[1];
    fragments.extend((0..30).map(|second| request(Span { method: "GET /other".into(), ..of_users(second) }, &[])));
    let inputs = shipped(fragments, |progress| {
        let (instance, until_ns) = (Some(Instance::named("h2", "", "")), progress.watermark_ns);
        let hole = Uncovered { lapse: Lapse::Missing, instance, ..Uncovered::declared(at_ns(20), until_ns) };
        progress.uncovered.extend((progress.host == host_name(2) && until_ns > at_ns(20)).then_some(hole));
        true
    });
    assert_eq!(outline(&[trace_of(&assemble_inputs(inputs), 2200).clone()]), ["2200 peer_unproven"]);
}

#[test]
fn a_clashing_agents_last_call_is_not_denied_because_the_others_clock_is_a_little_behind() {
    let [_, server] = call(1, 2, 2, 4500, 4501);
    let traces = play(0..20, |worker_id, second| {
        let served = (second == 5).then(|| request(server, &[]));
        report_without_a_clashing_agent(worker_id, server.start_ns + 90 * MILLISECOND_NS, second, served);
    });
    assert_eq!(outline(&traces), ["3 agent_silent:h2 caller_missing:h2"]);
}

/// The worker begins in second 20, before the call's deadline.
#[test]
fn a_clashing_agent_that_returns_does_not_deny_a_call_that_an_earlier_worker_let_go() {
    let [client, server] = call(1, 1, 2, 15_000, 15_010);
    let traces = play(20..40, |worker_id, second| {
        worker_id.know(KnownHost { name: host_name(1), ..greeted(client.local, i64::MAX) });
        report(worker_id, 1, second, None);
        report_without_a_clashing_agent(worker_id, at_ns(5), second, (second == 25).then(|| request(server, &[])));
    });
    assert_eq!(outline(&traces), ["3 caller_apart"]);
}

#[test]
fn a_new_worker_doubts_a_new_address_beside_a_silent_clashing_agent_whose_services_it_never_met() {
    let [client, _] = behind_nat(call(1, 1, 2, 18_000, 18_010));
    for (silent_since_s, expected) in [(5, "2 peer_unproven"), (30, "2")] {
        let traces = play(20..40, |worker_id, second| {
            report(worker_id, 1, second, (second == 21).then(|| lone(client)));
            report_without_a_clashing_agent(worker_id, at_ns(silent_since_s), second, None);
        });
        assert_eq!(outline(&traces), [expected]);
    }
}

#[test]
fn a_call_is_not_denied_while_a_repeat_may_yet_bring_its_batch() {
    let [_, server] = call(1, 2, 1, 4500, 4510);
    for (lapse, expected) in [(Lapse::Missing, "3 caller_apart"), (Lapse::Dropped, "3 caller_missing:h2")] {
        let traces = play(0..20, |worker_id, second| {
            worker_id.know(greeted(server.peer, i64::MAX));
            report(worker_id, 1, second, (second == 7).then(|| request(server, &[])));
            let (_, mut linked) = batch(2, at_ns(second), Vec::new());
            let hole = Uncovered { lapse, ..Uncovered::declared(at_ns(3), at_ns(6)) };
            linked.progress.uncovered.extend((second == 6).then_some(hole));
            worker_id.accept(&[&linked]);
        });
        assert_eq!(outline(&traces), [expected]);
    }
}

#[test]
fn a_worker_tells_of_a_span_that_still_waits_when_its_trace_is_due() {
    let [client, _] = call(1, 1, 2, 4000, 4010);
    for (comes_s, is_ever_overdue) in [(5, false), (11, true), (20, true)] {
        let mut overdue_s = Vec::new();
        let traces = play(0..40, |worker_id, second| {
            worker_id.know(greeted(client.peer, i64::MAX));
            report(worker_id, 1, second, (second == comes_s).then(|| lone(client)));
            overdue_s.extend(worker_id.overdue_since_ns().filter(|&ns| ns <= client.last_ns()).map(|_| second));
        });
        let sealed_s = (traces[0].id.assembled_ns() - START_NS) / SECOND_NS;
        assert!((comes_s.max(14) + 1..=sealed_s).all(|second| overdue_s.contains(&second)), "{overdue_s:?}");
        assert!(overdue_s.is_empty() != is_ever_overdue && overdue_s.iter().all(|&second| second <= sealed_s + 2));
    }
}

/// A backlog, in which host 1 lists a call as open, loses it in a restore, and says its farewell in second 30.
fn callee_of_a_vanished_call(leased_s: i64) -> Vec<String> {
    let [client, server] = call(1, 1, 2, 4000, 4010);
    let traces = play(leased_s..60, |worker_id, second| {
        let (_, mut linked) = batch(1, at_ns(if second == 40 { 4 } else { 30 }), Vec::new());
        linked.unfinished.extend((second == 40).then_some(Span { end_ns: None, ..client }));
        linked.progress.last = second == 41;
        worker_id.accept(&[&linked][..usize::from(second <= 41)]);
        report(worker_id, 2, second, (second == 40).then(|| request(server, &[])));
    });
    outline(&traces)
}

#[test]
fn an_agent_that_stopped_long_after_its_call_vanished_is_not_called_silent() {
    assert_eq!(callee_of_a_vanished_call(0), ["3 caller_missing:h1"]);
}

#[test]
fn nor_is_that_call_denied_if_an_earlier_worker_may_have_sealed_it() {
    assert_eq!(callee_of_a_vanished_call(40), ["3 caller_apart"]);
}

/// Host 1's anchor is tight, and it is not heard in seconds 15 to 18. Hosts 2 and 3 are off by 2 s until `tight_s`.
fn traces_beside_loose_anchors(offset_s: i64, tight_s: i64, calls: &[([Span; 2], [i64; 2])]) -> Vec<String> {
    let traces = play(0..30, |worker_id, second| {
        for host in (1..=3).filter(|&host| host > 1 || !(15..19).contains(&second)) {
            worker_id
                .know(KnownHost { name: host_name(host), ..greeted(call(0, host, host, 0, 0)[0].local, i64::MAX) });
            let spans = calls.iter().flat_map(|(spans, comes_s)| spans.iter().zip(comes_s));
            let spans = spans.filter(|&(span, &at_s)| at_s == second && span.instance.host() == host_name(host));
            let fragment =
                |(&span, _): (&Span, _)| if span.kind == Kind::Client { lone(span) } else { request(span, &[]) };
            let (_, mut linked) = batch(host, at_ns(second), spans.map(fragment).collect());
            let offset_ns = if host > 1 && second < tight_s { offset_s * SECOND_NS } else { 0 };
            linked.progress.anchor = Some(ClockAnchor { offset_ns, uncertainty_ns: offset_ns.abs() + 1 });
            worker_id.accept(&[&linked]);
        }
    });
    outline(&traces)
}

#[test]
fn a_host_does_not_vouch_for_more_than_it_has_reported_when_tighter_anchors_move_all_clocks() {
    let calls = [
        (call(1, 1, 2, 3000, 3005), [5, 5]),
        (call(2, 3, 2, 3000, 3005), [5, 5]),
        (call(3, 3, 2, 13_000, 13_005), [15, 15]),
        (call(4, 1, 2, 13_500, 13_505), [19, 17]),
    ];
    assert_eq!(traces_beside_loose_anchors(-2, 15, &calls), ["2 3", "4 5", "6 7", "8 9"]);
}

#[test]
fn a_request_that_loose_anchors_date_too_early_waits_for_a_caller_outside_its_group() {
    let calls = [(call(1, 3, 2, 3000, 3005), [5, 5]), (call(2, 1, 2, 13_500, 13_505), [19, 15])];
    assert_eq!(traces_beside_loose_anchors(2, 30, &calls), ["2 3", "4 5"]);
}

/// Their first answers were slow. Host 2's next is quick, in second 15, and host 1 is heard again only in second 17.
#[test]
fn nor_do_two_hosts_whose_anchors_are_both_loose() {
    for (error_ms, from_ms) in [(640, 13_200), (2000, 14_500)] {
        let calls = [call(1, 1, 2, 3000, 3005), call(2, 1, 2, 12_000, 12_005), call(3, 1, 2, from_ms, from_ms + 5)];
        let traces = play(0..30, |worker_id, second| {
            for (side, comes_s, tight_s) in [(0, [5, 14, 17], 17), (1, [5, 15, 16], 15)] {
                let spans = calls.iter().zip(comes_s).filter(|it| it.1 == second).map(|it| it.0[side]);
                let fragments = spans.map(|span| if side == 0 { lone(span) } else { request(span, &[]) });
                let (_, mut linked) = batch(1 + side as u8, at_ns(second), fragments.collect());
                let error_ns = if second < tight_s { error_ms * MILLISECOND_NS } else { 0 };
                linked.progress.anchor = Some(ClockAnchor { offset_ns: -error_ns, uncertainty_ns: error_ns + 1 });
                worker_id.accept(&[&linked][..usize::from(!(15..tight_s).contains(&second))]);
            }
        });
        assert_eq!(outline(&traces), ["2 3", "4 5", "6 7"]);
    }
}

/// Host 2 calls through a NAT on one connection from second 15 on. Its agent first reaches a node in second 20, and then
/// needs ten seconds to catch up.
#[test]
fn a_connection_that_was_proven_before_a_newcomers_first_contact_waits_for_its_backlog() {
    let calls = Vec::from_iter((15..26).map(|second| {
        let [client, server] = behind_nat(call(second, 2, 1, i64::from(second) * 1000, i64::from(second) * 1000 + 5));
        let (local, peer) = (Endpoint { port: 1, ..client.local }, Endpoint { port: 1, ..server.peer });
        [Span { local, ..client }, Span { peer, ..server }]
    }));
    let ended_in = |seconds: std::ops::Range<i64>, side: usize| {
        let spans = calls.iter().map(move |sides| sides[side]);
        spans.filter(move |span| (at_ns(seconds.start)..at_ns(seconds.end)).contains(&span.last_ns()))
    };
    let reached = |second: i64| second.min(3 * (second - 20));
    let traces = play(0..50, |worker_id, second| {
        report(worker_id, 1, second, ended_in(second - 1..second, 1).map(|span| request(span, &[])));
        if second == 20 {
            worker_id.know(KnownHost { name: host_name(2), since_ns: START_NS, gone_ns: None, addresses: Vec::new() });
            worker_id.note_contact(host_name(2), at_ns(20));
        }
        if second >= 20 {
            report(worker_id, 2, reached(second), ended_in(reached(second - 1)..reached(second), 0).map(lone));
            let backlog = Backlog { held_by: Holder::Agent, awaited_until_ns: at_ns(second - 10) };
            worker_id.note_backlogs(Vec::from_iter((second < 30).then_some((host_name(2), backlog))));
        }
    });
    let since_contact = traces.iter().filter(|trace| trace.root().start_ns > at_ns(21) - SECOND_NS / 2);
    assert_eq!(outline(&Vec::from_iter(since_contact.cloned())), ["42 43", "44 45", "46 47", "48 49", "50 51"]);
}

/// Two copies of a machine can give two requests one id.
#[test]
fn two_lanes_that_seal_at_once_give_their_traces_different_ids() {
    let main = Assembler::new(1, 7);
    let ids = [main.fork(START_NS), main].map(|mut lane| {
        let steps = (1..20).flat_map(|second| {
            report(&mut lane, 1, second, (second == 5).then(|| request(call(1, 250, 1, 4000, 4005)[1], &[])));
            lane.step(at_ns(second), at_ns(second)).sealed
        });
        Vec::from_iter(steps)[0].id
    });
    assert!(ids[0].assembled_ns() == ids[1].assembled_ns() && ids[0] != ids[1], "{ids:?}");
}
