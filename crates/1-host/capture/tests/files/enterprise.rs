//! SQL Server's TDS, Cassandra, Thrift and MQTT.

use reqpath_records::{Exchange, Kind, Outcome, Protocol, Span};

use crate::recording::{CLIENT, Connection, Found, Recording, SERVER, assert_calls_however_split, played};

fn statements(found: &Found) -> Vec<&'static str> {
    found.spans(Kind::Client).iter().filter_map(|span| Some(span.facts.statement?.as_str())).collect()
}

fn outcomes(found: &Found) -> Vec<Option<Outcome>> {
    found.spans(Kind::Client).iter().map(Span::outcome).collect()
}

pub fn wide(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn tds_part(kind: u8, is_last: bool, payload: &[u8]) -> Vec<u8> {
    [&[kind, is_last.into()][..], &(8 + payload.len() as u16).to_be_bytes(), &[0, 0, 1, 0], payload].concat()
}

pub fn tds(kind: u8, parts: &[&[u8]]) -> Vec<u8> {
    tds_part(kind, true, &parts.concat())
}

pub const HEADERS: &[u8] = b"\x16\0\0\0\x12\0\0\0\x02\0\0\0\0\0\0\0\0\0\x01\0\0\0";
const PRELOGIN: &[u8] = b"\0\0\x0b\0\x06\x01\0\x11\0\x01\xff\x10\0\0\0\0\0";

fn batch(text: &str) -> Vec<u8> {
    tds(1, &[HEADERS, &wide(text)])
}

pub fn procedure(number: u8, parameters: &[&[u8]]) -> Vec<u8> {
    tds(3, &[HEADERS, &[0xff, 0xff, number, 0, 0, 0], &parameters.concat()])
}

pub fn nvarchar(text: &str) -> Vec<u8> {
    [&b"\0\0\xe7\x40\x1f\0\0\0\0\0"[..], &(2 * text.len() as u16).to_le_bytes(), &wide(text)].concat()
}

fn done(status: u8) -> Vec<u8> {
    [&[0xfd, status][..], &[0; 11]].concat()
}

fn error(number: u32, severity: u8) -> Vec<u8> {
    let fields = [&number.to_le_bytes()[..], &[1, severity, 2, 0], &wide("no"), &[0, 0, 1, 0, 0, 0]].concat();
    [&[0xaa, fields.len() as u8, 0][..], &fields].concat()
}

#[test]
fn tds_names_batches_procedures_and_prepared_statements() {
    let (ok, handle) = (tds(4, &[&done(0)]), b"\0\0\x26\x04\x04\x07\0\0\0");
    let in_chunks = [&b"\0\0\xe7\xff\xff\0\0\0\0\0\x22\0\0\0\0\0\0\0\x0e\0\0\0"[..], &wide("DELETE "), b"\x14\0\0\0"];
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &tds(18, &[PRELOGIN, &[0]])),
        (SERVER, &tds(4, &[PRELOGIN, &[2]])),
        (CLIENT, &tds(16, &[&[9; 40]])),
        (SERVER, &ok),
        (CLIENT, &tds(14, &[HEADERS, &[5, 0, 0, 0]])),
        (SERVER, &ok),
        (CLIENT, &batch("SELECT [o].[id] FROM [dbo].[orders] AS [o] WHERE name = N'a''b' AND id IN (@p0, @p1)")),
        (SERVER, &ok),
        (CLIENT, &procedure(10, &[&in_chunks.concat(), &wide("FROM carts"), &[0; 4]])),
        (SERVER, &tds(4, &[&error(547, 16), &done(1), &done(0)])),
        (CLIENT, &procedure(13, &[b"\0\x01\x26\x04\0", &nvarchar("@P0 int"), &nvarchar("UPDATE items SET a = @P0")])),
        (SERVER, &tds(4, &[b"\x79\0\0\0\0\xac\0\0\0\x01\0\0\0\0\0\0", &handle[2..], &done(0)])),
        (CLIENT, &procedure(12, &[handle])),
        (SERVER, &tds(4, &[&error(40501, 20), &done(2)])),
        (CLIENT, &procedure(15, &[handle])),
        (SERVER, &ok),
        (CLIENT, &procedure(12, &[handle])),
        (SERVER, &tds(4, &[&done(2)])),
        (CLIENT, &tds(3, &[HEADERS, &[15, 0], &wide("dbo.[get_order]"), &[0, 0]])),
        (SERVER, &ok),
    ];
    let expected = [
        "login 0 ok",
        "BEGIN 0 ok",
        "SELECT orders 0 ok",
        "DELETE carts 547 failed",
        "UPDATE items 0 ok",
        "UPDATE items 40501 failed",
        "DEALLOCATE 0 ok",
        "EXECUTE 0 failed",
        "EXEC get_order 0 ok",
    ];
    assert_calls_however_split(&messages, &expected);
    let found = played(&messages);
    assert_eq!(statements(&found)[0], "SELECT o.id FROM dbo.orders AS o WHERE name = ? AND id IN (?)");
    assert_eq!(outcomes(&found)[3..6], [Outcome::Rejected, Outcome::Ok, Outcome::Throttled].map(Some));
}

