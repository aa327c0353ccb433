use reqpath_probe::{Action, Event, gone};
use reqpath_records::{Instance, Kind, MILLISECOND_NS, SECOND_NS, Unproven};

use super::*;
use crate::identity::{End, Pair, Queue};
use crate::observed::SocketId;
use crate::unsent::Attempt;

/// A socket to this port is found closed with bytes in it, and one to the next open.
const CLOSED_PORT: u16 = 8000;

/// Every client is this host's, and its socket has gone.
struct Clients;

impl Identity for Clients {
    fn owners(&mut self, _: End, _: End, _: bool) -> Owners {
        Owners { client: Some(Instance::named("host", "shop", "shop-1")), ..Owners::default() }
    }

    fn is_dialling(&mut self, _: Pair) -> Option<bool> {
        Some(false)
    }

    fn queue(&mut self, pair: Pair) -> Option<Queue> {
        let is_held = [false, true].get(usize::from(pair.server.port.wrapping_sub(CLOSED_PORT)));
        is_held.map(|&is_held| Queue { bytes: 9000, is_held, is_stalled: true })
    }
}

/// Of one attempt whose SYN left from this address just before its neighbour was lost.
fn spans_of_attempt(source: [u8; 4]) -> usize {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    let (client, server) = (Endpoint::new([10, 0, 0, 1].into(), 40_000), Endpoint::new([10, 0, 0, 9].into(), 80));
    let attempt = Attempt { client, server, inode: 1, since_ns: SECOND_NS };
    tracker.handle_segment(&Segment { source: Endpoint::new(source.into(), 40_000), seq: 7, ..attempt.syn() });
    tracker.see_unsent(&attempt, SECOND_NS);
    (2..200).map(|second| tracker.cut(second * SECOND_NS).batch.spans.len()).sum()
}

/// As the copy of a container's call that leaves under its host's address.
#[test]
fn a_copy_that_speaks_for_nobody_does_not_outlive_its_connection() {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    for (interface, address) in [(1, [172, 17, 0, 2]), (2, [10, 0, 0, 1])] {
        let (client, server) = (Endpoint::new(address.into(), 40_000), Endpoint::new([10, 0, 0, 9].into(), 80));
        let syn = Segment { interface, ..Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn() };
        tracker.handle_segment(&syn);
    }
    for [first, second] in Vec::from_iter(tracker.connections.keys().copied()) {
        let (client, server) = if first.port == 80 { (second, first) } else { (first, second) };
        let syn = Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn();
        let back = Segment { source: server, destination: client, seq: 50, ack: Some(2), ..syn };
        tracker.handle_segment(&back);
        tracker.handle_segment(&Segment { seq: 2, ack: Some(51), syn: false, fin: true, payload: b"hi", ..syn });
        tracker.handle_segment(&Segment { seq: 51, ack: Some(5), syn: false, fin: true, ..back });
    }
    tracker.cut(5 * SECOND_NS);
    assert_eq!(tracker.connections.len(), 0);
}

#[test]
fn a_host_that_only_forwards_has_no_span_for_a_pools_call_after_the_servers_close() {
    /// Only its own address has an owner.
    struct Servers;
    impl Identity for Servers {
        fn owners(&mut self, client: End, server: End, _: bool) -> Owners {
            let own = |end: Endpoint| (end.octets[15] == 1).then(|| Instance::named("host", "unknown", "unknown"));
            Owners { client: own(client.pair.client), server: own(server.pair.server), ..Owners::default() }
        }
    }
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Servers, Names::new(&options.rules.routes()), 0);
    let syns = [(1, "10.0.0.9:40000", "10.0.0.1:80"), (2, "172.17.0.1:40000", "172.17.0.2:80")].map(
        |(interface, client, server)| {
            let (client, server) = (client.parse().unwrap(), server.parse().unwrap());
            Segment { interface, ..Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn() }
        },
    );
    syns.iter().for_each(|syn| tracker.handle_segment(syn));
    for syn in syns.iter().rev() {
        let back = Segment { source: syn.destination, destination: syn.source, seq: 50, ack: Some(2), ..*syn };
        tracker.handle_segment(&back);
        tracker.handle_segment(&Segment { seq: 51, syn: false, fin: true, ..back });
    }
    tracker.cut(5 * SECOND_NS);
    let later = |syn: &Segment<'static>| Segment { syn: false, time_ns: 6 * SECOND_NS, ..*syn };
    for syn in &syns {
        tracker.handle_segment(&Segment { seq: 2, ack: Some(52), payload: b"GET / HTTP/1.1\r\n\r\n", ..later(syn) });
    }
    for syn in syns.iter().rev() {
        let (source, destination) = (syn.destination, syn.source);
        tracker.handle_segment(&Segment { source, destination, seq: 52, reset: true, ..later(syn) });
    }
    assert_eq!(tracker.finish(7 * SECOND_NS).batch.spans, []);
}

