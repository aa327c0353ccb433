//! Whose a message may be: a few weights, each for one request in one of the message's stances.

use std::hint::select_unpredictable;

use super::graph::RequestId;

pub const LABELS_MAX: usize = 16;
pub const STANCES_MAX: usize = 8;
const SHARE_MIN: f32 = 1e-3;
/// Smaller shares are not kept, since products of a few would be subnormal, and slow.
pub const TINY: f32 = 1e-12;
/// No sum has nearly as many, and the last takes what would not fit.
const SUMMANDS_MAX: usize = 4096;
/// Requests that are an eighth as far apart share their places, which only splits a label in two.
const PLACES: usize = 1 << 14;

/// A request, and in the low bits a stance.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Key(u32);

impl Key {
    #[inline(always)]
    pub fn of(request: RequestId, stance: usize) -> Self {
        Key(request * STANCES_MAX as u32 + stance as u32)
    }

    #[inline(always)]
    pub fn request(self) -> RequestId {
        self.0 / STANCES_MAX as u32
    }

    #[inline(always)]
    pub fn stance(self) -> usize {
        self.0 as usize % STANCES_MAX
    }
}

#[derive(Clone, Copy)]
pub struct Label {
    pub request: RequestId,
    pub stance: usize,
    pub weight: f32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(16))]
pub struct Labels {
    /// Both are zero from the first unused place on.
    keys: [Key; LABELS_MAX],
    weights: [f32; LABELS_MAX],
    /// A bit for each label of each stance.
    by_stance: [u16; STANCES_MAX],
}

impl Labels {
    /// One request, with a weight for each stance.
    #[inline]
    pub fn only(request: RequestId, weights: impl IntoIterator<Item = f32>) -> Self {
        let mut labels = Labels::default();
        weights.into_iter().enumerate().for_each(|(stance, it)| labels.set(stance, Key::of(request, stance), it));
        labels
    }

    #[inline(always)]
    fn set(&mut self, place: usize, key: Key, weight: f32) {
        (self.keys[place % LABELS_MAX], self.weights[place % LABELS_MAX]) = (key, weight);
        self.by_stance[key.stance()] |= 1 << (place % LABELS_MAX);
    }

    /// Without branches, so that it compiles to a few vector instructions.
    #[inline(always)]
    pub fn get(&self, request: RequestId, stance: usize) -> f32 {
        let wanted = Key::of(request, stance);
        let bits = |place: usize| self.weights[place].to_bits() & u32::from(self.keys[place] == wanted).wrapping_neg();
        f32::from_bits((0..LABELS_MAX).fold(0, |all, place| all | bits(place)))
    }

    /// In any stance.
    #[inline]
    pub fn of(&self, request: RequestId) -> f32 {
        let mut sums = [0.0; 4];
        for (place, (key, &weight)) in self.keys.iter().zip(&self.weights).enumerate() {
            sums[place % 4] += if key.request() == request { weight } else { 0.0 };
        }
        sums.into_iter().sum()
    }

    #[inline(always)]
    fn at(&self, place: usize) -> Label {
        let key = self.keys[place];
        Label { request: key.request(), stance: key.stance(), weight: self.weights[place] }
    }

    #[inline(always)]
    pub fn in_stance(&self, stance: u8) -> impl Iterator<Item = Label> {
        let mut bits = u32::from(self.by_stance[usize::from(stance) % STANCES_MAX]);
        std::iter::from_fn(move || {
            let place = (bits != 0).then(|| bits.trailing_zeros() as usize % LABELS_MAX)?;
            bits &= bits - 1;
            Some(self.at(place))
        })
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = Label> + Clone {
        (0..LABELS_MAX).take_while(|&place| self.weights[place] > 0.0).map(|place| self.at(place))
    }
}

#[derive(Clone, Copy, Default)]
pub struct Summand {
    pub key: Key,
    pub weight: f32,
    /// What the other side of the message says of it.
    pub other: f32,
    /// Both sides together.
    pub belief: f32,
}

/// Labels that are being summed.
pub struct Sum {
    count: usize,
    summands: Box<[Summand; SUMMANDS_MAX]>,
    /// By the low bits of a key. It is never cleared.
    places: Box<[u16; PLACES]>,
    /// Each a summand's rank, above its place.
    ranks: Box<[u32; SUMMANDS_MAX]>,
}

impl Default for Sum {
    fn default() -> Self {
        let (summands, places, ranks) = (Box::new([Summand::default(); _]), Box::new([0; _]), Box::new([0; _]));
        Sum { count: 0, summands, places, ranks }
    }
}

impl Sum {
    pub fn clear(&mut self) {
        self.count = 0;
    }

