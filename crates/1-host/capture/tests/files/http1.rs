use reqpath_records::Kind;

use crate::recording::{CLIENT, Flag, OK, Recording, SERVER, assert_calls_however_split, get};

#[test]
fn pipelined_requests_each_get_their_own_status() {
    let requests = [get("/a"), get("/b"), get("/c")].concat();
    let responses = [OK, "HTTP/1.1 500 Oops\r\nContent-Length: 0\r\n\r\n", OK].concat();
    let messages = [(CLIENT, requests.as_bytes()), (SERVER, responses.as_bytes())];
    assert_calls_however_split(&messages, &["GET /a 200 ok", "GET /b 500 failed", "GET /c 200 ok"]);
}

#[test]
fn bodies_are_skipped_by_their_framing_even_if_they_look_like_messages() {
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, b"POST /up HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: gzip, Chunked\r\n\r\n"),
        (SERVER, b"HTTP/1.1 100 Continue\r\n\r\n"),
        (CLIENT, b"13;x=y\r\nGET /x HTTP/1.1\r\n\r\n\r\n0\r\n\r\n"),
        (SERVER, b"HTTP/1.1 201\r\nTransfer-Encoding: chunked\r\n\r\nc\r\nHTTP/1.1 500\r\n0\r\nSum: 1\r\n\r\n"),
        (CLIENT, b"\r\nHEAD /big HTTP/1.1\r\n\r\nDELETE /a/7 HTTP/1.1\r\n\r\nGET http://u:p@host/b HTTP/1.1\r\n\r\n"),
        (SERVER, b"HTTP/1.1 200 OK\r\nContent-Length: 9000\r\n\r\nHTTP/1.1 204 No Content\r\n\r\n"),
        (SERVER, b"HTTP/1.1 304 Not Modified\r\nContent-Length: 12\r\n\r\n"),
    ];
    let expected = ["POST /up 201 ok", "HEAD /big 200 ok", "DELETE /a/{id} 204 ok", "GET /b 304 ok"];
    assert_calls_however_split(&messages, &expected);
}

#[test]
fn both_sides_agree_on_a_call() {
    let mut recording = Recording::connected();
    let seq = recording.on.next[CLIENT];
    let found = recording.ask(&get("/a")[..9]).ask(&get("/a")[9..]).wait_ms(700).answer(OK).read();
    let ([client], [server]) = (&found.spans(Kind::Client)[..], &found.spans(Kind::Server)[..]) else { panic!() };
    assert_eq!((client.seq, client.local, client.peer), (seq, server.peer, server.local));
    assert_eq!((server.seq, server.req_bytes, server.resp_bytes), (seq, get("/a").len() as u32, OK.len() as u32));
    assert_eq!(found.durations_ms(Kind::Server), [702]);
    assert_eq!([client, server].map(|span| span.instance.service().as_str()), ["198.18.0.1", "198.18.0.2:8080"]);
}

#[test]
fn a_body_with_no_length_ends_with_the_connection() {
    let mut recording = Recording::connected();
    recording.ask("GET /old HTTP/1.0\r\n\r\n").send(CLIENT, Flag::Fin, b"").answer("HTTP/1.0 200 OK\r\n\r\nsome");
    let found = recording.wait_ms(400).answer("more").send(SERVER, Flag::Fin, b"").read();
    assert_eq!((found.calls(), found.durations_ms(Kind::Client)), (vec!["GET /old 200 ok".to_owned()], vec![404]));
}

#[test]
fn a_caller_that_gives_up_ends_only_its_own_span() {
    let mut recording = Recording::connected();
    let found = recording.ask(get("/slow")).wait_ms(999).send(CLIENT, Flag::Fin, b"").wait_ms(1999).answer(OK).read();
    assert_eq!((found.calls(), found.durations_ms(Kind::Client)), (vec!["GET /slow 0 failed".to_owned()], vec![1000]));
    assert_eq!((found.spans(Kind::Server)[0].status, found.durations_ms(Kind::Server)), (200, vec![3000]));
}

#[test]
fn a_caller_that_closes_within_its_request_has_given_up() {
    for body in ["Content-Length: 900\r\n\r\npart", "Transfer-Encoding: chunked\r\n\r\n4\r\npart\r\n"] {
        for (flag, wait_ms) in [(Flag::Fin, 0), (Flag::Reset, 0), (Flag::Fin, 2000)] {
            let mut recording = Recording::connected();
            recording.ask(format!("PUT /a HTTP/1.1\r\n{body}")).send(CLIENT, Flag::Fin, b"");
            assert_eq!(outcomes(recording.wait_ms(wait_ms).send(SERVER, flag, b"")), [(0, Some(true)); 2]);
        }
    }
}

