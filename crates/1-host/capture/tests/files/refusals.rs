//! Messages that their broker or consumer refuses.

use crate::queues::{content, method, publish, settle, strings};
use crate::recording::{CLIENT, Recording, SERVER, assert_calls_however_split, played};
use crate::tcp::idle;

fn confirm() -> Vec<u8> {
    method(85, 10, &[1])
}

fn returned(route: &[u8], body: &str) -> Vec<u8> {
    [method(60, 50, &[b"\x01\x38\0", route].concat()), content(body)].concat()
}

#[test]
fn each_element_of_a_push_has_the_outcome_of_its_reply() {
    let asked = [strings("RPUSH jobs a b c"), strings("LPUSH jobs d e"), strings("GET f")].concat();
    let expected = [&["send jobs 0 failed"; 3][..], &["send jobs 0 ok"; 2], &["GET 0 failed"]].concat();
    assert_calls_however_split(&[(CLIENT, asked.as_bytes()), (SERVER, b"-OOM full\r\n:2\r\n-ERR no\r\n")], &expected);
}

#[test]
fn a_publish_whose_confirmation_is_not_awaited_is_no_success() {
    let unconfirmed = played(&[(CLIENT, &publish("jobs", "a"))]);
    assert_eq!(unconfirmed.calls(), ["send jobs 0 ended"]);
    let burst = [confirm(), publish("jobs", "a").repeat(3000)].concat();
    let calls = played(&[(CLIENT, &burst), (SERVER, &settle(120, 3000, true))]).calls();
    assert_eq!(calls, [vec!["send jobs 0 failed"; 2048], vec!["send jobs 0 ended"; 952]].concat());
}

#[test]
fn a_return_fails_the_send_with_its_route_and_body() {
    let [bound, stray]: [&[u8]; 2] = [b"\x06events\x05bound", b"\x06events\x05stray"];
    let sent = [(bound, "b"), (stray, "a"), (stray, "b")]
        .map(|(route, body)| [method(60, 40, &[b"\0\0", route].concat()), content(body)].concat());
    let answer = [returned(stray, "b"), settle(80, 3, true)].concat();
    assert_calls_however_split(
        &[(CLIENT, b"AMQP\0\0\x09\x01"), (CLIENT, &[confirm(), sent.concat()].concat()), (SERVER, &answer)],
        &["login 0 endless", "send events 0 ok", "send events 0 ok", "send events 312 failed"],
    );
}

#[test]
fn a_nats_inbox_may_have_any_prefix() {
    let inbox = "replies.shop.Xk3fA9bQ0zLm2Rt7UvWy1c";
    let nobody = |subject: &str| format!("HMSG {subject} 2 16 16\r\nNATS/1.0 503\r\n\r\n\r\n");
    let asked = format!("PUB none {inbox}.1 0\r\n\r\nPUB jobs {inbox}.2 0\r\n\r\nPUB news results 0\r\n\r\n");
    let answered = [nobody(&format!("{inbox}.1")), format!("MSG {inbox}.2 2 2\r\nok\r\n"), nobody("results")].concat();
    assert_calls_however_split(
        &[(CLIENT, b"CONNECT {}\r\n"), (CLIENT, asked.as_bytes()), (SERVER, answered.as_bytes())],
        &["send none 503 failed", "send jobs 0 ok", "send news 0 ended"],
    );
}

#[test]
fn a_jetstream_consumers_first_messages_await_its_word_and_a_watchers_do_not() {
    let info = r#"{"stream_name":"work","name":"worker","config":{"ack_policy":"explicit"}}"#;
    let found = played(&[
        (CLIENT, b"PUB $JS.API.CONSUMER.INFO.work.worker _INBOX.a 0\r\n\r\n"),
        (SERVER, format!("MSG _INBOX.a 1 {}\r\n{info}\r\n", info.len()).as_bytes()),
        (SERVER, b"MSG jobs 2 $JS.ACK.work.worker.1.1.1.9.0 1\r\nx\r\n"),
        (CLIENT, b"PUB $JS.ACK.work.worker.1.1.1.9.0 5\r\n+TERM\r\n"),
        (SERVER, b"MSG news 3 $JS.ACK.work.watcher.1.1.1.9.0 1\r\nx\r\n"),
    ]);
    assert_eq!(found.calls(), ["JetStream 0 ok", "process jobs 0 failed", "process news 0 ended"]);
}

#[test]
fn a_subject_that_shares_an_id_with_an_inbox_is_no_reply() {
    let job = "jobs.Xk3fA9bQ0zLm2Rt7UvWy1c";
    let sent = format!("PUB jobs {job}.done 0\r\n\r\nPUB {job}.status 0\r\n\r\n");
    assert_eq!(played(&[(CLIENT, sent.as_bytes())]).calls(), ["send jobs 0 endless", "send jobs.{id}.status 0 ended"]);
}

#[test]
fn an_unconfirmed_publish_that_is_returned_fails() {
    let sent = ["a", "b", "c"].map(|body| publish("jobs", body)).concat();
    let found = played(&[(CLIENT, &sent), (SERVER, &returned(b"\0\x04jobs", "b"))]);
    assert_eq!(found.calls(), ["send jobs 0 ended", "send jobs 312 failed", "send jobs 0 ended"]);
    assert_eq!(found.select(|span| !span.is_one_sided()), []);
}

#[test]
fn so_does_the_last_before_its_broker_closes_the_channel_over_a_publish() {
    for (cause, last) in [([0, 60, 0, 40], "send jobs 404 failed"), ([0, 50, 0, 10], "send jobs 0 ended")] {
        let close = method(20, 40, &[&b"\x01\x94\x02no"[..], &cause].concat());
        let found = played(&[(CLIENT, &publish("jobs", "a").repeat(2)), (SERVER, &close)]);
        assert_eq!(found.calls(), ["send jobs 0 ended", last]);
    }
}

#[test]
#[should_panic(expected = "the refusal is lost")]
fn known_issue_an_unconfirmed_publish_that_is_returned_after_its_batch_has_left_fails() {
    let mut recording = Recording::connected();
    idle(recording.ask(publish("jobs", "a")), 10);
    let found = recording.answer(returned(b"\0\x04jobs", "a")).read();
    assert_eq!(found.calls(), ["send jobs 312 failed"], "the refusal is lost");
}

#[test]
fn a_publish_that_nats_forbids_fails_whether_or_not_it_awaits_a_reply() {
    let refusal = |what, subject| format!("-ERR 'Permissions Violation for {what} to \"{subject}\"'\r\n");
    let refusals = [refusal("Publish", "jobs"), refusal("Subscription", "news"), refusal("Publish", "mail")].concat();
    let sent = b"PUB jobs 0\r\n\r\nPUB mail _INBOX.a 0\r\n\r\nPUB news 0\r\n\r\n";
    let mut calls = played(&[(CLIENT, sent), (SERVER, refusals.as_bytes())]).calls();
    calls.sort();
    assert_eq!(calls, ["send jobs 403 failed", "send mail 403 failed", "send news 0 ended"]);
}
