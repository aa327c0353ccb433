//! AMQP, Kafka, NATS, and lists and streams in Redis.

use reqpath_capture::Options;
use reqpath_records::{Exchange, Fingerprint, Kind, Unproven};

use crate::recording::{CLIENT, Found, Recording, SERVER, assert_calls_however_split, played};

fn keys(found: &Found, exchange: Exchange) -> Vec<Option<Fingerprint>> {
    let spans = found.select(|span| span.exchange() == exchange && span.peer.port == 8080);
    spans.iter().map(|span| span.facts.message_key).collect()
}

fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&[kind, 0, u8::from(!payload.starts_with(&[0, 10]))], &(payload.len() as u32).to_be_bytes()[..], payload, &[0xce]]
        .concat()
}

pub fn method(class: u8, id: u8, arguments: &[u8]) -> Vec<u8> {
    frame(1, &[&[0, class, 0, id], arguments].concat())
}

pub fn content(body: &str) -> Vec<u8> {
    [frame(2, &[&[0, 60, 0, 0], &(body.len() as u64).to_be_bytes()[..], &[0, 0]].concat()), frame(3, body.as_bytes())]
        .concat()
}

pub fn publish(key: &str, body: &str) -> Vec<u8> {
    [method(60, 40, &[&[0, 0, 0, key.len() as u8], key.as_bytes()].concat()), content(body)].concat()
}

pub fn deliver(number: u64, body: &str) -> Vec<u8> {
    [method(60, 60, &[b"\x01c", &number.to_be_bytes()[..], b"\0\0\x04jobs"].concat()), content(body)].concat()
}

pub fn settle(id: u8, number: u64, is_multiple: bool) -> Vec<u8> {
    method(60, id, &[&number.to_be_bytes()[..], &[is_multiple.into()]].concat())
}

#[test]
fn amqp_messages_are_open_until_they_are_settled() {
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, b"AMQP\0\0\x09\x01"),
        (SERVER, &[method(10, 10, b""), method(10, 41, b"\0")].concat()),
        (CLIENT, &[publish("jobs", "a"), method(85, 10, &[1]), publish("jobs", "b"), publish("jobs", "c")].concat()),
        (SERVER, &[settle(120, 2, false), settle(80, 1, false), b"\x08\0\0\0\0\0\0\xce".into()].concat()),
        (CLIENT, &method(60, 20, b"\0\0\x04jobs\0\0\0\0\0\0")),
        (
            SERVER,
            &[method(60, 21, b"\x01c"), deliver(1, "a"), deliver(2, "b"), deliver(3, "c"), deliver(4, "d")].concat(),
        ),
        (CLIENT, &[settle(80, 2, true), settle(90, 3, true)].concat()),
    ];
    let sent = ["login 0 ok", "send jobs 0 ended", "send jobs 0 ok", "send jobs 0 failed", "basic.consume 0 ok"];
    let processed = ["process jobs 0 ok", "process jobs 0 ok", "process jobs 0 failed", "process jobs 0 endless"];
    assert_calls_however_split(&messages, &[&sent[..], &processed].concat());

    let mut recording = Recording::connected();
    messages
        .iter()
        .for_each(|(from, bytes)| _ = if *from == CLIENT { recording.ask(bytes) } else { recording.answer(bytes) });
    let [sent, processed] = [Exchange::Send, Exchange::Process].map(|exchange| keys(&recording.read(), exchange));
    assert!(sent == processed[..3] && sent[0].is_some() && sent[0] != sent[1]);
    let without_secret = Found::in_file(&recording.raw_pcap(), &Options::new("host".into())).unwrap();
    assert_eq!(keys(&without_secret, Exchange::Send), [None; 3]);
}

#[test]
fn an_amqp_channel_that_closes_before_a_confirmation_leaves_nothing_to_the_next_of_its_number() {
    for (late, first) in [(settle(80, 1, false), "send jobs 0 ok"), (Vec::new(), "send jobs 0 ended")] {
        let found = played(&[
            (CLIENT, &[method(85, 10, &[1]), publish("jobs", "a"), method(20, 40, &[0, 200, 0, 0, 0, 0, 0])].concat()),
            (SERVER, &[late, method(20, 41, b"")].concat()),
            (CLIENT, &[method(85, 10, &[1]), publish("jobs", "b")].concat()),
            (SERVER, &settle(120, 1, false)),
            (CLIENT, &publish("jobs", "c")),
            (SERVER, &settle(80, 2, false)),
        ]);
        assert_eq!(found.calls(), [first, "send jobs 0 failed", "send jobs 0 ok"]);
    }
}

