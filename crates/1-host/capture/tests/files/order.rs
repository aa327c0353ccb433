//! Files whose packets are not in order of time.

use std::time::Duration;

use pcap_file::DataLink;
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketBlock;
use pcap_file::pcapng::blocks::interface_description::InterfaceDescriptionBlock;
use reqpath_capture::Options;
use reqpath_records::{Kind, MILLISECOND_NS};

use crate::recording::{CLIENT, Connection, Flag, Found, OK, Packet, Recording, get};

/// 200 calls in 10 s.
fn calls_from(port: u16) -> Vec<Packet> {
    let mut recording = Recording::midway();
    recording.wait_ms(i64::from(port % 10));
    recording.connect(Connection::new(&format!("198.18.0.1:{port}"), "198.18.0.2:80"));
    for _ in 0..200 {
        recording.ask(get("/a")).wait_ms(4).answer(OK).send(CLIENT, Flag::Ack, b"").wait_ms(43);
    }
    recording.packets
}

/// Each sender's packets are on an interface of their own.
fn interface(packet: &Packet) -> u32 {
    u32::from(packet.ip[15]) - 1
}

fn section(packets: &[Packet]) -> Vec<u8> {
    let mut writer = PcapNgWriter::new(Vec::new()).unwrap();
    (0..2).for_each(|_| _ = writer.write_pcapng_block(InterfaceDescriptionBlock::new(DataLink::RAW, 0)).unwrap());
    for packet in packets {
        let (timestamp, data) = (Duration::from_nanos(packet.time_ns as u64), packet.ip.clone().into());
        let (interface_id, original_len) = (interface(packet), packet.ip.len() as u32);
        let block = EnhancedPacketBlock { interface_id, timestamp, original_len, data, options: Vec::new() };
        writer.write_pcapng_block(block).unwrap();
    }
    writer.into_inner()
}

fn assert_read_as_if_sorted(file: &[u8], mut packets: Vec<Packet>) {
    packets.sort_by_key(|packet| packet.time_ns);
    let [found, sorted] = [file, &section(&packets)].map(|file| {
        let found = Found::in_file(file, &Options::new("host".into())).unwrap();
        assert_eq!(found.unseen("clock_steps") + found.unseen("missed_bytes"), 0);
        Vec::from_iter(found.spans(Kind::Client).iter().map(|span| (span.start_ns, span.end_ns, span.status)))
    });
    assert!(found.len() >= 200 && found == sorted);
}

#[test]
fn interfaces_that_are_written_in_runs_are_read_by_time() {
    for run_ms in [250, 3000, 60_000] {
        let mut packets = calls_from(40_000);
        packets.sort_by_key(|packet| (packet.time_ns / (run_ms * MILLISECOND_NS), interface(packet)));
        assert_read_as_if_sorted(&section(&packets), packets);
    }
}

#[test]
fn recordings_of_one_time_that_are_joined_end_to_end_keep_their_times() {
    let parts = [40_000, 40_001, 40_002].map(calls_from);
    assert_read_as_if_sorted(&parts.each_ref().map(|part| section(part)).concat(), parts.concat());
    let appended = Recording { packets: parts.concat(), ..Recording::midway() };
    assert_read_as_if_sorted(&appended.raw_pcap(), parts.concat());
}

#[test]
fn rotated_files_may_be_joined_in_any_order() {
    let packets = calls_from(40_000);
    assert_read_as_if_sorted(&Vec::from_iter(packets.chunks(100).rev().flat_map(section)), packets);
}

fn pcap(packets: &[Packet]) -> Vec<u8> {
    Recording { packets: packets.into(), ..Recording::midway() }.raw_pcap()
}

#[test]
fn pcap_files_may_be_joined_with_cat() {
    let parts = [40_000, 40_001].map(calls_from);
    assert_read_as_if_sorted(&parts.each_ref().map(|part| pcap(part)).concat(), parts.concat());
}

#[test]
fn an_appended_recording_is_no_step_of_the_clock_whenever_it_began() {
    for later_ms in [-20_000, -4000, 3300, 7000, 9800] {
        let mut second = calls_from(40_001);
        second.iter_mut().for_each(|packet| packet.time_ns += later_ms * MILLISECOND_NS);
        let packets = [calls_from(40_000), second].concat();
        assert_read_as_if_sorted(&pcap(&packets), packets);
    }
    let mut ring = calls_from(40_000);
    for _ in 0..5 {
        ring.rotate_right(100);
        assert_read_as_if_sorted(&pcap(&ring), calls_from(40_000));
    }
}

#[test]
fn a_pcap_file_that_is_damaged_before_its_end_is_refused() {
    let whole = pcap(&calls_from(40_000));
    let mut overlong = whole.clone();
    overlong[24 + 9..24 + 11].fill(2);
    for file in [overlong, [&whole[..whole.len() - 10], &whole].concat()] {
        let error = Found::in_file(&file, &Options::new("host".into())).err().unwrap();
        assert!(error.to_string().contains("the file is damaged there"), "{error}");
    }
}

#[test]
fn a_connection_that_rests_through_a_misplaced_file_shows_no_step() {
    let mut later = calls_from(40_001);
    later.iter_mut().for_each(|packet| packet.time_ns += 60_000 * MILLISECOND_NS);
    let earlier = calls_from(40_000);
    let packets = [&earlier[..300], &later, &earlier[300..]].concat();
    assert_read_as_if_sorted(&pcap(&packets), packets);
}
