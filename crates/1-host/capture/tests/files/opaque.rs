use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_capture::Options;
use reqpath_records::{Kind, MILLISECOND_NS, Span, Unproven};

use crate::recording::{CLIENT, Connection, Flag, Found, OK, Recording, SERVER, get};

pub fn record(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind, 3, 3], &(body.len() as u16).to_be_bytes()[..], body].concat()
}

pub fn data(bytes: usize) -> Vec<u8> {
    record(23, &vec![0xaa; bytes])
}

fn counted(length_bytes: usize, body: &[u8]) -> Vec<u8> {
    [&body.len().to_be_bytes()[size_of::<usize>() - length_bytes..], body].concat()
}

/// The extension that offers or chooses protocols.
fn alpn(names: &[&str]) -> Vec<u8> {
    let list: Vec<u8> = names.iter().flat_map(|name| counted(1, name.as_bytes())).collect();
    [&[0, 16], &counted(2, &counted(2, &list))[..]].concat()
}

const BOTH: &[&str] = &["h2", "http/1.1"];

pub fn hello(kind: u8, suites: &[u8], extensions: &[u8]) -> Vec<u8> {
    let body = [&[3; 34], &counted(1, &[7; 32])[..], suites, &counted(2, extensions)].concat();
    record(22, &[&[kind], &counted(3, &body)[..]].concat())
}

pub fn hellos(offer: &[&str], answer: &[u8]) -> Recording {
    let mut recording = Recording::connected();
    recording.ask(hello(1, b"\0\x02\x13\x02\x01\0", &alpn(offer))).answer(hello(2, b"\x13\x02\0", answer));
    recording
}

/// Up to the client's Finished, with the sizes of that and of the server's first hidden record.
fn tls13_sized(offer: &[&str], first_bytes: usize, finished_bytes: usize) -> Recording {
    let mut recording = hellos(offer, b"\0\x2b\0\x02\x03\x04");
    recording.answer([record(20, &[1]), data(first_bytes), data(69)].concat());
    recording.ask([record(20, &[1]), data(finished_bytes)].concat());
    recording
}

pub fn tls13(offer: &[&str]) -> Recording {
    tls13_sized(offer, 900, 69)
}

fn tls12(choice: &str) -> Recording {
    let mut recording = hellos(BOTH, &alpn(&[choice]));
    recording.ask([record(22, &[16; 37]), record(20, &[1]), record(22, &[0; 40])].concat());
    recording.answer([record(20, &[1]), record(22, &[0; 40])].concat());
    recording
}

fn assert_multiplexed(recording: &mut Recording) {
    let found = recording.read();
    assert_eq!((found.calls(), found.unseen("multiplexed_connections")), (vec![], 1));
}

#[test]
fn an_unreadable_connection_is_marked_at_both_ends_once_a_second_while_it_is_used() {
    let mut recording = tls12("h2");
    let ping = || record(23, &[0; 17 + 24]);
    (0..25).for_each(|_| _ = recording.ask(data(100)).answer(ping()).wait_ms(40).answer(data(300)).wait_ms(57));
    (0..25).for_each(|_| _ = recording.answer(data(300)).wait_ms(99));
    let found = recording.read();
    let marks = |kind| found.select(|span| span.is_blind_mark() && span.kind == kind).len();
    assert_eq!(([Kind::Client, Kind::Server].map(marks), found.calls()), ([3, 3], vec![]));
    let waits_ms =
        |kind| found.select(|span| span.kind == kind).iter().map(|it| (it.last_ns() - it.start_ns) / 1_000_000).max();
    assert_eq!([Kind::Client, Kind::Server].map(waits_ms), [Some(42), Some(0)]);
}

#[test]
fn a_tls_handshake_that_either_end_breaks_off_marks_the_server() {
    let marks = |recording: &Recording| {
        let found = recording.read();
        assert_eq!(found.spans(Kind::Server), []);
        Vec::from_iter(found.select(|it| it.is_blind_mark()).iter().map(|it| (it.kind, it.method.as_str(), it.status)))
    };
    let (marked, fatal) = ([(Kind::Server, "handshake", 65_004)], record(21, &[2, 70]));
    assert_eq!(marks(Recording::connected().ask(hello(1, b"\0\x02\x13\x02\x01\0", b"")).answer(&fatal)), marked);
    for alert in [fatal.clone(), [record(20, &[1]), record(23, &[0; 19])].concat()] {
        assert_eq!(marks(hellos(&[], b"\0\x2b\0\x02\x03\x04").answer(data(900)).ask(alert)), marked);
    }
    // A client that changes its mind only warns, and a later alert is a goodbye.
    assert_eq!(marks(hellos(&[], b"").ask(record(21, &[1, 90]))), []);
    assert_eq!(marks(tls13(&[]).ask(record(23, &[0; 19]))), []);
    assert_eq!(marks(tls12("http/1.1").ask(record(21, &[2; 26]))), []);
}

#[test]
fn tls_turns_are_calls_but_tickets_and_goodbyes_are_not() {
    let mut recording = tls13(&[]);
    recording.ask(data(100)).answer(data(250)).answer(data(250)).wait_ms(2000).answer(data(300)).answer(data(40));
    recording.wait_ms(3000).ask(data(100)).ask(data(70)).wait_ms(10).answer(data(300));
    let found = recording.wait_ms(50).ask(data(19)).answer(data(19)).send(CLIENT, Flag::Fin, b"").read();
    assert_eq!((found.calls(), found.durations_ms(Kind::Client)), (vec!["TLS 0 ended".to_owned(); 2], vec![2004, 12]));
    assert!(found.spans(Kind::Server).iter().all(|span| span.opaque));
}

