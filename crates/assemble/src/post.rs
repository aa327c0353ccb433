//! A shard's outgoing mail, encoded and sorted by member and lane.

use reqpath_records::Span;
use slotmap::DefaultKey;

use crate::mail::{Claim, Home, LANES, SeqHash, Spot, Verdict};
use crate::wire::{Encoder, PieceParts, letters};

/// What a backlog made a lane grow beyond this is given back.
const LANE_BYTES_KEPT: usize = 64 << 10;

/// One shard's letters to one member.
#[derive(Clone, Default)]
pub(crate) struct Outbox(pub [Vec<u8>; LANES]);

impl Outbox {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn clear(&mut self) {
        for lane in &mut self.0 {
            lane.clear();
            lane.shrink_to(LANE_BYTES_KEPT);
        }
    }
}

pub(crate) struct Post {
    member: u16,
    shard: u16,
    /// By member, its own included.
    pub outboxes: Vec<Outbox>,
    pub encoder: Encoder,
}

impl Post {
    pub fn new(member: usize, members: usize, shard: usize) -> Self {
        let outboxes = vec![Outbox::default(); members];
        Post { member: member as u16, shard: shard as u16, outboxes, encoder: Encoder::new(members) }
    }

    pub fn home(&self, block: DefaultKey, index: u16) -> Home {
        Home { block, index, member: self.member, shard: self.shard }
    }

    /// `core` is the span as this shard's encoder wrote it.
    pub fn stub(&mut self, seq: u32, core: &[u8], spot: Spot, fragment_end_ns: i64) {
        letters::write_stub(core, Some((spot, fragment_end_ns)), self.lane_to_join(seq));
    }

    pub fn open_stubs(&mut self, spans: &[Span]) {
        let mut core = Vec::new();
        for span in spans {
            core.clear();
            self.encoder.write_core(span, &mut core);
            letters::write_stub(&core, None, self.lane_to_join(span.seq));
        }
    }

    pub fn verdict(&mut self, verdict: Verdict) {
        letters::write_verdict(&verdict, self.lane_home(verdict.to.home));
    }

    pub fn claim(&mut self, claim: Claim) {
        letters::write_claim(claim, self.lane_home(claim.fragment));
    }

    pub fn deliver(&mut self, root: Home, balance: u64, piece: &PieceParts) {
        letters::write_delivery(root, balance, piece, self.lane_home(root));
    }

    fn lane_to_join(&mut self, seq: u32) -> &mut Vec<u8> {
        let (hash, members) = (SeqHash::of(seq), self.outboxes.len());
        &mut self.outboxes[hash.member(members)].0[hash.lane()]
    }

    fn lane_home(&mut self, home: Home) -> &mut Vec<u8> {
        &mut self.outboxes[usize::from(home.member)].0[usize::from(home.shard)]
    }
}
