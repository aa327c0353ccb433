//! The gateways, and how users' requests are spread over their routes.

use rand::seq::SliceRandom;

use super::graph::{At, Endpoint, Graph, Step, rounded};
use super::layers::Backends;
use super::names::Protocol;
use crate::schema::Route;

/// Of one cell. The calls are 2% more than its share of 1.5M, which makes the fleet's 3.1M spans.
const USERS_PER_S: f64 = 1800.0;
const CALLS_PER_S: f64 = 30_600.0;
const GATEWAYS: [&str; 12] =
    ["web", "mobile", "partner", "driver", "depot", "staff", "public", "device", "edi", "kiosk", "portal", "tablet"];
/// A gateway holds no more, so that its easy links are not counted as a busy instance's.
const GATEWAY_REQUESTS_MAX: f64 = 200.0;
/// The rarest route is still seen in a minute.
const ROUTE_PER_S_MIN: f64 = 0.08;
/// The shares of user requests that go to small, medium, large and deep ordinary endpoints.
/// The services with a fixed rate and the giants have the rest.
const KIND_WEIGHTS: [f64; 4] = [56.0, 4.5, 2.8, 4.5];
/// A service's first endpoints have routes; the others are only called from inside.
const ROUTED_RANKS: usize = 2;

fn kind(endpoint: &Endpoint) -> usize {
    match endpoint.calls {
        _ if endpoint.depth >= 10 => 3,
        ..2.05 => 0,
        ..12.0 => 1,
        _ => 2,
    }
}

pub fn add(graph: &mut Graph, backends: &Backends) {
    let fixed_per_s: f64 = backends.fixed.iter().map(|(_, per_s)| per_s).sum();
    let mut routes = backends.fixed.clone();
    let mut routed: Vec<At> = backends.ordinary.clone();
    routed.retain(|&at| at.1 < ROUTED_RANKS || graph.services[at.0].endpoint.len() >= 15);
    routed.shuffle(&mut graph.rng);
    for (place, weight) in KIND_WEIGHTS.into_iter().enumerate() {
        let of_kind: Vec<At> = routed.iter().copied().filter(|&at| kind(graph.at(at)) == place).collect();
        let popularity = |rank: usize| (rank as f64 + 2.0).powf(-0.9);
        let per_s = (USERS_PER_S * 0.988 - fixed_per_s) * weight / KIND_WEIGHTS.iter().sum::<f64>();
        let per_s = (per_s - ROUTE_PER_S_MIN * of_kind.len() as f64) / (0..of_kind.len()).map(popularity).sum::<f64>();
        routes
            .extend(of_kind.into_iter().enumerate().map(|(rank, at)| (at, ROUTE_PER_S_MIN + per_s * popularity(rank))));
    }
    let gateways = GATEWAYS.map(|name| graph.add_service(&format!("{name}-gateway"), "proxy", Protocol::Http));
    for gateway in gateways {
        let gateway = &mut graph.services[gateway];
        (gateway.reached_by, gateway.requests_max) = (Route::VirtualIp, GATEWAY_REQUESTS_MAX);
    }
    let mut calls_per_s = 0.0;
    for (place, &(backend, per_s)) in routes.iter().enumerate() {
        let checks = graph.at(backend).calls > 3.0 && graph.chance(0.15);
        let mut plan = Vec::from_iter(checks.then(|| Step::calling(backends.auth)));
        plan.push(Step { timeout_ms: Some(10_000), ..Step::calling(backend) });
        let route = add_route(graph, gateways[place % gateways.len()], backend, plan, per_s);
        calls_per_s += per_s * graph.at(route).calls;
    }
    // The giants make up the stated rate of calls.
    let per_s = (CALLS_PER_S - calls_per_s) / backends.giants.iter().map(|&at| 1.0 + graph.at(at).calls).sum::<f64>();
    for (place, &giant) in backends.giants.iter().enumerate() {
        add_route(graph, gateways[place % gateways.len()], giant, vec![Step::calling(giant)], per_s);
    }
}

/// A proxy passes the path on.
fn add_route(graph: &mut Graph, gateway: usize, backend: At, plan: Vec<Step>, users_per_s: f64) -> At {
    let route = graph.add_endpoint(gateway, plan);
    let Endpoint { ref method, req_bytes, resp_bytes, .. } = *graph.at(backend);
    let method = method.clone();
    let endpoint = &mut graph.services[gateway].endpoint[route.1];
    (endpoint.method, endpoint.req_bytes, endpoint.resp_bytes) = (method, req_bytes, resp_bytes);
    endpoint.users_per_s = rounded(users_per_s);
    route
}
