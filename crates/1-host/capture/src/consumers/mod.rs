//! Which message a consumer's call is made for, and when its work on that message ends.
//!
//! The wire shows that end only if the consumer acknowledges a message after its work. Kafka's and Redis's consumers do
//! not, nor does Celery, which acknowledges first. So a `process` span is held back here, and stretched over its calls.
//!
//! A call that shares a value with a message is that message's. Any other is placed by time: it goes on with one of its
//! thread's `chains`, or opens a message in `order`. Which of the two a method does is learned while there is only one choice.
//! With several messages in hand, a call that is so placed is never sure (`rivals`).

mod audit;
mod chains;
mod fan_outs;
mod lag;
mod order;
mod placing;
mod rivals;
mod rounds;
mod runs;
#[cfg(test)]
mod tests;
mod topics;
mod unseen;

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use reqpath_records::{
    Chance, Exchange, Instance, Kind, MILLISECOND_NS, Name, Protocol, Rule, SECOND_NS, Span, SpanId, Unproven,
};

use self::audit::{Audit, UNPROVEN_CHANCE};
use self::chains::{PAUSE_NS_MAX, Step, Steps, Thread};
use self::fan_outs::FanOuts;
use self::order::Order;
use self::placing::{Method, SURE};
use self::unseen::UnseenBacklog;
use crate::recent::Recent;

/// Work that has paused for this long is over, unless the like of it always goes on. The watermark waits meanwhile, so
/// longer would delay every trace.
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
/// A rare exception is remembered over so many, since one is enough to shift a whole backlog.
const EXCEPTION_CASES: f32 = 1024.0;

/// How often something has lately been so.
#[derive(Clone, Copy, Default)]
struct Habit {
    cases: f32,
    share: f32,
}

impl Habit {
    fn add(&mut self, is_so: impl Into<f32>) {
        self.add_among(is_so, HABIT_CASES);
    }

    fn add_among(&mut self, is_so: impl Into<f32>, cases_max: f32) {
        self.cases = cases_max.min(self.cases + 1.0);
        self.share += (is_so.into() - self.share) / self.cases;
    }

    fn is_settled(self) -> bool {
        self.cases >= HABIT_CASES && self.holds() == Some(true)
    }

    fn holds(self) -> Option<bool> {
        let is_plain = self.share > HABIT_SHARE_MIN || self.share < 1.0 - HABIT_SHARE_MIN;
        (self.cases >= 3.0 && is_plain).then_some(self.share > 0.5)
    }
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
    /// A call that went to another may be its own.
    is_in_doubt: bool,
    /// It waited while the order alone gave a call to some message.
    is_contested: bool,
    /// It was next in line, or its work went on, while a call with no value went to another.
    is_rival: bool,
    step: Option<Step>,
    /// The first place of its run, once it is taken up.
    run: u64,
}

impl Message {
    fn new(span: Span) -> Self {
        let ([ready_ns, sure_ns, last_ns], [is_busy, is_named, is_in_doubt]) = ([span.last_ns(); 3], [false; 3]);
        Message {
            span,
            ready_ns,
            begun_ns: None,
            sure_ns,
            last_ns,
            is_busy,
            is_named,
            is_in_doubt,
            is_contested: false,
            is_rival: false,
            step: None,
            run: 0,
        }
    }
}

#[derive(Clone, Copy)]
struct Claim {
    message: SpanId,
    /// That the call is that message's. With none, the matcher decides.
    chance: Option<f32>,
    /// Another message was in hand, and no value speaks for this one.
    has_rivals: bool,
}

impl Claim {
    fn sure(message: SpanId) -> Self {
        Claim { message, chance: Some(1.0), has_rivals: false }
    }

    fn is_sure(&self) -> bool {
        self.chance >= Some(SURE)
    }
}

/// As a span states it. Beyond the last hundredth, an observed link's own error is the larger.
fn stated(chance: f32) -> Option<Chance> {
    (chance < 0.995).then(|| Chance::of(chance))
}

