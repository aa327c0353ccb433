//! The claims of decided requests on calls that are still undecided, whichever engine links them.
//!
//! An open request can believe in any call, and let it go once it shows how it ends. By then the request that made the call may
//! have been decided without it. So a sure request stays while a call that could well be its own is undecided. Each request leaves
//! with its share of such calls as doubt: of what became of them if it could wait, and else of what usually does.

mod pauses;
mod record;

use reqpath_records::{Fragment, Name, Parentless, SECOND_NS, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::horizon::Horizon;
use crate::unwanted::CROWD_SPANS_MIN;
use crate::window::Window;
use pauses::{LooseCalls, Rivals};
use record::Record;

/// How long after its end a request may stay.
const HELD_NS_MAX: u64 = SECOND_NS as u64;
/// Only a request that users would take for sure is worth delaying.
const SURE_MIN: f32 = 0.9;
/// It stays for a call of which it has this share.
const HELD_SHARE_MIN: f32 = 0.1;
/// A call is forgotten this long after the last claim on it.
const CLAIMED_NS_MAX: u64 = 30 * SECOND_NS as u64;

/// A call, and the weights of its possible causes.
struct Claimed {
    claimed_ns: i64,
    /// Of all the decided requests that claim it.
    claims: f32,
    /// Of the likeliest request that is undecided.
    rival: f32,
    no_request: f32,
    /// Once it is decided: the probability that it has not gone where it belongs.
    misplaced: Option<f32>,
}

impl Claimed {
    fn share(&self, weight: f32) -> f32 {
        let share = weight / (self.claims + self.rival + self.no_request);
        self.misplaced.map_or(share, |chance| share.min(chance * weight / (self.claims + self.no_request)))
    }
}

struct Claim {
    call: SpanId,
    method: Name,
    weight: f32,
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
    calls: FxHashMap<SpanId, Claimed>,
    held: Vec<Claimant>,
    record: Record,
    /// The spans that began before this have been announced, here or by the window.
    announced_ns: Option<i64>,
}

impl Claims {
    /// Takes the requests that are to stay out of the fragments from `first` on, and adds those that have stayed long enough.
    pub fn follow(&mut self, window: &mut Window, first: usize, horizon: Horizon) {
        self.record.follow(&window.fragments[first..], horizon.watermark_ns);
        let earlier = self.held.len();
        self.stake(window, first, horizon.watermark_ns);
        self.settle(&window.fragments[first..], earlier);
        self.release(window, horizon);
        let is_recent = |call: &Claimed| call.claimed_ns.abs_diff(horizon.watermark_ns) < CLAIMED_NS_MAX;
        self.calls.retain(|_, call| call.misplaced.is_none() && is_recent(call) && !horizon.is_final);
        self.announced_ns.take_if(|_| horizon.is_final);
    }

    /// Takes each new request that has a claim.
    fn stake(&mut self, window: &mut Window, first: usize, now_ns: i64) {
        if window.fragments.len() == first {
            return;
        }
        let (loose, mut rivals) = (LooseCalls::of(window, first, &self.record), None);
        if loose.is_empty() {
            return;
        }
        for fragment in window.fragments.split_off(first) {
            let mut claims = Vec::new();
            if let Fragment::Request { request, calls, .. } = &fragment {
                for (call, fit) in loose.in_pauses_of(request, calls).chain(loose.beside_calls_of(request, calls)) {
                    let weight = fit * self.record.odds_of_another(request.method, calls, call.method);
                    let claimed = self.calls.entry(call.id).or_insert_with(|| Claimed {
                        claimed_ns: i64::MIN,
                        claims: 0.0,
                        rival: 0.0,
                        no_request: pauses::fit_at_random(self.record.jobs_per_second(call.method)),
                        misplaced: None,
                    });
                    // An earlier round's rival may be this very request.
                    if claimed.claimed_ns != now_ns {
                        claimed.rival = rivals.get_or_insert_with(|| Rivals::of(window)).fit(call);
                    }
                    (claimed.claims, claimed.claimed_ns) = (claimed.claims + weight, now_ns);
                    claims.push(Claim { call: call.id, method: call.method, weight });
                }
            }
            if claims.is_empty() {
                window.fragments.push(fragment);
            } else {
                self.held.push(Claimant { fragment, claims, whole: 1.0 });
            }
        }
    }

    /// Notes the fates of the calls in this round's fragments, of which those held begin at `first_held`.
    fn settle(&mut self, fragments: &[Fragment], first_held: usize) {
        if self.calls.is_empty() {
            return;
        }
        let mut note = |call: &Span, misplaced: f32, has_rival: bool| {
            let Some(claimed) = self.calls.get_mut(&call.id) else { return };
            let expected = claimed.share(claimed.claims);
            claimed.misplaced = Some(misplaced);
            claimed.rival *= f32::from(has_rival);
            self.record.note_outcome(call.method, expected, claimed.share(claimed.claims));
        };
        for fragment in fragments.iter().chain(self.held[first_held..].iter().map(|it| &it.fragment)) {
            match fragment {
                Fragment::Request { calls, .. } => {
                    calls.iter().for_each(|call| note(&call.span, 1.0 - call.inference.confidence, true))
                }
                Fragment::Detached { call, .. } => note(&call.span, 1.0 - call.inference.confidence, true),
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
                    *whole *= 1.0 - call.share(claim.weight);
                }
                call.misplaced.is_none()
            });
        }
    }

    fn release(&mut self, window: &mut Window, horizon: Horizon) {
        // In a crowd, a call is seldom decided in time.
        let may_hold = !horizon.is_final && window.len() <= CROWD_SPANS_MIN;
        let share = |claim: &Claim| self.calls.get(&claim.call).map_or(0.0, |call| call.share(claim.weight));
        let stays = |it: &Claimant| {
            let Fragment::Request { request, confidence, .. } = &it.fragment else { return false };
            // A failed request goes in the same step as the calls that outlive it.
            may_hold
                && !request.failed()
                && confidence.min(it.whole) >= SURE_MIN
                && horizon.watermark_ns.abs_diff(request.last_ns()) < HELD_NS_MAX
                && it.claims.iter().any(|claim| share(claim) >= HELD_SHARE_MIN)
        };
        for Claimant { mut fragment, claims, whole } in self.held.extract_if(.., |it| !stays(it)) {
            if let Fragment::Request { confidence, .. } = &mut fragment {
                let is_anothers = |claim: &Claim| 1.0 - share(claim) * self.record.upheld(claim.method);
                *confidence = confidence.min(whole * claims.iter().map(is_anothers).product::<f32>());
            }
            window.fragments.push(fragment);
        }
    }

    fn spans(&self) -> impl Iterator<Item = &Span> {
        self.held.iter().flat_map(|it| it.fragment.spans())
    }

    pub fn announced(&self) -> impl Iterator<Item = Span> {
        self.spans().filter(|span| Some(span.start_ns) < self.announced_ns).copied()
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
