use reqpath_api::v1::{Mood, Overview, OverviewQuery};
use reqpath_records::{Cause, FirstFailure, PlacedSpan, Trace, TraceId};

use crate::support::{Cluster, NOW_NS, Request, Server, client, traffic};

/// The last five minutes begin at this request.
const FIRST_OF_PERIOD: i64 = 7_000;

async fn overview(traces: &[Trace]) -> Overview {
    client(&[&Server::with(traces, Cluster::default()).await.url]).overview(&OverviewQuery::default()).await.unwrap()
}

fn verdict(overview: &Overview) -> (Mood, Option<&str>) {
    (overview.finding.mood, overview.finding.place.as_ref().map(|place| place.service.as_str()))
}

/// One request in ten always fails in `flaky`.
fn with_noise(number: i64, request: Request) -> Request {
    if number % 10 == 0 { Request { callee: "flaky", callee_ms: 10, fails: true, ..request } } else { request }
}

#[tokio::test]
async fn a_new_failure_is_named_before_a_larger_old_one() {
    let traces = traffic(0..1000, |number, usual| with_noise(number, Request { fails: number >= 9_900, ..usual }));
    let overview = overview(&traces).await;
    assert_eq!(verdict(&overview), (Mood::Failing, Some("cart")));
    let groups: Vec<_> = overview
        .failures
        .iter()
        .map(|group| (group.place.service.as_str(), group.requests, group.baseline_per_second))
        .collect();
    assert_eq!(groups, [("flaky", 300.0, Some(1.0)), ("cart", 90.0, Some(0.0))]);
    assert_eq!(overview.failures[1].steps.iter().sum::<f64>().round(), 90.0);
    assert_eq!(overview.steps.iter().map(|step| step.calls).sum::<u64>(), 9_000);
    assert!(
        traces.iter().any(|trace| Some(trace.id) == overview.finding.example
            && trace.spans[2].span.instance.service().as_str() == "cart")
    );
}

#[tokio::test]
async fn added_time_is_named_before_old_failures() {
    let slowed = |number, usual| Request { callee_ms: if number >= FIRST_OF_PERIOD { 110 } else { 10 }, ..usual };
    let overview = overview(&traffic(0..1000, |number, usual| with_noise(number, slowed(number, usual)))).await;
    assert_eq!(verdict(&overview), (Mood::Slow, Some("cart")));
    assert_eq!(overview.finding.headline, "adds 90 ms to the average request");
    assert!(overview.finding.example.is_some());
}

#[tokio::test]
async fn a_slowdown_of_few_requests_is_worded_by_those_and_a_wider_one_by_the_average() {
    let headline = async |one_in: i64| {
        let is_slow = |number| number >= FIRST_OF_PERIOD && number % one_in == 0;
        let slowed = |number, usual| Request { callee_ms: if is_slow(number) { 930 } else { 10 }, ..usual };
        let overview = overview(&traffic(0..1000, slowed)).await;
        assert_eq!(verdict(&overview), (Mood::Slow, Some("cart")));
        overview.finding.headline
    };
    assert_eq!(headline(25).await, "makes 4% of the requests to web GET / take about 980 ms");
    assert_eq!(headline(2).await, "adds 460 ms to the average request");
}

#[tokio::test]
async fn old_failures_are_named_if_nothing_is_new_and_they_are_many() {
    assert_eq!(verdict(&overview(&traffic(0..1000, with_noise)).await), (Mood::Failing, Some("flaky")));
    let rare = traffic(0..1000, |number, usual| Request { fails: number % 500 == 0, ..usual });
    assert_eq!(verdict(&overview(&rare).await), (Mood::Calm, None));
}

#[tokio::test]
async fn a_few_stray_failures_in_little_traffic_are_no_finding() {
    let traces = traffic(980..1000, |number, usual| Request { fails: number % 70 == 0, ..usual });
    assert_eq!(verdict(&overview(&traces).await), (Mood::Calm, None));
}