#[test]
fn an_attempt_behind_a_silent_gateway_is_counted_once_unless_its_syn_shows() {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    let server = Endpoint::new([10, 9, 0, 9].into(), 80);
    let attempts = [40_000, 40_001, 40_002].map(|port| Attempt {
        client: Endpoint::new([10, 0, 0, 1].into(), port),
        server,
        inode: port.into(),
        since_ns: SECOND_NS,
    });
    attempts.iter().chain(&attempts).for_each(|attempt| tracker.see_stranded(attempt));
    // The server is a virtual IP.
    tracker.claim_unsent(&Segment { destination: Endpoint::new([10, 9, 1, 1].into(), 80), ..attempts[0].syn() });
    let reports = Vec::from_iter((2..30).map(|second| tracker.cut(second * SECOND_NS)));
    assert!(reports.iter().all(|report| report.batch.spans.is_empty()));
    assert_eq!(reports.iter().flat_map(|it| it.unseen.get("attempts_behind_silent_gateway")).sum::<u64>(), 2);
}

#[test]
fn an_attempt_that_shows_on_the_wire_and_in_its_socket_has_one_span() {
    assert_eq!(spans_of_attempt([10, 0, 0, 1]), 1);
}

#[test]
fn a_span_from_before_its_container_was_watched_may_lack_calls() {
    let losses = |watched_ns| {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let ends: [Endpoint; 2] = ["10.0.0.1:40000", "10.0.0.9:80"].map(|end| end.parse().unwrap());
        tracker.observer.get_or_insert_default().watched_since_ns.insert(ends[0].ip(), watched_ns);
        let payload = b"GET / HTTP/1.1\r\n\r\n";
        tracker.handle_segment(&Segment { payload, ack: Some(1), ..Segment::of_socket(ends, 1, 2 * SECOND_NS) });
        let losses = tracker.finish(4 * SECOND_NS).batch.coverage.unwrap().losses;
        Vec::from_iter(losses.iter().map(|loss| (loss.from_ns, loss.until_ns)))
    };
    assert_eq!(losses(3 * SECOND_NS), [(2 * SECOND_NS, 3 * SECOND_NS)]);
    assert_eq!(losses(SECOND_NS), []);
}

#[test]
fn so_has_one_behind_its_hosts_source_nat() {
    assert_eq!(spans_of_attempt([10, 0, 0, 2]), 1);
}

#[test]
fn copies_of_a_machine_share_the_ids_of_their_earlier_calls_alone() {
    let options = Options::new("host".into());
    let [one, other] = [SECOND_NS, SECOND_NS + 1].map(|answered_ns| {
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        for port in [40_000, 40_001] {
            let (client, server) = (Endpoint::new([10, 0, 0, 1].into(), port), Endpoint::new([10, 0, 0, 9].into(), 80));
            let syn = Attempt { client, server, inode: 1, since_ns: SECOND_NS }.syn();
            tracker.handle_segment(&syn);
            tracker.handle_segment(&Segment { source: server, destination: client, seq: 50, ack: Some(2), ..syn });
            tracker.handle_segment(&Segment {
                seq: 2,
                ack: Some(51),
                syn: false,
                payload: b"GET / HTTP/1.1\r\n\r\n",
                ..syn
            });
            tracker.draw_new_ids(answered_ns);
        }
        let mut spans = tracker.finish(2 * SECOND_NS).batch.spans;
        spans.sort_by_key(|span| span.local.port);
        Vec::from_iter(spans.iter().map(|span| span.id))
    });
    assert!(one.len() == 2 && one[0] == other[0] && one[1] != other[1], "{one:?} {other:?}");
}

