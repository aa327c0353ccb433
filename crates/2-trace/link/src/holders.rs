//! Whether the calls that pass for background work are made by requests that pause.
//!
//! A request that works for a while before each call leaves no prompt step for an engine to find. But such calls come in
//! proportion to the requests of its method that are open, and background work comes regardless. So each class has odds for
//! each method that may *hold* it, and each lone call multiplies them by how many more of those requests were open than is usual.
//! Where that number never varies the odds stay at their prior, and neither the calls nor the requests are sure,
//! and the process expects to have lost those calls.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Call, DoubtCause, Exchange, Fragment, Kind, MILLISECOND_NS, Name, Parentless, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::health::kept_over;
use crate::share::Share;
use crate::spacing::Spacing;
use crate::window::clamp_time;

/// A request pauses if it has no call out for this long in all.
const PAUSE_NS_MIN: i64 = 20 * MILLISECOND_NS;
const PAUSING_SHARE_MIN: f32 = 0.2;
const LONG_SHARE_MIN: f32 = 0.7;
/// Stalls of the process give a few of any method's requests a pause.
const CALLING_SHARE_MIN: f32 = 0.1;
/// A method may make nearly all of a class's lone calls, or some. Each share has its prior odds.
const HELD_SHARES: [f32; 2] = [0.98, 0.4];
const PRIOR_ODDS: [f32; 2] = [0.45, 0.03];
/// The further a class's lone share is below this, the likelier those are strays, which the engines allow for.
const HEDGED_SHARE: f32 = 0.1;
/// What is left of the odds for calls that keep a rhythm, that are sent unprompted beside unlike ones, or that probes would have seen a request make.
const UNLIKELY: f32 = 0.02;
/// The longer requests are beyond this, the likelier they are streams.
const WORKING_NS_MAX: f32 = 15e9;
/// So that a change shows within a few calls.
const EVIDENCE: Range<f32> = 1e-4..1e5;
/// A lone call is unproven from the first probability of a request, and has lost its request from the second.
const UNPROVEN_MIN: f32 = 0.1;
const LOST_MIN: f32 = 0.6;
/// From this belief on, the engines are told to look among a method's requests, unless more are open than they could choose from.
const SHOWN_MIN: f32 = 0.97;
const SHOWN_OPEN_MAX: f32 = 4.0;
/// A method that has fewer requests open counts as having this many.
const USUAL_OPEN_MIN: f32 = 0.05;
/// With more open, their number varies less by chance than with the traffic.
const CROWD_MIN: f32 = 16.0;
/// The usual number is a mean over this many turnovers, so that it follows a swell of traffic which brings jobs too.
const MEMORY_TURNOVERS: f32 = 12.0;
const MEMORY_NS_MAX: f32 = 500e9;
const MEMORY_COUNT: f32 = 40.0;
/// An engine may hold a lone call for this long.
const KEPT_NS: i64 = 21 * SECOND_NS;
const ENDED_MAX: usize = 512;
const NAMES_MAX: usize = 256;
/// For a class in a round. Each stands for the calls that come next.
const SAMPLES_MAX: usize = 8;
/// The calls of one request count as this many independent ones.
const DRAWS_EACH: f32 = 1.5;
const MEMORY_CALLS: f32 = 500.0;
/// Chance repeats about one interval in ten, and in a short run more.
const IRREGULAR_BY_CHANCE: f32 = 0.85;

/// A method, or all together.
type Key = Option<Name>;
const ANY_METHOD: Key = None;

fn keys_of(request: &Span) -> [Key; 2] {
    [Some(request.method), ANY_METHOD]
}

/// What is said of a lone call that a request made with this probability.
pub fn parentless(of_request: f32) -> Parentless {
    match of_request {
        LOST_MIN.. => Parentless::NotFound,
        UNPROVEN_MIN.. => Parentless::Unproven,
        _ => Parentless::Background,
    }
}

/// How far a request is presumed to have made a lone call, at this probability. A class is the requests' as a whole or not at
/// all, so a process may not be sure of what holds only if an unproven one is a job's.
fn presumption(of_request: f32) -> f32 {
    of_request.max((2.0 * of_request / UNPROVEN_MIN - 1.0).min(1.0))
}

