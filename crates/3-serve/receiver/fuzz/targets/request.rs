//! The body of an OTLP request, in each encoding. Its first byte picks that.
#![no_main]

use reqpath_receiver::{Contents, Encoding};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let [choice, body @ ..] = input {
        let encoding = if choice & 1 == 0 { Encoding::Protobuf } else { Encoding::Json };
        _ = Contents::decode(body.to_vec().into(), encoding, choice & 2 != 0);
    }
});
