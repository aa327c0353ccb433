//! Finds when a call that waited for a pooled connection was asked for.
//!
//! While a pool is full, each call leaves just after a return frees a connection, so that gap says nothing of whose call
//! it is. It belongs to the request that has waited longest. The inputs that got no prompt answer are those that wait, and
//! each connection that is handed over serves the oldest. The board is given that input's time for the call's start, and
//! sees a process that never waits.

use std::collections::VecDeque;

use reqpath_records::{Endpoint, Kind, MILLISECOND_NS, SECOND_NS, Span};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::bracket::Bracket;
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// A pool is watched for this long after the last sign of waiting or of doubt.
const WATCH_NS: i64 = 20 * SECOND_NS;
const WATCHED_DOUBT_MIN: f32 = 0.02;
const SURPLUS_RISE_MIN: i64 = 15;
/// A connection that has been idle for this long may have been closed.
const CONNECTION_IDLE_NS_MAX: i64 = 5 * SECOND_NS;
const PAUSE_NS_MAX: i64 = 100 * MILLISECOND_NS;
/// A process that has sent nothing for up to this long may have been stopped, and its queue with it.
const SILENCE_NS_MAX: i64 = 2 * SECOND_NS;
/// An answer is prompt within this many typical gaps.
const PROMPT_GAPS: f32 = 5.0;
const CONNECTIONS_MAX: usize = 256;
const WAITING_MAX: usize = 1 << 14;
/// A pool has a limit once it has handed over so many connections in a row while full, without opening another.
const HANDOVERS_MIN: u32 = 15;
/// A worker keeps its own connection until it has responded. A pool has passed it on by then, at least this often.
/// The share wanders, and a queue that is lost once stays lost, so the second holds once the first has been passed.
const PASSED_ON_SHARE_MIN: [f32; 2] = [0.35, 0.15];

#[derive(Default)]
struct Pool {
    /// By port: when it was freed, unless it is in use.
    connections: FxHashMap<u16, Option<i64>>,
    /// Those that are free, oldest first.
    free: VecDeque<(u16, i64)>,
    /// Those in a transaction.
    held: FxHashSet<u16>,
    handovers: u32,
    /// Fading counts of the responses that followed a return while it was full, and of those that found it taken again.
    responses: f32,
    passed_on: f32,
    passes_on: bool,
    /// A connection that still counts as such if it is taken by this time.
    due: Option<(u16, i64)>,
}

impl Pool {
    /// The longer the queue, the likelier it is that a connection lies idle only because the process has paused.
    fn is_full(&self, at_ns: i64, prompt_ns: i64, waiting: usize) -> bool {
        let idle_ns_max =
            if self.is_limited() { (prompt_ns * (1 + waiting as i64 / 2)).min(PAUSE_NS_MAX) } else { prompt_ns };
        self.connections.len() > 1 && self.free.front().is_none_or(|&(_, freed_ns)| at_ns - freed_ns <= idle_ns_max)
    }

    fn is_limited(&self) -> bool {
        self.handovers >= HANDOVERS_MIN && self.passes_on
    }
}

#[derive(Default)]
pub struct Handovers {
    watched_until_ns: i64,
    /// The open requests less the open calls, at the message in hand, and a moving average of that.
    surplus: i64,
    usual_surplus: f32,
    pools: FxHashMap<Endpoint, Pool>,
    /// The times of the inputs that have had no answer, oldest first.
    unanswered: VecDeque<i64>,
    /// The pool that they are taken to wait for, which has handed over the most connections.
    queued_for: Option<Endpoint>,
    queued_handovers: u32,
    /// When the process last sent a message, and when a call last failed.
    sent_ns: i64,
    failed_ns: i64,
    /// The latest return on a pool that was full.
    last_return: Option<(Endpoint, u16, i64)>,
    /// For this round's calls that waited.
    pub asked_ns: FxHashMap<Slot, i64>,
    /// The same for those that waited for a worker, by the times of their inputs.
    pub turns: Vec<(Slot, i64)>,
    /// A moving average over rounds of the share of calls that waited.
    waited_share: f32,
}

impl Handovers {
    /// Whether many calls have lately waited.
    pub fn is_common(&self) -> bool {
        self.waited_share > 0.05
    }

    /// `typical_ns` is the time that the process takes to react.
    pub fn follow(&mut self, window: &Window, changes: &Changes, typical_ns: f32, now_ns: i64) {
        self.follow_pools(window, changes, typical_ns, now_ns);
        for (call, input_ns) in self.turns.drain(..) {
            self.asked_ns.insert(call, (input_ns + typical_ns as i64).min(clamp_time(window.span(call).start_ns)));
        }
    }

