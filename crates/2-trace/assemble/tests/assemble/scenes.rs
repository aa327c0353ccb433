//! Small hand-made inputs, for what the simulated fleets never do.

use std::net::IpAddr;

use reqpath_records::{
    Call, DoubtCause, Endpoint, Fragment, HostProgress, Inference, Instance, Kind, Linked, MILLISECOND_NS, Name,
    Parentless, Rating, SECOND_NS, Span, SpanId, Trace, Uncovered,
};

use crate::cluster::{Cluster, Input};

pub const START_NS: i64 = 1_800_000_000 * SECOND_NS;
const BATCH_NS: i64 = 250 * MILLISECOND_NS;

/// `FIRST_SEED` gives the first, for a run on fresh ones.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let first = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().expect("a number"));
    first..first + count
}

pub fn host_name(host: u8) -> Name {
    Name::new(&format!("h{host}"))
}

fn address(host: u8) -> IpAddr {
    IpAddr::from([10, 0, 0, host])
}

/// The client and server spans of one call, which both last from `from_ms` to `until_ms`.
pub fn call(number: u32, caller: u8, callee: u8, from_ms: i64, until_ms: i64) -> [Span; 2] {
    let ends = [Endpoint::new(address(caller), 10_000 + (number % 50_000) as u16), Endpoint::new(address(callee), 80)];
    [(0, caller, Kind::Client), (1, callee, Kind::Server)].map(|(side, host, kind)| Span {
        id: SpanId(2 * u64::from(number) + side as u64),
        ordinal: 0,
        instance: Instance::new(host_name(host), host_name(host), "main".into()),
        kind,
        method: "GET /".into(),
        start_ns: START_NS + from_ms * MILLISECOND_NS,
        end_ns: Some(START_NS + until_ms * MILLISECOND_NS),
        local: ends[side],
        peer: ends[1 - side],
        seq: number,
        status: 200,
        error: Some(false),
        opaque: false,
        req_bytes: 0,
        resp_bytes: 0,
        thread: 0,
        end_thread: 0,
        shares: None,
        facts: Default::default(),
    })
}

pub fn inferred(span: Span) -> Call {
    Call::new(span, Inference { confidence: 0.5, runners_up: Box::default() })
}

pub fn request(request: Span, calls: &[Span]) -> Fragment {
    Fragment::Request { request, calls: calls.iter().copied().map(inferred).collect(), confidence: Rating::CERTAIN }
}

pub fn lone(call: Span) -> Fragment {
    Fragment::Lone { call, why: Parentless::Background }
}

/// A batch of a host whose agent is prompt, and that holds each span for a second before it announces it.
pub fn batch(host: u8, now_ns: i64, fragments: Vec<Fragment>) -> Input {
    let (linked_ns, addresses) = (now_ns - SECOND_NS, vec![address(host)]);
    let progress = HostProgress { linked_ns, watermark_ns: now_ns, addresses, ..HostProgress::new(host_name(host)) };
    (now_ns, Linked { fragments, ..Linked::with(progress) })
}

/// Hosts 1 to 4 have agents, which ship each fragment when it ends.
pub fn assemble(fragments: Vec<Fragment>) -> Vec<Trace> {
    assemble_with_loss(fragments, i64::MIN)
}

/// The batches that are cut at `lossy_ns` say that their agents lost something.
pub fn assemble_with_loss(fragments: Vec<Fragment>, lossy_ns: i64) -> Vec<Trace> {
    assemble_edited(fragments, |progress| {
        progress
            .uncovered
            .extend((progress.watermark_ns == lossy_ns).then(|| Uncovered::within(lossy_ns - BATCH_NS, lossy_ns)));
        true
    })
}

/// `edit` says whether a batch is shipped at all.
fn assemble_edited(fragments: Vec<Fragment>, edit: impl Fn(&mut HostProgress) -> bool) -> Vec<Trace> {
    assemble_inputs(shipped(fragments, edit))
}

pub fn shipped(mut fragments: Vec<Fragment>, edit: impl Fn(&mut HostProgress) -> bool) -> Vec<Input> {
    let until_ns = fragments.iter().map(|fragment| fragment.head().last_ns()).max().unwrap() + 10 * SECOND_NS;
    let mut inputs = Vec::new();
    for now_ns in (START_NS..until_ns).step_by(BATCH_NS as usize) {
        for host in 1..=4 {
            let is_due =
                |it: &mut Fragment| it.head().instance.host() == host_name(host) && it.head().last_ns() < now_ns;
            let (_, mut linked) = batch(host, now_ns, fragments.extract_if(.., is_due).collect());
            if edit(&mut linked.progress) {
                inputs.push((now_ns, linked));
            }
        }
    }
    inputs
}

