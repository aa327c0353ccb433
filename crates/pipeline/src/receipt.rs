//! The record of which spans a commit of traces used up. Recovery links everything that no receipt covers.
//!
//! A receipt is a run of sections. Each is a version byte and a list of hosts with the gaps between their ordinals.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_platform::NodeId;
use reqpath_records::{Name, Trace};
use rustc_hash::FxHashMap;

const VERSION: u8 = 1;

type Section<'a> = (u8, Vec<(Name, &'a [u8])>);

pub(crate) struct Receipt {
    pub spans: u64,
    /// Each host's first ordinal, then the steps to the following ones.
    hosts: Vec<(Name, Vec<u8>)>,
}

impl Receipt {
    pub fn of(traces: &[Trace]) -> Self {
        let mut ordinals = FxHashMap::<Name, Vec<u64>>::default();
        for placed in traces.iter().flat_map(|trace| &trace.spans) {
            ordinals.entry(placed.span.instance.host()).or_default().push(placed.span.ordinal);
        }
        let spans = ordinals.values().map(|ordinals| ordinals.len() as u64).sum();
        let encode = |(host, mut ordinals): (Name, Vec<u64>)| {
            ordinals.sort_unstable();
            (1..ordinals.len()).rev().for_each(|index| ordinals[index] -= ordinals[index - 1]);
            assert!(!ordinals[1..].contains(&0), "a span of {host} is in two traces");
            (host, postcard::to_stdvec(&ordinals).expect("numbers serialize"))
        };
        Receipt { spans, hosts: ordinals.into_iter().map(encode).collect() }
    }

    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.hosts.iter().map(|&(host, _)| host)
    }

    /// One section for each owner, where `owners` goes with [`Self::hosts`].
    pub fn encode(&self, owners: Vec<NodeId>) -> (Bytes, Vec<(NodeId, Range<u32>)>) {
        let mut by_owner = BTreeMap::<NodeId, Section>::new();
        for (owner, (host, steps)) in owners.into_iter().zip(&self.hosts) {
            by_owner.entry(owner).or_insert((VERSION, Vec::new())).1.push((*host, steps));
        }
        let (mut bytes, mut sections) = (Vec::new(), Vec::new());
        for (owner, section) in by_owner {
            let start = bytes.len() as u32;
            bytes = postcard::to_extend(&section, bytes).expect("a section serializes");
            sections.push((owner, start..bytes.len() as u32));
        }
        (bytes.into(), sections)
    }
}

/// The hosts of a section, each with what [`ordinals`] reads.
pub(crate) fn hosts_of(section: &[u8]) -> Result<Vec<(Name, &[u8])>> {
    ensure!(section.first() == Some(&VERSION), "a receipt is from a later release");
    Ok(postcard::from_bytes::<Section>(section)?.1)
}

pub(crate) fn ordinals(steps: &[u8]) -> Result<Vec<u64>> {
    let mut ordinals: Vec<u64> = postcard::from_bytes(steps)?;
    (1..ordinals.len()).for_each(|index| ordinals[index] += ordinals[index - 1]);
    Ok(ordinals)
}
