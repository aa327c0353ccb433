//! The counters as text: OpenMetrics if there are exemplars to give, and otherwise Prometheus's older format.

use std::fmt::{Display, Write};

use reqpath_api::v1::IncidentView;

use super::counters::{BOUNDS, Counters, FIRST_BOUND_LOG2_US, Histogram, Key};
use super::exemplars::{Exemplar, Exemplars, Slot};
use crate::service_labels::{Labels, for_prometheus};

struct Page<'a> {
    text: String,
    exemplars: Option<&'a Exemplars>,
}

fn escaped(value: &str) -> String {
    value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n")
}

fn operation_labels((service, name, is_call): &Key) -> String {
    let (service, name, kind) = (escaped(service), escaped(name), if *is_call { "CLIENT" } else { "SERVER" });
    format!(r#"service="{service}",span_name="{name}",span_kind="SPAN_KIND_{kind}""#)
}

fn edge_labels((client, server, is_virtual): &Key) -> String {
    let (client, server, kind) = (escaped(client), escaped(server), if *is_virtual { "virtual_node" } else { "" });
    format!(r#"client="{client}",server="{server}",connection_type="{kind}""#)
}

fn service_labels(service: &str, labels: &Labels) -> String {
    let more = for_prometheus(labels).into_iter().map(|(key, value)| format!(r#",{key}="{}""#, escaped(&value)));
    format!(r#"service="{}"{}"#, escaped(service), String::from_iter(more))
}

pub(super) fn write(
    counters: &Counters,
    incidents: &[IncidentView],
    exemplars: Option<&Exemplars>,
    uncounted: u64,
) -> String {
    let mut page = Page { text: String::new(), exemplars };
    let operations = Vec::from_iter(counters.operations.iter().map(|(key, it)| (key, operation_labels(key), it)));
    let edges = Vec::from_iter(counters.edges.iter().map(|(key, it)| (key, edge_labels(key), it)));

    let name = page.family("traces_spanmetrics_calls_total", "counter", "Spans in final traces");
    for (key, labels, series) in &operations {
        // Both are there from the start, or `increase` would miss the first failures.
        for (failed, status, count) in [(false, "UNSET", series.count - series.failed), (true, "ERROR", series.failed)]
        {
            let sample = format_args!(r#"{name}{{{labels},status_code="STATUS_CODE_{status}"}} {count}"#);
            page.sample(sample, Some((key, Slot::Calls { failed })));
        }
    }
    let name = page.family("traces_spanmetrics_latency", "histogram", "How long those took that ended, in seconds");
    operations.iter().for_each(|(key, labels, series)| page.histogram(name, labels, series.durations(), Some(key)));

    let name = page.family("traces_service_graph_request_total", "counter", "Calls from a client to a server");
    edges.iter().for_each(|(_, labels, it)| page.sample(format_args!("{name}{{{labels}}} {}", it.count), None));
    let name = page.family("traces_service_graph_request_failed_total", "counter", "Those of them that failed");
    for (key, labels, series) in &edges {
        page.sample(format_args!("{name}{{{labels}}} {}", series.failed), Some((key, Slot::Failures)));
    }
    let help = "How long the server took to answer, as its client saw it";
    let name = page.family("traces_service_graph_request_client_seconds", "histogram", help);
    edges.iter().for_each(|(_, labels, series)| page.histogram(name, labels, series.durations(), None));
    let help = "The same as the server saw it, or as its client did if it has no agent";
    let name = page.family("traces_service_graph_request_server_seconds", "histogram", help);
    edges.iter().for_each(|(_, labels, series)| page.histogram(name, labels, series.served(), None));

    let name = page.family("reqpath_service_labels", "gauge", "The labels that a service's instances share");
    for (service, labels) in &counters.labels {
        page.sample(format_args!("{name}{{{}}} 1", service_labels(service, labels)), None);
    }
    let name = page.family("reqpath_incident", "gauge", "An incident that goes on, with its culprit's labels");
    for IncidentView { id, service, labels, severity, .. } in incidents {
        let (labels, severity) = (service_labels(service, labels), severity.as_deref().unwrap_or_default());
        page.sample(format_args!(r#"{name}{{{labels},incident="{id}",severity="{severity}"}} 1"#), None);
    }

    let name = page.family("reqpath_commits_uncounted", "gauge", "Commits of traces that these counters still lack");
    page.sample(format_args!("{name} {uncounted}"), None);
    page.text + if exemplars.is_some() { "# EOF\n" } else { "" }
}

impl Page<'_> {
    fn family(&mut self, name: &'static str, kind: &str, help: &str) -> &'static str {
        let family = if self.exemplars.is_some() { name.trim_end_matches("_total") } else { name };
        _ = writeln!(self.text, "# HELP {family} {help}\n# TYPE {family} {kind}");
        name
    }

    fn sample(&mut self, sample: impl Display, slot: Option<(&Key, Slot)>) {
        _ = match self.exemplars.zip(slot).and_then(|(exemplars, (key, slot))| exemplars.get(key, slot)) {
            Some(Exemplar { trace, value, time_ns }) => {
                writeln!(self.text, r#"{sample} # {{trace_id="{trace}"}} {value} {:.3}"#, time_ns as f64 / 1e9)
            }
            None => writeln!(self.text, "{sample}"),
        };
    }

    fn histogram(&mut self, name: &str, labels: &str, histogram: Histogram, key: Option<&Key>) {
        let mut count = 0;
        for (bucket, more) in histogram.buckets.iter().enumerate() {
            count += more;
            let seconds = (1_u64 << (FIRST_BOUND_LOG2_US + bucket)) as f64 / 1e6;
            let bound: &dyn Display = if bucket < BOUNDS { &seconds } else { &"+Inf" };
            let slot = key.map(|key| (key, Slot::Latency { bucket }));
            self.sample(format_args!(r#"{name}_bucket{{{labels},le="{bound}"}} {count}"#), slot);
        }
        self.sample(format_args!("{name}_sum{{{labels}}} {}", histogram.sum_us as f64 / 1e6), None);
        self.sample(format_args!("{name}_count{{{labels}}} {count}"), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stays_inside_its_label() {
        let key = ("a\"} 1\nb".into(), "\\".into(), true);
        let text =
            write(&Counters { operations: [(key, Default::default())].into(), ..Counters::default() }, &[], None, 0);
        let line = r#"calls_total{service="a\"} 1\nb",span_name="\\",span_kind="SPAN_KIND_CLIENT",status_code="STATUS_CODE_ERROR"} 0"#;
        assert!(text.contains(line), "{text}");
    }
}
