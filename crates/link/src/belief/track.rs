//! One request that is being matched.

use super::board::Board;
use super::cursor::{Cursor, Move};
use super::lattice::{Arc, Lattice};
use crate::model::hints::Hints;
use crate::model::plans::{Observation, StateKey, Step, Trigger};
use crate::model::trouble::Reaction;
use crate::model::{Class, Method, Model};
use crate::window::Slot;

/// Fainter arcs teach nothing worth the time.
const LEARNED_BELIEF_MIN: f32 = 0.005;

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
    pub searched_ns: Option<i64>,
    /// It has been checked for a need to search again, and has none.
    pub is_content: bool,
    pub has_left: bool,
}

impl Track {
    pub fn new(request: Slot, method: Method, board: &mut Board) -> Self {
        let root = Cursor::start(request);
        root.slots().for_each(|slot| board.pin(slot));
        let (lattice, is_truncated, closed_searches, searched_ns, is_content, has_left) = Default::default();
        Track { request, method, root, lattice, is_truncated, closed_searches, searched_ns, is_content, has_left }
    }

    pub fn note_search(&mut self, is_closed: bool, watermark_ns: i64) {
        self.closed_searches = self.closed_searches.saturating_add(u8::from(is_closed));
        self.searched_ns = Some(watermark_ns);
    }

    /// Adds the moves that it believes in, up to those sent at `until_ns`, to the model's evidence, `weight` times.
    pub fn teach(&self, model: &mut Model, board: &mut Board, until_ns: i64, weight: f32) {
        for arc in self.lattice.arcs.iter().filter(|arc| arc.belief > LEARNED_BELIEF_MIN) {
            let message = &board[arc.taken.message];
            if (if message.class.is_response() { message.end_ns } else { message.start_ns }) <= until_ns {
                let is_slow = self.teach_step(arc, model, board, arc.belief * weight);
                teach_gap(arc, model, board, arc.belief * weight * if is_slow { 0.02 } else { 1.0 });
            }
        }
    }

    /// Teaches each of its fan-outs in another order, picked by `dice`.
    ///
    /// Which of several parallel calls leaves first is an accident. Finding a new order takes several novel steps at once,
    /// so without this a plan learns to leave the early call out.
    pub fn teach_other_orders(&self, model: &mut Model, dice: usize) {
        if self.lattice.doubt > 1.0 || self.lattice.arcs.iter().all(|arc| arc.taken.step.trigger != Trigger::Sibling) {
            return;
        }
        let path: Vec<Move> =
            self.lattice.likely_path().map(|arc| arc.taken).filter(|taken| !taken.step.is_aside).collect();
        let stages: Vec<&[Move]> = path.chunk_by(|_, next| next.step.trigger == Trigger::Sibling).collect();
        for pair in stages.windows(2) {
            let (stage, following) = (pair[0], pair[1][0]);
            if stage.len() == 1 || stage.iter().chain([&following]).any(|taken| taken.trouble.is_some()) {
                continue;
            }
            let mut classes: Vec<Class> = stage.iter().map(|taken| taken.step.class).collect();
            let from = dice % stage.len();
            let moved = classes.remove(from);
            classes.insert((from + 1 + dice / stage.len() % (stage.len() - 1)) % stage.len(), moved);
            let reordered =
                stage.iter().zip(classes).map(|(taken, class)| (Step { class, ..taken.step }, taken.gap_ns));
            model.plans.imagine(
                stage[0].state,
                reordered.chain([(following.step, following.gap_ns)]),
                knob!("REORD", 0.2),
            );
        }
    }

    fn teach_step(&self, arc: &Arc, model: &mut Model, board: &Board, weight: f32) -> bool {
        let taken = &arc.taken;
        let teach_hints = |hints: &mut Hints| {
            if let Some(decoy) = board.decoy_for(taken.message) {
                hints.observe(board.trio(self.request, taken.source, taken.message), decoy, weight);
            }
        };
        if let Some((failed, reaction)) = taken.trouble.filter(|_| !taken.step.is_aside) {
            let trouble = model.trouble_mut(board[failed.call].class, failed.attempt);
            trouble.observe(reaction, taken.gap_ns, weight);
            if reaction == Reaction::Retry {
                teach_hints(&mut trouble.hints);
            }
        }
        if !taken.follows_plan() {
            return false;
        }
        let row = model.plans.observe(&Observation {
            state: taken.state,
            general_key: StateKey::general(self.method, taken.after),
            step: taken.step,
            gap_ns: taken.gap_ns,
            outlived: board[taken.message].end_ns > board[self.request].end_ns,
            lagged_share: if arc.lagged > 0.0 { 1.0 - arc.plain / arc.weight } else { 0.0 },
            weight,
        });
        let Some(row) = row else { return false };
        if board.wants_hints && !taken.step.class.is_response() {
            teach_hints(row.hints.get_or_insert_default());
        }
        row.is_slow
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
        let around = board[taken.source].input.and_then(|input| board.inputs.around(input));
        if let (Some(lag), Some(around)) = (&mut model.lag, around) {
            lag.observe(around, taken.gap_ns, weight * (1.0 - arc.plain / arc.weight));
        }
    }
}
