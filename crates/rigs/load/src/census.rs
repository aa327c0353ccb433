//! After the run, every trace is listed by searches. The parts take turns at slices of time.
//!
//! The sums must be what was shipped. The listing also binds the cluster: it comes before the sample's windows are
//! named, and their exports must then have exactly the traces that were listed there.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::ops::{AddAssign, Range};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use rand::seq::IndexedRandom;
use reqpath_api::Moment;
use reqpath_api::v1::Selection;
use reqpath_records::{MILLISECOND_NS, Name};
use reqpath_score::Share;
use reqpath_sim::{Mesh, Part};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::hit::Hit;
use crate::nodes::{Nodes, SEARCH_HITS_MAX};
use crate::rogue;
use crate::sample::Sample;
use crate::shipped::{Roster, Shipped};

/// A slice's length times the fleet's hosts. That is about five pages of the large workloads.
const SLICE_HOST_MS: usize = 240_000;
pub const PROBE_EVERY_MS: i64 = 20;
const SLICES_AT_ONCE: usize = 16;
const LIST_WITHIN: Duration = Duration::from_secs(180);
/// Sequence numbers collide, so about one user's request in this many may be joined to a call.
const MISJOINED_ONE_IN: u64 = 1_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    traces: u64,
    spans: u64,
    requests: Roster,
    /// Of users' requests in the time that is judged.
    pub complete: Share,
    /// Users' failed requests, by the service of their first failure.
    pub blamed: BTreeMap<Name, u64>,
    /// The traces whose root is a request, anybody's, by its service.
    pub entered: BTreeMap<Name, u64>,
}

/// What one part listed.
#[derive(Default)]
pub struct Listing {
    pub census: Census,
    judged_from_ns: i64,
    slices_ns: Vec<Range<i64>>,
    /// Those in a window of a sample.
    hits: Vec<Hit>,
    /// One of each short stretch of time, to be looked up, since a lost segment is such a stretch.
    pub probes: Vec<Hit>,
}

impl Listing {
    /// Lists those that began in `shown_ns`. Parts measure cluster time a little differently, so they cut the slices in
    /// the true time of their `fleet`, on which they agree.
    pub async fn take(
        nodes: &Nodes,
        shown_ns: Range<i64>,
        judged_from_ns: i64,
        fleet: &Mesh,
        part: Part,
        samples: [&Sample; 2],
    ) -> Result<Self> {
        let (slice_ms, users) = ((SLICE_HOST_MS / fleet.hosts().count().max(1)).clamp(1, 1000), fleet.users());
        let start_ms = fleet.start_ns() / MILLISECOND_NS;
        let cuts_ms = (start_ms..start_ms + (fleet.seconds() * 1e3) as i64).step_by(slice_ms);
        let cuts_ns = cuts_ms.map(|ms| (ms * MILLISECOND_NS).clamp(shown_ns.start, shown_ns.end));
        let cuts_ns = Vec::from_iter([shown_ns.start].into_iter().chain(cuts_ns).chain([shown_ns.end]));
        let slices_ns = cuts_ns.windows(2).map(|cuts_ns| cuts_ns[0]..cuts_ns[1]).enumerate();
        let own = Vec::from_iter(slices_ns.filter(|it| part.takes(it.0) && !it.1.is_empty()).map(|it| it.1));

        let listing = parking_lot::Mutex::new(Listing { judged_from_ns, ..Listing::default() });
        let list = async |slice_ns: Range<i64>| {
            let hits = tokio::spawn(list_slice(nodes.clone(), slice_ns.clone())).await??;
            listing.lock().add(slice_ns, hits, &users, samples);
            anyhow::Ok(())
        };
        timeout(LIST_WITHIN, stream::iter(own).map(Ok).try_for_each_concurrent(SLICES_AT_ONCE, list)).await??;
        let mut listing = listing.into_inner();
        listing.slices_ns.sort_unstable_by_key(|slice_ns| slice_ns.start);
        Ok(listing)
    }