#[test]
fn a_goodbye_inside_tls_is_no_call() {
    let mut recording = tls13(&[]);
    recording.ask(data(100)).answer(data(300)).ask(data(35)).ask(data(35)).send(CLIENT, Flag::Fin, b"");
    assert_eq!(recording.answer(data(35)).send(SERVER, Flag::Fin, b"").read().calls(), ["TLS 0 ended"]);
}

#[test]
fn http2_inside_tls_is_reported_and_gives_no_calls() {
    for offer in [&["h2"], BOTH, &["http/1.1", "h2"]] {
        assert_multiplexed(tls13(offer).ask(data(90)).answer(data(60)).ask(data(26)).ask(data(120)).answer(data(300)));
    }
}

#[test]
fn a_hello_that_offers_only_http2_is_not_marked_as_an_unread_call() {
    let marks = |recording: &Recording| recording.read().select(|span| span.method.as_str() == "unreadable").len();
    assert_eq!(marks(&hellos(&["h2"], b"\0\x2b\0\x02\x03\x04")), 0);
    assert_eq!(marks(tls13(&["h2"]).ask(data(200)).answer(data(300))), 2);
}

#[test]
fn an_upload_that_pauses_after_its_head_is_one_call_if_its_server_is_known_to_speak_http() {
    for (offer, marks) in [("http/1.1", 0), ("other", 2)] {
        let mut recording = tls13(&[offer]);
        recording.on = Connection::new("198.18.0.1:40001", "198.18.0.2:8080");
        recording.ask(data(150)).answer(data(200)).wait_ms(3000);
        let found = recording.ask(data(170)).wait_ms(120).ask(data(16_400)).answer(data(200)).read();
        assert_eq!((found.calls().len(), found.select(|span| span.is_blind_mark()).len()), (2, marks));
    }
}

#[test]
fn a_handshake_can_show_http2_without_any_control_frame() {
    for mut recording in [tls13(&["h2", "h2-16"]), tls13(&["grpc-exp", "h2"]), tls13_sized(BOTH, 32, 69), tls12("h2")] {
        assert_multiplexed(recording.ask(data(200)).answer(data(300)).ask(data(90)).answer(data(300)));
    }
}

#[test]
fn an_answered_http2_opening_is_no_call_whatever_its_size_and_the_round_trip() {
    for (opening_bytes, wait_ms) in [(81, 0), (99, 0), (221, 0), (99, 150)] {
        let mut recording = tls13(BOTH);
        recording.ask(data(opening_bytes)).wait_ms(wait_ms).answer(data(66)).wait_ms(wait_ms);
        assert_multiplexed(recording.ask(data(70)).ask(data(26)).answer(data(300)));
    }
}

#[test]
fn a_client_that_pads_its_records_shows_http2_too() {
    assert_multiplexed(tls13_sized(BOTH, 900, 85).ask(data(160)).answer(data(84)).ask(data(42)).ask(data(77)));
}

#[test]
fn a_client_that_offered_http2_in_vain_keeps_its_calls_even_with_tiny_bodies() {
    for (mut recording, tiny_from) in [(tls12("http/1.1"), 0), (tls13_sized(BOTH, 42, 69), 0), (tls13(BOTH), 3)] {
        for call in 0..5 {
            recording.ask(data(81)).wait_ms(100).answer(data(200)).answer(data(if call < tiny_from { 50 } else { 30 }));
        }
        assert_eq!(recording.read().durations_ms(Kind::Client), [102; 5]);
    }
}

#[test]
fn ends_that_talk_over_each_other_are_reported() {
    let mut recording = Recording::midway();
    for _ in 0..10 {
        let unheard = recording.on.next[SERVER];
        let sent = std::mem::replace(&mut recording.answer(data(300)).on.next[SERVER], unheard);
        recording.ask(data(100)).on.next[SERVER] = sent;
    }
    let found = recording.read();
    assert!(found.calls().len() <= 2 && found.unseen("multiplexed_connections") == 1);
}

#[test]
fn an_unknown_protocol_that_takes_turns_gives_opaque_calls() {
    let mut recording = Recording::connected();
    (0..3)
        .for_each(|_| _ = recording.ask("fetch some-key\r\n").wait_ms(5).answer("VALUE some-key 0 2\r\nhi\r\nEND\r\n"));
    let found = recording.read();
    assert_eq!((found.calls(), found.durations_ms(Kind::Client)), (vec!["TCP 0 ended".to_owned(); 3], vec![6; 3]));
}

#[test]
fn a_one_way_stream_gives_no_call() {
    let mut recording = Recording::connected();
    (0..10).for_each(|_| _ = recording.ask("level=info msg=\"all is well\"\n").wait_ms(300));
    assert_eq!(recording.read().calls(), [""; 0]);
}

