//! The last step: bounds a process's ratings by what it has shown so far.
//!
//! The engines' formula was fitted to other processes, and is right only on average. It sees the rivals of a link under a
//! model that may be wrong, and nothing of calls that are yet to show. So nothing is much surer here than its like have been,
//! nor than its process's lost calls and its method's age allow. `journal/track-record.md` has the figures of each bound.

mod bursts;
mod rare_pauses;
mod riders;
mod surplus;
mod trades;
mod twins;
mod values;
mod worst_case;

use std::collections::VecDeque;

use reqpath_records::{Call, DoubtCause, Exchange, Fragment, Kind, Name, Parentless, Rating, Span};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::share::Share;
use crate::window::Window;
use bursts::Bursts;
use rare_pauses::RarePauses;
use riders::Riders;
use trades::Trades;
use twins::Twins;
use values::Values;
use worst_case::WorstCase;

/// Counts fade over this long, or over so many calls or requests if that is longer.
const MEMORY_NS: f32 = 3e9;
const MEMORY_COUNT: f32 = 200.0;
/// A quiet process would else carry the doubts of its start for minutes.
const YOUNG_MEMORY_SHARE: f32 = 0.1;
/// Where rivals are often close, some are missed. So any link has its class's mean doubt, and any request half of its method's, up to this.
const SHARED_DOUBT_MAX: f32 = 0.005;
/// These bounds are for what passes as sure. Beyond this doubt the engines err the other way.
pub const DOUBT_MAX: f32 = 0.15;
/// A shared value leaves this part of its class's risks.
const SHARED_VALUE_FACTOR: f32 = 0.2;
/// The chance that a link is a job's call, in a class of which nearly all are. It goes by the square of their share.
const ADOPTED_MAX: f32 = 0.3;
/// The chance that a request makes a call of a kind that is yet to show, times the number of its method's that have shown
/// theirs: in a process that has made calls, and in one that has not. It is dropped after so many.
const YOUNG_DOUBTS: [f32; 2] = [0.05, 0.002];
/// Until two of a process's have, nothing is known of it. That counts as so many, which leaves a request unsure.
const NONE_SETTLED: f32 = 0.4;
/// The same for a whole process, which may be one that calls only after its responses: about one in four does make late calls.
const YOUNG_PROCESS_DOUBT: f32 = 0.25;
const YOUNG_REQUESTS: f32 = 300.0;
/// More open requests than this are a crowd. One that outlasts so many rounds is of streams.
const FEW_REQUESTS: f32 = 32.0;
const FIRST_ROUNDS: u64 = 8;
/// In those rounds even a call that follows its response closely may be yet to end. So only this many requests count for each.
const SETTLED_PER_ROUND: f32 = 2.0;
/// Many of the calls that are lost in those rounds belong to requests that began before the capture.
const FIRST_LOSS_WEIGHT: f32 = 0.6;
/// Probes are relied on for a method if they saw this share of so many requests.
const PROBED_SHARE_MIN: f32 = 0.8;
const MEMORY_PROBED: f32 = 5000.0;
/// A wrong link spoils two requests, and nothing tells which one lacks a call that is detached.
const SPOILED_PER_DETACHED: f32 = 2.0;
const NAMES_MAX: usize = 1024;

#[derive(Default)]
struct Class {
    /// Of its links from timing.
    doubt: Share,
    /// Of its links and its lone calls: the ones that were not found, and those that pass for a job's.
    lost: Share,
    of_jobs: Share,
}

#[derive(Default)]
struct Method {
    doubt: Share,
    /// Its requests that have shown their calls.
    settled: f32,
    /// Those that probes saw.
    probed: Share,
}

#[derive(Default)]
pub struct TrackRecord {
    watermark_ns: i64,
    has_called: bool,
    rounds: u64,
    requests: f32,
    /// Those that have shown their calls, of any method.
    settled: u64,
    classes: FxHashMap<Name, Class>,
    /// A process that makes no calls has all its requests under `None`.
    methods: FxHashMap<Option<Name>, Method>,
    /// The requests that are to be counted as settled, with their ends.
    settling: VecDeque<(i64, Option<Name>)>,
    /// For each request: the calls that were not found. The request that made one often shows no sign of it.
    lost: Share,
    /// The same for the calls that were given to another request as detached ones.
    strays: Share,
    twins: Twins,
    trades: Trades,
    riders: Riders,
    rare_pauses: RarePauses,
    bursts: Bursts,
    values: Values,
    worst_case: WorstCase,
}

/// The part of a record that a host's next owner goes on from, so that a move does not make its processes young again.
#[derive(Default, Serialize, Deserialize)]
pub struct Experience {
    has_called: bool,
    classes: Vec<Name>,
    /// Each with its settled requests.
    methods: Vec<(Option<Name>, u16)>,
}

