//! Turns beliefs into links: at once where they are sure, and otherwise once rivals have shown how they end.

use reqpath_records::{Inference, MILLISECOND_NS, Parentless, RunnerUp, SECOND_NS};

use super::ladder::{SURPRISE_MAX, Track};
use super::lattice::Lattice;
use super::market::Market;
use super::ring::NONE;
use super::timeline::{CallId, Timeline};
use super::timers::Lookout;
use crate::health::Health;
use crate::horizon::Horizon;
use crate::horizon::TRAILING_NS;
use crate::model::{Class, Model};
use crate::unwanted::{CLAIMED_MAX, Unwanted};
use crate::window::{Phase, Window};

/// A request that expects fewer wrong links than this leaves at once.
const SURE_DOUBT_MAX: f32 = 0.03;
/// With more than the first, it waits in full. In between it waits this long.
const SLIGHT_DOUBT_MAX: f32 = 0.15;
const SHORT_HOLD_NS: i64 = 150 * MILLISECOND_NS;
const RUNNER_UP_MIN: f32 = 0.02;
/// An unwanted call of a class that is mostly background work is let go at this age.
const BACKGROUND_NS: i64 = SECOND_NS / 2;
const UNWANTED_PRICE_MAX: f32 = 0.1;
/// Of the links of a request that only a surprise explains.
const SURPRISED_CONFIDENCE_MAX: f32 = 0.7;

/// The places of the two requests that believe most in a call, with their confidences.
pub type Leaders = [(u32, f32); 2];

pub struct Decider<'a> {
    pub timeline: &'a mut Timeline,
    pub market: &'a Market,
    pub model: &'a mut Model,
    pub window: &'a mut Window,
    pub health: &'a mut Health,
    pub lookout: &'a mut Lookout,
    /// Beside the timeline's calls.
    pub leaders: &'a [Leaders],
    /// The share of calls that searches have lately overlooked.
    pub lost_share: f32,
    pub decided: usize,
    pub lost: usize,
}

pub fn rank_claims(timeline: &Timeline, tracks: &[Track], market: &Market, leaders: &mut Vec<Leaders>) {
    leaders.clear();
    leaders.resize(timeline.calls.len(), [(NONE, 0.0); 2]);
    for (track, place) in tracks.iter().zip(0..) {
        for claim in track.lattice.call_claims() {
            let leaders = &mut leaders[timeline.calls.place(claim.call)];
            let confidence = claim.belief.min(market.share_of(&timeline.calls[claim.call], claim.bid)).min(1.0);
            if confidence > leaders[0].1 {
                *leaders = [(place, confidence), leaders[0]];
            } else if confidence > leaders[1].1 {
                leaders[1] = (place, confidence);
            }
        }
    }
}