/// What the host cuts during these seconds is shipped when they are over.
pub fn hold_up(inputs: &mut [Input], host: u8, seconds: std::ops::Range<i64>) {
    let [from_ns, until_ns] = [seconds.start, seconds.end].map(|second| START_NS + second * SECOND_NS);
    let is_held_up = |it: &&mut Input| it.1.progress.host == host_name(host) && it.0 > from_ns;
    inputs.iter_mut().filter(is_held_up).for_each(|it| it.0 = it.0.max(until_ns));
    inputs.sort_by_key(|input| input.0);
}

pub fn assemble_inputs(inputs: Vec<Input>) -> Vec<Trace> {
    let mut cluster = Cluster::new(&[1, 2, 2], 0);
    cluster.start(inputs);
    cluster.finish();
    cluster.sealed.sort_by_key(|trace| trace.root().span.id);
    cluster.sealed
}

/// Each trace's ids, then its reasons.
pub fn outline(traces: &[Trace]) -> Vec<String> {
    let words = |trace: &Trace| {
        let ids = trace.spans.iter().map(|placed| placed.span.id.0.to_string());
        ids.chain(trace.reasons.iter().map(ToString::to_string)).collect::<Vec<_>>().join(" ")
    };
    traces.iter().map(words).collect()
}

pub fn behind_nat([client, server]: [Span; 2]) -> [Span; 2] {
    let front = Endpoint::new(address(200), 80);
    [Span { peer: front, ..client }, Span { peer: Endpoint { port: server.id.0 as u16, ..front }, ..server }]
}

fn with_one_seq(calls: [[Span; 2]; 2]) -> Vec<Fragment> {
    let sides = calls.map(|sides| sides.map(|span| Span { seq: 7, ..span }));
    sides.into_iter().flat_map(|[client, server]| [lone(client), request(server, &[])]).collect()
}

#[test]
fn calls_that_share_a_seq_are_told_apart_by_address_then_time_then_method() {
    let by_address = [call(1, 1, 2, 0, 10), call(2, 3, 4, 0, 10)];
    let by_time = [call(1, 1, 2, 0, 10), call(2, 3, 4, 3000, 3010)].map(behind_nat);
    let by_method = [by_address[0], by_address[1].map(|span| Span { method: "PUT /".into(), ..span })].map(behind_nat);
    for calls in [by_address, by_time, by_method] {
        assert_eq!(outline(&assemble(with_one_seq(calls))), ["2 3", "4 5"]);
    }
}

#[test]
fn a_request_whose_calls_were_given_up_is_not_complete() {
    let mut inputs = shipped([1, 2].map(|number| request(call(number, 250, 1, 0, 10)[1], &[])).into(), |_| true);
    inputs.iter_mut().for_each(|(_, linked)| linked.may_lack_calls = vec![SpanId(5)]);
    assert_eq!(outline(&assemble_inputs(inputs)), ["3", "5 calls_missing:h1"]);
}

#[test]
fn a_request_that_cannot_be_dated_does_not_pass_as_in_time() {
    let mut inputs = shipped(vec![request(call(1, 250, 1, 0, 10)[1], &[])], |_| true);
    inputs.iter_mut().for_each(|(_, linked)| linked.is_undated = true);
    assert_eq!(outline(&assemble_inputs(inputs)), ["3 late"]);
}

#[test]
fn a_backlog_is_dated_by_the_clock_that_timed_it() {
    let ahead = |span: Span| Span {
        start_ns: span.start_ns + 60 * SECOND_NS,
        end_ns: Some(span.last_ns() + 60 * SECOND_NS),
        ..span
    };
    let mut inputs = shipped(vec![request(call(2, 250, 1, 300, 310)[1], &[])], |_| true);
    inputs[0].1.fragments.push(request(ahead(call(1, 250, 1, 0, 10)[1]), &[]));
    inputs[0].1.former_clocks.push(reqpath_records::FormerClock { until_ordinal: 1, offset_ns: 60 * SECOND_NS });
    let starts_ns = Vec::from_iter(assemble_inputs(inputs).iter().map(|trace| trace.root().start_ns - START_NS));
    assert_eq!(starts_ns, [0, 300 * MILLISECOND_NS]);
}

