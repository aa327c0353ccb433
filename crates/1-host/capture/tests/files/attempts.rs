//! One attempt of a client in each protocol, and whatever may follow its end.

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use reqpath_records::MILLISECOND_NS;
use reqpath_wire::{Chunk, Conversation, Ending, Findings, Side};

use crate::databases::{mysql, postgres, redis};
use crate::http2::{Encoder, PREFACE, frame};
use crate::opaque::{data, hello, record};
use crate::queues::{content, kafka, method};
use crate::recording::{CLIENT, Connection, Flag, Found, OK, Recording, SERVER, get};
use crate::stores::{memcached, mongodb, string};
use crate::tcp::idle;
use crate::web;

const MYSQL_PORT: u16 = 3306;

struct Attempt {
    port: u16,
    opening: Vec<u8>,
    /// What its server may say, a refusal among it.
    answers: Vec<Vec<u8>>,
}

fn client_hello() -> Vec<u8> {
    hello(1, b"\0\x02\x13\x02\x01\0", &[])
}

fn server_flight() -> Vec<u8> {
    [hello(2, b"\x13\x02\0", b"\0\x2b\0\x02\x03\x04"), record(20, &[1]), data(900), data(69)].concat()
}

fn attempts() -> Vec<Attempt> {
    let attempt = |opening: &[u8], answers: &[&[u8]]| Attempt {
        port: if opening.is_empty() { MYSQL_PORT } else { 8080 },
        opening: opening.into(),
        answers: answers.iter().map(|answer| answer.to_vec()).collect(),
    };
    let delivery = [method(60, 71, b"\0\0\0\0\0\0\0\x01\0\0\x04jobs"), content("a")].concat();
    let query = |flags: &[u8]| [b"\0\x16\0\x07", flags, b"\0\x01\0\0\0\0\0\0\x04cart\0\0\x01\0\x01"].concat();
    vec![
        attempt(get("/a").as_bytes(), &[OK.as_bytes(), b"HTTP/1.1 503 No\r\n\r\n"]),
        attempt(&client_hello(), &[&server_flight(), &data(19), &record(21, &[2, 40])]),
        attempt(b"", &[&mysql(0, b"\x0a8.4.0\0"), &mysql(0, b"\xff\x10\x04Too many connections")]),
        attempt(&mysql(0, b"\x03SELECT 1"), &[&mysql(1, b"\xff\x25\x05#70100Interrupted")]),
        attempt(b"\0\0\0\x08\x04\xd2\x16\x2f", &[b"N", b"S", &postgres(b'E', b"C53300\0\0")]),
        attempt(&postgres(b'Q', b"SELECT 1\0"), &[&postgres(b'E', b"C57P01\0\0"), &postgres(b'Z', b"I")]),
        attempt(redis(&["LPOP", "jobs"]).as_bytes(), &[b"$1\r\na\r\n", b"-LOADING\r\n"]),
        attempt(&[PREFACE, &Encoder::default().call(1, "/a.B/Get")].concat(), &[&frame(7, 0, 0, &[0; 8])]),
        attempt(&web::fastcgi("/a"), &[&web::record(3, &[0, 0, 0, 0, 2, 0, 0, 0])]),
        attempt(&mongodb(1, 0, &[string("find", "orders")]), &[&mongodb(9, 1, &[])]),
        attempt(b"get a\r\n", &[b"END\r\n", b"SERVER_ERROR no\r\n"]),
        attempt(&memcached(0x80, 0, 0, "a"), &[&memcached(0x81, 0, 0x82, "")]),
        attempt(b"AMQP\0\0\x09\x01", &[&method(10, 10, b""), &method(10, 50, b"\x01\x93")]),
        attempt(&method(60, 70, b"\0\0\x04jobs\0"), &[&delivery]),
        attempt(&kafka(&[b"\0\x12\0\x01\0\0\0\x01\0\x03app"]), &[&kafka(&[b"\0\0\0\x01\0\x07"])]),
        attempt(b"PUB jobs _INBOX.a 0\r\n\r\n", &[b"HMSG _INBOX.a 2 16 16\r\nNATS/1.0 503\r\n\r\n\r\n"]),
        attempt(b"EHLO shop\r\n", &[b"250 Hello\r\n", b"421 Closing\r\n"]),
        attempt(&query(b"\x01\0"), &[&query(b"\x81\x02")]),
    ]
}

