//! The requests that Grafana's Tempo data source and Traces Drilldown make, and what their code needs of the answers.

use prost::Message;
use reqpath_otlp::proto::trace::v1::TracesData;
use serde_json::{Value, json};

use crate::support::{Cluster, Server};
use crate::traceql::{address, server};

const TIMES: [(&str, &str); 2] = [("start", "1799150900"), ("end", "1799151000")];

#[derive(Message)]
pub struct TraceById {
    #[prost(message, optional, tag = 1)]
    pub trace: Option<TracesData>,
    #[prost(int32, tag = 3)]
    pub status: i32,
    #[prost(string, tag = 4)]
    pub message: String,
}

async fn ask(server: &Server, route: &str, parameters: &[(&str, &str)]) -> Value {
    server.json(&address(&format!("/tempo/api/{route}"), &[parameters, &TIMES].concat()), 200).await
}

pub async fn by_id(server: &Server, id: &str) -> TraceById {
    let request = crate::support::http().get(format!("{}/tempo/api/v2/traces/{id}?start=0&end=0", server.url));
    let response = request.header("accept", "application/protobuf").send().await.unwrap().error_for_status().unwrap();
    TraceById::decode(response.bytes().await.unwrap()).unwrap()
}

fn keys(object: &Value) -> String {
    Vec::from_iter(object.as_object().unwrap().keys().cloned().collect::<std::collections::BTreeSet<_>>()).join(" ")
}

fn attribute<'a>(attributes: &'a Value, key: &str) -> &'a Value {
    &attributes.as_array().unwrap().iter().find(|it| it["key"] == key).unwrap_or_else(|| panic!("no {key}"))["value"]
}

#[tokio::test]
async fn the_structure_view_gets_one_set_with_its_numbers_and_no_unknown_field() {
    let server = server(Cluster::default()).await;
    assert_eq!(server.get("/tempo/api/echo").await.status(), 200);
    let roots = "{nestedSetParent<0 && true && status = error}";
    let selected = "status, resource.service.name, name, nestedSetParent, nestedSetLeft, nestedSetRight";
    let query = format!("({roots} &>> {{kind = server}}) || ({roots}) | select({selected})");
    let found = ask(&server, "search", &[("q", &query), ("limit", "200"), ("spss", "20")]).await;
    let (trace, set) = (&found["traces"][0], &found["traces"][0]["spanSets"][0]);
    assert_eq!(
        [keys(&found), keys(trace), keys(set), keys(&set["spans"][0])],
        [
            "metrics traces",
            "durationMs rootServiceName rootTraceName serviceStats spanSets startTimeUnixNano traceID",
            "attributes matched spans",
            "attributes durationNanos name spanID startTimeUnixNano",
        ]
    );
    assert_eq!([found["traces"].as_array().unwrap().len(), trace["spanSets"].as_array().unwrap().len()], [50, 1]);
    assert_eq!([&trace["durationMs"], &trace["serviceStats"]["web"]["errorCount"], &set["matched"]], [54, 2, 2]);
    let callee = ["service.name", "status", "nestedSetParent", "nestedSetLeft", "nestedSetRight"];
    let callee = callee.map(|key| attribute(&set["spans"][1]["attributes"], key).clone());
    let [text, whole] = ["stringValue", "intValue"].map(|kind| move |value: &str| json!({ kind: value }));
    assert_eq!(callee, [text("stock"), text("error"), whole("2"), whole("3"), whole("4")]);
    assert_eq!(found["metrics"], json!({ "completedJobs": 1, "totalJobs": 1 }));
}

#[tokio::test]
async fn a_partial_search_has_jobs_left_and_a_mistake_is_plain_text() {
    let server = server(Cluster { late_agent: true, ..Cluster::default() }).await;
    assert_eq!(ask(&server, "search", &[("q", "{}")]).await["metrics"]["totalJobs"], 2);
    let refusal = server.get(&address("/tempo/api/search", &[("q", "{ nme = \"a\" }")])).await;
    assert_eq!(refusal.status(), 400);
    assert!(refusal.text().await.unwrap().starts_with("`nme` is no field"));
    assert_eq!(server.get("/tempo/api/search?tags=a%3Db").await.status(), 400);
}

