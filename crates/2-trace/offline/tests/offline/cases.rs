//! Faults that users of other tracers report.

use reqpath_records::{Endpoint, Kind, Labels, MILLISECOND_NS, Record, SECOND_NS, Trace};

use crate::scene::{Outcome, Scene, USER, address, at_ms};

fn reasons(trace: &Trace) -> Vec<String> {
    trace.reasons.iter().map(ToString::to_string).collect()
}

fn ship_late(record: &mut Record, late_ns: i64) {
    record.shipped_ns = Some(record.span.last_ns() + late_ns);
}

#[test]
fn calls_to_peers_with_no_agent_are_leaves_of_a_complete_trace() {
    let outcome = Scene::traffic(20, &[101, 102]).reconstruct();
    outcome.assert_all_complete(100, 3);
    for trace in &outcome.traces {
        assert!(trace.spans[1..].iter().all(|call| call.unobserved_beyond));
        let is_learned = trace.root().start_ns > at_ms(12_000);
        assert!(!is_learned || trace.id.assembled_ns() - trace.root().last_ns() < 2 * SECOND_NS);
    }
}

#[test]
fn missing_client_records_leave_incomplete_pieces() {
    let mut scene = Scene::traffic(16, &[2]);
    scene.records.retain(|Record { span, .. }| span.kind == Kind::Server || span.start_ns > at_ms(8000));
    let outcome = scene.reconstruct();
    let pieces: Vec<_> = outcome.traces.iter().filter(|it| it.root().span.instance.host().as_str() == "h2").collect();
    assert_eq!(pieces.len(), 40);
    assert!(pieces.iter().all(|piece| reasons(piece) == ["caller_missing:h1"] && piece.caused_by.is_none()));
}

#[test]
fn an_outcome_that_the_caller_did_not_see_stays_unknown() {
    let mut scene = Scene::traffic(10, &[2]);
    scene.call(USER, 1, 10_000, 10_005);
    let call = scene.call(1, 2, 10_001, 10_004);
    let client = &mut scene.record(call.client).span;
    (client.status, client.error) = (0, None);
    let outcome = scene.reconstruct();
    let trace = outcome.trace_of(call.client);
    let outcomes: Vec<_> = trace.spans.iter().map(|placed| (placed.span.status, placed.span.error)).collect();
    assert_eq!(outcomes, [(200, Some(false)), (0, None), (200, Some(false))]);
    assert_eq!(trace.first_failure, None);
}

#[test]
fn calls_go_to_whoever_had_the_address_when_they_were_made() {
    for late_hosts in [&["h3"][..], &["h2"], &["h1", "h2", "h3"]] {
        let mut scene = Scene::default();
        for from_ms in (0..60_000).step_by(200) {
            scene.call(USER, 1, from_ms, from_ms + 5);
            scene.call(1, if from_ms < 30_000 { 2 } else { 3 }, from_ms + 1, from_ms + 4);
        }
        for Record { span, .. } in &mut scene.records {
            let of_new_owner = [&mut span.local, &mut span.peer].into_iter().filter(|end| end.ip() == address(3));
            of_new_owner.for_each(|end| *end = Endpoint::new(address(2), end.port));
            span.method = "GET /".into();
        }
        late_hosts.iter().for_each(|host| scene.on_host(host).for_each(|record| ship_late(record, 5 * SECOND_NS)));
        let outcome = scene.reconstruct();
        outcome.assert_all_complete(300, 3);
        for trace in &outcome.traces {
            let owner = if trace.root().start_ns < at_ms(30_000) { "service-2" } else { "service-3" };
            assert_eq!(trace.spans[2].span.instance.service().as_str(), owner);
        }
    }
}

#[test]
fn an_agent_that_is_far_behind_from_its_start_leaves_no_trace_falsely_complete() {
    for late_host in ["h1", "h2"] {
        let mut scene = Scene::traffic(40, &[2]);
        scene.records.iter_mut().for_each(|record| ship_late(record, 0));
        scene.on_host(late_host).for_each(|record| ship_late(record, 30 * SECOND_NS));
        let traces = scene.reconstruct().traces;
        let pieces = Vec::from_iter(traces.iter().filter(|trace| trace.spans.len() < 3));
        let names_its_call = |piece: &Trace| piece.caused_by.is_some();
        let falsely_whole = pieces.iter().filter(|piece| piece.is_complete() && !names_its_call(piece)).count();
        assert_eq!((falsely_whole, pieces.is_empty()), (0, false), "{late_host} is late");
        let first = pieces.iter().min_by_key(|piece| piece.id.assembled_ns()).unwrap();
        assert!(reasons(first).iter().any(|reason| reason.ends_with(late_host)), "{first:?}");
    }
}

