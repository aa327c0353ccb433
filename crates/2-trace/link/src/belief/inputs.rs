//! A process's recent inputs in order of arrival, each with the messages believed to answer it.

use super::affinity::InputKind;
use crate::model::forecast::{Blend, Forecast};
use crate::model::lag::{self, Lag, NEIGHBOURS, Neighbour};
use crate::share::Share;

/// Counts all the inputs ever added, wrapping.
pub type InputId = u32;

/// How far to look for neighbours whose answer is known.
const SEARCH_PLACES: u32 = 16;
/// A changed answer spoils the forecasts this many places away. Few inputs have neighbours further off.
const SPOILED_PLACES: u32 = 6;
/// A smaller change in the mean of several gaps spoils nothing.
const VAGUE_CHANGE_MIN: f32 = 0.1;
const KEPT_NS: i64 = 8_000_000_000;
const KEPT_MAX: u32 = 1 << 17;

#[derive(Clone, Copy, Default)]
struct Answer {
    gap_ns: f32,
    belief: f32,
}

#[derive(Clone, Copy, Default)]
struct Answers {
    /// Likeliest first.
    likeliest: [Answer; 3],
    /// Over all of them: the belief, and the gap times the belief.
    belief: f32,
    moment_ns: f32,
}

impl Answers {
    fn believe(&mut self, gap_ns: f32, change: f32) {
        (self.belief, self.moment_ns) = (self.belief + change, self.moment_ns + change * gap_ns);
        let answers = &mut self.likeliest;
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

    /// The likeliest gap, or else the mean of many, which is vague. `None` if nothing is believed.
    fn gap(&self) -> Option<(f32, bool)> {
        match self.likeliest[0] {
            Answer { gap_ns, belief } if belief > 0.4 => Some((gap_ns, false)),
            _ => (self.belief > 0.3).then(|| ((self.moment_ns / self.belief).max(0.0), true)),
        }
    }
}

/// What an input shows to its neighbours.
#[derive(Clone, Copy, Default)]
struct Input {
    arrived_ns: i64,
    gap_ns: f32,
    kind: InputKind,
    level: u8,
    is_vague: bool,
}

/// One bit for each input, in a ring.
#[derive(Default)]
struct Flags(Vec<u32>);

impl Flags {
    fn word(&self, id: InputId) -> usize {
        (id / 32) as usize & (self.0.len() - 1)
    }

    /// The lowest bit is that of `first`.
    fn from(&self, first: InputId) -> u32 {
        let (low, high) = (self.0[self.word(first)], self.0[self.word(first.wrapping_add(32))]);
        ((u64::from(high) << 32 | u64::from(low)) >> (first % 32)) as u32
    }

    fn set(&mut self, id: InputId, is_set: bool) {
        let word = self.word(id);
        self.0[word] = self.0[word] & !(1 << (id % 32)) | u32::from(is_set) << (id % 32);
    }

    fn clear_around(&mut self, id: InputId) {
        let first = id.wrapping_sub(SPOILED_PLACES);
        let kept = !(((2_u64 << (2 * SPOILED_PLACES)) - 1) << (first % 32));
        let (low, high) = (self.word(first), self.word(first.wrapping_add(32)));
        self.0[low] &= kept as u32;
        self.0[high] &= (kept >> 32) as u32;
    }
}

/// Rings of one size, a power of two, indexed by the low bits of an id.
#[derive(Default)]
pub struct Inputs {
    inputs: Vec<Input>,
    answers: Vec<Answers>,
    blends: Vec<Blend>,
    /// Clear outside the inputs held, for which the rings have room to spare.
    answered: Flags,
    blended: Flags,
    first: InputId,
    len: u32,
}

impl Inputs {
    fn place(&self, id: InputId) -> usize {
        id as usize & (self.inputs.len() - 1)
    }

    fn holds(&self, id: InputId) -> bool {
        id.wrapping_sub(self.first) < self.len
    }

    pub fn push(&mut self, arrived_ns: i64, kind: InputKind) -> InputId {
        if (self.len + SEARCH_PLACES) as usize >= self.inputs.len() {
            self.resize((2 * self.inputs.len()).max(64));
        }
        let id = self.first.wrapping_add(self.len);
        let place = self.place(id);
        (self.inputs[place], self.answers[place]) =
            (Input { arrived_ns, kind, ..Input::default() }, Answers::default());
        self.blended.set(id, false);
        self.len += 1;
        id
    }

    fn resize(&mut self, size: usize) {
        let (inputs, answers) = (vec![Input::default(); size], vec![Answers::default(); size]);
        let [answered, blended] = [(); 2].map(|()| Flags(vec![0; size / 32]));
        let blends = vec![Blend::UNAIDED; size];
        let old = std::mem::replace(self, Inputs { inputs, answers, blends, answered, blended, ..*self });
        for id in (0..old.len).map(|count| old.first.wrapping_add(count)) {
            let (from, to) = (old.place(id), self.place(id));
            (self.inputs[to], self.answers[to]) = (old.inputs[from], old.answers[from]);
            self.answered.set(id, old.answered.from(id) & 1 == 1);
        }
    }