#[test]
fn an_old_amqp_channel_shows_by_its_first_acknowledgement_that_it_uses_them() {
    let (mut consumer, mut producer) = (Recording::midway(), Recording::midway());
    for number in 700..703 {
        consumer.answer(deliver(number, "a")).wait_ms(19).ask(settle(80, number, false));
        producer.ask(publish("jobs", "a")).wait_ms(9).answer(settle(80, number, false));
    }
    assert_eq!(consumer.read().durations_ms(Kind::Server), [0, 20, 20]);
    assert_eq!(producer.read().durations_ms(Kind::Client), [0, 10, 10]);
}

pub fn kafka(parts: &[&[u8]]) -> Vec<u8> {
    [&(parts.concat().len() as u32).to_be_bytes()[..], &parts.concat()].concat()
}

/// Of 64 bytes, with one record.
fn batch(offset: u64) -> Vec<u8> {
    [&offset.to_be_bytes()[..], &[0, 0, 0, 52, 0, 0, 0, 0, 2], &[0; 43], &[1], b"\x04\0\0"].concat()
}

/// In version 9, to two partitions.
pub fn produce(acks: u8) -> Vec<u8> {
    let partition = |index| [&[0, 0, 0, index, 65], &batch(0)[..], &[0]].concat();
    kafka(&[
        b"\0\0\0\x09\0\0\0\x01\0\x03app\0\0",
        &[0, acks, 0, 0, 0, 9],
        b"\x02\x05jobs\x03",
        &partition(0),
        &partition(1),
        &[0, 0],
    ])
}

#[test]
fn a_kafka_record_has_one_key_where_it_is_sent_and_where_it_is_fetched() {
    let stored = |index, code| [&[0, 0, 0, index, 0, code], &41u64.to_be_bytes()[..], &[0; 16], &[1, 0, 0]].concat();
    let records = [&[0; 30][..], &[0, 0, 0, 0, 0, 95], &batch(41), &batch(42)[..30], &[0, 0, 0]].concat();
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &produce(1)),
        (SERVER, &kafka(&[b"\0\0\0\x01\0\x02\x05jobs\x03", &stored(1, 19), &stored(0, 0), &[0; 6]])),
        (
            CLIENT,
            &[kafka(&[b"\0\x03\0\x0c\0\0\0\x02\0\x03app\0\0"]), kafka(&[b"\0\x0c\0\x03\0\0\0\x03\0\x03app"])].concat(),
        ),
        (
            SERVER,
            &kafka(&[b"\0\0\0\x02\0\0\0\0\0\x01\0\0\0\0\x01\x02\0\0\x05jobs", &[7; 16], &[0, 1, 0, 0, 0, 0, 0, 0]]),
        ),
        (SERVER, &kafka(&[&[0, 0, 0, 3, 0, 0, 0, 0, 0, 0]])),
        (CLIENT, &kafka(&[b"\0\x01\0\x10\0\0\0\x04\0\x03app\0\0\0\x01\xf4"])),
        (SERVER, &kafka(&[&[0, 0, 0, 4], &[0; 11], &[2], &[7; 16], &[2], &records])),
    ];
    let expected = ["send jobs 0 ok", "send jobs 19 failed", "Metadata 0 ok", "poll 0 ok", "process jobs 0 ended"];
    assert_calls_however_split(&messages, &expected);

    let mut recording = Recording::midway();
    messages
        .iter()
        .for_each(|(from, bytes)| _ = if *from == CLIENT { recording.ask(bytes) } else { recording.answer(bytes) });
    let found = recording.read();
    let [sent, processed] = [Exchange::Send, Exchange::Process].map(|exchange| keys(&found, exchange));
    assert!(sent[0].is_some() && sent == [processed[0], None]);
    assert_eq!(keys(&found, Exchange::Wait).len(), 1);
}

