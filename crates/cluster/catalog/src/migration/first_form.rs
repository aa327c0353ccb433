//! Reads the snapshots and commands that the first release stored, which are positional.
//!
//! The types here are frozen copies of that release's. A value is read into them and then passed on by its names, so
//! the types that take it may gain fields that have a default, lose fields and change their order.

use std::collections::BTreeMap;
use std::ops::Range;

use reqpath_platform::tagged::{self, Unreadable};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn read_command(bytes: &[u8]) -> Result<crate::Command, Unreadable> {
    by_name(&take::<Command>(bytes)?.0).map(crate::Command::Released)
}

/// Gives `ahead_ns` too, which that release stored between the state and what it added last. Either may be missing.
pub(crate) fn read_state(bytes: &[u8]) -> Result<(crate::State, i64), Unreadable> {
    let (mut state, rest) = take::<State>(bytes)?;
    let (ahead_ns, appendix) = if rest.is_empty() { (0, rest) } else { take(rest)? };
    if !appendix.is_empty() {
        (state.doubts, state.withheld) = take(appendix)?.0;
    }
    let shared = (&state.blobs, &state.segments, &state.now, state.sealed, &state.written_off, &state.withheld);
    let mut living = crate::State { released: Some(by_name(&state)?), ..crate::State::default() };
    (living.blobs, living.segments, living.now, living.sealed, living.written_off, living.withheld) = by_name(&shared)?;
    Ok((living, ahead_ns))
}

fn take<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Unreadable> {
    postcard::take_from_bytes(bytes).map_err(Unreadable::because)
}

fn by_name<T: DeserializeOwned>(frozen: &impl Serialize) -> Result<T, Unreadable> {
    tagged::decode(&tagged::encode(frozen))
}

