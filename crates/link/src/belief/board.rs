//! What all requests share: the calls on offer, and what is bid for each.

use reqpath_records::{Kind, Span};

use super::inputs::{InputId, Inputs};
use crate::model::{Class, Model};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// The end of a span that has none yet, or never will.
pub const NEVER_NS: i64 = i64::MAX;
/// Calls that start together are moved apart by a nanosecond each, so a request's end is moved a little too.
const END_SLACK_NS: i64 = 1000;

/// A call or a request, by its slot in the window.
#[derive(Clone, Copy, Default)]
pub struct Event {
    pub start_ns: i64,
    pub end_ns: i64,
    /// The sum of the requests' bids for this call, per nanosecond.
    pub price: f64,
    /// The bid that stands for having no parent, and for parents that have not bid yet.
    pub reserve: f32,
    /// The part of the reserve that stands for those parents, as a share of the class's rate.
    pub heat: f32,
    /// A call's return, or a request's arrival.
    pub input: Option<InputId>,
    /// The lists and lattices that mention it.
    pins: u32,
    pub class: Class,
    pub failed: bool,
    pub decided: bool,
    /// Some request explains it by an unusual step, which only looks among the strays.
    pub unusual: bool,
 pub leaders: [(Slot, f32); 3],
}

impl Event {
    /// What the call is worth to a request that now bids `own_bid` for it.
    pub fn worth(&self, own_bid: f64) -> f64 {
        let rivals = self.rivals(own_bid);
        if self.decided && knob!("FREEZE", 1.0) < 2.0 { 0.0 } else if own_bid == 0.0 { 1.0 / rivals } else { f64::from(((rivals / (rivals + own_bid)) as f32).powf(1.0 - knob!("GAMMA", 0.25))) / rivals }
    }

    pub fn rivals(&self, own_bid: f64) -> f64 {
        f64::from(self.reserve) + (self.price - own_bid).max(0.0)
    }

    /// The belief that it belongs to none of its bidders.
    pub fn unclaimed(&self) -> f32 {
        self.reserve / (self.reserve + self.price.max(0.0) as f32)
    }
}

/// Undecided calls in order of start.
pub type Offers = Vec<(i64, Slot)>;

#[derive(Default)]
pub struct Lane {
    pub offers: Offers,
    /// A fading count of the class's calls.
    count: f32,
    pub rate_per_ns: f32,
    /// Of all calls.
    pub share: f32,
    lone_share: f32,
    tally: (f32, f32),
}

#[derive(Default)]
pub struct Board {
    pub events: Vec<Event>,
    pub offers: Offers,
    /// By class.
    pub lanes: Vec<Lane>,
    /// The calls that the usual steps do not explain.
    pub strays: Offers,
    pub inputs: Inputs,
    /// The time over which the lanes have counted, fading as their counts do.
    counted_ns: f32,
    /// Slots that nothing mentions any more.
    pub unpinned: Vec<Slot>,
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
    pub fn admit(&mut self, window: &Window, changes: &Changes, model: &mut Model) {
        let (mut calls, mut inputs) = (Vec::new(), Vec::new());
        for &slot in &changes.admitted {
            let span = window.span(slot);
            if self.events.len() <= slot as usize {
                self.events.resize(slot as usize + 1, Event::default());
            }
            let start_ns = clamp_time(span.start_ns);
            self[slot] = Event { start_ns, end_ns: NEVER_NS, pins: 1, heat: knob!("HEAT", 1.0), ..Event::default() };
            if span.kind == Kind::Client {
                self[slot].class = Class(model.callees.place(span.method));
                calls.push((start_ns, span.end_ns != Some(span.start_ns), self[slot].class, slot));
            } else {
                inputs.push((start_ns, slot));
            }
        }
        self.lanes.resize_with(model.callees.entries.len(), Lane::default);
        calls.sort_unstable();
        self.offer(calls.into_iter().map(|(start_ns, .., slot)| (start_ns, slot)));
        for &slot in
            changes.admitted.iter().chain(&changes.closed).filter(|&&slot| window.phase(slot) == Phase::Finished)
        {
            let span = window.span(slot);
            self.close(slot, span);
            if span.kind == Kind::Client && span.end_ns.is_some() {
                inputs.push((self[slot].end_ns, slot));
            }
        }
        if model.lag.is_some() {
            inputs.sort_unstable();
            inputs.into_iter().for_each(|(arrived_ns, slot)| self[slot].input = Some(self.inputs.push(arrived_ns)));
        }
    }

