//! What a span claims without proof says so, and nothing else does.

use reqpath_records::{Exchange, Kind, Outcome, Span, Unproven};

use crate::databases::redis;
use crate::opaque::{data, record, tls13};
use crate::queues::{method, publish, settle};
use crate::recording::{CLIENT, Flag, Found, OK, Recording, SERVER, get};
use crate::tcp::idle;

const NONE: Unproven = Unproven::NONE;
const PAIRING: Unproven = Unproven::PAIRING;

pub fn unproven(found: &Found) -> Vec<Unproven> {
    found.spans(Kind::Client).iter().map(|span| span.facts.unproven).collect()
}

fn marks(found: &Found) -> usize {
    found.select(|span| span.exchange() == Exchange::Unread && span.kind == Kind::Client).len()
}

fn increment(recording: &mut Recording) -> &mut Recording {
    recording.ask(redis(&["INCR", "a"])).answer(":1\r\n")
}

#[test]
fn an_old_connection_is_out_of_step_until_it_pauses_and_keeps_its_outcomes() {
    for (mut recording, first) in [(Recording::midway(), PAIRING), (Recording::connected(), NONE)] {
        increment(increment(increment(&mut recording)).wait_ms(30));
        let found = increment(&mut recording).read();
        assert_eq!(unproven(&found), [first, first, NONE, NONE]);
        assert_eq!(found.calls(), ["INCR 0 ok"; 4]);
    }
}

#[test]
fn a_pause_proves_nothing_if_answers_take_as_long() {
    let mut recording = Recording::midway();
    (0..3).for_each(|_| _ = recording.ask(get("/a")).wait_ms(20).answer(OK).wait_ms(30));
    assert_eq!(unproven(&recording.wait_ms(300).ask(get("/a")).answer(OK).read()), [PAIRING, PAIRING, PAIRING, NONE]);
}

#[test]
fn one_that_has_been_silent_since_the_capture_began_is_in_step() {
    let mut recording = Recording::midway();
    idle(&mut recording, 5);
    assert_eq!(unproven(&increment(&mut recording).read()), [NONE]);
}

#[test]
fn a_loss_puts_a_new_connection_out_of_step_and_its_call_is_no_hang() {
    let mut recording = Recording::connected();
    increment(increment(&mut recording)).lose_last();
    increment(increment(&mut recording).wait_ms(300));
    assert_eq!(unproven(&recording.read()), [NONE, Unproven::END, PAIRING, NONE]);
}

#[test]
fn a_refused_publish_on_an_old_busy_channel_is_not_surely_ok() {
    let mut recording = Recording::midway();
    recording.ask(publish("jobs", "a")).answer(settle(80, 700, false));
    recording.ask(publish("jobs", "b")).answer(settle(80, 701, false)).answer(settle(120, 702, false));
    recording.ask(publish("jobs", "c")).answer(settle(80, 703, false)).wait_ms(50);
    let found = recording.ask(publish("jobs", "d")).answer(settle(120, 704, false)).read();
    assert_eq!(found.calls()[1..], ["send jobs 0 ok", "send jobs 0 ok", "send jobs 0 failed"]);
    assert_eq!(unproven(&found)[1..], [PAIRING, PAIRING, NONE]);

    let mut recording = Recording::midway();
    recording.ask(method(85, 10, &[1])).ask(publish("jobs", "a")).answer(settle(80, 1, false));
    assert_eq!(unproven(&recording.read()), [NONE], "the channel's count was seen from its start");
}

#[test]
fn a_message_for_several_recipients_on_an_old_connection_may_be_lmtps() {
    for (hello, recipients, doubt) in [("NOOP", 2, PAIRING), ("NOOP", 1, NONE), ("EHLO a", 2, NONE)] {
        let mut recording = Recording::midway();
        recording.ask("MAIL FROM:<>\r\n").answer("250 ok\r\n").ask(format!("{hello}\r\n")).answer("250 ok\r\n");
        recording.wait_ms(300).ask("MAIL FROM:<>\r\n").answer("250 ok\r\n");
        (0..recipients).for_each(|_| _ = recording.ask("RCPT TO:<a>\r\n").answer("250 ok\r\n"));
        recording.ask("DATA\r\n").answer("354 go\r\n").ask("a\r\n.\r\nRSET\r\n").answer("250 ok\r\n550 no\r\n");
        assert!(unproven(&recording.read()).ends_with(&[NONE, doubt, doubt]), "{hello} {recipients}");
    }
}