#[test]
fn a_kafka_record_that_asks_for_no_answer_has_its_consumers_second_key() {
    let anonymous = |offset, checksum| {
        let mut batch = batch(offset);
        batch[17..21].fill(checksum);
        batch[43..51].fill(0xff);
        batch
    };
    let mut sent = produce(0);
    let at = sent.windows(64).position(|bytes| bytes == batch(0)).unwrap();
    sent.splice(at..at + 64, anonymous(0, 5));
    let batches = [anonymous(41, 6), anonymous(42, 5), batch(43)].concat();
    let records = [&[0; 30][..], &[0, 0, 0, 0, 0, 0xc1, 1], &batches, &[0, 0, 0]].concat();
    let found = played(&[
        (CLIENT, &sent),
        (CLIENT, &kafka(&[b"\0\x01\0\x10\0\0\0\x04\0\x03app\0\0\0\x01\xf4"])),
        (SERVER, &kafka(&[&[0, 0, 0, 4], &[0; 11], &[2], &[7; 16], &[2], &records])),
    ]);
    let (key, processed) = (keys(&found, Exchange::Send)[0], found.select(|it| it.exchange() == Exchange::Process));
    let matches = processed.iter().map(|span| span.facts.ids.iter().next().map(|id| Some(id) == key));
    assert_eq!(Vec::from_iter(matches), [Some(false), Some(true), None]);
}

#[test]
fn a_kafka_response_does_not_pass_for_a_request() {
    let response = kafka(&[b"\0\0\0\x07\0\0\0\x01\0\x04jobs\0\0\0\x01", &[0; 34]]);
    assert_eq!(Recording::midway().answer(response).ask(produce(0)).read().calls(), ["send jobs 0 ended"; 2]);
}

#[test]
fn a_send_to_a_frozen_broker_stays_open_unless_it_asks_for_no_answer() {
    assert_eq!(Recording::connected().ask(produce(1)).read().calls(), ["send jobs 0 endless"; 2]);
    assert_eq!(Recording::connected().ask(produce(0)).read().calls(), ["send jobs 0 ended"; 2]);
}

#[test]
fn a_nats_request_is_open_until_its_reply() {
    let messages: [(usize, &[u8]); _] = [
        (SERVER, b"INFO {\"proto\":1}\r\n"),
        (CLIENT, b"CONNECT {}\r\nSUB jobs 1\r\nPUB news 6\r\nPING\r\n\r\nPUB jobs _INBOX.a 1\r\nx\r\nPUB none _INBOX.b 0\r\n\r\n"),
        (SERVER, b"PING\r\nHMSG _INBOX.b 2 16 16\r\nNATS/1.0 503\r\n\r\n\r\nMSG jobs 1 _INBOX.a 1\r\nx\r\n"),
        (CLIENT, b"PONG\r\nPUB _INBOX.a 2\r\nok\r\n"),
        (SERVER, b"MSG _INBOX.a 2 2\r\nok\r\n"),
    ];
    assert_calls_however_split(
        &messages,
        &["send news 0 ended", "send jobs 0 ok", "send none 503 failed", "process jobs 0 ok"],
    );
}

/// One partition's records, as a request of version 2 or a response of version 0 holds them after the partition's head.
fn records(offset: u64, compression: u8, values: &[&str]) -> Vec<u8> {
    let record = |(delta, value): (u8, &&str)| {
        [&[2 * (6 + value.len() as u8), 0, 0, 2 * delta, 1, 2 * value.len() as u8], value.as_bytes(), &[0]].concat()
    };
    let mut plain = Vec::from_iter((0..).zip(values).flat_map(record));
    if compression == 1 {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        std::io::Write::write_all(&mut encoder, &plain).unwrap();
        plain = encoder.finish().unwrap();
    }
    let count = values.len() as u8;
    let header = [&[0, 0, 0, 0, 2, 0, 0, 0, 0, 0, compression, 0, 0, 0, count - 1][..], &[0; 33], &[count]].concat();
    kafka(&[&offset.to_be_bytes(), &kafka(&[&header, &plain])])
}

