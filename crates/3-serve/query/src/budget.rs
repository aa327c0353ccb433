//! The cluster's retention, as limits on one copy of the segments.

use reqpath_catalog::Catalog;
use reqpath_store::Limits;

/// Over six hours of 60 busy nodes' commits, and about 500 MB of each node's memory.
const SEGMENTS_MAX: u64 = 8_000_000;

pub(crate) fn limits(catalog: &Catalog) -> Limits {
    let members = catalog.members();
    catalog.read(|state| {
        let allowance = state.allowance(&members);
        let bytes = allowance.segment_bytes(state);
        Limits { all_ns: allowance.all_ns, failed_ns: allowance.failed_ns, bytes, segments: SEGMENTS_MAX }
    })
}
