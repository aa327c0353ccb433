//! Decides when to have plans learned afresh, and puts them in place if they are better.
//!
//! A few changed steps are found by searching more widely. But in a crowded process wrong paths can keep an outdated
//! plan alive, or settle on a new and wrong one. A cold start does better, except in a slowdown, so it gets a `trial`.

use reqpath_records::{SECOND_NS, Span};

use super::Belief;
use super::drift::Collapse;
use super::trial::{Fits, Trial, Verdict};
use crate::instance::Horizon;
use crate::model::plans::StateKey;
use crate::window::Window;

/// With less of the links in doubt, a trial has little to gain. Plans that have drifted are then accepted after a while.
const DOUBT_MIN: f32 = 0.01;
const ACCEPTED_AFTER_NS: i64 = 10 * SECOND_NS;
/// A trial doubles the work, and a process with little signal drifts for ever. So trials take one part in this many
/// of the time, beyond a few in a row.
const TIME_PARTS: i64 = 20;
const BURST_NS: i64 = 6 * SECOND_NS;
/// A process with this much doubt that has never been sure may have learned wrong plans, or hold little signal.
const LOST_DOUBT_MIN: f32 = 0.2;
const STRICT_TRIALS_MAX: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    Change,
    NeverRight,
}

#[derive(Default)]
pub struct Relearning {
    /// Since links were last sure.
    strict_trials: u8,
    drifted_since_ns: Option<i64>,
    collapse: Collapse,
    trial: Option<Box<Trial>>,
    /// When the time taken by past trials will have been earned.
    repaid_ns: i64,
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
        } else if let Some(cause) = self.cause_for_trial(window.tally.doubt(), now_ns) {
            let mut model = self.model.without_plans_of(&self.teacher.drift.suspects());
            model.began_strict = cause == Cause::NeverRight;
            self.relearning.strict_trials += u8::from(model.began_strict);
            self.relearning.trial = Some(Box::new(Trial::new(model, now_ns)));
            self.teacher.fits = Some(Fits::default());
        }
    }

    fn cause_for_trial(&mut self, doubt: Option<f32>, now_ns: i64) -> Option<Cause> {
        let is_queued = self.is_queued();
        let (relearning, drift) = (&mut self.relearning, &mut self.teacher.drift);
        relearning.drifted_since_ns = drift.is_found().then(|| relearning.drifted_since_ns.unwrap_or(now_ns));
        let is_in_doubt = doubt.is_some_and(|doubt| doubt > DOUBT_MIN);
        if !is_in_doubt && relearning.drifted_since_ns.is_some_and(|since_ns| now_ns - since_ns > ACCEPTED_AFTER_NS) {
            drift.accept();
        }
        let has_changed = relearning.collapse.is_found(doubt, &self.model, now_ns) || is_in_doubt && drift.is_found();
        if relearning.collapse.was_calm() {
            relearning.strict_trials = 0;
        }
        // The doubt of a process with a standing queue is not the fault of its plans.
        let is_lost = doubt.is_some_and(|doubt| doubt > LOST_DOUBT_MIN) && !self.model.is_cold() && !is_queued;
        let is_settled = !relearning.collapse.was_calm() && !self.model.is_strict();
        let cause = match is_lost && is_settled && relearning.strict_trials < STRICT_TRIALS_MAX {
            true => Some(Cause::NeverRight),
            false => has_changed.then_some(Cause::Change),
        };
        cause.filter(|_| relearning.repaid_ns - now_ns < TIME_PARTS * BURST_NS)
    }

    fn end_trial(&mut self, verdict: Verdict, now_ns: i64) {
        let Some(trial) = self.relearning.trial.take() else { return };
        self.relearning.repaid_ns = self.relearning.repaid_ns.max(now_ns) + TIME_PARTS * trial.age_ns(now_ns);
        if verdict == Verdict::Better {
            self.adopt(trial.challenger);
            self.teacher.drift.unsettle(now_ns);
        }
        (self.teacher.fits, self.relearning.collapse) = Default::default();
        self.teacher.drift.accept();
    }

    fn adopt(&mut self, challenger: Belief) {
        (self.model, self.payoffs, self.teacher) = (challenger.model, challenger.payoffs, challenger.teacher);
        self.board.haze = challenger.board.haze;
        self.void_searches();
        // Its states have other numbers.
        for track in &mut self.tracks {
            track.root.state = self.model.plans.find(StateKey::general(track.method, track.root.after));
        }
    }
}
