//! What is kept of a trace that a reader was given.

use std::hash::BuildHasher;

use reqpath_records::{Name, Span, SpanId, Trace, TraceId};
use reqpath_score::AnswerTrace;
use rustc_hash::FxBuildHasher;

/// Enough to find it again, to say which searches it meets, and to tell whether it has changed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outline {
    pub id: TraceId,
    pub start_ns: i64,
    pub duration_ns: Option<i64>,
    pub failed: bool,
    /// Each service and method, once.
    pub operations: Vec<(Name, Name)>,
    fingerprint: u64,
}

pub struct Seen {
    pub outline: Outline,
    pub answer: AnswerTrace,
    pub claims: Vec<Claim>,
    pub times: Times,
}

/// A span's id, and a hash of what the cluster says was recorded.
pub type Claim = (SpanId, u64);

/// By the benchmark's own clock.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    /// When a reader last asked, and was told that there was nothing more.
    pub absent_ns: Option<i64>,
    pub answered_ns: i64,
    /// The same, less what the reader slept beyond its shortest pause, which is no fault of the cluster's.
    pub visible_ns: i64,
    /// It was asked for often, and from its start.
    pub was_watched: bool,
}

/// Threads are left out: they are evidence for the matcher, which a reader is not owed.
pub fn claim(span: &Span) -> Claim {
    let Span { id, instance, kind, method, start_ns, end_ns, local, peer, seq, status, error, .. } = *span;
    let sizes = (span.req_bytes, span.resp_bytes);
    (id, FxBuildHasher.hash_one((instance, kind, method, start_ns, end_ns, local, peer, seq, status, error, sizes)))
}

pub fn claims(trace: &Trace) -> Vec<Claim> {
    trace.spans.iter().map(|placed| claim(&placed.span)).collect()
}

impl Outline {
    pub fn of(trace: &Trace) -> Self {
        let mut operations = Vec::from_iter(trace.spans.iter().map(|it| (it.span.instance.service(), it.span.method)));
        operations.sort_unstable();
        operations.dedup();
        operations.shrink_to_fit();
        let spans = Vec::from_iter(trace.spans.iter().map(|placed| {
            let confidence = placed.inference.as_ref().map(|it| it.confidence.to_bits());
            (claim(&placed.span), placed.parent, placed.start_ns, placed.end_ns, confidence)
        }));
        let (root, failure) = (trace.root(), trace.first_failure.map(|failure| failure.span));
        let caused_by = trace.caused_by.map(|cause| cause.span);
        Outline {
            id: trace.id,
            start_ns: root.start_ns,
            duration_ns: root.end_ns.map(|end_ns| end_ns.saturating_sub(root.start_ns)),
            failed: failure.is_some(),
            operations,
            fingerprint: FxBuildHasher.hash_one((trace.sealed_ns, &trace.reasons, caused_by, failure, spans)),
        }
    }
}

impl Seen {
    pub fn new(trace: &Trace, times: Times) -> Self {
        Seen { outline: Outline::of(trace), answer: trace.into(), claims: claims(trace), times }
    }

    pub fn root(&self) -> SpanId {
        self.claims[0].0
    }
}
