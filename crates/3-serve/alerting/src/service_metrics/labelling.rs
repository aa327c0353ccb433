//! Keeps the services' labels in the counters up to date.

use std::collections::BTreeSet;

use reqpath_api::reading::Sources;
use reqpath_api::{Period, Problem};
use reqpath_records::Labels;

use super::counters::Counters;
use crate::service_labels;

/// These change with each release or restart, and would make a new series each time.
const PASSING: [&str; 3] = [Labels::HOST, Labels::POD, Labels::VERSION];
/// Labels seldom change, so a short time is read now and then. A new service is looked for at once, and further back.
const REVIEWS_APART_MS: i64 = 60_000;
const REVIEWED_MS: i64 = 10_000;
const SOUGHT_MS: i64 = 60_000;

#[derive(Default)]
pub(super) struct Labelling {
    reviewed_ms: i64,
}

impl Labelling {
    pub async fn update(&mut self, sources: &Sources, counters: &mut Counters, now_ms: i64) -> Result<(), Problem> {
        let serving = counters.operations.keys().filter(|(.., is_call)| !is_call).map(|(service, ..)| service);
        let serving = BTreeSet::from_iter(serving);
        counters.labels.retain(|service, _| serving.contains(service));
        let reach_ms = match () {
            () if counters.labels.len() < serving.len() => SOUGHT_MS,
            () if now_ms.abs_diff(self.reviewed_ms) >= REVIEWS_APART_MS as u64 => REVIEWED_MS,
            () => return Ok(()),
        };
        let period = Period { since_ms: (now_ms - reach_ms).max(0), until_ms: now_ms };
        let mut found = service_labels::by_service(sources, None, &Default::default(), period).await?;
        for service in serving {
            let labels = counters.labels.entry(service.clone()).or_default();
            if let Some(new) = found.remove(service) {
                *labels = new.into_iter().filter(|(key, _)| !PASSING.contains(&&**key)).collect();
            }
        }
        self.reviewed_ms = now_ms;
        Ok(())
    }
}
