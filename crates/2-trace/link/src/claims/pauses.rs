//! How well a call fits between an input and an output, from times alone.
//!
//! These are the calls that the learned plans have failed to place. So a gap is taken to be of any order of magnitude with
//! equal probability, which makes its density the inverse of its length.

use reqpath_records::{Call, Fragment, Kind, Name, Parentless, SECOND_NS, Span, SpanId};

use crate::unwanted::CLAIMED_MAX;
use crate::window::{TIME_NS_MAX, Window, clamp_time};

/// Shorter gaps are all alike.
const GAP_NS_MIN: f32 = 1e5;
/// The natural logarithm of the range of gaps, from that to a few seconds.
const LOG_RANGE: f32 = 10.0;
/// So many calls are tried from each end of a pause. Those further in fit least.
const NEAREST_CALLS: usize = 16;
/// How much rarer a call beside another is than one in a pause. With more, requests take a job's calls as doubt.
const PARALLEL_FACTOR: f32 = 0.05;
/// A process that has more within one request is rated by its losses.
const STRAYS_MAX: usize = 64;
/// A longer gap is a wait of the request's own, which its plan knows.
const HELD_UP_NS_MAX: i64 = SECOND_NS / 10;
/// So many are looked through for one that a request is short of.
const SOUGHT_MAX: usize = 1024;

#[derive(Clone, Copy)]
pub struct Loose {
    pub id: SpanId,
    pub method: Name,
    /// The belief that an undecided request will take it.
    pub wanted: f32,
    pub start_ns: i64,
    end_ns: i64,
}

impl Loose {
    fn of(call: &Span, wanted: f32) -> Self {
        let [start_ns, end_ns] = [call.start_ns, call.last_ns()].map(clamp_time);
        Loose { id: call.id, method: call.method, wanted, start_ns, end_ns }
    }

    /// The density of the gaps before and after it, over that of one gap in their place. It is a rate per second.
    fn fit(self, input_ns: i64, output_ns: i64) -> f32 {
        let seconds = |ns: i64| (ns.max(0) as f32 + GAP_NS_MIN) / SECOND_NS as f32;
        seconds(output_ns - input_ns) / seconds(self.start_ns - input_ns) / seconds(output_ns - self.end_ns)
    }

    /// Its fit between a request's nearest messages, and whether it would take the place of a like call.
    pub fn fit_among(self, request: &Span, calls: &[Call]) -> Option<(f32, bool)> {
        let (begun, later) = calls.split_at(calls.partition_point(|it| it.span.start_ns < self.end_ns));
        let output_ns = clamp_time(later.first().map_or(request.last_ns(), |it| it.span.start_ns));
        let begun = begun.iter().rev().take(NEAREST_CALLS).map(|it| &it.span);
        let inputs_ns = begun.clone().map(Span::last_ns).chain([request.start_ns]).map(clamp_time);
        let input_ns = inputs_ns.filter(|&ns| ns <= self.start_ns).max().filter(|_| output_ns >= self.end_ns)?;
        let is_twin = begun.clone().any(|it| it.method == self.method && it.last_ns() > self.start_ns);
        // Nothing need follow the return of one that is sent beside another.
        let is_parallel = !is_twin && begun.clone().any(|it| it.last_ns() > self.end_ns);
        let fit =
            if is_parallel { PARALLEL_FACTOR * self.fit(input_ns, TIME_NS_MAX) } else { self.fit(input_ns, output_ns) };
        Some((fit, is_twin))
    }
}

/// The same for a cause that makes calls at random times.
pub fn fit_at_random(per_second: f32) -> f32 {
    LOG_RANGE * per_second
}

/// Of calls in order of start.
fn first_within<'a>(calls: &'a [Loose], request: &Span, count: usize) -> impl Iterator<Item = Loose> + use<'a> {
    let [from_ns, until_ns] = [request.start_ns, request.last_ns()].map(clamp_time);
    let later = &calls[calls.partition_point(|call| call.start_ns < from_ns)..];
    let early = later.iter().take(count).take_while(move |call| call.start_ns < until_ns);
    early.filter(move |call| call.end_ns <= until_ns).copied()
}

/// The finished calls that name no request, and are undecided or have just been decided in doubt.
pub struct LooseCalls {
    /// Those that an undecided request wants.
    by_start: Vec<Loose>,
    /// Places in that list.
    by_end: Vec<usize>,
    /// The shortest of those. Most pauses are shorter still.
    shortest_ns: i64,
    /// The others, by start.
    strays: Vec<Loose>,
}

