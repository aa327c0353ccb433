//! A shard's outgoing mail, encoded and sorted by seat and lane.

use std::sync::Arc;

use reqpath_records::{Seat, Span, View};

use crate::mail::{CalleeNote, Claim, LANES, Root, SeqHash, Spot, Standing, Verdict, seat_at, shard_at};
use crate::wire::letters::Lane;
use crate::wire::{Core, Encoder, PieceParts, Sheet, Written};

/// What a backlog made a lane grow beyond this is given back.
const LANE_BYTES_KEPT: usize = 64 << 10;

/// One shard's letters to one seat.
pub(crate) struct Outbox {
    lanes: [Lane; LANES],
    /// The lane for each lane's stubs. Fewer and fuller lanes are cheaper, so they merge once the seat's shards are known.
    ways: [u8; LANES],
}

impl Default for Outbox {
    fn default() -> Self {
        Outbox { lanes: Default::default(), ways: std::array::from_fn(|lane| lane as u8) }
    }
}

impl Outbox {
    /// Those that hold any letters, with their numbers.
    pub fn lanes(&self) -> impl Iterator<Item = (usize, &Sheet)> {
        self.lanes.iter().map(Lane::letters).enumerate().filter(|(_, letters)| !letters.is_empty())
    }

    pub fn bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.letters().len()).sum()
    }

    /// `shards` is how many the recipient has, or zero if that is not known yet.
    pub fn clear(&mut self, shards: usize) {
        self.lanes.iter_mut().filter(|lane| !lane.letters().is_empty()).for_each(|lane| lane.clear(LANE_BYTES_KEPT));
        let mut ways = (0..if shards == 0 { LANES } else { shards }).cycle();
        self.ways = self.ways.map(|_| ways.next().expect("it is endless") as u8);
    }
}

pub(crate) struct Post {
    pub place: u32,
    pub view: Arc<View>,
    /// By seat, its own included.
    outboxes: Vec<Outbox>,
    /// For letters to seats that are lost.
    void: Lane,
    /// Room to write one in.
    core: Sheet,
    pub encoder: Encoder,
    /// The stubs and fragments that it has sent again, since this was last taken.
    pub resent: u64,
}

impl Post {
    pub fn new(place: u32, view: Arc<View>) -> Self {
        let (outboxes, void, core, encoder) = Default::default();
        let mut post = Post { place, view: view.clone(), outboxes, void, core, encoder, resent: 0 };
        post.enter_view(view);
        post
    }

    /// The outboxes must have been emptied.
    pub fn enter_view(&mut self, view: Arc<View>) {
        let seats = view.seats.iter().last().map_or(0, |seat| usize::from(seat.0) + 1);
        self.outboxes.resize_with(seats, Outbox::default);
        let lost = (0..).zip(&mut self.outboxes).filter(|(seat, _)| !view.seats.contains(Seat(*seat)));
        lost.for_each(|(_, outbox)| *outbox = Outbox::default());
        self.encoder.keep_only(&view.seats);
        self.view = view;
    }

    pub fn outbox(&self, seat: Seat) -> &Outbox {
        &self.outboxes[usize::from(seat.0)]
    }

    #[inline(always)]
    pub fn outbox_mut(&mut self, seat: Seat) -> &mut Outbox {
        &mut self.outboxes[usize::from(seat.0)]
    }

    #[inline]
    pub fn is_lost(&self, place: u32) -> bool {
        !self.view.seats.contains(seat_at(place))
    }

    /// Whether the sequence number's sector has changed hands after that view.
    pub fn has_moved(&self, seq: u32, since_view: u64) -> bool {
        self.view.joins_since[SeqHash::of(seq).sector()] > since_view
    }

    #[inline(always)]
    pub fn stub(&mut self, core: Core, spot: Spot, fragment_end_ns: i64) {
        self.lane_to_join(core.span).stub(core, Standing::Held(spot, fragment_end_ns));
    }

    /// For a span whose core is not at hand.
    pub fn stubs<'a>(&mut self, spans: impl IntoIterator<Item = &'a Span>, standing: Standing) {
        let mut core = std::mem::take(&mut self.core);
        for span in spans {
            core.clear(LANE_BYTES_KEPT);
            let Written { pairing, length, .. } = self.encoder.write_core(span, &mut core);
            self.lane_to_join(span).stub(Core { span, pairing, text: core.text(0), length }, standing);
        }
        self.core = core;
    }

    #[inline(always)]
    pub fn verdict(&mut self, verdict: Verdict) {
        self.lane_to(verdict.to.home.place).verdict(verdict);
    }

    pub fn callee(&mut self, place: u32, note: CalleeNote) {
        self.lane_to(place).callee(note);
    }

    #[inline(always)]
    pub fn claim(&mut self, claim: Claim) {
        self.lane_to(claim.fragment.place).claim(claim);
    }

    #[inline(always)]
    pub fn deliver(&mut self, root: Root, piece: &PieceParts) {
        self.lane_to(root.place).delivery(root.slot, piece);
    }

    #[inline(always)]
    fn lane_to_join(&mut self, span: &Span) -> &mut Lane {
        let hash = SeqHash::of(span.seq);
        let Outbox { lanes, ways } = self.outbox_mut(self.view.joiners[hash.sector()]);
        &mut lanes[usize::from(ways[hash.lane()])]
    }

    #[inline(always)]
    fn lane_to(&mut self, place: u32) -> &mut Lane {
        if self.is_lost(place) {
            self.void.clear(LANE_BYTES_KEPT);
            return &mut self.void;
        }
        &mut self.outbox_mut(seat_at(place)).lanes[shard_at(place)]
    }
}
