//! The labels that set two sets of requests apart.

use std::collections::{BTreeMap, BTreeSet};

use reqpath_records::{Name, Trace};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const MARKERS_MAX: usize = 10;
/// In standard errors. Thousands of labels are tried, and chance passes this for one in 300,000.
const DEVIATIONS_MIN: f64 = 4.5;
const RISE_MIN: f64 = 0.1;

type Label = (&'static str, &'static str);

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Marker {
    pub service: String,
    /// Several if they pick the same requests.
    pub labels: BTreeMap<String, String>,
    /// Of each set's requests that reach the service.
    pub subject_share: f64,
    pub baseline_share: f64,
}

pub(super) fn find(sets: [&[Trace]; 2]) -> Vec<Marker> {
    // Under no label stand all that reach the service.
    let mut counts = FxHashMap::<(Name, Option<Label>), [u32; 2]>::default();
    for (set, trace) in (0..2).flat_map(|set| sets[set].iter().map(move |trace| (set, trace))) {
        let members = FxHashSet::from_iter(trace.spans.iter().flat_map(|placed| placed.members()));
        let labels = members.into_iter().flat_map(|member| {
            member.labels().map(Some).chain([None]).map(move |label| (member.instance.service(), label))
        });
        FxHashSet::from_iter(labels).into_iter().for_each(|label| counts.entry(label).or_default()[set] += 1);
    }
    let mut alike = BTreeMap::<_, BTreeSet<_>>::new();
    for (&(service, label), &having) in &counts {
        alike.entry((service, having)).or_default().extend(label);
    }
    let marker = |((service, having), labels): ((Name, [u32; 2]), BTreeSet<Label>)| {
        let ([ones, others], [one, other]) = (counts[&(service, None)].map(f64::from), having.map(f64::from));
        let (subject_share, baseline_share, pooled) = (one / ones, other / others, (one + other) / (ones + others));
        let rise = subject_share - baseline_share;
        let deviations = rise / (pooled * (1.0 - pooled) * (1.0 / ones + 1.0 / others)).sqrt();
        let labels = labels.into_iter().map(|(key, value)| (key.into(), value.into())).collect();
        let marker = Marker { service: service.to_string(), labels, subject_share, baseline_share };
        (rise >= RISE_MIN && deviations >= DEVIATIONS_MIN).then_some((deviations, marker))
    };
    let mut markers = Vec::from_iter(alike.into_iter().filter_map(marker));
    markers.sort_by(|a, b| b.0.total_cmp(&a.0));
    markers.into_iter().take(MARKERS_MAX).map(|(_, marker)| marker).collect()
}
