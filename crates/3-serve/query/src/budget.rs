//! The cluster's retention, as limits on one copy of the segments.

use std::time::Duration;

use reqpath_catalog::Catalog;
use reqpath_store::Limits;

/// Over six hours of 60 busy nodes' commits, and about 500 MB of each node's memory.
const SEGMENTS_MAX: u64 = 8_000_000;

pub(crate) fn limits(catalog: &Catalog) -> Limits {
    let members = catalog.members();
    let (kept, bytes) = catalog
        .read(|state| (state.kept(&members), state.budget_of_one_copy(&members).saturating_sub(state.parcels.bytes())));
    let nanoseconds = |time: Duration| i64::try_from(time.as_nanos()).unwrap_or(i64::MAX);
    Limits { all_ns: nanoseconds(kept.all), failed_ns: nanoseconds(kept.failed), bytes, segments: SEGMENTS_MAX }
}
