//! The ids that a W3C or B3 header carried. They are random by design, so they are kept as they are.

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{SpanId, TraceId};

/// A call that is wrongly linked brings another request's id.
const SURE_MIN: f32 = 0.9;

/// Ids of all zeros are invalid, so they stand for none. As text it is `TRACE-SPAN`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TraceContext {
    pub(crate) high: Option<NonZeroU64>,
    pub(crate) low: Option<NonZeroU64>,
    pub(crate) span: Option<NonZeroU64>,
}

impl TraceContext {
    pub fn new(trace: Option<TraceId>, span: Option<SpanId>) -> Self {
        let (trace, span) = (trace.map_or(0, |id| id.0), span.map_or(0, |id| id.0));
        let [high, low, span] = [(trace >> 64) as u64, trace as u64, span].map(NonZeroU64::new);
        TraceContext { high, low, span }
    }

    pub fn is_empty(&self) -> bool {
        *self == TraceContext::default()
    }

    pub fn trace(self) -> Option<TraceId> {
        let [high, low] = [self.high, self.low].map(|half| u128::from(half.map_or(0, NonZeroU64::get)));
        self.high.or(self.low).map(|_| TraceId(high << 64 | low))
    }

    /// The sender's span.
    pub fn span(self) -> Option<SpanId> {
        self.span.map(|id| SpanId(id.get()))
    }
}

impl fmt::Display for TraceContext {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.trace().unwrap_or(TraceId(0)), self.span().unwrap_or(SpanId(0)))
    }
}

impl From<TraceContext> for String {
    fn from(context: TraceContext) -> String {
        context.to_string()
    }
}

impl TryFrom<String> for TraceContext {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (trace, span) =
            text.split_once('-').ok_or_else(|| format!("{text:?} is not a trace id, a dash and a span id"))?;
        Ok(TraceContext::new(Some(TraceId::from_str(trace)?), Some(SpanId::from_str(span)?)))
    }
}

impl crate::Trace {
    /// The id by which other tracers know its request: the root's, or else the commonest among its surely linked calls.
    pub fn propagated_id(&self) -> Option<TraceId> {
        self.root().span.facts.trace_context.trace().or_else(|| {
            let calls =
                self.spans.iter().filter(|it| it.inference.as_ref().is_some_and(|it| it.confidence >= SURE_MIN));
            let mut ids = Vec::from_iter(calls.filter_map(|call| call.span.facts.trace_context.trace()));
            ids.sort_unstable();
            ids.chunk_by(TraceId::eq).max_by_key(|same| same.len()).map(|same| same[0])
        })
    }
}
