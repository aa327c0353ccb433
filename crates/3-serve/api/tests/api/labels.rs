//! Ids, labels, releases, where trouble is confined, and comparisons.

use std::sync::Arc;

use reqpath_api::HashKeys;
use reqpath_records::{Callee, HashKey, Instance, Labels, MILLISECOND_NS, SECOND_NS, Trace};
use reqpath_store::MemoryTraces;
use serde_json::{Value, json};

use crate::scene::{Hop, hop, play};
use crate::support::{Cluster, Request, START_NS, Server, traffic};

const RELEASE_S: i64 = 940;

fn key() -> HashKey {
    HashKey::derive(b"a secret")
}

/// From 600 s on. `cart` has six instances, two on each host, and its first two hosts are in zone `a`. The functions are
/// given the instance and the second.
fn fleet(version: fn(i64, i64) -> &'static str, harm: impl Fn(i64, i64, Request) -> Request) -> Vec<Trace> {
    let mut traces = traffic(600..1000, |number, usual| {
        harm(number % 6, number / 10, Request { callee_ms: 8 + number % 5, ..usual })
    });
    for (number, trace) in (6000..).zip(&mut traces) {
        let (instance, cart) = (number % 6, &mut trace.spans[2].span);
        cart.instance = Instance::named(&format!("h{}", instance / 2), "cart", &format!("cart-{instance}"));
        let zone = if instance < 4 { "a" } else { "b" };
        cart.facts.labels = Labels::new([
            ("version", version(instance, number / 10)),
            ("zone", zone),
            ("pod", cart.instance.name().as_str()),
        ]);
        trace.spans[0].span.facts.ids.insert(key().of_id(format!("order-{number}").as_bytes()));
        trace.spans.iter_mut().for_each(|it| it.span.facts.key_check = Some(key().check()));
    }
    traces
}

fn canary(instance: i64, second: i64) -> &'static str {
    if instance == 1 && second >= RELEASE_S { "2" } else { "1" }
}

fn failing(is_harmed: fn(i64) -> bool) -> impl Fn(i64, i64, Request) -> Request {
    move |instance, second, usual| Request { fails: is_harmed(instance) && second > RELEASE_S, ..usual }
}

fn slow(is_harmed: fn(i64) -> bool) -> impl Fn(i64, i64, Request) -> Request {
    move |instance, second, usual| Request {
        callee_ms: usual.callee_ms + if is_harmed(instance) && second > RELEASE_S { 400 } else { 0 },
        ..usual
    }
}

async fn serve(traces: &[Trace], cluster: Cluster) -> Server {
    let router = reqpath_api::router(Arc::new(MemoryTraces::new(traces)), Arc::new(cluster));
    Server::of(HashKeys::new([HashKey::derive(b"another"), key()]).give_to(router)).await
}

async fn ask(traces: &[Trace], route: &str) -> Value {
    serve(traces, Cluster::default()).await.json(&format!("/api/v1/{route}"), 200).await
}