#[test]
fn a_server_that_only_follows_its_callers_close_has_not_dropped_the_call() {
    for (wait_ms, status) in [(0, 0), (2000, 65004)] {
        let mut recording = Recording::connected();
        recording.ask(get("/a")).send(CLIENT, Flag::Fin, b"").wait_ms(wait_ms).send(SERVER, Flag::Fin, b"");
        assert_eq!(outcomes(&recording), [(status, Some(true)); 2]);
    }
}

#[test]
fn a_server_that_dies_fails_the_call_with_a_status_of_no_protocol() {
    for (flag, call) in [(Flag::Fin, "GET /a 65004 failed"), (Flag::Reset, "GET /a 65003 failed")] {
        assert_eq!(Recording::connected().ask(get("/a")).send(SERVER, flag, b"").read().calls(), [call]);
    }
    assert_eq!(Recording::connected().ask(get("/a")).read().calls(), ["GET /a 0 endless"]);
}

#[test]
fn a_websocket_is_one_call_and_then_unparsed() {
    let mut recording = Recording::connected();
    recording.ask(get("/chat")).answer("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\n\r\n");
    let found = recording.ask(get("/inside")).answer(OK).read();
    assert_eq!(found.calls(), ["GET /chat 101 ok"]);
    assert_eq!(found.unseen("unparsed_bytes"), (get("/inside").len() + OK.len()) as u64);
}

#[test]
fn a_load_balancers_preamble_is_passed_over() {
    let request = format!("PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n{}", get("/a"));
    assert_eq!(Recording::connected().ask(request).answer(OK).read().calls(), ["GET /a 200 ok"]);
}

#[test]
fn a_head_too_large_to_hold_still_gives_its_call() {
    let request = format!("GET /a HTTP/1.1\r\nCookie: {}\r\n\r\n", "x".repeat(200_000));
    let mut recording = Recording::connected();
    request.as_bytes().chunks(9000).for_each(|piece| _ = recording.ask(piece));
    assert_eq!(recording.answer(OK).ask(get("/b")).answer(OK).read().calls(), ["GET /a 200 ok", "GET /b 200 ok"]);
}

fn outcomes(recording: &Recording) -> [(u16, Option<bool>); 2] {
    let found = recording.read();
    [Kind::Client, Kind::Server]
        .map(|kind| found.spans(kind).iter().map(|span| (span.status, span.error)).next().unwrap())
}

#[test]
fn a_client_that_leaves_a_response_fails_no_server() {
    let stream = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n";
    let (sized, until_close) = (&OK[..OK.len() - 1], "HTTP/1.0 200 OK\r\n\r\na");
    let cases = [
        (sized, 0, Some(false)),
        (stream, 100, Some(false)),
        (sized, 2000, Some(true)),
        (stream, 2000, None),
        (until_close, 2000, None),
    ];
    for (response, wait_ms, of_client) in cases {
        for flag in [Flag::Fin, Flag::Reset] {
            let mut recording = Recording::connected();
            recording.ask(get("/a")).answer(response).wait_ms(wait_ms).send(CLIENT, flag, b"").send(
                SERVER,
                Flag::Fin,
                b"",
            );
            assert_eq!(outcomes(&recording), [(200, of_client), (200, Some(false))], "{response:?} {wait_ms}");
        }
    }
    let mut recording = Recording::connected();
    assert_eq!(outcomes(recording.ask(get("/a")).answer(stream).send(SERVER, Flag::Fin, b"")), [(200, Some(true)); 2]);
}

#[test]
fn a_refused_body_may_be_sent_or_not() {
    let offer = "PUT /a HTTP/1.1\r\nContent-Length: 5000\r\nExpect: 100-continue\r\n\r\n";
    for body in [String::new(), "x".repeat(5000)] {
        let mut recording = Recording::connected();
        recording.ask(offer).answer("HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n").ask(body).ask(get("/b")).answer(OK);
        assert_eq!(recording.read().calls(), ["PUT /a 403 ok", "GET /b 200 ok"]);
    }
}

#[test]
fn a_websockets_key_does_not_pass_for_an_upgrade_to_http2() {
    let switch = "HTTP/1.1 101 Switching\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: s3h2cBiTxaQ=\r\n\r\n";
    let found = Recording::connected().ask(get("/chat")).answer(switch).answer(b"\x81\x02hi").read();
    assert_eq!(found.calls(), ["GET /chat 101 ok"]);
}