#[test]
fn random_bytes_beside_real_http_invent_nothing_and_are_counted() {
    let mut random = SmallRng::seed_from_u64(16);
    let (mut recording, mut noise_bytes) = (Recording::midway(), 0);
    for port in 1024..1524 {
        recording.connect(Connection::new(&format!("198.18.0.3:{port}"), "198.18.0.2:9000"));
        for _ in 0..20 {
            let noise: Vec<u8> = (0..random.random_range(1..1400)).map(|_| random.random()).collect();
            noise_bytes += noise.len() as u64;
            recording.send(random.random_range(CLIENT..=SERVER), Flag::Ack, &noise);
        }
    }
    let found = recording.connect(Recording::midway().on).ask(get("/a")).answer(OK).read();
    assert_eq!((found.calls(), found.unseen("unparsed_bytes")), (vec!["GET /a 200 ok".to_owned()], noise_bytes));
}

#[test]
fn a_clients_certificate_is_no_call_however_its_flight_is_cut() {
    let flight = [record(20, &[1]), data(1600), data(281), data(69)].concat();
    for cut in [700, 1448, 1700, 1900] {
        let mut recording = hellos(&[], b"\0\x2b\0\x02\x03\x04");
        recording.answer(data(1000)).ask(&flight[..cut]).ask(&flight[cut..]).answer(data(250).repeat(2)).wait_ms(300);
        (0..3).for_each(|_| _ = recording.ask(data(86)).wait_ms(99).answer(data(141)));
        assert_eq!(recording.read().durations_ms(Kind::Client), [100; 3], "cut at {cut}");
    }
}

#[test]
fn an_unknown_protocol_that_overlaps_its_calls_gives_only_true_ones() {
    let message =
        |kind: u8, id: u64| [&[0xda, 0xbb, kind, 0], &id.to_be_bytes()[..], b"com.shop.Catalog find an item"].concat();
    for calm in [0, 5] {
        let mut recording = Recording::connected();
        (0..calm).for_each(|id| _ = recording.ask(message(0xc2, id)).wait_ms(9).answer(message(2, id)));
        for id in (10..30).step_by(2) {
            recording.ask(message(0xc2, id)).wait_ms(20).ask(message(0xc2, id + 1));
            recording.wait_ms(20).answer(message(2, id + 1)).wait_ms(20).answer(message(2, id));
        }
        let found = recording.read();
        assert_eq!(found.durations_ms(Kind::Client), vec![10; calm as usize]);
        for marks_unknown_callers in [false, true] {
            let options = Options { marks_unknown_callers, ..Options::new("host".into()) };
            let found = Found::in_file(&recording.raw_pcap(), &options).unwrap();
            let is_marked = |kind| !found.select(|span| span.is_blind_mark() && span.kind == kind).is_empty();
            assert_eq!([Kind::Client, Kind::Server].map(is_marked), [marks_unknown_callers, true]);
        }
        assert_eq!(found.unseen("multiplexed_connections"), 1);
    }
}

#[test]
fn a_request_in_several_parts_is_one_call() {
    let begin = b"\x09\x01\0\x01\0\x08\0\0\0\x01\0\0\0\0\0\0\x01\x04\0\x01\0\x1a\0\0SCRIPT_NAME/shop/index.php";
    let mut recording = Recording::connected();
    recording
        .ask(begin)
        .wait_ms(5)
        .ask(b"\x09\x05\0\x01\0\x08\0\0quantity")
        .answer("\x09\x06\0\x01\0\x0b\0\0Status: 200");
    assert_eq!(recording.read().durations_ms(Kind::Client), [7]);
}

#[test]
fn requests_that_overlap_inside_tls_are_reported() {
    let mut recording = Recording::midway();
    (0..10).for_each(|_| _ = recording.ask(data(90)).wait_ms(5).ask(data(91)).answer(data(300)).answer(data(200)));
    let found = recording.read();
    assert!(found.calls().len() <= 3 && found.unseen("multiplexed_connections") == 1);
}

#[test]
fn two_responses_of_one_size_are_not_two_tickets() {
    let mut recording = tls13(&[]);
    (0..3).for_each(|_| _ = recording.ask(data(302)).wait_ms(9).answer(data(157)).wait_ms(2000));
    assert_eq!(recording.read().durations_ms(Kind::Client), [10; 3]);
}

#[test]
fn http2_inside_old_tls_shows_by_both_ends_control_frames() {
    let mut recording = Recording::midway();
    (0..5).for_each(|_| _ = recording.ask(data(80)).ask(data(44)).answer(data(30)).ask(data(26)).answer(data(90)));
    assert_multiplexed(&mut recording);
    let mut database = Recording::midway();
    (0..5).for_each(|_| _ = database.ask(data(30)).answer(data(28)));
    assert_eq!(database.read().calls().len(), 5);
}

/// The hellos of a session that is taken up with a ticket of 208 bytes.
fn resumed() -> Recording {
    resume(Recording::connected())
}

fn resume(mut recording: Recording) -> Recording {
    let offer = [&[0, 41], &counted(2, &counted(2, &[counted(2, &[9; 208]), vec![0; 4]].concat()))[..]].concat();
    recording.ask(hello(1, b"\0\x02\x13\x02\x01\0", &offer));
    recording.answer(hello(2, b"\x13\x02\0", b"\0\x2b\0\x02\x03\x04\0\x29\0\x02\0\0"));
    recording
}

/// A further session with the same server, up to the client's Finished.
fn resume_again(mut recording: Recording) -> Recording {
    let client = format!("198.18.0.1:{}", recording.on.ends[CLIENT].port() + 1);
    recording.connect(Connection::new(&client, "198.18.0.2:8080"));
    let mut recording = resume(recording);
    recording.answer([data(23), data(69)].concat()).ask([record(20, &[1]), data(69)].concat());
    recording
}

