//! Which message a consumer's call is made for, and when its work on that message ends.
//!
//! The wire shows that end only if the consumer acknowledges a message after its work. Kafka's and Redis's consumers do
//! not, nor does Celery, which acknowledges first. So a `process` span is held back here, and stretched over its calls.
//!
//! A call that shares a value with a message is that message's. Any other is placed by order: a thread goes on with its
//! message, or opens the next. Which of the two a method does is learned while there is only one choice.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use reqpath_records::{Exchange, Instance, Kind, MILLISECOND_NS, Name, Protocol, Rule, SECOND_NS, Span, SpanId};

use crate::recent::Recent;

/// Work that has paused for this long is over. The watermark waits meanwhile, so longer would delay every trace.
const QUIET_NS: i64 = 250 * MILLISECOND_NS;
/// A delivery that comes this long after a thread's last call found it idle.
const IDLE_NS: i64 = 2 * MILLISECOND_NS;
/// Work begins at least this long before its first call, and ends as long after its last.
const TURN_NS: i64 = 10_000;
/// A message that is still not taken up by then has no end.
const WAIT_NS_MAX: i64 = 120 * SECOND_NS;
/// Four looks. One that reads is seldom found with unread bytes, and hardly ever with more of them each time.
const STALLED_NS_MIN: i64 = 700 * MILLISECOND_NS;
/// Of one host. Further messages end as the wire has it.
const HELD_MAX: usize = 20_000;
const THREADS_KEPT: usize = 1024;
const METHODS_KEPT: usize = 256;
/// A habit is an average over about this many cases, and is trusted beyond this share of them.
const HABIT_CASES: f32 = 16.0;
const HABIT_SHARE_MIN: f32 = 0.9;

/// How often something has lately been so.
#[derive(Clone, Copy, Default)]
struct Habit {
    cases: f32,
    share: f32,
}

impl Habit {
    fn add(&mut self, is_so: bool) {
        self.cases = HABIT_CASES.min(self.cases + 1.0);
        self.share += (f32::from(is_so) - self.share) / self.cases;
    }

    fn holds(self) -> Option<bool> {
        let is_plain = self.share > HABIT_SHARE_MIN || self.share < 1.0 - HABIT_SHARE_MIN;
        (self.cases >= 3.0 && is_plain).then_some(self.share > 0.5)
    }
}

#[derive(Clone, Copy, Default)]
struct Method {
    opens: Habit,
    /// It is called while there is no message to work on.
    strays: Habit,
}

struct Message {
    span: Span,
    /// From when work on it could begin, and when that did.
    ready_ns: i64,
    begun_ns: Option<i64>,
    /// The last end of its calls, and of those that may be its calls.
    sure_ns: i64,
    last_ns: i64,
    /// One of those is open.
    is_busy: bool,
    is_named: bool,
    /// Its calls, until one names it.
    guessed: Vec<SpanId>,
}

#[derive(Clone, Copy)]
struct Claim {
    message: SpanId,
    is_sure: bool,
}

#[derive(Default)]
struct Consumer {
    /// By their places in the order of delivery, from 1.
    messages: BTreeMap<u64, Message>,
    places: HashMap<SpanId, u64>,
    delivered: u64,
    /// The latest that has been taken up. Work on those before it is under way or over.
    frontier: u64,
    /// Each thread's message.
    threads: Recent<u32, u64, THREADS_KEPT>,
    methods: Recent<Name, Method, METHODS_KEPT>,
    /// Its messages are named by their calls, so one that is not has yet to be taken up.
    names: Habit,
    /// After a pause, its work begins just after a delivery. One with a backlog pays those no heed.
    wakes: Habit,
    /// The last end of its messages' calls.
    worked_ns: i64,
    acknowledges_first: bool,
    /// Until then a thread may be working on several messages at once.
    overlaps_until_ns: i64,
    /// When it was last given a message, and when it last began a call.
    active_ns: i64,
    called_ns: i64,
    /// It has stopped reading its messages.
    is_stalled: bool,
}

