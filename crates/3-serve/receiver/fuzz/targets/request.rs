//! The body of an OTLP request, whose first byte picks its encoding. Each span that is taken can be read back and placed.
#![no_main]

use reqpath_otlp::fit::Captured;
use reqpath_otlp::placement::place;
use reqpath_otlp::sdk::text_of;
use reqpath_receiver::{Contents, Encoding};
use reqpath_records::{Instance, Kind, Span, SpanId};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [choice, body @ ..] = input else { return };
    let encoding = if choice & 1 == 0 { Encoding::Protobuf } else { Encoding::Json };
    let Ok(contents) = Contents::decode(body.to_vec().into(), encoding, choice & 2 != 0) else { return };
    let spans = contents.read_back().unwrap();
    assert!(spans.len() as u64 <= contents.spans && spans.is_empty() == (contents.spans == 0));
    let served = |start_ns| Span::new(SpanId(1), Instance::named("a", "a", "a"), Kind::Server, "GET /".into(), start_ns);
    let requests = [0, 1_000, i64::MAX].map(served);
    assert_eq!(place(&spans, &Captured::all_of(requests.iter())).len(), spans.len());
    spans.iter().flat_map(|it| &it.span.attributes).for_each(|attribute| _ = text_of(&attribute.value));
});
