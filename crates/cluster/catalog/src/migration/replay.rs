//! What each of the first release's commands did.

use reqpath_consensus::Applied;
use reqpath_records::SECOND_NS;
use serde::{Deserialize, Serialize};

use super::Released;
use super::balance::Balance;
use super::command::{Checkpoint, Command, Ingest, Seal};
use super::doubts::Doubts;
use super::ingest_log::IngestLogItem;
use super::roster::Worker;
use crate::{Moment, State};

const TRIM_INTERVAL_NS: i64 = SECOND_NS;
const REBALANCE_INTERVAL_NS: i64 = 15 * SECOND_NS;
const REBALANCED_PAUSE_NS: i64 = 180 * SECOND_NS;
const BEHIND_NS: i64 = 6 * SECOND_NS;

/// The uptime at which each periodic job runs next.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Due {
    trim_ns: i64,
    rebalance_ns: i64,
}

fn is_due(due_ns: &mut i64, interval_ns: i64, now: Moment) -> bool {
    let due = now.uptime_ns >= *due_ns;
    if due {
        *due_ns = now.uptime_ns + interval_ns;
    }
    due
}

impl Released {
    pub(crate) fn apply(&mut self, state: &mut State, at: Applied, command: Command) {
        self.execute(state, at, command);
        if is_due(&mut self.due.trim_ns, TRIM_INTERVAL_NS, state.now) {
            self.trim(state);
        }
    }

    pub(crate) fn renew_view(&mut self, now: Moment) {
        self.open_view(self.roster.view().workers.clone(), now);
    }

    pub(crate) fn doubt_all(&mut self, now: Moment) {
        self.doubts = Doubts::after_outage(&self.hosts, now.time_ns);
        self.renew_view(now);
    }

    /// `None` if the command was refused.
    fn execute(&mut self, state: &mut State, at: Applied, command: Command) -> Option<()> {
        match command {
            Command::Join(join) => {
                self.roster.join(join, state.now);
                self.review_workers(state.now);
            }
            Command::Heartbeat(heartbeat) => {
                state.publish(heartbeat.applied_index, at);
                self.roster.heartbeat(heartbeat, state.now).ok()?;
                self.review_workers(state.now);
            }
            Command::Ingest(ingest) => self.ingest(state, ingest)?,
            Command::Seal(seal) => self.seal(state, seal, at)?,
            Command::Checkpoint(checkpoint) => self.checkpoint(state, checkpoint)?,
            Command::Blobs(command) => state.blobs.apply(command),
            Command::Segments(command) => {
                for (host, spans) in state.change_segments(command).ok()? {
                    self.hosts.account_mut(host).into_iter().for_each(|account| account.expired += spans);
                }
            }
            Command::Drain(node, draining) => self.roster.drain(node, draining).ok()?,
            Command::ForgetNode(node) => {
                self.roster.forget(node);
                state.blobs.forget_node(node);
                self.review_workers(state.now);
            }
            Command::RetireHost(host) => self.hosts.account_mut(host)?.retire(),
            Command::WriteOff => self.write_off(state),
        }
        Some(())
    }

    fn review_workers(&mut self, now: Moment) {
        let workers = self.roster.review(now);
        let is_behind = now.time_ns.saturating_sub(self.roster.linked_ns()) > BEHIND_NS;
        if is_behind && self.roster.view_age_ns(now) > REBALANCE_INTERVAL_NS {
            self.due.rebalance_ns = self.due.rebalance_ns.min(now.uptime_ns + REBALANCE_INTERVAL_NS);
        }
        let weighs = is_due(&mut self.due.rebalance_ns, REBALANCE_INTERVAL_NS, now);
        let uneven = weighs && Balance::of(&self.roster, &self.hosts).gains_enough();
        if uneven || workers != self.roster.view().workers {
            self.open_view(workers, now);
            self.due.rebalance_ns = now.uptime_ns + if uneven { REBALANCED_PAUSE_NS } else { REBALANCE_INTERVAL_NS };
        }
    }

    fn open_view(&mut self, workers: Vec<Worker>, now: Moment) {
        self.roster.open_view(workers, now);
        for (host, owner) in Balance::of(&self.roster, &self.hosts).settle() {
            self.hosts.set_owner(host, Some(owner));
        }
    }

    fn ingest(&mut self, state: &mut State, ingest: Ingest) -> Option<()> {
        state.admit(ingest.blob.iter()).ok()?;
        let mut stored = Vec::new();
        for arrival in ingest.arrivals {
            self.doubts.hear(&arrival, &self.hosts);
            self.hosts.receive(arrival, state.now, &mut stored);
        }
        for batch in &stored {
            self.hosts.wake(batch, self.ingest_log.end(), self.roster.view());
            self.stored += u64::from(batch.spans);
        }
        match ingest.blob? {
            blob if stored.is_empty() => state.blobs.release(blob.id),
            blob => self.ingest_log.push(blob.id, IngestLogItem::Batches(stored)),
        }
        Some(())
    }

    fn seal(&mut self, state: &mut State, seal: Seal, at: Applied) -> Option<()> {
        let node = self.roster.fence(seal.node, seal.view).ok()?;
        if seal.number < node.next_seal || state.sealed + seal.spans > self.stored {
            return None;
        }
        state.admit(seal.segments.iter().map(|(blob, _)| blob).chain([&seal.receipt])).ok()?;
        node.next_seal = seal.number + 1;
        state.sealed += seal.spans;
        self.ingest_log.push(seal.receipt.id, IngestLogItem::Receipt { view: seal.view, sections: seal.sections });
        seal.segments.into_iter().for_each(|(blob, summary)| state.segments.add(blob.id, summary, at.index));
        Some(())
    }

    fn checkpoint(&mut self, state: &mut State, checkpoint: Checkpoint) -> Option<()> {
        self.roster.fence(checkpoint.node, checkpoint.view).ok()?;
        state.blobs.admit(&checkpoint.blob).ok()?;
        self.checkpoint_blobs.push(checkpoint.blob.id);
        for host in checkpoint.hosts {
            self.hosts.record_checkpoint(host, checkpoint.blob.id, state.now);
        }
        Some(())
    }

    fn write_off(&mut self, state: &mut State) {
        self.trim(state);
        let ingest_log_is_broken = self.blobs().any(|blob| state.blobs.is_lost(blob));
        state.write_off_segments();
        if ingest_log_is_broken {
            state.written_off.pending += self.stored - state.sealed;
            state.sealed = self.stored;
            self.hosts.start_afresh(self.ingest_log.end());
            self.renew_view(state.now);
            self.trim(state);
        }
    }

    fn trim(&mut self, state: &mut State) {
        self.hosts.forget_the_long_gone(state.now);
        self.doubts.forget_all_but(&self.hosts);
        let needed = self.hosts.checkpoint_blobs();
        let replaced = self.checkpoint_blobs.extract_if(.., |blob| !needed.contains(blob));
        let passed = self.ingest_log.trim(self.hosts.least_position().unwrap_or(u64::MAX));
        replaced.chain(passed).for_each(|blob| state.blobs.release(blob));
    }
}
