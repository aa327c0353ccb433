//! When an input is really answered, given what the ordered pass says of it.
//!
//! Inputs are classed by how long they would have waited in turn, and how long the process stayed busy after them. Each
//! class learns its true gaps, and by how many outputs the true answer is out of turn. Where that leaves many candidates,
//! the answers of the neighbouring inputs are consulted too.

use reqpath_records::MILLISECOND_NS;

use super::ring::Ring;
use super::timeline::{Input, InputId, Output, Turn};
use crate::belief::Inputs;
use crate::model::Model;
use crate::model::forecast::Forecast;
use crate::model::gaps::{self, Gaps, Masses};

/// Waits are classed two octaves at a time from half a millisecond. The last class is for inputs that got no answer.
const WAITS: usize = 6;
const FIRST_WAIT_SHIFT: u32 = 19;
const BUSY_MS: [i64; 6] = [1, 3, 8, 20, 50, 150];
/// Turns out of order are classed as 0, 1, 2, up to 4, up to 8 and so on, each way. The outermost have no end.
const IN_TURN: usize = 8;
const SHIFTS: usize = 2 * IN_TURN + 1;
const SHIFT_MAX: u32 = 1 << (IN_TURN - 1);
const ENDLESS_TURNS: u32 = 1000;
/// For a near look and for a far one: the share of answers that may lie beyond it on each side.
const BEYOND_SHARES: [f32; 2] = [0.02, 0.001];
/// Rare pauses do not show in the usual gaps, so a far look is never shorter than the first of these.
const FAR_NS: (i64, i64) = (40 * MILLISECOND_NS, 200 * MILLISECOND_NS);
const FAR_TURNS_MIN: u32 = 256;
const MEMORY_ANSWERS: f32 = 1000.0;
const KEPT_MAX: f32 = 0.8;
const RATIO_PRIOR_ANSWERS: f32 = 2.0;
const RATIO_MIN: f32 = 0.01;
const PLAIN_SHARE_MIN: f32 = 0.85;
/// The share of an answer's density that its neighbours give, where they are consulted.
const NEIGHBOURS_SHARE: f32 = 0.9;

pub fn wait_class(wait_ns: i64, is_answered: bool) -> u8 {
    let octave = u64::BITS - (wait_ns.max(0) as u64 >> FIRST_WAIT_SHIFT).leading_zeros();
    (if is_answered { octave.div_ceil(2).min(WAITS as u32 - 2) } else { WAITS as u32 - 1 }) as u8
}

pub fn busy_class(busy_ns: i64) -> u8 {
    BUSY_MS[..BUSY_MS.len() - 1].iter().map(|&ms| u8::from(busy_ns > ms * MILLISECOND_NS)).sum()
}

#[inline]
fn shift(turn: Turn, due: Turn) -> usize {
    let turns = turn.wrapping_sub(due) as i32;
    let octave =
        (u32::BITS - (2 * turns.unsigned_abs()).saturating_sub(1).leading_zeros()).min(IN_TURN as u32) as usize;
    if turns < 0 { IN_TURN - octave } else { IN_TURN + octave }
}

/// How far from its turn, and from its input, an answer is looked for.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    pub earlier: u32,
    pub later: u32,
    pub gap_ns: i64,
}

/// What is known of one class of inputs.
#[derive(Clone, Default)]
pub struct Level {
    /// By shift: how much likelier an output is to be the answer than its gap says.
    ratios: [f32; SHIFTS],
    ratio_max: f32,
    /// Near, and far.
    pub reaches: [Reach; 2],
    /// Its answers are mostly in turn.
    is_plain: bool,
    pub gaps: Gaps,
    /// By shift: the answers seen, and those that a ratio of one would have put there.
    seen: [f32; SHIFTS],
    expected: [f32; SHIFTS],
    /// How many more answers it waits for before it is fitted again.
    awaited: f32,
}

impl Level {
    #[inline]
    pub fn density(&self, gap_ns: f32, turn: Turn, due: Turn) -> f32 {
        self.gaps.density_at(gap_ns) * self.ratios[shift(turn, due)]
    }

    fn fit(&mut self, place: usize, pooled: &Masses) {
        let busy_ns = (BUSY_MS[place / WAITS] * MILLISECOND_NS) as f32;
        let waits = gaps::log_uniform(&[(0.4, 0.15 * busy_ns, busy_ns), (0.2, 0.02 * busy_ns, 0.15 * busy_ns)]);
        let prior = if place == 0 { *pooled } else { std::array::from_fn(|bin| 0.4 * pooled[bin] + waits[bin]) };
        let (total, seen) = (self.gaps.counts.total(), self.seen.iter().sum::<f32>());
        self.gaps.fit(&prior, (0.01 * total).max(10.0));
        self.ratios = std::array::from_fn(|shift| {
            let prior = RATIO_PRIOR_ANSWERS * if shift == IN_TURN { 1.5 } else { 1.0 };
            ((self.seen[shift] + prior) / (self.expected[shift] + RATIO_PRIOR_ANSWERS)).max(RATIO_MIN)
        });
        self.ratio_max = self.ratios.iter().copied().fold(0.0, f32::max);
        let [near, far] = BEYOND_SHARES.map(|share| Reach {
            earlier: turns_within(self.seen[..IN_TURN].iter(), share * seen),
            later: turns_within(self.seen[IN_TURN + 1..].iter().rev(), share * seen),
            gap_ns: (1.5 * self.gaps.quantile_ns(1.0 - share)) as i64,
        });
        let (earlier, later) = (2 * far.earlier, (2 * far.later).max(FAR_TURNS_MIN));
        self.reaches = [near, Reach { earlier, later, gap_ns: far.gap_ns.clamp(FAR_NS.0, FAR_NS.1) }];
        self.is_plain = self.seen[IN_TURN] > PLAIN_SHARE_MIN * seen;
        let kept = (MEMORY_ANSWERS / total).min(KEPT_MAX);
        self.gaps.fade(kept);
        self.seen.iter_mut().chain(&mut self.expected).for_each(|count| *count *= kept);
        self.awaited = 4.0 + 0.25 * kept * total;
    }
}

