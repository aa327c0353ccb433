//! Our choices for openraft's type parameters.

use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use reqpath_platform::NodeId;
use reqpath_platform::tagged::{self, Unreadable};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    pub(crate) Types: D = Commands, R = Vec<Bytes>, NodeId = NodeId, Node = MemberInfo, AsyncRuntime = crate::runtime::Seeded
);

pub(crate) type Raft = openraft::Raft<Types, crate::storage::Machine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// One log entry's worth of encoded commands. An entry with none says that an unmeasured outage came before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Commands {
    pub time_ns: i64,
    pub ahead_ns: i64,
    pub commands: Vec<Bytes>,
}

/// Begins a command that stands for many. No other begins with it.
const BUNDLE: &[u8] = b"\xc3many";
const BUNDLED_COMMANDS_MIN: usize = 4;

/// The leader sends each entry to every node, and most commands look alike, so it compresses them together.
pub(crate) fn bundle(commands: Vec<Bytes>) -> Vec<Bytes> {
    if commands.len() < BUNDLED_COMMANDS_MIN {
        return commands;
    }
    vec![[BUNDLE, &tagged::encode_compressed(&commands)[..]].concat().into()]
}

impl Commands {
    pub fn unbundled(&self) -> Result<Vec<Bytes>, Unreadable> {
        match self.commands.first().and_then(|first| first.strip_prefix(BUNDLE)) {
            Some(bundled) => tagged::decode(bundled),
            None => Ok(self.commands.clone()),
        }
    }
}

impl fmt::Display for Commands {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commands", self.commands.len())
    }
}

/// A node's place in the membership.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberInfo {
    pub address: String,
    /// Drawn by the node before it joins, so that asking twice gives it one id.
    pub ticket: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub cluster: u64,
    pub id: NodeId,
    pub ticket: u64,
}

/// Roughly what an entry takes in memory or on disk.
pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        openraft::EntryPayload::Normal(batch) => 64 + batch.commands.iter().map(Bytes::len).sum::<usize>(),
        _ => 64,
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("the value has a postcard form").into()
}
