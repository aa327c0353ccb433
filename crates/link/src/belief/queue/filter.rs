//! Follows the head of a queue from output to output, as a hidden Markov model.
//!
//! The hidden state is the input being answered, and which way the head moves. An output is evidence by its kind, and a
//! response also by whose it is. One further state says that no order is kept; all weights are ratios against it, so a
//! head is believed only where it foretells the outputs better than they foretell each other.

use super::habits::Habits;
use super::line::{Label, Line, Message, Place};
use super::owners::Owners;

/// How far the head may move in a step, against its way and along it.
const BACK_MAX: Place = 3;
const ONWARD_MAX: Place = 7;
/// The probability of each of those steps, where the order is broken.
const ODD_STEPS: [f32; STEPS] = [0.03, 0.08, 0.22, 0.0, 0.1, 0.32, 0.14, 0.06, 0.03, 0.015, 0.005];
const STEPS: usize = (BACK_MAX + 1 + ONWARD_MAX) as usize;
const HEADS_MAX: usize = 40;
const WEIGHT_MIN: f32 = 2e-5;
/// The probability, at each output, that the order ends, and that it begins at each kind of place.
const LOSS_CHANCE: f32 = 2e-3;
const LIKELY_START_CHANCE: f32 = 0.01;
const RANDOM_START_CHANCE: f32 = 3e-4;
const RANDOM_STARTS: u64 = 6;
/// Until habits are trusted, no order is made this much less likely, so that there is a head to learn them from.
const UNTRUSTED_ORDERLESS_FACTOR: f32 = 0.5;
/// A poll is this many inputs old, at most, when its first answer is sent.
const POLL_AGE_MAX: Place = 3;
/// Tells where to find a head among those of one step.
const MARKS: usize = 1 << 12;
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Head {
    pub place: Place,
    /// 1 if inputs are served in order, and -1 if each poll is served backwards.
    pub way: Place,
}

#[derive(Clone, Copy)]
struct Weighed {
    head: Head,
    weight: f32,
}

/// What is believed after one output.
struct Step {
    output: Message,
    before: Label,
    /// Its part of `heads`.
    heads: std::ops::Range<usize>,
    orderless: f32,
    /// Inputs from here on had yet to arrive.
    arrived: Place,
}

/// An output, and the input that it most likely answers.
#[derive(Clone, Copy)]
pub struct Answer {
    pub output: Message,
    pub before: Label,
    pub head: Option<Head>,
    pub arrived: Place,
}

/// All that a step is judged by.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub line: &'a Line,
    pub habits: &'a Habits,
    pub owners: &'a Owners,
    /// Earlier inputs have all been taken.
    pub floor: Place,
    /// The habits have lately foretold the outputs.
    pub is_trusted: bool,
}

#[derive(Clone, Copy)]
struct Candidate {
    head: Head,
    /// The weight of moving to it, and of staying there. The latter is already multiplied by the evidence.
    moved: f32,
    stayed: f32,
    /// The part of `moved` that comes from no order.
    started: f32,
}

pub struct Filter {
    steps: Vec<Step>,
    heads: Vec<Weighed>,
    /// For each of `heads`: whether it more likely began there than came from another.
    starts: Vec<bool>,
    /// The first input that arrived after the order was last kept.
    next_wave: Place,
    dice: u64,
    pub work: u64,
    /// The logarithm of how much better order has explained the outputs than none.
    pub evidence: f32,
    candidates: Vec<Candidate>,
    marks: Vec<u16>,
}

impl Default for Filter {
    fn default() -> Self {
        let (steps, heads, starts, candidates) = Default::default();
        Filter {
            steps,
            heads,
            starts,
            next_wave: 0,
            dice: 0,
            work: 0,
            evidence: 0.0,
            candidates,
            marks: vec![0; MARKS],
        }
    }
}

/// The probability of each step from this head, given that it moves.
#[inline]
fn step_chances(head: Head, scene: Scene) -> [f32; STEPS] {
    let disorder = scene.habits.disorder;
    let (mut chances, mut passed) = (ODD_STEPS.map(|chance| chance * disorder), 1.0 - disorder);
    for step in 1..=ONWARD_MAX {
        let Some(input) = scene.line.get(head.place + step * head.way).filter(|_| passed > 1e-4) else { break };
        let silent = scene.habits.silent[input.message.label.index()];
        chances[(BACK_MAX + step) as usize] += passed * (1.0 - silent);
        passed *= silent;
    }
    chances
}

