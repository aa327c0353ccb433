//! Measures the batch format on a file of call records, cut into batches as agents would, beside two plain formats.
//!
//! `cargo run --release -p reqpath-records --example batch_cost -- SPANS [MILLISECONDS_PER_BATCH]`

use std::collections::BTreeMap;
use std::error::Error;
use std::time::{Duration, Instant};

use reqpath_records::{Batch, MILLISECOND_NS, Record, Span, files};

const RUNS: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("usage: batch_cost SPANS [MILLISECONDS_PER_BATCH]")?;
    let period_ns = arguments.next().map_or(Ok(100), |text| text.parse::<i64>())? * MILLISECOND_NS;
    let mut batches = BTreeMap::new();
    for line in files::read_lines::<Record>(path.as_ref())? {
        let span = line?.1.span;
        let (host, watermark_ns) = (span.instance.host(), (span.last_ns() / period_ns + 1) * period_ns);
        batches.entry((watermark_ns, host)).or_insert_with(|| Batch::empty(host, watermark_ns)).spans.push(span);
    }
    let mut batches: Vec<_> = batches.into_values().collect();
    batches.iter_mut().for_each(|batch| batch.spans.sort_by_key(Span::last_ns));

    let pack = |bytes: &[u8]| zstd::bulk::compress(bytes, 1).expect("it compresses");
    let unpack = |bytes: &[u8]| zstd::decode_all(bytes).expect("it decompresses");
    let decode = |bytes: &[u8]| Batch::decode(bytes).expect("it decodes").spans;
    let to_postcard = |batch: &Batch| postcard::to_stdvec(&batch.spans).expect("it encodes");
    let from_postcard = |bytes: &[u8]| postcard::from_bytes(bytes).expect("it decodes");
    measure("batch", &batches, |batch| batch.encode().into(), decode);
    let encoded = Vec::from_iter(batches.iter().map(Batch::encode));
    let checking = fastest(|| encoded.iter().for_each(|bytes| drop(std::hint::black_box(Batch::check(bytes)))));
    let spans: usize = batches.iter().map(|batch| batch.spans.len()).sum();
    println!("{:16} a span takes {} ns to check", "batch", checking.as_nanos() as usize / spans);
    measure("batch + zstd", &batches, |batch| pack(&batch.encode()), |bytes| decode(&unpack(bytes)));
    // A span's form under serde has no place for the messages that it shares.
    batches.iter_mut().flat_map(|batch| &mut batch.spans).for_each(|span| span.shares = None);
    measure("postcard", &batches, to_postcard, from_postcard);
    measure("postcard + zstd", &batches, |batch| pack(&to_postcard(batch)), |bytes| from_postcard(&unpack(bytes)));
    Ok(())
}

fn measure(name: &str, batches: &[Batch], encode: impl Fn(&Batch) -> Vec<u8>, decode: impl Fn(&[u8]) -> Vec<Span>) {
    let encoded: Vec<_> = batches.iter().map(&encode).collect();
    assert!(batches.iter().zip(&encoded).all(|(batch, bytes)| decode(bytes) == batch.spans));
    let spans = batches.iter().map(|batch| batch.spans.len()).sum::<usize>() as f64;
    let encoding = fastest(|| batches.iter().for_each(|batch| drop(std::hint::black_box(encode(batch)))));
    let decoding = fastest(|| encoded.iter().for_each(|bytes| drop(std::hint::black_box(decode(bytes)))));
    println!(
        "{name:16} {:4.0} spans a batch; a span takes {:5.1} bytes, {:4.0} ns to encode and {:4.0} ns to decode",
        spans / batches.len() as f64,
        encoded.iter().map(Vec::len).sum::<usize>() as f64 / spans,
        encoding.as_nanos() as f64 / spans,
        decoding.as_nanos() as f64 / spans,
    );
}

fn fastest(run: impl Fn()) -> Duration {
    let timed = |_| {
        let began = Instant::now();
        run();
        began.elapsed()
    };
    (0..RUNS).map(timed).min().unwrap_or_default()
}
