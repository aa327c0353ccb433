//! What is sure must hold even if all of a process's unexplained calls are errors, and fall in one place.
//!
//! The other bounds spread such calls evenly. But they mostly stem from one method or one timer, and nothing tells which.
//! So each method bears them all, and each link those of its class. Nothing falls below [`DOUBT_MAX`] by this.

use reqpath_records::{Call, DoubtCause, Fragment, Kind, Name, Parentless, Rating, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::surplus::Method;
use super::{DOUBT_MAX, NAMES_MAX, SHARED_VALUE_FACTOR, is_guessed, is_inferred, is_unexplained, lower};
use crate::share::Share;
use crate::window::Window;

/// Counts fade, but cover so many calls or requests. A quiet process forgets its start once that is under this share of them.
const MEMORY_COUNT: f32 = 300.0;
const YOUNG_MEMORY_SHARE: f32 = 0.3;
/// Each share starts from none in this many.
const PRIOR_COUNT: f32 = 3.0;
/// For each call of a class that is left alone, so many more may have been adopted.
const ADOPTED_PER_STRAY: f32 = 2.0;
/// Even a class's best links have its mean doubt beyond this, and twice if probes miss the class.
const FREE_DOUBT: f32 = 0.015;
/// A call that is likelier a job's counts as this part of one that is lacking.
const UNPROVEN_WEIGHT: f32 = 0.5;
/// Requests are known to use a class if it has so many links for each.
const LINKS_PER_REQUEST_MIN: f32 = 0.1;
/// A class with this share of late calls has lone ones that are late too.
const LATE_SHARE_MIN: f32 = 0.02;
/// Once this share of a class is lost, the requests that lack its wrongly linked calls show no sign of it.
/// Nor do they if probes miss the class, and its doubt is then about half of its errors.
const LOSING_SHARE: f32 = 0.04;
const UNFELT_PER_UNOBSERVED: f32 = 2.0;
/// No response bounds a detached call, so this share of such links may be another request's.
const ADOPTED_PER_DETACHED: f32 = 0.03;
/// A crowd always has calls that nobody has taken yet, and an incident ten times as many. Those of a class beyond so many
/// times the number that usually find a request may be lost.
const USUAL_FACTOR: f32 = 15.0;
/// A class's first links prove nothing, since a cold engine adopts calls that it will soon leave alone.
const FIRST_LINKS: f32 = 30.0;
/// A rarer method counts as this share of the requests. Else one lost call would make it unsure for minutes.
const METHOD_SHARE_MIN: f32 = 0.3;
/// So many lacking calls tell of no pattern, and so much for each request is in its own doubt already.
const FREE_CALLS: f32 = 2.0;
const FREE_PER_REQUEST: f32 = 0.02;
/// Those may still be the first signs of calls that have yet to come. So no request is surer than their rate, of which the
/// calls that have left give this much at most: a quiet process remembers a timer's first ticks for minutes.
const FIRST_SIGNS_MAX: f32 = 0.08;
/// Like calls of one request go wrong together. So a link's doubt counts for half of them, up to this many.
const RUN_MAX: f32 = 8.0;
/// An alibi is doubted once its class has more strays and late calls than these first ones, and this many for each job's call.
const FIRST_STRAYS: f32 = 8.0;
const STRAYS_PER_JOB_MAX: f32 = 0.5;
/// So it is if many links of its class are in doubt, since a request's call may have taken the tick's place.
const ALIBI_DOUBT_MAX: f32 = 0.02;
const ALIBI_PRIOR_LINKS: f32 = 30.0;
/// For each call that is seen to be a surplus, another may fill a gap or push a request's own call out.
const LACKING_PER_SURPLUS: f32 = 1.5;
/// Its own link bears this part of the chance that it is another's, which leaves it unsure if its method seldom makes it.
/// It bears all of that if probes should have seen the call.
const DOUBT_PER_SURPLUS: f32 = 0.3;
const FAILED_MAX: usize = 4096;
/// Calls that were in hand when an engine failed never leave through here.
const LOOSE_MAX: usize = 1 << 17;

#[derive(Default)]
struct Class {
    /// Of its calls: those with neither parent nor alibi, those with an alibi, and those inferred to follow a response.
    strays: Share,
    of_jobs: Share,
    late: Share,
    /// The strays again, as far as a request may lack them.
    lost: Share,
    /// Of its inferred links.
    doubt: Share,
    is_observed: bool,
    /// Of its calls that lie in no request: those without an alibi.
    objections: Share,
    /// All that it has had.
    links: f32,
    inferred_links: f32,
    lone_calls: f32,
    /// Those that nobody has taken yet.
    loose: f32,
    /// Fading: how much of what those counted for has found a request since.
    found: f32,
    /// Its inferred calls in the request at hand.
    run: u32,
}

impl Class {
    fn note(&mut self, [is_stray, is_jobs, is_late]: [bool; 3], lost: f32) {
        self.lost.add(1.0, lost);
        if is_stray || is_jobs || is_late {
            self.objections.add_fading(1.0, f32::from(!is_jobs), MEMORY_COUNT);
        }
        self.strays.add(1.0, is_stray.into());
        self.of_jobs.add(1.0, is_jobs.into());
        self.late.add(1.0, is_late.into());
    }

    fn note_link(&mut self, call: &Call, is_late: bool) {
        self.note([false, false, is_late && is_inferred(&call.span)], 0.0);
        self.links += 1.0;
        self.is_observed |= !is_inferred(&call.span);
        if is_inferred(&call.span) {
            self.inferred_links += 1.0;
            self.doubt.add(1.0, 1.0 - call.confidence.get());
        }
    }

    /// What an inferred link may have beyond its own.
    fn more_doubt(&self, call: &Call, is_probed: bool) -> f32 {
        let doubt = self.doubt.leaning_on(0.0, PRIOR_COUNT);
        let is_missed = is_probed && call.span.facts.start_lag_us.is_some();
        let of_class = ADOPTED_PER_STRAY * self.strays.leaning_on(0.0, PRIOR_COUNT)
            + (doubt - FREE_DOUBT).max(0.0)
            + if is_probed && !self.is_observed { doubt } else { 0.0 }
            + if is_missed && self.inferred_links < FIRST_LINKS { DOUBT_MAX } else { 0.0 };
        match call.span.shares {
            Some(_) => SHARED_VALUE_FACTOR * of_class,
            None => of_class + (1.0 - call.confidence.get()) * ((self.run as f32).min(RUN_MAX) / 2.0 - 1.0).max(0.0),
        }
    }

    /// That some other request lacks an inferred link's call, and has no doubt for it.
    fn adopted(&self, escapes_probes: bool) -> f32 {
        let [doubt, lost] = [self.doubt, self.lost].map(|it| it.leaning_on(0.0, PRIOR_COUNT));
        let unfelt =
            if escapes_probes && !self.is_observed { UNFELT_PER_UNOBSERVED } else { (lost / LOSING_SHARE).min(1.0) };
        unfelt * doubt
    }

    /// How far requests are known to make such calls. A job's few adopted ones do not show that.
    fn of_requests(&self, requests: f32) -> f32 {
        (self.links / (LINKS_PER_REQUEST_MIN * requests + PRIOR_COUNT)).min(1.0)
    }

    fn is_often_late(&self) -> bool {
        self.late.leaning_on(0.0, PRIOR_COUNT) >= LATE_SHARE_MIN
    }

    fn trusts_alibis(&self) -> bool {
        self.doubt.leaning_on(0.0, ALIBI_PRIOR_LINKS) <= ALIBI_DOUBT_MAX
            && self.objections.part <= FIRST_STRAYS + STRAYS_PER_JOB_MAX * (self.objections.all - self.objections.part)
    }

    /// That a call which nobody has taken yet is a request's. `lone` weighs unproven ones, but only once they have left.
    fn stray_chance(&self) -> f32 {
        let unweighed = self.loose / (self.loose + self.lone_calls);
        (self.lost.part.max(unweighed * self.strays.part) + 1.0) / (self.strays.part + self.of_jobs.part + 1.0)
    }
}

#[derive(Default)]
pub struct WorstCase {
    classes: FxHashMap<Name, Class>,
    /// The requests, and the calls that some of them may lack.
    lacking: Share,
    /// The calls that others may have taken from them.
    surplus: f32,
    /// Each one's part of those requests.
    methods: FxHashMap<Name, Method>,
    is_probed: bool,
    /// The latest requests that failed. A call that outlives one is cut off, and shows no habit of late calls.
    failed: FxHashSet<SpanId>,
    /// The calls that have been without a taker and have yet to leave, each with what it has counted for in all those rounds.
    loose: FxHashMap<SpanId, f32>,
    /// Fading.
    rounds: f32,
    /// All that there have been.
    requests: f32,
}

impl WorstCase {
    /// For the fragments from `first` on. `kept` is the share of the earlier counts that still holds.
    pub fn bound(&mut self, window: &mut Window, first: usize, now_ns: i64, kept: f32) {
        self.fade(kept);
        let heads = window.fragments[first..].iter().map(Fragment::head);
        self.failed.extend(heads.filter(|it| it.kind == Kind::Server && it.failed()).map(|it| it.id));
        window.fragments[first..].iter().for_each(|fragment| self.note(fragment));
        let undecided = self.undecided(window, first, now_ns, kept);
        for fragment in &mut window.fragments[first..] {
            match fragment {
                Fragment::Request { request, calls, confidence } => {
                    self.bound_links(calls, *confidence);
                    let (method, least) = (&self.methods[&request.method], METHOD_SHARE_MIN * self.lacking.all);
                    let each = |calls: f32, requests: f32| calls.max(0.0) / (requests.max(least) + PRIOR_COUNT);
                    let lacking = self.lacking.part + undecided;
                    let lacks = each(lacking - FREE_CALLS, method.requests)
                        + LACKING_PER_SURPLUS * each(self.surplus - FREE_CALLS, method.alike(calls));
                    lower(confidence, DoubtCause::LoneCalls, lacks - FREE_PER_REQUEST);
                    let rate = each(self.lacking.part, method.requests).min(FIRST_SIGNS_MAX)
                        + each(undecided, method.requests);
                    confidence.cap(DoubtCause::LoneCalls, 1.0 - rate.min(DOUBT_MAX));
                    let is_missed = self.is_probed && request.facts.start_lag_us.is_some();
                    for (place, chance) in Vec::from_iter(method.surplus(calls)) {
                        let doubt = if is_missed { chance } else { DOUBT_PER_SURPLUS * chance };
                        lower(&mut calls[place].confidence, DoubtCause::TrackRecord, doubt);
                    }
                }
                Fragment::Detached { call, cause, .. } => {
                    self.bound_links(std::slice::from_mut(call), Rating::CERTAIN);
                    if is_guessed(&call.span) && !self.failed.contains(cause) {
                        lower(&mut call.confidence, DoubtCause::LateCalls, ADOPTED_PER_DETACHED);
                    }
                }
                Fragment::Lone { call, why: why @ Parentless::Background } if is_unexplained(call) => {
                    if call.facts.observed_as.is_none() && !self.classes[&call.method].trusts_alibis() {
                        *why = Parentless::Unproven;
                    }
                }
                Fragment::Lone { .. } | Fragment::Unmatched { .. } => {}
            }
        }
    }

    /// Of the calls that nobody has taken yet, those that may be lost.
    fn undecided(&mut self, window: &Window, first: usize, now_ns: i64, kept: f32) -> f32 {
        self.rounds = kept * self.rounds + 1.0;
        self.classes.values_mut().for_each(|class| (class.loose, class.found) = (0.0, kept * class.found));
        for fragment in if self.loose.is_empty() { &[] } else { &window.fragments[first..] } {
            for span in fragment.spans() {
                if let Some(counted) = self.loose.remove(&span.id)
                    && !matches!(fragment, Fragment::Lone { .. })
                    && let Some(class) = self.classes.get_mut(&span.method).filter(|it| it.links >= FIRST_LINKS)
                {
                    class.found += counted;
                }
            }
        }
        let calls = Vec::from_iter(window.loose_calls(now_ns).filter(|call| is_unexplained(call)));
        calls.iter().for_each(|call| self.classes.entry(call.method).or_default().loose += 1.0);
        calls
            .iter()
            .for_each(|call| *self.loose.entry(call.id).or_default() += self.classes[&call.method].stray_chance());
        let unusual = |class: &Class| class.loose * class.stray_chance() - USUAL_FACTOR * class.found / self.rounds;
        self.classes.values().filter(|class| class.loose > 0.0).map(|class| unusual(class).max(0.0)).sum()
    }

    fn fade(&mut self, kept: f32) {
        if self.classes.len().max(self.methods.len()) > NAMES_MAX {
            *self = WorstCase::default();
        }
        if self.failed.len() > FAILED_MAX {
            self.failed.clear();
        }
        if self.loose.len() > LOOSE_MAX {
            self.loose.clear();
        }
        let shares = self
            .classes
            .values_mut()
            .flat_map(|it| [&mut it.strays, &mut it.of_jobs, &mut it.late, &mut it.lost, &mut it.doubt]);
        let memory = MEMORY_COUNT.min(YOUNG_MEMORY_SHARE * self.requests);
        shares.for_each(|share| share.fade_down_to(kept, memory));
        let kept = kept.max(memory / self.lacking.all).min(1.0);
        self.lacking.fade(kept);
        self.surplus *= kept;
        self.methods.values_mut().for_each(|method| method.fade(kept));
    }

    fn note(&mut self, fragment: &Fragment) {
        match fragment {
            Fragment::Request { request, calls, .. } => {
                self.lacking.add(1.0, 0.0);
                self.requests += 1.0;
                let method = self.methods.entry(request.method).or_default();
                method.note(calls);
                self.surplus += method.surplus(calls).map(|it| it.1).fold(0.0, f32::max);
                for call in calls {
                    let class = self.classes.entry(call.span.method).or_default();
                    class.note_link(call, false);
                    self.is_probed |= class.is_observed;
                    if is_inferred(&call.span) {
                        self.lacking.add(0.0, class.adopted(self.is_probed && call.span.shares.is_none()));
                    }
                }
            }
            Fragment::Detached { call, cause, .. } => {
                let is_late = !self.failed.contains(cause);
                self.classes.entry(call.span.method).or_default().note_link(call, is_late);
                if is_late && is_guessed(&call.span) {
                    self.lacking.add(0.0, ADOPTED_PER_DETACHED);
                }
            }
            Fragment::Lone { call, why } if !call.is_blind_mark() => {
                let class = self.classes.entry(call.method).or_default();
                class.lone_calls += 1.0;
                let of_requests = class.of_requests(self.requests);
                let lost = match why {
                    Parentless::NotFound => 1.0,
                    Parentless::Unproven if class.is_often_late() => 1.0,
                    Parentless::Unproven => UNPROVEN_WEIGHT * of_requests,
                    _ => 0.0,
                };
                let is_stray = matches!(why, Parentless::NotFound | Parentless::Unproven);
                class.note([is_stray, *why == Parentless::Background, false], lost);
                // `lone` weighs the unproven calls of a class that no request has made, as it knows of idle periods and first ticks.
                self.lacking.add(0.0, if *why == Parentless::NotFound { lost } else { lost * of_requests });
            }
            Fragment::Lone { .. } | Fragment::Unmatched { .. } => {}
        }
    }

    fn bound_links(&mut self, calls: &mut [Call], request: Rating) {
        let is_probed = self.is_probed;
        self.each_inferred(calls, |class, _| class.run += 1);
        self.each_inferred(calls, |class, call| {
            // Nothing tells which of its like calls an unsure request has too many.
            let is_surplus = class.run > 1 && request.get() < crate::rating::stake::SURE_MIN;
            let doubt = if is_surplus { DOUBT_MAX } else { class.more_doubt(call, is_probed) };
            lower(&mut call.confidence, DoubtCause::TrackRecord, doubt);
        });
        self.each_inferred(calls, |class, _| class.run = 0);
    }

    fn each_inferred(&mut self, calls: &mut [Call], mut visit: impl FnMut(&mut Class, &mut Call)) {
        for call in calls.iter_mut().filter(|call| is_inferred(&call.span)) {
            visit(self.classes.entry(call.span.method).or_default(), call);
        }
    }
}