#[test]
fn a_callee_whose_clock_is_behind_fits_and_keeps_its_raw_times() {
    let mut scene = Scene::traffic(5, &[2]);
    scene.shift_clock("h2", 0, -40);
    let outcome = scene.reconstruct();
    outcome.assert_all_complete(25, 3);
    for callee in outcome.traces.iter().map(|trace| &trace.spans[2]) {
        assert_eq!(callee.start_ns - callee.span.start_ns, 40 * MILLISECOND_NS);
    }
    let offsets: Vec<_> = outcome.summary.clocks.iter().map(|clock| clock.offset_ns).collect();
    assert_eq!(offsets, [0, -40 * MILLISECOND_NS]);
}

#[test]
fn clocks_that_are_far_off_or_jump_are_flagged_and_harm_no_other_host() {
    for (far_off, hours, stepped) in [("h2", 1, "h3"), ("h2", -1, "h1"), ("h1", 1, "h4")] {
        let mut scene = Scene::traffic(30, &[2, 3, 4, 5]);
        scene.shift_clock(far_off, 0, hours * 3_600_000);
        scene.shift_clock(stepped, 15_100, -250);
        let outcome = scene.reconstruct();
        outcome.assert_all_complete(150, 9);
        for clock in &outcome.summary.clocks {
            let host = clock.host.as_str();
            assert_eq!((clock.far_off, clock.stepped_ns.is_some()), (host == far_off, host == stepped), "{clock:?}");
        }
        let spans = outcome.traces.iter().flat_map(|trace| &trace.spans);
        for placed in spans.filter(|placed| ![far_off, stepped].contains(&placed.span.instance.host().as_str())) {
            assert!(placed.start_ns.abs_diff(placed.span.start_ns) < MILLISECOND_NS as u64, "{placed:?}");
        }
    }
}

#[test]
fn a_clock_that_leaps_within_a_file_is_blamed_on_its_host_and_corrected() {
    for (stepped, by_s) in [("h1", 3600), ("h1", -3600), ("h2", 3600), ("h2", -3600), ("h1", 12), ("h3", -30)] {
        let mut scene = Scene::traffic(30, &[2, 3]);
        scene.shift_clock(stepped, 15_100, 1000 * by_s);
        let outcome = scene.reconstruct();
        outcome.assert_all_complete(150, 5);
        let flagged = outcome.summary.clocks.iter().filter(|clock| clock.far_off || clock.stepped_ns.is_some());
        assert_eq!(Vec::from_iter(flagged.map(|clock| clock.host.as_str())), [stepped], "by {by_s} s");
        for placed in outcome.traces.iter().flat_map(|trace| &trace.spans) {
            assert!((at_ms(-1)..at_ms(30_000)).contains(&placed.start_ns), "{stepped} by {by_s} s: {placed:?}");
        }
    }
}

/// Host 1 has the users, who have no agent.
fn assert_sorted_after_setting_back(host: &str, by_s: i64) {
    let mut scene = Scene::traffic(60, &[2, 3]);
    scene.shift_clock(host, 30_100, -1000 * by_s);
    let Outcome { traces, summary } = scene.reconstruct();
    let flagged = summary.clocks.iter().filter(|clock| clock.far_off || clock.stepped_ns.is_some());
    assert_eq!(Vec::from_iter(flagged.map(|clock| clock.host.as_str())), [host]);
    assert!(traces.iter().all(|it| !it.is_complete() || it.spans.len() == 5), "a damaged trace is complete");
    assert!(traces.iter().all(Trace::is_complete), "spans of the repeated seconds are misplaced");
}

#[test]
fn a_clock_that_is_set_back_into_its_own_records_is_corrected_by_their_other_sides() {
    [2, 5, 12, 25].into_iter().for_each(|by_s| assert_sorted_after_setting_back("h2", by_s));
}

