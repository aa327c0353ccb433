//! What the first release's nodes logged.

use std::ops::Range;

use reqpath_blobs::{BlobCommand, NewBlob};
use reqpath_platform::NodeId;
use reqpath_records::{Name, StreamId, StreamReport};
use reqpath_segments::{SegmentCommand, SegmentSummary};
use serde::{Deserialize, Serialize};

use crate::{Cost, Join};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Join),
    #[serde(rename = "Pulse")]
    Heartbeat(Heartbeat),
    Ingest(Ingest),
    Seal(Seal),
    Checkpoint(Checkpoint),
    Blobs(BlobCommand),
    Segments(SegmentCommand),
    Drain(NodeId, bool),
    ForgetNode(NodeId),
    RetireHost(Name),
    WriteOff,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub node: NodeId,
    pub incarnation: u64,
    pub applied_index: u64,
    pub applied_ns: i64,
    pub view: u64,
    pub linked_ns: i64,
    pub busy_percent: u8,
    pub cannot_reach: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ingest {
    pub blob: Option<NewBlob>,
    pub arrivals: Vec<Arrival>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub host: Name,
    pub stream: StreamId,
    pub report: StreamReport,
    pub batches: Vec<BatchArrival>,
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
    Stored { bytes: Range<u32>, watermark_ns: i64 },
    Refused(Name),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub node: NodeId,
    pub view: u64,
    pub number: u64,
    pub segments: Vec<(NewBlob, SegmentSummary)>,
    pub spans: u64,
    pub receipt: NewBlob,
    pub sections: Vec<(NodeId, Range<u32>)>,
}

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
    pub position: u64,
    pub bytes: Range<u32>,
    pub sealed: u64,
    pub cost: Cost,
}
