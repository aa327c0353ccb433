//! All that changes in a cluster, as one deterministic state machine that Raft replicates to every node.
//!
//! Bulk data is in immutable blobs. A stage writes its blobs first and then commits one [`Command`] that names them,
//! so no result is visible before its commit, and work that was not committed can always be redone.

mod address_names;
mod command;
mod controller;
mod cost;
mod feed;
mod groups;
mod handle;
mod hosts;
mod leaps;
mod ledger;
mod level;
pub mod migration;
mod oversight;
mod pacing;
mod pack;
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

pub use command::{
    Command, Decision, DormantBooks, Join, Progress, Pulse, QuietStream, Rejection, Reply, Seal, Standing,
};
pub use controller::Controller;
pub use cost::Cost;
pub use feed::{Feed, FeedEntry, FeedItem};
pub use groups::{Group, Groups, Holding, Resume, Start};
pub use handle::{Catalog, ProposeError};
pub use hosts::{Host, HostNews, Hosts};
pub use ledger::{Account, Fingerprints, Recall, StreamMemo, add_intake};
pub use level::{LEVEL, RaiseError};
pub use oversight::{
    Charge, Counted, EndReason, Ending, Harmed, Ill, Incident, Indicator, Oversight, OversightCommand, Receiver, Stage,
    Subject,
};
pub use pacing::{Backlog, Cause, Pacing, Slice, SliceOrder};
pub use pack::{Arrival, BatchArrival, CLOCK_SLACK_NS, Taken};
pub use parcels::{Parcel, ParcelCommand, Parcels};
pub use restore::Restoring;
pub use retention::{Budget, Kept, Retention, RetentionOrder};
pub use roster::{Bar, Moment, Node, PULSE_INTERVAL, Roster, Seated, Worker};
pub use settings::{Profile, Settings, SettingsCommand};
pub use state::State;
pub use status::{DraftStatus, HostAccount, Intake, Lag};
pub use store::Store;
