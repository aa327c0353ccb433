//! The risk that is left when a request shows no sign of lacking a call, whichever engine links it.
//!
//! If its method sometimes makes more calls, one of its own may have gone to a neighbour that it fits better. Nothing then
//! marks either of them, so ratings that rest on signs would call the request certain.

use reqpath_records::{Fragment, Kind, Name, Span};
use rustc_hash::FxHashMap;

use crate::unwanted::UNSUSPECTED_FACTOR;

/// The rarer a call, the worse it is learned. So the risk peaks, at about this on generated processes.
const RISK_MAX: f32 = 0.006;
/// Requests with so many calls have signs enough.
const CALLS_MAX: usize = 4;
const MEMORY_REQUESTS: f32 = 4000.0;
const METHODS_MAX: usize = 1024;

#[derive(Default)]
pub struct OptionalCalls {
    /// The process makes calls, and the latest had no observed parent.
    is_inferring: bool,
    /// By method and number: the recent requests that had at least so many calls.
    callers: FxHashMap<Name, [f32; CALLS_MAX + 1]>,
}

impl OptionalCalls {
    pub fn follow(&mut self, finished: &[&Span], fragments: &mut [Fragment]) {
        if finished.iter().any(|span| span.kind == Kind::Client) {
            self.is_inferring = finished.iter().all(|span| span.facts.observed.is_none());
        }
        if !self.is_inferring {
            return;
        }
        if self.callers.len() > METHODS_MAX {
            self.callers.clear();
        }
        for fragment in fragments {
            let Fragment::Request { request, calls, confidence } = fragment else { continue };
            let callers = self.callers.entry(request.method).or_default();
            callers.iter_mut().take(calls.len() + 1).for_each(|count| *count += 1.0);
            if let Some(&[alike, more, ..]) = callers.get(calls.len()..) {
                let risk = UNSUSPECTED_FACTOR * (more + 0.5) / (alike + 1.0);
                *confidence = confidence.min(1.0 - risk.min(RISK_MAX));
            }
            if callers[0] > MEMORY_REQUESTS {
                callers.iter_mut().for_each(|count| *count /= 2.0);
            }
        }
    }
}
