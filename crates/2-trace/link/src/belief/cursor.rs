//! How far a request has got along one possible path, and the moves that take it further.

use super::board::Board;
use super::inputs::InputId;
use crate::model::Class;
use crate::model::plans::{BLANK, StateId, Step, Trigger};
use crate::model::trouble::Reaction;
use crate::window::Slot;

/// How many unanswered calls a path remembers.
const PENDING_MAX: usize = 8;

/// A call whose return the request has not yet acted on.
#[derive(Clone, Copy, Default)]
pub struct Pending {
    pub call: Slot,
    /// Zero for a first try.
    pub attempt: u8,
}

/// Paths that agree on `state`, `last` and `join` are merged, and keep the likelier one's pending calls.
#[derive(Clone, Copy, Default)]
pub struct Cursor {
    pub state: StateId,
    /// The last call that moved the plan on; retries and asides do not.
    pub after: Class,
    /// The call sent last, and the awaited one that ends last; both are the request itself at its start.
    pub last: Slot,
    pub join: Slot,
    /// The first call of the latest chain that it has joined, or else the request.
    pub chain: Slot,
    /// The input that set off its latest messages.
    pub cause: Option<InputId>,
    /// Some pending call has failed, or may have.
    pub has_failure: bool,
    pending_len: u8,
    /// Kept apart, since a search copies many cursors and a `Pending` is padded.
    calls: [Slot; PENDING_MAX],
    attempts: [u8; PENDING_MAX],
}

/// One message of a request, and why it was sent.
#[derive(Clone, Copy)]
pub struct Move {
    /// The state that it leaves, with that state's last call, and the one that it reaches.
    pub state: StateId,
    pub after: Class,
    pub next: StateId,
    pub step: Step,
    /// The span whose event set it off.
    pub source: Slot,
    /// The call, or the request for its own response.
    pub message: Slot,
    /// The failed call that it reacts to.
    pub trouble: Option<(Pending, Reaction)>,
    pub gap_ns: f32,
    /// The input that set it off, or set off the call that it follows.
    pub cause: Option<InputId>,
}

impl Move {
    pub fn follows_plan(&self) -> bool {
        matches!(self.trouble, None | Some((_, Reaction::CarryOn)))
    }
}

impl Cursor {
    pub fn start(request: Slot) -> Self {
        Cursor { state: BLANK, after: Class::START, last: request, join: request, chain: request, ..Cursor::default() }
    }

    pub fn is_at_start(&self) -> bool {
        self.after == Class::START
    }

    pub fn pending(&self) -> impl Iterator<Item = Pending> + Clone {
        let calls = self.calls[..usize::from(self.pending_len)].iter();
        calls.zip(&self.attempts).map(|(&call, &attempt)| Pending { call, attempt })
    }

    pub fn join_ns(&self, board: &Board) -> i64 {
        if self.is_at_start() { board[self.join].start_ns } else { board[self.join].end_ns }
    }

    pub fn join_after(&self, taken: &Move, board: &Board) -> Slot {
        // A request that goes on when the first of two like calls returns does not wait for the other.
        // One that replaces each of several as it returns is keeping a window full, and waits for them all.
        let class = board[self.join].class;
        let is_refill = || taken.step.class == class && self.pending_len > 2;
        let has_won_race = taken.step.trigger == Trigger::Return(class) && taken.follows_plan() && !is_refill();
        let is_later = board[taken.message].end_ns >= self.join_ns(board);
        if !taken.step.is_aside && (is_later || has_won_race) { taken.message } else { self.join }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> + Clone {
        self.pending().map(|pending| pending.call).chain([self.last, self.join, self.chain])
    }

    /// Where a move that sends a call leads.
    #[inline(always)]
    pub fn advanced(&self, taken: &Move, board: &Board) -> Cursor {
        if taken.step.is_aside {
            return Cursor { last: taken.message, ..*self };
        }
        let mut next = Cursor {
            state: taken.next,
            after: if taken.follows_plan() { taken.step.class } else { self.after },
            cause: taken.cause,
            last: taken.message,
            join: self.join_after(taken, board),
            chain: if board.chain(taken.message).is_empty() { self.chain } else { taken.message },
            ..Cursor::default()
        };
        let is_answered = |pending: &Pending| match taken.step.trigger {
            Trigger::Return(_) if pending.call == taken.source => true,
            _ => taken.trouble.is_some_and(|(failed, _)| failed.call == pending.call),
        };
        if taken.step.trigger != Trigger::Join {
            self.pending().filter(|pending| !is_answered(pending)).for_each(|it| next.remember(it, board));
        }
        let attempt = match taken.trouble {
            Some((failed, Reaction::Retry)) => failed.attempt.saturating_add(1),
            _ => 0,
        };
        next.remember(Pending { call: taken.message, attempt }, board);
        next
    }

    /// When full, forgets the oldest call that did not fail.
    #[inline(always)]
    fn remember(&mut self, pending: Pending, board: &Board) {
        if usize::from(self.pending_len) == PENDING_MAX {
            let dropped = self.calls.iter().position(|&call| !board[call].failed).unwrap_or(0);
            self.calls.copy_within(dropped + 1.., dropped);
            self.attempts.copy_within(dropped + 1.., dropped);
            self.pending_len -= 1;
        }
        let place = usize::from(self.pending_len);
        (self.calls[place], self.attempts[place]) = (pending.call, pending.attempt);
        self.pending_len += 1;
        self.has_failure |= board[pending.call].failed;
    }
}
