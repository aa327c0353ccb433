//! What a process tends to send for each kind of input, learned while following its queue.

use super::PlannedStep;
use super::traffic::Label;

const LABELS: usize = Label::COUNT;
/// In outputs.
const MEMORY: f32 = 3000.0;
const STEP_MEMORY: f32 = 1000.0;
/// How many observations each prior counts as.
const PRIOR_WEIGHT: f32 = 12.0;
/// The share of inputs that are answered by a response, before any is seen: of arrivals, and of returns.
const LEAF_PRIOR: f32 = 0.03;
const LAST_CALL_PRIOR: f32 = 0.5;
const SILENT_ARRIVAL_PRIOR: f32 = 0.02;
const SILENT_RETURN_PRIOR: f32 = 0.2;
/// The shares of outputs that take no new input: as part of a fan-out, and as when a timer sends them.
const SIBLING_PRIOR: f32 = 0.05;
const TIMER_PRIOR: f32 = 0.025;
const DISORDER_PRIOR: f32 = 0.1;
const DISORDER_RANGE: (f32, f32) = (0.01, 0.9);
/// A swap of two inputs takes three odd steps, of which one goes back.
const ODD_STEPS_PER_BACKSTEP: f32 = 3.0;
/// Plans count as this many requests.
const ADOPTED_REQUESTS: f32 = 200.0;
/// Nothing is ruled out.
const SHARE_MIN: f32 = 0.003;

type Table = [[f32; LABELS]; LABELS];

struct Counts {
    /// By input and output.
    answers: Table,
    /// By the output before, and the output: all of them, those that were followed, and those that took no new input.
    pairs: Table,
    followed: [f32; LABELS],
    siblings: Table,
    taken: [f32; LABELS],
    silent: [f32; LABELS],
    steps: f32,
    backsteps: f32,
}

pub struct Habits {
    counts: Counts,
    /// The probability of each output, given the input that it is the first answer to.
    pub answer: Table,
    /// Given the output before: the probability of each output, and of each that also takes no new input.
    pub next: Table,
    pub sibling: Table,
    /// Given the output before, the probability that a new input is taken.
    pub moves_on: [f32; LABELS],
    /// The probability that an input gets no answer, as do all returns of a fan-out but the last.
    pub silent: [f32; LABELS],
    /// The share of steps that are out of order.
    pub disorder: f32,
}

impl Default for Habits {
    fn default() -> Self {
        let (row, table) = ([0.0; LABELS], [[0.0; LABELS]; LABELS]);
        let (answers, pairs, siblings, followed, taken, silent) = (table, table, table, row, row, row);
        let counts = Counts { answers, pairs, followed, siblings, taken, silent, steps: 0.0, backsteps: 0.0 };
        Habits {
            counts,
            answer: table,
            next: table,
            sibling: table,
            moves_on: row,
            silent: row,
            disorder: DISORDER_PRIOR,
        }
    }
}

fn share(count: f32, total: f32, prior: f32) -> f32 {
    let weight = PRIOR_WEIGHT.max(SHARE_MIN * total);
    (count + weight * prior) / (total + weight)
}

impl Habits {
    /// Starts from what the plans say.
    pub fn adopt(&mut self, steps: &[PlannedStep]) {
        let counts = &mut self.counts;
        for step in steps {
            let (after, output, count) = (step.after.index(), step.output.index(), ADOPTED_REQUESTS * step.per_request);
            if step.is_sibling {
                counts.siblings[after][output] += count;
                // Of two parallel calls, one returns to no answer.
                [after, output].into_iter().for_each(|call| counts.silent[call] += 0.5 * count);
            } else {
                counts.answers[after][output] += count;
            }
            counts.followed[after] += count;
            counts.taken[after] += count;
        }
    }

    pub fn see_output(&mut self, before: Label, output: Label) {
        self.counts.pairs[before.index()][output.index()] += 1.0;
    }

