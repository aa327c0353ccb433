//! The calls that a thread which reads its own requests makes while it holds none.
//!
//! If one promptly follows nearly every response of a route, it is that request's, as after PHP's `fastcgi_finish_request`.
//! Other such calls show that the thread does more than serve, as a scheduler of fibers does. It may then make them
//! amid a request too, and no response would refute that.

use reqpath_records::Name;

use super::budget::Recent;
use super::ledger::Work;
use super::openings::Turn;
use super::proof::Credit;

const NAMES_KEPT: usize = 1024;
/// A class is the thread's own business while it has an unprompted call for so many within requests.
const UNPROMPTED_WEIGHT: u8 = 8;

#[derive(Default)]
pub(super) struct Between {
    trailing: Recent<Name, Credit, NAMES_KEPT>,
    unprompted: Recent<Name, u8, NAMES_KEPT>,
}

impl Between {
    /// For a turn that ends as the thread reads its next request.
    pub fn record(&mut self, turn: &Turn) {
        if let Some(answered) = turn.answered {
            self.trailing.get_or_insert_with(answered.method, Credit::default).record_for_kind(turn.began_promptly());
        }
    }

    /// For a call that the thread is about to make with no request. Gives the work that it is left over from.
    pub fn call(&mut self, turn: &Turn, class: Name, now_ns: i64) -> Option<Work> {
        let answered = turn.answered?;
        if turn.goes_on(now_ns) && self.trailing.get(answered.method).is_some_and(|credit| credit.holds_for_kind()) {
            return Some(answered);
        }
        if turn.is_unprompted(now_ns) {
            let weight = self.unprompted.get_or_insert_with(class, || 0);
            *weight = weight.saturating_add(UNPROMPTED_WEIGHT);
        }
        None
    }

    /// For a call that it makes while it holds a request. One unprompted call shows nothing.
    pub fn may_be_unrelated(&mut self, class: Name) -> bool {
        self.unprompted.get_mut(class).is_some_and(|weight| {
            *weight = weight.saturating_sub(1);
            *weight >= UNPROMPTED_WEIGHT
        })
    }
}