fn times_ns(span: &Span) -> Range<i64> {
    clamp_time(span.start_ns)..clamp_time(span.last_ns())
}

pub fn pause_ns(request: &Span, calls: &[Call]) -> i64 {
    let Range { start: mut busy_ns, end } = times_ns(request);
    let mut pause_ns = 0;
    for call in calls.iter().map(|call| times_ns(&call.span)).chain(std::iter::once(end..end)) {
        pause_ns += (call.start - busy_ns).max(0);
        busy_ns = busy_ns.max(call.start).max(call.end);
    }
    pause_ns
}

/// The requests of one method that are long enough to pause.
#[derive(Default)]
struct Requests {
    /// Their starts.
    open_ns: Vec<i64>,
    /// In the order of their rounds. None is missing that ended from `known_from_ns` on.
    ended_ns: VecDeque<Range<i64>>,
    known_from_ns: i64,
    /// For each nanosecond: those that were open.
    open: Share,
    /// For each that has left: whether it paused, whether it was long enough to, and its length.
    paused: Share,
    long: Share,
    length_ns: Share,
    /// Of those lengths, from each to the next.
    variance: Share,
    /// All that have ended.
    ends: u64,
    first_ns: i64,
}

impl Requests {
    fn note_ended(&mut self, times_ns: Range<i64>) {
        let length_ns = |it: &Range<i64>| (it.end - it.start) as f32;
        let change_ns = self.ended_ns.back().map_or(0.0, |last| length_ns(&times_ns) - length_ns(last));
        self.variance.add_fading(1.0, change_ns.abs().min(WORKING_NS_MAX).powi(2) / 2.0, MEMORY_CALLS);
        self.length_ns.add_fading(1.0, length_ns(&times_ns), MEMORY_COUNT);
        self.ends += 1;
        self.ended_ns.push_back(times_ns);
        let kept = 1.0 - 1.0 / (MEMORY_TURNOVERS * (1.0 + self.usual_open()));
        self.open.fade_down_to(kept, 2.0 * SECOND_NS as f32);
    }

    fn usual_open(&self) -> f32 {
        self.open.leaning_on(0.0, 1.0).max(USUAL_OPEN_MIN)
    }

    fn arrivals(&self) -> u64 {
        self.ends + self.open_ns.len() as u64
    }

    /// How many were open, as a multiple of the usual.
    fn crowding(&self, at_ns: i64) -> Option<f32> {
        let ended = self.ended_ns.iter().rev().take_while(|it| it.end > at_ns - SECOND_NS);
        let open = self.open_ns.iter().filter(|&&start_ns| start_ns <= at_ns);
        let count = || ended.filter(|it| it.contains(&at_ns)).count() + open.count();
        (at_ns >= self.known_from_ns).then(|| count() as f32 / self.usual_open())
    }

    /// The share of them that would make a class's lone calls, and the part of that which pauses, unless that is too small.
    fn pauses_for(&self, class: &Class, now_ns: i64) -> Option<(f32, f32)> {
        let calling = self.calls_each(class.calls_per_ns(), now_ns).min(1.0);
        let pausing = (self.paused.leaning_on(1.0, 0.1) / calling.max(CALLING_SHARE_MIN)).min(1.0);
        (pausing >= PAUSING_SHARE_MIN).then_some((calling, pausing))
    }

    /// How well they suit a class's lone calls, from zero to one.
    fn suitability(&self, class: &Class, now_ns: i64) -> f32 {
        let Some((calling, pausing)) = self.pauses_for(class, now_ns) else {
            return self.suitability_without_pauses(class, now_ns);
        };
        // However few call, they would take longer than the others.
        let room =
            self.variance.leaning_on(0.0, 1.0) / (calling * class.length_ns.leaning_on(0.0, 0.01).powi(2)).max(1.0);
        // An engine's ratings allow for the few calls that it loses of a step which it knows.
        let room = room.min(1.0) * (2.0 * class.unlinked.leaning_on(1.0, 1.0)).min(1.0);
        pausing * (WORKING_NS_MAX / self.usual_ns(now_ns)).min(1.0) * room.max(2.0 * calling).min(1.0)
    }

