//! Processes that are drawn from a seed: in none may a band of confidence hold more errors than it admits.
//!
//! `SEEDS=1000..1400` draws others.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use reqpath_records::{Fragment, Kind, Parentless, Rule, SpanId};
use reqpath_score::Bands;

use crate::process::{EPOCH_NS, Handler, Process, assert_at_least, ms};

const CLASSES: [&str; 4] = ["token", "query", "stock", "price"];
/// Each was once over-rated. The first learns a timer's calls as a step of its requests, and the last has late calls in pairs.
/// Most others have probes that miss one class of calls.
const HARD_SEEDS: [u64; 12] = [46, 1013, 1033, 1035, 1049, 1059, 1091, 1113, 1130, 1149, 1159, 1184];
/// In these the errors fall on one method, or a request's calls keep a timer's rhythm.
const UNEVEN_SEEDS: [u64; 20] = [
    5002, 5019, 5039, 5050, 5060, 5115, 9054, 9101, 9191, 9365, 9420, 9446, 9596, 9710, 9920, 9941, 20165, 21159,
    22097, 22203,
];
/// Requests take others' calls as a surplus, a job's rate hides their lone calls, they trade a run of calls, or a few
/// of their late calls are lost or still undecided.
const UNFELT_SEEDS: [u64; 23] = [
    71047, 71316, 72549, 100056, 100995, 101183, 71770, 100332, 102062, 104492, 22042, 102226, 102545, 104862, 201226,
    301901, 302185, 401746, 401786, 502011, 700319, 701370, 801300,
];
/// Their first requests leave before any call that they lack has shown, or just as the first have.
const YOUNG_SEEDS: [u64; 2] = [702329, 901320];
/// Probes miss a call that another request's fan-out adopts, or one in the pause of a request with no other.
const MISSED_SEEDS: [u64; 2] = [2004622, 2003297];
const REQUESTS_MAX: f64 = 3000.0;

fn log_uniform(rng: &mut StdRng, range: Range<f64>) -> f64 {
    rng.random_range(range.start.ln()..range.end.ln()).exp()
}

/// What a share of a route's requests do after their plain calls.
#[derive(Debug)]
enum Extra {
    Optional,
    /// A call between two pauses.
    Paused {
        pause_ms: f64,
    },
    /// A call that nothing prompts, while another is out.
    Parallel,
    Unawaited,
    Late {
        lag_ms: Range<f64>,
        calls: usize,
    },
    /// They queue for one of a few workers or pooled connections, which makes so many calls for them.
    Queued {
        calls: usize,
        free_ns: RefCell<Vec<i64>>,
    },
    /// One call serves all that ask within a window. It is the first one's.
    Batched {
        window_ms: f64,
        times_ns: Cell<[i64; 2]>,
    },
}

#[derive(Debug)]
struct Route {
    per_second: f64,
    calls: Vec<&'static str>,
    call_ms: f64,
    extra: Extra,
    share: f64,
    class: &'static str,
}

impl Route {
    fn drawn(rng: &mut StdRng, per_second: f64) -> Self {
        let (call_ms, share) = (log_uniform(rng, 2.0..100.0), log_uniform(rng, 0.02..2.0).min(1.0));
        let extra = match rng.random_range(0..9) {
            0 | 1 => Extra::Optional,
            2 => Extra::Paused { pause_ms: log_uniform(rng, 5.0..500.0) },
            3 => Extra::Parallel,
            4 => Extra::Unawaited,
            5 | 6 => {
                let least_ms = log_uniform(rng, 0.2..2000.0);
                Extra::Late { lag_ms: least_ms..least_ms * rng.random_range(1.01..2.0), calls: rng.random_range(1..3) }
            }
            7 => {
                let calls = rng.random_range(1..3);
                let busy = per_second * share * calls as f64 * call_ms / 1e3;
                let workers = (busy / rng.random_range(0.4..0.8)).ceil() as usize;
                Extra::Queued { calls, free_ns: vec![0; workers].into() }
            }
            _ => Extra::Batched { window_ms: log_uniform(rng, 1.0..20.0), times_ns: Cell::default() },
        };
        let count = rng.random_range(0..4);
        let calls = CLASSES.choose_multiple(rng, count).copied().collect();
        let class = if rng.random_bool(0.3) { CLASSES[1] } else { "extra" };
        Route { per_second, calls, call_ms, extra, share, class }
    }