#[test]
fn a_message_of_tds_may_have_many_packets_and_its_error_may_follow_rows() {
    let request = [HEADERS, &wide("SELECT a, b, c FROM orders")].concat();
    let reply = [&[0xaa; 40][..], &error(8134, 16), &done(1), &done(0)].concat();
    let parts = |kind, whole: &[u8], at| [tds_part(kind, false, &whole[..at]), tds(kind, &[&whole[at..]])].concat();
    let messages: [(usize, &[u8]); _] = [(CLIENT, &parts(1, &request, 40)), (SERVER, &parts(4, &reply, 50))];
    assert_calls_however_split(&messages, &["SELECT orders 8134 failed"]);
}

#[test]
fn a_cancelled_query_of_tds_has_failed_only_if_its_reply_had_not_begun() {
    let (query, attention, acknowledged) = (batch("SELECT * FROM orders"), tds(6, &[]), tds(4, &[&done(0x20)]));
    let mut recording = Recording::midway();
    recording.ask(&query).wait_ms(90).ask(&attention).answer(&acknowledged);
    recording.ask(&query).answer(tds_part(4, false, &[7; 60])).ask(&attention).answer(&acknowledged);
    let found = recording.ask(&query).answer(tds(4, &[&done(0)])).ask(&attention).answer(&acknowledged).read();
    assert_eq!(outcomes(&found), [Some(Outcome::GaveUp), None, Some(Outcome::Ok)]);
    assert_eq!(found.unseen("stray_responses"), 0);
}

#[test]
fn a_reply_of_tds_that_is_broken_off_by_a_cancellation_is_no_error() {
    let (query, attention, acknowledged) = (batch("SELECT * FROM orders"), tds(6, &[]), tds(4, &[&done(0x20)]));
    let (mut recording, rows) = (Recording::midway(), tds_part(4, false, &[7; 60]));
    recording.ask(&query).answer(&rows).ask(&attention).answer(tds(4, &[&done(2)])).answer(&acknowledged);
    recording.ask(&query).answer(&rows).ask(&attention).answer(tds(4, &[&error(8134, 16), &done(2)]));
    assert_eq!(recording.answer(&acknowledged).read().calls(), ["SELECT orders 0 ended", "SELECT orders 8134 failed"]);
}

#[test]
fn tds_is_read_from_a_login_with_no_prelogin() {
    let (login, ok) = (tds(16, &[b"\x5e\0\0\0\x01\0\0\x71", &[0; 86]]), tds(4, &[&done(0)[..9]]));
    let query = tds(1, &[&wide("SELECT a FROM orders")]);
    let messages: [(usize, &[u8]); _] =
        [(CLIENT, &login), (SERVER, &ok), (CLIENT, &query), (SERVER, &tds(4, &[&done(2)[..9]]))];
    assert_eq!(played(&messages).calls(), ["login 0 ok", "SELECT orders 0 failed"]);
}

#[test]
fn the_sessions_of_mars_overlap() {
    let session = |flags, id, packet: &[u8]| {
        [&[0x53, flags, id, 0][..], &(16 + packet.len() as u32).to_le_bytes(), &[0; 8], packet].concat()
    };
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &session(8, 0, &batch("SELECT * FROM orders"))),
        (CLIENT, &[session(1, 1, b""), session(8, 1, &batch("DELETE FROM carts"))].concat()),
        (SERVER, &[session(2, 0, b""), session(8, 1, &tds(4, &[&done(2)]))].concat()),
        (SERVER, &session(8, 0, &tds(4, &[&done(0)]))),
    ];
    assert_calls_however_split(&messages, &["SELECT orders 0 ok", "DELETE carts 0 failed"]);
}