#[test]
fn calls_that_overlap_on_an_old_tls_connection_give_no_proven_span() {
    let (mut even, mut first) = (Recording::midway(), Recording::midway());
    even.ask(data(90)).wait_ms(19);
    (0..5).for_each(|call| _ = even.ask(data(200 + 50 * call)).wait_ms(9).answer(data(300)).wait_ms(9));
    first.ask(data(90)).wait_ms(19).ask(data(400)).wait_ms(19).answer(data(300)).wait_ms(19).answer(data(200));
    for doubts in [even, first].map(|recording| unproven(&recording.read())) {
        assert!(!doubts.is_empty() && doubts.iter().all(|doubt| doubt.intersects(PAIRING)), "{doubts:?}");
    }
}

#[test]
fn an_answer_in_tls_that_goes_on_after_a_silence_leaves_a_mark_and_its_servers_ends_are_unproven() {
    let mut recording = tls13(&["http/1.1"]);
    recording.ask(data(100)).answer(data(200)).ask(data(100)).answer(data(300));
    for _ in 0..2 {
        idle(idle(&mut recording, 6).answer(data(300)), 6).ask(data(100)).answer(data(300));
    }
    let found = idle(&mut recording, 6).read();
    assert_eq!((unproven(&found), marks(&found)), (vec![NONE, NONE, Unproven::END, Unproven::END], 2));
}

#[test]
fn a_servers_last_word_on_an_idle_connection_is_no_push() {
    let mut recording = tls13(&["http/1.1"]);
    recording.ask(data(100)).answer(data(200)).ask(data(100)).answer(data(300));
    idle(&mut recording, 6).answer(data(120)).answer(data(19)).send(SERVER, Flag::Fin, b"").wait_ms(50).ask(data(19));
    recording.on = crate::recording::Connection::new("198.18.0.1:40001", "198.18.0.2:8080");
    assert_eq!(unproven(&recording.wait_ms(900).ask(data(100)).answer(data(300)).read()), [NONE; 3]);
}

const QUERY: &[u8] = b"\x01\x01\0\x2a\0\0\x01\0UPDATE orders SET seen = 1 WHERE id = 7";
const DONE: &[u8] = b"\x04\x01\0\x15\0\x33\x01\0\xfd\0\0\0\0\0\0\0\0\0\0\0\0";

#[test]
fn plain_calls_after_one_record_of_tls_have_spans() {
    let mut login = Recording::connected();
    login.ask(QUERY).wait_ms(4).answer(DONE);
    for (mut recording, calls) in [(login, 12), (Recording::midway(), 10)] {
        recording.ask(record(23, &[0xaa; 200])).wait_ms(4).answer(DONE).wait_ms(300);
        (0..10).for_each(|_| _ = recording.ask(QUERY).wait_ms(4).answer(DONE).wait_ms(20));
        assert!(recording.read().durations_ms(Kind::Client).ends_with(&vec![5; calls]), "{calls}");
    }
}

#[test]
fn a_header_that_is_written_by_itself_hides_no_call() {
    let mut recording = Recording::connected();
    recording.answer("a greeting of some length, in plain text\n");
    (0..10).for_each(|_| _ = recording.ask(&QUERY[..7]).ask(&QUERY[7..]).wait_ms(3).answer(DONE).wait_ms(20));
    assert_eq!(recording.read().durations_ms(Kind::Client), [5; 10]);
}

#[test]
fn a_short_answer_ends_its_call_at_once() {
    let mut recording = Recording::connected();
    recording.ask(QUERY).answer(DONE).ask(QUERY).answer(b"\x40\x02\0\x01");
    assert_eq!(idle(&mut recording, 30).read().calls(), ["TCP 0 ended"; 2]);
}

#[test]
fn exchanges_that_a_chance_match_swallows_are_marked() {
    let mut recording = Recording::midway();
    // The header of a request of MongoDB's, of 16 MiB.
    recording.ask([&b"\0\0\0\x01\x07\0\0\0\0\0\0\0\xdd\x07\0\0"[..], &[0; 17_000]].concat()).answer(DONE);
    idle(&mut recording, 12).ask(QUERY).answer(DONE);
    assert!(marks(&recording.read()) > 0);
}

#[test]
fn a_stream_that_nothing_answers_has_only_its_count() {
    let mut recording = Recording::connected();
    (0..10).for_each(|_| _ = recording.ask("level=info msg=\"all is well\"\n").wait_ms(300));
    let found = recording.read();
    assert_eq!((found.select(|_| true), found.unseen("unparsed_bytes")), (vec![], 290));
}