    fn add(&mut self, slice_ns: Range<i64>, hits: Vec<Hit>, users: &FxHashSet<IpAddr>, samples: [&Sample; 2]) {
        let stretches = hits.chunk_by(|one, next| one.start_ms / PROBE_EVERY_MS == next.start_ms / PROBE_EVERY_MS);
        self.probes.extend(stretches.filter_map(|stretch| stretch.choose(&mut rand::rng())));
        let census = &mut self.census;
        for hit in hits.into_iter().filter(|hit| !rogue::owns(hit)) {
            (census.traces, census.spans) = (census.traces + 1, census.spans + u64::from(hit.spans));
            *census.entered.entry(hit.entry.service).or_default() += u64::from(!hit.entry.outgoing);
            if hit.is_request_from(users) {
                census.requests.add(hit.root(), hit.entry, hit.status, hit.first_failure.is_some());
                (hit.start_ns() >= self.judged_from_ns).then(|| census.complete.add(hit.complete));
                hit.first_failure.inspect(|blame| *census.blamed.entry(blame.place.service).or_default() += 1);
            }
            self.hits.extend(samples.iter().any(|it| it.covers(hit.start_ns())).then_some(hit));
        }
        self.slices_ns.push(slice_ns);
    }

    /// The traces that either the listing or the sample's exports lack, where both should have them.
    pub fn differences(&self, sample: &Sample) -> u64 {
        let was_listed = |hit: &&Hit| {
            let next = self.slices_ns.get(self.slices_ns.partition_point(|it| it.end <= hit.start_ns()));
            next.is_some_and(|slice_ns| slice_ns.contains(&hit.start_ns()))
        };
        let listed: FxHashSet<&Hit> = self.hits.iter().filter(|hit| sample.covers(hit.start_ns())).collect();
        let exported: FxHashSet<&Hit> = sample.seen().map(|seen| &seen.outline.hit).filter(was_listed).collect();
        listed.symmetric_difference(&exported).count() as u64
    }
}

async fn list_slice(nodes: Nodes, slice_ns: Range<i64>) -> Result<Vec<Hit>> {
    let [since, until] = [slice_ns.start, slice_ns.end].map(|ns| Some(Moment::UnixNs(ns)));
    let mut selection = Selection { since, until, limit: Some(SEARCH_HITS_MAX), ..Selection::default() };
    let mut hits = Vec::new();
    loop {
        let found = nodes.search(&selection).await?;
        ensure!(found.traces.iter().all(|hit| slice_ns.contains(&hit.start_ns())), "a hit is outside its times");
        ensure!(found.next.is_none() || !found.traces.is_empty(), "a search's pages do not end");
        hits.extend(found.traces);
        selection.after = found.next;
        if selection.after.is_none() {
            return Ok(hits);
        }
    }
}

impl Census {
    /// `shipped` and `spans` are of the whole fleet. A dead agent's open spans are stored too, though never handed over.
    pub fn failures(&self, shipped: &Shipped, spans: u64, agents_died: bool) -> Vec<String> {
        let distance = self.requests.distance(&shipped.requests);
        let mut failures = Vec::new();
        if distance > shipped.requests.count / MISJOINED_ONE_IN {
            let example = shipped.requests.one_beyond(&self.requests).map(|root| format!(", such as span {root}"));
            let example = example.unwrap_or_default();
            failures.push(format!(
                "searches do not list users' requests as they were made ({distance} or more differ{example})"
            ));
        }
        if self.spans < spans || (self.spans > spans && !agents_died) {
            failures.push(format!("the traces that searches list hold {} spans, of {spans} shipped", self.spans));
        }
        failures
    }
}

impl AddAssign for Census {
    fn add_assign(&mut self, other: Self) {
        (self.traces, self.spans) = (self.traces + other.traces, self.spans + other.spans);
        self.requests += other.requests;
        self.complete += other.complete;
        other.blamed.into_iter().for_each(|(service, count)| *self.blamed.entry(service).or_default() += count);
        other.entered.into_iter().for_each(|(service, count)| *self.entered.entry(service).or_default() += count);
    }
}

impl fmt::Display for Census {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Census { traces, spans, .. }, requests) = (self, self.requests.count);
        let complete_percent = self.complete.percent();
        write!(
            f,
            "{traces} traces with {spans} spans; {requests} requests, {complete_percent:.2}% of those judged complete"
        )
    }
}