#[test]
fn a_middlebox_that_rewrites_sequence_numbers_is_named_for_as_long_as_it_does() {
    let sides = |number: u32| {
        let [client, server] = call(number, 1, 2, i64::from(number) * 500, i64::from(number) * 500 + 10);
        [lone(client), request(Span { seq: server.seq + 0x5eed_0000, ..server }, &[])]
    };
    let mut fragments: Vec<_> = (1..=120).flat_map(sides).collect();
    fragments.push(lone(call(200, 1, 3, 9000, 9010)[0]));
    let found = outline(&assemble(fragments));
    let reasons: Vec<_> = found.iter().map(|line| line.split_once(' ').expect("it is incomplete").1).collect();
    // Each call has a connection of its own, so a node must wait for one whose two sides both fall to it.
    assert_eq!(reasons[40..240], ["renumbered:h2", "renumbered:h1"].repeat(100));
    assert_eq!(reasons[240], "callee_missing:h3");
}

#[test]
fn calls_to_a_virtual_ip_while_its_agent_restarts_are_not_complete() {
    let pause_ns = START_NS + 10 * SECOND_NS..START_NS + 13 * SECOND_NS;
    let sides = |number: u32| {
        let [client, server] = behind_nat(call(number, 1, 2, i64::from(number) * 20, i64::from(number) * 20 + 5));
        [Some(lone(client)), (!pause_ns.contains(&server.start_ns)).then(|| request(server, &[]))]
    };
    let traces = assemble_edited((1..800).flat_map(sides).flatten().collect(), |progress| {
        let is_restarted = progress.host == host_name(2);
        progress.uncovered.extend(
            (is_restarted && progress.watermark_ns == pause_ns.end)
                .then(|| Uncovered::within(pause_ns.start, pause_ns.end).as_pause()),
        );
        !is_restarted || !(pause_ns.start + 1..pause_ns.end).contains(&progress.watermark_ns)
    });
    let alone = Vec::from_iter(outline(&traces).into_iter().filter(|line| line.ends_with("agent_silent:h2")));
    assert_eq!(alone.len(), 150);
    assert!(traces.iter().all(|trace| trace.is_complete() == (trace.spans.len() == 2)));
}

/// A call's connection, and the host at its end if that has an agent.
pub type Way = (u16, Option<u8>);

/// Host 1 calls a virtual IP every 20 ms for this long.
pub fn through_virtual_ip(seconds: u32, way: impl Fn(u32) -> Way) -> Vec<Fragment> {
    let sides = |number: u32| {
        let ((port, callee), from_ms) = (way(number), i64::from(number) * 20);
        let [client, server] = call(number, 1, callee.unwrap_or(9), from_ms, from_ms + 5);
        let local = Endpoint { port, ..client.local };
        let instance = Instance::new(server.instance.host(), "replicas".into(), "main".into());
        let served = callee.map(|_| request(Span { instance, peer: local, ..server }, &[]));
        [Some(lone(Span { local, peer: Endpoint::new(address(200), 80), ..client })), served]
    };
    (1..50 * seconds).flat_map(sides).flatten().collect()
}

pub fn is_complete(traces: &[Trace], call: u32) -> bool {
    traces.iter().find(|trace| trace.root().span.id == SpanId(2 * u64::from(call))).unwrap().is_complete()
}

#[test]
fn a_late_replica_behind_a_virtual_ip_is_waited_for_though_its_first_connection_comes_late() {
    // The other calls go to a replica with no agent, on one connection or on many, or to that and to a prompt one.
    let others: [fn(u32) -> Way; 2] = [|_| (2, None), |number| (2 + number as u16, (number % 2 == 0).then_some(3))];
    for other in others {
        for late_s in [4, 20] {
            let mut fragments =
                through_virtual_ip(41, |number| if number == 2000 { (1, Some(2)) } else { other(number) });
            let direct = call(5000, 1, 2, 0, 5);
            let instance = Instance::new(host_name(2), "replicas".into(), "main".into());
            fragments.extend([lone(direct[0]), request(Span { instance, ..direct[1] }, &[])]);
            let mut inputs = shipped(fragments, |_| true);
            inputs
                .iter_mut()
                .filter(|it| it.1.progress.host == host_name(2))
                .skip(1)
                .for_each(|it| it.0 += late_s * SECOND_NS);
            inputs.sort_by_key(|input| input.0);
            let found = outline(&assemble_inputs(inputs));
            let expected = if late_s == 4 { "4000 4001" } else { "4000 peer_unproven:h2" };
            assert!(found.contains(&expected.into()), "{:?}", found.iter().find(|line| line.starts_with("4000")));
        }
    }
}

