//! A period's figures as a graph of services. Both ends of each call are known exactly, so none of it depends on
//! which request a call was linked to.

use std::collections::BTreeMap;
use std::fmt;

use reqpath_records::{Endpoint, Kind, Name, Stuck};
use rustc_hash::FxHashSet;

use crate::directory::Directory;
use crate::flow::{Flow, Series};
use crate::purpose::{is_probe, is_web};
use crate::strays::strays;
use crate::{Beyond, Figures, Sheet, Site, Steps};

/// An entry gets at least this many requests from outside for each one from a monitored service.
const OUTSIDE_SHARE_MIN: f64 = 0.01;

/// Who can be blamed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Party {
    Service(Name),
    /// No service was ever seen to answer there.
    Address(Endpoint),
    /// Some callee of this service, of which not even the address was kept.
    CalleeOf(Name),
}

/// The steps of time that evidence is kept by.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// How much of each step is stored.
    pub seconds: Vec<f64>,
    /// Those that were asked about.
    pub period: Steps,
    /// Samples from long before, which come first.
    pub distant: Steps,
    /// How often one host's capture may have broken off while spans of the period were open.
    pub restarts: usize,
}

pub(crate) struct Edge {
    pub caller: Name,
    pub callee: Party,
    pub flow: Flow,
    /// Samples of the waits and answers on those of its connections that give no calls.
    pub marks: Flow,
    /// Where calls went that were not joined, with their numbers in each step.
    pub addresses: BTreeMap<Endpoint, Vec<f64>>,
}

pub struct Evidence {
    pub(crate) timeline: Timeline,
    pub(crate) served: BTreeMap<Name, Flow>,
    /// Sorted by caller and callee.
    pub(crate) edges: Vec<Edge>,
    /// By service: the signs, in each step, that its host has refused connections to it.
    pub(crate) refusals: BTreeMap<Name, Flow>,
    /// The same for connections that failed in their handshake. Those may be a scanner's, or a client's fault.
    pub(crate) handshakes: BTreeMap<Name, Flow>,
    /// How many of both, in each step, were on ports where the service has no requests.
    pub(crate) strays: BTreeMap<Name, Vec<f64>>,
    /// Whether it is known what is open now.
    pub(crate) is_live: bool,
    /// Indexes into `edges`.
    inbound: BTreeMap<Party, Vec<usize>>,
    pub directory: Directory,
    fronts: Vec<Name>,
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Party::Service(service) => service.fmt(f),
            Party::Address(address) => address.fmt(f),
            Party::CalleeOf(caller) => write!(f, "a callee of {caller}"),
        }
    }
}

impl Timeline {
    /// Those for which anything is stored.
    pub(crate) fn all(&self) -> Steps {
        (0..self.seconds.len()).filter(|&step| self.seconds[step] > 0.0).collect()
    }

    pub(crate) fn recent(&self) -> Steps {
        self.all() - self.distant
    }

    /// Each distant step by itself, since an incident may reach back to some of them.
    pub(crate) fn distant_samples(&self) -> impl Iterator<Item = Steps> {
        (self.distant & self.all()).iter().map(|step| Steps::from_iter([step]))
    }
}

impl Edge {
    pub fn is_unreadable(&self) -> bool {
        !self.marks.series.is_empty()
    }
}

