//! Deals outputs out, in order, among the inputs that may have caused them.

/// Of the likeliest way to have come as far.
const NEGLIGIBLE: f64 = 1e-9;
/// For each input and output. Only a loop with no habits needs more, and nothing could be said of it.
const STEPS_EACH_MAX: usize = 64;

pub(super) trait Odds {
    /// Hands over how many outputs an input may take from this one on, each with its likelihood.
    fn offer(&self, input: usize, first: usize, offer: impl FnMut(usize, f64));

    /// That the outputs from this one on have another cause.
    fn of_rest(&self, first: usize) -> f64;
}

/// An input that takes `count` outputs.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub input: usize,
    pub first: usize,
    pub count: usize,
    pub probability: f64,
    weight: f64,
}

/// Its vectors are kept to be used again.
#[derive(Default)]
pub(super) struct Alignment {
    pub steps: Vec<Step>,
    /// For each output, its likeliest input and that one's probability.
    pub causes: Vec<(usize, f64)>,
    rows: [Vec<f64>; 2],
}

impl Alignment {
    /// The forward-backward algorithm. False if it gives up.
    pub fn solve(&mut self, inputs: usize, outputs: usize, odds: &impl Odds) -> bool {
        let Alignment { steps, causes, rows: [row, next] } = self;
        steps.clear();
        causes.clear();
        causes.resize(outputs, (0, 0.0));
        for row in [&mut *row, &mut *next] {
            row.clear();
            row.resize(outputs + 1, 0.0);
        }
        row[0] = 1.0;
        for input in 0..inputs {
            let begun = steps.len();
            for (first, &reached) in row.iter().enumerate().filter(|(_, reached)| **reached > NEGLIGIBLE) {
                odds.offer(input, first, |count, weight| {
                    next[first + count] += reached * weight;
                    steps.push(Step { input, first, count, probability: reached, weight });
                });
            }
            let scale = next.iter().copied().fold(0.0, f64::max);
            if scale == 0.0 || steps.len() > STEPS_EACH_MAX * (inputs + outputs) {
                return false;
            }
            steps[begun..].iter_mut().for_each(|step| step.weight /= scale);
            row.iter_mut().zip(&mut *next).for_each(|(reached, next)| *reached = std::mem::take(next) / scale);
        }
        let mut total = 0.0;
        for (first, reached) in row.iter_mut().enumerate().filter(|(_, reached)| **reached > 0.0) {
            let rest = odds.of_rest(first);
            total += std::mem::replace(reached, rest) * rest;
        }
        if total == 0.0 {
            return false;
        }
        for steps in steps.chunk_by_mut(|one, other| one.input == other.input).rev() {
            let touched = steps[0].first..steps.iter().map(|step| step.first + step.count).max().unwrap_or(0);
            for step in &mut *steps {
                step.weight *= row[step.first + step.count];
                step.probability *= step.weight / total;
                next[step.first..][..step.count].iter_mut().for_each(|share| *share += step.probability);
            }
            for output in touched {
                let share = std::mem::take(&mut next[output]);
                causes[output] = if share > causes[output].1 { (steps[0].input, share) } else { causes[output] };
            }
            row.fill(0.0);
            steps.iter().for_each(|step| row[step.first] += step.weight);
        }
        true
    }
}