#[derive(Default)]
struct Consumer {
    /// By their places in the order of delivery, from 1.
    messages: BTreeMap<u64, Message>,
    places: HashMap<SpanId, u64>,
    order: Order,
    audit: Audit,
    /// The last place that has been marked as contested.
    contested_through: u64,
    fan_outs: FanOuts,
    has_merged_threads: bool,
    unseen: UnseenBacklog,
    threads: Recent<u32, Thread, THREADS_KEPT>,
    steps: Steps,
    /// Calls that name their messages count apart.
    methods: Recent<(Name, bool), Method, METHODS_KEPT>,
    /// For a method that is called when all work seems over: it is the first call since that work.
    prompted: Recent<Name, Habit, METHODS_KEPT>,
    /// By a message's method: the call that last opened one for certain.
    openers: Recent<Name, Name, METHODS_KEPT>,
    has_mixed_topics: bool,
    /// Its messages are named by their calls, or have calls at all. One that does not has yet to be taken up.
    names: Habit,
    calls: Habit,
    acknowledges_first: bool,
    /// Its calls come while an acknowledgement is due, so a message that is acknowledged with none needs none.
    acknowledges_last: Habit,
    /// Other calls are out as it acknowledges by a call.
    acknowledges_meanwhile: Habit,
    /// Until then one thread may be working on several messages at once, and until then the process.
    overlaps_until_ns: i64,
    parallel_until_ns: i64,
    /// When it was last given a message, and when it last began a call.
    active_ns: i64,
    called_ns: i64,
    /// Until when it has worked on a frontier that was reported already, and so kept the held messages waiting.
    behind_until_ns: Option<i64>,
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
    let is_to_broker = matches!(span.facts.protocol, Some(Protocol::Kafka | Protocol::Amqp | Protocol::Mqtt));
    span.kind == Kind::Client
        && !matches!(span.exchange(), Exchange::Wait | Exchange::Unread | Exchange::Stall)
        && (!is_to_broker || span.exchange() == Exchange::Send)
}

fn is_acknowledgement(call: &Span) -> bool {
    call.facts.protocol == Some(Protocol::Redis) && call.method.as_str() == "XACK"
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
            consumer.merge_threads(&mut spans);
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
            if let Some(&Claim { message, chance: Some(chance), has_rivals }) =
                self.claims.get(span.id).filter(|_| span.kind == Kind::Client)
            {
                let (facts, chance) = (&mut span.facts, if has_rivals { chance.min(UNPROVEN_CHANCE) } else { chance });
                facts.observed = Some(message);
                facts.observed_by = Some(if chance >= SURE { Rule::Message } else { Rule::Unproven });
                facts.observed_as = None;
                // A lower one would give up the link, and no other message is likelier.
                facts.observed_chance = stated(chance.max(0.5));
            }
        }
        for span in ended.iter().filter(|span| is_message(span)) {
            // It may wait behind the watermark for another cut, and must not be held again.
            self.claims.insert(span.id, Claim::sure(span.id));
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
    /// For each worker, its requests that are no messages.
    requests: HashMap<u32, Periods>,
    unacknowledged: Periods,
    /// Its calls that are no acknowledgements.
    work: Periods,
}

/// The starts of spans in order, each with the last end up to it.
#[derive(Default)]
struct Periods(Vec<[i64; 2]>);

impl Periods {
    fn push(&mut self, span: &Span) {
        let end_ns = span.end_ns.unwrap_or(i64::MAX);
        self.0.push([span.start_ns, self.0.last().map_or(end_ns, |[_, last_ns]| end_ns.max(*last_ns))]);
    }

    fn contains(&self, at_ns: i64) -> bool {
        let begun = &self.0[..self.0.partition_point(|[start_ns, _]| *start_ns <= at_ns)];
        begun.last().is_some_and(|[_, last_ns]| *last_ns >= at_ns)
    }
}

impl<'a> Scene<'a> {
    fn of(spans: &[Span], open: &'a HashSet<SpanId>) -> Self {
        let (messages, requests, unacknowledged, work) = Default::default();
        let mut scene = Scene { open, messages, requests, unacknowledged, work };
        spans.iter().filter(|span| is_work(span) && !is_acknowledgement(span)).for_each(|call| scene.work.push(call));
        for span in spans.iter().filter(|span| span.kind == Kind::Server) {
            if is_message(span) {
                scene.messages.insert(span.id);
                scene.unacknowledged.push(span);
            } else {
                scene.requests.entry(span.thread).or_default().push(span);
            }
        }
        scene
    }

