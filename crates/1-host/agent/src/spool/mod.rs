//! Batches that are not yet acknowledged, and the counts that go with them.

mod errand;
mod frame;
mod log;
mod recover;
mod stream;
mod tally;

use std::collections::VecDeque;

use reqpath_records::Shipment;

pub(crate) use log::{Log, Place};
pub(crate) use recover::recover;
pub(crate) use stream::{Alias, Queued, Stream};
pub(crate) use tally::Entry;
pub use tally::Tally;

/// Streams left by earlier starts, oldest first, and then the running one.
pub(crate) struct Spool {
    streams: VecDeque<Stream>,
    /// The running stream begins with a greeting, which has not had its turn.
    pub owes_greeting: bool,
    is_greeting: bool,
}

impl Spool {
    pub fn new(streams: Vec<Stream>) -> Self {
        Spool { streams: streams.into(), owes_greeting: false, is_greeting: false }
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

    /// Settles which stream is `due` until the next answer: the oldest, but a greeting gets one turn ahead of it.
    pub fn begin_turn(&mut self) {
        self.is_greeting = std::mem::take(&mut self.owes_greeting) && self.streams.len() > 1;
    }

    pub fn due(&mut self) -> &mut Stream {
        if self.is_greeting { self.running() } else { &mut self.streams[0] }
    }

    /// Of the stream that is due. No other batch may pass an older stream's.
    pub fn shipment(&mut self, bytes_max: usize) -> (Shipment, Vec<Option<Place>>) {
        let bytes_max = if self.is_greeting { 0 } else { bytes_max };
        self.due().shipment(bytes_max)
    }

    /// False if only the running stream is left.
    pub fn drop_oldest(&mut self) -> bool {
        self.streams.len() > 1 && self.streams.pop_front().is_some()
    }
}
