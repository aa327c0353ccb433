//! Finds when a process took up each input, if it serves one queue in one of the known orders.

use super::filter::Filter;
use super::habits::Habits;
use super::line::{Line, Place};
use super::owners::Owners;
use super::runs::{Lag, Runs};
use super::scene::Scene;
use super::traffic::{Message, Traffic};
use super::{Findings, Repertoire};

/// Outputs are settled this many at a time, by the evidence of this many more. One poll's turns must be settled by the next.
const SETTLED_OUTPUTS: usize = 24;
const LOOKAHEAD_OUTPUTS: usize = 32;
const FITTED_OUTPUTS: usize = 320;
/// Habits are trusted for this many outputs after order explained one fit's outputs this well, in nats.
const TRUSTED_OUTPUTS: usize = 20_000;
const EVIDENCE_MIN: f32 = 15.0;
/// A round with less shows no queue, whatever its head did.
const EVIDENCE_PER_OUTPUT_MIN: f32 = 0.05;
/// How many of a process's first outputs each rehearsal follows.
const REHEARSED_OUTPUTS: [usize; 5] = [160, 320, 320, 640, 1280];
/// The belief in a guess at a call's owner: the least, and that of a settled guess by habits not yet trusted.
const GUESS_BELIEF_MIN: f32 = 0.2;
const UNTRUSTED_BELIEF: f32 = 0.5;
/// A queue begins to stand when this share of a round's outputs are this many inputs behind. A search sees through less.
const BEGINNING: Depth = Depth { inputs: 150, share: 0.6 };
const LASTING: Depth = Depth { inputs: 48, share: 0.5 };
/// It must also grow by this many inputs in the round. The search copes with what a pause leaves behind.
const GROWTH_MIN: usize = 16;
/// For a search that is lost, even a short one is worth following, if it is strictly in order. A loose head is out by as
/// many places as such a queue is long, and racing threads or a coarse clock give one too.
const HELPFUL: Depth = Depth { inputs: 6, share: 0.4 };
const STRICT_EVIDENCE_PER_OUTPUT_MIN: f32 = 0.4;
/// A long queue's wait wanders by more than this within a round.
const FIXED_SPREAD_NS_MAX: i64 = 1_500_000;
/// Otherwise there is none, if this share is in order.
const PROMPT_SHARE_MIN: f32 = 0.7;
/// The work of fitting the habits, and of sorting and settling an output and its input.
const FIT_WORK: u64 = 1500;
const OUTPUT_WORK: u64 = 12;