#[test]
fn repeated_seconds_are_sorted_by_a_host_whose_own_clock_jumped_at_another_time() {
    let mut scene = Scene::traffic(90, &[2, 3]);
    // A third host tells whose clock it was.
    (100..90_000).step_by(200).for_each(|from_ms| _ = scene.call(3, 2, from_ms + 50, from_ms + 53));
    scene.shift_clock("h1", 60_100, 3_600_000);
    scene.shift_clock("h2", 30_100, -5000);
    let traces = scene.reconstruct().traces;
    assert_eq!((traces.len(), traces.iter().filter(|trace| trace.is_complete()).count()), (900, 900));
}

#[test]
fn requests_of_repeated_seconds_that_cannot_be_sorted_are_marked_and_no_others() {
    for by_s in [2, 5, 12, 25] {
        let mut scene = Scene::traffic(60, &[2, 3]);
        scene.shift_clock("h1", 30_100, -1000 * by_s);
        let traces = scene.reconstruct().traces;
        let complete = Vec::from_iter(traces.iter().filter(|trace| trace.is_complete()));
        assert!(complete.iter().all(|trace| trace.spans.len() == 5), "by {by_s} s");
        assert!(complete.len() as i64 >= 5 * (60 - 2 * by_s - 2), "by {by_s} s only {}", complete.len());
    }
}

#[test]
#[should_panic(expected = "spans of the repeated seconds are misplaced")]
fn known_issue_a_clock_that_is_set_back_into_records_with_no_other_side_is_corrected() {
    assert_sorted_after_setting_back("h1", 12);
}

#[test]
fn a_clock_that_is_far_off_for_some_seconds_spoils_no_others() {
    for (host, by_ms) in [("h1", 3_600_000), ("h1", -3_600_000), ("h2", 3_600_000)] {
        let mut scene = Scene::traffic(90, &[2, 3]);
        for record in scene.on_host(host).filter(|it| (at_ms(30_100)..at_ms(35_100)).contains(&it.span.start_ns)) {
            record.span.start_ns += by_ms * MILLISECOND_NS;
            record.span.end_ns = record.span.end_ns.map(|end_ns| end_ns + by_ms * MILLISECOND_NS);
        }
        scene.reconstruct().assert_all_complete(450, 5);
    }
}

#[test]
fn a_long_request_holds_its_timely_parts_and_is_named_by_the_late_one() {
    let mut scene = Scene::default();
    let root = scene.call(USER, 1, 0, 90_000).server;
    let calls =
        [(2, 1000), (3, 45_000), (4, 85_000)].map(|(callee, from_ms)| scene.call(1, callee, from_ms, from_ms + 500));
    scene.call(USER, 4, 0, 10);
    scene.records.iter_mut().for_each(|record| ship_late(record, 0));
    scene.record(calls[2].server).shipped_ns = Some(at_ms(120_000));
    let outcome = scene.reconstruct();
    let (trace, late) = (outcome.trace_of(root), outcome.trace_of(calls[2].server));
    assert_eq!((trace.spans.len(), reasons(trace)), (6, vec!["agent_late:h4".into()]));
    assert_eq!((late.spans.len(), late.caused_by.unwrap().span), (1, calls[2].client));
}

#[test]
fn a_callee_that_runs_on_after_a_timeout_is_linked_and_delays_nothing() {
    let mut scene = Scene::default();
    let mut last = None;
    for from_ms in (0..20_000).step_by(2000) {
        let (root, call) =
            (scene.call(USER, 1, from_ms, from_ms + 1002).server, scene.call(1, 2, from_ms + 1, from_ms + 30_000));
        let [request, client] =
            [root, call.client].map(|id| scene.records.iter().position(|it| it.span.id == id).unwrap());
        (scene.records[request].span.status, scene.records[request].span.error) = (504, Some(true));
        let client = &mut scene.records[client].span;
        (client.end_ns, client.status, client.error) = (Some(at_ms(from_ms + 1001)), 0, Some(true));
        last = Some(call);
    }
    let (call, outcome) = (last.unwrap(), scene.reconstruct());
    let (caller, callee) = (outcome.trace_of(call.client), outcome.trace_of(call.server));
    let failure = caller.first_failure.unwrap();
    assert_eq!((caller.spans[failure.span as usize].span.id, failure.reason.as_str()), (call.client, "timeout"));
    assert!(caller.is_complete() && caller.id.assembled_ns() - caller.root().last_ns() < 3 * SECOND_NS);
    assert!(callee.is_complete() && callee.caused_by.unwrap().span == call.client);
}

