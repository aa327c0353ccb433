//! Batches that are not yet acknowledged, and the counts that go with them.

mod catch_up;
mod errand;
mod frame;
mod log;
mod recover;
mod stream;
mod tally;

use std::collections::VecDeque;

use reqpath_records::{Position, SECOND_NS, Shipment, TIME_NS_MAX, Unsent};

use crate::clock::ClusterTime;

pub(crate) use catch_up::{CatchUp, Written};
pub(crate) use frame::Frame;
pub(crate) use log::{Log, Place, WRITE_ERRORS, WRITE_LIMIT, no_answer};
pub(crate) use recover::recover;
pub(crate) use stream::{Alias, Preparation, Queued, Stream};
pub(crate) use tally::Entry;
pub use tally::Tally;

/// Streams left by earlier starts, oldest first, and then the running one.
pub(crate) struct Spool {
    streams: VecDeque<Stream>,
    /// The running stream begins with a greeting, which has not had its turn.
    pub owes_greeting: bool,
    turn: Option<Turn>,
    /// The number from which on the running stream's batches have been in no shipment.
    first_unsent: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    Oldest,
    Greeting,
    /// Only the running stream's counts. Were the end of a crashed stream heard first, it would pass for a clean stop.
    Introduction,
}

impl Spool {
    pub fn new(streams: Vec<Stream>) -> Self {
        Spool { streams: streams.into(), owes_greeting: false, turn: None, first_unsent: 0 }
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

    /// Settles which stream is `due` until the next answer: the oldest, but the running one is heard of first.
    pub fn begin_turn(&mut self) {
        self.turn = Some(match (std::mem::take(&mut self.owes_greeting), self.turn) {
            _ if self.streams.len() == 1 => Turn::Oldest,
            (true, _) => Turn::Greeting,
            (false, None) => Turn::Introduction,
            (false, Some(_)) => Turn::Oldest,
        });
    }

    pub fn is_oldest_due(&self) -> bool {
        self.turn.is_none_or(|turn| turn == Turn::Oldest)
    }

    pub fn due(&mut self) -> &mut Stream {
        if self.is_oldest_due() { &mut self.streams[0] } else { self.running() }
    }

    /// Of the stream that is due. No other batch may pass an older stream's. `answered_ns` is the latest answer's time.
    pub fn shipment(&mut self, bytes_max: usize, answered_ns: Option<i64>) -> (Shipment, Vec<Preparation>) {
        let (index, bytes_max) = if self.is_oldest_due() { (0, bytes_max) } else { (self.streams.len() - 1, 0) };
        let stream = &self.streams[index];
        let (mut shipment, preparations) = stream.shipment(bytes_max);
        shipment.batches.retain(|_| self.turn != Some(Turn::Introduction));
        let mut position = Position { after: stream.after, run: self.running().id, unsent: None };
        // An earlier run may have sent any of its batches.
        if let Some((first, last)) = shipment.batches.first().zip(shipment.batches.last())
            && index == self.streams.len() - 1
        {
            let at_ns = answered_ns.filter(|&at_ns| at_ns.saturating_sub(first.cluster_cut_ns()) > SECOND_NS);
            position.unsent = at_ns.map(|at_ns| Unsent { first_number: self.first_unsent, at_ns });
            self.first_unsent = self.first_unsent.max(last.number + 1);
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
            }
            next_ns = stream.first_cut_ns().map_or(next_ns, |cut_ns| cut_ns.min(next_ns));
        }
    }

    /// False if only the running stream is left.
    pub fn drop_oldest(&mut self) -> bool {
        self.streams.len() > 1 && self.streams.pop_front().is_some()
    }
}