#[tokio::test]
async fn an_id_is_found_with_no_time_and_its_absence_is_explained() {
    let mut traces = fleet(canary, |_, _, usual| usual);
    traces.extend(traffic(0..1, |_, usual| usual));
    traces[4000].spans[1].span.facts.ids.insert(key().of_id(b"4bf92f3577b34da6a3ce929d0e0e4736"));
    traces.iter_mut().flat_map(|it| &mut it.spans).for_each(|it| it.span.facts.key_check = Some(key().check()));
    traces[8].spans[0].span.facts.ids.insert(key().of_id(b"01FWHE4YDGFK1SHH6W1G60EECF"));
    let server = serve(&traces, Cluster::default()).await;
    let search = async |query: &str| server.json(&format!("/api/v1/traces?{query}"), 200).await;
    for (id, trace) in [
        ("order-6007", &traces[7]),
        ("request_id=order-6007,", &traces[7]),
        ("01fwhe4ydgfk1shh6w1g60eecf", &traces[8]),
        ("00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01", &traces[4000]),
        (&traces[4001].id.to_string(), &traces[4001]),
    ] {
        let found = search(&format!("id={id}")).await;
        assert_eq!((found["traces"].as_array().unwrap().len(), &found["traces"][0]["id"]), (1, &json!(trace.id)));
        assert_eq!(search(&format!("id={id}&failed=true")).await["absence"]["cause"], "filtered_out");
    }
    assert_eq!(search("id=order-6007&since=1m").await["absence"]["cause"], "filtered_out");
    assert_eq!(search("id=order-1").await["absence"]["cause"], "never_seen");
    assert_eq!(server.get("/api/v1/export?id=order-6007").await.text().await.unwrap().lines().count(), 1);
    let by_tags = server.json("/api/traces?tag=id:order-9403&tag=service.version:2", 200).await;
    assert_eq!(by_tags["data"][0]["traceID"], json!(traces[3403].id));

    let late = serve(&traces, Cluster { late_agent: true, ..Cluster::default() }).await;
    assert_eq!(late.json("/api/v1/traces?id=order-1", 200).await["absence"]["cause"], "out_of_reach");

    let server =
        serve(&traces[..4000], Cluster { kept_since_ns: Some(START_NS + 600 * SECOND_NS), ..Cluster::default() }).await;
    for (id, cause) in [("order-1", "never_seen_or_expired"), (&traces[4001].id.to_string(), "expired")] {
        assert_eq!(server.json(&format!("/api/v1/traces?id={id}"), 200).await["absence"]["cause"], cause);
    }
    for (id, why) in
        [(traces[4001].id.to_string(), "has expired or was written off"), ("f".repeat(32), "was not seen in the last")]
    {
        assert!(server.json(&format!("/api/v1/traces/{id}"), 404).await["error"].as_str().unwrap().contains(why));
    }
}

#[tokio::test]
async fn labels_narrow_every_view_and_group_requests() {
    let traces = fleet(canary, failing(|instance| instance == 1));
    let labels = "label=version=2&label=zone%3Da&since=100s";
    assert_eq!(ask(&traces, &format!("traces?{labels}&limit=500")).await["traces"].as_array().unwrap().len(), 100);
    let requests = &ask(&traces, &format!("overview?{labels}")).await["totals"]["requests"];
    assert_eq!([&requests["calls"], &requests["failed"]], [100, 98]);
    assert_eq!(ask(&traces, &format!("map?{labels}")).await["edges"][0]["traffic"]["calls"], 100);
    assert_eq!(ask(&traces, "traces?label=version=2&label=zone=b").await["traces"], json!([]));

    let answer = ask(&traces, "labels?service=cart&by=version&by=zone&since=120s").await;
    let row = |group: &Value| {
        json!([group["values"], group["instances"], group["traffic"]["calls"], group["traffic"]["failed"]])
    };
    let rows = Vec::from_iter(answer["groups"].as_array().unwrap().iter().map(row));
    assert_eq!(json!(rows), json!([[["2", "a"], 1, 100, 98], [["1", "a"], 4, 700, 0], [["1", "b"], 2, 400, 0]]));
    assert_eq!(answer["keys"][0], json!({"key": "host", "values": ["h0", "h1", "h2"], "values_left_out": 0}));
    assert_eq!(ask(&traces, "labels?by=zone&since=300s&until=90s").await["groups"][0]["traffic"]["calls"], 2100);
}

