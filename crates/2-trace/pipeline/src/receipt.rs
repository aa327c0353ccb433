//! The record of which spans a commit of traces used up. Recovery links everything that no receipt covers.
//!
//! A receipt is a section for each worker that it concerns, and then a head that says where each is. A section is a
//! version byte, a list of hosts with the gaps between their ordinals, and any number of parts. A part is a tag and
//! bytes, and a reader skips those that it does not know. The writer's own section has what its linkers have decided.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::HostPartitions;
use reqpath_records::{Name, WorkerId};
use reqpath_segments::SpanTable;
use reqpath_segments::packing::{Numbering, grouped};

use crate::detached::Finding;

/// Of each host, the ordinals of its spans that are in committed traces.
pub(crate) type SealedOrdinals = Vec<(Name, Vec<u64>)>;

/// Of each host, the causes that were found for calls that are parted from their requests.
pub(crate) type Causes = Vec<(Name, Vec<Finding>)>;

const VERSION: u8 = 1;
/// The tags of parts.
const CAUSES: u8 = 1;

type Hosts<'a> = (u8, Vec<(Name, &'a [u8])>);
type Part<'a> = (u8, &'a [u8]);
type Head = Vec<(WorkerId, Range<u32>)>;

/// What a receipt tells some workers.
#[derive(Default)]
pub(crate) struct Section {
    pub sealed: SealedOrdinals,
    pub causes: Causes,
}

pub(crate) struct Receipt {
    pub spans: u64,
    /// Each host's first ordinal, then the steps to the following ones.
    hosts: Vec<(Name, Vec<u8>)>,
    /// Each with the worker whose section it goes into, and its tag.
    parts: Vec<(WorkerId, u8, Vec<u8>)>,
}

pub(crate) struct EncodedReceipt {
    pub bytes: Bytes,
    pub head: Range<u32>,
    sections: Head,
}

impl Receipt {
    pub fn of<'a>(tables: impl IntoIterator<Item = &'a SpanTable>) -> Self {
        let (mut hosts, mut pairs) = (Numbering::default(), Vec::new());
        for table in tables {
            let of_source = Vec::from_iter(table.sources().iter().map(|source| hosts.number(source.instance.host())));
            pairs.extend(table.rows().iter().map(|row| (of_source[row.source as usize], row.ordinal)));
        }
        let mut by_host = grouped(hosts.list.len(), pairs.iter().copied());
        let encode = |(number, host): (usize, Name)| {
            let ordinals = by_host.of_mut(number);
            ordinals.sort_unstable();
            (1..ordinals.len()).rev().for_each(|index| ordinals[index] -= ordinals[index - 1]);
            assert!(!ordinals[1..].contains(&0), "a span of {host} is in two traces");
            (
                host,
                postcard::to_extend(ordinals, Vec::with_capacity(2 * ordinals.len() + 16)).expect("numbers serialize"),
            )
        };
        let hosts = hosts.list.into_iter().enumerate().map(encode).collect();
        Receipt { spans: pairs.len() as u64, hosts, parts: Vec::new() }
    }

    /// Whoever takes over from a worker reads that worker's sections.
    pub fn with_causes(mut self, owner: WorkerId, causes: &Causes) -> Self {
        let encode = || (owner, CAUSES, postcard::to_stdvec(causes).expect("causes serialize"));
        self.parts.extend((!causes.is_empty()).then(encode));
        self
    }

    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty() && self.parts.is_empty()
    }

    /// Which hosts go into each worker's section: those that it owns, and those of which it still keeps fragments.
    pub fn address(&self, host_partitions: &HostPartitions) -> BTreeMap<WorkerId, Vec<usize>> {
        let mut by_worker = BTreeMap::from_iter(self.parts.iter().map(|&(worker_id, ..)| (worker_id, Vec::new())));
        for (index, &(host, _)) in self.hosts.iter().enumerate() {
            host_partitions
                .of_host(host)
                .keepers()
                .for_each(|worker_id| by_worker.entry(worker_id).or_default().push(index));
        }
        by_worker
    }

    pub fn encode(&self, by_worker: BTreeMap<WorkerId, Vec<usize>>) -> EncodedReceipt {
        let (mut bytes, mut sections) = (Vec::new(), Vec::new());
        for (worker_id, indexes) in by_worker {
            let start = bytes.len() as u32;
            let hosts = indexes.into_iter().map(|index| (self.hosts[index].0, &self.hosts[index].1[..])).collect();
            bytes = postcard::to_extend::<Hosts, _>(&(VERSION, hosts), bytes).expect("a section serializes");
            for (_, tag, part) in self.parts.iter().filter(|part| part.0 == worker_id) {
                bytes = postcard::to_extend::<Part, _>(&(*tag, part), bytes).expect("a part serializes");
            }
            sections.push((worker_id, start..bytes.len() as u32));
        }
        let start = bytes.len() as u32;
        let bytes = postcard::to_extend(&sections, bytes).expect("a head serializes");
        EncodedReceipt { head: start..bytes.len() as u32, bytes: bytes.into(), sections }
    }
}

