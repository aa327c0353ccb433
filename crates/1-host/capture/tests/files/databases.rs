use reqpath_records::{Exchange, Kind, Protocol, Span};

use crate::recording::{CLIENT, Flag, Recording, SERVER, assert_calls_however_split};

pub fn redis(words: &[&str]) -> String {
    words.iter().fold(format!("*{}\r\n", words.len()), |text, word| format!("{text}${}\r\n{word}\r\n", word.len()))
}

pub fn postgres(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind], &(body.len() as u32 + 4).to_be_bytes()[..], body].concat()
}

pub fn mysql(number: u8, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_le_bytes()[..3], &[number], payload].concat()
}

#[test]
fn redis_replies_are_counted_through_nesting_and_pushes() {
    let commands =
        [redis(&["set", "k", "-ERR\r\n"]), redis(&["HGETALL", "k"]), redis(&["INCR", "k"]), "PING\r\n".into()];
    let replies =
        b"+OK\r\n>2\r\n+invalidate\r\n*-1\r\n%1\r\n$4\r\n-a\r\n\r\n*2\r\n_\r\n-ERR inner\r\n-ERR no\r\n+PONG\r\n";
    let expected = ["SET 0 ok", "HGETALL 0 ok", "INCR 0 failed", "PING 0 ok"];
    assert_calls_however_split(&[(CLIENT, commands.concat().as_bytes()), (SERVER, replies)], &expected);
}

#[test]
fn a_command_that_fails_in_a_transaction_fails_its_exec() {
    for (reply, expected) in [
        ("*3\r\n*2\r\n:1\r\n:2\r\n-WRONGTYPE no\r\n+OK\r\n", "EXEC 0 failed"),
        ("*2\r\n+OK\r\n-ERR no\r\n", "EXEC 0 failed"),
        ("*3\r\n*1\r\n-ERR a script's value\r\n$2\r\n-a\r\n-BUSYGROUP exists\r\n", "EXEC 0 ok"),
        ("*-1\r\n", "EXEC 0 ok"),
    ] {
        let (commands, replies) = (redis(&["EXEC"]) + &redis(&["EVAL", "s", "0"]), format!("{reply}*1\r\n-ERR a\r\n"));
        let messages = [(CLIENT, commands.as_bytes()), (SERVER, replies.as_bytes())];
        assert_calls_however_split(&messages, &[expected, "EVAL 0 ok"]);
    }
}

#[test]
fn a_redis_capture_that_opens_with_a_reply_shifts_nothing() {
    for stray in ["+OK\r\n", "$5\r\nhello\r\n", "-ERR something went wrong\r\n", "*2\r\n$1\r\na\r\n$1\r\nb\r\n"] {
        let mut recording = Recording::midway();
        recording
            .answer(stray)
            .ask(redis(&["GET", "a"]))
            .answer("$-1\r\n")
            .ask(redis(&["INCR", "a"]))
            .answer("-ERR\r\n");
        let found = recording.read();
        assert_eq!(found.calls(), ["GET 0 ok", "INCR 0 failed"], "{stray:?}");
        assert_eq!(found.unseen("stray_responses"), 1, "{stray:?}");
    }
}

#[test]
fn a_reply_that_crosses_the_first_command_seen_is_not_its_answer() {
    let mut recording = Recording::midway();
    let before = recording.on.next[CLIENT];
    let after = std::mem::replace(&mut recording.ask(redis(&["GET", "a"])).on.next[CLIENT], before);
    recording.answer("-ERR for an earlier command\r\n").on.next[CLIENT] = after;
    let found = recording.answer("$-1\r\n").read();
    assert_eq!((found.calls(), found.unseen("stray_responses")), (vec!["GET 0 ok".to_owned()], 1));
}

