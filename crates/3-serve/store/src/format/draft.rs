//! A segment that is being written, from new traces or from other segments.

use reqpath_records::{Name, Trace};
pub(crate) use reqpath_segments::EncodedSegment;
use rustc_hash::{FxHashMap, FxHashSet};

use super::body::{EncodedPart, encode_part};
use super::head::{Extent, Head, Part, RollupPage, RowPage};
use super::index::{Field, Postings, Term};
use super::keys::{KeyList, keys_of, prefix_of};
use super::packing::Numbering;
use super::rows::{ROWS_PER_PAGE, Row, encode_rows};
use super::write_page;
use crate::rollup::Cells;
use crate::{Coverage, Operation, SegmentSummary, TraceSummary};

/// A part ends with the trace that reaches this many spans.
pub(crate) const PART_SPANS: usize = 400_000;

/// One segment, or several for very many traces. It works on the calling thread alone.
///
/// # Panics
/// If a trace has no span, or lists a child before its parent.
pub fn encode(traces: &[Trace]) -> Vec<EncodedSegment> {
    encode_for(traces, true)
}

pub(crate) fn encode_for(traces: &[Trace], has_fifth_level: bool) -> Vec<EncodedSegment> {
    let mut traces: Vec<&Trace> = traces.iter().collect();
    traces.sort_unstable_by_key(|trace| trace.id);
    let mut spans = 0;
    let is_full = |trace: &&Trace| {
        spans = if spans >= PART_SPANS { 0 } else { spans } + trace.spans.len();
        spans >= PART_SPANS
    };
    traces.split_inclusive(is_full).map(|traces| encode_segment(traces, has_fifth_level, TraceSummary::of)).collect()
}

pub(crate) fn encode_segment(
    traces: &[&Trace],
    has_fifth_level: bool,
    summarize: impl Fn(&Trace) -> TraceSummary,
) -> EncodedSegment {
    let mut draft = Draft { cells: Cells::new(has_fifth_level), ..Draft::default() };
    let mut rows = vec![None; traces.len()];
    let part = encode_part(traces, |at| {
        let summary = summarize(traces[at]);
        draft.cells.add(traces[at], &summary);
        rows[at] = Some(Row { summary, sequence: 0, sealed_ns: None, part: 0, body: 0..0 });
    });
    let rows: Vec<Row> = rows.into_iter().flatten().collect();
    draft.describe(&part, traces, &rows);
    draft.add_part(&part, rows);
    draft.finish()
}

#[derive(Default)]
pub(crate) struct Draft {
    bytes: Vec<u8>,
    head: Head,
    rows: Vec<Row>,
    pub postings: Postings,
    pub keys: KeyList,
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
    pub fn describe(&mut self, part: &EncodedPart, traces: &[&Trace], rows: &[Row]) {
        let (first_row, postings) = (self.rows.len() as u32, &mut self.postings);
        for (number, (trace, row)) in (first_row..).zip(traces.iter().zip(rows)) {
            postings.add_summary(&row.summary, number);
            trace.caused_by.into_iter().for_each(|cause| postings.add(Term::cause(cause.span), number));
            keys_of(trace).for_each(|key| self.keys.add(prefix_of(key), number));
            for callee in trace.spans.iter().filter_map(|placed| placed.callee) {
                postings.add(Term::new(Field::Callee, callee.member().instance.name().stable_hash()), number);
            }
        }
        let mut add = |term, rows: &[u32]| postings.add_all(term, rows.iter().map(|row| first_row + row));
        for (service, rows) in &part.services {
            add(Term::new(Field::Service, service.stable_hash()), rows);
        }
        for (operation, rows) in &part.operations {
            add(Term::qualified(Field::Method, operation.method.stable_hash(), operation.service.stable_hash()), rows);
            self.operations.insert(*operation);
        }
        for ((instance, spans), rows) in &part.instances {
            add(Term::new(Field::Instance, instance.name().stable_hash()), rows);
            *self.hosts.entry(instance.host()).or_default() += spans;
        }
    }

    /// Appends a new part with its rows, whose places are filled in here.
    pub fn add_part(&mut self, part: &EncodedPart, mut rows: Vec<Row>) {
        let mut start = 0;
        for (row, &end) in rows.iter_mut().zip(&part.ends) {
            row.body = std::mem::replace(&mut start, end)..end;
        }
        self.copy_part(&part.dictionary, &part.bodies, rows);
    }

    pub fn copy_part(&mut self, dictionary: &[u8], bodies: &[u8], rows: Vec<Row>) {
        let part = self.head.parts.len() as u32;
        self.rows.extend(rows.into_iter().map(|row| Row { part, ..row }));
        let (dictionary, bodies) = (append(&mut self.bytes, dictionary), append(&mut self.bytes, bodies));
        self.head.parts.push(Part { dictionary, bodies });
    }

    pub fn finish(self) -> EncodedSegment {
        let Draft { mut bytes, mut head, rows, postings, keys, cells, operations, hosts, mut coverage } = self;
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
        for (detail, start_ns, page) in cells.encode() {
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

fn append(bytes: &mut Vec<u8>, more: &[u8]) -> Extent {
    bytes.extend_from_slice(more);
    (bytes.len() - more.len()) as u64..bytes.len() as u64
}

pub(crate) fn sorted<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items: Vec<T> = items.into_iter().collect();
    items.sort_unstable();
    items
}
