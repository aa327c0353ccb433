//! Which spans a request was waiting for.

use std::cmp::Reverse;

use reqpath_records::Trace;

/// Each span's own time on the critical path, in nanoseconds. The times add up to the root's duration.
///
/// The path is walked back from a span's end: it enters the child that ended last, and goes on from that child's
/// start. A child that was still running at that point was not being waited for, and is passed over.
pub fn critical_path_ns(trace: &Trace) -> Vec<i64> {
    let mut walker = Walker::default();
    walker.walk(trace.spans.iter().map(|it| (it.parent.map(|parent| parent as usize), it.start_ns, it.last_ns())));
    walker.own_ns
}

/// Keeps its buffers from one trace to the next.
#[derive(Default)]
pub(crate) struct Walker {
    pub own_ns: Vec<i64>,
    nodes: Vec<Node>,
    /// The spans on the path whose children are yet to be walked.
    pending: Vec<u32>,
    /// Of one span: each child's end and index.
    children: Vec<(Reverse<i64>, u32)>,
}

/// Zero, the root's index, stands for none.
#[derive(Clone, Copy)]
struct Node {
    start_ns: i64,
    last_ns: i64,
    last_child: u32,
    previous_sibling: u32,
}

impl Walker {
    /// Takes each span's parent, start and last time. Parents come before their children.
    #[inline]
    pub fn walk(&mut self, spans: impl Iterator<Item = (Option<usize>, i64, i64)>) {
        let Walker { own_ns, nodes, pending, children } = self;
        nodes.clear();
        for (at, (parent, start_ns, last_ns)) in (0..).zip(spans) {
            let parent = parent.and_then(|parent| nodes.get_mut(parent));
            let previous_sibling = parent.map_or(0, |parent| std::mem::replace(&mut parent.last_child, at));
            nodes.push(Node { start_ns, last_ns, last_child: 0, previous_sibling });
        }
        own_ns.clear();
        own_ns.resize(nodes.len(), 0);
        let duration_ns = |node: Node| node.last_ns.saturating_sub(node.start_ns).max(0);
        own_ns[0] = duration_ns(nodes[0]);
        pending.push(0);
        while let Some(parent) = pending.pop() {
            let Node { last_ns: mut walked_to_ns, last_child: mut child, .. } = nodes[parent as usize];
            children.clear();
            while child != 0 {
                children.push((Reverse(nodes[child as usize].last_ns), child));
                child = nodes[child as usize].previous_sibling;
            }
            children.sort_unstable();
            for &(Reverse(last_ns), at) in children.iter() {
                if last_ns <= walked_to_ns {
                    let node = nodes[at as usize];
                    own_ns[at as usize] = duration_ns(node).min(own_ns[parent as usize]);
                    own_ns[parent as usize] -= own_ns[at as usize];
                    walked_to_ns = node.start_ns;
                    pending.extend((node.last_child != 0).then_some(at));
                }
            }
        }
    }
}
