//! Holds inputs back from the board until the process takes them up.

use reqpath_records::{Kind, SpanId};
use rustc_hash::FxHashMap;

use super::traffic::Input;
use crate::belief::board::Board;
use crate::window::{Changes, Phase, Slot, Window};

#[derive(Default)]
pub struct Waiting {
    /// Requests that are not on the board yet, and calls that are still open there.
    spans: FxHashMap<Slot, SpanId>,
    /// When this round's inputs were taken up.
    taken_ns: FxHashMap<Slot, i64>,
}

/// What a round does to those that wait.
pub struct Turnover<'a> {
    pub joined: &'a [Input],
    pub taken: &'a [(Input, i64)],
    /// All the rest are let go, at their recorded times.
    pub is_over: bool,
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
    pub fn pass(&mut self, turnover: Turnover, window: &Window, changes: &Changes, board: &Board) -> Option<Changes> {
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
        for &(Input { message, span, .. }, at_ns) in turnover.taken {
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
