//! Lays a gathered tree out as a trace, depth first, with every child inside its parent.

use reqpath_failure::{Awaited, Walker, allow_for_request};
use reqpath_records::{
    Callee, Cause, DoubtCause, Exactness, Kind, MILLISECOND_NS, PlacedSpan, Rating, Reason, SpanId, Trace, TraceId,
};
use rustc_hash::FxHashMap;

use crate::fleet::Fleet;
use crate::inbox::Beyond;
use crate::placement::Placement;
use crate::reasons::{Gap, chance_despite, chance_of_wholeness, is_note};
use crate::tree::{PackedTree, Pieces};
use crate::unread::name_unread_ends;
use crate::wire::Dictionaries;

/// Having to move a fragment this far means that some clock is not where it was thought to be.
const SUSPICIOUS_MOVE_NS: i64 = 20 * MILLISECOND_NS;

/// A tree gives more than one trace only if a part turns out not to fit in its parent.
pub(crate) fn seal(
    trees: &[PackedTree],
    dictionaries: &Dictionaries,
    fleet: &Fleet,
    tag: u16,
    walker: &mut Walker,
    mut take: impl FnMut(Trace, &PackedTree),
) {
    let (spans, open, split_off, reasons, moves, callees) = Default::default();
    let pieces = Pieces::open(trees, dictionaries, &fleet.clocks);
    let mut layout =
        Layout { fleet, pieces, tree: 0, split_off, spans, reasons, moves, open, callees, unsure_heads: Vec::new() };
    for (number, tree) in (0..).zip(trees) {
        (layout.tree, layout.callees) = (number, tree.callees.iter().copied().collect());
        layout.spans.reserve_exact(tree.spans);
        layout.descend(Beyond::Partner(tree.root), None);
        layout.lay_out();
        take(layout.finish(tree.cause, tag, walker), tree);
        while let Some(SplitOff { head, beyond, rest, cause }) = layout.split_off.pop() {
            layout.spans.push(PlacedSpan { parent: None, ..head });
            layout.enter(rest, beyond, None);
            layout.lay_out();
            take(layout.finish(Some(cause), tag, walker), tree);
        }
    }
}

struct Layout<'a> {
    fleet: &'a Fleet,
    pieces: Pieces<'a>,
    tree: u32,
    split_off: Vec<SplitOff>,
    /// A span is decoded into its place here, and taken out again if it does not fit.
    spans: Vec<PlacedSpan>,
    reasons: Vec<Reason>,
    callees: FxHashMap<SpanId, Callee>,
    /// For each fragment that had to be moved suspiciously far: its head's index, and how far.
    moves: Vec<(usize, i64)>,
    /// The path from the root, as a stack, since a tree may be deeper than the call stack.
    open: Vec<OpenFragment>,
    /// Of the trace's fragments so far, by index.
    unsure_heads: Vec<(usize, Rating)>,
}

struct OpenFragment {
    /// An index into the pieces, as is a split's `rest`.
    piece: usize,
    head: usize,
    placement: Placement,
    /// The callee of a head that is itself a call.
    beyond_head: Beyond,
}

/// The root of a further trace.
struct SplitOff {
    head: PlacedSpan,
    beyond: Beyond,
    rest: usize,
    cause: Cause,
}

impl<'a> Layout<'a> {
    fn lay_out(&mut self) {
        while let Some(fragment) = self.open.last_mut() {
            let (head, calls) = (fragment.head, &mut self.pieces.all[fragment.piece]);
            if let Beyond::Partner(_) = fragment.beyond_head {
                let beyond = std::mem::replace(&mut fragment.beyond_head, Beyond::Nothing);
                self.descend(beyond, Some(head));
            } else if calls.is_empty() {
                self.open.truncate(self.open.len() - 1);
            } else {
                let call = self.spans.len();
                let beyond = calls.read_into(&mut self.spans, Some(head));
                let times = fragment.placement.times(&self.spans[call].span);
                if let Some(times) = times.filter(|&times| is_inside(times, &self.spans[head])) {
                    (self.spans[call].start_ns, self.spans[call].end_ns) = times;
                    self.descend(beyond, Some(call));
                } else {
                    let rest = calls.emptied();
                    self.pieces.all.push(rest);
                    self.split(self.pieces.all.len() - 1, beyond, head);
                }
            }
        }
    }

    #[inline(always)]
    fn descend(&mut self, beyond: Beyond, call: Option<usize>) {
        let Some(index) = beyond.partner().and_then(|home| self.pieces.take(self.tree, home)) else { return };
        let piece = &mut self.pieces.all[index];
        if piece.is_empty() {
            return self.reasons.append(&mut piece.gaps);
        }
        let beyond_head = piece.read_into(&mut self.spans, call);
        self.enter(index, beyond_head, call);
    }

    /// Places the fragment whose head is the last span.
    #[inline(always)]
    fn enter(&mut self, piece: usize, beyond_head: Beyond, parent: Option<usize>) {
        let (head, calls) = (self.spans.len() - 1, &mut self.pieces.all[piece]);
        let (span, host) = (&self.spans[head].span, calls.host().expect("it has given a span"));
        let by_clock = Placement::free(span, self.fleet.clocks.offset_of(host, span));
        let placement = match parent.map(|parent| (by_clock.inside(span, &self.spans[parent]), parent)) {
            None => by_clock,
            Some((Some(placement), _)) => placement,
            Some((None, parent)) => return self.split(piece, beyond_head, parent),
        };
        let moved_ns = placement.moved_from_ns(by_clock);
        if moved_ns.saturating_abs() > SUSPICIOUS_MOVE_NS {
            self.moves.push((head, moved_ns));
        }
        let times = placement.times(span).expect("a placement is chosen to hold its head");
        (self.spans[head].start_ns, self.spans[head].end_ns) = times;
        if let Some(inference) = &self.spans[head].inference {
            self.unsure_heads.push((head, Rating::new(calls.doubt, inference.confidence)));
        }
        if !calls.gaps.is_empty() {
            self.reasons.append(&mut calls.gaps);
        }
        if !calls.is_empty() || beyond_head.partner().is_some() {
            self.open.push(OpenFragment { piece, head, placement, beyond_head });
        }
    }

