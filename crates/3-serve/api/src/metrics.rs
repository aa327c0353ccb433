//! `/metrics`, for Prometheus. Every node reports the whole cluster's figures, and its own.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus::proto::{Bucket, Histogram, LabelPair, Metric, MetricFamily, MetricType};
use prometheus::{CounterVec, GaugeVec, HistogramOpts, HistogramVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use reqpath_records::reports::{ClockReport, InstanceReport};
use reqpath_records::status::{AgentState, Ledger, NodeState, Status};
use reqpath_records::{Name, Served, ServedByService};
use tokio::time::Instant;

use crate::MeasureKind::{self, Counter as Total, Gauge as Level};
use crate::problem::Problem;
use crate::sources::{Shared, Sources, in_time};
use crate::v1::ProcessUse;

/// How many of the least accurate instances get a series of their own.
const NAMED_INSTANCES_MAX: usize = 100;

pub(crate) struct RequestTimes(HistogramVec);

impl Default for RequestTimes {
    fn default() -> Self {
        let buckets = vec![0.005, 0.02, 0.05, 0.2, 0.5, 1.0, 5.0];
        let options = HistogramOpts::new("api_request_seconds", "How long this node took to answer").buckets(buckets);
        RequestTimes(HistogramVec::new(options, &["route", "code"]).expect("the names are valid"))
    }
}

pub(crate) fn routes() -> Router<Arc<Sources>> {
    Router::new().route("/metrics", get(scrape))
}

pub(crate) async fn time_request(State(sources): Shared, route: MatchedPath, request: Request, next: Next) -> Response {
    let began = Instant::now();
    let response = next.run(request).await;
    let times = sources.request_times.0.with_label_values(&[route.as_str(), response.status().as_str()]);
    times.observe(began.elapsed().as_secs_f64());
    response
}

async fn scrape(State(sources): Shared) -> Result<Response, Problem> {
    let health = sources.health()?;
    let (status, instances, clocks) =
        tokio::join!(in_time(health.status()), in_time(health.instances()), in_time(health.clocks()));
    let mut page = Page(Registry::new_custom(Some("reqpath".into()), None).expect("the prefix is valid"));
    // Hosts whose host states are out of reach have no reports either, and have a series of their own.
    let has_reports = instances.is_ok() && clocks.is_ok();
    let reached = status.as_ref().is_ok_and(|status| has_reports || !status.unaccounted_hosts.is_empty());
    page.one(Level, "cluster_reachable", "Whether this node could gather the cluster's figures", f64::from(reached));
    if let Ok(status) = &status {
        let inherited = health.inherited_ledger()?;
        page.status(status, &inherited);
        sources.last_counts.lock().complete(status).into_iter().for_each(|ledger| page.ledger(ledger, &inherited));
    }
    instances.into_iter().for_each(|instances| page.instances(instances));
    clocks.iter().for_each(|clocks| page.clocks(clocks));
    page.process(ProcessUse::now());
    for measure in health.measures() {
        page.one(measure.kind, measure.name, measure.help, measure.value);
    }
    page.0.register(Box::new(sources.request_times.0.clone())).expect("the name is used once");
    let durations = page.served(&health.served());
    let families = Vec::from_iter(page.0.gather().into_iter().chain(durations));
    let text = TextEncoder::new().encode_to_string(&families).expect("a string takes any text");
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], text).into_response())
}

fn durations((service, served): (&Name, &Served)) -> Metric {
    let (mut label, mut histogram, mut metric) = (LabelPair::default(), Histogram::default(), Metric::default());
    let bucket = |(index, bound_ms): (usize, i64)| {
        let mut bucket = Bucket::default();
        bucket.set_upper_bound(bound_ms as f64 / 1e3);
        bucket.set_cumulative_count(served.by_duration[..=index].iter().sum());
        bucket
    };
    label.set_name("service".into());
    label.set_value(service.to_string());
    histogram.set_sample_count(served.requests());
    histogram.set_sample_sum(served.duration_us as f64 / 1e6);
    histogram.set_bucket(Served::BOUNDS_MS.into_iter().enumerate().map(bucket).collect());
    metric.set_label(vec![label]);
    metric.set_histogram(histogram);
    metric
}

