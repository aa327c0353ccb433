//! How long a consumer takes to act on something, learned as it goes.

use reqpath_records::MILLISECOND_NS;

const CASES: f32 = 16.0;
/// Shorter times are all alike.
const GRAIN_MS: f32 = 0.1;
const SPREAD_MIN: f32 = 0.4;
/// Any process is held up now and then, for any time. This is the density of that time's logarithm.
const HELD_UP: f32 = 0.002;

/// A Laplace distribution of the logarithm of milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Lag {
    cases: f32,
    centre: f32,
    spread: f32,
}

impl Default for Lag {
    fn default() -> Self {
        Lag { cases: 1.0, centre: 0.0, spread: 1.5 }
    }
}

fn in_ms(lag_ns: i64) -> f32 {
    lag_ns.max(0) as f32 / MILLISECOND_NS as f32 + GRAIN_MS
}

impl Lag {
    pub fn add(&mut self, lag_ns: i64) {
        let error = in_ms(lag_ns).ln() - self.centre;
        self.cases = CASES.min(self.cases + 1.0);
        self.centre += error / self.cases;
        self.spread = SPREAD_MIN.max(self.spread + (error.abs() - self.spread) / self.cases);
    }

    pub fn density(&self, lag_ns: i64) -> f32 {
        let lag_ms = in_ms(lag_ns);
        ((-(lag_ms.ln() - self.centre).abs() / self.spread).exp() / (2.0 * self.spread) + HELD_UP) / lag_ms
    }

    pub fn typical_ns(&self) -> i64 {
        (self.centre.exp() * MILLISECOND_NS as f32) as i64
    }
}