#[test]
fn a_subscribers_commands_are_calls_and_its_messages_are_not() {
    for kind in ["*", ">"] {
        let push = |words: &[&str]| redis(words).replacen('*', kind, 1);
        let [joined, news, left] = ["subscribe", "message", "unsubscribe"].map(|word| push(&[word, "a", "1"]));
        let messages = [
            (CLIENT, redis(&["SUBSCRIBE", "a", "b"])),
            (SERVER, [&*joined, &news, &joined, &news].concat()),
            (CLIENT, redis(&["PING"]) + &redis(&["UNSUBSCRIBE"])),
            (SERVER, [&*news, "+PONG\r\n", &news, &left, &left].concat()),
            (CLIENT, redis(&["LRANGE", "a", "0", "2"]) + &redis(&["GET", "a"])),
            (SERVER, redis(&["message", "a", "1"]) + "-WRONGTYPE no\r\n"),
        ];
        let expected = ["SUBSCRIBE 0 ok", "PING 0 ok", "UNSUBSCRIBE 0 ok", "LRANGE 0 ok", "GET 0 failed"];
        assert_calls_however_split(&messages.each_ref().map(|(from, text)| (*from, text.as_bytes())), &expected);
    }
}

#[test]
fn a_blocking_redis_command_is_a_wait() {
    let mut recording = Recording::connected();
    for words in [&["BLPOP", "a", "5"][..], &["XREAD", "block", "9", "STREAMS", "a", "$"], &["XREAD", "COUNT", "1"]] {
        recording.ask(redis(words)).answer("*-1\r\n");
    }
    let exchanges = Vec::from_iter(recording.read().spans(Kind::Server).iter().map(Span::exchange));
    assert_eq!(exchanges, [Exchange::Wait, Exchange::Wait, Exchange::Call]);
}

const MYSQL_OK: &[u8] = b"\0\0\0\x02\0\0\0";

#[test]
fn a_querys_attributes_do_not_hide_it() {
    let attributes = b"\x03\x03\x01\x04\x01\xfe\0\x05trace\x08\0\x01n\x06\0\x01z\x06DELETE\x07\0\0\0\0\0\0\0";
    let query = mysql(0, &[&attributes[..], b"SELECT total FROM orders WHERE id = 7"].concat());
    let span = Recording::midway().ask(query).answer(mysql(1, MYSQL_OK)).read().spans(Kind::Client)[0];
    let names = (span.method.as_str(), span.facts.statement.unwrap().as_str());
    assert_eq!(names, ("SELECT orders", "SELECT total FROM orders WHERE id = ?"));
}

#[test]
fn a_proxy_header_may_come_after_the_greeting() {
    for header in [&b"PROXY TCP4 10.0.0.1 10.0.0.2 1 2\r\n"[..], b"\r\n\r\n\0\r\nQUIT\n\x20\0\0\0"] {
        let mut recording = Recording::connected();
        recording.answer(mysql(0, b"\x0a8.4.0\0salt")).ask(header).ask(mysql(1, &[0; 40])).answer(mysql(2, MYSQL_OK));
        let found = recording.ask(mysql(0, b"\x03DO 1")).answer(mysql(1, MYSQL_OK)).read();
        assert_eq!(found.calls(), ["login 0 ok", "DO 0 ok"]);
    }
}

#[test]
fn a_prepared_statement_keeps_its_name_while_others_come_and_go() {
    let (sync, ready) = (postgres(b'S', b""), postgres(b'Z', b"I"));
    let prepare = |name: &str| {
        [postgres(b'P', format!("{name}\0INSERT INTO orders VALUES (1)\0\0\0").as_bytes()), sync.clone()].concat()
    };
    let run = [postgres(b'B', b"\0kept\0\0\0\0\0\0\0"), sync.clone()].concat();
    for are_freed in [true, false] {
        let mut recording = Recording::connected();
        recording.ask(prepare("kept")).answer(&ready);
        for number in 0..3000 {
            let free = postgres(b'Q', format!("DEALLOCATE pdo_{number}\0").as_bytes());
            recording.ask(prepare(&format!("pdo_{number}"))).answer(&ready);
            recording.ask(if are_freed { &free } else { &run }).answer(&ready);
        }
        assert_eq!(recording.ask(&run).answer(&ready).read().calls().last().unwrap(), "INSERT orders 0 ok");
    }
}