#[test]
fn a_callee_that_hangs_and_closes_with_its_caller_is_a_timeout() {
    let mut scene = Scene::traffic(20, &[2]);
    let (request, call) = (scene.call(USER, 1, 21_000, 21_252).server, scene.call(1, 2, 21_001, 21_251));
    for (id, status) in [(request, 504), (call.client, 0), (call.server, 0)] {
        let span = &mut scene.record(id).span;
        (span.status, span.error) = (status, Some(true));
    }
    let outcome = scene.reconstruct();
    let trace = outcome.trace_of(call.server);
    let failure = trace.first_failure.unwrap();
    assert_eq!((trace.spans[failure.span as usize].span.id, failure.reason.as_str()), (call.client, "timeout"));
}

#[test]
fn a_call_that_timed_out_names_its_callee_with_its_labels() {
    let (mut scene, mut given_up) = (Scene::default(), Vec::new());
    for (turn, from_ms) in (0..16_000).step_by(2000).enumerate() {
        scene.call(USER, 1, from_ms, from_ms + 1010);
        // From the root or from below it, to a callee that ends soon or long after.
        let caller = if turn % 2 == 0 { 1 } else { 3 };
        if caller == 3 {
            scene.call(1, 3, from_ms + 1, from_ms + 1008);
        }
        let call = scene.call(caller, 2, from_ms + 3, from_ms + if turn % 4 < 2 { 1200 } else { 30_000 });
        let client = &mut scene.records.iter_mut().find(|it| it.span.id == call.client).unwrap().span;
        (client.end_ns, client.status, client.error) = (Some(at_ms(from_ms + 1003)), 0, Some(true));
        given_up.push(call.client);
    }
    let labels = Labels::new([("version", "2")]);
    let served = scene.records.iter_mut().filter(|it| it.span.instance.host().as_str() == "h2");
    served.for_each(|it| it.span.facts.labels = labels);
    for placed in scene.reconstruct().traces.iter().flat_map(|trace| &trace.spans) {
        let named = placed.callee.map(|it| (it.member().instance.host().as_str(), it.member().labels));
        assert_eq!(named, given_up.contains(&placed.span.id).then_some(("h2", labels)));
    }
}

#[test]
fn stray_times_and_endless_spans_cost_no_time_and_lose_nothing() {
    let mut scene = Scene::traffic(2, &[2]);
    let far_ns = i64::MAX / 2;
    let times = [(0, Some(far_ns)), (-far_ns, Some(-far_ns)), (far_ns, Some(0)), (at_ms(500), None), (far_ns, None)];
    for (start_ns, end_ns) in times {
        let call = scene.call(3, 4, 0, 1);
        for id in [call.client, call.server] {
            let span = &mut scene.record(id).span;
            (span.start_ns, span.end_ns) = (start_ns, end_ns);
        }
    }
    assert_eq!(scene.reconstruct().traces.iter().filter(|trace| trace.spans.len() == 3).count(), 10);
}

/// Every 40 ms, three users call host 1 within 5 ms. `fails` says by round which of them fail, and whether a call does.
fn rounds(shares_call: bool, fails: impl Fn(i64) -> [bool; 4]) -> Vec<Trace> {
    let mut scene = Scene::default();
    for round in 0..400 {
        let (from_ms, lag_ms) = (40 * round, if shares_call { 0 } else { round * 7 % 39 });
        let requests = [0, 2, 4].map(|ms| scene.call(USER, 1, from_ms + ms, from_ms + 17 + lag_ms).server);
        let call = scene.call(1, 2, from_ms + 6, from_ms + 16);
        let [first, second, third, of_call] = fails(round);
        let spans =
            requests.into_iter().zip([first, second, third]).chain([(call.client, of_call), (call.server, of_call)]);
        for (id, _) in spans.filter(|&(_, has_failed)| has_failed) {
            let span = &mut scene.record(id).span;
            (span.status, span.error) = (500, Some(true));
        }
    }
    scene.reconstruct().traces
}

