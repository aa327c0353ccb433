//! Notices the methods whose requests have stopped following their plans, as after a deploy.
//!
//! The model soon learns whatever its requests seem to do, rightly or not, so they are compared with the plan as it was.
//! A slowdown changes gaps and the order within fan-outs, and neither counts here.

use reqpath_records::SECOND_NS;

use super::board::Board;
use super::track::Track;
use crate::model::plans::{Step, Trigger};
use crate::model::{Class, Method, Model};
use crate::window::Window;

/// A plan is noted once its method has served this many, and the process has been warm for this long.
const SETTLED_REQUESTS: f32 = 120.0;
const SETTLING_NS: i64 = 3 * SECOND_NS;
/// A method has drifted when so many more of its requests than this share have left the plan.
const HARMLESS_SHARE: f32 = 0.08;
const DRIFTED_EXCESS: f32 = 20.0;
/// A method with less of the requests is rare. Shares are of about this many.
const RARE_SHARE_MAX: f32 = 0.02;
const MEMORY_REQUESTS: f32 = 5000.0;
const BELIEF_MIN: f32 = 0.05;
/// Links were sure with less than the first share in doubt. Plans have collapsed with more than the second, for this long.
const CALM_DOUBT_MAX: f32 = 0.12;
const COLLAPSED_DOUBT_MIN: f32 = 0.3;
const COLLAPSED_NS_MIN: i64 = SECOND_NS / 2;
/// Gaps this many times the calm ones show a slowdown, unless doubt is so great that they are those of wrong paths.
const SLOWED_FACTOR: f32 = 2.5;
const SLOWED_DOUBT_MIN: f32 = 0.5;
/// With more requests waiting, a process that was never sure would give a cold start no better chance than its first.
const BACKLOG_MAX: i64 = 200;
/// Stands for any call of a fan-out.
const PARALLEL: Class = Class::FAILURE;

/// The usual steps of one method.
struct Outline {
    parallel: Vec<Class>,
    steps: Vec<(Class, Step)>,
}

impl Outline {
    fn of(method: Method, model: &Model) -> Self {
        let states = model.plans.states.iter().filter(|state| state.key.method == method && !state.rows.is_empty());
        let steps = states.flat_map(|state| {
            state.choices.iter().filter(|choice| !choice.is_unusual()).map(|choice| (state.key.after, choice.step))
        });
        let siblings = steps.clone().filter(|(_, step)| step.trigger == Trigger::Sibling && !step.is_aside);
        let parallel = siblings.flat_map(|(after, step)| [after, step.class]).collect();
        let mut outline = Outline { parallel, steps: Vec::new() };
        outline.steps = steps.map(|(after, step)| outline.blurred(after, step)).collect();
        outline
    }

    /// The belief that a request took some other step.
    fn departure(&self, track: &Track) -> f32 {
        let planned = track.lattice.arcs.iter().filter(|arc| arc.belief > BELIEF_MIN && arc.taken.trouble.is_none());
        let novel = planned.filter(|arc| !self.steps.contains(&self.blurred(arc.taken.after, arc.taken.step)));
        novel.map(|arc| arc.belief).sum::<f32>().min(1.0)
    }

    fn blurred(&self, after: Class, step: Step) -> (Class, Step) {
        let blur = |class| if self.parallel.contains(&class) { PARALLEL } else { class };
        (blur(after), Step { class: blur(step.class), ..step })
    }
}

#[derive(Default)]
struct Watch {
    outline: Option<Outline>,
    /// A fading count of its requests.
    served: f32,
    excess: f32,
}

impl Watch {
    fn has_drifted(&self) -> bool {
        self.excess >= DRIFTED_EXCESS
    }
}

/// Where a process is so crowded that old plans always find some path, only doubt shows that they have failed.
#[derive(Default)]
pub struct Collapse {
    /// The typical gap when links were last sure. They may never have been, as after a start behind a backlog.
    calm_gap_ns: Option<f32>,
    since_ns: Option<i64>,
}

impl Collapse {
    /// Call it once a round. A model that comes warm is taken to have been sure.
    pub fn is_found(&mut self, window: &Window, model: &Model, now_ns: i64) -> bool {
        let (doubt, gap_ns) = (window.tally.doubt(), model.shapes.typical_ns);
        if doubt.unwrap_or(0.0) < CALM_DOUBT_MAX && !model.is_cold() {
            self.calm_gap_ns = Some(self.calm_gap_ns.map_or(gap_ns, |calm_ns| calm_ns + 0.05 * (gap_ns - calm_ns)));
        }
        let is_as_quick = self.calm_gap_ns.is_some_and(|calm_ns| gap_ns < SLOWED_FACTOR * calm_ns);
        let doubt_min = if is_as_quick { COLLAPSED_DOUBT_MIN } else { SLOWED_DOUBT_MIN };
        let may_do_better = self.calm_gap_ns.is_some() || !model.is_cold() && window.open_surplus() < BACKLOG_MAX;
        let has_failed = may_do_better && doubt.is_some_and(|doubt| doubt > doubt_min);
        self.since_ns = has_failed.then(|| self.since_ns.unwrap_or(now_ns));
        self.since_ns.is_some_and(|since_ns| now_ns - since_ns >= COLLAPSED_NS_MIN)
    }
}

#[derive(Default)]
pub struct Drift {
    /// By method.
    watches: Vec<Watch>,
    settled_ns: i64,
}

impl Drift {
    pub fn observe(&mut self, track: &Track, model: &Model, board: &Board) {
        self.watches.resize_with(model.methods.entries.len(), Watch::default);
        if model.is_cold() {
            self.unsettle(board.watermark_ns);
        }
        let watch = &mut self.watches[usize::from(track.method.0)];
        watch.served += 1.0;
        match &watch.outline {
            None if board.watermark_ns < self.settled_ns || model.requests_of(track.method) < SETTLED_REQUESTS => {}
            None => watch.outline = Some(Outline::of(track.method, model)),
            Some(_) if board[track.request].failed => {}
            Some(outline) => {
                watch.excess =
                    (watch.excess + outline.departure(track) - HARMLESS_SHARE).clamp(0.0, 2.0 * DRIFTED_EXCESS)
            }
        }
        if watch.served > MEMORY_REQUESTS {
            self.watches.iter_mut().for_each(|watch| watch.served *= 0.5);
        }
    }

    pub fn is_found(&self) -> bool {
        self.watches.iter().any(Watch::has_drifted)
    }

    /// The methods that have drifted, and all that are not rare, since a wrong plan can fit for a while by taking the
    /// calls of others. A rare method would take long to learn again.
    pub fn suspects(&self) -> Vec<Method> {
        let rare_max = RARE_SHARE_MAX * self.watches.iter().map(|watch| watch.served).sum::<f32>();
        let suspects = (0..).zip(&self.watches).filter(|(_, watch)| watch.has_drifted() || watch.served > rare_max);
        suspects.map(|(place, _)| Method(place)).collect()
    }

    /// The plans are new, and will go on changing for a while.
    pub fn unsettle(&mut self, now_ns: i64) {
        self.settled_ns = now_ns + SETTLING_NS;
    }

    /// Takes the plans as they now are.
    pub fn accept(&mut self) {
        self.watches.iter_mut().for_each(|watch| *watch = Watch { served: watch.served, ..Watch::default() });
    }
}
