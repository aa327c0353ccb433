//! The routes of the query language. The store's tests hold its answers against a plain evaluation.

use reqpath_api::v1::Question;
use reqpath_records::PlacedSpan;
use serde_json::{Value, json};

use crate::support::{Cluster, Request, START_NS, Server, client, traffic};

/// A hundred seconds, in the last ten of which each other request fails in `stock`.
pub async fn server(cluster: Cluster) -> Server {
    let change = |number, usual| match number >= 9900 && number % 2 == 0 {
        true => Request { fails: true, callee: "stock", callee_ms: 50, ..usual },
        false => usual,
    };
    Server::with(&traffic(900..1000, change), cluster).await
}

pub fn address(route: &str, parameters: &[(&str, &str)]) -> String {
    format!("{route}?{}", serde_html_form::to_string(parameters).unwrap())
}

async fn ask(server: &Server, query: &str, status: u16) -> Value {
    let times = [("since", "1799150900"), ("until", "1799151000"), ("step", "10s")];
    server.json(&address("/api/v1/query", &[&[("q", query)], &times[..]].concat()), status).await
}

#[tokio::test]
async fn steps_of_whole_seconds_begin_on_whole_seconds() {
    let server = Server::with(&traffic(0..1000, |_, usual| usual), Cluster::default()).await;
    let start_ms = START_NS / 1_000_000;
    for (times, since_ms, step_ms, spans) in [
        (format!("since={}&until={}", start_ms + 400_250, start_ms + 999_750), 400_000, 10_000, 18_000),
        (format!("since={}&step=1500ms", start_ms + 400_250), 400_250, 1_500, 17_991),
    ] {
        let answer = server.json(&format!("/api/v1/query?q=%7B%7D|rate()&{times}"), 200).await;
        let given = [&answer["period"]["since_ms"], &answer["metric"]["step_ms"], &answer["metric"]["spans"]];
        assert_eq!(given, [start_ms + since_ms, step_ms, spans], "{times}");
    }
}

#[tokio::test]
async fn a_search_gives_the_spans_that_matched_and_how_sure_their_links_are() {
    let server = server(Cluster::default()).await;
    let query =
        r#"{ .service.name = "web" } > { span.http.response.status_code >= 500 && kind = server } | select(.host)"#;
    let answer = ask(&server, query, 200).await;
    assert_eq!((answer["traces"].as_array().unwrap().len(), &answer["unsure_share"]), (20, &json!(1.0)));
    let set = &answer["traces"][0]["sets"][0];
    assert_eq!((&set["matched"], &set["spans"][0]["place"]["service"]), (&json!(1), &json!("stock")));
    assert_eq!(set["spans"][0]["attributes"][2], json!({ "name": "resource.host.name", "value": "stock-host" }));
    assert_eq!(ask(&server, "{ status = error }", 200).await["unsure_share"], Value::Null);

    let (client, mut question) = (client(&[&server.url]), Question { q: Some(query.into()), ..Question::default() });
    let mut found = 0;
    while found == 0 || question.after.is_some() {
        let page = client.query(&question).await.unwrap();
        (found, question.after) = (found + page.traces.len(), page.next);
    }
    assert_eq!(found, 50);
    let narrowed = server.json(&address("/api/v1/traces", &[("query", query), ("entry_service", "web")]), 200).await;
    let exported = server.get(&address("/api/v1/export", &[("query", query)])).await.text().await.unwrap();
    assert_eq!([narrowed["traces"].as_array().unwrap().len(), exported.lines().count()], [50, 50]);
}

#[tokio::test]
async fn a_metric_gives_series_with_examples_and_says_what_it_lacks() {
    let server = server(Cluster { late_agent: true, ..Cluster::default() }).await;
    let answer = ask(&server, r#"{ name = "GET /a" && kind = server } | rate() by (.service.name)"#, 200).await;
    let (metric, stock) = (&answer["metric"], &answer["metric"]["series"][1]);
    assert_eq!(
        [&metric["unit"], &metric["spans"], &metric["sampled_one_in"]],
        [&json!("spans_per_second"), &json!(1000), &json!(1)]
    );
    assert_eq!(stock["labels"], json!([{ "name": ".service.name", "value": "stock" }]));
    assert_eq!([&stock["values"][8], &stock["values"][9], &stock["overall"]], [0.0, 5.0, 0.5]);
    let example =
        server.json(&format!("/api/v1/traces/{}", stock["examples"][0]["trace_id"].as_str().unwrap()), 200).await;
    assert_eq!(example["spans"][2]["service"], "stock");
    assert!(answer["coverage"]["partial_because"][0].as_str().unwrap().contains("late"));

    let slowest =
        ask(&server, "{ nestedSetParent < 0 } | quantile_over_time(duration, 0.99) with(sample=0.5)", 200).await;
    assert_eq!([&slowest["metric"]["sampled_one_in"], &slowest["metric"]["unit"]], [&json!(2), &json!("seconds")]);
}

#[tokio::test]
async fn mistakes_and_warnings_are_placed_by_character() {
    let server = server(Cluster::default()).await;
    let refusal = ask(&server, r#"{ name = "é" && duraton > 1s }"#, 400).await;
    assert_eq!([&refusal["mistake"]["start"], &refusal["mistake"]["end"]], [16, 23]);
    assert!(refusal["error"].as_str().unwrap().ends_with(" ^^^^^^^"));
    assert_eq!(ask(&server, "{ span.nothing = 1 }", 200).await["warnings"][0]["end"], 14);
    for wrong in
        [[("q", "{} | rate()"), ("step", "1ms")], [("q", "{} | rate()"), ("step", "0s")], [("q", "{}"), ("limit", "0")]]
    {
        assert_eq!(server.json(&address("/api/v1/query", &wrong), 400).await["mistake"], Value::Null);
    }
    server.json(&address("/api/v1/traces", &[("query", "{} | rate()")]), 400).await;
}

#[tokio::test]
async fn fields_and_values_are_listed_as_a_query_writes_them() {
    let server = server(Cluster::default()).await;
    let fields = server.json("/api/v1/query/fields", 200).await;
    assert!(fields.as_array().unwrap().contains(&json!({ "name": "span.http.route", "type": "string" })));
    for (field, values) in [
        ("resource.service.name", json!(["\"cart\"", "\"stock\"", "\"web\""])),
        ("span.http.response.status_code", json!(["200", "500"])),
        ("kind", json!(["server", "client"])),
    ] {
        assert_eq!(server.json(&address("/api/v1/query/values", &[("field", field)]), 200).await, values);
    }
}

#[tokio::test]
async fn a_search_for_one_span_reaches_past_any_number_of_traces_that_lack_it() {
    let mut traces = traffic(600..1000, |_, usual| usual);
    traces[0].spans[2].span.error = Some(true);
    // Each of the others has an error too, in another span, and they have more spans than one search may read.
    let padding = Vec::from_iter((0..260).map(|_| PlacedSpan { parent: Some(0), ..traces[1].spans[1].clone() }));
    for trace in &mut traces[1..] {
        trace.spans[1].span.error = Some(true);
        let times = (trace.spans[1].start_ns, trace.spans[1].end_ns);
        trace.spans.extend(padding.iter().map(|it| PlacedSpan { start_ns: times.0, end_ns: times.1, ..it.clone() }));
    }
    let server = Server::with(&traces, Cluster::default()).await;
    let found = server.json("/api/v1/traces?service=cart&side=served&failed=true", 200).await;
    assert_eq!((&found["traces"][0]["id"], &found["coverage"]["partial_because"]), (&json!(traces[0].id), &json!([])));
}
