//! Runs the seed again, and keeps the truth that bears on what readers were given.

use std::ops::{AddAssign, Range};

use rayon::prelude::*;
use reqpath_records::{Kind, Name, Span, SpanId};
use reqpath_score::{Share, Truth, fits};
use reqpath_sim::{Mesh, TrueSpan, TrueTrace};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::seen::{Claim, claim};
use crate::timeliness::Request;
use crate::unseen::SHIFT_NS_MAX;

/// Of the traces that began on one part's hosts.
#[derive(Default)]
pub struct Facts {
    /// Those that were given or named, their children and their ancestors.
    pub spans: Vec<(Span, Truth)>,
    /// Those that were given, or that began near a window.
    pub requests: Vec<Request>,
    /// Drawn at random from the whole run.
    pub drawn: Vec<Request>,
    /// Spans that were given, but not as they were recorded.
    pub altered: u64,
    /// The spans that were given, and that this part's hosts recorded.
    pub sent: Vec<SpanId>,
    pub loose: Loose,
}

/// Spans that need not be in their parent's trace may be anywhere, so they are counted and not looked for. Each share is of
/// the true traces that have one: how many had one given, against how many began in the windows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Loose {
    pub background: Share,
    pub detached: Share,
    pub failed_callees: Share,
}

/// The spans that readers met, each with what it was said to be, unless it was only named.
pub type Given = FxHashMap<SpanId, Option<Claim>>;

pub struct Rerun<'a> {
    pub given: &'a Given,
    /// In true time, and in order.
    pub windows_ns: &'a [Range<i64>],
    /// The share of all requests that is drawn.
    pub draw: f64,
    /// Else the part's hosts also have spans of other parts' traces, which only its batches show.
    pub is_whole_fleet: bool,
}

impl Rerun<'_> {
    pub fn run(&self, part: Mesh) -> Facts {
        let part = if self.is_whole_fleet { part.without_batches() } else { part };
        part.split().into_par_iter().map(|mesh| self.run_piece(mesh)).reduce(Facts::default, |mut all, more| {
            all += more;
            all
        })
    }

    fn run_piece(&self, mut mesh: Mesh) -> Facts {
        let (mut facts, mut kept) = (Facts::default(), Vec::new());
        for step in mesh.steps() {
            for batch in step.handovers.iter().map(|handover| &handover.batch) {
                let ids = batch.spans.iter().chain(&batch.open).map(|span| span.id);
                facts.sent.extend(ids.filter(|id| self.given.contains_key(id)));
            }
            kept.extend(step.truth.into_iter().filter_map(|trace| self.note(trace, &mut facts)));
        }
        let concurrency = mesh.concurrency();
        for trace in kept {
            facts.spans.extend(trace.spans.iter().map(|it| it.record.span).zip(trace.truth(&concurrency)));
        }
        facts
    }

    /// Returns what must be kept of the trace.
    fn note(&self, trace: TrueTrace, facts: &mut Facts) -> Option<TrueTrace> {
        if let Some(request) = Request::of(&trace) {
            let is_wanted =
                self.is_near_window(request.start_ns, SHIFT_NS_MAX) || self.given.contains_key(&request.root);
            facts.requests.extend(is_wanted.then_some(request));
            facts.drawn.extend(rand::random_bool(self.draw).then_some(request));
        }
        let began_inside = start_ns(&trace).is_some_and(|ns| self.is_near_window(ns, 0));
        if !began_inside && !trace.spans.iter().any(|span| self.given.contains_key(&span.record.span.id)) {
            return None;
        }
        for span in trace.spans.iter().map(|span| &span.record.span) {
            if let Some(&Some(said)) = self.given.get(&span.id) {
                facts.sent.extend(self.is_whole_fleet.then_some(span.id));
                facts.altered += u64::from(said != claim(span));
            }
        }
        let places: Places = trace.spans.iter().map(|it| it.record.span.id).zip(0..).collect();
        let is_background = |it: &TrueSpan| it.parent.is_none() && it.record.span.kind == Kind::Client;
        let unfit_parent = |it: &TrueSpan| {
            let parent = &trace.spans[*places.get(&it.parent?)?].record.span;
            (!fits(&it.record.span, parent)).then_some(parent)
        };
        let is_failed_call = |span: &Span| span.failed() && span.kind == Kind::Client;
        let is_detached = |it: &TrueSpan| unfit_parent(it).is_some_and(|parent| !is_failed_call(parent));
        let is_failed_callee = |it: &TrueSpan| unfit_parent(it).is_some_and(is_failed_call);
        let count = |is_loose: &dyn Fn(&TrueSpan) -> bool| {
            let mut loose = trace.spans.iter().filter(|it| is_loose(it)).peekable();
            let of = (began_inside && loose.peek().is_some()).into();
            Share { hits: loose.any(|it| matches!(self.given.get(&it.record.span.id), Some(Some(_)))).into(), of }
        };
        facts.loose += Loose {
            background: count(&is_background),
            detached: count(&is_detached),
            failed_callees: count(&is_failed_callee),
        };
        Some(prune(trace, &places, self.given))
    }

    fn is_near_window(&self, time_ns: i64, within_ns: i64) -> bool {
        let next = self.windows_ns.get(self.windows_ns.partition_point(|it| it.end + within_ns <= time_ns));
        next.is_some_and(|window| window.start - within_ns <= time_ns)
    }
}

impl Facts {
    /// Given spans that name one of these hosts, which never sent them.
    pub fn invented(&self, given: &Given, is_known_here: impl Fn(Name) -> bool) -> u64 {
        let sent: FxHashSet<_> = self.sent.iter().collect();
        given.values().flatten().filter(|it| is_known_here(it.host) && !sent.contains(&it.id)).count() as u64
    }

    /// How many times each request was made, since a connected fleet's cells are copies that act together.
    pub fn copies(&self) -> u64 {
        let ends_ns: FxHashSet<_> = self.requests.iter().map(|request| request.end_ns).collect();
        (self.requests.len() as f64 / ends_ns.len().max(1) as f64).round().max(1.0) as u64
    }
}

impl AddAssign for Facts {
    fn add_assign(&mut self, more: Facts) {
        self.spans.extend(more.spans);
        self.requests.extend(more.requests);
        self.drawn.extend(more.drawn);
        self.sent.extend(more.sent);
        self.altered += more.altered;
        self.loose += more.loose;
    }
}

type Places = FxHashMap<SpanId, usize>;

/// In true time, unless the root's record was lost.
fn start_ns(trace: &TrueTrace) -> Option<i64> {
    trace.root().map(|root| trace.root_end_ns - (root.record.span.last_ns() - root.record.span.start_ns))
}

/// One wrong link can bring in a trace of thousands of spans, so that whole traces would outweigh the sample.
fn prune(mut trace: TrueTrace, places: &Places, given: &Given) -> TrueTrace {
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
            start_ns: start_ns(trace)?,
            end_ns: trace.root_end_ns,
            offered_ns: (!trace.lost_records).then_some(offered_ns),
            failed: root.failed(),
        })
    }
}
