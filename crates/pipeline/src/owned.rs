//! All the hosts that this node links, worked on in parallel. Nothing here waits for a disk or a peer.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rayon::prelude::*;
use reqpath_catalog::HostCheckpoint;
use reqpath_link::Library;
use reqpath_records::{Linked, Name};
use rustc_hash::FxHashMap;

use crate::host::OwnedHost;
use crate::pace::{self, Pressure};
use crate::receipt;

/// Less than this is linked sooner than the other threads wake and go back to sleep.
const PARALLEL_SPANS_MIN: u64 = 1000;

#[derive(Default)]
pub(crate) struct OwnedHosts {
    pub by_name: FxHashMap<Name, OwnedHost>,
    library: Library,
}

impl OwnedHosts {
    pub fn apply_receipts(&mut self, sections: &[Bytes]) -> Result<()> {
        for section in sections {
            for (host, steps) in receipt::hosts_of(section)? {
                if let Some(host) = self.by_name.get_mut(&host) {
                    receipt::ordinals(steps)?.into_iter().for_each(|ordinal| host.sealed.insert(ordinal));
                }
            }
        }
        Ok(())
    }

    pub fn step(&mut self, horizon_ns: i64, pressure: Pressure) -> Vec<Arc<Linked>> {
        let mut due: Vec<_> = self.by_name.values_mut().filter(|host| host.has_work(horizon_ns)).collect();
        pace::adjust(due.iter_mut().map(|host| &mut host.pace).collect(), pressure);
        let spans: u64 =
            due.iter().flat_map(|host| &host.arrived).map(|batch| batch.ordinals.end - batch.ordinals.start).sum();
        if spans < PARALLEL_SPANS_MIN {
            return due.into_iter().map(|host| host.step(&self.library)).collect();
        }
        // The dearest go first, so that no core is left with a long job at the end.
        due.sort_by_key(|host| Reverse(host.cost));
        let step = |(order, host): (usize, &mut OwnedHost)| (order, host.step(&self.library));
        let mut linked: Vec<_> = due.into_iter().enumerate().par_bridge().map(step).collect();
        linked.sort_unstable_by_key(|&(order, _)| order);
        linked.into_iter().map(|(_, linked)| linked).collect()
    }

    pub fn least_effort(&self) -> f32 {
        self.by_name.values().map(|host| host.pace.effort).fold(1.0, f32::min)
    }

    pub fn output_again(&mut self) -> Vec<Arc<Linked>> {
        self.each().filter_map(OwnedHost::output_again).collect()
    }

    /// The parts of a checkpoint's blob, and what the catalog should record of each.
    pub fn checkpoint(
        &mut self,
        position: u64,
        horizon_ns: i64,
        since_last: Duration,
    ) -> (Vec<Bytes>, Vec<HostCheckpoint>) {
        self.by_name.values().for_each(|host| self.library.learn_from(&host.linker));
        let (parts, mut hosts): (Vec<Bytes>, Vec<HostCheckpoint>) =
            self.each().map(|host| host.checkpoint(position, horizon_ns, since_last)).unzip();
        let mut offset = 0;
        for (part, host) in parts.iter().zip(&mut hosts) {
            host.bytes = offset..offset + part.len() as u32;
            offset = host.bytes.end;
        }
        (parts, hosts)
    }

    fn each(&mut self) -> impl ParallelIterator<Item = &mut OwnedHost> {
        self.by_name.values_mut().collect::<Vec<_>>().into_par_iter()
    }
}