#[derive(Default)]
pub(crate) struct Consumers {
    consumers: HashMap<Instance, Consumer>,
    claims: Recent<SpanId, Claim, HELD_MAX>,
    /// Calls that began before this time have been placed.
    placed_ns: i64,
    /// The latest time that a watermark was allowed to reach.
    passed_ns: i64,
    /// The messages whose work has ended since they were last taken.
    pub ended: Vec<SpanId>,
}

fn is_message(span: &Span) -> bool {
    span.facts.exchange == Some(Exchange::Process)
}

/// When the process wrote a call and read its answer, as far as that lies outside the call's time on the wire.
fn handled_ns(call: &Span) -> [i64; 2] {
    let [start_lag_ns, end_lag_ns] =
        [call.facts.start_lag_us, call.facts.end_lag_us].map(|us| 1000 * i64::from(us.unwrap_or(0)));
    [call.start_ns + start_lag_ns.min(0), call.last_ns() + end_lag_ns.max(0)]
}

/// A broker's client polls, commits and looks after its connections by itself.
fn is_work(span: &Span) -> bool {
    let is_to_broker = matches!(span.facts.protocol, Some(Protocol::Kafka | Protocol::Amqp));
    span.kind == Kind::Client
        && !matches!(span.exchange(), Exchange::Wait | Exchange::Unread | Exchange::Stall)
        && (!is_to_broker || span.exchange() == Exchange::Send)
}

impl Consumers {
    pub fn held(&self) -> usize {
        self.consumers.values().map(|consumer| consumer.messages.len()).sum()
    }

    /// To be called at each cut, with the times for which consumers' connections have gone unread.
    pub fn note_stalls(&mut self, stalls: &[(Instance, i64)]) {
        self.consumers.values_mut().for_each(|consumer| consumer.is_stalled = false);
        for &(instance, stalled_ns) in stalls {
            self.consumers.entry(instance).and_modify(|it| it.is_stalled |= stalled_ns >= STALLED_NS_MIN);
        }
    }

    /// Takes the messages out of `ended` until their work is over, and lists them in `open` meanwhile. Both hold all
    /// spans that began before `settled_ns`. Gives the time before which no held message will end.
    pub fn follow(&mut self, ended: &mut Vec<Span>, open: &mut Vec<Span>, settled_ns: i64) -> i64 {
        for span in ended.iter().filter(|span| is_message(span)) {
            self.consumers.entry(span.instance).or_default().active_ns = span.last_ns();
        }
        let from_ns = self.placed_ns;
        self.placed_ns = from_ns.max(settled_ns);
        if self.consumers.is_empty() {
            return settled_ns;
        }
        let mut by_instance = HashMap::<Instance, Vec<Span>>::default();
        for span in ended.iter().chain(&*open).filter(|span| self.consumers.contains_key(&span.instance)) {
            by_instance.entry(span.instance).or_default().push(*span);
        }
        let open_ids = HashSet::from_iter(open.iter().map(|span| span.id));
        let mut room = HELD_MAX.saturating_sub(self.held());
        for (instance, mut spans) in by_instance {
            spans.sort_unstable_by_key(|span| (span.start_ns, span.id));
            let consumer = self.consumers.get_mut(&instance).expect("its spans were chosen by it");
            let scene = Scene::of(&spans, &open_ids);
            consumer.admit(&spans, &scene, from_ns..settled_ns, &mut room, &mut self.claims);
            consumer.messages.values_mut().for_each(|message| message.is_busy = false);
            for call in spans.iter().filter(|span| is_work(span) && span.start_ns < settled_ns) {
                if call.start_ns >= from_ns {
                    consumer.place(call, &scene, &mut self.claims);
                }
                let claim = self.claims.get(call.id).copied();
                claim.into_iter().for_each(|claim| consumer.stretch(claim, call, open_ids.contains(&call.id)));
            }
        }
        let is_held =
            |span: &Span| self.consumers.get(&span.instance).is_some_and(|it| it.places.contains_key(&span.id));
        ended.retain(|span| !(is_message(span) && is_held(span)));
        let mut held_ns = settled_ns;
        for consumer in self.consumers.values_mut() {
            held_ns = held_ns.min(consumer.release(settled_ns, self.passed_ns, ended, open));
        }
        self.passed_ns = self.passed_ns.max(held_ns);
        for span in ended.iter_mut().chain(open) {
            if let Some(claim) = self.claims.get(span.id).filter(|claim| claim.is_sure && span.kind == Kind::Client) {
                (span.facts.observed, span.facts.observed_by) = (Some(claim.message), Some(Rule::Message));
            }
        }
        for span in ended.iter().filter(|span| is_message(span)) {
            // It may wait behind the watermark for another cut, and must not be held again.
            self.claims.insert(span.id, Claim { message: span.id, is_sure: true });
            self.ended.push(span.id);
        }
        self.consumers
            .retain(|_, it| !it.messages.is_empty() || settled_ns.saturating_sub(it.active_ns) < 5 * WAIT_NS_MAX);
        held_ns
    }
}