#[test]
fn a_cut_write_is_a_loss_unless_a_known_body_covers_the_cut() {
    let losses = |payload: &[u8]| {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let ends = ["127.254.0.1:40000", "127.255.0.1:33000"].map(|end| end.parse().unwrap());
        tracker.handle_written(&Segment {
            payload,
            missing: 902,
            ack: Some(1),
            ..Segment::of_socket(ends, 1, SECOND_NS)
        });
        tracker.cut(2 * SECOND_NS).batch.coverage.unwrap().losses.len()
    };
    assert_eq!(losses(b"*2\r\n$3\r\nGET\r\n$1\r\na\r\n"), 1);
    assert_eq!(losses(b"*3\r\n$3\r\nSET\r\n$1\r\na\r\n$900\r\n"), 0);
}

/// The status and the milliseconds of a call on a hidden socket. Its client closes after 1 ms, having read this many
/// bytes. The server's answer and close are reported after 300 ms.
fn hasty_call([by_client, by_server]: [u64; 2], read_bytes: usize, answer: &[u8]) -> (u16, i64) {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    let mut report = |action, ms, event: Event, payload: &[u8]| {
        let event = Event { action, time_ns: SECOND_NS + ms * MILLISECOND_NS, len: payload.len() as u32, ..event };
        tracker.observer.get_or_insert_default().handle(&event, payload);
        tracker.follow_signals(event.time_ns);
    };
    let request = b"GET / HTTP/1.1\r\n\r\n";
    let client = Event { socket: 1, ports: [40_000, 80], is_hidden: true, ..Event::default() };
    let (server, asked) = (Event { socket: 2, ports: [80, 40_000], ..client }, request.len() as u32);
    report(Action::Connect, 0, Event { seq: u32::MAX, ..client }, b"");
    report(Action::Write, 0, client, request);
    report(Action::Payload, 0, client, request);
    report(Action::Read, 0, server, request);
    report(Action::Close, 1, Event { seq: asked, ack: read_bytes as u32, parent: by_client, ..client }, b"");
    report(Action::Payload, 300, Event { ack: asked, ..server }, answer);
    report(Action::Close, 300, Event { seq: answer.len() as u32, ack: asked, parent: by_server, ..server }, b"");
    let [span] = tracker.finish(3 * SECOND_NS).batch.spans[..] else { panic!("not one span") };
    (span.status, (span.end_ns.unwrap() - span.start_ns) / MILLISECOND_NS)
}

#[test]
fn a_server_has_not_dropped_the_call_of_a_client_that_had_gone() {
    assert_eq!(hasty_call([gone::OWN, gone::OWN | gone::PEER], 0, b""), (0, 1));
    assert_eq!(hasty_call([0, gone::PEER], 0, b""), (0, 300));
    assert_eq!(hasty_call([0, gone::OWN], 0, b""), (Breakdown::Closed.status(), 300));
}

#[test]
fn a_client_whose_close_is_reported_before_the_answer_that_it_read_has_not_given_up() {
    let answer = b"HTTP/1.1 204 No Content\r\n\r\n";
    assert_eq!(hasty_call([gone::OWN, gone::OWN | gone::PEER], answer.len(), answer).0, 204);
}

#[test]
fn a_request_that_a_probe_knows_only_by_its_length_has_the_outcome_of_its_answer() {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    let answer: &[u8] = b"HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n";
    let client = Event { socket: 1, ports: [40_000, 80], len: 90, is_hidden: true, ..Event::default() };
    let server = Event { socket: 2, ports: [80, 40_000], ..client };
    let mut spans = Vec::new();
    for (action, ms, event, payload) in [
        (Action::Connect, 0, Event { seq: u32::MAX, len: 0, ..client }, &[][..]),
        (Action::Write, 0, client, &[]),
        (Action::Splice, 0, client, &[]),
        (Action::Read, 400, server, &[]),
        (Action::Payload, 700, Event { ack: 90, len: answer.len() as u32, ..server }, answer),
    ] {
        let time_ns = SECOND_NS + ms * MILLISECOND_NS;
        tracker.observer.get_or_insert_default().handle(&Event { action, time_ns, ..event }, payload);
        spans.extend(tracker.cut(time_ns).batch.spans);
    }
    spans.extend(tracker.finish(3 * SECOND_NS).batch.spans);
    let calls = spans.iter().map(|it| (it.method.as_str(), it.status, it.req_bytes, it.last_ns() - it.start_ns));
    assert_eq!(Vec::from_iter(calls), [("unknown", 500, 90, 700 * MILLISECOND_NS)]);
}