struct Page(Registry);

impl Page {
    fn many<const N: usize>(
        &mut self,
        kind: MeasureKind,
        (name, help): (&str, &str),
        labels: [&str; N],
        series: impl IntoIterator<Item = ([impl AsRef<str> + Debug; N], f64)>,
    ) {
        let series = series.into_iter();
        let registered = match kind {
            Total => CounterVec::new(Opts::new(format!("{name}_total"), help), &labels).and_then(|family| {
                series.for_each(|(labels, value)| family.with_label_values(&labels).inc_by(value));
                self.0.register(Box::new(family))
            }),
            Level => GaugeVec::new(Opts::new(name, help), &labels).and_then(|family| {
                series.for_each(|(labels, value)| family.with_label_values(&labels).set(value));
                self.0.register(Box::new(family))
            }),
        };
        if let Err(error) = registered {
            tracing::warn!(name, %error, "a metric is left out");
        }
    }

    fn one(&mut self, kind: MeasureKind, name: &str, help: &str, value: f64) {
        self.many(kind, (name, help), [], [([""; 0], value)]);
    }

    /// Every state has a series, so that a rule sees a zero and not a gap.
    fn by_state<S: PartialEq + Debug>(&mut self, name: &str, help: &str, states: &[S], found: Vec<S>) {
        let series = states.iter().map(|state| {
            let label = format!("{state:?}").to_lowercase();
            ([label], found.iter().filter(|found| *found == state).count() as f64)
        });
        self.many(Level, (name, help), ["state"], series);
    }

    fn by_reason(&mut self, name: &str, help: &str, counts: &BTreeMap<Name, u64>) {
        let series = counts.iter().map(|(reason, &count)| ([reason.as_str()], count as f64));
        self.many(Total, (name, help), ["reason"], series);
    }

    /// Returns the histogram of durations, since a registry takes only those that it counts itself.
    fn served(&mut self, ServedByService(services): &ServedByService) -> Option<MetricFamily> {
        let series = |count: fn(&Served) -> u64| services.iter().map(move |it| ([it.0.as_str()], count(it.1) as f64));
        let help = "Requests that were answered on this node's hosts, counted before linking";
        self.many(Total, ("service_requests", help), ["service"], series(Served::requests));
        self.many(Total, ("service_failures", "Those of them that failed"), ["service"], series(|it| it.failed));
        let mut family = MetricFamily::default();
        family.set_name("reqpath_service_request_seconds".into());
        family.set_help("How long they took".into());
        family.set_field_type(MetricType::HISTOGRAM);
        family.set_metric(services.iter().map(durations).collect());
        (!services.is_empty()).then_some(family)
    }

    fn status(&mut self, status: &Status, inherited: &Ledger) {
        let node_states = [NodeState::Working, NodeState::Draining, NodeState::Benched, NodeState::Down];
        self.by_state(
            "nodes",
            "Nodes of the cluster",
            &node_states,
            status.nodes.iter().map(|node| node.state).collect(),
        );
        let agent_states = [AgentState::Prompt, AgentState::Late, AgentState::Silent, AgentState::Stopped];
        let (gone, agents): (Vec<_>, Vec<_>) = status.agents.iter().partition(|agent| agent.has_gone(status.now_ns));
        self.by_state("agents", "Agents", &agent_states, agents.iter().map(|agent| agent.state).collect());
        self.one(Level, "agents_gone", "Agents that have been silent for over an hour", gone.len() as f64);
        self.one(Level, "lag_seconds", "How far linking is behind the agents", status.lag_ms as f64 / 1e3);
        let help = "The age of the oldest stored batch that should be in traces by now";
        self.one(Level, "backlog_seconds", help, status.backlog_ms as f64 / 1e3);
        if let Some(lag_ms) = status.watch_lag_ms {
            let help = "The age of the oldest second that the watch for incidents has yet to judge";
            self.one(Level, "watch_lag_seconds", help, lag_ms as f64 / 1e3);
        }
        let storage = &status.storage;
        for (name, help, value) in [
            ("blobs", "Stored files", storage.blobs),
            ("blobs_short_of_copies", "Files with fewer copies than they should have", storage.blobs_short_of_copies),
            ("blobs_unreachable", "Files with no copy on a live node", storage.blobs_unreachable),
            ("stored_bytes", "The size of one copy of all files", storage.bytes),
            ("trace_bytes", "The size of one copy of the final traces", storage.trace_bytes),
        ] {
            self.one(Level, name, help, value as f64);
        }
        let is_failing = f64::from(storage.store_fault.is_some());
        self.one(
            Level,
            "store_failing",
            "Whether the disks or the S3-compatible store fail this node's blobs",
            is_failing,
        );
        let unaccounted = status.unaccounted_hosts.len() as f64;
        self.one(Level, "hosts_unaccounted", "Hosts whose counts are out of reach", unaccounted);
        let expired = status.ledger.clone().since(inherited).expired;
        self.one(Total, "spans_expired", "Spans that retention removed", expired as f64);
        self.one(Level, "spans_in_traces", "Spans in stored final traces", status.ledger.in_traces as f64);
    }