#[test]
fn the_members_of_a_failed_batch_point_at_its_call() {
    let traces = rounds(true, |round| [round % 10 == 0; 4]);
    let spans = Vec::from_iter(traces.iter().flat_map(|trace| &trace.spans).map(|placed| placed.span));
    let mut unexplained = 0;
    for (trace, failure) in traces.iter().filter_map(|trace| Some((trace, trace.first_failure?))) {
        match failure.shared_call.map(|id| spans.iter().find(|span| span.id == id).unwrap()) {
            Some(call) => {
                assert!(call.failed() && (call.start_ns - trace.root().span.start_ns).abs() < 7 * MILLISECOND_NS)
            }
            None => unexplained += usize::from(failure.span == 0),
        }
    }
    assert!(unexplained <= 3, "{unexplained} of 120");
}

#[test]
fn own_errors_beside_failing_calls_stay_their_own() {
    let traces = rounds(false, |round| [true, round % 3 == 0, false, true]);
    assert!(traces.iter().filter_map(|trace| trace.first_failure).all(|failure| failure.shared_call.is_none()));
}

#[test]
fn a_call_that_is_closed_just_after_its_request_failed_makes_that_a_timeout() {
    for (is_given_up, expected) in [(true, ("timeout", true)), (false, ("own_error", false))] {
        let mut scene = Scene::traffic(20, &[2]);
        let request = scene.call(USER, 1, 21_000, 21_250).server;
        let call = scene.call(1, 2, 21_001, if is_given_up { 21_251 } else { 21_900 });
        let span = &mut scene.record(request).span;
        (span.status, span.error) = (500, Some(true));
        for id in [call.client, call.server].into_iter().filter(|_| is_given_up) {
            let span = &mut scene.record(id).span;
            (span.status, span.error, span.resp_bytes) = (0, Some(true), 0);
        }
        let failure = scene.reconstruct().trace_of(request).first_failure.unwrap();
        assert_eq!((failure.reason.as_str(), failure.confidence > 0.5), expected);
    }
}

/// Requests wait, sometimes make a call, and then answer at once. A few pause for 25 ms before they answer.
#[test]
fn a_request_that_pauses_after_its_call_is_not_sure_without_it() {
    let (mut scene, mut paused) = (Scene::default(), Vec::new());
    for number in 0..6000_i64 {
        let from_ms = 30 * number + number * number * 7919 % 29;
        let pauses = number % 499 == 498;
        let call_ms = from_ms + if pauses { 11 } else { 5 + number * number * 104_729 % 67 };
        let length_ms = if pauses { 11 } else { 10 + number * 7907 % 83 };
        let call = (pauses || number % 10 < 3).then(|| scene.call(1, 101, call_ms, call_ms + length_ms));
        let until_ms = call.map_or(call_ms, |_| call_ms + length_ms) + if pauses { 25 } else { 1 };
        let request = scene.call(USER, 1, from_ms, until_ms);
        paused.extend(pauses.then_some(request.server));
    }
    let outcome = scene.reconstruct();
    paused.retain(|&request| {
        let trace = outcome.trace_of(request);
        trace.is_complete() && trace.spans.len() == 1 && trace.confidence.is_none_or(|it| it > 0.9)
    });
    assert!(paused.is_empty(), "{paused:?} are sure without their calls");
}

#[test]
fn records_that_were_shipped_decades_after_their_times_are_not_waited_for() {
    let mut scene = Scene::default();
    (0..50).for_each(|number| _ = scene.call(USER, 1, 100 * number, 100 * number + 5));
    scene.records.iter_mut().for_each(|record| ship_late(record, 250 * MILLISECOND_NS));
    for Record { span, .. } in &mut scene.records[..3] {
        let back_ns = at_ms(0) - 20 * SECOND_NS;
        (span.start_ns, span.end_ns) = (span.start_ns - back_ns, Some(span.last_ns() - back_ns));
    }
    assert_eq!(scene.reconstruct().traces.len(), 50);
}
