//! Doubts the requests that may have made calls which their agent cannot read, as with gRPC over TLS.
//!
//! Such a peer gives a mark at most once a second, which is one real call and stands for the others of the next second. They
//! may be background work, such as an exporter's. If they are not, the marks have `ties` to the inputs of some methods.

use std::collections::{BTreeMap, VecDeque};

use reqpath_records::{Call, DoubtCause, Endpoint, Exchange, Fragment, Kind, MILLISECOND_NS, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::share::Share;
use crate::ties::{Anchor, Prior, Ties};
use crate::window::clamp_time;

/// Most calls are prompt, and many unread peers are the requests' own.
const PRIOR: Prior = Prior {
    lags_ns: &[(20_000..2 * MILLISECOND_NS, 0.7), (2 * MILLISECOND_NS..8 * SECOND_NS, 0.3)],
    sharp_chance_max: 0.1,
    background: 0.3,
    odds: 0.3,
    odds_min: 1e-3,
};
/// An agent's least time between two marks of one peer.
const PERIOD_NS: i64 = SECOND_NS;
/// A mark stands for the next period's calls. The next mark comes with an answer, or a period after its call if the
/// agent has passed over that, and its request may have left by then.
const SHADOW_NS: i64 = 2 * PERIOD_NS;
/// By this long after a mark, the requests around it have mostly left.
const SETTLED_NS: i64 = 750 * MILLISECOND_NS;
/// With no mark for this long, all is forgotten.
const FORGOTTEN_NS: i64 = 600 * SECOND_NS;
const MEMORY_NS: f32 = 20.0 * SECOND_NS as f32;
const MEMORY_MARKS: f32 = 20.0;
/// A mark is only one of the calls that it stands for, so the first few cannot clear a method.
const FIRST_MARKS: usize = 3;
const FIRST_MARKS_CHANCE_MAX: f32 = 0.8;
const MARKS_MAX: usize = 64;
const NAMES_MAX: usize = 1024;

struct Mark {
    start_ns: i64,
    end_ns: i64,
    /// The latest input before it of each request that has left, until it is learned from.
    anchors: Option<Vec<Anchor<Name>>>,
}

/// The peers on one port, which are mostly one service's.
#[derive(Default)]
struct Service {
    ties: Ties<Name>,
    /// The latest.
    marks: VecDeque<Mark>,
    /// Fading.
    count: f32,
    /// That have had a mark, since the first with a wait. Those are of a connection that cannot be read at all.
    periods: usize,
    has_waits: bool,
    /// For each mark: by how many periods it came later than it could have, which is the wait for a call.
    waits: Share,
}

impl Service {
    fn calls_per_ns(&self, time_ns: f32) -> f32 {
        self.count * (1.0 + self.waits.leaning_on(1.0, 0.002).recip()) / time_ns
    }
}

/// Fading counts.
#[derive(Default)]
struct Method {
    requests: f32,
    inputs: f32,
}

#[derive(Default)]
pub struct Blind {
    watermark_ns: i64,
    /// The time since the first mark, fading.
    time_ns: f32,
    marked_ns: FxHashMap<Endpoint, i64>,
    services: BTreeMap<u16, Service>,
    methods: FxHashMap<Name, Method>,
}

impl Blind {
    /// `fragments` are those that the round's `finished` spans led to.
    pub fn follow(&mut self, [finished, open]: [&[&Span]; 2], fragments: &mut [Fragment], watermark_ns: i64) {
        let watermark_ns = clamp_time(watermark_ns);
        let elapsed_ns = watermark_ns - self.watermark_ns;
        self.marked_ns.retain(|_, at_ns| watermark_ns - *at_ns < FORGOTTEN_NS);
        if elapsed_ns < 0 || self.marked_ns.is_empty() || self.marked_ns.len().max(self.methods.len()) > NAMES_MAX {
            *self = Blind::default();
        }
        self.watermark_ns = watermark_ns;
        self.pass(elapsed_ns.clamp(1, PERIOD_NS) as f32);
        let marks = finished.iter().filter(|it| it.kind == Kind::Client && it.exchange() == Exchange::Unread);
        marks.for_each(|mark| self.note_mark(mark));
        if self.services.is_empty() {
            return;
        }
        for fragment in &*fragments {
            if let Fragment::Request { request, calls, .. } = fragment {
                let method = self.methods.entry(request.method).or_default();
                (method.requests, method.inputs) = (method.requests + 1.0, method.inputs + 1.0 + calls.len() as f32);
            }
        }
        for fragment in fragments {
            if let Fragment::Request { request, calls, confidence } = fragment
                && !request.is_blind_mark()
            {
                confidence.scale(DoubtCause::UnreadCalls, self.chance_of_none(request, calls));
            }
        }
        self.learn(open);
    }

    fn pass(&mut self, elapsed_ns: f32) {
        let kept = (-elapsed_ns / MEMORY_NS).exp();
        self.time_ns = kept * self.time_ns + elapsed_ns;
        self.services.values_mut().for_each(|service| service.count *= kept);
        self.methods.values_mut().for_each(|it| (it.requests, it.inputs) = (kept * it.requests, kept * it.inputs));
    }

    fn note_mark(&mut self, mark: &Span) {
        let (service, end_ns) = (self.services.entry(mark.peer.port).or_default(), clamp_time(mark.last_ns()));
        if let Some(earlier_ns) = self.marked_ns.insert(mark.peer, end_ns) {
            let wait = ((end_ns - earlier_ns) as f32 / PERIOD_NS as f32 - 1.0).max(1e-4);
            service.waits.add_fading(1.0, wait, MEMORY_MARKS);
        }
        service.count += 1.0;
        service.periods += usize::from(service.marks.iter().all(|it| (end_ns - it.end_ns).abs() > PERIOD_NS / 2));
        if mark.last_ns() > mark.start_ns && !std::mem::replace(&mut service.has_waits, true) {
            service.periods = 1;
        }
        service.marks.drain(..service.marks.len().saturating_sub(MARKS_MAX));
        service.marks.push_back(Mark { start_ns: clamp_time(mark.start_ns), end_ns, anchors: Some(Vec::new()) });
    }

    /// That a request which is leaving made no unread call. It becomes a candidate for the marks within it.
    fn chance_of_none(&mut self, request: &Span, calls: &[Call]) -> f32 {
        let (kind, from_ns, until_ns) = (request.method, clamp_time(request.start_ns), clamp_time(request.last_ns()));
        let (method, mut chance) = (&self.methods[&kind], 1.0_f32);
        for service in self.services.values_mut() {
            let (calls_per_ns, mut is_shadowed) = (service.calls_per_ns(self.time_ns), false);
            for mark in service.marks.iter_mut().filter(|it| it.start_ns <= until_ns && from_ns < it.end_ns + SHADOW_NS)
            {
                is_shadowed = true;
                if from_ns <= mark.start_ns {
                    let inputs_ns = calls.iter().map(|call| call.span.last_ns()).filter(|&ns| ns <= mark.start_ns);
                    let lag_ns = mark.start_ns - inputs_ns.fold(from_ns, i64::max);
                    let anchor = Anchor { kind, lag_ns, per_ns: method.inputs / self.time_ns, beat_ns: None };
                    service.ties.meet(&anchor, calls_per_ns.recip(), &PRIOR);
                    chance *= 1.0 - service.ties.explain(&[anchor], &PRIOR)[0];
                    mark.anchors.iter_mut().for_each(|anchors| anchors.push(anchor));
                }
            }
            if is_shadowed && service.periods <= FIRST_MARKS {
                chance = chance.min(FIRST_MARKS_CHANCE_MAX);
            }
            for (belief, share) in service.ties.of(kind).filter(|_| is_shadowed) {
                chance *= 1.0 - belief * (share * calls_per_ns * self.time_ns / method.requests).min(1.0);
            }
        }
        chance
    }

    fn learn(&mut self, open: &[&Span]) {
        for service in self.services.values_mut() {
            let interval_ns = service.calls_per_ns(self.time_ns).recip();
            for mark in service.marks.iter_mut().filter(|mark| mark.end_ns + SETTLED_NS < self.watermark_ns) {
                let Some(mut anchors) = mark.anchors.take() else { continue };
                // The calls of a request that is still open are not known.
                let holders = open.iter().filter(|it| it.kind == Kind::Server && it.start_ns <= mark.start_ns);
                anchors.extend(holders.map(|request| Anchor {
                    kind: request.method,
                    lag_ns: mark.start_ns - clamp_time(request.start_ns),
                    per_ns: self.methods.get(&request.method).map_or(1.0, |it| it.inputs + 1.0) / self.time_ns,
                    beat_ns: None,
                }));
                service.ties.learn(&anchors, interval_ns, &PRIOR);
            }
        }
    }
}
