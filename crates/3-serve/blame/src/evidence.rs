//! A period's figures as a graph of services. Both ends of each call are known exactly, so little of it depends on
//! which request a call was linked to.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Endpoint, Exchange, Kind, Name, Stuck};
use reqpath_store::Rollup;
use reqpath_store::figures::{Beyond, Sheet, Site};

use crate::flow::{Flow, Series, Track};
use crate::inquiry::Alibis;
use crate::purpose::{is_connect, is_probe, is_web, topic};
use crate::scale::*;
use crate::{Directory, Party, Present, Steps, Timeline};

pub(crate) struct Edge {
    pub caller: Name,
    pub callee: Party,
    pub flow: Flow,
    /// Samples of the waits and answers on those of its connections that give no calls.
    pub marks: Flow,
    /// Where calls went that were not joined, with their numbers in each step.
    pub addresses: BTreeMap<Endpoint, Vec<f64>>,
    /// Another service that had one of those addresses while calls went there.
    pub other_owner: Option<Party>,
    /// A sample of its calls, by the method of the request that made them.
    pub parents: BTreeMap<Name, f64>,
}

/// All lists of numbers are by step.
#[derive(Default)]
pub struct Evidence {
    pub timeline: Timeline,
    pub requests: Vec<f64>,
    /// Failed requests, by the site and the reason of their first failure.
    pub(crate) failures: BTreeMap<(Site, Name), Vec<f64>>,
    pub(crate) served: BTreeMap<Name, Flow>,
    /// Sorted by caller and callee.
    pub(crate) edges: Vec<Edge>,
    /// By service: the signs that its host has refused connections on a port that it serves.
    pub(crate) refusals: BTreeMap<Name, Vec<f64>>,
    /// The same for connections that failed in their handshake. Those may be a scanner's, or a client's fault.
    pub(crate) handshakes: BTreeMap<Name, Vec<f64>>,
    /// The signs that a broker has stopped reading, by the end that gave them.
    pub(crate) stalled: BTreeMap<(Party, Kind), Vec<f64>>,
    /// The services that are sent requests which give no span.
    pub(crate) unread: BTreeSet<Name>,
    /// Whether it is known what is open now.
    pub(crate) is_live: bool,
    pub(crate) alibis: Alibis,
    /// Indexes into `edges`.
    inbound: BTreeMap<Party, Vec<usize>>,
    pub(crate) directory: Directory,
    /// By service: the steps in which one of its callees was down.
    pub(crate) callees_down: BTreeMap<Name, Steps>,
    fronts: Vec<Name>,
}

type Edges = BTreeMap<(Name, Party), Edge>;

impl Edge {
    pub fn is_unreadable(&self) -> bool {
        !self.marks.series.is_empty()
    }
}

pub(crate) fn add_to(sums: &mut [f64], more: impl IntoIterator<Item = f64>) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

impl Evidence {
    /// The roll-ups follow each other on the timeline. `present` is `None` unless the period reaches the present.
    pub fn new(timeline: Timeline, rollups: &[Rollup], present: Option<&Present>) -> Self {
        let mut evidence = Evidence { timeline, is_live: present.is_some(), ..Evidence::default() };
        evidence.directory.asked = evidence.timeline.period;
        rollups.iter().for_each(|rollup| evidence.directory.learn(rollup));
        let (mut edges, length) = (Edges::new(), evidence.timeline.seconds.len());
        rollups.iter().for_each(|rollup| evidence.append(rollup, &mut edges));
        for &(service, ref stuck @ Stuck { kind, method, peer, .. }) in present.into_iter().flat_map(|it| &it.stuck) {
            let site = Site { service, method, kind, beyond: peer.map_or(Beyond::Nothing, Beyond::MissingAt) };
            let flow = match kind {
                Kind::Server => evidence.served.entry(service).or_default(),
                Kind::Client => &mut evidence.edge_among(&mut edges, &site).flow,
            };
            flow.series_mut(method, length).overdue.push(stuck.into());
        }
        evidence.edges = edges.into_values().collect();
        let Evidence { served, edges, inbound, timeline, .. } = &mut evidence;
        edges.iter().enumerate().for_each(|(at, edge)| inbound.entry(edge.callee).or_default().push(at));
        let calls = edges.iter_mut().map(|it| (&it.caller, &mut it.flow));
        for (service, flow) in served.iter_mut().chain(calls) {
            let unheard = present.and_then(|it| it.unheard_seconds.get(service));
            for series in &mut flow.series {
                series.unheard_seconds = unheard.map_or(0.0, |it| it.iter().sum::<f64>() / it.len() as f64);
                series.find_patience(timeline);
                series.keep_overdue(timeline);
            }
        }
        evidence.callees_down = evidence.find_callees_down();
        let recent = rollups.iter().max_by_key(|rollup| rollup.steps.len());
        evidence.fronts = recent.map_or_else(Vec::new, |rollup| evidence.find_fronts(&rollup.sheet));
        evidence
    }