    /// `input` is `None` if the head stayed where it was.
    pub fn see_step(&mut self, before: Label, input: Option<Label>, output: Label, goes_back: bool) {
        let counts = &mut self.counts;
        counts.followed[before.index()] += 1.0;
        match input {
            Some(input) => counts.answers[input.index()][output.index()] += 1.0,
            None => counts.siblings[before.index()][output.index()] += 1.0,
        }
        counts.steps += f32::from(input.is_some());
        counts.backsteps += f32::from(goes_back);
    }

    /// The likelihood of an output that takes no new input, and the probability that one is taken.
    #[inline]
    pub fn stays_or_moves(&self, before: Label, output: Label) -> (f32, f32) {
        (self.sibling[before.index()][output.index()], self.moves_on[before.index()])
    }

    pub fn see_taken(&mut self, input: Label, is_answered: bool) {
        self.counts.taken[input.index()] += 1.0;
        self.counts.silent[input.index()] += f32::from(!is_answered);
    }

    pub fn fit(&mut self, is_trusted: bool) {
        let counts = &mut self.counts;
        let seen: [f32; LABELS] =
            std::array::from_fn(|output| counts.pairs.iter().map(|row| row[output]).sum::<f32>() + 0.01);
        let (calls, responses): (f32, f32) = (seen[..LABELS / 2].iter().sum(), seen[LABELS / 2..].iter().sum());
        for row in 0..LABELS {
            let is_request = Label(row as u8).is_request();
            let responds = if is_request { LEAF_PRIOR } else { LAST_CALL_PRIOR };
            let (answers, pairs): (f32, f32) = (counts.answers[row].iter().sum(), counts.pairs[row].iter().sum());
            for (output, &seen) in seen.iter().enumerate() {
                let is_response = Label(output as u8).is_request();
                let prior = if is_response { responds * seen / responses } else { (1.0 - responds) * seen / calls };
                self.answer[row][output] = share(counts.answers[row][output], answers, prior);
                let common = seen / (calls + responses);
                let next = share(counts.pairs[row][output], pairs, common);
                // A call that follows another more often than by chance is likely of the same fan-out.
                let surplus =
                    if is_request || is_response { 0.0 } else { (next - common).max(0.0) + SIBLING_PRIOR * next };
                self.next[row][output] = next;
                self.sibling[row][output] =
                    share(counts.siblings[row][output], counts.followed[row], surplus + TIMER_PRIOR * next);
            }
            self.moves_on[row] = (1.0 - self.sibling[row].iter().sum::<f32>()).max(SHARE_MIN);
            let prior = if is_request { SILENT_ARRIVAL_PRIOR } else { SILENT_RETURN_PRIOR };
            self.silent[row] = share(counts.silent[row], counts.taken[row], prior);
        }
        let disorder = share(ODD_STEPS_PER_BACKSTEP * counts.backsteps, counts.steps, DISORDER_PRIOR);
        let disorder = if is_trusted { disorder } else { self.disorder };
        self.disorder = disorder.clamp(DISORDER_RANGE.0, DISORDER_RANGE.1);
        counts.fade((MEMORY / (calls + responses)).min(1.0));
    }
}

impl Counts {
    fn fade(&mut self, kept: f32) {
        let tables = [&mut self.answers, &mut self.pairs, &mut self.siblings].map(|table| table.as_flattened_mut());
        let rows = [&mut self.followed, &mut self.taken, &mut self.silent].map(|row| row.as_mut_slice());
        let counts = tables.into_iter().chain(rows).flatten();
        let kept_steps = (STEP_MEMORY / self.steps).min(1.0);
        (self.steps, self.backsteps) = (self.steps * kept_steps, self.backsteps * kept_steps);
        // Tiny floats are slow.
        counts.for_each(|count| *count = if *count > 1e-3 { *count * kept } else { 0.0 });
    }
}