#[test]
fn postgres_calls_run_to_ready_for_query() {
    let ready = postgres(b'Z', b"I");
    let done = [postgres(b'D', &[0; 9]), postgres(b'C', b"SELECT 1\0"), ready.clone()].concat();
    let execute = [postgres(b'B', b"\0add\0\0\0\0\0\0\0"), postgres(b'E', &[0; 5]), postgres(b'S', b"")].concat();
    let messages: [(usize, &[u8]); _] = [
        (CLIENT, &[0, 0, 0, 8, 4, 210, 22, 47]),
        (SERVER, b"N"),
        (CLIENT, b"\0\0\0\x10\0\x03\0\0user\0a\0\0"),
        (SERVER, &[postgres(b'R', &[0; 4]), postgres(b'S', b"a\0b\0"), ready.clone()].concat()),
        (CLIENT, &postgres(b'Q', b" /* a */ -- b\n(select 1)\0")),
        (SERVER, &done),
        (CLIENT, &[postgres(b'P', b"add\0insert into t values ($1)\0\0\0"), postgres(b'S', b"")].concat()),
        (SERVER, &[postgres(b'1', b""), ready.clone(), postgres(b'A', b"\0\0\0\0c\0\0")].concat()),
        (CLIENT, &execute.repeat(2)),
        (SERVER, &[postgres(b'E', b"C23505\0\0"), ready.clone(), done.clone()].concat()),
        (CLIENT, &postgres(b'X', b"")),
    ];
    assert_calls_however_split(
        &messages,
        &["login 0 ok", "SELECT 0 ok", "PREPARE 0 ok", "INSERT t 0 failed", "INSERT t 0 ok"],
    );
    assert_eq!(Recording::midway().answer(&done).ask(execute).answer(&done).read().calls(), ["EXECUTE 0 ok"]);
}

#[test]
fn a_refused_postgres_login_fails() {
    let mut recording = Recording::connected();
    recording.ask(b"\0\0\0\x10\0\x03\0\0user\0a\0\0").answer(postgres(b'E', b"SFATAL\0\0")).send(
        SERVER,
        Flag::Fin,
        b"",
    );
    assert_eq!(recording.read().calls(), ["login 0 failed"]);
}

#[test]
fn mysql_results_end_rightly_in_both_styles() {
    let packets = |payloads: &[&[u8]]| {
        (1..).zip(payloads).flat_map(|(number, payload)| mysql(number, payload)).collect::<Vec<_>>()
    };
    let (column, old_end, new_end): (&[u8], &[u8], &[u8]) =
        (b"\x03def\0\0\0", b"\xfe\0\0\x02\0", b"\xfe\0\0\x02\0\0\0");
    let (ok, ok_and_more): (&[u8], &[u8]) = (b"\0\0\0\x02\0\0\0", b"\0\xfc\x01\x01\0\x0a\0\0\0");
    let messages: [(usize, &[u8]); _] = [
        (SERVER, &mysql(0, b"\x0a8.4.0\0salt and the rest")),
        (CLIENT, &mysql(1, &[0; 40])),
        (SERVER, &[mysql(2, b"\x01\x03"), mysql(3, ok)].concat()),
        (CLIENT, &mysql(0, b"\x03select ''")),
        (SERVER, &packets(&[b"\x01", column, old_end, b"\0", old_end])),
        (CLIENT, &mysql(0, b"\x03\0\x01SHOW TABLES")),
        (SERVER, &packets(&[b"\x01", column, b"\0", new_end])),
        (CLIENT, &mysql(0, b"\x03delete from a; oops")),
        (SERVER, &packets(&[ok_and_more, b"\xff\x28\x04#42000no"])),
        (CLIENT, &mysql(0, b"\x16update a set b = ?")),
        (SERVER, &packets(&[b"\0\x07\0\0\0\0\0\x01\0\0\0\0", column, old_end])),
        (CLIENT, &[mysql(0, b"\x19\x06\0\0\0"), mysql(0, b"\x17\x07\0\0\0\0\x01\0\0\0")].concat()),
        (SERVER, &packets(&[ok])),
    ];
    let expected = ["login 0 ok", "SELECT 0 ok", "SHOW 0 ok", "DELETE a 1064 failed", "PREPARE 0 ok", "UPDATE a 0 ok"];
    assert_calls_however_split(&messages, &expected);
    assert_eq!(Recording::midway().ask(messages[3].1).answer(messages[4].1).read().calls(), ["SELECT 0 ok"]);
}

