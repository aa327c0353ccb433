//! Any text is refused with a place in it, or gives a query that can be sent to another node and run.
#![no_main]

#[allow(dead_code)]
#[path = "../../../store/src/tests/traffic.rs"]
mod traffic;

use std::sync::LazyLock;

use reqpath_records::{HashKey, SECOND_NS, Trace};
use reqpath_traceql::{Steps, Tallies, Tree, parse};

const STEPS: Steps = Steps { from_ns: 0, until_ns: 20 * SECOND_NS, step_ns: 7 * SECOND_NS };

static TRACES: LazyLock<[Trace; 2]> = LazyLock::new(|| [3, 4].map(|seed| traffic::Traffic::new(seed).trace(STEPS.until_ns)));

libfuzzer_sys::fuzz_target!(|text: &str| {
    let parsed = match parse(text, &[HashKey::derive(b"fuzz")]) {
        Ok(parsed) => parsed,
        Err(mistake) => return drop((mistake.shown_in(text), mistake.characters(text))),
    };
    parsed.warnings.iter().for_each(|warning| _ = warning.characters(text));
    let (query, mut tallies) = (parsed.query, Tallies::default());
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&query).unwrap()), Ok(query.clone()));
    for tree in TRACES.iter().map(Tree::new) {
        assert_eq!(query.spans.matches(&tree), query.spans.spansets(&tree).count() > 0);
        query.metric.iter().for_each(|metric| tallies.add(&query.spans, metric, STEPS, &tree, true));
    }
    query.metric.iter().for_each(|metric| _ = tallies.clone().into_series(metric, STEPS, 3, 100));
});
