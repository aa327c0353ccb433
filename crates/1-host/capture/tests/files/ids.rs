//! The ids that people find a request by.

use reqpath_capture::{Options, Rules};
use reqpath_records::{HashKey, Kind};

use crate::http2::{Encoder, PREFACE};
use crate::recording::{Found, OK, Recording, get};
use crate::web::{fastcgi, record};

const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const PARENT: &str = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
const RULES: &str = "[ids]\nroutes = ['/shops/*/orders/{id}']\nparameters = ['user']\nheaders = ['X-Basket']";

fn rules(text: &str) -> Result<Rules, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    Rules::read(file.path()).map_err(|error| error.to_string())
}

/// Both sides of each call must have exactly these.
#[track_caller]
fn assert_ids(recording: &Recording, rule_text: &str, expected: &[&[&str]]) {
    let key = HashKey::derive(b"a secret");
    let options = Options { hash_key: Some(key), rules: rules(rule_text).unwrap(), ..Options::new("host".into()) };
    let found = Found::in_file(&recording.raw_pcap(), &options).unwrap();
    let hashes = |ids: &&[&str]| Vec::from_iter(ids.iter().map(|id| key.of_id(id.as_bytes())));
    for kind in [Kind::Client, Kind::Server] {
        let ids = Vec::from_iter(found.spans(kind).iter().map(|span| Vec::from(span.facts.ids)));
        assert_eq!(ids, Vec::from_iter(expected.iter().map(hashes)));
    }
}

#[test]
fn the_usual_headers_of_a_request_and_its_response_need_no_rule() {
    let mut recording = Recording::connected();
    recording.ask(format!(
        "GET /shops/3/orders/8812?user=ann HTTP/1.1\r\nX-REQUEST-ID: a-1\r\nCookie: b\r\nX-Basket: c\r\n\
         traceparent: {PARENT}\r\nX-Forwarded-For: 203.0.113.7, 10.0.0.1\r\nX-B3-TraceId: {TRACE}\r\n\r\n"
    ));
    recording.answer("HTTP/1.1 204 OK\r\nX-Request-Id: a-1\r\nAcme-Correlation-Id: d\r\nX-Trace-Id:\r\n\r\n");
    recording.ask("GET / HTTP/1.1\r\nForwarded: proto=http;For=\"[2001:db8::1]:47\", for=10.0.0.1\r\n\r\n").answer(OK);
    recording.ask(get("/")).answer(OK);
    assert_ids(&recording, "", &[&["a-1", TRACE, "203.0.113.7", "d"], &["2001:db8::1"], &[]]);
}

#[test]
fn only_the_ids_of_w3c_and_b3_are_kept_as_they_are() {
    let (span, short) = ("00f067aa0ba902b7", "0000000000000000a3ce929d0e0e4736");
    let cases = [
        (format!("TraceParent: {PARENT}\r\nb3: {}-{span}", "1".repeat(32)), Some(TRACE)),
        (format!("b3: {TRACE}-{span}-1"), Some(TRACE)),
        (format!("X-B3-SpanId: {span}\r\nX-B3-TraceId: {}", &short[16..]), Some(short)),
        (format!("X-Request-Id: {TRACE}\r\nX-Trace-Id: {TRACE}-{span}\r\nb3: 0"), None),
        (format!("traceparent: 00-{}-{span}-01", TRACE.replace('4', "x")), None),
    ];
    let mut recording = Recording::connected();
    cases.iter().for_each(|(headers, _)| _ = recording.ask(format!("GET / HTTP/1.1\r\n{headers}\r\n\r\n")).answer(OK));
    let options = Options { hash_key: Some(HashKey::derive(b"a secret")), ..Options::new("host".into()) };
    let found = Found::in_file(&recording.raw_pcap(), &options).unwrap();
    for kind in [Kind::Client, Kind::Server] {
        let kept = found.spans(kind).into_iter().map(|it| Some(it.facts.trace_context).filter(|it| !it.is_empty()));
        let expected = cases.iter().map(|(_, trace)| trace.map(|trace| format!("{trace}-{span}")));
        assert_eq!(Vec::from_iter(kept.map(|it| it.map(String::from))), Vec::from_iter(expected));
    }
}

#[test]
fn rules_add_a_path_s_variables_a_parameter_and_a_header() {
    let mut recording = Recording::connected();
    recording.ask("GET /shops/3/orders/A%2F12/items?page=2&user=ann+b%40c HTTP/1.1\r\nx-basket: 7\r\n\r\n").answer(OK);
    recording.ask("POST /shops/3/orders HTTP/1.1\r\n\r\n");
    recording.answer("HTTP/1.1 204 OK\r\nLocation: https://shop/shops/3/orders/8812#top\r\n\r\n");
    recording.ask(get("/shops/3/carts/5?users=ann")).answer(OK);
    assert_ids(&recording, RULES, &[&["A/12", "ann b@c", "7"], &["8812"], &[]]);
    assert!(rules("[ids]\nroutes = ['/orders/*']").unwrap_err().contains("needs a variable"));
}

#[test]
fn http2_and_fastcgi_carry_them_too() {
    let (mut client, mut server, mut recording) = (Encoder::default(), Encoder::default(), Recording::connected());
    recording.ask(PREFACE);
    for (stream, id) in [(1, "a-1"), (3, "a-2")] {
        let fields = [(":method", "GET"), (":path", "/?user=ann"), ("x-request-id", id), ("x-basket", "7")];
        recording.ask(client.headers(stream, 1, &[&fields[..], &[("x-forwarded-for", "203.0.113.7")]].concat()));
        recording.answer(server.headers(stream, 1, &[(":status", "200"), ("traceresponse", PARENT)]));
    }
    assert_ids(
        &recording,
        RULES,
        &[&["ann", "a-1", "7", "203.0.113.7", TRACE], &["ann", "a-2", "7", "203.0.113.7", TRACE]],
    );

    let mut recording = Recording::connected();
    let request = fastcgi("/?user=ann");
    let (parameters, ends) = request.split_at(request.len() - 2 * record(4, b"").len());
    recording.ask([parameters, &record(4, b"\x11\x03HTTP_X_REQUEST_IDa-1"), ends].concat());
    recording.answer([record(6, b"X-Correlation-Id: d\r\n\r\nX-Trace-Id: e\r\n"), record(3, &[0; 8])].concat());
    assert_ids(&recording, RULES, &[&["ann", "a-1", "d"]]);
}

/// A proxy's connection is older than the agent, and names a header only by its place in a table.
#[test]
fn a_header_whose_name_was_missed_counts_if_its_value_looks_like_an_id() {
    let (mut client, mut recording) = (Encoder::default(), Recording::midway());
    let fields = |parent, agent| [(":method", "POST"), (":path", "/"), ("traceparent", parent), ("x-agent", agent)];
    client.headers(1, 1, &fields("", ""));
    recording.ask(client.headers(3, 1, &fields(PARENT, "a browser with a rather long name")));
    recording.answer(Encoder::default().headers(3, 1, &[(":status", "200")]));
    assert_ids(&recording, "", &[&[TRACE]]);
}
