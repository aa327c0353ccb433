//! Copies to this node the blobs that are short of copies or in one zone only, replaces its own damaged ones, and takes
//! over old blobs while it has far less than its share, or if their copies could be in three zones.
//!
//! All nodes rank the candidates for a blob alike. The first acts when the repair is due, and each later one only
//! after a further wait, in case those before it are full or cut off.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use reqpath_platform::Class;
use tokio::time::{Instant, sleep};

use super::errands::Errands;
use super::walk::{Ages, Step, Walk};
use super::{SPARED_PARTS, TICK, throttle};
use crate::ask::time_limit;
use crate::entries::{Copies, Entry};
use crate::local_store::{Claim, CopyState, FULL};
use crate::node::Node;
use crate::placement::{Placement, count_zones};
use crate::table::{COPIES, copies_wanted, is_each_a_holder, zones_wanted};
use crate::{BlobId, BlobTable, Peer};

/// Outlasts a restart, and the lives of most blobs.
const PATIENT_WAIT: Duration = Duration::from_secs(60);
/// For a last copy, a draining holder, or a blob that only one zone has. Outlasts the report of a third copy.
const URGENT_WAIT: Duration = Duration::from_secs(3);
const WAIT_PER_RANK: Duration = Duration::from_secs(30);
const RETRY_WAIT: Duration = Duration::from_secs(10);
/// While ingest is in trouble, copying rests this many times as long as it works. Moving always does.
const REST_FACTOR: u32 = 7;
/// A node starts taking old blobs below the first share and stops at the second. With one threshold, those that gave
/// would fall below it in their turn.
const FILLING_PERCENTS: Range<u64> = 50..90;

/// Sorts the most pressing first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Job {
    /// It adds a spare copy, and the holder that ranks last then gives up its own.
    is_move: bool,
    reachable_copies: usize,
    wait: Duration,
    id: BlobId,
    bytes: u64,
}

pub(super) async fn run(node: Arc<Node>) {
    let (mut walk, errands, mut is_filling) = (Walk::default(), Errands::new(&node), false);
    let (mut wanted_for, mut failed_ago) = (Ages::default(), Ages::default());
    loop {
        let (planned, peers) = (Instant::now(), node.registry.peers());
        let wanted = copies_wanted(&peers).min(node.registry.copies_that_fit());
        let (step, mut jobs) = node.table(|table| {
            let share_percent = if is_filling { FILLING_PERCENTS.end } else { FILLING_PERCENTS.start };
            is_filling = holds_less_than(share_percent, &node, table, &peers);
            plan(&node, table, &mut walk, (&peers, wanted), is_filling)
        });
        wanted_for.update(step.ranges(), jobs.iter().map(|job| job.id));
        failed_ago.0.retain(|_, failed| failed.elapsed() < RETRY_WAIT);
        jobs.retain(|job| wanted_for.of(job.id) >= job.wait && !failed_ago.0.contains_key(&job.id));
        jobs.sort_unstable();

        let spared_bytes = if jobs.is_empty() { 0 } else { spared_bytes(&errands).await };
        for job in jobs.into_iter().take_while(|_| planned.elapsed() < TICK) {
            if let Err(cause) = carry_out(&node, &errands, &job, spared_bytes).await {
                tracing::debug!(blob = %job.id, cause, "a repair failed");
                node.count("failed_repairs", 1);
                failed_ago.0.insert(job.id, Instant::now());
            }
        }
        sleep(TICK.saturating_sub(planned.elapsed())).await;
    }
}

async fn spared_bytes(errands: &Errands) -> u64 {
    let measure = async |node: Arc<Node>| node.local_store.disk_space().await.map_err(|cause| cause.to_string());
    errands
        .run(time_limit(0), measure)
        .await
        .map_or(0, |space| (space.available_bytes + space.blob_bytes) / SPARED_PARTS)
}

async fn carry_out(node: &Node, errands: &Errands, job: &Job, spared_bytes: u64) -> Result<(), String> {
    let (began, &Job { id, bytes, is_move, .. }) = (Instant::now(), job);
    let copy = async move |node: Arc<Node>| {
        // New blobs come first. A copy that replaces a damaged one takes no more room.
        let (available, total) = node.local_store.space(Claim::Usual).await.map_err(|cause| cause.to_string())?;
        if is_move && available <= total / 4 {
            return Ok(0);
        } else if available < bytes + spared_bytes && !node.local_store.is_damaged(id) {
            return Err(FULL.into());
        }
        node.copy_here(Class::Bulk, Claim::Usual, id, bytes).await.map(|()| bytes)
    };
    let copied_bytes = errands.run(2 * time_limit(bytes), copy).await?;
    node.count(if is_move { "moved_bytes" } else { "repaired_bytes" }, copied_bytes);
    throttle(began, bytes, node.config.repair_bytes_per_second).await;
    let is_strained = node.registry.is_behind() || node.health.has_suspects();
    if is_move || is_strained && job.reachable_copies > 1 {
        sleep(REST_FACTOR * began.elapsed().min(TICK)).await;
    }
    Ok(())
}

