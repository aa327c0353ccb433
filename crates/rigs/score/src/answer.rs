//! A trace as the tracer gave it. Loose on purpose, so that a broken trace is a fault and not a parse error.

use reqpath_records::{Kind, Name, SpanId, Trace};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct AnswerTrace {
    pub trace_id: String,
    pub state: String,
    pub reasons: Option<Vec<Value>>,
    pub sealed_ns: Option<i64>,
    pub confidence: Option<f64>,
    pub first_failure: Option<SpanId>,
    pub first_failure_confidence: Option<f64>,
    pub caused_by: Option<SpanId>,
    pub spans: Vec<AnswerSpan>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct AnswerSpan {
    pub id: SpanId,
    pub parent: Option<SpanId>,
    pub start_ns: i64,
    pub end_ns: Option<i64>,
    pub confidence: Option<f64>,
    /// An answer need not repeat these of the record.
    pub host: Option<Name>,
    pub service: Option<Name>,
    pub instance: Option<Name>,
    pub kind: Option<Kind>,
    pub method: Option<Name>,
    pub status: Option<u16>,
    #[serde(default, deserialize_with = "given")]
    pub error: Option<Option<bool>>,
}

/// Tells a null from a field that is left out.
fn given<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Option<bool>>, D::Error> {
    Option::deserialize(field).map(Some)
}

impl AnswerTrace {
    pub fn is_complete(&self) -> bool {
        self.state == "complete"
    }
}

impl From<&Trace> for AnswerTrace {
    fn from(trace: &Trace) -> Self {
        let id_at = |index: u32| trace.spans[index as usize].span.id;
        let spans = trace.spans.iter().map(|placed| AnswerSpan {
            id: placed.span.id,
            parent: placed.parent.map(id_at),
            start_ns: placed.start_ns,
            end_ns: placed.end_ns,
            confidence: placed.inference.as_ref().map(|inference| inference.confidence.into()),
            host: Some(placed.span.instance.host()),
            service: Some(placed.span.instance.service()),
            instance: Some(placed.span.instance.name()),
            kind: Some(placed.span.kind),
            method: Some(placed.span.method),
            status: Some(placed.span.status),
            error: Some(placed.span.error),
        });
        AnswerTrace {
            trace_id: trace.id.to_string(),
            state: if trace.is_complete() { "complete" } else { "incomplete" }.into(),
            reasons: Some(trace.reasons.iter().map(|reason| reason.to_string().into()).collect()),
            sealed_ns: trace.sealed_ns,
            confidence: trace.confidence.map(f64::from),
            first_failure: trace.first_failure.map(|failure| id_at(failure.span)),
            first_failure_confidence: trace.first_failure.map(|failure| failure.confidence.into()),
            caused_by: trace.caused_by.map(|cause| cause.span),
            spans: spans.collect(),
        }
    }
}
