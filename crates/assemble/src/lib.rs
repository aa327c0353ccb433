//! Turns the fragments of all hosts into sealed traces. For now each fragment is sealed alone, as incomplete.

use bytes::Bytes;
use reqpath_records::{Fragment, Inference, Linked, Name, PlacedSpan, Span, Trace, TraceId};
use serde::{Deserialize, Serialize};

#[derive(Debug, thiserror::Error)]
#[error("an assembler's message is malformed: {0}")]
pub struct MalformedMessage(&'static str);

#[derive(Default)]
pub struct Step {
    pub outgoing: Vec<(usize, Bytes)>,
    pub sealed: Vec<Trace>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClockReport {
    pub host: Name,
    /// Host time minus cluster time.
    pub offset_ns: i64,
    pub uncertainty_ns: i64,
    pub drift_ppm: f64,
    pub far_off: bool,
    /// When the clock last jumped, in cluster time.
    pub stepped_ns: Option<i64>,
}

pub struct Assembler {
    tag: u16,
    held: Vec<Vec<PlacedSpan>>,
    horizon_ns: i64,
}

impl Assembler {
    pub fn new(_shards: usize, tag: u16) -> Self {
        Assembler { tag, held: Vec::new(), horizon_ns: i64::MIN }
    }

    pub fn enter_view(&mut self, _me: usize, _members: usize) {
        self.held.clear();
    }

    pub fn accept(&mut self, linked: &[&Linked]) {
        let place = |span: Span, inference: Option<Inference>| PlacedSpan {
            span,
            parent: inference.as_ref().map(|_| 0),
            start_ns: span.start_ns,
            end_ns: span.end_ns.map(|_| span.last_ns()),
            inference,
            unobserved_beyond: false,
        };
        for fragment in linked.iter().flat_map(|linked| &linked.fragments) {
            let mut spans = vec![place(*fragment.head(), None)];
            if let Fragment::Request { calls, .. } = fragment {
                spans.extend(calls.iter().map(|call| place(call.span, Some(call.inference.clone()))));
            }
            self.held.push(spans);
        }
    }

    pub fn receive(&mut self, _from: usize, _message: Bytes) -> Result<(), MalformedMessage> {
        Err(MalformedMessage("none is expected"))
    }

    pub fn step(&mut self, now_ns: i64, horizon_ns: i64) -> Step {
        self.horizon_ns = horizon_ns;
        let sealed = self.held.drain(..).map(|spans| Trace {
            id: TraceId::new(now_ns, self.tag, spans[0].span.id),
            sealed_ns: None,
            reasons: vec!["not_joined".into()],
            caused_by: None,
            first_failure: None,
            spans,
        });
        Step { outgoing: Vec::new(), sealed: sealed.collect() }
    }

    pub fn least_horizon_ns(&self) -> i64 {
        self.horizon_ns
    }

    pub fn held_spans(&self) -> usize {
        self.held.iter().map(Vec::len).sum()
    }

    pub fn clock_reports(&self) -> Vec<ClockReport> {
        Vec::new()
    }
}