struct Depth {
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
    /// `is_lost` says that the search gets most links wrong, or cannot keep up.
    pub fn follow(&mut self, traffic: &Traffic, plans: &dyn Repertoire, is_lost: bool) -> Findings {
        if self.line.entries.end() == 0 {
            let steps = plans.steps();
            if steps.is_empty() { self.rehearse(traffic) } else { self.habits.adopt(&steps) }
        }
        let evidence = self.see(traffic, traffic.outputs.len()) / traffic.outputs.len().max(1) as f32;
        let (taken, mut lags) = self.runs.end_round(&mut self.line, traffic.watermark_ns);
        let may_stand = evidence > EVIDENCE_PER_OUTPUT_MIN && (self.was_standing || !is_fixed(&mut lags));
        // Few outputs, as in a pause, show little.
        let share =
            |count: usize| count as f32 / (traffic.outputs.len().max(traffic.inputs.len() * 2 / 3) as f32 + 10.0);
        let least = match (is_lost, self.was_standing) {
            (true, _) if evidence > STRICT_EVIDENCE_PER_OUTPUT_MIN => HELPFUL,
            (true, _) | (_, true) => LASTING,
            (false, false) => BEGINNING,
        };
        let arrival = |response: &Message| self.line.entries.get(self.owners.arrival(response)?);
        let is_waiting = |response: &Message| arrival(response).is_some_and(|entry| entry.taken_in.is_none());
        let is_growing = traffic.inputs.len() > traffic.outputs.len() + GROWTH_MIN;
        let is_standing = may_stand
            && (is_lost || self.was_standing || is_growing)
            && share(lags.iter().filter(|lag| lag.inputs > least.inputs).count()) > least.share
            && !traffic.refutes(is_waiting);
        let is_prompt = !is_standing && share(lags.len()) > PROMPT_SHARE_MIN;
        self.was_standing = is_standing || self.was_standing && !is_prompt;
        Findings {
            taken,
            is_standing,
            is_prompt,
            ordered_share: share(lags.len()).min(1.0),
            work: std::mem::take(&mut self.filter.work),
        }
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

    /// Follows the first so many outputs of a round, and returns the evidence for order.
    fn see(&mut self, traffic: &Traffic, outputs: usize) -> f32 {
        let mut total = 0.0;
        self.owners.admit(traffic, self.line.entries.end());
        traffic.inputs.iter().for_each(|&input| _ = self.line.push(input));
        let mut counted = self.line.entries.end() - traffic.surplus - traffic.outputs.len() as Place;
        for outputs in traffic.outputs[..outputs].chunks(FITTED_OUTPUTS) {
            outputs.windows(2).for_each(|pair| self.habits.see_output(pair[0].label, pair[1].label));
            self.habits.fit(self.trusted_outputs > 0);
            self.filter.work += FIT_WORK + OUTPUT_WORK * outputs.len() as u64;
            for (count, output) in (1..).zip(outputs) {
                let (filter, scene) = self.filter_and_scene();
                let (head, belief) = filter.see(*output, counted, scene).unzip();
                let input = head.and_then(|head| self.line.at(head)).map(|entry| &entry.input.message);
                self.owners.guess(output, input, belief.unwrap_or(0.0).max(GUESS_BELIEF_MIN));
                counted += 1;
                if count % SETTLED_OUTPUTS == 0 {
                    self.settle(LOOKAHEAD_OUTPUTS);
                }
            }
            total += self.filter.evidence;
            let is_evident = std::mem::take(&mut self.filter.evidence) > EVIDENCE_MIN;
            self.trusted_outputs =
                if is_evident { TRUSTED_OUTPUTS } else { self.trusted_outputs.saturating_sub(outputs.len()) };
        }
        self.settle(0);
        total
    }

    fn filter_and_scene(&mut self) -> (&mut Filter, Scene<'_>) {
        let Follower { line, habits, owners, filter, runs, trusted_outputs, .. } = self;
        (
            filter,
            Scene {
                line,
                habits,
                owners,
                floor: runs.floor,
                first_turn: runs.first_turn,
                is_trusted: *trusted_outputs > 0,
            },
        )
    }

    fn settle(&mut self, left: usize) {
        let (filter, scene) = self.filter_and_scene();
        let is_trusted = scene.is_trusted;
        for answer in filter.settle(left, scene) {
            if let Some(entry) = answer.head.and_then(|head| self.line.at_mut(head)) {
                entry.is_answered = true;
                self.owners.guess(
                    &answer.output,
                    Some(&entry.input.message),
                    if is_trusted { 1.0 } else { UNTRUSTED_BELIEF },
                );
            }
            self.runs.advance(&answer, &mut self.line, &mut self.habits, is_trusted);
        }
    }
}

/// A process that waits a fixed time before each message also lags in order, and the search does better on it alone.
/// So does one whose times are all equal.
fn is_fixed(lags: &mut [Lag]) -> bool {
    lags.sort_unstable_by_key(|lag| lag.ns);
    let quartile_ns = |quarters: usize| lags.get(lags.len() * quarters / 4).map_or(0, |lag| lag.ns);
    quartile_ns(3) - quartile_ns(1) <= FIXED_SPREAD_NS_MAX.min(quartile_ns(2) / 10)
}