#[test]
fn such_a_request_is_a_counted_loss_if_no_answer_comes() {
    let preface: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    for earlier in [&b""[..], preface, b"GET / HTTP/1.1\r\n\r\n"] {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let (client, seq) =
            (Event { socket: 1, ports: [40_000, 80], is_hidden: true, ..Event::default() }, earlier.len() as u32);
        let events = [
            (Action::Connect, Event { seq: u32::MAX, ..client }, &[][..]),
            (Action::Payload, Event { len: seq, ..client }, earlier),
            (Action::Write, Event { seq, len: 90, ..client }, &[]),
            (Action::Splice, Event { seq, len: 90, ..client }, &[]),
        ];
        for (action, event, payload) in events.into_iter().filter(|it| it.0 != Action::Payload || seq > 0) {
            tracker.observer.get_or_insert_default().handle(&Event { action, time_ns: SECOND_NS, ..event }, payload);
        }
        let report = tracker.cut(2 * SECOND_NS);
        assert_eq!(
            (report.batch.coverage.unwrap().losses.len(), report.unseen.get("unparsed_bytes")),
            (1, Some(&90)),
            "{seq}"
        );
    }
}

#[test]
fn an_upload_whose_socket_is_first_found_closed_ends_with_no_outcome() {
    let upload = [&b"POST / HTTP/1.1\r\nContent-Length: 20000\r\n\r\n"[..], &[0; 20_000]].concat();
    for (port, spans) in [(CLOSED_PORT, 1), (CLOSED_PORT + 1, 0)] {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let sent =
            Segment::of_socket([40_000, port].map(|port| Endpoint::new([10, 0, 0, 1].into(), port)), 1, SECOND_NS);
        tracker.handle_segment(&Segment { payload: &upload, ack: Some(1), ..sent });
        let ended = Vec::from_iter(tracker.cut(3 * SECOND_NS).batch.spans.iter().map(|span| (span.end_ns, span.error)));
        assert_eq!(ended, vec![(Some(SECOND_NS), None); spans]);
    }
}

/// The status and failure of a call that its server answers so and closes after 50 ms. Its client may half-close first.
fn answered_call(half_close_ms: Option<i64>, payload: &[u8], missing: u32) -> (u16, Option<bool>) {
    let span = answered_span(half_close_ms, payload, missing);
    (span.status, span.error)
}

fn answered_span(half_close_ms: Option<i64>, payload: &[u8], missing: u32) -> Span {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    let [client, server] = ["127.0.0.1:40000", "127.0.0.1:80"].map(|end| end.parse().unwrap());
    let sent = |ends, seq, ack, ms| Segment {
        ack: Some(ack),
        ..Segment::of_socket(ends, seq, SECOND_NS + ms * MILLISECOND_NS)
    };
    let request = Segment { payload: b"GET / HTTP/1.1\r\n\r\n", ..sent([client, server], 0, 0, 0) };
    let half_close =
        half_close_ms.map(|ms| Segment { fin: true, ..sent([client, server], request.wire_bytes(), 0, ms) });
    let answer = Segment { payload, missing, fin: true, ..sent([server, client], 0, request.wire_bytes(), 50) };
    [Some(request), half_close, Some(answer)].iter().flatten().for_each(|segment| tracker.handle_written(segment));
    let [span] = tracker.finish(3 * SECOND_NS).batch.spans[..] else { panic!("not one span") };
    span
}

#[test]
fn a_close_that_may_be_a_half_close_is_an_unproven_failure() {
    for (half_close_ms, answer) in [(10, NO_CONTENT), (1, b"")] {
        let span = answered_span(Some(half_close_ms), answer, 0);
        assert!(span.failed() && span.facts.unproven.intersects(Unproven::OUTCOME), "{span:?}");
    }
    assert_eq!(answered_span(None, b"", 0).facts.unproven, Unproven::NONE);
    assert_eq!(answered_span(Some(1), NO_CONTENT, 0).facts.unproven.without(Unproven::PAIRING), Unproven::NONE);
}

