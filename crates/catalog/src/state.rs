//! The catalog's state, and what each command does to it.

use reqpath_blobs::{BlobId, BlobTable, NewBlob};
use reqpath_consensus::Applied;
use reqpath_platform::tagged::Unreadable;
use reqpath_records::{FINAL_WITHIN_NS, MILLISECOND_NS, SECOND_NS};
use reqpath_store::{SegmentCommand, SegmentTable};
use serde::{Deserialize, Serialize};

use crate::balance::Balance;
use crate::command::{Checkpoint, Command, Ingest, Rejection, Reply, Seal};
use crate::doubts::Doubts;
use crate::feed::{Feed, FeedItem};
use crate::hosts::Hosts;
use crate::roster::{Moment, Roster, Worker};
use crate::settings::Settings;
use crate::withheld::Withheld;
use crate::write_off::WrittenOff;

/// These bound the scans over all hosts, which would otherwise grow with hosts times nodes.
const HORIZON_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
const TRIM_INTERVAL_NS: i64 = SECOND_NS;
const REBALANCE_INTERVAL_NS: i64 = 15 * SECOND_NS;
/// A new view stalls assembly for a moment, and distorts the measured costs for a while.
const REBALANCED_PAUSE_NS: i64 = 180 * SECOND_NS;
const BEHIND_NS: i64 = 6 * SECOND_NS;

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub roster: Roster,
    pub hosts: Hosts,
    pub feed: Feed,
    pub blobs: BlobTable,
    pub segments: SegmentTable,
    pub(crate) now: Moment,
    pub(crate) stored: u64,
    pub(crate) sealed: u64,
    pub(crate) written_off: WrittenOff,
    checkpoint_blobs: Vec<BlobId>,
    due: Due,
    pub doubts: Doubts,
    pub(crate) withheld: Withheld,
    pub settings: Settings,
}

/// The uptime at which each periodic job runs next.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Due {
    horizon_ns: i64,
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

impl reqpath_consensus::State for State {
    type Command = Command;
    type Reply = Result<Reply, Rejection>;

    fn apply(&mut self, at: Applied, command: Command) -> Self::Reply {
        self.now.advance_to(at.time_ns);
        let reply = self.execute(at, command);
        let step_ns = self.now.uptime_ns - self.due.horizon_ns + HORIZON_INTERVAL_NS;
        if is_due(&mut self.due.horizon_ns, HORIZON_INTERVAL_NS, self.now) {
            self.feed.advance_horizon(self.hosts.next_horizon_ns(self.feed.horizon_ns(), step_ns, self.now));
        }
        if is_due(&mut self.due.trim_ns, TRIM_INTERVAL_NS, self.now) {
            self.trim();
        }
        reply
    }

    /// Traces get their wall times before their commit and their stamps after it, and both must be by the same clocks.
    fn before_clocks_change(&mut self, at: Applied) {
        self.now.advance_to(at.time_ns);
        self.segments.publish(at.index, at.wall_ns());
        self.open_view(self.roster.view().workers.clone());
    }

    /// Traces that were made ready without these doubts are withheld if committed, and otherwise fenced off.
    fn after_unmeasured_outage(&mut self, at: Applied) {
        self.withheld.take_from(&mut self.segments, self.now.time_ns + FINAL_WITHIN_NS, at.ahead_ns);
        self.now.advance_to(at.time_ns);
        self.doubts = Doubts::after_outage(&self.hosts, at.time_ns);
        self.open_view(self.roster.view().workers.clone());
    }

    fn read_first_form_command(bytes: &[u8]) -> Result<Command, Unreadable> {
        crate::first_form::read_command(bytes)
    }

    fn read_first_form(bytes: &[u8]) -> Result<(Self, i64), Unreadable> {
        crate::first_form::read_state(bytes)
    }
}

impl State {
    fn execute(&mut self, at: Applied, command: Command) -> Result<Reply, Rejection> {
        match command {
            Command::Join(join) => {
                self.roster.join(join, self.now);
                self.review_workers();
            }
            Command::Pulse(pulse) => {
                self.withheld.publish_due(&mut self.segments, at.time_ns);
                self.segments.publish(pulse.applied_index, at.wall_ns());
                self.roster.pulse(pulse, self.now)?;
                self.review_workers();
            }
            Command::Ingest(ingest) => return self.ingest(ingest).map(Reply::Ingested),
            Command::Seal(seal) => self.seal(seal, at)?,
            Command::Checkpoint(checkpoint) => self.checkpoint(checkpoint)?,
            Command::Blobs(command) => self.blobs.apply(command),
            Command::Segments(command) => self.change_segments(command)?,
            Command::Settings(command) => self.settings.apply(command),
            Command::Drain(node, draining) => self.roster.drain(node, draining)?,
            Command::ForgetNode(node) => {
                self.roster.forget(node);
                self.blobs.forget_node(node);
                self.settings.forget(node);
                self.review_workers();
            }
            Command::RetireHost(host) => self.hosts.account_mut(host).ok_or(Rejection::UnknownHost)?.retired = true,
            Command::WriteOff => return self.write_off().map(Reply::WrittenOff),
        }
        Ok(Reply::Done)
    }

