//! The messages that a process received and sent in one round.

use std::hash::BuildHasher;

use reqpath_records::{Kind, SpanId};
use rustc_hash::FxBuildHasher;

use super::Repertoire;
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// A hash of a connection's two ends.
pub type Connection = u64;

const REFUTING_SHARE: f32 = 0.2;

/// A kind of message: first those of calls, by class, then those of requests, by method. Many classes share a kind.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Label(pub u8);

impl Label {
    pub const COUNT: usize = 64;
    const HALF: u16 = Self::COUNT as u16 / 2;
    const FAILED_RETURN: Label = Label(Self::HALF as u8 - 1);

    pub fn of_call(class: u16) -> Self {
        Label((class % (Self::HALF - 1)) as u8)
    }

    pub fn of_request(method: u16) -> Self {
        Label((Self::HALF + method % Self::HALF) as u8)
    }

    pub fn is_request(self) -> bool {
        u16::from(self.0) >= Self::HALF
    }

    pub fn index(self) -> usize {
        usize::from(self.0) % Self::COUNT
    }
}

/// The start or the end of a span.
#[derive(Clone, Copy)]
pub struct Message {
    pub at_ns: i64,
    /// Its span's start.
    pub start_ns: i64,
    pub slot: Slot,
    pub label: Label,
    pub connection: Connection,
}

/// A request's arrival, or a call's return.
#[derive(Clone, Copy)]
pub struct Input {
    pub message: Message,
    /// Its slot may be another span's by the time that it is taken up.
    pub span: SpanId,
}

/// One round's messages, each list in order of time.
pub struct Traffic<'a> {
    pub inputs: Vec<Input>,
    pub outputs: Vec<Message>,
    pub admitted: &'a [Slot],
    pub slots: usize,
    /// Open requests less open calls, at its end: the queue, if no request sleeps or has two calls out.
    pub surplus: i64,
    pub watermark_ns: i64,
}

impl<'a> Traffic<'a> {
    pub fn of(window: &Window, changes: &'a Changes, plans: &mut dyn Repertoire, watermark_ns: i64) -> Self {
        let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
        let admitted = changes.admitted.iter().map(|&slot| (slot, true));
        for (slot, is_new) in admitted.chain(changes.closed.iter().map(|&slot| (slot, false))) {
            let span = window.span(slot);
            let (start_ns, label) = (clamp_time(span.start_ns), plans.label(span));
            let connection = FxBuildHasher.hash_one((span.local.port, span.peer));
            let start = Message { at_ns: start_ns, start_ns, slot, label, connection };
            let label = if span.kind == Kind::Client && span.failed() { Label::FAILED_RETURN } else { label };
            let end = Message { at_ns: clamp_time(span.last_ns()), label, ..start };
            let start = is_new.then_some(start);
            let end = (window.phase(slot) == Phase::Finished && span.end_ns.is_some()).then_some(end);
            let (input, output) = if span.kind == Kind::Server { (start, end) } else { (end, start) };
            inputs.extend(input.map(|message| Input { message, span: span.id }));
            outputs.extend(output);
        }
        inputs.sort_by_key(|input| (input.message.at_ns, input.message.start_ns));
        outputs.sort_by_key(|output| output.at_ns);
        let (slots, surplus) = (window.slots(), window.open_surplus());
        Traffic { inputs, outputs, admitted: &changes.admitted, slots, surplus, watermark_ns }
    }

    /// Whether many of the requests that responded are supposed to be still waiting, so that the queue is not as believed.
    pub fn refutes(&self, is_waiting: impl Fn(&Message) -> bool) -> bool {
        let responses = self.outputs.iter().filter(|output| output.label.is_request());
        responses.clone().filter(|response| is_waiting(response)).count() as f32
            > REFUTING_SHARE * responses.count() as f32
    }
}