    /// In a crowd nothing tells a job from hedges, if the class is one that requests make.
    fn suitability_without_pauses(&self, class: &Class, now_ns: i64) -> f32 {
        // Otherwise those that are counted are the victims of stalls, in which calls are lost too.
        if self.long.leaning_on(0.0, 1.0) < LONG_SHARE_MIN {
            return 0.0;
        }
        let unlinked = class.unlinked.leaning_on(1.0, 1.0).min(1.0);
        let as_hedges = (1.0 - unlinked) * (self.usual_open() / CROWD_MIN).min(1.0).powi(2);
        let disowned = unlinked * class.disowned.leaning_on(0.0, 1.0);
        // A request sends one or two in that way, and not dozens.
        let calls_each = self.calls_each(class.calls_per_ns(), now_ns).max(1.0);
        as_hedges.max(UNLIKELY) * ((disowned / HEDGED_SHARE).min(1.0) / calls_each).powi(2)
    }

    fn usual_ns(&self, now_ns: i64) -> f32 {
        let age_ns = self.open_ns.first().filter(|_| self.ends == 0).map_or(0, |start_ns| now_ns - start_ns);
        self.length_ns.leaning_on(0.0, 0.01).max(age_ns as f32)
    }

    fn calls_each(&self, calls_per_ns: f32, now_ns: i64) -> f32 {
        calls_per_ns * self.usual_ns(now_ns) / self.usual_open()
    }
}

/// One method, for one class.
struct Holder {
    /// For each of `HELD_SHARES`: how much likelier than background work it has made the calls, and its probability.
    evidence: [f32; 2],
    beliefs: [f32; 2],
    /// Its requests do not pause, so they would send the calls while others are out.
    is_parallel: bool,
    /// How many independent calls its requests can still give, and their number when that was last added to.
    draws: f32,
    arrivals: u64,
}

impl Holder {
    /// From a call that stands for `calls` and for `bursts`, where each request would have made `calls_each`.
    fn learn(&mut self, requests: &Requests, crowding: f32, [calls, bursts, calls_each]: [f32; 3]) {
        let arrivals = requests.arrivals().saturating_sub(std::mem::replace(&mut self.arrivals, requests.arrivals()));
        self.draws = (self.draws + DRAWS_EACH * arrivals as f32).min(DRAWS_EACH * (1.0 + 4.0 * requests.usual_open()));
        let of_crowd = (CROWD_MIN / (requests.usual_open() * crowding.max(1.0))).min(1.0).powi(2);
        let weight = of_crowd * bursts.min(calls * DRAWS_EACH / calls_each);
        let weights = if crowding == 0.0 { [bursts, weight] } else { [weight.min(self.draws); 2] };
        self.draws -= if crowding == 0.0 { 0.0 } else { weights[0] };
        for ((evidence, share), weight) in self.evidence.iter_mut().zip(HELD_SHARES).zip(weights) {
            *evidence = (*evidence * (1.0 - share + share * crowding).powf(weight)).clamp(EVIDENCE.start, EVIDENCE.end);
        }
    }
}

#[derive(Default)]
struct Class {
    spacing: Spacing,
    /// Of its lone calls: those that begin a burst. Of those: the ones that keep no rhythm.
    onsets: Share,
    irregular: Share,
    /// For each nanosecond: its lone calls.
    lone: Share,
    /// Of all its calls: the lone ones.
    unlinked: Share,
    /// Of those: the ones that its engine took for background work.
    disowned: Share,
    length_ns: Share,
    /// The start of the latest of all its calls, which an engine may still hold.
    last_ns: i64,
    holders: FxHashMap<Key, Holder>,
}

impl Class {
    fn note_lone(&mut self, call: &Span, why: Parentless) {
        self.disowned.add_fading(1.0, (why != Parentless::NotFound).into(), MEMORY_CALLS);
        let beat = self.spacing.note(clamp_time(call.start_ns));
        self.lone.add(0.0, 1.0);
        self.unlinked.add(0.0, 1.0);
        self.length_ns.add_fading(1.0, (times_ns(call).end - times_ns(call).start) as f32, MEMORY_COUNT);
        self.onsets.add_fading(1.0, (!beat.is_in_burst).into(), MEMORY_CALLS);
        if !beat.is_in_burst {
            self.irregular.add_fading(1.0, beat.is_irregular.into(), MEMORY_COUNT);
        }
    }

