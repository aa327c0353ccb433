use reqpath_records::{Instance, Labels, MILLISECOND_NS, SECOND_NS, Trace};
use serde_json::json;

use crate::blame::finding_in;
use crate::support::{Cluster, Request, START_NS, Server, lot, traffic};

/// Each version has an instance of its own.
fn request(at_ms: i64, callee: &'static str, namespace: &str, version: &str) -> Trace {
    let number = lot((at_ms, callee, namespace)) >> 8;
    let mut trace = Request { at_ms, callee, ..Request::USUAL }.trace(number);
    trace.spans[2].span.facts.labels = Labels::new([("namespace", namespace), ("version", version)]);
    on_instance(&format!("{namespace}-{version}"), trace)
}

fn on_instance(name: &str, mut trace: Trace) -> Trace {
    let instance = &mut trace.spans[2].span.instance;
    *instance = Instance::new(instance.host(), instance.service(), name.into());
    trace
}

/// The first request of a new process tells so.
fn aged(mut trace: Trace, is_first: bool) -> Trace {
    trace.spans[2].span.facts.process_age_s = is_first.then_some(1);
    trace
}

/// Of the six hours before the start, with their seconds.
async fn listed(traces: Vec<Trace>, filter: &str) -> Vec<String> {
    listed_by(&serving(traces).await, [-6 * 3600, 0], filter).await
}

async fn serving(mut traces: Vec<Trace>) -> Server {
    traces.sort_by_key(|trace| trace.id);
    Server::with(&traces, Cluster::default()).await
}