/// The likelihood of an output as the first answer to the input at this head.
#[inline]
fn fit(head: Head, output: &Message, scene: Scene) -> f32 {
    let Some(input) = scene.line.get(head.place).map(|input| &input.message) else { return 0.0 };
    if input.at_ns > output.at_ns || head.place < scene.floor - BACK_MAX {
        return 0.0;
    }
    scene.habits.answer[input.label.index()][output.label.index()] * scene.owners.agreement(input, output)
}

impl Filter {
    fn candidate(&mut self, head: Head) -> &mut Candidate {
        let mark = &mut self.marks[(2 * head.place + Place::from(head.way < 0)) as usize % MARKS];
        if self.candidates.get(usize::from(*mark)).is_none_or(|candidate| candidate.head != head) {
            *mark = self.candidates.len() as u16;
            self.candidates.push(Candidate { head, moved: 0.0, stayed: 0.0, started: 0.0 });
        }
        &mut self.candidates[usize::from(*mark)]
    }

    /// Returns the likeliest head so far, and the belief in it. `counted` is where it would be if each input got one answer.
    pub fn see(&mut self, output: Message, counted: Place, scene: Scene) -> Option<(Head, f32)> {
        let (before, previous, orderless, mut arrived) = match self.steps.last() {
            Some(step) => (step.output.label, step.heads.clone(), step.orderless, step.arrived.max(scene.line.first)),
            None => (output.label, 0..0, 1.0, scene.line.first),
        };
        while scene.line.get(arrived).is_some_and(|input| input.message.at_ns <= output.at_ns) {
            arrived += 1;
        }
        self.candidates.clear();
        self.move_heads(previous, before, output.label, scene);
        let orderless = orderless + LOSS_CHANCE * (1.0 - orderless);
        self.start_heads(orderless, &output, arrived, counted, scene);
        let unaided = scene.habits.next[before.index()][output.label.index()];
        let first = self.heads.len();
        let orderless = orderless * unaided * if scene.is_trusted { 1.0 } else { UNTRUSTED_ORDERLESS_FACTOR };
        let total = self.keep_likely(orderless, &output, scene);
        let orderless = orderless / total;
        self.evidence += (total / unaided).ln();
        self.steps.push(Step { output, before, heads: first..self.heads.len(), orderless, arrived });
        if orderless < 0.01 {
            self.next_wave = arrived;
        }
        self.likeliest(self.steps.len() - 1).map(|place| (self.heads[place].head, self.heads[place].weight))
    }

    fn move_heads(&mut self, previous: std::ops::Range<usize>, before: Label, output: Label, scene: Scene) {
        let stays = scene.habits.sibling[before.index()][output.index()];
        self.work += 3 * previous.len() as u64;
        for place in previous {
            let Weighed { head, weight } = self.heads[place];
            self.candidate(head).stayed += weight * stays;
            let weight = weight * scene.habits.moves_on[before.index()];
            for (step, chance) in (-BACK_MAX..).zip(step_chances(head, scene)) {
                if weight * chance > 0.1 * WEIGHT_MIN {
                    self.candidate(Head { place: head.place + step * head.way, ..head }).moved += weight * chance;
                }
            }
        }
    }

    /// Order may begin with a new poll, at the input that a response is known to follow, or anywhere.
    fn start_heads(&mut self, orderless: f32, output: &Message, arrived: Place, counted: Place, scene: Scene) {
        let start = |filter: &mut Self, place, way, chance: f32| {
            if orderless * chance > 0.1 * WEIGHT_MIN {
                let candidate = filter.candidate(Head { place, way });
                candidate.moved += orderless * chance;
                candidate.started += orderless * chance;
            }
        };
        for place in arrived - 1 - POLL_AGE_MAX..arrived {
            start(self, place, -1, LIKELY_START_CHANCE);
        }
        start(self, counted, 1, LIKELY_START_CHANCE);
        start(self, arrived - 1, 1, 0.1 * LIKELY_START_CHANCE);
        start(self, self.next_wave, 1, 0.1 * LIKELY_START_CHANCE);
        if let Some(place) = scene.owners.latest_input(output) {
            [1, -1].into_iter().for_each(|way| start(self, place, way, RANDOM_START_CHANCE));
        }
        let floor = scene.floor.max(scene.line.first);
        for count in 0..if arrived > floor { RANDOM_STARTS } else { 0 } {
            // Multiples of the golden ratio spread more evenly than chance would.
            self.dice = self.dice.wrapping_add(GOLDEN);
            let place = floor + (((self.dice >> 32) * (arrived - floor) as u64) >> 32) as Place;
            start(self, place, if count % 2 == 0 { 1 } else { -1 }, RANDOM_START_CHANCE);
        }
    }

