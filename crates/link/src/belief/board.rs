//! What all requests share: the calls on offer, and what is bid for each.

use std::hash::BuildHasher;

use reqpath_records::{Kind, Span};
use rustc_hash::FxBuildHasher;

use super::affinity::{Affinity, InputKind};
use super::inputs::{InputId, Inputs};
use crate::model::hints::{Marks, Trio};
use crate::model::{Class, Method, Model, sharpen};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// The end of a span that has none yet, or never will.
pub const NEVER_NS: i64 = i64::MAX;
/// Calls that start together, as in one packet, are moved this far apart, so that their order shows in their gaps.
const TIE_STEP_NS: i64 = 2500;
pub const TIE_SPREAD_NS_MAX: i64 = 100_000;
/// Less heat than this is as good as none.
const HEAT_MIN: f32 = 1e-3;

/// A call or a request, by its slot in the window.
#[derive(Clone, Copy, Default)]
pub struct Event {
    pub start_ns: i64,
    pub end_ns: i64,
    /// The sum of the requests' bids for this call, per nanosecond.
    pub price: f64,
    /// The bid that stands for having no parent, and for parents that have yet to bid.
    reserve: f32,
    /// The part of the reserve that stands for those parents, as a share of the class's rate.
    heat: f32,
    /// A call's return, or a request's arrival.
    pub input: Option<InputId>,
    /// The lists and lattices that mention it.
    pins: u32,
    pub seq: u32,
    pub kind: InputKind,
    /// It was sent in the same instant as the call before it.
    pub is_tied: bool,
    pub class: Class,
    pub failed: bool,
    pub decided: bool,
    /// Some request explains it by an unusual step, which only looks among the strays.
    pub unusual: bool,
}

impl Event {
    /// What stands against a request that now bids `own_bid`.
    pub fn rivals(&self, own_bid: f32) -> f32 {
        self.reserve + ((self.price - f64::from(own_bid)) as f32).max(0.0)
    }

    /// What the call is worth to a request that now bids `own_bid` for it.
    ///
    /// Plain belief propagation takes `1 / rivals`, and locks onto one of two equally good matchings. Letting three
    /// quarters of a request's own bid count against it, in ratio, keeps such doubts alive.
    pub fn worth(&self, own_bid: f32) -> f32 {
        let rivals = self.rivals(own_bid);
        if self.decided { 0.0 } else { three_quarter_power(rivals / (rivals + own_bid)) / rivals }
    }

    /// The bid of a request whose odds for this call are `value` times its worth.
    /// Solves `bid = value * (rivals / (rivals + bid))^(3/4)` by a guess and one correction.
    pub fn bid_for(&self, value: f32, own_bid: f32) -> f32 {
        let rivals = self.rivals(own_bid);
        let guess = (rivals / (rivals + value)).sqrt();
        value * (guess * three_quarter_power(rivals / (rivals + value * guess))).sqrt()
    }

    /// The belief that it belongs to the request that bids this.
    pub fn share_of(&self, bid: f32) -> f32 {
        bid / (self.rivals(bid) + bid)
    }

    /// The belief that it belongs to none of its bidders.
    pub fn unclaimed(&self) -> f32 {
        self.reserve / self.rivals(0.0)
    }

    pub fn is_stray(&self) -> bool {
        !self.decided && (self.unusual || self.unclaimed() > knob!("STRAY", 0.1))
    }
}

fn three_quarter_power(share: f32) -> f32 {
    let root = share.sqrt();
    root * root.sqrt()
}

/// Undecided calls in order of start.
pub type Offers = Vec<(i64, Slot)>;

/// The calls of one class.
#[derive(Default)]
pub struct Lane {
    pub offers: Offers,
    /// A fading count.
    count: f32,
    pub rate_per_ns: f32,
    /// Of all calls.
    pub share: f32,
    pub lone_share: f32,
    pub affinity: Affinity,
    /// The share of its calls taken to have a parent that is not bidding: among the older ones, and the young.
    unbid_shares: [f32; 2],
}

impl Lane {
    fn lone_share_max(&self) -> f32 {
        (1.0 - self.affinity.reactive_share).powf(knob!("REACT", 4.0)).max(0.002)
    }
}