#[test]
fn a_late_host_that_is_put_behind_a_virtual_ip_is_doubted_on_new_connections_whatever_it_ran() {
    // Host 2 is held up from second 20 to 35, and gets call 1100. Connection 2 has always led to a host with no agent.
    for has_other_work in [false, true] {
        let way = |number| if number == 1100 { (1, Some(2)) } else { [(2, None), (3, Some(3))][number as usize % 2] };
        let mut fragments = through_virtual_ip(30, way);
        let [client, server] = call(5000, 3, 2, 0, 5).map(|span| Span { method: "GET /other".into(), ..span });
        fragments.extend([lone(client), request(server, &[])].into_iter().filter(|_| has_other_work));
        let mut inputs = shipped(fragments, |_| true);
        hold_up(&mut inputs, 2, 20..35);
        let warm = outline(&assemble_inputs(inputs)).into_iter().skip(100);
        let marked = warm.filter(|line| line.contains(char::is_alphabetic));
        assert_eq!(Vec::from_iter(marked), ["2200 peer_unproven:h2", "2201 sealed_apart late"]);
    }
}

#[test]
fn an_agent_that_is_installed_behind_a_proven_address_is_waited_for() {
    let fragments = through_virtual_ip(30, |number| (number as u16, (number > 1000).then_some(2)));
    let is_running = |it: &mut HostProgress| it.host != host_name(2) || it.watermark_ns >= START_NS + 20 * SECOND_NS;
    let mut inputs = shipped(fragments, is_running);
    hold_up(&mut inputs, 2, 20..22);
    let traces = assemble_inputs(inputs);
    assert!(traces.iter().all(Trace::is_complete));
    assert_eq!(traces.iter().filter(|trace| trace.spans.len() == 2).count(), 499);
}

#[test]
fn an_address_that_two_running_hosts_claim_is_not_unmonitored() {
    let fragments = vec![lone(call(1, 1, 2, 5000, 5010)[0]), request(call(2, 2, 1, 5000, 5010)[1], &[])];
    let traces = assemble_edited(fragments, |progress| {
        progress.addresses.extend((progress.host == host_name(3)).then(|| address(2)));
        true
    });
    assert_eq!(outline(&traces), ["2 callee_missing", "5 caller_missing"]);
}

#[test]
fn a_first_connection_to_a_replica_whose_agent_restarts_is_not_complete() {
    let pause_ns = START_NS + 20 * SECOND_NS..START_NS + 23 * SECOND_NS;
    let way = |number| if number == 1100 { (1, None) } else { [(2, None), (3, Some(3))][number as usize % 2] };
    let traces = assemble_edited(through_virtual_ip(30, way), |progress| {
        let is_restarted = progress.host == host_name(2);
        progress.uncovered.extend(
            (is_restarted && progress.watermark_ns == pause_ns.end)
                .then(|| Uncovered::within(pause_ns.start, pause_ns.end).as_pause()),
        );
        !is_restarted || !(pause_ns.start + 1..pause_ns.end).contains(&progress.watermark_ns)
    });
    assert_eq!(Vec::from_iter(outline(&traces).into_iter().filter(|it| it.contains(':'))), ["2200 agent_silent:h2"]);
}

#[test]
fn a_callee_waits_for_its_call_only_while_that_is_announced() {
    // Call 1 vanishes after second 3. Call 2 waits for its request, which lasts 30 s.
    let ([vanishing, first], [lasting, second]) = (call(1, 1, 2, 0, 6000), call(2, 1, 2, 0, 6000));
    let long = request(call(3, 250, 1, 0, 30_000)[1], &[lasting]);
    let mut inputs = shipped(vec![request(first, &[]), request(second, &[]), long], |_| true);
    for (now_ns, linked) in inputs.iter_mut().filter(|it| it.1.progress.host == host_name(1)) {
        let is_announced = |&(_, until_s): &(Span, i64)| *now_ns < START_NS + until_s * SECOND_NS;
        let spans = [(Span { end_ns: None, ..vanishing }, 3), (lasting, 30)];
        linked.still_unfinished = spans.into_iter().filter(is_announced).map(|it| it.0).collect();
    }
    let traces = assemble_inputs(inputs);
    assert_eq!(outline(&traces), ["3 caller_missing:h1", "7 4 5"]);
}