impl EncodedReceipt {
    /// Empty if the receipt does not concern the worker.
    pub fn section(&self, worker_id: WorkerId) -> Bytes {
        let found = self.sections.iter().find(|(other, _)| *other == worker_id);
        found.map(|(_, range)| self.bytes.slice(range.start as usize..range.end as usize)).unwrap_or_default()
    }
}

pub(crate) fn read_head(head: &[u8]) -> Result<Head> {
    Ok(postcard::from_bytes(head)?)
}

/// Each host's ordinals are in order.
pub(crate) fn read_section(section: &[u8]) -> Result<Section> {
    let Some(&version) = section.first() else { return Ok(Section::default()) };
    ensure!(version == VERSION, "a receipt is from a later release");
    let read = |(host, steps): (Name, &[u8])| {
        let mut ordinals: Vec<u64> = postcard::from_bytes(steps)?;
        (1..ordinals.len()).for_each(|index| ordinals[index] += ordinals[index - 1]);
        Ok((host, ordinals))
    };
    let ((_, hosts), mut rest) = postcard::take_from_bytes::<Hosts>(section)?;
    let mut section = Section { sealed: hosts.into_iter().map(read).collect::<Result<_>>()?, causes: Vec::new() };
    while !rest.is_empty() {
        let (tag, part);
        ((tag, part), rest) = postcard::take_from_bytes::<Part>(rest)?;
        if tag == CAUSES {
            section.causes = postcard::from_bytes(part)?;
        }
    }
    Ok(section)
}

impl Section {
    pub fn add(&mut self, other: Section) {
        self.sealed.extend(other.sealed);
        self.causes.extend(other.causes);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// What the heirs of a worker read of a receipt with these causes.
    pub fn through_receipt(causes: &Causes) -> Section {
        let receipt = Receipt::of([]).with_causes(WorkerId(1), causes);
        read_section(&receipt.encode(receipt.address(&HostPartitions::default())).section(WorkerId(1))).unwrap()
    }

    #[test]
    fn readers_skip_the_parts_that_they_do_not_know() {
        let (host, worker_id) = (Name::new("host"), WorkerId::default());
        let hosts = vec![(host, postcard::to_stdvec(&[3u64, 2][..]).unwrap())];
        let receipt = Receipt { spans: 2, hosts, parts: vec![(worker_id, u8::MAX, vec![7; 300])] };
        let receipt = receipt.with_causes(worker_id, &vec![(host, Vec::new())]);
        let section = receipt.encode(receipt.address(&HostPartitions::default())).section(worker_id);
        let Section { sealed, causes } = read_section(&section).unwrap();
        assert_eq!((sealed, causes.len()), (vec![(host, vec![3, 5])], 1));
        // As the releases that knew of no parts read it.
        assert_eq!(postcard::from_bytes::<Hosts>(&section).unwrap().1.len(), 1);
    }
}