#[derive(Default)]
pub struct Board {
    pub events: Vec<Event>,
    marks: Vec<Marks>,
    offers: Offers,
    /// The calls that the usual steps do not explain.
    strays: Offers,
    pub lanes: Vec<Lane>,
    pub inputs: Inputs,
    pub watermark_ns: i64,
    pub open_requests: usize,
    /// Calls from here on may be those of young requests, which do not bid yet.
    pub unbid_ns: i64,
    /// Calls before this place in `offers` have no heat left.
    cooled: usize,
    /// The process is crowded enough for its lag to be worth following, and for hints to be worth learning.
    pub tracks_inputs: bool,
    pub wants_hints: bool,
    /// Done in this round.
    pub work: u64,
    /// The time over which the lanes have counted, fading as their counts do.
    counted_ns: f32,
    /// Slots that nothing mentions any more.
    unpinned: Vec<Slot>,
}

impl std::ops::Index<Slot> for Board {
    type Output = Event;

    fn index(&self, slot: Slot) -> &Event {
        &self.events[slot as usize]
    }
}

impl std::ops::IndexMut<Slot> for Board {
    fn index_mut(&mut self, slot: Slot) -> &mut Event {
        &mut self.events[slot as usize]
    }
}

impl Board {
    pub fn admit(&mut self, window: &Window, changes: &Changes, model: &mut Model, watermark_ns: i64) {
        let (mut calls, mut inputs) = (Vec::with_capacity(changes.admitted.len()), Vec::new());
        self.events.resize(window.slots(), Event::default());
        self.marks.resize(window.slots(), Marks::default());
        for &slot in &changes.admitted {
            let span = window.span(slot);
            let start_ns = clamp_time(span.start_ns);
            self[slot] = Event {
                start_ns,
                end_ns: NEVER_NS,
                pins: 1,
                heat: knob!("HEAT", 1.0),
                seq: span.seq,
                ..Event::default()
            };
            if span.kind == Kind::Client {
                self[slot].class = model.class_of(span);
                self[slot].kind = InputKind::return_of(self[slot].class);
                calls.push((
                    start_ns,
                    span.end_ns != Some(span.start_ns),
                    place_in_stream(span),
                    self[slot].class,
                    slot,
                ));
            } else {
                self[slot].kind = InputKind::arrival(Method(model.methods.place(span.method)));
                inputs.push((start_ns, start_ns, place_in_stream(span), slot));
            }
        }
        self.lanes.resize_with(model.callees.entries.len(), Lane::default);
        calls.sort_unstable();
        self.offer(calls.into_iter().map(|(start_ns, .., slot)| (start_ns, slot)));
        self.measure_rates(watermark_ns, model);
        for &slot in changes.admitted.iter().chain(&changes.closed) {
            let span = window.span(slot);
            self.marks[slot as usize] = marks_of(span);
            if window.phase(slot) == Phase::Finished {
                self.close(slot, span);
                inputs.extend(
                    span.end_ns
                        .filter(|_| span.kind == Kind::Client)
                        .map(|_| (self[slot].end_ns, span.start_ns, place_in_stream(span), slot)),
                );
            }
        }
        if self.tracks_inputs {
            inputs.sort_unstable();
            let kinds: Vec<_> = inputs.iter().map(|&(arrived_ns, .., slot)| (arrived_ns, self[slot].kind)).collect();
            self.measure_affinities(&kinds, model);
            inputs.into_iter().for_each(|(arrived_ns, .., slot)| {
                self[slot].input = Some(self.inputs.push(arrived_ns, self.events[slot as usize].kind))
            });
        }
    }

    fn measure_affinities(&mut self, inputs: &[(i64, InputKind)], model: &Model) {
        let Some(&(from_ns, _)) = inputs.first() else { return };
        for (lane, (_, callee)) in self.lanes.iter_mut().zip(&model.callees.entries) {
            let fresh = &lane.offers[lane.offers.partition_point(|&(start_ns, _)| start_ns < from_ns)..];
            if !fresh.is_empty() && (model.is_cold() || callee.lone_share() > 0.005) && knob!("AFF", 1.0) > 0.0 {
                lane.affinity.observe(fresh.iter().map(|&(start_ns, _)| start_ns), inputs, lane.rate_per_ns);
            }
        }
    }

