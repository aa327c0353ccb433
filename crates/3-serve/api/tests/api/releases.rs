use reqpath_records::{Labels, MILLISECOND_NS, SECOND_NS, Trace};
use serde_json::json;

use crate::support::{Cluster, Request, START_NS, Server, lot};

fn request(at_ms: i64, callee: &'static str, namespace: &str, version: &str) -> Trace {
    let number = lot((at_ms, callee, namespace)) >> 8;
    let mut trace = Request { at_ms, callee, ..Request::USUAL }.trace(number);
    trace.spans[2].span.facts.labels = Labels::new([("namespace", namespace), ("version", version)]);
    trace
}

/// Of the six hours before the start, with their seconds.
async fn listed(mut traces: Vec<Trace>, filter: &str) -> Vec<String> {
    traces.sort_by_key(|trace| trace.id);
    let (server, end_s) = (Server::with(&traces, Cluster::default()).await, START_NS / SECOND_NS);
    let answer = server.json(&format!("/api/v1/releases?since={}&until={end_s}{filter}", end_s - 6 * 3600), 200).await;
    assert_eq!(answer["coverage"]["partial_because"], json!([]));
    let releases: Vec<reqpath_api::v1::Release> = serde_json::from_value(answer["releases"].clone()).unwrap();
    let second = |at_ms: i64| (at_ms - START_NS / MILLISECOND_NS) / 1000;
    releases.iter().map(|it| format!("{} {} {}", it.service, it.version, second(it.at_ms))).collect()
}

#[tokio::test]
async fn over_hours_every_release_and_a_quick_roll_back_have_their_second() {
    let version = |second: i64| (second + 21_600) / 1_810;
    let mail = (-21_600..0).step_by(10).map(|at| request(at * 1000, "mail", "prod", &version(at).to_string()));
    let cart = |at: i64| request(at * 1000, "cart", "prod", if (-1_050..-980).contains(&at) { "2" } else { "1" });
    let mut expected = Vec::from_iter((1..12).map(|version| format!("mail {version} {}", 1_810 * version - 21_600)));
    expected.extend(["cart 2 -1050", "cart 1 -980"].map(String::from));
    assert_eq!(listed(mail.chain((-3_000..0).map(cart)).collect(), "").await, expected);
}

#[tokio::test]
async fn a_namespace_has_only_its_own_releases() {
    let run = |namespace, from_s| {
        (-600..0).map(move |at| request(at * 1000, "cart", namespace, if at < from_s { "1" } else { "2" }))
    };
    let traces = Vec::from_iter(run("staging", -407).chain(run("prod", -133)));
    assert_eq!(listed(traces.clone(), "&label=namespace=prod").await, ["cart 2 -133"]);
    assert_eq!(listed(traces, "").await, ["cart 2 -407"]);
}

#[tokio::test]
async fn a_small_canary_that_later_takes_over_is_one_release() {
    let is_new = |at: i64| at >= -1_500 || at == -3_000 || at > -3_000 && lot(at).is_multiple_of(20);
    let traces = (-4_000..0).map(|at| request(at * 1000, "cart", "prod", if is_new(at) { "2" } else { "1" }));
    assert_eq!(listed(traces.collect(), "").await, ["cart 2 -3000"]);
}

#[tokio::test]
async fn versions_that_share_the_connections_are_one_release() {
    for seed in 0..4 {
        let users = (-7_200..-10).filter(|&at| at == -5_000 || lot((seed, at)).is_multiple_of(20));
        let traces = users.flat_map(|at: i64| {
            let is_new = at == -5_000 || at > -5_000 && lot((seed, at, "version")).is_multiple_of(2);
            let at_ms = move |n: i64| at * 1000 + n * 301;
            (0..20).map(move |n| request(at_ms(n), "cart", "prod", if is_new { "2" } else { "1" }))
        });
        assert_eq!(listed(traces.collect(), "").await, ["cart 2 -5000"], "seed {seed}");
    }
}

#[tokio::test]
async fn a_version_that_took_turns_and_was_withdrawn_is_released_again() {
    // One steady client, which connects anew every 30 s.
    let is_new = |turn: i64| match turn {
        -300 | -100 => true,
        -299..-200 | -99.. => lot(turn).is_multiple_of(2),
        _ => false,
    };
    let version = |at: i64| if is_new(at.div_euclid(30)) { "2" } else { "1" };
    let traces = (-12_000..0).map(|at| request(at * 1000, "cart", "prod", version(at)));
    assert_eq!(listed(traces.collect(), "").await, ["cart 2 -9000", "cart 2 -3000"]);
}

/// Each version runs for 70 s, and then version 1 for as long.
async fn assert_each_is_listed(tries: &[&str]) {
    let plan = Vec::from_iter((-1_500..).step_by(70).zip(tries.iter().flat_map(|&new| [new, "1"])));
    let version = |at: i64| plan.iter().rfind(|(since, _)| *since <= at).map_or("1", |it| it.1);
    let traces = (-2_000..0).map(|at| request(at * 1000, "cart", "prod", version(at)));
    let expected = Vec::from_iter(plan.iter().map(|(at, version)| format!("cart {version} {at}")));
    assert_eq!(listed(traces.collect(), "").await, expected, "not every try is listed");
}

#[tokio::test]
async fn tries_in_quick_succession_each_have_their_roll_back() {
    assert_each_is_listed(&["2"; 3]).await;
    assert_each_is_listed(&["2", "3", "4", "5", "6"]).await;
}

#[tokio::test]
#[should_panic(expected = "not every try is listed")]
async fn known_issue_four_quick_tries_of_one_version_are_all_listed() {
    assert_each_is_listed(&["2"; 4]).await;
}

#[tokio::test]
#[should_panic(expected = "a turn is listed")]
async fn known_issue_the_turns_of_a_few_users_are_no_releases() {
    let users = (-600..).step_by(120).zip(["1", "2", "2", "1", "2"]);
    let traces =
        users.flat_map(|(at, version)| (0..20).map(move |n| request(at * 1000 + n * 300, "cart", "prod", version)));
    assert_eq!(listed(traces.collect(), "").await, [""; 0], "a turn is listed");
}
