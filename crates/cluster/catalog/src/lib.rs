//! All that changes in a cluster, as one deterministic state machine that Raft replicates to every node.
//!
//! Bulk data is in immutable blobs. A stage writes its blobs first and then commits one [`Command`] that names them,
//! so no result is visible before its commit, and work that was not committed can always be redone.

mod address_names;
mod alerting;
mod budget;
mod command;
mod controller;
mod cost;
mod durability;
mod handle;
mod host_partitions;
mod hosts;
mod ingest_log;
mod leaps;
mod ledger;
mod level;
mod log_object;
mod log_room;
pub mod migration;
mod pacing;
mod parcels;
mod restore;
mod retention;
mod room;
mod roster;
mod settings;
mod state;
mod status;
mod store;
mod wall_times;
mod withheld;
mod write_off;

pub use alerting::{
    Alerting, AlertingCommand, Charge, Counted, EndReason, Ending, Harmed, Ill, Incident, Indicator, Receiver, Routing,
    Severity, Stage, Subject, Watched,
};
pub use budget::Allowance;
pub use command::{
    Command, Decision, DormantHostStates, Heartbeat, Join, Progress, QuietStream, Rejection, Reply, Seal, Standing,
};
pub use controller::Controller;
pub use cost::Cost;
pub use handle::{Catalog, ProposeError};
pub use host_partitions::{Holding, HostPartition, HostPartitions, Resume, Start};
pub use hosts::{Host, HostNews, Hosts};
pub use ingest_log::{IngestLog, IngestLogEntry, IngestLogItem};
pub use ledger::{Account, Fingerprints, Recall, StreamMemo, add_intake};
pub use level::{LEVEL, RaiseError};
pub use log_object::{Arrival, BatchArrival, CLOCK_SLACK_NS, Taken};
pub use pacing::{Backlog, Cause, LiveWindow, LiveWindowOrder, Pacing, SHORT_LEAD_NS};
pub use parcels::{Parcel, ParcelCommand, Parcels};
pub use restore::Restoring;
pub use retention::{Budget, Kept, Retention, RetentionOrder};
pub use roster::{ActiveWorker, Bar, HEARTBEAT_INTERVAL, Moment, Node, Roster, Worker};
pub use settings::{Profile, Settings, SettingsCommand, WITHDRAWN_TOKENS_MAX};
pub use state::State;
pub use status::{DraftStatus, HostAccount, Intake, Lag};
pub use store::Store;