impl Evidence {
    /// The sheets follow each other on the timeline, each with its number of steps. `stuck` is by service, and `None`
    /// unless the period reaches the present.
    pub fn new(timeline: Timeline, sheets: &[(&Sheet, usize)], stuck: Option<&[(Name, Stuck)]>) -> Self {
        let (mut directory, length) = (Directory::default(), timeline.seconds.len());
        sheets.iter().for_each(|(sheet, _)| directory.learn(sheet));
        let (mut served, mut edges) = (BTreeMap::<Name, Flow>::new(), BTreeMap::new());
        let (mut refusals, mut handshakes, mut first_step) = (BTreeMap::new(), BTreeMap::new(), 0);
        for &(sheet, sheet_steps) in sheets {
            for (site, steps) in &sheet.sites {
                if site.is_unreadable() {
                    if site.kind == Kind::Client {
                        edge_of(&mut edges, &directory, site, length).marks.add(site, first_step, steps, length);
                    }
                    continue;
                }
                if site.kind == Kind::Server {
                    let flows = match site.method.as_str() {
                        "handshake" => &mut handshakes,
                        "connect" => &mut refusals,
                        _ => &mut served,
                    };
                    flows.entry(site.service).or_default().add(site, first_step, steps, length);
                    continue;
                }
                let edge = edge_of(&mut edges, &directory, site, length);
                edge.flow.add(site, first_step, steps, length);
                if let Some(address) = site.address() {
                    let calls = edge.addresses.entry(address).or_insert_with(|| vec![0.0; length]);
                    calls[first_step..].iter_mut().zip(steps).for_each(|(calls, more)| *calls += more.spans);
                }
            }
            first_step += sheet_steps;
        }
        let recent = sheets.iter().max_by_key(|(_, steps)| steps).map(|&(sheet, _)| sheet);
        let flows = served.values_mut().chain(edges.values_mut().map(|edge| &mut edge.flow));
        flows.flat_map(|flow| &mut flow.series).for_each(|series| series.find_patience(&timeline));
        for (service, stuck @ Stuck { kind, method, peer, .. }) in stuck.into_iter().flatten() {
            let site = Site {
                service: *service,
                method: *method,
                kind: *kind,
                beyond: peer.map_or(Beyond::Nothing, Beyond::MissingAt),
            };
            match kind {
                Kind::Server => served.entry(*service).or_default().note_stuck(stuck, &timeline),
                Kind::Client => edge_of(&mut edges, &directory, &site, length).flow.note_stuck(stuck, &timeline),
            }
        }
        let flows = served.values_mut().chain(edges.values_mut().map(|edge| &mut edge.flow));
        flows.flat_map(|flow| &mut flow.series).for_each(|series| series.weigh_doubtful(&timeline));
        let edges: Vec<Edge> = edges.into_values().collect();
        let mut inbound = BTreeMap::<_, Vec<_>>::new();
        edges.iter().enumerate().for_each(|(at, edge)| inbound.entry(edge.callee).or_default().push(at));
        let mut evidence = Evidence {
            timeline,
            served,
            edges,
            inbound,
            refusals,
            handshakes,
            strays: strays(sheets, length),
            is_live: stuck.is_some(),
            directory,
            fronts: Vec::new(),
        };
        evidence.fronts = recent.map_or_else(Vec::new, |sheet| evidence.find_fronts(sheet));
        evidence
    }

    /// The services whose own requests cannot be read and come from outside, so that their calls stand in for those.
    pub fn fronts(&self) -> &[Name] {
        &self.fronts
    }

    fn find_fronts(&self, sheet: &Sheet) -> Vec<Name> {
        let is_front = |&&(service, relays_web): &&(Name, bool)| {
            let is_marked = sheet
                .sites
                .iter()
                .any(|(it, _)| it.service == service && it.kind == Kind::Server && it.is_unreadable());
            let mut served = self.served.get(&service).into_iter().flat_map(|flow| &flow.series);
            let is_inner = self.edges_to(Party::Service(service)).any(Edge::is_unreadable);
            !is_inner && (is_marked || relays_web && served.all(|series| is_probe(series.method)))
        };
        sheet.relays.iter().filter(is_front).map(|&(service, _)| service).collect()
    }

    /// The methods that users call from outside, whoever else calls them too.
    pub(crate) fn entries(&self) -> impl Iterator<Item = (Name, &Flow, &Series)> {
        self.served.iter().flat_map(move |(&service, flow)| {
            let entries = flow.series.iter().filter(move |series| self.is_entry(service, series));
            entries.map(move |series| (service, flow, series))
        })
    }

