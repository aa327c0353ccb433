//! What nodes ask the catalog to record, and its answers. The Raft log holds them by their names, so never
//! rename one, and give a new field a default.

use std::ops::Range;

use reqpath_blobs::{AdmitError, BlobCommand, NewBlob};
use reqpath_platform::{NodeId, Pressure};
use reqpath_records::{Name, Seat, StreamId, StreamReport};
use reqpath_segments::{SegmentCommand, SegmentSummary};
use serde::{Deserialize, Serialize};

use crate::settings::SettingsCommand;
use crate::{Bar, Cost, Group, HostNews, Pacing, SliceOrder, Worker, migration};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Join(Join),
    Pulse(Pulse),
    Decide(Decision),
    /// A blob of batches. `readers` own its hosts in that epoch, and `head` lists the batches.
    Pack {
        epoch: u64,
        blob: NewBlob,
        head: Range<u32>,
        readers: Vec<Seat>,
        news: Vec<(Name, HostNews)>,
    },
    /// These seats' agents are shipping, and no pack can be written.
    Stalled {
        readers: Vec<Seat>,
    },
    /// From level 5. A node has had these hosts' shipments for a while, and has not been able to acknowledge them.
    Delayed {
        hosts: Vec<Name>,
    },
    Seal(Seal),
    /// `keeps` are the groups that the seat has handed over, and of which it still keeps fragments.
    Checkpoint {
        seat: Seat,
        number: u64,
        blob: NewBlob,
        progress: Progress,
        keeps: Vec<Group>,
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
    Oversight(crate::OversightCommand),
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
    #[error("the seat was lost")]
    NoSeat,
    #[error("a seat was lost or a group has moved in the meantime")]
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
    /// Random at each start. A seat is one incarnation's, since the next cannot know what that has sent.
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
pub struct Pulse {
    pub node: NodeId,
    pub incarnation: u64,
    /// The newest entry that the node had applied. That entry was committed before this one got its time, so this
    /// one's time may stamp the traces sealed up to there.
    pub applied_index: u64,
    pub applied_ns: i64,
    pub cannot_reach: Vec<NodeId>,
    /// If it has a seat.
    pub work: Option<Standing>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub seat: Seat,
    /// Its horizon, and the view in which it has reached that.
    pub linked_ns: i64,
    pub view: u64,
    /// How much of the time its busiest stage computes.
    pub busy_percent: u8,
    /// The same with the time that its work waits for a thread.
    #[serde(default)]
    pub strain_percent: u8,
    /// Its deliveries queue on most of its links.
    #[serde(default)]
    pub is_filling: bool,
    #[serde(default)]
    pub memory: Pressure,
    /// The hosts whose agents should keep their batches for now.
    pub throttled: Vec<Name>,
    /// The credit of all its agents: they should keep the batches that were cut after this.
    #[serde(default)]
    pub takes_until_ns: Option<i64>,
    #[serde(default)]
    pub main: Pacing,
    /// With the epoch of its slice.
    #[serde(default)]
    pub express: Option<(u64, Pacing)>,
}

/// All that changes who works on what. Every node applies it as it stands, whatever its own release would have chosen.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// How many came before it, so that one made from an old state is refused.
    pub number: u64,
    pub unseated: Vec<Seat>,
    pub seated: Vec<(Seat, Worker)>,
    pub barred: Option<(NodeId, Bar)>,
    pub sectors: Vec<(u16, Seat)>,
    /// A group moves at once if its owner has no seat. Otherwise that hands it over.
    pub groups: Vec<(Group, Seat)>,
    #[serde(default)]
    pub slice: Option<SliceOrder>,
}

/// "These inputs gave these traces."
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal {
    pub seat: Seat,
    /// In which no seat that the traces draw on was lost, and the receipt's sections are addressed rightly.
    pub epoch: u64,
    /// Counts a seat's seals, so that one sent twice is taken once.
    pub number: u64,
    pub segments: Vec<(NewBlob, SegmentSummary)>,
    pub spans: u64,
    /// The ordinals of the spans used up.
    pub receipt: NewBlob,
    pub head: Range<u32>,
}

/// What a checkpoint holds: where another seat would take up these groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub head: Range<u32>,
    /// It stands for the feed's packs and receipts before these positions, and names no batch before the third.
    pub packs_position: u64,
    pub receipts_position: u64,
    pub oldest_position: u64,
    /// In order, each with its tenure.
    pub groups: Vec<(Group, u64, Cost)>,
    /// Those of them that go to their heirs now.
    pub handed_over: Vec<Group>,
    /// Hosts whose times are no longer in doubt, and hosts to forget.
    pub trusted: Vec<Name>,
    pub long_gone: Vec<Name>,
    #[serde(default)]
    pub quiet: Vec<(Name, QuietStream)>,
    /// From level 5, as are the fields below. The books that the checkpoint leaves out, and the blob if it is new.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dormant: Option<DormantBooks>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub new_dormant: Option<NewBlob>,
    /// In order: the groups of whose spans it holds the only copy. `None` stands for all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holds_spans_of: Option<Vec<Group>>,
}

/// A blob in the form of a checkpoint, with the books of hosts that have long been silent. Many checkpoints share it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DormantBooks {
    pub blob: reqpath_blobs::BlobId,
    pub head_start: u32,
    pub head_end: u32,
}

/// How far a stream had come when its agent fell quiet. If the checkpoint is lost, no pack is left to tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuietStream {
    pub id: StreamId,
    /// All that was taken counts as acknowledged.
    pub report: StreamReport,
    pub heard_ns: i64,
}
