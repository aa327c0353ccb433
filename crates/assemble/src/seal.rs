//! Lays a gathered tree out as a trace, depth first, with every child inside its parent.

use std::ops::Range;

use reqpath_records::{Cause, Kind, MILLISECOND_NS, PlacedSpan, Reason, Trace, TraceId};

use crate::failure::first_failure;
use crate::fleet::Fleet;
use crate::mail::Beyond;
use crate::placement::Placement;
use crate::reasons::Gap;
use crate::tree::{Piece, Tree};

/// Having to move a fragment this far means that some clock is not where it was thought to be.
const SUSPICIOUS_MOVE_NS: i64 = 20 * MILLISECOND_NS;
const DEPTH_TYPICAL: usize = 8;

/// Gives more than one trace only if a part turns out not to fit in its parent.
pub(crate) fn seal(mut tree: Tree, fleet: &Fleet, tag: u16, sealed: &mut Vec<Trace>) {
    let mut capacity = tree.nodes.len();
    let mut next = tree.take(tree.root).map(|root| (root, tree.cause));
    let mut split_off = Vec::new();
    while let Some((root, cause)) = next {
        let (spans, open) = (Vec::with_capacity(std::mem::take(&mut capacity)), Vec::with_capacity(DEPTH_TYPICAL));
        let (reasons, moves) = Default::default();
        let mut layout = Layout { fleet, tree: &mut tree, split_off: &mut split_off, spans, reasons, moves, open };
        layout.lay_out(root);
        sealed.push(layout.finish(cause, tag));
        next = split_off.pop();
    }
}

struct Layout<'a> {
    fleet: &'a Fleet,
    tree: &'a mut Tree,
    split_off: &'a mut Vec<(Piece, Option<Cause>)>,
    spans: Vec<PlacedSpan>,
    reasons: Vec<Reason>,
    /// For each fragment that had to be moved suspiciously far: its head's index, and how far.
    moves: Vec<(usize, i64)>,
    /// The path from the root, as a stack, since a tree may be deeper than the call stack.
    open: Vec<OpenFragment>,
}

struct OpenFragment {
    /// The nodes of its remaining calls.
    calls: Range<usize>,
    head: usize,
    placement: Placement,
    /// The callee of a head that is itself a call.
    beyond_head: Beyond,
}

