//! The benchmark against tracers that are late, wrong or silent. Each must fail, and for its own reason.

mod tracer;

use std::time::Duration;

use reqpath_agent::http_client;
use reqpath_load::{Bench, Outcome};
use reqpath_records::{SECOND_NS, wall_ns};
use reqpath_sim::{Mesh, Options, Workload};
use tokio::net::TcpListener;

use crate::tracer::{Flaw, Tracer};

const WORKLOAD: &str = r#"
    seconds = 4
    cells = 2
    [[service]]
    name = "web"
    runtime = "go"
    users_per_s = 100
    [[service.endpoint]]
    method = "GET /orders"
    plan = [{ call = ["orders"] }, { call = ["db"] }, { wait_ms = [200, 0.1] }]
    [[service]]
    name = "orders"
    runtime = "go"
    endpoint = [{ method = "GET /list", plan = [{ wait_ms = [100, 0.1] }], error_chance = 0.35 }]
    [[service]]
    name = "status"
    runtime = "go"
    users_per_s = 5
    endpoint = [{ method = "GET /", plan = [{ call = ["db"] }] }]
    [[service]]
    name = "db"
    runtime = "database"
    no_agent = true
    endpoint = [{ method = "SELECT" }]
    [agents]
"#;

/// Runs each part against one tracer, and adds them up.
async fn run(flaw: Flaw, sample: f64, parts: usize, agents: &str, leader_lost_at_s: Option<f64>) -> Outcome {
    let workload = Workload::parse(&format!("{WORKLOAD}{agents}"), "test".as_ref()).unwrap();
    let options = Options { start_ns: wall_ns() + 5 * SECOND_NS, ..Options::seeded(3) };
    let truth = Mesh::new(&workload, &options).unwrap().advance(i64::MAX).truth;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    tokio::spawn(axum::serve(listener, Tracer::new(&truth, flaw).routes()).into_future());
    let bench = |part| {
        let bench = Bench {
            workload: workload.clone(),
            options: Options { part: format!("{part}/{parts}").parse().unwrap(), ..options.clone() },
            start_ns: Some(options.start_ns),
            urls: url.parse().unwrap(),
            http: http_client().unwrap(),
            lookups_per_s: Some(40.0),
            searches_per_s: Some(30.0),
            search_window: "15m".parse().unwrap(),
            after_s: 0.0,
            sample: Some(sample),
            drain: Duration::from_secs(17),
            timing_alone: false,
            leader_lost_at_s,
        };
        bench.run()
    };
    let outcomes = futures::future::try_join_all((1..=parts).map(bench)).await.unwrap();
    let through_json = |outcome| serde_json::from_slice(&serde_json::to_vec(outcome).unwrap()).unwrap();
    Outcome::of_parts(outcomes.iter().map(through_json).collect()).unwrap()
}

/// Whether the generator keeps up depends on the machine.
fn failures(outcome: &Outcome) -> Vec<String> {
    outcome.failures().into_iter().filter(|why| !why.contains("generator")).collect()
}

/// Each on a thread of its own, since a run's checks block.
fn side_by_side<T: Sync>(cases: &[T], check: impl AsyncFn(&T) + Sync) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    std::thread::scope(|scope| cases.iter().for_each(|case| drop(scope.spawn(|| runtime.block_on(check(case))))));
}

#[test]
fn a_right_tracer_passes_whole_or_sampled_and_in_parts() {
    side_by_side(&[(1.0, 1), (0.3, 1), (1.0, 2), (0.3, 2)], async |&(sample, parts)| {
        let outcome = run(Flaw::None, sample, parts, "", None).await;
        assert!(failures(&outcome).is_empty(), "{outcome}");
        let (score, in_time) = (outcome.verdict.score.report(), outcome.verdict.timeliness.in_time.owed);
        assert!(in_time.of > 100 && in_time.hits == in_time.of && score.share("exact traces").percent() == 100.0);
        assert_eq!(score.spans as u64 == outcome.fed.spans, sample == 1.0, "{outcome}");
    });
}

#[test]
fn each_planted_flaw_fails_a_sampled_run() {
    let flaws = [
        (Flaw::LateWithEarlyStamps, "complete trace that was not visible within 10 s"),
        (Flaw::LateAndSaysSo, "under 99% of requests were in time"),
        (Flaw::CallsTracesIncomplete, "under 99% of requests were in time"),
        (Flaw::HidesTraces, "request that is the root of no trace"),
        (Flaw::HidesCalls, "under 90% of inferred links"),
        (Flaw::HidesCallees, "complete trace that lacks a recorded side of a call"),
        (Flaw::SwapsCalls, "under 90% of inferred links"),
        (Flaw::HidesErrors, "span that is not as it was recorded"),
        (Flaw::BlamesTheEntry, "first failures' services"),
        (Flaw::InventsSpans, "span that no agent sent"),
        (Flaw::RepeatsTraces, "span stored twice"),
        (Flaw::ShiftsTimes, "request shown at the wrong time"),
        (Flaw::ChangesTraces, "final traces changed or went"),
        (Flaw::LosesLookUps, "a query got a wrong answer"),
        (Flaw::RefusesSearches, "a query got no answer"),
        (Flaw::FindsNothing, "a query got a wrong answer"),
        (Flaw::IgnoresConditions, "a query got a wrong answer"),
        (Flaw::Miscounts, "the ledger differs"),
        (Flaw::NeverSeals, "not all was sealed"),
    ];
    side_by_side(&flaws, async |&(flaw, reason)| {
        let outcome = run(flaw, 0.7, 1, "", None).await;
        assert!(failures(&outcome).iter().any(|why| why.contains(reason)), "{flaw:?}: {outcome}");
    });
}

#[test]
fn a_run_that_shows_too_little_is_void() {
    let cases = [
        ("late_share = 1\nlate_s = 12", None, "most requests were left out"),
        ("", Some(1.0), "no leader was seen to go silent"),
    ];
    side_by_side(&cases, async |&(agents, leader_lost_at_s, reason)| {
        let outcome = run(Flaw::None, 1.0, 1, agents, leader_lost_at_s).await;
        assert!(failures(&outcome).iter().any(|why| why.contains(reason)), "{outcome}");
    });
}
