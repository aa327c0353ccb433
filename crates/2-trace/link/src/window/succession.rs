//! Lets a copy of a window take the original's place, with all that its own engine has worked out.
//!
//! The two have had the same input, but have let different spans go. Each must still leave exactly once.

use std::mem;

use reqpath_records::{DoubtCause, Fragment, Kind, Parentless, Span, SpanId};
use rustc_hash::FxHashMap;

use super::{Held, Phase, Window, is_call_from_before};

/// Spans, counted since two may be alike.
#[derive(Clone, Default)]
pub struct Bag(FxHashMap<(SpanId, i64), usize>);

impl Bag {
    fn of<'a>(spans: impl Iterator<Item = &'a Span>) -> Self {
        let mut bag = Bag::default();
        spans.for_each(|span| bag.put(span));
        bag
    }

    fn put(&mut self, span: &Span) {
        *self.0.entry((span.id, span.start_ns)).or_default() += 1;
    }

    pub fn has(&self, span: &Span) -> bool {
        !self.0.is_empty() && self.0.contains_key(&(span.id, span.start_ns))
    }

    fn take(&mut self, span: &Span) -> bool {
        let count = self.0.remove(&(span.id, span.start_ns)).unwrap_or(0);
        self.0.extend((count > 1).then(|| ((span.id, span.start_ns), count - 1)));
        count > 0
    }
}

/// Keeps only the spans that are `owed`. A request that loses a call loses its confidence, and a call that loses its request is alone.
fn sift(fragments: Vec<Fragment>, mut is_owed: impl FnMut(&Span) -> bool, into: &mut Vec<Fragment>) {
    for mut fragment in fragments {
        let stays = is_owed(fragment.head());
        if let Fragment::Request { calls, confidence, .. } = &mut fragment {
            if calls.extract_if(.., |call| !is_owed(&call.span)).count() > 0 {
                confidence.cap(DoubtCause::MissingRecords, 0.0);
            }
            into.extend(
                calls.iter().filter(|_| !stays).map(|it| Fragment::Lone { call: it.span, why: Parentless::NotFound }),
            );
        }
        into.extend(stays.then_some(fragment));
    }
}

impl Window {
    fn waiting_where(&self, is_wanted: impl Fn(&Held) -> bool) -> impl Iterator<Item = &Span> {
        let spans = self.slots_where(move |held| held.is_waiting() && is_wanted(held)).map(|slot| self.span(slot));
        spans.filter(|span| !self.sent_by_predecessor.has(span))
    }

    fn waiting(&self) -> impl Iterator<Item = &Span> {
        self.waiting_where(|_| true)
    }

    pub fn announced(&self) -> impl Iterator<Item = &Span> {
        self.waiting_where(|held| held.announced)
    }

    /// Those of them that are requests, and have ended.
    pub fn announced_responses(&self) -> impl Iterator<Item = &Span> {
        self.waiting_where(|held| held.announced && held.kind == Kind::Server && held.phase == Phase::Finished)
    }

    /// For a copy: drops its output for the spans that have left the `original`.
    pub fn keep_output_for(&mut self, original: &Window) {
        let owed = Bag::of(original.waiting());
        self.fragments.retain(|fragment| fragment.spans().any(|span| owed.has(span)));
        self.drop_stray_outliving_calls();
        self.may_lack_calls = Default::default();
    }

    /// For a copy: the calls that ended before then, and that it has let go while the `original` holds them.
    pub fn disputed_calls(&self, original: &Window, before_ns: i64) -> impl Iterator<Item = &Span> {
        let owed = Bag::of(original.waiting().filter(|span| is_call_from_before(span, before_ns)));
        self.fragments.iter().flat_map(Fragment::spans).filter(move |span| owed.has(span))
    }

    /// For a copy.
    pub fn succeed(&mut self, mut original: Window) {
        let (mut owed, announced) = (Bag::of(original.waiting()), Bag::of(original.announced()));
        self.sent_by_predecessor = Bag::default();
        for (held, span) in self.held.iter_mut().zip(&self.spans).filter(|(held, _)| held.is_waiting()) {
            let is_owed = owed.take(span);
            held.announced = !is_owed || announced.has(span);
            if !is_owed {
                self.sent_by_predecessor.put(span);
            }
        }
        sift(mem::take(&mut self.fragments), |span| owed.take(span), &mut self.fragments);
        self.drop_stray_outliving_calls();
        self.fragments.splice(..0, original.fragments);
        self.outliving_calls.append(&mut original.outliving_calls);
        self.may_lack_calls.append(&mut original.may_lack_calls);
        self.dropped_ns = original.dropped_ns;
    }

    /// Takes the spans that its predecessor has sent out of the fragments from this place on.
    pub fn drop_repeats(&mut self, first: usize) {
        if !self.sent_by_predecessor.0.is_empty() {
            sift(self.fragments.split_off(first), |span| !self.sent_by_predecessor.take(span), &mut self.fragments);
            self.drop_stray_outliving_calls();
        }
    }

    fn drop_stray_outliving_calls(&mut self) {
        let mut failed =
            Vec::from_iter(self.fragments.iter().map(Fragment::head).filter(|it| it.failed()).map(|it| it.id));
        failed.sort_unstable();
        self.outliving_calls.retain(|(request, _)| failed.binary_search(request).is_ok());
    }
}
