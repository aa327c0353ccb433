//! Plans without their numbering, their faintest steps, and all that can be derived.

use serde::{Deserialize, Serialize};

use super::*;
use crate::flow::gaps::SavedCurve;

const COUNT_MIN: f32 = 0.02;

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedPlans {
    general: Vec<SavedCurve>,
    states: Vec<SavedState>,
}

/// By trigger: its own, if it has one.
type SavedCurves = [Option<SavedCurve>; 3];

#[derive(Clone, Serialize, Deserialize)]
struct SavedState {
    place: Place,
    stops: f32,
    rests: f32,
    awaited: (Class, f32),
    curves: SavedCurves,
    steps: Vec<SavedStep>,
}

#[derive(Clone, Serialize, Deserialize)]
struct SavedStep {
    class: Class,
    by_trigger: [f32; 3],
    namings: [f32; 3],
    taken: [f32; 3],
    curves: SavedCurves,
}

impl Plans {
    pub fn save(&self, is_kept: impl Fn(Method) -> bool) -> SavedPlans {
        let curves = |ids: [CurveId; 3]| ids.map(|id| is_own(id).then(|| self.curves[id as usize].save()));
        let mut steps = Vec::from_iter(self.steps.iter().map(|(&(id, class), step)| (id, class, step)));
        steps.retain(|(id, _, step)| {
            is_kept(self[*id].place.method) && step.by_trigger.iter().chain(&step.taken).sum::<f32>() > COUNT_MIN
        });
        steps.sort_unstable_by_key(|&(id, class, _)| (id, class));
        let mut steps = steps.into_iter().peekable();
        let save = |(id, state): (StateId, &State)| {
            let own = std::iter::from_fn(|| steps.next_if(|step| step.0 == id));
            let steps = Vec::from_iter(own.map(|(_, class, step @ &Step { by_trigger, namings, taken, .. })| {
                SavedStep { class, by_trigger, namings, taken, curves: curves(step.curves) }
            }));
            let State { place, stops, rests, awaited, .. } = *state;
            (!steps.is_empty() || stops > COUNT_MIN).then(|| SavedState {
                place,
                stops,
                rests,
                awaited,
                curves: curves(state.curves),
                steps,
            })
        };
        let general = self.curves[..ROWS * COLUMNS].iter().map(Curve::save).collect();
        SavedPlans { general, states: (0..).zip(&self.states).filter_map(save).collect() }
    }

    pub fn restore(saved: &SavedPlans) -> Self {
        let mut plans = Plans::default();
        plans.curves.iter_mut().zip(&saved.general).for_each(|(curve, saved)| *curve = saved.restore(&curve.shares));
        for SavedState { place, stops, rests, awaited, curves, steps } in &saved.states {
            let (id, curves) = (plans.state_at(*place), plans.restore_curves(curves, *place, EITHER));
            let mut state = State { stops: *stops, rests: *rests, awaited: *awaited, curves, ..plans[id].clone() };
            for &SavedStep { class, by_trigger, namings, taken, ref curves } in steps {
                let curves = plans.restore_curves(curves, *place, usize::from(class < FIRST_CALL));
                let step = Step { by_trigger, curves, namings, taken, ..Step::default() };
                state.by_trigger.iter_mut().zip(by_trigger).for_each(|(all, own)| *all += own);
                state.note_if_usual(class, &step);
                plans.note_habit(place.method, class, by_trigger.iter().sum());
                plans.steps.insert((id, class), step);
            }
            plans.states[id as usize] = state;
        }
        plans.recount();
        plans
    }

    fn restore_curves(&mut self, saved: &SavedCurves, place: Place, column: usize) -> [CurveId; 3] {
        TRIGGERS.map(|trigger| {
            let general = COLUMNS * place.row(trigger) + column;
            let Some(saved) = &saved[trigger as usize] else { return general as CurveId };
            self.curves.push(saved.restore(&self.curves[general].shares));
            self.curves.len() as CurveId - 1
        })
    }
}