impl From<Experience> for TrackRecord {
    fn from(Experience { has_called, classes, methods }: Experience) -> Self {
        let counted = methods.iter().filter(|(name, _)| name.is_some() || !has_called);
        let method = |&(name, settled): &(_, u16)| (name, Method { settled: settled.into(), ..Method::default() });
        TrackRecord {
            has_called,
            settled: counted.map(|&(_, settled)| u64::from(settled)).sum(),
            classes: classes.into_iter().map(|name| (name, Class::default())).collect(),
            methods: methods.iter().map(method).collect(),
            ..TrackRecord::default()
        }
    }
}

impl From<&TrackRecord> for Experience {
    fn from(record: &TrackRecord) -> Self {
        let mut classes = Vec::from_iter(record.classes.keys().copied());
        let mut methods = Vec::from_iter(record.methods.iter().map(|(&name, it)| (name, it.settled as u16)));
        classes.sort_unstable();
        methods.sort_unstable();
        Experience { has_called: record.has_called, classes, methods }
    }
}

fn is_inferred(call: &Span) -> bool {
    call.facts.observed.is_none()
}

/// Whether nothing but timing ties it to its request.
fn is_guessed(call: &Span) -> bool {
    is_inferred(call) && call.shares.is_none()
}

fn is_unexplained(call: &Span) -> bool {
    is_inferred(call) && !call.is_blind_mark() && call.facts.exchange != Some(Exchange::Wait)
}

impl TrackRecord {
    /// What is left of the share of links that are expected to be right.
    pub fn discount(&self, accuracy: f32) -> f32 {
        accuracy.powf(1.0 + self.bursts.share())
    }

    /// For the fragments from `first` on.
    pub fn bound(&mut self, [finished, open]: [&[&Span]; 2], window: &mut Window, first: usize, watermark_ns: i64) {
        if !self.has_called && finished.iter().chain(open).any(|span| span.kind == Kind::Client) {
            (self.has_called, self.settled) = (true, 0);
        }
        self.bursts.note(finished, watermark_ns.abs_diff(self.watermark_ns) as f32);
        let kept = self.pass(watermark_ns);
        // The first of a crowd to end are its quickest, and say little of the rest.
        self.rounds += 1;
        let open_requests = || open.iter().filter(|span| span.kind == Kind::Server).count() as f32;
        let has_turned_over = self.rounds > FIRST_ROUNDS || self.requests + FEW_REQUESTS > open_requests();
        window.fragments[first..].iter().for_each(|fragment| self.note(fragment, has_turned_over));
        self.settle(window);
        self.twins.doubt(&mut window.fragments[first..]);
        self.riders.doubt(&mut window.fragments[first..]);
        let young_doubt = (YOUNG_PROCESS_DOUBT / self.settled as f32).min(DOUBT_MAX);
        let strays = self.strays.leaning_on(0.0, 4.0);
        for fragment in &mut window.fragments[first..] {
            match fragment {
                Fragment::Request { request, calls, confidence } => {
                    let is_observed = !calls.is_empty() && !calls.iter().any(|call| is_inferred(&call.span));
                    self.bound_request(request, confidence, is_observed);
                    confidence.cap(DoubtCause::FewRequests, 1.0 - young_doubt);
                    lower(confidence, DoubtCause::TrackRecord, strays);
                    calls.iter_mut().for_each(|call| self.bound_link(call));
                }
                Fragment::Detached { call, .. } => self.bound_link(call),
                Fragment::Lone { .. } | Fragment::Unmatched { .. } => {}
            }
        }
        self.values.doubt([finished, open], &mut window.fragments[first..], watermark_ns);
        self.worst_case.bound(window, first, watermark_ns, kept);
        // These caps come last, since the worst case adds its doubt to what it finds, and counts the same lost calls.
        self.trades.doubt(&mut window.fragments[first..]);
        self.rare_pauses.doubt(finished, &mut window.fragments[first..]);
        let has_lost_none = (-self.lost.leaning_on(0.0, 4.0)).exp();
        for fragment in &mut window.fragments[first..] {
            if let Fragment::Request { confidence, .. } = fragment {
                confidence.cap(DoubtCause::LoneCalls, has_lost_none);
            }
        }
    }

    fn is_of_a_new_class(&self, call: &Span) -> bool {
        is_unexplained(call) && !self.classes.contains_key(&call.method)
    }

    /// Returns the share of the earlier counts that still holds.
    fn pass(&mut self, watermark_ns: i64) -> f32 {
        let passed_ns = watermark_ns.abs_diff(std::mem::replace(&mut self.watermark_ns, watermark_ns));
        if self.classes.len().max(self.methods.len()) > NAMES_MAX {
            (self.classes, self.methods) = Default::default();
        }
        let of_classes =
            self.classes.values_mut().flat_map(|class| [&mut class.doubt, &mut class.lost, &mut class.of_jobs]);
        let shares = of_classes.chain(self.methods.values_mut().map(|method| &mut method.doubt));
        let memory = MEMORY_COUNT.min(YOUNG_MEMORY_SHARE * self.requests);
        let kept = (-(passed_ns as f32) / MEMORY_NS).exp();
        shares.chain([&mut self.lost, &mut self.strays]).for_each(|it| it.fade_down_to(kept, memory));
        kept
    }

