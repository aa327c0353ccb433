//! How accurate each instance is expected to be over a whole recording.
//!
//! A linker reports only on its latest calls, and the last moments of a recording are often its easiest.

use reqpath_link::{FLAGGED_BELOW, InstanceReport};
use reqpath_records::Instance;
use rustc_hash::FxHashMap;

#[derive(Default)]
struct Tally {
    /// As of the last report.
    reported_calls: u64,
    calls: f64,
    right_calls: f64,
}

#[derive(Default)]
pub struct Accuracies(FxHashMap<Instance, Tally>);

impl Accuracies {
    /// Takes the report to hold for the calls decided since the last one.
    pub fn observe(&mut self, report: &InstanceReport) {
        let (tally, decided) = (self.0.entry(report.instance).or_default(), report.linked_calls + report.lone_calls);
        let calls = decided.saturating_sub(std::mem::replace(&mut tally.reported_calls, decided)) as f64;
        if let Some(accuracy) = report.expected_accuracy {
            tally.calls += calls;
            tally.right_calls += calls * f64::from(accuracy);
        }
    }

    /// The worst first, each with the share of its links expected to be right.
    pub fn below_floor(&self) -> Vec<(Instance, f32)> {
        let shares = self.0.iter().map(|(&instance, tally)| (instance, (tally.right_calls / tally.calls) as f32));
        let mut low: Vec<_> = shares.filter(|&(_, share)| share < FLAGGED_BELOW).collect();
        let names = |instance: Instance| (instance.host().as_str(), instance.name().as_str());
        low.sort_by(|a, b| a.1.total_cmp(&b.1).then_with(|| names(a.0).cmp(&names(b.0))));
        low
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_easy_end_does_not_hide_a_bad_recording_nor_a_bad_end_spoil_a_good_one() {
        let mut accuracies = Accuracies::default();
        let [bad, good, idle] = ["bad", "good", "idle"].map(|name| Instance::named("host", "shop", name));
        let reports = [
            (bad, 900, Some(0.5)),
            (bad, 1000, Some(1.0)),
            (good, 900, Some(1.0)),
            (good, 1000, Some(0.5)),
            (idle, 0, None),
        ];
        for (instance, linked_calls, expected_accuracy) in reports {
            let (below_floor, concurrency, cut_short, lone_calls, plans) = Default::default();
            accuracies.observe(&InstanceReport {
                instance,
                expected_accuracy,
                below_floor,
                concurrency,
                stuck: Vec::new(),
                cut_short,
                linked_calls,
                lone_calls,
                matcher_failures: 0,
                evidence: Vec::new(),
                plans,
            });
        }
        assert_eq!(accuracies.below_floor(), [(bad, 0.55)]);
    }
}
