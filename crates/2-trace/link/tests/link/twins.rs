//! Traffic whose records fit several truths, so that no matcher can keep the promise from timing alone.
//!
//! The truth is one draw from all those that could have left its records. Trading calls between requests by the Metropolis rule,
//! under the generator's own distributions, draws others. A matcher cannot know which of them happened, so it does no better on average
//! than by giving each call its commonest owner. A chain that mixes slowly only makes that bound more generous.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reqpath_records::{Kind, Span};

use crate::observed::observed;
use crate::oracle::Oracle;
use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms};

const DRAWS: usize = 8;
/// A call is offered to the owners of this many on each side of it.
const NEIGHBOURS: usize = 4;

/// The density of `Process::about_ns`, for each millisecond.
fn density(gap_ns: i64, median_ms: f64) -> f64 {
    let gap_ms = gap_ns as f64 / 1e6;
    let of_sum = match (2.0 * (gap_ms / median_ms).ln()).abs() {
        sum @ ..1.0 => (3.0 - sum * sum) / 8.0,
        sum @ ..3.0 => (3.0 - sum).powi(2) / 16.0,
        _ => return 0.0,
    };
    2.0 * of_sum / gap_ms
}

/// Of a request that makes these groups of calls in turn, each after a reaction. A group is a `Handler::fan_out`.
fn likelihood(request: &Span, calls: &[&Span], groups: &[&[&str]], gap_ms: f64) -> f64 {
    let (mut calls, mut joined_ns, mut likelihood) = (calls.iter(), request.start_ns, 1.0);
    for group in groups {
        let mut after = (joined_ns, gap_ms);
        for method in *group {
            let Some(call) = calls.next().filter(|call| call.method.as_str() == *method) else { return 0.0 };
            likelihood *= density(call.start_ns - after.0, after.1);
            if likelihood == 0.0 {
                return 0.0;
            }
            (after, joined_ns) = ((call.start_ns, 0.03), joined_ns.max(call.last_ns()));
        }
    }
    likelihood * f64::from(calls.next().is_none()) * density(request.last_ns() - joined_ns, gap_ms)
}

/// The most that a matcher can expect to get right, in percent.
fn bound(process: &Process, trades_each: usize, likelihood: impl Fn(&Span, &[&Span]) -> f64) -> f64 {
    let (requests, mut calls): (Vec<&Span>, Vec<&Span>) = process.spans.iter().partition(|it| it.kind == Kind::Server);
    calls.sort_by_key(|call| call.start_ns);
    let places = BTreeMap::from_iter(requests.iter().enumerate().map(|(place, request)| (request.id, place)));
    let mut owners = Vec::from_iter(calls.iter().map(|call| places[&process.truth[&call.id].unwrap()]));
    let mut own = vec![Vec::new(); requests.len()];
    owners.iter().enumerate().for_each(|(call, &owner)| own[owner].push(call));
    let weigh =
        |request: usize, own: &[usize]| likelihood(requests[request], &Vec::from_iter(own.iter().map(|&it| calls[it])));
    let mut weights = Vec::from_iter((0..requests.len()).map(|request| weigh(request, &own[request])));
    assert!(weights.iter().all(|&weight| weight > 0.0), "the truth must be possible");
    let (mut rng, mut draws) = (StdRng::seed_from_u64(0), Vec::new());
    for _ in 0..DRAWS {
        for first in (0..trades_each).flat_map(|_| 0..calls.len() - NEIGHBOURS) {
            let second = first + rng.random_range(1..=NEIGHBOURS);
            let pair = [owners[first], owners[second]];
            if pair[0] == pair[1] {
                continue;
            }
            // The two trade all their calls from the first to a later one, which the same draw would undo.
            let later = pair.iter().flat_map(|&request| &own[request]).filter(|&&call| call >= second);
            let last =
                if rng.random() { second } else { *later.clone().nth(rng.random_range(0..later.count())).unwrap() };
            let traded = |side: usize| {
                let cuts = |own: &[usize]| [first, last + 1].map(|call| own.partition_point(|&it| it < call));
                let (mine, theirs) = (&own[pair[side]], &own[pair[1 - side]]);
                let ([from, until], [their_from, their_until]) = (cuts(mine), cuts(theirs));
                let traded = [&mine[..from], &theirs[their_from..their_until], &mine[until..]].concat();
                Some((weigh(pair[side], &traded), traded)).filter(|it| it.0 > 0.0)
            };
            let Some(traded) = traded(0).and_then(|one| Some([one, traded(1)?])) else { continue };
            if rng.random::<f64>() < traded[0].0 / weights[pair[0]] * traded[1].0 / weights[pair[1]] {
                for (request, (weight, calls)) in pair.into_iter().zip(traded) {
                    calls.iter().for_each(|&call| owners[call] = request);
                    (weights[request], own[request]) = (weight, calls);
                }
            }
        }
        draws.push(owners.clone());
    }
    let votes = |call: usize| draws.iter().map(|one| draws.iter().filter(|it| it[call] == one[call]).count()).max();
    100.0 * (0..calls.len()).filter_map(votes).sum::<usize>() as f64 / (DRAWS * calls.len()) as f64
}

