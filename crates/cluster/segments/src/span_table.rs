//! Sealed traces on their way into a segment, as rows of numbers.
//!
//! A span's names and flags are looked up once, as it is added. All later work finds what it needs of them in an array,
//! by the number of the span's [`Source`] or [`SpanClass`].

use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use branches::prefetch_read_data;
use reqpath_records::{
    Callee, Endpoint, Facts, Form, Inference, Instance, Kind, Labels, Name, PlacedSpan, RunnerUp, Span, SpanId, Trace,
};

use crate::packing::Numbering;

/// It holds all of a trace but what only serves to build its tree: `shares`, and the facts that are not stored.
#[derive(Default)]
pub struct SpanTable {
    /// Each without its spans.
    heads: Vec<Trace>,
    /// Where each trace's rows end.
    ends: Vec<u32>,
    rows: Vec<SpanRow>,
    /// For each span its facts' numbers, and then the id and the confidence of each runner-up.
    extras: Vec<i64>,
    sources: Numbering<Source>,
    /// Of each source, which saves a wait for its instance.
    services: Vec<Name>,
    classes: Numbering<SpanClass>,
    first_row_of_class: Vec<u32>,
}

/// Where spans were recorded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Source {
    pub instance: Instance,
    pub labels: Option<Labels>,
    pub address: [u8; 16],
}

/// What spans of one sort have in common, on whichever instance.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SpanClass {
    pub service: Name,
    pub method: Name,
    pub kind: Kind,
    pub status: u16,
    pub error: Option<bool>,
    pub opaque: bool,
    pub has_end: bool,
    pub has_raw_end: bool,
    pub is_inferred: bool,
    pub unobserved_beyond: bool,
    pub has_labels: bool,
    pub callee: Option<Callee>,
    /// Without labels.
    pub form: Form,
}

#[derive(Clone, Copy)]
#[repr(C)]
pub struct SpanRow {
    pub id: SpanId,
    pub ordinal: u64,
    /// After clock correction. With no end, the last time is the start.
    pub start_ns: i64,
    pub last_ns: i64,
    /// Corrected minus raw time at the start, and how much more that is at the end.
    pub shift_ns: i64,
    pub stretch_ns: i64,
    pub source: u32,
    pub class: u32,
    parent: u32,
    pub seq: u32,
    pub req_bytes: u32,
    pub resp_bytes: u32,
    pub thread: u32,
    pub end_thread: u32,
    /// Zero unless its class is inferred.
    pub confidence: f32,
    pub runners_up: u32,
    first_extra: u32,
    pub local_port: u16,
    pub peer: Endpoint,
}

/// By then the processor has noticed that they are read in order.
const WARMED_ROWS_MAX: usize = 24;
const NO_PARENT: u32 = u32::MAX;

impl SpanRow {
    /// An index into its trace's rows.
    #[inline]
    pub fn parent(&self) -> Option<usize> {
        (self.parent != NO_PARENT).then_some(self.parent as usize)
    }
}

// Names are hashed by address, which reads no memory. Numbers go by first sight, so no result depends on it.
impl Hash for Source {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_usize(self.instance.as_ptr().addr() ^ self.labels.map_or(0, |it| it.name().as_ptr().addr() << 20));
        state.write_u128(u128::from_ne_bytes(self.address));
    }
}

impl Hash for SpanClass {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        let flags = [self.kind == Kind::Client, self.has_end, self.is_inferred, self.unobserved_beyond];
        let small = flags.iter().fold(usize::from(self.status), |bits, &flag| bits << 1 | usize::from(flag));
        state.write_usize(self.service.as_ptr().addr() ^ small << 44);
        state.write_usize(self.method.as_ptr().addr());
        self.form.hash(state);
        self.callee.into_iter().for_each(|callee| callee.hash(state));
    }
}

impl SpanTable {
    /// With room for as much as the other holds, since one commit is much like the last.
    pub fn sized_like(other: &SpanTable) -> Self {
        let with_slack = |length: usize| length + length / 4;
        SpanTable {
            heads: Vec::with_capacity(with_slack(other.heads.len())),
            rows: Vec::with_capacity(with_slack(other.rows.len())),
            extras: Vec::with_capacity(with_slack(other.extras.len())),
            sources: Numbering::with_capacity(other.sources.list.len()),
            classes: Numbering::with_capacity(other.classes.list.len()),
            ..SpanTable::default()
        }
    }