#[test]
fn tds_is_read_behind_an_encrypted_login_and_has_opaque_calls_if_all_is_encrypted() {
    let record = |bytes: u8| [&[23, 3, 3, 0, bytes][..], &vec![0xc7; bytes.into()]].concat();
    let opened = |encryption| {
        let mut recording = Recording::connected();
        recording.ask(tds(18, &[PRELOGIN, &[encryption]])).answer(tds(4, &[PRELOGIN, &[encryption]]));
        recording.ask(tds(18, &[b"\x16\x03\x01\0\x02\x01\0"])).answer(tds(18, &[b"\x16\x03\x03\0\x02\x02\0"]));
        recording.ask(record(200));
        recording
    };
    let ok = tds(4, &[&done(0)]);
    let found = opened(0).answer(&ok).ask(batch("SELECT * FROM orders")).answer(&ok).read();
    assert_eq!(found.calls(), ["login 0 ok", "SELECT orders 0 ok"]);
    let found = opened(1).answer(record(150)).wait_ms(20).ask(record(120)).answer(record(90)).wait_ms(300).read();
    assert_eq!(found.calls(), ["TLS 0 ended"; 2]);
}

#[test]
fn no_piece_of_a_uuid_is_in_a_statement_of_cassandras_wherever_it_is_cut() {
    let query = cql(4, 0, 1, 7, &long_string("SELECT * FROM orders WHERE id = beefbeef-beef-beef-beef-beefbeefbeef"));
    for snap_length in 75..=40 + query.len() {
        let found = Recording { snap_length, ..Recording::connected() }.ask(&query).read();
        assert!(matches!(statements(&found)[..], [shape] if !shape.contains("be")), "{:?}", statements(&found));
    }
}

#[test]
fn the_rest_of_a_statement_of_tds_whose_start_was_lost_is_not_read() {
    let (query, ok) = (batch("SELECT * FROM orders"), tds(4, &[&done(0)]));
    let mut recording = Recording::connected();
    recording.ask(&query).answer(&ok).ask(tds_part(1, false, &[HEADERS, &wide("SELECT '")].concat())).lose_last();
    recording.ask(tds(1, &[&wide("DELETE FROM secrets'")])).answer(&ok);
    recording.ask(&query).answer(tds(4, &[&done(2)])).lose_last().ask(&query).answer(&ok);
    assert_eq!(
        recording.read().calls(),
        ["SELECT orders 0 ok", "SQL 0 ok", "SELECT orders 0 endless", "SELECT orders 0 ok"]
    );
}

pub fn cql(version: u8, flags: u8, stream: u16, opcode: u8, body: &[u8]) -> Vec<u8> {
    [&[version, flags][..], &stream.to_be_bytes(), &[opcode], &long_string(body)].concat()
}

pub fn long_string(text: impl AsRef<[u8]>) -> Vec<u8> {
    [&(text.as_ref().len() as u32).to_be_bytes(), text.as_ref()].concat()
}

const VOID: &[u8] = &[0, 0, 0, 1];

