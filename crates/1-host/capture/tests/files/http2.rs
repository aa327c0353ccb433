use reqpath_records::Kind;

use crate::recording::{CLIENT, Packet, Recording, SERVER, assert_calls_however_split};
use crate::tcp::idle;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Indexes every field, as gRPC's encoders do.
#[derive(Default)]
pub struct Encoder {
    table: Vec<(String, String)>,
}

impl Encoder {
    fn block(&mut self, fields: &[(&str, &str)]) -> Vec<u8> {
        let text = |text: &str| {
            let mut packed = Vec::new();
            httlib_huffman::encode(text.as_bytes(), &mut packed).unwrap();
            [vec![0x80 | packed.len() as u8], packed].concat()
        };
        let mut block = Vec::new();
        for &(name, value) in fields {
            let fixed = [(":method", "POST", 3), (":status", "200", 8), (":path", "/", 4), ("content-type", "", 31)];
            let learned = self.table.iter().rev().zip(62..).map(|((name, value), index)| (&**name, &**value, index));
            let named: Vec<_> = fixed.into_iter().chain(learned).filter(|entry| entry.0 == name).collect();
            if let Some((_, _, index)) = named.iter().find(|entry| entry.1 == value) {
                block.push(0x80 | index);
                continue;
            }
            match named.first() {
                Some((_, _, index @ ..63)) => block.push(0x40 | index),
                Some((_, _, index)) => block.extend([0x7f, index - 63]),
                None => block.extend([vec![0x40], text(name)].concat()),
            }
            block.extend(text(value));
            self.table.push((name.into(), value.into()));
        }
        block
    }

    pub fn headers(&mut self, stream: u32, flags: u8, fields: &[(&str, &str)]) -> Vec<u8> {
        frame(1, END_HEADERS | flags, stream, &self.block(fields))
    }

    pub fn call(&mut self, stream: u32, path: &str) -> Vec<u8> {
        let fields = [(":method", "POST"), (":path", path), ("content-type", "application/grpc")];
        [self.headers(stream, 0, &fields), frame(0, END_STREAM, stream, &[0; 5])].concat()
    }

    fn reply(&mut self, stream: u32, code: &str) -> Vec<u8> {
        let head = self.headers(stream, 0, &[(":status", "200"), ("content-type", "application/grpc")]);
        [head, frame(0, 0, stream, &[0; 5]), self.headers(stream, END_STREAM, &[("grpc-status", code)])].concat()
    }
}

#[test]
fn a_grpc_response_that_ends_with_no_trailers_has_failed() {
    let head = Encoder::default().headers(1, 0, &[(":status", "200"), ("content-type", "application/grpc")]);
    let mut recording = Recording::connected();
    recording.ask([PREFACE, &Encoder::default().call(1, "/shop.Cart/Get")].concat());
    assert_eq!(
        recording.answer(head).answer(frame(0, END_STREAM, 1, &[0; 5])).read().calls(),
        ["/shop.Cart/Get 13 failed"]
    );
}

#[test]
fn eight_streams_in_one_write_are_answered_in_reverse() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let statuses = ["200", "201", "202", "404", "500", "503", "200", "429"];
    let request = |index: u32| client.headers(2 * index + 1, END_STREAM, &[(":method", "GET"), (":path", "/a/7?k=v")]);
    let requests = [PREFACE.to_vec(), frame(4, 0, 0, &[])].into_iter().chain((0..8).map(request)).collect::<Vec<_>>();
    let response = |index: u32| {
        let head = server.headers(2 * index + 1, 0, &[(":status", statuses[index as usize])]);
        [head, frame(0, END_STREAM, 2 * index + 1, b"body")].concat()
    };
    let responses: Vec<_> = (0..8).rev().flat_map(response).collect();
    let expected =
        statuses.map(|status| format!("GET /a/{{id}} {status} {}", if status >= "500" { "failed" } else { "ok" }));
    assert_calls_however_split(
        &[(CLIENT, &requests.concat()), (SERVER, &responses)],
        &expected.each_ref().map(|call| &**call),
    );
}

