//! Host states as a checkpoint: the assembler's checkpoint, a part for each host partition that has had a host, the
//! hosts' [models](super::models), and then a head that says where each is. A part has its fields by name, so a release may add and remove some.
//!
//! [Dormant](super::dormant) host states are in a second blob of the same form, which is read first.

pub(super) mod positional;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqpath_catalog::{HostPartition, StreamMemo};
use reqpath_link::InstanceReport;
use reqpath_platform::tagged;
use reqpath_records::Name;
use reqpath_records::status::Ledger;
use serde::{Deserialize, Serialize};

use super::{Holder, HostState, HostStates, Stored, models};
use crate::packed;

/// The first release's checkpoints had version 1.
const POSITIONAL: u8 = 2;
const TAGGED: u8 = 3;

#[derive(Serialize, Deserialize)]
pub(super) struct Head {
    version: u8,
    #[serde(rename = "lore")]
    pub assembler_checkpoint: Range<u32>,
    pub parts: Vec<(HostPartition, Range<u32>)>,
    /// They follow the rest, where the previous release does not look.
    #[serde(skip)]
    pub models: Vec<(Name, Range<u32>)>,
}

#[derive(Serialize, Deserialize)]
struct Part<B> {
    forgotten: Ledger,
    horizon_ns: Option<i64>,
    hosts: Vec<Host<B>>,
    /// Their dormant host states no longer hold.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    outdated: Vec<Name>,
}

/// A blob, and the place of its head.
pub(crate) type Saved = (Vec<reqpath_blobs::Part>, Range<u32>);

#[derive(Serialize, Deserialize)]
struct Host<B> {
    name: Name,
    #[serde(rename = "book")]
    host_state: B,
    /// All are left to link, since the linker that had them will be gone.
    #[serde(with = "packed")]
    batches: Vec<Stored>,
    #[serde(default, with = "packed", skip_serializing_if = "Vec::is_empty")]
    marks: Vec<u8>,
    streams: StreamMemo,
    /// A next owner answers with these until its first step.
    reports: Option<Vec<InstanceReport>>,
}

/// A backlog behind a present that is sealed leaves millions of ordinals missing in a row.
pub(super) mod in_runs {
    use serde::{Deserializer, Serializer};

    use crate::ordinals::Ordinals;

    pub fn serialize<S: Serializer>(set: &Ordinals, out: S) -> Result<S::Ok, S::Error> {
        crate::packed::serialize(&set.runs(), out)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Ordinals, D::Error> {
        crate::packed::deserialize(input).map(Ordinals::from_runs)
    }
}

impl<'a> Host<&'a HostState> {
    fn of(name: Name, host_state: &'a HostState) -> Self {
        let (streams, reports) = (host_state.account.memo.clone(), host_state.reports.clone());
        Host {
            name,
            host_state,
            batches: host_state.linked.iter().chain(&host_state.unlinked).cloned().collect(),
            marks: host_state.encode_marks(),
            streams,
            reports,
        }
    }
}

impl Host<HostState> {
    fn restore(self, horizon_ns: Option<i64>) -> (Name, HostState) {
        let Host { name, mut host_state, mut batches, marks, streams, reports } = self;
        batches.iter_mut().for_each(|batch| batch.marks = host_state.first_marks(batch.stream, batch.cut_ns));
        host_state.account.memo = streams;
        let mut host_state =
            HostState { unlinked: batches.into(), former_horizon_ns: horizon_ns, reports, ..host_state };
        host_state.decode_marks(&marks);
        (name, host_state)
    }
}

impl<B> Part<B> {
    fn of(
        parts: &mut BTreeMap<HostPartition, Self>,
        host_partition: HostPartition,
        horizon_ns: Option<i64>,
    ) -> &mut Self {
        let (forgotten, hosts, outdated) = Default::default();
        parts.entry(host_partition).or_insert(Part { forgotten, horizon_ns, hosts, outdated })
    }
}

/// Some host states at one moment. The rest of the work on their blob needs no lock on them.
pub(crate) struct Parts {
    parts: Vec<(HostPartition, Vec<u8>)>,
    models: Vec<(Name, Bytes)>,
}

impl Parts {
    fn of(parts: BTreeMap<HostPartition, Part<&HostState>>) -> Self {
        let all = parts.values().flat_map(|part| &part.hosts).map(|it| (it.name, it.host_state.models.clone()));
        Parts {
            models: all.filter(|(_, it)| models::are_compressed(it)).collect(),
            parts: parts.iter().map(|(&host_partition, part)| (host_partition, tagged::encode(part))).collect(),
        }
    }