/// Two calls on each of these sessions, which bring no ticket.
fn without_new_tickets(responses_bytes: &[usize], pause_ms: i64) -> Recording {
    responses_bytes.iter().fold(Recording::midway(), |recording, bytes| {
        let mut recording = resume_again(recording);
        (0..2).for_each(|_| _ = recording.ask(data(100)).wait_ms(9).answer(data(*bytes)).wait_ms(pause_ms));
        recording
    })
}

#[test]
fn a_resumed_session_that_brings_no_ticket_keeps_its_first_response() {
    for bytes in [141, 249, 251, 900] {
        assert_eq!(without_new_tickets(&[bytes], 2000).read().durations_ms(Kind::Client), [10, 10], "{bytes}");
    }
}

#[test]
fn a_response_of_just_a_tickets_size_is_told_by_what_its_server_did_before() {
    assert_eq!(without_new_tickets(&[141, 141, 141, 141, 250], 0).read().durations_ms(Kind::Client), [10; 10]);
}

#[test]
fn neither_an_odd_session_nor_a_late_body_makes_a_ticket_a_response() {
    let mut recording = without_new_tickets(&[141], 0);
    for _ in 0..2 {
        recording = resume_again(recording);
        recording.ask(data(100)).answer(data(250)).wait_ms(400).ask(data(900)).wait_ms(1097).answer(data(141));
    }
    assert_eq!(recording.read().durations_ms(Kind::Client), [10, 10, 1500, 1500]);
}

#[test]
fn a_response_that_a_notice_follows_teaches_no_tickets_size() {
    for (flight, response_bytes) in [(&[23, 900, 281, 69][..], 900), (&[1300], 450)] {
        let mut recording = Recording::midway();
        full_handshake(&mut recording, 40_000, flight).ask(data(100)).answer(data(response_bytes));
        recording.wait_ms(2000).answer(data(120));
        full_handshake(&mut recording, 40_001, flight);
        (0..2).for_each(|_| _ = recording.ask(data(100)).answer(data(response_bytes)));
        assert_eq!(recording.read().durations_ms(Kind::Client), [1; 3]);
    }
}

#[test]
#[should_panic(expected = "a response is taken for a ticket")]
fn known_issue_a_first_response_of_just_a_tickets_size_is_lost_on_a_resumed_session() {
    let durations_ms = without_new_tickets(&[250], 2000).read().durations_ms(Kind::Client);
    assert_eq!(durations_ms, [10, 10], "a response is taken for a ticket");
}

#[test]
fn such_a_call_is_unproven_and_one_behind_a_true_ticket_is_not() {
    for pause_ms in [0, 2000] {
        let spans = without_new_tickets(&[250], pause_ms).read().spans(Kind::Client);
        let is_true = |span: &Span| span.end_ns == Some(span.start_ns + 10 * MILLISECOND_NS);
        assert!(spans.iter().all(|span| is_true(span) || !span.facts.unproven.is_empty()), "{spans:?}");
    }
    let mut recording = resume_again(Recording::midway());
    recording.ask(data(100)).answer(data(250)).wait_ms(9).answer(data(141));
    assert_eq!(crate::unproven::unproven(&recording.read()), [Unproven::NONE]);
}

/// With a client that takes tickets, and the sizes of the server's hidden records.
fn full_handshake<'a>(recording: &'a mut Recording, port: u16, flight: &[usize]) -> &'a mut Recording {
    recording.connect(Connection::new(&format!("198.18.0.1:{port}"), "198.18.0.2:8080"));
    recording.ask(hello(1, b"\0\x02\x13\x02\x01\0", b"\0\x2d\0\x02\x01\x01"));
    recording.answer(hello(2, b"\x13\x02\0", b"\0\x2b\0\x02\x03\x04"));
    recording.answer(flight.iter().flat_map(|bytes| data(*bytes)).collect::<Vec<_>>());
    recording.ask([record(20, &[1]), data(69)].concat())
}

/// A call of 1.5 s on each of three connections to a server whose flight is one record, as Java's `SSLEngine` sends it.
fn durations_ms_with_lone_tickets(is_first_unasked: bool) -> Vec<i64> {
    let mut recording = Recording::midway();
    for port in 40_000..40_003 {
        full_handshake(&mut recording, port, &[1300]);
        match is_first_unasked && port == 40_000 {
            true => recording.answer(data(1200)).ask(data(100)).wait_ms(1),
            false => recording.ask(data(100)).answer(data(1200)),
        };
        recording.wait_ms(1498).answer(data(250));
    }
    recording.read().durations_ms(Kind::Client)
}

#[test]
fn any_other_lone_ticket_is_known_by_its_size_once_it_has_shown_itself() {
    assert_eq!(durations_ms_with_lone_tickets(true), [1500; 3]);
    assert_eq!(durations_ms_with_lone_tickets(false)[1..], [1500; 2]);
}