#[test]
fn cassandra_answers_in_any_order_and_a_statements_id_holds_on_every_connection() {
    let id = [&[0, 16][..], &[7; 16]].concat();
    let query = "SELECT a FROM shop.orders WHERE id = abcdef12-abcd-4bcd-abcd-abcdefabcdef // note";
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &cql(4, 0, 0, 1, b"\0\x01\0\x0bCQL_VERSION\0\x053.0.0")),
        (SERVER, &cql(0x84, 0, 0, 2, b"")),
        (CLIENT, &cql(4, 0, 1, 7, &long_string(query))),
        (CLIENT, &cql(4, 0, 2, 9, &long_string("INSERT INTO carts (a) VALUES (?)"))),
        (SERVER, &[cql(0x84, 0, 2, 8, &[&[0, 0, 0, 4], &id[..]].concat()), cql(0x84, 0, 0xffff, 12, b"")].concat()),
        (SERVER, &cql(0x84, 8, 1, 0, b"\0\x01\0\x01w\0\0\x10\x01")),
        (CLIENT, &[cql(4, 0, 1, 10, &id), cql(4, 0, 2, 13, &[&[0, 0, 1, 1], &id[..]].concat())].concat()),
        (SERVER, &[cql(0x84, 0, 2, 8, VOID), cql(0x84, 0, 1, 0, b"\0\0\x25\0")].concat()),
    ];
    let expected =
        ["STARTUP 0 ok", "SELECT orders 4097 failed", "PREPARE 0 ok", "INSERT carts 9472 ok", "INSERT carts 0 ok"];
    assert_calls_however_split(&messages, &expected);
    assert_eq!(statements(&played(&messages))[0], "SELECT a FROM shop.orders WHERE id = ?");

    let mut recording = Recording::midway();
    recording.ask(messages[3].1).answer(messages[4].1).on = Connection::new("198.18.0.1:40001", "198.18.0.2:8080");
    recording.ask(cql(4, 0, 5, 10, &id)).answer(cql(0x84, 0, 5, 8, VOID)).lose_last();
    recording.ask(cql(4, 0, 6, 10, &id)).answer(cql(0x84, 0, 9, 8, VOID));
    recording.ask(cql(4, 0, 7, 10, &id)).answer(cql(0x84, 0, 7, 8, VOID));
    let calls = recording.read().calls();
    assert_eq!(calls, ["PREPARE 0 ok", "INSERT carts 0 endless", "INSERT carts 0 endless", "INSERT carts 0 ok"]);
}

/// With `is_packed` it has the longer header, and is a block of LZ4 with only literals.
fn segment(is_self_contained: bool, is_packed: bool, plain: &[u8]) -> Vec<u8> {
    let (bytes, flag) = (plain.len() as u64, u64::from(is_self_contained));
    let (fields, header_bytes, payload) = match is_packed {
        true => ((bytes + 2) | bytes << 17 | flag << 34, 5, [&[0xf0, plain.len() as u8 - 15], plain].concat()),
        false => (bytes | flag << 17, 3, plain.to_vec()),
    };
    let (header, mut crc) = (&fields.to_le_bytes()[..header_bytes], 0x87_5060_u32);
    for byte in header {
        crc ^= u32::from(*byte) << 16;
        (0..8).for_each(|_| crc = (crc << 1) ^ if crc & 0x80_0000 != 0 { 0x197_4f0b } else { 0 });
    }
    [header, &crc.to_le_bytes()[..3], &payload, &[0; 4]].concat()
}

#[test]
fn a_segment_of_cassandras_holds_several_messages_or_a_part_of_one() {
    let query = |stream, table| cql(5, 0, stream, 7, &long_string(format!("SELECT * FROM {table}")));
    let rows = cql(0x85, 0, 1, 8, &[2; 40]);
    for is_packed in [false, true] {
        let messages: [(usize, &[u8]); _] = [
            (CLIENT, &cql(5, 0, 0, 5, b"")),
            (SERVER, &cql(0x85, 0, 0, 6, b"\0\0")),
            (CLIENT, &segment(true, is_packed, &[query(1, "orders"), query(2, "carts")].concat())),
            (SERVER, &segment(true, is_packed, &cql(0x85, 0, 2, 0, b"\0\0\x22\0\0\0"))),
            (SERVER, &segment(false, is_packed, &rows[..25])),
            (SERVER, &segment(false, is_packed, &rows[25..])),
        ];
        assert_calls_however_split(&messages, &["OPTIONS 0 ok", "SELECT orders 0 ok", "SELECT carts 8704 failed"]);
        assert_eq!(played(&messages[2..]).durations_ms(Kind::Client), [3, 1]);
    }
}

pub fn thrift(is_compact: bool, kind: u8, name: &str, number: u8, fields: &[u8]) -> Vec<u8> {
    match is_compact {
        true => [&[0x82, kind << 5 | 1, number, name.len() as u8], name.as_bytes(), fields, &[0]].concat(),
        false => [&[0x80, 1, 0, kind][..], &long_string(name), &[0, 0, 0, number], fields, &[0]].concat(),
    }
}