    pub fn finish(self, assembler_checkpoint: Vec<u8>) -> Saved {
        let (mut head, mut bytes) = (
            Head {
                version: TAGGED,
                assembler_checkpoint: 0..assembler_checkpoint.len() as u32,
                parts: Vec::new(),
                models: Vec::new(),
            },
            assembler_checkpoint,
        );
        for (host_partition, part) in self.parts {
            let start = bytes.len() as u32;
            bytes.extend(tagged::compress(part));
            head.parts.push((host_partition, start..bytes.len() as u32));
        }
        let (mut end, mut blob) = (bytes.len() as u32, vec![(None, bytes.into())]);
        for (host, models) in self.models {
            let start = end;
            end += models.len() as u32;
            head.models.push((host, start..end));
            blob.push((Some(host), models));
        }
        let head = postcard::to_stdvec(&(&head, &head.models)).expect("a head serializes");
        let place = end..end + head.len() as u32;
        blob.push((None, head.into()));
        (blob, place)
    }
}

impl<H: Holder> HostStates<H> {
    /// A new blob of dormant host states, if one is due. The checkpoints that follow leave those out.
    pub fn encode_dormant(&mut self, horizon_ns: i64) -> Option<Parts> {
        let at_rest = self.hosts.iter().filter(|(_, host_state)| host_state.is_at_rest(horizon_ns));
        self.dormant.renew(at_rest.map(|(&host, _)| host).collect()).then(|| {
            let mut parts = BTreeMap::new();
            for &host in &self.dormant.current {
                Part::of(&mut parts, HostPartition::of(host), None).hosts.push(Host::of(host, &self.hosts[&host]));
            }
            Parts::of(parts)
        })
    }

    pub fn encode(&self) -> Parts {
        let (mut parts, horizon_ns) = (BTreeMap::new(), self.saved_horizon_ns);
        for (&host, host_state) in self.hosts.iter().filter(|(host, _)| !self.dormant.current.contains(host)) {
            Part::of(&mut parts, HostPartition::of(host), horizon_ns).hosts.push(Host::of(host, host_state));
        }
        for &host in &self.dormant.outdated {
            Part::of(&mut parts, HostPartition::of(host), horizon_ns).outdated.push(host);
        }
        for (&host_partition, kept) in self.host_partitions.iter().filter(|(_, kept)| kept.forgotten.captured > 0) {
            Part::of(&mut parts, host_partition, horizon_ns).forgotten = kept.forgotten.clone();
        }
        parts.retain(|host_partition, _| self.host_partitions.contains_key(host_partition));
        Parts::of(parts)
    }

    pub(super) fn decode_part(&mut self, head: &Head, host_partition: HostPartition, part: &[u8]) -> Result<()> {
        let (forgotten, hosts) = if head.version == TAGGED {
            let Part::<HostState> { forgotten, horizon_ns, hosts, outdated } = tagged::decode(part)?;
            outdated.iter().for_each(|host| _ = self.hosts.remove(host));
            (forgotten, hosts.into_iter().map(|host| host.restore(horizon_ns)).collect())
        } else {
            positional::decode(part)?
        };
        self.host_partitions.entry(host_partition).or_default().forgotten = forgotten;
        self.hosts.extend(hosts.into_iter().map(|(name, host_state)| (name, host_state.into())));
        Ok(())
    }

    /// The places of its hosts' models, after their parts have been decoded.
    pub(super) fn models_in(&self, head: &Head) -> Vec<(Name, Range<u32>)> {
        head.models.iter().filter(|(host, _)| self.hosts.contains_key(host)).cloned().collect()
    }
}

impl Head {
    pub fn decode(head: &[u8]) -> Result<Self> {
        ensure!(matches!(head, [POSITIONAL | TAGGED, ..]), "a checkpoint is from a later release");
        let (head, rest) = postcard::take_from_bytes(head)?;
        Ok(Head { models: if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest)? }, ..head })
    }
}