fn plan(
    node: &Node,
    table: &BlobTable,
    walk: &mut Walk,
    (peers, wanted): (&[Peer], usize),
    is_filling: bool,
) -> (Step, Vec<Job>) {
    let is_candidate = peers.iter().any(|peer| peer.id == node.id && peer.takes_copies());
    let (placement, copies) = (Placement::new(peers), node.local_store.copies.lock());
    let zones = count_zones(peers.iter().filter(|peer| peer.takes_copies())).min(COPIES);
    let has_zones = peers.iter().any(|peer| peer.zone.is_some());
    let place_in = |ranked: Vec<&Peer>| ranked.iter().position(|peer| peer.id == node.id).unwrap_or(usize::MAX);
    let stays_with = |entry: &Copies, peer: &Peer| peer.takes_copies() && entry.holders.contains(&peer.id);
    let is_bunched = |entry: &Copies| has_zones && entry.count_zones(peers, Peer::takes_copies) < zones;
    // A holder that is down counts here, so that a restart sets no copying off.
    let zones_wanted = zones_wanted(peers, Peer::takes_copies);
    let is_exposed = |entry: &Copies| has_zones && entry.count_zones(peers, |peer| !peer.draining) < zones_wanted;
    let own_zone = peers.iter().find(|peer| peer.id == node.id).map(Peer::failure_zone);
    let is_kept_whole = is_each_a_holder(peers) && peers.iter().any(|peer| peer.id == node.id && peer.draining);
    let is_missed = |entry: &Copies| is_kept_whole && !entry.has_copy_on(node.id);
    let needs_look = |entry: &Copies| {
        let may_move = is_candidate && !entry.has_copy_on(node.id) && (is_filling || is_bunched(entry));
        may_move
            || is_missed(entry)
            || entry.count_holders(peers, Peer::takes_copies) < wanted
            || !entry.damaged.is_empty()
    };
    let job = |(id, entry): (BlobId, Entry)| {
        let staying = entry.count_holders(peers, Peer::takes_copies);
        let is_staying = |peer: &Peer| stays_with(&entry, peer);
        // Holders come first, and then the nodes of the zones that have none.
        let rivals_ahead = || {
            let is_rival = |peer: &Peer| peer.takes_copies() && !entry.has_copy_on(peer.id);
            let grade = |peer: &Peer| (is_staying(peer) || is_rival(peer)).then(|| !is_staying(peer));
            place_in(placement.ranked(id, grade)).saturating_sub(staying)
        };
        // A node that ranks among the first three, or is alone in its zone, never gives its copy up. So none moves back.
        let is_due = || place_in(placement.ranked(id, |peer| peer.takes_copies().then_some(()))) < COPIES;
        // Two new nodes may both be due. The second need not wait until the first one's copy has displaced an old one.
        let fills = || is_filling && staying >= COPIES && is_due();
        let spreads = || staying == COPIES && is_bunched(&entry) && rivals_ahead() == 0;
        let is_neighbour = |peer: &Peer| is_staying(peer) && Some(peer.failure_zone()) == own_zone;
        let secures = is_candidate && is_exposed(&entry) && !peers.iter().any(is_neighbour);
        let is_move = is_candidate && !secures && !entry.has_copy_on(node.id) && (fills() || spreads());
        let state = (is_move || secures || is_missed(&entry) || staying < wanted || !entry.damaged.is_empty())
            .then(|| copies.get(&id).map(|copy| copy.state))?;
        peers.iter().find(|peer| peer.up && entry.has_copy_on(peer.id))?;
        let reachable_copies = entry.count_holders(peers, |peer| peer.up);
        let wait = match state {
            Some(CopyState::Damaged) => Duration::ZERO,
            None if is_move || is_missed(&entry) => PATIENT_WAIT,
            None if secures || is_candidate && staying < wanted => {
                let is_urgent = secures || reachable_copies <= 1 || staying < reachable_copies;
                let turn = rivals_ahead().saturating_sub(wanted.saturating_sub(staying + 1));
                WAIT_PER_RANK * turn as u32 + if is_urgent { URGENT_WAIT } else { PATIENT_WAIT }
            }
            _ => return None,
        };
        Some(Job { is_move, reachable_copies, wait, id, bytes: entry.bytes })
    };
    let step = walk.step(table, needs_look);
    let jobs = step.ranges().flat_map(|ids| table.entries(ids, needs_look)).filter_map(job).collect();
    (step, jobs)
}

fn holds_less_than(share_percent: u64, node: &Node, table: &BlobTable, peers: &[Peer]) -> bool {
    let nodes = peers.iter().filter(|peer| !peer.draining).count().max(COPIES);
    let fair_bytes = table.bytes_on_nodes() * COPIES as u64 / nodes as u64;
    table.bytes_by_node().get(&node.id).copied().unwrap_or(0) < fair_bytes / 100 * share_percent
}
