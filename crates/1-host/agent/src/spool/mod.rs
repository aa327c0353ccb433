//! Batches that are not yet acknowledged, and the counts that go with them.

mod catch_up;
mod errand;
mod frame;
mod log;
mod recover;
mod stream;
mod tally;

use std::collections::VecDeque;

use reqpath_records::{Overtaken, Position, SECOND_NS, Shipment, StreamReport, TIME_NS_MAX, Unsent};

use crate::clock::ClusterTime;

pub(crate) use catch_up::{CatchUp, Written};
pub(crate) use frame::Frame;
pub(crate) use log::{Log, Place, WRITE_ERRORS, WRITE_LIMIT, no_answer};
pub(crate) use recover::recover;
pub(crate) use stream::{Alias, Preparation, Queued, Stream, add_counts, since};
pub(crate) use tally::Entry;
pub use tally::Tally;

/// Ten seconds' worth.
const BACKLOG_BATCHES_MIN: u64 = 40;

/// Streams that have ended, oldest first, and then the running one.
pub(crate) struct Spool {
    streams: VecDeque<Stream>,
    /// The running stream begins with a greeting, which has not had its turn.
    pub owes_greeting: bool,
    turn: Option<Turn>,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Oldest,
    Greeting,
    /// Only the running stream's counts. Were the end of a crashed stream heard first, it would pass for a clean stop.
    Introduction,
    /// The running stream's batches, ahead of the backlog that it has overtaken.
    Ahead,
}

impl Spool {
    pub fn new(streams: Vec<Stream>) -> Self {
        Spool { streams: streams.into(), owes_greeting: false, turn: None }
    }

    pub fn bytes(&self) -> u64 {
        self.streams.iter().map(Stream::bytes).sum()
    }

    pub fn unwritten_bytes(&self) -> u64 {
        self.streams.back().map_or(0, |running| running.unwritten_bytes)
    }

    pub fn running(&mut self) -> &mut Stream {
        self.streams.back_mut().expect("the running stream is never removed")
    }

    /// The stream that the running one has overtaken, if that has batches left.
    pub fn overtaken(&self) -> Option<&Stream> {
        self.streams.front().filter(|first| self.streams.len() > 1 && first.first_unsent.is_some() && !first.is_empty())
    }

    /// Whether the running stream alone waits, with a backlog that would keep its present from the cluster for seconds.
    pub fn has_large_backlog(&self, bytes_min: u64) -> bool {
        let (stream, batches) = (&self.streams[0], self.streams[0].next_number() - self.streams[0].first_number);
        self.streams.len() == 1
            && batches >= BACKLOG_BATCHES_MIN
            && stream.bytes() >= bytes_min
            && stream.in_flight() <= Overtaken::SPANS_MAX
    }

    /// Ends the running stream and begins another, as a restart does. Returns the ended one's counts.
    pub fn roll_over(&mut self) -> StreamReport {
        let old = self.running();
        let (new, counts) = (old.successor(), old.counts.clone());
        old.counts.ended = true;
        self.streams.push_back(new);
        counts
    }

    /// Settles which stream is `due` until the next answer: the oldest, but the running one is heard of first. It also gets
    /// every other turn beside a stream that it has overtaken, if the cluster can take that.
    pub fn begin_turn(&mut self, may_overtake: bool) {
        let has_present = !self.running().is_empty() && !self.running().counts.ended;
        self.turn = Some(match (std::mem::take(&mut self.owes_greeting), self.turn) {
            _ if self.streams.len() == 1 => Turn::Oldest,
            (true, _) => Turn::Greeting,
            (false, None) => Turn::Introduction,
            (false, Some(Turn::Oldest)) if may_overtake && has_present && self.overtaken().is_some() => Turn::Ahead,
            (false, Some(_)) => Turn::Oldest,
        });
    }

    pub fn is_oldest_due(&self) -> bool {
        self.turn.is_none_or(|turn| turn == Turn::Oldest)
    }

    pub fn is_present_due(&self) -> bool {
        self.turn == Some(Turn::Ahead)
    }

    pub fn due(&mut self) -> &mut Stream {
        if self.is_oldest_due() { &mut self.streams[0] } else { self.running() }
    }

    /// Of the stream that is due. `answered_ns` is the latest answer's time.
    pub fn shipment(&mut self, bytes_max: usize, answered_ns: Option<i64>) -> (Shipment, Vec<Preparation>) {
        let overtaken = self.overtaken().filter(|_| self.is_present_due());
        let overtaken = overtaken.map(|stream| Overtaken {
            stream: stream.id,
            spans: stream.in_flight(),
            last_number: stream.next_number() - 1,
        });
        let bytes_max = if self.is_oldest_due() || self.is_present_due() { bytes_max } else { 0 };
        let (run, turn, stream) = (self.running().id, self.turn, self.due());
        let (mut shipment, preparations) = stream.shipment(bytes_max);
        shipment.batches.retain(|_| turn != Some(Turn::Introduction));
        let mut position = Position { after: stream.after, run, unsent: None, overtaken };
        if let Some((first, last)) = shipment.batches.first().zip(shipment.batches.last())
            && let Some(first_number) = stream.first_unsent
        {
            let at_ns = answered_ns.filter(|&at_ns| at_ns.saturating_sub(first.cluster_cut_ns()) > SECOND_NS);
            position.unsent = at_ns.map(|at_ns| Unsent { first_number, at_ns });
            stream.first_unsent = Some(first_number.max(last.number + 1));
        }
        shipment.position = Some(position);
        (shipment, preparations)
    }

    /// Dates all that was cut before this run's first answer. The host's clock showed `host_ns` at that answer.
    pub fn learn_time(&mut self, time: ClusterTime, host_ns: i64) {
        let boot = self.running().dating.boot;
        let (mut offset_ns, mut next_ns) = (time.anchor(time.uptime_ns, host_ns).offset_ns, time.at(0).cluster_ns);
        for stream in self.streams.iter_mut().rev() {
            if stream.dating.boot == boot {
                stream.dating.time = Some(time);
            }
            if let Some(cut_ns) = stream.last_undated_cut_ns().filter(|_| stream.dating.time.is_none()) {
                // A spool of an earlier release may be of this boot.
                let limit_ns = if stream.dating.boot.is_some() { next_ns } else { time.cluster_ns };
                offset_ns = offset_ns.max(cut_ns.saturating_sub(limit_ns)).min(TIME_NS_MAX);
                stream.dating.guessed_offset_ns = offset_ns;
                stream.dating.answer_uncertainty_ns = time.uncertainty_ns;
            }
            next_ns = stream.first_cut_ns().map_or(next_ns, |cut_ns| cut_ns.min(next_ns));
        }
    }

    /// False if only the running stream is left.
    pub fn drop_oldest(&mut self) -> bool {
        self.streams.len() > 1 && self.streams.pop_front().is_some()
    }
}
