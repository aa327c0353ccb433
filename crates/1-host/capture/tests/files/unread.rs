//! What is not read gives no false span, and leaves a mark.

use reqpath_records::{Exchange, Kind, Outcome, Span};

use crate::databases::mysql;
use crate::http2::{Encoder, PREFACE, frame};
use crate::opaque::{data, hello, hellos, record, tls13};
use crate::recording::{CLIENT, Flag, OK, Recording, SERVER, get};

fn is_marked(recording: &Recording) -> bool {
    !recording.read().select(|span| span.exchange() == Exchange::Unread && span.kind == Kind::Client).is_empty()
}

/// Calls of 3 ms, each followed by a message of this size that gets no answer.
fn with_one_way(mut recording: Recording, bytes: usize, idle_ms: i64) -> Recording {
    (0..20).for_each(|_| _ = recording.ask(data(70)).wait_ms(2).answer(data(300)).ask(data(bytes)).wait_ms(idle_ms));
    recording
}

#[test]
fn mysqls_close_of_a_statement_starts_no_call_inside_tls() {
    for idle_ms in [0, 40, 400, 4000] {
        for recording in [tls13(&[]), Recording::midway()].map(|recording| with_one_way(recording, 17 + 9, idle_ms)) {
            assert_eq!((recording.read().durations_ms(Kind::Client), is_marked(&recording)), (vec![3; 20], false));
        }
    }
}

#[test]
fn any_other_message_that_gets_no_answer_is_learned_from_its_first_time() {
    for (bytes, idle_ms) in [(40, 20), (40, 900), (400, 20), (400, 900)] {
        let recording = with_one_way(tls13(&[]), bytes, idle_ms);
        let ended = recording.read().durations_ms(Kind::Client).into_iter().filter(|ms| *ms > 0);
        assert_eq!((ended.collect(), is_marked(&recording)), (vec![3; 20], true), "{bytes} bytes, {idle_ms} ms");
        assert!(recording.read().calls().len() <= 21);
    }
}

#[test]
fn a_failed_handshake_is_a_failed_call_with_its_reason() {
    let outcomes = |recording: &Recording| {
        let spans = recording.read().spans(Kind::Client);
        assert!(spans.iter().all(Span::is_one_sided));
        Vec::from_iter(spans.iter().map(|span| (span.status, span.outcome())))
    };
    let after_flight = || {
        let mut recording = hellos(&[], b"\0\x2b\0\x02\x03\x04");
        recording.answer(data(900));
        recording
    };
    let mut refused = Recording::connected();
    refused.ask(hello(1, b"\0\x02\x13\x02\x01\0", b"")).answer(record(21, &[2, 70]));
    assert_eq!(outcomes(&refused), [(70, Some(Outcome::Rejected))]);
    assert_eq!(outcomes(after_flight().ask(record(21, &[2, 45]))), [(45, Some(Outcome::Distrusted))]);
    assert_eq!(outcomes(after_flight().ask(data(19))), [(0, Some(Outcome::Distrusted))]);
    assert_eq!(outcomes(after_flight().send(SERVER, Flag::Reset, b"")), [(65_003, Some(Outcome::Reset))]);
    assert_eq!(outcomes(after_flight().send(CLIENT, Flag::Fin, b"")), [(0, None)]);
    let mut without_certificate = tls13(&[]);
    without_certificate.ask(data(200)).answer(data(19)).send(SERVER, Flag::Reset, b"");
    assert_eq!(outcomes(&without_certificate), [(0, Some(Outcome::Rejected))]);
    assert_eq!(outcomes(tls13(&[]).answer(data(19)).send(SERVER, Flag::Fin, b"").ask(data(200))).len(), 1);
    assert_eq!(outcomes(tls13(&[]).answer(data(250)).send(CLIENT, Flag::Fin, b"")), [(0, None)]);
}

