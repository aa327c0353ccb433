//! Finds when a process took up each input, if it serves one queue in order or each poll backwards.

use super::Findings;
use super::filter::{Answer, Filter, Scene};
use super::habits::Habits;
use super::line::{Label, Line, Message, Place, Traffic};
use super::owners::Owners;
use super::ready::ReadyList;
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
const HEAD_BELIEF_MIN: f32 = 0.4;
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
    /// If the line is in the order of a level-triggered poll, and not that of arrival.
    ready: Option<ReadyList>,
    /// Where the head is, or would be had it gone on since it was last believed in.
    expected: Place,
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
    pub fn level_triggered() -> Self {
        Follower { ready: Some(ReadyList::default()), ..Follower::default() }
    }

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
        if std::env::var("DBG").is_ok() { eprint!("| out {} ord {:.2} lag {:.2} med {:?} st {is_standing} ", traffic.outputs.len(), share(lags.len()), share(lags.iter().filter(|&&lag| lag > least.inputs).count()), lags.get(lags.len() / 2)); if self.ready.is_some() { eprintln!() } } //DBG
        self.was_standing = is_standing || self.was_standing && !is_prompt;
        Findings { taken, is_standing, is_prompt, ordered_share: share(lags.len()), work: std::mem::take(&mut self.filter.work) }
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
        self.owners.admit(traffic);
        match &mut self.ready {
            Some(ready) => ready.extend(&traffic.inputs),
            None => self.owners.line_up(&traffic.inputs, &mut self.line),
        }
        let unlined = self.ready.as_ref().map_or(0, |ready| ready.waiting(i64::MAX)) as Place;
        let mut ahead = &traffic.outputs[..];
        let mut counted = self.line.end() + unlined - traffic.surplus - traffic.outputs.len() as Place;
        for outputs in traffic.outputs[..outputs].chunks(SETTLED_OUTPUTS) {
            outputs.windows(2).for_each(|pair| self.habits.see_output(pair[0].label, pair[1].label));
            self.habits.fit(self.trusted_outputs > 0);
            self.filter.work += FIT_WORK + OUTPUT_WORK * outputs.len() as u64;
            for output in outputs {
                self.poll_if_due(ahead);
                ahead = &ahead[1..];
                let (filter, scene) = self.filter_and_scene();
                let (head, belief) = filter.see(*output, counted, scene).unzip();
                let filter_sure = head.is_some_and(|head| head.way > 0 && (head.place - self.expected).abs() < k("PJ", 60.0) as Place);
                let input = head.and_then(|head| self.line.get(head.place)).map(|input| &input.message);
                self.owners.guess(output, input, belief.unwrap_or(0.0).max(GUESS_BELIEF_MIN));
                counted += 1;
                self.expected = match head.filter(|_| belief > Some(k("PB", HEAD_BELIEF_MIN)) && filter_sure) {
                    Some(head) => head.place,
                    None => self.expected + Place::from(output.label != Label::ODD_CALL),
                };
            }
            let is_evident = std::mem::take(&mut self.filter.evidence) > EVIDENCE_MIN;
            self.trusted_outputs =
                if is_evident { TRUSTED_OUTPUTS } else { self.trusted_outputs.saturating_sub(outputs.len()) };
            self.settle(LOOKAHEAD_OUTPUTS);
        }
        self.settle(0);
    }

    /// A poll follows the last answer to the poll before. It is made a little early, for the head to have somewhere to go.
    fn poll_if_due(&mut self, ahead: &[Message]) {
        let left = self.line.end() - 1 - self.expected;
        let Some(ready) = self.ready.as_mut().filter(|_| left <= k("PL", 2.0) as Place) else { return };
        let mut answers = (0..ahead.len().min(LOOKAHEAD_OUTPUTS)).filter(|&place| ahead[place].label != Label::ODD_CALL);
        let Some(first) = answers.nth(left.max(0) as usize) else { return };
        // It is not known to the nanosecond, and an idle process polls as soon as an input comes.
        let before_ns = ahead[first.saturating_sub(1)].at_ns;
        let at_ns = if ready.waiting(before_ns) > 0 { before_ns } else { ahead[first].at_ns };
        self.expected = self.expected.min(self.line.end() - 1);
        self.owners.line_up(&ready.poll(at_ns), &mut self.line);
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
            let unlined = self.ready.as_ref().map_or(0, |ready| ready.waiting(answer.output.at_ns)) as Place;
            let answer = Answer { arrived: answer.arrived + unlined, ..answer };
            self.runs.advance(&answer, &mut self.line, &mut self.habits, is_trusted);
        }
    }
}
pub fn k(name: &'static str, default: f32) -> f32 { thread_local!(static K: std::cell::RefCell<Vec<(&'static str, f32)>> = Default::default()); K.with_borrow_mut(|k| k.iter().find(|it| it.0 == name).map(|it| it.1).unwrap_or_else(|| { let v = std::env::var(name).map_or(default, |v| v.parse().unwrap()); k.push((name, v)); v })) } //DBG