#[test]
fn thrift_is_read_in_both_encodings_with_frames_or_without() {
    // A string, a list of structs, a map from numbers to lists, and a truth value.
    let arguments: [&[u8]; 2] = [
        b"\x0b\0\x01\0\0\0\x02ab\x0f\0\x02\x0c\0\0\0\x02\x08\0\x01\0\0\0\x07\0\0\
          \x0d\0\x03\x06\x0f\0\0\0\x01\0\x05\x04\0\0\0\x01\0\0\0\0\0\0\0\0\x02\0\x04\x01",
        b"\x18\x02ab\x19\x2c\x15\x8e\x01\0\0\x1b\x01\x49\x0a\x17\0\0\0\0\0\0\0\0\x11",
    ];
    let results: [[&[u8]; 2]; 2] = [[b"\x08\0\0\0\0\0\x04", b"\x0c\0\x02\0"], [b"\x05\0\x08", b"\x2c\0"]];
    for (is_compact, is_framed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (arguments, [result, thrown]) = (arguments[is_compact as usize], results[is_compact as usize]);
        let message = |kind, name, number, fields| {
            let message = thrift(is_compact, kind, name, number, fields);
            if is_framed { long_string(message) } else { message }
        };
        let messages: [(usize, &[u8]); _] = [
            (CLIENT, &[message(4, "note", 1, arguments), message(1, "Rates:quote", 2, arguments)].concat()),
            (CLIENT, &[message(1, "book", 3, b""), message(1, "ping", 4, b""), message(1, "cancel", 5, b"")].concat()),
            (SERVER, &[message(2, "book", 3, thrown), message(2, "quote", 2, result)].concat()),
            (SERVER, &[message(3, "cancel", 5, b""), message(2, "ping", 4, b"")].concat()),
        ];
        let expected = [
            "call note 0 ended",
            "call Rates:quote 0 ok",
            "call book 2 failed",
            "call ping 0 ok",
            "call cancel 0 failed",
        ];
        assert_calls_however_split(&messages, &expected);
        let served = played(&messages).spans(Kind::Server);
        assert_eq!((served.len(), served[0].req_bytes as usize), (4, message(1, "Rates:quote", 2, arguments).len()));
    }
}

#[test]
fn a_lost_reply_of_thrift_shifts_no_later_one_though_all_have_one_number() {
    let (call, mut recording) = (thrift(false, 1, "quote", 0, b""), Recording::midway());
    recording.ask(&call).answer(thrift(false, 2, "quote", 0, b"")).lose_last();
    recording.ask(&call).answer(thrift(false, 2, "quote", 0, b""));
    recording.ask(&call).answer(thrift(false, 3, "quote", 0, b""));
    // An old library does not mark a call that gets no reply.
    recording.ask(thrift(false, 1, "note", 0, b"")).ask(&call).answer(thrift(false, 2, "quote", 0, b""));
    let calls = recording.read().calls();
    assert_eq!(calls[0], "call quote 0 endless");
    assert_eq!(calls[2..], ["call quote 0 failed", "call note 0 endless", "call quote 0 ok"]);
}

pub fn mqtt(first: u8, fields: &[&[u8]]) -> Vec<u8> {
    [&[first, fields.concat().len() as u8][..], &fields.concat()].concat()
}

const JOBS: &[u8] = b"\0\x08jobs/new";

fn keys(found: &Found, exchange: Exchange) -> Vec<u64> {
    let spans =
        found.select(|span| span.exchange() == exchange && (span.kind == Kind::Client) == (exchange == Exchange::Send));
    spans.iter().map(|span| span.facts.message_key.unwrap().bits()).collect()
}

#[test]
fn a_message_of_mqtt_is_open_until_its_last_acknowledgement() {
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &mqtt(0x10, &[b"\0\x04MQTT\x04\x02\0\x3c\0\x01a"])),
        (SERVER, b"\x20\x02\0\0"),
        (CLIENT, &[mqtt(0x82, &[b"\0\x01", JOBS, &[1]]), mqtt(0x30, &[JOBS, b"a"]), vec![0xc0, 0]].concat()),
        (CLIENT, &[mqtt(0x32, &[JOBS, b"\0\x02b"]), mqtt(0x34, &[JOBS, b"\0\x03c"])].concat()),
        (SERVER, b"\x90\x03\0\x01\x80\xd0\0\x50\x02\0\x03\x40\x02\0\x02"),
        (SERVER, &[mqtt(0x30, &[JOBS, b"a"]), mqtt(0x32, &[JOBS, b"\0\x03b"]), mqtt(0x30, &[JOBS, b"c"])].concat()),
        (CLIENT, b"\x62\x02\0\x03\x40\x02\0\x03"),
        (SERVER, b"\x70\x02\0\x03"),
    ];
    let sends =
        ["login 0 ok", "subscribe 128 failed", "send jobs/new 0 ended", "send jobs/new 0 ok", "send jobs/new 0 ok"];
    let work = ["process jobs/new 0 ended", "process jobs/new 0 ok", "process jobs/new 0 ended"];
    assert_calls_however_split(&messages, &[&sends[..], &work].concat());
    let found = played(&messages);
    assert_eq!(found.durations_ms(Kind::Client)[2..], [0, 1, 4]);
    assert_eq!(keys(&found, Exchange::Send), keys(&found, Exchange::Process));
}

