//! A route's callers, entry points and teams.

use reqpath_records::{Labels, MILLISECOND_NS, Trace};
use serde_json::{Value, json};

use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, START_NS, Server};

const NIGHT_S: i64 = -3 * 86_400 + 1_230;
const RETIRED_S: i64 = -9 * 86_400 + 70;

fn rates() -> Hop {
    hop("tax", "GET /rates", 5)
}

/// Users reach the route through `cart`. A job called it three days ago, and `old` six days before that.
fn history() -> Vec<Trace> {
    let checkout = || hop("web", "POST /pay", 2).calling([hop("cart", "GET /sum", 2).calling([rates()])]);
    let others = || hop("web", "GET /", 2).calling([hop("tax", "GET /other", 2), hop("fx", "GET /rates", 2)]);
    let mut traces = [
        play(RETIRED_S..RETIRED_S + 3, |_| [hop("old", "GET /", 2).calling([rates()])]),
        play(NIGHT_S..NIGHT_S + 1, |_| [rates().called_by("nightly")]),
        play(900..940, |tick| [checkout()].into_iter().chain((tick % 10 == 0).then(rates))),
        play(940..1000, |_| [others()]),
    ]
    .concat();
    for span in traces.iter_mut().flat_map(|trace| &mut trace.spans).map(|placed| &mut placed.span) {
        span.facts.labels = match span.instance.service().as_str() {
            "web" | "cart" => Labels::new([("team", "shop")]),
            "nightly" => Labels::new([("team", "finance")]),
            _ => None,
        };
    }
    traces
}

async fn ask(traces: &[Trace], route: &str) -> Value {
    Server::with(traces, Cluster::default()).await.json(&format!("/api/v1/services/{route}"), 200).await
}

fn ten_seconds(from_s: i64) -> Value {
    let since_ms = START_NS / MILLISECOND_NS + from_s * 1000;
    json!({ "since_ms": since_ms, "until_ms": since_ms + 10_000 })
}

fn rows(dependents: &Value) -> Value {
    let row =
        |it: &Value| json!([it["service"], it["teams"], it["usage"]["traffic"]["calls"], it["usage"]["last_seen"]]);
    dependents["rows"].as_array().unwrap().iter().map(row).collect()
}

#[tokio::test]
async fn a_nightly_job_is_among_the_callers_with_its_team_and_its_last_call() {
    let page = ask(&history(), "tax/route?method=GET%20/rates").await;
    let (old, nightly) =
        (json!(["old", [], 30, ten_seconds(RETIRED_S)]), json!(["nightly", ["finance"], 10, ten_seconds(NIGHT_S)]));
    assert_eq!(rows(&page["callers"]), json!([["cart", ["shop"], 400, ten_seconds(930)], old, nightly]));
    let direct = json!(["tax", [], 40, ten_seconds(930)]);
    assert_eq!(rows(&page["entries"]), json!([["web", ["shop"], 400, ten_seconds(930)], direct, old, nightly]));
    let entries = &page["entries"]["rows"];
    assert_eq!((&entries[0]["entry"]["method"], &entries[0]["is_background"]), (&json!("POST /pay"), &json!(false)));
    assert_eq!(entries[3]["is_background"], true);
    assert_eq!(
        page["teams"],
        json!([
            { "name": "shop", "callers": ["cart"], "entry_services": ["web"], "last_seen": ten_seconds(930) },
            { "name": "finance", "callers": ["nightly"], "entry_services": ["nightly"], "last_seen": ten_seconds(NIGHT_S) },
        ])
    );
    let counts =
        [&page["requests"]["traffic"]["calls"], &page["from_outside"]["traffic"]["calls"], &page["unexplained"]];
    assert_eq!(counts, [480, 40, 0]);
    let recent = ask(&history(), "tax/route?method=GET%20/rates&since=1d").await;
    assert_eq!(recent["callers"]["rows"].as_array().unwrap().len(), 1);
}

#[tokio::test]
async fn calls_whose_other_side_is_missing_still_have_their_caller_and_entry_point() {
    let traces = play(900..1000, |tick| {
        [hop("web", "GET /", 2).calling([if tick < 9_500 { rates() } else { rates().without_callee() }])]
    });
    let page = ask(&traces, "tax/route?method=GET%20/rates").await;
    let web = json!([["web", [], 1000, ten_seconds(990)]]);
    assert_eq!([rows(&page["callers"]), rows(&page["entries"])], [web.clone(), web]);
}

#[tokio::test]
async fn requests_whose_caller_names_the_route_otherwise_are_not_passed_over() {
    let mut traces = play(900..1000, |_| [hop("web", "GET /", 2).calling([rates()])]);
    traces.iter_mut().for_each(|trace| trace.spans[1].span.method = "GET /{id}".into());
    let page = ask(&traces, "tax/route?method=GET%20/rates").await;
    assert_eq!((rows(&page["callers"]), &page["unexplained"]), (json!([]), &json!(1000)));
    assert_eq!(page["entries"]["rows"][0]["service"], "web");
}

#[tokio::test]
async fn a_route_that_was_never_seen_offers_a_like_name() {
    let page = ask(&history(), "tax/route?method=rate").await;
    assert_eq!((&page["requests"], &page["similar"][0]["method"]), (&Value::Null, &json!("GET /rates")));
}
