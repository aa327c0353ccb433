//! Keeps the model and the pace up to date, from a sample of the requests.

use super::ladder::Track;
use super::lattice::{Arc, Move};
use super::pace::Pace;
use super::ring::NONE;
use super::timeline::{Request, Timeline};
use crate::model::plans::{Observation, StateKey, Trigger};
use crate::model::state::LAG_SHARE_PRIOR;
use crate::model::trouble::Reaction;
use crate::model::{Method, Model};

/// It learns from this many of each method's requests a second, and from more at first and after a change of speed.
const REQUESTS_PER_NS: f32 = 2e-8;
const FRESH_REQUESTS: f32 = 500.0;
const FRESH_NS: f32 = 1e9;
const REHEARSAL_REQUESTS_MAX: usize = 400;
/// Rounds are rehearsed until it has learned from this many.
const REHEARSED_REQUESTS: u64 = 100;
/// Fainter arcs teach nothing worth the time.
const BELIEF_MIN: f32 = 0.015;
/// A call that ends before its request can nearly always be read as not awaited, which fits as well and links worse.
const INNER_ASIDE_WEIGHT: f32 = 0.7;
/// The speed is judged by this many of a round's latest requests.
const TIMED_REQUESTS: usize = 60;
/// Three gaps in ten are usually under the early gap. The speed has changed if more than the first share are far
/// under it, or more than the second far over it.
const SHIFTED_SHARES: [f32; 2] = [0.35, 0.75];
const SHIFTED_FACTOR: f32 = 1.7;
/// The model is then refitted in each round for this long, and remembers only this long.
const RELEARNING_NS: f32 = 2e9;
const RELEARNING_MEMORY_NS: f32 = 7e8;

/// How one method's requests are sampled.
#[derive(Clone, Copy, Default)]
struct Sample {
    /// How many left in the last round, and the share to learn from in this one.
    requests: f32,
    share: f32,
    due: f32,
}

#[derive(Default)]
pub struct Teacher {
    /// By method.
    samples: Vec<Sample>,
    /// Since its start, or the last change of speed.
    age_ns: f32,
    /// Fading counts of the prompt gaps that are far under the early one, near it, and far over it.
    speeds: [f32; 3],
    /// For how much longer the model is refitted in each round.
    relearning_ns: f32,
    /// Reactions to failures: since they were last fitted, and before.
    troubles: [f32; 2],
    pub requests: u64,
}

impl Teacher {
    /// Returns whether the process has changed speed. Its old gaps then count for little.
    pub fn watch_speed(&mut self, tracks: &[Track], model: &mut Model, pace: &mut Pace) -> bool {
        let latest = tracks.iter().rev().filter(|track| track.searches > 0).take(TIMED_REQUESTS);
        self.speeds = self.speeds.map(|count| 0.5 * count);
        for arc in latest.flat_map(|track| &track.lattice.arcs).filter(|arc| is_reaction(&arc.taken, model)) {
            let ratio = arc.taken.gap_ns / model.shapes.early_ns;
            self.speeds[usize::from(ratio > 1.0 / SHIFTED_FACTOR) + usize::from(ratio > SHIFTED_FACTOR)] += arc.belief;
        }
        let ([quick, _, slow], all) = (self.speeds, self.speeds.iter().sum::<f32>());
        let has_shifted = quick > SHIFTED_SHARES[0] * all + 10.0 || slow > SHIFTED_SHARES[1] * all + 10.0;
        if has_shifted {
            (self.speeds, self.age_ns, self.relearning_ns) = ([0.0; 3], 0.0, RELEARNING_NS);
            model.expect_new_gaps();
            pace.loosen();
        }
        has_shifted
    }

    pub fn begin_round(&mut self, elapsed_ns: f32, leaving: impl Iterator<Item = Method>, methods: usize) {
        let wanted = elapsed_ns * (REQUESTS_PER_NS + FRESH_REQUESTS / (FRESH_NS + self.age_ns));
        self.age_ns += elapsed_ns;
        self.samples.resize(methods, Sample::default());
        leaving.for_each(|method| self.samples[usize::from(method.0)].requests += 1.0);
        for sample in &mut self.samples {
            sample.share = (wanted / std::mem::take(&mut sample.requests)).min(1.0);
        }
    }

    /// A sample fills the model's memory slowly, so what changes in an incident is not left to wait for that.
    pub fn end_round(&mut self, elapsed_ns: f32, model: &mut Model) {
        if self.relearning_ns > 0.0 {
            model.refit((-elapsed_ns / RELEARNING_MEMORY_NS).exp());
        } else if self.troubles[0] > 3.0 + 0.3 * self.troubles[1] {
            self.troubles = [0.0, (self.troubles[0] + self.troubles[1]).min(300.0)];
            model.fit_troubles();
        }
        self.relearning_ns -= elapsed_ns;
        model.fit();
    }

