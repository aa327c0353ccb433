//! How many spans one commit takes.
//!
//! On a full link each lot would otherwise hold all that gathered while the last was written, until one cannot be
//! written or read within a blob's time limit, and every attempt at it is in vain.

use std::time::Duration;

pub(super) const LOT_SPANS_MAX: usize = 1_000_000;
const LOT_SPANS_MIN: usize = 1_000;
/// What a lot's size may add to the time of its writing.
const TRANSFER_TIME_WANTED: Duration = Duration::from_millis(300);

pub(super) struct LotSize {
    pub spans: usize,
    /// Of the latest small lot. Smaller lots are no cure for a store that is slow to answer.
    latency: Duration,
}

impl Default for LotSize {
    fn default() -> Self {
        LotSize { spans: 4 * LOT_SPANS_MIN, latency: Duration::ZERO }
    }
}

impl LotSize {
    pub fn note(&mut self, spans: usize, took: Duration) {
        let is_small = spans < LOT_SPANS_MIN * 3 / 2;
        self.latency = if is_small { took } else { self.latency.min(took) };
        let wanted = match took > self.latency + TRANSFER_TIME_WANTED {
            true => spans / 2,
            false if took < self.latency + TRANSFER_TIME_WANTED / 4 && !is_small => self.spans.max(4 * spans),
            false => self.spans.max(2 * spans),
        };
        self.spans = wanted.clamp(LOT_SPANS_MIN, LOT_SPANS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn largest_lot(took: impl Fn(usize) -> Duration) -> usize {
        let mut size = LotSize::default();
        let lot = |_| {
            size.note(size.spans, took(size.spans));
            size.spans
        };
        (0..30).map(lot).skip(20).max().unwrap()
    }

    #[test]
    fn lots_shrink_on_a_full_link_and_not_for_a_store_that_is_slow_to_answer() {
        assert!(largest_lot(|spans| Duration::from_micros(200) * spans as u32) <= 8_000);
        assert_eq!(largest_lot(|_| Duration::from_secs(2)), LOT_SPANS_MAX);
    }
}