type Claims = Recent<SpanId, Claim, HELD_MAX>;

/// What one process has in hand at a cut.
struct Scene<'a> {
    open: &'a HashSet<SpanId>,
    messages: HashSet<SpanId>,
    /// For each worker, the starts of its requests that are no messages, each with the last end up to it.
    requests: HashMap<u32, Vec<[i64; 2]>>,
}

impl<'a> Scene<'a> {
    fn of(spans: &[Span], open: &'a HashSet<SpanId>) -> Self {
        let mut scene = Scene { open, messages: HashSet::default(), requests: HashMap::default() };
        for span in spans.iter().filter(|span| span.kind == Kind::Server) {
            if is_message(span) {
                scene.messages.insert(span.id);
                continue;
            }
            let (requests, end_ns) = (scene.requests.entry(span.thread).or_default(), span.end_ns.unwrap_or(i64::MAX));
            requests.push([span.start_ns, requests.last().map_or(end_ns, |[_, last_ns]| end_ns.max(*last_ns))]);
        }
        scene
    }

    /// Whether a request was open as the call began, in any worker or in the call's own.
    fn has_request(&self, call: &Span, in_its_thread: bool) -> bool {
        self.requests.iter().filter(|(thread, _)| !in_its_thread || **thread == call.thread).any(|(_, requests)| {
            let begun = &requests[..requests.partition_point(|[start_ns, _]| *start_ns <= call.start_ns)];
            begun.last().is_some_and(|[_, last_ns]| *last_ns >= call.start_ns)
        })
    }
}

impl Consumer {
    /// Holds the messages that the wire has done with, unless it has shown their work too.
    fn admit(
        &mut self,
        spans: &[Span],
        scene: &Scene,
        times_ns: std::ops::Range<i64>,
        room: &mut usize,
        claims: &mut Claims,
    ) {
        let calls = Vec::from_iter(spans.iter().filter(|span| is_work(span)));
        let called_ns = calls.iter().map(|call| call.start_ns).filter(|at_ns| times_ns.contains(at_ns)).max();
        let is_new = |span: &&Span| is_message(span) && !scene.open.contains(&span.id) && claims.get(span.id).is_none();
        let mut delivered = Vec::from_iter(spans.iter().filter(is_new).filter(|span| span.end_ns.is_some()));
        delivered.sort_by_key(|span| span.last_ns());
        for span in delivered {
            let before = calls[..calls.partition_point(|call| call.start_ns < span.last_ns())].last();
            let has_worked = before.map_or(self.called_ns, |call| call.start_ns) > span.start_ns;
            if (has_worked && !self.acknowledges_first) || span.failed() || *room == 0 {
                continue;
            }
            (*room, self.delivered) = (*room - 1, self.delivered + 1);
            let (ready_ns, guessed) = (span.last_ns(), Vec::new());
            let (sure_ns, last_ns, is_busy, is_named) = (ready_ns, ready_ns, false, false);
            let message =
                Message { span: *span, ready_ns, begun_ns: None, sure_ns, last_ns, is_busy, is_named, guessed };
            self.messages.insert(self.delivered, message);
            self.places.insert(span.id, self.delivered);
        }
        self.called_ns = called_ns.unwrap_or(self.called_ns);
    }

