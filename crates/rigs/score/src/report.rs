//! A score, as JSON and as a table.

use std::collections::BTreeMap;
use std::fmt;

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct Share {
    pub hits: u64,
    pub of: u64,
}

impl Share {
    pub fn add(&mut self, hit: bool) {
        self.hits += u64::from(hit);
        self.of += 1;
    }

    /// Not a number if there was nothing to count.
    pub fn percent(self) -> f64 {
        (100 * self.hits) as f64 / self.of as f64
    }
}

impl std::ops::AddAssign for Share {
    fn add_assign(&mut self, other: Share) {
        self.hits += other.hits;
        self.of += other.of;
    }
}

impl std::iter::Sum for Share {
    fn sum<I: Iterator<Item = Share>>(shares: I) -> Self {
        shares.fold(Share::default(), |sum, share| Share { hits: sum.hits + share.hits, of: sum.of + share.of })
    }
}

impl FromIterator<bool> for Share {
    fn from_iter<I: IntoIterator<Item = bool>>(hits: I) -> Self {
        let mut share = Share::default();
        hits.into_iter().for_each(|hit| share.add(hit));
        share
    }
}

impl Serialize for Share {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Share", 3)?;
        fields.serialize_field("percent", &hundredths(self.percent()))?;
        fields.serialize_field("hits", &self.hits)?;
        fields.serialize_field("of", &self.of)?;
        fields.end()
    }
}

/// Rounds the exact value, as printing does; multiplying by a hundred first would round twice.
pub(crate) fn hundredths(value: f64) -> f64 {
    format!("{value:.2}").parse().expect("a printed number parses")
}

/// A share with nothing to count is left out.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub spans: usize,
    /// Such as `inferred links`, `inferred links: busy`, `joined links` and `first failure: call`.
    pub shares: BTreeMap<String, Share>,
    /// Inferred links, by `host/instance` and by service.
    pub busy_instances: BTreeMap<String, Share>,
    pub services: BTreeMap<String, Share>,
    /// The mean distance between confidence and accuracy, over ten bands of confidence.
    pub calibration_error_percent: Option<f64>,
    /// The same for traces' confidence that they are exact.
    pub trace_calibration_error_percent: Option<f64>,
    /// The parts of those two that come from bands which are rated too high.
    pub overconfidence_percent: Option<f64>,
    pub trace_overconfidence_percent: Option<f64>,
    /// The lowest percentage of right links among those rated sure, in any 5 s of any instance, and where that was.
    pub sure_links_worst_window: Option<(f64, String)>,
    /// Broken promises, with how often each was broken.
    pub faults: BTreeMap<&'static str, u64>,
}

impl Report {
    pub fn share(&self, name: &str) -> Share {
        self.shares.get(name).copied().unwrap_or_default()
    }

    /// For a fleet, whose busy instances would fill the screen.
    pub fn without_instances(&self) -> Report {
        Report { busy_instances: BTreeMap::new(), ..self.clone() }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, share) in self.shares.iter().chain(&self.busy_instances) {
            writeln!(f, "{name:40} {:6.2}% of {}", share.percent(), share.of)?;
        }
        let points = |error: Option<f64>| error.map_or("None".into(), |percent| format!("{percent:?}"));
        writeln!(f, "calibration error, percent: {}", points(self.calibration_error_percent))?;
        writeln!(f, "the same for traces' confidence: {}", points(self.trace_calibration_error_percent))?;
        if let Some((percent, window)) = &self.sure_links_worst_window {
            writeln!(f, "sure links that are right, in an instance's worst 5 s: {percent:.2}% ({window})")?;
        }
        let faults: Vec<_> = self.faults.iter().map(|(fault, count)| format!("'{fault}': {count}")).collect();
        if faults.is_empty() { write!(f, "faults: none") } else { write!(f, "faults: {{{}}}", faults.join(", ")) }
    }
}
