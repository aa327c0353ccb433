//! What follows from the traffic: each service's replicas, and which calls share a value with their request.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

use super::graph::{At, Graph};
use crate::schema::Value;

/// A service that is fanned out to gets a replica for this many of the calls that come at once.
const AT_ONCE_PER_REPLICA: f64 = 8.0;
/// The share of a runtime's calls that hold a value of their request, and of an earlier reply, in recordings of it.
/// Go and Java were not measured, and get FastAPI's share, the least of the frameworks with no worker ids.
const SHARED_VALUES: [(&str, f64, f64); 10] = [
    ("proxy", 1.0, 0.0),
    ("pgbouncer", 1.0, 0.0),
    ("grpcio", 1.0, 0.0),
    ("express", 0.58, 0.32),
    ("express-cluster", 0.58, 0.32),
    ("fastify", 0.33, 0.67),
    ("prefork", 0.09, 0.91),
    ("fastapi", 0.43, 0.0),
    ("go-json", 0.43, 0.0),
    ("java-json", 0.43, 0.0),
];
/// Keeps a short run, in which a few long loops weigh much, below those shares.
const MARGIN: f64 = 0.03;
/// Of the steps that hold a value of their request, those where it is a hot key.
const HOT_KEYS: f64 = 0.04;

#[derive(Clone, Copy, Default)]
struct Flow {
    per_s: f64,
    /// The sum over requests of how many come at once with each.
    together: f64,
}

pub fn size(graph: &mut Graph) {
    let flows = flows(graph);
    for (service, flows) in flows.iter().enumerate() {
        if graph.services[service].replicas == 0 {
            graph.services[service].replicas = replicas(graph, service, flows);
        }
    }
    share_values(graph, &flows);
}

/// By service and endpoint.
fn flows(graph: &Graph) -> Vec<Vec<Flow>> {
    let of_users = |per_s| Flow { per_s, together: per_s };
    let services = graph.services.iter();
    let mut flows: Vec<Vec<Flow>> =
        services.map(|it| it.endpoint.iter().map(|it| of_users(it.users_per_s)).collect()).collect();
    for (number, service) in graph.services.iter().enumerate().rev() {
        for (endpoint, flow) in service.endpoint.iter().zip(flows[number].clone()) {
            for (step, &(callee, rank)) in endpoint.plan.iter().flat_map(|it| it.targets.iter().map(move |at| (it, at)))
            {
                flows[callee][rank].per_s += flow.per_s * step.calls();
                flows[callee][rank].together += flow.together * step.calls() * step.mean_width();
            }
        }
    }
    flows
}

fn replicas(graph: &mut Graph, service: usize, flows: &[Flow]) -> u32 {
    let (utilisation, runtime) = (graph.spread(0.2, 0.5), *graph.runtime(service));
    let (mut cores, mut requests, mut all, mut calls) = (0.0, 0.0, Flow::default(), false);
    for (endpoint, flow) in graph.services[service].endpoint.iter().zip(flows) {
        cores += flow.per_s * graph.cpu_ms(service, &endpoint.plan) / 1e3;
        requests += flow.per_s * endpoint.latency_ms / 1e3;
        all = Flow { per_s: all.per_s + flow.per_s, together: all.together + flow.together };
        calls |= endpoint.depth > 0;
    }
    let needs = [
        cores / (f64::from(runtime.cores.0) * utilisation),
        runtime.threads.map_or(0.0, |threads| requests / (f64::from(threads.0) * utilisation)),
        requests / graph.services[service].requests_max,
        if calls { all.together / all.per_s / AT_ONCE_PER_REPLICA } else { 0.0 },
    ];
    needs.into_iter().fold(1.0, f64::max).ceil() as u32
}

/// Whether a call holds a value depends on its handler, so whole steps are chosen, until their traffic makes the share.
fn share_values(graph: &mut Graph, flows: &[Vec<Flow>]) {
    let mut steps = BTreeMap::<&str, Vec<(At, usize, f64)>>::new();
    for (number, service) in graph.services.iter().enumerate().filter(|(_, service)| !service.no_agent) {
        for (rank, endpoint) in service.endpoint.iter().enumerate() {
            for (place, step) in endpoint.plan.iter().enumerate() {
                let per_s = flows[number][rank].per_s * step.calls() * step.targets.len() as f64;
                steps.entry(service.runtime).or_default().push(((number, rank), place, per_s));
            }
        }
    }
    for (runtime, in_request, in_reply) in SHARED_VALUES {
        let mut steps = steps.remove(runtime).unwrap_or_default();
        steps.shuffle(&mut graph.rng);
        let all: f64 = steps.iter().map(|(.., per_s)| per_s).sum();
        let (mut in_request, mut in_reply) =
            (all * if in_request < 1.0 { in_request - MARGIN } else { f64::INFINITY }, all * in_reply);
        for ((service, rank), place, per_s) in steps.into_iter().filter(|(.., per_s)| *per_s > 0.0) {
            graph.services[service].endpoint[rank].plan[place].shares = if place > 0 && per_s <= in_reply {
                in_reply -= per_s;
                Some(Value::Reply)
            } else if per_s <= in_request {
                in_request -= per_s;
                Some(if graph.chance(HOT_KEYS) { Value::HotKey } else { Value::Request })
            } else {
                None
            };
        }
    }
}
