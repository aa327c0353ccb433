//! A host's present, which its agent ships ahead of a large backlog.
//!
//! The agent ends its running stream, and takes turns between its ended streams and a new one. The host state keeps
//! ordinals free for the backlog, and shows the new batches only to a live pipeline until that is in. So the backlog
//! pipeline still meets every batch in the order of its time and of its ordinals.

use std::collections::VecDeque;
use std::ops::Range;

use reqpath_catalog::{Arrival, Moment};
use reqpath_records::{BatchId, Overtaken, SECOND_NS, StreamId};
use serde::{Deserialize, Serialize};

use super::{HostState, Stored};
use crate::packed;

/// The batches pin the ingest log, so a silent agent's backlog is not waited for any longer. If it still comes, it
/// comes after them.
const AWAITED_NS: i64 = 600 * SECOND_NS;

#[derive(Serialize, Deserialize)]
pub(crate) struct Ahead {
    /// The backlog's last stream as its agent calls it, and its last batch.
    backlog: StreamId,
    last_number: u64,
    #[serde(default)]
    parting: Option<BatchId>,
    /// The ordinals that are left for it.
    pub(super) reserved: Range<u64>,
    /// When the first of the batches was cut.
    pub from_ns: i64,
    /// As in a [`HostState`], whose own go by the backlog meanwhile.
    pub shipped_through_ns: i64,
    pub(super) watermark_ns: i64,
    #[serde(with = "packed")]
    pub batches: VecDeque<Stored>,
    /// A live pipeline is following them.
    #[serde(skip)]
    pub is_lent: bool,
}

/// An arrival's stream as its agent calls it, and the end of the backlog that it says it is part of.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub stream: StreamId,
    pub parting: Option<BatchId>,
}

impl Origin {
    pub fn of(arrival: &Arrival) -> Self {
        Origin { stream: arrival.stream, parting: arrival.position.and_then(|it| it.parting) }
    }

    /// Whether it is of the backlog that ends so. A shipment that left before the parting names none.
    pub fn is_in(self, last_stream: StreamId, parting: Option<BatchId>) -> bool {
        self.stream == last_stream || parting.is_some() && self.parting == parting
    }
}

impl Ahead {
    pub(super) fn awaits(&self, origin: Origin) -> bool {
        origin.is_in(self.backlog, self.parting)
    }

    /// For an arrival of the present. If its agent has restarted, later streams have more of that.
    pub(super) fn note_progress(&mut self, arrival: &Arrival, now_ns: i64) {
        let last_ns = arrival.batches.last().map_or(self.shipped_through_ns, |last| last.cluster_cut_ns());
        let through_ns = arrival.backlog_since_ns.or(arrival.report.ended.then_some(last_ns));
        self.shipped_through_ns = through_ns.unwrap_or(now_ns).min(now_ns);
    }

    pub(super) fn is_reached_by(&self, arrival: &Arrival) -> bool {
        let last = arrival.batches.last().map(|batch| batch.id()).or(arrival.position.and_then(|it| it.after));
        self.backlog == arrival.stream && last.is_some_and(|last| last.number >= self.last_number)
    }
}

impl HostState {
    /// For a batch of that stream and time that has overtaken a backlog.
    pub(super) fn go_ahead(&mut self, present: StreamId, overtaken: Overtaken, from_ns: i64) {
        if self.ahead.is_none() {
            let reserved = self.next_ordinal..self.next_ordinal + overtaken.spans.min(Overtaken::SPANS_MAX);
            let (watermark_ns, batches) = (self.watermark_ns, VecDeque::new());
            self.next_ordinal = reserved.end;
            self.ahead = Some(Ahead {
                backlog: overtaken.stream,
                last_number: overtaken.last_number,
                parting: overtaken.parting_id(),
                reserved,
                from_ns,
                shipped_through_ns: from_ns,
                watermark_ns,
                batches,
                is_lent: false,
            });
            self.losses.set_aside(present, overtaken);
        }
    }

    /// Gives the backlog pipeline the batches that went ahead, as if they came now.
    pub(super) fn end_ahead(&mut self, horizon_ns: i64) {
        let Some(Ahead { reserved, from_ns, shipped_through_ns, watermark_ns, batches, .. }) = self.ahead.take() else {
            return;
        };
        self.losses.stop_waiting(Some(from_ns).filter(|_| !reserved.is_empty()));
        reserved.for_each(|ordinal| self.sealed.insert(ordinal));
        (self.shipped_through_ns, self.watermark_ns) = (shipped_through_ns, watermark_ns.max(self.watermark_ns));
        self.unlinked.extend(batches.into_iter().map(|batch| Stored { due_ns: batch.due_ns.max(horizon_ns), ..batch }));
    }

    /// For any moment up to which the ingest log has been read. The host's next arrival would do the same, so all
    /// readers agree.
    pub fn give_up_silent_backlog(&mut self, read_at: Moment, horizon_ns: i64) {
        if read_at.uptime_ns - self.heard.uptime_ns > AWAITED_NS || self.account.retired {
            self.end_ahead(horizon_ns);
        }
    }

    /// It grows by the time that each shipment covers, be that of the backlog or of the present.
    pub fn shipped_ns(&self) -> i64 {
        let ahead_ns = self.ahead.as_ref().map_or(0, |it| it.shipped_through_ns.saturating_sub(it.from_ns));
        self.shipped_through_ns.saturating_add(ahead_ns)
    }

    pub(super) fn reserved(&self) -> Range<u64> {
        self.ahead.as_ref().map_or(self.next_ordinal..self.next_ordinal, |ahead| ahead.reserved.clone())
    }

    /// How many a stream's lost spans may take while it has more to come. None were kept for what it had shipped before it
    /// was overtaken.
    pub(super) fn spare_ordinals(&self, origin: Origin, spans_to_come: u64) -> u64 {
        let ahead = self.ahead.as_ref().filter(|ahead| ahead.awaits(origin));
        ahead.map_or(u64::MAX, |it| (it.reserved.end - it.reserved.start).saturating_sub(spans_to_come))
    }

    /// For the next spans of a stream.
    pub(super) fn number(&mut self, origin: Origin, spans: u64, horizon_ns: i64) -> Range<u64> {
        if let Some(Ahead { reserved, .. }) = self.ahead.as_mut().filter(|ahead| ahead.awaits(origin)) {
            if spans <= reserved.end - reserved.start {
                reserved.start += spans;
                return reserved.start - spans..reserved.start;
            }
            self.end_ahead(horizon_ns);
        }
        self.next_ordinal += spans;
        self.next_ordinal - spans..self.next_ordinal
    }
}
