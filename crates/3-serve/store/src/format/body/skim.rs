//! Reads only what most queries ask of a trace. It names no instance, leaves the facts unread, and allocates nothing.

use std::sync::Arc;

use reqpath_records::{
    Exchange, Form, Inference, Instance, Kind, Name, PlacedSpan, Protocol, Span, SpanId, Trace, TraceId,
};

use super::{CHILDREN_IN_SHAPE, Dictionary, Frame, OfInstance, OfOperation, OfPart, Shape, flag};
use crate::TraceSummary;
use crate::format::packing::{Unpacker, menu};
use crate::format::rows::Row;
use crate::format::{Corrupt, confidence_of};

/// Its traces have only the fields of [`Detail::Root`](reqpath_traceql::Detail) or of an outline.
#[derive(Default)]
pub(crate) struct Skimmer {
    trace: Option<Trace>,
    /// The dictionary that `operations` are of.
    dictionary: Option<Arc<Dictionary>>,
    operations: Vec<Option<Operation>>,
    /// Each frame with the number of children still to come.
    path: Vec<(Frame, i64)>,
}

#[derive(Clone, Copy)]
struct Operation {
    service: u32,
    instance: Instance,
    method: Name,
    kind: Kind,
    /// `None` if its spans differ in these, so that only their facts can tell.
    dialect: Option<(Option<Protocol>, Option<Exchange>)>,
}

/// Only its service is real.
pub(crate) fn stand_in(service: Name) -> Instance {
    Instance::new(service, service, service)
}

pub(crate) fn blank_trace(id: TraceId, spans: Vec<PlacedSpan>) -> Trace {
    let (sealed_ns, confidence, doubt, reasons, notes, caused_by, first_failure) = Default::default();
    Trace { id, sealed_ns, confidence, doubt, reasons, notes, caused_by, first_failure, spans }
}

pub(crate) fn blank(instance: Instance, kind: Kind, method: Name) -> PlacedSpan {
    let span = Span::new(SpanId(0), instance, kind, method, 0);
    PlacedSpan {
        span,
        parent: None,
        start_ns: 0,
        end_ns: None,
        inference: None,
        unobserved_beyond: false,
        callee: None,
    }
}

impl Operation {
    #[cold]
    fn of(dictionary: &Dictionary, number: u32) -> Result<Self, Corrupt> {
        let &(service, method, kind) = dictionary.operations.get(number as usize).ok_or(Corrupt::BAD_REFERENCE)?;
        let forms = dictionary.facts.iter().flat_map(|facts| facts.forms_of(number));
        let facts = forms.map(Form::repeating_facts);
        let mut dialects = facts.map(|facts| (facts.protocol, facts.exchange));
        let first = dialects.next().unwrap_or_default();
        Ok(Operation {
            service,
            instance: stand_in(dictionary.services.get(service)?),
            method: dictionary.methods.get(method)?,
            kind,
            dialect: dialects.all(|other| other == first).then_some(first),
        })
    }
}

impl Skimmer {
    /// For a trace in which no span failed.
    pub fn root(&mut self, summary: &TraceSummary) -> &Trace {
        let TraceSummary { id, entry, start_ns, duration_ns, .. } = *summary;
        let mut spans = self.trace.take().map_or(Vec::new(), |trace| trace.spans);
        spans.clear();
        let end_ns = duration_ns.map(|duration_ns| start_ns.saturating_add(duration_ns));
        spans.push(PlacedSpan { start_ns, end_ns, ..blank(stand_in(entry.service), entry.kind, entry.method) });
        self.trace.insert(blank_trace(id, spans))
    }

    /// Published. `None` for the rare trace that must be decoded whole.
    pub fn outline(&mut self, dictionary: &Arc<Dictionary>, row: &Row, body: &[u8]) -> Result<Option<&Trace>, Corrupt> {
        if self.dictionary.as_ref().is_none_or(|known| !Arc::ptr_eq(known, dictionary)) {
            (self.dictionary, self.operations) = (Some(dictionary.clone()), vec![None; dictionary.operations.len()]);
        }
        let mut values = dictionary.codes.unpack(body);
        let (mut trace, reordered) = dictionary.header(row.summary.id, &mut values)?;
        trace.spans = self.trace.take().map_or(Vec::new(), |trace| trace.spans);
        let is_read = !reordered && self.walk(dictionary, &mut values, &mut trace.spans, row.summary.spans as usize)?;
        row.sealed_ns.filter(|_| is_read).into_iter().for_each(|sealed_ns| trace.publish(sealed_ns));
        Ok(Some(&*self.trace.insert(trace)).filter(|_| is_read))
    }

