//! Whether the calls that pass for background work are made by requests that pause.
//!
//! A request that works for a while before each call leaves no prompt step for an engine to find. But such calls come in
//! proportion to the requests of its method that are open, and background work comes regardless. So each class has odds for
//! each method that may *hold* it, and each lone call multiplies them by how many more of those requests were open than is usual.
//! Where that number never varies the odds stay at their prior, and neither the calls nor the requests are sure.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Call, Exchange, Fragment, Kind, MILLISECOND_NS, Name, Parentless, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::health::kept_over;
use crate::late_calls::Spacing;
use crate::share::Share;
use crate::window::clamp_time;

/// A request pauses if it has no call out for this long in all.
const PAUSE_NS_MIN: i64 = 20 * MILLISECOND_NS;
const PAUSING_SHARE_MIN: f32 = 0.2;
/// A method's first long requests leave while an engine still holds their calls, among those of others.
const FIRST_REQUESTS: f32 = 2.5;
const FIRST_CALLS_MIN: f32 = 20.0;
const LONG_PAUSE_NS: i64 = SECOND_NS / 2;
const FIRST_CONFIDENCE_MAX: f32 = 0.85;
/// A method may make nearly all of a class's lone calls, or some. Each share has its prior odds.
const HELD_SHARES: [f32; 2] = [0.98, 0.4];
const PRIOR_ODDS: [f32; 2] = [0.45, 0.03];
/// What is left of those for calls that keep a rhythm, or that probes would have seen a request make.
const UNLIKELY: f32 = 0.02;
/// The longer requests are beyond this, the likelier they are streams.
const WORKING_NS_MAX: f32 = 15e9;
/// So that a change shows within a few calls.
const EVIDENCE: Range<f32> = 1e-4..1e5;
/// A lone call is unproven from the first probability of a request, and has lost its request from the second.
const UNPROVEN_MIN: f32 = 0.05;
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

/// What is said of a lone call that a request made with this probability.
pub fn parentless(of_request: f32) -> Parentless {
    match of_request {
        LOST_MIN.. => Parentless::NotFound,
        UNPROVEN_MIN.. => Parentless::Unproven((100.0 * of_request).ceil() as u8),
        _ => Parentless::Background,
    }
}

fn times_ns(span: &Span) -> Range<i64> {
    clamp_time(span.start_ns)..clamp_time(span.last_ns())
}

fn pause_ns(request: &Span, calls: &[Call]) -> i64 {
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
    /// For each that has left: whether it paused, and its length.
    paused: Share,
    length_ns: Share,
    /// All that have ended.
    ends: u64,
    first_ns: i64,
}

impl Requests {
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

    /// How well they suit lone calls at this rate, from zero to one.
    fn suitability(&self, calls_per_ns: f32, now_ns: i64) -> f32 {
        let pausing = self.paused.leaning_on(1.0, 0.1);
        if pausing < PAUSING_SHARE_MIN {
            return 0.0;
        }
        pausing
            * (WORKING_NS_MAX / self.usual_ns(now_ns)).min(1.0)
            * (2.0 * self.calls_each(calls_per_ns, now_ns)).min(1.0)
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
    /// The start of the latest of all its calls, which an engine may still hold.
    last_ns: i64,
    holders: FxHashMap<Name, Holder>,
}

impl Class {
    fn note_lone(&mut self, call: &Span) {
        let beat = self.spacing.note(clamp_time(call.start_ns));
        self.lone.add(0.0, 1.0);
        self.onsets.add_fading(1.0, (!beat.is_in_burst).into(), MEMORY_CALLS);
        if !beat.is_in_burst {
            self.irregular.add_fading(1.0, beat.is_irregular.into(), MEMORY_COUNT);
        }
    }

