//! The spool's files. Each is named `<stream's order>.<part>.v1`.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqpath_platform::Disk;

use super::frame::Frame;

pub(super) const FOLDER: &str = "spool";
pub(super) const VERSION: &str = "v1";
/// The part that holds counts which came with no batch. It is replaced each time, so a full spool does not grow.
const COUNTS: &str = "counts";
pub(super) const ALIAS: &str = "alias";

const READ_ATTEMPTS: usize = 5;
const READ_PAUSE: Duration = Duration::from_millis(200);

/// Where a batch's frame is. A segment is named for the number of its first batch.
#[derive(Clone)]
pub(crate) struct Place {
    pub segment: u64,
    pub range: Range<u64>,
}

#[derive(Clone)]
pub(crate) struct Log {
    pub disk: Arc<dyn Disk>,
    pub segment_bytes: u64,
}

fn path(order: u64, part: impl std::fmt::Display) -> String {
    format!("{FOLDER}/{order}.{part}.{VERSION}")
}

impl Log {
    /// Durably adds a frame with a batch, after `previous` if that segment has room.
    pub async fn append(&self, order: u64, frame: &Frame, previous: Option<Place>) -> io::Result<Place> {
        let (segment, offset) = match previous {
            Some(place) if place.range.end < self.segment_bytes => (place.segment, place.range.end),
            _ => (frame.next_number - 1, 0),
        };
        let (path, bytes) = (path(order, segment), frame.encode());
        let place = Place { segment, range: offset..offset + bytes.len() as u64 };
        let written = async {
            self.disk.append(&path, bytes).await?;
            self.disk.sync(&path).await
        }
        .await;
        if written.is_err() && offset == 0 {
            self.remove(order, segment).await;
        }
        written.map(|()| place)
    }

    pub async fn write_counts(&self, order: u64, frame: &Frame) -> io::Result<()> {
        self.disk.write(&path(order, COUNTS), vec![frame.encode()]).await
    }

    /// Empty if it cannot be read, so that the cluster counts the batch's spans as refused and the stream goes on.
    pub async fn read_body(&self, order: u64, place: Place) -> Bytes {
        let path = path(order, place.segment);
        for _ in 0..READ_ATTEMPTS {
            match self.disk.read_range(&path, place.range.clone()).await {
                Ok(bytes) => match Frame::decode(&bytes, 0).and_then(|(mut frame, _)| frame.shipment.batches.pop()) {
                    Some(batch) => return batch.body,
                    None => break,
                },
                Err(cause) if matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) => break,
                Err(_) => tokio::time::sleep(READ_PAUSE).await,
            }
        }
        tracing::error!(path, offset = place.range.start, "a spooled batch is unreadable; its spans count as refused");
        Bytes::new()
    }

    /// A file that stays behind is harmless: the next start finds it acknowledged.
    pub async fn remove(&self, order: u64, part: impl std::fmt::Display) {
        let path = path(order, part);
        if let Err(cause) = self.disk.remove(&path).await {
            tracing::warn!(path, %cause, "cannot remove a spool file");
        }
    }

    /// The alias goes last, since without it the batches would be sent again under yet another name.
    pub async fn remove_stream(&self, order: u64, segments: Vec<u64>) {
        for segment in segments {
            self.remove(order, segment).await;
        }
        self.remove(order, COUNTS).await;
        self.remove(order, ALIAS).await;
    }
}