#[test]
fn a_stream_that_was_cancelled_in_a_cut_does_not_take_the_late_answer() {
    for (is_cut, outcome) in [(true, "failed"), (false, "ok")] {
        let (mut client, mut server, mut recording) = (Encoder::default(), Encoder::default(), Recording::connected());
        let calls = [1, 3].map(|stream| client.call(stream, "/shop.Cart/Add")).concat();
        let request = recording.ask([PREFACE, &calls].concat()).packets.last().unwrap().clone();
        idle(&mut recording, 10);
        recording.packets.extend(is_cut.then_some(Packet { time_ns: recording.now_ns, ..request }));
        idle(&mut recording, 20);
        let held_ns = recording.now_ns - 1_000_000_000;
        recording.answer([frame(4, 0, 0, &[]), server.reply(1, "0"), server.reply(3, "0")].concat());
        let found = recording.ask(frame(3, 0, 1, &[0, 0, 0, 8])).read();
        assert_eq!(found.calls(), [outcome, "ok"].map(|outcome| format!("/shop.Cart/Add 0 {outcome}")));
        let mut losses = found.batches.iter().take_while(|it| it.spans.is_empty()).flat_map(|it| &it.coverage);
        let may_lack_calls = losses.any(|it| it.losses.iter().any(|it| (it.from_ns..it.until_ns).contains(&held_ns)));
        assert_eq!(may_lack_calls, is_cut);
    }
}

#[test]
fn grpc_takes_its_status_from_the_trailers() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let calls = [1, 3, 5, 7].map(|stream| client.call(stream, "/shop.v1.Cart/Add2")).concat();
    let (fine, failed) = (server.reply(1, "0"), server.reply(3, "14"));
    let trailers_only = server.headers(5, END_STREAM, &[(":status", "200"), ("grpc-status", "12")]);
    let messages: [(usize, &[u8]); _] = [
        (SERVER, &frame(4, 0, 0, &[0, 3, 0, 0, 1, 0])),
        (CLIENT, &[PREFACE, &calls].concat()),
        (SERVER, &[fine, failed, trailers_only].concat()),
        (CLIENT, &frame(3, 0, 7, &[0, 0, 0, 8])),
    ];
    let expected =
        ["0 ok", "14 failed", "12 failed", "0 failed"].map(|outcome| format!("/shop.v1.Cart/Add2 {outcome}"));
    assert_calls_however_split(&messages, &expected.each_ref().map(|call| &**call));
}

#[test]
fn a_channel_joined_midway_never_misnames_a_method() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut recording = Recording::midway();
    let (old, other_old, new) = ("/shop.Cart/Get", "/shop.Cart/Add", "/shop.Cart/Empty");
    let later = [(old, "0"), (new, "0"), (other_old, "0"), (new, "13"), (old, "13")];
    let calls = [(old, "0"), (other_old, "0")].repeat(25).into_iter().chain(later);
    for (number, (path, code)) in (0..).zip(calls) {
        if number == 50 {
            recording.packets.clear();
        }
        recording.ask(client.call(2 * number + 1, path)).answer(server.reply(2 * number + 1, code));
    }
    let expected = [
        "unknown 0 ended",
        "/shop.Cart/Empty 0 ended",
        "unknown 0 ended",
        "/shop.Cart/Empty 13 failed",
        "unknown 13 failed",
    ];
    assert_eq!(recording.read().calls(), expected);
}

#[test]
fn a_lost_header_block_makes_older_names_unknown() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut recording = Recording::connected();
    recording.ask([PREFACE, &client.call(1, "/a.B/First")].concat()).answer(server.reply(1, "0"));
    recording.ask(client.call(3, "/a.B/Second")).lose_last().answer(server.reply(3, "0"));
    recording.ask(client.call(5, "/a.B/Second")).answer(server.reply(5, "0"));
    assert_eq!(recording.read().calls(), ["/a.B/First 0 ok", "unknown 0 ok"]);
}

#[test]
fn padding_priority_and_continuation_are_read() {
    let block = Encoder::default().block(&[(":method", "PUT"), (":path", "/files/report")]);
    let (first, rest) = block.split_at(5);
    let padded = [&[3], &[0; 5][..], first, &[0; 3]].concat();
    let request = [PREFACE, &frame(1, END_STREAM | 0x28, 1, &padded), &frame(9, END_HEADERS, 1, rest)].concat();
    let response = Encoder::default().headers(1, END_STREAM, &[(":status", "204")]);
    assert_calls_however_split(&[(CLIENT, &request), (SERVER, &response)], &["PUT /files/report 204 ok"]);
}

#[test]
fn only_some_grpc_codes_are_failures() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut recording = Recording::connected();
    recording.ask(PREFACE);
    for code in 0..=16 {
        recording.ask(client.call(2 * code + 1, "/a.B/Get")).answer(server.reply(2 * code + 1, &code.to_string()));
    }
    let spans = recording.read().spans(Kind::Server);
    assert!(spans.iter().map(|span| span.status).eq(0..=16));
    assert_eq!(
        Vec::from_iter(spans.iter().filter(|span| span.failed()).map(|span| span.status)),
        [2, 4, 12, 13, 14, 15]
    );
}

