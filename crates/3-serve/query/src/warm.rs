//! Keeps digests, locators, skip indexes and the list of names ready, so that the first question in an incident does
//! not wait for them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use reqpath_blobs::{Peer, Registry};
use reqpath_platform::{Class, NodeId, Service, tagged};
use reqpath_records::SECOND_NS;
use reqpath_store::{Run, Traces, Warmed};
use tokio::task::yield_now;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::saved::{DIGESTS, LOCATORS, Saved};
use crate::worker::Request;
use crate::{ClusterTraces, Node};

const INTERVAL: Duration = Duration::from_secs(2);
const NAMES_INTERVAL: Duration = Duration::from_secs(30);
/// An hour, and the hour before to compare it with.
const RECENT_NS: i64 = 2 * 3_600 * SECOND_NS;
/// Usual questions go back 15 minutes. What is older is caught up with slowly, since a node that returns has much to do.
const URGENT_NS: i64 = 16 * 60 * SECOND_NS;
/// By then a deputy can copy the digests that it would otherwise make too.
const DEPUTY_WAIT_NS: i64 = 8 * SECOND_NS;
const COPY_LIMIT: Duration = Duration::from_secs(1);
const OLDER_SKIP_INDEXES_PER_TURN: usize = 40;
const OLDER_LOCATORS_PER_TURN: usize = 2;
const OLDER_DIGESTS_PER_TURN: usize = 1;

/// The node that keeps the digest of this number. When a node comes or goes, only its own share moves.
pub(crate) fn digester_of(number: u64, peers: &[Peer], passed_over: Option<usize>) -> Option<usize> {
    let able = (0..peers.len()).filter(|&place| peers[place].up && Some(place) != passed_over);
    able.max_by_key(|&place| xxh3_64_with_seed(&number.to_le_bytes(), peers[place].id.0))
}

pub(crate) fn keeper_of(number: u64, peers: &[Peer], is_deputy: bool) -> Option<usize> {
    let digester = digester_of(number, peers, None);
    if is_deputy { digester_of(number, peers, digester) } else { digester }
}

pub(crate) fn is_keeper(node: NodeId, number: u64, peers: &[Peer]) -> bool {
    [false, true].into_iter().filter_map(|it| keeper_of(number, peers, it)).any(|place| peers[place].id == node)
}

/// The runs that need no more work, unless they change.
#[derive(Default)]
struct Done(BTreeSet<(u64, u32, u64)>);

impl Done {
    fn key(run: &Run) -> (u64, u32, u64) {
        (run.number, run.segment_count, run.bytes)
    }

    /// The runs are newest first.
    fn left_of<'a>(&mut self, runs: &'a [Run]) -> Vec<&'a Run> {
        let oldest = runs.last().map_or(u64::MAX, |run| run.number);
        self.0 = self.0.split_off(&(oldest, 0, 0));
        runs.iter().filter(|run| !self.0.contains(&Self::key(run))).collect()
    }

    fn add(&mut self, run: &Run) {
        self.0.extract_if((run.number, 0, 0)..(run.number + 1, 0, 0), |_| true).for_each(drop);
        self.0.insert(Self::key(run));
    }
}

struct Warmer {
    node: Arc<Node>,
    peers: Vec<Peer>,
    now_ns: i64,
    saved: Saved,
    locators: Saved,
    skip_indexed: Done,
    digested: Done,
    located: Done,
}

pub(crate) async fn run(node: Arc<Node>) {
    let (disk, (peers, skip_indexed, digested, located)) = (&*node.platform.disk, Default::default());
    let (saved, locators) = (Saved::list(disk, DIGESTS).await, Saved::list(disk, LOCATORS).await);
    let mut warmer = Warmer { node: node.clone(), peers, now_ns: 0, saved, locators, skip_indexed, digested, located };
    loop {
        sleep(INTERVAL).await;
        let (peers, now_ns) = (node.catalog.peers(), node.catalog.now_ns() - node.catalog.ahead_ns());
        if peers != warmer.peers {
            warmer.skip_indexed = Done::default();
        }
        (warmer.peers, warmer.now_ns) = (peers, now_ns);
        let is_recent = |run: &Run| run.sealed_ns.max > now_ns - RECENT_NS;
        let is_wanted = |run: &&Run| is_recent(run) || run.thinned_at.is_none();
        let runs: Vec<Run> =
            node.catalog.read(|state| state.segments.runs().rev().take_while(is_wanted).cloned().collect());
        warmer.make_digests(&runs).await;
        warmer.make_locators(&runs).await;
        warmer.make_skip_indexes(&runs[..runs.iter().take_while(|run| is_recent(run)).count()]).await;
        // A catalog that is still catching up may lack runs that it will list.
        if node.catalog.readiness().is_ok() {
            warmer.saved.keep_only(disk, &runs).await;
            warmer.locators.keep_only(disk, &runs).await;
        }
    }
}

