//! The first release's catalog, kept only to open its data.
//!
//! That release worked out its views while it applied its log, and took or refused each seal by them. So the tail of
//! its log can only be read by doing exactly as it did, and nothing in here may change what it decides. The first
//! command of a later release freezes this state. Owners then make books of it, and it goes with their checkpoints.

mod balance;
mod command;
mod doubts;
mod feed;
mod first_form;
mod hosts;
mod replay;
mod roster;

use std::ops::Range;

use reqpath_blobs::BlobId;
use reqpath_platform::NodeId;
use reqpath_records::Name;
use serde::{Deserialize, Serialize};

pub use self::command::Command;
use self::feed::{Feed, FeedItem};
pub(crate) use self::first_form::{read_command, read_state};
use self::hosts::{Hosts, Start};
use crate::{Account, Moment, State};

type Piece = (BlobId, Range<u32>);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Released {
    roster: roster::Roster,
    hosts: Hosts,
    feed: Feed,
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
        for entry in self.feed.since(0) {
            match &entry.item {
                FeedItem::Receipt { sections, .. } => {
                    receipts.extend(sections.iter().map(|it| (entry.blob, it.1.clone())))
                }
                FeedItem::Batches(batches) => {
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
        self.feed.since(0).map(|entry| entry.blob).chain(self.checkpoint_blobs.iter().copied())
    }
}

impl State {
    /// False until the first command of this release, before which the hosts of an upgraded cluster are not listed.
    pub fn has_moved_on(&self) -> bool {
        self.has_moved_on
    }

    /// Does nothing once a later release has taken over.
    pub(crate) fn with_released(&mut self, change: impl FnOnce(&mut Released, &mut State)) {
        if !self.has_moved_on {
            let mut released = self.released.take().unwrap_or_default();
            change(&mut released, self);
            self.released = Some(released);
        }
    }

    /// Copies what is not about linking. A replica may have begun from any snapshot of the first release, so whatever
    /// else its log has left here is dropped.
    pub(crate) fn move_on(&mut self) {
        (self.roster, self.groups, self.hosts, self.feed) = Default::default();
        self.has_moved_on = true;
        let Some(released) = &self.released else { return };
        for (&id, old) in released.roster.nodes() {
            let node = self.roster.add(id);
            (node.address, node.url, node.draining) = (old.address.clone(), old.url.clone(), old.draining);
            (node.cores, node.pulsed_ns) = (old.cores, i64::MIN / 2);
        }
        for (name, old) in released.hosts.iter() {
            let host = self.hosts.add(name);
            (host.expired, host.is_doubted) = (old.account.expired, released.doubts.end(name).is_none());
        }
        self.roster.linked_ns = released.roster.linked_ns();
        (self.hosts.resumed_ns, self.hosts.forgotten) = (released.doubts.resumed_ns, released.hosts.forgotten.clone());
    }
}
