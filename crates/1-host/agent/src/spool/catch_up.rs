//! Writes the batches that wait in memory, many with one sync and while their source goes on.

use std::io;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::frame::Frame;
use super::log::{Log, Place, WRITE_LIMIT};

/// One segment at a time.
#[derive(Default)]
pub(crate) struct CatchUp {
    write: JoinSet<io::Result<Written>>,
    began: Option<Instant>,
}

pub(crate) struct Written {
    pub segment: u64,
    pub places: Vec<Place>,
    pub was_slow: bool,
}

impl CatchUp {
    pub fn is_under_way(&self) -> bool {
        self.began.is_some()
    }

    pub fn is_overdue(&self) -> bool {
        self.began.is_some_and(|began| began.elapsed() >= WRITE_LIMIT)
    }

    pub fn begin(&mut self, log: &Log, order: u64, frames: Vec<Frame>) {
        let Some(segment) = frames.first().map(|frame| frame.shipment.batches[0].number) else { return };
        let (log, began) = (log.clone(), *self.began.insert(Instant::now()));
        self.write.spawn(reqpath_platform::owned(async move {
            let places = log.write_segment(order, segment, frames).await?;
            Ok(Written { segment, places, was_slow: began.elapsed() >= WRITE_LIMIT })
        }));
    }

    /// `None` if no write ends in this time.
    pub async fn outcome(&mut self, limit: Duration) -> Option<io::Result<Written>> {
        let outcome = match limit.is_zero() {
            true => self.write.try_join_next()?,
            false => timeout(limit, self.write.join_next()).await.ok()??,
        };
        self.began = None;
        Some(outcome.unwrap_or_else(|cause| Err(io::Error::other(cause))))
    }
}
