//! Runs the seed again, and keeps the truth that bears on what readers were given.

use std::ops::AddAssign;
use std::sync::Arc;

use rayon::prelude::*;
use reqpath_records::{Kind, MILLISECOND_NS, Name, Record, SECOND_NS, Span, SpanId};
use reqpath_score::{BySpan, Truth, fits};
use reqpath_sim::{Mesh, TrueSpan, TrueTrace, Wanted};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::hunt::{Absent, Role};
use crate::seen::{Claim, claim};
use crate::timeliness::Request;

/// The tag of a call whose instance held 500 requests or more in the middle of that second, whatever its mean.
const CROWDED: &str = "500 at once";
/// Short enough that a step's output is still in the processor's cache when it is read.
const STEP_NS: i64 = 20 * MILLISECOND_NS;
/// An agent counts its ids up, so a bit for each of their last digits rules most spans out without a cache miss.
const SKIP_INDEX_BITS: u64 = 1 << 28;

/// Of the traces that began on one part's hosts.
#[derive(Default)]
pub struct Facts {
    /// Those that were given or named, their children and their ancestors.
    pub spans: Vec<Span>,
    pub truth: Vec<Truth>,
    /// Those that were given, or that began in a window.
    pub requests: Vec<Request>,
    /// Spans that no reader met, though their parents were given or their traces began in a window.
    pub absent: Vec<Absent>,
    /// Of the spans that were given, those that this part's hosts sent, and those that they sent otherwise.
    pub sent: u64,
    pub altered: u64,
}

/// The spans that readers met, each with what it was said to be, unless it was only named.
pub type Given = BySpan<Option<Claim>>;

pub struct Rerun {
    pub given: Given,
    skip_index: Vec<u64>,
    /// Takes a true time.
    is_in_window: Box<dyn Fn(i64) -> bool + Send + Sync>,
}

impl Wanted for Rerun {
    fn span(&self, id: SpanId) -> bool {
        let (word, bit) = skip_index_place(id);
        self.skip_index[word] & bit != 0 && self.given.contains_key(&id)
    }

    fn trace(&self, began_ns: i64) -> bool {
        (self.is_in_window)(began_ns)
    }
}

fn skip_index_place(id: SpanId) -> (usize, u64) {
    ((id.0 % SKIP_INDEX_BITS / 64) as usize, 1 << (id.0 % 64))
}

impl Rerun {
    pub fn new(given: Given, is_in_window: impl Fn(i64) -> bool + Send + Sync + 'static) -> Arc<Self> {
        let mut skip_index = vec![0; (SKIP_INDEX_BITS / 64) as usize];
        given.keys().map(|&id| skip_index_place(id)).for_each(|(word, bit)| skip_index[word] |= bit);
        Arc::new(Rerun { given, skip_index, is_in_window: Box::new(is_in_window) })
    }

    pub fn run(self: &Arc<Self>, pieces: Vec<Mesh>) -> Facts {
        let pieces = pieces.into_par_iter().with_max_len(1).map(|piece| piece.only(self.clone()));
        let mut all = Facts::default();
        pieces.map(|mesh| self.run_piece(mesh)).collect::<Vec<_>>().into_iter().for_each(|more| all += more);
        all
    }

    fn run_piece(&self, mut mesh: Mesh) -> Facts {
        let (mut facts, mut kept, mut open) = (Facts::default(), Vec::new(), FxHashMap::default());
        let (mut now_ns, mut crowded) = (mesh.start_ns(), FxHashSet::default());
        while !mesh.is_finished() {
            now_ns += STEP_NS;
            let step = mesh.advance(now_ns);
            if (now_ns + SECOND_NS / 2) % SECOND_NS < STEP_NS {
                crowded.extend(mesh.crowded().into_iter().map(|instance| (instance, now_ns / SECOND_NS)));
            }
            for batch in step.handovers.into_iter().map(|handover| handover.batch) {
                for (span, said) in batch.spans.iter().filter_map(|span| Some((span, self.given[&span.id]?))) {
                    (facts.sent, facts.altered) = (facts.sent + 1, facts.altered + u64::from(said != claim(span)));
                }
                open.insert(batch.host, batch.open);
            }
            kept.extend(step.truth.into_iter().filter_map(|trace| self.note(trace, &mut facts)));
        }
        // A dead agent's last open spans are stored too.
        facts.sent += open.values().flatten().filter(|span: &&Span| self.given[&span.id].is_some()).count() as u64;
        let concurrency = mesh.concurrency();
        for trace in kept {
            facts.spans.extend(trace.spans.iter().map(|it| it.record.span));
            for (TrueSpan { record: Record { span, .. }, .. }, mut truth) in
                trace.spans.iter().zip(trace.truth(&concurrency))
            {
                let is_crowded =
                    span.kind == Kind::Client && crowded.contains(&(span.instance, span.start_ns / SECOND_NS));
                truth.tags.extend(is_crowded.then(|| Name::new(CROWDED)));
                facts.truth.push(truth);
            }
        }
        facts
    }