#[tokio::test]
async fn a_short_clean_baseline_does_not_make_rare_failures_a_rise() {
    let traces = traffic(690..1000, |number, usual| Request { fails: number > 7_600 && number % 240 == 239, ..usual });
    let overview = overview(&traces).await;
    assert_eq!((overview.failures[0].requests, overview.failures[0].baseline_per_second), (10.0, Some(0.0)));
    assert_eq!(verdict(&overview), (Mood::Calm, None));
}

#[tokio::test]
async fn a_sliver_of_earlier_traffic_does_not_hide_a_rise() {
    // Under 1% of the requests fail, so only a rise can name them.
    let request = |number: i64| Request { at_ms: 696_000 + number * 10, fails: number >= 30_200, ..Request::USUAL };
    let traces: Vec<_> = (0..30_400).map(|number| request(number).trace(number as u64)).collect();
    assert_eq!(verdict(&overview(&traces).await), (Mood::Failing, Some("cart")));
}

#[tokio::test]
async fn a_young_cluster_is_compared_with_its_own_beginning() {
    let overview = overview(&traffic(960..1000, |number, usual| Request { fails: number >= 9_800, ..usual })).await;
    assert_eq!(verdict(&overview), (Mood::Failing, Some("cart")));
    let baseline = overview.baseline.unwrap();
    assert_eq!((baseline.period.since_ms, baseline.totals.requests.failed), (overview.period.since_ms, 0));
    assert_eq!(overview.totals.requests.per_second.round(), 10.0);
}

/// The request's spans from this depth down, as the trace that they make when the link above them is not found.
fn cut_off(request: &Trace, depth: u32, reason: Option<&str>) -> Trace {
    let lift = |placed: &PlacedSpan| PlacedSpan {
        parent: placed.parent.and_then(|at| at.checked_sub(depth)),
        ..placed.clone()
    };
    Trace {
        id: TraceId(request.id.0 + u128::from(depth)),
        reasons: reason.into_iter().map(Into::into).collect(),
        first_failure: request.first_failure.map(|failure| FirstFailure { span: failure.span - depth, ..failure }),
        spans: request.spans[depth as usize..].iter().map(lift).collect(),
        ..request.clone()
    }
}

#[tokio::test]
async fn calls_with_no_parent_or_caller_are_counted_apart_from_requests() {
    let failed = traffic(990..1000, |_, usual| Request { fails: true, ..usual });
    let cuts = [(1, None), (1, Some("parent_missing:h")), (2, Some("caller_missing:h")), (2, Some("agent_silent:h"))];
    let loose = failed.iter().zip(cuts.iter().cycle()).map(|(request, &(depth, why))| cut_off(request, depth, why));
    let calm = overview(&loose.clone().chain(traffic(700..990, |_, usual| usual)).collect::<Vec<_>>()).await;
    assert_eq!((calm.totals.requests.calls, calm.totals.requests.failed), (2_900, 0));
    assert_eq!(calm.finding.detail, "None of 2,900 requests failed. Outside requests, 100 of 100 calls failed.");
    assert_eq!(calm.loose.iter().map(|entry| entry.traffic.failed).collect::<Vec<_>>(), [50, 50]);

    // A silent agent below a request leaves it a request.
    let mut unanswered = Trace { first_failure: None, ..cut_off(&failed[0], 0, Some("agent_silent:h")) };
    unanswered.spans.pop();
    let incident = overview(&loose.chain(failed[1..].iter().cloned()).chain([unanswered]).collect::<Vec<_>>()).await;
    assert_eq!((incident.totals.requests.calls, incident.failures[0].requests), (100, 99.0));
}

