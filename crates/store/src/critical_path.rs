//! Which spans a request was waiting for.

use std::cmp::Reverse;

use reqpath_records::Trace;

/// Each span's own time on the critical path, in nanoseconds. The times add up to the root's duration.
///
/// The path is walked back from a span's end: it enters the child that ended last, and goes on from that child's
/// start. A child that was still running at that point was not being waited for, and is passed over.
pub fn critical_path_ns(trace: &Trace) -> Vec<i64> {
    let spans = &trace.spans;
    let mut calls: Vec<u32> = (1..spans.len() as u32).collect();
    calls.sort_unstable_by_key(|&at| (spans[at as usize].parent, Reverse(spans[at as usize].last_ns()), at));

    let duration_ns = |at: usize| spans[at].last_ns().saturating_sub(spans[at].start_ns).max(0);
    let mut own_ns = vec![0; spans.len()];
    // For spans on the path, the time back to which it has been walked.
    let mut walked_to_ns = vec![None; spans.len()];
    own_ns[0] = duration_ns(0);
    walked_to_ns[0] = Some(spans[0].last_ns());
    for at in calls.into_iter().map(|at| at as usize) {
        let (span, parent) = (&spans[at], spans[at].parent.unwrap_or(0) as usize);
        if walked_to_ns[parent].is_some_and(|walked_to_ns| span.last_ns() <= walked_to_ns) {
            own_ns[at] = duration_ns(at).min(own_ns[parent]);
            own_ns[parent] -= own_ns[at];
            walked_to_ns[parent] = Some(span.start_ns);
            walked_to_ns[at] = Some(span.last_ns());
        }
    }
    own_ns
}
