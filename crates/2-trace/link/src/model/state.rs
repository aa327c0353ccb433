//! One state of a plan: the steps seen to leave it, and their probabilities.

use serde::{Deserialize, Serialize};

use super::gaps::Gaps;
use super::habits::Habits;
use super::hints::Hints;
use super::plans::{BLANK, Observation, StateId, StateKey, Step, Trigger};
use super::shapes::{Shapes, WIDE};
use super::{Class, sharpen};

pub(super) const ROWS_MAX: usize = 32;
/// A step gets a row once one request believes in it this much.
pub const ROW_COUNT_MIN: f32 = 0.015;
/// A step rarer than this is looked for only among the calls that nobody else explains.
const USUAL_PROBABILITY_MIN: f32 = 0.01;
/// How many visits the belief in unseen steps, or in the general state, counts as.
pub(super) const PRIOR_VISITS: f32 = 2.0;
const NOVEL_MIN: f32 = 0.003;
/// How many gaps of its own a step needs to count as much as those of the process.
const SHARED_GAPS_WEIGHT: f32 = 30.0;
/// A step is slow if most of its gaps are this many times the process's quick ones.
const SLOW_FACTOR: f32 = 20.0;
/// It has gaps of its own if seven in ten are this many times the process's early ones.
const OWN_GAPS_FACTOR: f32 = 3.0;
/// The share of a step's gaps taken to follow the process's lag, until it has evidence of its own.
pub const LAG_SHARE_PRIOR: f32 = 0.9;

/// What is known of one step out of a general state.
#[derive(Clone, Serialize, Deserialize)]
pub struct Row {
    pub step: Step,
    pub count: f32,
    outlived_count: f32,
    /// How much of the count followed the delays of the process as a whole.
    lagged_count: f32,
    pub gaps: Gaps,
    pub hints: Option<Box<Hints>>,
    /// Its gaps are far longer than the process needs to react: it waits or computes.
    #[serde(skip)]
    pub is_slow: bool,
    /// They are at least a few times longer.
    #[serde(skip)]
    has_own_gaps: bool,
    /// For a hedge: how often the call stayed open past the timer, and none was sent.
    #[serde(skip)]
    pub(super) forgone_count: f32,
}

/// A step as the search sees it.
#[derive(Clone, Copy)]
pub struct Choice {
    pub step: Step,
    pub row: u8,
    pub next: StateId,
    pub probability: f32,
    /// The probability, with rare steps made rarer.
    pub weight: f32,
    /// The probability that the call ends after its request.
    pub outlives: f32,
    pub lag_share: f32,
    /// Its longest usual gap.
    pub reach_ns: f32,
    pub is_slow: bool,
    pub has_own_gaps: bool,
}