const ONE_PARTITION: &[u8] = b"\0\0\0\x01\0\x04jobs\0\0\0\x01\0\0\0\0";

#[test]
fn each_record_of_a_batch_is_a_message_and_a_consumer_that_resumes_within_it_skips_the_first() {
    for compression in [0, 1] {
        let batch = |offset| records(offset, compression, &["order 7001", "order 7002", "order 7003"]);
        let fetch = [ONE_PARTITION, &41u64.to_be_bytes(), &[0, 1, 0, 0]].concat();
        let messages: [(usize, &[u8]); _] = [
            (CLIENT, &kafka(&[b"\0\0\0\x02\0\0\0\x01\0\x03app\0\x01\0\0\0\x09", ONE_PARTITION, &batch(0)])),
            (SERVER, &kafka(&[&[0, 0, 0, 1], ONE_PARTITION, &[0, 0], &40u64.to_be_bytes(), &[0; 12]])),
            (CLIENT, &kafka(&[b"\0\x01\0\0\0\0\0\x02\0\x03app\xff\xff\xff\xff", &[0; 8], &fetch])),
            (SERVER, &kafka(&[&[0, 0, 0, 2], ONE_PARTITION, &[0; 10], &batch(40)])),
        ];
        let expected = [&["send jobs 0 ok"; 3][..], &["poll 0 ok"], &["process jobs 0 ended"; 2]].concat();
        assert_calls_however_split(&messages, &expected);
        let found = played(&messages);
        let [sent, processed] = [Exchange::Send, Exchange::Process].map(|exchange| keys(&found, exchange));
        assert!(sent[1..] == processed && sent[0] != sent[1] && sent[1] != sent[2]);
    }
}

#[test]
fn a_record_is_unproven_if_its_consumers_position_is_not_known() {
    let position = [ONE_PARTITION, &40u64.to_be_bytes(), &[0, 1, 0, 0]].concat();
    for (fetch, unproven) in [(&position[..], Unproven::NONE), (&[0; 4], Unproven::PAIRING)] {
        let found = played(&[
            (CLIENT, &kafka(&[b"\0\x01\0\0\0\0\0\x02\0\x03app\xff\xff\xff\xff", &[0; 8], fetch])),
            (SERVER, &kafka(&[&[0, 0, 0, 2], ONE_PARTITION, &[0; 10], &records(40, 0, &["order 7001"])])),
        ]);
        // Only silence ends its work.
        assert_eq!(
            found.select(|span| span.exchange() == Exchange::Process)[0].facts.unproven,
            unproven | Unproven::END
        );
    }
}

#[test]
fn like_amqp_bodies_are_told_apart_by_their_ids() {
    let message = |id: &str| {
        let properties = [b"\xa4\0\x04json\0\0\0\x02ab", &[id.len() as u8][..], id.as_bytes()].concat();
        let header = frame(2, &[&[0, 60, 0, 0], &2u64.to_be_bytes()[..], &properties].concat());
        [method(60, 40, b"\0\0\0\x04jobs"), header, frame(3, b"{}")].concat()
    };
    let sent = keys(&played(&[(CLIENT, &[message("a"), message("b"), message("a")].concat())]), Exchange::Send);
    assert!(sent[0] != sent[1] && sent[0] == sent[2]);
}

pub fn strings(words: &str) -> String {
    let each = Vec::from_iter(words.split(' ').map(|word| format!("${}\r\n{word}\r\n", word.len())));
    format!("*{}\r\n{}", each.len(), each.concat())
}

