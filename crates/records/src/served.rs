//! Counts of the requests that services have answered. They need no link, so they stay fresh whatever the matcher does.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Kind, MILLISECOND_NS, Name, Span};

/// Each takes 15 series in `/metrics`. Any further services are counted as one.
const SERVICES_MAX: usize = 2000;
const OTHER_SERVICES: &str = "(other)";

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Served {
    pub failed: u64,
    pub duration_us: u64,
    /// How many took more than the bound before and at most each bound, and then how many took longer.
    pub by_duration: [u64; Served::BOUNDS_MS.len() + 1],
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServedByService(pub BTreeMap<Name, Served>);

impl Served {
    /// Packs hold counts by these.
    pub const BOUNDS_MS: [i64; 11] = [5, 10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10_000];

    pub fn requests(&self) -> u64 {
        self.by_duration.iter().sum()
    }
}

/// A request's duration in microseconds, and its place among the bounds. `None` for any other span.
#[inline]
fn measure(span: &Span) -> Option<(u64, usize)> {
    let is_request = span.kind == Kind::Server && span.end_ns.is_some() && !(span.opaque && span.is_blind_mark());
    let duration_ns = is_request.then(|| span.last_ns().saturating_sub(span.start_ns))?;
    Some((duration_ns as u64 / 1000, Served::BOUNDS_MS.partition_point(|&ms| ms * MILLISECOND_NS < duration_ns)))
}

impl ServedByService {
    #[inline]
    pub fn count(&mut self, span: &Span) {
        let Some((duration_us, bucket)) = measure(span) else { return };
        let served = self.of(span.instance.service());
        served.failed += u64::from(span.failed());
        served.duration_us = served.duration_us.saturating_add(duration_us);
        served.by_duration[bucket] += 1;
    }

    /// Takes out a request, or its twin from another copy of its machine, which may have ended otherwise.
    pub fn discount(&mut self, span: &Span) {
        let Some((duration_us, bucket)) = measure(span) else { return };
        let served = self.of(span.instance.service());
        let filled = (0..served.by_duration.len()).filter(|&it| served.by_duration[it] > 0);
        let Some(nearest) = filled.min_by_key(|it| it.abs_diff(bucket)) else { return };
        served.by_duration[nearest] -= 1;
        served.failed = served.failed.saturating_sub(span.failed().into()).min(served.requests());
        served.duration_us = served.duration_us.saturating_sub(duration_us);
    }

    pub fn add(&mut self, more: &ServedByService) {
        for (&service, more) in &more.0 {
            let served = self.of(service);
            served.failed += more.failed;
            served.duration_us = served.duration_us.saturating_add(more.duration_us);
            served.by_duration.iter_mut().zip(more.by_duration).for_each(|(count, more)| *count += more);
        }
    }

    fn of(&mut self, service: Name) -> &mut Served {
        let has_place = self.0.len() < SERVICES_MAX || self.0.contains_key(&service);
        self.0.entry(if has_place { service } else { OTHER_SERVICES.into() }).or_default()
    }
}
