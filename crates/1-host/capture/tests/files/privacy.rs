use reqpath_records::Name;

use crate::databases::{mysql, postgres, redis};
use crate::http2::{Encoder, PREFACE};
use crate::recording::{Connection, OK, Recording, get};

/// Batches are all that leaves the agent, so what is not in them is in no spool, store or export.
#[test]
fn no_secret_reaches_a_batch_wherever_its_packet_is_cut() {
    let fields = [(":method", "GET"), (":path", "/doc?token=CANARY"), ("authorization", "CANARY")];
    let requests: [Vec<u8>; _] = [
        get("/doc?token=CANARY").into(),
        get("/doc;session=CANARY").into(),
        get("/reset/CANARY1").into(),
        get("/users/canary@example.com").into(),
        get("http://user:CANARY@host/doc").into(),
        get("http://user:pass/CANARY@host/doc").into(),
        "CANARY / HTTP/1.1\r\nCookie: CANARY\r\nContent-Length: 6\r\n\r\nCANARY".into(),
        [PREFACE, &Encoder::default().headers(1, 1, &fields)].concat(),
        redis(&["AUTH", "u", "CANARY"]).into(),
        "AUTH u CANARY\r\nCANARY\r\n".into(),
        [redis(&["PING"]), redis(&["AUTH u CANARY"])].concat().into(),
        redis(&["CANARY", "a reply that looks like a command"]).into(),
        postgres(b'Q', b"SELECT * FROM t WHERE a = 'CANARY"),
        [postgres(b'Q', b"SELECT 1\0"), postgres(b'Q', b"CANARY\0"), postgres(b'P', b"CANARY\0'CANARY")].concat(),
        mysql(0, b"\x03SELECT * FROM t WHERE a = 'CANARY"),
    ];
    let mut recording = Recording::midway();
    for (port, request) in (1024..).zip(&requests) {
        recording.connect(Connection::new(&format!("198.18.0.1:{port}"), "198.18.0.2:80")).ask(request).answer(OK);
    }
    assert!(recording.read().calls().len() >= requests.len());
    for snap_length in 40..140 {
        recording.snap_length = snap_length;
        let found = recording.read();
        assert!(!format!("{:?}", found.batches).to_uppercase().contains("CANA"), "{:?}", found.calls());
    }
    assert_eq!(Name::existing("CANARY"), None);
}