async fn listed_by(server: &Server, seconds: [i64; 2], filter: &str) -> Vec<String> {
    let [since, until] = seconds.map(|second| START_NS / SECOND_NS + second);
    let answer = server.json(&format!("/api/v1/releases?since={since}&until={until}{filter}"), 200).await;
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

/// Each version runs for 70 s, and then version 1 for as long: in one instance, and in a new one each time.
async fn assert_each_is_listed(tries: &[&str]) {
    let plan = Vec::from_iter((-1_500..).step_by(70).zip(tries.iter().flat_map(|&new| [new, "1"])));
    let version = |at: i64| plan.iter().rfind(|(since, _)| *since <= at).map_or("1", |it| it.1);
    let traces = (-2_000..0).map(|at| request(at * 1000, "cart", "prod", version(at)));
    let expected = Vec::from_iter(plan.iter().map(|(at, version)| format!("cart {version} {at}")));
    for is_new in [false, true] {
        let name = |at: i64| plan.partition_point(|(since, _)| is_new && *since <= at).to_string();
        let traces = (-2_000..).zip(traces.clone()).map(|(at, trace)| on_instance(&name(at), trace));
        assert_eq!(listed(traces.collect(), "").await, expected, "not every try is listed");
    }
}

#[tokio::test]
async fn tries_in_quick_succession_each_have_their_roll_back() {
    assert_each_is_listed(&["2"; 3]).await;
    assert_each_is_listed(&["2", "3", "4", "5", "6"]).await;
}

#[tokio::test]
async fn four_quick_tries_of_one_version_are_all_listed() {
    assert_each_is_listed(&["2"; 4]).await;
}

#[tokio::test]
async fn a_release_that_ends_an_outage_is_listed() {
    for (overlap_s, mend) in [(0, "1"), (30, "1"), (30, "3")] {
        let version = |at: i64| match at {
            ..-400 => "1",
            -160.. => mend,
            _ if at < overlap_s - 400 && at % 3 == 0 => "1",
            _ => "2",
        };
        let traces = (-700..-160).chain(-140..0).map(|at| request(at * 1000, "cart", "prod", version(at)));
        assert_eq!(listed(traces.collect(), "").await, ["cart 2 -400".into(), format!("cart {mend} -140")]);
    }
}

#[tokio::test]
async fn a_roll_back_that_ends_the_outage_of_a_short_lived_version_is_listed() {
    let version = |at: i64| if (-220..-160).contains(&at) { "2" } else { "1" };
    let traces = (-700..-160).chain(-140..0).map(|at| request(at * 1000, "cart", "prod", version(at)));
    let traces = traces.zip((-700..-160).chain(-140..0)).map(|(trace, at)| aged(trace, [-220, -140].contains(&at)));
    assert_eq!(listed(traces.collect(), "").await, ["cart 2 -220", "cart 1 -140"], "it passes for a turn");
}

#[tokio::test]
async fn the_turns_of_a_few_users_are_no_releases() {
    let users = (-600..).step_by(120).zip(["1", "2", "2", "1", "2"]);
    let traces =
        users.flat_map(|(at, version)| (0..20).map(move |n| request(at * 1000 + n * 300, "cart", "prod", version)));
    assert_eq!(listed(traces.collect(), "").await, [""; 0], "a turn is listed");
}

/// Three hours of users who each make 20 requests on one connection, to one of the versions that run at that second.
fn users(seed: u64, apart_s: u64, running: impl Fn(i64) -> &'static str) -> Vec<Trace> {
    let users = (-10_800..-10).filter(|&at| lot((seed, at)).is_multiple_of(apart_s));
    let visit = |at: i64| {
        let (versions, lot) = (running(at), lot((seed, at, "version")) as usize);
        let version = &versions[lot % versions.len()..][..1];
        (0..20).map(move |n| request(at * 1000 + n * 301, "cart", "prod", version))
    };
    users.flat_map(visit).collect()
}

async fn listed_in_pieces(server: &Server, length_s: i64) -> Vec<String> {
    let mut all = Vec::new();
    for since_s in (-10_800..0).step_by(length_s as usize) {
        all.extend(listed_by(server, [since_s, since_s + length_s], "").await);
    }
    all
}

#[tokio::test]
async fn short_periods_list_the_one_release_among_few_users_and_no_turn() {
    for (apart_s, later) in [(30, "1112"), (90, "12"), (200, "2")] {
        let server = serving(users(7, apart_s, |at| if at < -5_000 { "1" } else { later })).await;
        let listed = listed_in_pieces(&server, 300).await;
        assert!(listed.len() == 1 && listed == listed_in_pieces(&server, 10_800).await, "{later}: {listed:?}");
    }
}

#[tokio::test]
async fn a_service_that_works_in_batches_has_its_release_and_its_roll_back() {
    let batches = (-840..).step_by(120).zip(["1", "1", "1", "2", "2", "1", "1"]);
    let requests = |(at, version): (i64, &'static str)| {
        (0..20).map(move |n| request(at * 1000 + n * 300, "cart", "prod", version))
    };
    let traces = batches.flat_map(requests).map(|trace| on_instance("only", trace));
    assert_eq!(listed(traces.collect(), "").await, ["cart 2 -480", "cart 1 -240"]);
}

/// But for the processes' ages, one client that moves between two running versions leaves the same records.
#[tokio::test]
async fn quick_tries_whose_instances_get_their_old_names_are_all_listed() {
    let is_new = |at: i64| (-1_500..-940).contains(&at) && (at + 1_500) % 140 < 70;
    let traces = (-2_000..0).map(|at| request(at * 1000, "cart", "prod", if is_new(at) { "2" } else { "1" }));
    let traces = traces.zip(-2_000..).map(|(trace, at)| aged(trace, is_new(at) != is_new(at - 1)));
    assert_eq!(listed(traces.collect(), "").await.len(), 8, "they pass for turns");
}

#[tokio::test]
async fn a_canary_that_was_taken_back_before_the_trouble_is_not_pointed_at() {
    for (canary_until_s, is_named) in [(900, false), (1_000, true)] {
        let traces = traffic(700..1_000, |number, usual| Request { fails: number >= 9_600, ..usual });
        let traces = (7_000_i64..).zip(traces).map(|(number, mut trace)| {
            let version = if number % 2 == 0 && (8_700..10 * canary_until_s).contains(&number) { "2" } else { "1" };
            trace.spans[2].span.facts.labels = Labels::new([("version", version)]);
            aged(on_instance(version, trace), number == 8_700)
        });
        let finding = finding_in(&Vec::from_iter(traces), Cluster::default()).await;
        assert_eq!(finding.release.is_some(), is_named, "{}", finding.detail);
    }
}
