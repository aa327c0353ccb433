//! What may differ between runs of one workload.

use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use reqpath_records::{HashKey, SECOND_NS};

use crate::nanoseconds;
use crate::schema::File;

const DEFAULT_SECONDS: f64 = 30.0;
const SECONDS_MAX: f64 = 1e9;
const CELLS_MAX: usize = 10_000;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct OptionsError(pub(crate) String);

#[derive(Clone, Debug)]
pub struct Options {
    pub seed: u64,
    /// True Unix time at which traffic begins.
    pub start_ns: i64,
    /// How long new requests arrive, if not as the workload says. The run goes on until all have ended.
    pub seconds: Option<f64>,
    /// Multiplies the number of cells.
    pub scale: f64,
    pub part: Part,
    /// No agent is late.
    pub prompt_agents: bool,
    /// Multiplies user traffic. Above one, instances get that much more capacity, so that the fleet carries it.
    pub load: f64,
    /// Multiplies user traffic, and adds no capacity.
    pub burst: f64,
    /// When `load` and `burst` apply, if not all the time.
    pub load_during: Option<Window>,
    /// The share of each cell's hosts that have no agent, besides those that the workload names.
    pub unmonitored: f64,
    /// How many agents of the fleet stop for good, without a word, a third of the way through the run.
    pub dead_agents: usize,
    /// When the workload's incident happens, if not as it says.
    pub incident: Option<Window>,
    /// Records carry worker ids and shared values, where the workload has them. The traffic stays the same.
    pub evidence: bool,
    /// On most hosts they carry what probes observe. The traffic stays the same.
    pub probes: bool,
    /// With it, users' requests carry ids, hashed under it, and instances have labels.
    pub hash_key: Option<HashKey>,
}

impl Options {
    pub fn seeded(seed: u64) -> Self {
        Options {
            seed,
            start_ns: 1_799_150_000 * SECOND_NS,
            seconds: None,
            scale: 1.0,
            part: Part::WHOLE,
            prompt_agents: false,
            load: 1.0,
            burst: 1.0,
            load_during: None,
            unmonitored: 0.0,
            dead_agents: 0,
            incident: None,
            evidence: false,
            probes: false,
            hash_key: None,
        }
    }

    pub(crate) fn check(&self, file: &File) -> Result<(), OptionsError> {
        let within = |name: &str, value: f64, allowed: RangeInclusive<f64>| {
            let refusal = || OptionsError(format!("{name} must be from {} to {}", allowed.start(), allowed.end()));
            allowed.contains(&value).then_some(()).ok_or_else(refusal)
        };
        let cell_share = 1.0 / f64::from(file.cells.0);
        within("seconds", self.seconds(file), 0.001..=SECONDS_MAX)?;
        within("this workload's scale", self.scale, cell_share..=CELLS_MAX as f64 * cell_share)?;
        within("load", self.load, 0.001..=20.0)?;
        within("a burst", self.burst, 0.001..=20.0)?;
        within("the unmonitored share", self.unmonitored, 0.0..=1.0)?;
        within("the number of parts, at this scale,", self.part.of as f64, 1.0..=self.cells(file) as f64)?;
        if self.incident.is_some() && file.incident.effects.is_empty() {
            return Err(OptionsError("this workload describes no incident".into()));
        }
        Ok(())
    }

    pub(crate) fn seconds(&self, file: &File) -> f64 {
        self.seconds.or(file.seconds.map(|seconds| seconds.0)).unwrap_or(DEFAULT_SECONDS)
    }

    pub(crate) fn cells(&self, file: &File) -> usize {
        (f64::from(file.cells.0) * self.scale).round() as usize
    }
}

/// Written `2/3`: the second of three machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    number: usize,
    of: usize,
}

impl Part {
    pub const WHOLE: Part = Part { number: 1, of: 1 };

    pub fn is_first(self) -> bool {
        self.number == 1
    }

    /// Parts take numbered things in turn.
    pub fn takes(self, number: usize) -> bool {
        number % self.of == self.number - 1
    }

    pub(crate) fn cells(self, cells: usize) -> Range<usize> {
        (self.number - 1) * cells / self.of..self.number * cells / self.of
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (number, of) = pair(text, "/").unwrap_or((0, 0));
        (1..=of).contains(&number).then_some(Part { number, of }).ok_or("expected i/n, with i from 1 to n".into())
    }
}

/// Written `10..25`, in seconds from the start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Window {
    pub from_s: f64,
    pub until_s: f64,
}

impl Window {
    pub(crate) fn elapsed_ns(self) -> Range<i64> {
        nanoseconds(self.from_s)..nanoseconds(self.until_s)
    }
}

impl FromStr for Window {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let window = pair(text, "..").map(|(from_s, until_s)| Window { from_s, until_s });
        let valid = window.filter(|window| 0.0 <= window.from_s && window.from_s < window.until_s);
        valid.ok_or("expected FROM..UNTIL in seconds, such as 10..25".into())
    }
}

fn pair<T: FromStr>(text: &str, separator: &str) -> Option<(T, T)> {
    let (first, second) = text.split_once(separator)?;
    Some((first.parse().ok()?, second.parse().ok()?))
}