#[test]
fn a_message_of_mqtt_has_one_key_under_any_version_or_alias_also_on_an_old_connection() {
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &mqtt(0x10, &[b"\0\x04MQTT\x05\x02\0\x3c\0\0\x01a"])),
        (SERVER, b"\x20\x03\0\0\0"),
        (CLIENT, &mqtt(0x32, &[JOBS, b"\0\x01\x03\x23\0\x01", b"{\"job\":17}"])),
        (CLIENT, &mqtt(0x32, &[b"\0\0\0\x02\x03\x23\0\x01", b"{\"job\":17}"])),
        (SERVER, b"\x40\x03\0\x01\x10\x40\x03\0\x02\x97"),
    ];
    assert_calls_however_split(&messages, &["login 0 ok", "send jobs/new 0 ok", "send jobs/new 151 failed"]);
    let sent = keys(&played(&messages), Exchange::Send);
    for properties in [&b""[..], b"\0", b"\x02\x0b\x05"] {
        let delivery = |id| mqtt(0x32, &[JOBS, &[0, id], properties, b"{\"job\":17}"]);
        let mut recording = Recording::midway();
        recording.ask(b"\xc0\0").answer(delivery(1)).ask(b"\x40\x02\0\x01").answer(delivery(2)).ask(b"\x40\x02\0\x02");
        let found = recording.read();
        assert_eq!(found.calls(), ["process jobs/new 0 ok"; 2]);
        assert_eq!(keys(&found, Exchange::Process), sent);
    }
}

#[test]
fn a_subscriber_does_not_listen_though_it_serves_messages() {
    let mut recording = Recording::midway();
    for id in 1..4 {
        recording.answer(mqtt(0x32, &[JOBS, &[0, id], b"job"])).ask([0x40, 2, 0, id]);
    }
    assert_eq!(recording.read().calls(), ["process jobs/new 0 ok"; 3]);
}

#[test]
fn an_old_publisher_of_mqtt_is_read_and_keyed_as_a_new_one_is() {
    for topic in ["jobs/new", "hall 2/door", "küche/tür"] {
        let send = |id| mqtt(0x30, &[&[0, topic.len() as u8], topic.as_bytes(), &[0, 0, 0, id], b"some payload"]);
        let [mut old, mut new] = [Recording::midway(), Recording::connected()];
        new.ask(mqtt(0x10, &[b"\0\x04MQTT\x04\x02\0\x3c\0\x01a"])).answer(b"\x20\x02\0\0");
        let [old, new] = [&mut old, &mut new].map(|it| keys(&it.ask(send(7)).ask(send(8)).read(), Exchange::Send));
        assert!(old == new && old.len() == 2 && old[0] != old[1], "{topic}: {old:?}, {new:?}");
    }
}

#[test]
fn a_lost_acknowledgement_of_mqtt_is_no_success() {
    let (send, mut recording) = (|id| mqtt(0x32, &[JOBS, &[0, id], b"job"]), Recording::midway());
    recording.ask(send(1)).answer(b"\x40\x02\0\x01").ask(send(2)).answer(b"\x40\x02\0\x02").lose_last();
    recording.answer(b"\xd0\0").ask(send(3)).answer(b"\x40\x02\0\x03");
    let found = recording.read();
    assert_eq!(found.calls(), ["send jobs/new 0 ok", "send jobs/new 0 endless", "send jobs/new 0 ok"]);
    // A node of the earlier release would store the word as `other` when it merges.
    assert_eq!(found.spans(Kind::Client)[0].facts.at_fourth_level().protocol, Some(Protocol::Other));
}
