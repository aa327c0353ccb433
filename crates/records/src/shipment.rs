//! What an agent sends to a node, and the node's answer.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Name;

pub const SHIPMENT_BYTES_MAX: usize = 8 << 20;
/// Why spans were dropped that a crash caught on their way to the spool.
pub const AGENT_CRASHED: &str = "agent_crashed";

impl Shipment {
    /// Where on a node's HTTP address shipments are posted, and as what.
    pub const PATH: &str = "/api/ingest";
    pub const CONTENT_TYPE: &str = "application/x-reqpath-shipment";
}

/// Drawn at random at each start of an agent, so that batch numbers are never reused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId(pub u64);

/// One request's worth of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shipment {
    pub host: Name,
    pub stream: StreamId,
    pub report: StreamReport,
    /// Consecutive, from the first that is not acknowledged. May be empty.
    pub batches: Vec<EncodedBatch>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncodedBatch {
    /// Counts from zero in each stream, without gaps.
    pub number: u64,
    /// How many spans it holds, open ones aside. Kept outside the body so that an unreadable batch can be counted.
    pub spans: u32,
    /// When the batch entered the spool, in cluster time as well as the agent knows it.
    pub cut_ns: i64,
    pub body: Bytes,
}

/// The agent's own running counts for a stream, in spans: `captured = acknowledged + in_flight + dropped`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamReport {
    pub captured: u64,
    pub acknowledged: u64,
    pub in_flight: u64,
    pub dropped: BTreeMap<Name, u64>,
    /// Losses that never became spans, such as `kernel_dropped_packets` and `unparsed_bytes`.
    pub unseen: BTreeMap<Name, u64>,
    /// The most recent times in which the agent could not capture.
    pub gaps: Vec<CaptureGap>,
    /// The stream will capture no more.
    pub ended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CaptureGap {
    pub from_ns: i64,
    pub until_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    /// All batches below this number are durable, or counted as refused. A cluster that is behind takes fewer than
    /// it was sent, or none, and the agent sends the rest again after a pause.
    pub next_number: u64,
    /// Cluster time when the request arrived and when the answer left.
    pub received_ns: i64,
    pub replied_ns: i64,
    /// The HTTP address of the node that links this host. Shipping there saves a hop.
    pub owner_url: Option<String>,
}
