//! Where a failed request's failure began.
//!
//! The walk follows failed calls down from the root. At each request it asks which failed call the request did not
//! get past: one that a retry made good, or after which the request went on to other work, was handled.

use reqpath_records::{FirstFailure, Kind, Name, PlacedSpan, Span};

/// Statuses with which a caller or a proxy reports that it stopped waiting: gRPC's `CANCELLED` and
/// `DEADLINE_EXCEEDED`, HTTP's 408 and 504, and nginx's 499.
const GAVE_UP_STATUSES: [u16; 5] = [1, 4, 408, 499, 504];

/// `spans` is in depth-first order.
pub(crate) fn first_failure(spans: &[PlacedSpan]) -> Option<FirstFailure> {
    if !spans[0].span.failed() {
        return None;
    }
    let ends = subtree_ends(spans);
    let children = |parent: usize| {
        let (ends, end) = (&ends, ends[parent]);
        std::iter::successors(Some(parent + 1), move |&child| ends.get(child).copied())
            .take_while(move |&child| child < end)
    };
    let (mut at, mut confidence) = (0, 1.0);
    loop {
        let next = match spans[at].span.kind {
            Kind::Server => fatal_call(spans, children(at).collect()).ok_or("own_error"),
            Kind::Client => failed_callee(spans, at, children(at).next()),
        };
        match next {
            Ok(next) => at = next,
            Err(reason) => return Some(FirstFailure { span: at as u32, reason: reason.into(), confidence }),
        }
        confidence *= spans[at].inference.as_ref().map_or(1.0, |link| link.confidence);
    }
}

/// Why a span was named as the first failure. A code that is not known here is returned as it is.
pub fn explain_first_failure(reason: Name) -> &'static str {
    match reason.as_str() {
        "own_error" => "This request failed, and no failed call of its own explains that.",
        "timeout" => "The caller stopped waiting for this call, or lost its connection.",
        "peer_error" => "The peer answered this call with an error, and nothing beyond it was observed.",
        "failed_in_transit" => "The callee recorded no error, but the caller received one.",
        code => code,
    }
}

/// For each span, the index after its last descendant.
fn subtree_ends(spans: &[PlacedSpan]) -> Vec<usize> {
    let mut ends: Vec<usize> = (1..=spans.len()).collect();
    for (index, span) in spans.iter().enumerate().rev() {
        if let Some(parent) = span.parent {
            ends[parent as usize] = ends[parent as usize].max(ends[index]);
        }
    }
    ends
}

/// The callee whose failure the call passed on, or why the chain ends at the call.
fn failed_callee(spans: &[PlacedSpan], call: usize, callee: Option<usize>) -> Result<usize, &'static str> {
    let status = spans[call].span.status;
    let gave_up = status == 0 || GAVE_UP_STATUSES.contains(&status);
    match callee.filter(|&callee| spans[callee].span.failed()) {
        Some(callee) if !gave_up || spans[callee].span.status == status => Ok(callee),
        _ if gave_up => Err("timeout"),
        _ if callee.is_some() => Err("failed_in_transit"),
        _ => Err("peer_error"),
    }
}

/// Of a failed request's calls, in order of start, the first attempt of the one that made it fail.
fn fatal_call(spans: &[PlacedSpan], calls: Vec<usize>) -> Option<usize> {
    let span = |call: usize| &spans[call].span;
    let last_start_ns = calls.iter().map(|&call| span(call).start_ns).max()?;
    let failed = || calls.iter().copied().filter(|&call| span(call).failed());
    let was_not_passed = |&call: &usize| span(call).last_ns() >= last_start_ns;
    let last_attempt = failed().filter(was_not_passed).min_by_key(|&call| (is_mild(span(call)), span(call).last_ns()));
    let last_attempt = last_attempt.or_else(|| {
        let is_made_good =
            |call: usize| calls.iter().any(|&other| is_retry(span(call), span(other)) && !span(other).failed());
        failed().rfind(|&call| !is_mild(span(call))).filter(|&call| !is_made_good(call))
    })?;
    let mut attempt = last_attempt;
    for &call in calls.iter().rev() {
        if is_retry(span(call), span(attempt)) {
            // A success in between belongs to an earlier round of a loop, as do the failures before it.
            if !span(call).failed() {
                break;
            }
            attempt = call;
        }
    }
    Some(attempt)
}

fn is_retry(earlier: &Span, later: &Span) -> bool {
    earlier.method == later.method && earlier.start_ns < later.start_ns && earlier.last_ns() <= later.start_ns
}

/// An HTTP client error, which callers often expect.
fn is_mild(call: &Span) -> bool {
    (400..500).contains(&call.status) && !GAVE_UP_STATUSES.contains(&call.status)
}