    fn samples(&mut self, method: Method) -> bool {
        let Sample { share, due, .. } = &mut self.samples[usize::from(method.0)];
        let is_sampled = *due + *share >= 1.0;
        *due += *share - f32::from(is_sampled);
        self.requests += u64::from(is_sampled);
        is_sampled
    }

    /// For a proof, in which the model is the full matcher's to teach.
    pub fn teach_pace(&mut self, place: usize, track: &Track, timeline: &Timeline, pace: &mut Pace) {
        if self.samples(timeline.requests[place].method) {
            teach_pace(track, timeline, pace);
        }
    }

    /// At the start, teaches the pace from all the closed requests, and has every request searched again.
    /// Returns whether it did.
    pub fn rehearse(&mut self, tracks: &mut [Track], timeline: &Timeline, from_ns: i64, pace: &mut Pace) -> bool {
        if self.requests >= REHEARSED_REQUESTS {
            return false;
        }
        let whole =
            tracks.iter().zip(&timeline.requests).filter(|(track, it)| track.searches > 0 && it.start_ns > from_ns);
        let count = whole.take(REHEARSAL_REQUESTS_MAX).map(|(track, _)| teach_pace(track, timeline, pace)).count();
        self.requests += count as u64;
        tracks.iter_mut().for_each(Track::start_over);
        true
    }

    /// Call it for each closed request that leaves. What follows a failure is rare, and is always learned.
    #[inline]
    pub fn teach(&mut self, place: usize, track: &Track, timeline: &mut Timeline, model: &mut Model, pace: &mut Pace) {
        let request = timeline.requests[place];
        let is_sampled = self.samples(request.method);
        if is_sampled {
            teach_pace(track, timeline, pace);
            model.count_request(request.method, true);
        }
        let is_taught = |arc: &&Arc| arc.belief > BELIEF_MIN && (is_sampled || arc.taken.trouble.is_some());
        for arc in track.lattice.arcs.iter().filter(is_taught) {
            self.troubles[0] += arc.taken.trouble.map_or(0.0, |_| arc.belief);
            if teach_trouble(&request, arc, model) && is_sampled {
                let call = timeline.calls.get(track.lattice.claims[usize::from(arc.claim)].call);
                teach_step(&request, arc, call.is_some_and(|call| call.end_ns > request.end_ns), model);
                teach_gap(arc, timeline, model);
            }
        }
    }
}

/// A step with gaps of its own counts too unless they are very long, or a general slowdown would pass for such steps.
fn is_reaction(taken: &Move, model: &Model) -> bool {
    let choice = || model.plans.state(taken.state).choice(taken.step);
    taken.answer.input != NONE || choice().is_some_and(|choice| !choice.is_slow && choice.lag_share > 0.0)
}

fn teach_pace(track: &Track, timeline: &Timeline, pace: &mut Pace) {
    for Arc { taken, belief, .. } in track.lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN) {
        if let Some(input) = timeline.inputs.get(taken.answer.input) {
            pace.observe(input, taken.turn, taken.answer.due, &timeline.outputs, *belief);
        }
    }
}

/// Returns whether the move follows the plan.
fn teach_trouble(request: &Request, arc: &Arc, model: &mut Model) -> bool {
    let Some((class, attempt, reaction)) = arc.taken.trouble.filter(|_| !arc.taken.step.is_aside) else { return true };
    let trouble = model.trouble_mut(class, attempt);
    trouble.observe(request.method, reaction, arc.belief);
    if reaction == Reaction::Retry {
        trouble.observe_backoff(arc.taken.gap_ns, false, arc.belief);
    }
    reaction == Reaction::CarryOn
}

fn teach_step(request: &Request, Arc { taken, belief, .. }: &Arc, outlived: bool, model: &mut Model) {
    model.plans.observe(&Observation {
        state: taken.state,
        general_key: StateKey::general(request.method, taken.after),
        step: taken.step,
        gap_ns: taken.gap_ns,
        outlived,
        lagged_share: LAG_SHARE_PRIOR,
        weight: belief * if taken.step.is_aside && !outlived { INNER_ASIDE_WEIGHT } else { 1.0 },
    });
}

fn teach_gap(&Arc { taken, belief, .. }: &Arc, timeline: &mut Timeline, model: &mut Model) {
    if is_reaction(&taken, model) {
        model.shapes.reaction.observe(taken.gap_ns, belief);
        if let Some(lag) = &mut model.lag {
            timeline.answers.teach(taken.answer.input, lag, taken.gap_ns, belief);
        }
    } else if taken.step.trigger == Trigger::Sibling {
        model.shapes.sibling.observe(taken.gap_ns, belief * belief);
    }
}
