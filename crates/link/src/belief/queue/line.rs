//! The messages that a process received, in order of arrival, and those that it sent.

use std::collections::VecDeque;

use reqpath_records::{Kind, Span, SpanId};

use crate::model::{Class, Method, Model};
use crate::window::{Changes, Phase, Slot, Window, clamp_time};

/// Counts the inputs since the queue was first watched.
pub type Place = i64;

/// A kind of message: first those of calls, by class, then those of requests, by method. Many classes share a kind.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Label(pub u8);

impl Label {
    pub const COUNT: usize = 64;
    const HALF: u16 = Self::COUNT as u16 / 2;
    const FAILED_RETURN: Label = Label(Self::HALF as u8 - 1);

    fn of(span: &Span, model: &mut Model) -> Self {
        match span.kind {
            Kind::Client => Label::of_call(model.class_of(span)),
            Kind::Server => Label::of_request(model.method_of(span)),
        }
    }

    pub fn of_call(class: Class) -> Self {
        Label((class.0 % (Self::HALF - 1)) as u8)
    }

    pub fn of_request(method: Method) -> Self {
        Label((Self::HALF + method.0 % Self::HALF) as u8)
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
}

/// A request's arrival, or a call's return.
#[derive(Clone, Copy)]
pub struct Input {
    pub message: Message,
    /// Its slot may be another span's by the time that it is taken up.
    pub span: SpanId,
    /// The queue's head has passed it.
    pub is_taken: bool,
    pub is_answered: bool,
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
    pub fn of(window: &Window, changes: &'a Changes, model: &mut Model, watermark_ns: i64) -> Self {
        let (mut inputs, mut outputs) = (Vec::new(), Vec::new());
        let admitted = changes.admitted.iter().map(|&slot| (slot, true));
        for (slot, is_new) in admitted.chain(changes.closed.iter().map(|&slot| (slot, false))) {
            let span = window.span(slot);
            let (start_ns, label) = (clamp_time(span.start_ns), Label::of(span, model));
            let start = is_new.then_some(Message { at_ns: start_ns, start_ns, slot, label });
            let label = if span.kind == Kind::Client && span.failed() { Label::FAILED_RETURN } else { label };
            let end = Message { at_ns: clamp_time(span.last_ns()), start_ns, slot, label };
            let end = (window.phase(slot) == Phase::Finished && span.end_ns.is_some()).then_some(end);
            let (input, output) = if span.kind == Kind::Server { (start, end) } else { (end, start) };
            inputs.extend(input.map(|message| Input { message, span: span.id, is_taken: false, is_answered: false }));
            outputs.extend(output);
        }
        inputs.sort_by_key(|input| (input.message.at_ns, input.message.start_ns));
        outputs.sort_by_key(|output| output.at_ns);
        let (slots, surplus) = (window.slots(), window.open_surplus());
        Traffic { inputs, outputs, admitted: &changes.admitted, slots, surplus, watermark_ns }
    }
}

/// The inputs that may still be waiting, and a few before them.
#[derive(Default)]
pub struct Line {
    inputs: VecDeque<Input>,
    pub first: Place,
}

impl Line {
    pub fn end(&self) -> Place {
        self.first + self.inputs.len() as Place
    }

    #[inline]
    pub fn get(&self, place: Place) -> Option<&Input> {
        self.inputs.get((place - self.first) as usize)
    }

    pub fn get_mut(&mut self, place: Place) -> Option<&mut Input> {
        self.inputs.get_mut((place - self.first) as usize)
    }

    pub fn extend(&mut self, inputs: &[Input]) {
        self.inputs.extend(inputs);
    }

    /// The first input to arrive at this time or later.
    pub fn place_from(&self, from_ns: i64) -> Place {
        self.first + self.inputs.partition_point(|input| input.message.at_ns < from_ns) as Place
    }

    pub fn forget_before(&mut self, place: Place) {
        let count = place.clamp(self.first, self.end()) - self.first;
        self.inputs.drain(..count as usize);
        self.first += count;
    }
}
