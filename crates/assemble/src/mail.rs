//! What shards send to each other.

use reqpath_records::{Cause, Reason, Span};
use slotmap::{DefaultKey, Key};
use xxhash_rust::xxh3::xxh3_64;

/// A member's letters are sorted into lanes by their sender, who does not know how many shards the recipient has.
/// Lane `n` is read by shard `n % shards`, so a member has no use for more shards than this.
pub(crate) const LANES: usize = 16;
/// Letters are decoded, warmed and handled this many at a time, so that they stay in the nearest cache.
const MAIL_LETTERS: usize = 96;

/// Where a fragment is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Home {
    pub block: DefaultKey,
    pub index: u16,
    pub member: u16,
    pub shard: u16,
}

impl Home {
    pub fn number(self) -> u128 {
        let place = u64::from(self.index) << 32 | u64::from(self.member) << 16 | u64::from(self.shard);
        u128::from(self.block.data().as_ffi()) << 64 | u128::from(place)
    }

    /// Sums of these tell sets of homes apart, but for one chance in 2^64.
    pub fn fingerprint(self) -> u64 {
        xxh3_64(&self.number().to_le_bytes())
    }
}

/// One span of a held fragment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Spot {
    pub home: Home,
    /// Which of the fragment's calls it is, or `REQUEST`.
    pub call: u32,
}

impl Spot {
    pub const REQUEST: u32 = u32::MAX;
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

impl Beyond {
    pub fn callee(self) -> Option<Home> {
        if let Beyond::Callee(home) = self { Some(home) } else { None }
    }
}

/// Asks a fragment to move to the root of its tree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Claim {
    pub fragment: Home,
    pub root: Home,
}

/// The answer to a claim.
pub(crate) struct Delivery<'a> {
    pub root: Home,
    /// The fingerprints of the callees that the fragment has claimed in turn, less its own.
    pub balance: u64,
    pub piece: &'a [u8],
}

/// A few letters, decoded.
#[derive(Default)]
pub(crate) struct Mail<'a> {
    pub stubs: Vec<Stub>,
    pub verdicts: Vec<Verdict>,
    pub claims: Vec<Claim>,
    pub deliveries: Vec<Delivery<'a>>,
}

impl Mail<'_> {
    pub fn is_full(&self) -> bool {
        self.stubs.len() + self.verdicts.len() + self.claims.len() + self.deliveries.len() >= MAIL_LETTERS
    }

    pub fn clear(&mut self) {
        self.stubs.clear();
        self.verdicts.clear();
        self.claims.clear();
        self.deliveries.clear();
    }
}

/// Spreads sequence numbers evenly, however regular they are. Separate bits choose the member, the lane and the sample.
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

    pub fn lane(self) -> usize {
        self.pick(32, LANES)
    }

    pub fn is_one_in(self, calls: usize) -> bool {
        self.pick(16, calls) == 0
    }

    fn pick(self, lowest_bit: u32, choices: usize) -> usize {
        (usize::from((self.0 >> lowest_bit) as u16) * choices) >> 16
    }
}