    fn handle(&self, handler: &mut Handler, has_probes: bool) {
        let (request, &Route { call_ms, class, .. }) = (handler.request().id, self);
        for method in &self.calls {
            let facts = &mut handler.call(method, call_ms).facts;
            (facts.observed, facts.observed_by) = has_probes.then_some((request, Rule::LastRead)).unzip();
        }
        if !handler.chance(self.share) {
            return;
        }
        match &self.extra {
            Extra::Optional => _ = handler.call(class, call_ms),
            &Extra::Paused { pause_ms } => {
                handler.wait(pause_ms);
                handler.call(class, call_ms);
                handler.wait(pause_ms);
            }
            Extra::Parallel => {
                let start_ns = handler.now_ns + handler.process.about_ns(call_ms / 4.0);
                handler.call("main", call_ms);
                handler.now_ns = handler.send_at(start_ns, class, call_ms / 2.0).last_ns().max(handler.now_ns);
            }
            Extra::Unawaited => {
                handler.react();
                handler.send_at(handler.now_ns, class, 5.0 * call_ms);
            }
            Extra::Late { lag_ms, calls } => {
                let mut at_ns = handler.now_ns + ms(handler.process.rng.random_range(lag_ms.clone()));
                for _ in 0..*calls {
                    at_ns += handler.process.about_ns(handler.process.gap_ms);
                    at_ns = handler.send_at(at_ns, class, call_ms).last_ns();
                }
            }
            Extra::Queued { calls, free_ns } => {
                let mut free_ns = free_ns.borrow_mut();
                let (free_ns, port) = free_ns.iter_mut().zip(1..).min().expect("there is a worker");
                handler.now_ns = handler.now_ns.max(*free_ns);
                (0..*calls).for_each(|_| handler.call(class, call_ms).local.port = port);
                *free_ns = handler.now_ns;
            }
            Extra::Batched { window_ms, times_ns } => {
                if handler.now_ns >= times_ns.get()[0] {
                    let start_ns = handler.now_ns + ms(*window_ms) + handler.process.about_ns(0.1);
                    times_ns.set([start_ns, handler.send_at(start_ns, class, call_ms).last_ns()]);
                }
                handler.now_ns = times_ns.get()[1];
            }
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Pace {
    FixedRate,
    Sleeping,
    Random,
}

#[derive(Debug)]
struct Job {
    pace: Pace,
    period_ms: f64,
    calls: usize,
    class: &'static str,
}

impl Job {
    fn drawn(rng: &mut StdRng) -> Self {
        Job {
            pace: *[Pace::FixedRate, Pace::Sleeping, Pace::Random].choose(rng).expect("there are three"),
            period_ms: log_uniform(rng, 100.0..5000.0),
            calls: rng.random_range(1..4),
            class: if rng.random_bool(0.3) { CLASSES[1] } else { "job" },
        }
    }

    fn run(&self, process: &mut Process, seconds: f64) {
        let mut due_ns = EPOCH_NS + ms(process.rng.random_range(0.0..self.period_ms));
        while due_ns < EPOCH_NS + ms(1e3 * seconds) {
            let mut now_ns = due_ns;
            for _ in 0..self.calls {
                let start_ns = now_ns + process.about_ns(process.gap_ms);
                process.background(self.class, start_ns);
                now_ns = process.spans[process.spans.len() - 1].last_ns();
            }
            due_ns = match self.pace {
                Pace::FixedRate => due_ns + ms(self.period_ms),
                Pace::Sleeping => now_ns + ms(self.period_ms),
                Pace::Random => due_ns - ms(self.period_ms * process.rng.random::<f64>().ln()),
            };
        }
    }
}

/// With its description, and the second from which its late calls can have shown. Until then it is like one without any.
fn drawn(seed: u64) -> (Process, String, f64) {
    let mut process = Process::new(seed);
    let rng = &mut process.rng;
    let (per_second, has_probes) = (log_uniform(rng, 1.0..400.0), rng.random_bool(0.3));
    let (seconds, count) = ((REQUESTS_MAX / per_second).min(300.0), rng.random_range(1..4));
    let routes = Vec::from_iter((0..count).map(|route| Route::drawn(rng, per_second / f64::from(2 << route))));
    let jobs = Vec::from_iter((0..rng.random_range(0..3)).map(|_| Job::drawn(rng)));
    process.gap_ms = log_uniform(rng, 0.1..1.0);
    let scene =
        format!("{seconds:.0} s, gaps of {:.2} ms, probes: {has_probes}, {routes:.2?}, {jobs:.0?}", process.gap_ms);
    for (number, route) in routes.iter().enumerate() {
        process.serve(&format!("GET /{number}"), route.per_second, 0.0..seconds, |it| route.handle(it, has_probes));
    }
    jobs.iter().for_each(|job| job.run(&mut process, seconds));
    for span in process.spans.iter_mut().filter(|_| has_probes) {
        (span.facts.start_lag_us, span.facts.end_lag_us) = (Some(0), Some(0));
    }
    let lag_ms = |route: &Route| if let Extra::Late { lag_ms, .. } = &route.extra { lag_ms.end } else { 0.0 };
    (process, scene, 2.0 * routes.iter().map(lag_ms).fold(0.0, f64::max) / 1e3)
}

struct Verdict {
    faults: Vec<String>,
    /// Of the exact requests, the right links, and the background calls: the share that is sure.
    sure: [Option<f64>; 3],
}

fn judge(seed: u64) -> Verdict {
    let (process, scene, shown_s) = drawn(seed);
    let outcome = process.link();
    let wrong = process.truth.iter().filter(|(call, _)| !outcome.is_right(**call));
    let spoiled = wrong.flat_map(|(call, &request)| [request, outcome.links.get(call).map(|link| link.0)]);
    let spoiled: BTreeSet<SpanId> = spoiled.flatten().collect();
    let requests =
        outcome.requests_from(shown_s).map(|(request, confidence)| (confidence, !spoiled.contains(&request.id)));
    let links = outcome.links.iter().map(|(&call, (_, link))| (link.confidence, outcome.is_right(call)));
    let lone = outcome.fragments.iter().filter_map(|fragment| match fragment {
        Fragment::Lone { call, why } if call.kind == Kind::Client => {
            let confidence = if *why == Parentless::Background { Parentless::BACKGROUND_CONFIDENCE } else { 0.0 };
            Some((confidence, outcome.is_right(call.id)))
        }
        _ => None,
    });
    let mut faults = Vec::new();
    let kinds = [("requests", Vec::from_iter(requests)), ("links", links.collect()), ("background", lone.collect())];
    let sure = kinds.map(|(kind, ratings)| {
        let mut bands = Bands::default();
        ratings.iter().for_each(|&(confidence, is_right)| bands.add(confidence, is_right));
        faults.extend(bands.over_rated().map(|band| format!("seed {seed}, {kind} {band}: {scene}")));
        let right = || ratings.iter().filter(|it| it.1);
        (right().count() > 0).then(|| right().filter(|it| it.0 >= 0.9).count() as f64 / right().count() as f64)
    });
    Verdict { faults, sure }
}

fn seeds() -> Vec<u64> {
    let number = |text: &str| text.parse::<u64>().expect("SEEDS has numbers and ranges");
    let range = |text: &str| match text.split_once("..") {
        Some((first, end)) => number(first)..number(end),
        None => number(text)..number(text) + 1,
    };
    std::env::var("SEEDS").unwrap_or("0..60".into()).split(',').flat_map(range).collect()
}

#[test]
fn no_drawn_process_is_over_rated_and_most_that_is_right_is_sure() {
    let verdicts: Vec<Verdict> = seeds().into_par_iter().map(judge).collect();
    let percents = [0, 1, 2].map(|kind| {
        let shares = || verdicts.iter().filter_map(|verdict| verdict.sure[kind]);
        100.0 * shares().sum::<f64>() / shares().count() as f64
    });
    let failed = verdicts.iter().filter(|verdict| !verdict.faults.is_empty()).count();
    println!("{failed} over-rated; sure among right requests, links and background calls: {percents:.1?}%");
    let faults = Vec::from_iter(verdicts.into_iter().flat_map(|verdict| verdict.faults));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    percents.into_iter().zip([40.0, 50.0, 20.0]).for_each(|(percent, least)| assert_at_least(percent, least));
}

#[test]
fn adopted_timers_and_calls_that_probes_miss_are_not_over_rated() {
    let faults: Vec<String> =
        HARD_SEEDS.into_par_iter().chain(UNEVEN_SEEDS).flat_map(|seed| judge(seed).faults).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn errors_that_leave_no_sign_in_their_requests_are_not_over_rated() {
    let faults: Vec<String> = UNFELT_SEEDS.into_par_iter().flat_map(|seed| judge(seed).faults).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

#[test]
fn first_requests_and_calls_beside_observed_ones_are_not_over_rated() {
    let faults: Vec<String> =
        YOUNG_SEEDS.into_par_iter().chain(MISSED_SEEDS).flat_map(|seed| judge(seed).faults).collect();
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

/// Like a proxy, it mostly keeps its order. But now and then it takes two requests that came together the other way round.
#[test]
fn a_proxy_that_seldom_breaks_its_order_is_not_sure_of_calls_that_twins_could_trade() {
    let mut process = Process::new(1);
    let mut at_ns = EPOCH_NS;
    while at_ns < EPOCH_NS + ms(20e3) {
        at_ns += process.about_ns(5.0);
        let (count, is_reversed) = (1 + i64::from(process.rng.random_bool(0.1)), process.rng.random_bool(0.15));
        let (sent_ns, returned_ns) = (at_ns + ms(0.1) + process.about_ns(0.1), at_ns + ms(1.0) + process.about_ns(3.0));
        let answered_ns = returned_ns + ms(0.1) + process.about_ns(0.1);
        for place in 0..count {
            let turn_ns = ms(0.03) * if is_reversed { count - 1 - place } else { place };
            let request = process.add(Kind::Server, "GET /", at_ns + ms(0.03) * place, answered_ns + ms(0.03) * place);
            process.add_call(request, "GET /", sent_ns + turn_ns, returned_ns + turn_ns);
        }
    }
    let (outcome, mut bands) = (process.link(), Bands::default());
    outcome.links.iter().for_each(|(&call, (_, link))| bands.add(link.confidence, outcome.is_right(call)));
    assert_eq!(bands.over_rated().map(ToString::to_string).collect::<Vec<_>>(), [""; 0]);
    assert_at_least(outcome.percent_sure_from(5.0), 75.0);
}

/// Requests that arrive together, which the engines think easier than they are.
fn drawn_bursts(seed: u64) -> Process {
    let (mut process, mut at_ns) = (Process::new(seed), EPOCH_NS);
    let rng = &mut process.rng;
    let (size, apart_ms, call_ms) = (rng.random_range(3..12), log_uniform(rng, 0.02..0.2), log_uniform(rng, 3.0..30.0));
    let (in_turn, in_parallel) = (rng.random_range(1..4), rng.random_range(0..4));
    process.gap_ms = log_uniform(rng, 0.2..0.8);
    while at_ns < EPOCH_NS + ms(40e3) {
        at_ns += process.about_ns(400.0);
        for place in 0..size {
            process.serve_one("GET /page", at_ns + ms(apart_ms) * place, |handler| {
                CLASSES[..in_turn].iter().for_each(|method| _ = handler.call(method, call_ms));
                handler.fan_out(&["items", "offers", "reviews"][..in_parallel], call_ms);
            });
        }
    }
    process
}

#[test]
fn drawn_processes_under_nine_in_ten_are_flagged_and_those_over_97_percent_are_not() {
    let judge = |seed| {
        let process = drawn_bursts(seed);
        (seed, process.link().percent_right_during(10.0..40.0), process.flagged_share_from(10.0))
    };
    let verdicts: Vec<_> = seeds().into_par_iter().map(judge).collect();
    let flagged = |right: Range<f64>| Vec::from_iter(verdicts.iter().filter(|it| right.contains(&it.1)).map(|it| it.2));
    let [bad, nearly_good, good] = [0.0..86.0, 86.0..90.0, 97.0..101.0].map(flagged);
    println!("shares of the time that they are flagged: {bad:.2?}, from 86% {nearly_good:.2?}, from 97% {good:.2?}");
    assert!(!nearly_good.is_empty() && !good.is_empty(), "the seeds were to have both");
    assert!(bad.iter().chain(&nearly_good).all(|&share| share >= 0.9));
    assert!(good.iter().sum::<f64>() < 0.1 * good.len() as f64);
}
