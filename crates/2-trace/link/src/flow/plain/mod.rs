//! Links the requests that leave no choice, in constant time and without the graph.
//!
//! A request is *plain* if each call that begins in it either names a request or has no other that could have made it. No call
//! is then in doubt between it and another, so the graph loses nothing by not seeing it. Those that lie within a round are
//! found by `sorting`. Longer ones need a `spell`, in which no call at all is in doubt.
//!
//! Being plain proves little, since a name may be false, a call missing, or a lone call background work. So the graph has
//! the first requests of each of the `shapes`, and a whole round now and then. Others skip it only while it agrees and is sure.

mod shapes;
mod sorting;
mod spell;
#[cfg(test)]
mod tests;

use std::cell::RefCell;

use reqpath_records::{Inference, SECOND_NS};

use super::Flow;
use super::rating::Record;
use super::ring::NONE;
use crate::engine::Round;
use crate::window::{Slot, Window};
pub use shapes::Shapes;
use sorting::{Sorting, Tie};
pub use spell::Spell;

/// So many spans skip the graph for each of a round that it gets whole.
const SKIPPED_PER_SAMPLED: usize = 32;
/// After a round in which under one span in so many was plain, so many rounds are not looked at.
const PLAIN_ONE_IN: usize = 10;
const REST_ROUNDS: u32 = 7;
/// For this long after a call has found no parent, only requests whose calls are all observed skip the graph.
const LONE_NS: u64 = 30 * SECOND_NS as u64;

thread_local! {
    /// Lent to each process for its round, so that it is already in the cache.
    static SORTING: RefCell<Sorting> = RefCell::default();
}

#[derive(Default)]
pub struct Plain {
    pub shapes: Shapes,
    watermark_ns: i64,
    /// Since the graph last had a whole round.
    skipped: usize,
    rest_rounds: u32,
}

impl Flow {
    /// Sends off the round's plain requests. Returns the other admitted spans, unless those are all.
    pub(super) fn sift(&mut self, window: &mut Window, round: Round) -> Option<Vec<Slot>> {
        let (now_ns, admitted) = (round.horizon.watermark_ns, &round.changes.admitted);
        let from_ns = std::mem::replace(&mut self.plain.watermark_ns, now_ns);
        self.plain.rest_rounds = self.plain.rest_rounds.saturating_sub(1);
        if admitted.is_empty() || self.plain.rest_rounds > 0 || round.horizon.is_final || self.counts_messages() {
            return None;
        }
        SORTING.with_borrow_mut(|sorting| {
            self.sort(sorting, window, round, from_ns..now_ns);
            self.judge(sorting, window, admitted.len(), from_ns);
            sorting.hosts.iter().any(|host| host.ratings.is_some()).then(|| self.send_off_plain(sorting, window))
        })
    }

    /// Whether it follows a queue or an order in which each message has a place.
    fn counts_messages(&self) -> bool {
        self.has_queue() || self.has_other_queue || self.is_pipelining() || self.queued.backlog.is_watching()
    }

    fn judge(&mut self, sorting: &mut Sorting, window: &Window, spans: usize, from_ns: i64) {
        // A call with no parent may be a late one of any request, which only the graph's ratings allow for.
        let has_had_lone = self.model.classes.last_lone_ns().is_some_and(|ns| ns.abs_diff(from_ns) < LONE_NS);
        let has_loose_calls = has_had_lone || window.loose_calls(from_ns).next().is_some();
        let (plain, mut plain_spans) = (&mut self.plain, 0);
        let is_sampled = plain.skipped > SKIPPED_PER_SAMPLED * spans;
        for host in sorting.hosts.iter_mut().filter(|host| host.is_plain) {
            let may_skip = !is_sampled && (host.is_observed() || !has_loose_calls);
            host.ratings = plain.shapes.ratings(host.shape()).filter(|_| may_skip);
            plain_spans += 1 + host.calls as usize;
        }
        sorting.doubt_beside_odd_values();
        for host in sorting.hosts.iter().filter(|host| host.is_plain && host.ratings.is_none()) {
            plain.shapes.await_check(window.span(host.slot).id, host.shape(), host.id_sum);
        }
        plain.skipped = if is_sampled { 0 } else { plain.skipped };
        plain.rest_rounds = if spans > PLAIN_ONE_IN * (plain_spans + PLAIN_ONE_IN) { REST_ROUNDS } else { 0 };
    }

    fn send_off_plain(&mut self, sorting: &Sorting, window: &mut Window) -> Vec<Slot> {
        let mut others = Vec::new();
        for call in &sorting.calls {
            let Some((host, [by_graph, _])) = sorting.hosts.get(call.host).and_then(|it| Some((it, it.ratings?)))
            else {
                others.push(call.slot);
                continue;
            };
            let (traits, is_observed) = (&mut self.model.classes[call.class], call.tie >= Tie::Claimed);
            traits.note_skipped(is_observed);
            if call.tie == Tie::Claimed {
                traits.audit.note_unnamed(true);
            }
            let confidence = if is_observed { 1.0 - traits.audit.error() } else { by_graph };
            if self.coverage.covers(host.start_ns) {
                self.coverage.note_call(traits, is_observed);
            }
            if !is_observed {
                self.rater.note_link(call.class, 1.0);
            }
            self.rater.health.note_link(confidence);
            window.link(call.slot, host.slot, Inference { confidence, runners_up: Box::default() });
            window.forget(call.slot);
        }
        for host in &sorting.hosts {
            let Some([_, whole]) = host.ratings else {
                others.push(host.slot);
                continue;
            };
            let request = window.span(host.slot);
            self.names.note_ended(request, NONE);
            self.coverage.note_request();
            self.rater.note_request(self.model.classes.method_of(request), Record::flawless(host.calls as usize));
            window.release(host.slot, whole.min(window.least_confidence(host.slot)));
            window.forget(host.slot);
        }
        self.plain.skipped += sorting.hosts.len() + sorting.calls.len() - others.len();
        others
    }
}
