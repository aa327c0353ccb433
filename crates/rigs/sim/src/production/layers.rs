//! Everything behind the gateways: stores and hubs, the services of the storm, layers of ordinary services, the three
//! that hold 500 requests at once, and those that make very large traces.

use rand::seq::SliceRandom;

use super::graph::{At, Graph, Service, Step, Timer};
use super::names::{DOMAINS, Protocol, ROLES};

/// How many ordinary services are at each level. One calls the level below it, and perhaps any lower one.
const LEVELS: [usize; 13] = [111, 66, 38, 24, 16, 12, 9, 8, 7, 6, 5, 4, 3];
const DATABASES: usize = 12;
const POOLERS: usize = 3;
const AGGREGATORS: usize = 12;
const RUNTIMES: [(&str, f64); 9] = [
    ("go-json", 24.0),
    ("java-json", 20.0),
    ("express", 16.0),
    ("express-cluster", 3.0),
    ("fastify", 6.0),
    ("fastapi", 7.0),
    ("flask", 8.0),
    ("prefork", 11.0),
    ("grpcio", 5.0),
];
/// Name, protocol, methods, and the share of ordinary services that use it.
const HUBS: [(&str, Protocol, usize, f64); 19] = [
    ("cache", Protocol::Redis, 6, 0.66),
    ("kv", Protocol::Grpc, 8, 0.62),
    ("flags", Protocol::Grpc, 3, 0.6),
    ("objects", Protocol::Http, 12, 0.6),
    ("session-cache", Protocol::Redis, 4, 0.12),
    ("counters", Protocol::Redis, 6, 0.06),
    ("ids", Protocol::Grpc, 2, 0.08),
    ("locks", Protocol::Grpc, 3, 0.04),
    ("index", Protocol::Http, 8, 0.06),
    ("queue", Protocol::Grpc, 4, 0.08),
    ("geocoder", Protocol::Http, 3, 0.04),
    ("features", Protocol::Grpc, 10, 0.05),
    ("auth", Protocol::Grpc, 6, 0.15),
    ("people", Protocol::Grpc, 72, 0.2),
    ("graph", Protocol::Grpc, 84, 0.15),
    ("permissions", Protocol::Grpc, 12, 0.08),
    ("settings", Protocol::Http, 24, 0.08),
    ("currency", Protocol::Http, 3, 0.04),
    ("translations", Protocol::Http, 5, 0.04),
];
/// The hubs up to here call nobody. The others read through them.
const LEAF_HUBS: usize = 12;

/// Endpoints that a gateway may route to.
pub struct Backends {
    pub auth: At,
    pub ordinary: Vec<At>,
    /// Each with its user requests a second.
    pub fixed: Vec<(At, f64)>,
    pub giants: Vec<At>,
}

struct Layers<'a, 'b> {
    graph: &'a mut Graph<'b>,
    names: Vec<String>,
    hubs: Vec<usize>,
    databases: Vec<usize>,
    /// The services of the storm.
    records: Vec<usize>,
    /// Services that take seconds.
    slow: Vec<usize>,
    levels: Vec<Vec<usize>>,
}

pub fn add(graph: &mut Graph) -> Backends {
    let mut names: Vec<_> = DOMAINS.iter().flat_map(|domain| ROLES.map(|role| format!("{domain}-{role}"))).collect();
    names.shuffle(&mut graph.rng);
    let (hubs, databases, records, slow, levels) = Default::default();
    let mut layers = Layers { graph, names, hubs, databases, records, slow, levels };
    layers.add_hubs();
    layers.add_databases();
    layers.add_slow();
    layers.add_records();
    LEVELS.into_iter().for_each(|count| layers.add_level(count));
    let mut fixed = [layers.add_busy_front("express", 0, 210.0), layers.add_busy_front("java-json", 1, 260.0)].concat();
    let scatter = layers.add_busy_backend();
    let giants = layers.add_aggregators(scatter);
    fixed.extend(layers.endpoints(&layers.records).into_iter().map(|at| (at, 4.0)));
    Backends { auth: (layers.hubs[LEAF_HUBS], 0), ordinary: layers.endpoints(&layers.levels.concat()), fixed, giants }
}

impl Layers<'_, '_> {
    fn add_service(&mut self, runtime: &'static str, protocol: Protocol) -> usize {
        self.graph.add_service(&self.names.pop().expect("there are more names than services"), runtime, protocol)
    }

    fn service(&mut self, service: usize) -> &mut Service {
        &mut self.graph.services[service]
    }