    pub fn push(&mut self, trace: &Trace) {
        self.rows.reserve(trace.spans.len());
        trace.spans.iter().for_each(|placed| self.push_span(placed));
        self.ends.push(self.rows.len() as u32);
        self.heads.push(with_spans(trace, Vec::new()));
    }

    #[inline]
    fn push_span(&mut self, placed: &PlacedSpan) {
        let PlacedSpan { span, inference, .. } = placed;
        let source = self.sources.number(Source {
            instance: span.instance,
            labels: span.facts.labels,
            address: span.local.octets,
        });
        if source as usize == self.services.len() {
            self.services.push(span.instance.service());
        }
        let facts = Facts { labels: None, ..span.facts.stored() };
        let class = self.classes.number(SpanClass {
            service: self.services[source as usize],
            method: span.method,
            kind: span.kind,
            status: span.status,
            error: span.error,
            opaque: span.opaque,
            has_end: placed.end_ns.is_some(),
            has_raw_end: span.end_ns.is_some(),
            is_inferred: inference.is_some(),
            unobserved_beyond: placed.unobserved_beyond,
            has_labels: span.facts.labels.is_some(),
            callee: placed.callee,
            form: Form::of(&facts),
        });
        if class as usize == self.first_row_of_class.len() {
            self.first_row_of_class.push(self.rows.len() as u32);
        }
        let (first_extra, runners_up) =
            (self.extras.len() as u32, inference.as_ref().map_or(&[][..], |it| &it.runners_up));
        facts.for_each_number(span.id, |_, number| self.extras.push(number));
        runners_up.iter().for_each(|it| self.extras.extend([it.parent.0 as i64, it.confidence.to_bits().into()]));
        let (last_ns, shift_ns) = (placed.last_ns(), placed.start_ns.wrapping_sub(span.start_ns));
        self.rows.push(SpanRow {
            id: span.id,
            ordinal: span.ordinal,
            start_ns: placed.start_ns,
            last_ns,
            shift_ns,
            stretch_ns: span.end_ns.map_or(0, |raw_end_ns| last_ns.wrapping_sub(raw_end_ns).wrapping_sub(shift_ns)),
            source,
            class,
            parent: placed.parent.unwrap_or(NO_PARENT),
            seq: span.seq,
            req_bytes: span.req_bytes,
            resp_bytes: span.resp_bytes,
            thread: span.thread,
            end_thread: span.end_thread,
            confidence: inference.as_ref().map_or(0.0, |inference| inference.confidence),
            runners_up: runners_up.len() as u32,
            first_extra,
            local_port: span.local.port,
            peer: span.peer,
        });
    }

    pub fn trace_count(&self) -> usize {
        self.heads.len()
    }

    /// Of all its traces, in order.
    pub fn rows(&self) -> &[SpanRow] {
        &self.rows
    }

    /// The root first, and every parent before its children.
    #[inline]
    pub fn rows_of(&self, trace: usize) -> &[SpanRow] {
        &self.rows[run(&self.ends, trace)]
    }

    /// Asks for the memory of a trace that will soon be read.
    #[inline]
    pub fn warm(&self, trace: usize) {
        for row in self.rows_of(trace).iter().take(WARMED_ROWS_MAX) {
            prefetch_read_data::<_, 0>(row);
            prefetch_read_data::<_, 0>(&row.peer);
        }
        prefetch_read_data::<_, 0>(&self.heads[trace]);
    }

    /// All of the trace but its spans.
    #[inline]
    pub fn head(&self, trace: usize) -> &Trace {
        &self.heads[trace]
    }

    pub fn head_mut(&mut self, trace: usize) -> &mut Trace {
        &mut self.heads[trace]
    }

    #[inline]
    pub fn sources(&self) -> &[Source] {
        &self.sources.list
    }

    #[inline]
    pub fn classes(&self) -> &[SpanClass] {
        &self.classes.list
    }

