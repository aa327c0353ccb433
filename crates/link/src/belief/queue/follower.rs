//! Finds when a process took up each input, if it serves one queue in order or each poll backwards.

use super::Findings;
use super::filter::{Filter, Scene};
use super::habits::Habits;
use super::line::{Line, Place, Traffic};
use super::owners::Owners;
use super::runs::Runs;
use crate::model::Model;

/// Outputs are settled this many at a time, by the evidence of this many more.
const SETTLED_OUTPUTS: usize = 320;
const LOOKAHEAD_OUTPUTS: usize = 64;
/// Habits are trusted for this many outputs after order explained such a batch of them this well, in nats.
const TRUSTED_OUTPUTS: usize = 20_000;
const EVIDENCE_MIN: f32 = 15.0;
/// How many of a process's first outputs each rehearsal follows.
const REHEARSED_OUTPUTS: [usize; 5] = [160, 320, 320, 640, 1280];
/// The belief in a guess at a call's owner: the least, and that of a settled guess by habits not yet trusted.
const GUESS_BELIEF_MIN: f32 = 0.2;
const UNTRUSTED_BELIEF: f32 = 0.5;
/// A queue begins to stand when this share of a round's outputs are this many inputs behind. A search sees through less.
const BEGINNING: Lag = Lag { inputs: 150, share: 0.6 };
const LASTING: Lag = Lag { inputs: 48, share: 0.5 };
/// Otherwise there is none, if this share is in order.
const PROMPT_SHARE_MIN: f32 = 0.7;
/// The work of fitting the habits, and of sorting and settling an output and its input.
const FIT_WORK: u64 = 1500;
const OUTPUT_WORK: u64 = 12;

struct Lag {
    inputs: Place,
    share: f32,
}

#[derive(Default)]
pub struct Follower {
    line: Line,
    habits: Habits,
    owners: Owners,
    filter: Filter,
    runs: Runs,
    /// For how many more outputs the habits are trusted, without new evidence for them.
    trusted_outputs: usize,
    was_standing: bool,
}

impl Follower {
    pub fn follow(&mut self, traffic: &Traffic, model: &Model) -> Findings {
        if self.line.end() == 0 {
            if model.is_cold() { self.rehearse(traffic) } else { self.habits.adopt(model) }
        }
        self.see(traffic, traffic.outputs.len());
        let (taken, lags) = self.runs.end_round(&mut self.line, traffic.watermark_ns);
        let share = |count: usize| count as f32 / (traffic.outputs.len() as f32 + 10.0);
        let least = if self.was_standing { LASTING } else { BEGINNING };
        let is_standing = share(lags.iter().filter(|&&lag| lag > least.inputs).count()) > least.share;
        let is_prompt = !is_standing && share(lags.len()) > PROMPT_SHARE_MIN;
        self.was_standing = is_standing || self.was_standing && !is_prompt;
        Findings { taken, is_standing, is_prompt, work: std::mem::take(&mut self.filter.work) }
    }

    /// Learns from the first outputs several times over. The head is then near the newest input, and if it were lost
    /// before the habits are known, it could hardly be found again.
    fn rehearse(&mut self, traffic: &Traffic) {
        for outputs in REHEARSED_OUTPUTS {
            let mut trial = Follower { habits: std::mem::take(&mut self.habits), ..Follower::default() };
            trial.see(traffic, outputs.min(traffic.outputs.len()));
            self.filter.work += trial.filter.work;
            self.habits = trial.habits;
        }
    }

    /// Follows the first so many outputs of a round.
    fn see(&mut self, traffic: &Traffic, outputs: usize) {
        let from = self.line.end();
        self.line.extend(&traffic.inputs);
        self.owners.admit(traffic, &self.line, from);
        let mut counted = self.line.end() - traffic.surplus - traffic.outputs.len() as Place;
        for outputs in traffic.outputs[..outputs].chunks(SETTLED_OUTPUTS) {
            outputs.windows(2).for_each(|pair| self.habits.see_output(pair[0].label, pair[1].label));
            self.habits.fit(self.trusted_outputs > 0);
            self.filter.work += FIT_WORK + OUTPUT_WORK * outputs.len() as u64;
            for output in outputs {
                let (filter, scene) = self.filter_and_scene();
                let (head, belief) = filter.see(*output, counted, scene).unzip();
                let input = head.and_then(|head| self.line.get(head.place)).map(|input| &input.message);
                self.owners.guess(output, input, belief.unwrap_or(0.0).max(GUESS_BELIEF_MIN));
                counted += 1;
            }
            let is_evident = std::mem::take(&mut self.filter.evidence) > EVIDENCE_MIN;
            self.trusted_outputs =
                if is_evident { TRUSTED_OUTPUTS } else { self.trusted_outputs.saturating_sub(outputs.len()) };
            self.settle(LOOKAHEAD_OUTPUTS);
        }
        self.settle(0);
    }

    fn filter_and_scene(&mut self) -> (&mut Filter, Scene<'_>) {
        let Follower { line, habits, owners, filter, runs, trusted_outputs, .. } = self;
        (filter, Scene { line, habits, owners, floor: runs.floor, is_trusted: *trusted_outputs > 0 })
    }

    fn settle(&mut self, left: usize) {
        let (filter, scene) = self.filter_and_scene();
        let is_trusted = scene.is_trusted;
        for answer in filter.settle(left, scene) {
            if let Some(input) = answer.head.and_then(|head| self.line.get_mut(head.place)) {
                input.is_answered = true;
                self.owners.guess(
                    &answer.output,
                    Some(&input.message),
                    if is_trusted { 1.0 } else { UNTRUSTED_BELIEF },
                );
            }
            self.runs.advance(&answer, &mut self.line, &mut self.habits, is_trusted);
        }
    }
}