    fn offer(&mut self, calls: impl Iterator<Item = (i64, Slot)>) {
        let (mut previous_ns, mut is_sorted) = (-1, true);
        for (start_ns, slot) in calls {
            previous_ns = start_ns.max(previous_ns + 1);
            self[slot].start_ns = previous_ns;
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
        let slack_ns = if span.kind == Kind::Server { END_SLACK_NS } else { 0 };
        event.end_ns = span.end_ns.map_or(NEVER_NS, |end_ns| clamp_time(end_ns).max(event.start_ns) + slack_ns);
        event.failed = span.failed();
        if span.kind == Kind::Server {
            event.class = if event.failed { Class::FAILURE } else { Class::SUCCESS };
        }
    }

    /// Updates the classes' rates, now that this much more time has been seen.
    pub fn measure_rates(&mut self, elapsed_ns: f32, model: &Model) {
        self.counted_ns += elapsed_ns;
        let total: f32 = self.lanes.iter().map(|lane| lane.count).sum();
        // Remember a few seconds, or a few hundred calls if that is longer.
        let kept = (3e9 / self.counted_ns).max(300.0 / total).min(1.0);
        for (lane, (_, callee)) in self.lanes.iter_mut().zip(&model.callees.entries) {
            lane.rate_per_ns = (lane.count + 0.1) / self.counted_ns;
            lane.share = (lane.count + 0.1) / (total + 1.0);
            lane.lone_share = callee.lone_share();
            lane.count = (lane.count * kept).max(1e-3);
        }
        self.counted_ns *= kept;
    }

    /// Lowers the reserves by a step. Calls from `unbid_ns` on may be those of requests that have yet to bid.
    pub fn cool(&mut self, kept: f32, unbid_ns: i64, is_cold: bool) { let (mature, young) = self.offers.split_at(self.offers.partition_point(|&(start_ns, _)| start_ns < unbid_ns));
        for (offers, zone) in [(mature, 0), (young, 1)] {
            self.lanes.iter_mut().for_each(|lane| lane.tally = (0.0, knob!("TALLY", 10.0)));
            for &(_, slot) in offers {
                let event = &self.events[slot as usize];
                let tally = &mut self.lanes[usize::from(event.class.0)].tally;
                *tally = (tally.0 + if event.reserve > 0.0 { event.unclaimed() } else { 0.0 }, tally.1 + 1.0);
            }
            for &(_, slot) in offers {
                let event = &mut self.events[slot as usize];
                let lane = &self.lanes[usize::from(event.class.0)];
                event.heat = (event.heat * kept).max(if zone == 1 { knob!("HEATMIN", 0.1) } else { 1e-5 });
                event.reserve = lane.rate_per_ns
                    * (lane.lone_share.max(if zone == 1 || is_cold { crate::model::sharpen(lane.tally.0 / lane.tally.1, knob!("SHARPU", 1.0)) } else { 0.0 }) + event.heat);
            }
        }
    }

    pub fn has_stray_within(&self, from_ns: i64, reach_ns: i64) -> bool {
        let strays = &self.strays[self.strays.partition_point(|&(start_ns, _)| start_ns < from_ns)..];
        let mut near = strays.iter().take(4).take_while(|&&(start_ns, _)| start_ns - from_ns < reach_ns);
        near.any(|&(_, slot)| self[slot].unclaimed() > 0.3)
    }

    pub fn gather_strays(&mut self, unbid_ns: i64) {
        let events = &self.events;
        let is_stray = |event: &Event| !event.decided && (event.unusual || event.unclaimed() > knob!("STRAY", 0.1));
        self.strays.clear();
        self.strays.extend(
            self.offers
                .iter()
                .take_while(|(start_ns, _)| *start_ns < unbid_ns)
                .filter(|(_, slot)| is_stray(&events[*slot as usize])),
        );
    }

    /// Takes decided calls off the lists.
    pub fn sweep_decided(&mut self) {
        let events = &self.events;
        for offers in self.lanes.iter_mut().map(|lane| &mut lane.offers).chain([&mut self.strays]) {
            offers.retain(|&(_, slot)| !events[slot as usize].decided);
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
