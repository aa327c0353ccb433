//! Evidence that names a call's request: a rare value that the two share, a worker that serves one request at a time,
//! or a transaction that holds a connection.
//!
//! A transaction, or a value from an earlier reply, names whoever made an earlier call. Calls so tied form a chain,
//! whose root is a request or else its first call. A search always tries the next call of its own chains, however late
//! it comes, and hardly believes in the calls of other chains. A named call that no search claims goes to its root.
//!
//! Values are reused and threads get pooled, so no name is final. Each class of calls learns how often its names are
//! overruled by timing, and ignores them for as long as that is often.

use std::collections::VecDeque;

use reqpath_records::{Kind, SECOND_NS, Span, SpanId, Turns};
use rustc_hash::FxHashMap;

use super::Board;
use crate::belief::event::Event;
use crate::belief::lane::Lane;
use crate::bracket::Bracket;
use crate::share::Share;
use crate::window::{Changes, Phase, Slot, Window};

/// How much likelier a name makes its request than timing alone does.
const NAMED_RATIO: f32 = 20.0;
/// The share of names taken to be wrong at first, and how many calls that counts as.
const ERROR_PRIOR: (f32, f32) = (0.01, 10.0);
const ERROR_MIN: f32 = 0.002;
/// Names that are overruled more often than this are ignored. A hot key names the newest request, as timing would.
const TRUSTED_ERROR_MAX: f32 = 0.06;
const MEMORY_CALLS: f32 = 300.0;
/// Workers serve one request at a time if fewer than this share of requests end before one that began earlier.
const OVERTAKING_SHARE_MAX: f32 = 0.03;
const WORKER_IDLE_NS_MAX: i64 = 10 * SECOND_NS;
const MEMORY_REQUESTS: f32 = 200.0;
/// The calls of a request this old are named before it ends, since timing alone would soon decide them.
const LONG_REQUEST_NS: i64 = 2 * SECOND_NS;
/// A class's calls are kept for their threads once this share of its links have gone to the thread's next response.
const KEPT_SHARE_MIN: f32 = 0.7;
/// Soon after this a call is overdue, and timing must decide it.
const KEPT_NS_MAX: i64 = 19 * SECOND_NS;
/// How much less likely that makes a request that has ended.
const KEPT_RATIO: f32 = 0.01;
/// A pool's thread may have done one request since its last response, or steps of many.
const UNPROVEN_THREAD: f32 = 0.5;
/// If it is known to do steps of many, it still makes a better guess than timing does behind its queue.
const MIXED_THREAD: f32 = 0.15;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Witness {
    RequestValue,
    ReplyValue,
    Worker,
    Transaction,
    /// No search explains the call, and it came just after an event of the request.
    Timing,
}

/// What a call's evidence says. It pins its root.
#[derive(Clone, Copy)]
pub struct Name {
    pub witness: Witness,
    pub root: Slot,
    /// The chance that it is wrong, if it is trusted.
    pub error: Option<f32>,
}

/// The chance that a name is wrong, given the share of such names that were overruled, if it is to be trusted at all.
fn error_of(overruled: Share) -> Option<f32> {
    Some(overruled.leaning_on(ERROR_PRIOR.0, ERROR_PRIOR.1).max(ERROR_MIN)).filter(|&error| error < TRUSTED_ERROR_MAX)
}

/// The worker or thread that sent a call, or a request's response.
fn sender(span: &Span) -> u32 {
    if span.kind == Kind::Server && span.end_thread != 0 { span.end_thread } else { span.thread }
}

#[derive(Default)]
struct Worker {
    /// Its calls since its last response, in order of start.
    calls: VecDeque<(Slot, SpanId)>,
    /// The latest start among the requests that it has answered.
    started_ns: i64,
    /// When it last responded.
    answered_ns: i64,
    /// When its last call ended.
    returned_ns: i64,
    /// It has had two calls out at once before ever responding, as a thread for I/O has.
    sends_for_others: bool,
    /// The requests that it has read and not answered.
    open: Vec<(Slot, SpanId)>,
}

impl Worker {
    /// Whether it answered a later request while it had this one in hand. A pool's threads are handed requests that have
    /// queued in no strict order, so there an earlier arrival proves nothing if calls were made since the last response.
    fn was_overtaken(&self, request: &Span, window: &Window) -> bool {
        let is_fresh =
            |&(call, id): &(Slot, SpanId)| window.span(call).id != id || window.span(call).start_ns > self.answered_ns;
        let was_handed_over =
            sender(request) != request.thread && !self.calls.is_empty() && self.calls.iter().all(is_fresh);
        request.start_ns < self.started_ns && !was_handed_over
    }
}

