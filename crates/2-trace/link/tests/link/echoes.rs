//! Whole runs in which only some requests send a late call. The calls are sure background work only while a job is their twin.

use std::ops::Range;

use rand::Rng;
use reqpath_records::{Fragment, Kind, Span};

use crate::late::with_far_calls;
use crate::process::{EPOCH_NS, Process, assert_at_least, ms};

/// The lone calls' starts, in order, each with the chance that is given to a request.
fn doubts(process: &Process) -> Vec<(i64, f32)> {
    let mut doubts = Vec::from_iter(process.link().fragments.iter().filter_map(|fragment| match fragment {
        Fragment::Lone { call, why } => Some((call.start_ns, why.chance_of_request())),
        _ => None,
    }));
    doubts.sort_by_key(|it| it.0);
    doubts
}

/// The log of how much likelier the first calls are than a job's, to an oracle that is told the range of their lags.
fn evidence(process: &Process, calls: usize, per_second: f64, lag_s: &Range<f64>) -> f64 {
    let sorted = |method: &str, time_ns: fn(&Span) -> i64| {
        let mut times_ns = Vec::from_iter(process.spans.iter().filter(|it| it.method.as_str() == method).map(time_ns));
        times_ns.sort_unstable();
        times_ns
    };
    let (starts_ns, ends_ns) = (sorted("audit", |it| it.start_ns), sorted("store", Span::last_ns));
    let log_rate = |from_ns: i64, until_ns: i64| {
        let count = ends_ns.partition_point(|&ns| ns <= until_ns) - ends_ns.partition_point(|&ns| ns < from_ns);
        (count as f64 / per_second / ((until_ns - from_ns) as f64 / 1e9)).ln()
    };
    let [least_ns, most_ns] = [lag_s.start, lag_s.end].map(|seconds| ms(1e3 * seconds));
    let fit: f64 = starts_ns[..calls].iter().map(|ns| log_rate(ns - most_ns, ns - least_ns)).sum();
    let lag_ns = (least_ns + most_ns) / 2;
    fit - calls as f64 * log_rate(starts_ns[0] - lag_ns, starts_ns[calls - 1] - lag_ns)
}

/// One who must search for the lag needs 6 to 10 nats, the more the further off it is.
#[test]
fn calls_at_a_varying_lag_are_doubted_soon_after_the_records_tell_them_from_a_job() {
    for (per_second, seconds, share, lag_s, nats_max) in
        [(100.0, 80.0, 0.4, 1.0..1.5, 15.0), (5.0, 400.0, 0.4, 0.1..2.0, 18.0), (5.0, 300.0, 0.5, 45.0..46.0, 22.0)]
    {
        let nats = |seed| {
            let process = with_far_calls(seed, per_second, seconds, share, lag_s.clone());
            let sure = doubts(&process).iter().filter(|it| it.1 <= 0.1).count();
            evidence(&process, sure, per_second, &lag_s)
        };
        let nats = (0..8).map(nats).sum::<f64>() / 8.0;
        assert!(nats < nats_max, "{nats} nats at {lag_s:?}");
    }
}

#[test]
fn the_calls_of_three_requests_in_a_hundred_are_sure_only_at_first() {
    for seed in 0..8 {
        let doubts = doubts(&with_far_calls(seed, 100.0, 60.0, 0.03, 2.0..2.001));
        let sure = doubts.iter().filter(|it| it.1 <= 0.1).count();
        assert!(sure <= 30, "{sure} of about 180 on seed {seed}");
    }
}

#[test]
fn doubt_grows_by_degrees() {
    let doubts = (0..8).flat_map(|seed| doubts(&with_far_calls(seed, 10.0, 100.0, 0.4, 1.0..1.5)));
    let chances = Vec::from_iter(doubts.map(|it| it.1));
    for band in [0.01..0.1, 0.1..0.2, 0.2..0.4, 0.4..0.6] {
        assert!(chances.iter().any(|chance| band.contains(chance)), "none in {band:?}");
    }
}

#[test]
fn a_job_that_calls_as_often_at_random_stays_sure() {
    for share in [0.03, 0.4] {
        let (mut sure, mut calls) = (0, 0);
        for seed in 0..12 {
            let mut process = with_far_calls(seed, 20.0, 150.0, 0.0, 0.0..1.0);
            for _ in 0..(3000.0 * share) as usize {
                let at_ns = EPOCH_NS + ms(process.rng.random_range(0.0..15e4));
                process.background("job", at_ns);
            }
            sure += doubts(&process).iter().filter(|it| it.1 <= 0.1).count();
            calls += process.spans.iter().filter(|it| it.kind == Kind::Client && it.method.as_str() == "job").count();
        }
        assert_at_least(100.0 * sure as f64 / calls as f64, 98.0);
    }
}
