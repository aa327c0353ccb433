//! Answers and calls that are cut off, cannot be decoded, or pass a limit.

use reqpath_records::{Kind, Span};

use crate::databases::{mysql, postgres, redis};
use crate::http2::{Encoder, PREFACE, frame};
use crate::queues::{deliver, kafka, method, produce, publish, settle, strings};
use crate::recording::{CLIENT, Flag, Found, OK, Recording, SERVER, get, played};
use crate::stores::{memcached, mongodb, number, string};
use crate::web::{fastcgi, record};

/// Each packet keeps this much of its payload.
fn snapped(bytes: usize) -> Recording {
    Recording { snap_length: 40 + bytes, ..Recording::connected() }
}

fn errors(found: &Found) -> Vec<Option<bool>> {
    found.select(|span| !span.is_blind_mark()).iter().map(|span| span.error).collect()
}

#[test]
fn an_answer_whose_end_was_not_seen_is_no_success() {
    let head = Encoder::default().headers(1, 0, &[(":status", "200")]);
    let stream = [PREFACE, &Encoder::default().headers(1, 1, &[(":method", "GET"), (":path", "/a")])].concat();
    for (request, start) in [
        (get("/a").as_bytes(), &OK.as_bytes()[..OK.len() - 1]),
        (&stream, &head),
        (redis(&["GET", "a"]).as_bytes(), b"$9\r\na"),
        (&mysql(0, b"\x03SELECT 1"), &mysql(1, &[1])),
    ] {
        assert_eq!(errors(&played(&[(CLIENT, request), (SERVER, start)])), [None; 2]);
    }
}

#[test]
fn a_response_whose_head_is_cut_is_a_success_only_if_it_has_no_body() {
    for (status, call) in [(200, "GET /a 200 ended"), (204, "GET /a 204 ok"), (503, "GET /a 503 failed")] {
        let head = format!("HTTP/1.1 {status} X\r\nServer: {}\r\nContent-Length: 900\r\n\r\n", "x".repeat(60));
        assert_eq!(snapped(56).ask(get("/a")).answer(head).send(SERVER, Flag::Fin, b"").read().calls(), [call]);
    }
}

#[test]
fn a_cut_body_that_ends_with_its_connection_fails_if_that_is_reset() {
    let mut recording = snapped(56);
    recording.ask(get("/a")).answer(format!("HTTP/1.0 200 OK\r\n\r\n{}", "x".repeat(99))).answer([b'x'; 99]);
    assert_eq!(recording.send(SERVER, Flag::Reset, b"").read().calls(), ["GET /a 200 failed"]);
}

