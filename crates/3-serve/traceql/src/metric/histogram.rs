//! Counts of values in buckets that grow with them, so that any quantile is found within a fixed share of itself.

use serde::{Deserialize, Serialize};

/// Each doubling has 32 buckets, so a bucket is at most 3.2% wide.
const FRACTION_BITS: u32 = 5;
const SHIFT: u32 = f32::MANTISSA_DIGITS - 1 - FRACTION_BITS;
/// Smaller magnitudes count as zero. Only confidences are fractions, and they are kept to a thousandth.
const SMALLEST: f32 = 1.0 / 1024.0;
/// Room that is added beyond a new bucket, so that the counts seldom move.
const SPARE_BUCKETS: i32 = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Histogram {
    first: i32,
    counts: Vec<u32>,
}

/// A float's leading bits are its logarithm, roughly.
#[inline]
pub(super) fn bucket_of(value: f64) -> i32 {
    let place = ((value.abs() as f32).to_bits() >> SHIFT).saturating_sub((SMALLEST.to_bits() >> SHIFT) - 1) as i32;
    if value < 0.0 { -place } else { place }
}

/// The lower one first.
fn edges_of(bucket: i32) -> [f64; 2] {
    let edge = |place: u32| f64::from(f32::from_bits((place + (SMALLEST.to_bits() >> SHIFT) - 1) << SHIFT));
    let [near, far] = [bucket.unsigned_abs(), bucket.unsigned_abs() + 1].map(edge);
    match bucket.signum() {
        0 => [0.0, 0.0],
        1 => [near, far],
        _ => [-far, -near],
    }
}

impl Histogram {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.counts[..])
    }

    #[inline]
    pub fn add(&mut self, bucket: i32, count: u32) {
        if bucket.wrapping_sub(self.first) as usize >= self.counts.len() {
            self.cover(bucket - SPARE_BUCKETS, bucket + SPARE_BUCKETS);
        }
        let sum = &mut self.counts[(bucket - self.first) as usize];
        *sum = sum.saturating_add(count);
    }

    /// Makes room for the buckets from `first` to just before `end`.
    #[cold]
    fn cover(&mut self, first: i32, end: i32) {
        if self.counts.is_empty() {
            self.first = first;
        }
        let added = (self.first - first).max(0);
        self.counts.splice(..0, std::iter::repeat_n(0, added as usize));
        self.first -= added;
        self.counts.resize(self.counts.len().max((end - self.first).max(0) as usize), 0);
    }

    pub fn merge(&mut self, other: &Histogram) {
        if !other.counts.is_empty() {
            self.cover(other.first, other.first + other.counts.len() as i32);
            let own = &mut self.counts[(other.first - self.first) as usize..];
            own.iter_mut().zip(&other.counts).for_each(|(count, more)| *count = count.saturating_add(*more));
        }
    }

    /// Of the value with this rank, from one. Values are taken to lie evenly in their bucket.
    pub fn estimate(&self, rank: u64) -> Option<f64> {
        let mut below = 0;
        (self.first..).zip(&self.counts).find_map(|(bucket, &count)| {
            below += u64::from(count);
            let after = below.checked_sub(rank)?;
            let [low, high] = edges_of(bucket);
            Some(high - (high - low) * (after as f64 + 0.5) / f64::from(count))
        })
    }
}
