//! What replicas say to each other. It is all [tagged](reqpath_platform::tagged).

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{AppendEntriesRequest, AppendError, ConflictHint, TransferLeaderRequest, VoteRequest};
use reqpath_platform::{NodeId, tagged};
use serde::{Deserialize, Serialize};

use crate::lineage::Lineage;
use crate::types::{Identity, LogId, MemberInfo, Membership, SnapshotMeta, Types, Vote};

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    tagged::encode(message).into()
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub from: Option<Identity>,
    pub from_address: String,
    /// An address can pass to a new node, which must not answer for the old one.
    pub to: Option<NodeId>,
    pub request: Request,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Gives a [`Standing`]. Any node answers it, to anyone.
    Standing {
        with_history: bool,
    },
    /// Asks the leader for an [`Identity`]. A founder would like its place in the list as its id.
    Admit {
        #[serde(rename = "seat")]
        member_info: MemberInfo,
        wanted: Option<NodeId>,
        founders: u64,
    },
    /// Asks the leader to commit an entry now. Gives its [`Floor`], or `None` to a node that has no member.
    Refresh,
    /// Gives a [`Written`], or `None` if the node does not lead and so did nothing.
    Propose(Vec<Bytes>),
    /// Gives the log index that a read must wait for, or `None` if the node does not lead.
    ReadIndex,
    Remove(NodeId),
    /// The operator's override: go on with these nodes alone, in a term far above this one.
    TakeOver {
        #[serde(rename = "seats")]
        member_infos: Vec<(NodeId, MemberInfo)>,
        term: u64,
    },
    Raft(RaftRequest),
    /// An append whose entries' commands are to be had from the relay.
    Relayed(AppendEntriesRequest<Types>, NodeId),
    /// Gives the commands of each of these entries.
    Commands(Vec<LogId>),
    /// Gives a [`Standing`] without history, but only over a path that carries full packets.
    Probe(Bytes),
    /// Gives the leader's answer to an encoded [`Envelope`]. Only for a node that has named a `reached_leader`.
    ToLeader {
        envelope: Bytes,
        limit: Duration,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// Gives a `SnapshotResponse` for the last piece, and `None` before.
    Snapshot(SnapshotPiece),
}

/// openraft's refusal of an append, which has no serde form of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum Rejection {
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendError<Types>> for Rejection {
    fn from(error: AppendError<Types>) -> Self {
        match error {
            AppendError::Conflict { log_id, hint } => Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) },
            AppendError::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

impl From<Rejection> for AppendError<Types> {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::Conflict { log_id, hint } => Self::Conflict { log_id, hint: hint.map(ConflictHint::new) },
            Rejection::HigherVote(vote) => Self::HigherVote(vote),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SnapshotPiece {
    pub vote: Vote,
    pub meta: SnapshotMeta,
    /// Tells the pieces of one attempt from those of another.
    pub transfer: u64,
    pub offset: usize,
    pub total_bytes: usize,
    pub bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Written {
    pub log_index: u64,
    pub replies: Vec<Bytes>,
}

/// A node's account of itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    pub identity: Option<Identity>,
    /// It shows no sign of ever having belonged to a cluster.
    pub is_new: bool,
    pub zone: Option<String>,
    pub is_leader: bool,
    /// It has recovered, and its disk works.
    pub is_fit: bool,
    pub last_index: u64,
    pub reach: Reach,
    pub wall_ns: i64,
    pub median_ns: Option<i64>,
    pub time_floor_ns: Option<i64>,
    #[serde(default)]
    pub is_floor_news: bool,
    pub asker_is_removed: bool,
    pub history: Option<History>,
    /// It reaches a leader and a majority of the voters.
    #[serde(default)]
    pub has_quorum: bool,
    /// The leader that it hears from, if its own calls do not get through to that.
    #[serde(default)]
    pub unreached_leader: Option<NodeId>,
    /// The leader's address, if it can pass requests on to that.
    #[serde(default)]
    pub reached_leader: Option<String>,
    /// How many overrides its log has been through.
    #[serde(default)]
    pub overrides: u64,
    /// Its [`State::LEVEL`](crate::State::LEVEL). Zero from a release that does not tell it.
    #[serde(default)]
    pub level: u32,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_witness: bool,
}

/// How well a node could serve as the leader, going by its last survey.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub answered: usize,
    pub answered_promptly: usize,
    pub median_round_trip: Duration,
    /// How much of the processor time that its machine wanted has lately gone to other machines.
    #[serde(default)]
    pub stolen_percent: u8,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct History {
    /// Only a leader gives it.
    #[serde(default)]
    pub lineage: Option<Lineage>,
    pub floor: Floor,
    pub membership: Membership,
    pub voters_most: usize,
}

/// At least as much as a node could have promised before its start: its vote and the end of its log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Floor {
    pub vote: Option<Vote>,
    pub log: Option<LogId>,
}
