//! A process's recent responses.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{Name, Span, SpanId};
use rustc_hash::FxHashMap;

use crate::horizon::TRAILING_NS;
use crate::spacing::{Beat, Spacing};
use crate::ties::Anchor;
use crate::window::clamp_time;

/// How many responses are looked at for a call.
const NEAR_MAX: usize = 64;
/// How many are kept, however old or young.
const RESPONSES: Range<usize> = 256..8192;

/// A request's method, and whether it failed.
pub type ResponseKind = (Name, bool);

pub fn kind_of(request: &Span) -> ResponseKind {
    (request.method, request.failed())
}

pub struct Response {
    pub arrived_ns: i64,
    pub at_ns: i64,
    pub request: SpanId,
    pub kind: ResponseKind,
    pub beat: Beat,
}

/// In order.
#[derive(Default)]
pub struct Responses {
    recent: VecDeque<Response>,
    counts: FxHashMap<ResponseKind, usize>,
    /// None is missing from the first time to the second.
    pub known_from_ns: i64,
    pub watermark_ns: i64,
}

impl Responses {
    pub fn from(known_from_ns: i64) -> Self {
        Responses { known_from_ns, watermark_ns: known_from_ns, ..Responses::default() }
    }

    pub fn add(&mut self, request: &Span, spacing: &mut Spacing) {
        let (arrived_ns, at_ns, kind) = (clamp_time(request.start_ns), clamp_time(request.last_ns()), kind_of(request));
        if self.recent.back().is_none_or(|last| last.at_ns <= at_ns) {
            self.recent.push_back(Response { arrived_ns, at_ns, request: request.id, kind, beat: spacing.note(at_ns) });
            *self.counts.entry(kind).or_default() += 1;
        }
    }

    pub fn forget_before(&mut self, at_ns: i64) {
        let [least, most] = [RESPONSES.end, RESPONSES.start].map(|kept| self.recent.len().saturating_sub(kept));
        // The search would touch many cold lines, and mostly finds nothing old.
        let has_old = most > 0 && self.recent.front().is_some_and(|first| first.at_ns < at_ns);
        let old = if has_old { self.place_of(at_ns) } else { 0 };
        for response in self.recent.drain(..old.clamp(least, most)) {
            self.known_from_ns = response.at_ns;
            self.counts.entry(response.kind).and_modify(|count| *count -= 1);
        }
        self.counts.retain(|_, count| *count > 0);
    }

    fn place_of(&self, at_ns: i64) -> usize {
        self.recent.partition_point(|response| response.at_ns < at_ns)
    }

    pub fn since(&self, at_ns: i64) -> impl DoubleEndedIterator<Item = &Response> {
        self.recent.range(self.place_of(at_ns)..)
    }

    fn latest_before(&self, at_ns: i64) -> impl Iterator<Item = &Response> + Clone {
        self.recent.range(..self.place_of(at_ns)).rev().take(NEAR_MAX)
    }

    /// The mean time between two.
    pub fn interval_ns(&self) -> i64 {
        (self.watermark_ns - self.known_from_ns) / self.recent.len().max(1) as i64
    }

    /// The responses about `lag_ns` before a call, the latest first, and the same as anchors. Rhythms count only if the call's `beat` is given.
    pub fn before(&self, at_ns: i64, lag_ns: i64, beat: Option<Beat>) -> (Vec<&Response>, Vec<Anchor<ResponseKind>>) {
        let beyond = self.recent.get(self.place_of(at_ns - lag_ns) + NEAR_MAX / 2);
        let until_ns = beyond.map_or(at_ns, |it| it.at_ns.min(at_ns));
        let near = Vec::from_iter(self.latest_before(until_ns));
        let mut counts = FxHashMap::<ResponseKind, f32>::default();
        near.iter().for_each(|it| *counts.entry(it.kind).or_default() += 1.0);
        let [known_ns, near_ns] =
            [self.watermark_ns - self.known_from_ns, near.last().map_or(0, |it| until_ns - it.at_ns)];
        let anchor = |it: &&Response| {
            // A swell of traffic brings responses and jobs alike.
            let lately = (counts[&it.kind] - 1.0 - counts[&it.kind].sqrt()) / near_ns.max(1) as f32;
            let per_ns = lately.max(self.counts[&it.kind] as f32 / known_ns.max(1) as f32);
            let beat_ns =
                beat.into_iter().flat_map(|beat| [beat, it.beat]).filter_map(|it| it.jitter_ns).reduce(f32::min);
            Anchor { kind: it.kind, lag_ns: at_ns - it.at_ns, per_ns, beat_ns }
        };
        let anchors = near.iter().map(anchor).collect();
        (near, anchors)
    }

    /// Whether no other response came between this one and a call, and the chance that none does in so long.
    pub fn idle_period(&self, response: &Response, at_ns: i64) -> (bool, f32) {
        let near = self.latest_before(response.at_ns + 1);
        let gaps_ns = Vec::from_iter(near.clone().zip(near.skip(1)).map(|(later, it)| later.at_ns - it.at_ns));
        let longer = gaps_ns.iter().filter(|&&gap_ns| gap_ns > at_ns - response.at_ns).count();
        (self.place_of(response.at_ns + 1) == self.place_of(at_ns), (longer as f32 + 0.5) / (gaps_ns.len() + 1) as f32)
    }

    /// The response of this request, if it came just before or after the call.
    pub fn beside(&self, call: &Span, request: SpanId) -> Option<&Response> {
        let start_ns = clamp_time(call.start_ns);
        self.latest_before(start_ns + TRAILING_NS)
            .take_while(|it| start_ns - it.at_ns <= TRAILING_NS)
            .find(|it| it.request == request)
    }
}
