//! The map, which adds up all traces, held against what was shipped.

use std::collections::BTreeMap;

use anyhow::Result;
use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::census::Census;
use crate::nodes::Nodes;
use crate::rogue;
use crate::shipped::{Load, Shipped};

/// The map widens its period to this.
const MAP_GRAIN_NS: i64 = 10 * SECOND_NS;

/// Callers, callees, and how many joined calls a sample has between them.
pub type Edges = Vec<(Name, Name, i64)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Maps {
    /// It has whatever an earlier run left.
    before: Map,
    after: Map,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Map {
    #[serde(skip)]
    since_ns: i64,
    services: Vec<MapService>,
    edges: Vec<MapEdge>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MapService {
    name: Name,
    traffic: Traffic,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MapEdge {
    caller: Name,
    callee: Option<Name>,
    traffic: Traffic,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Traffic {
    pub calls: i64,
    pub failed: i64,
    p50_ns: Option<i64>,
    p99_ns: Option<i64>,
}

impl Map {
    /// From well before a run that begins at about this time.
    pub async fn before(nodes: &Nodes, start_ns: i64) -> Result<Self> {
        let since_ns = (start_ns.div_euclid(MAP_GRAIN_NS) - 1) * MAP_GRAIN_NS;
        Ok(Map { since_ns, ..nodes.page("map", since_ns..start_ns).await? })
    }

    /// By service and whether it is the caller: spans, and those that failed.
    fn counts(&self) -> impl Iterator<Item = ((Name, bool), [i64; 2])> {
        let served = self.services.iter().map(|it| ((it.name, false), it.traffic));
        let all = served.chain(self.edges.iter().map(|it| ((it.caller, true), it.traffic)));
        all.filter(|((service, _), _)| service.as_str() != rogue::SERVICE).map(|(key, it)| (key, [it.calls, it.failed]))
    }
}

impl Maps {
    pub async fn read(nodes: &Nodes, before: Map, until_ns: i64) -> Result<Self> {
        Ok(Maps { after: nodes.page("map", before.since_ns..until_ns).await?, before })
    }

    /// `shipped` and `census` are of the whole fleet.
    pub fn failures(
        &self,
        shipped: &Shipped,
        census: Option<&Census>,
        edges: &Edges,
        agents_died: bool,
    ) -> Vec<String> {
        let drawn: FxHashMap<_, _> = self.after.edges.iter().map(|it| ((it.caller, it.callee), it.traffic)).collect();
        let lacks = |&&(caller, callee, calls): &&(Name, Name, i64)| {
            drawn.get(&(caller, Some(callee))).is_none_or(|traffic| traffic.calls < calls)
        };
        let lacking = edges.iter().find(lacks);
        let lacking = lacking.map(|(caller, callee, _)| format!("the map lacks calls from {caller} to {callee}"));
        let misdirected = census.and_then(|census| self.misdirected_calls(shipped, census));
        [self.miscounted_service(shipped, agents_died), lacking, misdirected].into_iter().flatten().collect()
    }

    fn miscounted_service(&self, shipped: &Shipped, agents_died: bool) -> Option<String> {
        let mut excess = BTreeMap::<(Name, bool), [i64; 2]>::new();
        let mut count = |key, counts: [i64; 2], sign: i64| {
            excess.entry(key).or_default().iter_mut().zip(counts).for_each(|(sum, count)| *sum += sign * count);
        };
        for (map, sign) in [(&self.before, -1), (&self.after, 1)] {
            map.counts().for_each(|(key, counts)| count(key, counts, sign));
        }
        for (&service, loads) in &shipped.loads {
            for (load, is_caller) in loads.iter().zip([false, true]) {
                count((service, is_caller), [load.spans as i64, load.failed as i64], -1);
            }
        }
        let is_off = |[spans, failed]: [i64; 2]| spans < 0 || (spans > 0 && !agents_died) || failed != 0;
        if let Some(((service, _), [spans, failed])) = excess.into_iter().find(|(_, excess)| is_off(*excess)) {
            return Some(format!("the map is off by {spans} spans and {failed} failures of {service}"));
        }
        let is_too_fast_or_slow = |&&MapService { name, traffic }: &&MapService| {
            let Some([load, _]) = shipped.loads.get(&name).filter(|[load, _]| load.spans > 0) else { return false };
            ![(0.5, traffic.p50_ns), (0.99, traffic.p99_ns)]
                .iter()
                .all(|it| it.1.is_some_and(|ns| load.allows(it.0, ns)))
        };
        let wrong = self.after.services.iter().filter(|_| self.before.services.is_empty()).find(is_too_fast_or_slow);
        wrong.map(|service| format!("the map has wrong latencies for {}", service.name))
    }

    /// A request that is no trace's root was joined to a call, so an edge must lead to it. The callers' sums are exact,
    /// so no edge can have too many unless it takes them from calls that were not joined.
    fn misdirected_calls(&self, shipped: &Shipped, census: &Census) -> Option<String> {
        let incoming = |map: &Map, service| -> i64 {
            map.edges.iter().filter(|edge| edge.callee == Some(service)).map(|edge| edge.traffic.calls).sum()
        };
        let is_off = |&(&service, [served, _]): &(&Name, &[Load; 2])| {
            let joined = served.spans as i64 - census.entered.get(&service).copied().unwrap_or(0) as i64;
            incoming(&self.after, service) - incoming(&self.before, service) < joined
        };
        let (service, _) = shipped.loads.iter().find(is_off)?;
        Some(format!("the map's calls to {service} are not those that traces have"))
    }
}
