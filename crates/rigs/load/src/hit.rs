//! What a search says of a trace.

use std::net::IpAddr;

use reqpath_records::{Kind, MILLISECOND_NS, Name, Span, SpanId, Trace, TraceId};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Hit {
    pub id: TraceId,
    pub entry: Place,
    pub start_ms: i64,
    pub duration_ns: Option<i64>,
    pub status: u16,
    /// Only of a request, since releases differ on what a call has.
    pub client: Option<IpAddr>,
    pub spans: u32,
    pub error_spans: u32,
    pub complete: bool,
    pub detached: bool,
    pub first_failure: Option<Blame>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub service: Name,
    pub method: Name,
    pub outgoing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Blame {
    pub place: Place,
    pub reason: Name,
    #[serde(rename = "confidence", deserialize_with = "read_per_mille")]
    confidence_per_mille: u16,
}

fn per_mille(confidence: f32) -> u16 {
    (confidence * 1000.0).round() as u16
}

fn read_per_mille<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u16, D::Error> {
    f32::deserialize(deserializer).map(per_mille)
}

impl Place {
    pub fn of(span: &Span) -> Self {
        Place { service: span.instance.service(), method: span.method, outgoing: span.kind == Kind::Client }
    }
}

impl Hit {
    pub fn of(trace: &Trace) -> Self {
        let (root, span) = (trace.root(), &trace.root().span);
        Hit {
            id: trace.id,
            entry: Place::of(span),
            start_ms: root.start_ns.div_euclid(MILLISECOND_NS),
            duration_ns: root.end_ns.map(|end_ns| end_ns.saturating_sub(root.start_ns)),
            status: span.status,
            client: (span.kind == Kind::Server).then(|| span.peer.ip()),
            spans: trace.spans.len() as u32,
            error_spans: trace.spans.iter().filter(|placed| placed.span.failed()).count() as u32,
            complete: trace.is_complete(),
            detached: trace.caused_by.is_some(),
            first_failure: trace.first_failure.map(|failure| Blame {
                place: Place::of(&trace.spans[failure.span as usize].span),
                reason: failure.reason,
                confidence_per_mille: per_mille(failure.confidence),
            }),
        }
    }

    /// A trace's id ends in its root's.
    pub fn root(&self) -> SpanId {
        SpanId(self.id.0 as u64)
    }

    /// Rounded down.
    pub fn start_ns(&self) -> i64 {
        self.start_ms.saturating_mul(MILLISECOND_NS)
    }

    pub fn is_request_from(&self, users: &FxHashSet<IpAddr>) -> bool {
        !self.entry.outgoing && self.duration_ns.is_some() && self.client.is_some_and(|client| users.contains(&client))
    }
}
