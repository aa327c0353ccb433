//! Decides when to have plans learned afresh, and puts them in place if they are better.
//!
//! A few changed steps are found by searching more widely. But in a crowded process wrong paths can keep an outdated
//! plan alive, or settle on a new and wrong one. A cold start does better, except in a slowdown, so it gets a `trial`.

use reqpath_records::{SECOND_NS, Span};

use super::Belief;
use super::drift::Collapse;
use super::trial::{Fits, Trial, Verdict};
use crate::budget::Budget;
use crate::horizon::Horizon;
use crate::model::plans::StateKey;
use crate::window::{Tally, Window};

/// With less of the links in doubt, a trial has little to gain.
const DOUBT_MIN: f32 = 0.01;
/// A plan that lacks a step can be sure of all its links. So that share of calls with no parent counts too, from this many.
const LONE_CALLS_MIN: u64 = 50;
/// Plans that have drifted harmlessly are accepted after this long.
const ACCEPTED_AFTER_NS: i64 = 10 * SECOND_NS;

/// When a drift was found, and how many calls had been decided.
#[derive(Clone, Copy)]
struct Onset {
    at_ns: i64,
    linked_calls: u64,
    lone_calls: u64,
}

impl Onset {
    fn has_lost_calls(self, tally: &Tally) -> bool {
        // Either count can fall, since `late_calls` moves calls from one to the other.
        let linked = tally.linked_calls.saturating_sub(self.linked_calls);
        let lone = tally.lone_calls.saturating_sub(self.lone_calls);
        lone >= LONE_CALLS_MIN && lone as f32 > DOUBT_MIN * linked as f32
    }
}

#[derive(Default)]
pub struct Relearning {
    onset: Option<Onset>,
    collapse: Collapse,
    trial: Option<Box<Trial>>,
    /// Apart from that of challenges, since a deploy often follows one.
    budget: Budget,
}

impl Belief {
    /// Call it after each round, with the round's spans.
    pub fn relearn(&mut self, finished: &[&Span], open: &[&Span], window: &Window, horizon: Horizon) {
        let now_ns = horizon.watermark_ns;
        if let (Some(trial), Some(fits)) = (&mut self.relearning.trial, &mut self.teacher.fits) {
            trial.advance(finished, open, &self.model, horizon);
            if let Some(verdict) = trial.judge(fits, now_ns) {
                self.end_trial(verdict, now_ns);
            }
        } else if self.is_trial_due(window, now_ns) && !horizon.is_hurried() {
            let model = self.model.without_plans_of(&self.teacher.drift.suspects());
            self.relearning.trial = Some(Box::new(Trial::new(model, now_ns)));
            self.teacher.fits = Some(Fits::default());
        }
    }

    fn is_trial_due(&mut self, window: &Window, now_ns: i64) -> bool {
        let (relearning, drift, tally) = (&mut self.relearning, &mut self.teacher.drift, &window.tally);
        let now = Onset { at_ns: now_ns, linked_calls: tally.linked_calls, lone_calls: tally.lone_calls };
        relearning.onset = drift.is_found().then(|| relearning.onset.unwrap_or(now));
        let onset = relearning.onset.unwrap_or(now);
        let is_in_doubt = tally.doubt().is_some_and(|doubt| doubt > DOUBT_MIN) || onset.has_lost_calls(tally);
        if !is_in_doubt && now_ns - onset.at_ns > ACCEPTED_AFTER_NS {
            drift.accept();
        }
        let is_wanted = relearning.collapse.is_found(window, &self.model, now_ns) || is_in_doubt && drift.is_found();
        is_wanted && relearning.budget.has_room(now_ns)
    }

    fn end_trial(&mut self, verdict: Verdict, now_ns: i64) {
        let Some(trial) = self.relearning.trial.take() else { return };
        self.relearning.budget.spend(trial.age_ns(now_ns), now_ns);
        if verdict == Verdict::Better {
            self.adopt(trial.challenger);
            self.teacher.drift.unsettle(now_ns);
        }
        (self.teacher.fits, self.relearning.collapse) = Default::default();
        self.teacher.drift.accept();
    }

    fn adopt(&mut self, challenger: Belief) {
        (self.model, self.payoffs, self.teacher) = (challenger.model, challenger.payoffs, challenger.teacher);
        self.board.ambiguity = challenger.board.ambiguity;
        self.void_searches();
        // Its states have other numbers.
        for track in &mut self.tracks {
            track.root.state = self.model.plans.find(StateKey::general(track.method, track.root.after));
        }
    }
}