#[test]
fn a_chance_match_changes_no_protocol_for_good() {
    let calls = |mut recording: Recording, odd_call, odd: &[u8]| {
        for call in 0..40 {
            recording.ask("\x01\x02\x03\x04 count the orders of this day");
            recording.answer(if call == odd_call { odd } else { b"\x04\x03\x02\x01 there are seven" });
        }
        (recording.read().calls().iter().filter(|call| *call == "TCP 0 ended").count(), is_marked(&recording))
    };
    let greeting = mysql(0, b"\x0a1.\0 a reply by chance");
    assert_eq!(calls(Recording::connected(), 5, &greeting), (40, false));
    for odd in [&greeting[..], b"+OK\r\n", b"*1\r\n$2\r\nhi\r\n", b"MSG a 1 0\r\n\r\n"] {
        assert!(matches!(calls(Recording::midway(), 5, odd), (35.., true)), "{odd:?}");
    }
}

#[test]
fn a_connection_that_stops_being_read_is_marked_when_its_client_speaks() {
    let switch = "HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\n\r\n";
    assert!(!is_marked(Recording::connected().ask(get("/a")).answer(switch).answer("\x01\x04news")));
    assert!(is_marked(Recording::connected().ask(get("/a")).answer(switch).ask("\x01\x04call").answer("\x01\x02ok")));
    assert!(is_marked(Recording::connected().ask(get("/a")).answer(OK).ask("\0 no request").answer(OK)));
    assert!(is_marked(
        Recording::connected().ask("*1\r\n$7\r\nMONITOR\r\n").answer("+OK\r\n").ask("RESET\r\n").answer("+RESET\r\n")
    ));
    let mut encrypted = Recording::connected();
    (0..5).for_each(|_| _ = encrypted.ask([0xaa; 90]).answer([0xbb; 200]));
    assert!(is_marked(&encrypted) && encrypted.read().calls().is_empty());
}

#[test]
fn requests_of_two_bytes_are_calls_once_one_has_proved_to_be_no_goodbye() {
    let mut recording = tls13(&[]);
    [100, 19, 100, 19, 19].into_iter().for_each(|bytes| _ = recording.ask(data(bytes)).answer(data(300)));
    recording.ask(data(19)).wait_ms(50).send(CLIENT, Flag::Fin, b"");
    assert_eq!((recording.read().calls().len(), is_marked(&recording)), (4, true));
}

#[test]
fn leave_to_send_a_body_is_no_response_inside_tls() {
    let mut recording = tls13(&["http/1.1"]);
    (0..2).for_each(|_| _ = recording.ask(data(400)).answer(data(17 + 25)).ask(data(900)).answer(data(300)));
    assert_eq!(recording.read().durations_ms(Kind::Client), [3, 3]);
}

#[test]
fn ends_that_speak_at_once_from_their_first_call_on_are_no_chance_match() {
    let body = [b'x'; 50_000];
    let with_body = |head: &str, tail: &str| [head.as_bytes(), &body, tail.as_bytes()].concat();
    let stream = |fields: &[_]| [Encoder::default().headers(1, 0, fields), frame(0, 1, 1, &body)].concat();
    for (request, response, calls) in [
        (
            [PREFACE, &stream(&[(":method", "POST"), (":path", "/echo")])].concat(),
            stream(&[(":status", "200")]),
            &["POST /echo 200 ok"][..],
        ),
        (
            with_body("POST /echo HTTP/1.1\r\nContent-Length: 50000\r\n\r\n", ""),
            with_body("HTTP/1.1 200 OK\r\nContent-Length: 50000\r\n\r\n", ""),
            &["POST /echo 200 ok"],
        ),
        (
            with_body("*2\r\n$3\r\nGET\r\n$1\r\na\r\n*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$50000\r\n", "\r\n"),
            with_body("$50000\r\n", "\r\n+OK\r\n"),
            &["GET 0 ok", "SET 0 ok"],
        ),
    ] {
        let mut recording = Recording::connected();
        request.chunks(1448).zip(response.chunks(1448)).for_each(|(up, down)| _ = recording.ask(up).answer(down));
        assert_eq!(recording.read().calls(), calls);
        assert!(!is_marked(&recording));
    }
}