fn opened(port: u16, opening: &[u8]) -> Recording {
    let mut recording = Recording::midway();
    recording.connect(Connection::new("198.18.0.1:40000", &format!("198.18.0.2:{port}"))).ask(opening);
    recording
}

fn failures(found: &Found) -> Vec<String> {
    found.calls().into_iter().filter(|call| call.ends_with("failed")).collect()
}

#[test]
fn no_attempt_fails_twice_whatever_follows_its_end() {
    let attempts = attempts();
    for (seed, attempt) in (0..3000).zip(attempts.iter().cycle()) {
        let (mut random, mut recording) = (SmallRng::seed_from_u64(seed), opened(attempt.port, &attempt.opening));
        idle(&mut recording, [0, 1, 10][random.random_range(0..3)]);
        let end = recording.packets.len();
        recording.send(
            random.random_ratio(1, 4).into(),
            [Flag::Fin, Flag::Fin, Flag::Reset][seed as usize / 7 % 3],
            b"",
        );
        let mut answers = attempt.answers.clone();
        answers.shuffle(&mut random);
        for _ in 0..5 {
            idle(&mut recording, [0, 0, 0, 3][random.random_range(0..4)]);
            let flag = *[Flag::Fin, Flag::Reset, Flag::BareReset].choose(&mut random).unwrap();
            match random.random_range(0..4) {
                from @ (CLIENT | SERVER) => recording.send(from, flag, b""),
                _ => recording.answer(answers.pop().unwrap_or_default()),
            };
        }
        // Cores queue their packets in any order, and a packet may be sent again.
        let [first, second, third] = [(); 3].map(|()| random.random_range(end + 1..recording.packets.len()));
        recording.packets.swap(first, second);
        recording.packets.push(recording.packets[third].clone());
        let mut times_ns = Vec::from_iter(recording.packets.iter().map(|packet| packet.time_ns));
        times_ns.sort_unstable();
        recording.packets.iter_mut().zip(times_ns).for_each(|(packet, time_ns)| packet.time_ns = time_ns);
        let failures = failures(&recording.read());
        assert!(failures.len() <= 1, "seed {seed}: {failures:?}");
    }
}

/// The server reads the client's close before the reset that its own first words bring.
#[test]
fn a_server_that_thaws_after_its_client_has_left_adds_no_failure_no_mark_and_no_loss() {
    let parting = mysql(1, b"\xff\x86\x04#08S01Got an error reading communication packets");
    for (port, opening, answer) in [
        (8443, client_hello(), [server_flight(), data(19)].concat()),
        (8443, client_hello(), [hello(2, b"\xc0\x30\0", b""), record(21, &[2, 50])].concat()),
        (MYSQL_PORT, Vec::new(), [mysql(0, b"\x0a8.4.0\0"), parting].concat()),
    ] {
        let mut recording = opened(port, &opening);
        idle(&mut recording, 10);
        recording.send(CLIENT, Flag::Fin, b"").answer(answer).send(SERVER, Flag::Fin, b"");
        let found = recording.send(CLIENT, Flag::BareReset, b"").read();
        assert_eq!(found.calls(), ["connect 0 failed"]);
        assert_eq!((found.select(|_| true).len(), found.unseen("stray_responses")), (1, 0));
    }
}

#[test]
fn a_refused_certificate_is_one_failure_though_a_batch_has_listed_the_request_that_came_with_it() {
    let ends = ["198.18.0.1:40000", "198.18.0.2:8443"].map(|end| end.parse().unwrap());
    let (mut conversation, findings) = (Conversation::new(Side::First, ends, true), &mut Findings::default());
    let asked = [record(20, &[1]), data(69), data(200)].concat();
    for (turn, bytes) in (0..).zip([client_hello(), server_flight(), asked, data(19)]) {
        let (from, time_ns) = ([Side::First, Side::Second][turn as usize % 2], 20 * turn * MILLISECOND_NS);
        conversation.tick(time_ns, findings);
        conversation.feed(from, &Chunk { bytes: &bytes, seen: true, time_ns, ..Chunk::default() }, findings);
    }
    let listed = conversation.open_calls().next().unwrap().number;
    conversation.end(Ending::Closed(Side::Second), 61 * MILLISECOND_NS, findings);
    let calls = findings.take_finished().filter(|call| call.for_client);
    let calls = Vec::from_iter(calls.map(|call| (call.number, call.method.as_str(), call.error)));
    assert_eq!(calls, [(listed, "handshake", Some(true))]);
}