#[test]
fn redis_lists_and_streams_are_queues() {
    let entry = |id, fields| format!("*2\r\n$3\r\n{id}\r\n{}", strings(fields));
    let talk = [
        (strings("RPUSH jobs a b c"), ":3\r\n".into()),
        (strings("XADD events MINID ~ 0-1 * kind d"), "$3\r\n1-0\r\n".into()),
        (strings("XADD events 1-1 kind e"), "$3\r\n1-1\r\n".into()),
        (strings("BLPOP other jobs 0"), strings("jobs a")),
        (strings("LPOP jobs"), "$1\r\nb\r\n".into()),
        (strings("LMPOP 1 jobs LEFT"), format!("*2\r\n$4\r\njobs\r\n{}", strings("c"))),
        (strings("BLPOP jobs 1"), "*-1\r\n".into()),
        (strings("XREAD STREAMS events 0"), format!("%1\r\n$6\r\nevents\r\n*1\r\n{}", entry("1-0", "kind d"))),
        (
            strings("XAUTOCLAIM events group me 0 0"),
            format!("*3\r\n$3\r\n0-0\r\n*1\r\n{}{}", entry("1-1", "kind e"), strings("0-5 0-6")),
        ),
        (strings("LPUSH alice a"), ":1\r\n".into()),
    ];
    let messages =
        Vec::from_iter(talk.iter().flat_map(|(ask, reply)| [(CLIENT, ask.as_bytes()), (SERVER, reply.as_bytes())]));
    let [job, event] = ["process jobs 0 ended", "process events 0 ended"];
    let sent = [&["send jobs 0 ok"; 3][..], &["send events 0 ok"; 2]].concat();
    let popped = ["BLPOP 0 ok", job, "LPOP 0 ok", job, "LMPOP 0 ok", job, "BLPOP 0 ok"];
    let read = ["XREAD 0 ok", event, "XAUTOCLAIM 0 ok", event, "send {db06c0} 0 ok"];
    assert_calls_however_split(&messages, &[&sent[..], &popped, &read].concat());
    let found = played(&messages);
    let [sent, processed] = [Exchange::Send, Exchange::Process].map(|exchange| keys(&found, exchange));
    assert_eq!(sent[..5], processed);
    assert_eq!(std::collections::BTreeSet::from_iter(sent.iter().flatten()).len(), 6);
}

#[test]
fn a_redis_acknowledgement_names_a_message_only_if_it_is_for_no_other() {
    let ids: [String; 8] = std::array::from_fn(|place| format!("179952002571{}-{place}", place.min(1)));
    let entries = ids.each_ref().map(|id| format!("*2\r\n$15\r\n{id}\r\n{}", strings("kind a"))).concat();
    for command in ["XACK events group", "XDEL events"] {
        for count in [1, 8] {
            let mut recording = Recording::connected();
            recording.ask(strings("XREADGROUP GROUP group me STREAMS events >"));
            recording.answer(format!("%1\r\n$6\r\nevents\r\n*8\r\n{entries}"));
            recording.ask(strings(&format!("{command} {}", ids[..count].join(" ")))).answer(":1\r\n");
            let found = recording.read();
            let naming = found.select(|span| span.shares.is_some());
            assert_eq!(naming.len(), usize::from(count == 1), "{command} of {count}");
        }
    }
}

#[test]
fn a_topic_that_goes_by_its_id_gets_its_name_from_a_commit() {
    let ask = |number| kafka(&[b"\0\x01\0\x10\0\0\0", &[number], b"\0\x03app\0"]);
    let answer = |number: u8| {
        let records = [&[0; 30][..], &[0, 0, 0, 0, 0, 65], &batch(40 + u64::from(number)), &[0, 0, 0]].concat();
        kafka(&[&[0, 0, 0, number], &[0; 11], &[2], &[7; 16], &[2], &records])
    };
    let head = b"\0\x08\0\x05\0\0\0\x02\0\x03app\0\x01g\0\0\0\x01\0\x01m";
    let commit = kafka(&[head, ONE_PARTITION, &42u64.to_be_bytes(), &[0, 0]]);
    let found =
        played(&[(CLIENT, &ask(1)), (SERVER, &answer(1)), (CLIENT, &commit), (CLIENT, &ask(3)), (SERVER, &answer(3))]);
    let processed = found.select(|span| span.exchange() == Exchange::Process);
    assert_eq!(Vec::from_iter(processed.iter().map(|span| span.method.as_str())), ["process", "process jobs"]);
    assert!(processed.iter().all(|span| span.facts.message_key.is_some()));
}

/// The sends, the messages that are counted instead, and whether the sender's traces may lack any.
fn recorded(found: &Found) -> (usize, u64, bool) {
    (keys(found, Exchange::Send).len(), found.unseen("unrecorded_messages"), found.has_loss())
}

