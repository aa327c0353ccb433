//! Counts that add up.

use std::cmp::Reverse;
use std::sync::LazyLock;

use crate::figures::{Durations, TAIL_FROM_NS};
use reqpath_records::TraceId;

use crate::Load;

const EXAMPLES_MAX: usize = 3;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Tally {
    pub count: u64,
    pub failed: u64,
    /// For spans, their own time on critical paths in microseconds. For failures, their confidence in thousandths.
    pub amount: u64,
    pub latency: Histogram,
    /// With their doubt in thousandths; the surest and then the newest first.
    pub examples: Vec<(u16, Reverse<TraceId>)>,
}

impl Tally {
    pub fn merge(&mut self, other: &Tally) {
        self.count += other.count;
        self.failed += other.failed;
        self.amount = self.amount.saturating_add(other.amount);
        self.latency.merge(&other.latency);
        self.add_examples(&other.examples);
    }

    pub fn scale(&mut self, factor: u64) {
        let figures = [&mut self.count, &mut self.failed, &mut self.amount, &mut self.latency.sum_us];
        figures.into_iter().chain(&mut self.latency.counts).for_each(|it| *it = it.saturating_mul(factor));
    }

    pub fn add_examples(&mut self, examples: &[(u16, Reverse<TraceId>)]) {
        if !examples.is_empty() {
            self.examples.extend_from_slice(examples);
            self.examples.sort_unstable();
            self.examples.dedup();
            self.examples.truncate(EXAMPLES_MAX);
        }
    }

    pub fn load(&self) -> Load {
        let ended: u64 = self.latency.counts.iter().sum();
        let quantile_ns = |share: f64| self.latency.value_ns((ended as f64 * share).ceil() as u64);
        Load {
            count: self.count,
            failed: self.failed,
            mean_ns: (self.latency.sum_us as f64 * 1000.0 / ended.max(1) as f64) as i64,
            p50_ns: quantile_ns(0.5),
            p90_ns: quantile_ns(0.9),
            p99_ns: quantile_ns(0.99),
        }
    }
}

pub(crate) fn microseconds(duration_ns: i64) -> u64 {
    (duration_ns.max(0) as u64 + 500) / 1000
}

/// Four buckets to each doubling, from one microsecond: the exponent and first two fraction bits of a float.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Histogram {
    pub sum_us: u64,
    pub first_bucket: u8,
    pub counts: Vec<u64>,
}

const BUCKET_SHIFT: u32 = 21;
const TAIL_BUCKET: usize = ((((TAIL_FROM_NS / 1000.0) as f32).to_bits() - ONE_BITS) >> BUCKET_SHIFT) as usize;
const ONE_BITS: u32 = 1_f32.to_bits();

#[inline]
pub(super) fn bucket_of(duration_us: u64) -> u8 {
    (((duration_us.max(1) as i64 as f32).to_bits() - ONE_BITS) >> BUCKET_SHIFT) as u8
}

impl Histogram {
    fn merge(&mut self, other: &Histogram) {
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
        if !other.counts.is_empty() {
            let window = self.window(other.first_bucket, other.counts.len());
            window.iter_mut().zip(&other.counts).for_each(|(count, more)| *count += more);
        }
    }

    /// The counts of these buckets, after making room for them.
    fn window(&mut self, first_bucket: u8, buckets: usize) -> &mut [u64] {
        if self.counts.is_empty() {
            self.counts.reserve(if buckets > 1 { buckets } else { 8 });
            self.first_bucket = first_bucket;
        } else if first_bucket < self.first_bucket {
            self.counts.splice(..0, std::iter::repeat_n(0, (self.first_bucket - first_bucket).into()));
            self.first_bucket = first_bucket;
        }
        let start = usize::from(first_bucket - self.first_bucket);
        self.counts.resize(self.counts.len().max(start + buckets), 0);
        &mut self.counts[start..start + buckets]
    }

    /// With their numbers.
    pub fn buckets(&self) -> impl Iterator<Item = (usize, f64)> {
        (self.first_bucket.into()..).zip(self.counts.iter().map(|&count| count as f64))
    }

    /// Those that it has, each with its count.
    pub fn values_ns(&self) -> impl Iterator<Item = (f64, f64)> {
        self.buckets().filter(|&(_, count)| count > 0.0).map(|(bucket, count)| (middle_ns(bucket), count))
    }

    pub fn durations(&self) -> Durations {
        let mut sums = Durations { ns: self.sum_us as f64 * 1000.0, ..Durations::default() };
        for (&(value_ns, logarithm), &count) in MIDDLES[self.first_bucket.into()..].iter().zip(&self.counts) {
            let count = count as f64;
            sums += Durations { count, ns: 0.0, squares: count * value_ns * value_ns, logarithms: count * logarithm };
        }
        sums
    }

    /// As [`Figures::tail`](crate::figures::Figures::tail), whose buckets are the last of these.
    pub fn tail(&self) -> Vec<f64> {
        let used = self.counts.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1);
        let (first, mut longer) = (usize::from(self.first_bucket), 0);
        let mut tail = vec![0.0; (first + used).saturating_sub(TAIL_BUCKET)];
        for (place, sum) in tail.iter_mut().enumerate().rev() {
            longer += (TAIL_BUCKET + place).checked_sub(first).map_or(0, |at| self.counts[at]);
            *sum = longer as f64;
        }
        tail
    }

    /// The value of this rank, counted from one.
    pub fn value_ns(&self, rank: u64) -> i64 {
        let mut below = 0;
        let reaches = |count: &u64| {
            below += count;
            below >= rank
        };
        self.counts.iter().position(reaches).map_or(0, |place| middle_ns(usize::from(self.first_bucket) + place) as i64)
    }
}

/// For each bucket: the point that is least wrong, and its logarithm.
static MIDDLES: LazyLock<[(f64, f64); 256]> = LazyLock::new(|| {
    let edge_us = |bucket: usize| f64::from(f32::from_bits(ONE_BITS + ((bucket.min(255) as u32) << BUCKET_SHIFT)));
    std::array::from_fn(|bucket| 2000.0 / (1.0 / edge_us(bucket) + 1.0 / edge_us(bucket + 1))).map(|ns| (ns, ns.ln()))
});

fn middle_ns(bucket: usize) -> f64 {
    MIDDLES[bucket.min(255)].0
}
