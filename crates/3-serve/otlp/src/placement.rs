//! Which captured request each of the SDKs' spans goes under.
//!
//! A span that serves a request is placed if it and one captured request each fit the other clearly best. The rest go
//! where their parents do.

use std::collections::BTreeSet;
use std::hash::BuildHasher;

use opentelemetry_proto::tonic::trace::v1::SpanFlags;
use opentelemetry_proto::tonic::trace::v1::span::SpanKind;
use reqpath_records::{Kind, SpanId, TraceContext, TraceId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::fit::{Captured, Certainty, EARLY_NS, Fit, Served, clearly_best, is_serial};
use crate::sdk::SdkSpan;

/// The levels between a library's span of a request and a framework's. The limit also ends a cycle.
const NESTING_MAX: usize = 32;

/// Spans and captured requests are known by their indexes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Placement {
    pub span: usize,
    /// `None` if no request is known to be the one.
    pub request: Option<(usize, Certainty)>,
    /// Zero for the span that stands for the request.
    pub depth: usize,
}

/// A span's request, as far as one tree shows.
pub struct Claim {
    pub span: usize,
    pub served: Served,
    pub request: usize,
    pub fit: Fit,
    pub certainty: Certainty,
}

/// The spans of any traces, and the captured spans of one tree.
pub struct Placer<'a> {
    spans: &'a [SdkSpan],
    captured: &'a [Captured<'a>],
    /// The requests. Under `None` are those that may be found without a header.
    by_header: FxHashMap<Option<(TraceId, Option<SpanId>)>, Vec<usize>>,
    /// `None` for a span whose parent is missing, and for one that serves a request of its own.
    parents: Vec<Option<usize>>,
}

fn key(header: TraceContext) -> Option<(TraceId, Option<SpanId>)> {
    Some((header.trace()?, header.span()))
}

/// B3 gives both sides of a call one id. The parent is then the side in the child's own process, or else the callee's.
fn parents(spans: &[SdkSpan]) -> Vec<Option<usize>> {
    let mut by_id = FxHashMap::<_, Vec<usize>>::default();
    spans.iter().enumerate().for_each(|(at, span)| by_id.entry((span.trace(), span.id())).or_default().push(at));
    let parent = |child: &SdkSpan| {
        let likeness =
            |parent: &SdkSpan| (parent.resource == child.resource, was_open_for(parent, child), parent.serves());
        by_id
            .get(&(child.trace(), child.parent()?))?
            .iter()
            .take(NESTING_MAX)
            .copied()
            .max_by_key(|&at| likeness(&spans[at]))
    };
    spans.iter().map(parent).collect()
}

fn was_open_for(SdkSpan { span: outer, .. }: &SdkSpan, inner: &SdkSpan) -> bool {
    let times_ns = outer.start_time_unix_nano.saturating_sub(EARLY_NS as u64)..=outer.end_time_unix_nano;
    times_ns.contains(&inner.span.start_time_unix_nano)
}

/// For readers that know a span by its id alone. Of those that share one, the caller's keeps it, and the others go below that.
pub fn make_ids_distinct(spans: &mut [SdkSpan]) {
    let (parents, mut keepers) = (parents(spans), FxHashMap::default());
    let callers_first = [false, true].into_iter().flat_map(|serves| (0..spans.len()).map(move |at| (serves, at)));
    for (_, at) in callers_first.filter(|&(serves, at)| spans[at].serves() == serves) {
        keepers.entry((spans[at].trace(), spans[at].id())).or_insert(at);
    }
    let keepers = Vec::from_iter(spans.iter().map(|span| keepers[&(span.trace(), span.id())]));
    let ids = Vec::from_iter(spans.iter().enumerate().map(|(at, it)| match keepers[at] == at {
        true => it.id().0,
        false => FxBuildHasher.hash_one((it.id(), it.span.kind, it.span.start_time_unix_nano, at)) | 1,
    }));
    for at in 0..spans.len() {
        let caller = Some(keepers[at]).filter(|&keeper| spans[at].serves() && !spans[keeper].serves());
        spans[at].span.span_id = ids[at].to_be_bytes().into();
        if let Some(parent) = caller.or(parents[at]) {
            spans[at].span.parent_span_id = ids[parent].to_be_bytes().into();
        }
    }
}

