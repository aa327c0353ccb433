//! The record of which spans a commit of traces used up. Recovery links everything that no receipt covers.
//!
//! A receipt is a section for each seat that it concerns, and then a head that says where each is. A section is a
//! version byte and a list of hosts with the gaps between their ordinals.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::Groups;
use reqpath_records::{Name, Seat, Trace};
use rustc_hash::FxHashMap;

/// Of each host, the ordinals of its spans that are in committed traces.
pub(crate) type SealedOrdinals = Vec<(Name, Vec<u64>)>;

const VERSION: u8 = 1;

type Section<'a> = (u8, Vec<(Name, &'a [u8])>);
type Head = Vec<(Seat, Range<u32>)>;

pub(crate) struct Receipt {
    pub spans: u64,
    /// Each host's first ordinal, then the steps to the following ones.
    hosts: Vec<(Name, Vec<u8>)>,
}

pub(crate) struct EncodedReceipt {
    pub bytes: Bytes,
    pub head: Range<u32>,
    sections: Head,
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

    /// Which hosts go into each seat's section: those that it owns, and those of which it still keeps fragments.
    pub fn address(&self, groups: &Groups) -> BTreeMap<Seat, Vec<usize>> {
        let mut by_seat = BTreeMap::<Seat, Vec<usize>>::new();
        for (index, &(host, _)) in self.hosts.iter().enumerate() {
            groups.of_host(host).keepers().for_each(|seat| by_seat.entry(seat).or_default().push(index));
        }
        by_seat
    }

    pub fn encode(&self, by_seat: BTreeMap<Seat, Vec<usize>>) -> EncodedReceipt {
        let (mut bytes, mut sections) = (Vec::new(), Vec::new());
        for (seat, indexes) in by_seat {
            let start = bytes.len() as u32;
            let hosts = indexes.into_iter().map(|index| (self.hosts[index].0, &self.hosts[index].1[..])).collect();
            bytes = postcard::to_extend::<Section, _>(&(VERSION, hosts), bytes).expect("a section serializes");
            sections.push((seat, start..bytes.len() as u32));
        }
        let start = bytes.len() as u32;
        let bytes = postcard::to_extend(&sections, bytes).expect("a head serializes");
        EncodedReceipt { head: start..bytes.len() as u32, bytes: bytes.into(), sections }
    }
}

impl EncodedReceipt {
    /// Empty if the receipt does not concern the seat.
    pub fn section(&self, seat: Seat) -> Bytes {
        let found = self.sections.iter().find(|(other, _)| *other == seat);
        found.map(|(_, range)| self.bytes.slice(range.start as usize..range.end as usize)).unwrap_or_default()
    }
}

pub(crate) fn read_head(head: &[u8]) -> Result<Head> {
    Ok(postcard::from_bytes(head)?)
}

/// The section's hosts, each with its sealed ordinals in order.
pub(crate) fn read_section(section: &[u8]) -> Result<SealedOrdinals> {
    let Some(&version) = section.first() else { return Ok(Vec::new()) };
    ensure!(version == VERSION, "a receipt is from a later release");
    let read = |(host, steps): (Name, &[u8])| {
        let mut ordinals: Vec<u64> = postcard::from_bytes(steps)?;
        (1..ordinals.len()).for_each(|index| ordinals[index] += ordinals[index - 1]);
        Ok((host, ordinals))
    };
    postcard::from_bytes::<Section>(section)?.1.into_iter().map(read).collect()
}
