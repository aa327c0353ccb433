//! The ordered record of stored batches and of receipts, from which any node can work out what is left to link.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_blobs::BlobId;
use reqpath_platform::NodeId;
use reqpath_records::Name;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct IngestLog {
    first_position: u64,
    entries: VecDeque<IngestLogEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct IngestLogEntry {
    pub position: u64,
    pub blob: BlobId,
    pub item: IngestLogItem,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum IngestLogItem {
    /// Only the batches that the catalog took: the blob may hold repeats too.
    Batches(Vec<BatchRef>),
    Receipt {
        view: u64,
        sections: Vec<(NodeId, Range<u32>)>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchRef {
    pub host: Name,
    pub first_ordinal: u64,
    pub spans: u32,
    pub bytes: Range<u32>,
}

impl BatchRef {
    pub fn ordinals(&self) -> Range<u64> {
        self.first_ordinal..self.first_ordinal + u64::from(self.spans)
    }
}

impl IngestLog {
    /// The position that the next entry gets.
    pub fn end(&self) -> u64 {
        self.first_position + self.entries.len() as u64
    }

    /// The entries from `position` on that some host may still need.
    pub fn since(&self, position: u64) -> impl Iterator<Item = &IngestLogEntry> {
        let skipped = (position.saturating_sub(self.first_position) as usize).min(self.entries.len());
        self.entries.range(skipped..)
    }

    pub fn push(&mut self, blob: BlobId, item: IngestLogItem) {
        self.entries.push_back(IngestLogEntry { position: self.end(), blob, item });
    }

    /// Drops the entries before `position`, and returns their blobs.
    pub fn trim(&mut self, position: u64) -> Vec<BlobId> {
        let count = position.min(self.end()).saturating_sub(self.first_position);
        self.first_position += count;
        self.entries.drain(..count as usize).map(|entry| entry.blob).collect()
    }
}