    /// Writes over the spans that are there. It reads the same values in the same order as the decoder.
    fn walk(
        &mut self,
        dictionary: &Dictionary,
        values: &mut Unpacker,
        spans: &mut Vec<PlacedSpan>,
        count: usize,
    ) -> Result<bool, Corrupt> {
        self.path.clear();
        for at in 0..count {
            let parent = self.path.last().map(|(parent, _)| parent);
            let (owner, context) = Shape::menu_under(parent);
            let shape = *values.pick(context, menu(&dictionary.shapes, owner))?;
            let operation = match self.operations.get_mut(shape.operation as usize).ok_or(Corrupt::BAD_REFERENCE)? {
                Some(known) => *known,
                unknown => *unknown.insert(Operation::of(dictionary, shape.operation)?),
            };
            let Some((protocol, exchange)) = operation.dialect else { return Ok(false) };
            let children = match shape.children {
                CHILDREN_IN_SHAPE => values.get(OfOperation::Children.at(shape.operation)),
                few => few.into(),
            };
            let frame = enter(dictionary, values, at as u32, shape, operation.service, parent)?;
            let parent_port = parent.map(|parent| spans[parent.at as usize].span.local.port);
            if at == spans.len() {
                spans.push(blank(operation.instance, operation.kind, operation.method));
            }
            let placed = &mut spans[at];
            (placed.parent, placed.start_ns) = (parent.map(|parent| parent.at), frame.start_ns);
            placed.unobserved_beyond = shape.has(flag::UNOBSERVED_BEYOND);
            let span = &mut placed.span;
            (span.instance, span.method, span.kind) = (operation.instance, operation.method, operation.kind);
            (span.facts.protocol, span.facts.exchange) = (protocol, exchange);
            (span.status, span.opaque) = (shape.status, shape.has(flag::OPAQUE));
            span.error = shape.has(flag::OUTCOME_SEEN).then_some(shape.has(flag::FAILED));
            (span.local.port, span.peer.port) = ports(values, &frame, parent_port);
            placed.inference = skip_to_inference(values, &frame, parent_port.is_some());
            self.path.push((frame, children));
            while let Some((frame, _)) = self.path.pop_if(|(_, children)| *children == 0) {
                let last_ns = leave(values, &frame, &mut spans[..=at]);
                let Some((parent, children)) = self.path.last_mut() else {
                    spans.truncate(at + 1);
                    return Ok(true);
                };
                parent.child_left(frame.start_ns, last_ns);
                *children -= 1;
            }
        }
        Err(Corrupt::new("a trace has more spans than its row says"))
    }
}

#[inline]
fn enter(
    dictionary: &Dictionary,
    values: &mut Unpacker,
    at: u32,
    shape: Shape,
    service: u32,
    parent: Option<&Frame>,
) -> Result<Frame, Corrupt> {
    let instance = match parent {
        Some(parent) if shape.has(flag::SAME_INSTANCE) => parent.instance,
        _ => {
            *values.pick(OfOperation::Instance.at(shape.operation), menu(&dictionary.instances_by_service, service))?
        }
    };
    let (context, from_ns) = shape.start_from(parent);
    let start_ns = values.get(context).wrapping_add(from_ns);
    match parent {
        Some(_) if shape.has(flag::SAME_SHIFT) => {}
        Some(_) if shape.has(flag::SAME_INSTANCE) => _ = values.get(OfInstance::Stretch.at(instance)),
        _ => _ = values.get(OfInstance::Shift.at(instance)),
    }
    Ok(Frame::new(at, shape, instance, start_ns, 0))
}

/// The local one and the peer's.
#[inline]
fn ports(values: &mut Unpacker, frame: &Frame, parent_port: Option<u16>) -> (u16, u16) {
    let operation = frame.shape.operation;
    values.get(OfInstance::Address.at(frame.instance));
    let local = values.get(OfOperation::LocalPort.at(operation)) as u16;
    if frame.has(flag::PEER_IS_CHILD) {
        return (local, local);
    }
    if parent_port.is_none() || !frame.has(flag::SAME_PEER_ADDRESS) {
        values.get(OfOperation::PeerAddress.at(operation));
    }
    let known = parent_port.filter(|_| frame.has(flag::SAME_PEER_PORT));
    (local, known.unwrap_or_else(|| values.get(OfOperation::PeerPort.at(operation)) as u16))
}

/// Without its runners-up.
#[inline]
fn skip_to_inference(values: &mut Unpacker, frame: &Frame, has_parent: bool) -> Option<Inference> {
    let (operation, instance) = (frame.shape.operation, frame.instance);
    let is_written = |same| !has_parent || !frame.has(same);
    values.get(OfInstance::Id.at(instance));
    if is_written(flag::SAME_SEQ) {
        values.get(OfPart::Seq as u32);
    }
    if is_written(flag::SAME_SIZES) {
        values.get(OfOperation::RequestBytes.at(operation));
        values.get(OfOperation::ResponseBytes.at(operation));
    }
    if is_written(flag::SAME_THREAD) {
        values.get(OfInstance::Thread.at(instance));
    }
    if !frame.has(flag::ENDS_ON_OWN_THREAD) {
        values.get(OfInstance::Thread.at(instance));
    }
    frame.has(flag::INFERRED).then(|| {
        let confidence = confidence_of(values.get(OfOperation::Doubt.at(operation)));
        for _ in 0..values.get(OfOperation::RunnersUp.at(operation)) as u16 {
            values.get(OfInstance::Id.at(instance));
            values.get(OfPart::RunnerUpDoubt as u32);
        }
        Inference { confidence, runners_up: Box::default() }
    })
}

/// Returns the span's last time.
#[inline]
fn leave(values: &mut Unpacker, frame: &Frame, spans: &mut [PlacedSpan]) -> i64 {
    let at = frame.at as usize;
    spans[at].end_ns =
        frame.has(flag::ENDED).then(|| values.get(frame.end_context()).wrapping_add(frame.busy_until_ns));
    if frame.has(flag::STRETCHED) {
        values.get(OfInstance::Stretch.at(frame.instance));
    }
    if frame.has(flag::PEER_IS_CHILD) && at + 1 < spans.len() {
        spans[at].span.peer.port = spans[at + 1].span.local.port;
    }
    spans[at].last_ns()
}