#[test]
fn a_probe_tells_a_timeout_from_a_half_close_however_long_the_pause() {
    for (is_unix, flags, is_proven) in
        [(true, gone::OWN, true), (true, 0, false), (false, 0, true), (false, gone::ONLY_SHUT, false)]
    {
        for closed_ms in [20, 2000] {
            let options = Options::new("host".into());
            let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
            let request: &[u8] = b"GET / HTTP/1.1\r\n\r\n";
            let client = Event { socket: 1, ports: [40_000, 80], is_hidden: true, is_unix, ..Event::default() };
            for (action, ms, event, payload) in [
                (Action::Connect, 0, Event { seq: u32::MAX, ..client }, &[][..]),
                (Action::Payload, 0, client, request),
                (Action::Close, closed_ms, Event { seq: request.len() as u32, parent: flags, ..client }, &[]),
            ] {
                let time_ns = SECOND_NS + ms * MILLISECOND_NS;
                let event = Event { action, time_ns, len: payload.len() as u32, ..event };
                tracker.observer.get_or_insert_default().handle(&event, payload);
            }
            let [span] = tracker.finish(9 * SECOND_NS).batch.spans[..] else { panic!("not one span") };
            assert_eq!((span.failed(), span.facts.unproven.is_empty()), (true, is_proven), "{is_unix} {flags}");
        }
    }
}

#[test]
fn so_does_a_look_at_the_socket() {
    for (port, closed_ms, is_proven) in [(CLOSED_PORT, 20, true), (CLOSED_PORT + 1, 2000, false)] {
        let options = Options::new("host".into());
        let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
        let ends = [40_000, port].map(|port| Endpoint::new([10, 0, 0, 1].into(), port));
        let sent = |seq, ms| Segment {
            ack: Some(1),
            window: Some(1000),
            ..Segment::of_socket(ends, seq, ms * MILLISECOND_NS)
        };
        let request = Segment { payload: b"*1\r\n$4\r\nPING\r\n", ..sent(0, 0) };
        tracker.handle_segment(&request);
        tracker.handle_segment(&Segment { fin: true, ..sent(request.wire_bytes(), closed_ms) });
        let [span] = tracker.finish(9 * SECOND_NS).batch.spans[..] else { panic!("not one span") };
        assert_eq!((span.failed(), span.facts.unproven.is_empty()), (true, is_proven));
    }
}

#[test]
fn a_close_behind_an_unread_request_is_an_unproven_failure() {
    /// Its socket is found open once, and then closed.
    struct Closing(u32);
    impl Identity for Closing {
        fn owners(&mut self, client: End, server: End, opened: bool) -> Owners {
            Clients.owners(client, server, opened)
        }

        fn queue(&mut self, _: Pair) -> Option<Queue> {
            self.0 += 1;
            Some(Queue { bytes: 9000, is_held: self.0 == 1, is_stalled: true })
        }
    }
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Closing(0), Names::new(&options.rules.routes()), 0);
    let upload = [&b"POST / HTTP/1.1\r\nContent-Length: 29000\r\n\r\n"[..], &[0; 20_000]].concat();
    let sent = Segment::of_socket(["10.0.0.1:40000", "10.0.0.9:80"].map(|end| end.parse().unwrap()), 1, SECOND_NS);
    tracker.handle_segment(&Segment { payload: &upload, ack: Some(1), ..sent });
    let spans = Vec::from_iter((2..5).flat_map(|second| tracker.cut(second * SECOND_NS).batch.spans));
    assert_eq!(Vec::from_iter(spans.iter().map(|it| (it.failed(), it.facts.unproven))), [(true, Unproven::OUTCOME)]);
}

#[test]
#[should_panic(expected = "it has not given up")]
fn known_issue_a_client_that_half_closes_after_a_pause_fails() {
    let answer = b"HTTP/1.1 204 No Content\r\n\r\n";
    assert_eq!(answered_call(Some(1), answer, 0), (204, Some(false)));
    assert_eq!(answered_call(Some(10), answer, 0), (204, Some(false)), "it has not given up");
}

#[test]
#[should_panic(expected = "the server dropped it")]
fn known_issue_a_server_that_drops_a_call_soon_after_a_half_close_is_excused() {
    assert_eq!(answered_call(None, b"", 0).0, Breakdown::Closed.status());
    assert_eq!(answered_call(Some(1), b"", 0).0, Breakdown::Closed.status(), "the server dropped it");
}

#[test]
#[should_panic(expected = "its answer was whole")]
fn known_issue_a_chunked_answer_whose_write_is_cut_has_no_outcome() {
    let answer = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n1\r\nb\r\n0\r\n\r\n";
    assert_eq!(answered_call(None, answer, 0), (200, Some(false)));
    assert_eq!(answered_call(None, &answer[..answer.len() - 11], 11), (200, Some(false)), "its answer was whole");
}

const NO_CONTENT: &[u8] = b"HTTP/1.1 204 No Content\r\n\r\n";