    fn follow_pools(&mut self, window: &Window, changes: &Changes, typical_ns: f32, now_ns: i64) {
        self.asked_ns.clear();
        let is_in_doubt = window.tally.doubt().is_none_or(|doubt| doubt > WATCHED_DOUBT_MIN);
        if is_in_doubt
            || window.open_surplus() > self.usual_surplus as i64 + SURPLUS_RISE_MIN
            || self.waited_share > 0.01
        {
            self.watched_until_ns = now_ns + WATCH_NS;
        }
        self.usual_surplus += 0.05 * (window.open_surplus() as f32 - self.usual_surplus);
        if now_ns > self.watched_until_ns {
            *self = Handovers { usual_surplus: self.usual_surplus, ..Handovers::default() };
            return;
        }
        let starts = changes.admitted.iter().map(|&slot| (clamp_time(window.span(slot).start_ns), false, slot));
        let ended = changes.admitted.iter().chain(&changes.closed).filter(|&&slot| window.phase(slot) != Phase::Open);
        let mut messages: Vec<_> =
            starts.chain(ended.map(|&slot| (clamp_time(window.span(slot).last_ns()), true, slot))).collect();
        messages.sort_unstable();
        let prompt_ns = ((PROMPT_GAPS * typical_ns) as i64).clamp(MILLISECOND_NS / 2, 5 * MILLISECOND_NS);
        let mut calls = 0.0;
        let step = |&(_, is_end, slot): &(i64, bool, Slot)| {
            if (window.span(slot).kind == Kind::Server) != is_end { 1 } else { -1 }
        };
        self.surplus = window.open_surplus() - messages.iter().map(step).sum::<i64>();
        for message @ (at_ns, is_end, slot) in messages {
            self.surplus += step(&message);
            if step(&message) < 0 {
                self.note_output(at_ns, prompt_ns);
            }
            match (window.span(slot).kind, is_end) {
                (Kind::Server, false) => self.unanswered.push_back(at_ns),
                (Kind::Server, true)
                    if window.span(slot).failed() && self.give_up(window.span(slot), at_ns - prompt_ns) => {}
                (Kind::Server, true) => self.respond(at_ns, prompt_ns),
                (Kind::Client, false) => {
                    calls += 1.0;
                    match self.take_connection(slot, window, at_ns, prompt_ns) {
                        Some(asked_ns) => _ = self.asked_ns.insert(slot, (asked_ns + typical_ns as i64).min(at_ns)),
                        None => self.answer_promptly(at_ns, prompt_ns),
                    }
                }
                (Kind::Client, true) => self.free_connection(slot, window, at_ns, prompt_ns),
            }
        }
        self.waited_share += 0.2 * (self.asked_ns.len() as f32 / (calls + 1.0) - self.waited_share);
        self.tidy(now_ns, prompt_ns);
    }

    /// The pool that has a queue, if the process may have been stopped since its last message.
    fn stopped_pool(&mut self, at_ns: i64, prompt_ns: i64) -> Option<&mut Pool> {
        let had_waiters = self.unanswered.front().is_some_and(|&input_ns| input_ns < self.sent_ns - prompt_ns);
        let is_silent = (prompt_ns..SILENCE_NS_MAX).contains(&(at_ns - self.sent_ns));
        let pool = self.pools.get_mut(&self.queued_for.filter(|_| had_waiters && is_silent)?)?;
        let was_full = pool.free.front().is_none_or(|&(_, freed_ns)| freed_ns >= self.sent_ns - prompt_ns);
        (was_full && pool.is_limited()).then_some(pool)
    }

    /// A connection has not lain idle while nothing could take it.
    fn note_output(&mut self, at_ns: i64, prompt_ns: i64) {
        if let Some(pool) = self.stopped_pool(at_ns, prompt_ns) {
            pool.free.iter_mut().for_each(|(_, freed_ns)| *freed_ns = at_ns);
        }
        self.sent_ns = at_ns;
    }

    /// Of several inputs that it may answer, the latest stays, so that no call is moved to before its cause.
    fn answer_promptly(&mut self, at_ns: i64, prompt_ns: i64) {
        self.unanswered.remove(
            self.unanswered
                .partition_point(|&input_ns| input_ns < at_ns - prompt_ns)
                .min(self.unanswered.len().saturating_sub(1)),
        );
    }

    /// A request that fails with no failed call just before has waited too long. Returns whether it could have.
    fn give_up(&mut self, request: &Span, prompt_from_ns: i64) -> bool {
        let place = self.unanswered.partition_point(|&input_ns| input_ns < request.start_ns);
        let has_waited =
            self.failed_ns < prompt_from_ns && self.unanswered.get(place).is_some_and(|&it| it < prompt_from_ns);
        has_waited && self.unanswered.remove(place).is_some()
    }

    fn respond(&mut self, at_ns: i64, prompt_ns: i64) {
        self.answer_promptly(at_ns, prompt_ns);
        if let Some((peer, port, freed_ns)) =
            self.last_return.take().filter(|&(.., freed_ns)| at_ns - freed_ns < prompt_ns)
            && let Some(pool) = self.pools.get_mut(&peer)
        {
            let is_taken = pool.connections.get(&port) == Some(&None);
            pool.due = (!is_taken).then_some((port, at_ns + (at_ns - freed_ns) / 2));
            (pool.responses, pool.passed_on) =
                (0.99 * pool.responses + 1.0, 0.99 * pool.passed_on + f32::from(is_taken));
        }
    }

