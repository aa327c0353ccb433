//! The gaps of a process in each recent quarter of a second.
//!
//! A request that lasts seconds may begin before its process changes speed and end after, so no one distribution fits
//! all its steps. And where most paths are in doubt, a step that learns gaps of its own only confirms its guesses.

use std::collections::VecDeque;

use super::gaps::{Gaps, Masses};
use super::shapes::REACTION_PRIOR;

const SPELL_NS: i64 = 250_000_000;
const SPELLS_MAX: usize = 40;
/// How many gaps the spell before counts as, and the share of those that could be anything.
const INHERITED_WEIGHT: f32 = 300.0;
const SURPRISE_SHARE: f32 = 0.03;
const REACH_QUANTILE: f32 = 0.97;
/// A pause may have gone unseen, so searches look this much further than the gaps that were.
const REACH_FACTOR: f32 = 4.0;

#[derive(Clone, Default)]
pub struct Spell {
    pub gaps: Gaps,
    /// Its longest plausible gap.
    pub reach_ns: f32,
}

/// Empty while the process's gaps can be trusted as they were learned.
#[derive(Clone, Default)]
pub struct Spells {
    /// The first stands for all earlier times too, and the last for all later ones.
    spells: VecDeque<Spell>,
    first: i64,
}

impl Spell {
    fn fit(&mut self, inherited: &Masses) -> Masses {
        let prior =
            std::array::from_fn(|bin| (1.0 - SURPRISE_SHARE) * inherited[bin] + SURPRISE_SHARE * REACTION_PRIOR[bin]);
        let masses = self.gaps.fit(&prior, INHERITED_WEIGHT);
        self.reach_ns = REACH_FACTOR * self.gaps.quantile_ns(REACH_QUANTILE);
        masses
    }
}

impl Spells {
    fn place(&self, time_ns: i64) -> usize {
        (time_ns / SPELL_NS - self.first).min(self.spells.len() as i64 - 1).max(0) as usize
    }

    #[inline]
    pub fn at(&self, time_ns: i64) -> Option<&Spell> {
        if self.spells.is_empty() { None } else { self.spells.get(self.place(time_ns)) }
    }

    /// Makes sure of a spell for each time up to `now_ns`. `so_far` are the gaps before the first.
    pub fn extend_to(&mut self, now_ns: i64, so_far: &Gaps) {
        let last = now_ns / SPELL_NS;
        if self.spells.is_empty() || !(0..2 * SPELLS_MAX as i64).contains(&(last - self.first)) {
            self.spells = VecDeque::from([Spell { gaps: so_far.clone(), ..Spell::default() }]);
            self.first = last - 4;
        }
        self.spells.resize_with(self.spells.len().max((last - self.first) as usize + 1), Spell::default);
        while self.spells.len() > SPELLS_MAX {
            self.spells.pop_front();
            self.first += 1;
        }
    }

    pub fn clear(&mut self) {
        self.spells = VecDeque::new();
    }

    pub fn observe(&mut self, from_ns: i64, gap_ns: f32, weight: f32) {
        let place = self.place(from_ns);
        self.spells.get_mut(place).into_iter().for_each(|spell| spell.gaps.observe(gap_ns, weight));
    }

    pub fn fit(&mut self) {
        self.spells.iter_mut().fold(*REACTION_PRIOR, |inherited, spell| spell.fit(&inherited));
    }
}