    fn place(&mut self, call: &Span, scene: &Scene, claims: &mut Claims) {
        let message_of = |id: SpanId| {
            let is_known = self.places.contains_key(&id) || scene.messages.contains(&id);
            is_known.then_some(id).or_else(|| claims.get(id).filter(|claim| claim.is_sure).map(|claim| claim.message))
        };
        let is_live = |message: &Message| message.is_busy || call.start_ns - message.sure_ns <= QUIET_NS;
        let current = self.threads.get(call.thread).copied().filter(|it| self.messages.get(it).is_some_and(is_live));
        let next = self.messages.range(self.frontier + 1..).next().filter(|(_, it)| it.ready_ns <= call.start_ns);
        let next = next.map(|(place, message)| (*place, message.ready_ns));
        let is_in_request = scene.has_request(call, current.is_some());
        let named = call.shares.and_then(message_of);
        if named.is_none() && (call.facts.observed.is_some() || is_in_request) {
            return;
        }
        // Whether it opens the next message, if the times leave no doubt.
        let opens = match (current.map(|place| &self.messages[&place]), next) {
            (Some(current), Some((_, ready_ns))) => {
                (!current.is_busy && ready_ns > current.sure_ns + IDLE_NS).then_some(true)
            }
            (current, next) => current.map(|_| false).or(next.map(|_| true)),
        };
        let method = self.methods.get_or_insert_with(call.method, Method::default);
        let (habit, strays) = (method.opens.holds(), method.strays.share > 0.5);
        method.strays.add(current.is_none() && next.is_none() && named.is_none());
        opens.into_iter().for_each(|opens| method.opens.add(opens));
        if let Some(message) = named {
            return self.name(message, call, current.filter(|_| habit != Some(true)), claims);
        }
        let (next, is_in_order) = (next.map(|(place, _)| place), call.start_ns > self.overlaps_until_ns);
        let (place, is_sure) = match habit.or(opens) {
            _ if strays => return,
            Some(true) => (self.waker(call).or(next).or(current), next.is_some()),
            Some(false) => (current.or(next), current.is_some()),
            None => (current, false),
        };
        let Some(place) = place else { return };
        let claim = Claim { message: self.take_up(place, call).span.id, is_sure: is_sure && is_in_order };
        claims.insert(call.id, claim);
        self.messages.get_mut(&place).filter(|it| !it.is_named).into_iter().for_each(|it| it.guessed.push(call.id));
    }

    /// The message that an idle consumer was waiting for. All before it are done, so a slip in the order ends there.
    fn waker(&mut self, call: &Span) -> Option<u64> {
        let pause_ns = Some(call.start_ns - self.worked_ns).filter(|pause_ns| *pause_ns >= IDLE_NS)?;
        let waiting = self.messages.range(self.frontier + 1..).rev();
        let fresh = waiting.take_while(|(_, message)| message.ready_ns > self.worked_ns).last();
        let waker = fresh.filter(|(_, message)| (0..pause_ns / 4).contains(&(call.start_ns - message.ready_ns)));
        self.wakes.add(waker.is_some());
        waker.map(|(place, _)| *place).filter(|_| self.wakes.cases >= HABIT_CASES && self.wakes.share > 0.6)
    }

