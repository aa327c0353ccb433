//! The file formats and the link, IP and TCP headers.
#![no_main]

use reqpath_capture_fuzz::{PCAP_HEADER, read_capture};

const PCAPNG_HEADER: &[u8] =
    b"\x0a\x0d\x0d\x0a\x1c\0\0\0\x4d\x3c\x2b\x1a\x01\0\0\0\xff\xff\xff\xff\xff\xff\xff\xff\x1c\0\0\0";
const ETHERNET_INTERFACE: &[u8] = b"\x01\0\0\0\x14\0\0\0\x01\0\0\0\0\0\0\0\x14\0\0\0";

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let starts: [&[&[u8]]; _] = [&[], &[&PCAP_HEADER[..20]], &[PCAPNG_HEADER], &[PCAPNG_HEADER, ETHERNET_INTERFACE]];
    read_capture(&[&starts[usize::from(input.0) % starts.len()].concat(), input.1].concat());
});
