//! Holds inputs back from the board until the process takes them up.

use reqpath_records::{Kind, Span, SpanId};
use rustc_hash::FxHashMap;

use super::Belief;
use super::board::Board;
use crate::backlog::{Condition, Input, Label, PlannedStep, Repertoire, Turnover};
use crate::horizon::Horizon;
use crate::model::{Class, Model};
use crate::window::{Changes, Phase, Slot, Window};

#[derive(Default)]
pub struct Waiting {
    /// Requests that are not on the board yet, and calls that are still open there.
    spans: FxHashMap<Slot, SpanId>,
    /// When this round's inputs were taken up.
    taken_ns: FxHashMap<Slot, i64>,
}

impl Waiting {
    /// When the board should take this request to have arrived, or this call to have returned, if not as recorded.
    #[inline]
    pub fn taken_ns(&self, slot: Slot) -> Option<i64> {
        self.taken_ns.get(&slot).copied()
    }

    #[inline]
    pub fn holds(&self, slot: Slot) -> bool {
        self.spans.contains_key(&slot)
    }

    /// Gives the changes that the board should hear of, if they are not the window's.
    fn pass(&mut self, turnover: Turnover, window: &Window, changes: &Changes, board: &Board) -> Option<Changes> {
        self.taken_ns.clear();
        if self.spans.is_empty() && turnover.joined.is_empty() {
            return None;
        }
        let is_request = |slot| window.span(slot).kind == Kind::Server;
        // A call may have been decided while it waited, and its slot used again.
        self.spans.retain(|&slot, id| window.span(slot).id == *id && (is_request(slot) || board[slot].pins > 0));
        let mut earlier: Vec<Slot> = self.spans.keys().copied().collect();
        let mut closed: Vec<Slot> = changes.closed.iter().copied().filter(|&slot| !self.holds(slot)).collect();
        self.spans.extend(turnover.joined.iter().map(|input| (input.message.slot, input.span)));
        for &(Input { message, span, .. }, at_ns) in &turnover.taken {
            if self.spans.get(&message.slot) == Some(&span) {
                self.spans.remove(&message.slot);
                if !is_request(message.slot) || window.span(message.slot).end_ns.is_none_or(|end_ns| at_ns < end_ns) {
                    self.taken_ns.insert(message.slot, at_ns);
                }
            }
        }
        self.spans.retain(|&slot, _| !turnover.is_over && (!is_request(slot) || window.phase(slot) == Phase::Open));

        earlier.retain(|&slot| !self.holds(slot));
        earlier.sort_unstable_by_key(|&slot| (window.span(slot).start_ns, slot));
        let (mut admitted, returned): (Vec<Slot>, Vec<Slot>) = earlier.into_iter().partition(|&slot| is_request(slot));
        admitted.extend(changes.admitted.iter().filter(|&&slot| !(is_request(slot) && self.holds(slot))));
        closed.retain(|&slot| !self.holds(slot));
        closed.extend(returned);
        Some(Changes { admitted, closed })
    }
}

impl Belief {
    /// Gives the changes that the board should hear of, if they are not the window's.
    pub(super) fn follow_queue(&mut self, window: &Window, changes: &Changes, horizon: Horizon) -> Option<Changes> {
        let elapsed_ns = (horizon.watermark_ns - self.board.watermark_ns) as f32;
        let condition = Condition {
            horizon,
            elapsed_ns,
            is_cut_short: self.effort.is_cut_short(),
            was_exhausted: self.effort.was_exhausted,
            is_clock_coarse: self.board.clock.is_coarse(),
        };
        let turnover = self.queue.follow(window, changes, &mut self.model, condition);
        match turnover.work {
            0 => {}
            work if self.queue.is_standing() => self.board.work += work,
            work => self.effort.charge_lookout(work, elapsed_ns),
        }
        self.waiting.pass(turnover, window, changes, &self.board)
    }
}

impl Repertoire for Model {
    fn label(&mut self, span: &Span) -> Label {
        match span.kind {
            Kind::Client => Label::of_call(self.class_of(span).0),
            Kind::Server => Label::of_request(self.method_of(span).0),
        }
    }

    fn steps(&self) -> Vec<PlannedStep> {
        let mut steps = Vec::new();
        for state in self.plans.states.iter().filter(|state| !self.is_cold() && !state.rows.is_empty()) {
            let method = state.key.method;
            let label = |it: Class| if it >= Class::START { Label::of_request(method.0) } else { Label::of_call(it.0) };
            let share = self.methods.entries[usize::from(method.0)].1.seen / self.evidence.seen;
            let scale = share / self.plans.state(self.plans.start(method)).visits().max(1.0);
            steps.extend(state.rows.iter().map(|row| PlannedStep {
                after: label(state.key.after),
                output: label(row.step.class),
                is_sibling: !row.step.trigger.is_input(),
                per_request: scale * row.count,
            }));
        }
        steps
    }
}
