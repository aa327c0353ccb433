//! Probes follow no call between two timers. So a request that they saw pause far longer than its like may have made one.

use reqpath_records::{DoubtCause, Fragment, Kind, MILLISECOND_NS, Name, Span};
use rustc_hash::FxHashMap;

use super::{DOUBT_MAX, MEMORY_COUNT, NAMES_MAX, is_guessed, is_inferred, is_unexplained};
use crate::holders::pause_ns;
use crate::share::Share;

/// A pause is rare beyond this many times its method's mean, and this length.
const RARE_FACTOR: f32 = 5.0;
const PAUSE_NS_MIN: i64 = 20 * MILLISECOND_NS;

#[derive(Default)]
pub struct RarePauses {
    pauses_ns: FxHashMap<Name, Share>,
    /// The start of the latest call that neither probes nor a value tie to a request.
    missed_ns: Option<i64>,
}

impl RarePauses {
    pub fn doubt(&mut self, finished: &[&Span], fragments: &mut [Fragment]) {
        let missed = finished.iter().filter(|it| it.kind == Kind::Client && is_guessed(it) && is_unexplained(it));
        self.missed_ns = self.missed_ns.max(missed.map(|call| call.start_ns).max());
        if self.pauses_ns.len() > NAMES_MAX {
            self.pauses_ns.clear();
        }
        for fragment in if self.missed_ns.is_some() { fragments } else { &mut [] } {
            let Fragment::Request { request, calls, confidence } = fragment else { continue };
            if request.facts.start_lag_us.is_none() && calls.iter().all(|call| is_inferred(&call.span)) {
                continue;
            }
            let (usual, pause_ns) = (self.pauses_ns.entry(request.method).or_default(), pause_ns(request, calls));
            let is_rare = pause_ns > PAUSE_NS_MIN && pause_ns as f32 > RARE_FACTOR * usual.leaning_on(0.0, 0.01);
            usual.add_fading(1.0, pause_ns as f32, MEMORY_COUNT);
            if is_rare && self.missed_ns > Some(request.start_ns) {
                confidence.cap(DoubtCause::LoneCalls, 1.0 - DOUBT_MAX);
            }
        }
    }
}
