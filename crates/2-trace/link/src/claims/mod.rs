//! The claims of decided requests on calls that are still undecided, whichever engine links them.
//!
//! An open request can believe in any call, and let it go once it shows how it ends. By then the request that made the call may
//! have been decided without it. So a sure request stays while a call that could well be its own is undecided. Each request leaves
//! with its share of such calls as doubt: of what became of them if it could wait, and else of what usually does.

mod pauses;
mod record;

use reqpath_records::{DoubtCause, Fragment, Name, Parentless, SECOND_NS, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::horizon::Horizon;
use crate::track_record::DOUBT_MAX;
use crate::unwanted::{CLAIMED_MAX, UNSUSPECTED_FACTOR};
use crate::window::Window;
use pauses::{LooseCalls, Rivals};
use record::Record;

/// How long after its end a request may stay.
const HELD_NS_MAX: u64 = SECOND_NS as u64;
/// Only a request that users would take for sure is worth delaying.
const SURE_MIN: f32 = 0.9;
/// It stays for a wanted call of which it has this share.
const HELD_SHARE_MIN: f32 = 0.1;
/// The odds that a request has the wrong one of two like calls. It is a guess.
const TWIN_ODDS: f32 = 0.3;
/// Like calls are twins if they are sent within so many usual gaps.
const TWIN_GAPS: i64 = 4;
/// A request may be this old before it first bids.
const UNBID_NS_MAX: u64 = SECOND_NS as u64 / 2;
/// With fewer requests undecided, a stray call lies in so few that each is doubted by itself.
const CROWD_MIN: usize = 32;
/// In a crowd, so many requests fit a stray call well by chance for each that made one.
const CHANCE_FITS: f32 = 7.0;
/// In a crowd: the chance that a request has traded a call, for each unwanted one that could stand in for one of its own.
const TRADES_PER_SUBSTITUTE: f32 = 0.006;
/// A call is forgotten this long after the last claim on it.
const CLAIMED_NS_MAX: u64 = 30 * SECOND_NS as u64;

fn is_crowd(window: &Window) -> bool {
    window.undecided_requests().nth(CROWD_MIN).is_some()
}

/// A call, and the weights of its possible causes.
struct Claimed {
    sent_ns: i64,
    claimed_ns: i64,
    /// Of all the decided requests that claim it.
    claims: f32,
    /// Of the likeliest request that is undecided.
    rival: f32,
    no_request: f32,
    wanted: f32,
    /// Once it is decided: the probability that it has not gone where it belongs.
    misplaced: Option<f32>,
}

impl Claimed {
    fn has_had_bids(&self, now_ns: i64) -> bool {
        now_ns.abs_diff(self.sent_ns) >= UNBID_NS_MAX
    }

    fn share(&self, weight: f32) -> f32 {
        let [if_lost, beside_rival] = [0.0, self.rival].map(|rival| weight / (self.claims + rival + self.no_request));
        let share = beside_rival + (if_lost - beside_rival) * (1.0 - self.wanted / CLAIMED_MAX).max(0.0);
        self.misplaced.map_or(share, |chance| share.min(chance * if_lost))
    }
}

struct Claim {
    call: SpanId,
    method: Name,
    weight: f32,
    /// The call would take the place of one of its own.
    is_twin: bool,
}

impl Claim {
    /// Whether its request should stay. A call that none has wanted for long will hardly find another.
    fn holds(&self, call: &Claimed, now_ns: i64) -> bool {
        match call.wanted {
            CLAIMED_MAX.. => call.share(self.weight) >= HELD_SHARE_MIN,
            _ => !call.has_had_bids(now_ns),
        }
    }

    /// The probability that the call is its request's.
    fn risk(&self, call: &Claimed, record: &Record, now_ns: i64) -> f32 {
        let is_wanted = call.wanted >= CLAIMED_MAX;
        match call.misplaced {
            // The ratings allow for calls that two requests have traded.
            _ if self.is_twin && is_wanted => 0.0,
            None if is_wanted || !call.has_had_bids(now_ns) => call.share(self.weight) * record.upheld(self.method),
            None => call.share(self.weight) * record.chance_of_loss(self.method),
            Some(_) => call.share(self.weight),
        }
    }
}

struct Claimant {
    fragment: Fragment,
    /// On the calls that are still undecided.
    claims: Vec<Claim>,
    /// The probability that none of the others was its own.
    whole: f32,
}

#[derive(Default)]
pub struct Claims {
    /// In high ambiguity or behind a queue, calls are not settled in time. A new owner would also have to link held
    /// requests again.
    pub is_waiting_futile: bool,
    calls: FxHashMap<SpanId, Claimed>,
    held: Vec<Claimant>,
    record: Record,
    /// The spans that began before this have been announced, here or by the window.
    announced_ns: Option<i64>,
}

impl Claims {
    /// Takes the requests that are to stay out of the fragments from `first` on, and adds those that have stayed long enough.
    /// The process usually takes `gap_ns` to react.
    pub fn follow(&mut self, window: &mut Window, first: usize, horizon: Horizon, gap_ns: i64) {
        self.record.follow(&window.fragments[first..], horizon.watermark_ns);
        let earlier = self.held.len();
        self.stake(window, first, horizon.watermark_ns, TWIN_GAPS * gap_ns);
        for slot in window.unobserved_calls().take_while(|_| !self.held.is_empty()) {
            if let Some(call) = self.calls.get_mut(&window.id(slot)) {
                call.wanted = window.wanted(slot);
            }
        }
        self.settle(&window.fragments[first..], earlier, horizon.watermark_ns);
        self.release(window, horizon);
        let is_recent = |call: &Claimed| call.claimed_ns.abs_diff(horizon.watermark_ns) < CLAIMED_NS_MAX;
        self.calls.retain(|_, call| call.misplaced.is_none() && is_recent(call) && !horizon.is_final);
        self.announced_ns.take_if(|_| horizon.is_final);
    }

    /// Takes each new request that has a claim.
    fn stake(&mut self, window: &mut Window, first: usize, now_ns: i64, reach_ns: i64) {
        if window.fragments.len() == first {
            return;
        }
        let (loose, mut rivals) = (LooseCalls::of(window, first), None);
        if loose.is_empty() {
            return;
        }
        let (shortfalls, is_crowd) = (self.record.shortfalls(), is_crowd(window));
        let mut fragments = std::mem::take(&mut window.fragments);
        let mut staked = Vec::with_capacity(fragments.len() - first);
        for fragment in &mut fragments[first..] {
            let mut claims = Vec::new();
            if let Fragment::Request { request, calls, confidence } = fragment {
                for &(method, risk) in shortfalls.get(&request.method).into_iter().flatten() {
                    let is_short = !request.failed() && calls.iter().all(|call| call.span.method != method);
                    if is_short && loose.has_one_in(request, method) {
                        confidence.cap(DoubtCause::LoneCalls, 1.0 - risk);
                    }
                }
                let substitutes = if is_crowd { loose.substitutes_in(request, calls, reach_ns) } else { 0 };
                confidence.cap(DoubtCause::LoneCalls, 1.0 - TRADES_PER_SUBSTITUTE * substitutes as f32);
                let paused = loose.in_pauses_of(request, calls).map(|(call, fit)| (call, (fit, false)));
                let others = loose.strays_in(request).chain(loose.twins_of(calls, reach_ns));
                for (call, (fit, is_twin)) in
                    paused.chain(others.filter_map(|it| Some((it, it.fit_among(request, calls)?))))
                {
                    let odds = if is_twin {
                        TWIN_ODDS
                    } else {
                        self.record.odds_of_another(request.method, calls, call.method)
                    };
                    let weight = fit * odds;
                    let claimed = self.calls.entry(call.id).or_insert_with(|| Claimed {
                        sent_ns: call.start_ns,
                        claimed_ns: i64::MIN,
                        claims: 0.0,
                        rival: 0.0,
                        no_request: pauses::fit_at_random(self.record.jobs_per_second(call.method)),
                        wanted: call.wanted,
                        misplaced: None,
                    });
                    // An earlier round's rival may be this very request.
                    if claimed.claimed_ns != now_ns {
                        claimed.rival = rivals.get_or_insert_with(|| Rivals::of(window)).fit(call);
                    }
                    (claimed.claims, claimed.claimed_ns) = (claimed.claims + weight, now_ns);
                    claims.push(Claim { call: call.id, method: call.method, weight, is_twin });
                }
            }
            staked.push(claims);
        }
        let mut has_claims = staked.iter().map(|claims| !claims.is_empty());
        let claimants = fragments.extract_if(first.., |_| has_claims.next() == Some(true));
        let earlier = self.held.len();
        self.held.extend(claimants.map(|fragment| Claimant { fragment, claims: Vec::new(), whole: 1.0 }));
        for (claimant, claims) in self.held[earlier..].iter_mut().zip(staked.into_iter().filter(|it| !it.is_empty())) {
            claimant.claims = claims;
        }
        window.fragments = fragments;
    }

    /// Notes the fates of the calls in this round's fragments, of which those held begin at `first_held`.
    fn settle(&mut self, fragments: &[Fragment], first_held: usize, now_ns: i64) {
        if self.calls.is_empty() {
            return;
        }
        let mut note = |call: &Span, misplaced: f32, has_rival: bool| {
            let Some(claimed) = self.calls.get_mut(&call.id) else { return };
            let expected = claimed.share(claimed.claims);
            (claimed.misplaced, claimed.wanted) = (Some(misplaced), has_rival.into());
            self.record.note_outcome(call.method, expected, claimed.share(claimed.claims));
        };
        for fragment in fragments.iter().chain(self.held[first_held..].iter().map(|it| &it.fragment)) {
            match fragment {
                // Most of a link's doubt is for rivals that have bid, and are rated by that.
                Fragment::Request { calls, .. } => calls
                    .iter()
                    .for_each(|call| note(&call.span, UNSUSPECTED_FACTOR * (1.0 - call.confidence.get()), true)),
                Fragment::Detached { call, .. } => note(&call.span, 1.0 - call.confidence.get(), true),
                Fragment::Lone { call, why: Parentless::Background } => note(call, 0.0, false),
                // A job is among its causes already, and a claim may well outweigh that.
                Fragment::Lone { call, why } => note(call, 1.0, *why == Parentless::NotRecorded),
                Fragment::Unmatched { span } => note(span, 1.0, false),
            }
        }
        for Claimant { claims, whole, .. } in &mut self.held {
            claims.retain(|claim| {
                let Some(call) = self.calls.get(&claim.call) else { return false };
                if call.misplaced.is_some() {
                    *whole *= 1.0 - claim.risk(call, &self.record, now_ns);
                }
                call.misplaced.is_none()
            });
        }
    }

    fn release(&mut self, window: &mut Window, horizon: Horizon) {
        let now_ns = horizon.watermark_ns;
        let risk =
            |claim: &Claim| self.calls.get(&claim.call).map_or(0.0, |call| claim.risk(call, &self.record, now_ns));
        let chance_fits = if !self.held.is_empty() && is_crowd(window) { CHANCE_FITS } else { 0.0 };
        let stays = |it: &Claimant| {
            let Fragment::Request { request, confidence, .. } = &it.fragment else { return false };
            // A failed request goes in the same step as the calls that outlive it.
            !(horizon.is_final || self.is_waiting_futile || request.failed())
                && confidence.get().min(it.whole) >= SURE_MIN
                && horizon.watermark_ns.abs_diff(request.last_ns()) < HELD_NS_MAX
                && it
                    .claims
                    .iter()
                    .any(|claim| self.calls.get(&claim.call).is_some_and(|call| claim.holds(call, now_ns)))
        };
        for Claimant { mut fragment, claims, whole } in self.held.extract_if(.., |it| !stays(it)) {
            if let Fragment::Request { confidence, .. } = &mut fragment {
                // Most undecided calls still find another request, so they only keep this one from being sure.
                let lacks_none = claims.iter().map(|claim| 1.0 - risk(claim)).product::<f32>();
                let doubt = 1.0 - whole * lacks_none.max(1.0 - DOUBT_MAX);
                confidence.cap(DoubtCause::LoneCalls, 1.0 - doubt / (1.0 + chance_fits * doubt));
            }
            window.fragments.push(fragment);
        }
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    fn spans(&self) -> impl Iterator<Item = &Span> {
        self.held.iter().flat_map(|it| it.fragment.spans())
    }

    pub fn announced(&self) -> impl Iterator<Item = &Span> {
        self.spans().filter(|span| Some(span.start_ns) < self.announced_ns)
    }

    /// As [`Window::announce`], and to be called with it.
    pub fn announce(&mut self, before_ns: i64, unfinished: &mut Vec<Span>) -> i64 {
        let announced_ns = self.announced_ns;
        self.announced_ns = announced_ns.max(Some(before_ns));
        let waiting = || self.spans().filter(|span| Some(span.start_ns) >= announced_ns);
        unfinished.extend(waiting().filter(|span| span.start_ns < before_ns));
        waiting().map(|span| span.start_ns).filter(|&ns| ns >= before_ns).min().unwrap_or(i64::MAX)
    }
}

#[cfg(test)]
mod tests;
