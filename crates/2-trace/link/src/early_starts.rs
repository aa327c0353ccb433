//! Doubts the requests whose unread call may seem to begin before them.
//!
//! A message that gets no answer looks like the start of the next request on its connection. That call then begins in
//! another request or in none, so the one that made it cannot hold it. Its agent says only that its pairing is unproven.

use std::collections::BTreeMap;

use reqpath_records::{DoubtCause, Fragment, Kind, SECOND_NS, Span, Unproven};

use crate::window::clamp_time;

/// The call may as well be background work, or that of another request which began during it.
const CONFIDENCE_MAX: f32 = 0.5;
/// A request may leave this long after its call.
const KEPT_NS: i64 = 60 * SECOND_NS;
const CALLS_MAX: usize = 4096;

#[derive(Default)]
pub struct EarlyStarts {
    /// The start of each such call that lies within no request, by its end.
    starts_ns: BTreeMap<i64, i64>,
}

impl EarlyStarts {
    /// `fragments` are those that the round's `finished` spans led to.
    pub fn follow(&mut self, [finished, open]: [&[&Span]; 2], fragments: &mut [Fragment], watermark_ns: i64) {
        let is_doubted = |call: &&&Span| call.opaque && call.facts.unproven.intersects(Unproven::PAIRING);
        let mut calls = finished.iter().filter(is_doubted).filter(|it| it.kind == Kind::Client).peekable();
        if calls.peek().is_some() {
            let reaches = reaches(finished.iter().chain(open).copied());
            for call in calls {
                let earlier = &reaches[..reaches.partition_point(|(start_ns, _)| *start_ns <= call.start_ns)];
                if earlier.last().is_none_or(|(_, reach_ns)| *reach_ns < call.last_ns()) {
                    self.starts_ns.insert(clamp_time(call.last_ns()), call.start_ns);
                }
            }
        }
        for fragment in if self.starts_ns.is_empty() { &mut [] } else { fragments } {
            let Fragment::Request { request, confidence, .. } = fragment else { continue };
            let [from_ns, until_ns] = [request.start_ns, request.last_ns().max(request.start_ns)].map(clamp_time);
            if self.starts_ns.range(from_ns..=until_ns).any(|(_, start_ns)| *start_ns < from_ns) {
                confidence.cap(DoubtCause::UnreadCalls, CONFIDENCE_MAX);
            }
        }
        while let Some((&end_ns, _)) = self.starts_ns.first_key_value()
            && (self.starts_ns.len() > CALLS_MAX || clamp_time(watermark_ns) - end_ns > KEPT_NS)
        {
            self.starts_ns.pop_first();
        }
    }
}

/// Each request's start, in order, with the latest end among those that have begun by then.
fn reaches<'a>(spans: impl Iterator<Item = &'a Span>) -> Vec<(i64, i64)> {
    let requests = spans.filter(|span| span.kind == Kind::Server && !span.is_blind_mark());
    let mut reaches = Vec::from_iter(requests.map(|it| (it.start_ns, it.end_ns.unwrap_or(i64::MAX))));
    reaches.sort_unstable();
    let mut latest_ns = i64::MIN;
    for (_, reach_ns) in &mut reaches {
        latest_ns = latest_ns.max(*reach_ns);
        *reach_ns = latest_ns;
    }
    reaches
}