#[test]
fn calls_that_met_nobody_while_an_agent_was_down_prove_nothing() {
    // Host 2 is behind the address. Its agent is down for the first 10 s, and then comes back 3 s late.
    let up_ns = START_NS + 10 * SECOND_NS;
    let mut fragments = through_virtual_ip(20, |number| (number as u16, Some(2)));
    fragments.retain(|it| it.head().kind == Kind::Client || it.head().start_ns > up_ns);
    let mut inputs = shipped(fragments, |progress| {
        let is_restarted = progress.host == host_name(2);
        progress.uncovered.extend(
            (is_restarted && progress.watermark_ns == up_ns).then(|| Uncovered::within(START_NS, up_ns).as_pause()),
        );
        !is_restarted || !(START_NS + 1..up_ns).contains(&progress.watermark_ns)
    });
    let is_late = |input: &&mut Input| input.1.progress.host == host_name(2) && input.0 > up_ns;
    inputs.iter_mut().filter(is_late).for_each(|input| input.0 += 3 * SECOND_NS);
    inputs.sort_by_key(|input| input.0);
    let traces = assemble_inputs(inputs);
    assert_eq!(traces.iter().filter(|trace| trace.is_complete() && trace.spans.len() == 2).count(), 499);
}

#[test]
fn a_callee_is_not_left_waiting_when_its_call_is_given_up_just_as_a_view_changes() {
    let sides = |number: u32| {
        let [client, server] = call(number, 1, 2, 5 * i64::from(number), 5 * i64::from(number) + 1);
        [lone(client), request(server, &[])]
    };
    let mut inputs = shipped((0..1000).flat_map(sides).collect(), |_| true);
    inputs.iter_mut().filter(|it| it.1.progress.host == host_name(2)).for_each(|it| it.0 += 10 * SECOND_NS);
    inputs.sort_by_key(|input| input.0);
    let mut cluster = Cluster::new(&[1, 1], 0);
    cluster.message_delay_ns_max = 400 * MILLISECOND_NS;
    cluster.start(inputs);
    for second in [9, 11] {
        cluster.run_until(START_NS + second * SECOND_NS);
        cluster.grow();
    }
    cluster.run_until(START_NS + 40 * SECOND_NS);
    assert_eq!(cluster.sealed.iter().map(|trace| trace.spans.len()).sum::<usize>(), 2000);
}

#[test]
fn a_host_that_is_left_behind_casts_no_doubt_on_calls_that_it_has_no_process_for() {
    // It falls behind in second 10, and the database gets a new connection in second 20.
    for (method, expected) in [("GET /other", "2000"), ("GET /", "2000 peer_unproven:h2")] {
        let mut fragments = through_virtual_ip(21, |number| (u16::from(number == 1000), None));
        let [client, server] = call(5000, 3, 2, 0, 5).map(|span| Span { method: method.into(), ..span });
        fragments.extend([lone(client), request(server, &[])]);
        let behind_ns = START_NS + 10 * SECOND_NS;
        let traces = assemble_edited(fragments, |progress| {
            let is_behind = progress.host == host_name(2) && progress.linked_ns > behind_ns;
            progress.linked_ns -= if is_behind { (progress.linked_ns - behind_ns) * 9 / 10 } else { 0 };
            true
        });
        assert_eq!(outline(&traces)[999], expected);
        let took_ns = traces[999].sealed_ns.unwrap() - traces[999].root().last_ns();
        assert!(!traces[999].is_complete() || took_ns < 4 * SECOND_NS);
    }
}

#[test]
fn calls_that_an_agent_behind_a_virtual_ip_missed_are_not_complete() {
    let missed = 1000..1200;
    let leave_out = |mut fragments: Vec<Fragment>| {
        fragments.retain(|it| it.head().kind == Kind::Client || !missed.contains(&it.head().seq));
        fragments
    };
    // No loss is reported. Either each call has a connection of its own and all joined before, or connections last.
    let ways: [fn(u32) -> Way; 2] =
        [|number| (number as u16, Some(2)), |number| (number as u16 % 2, (number % 2 == 0).then_some(2))];
    for way in ways {
        let traces = assemble(leave_out(through_virtual_ip(30, way)));
        for number in 900..1300 {
            assert_eq!(is_complete(&traces, number), way(number).1.is_none() || !missed.contains(&number), "{number}");
        }
    }
    // Half the calls never join, and only the agent's report tells the others from those.
    let fragments = leave_out(through_virtual_ip(30, |number| (number as u16, (number % 2 == 0).then_some(2))));
    let traces = assemble_edited(fragments, |progress| {
        let is_lossy =
            progress.host == host_name(2) && (20..24).contains(&((progress.watermark_ns - 1 - START_NS) / SECOND_NS));
        progress
            .uncovered
            .extend(is_lossy.then(|| Uncovered::within(progress.watermark_ns - BATCH_NS, progress.watermark_ns)));
        true
    });
    assert!(missed.clone().all(|number| !is_complete(&traces, number)));
    assert!((900..980).chain(1220..1300).all(|number| is_complete(&traces, number)));
}