    fn endpoints(&self, services: &[usize]) -> Vec<At> {
        let ranks = |service: usize| 0..self.graph.services[service].endpoint.len();
        services.iter().flat_map(|&service| ranks(service).map(move |rank| (service, rank))).collect()
    }

    fn call(&mut self, service: usize) -> Step {
        Step::calling(self.graph.popular_endpoint(service))
    }

    fn add_hubs(&mut self) {
        for (place, (name, protocol, methods, _)) in HUBS.into_iter().enumerate() {
            let runtime = if protocol == Protocol::Redis { "redis" } else { ["go-json", "java-json"][place % 2] };
            let hub = self.graph.add_service(name, runtime, protocol);
            self.service(hub).spread = Some(3);
            for _ in 0..methods {
                let plan = match protocol {
                    Protocol::Redis => vec![],
                    _ if place < LEAF_HUBS => vec![Step::waiting(self.graph.spread(0.3, 8.0), 0.7)],
                    _ => vec![self.call(self.hubs[0]), Step { chance: Some(0.25), ..self.call(self.hubs[1]) }],
                };
                self.graph.add_endpoint(hub, plan);
            }
            self.hubs.push(hub);
        }
    }

    fn add_database(&mut self, name: &str, read_ms: f64) -> usize {
        let database = self.graph.add_service(name, "database", Protocol::Sql);
        for factor in [1.0, 2.0, 2.0, 2.0] {
            self.graph.add_endpoint(database, vec![Step::waiting(read_ms * factor, 0.7)]);
        }
        database
    }

    /// Some are behind a connection pooler, and two more are a cloud's, with no agent.
    fn add_databases(&mut self) {
        for (place, domain) in DOMAINS.iter().enumerate().take(DATABASES + 2) {
            let read_ms = self.graph.spread(0.3, 3.0);
            let mut reached = self.add_database(&format!("{domain}-db"), read_ms);
            self.service(reached).no_agent = place >= DATABASES;
            if place < POOLERS {
                let pooler = self.graph.add_service(&format!("{domain}-pooler"), "pgbouncer", Protocol::Sql);
                self.service(reached).pool = Some(20);
                (0..4).for_each(|rank| _ = self.graph.add_endpoint(pooler, vec![Step::calling((reached, rank))]));
                reached = pooler;
            }
            self.databases.push(reached);
        }
    }

    /// Other companies' APIs, and services of our own that wait on something unseen.
    fn add_slow(&mut self) {
        for place in 0..8 {
            let is_ours = place < 5;
            let runtime = ["go-json", "java-json"][place % 2];
            let slow = self.add_service(runtime, if place % 3 == 1 { Protocol::Grpc } else { Protocol::Http });
            (self.service(slow).no_agent, self.service(slow).replicas) = (!is_ours, 3);
            for median_ms in [2300.0, 1100.0] {
                let mut plan = Vec::from_iter(is_ours.then(|| Step { chance: Some(0.3), ..self.call(self.hubs[0]) }));
                plan.push(Step::waiting(median_ms * self.graph.spread(0.9, 1.15), 0.4));
                self.graph.add_endpoint(slow, plan);
            }
            self.slow.push(slow);
        }
    }

    /// Four services with a small pool each to one database. When calm, their pools are about a fifth full.
    fn add_records(&mut self) {
        let ledger = self.add_database("ledger-db", 8.0);
        self.service(ledger).endpoint.iter_mut().for_each(|endpoint| endpoint.is_in_storm = true);
        for (runtime, replicas) in [("java-json", 1), ("go-json", 1), ("express", 1), ("prefork", 2)] {
            let service = self.add_service(runtime, Protocol::Http);
            self.service(service).replicas = replicas;
            self.service(service).sheds_at = Some(if runtime == "prefork" { 128 } else { 2000 });
            let (read, write) = (Step::calling((ledger, 0)), Step::calling((ledger, 2)));
            let [cache, kv] = [0, 1].map(|hub| self.call(self.hubs[hub]));
            let rows = Step { times: Some([1, 12]), tail: Some(1.8), ..read.clone() };
            for plan in [vec![cache.clone(), read.clone()], vec![rows, kv], vec![read, write, cache]] {
                self.graph.add_endpoint(service, plan);
            }
            self.records.push(service);
        }
    }

    /// With the short timeout and the eager retries that make a storm.
    fn call_records(&mut self, service: usize) -> Step {
        Step { timeout_ms: Some(400), retries: Some(2), backoff_ms: Some(25), ..self.call(service) }
    }

    fn add_level(&mut self, count: usize) {
        let level = (0..count).map(|place| self.add_ordinary(place)).collect();
        self.levels.push(level);
    }

