//! Holds `busy` to packet captures of real services at 500 requests at once, and the frameworks to a recording of them.

use rayon::prelude::*;
use reqpath_score::Key;
use reqpath_score::timing::{self, Quantiles, Timing};
use reqpath_sim::{Mesh, Options, Workload};

/// What `reqpath score --timing` measures on a real capture.
struct Capture {
    /// The part of `busy` that imitates it, and for how long that runs to give about 200,000 gaps.
    part: &'static str,
    seconds: f64,
    calls_per_s: f64,
    in_order: f64,
    pairs_in_order: f64,
    same_connection: f64,
    gaps_us: [Quantiles; 4],
}

const GO: Capture = Capture {
    part: "1/4",
    seconds: 20.0,
    calls_per_s: 8120.0,
    in_order: 37.2,
    pairs_in_order: 55.9,
    same_connection: 74.0,
    gaps_us: [[81., 158., 4e3, 22e3], [112., 198., 4e3, 22e3], [20., 56., 243., 6.5e3], [108., 189., 4e3, 22e3]],
};
const NODE: Capture = Capture {
    part: "2/4",
    seconds: 60.0,
    calls_per_s: 2918.0,
    in_order: 99.4,
    pairs_in_order: 99.7,
    same_connection: 100.0,
    gaps_us: [[111., 232., 12e3, 41e3], [124., 236., 12e3, 43e3], [22., 39., 60., 105.], [119., 230., 12e3, 43e3]],
};
const JAVA: Capture = Capture {
    part: "3/4",
    seconds: 20.0,
    calls_per_s: 8206.0,
    in_order: 54.6,
    pairs_in_order: 74.2,
    same_connection: 92.0,
    gaps_us: [[117., 186., 375., 28e3], [86., 124., 261., 20e3], [6., 49., 134., 423.], [108., 150., 285., 19e3]],
};
const PYTHON: Capture = Capture {
    part: "4/4",
    seconds: 140.0,
    calls_per_s: 1181.0,
    in_order: 80.4,
    pairs_in_order: 84.1,
    same_connection: 0.0,
    gaps_us: [[220., 390., 6.8e3, 85e3], [222., 351., 3.5e3, 48e3], [43., 166., 440., 11e3], [192., 299., 3.6e3, 45e3]],
};

fn busy_instance(capture: &Capture, seed: u64) -> Timing {
    let options =
        Options { part: capture.part.parse().unwrap(), seconds: Some(capture.seconds), ..Options::seeded(seed) };
    measure("busy", &options, |service| service.ends_with("-front")).remove(0)
}

fn measure(workload: &str, options: &Options, is_wanted: fn(&str) -> bool) -> Vec<Timing> {
    let mut mesh = Mesh::new(&Workload::named(workload).unwrap(), options).unwrap();
    let (mut spans, mut truth, untagged) = (Vec::new(), Vec::new(), Default::default());
    for trace in mesh.steps().flat_map(|step| step.truth) {
        for (span, line) in trace.spans.iter().map(|it| it.record.span).zip(trace.truth(&untagged)) {
            if is_wanted(span.instance.service().as_str()) {
                spans.push(span);
                truth.push(line);
            }
        }
    }
    timing::measure(&Key::new(spans, truth).unwrap())
}

fn assert_as_hard_as(capture: Capture) {
    [11, 12].into_par_iter().for_each(|seed| {
        let timing = busy_instance(&capture, seed);
        assert!(timing.concurrency >= 500.0, "{timing}");
        assert!((0.97..1.1).contains(&(timing.calls_per_s / capture.calls_per_s)), "{timing}");
        assert!(timing.newest_parent.percent().max(timing.latest_event.percent()) <= 45.0, "{timing}");
        for (simulated, real) in timing.gaps_us.as_flattened().iter().zip(capture.gaps_us.as_flattened()) {
            assert!((0.5..=2.0).contains(&(simulated / real)), "{simulated} µs against {real}\n{timing}");
        }
        // A hint may be weaker than in the capture, but hardly stronger.
        assert!(timing.in_order.percent() <= capture.in_order + 3.0, "{timing}");
        assert!(timing.pairs_in_order.percent() <= capture.pairs_in_order + 3.0, "{timing}");
        assert!(timing.same_connection.percent() <= capture.same_connection + 6.0, "{timing}");
    });
}

#[test]
fn go_is_as_hard_as_its_capture() {
    assert_as_hard_as(GO);
}

#[test]
fn node_is_as_hard_as_its_capture() {
    assert_as_hard_as(NODE);
}

#[test]
fn java_is_as_hard_as_its_capture() {
    assert_as_hard_as(JAVA);
}

#[test]
fn python_is_as_hard_as_its_capture() {
    assert_as_hard_as(PYTHON);
}

const NONE: Quantiles = [f64::NAN; 4];
/// A recorded shop's services, each with what greedy matching gets, its messages in order, and its gaps.
const STACK: [(&str, f64, f64, [Quantiles; 4]); 9] = [
    (
        "catalog",
        81.7,
        88.0,
        [[1433., 1823., 3621., 7522.], [284., 517., 2056., 5494.], NONE, [614., 924., 2213., 4941.]],
    ),
    (
        "checkout",
        56.3,
        86.6,
        [[2159., 2928., 6452., 27886.], [162., 590., 4209., 13913.], NONE, [364., 581., 1445., 4350.]],
    ),
    ("edge", 87.2, 92.6, [[95., 146., 254., 1197.], NONE, NONE, [96., 144., 275., 2347.]]),
    ("orders", 80.9, 88.1, [[881., 1110., 1466., 2724.], [165., 325., 616., 1376.], NONE, [588., 783., 1136., 2154.]]),
    ("payments", 57.8, 47.0, [[16061., 23818., 35347., 46826.], NONE, NONE, [245., 317., 500., 1934.]]),
    ("pgbouncer", 95.6, 99.5, [[39., 75., 161., 700.], NONE, NONE, [37., 72., 157., 684.]]),
    ("pricing", 71.2, 73.9, [[1294., 2013., 4611., 9897.], NONE, NONE, [252., 436., 1180., 3551.]]),
    (
        "search",
        89.4,
        97.5,
        [[618., 877., 1325., 3132.], [640., 942., 1465., 2978.], [7., 69., 295., 1246.], [624., 982., 1432., 3275.]],
    ),
    (
        "web",
        21.4,
        65.7,
        [
            [521., 1628., 7281., 24458.],
            [404., 1598., 6456., 24379.],
            [22., 37., 273., 1477.],
            [577., 1454., 5432., 16144.],
        ],
    ),
];

#[test]
fn the_frameworks_have_the_gaps_and_own_work_of_their_recording() {
    [11, 12].into_par_iter().for_each(|seed| {
        let timings = measure("../../../examples/workloads/stack.toml", &Options::seeded(seed), |_| true);
        for (service, greedy, in_order, gaps_us) in STACK {
            let timing = timings.iter().find(|it| it.instance.service().as_str() == service).unwrap();
            for (simulated, real) in timing.gaps_us.iter().zip(gaps_us).filter(|(_, real)| !real[0].is_nan()) {
                for ((simulated, real), factor) in simulated.iter().zip(real).zip([2.0, 1.6, 2.0, 4.0]) {
                    assert!(
                        (1.0 / factor..=factor).contains(&(simulated / real)),
                        "{simulated} µs against {real}\n{timing}"
                    );
                }
            }
            assert!(timing.latest_event.percent() <= greedy + 10.0, "{timing}");
            assert!(timing.in_order.percent() <= in_order + 6.0, "{timing}");
        }
    });
}
