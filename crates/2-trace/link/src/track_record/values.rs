//! Whether a class's shared values have proved to be rare. Only then do they vouch for a link, or speak against one.
//!
//! A value that several open requests hold names the newest, and an engine that follows it never learns better.
//! So a class is proved only by calls that name a request while a newer one is open.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Call, DoubtCause, Fragment, Kind, MILLISECOND_NS, Name, Rating, SECOND_NS, Span};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{DOUBT_MAX, NAMES_MAX, is_inferred};
use crate::share::Share;

/// So soon after an arrival, timing vouches for a request's first call of a class.
const PROMPT_NS: i64 = 3 * MILLISECOND_NS;
/// Values are rare if this share of them pass over a newer request, and misleading if more contradict their links.
const SHARE_MIN: f32 = 0.1;
const MEMORY_CALLS: f32 = 300.0;
const MEMORY_NS: i64 = 3 * SECOND_NS;
/// So many arrivals on each side of a request are tried as its rivals, and so many earlier calls as a value's holder.
const NEIGHBOURS: usize = 4;
const EARLIER_CALLS: usize = 64;
const SUSPECTS_MAX: usize = 256;

#[derive(Default)]
struct Class {
    /// Of its calls that named a request beside a rival: those whose rival was newer.
    rare: Share,
    /// Of its calls with a value: those whose value is of another request.
    contradicted: Share,
    /// As of the round's start, since an observed rule that breaks gives many at once.
    is_misleading: bool,
}

#[derive(Default)]
pub struct Values {
    classes: FxHashMap<Name, Class>,
    has_named: bool,
    /// The recent requests, in order of arrival. An open one has no end.
    requests_ns: Vec<Range<i64>>,
    /// The starts of the latest calls that any request which was then open may have made.
    suspects_ns: VecDeque<i64>,
}

fn doubt(rating: &mut Rating) {
    rating.cap(DoubtCause::TrackRecord, 1.0 - DOUBT_MAX);
}

impl Values {
    pub fn doubt(&mut self, [finished, open]: [&[&Span]; 2], fragments: &mut [Fragment], now_ns: i64) {
        if self.classes.len() > NAMES_MAX {
            self.classes.clear();
        }
        self.classes
            .values_mut()
            .for_each(|it| it.is_misleading = it.contradicted.part > SHARE_MIN * it.contradicted.all);
        self.has_named = self.has_named || finished.iter().any(|span| span.shares.is_some() && is_inferred(span));
        let requests = || finished.iter().chain(open).filter(|span| span.kind == Kind::Server);
        if self.has_named {
            self.requests_ns.retain(|it| (now_ns.saturating_sub(MEMORY_NS)..=now_ns).contains(&it.end));

            self.requests_ns.extend(requests().map(|it| it.start_ns..it.end_ns.unwrap_or(i64::MAX)));
            self.requests_ns.sort_by_key(|it| it.start);
        }
        let requests = LazyCell::new(|| FxHashSet::from_iter(requests().map(|it| it.id)));
        for fragment in fragments.iter_mut() {
            match fragment {
                Fragment::Request { request, calls, confidence } => self.doubt_links(request, calls, confidence),
                Fragment::Detached { call, cause, .. } if !is_inferred(&call.span) => {
                    let is_foreign = call.span.shares.is_some_and(|it| it != *cause && requests.contains(&it));
                    if is_foreign && self.classes.get(&call.span.method).is_some_and(|class| !class.is_misleading) {
                        doubt(&mut call.confidence);
                    }
                }
                _ => {}
            }
        }
        self.suspects_ns.drain(..self.suspects_ns.len().saturating_sub(SUSPECTS_MAX));
        self.suspects_ns.make_contiguous().sort_unstable();
        for fragment in fragments {
            let Fragment::Request { request, confidence, .. } = fragment else { continue };
            let next = self.suspects_ns.partition_point(|&at_ns| at_ns < request.start_ns);
            if self.suspects_ns.get(next).is_some_and(|&at_ns| at_ns < request.last_ns()) {
                doubt(confidence);
            }
        }
    }

    fn doubt_links(&mut self, request: &Span, calls: &mut [Call], confidence: &mut Rating) {
        // Later calls go on from a wrong one.
        let mut is_contradicted = false;
        for place in 0..calls.len() {
            let (earlier, [call, ..]) = calls.split_at_mut(place) else { break };
            let recent = || earlier.iter().rev().take(EARLIER_CALLS).map(|it| &it.span);
            if let Some(holder) = call.span.shares {
                let is_foreign = holder != request.id && place <= EARLIER_CALLS && recent().all(|it| it.id != holder);
                let class = self.classes.entry(call.span.method).or_default();
                is_contradicted |= is_foreign && !class.is_misleading;
                class.contradicted.add_fading(1.0, is_foreign.into(), MEMORY_CALLS);
                let is_prompt = || {
                    call.span.start_ns.saturating_sub(request.start_ns) < PROMPT_NS
                        && recent().all(|it| it.method != call.span.method)
                };
                if holder == request.id
                    && is_inferred(&call.span)
                    && !is_prompt()
                    && self.may_be_hot(request, &call.span)
                {
                    self.suspects_ns.push_back(call.span.start_ns);
                    doubt(&mut call.confidence);
                }
            }
            if is_contradicted {
                doubt(&mut call.confidence);
                doubt(confidence);
            }
        }
    }

    /// Whether the call would name this request even if an older one had made it.
    fn may_be_hot(&mut self, request: &Span, call: &Span) -> bool {
        let place = self.requests_ns.partition_point(|it| it.start < request.start_ns);
        let (older, newer) = self.requests_ns.split_at(place);
        let is_rival = |it: &Range<i64>| it.contains(&call.start_ns);
        let has_newer = newer.iter().skip(1).take(NEIGHBOURS).any(is_rival);
        if !has_newer && !older.iter().rev().take(NEIGHBOURS).any(is_rival) {
            return false;
        }
        let rare = &mut self.classes.entry(call.method).or_default().rare;
        rare.add_fading(1.0, has_newer.into(), MEMORY_CALLS);
        !has_newer && rare.part < SHARE_MIN * rare.all
    }
}
