//! A shard's outgoing mail, encoded and sorted by worker and lane.

use std::sync::Arc;

use reqpath_records::{Span, View, WorkerId};

use crate::inbox::{CalleeNote, Claim, LANES, Root, SeqHash, Spot, Standing, Verdict, shard_at, worker_at};
use crate::wire::messages::Lane;
use crate::wire::{Core, Encoder, PieceParts, Sheet, Written};

/// What a backlog made a lane grow beyond this is given back.
const LANE_BYTES_KEPT: usize = 64 << 10;

/// One shard's messages to one worker.
pub(crate) struct Outbox {
    lanes: [Lane; LANES],
    /// The lane for each lane's stubs. Fewer and fuller lanes are cheaper, so they merge once the worker's shards are
    /// known.
    ways: [u8; LANES],
}

impl Default for Outbox {
    fn default() -> Self {
        Outbox { lanes: Default::default(), ways: std::array::from_fn(|lane| lane as u8) }
    }
}

impl Outbox {
    /// Those that hold any messages, with their numbers.
    pub fn lanes(&self) -> impl Iterator<Item = (usize, &Sheet)> {
        self.lanes.iter().map(Lane::messages).enumerate().filter(|(_, messages)| !messages.is_empty())
    }

    pub fn bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.messages().len()).sum()
    }

    /// `shards` is how many the recipient has, or zero if that is not known yet.
    pub fn clear(&mut self, shards: usize) {
        self.lanes.iter_mut().filter(|lane| !lane.messages().is_empty()).for_each(|lane| lane.clear(LANE_BYTES_KEPT));
        let mut ways = (0..if shards == 0 { LANES } else { shards }).cycle();
        self.ways = self.ways.map(|_| ways.next().expect("it is endless") as u8);
    }
}

pub(crate) struct Outboxes {
    pub place: u32,
    pub view: Arc<View>,
    /// By worker, its own included.
    by_worker: Vec<Outbox>,
    /// For messages to workers that are lost.
    void: Lane,
    /// Room to write one in.
    core: Sheet,
    pub encoder: Encoder,
    /// The stubs and fragments that it has sent again, since this was last taken.
    pub resent: u64,
}

impl Outboxes {
    pub fn new(place: u32, view: Arc<View>) -> Self {
        let (by_worker, void, core, encoder) = Default::default();
        let mut outboxes = Outboxes { place, view: view.clone(), by_worker, void, core, encoder, resent: 0 };
        outboxes.enter_view(view);
        outboxes
    }

    /// The outboxes must have been emptied.
    pub fn enter_view(&mut self, view: Arc<View>) {
        let workers = view.workers.iter().last().map_or(0, |worker_id| usize::from(worker_id.0) + 1);
        self.by_worker.resize_with(workers, Outbox::default);
        let lost = (0..).zip(&mut self.by_worker).filter(|(worker_id, _)| !view.workers.contains(WorkerId(*worker_id)));
        lost.for_each(|(_, outbox)| *outbox = Outbox::default());
        self.encoder.keep_only(&view.workers);
        self.view = view;
    }

    pub fn outbox(&self, worker_id: WorkerId) -> &Outbox {
        &self.by_worker[usize::from(worker_id.0)]
    }

    #[inline(always)]
    pub fn outbox_mut(&mut self, worker_id: WorkerId) -> &mut Outbox {
        &mut self.by_worker[usize::from(worker_id.0)]
    }

    #[inline]
    pub fn is_lost(&self, place: u32) -> bool {
        !self.view.workers.contains(worker_at(place))
    }

    /// Whether the sequence number's join partition has changed hands after that view.
    pub fn has_moved(&self, seq: u32, since_view: u64) -> bool {
        self.view.joins_since[SeqHash::of(seq).join_partition()] > since_view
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
        let Outbox { lanes, ways } = self.outbox_mut(self.view.joiners[hash.join_partition()]);
        &mut lanes[usize::from(ways[hash.lane()])]
    }

    #[inline(always)]
    fn lane_to(&mut self, place: u32) -> &mut Lane {
        if self.is_lost(place) {
            self.void.clear(LANE_BYTES_KEPT);
            return &mut self.void;
        }
        &mut self.outbox_mut(worker_at(place)).lanes[shard_at(place)]
    }
}