#[derive(Default)]
pub struct Evidence {
    /// Empty until some call shares a value.
    slots: FxHashMap<SpanId, Slot>,
    is_shared: bool,
    workers: FxHashMap<u32, Worker>,
    overtaking: Share,
    /// Of the threads that are handed their requests, if there are any.
    turns: Option<Turns>,
    keeps_calls: bool,
    /// By connection: the call that opened its transaction.
    transactions: FxHashMap<u32, (Slot, SpanId)>,
    /// By the slot of a root: the calls that are trusted to be its own, in order of start.
    chains: Vec<Vec<Slot>>,
}

impl Evidence {
    fn are_workers_serial(&self) -> bool {
        self.overtaking.part <= OVERTAKING_SHARE_MAX * self.overtaking.all
    }
}

impl Board {
    /// Call it once the round's spans are on offer.
    pub(super) fn read_evidence(&mut self, window: &Window, changes: &Changes, first_offer: usize) {
        self.evidence.chains.resize_with(self.events.len(), Vec::new);
        let changed = || changes.admitted.iter().chain(&changes.closed).copied();
        let mut sharing: Vec<Slot> = changed().filter(|&slot| window.span(slot).shares.is_some()).collect();
        if !sharing.is_empty() && !std::mem::replace(&mut self.evidence.is_shared, true) {
            let held = (0..self.events.len() as Slot).filter(|&slot| self.events[slot as usize].pins > 0);
            self.evidence.slots = held.map(|slot| (window.span(slot).id, slot)).collect();
        } else if self.evidence.is_shared {
            self.evidence.slots.extend(changes.admitted.iter().map(|&slot| (window.span(slot).id, slot)));
        }
        self.follow_workers(window, changes);
        sharing.sort_unstable_by_key(|&call| (self[call].start_ns, call));
        for call in sharing {
            let shared = window.span(call).shares.and_then(|id| self.evidence.slots.get(&id).copied());
            if let Some(shared) = shared.filter(|&shared| self[shared].start_ns <= self[call].start_ns) {
                let is_request = self[shared].class.is_response();
                let witness = if is_request { Witness::RequestValue } else { Witness::ReplyValue };
                self.tie(call, shared, witness);
            }
        }
        self.follow_transactions(window, first_offer);
        self.keep_calls_for_threads();
    }

    /// A pool's thread names its request only by responding. Until then its calls are no other request's, and no strays.
    fn keep_calls_for_threads(&mut self) {
        let is_kept = |lane: &Lane| {
            let is_trusted = error_of(lane.overruled[Witness::Worker as usize]).is_some();
            is_trusted && self.evidence.are_workers_serial() && lane.of_workers.leaning_on(0.0, 1.0) > KEPT_SHARE_MIN
        };
        let classes: Vec<bool> = self.lanes.iter().map(is_kept).collect();
        if !std::mem::replace(&mut self.evidence.keeps_calls, classes.contains(&true)) && !self.evidence.keeps_calls {
            return;
        }
        for &(start_ns, call) in &self.offers {
            let (event, thread) = (&mut self.events[call as usize], self.marks[call as usize].thread);
            let worker = self.evidence.workers.get(&thread);
            let may_respond =
                worker.is_none_or(|it| it.answered_ns < start_ns && (it.answered_ns > 0 || !it.sends_for_others));
            let is_awaited = may_respond && self.watermark_ns - start_ns < KEPT_NS_MAX;
            event.is_kept = classes[usize::from(event.class.0)]
                && thread != 0
                && is_awaited
                && !event.is_witnessed()
                && !event.is_tick();
        }
    }

    /// Gives a call the request of an earlier span.
    fn tie(&mut self, call: Slot, earlier: Slot, witness: Witness) {
        self.name(call, self[earlier].root().filter(|_| self[earlier].is_witnessed()).unwrap_or(earlier), witness);
    }

    fn follow_transactions(&mut self, window: &Window, first_offer: usize) {
        for place in first_offer..self.offers.len() {
            let call = self.offers[place].1;
            let (connection, transactions) = (self.marks[call as usize].connection, &mut self.evidence.transactions);
            let opener = match self.lanes[usize::from(self.events[call as usize].class.0)].bracket {
                Some(Bracket::Begin) => transactions.insert(connection, (call, window.span(call).id)).and(None),
                _ if transactions.is_empty() => None,
                Some(Bracket::End) => transactions.remove(&connection),
                None => transactions.get(&connection).copied(),
            };
            let Some((opener, _)) = opener.filter(|&(opener, id)| window.span(opener).id == id) else { continue };
            match self[call].root().filter(|&root| self[call].is_witnessed() && self[root].class.is_response()) {
                Some(request) => self.name(opener, request, Witness::Transaction),
                None => self.tie(call, opener, Witness::Transaction),
            }
        }
    }

