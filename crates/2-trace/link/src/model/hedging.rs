//! Hedges in a plan: a second call like the last, sent on a timer while that is still open.

use std::ops::Range;

use super::plans::{BLANK, Plans, StateId, Step, Trigger};
use super::state::{Choice, PRIOR_VISITS, ROWS_MAX, Row, State};
use super::{Class, Shapes, sharpen};

/// A suggested hedge counts as this share of its state's visits, and as enough to be known for slow.
const SUGGESTED_SHARE: f32 = 0.2;
const SUGGESTED_COUNT_MIN: f32 = 30.0;
/// A call that is repeated at once this often is part of a fan-out, whose step a hedge must not replace.
const FAN_OUT_PROBABILITY_MIN: f32 = 0.15;
const RARE_KNEE: f32 = 0.3;
const ODDS_MAX: f32 = 4.0;

fn hedge(class: Class) -> Step {
    Step { trigger: Trigger::Sibling, class, is_aside: false }
}

/// The same step taken when the first of two such calls returns, if it is one that waits for all.
fn raced(step: Step, class: Class) -> Option<Step> {
    (step.trigger == Trigger::Join && !step.is_aside).then_some(Step { trigger: Trigger::Return(class), ..step })
}

impl Plans {
    /// Makes up evidence that every plan with such a call hedges it after one of these delays. It fades where that is wrong.
    pub fn suggest_hedge(&mut self, class: Class, delays_ns: Range<f32>, shapes: &Shapes) {
        let mut methods = Vec::new();
        // A general state precedes its specific ones.
        for id in 1..self.states.len() {
            let state = &mut self.states[id];
            if state.key.after == class && usize::from(state.general) == id && state.may_hedge_anew(&delays_ns) {
                state.add_hedge(&delays_ns, shapes);
                methods.push(state.key.method);
            } else if state.key.after == class && methods.contains(&state.key.method) {
                self.count_hedge(id);
            }
        }
        self.fit(shapes, |method| methods.contains(&method).then_some(1.0));
    }

    /// In a specific state, and in the one that the hedge leads to.
    fn count_hedge(&mut self, id: usize) {
        let State { key, general, ref counts, .. } = self.states[id];
        let onward = counts.iter().filter(|(_, count)| *count > 1.0);
        let onward: Vec<_> =
            onward.filter_map(|&(step, count)| Some((raced(step, key.after)?, SUGGESTED_SHARE * count))).collect();
        let next = key.specific_after(key.after).filter(|_| !onward.is_empty());
        let next = next.map_or(BLANK, |next| self.find_or_add(next, Some(general)));
        for (step, count) in onward.into_iter().filter(|_| next != BLANK) {
            self.states[id].count(hedge(key.after), count);
            self.states[usize::from(next)].count(step, count);
        }
    }

    /// A request went on without a hedge, after its last call had been open for so long.
    pub fn observe_unhedged(&mut self, state: StateId, open_ns: f32, weight: f32) {
        let general = usize::from(self.state(state).general);
        if let Some(place) = self.states[general].hedge_row() {
            let row = &mut self.states[general].rows[place];
            row.forgone_count += if open_ns > row.gaps.quantile_ns(0.5) { weight } else { 0.0 };
        }
    }
}

impl State {
    fn may_hedge_anew(&self, delays_ns: &Range<f32>) -> bool {
        self.choice(hedge(self.key.after)).is_none_or(|choice| {
            let median_ns = self.rows[usize::from(choice.row)].gaps.quantile_ns(0.5);
            let is_known = choice.is_slow && (0.8 * delays_ns.start..1.25 * delays_ns.end).contains(&median_ns);
            let is_fan_out = median_ns < 0.5 * delays_ns.start && choice.probability > FAN_OUT_PROBABILITY_MIN;
            !is_known && !is_fan_out
        })
    }

    fn add_hedge(&mut self, delays_ns: &Range<f32>, shapes: &Shapes) {
        let class = self.key.after;
        self.rows.retain(|row| row.step != hedge(class));
        let count = (SUGGESTED_SHARE * self.visits()).max(SUGGESTED_COUNT_MIN);
        let onward = self.rows.iter().filter_map(|row| {
            let mut copy = row.clone();
            copy.step = raced(row.step, class)?;
            Some(copy)
        });
        let mut added: Vec<Row> = onward.filter(|row| self.rows.iter().all(|known| known.step != row.step)).collect();
        added.iter_mut().for_each(|row| row.fade(SUGGESTED_SHARE));
        self.rows.insert(0, Row::timed(hedge(class), delays_ns, count, shapes));
        self.rows.append(&mut added);
        self.rows.truncate(ROWS_MAX);
    }

    fn hedge_row(&self) -> Option<usize> {
        let is_hedge = |row: &Row| row.is_slow && row.step == hedge(self.key.after) && row.gaps.has_peak();
        self.waits.then(|| self.rows.iter().position(is_hedge))?
    }

    /// Of a hedge against none, once the timer has run out. Only a general state knows them.
    pub(super) fn hedge_odds(&self) -> Option<f32> {
        let row = &self.rows[self.hedge_row()?];
        let share = sharpen(row.count / (row.count + row.forgone_count + PRIOR_VISITS), RARE_KNEE);
        Some((share / (1.0 - share)).min(ODDS_MAX))
    }

    /// A hedge is only tried while the first call is open, and is then likely, however rare it is among all requests.
    pub(super) fn weigh_hedge(&mut self, odds: Option<f32>) {
        let step = hedge(self.key.after);
        let is_hedge = |choice: &&mut Choice| choice.step == step && !choice.is_unusual();
        if let Some(odds) = odds
            && let Some(choice) = self.choices.iter_mut().find(is_hedge)
        {
            choice.weight = odds;
        }
    }
}

impl Row {
    /// As if it had been taken `count` times, at gaps all over this range.
    fn timed(step: Step, gaps_ns: &Range<f32>, count: f32, shapes: &Shapes) -> Self {
        let mut row = Row::new(step);
        (row.count, row.forgone_count, row.is_slow) = (count, 0.5 * count, true);
        // The first fit finds the peak, and the second resolves it.
        for _ in 0..2 {
            let spread = (0..8).map(|place| gaps_ns.start + (gaps_ns.end - gaps_ns.start) * (place as f32 + 0.5) / 8.0);
            spread.for_each(|gap_ns| row.gaps.observe(gap_ns, count / 2.0));
            row.fit(shapes, false);
        }
        row
    }
}