    /// Takes the last span out of this trace.
    #[cold]
    fn split(&mut self, rest: usize, beyond: Beyond, parent: usize) {
        let (head, cause) = (self.spans.pop().expect("it was just read"), &self.spans[parent].span);
        self.callees.extend((head.span.kind == Kind::Server).then(|| (cause.id, Callee::new(head.span.member()))));
        self.pieces.all[rest].gaps.push(Gap::SealedApart.into());
        self.reasons.push(Gap::SealedApart.into());
        self.split_off.push(SplitOff { head, beyond, rest, cause: Cause { span: cause.id, instance: cause.instance } });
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

    /// A wrong clock has dated it, so nothing shows that it is in time.
    fn is_of_the_future(&self) -> bool {
        self.spans[0].start_ns > self.fleet.now_ns.saturating_add(reqpath_records::FINAL_WITHIN_NS)
    }

    fn doubt_requests_without_calls(&mut self) {
        for (index, PlacedSpan { span, start_ns, .. }) in self.spans.iter().enumerate() {
            let has_call = self.spans.get(index + 1).is_some_and(|next| next.parent == Some(index as u32));
            if span.kind == Kind::Server && !has_call && self.fleet.unreported.covers(span.instance.host(), *start_ns) {
                self.reasons.push(Gap::CallsMissing(span.instance.host()).into());
            }
        }
    }

    fn finish(&mut self, mut caused_by: Option<Cause>, tag: u16, walker: &mut Walker) -> Trace {
        if !self.moves.is_empty() {
            self.follow_the_majority();
            self.moves.clear();
        }
        if self.is_of_the_future() {
            self.reasons.push(Gap::Late.into());
        }
        if !self.fleet.unreported.is_empty() {
            self.doubt_requests_without_calls();
        }
        let (mut spans, mut reasons) = (std::mem::take(&mut self.spans), std::mem::take(&mut self.reasons));
        let has_cause = caused_by.is_some();
        if caused_by.take_if(|cause| spans.iter().any(|placed| placed.span.id == cause.span)).is_some() {
            reasons.push(Gap::NeverClaimed.into());
        }
        reasons.sort_unstable();
        reasons.dedup();
        let notes = Vec::from_iter(reasons.extract_if(.., |reason| is_note(reason)));
        let id = TraceId::new(self.fleet.now_ns, tag, spans[0].span.id);
        if !self.callees.is_empty() {
            spans.iter_mut().for_each(|placed| placed.callee = self.callees.get(&placed.span.id).copied());
        }
        name_unread_ends(&mut spans);
        let mut shared = Vec::new();
        let mut least_sure = Rating::CERTAIN;
        self.unsure_heads.iter().for_each(|&(_, head)| least_sure.cap_by(head));
        let mut rating = take_confidence(&mut spans, least_sure, &reasons, &mut shared);
        let despite_notes = notes.iter().map(|note| chance_despite(note, &self.fleet.coverage));
        rating.scale(DoubtCause::BlindSpot, despite_notes.fold(1.0, f32::min));
        // The doubt of a lone call is its trace's, since it has no link.
        spans[0].inference.take_if(|_| !has_cause);
        let first_failure = walker.first_failure(&spans, &shared, &reasons).map(|failure| {
            let is_named = |head: usize| head == failure.span as usize && spans[head].span.kind == Kind::Server;
            let named = self.unsure_heads.iter().find(|&&(head, _)| is_named(head));
            named.map_or(failure, |&(_, request)| allow_for_request(failure, request))
        });
        self.unsure_heads.clear();
        Trace {
            id,
            sealed_ns: None,
            confidence: Some(rating.get()),
            doubt: rating.cause(),
            reasons,
            notes,
            caused_by,
            first_failure,
            spans,
        }
    }
}

/// The probability that the tree is exact. Processes are matched apart, so their requests' confidences multiply.
/// Each arrives in its request's `inference`, and is taken out. So is the call that it `shared`, if any.
fn take_confidence(
    spans: &mut [PlacedSpan],
    least_sure: Rating,
    reasons: &[Reason],
    shared: &mut Vec<(SpanId, Awaited)>,
) -> Rating {
    let mut of_requests = Exactness::default();
    for request in spans.iter_mut().filter(|placed| placed.span.kind == Kind::Server) {
        let Some(inference) = request.inference.take() else { continue };
        of_requests.add(inference.confidence);
        let call = inference.runners_up.first().map(|it| Awaited::of_runner_up(request.span.id, it));
        shared.extend(call.map(|call| (request.span.id, call)));
    }
    let of_root = spans[0].inference.as_ref().map_or(1.0, |link| link.confidence);
    let mut rating = Rating::new(least_sure.cause().unwrap_or(DoubtCause::Timing), of_requests.probability() * of_root);
    rating.scale(DoubtCause::MissingRecords, reasons.iter().map(chance_of_wholeness).product());
    rating
}

fn is_inside((start_ns, end_ns): (i64, Option<i64>), request: &PlacedSpan) -> bool {
    request.start_ns <= start_ns && end_ns.unwrap_or(start_ns) <= request.end_ns.unwrap_or(i64::MAX)
}