    fn offer(&mut self, calls: impl Iterator<Item = (i64, Slot)>) {
        let (mut previous_ns, mut raw_ns, mut is_sorted) = (-1, -1, true);
        for (start_ns, slot) in calls {
            let step_ns = if previous_ns - start_ns < TIE_SPREAD_NS_MAX / 2 { TIE_STEP_NS } else { 1 };
            previous_ns = if start_ns > previous_ns { start_ns } else { previous_ns + step_ns };
            (self[slot].start_ns, self[slot].is_tied) =
                (previous_ns, std::mem::replace(&mut raw_ns, start_ns) == start_ns);
            is_sorted &= self.offers.last().is_none_or(|&(last_ns, _)| last_ns <= previous_ns);
            self.offers.push((previous_ns, slot));
            let lane = &mut self.lanes[usize::from(self.events[slot as usize].class.0)];
            lane.offers.push((previous_ns, slot));
            lane.count += 1.0;
        }
        if !is_sorted {
            self.offers.sort();
            self.lanes.iter_mut().for_each(|lane| lane.offers.sort());
        }
    }

    fn close(&mut self, slot: Slot, span: &Span) {
        let event = &mut self[slot];

        event.end_ns = span.end_ns.map_or(NEVER_NS, |end_ns| clamp_time(end_ns.max(span.start_ns)));
        event.failed = span.failed();
        if span.kind == Kind::Server {
            event.class = if event.failed { Class::FAILURE } else { Class::SUCCESS };
        }
    }

    fn measure_rates(&mut self, watermark_ns: i64, model: &mut Model) {
        self.counted_ns +=
            if self.counted_ns > 0.0 { ((watermark_ns - self.watermark_ns) as f32).clamp(1e6, 1e10) } else { 2.5e8 };
        self.watermark_ns = watermark_ns;
        let total: f32 = self.lanes.iter().map(|lane| lane.count).sum();
        self.tracks_inputs = model.follow_lag_if_crowded(total / self.counted_ns);
        // Remember a few seconds, or a few hundred calls if that is longer.
        let kept = (3e9 / self.counted_ns).max(300.0 / total).min(1.0);
        for (lane, (_, callee)) in self.lanes.iter_mut().zip(&model.callees.entries) {
            lane.rate_per_ns = (lane.count + 0.1) / self.counted_ns;
            lane.share = (lane.count + 0.1) / (total + 1.0);
            lane.lone_share = callee.lone_share().min(lane.lone_share_max());
            lane.count = (lane.count * kept).max(1e-3);
        }
        self.counted_ns *= kept;
    }

    pub fn set_reserves(&mut self, unbid_ns: i64, is_cold: bool) {
        (self.unbid_ns, self.cooled) = (unbid_ns, 0);
        self.reprice(1.0, is_cold);
    }

    /// Lowers the reserves by a step, and says whether any is still high.
    pub fn cool(&mut self, is_cold: bool) -> bool {
        self.reprice(knob!("COOL", 0.3), is_cold)
    }

    fn reprice(&mut self, heat_kept: f32, is_cold: bool) -> bool {
        let young = self.offers.partition_point(|&(start_ns, _)| start_ns < self.unbid_ns);
        self.measure_unbid(1, young..self.offers.len());
        self.measure_unbid(0, 0..if is_cold { young } else { 0 });
        let mut hottest = 0.0_f32;
        for (place, &(_, slot)) in self.offers.iter().enumerate().skip(if is_cold { 0 } else { self.cooled }) {
            let event = &mut self.events[slot as usize];
            let lane = &self.lanes[usize::from(event.class.0)];
            event.heat = if event.heat > HEAT_MIN { event.heat * heat_kept } else { 0.0 };
            hottest = hottest.max(event.heat);
            self.cooled += usize::from(self.cooled == place && place < young && event.heat == 0.0);
            let unbid_share = lane.unbid_shares[usize::from(place >= young)];
            event.reserve = lane.rate_per_ns * (lane.lone_share.max(unbid_share) + event.heat);
        }
        hottest > 0.02
    }

