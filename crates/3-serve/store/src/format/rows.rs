//! One row for each trace: its summary and where its body lies. Rows are in order of commit, then of id.

use std::net::{IpAddr, Ipv6Addr};
use std::ops::Range;

use reqpath_records::{Kind, Name, PlacedSpan, REQUEST_NS_MAX, Trace, TraceId};
use reqpath_segments::SpanTable;
use serde::{Deserialize, Serialize};

use super::packing::{Codes, Numbering, Packer, Unpacker};
use super::{Corrupt, confidence_of, doubt_per_mille};
use crate::{Bounds, Coverage, FailureSummary, Operation, Segment, TraceSummary};

pub(crate) const ROWS_PER_PAGE: usize = 512;

#[derive(Clone)]
pub(crate) struct Row {
    /// Counts the stamp, so a late trace is not complete.
    pub summary: TraceSummary,
    pub sequence: u64,
    pub sealed_ns: Option<i64>,
    pub part: u32,
    /// Within the part's bodies.
    pub body: Range<u32>,
}

impl TraceSummary {
    pub fn of(trace: &Trace) -> Self {
        let error_spans = trace.spans.iter().filter(|placed| placed.span.failed()).count();
        Self::new(trace, trace.root(), [trace.spans.len(), error_spans], |at| Operation::of(&trace.spans[at].span))
    }

    pub(crate) fn in_table(table: &SpanTable, trace: usize) -> Self {
        let (rows, classes) = (table.rows_of(trace), table.classes());
        let error_spans = rows.iter().filter(|row| classes[row.class as usize].error == Some(true)).count();
        let operation_at = |at: usize| Operation::of(&table.span(&rows[at]).span);
        Self::new(table.head(trace), &table.span(&rows[0]), [rows.len(), error_spans], operation_at)
    }

    #[inline]
    fn new(
        trace: &Trace,
        root: &PlacedSpan,
        [spans, error_spans]: [usize; 2],
        operation_at: impl Fn(usize) -> Operation,
    ) -> Self {
        TraceSummary {
            id: trace.id,
            entry: Operation::of(&root.span),
            start_ns: root.start_ns,
            duration_ns: root.end_ns.map(|end_ns| end_ns.saturating_sub(root.start_ns)),
            status: root.span.status,
            client: Some(if root.span.kind == Kind::Server { root.span.peer } else { root.span.local }.ip()),
            spans: spans as u32,
            error_spans: error_spans as u32,
            complete: trace.is_complete(),
            caused: trace.caused_by.is_some(),
            failure: trace.first_failure.map(|failure| FailureSummary {
                operation: operation_at(failure.span as usize),
                reason: failure.reason,
                confidence: confidence_of(doubt_per_mille(failure.confidence).into()),
            }),
        }
    }

    pub(crate) fn coverage(&self) -> Coverage {
        let end_ns = |if_open_ns| self.start_ns.saturating_add(self.duration_ns.unwrap_or(if_open_ns));
        Coverage::of(self.id, self.start_ns, Bounds { min: end_ns(0), max: end_ns(REQUEST_NS_MAX) })
    }
}

impl Row {
    /// Gives a row of a segment that was never merged what only the table knows. Says whether that made it late.
    pub fn stamp(&mut self, segment: &Segment) -> bool {
        if segment.level > 0 {
            return false;
        }
        (self.sequence, self.sealed_ns) = (segment.first_sequence, segment.stamp_ns());
        let late =
            self.sealed_ns.is_some_and(|sealed_ns| Trace::is_late(self.summary.coverage().end_ns.min, sealed_ns));
        let newly_late = late && self.summary.complete;
        self.summary.complete &= !late;
        newly_late
    }
}

/// What a row has besides numbers. One page lists those of a whole segment.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Sort {
    entry: Operation,
    status: u16,
    ended: bool,
    /// Whether the client's address is IPv6.
    client: Option<bool>,
    complete: bool,
    caused: bool,
    failure: Option<(Operation, Name)>,
    sealed: bool,
}

impl Sort {
    pub fn lacks_client(&self) -> bool {
        self.client.is_none()
    }
}

/// Every row has every field, at one width for the page, so a row is read without the others.
#[derive(Clone, Copy)]
enum Field {
    IdHigh,
    IdLow,
    Sort,
    StartNs,
    DurationNs,
    ClientHigh,
    ClientLow,
    Spans,
    ErrorSpans,
    Doubt,
    Sequence,
    SealedNs,
    Part,
    BodyStart,
    BodyBytes,
}

