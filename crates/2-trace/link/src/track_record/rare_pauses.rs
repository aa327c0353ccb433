//! A request that pauses far longer than its like may have made a call that lies in the pause and was given to nobody.
//!
//! Probes that miss the call say nothing of it, and a job that makes the same call hides it from the counts of strays.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_records::{DoubtCause, Fragment, Kin, Name, Span};
use rustc_hash::FxHashMap;

use super::{DOUBT_MAX, MEMORY_COUNT, NAMES_MAX, is_unexplained};
use crate::holders::pause_ns;
use crate::share::Share;
use crate::window::Window;

/// A pause is rare beyond this many times its method's mean.
const RARE_FACTOR: f32 = 3.0;
const LONE_CALLS_MAX: usize = 64;

#[derive(Default)]
pub struct RarePauses {
    pauses_ns: FxHashMap<Name, Share>,
    /// The latest.
    lone_ns: VecDeque<Range<i64>>,
}

impl RarePauses {
    /// For the fragments from `first` on.
    pub fn doubt(&mut self, window: &mut Window, first: usize, now_ns: i64) {
        let is_open = |call: &Span| is_unexplained(call) && call.facts.observed_as != Some(Kin::Background);
        let times_ns = |call: &Span| call.start_ns..call.last_ns();
        self.lone_ns.extend(window.fragments[first..].iter().filter_map(|fragment| match fragment {
            Fragment::Lone { call, .. } if is_open(call) => Some(times_ns(call)),
            _ => None,
        }));
        if self.pauses_ns.len() > NAMES_MAX {
            self.pauses_ns.clear();
        }
        let mut loose_ns = None;
        for place in first..window.fragments.len() {
            let Fragment::Request { request, calls, .. } = &window.fragments[place] else { continue };
            let (usual, pause) = (self.pauses_ns.entry(request.method).or_default(), pause_ns(request, calls) as f32);
            let is_rare = pause > RARE_FACTOR * usual.leaning_on(pause, 1.0);
            usual.add_fading(1.0, pause, MEMORY_COUNT);
            if !is_rare {
                continue;
            }
            let loose_ns = loose_ns.get_or_insert_with(|| {
                Vec::from_iter(window.loose_calls(now_ns).filter(|call| is_open(call)).map(times_ns))
            });
            let holds_one = self.lone_ns.iter().chain(&*loose_ns).any(|lone| {
                (request.start_ns < lone.start && lone.end < request.last_ns())
                    && calls.iter().all(|call| call.span.last_ns() <= lone.start || lone.end <= call.span.start_ns)
            });
            if let (true, Fragment::Request { confidence, .. }) = (holds_one, &mut window.fragments[place]) {
                confidence.cap(DoubtCause::LoneCalls, 1.0 - DOUBT_MAX);
            }
        }
        self.lone_ns.drain(..self.lone_ns.len().saturating_sub(LONE_CALLS_MAX));
    }
}