#[test]
fn a_call_whose_only_answer_may_be_a_ticket_has_no_end_unless_its_client_goes_on() {
    let mut recording = Recording::midway();
    full_handshake(&mut recording, 40_000, &[1300]).ask(data(100)).answer(data(1200)).wait_ms(3000);
    full_handshake(&mut recording, 40_001, &[1300]).ask(data(100)).answer(data(1100)).ask(data(100)).answer(data(90));
    full_handshake(&mut recording, 40_002, &[1300]).ask(data(100)).answer([data(1000), data(90)].concat());
    full_handshake(&mut recording, 40_003, &[1300]).ask(data(100)).answer(data(900)).send(CLIENT, Flag::Fin, b"");
    let calls = recording.wait_ms(3000).send(SERVER, Flag::Fin, b"").read().calls();
    assert_eq!(calls, ["TLS 0 endless", "TLS 0 ended", "TLS 0 ended", "TLS 0 ended", "TLS 0 ended"]);
}

#[test]
#[should_panic(expected = "a ticket is taken for a response")]
fn known_issue_a_lone_ticket_of_a_new_size_costs_a_slow_call_its_end() {
    assert_eq!(durations_ms_with_lone_tickets(false), [1500; 3], "a ticket is taken for a response");
}

#[test]
fn the_lone_ticket_of_java_is_no_response() {
    let takes_tickets = b"\0\x2d\0\x02\x01\x01";
    for (offer, tickets) in [(&takes_tickets[..], &[1200][..]), (b"", &[])] {
        let mut recording = Recording::connected();
        recording.ask(hello(1, b"\0\x02\x13\x02\x01\0", offer)).answer(hello(
            2,
            b"\x13\x02\0",
            b"\0\x2b\0\x02\x03\x04",
        ));
        recording.answer([data(65), data(900), data(297), data(85)].concat());
        recording.ask([record(20, &[1]), data(69), data(100)].concat());
        tickets.iter().for_each(|bytes| _ = recording.answer(data(*bytes)));
        let found = recording.wait_ms(1499).answer(data(250)).ask(data(100)).answer(data(250)).read();
        assert_eq!(found.durations_ms(Kind::Client), [1500 + tickets.len() as i64, 1]);
    }
}

/// Two calls by Java's `SSLSocket`, whose flight and first request come in packets with records of these sizes.
fn calls_of_java(packets: &[&[usize]]) -> Recording {
    let mut recording = hellos(&[], b"\0\x2b\0\x02\x03\x04");
    recording.answer([data(55), data(844), data(297), data(85)].concat()).ask(record(20, &[1]));
    for sizes in packets {
        recording.ask(sizes.iter().flat_map(|bytes| data(*bytes)).collect::<Vec<_>>());
    }
    recording.wait_ms(19).answer(data(73)).ask(data(85)).wait_ms(29).answer(data(73));
    recording
}

#[test]
fn the_padded_finished_of_java_ends_its_flight_and_is_no_call() {
    // 41 is an empty certificate, and 844 and 297 are a certificate and its proof. `SSLEngine` joins those to the Finished.
    for packets in [
        &[&[85, 96][..]][..],
        &[&[85], &[85]],
        &[&[41, 85, 96]],
        &[&[41], &[85], &[96]],
        &[&[844, 297, 85, 96]],
        &[&[1160], &[96]],
    ] {
        assert_eq!(calls_of_java(packets).read().durations_ms(Kind::Client), [20, 30], "{packets:?}");
    }
}

#[test]
fn a_proof_and_a_finished_are_no_call_though_a_request_in_two_other_records_is() {
    let mut idle = hellos(&[], b"\0\x2b\0\x02\x03\x04");
    idle.answer([data(55), data(844), data(297), data(85)].concat()).ask(record(20, &[1]));
    idle.ask(data(600)).ask(data(112)).ask(data(85)).answer(data(1200)).wait_ms(2000);
    idle.ask(data(96)).wait_ms(29).answer(data(73));
    assert_eq!(idle.read().durations_ms(Kind::Client), [30]);
    assert_eq!(calls_of_java(&[&[1160], &[298], &[85]]).read().durations_ms(Kind::Client), [21, 30]);
}

#[test]
fn a_flight_with_a_certificate_in_a_packet_for_each_record_begins_the_first_call() {
    let durations_ms = calls_of_java(&[&[844], &[297], &[85], &[96]]).read().durations_ms(Kind::Client);
    assert_eq!(durations_ms, [20, 30], "a certificate's proof is taken for a request");
}

#[test]
fn the_padded_goodbye_of_java_is_no_call_if_it_is_answered_or_the_close_is_slow() {
    for wait_ms in [0, 600] {
        let mut recording = calls_of_java(&[&[85], &[96]]);
        recording.ask(data(35)).answer(data(120)).ask(data(35)).wait_ms(wait_ms).send(CLIENT, Flag::Fin, b"");
        let found = recording.read();
        assert_eq!((found.durations_ms(Kind::Client), found.unseen("unparsed_bytes")), (vec![20, 30], 205));
    }
    let mut recording = tls13_sized(&[], 900, 85);
    recording.ask(data(96)).answer(data(73)).ask(data(35)).answer(data(120)).wait_ms(600);
    assert_eq!(recording.read().durations_ms(Kind::Client), [1], "after a first call that no ticket came with");
    let mut recording = calls_of_java(&[&[85], &[96]]);
    let found = recording.ask(data(200)).ask(data(35)).wait_ms(8).answer(data(73)).read();
    assert_eq!((found.durations_ms(Kind::Client), found.unseen("unparsed_bytes")), (vec![20, 30, 10], 0), "a body");
}

