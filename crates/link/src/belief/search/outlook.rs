//! What lies ahead of an unfinished path, which decides who stays when the beam overflows.

use crate::belief::board::Board;
use crate::belief::cursor::Cursor;
use crate::belief::event::Event;
use crate::model::Model;
use crate::model::plans::Trigger;
use crate::model::state::Choice;

/// Any plan may go on for longer than it is known to.
const ONWARD_MIN: f32 = 0.003;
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
        let choices = &model.plans.state(cursor.state).choices;
        let responds: f32 = choices.iter().filter(is_response).map(|choice| choice.weight).sum();
        let has_failure = cursor.pending().iter().any(|pending| board[pending.call].failed);
        // Rough odds are enough to rank by: a failed call is retried or fails its request, and seldom passes unnoticed.
        let (lands, goes_on) = match (has_failure, request.failed) {
            (true, true) => (0.5, 0.5),
            (true, false) => (0.1 * responds, 0.5),
            (false, true) => (0.01, 1.0 - responds),
            (false, false) => (responds, 1.0 - responds),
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