#[tokio::test]
async fn a_request_that_timed_out_is_found_by_the_labels_of_its_callee() {
    let mut traces = fleet(canary, failing(|instance| instance == 1));
    for trace in traces.iter_mut().filter(|trace| trace.first_failure.is_some()) {
        trace.spans[1].callee = trace.spans.pop().map(|request| Callee::new(request.span.member()));
        trace.first_failure.as_mut().unwrap().span = 1;
    }
    let server = serve(&traces, Cluster::default()).await;
    let get = async |route: &str| server.json(&format!("/api/v1/{route}"), 200).await;
    for (query, count) in [
        ("label=version=2", 98),
        ("instance=cart-1", 98),
        ("label=host=h0&label=pod=cart-1&service=cart&method=GET%20/a", 98),
        ("label=version=2&service=cart&method=GET%20/", 0),
        ("label=version=2&service=web", 0),
        ("label=version=1", 0),
    ] {
        let found = get(&format!("traces?failed=true&{query}")).await;
        let lines = server.get(&format!("/api/v1/export?failed=true&{query}")).await.text().await.unwrap();
        let named = lines.matches(r#""callee":{"host":"h0","service":"cart","instance":"cart-1","labels":{"#).count();
        assert_eq!([found["traces"].as_array().unwrap().len(), named], [count; 2], "{query}");
    }
    assert_eq!(get("overview?label=version=2&since=100s").await["totals"]["requests"]["failed"], 98);
    assert!(get("compare?by=label&with=version=2&service=cart").await["subject"]["failed_share"].as_f64() > Some(0.95));
    assert_eq!(get("compare?by=failed").await["markers"][0]["labels"], json!({"version": "2"}));
}

#[tokio::test]
async fn one_slow_request_of_the_old_version_does_not_put_a_bad_release_on_its_pod() {
    // The pod is then a slightly better split than the version. If the old version is slow for long, a far better one.
    type Case = (fn(i64, i64) -> &'static str, Value);
    let cases: [Case; _] = [
        (|instance, second| if instance == 1 && second > RELEASE_S { "2" } else { "1" }, json!({"version": "2"})),
        (|instance, second| if instance == 1 && second > RELEASE_S + 9 { "2" } else { "1" }, json!({"pod": "cart-1"})),
    ];
    for (version, confined_to) in cases {
        let traces = fleet(version, |instance, second, usual| slow(|it| it == 1)(instance, second + 1, usual));
        let finding = &ask(&traces, "overview?since=60s").await["finding"];
        assert_eq!(finding["confined_to"], confined_to, "{finding}");
    }
}

#[tokio::test]
async fn a_release_and_a_roll_back_have_their_second_and_a_rare_version_is_neither() {
    let traces = fleet(|_, second| if (703..857).contains(&second) { "2" } else { "1" }, |_, _, usual| usual);
    let release = |version, previous, second: i64| json!({"service": "cart", "version": version, "previous": previous, "at_ms": START_NS / MILLISECOND_NS + second * 1000, "sure": false});
    assert_eq!(
        ask(&traces, "releases?since=1h").await["releases"],
        json!([release("2", "1", 703), release("1", "2", 857)])
    );
    assert_eq!(ask(&traces, "releases?since=200s").await["releases"], json!([release("1", "2", 857)]));
    let rare = fleet(|instance, second| if instance == 0 && second % 30 == 0 { "0" } else { "1" }, |_, _, usual| usual);
    assert_eq!(ask(&rare, "releases?since=1h").await["releases"], json!([]));
}

#[tokio::test]
async fn the_finding_says_where_trouble_is_confined_and_only_then() {
    let steady = |_, _| "1";
    type Case = (fn(i64, i64) -> &'static str, fn(i64) -> bool, Value, Value);
    let cases: [Case; _] = [
        (canary, |instance| instance == 1, json!({"version": "2"}), json!("2")),
        (steady, |instance| instance / 2 == 1, json!({"host": "h1"}), Value::Null),
        (canary, |instance| instance / 2 == 1, json!({"host": "h1"}), Value::Null),
        (steady, |instance| instance < 4, json!({"zone": "a"}), Value::Null),
        (steady, |instance| instance == 5, json!({"pod": "cart-5"}), Value::Null),
        (steady, |_| true, Value::Null, Value::Null),
        (steady, |instance| instance % 2 == 0, Value::Null, Value::Null),
        (|_, second| if second >= RELEASE_S { "2" } else { "1" }, |_| true, Value::Null, json!("2")),
    ];
    for (version, is_harmed, confined_to, release) in cases {
        for traces in [fleet(version, failing(is_harmed)), fleet(version, slow(is_harmed))] {
            let finding = &ask(&traces, "overview?since=100s").await["finding"];
            assert_eq!(finding["place"]["service"], "cart", "{finding}");
            assert_eq!(
                [&finding["confined_to"], &finding["release"]["version"]],
                [&confined_to, &release],
                "{finding}"
            );
        }
    }
}

#[tokio::test]
async fn a_comparison_finds_the_call_and_the_label_that_differ() {
    let differing = |answer: &Value| {
        let calls = answer["calls"].as_array().unwrap().iter().filter(|call| call["differs"] != json!([]));
        json!(Vec::from_iter(calls.map(|call| json!([call["depth"], call["place"]["service"], call["differs"]]))))
    };
    let slowed = fleet(canary, slow(|instance| instance == 1));
    for query in ["since=100s", "slower_than=100ms", "by=release", "by=label&with=version=2&service=cart"] {
        let answer = ask(&slowed, &format!("compare?{query}")).await;
        assert_eq!(differing(&answer), json!([[1, "cart", ["time"]]]), "{query}: {answer}");
        assert_eq!(answer["markers"][0]["labels"], json!({"version": "2"}), "{query}: {answer}");
        let own_ns: i64 =
            answer["calls"].as_array().unwrap().iter().map(|it| it["subject"]["own_ns"].as_i64().unwrap()).sum();
        assert!(own_ns.abs_diff(answer["subject"]["mean_ns"].as_i64().unwrap()) < 10);
    }
    let answer = ask(&fleet(canary, failing(|instance| instance == 1)), "compare?by=failed").await;
    assert_eq!(differing(&answer), json!([[0, "web", ["errors"]], [1, "cart", ["errors"]]]));
    assert_eq!([&answer["subject"]["requests"], &answer["baseline"]["requests"]], [98, 3902]);
    assert_eq!(answer["headline"], "cart GET /a fails in 100% of its calls, against 0%");

    // After 800 s each request calls twice, and the second call has lost its callee's side.
    let mut doubled = fleet(canary, |_, _, usual| usual);
    doubled[2000..].iter_mut().for_each(|trace| trace.spans.push(trace.spans[1].clone()));
    let answer = ask(&doubled, "compare?by=release&at=200s").await;
    assert_eq!(
        (differing(&answer), &answer["calls"][1]["subject"]["per_request"]),
        (json!([[1, "cart", ["calls"]]]), &json!(2.0))
    );

    let healthy = fleet(canary, |_, _, usual| usual);
    let answer = ask(&healthy, "compare?by=release").await;
    assert_eq!((differing(&answer), &answer["headline"]), (json!([]), &json!("No call differs by more than chance")));
    assert_eq!(ask(&healthy, "compare?by=failed").await["headline"], "Nothing to compare");
}

#[tokio::test]
async fn no_id_is_denied_while_one_quiet_host_records_none() {
    let mut traces = fleet(canary, |_, _, usual| usual);
    let old = &mut traces[1234].spans[2].span;
    (old.instance, old.facts) = (Instance::named("old-host", "cart", "cart-0"), Default::default());
    let absence = &ask(&traces, "traces?id=order-1").await["absence"];
    assert!(absence["cause"] == "out_of_reach" && absence["explanation"].as_str().unwrap().contains("for 1 trace"));
    assert_eq!(ask(&traces, "traces?id=order-1&since=1m").await["absence"]["cause"], "never_seen");
}

#[tokio::test]
async fn a_small_set_is_drawn_whole_though_every_instance_has_the_same_name() {
    let mut traces = fleet(|instance, second| if instance == 1 && second >= 988 { "2" } else { "1" }, |_, _, it| it);
    for cart in traces.iter_mut().map(|trace| &mut trace.spans[2].span) {
        cart.instance = Instance::named(cart.instance.host().as_str(), "cart", "cart-1");
    }
    let found = ask(&traces, "traces?label=version=2").await["traces"].as_array().unwrap().len();
    assert_eq!(found, 20);
    for (version, small, large) in [(2, "subject", "baseline"), (1, "baseline", "subject")] {
        let answer = ask(&traces, &format!("compare?by=label&with=version={version}")).await;
        assert_eq!([&answer[small]["sampled"], &answer[small]["requests"]], [found; 2]);
        assert_eq!(answer[large]["sampled"], 500);
        assert!(answer[large]["requests"].as_u64().unwrap().abs_diff(3_980) < 500, "{answer}");
    }
}

#[tokio::test]
async fn an_overview_of_one_zone_says_nothing_of_anothers_version() {
    let version = |instance, second| if instance >= 4 && second >= RELEASE_S - 30 { "9" } else { "1" };
    let traces = fleet(version, |instance, second, usual| Request {
        fails: second > RELEASE_S && (instance >= 4 || second % 10 == 5),
        ..usual
    });
    let finding = &ask(&traces, "overview?since=100s&label=zone%3Da").await["finding"];
    let said = [&finding["place"]["service"], &finding["confined_to"], &finding["release"]];
    assert_eq!(said, [&json!("cart"), &Value::Null, &Value::Null], "{finding}");
}

#[tokio::test]
async fn failures_that_were_always_there_are_still_confined_and_have_their_earlier_rate() {
    let version = |instance, _| if instance == 1 { "2" } else { "1" };
    let traces = fleet(version, |instance, _, usual| Request { fails: instance == 1, ..usual });
    let overview = ask(&traces, "overview?since=1h").await;
    assert_eq!(overview["finding"]["confined_to"]["version"], "2");
    assert!(overview["failures"][0]["baseline_per_second"].as_f64().unwrap() > 1.6);
}

/// The entry at which a scene's release is compared, and whether a call differs there. Its version must give the same.
async fn compared_at(scene: impl Fn(bool, i64) -> Vec<Hop>) -> (String, bool) {
    let mut traces = play(800..1000, |tick| scene(tick >= 10 * RELEASE_S, tick));
    for span in traces.iter_mut().map(|trace| &mut trace.spans[0]) {
        let version = if span.start_ns >= START_NS + RELEASE_S * SECOND_NS { "2" } else { "1" };
        span.span.facts.labels = Labels::new([("version", version)]);
    }
    let server = Server::with(&traces, Cluster::default()).await;
    let ask = async |by: &str| {
        let compared = server.json(&format!("/api/v1/compare?by={by}"), 200).await;
        let differs = compared["headline"] != "No call differs by more than chance";
        (compared["entry"]["method"].as_str().unwrap().to_owned(), differs)
    };
    let by_release = ask("release").await;
    assert_eq!(by_release, ask("label&with=version=2").await);
    by_release
}

#[tokio::test]
async fn a_release_is_compared_at_the_entry_that_it_changed_though_another_is_busier() {
    for (fails, added_ms, expected) in
        [(true, 0, "POST /orders"), (false, 30, "POST /orders"), (false, 0, "GET /prices")]
    {
        let scene = |is_new: bool, tick: i64| {
            let order = hop("web", "POST /orders", 9 + tick % 5 + if is_new { added_ms } else { 0 });
            let prices = hop("web", "GET /prices", 3 + tick % 3);
            vec![prices.clone(), prices.clone(), prices, order.failing_if(fails && is_new && tick % 3 == 0)]
        };
        assert_eq!(compared_at(scene).await, (expected.into(), fails || added_ms > 0));
    }
}

#[tokio::test]
async fn a_release_is_not_compared_at_a_probe_that_fails_while_it_warms_up() {
    for calls in [5, 1] {
        let scene = |is_new: bool, tick: i64| {
            let stock = vec![hop("stock", "GET /stock", 12); if is_new { calls } else { 1 }];
            let order = hop("web", "GET /orders", 25 + tick % 5).calling(stock);
            let probe = hop("web", "GET /healthz", 1).failing_if(is_new && tick < 10 * (RELEASE_S + 8));
            vec![order.clone(), order, probe]
        };
        assert_eq!(compared_at(scene).await, ("GET /orders".into(), calls > 1));
    }
}

#[tokio::test]
async fn a_release_is_compared_at_its_harmed_main_route_though_a_rare_one_changes_too() {
    for (calls, added_ms, prices_ms) in [(3, 15, 13), (3, 0, 13), (1, 15, 13), (3, 0, 1)] {
        let scene = |is_new: bool, tick: i64| {
            let (calls, added_ms, prices_ms) = if is_new { (calls, added_ms, prices_ms) } else { (1, 0, 10) };
            let stock = vec![hop("stock", "GET /stock", 8); calls];
            let order = hop("web", "GET /orders", 100 + tick % 5 + added_ms).calling(stock).in_parallel();
            vec![if tick % 12 == 0 { hop("web", "GET /prices", prices_ms) } else { order }]
        };
        assert_eq!(compared_at(scene).await, ("GET /orders".into(), true), "{calls} calls, {added_ms} ms");
    }
}

#[tokio::test]
async fn a_release_is_compared_at_the_route_that_it_fails_though_a_busier_one_drifts() {
    let scene = |is_new: bool, tick: i64| {
        let prices = hop("web", "GET /prices", if is_new { 22 } else { 20 });
        vec![prices.clone(), prices.clone(), prices, hop("web", "POST /orders", 9).failing_if(is_new && tick % 3 == 0)]
    };
    assert_eq!(compared_at(scene).await, ("POST /orders".into(), true));
}

#[tokio::test]
async fn a_release_is_compared_at_a_rare_route_that_it_fails_though_the_busiest_drifts() {
    for prices_ms in [104, 110, 118] {
        let scene = |is_new: bool, tick: i64| {
            let prices = hop("web", "GET /prices", if is_new { prices_ms } else { 100 });
            [vec![prices; 14], vec![hop("web", "POST /orders", 9).failing_if(is_new && tick % 3 == 0)]].concat()
        };
        assert_eq!(compared_at(scene).await, ("POST /orders".into(), true), "{prices_ms} ms");
    }
}

#[tokio::test]
async fn a_release_is_compared_at_the_route_that_it_fixes_or_speeds_up_unless_it_harms_another() {
    for (failed, orders_ms) in [(true, 40), (false, 120)] {
        for (prices_ms, expected) in [(100, "POST /orders"), (102, "POST /orders"), (110, "GET /prices")] {
            let scene = |is_new: bool, tick: i64| {
                let prices = hop("web", "GET /prices", if is_new { prices_ms } else { 100 });
                let order = hop("web", "POST /orders", if is_new { 40 } else { orders_ms });
                [vec![prices; 3], vec![order.failing_if(failed && !is_new && tick % 3 == 0)]].concat()
            };
            assert_eq!(compared_at(scene).await, (expected.into(), true), "{failed}, {prices_ms} ms");
        }
    }
}

#[tokio::test]
async fn a_release_that_speeds_up_all_routes_is_compared_at_the_busiest() {
    let scene = |is_new: bool, tick: i64| {
        let (method, ms) = if tick % 10 == 0 { ("POST /orders", [100, 70]) } else { ("GET /prices", [100, 90]) };
        vec![hop("web", method, ms[usize::from(is_new)])]
    };
    assert_eq!(compared_at(scene).await, ("GET /prices".into(), true));
}

#[tokio::test]
async fn a_services_instances_count_as_many_requests_as_its_routes_while_it_refuses() {
    let traces = play(900..1000, |tick| {
        let cart = hop("cart", "GET /carts", 5);
        [hop("web", "GET /", 2).calling([if tick % 10 == 0 { cart.refusing() } else { cart }])]
    });
    let page = Server::with(&traces, Cluster::default()).await.json("/api/v1/services/cart", 200).await;
    let requests = |table: &str| {
        page[table]["rows"].as_array().unwrap().iter().map(|it| it["traffic"]["calls"].as_u64().unwrap()).sum::<u64>()
    };
    assert_eq!(requests("routes"), 900);
    assert_eq!(requests("instances"), 900, "signs of refusals count as requests");
    assert_eq!(page["instances"]["rows"][0]["refusals"], 100);
}

#[tokio::test]
async fn a_route_that_answers_only_404_shows_it_also_by_label_and_to_its_callers() {
    let traces = play(900..1000, |tick| {
        let carts = hop("cart", "GET /carts", 5).status([200, 200, 302, 429, 429][tick as usize % 5]);
        [hop("web", "GET /", 2).calling([carts, hop("cart", "GET /gone", 1).status(404)])]
    });
    let (server, host) = (Server::with(&traces, Cluster::default()).await, traces[0].root().span.instance.host());
    let count = |status, class, calls| serde_json::json!({ "status": status, "class": class, "calls": calls });
    let [gone, throttled, moved] = [count(404, "4xx", 1000), count(429, "4xx", 400), count(302, "3xx", 200)];
    for query in [String::new(), format!("?label=host={host}")] {
        let page = server.json(&format!("/api/v1/services/cart{query}"), 200).await;
        let statuses = |table: &str, name: &str| {
            page[table]["rows"].as_array().unwrap().iter().find(|row| row["name"] == name).unwrap()["statuses"].clone()
        };
        assert_eq!(statuses("routes", "GET /gone"), serde_json::json!([gone]));
        assert_eq!(statuses("routes", "GET /carts"), serde_json::json!([throttled, moved]));
        assert_eq!(statuses("callers", "web"), serde_json::json!([gone, throttled, moved]));
    }
}
