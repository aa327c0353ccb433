//! A method's plan unrolled into layers, if it makes its calls one at a time and promptly.

use std::ops::Range;

use super::gap::Delay;
use super::strand::Way;
use super::web::Web;
use crate::belief::board::Board;
use crate::model::plans::{StateId, Step, Trigger};
use crate::model::state::Choice;
use crate::model::trouble::{ATTEMPTS, Reaction};
use crate::model::{Class, Method, Model};

const STAGES_MAX: usize = 24;
/// Where a reaction could lead to more calls of one class than this, the sums cost too much and show too little.
const CANDIDATES_MAX: f32 = 200.0;
/// Stages and moves less likely than this are left to the searches for unusual steps.
const REACHED_MIN: f32 = 0.002;
const PROBABILITY_MIN: f32 = 0.005;
/// A plan is no chain if more of its requests than this take a step that a chain cannot.
const OFF_CHAIN_MAX: f32 = 0.1;
/// Any request may fail by itself.
const OWN_FAILURE_MIN: f32 = 1e-3;

/// One way to leave a layer.
#[derive(Clone, Copy)]
pub struct Exit {
    pub probability: f32,
    pub trigger: Trigger,
    pub reaction: Option<Reaction>,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub from: usize,
    pub to: usize,
    pub band: usize,
    pub answers: usize,
    pub exit: Exit,
}

/// The calls of one strand, as one attempt at one stage of the plan.
pub struct Layer {
    pub strand: usize,
    pub state: StateId,
    pub attempt: u8,
    /// The probability of being the request's first call.
    pub opens: f32,
    /// For the reactions to its returns.
    pub answers: usize,
    /// Of following the plan.
    onward: Exit,
    /// By whether the request failed.
    pub responses: [Exit; 2],
    /// By the way that follows them.
    pub links: [Vec<Link>; 2],
}

/// Links lead only to later layers.
pub struct Chain {
    pub method: Method,
    pub start: StateId,
    pub layers: Vec<Layer>,
}

/// A state of the plan, reached by a certain number of steps.
struct Stage {
    state: StateId,
    class: Class,
    depth: usize,
    reached: f32,
    /// With their probabilities.
    next: Vec<(usize, f32)>,
}

impl Exit {
    pub fn planned(probability: f32) -> Self {
        Exit { probability, trigger: Trigger::Join, reaction: None }
    }
}

impl Link {
    pub fn far_end(&self, way: Way) -> usize {
        if way == Way::Forward { self.to } else { self.from }
    }
}

fn is_chained(choice: &Choice, state: StateId, model: &Model) -> bool {
    let row = &model.plans.state(model.plans.state(state).general).rows[usize::from(choice.row)];
    let is_hinted = row.hints.as_ref().is_some_and(|hints| hints.is_exact);
    choice.step.trigger == Trigger::Join && !choice.step.is_aside && !choice.is_slow && !is_hinted
}

fn unroll(start: StateId, model: &Model) -> Option<Vec<Stage>> {
    let mut stages = vec![Stage { state: start, class: Class::START, depth: 0, reached: 1.0, next: Vec::new() }];
    let (mut place, mut off_chain) = (0, 0.0);
    while let Some(&Stage { state, depth, reached, .. }) = stages.get(place) {
        for choice in model.plans.state(state).choices.iter().filter(|choice| !choice.is_unusual()) {
            let (class, taken) = (choice.step.class, reached * choice.probability);
            if class.is_response() && depth == 0 {
                continue;
            }
            if !is_chained(choice, state, model) || !class.is_response() && stages.len() == STAGES_MAX {
                off_chain += taken;
            } else if !class.is_response() && taken > REACHED_MIN {
                let is_same =
                    |stage: &Stage| (stage.state, stage.class, stage.depth) == (choice.next, class, depth + 1);
                let next = stages.iter().position(is_same).unwrap_or(stages.len());
                if next == stages.len() {
                    stages.push(Stage { state: choice.next, class, depth: depth + 1, reached: 0.0, next: Vec::new() });
                }
                stages[next].reached += taken;
                stages[place].next.push((next, choice.weight));
            }
        }
        place += 1;
    }
    (off_chain < OFF_CHAIN_MAX && stages.len() > 1).then_some(stages)
}

/// The probability that a state's next message is the response, if the request ends as it did.
pub fn responds(state: StateId, failed: bool, model: &Model) -> f32 {
    let class = if failed { Class::FAILURE } else { Class::SUCCESS };
    let choice = model.plans.state(state).choice(Step { trigger: Trigger::Join, class, is_aside: false });
    choice.map_or(0.0, |choice| choice.weight).max(if failed { OWN_FAILURE_MIN } else { 0.0 })
}

