//! A segment that is being written, from new traces or from other segments.

use reqpath_records::{Fingerprint, Name, Trace};
pub(crate) use reqpath_segments::EncodedSegment;
use reqpath_segments::{SpanClass, SpanRow, SpanTable};
use rustc_hash::{FxHashMap, FxHashSet};

use super::body::encode_part;
use super::head::{Extent, Head, Part, RollupPage, RowPage, TimingsPage};
use super::index::{Field, Postings, Term};
use super::keys::{KeyList, places_of_keys, prefix_of};
use super::numbered::Numbered;
use super::packing::Numbering;
use super::rows::{ROWS_PER_PAGE, Row, encode_rows};
use super::timings::{EncodedTimings, encode_timings};
use super::write_page;
use crate::rollup::{Cells, Counter, Page};
use crate::{Coverage, Operation, SegmentSummary, TraceSummary};

/// A part ends with the trace that reaches this many spans.
pub(crate) const PART_SPANS: usize = 400_000;
const SPAN_BYTES_TYPICAL: usize = 32;

/// One segment, or several for very many traces. It works on the calling thread alone.
///
/// # Panics
/// If a trace has no span, or lists a child before its parent.
pub fn encode(traces: &[Trace]) -> Vec<EncodedSegment> {
    let mut traces: Vec<&Trace> = traces.iter().collect();
    traces.sort_unstable_by_key(|trace| trace.id);
    let mut spans = 0;
    let is_full = |trace: &&Trace| {
        spans = if spans >= PART_SPANS { 0 } else { spans } + trace.spans.len();
        spans >= PART_SPANS
    };
    let tables = traces.split_inclusive(is_full).map(|traces| traces.iter().copied().collect());
    tables.map(|table| encode_table(&table, true, TraceSummary::in_table)).collect()
}

pub(crate) fn encode_table(
    table: &SpanTable,
    has_fifth_level: bool,
    summarize: impl Fn(&SpanTable, usize) -> TraceSummary,
) -> EncodedSegment {
    let by_id = sorted((0..table.trace_count()).map(|trace| (table.head(trace).id, trace as u32)));
    let part = Numbered::new(table, by_id.into_iter().map(|(_, trace)| trace).collect());
    let row = |&trace: &u32| Row {
        summary: summarize(table, trace as usize),
        sequence: 0,
        sealed_ns: None,
        part: 0,
        body: 0..0,
    };
    let (rows, mut draft) =
        (Vec::from_iter(part.traces.iter().map(row)), Draft::with_capacity(table.rows().len() * SPAN_BYTES_TYPICAL));
    draft.describe(&part, &rows);
    let mut counter = Counter::new(table, has_fifth_level);
    part.in_turn().for_each(|(row, trace)| counter.add(trace, &rows[row].summary));
    draft.counted = counter.finish();
    draft.add_part(&part, rows);
    draft.finish()
}

#[derive(Default)]
pub(crate) struct Draft {
    bytes: Vec<u8>,
    head: Head,
    rows: Vec<Row>,
    pub postings: Postings,
    /// Some of the postings come from an index that lacks the terms of errors and of status codes.
    pub lacks_outcomes: bool,
    pub keys: KeyList,
    /// The roll-ups of new traces, and those that are added up from other segments.
    counted: Vec<Page>,
    pub cells: Cells,
    pub operations: FxHashSet<Operation>,
    pub hosts: FxHashMap<Name, u64>,
    /// Of the traces that only the roll-ups still tell of.
    pub coverage: Coverage,
}

impl Draft {
    pub fn with_capacity(bytes: usize) -> Self {
        Draft { bytes: Vec::with_capacity(bytes), ..Draft::default() }
    }

    /// Enters the part that is added next in the index and the lists of operations and hosts.
    pub fn describe(&mut self, part: &Numbered, rows: &[Row]) {
        let (table, postings) = (part.table, &mut self.postings);
        let services =
            part.services.iter().map(|service| postings.number(Term::new(Field::Service, service.stable_hash())));
        let services = Vec::from_iter(services);
        let classes = Vec::from_iter(table.classes().iter().map(|class| {
            let callee = class.callee.map(|it| Term::new(Field::Callee, it.member().instance.name().stable_hash()));
            let method = Term::qualified(Field::Method, class.method.stable_hash(), class.service.stable_hash());
            let is_unusual = class.error == Some(true) || !matches!(class.status, 0 | Term::USUAL_CODE);
            (postings.number(method), callee.map(|term| postings.number(term)), places_of_keys(&class.form), is_unusual)
        }));
        // Each source's two terms, and its number of spans.
        let mut sources = Vec::from_iter(part.instance_of_source.iter().map(|&instance| {
            let (instance, service) = part.instances[instance as usize];
            (
                [
                    services[service as usize],
                    postings.number(Term::new(Field::Instance, instance.name().stable_hash())),
                ],
                0,
            )
        }));
        for (number, (&trace, row)) in (self.rows.len() as u32..).zip(part.traces.iter().zip(rows)) {
            postings.add_summary(&row.summary, number);
            let cause = table.head(trace as usize).caused_by;
            cause.into_iter().for_each(|cause| postings.add(Term::cause(cause.span), number));
            for span in table.rows_of(trace as usize) {
                let ((method, callee, keys, is_unusual), (terms, spans)) =
                    (&classes[span.class as usize], &mut sources[span.source as usize]);
                *spans += 1;
                [terms[0], terms[1], *method].into_iter().for_each(|term| postings.add_numbered(term, number));
                callee.iter().for_each(|&term| postings.add_numbered(term, number));
                if *is_unusual {
                    outcome_terms(&table.classes()[span.class as usize], span).for_each(|it| postings.add(it, number));
                }
                for &key in &table.numbers_from(span)[keys.clone()] {
                    self.keys.add(prefix_of(Fingerprint::of(key as u64)), number);
                }
            }
        }
        self.operations.extend(part.operations.iter().map(|&(operation, _)| operation));
        for (source, (_, spans)) in table.sources().iter().zip(sources) {
            *self.hosts.entry(source.instance.host()).or_default() += spans;
        }
    }

