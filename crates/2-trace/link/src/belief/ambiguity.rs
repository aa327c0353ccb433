//! What changes when a process has more plausible paths than its searches can hold.
//!
//! The matcher's usual habits then work against it. A request whose path was lost takes any poor explanation, and teaches
//! it; searching again finds only more of those; and a request that leaves early takes calls from rivals that have yet to
//! show how they end. So in high ambiguity each request gets one wide search and perhaps a `review`, bids firmly, and
//! waits longer.

use reqpath_records::{Kind, MILLISECOND_NS};

use super::Belief;
use super::track::Track;
use crate::window::{Changes, Slot, Window};

/// High ambiguity begins when this share of requests has lost its path, and ends below the second.
const THICK_SHARE_MIN: f32 = 0.1;
const CLEAR_SHARE_MAX: f32 = 0.03;
/// Where order or hints settle each link, paths are lost only while their requests are open, and there is no high
/// ambiguity.
const DOUBT_MIN: f32 = 0.06;
/// With this much, a blurred process enters high ambiguity though it loses few paths.
const BLURRED_DOUBT_MIN: f32 = 0.15;
/// The trellis loses few paths, so while it runs high ambiguity lasts as long as this much doubt does.
const CHAINED_DOUBT_MIN: f32 = 0.04;
/// Shares are of at least this many requests or calls, so that a few hard ones make no high ambiguity.
const SAMPLE_MIN: f32 = 50.0;
/// The share of calls that nobody bids for, as a multiple of the share of requests that are lost.
const UNBID_PER_LOST: f32 = 0.45;
/// A search prices no call below this share of its class's rate. It is low enough to steer round the calls of others.
const PRICE_SHARE_MIN: f32 = 0.1;
/// Long gaps make every path worth little, so requests may bid this many times their fair share of it.
const BID_FACTOR: f32 = 8.0;
/// How much longer than usual a request in doubt waits for its rivals.
const ADDED_DELAY_NS: i64 = 1000 * MILLISECOND_NS;
/// An open request with this much doubt is not followed further, until its response shows where it went.
const FOLLOWED_DOUBT_MAX: f32 = 0.5;
/// A closed request is searched again only if it expects this many surprising moves.
const SURPRISE_MAX: f32 = 0.8;

#[derive(Clone, Copy, Default)]
pub struct HighAmbiguity {
    pub is_thick: bool,
    /// It became thick at the end of the last round.
    is_new: bool,
    lost_share: f32,
    /// For a copy of the matcher, which must bid as its original does: whether that is in high ambiguity.
    pub imposed: Option<bool>,
}

impl HighAmbiguity {
    /// The share of calls that belong to requests which cannot find them.
    pub fn unbid_share(self) -> f32 {
        if self.is_thick { UNBID_PER_LOST * self.lost_share } else { 0.0 }
    }

    pub fn price_share_min(self) -> f32 {
        if self.is_thick { PRICE_SHARE_MIN } else { 1.0 }
    }

    pub fn bid_factor(self) -> f32 {
        if self.is_thick { BID_FACTOR } else { 1.0 }
    }

    pub fn patience_ns(self) -> i64 {
        if self.is_thick { ADDED_DELAY_NS } else { 0 }
    }

    /// Whether another search would be wasted on this request, as long as it stays open or closed.
    pub fn has_done_with(self, track: &Track) -> bool {
        let lattice = &track.lattice;
        match track.closed_searches {
            _ if !self.is_thick => false,
            0 => lattice.is_lost() || lattice.doubt > FOLLOWED_DOUBT_MAX,
            _ => lattice.surprise < SURPRISE_MAX,
        }
    }
}

