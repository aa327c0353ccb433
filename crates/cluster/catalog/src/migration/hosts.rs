//! Every host whose agent has shipped: who links it, where linking would resume, and its account.

use std::collections::BTreeSet;
use std::ops::Range;

use reqpath_blobs::BlobId;
use reqpath_platform::NodeId;
use reqpath_records::status::Ledger;
use reqpath_records::{Name, SECOND_NS};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::command::{Arrival, HostCheckpoint, Taken};
use super::ingest_log::BatchRef;
use super::roster::View;
use crate::Moment;
use crate::cost::Cost;
use crate::ledger::{Account, add_intake};

/// A host that is silent this long, with all its spans sealed, needs no owner and no checkpoints.
const DORMANT_AFTER_NS: i64 = 600 * SECOND_NS;
const FORGOTTEN_AFTER_NS: i64 = 30 * 24 * 3600 * SECOND_NS;

/// The map's order differs between nodes, so nothing that is applied may depend on it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Hosts {
    by_name: FxHashMap<Name, Host>,
    /// Counts changes of owner.
    tenures: u64,
    /// The intake of hosts that were forgotten.
    pub forgotten: Ledger,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Host {
    pub owner: Option<NodeId>,
    /// Changes with the owner. Work in memory is valid for one tenure.
    pub tenure: u64,
    /// `None` while the host is dormant.
    pub resume: Option<Resume>,
    pub cost: Cost,
    pub account: Account,
    pub heard: Moment,
    pub watermark_ns: i64,
    pub shipped_through_ns: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resume {
    pub position: u64,
    pub start: Start,
}

/// What is known of a host at its resume position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Start {
    /// All spans before this ordinal are sealed, and nothing has been learned.
    Fresh {
        ordinal: u64,
    },
    Checkpoint {
        blob: BlobId,
        bytes: Range<u32>,
    },
}

impl Hosts {
    pub fn get(&self, name: Name) -> Option<&Host> {
        self.by_name.get(&name)
    }

    /// In no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (Name, &Host)> {
        self.by_name.iter().map(|(&name, host)| (name, host))
    }

    pub fn account_mut(&mut self, name: Name) -> Option<&mut Account> {
        self.by_name.get_mut(&name).map(|host| &mut host.account)
    }

    /// Takes the batches that continue their stream, and returns the stream's next number.
    pub fn receive(&mut self, arrival: Arrival, now: Moment, stored: &mut Vec<BatchRef>) -> u64 {
        let host = self.by_name.entry(arrival.host).or_default();
        host.heard = now;
        host.shipped_through_ns = arrival.backlog_since_ns.unwrap_or(i64::MAX).min(now.time_ns);
        let mut ordinal = host.account.stored;
        let mut refusals = Vec::new();
        let stream = host.account.note_report(arrival.stream, arrival.report, now.time_ns);
        stream.broken_off |= arrival.batches.first().is_some_and(|batch| batch.number > stream.next_number);
        for batch in arrival.batches {
            if batch.number != stream.next_number {
                continue;
            }
            stream.next_number += 1;
            stream.taken += u64::from(batch.spans);
            match batch.taken {
                Taken::Stored { bytes, watermark_ns } => {
                    stored.push(BatchRef { host: arrival.host, first_ordinal: ordinal, spans: batch.spans, bytes });
                    ordinal += u64::from(batch.spans);
                    host.watermark_ns = watermark_ns;
                }
                Taken::Refused(reason) => refusals.push((reason, batch.spans)),
            }
        }
        let next_number = stream.next_number;
        host.account.stored = ordinal;
        refusals.into_iter().for_each(|(reason, spans)| host.account.refuse(reason, spans.into()));
        next_number
    }

    /// Gives an owner to the host of a batch that is about to enter the ingest log at `position`, if it was dormant.
    pub fn wake(&mut self, batch: &BatchRef, position: u64, view: &View) {
        let Some(host) = self.by_name.get_mut(&batch.host).filter(|host| host.resume.is_none()) else { return };
        host.resume = Some(Resume { position, start: Start::Fresh { ordinal: batch.first_ordinal } });
        // A guess until the first checkpoint, good enough to spread hosts by.
        host.cost = Cost { millionths: batch.spans.saturating_mul(20), is_pinned: false };
        let in_turn = view.workers.get(self.tenures as usize % view.workers.len().max(1));
        self.set_owner(batch.host, in_turn.map(|worker| worker.node));
    }

    pub fn set_owner(&mut self, name: Name, owner: Option<NodeId>) {
        if let Some(host) = self.by_name.get_mut(&name) {
            self.tenures += 1;
            (host.owner, host.tenure) = (owner, self.tenures);
        }
    }

    /// Every host resumes at `position` as if all that it stored were sealed, and its owner forgets what it holds.
    pub fn start_afresh(&mut self, position: u64) {
        self.tenures += 1;
        for host in self.by_name.values_mut().filter(|host| host.resume.is_some()) {
            host.account.sealed = host.account.stored;
            host.resume = Some(Resume { position, start: Start::Fresh { ordinal: host.account.stored } });
            host.tenure = self.tenures;
        }
    }

    pub fn record_checkpoint(&mut self, checkpoint: HostCheckpoint, blob: BlobId, now: Moment) {
        let Some(host) = self.by_name.get_mut(&checkpoint.host) else { return };
        let is_newer = host.resume.as_ref().is_some_and(|resume| resume.position <= checkpoint.position);
        if host.tenure != checkpoint.tenure || !is_newer {
            return;
        }
        host.account.sealed = host.account.sealed.max(checkpoint.sealed);
        host.cost = checkpoint.cost;
        let start = Start::Checkpoint { blob, bytes: checkpoint.bytes };
        host.resume = Some(Resume { position: checkpoint.position, start });
        if host.account.sealed == host.account.stored && now.uptime_ns - host.heard.uptime_ns > DORMANT_AFTER_NS {
            host.resume = None;
            self.set_owner(checkpoint.host, None);
        }
    }

    pub fn forget_the_long_gone(&mut self, now: Moment) {
        self.by_name.retain(|_, host| {
            let gone = host.resume.is_none() && now.uptime_ns - host.heard.uptime_ns > FORGOTTEN_AFTER_NS;
            if gone {
                host.account.retired = true;
                add_intake(&mut self.forgotten, &host.account.ledger(0));
            }
            !gone
        });
    }

    /// The earliest ingest log position that any host would resume from.
    pub fn least_position(&self) -> Option<u64> {
        self.resumes().map(|resume| resume.position).min()
    }

    pub fn checkpoint_blobs(&self) -> BTreeSet<BlobId> {
        let blob = |resume: &Resume| match resume.start {
            Start::Checkpoint { blob, .. } => Some(blob),
            Start::Fresh { .. } => None,
        };
        self.resumes().filter_map(blob).collect()
    }

    fn resumes(&self) -> impl Iterator<Item = &Resume> {
        self.by_name.values().filter_map(|host| host.resume.as_ref())
    }
}
