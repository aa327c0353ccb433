//! What nodes ask the catalog to record, and its answers. The Raft log holds them by their names, so never
//! rename one, and give a new field a default.

use std::ops::Range;

use reqpath_blobs::{AdmitError, BlobCommand, NewBlob};
use reqpath_platform::{NodeId, Pressure};
use reqpath_records::{Name, StreamId, StreamReport, WorkerId};
use reqpath_segments::{SegmentCommand, SegmentSummary};
use serde::{Deserialize, Serialize};

use crate::settings::SettingsCommand;
use crate::{Bar, Cost, HostNews, HostPartition, LiveWindowOrder, Pacing, Worker, migration};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Join),
    #[serde(rename = "Pulse")]
    Heartbeat(Heartbeat),
    Decide(Decision),
    /// A blob of batches. `readers` own its hosts in that epoch, and `head` lists the batches.
    #[serde(rename = "Pack")]
    LogObject {
        epoch: u64,
        blob: NewBlob,
        head: Range<u32>,
        readers: Vec<WorkerId>,
        news: Vec<(Name, HostNews)>,
    },
    /// These workers' agents are shipping, and no log object can be written.
    Stalled {
        readers: Vec<WorkerId>,
    },
    /// From level 5. A node has had these hosts' shipments for a while, and has not been able to acknowledge them.
    Delayed {
        hosts: Vec<Name>,
    },
    Seal(Seal),
    /// `keeps` are the host partitions that the worker has handed over, and of which it still keeps fragments.
    Checkpoint {
        #[serde(rename = "seat")]
        worker_id: WorkerId,
        number: u64,
        blob: NewBlob,
        progress: Progress,
        keeps: Vec<HostPartition>,
    },
    Blobs(BlobCommand),
    Segments(SegmentCommand),
    /// Moves a node's work and copies to the others, or with `false` gives it work again.
    Drain(NodeId, bool),
    /// The node has left the cluster, and its copies with it.
    ForgetNode(NodeId),
    /// The host is gone for good, so what its agent had not shipped is lost.
    RetireHost(Name),
    /// Gives up whatever depends on a blob of which no member has a sound copy.
    WriteOff,
    Settings(SettingsCommand),
    /// Lets the nodes of a restored cluster begin to work.
    FinishRestore,
    /// From level 3.
    #[serde(rename = "Oversight")]
    Alerting(crate::AlertingCommand),
    /// From level 5.
    Parcels(crate::ParcelCommand),
    /// Only ever read from a log that the first release wrote.
    Released(migration::Command),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// In spans of traces. Those that were pending are counted as their owners find them missing.
    WrittenOff(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the catalog does not know this node")]
    UnknownNode,
    #[error("the catalog does not know this host")]
    UnknownHost,
    #[error("the worker was lost")]
    #[serde(rename = "NoSeat")]
    NoLease,
    #[error("a worker was lost or a host partition has moved in the meantime")]
    OldEpoch,
    #[error(transparent)]
    Blob(#[from] AdmitError),
    #[error("what it would change has changed in the meantime")]
    Conflict,
    #[error("no other node could do its work")]
    LastNode,
    #[error("every blob has a copy on some member. If that one is gone for good, remove it with --force first")]
    NothingLost,
    #[error("nothing is given up during a restore. Finish it first with `reqpath cluster restore`")]
    Restoring,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub node: NodeId,
    /// Random at each start. A worker is one incarnation's, since the next cannot know what that has sent.
    pub incarnation: u64,
    pub address: String,
    pub url: String,
    pub cores: u32,
    /// Of its release. One before level 3 does not say, and the node's profile may still be that of its last run.
    #[serde(default)]
    pub level: u32,
}

/// A node's sign of life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    pub incarnation: u64,
    /// The newest entry that the node had applied. That entry was committed before this one got its time, so this
    /// one's time may stamp the traces sealed up to there.
    pub applied_index: u64,
    pub applied_ns: i64,
    pub cannot_reach: Vec<NodeId>,
    /// Its disk has lately been too full for a blob, or has failed to store one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub refuses_copies: bool,
    /// If it has a lease.
    pub work: Option<Standing>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    #[serde(rename = "seat")]
    pub worker_id: WorkerId,
    /// Its horizon, and the view in which it has reached that.
    pub linked_ns: i64,
    pub view: u64,
    /// How much of the time its busiest stage computes.
    pub busy_percent: u8,
    /// How much of the processor time that its machine wanted has lately gone to other machines.
    #[serde(default)]
    pub stolen_percent: u8,
    /// Its deliveries queue on most of its links.
    #[serde(default)]
    pub is_filling: bool,
    #[serde(default)]
    pub memory: Pressure,
    /// What new blobs may still take of its node's disk, if they go there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub room_bytes: Option<u64>,
    /// The hosts whose agents should keep their batches for now.
    pub throttled: Vec<Name>,
    /// The credit of all its agents: they should keep the batches that were cut after this.
    #[serde(default)]
    pub takes_until_ns: Option<i64>,
    #[serde(default)]
    pub main: Pacing,
    /// With the epoch of its live window.
    #[serde(default)]
    #[serde(rename = "express")]
    pub live_pipeline: Option<(u64, Pacing)>,
}

