//! Which spans a request was waiting for.

use std::cmp::Reverse;

use reqpath_records::Trace;

/// Each span's own time on the critical path, in nanoseconds. The times add up to the root's duration.
///
/// The path is walked back from a span's end: it enters the child that ended last, and goes on from that child's
/// start. A child that was still running at that point was not being waited for, and is passed over.
pub fn critical_path_ns(trace: &Trace) -> Vec<i64> {
    Walker::default().own_ns(trace).to_vec()
}

/// Keeps its buffers from one trace to the next.
#[derive(Clone, Default)]
pub(crate) struct Walker {
    /// All spans but the root: the parent, the end and the index.
    children: Vec<(u32, Reverse<i64>, u32)>,
    own_ns: Vec<i64>,
    /// For each span on the path, the time back to which it has been walked.
    walked_to_ns: Vec<Option<i64>>,
}

impl Walker {
    pub fn own_ns(&mut self, trace: &Trace) -> &[i64] {
        let (Walker { children, own_ns, walked_to_ns }, spans) = (self, &trace.spans);
        children.clear();
        children.extend((0..).zip(spans).filter_map(|(at, span)| Some((span.parent?, Reverse(span.last_ns()), at))));
        children.sort_unstable();
        own_ns.clear();
        own_ns.resize(spans.len(), 0);
        walked_to_ns.clear();
        walked_to_ns.resize(spans.len(), None);

        let duration_ns = |at: usize| spans[at].last_ns().saturating_sub(spans[at].start_ns).max(0);
        (own_ns[0], walked_to_ns[0]) = (duration_ns(0), Some(spans[0].last_ns()));
        for &(parent, Reverse(last_ns), at) in children.iter() {
            let (parent, at) = (parent as usize, at as usize);
            if walked_to_ns[parent] >= Some(last_ns) {
                own_ns[at] = duration_ns(at).min(own_ns[parent]);
                own_ns[parent] -= own_ns[at];
                walked_to_ns[parent] = Some(spans[at].start_ns);
                walked_to_ns[at] = Some(last_ns);
            }
        }
        own_ns
    }
}
