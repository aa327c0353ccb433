//! Any bytes are refused, or give a batch that later stages can read and that survives a round trip.
#![no_main]

use reqpath_records::{Batch, TIME_NS_MAX};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(batch) = Batch::decode(input) else { return };
    assert_eq!(Batch::decode_stored(input).as_ref(), Ok(&batch));
    assert_eq!(Batch::decode_stored(&batch.encode()).as_ref(), Ok(&batch));
    let mut times_ns = batch.spans.iter().chain(&batch.open).flat_map(|span| [span.start_ns, span.last_ns()]);
    assert!(times_ns.all(|time_ns| time_ns.abs() <= TIME_NS_MAX));
});
