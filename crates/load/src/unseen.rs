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
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::nodes::{Nodes, root_of};
use crate::sample::Sample;
use crate::seen::Seen;
use crate::timeliness::Request;

/// The most that a root's start may be shown off its true time.
pub const SHIFT_NS_MAX: i64 = 250 * MILLISECOND_NS;
/// Requests this near an edge are not asked after, which spares most of the searches.
const EDGE_NS: i64 = 2 * MILLISECOND_NS;
const SEARCHES_AT_ONCE: usize = 16;
const SEARCH_FOR: Duration = Duration::from_secs(10);
/// A cluster whose searches are too slow for this many cannot have the rest excused.
const SEARCHES_MIN: usize = 200;

/// How the sample differs from the requests that really began in its windows.
#[derive(Default)]
pub struct Unseen {
    /// The roots of those that are not found beside their window either.
    pub lost: FxHashSet<SpanId>,
    pub crossings: Crossings,
}

/// Requests shown on the other side of a window's edge. Errors of clocks move as many in as out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, derive_more::AddAssign)]
pub struct Crossings {
    pub inward: u64,
    pub outward: u64,
}

pub async fn find(
    requests: &[Request],
    by_root: &FxHashMap<SpanId, &Seen>,
    sample: &Sample,
    nodes: &Nodes,
    cluster_offset_ns: i64,
) -> Unseen {
    let (seen, unseen): (Vec<&Request>, Vec<&Request>) =
        requests.iter().partition(|request| by_root.contains_key(&request.root));
    if sample.is_everything {
        return Unseen { lost: unseen.iter().map(|request| request.root).collect(), ..Unseen::default() };
    }
    let shift_ns = usual_shift_ns(requests, by_root).filter(|ns| (ns - cluster_offset_ns).abs() < SHIFT_NS_MAX / 2);
    let shift_ns = shift_ns.unwrap_or(cluster_offset_ns);
    let window_of = |request: &Request| Some(&sample.window_at(request.start_ns + shift_ns)?.times_ns);
    let mut wanted = Vec::from_iter(unseen.into_iter().filter_map(|request| Some((request, window_of(request)?))));
    let inward = seen.into_iter().filter(|request| window_of(request).is_none()).count() as u64;
    let absent = wanted.len();
    wanted.retain(|(request, times_ns)| {
        let edge_ns = EDGE_NS.min((times_ns.end - times_ns.start) / 8);
        (times_ns.start + edge_ns..times_ns.end - edge_ns).contains(&(request.start_ns + shift_ns))
    });
    wanted.shuffle(&mut rand::rng());
    let search = async |&(request, window): &(&Request, _)| is_beside(request, window, nodes).await;
    let searches = stream::iter(&wanted).take_until(sleep(SEARCH_FOR)).map(search).buffered(SEARCHES_AT_ONCE);
    let mut were_found: Vec<bool> = searches.collect().await;
    // Those that were asked after are a fair sample of all.
    were_found.resize(wanted.len(), were_found.len() >= SEARCHES_MIN);
    let missing = wanted.iter().zip(were_found).filter(|(_, was_found)| !was_found);
    let lost: FxHashSet<_> = missing.map(|((request, _), _)| request.root).collect();
    Unseen { crossings: Crossings { inward, outward: (absent - lost.len()) as u64 }, lost }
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
    let slack_ns = request.slack_ns();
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
        if root_of(hit.id) == request.root {
            let root = nodes.trace(hit.id).await.ok().flatten().map(|trace| trace.root().clone());
            return root.is_some_and(|root| root.span.id == request.root && !window.contains(&root.start_ns));
        }
    }
    false
}
