//! One request that is being matched.

use super::board::Board;
use super::cursor::Cursor;
use super::lattice::Lattice;
use crate::model::plans::{BLANK, Observation, StateKey};
use crate::model::{Class, Method, Model};
use crate::window::Slot;

/// Fainter arcs teach nothing worth the time.
const LEARNED_BELIEF_MIN: f32 = 0.01;

pub struct Track {
    pub request: Slot,
    pub method: Method,
    /// Where its undecided part begins. Its slots are pinned.
    pub root: Cursor,
    pub lattice: Lattice,
    /// It has more calls than one lattice holds.
    pub is_truncated: bool,
    /// How often it has been searched since it closed.
    pub closed_searches: u8,
    /// The watermark at its last search.
    pub searched_ns: i64,
    pub has_left: bool,
}

impl Track {
    pub fn new(request: Slot, method: Method, board: &mut Board) -> Self {
        let root = Cursor::start(request, BLANK);
        root.slots().for_each(|slot| board.pin(slot));
        Track {
            request,
            method,
            root,
            lattice: Lattice::default(),
            is_truncated: false,
            closed_searches: 0,
            searched_ns: 0,
            has_left: false,
        }
    }

    pub fn is_searched(&self) -> bool {
        !self.lattice.stops.is_empty()
    }

    /// Adds the moves that it believes in, among those that send a message up to `until_ns`, to the model's evidence.
    pub fn teach(&self, model: &mut Model, board: &mut Board, until_ns: i64, is_final: bool) {
        let request_end_ns = board[self.request].end_ns;
        for arc in self.lattice.arcs.iter().filter(|arc| arc.belief > LEARNED_BELIEF_MIN) {
            let (taken, belief, message) = (&arc.taken, arc.belief, board[arc.taken.message]);
            if (if taken.step.class.is_response() { message.end_ns } else { message.start_ns }) > until_ns {
                continue;
            }
            if let Some((failed, reaction)) = taken.trouble {
                model.trouble_mut(board[failed.call].class, failed.attempt).observe(reaction, taken.gap_ns, belief);
            }
            let lagged_share = 1.0 - arc.plain / arc.weight;
            if taken.follows_plan() {
                model.plans.observe(&Observation {
                    state: taken.state,
                    general_key: StateKey::general(self.method, taken.after),
                    step: taken.step,
                    gap_ns: taken.gap_ns,
                    outlived: message.end_ns > request_end_ns,
                    lagged_share,
                    belief,
                });
            }
            if !taken.answers_input() {
                model.shapes.sibling.observe(taken.gap_ns, belief);
            } else if arc.lagged > 0.0 && !(taken.after == Class::START && taken.step.class.is_response()) {
                model.shapes.reaction.observe(taken.gap_ns, belief);
                let around = board[taken.source].input.and_then(|input| board.inputs.around(input));
                if let (Some(lag), Some(around)) = (&mut model.lag, around) {
                    lag.observe(around, taken.gap_ns, belief * lagged_share);
                }
            }
        }
        model.count_request(self.method, is_final);
    }
}
