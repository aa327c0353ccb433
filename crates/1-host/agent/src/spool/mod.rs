//! Batches that are not yet acknowledged, and the counts that go with them.

mod catch_up;
mod errand;
mod frame;
mod log;
mod recover;
mod stream;
mod tally;

use std::collections::VecDeque;

use reqpath_records::Shipment;

pub(crate) use catch_up::{CatchUp, Written};
pub(crate) use frame::Frame;
pub(crate) use log::{Log, Place, WRITE_ERRORS, WRITE_LIMIT, no_answer};
pub(crate) use recover::recover;
pub(crate) use stream::{Alias, Queued, Stream};
pub(crate) use tally::Entry;
pub use tally::Tally;

/// Streams left by earlier starts, oldest first, and then the running one.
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

    /// Of the stream that is due. No other batch may pass an older stream's.
    pub fn shipment(&mut self, bytes_max: usize) -> (Shipment, Vec<Option<Place>>) {
        let bytes_max = if self.is_oldest_due() { bytes_max } else { 0 };
        let (mut shipment, places) = self.due().shipment(bytes_max);
        shipment.batches.retain(|_| self.turn != Some(Turn::Introduction));
        (shipment, places)
    }

    /// False if only the running stream is left.
    pub fn drop_oldest(&mut self) -> bool {
        self.streams.len() > 1 && self.streams.pop_front().is_some()
    }
}
