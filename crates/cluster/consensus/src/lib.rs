//! A state machine that every node holds whole, replicated by openraft.
//!
//! Raft assumes that a disk never forgets. Disks get replaced and restored from old copies, and a node cannot tell,
//! so this crate distrusts the disk at every start. A node's life runs through `joining` or `founding` (only with an
//! empty disk), `recovery`, and then `session`, in which the leader's `steward` keeps the set of voters healthy.

mod batcher;
mod clock;
mod detour;
mod founding;
mod joining;
mod lapses;
mod last_seen;
mod lineage;
mod messages;
mod node;
mod proposals;
mod recovery;
mod relay;
mod replica;
mod runtime;
mod serve;
mod session;
mod state;
mod steward;
mod storage;
mod survey;
mod takeover;
mod transport;
mod types;
mod voters;

pub use founding::{NotFounded, founders_of_restore};
pub use replica::{Config, Member, Replica, Unavailable};
pub use state::{Applied, State, read_snapshot};
pub use takeover::NotOverridden;
