//! Shipments and acknowledgements. The checksum is added here, or the fuzzer would never get past it.
#![no_main]

use bytes::Bytes;
use reqpath_records::{Ack, Shipment};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let sealed = Bytes::from([input, &crc32fast::hash(input).to_le_bytes()].concat());
    if let Ok(shipment) = Shipment::decode(&sealed) {
        assert_eq!(Shipment::decode(&shipment.encode()), Ok(shipment));
    }
    if let Ok(ack) = Ack::decode(&sealed) {
        assert_eq!(Ack::decode(&ack.encode()), Ok(ack));
    }
});