#[test]
fn a_proxys_answer_without_a_code_fails_a_grpc_call() {
    for (status, code) in
        [("200", 2), ("302", 2), ("400", 13), ("401", 16), ("403", 7), ("404", 12), ("429", 14), ("503", 14)]
    {
        let head = Encoder::default().headers(1, 0, &[(":status", status), ("content-type", "text/html")]);
        let mut recording = Recording::connected();
        recording.ask([PREFACE, &Encoder::default().call(1, "/a.B/Get")].concat());
        recording.answer([head, frame(0, END_STREAM, 1, b"<html>")].concat());
        assert_eq!(recording.read().calls(), [format!("/a.B/Get {code} failed")]);
    }
}

#[test]
fn an_answer_with_no_content_type_fails_a_grpc_call_unless_a_code_follows() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut recording = Recording::connected();
    recording.ask(PREFACE).ask(client.call(1, "/a.B/Plain")).ask(client.call(3, "/a.B/Terse"));
    recording.answer([1, 3].map(|stream| server.headers(stream, 0, &[(":status", "200")])).concat());
    recording.answer(frame(0, END_STREAM, 1, b"hello")).answer(server.headers(3, END_STREAM, &[("grpc-status", "0")]));
    assert_eq!(recording.read().calls(), ["/a.B/Plain 2 failed", "/a.B/Terse 0 ok"]);
}

#[test]
fn cancelling_a_stream_fails_it_only_before_it_has_delivered() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut recording = Recording::connected();
    recording.ask(PREFACE).ask(client.call(1, "/a.B/Watch")).ask(client.call(3, "/a.B/Slow"));
    let mut head = |stream| server.headers(stream, 0, &[(":status", "200"), ("content-type", "application/grpc")]);
    recording.answer([head(1), head(3), frame(0, 0, 1, &[0; 5])].concat());
    recording.ask([1, 3].map(|stream| frame(3, 0, stream, &[0, 0, 0, 8])).concat());
    assert_eq!(recording.read().calls(), ["/a.B/Watch 0 ok", "/a.B/Slow 0 failed"]);
}

#[test]
fn a_content_type_alone_does_not_make_a_path_a_methods_name() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut post = |stream, path, kind| {
        let head = client.headers(stream, 0, &[(":method", "POST"), (":path", path), ("content-type", kind)]);
        [head, frame(0, END_STREAM, stream, b"a=b")].concat()
    };
    let requests = [
        post(1, "/users/xkalice", "application/grpc"),
        post(3, "/Smith/Alice", "application/grpc-web"),
        post(5, "/users/xkalice", "application/grpc"),
    ];
    let responses = [
        server.headers(1, END_STREAM, &[(":status", "200"), ("content-type", "text/html")]),
        server.headers(3, END_STREAM, &[(":status", "404")]),
        server.headers(
            5,
            END_STREAM,
            &[(":status", "200"), ("content-type", "application/grpc"), ("grpc-status", "12")],
        ),
    ];
    assert_calls_however_split(
        &[(CLIENT, &[PREFACE, &requests.concat()].concat()), (SERVER, &responses.concat())],
        &["POST /users/{id} 200 ok", "POST /{id}/{id} 404 ok", "POST /users/{id} 12 failed"],
    );
}

#[test]
fn any_other_sign_of_grpc_names_a_method_however_it_is_spelled() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let head = |path, kind| [(":method", "POST"), (":path", path), ("content-type", kind), ("te", "trailers")];
    let requests = [
        client.headers(1, 0, &head("/greeter/chat", "application/grpc")),
        client.call(3, "/greeter/say_hello"),
        client.headers(5, 0, &head("/Greeter/FromBrowser", "application/grpc-web-text")[..3]),
        frame(0, END_STREAM, 5, b"AAAAAAA="),
    ];
    let responses = [server.headers(3, END_STREAM, &[(":status", "503")]), server.reply(5, "0")];
    assert_calls_however_split(
        &[(CLIENT, &[PREFACE, &requests.concat()].concat()), (SERVER, &responses.concat())],
        &["/greeter/chat 0 endless", "/greeter/say_hello 14 failed", "/Greeter/FromBrowser 0 ok"],
    );
}

#[test]
fn a_stream_that_is_cancelled_at_its_deadline_fails() {
    let outcome = |timeout, waited_ms| {
        let (mut client, mut server) = (Encoder::default(), Encoder::default());
        let kind = ("content-type", "application/grpc");
        let fields = [(":method", "POST"), (":path", "/a.B/List"), kind, ("te", "trailers"), ("grpc-timeout", timeout)];
        let mut recording = Recording::connected();
        recording.ask(PREFACE).ask(client.headers(1, 0, &fields));
        recording.answer(server.headers(1, 0, &[(":status", "200"), kind])).wait_ms(waited_ms);
        let found = recording.answer(frame(0, 0, 1, &[0; 5])).ask(frame(3, 0, 1, &[0, 0, 0, 8])).read();
        [Kind::Client, Kind::Server].map(|kind| found.spans(kind)[0].error)
    };
    for timeout in ["2S", "2050m", "1999870u"] {
        assert_eq!(outcome(timeout, 1996), [Some(true); 2], "{timeout}");
        assert_eq!(outcome(timeout, 1800), [Some(false); 2], "{timeout}");
    }
    for timeout in ["1M", "99999999H", "2", "S", ""] {
        assert_eq!(outcome(timeout, 1996), [Some(false); 2], "{timeout}");
    }
}

