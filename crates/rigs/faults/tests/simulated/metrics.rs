//! `/metrics/services` against the export, and the nodes' own metrics, while nodes fail.

use std::collections::BTreeMap;

use anyhow::{Context, anyhow, ensure};
use reqpath_alerting::service_metrics;
use reqpath_faults::simulated::{Rig, SECOND, Scenario, Server, eventually};
use reqpath_records::Kind;
use tokio::time::sleep;

use crate::survive_with;

/// A family's series that are not zero, by their labels.
fn series(page: &str, family: &str) -> BTreeMap<String, usize> {
    let samples = page.lines().filter_map(|line| line.strip_prefix(family)?.strip_prefix('{')?.rsplit_once("} "));
    samples.map(|(labels, count)| (labels.to_owned(), count.parse().unwrap())).filter(|it| it.1 > 0).collect()
}

fn tally(labels: impl Iterator<Item = String>) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    labels.for_each(|labels| *counts.entry(labels).or_default() += 1);
    counts
}

#[test]
fn the_metrics_agree_with_the_export_under_drawn_faults() {
    for seed in 300..308 {
        let Scenario { nodes, injected_faults, .. } = Scenario::drawn(seed);
        let mut page = String::new();
        let script = async |rig: &Rig| {
            eventually("the end of shipping", 300 * SECOND, async || rig.fleet.check_finished()).await?;
            sleep(40 * SECOND).await;
            let scrape = async || {
                let page = service_metrics(&rig.cluster.leader().and_then(|it| it.catalog()).context("no leader")?);
                let page = page.map_err(|problem| anyhow!(problem.error))?;
                ensure!(page.contains("reqpath_commits_uncounted 0"), "commits are uncounted");
                Ok(page)
            };
            page = eventually("the last count", 30 * SECOND, scrape).await?;
            Ok(())
        };
        let traces = survive_with(&Scenario { nodes, injected_faults, oversees: true, ..Scenario::calm(seed) }, script)
            .1
            .traces();

        let spans = traces.iter().flat_map(|trace| &trace.spans).map(|placed| &placed.span);
        let operations = spans.map(|span| {
            let (service, name) = (span.instance.service(), span.method);
            let kind = if span.kind == Kind::Client { "CLIENT" } else { "SERVER" };
            let status = if span.failed() { "ERROR" } else { "UNSET" };
            format!(r#"service="{service}",span_name="{name}",span_kind="SPAN_KIND_{kind}",status_code="STATUS_CODE_{status}""#)
        });
        assert_eq!(series(&page, "traces_spanmetrics_calls_total"), tally(operations), "seed {seed}");

        let pairs = traces.iter().flat_map(|trace| {
            trace.spans.iter().filter_map(|placed| Some((&trace.spans[placed.parent? as usize].span, placed)))
        });
        let edges = pairs.filter(|(call, served)| call.kind == Kind::Client && served.end_ns.is_some());
        let edges = edges.map(|(call, served)| {
            let [client, server] = [call, &served.span].map(|span| span.instance.service());
            format!(r#"client="{client}",server="{server}",connection_type="""#)
        });
        let (edges, mut timed) = (tally(edges), series(&page, "traces_service_graph_request_server_seconds_count"));
        // The others have their clients' times.
        timed.retain(|labels, _| edges.contains_key(labels));
        assert!(timed == edges && edges.len() > 5, "seed {seed}: {timed:#?} for {edges:#?}");
    }
}

#[test]
fn failed_checkpoints_and_unreadable_batches_are_counted() {
    survive_with(&crate::lasting(60 * SECOND, 310), async |rig| {
        let servers = &rig.cluster.servers;
        let most = |name| servers.iter().filter_map(|server| server.measure(name)).fold(0.0, f64::max);
        sleep(crate::WARM).await;
        ensure!(most("checkpoints_failed") == 0.0 && most("ingest_log_reads_failed") == 0.0);
        ensure!(most("checkpoint_age_seconds") < 5.0 && most("checkpoint_bytes") > 0.0);
        servers.iter().for_each(|server| server.fail_blobs(true));
        sleep(12 * SECOND).await;
        ensure!(most("checkpoints_failed") > 1.0 && most("checkpoint_age_seconds") > 10.0);
        // Its hosts' next owners have none of their blobs in memory.
        servers.iter().for_each(Server::kill);
        servers.iter().for_each(Server::release);
        sleep(12 * SECOND).await;
        ensure!(most("ingest_log_reads_failed") > 0.0);
        servers.iter().for_each(|server| server.fail_blobs(false));
        Ok(())
    });
}
