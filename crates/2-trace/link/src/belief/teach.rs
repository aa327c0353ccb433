//! Turns the matcher's beliefs into evidence for its model.

use reqpath_records::MILLISECOND_NS;

use super::board::Board;
use super::drift::Drift;
use super::event::NEVER_NS;
use super::fan_outs;
use super::lattice::Arc;
use super::track::Track;
use super::trial::Fits;
use crate::model::hints::Hints;
use crate::model::plans::{Observation, StateKey, Trigger};
use crate::model::state::LAG_SHARE_PRIOR;
use crate::model::trouble::Reaction;
use crate::model::{Class, Model};

/// Fainter arcs teach nothing worth the time.
const BELIEF_MIN: f32 = 0.005;
/// Of a well-known method's obvious requests, one in this many is learned from, with this weight.
const OBVIOUS_SAMPLE: usize = 4;
/// One request in this many also teaches variants of its fan-outs.
const FAN_OUT_SAMPLE: usize = 4;
/// What a step with a wait of its own adds to the gaps of the process. Not zero, so that a general slowdown gets in.
const SLOW_GAP_WEIGHT: f32 = 0.02;
/// A call that ends before its request can nearly always be read as not awaited, which fits as well and links worse.
const INNER_ASIDE_WEIGHT: f32 = 0.4;
/// Where several calls start within a gap, any request can pass off another's as not awaited.
const BLURRED_ASIDE_WEIGHT: f32 = 0.3;
/// What a strict model learns from a step after this many typical gaps.
const STRICT_WAIT_GAPS: f32 = 10.0;
const STRICT_WAIT_WEIGHT: f32 = 0.02;
/// Hints are learned only where this share of links is in doubt without them.
const HINTED_DOUBT_MIN: f32 = 5e-4;
/// Gaps have shifted if this share more than twice the usual is badly explained. They are then relearned for a while.
const SHIFT_SHARE_MIN: f32 = 0.3;
const SHIFT_ROUNDS: u8 = 3;
/// In a crowd most requests find some path through the new gaps, and fewer are badly explained. With this share, gaps
/// have shifted if under the second share of the latest are quick. Seven in ten usually are, and a pause spares most.
const SLOWED_SHARE_MIN: f32 = 0.1;
const QUICK_SHARE_MIN: f32 = 0.25;
/// A quick reaction takes up to this many typical gaps. The latest are to the inputs of this long.
const QUICK_GAPS_MAX: f32 = 1.5;
const LATEST_NS: i64 = 250 * MILLISECOND_NS;

#[derive(Default)]
pub struct Teacher {
    pub drift: Drift,
    /// Kept by both sides of a trial.
    pub fits: Option<Fits>,
    /// Earlier calls may bear out a hint that has since turned false.
    pub hints_from_ns: i64,
    wants_hints: bool,
    pub is_blurred: bool,
    /// The usual share of requests that one narrow search explains badly.
    surprised_share: f32,
    shifted_rounds: u8,
    requests: usize,
    routine_requests: usize,
}

impl Teacher {
    pub fn set_doubt(&mut self, doubted_share: f32, is_crowded: bool) {
        self.wants_hints = is_crowded || doubted_share > HINTED_DOUBT_MIN;
    }

    /// Notices when far more of the requests that just closed are badly explained than usual, or quick gaps cease.
    pub fn watch_for_shift(&mut self, tracks: &[Track], model: &mut Model, board: &Board) {
        let fresh = || tracks.iter().filter(|track| track.closed_searches == 1 && track.was_just_searched(board));
        let surprised: f32 = fresh().map(|track| track.lattice.surprise.min(1.0)).sum();
        let share = surprised / (fresh().count() as f32 + 10.0);
        self.shifted_rounds = self.shifted_rounds.saturating_sub(1);
        let has_slowed = || {
            share > SLOWED_SHARE_MIN
                && !board.ambiguity.is_thick
                && quick_share(fresh(), model, board) < QUICK_SHARE_MIN
        };
        if !model.is_cold() && (share > SHIFT_SHARE_MIN + 2.0 * self.surprised_share || has_slowed()) {
            model.expect_new_gaps();
            self.shifted_rounds = SHIFT_ROUNDS;
        }
        self.surprised_share += 0.1 * (share - self.surprised_share);
    }

    /// A method with no plan yet, or a process whose gaps have shifted, cannot wait for its requests to be decided.
    pub fn teach_early(&self, tracks: &[Track], model: &mut Model, board: &mut Board, has_searched_widely: bool) {
        let has_shifted = self.shifted_rounds > 0 && has_searched_widely;
        let mut has_taught = false;
        for track in tracks {
            if track.closed_searches > 0 && (has_shifted || model.is_new(track.method)) {
                self.teach(track, model, board, NEVER_NS, 1.0);
                model.count_request(track.method, false);
                has_taught = true;
            }
        }
        if has_taught {
            model.fit();
        }
        if has_shifted {
            model.prepare();
        }
    }

    pub fn teach_decided(&mut self, track: &Track, model: &mut Model, board: &mut Board) {
        match &mut self.fits {
            Some(fits) => fits.observe(track, board),
            None => self.drift.observe(track, model, board),
        }
        let is_routine = track.is_content && model.is_well_known(track.method) && !board[track.request].failed;
        self.routine_requests += usize::from(is_routine);
        if !is_routine || self.routine_requests.is_multiple_of(OBVIOUS_SAMPLE) {
            self.teach(track, model, board, NEVER_NS, if is_routine { OBVIOUS_SAMPLE as f32 } else { 1.0 });
        }
        if self.requests.is_multiple_of(FAN_OUT_SAMPLE) {
            fan_outs::teach_variants(track, model, board, self.requests / FAN_OUT_SAMPLE);
        }
        self.requests += 1;
        model.count_request(track.method, true);
    }

