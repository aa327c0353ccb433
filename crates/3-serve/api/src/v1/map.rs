use std::cmp::Reverse;

use axum::Json;
use axum::extract::State;
use reqpath_blame::Party;
use reqpath_records::Name;
use reqpath_store::{Edge, OPERATION_GRAIN_NS, Rollup};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Coverage;
use super::inquest::{Inquest, Scope};
use super::tally::{Traffic, USUAL_PERIOD, seconds_covered, whole};
use crate::problem::{Answer, Problem, Query};
use crate::sources::Shared;
use crate::{Moment, Period};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct MapQuery {
    /// `15m` (ago), RFC 3339, or Unix time. Five minutes before `until` unless given
    #[param(value_type = Option<String>)]
    since: Option<Moment>,
    /// Now unless given
    #[param(value_type = Option<String>)]
    until: Option<Moment>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServiceMap {
    pub period: Period,
    /// Those where most failures began first, then the busiest.
    pub services: Vec<MapService>,
    pub edges: Vec<MapEdge>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MapService {
    pub name: String,
    /// The requests that it served.
    pub traffic: Traffic,
    /// Failed requests whose failure began in it, or in a call from it to a peer that was not observed.
    pub first_failures: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MapEdge {
    pub caller: String,
    /// Null for all the caller's peers that were not observed, such as databases.
    pub callee: Option<String>,
    /// As the caller saw it.
    pub traffic: Traffic,
}

/// Services and the calls between them, with rate, errors and latency
#[utoipa::path(get, path = "/api/v1/map", params(MapQuery),
    responses((status = OK, body = ServiceMap), (status = "default", body = Problem)))]
pub(super) async fn map(State(sources): Shared, Query(query): Query<MapQuery>) -> Answer<ServiceMap> {
    let (pulse, stored) = tokio::try_join!(sources.pulse(), sources.stored())?;
    let asked = Period::asked(query.since, query.until, USUAL_PERIOD, pulse.now_ns)?;
    let period = stored.and_then(|stored| stored.overlap(asked)).unwrap_or(asked).widened(OPERATION_GRAIN_NS);
    let mut scope = Scope::default();
    let inquest = Inquest::hold(&sources, &mut scope, period, stored, &pulse).await?;
    let rollup = scope.rollup(&sources, whole(period, true)).await?;
    let seconds = seconds_covered(&rollup, stored);
    let edges = rollup.calls.edges(|call| inquest.fleet.directory.callee(call));
    let services = services(&rollup, &edges, &inquest, seconds);
    let edges = edges.iter().map(|edge| MapEdge {
        caller: edge.caller.to_string(),
        callee: edge.callee.map(|callee| callee.to_string()),
        traffic: Traffic::of(edge.load, seconds),
    });
    let mut coverage = pulse.coverage(asked, Some(&rollup), &scope.unread);
    coverage.partial_because.extend(sources.removals(pulse.now_ns).of_rollups(asked));
    Ok(Json(ServiceMap { period, services, edges: edges.collect(), coverage }))
}

fn services(rollup: &Rollup, edges: &[Edge], inquest: &Inquest, seconds: f64) -> Vec<MapService> {
    let mut first_failures = FxHashMap::<Name, f64>::default();
    for (accusation, blame) in rollup.failures.iter().zip(inquest.fleet.attribute(&rollup.failures, &inquest.history)) {
        for (culprit, share) in blame.parts() {
            let service = match culprit.party {
                Party::Service(service) | Party::CalleeOf(service) => service,
                Party::Address(_) => culprit.through.last().copied().unwrap_or(accusation.site.service),
            };
            *first_failures.entry(service).or_default() += accusation.requests * share;
        }
    }
    let served: FxHashMap<_, _> = rollup.services.iter().map(|load| (load.service, load.load)).collect();
    let in_edges = edges.iter().flat_map(|edge| edge.callee.into_iter().chain([edge.caller]));
    let names: FxHashSet<Name> = served.keys().copied().chain(in_edges).chain(first_failures.keys().copied()).collect();
    let mut services: Vec<_> = (names.into_iter())
        .map(|name| MapService {
            name: name.to_string(),
            traffic: Traffic::of(served.get(&name).copied().unwrap_or_default(), seconds),
            first_failures: first_failures.get(&name).map_or(0, |requests| requests.round() as u64),
        })
        .collect();
    services
        .sort_by_cached_key(|service| (Reverse((service.first_failures, service.traffic.calls)), service.name.clone()));
    services
}
