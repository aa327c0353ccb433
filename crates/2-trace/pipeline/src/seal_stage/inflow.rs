//! Whether more spans come to be sealed than usual. That tells a seat that carries a burst from one that is slow.

use tokio::time::Instant;

/// In seconds: lately, and as a rule.
const MEMORIES: [f64; 2] = [4.0, 120.0];
const BURST_FACTOR: f64 = 1.1;

#[derive(Default)]
pub(super) struct Inflow {
    /// Spans and seconds, in sums that fade.
    sums: [(f64, f64); 2],
    noted: Option<Instant>,
}

impl Inflow {
    pub fn note(&mut self, spans: usize, now: Instant) {
        let passed = self.noted.replace(now).map_or(0.0, |noted| (now - noted).as_secs_f64());
        for (sum, memory) in self.sums.iter_mut().zip(MEMORIES) {
            let kept = (-passed / memory).exp();
            *sum = (sum.0 * kept + spans as f64, sum.1 * kept + memory * (1.0 - kept));
        }
    }

    pub fn is_burst(&self) -> bool {
        let [lately, usually] = self.sums.map(|(spans, seconds)| spans / seconds);
        lately > BURST_FACTOR * usually
    }
}
