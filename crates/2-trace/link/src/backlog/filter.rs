//! Follows the head of a queue from output to output, as a hidden Markov model.
//!
//! The hidden state is the input being answered, and the order in which the head moves. An output is evidence by its kind, and a
//! response also by whose it is. One further state says that no order is kept; all weights are ratios against it, so a
//! head is believed only where it foretells the outputs better than they foretell each other.

use super::line::{Head, Order, Place};
use super::scene::{STRIDE_MAX, Scene, fit, moves};
use super::traffic::{Label, Message};

/// A run in order of turns is of the same poll after a break of up to this many outputs.
const BREAK_OUTPUTS_MAX: usize = 24;
const HEADS_MAX: usize = 40;
const WEIGHT_MIN: f32 = 2e-5;
/// The probability, at each output, that the order ends, and that it begins at each kind of place.
const LOSS_CHANCE: f32 = 2e-3;
const LIKELY_START_CHANCE: f32 = 0.01;
const TURN_START_CHANCE: f32 = 1e-3;
const OWNER_START_CHANCE: f32 = 3e-4;
/// Until habits are trusted, no order is made this much less likely, so that there is a head to learn them from.
const UNTRUSTED_ORDERLESS_FACTOR: f32 = 0.5;
/// A poll is this many inputs old, at most, when its first answer is sent.
const POLL_AGE_MAX: Place = 3;
/// An order resumes within this many places of where it is expected to.
const RESUMED_SPREAD: Place = 2;
/// Tells where to find a head among those of one step.
const MARKS: usize = 1 << 12;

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
    polled_ns: i64,
}

/// An output, and the input that it most likely answers.
#[derive(Clone, Copy)]
pub struct Answer {
    pub output: Message,
    pub before: Label,
    pub head: Option<Head>,
    pub arrived: Place,
    /// If it is one of a run in order of turns, when that began.
    pub polled_ns: i64,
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
    /// The input after the last that was answered in order of arrival.
    resumed: Place,
    /// When the present run in order of turns began, and how many outputs ago it was last believed in.
    polled: Option<(i64, usize)>,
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
            resumed: 0,
            polled: None,
            work: 0,
            evidence: 0.0,
            candidates,
            marks: vec![0; MARKS],
        }
    }
}

impl Filter {
    fn candidate(&mut self, head: Head) -> &mut Candidate {
        let mark = &mut self.marks[(4 * head.place + head.order as Place) as usize % MARKS];
        if self.candidates.get(usize::from(*mark)).is_none_or(|candidate| candidate.head != head) {
            *mark = self.candidates.len() as u16;
            self.candidates.push(Candidate { head, moved: 0.0, stayed: 0.0, started: 0.0 });
        }
        &mut self.candidates[usize::from(*mark)]
    }

    /// Returns the likeliest head so far, and the belief in it. `counted` is where it would be if each input got one answer.
    pub fn see(&mut self, output: Message, counted: Place, scene: Scene) -> Option<(Head, f32)> {
        let (before, previous, orderless, mut arrived) = match self.steps.last() {
            Some(step) => {
                (step.output.label, step.heads.clone(), step.orderless, step.arrived.max(scene.line.entries.first))
            }
            None => (output.label, 0..0, 1.0, scene.line.entries.first),
        };
        while scene.line.entries.get(arrived).is_some_and(|entry| entry.input.message.at_ns <= output.at_ns) {
            arrived += 1;
        }
        let polled_ns = self.polled.map_or(output.at_ns, |(at_ns, _)| at_ns);
        self.candidates.clear();
        self.move_heads(previous, before, &output, polled_ns, scene);
        let orderless = orderless + LOSS_CHANCE * (1.0 - orderless);
        self.start_heads(orderless, &output, arrived, counted, scene);
        let unaided = scene.habits.next[before.index()][output.label.index()];
        let first = self.heads.len();
        let orderless = orderless * unaided * if scene.is_trusted { 1.0 } else { UNTRUSTED_ORDERLESS_FACTOR };
        let total = self.keep_likely(orderless, &output, scene);
        let orderless = orderless / total;
        self.evidence += (total / unaided).ln();
        self.steps.push(Step { output, before, heads: first..self.heads.len(), orderless, arrived, polled_ns });
        let likeliest = self.likeliest(self.steps.len() - 1).map(|place| self.heads[place]);
        if let Some(Weighed { head, .. }) = likeliest.filter(|_| orderless < 0.01) {
            self.resumed = if head.order == Order::Arrival { head.place + 1 } else { self.resumed };
        }
        self.polled = match likeliest.filter(|it| it.weight > 0.3).map(|it| it.head.order) {
            Some(Order::Turns) => Some((polled_ns, 0)),
            Some(_) if orderless < 0.01 => None,
            _ => self.polled.map(|(at_ns, age)| (at_ns, age + 1)).filter(|&(_, age)| age < BREAK_OUTPUTS_MAX),
        };
        likeliest.map(|it| (it.head, it.weight))
    }

