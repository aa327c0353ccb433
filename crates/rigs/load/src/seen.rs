//! What is kept of a trace that a reader was given.

use std::hash::BuildHasher;

use reqpath_records::{Name, Span, SpanId, Trace};
use reqpath_score::AnswerTrace;
use rustc_hash::FxBuildHasher;

use crate::hit::Hit;

/// Enough to find it again, to say which searches it meets, and to tell whether it has changed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Outline {
    pub hit: Hit,
    /// Each service and method, once.
    pub operations: Vec<(Name, Name)>,
    fingerprint: u64,
}

pub struct Seen {
    pub outline: Outline,
    pub answer: AnswerTrace,
    pub claims: Vec<Claim>,
    pub times: Times,
    pub is_late: bool,
}

/// What the cluster says was recorded.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct Claim {
    pub id: SpanId,
    pub host: Name,
    hash: u64,
}

/// By the benchmark's own clock.
#[derive(Clone, Copy, Debug)]
pub struct Times {
    /// When a reader last asked, and was told that there was nothing more.
    pub absent_ns: Option<i64>,
    pub answered_ns: i64,
    /// The same, less what the reader slept beyond its shortest pause, which is no fault of the cluster's.
    pub visible_ns: i64,
    pub asking: Asking,
}

/// When a window is first asked for, which is when the cluster learns that it is sampled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Asking {
    FromItsStart,
    BeforeItsDeadline,
    /// It says nothing of time, and shows what becomes of traces that nobody watches.
    AfterTheRun,
}

/// Threads are left out: they are evidence for the matcher, which a reader is not owed.
pub fn claim(span: &Span) -> Claim {
    let Span { id, instance, kind, method, start_ns, end_ns, local, peer, seq, status, error, .. } = *span;
    let rest = (span.req_bytes, span.resp_bytes, span.opaque);
    let hash =
        FxBuildHasher.hash_one((instance, kind, method, start_ns, end_ns, local, peer, seq, status, error, rest));
    Claim { id, host: instance.host(), hash }
}

pub fn is_late(trace: &Trace) -> bool {
    let says_so = trace.reasons.iter().any(|reason| matches!(reason.code.as_str(), "late" | "agent_late"));
    says_so || trace.sealed_ns.is_some_and(|sealed_ns| Trace::is_late(trace.root().last_ns(), sealed_ns))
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
            let others = placed.inference.iter().flat_map(|it| &it.runners_up);
            let others = Vec::from_iter(others.map(|it| (it.parent, it.confidence.to_bits())));
            let link = (placed.parent, confidence, others, placed.unobserved_beyond);
            FxBuildHasher.hash_one((claim(&placed.span), placed.start_ns, placed.end_ns, link))
        }));
        let failure = trace.first_failure.map(|it| (it.span, it.reason, it.confidence.to_bits()));
        let caused_by = trace.caused_by.map(|cause| (cause.span, cause.instance));
        let rest = (trace.sealed_ns, &trace.reasons, trace.confidence.map(f32::to_bits));
        let fingerprint = FxBuildHasher.hash_one((rest, caused_by, failure, spans));
        Outline { hit: Hit::of(trace), operations, fingerprint }
    }
}

impl Seen {
    pub fn new(trace: &Trace, times: Times) -> Self {
        // A trace that states no doubt claims to be exact.
        let answer = AnswerTrace { confidence: Some(trace.confidence.map_or(1.0, f64::from)), ..trace.into() };
        Seen { outline: Outline::of(trace), answer, claims: claims(trace), times, is_late: is_late(trace) }
    }

    pub fn root(&self) -> SpanId {
        self.claims[0].id
    }
}
