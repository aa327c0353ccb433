//! What shards send to each other.

use reqpath_records::{Callee, Cause, JOIN_PARTITIONS, Reason, SpanId, WorkerId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::side::Side;
use crate::wire::RawStub;

/// A worker's messages are sorted into lanes by their sender, who does not know how many shards the recipient has.
/// Lane `n` is read by shard `n % shards`, so a worker has no use for more shards than this.
pub(crate) const LANES: usize = 16;
/// Messages are decoded, warmed and handled this many at a time, so that they stay in the nearest cache.
const INBOX_MESSAGES: usize = 96;

/// A worker and one of its shards, as one number.
pub(crate) fn place(worker_id: WorkerId, shard: usize) -> u32 {
    u32::from(worker_id.0) * LANES as u32 + shard as u32
}

#[inline]
pub(crate) fn worker_at(place: u32) -> WorkerId {
    WorkerId((place / LANES as u32) as u16)
}

#[inline]
pub(crate) fn shard_at(place: u32) -> usize {
    place as usize % LANES
}

/// Where a fragment is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Home {
    pub place: u32,
    /// Its address on the shard's arena, which takes far longer to wrap than any is held.
    pub serial: u32,
}

impl Home {
    #[inline]
    pub fn number(self) -> u64 {
        u64::from(self.place) << 32 | u64::from(self.serial)
    }

    /// Sums of these tell sets of homes apart, but for one chance in 2^64.
    #[inline(always)]
    pub fn fingerprint(self) -> u64 {
        xxh3_64(&self.number().to_le_bytes())
    }
}

/// One span of a held fragment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Spot {
    pub home: Home,
    /// Zero for the request. Calls count from one.
    pub span: u32,
}

/// One side of a call, looking for the other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Stub {
    pub span: Side,
    /// `None` for a span that is in no fragment yet. It will send a second stub, and needs no verdict until then.
    /// Nor has one of [`Inbox::sealed_calls`] any.
    pub spot: Option<Spot>,
    /// When its fragment ended, roughly, in cluster time.
    pub fragment_end_ns: i64,
}

/// Where a stub's span is.
#[derive(Clone, Copy)]
pub(crate) enum Standing {
    /// At this spot, in a fragment that ended at this time.
    Held(Spot, i64),
    /// In no fragment yet.
    Open,
    /// It has had its verdict, from the worker that joined its join partition before.
    Sealed,
}

/// The first that a span gets counts. A request is told that it is a root, or else where its caller is, unless that
/// is on its own worker.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Verdict {
    pub to: Spot,
    pub beyond: Beyond,
    /// The callee agrees with the call on the method and the client's end, so it can leave those behind.
    pub is_twin: bool,
    pub gap: Option<Reason>,
    pub cause: Option<Cause>,
}

/// Names the callee of a call that stays apart from it. It goes ahead of the call's verdict, and then of its delivery.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum CalleeNote {
    ForFragment { serial: u32, call: SpanId, callee: Callee },
    ForTree { slot: u32, call: SpanId, callee: Callee },
}

/// What lies on the other side of a span's call.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Beyond {
    /// Of a request's caller, only the place is given.
    Partner(Home),
    /// A peer with no agent.
    Unobserved,
    /// Nothing that belongs in this trace.
    Nothing,
}

const NOTHING: u32 = 0;
const UNOBSERVED: u32 = 1;
/// Added to a partner's place.
pub(crate) const PARTNER: u32 = 2;

impl Beyond {
    /// A small code, and a partner's serial number.
    #[inline]
    pub fn pack(self) -> [u32; 2] {
        match self {
            Beyond::Nothing => [NOTHING, 0],
            Beyond::Unobserved => [UNOBSERVED, 0],
            Beyond::Partner(home) => [PARTNER + home.place, home.serial],
        }
    }