#[test]
fn each_element_of_a_long_push_has_a_span_or_is_counted() {
    for (elements, expected) in [(5000, (5000, 0, false)), (9000, (8192, 808, true))] {
        let push = strings(&format!("RPUSH jobs{}", " a".repeat(elements)));
        assert_eq!(recorded(&played(&[(CLIENT, push.as_bytes()), (SERVER, b":1\r\n")])), expected);
    }
}

#[test]
fn each_record_of_a_packed_batch_has_a_span_or_is_counted() {
    for (count, packed_bytes, expected) in
        [(200u32, 450, (200, 0, false)), (600, 9000, (1, 599, true)), (400, 10, (1, 399, true))]
    {
        let header = [&[0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 4][..], &(count - 1).to_be_bytes(), &[0; 30]].concat();
        let batch = kafka(&[&[0; 8], &kafka(&[&header, &count.to_be_bytes(), &vec![0; packed_bytes]])]);
        let request = kafka(&[b"\0\0\0\x02\0\0\0\x01\0\x03app\0\0\0\0\0\x09", ONE_PARTITION, &batch]);
        assert_eq!(recorded(&played(&[(CLIENT, &request)])), expected);
    }
}

#[test]
fn a_count_of_records_that_their_bytes_cannot_hold_opens_no_spans_for_them() {
    for (compression, body_bytes, sends) in [(0, 41, 1), (0, 7 * 41 - 1, 1), (0, 7 * 41, 41), (4, 41, 1), (4, 82, 41)] {
        let header = [&[0, 0, 0, 0, 2, 0, 0, 0, 0, 0, compression, 0, 0, 0, 40][..], &[0; 33], &[41]].concat();
        let batch = kafka(&[&[0; 8], &kafka(&[&header, &vec![0; body_bytes]])]);
        let request = kafka(&[b"\0\0\0\x02\0\0\0\x01\0\x03app\0\x01\0\0\0\x09", ONE_PARTITION, &batch]);
        assert_eq!(recorded(&played(&[(CLIENT, &request)])), (sends, 41 - sends as u64, sends < 41));
    }
}

#[test]
fn a_pop_inside_a_transaction_gives_its_messages() {
    let asked = ["MULTI", "GET a", "LPOP jobs", "GET b", "LPOP events 2", "EXEC"].map(strings).concat();
    let results = format!("*4\r\n$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n{}", strings("d e"));
    let answered = ["+OK\r\n", &"+QUEUED\r\n".repeat(4), &results].concat();
    let commands = ["MULTI 0 ok", "GET 0 ok", "LPOP 0 ok", "GET 0 ok", "LPOP 0 ok", "EXEC 0 ok"];
    let expected = [&commands[..], &["process jobs 0 ended"], &["process events 0 ended"; 2]].concat();
    assert_calls_however_split(&[(CLIENT, asked.as_bytes()), (SERVER, answered.as_bytes())], &expected);
}

#[test]
fn the_records_of_an_aborted_kafka_transaction_are_nobodys_work() {
    let of_producer = |(offset, producer, attributes)| {
        let mut batch = batch(offset);
        (batch[22], batch[50]) = (attributes, producer);
        batch
    };
    let batches = [(40, 7, 0x10), (41, 7, 0x30), (42, 7, 0x10), (43, 8, 0x10), (44, 7, 0x30), (45, 7, 0x10)];
    let aborted = [&[0, 0, 0, 1][..], &7u64.to_be_bytes(), &42u64.to_be_bytes()].concat();
    let records = kafka(&[&batches.map(of_producer).concat()]);
    let found = played(&[
        (CLIENT, &kafka(&[b"\0\x01\0\x04\0\0\0\x02\0\x03app\xff\xff\xff\xff"])),
        (SERVER, &kafka(&[&[0, 0, 0, 2, 0, 0, 0, 0], ONE_PARTITION, &[0; 18], &aborted, &records])),
    ]);
    let processed = found.select(|span| span.exchange() == Exchange::Process);
    assert_eq!(Vec::from_iter(processed.iter().map(|span| (span.seq - processed[0].seq) / 64)), [0, 3, 5]);
}