    /// Returns the likelihood of the output.
    fn keep_likely(&mut self, orderless: f32, output: &Message, scene: Scene) -> f32 {
        self.work += self.candidates.len() as u64;
        for candidate in &mut self.candidates {
            let fit = fit(candidate.head, output, scene);
            (candidate.moved, candidate.started) = (candidate.moved * fit + candidate.stayed, candidate.started * fit);
        }
        let scale = 1.0 / (orderless + self.candidates.iter().map(|candidate| candidate.moved).sum::<f32>());
        self.candidates.retain(|candidate| candidate.moved * scale > WEIGHT_MIN);
        if self.candidates.len() > HEADS_MAX {
            self.work += self.candidates.len() as u64;
            self.candidates.select_nth_unstable_by(HEADS_MAX, |a, b| b.moved.total_cmp(&a.moved));
            self.candidates.truncate(HEADS_MAX);
        }
        self.heads.extend(self.candidates.iter().map(|it| Weighed { head: it.head, weight: it.moved * scale }));
        self.starts.extend(self.candidates.iter().map(|it| it.started > 0.5 * it.moved));
        1.0 / scale
    }

    fn likeliest(&self, step: usize) -> Option<usize> {
        self.steps[step].heads.clone().max_by(|&a, &b| self.heads[a].weight.total_cmp(&self.heads[b].weight))
    }

    /// Where the path came from to a head of the next step, or to no order.
    fn origin(&self, step: usize, next: Option<usize>, scene: Scene) -> Option<usize> {
        let (Step { heads, orderless, .. }, Step { output, before, .. }) = (&self.steps[step], &self.steps[step + 1]);
        let Some(next) = next else {
            return self.likeliest(step).filter(|_| LOSS_CHANCE * (1.0 - orderless) > *orderless);
        };
        let (to, habits) = (self.heads[next].head, scene.habits);
        let moves = habits.moves_on[before.index()] * fit(to, output, scene);
        let weigh = |place: usize| {
            let Weighed { head, weight } = self.heads[place];
            let chance = match (to.place - head.place) * head.way {
                _ if head.way != to.way => return None,
                0 => habits.sibling[before.index()][output.label.index()],
                step @ ..=ONWARD_MAX if step >= -BACK_MAX => {
                    moves * step_chances(head, scene)[(BACK_MAX + step) as usize]
                }
                _ => return None,
            };
            Some((weight * chance, place))
        };
        if self.starts[next] {
            return self.origin(step, None, scene);
        }
        // The likeliest origin would never be out of order, and so would never teach that some are.
        let draw = |(weight, place): (f32, usize)| {
            (if scene.is_trusted { weight / self.exponential(place) } else { weight }, place)
        };
        heads.clone().filter_map(weigh).map(draw).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, place)| place)
    }

    /// A random draw. Dividing weights by such draws makes each the largest in proportion to it.
    fn exponential(&self, place: usize) -> f32 {
        let bits = (self.dice ^ place as u64).wrapping_mul(GOLDEN).rotate_left(29).wrapping_mul(GOLDEN) >> 41;
        -((bits as f32 + 0.5) / (1 << 23) as f32).ln()
    }

    /// Works back from the last output, and gives the answers of all but the last `left` outputs.
    pub fn settle(&mut self, left: usize, scene: Scene) -> Vec<Answer> {
        let Some(last) = self.steps.len().checked_sub(1).filter(|&last| last >= left) else { return Vec::new() };
        let mut place = self.likeliest(last).filter(|_| self.steps[last].orderless < 0.5);
        let mut answers = Vec::with_capacity(self.steps.len());
        // The first step was settled before, and stays only for the next to start from.
        for step in (1..=last).rev() {
            let Step { output, before, arrived, .. } = self.steps[step];
            if step <= last - left {
                answers.push(Answer { output, before, head: place.map(|place| self.heads[place].head), arrived });
            }
            place = self.origin(step - 1, place, scene);
        }
        self.work += self.heads.len() as u64;
        self.steps.drain(..last - left);
        let dropped = self.steps[0].heads.start;
        self.heads.drain(..dropped);
        self.starts.drain(..dropped);
        self.steps.iter_mut().for_each(|step| step.heads = step.heads.start - dropped..step.heads.end - dropped);
        answers.reverse();
        answers
    }
}
