//! The blobs that were admitted so lately that their last copy may be written and not yet recorded.

use std::collections::VecDeque;

use reqpath_records::SECOND_NS;

use crate::BlobId;

/// A holder reports its copies every second.
const SETTLE_NS: i64 = 3 * SECOND_NS;
const IDS_MAX: usize = 1 << 14;

/// It is not saved: a table that was just loaded merely counts these blobs as short of copies for a moment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Newest {
    now_ns: i64,
    /// With the time of admission, oldest first.
    ids: VecDeque<(i64, BlobId)>,
}

impl Newest {
    pub fn add(&mut self, id: BlobId) {
        if self.ids.len() == IDS_MAX {
            self.ids.pop_front();
        }
        self.ids.push_back((self.now_ns, id));
    }

    pub fn remove(&mut self, id: BlobId) {
        self.ids.retain(|&(_, other)| other != id);
    }

    pub fn advance_to(&mut self, now_ns: i64) {
        self.now_ns = now_ns;
        self.ids.drain(..self.ids.partition_point(|&(admitted_ns, _)| now_ns - admitted_ns > SETTLE_NS));
    }

    pub fn ids(&self) -> impl Iterator<Item = BlobId> {
        self.ids.iter().map(|&(_, id)| id)
    }
}

/// It is no part of what replicas must agree on.
impl PartialEq for Newest {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}
