//! Reads the assembler checkpoint in the checkpoints of earlier releases.

use reqpath_records::Name;
use rustc_hash::FxHashMap;

use super::AssemblerCheckpoint;
use crate::coverage::HostRecord;
use crate::routes::{CONNECTIONS_TO_PROVE, Route, RouteKey, Routes, Sightings, Strangers};

const VERSION: [u8; 2] = [0xff, 3];

/// Only the first is of use: whether the address was proven.
type Proof = (bool, Option<i64>, bool);
type OldRoutes = (Vec<(RouteKey, (Sightings, Proof, i64))>, Vec<(Name, (u32, u32, bool, Proof))>);

fn connections((is_proven, ..): Proof) -> u32 {
    if is_proven { CONNECTIONS_TO_PROVE } else { 0 }
}

pub(super) fn read(bytes: &[u8]) -> Option<AssemblerCheckpoint> {
    let (((routes, strangers), silent), rest) =
        postcard::take_from_bytes::<(OldRoutes, FxHashMap<Name, i64>)>(bytes.strip_prefix(&VERSION)?).ok()?;
    let (horizon_ns, awaited): (Option<i64>, Vec<Name>) = postcard::from_bytes(rest).unwrap_or_default();
    let route = |(key, (seen, proof, taught_ns))| (key, Route { seen, proven: connections(proof), taught_ns });
    let of_service =
        |(service, (_, _, _, proof))| (service, Strangers { proven: connections(proof), behind_nat: Vec::new() });
    let routes = Routes::of(routes.into_iter().map(route).collect(), strangers.into_iter().map(of_service).collect());
    let record = |name| {
        let reached_ns = silent.get(&name).copied().unwrap_or(i64::MIN);
        let (own_reported_ns, heard_ns) = (i64::MIN, reached_ns);
        let (watched_ns, silent_ns, uncovered, services) = Default::default();
        HostRecord { name, own_reported_ns, reached_ns, heard_ns, watched_ns, silent_ns, uncovered, services }
    };
    let hosts = awaited.into_iter().map(record).collect();
    Some(AssemblerCheckpoint { horizon_ns: horizon_ns.unwrap_or(i64::MIN), routes, hosts, work: Vec::new() })
}
