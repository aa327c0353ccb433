//! What lies ahead of an unfinished path, which decides who stays when the beam overflows.

use crate::belief::board::Board;
use crate::belief::cursor::Cursor;
use crate::belief::event::Event;
use crate::model::Model;
use crate::model::plans::Trigger;
use crate::model::state::Choice;
use crate::model::trouble::Reaction;

/// Any plan may go on for longer than it is known to.
const ONWARD_MIN: f32 = 0.003;
/// Roughly how often a request fails although its calls have not.
const OWN_FAILURE_SHARE: f32 = 0.01;
/// The weight of going on although a call that was awaited outlives the request.
const OVERRUN_WEIGHT: f32 = 1e-3;

/// The expected weight of the rest of a path.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// Of responding next.
    pub landing: f32,
    /// Of making more calls, which could end at any time.
    pub onward: f32,
}

impl Outlook {
    pub fn of(cursor: &Cursor, request: &Event, board: &Board, model: &Model) -> Self {
        if request.is_open() {
            return Outlook { landing: 0.0, onward: 1.0 };
        }
        let is_response = |choice: &&Choice| choice.step.class.is_response() && choice.step.trigger == Trigger::Join;
        let state = model.plans.state(cursor.state);
        let responds: f32 = state.choices.iter().filter(is_response).map(|choice| choice.weight).sum();
        let (lands, goes_on) = match cursor.pending().find(|pending| board[pending.call].failed) {
            Some(failed) => {
                let trouble = model.trouble(board[failed.call].class, failed.attempt);
                let [retries, aborts, aborts_later, carries_on] =
                    Reaction::ALL.map(|reaction| trouble.probability(state.key.method, reaction));
                let lands = if request.failed { aborts + aborts_later } else { carries_on * responds };
                (lands, retries + (aborts_later * f32::from(state.branches) + carries_on) * (1.0 - responds))
            }
            None => (if request.failed { OWN_FAILURE_SHARE } else { responds }, 1.0 - responds),
        };
        let onward = goes_on.max(ONWARD_MIN) / ((request.end_ns - request.start_ns) as f32 + 1e3);
        let join_ns = cursor.join_ns(board);
        if join_ns > request.end_ns {
            return Outlook { landing: 0.0, onward: OVERRUN_WEIGHT * onward };
        }
        let gaps = model.spells.pace(Trigger::Join, join_ns).map_or(&model.shapes.reaction, |pace| &pace.gaps);
        Outlook { landing: lands * gaps.density_at((request.end_ns - join_ns) as f32), onward }
    }
}
