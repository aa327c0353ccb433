//! The order of log objects and receipts, from which any node can work out what is left to link. An entry names a blob
//! and says nothing of the batches or traces in it, so its size does not grow with them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use reqpath_blobs::BlobId;
use reqpath_records::{Name, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Moment;

#[derive(Debug, Serialize, Deserialize)]
pub struct IngestLog {
    first_position: u64,
    entries: VecDeque<Arc<IngestLogEntry>>,
    /// Also those that were cut out. Each with the end of the ingest log at that time. Nothing needs the blob once the ingest log begins there.
    written_off: BTreeMap<BlobId, u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct IngestLogEntry {
    pub position: u64,
    pub at: Moment,
    pub item: IngestLogItem,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum IngestLogItem {
    #[serde(rename = "Pack")]
    LogObject {
        blob: BlobId,
        head: Range<u32>,
        readers: Vec<WorkerId>,
    },
    Receipt {
        blob: BlobId,
        head: Range<u32>,
    },
    Stalled {
        readers: Vec<WorkerId>,
    },
    Delayed {
        hosts: Vec<Name>,
    },
    /// One that no monotonic clock measured.
    Outage,
    Retired(Name),
    Forgotten(Name),
}

impl IngestLogItem {
    pub fn head(&self) -> Option<(BlobId, Range<u32>)> {
        match self {
            IngestLogItem::LogObject { blob, head, .. } | IngestLogItem::Receipt { blob, head } => {
                Some((*blob, head.clone()))
            }
            _ => None,
        }
    }
}

impl Default for IngestLog {
    fn default() -> Self {
        IngestLog { first_position: IngestLog::FIRST_POSITION, entries: VecDeque::new(), written_off: BTreeMap::new() }
    }
}

impl IngestLog {
    /// Position 0 stands for all that the first release stored.
    pub(crate) const FIRST_POSITION: u64 = 1;

    /// The position that the next entry gets.
    pub fn end(&self) -> u64 {
        self.first_position + self.entries.len() as u64
    }

    /// `None` if some of those entries have been dropped.
    pub fn since(&self, position: u64) -> Option<Vec<Arc<IngestLogEntry>>> {
        let skipped = (position.checked_sub(self.first_position)? as usize).min(self.entries.len());
        Some(self.entries.range(skipped..).cloned().collect())
    }

    pub(crate) fn get(&self, position: u64) -> Option<&IngestLogEntry> {
        self.entries.get(position.checked_sub(self.first_position)? as usize).map(|entry| &**entry)
    }

    pub fn is_written_off(&self, blob: BlobId) -> bool {
        self.written_off.contains_key(&blob)
    }

    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> {
        self.entries.iter().filter_map(|entry| Some(entry.item.head()?.0))
    }

    pub(crate) fn write_off(&mut self, blob: BlobId) {
        self.written_off.insert(blob, self.end());
    }

    /// Returns the blobs of these entries that it still had. Only whoever replaces a lost checkpoint reads there again,
    /// and does without them as if they were written off.
    pub(crate) fn cut_out(&mut self, positions: Range<u64>) -> Vec<BlobId> {
        let positions = positions.start.max(self.first_position)..positions.end;
        let blobs = positions.filter_map(|position| Some(self.get(position)?.item.head()?.0));
        let blobs = Vec::from_iter(blobs.filter(|&blob| !self.is_written_off(blob)));
        blobs.iter().for_each(|&blob| self.write_off(blob));
        blobs
    }

    pub(crate) fn push(&mut self, item: IngestLogItem, at: Moment) {
        self.entries.push_back(Arc::new(IngestLogEntry { position: self.end(), at, item }));
    }

    /// Drops the entries before `position`, and returns their blobs.
    pub(crate) fn trim(&mut self, position: u64) -> Vec<BlobId> {
        let count = position.min(self.end()).saturating_sub(self.first_position);
        self.first_position += count;
        self.written_off.retain(|_, end| *end >= position);
        self.entries.drain(..count as usize).filter_map(|entry| Some(entry.item.head()?.0)).collect()
    }
}