    fn ledger(&mut self, ledger: Ledger, inherited: &Ledger) {
        let (adds_up, ledger) = (ledger.adds_up(), ledger.since(inherited));
        for (kind, name, help, spans) in [
            (Total, "spans_captured", "Spans that agents captured", ledger.captured),
            (Total, "spans_stored", "Spans that the cluster made durable", ledger.stored),
            (Total, "spans_dropped", "Spans that agents dropped", ledger.dropped),
            (Total, "spans_refused", "Spans that the cluster refused", ledger.refused),
            (Level, "spans_in_flight", "Spans that agents still hold", ledger.in_flight),
            (Level, "spans_pending", "Stored spans that are not yet in a final trace", ledger.pending),
        ] {
            self.one(kind, name, help, spans as f64);
        }
        self.one(Level, "ledger_adds_up", "Whether every captured span is accounted for", f64::from(adds_up));
        self.by_reason("spans_dropped_by_reason", "Spans that agents dropped", &ledger.dropped_by_reason);
        self.by_reason("spans_refused_by_reason", "Spans that the cluster refused", &ledger.refused_by_reason);
        self.by_reason("unseen", "Losses that never became spans, each in its own unit", &ledger.unseen);
    }

    fn instances(&mut self, mut reports: Vec<InstanceReport>) {
        self.one(Level, "instances", "Processes whose calls are being linked", reports.len() as f64);
        let failures: u64 = reports.iter().map(|report| report.matcher_failures).sum();
        self.one(Level, "matcher_failures", "Times that their matchers broke, leaving spans unlinked", failures as f64);
        reports.retain(|report| report.below_floor);
        self.one(Level, "instances_below_floor", "Those that may have under 90% of links right", reports.len() as f64);
        let accuracy = |report: &InstanceReport| f64::from(report.expected_accuracy.unwrap_or(0.0));
        reports.sort_by(|a, b| accuracy(a).total_cmp(&accuracy(b)));
        let series = reports.iter().take(NAMED_INSTANCES_MAX).map(|report| {
            let instance = report.instance;
            ([instance.host(), instance.service(), instance.name()].map(Name::as_str), accuracy(report))
        });
        let metric = ("instance_expected_accuracy_ratio", "The share of links expected to be right, where under 93%");
        // Prometheus keeps the label `instance` for the scraped node.
        self.many(Level, metric, ["host", "service", "process"], series);
    }

    fn clocks(&mut self, clocks: &[ClockReport]) {
        let far_off = clocks.iter().filter(|clock| clock.far_off).count();
        self.one(Level, "clocks_far_off", "Hosts whose clock is far from cluster time", far_off as f64);
    }

    fn process(&mut self, used: ProcessUse) {
        self.one(Total, "process_cpu_seconds", "CPU time that this node has used", used.cpu_seconds);
        self.one(Level, "process_resident_memory_bytes", "Memory that this node holds", used.resident_bytes as f64);
    }
}