    /// Appends a new part with its rows, whose places are filled in here.
    pub fn add_part(&mut self, part: &Numbered, mut rows: Vec<Row>) {
        let (timings, part) = (encode_timings(part, &rows), encode_part(part));
        let mut start = 0;
        for (row, &end) in rows.iter_mut().zip(&part.ends) {
            row.body = std::mem::replace(&mut start, end)..end;
        }
        self.copy_part(&part.dictionary, &part.bodies, timings, rows);
    }

    pub fn copy_part(
        &mut self,
        dictionary: &[u8],
        bodies: &[u8],
        timings: Option<EncodedTimings<impl AsRef<[u8]>>>,
        rows: Vec<Row>,
    ) {
        let (part, first_row) = (self.head.parts.len() as u32, self.rows.len() as u32);
        self.rows.extend(rows.into_iter().map(|row| Row { part, ..row }));
        let (dictionary, bodies) = (append(&mut self.bytes, dictionary), append(&mut self.bytes, bodies));
        let timings = timings.map(|EncodedTimings { directory, timings, start_ns }| {
            let [directory, timings] = [directory, timings].map(|bytes| append(&mut self.bytes, bytes.as_ref()));
            TimingsPage { directory, timings, rows: first_row..self.rows.len() as u32, start_ns }
        });
        self.head.parts.push(Part { dictionary, bodies, timings });
    }

    pub fn finish(self) -> EncodedSegment {
        let Draft {
            mut bytes, mut head, rows, postings, keys, counted, cells, operations, hosts, mut coverage, ..
        } = self;
        head.indexes_outcomes = !self.lacks_outcomes;
        let mut sorts = Numbering::default();
        for page in rows.chunks(ROWS_PER_PAGE) {
            let covered = page.iter().fold(Coverage::default(), |all, row| all.union(row.summary.coverage()));
            let last = &page[page.len() - 1];
            let extent = append(&mut bytes, &encode_rows(page, &mut sorts));
            head.rows.push(RowPage { extent, coverage: covered, last: (last.sequence, last.summary.id) });
            coverage = coverage.union(covered);
        }
        head.sorts = append(&mut bytes, &write_page(&sorts.list, &[]));
        for (terms, page) in postings.encode() {
            head.index.push((terms, append(&mut bytes, &page)));
        }
        for (prefixes, page) in keys.encode() {
            head.keys.push((prefixes, append(&mut bytes, &page)));
        }
        for (detail, start_ns, page) in counted.into_iter().chain(cells.encode()) {
            head.rollups.push(RollupPage { extent: append(&mut bytes, &page), detail, start_ns });
        }
        head.operations = append(&mut bytes, &write_page(&sorted(operations), &[]));
        head.hosts = append(&mut bytes, &write_page(&sorted(hosts), &[]));
        let head = append(&mut bytes, &head.encode());
        let summary = SegmentSummary {
            bytes: head.end,
            head_bytes: (head.end - head.start) as u32,
            traces: rows.len() as u64,
            spans: rows.iter().map(|row| u64::from(row.summary.spans)).sum(),
            coverage,
        };
        EncodedSegment { bytes: bytes.into(), summary }
    }
}

fn outcome_terms(class: &SpanClass, span: &SpanRow) -> impl Iterator<Item = Term> {
    let duration_ns = class.has_end.then_some(span.last_ns.saturating_sub(span.start_ns));
    let error = (class.error == Some(true)).then(|| Term::error(class.service.stable_hash(), duration_ns));
    error.into_iter().chain((!matches!(class.status, 0 | Term::USUAL_CODE)).then(|| Term::code(class.status)))
}

fn append(bytes: &mut Vec<u8>, more: &[u8]) -> Extent {
    bytes.extend_from_slice(more);
    (bytes.len() - more.len()) as u64..bytes.len() as u64
}

pub(crate) fn sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items: Vec<T> = items.into_iter().collect();
    items.sort_unstable();
    items
}