#[test]
fn an_answer_that_is_left_before_it_tells_its_outcome_has_none() {
    let query = Encoder::default().headers(1, 1, &[(":method", "GET"), (":path", "/graphql?query=%7Ba%7D")]);
    let half = [Encoder::default().headers(1, 0, &[(":status", "200")]), frame(0, 0, 1, br#"{"data":nu"#)].concat();
    let (greeting, login) = (mysql(0, b"\x0a8.4.0\0"), mysql(1, &[0; 40]));
    for (greeting, request, start) in [
        (vec![], [PREFACE, &query].concat(), half),
        (vec![], mysql(0, b"\x03SELECT 1"), mysql(1, &[1])),
        (greeting, login, mysql(2, b"\xfeanother_plugin\0")),
    ] {
        let mut recording = Recording::connected();
        recording.answer(greeting).ask(request).answer(start).send(CLIENT, Flag::Reset, b"");
        assert_eq!(errors(&recording.read()), [None; 2]);
    }
}

#[test]
fn a_fastcgi_response_that_cannot_be_read_neither_fails_nor_succeeds() {
    let end = record(3, &[0; 8]);
    let cookie = format!("Set-Cookie: {}\r\n", "x".repeat(200));
    let mut cut = snapped(120);
    cut.ask(fastcgi("/a")).answer(record(6, format!("{cookie}Status: 500\r\n\r\n").as_bytes()));
    assert_eq!(cut.answer(record(6, b"a page\n\n")).answer(&end).read().calls(), ["GET /a 0 ended"]);

    let long = [record(6, cookie.as_bytes()).repeat(400), record(6, b"\r\n"), end.clone()].concat();
    assert_eq!(played(&[(CLIENT, &fastcgi("/a")), (SERVER, &long)]).calls(), ["GET /a 0 ended"]);

    let packed = [record(6, b"Content-Encoding: br\r\n\r\n\x1b\x01\x02"), end].concat();
    let found = played(&[(CLIENT, &fastcgi("/graphql?query=%7Ba%7D")), (SERVER, &packed)]);
    assert_eq!(found.calls(), ["GET /graphql 200 ended"]);
}

#[test]
fn a_mysql_result_whose_flags_are_cut_off_may_not_be_the_last() {
    let rows = [mysql(1, &[1]), mysql(2, &[3; 20]), mysql(3, b"\xfe\0\0\x08\0\0\0")].concat();
    let mut recording = snapped(rows.len() - 4);
    recording.ask(mysql(0, b"\x03CALL a()")).answer([rows, mysql(4, b"\xff\x25\x05#70100")].concat());
    assert_eq!(errors(&recording.read()), [None; 2]);
}

#[test]
fn a_nats_reply_whose_status_is_cut_off_is_no_success() {
    let mut recording = snapped(30);
    recording.ask("PUB jobs _INBOX.a 0\r\n\r\n").answer("HMSG _INBOX.a 2 16 16\r\nNATS/1.0 503\r\n\r\n\r\n");
    assert_eq!(recording.read().calls(), ["send jobs 0 ended"]);
}

#[test]
fn a_failure_stands_though_it_is_not_the_last_word_or_has_an_old_form() {
    let asked = [memcached(0x80, 9, 0, "a"), memcached(0x80, 10, 0, "")].concat();
    let answered = [memcached(0x81, 9, 0x82, ""), memcached(0x81, 10, 0, "")].concat();
    assert_eq!(played(&[(CLIENT, &asked), (SERVER, &answered)]).calls(), ["get 130 failed"]);
    let (asked, answered) = (mongodb(1, 0, &[string("find", "orders")]), mongodb(9, 1, &[string("$err", "no")]));
    assert_eq!(played(&[(CLIENT, &asked), (SERVER, &answered)]).calls(), ["find orders 0 failed"]);
}

#[test]
fn messages_behind_a_cut_are_a_loss() {
    for (from, bytes) in [
        (CLIENT, produce(1)),
        (CLIENT, publish("jobs", "a").repeat(3)),
        (SERVER, deliver(1, "a").repeat(3)),
        (SERVER, b"MSG jobs 1 1\r\nx\r\n".repeat(9)),
        (CLIENT, strings(&format!("RPUSH jobs{}", " a".repeat(20))).into()),
    ] {
        for (kept, is_lost) in [(70, true), (1000, false)] {
            let mut recording = Recording { snap_length: 40 + kept, ..Recording::midway() };
            let found = recording.send(from, Flag::Ack, &bytes).read();
            assert_eq!([found.has_loss(), found.unseen("unrecorded_messages") > 0], [is_lost; 2], "{bytes:?}");
        }
    }
}

#[test]
fn a_call_that_is_pipelined_behind_a_cut_is_a_loss_once_its_answer_shows() {
    for count in [1, 2] {
        let mut recording = snapped(30);
        recording.ask(redis(&["DEL", &"k".repeat(40), "j"]).repeat(count)).answer(":1\r\n".repeat(count));
        assert_eq!(recording.read().has_loss(), count == 2);
    }
}

#[test]
fn the_messages_of_a_long_pipeline_of_pops_have_spans_or_are_counted() {
    let (asked, answered) = (strings("LPOP jobs").repeat(3000), "$1\r\na\r\n".repeat(3000));
    let found = played(&[(CLIENT, asked.as_bytes()), (SERVER, answered.as_bytes())]);
    assert_eq!((found.calls().len() as u64 + found.unseen("unrecorded_messages"), found.has_loss()), (6000, true));
}

#[test]
fn many_amqp_consumers_cost_no_channel_its_confirmations() {
    let consume =
        |number: u16| method(60, 20, &[b"\0\0\x01q\x02", &number.to_be_bytes()[..], b"\x08\0\0\0\0"].concat());
    let asked = [method(85, 10, &[1]), (0..5000).flat_map(consume).collect(), publish("jobs", "a")].concat();
    assert_eq!(played(&[(CLIENT, &asked), (SERVER, &settle(120, 1, false))]).calls(), ["send jobs 0 failed"]);
}

#[test]
fn a_route_between_nats_servers_loses_no_message() {
    let found = played(&[(CLIENT, b"CONNECT {}\r\n"), (CLIENT, b"RS+ $G jobs\r\n"), (SERVER, b"RS+ $G news\r\n")]);
    assert_eq!((found.unseen("unrecorded_messages"), found.has_loss()), (0, false));
}

#[test]
fn many_amqp_channels_give_no_publish_anothers_confirmation() {
    let select = |channel: u16| [&[1], &channel.to_be_bytes()[..], &method(85, 10, &[1])[3..]].concat();
    let found = played(&[
        (CLIENT, &[select(1), publish("jobs", "a").repeat(2), (2..5000).flat_map(select).collect()].concat()),
        (SERVER, &settle(80, 1, false)),
        (CLIENT, &publish("jobs", "b")),
        (SERVER, &[settle(80, 2, false), settle(120, 3, false)].concat()),
    ]);
    assert_eq!(found.calls(), ["send jobs 0 ok", "send jobs 0 ok", "send jobs 0 failed"], "they are renumbered");
}

/// The first confirmation is for a publish from before the capture, and passes for that of the first one seen.
#[test]
#[should_panic(expected = "it has the confirmation of the one before")]
fn known_issue_a_refused_publish_on_an_old_busy_channel_is_not_ok() {
    let mut recording = Recording::midway();
    recording.ask(publish("jobs", "a")).answer(settle(80, 700, false));
    recording.ask(publish("jobs", "b")).answer(settle(80, 701, false)).answer(settle(120, 702, false));
    assert_ne!(recording.read().calls()[1], "send jobs 0 ok", "it has the confirmation of the one before");
}

/// A request for a group's offsets, and its answer.
fn offset_fetch(number: u32) -> [Vec<u8>; 2] {
    [kafka(&[b"\0\x09\0\x01", &number.to_be_bytes(), b"\0\x03app", &[0; 20]]), kafka(&[&number.to_be_bytes(), &[0; 4]])]
}

const FETCH: &[u8] = b"\0\x01\0\x10\0\0\0\x04\0\x03app\0\0\0\x01\xf4";

#[test]
fn kafka_requests_that_await_their_answers_have_spans_or_are_a_loss() {
    for (count, is_lost) in [(16_000, false), (17_000, true)] {
        let asked = Vec::from_iter((0..count).flat_map(|number| offset_fetch(number)[0].clone()));
        let found = played(&[(CLIENT, &asked)]);
        assert_eq!([found.calls().len() < count as usize, found.has_loss()], [is_lost; 2], "calls vanish");
    }
}

#[test]
fn a_kafka_request_that_is_not_read_beside_an_open_one_is_a_loss_once_its_answer_shows() {
    let ([first, answer], [second, last_answer]) = (offset_fetch(1), offset_fetch(2));
    let too_large = [&[0x20], &second[1..]].concat();
    for (kept, second, is_lost) in [(1000, &second, false), (30, &second, true), (1000, &too_large, true)] {
        let mut recording = snapped(kept);
        let found = recording.ask([&first[..], second].concat()).answer(&answer).answer(&last_answer).read();
        assert_eq!([found.calls().len() < 2, found.has_loss()], [is_lost; 2], "calls vanish");
    }
}

#[test]
fn a_request_that_is_not_read_beside_an_open_one_leaves_marks_though_it_gets_no_answer() {
    let find = mongodb(1, 0, &[string("find", "orders")]);
    for (open, other) in [(kafka(&[FETCH]), produce(0)), (find.clone(), find)] {
        for (kept, is_marked) in [(1000, false), (open.len(), true)] {
            let found = snapped(kept).ask([&open[..], &other].concat()).read();
            assert_eq!(!found.select(Span::is_blind_mark).is_empty(), is_marked, "calls vanish");
        }
    }
}

#[test]
fn the_messages_of_a_kafka_fetch_whose_start_is_not_read_are_a_loss() {
    let empty = kafka(&[&[0, 0, 0, 4], &[0; 11], &[1, 0]]);
    let too_large = [&[0x20], &empty[1..]].concat();
    let [other, answer] = offset_fetch(3);
    for (second, is_lost) in [(&empty[..], false), (&too_large, true)] {
        let found = played(&[(CLIENT, &kafka(&[FETCH])), (SERVER, second)]);
        assert_eq!([found.has_loss(), found.unseen("unrecorded_messages") > 0], [is_lost; 2], "messages vanish");
    }
    let mut cut = snapped(other.len());
    cut.ask(&other).ask(kafka(&[FETCH])).answer([kafka(&[&answer[4..], &[0; 40]]), empty].concat());
    assert!(cut.read().has_loss());
}

#[test]
fn a_message_that_is_larger_than_its_protocol_allows_is_no_success_and_leaves_a_sign() {
    // Each has the place of its size's highest byte, in a request and in an answer.
    let found = mongodb(9, 1, &[number("ok", 1)]);
    for (request, answer, places) in [
        (kafka(&[FETCH]), kafka(&[&[0, 0, 0, 4], &[0; 11], &[1, 0]]), [0, 0]),
        (mongodb(1, 0, &[string("find", "orders")]), found, [3, 3]),
        (postgres(b'Q', b"SELECT 1\0"), postgres(b'Z', b"I"), [1, 1]),
        (method(60, 10, &[0; 7]), method(60, 11, b""), [3, 3]),
    ] {
        for role in [CLIENT, SERVER] {
            let mut last = [request.clone(), answer.clone()];
            last[role][places[role]] = 0x7f;
            let found = played(&[(CLIENT, &request), (SERVER, &answer), (CLIENT, &last[0]), (SERVER, &last[1])]);
            let outcomes = Vec::from_iter(found.spans(Kind::Client).iter().map(|span| span.error));
            assert_eq!(outcomes, [Some(false), None][..1 + role], "{request:?}");
            assert!(role == SERVER || !found.select(Span::is_blind_mark).is_empty(), "{request:?}");
        }
    }
}

#[test]
fn a_call_behind_a_proxy_header_that_is_cut_leaves_marks() {
    let second_version = [b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x50", &[0; 80][..]].concat();
    for header in [&b"PROXY TCP6 2001:db8:aaaa:bbbb::1 2001:db8:aaaa:bbbb::2 1 2\r\n"[..], &second_version] {
        for (kept, calls, marks) in [(1000, 1, 0), (50, 0, 2)] {
            let found = snapped(kept).ask([header, get("/a").as_bytes()].concat()).answer(OK).read();
            assert_eq!([found.calls().len(), found.select(Span::is_blind_mark).len()], [calls, marks], "calls vanish");
        }
    }
}