    pub(crate) fn is_entry(&self, service: Name, series: &Series) -> bool {
        let in_requests = |steps: &[Figures]| steps.iter().map(|figures| figures.in_requests).sum::<f64>();
        let inner = self.edges_to(Party::Service(service)).filter(|edge| !self.fronts.contains(&edge.caller));
        let (mut calls, mut all_calls) = (0.0, 0.0);
        for called in inner.flat_map(|edge| &edge.flow.series) {
            all_calls += in_requests(&called.steps);
            calls += if called.method == series.method { in_requests(&called.steps) } else { 0.0 };
        }
        let mut from_fronts = self.edges_to(Party::Service(service)).filter(|edge| self.fronts.contains(&edge.caller));
        let has_method = |edge: &Edge| edge.flow.series.iter().any(|called| called.method == series.method);
        // The two sides of a call may name its method differently, so the service's sums must agree.
        let is_outside = |served: f64, calls: f64| served > (1.0 + OUTSIDE_SHARE_MIN) * calls;
        is_outside(in_requests(&series.steps), calls)
            && (is_outside(in_requests(&self.served[&service].steps), all_calls) || from_fronts.any(has_method))
    }

    pub(crate) fn has_entries(&self, service: Name) -> bool {
        self.served.get(&service).is_some_and(|flow| flow.series.iter().any(|series| self.is_entry(service, series)))
    }

    /// Whether its answers are the first on a request's way that can be read.
    pub(crate) fn is_first_readable(&self, service: Name) -> bool {
        let is_read =
            |caller| self.served.get(&caller).is_some_and(|flow| flow.series.iter().any(|it| is_web(it.method)));
        let is_entry = |caller| self.edges_to(Party::Service(caller)).next().is_none();
        self.edges_to(Party::Service(service)).all(|edge| !is_read(edge.caller) && is_entry(edge.caller))
    }

    /// The service itself for a request, and the callee for a call.
    pub fn party(&self, site: &Site) -> Party {
        self.directory.party(site)
    }

    pub(crate) fn edges_from(&self, caller: Name) -> &[Edge] {
        let from = self.edges.partition_point(|edge| edge.caller < caller);
        &self.edges[from..][..self.edges[from..].partition_point(|edge| edge.caller == caller)]
    }

    pub(crate) fn edges_to(&self, callee: Party) -> impl Iterator<Item = &Edge> {
        self.inbound.get(&callee).into_iter().flatten().map(|&at| &self.edges[at])
    }

    /// The services that make calls, though none of their requests is seen and nothing is known to call them.
    pub(crate) fn headless(&self) -> impl Iterator<Item = Name> {
        let callers = self.edges.chunk_by(|edge, next| edge.caller == next.caller).map(|edges| edges[0].caller);
        callers.filter(|&it| !self.served.contains_key(&it) && !self.inbound.contains_key(&Party::Service(it)))
    }

    /// Whether many of its requests come from callers that have no agent.
    pub(crate) fn has_unseen_callers(&self, service: Name, steps: Steps) -> bool {
        let calls: f64 = self.edges_to(Party::Service(service)).map(|edge| edge.flow.over(steps).spans).sum();
        self.served.get(&service).is_some_and(|flow| flow.over(steps).spans > 1.1 * calls + 10.0)
    }

    /// Whether calls lead from one service to another, in any number of hops.
    pub(crate) fn reaches(&self, from: Name, to: Name) -> bool {
        let (mut seen, mut waiting) = (FxHashSet::from_iter([to]), vec![to]);
        while let Some(callee) = waiting.pop() {
            waiting.extend(self.edges_to(Party::Service(callee)).map(|edge| edge.caller).filter(|&it| seen.insert(it)));
        }
        seen.contains(&from)
    }

    pub(crate) fn edge(&self, caller: Name, callee: Party) -> Option<&Edge> {
        self.edges_from(caller).iter().find(|edge| edge.callee == callee)
    }

    pub(crate) fn series(&self, service: Name, method: Name) -> Option<&Series> {
        self.served.get(&service)?.series.iter().find(|series| series.method == method)
    }

    pub(crate) fn served_by(&self, party: Party) -> Option<&Flow> {
        let Party::Service(service) = party else { return None };
        self.served.get(&service)
    }
}

fn edge_of<'a>(
    edges: &'a mut BTreeMap<(Name, Party), Edge>,
    directory: &Directory,
    site: &Site,
    length: usize,
) -> &'a mut Edge {
    let (caller, callee) = (site.service, directory.party(site));
    edges.entry((caller, callee)).or_insert_with(|| {
        let flow = Flow { series: Vec::new(), steps: vec![Figures::default(); length] };
        Edge { caller, callee, flow, marks: Flow::default(), addresses: BTreeMap::new() }
    })
}
