//! The counts behind a report. Those of different parts or periods add up.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use reqpath_records::Name;
use serde::{Deserialize, Serialize};

use crate::report::hundredths;
use crate::{Report, Share};

/// A window with fewer sure links says too little to be the worst.
const WINDOW_LINKS_MIN: u64 = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub spans: usize,
    pub shares: BTreeMap<String, Share>,
    pub busy_instances: BTreeMap<String, Share>,
    pub services: BTreeMap<String, Share>,
    /// By `host/instance at second`.
    pub sure_links: BTreeMap<String, Share>,
    pub sure_links_by_service: BTreeMap<String, Share>,
    /// Of the first failures that are rated sure, those in the right service; by the service where they really began.
    pub sure_failures: BTreeMap<String, Share>,
    pub(crate) link_claims: Claims,
    pub(crate) trace_claims: Claims,
    pub faults: BTreeMap<Name, u64>,
}

/// For each tenth of confidence, the sum of the confidences and how many were right.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Claims([(f64, Share); 10]);

impl Claims {
    pub fn add(&mut self, confidence: f64, right: bool) {
        let (sum, share) = &mut self.0[((confidence * 10.0) as usize).min(9)];
        *sum += confidence;
        share.add(right);
    }

    fn merge(&mut self, other: Claims) {
        for ((sum, share), (more, others)) in self.0.iter_mut().zip(other.0) {
            *sum += more;
            *share += others;
        }
    }

    /// The mean of `distance`, which gets by how much each tenth's confidences exceed the truth.
    fn percent(&self, distance: fn(f64) -> f64) -> Option<f64> {
        let rated: u64 = self.0.iter().map(|(_, share)| share.of).sum();
        let distance: f64 = self.0.iter().map(|(sum, share)| distance(sum - share.hits as f64)).sum();
        (rated > 0).then(|| hundredths(100.0 * distance / rated as f64))
    }
}

impl Tally {
    /// Of the traces that are rated sure, those that are exact.
    pub fn sure_traces(&self) -> Share {
        self.trace_claims.0[9].1
    }

    pub fn report(&self) -> Report {
        let windows = self.sure_links.iter().filter(|(_, share)| share.of >= WINDOW_LINKS_MIN);
        let worst = windows.map(|(name, share)| (hundredths(share.percent()), name)).min_by(|a, b| a.0.total_cmp(&b.0));
        Report {
            spans: self.spans,
            shares: self.shares.clone(),
            busy_instances: self.busy_instances.clone(),
            services: self.services.clone(),
            calibration_error_percent: self.link_claims.percent(f64::abs),
            trace_calibration_error_percent: self.trace_claims.percent(f64::abs),
            overconfidence_percent: self.link_claims.percent(|excess| excess.max(0.0)),
            trace_overconfidence_percent: self.trace_claims.percent(|excess| excess.max(0.0)),
            sure_links_worst_window: worst.map(|(percent, name)| (percent, name.clone())),
            faults: self.faults.iter().map(|(fault, &count)| (fault.as_str(), count)).collect(),
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.spans += other.spans;
        merge(&mut self.shares, other.shares);
        merge(&mut self.busy_instances, other.busy_instances);
        merge(&mut self.services, other.services);
        merge(&mut self.sure_links, other.sure_links);

        merge(&mut self.sure_links_by_service, other.sure_links_by_service);
        merge(&mut self.sure_failures, other.sure_failures);
        self.link_claims.merge(other.link_claims);
        self.trace_claims.merge(other.trace_claims);
        merge(&mut self.faults, other.faults);
    }
}

fn merge<K: Ord, T: AddAssign + Default>(into: &mut BTreeMap<K, T>, from: BTreeMap<K, T>) {
    from.into_iter().for_each(|(name, count)| *into.entry(name).or_default() += count);
}