    /// The calls that order gave to the thread's `current` message were the first of this one, unless one has named that.
    fn name(&mut self, id: SpanId, call: &Span, current: Option<u64>, claims: &mut Claims) {
        let claim = Claim { message: id, is_sure: true };
        claims.insert(call.id, claim);
        let mut begun_ns = None;
        if let Some(other) = current.and_then(|it| self.messages.get_mut(&it)).filter(|it| it.span.id != id) {
            if other.sure_ns > call.start_ns || other.is_busy {
                self.overlaps_until_ns = call.start_ns + 10 * SECOND_NS;
            } else if !other.is_named {
                other.guessed.drain(..).for_each(|call| claims.insert(call, claim));
                (begun_ns, other.sure_ns) = (other.begun_ns.take(), other.ready_ns);
            }
        }
        let Some(&place) = self.places.get(&id) else {
            self.acknowledges_first &= claims.get(id).is_some();
            return;
        };
        let message = self.take_up(place, call);
        (message.is_named, message.guessed) = (true, Vec::new());
        message.begun_ns = begun_ns.into_iter().chain(message.begun_ns).min();
        if message.span.resp_bytes > 0 {
            self.acknowledges_first = call.start_ns >= self.messages[&place].ready_ns;
        }
    }

    fn take_up(&mut self, place: u64, call: &Span) -> &mut Message {
        if place > self.frontier {
            let passed = self.messages.range_mut(self.frontier + 1..place);
            passed.for_each(|(_, message)| message.last_ns = message.last_ns.max(call.start_ns));
            self.frontier = place;
        }
        self.threads.insert(call.thread, place);
        let message = self.messages.get_mut(&place).expect("it is held");
        if message.begun_ns.is_none() {
            (message.begun_ns, message.sure_ns, message.last_ns) =
                (Some(handled_ns(call)[0]), call.start_ns, call.start_ns);
        }
        message
    }

    fn stretch(&mut self, claim: Claim, call: &Span, is_open: bool) {
        let Some(message) = self.places.get(&claim.message).and_then(|place| self.messages.get_mut(place)) else {
            return;
        };
        message.last_ns = message.last_ns.max(handled_ns(call)[1] + TURN_NS);
        message.is_busy |= is_open;
        self.worked_ns = self.worked_ns.max(call.last_ns());
        if claim.is_sure {
            message.sure_ns = message.sure_ns.max(call.last_ns());
        }
    }

    /// Gives the earliest time at which one of those that stay may have ended.
    fn release(&mut self, now_ns: i64, passed_ns: i64, ended: &mut Vec<Span>, open: &mut Vec<Span>) -> i64 {
        let taken =
            || self.messages.range(..=self.frontier).map(|(_, message)| message).filter(|it| it.begun_ns.is_some());
        let (is_busy, worked_ns) = match self.is_stalled {
            // At the end of the capture they are left with no end.
            true => (true, if now_ns < i64::MAX { now_ns } else { passed_ns }),
            false => (taken().any(|it| it.is_busy), taken().map(|it| it.last_ns).max().unwrap_or(i64::MIN)),
        };
        let (awaits_names, mut held_ns) = (self.names.cases >= HABIT_CASES && self.names.holds() == Some(true), now_ns);
        self.messages.retain(|&place, message| {
            let is_waiting = message.begun_ns.is_none();
            if place > self.frontier {
                (message.last_ns, message.is_busy) = (message.last_ns.max(worked_ns), is_busy);
            }
            let is_overdue = now_ns.saturating_sub(message.ready_ns) > WAIT_NS_MAX;
            let goes_on = message.is_busy || (is_waiting && awaits_names && place > self.frontier);
            let mut span = message.span;
            let lag_us =
                message.begun_ns.and_then(|begun_ns| i32::try_from((begun_ns - TURN_NS - span.start_ns) / 1000).ok());
            span.facts.start_lag_us = lag_us.map(|lag_us| lag_us.max(0));
            if (goes_on && !(is_waiting && is_overdue)) || now_ns.saturating_sub(message.last_ns) < QUIET_NS {
                held_ns = if goes_on { held_ns } else { held_ns.min(message.last_ns) };
                open.push(span);
                return true;
            }
            self.names.add(message.is_named);
            self.places.remove(&span.id);
            let has_end = !goes_on && message.last_ns >= passed_ns;
            ended.push(if has_end { Span { end_ns: Some(message.last_ns), ..span } } else { span.reopened() });
            false
        });
        held_ns
    }
}