    /// Learns from a lone call that stands for so many. Returns the probability that a request made it.
    fn weigh(&mut self, at_ns: i64, calls: f32, methods: &FxHashMap<Key, Requests>, prior: f32, now_ns: i64) -> f32 {
        let calls_per_ns = self.calls_per_ns();
        let suited = methods.iter().map(|(&method, it)| (method, it, it.suitability(self, now_ns)));
        // Single methods compete. A crowd of all of them gains little evidence, and would lose to any that chance favours.
        let (pooled, single): (Vec<_>, Vec<_>) = suited.filter(|it| it.2 > 0.0).partition(|it| it.0 == ANY_METHOD);
        let of_rhythm = (self.irregular.leaning_on(1.0, 0.1) / IRREGULAR_BY_CHANCE).powi(4).clamp(UNLIKELY, 1.0);
        self.holders.values_mut().for_each(|holder| holder.beliefs = [0.0; 2]);
        let bursts = calls * self.onsets.leaning_on(1.0, 1.0);
        let weigh_rivals = |rivals: Vec<(Key, &Requests, f32)>| {
            let prior = prior * of_rhythm / rivals.iter().map(|it| it.2).sum::<f32>().max(1.0);
            let (mut all_odds, mut held) = (1.0, 0.0);
            for &(method, requests, suitability) in &rivals {
                // The calls of an older class came without it.
                let evidence =
                    [if self.lone.all > (now_ns - requests.first_ns) as f32 { EVIDENCE.start } else { 1.0 }; 2];
                let is_parallel = requests.pauses_for(self, now_ns).is_none();
                let new = Holder { evidence, beliefs: [0.0; 2], is_parallel, draws: 0.0, arrivals: 0 };
                let (holder, crowding) =
                    (self.holders.entry(method).or_insert(new), requests.crowding(at_ns).unwrap_or(1.0));
                holder.is_parallel = is_parallel;
                holder.learn(requests, crowding, [calls, bursts, requests.calls_each(calls_per_ns, now_ns)]);
                for (place, share) in HELD_SHARES.into_iter().enumerate() {
                    holder.beliefs[place] = prior * suitability * PRIOR_ODDS[place] * holder.evidence[place];
                    all_odds += holder.beliefs[place];
                    held += holder.beliefs[place] * share * crowding / (1.0 - share + share * crowding);
                }
            }
            for (method, ..) in rivals {
                self.holders.entry(method).and_modify(|it| it.beliefs = it.beliefs.map(|odds| odds / all_odds));
            }
            held / all_odds
        };
        [pooled, single].map(weigh_rivals).into_iter().fold(0.0, f32::max)
    }

    fn calls_per_ns(&self) -> f32 {
        self.lone.leaning_on(0.0, SECOND_NS as f32)
    }

    /// The probability that a request lacks one of its calls, as one of these requests.
    fn risk_for(&self, request: &Span, has_paused: bool, (key, requests): (&Key, &Requests)) -> f32 {
        let times_ns = times_ns(request);
        let suits = |it: &&Holder| self.last_ns >= times_ns.start && (has_paused || it.is_parallel);
        let Some(holder) = self.holders.get(key).filter(suits) else { return 0.0 };
        let callers = if holder.is_parallel { 1.0 } else { requests.paused.leaning_on(1.0, 0.1) };
        // A short one may call as often as any.
        let length_ns = ((times_ns.end - times_ns.start) as f32).max(requests.length_ns.leaning_on(0.0, 0.01));
        let calls = self.calls_per_ns() * length_ns / requests.usual_open() / callers;
        let risk = |(&belief, share): (&f32, f32)| {
            let if_held = 1.0 - (-share * calls).exp();
            // A slight risk leaves it rightly sure either way.
            if_held * belief.max(presumption(belief) * (if_held / UNPROVEN_MIN).min(1.0))
        };
        holder.beliefs.iter().zip(HELD_SHARES).map(risk).sum::<f32>().min(1.0)
    }
}