    fn move_heads(
        &mut self,
        previous: std::ops::Range<usize>,
        before: Label,
        output: &Message,
        polled_ns: i64,
        scene: Scene,
    ) {
        let (stays, moves_on) = scene.habits.stays_or_moves(before, output.label);
        for place in previous {
            let Weighed { head, weight } = self.heads[place];
            self.candidate(head).stayed += weight * stays;
            let places = moves(head, polled_ns, scene, |head, chance| {
                if weight * moves_on * chance > 0.1 * WEIGHT_MIN {
                    self.candidate(head).moved += weight * moves_on * chance;
                }
            });
            self.work += 3 + places / 6;
        }
    }

    /// Order may begin with a new poll, where it left off, or at the input that a response is guessed to follow.
    fn start_heads(&mut self, orderless: f32, output: &Message, arrived: Place, counted: Place, scene: Scene) {
        let start = |filter: &mut Self, place, order, chance: f32| {
            if orderless * chance > 0.1 * WEIGHT_MIN {
                let candidate = filter.candidate(Head { place, order });
                candidate.moved += orderless * chance;
                candidate.started += orderless * chance;
            }
        };
        for place in arrived - 1 - POLL_AGE_MAX..arrived {
            start(self, place, Order::Backwards, LIKELY_START_CHANCE);
        }
        start(self, counted, Order::Arrival, LIKELY_START_CHANCE);
        start(self, arrived - 1, Order::Arrival, 0.1 * LIKELY_START_CHANCE);
        for (place, order) in [(self.resumed, Order::Arrival), (scene.first_turn, Order::Turns)] {
            let heads = (-RESUMED_SPREAD..STRIDE_MAX).map(|steps| Head { place, order }.moved(steps));
            let heads =
                heads.filter(|&head| !scene.line.is_gap(head, output.at_ns)).take(2 * RESUMED_SPREAD as usize + 1);
            heads.for_each(|head| start(self, head.place, order, 0.5 * LIKELY_START_CHANCE));
        }
        if let Some(place) = scene.owners.latest_input(output) {
            [Order::Arrival, Order::Backwards]
                .into_iter()
                .for_each(|order| start(self, place, order, OWNER_START_CHANCE));
            if let Some(turn) = scene.line.entries.get(place).and_then(|entry| entry.turn) {
                start(self, turn, Order::Turns, TURN_START_CHANCE);
            }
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
        let (Step { heads, orderless, .. }, Step { output, before, polled_ns, .. }) =
            (&self.steps[step], &self.steps[step + 1]);
        let Some(next) = next else {
            return self.likeliest(step).filter(|_| LOSS_CHANCE * (1.0 - orderless) > *orderless);
        };
        let (to, habits) = (self.heads[next].head, scene.habits);
        let (stays, moves_on) = habits.stays_or_moves(*before, output.label);
        let moves_on = moves_on * fit(to, output, scene);
        let weigh = |place: usize| {
            let Weighed { head, weight } = self.heads[place];
            let mut chance = if head == to { stays } else { 0.0 };
            if head.order == to.order && to.steps_from(head).abs() <= STRIDE_MAX {
                moves(head, *polled_ns, scene, |head, step| chance += if head == to { moves_on * step } else { 0.0 });
            }
            (chance > 0.0).then_some((weight * chance, place))
        };
        if self.starts[next] {
            return self.origin(step, None, scene);
        }
        heads.clone().filter_map(weigh).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, place)| place)
    }

    /// Works back from the last output, and gives the answers of all but the last `left` outputs.
    pub fn settle(&mut self, left: usize, scene: Scene) -> Vec<Answer> {
        let Some(last) = self.steps.len().checked_sub(1).filter(|&last| last >= left) else { return Vec::new() };
        let mut place = self.likeliest(last).filter(|_| self.steps[last].orderless < 0.5);
        let mut answers = Vec::with_capacity(self.steps.len());
        // The first step was settled before, and stays only for the next to start from.
        for step in (1..=last).rev() {
            let Step { output, before, arrived, polled_ns, .. } = self.steps[step];
            if step <= last - left {
                answers.push(Answer {
                    output,
                    before,
                    head: place.map(|place| self.heads[place].head),
                    arrived,
                    polled_ns,
                });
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