#[test]
fn a_kafka_follower_is_known_by_its_tagged_id() {
    let tag = |replica: i32| [&[1, 1, 13][..], &replica.to_be_bytes(), &[0; 9]].concat();
    for (tags, processed) in [(vec![0], 1), (tag(-1), 1), (tag(2), 0)] {
        let forgotten = [&[2][..], &[8; 16], &[2, 0, 0, 0, 1, 0]].concat();
        let ask = kafka(&[b"\0\x01\0\x0f\0\0\0\x04\0\x03app\0", &[0; 21], &[1], &forgotten, &[1], &tags]);
        let records = [&[0; 30][..], &[0, 0, 0, 0, 0, 65], &batch(41), &[0, 0, 0]].concat();
        let answer = kafka(&[&[0, 0, 0, 4], &[0; 11], &[2], &[7; 16], &[2], &records]);
        assert_eq!(keys(&played(&[(CLIENT, &ask), (SERVER, &answer)]), Exchange::Process).len(), processed);
    }
}

#[test]
#[should_panic(expected = "it is not followed")]
fn known_issue_a_dead_letter_is_not_joined_to_its_send() {
    let is_joined = |route| {
        let found = played(&[(CLIENT, &publish(route, "a job")), (SERVER, &deliver(1, "a job"))]);
        keys(&found, Exchange::Send)[0] == keys(&found, Exchange::Process)[0]
    };
    assert!(is_joined("jobs"));
    assert!(is_joined("first-try"), "it is not followed");
}

#[test]
#[should_panic(expected = "it is not followed")]
fn known_issue_a_redis_publish_is_joined_to_its_subscribers() {
    let found = played(&[
        (CLIENT, strings("SUBSCRIBE jobs").as_bytes()),
        (SERVER, b"*3\r\n$9\r\nsubscribe\r\n$4\r\njobs\r\n:1\r\n"),
        (SERVER, strings("message jobs a").as_bytes()),
    ]);
    let sent = played(&[(CLIENT, strings("PUBLISH jobs a").as_bytes()), (SERVER, b":1\r\n")]);
    assert_eq!(sent.calls().len(), 1);
    let key = keys(&sent, Exchange::Send).pop().flatten();
    assert!(key.is_some() && keys(&found, Exchange::Process) == [key], "it is not followed");
}

#[test]
fn more_kafka_topics_than_are_remembered_cost_only_names() {
    let topic = |id: u128| [b"\0\0\x05jobs", &id.to_be_bytes()[..], &[0, 1, 0, 0, 0, 0, 0]].concat();
    let records = [&[0; 30][..], &[0, 0, 0, 0, 0, 65], &batch(41), &[0, 0, 0]].concat();
    for (count, process) in [(8000u16, "process jobs 0 ended"), (9000, "process 0 ended")] {
        let (listed, topics) =
            ([(count + 1) as u8 | 0x80, ((count + 1) >> 7) as u8], (0..count.into()).flat_map(topic));
        let found = played(&[
            (CLIENT, &kafka(&[b"\0\x03\0\x0c\0\0\0\x02\0\x03app\0\0"])),
            (SERVER, &kafka(&[b"\0\0\0\x02\0\0\0\0\0\x01\0\0\0\0\x01", &listed, &Vec::from_iter(topics), &[0]])),
            (CLIENT, &kafka(&[b"\0\x01\0\x10\0\0\0\x04\0\x03app\0\0\0\x01\xf4"])),
            (SERVER, &kafka(&[&[0, 0, 0, 4], &[0; 11], &[2], &[0; 16], &[2], &records])),
        ]);
        assert_eq!(found.calls(), ["Metadata 0 ok", "poll 0 ok", process]);
    }
}

#[test]
fn a_tenants_name_that_begins_a_topic_is_hidden() {
    assert!(!played(&[(CLIENT, &publish("kowalski_orders", "a"))]).calls()[0].contains("kowalski"), "it is kept");
}

/// It has the shape of `pgbench_accounts`.
#[test]
fn a_firms_name_that_begins_a_topic_is_hidden() {
    assert!(!played(&[(CLIENT, &publish("initech_orders", "a"))]).calls()[0].contains("initech"), "it is kept");
}
