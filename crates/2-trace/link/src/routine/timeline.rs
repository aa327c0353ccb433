//! A process's recent messages in order of time, in flat lists.

use reqpath_records::{Kind, Span};

use super::ring::{NONE, Ring};
use crate::belief::{InputKind, Inputs, NEVER_NS, TIE_SPREAD_NS_MAX, TIE_STEP_NS};
use crate::model::plans::{BLANK, StateId};
use crate::model::{Class, Method, Model};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// A sorting key holds a message's time, then whether it is an output, then whether it is a call's, then its slot.
const SLOT_BITS: u32 = 22;
const IS_CALL: u64 = 1 << SLOT_BITS;
const IS_OUTPUT: u64 = 2 << SLOT_BITS;
const TIME_SHIFT: u32 = SLOT_BITS + 2;
/// Keys reach this far on each side of the watermark, about nine minutes.
const KEY_REACH_NS: i64 = 1 << (63 - TIME_SHIFT);
/// A path may still pass through a decided call, or one wrong link would spoil every link of its true request.
const DECIDED_PRICES: (f32, f32) = (10.0, 300.0);

pub type CallId = u32;
pub type InputId = u32;
/// An output's number.
pub type Turn = u32;

#[derive(Clone, Copy)]
pub struct Call {
    pub start_ns: i64,
    pub end_ns: i64,
    /// The sum of the requests' bids, as a multiple of its class's rate.
    pub price: f32,
    pub slot: Slot,
    pub turn: Turn,
    /// Its return.
    pub input: InputId,
    pub guess: Guess,
    pub class: Class,
    pub failed: bool,
    pub is_decided: bool,
    /// It was sent in the same instant as the call before it.
    pub is_tied: bool,
}

impl Call {
    pub fn decide(&mut self) {
        (self.is_decided, self.price) = (true, self.price.clamp(DECIDED_PRICES.0, DECIDED_PRICES.1));
    }
}

/// What the ordered pass takes a call for.
#[derive(Clone, Copy)]
pub struct Guess {
    /// Its request's arrival.
    pub owner: InputId,
    /// The first of the calls that were sent together. That one holds the state after them all, and how many are out.
    pub burst: CallId,
    pub state: StateId,
    pub calls_out: u16,
}

/// A message received: a request's arrival, or a call's return.
#[derive(Clone, Copy)]
pub struct Input {
    pub at_ns: i64,
    /// The call whose return it is.
    pub call: CallId,
    /// The first call and the first output after it.
    pub next_call: CallId,
    pub next_turn: Turn,
    /// The output that answers it if the process keeps order, and the first call from there on.
    pub due_turn: Turn,
    pub due_call: CallId,
    /// As the `pace` classes them: how long it would then have waited, and how long the process stayed busy.
    pub wait: u8,
    pub busy: u8,
}

/// A message sent: a call, or a response.
#[derive(Clone, Copy)]
pub struct Output {
    pub at_ns: i64,
    pub next_input: InputId,
    pub class: Class,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub start_ns: i64,
    pub end_ns: i64,
    pub slot: Slot,
    pub arrival: InputId,
    /// Its response.
    pub turn: Turn,
    pub method: Method,
    pub failed: bool,
}

impl Request {
    pub fn is_open(&self) -> bool {
        self.end_ns == NEVER_NS
    }

    pub fn response(&self) -> Class {
        if self.failed { Class::FAILURE } else { Class::SUCCESS }
    }
}

/// One of a round's new messages.
#[derive(Clone, Copy)]
pub enum Message {
    Arrival(Method),
    Return(CallId),
    Call,
    /// To the request that arrived as this input.
    Response(InputId),
}

/// A point between two messages, as the numbers of what comes next.
#[derive(Clone, Copy, Default)]
pub struct Position {
    pub input: InputId,
    pub turn: Turn,
    pub call: CallId,
}

#[derive(Default)]
pub struct Timeline {
    pub calls: Ring<Call>,
    pub inputs: Ring<Input>,
    pub outputs: Ring<Output>,
    /// The undecided ones, in order of start.
    pub requests: Vec<Request>,
    /// When each input is believed to have been answered. It numbers them as `inputs` does.
    pub answers: Inputs,
    /// By slot: a call's number, or a request's place.
    places: Vec<u32>,
    pub watermark_ns: i64,
}

fn slot_of(key: u64) -> Slot {
    (key & (IS_CALL - 1)) as Slot
}

impl Timeline {
    pub fn end(&self) -> Position {
        Position { input: self.inputs.end(), turn: self.outputs.end(), call: self.calls.end() }
    }

    /// Adds a round's spans, and lists their messages in order. `keys` is a buffer.
    pub fn admit(
        &mut self,
        window: &Window,
        changes: &Changes,
        model: &mut Model,
        keys: &mut Vec<u64>,
        messages: &mut Vec<Message>,
    ) {
        self.places.resize(window.slots(), NONE);
        self.sort(window, changes, keys);
        messages.clear();
        let mut previous_ns = -1;
        for &key in keys.iter() {
            let (slot, span) = (slot_of(key), window.span(slot_of(key)));
            messages.push(match (key & IS_OUTPUT != 0, key & IS_CALL != 0) {
                (false, false) => self.add_request(slot, span, model),
                (true, true) => self.add_call(slot, span, model, &mut previous_ns),
                // The full matcher has decided it while it was open.
                (false, true) if self.calls.get(self.places[slot as usize]).is_none_or(|it| it.slot != slot) => {
                    continue;
                }
                (false, true) => self.end_call(slot, span),
                (true, false) => self.end_request(slot, span),
            });
        }
    }

