//! Requests that began inside a window of the sample, and that no export gave.
//!
//! Without these a cluster could drop whatever it found hard. But one near a window's edge may have been shown just
//! outside it, as clocks are corrected, so each is first searched for.

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use reqpath_api::v1::Selection;
use reqpath_api::{Length, Moment};
use reqpath_records::{MILLISECOND_NS, SpanId};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::sleep;

use crate::nodes::Nodes;
use crate::sample::Sample;
use crate::seen::Seen;
use crate::timeliness::Request;

/// The most that a root's start may be shown off its true time.
pub const SHIFT_NS_MAX: i64 = 250 * MILLISECOND_NS;
/// Requests this near an edge are not asked after, which spares most of the searches.
const EDGE_NS: i64 = 2 * MILLISECOND_NS;
const SEARCHES_AT_ONCE: usize = 16;
const SEARCH_FOR: Duration = Duration::from_secs(10);

/// The roots of the requests that should have been in the sample, and are not found beside it.
pub async fn lost(
    requests: &[Request],
    by_root: &FxHashMap<SpanId, &Seen>,
    sample: &Sample,
    nodes: &Nodes,
    cluster_offset_ns: i64,
) -> FxHashSet<SpanId> {
    let unseen = requests.iter().filter(|request| !by_root.contains_key(&request.root));
    if sample.is_everything {
        return unseen.map(|request| request.root).collect();
    }
    let shift_ns = usual_shift_ns(requests, by_root).filter(|ns| (ns - cluster_offset_ns).abs() < SHIFT_NS_MAX / 2);
    let shift_ns = shift_ns.unwrap_or(cluster_offset_ns);
    let window_of = |request: &Request| {
        let shown_ns = request.start_ns + shift_ns;
        let times_ns = &sample.windows.get(sample.windows.partition_point(|it| it.times_ns.end <= shown_ns))?.times_ns;
        let edge_ns = EDGE_NS.min((times_ns.end - times_ns.start) / 8);
        (times_ns.start + edge_ns..times_ns.end - edge_ns).contains(&shown_ns).then_some(times_ns)
    };
    let mut wanted = Vec::from_iter(unseen.filter_map(|request| Some((request, window_of(request)?))));
    wanted.shuffle(&mut rand::rng());
    let mut lost: FxHashSet<_> = wanted.iter().map(|(request, _)| request.root).collect();
    let search =
        async |(request, window): (&Request, _)| is_beside(request, window, nodes).await.then_some(request.root);
    let found = stream::iter(wanted).map(search).buffer_unordered(SEARCHES_AT_ONCE).take_until(sleep(SEARCH_FOR));
    for root in found.collect::<Vec<_>>().await.into_iter().flatten() {
        lost.remove(&root);
    }
    lost
}

/// The median of shown start minus true start. Parts whose machines' clocks differ each have their own.
fn usual_shift_ns(requests: &[Request], by_root: &FxHashMap<SpanId, &Seen>) -> Option<i64> {
    let shift_ns = |request: &Request| Some(by_root.get(&request.root)?.outline.start_ns - request.start_ns);
    let mut shifts_ns: Vec<i64> = requests.iter().filter_map(shift_ns).collect();
    shifts_ns.sort_unstable();
    shifts_ns.get(shifts_ns.len() / 2).copied()
}

async fn is_beside(request: &Request, window: &Range<i64>, nodes: &Nodes) -> bool {
    let (duration_ns, (service, method)) = (request.end_ns - request.start_ns, request.entry);
    // Correcting a clock's rate may change a duration by a thousandth.
    let slack_ns = 1000 + duration_ns / 1000;
    let selection = Selection {
        since: Some(Moment::UnixNs(window.start - SHIFT_NS_MAX)),
        until: Some(Moment::UnixNs(window.end + SHIFT_NS_MAX)),
        entry_service: Some(service.to_string()),
        entry_method: Some(method.to_string()),
        min_duration: Some(Length((duration_ns - slack_ns).max(0))),
        max_duration: Some(Length(duration_ns + slack_ns)),
        ..Selection::default()
    };
    for hit in nodes.search(&selection).await.into_iter().flat_map(|found| found.traces) {
        // A trace's id ends in its root's.
        if hit.id.0 as u64 == request.root.0 {
            let root = nodes.trace(hit.id).await.ok().flatten().map(|trace| trace.root().clone());
            return root.is_some_and(|root| root.span.id == request.root && !window.contains(&root.start_ns));
        }
    }
    false
}