#[tokio::test]
async fn a_callee_that_outlasts_its_call_counts_among_the_loose_calls() {
    let abandoned = traffic(990..1000, |_, usual| usual).into_iter().map(|request| {
        let call = &request.spans[1].span;
        let caused_by = Some(Cause { span: call.id, instance: call.instance });
        Trace { caused_by, ..cut_off(&request, 2, None) }
    });
    let found = overview(&abandoned.chain(traffic(700..1000, |_, usual| usual)).collect::<Vec<_>>()).await;
    assert_eq!((found.totals.requests.calls, found.totals.loose_calls, found.loose.len()), (3_000, 100, 1));
}

#[tokio::test]
async fn a_service_that_is_no_entry_point_leads_to_those_that_reach_it() {
    let server = Server::with(&traffic(900..1000, with_noise), Cluster::default()).await;
    let inner = server.json("/api/v1/overview?entry_service=flaky", 200).await;
    assert_eq!(inner["finding"]["detail"], "Requests pass through it after entering at web GET /.");
    assert_eq!(inner["reached_from"].as_array().unwrap().len(), 1);
    let unknown = server.json("/api/v1/overview?entry_service=nobody", 200).await;
    assert_eq!(unknown["finding"]["headline"], "No requests in this period");
}

#[tokio::test]
async fn a_part_of_a_name_in_any_case_leads_to_the_whole() {
    let server = Server::with(&traffic(900..1000, with_noise), Cluster::default()).await;
    for typed in ["entry_service=WE", "entry_service=web&entry_method=/"] {
        let near = server.json(&format!("/api/v1/overview?{typed}"), 200).await;
        assert_eq!(near["finding"]["detail"], "Did you mean web GET /?");
    }
    let quiet = server.json("/api/v1/overview?entry_service=web&until=30m", 200).await;
    assert_eq!(quiet["similar"].as_array().unwrap().len(), 0);
}

#[tokio::test]
async fn time_added_just_after_the_baseline_is_not_counted_in_it() {
    let slowed = |number, usual| Request { callee_ms: if number >= 9_520 { 110 } else { 10 }, ..usual };
    let overview = overview(&traffic(940..1000, slowed)).await;
    assert_eq!(overview.finding.headline, "adds 80 ms to the average request");
}

#[tokio::test]
async fn an_empty_cluster_has_an_empty_overview() {
    let overview = overview(&[]).await;
    assert_eq!((verdict(&overview), overview.stored), ((Mood::Unknown, None), None));
}

#[tokio::test]
async fn a_late_agent_makes_only_recent_results_partial() {
    let server =
        Server::with(&traffic(0..1000, |_, usual| usual), Cluster { late_agent: true, ..Cluster::default() }).await;
    for route in ["overview", "map", "traces"] {
        let because = async |query: &str| {
            server.json(&format!("/api/v1/{route}?{query}"), 200).await["coverage"]["partial_because"].to_string()
        };
        assert_eq!(because("since=1m").await, r#"["1 agent is late by 20 s"]"#);
        assert_eq!(because("until=2m").await, "[]");
    }
}

#[tokio::test]
async fn removals_since_the_last_status_are_told() {
    let cluster = Cluster { kept_since_ns: Some(NOW_NS - 30_000_000_000), ..Cluster::default() };
    let server = Server::with(&traffic(0..1000, |_, usual| usual), cluster).await;
    for route in ["overview?", "map?", "traces?limit=2000&"] {
        let answer = server.json(&format!("/api/v1/{route}since=1m"), 200).await;
        assert!(answer["coverage"]["partial_because"].to_string().contains("retention has removed"), "{route}");
    }
}

#[tokio::test]
async fn the_map_gives_rates_and_where_failures_began() {
    let map = Server::with(&traffic(0..1000, with_noise), Cluster::default()).await.json("/api/v1/map", 200).await;
    let (worst, edge) = (&map["services"][0], &map["edges"][0]);
    assert_eq!((&worst["name"], &worst["first_failures"]), (&"flaky".into(), &300.into()));
    assert_eq!((&edge["caller"], &edge["callee"]), (&"web".into(), &"cart".into()));
    assert_eq!(edge["traffic"]["per_second"].as_f64().unwrap().round(), 9.0);
}