impl Decider<'_> {
    pub fn is_leaving(&self, place: usize, lattice: &Lattice, unwanted: &Unwanted<Class>, horizon: Horizon) -> bool {
        let request = &self.timeline.requests[place];
        if request.is_open() {
            return horizon.is_final
                || self.window.phase(request.slot) != Phase::Open && horizon.is_due(request.start_ns);
        }
        let waited_ns = horizon.watermark_ns - request.end_ns;
        let doubt_max = if waited_ns > SHORT_HOLD_NS { SLIGHT_DOUBT_MAX } else { SURE_DOUBT_MAX };
        let is_sure = || lattice.doubt + lattice.contest(self.timeline, self.market) < doubt_max;
        let idle_ns = || lattice.arcs.iter().map(|arc| arc.belief * arc.taken.gap_ns).fold(0.0, f32::max);
        let span = self.window.span(request.slot);
        let counts = |class| {
            let own = lattice.call_claims().iter().filter(|claim| self.timeline.calls[claim.call].class == class);
            [self.model.calls_per_request(span.method, class), own.map(|claim| claim.belief).sum()]
        };
        let is_detained = || unwanted.detains(span, self.window, idle_ns, counts);
        horizon.is_due(request.end_ns)
            || waited_ns > TRAILING_NS && lattice.surprise < SURPRISE_MAX && is_sure() && !is_detained()
    }

    /// Gives a request each call that it believes in more than any other does, and sends it off.
    pub fn release(&mut self, place: usize, lattice: &Lattice) {
        let (Timeline { calls, requests, .. }, window) = (&mut *self.timeline, &mut *self.window);
        let is_surprised = lattice.surprise > 2.0 * SURPRISE_MAX;
        let confidence_max = if is_surprised { SURPRISED_CONFIDENCE_MAX } else { 1.0 };
        let (request, mut least, mut links) = (requests[place].slot, confidence_max, 0.0);
        for claim in lattice.call_claims() {
            let [(leader, confidence), (rival, rival_confidence)] = self.leaders[calls.place(claim.call)];
            let call = &mut calls[claim.call];
            // Soft bids overstate the belief in no parent, which is rare unless the class is odd or the call is out.
            let lone_weight = (0.1 + 5.0 * self.market.lane(call.class).lone_share).min(1.0);
            let lone_weight = if call.input == NONE { 1.0 } else { lone_weight };
            if call.is_decided || leader != place as u32 || claim.belief <= lone_weight * self.market.unclaimed(call) {
                least = least.min(1.0 - claim.belief);
                continue;
            }
            let confidence = confidence.min(confidence_max);
            let runners_up: Box<[RunnerUp]> = match rival_confidence.min(1.0 - confidence) {
                ..RUNNER_UP_MIN => Box::default(),
                confidence => {
                    Box::new([RunnerUp { parent: window.span(requests[rival as usize].slot).id, confidence }])
                }
            };
            window.link(call.slot, request, Inference { confidence, runners_up });
            window.forget(call.slot);
            self.model.callee_mut(call.class).observe(false);
            self.health.note_link(confidence);
            call.decide();
            (least, links, self.decided) = (least.min(confidence), links + 1.0, self.decided + 1);
        }
        // Errors come in runs, so a request is about as sure as its least sure link, or as its doubts in pairs.
        let of_doubts = (1.0 - 0.25 * lattice.doubt).max(0.0).powi(2);
        window.release(request, (least.min(of_doubts) * (1.0 - links * self.lost_share)).clamp(0.0, 1.0));
        window.forget(request);
    }

    /// Among the calls from `first` on. `have_left` is by place, and may be empty.
    pub fn unwanted(&mut self, first: CallId, have_left: &[bool]) -> Unwanted<Class> {
        let calls = &self.timeline.calls;
        let loose = (first..calls.end()).rev().filter(|&id| !calls[id].is_decided).map(|id| {
            let staying =
                self.leaders[calls.place(id)].into_iter().filter(|it| have_left.get(it.0 as usize) != Some(&true));
            (calls[id].slot, calls[id].class, staying.map(|it| it.1).sum::<f32>())
        });
        loose.clone().for_each(|(call, _, belief)| self.window.note_wanted(call, belief));
        let is_unwanted = |it: &(_, Class, f32)| it.2 < CLAIMED_MAX && !self.model.callee(it.1).may_be_background();
        Unwanted::among(loose.filter(is_unwanted), self.window)
    }

    /// Lets go the calls from `first` on that no request will take. Returns the first that is still undecided.
    pub fn release_lone_calls(&mut self, first: CallId, earliest_ns: i64, horizon: Horizon) -> CallId {
        let (calls, old_ns) = (&mut self.timeline.calls, horizon.watermark_ns - BACKGROUND_NS);
        let mut undecided = calls.end();
        for id in first..calls.end() {
            let call = &mut calls[id];
            if call.is_decided {
                continue;
            }
            let (callee, is_unwanted) = (self.model.callee_mut(call.class), call.price < UNWANTED_PRICE_MAX);
            if call.start_ns < earliest_ns || is_unwanted && call.start_ns < old_ns && callee.is_background() {
                // A step that is not known must not come to pass for background work.
                let why = if callee.may_be_background() { Parentless::Background } else { Parentless::NotFound };
                if why == Parentless::Background {
                    callee.observe(is_unwanted);
                } else {
                    self.lookout.observe(call, self.window.span(call.slot).instance, self.model);
                    self.health.note_lost_call();
                    self.lost += 1;
                }
                self.window.leave_unlinked(call.slot, why);
                self.window.forget(call.slot);
                (call.is_decided, self.decided) = (true, self.decided + 1);
            } else if call.start_ns < old_ns {
                undecided = undecided.min(id);
            } else {
                return undecided.min(id);
            }
        }
        undecided
    }
}