impl Belief {
    pub(super) fn watch_for_ambiguity(&mut self) {
        let lost: f32 = self.tracks.iter().map(|track| track.lattice.lost).sum();
        let lost_share = lost / (self.tracks.len() as f32 + SAMPLE_MIN);
        let HighAmbiguity { is_thick: was_thick, imposed, .. } = self.board.ambiguity;
        let is_thick = if let Some(is_thick) = imposed {
            is_thick
        } else if was_thick {
            lost_share > CLEAR_SHARE_MAX || self.board.has_crowds && self.fresh_doubt() > CHAINED_DOUBT_MIN
        } else {
            // In a blurred process a beam may hold most paths, but only firm bids settle which is whose. High ambiguity
            // ignores weak hints, so it waits until the model has had time to learn them and they have not removed the
            // doubt.
            let is_blurred = self.model.is_blurred(self.board.calls_per_ns()) && !self.model.is_young();
            lost_share > THICK_SHARE_MIN && !self.model.is_cold() && self.fresh_doubt() > DOUBT_MIN
                || lost_share > CLEAR_SHARE_MAX && is_blurred && self.fresh_doubt() > BLURRED_DOUBT_MIN
        };
        self.board.ambiguity = HighAmbiguity { is_thick, is_new: is_thick && !was_thick, lost_share, imposed };
        if is_thick {
            self.learn_spells();
        } else {
            self.model.spells.clear();
        }
        if was_thick && !is_thick {
            self.board.events.iter_mut().for_each(|event| event.is_doubted = false);
        }
        // The slowdown may have surprised too few requests to be noticed, and the lag would go on expecting calm gaps.
        if self.board.ambiguity.is_new {
            self.model.adopt_recent_gaps();
        }
    }

    /// Call it in high ambiguity, before a round's searches.
    pub(super) fn prepare_ambiguous_round(&mut self, window: &Window, changes: &Changes) {
        let board = &self.board;
        let starts = |kind| {
            let is_of_kind = move |slot: &&Slot| window.span(**slot).kind == kind;
            changes.admitted.iter().filter(is_of_kind).map(|&slot| board[slot].start_ns)
        };
        let ends = |kind| {
            let has_ended = move |slot: &&Slot| window.span(**slot).kind == kind && !board[**slot].is_open();
            changes.admitted.iter().chain(&changes.closed).filter(has_ended).map(|&slot| board[slot].end_ns)
        };
        let (inputs, outputs) =
            (starts(Kind::Server).chain(ends(Kind::Client)), starts(Kind::Client).chain(ends(Kind::Server)));
        self.model.spells.stalls.observe(board.watermark_ns, inputs, outputs);
        // High ambiguity is noticed late, and the paths found meanwhile were weighed by the gaps from before it.
        if board.ambiguity.is_new {
            for track in &mut self.tracks {
                (track.closed_searches, track.searched_ns, track.is_content) = (0, None, false);
            }
        }
    }

    /// The share of calls that the requests just searched, and closed, would get wrong if each drew a path.
    fn fresh_doubt(&self) -> f32 {
        let fresh = self.tracks.iter().filter(|track| track.is_fresh(&self.board));
        let beliefs = fresh.flat_map(|track| track.lattice.call_claims()).map(|claim| claim.belief);
        beliefs.clone().map(|belief| belief * (1.0 - belief)).sum::<f32>() / (beliefs.sum::<f32>() + SAMPLE_MIN)
    }

    /// Learns from the requests that have just closed, since waiting until they leave would miss a change of speed.
    fn learn_spells(&mut self) {
        let mut spells = std::mem::take(&mut self.model.spells);
        spells.extend_to(self.board.watermark_ns, &self.model.shapes);
        for track in self.tracks.iter().filter(|track| track.is_fresh(&self.board) && !track.lattice.is_lost()) {
            for arc in &track.lattice.arcs {
                let (trigger, source) = (arc.taken.step.trigger, &self.board[arc.taken.source]);
                if arc.is_reaction() {
                    if let Some(ratio) = arc.lag_ratio() {
                        let density = ratio * self.model.shapes.reaction.density_at(arc.taken.gap_ns);
                        spells.observe_forecast(source.input_ns(), arc.taken.gap_ns, density, arc.belief);
                    }
                    spells.observe(trigger, source.input_ns(), arc.taken.gap_ns, arc.belief);
                } else if !trigger.is_input() && !arc.is_slow {
                    spells.observe(trigger, source.start_ns, arc.taken.gap_ns, arc.belief);
                }
            }
        }
        spells.fit();
        self.model.spells = spells;
    }
}