impl Warmer {
    fn is_mine(&self, place: Option<usize>) -> bool {
        place.is_some_and(|place| self.peers[place].id == self.node.catalog.id())
    }

    fn is_urgent(&self, run: &Run) -> bool {
        run.sealed_ns.max > self.now_ns - URGENT_NS
    }

    async fn make_skip_indexes(&mut self, runs: &[Run]) {
        let (node, mut older) = (self.node.clone(), 0);
        for run in self.skip_indexed.left_of(runs) {
            let mut segments = Vec::from_iter(run.segments().rev().filter(|segment| segment.is_large()));
            segments.retain(|it| self.is_mine(node.reader_of(it, &self.peers)) && node.reader.lacks_skip_index(it));
            older += if self.is_urgent(run) { 0 } else { segments.len() };
            let mut has_failed = false;
            for segment in &segments {
                let is_made = node.reader.make_skip_index(segment).await.is_ok();
                node.count(if is_made { "sieves_made" } else { "sieves_failed" }, 1);
                has_failed |= !is_made;
                yield_now().await;
            }
            if !has_failed {
                self.skip_indexed.add(run);
            }
            if older >= OLDER_SKIP_INDEXES_PER_TURN {
                break;
            }
        }
    }

    fn is_kept_here(&self, run: &Run) -> bool {
        is_keeper(self.node.catalog.id(), run.number, &self.peers)
    }

    /// The digester and its deputy each make their own, which takes a fiftieth of the run's bytes.
    async fn make_locators(&mut self, runs: &[Run]) {
        let (node, mut older) = (self.node.clone(), 0);
        for run in self.located.left_of(runs) {
            if !self.is_kept_here(run) || older >= OLDER_LOCATORS_PER_TURN {
                continue;
            }
            let made = node.reader.make_locator(run).await;
            older += usize::from(!self.is_urgent(run) && !matches!(made, Ok(None)));
            let is_done = match made {
                Ok(Some(bytes)) => {
                    node.count("locators_made", 1);
                    self.locators.save(&*node.platform.disk, run.number, bytes.into()).await.is_ok()
                }
                unmade => unmade.is_ok(),
            };
            if is_done { self.located.add(run) } else { node.count("locators_failed", 1) }
        }
    }

    /// Whatever does not arrive, or is not sound, is made here instead.
    async fn copy_digests(&mut self, run: u64, digester: usize) {
        let (platform, request) = (&self.node.platform, vec![tagged::encode(&Request::Digests(run)).into()]);
        let answer =
            platform.network.call_as(Class::Bulk, &self.peers[digester].address, Service::Query, request, COPY_LIMIT);
        if let Some(digests) = answer.await.ok().filter(|digests| !digests.is_empty()) {
            let _ = self.saved.save(&*platform.disk, run, digests).await;
        }
    }

    /// A deputy keeps each digest too, which would take seconds to make just when a node is lost.
    async fn make_digests(&mut self, runs: &[Run]) {
        let (node, mut older) = (self.node.clone(), 0);
        for run in self.digested.left_of(runs) {
            let digester = digester_of(run.number, &self.peers, None);
            let is_urgent = self.is_urgent(run) && self.is_mine(digester);
            if !self.is_kept_here(run) || (!is_urgent && older >= OLDER_DIGESTS_PER_TURN) {
                continue;
            }
            if let Some(digester) = digester.filter(|_| !self.is_mine(digester) && !self.saved.has(run.number)) {
                if run.sealed_ns.max > self.now_ns - DEPUTY_WAIT_NS {
                    continue;
                }
                self.copy_digests(run.number, digester).await;
                older += 1;
            }
            let warmed = node.reader.warm(&Vec::from_iter(run.segments().rev())).await;
            older += usize::from(!is_urgent && !matches!(warmed, Ok(Warmed::Needless | Warmed::Saved)));
            let counter = match warmed {
                Ok(Warmed::Needless) => None,
                Ok(Warmed::Saved) => Some("digests_restored"),
                Ok(Warmed::Made(None)) => Some("digests_made"),
                Ok(Warmed::Made(Some(digests))) => {
                    match self.saved.save(&*node.platform.disk, run.number, digests.into()).await {
                        Ok(()) => Some("digests_made"),
                        Err(_) => Some(FAILED),
                    }
                }
                Err(_) => Some(FAILED),
            };
            counter.into_iter().for_each(|counter| node.count(counter, 1));
            if counter != Some(FAILED) {
                self.digested.add(run);
            }
        }
    }
}

const FAILED: &str = "digests_failed";

/// Whatever a turn cannot read is left for the next.
pub(crate) async fn follow_names(traces: Arc<ClusterTraces>) {
    loop {
        sleep(NAMES_INTERVAL).await;
        let _ = traces.services(i64::MIN, i64::MAX).await;
    }
}
