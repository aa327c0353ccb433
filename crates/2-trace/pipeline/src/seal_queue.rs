//! Holds assembled traces until their commit, and cuts them into lots.

mod lot_size;

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use reqpath_assemble::Origin;
use reqpath_records::{MILLISECOND_NS, SpanId, Trace, TraceId};
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use self::lot_size::{LOT_SPANS_MAX, LotSize};
use crate::receipt::Causes;

/// Past any of these the linkers stop feeding the assembler.
const QUEUED_SPANS_MAX: usize = 2 * LOT_SPANS_MAX;
const QUEUED_FOR_MAX: Duration = Duration::from_secs(3);
const OVER_A_LOT_QUEUED_FOR_MAX: Duration = Duration::from_secs(1);

/// Traces between the assembler and their commit.
#[derive(Default)]
pub(crate) struct SealQueue(Mutex<Queued>);

#[derive(Default)]
struct Queued {
    lot: Lot,
    spans: usize,
    added: VecDeque<Added>,
    lot_size: LotSize,
}

/// The traces of one step of the assembler.
struct Added {
    at: Instant,
    horizon_ns: i64,
    traces_left: usize,
}

/// The traces of one commit, each with its origin. Those of one tree are together.
#[derive(Default)]
pub(crate) struct Lot {
    pub traces: Vec<Trace>,
    pub origins: Vec<Origin>,
    /// How far their times have been moved back.
    pub ahead_ns: i64,
    /// What this seat's linkers have found since its last lot.
    pub causes: Causes,
}

impl Queued {
    fn waited(&self) -> Duration {
        self.added.front().map_or(Duration::ZERO, |added| added.at.elapsed())
    }
}

impl SealQueue {
    pub fn push(&self, mut traces: Vec<Trace>, origins: Vec<Origin>, horizon_ns: i64) {
        make_distinct(traces.iter_mut().map(|trace| &mut trace.id));
        let (mut queued, spans) = (self.0.lock(), traces.iter().map(|trace| trace.spans.len()).sum::<usize>());
        if !traces.is_empty() {
            queued.spans += spans;
            queued.added.push_back(Added { at: Instant::now(), horizon_ns, traces_left: traces.len() });
            queued.lot.traces.extend(traces);
            queued.lot.origins.extend(origins);
        }
    }

    pub fn spans(&self) -> usize {
        self.0.lock().spans
    }

    /// The horizon at which the first of them was assembled.
    pub fn oldest_horizon_ns(&self) -> Option<i64> {
        self.0.lock().added.front().map(|added| added.horizon_ns)
    }

    pub fn is_backed_up(&self) -> bool {
        let queued = self.0.lock();
        let wait_max = if queued.spans > queued.lot_size.spans { OVER_A_LOT_QUEUED_FOR_MAX } else { QUEUED_FOR_MAX };
        queued.spans > QUEUED_SPANS_MAX || queued.waited() > wait_max
    }

    /// A lot of this many spans took that long to write.
    pub fn note_written(&self, spans: usize, took: Duration) {
        self.0.lock().lot_size.note(spans, took);
    }

    pub fn take(&self) -> Option<Lot> {
        let queued = &mut *self.0.lock();
        queued.added.front()?;
        let (Lot { traces, origins, .. }, mut spans, mut count) = (&mut queued.lot, 0, 0);
        while count < traces.len() && (spans < queued.lot_size.spans || origins[count] == origins[count - 1]) {
            spans += traces[count].spans.len();
            count += 1;
        }
        let rest = Lot { traces: traces.split_off(count), origins: origins.split_off(count), ..Lot::default() };
        queued.spans -= spans;
        while let Some(taken) = queued.added.pop_front_if(|added| added.traces_left <= count) {
            count -= taken.traces_left;
        }
        queued.added.front_mut().into_iter().for_each(|added| added.traces_left -= count);
        Some(std::mem::replace(&mut queued.lot, rest))
    }
}

/// Roots share an id if a file is replayed twice, or a machine is copied. The later is then dated a millisecond on.
fn make_distinct<'a>(ids: impl Iterator<Item = &'a mut TraceId>) {
    let mut given = FxHashSet::default();
    for id in ids {
        while !given.insert(*id) {
            *id = TraceId::new(id.assembled_ns() + MILLISECOND_NS, id.assembler(), SpanId(id.0 as u64));
        }
    }
}