/// It has the size of an alert, as it has from any other client, and a server may answer either.
#[test]
#[should_panic(expected = "a request is taken for a goodbye")]
fn known_issue_a_request_of_two_bytes_has_no_span() {
    let found = calls_of_java(&[&[85], &[96]]).ask(data(35)).wait_ms(9).answer(data(73)).read();
    assert_eq!(found.durations_ms(Kind::Client), [20, 30, 10], "a request is taken for a goodbye");
}

#[test]
fn a_databases_last_word_and_both_alerts_of_java_are_no_call() {
    for (from, flag) in [(CLIENT, Flag::Fin), (SERVER, Flag::Reset)] {
        for is_old in [false, true] {
            let calls_with = |sizes: &[usize]| {
                let mut recording = if is_old { Recording::midway() } else { calls_of_java(&[&[85], &[96]]) };
                recording.ask(data(100)).answer(data(300)).wait_ms(2100).step_ns = 100_000;
                sizes.iter().for_each(|bytes| _ = recording.ask(data(*bytes)));
                recording.send(from, flag, b"").read().calls().len()
            };
            assert_eq!(
                [calls_with(&[38, 35, 35]), calls_with(&[38, 35]), calls_with(&[118]) - 1],
                [calls_with(&[]); 3]
            );
        }
    }
}

#[test]
fn a_databases_last_word_is_no_call_if_the_close_is_slow() {
    let found = calls_of_java(&[&[85], &[96]]).ask(data(38)).wait_ms(20).send(SERVER, Flag::Fin, b"").read();
    assert_eq!(found.calls().len(), 2, "a goodbye is taken for a call");
}

#[test]
fn a_body_of_two_bytes_in_its_own_record_ends_its_response() {
    for mut recording in [tls13(&[]), Recording::midway()] {
        for request_body in [&[][..], &data(19), &[]] {
            recording.ask([&data(100), request_body].concat()).answer(data(150)).wait_ms(98).answer(data(19));
        }
        let found = recording.ask(data(19)).answer(data(19)).send(SERVER, Flag::Fin, b"").read();
        assert_eq!(found.durations_ms(Kind::Client), [100; 3]);
    }
    for (wait_ms, flag) in (0..600).step_by(40).zip([Flag::Fin, Flag::Reset].into_iter().cycle()) {
        let mut recording = tls13(&[]);
        recording.wait_ms(150).ask(data(100)).answer(data(150)).wait_ms(19).answer(data(19));
        let found = recording.wait_ms(wait_ms).answer(data(19)).send(SERVER, flag, b"").read();
        let ended = (found.durations_ms(Kind::Client), found.spans(Kind::Client)[0].resp_bytes);
        assert_eq!(ended, (vec![21], 179), "the server's goodbye after {wait_ms} ms");
    }
}

#[test]
fn a_goodbye_after_the_servers_close_is_no_call() {
    // TLS 1.3's alert, Java's two padded ones, and PostgreSQL's or MySQL's last word.
    for goodbye in [&[19][..], &[35, 35], &[22, 19]] {
        for wait_ms in [0, 240, 3000] {
            let mut recording = tls13(&[]);
            recording.ask(data(100)).answer(data(300)).wait_ms(2000).answer(data(19)).send(SERVER, Flag::Fin, b"");
            goodbye.iter().for_each(|bytes| _ = recording.wait_ms(wait_ms).ask(data(*bytes)));
            assert_eq!(recording.wait_ms(30).send(SERVER, Flag::Reset, b"").read().calls(), ["TLS 0 ended"]);
        }
    }
}

#[test]
fn a_server_that_closes_at_its_clients_goodbye_has_not_dropped_the_call() {
    for (first, call) in [(CLIENT, "TLS 0 ended"), (SERVER, "TLS 65004 ended")] {
        for (mut recording, alert) in [(tls13(&[]), data(19)), (tls12("http/1.1"), record(21, &[2; 26]))] {
            recording.ask(data(200)).wait_ms(300).send(first, Flag::Ack, &alert).send(1 - first, Flag::Ack, &alert);
            assert_eq!(recording.send(SERVER, Flag::Fin, b"").send(CLIENT, Flag::Fin, b"").read().calls(), [call]);
        }
    }
}

#[test]
fn a_long_response_goes_on_past_a_pause_within_a_record_or_after_a_full_one() {
    let response = [data(16_401).repeat(3), data(900)].concat();
    for (cut, pause_tenths) in [(40_000, 30), (3 * 16_406, 9)] {
        let mut recording = tls13(&[]);
        crate::tcp::idle(recording.ask(data(200)).answer(&response[..cut]), pause_tenths);
        let found = recording.answer(&response[cut..]).read();
        assert_eq!(found.durations_ms(Kind::Client), [100 * i64::from(pause_tenths) + 2]);
    }
}

#[test]
fn a_request_that_passes_for_a_goodbye_is_counted() {
    let mut recording = tls13(&[]);
    recording.ask(data(100)).answer(data(300)).wait_ms(2000).send(SERVER, Flag::Fin, b"");
    assert_eq!(recording.ask(data(22)).send(SERVER, Flag::Reset, b"").read().unseen("unparsed_bytes"), 27);
}