    fn append(&mut self, Rollup { sheet, steps, failures, .. }: &Rollup, edges: &mut Edges) {
        let (first, length) = (self.requests.len(), self.timeline.seconds.len());
        let add = |sums: &mut Vec<f64>, more: &mut dyn Iterator<Item = f64>| {
            sums.resize(length, 0.0);
            add_to(&mut sums[first..], more);
        };
        self.requests.extend(steps.iter().map(|step| step.requests.count as f64));
        for it in failures {
            add(self.failures.entry((it.site, it.reason)).or_default(), &mut it.steps.iter().copied());
        }
        for (site, steps) in &sheet.sites {
            let mut counts = steps.iter().map(|figures| figures.spans);
            match site.kind {
                kind if site.is_stall() => {
                    add(self.stalled.entry((self.directory.party(site), kind)).or_default(), &mut counts)
                }
                Kind::Server if site.is_unreadable() => _ = self.unread.insert(site.service),
                Kind::Server if site.is_failed_connection() => {
                    let served = self.directory.failed_on_served_ports(sheet, site.service, steps.len());
                    let marks = if is_connect(site.method) { &mut self.refusals } else { &mut self.handshakes };
                    add(marks.entry(site.service).or_default(), &mut counts.zip(served).map(|(all, it)| all.min(it)));
                }
                Kind::Server => self.served.entry(site.service).or_default().add(site, first, steps, length),
                Kind::Client if site.is_unreadable() => {
                    self.edge_among(edges, site).marks.add(site, first, steps, length)
                }
                Kind::Client => {
                    let edge = self.edge_among(edges, site);
                    edge.flow.add(site, first, steps, length);
                    edge.other_owner = edge.other_owner.or_else(|| self.directory.other_owner(site));
                    site.address().into_iter().for_each(|it| add(edge.addresses.entry(it).or_default(), &mut counts));
                }
            }
        }
        for &(request, calls) in &sheet.reaches {
            if let Some(edge) = edges.get_mut(&(request.service, self.party(&Site { kind: Kind::Client, ..request }))) {
                *edge.parents.entry(request.method).or_default() += calls as f64;
            }
        }
    }

