//! Confidences where gaps of milliseconds leave many links in doubt.

use reqpath_records::{Kind, SECOND_NS};

use crate::process::{EPOCH_NS, Process, serve_shop};

/// Its plans are learned while gaps are short.
fn slowed_shop(seed: u64, gap_ms: f64) -> Process {
    let mut process = Process::new(seed);
    for (gap_ms, seconds) in [(0.5, 0.0..1.0), (gap_ms, 1.0..16.0)] {
        process.gap_ms = gap_ms;
        serve_shop(&mut process, 500.0, seconds);
    }
    process
}

#[test]
fn a_process_in_some_doubt_measures_its_confidences() {
    let process = slowed_shop(41, 5.0);
    let outcome = process.link();
    let late_calls =
        process.spans.iter().filter(|it| it.kind == Kind::Client && it.start_ns > EPOCH_NS + 10 * SECOND_NS);
    let links =
        late_calls.filter_map(|call| Some((outcome.links.get(&call.id)?.1.confidence, outcome.is_right(call.id))));
    let excesses: Vec<f32> = links.map(|(confidence, is_right)| confidence - f32::from(is_right)).collect();
    let error = 100.0 * excesses.iter().sum::<f32>() / excesses.len() as f32;
    assert!(outcome.percent_right_during(10.0..16.0) < 95.0, "with so little doubt an error would not show");
    assert!(error.abs() < 2.0, "confidence is off by {error} points");
}
