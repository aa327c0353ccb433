//! The requests that Grafana's data source and Jaeger UI make.

use reqpath_records::Trace;
use serde_json::{Value, json};

use crate::support::{Cluster, NOW_NS, Request, START_NS, Server, traffic};

async fn served() -> (Server, Trace) {
    let traces = traffic(990..1000, |number, usual| Request { fails: number == 9_950, ..usual });
    (Server::with(&traces, Cluster::default()).await, traces[50].clone())
}

#[tokio::test]
async fn names_and_dependencies_are_listed_in_both_generations() {
    let (server, _) = served().await;
    assert_eq!(server.json("/api/services", 200).await["data"], json!(["cart", "web"]));
    assert_eq!(server.json("/api/services/web/operations", 200).await["data"], json!(["GET /", "GET /a"]));
    assert_eq!(server.json("/api/v3/services", 200).await["services"], json!(["cart", "web"]));
    let calls = server.json("/api/v3/operations?service=web&span_kind=client", 200).await;
    assert_eq!(calls["operations"], json!([{ "name": "GET /a", "spanKind": "client" }]));
    let edges = server.json(&format!("/api/dependencies?endTs={}&lookback=3600000", NOW_NS / 1_000_000), 200).await;
    assert_eq!(edges["data"], json!([{ "parent": "web", "child": "cart", "callCount": 100 }]));
    assert_eq!(Server::with(&[], Cluster::default()).await.json("/api/v3/services", 200).await["services"], json!([]));
}

#[tokio::test]
async fn the_old_search_gives_whole_traces() {
    let (server, failed) = served().await;
    let period = format!("start={}&end={}", START_NS / 1000, NOW_NS / 1000);
    let query = r#"service=cart&tags={"error":"true"}&minDuration=1.5ms&maxDuration=&limit=20&lookback=1h"#;
    let found = server.json(&format!("/api/traces?{period}&{query}"), 200).await;
    let [trace] = found["data"].as_array().unwrap().as_slice() else { panic!("{found}") };
    let callee = &trace["spans"][2];
    assert_eq!(
        callee["references"],
        json!([{ "refType": "CHILD_OF", "traceID": failed.id, "spanID": failed.spans[1].span.id }])
    );
    assert_eq!((&callee["startTime"], &callee["duration"]), (&json!(failed.spans[2].start_ns / 1000), &json!(10_000)));
    assert_eq!(trace["processes"][callee["processID"].as_str().unwrap()]["serviceName"], "cart");
    assert!(callee["tags"].as_array().unwrap().contains(&json!({ "key": "error", "type": "bool", "value": true })));

    let short_id = format!("{:x}", failed.id.0);
    assert_eq!(server.json(&format!("/api/traces/{short_id}?start=1&end=2"), 200).await, found);
}

#[tokio::test]
async fn summaries_are_found_under_either_spelling() {
    let (server, failed) = served().await;
    for query in [
        r#"query.serviceName=web&query.startTimeMin=2027-01-05T12:00:00.5Z&query.searchDepth=5&query.attributes={"error":true}"#,
        r#"query.service_name=web&query.start_time_min=2027-01-05T12:00:00Z&query.num_traces=5&query.attributes={"error":"true"}"#,
    ] {
        let summaries = &server.json(&format!("/api/v3/trace-summaries?{query}"), 200).await["summaries"];
        let expected = json!([{
            "traceId": failed.id, "rootServiceName": "web", "rootOperationName": "GET /",
            "minStartTimeUnixNano": "1799150995000000001", "maxEndTimeUnixNano": "1799150995014000001",
            "spanCount": 3, "errorSpanCount": 3, "orphanSpanCount": 0,
            "services": [{ "name": "cart", "spanCount": 1, "errorSpanCount": 1 }, { "name": "web", "spanCount": 2, "errorSpanCount": 2 }],
        }]);
        assert_eq!(summaries, &expected);
    }
}

#[tokio::test]
async fn a_v3_trace_is_otlp_json_that_grafana_can_read() {
    let (server, failed) = served().await;
    let answer = server.json(&format!("/api/v3/traces/{}", failed.id), 200).await;
    let resources = answer["result"]["resourceSpans"].as_array().unwrap();
    let spans: Vec<&Value> =
        resources.iter().flat_map(|resource| resource["scopeSpans"][0]["spans"].as_array().unwrap()).collect();
    let call = spans.iter().find(|span| span["kind"] == 3).unwrap();
    assert_eq!((&call["traceId"], &call["parentSpanId"]), (&json!(failed.id), &json!(failed.root().span.id)));
    assert_eq!((&call["startTimeUnixNano"], &call["status"]["code"]), (&json!("1799150995001000001"), &json!(2)));
    for attribute in spans.iter().flat_map(|span| span["attributes"].as_array().unwrap()) {
        let value = &attribute["value"];
        assert!(value["stringValue"].is_string() || value["intValue"].is_string(), "{attribute}");
    }
}