#[test]
fn a_stream_that_is_left_has_no_outcome_if_its_deadline_went_unseen() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let kind = ("content-type", "application/grpc");
    let mut call = |stream, path| {
        client.headers(stream, 0, &[(":method", "POST"), (":path", path), kind, ("grpc-timeout", "100m")])
    };
    call(1, "/a.B/Unseen");
    let mut recording = Recording::midway();
    recording.ask(call(3, "/a.B/List")).answer(server.headers(3, 0, &[(":status", "200"), kind]));
    let found = recording.answer(frame(0, 0, 3, &[0; 5])).wait_ms(100).ask(frame(3, 0, 3, &[0, 0, 0, 8])).read();
    assert_eq!(found.calls(), ["/a.B/List 0 ended"]);
}

#[test]
fn a_path_that_is_spelled_and_typed_as_a_method_is_no_name_if_another_server_answers() {
    let fields =
        [(":method", "POST"), (":path", "/xk.Smith/Alice"), ("content-type", "application/grpc"), ("te", "trailers")];
    let mut recording = Recording::connected();
    recording.ask([PREFACE, &Encoder::default().headers(1, END_STREAM, &fields)].concat());
    recording.answer(Encoder::default().headers(1, END_STREAM, &[(":status", "200")]));
    assert!(!recording.read().calls()[0].contains("Alice"), "the path is whole");
}

#[test]
fn streams_above_a_goaways_last_end_with_it() {
    let (mut client, mut server) = (Encoder::default(), Encoder::default());
    let mut recording = Recording::connected();
    recording.ask(PREFACE).ask(client.call(1, "/a.B/Long")).ask(client.call(3, "/a.B/Refused"));
    recording.answer(frame(7, 0, 0, &[0, 0, 0, 1, 0, 0, 0, 0])).ask(client.call(5, "/a.B/Crossed"));
    let found = recording.wait_ms(5000).answer(server.reply(1, "0")).read();
    assert_eq!(found.calls(), ["/a.B/Long 0 ok", "/a.B/Refused 0 failed", "/a.B/Crossed 0 failed"]);
    assert_eq!(found.durations_ms(Kind::Client), [5004, 1, 0]);
}

#[test]
fn an_upgraded_request_is_answered_on_the_first_stream() {
    let mut server = Encoder::default();
    let switch = b"HTTP/1.1 101 Switching\r\nUpgrade: h2c\r\n\r\n";
    let first = [switch, &frame(4, 0, 0, &[])[..], &server.headers(1, END_STREAM, &[(":status", "500")])].concat();
    let second = [PREFACE, &Encoder::default().headers(3, END_STREAM, &[(":method", "GET"), (":path", "/b")])].concat();
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, b"GET /a HTTP/1.1\r\nUpgrade: h2c\r\n\r\n"),
        (SERVER, &first),
        (CLIENT, &second),
        (SERVER, &server.headers(3, END_STREAM, &[(":status", "200")])),
    ];
    assert_calls_however_split(&messages, &["GET /a 500 failed", "GET /b 200 ok"]);
}

#[test]
fn a_channel_joined_amid_its_data_is_read_from_its_next_call() {
    let (mut recording, data) = (Recording::midway(), frame(0, 0, 1, b"part of a long stream"));
    recording.ask(&data).ask(&data).answer(&data);
    recording.ask(Encoder::default().call(3, "/a.B/Get")).answer(Encoder::default().reply(3, "0"));
    assert_eq!(recording.read().calls(), ["/a.B/Get 0 ok"]);
}

#[test]
#[should_panic(expected = "it has no outcome")]
fn known_issue_a_good_call_on_a_channel_that_is_older_than_the_capture_has_no_outcome() {
    let (mut client, mut server, mut recording) = (Encoder::default(), Encoder::default(), Recording::midway());
    for (stream, path) in [(1, "/shop.Cart/Get"), (3, "/shop.Cart/Add")] {
        recording.packets.clear();
        recording.ask(client.call(stream, path)).answer(server.reply(stream, "0"));
    }
    assert_eq!(recording.read().spans(Kind::Client)[0].error, Some(false), "it has no outcome");
}