#[test]
fn a_short_request_on_a_connection_that_the_server_has_left_is_a_call() {
    // PostgreSQL's `BEGIN`, `BEGIN;` and `SELECT 1`, and Redis's `GET a`.
    for bytes in [11, 12, 14, 20] {
        for mut recording in [tls13(&[]), Recording::midway()] {
            recording.ask(data(100)).answer(data(300)).wait_ms(2000).answer(data(19)).send(SERVER, Flag::Fin, b"");
            let found = recording.wait_ms(900).ask(data(17 + bytes)).send(SERVER, Flag::BareReset, b"").read();
            assert_eq!(found.calls(), ["TLS 0 ended", "TLS 65004 ended"], "{bytes}");
            assert_eq!(found.spans(Kind::Server).len(), 1);
        }
    }
    let mut recording = tls13(&[]);
    recording.ask(data(100)).answer(data(300)).wait_ms(2000).send(SERVER, Flag::Fin, b"");
    assert_eq!(recording.ask(data(31)).send(SERVER, Flag::Reset, b"").read().calls()[1..], ["TLS 65004 ended"]);
    let after = |mut recording: Recording, bytes, flag| {
        recording.ask(data(100)).answer(data(300)).wait_ms(2000).ask(data(bytes));
        let found = recording.send(SERVER, flag, b"").read();
        let calls = found.calls().split_off(1);
        assert_eq!(found.unseen("unparsed_bytes"), if calls.is_empty() { 5 + bytes as u64 } else { 0 });
        calls
    };
    assert_eq!(after(tls13(&[]), 31, Flag::BareReset), ["TLS 65003 ended"]);
    assert_eq!(after(tls12("http/1.1"), 24 + 12, Flag::BareReset), ["TLS 65003 ended"]);
    for goodbye in [16 + 5, 24 + 5, 48, 64] {
        assert_eq!(after(tls12("http/1.1"), goodbye, Flag::BareReset), [""; 0]);
    }
    for flag in [Flag::Fin, Flag::Reset] {
        assert_eq!(after(tls13(&[]), 31, flag), [""; 0], "the server may have closed because of it");
    }
}

#[test]
fn a_bare_health_check_of_mysql_is_no_call_however_it_ends() {
    for (first, second) in [(Flag::Fin, Flag::Fin), (Flag::Fin, Flag::Reset), (Flag::Reset, Flag::Ack)] {
        for greeting in [Vec::new(), crate::databases::mysql(0, b"\x0a8.4.0\0")] {
            let mut recording = Recording::midway();
            recording.connect(Connection::new("198.18.0.1:40000", "198.18.0.2:3306")).send(CLIENT, first, b"");
            assert_eq!(recording.wait_ms(900).answer(greeting).send(SERVER, second, b"").read().calls(), [""; 0]);
        }
    }
}

#[test]
fn the_ticket_of_a_resumed_session_is_no_response() {
    // The sizes of the server's hidden records in its flight and after the request: OpenSSL's, rustls's and Go's.
    for (flight, tickets) in [(&[23, 69][..], &[250][..]), (&[23, 69], &[98, 98]), (&[23, 69, 139], &[])] {
        let mut recording = resumed();
        flight.iter().for_each(|bytes| _ = recording.answer(data(*bytes)));
        recording.ask([record(20, &[1]), data(69), data(100)].concat());
        tickets.iter().for_each(|bytes| _ = recording.answer(data(*bytes)));
        let found = recording.wait_ms(1499).answer(data(250)).wait_ms(2000).ask(data(100)).answer(data(250)).read();
        assert_eq!(found.durations_ms(Kind::Client), [1500 + tickets.len() as i64, 1]);
    }
}

#[test]
fn an_opening_that_a_frozen_server_leaves_unanswered_is_a_failed_attempt_to_connect() {
    let (tls, postgres) = (hello(1, b"\0\x02\x13\x02\x01\0", &[]), b"\0\0\0\x08\x04\xd2\x16\x2f");
    let play = |port: u16, opening: &[u8], wait_ms, from, flag, last: &[u8]| {
        let mut recording = Recording::midway();
        recording.connect(Connection::new("198.18.0.1:40000", &format!("198.18.0.2:{port}"))).ask(opening);
        let found = recording.wait_ms(wait_ms).send(from, flag, last).read();
        assert_eq!(found.spans(Kind::Server), []);
        found.calls()
    };
    for (port, opening) in [(443, &tls[..]), (5432, postgres), (3306, b"")] {
        assert_eq!(play(port, opening, 2000, CLIENT, Flag::Fin, b""), ["connect 0 failed"]);
        assert_eq!(play(port, opening, 20, SERVER, Flag::Reset, b""), ["connect 65003 failed"]);
        assert_eq!(play(port, opening, 2000, SERVER, Flag::Ack, b"N"), ["connect 0 ok"]);
        assert_eq!(play(port, opening, 100, SERVER, Flag::Ack, b"N"), [""; 0]);
    }
    for flag in [Flag::Fin, Flag::Reset] {
        assert_eq!(play(443, &tls, 100, CLIENT, flag, b""), ["connect 0 ended"], "it may have been a spare");
    }
    assert_eq!(play(3306, b"", 100, CLIENT, Flag::Fin, b""), [""; 0], "a health check");
    assert_eq!(play(443, b"", 2000, CLIENT, Flag::Fin, b""), [""; 0], "a spare connection");

    let mut recording = Recording::connected();
    recording
        .answer(crate::databases::mysql(0, b"\x0a8.4.0\0"))
        .connect(Connection::new("198.18.0.1:40001", "198.18.0.2:8080"));
    assert_eq!(recording.wait_ms(2000).send(CLIENT, Flag::Fin, b"").read().calls(), ["connect 0 failed"]);
}

