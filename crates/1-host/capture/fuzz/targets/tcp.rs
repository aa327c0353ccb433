//! Reassembly and the life of connections, under any sequence of well-formed packets.
#![no_main]

use etherparse::{Icmpv4Type, PacketBuilder};
use reqpath_capture_fuzz::{PCAP_HEADER, read_capture};

const LINUX_SLL2: u32 = 276;
const PAYLOADS: [&[u8]; 13] = [
    b"",
    b"GET /a HTTP/1.1\r\n",
    b"\r\n",
    b"HTTP/1.1 200 OK\r\n\r\n",
    b"HTTP/1.1 500 No\r\nContent-Length: 2\r\n\r\n",
    b"*1\r\n$4\r\nPING\r\n",
    b"+PONG\r\n",
    b"\x17\x03\x03\0\x02hi",
    b"\x17\x03\x03\0\x13an alert or a body.",
    b"\x17\x03\x03\0\x20a record of a call, and no alert",
    b"\x15\x03\x03\0\x02\x02\x28",
    b"\x16\x03\x01\0\x02\x01\0",
    b"\0\0\0\x08\x04\xd2\x16\x2f",
];

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (mut pcap, mut next, mut time_us) = ([&PCAP_HEADER[..20], &LINUX_SLL2.to_le_bytes()].concat(), [u32::MAX - 40; 2], 1 << 40);
    for &[flags, payload, seq_shift, ack_shift, wait, cut] in input.as_chunks().0 {
        let (from, has) = (usize::from(flags & 1), |bit: u8| flags >> bit & 1 == 1);
        let shifted = |number: u32, shift: u8| number.wrapping_add_signed(i32::from(shift as i8).wrapping_pow(3));
        let (seq, ports) = (shifted(next[from], seq_shift), [40_000 + u16::from(has(5)), if has(6) { 3306 } else { 80 }]);
        let mut tcp = PacketBuilder::ipv4([127, 0, 0, 1], [127, 0, 0, 1], 64).tcp(ports[from], ports[1 - from], seq, 1);
        tcp = if has(1) { tcp } else { tcp.ack(shifted(next[1 - from], ack_shift)) };
        tcp = if has(2) { tcp.syn() } else { tcp };
        tcp = if has(3) { tcp.fin() } else { tcp };
        tcp = if has(4) { tcp.rst() } else { tcp };
        let (copies, payload, mut packet) = (payload >> 4, PAYLOADS[usize::from(payload & 15) % PAYLOADS.len()], Vec::new());
        tcp.write(&mut packet, payload).unwrap();
        if has(7) {
            // The packet is only quoted, in an ICMP error.
            let error = Icmpv4Type::Unknown { type_u8: 3, code_u8: ack_shift % 16, bytes5to8: [0; 4] };
            let quoted = std::mem::take(&mut packet);
            PacketBuilder::ipv4([127, 0, 0, 1], [127, 0, 0, 1], 64).icmpv4(error).write(&mut packet, &quoted).unwrap();
        } else {
            next[from] = next[from].wrapping_add(payload.len() as u32 + u32::from(has(2)));
        }
        time_us += i64::from(wait as i8).pow(5);
        // A host that translates the client's address shows it on other interfaces too.
        for copy in (0..4).filter(|copy| copies >> copy & 1 == u8::from(*copy > 0)) {
            packet[15 + 4 * from] = 1 + copy;
            let frame = [&[8, 0, 0, 0, 0, 0, 0, copy / 2, 0, 0, copy % 2 * 4][..], &[0; 9], &packet].concat();
            let kept = frame.len().saturating_sub(cut.into());
            let header = [time_us / 1_000_000, time_us % 1_000_000, kept as i64, frame.len() as i64];
            pcap.extend(header.into_iter().flat_map(|field| (field as u32).to_le_bytes()));
            pcap.extend(&frame[..kept]);
        }
    }
    read_capture(&pcap);
});