    fn edge_among<'a>(&self, edges: &'a mut Edges, site: &Site) -> &'a mut Edge {
        let (caller, callee) = (site.service, self.party(site));
        edges.entry((caller, callee)).or_insert_with(|| {
            let (flow, marks, addresses, parents) = Default::default();
            Edge { caller, callee, flow, marks, addresses, other_owner: None, parents }
        })
    }

    /// The services whose own requests cannot be read and come from outside, so that their calls stand in for those.
    pub fn fronts(&self) -> &[Name] {
        &self.fronts
    }

    fn find_fronts(&self, sheet: &Sheet) -> Vec<Name> {
        let is_front = |&&(service, relays_web): &&(Name, bool)| {
            let is_mark = |site: &Site| site.service == service && site.kind == Kind::Server && site.is_unreadable();
            let is_idle = self.served.get(&service).is_none_or(|flow| flow.work().next().is_none());
            !self.edges_to(Party::Service(service)).any(Edge::is_unreadable)
                && (sheet.sites.iter().any(|(site, _)| is_mark(site)) || relays_web && is_idle)
        };
        sheet.relays.iter().filter(is_front).map(|&(service, _)| service).collect()
    }

    pub(crate) fn methods(&self) -> impl Iterator<Item = (Name, &Flow, &Series)> {
        self.served.iter().flat_map(|(&service, flow)| flow.series.iter().map(move |series| (service, flow, series)))
    }

    /// The methods that users call from outside, whoever else calls them too.
    pub(crate) fn entries(&self) -> impl Iterator<Item = (Name, &Flow, &Series)> {
        self.methods().filter(|&(service, _, series)| self.is_entry(service, series))
    }

    /// The methods that process messages.
    pub(crate) fn consumers(&self) -> impl Iterator<Item = (Name, &Flow, &Series)> {
        self.methods().filter(|it| topic(it.2.method, Exchange::Process).is_some())
    }

    pub(crate) fn is_entry(&self, service: Name, series: &Series) -> bool {
        let edges = |of_fronts| {
            self.edges_to(Party::Service(service)).filter(move |edge| self.fronts.contains(&edge.caller) == of_fronts)
        };
        let in_requests = |track: &Track| track.total(|it| it.in_requests);
        let is_outside = |served: &Track, calls: f64| in_requests(served) > (1.0 + RARE) * calls;
        let calls = edges(false).filter_map(|edge| edge.flow.method(series.method)).map(|it| in_requests(it));
        // The two sides of a call may name its method differently, so the service's sums must agree.
        is_outside(series, calls.sum())
            && (is_outside(&self.served[&service], edges(false).map(|edge| in_requests(&edge.flow)).sum())
                || edges(true).any(|edge| edge.flow.method(series.method).is_some()))
    }

    pub(crate) fn has_entries(&self, service: Name) -> bool {
        self.served.get(&service).is_some_and(|flow| flow.series.iter().any(|series| self.is_entry(service, series)))
    }

    /// Whether it serves HTTP or gRPC that can be read, beyond health checks.
    pub(crate) fn is_read(&self, service: Name) -> bool {
        let mut series = self.served.get(&service).into_iter().flat_map(|flow| &flow.series);
        series.any(|it| is_web(it.method) && !is_probe(it.method))
    }

    /// The service itself for a request, and the callee for a call.
    pub fn party(&self, site: &Site) -> Party {
        self.directory.party(site)
    }

    pub(crate) fn edges_from(&self, caller: Name) -> &[Edge] {
        let from = self.edges.partition_point(|edge| edge.caller < caller);
        &self.edges[from..][..self.edges[from..].partition_point(|edge| edge.caller == caller)]
    }

    pub(crate) fn edges_of(&self, caller: Party) -> &[Edge] {
        caller.service().map_or(&[], |service| self.edges_from(service))
    }

    pub(crate) fn edges_to(&self, callee: Party) -> impl Iterator<Item = &Edge> + Clone {
        self.inbound.get(&callee).into_iter().flatten().map(|&at| &self.edges[at])
    }

    pub fn calls(&self, caller: &str, callee: Party) -> bool {
        self.edges_to(callee).any(|edge| edge.caller.as_str() == caller)
    }

    /// The other edges from an edge's caller.
    pub(crate) fn siblings<'a>(&'a self, edge: &'a Edge) -> impl Iterator<Item = &'a Edge> {
        self.edges_from(edge.caller).iter().filter(|other| other.callee != edge.callee)
    }

    /// The other edges to an edge's callee.
    pub(crate) fn other_callers<'a>(&'a self, edge: &'a Edge) -> impl Iterator<Item = &'a Edge> {
        self.edges_to(edge.callee).filter(|other| other.caller != edge.caller)
    }

    /// A service, and all from which calls lead to it in any number of hops.
    pub(crate) fn upstream(&self, service: Name) -> BTreeSet<Name> {
        closure([service], |callee| self.edges_to(Party::Service(callee)).map(|edge| edge.caller))
    }

    /// All to which a party's calls lead, and all whose calls lead to it, in any number of hops.
    pub fn in_line_with(&self, party: Party) -> BTreeSet<Party> {
        let callees = |caller| self.edges_from(caller).iter().map(|edge| edge.callee);
        let below = closure(party.service(), |caller| callees(caller).filter_map(Party::service));
        self.callers_of(party).into_iter().map(Party::Service).chain(below.into_iter().flat_map(callees)).collect()
    }

    pub(crate) fn edge(&self, caller: Name, callee: Party) -> Option<&Edge> {
        let edges = self.edges_from(caller);
        edges.binary_search_by_key(&callee, |edge| edge.callee).ok().map(|at| &edges[at])
    }

    pub(crate) fn series(&self, service: Name, method: Name) -> Option<&Series> {
        self.served.get(&service)?.method(method)
    }

    pub(crate) fn served_by(&self, party: Party) -> Option<&Flow> {
        self.served.get(&party.service()?)
    }
}

/// Some services, and all that can be reached from them.
pub(crate) fn closure<Next: IntoIterator<Item = Name>>(
    first: impl IntoIterator<Item = Name>,
    next: impl Fn(Name) -> Next,
) -> BTreeSet<Name> {
    let mut seen = BTreeSet::from_iter(first);
    let mut waiting = Vec::from_iter(seen.iter().copied());
    while let Some(service) = waiting.pop() {
        waiting.extend(next(service).into_iter().filter(|&it| seen.insert(it)));
    }
    seen
}