#[derive(Default)]
pub struct Holders {
    /// From its first watermark to its latest.
    watched_ns: Range<i64>,
    methods: FxHashMap<Key, Requests>,
    classes: FxHashMap<Name, Class>,
    /// Of all calls: those whose parent was observed, and those that are presumed to have lost their request, apart by
    /// whether the engine said so too.
    observed: Share,
    lost: [Share; 2],
}

impl Holders {
    /// What is left of an engine's expected accuracy, which allows only briefly for the calls that it gave up as not found.
    pub fn discount(&self, accuracy: f32) -> f32 {
        // A quiet process gives up a few as it starts.
        let [disowned, not_found] =
            [self.lost[0].leaning_on(0.0, 1.0), self.lost[1].leaning_on(0.0, 2.0 * MEMORY_COUNT)];
        (accuracy.min(1.0 - not_found) - disowned).max(0.0)
    }

    /// The method whose requests are shown to make nearly all of a class's lone calls.
    pub fn of(&self, class: Name) -> Option<Name> {
        let mut holders = self.classes.get(&class)?.holders.iter();
        let method =
            holders.find_map(|(method, it)| method.filter(|_| it.beliefs[0] > SHOWN_MIN && !it.is_parallel))?;
        (self.methods.get(&Some(method))?.usual_open() < SHOWN_OPEN_MAX).then_some(method)
    }

    /// `fragments` are those that the round's spans led to.
    pub fn follow(&mut self, [finished, open]: [&[&Span]; 2], fragments: &mut [Fragment], watermark_ns: i64) {
        let now_ns = clamp_time(watermark_ns);
        let is_overgrown = self.methods.len().max(self.classes.len()) > 4 * NAMES_MAX;
        if !(1..=now_ns).contains(&self.watched_ns.end) || is_overgrown {
            let first_ns = finished.iter().chain(open).map(|span| clamp_time(span.start_ns)).fold(now_ns, i64::min);
            let first_ns = first_ns.max(now_ns - SECOND_NS);
            *self = Holders { watched_ns: first_ns..first_ns, ..Holders::default() };
        }
        let round_ns = std::mem::replace(&mut self.watched_ns.end, now_ns)..now_ns;
        self.note_requests(finished, open, round_ns.clone());
        self.note_calls(finished, (now_ns - round_ns.start) as f32);
        for fragment in &*fragments {
            if let Fragment::Request { request, calls, .. } = fragment
                && self.methods.contains_key(&Some(request.method))
            {
                let is_long = f32::from(pause_ns(request, &[]) >= PAUSE_NS_MIN);
                let has_paused = f32::from(pause_ns(request, calls) >= PAUSE_NS_MIN);
                for key in keys_of(request) {
                    if let Some(it) = self.methods.get_mut(&key) {
                        it.paused.add_fading(1.0, has_paused, MEMORY_COUNT);
                        it.long.add_fading(1.0, is_long, MEMORY_COUNT);
                    }
                }
            }
        }
        self.weigh_lone_calls(fragments, now_ns);
        let is_suspect =
            |(_, class): &(&Name, &Class)| class.holders.values().any(|it| it.beliefs.iter().sum::<f32>() > 0.01);
        let suspects = Vec::from_iter(self.classes.iter().filter(is_suspect).take(NAMES_MAX));
        let unplaced = Vec::from_iter(suspects.iter().copied().filter(|it| self.of(*it.0).is_none()));
        for fragment in if suspects.is_empty() { &mut [] } else { fragments } {
            if let Fragment::Request { request, calls, confidence } = fragment
                && let [Some(own), Some(any)] = keys_of(request).map(|key| self.methods.get_key_value(&key))
            {
                let pause_ns = pause_ns(request, calls);
                let pairs = suspects.iter().map(|it| (it.1, own)).chain(unplaced.iter().map(|it| (it.1, any)));
                for (class, requests) in pairs {
                    let risk = class.risk_for(request, pause_ns >= PAUSE_NS_MIN, requests);
                    confidence.cap(DoubtCause::LoneCalls, 1.0 - risk);
                }
            }
        }
    }

    fn is_observed(&self) -> bool {
        self.observed.leaning_on(0.0, 1.0) > 0.5
    }