    /// A span of each class, in their order.
    pub fn examples(&self) -> impl Iterator<Item = PlacedSpan> {
        self.first_row_of_class.iter().map(|&row| self.span(&self.rows[row as usize]))
    }

    /// They begin with one for each tag of the row's form.
    #[inline]
    pub fn numbers_from(&self, row: &SpanRow) -> &[i64] {
        &self.extras[row.first_extra as usize..]
    }

    #[inline]
    pub fn runners_up(&self, row: &SpanRow) -> impl Iterator<Item = RunnerUp> {
        let pairs = match row.runners_up as usize {
            0 => &[],
            count => &self.numbers_from(row)[self.classes()[row.class as usize].form.tags().count()..][..2 * count],
        };
        let runner_up =
            |&[id, bits]: &[i64; 2]| RunnerUp { parent: SpanId(id as u64), confidence: f32::from_bits(bits as u32) };
        pairs.as_chunks().0.iter().map(runner_up)
    }

    #[inline]
    pub fn span(&self, row: &SpanRow) -> PlacedSpan {
        let (source, class) = (&self.sources()[row.source as usize], &self.classes()[row.class as usize]);
        let (mut facts, mut numbers) = (Facts::default(), self.numbers_from(row).iter());
        let number = |_| Ok::<_, Infallible>(*numbers.next().expect("each tag has a number"));
        let Ok(()) = class.form.fill(&mut facts, row.id, number);
        facts.labels = source.labels;
        let span = Span {
            id: row.id,
            ordinal: row.ordinal,
            instance: source.instance,
            kind: class.kind,
            method: class.method,
            start_ns: row.start_ns.wrapping_sub(row.shift_ns),
            end_ns: class.has_raw_end.then_some(row.last_ns.wrapping_sub(row.shift_ns).wrapping_sub(row.stretch_ns)),
            local: Endpoint { octets: source.address, port: row.local_port },
            peer: row.peer,
            seq: row.seq,
            status: class.status,
            error: class.error,
            opaque: class.opaque,
            req_bytes: row.req_bytes,
            resp_bytes: row.resp_bytes,
            thread: row.thread,
            end_thread: row.end_thread,
            shares: None,
            facts,
        };
        let inference = || Inference { confidence: row.confidence, runners_up: self.runners_up(row).collect() };
        PlacedSpan {
            span,
            parent: row.parent().map(|parent| parent as u32),
            start_ns: row.start_ns,
            end_ns: class.has_end.then_some(row.last_ns),
            inference: class.is_inferred.then(inference),
            unobserved_beyond: class.unobserved_beyond,
            callee: class.callee,
        }
    }

    pub fn trace(&self, trace: usize) -> Trace {
        with_spans(&self.heads[trace], self.rows_of(trace).iter().map(|row| self.span(row)).collect())
    }

    /// Moves the corrected times back, and leaves the raw ones.
    pub fn move_back(&mut self, by_ns: i64) {
        for row in &mut self.rows {
            let (start_ns, last_ns) = (row.start_ns.saturating_sub(by_ns), row.last_ns.saturating_sub(by_ns));
            let (at_start_ns, at_end_ns) = (start_ns.wrapping_sub(row.start_ns), last_ns.wrapping_sub(row.last_ns));
            (row.start_ns, row.last_ns, row.shift_ns) = (start_ns, last_ns, row.shift_ns.wrapping_add(at_start_ns));
            row.stretch_ns = row.stretch_ns.wrapping_add(at_end_ns.wrapping_sub(at_start_ns));
        }
    }
}

impl<T: std::borrow::Borrow<Trace>> FromIterator<T> for SpanTable {
    fn from_iter<I: IntoIterator<Item = T>>(traces: I) -> Self {
        let mut table = SpanTable::default();
        traces.into_iter().for_each(|trace| table.push(trace.borrow()));
        table
    }
}

fn with_spans(trace: &Trace, spans: Vec<PlacedSpan>) -> Trace {
    Trace { reasons: trace.reasons.clone(), notes: trace.notes.clone(), spans, ..*trace }
}

/// One of several runs that follow each other, given their ends.
#[inline]
pub fn run(ends: &[u32], number: usize) -> Range<usize> {
    number.checked_sub(1).map_or(0, |previous| ends[previous] as usize)..ends[number] as usize
}
