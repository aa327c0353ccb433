//! One request that is being matched.

use reqpath_records::MILLISECOND_NS;

use super::board::Board;
use super::cursor::Cursor;
use super::effort::Scope;
use super::event::NEVER_NS;
use super::guess::Guessed;
use super::lattice::Lattice;
use crate::model::{Method, Model};
use crate::window::Slot;

/// A request with less unease than this is decided without waiting for its rivals.
const OBVIOUS_UNEASE_MAX: f32 = 0.002;

pub struct Track {
    pub request: Slot,
    pub method: Method,
    /// Its number among the requests of its method.
    pub turn: u64,
    /// Where its undecided part begins. Its slots are pinned.
    pub root: Cursor,
    pub lattice: Lattice,
    /// It has more calls than one lattice holds.
    pub is_truncated: bool,
    /// How often it has been searched, or passed over for a search, since it closed.
    pub closed_searches: u8,
    /// The watermark at its last search.
    pub searched_ns: Option<i64>,
    /// The same for the trellis, as long as no beam has searched it since.
    pub chained_ns: Option<i64>,
    /// That of its last search.
    pub scope: Scope,
    /// It was obvious, and needed no further search, when last looked at.
    pub is_content: bool,
    pub was_checked_for_waits: bool,
    pub guessed: Guessed,
    pub has_left: bool,
}

impl Track {
    pub fn new(request: Slot, method: Method, turn: u64, board: &mut Board) -> Self {
        let root = Cursor::start(request);
        root.slots().for_each(|slot| board.pin(slot));
        let (lattice, is_truncated, closed_searches, searched_ns, is_content, has_left) = Default::default();
        Track {
            scope: Scope::Narrow,
            chained_ns: None,
            was_checked_for_waits: false,
            request,
            method,
            turn,
            guessed: Guessed::default(),
            root,
            lattice,
            is_truncated,
            closed_searches,
            searched_ns,
            is_content,
            has_left,
        }
    }

    pub fn move_root(&mut self, root: Cursor, board: &mut Board) {
        root.slots().for_each(|slot| board.pin(slot));
        std::mem::replace(&mut self.root, root).slots().for_each(|slot| board.unpin(slot));
    }

    pub fn note_search(&mut self, is_closed: bool, watermark_ns: i64) {
        self.closed_searches = self.closed_searches.saturating_add(u8::from(is_closed));
        self.searched_ns = Some(watermark_ns);
    }

    pub fn was_just_searched(&self, board: &Board) -> bool {
        self.searched_ns == Some(board.watermark_ns)
    }

    /// Whether it is closed, and was searched in this round.
    pub fn is_fresh(&self, board: &Board) -> bool {
        self.closed_searches > 0 && self.was_just_searched(board)
    }

    pub fn is_obvious(&self, board: &Board) -> bool {
        self.lattice.unease(board) < OBVIOUS_UNEASE_MAX
    }

    /// Whether an open request may have sent something since its last search.
    pub fn may_have_moved(&self, board: &Board) -> bool {
        let Some(searched_ns) = self.searched_ns else { return true };
        if board.ambiguity.has_done_with(self) {
            return false;
        }
        let recent_ns = searched_ns - 50 * MILLISECOND_NS..NEVER_NS;
        let claimed = self.lattice.call_claims().iter().filter(|claim| claim.belief > 0.01).map(|claim| claim.call);
        let mut calls = claimed.chain(self.root.slots().filter(|&slot| slot != self.request)).map(|call| &board[call]);
        !calls.clone().any(|call| call.is_open()) || calls.any(|call| recent_ns.contains(&call.end_ns))
    }

    /// The calls that nobody explains, and that were sent just after one of its events.
    pub fn near_strays(&self, board: &Board, model: &Model) -> impl Iterator<Item = Slot> {
        let claims = if board.strays.is_empty() { &[] } else { self.lattice.call_claims() };
        let held = claims.iter().filter(|claim| claim.belief > 0.5).map(|claim| &board[claim.call]);
        let events_ns = held.flat_map(|call| [call.start_ns, call.end_ns]).chain([board[self.request].start_ns]);
        let reach_ns = (3.0 * model.shapes.typical_ns) as i64;
        events_ns.flat_map(move |event_ns| board.unclaimed_within(event_ns, reach_ns))
    }
}