#[test]
fn redis_errors_that_clients_expect_are_no_failures() {
    let cases = [
        ("EVALSHA", "-NOSCRIPT No matching script", "ok"),
        ("GET", "-MOVED 3999 10.0.0.2:6379", "ok"),
        ("CLIENT", "-ERR unknown subcommand 'SETINFO'", "ok"),
        ("HELLO", "-NOPROTO unsupported protocol version", "ok"),
        ("CLIENT", "-ERR max number of clients reached", "failed"),
        ("GET", "-ERR unknown command 'GET'", "failed"),
    ];
    for (command, reply, outcome) in cases {
        let (asked, reply) = (redis(&[command, "a", "b"]), format!("{reply}\r\n"));
        let messages = [(CLIENT, asked.as_bytes()), (SERVER, reply.as_bytes())];
        assert_calls_however_split(&messages, &[&format!("{command} 0 {outcome}")]);
    }
}

#[test]
fn a_replicas_link_gives_no_calls_wherever_it_is_joined() {
    for first in 0..10 {
        let mut recording = Recording::midway();
        for tick in first..40 {
            match tick % 10 {
                9 => recording.ask(redis(&["REPLCONF", "ACK", "7"])),
                _ => recording.answer(redis(&["SET", "k", "v"])),
            };
            recording.wait_ms(100);
        }
        let found = recording.read();
        assert!(found.calls().is_empty() && found.unseen("unparsed_bytes") > 0, "{:?}", found.calls());
    }
}

#[test]
fn redis_commands_that_get_no_reply_take_none() {
    let (mode, count) = (|mode| redis(&["client", "reply", mode]), redis(&["INCR", "n"]));
    let mut recording = Recording::connected();
    recording.ask(redis(&["PING"])).answer("+PONG\r\n");
    recording.ask(mode("skip") + &count).ask(redis(&["GET", "a"])).answer("$-1\r\n");
    recording.ask(mode("OFF") + &count + &mode("skip") + &count + &count).ask(mode("on")).answer("+OK\r\n");
    let found = recording.ask(redis(&["DEL", "a"])).answer("-ERR\r\n").read();
    assert_eq!(found.calls(), ["PING 0 ok", "GET 0 ok", "CLIENT 0 ok", "DEL 0 failed"]);
}

#[test]
fn a_call_that_opens_a_transaction_is_named_for_its_work() {
    let run = |text: &str| {
        [postgres(b'P', format!("\0{text}\0\0\0").as_bytes()), postgres(b'B', &[0; 8]), postgres(b'E', &[0; 5])]
            .concat()
    };
    let (sync, ready) = (postgres(b'S', b""), postgres(b'Z', b"T"));
    let mut recording = Recording::midway();
    recording.ask([run("BEGIN"), run("UPDATE t SET n = 1"), run("COMMIT"), sync.clone()].concat()).answer(&ready);
    recording.ask([run("BEGIN"), sync].concat()).answer(&ready);
    recording.ask(postgres(b'Q', b"BEGIN; SET a = 1; DELETE FROM t\0")).answer(&ready);
    assert_eq!(recording.read().calls(), ["UPDATE t 0 ok", "BEGIN 0 ok", "DELETE t 0 ok"]);
}