    /// Drops the inputs that no request starting from `needed_ns` on can need.
    pub fn trim(&mut self, needed_ns: i64, watermark_ns: i64) {
        let from_ns = needed_ns.max(watermark_ns - KEPT_NS);
        let is_old = |held: &Self| held.inputs[held.place(held.first.wrapping_add(SEARCH_PLACES))].arrived_ns < from_ns;
        while self.len > SEARCH_PLACES && (self.len > KEPT_MAX || is_old(self)) {
            self.answered.set(self.first, false);
            (self.first, self.len) = (self.first.wrapping_add(1), self.len - 1);
        }
        if self.inputs.len() > 16 * self.len.max(256) as usize {
            self.resize(self.inputs.len() / 2);
        }
    }

    /// Adds to, or takes from, the belief that this input was answered after this gap.
    pub fn believe(&mut self, id: InputId, gap_ns: f32, change: f32) {
        if !self.holds(id) {
            return;
        }
        let place = self.place(id);
        let (input, answers) = (&mut self.inputs[place], &mut self.answers[place]);
        answers.believe(gap_ns, change);
        let shown = (self.answered.from(id) & 1 == 1).then_some((input.gap_ns, input.is_vague));
        match (shown, answers.gap()) {
            (Some((shown_ns, true)), Some((gap_ns, true))) if (gap_ns - shown_ns).abs() < VAGUE_CHANGE_MIN * gap_ns => {
            }
            (shown, gap) if shown == gap => {}
            (_, gap) => {
                let (gap_ns, is_vague) = gap.unwrap_or_default();
                *input = Input { gap_ns, level: lag::level(gap_ns), is_vague, ..*input };
                self.answered.set(id, gap.is_some());
                self.blended.clear_around(id);
            }
        }
    }

    /// The inputs of the same kind that waited together with this one, and those of them that were answered out of turn.
    pub fn rivals(&self, id: InputId) -> Share {
        let is_answered = |id: &InputId| self.holds(*id) && self.answered.from(*id) & 1 == 1;
        let mut rivals = Share::default();
        let Some(own) = Some(id).filter(is_answered).map(|id| self.inputs[self.place(id)]) else { return rivals };
        for step in [1, u32::MAX] {
            let near = (1..=SEARCH_PLACES).map(|distance| id.wrapping_add(distance.wrapping_mul(step)));
            for other in near.filter(is_answered).map(|id| &self.inputs[self.place(id)]) {
                let later_ns = (other.arrived_ns - own.arrived_ns) as f32;
                if other.kind == own.kind && (-other.gap_ns..own.gap_ns).contains(&later_ns) {
                    rivals.add(1.0, f32::from((later_ns + other.gap_ns > own.gap_ns) != (step == 1)));
                }
            }
        }
        rivals
    }

    /// Makes all forecasts afresh, as after a change of the model.
    pub fn refresh(&mut self) {
        self.blended.0.fill(0);
    }

    #[inline]
    pub fn forecast<'a>(&mut self, id: InputId, lag: &'a Lag) -> Option<Forecast<'a>> {
        let (blend, own_ns) = self.blend(id, lag)?;
        Some(lag.forecast(blend, own_ns))
    }

    /// Teaches the lag that this input was answered after this gap.
    pub fn teach(&mut self, id: InputId, lag: &mut Lag, gap_ns: f32, belief: f32) {
        if let Some((blend, own_ns)) = self.blend(id, lag) {
            lag.observe(blend, own_ns, gap_ns, belief);
        }
    }

    #[inline]
    fn blend(&mut self, id: InputId, lag: &Lag) -> Option<(Blend, f32)> {
        let place = self.holds(id).then(|| self.place(id))?;
        if self.blended.from(id) & 1 == 0 {
            self.survey(id, lag);
        }
        Some((self.blends[place], self.answers[place].likeliest[0].gap_ns))
    }

    fn survey(&mut self, id: InputId, lag: &Lag) {
        let (place, mask) = (self.place(id), self.inputs.len() - 1);
        let (inputs, blend) = (&self.inputs[..=mask], &mut self.blends[place]);
        let earlier = (self.answered.from(id.wrapping_sub(SEARCH_PLACES)) as u16).reverse_bits();
        let later = self.answered.from(id.wrapping_add(1)) as u16;
        *blend = Blend::UNAIDED;
        let before = |distance| &inputs[place.wrapping_sub(distance) & mask];
        lag.blend(0, neighbours(&inputs[place], earlier, before), blend);
        lag.blend(1, neighbours(&inputs[place], later, |distance| &inputs[(place + distance) & mask]), blend);
        self.blended.set(id, true);
    }
}

/// The nearest inputs on one side that are `answered`, whose lowest bit stands for the next input.
#[inline(always)]
fn neighbours<'a>(
    input: &Input,
    mut answered: u16,
    at_distance: impl Fn(usize) -> &'a Input,
) -> impl Iterator<Item = Neighbour> {
    let (mut count, mut has_kin) = (0, false);
    std::iter::from_fn(move || {
        while answered != 0 {
            let Input { arrived_ns, gap_ns, kind, level, is_vague } =
                *at_distance(answered.trailing_zeros() as usize + 1);
            answered &= answered - 1;
            let is_kin = kind.is_kin_of(input.kind);
            has_kin |= is_kin;
            // The last place is kept for an input of the same kind, which may share a queue of its own.
            if has_kin || count + 1 < NEIGHBOURS {
                count += 1;
                return Some(Neighbour {
                    arrived_ns: (arrived_ns - input.arrived_ns) as f32,
                    gap_ns,
                    level,
                    is_kin,
                    is_vague,
                });
            }
        }
        None
    })
}