impl Chain {
    pub fn new(method: Method, web: &mut Web, board: &Board) -> Option<Self> {
        let mut chain = Chain { method, start: web.model.plans.start(method), layers: Vec::new() };
        let (stages, reach_ns) = (unroll(chain.start, web.model)?, web.model.spells.usual_reach_ns());
        let rate_per_ns = |stage: &Stage| board.lanes[usize::from(stage.class.0)].rate_per_ns;
        if stages[1..].iter().any(|stage| rate_per_ns(stage) * reach_ns > CANDIDATES_MAX) {
            return None;
        }
        // By stage and attempt. The first stage is the arrival, and has none.
        let mut layers: Vec<Vec<Range<usize>>> = vec![Vec::new()];
        for stage in &stages[1..] {
            let attempts = 0..=chain.likely_retries(stage.class, web, board);
            layers.push(attempts.map(|attempt| chain.add_attempt(stage, attempt, web, board)).collect());
        }
        for &(next, probability) in &stages[0].next {
            layers[next][0].clone().for_each(|layer| chain.layers[layer].opens = probability);
        }
        for (stage, attempts) in stages.iter().zip(&layers) {
            for from in attempts.iter().cloned().flatten() {
                let Layer { strand, attempt, onward, .. } = chain.layers[from];
                for &(next, probability) in &stage.next {
                    let exit = Exit { probability: onward.probability * probability, ..onward };
                    chain.link(from, &layers[next][0], Delay::Reaction, exit, web, board);
                }
                if let Some(retries) = attempts.get(usize::from(attempt) + 1).filter(|_| web.strands[strand].failed) {
                    let exit = chain.react(stage.class, attempt, Reaction::Retry, web.model);
                    chain.link(from, retries, Delay::Backoff(attempt), exit, web, board);
                }
            }
        }
        Some(chain)
    }

    fn react(&self, class: Class, attempt: u8, reaction: Reaction, model: &Model) -> Exit {
        let trigger = if reaction == Reaction::CarryOn { Trigger::Join } else { Trigger::Return(class) };
        Exit {
            probability: model.trouble(class, attempt).probability(self.method, reaction),
            trigger,
            reaction: Some(reaction),
        }
    }

    fn likely_retries(&self, class: Class, web: &mut Web, board: &Board) -> u8 {
        let strands = [false, true].map(|failed| web.strand(class, failed, board));
        let [successes, failures] = strands.map(|strand| web.strands[strand].len() as f32);
        let mut reached = 1.0;
        let is_retried = |&attempt: &u8| {
            reached *= failures / (successes + failures + 1.0)
                * self.react(class, attempt, Reaction::Retry, web.model).probability;
            reached > REACHED_MIN
        };
        (0..ATTEMPTS as u8 - 1).take_while(is_retried).count() as u8
    }

    /// Adds a layer for each outcome that some call has.
    fn add_attempt(&mut self, stage: &Stage, attempt: u8, web: &mut Web, board: &Board) -> Range<usize> {
        let (first, model, state) = (self.layers.len(), web.model, stage.state);
        for failed in [false, true] {
            let react = |reaction| self.react(stage.class, attempt, reaction, model);
            let onward = if failed { react(Reaction::CarryOn) } else { Exit::planned(1.0) };
            let response = |fails| Exit { probability: onward.probability * responds(state, fails, model), ..onward };
            // With one call open, the two ways to abort are the same.
            let aborts = react(Reaction::Abort).probability + react(Reaction::AbortAfterJoin).probability;
            let failure = if failed { Exit { probability: aborts, ..react(Reaction::Abort) } } else { response(true) };
            let (strand, responses, links) =
                (web.strand(stage.class, failed, board), [response(false), failure], [vec![], vec![]]);
            if web.strands[strand].len() > 0 {
                let answers = web.answers_to(strand, Delay::Reaction, board);
                self.layers.push(Layer { strand, state, attempt, opens: 0.0, answers, onward, responses, links });
            }
        }
        first..self.layers.len()
    }

    fn link(&mut self, from: usize, next: &Range<usize>, delay: Delay, exit: Exit, web: &mut Web, board: &Board) {
        let strand = self.layers[from].strand;
        for to in next.clone().filter(|_| exit.probability > PROBABILITY_MIN) {
            let (band, answers) =
                (web.band(strand, delay, self.layers[to].strand, board), web.answers_to(strand, delay, board));
            let link = Link { from, to, band, answers, exit };
            self.layers[from].links[Way::Forward as usize].push(link);
            self.layers[to].links[Way::Backward as usize].push(link);
        }
    }
}