/// All that changes who works on what. Every node applies it as it stands, whatever its own release would have chosen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// How many came before it, so that one made from an old state is refused.
    pub number: u64,
    #[serde(rename = "unseated")]
    pub dismissed: Vec<WorkerId>,
    #[serde(rename = "seated")]
    pub working: Vec<(WorkerId, Worker)>,
    pub barred: Option<(NodeId, Bar)>,
    #[serde(rename = "sectors")]
    pub join_partitions: Vec<(u16, WorkerId)>,
    /// A host partition moves at once if its owner has no lease. Otherwise that hands it over.
    #[serde(rename = "groups")]
    pub host_partitions: Vec<(HostPartition, WorkerId)>,
    #[serde(default)]
    #[serde(rename = "slice")]
    pub live_window: Option<LiveWindowOrder>,
    /// From level 5. More times whose traces are split for want of memory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub splits_ns: Vec<Range<i64>>,
}

/// "These inputs gave these traces."
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    #[serde(rename = "seat")]
    pub worker_id: WorkerId,
    /// In which no worker that the traces draw on was lost, and the receipt's sections are addressed rightly.
    pub epoch: u64,
    /// Counts a worker's seals, so that one sent twice is taken once.
    pub number: u64,
    pub segments: Vec<(NewBlob, SegmentSummary)>,
    pub spans: u64,
    /// The ordinals of the spans used up.
    pub receipt: NewBlob,
    pub head: Range<u32>,
}

/// What a checkpoint holds: where another worker would take up these host partitions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub head: Range<u32>,
    /// It stands for the ingest log's log objects and receipts before these positions, and names no batch before the
    /// third.
    #[serde(rename = "packs_position")]
    pub log_objects_position: u64,
    pub receipts_position: u64,
    pub oldest_position: u64,
    /// In order, each with its tenure.
    #[serde(rename = "groups")]
    pub host_partitions: Vec<(HostPartition, u64, Cost)>,
    /// Those of them that go to their heirs now.
    pub handed_over: Vec<HostPartition>,
    /// Hosts whose times are no longer in doubt, and hosts to forget.
    pub trusted: Vec<Name>,
    pub long_gone: Vec<Name>,
    #[serde(default)]
    pub quiet: Vec<(Name, QuietStream)>,
    /// From level 5, as are the fields below. The host states that the checkpoint leaves out, and the blob if it is
    /// new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dormant: Option<DormantHostStates>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_dormant: Option<NewBlob>,
    /// In order: the host partitions of whose spans it holds the only copy. `None` stands for all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holds_spans_of: Option<Vec<HostPartition>>,
    /// From level 6, while the disks are short of room. In order: later stretches of the ingest log that it does not
    /// need either.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Range<u64>>,
}

/// A blob in the form of a checkpoint, with the state of hosts that have long been silent. Many checkpoints share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DormantHostStates {
    pub blob: reqpath_blobs::BlobId,
    pub head_start: u32,
    pub head_end: u32,
}

/// How far a stream had come when its agent fell quiet. If the checkpoint is lost, no log object is left to tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuietStream {
    pub id: StreamId,
    /// All that was taken counts as acknowledged.
    pub report: StreamReport,
    pub heard_ns: i64,
}
