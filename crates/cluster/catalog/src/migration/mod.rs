//! The one-way migration of the first release's catalog.
//!
//! That release worked out its views while it applied its log, and took or refused each seal by them. So the tail of
//! its log can only be read by doing exactly as it did, and nothing in here may change what it decides. The first
//! command of a later release ends the migration. What is left is data: owners make host states of it, and it goes with
//! their checkpoints.

mod balance;
mod command;
mod doubts;
mod first_form;
mod gate;
mod hosts;
mod ingest_log;
mod replay;
mod roster;

use std::ops::Range;

use reqpath_blobs::BlobId;
use reqpath_platform::NodeId;
use reqpath_records::Name;
use serde::{Deserialize, Serialize};

pub use self::command::Command;
use self::hosts::{Hosts, Start};
use self::ingest_log::{IngestLog, IngestLogItem};
use crate::{Account, Moment};

type Piece = (BlobId, Range<u32>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Released {
    roster: roster::Roster,
    hosts: Hosts,
    #[serde(rename = "feed")]
    ingest_log: IngestLog,
    stored: u64,
    checkpoint_blobs: Vec<BlobId>,
    due: replay::Due,
    doubts: doubts::Doubts,
}

/// What is needed to go on with some hosts.
pub struct Left {
    pub hosts: Vec<LeftHost>,
    /// The sections of all receipts that may name their spans.
    pub receipts: Vec<Piece>,
}

pub struct LeftHost {
    pub name: Name,
    pub account: Account,
    pub heard: Moment,
    pub watermark_ns: i64,
    pub shipped_through_ns: i64,
    /// The ordinal from which its times are believed. `None` if they are not yet.
    pub doubted_below: Option<u64>,
    /// Without a checkpoint, all spans before `first_ordinal` are sealed.
    pub checkpoint: Option<Piece>,
    pub first_ordinal: u64,
    pub next_ordinal: u64,
    /// Each with its ordinals.
    pub batches: Vec<(Piece, Range<u64>)>,
}

impl Released {
    pub fn left(&self, is_wanted: impl Fn(Name) -> bool) -> Left {
        let host = |(name, host): (Name, &hosts::Host)| {
            let (checkpoint, first_ordinal) = match host.resume.as_ref().map(|resume| &resume.start) {
                None => (None, host.account.stored),
                Some(&Start::Fresh { ordinal }) => (None, ordinal),
                Some(Start::Checkpoint { blob, bytes }) => (Some((*blob, bytes.clone())), 0),
            };
            LeftHost {
                name,
                account: host.account.clone(),
                heard: host.heard,
                watermark_ns: host.watermark_ns,
                shipped_through_ns: host.shipped_through_ns,
                doubted_below: self.doubts.end(name),
                checkpoint,
                first_ordinal,
                next_ordinal: host.account.stored,
                batches: Vec::new(),
            }
        };
        let mut hosts = Vec::from_iter(self.hosts.iter().filter(|&(name, _)| is_wanted(name)).map(host));
        hosts.sort_unstable_by_key(|host| host.name);
        let mut receipts = Vec::new();
        for entry in self.ingest_log.since(0) {
            match &entry.item {
                IngestLogItem::Receipt { sections, .. } => {
                    receipts.extend(sections.iter().map(|it| (entry.blob, it.1.clone())))
                }
                IngestLogItem::Batches(batches) => {
                    for batch in batches {
                        let Ok(index) = hosts.binary_search_by_key(&batch.host, |host| host.name) else { continue };
                        hosts[index].batches.push(((entry.blob, batch.bytes.clone()), batch.ordinals()));
                    }
                }
            }
        }
        Left { hosts, receipts }
    }

    pub(crate) fn knows(&self, node: NodeId) -> bool {
        self.roster.nodes().contains_key(&node)
    }

    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.ingest_log.since(0).map(|entry| entry.blob).chain(self.checkpoint_blobs.iter().copied())
    }
}
