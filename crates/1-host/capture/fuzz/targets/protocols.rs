//! Every protocol parser. The first byte picks an opening that selects one; the rest is cut into chunks.
#![no_main]

use reqpath_wire::{Chunk, Conversation, Ending, Findings, Side};

const OPENINGS: [(Side, &[u8]); 8] = [
    (Side::First, b""),
    (Side::First, b"GET / HTTP/1.1\r\n\r\n"),
    (Side::First, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x02\x01\x04\0\0\0\x01\x83\x84"),
    (Side::First, b"*1\r\n$4\r\nPING\r\n"),
    (Side::First, b"\0\0\0\x08\0\x03\0\0"),
    (Side::Second, b"\x05\0\0\0\x0a8.0\0"),
    (Side::First, b"\x07\0\0\0\x03SELECT"),
    (Side::First, b"\x16\x03\x01\0\x02\x01\0"),
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [choice, rest @ ..] = input else { return };
    let (mut rest, mut findings) = (rest, Findings::default());
    let mut conversation = Conversation::new(Side::First, ["10.0.0.1:40000", "10.0.0.2:80"].map(|end| end.parse().unwrap()), choice & 0x80 == 0);
    let owner = Some(reqpath_records::Instance::named("host", "service", "instance"));
    conversation.set_owners(owner, owner);
    let (side, bytes) = OPENINGS[usize::from(*choice) % OPENINGS.len()];
    let mut chunk = Chunk { bytes, seen: true, ack: 1 << 20, ..Chunk::default() };
    conversation.feed(side, &chunk, &mut findings);
    while let [flags, length, tail @ ..] = rest {
        (chunk.bytes, rest) = tail.split_at(tail.len().min((*length).into()));
        (chunk.missing, chunk.seen, chunk.crossed) = (u32::from(flags >> 5).pow(4), *length > 0, flags & 2 != 0);
        chunk.time_ns += 1 << (10 * (flags >> 2 & 3));
        conversation.tick(chunk.time_ns, &mut findings);
        conversation.feed(if flags & 1 == 0 { Side::First } else { Side::Second }, &chunk, &mut findings);
        assert!(conversation.heap_bytes() < 4096 + 256 * input.len());
    }
    conversation.end(Ending::Reset(Side::Second), chunk.time_ns, &mut findings);

    findings.finished.retain(|call| call.for_server);
    findings.finished.sort_by_key(|call| call.number);
    assert!(findings.finished.is_sorted_by(|a, b| a.number < b.number), "a call ended twice");
    for name in findings.finished.iter().map(|call| call.method.as_str()) {
        assert!(
            name.len() <= 300 && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" /{}._-:".contains(&byte))
        );
    }
});