impl LooseCalls {
    pub fn of(window: &Window, first_fragment: usize) -> Self {
        let is_lost =
            |it: &&Fragment| matches!(it, Fragment::Lone { why: Parentless::NotFound | Parentless::Unproven, .. });
        let lost = window.fragments[first_fragment..].iter().filter(is_lost).map(|it| (it.head(), 0.0));
        let spans = window.unobserved_calls().map(|slot| (window.span(slot), window.wanted(slot))).chain(lost);
        let calls = spans.filter(|(it, _)| it.end_ns.is_some() && it.facts.observed.is_none());
        let mut by_start = Vec::with_capacity(window.unobserved_calls().count());
        by_start.extend(calls.map(|(call, wanted)| Loose::of(call, wanted)));
        by_start.sort_unstable_by_key(|call| (call.start_ns, call.id));
        let strays = by_start.extract_if(.., |call| call.wanted < CLAIMED_MAX).collect();
        let mut by_end = Vec::from_iter(0..by_start.len());
        by_end.sort_unstable_by_key(|&place| (by_start[place].end_ns, place));
        let shortest_ns = by_start.iter().map(|call| call.end_ns - call.start_ns).fold(i64::MAX, i64::min).max(1);
        LooseCalls { by_start, by_end, shortest_ns, strays }
    }

    pub fn is_empty(&self) -> bool {
        self.by_start.is_empty() && self.strays.is_empty()
    }

    /// Those that lie where a request had no call out, each with its fit.
    pub fn in_pauses_of(&self, request: &Span, calls: &[Call]) -> impl Iterator<Item = (Loose, f32)> {
        let own_ns = calls.iter().map(|call| (call.span.start_ns, call.span.last_ns())).chain([(request.last_ns(), 0)]);
        let pauses_ns = own_ns.scan(request.start_ns, |busy_ns, (start_ns, end_ns)| {
            let from_ns = std::mem::replace(busy_ns, end_ns.max(*busy_ns));
            Some((clamp_time(from_ns), clamp_time(start_ns)))
        });
        pauses_ns
            .filter(|it| it.1 - it.0 >= self.shortest_ns)
            .flat_map(|(from_ns, until_ns)| self.within(from_ns, until_ns))
    }

    /// Those within a request that no other wants.
    pub fn strays_in(&self, request: &Span) -> impl Iterator<Item = Loose> {
        first_within(&self.strays, request, STRAYS_MAX)
    }

    /// How often one of those could stand in for a like call of the request: it was sent about as soon after the same input,
    /// or returned in time for the same output. A request that was held up has many, and its own times single out none.
    pub fn substitutes_in(&self, request: &Span, calls: &[Call], reach_ns: i64) -> usize {
        let own = |until_ns: i64| {
            let begun = &calls[..calls.partition_point(|it| it.span.start_ns < until_ns)];
            begun.iter().rev().take(NEAREST_CALLS).map(|it| &it.span)
        };
        let input_of =
            |output_ns: i64| own(output_ns).filter(|it| it.last_ns() <= output_ns).max_by_key(|it| it.last_ns());
        let count = |stray: Loose| {
            let is_like = |it: &Span| it.method == stray.method && it.facts.observed.or(it.shares).is_none();
            let input_ns = clamp_time(input_of(stray.start_ns).map_or(request.start_ns, Span::last_ns));
            let later = &calls[calls.partition_point(|it| it.span.start_ns < input_ns.midpoint(stray.start_ns))..];
            let mut answers = later.iter().take(NEAREST_CALLS).map(|it| &it.span).take_while(|it| {
                clamp_time(it.start_ns) - input_ns < HELD_UP_NS_MAX
                    && input_of(it.start_ns).is_none_or(|it| it.last_ns() <= input_ns)
            });
            let output = calls.get(calls.partition_point(|it| it.span.start_ns < stray.end_ns));
            let output_ns = clamp_time(output.map_or(request.last_ns(), |it| it.span.start_ns));
            let is_timely = |it: &Span| (output_ns - HELD_UP_NS_MAX..=stray.end_ns + reach_ns).contains(&it.last_ns());
            usize::from(answers.any(is_like))
                + usize::from(input_of(output_ns).is_some_and(|it| is_like(it) && is_timely(it)))
        };
        self.strays_in(request).map(count).sum()
    }

    /// Whether one of this method lies within a request, wanted or not.
    pub fn has_one_in(&self, request: &Span, method: Name) -> bool {
        let lists = [&self.strays, &self.by_start];
        lists.iter().any(|calls| first_within(calls, request, SOUGHT_MAX).any(|call| call.method == method))
    }

    /// Those that were sent within `reach_ns` of a like call of the request. Only the end of the request that wants them
    /// shows whether the two have traded.
    pub fn twins_of(&self, calls: &[Call], reach_ns: i64) -> impl Iterator<Item = Loose> {
        let inferred = calls.iter().map(|it| &it.span).filter(|it| it.facts.observed.or(it.shares).is_none());
        inferred.flat_map(move |own| {
            let sent_ns = clamp_time(own.start_ns);
            let later = &self.by_start[self.by_start.partition_point(|it| it.start_ns < sent_ns - reach_ns)..];
            let near = later.iter().take(NEAREST_CALLS).take_while(move |it| it.start_ns <= sent_ns + reach_ns);
            near.filter(|it| it.method == own.method).copied()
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
        let [mut inputs_ns, mut outputs_ns] = [(); 2].map(|()| Vec::with_capacity(window.len()));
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