#[tokio::test]
async fn a_v3_root_has_no_parent_field_and_an_unset_status_is_empty() {
    let answer = served().await.0.json("/api/v3/traces?query.serviceName=web&query.searchDepth=1", 200).await;
    let resources = answer["result"]["resourceSpans"].as_array().unwrap();
    let spans = resources.iter().flat_map(|resource| resource["scopeSpans"][0]["spans"].as_array().unwrap());
    assert_eq!(spans.clone().filter(|span| span.get("parentSpanId").is_none()).count(), 1);
    assert_eq!(spans.map(|span| &span["status"]).collect::<Vec<_>>(), [&json!({}); 3]);
}

#[tokio::test]
async fn each_generation_has_its_own_errors() {
    let (server, _) = served().await;
    assert_eq!(server.json("/api/traces/abc", 404).await["errors"][0]["code"], 404);
    assert_eq!(server.json("/api/v3/traces?query.serviceName=nobody", 404).await["error"]["httpCode"], 404);
    let refusal = server.json(r#"/api/traces?tags={"user":"7"}"#, 400).await;
    assert!(refusal["errors"][0]["msg"].as_str().unwrap().contains("cannot be searched"));
}

#[tokio::test]
async fn v3_warns_of_an_incomplete_trace_and_refuses_what_it_would_ignore() {
    let mut traces = crate::support::traffic(990..991, |_, usual| usual);
    traces[0].reasons.push("agent_silent:cart-host".into());
    let server = Server::with(&traces, Cluster::default()).await;
    let text = async |at: usize| server.json(&format!("/api/v3/traces/{}", traces[at].id), 200).await.to_string();
    let (incomplete, whole) = (text(0).await, text(1).await);
    assert!(incomplete.matches("@jaeger@warnings").count() == 1 && incomplete.contains("This trace is incomplete."));
    assert!(!whole.contains("@jaeger@warnings") && whole.contains("cart-host/cart-1"));
    for parameter in ["query.filter=junk", "query.orderBy=duration", "query.pagination.page_size=2"] {
        server.json(&format!("/api/v3/traces?query.service_name=web&{parameter}"), 400).await;
    }
    for (id, count) in [("cart-host/cart-1", 10), ("other-host/cart-1", 0)] {
        let found = server.json(&format!("/api/traces?tag=service.instance.id:{id}"), 200).await;
        assert_eq!(found["data"].as_array().unwrap().len(), count);
    }
}

#[tokio::test]
async fn the_monitor_tab_gets_rates_errors_and_latencies() {
    let traces = traffic(900..990, |number, usual| Request { fails: number >= 9_600 && number % 5 == 0, ..usual });
    let server = Server::with(&traces, Cluster::default()).await;
    let usual = format!("endTs={}&lookback=60000&step=30000&ratePer=600000", START_NS / 1_000_000 + 990_000);
    let ask = async |route: &str, query: &str| {
        let family = server.json(&format!("/api/metrics/{route}?{usual}&{query}"), 200).await;
        let [series] = family["metrics"].as_array().unwrap().as_slice() else { panic!("{family}") };
        let points = series["metricPoints"].as_array().unwrap().iter();
        let values = Vec::from_iter(points.map(|point| point["gaugeValue"]["doubleValue"].as_f64().unwrap()));
        (family["name"].as_str().unwrap().to_owned(), series["labels"].clone(), values)
    };
    let cart = json!([{ "name": "service_name", "value": "cart" }]);
    assert_eq!(ask("calls", "service=cart").await, ("service_call_rate".into(), cart.clone(), vec![10.0, 10.0]));
    for (end_ms, step_ms) in [(960_500, 10_000), (953_000, 30_000), (977_700, 25_000)] {
        let period = format!("endTs={}&lookback=41000&step={step_ms}", START_NS / 1_000_000 + end_ms);
        let family = server.json(&format!("/api/metrics/calls?{period}&service=cart"), 200).await;
        let points = family["metrics"][0]["metricPoints"].as_array().unwrap();
        let is_true = |point: &Value| (point["gaugeValue"]["doubleValue"].as_f64().unwrap() - 10.0).abs() < 0.1;
        assert!(points.len() > 1 && points.iter().all(is_true), "{family}");
    }
    assert_eq!(
        ask("errors", "service=cart&spanKind=server").await,
        ("service_error_rate".into(), cart, vec![0.0, 0.2])
    );
    let (name, labels, ms) = ask("latencies", "service=web&spanKind=client&groupByOperation=true&quantile=0.95").await;
    assert_eq!(
        (&*name, &labels[1]),
        ("service_operation_latencies", &json!({ "name": "operation", "value": "GET /a" }))
    );
    assert!(ms.len() == 2 && ms.iter().all(|ms| (10.5..13.5).contains(ms)), "{ms:?}");
    for query in
        ["quantile=0.5", "service=web", "service=web&quantile=0.5&lookback=-1", "service=a&quantile=1&filter=a:b"]
    {
        server.json(&format!("/api/metrics/latencies?{query}"), 400).await;
    }
}