impl Layout<'_> {
    fn lay_out(&mut self, root: Piece) {
        self.enter(root, None);
        while let Some(fragment) = self.open.last_mut() {
            let (head, placement) = (fragment.head, fragment.placement);
            if let Beyond::Callee(_) = fragment.beyond_head {
                let beyond = std::mem::replace(&mut fragment.beyond_head, Beyond::Nothing);
                self.descend(beyond, head);
            } else if let Some(call) = fragment.calls.next() {
                self.add_call(call, head, placement);
            } else {
                self.open.pop();
            }
        }
    }

    fn enter(&mut self, mut piece: Piece, parent: Option<usize>) {
        let mut calls = piece.nodes.clone();
        let Some(node) = calls.next() else { return self.reasons.append(&mut piece.gaps) };
        let head = &self.tree.nodes[node].span;
        let by_clock = Placement::free(head, self.fleet.clocks.offset_ns(head.instance.host(), head.start_ns));
        let placement = match parent.map(|parent| (by_clock.inside(head, &self.spans[parent]), parent)) {
            None => by_clock,
            Some((Some(placement), _)) => placement,
            Some((None, parent)) => return self.split(piece, parent),
        };
        let moved_ns = placement.moved_from_ns(by_clock);
        if moved_ns.saturating_abs() > SUSPICIOUS_MOVE_NS {
            self.moves.push((self.spans.len(), moved_ns));
        }
        self.reasons.append(&mut piece.gaps);
        let times = placement.times(head).expect("a placement is chosen to hold its head");
        let beyond_head = self.tree.beyonds[node];
        self.open.push(OpenFragment { calls, head: self.spans.len(), placement, beyond_head });
        self.push(node, parent, times);
    }

    fn add_call(&mut self, call: usize, parent: usize, placement: Placement) {
        let request = &self.spans[parent];
        let is_inside = |&(start_ns, end_ns): &(i64, Option<i64>)| {
            request.start_ns <= start_ns && end_ns.unwrap_or(start_ns) <= request.end_ns.unwrap_or(i64::MAX)
        };
        let Some(times) = placement.times(&self.tree.nodes[call].span).filter(is_inside) else {
            return self.split(Piece { nodes: call..call + 1, gaps: Vec::new() }, parent);
        };
        let (index, beyond) = (self.spans.len(), self.tree.beyonds[call]);
        self.push(call, Some(parent), times);
        self.descend(beyond, index);
    }

    fn descend(&mut self, beyond: Beyond, call: usize) {
        if let Some(piece) = beyond.callee().and_then(|home| self.tree.take(home)) {
            self.enter(piece, Some(call));
        }
    }

    fn push(&mut self, node: usize, parent: Option<usize>, (start_ns, end_ns): (i64, Option<i64>)) {
        let (beyond, node) = (self.tree.beyonds[node], &mut self.tree.nodes[node]);
        let (parent, unobserved_beyond) = (parent.map(|parent| parent as u32), beyond == Beyond::Unobserved);
        let (span, inference) = (node.span, node.inference.take());
        self.spans.push(PlacedSpan { span, parent, start_ns, end_ns, inference, unobserved_beyond });
    }

    fn split(&mut self, mut piece: Piece, parent: usize) {
        let cause = &self.spans[parent].span;
        piece.gaps.push(Gap::SealedApart.into());
        self.reasons.push(Gap::SealedApart.into());
        self.split_off.push((piece, Some(Cause { span: cause.id, instance: cause.instance })));
    }

    /// If it is the root's clock that is wrong, every other fragment has been dragged along. So the whole trace moves
    /// back to where most of its fragments' clocks put it, not counting clocks that are known to have jumped.
    fn follow_the_majority(&mut self) {
        let is_head = |index: usize| index == 0 || self.spans[index].span.kind == Kind::Server;
        let is_steady = |index: usize| !self.fleet.clocks.has_stepped(self.spans[index].span.instance.host());
        let moved_ns =
            |index| self.moves.binary_search_by_key(&index, |&(head, _)| head).map_or(0, |at| self.moves[at].1);
        let mut moves: Vec<i64> =
            (0..self.spans.len()).filter(|&at| is_head(at) && is_steady(at)).map(moved_ns).collect();
        moves.sort_unstable();
        let middle = moves.iter().take(moves.len() / 2 + 1).skip(moves.len().saturating_sub(1) / 2);
        let back_ns = middle.min_by_key(|moved_ns| moved_ns.unsigned_abs()).copied().unwrap_or(0);
        let can_move =
            |span: &PlacedSpan| span.start_ns.checked_sub(back_ns).and(span.last_ns().checked_sub(back_ns)).is_some();
        if self.spans.iter().all(can_move) {
            for span in &mut self.spans {
                (span.start_ns, span.end_ns) = (span.start_ns - back_ns, span.end_ns.map(|end_ns| end_ns - back_ns));
            }
        }
    }

    fn finish(mut self, mut caused_by: Option<Cause>, tag: u16) -> Trace {
        if !self.moves.is_empty() {
            self.follow_the_majority();
        }
        let Layout { spans, mut reasons, fleet, .. } = self;
        if caused_by.take_if(|cause| spans.iter().any(|placed| placed.span.id == cause.span)).is_some() {
            reasons.push(Gap::NeverClaimed.into());
        }
        reasons.sort_unstable();
        reasons.dedup();
        let id = TraceId::new(fleet.now_ns, tag, spans[0].span.id);
        Trace { id, sealed_ns: None, reasons, caused_by, first_failure: first_failure(&spans), spans }
    }
}