#[test]
fn a_new_address_is_settled_as_soon_as_every_host_has_reported_past_it() {
    let traces = assemble(vec![lone(call(1, 1, 200, 5000, 5010)[0])]);
    assert!(traces[0].is_complete() && traces[0].root().unobserved_beyond);
    assert!(traces[0].sealed_ns.unwrap() - traces[0].root().last_ns() < 4 * SECOND_NS);
}

#[test]
fn an_ambiguous_join_is_left_open() {
    let traces = assemble(with_one_seq([call(1, 1, 2, 0, 10), call(2, 3, 4, 0, 10)].map(behind_nat)));
    assert_eq!(outline(&traces), ["2 ambiguous_join", "3 ambiguous_join", "4 ambiguous_join", "5 ambiguous_join"]);
}

#[test]
fn drift_on_a_long_call_does_not_split_it() {
    let [client, mut server] = call(1, 1, 2, 0, 900);
    server.end_ns = server.end_ns.map(|end_ns| end_ns + 90_000);
    let traces = assemble(vec![lone(client), request(server, &[])]);
    assert_eq!(outline(&traces), ["2 3"]);
    assert_eq!(traces[0].spans[1].end_ns, traces[0].root().end_ns);
}

#[test]
fn a_cycle_is_cut_and_marked() {
    let [[a_to_b, b], [b_to_a, a]] = [call(1, 1, 2, 0, 10), call(2, 2, 1, 0, 10)];
    let traces = assemble(vec![request(a, &[a_to_b]), request(b, &[b_to_a])]);
    assert_eq!(traces.iter().map(|trace| trace.spans.len()).sum::<usize>(), 4);
    assert!(traces.iter().all(|trace| trace.reasons.contains(&"never_claimed".into())));
}

#[test]
fn a_lossy_batch_marks_only_the_requests_that_lack_a_usual_call() {
    let visit = |number: u32, from_ms, calls: u32| {
        let to_database = |turn| call(10 * number + turn, 1, 200, from_ms, from_ms + 1)[0];
        request(call(10 * number, 250, 1, from_ms, from_ms + 1)[1], &(1..=calls).map(to_database).collect::<Vec<_>>())
    };
    let mut fragments = vec![visit(0, 4900, 1), visit(1, 4910, 2), visit(2, 5100, 1)];
    fragments.extend((10..40).map(|number| visit(number, 100 * i64::from(number), 2)));
    let traces = assemble_with_loss(fragments, START_NS + 5 * SECOND_NS);
    assert_eq!(outline(&traces[..3]), ["1 2 agent_dropped:h1", "21 22 24", "41 42"]);
}

#[test]
fn where_a_lost_call_would_show_only_the_request_that_was_open_then_is_marked() {
    // Every other request makes a call. Request 501 is in a lossy batch with a dozen others, and its call is lost.
    let visit = |number: u32| {
        let from_ms = 20 * i64::from(number);
        let [client, server] = call(2 * number + 1, 1, 2, from_ms + 1, from_ms + 2);
        let (calls, made_one) = ([client], number % 2 == 1);
        let front = request(
            call(2 * number, 250, 1, from_ms, from_ms + 3)[1],
            &calls[..usize::from(made_one && number != 501)],
        );
        [Some(front), made_one.then(|| request(server, &[]))]
    };
    let lossy_ns = START_NS + 10_250 * MILLISECOND_NS;
    let traces = assemble_edited((0..600).flat_map(visit).flatten().collect(), |progress| {
        let is_lossy = progress.host == host_name(1) && progress.watermark_ns == lossy_ns;
        progress.uncovered.extend(is_lossy.then(|| Uncovered::within(lossy_ns - BATCH_NS, lossy_ns)));
        true
    });
    let marked = outline(&traces).into_iter().filter(|line| line.contains(':'));
    assert_eq!(Vec::from_iter(marked), ["2005 agent_dropped:h1", "2007 caller_missing:h1"]);
    // If the callee's host lost data too, any request of then that shows no call may have lost both sides of one.
    let traces = assemble_with_loss((0..600).flat_map(visit).flatten().collect(), lossy_ns);
    let marked = outline(&traces).into_iter().filter(|line| line.contains(':'));
    let mut expected = Vec::from_iter((500..=512).step_by(2).map(|it| format!("{} agent_dropped:h1", 4 * it + 1)));
    expected.splice(1..1, ["2005 agent_dropped:h1", "2007 caller_missing:h1"].map(String::from));
    assert_eq!(Vec::from_iter(marked), expected);
}

