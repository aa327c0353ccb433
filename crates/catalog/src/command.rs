//! What nodes ask the catalog to record, and its answers. The Raft log holds them by their names, so never
//! rename one, and give a new field a default.

use std::ops::Range;

use reqpath_blobs::{AdmitError, BlobCommand, NewBlob};
use reqpath_platform::NodeId;
use reqpath_records::{Name, StreamId, StreamReport};
use reqpath_store::{SegmentCommand, SegmentSummary};
use serde::{Deserialize, Serialize};

use crate::cost::Cost;
use crate::settings::SettingsCommand;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Join),
    Pulse(Pulse),
    Ingest(Ingest),
    Seal(Seal),
    Checkpoint(Checkpoint),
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
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// For each arrival in order, the number of its stream's next batch.
    Ingested(Vec<u64>),
    /// In spans.
    WrittenOff(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the catalog does not know this node")]
    UnknownNode,
    #[error("the catalog does not know this host")]
    UnknownHost,
    #[error("the work belongs to an earlier view")]
    OldView,
    #[error(transparent)]
    Blob(#[from] AdmitError),
    #[error("more spans were sealed than were stored")]
    Unbalanced,
    #[error("the segments changed in the meantime")]
    Conflict,
    #[error("no other node could do its work")]
    LastNode,
    #[error("every blob has a copy on some member. If that one is gone for good, remove it with --force first")]
    NothingLost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub node: NodeId,
    /// Random at each start. A process works only in views that name its incarnation, since it cannot know what an
    /// earlier one sent.
    pub incarnation: u64,
    pub address: String,
    pub url: String,
    pub cores: u32,
}

/// A node's sign of life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulse {
    pub node: NodeId,
    pub incarnation: u64,
    /// The newest entry that the node had applied. That entry was committed before this one got its time, so this
    /// one's time may stamp the traces sealed up to there.
    pub applied_index: u64,
    pub applied_ns: i64,
    /// The view that the rest describes.
    pub view: u64,
    /// The feed's horizon as far as the node has linked.
    pub linked_ns: i64,
    /// How much of the time its busiest stage computes.
    pub busy_percent: u8,
    pub cannot_reach: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ingest {
    /// Holds the bodies of the batches, if there are any.
    pub blob: Option<NewBlob>,
    pub arrivals: Vec<Arrival>,
}

/// One shipment, less its bodies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub host: Name,
    pub stream: StreamId,
    pub report: StreamReport,
    pub batches: Vec<BatchArrival>,
    /// When the oldest batch that is left in the agent's spool was cut, if any is left.
    pub backlog_since_ns: Option<i64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchArrival {
    pub number: u64,
    pub spans: u32,
    pub taken: Taken,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Taken {
    Stored {
        bytes: Range<u32>,
        /// The batch's watermark in cluster time, as well as its agent knows it.
        watermark_ns: i64,
    },
    Refused(Name),
}

/// "These inputs gave these traces."
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub node: NodeId,
    pub view: u64,
    /// Counts a node's seals in a view, so that one sent twice is taken once.
    pub number: u64,
    pub segments: Vec<(NewBlob, SegmentSummary)>,
    pub spans: u64,
    /// The ordinals of the spans used up, in one section for each owner of their hosts.
    pub receipt: NewBlob,
    pub sections: Vec<(NodeId, Range<u32>)>,
}

/// Where another node would take up this node's hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub node: NodeId,
    pub view: u64,
    pub blob: NewBlob,
    pub hosts: Vec<HostCheckpoint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostCheckpoint {
    pub host: Name,
    pub tenure: u64,
    /// The blob's `bytes` stand for all of the feed before this position.
    pub position: u64,
    pub bytes: Range<u32>,
    /// How many of the host's spans receipts have covered.
    pub sealed: u64,
    pub cost: Cost,
}
