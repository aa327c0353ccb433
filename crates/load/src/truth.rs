//! Runs the seed again, and keeps the truth that bears on what readers were given.

use std::ops::Range;

use rayon::prelude::*;
use reqpath_records::{Kind, Span, SpanId};
use reqpath_score::Truth;
use reqpath_sim::{Mesh, TrueSpan, TrueTrace};
use rustc_hash::FxHashMap;

use crate::seen::claim;
use crate::timeliness::Request;

/// Of the traces that began on one part's hosts.
#[derive(Default)]
pub struct Facts {
    /// Those that were given or named, their children and their ancestors.
    pub spans: Vec<(Span, Truth)>,
    /// Those that were given, or that began near a window.
    pub requests: Vec<Request>,
    /// Spans that were given, but not as they were recorded.
    pub altered: u64,
    /// The same, whether altered or not.
    pub recognised: u64,
}

/// The spans that readers met, each with the hash of its record, unless it was only named.
pub type Given = FxHashMap<SpanId, Option<u64>>;

impl Facts {
    /// `windows_ns` are in true time, and in order.
    pub fn rerun(part: Mesh, given: &Given, windows_ns: &[Range<i64>]) -> Self {
        let rerun = |mut mesh: Mesh| {
            let (mut facts, mut kept) = (Facts::default(), Vec::new());
            for trace in mesh.steps().flat_map(|step| step.truth) {
                let request = Request::of(&trace).filter(|request| {
                    let next = windows_ns.get(windows_ns.partition_point(|it| it.end <= request.start_ns));
                    next.is_some_and(|window| window.contains(&request.start_ns)) || given.contains_key(&request.root)
                });
                facts.requests.extend(request);
                if trace.spans.iter().any(|span| given.contains_key(&span.record.span.id)) {
                    facts.compare(&trace, given);
                    kept.push(prune(trace, given));
                }
            }
            let concurrency = mesh.concurrency();
            for trace in kept {
                facts.spans.extend(trace.spans.iter().map(|it| it.record.span).zip(trace.truth(&concurrency)));
            }
            facts
        };
        part.without_batches().split().into_par_iter().map(rerun).reduce(Facts::default, |mut all, more| {
            all.spans.extend(more.spans);
            all.requests.extend(more.requests);
            Facts { altered: all.altered + more.altered, recognised: all.recognised + more.recognised, ..all }
        })
    }

    fn compare(&mut self, trace: &TrueTrace, given: &Given) {
        for span in trace.spans.iter().map(|span| &span.record.span) {
            if let Some(&Some(hash)) = given.get(&span.id) {
                self.recognised += 1;
                self.altered += u64::from(hash != claim(span).1);
            }
        }
    }
}

/// One wrong link can bring in a trace of thousands of spans, so that whole traces would outweigh the sample.
fn prune(mut trace: TrueTrace, given: &Given) -> TrueTrace {
    let places: FxHashMap<SpanId, usize> = trace.spans.iter().map(|it| it.record.span.id).zip(0..).collect();
    let is_wanted = |it: &TrueSpan| {
        it.cause || [Some(it.record.span.id), it.parent].into_iter().flatten().any(|id| given.contains_key(&id))
    };
    let mut is_kept = vec![false; trace.spans.len()];
    for (start, _) in trace.spans.iter().enumerate().filter(|(_, span)| is_wanted(span)) {
        let mut at = Some(start);
        while let Some(place) = at.filter(|&place| !is_kept[place]) {
            is_kept[place] = true;
            at = trace.spans[place].parent.and_then(|parent| places.get(&parent).copied());
        }
    }
    trace.spans = trace.spans.into_iter().zip(is_kept).filter_map(|(span, is_kept)| is_kept.then_some(span)).collect();
    trace.spans.shrink_to_fit();
    trace
}

impl Request {
    /// If the trace is a user's request, and its root was recorded.
    fn of(trace: &TrueTrace) -> Option<Self> {
        let root = trace.root().map(|root| root.record.span).filter(|root| root.kind == Kind::Server)?;
        let offered_ns = trace.spans.iter().filter_map(|span| span.record.shipped_ns).max()?;
        Some(Request {
            root: root.id,
            entry: (root.instance.service(), root.method),
            start_ns: trace.root_end_ns - (root.last_ns() - root.start_ns),
            end_ns: trace.root_end_ns,
            offered_ns: (!trace.lost_records).then_some(offered_ns),
        })
    }
}
