//! A period against the same period a week before.

use reqpath_records::{Labels, SECOND_NS, Trace};
use serde_json::{Value, json};

use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, NOW_NS, Server};

const WEEK_S: i64 = 7 * 86_400;

fn shop(calls: impl IntoIterator<Item = Hop>) -> [Hop; 1] {
    [hop("web", "GET /", 2).calling(calls)]
}

/// Two minutes up to now, and the same a week before. `cart` has another version in each.
fn two_weeks(before: impl Fn(i64) -> [Hop; 1], now: impl Fn(i64) -> [Hop; 1]) -> Vec<Trace> {
    let mut weeks = [play(880 - WEEK_S..1000 - WEEK_S, before), play(880..1000, now)];
    for (week, version) in weeks.iter_mut().zip(["1", "2"]) {
        let spans = week.iter_mut().flat_map(|trace| &mut trace.spans).map(|placed| &mut placed.span);
        let cart = spans.filter(|span| span.instance.service().as_str() == "cart");
        cart.for_each(|span| span.facts.labels = Labels::new([("version", version)]));
    }
    weeks.concat()
}

fn changed_shop() -> Vec<Trace> {
    two_weeks(
        |_| {
            shop([
                hop("cart", "GET /items", 5),
                hop("cart", "GET /old", 5),
                hop("ads", "GET /ad", 5),
                hop("tax", "GET /tax", 5),
            ])
        },
        |tick| {
            let (rare, tax) = ((tick == 9_500).then(|| hop("cart", "GET /rare", 5)), hop("tax", "GET /tax", 5));
            let tax = tax.status(if tick % 2 == 0 { 404 } else { 200 });
            shop([hop("cart", "GET /items", 50), hop("tips", "GET /tip", 5), tax].into_iter().chain(rare))
        },
    )
}

async fn against(server: &Server, route: &str) -> Value {
    server.json(&format!("/api/v1/{route}since=100s&against=7d"), 200).await["against"].take()
}

fn names(changes: &Value) -> Vec<String> {
    let name = |row: &Value| {
        let words = ["kind", "service", "callee", "name"].map(|field| row["subject"][field].as_str());
        Vec::from_iter(words.into_iter().flatten().chain((row["sure"] == false).then_some("?"))).join(" ")
    };
    changes["rows"].as_array().unwrap().iter().map(name).collect()
}

#[tokio::test]
async fn the_overview_lists_what_is_new_what_has_gone_and_what_has_changed() {
    let found = against(&Server::with(&changed_shop(), Cluster::default()).await, "overview?").await;
    assert_eq!(names(&found["new"]), ["service tips", "version cart 2", "call web tips", "route cart GET /rare ?"]);
    assert_eq!(names(&found["gone"]), ["service ads", "version cart 1", "route cart GET /old", "call web ads"]);
    assert_eq!(names(&found["changed"]), ["route tax GET /tax", "route cart GET /items", "route web GET /"]);
    let [rejecting, slower] = [0, 1].map(|row| &found["changed"]["rows"][row]);
    assert_eq!(rejecting["text"], "turns down 50%, against 0%");
    assert_eq!(slower["differs_in"], json!(["median", "p99"]));
    let until_ms = (NOW_NS / SECOND_NS - WEEK_S) * 1000;
    assert_eq!(found["period"], json!({ "since_ms": until_ms - 100_000, "until_ms": until_ms }));
    assert_eq!(found["requests"]["calls"], 1000);
}

#[tokio::test]
async fn the_map_and_a_service_list_only_their_own_subjects() {
    let server = Server::with(&changed_shop(), Cluster::default()).await;
    let map = against(&server, "map?").await;
    assert_eq!(names(&map["new"]), ["service tips", "call web tips"]);
    assert_eq!(names(&map["gone"]), ["service ads", "call web ads"]);
    let cart = against(&server, "services/cart?").await;
    assert_eq!(names(&cart["gone"]), ["version cart 1", "route cart GET /old"]);
    assert_eq!(cart["requests"]["calls"], 2000);
    let web = against(&server, "services/web?").await;
    assert_eq!(names(&web["gone"]), ["call web ads GET /ad", "call web cart GET /old"]);
    let ads = against(&server, "services/ads?").await;
    assert_eq!(names(&ads["gone"]), ["service ads", "route ads GET /ad", "call web ads"]);
}

#[tokio::test]
async fn steady_traffic_with_random_failures_has_no_changes() {
    let steady = |tick| shop([hop("db", "SELECT a", 5 + tick % 3).failing_if(crate::support::lot(tick) % 20 == 0)]);
    let found = against(&Server::with(&two_weeks(steady, steady), Cluster::default()).await, "overview?").await;
    assert_eq!(found["is_stored"], true);
    assert!(["new", "gone", "changed"].iter().all(|list| names(&found[list]).is_empty()), "{found}");
}

#[tokio::test]
async fn a_service_whose_agent_is_silent_has_not_gone() {
    let tax = || hop("tax", "GET /tax", 5);
    let traces = two_weeks(|_| shop([tax()]), |_| shop([tax().without_callee()]));
    let found = against(&Server::with(&traces, Cluster::default()).await, "overview?").await;
    assert!(["new", "gone"].iter().all(|list| names(&found[list]).is_empty()), "{found}");
}

#[tokio::test]
async fn nothing_is_new_if_the_earlier_period_is_not_stored() {
    let server = Server::with(&play(880..1000, |_| shop([])), Cluster::default()).await;
    for route in ["overview?", "overview?entry_service=web&", "map?", "services/web?"] {
        let found = against(&server, route).await;
        assert_eq!((&found["is_stored"], names(&found["new"])), (&json!(false), Vec::new()), "{route}");
    }
    let refusal = server.json("/api/v1/map?since=100s&against=30s", 400).await;
    assert!(refusal["error"].as_str().unwrap().contains("overlap"));
}

#[tokio::test]
async fn an_absence_from_a_partial_period_is_not_sure() {
    let late = Server::with(&changed_shop(), Cluster { late_agent: true, ..Cluster::default() }).await;
    let found = against(&late, "map?").await;
    assert_eq!(names(&found["gone"]), ["service ads ?", "call web ads ?"]);
    assert_eq!(names(&found["new"]), ["service tips", "call web tips"]);
    let removed = Cluster { kept_since_ns: Some(NOW_NS - (WEEK_S + 50) * SECOND_NS), ..Cluster::default() };
    let found = against(&Server::with(&changed_shop(), removed).await, "map?").await;
    assert_eq!(names(&found["new"]), ["service tips ?", "call web tips ?"]);
}
