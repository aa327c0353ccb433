//! What requests do when all goes well, from a sample of the traces that did not fail.

use reqpath_records::{Endpoint, Exchange, Kind, Name, PlacedSpan, Span, Trouble};
use rustc_hash::FxHashMap;

use crate::experience::{ENTRIES_MAX, TEACHING_CONFIDENCE_MIN, operation};

/// A prime, so that it keeps step with no round of requests.
const STRIDE: u64 = 13;
/// Less than this may be calls that were linked wrongly.
const CALLS_MIN: f32 = 3.0;
const SHARE_MIN: f32 = 0.05;
const MOST_SHARE: f32 = 0.8;
/// It takes this many answers to know their sizes.
const SIZES_MIN: f32 = 12.0;
const REQUESTS_REMEMBERED: f32 = 256.0;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Feature {
    Method(Name),
    Peer(Endpoint),
    MethodAt(Name, Endpoint),
    /// The service that answered.
    Callee(Name),
    Answer(Name, u16),
    /// By [`size_step`].
    Size(Name, u32),
}

#[derive(Default)]
struct Counts {
    requests: f32,
    calls: FxHashMap<Feature, f32>,
}

#[derive(Default)]
pub(crate) struct Custom {
    traces: u64,
    /// By service and method.
    counts: FxHashMap<[Name; 2], Counts>,
}

impl Custom {
    #[inline]
    pub fn sample(&mut self, spans: &[PlacedSpan]) {
        self.traces += 1;
        if self.traces.is_multiple_of(STRIDE) {
            self.learn(spans);
        }
    }

    fn learn(&mut self, spans: &[PlacedSpan]) {
        if self.counts.len() >= ENTRIES_MAX {
            self.counts.clear();
        }
        for (at, PlacedSpan { span, parent, inference, .. }) in spans.iter().enumerate() {
            let request =
                if span.kind == Kind::Server { Some(span) } else { parent.map(|it| &spans[it as usize].span) };
            let Some(request) = request.filter(|request| Trouble::of(request).is_none()) else { continue };
            let counts = self.counts.entry(operation(request)).or_default();
            if span.kind == Kind::Server {
                counts.count_request();
            } else if inference.as_ref().is_some_and(|link| link.confidence >= TEACHING_CONFIDENCE_MIN) {
                let answer = Trouble::of(span).map(|_| Feature::Answer(span.method, span.status));
                let size = size_step(span).map(|step| Feature::Size(span.method, step));
                let places =
                    [Feature::Method(span.method), Feature::Peer(span.peer), Feature::MethodAt(span.method, span.peer)];
                let callee = callee_of(spans, at).map(Feature::Callee);
                for feature in places.into_iter().chain(callee).chain(answer).chain(size) {
                    *counts.calls.entry(feature).or_default() += 1.0;
                }
            }
        }
    }

    /// Whether such requests make this call when they go well. A connect that failed is known by its address.
    pub fn makes(&self, request: &Span, call: &Span) -> bool {
        let is_connect = call.exchange() == Exchange::Connect;
        self.has(request, if is_connect { Feature::Peer(call.peer) } else { Feature::Method(call.method) })
    }

    /// Whether they call this service, so that it is no fallback.
    pub fn calls(&self, request: &Span, service: Name) -> bool {
        self.has(request, Feature::Callee(service))
    }

    /// Whether they call the address of this connect too, but never with the other call's method.
    pub fn tells_apart(&self, request: &Span, connect: &Span, call: &Span) -> bool {
        let is_there = |it: &Counts| it.calls.contains_key(&Feature::MethodAt(call.method, connect.peer));
        call.method != connect.method
            && self.makes(request, connect)
            && self.makes(request, call)
            && !self.counts.get(&operation(request)).is_some_and(is_there)
    }

    /// Whether they go well with this rejection.
    pub fn expects(&self, request: &Span, call: &Span) -> bool {
        self.has(request, Feature::Answer(call.method, call.status))
    }

    /// Whether most of them get this rejection, so that it sets no failed request apart.
    pub fn mostly_gets(&self, request: &Span, call: &Span) -> bool {
        let answer = Feature::Answer(call.method, call.status);
        self.counts
            .get(&operation(request))
            .is_some_and(|it| it.calls.get(&answer) >= Some(&(MOST_SHARE * it.requests)))
    }

    /// Whether the call went well on its face, but none of about its answer's size is known from such requests.
    pub fn lacks_size(&self, request: &Span, call: &Span) -> bool {
        let (Some(Counts { calls, .. }), Some(step)) = (self.counts.get(&operation(request)), size_step(call)) else {
            return false;
        };
        let count = |step| calls.get(&Feature::Size(call.method, step)).copied().unwrap_or(0.0);
        (0..=2 * u32::BITS).map(count).sum::<f32>() >= SIZES_MIN
            && (step.saturating_sub(1)..=step + 1).all(|it| count(it) == 0.0)
    }

    fn has(&self, request: &Span, feature: Feature) -> bool {
        let Some(Counts { requests, calls }) = self.counts.get(&operation(request)) else { return false };
        calls.get(&feature).is_some_and(|&calls| calls >= CALLS_MIN.max(SHARE_MIN * requests))
    }
}

/// The service that answered a call. `spans` is in depth-first order.
pub(crate) fn callee_of(spans: &[PlacedSpan], call: usize) -> Option<Name> {
    spans.get(call + 1).filter(|it| it.parent == Some(call as u32)).map(|it| it.span.instance.service())
}

/// Two steps to each doubling, for an HTTP or gRPC call that went well.
fn size_step(call: &Span) -> Option<u32> {
    let is_read = call.error == Some(false) && Trouble::of(call).is_none() && call.is_web();
    u64::from(call.resp_bytes).pow(2).checked_ilog2().filter(|_| is_read)
}

impl Counts {
    fn count_request(&mut self) {
        if self.requests >= REQUESTS_REMEMBERED {
            self.requests /= 2.0;
            self.calls.values_mut().for_each(|calls| *calls /= 2.0);
            self.calls.retain(|_, calls| *calls >= 1.0);
        }
        self.requests += 1.0;
    }
}
