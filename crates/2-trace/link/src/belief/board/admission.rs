//! Puts a round's spans on the board, in the order in which the process saw them.

use std::hash::BuildHasher;

use reqpath_records::{Kind, Span};
use rustc_hash::FxBuildHasher;

use super::Board;
use crate::belief::affinity::InputKind;
use crate::belief::event::{Event, NEVER_NS};
use crate::belief::lane::{Lane, place_from};
use crate::belief::waiting::Waiting;
use crate::model::hints::Marks;
use crate::model::{Class, Model};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// Calls that start together, as in one packet, are moved this far apart, so that their order shows in their gaps.
pub const TIE_STEP_NS: i64 = 2500;
pub const TIE_SPREAD_NS_MAX: i64 = 100_000;
/// Rates remember this long, or this many calls if that is longer.
const RATE_MEMORY_NS: f32 = 3e9;
const RATE_MEMORY_CALLS: f32 = 300.0;
/// What the first round is taken to cover.
const FIRST_ROUND_NS: f32 = 2.5e8;

/// A message, ordered by its time and then by what else shows its place among those of the same packet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Message {
    at_ns: i64,
    tie_break: i64,
    place_in_stream: (u16, u16, u32),
    slot: Slot,
}

impl Message {
    fn new(at_ns: i64, tie_break: i64, span: &Span, slot: Slot) -> Self {
        Message { at_ns, tie_break, place_in_stream: (span.local.port, span.peer.port, span.seq), slot }
    }
}

/// Ties are rare, and times alone are compared without a branch.
fn sort(messages: &mut [Message]) {
    messages.sort_unstable_by_key(|message| message.at_ns);
    messages.chunk_by_mut(|a, b| a.at_ns == b.at_ns).filter(|tied| tied.len() > 1).for_each(<[_]>::sort_unstable);
}

impl Board {
    pub fn admit(
        &mut self,
        window: &Window,
        changes: &Changes,
        waiting: &Waiting,
        model: &mut Model,
        watermark_ns: i64,
    ) {
        let spans = changes.admitted.iter().map(|&slot| window.span(slot));
        self.clock.observe(spans.flat_map(|span| [span.start_ns, span.last_ns()]).map(clamp_time));
        // On a coarse clock every whole millisecond looks like a fixed delay.
        if !self.clock.is_coarse() {
            self.work += self.delay_watch.observe(window, changes, model);
        }
        let (mut calls, mut inputs) = (Vec::with_capacity(changes.admitted.len()), Vec::new());
        self.events.resize(window.slots(), Event::default());
        self.marks.resize(window.slots(), Marks::default());
        for &slot in &changes.admitted {
            let span = window.span(slot);
            self[slot] = open_event(span, model);
            match span.kind {
                // On a coarse clock, a call that took no time comes before one that it may have set off.
                Kind::Client => calls.push(Message::new(
                    self.handovers.asked_ns.get(&slot).copied().unwrap_or(self[slot].start_ns),
                    i64::from(span.end_ns != Some(span.start_ns)),
                    span,
                    slot,
                )),
                Kind::Server => {
                    self[slot].start_ns = waiting.taken_ns(slot).unwrap_or(self[slot].start_ns);
                    inputs.push(Message::new(self[slot].start_ns, NEVER_NS, span, slot));
                }
            }
        }
        let new_classes = model.callees.entries.iter().skip(self.lanes.len());
        self.lanes.extend(new_classes.map(|&(method, _)| Lane::new(method)));
        let known_offers = self.offers.len();
        self.offer(calls, window, model);
        self.measure_rates(watermark_ns, window.tally.doubt(), model);
        for &slot in changes.admitted.iter().chain(&changes.closed) {
            let span = window.span(slot);
            self.marks[slot as usize] = marks_of(span);
            if window.phase(slot) == Phase::Finished && !waiting.holds(slot) {
                close_event(&mut self[slot], span, waiting.taken_ns(slot), model.delays.reaction_ns);
            }
            if self.tracks_inputs && span.kind == Kind::Client && !self[slot].is_open() {
                inputs.push(Message::new(self[slot].end_ns, span.start_ns, span, slot));
            }
        }
        self.read_evidence(window, changes, known_offers);
        if self.tracks_inputs {
            self.add_responses(window, changes);
            self.follow_connections(known_offers);
            self.add_inputs(inputs, model);
        }
    }