    #[inline(always)]
    pub fn summands(&mut self) -> &mut [Summand] {
        &mut self.summands[..self.count % SUMMANDS_MAX]
    }

    #[inline(always)]
    fn place_of(&self, key: Key) -> (usize, bool) {
        let place = usize::from(self.places[key.0 as usize % PLACES]) % SUMMANDS_MAX;
        (place, (place < self.count) & (self.summands[place].key == key))
    }

    /// Half of the labels are new, and a branch on that would be mispredicted.
    #[inline(always)]
    pub fn add(&mut self, key: Key, weight: f32) -> &mut Summand {
        let (known, is_known) = self.place_of(key);
        let earlier = f32::from_bits(self.summands[known].weight.to_bits() & u32::from(is_known).wrapping_neg());
        let place = select_unpredictable(is_known, known, self.count) % SUMMANDS_MAX;
        self.places[key.0 as usize % PLACES] = place as u16;
        self.count += usize::from(!is_known & (self.count < SUMMANDS_MAX - 1));
        self.summands[place] = Summand { key, weight: earlier + weight, other: 0.0, belief: 0.0 };
        &mut self.summands[place]
    }

    /// The three requests with the most belief in any stance, each with its share of `all`.
    #[inline]
    pub fn likeliest_owners(&mut self, stances: usize, greatest: f32, all: f32) -> [(RequestId, f32); 3] {
        let mut owners = [(0, 0.0); 3];
        let mut least = 0.05 * greatest;
        for &Summand { key, belief, .. } in &self.summands[..self.count] {
            let request = key.request();
            if belief > least && owners.iter().all(|owner| owner.0 != request) {
                let in_stance = |stance| match self.place_of(Key::of(request, stance)) {
                    (place, true) if stance != key.stance() => self.summands[place].belief,
                    _ => 0.0,
                };
                let mut owner = (request, belief + (0..stances).map(in_stance).sum::<f32>());
                for known in &mut owners {
                    (*known, owner) = if owner.1 > known.1 { (owner, *known) } else { (*known, owner) };
                }
                least = least.max(0.5 * owners[2].1);
            }
        }
        owners.iter_mut().for_each(|owner| owner.1 /= all);
        owners
    }

    /// Keeps the `most` that have the greatest shares of all the weight and of all the belief.
    /// Returns those, and by stance the weight of the rest.
    #[inline]
    pub fn best(&mut self, most: usize, totals: [f32; 2]) -> (Labels, [f32; STANCES_MAX]) {
        let (per_weight, per_belief, mut count) = (totals[0].recip(), totals[1].recip(), 0);
        for (place, it) in self.summands[..self.count].iter().enumerate() {
            let (share, mask) = (it.weight * per_weight, SUMMANDS_MAX as u32 - 1);
            let rank = share + it.belief * per_belief;
            self.ranks[count % SUMMANDS_MAX] = !(rank.to_bits() | mask) | place as u32;
            count += usize::from((rank > SHARE_MIN) & (share > TINY));
        }
        if count > most {
            self.ranks[..count].select_nth_unstable(most);
        }
        let (mut labels, mut kept, mut rest) = (Labels::default(), 0, [0.0; STANCES_MAX]);
        for place in self.ranks[..count.min(most)].iter().map(|&rank| rank as usize % SUMMANDS_MAX) {
            let Summand { key, weight, .. } = self.summands[place];
            // A label may have been split.
            if labels.get(key.request(), key.stance()) == 0.0 {
                labels.set(kept, key, weight * per_weight);
                (self.summands[place].weight, kept) = (0.0, kept + 1);
            }
        }
        self.summands().iter().for_each(|it| rest[it.key.stance()] += it.weight);
        (labels, rest)
    }
}
