//! What all requests share: the calls on offer, and what is bid for each.

mod admission;
mod connections;
mod delay;
mod evidence;
mod reuse;
mod sequels;

use super::ambiguity::HighAmbiguity;
use super::event::{Event, NEVER_NS};
use super::handover::Handovers;
use super::inputs::Inputs;
use super::lane::{Lane, Offers, place_from};
use super::last_calls::LastCall;
use super::order::Order;
use super::pairs::Pairs;
use crate::clock::Clock;
use crate::model::Method;
use crate::model::hints::{Marks, Trio};
use crate::window::{Slot, Window};
pub use admission::{TIE_SPREAD_NS_MAX, TIE_STEP_NS};
use connections::Connections;
use delay::DelayWatch;
use evidence::Evidence;
pub use evidence::{Name, Witness};
pub use reuse::{Release, Reuse};
use sequels::Sequels;

/// A call's heat starts at one, and keeps this share at each sweep.
const HEAT_KEPT: f32 = 0.3;
const HEAT_NEGLIGIBLE: f32 = 0.02;
/// A call linked in doubt stays on offer until it is this old.
const DOUBTED_NS_MAX: i64 = 6_000_000_000;

#[derive(Default)]
pub struct Board {
    /// By slot, as are the marks.
    pub events: Vec<Event>,
    marks: Vec<Marks>,
    pub offers: Offers,
    /// The calls that the usual steps do not explain.
    pub strays: Offers,
    /// The undecided calls that failed, by their ends, when last gathered.
    pub failures: Vec<(i64, Slot)>,
    /// In high ambiguity, the calls on offer that have lately returned, by their ends.
    pub returns: Vec<(i64, Slot)>,
    pub last_calls: Vec<LastCall>,
    /// By class.
    pub lanes: Vec<Lane>,
    pub inputs: Inputs,
    pub order: Order,
    connections: Connections,
    evidence: Evidence,
    pub handovers: Handovers,
    pub reuse: Reuse,
    pub sequels: Sequels,
    pub pairs: Pairs,
    pub clock: Clock,
    pub delay_watch: DelayWatch,
    pub watermark_ns: i64,
    pub open_requests: usize,
    pub ambiguity: HighAmbiguity,
    /// Some open requests bid as crowds, with no paths of their own.
    pub has_crowds: bool,
    /// Calls from here on may be those of young requests, which do not bid yet.
    pub unbid_ns: i64,
    /// The process is crowded enough for its lag to be worth following.
    pub tracks_inputs: bool,
    /// Done in this round, in calls tried and arcs weighed.
    pub work: u64,
    /// The part of it that was done only because there was some to spare.
    pub spare_work: u64,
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
    pub fn last_call_of(&self, method: Method) -> Option<LastCall> {
        self.last_calls.iter().copied().find(|last| last.method == method)
    }

    pub fn set_reserves(&mut self, unbid_ns: i64, is_cold: bool) {
        self.unbid_ns = unbid_ns;
        self.reprice(1.0, is_cold);
    }

    /// Lowers the reserves by a step, and says whether any is still high.
    pub fn cool(&mut self, is_cold: bool) -> bool {
        self.reprice(HEAT_KEPT, is_cold) > HEAT_NEGLIGIBLE
    }

    fn reprice(&mut self, heat_kept: f32, is_cold: bool) -> f32 {
        let lanes = self.lanes.iter_mut().filter(|lane| !lane.offers.is_empty());
        lanes
            .map(|lane| lane.reprice(&mut self.events, self.unbid_ns, heat_kept, is_cold, self.ambiguity))
            .fold(0.0, f32::max)
    }

    pub fn lane(&self, call: Slot) -> &Lane {
        &self.lanes[usize::from(self[call].class.0)]
    }

    pub fn calls_per_ns(&self) -> f32 {
        self.lanes.iter().map(|lane| lane.rate_per_ns).sum()
    }

    pub fn gather_strays(&mut self) {
        let older = &self.offers[..place_from(&self.offers, self.unbid_ns)];
        self.strays.clear();
        self.strays.extend(older.iter().filter(|(_, slot)| self.events[*slot as usize].is_stray()));
    }

    pub fn gather_failures(&mut self) {
        let failed = self.offers.iter().filter(|(_, slot)| self.events[*slot as usize].failed);
        self.failures = failed.map(|&(_, slot)| (self.events[slot as usize].end_ns, slot)).collect();
        self.failures.sort_unstable();
    }

    /// The first few calls within reach that hardly anyone claims.
    pub fn unclaimed_within(&self, from_ns: i64, reach_ns: i64) -> impl Iterator<Item = Slot> {
        let strays = self.strays[place_from(&self.strays, from_ns)..].iter().take(4);
        let near = strays.take_while(move |&&(start_ns, _)| start_ns - from_ns < reach_ns);
        near.map(|&(_, slot)| slot).filter(|&slot| self[slot].unclaimed() > 0.3)
    }

    pub fn share_a_connection(&self, one: Slot, other: Slot) -> bool {
        self.marks[one as usize].connection == self.marks[other as usize].connection
    }

    pub fn trio(&self, request: Slot, source: Slot, call: Slot) -> Trio<'_> {
        let [request, source, call] = [request, source, call].map(|slot| &self.marks[slot as usize]);
        Trio { request, source, call }
    }

    /// A call of the same class, sent just before or just after this one.
    pub fn decoy_for(&self, call: Slot) -> Option<&Marks> {
        let offers = &self.lane(call).offers;
        let place = place_from(offers, self[call].start_ns);
        let (_, decoy) = offers.get(if place.is_multiple_of(2) { place + 1 } else { place - 1 })?;
        Some(&self.marks[*decoy as usize])
    }

    /// Drops what is decided, and the inputs that no request starting from `needed_ns` on can need.
    pub fn tidy(&mut self, needed_ns: Option<i64>, window: &mut Window) {
        let doubted_ns = needed_ns.unwrap_or(NEVER_NS).max(self.watermark_ns - DOUBTED_NS_MAX);
        for &(_, slot) in &self.offers[..place_from(&self.offers, doubted_ns)] {
            self.events[slot as usize].is_doubted = false;
        }
        for offers in self.lanes.iter_mut().map(|lane| &mut lane.offers).chain([&mut self.strays]) {
            offers.retain(|&(_, slot)| !self.events[slot as usize].is_gone());
        }
        let mut offers = std::mem::take(&mut self.offers);
        offers.retain(|&(_, slot)| {
            let is_gone = self[slot].is_gone();
            if is_gone {
                self.unpin(slot);
            }
            !is_gone
        });
        self.offers = offers;
        while let Some(slot) = self.unpinned.pop() {
            self.forget_evidence(slot, window);
            window.forget(slot);
        }
        self.forget_idle_holders(window);
        self.order.tidy(needed_ns.unwrap_or(self.watermark_ns), self.watermark_ns);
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