/// After one call, from socket 1 to socket 2, which got this answer.
fn after_a_failed_write(answer: &[u8], socket: SocketId) -> Report {
    let options = Options::new("host".into());
    let mut tracker = Tracker::new(&options, Clients, Names::new(&options.rules.routes()), 0);
    let request: &[u8] = b"GET / HTTP/1.1\r\n\r\n";
    let client = Event { socket: 1, ports: [40_000, 80], is_hidden: true, ..Event::default() };
    let server = Event { socket: 2, ports: [80, 40_000], ..client };
    let events = [
        (Action::Connect, 0, Event { seq: u32::MAX, ..client }, &[][..]),
        (Action::Write, 0, client, request),
        (Action::Payload, 0, client, request),
        (Action::Read, 0, server, request),
        (Action::Payload, 5, Event { ack: request.len() as u32, ..server }, answer),
        (Action::Fail, 900, Event { socket, ..Event::default() }, &[]),
    ];
    for (action, ms, event, payload) in events {
        let event = Event { action, time_ns: SECOND_NS + ms * MILLISECOND_NS, len: payload.len() as u32, ..event };
        tracker.observer.get_or_insert_default().handle(&event, payload);
    }
    tracker.cut(2 * SECOND_NS)
}

#[test]
fn a_write_that_fails_on_an_idle_clients_socket_is_a_counted_loss() {
    let losses = |answer: &[u8], socket| {
        let report = after_a_failed_write(answer, socket);
        let losses = report.batch.coverage.unwrap().losses;
        assert_eq!(report.unseen.get("writes_to_closed_connections").copied().unwrap_or(0), losses.len() as u64);
        Vec::from_iter(losses.iter().map(|loss| (loss.from_ns / MILLISECOND_NS, loss.instance.is_some())))
    };
    assert_eq!(losses(NO_CONTENT, 1), [(1900, true)]);
    assert_eq!(losses(NO_CONTENT, 2), [], "a server has lost its client");
    assert_eq!(losses(&NO_CONTENT[..20], 1), [], "the open call stands for it");
}

#[test]
#[should_panic(expected = "no span failed")]
fn known_issue_a_call_whose_write_fails_has_a_span() {
    assert!(after_a_failed_write(NO_CONTENT, 1).batch.spans.iter().any(Span::failed), "no span failed");
}

#[test]
fn an_old_connection_to_a_high_port_is_read_as_its_socket_says() {
    struct Pool(Endpoint);
    impl Identity for Pool {
        fn owners(&mut self, client: End, _: End, _: bool) -> Owners {
            let own = Some(Instance::named("host", "shop", "shop-1"));
            match client.pair.client == self.0 {
                true => Owners { client: own, ..Owners::default() },
                false => Owners { server: own, ..Owners::default() },
            }
        }

        fn role(&mut self, [own, _]: [Endpoint; 2]) -> Option<Kind> {
            (own == self.0).then_some(Kind::Client)
        }
    }
    let (client, server) = ("10.0.0.1:33000".parse().unwrap(), "10.0.0.9:50000".parse().unwrap());
    for (request, answer) in
        [(&b"*2\r\n$3\r\nGET\r\n$1\r\na\r\n"[..], &b"$-1\r\n"[..]), (b"quote 7 kg\n", b"price 12\n")]
    {
        let mut tracker = Tracker::new(&Options::new("host".into()), Pool(client), Names::default(), 0);
        let like = Segment { syn: false, ..Attempt { client, server, inode: 1, since_ns: 0 }.syn() };
        for turn in 0..10 {
            let [seq, ack] = [request, answer].map(|it| 1000 + turn * it.len() as u32);
            let time_ns = (i64::from(turn) + 2) * SECOND_NS;
            tracker.handle_segment(&Segment { seq, ack: Some(ack), payload: request, time_ns, ..like });
            let (seq, ack, time_ns) = (ack, Some(seq + request.len() as u32), time_ns + SECOND_NS / 200);
            let (source, destination) = (server, client);
            tracker.handle_segment(&Segment { source, destination, seq, ack, payload: answer, time_ns, ..like });
        }
        let spans = tracker.cut(20 * SECOND_NS).batch.spans;
        assert!(spans.len() == 10 && spans.iter().all(|it| it.kind == Kind::Client), "{spans:?}");
        // An unknown protocol's first turn gives a mark.
        assert!(spans.iter().all(|it| it.is_blind_mark() || it.last_ns() - it.start_ns == SECOND_NS / 200));
    }
}
