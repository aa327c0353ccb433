//! The operator's way on after every copy of a blob is lost.

use reqpath_records::status::Ledger;
use reqpath_store::{Segment, SegmentCommand};
use serde::{Deserialize, Serialize};

use crate::{Rejection, State};

/// In spans. Which hosts they came from was known only to the lost blobs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WrittenOff {
    pending: u64,
    /// The segment table counts these as expired.
    in_traces: u64,
}

impl WrittenOff {
    fn spans(self) -> u64 {
        self.pending + self.in_traces
    }

    pub fn move_to_dropped(self, mut ledger: Ledger) -> Ledger {
        if self.spans() > 0 {
            ledger.expired -= self.in_traces;
            ledger.stored -= self.spans();
            ledger.dropped = ledger.dropped.saturating_add(self.spans());
            ledger.dropped_by_reason.insert("written_off".into(), self.spans());
        }
        ledger
    }
}

impl State {
    /// Returns how many spans were given up.
    pub(crate) fn write_off(&mut self) -> Result<u64, Rejection> {
        self.trim();
        let is_lost = |blob| self.blobs.is_lost(blob);
        let segments: Vec<Segment> = self.segments.visible().filter(|it| is_lost(it.blob)).copied().collect();
        let feed_is_broken = self.feed.since(0).map(|it| it.blob).chain(self.hosts.checkpoint_blobs()).any(is_lost);
        if segments.is_empty() && !feed_is_broken {
            return Err(Rejection::NothingLost);
        }
        let spans_before = self.written_off.spans();
        for Segment { blob, first_sequence, summary, .. } in segments {
            let (inputs, expired) = (vec![blob], Vec::new());
            self.change_segments(SegmentCommand { first_sequence, inputs, output: None, thinned: false, expired })?;
            self.written_off.in_traces += summary.spans;
        }
        if feed_is_broken {
            self.skip_feed();
        }
        Ok(self.written_off.spans() - spans_before)
    }

    /// Without a receipt or a checkpoint nobody can tell which spans are in traces, and linking any again could store
    /// it twice. So all pending spans go, and the new view fences off the work on them.
    fn skip_feed(&mut self) {
        self.written_off.pending += self.stored - self.sealed;
        self.sealed = self.stored;
        self.hosts.start_afresh(self.feed.end());
        self.open_view(self.roster.view().workers.clone());
        self.trim();
    }
}