#[test]
fn a_request_is_marked_if_both_sides_of_its_call_were_lost() {
    let visit = |number: u32| {
        let (from_ms, is_kept) = (20 * i64::from(number), number != 501);
        let [client, server] = call(2 * number + 1, 1, 2, from_ms + 1, from_ms + 2);
        let front = request(call(2 * number, 250, 1, from_ms, from_ms + 3)[1], &[client][..usize::from(is_kept)]);
        [Some(front), is_kept.then(|| request(server, &[]))]
    };
    let traces = assemble_with_loss((0..600).flat_map(visit).flatten().collect(), START_NS + 10_250 * MILLISECOND_NS);
    assert_eq!(Vec::from_iter(outline(&traces).into_iter().filter(|it| it.contains(':'))), ["2005 agent_dropped:h1"]);
}

#[test]
fn the_first_failure_is_the_first_attempt_of_a_call_that_was_not_handled() {
    // Each call is a method, a start and a status. The request fails at 100 ms, and each call takes 5 ms.
    let blamed = |calls: &[(&str, i64, u16)]| {
        let to_database = |(number, &(method, from_ms, status)): (u32, &(&str, i64, u16))| {
            let client = call(number, 1, 200, from_ms, from_ms + 5)[0];
            Span { method: method.into(), status, error: Some(status != 200), ..client }
        };
        let root = Span { status: 500, error: Some(true), ..call(0, 250, 1, 0, 100)[1] };
        let traces = assemble(vec![request(root, &(1..).zip(calls).map(to_database).collect::<Vec<_>>())]);
        let failure = traces[0].first_failure.unwrap();
        (failure.span, failure.reason.as_str())
    };
    assert_eq!(blamed(&[("a", 10, 200)]), (0, "own_error"));
    assert_eq!(blamed(&[("a", 10, 404), ("b", 20, 200)]), (0, "own_error"));
    assert_eq!(blamed(&[("a", 10, 500), ("a", 20, 200)]), (0, "own_error"));
    assert_eq!(blamed(&[("a", 10, 500), ("b", 20, 503)]), (2, "peer_error"));
    assert_eq!(blamed(&[("a", 10, 404), ("b", 11, 500), ("c", 12, 200)]), (2, "peer_error"));
    assert_eq!(blamed(&[("a", 10, 0), ("a", 20, 500), ("a", 40, 500)]), (1, "timeout"));
    assert_eq!(blamed(&[("a", 10, 500), ("a", 20, 200), ("a", 30, 500), ("a", 40, 500)]), (3, "peer_error"));
    assert_eq!(blamed(&[("a", 10, 500), ("undo", 20, 200)]), (1, "peer_error"));
}

/// The request of a user whose address is new, at a time when the service is known to face the outside.
fn after_warm_up(mut fragments: Vec<Fragment>) -> Trace {
    fragments.extend((0..100).map(|user| request(call(100_000 + user, 100 + user as u8, 1, 0, 1)[1], &[])));
    assemble(fragments).remove(0)
}

#[test]
fn a_trace_200_deep_is_complete_in_time() {
    let host = |level: u32| 1 + (level % 4) as u8;
    let calls: Vec<_> = (0..200)
        .map(|level| call(level, if level == 0 { 250 } else { host(level - 1) }, host(level), 20_000, 20_100))
        .collect();
    let below = calls.iter().skip(1).map(|sides| &sides[..1]).chain([&[][..]]);
    let trace = after_warm_up(calls.iter().zip(below).map(|(sides, below)| request(sides[1], below)).collect());
    assert_eq!((trace.spans.len(), trace.reasons), (399, vec![]));
}

#[test]
fn a_trace_of_40_000_spans_names_its_deep_failure() {
    let fail = |span: Span, status| Span { status, error: Some(true), ..span };
    let mut calls: Vec<_> = (1..=20_000)
        .map(|number| call(number, 1, 2, 20_000 + i64::from(number) / 100, 20_001 + i64::from(number) / 100))
        .collect();
    calls[3] = calls[3].map(|span| fail(span, 404));
    calls[19_999] = calls[19_999].map(|span| fail(span, 500));
    let mut fragments: Vec<_> = calls.iter().map(|sides| request(sides[1], &[])).collect();
    let clients: Vec<_> = calls.iter().map(|sides| sides[0]).collect();
    fragments.push(request(fail(call(0, 250, 1, 20_000, 20_300)[1], 500), &clients));
    let trace = after_warm_up(fragments);
    let failure = trace.first_failure.unwrap();
    assert_eq!((trace.spans.len(), trace.is_complete()), (40_001, true));
    assert_eq!((trace.spans[failure.span as usize].span.id, failure.confidence), (calls[19_999][1].id, 0.5));
    assert!(trace.sealed_ns.unwrap() - trace.root().last_ns() < 3 * SECOND_NS);
}

