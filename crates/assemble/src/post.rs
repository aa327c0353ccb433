//! A shard's outgoing mail, encoded and sorted by member and lane.

use reqpath_records::Span;
use reqpath_records::wire::Writer;

use crate::mail::{Claim, LANES, Root, SeqHash, Spot, Standing, Verdict, member_and_shard};
use crate::wire::letters::Lane;
use crate::wire::{Core, Encoder, PieceParts};

/// What a backlog made a lane grow beyond this is given back.
const LANE_BYTES_KEPT: usize = 64 << 10;

/// One shard's letters to one member.
#[derive(Default)]
pub(crate) struct Outbox(pub [Lane; LANES]);

impl Outbox {
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|lane| lane.bytes().len()).sum()
    }

    pub fn clear(&mut self) {
        self.0.iter_mut().for_each(|lane| lane.clear(LANE_BYTES_KEPT));
    }
}

pub(crate) struct Post {
    pub place: u32,
    /// By member, its own included.
    pub outboxes: Vec<Outbox>,
    pub encoder: Encoder,
}

impl Post {
    pub fn new(place: u32, members: usize) -> Self {
        Post { place, outboxes: (0..members).map(|_| Outbox::default()).collect(), encoder: Encoder::new(members) }
    }

    #[inline]
    pub fn stub(&mut self, core: Core, spot: Spot, fragment_end_ns: i64) {
        self.lane_to_join(core.span).stub(core, Standing::Held(spot, fragment_end_ns));
    }

    pub fn unheld_stubs(&mut self, spans: &[Span], standing: Standing) {
        let mut core = Writer::default();
        for span in spans {
            core.0.clear();
            let (base, _) = self.encoder.write_core(span, &mut core);
            self.lane_to_join(span).stub(Core { span, bytes: &core.0, base }, standing);
        }
    }

    #[inline]
    pub fn verdict(&mut self, verdict: Verdict) {
        self.lane_to(verdict.to.home.place).verdict(&verdict);
    }

    #[inline]
    pub fn claim(&mut self, claim: Claim) {
        self.lane_to(claim.fragment.place).claim(claim);
    }

    #[inline]
    pub fn deliver(&mut self, root: Root, piece: &PieceParts) {
        self.lane_to(root.place).delivery(root.slot, piece);
    }

    fn lane_to_join(&mut self, span: &Span) -> &mut Lane {
        let (hash, members) = (SeqHash::of(span.seq), self.outboxes.len());
        &mut self.outboxes[hash.member(members)].0[hash.lane()]
    }

    fn lane_to(&mut self, place: u32) -> &mut Lane {
        let (member, shard) = member_and_shard(place);
        &mut self.outboxes[member].0[shard]
    }
}