    fn measure_unbid(&mut self, zone: usize, places: std::ops::Range<usize>) {
        let mut tallies = vec![(0.0, 10.0); self.lanes.len()];
        for event in self.offers[places].iter().map(|&(_, slot)| &self.events[slot as usize]) {
            let (unclaimed, count) = &mut tallies[usize::from(event.class.0)];
            *unclaimed += if event.reserve > 0.0 { event.unclaimed() } else { 0.0 };
            *count += 1.0;
        }
        for (lane, (unclaimed, count)) in self.lanes.iter_mut().zip(tallies) {
            lane.unbid_shares[zone] = sharpen(unclaimed / count, 1.0).min(if zone == 0 {
                lane.lone_share_max().max(knob!("COLDMAX", 0.02))
            } else {
                1.0
            }) + [0.0, knob!("HEATMIN", 0.05)][zone];
        }
    }

    pub fn lane(&self, call: Slot) -> &Lane {
        &self.lanes[usize::from(self[call].class.0)]
    }

    pub fn list(&self, only_strays: bool) -> &Offers {
        if only_strays { &self.strays } else { &self.offers }
    }

    pub fn gather_strays(&mut self) {
        let older = self.offers.iter().take_while(|(start_ns, _)| *start_ns < self.unbid_ns);
        self.strays.clear();
        self.strays.extend(older.filter(|(_, slot)| self.events[*slot as usize].is_stray()));
    }

    pub fn has_stray_within(&self, from_ns: i64, reach_ns: i64, only_background: bool) -> bool {
        let strays = &self.strays[self.strays.partition_point(|&(start_ns, _)| start_ns < from_ns)..];
        let mut near = strays.iter().take(4).take_while(|&&(start_ns, _)| start_ns - from_ns < reach_ns);
        near.any(|&(_, slot)| self[slot].unclaimed() > 0.3 && (!only_background || self.lane(slot).lone_share > 0.1))
    }

    pub fn trio(&self, request: Slot, source: Slot, call: Slot) -> Trio<'_> {
        let [request, source, call] = [request, source, call].map(|slot| &self.marks[slot as usize]);
        Trio { request, source, call }
    }

    /// A call of the same class, sent just before or just after this one.
    pub fn decoy_for(&self, call: Slot) -> Option<&Marks> {
        let offers = &self.lane(call).offers;
        let place = offers.partition_point(|&(start_ns, _)| start_ns < self[call].start_ns);
        let (_, decoy) = offers.get(if place % 2 == 0 { place + 1 } else { place - 1 })?;
        Some(&self.marks[*decoy as usize])
    }

    /// Drops what is decided, and the inputs that no request starting from `needed_ns` on can need.
    pub fn tidy(&mut self, needed_ns: Option<i64>, window: &mut Window) {
        for offers in self.lanes.iter_mut().map(|lane| &mut lane.offers).chain([&mut self.strays]) {
            offers.retain(|&(_, slot)| !self.events[slot as usize].decided);
        }
        let mut offers = std::mem::take(&mut self.offers);
        offers.retain(|&(_, slot)| {
            let is_decided = self[slot].decided;
            if is_decided {
                self.unpin(slot);
            }
            !is_decided
        });
        self.offers = offers;
        self.unpinned.drain(..).for_each(|slot| window.forget(slot));
        self.inputs.trim(needed_ns.unwrap_or(self.watermark_ns), self.watermark_ns);
    }

    pub fn pin(&mut self, slot: Slot) {
        self[slot].pins += 1;
    }

    pub fn unpin(&mut self, slot: Slot) {
        self[slot].pins -= 1;
        if self[slot].pins == 0 {
            self.unpinned.push(slot);
        }
    }
}

fn marks_of(span: &Span) -> Marks {
    let Span { thread, end_thread, req_bytes, resp_bytes, .. } = *span;
    Marks {
        thread,
        end_thread,
        req_bytes,
        resp_bytes,
        connection: FxBuildHasher.hash_one((span.local.port, span.peer)) as u32,
    }
}

/// Orders the requests that share one packet.
fn place_in_stream(span: &Span) -> (u16, u16, u32) {
    (span.local.port, span.peer.port, span.seq)
}
