//! Segments that were committed, but not yet shown, when an unmeasured outage began.
//!
//! Only its stamp can still mark such a trace `late`, and a stamp must not lie in the future. So they stay out of
//! sight until that stamp is due, which takes at most 10 s.

use reqpath_blobs::BlobId;
use reqpath_segments::{SegmentSummary, SegmentTable};
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Withheld(Vec<Segment>);

#[derive(Debug, Serialize, Deserialize)]
struct Segment {
    blob: BlobId,
    summary: SegmentSummary,
    due_ns: i64,
    /// As when its traces got their wall times.
    ahead_ns: i64,
}

impl Withheld {
    pub fn take_from(&mut self, table: &mut SegmentTable, due_ns: i64, ahead_ns: i64) {
        let withhold = |(blob, summary)| Segment { blob, summary, due_ns, ahead_ns };
        self.0.extend(table.take_unpublished().into_iter().map(withhold));
    }

    pub fn publish_due(&mut self, table: &mut SegmentTable, time_ns: i64) {
        for Segment { blob, summary, ahead_ns, .. } in self.0.extract_if(.., |segment| segment.due_ns <= time_ns) {
            table.add_published(blob, summary, time_ns - ahead_ns);
        }
    }

    pub fn publish_one(&mut self, table: &mut SegmentTable, blob: BlobId, stamp_ns: i64) {
        self.0.extract_if(.., |it| it.blob == blob).for_each(|it| table.add_published(blob, it.summary, stamp_ns));
    }

    /// In cluster time, when the oldest of their traces began.
    pub fn since_ns(&self) -> Option<i64> {
        self.0.iter().map(|it| it.summary.coverage.start_ns.min.saturating_add(it.ahead_ns)).min()
    }

    pub fn spans(&self) -> u64 {
        self.0.iter().map(|segment| segment.summary.spans).sum()
    }
}