    /// Learns from a lone call that stands for so many. Returns the probability that a request made it.
    fn weigh(&mut self, at_ns: i64, calls: f32, methods: &FxHashMap<Name, Requests>, prior: f32, now_ns: i64) -> f32 {
        let calls_per_ns = self.calls_per_ns();
        let suited = methods.iter().map(|(&method, it)| (method, it, it.suitability(calls_per_ns, now_ns)));
        let suited = Vec::from_iter(suited.filter(|it| it.2 > 0.0));
        let of_rhythm = (self.irregular.leaning_on(1.0, 0.1) / IRREGULAR_BY_CHANCE).powi(4).clamp(UNLIKELY, 1.0);
        let prior = prior * of_rhythm / suited.iter().map(|it| it.2).sum::<f32>().max(1.0);
        self.holders.values_mut().for_each(|holder| holder.beliefs = [0.0; 2]);
        let (mut all_odds, mut held, bursts) = (1.0, 0.0, calls * self.onsets.leaning_on(1.0, 1.0));
        for (method, requests, suitability) in suited {
            // The calls of an older class came without it.
            let evidence = [if self.lone.all > (now_ns - requests.first_ns) as f32 { EVIDENCE.start } else { 1.0 }; 2];
            let new = Holder { evidence, beliefs: [0.0; 2], draws: 0.0, arrivals: 0 };
            let (holder, crowding) =
                (self.holders.entry(method).or_insert(new), requests.crowding(at_ns).unwrap_or(1.0));
            holder.learn(requests, crowding, [calls, bursts, requests.calls_each(calls_per_ns, now_ns)]);
            for (place, share) in HELD_SHARES.into_iter().enumerate() {
                holder.beliefs[place] = prior * suitability * PRIOR_ODDS[place] * holder.evidence[place];
                all_odds += holder.beliefs[place];
                held += holder.beliefs[place] * share * crowding / (1.0 - share + share * crowding);
            }
        }
        self.holders.values_mut().for_each(|holder| holder.beliefs = holder.beliefs.map(|odds| odds / all_odds));
        held / all_odds
    }

    fn calls_per_ns(&self) -> f32 {
        self.lone.leaning_on(0.0, SECOND_NS as f32)
    }

    /// The probability that a request lacks one of its calls.
    fn risk_for(&self, request: &Span, requests: &Requests) -> f32 {
        let times_ns = times_ns(request);
        let Some(holder) = self.holders.get(&request.method).filter(|_| self.last_ns >= times_ns.start) else {
            return 0.0;
        };
        let calls = self.calls_per_ns() * (times_ns.end - times_ns.start) as f32 / requests.usual_open();
        holder.beliefs.iter().zip(HELD_SHARES).map(|(belief, share)| belief * (1.0 - (-share * calls).exp())).sum()
    }
}

#[derive(Default)]
pub struct Holders {
    /// From its first watermark to its latest.
    watched_ns: Range<i64>,
    methods: FxHashMap<Name, Requests>,
    classes: FxHashMap<Name, Class>,
    /// Of all calls: those whose parent was observed, and those that are found to have lost their request.
    observed: Share,
    lost: Share,
}

impl Holders {
    /// What is left of the engine's expected accuracy.
    pub fn accuracy_factor(&self) -> f32 {
        (1.0 - self.lost.leaning_on(0.0, 1.0)).max(0.0)
    }