    /// A request has shown its calls once none of a new class that began before its end is without a taker.
    fn settle(&mut self, window: &Window) {
        if self.settling.is_empty() {
            return;
        }
        let now_ns = self.watermark_ns;
        let until_ns = window
            .loose_calls(now_ns)
            .filter(|call| self.is_of_a_new_class(call))
            .map(|call| call.start_ns)
            .fold(now_ns, i64::min);
        // A clock that was set back would not reach an end again.
        while let Some((_, method)) = self.settling.pop_front_if(|it| !(until_ns..=now_ns).contains(&it.0)) {
            self.methods.entry(method).or_default().settled += 1.0;
            self.settled += u64::from(method.is_some() || !self.has_called);
        }
    }

    fn note(&mut self, fragment: &Fragment, has_turned_over: bool) {
        let links = match fragment {
            Fragment::Request { request, calls, confidence } => {
                let key = self.has_called.then_some(request.method);
                let method = self.methods.entry(key).or_default();
                method.probed.add_fading(1.0, request.facts.start_lag_us.is_some().into(), MEMORY_PROBED);
                if method.settled < YOUNG_REQUESTS && has_turned_over {
                    self.settling.push_back((request.last_ns(), key));
                }
                method.doubt.add(1.0, 1.0 - confidence.get());
                self.lost.add(1.0, 0.0);
                self.strays.add(1.0, 0.0);
                self.requests += 1.0;
                &calls[..]
            }
            Fragment::Detached { call, .. } => {
                if is_guessed(&call.span) {
                    self.strays.add(0.0, (SPOILED_PER_DETACHED * (1.0 - call.confidence.get())).min(1.0));
                }
                std::slice::from_ref(call)
            }
            Fragment::Lone {
                call,
                why: why @ (Parentless::NotFound | Parentless::Unproven | Parentless::Background),
            } => {
                let (class, is_lost) = (self.classes.entry(call.method).or_default(), *why == Parentless::NotFound);
                let lost = f32::from(is_lost) * if self.rounds <= FIRST_ROUNDS { FIRST_LOSS_WEIGHT } else { 1.0 };
                class.lost.add(1.0, lost);
                class.of_jobs.add(1.0, (!is_lost).into());
                self.lost.add(0.0, lost);
                &[]
            }
            Fragment::Lone { .. } | Fragment::Unmatched { .. } => &[],
        };
        for call in links.iter().filter(|call| is_inferred(&call.span)) {
            let class = self.classes.entry(call.span.method).or_default();
            class.doubt.add(1.0, 1.0 - call.confidence.get());
            class.lost.add(1.0, 0.0);
            class.of_jobs.add(1.0, 0.0);
        }
    }

    fn bound_link(&self, call: &mut Call) {
        let Some(class) = self.classes.get(&call.span.method).filter(|_| is_inferred(&call.span)) else { return };
        let [doubt, lost, of_jobs] = [class.doubt, class.lost, class.of_jobs].map(|share| share.leaning_on(0.0, 1.0));
        let factor = if call.span.shares.is_some() { SHARED_VALUE_FACTOR } else { 1.0 };
        let unadmitted = (lost + ADOPTED_MAX * of_jobs * of_jobs - 2.0 * doubt).max(0.0);
        lower(
            &mut call.confidence,
            DoubtCause::TrackRecord,
            (factor * doubt).min(SHARED_DOUBT_MAX) + factor * unadmitted,
        );
    }

    fn bound_request(&mut self, request: &Span, confidence: &mut Rating, is_observed: bool) {
        let key = self.has_called.then_some(request.method);
        let Method { doubt, settled, probed } = *self.methods.entry(key).or_default();
        if !is_observed {
            lower(confidence, DoubtCause::TrackRecord, (doubt.leaning_on(0.0, 1.0) / 2.0).min(SHARED_DOUBT_MAX));
        }
        // As just after an agent's restart. Timing has had no practice, and no check, on such a process.
        let is_unlike_others =
            self.has_called && request.facts.start_lag_us.is_none() && probed.part > PROBED_SHARE_MIN * probed.all;
        let most = if self.rounds > FIRST_ROUNDS { settled } else { SETTLED_PER_ROUND * self.rounds as f32 };
        let settled = if is_unlike_others { 0.0 } else { settled.min(most) };
        if settled < YOUNG_REQUESTS {
            let settled = if is_unlike_others || self.settled < 2 { NONE_SETTLED } else { settled.max(1.0) };
            confidence.cap(DoubtCause::FewRequests, 1.0 - YOUNG_DOUBTS[usize::from(!self.has_called)] / settled);
        }
    }
}

fn lower(rating: &mut Rating, cause: DoubtCause, more_doubt: f32) {
    if more_doubt > 0.0 {
        rating.cap(cause, (rating.get() - more_doubt).max(1.0 - DOUBT_MAX));
    }
}