/// From timing alone no matcher gets 90%, and this one says so. With observed parents it gets all.
fn assert_limit(process: Process, trades_each: usize, likelihood: impl Fn(&Span, &[&Span]) -> f64) {
    let (bound, outcome) = (bound(&process, trades_each, likelihood), process.link());
    let said = outcome.links.values().map(|(_, link)| 100.0 * f64::from(link.confidence)).sum::<f64>();
    let (said, right) = (said / process.truth.len() as f64, outcome.percent());
    println!("at most {bound:.1}% can be right; {right:.1}% are, and {said:.1}% are said to be");
    assert!(bound < 90.0 && said < right + 5.0 && outcome.linker.reports()[0].below_floor);
    assert_at_least(outcome.percent_exact_if_sure_from(0.0), 90.0);
    assert_at_least(observed(process, 1.0).link().percent(), 100.0);
}

fn serving(gap_ms: f64, per_second: f64, seconds: f64, handle: impl Fn(&mut Handler)) -> Process {
    let mut process = Process::new(1);
    process.gap_ms = gap_ms;
    process.serve("GET /report", per_second, 0.0..seconds, handle);
    process
}

#[test]
fn wide_fan_outs_of_like_calls_at_500_at_once_fit_other_truths() {
    let process = serving(0.15, 1500.0, 2.0, |handler| {
        handler.call("token", 80.0);
        handler.fan_out(&["shard"; 20], 80.0);
        handler.call("merge", 80.0);
    });
    assert_limit(process, 4, |request, calls| {
        likelihood(request, calls, &[&["token"], &["shard"; 20], &["merge"]], 0.15)
    });
}

/// As in a threaded Flask service with no thread ids.
#[test]
fn calls_that_a_wait_follows_at_500_at_once_fit_other_truths() {
    let process = serving(1.0, 1000.0, 4.0, |handler| {
        handler.call("query", 20.0);
        handler.wait(450.0);
    });
    // The last reaction is too short beside the wait for its spread to matter.
    assert_limit(process, 10, |request, calls| match calls {
        [call] => {
            density(call.start_ns - request.start_ns, 1.0)
                * density(request.last_ns() - call.last_ns() - ms(1.1), 450.0)
        }
        _ => 0.0,
    });
}

/// The oracle misses 90% in these seconds, and finds other truths that together outweigh the real one. The matcher owns up to its miss.
fn assert_beyond_the_oracle(
    process: &Process,
    seconds: Range<f64>,
    reach_ms: f64,
    step: impl Fn(&Span, &Span, i64) -> f64,
) {
    let [blind, told] = [(false, 16), (true, 2)]
        .map(|(is_told, sweeps)| Oracle::new(process, ms(reach_ms), &step, is_told).settled(sweeps));
    let best = blind.percent_right(|call| seconds.contains(&((call.start_ns - EPOCH_NS) as f64 / 1e9)));
    let (excess, outcome) = (blind.log_weight() - told.log_weight(), process.link());
    let right = outcome.percent_right_during(seconds);
    println!("the oracle gets {best:.1}% and the matcher {right:.1}%; other truths weigh e^{excess:.0} times as much");
    assert!(best < 90.0 && excess > 0.0 && outcome.linker.reports()[0].below_floor);
    assert_at_least(outcome.percent_exact_if_sure_from(0.0), 90.0);
}

fn looping(per_second: f64, seconds: f64) -> Process {
    serving(0.15, per_second, seconds, |handler| {
        (0..handler.process.rng.random_range(1..=40)).for_each(|_| _ = handler.call("row", 60.0));
    })
}

fn step_of_loop(from: &Span, to: &Span, gap_ns: i64) -> f64 {
    density(gap_ns, 0.15) * f64::from(from.kind == Kind::Client || to.kind == Kind::Client)
}

#[test]
fn the_oracle_finds_the_signal_of_long_loops_at_100_at_once() {
    assert_at_least(
        Oracle::new(&looping(80.0, 4.0), ms(0.7), step_of_loop, false).settled(16).percent_right(|_| true),
        95.0,
    );
}

#[test]
#[ignore = "takes 2 GB"]
fn long_loops_at_500_at_once_are_beyond_the_oracle() {
    assert_beyond_the_oracle(&looping(400.0, 4.0), 2.0..4.0, 0.7, step_of_loop);
}

