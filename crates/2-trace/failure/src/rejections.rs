//! Which rejections requests have been living with, whether they go on after them or pass them on.
//!
//! If requests begin to fail on such a rejection, and it comes no more often than it did, their own service has changed.

use reqpath_records::{Kind, Name, PlacedSpan, SECOND_NS, Span, Trouble};
use rustc_hash::FxHashMap;

use crate::experience::{ENTRIES_MAX, operation};

/// Fewer in a row may be calls that were linked to the wrong requests.
const SURVIVED_MIN: u32 = 8;
const GAPS_REMEMBERED: f32 = 16.0;
/// So few gaps give their mean only roughly.
const RISEN_FACTOR: f32 = 3.0;
/// A smaller rise is enough for doubt. Against a long mean, chance seldom gives it.
const DOUBTED_FACTOR: f32 = 1.5;
const HARMLESS_GAPS_REMEMBERED: f32 = 128.0;
/// A burst is not usual, nor is what a cache hides for a while. So they must have been survived for this long, or through
/// half of all traces.
const LASTING_NS: i64 = 600 * SECOND_NS;
/// After a gap of this many times their mean, they had stopped.
const STOPPED_FACTOR: f32 = 20.0;

#[derive(Default)]
pub(crate) struct Rejections {
    /// By the request's service and method, and the call's method and status.
    paces: FxHashMap<([Name; 2], Name, u16), Pace>,
}

/// It is counted in traces, so that it does not change with the load.
#[derive(Default)]
struct Pace {
    first_trace: u64,
    first_ns: i64,
    last_trace: u64,
    gaps: f32,
    gap_mean: f32,
    survived_in_a_row: u32,
    failed_in_a_row: u32,
    /// As it was when requests last kept surviving.
    usual_gap: Option<f32>,
    /// A long mean of `gap_mean` while requests kept surviving. A few survivors in an incident barely move it.
    harmless_gaps: f32,
    harmless_gap_mean: f32,
}

fn key(request: &Span, call: &Span) -> ([Name; 2], Name, u16) {
    (operation(request), call.method, call.status)
}

impl Rejections {
    /// `trace` is this one's number among all traces.
    pub fn learn(&mut self, spans: &[PlacedSpan], trace: u64) {
        if self.paces.len() >= ENTRIES_MAX {
            self.paces.clear();
        }
        for PlacedSpan { span, parent, .. } in spans {
            if span.kind == Kind::Client
                && Trouble::of(span) == Some(Trouble::Rejected)
                && let Some(request) = parent.map(|it| &spans[it as usize].span).filter(|it| !it.is_hidden())
            {
                let pace = self.paces.entry(key(request, span)).or_insert_with(|| Pace::begun(trace, request));
                pace.note(trace, request);
            }
        }
    }

    /// Whether such requests used to survive this rejection, and it has not become more common since.
    pub fn is_as_ever(&self, request: &Span, call: &Span) -> bool {
        let pace = self.paces.get(&key(request, call));
        pace.is_some_and(|pace| pace.usual_gap.is_some_and(|usual| usual <= RISEN_FACTOR * pace.gap_mean))
    }

    /// Whether it used to be harmless, and some requests still survive it. Those that fail on it may have met another sort.
    pub fn is_still_survived(&self, request: &Span, call: &Span) -> bool {
        self.paces
            .get(&key(request, call))
            .is_some_and(|pace| pace.usual_gap.is_some() && pace.failed_in_a_row <= SURVIVED_MIN)
    }

    /// Whether it comes clearly more often than while it was harmless. The added ones may then be of another sort.
    pub fn has_risen(&self, request: &Span, call: &Span) -> bool {
        self.paces.get(&key(request, call)).is_some_and(|pace| pace.harmless_gap_mean > DOUBTED_FACTOR * pace.gap_mean)
    }
}

impl Pace {
    fn begun(trace: u64, request: &Span) -> Self {
        Pace { first_trace: trace, first_ns: request.start_ns, last_trace: trace, ..Pace::default() }
    }

    fn note(&mut self, trace: u64, request: &Span) {
        if self.gaps >= SURVIVED_MIN as f32 && (trace - self.last_trace) as f32 > STOPPED_FACTOR * self.gap_mean {
            *self = Pace::begun(trace, request);
        }
        if trace == self.last_trace {
            return;
        }
        self.gaps = (self.gaps + 1.0).min(GAPS_REMEMBERED);
        self.gap_mean += ((trace - self.last_trace) as f32 - self.gap_mean) / self.gaps;
        self.last_trace = trace;
        self.survived_in_a_row = if request.failed() { 0 } else { self.survived_in_a_row.saturating_add(1) };
        self.failed_in_a_row = if request.failed() { self.failed_in_a_row.saturating_add(1) } else { 0 };
        if self.survived_in_a_row >= SURVIVED_MIN {
            self.harmless_gaps = (self.harmless_gaps + 1.0).min(HARMLESS_GAPS_REMEMBERED);
            self.harmless_gap_mean += (self.gap_mean - self.harmless_gap_mean) / self.harmless_gaps;
        }
        let has_lasted = 2 * self.first_trace <= trace || request.start_ns.saturating_sub(self.first_ns) >= LASTING_NS;
        if self.survived_in_a_row >= SURVIVED_MIN && has_lasted {
            self.usual_gap = Some(self.gap_mean);
        }
    }
}