    fn add_ordinary(&mut self, place: usize) -> usize {
        let runtime = self.graph.pick(&RUNTIMES);
        let is_grpc = runtime == "grpcio" || (runtime.ends_with("-json") && self.graph.chance(0.5));
        let service = self.add_service(runtime, if is_grpc { Protocol::Grpc } else { Protocol::Http });
        let hubs = self.hubs.iter().zip(HUBS).filter(|(_, (.., share))| self.graph.chance(*share));
        let mut stores: Vec<usize> = hubs.map(|(&hub, _)| hub).collect();
        stores.extend(stores.is_empty().then_some(self.hubs[0]));
        stores.shuffle(&mut self.graph.rng);
        let database = (runtime == "prefork" || self.graph.chance(0.4)).then(|| self.graph.any(&self.databases));
        let mut below = Vec::from_iter(self.levels.last().map(|level| level[place % level.len()]));
        below.extend(self.levels.last().map(|level| self.graph.any(level)));
        let further = (self.levels.len() > 1).then(|| self.graph.any(&self.levels[0]));
        let records = self.graph.chance(0.06).then(|| self.graph.any(&self.records));

        let methods = (2.2 * self.graph.spread(1.0, 1e-3).powf(-0.1) * self.graph.spread(0.6, 1.6)).min(70.0);
        let methods = if self.graph.chance(0.03) { self.graph.spread(15.0, 70.0) } else { methods } as usize;
        for rank in 0..methods.max(stores.len().div_ceil(2)) {
            let count = if self.graph.chance(0.6) || rank < stores.len().div_ceil(2) { 2 } else { 1 };
            let mut plan: Vec<_> =
                (0..count).map(|it| self.call_store(stores[(2 * rank + it) % stores.len()], it)).collect();
            if let Some(database) = database.filter(|_| self.graph.chance(0.6)) {
                plan.push(self.query(database, runtime));
            }
            if !below.is_empty() {
                plan.push(self.call_service(below[rank % 2], runtime));
            }
            if let Some(further) = further.filter(|_| self.graph.chance(0.25)) {
                plan.push(self.call_service(further, runtime));
            }
            if let Some(records) = records.filter(|_| runtime != "prefork" && self.graph.chance(0.5)) {
                plan.push(self.call_records(records));
            }
            self.vary(&mut plan, runtime);
            self.graph.add_endpoint(service, plan);
        }
        if runtime != "prefork" && self.graph.chance(0.4) {
            let (every_ms, call) = (self.graph.any(&[1000, 2000, 5000]), self.graph.reference((self.hubs[2], 0)));
            self.service(service).timers.push(Timer { every_ms, call });
        }
        service
    }

    fn call_store(&mut self, store: usize, place: usize) -> Step {
        let step = Step { optional: self.graph.chance(0.3), ..self.call(store) };
        match self.graph.spread(1.0, 100.0) {
            ..5.0 => Step { times: Some([2, 20]), tail: Some(2.5), ..step },
            ..30.0 if place > 0 => Step { chance: Some(self.graph.any(&[0.1, 0.3, 0.5])), ..step },
            _ => step,
        }
    }

    /// Often one query for each row.
    fn query(&mut self, database: usize, runtime: &str) -> Step {
        let loops = self.graph.chance(if runtime == "prefork" { 0.8 } else { 0.3 });
        if loops {
            Step { times: Some([2, 100]), tail: Some(1.4), ..Step::calling((database, 0)) }
        } else {
            self.call(database)
        }
    }

    fn call_service(&mut self, callee: usize, runtime: &str) -> Step {
        let mut step = self.call(callee);
        let (calls, latency_ms) = (self.graph.at(step.targets[0]).calls, self.graph.at(step.targets[0]).latency_ms);
        if calls < 4.0 && is_parallel(runtime) && self.graph.chance(0.15) {
            (step.width, step.tail) = (Some([2, 50]), Some(1.6));
        }
        if self.graph.chance(0.5) {
            step.timeout_ms = Some((500 + 10 * latency_ms as u32).next_multiple_of(500).min(5000));
            (step.retries, step.backoff_ms) = self.graph.chance(0.4).then_some((1, 25)).unzip();
        }
        step
    }

