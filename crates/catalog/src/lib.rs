//! All that changes in a cluster, as one deterministic state machine that Raft replicates to every node.
//!
//! Bulk data is in immutable blobs. A stage writes its blobs first and then commits one [`Command`] that names them,
//! so no result is visible before its commit, and work that was not committed can always be redone.

mod balance;
mod command;
mod cost;
mod doubts;
mod feed;
mod first_form;
mod handle;
mod hosts;
mod ledger;
mod retention;
mod roster;
mod settings;
mod state;
mod status;
mod withheld;
mod write_off;

pub use command::{
    Arrival, BatchArrival, Checkpoint, Command, HostCheckpoint, Ingest, Join, Pulse, Rejection, Reply, Seal, Taken,
};
pub use cost::Cost;
pub use doubts::Doubts;
pub use feed::{BatchRef, Feed, FeedEntry, FeedItem};
pub use handle::{Catalog, ProposeError};
pub use hosts::{Host, Hosts, Resume, Start};
pub use retention::{Budget, Kept, Retention, RetentionOrder};
pub use roster::{Node, PULSE_INTERVAL, Roster, View, Worker};
pub use settings::{LEVEL, Profile, Settings, SettingsCommand};
pub use state::State;
