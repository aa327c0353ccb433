//! Secrets in captured traffic reach no store, log or export. The capture crate checks the batches that a spool holds.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::support::{Cluster, reqpath, start_node};

/// What the first request is rightly called. Finding it shows that a search could have found a secret too.
const ROUTE: &str = "GET /doc";
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;

/// A server's port, a request and its answer.
const CALLS: [(u16, &[u8], &[u8]); 10] = [
    (80, b"GET /doc?token=CANARY1 HTTP/1.1\r\nHost: a\r\n\r\n", b"HTTP/1.1 500 CANARY4\r\nContent-Length: 0\r\n\r\n"),
    (6379, b"*3\r\n$4\r\nAUTH\r\n$1\r\nu\r\n$7\r\nCANARY2\r\n", b"+OK\r\n"),
    (5432, b"Q\0\0\0\x27SELECT * FROM t WHERE a = 'CANARY3\0", b"C\0\0\0\x0dSELECT 0\0Z\0\0\0\x05I"),
    (3306, b"\x24\0\0\0\x03UPDATE t SET a = \"CANARY5\" # CANARY", b"\x07\0\0\x01\0\0\0\x02\0\0\0"),
    (11211, b"get CANARY6\r\n", b"VALUE CANARY6 0 6\r\nCANARY\r\nEND\r\n"),
    (4222, b"PUB user.CANARY7 _INBOX.CANARY 6\r\nCANARY\r\n", b"MSG _INBOX.CANARY 1 6\r\nCANARY\r\n"),
    (9092, b"\0\0\0\x15\0\x24\0\0\0\0\0\x01\0\x01a\0\0\0\x06CANARY", b"\0\0\0\x06\0\0\0\x01\0\0"),
    (5672, b"AMQP\0\0\x09\x01\x01\0\0\0\0\0\x0a\0\x0a\0\x0bCANARY\xce", b"\x01\0\0\0\0\0\x04\0\x0a\0\x29\xce"),
    (
        53,
        b"\0\x19\0\x07\x01\0\0\x01\0\0\0\0\0\0\x07CANARY8\0\0\x01\0\x01",
        b"\0\x19\0\x07\x81\0\0\x01\0\0\0\0\0\0\x07CANARY8\0\0\x01\0\x01",
    ),
    (
        27017,
        b"\x2c\0\0\0\x01\0\0\0\0\0\0\0\xdd\x07\0\0\0\0\0\0\0\x17\0\0\0\x02find\0\x08\0\0\0CANARY9\0\0",
        b"\x1a\0\0\0\x02\0\0\0\x01\0\0\0\xdd\x07\0\0\0\0\0\0\0\x05\0\0\0\0",
    ),
];

fn packet(server_port: u16, from_client: bool, [seq, ack]: [u32; 2], flags: u8, payload: &[u8]) -> Vec<u8> {
    let mut ends = [([198, 18, 0, 1], 40_000_u16), ([198, 18, 0, 2], server_port)];
    ends.rotate_left((!from_client).into());
    let [(from, from_port), (to, to_port)] = ends;
    let length = (40 + payload.len() as u16).to_be_bytes();
    let ip: [&[u8]; _] = [&[0x45, 0], &length, &[0, 0, 0x40, 0, 64, 6, 0, 0], &from, &to];
    let tcp: [&[u8]; _] = [&from_port.to_be_bytes(), &to_port.to_be_bytes(), &seq.to_be_bytes(), &ack.to_be_bytes()];
    [&ip.concat(), &tcp.concat(), &[0x50, flags, 0xff, 0xff, 0, 0, 0, 0][..], payload].concat()
}

/// A pcap file of bare IP packets, a millisecond apart.
fn capture() -> Vec<u8> {
    let packets = CALLS.into_iter().flat_map(|(port, request, answer)| {
        let first = 1_000 * u32::from(port);
        [
            packet(port, true, [first, 0], SYN, b""),
            packet(port, false, [0, first + 1], SYN | ACK, b""),
            packet(port, true, [first + 1, 1], ACK, request),
            packet(port, false, [1, first + 1 + request.len() as u32], ACK, answer),
        ]
    });
    let second = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as u32;
    let mut file = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, 101].map(u32::to_le_bytes).concat();
    for (millisecond, packet) in (0..).zip(packets) {
        file.extend(
            [second, millisecond * 1_000, packet.len() as u32, packet.len() as u32].map(u32::to_le_bytes).concat(),
        );
        file.extend(packet);
    }
    file
}

/// The bytes as text, and then those of every compressed frame in them.
fn unpacked(bytes: &[u8]) -> String {
    let mut plain = bytes.to_vec();
    for start in (0..bytes.len()).filter(|&start| bytes[start..].starts_with(&ZSTD_MAGIC)) {
        drop(zstd::Decoder::new(&bytes[start..]).unwrap().single_frame().read_to_end(&mut plain));
    }
    String::from_utf8_lossy(&plain).into()
}

/// Of a file, or of all below a folder.
fn contents(path: &Path) -> String {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| contents(&entry.path())).collect(),
        Err(_) => unpacked(&std::fs::read(path).unwrap_or_default()),
    }
}

#[track_caller]
fn assert_clean(place: &str, text: &str, expected: &str) {
    assert!(text.contains(expected), "{place} lacks {expected}");
    assert!(!text.to_uppercase().contains("CANARY"), "{place} has a secret");
}

/// Takes one request, and returns its body.
fn collect(listener: TcpListener) -> Vec<u8> {
    let mut stream = BufReader::new(listener.accept().unwrap().0);
    let headers: Vec<String> =
        stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let length = headers.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap()];
    stream.read_exact(&mut body).unwrap();
    stream.get_mut().write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").unwrap();
    body
}

#[test]
fn no_secret_reaches_a_store_a_log_or_an_export() {
    let mut cluster = Cluster::new(1);
    cluster.start();
    cluster.stop();
    let (dir, source) = (cluster.dir(), tempfile::tempdir().unwrap());
    let _node = start_node(dir, 1);
    let pcap = source.path().join("secrets.pcap");
    std::fs::write(&pcap, capture()).unwrap();
    let mut agent = reqpath(dir, &format!("agent --to {} --pcap", cluster.urls()));
    agent.arg(&pcap).env("RUST_LOG", "trace").stderr(File::create(dir.join("agent.log")).unwrap());
    assert!(agent.status().unwrap().success());
    cluster.export(2 * CALLS.len() as u64);
    cluster.ask("export --out spans.parquet").unwrap();
    for (place, expected) in
        [("node-1", ROUTE), ("traces.jsonl", "AUTH"), ("traces.jsonl", "SELECT"), ("spans.parquet", ROUTE)]
    {
        assert_clean(place, &contents(&dir.join(place)), expected);
    }
    assert_clean("the folder with the logs", &contents(dir), ROUTE);
    assert_clean("a search", &cluster.ask("search --since 1h --json").unwrap(), ROUTE);

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let export = format!("export --otlp http://{}", listener.local_addr().unwrap());
    let collector = std::thread::spawn(|| collect(listener));
    cluster.ask(&export).unwrap();
    assert_clean("the OTLP request", &unpacked(&collector.join().unwrap()), ROUTE);
}
