//! The gaps of a process in each recent quarter of a second.
//!
//! A request that lasts seconds may begin before its process changes speed and end after, so no one distribution fits
//! all its steps. And where most paths are in doubt, a step that learns gaps of its own only confirms its guesses.

use std::collections::VecDeque;

use super::gaps::{Gaps, Masses};
use super::plans::Trigger;
use super::shapes::{REACTION_PRIOR, Shapes};
use super::stalls::Stalls;

const SPELL_NS: i64 = 250_000_000;
const SPELLS_MAX: usize = 40;
/// How many spells are made for the time before they were first wanted.
const EARLIER_SPELLS: i64 = 4;
/// How many gaps the spell before counts as, and the share of those that could be anything.
const INHERITED_WEIGHT: f32 = 300.0;
const SURPRISE_SHARE: f32 = 0.03;
/// Gaps within a fan-out show too little to find a new speed alone, so this share of them is expected to be like the
/// spell's reactions, only shorter by some bins.
const PACED_SHARE: f32 = 0.1;
const SIBLING_LEAD_BINS: usize = 6;
const REACH_QUANTILE: f32 = 0.97;
/// A pause may have gone unseen, so searches look this much further than the reactions that were.
const REACH_FACTOR: f32 = 4.0;

/// One kind of gap during one spell.
#[derive(Clone, Default)]
pub struct Pace {
    pub gaps: Gaps,
    /// Its longest plausible gap.
    pub reach_ns: f32,
    /// It is that of a queue, and not of a whole spell.
    pub is_stall: bool,
}

/// Reactions to inputs, then the gaps within fan-outs.
type Spell = [Pace; 2];

/// Empty while the process's gaps can be trusted as they were learned.
#[derive(Clone, Default)]
pub struct Spells {
    /// The first stands for all earlier times too, and the last for all later ones.
    spells: VecDeque<Spell>,
    first: i64,
    pub stalls: Stalls,
}

impl Pace {
    fn fit(&mut self, prior: &Masses, reach_factor: f32) -> Masses {
        let masses = self.gaps.fit(prior, INHERITED_WEIGHT);
        self.reach_ns = reach_factor * self.gaps.quantile_ns(REACH_QUANTILE);
        masses
    }
}

fn mix(masses: &Masses, share: f32, other: &[f32]) -> Masses {
    std::array::from_fn(|bin| (1.0 - share) * masses[bin] + share * other.get(bin).unwrap_or(&0.0))
}

impl Spells {
    fn place(&self, time_ns: i64) -> usize {
        (time_ns / SPELL_NS - self.first).min(self.spells.len() as i64 - 1).max(0) as usize
    }

    /// For a trigger at this time.
    #[inline]
    pub fn pace(&self, trigger: Trigger, time_ns: i64) -> Option<&Pace> {
        (!self.spells.is_empty()).then(|| {
            let [reaction, sibling] = &self.spells[self.place(time_ns)];
            if trigger.is_input() { self.stalls.pace(time_ns).unwrap_or(reaction) } else { sibling }
        })
    }

    /// The arrival of the earliest input that a message sent at this time could plausibly answer.
    pub fn earliest_answered_ns(&self, sent_ns: i64) -> Option<i64> {
        let [reaction, _] = self.spells.get(self.place(sent_ns))?;
        Some(self.stalls.queued_since_ns(sent_ns).min(sent_ns - reaction.reach_ns as i64))
    }

    /// Makes sure of a spell for each time up to `now_ns`.
    pub fn extend_to(&mut self, now_ns: i64, so_far: &Shapes) {
        let last = now_ns / SPELL_NS;
        if self.spells.is_empty() || !(0..2 * SPELLS_MAX as i64).contains(&(last - self.first)) {
            let earliest =
                [&so_far.reaction, &so_far.sibling].map(|gaps| Pace { gaps: gaps.clone(), ..Pace::default() });
            (self.spells, self.first) = (VecDeque::from([earliest]), last - EARLIER_SPELLS);
        }
        self.spells.resize_with(self.spells.len().max((last - self.first) as usize + 1), Spell::default);
        while self.spells.len() > SPELLS_MAX {
            self.spells.pop_front();
            self.first += 1;
        }
    }

    pub fn clear(&mut self) {
        *self = Spells::default();
    }

    pub fn observe(&mut self, trigger: Trigger, time_ns: i64, gap_ns: f32, weight: f32) {
        let (place, is_stalled) = (self.place(time_ns), trigger.is_input() && self.stalls.pace(time_ns).is_some());
        if let Some(spell) = self.spells.get_mut(place).filter(|_| !is_stalled) {
            spell[usize::from(!trigger.is_input())].gaps.observe(gap_ns, weight);
        }
    }

    pub fn fit(&mut self) {
        let (mut reactions, mut siblings) = (*REACTION_PRIOR, *REACTION_PRIOR);
        for [reaction, sibling] in &mut self.spells {
            reactions = reaction.fit(&mix(&reactions, SURPRISE_SHARE, &*REACTION_PRIOR), REACH_FACTOR);
            siblings = sibling.fit(&mix(&siblings, PACED_SHARE, &reactions[SIBLING_LEAD_BINS..]), 1.0);
        }
    }
}
