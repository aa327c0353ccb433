//! How well a call fits between an input and an output, from times alone.
//!
//! These are the calls that the learned plans have failed to place. So a gap is taken to be of any order of magnitude with
//! equal probability, which makes its density the inverse of its length.

use reqpath_records::{Call, Fragment, Kind, Name, Parentless, SECOND_NS, Span, SpanId};

use super::record::Record;
use crate::window::{TIME_NS_MAX, Window, clamp_time};

/// Shorter gaps are all alike.
const GAP_NS_MIN: f32 = 1e5;
/// The natural logarithm of the range of gaps, from that to a few seconds.
const LOG_RANGE: f32 = 10.0;
/// So many calls are tried from each end of a pause. Those further in fit least.
const NEAREST_CALLS: usize = 16;

/// How much rarer a call beside another is than one in a pause. It is a guess.
const PARALLEL_FACTOR: f32 = 0.5;

#[derive(Clone, Copy)]
pub struct Loose {
    pub id: SpanId,
    pub method: Name,
    start_ns: i64,
    end_ns: i64,
}

impl Loose {
    /// The density of the gaps before and after it, over that of one gap in their place. It is a rate per second.
    fn fit(self, input_ns: i64, output_ns: i64) -> f32 {
        let seconds = |ns: i64| (ns.max(0) as f32 + GAP_NS_MIN) / SECOND_NS as f32;
        seconds(output_ns - input_ns) / seconds(self.start_ns - input_ns) / seconds(output_ns - self.end_ns)
    }
}

/// The same for a cause that makes calls at random times.
pub fn fit_at_random(per_second: f32) -> f32 {
    LOG_RANGE * per_second
}

/// The finished calls that name no request, and are undecided or have just been decided in doubt.
pub struct LooseCalls {
    by_start: Vec<Loose>,
    /// Places in that list.
    by_end: Vec<usize>,
    /// Those of classes that have lately had lone calls, by start. The engines place the other classes' parallel calls.
    strays: Vec<Loose>,
}

impl LooseCalls {
    pub fn of(window: &Window, first_fragment: usize, record: &Record) -> Self {
        let is_lost =
            |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::NotFound | Parentless::Unproven(_), .. });
        let lost = window.fragments[first_fragment..].iter().filter(is_lost).map(Fragment::head);
        let spans = window.undecided().map(|slot| window.span(slot)).chain(lost);
        let calls = spans.filter(|span| span.kind == Kind::Client && span.facts.observed.is_none());
        let mut by_start = Vec::from_iter(calls.filter_map(|&Span { id, method, start_ns, end_ns, .. }| {
            Some(Loose { id, method, start_ns: clamp_time(start_ns), end_ns: clamp_time(end_ns?) })
        }));
        by_start.sort_unstable_by_key(|call| (call.start_ns, call.id));
        let mut by_end = Vec::from_iter(0..by_start.len());
        by_end.sort_by_key(|&place| by_start[place].end_ns);
        let strays = by_start.iter().copied().filter(|call| record.loses(call.method)).collect();
        LooseCalls { by_start, by_end, strays }
    }

    pub fn is_empty(&self) -> bool {
        self.by_start.is_empty()
    }

    /// Those that lie where a request had no call out, each with its fit.
    pub fn in_pauses_of(&self, request: &Span, calls: &[Call]) -> impl Iterator<Item = (Loose, f32)> {
        let own_ns = calls.iter().map(|call| (call.span.start_ns, call.span.last_ns())).chain([(request.last_ns(), 0)]);
        let pauses_ns = own_ns.scan(request.start_ns, |busy_ns, (start_ns, end_ns)| {
            let from_ns = std::mem::replace(busy_ns, end_ns.max(*busy_ns));
            Some((clamp_time(from_ns), clamp_time(start_ns)))
        });
        pauses_ns.filter(|it| it.0 < it.1).flat_map(|(from_ns, until_ns)| self.within(from_ns, until_ns))
    }

    /// The same for those that it would have sent while another was out, or before one. Nothing need follow their return.
    pub fn beside_calls_of(&self, request: &Span, calls: &[Call]) -> impl Iterator<Item = (Loose, f32)> {
        let [from_ns, until_ns] = [request.start_ns, request.last_ns()].map(clamp_time);
        let later = &self.strays[self.strays.partition_point(|call| call.start_ns < from_ns)..];
        let early = later.iter().take(NEAREST_CALLS).take_while(move |call| call.start_ns < until_ns);
        early.filter(move |call| call.end_ns <= until_ns).filter_map(move |&call| {
            let begun = calls[..calls.partition_point(|it| it.span.start_ns < call.end_ns)].iter();
            let returns_ns = begun.map(|it| clamp_time(it.span.last_ns()));
            let input_ns = returns_ns.clone().filter(|&ns| ns <= call.start_ns).fold(from_ns, i64::max);
            (returns_ns.max()? > call.start_ns).then(|| (call, PARALLEL_FACTOR * call.fit(input_ns, TIME_NS_MAX)))
        })
    }

    fn within(&self, from_ns: i64, until_ns: i64) -> impl Iterator<Item = (Loose, f32)> {
        let first = self.by_start.partition_point(|call| call.start_ns < from_ns);
        let early = self.by_start[first..].iter().take(NEAREST_CALLS).take_while(move |it| it.start_ns < until_ns);
        let ended = &self.by_end[..self.by_end.partition_point(|&place| self.by_start[place].end_ns <= until_ns)];
        let late = ended.iter().rev().take(NEAREST_CALLS).filter(move |&&place| place >= first + NEAREST_CALLS);
        let calls = early.filter(move |call| call.end_ns <= until_ns).chain(late.map(|&place| &self.by_start[place]));
        calls.map(move |&call| (call, call.fit(from_ns, until_ns)))
    }
}

/// The times of the messages that are still in the window, in order. Whose they are is not yet known.
pub struct Rivals {
    inputs_ns: Vec<i64>,
    outputs_ns: Vec<i64>,
}

impl Rivals {
    pub fn of(window: &Window) -> Self {
        let (mut inputs_ns, mut outputs_ns) = (Vec::new(), Vec::new());
        for span in window.unreleased().map(|slot| window.span(slot)) {
            let (starts_ns, ends_ns) = match span.kind {
                Kind::Server => (&mut inputs_ns, &mut outputs_ns),
                Kind::Client => (&mut outputs_ns, &mut inputs_ns),
            };
            starts_ns.push(clamp_time(span.start_ns));
            ends_ns.extend(span.end_ns.map(clamp_time));
        }
        inputs_ns.sort_unstable();
        outputs_ns.sort_unstable();
        Rivals { inputs_ns, outputs_ns }
    }

    /// Between the nearest of them on each side.
    pub fn fit(&self, call: Loose) -> f32 {
        let input_ns = self.inputs_ns[..self.inputs_ns.partition_point(|&ns| ns <= call.start_ns)].last();
        let output_ns = self.outputs_ns.get(self.outputs_ns.partition_point(|&ns| ns < call.end_ns));
        input_ns.map_or(0.0, |&input_ns| call.fit(input_ns, *output_ns.unwrap_or(&TIME_NS_MAX)))
    }
}