#[tokio::test]
async fn tags_and_their_values_are_listed_whatever_has_been_typed() {
    let server = server(Cluster::default()).await;
    let scopes = ask(&server, "v2/search/tags", &[("limit", "5000")]).await["scopes"].clone();
    for (place, scope, tag) in
        [(0, "resource", "service.name"), (1, "span", "http.route"), (2, "intrinsic", "trace:rootName")]
    {
        assert!(scopes[place]["name"] == scope && scopes[place]["tags"].as_array().unwrap().contains(&json!(tag)));
    }
    for (tag, typed, kind, values) in [
        ("resource.service.name", "{resource.service.name=", "string", &["cart", "stock", "web"][..]),
        ("resource.service.name", r#"{status=error && resource.service.name="web"}"#, "string", &["web", "stock"]),
        ("span.http.response.status_code", "{}", "int", &["200", "500"]),
        ("status", "", "keyword", &["unset", "error"]),
        ("span.a%2Fb", "{}", "string", &[]),
    ] {
        let listed = ask(&server, &format!("v2/search/tag/{tag}/values"), &[("q", typed), ("tag", tag)]).await;
        assert_eq!(listed["tagValues"], Value::from_iter(values.iter().map(|it| json!({ "type": kind, "value": it }))));
    }
}

#[tokio::test]
async fn a_trace_has_all_that_is_read_unchecked_and_an_unknown_one_is_empty() {
    let server = server(Cluster::default()).await;
    let id = ask(&server, "search", &[]).await["traces"][0]["traceID"].as_str().unwrap().to_owned();
    let found = by_id(&server, id.trim_start_matches('0')).await;
    let resources = found.trace.unwrap().resource_spans;
    let scopes = resources
        .iter()
        .filter(|it| !it.resource.as_ref().unwrap().attributes.is_empty())
        .flat_map(|it| &it.scope_spans);
    let spans = Vec::from_iter(
        scopes.filter(|it| it.scope.is_some()).flat_map(|it| &it.spans).filter(|it| it.status.is_some()),
    );
    assert_eq!((spans.len(), spans.iter().filter(|it| it.parent_span_id.is_empty()).count(), found.status), (3, 1, 0));
    assert_eq!(server.json(&format!("/tempo/api/traces/{id}"), 200).await["batches"].as_array().unwrap().len(), 2);
    let unknown = by_id(&server, "1").await;
    assert!(unknown.trace == Some(TracesData::default()) && unknown.message.contains("no trace"));
    assert_eq!(server.get("/tempo/api/traces/1").await.status(), 404);
}

#[tokio::test]
async fn metrics_have_the_labels_that_the_panels_look_for() {
    let server = server(Cluster::default()).await;
    let series = async |query: &str, step| {
        ask(&server, "metrics/query_range", &[("q", query), ("step", step), ("exemplars", "5")]).await["series"].clone()
    };
    let errors = series("{nestedSetParent<0 && true && status=error} | rate() with(sample=true)", "10s").await;
    assert_eq!(errors[0]["labels"], json!([{ "key": "__name__", "value": { "stringValue": "rate" } }]));
    assert_eq!(errors[0]["samples"][9], json!({ "timestampMs": "1799151000000", "value": 5.0 }));
    let example = attribute(&errors[0]["exemplars"][0]["labels"], "trace:id")["stringValue"].as_str().unwrap();
    assert!(by_id(&server, example).await.message.is_empty() && errors[0]["exemplars"][0]["value"] == 5.0);

    let slow = series("{nestedSetParent<0 && name != nil} | quantile_over_time(duration, 0.9) by(name)", "50").await;
    assert_eq!(attribute(&slow[0]["labels"], "p"), &json!({ "doubleValue": 0.9 }));
    assert!((slow[0]["samples"][0]["value"].as_f64().unwrap() / 0.014 - 1.0).abs() < 0.04);
    let buckets = series("{nestedSetParent<0} | histogram_over_time(duration)", "1m40s").await;
    assert_eq!(attribute(&buckets[1]["labels"], "__bucket"), &json!({ "doubleValue": 0.067108864 }));

    let compared = series("{kind=server} | compare({status = error}, 10)", "100s").await;
    let count = |side: &str, service: &str| {
        let labels = [("__meta_type", side), ("resource.service.name", service)];
        let labels =
            Value::from_iter(labels.map(|(key, value)| json!({ "key": key, "value": { "stringValue": value } })));
        compared.as_array().unwrap().iter().find(|it| it["labels"] == labels).unwrap()["samples"][0]["value"].clone()
    };
    assert_eq!(
        [count("selection", "stock"), count("selection_total", "nil"), count("baseline", "cart")],
        [50.0, 100.0, 950.0]
    );

    let whole = ask(&server, "metrics/query", &[("q", "{} | count_over_time() with(sample=0.5)")]).await;
    assert!(whole["series"][0]["value"].is_f64() && whole["message"] == "estimated from one trace in 2");
}