    fn note_requests(&mut self, finished: &[&Span], open: &[&Span], round_ns: Range<i64>) {
        let earlier = Share { all: (round_ns.start - self.watched_ns.start) as f32, part: 0.0 };
        self.methods.values_mut().for_each(|requests| requests.open_ns.clear());
        for (spans, is_open) in [(finished, false), (open, true)] {
            for request in spans.iter().filter(|span| span.kind == Kind::Server) {
                let Range { start, end } = times_ns(request);
                let end = if is_open { round_ns.end } else { end };
                if end - start < PAUSE_NS_MIN || request.is_blind_mark() {
                    continue;
                }
                for key in keys_of(request) {
                    let new = || Requests { open: earlier, first_ns: start, ..Requests::default() };
                    let requests = self.methods.entry(key).or_insert_with(new);
                    requests.open.add(0.0, (end.min(round_ns.end) - start.max(round_ns.start)).max(0) as f32);
                    if is_open { requests.open_ns.push(start) } else { requests.note_ended(start..end) }
                }
            }
        }
        for requests in self.methods.values_mut() {
            requests.open.add((round_ns.end - round_ns.start) as f32, 0.0);
            requests.open.fade_down_to(0.0, MEMORY_NS_MAX);
            let old = requests.ended_ns.iter().take_while(|it| it.end < round_ns.end - KEPT_NS).count();
            let forgotten = requests.ended_ns.drain(..old.max(requests.ended_ns.len().saturating_sub(ENDED_MAX)));
            requests.known_from_ns = forgotten.map(|it| it.end).fold(requests.known_from_ns, i64::max);
        }
    }

    fn note_calls(&mut self, finished: &[&Span], elapsed_ns: f32) {
        self.observed.fade_down_to(kept_over(elapsed_ns), MEMORY_COUNT);
        // Lone calls leave in heaps, as the oldest request does.
        self.lost.iter_mut().for_each(|lost| lost.fade_down_to(kept_over(elapsed_ns / 5.0), MEMORY_COUNT));
        for class in self.classes.values_mut() {
            class.lone.fade_down_to(0.0, KEPT_NS as f32);
            class.lone.add(elapsed_ns, 0.0);
        }
        for call in finished.iter().filter(|span| span.kind == Kind::Client) {
            self.observed.add(1.0, call.facts.observed.is_some().into());
            self.lost.iter_mut().for_each(|lost| lost.add(1.0, 0.0));
            if let Some(class) = self.classes.get_mut(&call.method) {
                class.unlinked.add_fading(1.0, 0.0, 10.0 * MEMORY_CALLS);
                class.last_ns = class.last_ns.max(call.start_ns);
            }
        }
    }

    fn weigh_lone_calls(&mut self, fragments: &mut [Fragment], now_ns: i64) {
        let mut lone = Vec::from_iter(fragments.iter_mut().filter_map(|fragment| match fragment {
            Fragment::Lone {
                call,
                why: why @ (Parentless::Background | Parentless::Unproven | Parentless::NotFound),
            } => (!call.is_blind_mark() && call.facts.exchange != Some(Exchange::Wait)).then_some((&*call, why)),
            _ => None,
        }));
        lone.sort_by_key(|(call, _)| (call.method, call.start_ns));
        let is_observed = self.is_observed();
        for calls in lone.chunk_by_mut(|a, b| a.0.method == b.0.method) {
            let class =
                self.classes.entry(calls[0].0.method).or_insert_with(|| Class { last_ns: now_ns, ..Class::default() });
            calls.iter().for_each(|(call, why)| class.note_lone(call, **why));
            for calls in calls.chunks_mut(calls.len().div_ceil(SAMPLES_MAX)) {
                let call = calls[0].0;
                let prior = if is_observed && call.facts.start_lag_us.is_some() { UNLIKELY } else { 1.0 };
                let at_ns = clamp_time(call.start_ns);
                let of_request = class.weigh(at_ns, calls.len() as f32, &self.methods, prior, now_ns);
                for (_, why) in calls {
                    let is_not_found = **why == Parentless::NotFound;
                    self.lost[usize::from(is_not_found)].add(0.0, presumption(of_request));
                    if !is_not_found && of_request >= UNPROVEN_MIN {
                        **why = parentless(of_request);
                    }
                }
            }
        }
    }
}
