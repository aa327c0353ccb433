//! What shards send to each other.

use reqpath_records::{Cause, Inference, Reason, Span};
use slotmap::{DefaultKey, Key};
use xxhash_rust::xxh3::xxh3_64;

use crate::warm::{CHUNK, touch};

/// Where a fragment is held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Home {
    pub key: DefaultKey,
    pub member: u16,
    pub shard: u16,
}

impl Home {
    /// Sums of these tell sets of homes apart, but for one chance in 2^64.
    pub fn fingerprint(self) -> u64 {
        let place = u64::from(self.member) << 16 | u64::from(self.shard);
        xxh3_64([self.key.data().as_ffi(), place].map(u64::to_le_bytes).as_flattened())
    }
}

/// One span of a held fragment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Spot {
    pub home: Home,
    pub index: u32,
}

/// One side of a call, looking for the other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Stub {
    pub span: Span,
    /// `None` for a span that is in no fragment yet. It will send a second stub, and needs no verdict until then.
    pub spot: Option<Spot>,
    /// When its fragment ended, roughly, in cluster time.
    pub fragment_end_ns: i64,
}

/// Each call gets exactly one. A request gets one only if it is a root.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Verdict {
    pub to: Spot,
    pub beyond: Beyond,
    pub gap: Option<Reason>,
    pub cause: Option<Cause>,
}

/// What lies on the other side of a span's call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Beyond {
    Callee(Home),
    /// A peer with no agent.
    Unobserved,
    /// Nothing that belongs in this trace.
    Nothing,
}

/// Asks a fragment to move to the root of its tree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Claim {
    pub fragment: Home,
    pub root: Home,
}

/// A fragment with what has been found out about it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Piece {
    pub home: Home,
    /// The head, then its calls. Empty in the answer to a claim that came too late.
    pub nodes: Vec<Node>,
    pub gaps: Vec<Reason>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Node {
    pub span: Span,
    pub inference: Option<Inference>,
    pub beyond: Beyond,
}

impl Piece {
    /// Reads each of its cache lines, for [`warm`](crate::warm::warm).
    pub fn touch(&self) -> u64 {
        let touch_node = |node: &Node| {
            touch(&node.span) ^ u64::from(node.inference.is_some()) ^ u64::from(node.beyond == Beyond::Nothing)
        };
        self.nodes.iter().take(CHUNK).map(touch_node).fold(0, u64::wrapping_add)
    }

    pub fn callees(&self) -> impl Iterator<Item = Home> {
        self.nodes.iter().filter_map(|node| match node.beyond {
            Beyond::Callee(home) => Some(home),
            _ => None,
        })
    }
}

/// The answer to a claim.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Delivery {
    pub root: Home,
    pub piece: Piece,
}

/// For one shard, from one sender.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Mail {
    pub stubs: Vec<Stub>,
    pub verdicts: Vec<Verdict>,
    pub claims: Vec<Claim>,
    pub deliveries: Vec<Delivery>,
}

impl Mail {
    pub fn len(&self) -> usize {
        self.stubs.len() + self.verdicts.len() + self.claims.len() + self.deliveries.len()
    }

    pub fn clear(&mut self) {
        self.stubs.clear();
        self.verdicts.clear();
        self.claims.clear();
        self.deliveries.clear();
    }
}

/// Spreads sequence numbers evenly, however regular they are. Separate bits choose the member, the shard and the sample.
#[derive(Clone, Copy)]
pub(crate) struct SeqHash(u64);

impl SeqHash {
    pub fn of(seq: u32) -> Self {
        let mixed = u64::from(seq).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        SeqHash((mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93))
    }

    pub fn member(self, members: usize) -> usize {
        self.pick(48, members)
    }

    pub fn shard(self, shards: usize) -> usize {
        self.pick(32, shards)
    }

    pub fn is_one_in(self, calls: usize) -> bool {
        self.pick(16, calls) == 0
    }

    fn pick(self, lowest_bit: u32, choices: usize) -> usize {
        (usize::from((self.0 >> lowest_bit) as u16) * choices) >> 16
    }
}
