//! Gives a period's first failures to their culprits. One that broke later is not charged with what came before.

use std::collections::BTreeMap;

use crate::change::is_a_rise;
use crate::inquiry::Inquiry;
use crate::steps::Contrast;
use crate::{Accusation, Culprit, Evidence, Party, Steps};

/// A culprit's onset is known from this many failures, and it takes this many before it to ask who was behind those.
const FAILURES_MIN: f64 = 15.0;
const EARLIER_FAILURES_MIN: f64 = 3.0;
const RISE_DEVIATIONS: f64 = 2.0;

/// Who is behind one accusation.
pub struct Blame {
    pub culprit: Culprit,
    pub earlier: Option<Earlier>,
}

/// Another culprit, to whom the failures before the first one's trouble belong.
pub struct Earlier {
    pub culprit: Culprit,
    /// Their part of the period's, and their steps.
    pub share: f64,
    pub steps: Steps,
}

impl Blame {
    /// Each culprit with its part of the period's failures, the later first.
    pub fn parts(&self) -> impl Iterator<Item = (&Culprit, f64)> {
        let earlier = self.earlier.as_ref().map(|earlier| (&earlier.culprit, earlier.share));
        let later = (&self.culprit, 1.0 - earlier.map_or(0.0, |(_, share)| share));
        [later].into_iter().chain(earlier.filter(|&(_, share)| share > 0.0))
    }
}

impl Evidence {
    /// One for each accusation. `history` has the same by the timeline's steps.
    pub fn attribute(&self, accusations: &[Accusation], history: &[Accusation]) -> Vec<Blame> {
        let history: BTreeMap<_, _> = history.iter().map(|it| ((it.site, it.reason), &it.steps[..])).collect();
        let steps_of = |it: &Accusation| history.get(&(it.site, it.reason)).copied().unwrap_or_default();
        let culprits = Vec::from_iter(accusations.iter().map(|it| self.culprit(&it.site, it.reason, steps_of(it))));
        let mut by_party = BTreeMap::<Party, Vec<f64>>::new();
        for (accusation, culprit) in accusations.iter().zip(&culprits) {
            let counts = by_party.entry(culprit.party).or_insert_with(|| vec![0.0; self.timeline.seconds.len()]);
            counts.iter_mut().zip(steps_of(accusation)).for_each(|(sum, more)| *sum += more);
        }
        let blame = |(accusation, culprit): (&Accusation, Culprit)| {
            let (counts, all) = (steps_of(accusation), &by_party[&culprit.party]);
            let earlier =
                self.earlier(accusation, counts, all).filter(|earlier| earlier.culprit.party != culprit.party);
            match earlier {
                Some(earlier) if !self.rose_after(earlier.steps, counts) => {
                    Blame { culprit: earlier.culprit, earlier: None }
                }
                earlier => Blame { culprit, earlier },
            }
        };
        accusations.iter().zip(culprits).map(blame).collect()
    }

    /// Asks the steps before a party's failures began, as if they were all that is stored.
    fn earlier(&self, accusation: &Accusation, counts: &[f64], of_party: &[f64]) -> Option<Earlier> {
        let (timeline, contrast) = (&self.timeline, self.contrast_of(of_party));
        let steps = timeline.recent().filter(|step| Some(step) < contrast.since_onset().first());
        if contrast.hot.sum(of_party) < FAILURES_MIN || steps.sum(counts) < EARLIER_FAILURES_MIN {
            return None;
        }
        // An earlier round of the same trouble is no other culprit's.
        if !(steps - contrast.calm).filter(|step| of_party[step] >= FAILURES_MIN).is_empty() {
            return None;
        }
        let contrast = Contrast::of(|step| counts[step] / timeline.seconds[step].max(1.0), steps, steps);
        let inquiry = Inquiry { evidence: self, contrast };
        let culprit = inquiry.after_failure(&accusation.site, accusation.reason, contrast.hot.sum(counts));
        let share = (steps & timeline.period).sum(counts) / timeline.period.sum(counts).max(1.0);
        Some(Earlier { culprit, share, steps })
    }

    fn rose_after(&self, earlier: Steps, counts: &[f64]) -> bool {
        let both = [self.timeline.recent() - earlier, earlier];
        is_a_rise(both.map(|it| it.sum(counts)), both.map(|it| it.sum(&self.timeline.seconds)), RISE_DEVIATIONS)
    }
}