    fn free_connection(&mut self, call: Slot, window: &Window, at_ns: i64, prompt_ns: i64) {
        let span = window.span(call);
        let has_waiters = self.unanswered.front().is_some_and(|&input_ns| input_ns < at_ns - prompt_ns);
        let is_queue = self.queued_for == Some(span.peer);
        (self.last_return, self.failed_ns) = (None, if span.failed() { at_ns } else { self.failed_ns });
        let mut has_spare = false;
        if let Some(pool) = self.pools.get_mut(&span.peer) {
            if pool.is_full(at_ns, prompt_ns, self.unanswered.len()) {
                self.last_return = has_waiters.then_some((span.peer, span.local.port, at_ns));
            } else if is_queue {
                has_spare = true;
            }
            if span.went_unanswered() {
                pool.connections.remove(&span.local.port);
                pool.held.remove(&span.local.port);
            } else if let Some(freed_ns @ None) = pool.connections.get_mut(&span.local.port) {
                *freed_ns = Some(at_ns);
                pool.free.push_back((span.local.port, at_ns));
            }
        }
        self.unanswered.push_back(at_ns);
        if has_spare {
            self.forget_waiters(at_ns, prompt_ns, 0);
        }
    }

    /// Nobody waits for a pool that has a connection to spare. But a pause makes one look so, and each waiter that is
    /// forgotten shifts every later link. So after a short idle time as many stay as there are requests with no call out,
    /// and the inputs that the message in hand is about to be found to have `answered`.
    fn forget_waiters(&mut self, at_ns: i64, prompt_ns: i64, answered: i64) {
        if self.stopped_pool(at_ns, prompt_ns).is_some() {
            return;
        }
        let pool = self.queued_for.and_then(|peer| self.pools.get(&peer)).filter(|it| it.handovers >= HANDOVERS_MIN);
        let may_have_paused = pool.is_some_and(|it| it.free.front().is_none_or(|it| at_ns - it.1 < PAUSE_NS_MAX));
        let kept = if may_have_paused { (self.surplus + answered).max(0) as usize } else { 0 };
        let old = self.unanswered.partition_point(|&input_ns| input_ns < at_ns - prompt_ns);
        self.unanswered.drain(..old.min(self.unanswered.len().saturating_sub(kept)));
    }

    /// Returns when the call was asked for, if it waited.
    fn take_connection(&mut self, call: Slot, window: &Window, at_ns: i64, prompt_ns: i64) -> Option<i64> {
        let span = window.span(call);
        let pool = self.pools.entry(span.peer).or_default();
        let is_full = pool.is_full(at_ns, prompt_ns, self.unanswered.len());
        let was_held = match Bracket::of(span.method) {
            Some(Bracket::Begin) => !pool.held.insert(span.local.port),
            Some(Bracket::End) => pool.held.remove(&span.local.port),
            None => pool.held.contains(&span.local.port),
        };
        if pool.connections.len() == CONNECTIONS_MAX {
            *pool = Pool::default();
        }
        // A new connection, or one that carries several calls at once, shows that nothing had to wait.
        let Some(Some(freed_ns)) = pool.connections.insert(span.local.port, None) else {
            pool.handovers = 0;
            return None;
        };
        pool.free.iter().rposition(|&(port, _)| port == span.local.port).map(|place| pool.free.remove(place));
        pool.passed_on += f32::from(pool.due.take_if(|due| due.0 == span.local.port).is_some_and(|due| at_ns < due.1));
        pool.passes_on = pool.passed_on > PASSED_ON_SHARE_MIN[usize::from(pool.passes_on)] * (pool.responses + 2.0);
        if !is_full {
            if self.queued_for == Some(span.peer) {
                self.forget_waiters(at_ns, prompt_ns, 1);
            }
            return None;
        }
        pool.handovers = pool.handovers.saturating_add(1);
        let most = self.queued_for.filter(|&peer| peer != span.peer).map_or(0, |_| self.queued_handovers);
        if pool.handovers >= most {
            (self.queued_for, self.queued_handovers) = (Some(span.peer), pool.handovers);
        }
        let has_waited = self.queued_for == Some(span.peer) && pool.is_limited() && !was_held;
        self.unanswered.pop_front_if(|&mut input_ns| has_waited && input_ns < freed_ns)
    }

    fn tidy(&mut self, now_ns: i64, prompt_ns: i64) {
        self.pools.retain(|_, pool| {
            while let Some((port, _)) =
                pool.free.pop_front_if(|&mut (_, freed_ns)| now_ns - freed_ns > CONNECTION_IDLE_NS_MAX)
            {
                pool.connections.remove(&port);
                pool.held.remove(&port);
                pool.handovers = 0;
            }
            !pool.connections.is_empty()
        });
        if !self.pools.values().any(|pool| pool.is_full(now_ns, prompt_ns, self.unanswered.len())) {
            self.forget_waiters(now_ns, prompt_ns, 0);
        }
        self.unanswered.drain(..self.unanswered.len().saturating_sub(WAITING_MAX));
    }
}
