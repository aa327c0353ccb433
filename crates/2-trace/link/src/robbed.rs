//! Open requests that a linker had to let go of, so that their calls may have left without them.

use std::collections::BTreeMap;

use reqpath_records::{Fragment, REQUEST_NS_MAX, Span, SpanId};
use serde::{Deserialize, Serialize};

/// Beyond this the oldest are forgotten. Most never come, since their agent has died or dropped them.
const REQUESTS_MAX: usize = 1 << 16;

/// Each with its start. One that has come stays, since after a hand-over it may be linked again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Robbed(BTreeMap<SpanId, i64>);

impl Robbed {
    pub(crate) fn note(&mut self, request: &Span) {
        self.0.insert(request.id, request.start_ns);
    }

    pub(crate) fn append(&mut self, more: &mut Robbed) {
        self.0.extend(std::mem::take(&mut more.0));
    }

    /// Takes the confidence of those that have come at last, and returns them in order.
    pub(crate) fn find(&mut self, fragments: &mut [Fragment], watermark_ns: i64) -> Vec<SpanId> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let mut found = Vec::from_iter(fragments.iter_mut().filter_map(|fragment| match fragment {
            Fragment::Request { request, confidence, .. } if self.0.get(&request.id) == Some(&request.start_ns) => {
                *confidence = 0.0;
                Some(request.id)
            }
            _ => None,
        }));
        found.sort_unstable();
        let mut oldest_ns = watermark_ns.saturating_sub(2 * REQUEST_NS_MAX);
        if let Some(excess) = self.0.len().checked_sub(REQUESTS_MAX) {
            oldest_ns = oldest_ns.max(*Vec::from_iter(self.0.values().copied()).select_nth_unstable(excess).1);
        }
        self.0.retain(|_, start_ns| *start_ns >= oldest_ns);
        found
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
