//! How long a consumer takes to act on something, learned as it goes.

use reqpath_records::MILLISECOND_NS;

const CASES: f32 = 16.0;
/// Shorter times are all alike.
const GRAIN_MS: f32 = 0.1;
const SPREAD_MIN: f32 = 0.4;
/// Any process is held up now and then, for any time. This is the density of that time's logarithm.
const HELD_UP: f32 = 0.002;
const LONG_NS_MIN: i64 = 10 * MILLISECOND_NS;
/// Of a sleep or a timeout.
const STEADY_SPREAD: f32 = 0.02;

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

fn density_around(centre: f32, spread: f32, lag_ns: i64) -> f32 {
    let lag_ms = in_ms(lag_ns);
    (-(lag_ms.ln() - centre).abs() / spread).exp() / (2.0 * spread) / lag_ms
}

impl Lag {
    pub fn add(&mut self, lag_ns: i64) {
        let error = in_ms(lag_ns).ln() - self.centre;
        self.cases = CASES.min(self.cases + 1.0);
        self.centre += error / self.cases;
        self.spread = SPREAD_MIN.max(self.spread + (error.abs() - self.spread) / self.cases);
    }

    pub fn density(&self, lag_ns: i64) -> f32 {
        density_around(self.centre, self.spread, lag_ns) + HELD_UP / in_ms(lag_ns)
    }

    /// What has just taken long may well do so again, whatever it used to take: about as long, or just as long.
    pub fn density_after(&self, last_ns: i64, lag_ns: i64) -> f32 {
        if last_ns < LONG_NS_MIN {
            return self.density(lag_ns);
        }
        let again = |spread| density_around(in_ms(last_ns).ln(), spread, lag_ns);
        0.5 * self.density(lag_ns) + 0.25 * (again(SPREAD_MIN) + again(STEADY_SPREAD))
    }

    pub fn typical_ns(&self) -> i64 {
        (self.centre.exp() * MILLISECOND_NS as f32) as i64
    }
}