#[test]
fn a_subscribers_acknowledgements_are_no_calls() {
    for (acknowledgement, first_pause_tenths) in [(&b"\x40\x02\0\x01"[..], 5), (b"\x40\x02\0\x01", 0), (&[7; 90], 5)] {
        let mut recording = Recording::connected();
        recording.step_ns = 100_000;
        idle(recording.ask(QUERY).answer(DONE), first_pause_tenths);
        (0..30).for_each(|push| _ = recording.answer([8; 200]).ask(acknowledgement).wait_ms(20 + 7 * push));
        let found = recording.read();
        let proven = found.spans(Kind::Client).iter().filter(|span| span.facts.unproven.is_empty()).count();
        assert!(proven <= 1 && found.calls().len() <= 2 && marks(&found) > 1, "{:?}", found.calls());
    }
}

#[test]
fn a_one_way_message_on_an_old_connection_starts_no_call() {
    let mut recording = Recording::midway();
    recording.step_ns = 100_000;
    (0..20).for_each(|_| _ = recording.ask([9; 90]).wait_ms(25).ask(QUERY).wait_ms(5).answer(DONE));
    let found = recording.read();
    let ended = Vec::from_iter(found.durations_ms(Kind::Client).into_iter().filter(|ms| *ms > 0));
    assert!(ended.ends_with(&[5; 18]) && marks(&found) > 0, "{ended:?}");
}

#[test]
fn a_push_in_a_transaction_has_the_outcome_of_its_result() {
    let (ok, refused) = ((Some(false), Some(Outcome::Ok)), (Some(true), Some(Outcome::Rejected)));
    for (last, reply, expected) in [
        ("EXEC", "*3\r\n-WRONGTYPE no\r\n:1\r\n:1\r\n", [refused, refused, ok]),
        ("EXEC", "*3\r\n:2\r\n-ERR no\r\n:1\r\n", [ok; 3]),
        ("EXEC", "-EXECABORT no\r\n", [(Some(true), Some(Outcome::Error)); 3]),
        ("EXEC", "*-1\r\n", [(None, None); 3]),
        ("DISCARD", "+OK\r\n", [(None, None); 3]),
    ] {
        for pause_tenths in [0, 6] {
            let mut recording = Recording::connected();
            let queued = [&["MULTI"][..], &["RPUSH", "jobs", "a", "b"], &["INCR", "a"], &["LPUSH", "mail", "c"]];
            recording.ask(queued.map(redis).concat()).answer("+OK\r\n+QUEUED\r\n+QUEUED\r\n+QUEUED\r\n");
            let found = idle(&mut recording, pause_tenths).ask(redis(&[last])).answer(reply).read();
            for kind in [Kind::Client, Kind::Server] {
                let sends = found.select(|span| span.exchange() == Exchange::Send && span.kind == kind);
                assert_eq!(Vec::from_iter(sends.iter().map(|it| (it.error, it.outcome()))), expected, "{reply}");
                assert!(sends.iter().all(|it| it.facts.unproven.is_empty()));
            }
        }
    }
}

#[test]
fn one_whose_result_comes_too_late_is_unproven() {
    let mut recording = Recording::connected();
    recording.ask(redis(&["MULTI"]) + &redis(&["RPUSH", "jobs", "a"])).answer("+OK\r\n+QUEUED\r\n");
    let found = idle(&mut recording, 20).ask(redis(&["EXEC"])).answer("*1\r\n-WRONGTYPE no\r\n").read();
    assert_eq!(unproven(&found), [NONE, Unproven::OUTCOME, NONE]);
}

#[test]
fn a_timeout_is_proven_and_a_close_whose_sender_takes_the_answer_is_not() {
    let unclear = Unproven::END | Unproven::OUTCOME;
    for (wait_ms, reply, expected) in
        [(900, None, NONE), (20, None, unclear), (900, Some(Flag::Ack), unclear), (20, Some(Flag::BareReset), NONE)]
    {
        for (request, answer) in [(get("/a"), OK), (redis(&["GET", "a"]), "+OK\r\n")] {
            let mut recording = Recording::connected();
            recording.ask(request).wait_ms(wait_ms).send(CLIENT, Flag::Fin, b"");
            reply.into_iter().for_each(|flag| _ = recording.answer(answer).send(CLIENT, flag, b""));
            let found = recording.read();
            assert_eq!(unproven(&found), [expected], "{wait_ms} ms, {answer}");
            assert!(expected != NONE || found.spans(Kind::Client).iter().all(Span::failed));
        }
    }
}
