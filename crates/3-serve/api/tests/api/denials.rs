//! An answer denies only what it has examined whole: ids, releases and differences. `SEEDS=100..200` runs other seeds.

use std::sync::Arc;

use reqpath_api::HashKeys;
use reqpath_api::v1::{Compared, Releases};
use reqpath_records::{HashKey, Instance, Labels, MILLISECOND_NS, SECOND_NS, Trace};
use reqpath_store::MemoryTraces;
use serde_json::{Value, json};

use crate::scene::{hop, play};
use crate::support::{Cluster, Request, START_NS, Server, lot, seeds, traffic};

fn key() -> HashKey {
    HashKey::derive(b"a secret")
}

/// As agents with the nodes' key record them.
fn keyed_traffic() -> Vec<Trace> {
    let mut traces = traffic(900..1000, |_, usual| usual);
    traces.iter_mut().flat_map(|it| &mut it.spans).for_each(|it| it.span.facts.key_check = Some(key().check()));
    traces
}

async fn serve(traces: &[Trace], cluster: Cluster) -> Server {
    let router = reqpath_api::router(Arc::new(MemoryTraces::new(traces)), Arc::new(cluster));
    Server::of(HashKeys::new([key()]).give_to(router)).await
}

async fn search(server: &Server, id: &str, since_s: i64) -> Value {
    let query = serde_html_form::to_string([("id", id), ("since", &format!("{}", START_NS / SECOND_NS + since_s))]);
    server.json(&format!("/api/v1/traces?{}", query.unwrap()), 200).await
}

/// One span lacks the check, as an earlier release stored it, or has a wrong key that has since been put right.
#[tokio::test]
async fn an_id_is_denied_only_for_a_time_whose_every_span_had_the_nodes_key() {
    for seed in seeds(12) {
        let (mut traces, odd) = (keyed_traffic(), lot((seed, "trace")) as usize % 990);
        let other = (seed % 2 == 0).then(|| HashKey::derive(b"another").check());
        let spans = if seed % 4 == 0 { 0..3 } else { seed as usize % 3..seed as usize % 3 + 1 };
        traces[odd].spans[spans].iter_mut().for_each(|it| it.span.facts.key_check = other);
        let (server, odd_s) = (serve(&traces, Cluster::default()).await, 900 + odd as i64 / 10);
        for (since_s, cause) in [(0, "out_of_reach"), (odd_s, "out_of_reach"), (odd_s + 1, "never_seen")] {
            let absence = &search(&server, "order-1", since_s).await["absence"];
            assert_eq!(absence["cause"], cause, "seed {seed}, since {since_s}: {absence}");
            let names_key = absence["explanation"].to_string().contains("another key");
            assert_eq!(names_key, seed % 4 == 0 && cause == "out_of_reach");
        }
        let error = &server.json(&format!("/api/v1/traces/{}", "f".repeat(32)), 404).await["error"];
        assert!(!error.to_string().contains("never seen"), "seed {seed}: {error}");
    }
}

#[tokio::test]
async fn a_stored_id_is_found_however_it_is_pasted() {
    let mut traces = keyed_traffic();
    let ids = ["req-7f3a9c", "4bf92f3577b34da6a3ce929d0e0e4736", "A7", "500", "203.0.113.9"];
    traces
        .iter_mut()
        .zip(ids)
        .for_each(|(trace, id)| _ = trace.spans[0].span.facts.ids.insert(key().of_id(id.as_bytes())));
    let (server, own) = (serve(&traces, Cluster::default()).await, traces[9].id.to_string());
    let dashed = [&own[..8], &own[8..12], &own[12..16], &own[16..20], &own[20..]].join("-");
    for form in [
        r#""request_id":"@"}"#,
        "req=@",
        "trace=@",
        "@]",
        "request_id=@ status=500",
        r#"{"level":"error","status":500,"client":"203.0.113.9","requestId":"@","msg":"request failed"}"#,
        "2027-01-10T04:12:56Z ERROR 203.0.113.9 request failed with 500 trace_id: @",
    ] {
        for (id, trace) in
            [(ids[0], 0), ("REQ-7F3A9C", 0), (ids[1], 1), (ids[2], 2), ("a7", 2), (&own, 9), (&dashed, 9)]
        {
            let found = search(&server, &form.replace('@', id), 0).await;
            let found = Vec::from_iter(found["traces"].as_array().unwrap().iter().map(|it| it["id"].clone()));
            assert_eq!(found, [json!(traces[trace].id)], "{form} with {id}");
        }
        assert_eq!(search(&server, &form.replace('@', "req-0000"), 0).await["traces"], json!([]), "{form}");
    }
    let line = search(&server, "04:12:56 [req-7f3a9c] GET /orders 500 from 203.0.113.9", 0).await;
    assert_eq!((line["traces"].as_array().unwrap().len(), &line["traces"][0]["id"]), (1, &json!(traces[0].id)));

    let late = serve(&traces, Cluster { late_agent: true, ..Cluster::default() }).await;
    assert!(search(&late, "INFO 88 done", 0).await["absence"]["explanation"].to_string().contains("that part alone"));
}

