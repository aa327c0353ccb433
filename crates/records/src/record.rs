//! A span as one line of a call-record file.

pub(crate) mod parse;

use serde::{Deserialize, Serialize};

use crate::{Batch, Endpoint, Facts, Instance, Kind, Name, Span, SpanId, TIME_NS_MAX};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Line", into = "Line")]
pub struct Record {
    pub span: Span,
    /// When the agent sends this record, on the true timeline.
    pub shipped_ns: Option<i64>,
    /// A period on the host's clock in which its agent lost data. Any one of the host's records may tell of it.
    pub lossy_ns: Option<(i64, i64)>,
}

impl Record {
    pub fn of(span: Span) -> Self {
        Record { span, shipped_ns: None, lossy_ns: None }
    }
}

/// Turns one agent's batches, in order, into records that keep its losses.
#[derive(Default)]
pub struct Recorder {
    watermark_ns: Option<i64>,
    /// It has not been told yet, for want of a span.
    lossy_ns: Option<(i64, i64)>,
}

impl Recorder {
    /// A lossy batch's loss may go back to `missed_since_ns`, if that is before the batch began.
    pub fn records(&mut self, batch: &Batch, missed_since_ns: Option<i64>) -> Vec<Record> {
        let began_ns = self.watermark_ns.replace(batch.watermark_ns).unwrap_or(-TIME_NS_MAX);
        if batch.lossy {
            let earlier_ns = self.lossy_ns.map(|untold| untold.0).into_iter().chain(missed_since_ns);
            self.lossy_ns = Some((earlier_ns.fold(began_ns, i64::min), batch.watermark_ns));
        }
        let labels = batch.labels();
        let record = |mut span: Span| {
            span.facts.labels = labels.get(&span.instance).copied().or(span.facts.labels);
            Record { lossy_ns: self.lossy_ns.take(), ..Record::of(span) }
        };
        batch.spans.iter().copied().map(record).collect()
    }
}

#[derive(Serialize, Deserialize)]
struct Line {
    id: SpanId,
    host: Name,
    service: Name,
    instance: Name,
    kind: Kind,
    method: Name,
    start_ns: i64,
    /// Required, so that a misspelt name is not read as "never seen".
    #[serde(deserialize_with = "Option::deserialize")]
    end_ns: Option<i64>,
    local: Endpoint,
    peer: Endpoint,
    seq: u32,
    status: u16,
    #[serde(deserialize_with = "Option::deserialize")]
    error: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    opaque: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    req_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    resp_bytes: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    thread: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    end_thread: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shares: Option<SpanId>,
    #[serde(flatten)]
    facts: Facts,
    #[serde(skip_serializing_if = "Option::is_none")]
    shipped_ns: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lossy_ns: Option<(i64, i64)>,
}

impl TryFrom<Line> for Record {
    type Error = String;

    #[inline(always)]
    fn try_from(line: Line) -> Result<Self, String> {
        let mut times = [Some(line.start_ns), line.end_ns, line.shipped_ns].into_iter().flatten();
        if let Some(time_ns) = times.find(|time_ns| !(-TIME_NS_MAX..=TIME_NS_MAX).contains(time_ns)) {
            return Err(format!("the time {time_ns} is more than 146 years from 1970"));
        }
        let size = |bytes: Option<u64>| bytes.map_or(0, |bytes| u32::try_from(bytes).unwrap_or(u32::MAX));
        // Threads are only compared, so an id as wide as a pointer can be folded.
        let thread = |id: Option<u64>| id.map_or(0, |id| (id ^ (id >> 32)) as u32);
        let span = Span {
            id: line.id,
            ordinal: 0,
            instance: Instance::new(line.host, line.service, line.instance),
            kind: line.kind,
            method: line.method,
            start_ns: line.start_ns,
            end_ns: line.end_ns,
            local: line.local,
            peer: line.peer,
            seq: line.seq,
            status: line.status,
            error: line.error,
            opaque: line.opaque == Some(true),
            req_bytes: size(line.req_bytes),
            resp_bytes: size(line.resp_bytes),
            thread: thread(line.thread),
            end_thread: thread(line.end_thread),
            shares: line.shares,
            facts: line.facts,
        };
        Ok(Record { span, shipped_ns: line.shipped_ns, lossy_ns: line.lossy_ns })
    }
}

impl From<Record> for Line {
    fn from(Record { span, shipped_ns, lossy_ns }: Record) -> Self {
        let known = |value: u32| (value != 0).then_some(u64::from(value));
        Line {
            id: span.id,
            host: span.instance.host(),
            service: span.instance.service(),
            instance: span.instance.name(),
            kind: span.kind,
            method: span.method,
            start_ns: span.start_ns,
            end_ns: span.end_ns,
            local: span.local,
            peer: span.peer,
            seq: span.seq,
            status: span.status,
            error: span.error,
            opaque: span.opaque.then_some(true),
            req_bytes: known(span.req_bytes),
            resp_bytes: known(span.resp_bytes),
            thread: known(span.thread),
            end_thread: known(span.end_thread),
            shares: span.shares,
            facts: span.facts,
            shipped_ns,
            lossy_ns,
        }
    }
}
