//! Which messages follow which events more often than chance, counted without any matching.
//!
//! Where several calls start within every gap, any step finds a call. A young plan then fills with steps that only take
//! up what other plans have missed, and those keep the true steps out. But a true step shows in the traffic as a
//! whole, and such a step does not.

use reqpath_records::SECOND_NS;
use rustc_hash::FxHashMap;

use super::Belief;
use super::affinity::InputKind;
use crate::model::{Class, Method};

/// Within how many typical gaps a message is taken to follow an input, and its sibling.
const REACTION_GAPS: f32 = 2.0;
const SIBLING_GAPS: f32 = 0.5;
/// Chance is measured over this many such reaches before the event, since rates change.
const CHANCE_REACHES: i64 = 4;
/// With more calls in a typical gap, chance would hide any step, and counting would be dear.
const CALLS_IN_GAP_MAX: f32 = 50.0;
const PAIRS_MAX: usize = 4096;
/// A pair shows if its excess is this many standard deviations.
const DEVIATIONS: f32 = 2.5;
/// A step whose pair does not show is weighed by this share of the probability that it could still have.
const UNSHOWN_SHARE: f32 = 0.3;
const WEIGHT_MIN: f32 = 0.01;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Cause {
    Input(InputKind),
    Sent(Class),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Effect {
    Call(Class),
    Response(Method),
}

#[derive(Default)]
struct Pair {
    before: f32,
    after: f32,
    weight: f32,
}

impl Pair {
    /// Returns whether it shows.
    fn weigh(&mut self, causes: f32) -> bool {
        let by_chance = self.before / CHANCE_REACHES as f32;
        let error = (by_chance * (1.0 + 1.0 / CHANCE_REACHES as f32) + 1.0).sqrt();
        let excess = (self.after - by_chance).max(0.0);
        let unshown = (UNSHOWN_SHARE * (excess + error) / causes).clamp(WEIGHT_MIN, 1.0);
        let shows = excess > DEVIATIONS * error;
        self.weight = if shows { 1.0 } else { unshown };
        shows
    }
}

#[derive(Default)]
pub struct Pairs {
    causes: FxHashMap<Cause, f32>,
    pairs: FxHashMap<(Cause, Effect), Pair>,
    /// Some call shows after some input. Otherwise the true gaps lie out of reach, and a pair's absence means nothing.
    has_signal: bool,
    counted_ns: i64,
}

impl Pairs {
    /// What a step's probability is multiplied by.
    pub fn weight(&self, cause: Cause, effect: Effect) -> f32 {
        self.pairs.get(&(cause, effect)).filter(|_| self.has_signal).map_or(1.0, |pair| pair.weight)
    }

    /// `effects` are in order of time, and complete up to `counted_ns`. Returns the work done.
    fn count(&mut self, causes: &[(i64, Cause)], effects: &[(i64, Effect)], typical_ns: f32) -> u64 {
        let Some(&(first_ns, _)) = effects.first() else { return 0 };
        let place_after = |at_ns: i64| effects.partition_point(|effect| effect.0 <= at_ns);
        // Pairs that are left out keep their full weight.
        let (mut work, mut has_room) = (0, self.pairs.len() < PAIRS_MAX);
        for &(at_ns, cause) in causes {
            let reach_ns =
                (typical_ns * if matches!(cause, Cause::Input(_)) { REACTION_GAPS } else { SIBLING_GAPS }) as i64;
            let from_ns = at_ns - (CHANCE_REACHES + 1) * reach_ns;
            if from_ns < first_ns || at_ns >= self.counted_ns - reach_ns {
                continue;
            }
            *self.causes.entry(cause).or_default() += 1.0;
            let before = &effects[place_after(from_ns)..place_after(at_ns - reach_ns)];
            let after = &effects[place_after(at_ns)..place_after(at_ns + reach_ns)];
            for &(effect_ns, effect) in before.iter().chain(after) {
                if has_room || self.pairs.contains_key(&(cause, effect)) {
                    let pair = self.pairs.entry((cause, effect)).or_default();
                    *(if effect_ns > at_ns { &mut pair.after } else { &mut pair.before }) += 1.0;
                }
            }
            has_room = self.pairs.len() < PAIRS_MAX;
            work += (before.len() + after.len()) as u64 / 2;
        }
        self.has_signal = false;
        for (key, pair) in &mut self.pairs {
            self.has_signal |= pair.weigh(self.causes[&key.0]) && matches!(key, (Cause::Input(_), Effect::Call(_)));
        }
        work
    }
}

impl Belief {
    /// Counts the pairs of the messages that have come since it was last called.
    pub(super) fn count_pairs(&mut self) {
        let (board, typical_ns) = (&mut self.board, self.model.shapes.typical_ns);
        let period_ns = board.pairs.counted_ns.max(board.watermark_ns - SECOND_NS)..board.watermark_ns;
        if period_ns.is_empty() || typical_ns * board.calls_per_ns() > CALLS_IN_GAP_MAX {
            return;
        }
        let (mut causes, mut effects) = (Vec::new(), Vec::new());
        for track in &self.tracks {
            let request = &board[track.request];
            causes.push((request.start_ns, Cause::Input(request.kind)));
            effects.push((request.end_ns, Effect::Response(track.method)));
        }
        for call in board.offers.iter().map(|&(_, slot)| &board[slot]) {
            causes.extend([(call.end_ns, Cause::Input(call.kind)), (call.start_ns, Cause::Sent(call.class))]);
            effects.push((call.start_ns, Effect::Call(call.class)));
        }
        effects.retain(|effect| period_ns.contains(&effect.0));
        effects.sort_by_key(|effect| effect.0);
        board.pairs.counted_ns = period_ns.end;
        board.work += board.pairs.count(&causes, &effects, typical_ns);
    }
}