    /// Any order, some calls side by side or left to finish alone, and some work that holds no core.
    fn vary(&mut self, plan: &mut Vec<Step>, runtime: &str) {
        plan.shuffle(&mut self.graph.rng);
        let is_plain =
            |step: &Step| step.times.or(step.width).is_none() && step.chance.is_none() && step.retries.is_none();
        if plan.len() > 1 && plan[..2].iter().all(is_plain) && is_parallel(runtime) && self.graph.chance(0.5) {
            let first = plan.remove(0);
            plan[0].targets.extend(first.targets);
            plan[0].timeout_ms = plan[0].timeout_ms.max(first.timeout_ms);
        }
        if is_parallel(runtime) && self.graph.chance(0.04) {
            plan.push(Step { detached: true, ..self.call(self.hubs[9]) });
        }
        if self.graph.chance(0.12) {
            let place = self.graph.popular(plan.len());
            plan[place].wait_ms = Step::waiting(self.graph.spread(0.5, 20.0), 0.4).wait_ms;
        }
    }

    /// A single process that holds over 500 requests at once, because each waits for a slow service.
    fn add_busy(&mut self, runtime: &'static str) -> usize {
        let service = self.add_service(runtime, Protocol::Http);
        (self.service(service).replicas, self.service(service).pod_life_s) = (1, None);
        service
    }

    fn call_slow(&self, place: usize, rank: usize) -> Step {
        Step { timeout_ms: Some(8000), ..Step::calling((self.slow[place], rank)) }
    }

    /// Its routes are like those of a recorded web server: each reads the cache first, and one fans out to 20 or so.
    /// Returns them with their user requests a second.
    fn add_busy_front(&mut self, runtime: &'static str, place: usize, users_per_s: f64) -> [(At, f64); 4] {
        let service = self.add_busy(runtime);
        let [cache, kv, objects] = [0, 1, 3].map(|hub| self.call(self.hubs[hub]));
        let [a, b, c] = [0, 1, 2].map(|it| self.call_slow(3 * place + it, 0));
        let [first, second] = [place, 3 - place].map(|it| self.call_records(self.records[it]));
        let together = Step { targets: [a.targets[0], objects.targets[0]].into(), ..a };
        let plans = [
            (0.4, vec![Step { times: Some([2, 2]), ..cache.clone() }, together, first]),
            (0.35, vec![cache.clone(), b.clone(), kv]),
            (0.19, vec![cache.clone(), c, second]),
            (0.06, vec![cache, b, Step { width: Some([10, 30]), ..objects }]),
        ];
        plans.map(|(share, plan)| (self.graph.add_endpoint(service, plan), share * users_per_s))
    }

    /// Aggregators scatter to it, so its requests come dozens at a time.
    fn add_busy_backend(&mut self) -> At {
        let service = self.add_busy("go-json");
        let [cache, kv] = [0, 1].map(|hub| self.call(self.hubs[hub]));
        let slow = Step { targets: [6, 7].map(|place| (self.slow[place], 1)).into(), ..self.call_slow(6, 1) };
        let records = Step { chance: Some(0.15), optional: true, ..self.call_records(self.records[0]) };
        self.graph.add_endpoint(service, vec![cache, slow, Step { times: Some([1, 4]), ..kv }, records])
    }

    /// Reports and feeds, each of hundreds or thousands of calls: pages of wide fan-outs, or one long loop of queries.
    fn add_aggregators(&mut self, scatter: At) -> Vec<At> {
        let is_fit = |at: &At| {
            let endpoint = self.graph.at(*at);
            at.1 < 2 && (3.0..12.0).contains(&endpoint.calls) && endpoint.latency_ms < 40.0 && !endpoint.is_in_storm
        };
        let fit: Vec<At> = self.endpoints(&self.levels[..3].concat()).into_iter().filter(is_fit).collect();
        let mut giants = Vec::new();
        for place in 0..AGGREGATORS {
            let runtime = ["go-json", "java-json", "express", "go-json", "java-json", "prefork"][place % 6];
            let service = self.add_service(runtime, Protocol::Http);
            for _ in 0..3 {
                let mut plan = vec![self.call(self.hubs[0])];
                if runtime == "prefork" {
                    let database = self.graph.any(&self.databases);
                    plan.push(Step { times: Some([400, 3000]), tail: Some(2.5), ..Step::calling((database, 0)) });
                } else {
                    let target = self.graph.any(&fit);
                    let most = (180.0 / (1.0 + self.graph.at(target).calls)).min(50.0) as u32;
                    let wide = |target, width| Step { width: Some(width), optional: true, ..Step::calling(target) };
                    plan.push(Step { times: Some([2, 25]), tail: Some(2.2), ..wide(target, [most * 4 / 5, most]) });
                    plan.push(wide(scatter, [18, 42]));
                }
                giants.push(self.graph.add_endpoint(service, plan));
            }
        }
        giants
    }
}

/// A synchronous handler makes one call at a time.
fn is_parallel(runtime: &str) -> bool {
    !matches!(runtime, "prefork" | "flask" | "grpcio")
}
