//! One row for each trace: its summary and where its body lies. Rows are in order of commit, then of id.

use std::net::{IpAddr, Ipv6Addr};
use std::ops::Range;

use reqpath_records::{Kind, Name, REQUEST_NS_MAX, Trace, TraceId};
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
        let root = trace.root();
        TraceSummary {
            id: trace.id,
            entry: Operation::of(&root.span),
            start_ns: root.start_ns,
            duration_ns: root.end_ns.map(|end_ns| end_ns.saturating_sub(root.start_ns)),
            status: root.span.status,
            client: (root.span.kind == Kind::Server).then(|| root.span.peer.ip()),
            spans: trace.spans.len() as u32,
            error_spans: trace.spans.iter().filter(|placed| placed.span.failed()).count() as u32,
            complete: trace.is_complete(),
            caused: trace.caused_by.is_some(),
            failure: trace.first_failure.map(|failure| FailureSummary {
                operation: Operation::of(&trace.spans[failure.span as usize].span),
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

#[derive(Clone, Copy)]
enum Field {
    Sort,
    Sequence,
    SealedNs,
    Part,
    BodyStart,
    BodyBytes,
    Millisecond,
    Assembler,
    Root,
    StartNs,
    DurationNs,
    ClientV4,
    ClientHigh,
    ClientLow,
    Spans,
    ErrorSpans,
    Doubt,
}

pub(crate) fn encode_rows(rows: &[Row], sorts: &mut Numbering<Sort>) -> Vec<u8> {
    let mut packer = Packer::with_capacity(rows.len() * Field::Doubt as usize);
    let mut previous_part = None;
    for row in rows {
        let mut put = |field: Field, value: i64| packer.put(field as u32, value);
        let summary = &row.summary;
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
        put(Field::Sort, sorts.number(sort).into());
        put(Field::Sequence, row.sequence as i64);
        row.sealed_ns.into_iter().for_each(|sealed_ns| put(Field::SealedNs, sealed_ns));
        put(Field::Part, row.part.into());
        if previous_part.replace(row.part) != Some(row.part) {
            put(Field::BodyStart, row.body.start.into());
        }
        put(Field::BodyBytes, row.body.len() as i64);
        put_summary(summary, put);
    }
    packer.mark();
    let packed = packer.finish();
    [postcard::to_stdvec(&(rows.len(), packed.codes)).expect("codes serialize"), packed.bytes].concat()
}

fn put_summary(summary: &TraceSummary, mut put: impl FnMut(Field, i64)) {
    put(Field::Millisecond, (summary.id.0 >> 80) as i64);
    put(Field::Assembler, summary.id.assembler().into());
    put(Field::Root, summary.id.0 as i64);
    put(Field::StartNs, summary.start_ns);
    summary.duration_ns.into_iter().for_each(|duration_ns| put(Field::DurationNs, duration_ns));
    match summary.client {
        Some(IpAddr::V4(client)) => put(Field::ClientV4, client.to_bits().into()),
        Some(IpAddr::V6(client)) => {
            put(Field::ClientHigh, (client.to_bits() >> 64) as i64);
            put(Field::ClientLow, client.to_bits() as i64);
        }
        None => {}
    }
    put(Field::Spans, summary.spans.into());
    put(Field::ErrorSpans, summary.error_spans.into());
    summary.failure.into_iter().for_each(|failure| put(Field::Doubt, doubt_per_mille(failure.confidence).into()));
}

pub(crate) fn decode_rows(page: &[u8], sorts: &[Sort]) -> Result<Vec<Row>, Corrupt> {
    let ((count, codes), bytes) = postcard::take_from_bytes::<(usize, Codes)>(page).map_err(Corrupt::new)?;
    let mut values = codes.unpack(bytes);
    let mut rows: Vec<Row> = Vec::with_capacity(ROWS_PER_PAGE.min(count));
    for _ in 0..ROWS_PER_PAGE.min(count) {
        let sort = values.pick(Field::Sort as u32, sorts)?;
        let mut get = |field: Field| values.get(field as u32);
        let sequence = get(Field::Sequence) as u64;
        let sealed_ns = sort.sealed.then(|| get(Field::SealedNs));
        let part = get(Field::Part) as u32;
        let previous = rows.last().filter(|previous| previous.part == part);
        let start = previous.map_or_else(|| get(Field::BodyStart) as u32, |previous| previous.body.end);
        let body = start..start.saturating_add(get(Field::BodyBytes) as u32);
        rows.push(Row { summary: get_summary(sort, &mut values), sequence, sealed_ns, part, body });
    }
    Ok(rows)
}

fn get_summary(sort: &Sort, values: &mut Unpacker) -> TraceSummary {
    let mut get = |field: Field| values.get(field as u32);
    let wide = |value: i64| u128::from(value as u64);
    TraceSummary {
        id: TraceId(wide(get(Field::Millisecond)) << 80 | wide(get(Field::Assembler)) << 64 | wide(get(Field::Root))),
        entry: sort.entry,
        start_ns: get(Field::StartNs),
        duration_ns: sort.ended.then(|| get(Field::DurationNs)),
        status: sort.status,
        client: sort.client.map(|v6| match v6 {
            false => IpAddr::V4((get(Field::ClientV4) as u32).into()),
            true => Ipv6Addr::from(wide(get(Field::ClientHigh)) << 64 | wide(get(Field::ClientLow))).into(),
        }),
        spans: get(Field::Spans) as u32,
        error_spans: get(Field::ErrorSpans) as u32,
        complete: sort.complete,
        caused: sort.caused,
        failure: sort.failure.map(|(operation, reason)| FailureSummary {
            operation,
            reason,
            confidence: confidence_of(get(Field::Doubt)),
        }),
    }
}