macro_rules! frozen {
    ($($type:item)*) => { $(#[derive(serde::Serialize, serde::Deserialize)] $type)* };
}

type NodeId = u64;
type Name = String;
type Counts = BTreeMap<Name, u64>;
type Sections = Vec<(NodeId, Range<u32>)>;

frozen! {
    enum Command {
        Join { node: NodeId, incarnation: u64, address: String, url: String, cores: u32 },
        #[serde(rename = "Pulse")] Heartbeat {
            node: NodeId, incarnation: u64, applied_index: u64, applied_ns: i64, view: u64, linked_ns: i64,
            busy_percent: u8, cannot_reach: Vec<NodeId>,
        },
        Ingest { blob: Option<NewBlob>, arrivals: Vec<Arrival> },
        Seal {
            node: NodeId, view: u64, number: u64, segments: Vec<(NewBlob, Summary)>, spans: u64, receipt: NewBlob,
            sections: Sections,
        },
        Checkpoint { node: NodeId, view: u64, blob: NewBlob, hosts: Vec<HostCheckpoint> },
        Blobs(BlobCommand),
        Segments {
            first_sequence: u64, inputs: Vec<BlobId>, output: Option<(NewBlob, Summary)>, thinned: bool,
            expired: Vec<(Name, u64)>,
        },
        Drain(NodeId, bool),
        ForgetNode(NodeId),
        RetireHost(Name),
        WriteOff,
    }
    struct Arrival {
        host: Name, stream: u64, report: Report, batches: Vec<BatchArrival>, backlog_since_ns: Option<i64>,
    }
    struct BatchArrival { number: u64, spans: u32, taken: Taken }
    enum Taken { Stored { bytes: Range<u32>, watermark_ns: i64 }, Refused(Name) }
    struct Report {
        captured: u64, acknowledged: u64, in_flight: u64, dropped: Counts, unseen: Counts, gaps: Vec<Gap>, ended: bool,
    }
    struct Gap { from_ns: i64, until_ns: i64 }
    struct HostCheckpoint { host: Name, tenure: u64, position: u64, bytes: Range<u32>, sealed: u64, cost: u32 }
    enum BlobCommand {
        OpenGeneration { writer: NodeId, generation: u64 },
        Copies { node: NodeId, added: Vec<BlobId>, damaged: Vec<BlobId>, lost: Vec<BlobId> },
        Shed { node: NodeId, blobs: Vec<BlobId> },
        NameCluster { name: u64 },
    }

    struct State {
        roster: Roster, hosts: Hosts,
        #[serde(rename = "feed")] ingest_log: IngestLog,
        blobs: BlobTable, segments: SegmentTable, now: Moment, stored: u64,
        sealed: u64, written_off: WrittenOff, checkpoint_blobs: Vec<BlobId>, due: Due,
        #[serde(skip_deserializing)] doubts: Doubts,
        #[serde(skip_deserializing)] withheld: Vec<Withheld>,
    }
    struct Moment { time_ns: i64, uptime_ns: i64 }
    struct WrittenOff { pending: u64, in_traces: u64 }
    struct Due { horizon_ns: i64, trim_ns: i64, rebalance_ns: i64 }
    #[derive(Default)] struct Doubts { by_host: BTreeMap<Name, Doubt>, resumed_ns: i64 }
    enum Doubt { Backlog, CaughtUp, Below(u64) }
    struct Withheld { blob: BlobId, summary: Summary, due_ns: i64, ahead_ns: i64 }

    struct Roster {
        nodes: BTreeMap<NodeId, Node>, view: View, view_since_ns: i64, linked_ns: i64, trailing: Option<Trailing>,
    }
    struct Node {
        address: String, url: String, draining: bool, cores: u32, linked_ns: i64, next_seal: u64, incarnation: u64,
        busy_percent: u8, cannot_reach: Vec<NodeId>,
        #[serde(rename = "pulsed_ns")] last_heartbeat_ns: i64,
        complaining_since_ns: Option<i64>, barred_until_ns: i64, bar_ns: i64,
    }
    struct View { number: u64, workers: Vec<Worker> }
    struct Worker { node: NodeId, incarnation: u64, address: String }
    struct Trailing { node: NodeId, since_ns: i64, linked_ns: i64 }

    struct Hosts { by_name: BTreeMap<Name, Host>, tenures: u64, forgotten: Ledger }
    struct Host {
        owner: Option<NodeId>, tenure: u64, resume: Option<Resume>, cost: u32, account: Account, heard: Moment,
        watermark_ns: i64, shipped_through_ns: i64,
    }
    struct Resume { position: u64, start: Start }
    enum Start { Fresh { ordinal: u64 }, Checkpoint { blob: BlobId, bytes: Range<u32> } }
    struct Account {
        streams: Vec<Stream>, folded: Report, refused: Counts, stored: u64, sealed: u64, expired: u64, retired: bool,
    }
    struct Stream { id: u64, next_number: u64, taken: u64, broken_off: bool, report: Report, heard_ns: i64 }
    struct Ledger {
        captured: u64, stored: u64, in_flight: u64, dropped: u64, refused: u64, in_traces: u64, pending: u64,
        expired: u64, dropped_by_reason: Counts, refused_by_reason: Counts, unseen: Counts,
    }

    struct IngestLog { first_position: u64, entries: Vec<IngestLogEntry>, horizon_ns: i64 }
    struct IngestLogEntry { position: u64, horizon_ns: i64, blob: BlobId, item: IngestLogItem }
    enum IngestLogItem { Batches(Vec<BatchRef>), Receipt { view: u64, sections: Sections } }
    struct BatchRef { host: Name, first_ordinal: u64, spans: u32, bytes: Range<u32> }

    #[derive(PartialEq, Eq, PartialOrd, Ord)] struct BlobId { writer: NodeId, generation: u64, number: u32 }
    struct NewBlob { id: BlobId, bytes: u64, copies: Vec<NodeId> }
    struct BlobTable { blobs: BTreeMap<BlobId, Blob>, writers: BTreeMap<NodeId, Writer>, cluster_name: Option<u64> }
    struct Blob { bytes: u64, holders: Vec<NodeId>, damaged: Vec<NodeId> }
    struct Writer { open: BTreeMap<u64, Vec<u8>>, forgotten: bool }

    struct SegmentTable {
        visible: BTreeMap<u64, Segment>, unpublished: Vec<(u64, BlobId, Summary)>, last_sequence: u64, totals: Totals,
        dropped_sequence: u64, dropped_at: u64, clock: RetentionClock,
    }
    struct Segment {
        blob: BlobId, summary: Summary, first_sequence: u64, last_sequence: u64, sealed_ns: Bounds, level: u8,
        thinned_at: Option<u64>,
    }
    struct Summary { bytes: u64, head_bytes: u32, traces: u64, spans: u64, coverage: Coverage }
    struct Coverage { start_ns: Bounds, end_ns: Bounds, assembled_ns: Bounds, assemblers: u64 }
    struct Bounds { min: i64, max: i64 }
    struct Totals { segments: u64, bytes: u64, traces: u64, spans: u64, spans_expired: u64 }
    struct RetentionClock { cluster_ns: Option<i64>, leaps: Vec<Leap> }
    struct Leap { length_ns: i64, doubt_left_ns: i64 }
}