/// How many turns leave no more than this many answers beyond them. Counts come outermost first.
fn turns_within<'a>(counts: impl Iterator<Item = &'a f32>, beyond_max: f32) -> u32 {
    // Until it has seen some, it looks far.
    let mut beyond = 0.1;
    let is_spare = |&count: &&f32| {
        beyond += count;
        beyond < beyond_max
    };
    match counts.take_while(is_spare).count() {
        0 => ENDLESS_TURNS,
        spare => (SHIFT_MAX >> spare).max(1),
    }
}

/// When one input is likely to have been answered.
pub struct Outlook<'a> {
    pub level: &'a Level,
    forecast: Option<Forecast<'a>>,
    pooled: &'a Gaps,
}

impl Outlook<'_> {
    /// The density of an output's being the answer.
    #[inline(always)]
    pub fn density(&self, gap_ns: f32, turn: Turn, due: Turn) -> f32 {
        let own = self.level.density(gap_ns, turn, due);
        let Some(forecast) = &self.forecast else { return own };
        own + NEIGHBOURS_SHARE * (self.pooled.density_at(gap_ns) * forecast.ratio(gap_ns) - own)
    }

    /// Few gaps this long or longer have a higher density.
    #[inline(always)]
    pub fn density_max_from(&self, gap_ns: f32) -> f32 {
        let own = self.level.gaps.density_max_from(gap_ns) * self.level.ratio_max;
        let Some(forecast) = &self.forecast else { return own };
        (1.0 - NEIGHBOURS_SHARE) * own + self.pooled.density_max_from(gap_ns) * forecast.ratio_max(gap_ns)
    }
}

#[derive(Default)]
pub struct Pace {
    levels: Vec<Level>,
}

fn place_of(input: &Input) -> usize {
    usize::from(input.busy) * WAITS + usize::from(input.wait)
}

impl Pace {
    #[inline]
    pub fn of(&self, input: &Input) -> &Level {
        &self.levels[place_of(input)]
    }

    /// Unless `is_thorough`, it leaves out the neighbours of an input whose class tells enough.
    #[inline(always)]
    pub fn outlook<'a>(
        &'a self,
        (id, input): (InputId, &Input),
        answers: &mut Inputs,
        model: &'a Model,
        is_needed: bool,
        is_thorough: bool,
    ) -> Outlook<'a> {
        let level = self.of(input);
        let lag = model.lag.as_ref().filter(|_| is_needed && (is_thorough || !level.is_plain));
        Outlook { level, forecast: lag.and_then(|lag| answers.forecast(id, lag)), pooled: &model.shapes.reaction }
    }

    /// Refits the levels that have enough news.
    pub fn fit(&mut self, pooled: &Masses) {
        self.levels.resize_with(WAITS * BUSY_MS.len(), Level::default);
        for (place, level) in self.levels.iter_mut().enumerate().filter(|(_, level)| level.awaited <= 0.0) {
            level.fit(place, pooled);
        }
    }

    /// The process has changed speed, so its old gaps count for little.
    pub fn loosen(&mut self) {
        for level in &mut self.levels {
            level.gaps.loosen(5.0);
            level.awaited = 0.0;
        }
    }

    /// Compares an answer with the other outputs of its class that could have been.
    pub fn observe(&mut self, input: &Input, turn: Turn, due: Turn, outputs: &Ring<Output>, belief: f32) {
        let (level, answer) = (&mut self.levels[place_of(input)], outputs[turn]);
        level.gaps.observe((answer.at_ns - input.at_ns) as f32, belief);
        level.awaited -= belief;
        let (first, last) = (due.saturating_sub(SHIFT_MAX).max(input.next_turn).min(turn), turn.max(due + SHIFT_MAX));
        let until_ns = (input.at_ns + 2 * level.reaches[0].gap_ns).max(answer.at_ns);
        let near = outputs.from(first).take_while(|&(other, output)| output.at_ns <= until_ns && other <= last);
        let (mut densities, mut total) = ([0.0; SHIFTS], 0.0);
        for (other, output) in near.filter(|(_, output)| output.class == answer.class) {
            let (shift, density) = (shift(other, due), level.gaps.density_at((output.at_ns - input.at_ns) as f32));
            densities[shift] += density;
            total += density * level.ratios[shift];
        }
        if total > 0.0 {
            level.seen[shift(turn, due)] += belief;
            level.expected.iter_mut().zip(densities).for_each(|(count, density)| *count += belief / total * density);
        }
    }
}