pub(crate) fn encode_rows(rows: &[Row], sorts: &mut Numbering<Sort>) -> Vec<u8> {
    let mut packer = Packer::with_capacity(rows.len() * (Field::BodyBytes as usize + 1));
    for row @ Row { summary, .. } in rows {
        let sort = Sort {
            entry: summary.entry,
            status: summary.status,
            ended: summary.duration_ns.is_some(),
            client: summary.client.map(|client| client.is_ipv6()),
            complete: summary.complete,
            caused: summary.caused,
            failure: summary.failure.map(|failure| (failure.operation, failure.reason)),
            sealed: row.sealed_ns.is_some(),
        };
        let client = summary.client.map_or(0, |client| match client {
            IpAddr::V4(client) => client.to_bits().into(),
            IpAddr::V6(client) => client.to_bits(),
        });
        let mut put = |field: Field, value: i64| packer.put(field as u32, value);
        put(Field::IdHigh, (summary.id.0 >> 64) as i64);
        put(Field::IdLow, summary.id.0 as i64);
        put(Field::Sort, sorts.number(sort).into());
        put(Field::StartNs, summary.start_ns);
        put(Field::DurationNs, summary.duration_ns.unwrap_or(0));
        put(Field::ClientHigh, (client >> 64) as i64);
        put(Field::ClientLow, client as i64);
        put(Field::Spans, summary.spans.into());
        put(Field::ErrorSpans, summary.error_spans.into());
        put(Field::Doubt, summary.failure.map_or(0, |failure| doubt_per_mille(failure.confidence).into()));
        put(Field::Sequence, row.sequence as i64);
        put(Field::SealedNs, row.sealed_ns.unwrap_or(0));
        put(Field::Part, row.part.into());
        put(Field::BodyStart, row.body.start.into());
        put(Field::BodyBytes, row.body.len() as i64);
    }
    let packed = packer.finish_records();
    [postcard::to_stdvec(&(rows.len(), packed.codes)).expect("codes serialize"), packed.bytes].concat()
}

/// Which rows of a page to decode.
#[derive(Clone, Copy, Default)]
pub(crate) struct Selection<'a> {
    /// A bit for each row of the page.
    pub places: Option<&'a [u8]>,
    /// Sorted.
    pub ids: Option<&'a [TraceId]>,
    /// One long request makes a page overlap seconds, in which few of its rows began.
    pub start_ns: Option<Bounds>,
}

pub(crate) fn decode_rows(page: &[u8], sorts: &[Sort], selection: Selection) -> Result<Vec<Row>, Corrupt> {
    let ((count, codes), bytes) = postcard::take_from_bytes::<(usize, Codes)>(page).map_err(Corrupt::new)?;
    let (mut rows, row_bits) = (Vec::new(), codes.record_bits());
    for place in 0..ROWS_PER_PAGE.min(count) {
        if selection.places.is_none_or(|places| places[place / 8] >> (place % 8) & 1 == 1) {
            let mut values = codes.unpack_at(bytes, place * row_bits);
            let id = id_of(&mut values);
            if selection.ids.is_none_or(|ids| ids.binary_search(&id).is_ok()) {
                let (sort, start_ns) = (values.pick(Field::Sort as u32, sorts)?, values.get(Field::StartNs as u32));
                if selection.start_ns.is_none_or(|bounds| (bounds.min..=bounds.max).contains(&start_ns)) {
                    rows.push(rest_of_row(id, sort, start_ns, values));
                }
            }
        }
    }
    Ok(rows)
}

/// Appends those of the rows at these places of a page.
pub(crate) fn decode_ids(
    page: &[u8],
    places: impl Iterator<Item = usize>,
    ids: &mut Vec<TraceId>,
) -> Result<(), Corrupt> {
    let ((_, codes), bytes) = postcard::take_from_bytes::<(usize, Codes)>(page).map_err(Corrupt::new)?;
    let row_bits = codes.record_bits();
    ids.extend(places.map(|place| id_of(&mut codes.unpack_at(bytes, place * row_bits))));
    Ok(())
}

#[inline]
fn id_of(values: &mut Unpacker) -> TraceId {
    TraceId(wide(values.get(Field::IdHigh as u32), values.get(Field::IdLow as u32)))
}

fn wide(high: i64, low: i64) -> u128 {
    u128::from(high as u64) << 64 | u128::from(low as u64)
}

fn rest_of_row(id: TraceId, sort: &Sort, start_ns: i64, mut values: Unpacker) -> Row {
    let mut get = |field: Field| values.get(field as u32);
    let duration_ns = get(Field::DurationNs);
    let client = wide(get(Field::ClientHigh), get(Field::ClientLow));
    let (spans, error_spans) = (get(Field::Spans) as u32, get(Field::ErrorSpans) as u32);
    let confidence = confidence_of(get(Field::Doubt));
    let (sequence, sealed_ns, part) = (get(Field::Sequence) as u64, get(Field::SealedNs), get(Field::Part) as u32);
    let (body_start, body_bytes) = (get(Field::BodyStart) as u32, get(Field::BodyBytes) as u32);
    let summary = TraceSummary {
        id,
        entry: sort.entry,
        start_ns,
        duration_ns: sort.ended.then_some(duration_ns),
        status: sort.status,
        client: sort
            .client
            .map(|v6| if v6 { Ipv6Addr::from(client).into() } else { IpAddr::V4((client as u32).into()) }),
        spans,
        error_spans,
        complete: sort.complete,
        caused: sort.caused,
        failure: sort.failure.map(|(operation, reason)| FailureSummary { operation, reason, confidence }),
    };
    let body = body_start..body_start.saturating_add(body_bytes);
    Row { summary, sequence, sealed_ns: sort.sealed.then_some(sealed_ns), part, body }
}