    fn offer(&mut self, mut calls: Vec<Message>, window: &Window, model: &Model) {
        sort(&mut calls);
        let is_in_order = self.offers.last().zip(calls.first()).is_none_or(|(last, first)| last.0 <= first.at_ns);
        let (mut start_ns, mut previous_ns) = (-1, -1);
        for Message { at_ns, slot, .. } in calls {
            let step_ns = if start_ns - at_ns < TIE_SPREAD_NS_MAX / 2 { TIE_STEP_NS } else { 1 };
            start_ns = if at_ns > start_ns { at_ns } else { start_ns + step_ns };
            let event = &mut self.events[slot as usize];
            (event.start_ns, event.is_tied, previous_ns) = (start_ns, at_ns == previous_ns, at_ns);
            let lane = &mut self.lanes[usize::from(event.class.0)];
            lane.timers.begin(&model.callee(event.class).beats, || window.span(slot).instance, start_ns);
            event.turn = self.tracks_inputs.then(|| self.order.push(event.class, start_ns, window.span(slot).thread));
            (lane.count, lane.calls) = (lane.count + 1.0, lane.calls + 1);
            lane.offers.push((start_ns, slot));
            self.offers.push((start_ns, slot));
        }
        if !is_in_order {
            self.offers.sort();
            self.lanes.iter_mut().for_each(|lane| lane.offers.sort());
        }
        self.lanes.iter_mut().for_each(Lane::index);
    }

    /// How long the round that ends at this watermark is taken to last.
    pub fn round_ns(&self, watermark_ns: i64) -> f32 {
        if self.counted_ns > 0.0 {
            ((watermark_ns - self.watermark_ns) as f32).clamp(1e6, 1e10)
        } else {
            FIRST_ROUND_NS
        }
    }

    fn measure_rates(&mut self, watermark_ns: i64, doubt: Option<f32>, model: &mut Model) {
        self.counted_ns += self.round_ns(watermark_ns);
        self.watermark_ns = watermark_ns;
        let total: f32 = self.lanes.iter().map(|lane| lane.count).sum();
        self.tracks_inputs = model.follow_lag_if_needed(total / self.counted_ns, doubt);
        let kept = (RATE_MEMORY_NS / self.counted_ns).max(RATE_MEMORY_CALLS / total).min(1.0);
        for (lane, (_, callee)) in self.lanes.iter_mut().zip(&model.callees.entries) {
            lane.measure(total, self.counted_ns, callee, doubt);
            lane.count = (lane.count * kept).max(1e-3);
        }
        self.counted_ns *= kept;
    }

    fn add_responses(&mut self, window: &Window, changes: &Changes) {
        let has_responded = |slot: &&Slot| self[**slot].class.is_response() && !self[**slot].is_open();
        let requests = changes.admitted.iter().chain(&changes.closed).filter(has_responded);
        let message = |&slot: &Slot| Message::new(self[slot].end_ns, self[slot].start_ns, window.span(slot), slot);
        let mut responses: Vec<Message> = requests.map(message).collect();
        sort(&mut responses);
        for Message { at_ns, slot, .. } in responses {
            self[slot].turn = Some(self.order.push(Class::SUCCESS, at_ns, window.span(slot).thread));
        }
    }

    fn add_inputs(&mut self, mut inputs: Vec<Message>, model: &Model) {
        sort(&mut inputs);
        let kinds: Vec<_> = inputs.iter().map(|input| (input.at_ns, self[input.slot].kind)).collect();
        for (input, &(at_ns, kind)) in inputs.iter().zip(&kinds) {
            self[input.slot].input = Some(self.inputs.push(at_ns, kind));
        }
        let Some(&(from_ns, _)) = kinds.first() else { return };
        for (lane, (_, callee)) in self.lanes.iter_mut().zip(&model.callees.entries) {
            let fresh = &lane.offers[place_from(&lane.offers, from_ns)..];
            if !fresh.is_empty() && (model.is_cold() || callee.is_often_lone()) {
                lane.affinity.observe(fresh.iter().map(|&(start_ns, _)| start_ns), &kinds, lane.rate_per_ns);
            }
        }
    }
}

fn open_event(span: &Span, model: &mut Model) -> Event {
    let (class, kind) = match span.kind {
        Kind::Client => (model.class_of(span), None),
        Kind::Server => (Class::SUCCESS, Some(InputKind::arrival(model.method_of(span)))),
    };
    let delay_ns = if span.kind == Kind::Server { model.delays.reaction_ns } else { 0 };
    let (start_ns, kind) = (clamp_time(span.start_ns) + delay_ns, kind.unwrap_or(InputKind::return_of(class)));
    Event { start_ns, end_ns: NEVER_NS, pins: 1, heat: 1.0, seq: span.seq, class, kind, ..Event::default() }
}

fn close_event(event: &mut Event, span: &Span, taken_ns: Option<i64>, delay_ns: i64) {
    event.end_ns = span.end_ns.map_or(NEVER_NS, |_| match span.kind {
        Kind::Client => taken_ns.unwrap_or(clamp_time(span.last_ns()) + delay_ns),
        Kind::Server => clamp_time(span.last_ns()),
    });
    if span.kind == Kind::Server {
        event.start_ns = event.start_ns.min(event.end_ns);
    }
    event.failed = span.failed();
    if span.kind == Kind::Server && event.failed {
        event.class = Class::FAILURE;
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
