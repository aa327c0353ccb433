//! The gaps of a process in each recent quarter of a second.
//!
//! A request that lasts seconds may begin before its process changes speed and end after, so no one distribution fits
//! all its steps. And where most paths are in doubt, a step that learns gaps of its own only confirms its guesses.

use std::collections::VecDeque;

use super::gaps::{BINS, Gaps, Masses};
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
/// The lag is doubted unless its forecasts beat a spell's own gaps by this mean edge. The spell before counts as so many.
const LAG_EDGE_MIN: f32 = 0.02;
const INHERITED_EDGE_WEIGHT: f32 = 30.0;
/// How many spells show the present speed of the process.
const RECENT_SPELLS: usize = 3;
/// The lag is often doubted if it is in so many of so many spells.
const DOUBTED_SPELLS_MIN: usize = 3;
const DOUBT_SPELLS: usize = 10;

/// One kind of gap during one spell.
#[derive(Clone, Default)]
pub struct Pace {
    pub gaps: Gaps,
    /// Its longest plausible gap.
    pub reach_ns: f32,
    /// It is that of a queue, and not of a whole spell.
    pub is_stall: bool,
}

#[derive(Clone, Default)]
struct Spell {
    reaction: Pace,
    /// The gaps within fan-outs.
    sibling: Pace,
    /// Sums over the reactions that the lag forecast: their weight, and its edge on each, from -1 to 1.
    forecasts: f32,
    lag_edge: f32,
    trusts_lag: bool,
}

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
            let Spell { reaction, sibling, .. } = &self.spells[self.place(time_ns)];
            if trigger.is_input() { self.stalls.pace(time_ns).unwrap_or(reaction) } else { sibling }
        })
    }

    /// The arrival of the earliest input that a message sent at this time could plausibly answer.
    pub fn earliest_answered_ns(&self, sent_ns: i64) -> Option<i64> {
        let reaction = &self.spells.get(self.place(sent_ns))?.reaction;
        Some(self.stalls.queued_since_ns(sent_ns).min(sent_ns - reaction.reach_ns as i64))
    }

    /// Makes sure of a spell for each time up to `now_ns`.
    pub fn extend_to(&mut self, now_ns: i64, so_far: &Shapes) {
        let last = now_ns / SPELL_NS;
        if self.spells.is_empty() || !(0..2 * SPELLS_MAX as i64).contains(&(last - self.first)) {
            let [reaction, sibling] =
                [&so_far.reaction, &so_far.sibling].map(|gaps| Pace { gaps: gaps.clone(), ..Pace::default() });
            let earliest = Spell { reaction, sibling, ..Spell::default() };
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
            let pace = if trigger.is_input() { &mut spell.reaction } else { &mut spell.sibling };
            pace.gaps.observe(gap_ns, weight);
        }
    }

    /// Notes the density that the lag gave to the gap after an input at this time.
    pub fn observe_forecast(&mut self, time_ns: i64, gap_ns: f32, density: f32, weight: f32) {
        let (place, is_stalled) = (self.place(time_ns), self.stalls.pace(time_ns).is_some());
        let Some(spell) = self.spells.get_mut(place).filter(|_| !is_stalled) else { return };
        // A spell has no density until it is first fitted.
        let own = spell.reaction.gaps.density_at(gap_ns);
        if own > 0.0 {
            spell.forecasts += weight;
            spell.lag_edge += weight * (density - own) / (density + own);
        }
    }

    /// Whether the neighbours of an input at this time are not known to tell more of its gap than its spell does.
    #[inline]
    pub fn doubts_lag(&self, time_ns: i64) -> bool {
        !self.spells.is_empty() && !self.spells[self.place(time_ns)].trusts_lag
    }

    /// The longest plausible reaction outside a stall, in the quickest of the last few spells.
    pub fn usual_reach_ns(&self) -> f32 {
        self.spells.iter().rev().take(RECENT_SPELLS).map(|spell| spell.reaction.reach_ns).fold(f32::MAX, f32::min)
    }

    /// Whether the lag has been doubted lately, and more than by chance.
    pub fn often_doubts_lag(&self) -> bool {
        self.spells.iter().rev().take(DOUBT_SPELLS).filter(|spell| !spell.trusts_lag).count() >= DOUBTED_SPELLS_MIN
    }

    /// Replaces the gaps that the process was seen to have with those of the last few spells.
    pub fn hand_over(&self, shapes: &mut Shapes) {
        let recent = || self.spells.iter().rev().take(RECENT_SPELLS);
        for bin in 0..BINS {
            shapes.reaction.counts.0[bin] = recent().map(|spell| spell.reaction.gaps.counts.0[bin]).sum();
            shapes.sibling.counts.0[bin] = recent().map(|spell| spell.sibling.gaps.counts.0[bin]).sum();
        }
    }

    pub fn fit(&mut self) {
        let (mut reactions, mut siblings) = (*REACTION_PRIOR, *REACTION_PRIOR);
        let mut edge = 0.0;
        for Spell { reaction, sibling, forecasts, lag_edge, trusts_lag } in &mut self.spells {
            edge = (*lag_edge + INHERITED_EDGE_WEIGHT * edge) / (*forecasts + INHERITED_EDGE_WEIGHT);
            *trusts_lag = edge > LAG_EDGE_MIN;
            reactions = reaction.fit(&mix(&reactions, SURPRISE_SHARE, &*REACTION_PRIOR), REACH_FACTOR);
            siblings = sibling.fit(&mix(&siblings, PACED_SHARE, &reactions[SIBLING_LEAD_BINS..]), 1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_trusted_only_in_spells_where_it_beats_their_gaps() {
        let ([idle_ns, telling_ns], gap_ns) = ([99 * SPELL_NS, 100 * SPELL_NS], 1e6);
        let mut spells = Spells::default();
        assert!(!spells.doubts_lag(idle_ns));
        spells.extend_to(telling_ns, &Shapes::default());
        spells.fit();
        for (time_ns, factor) in [(idle_ns, 1.0), (telling_ns, 2.0)] {
            let own = spells.pace(Trigger::Join, time_ns).unwrap().gaps.density_at(gap_ns);
            spells.observe_forecast(time_ns, gap_ns, factor * own, 100.0);
        }
        spells.fit();
        assert_eq!([idle_ns, telling_ns].map(|time_ns| spells.doubts_lag(time_ns)), [true, false]);
    }
}