#[tokio::test]
async fn every_look_up_takes_the_id_of_a_traceparent() {
    let (mut traces, id) = (keyed_traffic(), "4fd75aea702e567502d8ee3b1fad7151");
    traces[5].spans[0].span.facts.ids.insert(key().of_id(format!("00-{id}-47d7b68d110908a6-01").as_bytes()));
    let server = serve(&traces, Cluster::default()).await;
    for route in ["v1/traces/@", "v1/traces/@/tree", "traces/@", "v3/traces/@"] {
        let found = server.json(&format!("/api/{}", route.replace('@', id)), 200).await;
        assert!(found.to_string().contains(&traces[5].id.to_string()), "{route}");
        let other = server.get(&format!("/api/{}", route.replace('@', &id.replace('4', "5")))).await;
        assert!(other.status() == 404 && other.text().await.unwrap().contains("never seen"), "{route}");
    }
}

/// When a request came, to which version, and when its process had begun.
type Visit = (i64, &'static str, i64);

/// Each version's instance keeps its name. An agent may tell ages, as it does with a first request and after a pause.
async fn releases_of(visits: &[Visit], tells_ages: bool) -> Releases {
    let mut latest = std::collections::BTreeMap::new();
    let request = |(number, &(at_ms, version, started_ms)): (u64, &Visit)| {
        let mut trace = Request { at_ms, ..Request::USUAL }.trace(number);
        let is_told = latest.insert((version, started_ms), at_ms).is_none_or(|last_ms| at_ms - last_ms >= 5_000);
        let cart = &mut trace.spans[2].span;
        cart.instance = Instance::named("host", "cart", &format!("cart-{version}"));
        cart.facts.labels = Labels::new([("version", version)]);
        cart.facts.process_age_s = (is_told && tells_ages).then_some(((at_ms - started_ms) / 1000) as u32);
        trace
    };
    let server = Server::with(&Vec::from_iter((0..).zip(visits).map(request)), Cluster::default()).await;
    serde_json::from_value(server.json("/api/v1/releases?since=4h", 200).await).unwrap()
}

fn seconds(releases: &[reqpath_api::v1::Release], sure: bool) -> Vec<i64> {
    releases.iter().filter(|it| it.sure == sure).map(|it| (it.at_ms - START_NS / MILLISECOND_NS) / 1000).collect()
}

/// Tries of one version and their roll-backs, some of them after an outage.
#[tokio::test]
async fn every_start_of_a_version_is_a_release_or_at_least_a_possible_one() {
    for seed in seeds(8) {
        let (mut visits, mut starts, mut at_s) = (Vec::new(), Vec::new(), -2_500);
        for turn in 0..3 + lot((seed, "tries")) % 4 * 2 {
            let length_s = if turn == 0 { 600 } else { 30 + lot((seed, turn)) as i64 % 120 }.abs().max(30);
            let (version, started_ms) = (["1", "2"][turn as usize % 2], (at_s - 2) * 1000);
            visits.extend((at_s..at_s + length_s).map(|second| (second * 1000, version, started_ms)));
            starts.extend((turn > 0).then_some(at_s));
            at_s += length_s + if lot((seed, turn, "outage")) % 3 == 0 { 20 } else { 0 };
        }
        let told = releases_of(&visits, true).await;
        assert_eq!(
            (seconds(&told.releases, true), told.releases.len() + told.possible.len()),
            (starts.clone(), starts.len()),
            "seed {seed}"
        );
        let untold = releases_of(&visits, false).await;
        let mut listed = [seconds(&untold.releases, false), seconds(&untold.possible, false)].concat();
        listed.sort_unstable();
        assert_eq!(listed, starts, "seed {seed}");
    }
}

#[tokio::test]
async fn no_turn_of_versions_that_run_side_by_side_is_a_sure_release() {
    for seed in seeds(4) {
        let mixes = [
            (20, &["1", "2"][..]),
            (20, &["1", "2", "3"]),
            (20, &["1", "1", "1", "1", "1", "1", "1", "1", "1", "2"]),
            (120, &["1", "2"]),
            (600, &["1", "2"]),
        ];
        for (apart_s, versions) in mixes {
            let users = (-7_200..0).filter(|at| lot((seed, at)).is_multiple_of(apart_s));
            let visit = |at_s: i64| {
                let version = versions[lot((seed, at_s, "version")) as usize % versions.len()];
                (0..20).map(move |number| (at_s * 1000 + number * 301, version, -9_000_000))
            };
            let mut visits = Vec::from_iter(users.flat_map(visit));
            visits.sort_unstable();
            let listed = releases_of(&visits, true).await;
            assert_eq!((seconds(&listed.releases, true), listed.possible), (vec![], vec![]), "seed {seed}");
        }
    }
}

async fn compared(traces: &[Trace], query: &str) -> Compared {
    let server = Server::with(traces, Cluster::default()).await;
    serde_json::from_value(server.json(&format!("/api/v1/compare?{query}"), 200).await).unwrap()
}

/// One of up to twelve routes is fixed, sped up, slowed or broken.
#[tokio::test]
async fn a_comparison_finds_the_route_that_changed_or_says_that_it_did_not_test_it() {
    const ROUTES: [&str; 12] = ["/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h", "/i", "/j", "/k", "/l"];
    for seed in seeds(12) {
        let routes = 2 + lot((seed, "routes")) as usize % 11;
        let changed = lot((seed, "changed")) as usize % routes;
        let traces = play(800..1000, |tick| {
            let request = |route: usize| {
                let is_bad = route == changed && (tick >= 9_000) == (seed % 2 == 0);
                let own_ms = 20 + lot((seed, tick, route)) as i64 % 3 + if is_bad && seed % 4 < 2 { 60 } else { 0 };
                hop("web", ROUTES[route], own_ms.abs())
                    .failing_if(is_bad && seed % 4 >= 2 && lot((tick, route)) % 2 == 0)
            };
            Vec::from_iter((0..routes).filter(|&route| tick % (route as i64 + 1) == 0).map(request))
        });
        let answer = compared(&traces, "by=release&at=100s").await;
        match answer.headline.starts_with("No call differs") {
            true => assert!(
                changed >= 6
                    && answer.entries_not_compared.iter().any(|it| it.method == ROUTES[changed])
                    && answer.detail.starts_with("That was not tested for"),
                "seed {seed}: {}",
                answer.detail
            ),
            false => assert_eq!(answer.entry.unwrap().method, ROUTES[changed], "seed {seed}"),
        }
    }
}

#[tokio::test]
async fn a_comparison_of_failures_names_the_callee_that_rejects_their_calls_and_no_cache_that_misses() {
    for (status, headline) in
        [(404, "rates GET /rates rejects 100%"), (429, "rates GET /rates rejects"), (200, "web GET / fails")]
    {
        let traces = play(900..1000, |tick| {
            let (fails, cache) =
                (tick % 4 == 0, hop("cache", "GET /keys", 1).status(if tick % 3 == 0 { 200 } else { 404 }));
            let rates = hop("rates", "GET /rates", 3).status(if fails { status } else { 200 });
            [hop("web", "GET /", 2).calling([cache, rates]).failing_if(fails)]
        });
        let answer = compared(&traces, "by=failed").await;
        assert!(answer.headline.starts_with(headline), "{}", answer.headline);
    }
}

#[tokio::test]
async fn a_comparison_at_a_service_where_no_request_enters_is_of_those_that_pass_through_it() {
    let traces = play(900..1000, |tick| {
        let ledger = hop("ledger", "POST /charges", if tick % 20 == 0 { 90 } else { 3 });
        [hop("web", "GET /", 2).calling([ledger]), hop("db", "VACUUM", 1 + tick % 9).called_by("ledger")]
    });
    let answer = compared(&traces, "entry_service=ledger").await;
    assert!(answer.headline.starts_with("ledger POST /charges takes"), "{}", answer.headline);
    assert!(answer.detail.starts_with("No request enters at ledger"), "{}", answer.detail);
    let answer = compared(&traces, "entry_service=ledger&entry_method=VACUUM").await;
    assert!(answer.detail.starts_with("These calls of ledger belong to no request"), "{}", answer.detail);
}
