//! What the node says of itself: OpenAPI, metrics and the UI's files.

use serde_json::Value;

use crate::support::{Cluster, Request, Server, traffic};

const DESCRIPTION: &str = "http://node/openapi.json";

/// So that a field which the description lacks is a fault too.
fn close_objects(schema: &mut Value) {
    if schema.get("properties").is_some() {
        schema["additionalProperties"] = false.into();
    }
    schema.as_object_mut().into_iter().flat_map(|fields| fields.values_mut()).for_each(close_objects);
}

#[tokio::test]
async fn every_described_route_answers_as_described() {
    let traces = traffic(600..1000, |number, usual| Request { fails: number > 9000, callee_ms: number / 100, ..usual });
    let server = Server::with(&traces, Cluster::default()).await;
    let mut description = server.json("/api/v1/openapi.json", 200).await;
    close_objects(&mut description);
    let (mut compiler, mut schemas) = (boon::Compiler::new(), boon::Schemas::new());
    compiler.add_resource(DESCRIPTION, description.clone()).unwrap();

    let last = traces.last().unwrap();
    let runner_up = last.spans[1].inference.as_ref().unwrap().runners_up[0].parent;
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.len() >= 13);
    for (path, item) in paths {
        let address = path.replace("{span}", &runner_up.to_string()).replace("{id}", &last.id.to_string());
        let address = address.replace("{service}", "web");
        let required = if path.ends_with("/route") { "method=GET%20/" } else { "" };
        assert!(server.json(&format!("{address}?colour=red&{required}"), 400).await["error"].is_string(), "{path}");
        let response = server.get(&format!("{address}?{required}")).await;
        assert_eq!(response.status(), 200, "{path}");
        let media_type = response.headers()["content-type"].to_str().unwrap();
        for (status, described) in item["get"]["responses"].as_object().unwrap() {
            assert!(described["description"].is_string(), "OpenAPI requires a description of {path}'s {status}");
        }
        let described = &item["get"]["responses"]["200"];
        assert!(described["content"].get(media_type).is_some(), "{path} gives {media_type}");
        for (header, about) in described["headers"].as_object().into_iter().flatten() {
            let is_optional = about["description"].as_str().is_some_and(|text| text.starts_with("Only"));
            assert!(is_optional || response.headers().contains_key(header), "{path} lacks {header}");
        }
        if media_type == "application/json" {
            let pointer = format!(
                "{DESCRIPTION}#/paths/{}/get/responses/200/content/application~1json/schema",
                path.replace('/', "~1")
            );
            let schema = compiler.compile(&pointer, &mut schemas).unwrap();
            let body: Value = response.json().await.unwrap();
            schemas.validate(&body, schema).unwrap_or_else(|fault| panic!("{path}: {fault:#}"));
        }
    }
}

#[tokio::test]
async fn a_wrong_address_gets_a_plain_error() {
    let server = Server::with(&[], Cluster::default()).await;
    assert_eq!(server.json("/api/v1/traces/a64f", 400).await["error"], r#""a64f" is not an id of 32 hex digits"#);
    assert!(server.json("/api/v1/trace/a64f", 404).await["error"].as_str().unwrap().contains("openapi.json"));
    assert!(server.json("/api/v1/export?order=slowest", 400).await["error"].is_string());
}

#[tokio::test]
async fn metrics_name_the_inaccurate_instance_and_escape_its_name() {
    let server = Server::with(&[], Cluster { late_agent: true, ..Cluster::default() }).await;
    let page = server.get("/metrics").await.text().await.unwrap();
    for series in [
        r#"reqpath_instance_expected_accuracy_ratio{host="web-host",process="a \"quoted\"\nname",service="web"} 0.75"#,
        r#"reqpath_agents{state="late"} 1"#,
        r#"reqpath_agents{state="silent"} 0"#,
        "reqpath_retries_total 3",
    ] {
        assert!(page.contains(series), "no {series} in {page}");
    }
}

#[tokio::test]
async fn the_alert_rules_use_only_metrics_that_exist() {
    let page = Server::with(&[], Cluster::default()).await.get("/metrics").await.text().await.unwrap();
    let rules = include_str!("../../../../../deploy/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    let metrics: Vec<_> = words.filter(|word| word.starts_with("reqpath_")).collect();
    assert!(metrics.len() >= 10);
    for metric in metrics {
        assert!(page.contains(&format!("# TYPE {metric} ")), "{metric}");
    }
}

#[tokio::test]
async fn a_node_that_cannot_reach_its_cluster_still_has_metrics() {
    let server = Server::with(&[], Cluster { out_of_reach: true, ..Cluster::default() }).await;
    let page = server.get("/metrics").await.text().await.unwrap();
    assert!(page.contains("reqpath_cluster_reachable 0") && !page.contains("reqpath_lag_seconds"), "{page}");
    assert_eq!(server.json("/api/v1/status", 503).await["error"], "no leader");
}

#[tokio::test]
async fn the_ui_is_served_under_a_policy_that_forbids_inline_script() {
    let server = Server::with(&[], Cluster::default()).await;
    let page = server.get("/").await;
    assert!(page.headers()["content-security-policy"].to_str().unwrap().starts_with("default-src 'self';"));
    assert!(page.text().await.unwrap().contains("js/main.js"));
    assert_eq!(server.get("/js/main.js").await.headers()["content-type"], "text/javascript; charset=utf-8");
}
