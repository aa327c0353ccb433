//! Batches that are not yet acknowledged, and the counts that go with them.

mod frame;
mod log;
mod recover;
mod stream;
mod tally;

use std::collections::VecDeque;

pub(crate) use log::{Log, Place};
pub(crate) use recover::recover;
pub(crate) use stream::{Alias, Queued, Stream};
pub(crate) use tally::Entry;
pub use tally::Tally;

/// Streams left by earlier starts, oldest first, and then the running one.
pub(crate) struct Spool(pub VecDeque<Stream>);

impl Spool {
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(Stream::bytes).sum()
    }

    pub fn running(&mut self) -> &mut Stream {
        self.0.back_mut().expect("the running stream is never removed")
    }

    pub fn oldest(&mut self) -> &mut Stream {
        &mut self.0[0]
    }
}