    /// Returns what must be kept of the trace.
    fn note(&self, trace: TrueTrace, facts: &mut Facts) -> Option<TrueTrace> {
        facts.requests.extend(Request::of(&trace));
        let began_inside = start_ns(&trace).is_some_and(&self.is_in_window);
        let is_given = Vec::from_iter(trace.spans.iter().map(|it| self.span(it.record.span.id)));
        if !began_inside && !is_given.contains(&true) {
            return None;
        }
        let places: BySpan<usize> = trace.spans.iter().map(|it| it.record.span.id).zip(0..).collect();
        let parents = Vec::from_iter(trace.spans.iter().map(|it| places.get(&it.parent?).copied()));
        for ((it, &parent), _) in trace.spans.iter().zip(&parents).zip(&is_given).filter(|(_, is_given)| !**is_given) {
            let span = it.record.span;
            let holder = parent.filter(|&parent| fits(&span, &trace.spans[parent].record.span));
            let role = match (span.kind, it.parent, holder) {
                (Kind::Server, None, _) => Role::Request,
                (Kind::Client, None, _) => Role::BackgroundCall,
                (Kind::Server, _, None) => Role::AbandonedCallee,
                (Kind::Client, _, None) => Role::DetachedCall,
                (Kind::Server, ..) => Role::Callee,
                (Kind::Client, ..) => Role::Call,
            };
            facts.absent.extend(holder.map_or(began_inside, |parent| is_given[parent]).then_some(Absent {
                span,
                parent: it.parent,
                role,
            }));
        }
        Some(prune(trace, &parents, &is_given))
    }
}

impl Facts {
    /// How many times each request was made, since a connected fleet's cells are copies that act together.
    pub fn copies(&self) -> u64 {
        let ends_ns: FxHashSet<_> = self.requests.iter().map(|request| request.end_ns).collect();
        (self.requests.len() as f64 / ends_ns.len().max(1) as f64).round().max(1.0) as u64
    }
}

impl AddAssign for Facts {
    fn add_assign(&mut self, more: Facts) {
        self.spans.extend(more.spans);
        self.truth.extend(more.truth);
        self.requests.extend(more.requests);
        self.absent.extend(more.absent);
        self.sent += more.sent;
        self.altered += more.altered;
    }
}

/// In true time, unless the root's record was lost.
fn start_ns(trace: &TrueTrace) -> Option<i64> {
    trace.root().map(|root| trace.root_end_ns - (root.record.span.last_ns() - root.record.span.start_ns))
}

/// One wrong link can bring in a trace of thousands of spans, so that whole traces would outweigh the sample.
fn prune(mut trace: TrueTrace, parents: &[Option<usize>], is_given: &[bool]) -> TrueTrace {
    let is_wanted = |&place: &usize| {
        trace.spans[place].cause || is_given[place] || parents[place].is_some_and(|parent| is_given[parent])
    };
    let mut is_kept = vec![false; trace.spans.len()];
    for start in (0..trace.spans.len()).filter(is_wanted) {
        let mut at = Some(start);
        while let Some(place) = at.filter(|&place| !is_kept[place]) {
            (is_kept[place], at) = (true, parents[place]);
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
            start_ns: start_ns(trace)?,
            end_ns: trace.root_end_ns,
            offered_ns: (!trace.lost_records).then_some(offered_ns),
        })
    }
}