    fn review_workers(&mut self) {
        let workers = self.roster.review(self.now);
        let uneven = self.is_time_to_weigh() && Balance::of(&self.roster, &self.hosts).gains_enough();
        if uneven || workers != self.roster.view().workers {
            self.open_view(workers);
            self.due.rebalance_ns =
                self.now.uptime_ns + if uneven { REBALANCED_PAUSE_NS } else { REBALANCE_INTERVAL_NS };
        }
    }

    /// The long pause after a rebalance is cut short if traces are being held up, since one node is then the limit.
    /// The lag just after a change of view does not count, or each rebalance would bring on the next.
    fn is_time_to_weigh(&mut self) -> bool {
        let is_behind = self.now.time_ns.saturating_sub(self.roster.linked_ns()) > BEHIND_NS;
        if is_behind && self.roster.view_age_ns(self.now) > REBALANCE_INTERVAL_NS {
            self.due.rebalance_ns = self.due.rebalance_ns.min(self.now.uptime_ns + REBALANCE_INTERVAL_NS);
        }
        is_due(&mut self.due.rebalance_ns, REBALANCE_INTERVAL_NS, self.now)
    }

    pub(crate) fn open_view(&mut self, workers: Vec<Worker>) {
        self.roster.open_view(workers, self.now);
        for (host, owner) in Balance::of(&self.roster, &self.hosts).settle() {
            self.hosts.set_owner(host, Some(owner));
        }
    }

    fn ingest(&mut self, ingest: Ingest) -> Result<Vec<u64>, Rejection> {
        self.admit(ingest.blob.iter())?;
        let mut stored = Vec::new();
        let receive = |arrival| {
            self.doubts.hear(&arrival, &self.hosts);
            self.hosts.receive(arrival, self.now, &mut stored)
        };
        let next_numbers = ingest.arrivals.into_iter().map(receive).collect();
        for batch in &stored {
            self.hosts.wake(batch, self.feed.end(), self.roster.view());
            self.stored += u64::from(batch.spans);
        }
        match ingest.blob {
            Some(blob) if stored.is_empty() => self.blobs.release(blob.id),
            Some(blob) => self.feed.push(blob.id, FeedItem::Batches(stored)),
            None => {}
        }
        Ok(next_numbers)
    }

    fn seal(&mut self, seal: Seal, at: Applied) -> Result<(), Rejection> {
        if seal.number < self.roster.fence(seal.node, seal.view)?.next_seal {
            return Ok(());
        }
        if self.sealed + seal.spans > self.stored {
            return Err(Rejection::Unbalanced);
        }
        self.admit(seal.segments.iter().map(|(blob, _)| blob).chain([&seal.receipt]))?;
        self.roster.fence(seal.node, seal.view)?.next_seal = seal.number + 1;
        self.sealed += seal.spans;
        self.feed.push(seal.receipt.id, FeedItem::Receipt { view: seal.view, sections: seal.sections });
        for (blob, summary) in seal.segments {
            self.segments.add(blob.id, summary, at.index);
        }
        Ok(())
    }

    fn checkpoint(&mut self, checkpoint: Checkpoint) -> Result<(), Rejection> {
        self.roster.fence(checkpoint.node, checkpoint.view)?;
        self.admit([&checkpoint.blob].into_iter())?;
        self.checkpoint_blobs.push(checkpoint.blob.id);
        for host in checkpoint.hosts {
            self.hosts.record_checkpoint(host, checkpoint.blob.id, self.now);
        }
        Ok(())
    }

    pub(crate) fn change_segments(&mut self, command: SegmentCommand) -> Result<(), Rejection> {
        command.new_blob().map_or(Ok(()), |blob| self.blobs.check(blob))?;
        let effects = self.segments.apply(command);
        if effects.release.is_empty() {
            return Err(Rejection::Conflict);
        }
        self.admit(effects.admit.iter())?;
        effects.release.into_iter().for_each(|blob| self.blobs.release(blob));
        for (host, spans) in effects.expired {
            self.hosts.account_mut(host).into_iter().for_each(|account| account.expired += spans);
        }
        Ok(())
    }

    /// Admits all of the blobs or none.
    fn admit<'a>(&mut self, mut blobs: impl Iterator<Item = &'a NewBlob> + Clone) -> Result<(), Rejection> {
        blobs.clone().try_for_each(|blob| self.blobs.check(blob))?;
        Ok(blobs.try_for_each(|blob| self.blobs.admit(blob))?)
    }

    /// Releases the feed entries and checkpoints that no host would resume from.
    pub(crate) fn trim(&mut self) {
        self.hosts.forget_the_long_gone(self.now);
        self.doubts.forget_all_but(&self.hosts);
        let needed = self.hosts.checkpoint_blobs();
        let replaced = self.checkpoint_blobs.extract_if(.., |blob| !needed.contains(blob));
        let passed = self.feed.trim(self.hosts.least_position().unwrap_or(u64::MAX));
        replaced.chain(passed).for_each(|blob| self.blobs.release(blob));
    }
}
