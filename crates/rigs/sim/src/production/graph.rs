//! A call graph under construction. The fields that are serialized are a workload file's keys.

use std::collections::BTreeMap;

use rand::{Rng as _, SeedableRng};
use serde::Serialize;

use super::names::{self, Protocol};
use crate::Rng;
use crate::bounded::{Between, Repeats};
use crate::schema::{Connections, Route, Runtime, Value};

const SEED: u64 = 1;
/// A message's way there and back.
const NETWORK_MS: f64 = 0.2;

pub struct Graph<'a> {
    pub services: Vec<Service>,
    pub runtimes: &'a BTreeMap<String, Runtime>,
    pub rng: Rng,
}

/// An endpoint, by its service and its rank there. It calls only earlier services.
pub type At = (usize, usize);

#[derive(Serialize)]
pub struct Service {
    pub name: String,
    pub runtime: &'static str,
    /// Zero until `sizing` decides.
    pub replicas: u32,
    #[serde(skip_serializing_if = "is_default")]
    pub no_agent: bool,
    pub reached_by: Route,
    pub port: Option<u16>,
    pub connections: Connections,
    pub pool: Option<u32>,
    pub pool_wait_ms: Option<u32>,
    pub spread: Option<u32>,
    pub sheds_at: Option<u32>,
    pub pod_life_s: Option<u32>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub timers: Vec<Timer>,
    pub endpoint: Vec<Endpoint>,
    #[serde(skip)]
    pub protocol: Protocol,
    /// A replica should hold no more at once, on average.
    #[serde(skip)]
    pub requests_max: f64,
}

#[derive(Serialize)]
pub struct Timer {
    pub every_ms: u32,
    pub call: String,
}

#[derive(Default, Serialize)]
pub struct Endpoint {
    pub method: String,
    #[serde(skip_serializing_if = "is_default")]
    pub users_per_s: f64,
    pub error_chance: f64,
    pub req_bytes: [u32; 2],
    pub resp_bytes: [u32; 2],
    pub plan: Vec<Step>,
    /// The mean calls that a request leads to, the most levels of them, and about how long it takes.
    #[serde(skip)]
    pub calls: f64,
    #[serde(skip)]
    pub depth: u32,
    #[serde(skip)]
    pub latency_ms: f64,
    /// It may lead to the database of the incident.
    #[serde(skip)]
    pub is_in_storm: bool,
}

#[derive(Clone, Default, Serialize)]
pub struct Step {
    pub wait_ms: Option<[f64; 2]>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub call: Vec<String>,
    pub chance: Option<f64>,
    pub times: Option<[u32; 2]>,
    pub width: Option<[u32; 2]>,
    pub tail: Option<f64>,
    pub timeout_ms: Option<u32>,
    pub retries: Option<u32>,
    pub backoff_ms: Option<u32>,
    #[serde(skip_serializing_if = "is_default")]
    pub optional: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub detached: bool,
    pub shares: Option<Value>,
    #[serde(skip)]
    pub targets: Vec<At>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Step {
    pub fn calling(target: At) -> Self {
        Step { targets: vec![target], ..Step::default() }
    }

    pub fn waiting(median_ms: f64, sigma: f64) -> Self {
        Step { wait_ms: Some([rounded(median_ms), sigma]), ..Step::default() }
    }

    fn mean(&self, range: Option<[u32; 2]>) -> f64 {
        Repeats::new(range.map(|[least, most]| Between { least, most }), self.tail).mean()
    }

    fn rounds(&self) -> f64 {
        self.chance.unwrap_or(1.0) * self.mean(self.times)
    }

    pub fn mean_width(&self) -> f64 {
        self.mean(self.width)
    }

    /// For each request, to each target.
    pub fn calls(&self) -> f64 {
        self.rounds() * self.mean_width()
    }
}

/// To three digits, which keeps the file readable.
pub fn rounded(value: f64) -> f64 {
    format!("{value:.2e}").parse().expect("a printed number parses")
}

impl<'a> Graph<'a> {
    pub fn new(runtimes: &'a BTreeMap<String, Runtime>) -> Self {
        Graph { services: Vec::new(), runtimes, rng: Rng::seed_from_u64(SEED) }
    }

