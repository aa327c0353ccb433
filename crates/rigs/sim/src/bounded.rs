//! The numbers of a workload file. Each refuses values out of its range while parsing, so the error has a line.

use rand::Rng as _;
use rand_distr::StandardNormal;
use serde::Deserialize;

use crate::Rng;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "f64")]
pub struct Within<const MIN: u32, const MAX: u32>(pub f64);

impl<const MIN: u32, const MAX: u32> TryFrom<f64> for Within<MIN, MAX> {
    type Error = String;

    fn try_from(value: f64) -> Result<Self, String> {
        let allowed = f64::from(MIN)..=f64::from(MAX);
        allowed.contains(&value).then_some(Within(value)).ok_or_else(|| format!("{value} is not from {MIN} to {MAX}"))
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "u32")]
pub struct Count<const MIN: u32, const MAX: u32>(pub u32);

impl<const MIN: u32, const MAX: u32> TryFrom<u32> for Count<MIN, MAX> {
    type Error = String;

    fn try_from(value: u32) -> Result<Self, String> {
        Within::<MIN, MAX>::try_from(f64::from(value)).map(|_| Count(value))
    }
}

impl<const MIN: u32, const MAX: u32> Default for Count<MIN, MAX> {
    fn default() -> Self {
        Count(MIN)
    }
}

pub type Share = Within<0, 1>;
pub type Amount = Within<0, 1_000_000>;

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(transparent)]
pub struct Factor(pub Within<0, 1000>);

impl Factor {
    pub fn get(self) -> f64 {
        self.0.0
    }
}

impl Default for Factor {
    fn default() -> Self {
        Factor(Within(1.0))
    }
}

/// Written `[median, sigma]`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub struct LogNormal(Amount, Within<0, 3>);

impl LogNormal {
    pub const fn new(median: f64, sigma: f64) -> Self {
        LogNormal(Within(median), Within(sigma))
    }

    pub fn mean(self) -> f64 {
        self.0.0 * (self.1.0 * self.1.0 / 2.0).exp()
    }

    pub fn draw(self, rng: &mut Rng) -> f64 {
        let LogNormal(Within(median), Within(sigma)) = self;
        if median == 0.0 { 0.0 } else { median * (sigma * rng.sample::<f64, _>(StandardNormal)).exp() }
    }
}

/// Written `[least, most]`.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "[Count<0, 100_000_000>; 2]")]
pub struct Between {
    pub least: u32,
    pub most: u32,
}

impl TryFrom<[Count<0, 100_000_000>; 2]> for Between {
    type Error = String;

    fn try_from([Count(least), Count(most)]: [Count<0, 100_000_000>; 2]) -> Result<Self, String> {
        (least <= most).then_some(Between { least, most }).ok_or_else(|| format!("{least} is more than {most}"))
    }
}

impl Between {
    pub fn draw(self, rng: &mut Rng) -> u32 {
        if self.least == self.most { self.least } else { rng.random_range(self.least..=self.most) }
    }
}

/// How many rounds or parallel calls: uniform, or with a Pareto tail of that exponent which is cut off at the most.
#[derive(Clone, Copy, Debug)]
pub struct Repeats {
    pub between: Between,
    pub tail: Option<f64>,
}

impl Repeats {
    pub fn new(between: Option<Between>, tail: Option<f64>) -> Self {
        Repeats { between: between.unwrap_or(Between { least: 1, most: 1 }), tail }
    }

    pub fn draw(self, rng: &mut Rng) -> u32 {
        let Between { least, most } = self.between;
        match self.tail.filter(|_| least < most) {
            Some(tail) => ((f64::from(least) * rng.random::<f64>().powf(-1.0 / tail)) as u32).min(most),
            None => self.between.draw(rng),
        }
    }

    pub fn mean(self) -> f64 {
        let (least, most) = (f64::from(self.between.least), self.between.most);
        let Some(tail) = self.tail else { return (least + f64::from(most)) / 2.0 };
        least + (self.between.least + 1..=most).map(|count| (least / f64::from(count)).powf(tail)).sum::<f64>()
    }
}

impl Share {
    pub fn happens(self, rng: &mut Rng) -> bool {
        self.0 > 0.0 && rng.random_bool(self.0)
    }
}