    /// The method whose requests are shown to make nearly all of a class's lone calls.
    pub fn of(&self, class: Name) -> Option<Name> {
        let (&method, _) = self.classes.get(&class)?.holders.iter().find(|(_, it)| it.beliefs[0] > SHOWN_MIN)?;
        (self.methods.get(&method)?.usual_open() < SHOWN_OPEN_MAX).then_some(method)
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
                && let Some(requests) = self.methods.get_mut(&request.method)
            {
                requests.paused.add_fading(1.0, (pause_ns(request, calls) >= PAUSE_NS_MIN).into(), MEMORY_COUNT);
            }
        }
        self.weigh_lone_calls(fragments, now_ns);
        let may_hold_calls = self.lost.all > FIRST_CALLS_MIN && !self.is_observed();
        let is_suspect = |class: &&Class| class.holders.values().any(|it| it.beliefs.iter().sum::<f32>() > 0.01);
        let suspects = Vec::from_iter(self.classes.values().filter(is_suspect).take(NAMES_MAX));
        for fragment in fragments {
            if let Fragment::Request { request, calls, confidence } = fragment
                && let Some(requests) = self.methods.get(&request.method)
                && let pause_ns @ PAUSE_NS_MIN.. = pause_ns(request, calls)
            {
                let is_first = requests.paused.all < FIRST_REQUESTS && pause_ns > LONG_PAUSE_NS && may_hold_calls;
                let most = confidence.min(if is_first { FIRST_CONFIDENCE_MAX } else { 1.0 });
                *confidence = suspects.iter().map(|class| 1.0 - class.risk_for(request, requests)).fold(most, f32::min);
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
            for request in spans.iter().filter(|span| span.kind == Kind::Server && !span.is_blind_mark()) {
                let Range { start, end } = times_ns(request);
                let end = if is_open { round_ns.end } else { end };
                if end - start < PAUSE_NS_MIN {
                    continue;
                }
                let new = || Requests { open: earlier, first_ns: start, ..Requests::default() };
                let requests = self.methods.entry(request.method).or_insert_with(new);
                requests.open.add(0.0, (end.min(round_ns.end) - start.max(round_ns.start)).max(0) as f32);
                if is_open {
                    requests.open_ns.push(start);
                    continue;
                }
                requests.ends += 1;
                requests.ended_ns.push_back(start..end);
                requests.length_ns.add_fading(1.0, (end - start) as f32, MEMORY_COUNT);
                let kept = 1.0 - 1.0 / (MEMORY_TURNOVERS * (1.0 + requests.usual_open()));
                requests.open.fade_down_to(kept, 2.0 * SECOND_NS as f32);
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
        let kept = kept_over(elapsed_ns);
        [&mut self.observed, &mut self.lost].into_iter().for_each(|share| share.fade_down_to(kept, MEMORY_COUNT));
        for class in self.classes.values_mut() {
            class.lone.fade_down_to(0.0, KEPT_NS as f32);
            class.lone.add(elapsed_ns, 0.0);
        }
        for call in finished.iter().filter(|span| span.kind == Kind::Client) {
            self.observed.add(1.0, call.facts.observed.is_some().into());
            self.lost.add(1.0, 0.0);
            if let Some(class) = self.classes.get_mut(&call.method) {
                class.last_ns = class.last_ns.max(call.start_ns);
            }
        }
    }

    fn weigh_lone_calls(&mut self, fragments: &mut [Fragment], now_ns: i64) {
        let mut lone = Vec::from_iter(fragments.iter_mut().filter_map(|fragment| match fragment {
            Fragment::Lone { call, why } if *why != Parentless::NotRecorded => {
                (!call.is_blind_mark() && call.facts.exchange != Some(Exchange::Wait)).then_some((&*call, why))
            }
            _ => None,
        }));
        lone.sort_by_key(|(call, _)| (call.method, call.start_ns));
        let is_observed = self.is_observed();
        for calls in lone.chunk_by_mut(|a, b| a.0.method == b.0.method) {
            let class =
                self.classes.entry(calls[0].0.method).or_insert_with(|| Class { last_ns: now_ns, ..Class::default() });
            calls.iter().for_each(|(call, _)| class.note_lone(call));
            for calls in calls.chunks_mut(calls.len().div_ceil(SAMPLES_MAX)) {
                let call = calls[0].0;
                let prior = if is_observed && call.facts.start_lag_us.is_some() { UNLIKELY } else { 1.0 };
                let at_ns = clamp_time(call.start_ns);
                let why = parentless(class.weigh(at_ns, calls.len() as f32, &self.methods, prior, now_ns));
                for call in calls.iter_mut().filter(|call| *call.1 < why) {
                    *call.1 = why;
                    self.lost.add(0.0, f32::from(why == Parentless::NotFound));
                }
            }
        }
    }
}