#[test]
#[ignore = "takes 1 GB"]
fn gaps_of_milliseconds_at_350_at_once_are_beyond_the_oracle() {
    let plan = ["GET /report", "token", "query", "stock", "GET /report"];
    let process = serving(8.0, 700.0, 3.0, |handler| plan[1..4].iter().for_each(|it| _ = handler.call(it, 150.0)));
    assert_beyond_the_oracle(&process, 1.0..2.5, 36.0, |from, to, gap_ns| {
        density(gap_ns, 8.0) * f64::from(plan.windows(2).any(|it| it == [from.method.as_str(), to.method.as_str()]))
    });
}

/// It is not told that each loop has exactly 100 calls.
#[test]
fn two_loops_on_one_connection_are_beyond_the_oracle() {
    assert_beyond_the_oracle(&crate::rivals::loops(false), 0.0..60.0, 1.7, |from, to, gap_ns| match to.kind {
        Kind::Client => density((gap_ns - ms(1.0)).max(1), 0.15),
        Kind::Server => step_of_loop(from, to, gap_ns),
    });
}

/// Sums over every truth that leaves the records of `rivals::loops`, by the forward-backward algorithm, with no approximation.
/// Returns each call in order, with the probability that the first customer's request made it and whether it did.
fn exact_odds_of_loops(process: &Process) -> Vec<(f64, bool)> {
    /// By customer: the calls that its requests have made, and the time of its last input.
    type State = [(usize, i64); 2];
    let (requests, mut calls): (Vec<&Span>, Vec<&Span>) = process.spans.iter().partition(|it| it.kind == Kind::Server);
    calls.sort_by_key(|call| call.start_ns);
    let customers = Vec::from_iter(requests.chunks(requests.len() / 2));
    let step = |mut state: State, customer: usize, call: &Span| {
        let (made, input_ns) = state[customer];
        let request = customers[customer].get(made / 100)?;
        let mut weight = density((call.start_ns - input_ns - ms(1.0)).max(1), 0.15);
        state[customer] = (made + 1, call.last_ns());
        if made % 100 == 99 {
            weight *= density((request.last_ns() - call.last_ns()).max(1), 0.15);
            state[customer].1 = customers[customer].get(made / 100 + 1).map_or(i64::MAX, |next| next.start_ns);
        }
        // No gap is as long as 2 ms, so the other could not go on.
        (weight > 0.0 && state[1 - customer].1 > call.start_ns - ms(2.0)).then_some((state, weight))
    };
    let scaled = |mut weights: BTreeMap<State, f64>| {
        let total: f64 = weights.values().sum();
        weights.values_mut().for_each(|weight| *weight /= total);
        weights
    };
    let mut pasts = vec![BTreeMap::from([([0, 1].map(|it| (0, customers[it][0].start_ns)), 1.0)])];
    for (place, call) in calls.iter().enumerate() {
        let mut next = BTreeMap::new();
        for (&state, past) in &pasts[place] {
            for (state, weight) in (0..2).filter_map(|customer| step(state, customer, call)) {
                *next.entry(state).or_default() += past * weight;
            }
        }
        pasts.push(scaled(next));
    }
    let mut futures = BTreeMap::from_iter(pasts.pop().unwrap().into_keys().map(|state| (state, 1.0)));
    let mut odds = Vec::from_iter(calls.iter().zip(pasts).rev().map(|(call, pasts)| {
        let (mut earlier, mut sums) = (BTreeMap::new(), [0.0; 2]);
        for ((&state, past), customer) in pasts.iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let future = step(state, customer, call).and_then(|(next, weight)| Some(weight * futures.get(&next)?));
            *earlier.entry(state).or_default() += future.unwrap_or(0.0);
            sums[customer] += past * future.unwrap_or(0.0);
        }
        futures = scaled(earlier);
        (sums[0] / (sums[0] + sums[1]), call.ordinal < customers[1][0].ordinal)
    }));
    odds.reverse();
    odds
}

/// Even a matcher that is told the gaps, and that each loop has exactly 100 calls, cannot expect 90%.
#[test]
fn two_loops_on_one_connection_fit_other_truths() {
    let process = crate::rivals::loops(false);
    let odds = exact_odds_of_loops(&process);
    let percent = |of: fn(&(f64, bool)) -> f64| 100.0 * odds.iter().map(of).sum::<f64>() / odds.len() as f64;
    let (bound, best) = (percent(|it| it.0.max(1.0 - it.0)), percent(|it| f64::from((it.0 > 0.5) == it.1)));
    println!("at most {bound:.1}% can be expected to be right, and the likeliest owners give {best:.1}%");
    assert!(bound < 90.0 && (bound - best).abs() < 2.0);
    let outcome = process.link();
    assert!(outcome.linker.reports()[0].below_floor);
    assert_at_least(outcome.percent_exact_if_sure_from(0.0), 90.0);
}