    /// A worker that serves one request at a time made all its calls since its last response for the next.
    fn follow_workers(&mut self, window: &Window, changes: &Changes) {
        let ended = changes.admitted.iter().chain(&changes.closed).filter(|&&it| window.phase(it) == Phase::Finished);
        let mut ended: Vec<Slot> = ended.copied().filter(|&slot| sender(window.span(slot)) != 0).collect();
        ended.sort_unstable_by_key(|&slot| (window.span(slot).last_ns(), window.span(slot).kind == Kind::Server, slot));
        let mut made = Vec::new();
        for slot in ended {
            let (span, evidence) = (window.span(slot), &mut self.evidence);
            let worker = evidence.workers.entry(sender(span)).or_default();
            if span.kind == Kind::Client {
                worker.sends_for_others |= worker.answered_ns == 0 && span.start_ns < worker.returned_ns;
                worker.returned_ns = span.last_ns();
                worker.calls.push_back((slot, span.id));
                // It has responded while its call was out. Where requests end in order, nothing else shows that threads are shared.
                if worker.answered_ns > span.start_ns && !span.went_unanswered() {
                    let lane = &mut self.lanes[usize::from(self.events[slot as usize].class.0)];
                    lane.overruled[Witness::Worker as usize].add_fading(1.0, 1.0, MEMORY_CALLS);
                }
                continue;
            }
            if worker.started_ns != 0 {
                evidence.overtaking.add_fading(1.0, f32::from(worker.was_overtaken(span, window)), MEMORY_REQUESTS);
            }
            if sender(span) != span.thread && !worker.calls.is_empty() {
                let is_stale = |&(call, id): &(Slot, SpanId)| {
                    window.span(call).id == id && window.span(call).start_ns < span.start_ns
                };
                let (was_free, fits) =
                    ((1..span.start_ns).contains(&worker.answered_ns), !worker.calls.iter().any(is_stale));
                evidence.turns.get_or_insert_default().record(span.method, worker.calls.len(), was_free, fits);
            }
            (worker.started_ns, worker.answered_ns) = (worker.started_ns.max(span.start_ns), span.last_ns());
            let is_own = |&(call, id): &(Slot, SpanId)| {
                window.span(call).id == id && window.span(call).start_ns >= span.start_ns
            };
            made.extend(worker.calls.drain(..).filter(is_own).map(|(call, _)| (call, slot)));
        }
        self.follow_long_requests(window, changes, &mut made);
        if self.evidence.are_workers_serial() {
            made.into_iter().for_each(|(call, request)| self.name(call, request, Witness::Worker));
        }
    }

    /// Adds the calls of each worker that has long been on one request, and has taken up no other since.
    fn follow_long_requests(&mut self, window: &Window, changes: &Changes, made: &mut Vec<(Slot, Slot)>) {
        for &slot in changes.admitted.iter().filter(|&&slot| window.phase(slot) == Phase::Open) {
            let span = window.span(slot);
            if span.kind == Kind::Server && span.thread != 0 {
                self.evidence.workers.entry(span.thread).or_default().open.push((slot, span.id));
            }
        }
        for worker in self.evidence.workers.values_mut() {
            worker.open.retain(|&(slot, id)| window.span(slot).id == id && window.phase(slot) == Phase::Open);
            let [(request, _)] = worker.open[..] else { continue };
            let start_ns = window.span(request).start_ns;
            if (worker.started_ns..self.watermark_ns - LONG_REQUEST_NS).contains(&start_ns) {
                let is_own =
                    |&(call, id): &(Slot, SpanId)| window.span(call).id == id && window.span(call).start_ns >= start_ns;
                made.extend(worker.calls.drain(..).filter(is_own).map(|(call, _)| (call, request)));
            }
        }
    }

    fn name(&mut self, call: Slot, root: Slot, witness: Witness) {
        if !self[call].class.is_response() {
            self.give_name(call, root, witness, error_of(self.lane(call).overruled[witness as usize]));
        }
    }

    pub fn name_by_timing(&mut self, call: Slot, request: Slot, confidence: f32) {
        self.give_name(call, request, Witness::Timing, Some(1.0 - confidence));
    }

