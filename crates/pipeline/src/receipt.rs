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

type Section = (u8, Vec<(Name, Vec<u64>)>);

pub(crate) struct Receipt {
    /// Each host's first ordinal, then the steps to the following ones.
    steps: Vec<(Name, Vec<u64>)>,
}

impl Receipt {
    pub fn of(traces: &[Trace]) -> Self {
        let mut ordinals = FxHashMap::<Name, Vec<u64>>::default();
        for placed in traces.iter().flat_map(|trace| &trace.spans) {
            ordinals.entry(placed.span.instance.host()).or_default().push(placed.span.ordinal);
        }
        let mut steps: Vec<_> = ordinals.into_iter().collect();
        for (_, ordinals) in &mut steps {
            ordinals.sort_unstable();
            (1..ordinals.len()).rev().for_each(|index| ordinals[index] -= ordinals[index - 1]);
            assert!(!ordinals[1..].contains(&0), "a span is in two traces");
        }
        Receipt { steps }
    }

    pub fn spans(&self) -> u64 {
        self.steps.iter().map(|(_, steps)| steps.len() as u64).sum()
    }

    pub fn hosts(&self) -> impl Iterator<Item = Name> {
        self.steps.iter().map(|&(host, _)| host)
    }

    /// One section for each owner, where `owners` goes with [`Self::hosts`].
    pub fn encode(self, owners: Vec<NodeId>) -> (Bytes, Vec<(NodeId, Range<u32>)>) {
        let mut by_owner = BTreeMap::<NodeId, Section>::new();
        for (owner, host) in owners.into_iter().zip(self.steps) {
            by_owner.entry(owner).or_insert((VERSION, Vec::new())).1.push(host);
        }
        let (mut bytes, mut sections) = (Vec::new(), Vec::new());
        for (owner, section) in by_owner {
            let start = bytes.len() as u32;
            bytes = postcard::to_extend(&section, bytes).expect("a section serializes");
            sections.push((owner, start..bytes.len() as u32));
        }
        (bytes.into(), sections)
    }

    pub fn decode(section: &[u8]) -> Result<Self> {
        ensure!(section.first() == Some(&VERSION), "a receipt is from a later release");
        Ok(Receipt { steps: postcard::from_bytes::<Section>(section)?.1 })
    }

    pub fn into_ordinals(self) -> impl Iterator<Item = (Name, impl Iterator<Item = u64>)> {
        let add = |ordinal: &mut u64, step| {
            *ordinal += step;
            Some(*ordinal)
        };
        self.steps.into_iter().map(move |(host, steps)| (host, steps.into_iter().scan(0, add)))
    }
}
