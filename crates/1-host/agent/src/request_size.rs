//! How much one request carries.
//!
//! It falls after a failure or push-back, or a fleet's vain attempts would take several times the network that its spans
//! do. It doubles with each request that is taken whole, but not past what the link carries before another node is asked
//! too: that request would share a link that is full already.

use std::time::Duration;

const BYTES_WARY: usize = 64 << 10;
const BYTES_MIN: usize = 1 << 10;
const BYTES_MAX: usize = 2 << 20;

pub(crate) struct RequestSize {
    /// A request has at least one batch all the same.
    pub bytes: usize,
    /// Of the answers since it last fell. It stands for the part of a round trip that is not the link's.
    quickest: Duration,
}

impl RequestSize {
    pub fn new() -> Self {
        RequestSize { bytes: BYTES_WARY, quickest: Duration::MAX }
    }

    /// For a backlog, which fills every request, on a link of which nothing is known.
    pub fn least() -> Self {
        RequestSize { bytes: BYTES_MIN, ..Self::new() }
    }

    pub fn fall(&mut self) {
        *self = RequestSize { bytes: (self.bytes / 4).clamp(BYTES_MIN, BYTES_WARY), ..Self::new() };
    }

    /// For a request that was taken whole.
    pub fn rise(&mut self, took: Duration, head_start: Duration) {
        self.quickest = self.quickest.min(took);
        let bytes = match 2 * took - self.quickest {
            doubled if 8 * doubled < head_start => (2 * self.bytes).max(BYTES_WARY / 8),
            doubled if doubled < head_start.mul_f64(0.75) || took < self.quickest.mul_f64(1.25) => 2 * self.bytes,
            _ => self.bytes,
        };
        self.bytes = bytes.min(BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD_START: Duration = Duration::from_millis(1500);

    /// After failures. Returns the last size, and how many requests outlasted their head start.
    fn ship(latency_s: f64, bytes_per_s: f64) -> (usize, usize) {
        let (mut size, mut overruns) = (RequestSize::new(), 0);
        (0..5).for_each(|_| size.fall());
        for _ in 0..20 {
            let took = Duration::from_secs_f64(latency_s + size.bytes as f64 / bytes_per_s);
            overruns += usize::from(took > HEAD_START);
            size.rise(took, HEAD_START);
        }
        (size.bytes, overruns)
    }

    #[test]
    fn requests_fit_a_narrow_link_and_grow_on_a_slow_cluster() {
        assert_eq!([4e3, 50e3].map(|bytes_per_s| ship(0.1, bytes_per_s)), [(4 << 10, 0), (32 << 10, 0)]);
        assert_eq!([0.1, 1.2].map(|latency_s| ship(latency_s, 1e8)), [(BYTES_MAX, 0); 2]);
    }
}
