//! Notices at once when the requests that a probe's rule makes up change their look.
//!
//! A rule that turns wrong gives them other numbers of calls, other pauses, or calls that share a value with another request.
//! So may a release, and only an `audit` tells which it was.

use reqpath_records::{Call, Fragment, Span};

use crate::holders::pause_ns;

/// Of each round.
const SAMPLES_MAX: usize = 32;
/// Between two samples of this size, chance seldom moves the share that counts as a change.
const REQUESTS: f32 = 100.0;
const CHANGE_MIN: f32 = 0.25;
const BINS: usize = 8;
/// Shorter pauses are alike. Each bin's are four times as long as the last's.
const PAUSE_NS_MIN: i64 = 250_000;

/// For each trait of a request: the counts in its bins.
type Counts = [[f32; BINS]; 3];

#[derive(Default)]
pub struct Profile {
    /// As of the last change.
    usual: Option<Counts>,
    recent: Counts,
}

fn traits_of(request: &Span, calls: &[Call]) -> [usize; 3] {
    let is_foreign = |other| other != request.id && calls.iter().all(|call| call.span.id != other);
    let foreign = calls.iter().take(BINS).filter(|call| call.span.shares.is_some_and(is_foreign));
    [calls.len(), (1 + pause_ns(request, calls) / PAUSE_NS_MIN).ilog(4) as usize, foreign.count()]
}

impl Profile {
    /// From a round's fragments.
    pub fn has_changed(&mut self, fragments: &[Fragment]) -> bool {
        let mut has_changed = false;
        for fragment in fragments.iter().step_by(fragments.len() / SAMPLES_MAX + 1) {
            let Fragment::Request { request, calls, .. } = fragment else { continue };
            for (counts, bin) in self.recent.iter_mut().zip(traits_of(request, calls)) {
                counts[bin.min(BINS - 1)] += 1.0;
            }
            has_changed |= self.recent[0].iter().sum::<f32>() >= REQUESTS && self.compare();
        }
        has_changed
    }

    fn compare(&mut self) -> bool {
        let recent = std::mem::take(&mut self.recent);
        let usual = self.usual.get_or_insert(recent);
        let moved = |a: &[f32; BINS], b: [f32; BINS]| a.iter().zip(b).map(|(a, b)| (a - b).max(0.0)).sum::<f32>();
        let has_changed = usual.iter().zip(recent).any(|(a, b)| moved(a, b) > CHANGE_MIN * REQUESTS);
        if has_changed {
            *usual = recent;
        }
        has_changed
    }
}