    /// Whether a request was open as the call began, in any worker or in the call's own.
    fn has_request(&self, call: &Span, in_its_thread: bool) -> bool {
        let mut workers = self.requests.iter().filter(|(thread, _)| !in_its_thread || **thread == call.thread);
        workers.any(|(_, requests)| requests.contains(call.start_ns))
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
            let needs_none = span.resp_bytes > 0 && self.works_first();
            if (has_worked && !self.acknowledges_first) || needs_none || span.failed() || *room == 0 {
                continue;
            }
            *room -= 1;
            let place = self.order.deliver(span.id, span.last_ns());
            self.messages.insert(place, Message::new(*span));
            self.places.insert(span.id, place);
        }
        self.called_ns = called_ns.unwrap_or(self.called_ns);
    }

    /// Once its threads are known to share messages, they count as one. What was learned from them apart is dropped.
    fn merge_threads(&mut self, spans: &mut [Span]) {
        if !self.fan_outs.cross_threads {
            return;
        }
        if !std::mem::replace(&mut self.has_merged_threads, true) {
            (self.threads, self.steps, self.methods) = Default::default();
        }
        spans.iter_mut().for_each(|span| span.thread = 0);
    }

    fn works_first(&self) -> bool {
        !self.acknowledges_first && self.acknowledges_last.holds() == Some(true)
    }

    fn stretch(&mut self, claim: Claim, call: &Span, is_open: bool) {
        let chains = self.threads.get_mut(call.thread).filter(|_| !is_open);
        let chain = chains.and_then(|thread| thread.0.iter_mut().rfind(|chain| chain.last.id == call.id));
        let step = chain.map(|chain| chain.last.end(call));
        let Some(message) = self.places.get(&claim.message).and_then(|place| self.messages.get_mut(place)) else {
            if self.order.delivery(self.order.frontier().0).is_some_and(|(id, _)| id == claim.message) {
                self.behind_until_ns = self.behind_until_ns.max(Some(call.last_ns()));
            }
            return;
        };
        message.last_ns = message.last_ns.max(handled_ns(call)[1] + TURN_NS);
        message.is_busy |= is_open;
        message.step = step.or(message.step);
        if claim.chance.is_some() {
            message.sure_ns = message.sure_ns.max(call.last_ns());
        }
    }

    /// Gives the earliest time at which one of those that stay may have ended.
    fn release(&mut self, now_ns: i64, passed_ns: i64, ended: &mut Vec<Span>, open: &mut Vec<Span>) -> i64 {
        let (frontier, _) = self.order.frontier();
        let taken = || self.messages.range(..=frontier).map(|(_, message)| message).filter(|it| it.begun_ns.is_some());
        let (is_busy, worked_ns) = match self.is_stalled {
            // At the end of the capture they are left with no end.
            true => (true, if now_ns < i64::MAX { now_ns } else { passed_ns }),
            false => (
                taken().any(|it| it.is_busy),
                taken().map(|it| it.last_ns).chain(self.behind_until_ns).max().unwrap_or(i64::MIN),
            ),
        };
        let awaits_calls = self.names.is_settled() || (self.calls.is_settled() && !self.order.skips());
        let mut held_ns = now_ns;
        self.messages.retain(|&place, message| {
            let is_waiting = message.begun_ns.is_none();
            if place > frontier {
                (message.last_ns, message.is_busy) = (message.last_ns.max(worked_ns), is_busy);
            } else if is_waiting {
                // It was passed over, and may have been listed as open until now.
                message.last_ns = message.last_ns.max(passed_ns);
            }
            let is_overdue = now_ns.saturating_sub(message.ready_ns) > WAIT_NS_MAX;
            // Either the whole process is held up, or such work takes its time.
            let may_pause =
                |step| self.called_ns <= message.last_ns || message.last_ns < passed_ns || self.steps.is_slow(step);
            let is_paused = (QUIET_NS..PAUSE_NS_MAX).contains(&now_ns.saturating_sub(message.last_ns))
                && message.step.is_some_and(|step| self.steps.goes_on(step) && may_pause(step));
            let goes_on = message.is_busy || is_paused || (is_waiting && awaits_calls && place > frontier);
            let mut span = message.span;
            let lag_us =
                message.begun_ns.and_then(|begun_ns| i32::try_from((begun_ns - TURN_NS - span.start_ns) / 1000).ok());
            span.facts.start_lag_us = lag_us.map(|lag_us| lag_us.max(0));
            if (goes_on && !(is_waiting && is_overdue)) || now_ns.saturating_sub(message.last_ns) < QUIET_NS {
                held_ns = if goes_on { held_ns } else { held_ns.min(message.last_ns) };
                open.push(span);
                return true;
            }
            // Only silence has ended it, and what followed the like silence before says how far that holds.
            let is_over = match message.step {
                Some(step) => 1.0 - self.steps.chance_of_unseen_sequel(step),
                None if self.calls.cases < HABIT_CASES => (self.calls.cases + 1.0) / (self.calls.cases + 2.0),
                None => 1.0,
            };
            let in_order = if message.is_contested && !message.is_named { self.audit.chance() } else { 1.0 };
            let in_order = if message.is_rival { in_order.min(UNPROVEN_CHANCE) } else { in_order };
            let is_whole = is_over.min(in_order).min(if message.is_in_doubt { 0.5 } else { 1.0 });
            span.facts.observed_by = (is_whole < SURE).then_some(Rule::Unproven);
            span.facts.observed_chance = stated(is_whole);
            if is_over < SURE {
                span.facts.unproven |= Unproven::END;
            }
            self.names.add(message.is_named);
            self.calls.add(!is_waiting);
            message.step.into_iter().for_each(|step| self.steps.note_end(step));
            self.places.remove(&span.id);
            let has_end = !goes_on && message.last_ns >= passed_ns;
            ended.push(if has_end { Span { end_ns: Some(message.last_ns), ..span } } else { span.reopened() });
            false
        });
        self.order.forget_before(self.messages.keys().next().copied());
        held_ns
    }
}