#[test]
fn postgres_messages_that_end_in_a_flush_take_no_later_answer() {
    let prepare = [postgres(b'P', b"s\0SELECT 1\0\0\0"), postgres(b'D', b"Ss\0"), postgres(b'H', b"")].concat();
    let described = [postgres(b'1', b""), postgres(b't', &[0; 2]), postgres(b'n', b"")].concat();
    let (query, done) = (postgres(b'Q', b"UPDATE t\0"), [postgres(b'C', b"UPDATE 1\0"), postgres(b'Z', b"I")].concat());
    let mut recording = Recording::midway();
    recording.ask(&prepare).answer(&described).wait_ms(100).ask(&query).answer(&done);
    recording.ask([&prepare[..], &query].concat()).answer([&described[..], &done].concat());
    let found = recording.wait_ms(100).ask(&query).answer(&done).read();
    assert_eq!(found.calls(), ["PREPARE 0 ok", "UPDATE t 0 ok", "UPDATE t 0 ok", "UPDATE t 0 ok"]);
    assert_eq!(found.durations_ms(Kind::Client), [1; 4]);
}

#[test]
fn a_mysql_refusal_in_place_of_the_greeting_is_a_failed_login() {
    let refusal = mysql(0, b"\xff\x10\x04Too many connections");
    assert_eq!(
        Recording::connected().answer(&refusal).send(SERVER, Flag::Fin, b"").read().calls(),
        ["login 1040 failed"]
    );
    // The same packet also tells an idle client that it has timed out.
    assert_eq!(Recording::midway().answer(&refusal).read().calls(), [""; 0]);
}

#[test]
fn a_pipeline_joined_midway_claims_no_reply_until_it_has_run_empty() {
    let batch = [redis(&["GET", "a"]), redis(&["INCR", "a"])].concat();
    let mut recording = Recording::midway();
    recording.ask(&batch).answer("-ERR for an unseen command\r\n").answer("$-1\r\n").answer(":1\r\n");
    let found = recording.ask(&batch).answer("$-1\r\n-ERR\r\n").read();
    assert_eq!(found.calls(), ["GET 0 endless", "INCR 0 endless", "GET 0 ok", "INCR 0 failed"]);
    assert_eq!(found.unseen("stray_responses"), 3);
}

#[test]
fn an_inline_command_is_redis_once_its_reply_says_so() {
    let messages: [(_, &[u8]); _] =
        [(CLIENT, b"PING\r\n"), (SERVER, b"+PONG\r\n"), (CLIENT, b"incr a\r\n"), (SERVER, b"-ERR no\r\n")];
    assert_calls_however_split(&messages, &["PING 0 ok", "INCR 0 failed"]);
}

#[test]
fn other_protocols_of_text_are_not_taken_for_redis_wherever_they_are_joined() {
    let memcached = ["cas cart:1001 0 0 4 7\r\nfour\r\n", "EXISTS\r\n", "get cart:1001\r\n", "END\r\n"];
    let nats =
        ["", "INFO {}\r\n", "CONNECT {}\r\n", "+OK\r\n", "PING\r\n", "PONG\r\n", "PUB a 8\r\nReset it\r\n", "+OK\r\n"];
    let smtp = ["", "220 mail\r\n", "AUTH PLAIN AGEAYg==\r\n", "235 ok\r\n", "TIME to go\r\n.\r\n", "250 ok\r\n"];
    let pop = ["", "+OK\r\n", "AUTH PLAIN\r\n", "+ \r\n", "AGEAYg==\r\n", "-ERR no\r\n"];
    for turns in [&memcached[..], &nats, &smtp, &pop] {
        let joined = (0..turns.len()).map(|first| (Recording::midway(), first));
        for (mut recording, first) in joined.chain([(Recording::connected(), 0)]) {
            for (index, text) in turns.iter().enumerate().skip(first) {
                _ = if index % 2 == CLIENT { recording.ask(text) } else { recording.answer(text) };
            }
            for span in recording.read().select(|span| !span.is_blind_mark()) {
                let is_read = matches!(span.facts.protocol, Some(Protocol::Memcached | Protocol::Nats));
                let names: &[_] = if is_read { &["cas", "get", "send a"] } else { &["TCP"] };
                assert!(names.contains(&span.method.as_str()), "{turns:?} from {first}");
                assert_eq!(
                    span.error,
                    ["cas", "get"].contains(&span.method.as_str()).then_some(false),
                    "{turns:?} from {first}"
                );
                assert_eq!(span.local.port == 8080, span.kind == reqpath_records::Kind::Server);
            }
        }
    }
}

