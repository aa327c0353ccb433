use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use axum::Json;
use axum::extract::State;
use reqpath_blame::{Party, topic};
use reqpath_records::{Exchange, Name};
use reqpath_store::figures::{Beyond, Site};
use reqpath_store::{Entry, OPERATION_GRAIN_NS, Rollup, RollupQuery};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::against::{Against, View};
use super::evidence_loader::{EvidenceLoader, Scope};
use super::tally::{Traffic, USUAL_PERIOD, seconds_covered, whole};
use super::{Coverage, Label};
use crate::problem::{Answer, Problem, Query};
use crate::sources::{Shared, Sources};
use crate::{Length, Moment, Period};

/// A few calls always lie across the edge of a period, or are lost.
const UNREPORTED_CALLS_MAX: f64 = 5.0;
const REPORTED_SHARE_MIN: f64 = 0.8;

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct MapQuery {
    /// The period's start: `15m` (ago), RFC 3339, or Unix time. Five minutes before its end unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub since: Option<Moment>,
    /// The period's end. Now unless given
    #[arg(long, value_name = "TIME")]
    #[param(value_type = Option<String>)]
    pub until: Option<Moment>,
    /// Only the calls of requests that pass through an instance with this label, such as `namespace=prod`. Repeat it for more
    #[arg(long, value_name = "KEY=VALUE")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[param(value_type = Option<Vec<String>>)]
    pub label: Vec<Label>,
    /// Also list what is new, has gone or has changed since the same period this long before, such as `7d`
    #[arg(long, value_name = "DURATION")]
    #[param(value_type = Option<String>)]
    pub against: Option<Length>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ServiceMap {
    pub period: Period,
    /// Those where most failures began first, then the busiest.
    pub services: Vec<MapService>,
    pub edges: Vec<MapEdge>,
    /// In order of name.
    pub queues: Vec<MapQueue>,
    /// Only if it was asked for.
    pub against: Option<Against>,
    pub coverage: Coverage,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MapService {
    /// Or the address of a peer with no agent.
    pub name: String,
    /// The requests that it served.
    pub traffic: Traffic,
    /// The calls to it, as their callers saw them.
    pub called: Traffic,
    pub seen: Seen,
    /// Failed requests whose failure began in it, as in the overview.
    pub first_failures: u64,
}

/// How much of a service's work its own agents reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Seen {
    Reported,
    /// It answered clearly more calls than it reported, so `traffic` says little.
    AgentSilent,
    /// Its host has an agent, but most calls to it have no span there, as when a broker confirms no message.
    Unrecorded,
    NoAgent,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MapEdge {
    pub caller: String,
    /// One of `services`. Null for the rest of a caller's peers with no agent, if those are too many to keep apart.
    pub callee: Option<String>,
    /// As the caller saw it.
    pub traffic: Traffic,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct MapQueue {
    /// As in the methods `send NAME` and `process NAME`.
    pub name: String,
    /// All its sends, as the producers saw them. Null if there was none.
    pub sent: Option<Traffic>,
    pub producers: Vec<QueueEnd>,
    pub consumers: Vec<QueueEnd>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct QueueEnd {
    /// One of `services`.
    pub service: String,
    /// The messages that it sent or processed.
    pub traffic: Traffic,
}

/// Services, queues and the calls between them, with rate, errors and latency
#[utoipa::path(get, path = "/api/v1/map", params(MapQuery),
    responses((status = OK, body = ServiceMap), (status = "default", body = Problem)))]
pub(super) async fn map(State(sources): Shared, Query(query): Query<MapQuery>) -> Answer<ServiceMap> {
    let (status_snapshot, stored) = tokio::try_join!(sources.status_snapshot(), sources.stored())?;
    let asked = Period::asked(query.since, query.until, USUAL_PERIOD, status_snapshot.now_ns)?;
    let period = stored.and_then(|stored| stored.overlap(asked)).unwrap_or(asked).widened(OPERATION_GRAIN_NS);
    let mut scope = Scope::default();
    let evidence_loader = EvidenceLoader::hold(&sources, &mut scope, period, stored, &status_snapshot).await?;
    scope.labels = Label::pairs(&query.label);
    let rollup = scope.rollup(&sources, whole(period, true)).await?;
    let roots = scope.rollup(&sources, whole(period, false)).await?;
    let seconds = seconds_covered(&rollup, stored);
    let services = services(&rollup, &evidence_loader, &monitored(&sources, &rollup, period), seconds);
    let edges = rollup.calls.by(|call| (call.service, evidence_loader.fleet.party(call)));
    let edges = edges.into_iter().map(|((caller, callee), load)| MapEdge {
        caller: caller.to_string(),
        callee: (!matches!(callee, Party::CalleeOf(_))).then(|| callee.to_string()),
        traffic: Traffic::of(load, seconds),
    });
    let mut coverage = status_snapshot.coverage(asked, Some(&rollup), &scope.unread);
    coverage.partial_because.extend(sources.removals(status_snapshot.now_ns).of_rollups(asked));
    let narrowing = RollupQuery { labels: scope.labels, ..RollupQuery::default() };
    Ok(Json(ServiceMap {
        period,
        services,
        edges: edges.collect(),
        queues: queues(&rollup, &roots.loose, seconds),
        against: sources.against(View::Map, [query.since, query.until], query.against, narrowing).await?,
        coverage,
    }))
}

fn queues(rollup: &Rollup, roots: &[Entry], seconds: f64) -> Vec<MapQueue> {
    let mut queues = BTreeMap::<&str, MapQueue>::new();
    let end = |service: Name, load| QueueEnd { service: service.to_string(), traffic: Traffic::of(load, seconds) };
    for (name, load) in rollup.calls.by(|call| topic(call.method, Exchange::Send)) {
        name.into_iter().for_each(|name| queues.entry(name).or_default().sent = Some(Traffic::of(load, seconds)));
    }
    for (key, load) in rollup.calls.by(|call| Some((topic(call.method, Exchange::Send)?, call.service))) {
        key.into_iter().for_each(|(name, service)| queues.entry(name).or_default().producers.push(end(service, load)));
    }
    for Entry { operation, requests } in roots {
        if let Some(name) = topic(operation.method, Exchange::Process) {
            queues.entry(name).or_default().consumers.push(end(operation.service, *requests));
        }
    }
    queues.into_iter().map(|(name, queue)| MapQueue { name: name.into(), ..queue }).collect()
}

/// The addresses that agents have declared, or at which they have seen a service answer.
fn monitored(sources: &Sources, rollup: &Rollup, period: Period) -> BTreeSet<IpAddr> {
    let mut addresses = BTreeSet::from_iter(rollup.sheet.listeners.iter().map(|(listener, _)| listener.address.ip()));
    if let Some(catalog) = sources.health().ok().and_then(|health| health.catalog()) {
        let times_ns = [period.since_ns(), period.until_ns()];
        catalog.read(|state| addresses.extend(times_ns.into_iter().flat_map(|ns| state.hosts.addresses_at(ns))));
    }
    addresses
}

fn services(
    rollup: &Rollup,
    evidence_loader: &EvidenceLoader,
    monitored: &BTreeSet<IpAddr>,
    seconds: f64,
) -> Vec<MapService> {
    let mut first_failures = BTreeMap::<Party, f64>::new();
    for (accusation, parts) in rollup.failures.iter().zip(evidence_loader.case().blame(&rollup.failures)) {
        for part in parts {
            let party = if let Party::CalleeOf(caller) = part.culprit.party {
                Party::Service(caller)
            } else {
                part.culprit.party
            };
            *first_failures.entry(party).or_default() += accusation.requests * part.share;
        }
    }
    let served = BTreeMap::from_iter(rollup.services.iter().map(|it| (Party::Service(it.service), it.load)));
    let (called, callers) = (
        rollup.calls.by(|call| evidence_loader.fleet.party(call)),
        rollup.calls.by(|call| Party::Service(call.service)),
    );
    // A Kubernetes Service may stand for peers with no agent.
    let observed = rollup
        .calls
        .by(|call| (!matches!(call.beyond, Beyond::UnobservedAt(_))).then(|| evidence_loader.fleet.party(call)));
    let is_unconfirmed = |call: &Site| {
        (call.address().is_some() || matches!(call.beyond, Beyond::MissingIn(_)))
            && topic(call.method, Exchange::Send).is_some()
    };
    let unconfirmed = rollup.calls.by(|call| is_unconfirmed(call).then(|| evidence_loader.fleet.party(call)));
    let parties =
        BTreeSet::from_iter(served.keys().chain(called.keys()).chain(callers.keys()).chain(first_failures.keys()));
    let service = |party: &Party| {
        let [served, called] = [&served, &called].map(|loads| loads.get(party).copied().unwrap_or_default());
        let answered = called.count.saturating_sub(called.failed) as f64;
        let covers = |calls: f64| served.count as f64 >= REPORTED_SHARE_MIN * calls - UNREPORTED_CALLS_MAX;
        let unconfirmed = unconfirmed.get(&Some(*party)).map_or(0.0, |load| load.count as f64);
        let seen = match party {
            Party::Service(_)
                if served.count == 0
                    && !observed.contains_key(&Some(*party))
                    && !callers.contains_key(party)
                    && called.count > 0 =>
            {
                Seen::NoAgent
            }
            Party::Service(_) if covers(answered) => Seen::Reported,
            Party::Service(_) if covers(answered - unconfirmed) => Seen::Unrecorded,
            Party::Service(_) => Seen::AgentSilent,
            Party::Address(address) if monitored.contains(&address.ip()) => Seen::Unrecorded,
            Party::Address(_) => Seen::NoAgent,
            Party::CalleeOf(_) => return None,
        };
        let [traffic, called] = [served, called].map(|load| Traffic::of(load, seconds));
        let first_failures = first_failures.get(party).map_or(0, |requests| requests.round() as u64);
        Some(MapService { name: party.to_string(), traffic, called, seen, first_failures })
    };
    let mut services = Vec::from_iter(parties.into_iter().filter_map(service));
    services.sort_by_key(|it| Reverse((it.first_failures, it.traffic.calls.max(it.called.calls))));
    services
}