    /// Teaches the moves that a request believes in, up to those sent at `until_ns`, `weight` times.
    pub fn teach(&self, track: &Track, model: &mut Model, board: &mut Board, until_ns: i64, weight: f32) {
        for arc in track.lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN) {
            let message = &board[arc.taken.message];
            if (if message.class.is_response() { message.end_ns } else { message.start_ns }) <= until_ns {
                let is_slow = self.teach_step(track, arc, model, board, arc.belief * weight);
                teach_gap(arc, model, board, arc.belief * weight * if is_slow { SLOW_GAP_WEIGHT } else { 1.0 });
            }
        }
    }

    /// Returns whether the step has a wait of its own.
    fn teach_step(&self, track: &Track, arc: &Arc, model: &mut Model, board: &Board, weight: f32) -> bool {
        let taken = &arc.taken;
        let teach_hints = |hints: &mut Hints| {
            if board[taken.message].start_ns >= self.hints_from_ns
                && let Some(decoy) = board.decoy_for(taken.message)
            {
                hints.observe(board.trio(track.request, taken.source, taken.message), decoy, weight);
            }
        };
        if let Some((failed, reaction)) = taken.trouble.filter(|_| !taken.step.is_aside) {
            let call = &board[failed.call];
            debug_assert!(call.pins > 0, "an arc outlived its failed call");
            let is_stalled = model.is_retry_stalled(model.trouble(call.class, failed.attempt), call.end_ns);
            let trouble = model.trouble_mut(call.class, failed.attempt);
            trouble.observe(track.method, reaction, weight);
            if reaction == Reaction::Retry {
                trouble.observe_backoff(taken.gap_ns, is_stalled, weight);
                teach_hints(&mut trouble.hints);
            }
        }
        if !taken.follows_plan() {
            return false;
        }
        let outlived = board[taken.message].end_ns > board[track.request].end_ns;
        let weight = if taken.step.is_aside && !outlived { INNER_ASIDE_WEIGHT * weight } else { weight };
        let weight = if taken.step.is_aside && self.is_blurred { BLURRED_ASIDE_WEIGHT * weight } else { weight };
        let has_waited = taken.step.trigger.is_input() && taken.gap_ns > STRICT_WAIT_GAPS * model.shapes.typical_ns;
        let weight = if has_waited && model.is_strict() { STRICT_WAIT_WEIGHT * weight } else { weight };
        let source = &board[taken.source];
        if taken.step.trigger == Trigger::Join && source.class == taken.after && !source.failed {
            model.plans.observe_unhedged(taken.state, (source.end_ns - source.start_ns) as f32, weight);
        }
        let row = model.plans.observe(&Observation {
            state: taken.state,
            general_key: StateKey::general(track.method, taken.after),
            step: taken.step,
            gap_ns: taken.gap_ns,
            outlived,
            lagged_share: lagged_share(arc, model, board),
            weight,
        });
        let Some(row) = row else { return false };
        if self.wants_hints && !taken.step.class.is_response() {
            teach_hints(row.hints.get_or_insert_default());
        }
        row.is_slow
    }
}

/// Of the latest reactions in these requests. A few tell little, so it starts from five in ten.
fn quick_share<'a>(tracks: impl Iterator<Item = &'a Track>, model: &Model, board: &Board) -> f32 {
    let (mut quick, mut all) = (5.0, 10.0);
    for arc in tracks.flat_map(|track| &track.lattice.arcs).filter(|arc| arc.is_reaction()) {
        if board[arc.taken.source].input_ns() > board.watermark_ns - LATEST_NS {
            quick += arc.belief * f32::from(arc.taken.gap_ns < QUICK_GAPS_MAX * model.shapes.typical_ns);
            all += arc.belief;
        }
    }
    quick / all
}

/// The part of a move's weight that is owed to the lag. Where the lag is doubted its step keeps the share that it has,
/// or it would not follow the lag when that is worth following again.
fn lagged_share(arc: &Arc, model: &Model, board: &Board) -> f32 {
    let taken = &arc.taken;
    if arc.lagged <= 0.0 {
        0.0
    } else if model.spells.doubts_lag(board[taken.source].input_ns()) {
        model.plans.state(taken.state).choice(taken.step).map_or(LAG_SHARE_PRIOR, |choice| choice.lag_share)
    } else {
        1.0 - arc.plain / arc.weight
    }
}

/// Teaches the gaps of the process as a whole.
fn teach_gap(arc: &Arc, model: &mut Model, board: &mut Board, weight: f32) {
    let taken = &arc.taken;
    let is_leaf = taken.after == Class::START && taken.step.class.is_response();
    if !taken.step.trigger.is_input() {
        model.shapes.sibling.observe(taken.gap_ns, weight * arc.belief);
    } else if arc.lagged > 0.0 && !is_leaf && !taken.step.is_aside {
        model.shapes.reaction.observe(taken.gap_ns, weight);
        if let (Some(lag), Some(input)) = (&mut model.lag, board[taken.source].input) {
            board.inputs.teach(input, lag, taken.gap_ns, weight * (1.0 - arc.plain / arc.weight));
            if let Some(place) = arc.place_in_order(board) {
                board.order.observe(place, board[taken.source].input_ns(), weight);
            }
        }
    }
}