impl<'a> Placer<'a> {
    pub fn new(spans: &'a [SdkSpan], captured: &'a [Captured<'a>]) -> Self {
        let mut placer = Placer { spans, captured, by_header: FxHashMap::default(), parents: parents(spans) };
        for (at, it) in captured.iter().enumerate().filter(|(_, it)| it.span.kind == Kind::Server) {
            let header = key(it.span.facts.trace_context);
            for key in [header].into_iter().chain((header.is_some() && is_serial(it.span)).then_some(None)) {
                placer.by_header.entry(key).or_default().push(at);
            }
        }
        let own = Vec::from_iter((0..spans.len()).filter(|&at| spans[at].serves() && !placer.is_nested(at)));
        own.into_iter().for_each(|at| placer.parents[at] = None);
        placer
    }

    /// Whether it is a second span of a request, as a framework makes within that of its HTTP library.
    fn is_nested(&self, at: usize) -> bool {
        let inner = &self.spans[at];
        let came_in_header = inner.span.flags & SpanFlags::ContextIsRemoteMask as u32 != 0
            || self.by_header.contains_key(&Some((inner.trace(), inner.parent())));
        let ancestors = std::iter::successors(self.parents[at], |&at| self.parents[at]).map(|at| &self.spans[at]);
        let is_local = |it: &&SdkSpan| {
            it.resource == inner.resource && !matches!(it.span.kind(), SpanKind::Client | SpanKind::Producer)
        };
        let is_same_request = |outer: &SdkSpan| {
            was_open_for(outer, inner) && outer.request().port().zip(inner.request().port()).is_none_or(|(a, b)| a == b)
        };
        inner.span.kind() == SpanKind::Server
            && !came_in_header
            && ancestors.take(NESTING_MAX).take_while(is_local).find(|it| it.serves()).is_some_and(is_same_request)
    }

    /// The spans that serve a request of their own.
    pub fn served(&self) -> impl Iterator<Item = (usize, Served)> {
        let own = (0..self.spans.len()).filter(|&at| self.parents[at].is_none() && self.spans[at].serves());
        own.map(|at| (at, Served::of(&self.spans[at])))
    }

    /// A request of another tree may fit better than one that is not conclusive.
    pub fn claims(&self) -> Vec<Claim> {
        let (mut claims, mut claimants) = (Vec::new(), FxHashMap::<usize, Vec<_>>::default());
        for (span, served) in self.served() {
            let candidates = served.headers().map(key).chain([None]).filter_map(|it| self.by_header.get(&it)).flatten();
            let candidates = BTreeSet::from_iter(candidates.filter(|&&at| served.fit(self.captured[at]).is_some()));
            let fitting =
                Vec::from_iter(candidates.into_iter().filter_map(|&at| Some((at, served.fit(self.captured[at])?))));
            for &(request, fit) in &fitting {
                claimants.entry(request).or_default().push((
                    fit,
                    served.request.start_ns..=served.request.end_ns,
                    span,
                ));
            }
            if let Some((request, fit, certainty)) =
                served.choose(fitting.iter().map(|&(at, _)| (self.captured[at], at)))
            {
                claims.push(Claim { span, served, request, fit, certainty });
            }
        }
        let winners = FxHashMap::from_iter(claimants.into_iter().map(|(request, all)| (request, clearly_best(all))));
        claims.retain_mut(|claim| match winners[&claim.request] {
            _ if claim.served.may_share_request(&claim.fit) => true,
            Some((span, _, certainty)) if span == claim.span => {
                claim.certainty = claim.certainty.min(certainty);
                true
            }
            _ => false,
        });
        claims
    }

    /// Every span once, depth first.
    pub fn placements(&self, claims: &[Claim]) -> Vec<Placement> {
        let requests = FxHashMap::from_iter(claims.iter().map(|it| (it.span, (it.request, it.certainty))));
        let (all, mut children) = (0..self.spans.len(), FxHashMap::<usize, Vec<usize>>::default());
        all.clone()
            .filter_map(|at| Some((self.parents[at]?, at)))
            .for_each(|(parent, at)| children.entry(parent).or_default().push(at));
        let (mut placements, mut is_placed) = (Vec::with_capacity(all.len()), vec![false; all.len()]);
        // The second pass finds spans that are their own ancestors.
        for top in all.clone().filter(|&at| self.parents[at].is_none()).chain(all) {
            let (request, mut stack) = (requests.get(&top).copied(), vec![(top, 0)]);
            while let Some((span, depth)) = stack.pop() {
                if !std::mem::replace(&mut is_placed[span], true) {
                    placements.push(Placement { span, request, depth });
                    stack.extend(children.remove(&span).into_iter().flatten().rev().map(|it| (it, depth + 1)));
                }
            }
        }
        placements
    }
}

/// By the evidence of one tree alone.
pub fn place(spans: &[SdkSpan], captured: &[Captured]) -> Vec<Placement> {
    let placer = Placer::new(spans, captured);
    placer.placements(&placer.claims())
}
