//! Whose a message may be: a few weights, each for one request in one of the message's stances.

use super::graph::RequestId;

pub const LABELS_MAX: usize = 16;
pub const STANCES_MAX: usize = 8;

/// A stance, and a request by how much older it is than the newest that the message could belong to.
#[inline]
fn key(newest: RequestId, request: RequestId, stance: usize) -> u32 {
    (newest.wrapping_sub(request).wrapping_mul(STANCES_MAX) | stance) as u32
}

#[derive(Clone, Copy)]
pub struct Label {
    pub request: RequestId,
    pub stance: usize,
    pub weight: f32,
}

#[derive(Clone, Copy, Default)]
pub struct Labels {
    newest: RequestId,
    keys: [u32; LABELS_MAX],
    /// Zero from the first unused place on.
    weights: [f32; LABELS_MAX],
    /// A bit for each label of each stance.
    by_stance: [u16; STANCES_MAX],
}

impl Labels {
    /// One request, with a weight for each stance.
    pub fn only(request: RequestId, weights: impl IntoIterator<Item = f32>) -> Self {
        let mut labels = Labels { newest: request, ..Labels::default() };
        weights
            .into_iter()
            .enumerate()
            .for_each(|(stance, weight)| labels.set(stance, Label { request, stance, weight }));
        labels
    }

    #[inline]
    fn set(&mut self, place: usize, Label { request, stance, weight }: Label) {
        (self.keys[place], self.weights[place]) = (key(self.newest, request, stance), weight);
        self.by_stance[stance] |= 1 << place;
    }

    /// Without branches, so that it compiles to a few vector instructions.
    #[inline]
    pub fn get(&self, request: RequestId, stance: usize) -> f32 {
        let wanted = key(self.newest, request, stance);
        let bits = |place: usize| self.weights[place].to_bits() & u32::from(self.keys[place] == wanted).wrapping_neg();
        f32::from_bits((0..LABELS_MAX).fold(0, |all, place| all | bits(place)))
    }

    /// In any stance.
    #[inline]
    pub fn of(&self, request: RequestId) -> f32 {
        self.iter().filter(|label| label.request == request).map(|label| label.weight).sum()
    }

    #[inline]
    fn at(&self, place: usize) -> Label {
        let key = self.keys[place] as usize;
        Label { request: self.newest - key / STANCES_MAX, stance: key % STANCES_MAX, weight: self.weights[place] }
    }

    #[inline]
    pub fn in_stance(&self, stance: u8) -> impl Iterator<Item = Label> {
        let mut bits = self.by_stance[usize::from(stance) % STANCES_MAX];
        std::iter::from_fn(move || {
            let place = (bits != 0).then(|| bits.trailing_zeros() as usize % LABELS_MAX)?;
            bits &= bits - 1;
            Some(self.at(place))
        })
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Label> + Clone {
        (0..LABELS_MAX).take_while(|&place| self.weights[place] > 0.0).map(|place| self.at(place))
    }
}

#[derive(Clone, Copy)]
pub struct Summand {
    pub label: Label,
    /// Its weight, times what the other side of the message says of it.
    pub belief: f32,
}

/// Labels that are being summed.
pub struct Sum {
    pub summands: Vec<Summand>,
    /// By a hash of the label. It is never cleared, and a rare collision only splits a label in two.
    places: Box<[u16; 4096]>,
}

impl Default for Sum {
    fn default() -> Self {
        Sum { summands: Vec::new(), places: Box::new([0; 4096]) }
    }
}

impl Sum {
    #[inline]
    pub fn add(&mut self, label: Label) {
        let place = &mut self.places[(key(label.request, 0, label.stance).wrapping_mul(0x9e37_79b1) >> 20) as usize];
        let known = self.summands.get_mut(usize::from(*place));
        match known.filter(|it| (it.label.request, it.label.stance) == (label.request, label.stance)) {
            Some(known) => known.label.weight += label.weight,
            None => {
                *place = self.summands.len() as u16;
                self.summands.push(Summand { label, belief: 0.0 });
            }
        }
    }

    /// Keeps the `most` that have the greatest shares of all the weight and of all the belief, and hands over the rest.
    #[inline]
    pub fn best(&mut self, newest: RequestId, most: usize, totals: [f32; 2], mut rest: impl FnMut(Label)) -> Labels {
        let [per_weight, per_belief] = totals.map(f32::recip);
        let rank = |it: &Summand| {
            if it.label.weight > 0.0 { it.label.weight * per_weight + it.belief * per_belief } else { 0.0 }
        };
        if self.summands.len() > most {
            self.summands.select_nth_unstable_by_key(most, |it| !rank(it).to_bits());
        }
        let (mut labels, mut count) = (Labels { newest, ..Labels::default() }, 0);
        for (place, summand @ &Summand { label, .. }) in self.summands.iter().enumerate() {
            let weight = label.weight * per_weight;
            if place < most
                && rank(summand) > SHARE_MIN
                && weight > TINY
                && labels.get(label.request, label.stance) == 0.0
            {
                labels.set(count, Label { weight, ..label });
                count += 1;
            } else {
                rest(label);
            }
        }
        labels
    }
}

const SHARE_MIN: f32 = 1e-3;
/// Smaller shares are not kept, since products of a few would be subnormal, and slow.
pub const TINY: f32 = 1e-12;