    pub fn add_service(&mut self, name: &str, runtime: &'static str, protocol: Protocol) -> usize {
        let (connections, port) = match protocol {
            Protocol::Http if runtime == "prefork" => (Connections::SingleUse, None),
            Protocol::Http => (Connections::Pooled, None),
            Protocol::Grpc => (Connections::Multiplexed, Some(50051)),
            Protocol::Sql => (Connections::Pooled, Some(5432)),
            Protocol::Redis => (Connections::Pipelined, Some(6379)),
        };
        let reached_by = match protocol {
            Protocol::Http => self.pick(&[(Route::VirtualIp, 65.0), (Route::Address, 30.0), (Route::Nat, 5.0)]),
            _ => Route::Address,
        };
        self.services.push(Service {
            name: name.into(),
            runtime,
            replicas: 0,
            no_agent: false,
            reached_by,
            port,
            connections,
            pool: (protocol == Protocol::Sql).then_some(10),
            pool_wait_ms: (protocol == Protocol::Sql).then_some(2000),
            spread: None,
            sheds_at: None,
            pod_life_s: matches!(protocol, Protocol::Http | Protocol::Grpc).then_some(1800),
            timers: Vec::new(),
            endpoint: Vec::new(),
            protocol,
            requests_max: f64::INFINITY,
        });
        self.services.len() - 1
    }

    pub fn add_endpoint(&mut self, service: usize, mut plan: Vec<Step>) -> At {
        let Service { name, protocol, endpoint: others, .. } = &self.services[service];
        let (at, method) = ((service, others.len()), names::method(*protocol, name, others.len()));
        let mut endpoint = Endpoint { method, latency_ms: self.cpu_ms(service, &plan), ..Endpoint::default() };
        for step in &mut plan {
            step.call = step.targets.iter().map(|&target| self.reference(target)).collect();
            let mut round_ms: f64 = 0.0;
            for target in step.targets.iter().map(|&target| self.at(target)) {
                endpoint.calls += step.calls() * (1.0 + target.calls);
                endpoint.depth = endpoint.depth.max(1 + target.depth);
                endpoint.is_in_storm |= target.is_in_storm;
                round_ms = round_ms.max((NETWORK_MS + target.latency_ms) * step.mean_width().powf(0.4));
            }
            let wait_ms = step.wait_ms.map_or(0.0, |[median, sigma]| median * (sigma * sigma / 2.0).exp());
            endpoint.latency_ms += step.rounds() * (wait_ms + if step.detached { 0.0 } else { round_ms });
        }
        let (asks, answers) = (self.spread(60.0, 400.0) as u32, self.spread(40.0, 4000.0) as u32);
        let has_body = at.1 % 4 >= 2;
        (endpoint.req_bytes, endpoint.resp_bytes) =
            ([asks, if has_body { 3 * asks } else { asks + 4 }], [answers, 2 * answers]);
        endpoint.error_chance = rounded(self.spread(1e-6, 3e-4));
        self.services[service].endpoint.push(Endpoint { plan, ..endpoint });
        at
    }

    pub fn at(&self, (service, rank): At) -> &Endpoint {
        &self.services[service].endpoint[rank]
    }

    pub fn reference(&self, at: At) -> String {
        format!("{} {}", self.services[at.0].name, self.at(at).method)
    }

    pub fn runtime(&self, service: usize) -> &Runtime {
        &self.runtimes[self.services[service].runtime]
    }

    /// What one request takes of its process's cores.
    pub fn cpu_ms(&self, service: usize, plan: &[Step]) -> f64 {
        let runtime = self.runtime(service);
        let tasks =
            |step: &Step| step.calls() * step.targets.len() as f64 + step.wait_ms.map_or(0.0, |_| step.rounds());
        let tasks = 1.0 + plan.iter().map(tasks).sum::<f64>();
        let pause_ms = runtime.collector.map_or(0.0, |it| it.length_ms.mean() / f64::from(it.every_tasks.0));
        (runtime.request_us.mean() + runtime.response_us.mean() + tasks * runtime.work_us.mean()) / 1e3
            + tasks * pause_ms
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    /// Evenly over the logarithm.
    pub fn spread(&mut self, least: f64, most: f64) -> f64 {
        least * (most / least).powf(self.rng.random())
    }

    /// A rank below `count`, by about Zipf's law.
    pub fn popular(&mut self, count: usize) -> usize {
        self.spread(1.0, count as f64 + 1.0) as usize - 1
    }

    pub fn popular_endpoint(&mut self, service: usize) -> At {
        (service, self.popular(self.services[service].endpoint.len()))
    }

    pub fn any<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.random_range(0..choices.len() as u32) as usize]
    }

    pub fn pick<T: Copy>(&mut self, weighted: &[(T, f64)]) -> T {
        rand::seq::IndexedRandom::choose_weighted(weighted, &mut self.rng, |it| it.1).expect("weights are positive").0
    }

    pub fn into_text(self) -> String {
        toml::to_string(&BTreeMap::from([("service", self.services)])).expect("the services are plain tables")
    }
}