    #[inline]
    pub fn unpack([code, serial]: [u32; 2]) -> Self {
        match code {
            NOTHING => Beyond::Nothing,
            UNOBSERVED => Beyond::Unobserved,
            code => Beyond::Partner(Home { place: code - PARTNER, serial }),
        }
    }

    #[inline]
    pub fn partner(self) -> Option<Home> {
        if let Beyond::Partner(home) = self { Some(home) } else { None }
    }
}

/// Where a tree is gathered.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Root {
    pub place: u32,
    /// Used again once all the tree's claims have been answered, or long after it was abandoned.
    pub slot: u32,
}

/// Asks a fragment to move to the root of its tree.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Claim {
    pub fragment: Home,
    /// Only the fragment that claimed it before may claim it again, and only when that is sent again itself.
    pub caller: Home,
    pub round: u8,
    pub root: Root,
    pub is_twin: bool,
}

/// The answer to a claim.
pub(crate) struct Delivery<'a> {
    pub home: Home,
    pub span_count: usize,
    /// The fingerprints of the callees that the fragment has claimed in turn, less its own.
    pub balance: u64,
    pub piece: &'a [u8],
}

/// A few messages, decoded.
#[derive(Default)]
pub(crate) struct Inbox<'a> {
    pub messages: usize,
    /// Until they are [unpacked](Self::unpack_stubs), by when their sites are in the cache.
    pub raw_stubs: Vec<RawStub<'a>>,
    pub stubs: Vec<Stub>,
    /// Those that have had their verdicts. They have no spot.
    pub sealed_calls: Vec<Stub>,
    pub callees: Vec<CalleeNote>,
    pub verdicts: Vec<Verdict>,
    pub claims: Vec<Claim>,
    /// Each with its root's slot.
    pub deliveries: Vec<(u32, Delivery<'a>)>,
}

impl Inbox<'_> {
    pub fn new() -> Self {
        let (raw_stubs, stubs) = (Vec::with_capacity(INBOX_MESSAGES), Vec::with_capacity(INBOX_MESSAGES));
        let (verdicts, claims) = (Vec::with_capacity(INBOX_MESSAGES), Vec::with_capacity(INBOX_MESSAGES));
        Inbox { raw_stubs, stubs, verdicts, claims, deliveries: Vec::with_capacity(INBOX_MESSAGES), ..Inbox::default() }
    }

    pub fn unpack_stubs(&mut self) {
        self.stubs.extend(self.raw_stubs.iter().map(RawStub::unpack));
    }

    #[inline]
    pub fn is_full(&self) -> bool {
        self.messages >= INBOX_MESSAGES
    }

    pub fn clear(&mut self) {
        self.messages = 0;
        self.stubs.clear();
        self.raw_stubs.clear();
        self.sealed_calls.clear();
        self.callees.clear();
        self.verdicts.clear();
        self.claims.clear();
        self.deliveries.clear();
    }
}

/// Spreads sequence numbers evenly, however regular they are. Separate bits choose the join partition, the lane and the
/// sample.
#[derive(Clone, Copy)]
pub(crate) struct SeqHash(u64);

impl SeqHash {
    #[inline]
    pub fn of(seq: u32) -> Self {
        let mixed = u64::from(seq).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        SeqHash((mixed ^ (mixed >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93))
    }

    #[inline]
    pub fn join_partition(self) -> usize {
        self.pick(48, JOIN_PARTITIONS)
    }

    #[inline]
    pub fn lane(self) -> usize {
        self.pick(32, LANES)
    }

    /// For a hash table, which uses the low bits.
    #[inline]
    pub fn bucket(self) -> usize {
        (self.0 ^ self.0 >> 29) as usize
    }

    #[inline]
    pub fn is_one_in(self, calls: usize) -> bool {
        self.pick(16, calls) == 0
    }

    #[inline]
    fn pick(self, lowest_bit: u32, choices: usize) -> usize {
        (usize::from((self.0 >> lowest_bit) as u16) * choices) >> 16
    }
}