#[test]
fn overlapping_calls_on_an_old_tls_connection_give_no_span_until_they_take_turns_again() {
    for lead_ms in [0, 700, 730] {
        let mut recording = Recording::midway();
        recording.ask(data(100)).answer(data(300)).wait_ms(lead_ms);
        recording.ask(data(90)).wait_ms(19).ask(data(400)).wait_ms(19).answer(data(300)).wait_ms(19).answer(data(200));
        recording.ask(data(500)).wait_ms(3).answer(data(300)).wait_ms(2000);
        let found = recording.ask(data(100)).wait_ms(6).answer(data(300)).read();
        let mut durations_ms = found.durations_ms(Kind::Client);
        // The first may be lost, and one that was listed as open has no end.
        durations_ms.retain(|ms| *ms > 1);
        assert_eq!((durations_ms, found.unseen("multiplexed_connections")), (vec![7], 1), "after {lead_ms} ms");
        // Each end has one for the pause in a request, and an earlier one for calls that were taken back.
        let marks = found.select(|span| span.is_blind_mark());
        // The client has one more for the first call that is passed over, with its wait.
        let waits = marks.iter().filter(|mark| mark.last_ns() > mark.start_ns).count();
        assert_eq!((marks.len(), waits), (5, 1), "after {lead_ms} ms: {marks:?}");
        assert!(lead_ms > 0 || marks[0].start_ns == recording.packets[0].time_ns, "{marks:?}");
    }
}

/// As Kubernetes' controllers do. Each update would be a request, and the last one would hang until the next event.
#[test]
fn a_watch_on_an_old_tls_connection_gives_no_calls() {
    for (update_bytes, pause_ms) in [(30, 20), (43, 20), (43, 3000), (37, 20)] {
        let mut recording = Recording::midway();
        for _ in 0..10 {
            recording.answer(data(1100)).ask(data(update_bytes)).wait_ms(pause_ms);
        }
        assert_multiplexed(recording.wait_ms(30_000));
    }
}

#[test]
fn requests_of_a_window_updates_size_are_calls() {
    let mut recording = Recording::midway();
    (0..20).for_each(|_| _ = recording.ask(data(43)).wait_ms(4).answer(data(200)));
    assert_eq!(recording.read().durations_ms(Kind::Client), [5; 20]);
}

#[test]
fn a_request_or_a_response_in_slow_parts_on_an_old_tls_connection_is_one_call() {
    let (mut asking, mut answering) = (Recording::midway(), Recording::midway());
    for _ in 0..20 {
        asking.ask(data(200)).wait_ms(39).ask(data(60)).answer([data(150), data(80)].concat());
        answering.ask([data(200), data(60)].concat()).answer(data(150)).wait_ms(39).answer(data(80));
    }
    assert_eq!([asking, answering].map(|it| it.read().durations_ms(Kind::Client)), [[41; 20]; 2]);
}

#[test]
fn ends_that_always_write_in_two_parts_take_turns_on_an_old_tls_connection() {
    for has_gets in [false, true] {
        let mut recording = Recording::midway();
        for call in 0..30 {
            recording.ask(data(200));
            if !has_gets || call % 3 == 1 {
                recording.wait_ms(3).ask(data(60));
            }
            recording.answer(data(150)).wait_ms(39).answer(data(80));
        }
        let found = recording.read();
        assert_eq!((found.calls().len(), found.unseen("multiplexed_connections")), (30, 0));
    }
}

#[test]
#[should_panic(expected = "a span is no call's")]
fn known_issue_calls_that_overlap_evenly_on_an_old_tls_connection_give_false_spans() {
    let mut recording = Recording::midway();
    recording.ask(data(90)).wait_ms(19);
    // Each is answered 30 ms after it was sent, and so after the next.
    (0..5).for_each(|call| _ = recording.ask(data(200 + 50 * call)).wait_ms(9).answer(data(300)).wait_ms(9));
    assert!(recording.read().durations_ms(Kind::Client).iter().all(|ms| *ms == 30), "a span is no call's");
}

/// These are also the records of the first call of ends that always write in two parts.
#[test]
#[should_panic(expected = "a span is no call's")]
fn known_issue_calls_that_overlap_from_the_first_bytes_seen_of_an_old_tls_connection_give_a_false_span() {
    let mut recording = Recording::midway();
    recording.ask(data(90)).wait_ms(19).ask(data(400)).wait_ms(19).answer(data(300)).wait_ms(19).answer(data(200));
    assert!(recording.read().durations_ms(Kind::Client).iter().all(|ms| *ms == 40), "a span is no call's");
}

/// Its packets are those of a pool's spare connection.
#[test]
#[should_panic(expected = "the wait has no span")]
fn known_issue_a_mysql_on_another_port_that_froze_before_the_capture_gives_no_span() {
    let found = Recording::connected().wait_ms(2000).send(CLIENT, Flag::Fin, b"").read();
    assert_eq!(found.calls(), ["connect 0 failed"], "the wait has no span");
}

#[test]
#[should_panic(expected = "the call has no span")]
fn known_issue_an_unread_end_of_http2_has_only_marks() {
    let found = tls13(&["h2"]).ask(data(90)).answer(data(60)).ask(data(26)).ask(data(120)).answer(data(300)).read();
    assert_eq!(found.calls().len(), 1, "the call has no span");
}