#[test]
fn a_probe_that_leaves_when_postgres_asks_for_a_password_has_not_failed() {
    for (wait_ms, flag) in [(0, Flag::Fin), (20, Flag::Fin), (0, Flag::Reset)] {
        let mut recording = Recording::connected();
        recording.ask(b"\0\0\0\x10\0\x03\0\0user\0a\0\0").wait_ms(wait_ms).answer(postgres(b'R', &[0, 0, 0, 3]));
        let found = recording.send(CLIENT, flag, b"").send(SERVER, Flag::Fin, b"").read();
        assert_eq!(found.calls(), ["login 0 ended"]);
        assert_eq!(found.spans(Kind::Server)[0].error, None);
    }
}

#[test]
fn a_login_that_is_left_is_healthy_only_if_it_was_accepted() {
    let play = |code: u8, password: &[u8], wait_ms| {
        let mut recording = Recording::connected();
        recording.ask(b"\0\0\0\x10\0\x03\0\0user\0a\0\0").answer(postgres(b'R', &[0, 0, 0, code])).ask(password);
        recording.wait_ms(wait_ms).send(CLIENT, Flag::Fin, b"").send(SERVER, Flag::Fin, b"").read().calls()
    };
    assert_eq!(play(0, b"", 0), ["login 0 ok"]);
    assert_eq!(play(10, b"", 0), ["login 0 ended"]);
    assert_eq!(play(3, &postgres(b'p', b"secret\0"), 100), ["login 0 failed"]);
    assert_eq!(play(3, b"", 2000), ["login 0 failed"]);
}

#[test]
fn an_unsubscribe_has_a_reply_for_each_channel() {
    for kind in ["*", ">"] {
        let (mut recording, reply) =
            (Recording::connected(), format!("{kind}3\r\n$11\r\nunsubscribe\r\n$1\r\na\r\n:0\r\n"));
        recording.ask([redis(&["UNSUBSCRIBE", "a", "b"]), redis(&["INCR"]), redis(&["PING"])].concat());
        recording.answer(">2\r\n$10\r\ninvalidate\r\n_\r\n").answer(reply.repeat(2)).answer("-ERR no\r\n+PONG\r\n");
        let found = recording.ask(redis(&["UNSUBSCRIBE", "a", "b"])).answer("+QUEUED\r\n").read();
        assert_eq!(found.calls(), ["UNSUBSCRIBE 0 ok", "INCR 0 failed", "PING 0 ok", "UNSUBSCRIBE 0 ok"]);
    }
}

#[test]
fn the_push_that_answers_an_unsubscribe_shifts_no_later_reply() {
    let mut recording = Recording::connected();
    recording.ask(redis(&["UNSUBSCRIBE"])).answer(">3\r\n$11\r\nunsubscribe\r\n_\r\n:0\r\n");
    let found = recording.ask(redis(&["INCR", "a"])).answer("-ERR no\r\n").read();
    assert_eq!(found.calls(), ["UNSUBSCRIBE 0 ok", "INCR 0 failed"]);
}

#[test]
fn a_refused_login_to_postgres_ends_with_its_error() {
    let mut recording = Recording::connected();
    recording.ask(b"\0\0\0\x0f\0\x03\0\0user\0a\0").answer(postgres(b'E', b"SSCHWERWIEGEND\0VFATAL\0C28P01\0\0"));
    let found = recording.wait_ms(500).ask(postgres(b'X', b"")).read();
    assert_eq!((found.calls(), found.durations_ms(Kind::Client)), (vec!["login 0 failed".to_owned()], vec![1]));
}
