use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqpath_records::Kind;

use crate::recording::{CLIENT, Connection, Flag, OK, Recording, SERVER, get};

fn record(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind, 3, 3], &(body.len() as u16).to_be_bytes()[..], body].concat()
}

fn data(bytes: usize) -> Vec<u8> {
    record(23, &vec![0xaa; bytes])
}

/// Up to the client's Finished.
fn tls13(extensions: &[u8]) -> Recording {
    let mut recording = Recording::connected();
    recording.ask(record(22, &[b"\x01\0\0\x40\x03\x03", extensions].concat()));
    recording.answer([record(22, &[2; 90]), record(20, &[1]), data(900), data(69)].concat());
    recording.ask([record(20, &[1]), data(69)].concat());
    recording
}

#[test]
fn tls_turns_are_calls_but_tickets_and_goodbyes_are_not() {
    let mut recording = tls13(b"");
    recording.ask(data(100)).answer(data(250)).answer(data(250)).wait_ms(2000).answer(data(300)).answer(data(40));
    recording.wait_ms(3000).ask(data(100)).ask(data(70)).wait_ms(10).answer(data(300));
    let found = recording.wait_ms(50).ask(data(19)).answer(data(19)).send(CLIENT, Flag::Fin, b"").read();
    assert_eq!((found.calls(), found.durations_ms(Kind::Client)), (vec!["TLS 0 ended".to_owned(); 2], vec![2004, 12]));
    assert!(found.spans(Kind::Server).iter().all(|span| span.opaque));
}

#[test]
fn a_goodbye_inside_tls_is_no_call() {
    let mut recording = tls13(b"");
    recording.ask(data(100)).answer(data(300)).ask(data(35)).ask(data(35)).send(CLIENT, Flag::Fin, b"");
    assert_eq!(recording.answer(data(35)).send(SERVER, Flag::Fin, b"").read().calls(), ["TLS 0 ended"]);
}

#[test]
fn http2_inside_tls_is_reported_and_gives_no_calls() {
    for offer in [&b"\0\x10\0\x05\0\x03\x02h2"[..], b"\0\x10\0\x0e\0\x0c\x02h2\x08http/1.1"] {
        let mut recording = tls13(offer);
        let found = recording.ask(data(90)).answer(data(60)).ask(data(26)).ask(data(120)).answer(data(300)).read();
        assert_eq!((found.calls(), found.unseen("multiplexed_connections")), (vec![], 1));
    }
}

#[test]
fn an_answered_http2_opening_is_no_call() {
    let mut recording = tls13(b"\0\x10\0\x0e\0\x0c\x02h2\x08http/1.1");
    let found = recording.ask(data(81)).answer(data(66)).ask(data(70)).ask(data(26)).answer(data(300)).read();
    assert_eq!((found.calls(), found.unseen("multiplexed_connections")), (vec![], 1));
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
    (0..3).for_each(|_| _ = recording.ask("get some-key\r\n").wait_ms(5).answer("VALUE some-key 0 2\r\nhi\r\nEND\r\n"));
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
