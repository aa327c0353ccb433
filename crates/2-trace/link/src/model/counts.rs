//! Soft counts that fade, and are saved as a byte each.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy)]
pub struct Counts<const N: usize>(pub [f32; N]);

/// Saved counts are rounded to a twelfth of an octave, and those under the least are lost.
const CODES_PER_OCTAVE: f32 = 12.0;
const SAVED_COUNT_MIN: f32 = 1.0 / 32.0;
/// Smaller counts are dropped before they fade into slow, subnormal numbers.
const COUNT_MIN: f32 = 1e-6;

impl<const N: usize> Default for Counts<N> {
    fn default() -> Self {
        Counts([0.0; N])
    }
}

impl<const N: usize> Counts<N> {
    pub fn total(&self) -> f32 {
        // Four sums at once are one vector instruction.
        let (fours, rest) = self.0.as_chunks::<4>();
        let sums = fours.iter().fold([0.0; 4], |sums: [f32; 4], four| std::array::from_fn(|at| sums[at] + four[at]));
        sums.iter().chain(rest).sum()
    }

    pub fn fade(&mut self, kept: f32) {
        self.0.iter_mut().for_each(|count| *count = if *count > COUNT_MIN { *count * kept } else { 0.0 });
    }
}

impl<const N: usize> Serialize for Counts<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encode = |count: f32| ((count / SAVED_COUNT_MIN).log2() * CODES_PER_OCTAVE).round() as u8;
        let codes = self.0.map(|count| if count > SAVED_COUNT_MIN { encode(count) } else { 0 });
        let end = codes.iter().rposition(|&code| code > 0).map_or(0, |last| last + 1);
        let first = codes[..end].iter().position(|&code| code > 0).unwrap_or(0);
        (first, &codes[first..end]).serialize(serializer)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Counts<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (first, codes) = <(usize, Vec<u8>)>::deserialize(deserializer)?;
        let mut counts = Self::default();
        for (count, code) in counts.0.iter_mut().skip(first).zip(codes).filter(|(_, code)| *code > 0) {
            *count = SAVED_COUNT_MIN * (f32::from(code) / CODES_PER_OCTAVE).exp2();
        }
        Ok(counts)
    }
}