    fn sort(&self, window: &Window, changes: &Changes, keys: &mut Vec<u64>) {
        let time = |at_ns: i64| (clamp_time(at_ns) - self.watermark_ns).clamp(-KEY_REACH_NS, KEY_REACH_NS - 2);
        let key = |time: i64, flags: u64, slot| ((time + KEY_REACH_NS) as u64) << TIME_SHIFT | flags | u64::from(slot);
        keys.clear();
        for (slots, are_new) in [(&changes.admitted, true), (&changes.closed, false)] {
            for &slot in slots {
                let span = window.span(slot);
                let (start, flags) =
                    (time(span.start_ns), u64::from(span.kind == Kind::Client) * (IS_OUTPUT | IS_CALL));
                keys.extend(are_new.then(|| key(start, flags, slot)));
                if let Some(end_ns) = span.end_ns.filter(|_| window.phase(slot) == Phase::Finished) {
                    keys.push(key(time(end_ns).max(start + 1), flags ^ IS_OUTPUT, slot));
                }
            }
        }
        keys.sort_unstable();
        for tied in keys.chunk_by_mut(|a, b| a >> SLOT_BITS == b >> SLOT_BITS).filter(|tied| tied.len() > 1) {
            tied.sort_by_key(|&key| {
                let span = window.span(slot_of(key));
                (span.start_ns, span.local.port, span.peer.port, span.seq)
            });
        }
    }

    fn add_input(&mut self, at_ns: i64, kind: InputKind, returned: CallId) -> InputId {
        let Position { turn, call, .. } = self.end();
        self.answers.push(at_ns, kind);
        self.inputs.push(Input {
            at_ns,
            call: returned,
            next_call: call,
            next_turn: turn,
            due_turn: turn,
            due_call: call,
            wait: 0,
            busy: 0,
        })
    }

    fn add_request(&mut self, slot: Slot, span: &Span, model: &mut Model) -> Message {
        let (start_ns, method) = (clamp_time(span.start_ns), model.method_of(span));
        let arrival = self.add_input(start_ns, InputKind::arrival(method), NONE);
        self.places[slot as usize] = self.requests.len() as u32;
        self.requests.push(Request { start_ns, end_ns: NEVER_NS, slot, arrival, turn: NONE, method, failed: false });
        Message::Arrival(method)
    }

    /// Calls that start together, as in one packet, are moved apart, so that their order shows in their gaps.
    fn add_call(&mut self, slot: Slot, span: &Span, model: &mut Model, previous_ns: &mut i64) -> Message {
        let (at_ns, class, id) = (clamp_time(span.start_ns), model.class_of(span), self.calls.end());
        let last_ns = self.calls.get(id.wrapping_sub(1)).map_or(-1, |last| last.start_ns);
        let step_ns = if last_ns - at_ns < TIE_SPREAD_NS_MAX / 2 { TIE_STEP_NS } else { 1 };
        let start_ns = if at_ns > last_ns { at_ns } else { last_ns + step_ns };
        self.places[slot as usize] = id;
        self.calls.push(Call {
            start_ns,
            end_ns: NEVER_NS,
            price: 0.0,
            slot,
            turn: self.outputs.push(Output { at_ns: start_ns, next_input: self.inputs.end(), class }),
            input: NONE,
            guess: Guess { owner: NONE, burst: id, state: BLANK, calls_out: 1 },
            class,
            failed: false,
            is_decided: false,
            is_tied: at_ns == std::mem::replace(previous_ns, at_ns),
        });
        Message::Call
    }

    fn end_call(&mut self, slot: Slot, span: &Span) -> Message {
        let (id, end_ns) = (self.places[slot as usize], clamp_time(span.last_ns()));
        let input = self.add_input(end_ns, InputKind::return_of(self.calls[id].class), id);
        let call = &mut self.calls[id];
        (call.end_ns, call.failed, call.input) = (end_ns, span.failed(), input);
        Message::Return(id)
    }

    fn end_request(&mut self, slot: Slot, span: &Span) -> Message {
        let request = &mut self.requests[self.places[slot as usize] as usize];
        (request.end_ns, request.failed) = (clamp_time(span.last_ns()), span.failed());
        request.turn =
            self.outputs.push(Output { at_ns: request.end_ns, next_input: self.inputs.end(), class: Class::SUCCESS });
        Message::Response(request.arrival)
    }

    /// Call it when requests have left. Drops the messages from before these.
    pub fn tidy(&mut self, needed: Position) {
        self.requests.iter().zip(0..).for_each(|(request, place)| self.places[request.slot as usize] = place);
        let needed_ns = self.inputs.get(needed.input).map_or(self.watermark_ns, |input| input.at_ns);
        self.answers.trim(needed_ns, self.watermark_ns);
        self.calls.drop_before(needed.call);
        self.inputs.drop_before(needed.input);
        self.outputs.drop_before(needed.turn);
    }
}
