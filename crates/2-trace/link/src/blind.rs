//! Doubts the requests of a method that makes calls which its agent cannot read, as with gRPC over TLS.
//!
//! Such a connection gives a mark once a second, at a send. It may as well be background work, such as an exporter's. But then its
//! marks would begin within a method's requests only as often as one is open.

use reqpath_records::{Fragment, Kind, Name, SECOND_NS, Span};
use rustc_hash::FxHashMap;

use crate::window::clamp_time;

/// With no mark for this long, all is forgotten.
const FORGOTTEN_NS: i64 = 120 * SECOND_NS;
const MEMORY_NS: f32 = 10.0 * SECOND_NS as f32;
const OPEN_SHARE_MIN: f32 = 0.01;
/// The share of the marks that a method is taken to cause, if it causes any.
const OWN_SHARE: f32 = 0.3;
/// The log of the odds at which a method is doubted, and the most that it can gather.
const SURPRISE_MIN: f32 = 9.0;
const SURPRISE_MAX: f32 = 18.0;
/// Nothing says which of its requests made such a call.
const CONFIDENCE_MAX: f32 = 0.5;
const METHODS_MAX: usize = 1024;

#[derive(Default)]
struct Method {
    /// The lengths of its requests, fading.
    open_ns: f32,
    surprise: f32,
}

#[derive(Default)]
pub struct Blind {
    watermark_ns: i64,
    marked_ns: Option<i64>,
    /// The time since the first mark, fading.
    time_ns: f32,
    methods: FxHashMap<Name, Method>,
}

impl Blind {
    /// `fragments` are those that the round's `finished` spans led to.
    pub fn follow(&mut self, [finished, open]: [&[&Span]; 2], fragments: &mut [Fragment], watermark_ns: i64) {
        let watermark_ns = clamp_time(watermark_ns);
        let from_ns = std::mem::replace(&mut self.watermark_ns, watermark_ns);
        let is_mark = |it: &&&Span| it.kind == Kind::Client && it.opaque && it.method.as_str() == "unreadable";
        let marks_ns = Vec::from_iter(finished.iter().filter(is_mark).map(|mark| mark.start_ns));
        let is_known = self.marked_ns.is_some_and(|at_ns| (0..FORGOTTEN_NS).contains(&(watermark_ns - at_ns)));
        if !marks_ns.is_empty() {
            self.marked_ns = Some(watermark_ns);
        }
        if !is_known || watermark_ns < from_ns || self.methods.len() > METHODS_MAX {
            (self.time_ns, self.methods) = Default::default();
            return;
        }
        let requests = finished.iter().chain(open).filter(|it| it.kind == Kind::Server && !it.is_blind_mark());
        let kept = (-(watermark_ns - from_ns) as f32 / MEMORY_NS).exp();
        self.time_ns = kept * self.time_ns + (watermark_ns - from_ns) as f32;
        self.methods.values_mut().for_each(|method| method.open_ns *= kept);
        for request in requests.clone() {
            let end_ns = request.end_ns.map_or(watermark_ns, clamp_time);
            let open_ns = (end_ns - clamp_time(request.start_ns).max(from_ns)).max(0);
            self.methods.entry(request.method).or_default().open_ns += open_ns as f32;
        }
        // The marks of several connections may come together, so one stands for the round.
        if let Some(at_ns) = marks_ns.into_iter().max() {
            let holds = |it: &&&Span| it.start_ns <= at_ns && it.end_ns.is_none_or(|end_ns| at_ns <= end_ns);
            self.note_mark(&Vec::from_iter(requests.filter(holds).map(|request| request.method)));
        }
        for fragment in fragments {
            if let Fragment::Request { request, confidence, .. } = fragment
                && self.methods.get(&request.method).is_some_and(|method| method.surprise > SURPRISE_MIN)
            {
                *confidence = confidence.min(CONFIDENCE_MAX);
            }
        }
    }

    fn note_mark(&mut self, holders: &[Name]) {
        for (name, method) in &mut self.methods {
            let open_share = (method.open_ns / self.time_ns.max(1.0)).clamp(OPEN_SHARE_MIN, 1.0);
            let odds = 1.0 - OWN_SHARE + if holders.contains(name) { OWN_SHARE / open_share } else { 0.0 };
            method.surprise = (method.surprise + odds.ln()).clamp(0.0, SURPRISE_MAX);
        }
    }
}
