//! A process's recent inputs in order of arrival, each with the messages believed to answer it.

use std::collections::VecDeque;

use super::affinity::InputKind;
use crate::model::lag::Neighbourhood;

/// Counts all the inputs ever added, wrapping.
pub type InputId = u32;

/// How far to look for neighbours whose answer is known.
const SEARCH_PLACES: usize = 16;
const KEPT_NS: i64 = 8_000_000_000;
const KEPT_MAX: usize = 1 << 17;

#[derive(Clone, Copy, Default)]
struct Answer {
    gap_ns: f32,
    belief: f32,
}

#[derive(Default)]
struct Input {
    arrived_ns: i64,
    kind: InputKind,
    /// Likeliest first.
    answers: [Answer; 3],
    /// Over all its answers: the belief, and the gap times the belief.
    belief: f32,
    moment_ns: f32,
    /// `around` is good while this is the current epoch.
    epoch: u32,
    around: Neighbourhood,
}

impl Input {
    /// Its likeliest gap, or else the mean of many, which is vague. `None` if nothing is believed to answer it.
    fn gap(&self) -> Option<(f32, bool)> {
        match self.answers[0] {
            Answer { gap_ns, belief } if belief > 0.4 => Some((gap_ns, false)),
            _ => (self.belief > 0.3).then(|| ((self.moment_ns / self.belief).max(0.0), true)),
        }
    }
}

#[derive(Default)]
pub struct Inputs {
    inputs: VecDeque<Input>,
    first: InputId,
    epoch: u32,
}

impl Inputs {
    pub fn push(&mut self, arrived_ns: i64, kind: InputKind) -> InputId {
        self.inputs.push_back(Input { arrived_ns, kind, epoch: self.epoch.wrapping_sub(1), ..Input::default() });
        self.first.wrapping_add(self.inputs.len() as InputId - 1)
    }

    /// Drops the inputs that no request starting from `needed_ns` on can need.
    pub fn trim(&mut self, needed_ns: i64, watermark_ns: i64) {
        let from_ns = needed_ns.max(watermark_ns - KEPT_NS);
        while self.inputs.get(SEARCH_PLACES).is_some_and(|input| input.arrived_ns < from_ns)
            || self.inputs.len() > KEPT_MAX
        {
            self.inputs.pop_front();
            self.first = self.first.wrapping_add(1);
        }
    }

    /// Adds to, or takes from, the belief that this input was answered after this gap.
    pub fn believe(&mut self, id: InputId, gap_ns: f32, change: f32) {
        let Some(Input { answers, belief, moment_ns, .. }) = self.inputs.get_mut(id.wrapping_sub(self.first) as usize)
        else {
            return;
        };
        (*belief, *moment_ns) = (*belief + change, *moment_ns + change * gap_ns);
        match answers.iter().position(|answer| answer.gap_ns == gap_ns) {
            Some(place) => answers[place].belief = (answers[place].belief + change).max(0.0),
            None if change > answers[2].belief => answers[2] = Answer { gap_ns, belief: change },
            None => return,
        }
        for place in [0, 1, 0] {
            if answers[place].belief < answers[place + 1].belief {
                answers.swap(place, place + 1);
            }
        }
    }

    /// Makes neighbourhoods reflect the beliefs as they now are.
    pub fn refresh(&mut self) {
        self.epoch = self.epoch.wrapping_add(1);
    }

    pub fn around(&mut self, id: InputId) -> Option<&Neighbourhood> {
        let place = id.wrapping_sub(self.first) as usize;
        if self.inputs.get(place)?.epoch != self.epoch {
            self.inputs[place].around = self.survey(place);
            self.inputs[place].epoch = self.epoch;
        }
        Some(&self.inputs[place].around)
    }

    fn survey(&self, place: usize) -> Neighbourhood {
        let input = &self.inputs[place];
        let mut around = Neighbourhood { own_ns: input.answers[0].gap_ns, ..Neighbourhood::default() };
        for (side, direction) in around.sides.iter_mut().zip([-1, 1]) {
            let places = (1..=SEARCH_PLACES as isize).map(|distance| place.wrapping_add_signed(distance * direction));
            for neighbour in places.map_while(|place| self.inputs.get(place)) {
                let (arrived_ns, is_kin) =
                    ((neighbour.arrived_ns - input.arrived_ns) as f32, neighbour.kind.is_kin_of(input.kind));
                let Some((gap_ns, is_vague)) = neighbour.gap().filter(|_| is_kin || !side.wants_kin()) else {
                    continue;
                };
                if !side.push(arrived_ns, arrived_ns + gap_ns, is_kin, is_vague) {
                    break;
                }
            }
        }
        around
    }
}
