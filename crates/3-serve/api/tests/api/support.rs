use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use reqpath_api::{Client, Health, Measure, MeasureKind, SdkSpans};
use reqpath_records::reports::{ClockReport, GapQuantiles, InstanceReport, PlanReport, StepReport};
use reqpath_records::status::{AgentState, AgentStatus, Status};
use reqpath_records::{Instance, MILLISECOND_NS, Name, SECOND_NS, Stuck, Trace, TraceLine};
use reqpath_store::MemoryTraces;
use serde_json::{Value, json};

/// A multiple of every grain, and the cluster's time 1,000 s later.
pub const START_NS: i64 = 1_799_150_000 * SECOND_NS;
pub const NOW_NS: i64 = START_NS + 1_000 * SECOND_NS;

/// A random number that is the same in every run.
pub fn lot(seed: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(seed)
}

/// So many from zero, unless `SEEDS` names others.
pub fn seeds(count: u64) -> std::ops::Range<u64> {
    let seeds = std::env::var("SEEDS").unwrap_or(format!("0..{count}"));
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

/// A request to `web`, which calls one other service.
#[derive(Clone, Copy)]
pub struct Request {
    pub at_ms: i64,
    pub callee: &'static str,
    pub callee_ms: i64,
    pub fails: bool,
}

impl Request {
    pub const USUAL: Request = Request { at_ms: 0, callee: "cart", callee_ms: 10, fails: false };

    pub fn trace(self, number: u64) -> Trace {
        let start_ns = START_NS + self.at_ms * MILLISECOND_NS + 1;
        let id = |depth: i64| format!("{:016x}", number as i64 * 3 + depth + 4);
        let span = |depth: i64, service: &str, kind: &str, method: &str| {
            let times_ns = [depth, self.callee_ms + 4 - depth].map(|ms| start_ns + ms * MILLISECOND_NS);
            json!({
                "id": id(depth), "parent": (depth > 0).then(|| id(depth - 1)), "confidence": (depth == 1).then_some(0.75),
                "runners_up": if depth == 1 { json!([{ "parent": id(-3), "confidence": 0.25 }]) } else { json!([]) },
                "host": format!("{service}-host"), "service": service, "instance": format!("{service}-1"),
                "kind": kind, "method": method, "local": "10.0.0.1:80", "peer": "203.0.113.7:5000", "seq": 1,
                "start_ns": times_ns[0], "end_ns": times_ns[1], "raw_start_ns": times_ns[0], "raw_end_ns": times_ns[1],
                "status": if self.fails { 500 } else { 200 }, "error": self.fails,
            })
        };
        let line = json!({
            "trace_id": format!("{:012x}0000{}", start_ns / MILLISECOND_NS, id(0)), "state": "complete",
            "first_failure": self.fails.then(|| id(2)), "first_failure_reason": "own_error", "first_failure_confidence": 0.75,
            "spans": [span(0, "web", "server", "GET /"), span(1, "web", "client", "GET /a"), span(2, self.callee, "server", "GET /a")],
        });
        serde_json::from_value::<TraceLine>(line).unwrap().try_into().unwrap()
    }
}

/// Ten requests a second, each as `change` leaves it.
pub fn traffic(seconds: std::ops::Range<i64>, change: impl Fn(i64, Request) -> Request) -> Vec<Trace> {
    let request = |number: i64| change(number, Request { at_ms: number * 100, ..Request::USUAL }).trace(number as u64);
    (seconds.start * 10..seconds.end * 10).map(request).collect()
}

#[derive(Default)]
pub struct Cluster {
    pub late_agent: bool,
    pub out_of_reach: bool,
    /// Retention has come this far since the status was made.
    pub kept_since_ns: Option<i64>,
    /// It has spared the failed traces.
    pub has_only_thinned: bool,
    pub unaccounted_hosts: Vec<Name>,
    /// By service.
    pub stuck: Vec<(&'static str, Stuck)>,
    pub sent: crate::sdks::Sent,
    pub clock_offset_ns: Option<i64>,
}

#[async_trait]
impl Health for Cluster {
    async fn status(&self) -> Result<Status, String> {
        let (state, lag_ms) = if self.late_agent { (AgentState::Late, 20_000) } else { (AgentState::Prompt, 100) };
        let agent = AgentStatus {
            served_ns: None,
            host: "web-host".into(),
            state,
            retired: false,
            node: None,
            heard_ns: NOW_NS,
            lag_ms,
            leap_ms: 0,
            ledger: Default::default(),
            gaps: vec![],
            losses: vec![],
            capture_losses: vec![],
            long_requests: vec![],
            held_calls: vec![],
        };
        let mut status =
            Status { now_ns: NOW_NS, agents: vec![agent], watch_lag_ms: Some(15_000), ..Status::default() };
        status.unaccounted_hosts = self.unaccounted_hosts.clone();
        status.ledger.unseen.insert("kernel_dropped_packets".into(), 1);
        if self.out_of_reach { Err("no leader".into()) } else { Ok(status) }
    }

    async fn instances(&self) -> Result<Vec<InstanceReport>, String> {
        let gap = GapQuantiles { p10_ns: 1, p50_ns: 2, p90_ns: 3, p99_ns: 4 };
        let step = StepReport {
            after: None,
            trigger: "it arrived".into(),
            call: Some("GET /a".into()),
            per_request: 1.0,
            gap,
        };
        let report = InstanceReport {
            instance: Instance::named("web-host", "web", "a \"quoted\"\nname"),
            expected_accuracy: Some(0.75),
            below_floor: true,
            concurrency: 500.0,
            stuck: Vec::new(),
            cut_short: false,
            matcher_failures: 0,
            evidence: Vec::new(),
            linked_calls: 7,
            lone_calls: 1,
            plans: vec![PlanReport { method: "GET /".into(), steps: vec![step] }],
        };
        let stuck = self.stuck.iter().map(|&(service, stuck)| InstanceReport {
            instance: Instance::named(service, service, service),
            stuck: vec![stuck],
            ..report.clone()
        });
        Ok(stuck.chain([report.clone()]).collect())
    }

    async fn plans(&self, _host: Name) -> Result<Vec<InstanceReport>, String> {
        self.instances().await
    }

    async fn clocks(&self) -> Result<Vec<ClockReport>, String> {
        Ok(vec![ClockReport {
            host: "web-host".into(),
            offset_ns: self.clock_offset_ns.unwrap_or(5),
            uncertainty_ns: 1,
            drift_ppm: 0.5,
            far_off: false,
            stepped_ns: None,
        }])
    }

    fn kept_since_ns(&self) -> [Option<i64>; 2] {
        [self.kept_since_ns, self.kept_since_ns.filter(|_| !self.has_only_thinned)]
    }

    fn sdk_spans(&self) -> Option<&dyn SdkSpans> {
        Some(&self.sent)
    }

    fn measures(&self) -> Vec<Measure> {
        vec![Measure { name: "retries", help: "Tries after the first", kind: MeasureKind::Counter, value: 3.0 }]
    }
}

pub struct Server {
    pub url: String,
}

impl Server {
    pub async fn of(router: Router) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        Server { url }
    }

    pub async fn with(traces: &[Trace], cluster: Cluster) -> Self {
        Server::of(reqpath_api::router(Arc::new(MemoryTraces::new(traces)), Arc::new(cluster))).await
    }

    pub async fn get(&self, path: &str) -> reqwest::Response {
        http().get(format!("{}{path}", self.url)).send().await.unwrap()
    }

    pub async fn json(&self, path: &str, status: u16) -> Value {
        let response = self.get(path).await;
        let (given, body) = (response.status(), response.text().await.unwrap());
        assert_eq!(given, status, "{path}: {body}");
        serde_json::from_str(&body).unwrap()
    }
}

/// With no time limit, since the servers share its thread and may keep that busy.
pub fn http() -> reqwest::Client {
    reqpath_access::install_crypto();
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .tls_certs_only([])
        .build()
        .unwrap()
}

pub fn client(urls: &[&str]) -> Client {
    Client::new(http(), urls.join(",").parse().unwrap())
}
