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
use crate::horizon::TRAILING_NS;
use crate::window::{Changes, Phase, Slot, Window};
pub use shapes::Shapes;
use sorting::{Host, Sorting, Tie};
pub use spell::Spell;

/// So many spans skip the graph for each of a round that it gets whole.
const SKIPPED_PER_SAMPLED: usize = 32;
/// After a round in which under one span in so many was plain, so many rounds are not looked at.
const PLAIN_ONE_IN: usize = 10;
const REST_ROUNDS: u32 = 7;
/// With more open, some are nearly sure to need the graph.
const DEFERRED_MAX: usize = 16;
/// For this long after a call has found no parent, lying in one request ties none of its class to that.
const LONE_NS: u64 = 30 * SECOND_NS as u64;

thread_local! {
    /// Lent to each process for its round, so that it is already in the cache.
    static SORTING: RefCell<Sorting> = RefCell::default();
}

#[derive(Default)]
pub struct Plain {
    pub shapes: Shapes,
    /// The spans that the graph has not been given yet. It has had, or done without, all that began before `sorted_ns`.
    pub deferred: Vec<Slot>,
    sorted_ns: i64,
    /// Since the graph last had a whole round.
    skipped: usize,
    rest_rounds: u32,
}

impl Flow {
    /// Sends off the round's plain requests. Returns what is left for the graph, unless that is the round as it came.
    pub(super) fn sift(&mut self, window: &mut Window, round: Round) -> Option<Changes> {
        let Round { changes, horizon, .. } = round;
        let round_ns = std::mem::replace(&mut self.plain.sorted_ns, horizon.watermark_ns)..horizon.watermark_ns;
        let with_deferred = (!self.plain.deferred.is_empty()).then(|| {
            let mut admitted = std::mem::take(&mut self.plain.deferred);
            admitted.sort_unstable();
            let closed = changes.closed.iter().copied().filter(|slot| admitted.binary_search(slot).is_err()).collect();
            admitted.sort_by_key(|&slot| window.span(slot).start_ns);
            admitted.extend(&changes.admitted);
            Changes { admitted, closed }
        });
        let changes = with_deferred.as_ref().unwrap_or(changes);
        self.plain.rest_rounds = self.plain.rest_rounds.saturating_sub(1);
        if changes.admitted.is_empty() || self.plain.rest_rounds > 0 || horizon.is_final || self.counts_messages() {
            return with_deferred;
        }
        SORTING.with_borrow_mut(|sorting| {
            self.sort(sorting, window, Round { changes, ..round }, round_ns);
            let is_sampled = self.judge(sorting, window, changes.admitted.len());
            let mut admitted = self.send_off_plain(sorting, window);
            if !is_sampled {
                self.defer(sorting, &mut admitted, window, round);
            }
            Some(Changes { admitted, closed: changes.closed.clone() })
        })
    }

    /// Keeps the requests that are plain so far for the next round, if the graph could still take them in order of time then.
    fn defer(&mut self, sorting: &Sorting, others: &mut Vec<Slot>, window: &mut Window, round: Round) {
        let is_young = |host: &&Host| host.is_plain && !host.is_whole && round.changes.admitted.contains(&host.slot);
        if sorting.hosts.iter().filter(|host| !host.is_whole).nth(DEFERRED_MAX).is_some() {
            return;
        }
        let Some(from_ns) = sorting.hosts.iter().filter(is_young).map(|host| host.start_ns - TRAILING_NS).min() else {
            return;
        };
        let calls = sorting.calls.iter().filter(|call| sorting.hosts.get(call.host).is_some_and(|host| !host.is_whole));
        let calls = calls.filter(|call| is_young(&&sorting.hosts[call.host])).map(|call| call.slot);
        let deferred = Vec::from_iter(sorting.hosts.iter().filter(is_young).map(|host| host.slot).chain(calls));
        let is_earlier = |slot| window.phase(slot) != Phase::Open && window.span(slot).last_ns() < from_ns;
        if self.intake.awaited_slots().all(is_earlier)
            && others.iter().all(|it| is_earlier(*it) || deferred.contains(it))
        {
            others.retain(|slot| !deferred.contains(slot));
            deferred.iter().for_each(|&slot| window.note_wanted(slot, 1.0));
            (self.plain.deferred, self.plain.sorted_ns) = (deferred, from_ns - 1);
        }
    }

    /// Whether it follows a queue or an order in which each message has a place.
    fn counts_messages(&self) -> bool {
        self.has_queue() || self.has_other_queue || self.is_pipelining() || self.queued.backlog.is_watching()
    }

    /// Says whether the graph gets the whole round.
    fn judge(&mut self, sorting: &mut Sorting, window: &Window, spans: usize) -> bool {
        let (plain, mut plain_spans) = (&mut self.plain, 0);
        let is_sampled = plain.skipped > SKIPPED_PER_SAMPLED * spans;
        for host in sorting.hosts.iter_mut().filter(|host| host.is_plain && host.is_whole) {
            host.ratings = plain.shapes.ratings(host.shape()).filter(|_| !is_sampled);
            plain_spans += 1 + host.calls as usize;
        }
        sorting.doubt_beside_odd_values();
        for host in sorting.hosts.iter().filter(|host| host.is_plain && host.is_whole && host.ratings.is_none()) {
            plain.shapes.await_check(window.span(host.slot).id, host.shape(), host.id_sum);
        }
        plain.skipped = if is_sampled { 0 } else { plain.skipped };
        plain.rest_rounds = if spans > PLAIN_ONE_IN * (plain_spans + PLAIN_ONE_IN) { REST_ROUNDS } else { 0 };
        is_sampled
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