impl Choice {
    pub fn is_unusual(&self) -> bool {
        self.probability < USUAL_PROBABILITY_MIN
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct State {
    pub key: StateKey,
    pub general: StateId,
    /// Only in a general state.
    pub rows: Vec<Row>,
    /// Only in a specific state.
    pub(super) counts: Vec<(Step, f32)>,
    /// Likeliest first.
    #[serde(skip)]
    pub choices: Vec<Choice>,
    /// The probability of a step that has no row.
    #[serde(skip)]
    pub novel: f32,
    /// Some usual step does not wait for all calls to return.
    #[serde(skip)]
    pub branches: bool,
    /// A bit for each class among the choices, modulo 64.
    #[serde(skip)]
    class_bits: u64,
    #[serde(skip)]
    pub habits: Habits,
    /// Some step has a wait of its own.
    #[serde(skip)]
    pub waits: bool,
    /// Set if the request nearly always responds once its calls are back: the longest that it then takes.
    #[serde(skip)]
    pub responds_within_ns: Option<i64>,
}

impl Row {
    pub(super) fn new(step: Step) -> Self {
        let (count, outlived_count, lagged_count, gaps, hints, is_slow, forgone_count) = Default::default();
        Row { step, count, outlived_count, lagged_count, gaps, hints, is_slow, has_own_gaps: false, forgone_count }
    }

    pub(super) fn fade(&mut self, kept: f32) {
        self.count *= kept;
        self.outlived_count *= kept;
        self.lagged_count *= kept;
        self.forgone_count *= kept;
        self.gaps.fade(kept);
        self.hints.iter_mut().for_each(|hints| hints.fade(kept));
    }

    pub fn observe(&mut self, seen: &Observation) {
        self.count += seen.weight;
        self.outlived_count += if seen.outlived { seen.weight } else { 0.0 };
        self.lagged_count += seen.lagged_share * seen.weight;
        self.gaps.observe(seen.gap_ns, seen.weight);
    }

    /// `is_leaf` says that its gap is the whole duration of a request that makes no call.
    pub(super) fn fit(&mut self, shapes: &Shapes, is_leaf: bool) {
        if is_leaf || self.is_slow {
            self.gaps.fit(&WIDE, 2.0);
        } else {
            self.gaps.fit(shapes.masses(self.step.trigger), SHARED_GAPS_WEIGHT);
        }
        let count_min = if self.gaps.has_peak() { 2.0 } else { 10.0 };
        self.is_slow = self.count > count_min && self.gaps.quantile_ns(0.3) > SLOW_FACTOR * shapes.quick_ns;
        self.has_own_gaps =
            self.is_slow || self.count > 3.0 && self.gaps.seen_under(OWN_GAPS_FACTOR * shapes.early_ns) < 0.3;
        if self.is_slow {
            self.gaps.fit_peak();
        } else {
            self.gaps.forget_peak();
        }
        self.hints.iter_mut().for_each(|hints| hints.fit());
    }

    fn choice(&self, row: u8, probability: f32, is_leaf: bool) -> Choice {
        // A hedge that loses shows nothing but its start, so it must be expected before it can be learned.
        let outlives_min = if self.is_slow && !self.step.trigger.is_input() { 0.2 } else { 1e-4 };
        let outlives = ((self.outlived_count + 0.02) / (self.count + 2.0)).clamp(outlives_min, 0.9);
        let lag_share = ((self.lagged_count + 10.0 * LAG_SHARE_PRIOR) / (self.count + 10.0)).min(0.98);
        Choice {
            step: self.step,
            row,
            next: BLANK,
            probability,
            weight: probability,
            outlives: if self.step.is_aside { 1.0 } else { outlives },
            lag_share: if is_leaf || !self.step.trigger.is_input() { 0.0 } else { lag_share },
            reach_ns: self.gaps.quantile_ns(0.97),
            is_slow: self.is_slow,
            has_own_gaps: self.has_own_gaps,
        }
    }
}

impl State {
    pub fn new(key: StateKey, general: StateId) -> Self {
        State { key, general, novel: 1.0, ..State::default() }
    }

    #[inline]
    pub fn choice(&self, step: Step) -> Option<&Choice> {
        let may_be_known = self.class_bits >> (step.class.0 % 64) & 1 == 1;
        may_be_known
            .then(|| self.choices.iter().find(|choice| choice.step.class == step.class && choice.step == step))?
    }

    pub fn visits(&self) -> f32 {
        self.counts.iter().map(|(_, count)| *count).chain(self.rows.iter().map(|row| row.count)).sum()
    }

    /// Counts a step out of a specific state.
    pub fn count(&mut self, step: Step, weight: f32) {
        match self.counts.iter().position(|(known, _)| *known == step) {
            Some(place) => self.counts[place].1 += weight,
            None if self.counts.len() < 2 * ROWS_MAX => self.counts.push((step, weight)),
            None => {}
        }
    }

    /// A general state's row for this step, which is added if the step is believed enough and there is room.
    pub fn row_for(&mut self, seen: &Observation) -> Option<&mut Row> {
        let place = self.rows.iter().position(|row| row.step == seen.step).unwrap_or(self.rows.len());
        if place == self.rows.len() && place < ROWS_MAX && seen.weight >= ROW_COUNT_MIN {
            self.rows.push(Row::new(seen.step));
        }
        self.rows.get_mut(place)
    }

    pub fn fit_general(&mut self, shapes: &Shapes) {
        let visits = self.visits();
        // Evidence for a call that is not awaited starts faint, so its row is given time.
        let count_min = (visits * 0.01).clamp(ROW_COUNT_MIN, 0.7);
        self.rows.retain(|row| row.count >= if row.step.is_aside { ROW_COUNT_MIN } else { count_min });
        self.novel = (PRIOR_VISITS / (visits + PRIOR_VISITS)).max(NOVEL_MIN);
        self.choices.clear();
        for (place, row) in (0..).zip(&mut self.rows) {
            let is_leaf = self.key.after == Class::START && row.step.class.is_response();
            row.fit(shapes, is_leaf);
            self.choices.push(row.choice(place, row.count / (visits + PRIOR_VISITS), is_leaf));
        }
        self.rank_choices();
        self.weigh_hedge(self.hedge_odds());
    }

    pub fn fit_specific(&mut self, general: &State) {
        self.counts.retain(|&(step, count)| count > 1e-3 && general.rows.iter().any(|row| row.step == step));
        let total = self.visits() + PRIOR_VISITS;
        self.choices.clone_from(&general.choices);
        for choice in &mut self.choices {
            let count = self.counts.iter().find(|(step, _)| *step == choice.step).map_or(0.0, |(_, count)| *count);
            choice.probability = (count + PRIOR_VISITS * choice.probability) / total;
        }
        self.novel = general.novel;
        self.rank_choices();
        self.weigh_hedge(general.hedge_odds());
    }

    fn rank_choices(&mut self) {
        self.choices.sort_by(|a, b| b.probability.total_cmp(&a.probability));
        // No anchor speaks for a call that is not awaited, so its step starts faint and would never grow if made rarer.
        for choice in &mut self.choices {
            choice.weight = if choice.step.is_aside { choice.probability } else { sharpen(choice.probability, 0.1) };
        }
        self.branches = self.choices.iter().any(|choice| choice.step.trigger != Trigger::Join && !choice.is_unusual());
        self.class_bits = self.choices.iter().fold(0, |bits, choice| bits | 1 << (choice.step.class.0 % 64));
        self.habits = Habits::of(&self.choices);
        self.waits = self.choices.iter().any(|choice| choice.is_slow);
        let last = self.choices.first().filter(|choice| choice.step.class.is_response() && choice.probability > 0.97);
        self.responds_within_ns = last.map(|choice| (3.0 * choice.reach_ns) as i64);
    }

    pub fn fade(&mut self, kept: f32) {
        self.counts.iter_mut().for_each(|(_, count)| *count *= kept);
        self.rows.iter_mut().for_each(|row| row.fade(kept));
    }
}
