//! The data that every stage shares: a span, and the batch, fragment and trace that carry it in turn.

mod batch;
mod blind_spot;
mod breakdown;
mod callee;
mod codec;
mod coverage;
mod facts;
pub mod files;
mod flags;
mod fragment;
mod hash_key;
mod idle_period;
mod in_order;
mod json;
mod labels;
pub mod lines;
mod message;
mod name;
mod rating;
mod record;
pub mod reports;
mod served;
mod shipment;
mod span;
pub mod status;
mod strain;
mod stuck;
mod text;
mod trace;
mod trace_context;
mod trace_line;
mod trouble;
mod turns;
mod uncovered;
mod unproven;
mod view;
mod vocabulary;

pub use batch::{Batch, ClockAnchor};
pub use blind_spot::{BlindSpot, Blindness};
pub use breakdown::Breakdown;
pub use callee::Callee;
pub use codec::wire;
pub use codec::{
    BATCH_ADDRESSES_MAX, BATCH_BYTES_MAX, BATCH_LOSSES_MAX, BATCH_PROCESSES_MAX, BATCH_SPANS_MAX, DecodeError,
    NAME_TABLE_BYTES_MAX, PROCESS_LABELS_MAX, REPORT_ITEMS_MAX, SHIPMENT_BATCHES_MAX, TIME_NS_MAX, apply_changes,
    renew_name_shares, write_changes,
};
pub use coverage::{Coverage, Loss, Process};
pub use facts::{Facts, Fingerprint, Form, Ids};
pub use flags::Flags;
pub use fragment::{
    Announced, Call, Exactness, FormerClock, Fragment, HostProgress, Inference, Linked, Parentless, RunnerUp,
};
pub use hash_key::HashKey;
pub use idle_period::IdlePeriod;
pub use labels::{Labels, Member};
pub use message::MessageEnd;
pub use name::{Instance, NAME_BYTES_MAX, Name, NameStorage};
pub use rating::{DoubtCause, Rating, doubt_in_parts};
pub use record::{Record, Recorder};
pub use served::{Served, ServedByService};
pub use shipment::{
    AGENT_CRASHED, Ack, BatchId, CaptureGap, EncodedBatch, Finished, Overtaken, Parting, Position, SHIPMENT_BYTES_MAX,
    Shipment, StreamId, StreamReport, Unsent,
};
pub use span::{Endpoint, Kind, Span, SpanId};
pub use strain::{Strain, Strains};
pub use stuck::Stuck;
pub use trace::{Cause, FirstFailure, PlacedSpan, Reason, Trace, TraceId};
pub use trace_context::TraceContext;
pub use trace_line::TraceLine;
pub use trouble::Trouble;
pub use turns::Turns;
pub use uncovered::{BatchEnd, Lapse, Uncovered};
pub use unproven::{Chance, Unproven};
pub use view::{JOIN_PARTITIONS, KnownHost, View, WORKERS, WorkerId, WorkerIds};
pub use vocabulary::{Claim, Exchange, Kin, Outcome, Protocol, Rule};

pub const MILLISECOND_NS: i64 = 1_000_000;
pub const SECOND_NS: i64 = 1_000_000_000;

/// A trace that is not final this long after its root ended is marked incomplete.
pub const FINAL_WITHIN_NS: i64 = 10 * SECOND_NS;

/// The longest that a request is waited for before what is known of it is sealed as incomplete.
pub const REQUEST_NS_MAX: i64 = 15 * 60 * SECOND_NS;

/// A host whose agent has been silent or stopped for this long has gone. It casts no doubt, and raises no warning.
pub const GONE_AFTER_NS: i64 = 3600 * SECOND_NS;

/// This machine's Unix time. Code that runs in a node asks its platform instead.
pub fn wall_ns() -> i64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64
}