    /// A call keeps its first trusted name, unless the new one names a request, or has more than timing behind it.
    fn give_name(&mut self, call: Slot, root: Slot, witness: Witness, error: Option<f32>) {
        let is_request = |slot: Slot| self[slot].class.is_response();
        if self[call].decided || is_request(call) || root == call || self[root].pins == 0 || self[root].decided {
            return;
        }
        let is_better = error.is_some() && (!self[call].is_witnessed() || is_request(root));
        match self[call].root() {
            Some(known) if is_request(known) && self[call].is_witnessed() || !is_better => return,
            Some(known) => self.evidence.chains[known as usize].retain(|&other| other != call),
            None => {}
        }
        self.pin(root);
        if let Some(earlier) = self[call].name.replace(Name { witness, root, error }) {
            self.unpin(earlier.root);
        }
        if error.is_some() {
            let (events, chain) = (&self.events, &mut self.evidence.chains[root as usize]);
            let place =
                chain.partition_point(|&other| events[other as usize].start_ns < events[call as usize].start_ns);
            chain.insert(place, call);
            if witness != Witness::Timing {
                for follower in self.evidence.chains[call as usize].clone() {
                    self.name(follower, root, Witness::ReplyValue);
                }
            }
        }
    }

    /// The most that its link can be rated, if its thread has named it.
    pub fn limit_by_thread(&self, call: Slot) -> f32 {
        let is_by_thread = self[call].name.is_some_and(|name| name.witness == Witness::Worker && name.error.is_some());
        match self.evidence.turns.as_ref().filter(|turns| is_by_thread && !turns.are_whole()) {
            Some(turns) if turns.are_mixed() => MIXED_THREAD,
            Some(_) => UNPROVEN_THREAD,
            None => 1.0,
        }
    }

    pub fn chain(&self, root: Slot) -> &[Slot] {
        self.evidence.chains.get(root as usize).map_or(&[], Vec::as_slice)
    }

    pub fn has_named_calls(&self, request: Slot) -> bool {
        self.chain(request).iter().any(|&call| self[call].is_witnessed())
    }

    /// The first call of a chain that starts after this time.
    pub fn next_in_chain(&self, root: Slot, after_ns: i64) -> Option<Slot> {
        let chain = self.chain(root);
        chain.get(chain.partition_point(|&call| self[call].start_ns <= after_ns)).copied()
    }

    /// How much likelier its name makes a call, for a path that holds these roots.
    #[inline]
    pub fn name_ratio(&self, call: Slot, roots: [Slot; 2]) -> f32 {
        match self[call].name {
            Some(Name { witness: Witness::Timing, .. }) => 1.0,
            Some(Name { root, error: Some(_), .. }) if roots.contains(&root) => NAMED_RATIO,
            Some(Name { error: Some(error), .. }) => error,
            _ if self[call].is_kept && !self[roots[0]].is_open() => KEPT_RATIO,
            _ => 1.0,
        }
    }

    /// The call has been given to this request.
    pub fn note_given(&mut self, call: Slot, request: Slot) {
        let Event { name, class, .. } = self[call];
        let is_workers = name.is_some_and(|name| name.witness == Witness::Worker && name.root == request);
        if !self[request].is_open() {
            self.lanes[usize::from(class.0)].of_workers.add_fading(1.0, f32::from(is_workers), MEMORY_CALLS);
        }
    }

    /// A search has claimed this call, with this confidence.
    pub fn audit_name(&mut self, call: Slot, is_overruled: bool, confidence: f32) {
        let Event { name, class, .. } = self[call];
        if let Some(name) = name.filter(|name| name.witness != Witness::Timing) {
            let overruled = &mut self.lanes[usize::from(class.0)].overruled[name.witness as usize];
            overruled.add_fading(confidence, confidence * f32::from(is_overruled), MEMORY_CALLS);
        }
    }

    /// Call it when a span leaves the board.
    pub(super) fn forget_evidence(&mut self, slot: Slot, window: &Window) {
        if self.evidence.is_shared {
            self.evidence.slots.remove(&window.span(slot).id);
        }
        if let Some(Name { root, .. }) = self[slot].name.take() {
            let chain = &mut self.evidence.chains[root as usize];
            chain.iter().position(|&call| call == slot).map(|place| chain.remove(place));
            self.unpin(root);
        }
    }

    pub(super) fn forget_idle_holders(&mut self, window: &Window) {
        let (events, workers) = (&self.events, &mut self.evidence.workers);
        let is_gone =
            |&mut (call, id): &mut (Slot, SpanId)| window.span(call).id != id || events[call as usize].decided;
        self.evidence.transactions.retain(|_, opener| !is_gone(opener));
        let recent_ns = self.watermark_ns - WORKER_IDLE_NS_MAX;
        workers.retain(|_, worker| {
            while worker.calls.pop_front_if(is_gone).is_some() {}
            !worker.calls.is_empty() || !worker.open.is_empty() || worker.started_ns > recent_ns
        });
    }
}