#[test]
fn slight_doubts_beside_the_worst_count_for_less_and_still_count() {
    let of_both = |confidence| {
        let confidence = Rating::new(DoubtCause::Timing, confidence);
        let ([_, front], [to_back, back]) = (call(1, 250, 1, 0, 10), call(2, 1, 2, 1, 9));
        let front = Fragment::Request { request: front, calls: vec![inferred(to_back)], confidence };
        assemble(vec![front, Fragment::Request { request: back, calls: Vec::new(), confidence }])[0].confidence.unwrap()
    };
    assert!((0.975..0.979).contains(&of_both(0.98)) && (0.993..0.9935).contains(&of_both(0.994)));
    assert!((0.674..0.676).contains(&of_both(0.75)));
}

#[test]
fn an_unproven_lone_call_is_a_complete_trace_that_is_not_sure_and_has_no_link() {
    let [call, request] = call(2, 1, 2, 1, 9);
    let lone = Fragment::Lone { call, why: Parentless::Unproven };
    let traces = assemble(vec![lone, Fragment::Request { request, calls: Vec::new(), confidence: Rating::CERTAIN }]);
    assert!(traces[0].reasons.is_empty() && (0.6..0.8).contains(&traces[0].confidence.unwrap()));
    assert_eq!(traces[0].doubt, Some(DoubtCause::UnprovenBackground));
    assert!(traces[0].spans.iter().all(|placed| placed.inference.is_none()));
}

#[test]
fn background_work_is_certain_only_in_a_service_that_gets_no_requests() {
    let [_, request] = call(1, 250, 1, 0, 10);
    let job = lone(call(2, 1, 200, 20, 30)[0]);
    let request = Fragment::Request { request, calls: Vec::new(), confidence: Rating::CERTAIN };
    let confidence = |fragments| assemble(fragments).last().and_then(|trace| trace.confidence);
    assert_eq!([confidence(vec![job.clone()]), confidence(vec![request, job])], [Some(1.0), Some(0.99)]);
}

#[test]
fn a_trace_is_as_sure_as_all_its_requests_together_and_names_the_worst_doubt() {
    let ([_, front], [to_back, back]) = (call(1, 250, 1, 0, 10), call(2, 1, 2, 1, 9));
    let traces = assemble(vec![
        Fragment::Request {
            request: front,
            calls: vec![inferred(to_back)],
            confidence: Rating::new(DoubtCause::LateCalls, 0.25),
        },
        Fragment::Request { request: back, calls: Vec::new(), confidence: Rating::new(DoubtCause::Timing, 0.5) },
    ]);
    assert_eq!((outline(&traces), traces[0].confidence), (vec!["3 4 5".into()], Some(0.125)));
    assert_eq!(traces[0].doubt, Some(DoubtCause::LateCalls));
    assert!(traces[0].spans.iter().all(|placed| placed.inference.is_some() == (placed.span.kind == Kind::Client)));
}

#[test]
fn a_call_without_a_parent_says_why() {
    let to_database = |number| call(number, 1, 200, 0, 10)[0];
    let traces = assemble(vec![
        lone(to_database(1)),
        Fragment::Lone { call: to_database(2), why: Parentless::NotFound },
        Fragment::Lone { call: to_database(3), why: Parentless::NotRecorded },
        Fragment::Unmatched { span: to_database(4) },
        Fragment::Unmatched { span: call(5, 250, 1, 0, 10)[1] },
    ]);
    let expected = ["2", "4 parent_not_found:h1", "6 parent_missing:h1", "8 matcher_failed:h1", "11 matcher_failed:h1"];
    assert_eq!(outline(&traces), expected);
    assert_eq!(Vec::from_iter(traces.iter().filter_map(|trace| trace.confidence)), [1.0, 0.0, 0.0, 0.0, 0.0]);
}

#[test]
fn a_slow_connect_that_succeeds_lacks_no_callee() {
    for way in [|sides| sides, behind_nat] as [fn([Span; 2]) -> [Span; 2]; 2] {
        let sides = |number: u32| {
            let [client, server] = way(call(number, 1, 2, 20 * i64::from(number), 20 * i64::from(number) + 5));
            match number {
                500..600 => vec![lone(Span { method: "connect".into(), status: 0, ..client })],
                700 => vec![lone(client)],
                _ => vec![lone(client), request(server, &[])],
            }
        };
        let mut traces = assemble((1..800).flat_map(sides).collect());
        traces.retain(|trace| !trace.is_complete() || trace.root().unobserved_beyond);
        assert_eq!(Vec::from_iter(traces.iter().map(|trace| trace.root().span.seq)), [700], "only this one was lost");
    }
}
